//! Bounds the share of the uplink that one kind of traffic takes.

use std::time::Instant;

use finchway_protocol::cell::CellSize;

use super::{
    FlowId, LOW_RATE_CELL_BYTES_PER_SECOND, Scheduler, WAKE_UP_BYTES, activity::BURST_SECONDS,
};
use crate::TokenBucket;

/// A surge may take the whole uplink for this long, which bounds the delay that it causes.
const SURGE_SECONDS: f64 = 0.02;

/// Idle circuits wake as low-rate within this share of the uplink, in bursts of this many seconds of it,
/// or of these bytes.
const WAKE_UP_SHARE: f64 = 0.25;
const WAKE_UP_BURST_SECONDS: f64 = 0.005;
const MIN_WAKE_UP_BURST_BYTES: f64 = 4096.0;

/// A surge of wake-ups ends this long after they have fallen below their share.
const WAKE_UP_HOLD_SECONDS: f64 = 0.05;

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

impl<T: Copy> Scheduler<T> {
    /// Counts a held request of `byte_count` bytes as a wake-up, before its destination's flow is marked
    /// ready. Beyond [`WAKE_UP_SHARE`] it ranks with the floor, so that it delays no active session's request.
    pub fn record_released_request(&mut self, id: FlowId, byte_count: usize, now: Instant) {
        if !self.wake_ups.admit_circuit(byte_count, self.rate, now) {
            self.flows[id.0].setup_bytes = byte_count.min(WAKE_UP_BYTES);
        }
    }
}

/// An idle circuit has no recent traffic and ranks first, so hundreds that wake together would delay
/// every active session. Beyond a share of the uplink, none of them counts as low-rate.
#[derive(Debug)]
pub(super) struct WakeUpLimit {
    bucket: TokenBucket,
}

impl WakeUpLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            bucket: TokenBucket::new(0.0, f64::MAX, now),
        }
    }

    /// Counts a circuit that wakes with `byte_count` bytes, and returns whether it is within the share of `rate`.
    pub fn admit_circuit(&mut self, byte_count: usize, rate: f64, now: Instant) -> bool {
        let depth = (WAKE_UP_BURST_SECONDS * rate).max(MIN_WAKE_UP_BURST_BYTES);
        let bucket = &mut self.bucket;
        bucket.set_rate(WAKE_UP_SHARE * rate, depth, now);
        let byte_count = byte_count.clamp(CellSize::Small.to_bytes(), WAKE_UP_BYTES);
        bucket.charge_tokens(byte_count as f64, now);
        bucket.limit_debt(WAKE_UP_HOLD_SECONDS * bucket.get_rate(), now);
        bucket.get_tokens(now) >= 0.0
    }
}
