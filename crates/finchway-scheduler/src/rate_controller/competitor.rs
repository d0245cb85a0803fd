//! Detects a sender that fills the queue whatever this one does. Beside it, each measurement is lower
//! than the one before, and no drain removes the delay.

use super::{MIN_FOREIGN_DELAY, NOISE_GAIN, drain::Drain, history::Point};

/// The share of the capacity that is taken beside that sender.
pub(super) const COMPETING_SHARE: f64 = 0.7;
/// Without a capacity, the rate stays this far above the traffic, so that TCP sets the share.
pub(super) const COMPETING_HEADROOM: f64 = 1.5;
/// Delay beyond these that outlasts a drain is probably, and almost certainly, another sender's queue.
pub(super) const MIN_COMPETITOR_DELAY: f64 = 0.01;
pub(super) const MAX_COMPETITOR_DELAY: f64 = 0.04;
/// A measurement has fallen if it is lower by this share.
const MIN_DECREASE: f64 = 0.01;
/// The yields after which the sender competes, and fewer at a small share. Without a capacity, its rate then has no bound.
const MAX_YIELD_COUNT: f64 = 3.0;
const MAX_UNBOUNDED_YIELD_COUNT: f64 = 7.5;
/// The part of those yields that still counts after competing.
const RETAINED_SHARE: f64 = 0.75;

#[derive(Debug, Default)]
pub(super) struct CompetitorDetector {
    /// The recent drains that lowered the rate, each weighted by the delay that it left.
    yield_count: f64,
}

impl CompetitorDetector {
    /// A sender that grows slowly displaces this one before it builds a queue.
    pub fn is_yielding(&self, change: f64) -> bool {
        self.yield_count > 0.0 || change < -MIN_DECREASE
    }

    /// Takes the relative `change` of a measurement, and the delay that its queue did not explain.
    pub fn record_measurement(&mut self, change: f64, base_delay: f64) {
        let weight =
            (base_delay - MIN_COMPETITOR_DELAY) / (MAX_COMPETITOR_DELAY - MIN_COMPETITOR_DELAY);
        self.yield_count = if base_delay < MIN_FOREIGN_DELAY {
            0.0
        } else if change < -MIN_DECREASE {
            self.yield_count + weight.clamp(0.0, 1.0)
        } else {
            (self.yield_count - 1.0).max(0.0)
        };
    }

    /// `next` is the first sample after `drain`, and `share` the rate's part of the capacity.
    pub fn detect_competitor(
        &mut self,
        drain: Drain,
        next: Point,
        share: Option<f64>,
        noise: f64,
    ) -> bool {
        let delay = drain.fit.base_delay.min(next.delay);
        let is_detected = match share {
            Some(share) => {
                self.yield_count > (MAX_YIELD_COUNT * share / COMPETING_SHARE).max(1.0)
                    && share < COMPETING_SHARE
            }
            None => {
                let was_first = delay.min(drain.foreign_delay) > MAX_COMPETITOR_DELAY;
                (was_first || self.yield_count > MAX_UNBOUNDED_YIELD_COUNT)
                    && delay > MIN_COMPETITOR_DELAY.max(NOISE_GAIN * noise)
                    && drain.is_complete(next)
            }
        };
        if is_detected {
            self.yield_count *= RETAINED_SHARE;
        }
        is_detected
    }
}
