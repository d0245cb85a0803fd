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

/// Waiting turns make up for this much lateness, as on a busy host. Otherwise the lost rate would count
/// as unused, and the estimate would follow it down.
const MAX_LOST_TIME: Duration = Duration::from_millis(12);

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
    /// When the turn that is waiting becomes due.
    turn_due_at: Option<Instant>,
    /// Added to the depth until the turns that were late have been served.
    lost_time: Duration,
}

impl TurnPacer {
    pub fn new(rate: f64, now: Instant) -> Self {
        let bucket = TokenBucket::new(rate, 0.0, now);
        Self {
            opening_bucket: bucket,
            arrival_bucket: bucket,
            due_bytes: BinaryHeap::new(),
            turn_due_at: None,
            lost_time: Duration::ZERO,
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.opening_bucket.get_rate()
    }

    pub fn set_rate(&mut self, rate: f64, now: Instant) {
        let depth = rate * (BUCKET_DEPTH + self.lost_time).as_secs_f64();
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

    /// Returns whether a turn may start. Call it until it is false, also when no turn `is_waiting`.
    pub fn admit_turn(&mut self, is_waiting: bool, now: Instant) -> bool {
        if let Some(due_at) = self.turn_due_at.take()
            && now > due_at + BUCKET_DEPTH
        {
            self.lost_time = (now - due_at - BUCKET_DEPTH).min(MAX_LOST_TIME);
            self.set_rate(self.get_rate(), now);
            self.charge_arrival(-self.lost_time.as_secs_f64() * self.get_rate(), now);
        }
        self.charge_due_bytes(now);
        let ready_at = is_waiting.then(|| self.compute_ready_time(now));
        if ready_at == Some(now) {
            return true;
        }
        self.turn_due_at = ready_at;
        if !std::mem::take(&mut self.lost_time).is_zero() {
            self.set_rate(self.get_rate(), now);
        }
        false
    }

    fn charge_due_bytes(&mut self, now: Instant) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_waiting_turns_make_up_for_a_late_wake_up() {
        for (was_waiting, expected_count) in [(false, 2), (true, 9)] {
            let started_at = Instant::now();
            let mut pacer = TurnPacer::new(1e6, started_at);
            pacer.set_rate(1e6, started_at);
            pacer.charge_arrival(1010.0, started_at);
            assert!(!pacer.admit_turn(was_waiting, started_at));
            let (now, mut turn_count) = (started_at + Duration::from_millis(10), 0);
            while pacer.admit_turn(true, now) {
                pacer.charge_arrival(1010.0, now);
                turn_count += 1;
            }
            assert_eq!(turn_count, expected_count);
        }
    }
}
