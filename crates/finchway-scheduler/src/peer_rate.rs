//! A sender's side of the `Rate` frame.

use std::time::{Duration, Instant};

use crate::{
    TokenBucket, Urgency,
    pacer::{MIN_BATCH_BYTES, check_bucket, compute_depth},
};

/// Two large cells a second.
const MIN_RATE: u32 = 4096;

/// Bulk yields to at most this many interactive bytes, if it has asked for the rate this recently.
const MAX_INTERACTIVE_DEBT_BYTES: f64 = 8.0 * 1024.0;
const BULK_TIMEOUT: Duration = Duration::from_millis(200);

/// Interactive writes alone therefore never block the progress floor.
const FLOOR_OVERDRAFT_BYTES: f64 = MAX_INTERACTIVE_DEBT_BYTES + 512.0;

/// The rate that the peer of a link has announced. The default is unlimited.
#[derive(Debug, Default)]
pub struct PeerRate {
    bucket: Option<TokenBucket>,
    burst_bytes: usize,
    /// When a write other than an interactive one last asked for the rate.
    requested_at: Option<Instant>,
    is_interactive: bool,
}

impl PeerRate {
    pub fn set_rate(&mut self, bytes_per_second: u32, burst_bytes: u32, now: Instant) {
        let rate = bytes_per_second.max(MIN_RATE).into();
        let mut bucket = self.bucket.unwrap_or(TokenBucket::new(0.0, 0.0, now));
        bucket.set_rate(rate, compute_depth(rate) + f64::from(burst_bytes), now);
        self.bucket = (bytes_per_second < u32::MAX).then_some(bucket);
        self.burst_bytes = MIN_BATCH_BYTES.max(burst_bytes as usize);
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
            bucket.charge_tokens(wire_bytes as f64, now);
        } else if self
            .requested_at
            .is_some_and(|time| now - time < BULK_TIMEOUT)
        {
            let max_charge = bucket.get_tokens(now) + MAX_INTERACTIVE_DEBT_BYTES;
            bucket.charge_tokens(max_charge.clamp(0.0, wire_bytes as f64), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interactive_writes_above_the_rate_delay_bulk_and_never_the_floor() {
        let (mut rate, now) = (PeerRate::default(), Instant::now());
        rate.set_rate(100_000, 0, now);
        let mut write_interactive_and_check = |urgency| {
            assert_eq!(rate.check_write(Urgency::Interactive, now), Ok(usize::MAX));
            rate.charge_write(1_000_000, now);
            rate.check_write(urgency, now)
                .map_err(|ready_at| (ready_at - now).as_millis())
        };
        assert_eq!(write_interactive_and_check(Urgency::Bulk), Ok(2048));
        assert_eq!(write_interactive_and_check(Urgency::Bulk), Err(81));
        assert_eq!(write_interactive_and_check(Urgency::Floor), Ok(2048));

        rate.set_rate(u32::MAX, 0, now);
        assert_eq!(rate.check_write(Urgency::Bulk, now), Ok(usize::MAX));
    }
}
