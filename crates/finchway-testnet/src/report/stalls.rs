//! How much the system adds to the lateness of stalled hosts.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::latency::{IdleMedians, get_completion_ms, select_exchanges};
use crate::experiment::Experiment;
use crate::fault::{StallSchedule, merge_periods};
use crate::history::{FlowName, FlowPaths, WorstCase};
use crate::records::{NEVER, Records};
use crate::scenario::Node;
use crate::statistics::{Distribution, to_milliseconds};
use crate::timeline::Timeline;

/// A wait may last this multiple of the lateness on its path.
const TOLERATED_FACTOR: f64 = 2.0;

/// The `stalls` object of `report.json`.
#[derive(Debug, Serialize)]
pub struct StallReport {
    /// The exchanges of lasting streams, less their flow's idle median.
    pub exchanges: Amplification,
    /// The gaps of transfers.
    pub gaps: Amplification,
    /// By node name: the start and end of each stall, in seconds from the start of the run.
    pub periods: BTreeMap<String, Vec<[f64; 2]>>,
}

/// The waits of the loaded phase.
#[derive(Debug, Serialize)]
pub struct Amplification {
    /// Each wait less twice the lateness on its path, or 0.
    pub excess_ms: Distribution,
    pub worst: WorstCase,
}

struct Wait<'a> {
    flow: FlowName<'a>,
    server: &'a Node,
    period: Range<Duration>,
    duration_ms: f64,
}

impl StallReport {
    pub fn new(experiment: &Experiment, records: &Records) -> Option<Self> {
        let scenario = &experiment.scenario;
        if scenario.host_stalls.is_empty() || records.histories.is_empty() {
            return None;
        }
        let (nodes, timeline) = (scenario.list_nodes(), Timeline::new(&scenario.phases));
        let (mut exchanges, mut gaps) = (Vec::new(), Vec::new());
        for workload in scenario.workloads.iter() {
            if workload.direct || !workload.kind.has_lasting_streams() && !workload.kind.is_bulk() {
                continue;
            }
            let servers = Vec::from_iter(nodes.iter().filter(|node| node.matches(&workload.to)));
            let create_wait = |flow_index: usize, period, duration_ms| Wait {
                flow: (&workload.name, flow_index),
                server: servers[flow_index % servers.len()],
                period,
                duration_ms,
            };
            let records = &records.workloads[&workload.name];
            let medians = IdleMedians::new(records, &timeline, get_completion_ms, true);
            exchanges.extend(select_exchanges(records, &timeline.loaded).map(|exchange| {
                let period = exchange
                    .timing
                    .map_or(exchange.scheduled_time..NEVER, |timing| {
                        timing.start_time..timing.end_time
                    });
                create_wait(
                    exchange.flow_index,
                    period,
                    medians.compute_excess(exchange),
                )
            }));
            let loaded_gaps =
                (records.gaps.iter()).filter(|gap| timeline.loaded.contains(&gap.period.start));
            gaps.extend(loaded_gaps.map(|gap| {
                let duration_ms = to_milliseconds(gap.period.end - gap.period.start);
                create_wait(gap.flow_index, gap.period.clone(), duration_ms)
            }));
        }
        let lateness = PathLateness {
            schedule: StallSchedule::new(scenario, experiment.seed),
            paths: FlowPaths::new(records),
            node_indices: (nodes.iter())
                .map(|node| (node.name.as_str(), node.index))
                .collect(),
        };
        let periods = nodes.iter().filter_map(|node| {
            let stalls = lateness.schedule.get_stalls(node.index).iter();
            let times = stalls.map(|stall| [stall.start, stall.end].map(|time| time.as_secs_f64()));
            (times.len() > 0).then(|| (node.name.clone(), times.collect()))
        });
        Some(Self {
            periods: periods.collect(),
            exchanges: lateness.summarize_waits(&exchanges),
            gaps: lateness.summarize_waits(&gaps),
        })
    }
}

struct PathLateness<'a> {
    schedule: StallSchedule,
    paths: FlowPaths<'a>,
    node_indices: HashMap<&'a str, usize>,
}

impl<'a> PathLateness<'a> {
    fn summarize_waits(&self, waits: &[Wait<'a>]) -> Amplification {
        let (mut excesses, mut worst) = (Vec::new(), WorstCase::default());
        for wait in waits.iter().filter(|wait| !wait.duration_ms.is_nan()) {
            let lateness_ms = to_milliseconds(self.measure_lateness(wait));
            let excess_ms = (wait.duration_ms - TOLERATED_FACTOR * lateness_ms).max(0.0);
            let excess = Duration::try_from_secs_f64(excess_ms / 1000.0).unwrap_or(NEVER);
            worst.record_sample(excess, || {
                format!(
                    "flow {} of {} waited {:.0} ms from {:.3?}, on a path that was {lateness_ms:.0} ms late",
                    wait.flow.1, wait.flow.0, wait.duration_ms, wait.period.start
                )
            });
            excesses.push(excess_ms);
        }
        Amplification {
            excess_ms: excesses.into_iter().collect(),
            worst,
        }
    }

    /// Returns for how long a host was stalled on the paths that the flow used during `wait`. A stall
    /// counts whole, also if it ended less than its duration earlier: its backlog may remain.
    ///
    /// A long wait meets ever more stalls, so the result is at most what one round trip can meet.
    fn measure_lateness(&self, wait: &Wait<'a>) -> Duration {
        let (mut indices, mut time) = (BTreeSet::from([wait.server.index]), wait.period.start);
        while time <= wait.period.end
            && let Some((path, end_time)) = self.paths.find_path(wait.flow, time)
        {
            indices.extend(path.iter().map(|name| self.node_indices[name]));
            time = end_time;
        }
        let get_duration = |stall: &Range<Duration>| stall.end - stall.start;
        let list_stalls = |&index: &usize| {
            self.schedule.get_stalls(index).iter().filter(|stall| {
                stall.start < wait.period.end && wait.period.start < stall.end + get_duration(stall)
            })
        };
        let longest_stalls =
            (indices.iter()).filter_map(|index| list_stalls(index).map(get_duration).max());
        let stalls = merge_periods(indices.iter().flat_map(list_stalls).cloned().collect());
        (2 * longest_stalls.sum::<Duration>()).min(stalls.iter().map(get_duration).sum())
    }
}
