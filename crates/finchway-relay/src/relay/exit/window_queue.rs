//! Spaces a circuit's connections to one destination, so that each handshake can offer its server a whole first flight.
//!
//! A server that closes with unread input discards what its window has not admitted. But servers
//! may use such windows at once, so a circuit gets them only as fast as the downlink carries them.
//! A connection outside such a burst never waits.

use std::{net::SocketAddr, num::NonZero, sync::Arc, time::Duration};

use finchway_scheduler::RateMeter;
use finchway_transport::{Downlink, InitialWindow};
use lru::LruCache;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
};

use crate::admission::Holder;

/// A connection waits no longer, so that its stream can open within a second.
const MAX_DELAY: Duration = Duration::from_millis(500);

/// Connections that are closer than this belong to one burst.
const MIN_ISOLATED_GAP: Duration = Duration::from_millis(100);

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A forgotten circuit starts a new burst.
const MAX_REMEMBERED_CIRCUITS: NonZero<usize> = NonZero::new(1024).unwrap();

/// Recent first connections are no surge while their first flights pass the downlink in this time.
const MAX_FIRST_FLIGHTS_DURATION: Duration = Duration::from_millis(25);

/// A circuit and a destination.
type QueueKey = (Holder, SocketAddr);

#[derive(Clone, Copy)]
struct Grant {
    time: Instant,
    /// The window is spaced, and admits a first flight.
    is_spaced_flight: bool,
}

pub struct WindowQueue {
    downlink: Arc<Downlink>,
    /// A circuit's connections wait for the inner lock in FIFO order.
    latest_grants: parking_lot::Mutex<LruCache<QueueKey, Arc<Mutex<Option<Grant>>>>>,
    /// Counts the calls of [`Self::reserve_first_window`] in about [`MIN_ISOLATED_GAP`].
    first_connections: parking_lot::Mutex<RateMeter>,
}

impl WindowQueue {
    pub fn new(downlink: Arc<Downlink>) -> Self {
        Self {
            downlink,
            latest_grants: LruCache::new(MAX_REMEMBERED_CIRCUITS).into(),
            first_connections: RateMeter::new(MIN_ISOLATED_GAP, Instant::now().into_std()).into(),
        }
    }

    /// Returns a window for a connection with `key`, after at most [`MAX_DELAY`].
    pub async fn reserve_window(&self, key: QueueKey) -> InitialWindow {
        (timeout(MAX_DELAY, self.wait_for_window(key)).await)
            .unwrap_or_else(|_| self.downlink.reserve_window())
    }

    async fn wait_for_window(&self, key: QueueKey) -> InitialWindow {
        let latest_grant = (self.latest_grants.lock())
            .get_or_insert(key, Arc::default)
            .clone();
        let arrived_at = Instant::now();
        let mut latest_grant = latest_grant.lock().await;
        let recent_grant = latest_grant.filter(|grant| grant.time.elapsed() < MIN_ISOLATED_GAP);
        let window = match recent_grant {
            None => self.reserve_first_window(),
            Some(grant) => {
                // The timer rounds up to a millisecond.
                let due_at = grant.time + self.downlink.compute_flight_duration() - POLL_INTERVAL;
                // The window of the predecessor in the queue becomes free when its server answers.
                let expects_room = grant.is_spaced_flight && grant.time >= arrived_at;
                while self.must_wait(due_at, expects_room) {
                    sleep(POLL_INTERVAL).await;
                }
                self.downlink.reserve_spaced_window()
            }
        };
        *latest_grant = Some(Grant {
            time: Instant::now(),
            is_spaced_flight: recent_grant.is_some() && window.admits_first_flight(),
        });
        window
    }

    fn must_wait(&self, due_at: Instant, expects_room: bool) -> bool {
        if self.downlink.admits_first_flight(true) {
            Instant::now() < due_at && !self.downlink.admits_first_flight(false)
        } else {
            expects_room
        }
    }

