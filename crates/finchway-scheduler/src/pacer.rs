//! Layer 3: one token bucket over all sockets, shared by all workers without a lock.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use crate::Urgency;

/// Unused time that the bucket retains. It exceeds the event loop's timer resolution of 1 ms, so
/// that a late wake-up loses no throughput.
const BUCKET_DEPTH: Duration = Duration::from_millis(2);
/// Transmission time of one bulk write, and so the longest that it delays an interactive cell.
const BATCH_DURATION: Duration = Duration::from_micros(600);
/// More than one segment, so that the peer acknowledges the write without delay.
pub(crate) const MIN_BATCH_BYTES: usize = 2048;
/// Larger writes save no further CPU time.
const MAX_BATCH_BYTES: usize = 128 * 1024;
/// Urgent writes may run ahead of the rate by this time plus [`OVERDRAFT_BYTES`].
const OVERDRAFT_DURATION: Duration = Duration::from_millis(3);
/// Covers a few writes. More would only move a surge from the ordered queues into the uplink's FIFO.
const OVERDRAFT_BYTES: usize = 16 * 1024;
/// Older unpaced traffic has left the uplink, or has started a drain.
const MAX_DEFERRED_NANOS: u64 = 50_000_000;
const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// A token bucket in virtual-scheduling form: its state is the time at which all bytes charged so
/// far will have left at the current rate.
#[derive(Debug)]
pub struct Pacer {
    epoch: Instant,
    idle_at_nanos: AtomicU64,
    rate: AtomicU64,
    depth_nanos: AtomicU64,
    /// The cost of unpaced traffic that later writes still have to pay.
    deferred_nanos: AtomicU64,
    charged_bytes: AtomicU64,
}

impl Pacer {
    /// Creates a pacer with `rate` in bytes per second.
    pub fn new(rate: u64, now: Instant) -> Self {
        Self {
            epoch: now,
            idle_at_nanos: AtomicU64::new(0),
            rate: AtomicU64::new(rate.max(1)),
            depth_nanos: AtomicU64::new(BUCKET_DEPTH.as_nanos() as u64),
            deferred_nanos: AtomicU64::new(0),
            charged_bytes: AtomicU64::new(0),
        }
    }

    pub fn get_rate(&self) -> u64 {
        self.rate.load(Relaxed)
    }

    /// Changes the rate. The overdraft keeps its size in bytes.
    pub fn set_rate(&self, rate: u64, now: Instant) {
        let rate = rate.max(1);
        let ratio = self.rate.swap(rate, Relaxed) as f64 / rate as f64;
        let debt_nanos = self.compute_debt_nanos(now);
        let change_nanos = ((debt_nanos as f64 * ratio) as u64).wrapping_sub(debt_nanos);
        self.idle_at_nanos.fetch_add(change_nanos, Relaxed);
    }

    /// Deepens the bucket by `margin`, for a process whose wake-ups are late.
    pub fn set_scheduling_margin(&self, margin: Duration) {
        self.depth_nanos
            .store((BUCKET_DEPTH + margin).as_nanos() as u64, Relaxed);
    }

    /// Returns the total of all charges.
    pub fn get_charged_bytes(&self) -> u64 {
        self.charged_bytes.load(Relaxed)
    }

