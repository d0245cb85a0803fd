//! When the next [`Pulse`](super::Pulse) starts, and with what excess.
//!
//! An excess, an increase and a decrease are all shares of the link rate.

use std::time::{Duration, Instant};

const MIN_EXCESS: f64 = 0.01;
const MAX_EXCESS: f64 = 3.0;
/// Ratio of a pulse's excess to the increase that the previous pulse measured.
const EXCESS_PER_INCREASE: f64 = 5.0;
/// Growth of the excess after a pulse that measured neither an increase nor a queue.
const INCONCLUSIVE_GROWTH: f64 = 3.0;
/// An increase beside a queue was taken from other senders. The smaller a sender's share, the more
/// it gains, and this bound on the next excess keeps many small senders from overshooting together.
const MAX_SHARED_EXCESS: f64 = 0.2;
/// The least excess after a drain, which delay of another cause may have triggered.
const MIN_RECOVERY_EXCESS: f64 = 0.06;

/// A smaller increase is an error of measurement.
const MIN_INCREASE: f64 = 0.005;
/// A larger increase or decrease resets the interval.
const SIGNIFICANT_CHANGE: f64 = 0.015;
/// The time between pulses triples, within these bounds, while the link rate stays the same.
const MIN_INTERVAL: Duration = Duration::from_millis(200);
const MAX_INTERVAL: Duration = Duration::from_millis(1800);
/// Shorter, because a ramp itself takes longer to find a faster link.
const RAMP_INTERVAL: Duration = Duration::from_millis(1200);

/// Each overshoot divides the limit of the excess by this, and the limit doubles in this time.
const OVERSHOOT_DIVISOR: f64 = 8.0;
const LIMIT_DOUBLING_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct PulseSchedule {
    start_at: Instant,
    excess: f64,
    interval: Duration,
    /// The limit of the excess at `overshot_at`.
    excess_limit: f64,
    overshot_at: Instant,
}

impl PulseSchedule {
    pub fn new(now: Instant) -> Self {
        Self {
            start_at: now,
            excess: MAX_EXCESS,
            interval: MIN_INTERVAL,
            excess_limit: MAX_EXCESS,
            overshot_at: now,
        }
    }

    /// Returns the excess of the next pulse once it is due.
    pub fn get_due_excess(&self, now: Instant) -> Option<f64> {
        (now >= self.start_at).then(|| self.excess.min(self.compute_excess_limit(now)))
    }

    pub fn record_increase(&mut self, increase: f64) {
        if increase > SIGNIFICANT_CHANGE {
            self.interval = MIN_INTERVAL;
        }
    }

    /// Follows a pulse that did not fill the link with a larger one.
    pub fn escalate_pulse(&mut self, increase: f64) {
        let excess = if increase > MIN_INCREASE {
            EXCESS_PER_INCREASE * increase
        } else {
            INCONCLUSIVE_GROWTH * self.excess
        };
        self.excess = excess.min(MAX_EXCESS);
    }

    /// Waits for an interval, because the link is full.
    pub fn postpone_pulse(&mut self, increase: f64, now: Instant) {
        self.excess = (EXCESS_PER_INCREASE * increase).clamp(MIN_EXCESS, MAX_SHARED_EXCESS);
        self.start_at = now + self.interval;
        self.interval = (3 * self.interval).min(MAX_INTERVAL);
    }

    pub fn postpone_ramp(&mut self, now: Instant) {
        self.start_at = now + RAMP_INTERVAL;
    }

    /// Follows a significant decrease with a pulse that goes halfway back.
    pub fn record_decrease(&mut self, decrease: f64, now: Instant) {
        if decrease > SIGNIFICANT_CHANGE {
            self.restart_search(now);
            self.excess = self.excess.max(decrease / 2.0);
        }
    }

    pub fn restart_search(&mut self, now: Instant) {
        (self.start_at, self.excess, self.interval) = (now, MIN_RECOVERY_EXCESS, MIN_INTERVAL);
    }

    /// Records a standing queue. A pulse does not predict one if many senders grow together, or if
    /// the queue is in the downlink and forms only when peers answer the higher rate.
    pub fn record_overshoot(&mut self, now: Instant) {
        self.excess_limit =
            (self.compute_excess_limit(now) / OVERSHOOT_DIVISOR).max(MIN_RECOVERY_EXCESS);
        self.overshot_at = now;
    }

    fn compute_excess_limit(&self, now: Instant) -> f64 {
        let doubling_count = (now - self.overshot_at).div_duration_f64(LIMIT_DOUBLING_INTERVAL);
        (self.excess_limit * doubling_count.exp2()).min(MAX_EXCESS)
    }
}
