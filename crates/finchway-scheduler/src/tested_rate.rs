//! What a test has shown of one direction of a line.

use serde::{Deserialize, Serialize};

/// A rate in bytes per second, with packet headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TestedRate {
    #[serde(rename = "bytes_per_second")]
    pub rate: u64,
    /// A queue has stood at `rate`, which is therefore the capacity. Otherwise it is a lower bound.
    pub is_saturated: bool,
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
