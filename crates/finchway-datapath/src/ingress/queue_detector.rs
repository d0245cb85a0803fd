//! Tells a queue from the delay that a path has without one. Times are in seconds.
//!
//! A queue that grows slowly must not pass for the path's own delay. So the base delay rises only
//! right after a drain, and otherwise follows the mean delay down.

use super::arrivals::CELL_BYTES;

/// A queue begins at this delay, or half of it on a quiet path, plus the larger of one cell and a multiple of the deviation.
const MIN_THRESHOLD: f64 = 0.001;
const DEVIATION_GAIN: f64 = 3.0;

const MEAN_TIME_CONSTANT: f64 = 0.15;
const DEVIATION_TIME_CONSTANT: f64 = 1.0;

#[derive(Debug, Default)]
pub(super) struct QueueDetector {
    mean_delay: f64,
    deviation: f64,
    /// The least `mean_delay` since [`Self::accept_delay`].
    base_delay: f64,
    has_queue: bool,
    threshold: f64,
}

impl QueueDetector {
    /// Takes the `delay` of the last `elapsed` seconds, in which input had `arrival_rate`. Returns the
    /// delay of the queue, if there is one.
    pub fn detect_queue(&mut self, delay: f64, arrival_rate: f64, elapsed: f64) -> Option<f64> {
        // A delay that no drain removes is often another program's queue, which varies widely.
        let variation = (DEVIATION_GAIN * self.deviation).max(0.6 * self.base_delay);
        self.threshold = MIN_THRESHOLD.min(MIN_THRESHOLD / 2.0 + self.deviation)
            + variation.max(CELL_BYTES / arrival_rate);
        self.mean_delay += (delay - self.mean_delay) * elapsed / (elapsed + MEAN_TIME_CONSTANT);
        self.base_delay = self.base_delay.min(self.mean_delay);
        // A long queue is no variation.
        if self.mean_delay - self.base_delay < 2.0 * self.threshold {
            let deviation = (delay - self.mean_delay)
                .abs()
                .min(MIN_THRESHOLD + 2.0 * self.deviation);
            self.deviation += (deviation - self.deviation) * elapsed / DEVIATION_TIME_CONSTANT;
        }
        let queue_delay = delay - self.base_delay;
        self.has_queue = queue_delay > self.threshold / if self.has_queue { 2.0 } else { 1.0 };
        self.has_queue.then_some(queue_delay)
    }

    pub fn get_base_delay(&self) -> f64 {
        self.base_delay
    }

    pub fn get_threshold(&self) -> f64 {
        self.threshold
    }

    /// Takes the present delay for the path's own.
    pub fn accept_delay(&mut self) {
        (self.base_delay, self.has_queue) = (self.mean_delay, false);
    }
}
