//! The number of bytes that one socket may receive, from its TCP state and its peer's announced rate.

use std::time::{Duration, Instant};

use crate::{PeerRate, TICK, TcpSample, Urgency, pacer::MIN_BATCH_BYTES};

/// `TCP_NOTSENT_LOWAT`. The kernel reports `EPOLLOUT` below half of this value.
pub const UNSENT_LOW_WATER_BYTES: usize = 2 * MIN_BATCH_BYTES;
/// A quarter of the congestion window, up to this, is left free in slow start, or waits unsent after it.
const MAX_MARGIN_SEGMENTS: usize = 6;
/// Upper bound on unsent bulk bytes, for paths whose RTT is too short to give a meaningful rate.
const MAX_UNSENT_BYTES: usize = 128 * 1024;
/// One low-rate burst. Interactive writes may exceed the windows and the peer's rate by this much.
const BURST_BYTES: usize = 16 * 1024;
/// Age at which a sample stops granting bulk bytes: TCP shrinks the window of an idle socket
/// after one retransmission timeout, which is at least 200 ms.
const MAX_SAMPLE_AGE: Duration = Duration::from_millis(200);
/// The queue that one socket's bulk may build before the rate controller has noticed it.
const MAX_EXCESS_DELAY: f64 = 0.015;
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Why and until when a socket accepts no write.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Blocked {
    /// When to check the socket again, whether or not an event arrives.
    pub retry_at: Instant,
    /// Whether `EPOLLOUT` signals the end of the condition. The caller must re-arm the event.
    pub wait_for_writable: bool,
}

/// A socket's latest [`TcpSample`], and what has been written since.
///
/// A sample grants its bytes once, so no sequence of calls can flood the socket.
#[derive(Debug)]
pub struct SocketWindow {
    sample: TcpSample,
    sampled_at: Instant,
    written_bytes: usize,
    written_segments: usize,
    max_in_flight_bytes: usize,
    blocked_since: Option<Instant>,
    pub peer_rate: PeerRate,
}

impl SocketWindow {
    pub fn new(sample: TcpSample, now: Instant) -> Self {
        Self {
            sample,
            sampled_at: now,
            written_bytes: 0,
            written_segments: 0,
            max_in_flight_bytes: usize::MAX,
            blocked_since: None,
            peer_rate: PeerRate::default(),
        }
    }

    pub fn handle_sample(&mut self, sample: TcpSample, now: Instant) {
        (self.sample, self.sampled_at) = (sample, now);
        (self.written_bytes, self.written_segments) = (0, 0);
    }

    /// Bounds the bulk in flight by what an uplink of `rate` needs when round trips are `delay` longer than their minimum.
    pub fn limit_in_flight_bytes(&mut self, rate: u64, delay: Duration) {
        let byte_count =
            rate as f64 * ((self.sample.get_window_rtt() + delay).as_secs_f64() + MAX_EXCESS_DELAY);
        self.max_in_flight_bytes = byte_count as usize + 2 * self.sample.mss;
    }

    pub fn get_sample(&self) -> &TcpSample {
        &self.sample
    }

    pub fn get_sample_time(&self) -> Instant {
        self.sampled_at
    }

    /// Returns the bytes written since the sample.
    pub fn get_written_bytes(&self) -> usize {
        self.written_bytes
    }

    /// Returns the size of the next write that the peer's rate allows, or the time at which to ask again.
    pub fn check_peer_rate(&mut self, urgency: Urgency, now: Instant) -> Result<usize, Instant> {
        self.peer_rate
            .check_write(urgency, now)
            .map_err(|ready_at| ready_at.min(now + MAX_RETRY_INTERVAL))
    }

    /// Returns the bytes that the sample still grants to `urgency`.
    pub fn compute_granted_bytes(&self, urgency: Urgency, now: Instant) -> usize {
        let sample = &self.sample;
        let margin_bytes = (sample.cwnd_segments / 4).min(MAX_MARGIN_SEGMENTS) * sample.mss;
        let tick_bytes = (sample.pacing_rate as f64 * TICK.as_secs_f64()) as usize;
        // After slow start, TCP enlarges only a window that is full.
        let slack_bytes = tick_bytes
            .max(margin_bytes)
            .clamp(MIN_BATCH_BYTES, MAX_UNSENT_BYTES);
        let free_bytes = sample.compute_free_window_bytes();
        let limit_bytes = match urgency {
            // Bytes behind a zero window gain nothing, and leave unpaced when the reader continues.
            _ if sample.peer_window_bytes == 0 => MIN_BATCH_BYTES,
            Urgency::Interactive => free_bytes + slack_bytes + BURST_BYTES,
            _ if now - self.sampled_at > MAX_SAMPLE_AGE => 0,
            _ if sample.is_held_by_host() => slack_bytes,
            // An interactive cell behind a full congestion window would wait for up to a round trip.
            Urgency::Bulk if sample.is_in_slow_start => {
                let used_segments = sample.in_flight_segments + self.written_segments;
                let free_cwnd_bytes =
                    sample.cwnd_segments.saturating_sub(used_segments) * sample.mss;
                (free_cwnd_bytes.saturating_sub(margin_bytes) + self.written_bytes)
                    .min(free_bytes + slack_bytes)
            }
            _ => free_bytes + slack_bytes,
        };
        let in_flight_limit = if urgency == Urgency::Bulk {
            self.max_in_flight_bytes
                .saturating_sub(sample.compute_in_flight_bytes())
        } else {
            usize::MAX
        };
        limit_bytes
            .min(in_flight_limit)
            .saturating_sub(sample.unsent_bytes + self.written_bytes)
    }

