//! One token bucket over all sockets of all workers.

use std::{
    cmp::Reverse,
    time::{Duration, Instant},
};

use crate::{TokenBucket, Urgency, WindowedMinimum};

/// The shortest tick of a busy relay, and the unit of the write path's timers.
pub const TICK: Duration = Duration::from_micros(700);
/// Unused time that a bucket retains: one tick, and one late wake-up.
pub(crate) const BUCKET_DEPTH: Duration = Duration::from_micros(2500);
/// What remains of it if no write was waiting. At the line's rate, a burst stays queued for long.
const IDLE_DEPTH: Duration = Duration::from_millis(1);
/// A worker with thousands of links relays at least this many bytes per second that it runs.
const MIN_WORKER_RATE: f64 = 60_000_000.0;
/// One large cell. It exceeds a segment, so the peer acknowledges it without delay.
pub(crate) const MIN_BATCH_BYTES: usize = 2048;
/// Urgent writes may run ahead of the rate by the bucket's depth plus this time of the line, within these
/// bounds. More would only move a surge from the ordered queues into the uplink's FIFO: at 2 Mbit/s, the
/// maximum added 56 to 92 ms to chat.
const OVERDRAFT_DURATION: Duration = Duration::from_millis(13);
const MIN_OVERDRAFT_BYTES: f64 = 3000.0;
const MAX_OVERDRAFT_BYTES: f64 = 16.0 * 1024.0;
/// A shaper passes shorter bursts at any rate, so they must not raise the estimate.
const MIN_LIMITED_DURATION: Duration = Duration::from_millis(10);
/// Low-rate flows and the floor keep this share of the highest estimate of one to two such windows.
/// In a surge, queues at downlinks halved the estimate of a 10 Mbit/s uplink for over a second.
const URGENT_SHARE: f64 = 0.9;
const ESTIMATE_WINDOW: Duration = Duration::from_secs(1);

/// A reservation ends by itself, unless it is renewed within this time.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(200);

/// Counts bytes as the line does, with packet headers. Rates are in bytes per second.
#[derive(Debug)]
pub struct Pacer {
    bucket: TokenBucket,
    /// Lets urgent writes pass an empty `bucket`. It is charged with all traffic too.
    urgent_bucket: TokenBucket,
    max_estimate: WindowedMinimum<Reverse<u64>>,
    overdraft_bytes: f64,
    /// Unpaced traffic that later writes still have to pay for.
    deferred_bytes: f64,
    charged_bytes: u64,
    /// A rate that is kept unused, and its deadline.
    reservation: Option<(u64, Instant)>,
    /// When a token last went unused, other than through a late wake-up.
    idle_at: Instant,
    has_waiting_write: bool,
    resumed_at: Instant,
}

impl Pacer {
    pub fn new(rate: u64, now: Instant) -> Self {
        Self {
            bucket: TokenBucket::new(rate as f64, compute_depth(rate as f64), now),
            urgent_bucket: TokenBucket::new(0.0, 0.0, now),
            max_estimate: WindowedMinimum::new(ESTIMATE_WINDOW, now),
            overdraft_bytes: MAX_OVERDRAFT_BYTES,
            deferred_bytes: 0.0,
            charged_bytes: 0,
            reservation: None,
            idle_at: now,
            resumed_at: now,
            has_waiting_write: false,
        }
    }

    /// Leaves `rate` unused from the next [`Self::set_rate`] on, but at most half of the line.
    pub fn reserve_rate(&mut self, rate: u64, now: Instant) {
        self.reservation = Some((rate, now + RESERVATION_TIMEOUT));
    }

    pub fn set_rate(&mut self, mut rate: u64, now: Instant) {
        self.reservation.take_if(|(_, deadline)| now >= *deadline);
        if let Some((reserved_rate, _)) = self.reservation {
            rate -= reserved_rate.min(rate / 2);
        }
        self.bucket
            .set_rate(rate as f64, compute_depth(rate as f64), now);
    }

    /// Takes the estimated `rate` of the line, which excludes pulses and drains.
    pub fn record_estimate(&mut self, rate: u64, now: Instant) {
        let Reverse(max_rate) = self.max_estimate.record_sample(Reverse(rate), now);
        let rate = URGENT_SHARE * max_rate as f64;
        self.urgent_bucket.set_rate(rate, compute_depth(rate), now);
    }

    /// Takes the measured or configured `rate` of the line, which is `u64::MAX` if there is neither.
    pub fn limit_overdraft(&mut self, rate: u64) {
        self.overdraft_bytes = (rate as f64 * OVERDRAFT_DURATION.as_secs_f64())
            .clamp(MIN_OVERDRAFT_BYTES, MAX_OVERDRAFT_BYTES);
    }

    /// Lets the next estimate apply to urgent writes at once.
    pub fn forget_estimates(&mut self, now: Instant) {
        self.max_estimate = WindowedMinimum::new(ESTIMATE_WINDOW, now);
    }

    /// Returns the total of all charges.
    pub fn get_charged_bytes(&self) -> u64 {
        self.charged_bytes
    }