    /// Returns the window of a circuit without a recent connection.
    fn reserve_first_window(&self) -> InitialWindow {
        let (mut meter, now) = (self.first_connections.lock(), Instant::now().into_std());
        meter.record_amount(1.0, now);
        let duration = self.downlink.compute_flight_duration();
        if duration.mul_f64(meter.get_sum(now)) > MAX_FIRST_FLIGHTS_DURATION {
            // Waiting for other circuits would break P3, and a first flight for each of them P4.
            self.downlink.reserve_window()
        } else {
            self.downlink.reserve_isolated_window()
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    fn create_key() -> QueueKey {
        (Holder::create_unique(), ([192, 0, 2, 1], 80).into())
    }

    /// Opens a stream on each of `circuits` at once, whose server answers after 170 ms.
    /// Returns whether each window admitted a first flight, and how long it took.
    async fn open_streams(circuits: &[QueueKey]) -> Vec<(bool, Duration)> {
        let started_at = Instant::now();
        let queue = &WindowQueue::new(Arc::new(Downlink::new(1, started_at.into_std())));
        join_all(circuits.iter().map(|&circuit| async move {
            let window = queue.reserve_window(circuit).await;
            let delay = started_at.elapsed();
            sleep(Duration::from_millis(170)).await;
            (window.get_bytes() >= 14_480, delay)
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn simultaneous_streams_of_a_circuit_each_admit_a_first_flight() {
        let results = open_streams(&[create_key(); 30]).await;
        assert!(results.iter().all(|result| result.0), "{results:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn unanswered_connections_of_one_circuit_leave_another_a_first_flight() {
        let queue = WindowQueue::new(Arc::new(Downlink::new(1, Instant::now().into_std())));
        let circuits = [create_key(); 40];
        let _windows = join_all(circuits.map(|circuit| queue.reserve_window(circuit))).await;
        let other_circuit = create_key();
        for _ in 0..3 {
            sleep(MIN_ISOLATED_GAP).await;
            assert!(queue.reserve_window(other_circuit).await.get_bytes() >= 14_480);
        }
    }

    /// Known issue: remove `should_panic` and the README's row once this test no longer panics.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "admits less than a first flight")]
    async fn connections_of_one_circuit_to_many_silent_hosts_leave_another_a_first_flight() {
        let queue = WindowQueue::new(Arc::new(Downlink::new(1, Instant::now().into_std())));
        let (circuit, mut pending_windows) = (Holder::create_unique(), Vec::new());
        for host_index in 1..=20 {
            let destination = ([198, 51, 100, host_index], 80).into();
            pending_windows.push(queue.reserve_window((circuit, destination)).await);
            sleep(Duration::from_millis(20)).await;
        }
        let window = queue.reserve_window(create_key()).await;
        assert!(
            window.admits_first_flight(),
            "a window of {} bytes admits less than a first flight",
            window.get_bytes()
        );
    }

    #[tokio::test(start_paused = true)]
    async fn unanswered_requests_delay_no_sequential_connections_of_another_circuit() {
        let queue = WindowQueue::new(Arc::new(Downlink::new(1, Instant::now().into_std())));
        let mut windows = Vec::new();
        for _ in 0..25 {
            sleep(MAX_DELAY).await;
            windows.push(queue.reserve_window(create_key()).await);
            sleep(MAX_DELAY).await;
            let (key, started_at) = (create_key(), Instant::now());
            queue.reserve_window(key).await;
            queue.reserve_window(key).await;
            assert!(started_at.elapsed() < Duration::from_millis(20));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_waits_only_until_the_timeout_and_delays_no_other_circuit() {
        let mut circuits = [create_key(); 101];
        circuits[100] = create_key();
        circuits[50].1.set_port(443);
        let results = open_streams(&circuits).await;
        assert_eq!(results[50].1, Duration::ZERO);
        assert!(results[99].1.abs_diff(MAX_DELAY) <= POLL_INTERVAL);
        assert_eq!(results[100].1, Duration::ZERO);
    }
}
