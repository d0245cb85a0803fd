//! Results of a large network: the cold start, the machines' load, and latency by saturation.

mod flows;
mod outliers;
mod punctual;
mod time_use;
mod view;

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use serde::Serialize;

use super::latency::{IdleMedians, get_completion_ms};
use crate::experiment::Experiment;
use crate::history::HistoryReport;
use crate::records::{DelayLineRecords, MachineOutage, MachineRecords, Records};
use crate::scenario::{Node, NodeKind, Scenario, WorkloadKind};
use crate::statistics::Distribution;
use crate::timeline::Timeline;
use flows::{ExcessLatency, measure_flows};
use outliers::Outliers;
use punctual::PunctualPaths;
use time_use::TimeUse;
use view::{RunView, compute_mean};

/// The start of the loaded phase in which a generated network opens its streams and settles.
const OPENING_DURATION: Duration = Duration::from_secs(15);

/// The `network` object of `report.json`.
#[derive(Debug, Serialize)]
pub struct NetworkReport {
    /// Over processes, from the start of the first daemon.
    pub relay_ready_seconds: Distribution,
    pub client_ready_seconds: Distribution,
    /// Over machines, during the loaded phase.
    pub mean_cpu_percent: Distribution,
    pub busiest_second_cpu_percent: Distribution,
    /// The part of the CPU load in which a virtual CPU waited for its host.
    pub mean_steal_percent: Distribution,
    pub used_memory_gib: Distribution,
    pub cpu_count: usize,
    /// What the real network between the machines added.
    pub tunnel_lateness_p99_ms: f64,
    pub tunnel_loss_percent: f64,
    pub tunnel_packets_per_second: f64,
    /// Over machines, before the loaded phase. The drops include the cold start.
    pub earlier_lateness_p99_ms: Distribution,
    pub earlier_drop_count: Distribution,
    /// Over the relays that have each label.
    pub uplink_use_percent: BTreeMap<String, Distribution>,
    /// The excess latency of every scheduled exchange of the interactive flows that have an idle
    /// latency, also after a fault or a move.
    pub all_exchanges: Distribution,
    /// The same flows, each until its first move and without the periods in which a fault had hit it.
    pub all_flows: ExcessLatency,
    /// Interactive flows that cross at least one saturated relay.
    pub saturation: ExcessLatency,
    /// The same flows in the first 15 s of the loaded phase.
    pub opening: ExcessLatency,
    pub by_saturated_relay_count: BTreeMap<usize, ExcessLatency>,
    pub outliers: Outliers,
    /// Absent on one machine.
    pub punctual: Option<PunctualPaths>,
    pub time_use: TimeUse,
    /// Empty without `external_machine_faults`.
    pub outages: Vec<MachineOutage>,
}

impl NetworkReport {
    pub fn new(
        experiment: &Experiment,
        records: &Records,
        history: Option<&HistoryReport>,
    ) -> Self {
        let run = RunView::new(experiment, records, history);
        let flows = measure_flows(&experiment.scenario, records, history, &run.paths);
        let groups = run.group_by_saturation(&flows);
        let saturated_flows =
            Vec::from_iter(groups.range(1..).flat_map(|(_, flows)| flows).copied());
        let mut tunnel = DelayLineRecords::default();
        for machine in &run.machines {
            tunnel.add_records(machine.tunnel.frames.clone());
        }
        let packet_count = tunnel.lateness.counts.values().sum::<u64>() + tunnel.drop_count;
        let summarize_machines = |get_value: &dyn Fn(&MachineRecords) -> f64| {
            run.machines.iter().copied().map(get_value).collect()
        };
        Self {
            relay_ready_seconds: run.summarize_ready_times(NodeKind::Relay),
            client_ready_seconds: run.summarize_ready_times(NodeKind::Client),
            mean_cpu_percent: summarize_machines(&|machine| {
                compute_mean(run.select_percents(&machine.cpu_loads))
            }),
            busiest_second_cpu_percent: summarize_machines(&|machine| {
                Distribution::from_iter(run.select_percents(&machine.cpu_loads)).max
            }),
            mean_steal_percent: summarize_machines(&|machine| {
                compute_mean(run.select_percents(&machine.steal_shares))
            }),
            used_memory_gib: summarize_machines(&|machine| {
                machine.used_memory_bytes as f64 / f64::from(1 << 30)
            }),
            cpu_count: records
                .machines
                .iter()
                .map(|machine| machine.cpu_count)
                .sum(),
            tunnel_lateness_p99_ms: tunnel.lateness.compute_p99_ms().unwrap_or_default(),
            tunnel_loss_percent: 100.0 * tunnel.drop_count as f64 / packet_count.max(1) as f64,
            tunnel_packets_per_second: packet_count as f64
                / (run.loaded.end - run.loaded.start).as_secs_f64(),
            earlier_lateness_p99_ms: summarize_machines(&|machine| {
                let lateness = &machine.tunnel.earlier_frames.lateness;
                lateness.compute_p99_ms().unwrap_or_default()
            }),
            earlier_drop_count: summarize_machines(&|MachineRecords { tunnel, .. }| {
                (tunnel.cold_start_drop_count + tunnel.earlier_frames.drop_count) as f64
            }),
            uplink_use_percent: summarize_by_label(&run.nodes, &run.uplink_use),
            all_exchanges: summarize_all_exchanges(&experiment.scenario, records),
            all_flows: ExcessLatency::new(&Vec::from_iter(&flows), run.loaded.end),
            saturation: ExcessLatency::new(&saturated_flows, run.loaded.end),
            opening: ExcessLatency::new(&saturated_flows, run.loaded.start + OPENING_DURATION),
            by_saturated_relay_count: groups
                .iter()
                .map(|(&count, flows)| (count, ExcessLatency::new(flows, run.loaded.end)))
                .collect(),
            outliers: Outliers::new(&run, &flows),
            punctual: (records.machines.len() > 1).then(|| PunctualPaths::new(&run, &flows)),
            time_use: TimeUse::new(&run, &flows),
            outages: records.outages.clone(),
        }
    }
}

fn summarize_all_exchanges(scenario: &Scenario, records: &Records) -> Distribution {
    let timeline = Timeline::new(&scenario.phases);
    let workloads = scenario.workloads.iter();
    workloads
        .filter(|workload| workload.kind == WorkloadKind::Interactive)
        .flat_map(|workload| {
            let records = &records.workloads[&workload.name];
            IdleMedians::new(records, &timeline, get_completion_ms, true)
                .list_loaded_excess(records, &timeline)
        })
        .collect()
}

fn summarize_by_label(
    nodes: &[Node],
    values: &HashMap<String, f64>,
) -> BTreeMap<String, Distribution> {
    let mut groups = BTreeMap::<_, Vec<f64>>::new();
    for node in nodes {
        if let Some(&value) = values.get(node.name.as_str()) {
            for label in &node.group.labels {
                groups.entry(label).or_default().push(value);
            }
        }
    }
    groups
        .into_iter()
        .map(|(label, values)| (label.clone(), Distribution::from_iter(values)))
        .collect()
}
