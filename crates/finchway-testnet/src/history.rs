//! The history checker: tests the promises against what the nodes and the load recorded.
//!
//! `NodeHistory` condenses each node's `history_file` on the machine that ran it. `topology` joins the
//! summaries into circuits, and `disruption` finds the streams that each fault hit. `integrity`
//! then checks cells and acknowledged bytes, and `timing` measures teardown, recovery and refusal.

mod disruption;
mod exclusion;
mod failover;
mod integrity;
mod paths;
mod resets;
mod standby;
#[cfg(test)]
mod tests;
mod timing;
mod topology;

use std::collections::BTreeMap;

use serde::Serialize;

use self::{
    disruption::Disruptions,
    failover::FailoverReport,
    integrity::IntegrityReport,
    standby::{Survivor, measure_stalls},
    timing::{FaultTiming, LinkTiming},
    topology::Topology,
};
pub use self::{
    disruption::FlowName, exclusion::exclude_periods, paths::FlowPaths, timing::WorstCase,
    topology::get_backoff_end,
};
use crate::records::{Records, Reset, WorkloadRecords};
use crate::statistics::Distribution;

/// The `history` object of `report.json`.
#[derive(Debug, Serialize)]
pub struct HistoryReport {
    pub fault_count: usize,
    /// Streams whose exit, endpoint or client a fault ended. They are expected to be reset.
    pub lost_stream_count: u64,
    /// Streams that could have been resumed, and were not.
    pub unresumed_stream_count: usize,
    /// Exchanges that `latency` leaves out because a fault had hit their stream.
    pub disrupted_exchange_count: usize,
    #[serde(flatten)]
    pub integrity: IntegrityReport,
    #[serde(flatten)]
    pub faults: FaultTiming,
    pub failover: FailoverReport,
    /// Beyond a round trip, for the streams whose ends and standby a fault has spared.
    pub standby_stall_ms: Distribution,
    /// The same for all streams that keep their ends and a guard, also if they need a new circuit.
    pub survivor_stall_ms: Distribution,
    #[serde(flatten)]
    pub links: LinkTiming,
    /// For each workload that a fault hit, its records without the periods of disruption.
    #[serde(skip)]
    pub undisrupted_workloads: BTreeMap<String, WorkloadRecords>,
    /// For each workload, the resets of streams whose own client or far end no fault had ended.
    #[serde(skip)]
    pub unexplained_resets: BTreeMap<String, Vec<Reset>>,
}

impl HistoryReport {
    /// Returns `None` if no node has recorded its history.
    pub fn new(records: &Records) -> Option<Self> {
        if records.histories.is_empty() {
            return None;
        }
        let topology = Topology::new(records);
        let disruptions = Disruptions::find(&topology, records);
        let undisrupted_workloads = disruptions.exclude_from_workloads(records);
        let count_excluded = |(name, workload): (&String, &WorkloadRecords)| {
            records.workloads[name].exchanges.len() - workload.exchanges.len()
        };
        Some(Self {
            fault_count: records.faults.len(),
            lost_stream_count: disruptions.count_lost_streams(),
            unresumed_stream_count: disruptions.count_unresumed_streams(),
            disrupted_exchange_count: undisrupted_workloads.iter().map(count_excluded).sum(),
            integrity: IntegrityReport::new(&topology, records),
            faults: FaultTiming::new(&disruptions, &records.faults),
            failover: FailoverReport::new(&disruptions, records),
            standby_stall_ms: measure_stalls(Survivor::Standby, &topology, &disruptions, records),
            survivor_stall_ms: measure_stalls(Survivor::Guard, &topology, &disruptions, records),
            links: LinkTiming::new(&topology),
            undisrupted_workloads,
            unexplained_resets: resets::find_unexplained_resets(&topology, &disruptions, records),
        })
    }
}
