//! A circuit's round trip, smoothed as in RFC 6298.

use std::time::Duration;

/// The queueing delay that a relay may add without having failed (promise P3).
const MIN_MARGIN: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct RoundTrip {
    mean: Duration,
    deviation: Duration,
    has_sample: bool,
}

impl RoundTrip {
    /// Has no effect after the first sample.
    pub fn assume_mean(&mut self, mean: Duration) {
        if !self.has_sample {
            (self.mean, self.deviation) = (mean, mean / 8);
        }
    }

    pub fn record_sample(&mut self, sample: Duration) {
        self.assume_mean(sample);
        self.has_sample = true;
        // Only a late sample calls for a longer timeout.
        self.deviation = (3 * self.deviation + sample.saturating_sub(self.mean)) / 4;
        self.mean = (7 * self.mean + sample) / 8;
    }

    pub fn get_mean(&self) -> Duration {
        self.mean
    }

    pub fn get_measured_mean(&self) -> Option<Duration> {
        self.has_sample.then_some(self.mean)
    }

    /// A move costs up to a round trip, so a longer path waits longer for it.
    pub fn compute_timeout(&self) -> Duration {
        self.mean + MIN_MARGIN.max(self.mean / 2).max(4 * self.deviation)
    }
}
