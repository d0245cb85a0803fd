//! Faults: the schedule of a run, and its application to processes and to the network.

mod injector;
mod schedule;

use std::{ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

pub use self::{
    injector::{inject_faults, record_unexpected_exits},
    schedule::build_schedule,
};
use crate::scenario::FaultKind;

/// The end of a fault that lasts for the rest of the run. Small enough to be added to.
pub const NEVER: Duration = Duration::from_secs(u32::MAX as u64);

/// One fault on one node, as scheduled or as it was applied.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct FaultRecord {
    pub kind: FaultKind,
    pub node: String,
    pub peer: Option<String>,
    /// Present if this is one node's part of a [`MachineOutage`](crate::records::MachineOutage).
    pub machine_index: Option<usize>,
    pub period: Range<Duration>,
}

impl FaultRecord {
    /// Periods that only touch overlap too, so an empty period denotes an instant.
    pub fn overlaps_period(&self, period: &Range<Duration>) -> bool {
        self.period.start <= period.end && period.start <= self.period.end
    }
}