    /// Returns whether traffic has used the whole rate up to the charge at `now`.
    pub fn is_limiting(&self, now: Instant) -> bool {
        now - self.idle_at >= MIN_LIMITED_DURATION
    }

    /// Returns the size of the next write, or the time at which to ask again.
    pub fn check_write(&mut self, urgency: Urgency, now: Instant) -> Result<usize, Instant> {
        self.discard_idle_tokens(now);
        let mut result = check_bucket(&self.bucket, self.compute_overdraft(urgency), now);
        if let Err(ready_at) = result
            && urgency != Urgency::Bulk
            && self.urgent_bucket.get_rate() > self.bucket.get_rate()
        {
            let overdraft =
                self.compute_overdraft(urgency) - self.compute_overdraft(Urgency::Floor);
            result = check_bucket(&self.urgent_bucket, overdraft, now)
                .map_err(|time| time.min(ready_at));
        }
        self.has_waiting_write |= result.is_err();
        result
    }

    pub fn charge_write(&mut self, wire_bytes: usize, now: Instant) {
        self.count_bytes(wire_bytes, now);
        let deferred_charge = self.deferred_bytes.min(wire_bytes as f64);
        self.deferred_bytes -= deferred_charge;
        self.bucket
            .charge_tokens(wire_bytes as f64 + deferred_charge, now);
        if self.urgent_bucket.get_rate() > self.bucket.get_rate() {
            let max_debt = self.compute_overdraft(Urgency::Interactive) + wire_bytes as f64;
            self.bucket.limit_debt(max_debt, now);
        }
    }

    /// Charges ACKs and retransmissions. The kernel sends them unasked, so their debt is bounded:
    /// a fast download must not block the progress floor or heartbeats. Later writes pay the rest,
    /// each at most doubling its cost.
    pub fn charge_unpaced_traffic(&mut self, wire_bytes: usize, now: Instant) {
        self.count_bytes(wire_bytes, now);
        let free_bytes = self.bucket.get_tokens(now) + self.compute_overdraft(Urgency::Floor) / 2.0;
        let immediate_charge = free_bytes.clamp(0.0, wire_bytes as f64);
        self.bucket.charge_tokens(immediate_charge, now);
        self.deferred_bytes = (self.deferred_bytes + wire_bytes as f64 - immediate_charge)
            .min(compute_depth(self.bucket.get_rate()) + MAX_OVERDRAFT_BYTES);
    }

    fn count_bytes(&mut self, wire_bytes: usize, now: Instant) {
        self.charged_bytes += wire_bytes as u64;
        self.urgent_bucket.charge_tokens(wire_bytes as f64, now);
        self.urgent_bucket
            .limit_debt(self.compute_overdraft(Urgency::Interactive), now);
        self.discard_idle_tokens(now);
    }

    /// The whole depth is for the loop iteration that follows a wait.
    fn discard_idle_tokens(&mut self, now: Instant) {
        let byte_count =
            self.bucket.get_tokens(now) - self.bucket.get_rate() * IDLE_DEPTH.as_secs_f64();
        let write_seconds = compute_depth(self.bucket.get_rate()) / MIN_WORKER_RATE;
        if std::mem::take(&mut self.has_waiting_write) {
            self.resumed_at = now;
        } else if byte_count >= 0.0
            && now - self.resumed_at > IDLE_DEPTH.max(Duration::from_secs_f64(write_seconds))
        {
            self.bucket.charge_tokens(byte_count, now);
            (self.idle_at, self.deferred_bytes) = (now, 0.0);
        }
    }

    /// Each urgency may overdraw more than the one below it, which therefore cannot block it.
    fn compute_overdraft(&self, urgency: Urgency) -> f64 {
        let max_bytes = compute_depth(self.bucket.get_rate()) + self.overdraft_bytes;
        match urgency {
            Urgency::Bulk => 0.0,
            Urgency::Floor => max_bytes / 3.0,
            Urgency::Interactive => max_bytes,
        }
    }
}

pub(crate) fn compute_depth(rate: f64) -> f64 {
    rate * BUCKET_DEPTH.as_secs_f64()
}

