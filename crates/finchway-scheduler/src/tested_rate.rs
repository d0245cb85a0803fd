//! What a test has shown of one direction of a line.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// From 4 to 16 Mbit/s, in bytes per second. A few cells are the whole queue of such a line, so circuits'
/// delay shows its rate only to within 15%, and a test to within 3%. A lower result is often the tester's limit.
const SLOW_LINE_RATES: Range<u64> = 500_000..2_000_000;

/// A rate in bytes per second, with packet headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TestedRate {
    #[serde(rename = "bytes_per_second")]
    pub rate: u64,
    /// A queue has stood at `rate`, which is therefore the capacity. Otherwise it is a lower bound.
    pub is_saturated: bool,
}

impl TestedRate {
    /// Returns whether a controller should take `rate` for the line's until its senders exceed it.
    pub fn is_best_estimate(&self) -> bool {
        self.is_saturated || SLOW_LINE_RATES.contains(&self.rate)
    }
}

impl std::fmt::Display for TestedRate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let prefix = if self.is_saturated { "" } else { "at least " };
        write!(
            formatter,
            "{prefix}{:.1} Mbit/s",
            self.rate as f64 / 125_000.0
        )
    }
}
