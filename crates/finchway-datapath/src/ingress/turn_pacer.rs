//! When the next window of a server may open.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

use finchway_scheduler::{RateMeter, TokenBucket};

use super::{initial_window::BURST_WINDOW_BYTES, meter::RATE_TIME_CONSTANT, to_wire_bytes};

/// The bytes of different turns may arrive this much closer together than the rate allows.
const ARRIVAL_TOLERANCE: Duration = Duration::from_millis(1);

/// The bucket retains time only while turns wait, which lets them make up for a busy host. Otherwise
/// the lost rate would count as unused, and the estimate would follow it down.
const BACKLOGGED_DEPTH: Duration = Duration::from_millis(14);

/// Input that nobody paces stops the turns for no longer than this, in seconds.
const MAX_DEBT: f64 = 0.05;

/// Turns keep this fraction of the rate, whatever requests and unpaced input take.
const MIN_TURN_FRACTION: f64 = 0.03;
/// The same for turns that the floor has promoted. With 0.03, ten downloads on 4 Mbit/s had gaps of
/// 1.1 s during a surge of requests.
const LATE_TURN_FRACTION: f64 = 0.06;
/// The same for held requests. Links' input can keep the bucket in debt for seconds.
const MIN_REQUEST_FRACTION: f64 = 0.15;

/// Arrivals are reserved at this multiple of the rate, so that postponed turns catch up.
const ARRIVAL_GAIN: f64 = 1.05;

/// Charged with all of a worker's input. Only servers wait for it, so they take what links leave.
pub(super) struct TurnPacer {
    bucket: TokenBucket,
    /// Added to the bucket's depth.
    extra_depth_bytes: f64,
    has_backlog: bool,
    /// The time and the size of the latest turn.
    latest_turn: (Instant, usize),
    /// The time of the latest released request, and the size of its expected answer.
    latest_request: (Instant, usize),
    /// The first waiting turn belongs to the progress floor.
    pub has_late_turn: bool,
    unpaced_input: RateMeter,
    /// Charges for bytes that never came, with a short and a long time constant.
    unused_charges: [RateMeter; 2],
    /// The disjoint periods in which opened windows will occupy the downlink, earliest first.
    reservations: VecDeque<Range<Instant>>,
    /// The latest time at which a window could have been used, had it opened when it was charged.
    horizon: Instant,
}

