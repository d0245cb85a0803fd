//! Bounds the number of concurrent builds, and serves idle streams last.

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

pub struct BuildPermits {
    semaphore: Semaphore,
    /// Admits one idle stream at a time to the semaphore's FIFO queue.
    idle_lock: Mutex<()>,
}

impl BuildPermits {
    pub fn new(permit_count: usize) -> Self {
        Self {
            semaphore: Semaphore::new(permit_count),
            idle_lock: Mutex::new(()),
        }
    }

    pub async fn acquire_permit(&self, is_idle: bool) -> SemaphorePermit<'_> {
        let _guard = if is_idle {
            Some(self.idle_lock.lock().await)
        } else {
            None
        };
        self.semaphore
            .acquire()
            .await
            .expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn an_active_stream_waits_behind_at_most_one_idle_stream() {
        let (permits, order) = (&BuildPermits::new(1), &RefCell::new(Vec::new()));
        let builds = (0..6).map(|index| async move {
            let _permit = permits.acquire_permit(index < 5).await;
            order.borrow_mut().push(index);
            tokio::task::yield_now().await;
        });
        join_all(builds).await;
        assert_eq!(*order.borrow(), [0, 1, 5, 2, 3, 4]);
    }
}
