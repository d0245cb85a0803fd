//! Layer 3: finds the highest pacing rate that leaves the uplink's FIFO empty.
//!
//! The pacer runs just under the estimated link rate. The estimate rises only to a rate that the
//! link has delivered during a [`Pulse`], and falls to the rate at which a queue drains.
//! `journal/uplink-estimator.md` gives the measurement behind each rule.

mod capacity;
mod decrease;
mod drain;
mod increase;
mod lateness;
mod loss;
mod pulse;
mod pulse_schedule;
mod queue_filter;
mod search;
mod shaper;

use std::time::{Duration, Instant};

use capacity::Capacity;
use drain::Drain;
use lateness::TimerLateness;
use loss::LossMonitor;
pub use loss::UplinkCounters;
use pulse::Pulse;
use pulse_schedule::PulseSchedule;
pub use queue_filter::DelaySample;
use queue_filter::QueueFilter;
use search::UrgentSearch;
use shaper::{Ramp, ShaperDetector};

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

/// The pulses of an [`UrgentSearch`] last this much longer, so that a delay which remains is not their own.
const SEARCH_PULSE_EXTENSION: Duration = Duration::from_millis(80);

/// Share of the link rate from which traffic counts as full load.
const MIN_LOAD_RATIO: f64 = 0.8;
/// More loss suggests that the full FIFO has become this sender's own.
const MAX_COMPETING_LOSS_RATIO: f64 = 0.1;

#[derive(Debug)]
enum Phase {
    /// The rate is constant and the FIFO is empty.
    Cruise,
    Pulse(Pulse),
    Ramp(Ramp),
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
    shaper: ShaperDetector,
    previous_max_rate: f64,
    /// Whether a queue is visible, and since when that has been unchanged.
    is_queued: bool,
    unchanged_since: Instant,
    /// A foreign delay with loss is a queue, so until this time it is not taken for a route.
    contested_until: Instant,
    /// Until this time a drain only tests whether the other sender has left, and is kept short.
    retest_until: Instant,
    /// Until this time the delay is a queue in the downlink, and starts no drain.
    downlink_queue_until: Instant,
    /// Until this time a delay that outlasts a drain is in the downlink, so competing gains nothing.
    downlink_busy_until: Instant,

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
            shaper: ShaperDetector::default(),
            previous_max_rate: MAX_RATE,
            is_queued: false,
            unchanged_since: now,
            contested_until: now,
            retest_until: now,
            downlink_queue_until: now,
            downlink_busy_until: now,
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
            Phase::Ramp(ramp) => ramp.get_gain(),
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

    /// Returns whether a pulse has filled the link, which is the first step toward a capacity, and its
    /// queue has drained. A delay that remains may be a longer route.
    pub fn has_filled_link(&self) -> bool {
        self.capacity.has_confirmation() && !self.is_queued && self.is_route_delay_short()
    }

    /// Returns the delay above `min_rtt` that is the pacer's concern and no single socket's, or `None`
    /// while another sender keeps the uplink's FIFO filled.
    pub fn get_shared_delay(&self, now: Instant) -> Option<Duration> {
        let queue_delay = self.filter.queue_delay.max(self.compute_resolution());
        let is_foreign = matches!(self.phase, Phase::Compete { .. })
            || (self.is_queued && now < self.contested_until.max(self.retest_until));
        (!is_foreign).then_some(self.filter.route_delay + queue_delay)
    }

    /// Returns the measurable queue that all sockets see, whichever sender and direction cause it.
    pub fn get_queue_delay(&self) -> Duration {
        // The constant delay of a FIFO that overflows may have passed for a route.
        let delay =
            self.filter.queue_delay + self.filter.route_delay * u32::from(!self.is_route_trusted());
        delay * u32::from(delay > self.compute_resolution())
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
        let is_searching = self.is_searching(now);
        if is_searching {
            rtt += SEARCH_PULSE_EXTENSION;
        }
        match &mut self.phase {
            Phase::Cruise => self.start_due_pulse(counters, now),
            Phase::Pulse(pulse) if pulse.is_complete(rtt, now) => self.finish_pulse(now),
            Phase::Pulse(pulse) => {
                pulse.is_urgent = is_searching;
                pulse.record_progress(counters, self.filter.compute_base_delay(), now);
                if pulse.is_idle(now) {
                    self.reset_unused_rate();
                }
            }
            Phase::Ramp(ramp) if ramp.has_exceeded_burst() => {
                self.shaper = ShaperDetector::default();
                self.schedule.record_overshoot(now);
                self.restart_search(now);
            }
            Phase::Ramp(ramp) => ramp.record_progress(counters, now),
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
            Phase::Ramp(ref ramp) if self.is_queued => {
                let ramp_rate = ramp.get_gain() * self.link_rate;
                let mut drain = Drain::new(ramp_rate, self.is_loaded(), sample, now);
                drain.follows_ramp = true;
                self.phase = Phase::Drain(drain);
            }
            _ if self.is_searching(now) || now < self.downlink_queue_until => {}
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

    fn restart_search(&mut self, now: Instant) {
        self.phase = Phase::Cruise;
        self.schedule.restart_search(now);
    }

    /// Returns the shortest queue that probes measure reliably.
    fn compute_resolution(&self) -> Duration {
        BASE_RESOLUTION + Duration::from_secs_f64(PROBE_BYTES / self.link_rate) + self.filter.jitter
    }

    fn is_searching(&self, now: Instant) -> bool {
        self.capacity.get_rate().is_none() && self.search.is_active(self.filter.queue_delay, now)
    }

    fn is_route_trusted(&self) -> bool {
        self.filter.route_delay < MAX_TRUSTED_ROUTE_DELAY
    }

    /// Returns whether the route delay is too short to hide another sender from a capacity measurement.
    fn is_route_delay_short(&self) -> bool {
        self.filter.route_delay < MAX_TRUSTED_ROUTE_DELAY / 2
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
