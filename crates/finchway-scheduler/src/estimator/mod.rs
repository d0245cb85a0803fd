//! Layer 3: finds the highest pacing rate that leaves the uplink's FIFO empty.
//!
//! The pacer runs just under the estimated link rate. The estimate rises only to a rate that the
//! link has delivered during a [`Pulse`], and falls to the rate at which a queue drains.
//! `journal/uplink-estimator.md` gives the measurement behind each rule.

mod capacity;
mod drain;
mod lateness;
mod loss;
mod pulse;
mod pulse_schedule;
mod queue_filter;
mod search;

use std::{
    mem,
    time::{Duration, Instant},
};

use capacity::Capacity;
use drain::Drain;
use lateness::TimerLateness;
use loss::LossMonitor;
pub use loss::UplinkCounters;
use pulse::{Pulse, RateMeasurement};
use pulse_schedule::PulseSchedule;
pub use queue_filter::DelaySample;
use queue_filter::QueueFilter;
use search::UrgentSearch;

/// 4 Mbit/s. With many sockets, TCP slow start does not protect a slower uplink's FIFO.
const INITIAL_LINK_RATE: f64 = 500_000.0;
/// 256 kbit/s.
const MIN_RATE: f64 = 32_000.0;
/// 400 Gbit/s.
const MAX_RATE: f64 = 50e9;
/// The pacing rate between pulses, as a share of the link rate.
const CRUISE_GAIN: f64 = 0.975;

/// The shortest queue that probes measure reliably on a fast link without jitter.
const BASE_RESOLUTION: Duration = Duration::from_micros(2700);
/// Two packets: a probe is acknowledged only after they have crossed the link.
const PROBE_BYTES: f64 = 3000.0;
/// Share of the resolution from which a delay counts as a queue.
const VISIBLE_RATIO: f64 = 0.4;
/// A queue that exceeds the resolution by this much is drained at once.
const DRAIN_MARGIN: Duration = Duration::from_millis(4);
/// A shorter one is drained after this time plus two loop delays.
const PERSISTENCE_DURATION: Duration = Duration::from_millis(300);
/// A longer route delay may be the queue of a flow that grows slowly.
const MAX_TRUSTED_ROUTE_DELAY: Duration = Duration::from_millis(25);

/// After a larger relative increase, the next pulse follows at once despite a short queue.
const LARGE_INCREASE: f64 = 0.3;
/// A pulse that bounds the link below this share of the link rate ends an [`UrgentSearch`].
const SLOW_LINK_RATIO: f64 = 0.5;
/// Its pulses last this much longer, so that a delay which remains is not their own.
const SEARCH_PULSE_EXTENSION: Duration = Duration::from_millis(80);
/// Bounds of the share of the link rate that remains after a pulse without an increase.
const MIN_DECAY: f64 = 0.95;
const MAX_DECAY: f64 = 0.992;
/// Share of the link rate that remains after a pulse that the traffic did not fill.
const IDLE_DECAY: f64 = 0.85;
/// The least share of the link rate that remains after one interval with excessive loss.
const MIN_LOSS_DECAY: f64 = 0.7;

/// Share of the link rate from which traffic counts as full load.
const MIN_LOAD_RATIO: f64 = 0.8;
/// Share of the capacity claimed against another sender.
const COMPETING_SHARE: f64 = 0.58;
/// A sender that drains below this share behind an untrusted route delay is yielding to another.
const MIN_SHARE: f64 = 0.45;
/// Without a capacity, this multiple of the delivered rate leaves the share to TCP.
const COMPETING_HEADROOM: f64 = 1.5;
const COMPETE_DURATION: Duration = Duration::from_secs(8);
const MAX_COMPETING_LOSS_RATIO: f64 = 0.1;

#[derive(Debug)]
enum Phase {
    /// The rate is constant and the FIFO is empty.
    Cruise,
    Pulse(Pulse),
    Drain(Drain),
    /// Another sender's queue: yielding would not shorten it, so delay is ignored.
    Compete {
        until: Instant,
    },
}

