//! Layer 3: finds the highest pacing rate that leaves the uplink's FIFO empty.
//!
//! The pacer runs just under the estimated link rate. The estimate rises only to a rate that the
//! link has delivered during a [`Pulse`], and falls to the rate at which a queue drains.
//! `journal/uplink-estimator.md` gives the measurement behind each rule.

mod drain;
mod lateness;
mod loss;
mod pulse;
mod pulse_schedule;
mod queue_filter;

use std::{
    mem,
    time::{Duration, Instant},
};

use drain::Drain;
use lateness::TimerLateness;
use loss::LossMonitor;
pub use loss::UplinkCounters;
use pulse::{Pulse, RateMeasurement};
use pulse_schedule::PulseSchedule;
pub use queue_filter::DelaySample;
use queue_filter::QueueFilter;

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

/// After a larger relative increase, the next pulse follows at once despite a queue.
const LARGE_INCREASE: f64 = 0.3;
/// Bounds of the share of the link rate that remains after a pulse without an increase.
const MIN_DECAY: f64 = 0.95;
const MAX_DECAY: f64 = 0.995;
/// Share of the link rate that remains after a pulse that the traffic did not fill.
const IDLE_DECAY: f64 = 0.85;
/// The least share of the link rate that remains after one interval with excessive loss.
const MIN_LOSS_DECAY: f64 = 0.7;

/// Share of the link rate from which traffic counts as full load.
const MIN_LOAD_RATIO: f64 = 0.8;
/// The link rate is a capacity once this many pulses have filled the link under unbroken load.
const MIN_CONFIRMATION_COUNT: u64 = 3;
/// Share of the capacity that remains after a lower measurement: a half-life of about 35 s.
const CAPACITY_DECAY: f64 = 0.96;
/// The capacity cannot be measured beside another sender, and after this time it is out of date.
const CAPACITY_LIFETIME: Duration = Duration::from_secs(120);
/// A wrong capacity may limit admission so much that no load corrects it, until it is this old.
const MAX_CAPACITY_AGE: Duration = Duration::from_secs(3600);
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
    /// A slowly decaying maximum of the link rate under full load, and when it was last measured.
    capacity: Option<(f64, Instant)>,
    confirmation_count: u64,
    phase: Phase,

    schedule: PulseSchedule,
    previous_max_rate: f64,
    /// Whether a queue is visible, and since when that has been unchanged.
    is_queued: bool,
    unchanged_since: Instant,
    /// A foreign delay with loss is a queue, so until this time it is not taken for a route.
    contested_until: Instant,

    filter: QueueFilter,
    loss: LossMonitor,
    lateness: TimerLateness,
}

