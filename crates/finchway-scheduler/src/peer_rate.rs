//! A sender's side of the `Rate` frame.

use std::time::Instant;

use crate::{
    TokenBucket, Urgency,
    pacer::{MIN_BATCH_BYTES, check_bucket, compute_depth},
};

/// Two large cells a second.
const MIN_RATE: u32 = 4096;

/// One low-rate burst. Bulk repays no more than this, and the progress floor may overdraw a third.
const MAX_DEBT_BYTES: f64 = 16.0 * 1024.0;

/// The rate that the peer of a link has announced. The default is unlimited.
#[derive(Debug, Default)]
pub struct PeerRate {
    bucket: Option<TokenBucket>,
    burst_bytes: usize,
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
    pub fn check_write(&self, urgency: Urgency, now: Instant) -> Result<usize, Instant> {
        let byte_count = match (&self.bucket, urgency) {
            (None, _) | (_, Urgency::Interactive) => usize::MAX,
            (Some(bucket), Urgency::Floor) => check_bucket(bucket, MAX_DEBT_BYTES / 3.0, now)?,
            (Some(bucket), Urgency::Bulk) => check_bucket(bucket, 0.0, now)?,
        };
        Ok(byte_count.max(self.burst_bytes))
    }

    /// Charges a write of any urgency, with its packet headers.
    pub fn charge_write(&mut self, wire_bytes: usize, now: Instant) {
        if let Some(bucket) = &mut self.bucket {
            let max_charge = bucket.get_tokens(now) + MAX_DEBT_BYTES + self.burst_bytes as f64;
            bucket.charge_tokens(max_charge.clamp(0.0, wire_bytes as f64), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_bulk_waits_and_only_for_one_burst() {
        let (mut rate, now) = (PeerRate::default(), Instant::now());
        rate.set_rate(100_000, 0, now);
        rate.charge_write(1_000_000, now);
        assert!(rate.check_write(Urgency::Interactive, now).is_ok());
        let wait = rate.check_write(Urgency::Bulk, now).unwrap_err() - now;
        assert_eq!(wait.as_millis(), 184);
        assert_eq!(
            rate.check_write(Urgency::Bulk, now + Duration::from_secs(60)),
            Ok(2048)
        );

        rate.set_rate(u32::MAX, 0, now);
        assert_eq!(rate.check_write(Urgency::Bulk, now), Ok(usize::MAX));
    }
}