/// A delay-based rate controller for the sum of all sockets. Rates are in bytes per second.
///
/// Call [`update`](Self::update) every few milliseconds while there is traffic, and
/// [`handle_delay_sample`](Self::handle_delay_sample) as soon as a probe completes.
#[derive(Debug)]
pub struct UplinkEstimator {
    link_rate: f64,
    ceiling: f64,
    capacity: Capacity,
    phase: Phase,

    schedule: PulseSchedule,
    search: UrgentSearch,
    previous_max_rate: f64,
    /// Whether a queue is visible, and since when that has been unchanged.
    is_queued: bool,
    unchanged_since: Instant,
    /// A foreign delay with loss is a queue, so until this time it is not taken for a route.
    contested_until: Instant,
    /// Until this time a drain only tests whether the other sender has left, and is kept short.
    retest_until: Instant,

    filter: QueueFilter,
    loss: LossMonitor,
    lateness: TimerLateness,
}

impl UplinkEstimator {
    pub fn new(now: Instant) -> Self {
        Self {
            link_rate: INITIAL_LINK_RATE,
            ceiling: MAX_RATE,
            capacity: Capacity::default(),
            phase: Phase::Cruise,
            schedule: PulseSchedule::new(now),
            search: UrgentSearch::new(now),
            previous_max_rate: MAX_RATE,
            is_queued: false,
            unchanged_since: now,
            contested_until: now,
            retest_until: now,
            filter: QueueFilter::default(),
            loss: LossMonitor::new(now),
            lateness: TimerLateness::default(),
        }
    }

    /// Returns the rate for the pacer.
    pub fn get_rate(&self) -> u64 {
        let gain = match &self.phase {
            Phase::Cruise | Phase::Compete { .. } => CRUISE_GAIN,
            Phase::Pulse(pulse) => pulse.get_gain(),
            Phase::Drain(_) => Drain::compute_gain(&self.filter),
        };
        self.bound_rate(gain * self.link_rate) as u64
    }

    /// Returns the latest estimate of the link rate. Under light load the link may be far faster.
    pub fn get_link_rate(&self) -> u64 {
        self.link_rate as u64
    }

    /// Returns the link rate once it has been measured under full load.
    pub fn get_capacity(&self) -> Option<u64> {
        Some(self.capacity.get_rate()?.max(self.link_rate) as u64)
    }

    /// Returns the delay above `min_rtt` that is the pacer's concern and no single socket's, or `None`
    /// while another sender keeps the uplink's FIFO filled.
    pub fn get_shared_delay(&self, now: Instant) -> Option<Duration> {
        let queue_delay = self.filter.queue_delay.max(self.compute_resolution());
        let is_foreign = matches!(self.phase, Phase::Compete { .. })
            || (self.is_queued && now < self.contested_until.max(self.retest_until));
        (!is_foreign).then_some(self.filter.route_delay + queue_delay)
    }

    /// Returns whether all sockets see a delay, however short.
    pub fn is_queued(&self) -> bool {
        self.is_queued
    }

    /// Returns the extra queue that keeps the link busy while this process waits for a CPU.
    pub fn get_scheduling_margin(&self) -> Duration {
        self.lateness.compute_margin()
    }

    /// Records by how much a probe's poll was late.
    pub fn record_timer_lateness(&mut self, lateness: Duration) {
        self.lateness.record_lateness(lateness);
    }

    /// Records that a bulk write has happened since the previous update.
    pub fn record_bulk_write(&mut self, now: Instant) {
        self.search.record_bulk_write(now);
    }

    /// Sets the configured upper bound of the rate.
    pub fn set_ceiling(&mut self, ceiling: Option<u64>) {
        self.ceiling = ceiling.map_or(MAX_RATE, |ceiling| ceiling.max(1) as f64);
        self.set_link_rate(self.link_rate);
    }

