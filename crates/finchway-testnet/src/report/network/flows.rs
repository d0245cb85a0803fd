//! The latency of each interactive flow beyond its own idle median.
//!
//! The percentiles of plain latency would only describe the longest paths, and hide a queue on the
//! short ones.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use crate::history::{FlowName, FlowPaths, HistoryReport};
use crate::records::Records;
use crate::report::latency::get_undisrupted_records;
use crate::report::latency::{compute_added_p99, get_completion_ms, select_exchanges};
use crate::scenario::{Scenario, WorkloadKind};
use crate::statistics::Distribution;
use crate::timeline::Timeline;

/// Later idle exchanges would still be in flight when the load starts, and inflate the idle p99.
const IDLE_END_MARGIN: Duration = Duration::from_secs(1);

pub struct FlowLatency<'a> {
    pub name: FlowName<'a>,
    /// From the client to the exit.
    pub path: Vec<&'a str>,
    pub idle_samples: Vec<Sample>,
    pub loaded_samples: Vec<Sample>,
}

#[derive(Clone, Copy)]
pub struct Sample {
    pub time: Duration,
    pub excess_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct ExcessLatency {
    pub flow_count: usize,
    pub idle_ms: Distribution,
    pub loaded_ms: Distribution,
    pub added_p99_ms: f64,
}

impl ExcessLatency {
    /// Ignores the exchanges that were scheduled from `end_time` on.
    pub fn new(flows: &[&FlowLatency], end_time: Duration) -> Self {
        let get_excess = |sample: &Sample| sample.excess_ms;
        let idle_samples = flows.iter().flat_map(|flow| &flow.idle_samples);
        let loaded_samples = flows
            .iter()
            .flat_map(|flow| &flow.loaded_samples)
            .filter(|sample| sample.time < end_time);
        let idle_ms: Distribution = idle_samples.map(get_excess).collect();
        let loaded_ms: Distribution = loaded_samples.map(get_excess).collect();
        let later_samples = flows
            .iter()
            .flat_map(|flow| flow.idle_samples.iter().skip(1));
        let later_ms = later_samples.map(get_excess).collect();
        Self {
            flow_count: flows.len(),
            idle_ms,
            loaded_ms,
            added_p99_ms: compute_added_p99(loaded_ms, idle_ms, later_ms),
        }
    }
}

/// A flow counts until it moves to another path, where its idle median no longer applies.
pub fn measure_flows<'a>(
    scenario: &'a Scenario,
    records: &Records,
    history: Option<&HistoryReport>,
    paths: &FlowPaths<'a>,
) -> Vec<FlowLatency<'a>> {
    let timeline = Timeline::new(&scenario.phases);
    let idle = timeline.idle.start..timeline.idle.end.saturating_sub(IDLE_END_MARGIN);
    let mut exchanges = BTreeMap::<_, [Vec<_>; 2]>::new();
    let workloads = scenario.workloads.iter();
    for workload in workloads.filter(|workload| workload.kind == WorkloadKind::Interactive) {
        let workload_records = get_undisrupted_records(records, history, &workload.name);
        for (phase_index, period) in [&idle, &timeline.loaded].into_iter().enumerate() {
            for exchange in select_exchanges(workload_records, period) {
                let name = (workload.name.as_str(), exchange.flow_index);
                exchanges.entry(name).or_default()[phase_index].push(exchange);
            }
        }
    }
    let flows = exchanges.into_iter().filter_map(|(name, mut phases)| {
        let (path, end_time) = paths.find_path(name, idle.start)?;
        for exchanges in &mut phases {
            // An exchange that a fault has delayed starts when its stream has recovered.
            exchanges.retain(|exchange| {
                let start_time = exchange.timing.map(|timing| timing.start_time);
                start_time.unwrap_or(exchange.scheduled_time) < end_time
            });
        }
        let idle_ms: Distribution = phases[0].iter().copied().map(get_completion_ms).collect();
        let [idle_samples, loaded_samples] = phases.map(|exchanges| {
            Vec::from_iter(exchanges.iter().map(|exchange| Sample {
                time: exchange.scheduled_time,
                excess_ms: get_completion_ms(exchange) - idle_ms.p50.min(f64::MAX),
            }))
        });
        (idle_ms.sample_count > 0).then_some(FlowLatency {
            name,
            path,
            idle_samples,
            loaded_samples,
        })
    });
    flows.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_or_failed_idle_exchange_does_not_hide_a_queue() {
        let create_sample = |excess_ms| Sample {
            time: Duration::ZERO,
            excess_ms,
        };
        for (idle_ms, expected_ms) in [([80.0, 0.0], 80.0), ([0.0, f64::INFINITY], f64::INFINITY)] {
            let flow = FlowLatency {
                name: ("chat", 0),
                path: Vec::new(),
                idle_samples: idle_ms.map(create_sample).into(),
                loaded_samples: vec![create_sample(80.0)],
            };
            let latency = ExcessLatency::new(&[&flow], Duration::MAX);
            assert_eq!(latency.added_p99_ms, expected_ms, "{idle_ms:?}");
        }
    }
}
