//! A circuit's round trip, smoothed as in RFC 6298.

use std::time::Duration;

/// A far end has no sample until the receipt of its first cell.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(200);

/// The queueing delay that a relay may add without having failed (promise P3).
const MIN_MARGIN: Duration = Duration::from_millis(50);

pub(super) struct RoundTrip {
    mean: Duration,
    deviation: Duration,
    has_sample: bool,
}

impl Default for RoundTrip {
    fn default() -> Self {
        Self::from_assumption(DEFAULT_ROUND_TRIP)
    }
}

impl RoundTrip {
    pub fn from_assumption(mean: Duration) -> Self {
        Self {
            mean,
            deviation: mean / 8,
            has_sample: false,
        }
    }

    pub fn record_sample(&mut self, sample: Duration) {
        if !self.has_sample {
            *self = Self {
                has_sample: true,
                ..Self::from_assumption(sample)
            };
            return;
        }
        // Only a late sample calls for a longer timeout.
        self.deviation = (3 * self.deviation + sample.saturating_sub(self.mean)) / 4;
        self.mean = (7 * self.mean + sample) / 8;
    }

    pub fn get_mean(&self) -> Duration {
        self.mean
    }

    pub fn compute_timeout(&self) -> Duration {
        self.mean + MIN_MARGIN.max(4 * self.deviation)
    }
}
