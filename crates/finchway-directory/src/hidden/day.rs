//! The period after which a service's blinded key and its stores change.

use serde::{Deserialize, Serialize};

use crate::time::UnixTime;

/// The number of days since the Unix epoch. A testing network has shorter days.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Day(pub u64);

impl Day {
    pub(crate) fn from_time(time: UnixTime, day_seconds: u64) -> Self {
        Self(time / day_seconds)
    }

    /// Returns the start of the day that precedes this one by `day_count`.
    pub(crate) fn get_earlier_start(self, day_count: u64, day_seconds: u64) -> UnixTime {
        self.0.saturating_sub(day_count).saturating_mul(day_seconds)
    }
}
