//! Locates the tail of a large run: its worst samples, and the relays and machines behind them.

use std::cmp::Reverse;
use std::collections::HashMap;

use finchway_metrics::Metrics;
use serde::Serialize;

use super::flows::FlowLatency;
use super::view::{RunView, compute_mean};
use crate::history::FlowName;
use crate::records::MachineRecords;
use crate::report::check::MAX_ADDED_LATENCY_MS;
use crate::report::latency::get_undisrupted_records;
use crate::scenario::{Node, NodeKind};
use crate::statistics::{to_megabits, to_milliseconds};
use crate::table::{Table, format_number};

const MAX_ROW_COUNT: usize = 8;

/// A duration in milliseconds, a flow and a time.
type FlowSample<'a> = (f64, FlowName<'a>, std::time::Duration);

/// The `network.outliers` object of `report.json`. Each list starts with its worst element.
#[derive(Debug, Serialize)]
pub struct Outliers {
    /// Loaded exchanges by excess latency, at most one for each flow.
    pub exchanges: Vec<WorstSample>,
    /// Periods without progress of a bulk flow that no fault explains.
    pub gaps: Vec<WorstSample>,
    pub relays: Vec<RelayOutlier>,
    pub machines: Vec<MachineOutlier>,
}

#[derive(Debug, Serialize)]
pub struct WorstSample {
    pub flow: String,
    pub time_seconds: f64,
    pub duration_ms: f64,
    /// From the client to the server, and the machine of each node.
    pub path: Vec<String>,
    pub machine_indices: Vec<usize>,
}

#[derive(Debug, Serialize)]
pub struct RelayOutlier {
    pub name: String,
    pub machine_index: usize,
    /// The loaded exchanges that crossed the relay, and those whose excess passed the bound of P3.
    pub exchange_count: usize,
    pub slow_exchange_count: usize,
    pub uplink_use_percent: f64,
    /// At the end of the loaded phase.
    pub estimate_mbit_per_second: f64,
    /// Waits of a circuit for a write, of 500 ms or more.
    pub write_wait_count: usize,
}

#[derive(Debug, Serialize)]
pub struct MachineOutlier {
    pub machine_index: usize,
    pub tunnel_lateness_p99_ms: f64,
    pub mean_cpu_percent: f64,
    pub mean_steal_percent: f64,
}

impl Outliers {
    pub(super) fn new<'a>(run: &RunView<'a>, flows: &[FlowLatency<'a>]) -> Self {
        let machines = run.machines.iter();
        let machines = machines.map(|machine| MachineOutlier::new(run, machine));
        Self {
            exchanges: locate_slowest_exchanges(run, flows),
            gaps: locate_samples(run, list_gaps(run)),
            relays: find_worst_relays(run, flows),
            machines: select_worst(machines, |machine| machine.tunnel_lateness_p99_ms),
        }
    }

    pub fn list_tables(&self) -> [Table; 4] {
        let relay_header = [
            "Relay",
            "Machine",
            "Slow exchanges",
            "Use, %",
            "Estimate, Mbit/s",
            "Write waits",
        ];
        let machine_header = ["Machine", "Tunnel lateness p99, ms", "CPU, %", "Steal, %"];
        [
            tabulate_samples("Slowest exchange", &self.exchanges),
            tabulate_samples("Longest gap", &self.gaps),
            Table::new(relay_header, self.relays.iter().map(format_relay)),
            Table::new(machine_header, self.machines.iter().map(format_machine)),
        ]
    }
}

impl RelayOutlier {
    fn new(run: &RunView, node: &Node, [exchange_count, slow_exchange_count]: [usize; 2]) -> Self {
        let process = run.records.processes.get(&node.name);
        let metrics = Metrics(process.cloned().unwrap_or_default().metrics);
        let history = run.records.histories.get(&node.name);
        let channels = history.iter().flat_map(|history| &history.channels);
        Self {
            name: node.name.clone(),
            machine_index: run.placement.get_machine_index(node.index),
            exchange_count,
            slow_exchange_count,
            uplink_use_percent: *run.uplink_use.get(&node.name).unwrap_or(&f64::NAN),
            estimate_mbit_per_second: to_megabits(
                metrics.sum_samples("finchway_uplink_estimate_bytes_per_second"),
            ),
            write_wait_count: channels.map(|channel| channel.waits.len()).sum(),
        }
    }
}

impl MachineOutlier {
    fn new(run: &RunView, machine: &MachineRecords) -> Self {
        let lateness = &machine.tunnel.frames.lateness;
        Self {
            machine_index: machine.index,
            tunnel_lateness_p99_ms: lateness.compute_p99_ms().unwrap_or_default(),
            mean_cpu_percent: compute_mean(run.select_percents(&machine.cpu_loads)),
            mean_steal_percent: compute_mean(run.select_percents(&machine.steal_shares)),
        }
    }
}