    /// Schedules the next check after a new sample granted nothing.
    ///
    /// The interval is short while ACKs are expected, since a late refill leaves as one burst. It
    /// then grows, so a dead socket costs ten reads a second.
    pub fn schedule_retry(&mut self, now: Instant) -> Blocked {
        // A failed socket is always writable, so a second request for the event would be a busy loop.
        let wait_for_writable =
            self.blocked_since.is_none() && self.sample.unsent_bytes >= UNSENT_LOW_WATER_BYTES / 2;
        let blocked_duration = now - *self.blocked_since.get_or_insert(now);
        let overdue_duration = blocked_duration.saturating_sub(self.sample.smoothed_rtt);
        let interval = (TICK + blocked_duration.min(8 * TICK) + overdue_duration) / 4;
        Blocked {
            retry_at: now + interval.min(MAX_RETRY_INTERVAL),
            wait_for_writable,
        }
    }

    /// Deducts a write of `byte_count`, or `wire_bytes` with its packet headers.
    pub fn record_write(&mut self, byte_count: usize, wire_bytes: usize, now: Instant) {
        self.written_bytes += byte_count;
        self.written_segments += byte_count.div_ceil(self.sample.mss);
        self.blocked_since = None;
        self.peer_rate.charge_write(wire_bytes, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const URGENCIES: [Urgency; 3] = [Urgency::Bulk, Urgency::Floor, Urgency::Interactive];

    fn compute_grants(window: &SocketWindow, now: Instant) -> [usize; 3] {
        URGENCIES.map(|urgency| window.compute_granted_bytes(urgency, now))
    }

    #[test]
    fn sample_grants_its_bytes_once_and_expires() {
        let now = Instant::now();
        let mut window = SocketWindow::new(TcpSample::with_window(10, 4), now);
        assert_eq!(
            compute_grants(&window, now),
            [8048, 8048, 8048 + BURST_BYTES]
        );
        assert_eq!(
            compute_grants(&window, now + 2 * MAX_SAMPLE_AGE),
            [0, 0, 8048 + BURST_BYTES]
        );
        window.record_write(8048, 0, now);
        assert_eq!(compute_grants(&window, now), [0, 0, BURST_BYTES]);
    }

    #[test]
    fn bulk_leaves_segments_free_in_slow_start_however_short_its_writes() {
        let now = Instant::now();
        let sample = TcpSample {
            is_in_slow_start: true,
            ..TcpSample::with_window(40, 20)
        };
        let mut window = SocketWindow::new(sample, now);
        while window.compute_granted_bytes(Urgency::Bulk, now) > 0 {
            window.record_write(500, 0, now);
        }
        assert_eq!(window.get_written_bytes(), (20 - MAX_MARGIN_SEGMENTS) * 500);
        assert!(window.compute_granted_bytes(Urgency::Floor, now) > 0);
    }

    #[test]
    fn zero_window_bounds_unsent_bytes_for_every_urgency() {
        let now = Instant::now();
        let mut sample = TcpSample {
            peer_window_bytes: 0,
            ..TcpSample::with_window(10, 0)
        };
        let mut window = SocketWindow::new(sample, now);
        for urgency in URGENCIES.repeat(100) {
            sample.unsent_bytes += window.compute_granted_bytes(urgency, now).min(512);
            window.handle_sample(sample, now);
        }
        assert_eq!(sample.unsent_bytes, MIN_BATCH_BYTES);
        assert!(window.schedule_retry(now).wait_for_writable);
        assert!(!window.schedule_retry(now).wait_for_writable);
    }

    #[test]
    fn free_window_grants_no_bulk_bytes_while_the_host_holds_bytes_back() {
        let now = Instant::now();
        let sample = TcpSample {
            unsent_bytes: 3000,
            ..TcpSample::with_window(10, 2)
        };
        assert_eq!(
            compute_grants(&SocketWindow::new(sample, now), now),
            [0, 0, 7048 + BURST_BYTES]
        );
    }

    #[test]
    fn retry_interval_backs_off_to_its_maximum() {
        let now = Instant::now();
        let mut window = SocketWindow::new(TcpSample::with_window(10, 10), now);
        assert!(window.schedule_retry(now).retry_at <= now + TICK);
        let later = now + Duration::from_secs(60);
        assert_eq!(
            window.schedule_retry(later).retry_at,
            later + MAX_RETRY_INTERVAL
        );
    }

    #[test]
    fn peer_rate_bounds_the_sum_of_all_writes_and_delays_no_interactive_one() {
        let start = Instant::now();
        let mut window = SocketWindow::new(TcpSample::with_window(10, 0), start);
        window.peer_rate.set_rate(1_000_000, 0, start);
        for now in (0..1000).map(|elapsed_ms| start + Duration::from_millis(elapsed_ms)) {
            while let Ok(byte_count) = window.check_peer_rate(Urgency::Bulk, now) {
                window.record_write(byte_count, byte_count, now);
            }
            assert!(window.check_peer_rate(Urgency::Interactive, now).is_ok());
            window.record_write(300, 300, now);
        }
        assert!(window.get_written_bytes().abs_diff(1_000_000) < 5000);
    }
}
