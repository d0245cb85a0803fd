//! Divides the process's descriptor limit among a client's proxy and its hidden services.
//!
//! Every socket of the proxy has a slot, and every socket that outlasts its request has a permit too. There are
//! more slots than permits, so a request at the limit is still read and gets an error reply.

use std::{
    collections::BTreeMap,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use finchway_transport::listener::{count_reserved_descriptors, read_descriptor_limit};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::sync::CancellationToken;

const REJECTION_SLOTS: usize = 8;

static MAX_PERMIT_COUNT: LazyLock<usize> = LazyLock::new(|| {
    read_descriptor_limit()
        .saturating_sub(count_reserved_descriptors() + REJECTION_SLOTS)
        .max(1)
});

/// Shared by the clients of one process, like the limit itself.
static PERMITS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*MAX_PERMIT_COUNT));

/// The permit of each [`RevocablePermit`] by its key, and the token that reports its revocation.
static REVOCABLE_PERMITS: Mutex<BTreeMap<u64, (DescriptorPermit, CancellationToken)>> =
    Mutex::new(BTreeMap::new());

pub type DescriptorPermit = SemaphorePermit<'static>;

#[derive(Debug, thiserror::Error)]
#[error("the client has reached its file descriptor limit")]
pub struct DescriptorShortage;

pub fn get_slot_count() -> usize {
    *MAX_PERMIT_COUNT + REJECTION_SLOTS
}

/// Returns how many permits the streams of all hidden services may take. The rest is for the client's own programs.
pub(crate) fn get_service_share() -> usize {
    *MAX_PERMIT_COUNT / 4 * 3
}

/// Takes the oldest [`RevocablePermit`].
pub fn revoke_permit() -> Option<DescriptorPermit> {
    let (_, (permit, revocation)) = REVOCABLE_PERMITS.lock().pop_first()?;
    revocation.cancel();
    Some(permit)
}

pub fn acquire_descriptor() -> Result<DescriptorPermit, DescriptorShortage> {
    let permit = PERMITS.try_acquire().ok().or_else(revoke_permit);
    permit.ok_or_else(|| {
        tracing::warn!("{DescriptorShortage}; raise it with `ulimit -n` or LimitNOFILE");
        DescriptorShortage
    })
}

/// A permit that [`acquire_descriptor`] takes if no other is free. Its socket must then close at once.
pub struct RevocablePermit {
    key: u64,
    revocation: CancellationToken,
}

impl RevocablePermit {
    pub fn try_acquire() -> Option<Self> {
        static NEXT_KEY: AtomicU64 = AtomicU64::new(0);

        let permit = PERMITS.try_acquire().ok()?;
        let (key, revocation) = (NEXT_KEY.fetch_add(1, Relaxed), CancellationToken::new());
        REVOCABLE_PERMITS
            .lock()
            .insert(key, (permit, revocation.clone()));
        Some(Self { key, revocation })
    }

    pub async fn run_until_revoked<T>(&self, task: impl Future<Output = T>) -> Option<T> {
        self.revocation.run_until_cancelled(task).await
    }
}

impl Drop for RevocablePermit {
    fn drop(&mut self) {
        REVOCABLE_PERMITS.lock().remove(&self.key);
    }
}
