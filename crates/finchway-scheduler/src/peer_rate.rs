//! A sender's side of the `Rate` frame.

use std::time::{Duration, Instant};

use crate::{
    TokenBucket, Urgency,
    pacer::{MIN_BATCH_BYTES, check_bucket, compute_depth},
};

/// Two large cells a second.
const MIN_RATE: u32 = 4096;

/// Neither a large write nor a falling rate delays the next write by more seconds than this, or
/// than one cell takes.
const MAX_WAIT: f64 = 0.35;

/// A bulk write yields to at most this many interactive bytes, if it has asked for the rate this recently.
const MAX_INTERACTIVE_BYTES: usize = 8 * 1024;
const BULK_TIMEOUT: Duration = Duration::from_millis(200);

/// The progress floor need not wait for the tokens of the latest cell. More would be a long burst on a slow line.
const FLOOR_OVERDRAFT_BYTES: f64 = MIN_BATCH_BYTES as f64;

/// A flow that has waited this long passes the rate. A peer that took this node's own queue for its
/// downlink's announced 16 kB/s on a gigabit line, and 30 circuits then waited for 1.4 s.
const MAX_FLOOR_WAIT: Duration = Duration::from_millis(550);

/// The rate that the peer of a link has announced. The default is unlimited.
#[derive(Debug, Default)]
pub struct PeerRate {
    bucket: Option<TokenBucket>,
    burst_bytes: usize,
    /// When a write other than an interactive one last asked for the rate.
    requested_at: Option<Instant>,
    is_interactive: bool,
    /// The charged bytes of interactive writes since any other write.
    interactive_bytes: usize,
}

impl PeerRate {
    pub fn set_rate(&mut self, bytes_per_second: u32, burst_bytes: u32, now: Instant) {
        let rate = bytes_per_second.max(MIN_RATE).into();
        let mut bucket = self.bucket.unwrap_or(TokenBucket::new(0.0, 0.0, now));
        bucket.set_rate(rate, compute_depth(rate) + f64::from(burst_bytes), now);
        limit_debt(&mut bucket, now);
        self.bucket = (bytes_per_second < u32::MAX).then_some(bucket);
        self.burst_bytes =
            MIN_BATCH_BYTES.max(f64::from(burst_bytes).min(rate * 0.7 * MAX_WAIT) as usize);
    }

    /// Takes the `wait` of the flow that the next write of the progress floor would serve.
    pub fn record_floor_wait(&mut self, wait: Duration, now: Instant) {
        if let Some(bucket) = &mut self.bucket
            && wait >= MAX_FLOOR_WAIT
        {
            bucket.limit_debt(FLOOR_OVERDRAFT_BYTES / 2.0, now);
        }
    }

    /// Returns the size of the next write, or the time at which to ask again.
    pub fn check_write(&mut self, urgency: Urgency, now: Instant) -> Result<usize, Instant> {
        self.is_interactive = urgency == Urgency::Interactive;
        if !self.is_interactive {
            self.requested_at = Some(now);
        }
        let byte_count = match (&self.bucket, urgency) {
            (None, _) | (_, Urgency::Interactive) => usize::MAX,
            (Some(bucket), Urgency::Floor) => check_bucket(bucket, FLOOR_OVERDRAFT_BYTES, now)?,
            (Some(bucket), Urgency::Bulk) => check_bucket(bucket, 0.0, now)?,
        };
        Ok(byte_count.max(self.burst_bytes))
    }

    /// Charges the write that the latest check permitted, with its packet headers.
    pub fn charge_write(&mut self, wire_bytes: usize, now: Instant) {
        let Some(bucket) = &mut self.bucket else {
            return;
        };
        if !self.is_interactive {
            self.interactive_bytes = 0;
            bucket.charge_tokens(wire_bytes as f64, now);
        } else if self
            .requested_at
            .is_some_and(|time| now - time < BULK_TIMEOUT)
        {
            let charged_bytes = wire_bytes.min(MAX_INTERACTIVE_BYTES - self.interactive_bytes);
            self.interactive_bytes += charged_bytes;
            bucket.charge_tokens(charged_bytes as f64, now);
        }
        limit_debt(bucket, now);
    }
}

fn limit_debt(bucket: &mut TokenBucket, now: Instant) {
    let max_debt = (MAX_WAIT * bucket.get_rate()).max(MIN_BATCH_BYTES as f64);
    bucket.limit_debt(max_debt, now);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the bytes of `urgency` in one second at 100 kB/s, beside `interactive_rate`.
    fn count_written_bytes(urgency: Urgency, interactive_rate: usize) -> usize {
        let (mut rate, start) = (PeerRate::default(), Instant::now());
        rate.set_rate(100_000, 0, start);
        let mut written_bytes = 0;
        for now in (0..1000).map(|elapsed_ms| start + Duration::from_millis(elapsed_ms)) {
            while let Ok(byte_count) = rate.check_write(urgency, now) {
                rate.charge_write(byte_count, now);
                written_bytes += byte_count;
            }
            assert_eq!(rate.check_write(Urgency::Interactive, now), Ok(usize::MAX));
            rate.charge_write(interactive_rate / 1000, now);
        }
        written_bytes
    }

    #[test]
    fn the_floor_yields_to_interactive_writes_and_runs_one_cell_ahead() {
        let byte_count = count_written_bytes(Urgency::Floor, 30_000);
        assert!(
            (70_000..=70_000 + 2 * MIN_BATCH_BYTES + 250).contains(&byte_count),
            "{byte_count}"
        );
    }

    #[test]
    fn interactive_writes_far_above_the_rate_stop_no_other_write() {
        assert!(count_written_bytes(Urgency::Bulk, 10_000_000) >= 20_000);
    }

    #[test]
    fn a_large_write_before_a_low_rate_causes_no_long_wait() {
        let (mut rate, now) = (PeerRate::default(), Instant::now());
        rate.set_rate(100_000, 12_500, now);
        assert_eq!(rate.check_write(Urgency::Bulk, now), Ok(12_500));
        rate.charge_write(12_500, now);
        rate.set_rate(10_000, 12_500, now);
        assert_eq!(
            rate.check_write(Urgency::Bulk, now + Duration::from_millis(351)),
            Ok(2450)
        );
    }

    #[test]
    fn only_an_overdue_flow_of_the_floor_passes_the_rate() {
        let (mut rate, now) = (PeerRate::default(), Instant::now());
        rate.set_rate(16_000, 0, now);
        for (wait_ms, expected) in [(0, true), (450, false), (600, true), (600, true)] {
            rate.record_floor_wait(Duration::from_millis(wait_ms), now);
            assert_eq!(rate.check_write(Urgency::Floor, now).is_ok(), expected);
            rate.charge_write(3000, now);
            assert!(rate.check_write(Urgency::Bulk, now).is_err());
        }
    }

    #[test]
    fn the_initial_rate_removes_the_limit() {
        let (mut rate, now) = (PeerRate::default(), Instant::now());
        rate.set_rate(100_000, 0, now);
        rate.charge_write(1_000_000, now);
        rate.set_rate(u32::MAX, 0, now);
        assert_eq!(rate.check_write(Urgency::Bulk, now), Ok(usize::MAX));
    }
}
