//! The values of `report.json`.

use std::collections::BTreeMap;

use serde::Serialize;

use super::bulk::BulkReport;
use super::capacity::CapacityReport;
use super::change::{self, ChangeReport};
use super::check::Check;
use super::latency::{LatencyInput, LatencyReport, get_undisrupted_records};
use super::network::NetworkReport;
use super::propagation::{PropagationReport, summarize_propagation};
use super::queue::QueueReport;
use super::resource::{self, EmulationReport, RoleReport};
use super::stalls::StallReport;
use crate::experiment::Experiment;
use crate::history::HistoryReport;
use crate::records::Records;
use crate::scenario::{Workload, WorkloadKind};
use crate::timeline::Timeline;

/// The version of the formats of `report.json` and `records.json`.
pub const FORMAT_VERSION: u32 = 1;

/// The content of `report.json`, in which an infinite or undefined value is `null`.
#[derive(Debug, Serialize)]
pub struct Report {
    pub version: u32,
    pub passed: bool,
    pub checks: Vec<Check>,
    /// The names of the workloads that cross relays and to which P3 applies.
    pub low_rate_workloads: Vec<String>,
    /// The names of the workloads that cross relays and to which P4 applies.
    pub bulk_workloads: Vec<String>,
    /// By workload name.
    pub latency: BTreeMap<String, LatencyReport>,
    pub bulk: BTreeMap<String, BulkReport>,
    /// Empty for Tor, and with `skip_history`.
    pub propagation: BTreeMap<String, PropagationReport>,
    /// By node name.
    pub queues: BTreeMap<String, QueueReport>,
    pub roles: BTreeMap<String, RoleReport>,
    pub changes: Vec<ChangeReport>,
    /// Absent for Tor, and with `skip_history`.
    pub history: Option<HistoryReport>,
    /// Present with `host_stalls` and a history.
    pub stalls: Option<StallReport>,
    /// Present with emulated peers.
    pub capacity: Option<CapacityReport>,
    /// Present with `cold_start`, and in a run on several machines.
    pub network: Option<NetworkReport>,
    pub emulation: EmulationReport,
    pub experiment: Experiment,
}

impl Report {
    /// Leaves `checks` empty.
    pub(super) fn compute_values(experiment: &Experiment, records: &Records) -> Self {
        let scenario = &experiment.scenario;
        let timeline = Timeline::new(&scenario.phases);
        let history = HistoryReport::new(records);
        let (mut latency, mut bulk) = (BTreeMap::new(), BTreeMap::new());
        for workload in &scenario.workloads {
            let name = workload.name.clone();
            let workload_records = get_undisrupted_records(records, history.as_ref(), &name);
            if workload.kind.is_bulk() {
                bulk.insert(name, BulkReport::new(workload, workload_records, &timeline));
            } else if workload.kind != WorkloadKind::Idle {
                let input = LatencyInput {
                    timeline: &timeline,
                    records: &records.workloads[&name],
                    undisrupted_records: workload_records,
                    has_lasting_streams: workload.kind.has_lasting_streams(),
                    has_unequal_paths: scenario.has_unequal_paths(workload),
                };
                latency.insert(name, LatencyReport::new(&input));
            }
        }
        let list_relayed_workloads = |is_selected: fn(&Workload) -> bool| {
            let workloads = scenario.workloads.iter();
            workloads
                .filter(|workload| !workload.direct && is_selected(workload))
                .map(|workload| workload.name.clone())
                .collect()
        };
        let queues = records.queues.iter();
        Self {
            version: FORMAT_VERSION,
            passed: false,
            checks: Vec::new(),
            low_rate_workloads: list_relayed_workloads(Workload::has_added_latency),
            bulk_workloads: list_relayed_workloads(|workload| workload.kind.is_bulk()),
            propagation: summarize_propagation(scenario, records),
            queues: queues
                .map(|(name, queues)| (name.clone(), QueueReport::new(queues, &timeline.loaded)))
                .collect(),
            roles: resource::summarize_roles(scenario, records, &bulk),
            changes: change::summarize_changes(scenario, records, &latency),
            stalls: StallReport::new(experiment, records),
            capacity: CapacityReport::new(&records.capacity, scenario),
            network: (scenario.cold_start || experiment.machine_count.is_some())
                .then(|| NetworkReport::new(experiment, records, history.as_ref())),
            emulation: EmulationReport::new(records),
            experiment: experiment.clone(),
            latency,
            bulk,
            history,
        }
    }
}