    /// Returns the size of one write at the current rate.
    pub fn get_batch_bytes(&self) -> usize {
        ((self.get_rate() as f64 * BATCH_DURATION.as_secs_f64()) as usize)
            .clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES)
    }

    /// Returns the charged bytes that are ahead of the rate.
    pub fn compute_overdraft_bytes(&self, now: Instant) -> u64 {
        let debt = Duration::from_nanos(self.compute_debt_nanos(now));
        (debt.as_secs_f64() * self.get_rate() as f64) as u64
    }

    /// Returns whether the bucket is empty.
    pub fn is_exhausted(&self, now: Instant) -> bool {
        self.compute_debt_nanos(now) > 0
    }

    /// Returns the size of the next write, or the time at which to ask again.
    pub fn check_write(&self, urgency: Urgency, now: Instant) -> Result<usize, Instant> {
        let (idle_at_nanos, now_nanos) =
            (self.idle_at_nanos.load(Relaxed), self.convert_to_nanos(now));
        let ready_at_nanos = idle_at_nanos.saturating_sub(self.compute_overdraft_nanos(urgency));
        if ready_at_nanos <= now_nanos {
            return Ok(self.get_batch_bytes());
        }
        Err(self.epoch + Duration::from_nanos(ready_at_nanos))
    }

    /// Charges a completed write of `wire_bytes`, including packet headers.
    pub fn charge_write(&self, wire_bytes: usize, now: Instant) {
        let cost_nanos = self.compute_transmission_nanos(wire_bytes);
        self.charge(wire_bytes, cost_nanos, now);
        self.idle_at_nanos
            .fetch_add(self.take_deferred_nanos(cost_nanos), Relaxed);
    }

    /// Charges ACKs and retransmissions. The kernel sends them unasked, so their debt is bounded:
    /// a fast download must not block the control frames that keep its link alive. Later writes pay
    /// the rest, each at most doubling its cost.
    pub fn charge_unpaced_traffic(&self, wire_bytes: usize, now: Instant) {
        let debt_nanos = self.compute_debt_nanos(now);
        let free_nanos =
            (self.compute_overdraft_nanos(Urgency::Floor) * 3 / 4).saturating_sub(debt_nanos);
        let cost_nanos = self.compute_transmission_nanos(wire_bytes);
        self.charge(wire_bytes, cost_nanos.min(free_nanos), now);
        if cost_nanos > free_nanos {
            self.deferred_nanos
                .fetch_add(cost_nanos - free_nanos, Relaxed);
            self.deferred_nanos.fetch_min(MAX_DEFERRED_NANOS, Relaxed);
        }
    }

    fn charge(&self, wire_bytes: usize, cost_nanos: u64, now: Instant) {
        self.charged_bytes.fetch_add(wire_bytes as u64, Relaxed);
        let earliest_nanos = self
            .convert_to_nanos(now)
            .saturating_sub(self.depth_nanos.load(Relaxed));
        let idle_since_nanos = self.idle_at_nanos.fetch_max(earliest_nanos, Relaxed);
        self.idle_at_nanos.fetch_add(cost_nanos, Relaxed);
        // The uplink has used its idle time for the unpaced traffic.
        self.take_deferred_nanos(earliest_nanos.saturating_sub(idle_since_nanos));
    }

    /// Removes up to `max_nanos` of the deferred cost, and returns the removed part.
    fn take_deferred_nanos(&self, max_nanos: u64) -> u64 {
        let subtract = |nanos: u64| (nanos > 0).then(|| nanos.saturating_sub(max_nanos));
        self.deferred_nanos
            .fetch_update(Relaxed, Relaxed, subtract)
            .map_or(0, |nanos| nanos.min(max_nanos))
    }

    /// Unpaced traffic, the floor and interactive writes may overdraw by increasing amounts, so
    /// none of them can block a later one.
    fn compute_overdraft_nanos(&self, urgency: Urgency) -> u64 {
        let max_nanos =
            OVERDRAFT_DURATION.as_nanos() as u64 + self.compute_transmission_nanos(OVERDRAFT_BYTES);
        match urgency {
            Urgency::Bulk => 0,
            Urgency::Floor => max_nanos / 3,
            Urgency::Interactive => max_nanos,
        }
    }

    fn compute_debt_nanos(&self, now: Instant) -> u64 {
        self.idle_at_nanos
            .load(Relaxed)
            .saturating_sub(self.convert_to_nanos(now))
    }

    fn compute_transmission_nanos(&self, byte_count: usize) -> u64 {
        byte_count as u64 * NANOS_PER_SECOND / self.get_rate()
    }

    fn convert_to_nanos(&self, time: Instant) -> u64 {
        (time - self.epoch).as_nanos() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 5_000_000;

    fn write_until_refused(pacer: &Pacer, urgency: Urgency, now: Instant) -> usize {
        let mut written_bytes = 0;
        while pacer.check_write(urgency, now).is_ok() {
            pacer.charge_write(500, now);
            written_bytes += 500;
        }
        written_bytes
    }

    #[test]
    fn late_wakeups_still_reach_the_rate() {
        let start = Instant::now();
        let pacer = Pacer::new(RATE, start);
        let mut now = start;
        while now < start + Duration::from_secs(1) {
            write_until_refused(&pacer, Urgency::Bulk, now);
            now = pacer.check_write(Urgency::Bulk, now).unwrap_err() + Duration::from_micros(1500);
        }
        assert!(pacer.get_charged_bytes().abs_diff(RATE) < RATE / 100);
    }

    #[test]
    fn idle_time_and_overdraft_give_bounded_bursts() {
        let start = Instant::now();
        let pacer = Pacer::new(RATE, start);
        let now = start + Duration::from_secs(60);
        assert_eq!(write_until_refused(&pacer, Urgency::Bulk, now), 10_500);
        assert_eq!(write_until_refused(&pacer, Urgency::Floor, now), 10_000);
        assert_eq!(
            write_until_refused(&pacer, Urgency::Interactive, now),
            21_000
        );
    }

    #[test]
    fn overdraft_at_a_low_rate_does_not_block_interactive_writes_at_a_higher_rate() {
        let now = Instant::now();
        let pacer = Pacer::new(RATE / 10, now);
        pacer.charge_write(15_000, now);
        pacer.set_rate(RATE, now);
        assert_eq!(pacer.compute_overdraft_bytes(now), 15_000);
        assert!(pacer.check_write(Urgency::Interactive, now).is_ok());
    }

    #[test]
    fn acks_count_while_the_floor_overdraws_the_bucket() {
        let start = Instant::now();
        let pacer = Pacer::new(RATE, start);
        for elapsed_ms in 0..1000 {
            let now = start + Duration::from_millis(elapsed_ms);
            write_until_refused(&pacer, Urgency::Floor, now);
            pacer.charge_unpaced_traffic(500, now);
        }
        assert!(pacer.get_charged_bytes().abs_diff(RATE) < RATE / 100);
    }

    #[test]
    fn idle_time_pays_for_unpaced_traffic() {
        let start = Instant::now();
        let now = start + Duration::from_secs(1);
        let overdrafts = [0, 1 << 20].map(|unpaced_bytes| {
            let pacer = Pacer::new(RATE, start);
            pacer.charge_unpaced_traffic(unpaced_bytes, start);
            pacer.charge_write(10_000, now);
            pacer.compute_overdraft_bytes(now)
        });
        assert_eq!(overdrafts[0], overdrafts[1]);
    }

    #[test]
    fn acks_never_block_interactive_writes() {
        let now = Instant::now();
        let pacer = Pacer::new(RATE, now);
        for _ in 0..100_000 {
            pacer.charge_unpaced_traffic(66, now);
        }
        assert!(pacer.check_write(Urgency::Bulk, now).is_err());
        assert!(pacer.check_write(Urgency::Interactive, now).is_ok());
    }
}
