//! How the estimator starts pulses and applies their results.

use std::{
    mem,
    time::{Duration, Instant},
};

use super::{
    BASE_RESOLUTION, INITIAL_LINK_RATE, MIN_LOAD_RATIO, Phase, PulseSchedule, UplinkCounters,
    UplinkEstimator,
    pulse::{Pulse, RateMeasurement},
    shaper::Ramp,
};

/// The height that an excess of 1 adds to a pulse, at most and on short paths without jitter.
const MAX_EXTRA_HEIGHT: Duration = Duration::from_millis(30);
const NOISELESS_EXTRA_HEIGHT: Duration = Duration::from_millis(14);
/// The height that jitter adds, and that a long RTT adds because a repeated pulse would cost more time.
const JITTER_MULTIPLE: u32 = 5;
const RTT_DIVISOR: u32 = 16;
/// After a larger relative increase, the next pulse follows at once despite a short queue.
const LARGE_INCREASE: f64 = 0.3;
/// A pulse that bounds the link below this share of the link rate ends an urgent search.
const SLOW_LINK_RATIO: f64 = 0.5;
/// Bounds of the share of the link rate that remains after a pulse without an increase.
const MIN_DECAY: f64 = 0.95;
const MAX_DECAY: f64 = 0.992;
/// Share of the link rate that remains after a pulse that the traffic did not fill.
const IDLE_DECAY: f64 = 0.85;
/// From this share of a shaper's rate, the estimate returns to that rate in one step.
const MIN_RAMP_RATIO: f64 = 0.85;

impl UplinkEstimator {
    pub(super) fn start_due_pulse(&mut self, counters: UplinkCounters, now: Instant) {
        let Some(excess) = self.schedule.get_due_excess(now) else {
            return;
        };
        if let Some(rate) = self.find_near_shaper_rate() {
            self.set_link_rate(rate);
            self.phase = Phase::Ramp(Ramp::new(self.link_rate, counters, now));
        } else {
            let height = self.compute_resolution() + self.compute_extra_height(excess, now);
            let base_delay = self.filter.compute_base_delay();
            let pulse = Pulse::new(self.link_rate, excess, height, base_delay, counters, now);
            self.phase = Phase::Pulse(pulse);
        }
    }

    /// A steep pulse is short and measures the rate coarsely, so it must be higher. All of that height
    /// is a queue if the link is no faster, so it is no more than the noise of the samples requires.
    fn compute_extra_height(&self, excess: f64, now: Instant) -> Duration {
        let height = MAX_EXTRA_HEIGHT.mul_f64(excess.min(1.0));
        if self.filter.is_stale(now) {
            return height;
        }
        let noise =
            JITTER_MULTIPLE * self.filter.jitter + self.filter.compute_max_rtt() / RTT_DIVISOR;
        height.min(NOISELESS_EXTRA_HEIGHT + noise)
    }

    /// Returns a shaper's rate, unless the estimate is so far below it that pulses must raise it first.
    pub(super) fn find_near_shaper_rate(&self) -> Option<f64> {
        self.shaper
            .get_rate()
            .filter(|rate| self.link_rate > MIN_RAMP_RATIO * rate)
    }

    pub(super) fn finish_pulse(&mut self, now: Instant) {
        let Phase::Pulse(pulse) = mem::replace(&mut self.phase, Phase::Cruise) else {
            return;
        };
        if self.update_search(&pulse, now) {
            self.schedule = PulseSchedule::new(now);
            return;
        }
        match pulse.select_measurement() {
            _ if pulse.was_dropped(self.loss.background_ratio) => {
                self.schedule.postpone_pulse(0.0, now)
            }
            Some(measurement) => self.apply_measurement(measurement, now),
            None if self.is_queued => {}
            None => self.schedule.escalate_pulse(0.0),
        }
    }

    /// Lowers a rate that no pulse has tested lately until the traffic's bursts do. Bursts shorter
    /// than the loop delay never trigger a drain, so nothing else would correct an overestimate.
    /// A rate that a passing delay has lowered returns likewise.
    pub(super) fn reset_unused_rate(&mut self) {
        let safe_rate = self.capacity.get_rate().unwrap_or(INITIAL_LINK_RATE);
        let max_rate = INITIAL_LINK_RATE.max(self.link_rate / IDLE_DECAY);
        let link_rate = self.bound_rate(safe_rate.clamp(IDLE_DECAY * self.link_rate, max_rate));
        self.search.reset_attempts();
        if link_rate != self.link_rate
            && self.loss.delivered_rate < MIN_LOAD_RATIO * link_rate.min(self.link_rate)
        {
            (self.link_rate, self.phase) = (link_rate, Phase::Cruise);
        }
    }

    /// Returns whether a foreign delay may have spoiled `pulse`, so that it must be repeated.
    fn update_search(&mut self, pulse: &Pulse, now: Instant) -> bool {
        let measurement = pulse.select_measurement();
        let has_grown = measurement
            .is_some_and(|result| result.min_rate > (1.0 + LARGE_INCREASE) * self.link_rate);
        let is_slower =
            measurement.is_some_and(|result| result.max_rate < SLOW_LINK_RATIO * self.link_rate);
        if has_grown {
            self.search.reset_attempts();
        } else if self.is_searching(now) && (self.is_queued || measurement.is_none()) && !is_slower
        {
            self.search.record_failed_attempt();
            return true;
        } else if pulse.has_peaked() {
            self.search.cancel_attempts();
        }
        false
    }

    fn apply_measurement(&mut self, mut measurement: RateMeasurement, now: Instant) {
        if let Some(rate) = self.shaper.get_rate() {
            measurement.min_rate = measurement.min_rate.min(rate);
        }
        let increase = measurement.min_rate / self.link_rate - 1.0;
        if measurement.queue_delay.max(BASE_RESOLUTION) < self.filter.uncertainty {
            self.set_link_rate(measurement.min_rate.max(self.link_rate));
            return self.schedule.escalate_pulse(increase);
        }
        // One low upper bound may come from a stall, so two must agree.
        let max_rate = mem::replace(&mut self.previous_max_rate, measurement.max_rate)
            .max(measurement.max_rate);
        let decay = (max_rate / self.link_rate).clamp(MIN_DECAY, MAX_DECAY);
        self.set_link_rate(measurement.min_rate.max(decay * self.link_rate));
        self.schedule.record_increase(increase);
        let is_full = if increase < LARGE_INCREASE {
            self.is_visible(measurement.queue_delay)
        } else {
            measurement.queue_delay > 2 * self.compute_resolution() && !self.is_searching(now)
        };
        if !self.is_loaded() || !self.is_route_delay_short() {
            self.capacity.reset_confirmations();
        } else if is_full {
            self.capacity.record_full_pulse(self.link_rate, now);
        }
        if is_full {
            self.schedule.postpone_pulse(increase, now);
        } else {
            self.schedule.escalate_pulse(increase);
        }
    }
}
