//! Layer 3: finds the highest pacing rate that leaves the uplink's FIFO empty.
//!
//! `journal/uplink-estimator.md` gives the measurement behind each rule.

mod base_delay;
mod congestion;
mod cut;
mod growth;
mod history;
mod lateness;
mod loss;
mod queue_filter;

use std::time::{Duration, Instant};

use base_delay::BaseDelay;
use congestion::Congestion;
use cut::Cut;
use growth::ACCELERATION_DELAY;
use history::LinkHistory;
use lateness::TimerLateness;
use loss::LossMonitor;
pub use loss::UplinkCounters;
pub use queue_filter::DelaySample;
use queue_filter::QueueFilter;

/// 10 Mbit/s. On a slower uplink, TCP slow start limits the queue until the first samples arrive.
const INITIAL_RATE: f64 = 1_250_000.0;
/// 256 kbit/s.
const MIN_RATE: f64 = 32_000.0;
/// 400 Gbit/s.
const MAX_RATE: f64 = 50e9;

/// Queueing delay that counts as congestion at the initial rate.
const BASE_THRESHOLD_SECONDS: f64 = 0.0025;
/// The threshold falls with the rate, so that of two relays on one link the faster yields first.
const THRESHOLD_RATE_EXPONENT: f64 = -0.1;
/// Two packets: a probe is acknowledged only after they have crossed the link.
const PROBE_BYTES: f64 = 3000.0;
/// Bound on that allowance. Without it, cuts raise the threshold above another sender's queue.
const MAX_TRANSMISSION_SECONDS: f64 = 0.045;

/// Share of the measured link rate at which growth restarts.
const RESTART_RATIO: f64 = 0.97;

/// Time constant of the average that tells whether the pacer limits the traffic.
const BINDING_TIME_CONSTANT: Duration = Duration::from_millis(100);
const MIN_BINDING_RATIO: f64 = 0.7;
const MIN_SATURATED_RATIO: f64 = 0.96;
/// A rate further above the confirmed link rate than this means that the link has become faster.
const MAX_DRIFT_RATIO: f64 = 1.15;
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(4);
/// An update that is overdue by more than this follows idle time.
const MAX_UPDATE_LATENESS: Duration = Duration::from_millis(20);

/// Share of the capacity claimed against another sender.
const COMPETING_SHARE: f64 = 0.55;
/// The capacity cannot be measured beside another sender, and after this time it is out of date.
const CAPACITY_LIFETIME: Duration = Duration::from_secs(120);
const MAX_COMPETING_LOSS_RATIO: f64 = 0.1;
const COMPETE_DURATION: Duration = Duration::from_secs(3);
const VERIFY_RATIO: f64 = 0.85;
/// Longer than [`COMPETE_DURATION`], so that two relays that mistake each other for a greedy flow
/// verify at the same time.
const VERIFY_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    /// No queue: the rate grows while the pacer limits the traffic.
    Grow { growth_seconds: f64 },
    /// A queue: the rate stays below the measured link rate until it is gone.
    Drain(Cut),
    /// Another sender's queue: yielding would not shorten it, so delay is ignored.
    Compete { until: Instant, delivered_rate: f64 },
    /// The rate stays below the delivered rate, which drains the queue if the other sender has left.
    Verify { since: Instant },
}

/// A delay-based rate controller for the sum of all sockets. Rates are in bytes per second.
///
/// Call [`update`](Self::update) when it [is due](Self::is_update_due) while there is traffic, and
/// [`handle_delay_sample`](Self::handle_delay_sample) for each completed probe.
#[derive(Debug)]
pub struct UplinkEstimator {
    rate: f64,
    ceiling: f64,
    phase: Phase,
    /// Share of recent time in which the pacer was exhausted.
    binding_ratio: f64,
    updated_at: Instant,
    filter: QueueFilter,
    base_delay: BaseDelay,
    queue_delay: Duration,

