//! Where the time of a large run went: the machines' CPUs, and the causes of the slowest exchanges.

use std::collections::{BTreeMap, HashSet};

use serde::Serialize;

use super::OPENING_DURATION;
use super::flows::FlowLatency;
use super::view::RunView;
use crate::records::{CpuTimes, MachineRecords};
use crate::scenario::NodeKind;
use crate::statistics::Distribution;

/// The `network.time_use` object of `report.json`.
#[derive(Debug, Serialize)]
pub struct TimeUse {
    /// Over machines: until all of its daemons were ready, and knew every relay.
    pub machine_start_seconds: Distribution,
    /// The start of the fastest 90% of the machines, and of the others.
    pub start_percent: BTreeMap<&'static str, f64>,
    pub slow_start_percent: BTreeMap<&'static str, f64>,
    pub loaded_percent: BTreeMap<&'static str, f64>,
    /// The daemons' own CPU time under load. It includes the emulated network's part of their system calls.
    pub relay_cores: f64,
    pub client_cores: f64,
    /// What the relays' uplinks carried under load, with headers.
    pub relay_mbit_per_second: f64,
    /// The share of the loaded exchanges with each property. Those of `network.all_flows` count.
    pub all_exchanges_percent: BTreeMap<&'static str, f64>,
    /// The same for the 1% with the most excess latency.
    pub slowest_exchanges_percent: BTreeMap<&'static str, f64>,
}

/// An exchange's excess latency in milliseconds, and whether it has each property.
type ExchangeProperties = (f64, [(&'static str, bool); 5]);

impl TimeUse {
    pub(super) fn new(run: &RunView, flows: &[FlowLatency]) -> Self {
        let mut starts = Vec::from_iter(run.machines.iter().map(|machine| machine.start_times));
        starts.sort_by(|a, b| a.elapsed.total_cmp(&b.elapsed));
        let (fast_starts, slow_starts) = starts.split_at((9 * starts.len()).div_ceil(10));
        let loads = Vec::from_iter(run.machines.iter().map(|machine| machine.loaded_times));
        let loaded_seconds = (run.loaded.end - run.loaded.start).as_secs_f64();
        let list_processes = |kind| {
            let nodes = run.nodes.iter().filter(move |node| node.group.kind == kind);
            nodes.filter_map(|node| run.records.processes.get(&node.name))
        };
        let [relay_cores, client_cores] = [NodeKind::Relay, NodeKind::Client].map(|kind| {
            let seconds = list_processes(kind).map(|process| process.cpu_time.as_secs_f64());
            seconds.sum::<f64>() / loaded_seconds
        });
        let relay_bytes =
            list_processes(NodeKind::Relay).filter_map(|process| process.uplink_bytes);
        let mut exchanges = list_exchanges(run, flows);
        exchanges.sort_by(|a, b| b.0.total_cmp(&a.0));
        Self {
            machine_start_seconds: starts.iter().map(|times| times.elapsed).collect(),
            start_percent: summarize_times(fast_starts),
            slow_start_percent: summarize_times(slow_starts),
            loaded_percent: summarize_times(&loads),
            relay_cores,
            client_cores,
            relay_mbit_per_second: crate::statistics::to_megabits(
                relay_bytes.sum::<u64>() as f64 / loaded_seconds,
            ),
            all_exchanges_percent: summarize_properties(&exchanges),
            slowest_exchanges_percent: summarize_properties(&exchanges[..exchanges.len() / 100]),
        }
    }
}

fn summarize_times(periods: &[CpuTimes]) -> BTreeMap<&'static str, f64> {
    let elapsed: f64 = periods.iter().map(|times| times.elapsed).sum();
    let mut percents = BTreeMap::new();
    for times in periods {
        for (name, seconds) in [
            ("user", times.user),
            ("kernel", times.kernel),
            ("disk", times.disk),
            ("steal", times.steal),
            ("idle", times.idle),
        ] {
            *percents.entry(name).or_default() += 100.0 * seconds / elapsed;
        }
    }
    percents
}

fn list_exchanges(run: &RunView, flows: &[FlowLatency]) -> Vec<ExchangeProperties> {
    let get_lateness = |machine: &&MachineRecords| {
        (machine.tunnel.frames.lateness.compute_p99_ms()).unwrap_or_default()
    };
    let mut machines = run.machines.clone();
    machines.sort_by(|a, b| get_lateness(b).total_cmp(&get_lateness(a)));
    machines.truncate(machines.len() / 10);
    let mut late_nodes = HashSet::new();
    for node in &run.nodes {
        let index = run.placement.get_machine_index(node.index);
        if machines.iter().any(|machine| machine.index == index) {
            late_nodes.insert(node.name.as_str());
        }
    }
    let mut exchanges = Vec::new();
    for flow in flows {
        let Some((exit, earlier_nodes)) = flow.path.split_last() else {
            continue;
        };
        let has_late_machine = flow.path.iter().any(|node| late_nodes.contains(node));
        let has_saturated_exit = run.is_saturated(exit);
        let has_other_saturated_relay = earlier_nodes.iter().any(|node| run.is_saturated(node));
        exchanges.extend(flow.loaded_samples.iter().map(|sample| {
            let is_early = sample.time < run.loaded.start + OPENING_DURATION;
            let has_no_cause =
                !(has_late_machine || has_saturated_exit || has_other_saturated_relay);
            let properties = [
                ("saturated_exit", has_saturated_exit),
                ("saturated_guard_or_middle", has_other_saturated_relay),
                ("latest_tenth_of_machines", has_late_machine),
                ("none_of_those", has_no_cause),
                ("opening", is_early),
            ];
            (sample.excess_ms, properties)
        }));
    }
    exchanges
}

fn summarize_properties(exchanges: &[ExchangeProperties]) -> BTreeMap<&'static str, f64> {
    let mut percents = BTreeMap::new();
    for &(name, is_present) in exchanges.iter().flat_map(|(_, properties)| properties) {
        *percents.entry(name).or_default() +=
            100.0 * f64::from(is_present) / exchanges.len() as f64;
    }
    percents
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machines_count_by_the_length_of_their_periods() {
        let busy = CpuTimes {
            elapsed: 3.0,
            user: 1.0,
            kernel: 2.0,
            ..Default::default()
        };
        let idle = CpuTimes {
            elapsed: 1.0,
            idle: 1.0,
            ..Default::default()
        };
        let percents = summarize_times(&[busy, idle]);
        assert_eq!(
            ["user", "kernel", "idle"].map(|name| percents[name]),
            [25.0, 50.0, 25.0]
        );
    }
}
