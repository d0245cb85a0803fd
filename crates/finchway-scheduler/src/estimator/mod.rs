//! Layer 3: finds the highest pacing rate that leaves the uplink's FIFO empty.

mod congestion;
mod loss;
mod queue_filter;

use std::time::{Duration, Instant};

use congestion::Congestion;
use loss::LossMonitor;
pub use queue_filter::DelaySample;
use queue_filter::QueueFilter;

/// 10 Mbit/s. On a slower uplink, TCP slow start limits the queue until the first samples arrive.
const INITIAL_RATE: f64 = 1_250_000.0;
/// 256 kbit/s.
const MIN_RATE: f64 = 32_000.0;
/// 400 Gbit/s.
const MAX_RATE: f64 = 50e9;
/// Queueing delay that counts as congestion at the initial rate. It exceeds the pacer's burst.
const BASE_THRESHOLD_SECONDS: f64 = 0.0025;
/// Two packets: a probe is acknowledged only after they have crossed the link.
const PROBE_BYTES: f64 = 3000.0;
/// Bound on that allowance. Without it, cuts raise the threshold above another sender's queue.
const MAX_TRANSMISSION_SECONDS: f64 = 0.02;
/// Share of the measured link rate at which growth restarts.
const RESTART_RATIO: f64 = 0.95;
/// Relative growth per second near the measured link rate.
const BASE_GROWTH: f64 = 0.05;
/// Seconds of growth without a queue after which the link must have become faster.
const ACCELERATION_DELAY: f64 = 1.4;
/// Seconds in which the growth doubles from then on.
const ACCELERATION_PERIOD: f64 = 0.2;
/// Time constant of the average that tells whether the pacer limits the traffic.
const BINDING_TIME_CONSTANT: Duration = Duration::from_millis(100);
const MIN_BINDING_RATIO: f64 = 0.7;
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(4);
/// Longer intervals between updates are idle time.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_millis(20);
/// Share of the capacity claimed against another sender.
const COMPETING_SHARE: f64 = 0.5;
/// The capacity cannot be measured beside another sender, and after this time it is out of date.
const COMPETING_SHARE_PERIOD: Duration = Duration::from_secs(120);
/// Share of the capacity below which a steady decline is attributed to another sender.
const MIN_SHARE: f64 = 0.4;
const MAX_DECLINE_COUNT: u32 = 4;
const MIN_ROUTE_CHANGE_INTERVAL: Duration = Duration::from_secs(60);
/// Loss ratio at which a search has found the limit.
const SEARCH_LOSS_RATIO: f64 = 0.1;
/// Below one, so that the queue drains if it was this sender's own.
const HOLD_DELIVERED_RATIO: f64 = 0.85;
const HOLD_DURATION: Duration = Duration::from_secs(4);
const SEARCH_DURATION: Duration = Duration::from_secs(4);
const SEARCH_GROWTH: f64 = 1.5;
/// Half-life, in congested time, with which the capacity follows lower measurements.
const CAPACITY_HALF_LIFE: Duration = Duration::from_secs(30);

/// Running totals over all sockets.
#[derive(Clone, Copy, Debug, Default)]
pub struct UplinkCounters {
    /// Bytes charged to the pacer, including retransmissions.
    pub charged_bytes: u64,
    pub retransmitted_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    /// No queue: the rate grows while the pacer limits the traffic.
    Grow { growth_seconds: f64 },
    /// A queue: the rate stays below the measured drain rate until it is gone.
    Drain { link_rate: f64 },
    /// Another sender's queue: yielding would not shorten it, so the rate is constant.
    Hold { until: Instant },
    /// Another sender's queue: the rate grows until TCP's own share limits the traffic.
    Search { until: Instant },
}

/// A delay-based rate controller for the sum of all sockets. Rates are in bytes per second.
///
/// Call [`update`](Self::update) every few milliseconds while there is traffic, and
/// [`handle_delay_sample`](Self::handle_delay_sample) for each completed probe.
#[derive(Debug)]
pub struct UplinkEstimator {
    rate: f64,
    ceiling: f64,
    phase: Phase,
    filter: QueueFilter,
    loss: LossMonitor,
    /// Share of recent time in which the pacer refused writes.
    binding_ratio: f64,
    updated_at: Instant,
    congestion: Option<Congestion>,
    /// Delay of all paths that is not in their `min_rtt` and is not a queue.
    route_delay: Duration,
    /// When `route_delay` last rose, and the rate before that.
    route_change: Option<(Instant, f64)>,
    /// Consecutive restarts that each measured a lower link rate.
    decline_count: u32,
    /// When the rate last restarted, and from which link rate.
    restart: (Instant, f64),
    capacity: Option<f64>,
}

