//! Delays a connection until its handshake can offer the server a whole first flight.
//!
//! A server that closes with unread input discards what its window has not admitted. A slow downlink
//! has room for few unused windows of that size, and each becomes free when its server answers.

use std::{sync::Arc, time::Duration};

use finchway_transport::{Downlink, InitialWindow};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
};

/// A connection waits no longer, so that its stream can open within a second.
const MAX_DELAY: Duration = Duration::from_millis(400);

/// Nothing waits once no window has admitted a first flight for this long, as with silent streams.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(150);

const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub struct WindowQueue {
    downlink: Arc<Downlink>,
    /// When [`PROGRESS_TIMEOUT`] expires. Connections wait for this lock in FIFO order.
    progress_deadline: Mutex<Instant>,
}

impl WindowQueue {
    pub fn new(downlink: Arc<Downlink>) -> Self {
        Self {
            downlink,
            progress_deadline: Mutex::new(Instant::now()),
        }
    }

    /// Returns a window that admits a first flight, or a smaller one after a timeout.
    pub async fn reserve_window(&self) -> InitialWindow {
        timeout(MAX_DELAY, self.wait_for_window())
            .await
            .unwrap_or_else(|_| self.downlink.reserve_window())
    }

    async fn wait_for_window(&self) -> InitialWindow {
        let mut deadline = self.progress_deadline.lock().await;
        loop {
            let (window, now) = (self.downlink.reserve_window(), Instant::now());
            if window.admits_first_flight() {
                *deadline = now + PROGRESS_TIMEOUT;
                return window;
            }
            if now >= *deadline {
                return window;
            }
            drop(window);
            sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    /// Opens `stream_count` streams at once, whose servers answer after `answer_delay`.
    /// Returns how many windows admitted a first flight, and the longest wait.
    async fn open_streams(stream_count: usize, answer_delay: Duration) -> (usize, Duration) {
        let started_at = Instant::now();
        let queue = WindowQueue::new(Arc::new(Downlink::new(1, started_at.into_std())));
        let results = join_all((0..stream_count).map(|_| async {
            let window = queue.reserve_window().await;
            let delay = started_at.elapsed();
            sleep(answer_delay).await;
            (usize::from(window.admits_first_flight()), delay)
        }));
        let (counts, delays): (Vec<_>, Vec<_>) = results.await.into_iter().unzip();
        (counts.into_iter().sum(), delays.into_iter().max().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn simultaneous_streams_with_prompt_answers_each_admit_a_first_flight() {
        assert_eq!(open_streams(16, Duration::from_millis(20)).await.0, 16);
    }

    #[tokio::test(start_paused = true)]
    async fn silent_servers_and_long_queues_delay_a_connection_only_until_a_timeout() {
        for (answer_milliseconds, expected) in [(10_000, PROGRESS_TIMEOUT), (20, MAX_DELAY)] {
            let (_, delay) = open_streams(100, Duration::from_millis(answer_milliseconds)).await;
            assert!(delay.abs_diff(expected) <= 2 * POLL_INTERVAL, "{delay:?}");
        }
    }
}
