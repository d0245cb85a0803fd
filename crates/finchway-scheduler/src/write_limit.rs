//! Layer 1: the number of bytes that one socket may receive, from its TCP state.

use std::time::{Duration, Instant};

use crate::{TcpSample, Urgency};

/// `TCP_NOTSENT_LOWAT`. The kernel reports `EPOLLOUT` below half of this value.
pub const UNSENT_LOW_WATER_BYTES: usize = 2 * MIN_UNSENT_BYTES;
/// Bulk bytes that may wait unsent on any socket. Without them TCP is never limited by its
/// congestion window, and then it does not grow the window.
const MIN_UNSENT_BYTES: usize = 2048;
/// Transmission time of the bulk bytes that may wait unsent; it covers one late wake-up.
const UNSENT_DURATION: Duration = Duration::from_millis(1);
const MAX_REFILL_SEGMENTS: usize = 6;
/// Upper bound on those bytes, for paths whose RTT is too short to give a meaningful rate.
const MAX_UNSENT_BYTES: usize = 128 * 1024;
/// Interactive bytes that may wait unsent behind the bulk bytes: one low-rate burst.
const INTERACTIVE_UNSENT_BYTES: usize = 16 * 1024;
/// Largest number of bytes that interactive writes can earn for the progress floor.
const MAX_FLOOR_CREDIT_BYTES: usize = 4096;
/// Age at which a sample stops granting bulk bytes: TCP shrinks the window of an idle socket
/// after one retransmission timeout, which is at least 200 ms.
const MAX_SAMPLE_AGE: Duration = Duration::from_millis(200);
const MIN_RETRY_INTERVAL: Duration = Duration::from_micros(500);
const MAX_REFILL_DELAY: Duration = Duration::from_millis(4);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Why and until when a socket accepts no write.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Blocked {
    /// When to check the socket again, whether or not an event arrives.
    pub retry_at: Instant,
    /// Whether `EPOLLOUT` signals the end of the condition. The caller must re-arm the event.
    pub wait_for_writable: bool,
}

/// The remaining grants of a socket's latest [`TcpSample`].
///
/// A sample grants its bytes once, so no sequence of calls can flood the socket.
#[derive(Debug)]
pub struct WriteLimit {
    bulk_bytes: usize,
    interactive_bytes: usize,
    /// Interactive bytes that the floor may match regardless of the in-flight cap, so that
    /// interactive traffic that fills the cap cannot stall bulk circuits.
    floor_credit_bytes: usize,
    sampled_at: Instant,
    blocked_since: Option<Instant>,
}

impl WriteLimit {
    /// Creates a limit that grants nothing until the first [`handle_sample`](Self::handle_sample).
    pub fn new(now: Instant) -> Self {
        Self {
            bulk_bytes: 0,
            interactive_bytes: 0,
            floor_credit_bytes: 0,
            sampled_at: now,
            blocked_since: None,
        }
    }

    /// Returns the bytes that remain granted to `urgency`.
    pub fn get_granted_bytes(&self, urgency: Urgency, now: Instant) -> usize {
        let bulk_bytes = if self.get_sample_age(now) <= MAX_SAMPLE_AGE {
            self.bulk_bytes
        } else {
            0
        };
        match urgency {
            Urgency::Interactive => self.interactive_bytes,
            Urgency::Floor => bulk_bytes.max(self.floor_credit_bytes.min(self.interactive_bytes)),
            Urgency::Bulk => bulk_bytes,
        }
    }

    pub fn get_sample_age(&self, now: Instant) -> Duration {
        now - self.sampled_at
    }

    /// Replaces the grants. `in_flight_cap_bytes` is the bound from layer 2.
    pub fn handle_sample(&mut self, sample: &TcpSample, in_flight_cap_bytes: usize, now: Instant) {
        let paced_bytes = (sample.pacing_rate as f64 * UNSENT_DURATION.as_secs_f64()) as usize;
        // One ACK releases several segments. If fewer are queued, TCP spends its window on short ones.
        let refill_bytes = (sample.cwnd_segments / 4).min(MAX_REFILL_SEGMENTS) * sample.mss;
        let sendable_bytes = if sample.is_held_by_host() {
            0
        } else {
            sample.compute_free_window_bytes()
        };
        let queue_bytes = sendable_bytes
            + paced_bytes
                .max(refill_bytes)
                .clamp(MIN_UNSENT_BYTES, MAX_UNSENT_BYTES);
        let free_cap_bytes = in_flight_cap_bytes.saturating_sub(sample.compute_in_flight_bytes());
        self.bulk_bytes = queue_bytes
            .min(free_cap_bytes)
            .saturating_sub(sample.unsent_bytes);
        // Bytes behind a zero window gain nothing, and leave unpaced when the reader continues.
        let burst_bytes = INTERACTIVE_UNSENT_BYTES * usize::from(sample.peer_window_bytes > 0);
        self.interactive_bytes = (queue_bytes.max(sample.compute_free_window_bytes())
            + burst_bytes)
            .saturating_sub(sample.unsent_bytes);
        self.sampled_at = now;
    }

