//! The records of a large network, indexed for its report.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use super::flows::FlowLatency;
use crate::experiment::{Experiment, Placement};
use crate::history::{FlowPaths, HistoryReport};
use crate::records::{MachineRecords, Records};
use crate::scenario::{Node, NodeKind, Workload};
use crate::statistics::Distribution;
use crate::timeline::Timeline;

/// A relay is saturated if it has used this share of its uplink over the whole loaded phase.
const MIN_SATURATED_PERCENT: f64 = 80.0;

/// What the parts of the report are computed from.
pub struct RunView<'a> {
    pub records: &'a Records,
    pub history: Option<&'a HistoryReport>,
    pub paths: FlowPaths<'a>,
    pub nodes: Vec<Node>,
    pub workloads: &'a [Workload],
    pub placement: Placement,
    pub loaded: Range<Duration>,
    /// The machines without an outage.
    pub machines: Vec<&'a MachineRecords>,
    /// In percent, for each shaped relay that ran throughout the loaded phase.
    pub uplink_use: HashMap<String, f64>,
}

impl<'a> RunView<'a> {
    pub fn new(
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

    pub fn summarize_ready_times(&self, kind: NodeKind) -> Distribution {
        let nodes = self.nodes.iter().filter(|node| node.group.kind == kind);
        nodes
            .filter_map(|node| self.records.ready_times.get(&node.name))
            .map(Duration::as_secs_f64)
            .collect()
    }

    /// Converts the loaded phase's part of `shares`, which has one element for each second.
    pub fn select_percents(&self, shares: &[f32]) -> Vec<f64> {
        let shares = shares.iter().skip(self.loaded.start.as_secs() as usize);
        shares.map(|&share| 100.0 * f64::from(share)).collect()
    }

    pub fn is_saturated(&self, node: &str) -> bool {
        (self.uplink_use.get(node)).is_some_and(|&percent| percent >= MIN_SATURATED_PERCENT)
    }

    /// Groups `flows` by the number of saturated relays on their path.
    pub fn group_by_saturation<'b>(
        &self,
        flows: &'b [FlowLatency],
    ) -> BTreeMap<usize, Vec<&'b FlowLatency<'b>>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for flow in flows {
            let saturated = flow.path.iter().filter(|node| self.is_saturated(node));
            groups.entry(saturated.count()).or_default().push(flow);
        }
        groups
    }
}

pub fn compute_mean(samples: Vec<f64>) -> f64 {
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