    congestion: Option<Congestion>,
    history: LinkHistory,
    loss: LossMonitor,
    lateness: TimerLateness,
}

impl UplinkEstimator {
    pub fn new(now: Instant) -> Self {
        Self {
            rate: INITIAL_RATE,
            ceiling: MAX_RATE,
            phase: Phase::Grow {
                growth_seconds: f64::INFINITY,
            },
            binding_ratio: 0.0,
            updated_at: now,
            filter: QueueFilter::new(),
            base_delay: BaseDelay::default(),
            queue_delay: Duration::ZERO,
            congestion: None,
            history: LinkHistory::new(now),
            loss: LossMonitor::new(now),
            lateness: TimerLateness::default(),
        }
    }

    /// Returns the rate for the pacer.
    pub fn get_rate(&self) -> u64 {
        self.rate as u64
    }

    /// Returns the link rate once it has been measured repeatedly under full load.
    pub fn get_capacity(&self) -> Option<u64> {
        let capacity = self
            .history
            .capacity
            .or(self.history.get_unconfirmed_capacity())?;
        Some(capacity as u64)
    }

    /// Returns the delay above `min_rtt` that is the pacer's concern and no single socket's, or `None`
    /// while another sender keeps the uplink's FIFO filled.
    pub fn get_shared_delay(&self) -> Option<Duration> {
        (!self.is_competing())
            .then(|| self.base_delay.value + self.compute_threshold().max(self.queue_delay))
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
        self.set_rate(self.rate);
    }

    /// Returns whether a pacer that limits the traffic must have been exhausted since the last update.
    pub fn is_update_due(&self, now: Instant) -> bool {
        now - self.updated_at >= self.compute_update_interval()
    }

    /// Grows the rate and checks for loss. `was_exhausted` tells whether the bucket was empty for a
    /// write since the previous call.
    pub fn update(&mut self, counters: UplinkCounters, was_exhausted: bool, now: Instant) {
        let elapsed = now - self.updated_at;
        self.updated_at += elapsed;
        let binding_duration = u32::from(was_exhausted)
            * elapsed.min(2 * self.compute_update_interval() + MAX_UPDATE_LATENESS);
        let compute_decay =
            |duration: Duration| (-duration.div_duration_f64(BINDING_TIME_CONSTANT)).exp();
        self.binding_ratio =
            self.binding_ratio * compute_decay(elapsed) + 1.0 - compute_decay(binding_duration);
        self.grow_rate(binding_duration.as_secs_f64());
        self.advance_phase(counters, elapsed, now);
    }

    /// Makes the transitions that depend on loss or on time, and not on a delay sample.
    fn advance_phase(&mut self, counters: UplinkCounters, elapsed: Duration, now: Instant) {
        let loss_interval = Duration::from_millis(250) + self.filter.mean_rtt;
        let has_excess_loss = self.loss.detect_excess_loss(counters, loss_interval, now);
        if self.congestion.is_none() {
            self.history
                .record_queue_free_rate(self.loss.delivered_rate.min(self.rate) / MAX_DRIFT_RATIO);
        }
        let is_binding = self.is_binding();
        match self.phase {
            Phase::Grow { .. }
                if has_excess_loss && now - self.history.measured_at > 2 * loss_interval =>
            {
                self.restart_growth(
                    self.loss.delivered_rate.clamp(0.7 * self.rate, self.rate),
                    now,
                );
            }
            Phase::Drain(cut) if self.filter.is_stale(now) => {
                self.restart_growth(cut.link_rate, now)
            }
            Phase::Drain(ref mut cut)
                if has_excess_loss || (!is_binding && cut.is_overdue(2 * loss_interval, now)) =>
            {
                cut.limit_to_delivered_rate(self.loss.delivered_rate);
                self.base_delay.end_constant_run();
            }
            Phase::Compete {
                until,
                ref mut delivered_rate,
            } => {
                let drain_rate = self
                    .filter
                    .compute_drain_rate()
                    .unwrap_or(self.loss.delivered_rate);
                *delivered_rate += (drain_rate - *delivered_rate)
                    * elapsed.div_duration_f64(COMPETE_DURATION / 4).min(1.0);
                if self.loss.ratio > MAX_COMPETING_LOSS_RATIO || now >= until {
                    let rate = VERIFY_RATIO * delivered_rate.min(self.rate);
                    self.set_rate(rate);
                    self.phase = Phase::Verify { since: now };
                }
            }
            Phase::Verify { since } if now - since >= VERIFY_DURATION => {
                self.start_competing(now);
            }
            _ => {}
        }
    }