    /// Makes the transitions that depend on traffic, loss or time, and not on a delay sample.
    pub fn update(&mut self, counters: UplinkCounters, now: Instant) {
        self.capacity.expire_measurement(now);
        let mut rtt = self.filter.compute_max_rtt() + self.filter.route_delay;
        if self.loss.detect_excess_loss(counters, rtt, now) {
            self.handle_excess_loss(now);
        }
        if self.is_searching(now) {
            rtt += SEARCH_PULSE_EXTENSION;
        }
        match &mut self.phase {
            Phase::Cruise => self.start_due_pulse(counters, now),
            Phase::Pulse(pulse) if pulse.is_complete(rtt, now) => self.finish_pulse(now),
            Phase::Pulse(pulse) => {
                pulse.record_progress(counters, self.filter.compute_base_delay(), now);
                if pulse.is_idle(now) {
                    self.reset_unused_rate();
                }
            }
            Phase::Drain(_) if self.filter.is_stale(now) => self.finish_drain(now),
            // The drain that follows tests whether the queue has become this sender's own.
            Phase::Compete { until }
                if now >= *until || self.loss.ratio > MAX_COMPETING_LOSS_RATIO =>
            {
                self.restart_search(now)
            }
            Phase::Compete { .. } => self.continue_competing(now),
            Phase::Drain(_) => {}
        }
    }

    pub fn handle_delay_sample(&mut self, mut sample: DelaySample, now: Instant) {
        let host_delay =
            Duration::from_secs_f64(sample.counters.held_bytes as f64 / self.link_rate);
        sample.queue_delay += host_delay;
        if let Phase::Pulse(pulse) = &mut self.phase {
            pulse.add_sample(&sample, now + host_delay);
        }
        let Some(sample) = self.filter.add_sample(sample, now) else {
            return;
        };
        if self.is_queued != self.is_visible(self.filter.queue_delay) {
            (self.is_queued, self.unchanged_since) = (!self.is_queued, now);
        }
        let is_persistent = now - self.unchanged_since
            > PERSISTENCE_DURATION + 2 * self.filter.compute_loop_delay();
        let threshold = self.compute_resolution() + DRAIN_MARGIN + self.get_scheduling_margin();
        match self.phase {
            Phase::Compete { .. } if !self.is_queued && is_persistent => self.restart_search(now),
            Phase::Drain(ref drain) if self.is_searching(now) => {
                self.set_link_rate(drain.previous_link_rate);
                self.search.record_failed_attempt();
                (self.phase, self.schedule) = (Phase::Cruise, PulseSchedule::new(now));
            }
            Phase::Drain(_) => self.continue_drain(&sample, now),
            _ if self.is_searching(now) => {}
            Phase::Cruise | Phase::Pulse(_)
                if self.filter.queue_delay > threshold || (self.is_queued && is_persistent) =>
            {
                self.finish_pulse(now);
                self.phase =
                    Phase::Drain(Drain::new(self.link_rate, self.is_loaded(), sample, now));
            }
            _ => {}
        }
    }

    fn handle_excess_loss(&mut self, now: Instant) {
        let min_rate = MIN_LOSS_DECAY * self.link_rate;
        self.set_link_rate(self.loss.delivered_rate.clamp(min_rate, self.link_rate));
        match &mut self.phase {
            Phase::Cruise | Phase::Pulse(_) => {
                self.phase = Phase::Cruise;
                self.schedule.postpone_pulse(0.0, now);
            }
            Phase::Drain(drain) => drain.record_loss(self.link_rate, now),
            Phase::Compete { .. } => {}
        }
    }

