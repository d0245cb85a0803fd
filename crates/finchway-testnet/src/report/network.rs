//! Results of a large network: the cold start, the machines' load, and latency by saturation.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::latency::{get_completion_ms, select_exchanges};
use super::statistics::Distribution;
use super::table::{Table, format_distribution, format_number};
use super::{Check, Report};
use crate::history::{HistoryReport, trace_flows};
use crate::records::{MachineRecords, Records};
use crate::scenario::{Node, NodeKind, Scenario, WorkloadKind};
use crate::timeline::Timeline;

/// A relay is saturated if it has used this share of its uplink over the whole loaded phase.
const MIN_SATURATED_PERCENT: f64 = 85.0;

/// Later idle exchanges would still be in flight when the load starts, and inflate the idle p99.
const IDLE_END_MARGIN: Duration = Duration::from_secs(1);

/// The `network` object of `report.json`.
#[derive(Debug, Serialize)]
pub struct NetworkReport {
    /// Over processes, from the start of the first daemon.
    pub relay_ready_seconds: Distribution,
    pub client_ready_seconds: Distribution,
    /// Over machines, during the loaded phase.
    pub mean_cpu_percent: Distribution,
    pub busiest_second_cpu_percent: Distribution,
    pub used_memory_gib: Distribution,
    pub cpu_count: usize,
    /// What the real network between the machines added.
    pub tunnel_lateness_p99_ms: f64,
    pub tunnel_loss_percent: f64,
    pub tunnel_packets_per_second: f64,
    /// Over the relays that have each label.
    pub uplink_use_percent: BTreeMap<String, Distribution>,
    /// Interactive flows that cross at least one saturated relay.
    pub saturation: ExcessLatency,
    pub by_saturated_relay_count: BTreeMap<usize, ExcessLatency>,
}

/// Latency beyond each flow's own idle median. The percentiles of plain latency would only
/// describe the longest paths, and hide a queue on the short ones.
#[derive(Debug, Serialize)]
pub struct ExcessLatency {
    pub flow_count: usize,
    pub idle_ms: Distribution,
    pub loaded_ms: Distribution,
    pub added_p99_ms: f64,
}

/// The latencies of one flow in the idle and in the loaded phase.
type FlowSamples = [Vec<f64>; 2];

impl NetworkReport {
    pub fn new(scenario: &Scenario, records: &Records, history: Option<&HistoryReport>) -> Self {
        let (nodes, loaded) = (
            scenario.list_nodes(),
            Timeline::new(&scenario.phases).loaded,
        );
        let loaded_seconds = (loaded.end - loaded.start).as_secs_f64();
        let summarize_ready_times = |kind| {
            let nodes = nodes.iter().filter(|node| node.group.kind == kind);
            nodes
                .filter_map(|node| records.ready_times.get(&node.name))
                .map(Duration::as_secs_f64)
                .collect()
        };
        let uplink_use = measure_uplink_use(&nodes, records, loaded_seconds);
        let flows = group_flows_by_saturation(scenario, records, history, &uplink_use);
        let machines = records.machines.iter();
        let cpu_percents = machines
            .clone()
            .map(|machine| select_cpu_percents(machine, &loaded));
        let tunnel = &records.tunnel;
        let packet_count = tunnel.lateness.counts.values().sum::<u64>() + tunnel.drop_count;
        Self {
            relay_ready_seconds: summarize_ready_times(NodeKind::Relay),
            client_ready_seconds: summarize_ready_times(NodeKind::Client),
            mean_cpu_percent: cpu_percents
                .clone()
                .map(|samples| samples.iter().sum::<f64>() / samples.len() as f64)
                .collect(),
            busiest_second_cpu_percent: cpu_percents
                .map(|samples| Distribution::from_iter(samples).max)
                .collect(),
            used_memory_gib: machines
                .clone()
                .map(|machine| machine.used_memory_bytes as f64 / f64::from(1 << 30))
                .collect(),
            cpu_count: machines.map(|machine| machine.cpu_count).sum(),
            tunnel_lateness_p99_ms: tunnel.lateness.compute_p99_ms().unwrap_or_default(),
            tunnel_loss_percent: 100.0 * tunnel.drop_count as f64 / packet_count.max(1) as f64,
            tunnel_packets_per_second: packet_count as f64 / loaded_seconds,
            uplink_use_percent: summarize_by_label(&nodes, &uplink_use),
            saturation: ExcessLatency::new(flows.range(1..).flat_map(|(_, flows)| flows)),
            by_saturated_relay_count: flows
                .iter()
                .map(|(&count, flows)| (count, ExcessLatency::new(flows.iter())))
                .collect(),
        }
    }
}

impl ExcessLatency {
    fn new<'a>(flows: impl Iterator<Item = &'a FlowSamples> + Clone) -> Self {
        let [idle_ms, loaded_ms]: [Distribution; 2] = [0, 1].map(|phase_index| {
            let excesses = flows.clone().flat_map(|samples| {
                let idle_median = Distribution::from_iter(samples[0].iter().copied()).p50;
                samples[phase_index]
                    .iter()
                    .map(move |latency| latency - idle_median.min(f64::MAX))
            });
            excesses.collect()
        });
        Self {
            flow_count: flows.count(),
            idle_ms,
            loaded_ms,
            added_p99_ms: loaded_ms.p99 - idle_ms.p99,
        }
    }
}

