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
const MAX_FIRST_FLIGHTS_DURATION: Duration = Duration::from_millis(50);

/// One circuit's share of [`MAX_FIRST_FLIGHTS_DURATION`]. Its excess affects only its own windows.
const MAX_CIRCUIT_FLIGHTS_DURATION: Duration = Duration::from_millis(32);

/// A circuit floods if the first flights of its first connections would take this fraction of the
/// downlink for about [`FLOOD_TIME_CONSTANT`].
const FLOOD_FRACTION: f64 = 0.5;
const FLOOD_TIME_CONSTANT: Duration = Duration::from_secs(2);

/// The parts of the bound on unused windows beyond which a surge and a flood get the least window.
const SURGE_BOUND_FRACTION: f64 = 0.75;
const FLOOD_BOUND_FRACTION: f64 = 0.2;

/// A circuit and a destination.
type QueueKey = (Holder, SocketAddr);

#[derive(Clone, Copy)]
struct Grant {
    time: Instant,
    /// The window is spaced, and admits a first flight.
    is_spaced_flight: bool,
}

/// Counts one circuit's calls of [`WindowQueue::reserve_first_window`].
struct CircuitMeters {
    /// Over about [`MIN_ISOLATED_GAP`].
    surge: RateMeter,
    /// Over about [`FLOOD_TIME_CONSTANT`].
    flood: RateMeter,
}

pub struct WindowQueue {
    downlink: Arc<Downlink>,
    /// A circuit's connections wait for the inner lock in FIFO order.
    latest_grants: parking_lot::Mutex<LruCache<QueueKey, Arc<Mutex<Option<Grant>>>>>,
    circuit_meters: parking_lot::Mutex<LruCache<Holder, CircuitMeters>>,
    /// Counts the recent calls of [`Self::reserve_first_window`] that are within their circuit's share.
    first_connections: parking_lot::Mutex<RateMeter>,
}

impl WindowQueue {
    pub fn new(downlink: Arc<Downlink>) -> Self {
        Self {
            downlink,
            latest_grants: LruCache::new(MAX_REMEMBERED_CIRCUITS).into(),
            circuit_meters: LruCache::new(MAX_REMEMBERED_CIRCUITS).into(),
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
            None => self.reserve_first_window(key.0),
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

    /// Returns the window of a `circuit` without a recent connection to the same destination.
    fn reserve_first_window(&self, circuit: Holder) -> InitialWindow {
        let duration = self.downlink.compute_flight_duration();
        let cost = self.downlink.compute_flight_cost();
        let (mut circuit_meters, now) = (self.circuit_meters.lock(), Instant::now().into_std());
        let meters = circuit_meters.get_or_insert_mut(circuit, || CircuitMeters {
            surge: RateMeter::new(MIN_ISOLATED_GAP, now),
            flood: RateMeter::new(FLOOD_TIME_CONSTANT, now),
        });
        meters.surge.record_amount(1.0, now);
        meters.flood.record_amount(1.0, now);
        if meters.flood.get_rate(now) * duration.as_secs_f64() > FLOOD_FRACTION {
            return self.downlink.reserve_bounded_window(FLOOD_BOUND_FRACTION);
        }
        let is_surge = cost.mul_f64(meters.surge.get_sum(now)) > MAX_CIRCUIT_FLIGHTS_DURATION || {
            let mut meter = self.first_connections.lock();
            meter.record_amount(1.0, now);
            cost.mul_f64(meter.get_sum(now)) > MAX_FIRST_FLIGHTS_DURATION
        };
        if is_surge {
            // Waiting for other servers would break P3, and a first flight for each of them P4.
            self.downlink.reserve_bounded_window(SURGE_BOUND_FRACTION)
        } else {
            self.downlink.reserve_isolated_window()
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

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

    #[tokio::test(start_paused = true)]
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
    async fn no_rate_of_one_circuits_pending_connections_shrinks_the_window_of_another() {
        for interval_ms in [4, 10, 20, 40, 80] {
            let queue = WindowQueue::new(Arc::new(Downlink::new(1, Instant::now().into_std())));
            let (circuit, mut pending_windows) = (Holder::create_unique(), VecDeque::new());
            let connection_count = 500 / interval_ms;
            for port in 1..=8 * connection_count {
                let destination = ([198, 51, 100, 1], port).into();
                pending_windows.push_front(queue.reserve_window((circuit, destination)).await);
                // A pending connection releases its window after 500 ms.
                pending_windows.truncate(connection_count.into());
                sleep(Duration::from_millis(interval_ms.into())).await;
                if port > connection_count && port.is_multiple_of(connection_count) {
                    let window = queue.reserve_window(create_key()).await;
                    assert!(
                        window.admits_first_flight(),
                        "interval_ms {interval_ms}, port {port}"
                    );
                }
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_simultaneous_circuits_or_destinations_each_admit_a_first_flight_at_once() {
        let circuit = Holder::create_unique();
        let destinations = [1, 2].map(|index| (circuit, ([192, 0, 2, index], 80).into()));
        for keys in [&destinations[..], &[(); 3].map(|()| create_key())] {
            assert_eq!(
                open_streams(keys).await,
                vec![(true, Duration::ZERO); keys.len()]
            );
        }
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