/// Returns the size of a write that takes all tokens of `bucket`, or when its debt will be within `overdraft`.
pub(crate) fn check_bucket(
    bucket: &TokenBucket,
    overdraft: f64,
    now: Instant,
) -> Result<usize, Instant> {
    let available_bytes = bucket.get_tokens(now) + overdraft;
    if available_bytes < 0.0 {
        return Err(bucket.compute_ready_time(-overdraft, now));
    }
    Ok((available_bytes.min(compute_depth(bucket.get_rate())) as usize).max(MIN_BATCH_BYTES))
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 5_000_000;
    const SECOND: Duration = Duration::from_secs(1);

    fn write_until_refused(pacer: &mut Pacer, urgency: Urgency, now: Instant) -> usize {
        let mut written_bytes = 0;
        while pacer.check_write(urgency, now).is_ok() {
            pacer.charge_write(500, now);
            written_bytes += 500;
        }
        written_bytes
    }

    #[test]
    fn reservation_takes_at_most_half_of_the_rate_and_expires() {
        let now = Instant::now();
        let mut pacer = Pacer::new(1000, now);
        for (reserved_rate, delay, expected) in [
            (300, Duration::ZERO, 700.0),
            (900, Duration::ZERO, 500.0),
            (300, RESERVATION_TIMEOUT, 1000.0),
        ] {
            pacer.reserve_rate(reserved_rate, now);
            pacer.set_rate(1000, now + delay);
            assert_eq!(pacer.bucket.get_rate(), expected);
        }
    }

    #[test]
    fn writes_once_per_tick_reach_the_rate() {
        let start = Instant::now();
        let (mut pacer, mut now) = (Pacer::new(RATE, start), start);
        while now < start + SECOND {
            now += TICK;
            write_until_refused(&mut pacer, Urgency::Bulk, now);
        }
        assert!(pacer.get_charged_bytes().abs_diff(RATE) < RATE / 100);
    }

    #[test]
    fn pacer_is_limiting_after_a_late_wakeup_but_not_after_idle_time() {
        let start = Instant::now();
        let mut pacer = Pacer::new(RATE, start);
        write_until_refused(&mut pacer, Urgency::Bulk, start);
        for (now, expected) in [(start + SECOND, true), (start + 2 * SECOND, false)] {
            pacer.charge_write(500, now);
            assert_eq!(pacer.is_limiting(now), expected);
        }
    }

    #[test]
    fn long_iterations_of_a_fast_relay_lose_no_tokens() {
        const FAST_RATE: u64 = 125_000_000;

        let start = Instant::now();
        let (mut pacer, mut now) = (Pacer::new(FAST_RATE, start), start);
        while now < start + SECOND {
            // The worker sleeps, reads, and then writes at 3 Gbit/s.
            now += TICK;
            pacer.charge_unpaced_traffic(66, now);
            now += 2 * TICK;
            while pacer.check_write(Urgency::Bulk, now).is_ok() {
                pacer.charge_write(7500, now);
                now += Duration::from_micros(20);
            }
        }
        assert!(pacer.get_charged_bytes().abs_diff(FAST_RATE) < FAST_RATE / 100);
        assert!(pacer.is_limiting(now));
    }

    #[test]
    fn idle_time_and_overdraft_give_bounded_bursts() {
        let start = Instant::now();
        let mut pacer = Pacer::new(RATE, start);
        let bursts = [Urgency::Bulk, Urgency::Floor, Urgency::Interactive]
            .map(|urgency| write_until_refused(&mut pacer, urgency, start + SECOND));
        assert_eq!(bursts, [5500, 9500, 19_000]);
    }

    #[test]
    fn a_low_rate_burst_takes_at_most_20_ms_of_a_slow_line() {
        for rate in [250_000, 500_000, 1_250_000] {
            let now = Instant::now();
            let mut pacer = Pacer::new(rate, now);
            pacer.limit_overdraft(rate);
            write_until_refused(&mut pacer, Urgency::Floor, now);
            assert!(write_until_refused(&mut pacer, Urgency::Interactive, now) >= 2000);
            assert!(pacer.get_charged_bytes() <= rate / 50, "{pacer:?}");
        }
    }

    #[test]
    fn only_urgent_writes_keep_their_rate_for_a_second_after_the_estimate_falls() {
        for (urgency, expected_shares) in [
            (Urgency::Bulk, [20, 20, 20]),
            (Urgency::Floor, [90, 90, 20]),
            (Urgency::Interactive, [90, 90, 20]),
        ] {
            let mut now = Instant::now();
            let mut pacer = Pacer::new(RATE / 5, now);
            pacer.record_estimate(RATE, now);
            let shares = [(); 3].map(|()| {
                let mut written_bytes = 0;
                for _ in 0..1000 {
                    now += Duration::from_millis(1);
                    pacer.record_estimate(RATE / 5, now);
                    written_bytes += write_until_refused(&mut pacer, urgency, now) as u64;
                }
                (100 * written_bytes + RATE / 2) / RATE
            });
            assert_eq!(shares, expected_shares, "{urgency:?}");
        }
    }

    #[test]
    fn acks_count_while_the_floor_overdraws_the_bucket() {
        let start = Instant::now();
        let mut pacer = Pacer::new(RATE, start);
        for elapsed_ms in 0..1000 {
            let now = start + Duration::from_millis(elapsed_ms);
            write_until_refused(&mut pacer, Urgency::Floor, now);
            pacer.charge_unpaced_traffic(500, now);
        }
        assert!(pacer.get_charged_bytes().abs_diff(RATE) < RATE / 100);
    }

    #[test]
    fn acks_block_only_bulk_and_idle_time_pays_for_them() {
        let now = Instant::now();
        let mut pacer = Pacer::new(RATE, now);
        pacer.charge_unpaced_traffic(1 << 30, now);
        assert!(pacer.check_write(Urgency::Floor, now).is_ok());
        assert_eq!(
            write_until_refused(&mut pacer, Urgency::Bulk, now + SECOND),
            5500
        );
        pacer.charge_unpaced_traffic(1 << 30, now + 2 * SECOND);
        assert!(pacer.check_write(Urgency::Bulk, now + 2 * SECOND).is_err());
    }
}