    pub fn handle_delay_sample(&mut self, sample: DelaySample, now: Instant) {
        let threshold = self.compute_threshold();
        // The queues of this sender's own bursts are not jitter.
        let max_noise = if self.is_bursting_above_link() {
            Duration::ZERO
        } else {
            threshold
        };
        let Some(delay) = self.filter.add_sample(sample, max_noise, now) else {
            return;
        };
        let rtt = self.filter.mean_rtt;
        self.queue_delay = self.base_delay.extract_queue_delay(delay);
        let is_queued = self.queue_delay > threshold;
        self.congestion
            .take_if(|congestion| congestion.has_ended(rtt, now));
        if is_queued || self.congestion.is_some() {
            self.congestion
                .get_or_insert(Congestion::new(now))
                .record_observation(is_queued, now);
        }
        let is_foreign = self
            .congestion
            .as_ref()
            .is_some_and(|congestion| congestion.is_foreign(rtt + self.queue_delay / 2));
        match self.phase {
            _ if self.is_competing() && self.congestion.is_some() => {}
            _ if self.is_competing() => {
                self.phase = Phase::Grow {
                    growth_seconds: ACCELERATION_DELAY,
                }
            }
            _ if is_foreign => self.start_competing(now),
            Phase::Drain(cut)
                if self.queue_delay < threshold.mul_f64(0.75) - self.compute_margin() / 2 =>
            {
                if cut.is_spurious(&sample) {
                    self.undo_cut(cut);
                } else {
                    self.restart_growth(cut.link_rate, now);
                }
            }
            _ if is_queued => self.drain_queue(delay, threshold, now),
            _ => {}
        }
    }

    fn is_competing(&self) -> bool {
        matches!(self.phase, Phase::Compete { .. } | Phase::Verify { .. })
    }

    fn is_binding(&self) -> bool {
        self.binding_ratio >= MIN_BINDING_RATIO
    }

    /// Bursts with pauses between them build no standing queue, so they could raise the rate far
    /// above a known capacity.
    fn is_saturated(&self) -> bool {
        self.binding_ratio
            >= self
                .history
                .capacity
                .map_or(MIN_BINDING_RATIO, |_| MIN_SATURATED_RATIO)
    }

    /// Returns whether the rate has drifted above the link while pauses kept the queue short.
    fn is_bursting_above_link(&self) -> bool {
        !self.is_saturated()
            && (1.0..MAX_DRIFT_RATIO).contains(&(self.rate / self.history.confirmed_rate))
    }

    fn compute_update_interval(&self) -> Duration {
        MIN_UPDATE_INTERVAL.max(Duration::from_secs_f64(PROBE_BYTES / self.rate))
    }

    /// Returns the shared queueing delay above which the rate is cut.
    fn compute_threshold(&self) -> Duration {
        let base_seconds =
            BASE_THRESHOLD_SECONDS * (self.rate / INITIAL_RATE).powf(THRESHOLD_RATE_EXPONENT);
        Duration::from_secs_f64(base_seconds)
            + self.compute_transmission_time()
            + self.compute_margin()
    }

