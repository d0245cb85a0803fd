//! How the estimator responds to loss, to a delay and to another sender.

use std::{
    mem,
    time::{Duration, Instant},
};

use super::{
    DelaySample, MAX_TRUSTED_ROUTE_DELAY, Phase, PulseSchedule, ShaperDetector, UplinkEstimator,
};

/// The least share of the link rate that remains after one interval with excessive loss.
const MIN_LOSS_DECAY: f64 = 0.7;
/// Share of the capacity claimed against another sender.
const COMPETING_SHARE: f64 = 0.58;
/// A sender that drains below this share behind an untrusted route delay is yielding to another.
const MIN_SHARE: f64 = 0.45;
/// Without a capacity, this multiple of the delivered rate leaves the share to TCP.
const COMPETING_HEADROOM: f64 = 1.5;
const COMPETE_DURATION: Duration = Duration::from_secs(8);
/// A drain helps to remove a shorter queue in the downlink, and lowers the rate only slightly.
const MIN_DOWNLINK_DELAY: Duration = Duration::from_millis(25);
/// The time between two reports of one queue in the downlink.
const DOWNLINK_REPORT_INTERVAL: Duration = Duration::from_millis(50);

impl UplinkEstimator {
    /// Records that ACKs wait for `delay` in this node's downlink. If that explains most of the delay
    /// and a budget limits the node's writes, a drain would measure a slow uplink that does not exist.
    pub fn record_downlink_queue(&mut self, delay: Duration, has_budget: bool, now: Instant) {
        if delay < self.filter.queue_delay / 2 {
            return;
        }
        self.downlink_busy_until = now + COMPETE_DURATION;
        if delay < MIN_DOWNLINK_DELAY || !has_budget {
            return;
        }
        self.downlink_queue_until =
            now + self.filter.compute_loop_delay() + delay + DOWNLINK_REPORT_INTERVAL;
        if let Phase::Drain(drain) = &self.phase
            && !drain.follows_ramp
        {
            self.set_link_rate(drain.previous_link_rate);
            self.phase = Phase::Cruise;
        }
    }

    pub(super) fn handle_excess_loss(&mut self, now: Instant) {
        let min_rate = MIN_LOSS_DECAY * self.link_rate;
        self.set_link_rate(self.loss.delivered_rate.clamp(min_rate, self.link_rate));
        match &mut self.phase {
            Phase::Cruise | Phase::Pulse(_) | Phase::Ramp(_) => {
                self.phase = Phase::Cruise;
                self.schedule.postpone_pulse(0.0, now);
            }
            Phase::Drain(drain) => drain.record_loss(self.link_rate, now),
            Phase::Compete { .. } => {}
        }
    }

    /// The sender's own queue shrinks, a longer route stays constant, and another sender's queue
    /// does neither.
    pub(super) fn continue_drain(&mut self, sample: &DelaySample, now: Instant) {
        let tolerance = self.compute_resolution() / 2 + self.filter.jitter;
        let loop_delay = self.filter.compute_loop_delay();
        let is_route_trusted = self.is_route_trusted();
        let has_yielded = self
            .capacity
            .get_recent_rate(now)
            .is_some_and(|capacity| self.link_rate < MIN_SHARE * capacity);
        let Phase::Drain(drain) = &mut self.phase else {
            return;
        };
        let previous_link_rate = drain.previous_link_rate;
        let is_foreign = (!is_route_trusted || now < self.retest_until)
            && drain.has_withheld_queue(sample, self.filter.route_delay);
        let has_timed_out = is_foreign || drain.has_timed_out(&self.filter, now);
        let is_constant =
            drain.detect_constant_delay(sample.queue_delay, tolerance, loop_delay, now);
        let is_jitter = has_timed_out && sample.queue_delay < MAX_TRUSTED_ROUTE_DELAY;
        let is_route = (is_constant || is_jitter || is_foreign)
            && is_route_trusted
            && now >= self.contested_until;
        let is_in_downlink = now < self.downlink_busy_until;
        if !self.is_queued {
            if drain.was_standing_queue(sample, loop_delay) {
                self.schedule.record_overshoot(now);
            }
            self.finish_drain(now);
        } else if drain.follows_ramp && (is_constant || has_timed_out) {
            // A drain of so short a delay is too slight to tell a queue from a route.
            (self.shaper, self.phase) = (ShaperDetector::default(), Phase::Cruise);
        } else if is_route || (has_timed_out && is_in_downlink) {
            (self.filter.route_delay, self.unchanged_since) = (sample.queue_delay, now);
            self.set_link_rate(previous_link_rate);
            self.restart_search(now);
            // The delay has interrupted the first search, which continues with large pulses.
            if self.capacity.get_rate().is_none() {
                self.schedule = PulseSchedule::new(now);
            }
        } else if has_timed_out || (has_yielded && !is_route_trusted && !is_in_downlink) {
            self.filter.route_delay = Duration::ZERO;
            self.shaper = ShaperDetector::default();
            self.set_link_rate(previous_link_rate);
            self.phase = Phase::Compete {
                until: now + COMPETE_DURATION,
            };
        } else if let Some(link_rate) = drain.measure_link_rate(sample) {
            self.set_link_rate(link_rate);
        }
    }

    pub(super) fn finish_drain(&mut self, now: Instant) {
        let Phase::Drain(drain) = mem::replace(&mut self.phase, Phase::Cruise) else {
            return;
        };
        self.set_link_rate(self.link_rate.max(drain.compute_min_final_rate()));
        if drain.was_loaded || self.is_loaded() {
            self.shaper
                .record_drain(drain.previous_link_rate, self.link_rate);
        }
        if let Some(rate) = self.find_near_shaper_rate() {
            self.set_link_rate(rate);
            self.schedule.postpone_ramp(now);
            if drain.follows_ramp {
                self.capacity.record_full_pulse(self.link_rate, now);
            }
        } else {
            self.schedule
                .record_decrease(drain.previous_link_rate / self.link_rate - 1.0, now);
        }
    }

    pub(super) fn continue_competing(&mut self, now: Instant) {
        self.retest_until = now + COMPETE_DURATION / 2;
        if self.loss.ratio > 0.0 {
            self.contested_until = now + 2 * COMPETE_DURATION;
        }
        self.set_link_rate(match self.capacity.get_recent_rate(now) {
            Some(capacity) => COMPETING_SHARE * capacity,
            None => self
                .link_rate
                .max(COMPETING_HEADROOM * self.loss.delivered_rate),
        });
    }
}