    /// The sender's own queue shrinks, a longer route stays constant, and another sender's queue
    /// does neither.
    fn continue_drain(&mut self, sample: &DelaySample, now: Instant) {
        let tolerance = self.compute_resolution() / 2 + self.filter.jitter;
        let loop_delay = self.filter.compute_loop_delay();
        let has_yielded = self
            .capacity
            .get_recent_rate(now)
            .is_some_and(|capacity| self.link_rate < MIN_SHARE * capacity);
        let Phase::Drain(drain) = &mut self.phase else {
            return;
        };
        let previous_link_rate = drain.previous_link_rate;
        let is_route_trusted = self.filter.route_delay < MAX_TRUSTED_ROUTE_DELAY;
        let is_foreign = (!is_route_trusted || now < self.retest_until)
            && drain.has_withheld_queue(sample, self.filter.route_delay);
        let has_timed_out = is_foreign || drain.has_timed_out(&self.filter, now);
        let is_constant =
            drain.detect_constant_delay(sample.queue_delay, tolerance, loop_delay, now);
        let is_jitter = has_timed_out && sample.queue_delay < MAX_TRUSTED_ROUTE_DELAY;
        if !self.is_queued {
            if drain.was_standing_queue(sample, loop_delay) {
                self.schedule.record_overshoot(now);
            }
            self.finish_drain(now);
        } else if (is_constant || is_jitter || is_foreign)
            && is_route_trusted
            && now >= self.contested_until
        {
            (self.filter.route_delay, self.unchanged_since) = (sample.queue_delay, now);
            self.set_link_rate(previous_link_rate);
            self.restart_search(now);
        } else if has_timed_out || (has_yielded && !is_route_trusted) {
            self.filter.route_delay = Duration::ZERO;
            self.set_link_rate(previous_link_rate);
            self.phase = Phase::Compete {
                until: now + COMPETE_DURATION,
            };
        } else if let Some(link_rate) = drain.measure_link_rate(sample) {
            self.set_link_rate(link_rate);
        }
    }

    fn finish_drain(&mut self, now: Instant) {
        let Phase::Drain(drain) = mem::replace(&mut self.phase, Phase::Cruise) else {
            return;
        };
        self.set_link_rate(self.link_rate.max(drain.compute_min_final_rate()));
        self.schedule
            .record_decrease(drain.previous_link_rate / self.link_rate - 1.0, now);
    }

    fn start_due_pulse(&mut self, counters: UplinkCounters, now: Instant) {
        if let Some(excess) = self.schedule.get_due_excess(now) {
            let (height, base_delay) =
                (self.compute_resolution(), self.filter.compute_base_delay());
            let pulse = Pulse::new(self.link_rate, excess, height, base_delay, counters, now);
            self.phase = Phase::Pulse(pulse);
        }
    }

    fn finish_pulse(&mut self, now: Instant) {
        let Phase::Pulse(pulse) = mem::replace(&mut self.phase, Phase::Cruise) else {
            return;
        };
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
            self.schedule = PulseSchedule::new(now);
            return;
        } else if pulse.has_peaked() {
            self.search.cancel_attempts();
        }
        match measurement {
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
    fn reset_unused_rate(&mut self) {
        let safe_rate = self.capacity.get_rate().unwrap_or(INITIAL_LINK_RATE);
        let link_rate = self.bound_rate(safe_rate.max(IDLE_DECAY * self.link_rate));
        self.search.reset_attempts();
        if link_rate != self.link_rate
            && self.loss.delivered_rate < MIN_LOAD_RATIO * link_rate.min(self.link_rate)
        {
            (self.link_rate, self.phase) = (link_rate, Phase::Cruise);
        }
    }

    fn apply_measurement(&mut self, measurement: RateMeasurement, now: Instant) {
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
        if !self.is_loaded() || self.filter.route_delay >= MAX_TRUSTED_ROUTE_DELAY / 2 {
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

    fn restart_search(&mut self, now: Instant) {
        self.phase = Phase::Cruise;
        self.schedule.restart_search(now);
    }

    fn continue_competing(&mut self, now: Instant) {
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

    /// Returns the shortest queue that probes measure reliably.
    fn compute_resolution(&self) -> Duration {
        BASE_RESOLUTION + Duration::from_secs_f64(PROBE_BYTES / self.link_rate) + self.filter.jitter
    }

    fn is_searching(&self, now: Instant) -> bool {
        self.capacity.get_rate().is_none() && self.search.is_active(self.filter.queue_delay, now)
    }

    fn is_loaded(&self) -> bool {
        self.loss.delivered_rate > MIN_LOAD_RATIO * self.link_rate
    }

    fn is_visible(&self, queue_delay: Duration) -> bool {
        queue_delay > self.compute_resolution().mul_f64(VISIBLE_RATIO)
    }

    fn set_link_rate(&mut self, link_rate: f64) {
        self.link_rate = self.bound_rate(link_rate);
    }

    fn bound_rate(&self, rate: f64) -> f64 {
        rate.max(MIN_RATE).min(self.ceiling)
    }
}
