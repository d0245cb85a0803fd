//! Divides the process's descriptor limit.
//!
//! Every socket has a slot, and every socket that outlasts its request has a permit too. There are
//! more slots than permits, so a request at the limit is still read and gets an error reply.

use std::sync::LazyLock;

use finchway_transport::listener::{RESERVED_DESCRIPTORS, read_descriptor_limit};
use tokio::sync::{Semaphore, SemaphorePermit};

const REJECTION_SLOTS: usize = 8;

static MAX_PERMIT_COUNT: LazyLock<usize> = LazyLock::new(|| {
    read_descriptor_limit()
        .saturating_sub(RESERVED_DESCRIPTORS + REJECTION_SLOTS)
        .max(1)
});

/// Shared by the clients of one process, like the limit itself.
static PERMITS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*MAX_PERMIT_COUNT));

pub type DescriptorPermit = SemaphorePermit<'static>;

#[derive(Debug, thiserror::Error)]
#[error("the client has reached its file descriptor limit")]
pub struct DescriptorShortage;

pub fn get_slot_count() -> usize {
    *MAX_PERMIT_COUNT + REJECTION_SLOTS
}

pub fn acquire_descriptor() -> Result<DescriptorPermit, DescriptorShortage> {
    PERMITS.try_acquire().map_err(|_| {
        tracing::warn!("{DescriptorShortage}; raise it with `ulimit -n` or LimitNOFILE");
        DescriptorShortage
    })
}
