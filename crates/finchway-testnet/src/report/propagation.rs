//! Compares each exchange with the propagation delay of the path that it took.
//!
//! Where paths differ in length, plain percentiles mostly describe which paths were drawn.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use serde::Serialize;

use crate::history::FlowPaths;
use crate::network::LinkImpairments;
use crate::records::{ExchangeTiming, Records};
use crate::scenario::{Node, NodeKind, Scenario, Workload, WorkloadKind};
use crate::statistics::{Distribution, to_milliseconds};
use crate::timeline::Timeline;

/// The exchanges of one workload in the loaded phase. One without a known path counts as failed.
#[derive(Debug, Serialize)]
pub struct PropagationReport {
    /// The configured delay from the client to the server and back, without later changes.
    pub round_trip_ms: Distribution,
    /// Until the last byte of the response.
    #[serde(flatten)]
    pub completion: RelativeLatencies,
    pub first_byte: RelativeLatencies,
}

#[derive(Debug, Serialize)]
pub struct RelativeLatencies {
    /// Each latency divided by its own round trip.
    pub round_trip_count: Distribution,
    /// Each latency minus the round trips that its SOCKS request and successive requests take.
    pub excess_ms: Distribution,
}

/// An exchange's times, and its round trip in milliseconds. `None` if it failed.
type Sample = Option<(ExchangeTiming, f64)>;

impl RelativeLatencies {
    fn new(
        samples: &[Sample],
        min_round_trip_count: usize,
        get_end_time: fn(&ExchangeTiming) -> Duration,
    ) -> Self {
        let summarize = |compare: &dyn Fn(f64, f64) -> f64| {
            let values = samples.iter().map(|sample| {
                sample.map_or(f64::INFINITY, |(timing, round_trip_ms)| {
                    let latency_ms = to_milliseconds(get_end_time(&timing) - timing.start_time);
                    compare(latency_ms, round_trip_ms)
                })
            });
            values.collect()
        };
        Self {
            round_trip_count: summarize(&|latency_ms, round_trip_ms| latency_ms / round_trip_ms),
            excess_ms: summarize(&|latency_ms, round_trip_ms| {
                latency_ms - min_round_trip_count as f64 * round_trip_ms
            }),
        }
    }
}

/// Returns a report for each interactive or fetch workload that reaches servers through exits.
pub fn summarize_propagation(
    scenario: &Scenario,
    records: &Records,
) -> BTreeMap<String, PropagationReport> {
    if records.histories.is_empty() {
        return BTreeMap::new();
    }
    let (nodes, paths) = (scenario.list_nodes(), FlowPaths::new(records));
    let node_indices: HashMap<_, _> = (nodes.iter())
        .map(|node| (node.name.as_str(), node.index))
        .collect();
    let links = LinkImpairments::new(scenario, 0);
    let compute_round_trip_ms = |path: Vec<&str>, server: &Node| {
        let indices = path.iter().map(|name| node_indices[name]);
        let indices = Vec::from_iter(indices.chain([server.index]));
        let hops = indices.windows(2);
        to_milliseconds(hops.map(|hop| links.get_round_trip([hop[0], hop[1]])).sum())
    };
    let loaded = Timeline::new(&scenario.phases).loaded;
    let summarize_workload = |workload: &Workload| {
        let servers = Vec::from_iter(nodes.iter().filter(|node| node.matches(&workload.to)));
        let (setup_count, request_count) = match workload.kind {
            _ if workload.direct => return None,
            _ if (servers.iter()).any(|node| node.group.kind != NodeKind::Server) => return None,
            WorkloadKind::Interactive => (0, 1),
            WorkloadKind::Fetch => (
                1,
                workload.request_count.div_ceil(workload.connection_count),
            ),
            _ => return None,
        };
        let exchanges = records.workloads[&workload.name].exchanges.iter();
        let samples: Vec<Sample> = (exchanges.enumerate())
            .filter(|(_, exchange)| loaded.contains(&exchange.scheduled_time))
            .map(|(exchange_index, exchange)| {
                let timing = exchange.timing?;
                let flow = (workload.name.as_str(), exchange.flow_index);
                let circuit_index = match workload.kind {
                    WorkloadKind::Fetch => exchange_index,
                    _ => 0,
                };
                let path = paths.find_stream_path(flow, circuit_index, timing.first_byte_time)?;
                let server = servers[exchange.flow_index % servers.len()];
                Some((timing, compute_round_trip_ms(path, server)))
            })
            .collect();
        let report = PropagationReport {
            round_trip_ms: samples.iter().flatten().map(|sample| sample.1).collect(),
            completion: RelativeLatencies::new(&samples, setup_count + request_count, |timing| {
                timing.end_time
            }),
            first_byte: RelativeLatencies::new(&samples, setup_count + 1, |timing| {
                timing.first_byte_time
            }),
        };
        Some((workload.name.clone(), report))
    };
    (scenario.workloads.iter())
        .filter_map(summarize_workload)
        .collect()
}