    fn compute_transmission_time(&self) -> Duration {
        let link_rate = self
            .rate
            .max(self.history.capacity.unwrap_or(0.0) * COMPETING_SHARE);
        Duration::from_secs_f64((PROBE_BYTES / link_rate).min(MAX_TRANSMISSION_SECONDS))
    }

    /// Returns the part of the threshold that allows for jitter and late timers.
    fn compute_margin(&self) -> Duration {
        // On a slow link, this sender's own packets make the delay vary.
        let jitter_margin = self
            .filter
            .compute_noise_margin()
            .saturating_sub(self.compute_transmission_time() / 2);
        jitter_margin.max(self.get_scheduling_margin())
    }

    /// Cuts the rate, until the cut shows that `delay` is not a queue.
    fn drain_queue(&mut self, delay: Duration, threshold: Duration, now: Instant) {
        let Some((drain_rate, sample)) = self
            .filter
            .compute_drain_rate()
            .zip(self.filter.get_selection())
        else {
            return;
        };
        let mut cut = match self.phase {
            Phase::Drain(cut) => cut,
            Phase::Grow { growth_seconds } => Cut::new(
                self.rate,
                growth_seconds,
                self.estimate_sent_rate(drain_rate),
                sample,
            ),
            Phase::Compete { .. } | Phase::Verify { .. } => return,
        };
        let loop_delay = self.filter.compute_loop_delay();
        self.set_rate(cut.compute_rate(drain_rate, self.queue_delay, loop_delay));
        self.phase = Phase::Drain(cut);

        let has_capacity = self.history.capacity.is_some();
        if (cut.is_effective || self.is_binding())
            && self
                .base_delay
                .adopt_constant_delay(delay, threshold, loop_delay, has_capacity, now)
        {
            self.undo_cut(cut);
        }
    }

    /// Returns the rate at which the queue was built. Light traffic is bursty, so its average rate
    /// says nothing about the link.
    fn estimate_sent_rate(&self, drain_rate: f64) -> f64 {
        if self.is_binding() {
            return self.rate;
        }
        drain_rate
            .max(self.history.capacity.unwrap_or(self.rate / 2.0))
            .min(self.rate)
    }

    fn undo_cut(&mut self, cut: Cut) {
        self.base_delay.end_constant_run();
        self.set_rate(cut.previous_rate);
        // The growth slows all the same: another relay's cut may have drained a real queue.
        let growth_seconds = cut.previous_growth_seconds.min(2.0 * ACCELERATION_DELAY);
        let acceleration_seconds = (growth_seconds - ACCELERATION_DELAY).max(0.0);
        self.phase = Phase::Grow {
            growth_seconds: growth_seconds - acceleration_seconds / 2.0,
        };
    }

    fn restart_growth(&mut self, link_rate: f64, now: Instant) {
        self.history
            .record_link_rate(link_rate, self.is_binding(), now);
        self.base_delay.end_constant_run();
        self.set_rate(RESTART_RATIO * link_rate);
        // The first measurements come from a burst of new flows, and may be far too low.
        self.phase = Phase::Grow {
            growth_seconds: self.history.capacity.map_or(ACCELERATION_DELAY, |_| 0.0),
        };
        if self.history.is_yielding() {
            self.start_competing(now);
        }
    }

    fn start_competing(&mut self, now: Instant) {
        self.base_delay.value = Duration::ZERO;
        self.set_rate(self.compute_claimed_rate().unwrap_or(self.rate));
        self.phase = Phase::Compete {
            delivered_rate: self.rate,
            until: now + COMPETE_DURATION,
        };
    }

    fn compute_claimed_rate(&self) -> Option<f64> {
        let is_current = self.congestion.as_ref()?.get_duration() < CAPACITY_LIFETIME;
        is_current.then_some(self.history.capacity? * COMPETING_SHARE)
    }

    fn set_rate(&mut self, rate: f64) {
        self.rate = rate.max(MIN_RATE).min(self.ceiling);
    }
}
