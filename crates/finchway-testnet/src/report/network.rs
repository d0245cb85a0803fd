//! Results of a large network: the cold start, the machines' load, and latency by saturation.

mod flows;
mod outliers;

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::experiment::Experiment;
use crate::experiment::Placement;
use crate::history::{FlowPaths, HistoryReport};
use crate::records::{DelayLineRecords, MachineOutage, MachineRecords, Records};
use crate::scenario::{Node, NodeKind, Workload};
use crate::statistics::Distribution;
use crate::timeline::Timeline;
use flows::{ExcessLatency, FlowLatency, measure_flows};
use outliers::Outliers;

/// A relay is saturated if it has used this share of its uplink over the whole loaded phase.
const MIN_SATURATED_PERCENT: f64 = 80.0;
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
    /// Every interactive flow that has an idle latency.
    pub all_flows: ExcessLatency,
    /// Interactive flows that cross at least one saturated relay.
    pub saturation: ExcessLatency,
    /// The same flows in the first 15 s of the loaded phase.
    pub opening: ExcessLatency,
    pub by_saturated_relay_count: BTreeMap<usize, ExcessLatency>,
    pub outliers: Outliers,
    /// Empty without `external_machine_faults`.
    pub outages: Vec<MachineOutage>,
}

/// What the parts of the report are computed from.
struct RunView<'a> {
    records: &'a Records,
    history: Option<&'a HistoryReport>,
    paths: FlowPaths<'a>,
    nodes: Vec<Node>,
    workloads: &'a [Workload],
    placement: Placement,
    loaded: Range<Duration>,
    /// The machines without an outage.
    machines: Vec<&'a MachineRecords>,
    /// In percent, for each shaped relay that ran throughout the loaded phase.
    uplink_use: HashMap<String, f64>,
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
            all_flows: ExcessLatency::new(&Vec::from_iter(&flows), run.loaded.end),
            saturation: ExcessLatency::new(&saturated_flows, run.loaded.end),
            opening: ExcessLatency::new(&saturated_flows, run.loaded.start + OPENING_DURATION),
            by_saturated_relay_count: groups
                .iter()
                .map(|(&count, flows)| (count, ExcessLatency::new(flows, run.loaded.end)))
                .collect(),
            outliers: Outliers::new(&run, &flows),
            outages: records.outages.clone(),
        }
    }
}

impl<'a> RunView<'a> {
    fn new(
        experiment: &'a Experiment,
        records: &'a Records,
        history: Option<&'a HistoryReport>,
    ) -> Self {
        let nodes = experiment.scenario.list_nodes();
        let loaded = Timeline::new(&experiment.scenario.phases).loaded;
        let mut machines = Vec::from_iter(&records.machines);
        for outage in &records.outages {
            machines.retain(|machine| machine.index != outage.machine_index);
        }
        Self {
            records,
            history,
            paths: FlowPaths::new(records),
            placement: experiment.get_placement(),
            uplink_use: measure_uplink_use(
                &nodes,
                records,
                (loaded.end - loaded.start).as_secs_f64(),
            ),
            nodes,
            workloads: &experiment.scenario.workloads,
            loaded,
            machines,
        }
    }

    fn summarize_ready_times(&self, kind: NodeKind) -> Distribution {
        let nodes = self.nodes.iter().filter(|node| node.group.kind == kind);
        nodes
            .filter_map(|node| self.records.ready_times.get(&node.name))
            .map(Duration::as_secs_f64)
            .collect()
    }

    /// Converts the loaded phase's part of `shares`, which has one element for each second.
    fn select_percents(&self, shares: &[f32]) -> Vec<f64> {
        let shares = shares.iter().skip(self.loaded.start.as_secs() as usize);
        shares.map(|&share| 100.0 * f64::from(share)).collect()
    }

    /// Groups `flows` by the number of saturated relays on their path.
    fn group_by_saturation<'b>(
        &self,
        flows: &'b [FlowLatency],
    ) -> BTreeMap<usize, Vec<&'b FlowLatency<'b>>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for flow in flows {
            let percents = flow
                .path
                .iter()
                .filter_map(|&node| self.uplink_use.get(node));
            let saturated = percents.filter(|&&percent| percent >= MIN_SATURATED_PERCENT);
            groups.entry(saturated.count()).or_default().push(flow);
        }
        groups
    }
}

fn compute_mean(samples: Vec<f64>) -> f64 {
    samples.iter().sum::<f64>() / samples.len() as f64
}

fn measure_uplink_use(
    nodes: &[Node],
    records: &Records,
    loaded_seconds: f64,
) -> HashMap<String, f64> {
    let relays = nodes
        .iter()
        .filter(|node| node.group.kind == NodeKind::Relay);
    let entries = relays.filter_map(|node| {
        let capacity_bytes = node.group.uplink?.as_bytes_per_second() as f64 * loaded_seconds;
        let sent_bytes = records.processes.get(&node.name)?.uplink_bytes?;
        Some((
            node.name.clone(),
            100.0 * sent_bytes as f64 / capacity_bytes,
        ))
    });
    entries.collect()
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
