//! Bounds a listener's connections without letting stalled ones lock others out.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::{Instant, timeout_at},
};

pub struct ConnectionSlots {
    permits: Arc<Semaphore>,
    min_eviction_age: Duration,
    /// Start times, oldest first. Dropping a sender evicts its connection.
    evictions: VecDeque<(Instant, oneshot::Sender<()>)>,
}

/// Frees its slot when dropped.
pub struct ConnectionSlot {
    _permit: OwnedSemaphorePermit,
    eviction: oneshot::Receiver<()>,
}

impl ConnectionSlots {
    /// A connection that is younger than `min_eviction_age` is never evicted, so a burst only waits.
    pub fn new(slot_count: usize, min_eviction_age: Duration) -> Self {
        Self {
            permits: Arc::new(Semaphore::new(slot_count)),
            min_eviction_age,
            evictions: VecDeque::new(),
        }
    }

    pub fn is_full(&self) -> bool {
        self.permits.available_permits() == 0
    }

    /// Evicts no connection.
    pub async fn wait_for_free_slot(&self) {
        drop(self.permits.acquire().await);
    }

    /// Waits until a slot is free, or until the oldest evictable connection is old enough.
    pub async fn reserve_slot(&mut self) -> ConnectionSlot {
        while let Some((started_at, eviction)) = self.evictions.front() {
            let deadline = *started_at + self.min_eviction_age;
            if !eviction.is_closed() && timeout_at(deadline, self.permits.acquire()).await.is_ok() {
                break;
            }
            if self
                .evictions
                .pop_front()
                .is_some_and(|(_, eviction)| !eviction.is_closed())
            {
                break;
            }
        }
        let permit = self.permits.clone().acquire_owned().await;
        let (sender, eviction) = oneshot::channel();
        self.evictions.push_back((Instant::now(), sender));
        ConnectionSlot {
            _permit: permit.expect("the semaphore is never closed"),
            eviction,
        }
    }
}

impl ConnectionSlot {
    /// Returns `None` if the connection is evicted during `handshake`. Afterwards it no longer can be.
    pub async fn run_handshake<T>(&mut self, handshake: impl Future<Output = T>) -> Option<T> {
        let output = tokio::select! {
            biased;
            _ = &mut self.eviction => return None,
            output = handshake => output,
        };
        self.eviction.close();
        Some(output)
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_oldest_unfinished_handshake_is_evicted_and_not_before_the_minimum_age() {
        let min_eviction_age = Duration::from_millis(500);
        let (mut slots, started_at) = (ConnectionSlots::new(8, min_eviction_age), Instant::now());
        let mut established_slot = slots.reserve_slot().await;
        established_slot.run_handshake(async {}).await.unwrap();
        let mut tasks = VecDeque::new();
        for _ in 0..8 {
            let mut slot = slots.reserve_slot().await;
            tasks.push_back(tokio::spawn(async move {
                slot.run_handshake(pending::<()>()).await
            }));
        }
        assert_eq!(started_at.elapsed(), min_eviction_age);
        assert!(tasks.pop_front().unwrap().is_finished());
        assert!(tasks.iter().all(|task| !task.is_finished()));
    }
}
