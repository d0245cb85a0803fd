//! Bounds unfinished TLS handshakes without letting stalled ones lock others out.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::{Instant, timeout_at},
};

/// Each can make the TLS library buffer up to 64 KiB.
const MAX_PENDING_HANDSHAKES: usize = 512;

/// A handshake takes one round trip. A full backlog evicts only those older than this, so a burst
/// of real peers waits in the kernel's accept queue and none of them fails.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(500);

pub struct TlsBacklog {
    slots: Arc<Semaphore>,
    /// Start times, oldest first. Dropping a sender evicts its handshake.
    handshakes: VecDeque<(Instant, oneshot::Sender<()>)>,
}

pub struct BacklogSlot {
    _permit: OwnedSemaphorePermit,
    eviction: oneshot::Receiver<()>,
}

impl TlsBacklog {
    pub fn new() -> Self {
        Self {
            slots: Arc::new(Semaphore::new(MAX_PENDING_HANDSHAKES)),
            handshakes: VecDeque::new(),
        }
    }

    /// Waits until a handshake finishes, or until the oldest one is old enough to be evicted.
    pub async fn reserve_slot(&mut self) -> BacklogSlot {
        self.handshakes
            .retain(|(_, eviction)| !eviction.is_closed());
        if let Some(&(started_at, _)) = self.handshakes.front()
            && timeout_at(started_at + MIN_EVICTION_AGE, self.slots.acquire())
                .await
                .is_err()
        {
            self.handshakes.pop_front();
        }
        let permit = self.slots.clone().acquire_owned().await;
        let (sender, eviction) = oneshot::channel();
        self.handshakes.push_back((Instant::now(), sender));
        BacklogSlot {
            _permit: permit.expect("the semaphore is never closed"),
            eviction,
        }
    }
}

impl BacklogSlot {
    /// Returns `None` if `handshake` is evicted.
    pub async fn run_handshake<T>(mut self, handshake: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            output = handshake => Some(output),
            _ = &mut self.eviction => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_backlog_evicts_only_the_oldest_handshake_and_not_before_the_minimum_age() {
        let (mut backlog, started_at) = (TlsBacklog::new(), Instant::now());
        let mut tasks = VecDeque::new();
        for _ in 0..=MAX_PENDING_HANDSHAKES {
            let slot = backlog.reserve_slot().await;
            tasks.push_back(tokio::spawn(slot.run_handshake(pending::<()>())));
        }
        assert_eq!(started_at.elapsed(), MIN_EVICTION_AGE);
        assert!(tasks.pop_front().unwrap().is_finished());
        assert!(tasks.iter().all(|task| !task.is_finished()));
    }
}
