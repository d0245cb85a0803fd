//! Rates and delays between two status reports.

use finchway_config::Rate;
use finchway_metrics::Metrics;

use super::StatusReport;

pub const RELAYED_BYTES: &str = "finchway_relayed_bytes_total";

pub struct Interval {
    seconds: f64,
    increments: Metrics,
}

impl Interval {
    /// Starts at the daemon's start instead if it has restarted since `earlier`.
    pub fn between(earlier: &StatusReport, later: &StatusReport) -> Self {
        let seconds = later.uptime_seconds - earlier.uptime_seconds;
        if earlier.pid == later.pid && seconds > 0.0 {
            Self {
                seconds,
                increments: later.metrics.subtract_earlier(&earlier.metrics),
            }
        } else {
            Self {
                seconds: later.uptime_seconds,
                increments: later.metrics.clone(),
            }
        }
    }

    pub fn compute_throughput(&self) -> Rate {
        self.compute_rate(RELAYED_BYTES)
    }

    pub fn get_increment(&self, counter_name: &str) -> f64 {
        self.increments.sum_samples(counter_name)
    }

    pub fn compute_rate(&self, counter_name: &str) -> Rate {
        Rate::from_bytes_per_second((self.get_increment(counter_name) / self.seconds) as u64)
    }

    /// Returns the upper bound of a histogram bucket, in seconds.
    pub fn find_delay(&self, class: &str, quantile: f64) -> Option<f64> {
        self.increments.find_quantile_bound(
            "finchway_queue_delay_seconds",
            ("class", class),
            quantile,
        )
    }
}