impl TurnPacer {
    pub fn new(rate: f64, now: Instant) -> Self {
        Self {
            bucket: TokenBucket::new(rate, 0.0, now),
            extra_depth_bytes: 0.0,
            has_backlog: false,
            latest_turn: (now, 0),
            latest_request: (now, 0),
            has_late_turn: false,
            unpaced_input: RateMeter::new(RATE_TIME_CONSTANT, now),
            unused_charges: [1, 10].map(|factor| RateMeter::new(factor * RATE_TIME_CONSTANT, now)),
            reservations: VecDeque::new(),
            horizon: now,
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.bucket.get_rate()
    }

    pub fn set_rate(&mut self, rate: f64, extra_depth_bytes: f64, now: Instant) {
        self.extra_depth_bytes = extra_depth_bytes;
        let depth = if self.has_backlog {
            BACKLOGGED_DEPTH
        } else {
            Duration::ZERO
        };
        (self.bucket).set_rate(rate, rate * depth.as_secs_f64() + extra_depth_bytes, now);
    }

    /// Charges input that no opening has paid for.
    pub fn charge_arrival(&mut self, wire_bytes: f64, now: Instant) {
        self.unpaced_input.record_amount(wire_bytes, now);
        let max_debt = self.get_rate() * MAX_DEBT;
        let max_bytes = (self.bucket.get_tokens(now) + max_debt).max(0.0);
        self.bucket.charge_tokens(wire_bytes.min(max_bytes), now);
    }

    /// Charges a window of `byte_count` bytes, which arrive `round_trip` after it opens. Returns the
    /// time from which it can open without their meeting those of a more distant server.
    pub fn charge_opening(
        &mut self,
        byte_count: usize,
        round_trip: Duration,
        now: Instant,
    ) -> Instant {
        let (wire_bytes, rate) = (to_wire_bytes(byte_count), self.get_rate());
        self.bucket.charge_tokens(wire_bytes, now);
        while (self.reservations.pop_front_if(|period| period.end < now)).is_some() {}
        let free_rate = ARRIVAL_GAIN * rate - self.unpaced_input.get_rate(now);
        let duration = wire_bytes / free_rate.max(MIN_TURN_FRACTION * rate);
        let earliest_time = now + round_trip;
        // The bucket alone limits the rate, so the most distant server never waits here.
        self.horizon = self.horizon.max(earliest_time);
        if let Some(period) = self.reservations.back_mut() {
            period.end = period.end.min(self.horizon + ARRIVAL_TOLERANCE);
        }
        let arrival_time = self.reserve_period(earliest_time, Duration::from_secs_f64(duration));
        now + (arrival_time - earliest_time).saturating_sub(ARRIVAL_TOLERANCE)
    }

    pub fn record_unused_bytes(&mut self, byte_count: usize, now: Instant) {
        let [quick, slow] = &mut self.unused_charges;
        quick.record_amount(byte_count as f64, now);
        slow.record_amount(byte_count.min(BURST_WINDOW_BYTES) as f64, now);
    }

    /// Returns what the rate must gain to make up for unused windows. On a downlink that `is_measured`,
    /// only many small ones average out, and a correction for one large window would build a queue.
    pub fn compute_unused_rate(&self, is_measured: bool, now: Instant) -> f64 {
        self.unused_charges[usize::from(is_measured)].get_rate(now)
    }

    /// Like [`Self::charge_opening`].
    pub fn charge_turn(
        &mut self,
        byte_count: usize,
        round_trip: Duration,
        now: Instant,
    ) -> Instant {
        self.latest_turn = (now, byte_count);
        self.charge_opening(byte_count, round_trip, now)
    }

    /// Charges the answer to a request that was held, like [`Self::charge_opening`].
    pub fn charge_request(&mut self, byte_count: usize, round_trip: Duration, now: Instant) {
        self.latest_request = (now, byte_count);
        self.charge_opening(byte_count, round_trip, now);
    }

    /// Returns whether a turn may start. Call it until it is false, also when no turn `is_waiting`.
    pub fn admit_turn(&mut self, is_waiting: bool, now: Instant) -> bool {
        let is_admitted = is_waiting && self.compute_turn_time(now) <= now;
        if !is_admitted && self.has_backlog != is_waiting {
            self.has_backlog = is_waiting;
            self.set_rate(self.get_rate(), self.extra_depth_bytes, now);
        }
        is_admitted
    }

    pub fn compute_turn_time(&self, now: Instant) -> Instant {
        let fraction = if self.has_late_turn {
            LATE_TURN_FRACTION
        } else {
            MIN_TURN_FRACTION
        };
        self.compute_ready_time(0, self.latest_turn, fraction, now)
    }

    /// Returns the time from which a held request may leave.
    pub fn compute_request_time(&self, max_debt_bytes: usize, now: Instant) -> Instant {
        self.compute_ready_time(
            max_debt_bytes,
            self.latest_request,
            MIN_REQUEST_FRACTION,
            now,
        )
    }

    /// Returns the time from which the bucket's debt is at most `max_debt_bytes`, or `min_fraction` of
    /// the rate has paid for the opening of `byte_count` bytes at `opened_at`.
    fn compute_ready_time(
        &self,
        max_debt_bytes: usize,
        (opened_at, byte_count): (Instant, usize),
        min_fraction: f64,
        now: Instant,
    ) -> Instant {
        let interval =
            Duration::from_secs_f64(byte_count as f64 / (min_fraction * self.get_rate()));
        let ready_time = (self.bucket).compute_ready_time(-(max_debt_bytes as f64), now);
        ready_time.min((opened_at + interval).max(now))
    }

    /// Reserves the first `duration` of free time from `earliest_time` on, and returns its start.
    fn reserve_period(&mut self, earliest_time: Instant, duration: Duration) -> Instant {
        let periods = &mut self.reservations;
        let index = periods.partition_point(|period| period.end < earliest_time);
        if (periods.get(index)).is_none_or(|period| period.start > earliest_time) {
            periods.insert(index, earliest_time..earliest_time);
        }
        let start_time = periods[index].end;
        periods[index].end += duration;
        while let Some(next) = periods.get(index + 1).cloned()
            && next.start <= periods[index].end
        {
            periods[index].end += next.end - next.start;
            periods.remove(index + 1);
        }
        start_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_waiting_turns_make_up_for_a_late_wake_up() {
        for (was_waiting, expected_count) in [(false, 1), (true, 9)] {
            let started_at = Instant::now();
            let mut pacer = TurnPacer::new(1e6, started_at);
            pacer.set_rate(1e6, 0.0, started_at);
            pacer.charge_turn(950, Duration::ZERO, started_at);
            assert!(!pacer.admit_turn(was_waiting, started_at));
            let (now, mut turn_count) = (started_at + Duration::from_millis(10), 0);
            while pacer.admit_turn(true, now) {
                pacer.charge_turn(950, Duration::ZERO, now);
                turn_count += 1;
            }
            assert_eq!(turn_count, expected_count);
        }
    }
}
