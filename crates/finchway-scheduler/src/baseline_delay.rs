//! Measures the delay that a client has at its usual output: jitter, a longer route or another
//! program's queue. Only a delay well above it shows that the client's own burst has filled the uplink.

use std::time::Duration;

/// An output above this multiple of its mean is a burst.
const MIN_BURST_RATIO: f64 = 2.0;
const OUTPUT_TIME_CONSTANT: Duration = Duration::from_secs(5);

/// Each interval's delay has the reciprocal of this as its weight in the mean.
const DELAY_INTERVAL_COUNT: u32 = 4;
/// Jitter stays below this multiple of its mean.
const MAX_JITTER_RATIO: u32 = 3;

/// A baseline of fewer intervals can miss jitter, whose mean stays below this delay.
const MIN_INTERVAL_COUNT: u32 = 8;
const MAX_MEAN_JITTER: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub struct BaselineDelay {
    mean_delay: Duration,
    mean_output_rate: f64,
    interval_count: u32,
}

impl BaselineDelay {
    pub fn is_burst(&self, output_rate: f64) -> bool {
        output_rate > MIN_BURST_RATIO * self.mean_output_rate
    }

    /// Takes the `output_rate` of an interval of `duration`.
    pub fn record_output(&mut self, output_rate: f64, duration: Duration) {
        let weight = duration.div_duration_f64(OUTPUT_TIME_CONSTANT).min(1.0);
        self.mean_output_rate += weight * (output_rate - self.mean_output_rate);
    }

    /// Takes the mean `delay` of an interval without a burst.
    pub fn record_delay(&mut self, delay: Duration) {
        self.interval_count = self.interval_count.saturating_add(1);
        self.mean_delay =
            ((DELAY_INTERVAL_COUNT - 1) * self.mean_delay + delay) / DELAY_INTERVAL_COUNT;
    }

    /// Returns whether a `mean_delay` above the baseline cannot be jitter that it has missed.
    pub fn is_conclusive(&self, mean_delay: Duration) -> bool {
        self.interval_count >= MIN_INTERVAL_COUNT || mean_delay > MAX_MEAN_JITTER
    }

    /// Returns the largest delay that is expected without a burst.
    pub fn get_max_delay(&self) -> Duration {
        MAX_JITTER_RATIO * self.mean_delay
    }
}
