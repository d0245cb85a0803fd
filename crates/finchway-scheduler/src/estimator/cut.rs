//! One reduction of the rate, from the detection of a queue until it has drained.

use std::time::{Duration, Instant};

use super::{DelaySample, RESTART_RATIO};

/// A queue is drained over this many loop delays.
const DRAIN_LOOP_COUNT: u32 = 3;
/// Lowest share of the link rate while a queue drains.
const MIN_DRAIN_RATIO: f64 = 0.5;
/// A smaller fall of the drain rate is an error of measurement.
const EFFECTIVE_RATIO: f64 = 0.88;
/// The resolution of a delay sample.
const DELAY_ERROR: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Cut {
    pub previous_rate: f64,
    pub previous_growth_seconds: f64,
    pub link_rate: f64,

    /// The rate of the traffic that built the queue.
    sent_rate: f64,
    peak_delay: Duration,
    peak_drain_rate: f64,
    /// Whether the traffic has fallen. TCP's windows may have held it below the new rate already.
    pub is_effective: bool,
    /// The sample that revealed the queue.
    first_sample: DelaySample,
}

impl Cut {
    pub fn new(
        previous_rate: f64,
        previous_growth_seconds: f64,
        sent_rate: f64,
        first_sample: DelaySample,
    ) -> Self {
        Self {
            previous_rate,
            previous_growth_seconds,
            link_rate: sent_rate,
            first_sample,
            sent_rate,

            peak_delay: Duration::ZERO,
            peak_drain_rate: 0.0,
            is_effective: false,
        }
    }

    /// Updates the link rate and returns the pacing rate.
    pub fn compute_rate(
        &mut self,
        drain_rate: f64,
        queue_delay: Duration,
        loop_delay: Duration,
    ) -> f64 {
        self.peak_drain_rate = self.peak_drain_rate.max(drain_rate);
        self.is_effective |= drain_rate < EFFECTIVE_RATIO * self.peak_drain_rate;
        // A slower link builds a proportionally longer queue before the cut takes effect. Without
        // this bound, a delay with another cause makes `drain_rate` follow each cut down to zero.
        self.peak_delay = self.peak_delay.max(queue_delay);
        let min_link_rate = self.sent_rate / (1.0 + self.peak_delay.div_duration_f64(loop_delay));
        self.link_rate = drain_rate.max(min_link_rate);
        let ratio = RESTART_RATIO - queue_delay.div_duration_f64(DRAIN_LOOP_COUNT * loop_delay);
        self.link_rate * ratio.max(MIN_DRAIN_RATIO)
    }

    /// Returns whether `timeout` has passed and the traffic has not fallen.
    pub fn is_overdue(&self, timeout: Duration, now: Instant) -> bool {
        !self.is_effective && now - self.first_sample.sent_at > timeout
    }

    /// A queue that cannot grow does not show by its delay how slow the link is.
    pub fn limit_to_delivered_rate(&mut self, delivered_rate: f64) {
        self.sent_rate = self.sent_rate.min(delivered_rate);
    }

    /// Returns whether the bytes up to `last_sample` left the queue faster than the previous rate. The
    /// delay was then a stall of the path, the peer or this process, and not a slower link.
    pub fn is_spurious(&self, last_sample: &DelaySample) -> bool {
        let span = last_sample.get_departure_time() - self.first_sample.get_departure_time();
        let drained_bytes = last_sample
            .charged_bytes
            .saturating_sub(self.first_sample.charged_bytes);
        drained_bytes as f64 > self.previous_rate * (span + DELAY_ERROR).as_secs_f64()
    }
}
