//! Layer 3: finds the highest pacing rate that leaves the uplink's FIFO empty.

mod loss;
mod queue_filter;

use std::time::{Duration, Instant};

use loss::LossMonitor;
pub use queue_filter::DelaySample;
use queue_filter::QueueFilter;

/// 10 Mbit/s. On a slower uplink, TCP slow start limits the queue until the first samples arrive.
const INITIAL_RATE: f64 = 1_250_000.0;
/// 256 kbit/s.
const MIN_RATE: f64 = 32_000.0;
/// 400 Gbit/s.
const MAX_RATE: f64 = 50e9;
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
/// Below one half, so that two relays that mistake each other for a greedy flow drain the queue.
const HOLD_CAPACITY_RATIO: f64 = 0.47;
/// Below one, so that the queue drains if it was this sender's own.
const HOLD_DELIVERED_RATIO: f64 = 0.85;
const HOLD_DURATION: Duration = Duration::from_secs(10);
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
    /// Start and latest time of the current run of queues without a quiet interval.
    congestion: Option<(Instant, Instant)>,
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
            filter: QueueFilter::default(),
            loss: LossMonitor::new(now),
            binding_ratio: 0.0,
            updated_at: now,
            congestion: None,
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
        let noise_margin = (4 * self.filter.noise).min(Duration::from_millis(25));
        Duration::from_secs_f64(0.002 + 3000.0 / self.rate) + noise_margin
    }

    /// Sets the configured upper bound of the rate.
    pub fn set_ceiling(&mut self, ceiling: Option<u64>) {
        self.ceiling = ceiling.map_or(MAX_RATE, |ceiling| ceiling.max(1) as f64);
        self.set_rate(self.rate);
    }

    /// Returns whether a pacer that limits the traffic must have refused a write since the last update.
    pub fn is_update_due(&self, now: Instant) -> bool {
        now - self.updated_at
            >= MIN_UPDATE_INTERVAL.max(Duration::from_secs_f64(3000.0 / self.rate))
    }

    /// Grows the rate and checks for loss. `has_refused` tells whether the pacer has refused a
    /// write since the previous call.
    pub fn update(&mut self, counters: UplinkCounters, has_refused: bool, now: Instant) {
        let elapsed = now - self.updated_at;
        self.updated_at = self.updated_at.max(now);
        let max_interval = MAX_UPDATE_INTERVAL + Duration::from_secs_f64(6000.0 / self.rate);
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
        match self.phase {
            Phase::Grow { .. } if has_excess_loss && now - self.restart.0 > 2 * loss_interval => {
                self.restart_growth(
                    self.loss.delivered_rate.clamp(0.7 * self.rate, self.rate),
                    now,
                );
            }
            Phase::Search { until } if has_excess_loss || now >= until => {
                self.hold_rate(HOLD_DELIVERED_RATIO * self.loss.delivered_rate, now);
            }
            Phase::Hold { until } if now >= until => {
                self.phase = Phase::Search {
                    until: now + SEARCH_DURATION,
                }
            }
            _ => {}
        }
    }

    pub fn handle_delay_sample(&mut self, sample: DelaySample, now: Instant) {
        let threshold = self.get_delay_threshold();
        let Some(queue_delay) = self.filter.add_sample(sample, threshold, now) else {
            return;
        };
        let is_queued = queue_delay > threshold;
        let congested_duration = self.track_congestion(is_queued, now);
        match self.phase {
            Phase::Hold { .. } | Phase::Search { .. } if self.congestion.is_some() => {}
            Phase::Hold { .. } | Phase::Search { .. } => {
                self.phase = Phase::Grow {
                    growth_seconds: ACCELERATION_DELAY,
                }
            }
            _ if congested_duration > Duration::from_secs(2) + 4 * self.filter.mean_rtt => {
                match self.capacity {
                    Some(capacity) => self.hold_rate(HOLD_CAPACITY_RATIO * capacity, now),
                    None => {
                        self.phase = Phase::Search {
                            until: now + SEARCH_DURATION,
                        }
                    }
                }
            }
            Phase::Drain { link_rate } if queue_delay < threshold.mul_f64(0.75) => {
                self.restart_growth(link_rate, now)
            }
            _ if is_queued => self.drain_queue(queue_delay, threshold),
            _ => {}
        }
    }

    fn grow_rate(&mut self, binding_seconds: f64) {
        let is_binding = self.binding_ratio >= MIN_BINDING_RATIO;
        let growth = match &mut self.phase {
            Phase::Grow { growth_seconds } if is_binding || growth_seconds.is_infinite() => {
                *growth_seconds += binding_seconds;
                let doubling_count =
                    (*growth_seconds - ACCELERATION_DELAY).max(0.0) / ACCELERATION_PERIOD;
                let max_growth = 0.2 / (self.filter.mean_rtt.as_secs_f64() + 0.01);
                (BASE_GROWTH * doubling_count.exp2()).min(max_growth)
            }
            Phase::Search { .. } if is_binding => SEARCH_GROWTH,
            _ => return,
        };
        self.set_rate(self.rate * (1.0 + growth * binding_seconds));
    }

    /// Returns for how long queues have followed each other without a quiet interval.
    fn track_congestion(&mut self, is_queued: bool, now: Instant) -> Duration {
        let quiet_interval = Duration::from_millis(400) + 2 * self.filter.mean_rtt;
        self.congestion
            .take_if(|(_, latest)| now - *latest > quiet_interval);
        if is_queued {
            self.congestion.get_or_insert((now, now)).1 = now;
        }
        self.congestion
            .map_or(Duration::ZERO, |(start, latest)| latest - start)
    }

    fn drain_queue(&mut self, queue_delay: Duration, threshold: Duration) {
        let Some(link_rate) = self.filter.compute_drain_rate(threshold / 2) else {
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
        if self.binding_ratio >= MIN_BINDING_RATIO
            && (link_rate - previous_rate).abs() < 0.05 * link_rate
        {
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
    }

    fn hold_rate(&mut self, rate: f64, now: Instant) {
        self.set_rate(rate);
        self.phase = Phase::Hold {
            until: now + HOLD_DURATION,
        };
    }

    fn set_rate(&mut self, rate: f64) {
        self.rate = rate.max(MIN_RATE).min(self.ceiling);
    }
}