    /// Schedules the next check after `sample` granted nothing.
    ///
    /// The interval grows with the time spent blocked, so a dead socket costs ten reads a second.
    /// It stays short while ACKs are still expected, since a late refill leaves as one burst.
    pub fn schedule_retry(&mut self, sample: &TcpSample, now: Instant) -> Blocked {
        let blocked_duration = now - *self.blocked_since.get_or_insert(now);
        let ack_interval = sample.smoothed_rtt / sample.in_flight_segments.max(8) as u32;
        let overdue_duration = blocked_duration.saturating_sub(sample.smoothed_rtt);
        let backoff = (blocked_duration / 4).min(MAX_REFILL_DELAY + overdue_duration / 4);
        Blocked {
            retry_at: now
                + ack_interval
                    .max(backoff)
                    .clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL),
            wait_for_writable: sample.unsent_bytes >= UNSENT_LOW_WATER_BYTES / 2,
        }
    }

    /// Deducts a completed write from the grants.
    pub fn record_write(&mut self, byte_count: usize, urgency: Urgency) {
        self.bulk_bytes = self.bulk_bytes.saturating_sub(byte_count);
        self.interactive_bytes = self.interactive_bytes.saturating_sub(byte_count);
        self.floor_credit_bytes = match urgency {
            Urgency::Interactive => {
                (self.floor_credit_bytes + byte_count).min(MAX_FLOOR_CREDIT_BYTES)
            }
            Urgency::Floor | Urgency::Bulk => self.floor_credit_bytes.saturating_sub(byte_count),
        };
        self.blocked_since = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_limit(sample: &TcpSample, in_flight_cap_bytes: usize) -> (WriteLimit, Instant) {
        let now = Instant::now();
        let mut limit = WriteLimit::new(now);
        limit.handle_sample(sample, in_flight_cap_bytes, now);
        (limit, now)
    }

    fn create_slow_sample(in_flight_segments: usize) -> TcpSample {
        TcpSample {
            pacing_rate: 500_000,
            ..TcpSample::with_window(10, in_flight_segments)
        }
    }

    #[test]
    fn sample_grants_its_bytes_once() {
        let (mut limit, now) = create_limit(&create_slow_sample(4), usize::MAX);
        let expected_bytes = 6000 + MIN_UNSENT_BYTES;
        assert_eq!(limit.get_granted_bytes(Urgency::Bulk, now), expected_bytes);
        assert_eq!(
            limit.get_granted_bytes(Urgency::Bulk, now + 2 * MAX_SAMPLE_AGE),
            0
        );
        limit.record_write(expected_bytes, Urgency::Bulk);
        assert_eq!(limit.get_granted_bytes(Urgency::Bulk, now), 0);
        assert_eq!(
            limit.get_granted_bytes(Urgency::Interactive, now),
            INTERACTIVE_UNSENT_BYTES
        );
    }

    #[test]
    fn zero_window_bounds_unsent_bytes_for_every_urgency() {
        let mut sample = TcpSample {
            peer_window_bytes: 0,
            ..create_slow_sample(0)
        };
        let (mut limit, now) = create_limit(&sample, usize::MAX);
        for urgency in [Urgency::Bulk, Urgency::Interactive, Urgency::Floor].repeat(100) {
            limit.handle_sample(&sample, usize::MAX, now);
            let byte_count = limit.get_granted_bytes(urgency, now).min(512);
            limit.record_write(byte_count, urgency);
            sample.unsent_bytes += byte_count;
        }
        assert_eq!(sample.unsent_bytes, MIN_UNSENT_BYTES);
        assert!(limit.schedule_retry(&sample, now).wait_for_writable);
    }

    #[test]
    fn free_window_grants_no_bulk_bytes_while_the_host_holds_bytes_back() {
        let (limit, now) = create_limit(
            &TcpSample {
                unsent_bytes: 3000,
                ..create_slow_sample(2)
            },
            usize::MAX,
        );
        assert_eq!(limit.get_granted_bytes(Urgency::Bulk, now), 0);
        assert!(limit.get_granted_bytes(Urgency::Interactive, now) >= INTERACTIVE_UNSENT_BYTES);
    }

    #[test]
    fn floor_matches_interactive_bytes_when_the_cap_is_full() {
        let (mut limit, now) = create_limit(&create_slow_sample(4), 4000);
        assert_eq!(limit.get_granted_bytes(Urgency::Floor, now), 0);
        limit.record_write(512, Urgency::Interactive);
        assert_eq!(limit.get_granted_bytes(Urgency::Floor, now), 512);
        assert_eq!(limit.get_granted_bytes(Urgency::Bulk, now), 0);
    }

    #[test]
    fn retry_interval_backs_off_to_its_maximum() {
        let sample = create_slow_sample(10);
        let (mut limit, now) = create_limit(&sample, 4000);
        let expected = Blocked {
            retry_at: now + Duration::from_millis(2),
            wait_for_writable: false,
        };
        assert_eq!(limit.schedule_retry(&sample, now), expected);
        let later = now + Duration::from_secs(60);
        assert_eq!(
            limit.schedule_retry(&sample, later).retry_at,
            later + MAX_RETRY_INTERVAL
        );
    }
}
