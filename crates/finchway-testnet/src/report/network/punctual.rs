//! P3 to P5 on the paths whose machines were punctual, for a run whose timing as a whole is invalid.

use std::collections::HashMap;
use std::time::Duration;

use serde::Serialize;

use super::flows::{ExcessLatency, FlowLatency, Sample};
use super::outliers::{
    WorstSample, find_server, list_gaps, locate_samples, locate_slowest_exchanges, tabulate_samples,
};
use super::view::RunView;
use crate::history::FlowName;
use crate::records::MachineRecords;
use crate::statistics::Distribution;
use crate::table::{Table, format_number};

/// The `network.punctual` object of `report.json`.
#[derive(Debug, Serialize)]
pub struct PunctualPaths {
    pub all_flows: ExcessLatency,
    pub saturation: ExcessLatency,
    pub refusal_delay_ms: Distribution,
    pub exchanges: Vec<WorstSample>,
    pub gaps: Vec<WorstSample>,
}

struct Machines<'a> {
    by_node: HashMap<&'a str, &'a MachineRecords>,
}

impl PunctualPaths {
    pub(super) fn new<'a>(run: &RunView<'a>, flows: &[FlowLatency<'a>]) -> Self {
        let machines = Machines::new(run);
        let append_server = |path: &[&'a str], flow: FlowName| {
            let server = find_server(run, flow).map(|node| node.name.as_str());
            Vec::from_iter(path.iter().copied().chain(server))
        };
        let flows = Vec::from_iter(flows.iter().filter_map(|flow| {
            let path = append_server(&flow.path, flow.name);
            let select_samples = |samples: &[Sample]| {
                let samples = samples.iter().copied();
                Vec::from_iter(samples.filter(|sample| machines.are_punctual(&path, sample.time)))
            };
            let loaded_samples = select_samples(&flow.loaded_samples);
            (!loaded_samples.is_empty()).then(|| FlowLatency {
                name: flow.name,
                path: flow.path.clone(),
                idle_samples: select_samples(&flow.idle_samples),
                loaded_samples,
            })
        }));
        let saturated_flows = flows
            .iter()
            .filter(|flow| flow.path.iter().any(|node| run.is_saturated(node)));
        let gaps = list_gaps(run).filter(|&(_, flow, time)| {
            let path = run.paths.find_path(flow, time);
            path.is_some_and(|(path, _)| machines.are_punctual(&append_server(&path, flow), time))
        });
        let refusals = run
            .history
            .iter()
            .flat_map(|history| &history.links.refusals);
        Self {
            all_flows: ExcessLatency::new(&Vec::from_iter(&flows), run.loaded.end),
            saturation: ExcessLatency::new(&Vec::from_iter(saturated_flows), run.loaded.end),
            refusal_delay_ms: refusals
                .filter(|refusal| machines.are_punctual(&refusal.nodes, refusal.request_time))
                .map(|refusal| refusal.delay_ms)
                .collect(),
            exchanges: locate_slowest_exchanges(run, &flows),
            gaps: locate_samples(run, gaps),
        }
    }

    pub fn list_tables(&self) -> [Table; 3] {
        let rows = [
            ("Excess when idle", self.all_flows.idle_ms),
            ("Excess under load", self.all_flows.loaded_ms),
            (
                "The same across saturated relays",
                self.saturation.loaded_ms,
            ),
            ("Refusal", self.refusal_delay_ms),
        ];
        let rows = rows.map(|(name, values)| {
            let [p50, p99, max] = [values.p50, values.p99, values.max].map(format_number);
            [
                name.to_owned(),
                values.sample_count.to_string(),
                p50,
                p99,
                max,
            ]
        });
        [
            Table::new(
                ["On punctual machines, ms", "Count", "p50", "p99", "Max"],
                rows,
            ),
            tabulate_samples("Slowest exchange on punctual machines", &self.exchanges),
            tabulate_samples("Longest gap on punctual machines", &self.gaps),
        ]
    }
}

impl<'a> Machines<'a> {
    fn new(run: &'a RunView) -> Self {
        let by_index: HashMap<_, _> = (run.machines.iter())
            .map(|&machine| (machine.index, machine))
            .collect();
        let by_node = run.nodes.iter().filter_map(|node| {
            let machine = by_index.get(&run.placement.get_machine_index(node.index))?;
            Some((node.name.as_str(), *machine))
        });
        Self {
            by_node: by_node.collect(),
        }
    }

    /// Judges the second of `start_time` and its two neighbours. A period that grew with a
    /// sample's duration would discard the slowest samples most often.
    fn are_punctual(&self, path: &[impl AsRef<str>], start_time: Duration) -> bool {
        let machines = path.iter().map(|node| self.by_node.get(node.as_ref()));
        let Some(machines) = machines.collect::<Option<Vec<_>>>() else {
            return false;
        };
        let start_second = start_time.as_secs();
        (start_second.saturating_sub(1)..=start_second + 1).all(|second| {
            let is_late = |sender: &MachineRecords, receiver: &MachineRecords| {
                (receiver.tunnel.late_seconds).contains(&(sender.index, second))
            };
            (machines.array_windows()).all(|[a, b]| !is_late(a, b) && !is_late(b, a))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lateness_on_the_path_and_near_the_start_counts() {
        let mut records = [0, 1, 2].map(|index| MachineRecords {
            index,
            ..Default::default()
        });
        records[0].tunnel.late_seconds.extend([(1, 5), (2, 10)]);
        records[2].tunnel.late_seconds.insert((1, 20));
        let machines = Machines {
            by_node: ["a", "b", "c"].into_iter().zip(&records).collect(),
        };
        let late_seconds = (0..30).filter(|&second| {
            !machines.are_punctual(&["a", "b", "c"], Duration::from_secs(second))
        });
        assert_eq!(Vec::from_iter(late_seconds), [4, 5, 6, 19, 20, 21]);
        assert!(!machines.are_punctual(&["a", "failed"], Duration::ZERO));
    }
}
