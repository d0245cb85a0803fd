//! Computes a run's results from its records, and writes them as JSON, HTML and text.

mod bulk;
mod capacity;
mod change;
mod check;
mod comparison;
mod html;
mod latency;
mod network;
mod plot;
mod queue;
mod resource;
pub mod statistics;
pub mod table;

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::experiment::Experiment;
use crate::history::HistoryReport;
use crate::records::{Records, WorkloadRecords};
use crate::scenario::{Workload, WorkloadKind};
use crate::timeline::Timeline;
pub use bulk::BulkReport;
use capacity::CapacityReport;
use change::ChangeReport;
pub use check::{Check, check_correctness};
pub use comparison::{PlotArguments, print_latency_plot};
pub use latency::LatencyReport;
use network::NetworkReport;
use queue::QueueReport;
use resource::{EmulationReport, RoleReport};

/// The version of the formats of `report.json` and `records.json`.
const FORMAT_VERSION: u32 = 1;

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
    /// By node name.
    pub queues: BTreeMap<String, QueueReport>,
    pub roles: BTreeMap<String, RoleReport>,
    pub changes: Vec<ChangeReport>,
    /// Absent for Tor, and with `skip_history`.
    pub history: Option<HistoryReport>,
    /// Present with emulated peers.
    pub capacity: Option<CapacityReport>,
    /// Present with `cold_start`, and in a run on several machines.
    pub network: Option<NetworkReport>,
    pub emulation: EmulationReport,
    pub experiment: Experiment,
}

impl Report {
    pub fn new(experiment: &Experiment, records: &Records) -> Result<Self> {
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
                latency.insert(
                    name,
                    LatencyReport::new(
                        workload_records,
                        &timeline,
                        scenario.has_unequal_paths(workload),
                    ),
                );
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
        let mut report = Self {
            version: FORMAT_VERSION,
            passed: false,
            checks: Vec::new(),
            low_rate_workloads: list_relayed_workloads(Workload::has_added_latency),
            bulk_workloads: list_relayed_workloads(|workload| workload.kind.is_bulk()),
            queues: queues
                .map(|(name, queues)| (name.clone(), QueueReport::new(queues, &timeline.loaded)))
                .collect(),
            roles: resource::summarize_roles(scenario, records, &bulk),
            changes: change::summarize_changes(scenario, records, &latency),
            capacity: CapacityReport::new(&records.capacity, scenario),
            network: (scenario.cold_start || experiment.machine_count.is_some())
                .then(|| NetworkReport::new(experiment, records, history.as_ref())),
            emulation: EmulationReport::new(records),
            experiment: experiment.clone(),
            latency,
            bulk,
            history,
        };
        report.checks = check::run_checks(&report, records)?;
        report.passed = report.checks.iter().all(|check| check.passed);
        Ok(report)
    }
}

/// Returns a workload's records without the periods in which a fault had hit a flow's own circuit.
fn get_undisrupted_records<'a>(
    records: &'a Records,
    history: Option<&'a HistoryReport>,
    workload_name: &str,
) -> &'a WorkloadRecords {
    history
        .and_then(|history| history.undisrupted_workloads.get(workload_name))
        .unwrap_or(&records.workloads[workload_name])
}

/// Writes the report's files, prints its summary, and returns failure if a check failed.
pub fn publish_report(
    experiment: &Experiment,
    records: &Records,
    output_directory: &Path,
) -> Result<ExitCode> {
    let report = Report::new(experiment, records)?;
    let mut files = vec![
        ("report.json", serde_json::to_string_pretty(&report)?),
        ("report.html", html::render_page(&report, records)?),
    ];
    // The shares of a run on several machines already hold its records, far more compactly.
    if experiment.machine_count.is_none() {
        let file = RecordsFile {
            version: FORMAT_VERSION,
            records,
        };
        files.push(("records.json", serde_json::to_string(&file)?));
    }
    for (file_name, content) in files {
        let path = output_directory.join(file_name);
        fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))?;
    }
    let mut stdout = io::stdout().lock();
    writeln!(
        stdout,
        "{}: {}\n",
        experiment.name,
        experiment.format_variant()
    )?;
    write!(stdout, "{}", table::format_summary(&report))?;
    writeln!(
        stdout,
        "Report: {}",
        output_directory.join("report.html").display()
    )?;
    Ok(if report.passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

#[derive(Serialize)]
struct RecordsFile<'a> {
    version: u32,
    #[serde(flatten)]
    records: &'a Records,
}