impl UplinkEstimator {
    pub fn new(now: Instant) -> Self {
        Self {
            rate: INITIAL_RATE,
            ceiling: MAX_RATE,
            phase: Phase::Grow {
                growth_seconds: f64::INFINITY,
            },
            filter: QueueFilter::new(),
            loss: LossMonitor::new(now),
            binding_ratio: 0.0,
            updated_at: now,
            congestion: None,
            route_delay: Duration::ZERO,
            route_change: None,
            decline_count: 0,
            restart: (now, 0.0),
            capacity: None,
        }
    }

    /// Returns the rate for the pacer.
    pub fn get_rate(&self) -> u64 {
        self.rate as u64
    }

    /// Returns the link rate once two consecutive measurements under full load have agreed.
    pub fn get_capacity(&self) -> Option<u64> {
        self.capacity.map(|capacity| capacity as u64)
    }

    /// Returns whether another sender keeps the uplink's FIFO filled.
    pub fn is_competing(&self) -> bool {
        matches!(self.phase, Phase::Hold { .. } | Phase::Search { .. })
    }

    /// Returns the shared queueing delay above which the rate is cut.
    pub fn get_delay_threshold(&self) -> Duration {
        let noise_margin = self.filter.compute_noise_margin();
        let link_rate = self.rate.max(self.capacity.unwrap_or(0.0) / 2.0);
        let transmission_seconds = (PROBE_BYTES / link_rate).min(MAX_TRANSMISSION_SECONDS);
        // The threshold falls with the rate, so of two relays on one link the faster one yields first.
        Duration::from_secs_f64(
            BASE_THRESHOLD_SECONDS * (INITIAL_RATE / self.rate).powf(0.1) + transmission_seconds,
        ) + noise_margin
    }

    /// Sets the configured upper bound of the rate.
    pub fn set_ceiling(&mut self, ceiling: Option<u64>) {
        self.ceiling = ceiling.map_or(MAX_RATE, |ceiling| ceiling.max(1) as f64);
        self.set_rate(self.rate);
    }

    /// Returns whether a pacer that limits the traffic must have refused a write since the last update.
    pub fn is_update_due(&self, now: Instant) -> bool {
        now - self.updated_at
            >= MIN_UPDATE_INTERVAL.max(Duration::from_secs_f64(PROBE_BYTES / self.rate))
    }

    /// Grows the rate and checks for loss. `has_refused` tells whether the pacer has refused a
    /// write since the previous call.
    pub fn update(&mut self, counters: UplinkCounters, has_refused: bool, now: Instant) {
        let elapsed = now - self.updated_at;
        self.updated_at = self.updated_at.max(now);
        let max_interval =
            MAX_UPDATE_INTERVAL + Duration::from_secs_f64(2.0 * PROBE_BYTES / self.rate);
        let binding_duration = if has_refused {
            elapsed.min(max_interval)
        } else {
            Duration::ZERO
        };
        let compute_decay =
            |duration: Duration| (-duration.div_duration_f64(BINDING_TIME_CONSTANT)).exp();
        self.binding_ratio =
            self.binding_ratio * compute_decay(elapsed) + 1.0 - compute_decay(binding_duration);
        self.grow_rate(binding_duration.as_secs_f64());

        let loss_interval = Duration::from_millis(250) + self.filter.mean_rtt;
        let has_excess_loss = self.loss.detect_excess_loss(counters, loss_interval, now);
        if let Some(congestion) = &mut self.congestion {
            congestion.has_loss |= has_excess_loss;
        }
        match self.phase {
            Phase::Grow { .. } if has_excess_loss && now - self.restart.0 > 2 * loss_interval => {
                self.restart_growth(
                    self.loss.delivered_rate.clamp(0.7 * self.rate, self.rate),
                    now,
                );
            }
            Phase::Search { until } if self.loss.ratio > SEARCH_LOSS_RATIO || now >= until => {
                self.set_rate(HOLD_DELIVERED_RATIO * self.loss.delivered_rate);
                self.phase = Phase::Hold {
                    until: now + HOLD_DURATION,
                };
            }
            Phase::Hold { until } if now >= until => self.start_search(now),
            _ => {}
        }
    }

    pub fn handle_delay_sample(&mut self, sample: DelaySample, now: Instant) {
        let threshold = self.get_delay_threshold();
        let Some(delay) = self.filter.add_sample(sample, threshold, now) else {
            return;
        };
        self.route_delay = self.route_delay.min(delay);
        let queue_delay = delay - self.route_delay;
        self.track_congestion(queue_delay, threshold, now);
        let is_foreign = self
            .congestion
            .as_ref()
            .is_some_and(|congestion| congestion.is_foreign(self.filter.mean_rtt));
        match self.phase {
            Phase::Hold { .. } | Phase::Search { .. } if self.congestion.is_some() => {}
            Phase::Hold { .. } | Phase::Search { .. } => {
                self.phase = Phase::Grow {
                    growth_seconds: ACCELERATION_DELAY,
                }
            }
            _ if is_foreign => self.start_search(now),
            Phase::Drain { link_rate } if queue_delay < threshold.mul_f64(0.75) => {
                self.restart_growth(link_rate, now)
            }
            _ if queue_delay > threshold && self.congestion.is_some() => {
                self.drain_queue(queue_delay, threshold)
            }
            _ => {}
        }
    }

