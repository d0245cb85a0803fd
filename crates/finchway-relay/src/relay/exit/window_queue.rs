//! Spaces a circuit's connections, so that each handshake can offer its server a whole first flight.
//!
//! A server that closes with unread input discards what its window has not admitted. But servers
//! may use such windows at once, so a circuit gets them only as fast as the downlink carries them.
//! A connection outside a burst of its own circuit never waits.

use std::{num::NonZero, sync::Arc, time::Duration};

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

#[derive(Clone, Copy)]
struct Grant {
    time: Instant,
    admits_first_flight: bool,
}

pub struct WindowQueue {
    downlink: Arc<Downlink>,
    /// A circuit's connections wait for the inner lock in FIFO order.
    latest_grants: parking_lot::Mutex<LruCache<Holder, Arc<Mutex<Option<Grant>>>>>,
    /// The time of the latest [`Self::reserve_first_window`].
    latest_first_time: parking_lot::Mutex<Option<Instant>>,
}

impl WindowQueue {
    pub fn new(downlink: Arc<Downlink>) -> Self {
        Self {
            downlink,
            latest_grants: LruCache::new(MAX_REMEMBERED_CIRCUITS).into(),
            latest_first_time: None.into(),
        }
    }

    /// Returns a window for a connection of `circuit`, after at most [`MAX_DELAY`].
    pub async fn reserve_window(&self, circuit: Holder) -> InitialWindow {
        (timeout(MAX_DELAY, self.wait_for_window(circuit)).await)
            .unwrap_or_else(|_| self.downlink.reserve_window())
    }

    async fn wait_for_window(&self, circuit: Holder) -> InitialWindow {
        let latest_grant = (self.latest_grants.lock())
            .get_or_insert(circuit, Arc::default)
            .clone();
        let mut latest_grant = latest_grant.lock().await;
        let window = match latest_grant.filter(|grant| grant.time.elapsed() < MIN_ISOLATED_GAP) {
            None => self.reserve_first_window(),
            Some(grant) => {
                // The timer rounds up to a millisecond.
                let due_at = grant.time + self.downlink.compute_flight_duration() - POLL_INTERVAL;
                while self.must_wait(due_at, grant) {
                    sleep(POLL_INTERVAL).await;
                }
                self.downlink.reserve_spaced_window()
            }
        };
        *latest_grant = Some(Grant {
            time: Instant::now(),
            admits_first_flight: window.admits_first_flight(),
        });
        window
    }

    fn must_wait(&self, due_at: Instant, latest_grant: Grant) -> bool {
        if self.downlink.admits_first_flight(true) {
            Instant::now() < due_at && !self.downlink.admits_first_flight(false)
        } else {
            // That window becomes free when its server answers.
            latest_grant.admits_first_flight
        }
    }

    /// Returns the window of a circuit without a recent connection.
    fn reserve_first_window(&self) -> InitialWindow {
        let previous_time = self.latest_first_time.lock().replace(Instant::now());
        if previous_time.is_some_and(|time| time.elapsed() < MIN_ISOLATED_GAP) {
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

    /// Opens a stream on each of `circuits` at once, whose server answers after 170 ms.
    /// Returns whether each window admitted a first flight, and how long it took.
    async fn open_streams(circuits: &[Holder]) -> Vec<(bool, Duration)> {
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
        let results = open_streams(&[Holder::create_unique(); 30]).await;
        assert!(results.iter().all(|result| result.0), "{results:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn unanswered_connections_of_one_circuit_leave_another_a_first_flight() {
        let queue = WindowQueue::new(Arc::new(Downlink::new(1, Instant::now().into_std())));
        let circuits = [Holder::create_unique(); 40];
        let _windows = join_all(circuits.map(|circuit| queue.reserve_window(circuit))).await;
        let other_circuit = Holder::create_unique();
        for _ in 0..3 {
            sleep(MIN_ISOLATED_GAP).await;
            assert!(queue.reserve_window(other_circuit).await.get_bytes() >= 14_480);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_waits_only_until_the_timeout_and_delays_no_other_circuit() {
        let mut circuits = [Holder::create_unique(); 101];
        circuits[100] = Holder::create_unique();
        let results = open_streams(&circuits).await;
        assert!(results[99].1.abs_diff(MAX_DELAY) <= POLL_INTERVAL);
        assert_eq!(results[100].1, Duration::ZERO);
    }
}
