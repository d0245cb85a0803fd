//! Bounds the share of the uplink that one kind of traffic takes.

use std::time::Instant;

use super::{LOW_RATE_CELL_BYTES_PER_SECOND, activity::BURST_SECONDS};
use crate::TokenBucket;

/// A surge may take the whole uplink for this long, which bounds the delay that it causes.
const SURGE_SECONDS: f64 = 0.02;

/// Admits traffic to the low-rate class while it stays within a share of the uplink.
#[derive(Debug)]
pub(super) struct SurgeLimit {
    share: f64,
    bucket: TokenBucket,
}

impl SurgeLimit {
    pub fn new(share: f64, now: Instant) -> Self {
        Self {
            share,
            bucket: TokenBucket::new(0.0, f64::MAX, now),
        }
    }

    /// Counts `byte_count` bytes, or returns false if they would exceed the share of `rate`.
    pub fn admit_bytes(&mut self, byte_count: usize, rate: f64, now: Instant) -> bool {
        // Two low-rate bursts are within the limit on any uplink.
        let min_depth = LOW_RATE_CELL_BYTES_PER_SECOND as f64 * BURST_SECONDS;
        self.bucket.set_rate(
            self.share * rate,
            (SURGE_SECONDS * rate).max(min_depth),
            now,
        );
        self.bucket.try_charge_tokens(byte_count as f64, now)
    }
}