pub(super) fn check_shares(report: &Report, records: &Records) -> Option<Check> {
    let missing_count = report
        .experiment
        .machine_count?
        .saturating_sub(records.machines.len());
    let violation = (missing_count > 0).then(|| format!("{missing_count} files are missing"));
    Some(Check::from_violations(
        "the records of every machine are merged",
        violation,
    ))
}

pub(super) fn tabulate_network(report: &Report) -> Table {
    let mut rows = Vec::new();
    if let Some(network) = &report.network {
        rows.extend(
            [
                ("Relay ready, s", network.relay_ready_seconds),
                ("Client process ready, s", network.client_ready_seconds),
                ("Machine CPU, mean, %", network.mean_cpu_percent),
                (
                    "Machine CPU, busiest second, %",
                    network.busiest_second_cpu_percent,
                ),
                ("Machine memory, GiB", network.used_memory_gib),
            ]
            .map(|(name, values)| (name.to_owned(), values)),
        );
        let labels = network.uplink_use_percent.iter();
        rows.extend(labels.map(|(label, &values)| (format!("Uplink use of {label}, %"), values)));
    }
    let rows = rows.into_iter().map(|(name, values)| {
        let [p50, p90, max] = [values.p50, values.p90, values.max].map(format_number);
        [name, values.sample_count.to_string(), p50, p90, max]
    });
    Table::new(["Network", "Count", "p50", "p90", "Max"], rows)
}

pub(super) fn tabulate_saturation(report: &Report) -> Table {
    let groups = report
        .network
        .iter()
        .flat_map(|network| &network.by_saturated_relay_count);
    let rows = groups.map(|(relay_count, latency)| {
        [
            format!("{relay_count} of 3 relays saturated"),
            latency.flow_count.to_string(),
            format_distribution(&latency.idle_ms),
            format_distribution(&latency.loaded_ms),
            format_number(latency.added_p99_ms),
        ]
    });
    Table::new(
        [
            "Over the flow's idle median, p50 / p99 ms",
            "Flows",
            "Idle",
            "Loaded",
            "Added p99",
        ],
        rows,
    )
}

fn select_cpu_percents(machine: &MachineRecords, period: &Range<Duration>) -> Vec<f64> {
    let loads = machine
        .cpu_loads
        .iter()
        .skip(period.start.as_secs() as usize);
    loads.map(|&load| 100.0 * f64::from(load)).collect()
}

/// Returns the use in percent of each shaped relay that ran throughout the loaded phase.
fn measure_uplink_use<'a>(
    nodes: &'a [Node],
    records: &Records,
    loaded_seconds: f64,
) -> HashMap<&'a str, f64> {
    let relays = nodes
        .iter()
        .filter(|node| node.group.kind == NodeKind::Relay);
    let entries = relays.filter_map(|node| {
        let capacity_bytes = node.group.uplink?.as_bytes_per_second() as f64 * loaded_seconds;
        let sent_bytes = records.processes.get(&node.name)?.uplink_bytes?;
        Some((
            node.name.as_str(),
            100.0 * sent_bytes as f64 / capacity_bytes,
        ))
    });
    entries.collect()
}

fn summarize_by_label(
    nodes: &[Node],
    values: &HashMap<&str, f64>,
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

/// Groups the interactive flows by the number of saturated relays on their path. A flow counts
/// until it moves to another path, where its idle median no longer applies.
fn group_flows_by_saturation(
    scenario: &Scenario,
    records: &Records,
    history: Option<&HistoryReport>,
    uplink_use: &HashMap<&str, f64>,
) -> BTreeMap<usize, Vec<FlowSamples>> {
    let timeline = Timeline::new(&scenario.phases);
    let paths = trace_flows(records, timeline.idle.start);
    let idle = timeline.idle.start..timeline.idle.end.saturating_sub(IDLE_END_MARGIN);
    let mut flows = HashMap::<_, FlowSamples>::new();
    for workload in scenario
        .workloads
        .iter()
        .filter(|workload| workload.kind == WorkloadKind::Interactive)
    {
        let workload_records = super::get_undisrupted_records(records, history, &workload.name);
        for (phase_index, period) in [&idle, &timeline.loaded].into_iter().enumerate() {
            for exchange in select_exchanges(workload_records, period) {
                let flow = (workload.name.as_str(), exchange.flow_index);
                if paths
                    .get(&flow)
                    .is_some_and(|(_, end_time)| exchange.scheduled_time < *end_time)
                {
                    flows.entry(flow).or_default()[phase_index].push(get_completion_ms(exchange));
                }
            }
        }
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (flow, samples) in flows.into_iter().filter(|(_, [idle, _])| !idle.is_empty()) {
        let percents = paths[&flow]
            .0
            .iter()
            .filter_map(|node| uplink_use.get(node));
        let saturated_count = percents
            .filter(|&&percent| percent >= MIN_SATURATED_PERCENT)
            .count();
        groups.entry(saturated_count).or_default().push(samples);
    }
    groups
}