fn find_worst_relays(run: &RunView, flows: &[FlowLatency]) -> Vec<RelayOutlier> {
    let mut counts = HashMap::<_, [usize; 2]>::new();
    for flow in flows {
        let samples = flow.loaded_samples.iter();
        let slow_samples = samples.filter(|sample| sample.excess_ms > MAX_ADDED_LATENCY_MS);
        for node in &flow.path {
            let [exchange_count, slow_count] = counts.entry(*node).or_default();
            *exchange_count += flow.loaded_samples.len();
            *slow_count += slow_samples.clone().count();
        }
    }
    let nodes = run.nodes.iter();
    let mut relays: Vec<_> = nodes
        .filter(|node| node.group.kind == NodeKind::Relay)
        .filter_map(|node| Some((node, *counts.get(node.name.as_str())?)))
        .filter(|(_, [_, slow_count])| *slow_count > 0)
        .collect();
    relays.sort_by_key(|&(_, [_, slow_count])| Reverse(slow_count));
    let worst_relays = relays.into_iter().take(MAX_ROW_COUNT);
    Vec::from_iter(worst_relays.map(|(node, counts)| RelayOutlier::new(run, node, counts)))
}

pub(super) fn locate_slowest_exchanges<'a>(
    run: &RunView<'a>,
    flows: &[FlowLatency<'a>],
) -> Vec<WorstSample> {
    let exchanges = flows.iter().filter_map(|flow| {
        let samples = flow.loaded_samples.iter();
        let worst = samples.max_by(|a, b| a.excess_ms.total_cmp(&b.excess_ms))?;
        Some((worst.excess_ms, flow.name, worst.time))
    });
    locate_samples(run, exchanges)
}

pub(super) fn list_gaps<'a>(run: &RunView<'a>) -> impl Iterator<Item = FlowSample<'a>> {
    run.records.workloads.keys().flat_map(|name| {
        let gaps = &get_undisrupted_records(run.records, run.history, name).gaps;
        gaps.iter().map(|gap| {
            let duration_ms = to_milliseconds(gap.period.end - gap.period.start);
            let flow = (name.as_str(), gap.flow_index);
            (duration_ms, flow, gap.period.start)
        })
    })
}

pub(super) fn locate_samples<'a>(
    run: &RunView<'a>,
    samples: impl Iterator<Item = FlowSample<'a>>,
) -> Vec<WorstSample> {
    let samples = select_worst(samples, |sample| sample.0).into_iter();
    Vec::from_iter(samples.map(|(duration_ms, flow, time)| {
        let (path, _) = run.paths.find_path(flow, time).unwrap_or_default();
        let find_node = |name| run.nodes.iter().find(|node| node.name == name);
        let nodes = path
            .into_iter()
            .filter_map(find_node)
            .chain(find_server(run, flow));
        let (path, machine_indices) = nodes
            .map(|node| {
                (
                    node.name.clone(),
                    run.placement.get_machine_index(node.index),
                )
            })
            .unzip();
        WorstSample {
            flow: format!("{} {}", flow.0, flow.1),
            time_seconds: time.as_secs_f64(),
            duration_ms,
            path,
            machine_indices,
        }
    }))
}

pub(super) fn find_server<'a>(run: &'a RunView, (name, flow_index): FlowName) -> Option<&'a Node> {
    let workload = run
        .workloads
        .iter()
        .find(|workload| workload.name == name)?;
    let servers = Vec::from_iter(run.nodes.iter().filter(|node| node.matches(&workload.to)));
    Some(servers[flow_index % servers.len()])
}

fn select_worst<T>(items: impl Iterator<Item = T>, get_value: impl Fn(&T) -> f64) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort_by(|a, b| get_value(b).total_cmp(&get_value(a)));
    items.truncate(MAX_ROW_COUNT);
    items
}

pub(super) fn tabulate_samples(title: &str, samples: &[WorstSample]) -> Table {
    let rows = samples.iter().map(|sample| {
        [
            format!("{}: {}", sample.flow, sample.path.join(" ")),
            format!("{:?}", sample.machine_indices),
            format_number(sample.time_seconds),
            format_number(sample.duration_ms),
        ]
    });
    Table::new([title, "Machines", "At, s", "ms"], rows)
}

fn format_relay(relay: &RelayOutlier) -> [String; 6] {
    [
        relay.name.clone(),
        relay.machine_index.to_string(),
        format!("{} of {}", relay.slow_exchange_count, relay.exchange_count),
        format_number(relay.uplink_use_percent),
        format_number(relay.estimate_mbit_per_second),
        relay.write_wait_count.to_string(),
    ]
}

fn format_machine(machine: &MachineOutlier) -> [String; 4] {
    [
        machine.machine_index.to_string(),
        format_number(machine.tunnel_lateness_p99_ms),
        format_number(machine.mean_cpu_percent),
        format_number(machine.mean_steal_percent),
    ]
}