    fn grow_rate(&mut self, binding_seconds: f64) {
        let is_binding = self.binding_ratio >= MIN_BINDING_RATIO;
        let claimed_rate = self.compute_claimed_rate();
        let growth = match &mut self.phase {
            Phase::Grow { growth_seconds } if is_binding || growth_seconds.is_infinite() => {
                *growth_seconds += binding_seconds;
                let doubling_count =
                    (*growth_seconds - ACCELERATION_DELAY).max(0.0) / ACCELERATION_PERIOD;
                let max_growth = 0.2 / (self.filter.mean_rtt.as_secs_f64() + 0.01);
                (BASE_GROWTH * doubling_count.exp2()).min(max_growth)
            }
            Phase::Search { .. } if is_binding && claimed_rate.is_none() => SEARCH_GROWTH,
            _ => return,
        };
        self.set_rate(self.rate * (1.0 + growth * binding_seconds));
    }

    fn track_congestion(&mut self, queue_delay: Duration, threshold: Duration, now: Instant) {
        let rtt = self.filter.mean_rtt;
        let has_link_to_itself = self.capacity.is_some() && !self.is_competing();
        self.congestion
            .take_if(|congestion| congestion.has_ended(rtt, now));
        if queue_delay > threshold && self.congestion.is_none() {
            self.congestion = Some(Congestion::new(self.rate, now));
        }
        let Some(congestion) = &mut self.congestion else {
            return;
        };
        congestion.record_delay(queue_delay, threshold, now);
        let is_repeated = self
            .route_change
            .is_some_and(|(changed_at, _)| now - changed_at < MIN_ROUTE_CHANGE_INTERVAL);
        if !is_repeated
            && has_link_to_itself
            && let Some(added_delay) = congestion.detect_route_change(rtt)
        {
            let initial_rate = congestion.initial_rate;
            self.route_delay += added_delay;
            self.route_change = Some((now, initial_rate));
            self.congestion = None;
            self.restart_growth(initial_rate, now);
        }
    }

    fn drain_queue(&mut self, queue_delay: Duration, threshold: Duration) {
        let Some(link_rate) = self
            .filter
            .compute_drain_rate(self.route_delay + threshold / 2)
        else {
            return;
        };
        let drain_duration = Duration::from_millis(150) + 2 * self.filter.mean_rtt;
        self.set_rate(
            link_rate * (RESTART_RATIO - queue_delay.div_duration_f64(drain_duration)).max(0.5),
        );
        self.phase = Phase::Drain { link_rate };
    }

    fn restart_growth(&mut self, link_rate: f64, now: Instant) {
        let (restarted_at, previous_rate) = self.restart;
        let is_binding = self.binding_ratio >= MIN_BINDING_RATIO;
        let is_declining = link_rate < 0.99 * previous_rate;
        if is_binding && !is_declining && link_rate < 1.05 * previous_rate {
            let age = (now - restarted_at).min(Duration::from_secs(3));
            let retained =
                self.capacity.unwrap_or(0.0) * (-age.div_duration_f64(CAPACITY_HALF_LIFE)).exp2();
            self.capacity = Some(link_rate.max(retained));
        }
        self.restart = (now, link_rate);
        self.set_rate(RESTART_RATIO * link_rate);
        self.phase = Phase::Grow {
            growth_seconds: 0.0,
        };

        // A longer route leaves the link rate as it was; a standing queue of another sender does not.
        if self
            .route_change
            .is_some_and(|(_, rate)| link_rate < MIN_SHARE * rate)
        {
            self.route_delay = Duration::ZERO;
        }
        // A flow with a long RTT fills no queue while this sender yields, but takes all that it yields.
        self.decline_count = if is_binding && is_declining {
            self.decline_count + 1
        } else {
            0
        };
        if self.decline_count >= MAX_DECLINE_COUNT
            && self
                .capacity
                .is_none_or(|capacity| link_rate < MIN_SHARE * capacity)
        {
            self.start_search(now);
        }
    }

    fn start_search(&mut self, now: Instant) {
        self.route_delay = Duration::ZERO;
        self.set_rate(self.compute_claimed_rate().unwrap_or(self.rate));
        self.phase = Phase::Search {
            until: now + SEARCH_DURATION,
        };
    }

    fn compute_claimed_rate(&self) -> Option<f64> {
        let period_count = self
            .congestion
            .as_ref()?
            .get_duration()
            .div_duration_f64(COMPETING_SHARE_PERIOD);
        (period_count < 1.0).then_some(self.capacity? * COMPETING_SHARE)
    }

    fn set_rate(&mut self, rate: f64) {
        self.rate = rate.max(MIN_RATE).min(self.ceiling);
    }
}
