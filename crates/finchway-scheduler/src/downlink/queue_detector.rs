//! Detects a queue in the downlink from the arrival times of heartbeats.
//!
//! A round trip does not show which direction holds a queue. One link's one-way delay does, but
//! includes the peer's uplink. Only this node's downlink delays the input of all links at once.

use std::{
    mem,
    time::{Duration, Instant},
};

/// A path's delay, or the offset between two clocks, may grow by this fraction of the elapsed time.
const DRIFT_DIVISOR: u32 = 500;

/// More than a sender's pulse adds.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(10);

/// A pause of this process also makes every link late, but only at one instant.
const MIN_QUEUE_DURATION: Duration = Duration::from_millis(30);

/// A stall is this much later than a packet that the downlink's own FIFO dropped. The recovery from
/// such an overflow waits in that FIFO several times.
const MIN_STALL_DURATION: Duration = Duration::from_millis(30);
const OVERFLOW_CROSSINGS: u32 = 3;
const STALL_MEMORY_DURATION: Duration = Duration::from_secs(3);

/// Follows the clock of one link's peer.
#[derive(Debug, Default)]
pub struct OneWayDelay {
    /// When the latest heartbeat would have arrived without a queue.
    expected_at: Option<Instant>,
    stalled_at: Option<Instant>,
}

impl OneWayDelay {
    /// Returns whether this link alone was recently late, as in a loss recovery.
    pub fn has_recent_stall(&self, now: Instant) -> bool {
        self.stalled_at
            .is_some_and(|stalled_at| now - stalled_at < STALL_MEMORY_DURATION)
    }

    /// Times a heartbeat that was written `elapsed` after the previous one, and returns the part of
    /// its delay that the downlink can explain. The downlink delays ACKs too, so that part is at
    /// most `max_shared_delay`, the round-trip delay of all sockets.
    pub fn measure_shared_delay(
        &mut self,
        elapsed: Duration,
        max_shared_delay: Duration,
        now: Instant,
    ) -> Duration {
        let expected_at = self.expected_at.map_or(now, |previous| {
            now.min(previous + elapsed + elapsed / DRIFT_DIVISOR)
        });
        let delay = now - *self.expected_at.insert(expected_at);
        if delay >= OVERFLOW_CROSSINGS * max_shared_delay + MIN_STALL_DURATION {
            self.stalled_at = Some(now);
        }
        delay.min(max_shared_delay)
    }
}

/// Combines the one-way delays of a worker's links.
#[derive(Debug, Default)]
pub struct DownlinkQueueDetector {
    late_run: Option<LateRun>,
}

/// Consecutive late heartbeats.
#[derive(Debug)]
struct LateRun {
    /// The end of the previous sample or the first heartbeat, and the total of arrivals then.
    sampled_at: Instant,
    arrived_bytes: u64,
    first_socket: usize,
    has_several_sockets: bool,
}

/// An interval in which the downlink held a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueSample {
    pub duration: Duration,
    pub arrived_bytes: u64,
    /// The queueing delay at its end.
    pub delay: Duration,
}

impl DownlinkQueueDetector {
    /// Returns a sample if the downlink holds a queue, given the `delay` of a heartbeat on `socket`
    /// and the total of `arrived_bytes`.
    /// With a `link_count` of one, the peer's uplink cannot be ruled out, and counts too.
    pub fn detect_queue(
        &mut self,
        socket: usize,
        delay: Duration,
        link_count: usize,
        arrived_bytes: u64,
        now: Instant,
    ) -> Option<QueueSample> {
        if delay < MIN_QUEUE_DELAY {
            self.late_run = None;
            return None;
        }
        let run = self.late_run.get_or_insert(LateRun {
            sampled_at: now,
            arrived_bytes,
            first_socket: socket,
            has_several_sockets: false,
        });
        run.has_several_sockets |= socket != run.first_socket;
        let is_shared = run.has_several_sockets || link_count == 1;
        (is_shared && now - run.sampled_at >= MIN_QUEUE_DURATION).then(|| QueueSample {
            duration: now - mem::replace(&mut run.sampled_at, now),
            arrived_bytes: arrived_bytes - mem::replace(&mut run.arrived_bytes, arrived_bytes),
            delay,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each heartbeat is its socket, its arrival time and its delay, in milliseconds.
    fn detect_queue(link_count: usize, heartbeats: &[(usize, u64, u64)]) -> bool {
        let (mut detector, start) = (DownlinkQueueDetector::default(), Instant::now());
        heartbeats.iter().any(|&(socket, time_ms, delay_ms)| {
            let now = start + Duration::from_millis(time_ms);
            detector
                .detect_queue(socket, Duration::from_millis(delay_ms), link_count, 0, now)
                .is_some()
        })
    }

    #[test]
    fn delay_is_relative_to_the_fastest_heartbeat() {
        let (mut link, start) = (OneWayDelay::default(), Instant::now());
        let delays_ms = [30, 100, 225, 300].map(|time_ms| {
            let now = start + Duration::from_millis(time_ms);
            link.measure_shared_delay(Duration::from_millis(100), Duration::from_secs(1), now)
                .as_millis()
        });
        assert_eq!(delays_ms, [0, 0, 24, 0]);
        assert!(!link.has_recent_stall(start + Duration::from_secs(1)));
    }

    #[test]
    fn loss_recovery_is_a_stall_and_no_shared_delay() {
        let (mut link, start) = (OneWayDelay::default(), Instant::now());
        let delays = [0, 300].map(|time_ms| {
            let now = start + Duration::from_millis(time_ms);
            link.measure_shared_delay(Duration::from_millis(100), Duration::ZERO, now)
        });
        assert_eq!(delays, [Duration::ZERO; 2]);
        assert!(link.has_recent_stall(start + Duration::from_secs(1)));
    }

    #[test]
    fn lasting_delay_of_all_links_is_a_queue() {
        assert!(detect_queue(2, &[(0, 0, 20), (1, 10, 20), (0, 50, 20)]));
        assert!(detect_queue(1, &[(0, 0, 20), (0, 50, 20)]));
    }

    #[test]
    fn one_late_peer_is_no_queue() {
        assert!(!detect_queue(
            2,
            &[(0, 0, 90), (0, 50, 90), (1, 60, 0), (0, 100, 90)]
        ));
    }

    #[test]
    fn pause_of_the_receiver_is_no_queue() {
        assert!(!detect_queue(
            2,
            &[(0, 200, 200), (0, 200, 150), (1, 200, 180), (0, 240, 0)]
        ));
    }
}
