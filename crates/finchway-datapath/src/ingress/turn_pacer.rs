//! When the next window of a server may open.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    time::{Duration, Instant},
};

use finchway_scheduler::TokenBucket;

use super::to_wire_bytes;

/// Unused time that the buckets retain: one tick of the event loop, and its lateness.
pub(super) const BUCKET_DEPTH: Duration = Duration::from_millis(2);

/// Input that nobody paces stops the turns for no longer than this, in seconds.
const MAX_DEBT: f64 = 0.05;

/// Two equal buckets in series would each lose the time for which the other is closed. So the
/// arrival bucket has this multiple of the rate, and these extra bytes of depth.
const ARRIVAL_GAIN: f64 = 1.15;
const ARRIVAL_DEPTH_BYTES: f64 = 8800.0;

/// Charged with all of a worker's input. Only turns wait for it, so they take what links leave.
pub(super) struct TurnPacer {
    /// Charged when a window opens.
    opening_bucket: TokenBucket,
    /// Charged when its bytes are due. Otherwise those of a nearby server would meet those that an
    /// earlier turn has requested from a distant one.
    arrival_bucket: TokenBucket,
    due_bytes: BinaryHeap<(Reverse<Instant>, usize)>,
}

impl TurnPacer {
    pub fn new(rate: f64, now: Instant) -> Self {
        let bucket = TokenBucket::new(rate, 0.0, now);
        Self {
            opening_bucket: bucket,
            arrival_bucket: bucket,
            due_bytes: BinaryHeap::new(),
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.opening_bucket.get_rate()
    }

    pub fn set_rate(&mut self, rate: f64, now: Instant) {
        let depth = rate * BUCKET_DEPTH.as_secs_f64();
        self.opening_bucket.set_rate(rate, depth, now);
        self.arrival_bucket
            .set_rate(rate * ARRIVAL_GAIN, depth + ARRIVAL_DEPTH_BYTES, now);
    }

    pub fn charge_arrival(&mut self, wire_bytes: f64, now: Instant) {
        charge_bucket(&mut self.opening_bucket, wire_bytes, now);
        charge_bucket(&mut self.arrival_bucket, wire_bytes, now);
    }

    /// Charges `byte_count` bytes that will arrive after `round_trip`.
    pub fn charge_opening(&mut self, byte_count: usize, round_trip: Duration, now: Instant) {
        charge_bucket(&mut self.opening_bucket, to_wire_bytes(byte_count), now);
        let due_at = now + round_trip.saturating_sub(BUCKET_DEPTH);
        self.due_bytes.push((Reverse(due_at), byte_count));
    }

    pub fn charge_due_bytes(&mut self, now: Instant) {
        while let Some(&(Reverse(due_at), byte_count)) = self.due_bytes.peek()
            && due_at <= now
        {
            self.due_bytes.pop();
            charge_bucket(&mut self.arrival_bucket, to_wire_bytes(byte_count), due_at);
        }
    }

    pub fn compute_ready_time(&self, now: Instant) -> Instant {
        let opening_at = self.opening_bucket.compute_ready_time(0.0, now);
        opening_at.max(self.arrival_bucket.compute_ready_time(0.0, now))
    }
}

fn charge_bucket(bucket: &mut TokenBucket, wire_bytes: f64, now: Instant) {
    let max_bytes = bucket.get_tokens(now) + bucket.get_rate() * MAX_DEBT;
    bucket.charge_tokens(wire_bytes.min(max_bytes), now);
}