impl UplinkEstimator {
    pub fn new(now: Instant) -> Self {
        Self {
            link_rate: INITIAL_LINK_RATE,
            ceiling: MAX_RATE,
            capacity: None,
            confirmation_count: 0,
            phase: Phase::Cruise,
            schedule: PulseSchedule::new(now),
            previous_max_rate: MAX_RATE,
            is_queued: false,
            unchanged_since: now,
            contested_until: now,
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
        let (capacity, _) = self.capacity?;
        Some(capacity.max(self.link_rate) as u64)
    }

    /// Returns the delay above `min_rtt` that is the pacer's concern and no single socket's, or `None`
    /// while another sender keeps the uplink's FIFO filled.
    pub fn get_shared_delay(&self, now: Instant) -> Option<Duration> {
        let queue_delay = self.filter.queue_delay.max(self.compute_resolution());
        let is_foreign = matches!(self.phase, Phase::Compete { .. })
            || (self.is_queued && now < self.contested_until);
        (!is_foreign).then_some(self.filter.route_delay + queue_delay)
    }

    /// Returns the extra queue that keeps the link busy while this process waits for a CPU.
    pub fn get_scheduling_margin(&self) -> Duration {
        self.lateness.compute_margin()
    }

    /// Records by how much a probe's poll was late.
    pub fn record_timer_lateness(&mut self, lateness: Duration) {
        self.lateness.record_lateness(lateness);
    }

    /// Sets the configured upper bound of the rate.
    pub fn set_ceiling(&mut self, ceiling: Option<u64>) {
        self.ceiling = ceiling.map_or(MAX_RATE, |ceiling| ceiling.max(1) as f64);
        self.set_link_rate(self.link_rate);
    }

    /// Makes the transitions that depend on traffic, loss or time, and not on a delay sample.
    pub fn update(&mut self, counters: UplinkCounters, now: Instant) {
        self.capacity
            .take_if(|(_, measured_at)| now - *measured_at > MAX_CAPACITY_AGE);
        let rtt = self.filter.compute_max_rtt() + self.filter.route_delay;
        if self.loss.detect_excess_loss(counters, rtt, now) {
            self.handle_excess_loss(now);
        }
        match &mut self.phase {
            Phase::Cruise => self.start_due_pulse(counters, now),
            Phase::Pulse(pulse) if pulse.is_complete(rtt, now) => self.finish_pulse(now),
            Phase::Pulse(pulse) => {
                pulse.record_progress(counters, self.filter.compute_base_delay(), now);
                if pulse.is_idle(now) {
                    self.decay_unused_rate();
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

    pub fn handle_delay_sample(&mut self, sample: DelaySample, now: Instant) {
        if let Phase::Pulse(pulse) = &mut self.phase {
            pulse.add_sample(&sample, now);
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
            Phase::Drain(_) => self.continue_drain(&sample, now),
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
            .get_current_capacity(now)
            .is_some_and(|capacity| self.link_rate < MIN_SHARE * capacity);
        let Phase::Drain(drain) = &mut self.phase else {
            return;
        };
        let previous_link_rate = drain.previous_link_rate;
        let has_timed_out = drain.has_timed_out(&self.filter, now);
        let is_constant =
            drain.detect_constant_delay(sample.queue_delay, tolerance, loop_delay, now);
        let is_jitter = has_timed_out && sample.queue_delay < MAX_TRUSTED_ROUTE_DELAY;
        let is_route_trusted = self.filter.route_delay < MAX_TRUSTED_ROUTE_DELAY;
        if !self.is_queued {
            if drain.was_standing_queue(sample, loop_delay) {
                self.schedule.record_overshoot(now);
            }
            self.finish_drain(now);
        } else if (is_constant || is_jitter) && is_route_trusted && now >= self.contested_until {
            (self.filter.route_delay, self.unchanged_since) = (sample.queue_delay, now);
            self.set_link_rate(previous_link_rate);
            self.restart_search(now);
        } else if has_timed_out || (has_yielded && !is_route_trusted) {
            self.filter.route_delay = Duration::ZERO;
            self.set_link_rate(previous_link_rate);
            self.phase = Phase::Compete {
                until: now + COMPETE_DURATION,
            };
        } else if let Some(link_rate) = drain.measure_link_rate(sample, self.link_rate, loop_delay)
        {
            self.set_link_rate(link_rate);
        }
    }

    fn finish_drain(&mut self, now: Instant) {
        let Phase::Drain(drain) = mem::replace(&mut self.phase, Phase::Cruise) else {
            return;
        };
        // If the delay was not this sender's queue, the drain measured only the light traffic.
        if !drain.was_loaded {
            self.set_link_rate(self.link_rate.max(drain.previous_link_rate / 2.0));
        }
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
        let Phase::Pulse(mut pulse) = mem::replace(&mut self.phase, Phase::Cruise) else {
            return;
        };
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
    fn decay_unused_rate(&mut self) {
        let safe_rate = self
            .capacity
            .map_or(INITIAL_LINK_RATE, |(capacity, _)| capacity);
        let link_rate = IDLE_DECAY * self.link_rate;
        if link_rate > safe_rate.max(self.loss.delivered_rate / MIN_LOAD_RATIO) {
            (self.link_rate, self.phase) = (link_rate, Phase::Cruise);
        }
    }

    fn apply_measurement(&mut self, measurement: RateMeasurement, now: Instant) {
        let increase = measurement.min_rate / self.link_rate - 1.0;
        // One low upper bound may come from a stall, so two must agree.
        let max_rate = mem::replace(&mut self.previous_max_rate, measurement.max_rate)
            .max(measurement.max_rate);
        let decay = (max_rate / self.link_rate).clamp(MIN_DECAY, MAX_DECAY);
        self.set_link_rate(measurement.min_rate.max(decay * self.link_rate));
        self.schedule.record_increase(increase);
        let is_full = self.is_visible(measurement.queue_delay) && increase < LARGE_INCREASE;
        self.update_capacity(is_full, now);
        if is_full {
            self.schedule.postpone_pulse(increase, now);
        } else {
            self.schedule.escalate_pulse(increase);
        }
    }

    fn update_capacity(&mut self, is_full: bool, now: Instant) {
        self.confirmation_count += u64::from(is_full);
        if !self.is_loaded() || self.filter.route_delay >= MAX_TRUSTED_ROUTE_DELAY / 2 {
            self.confirmation_count = 0;
        } else if is_full && self.confirmation_count >= MIN_CONFIRMATION_COUNT {
            let previous_capacity = self.capacity.map_or(0.0, |(capacity, _)| capacity);
            self.capacity = Some((self.link_rate.max(CAPACITY_DECAY * previous_capacity), now));
        }
    }

    fn restart_search(&mut self, now: Instant) {
        self.phase = Phase::Cruise;
        self.schedule.restart_search(now);
    }

    fn get_current_capacity(&self, now: Instant) -> Option<f64> {
        let (capacity, measured_at) = self.capacity?;
        (now - measured_at < CAPACITY_LIFETIME).then_some(capacity)
    }

    fn continue_competing(&mut self, now: Instant) {
        if self.loss.ratio > 0.0 {
            self.contested_until = now + 2 * COMPETE_DURATION;
        }
        self.set_link_rate(match self.get_current_capacity(now) {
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
