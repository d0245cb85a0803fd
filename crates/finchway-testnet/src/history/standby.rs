//! How long streams stall when a fault spares their ends, and their standby or a guard.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use super::disruption::{Disruption, Disruptions, FlowName};
use super::topology::{Topology, get_effect_end};
use crate::records::{NEVER, Records};
use crate::statistics::{Distribution, to_milliseconds};

struct Circuit<'a> {
    /// From the client on.
    path: Vec<&'a str>,
    lifetime: Range<Duration>,
}

/// What the faults of one moment have to spare, besides a stream's ends.
#[derive(Clone, Copy)]
pub enum Survivor {
    Standby,
    /// The guard of the stream's circuit, or that of its standby.
    Guard,
}

/// Returns, for each stream and fault with a `survivor`, the longest wait of the application during that fault,
/// less the flow's shortest round trip if it measures any. A stream that did not wait has no sample.
pub fn measure_stalls(
    survivor: Survivor,
    topology: &Topology,
    disruptions: &Disruptions,
    records: &Records,
) -> Distribution {
    let circuits = index_circuits(topology, records);
    let mut waits = HashMap::<FlowName, Vec<_>>::new();
    let mut round_trips = HashMap::<FlowName, Duration>::new();
    for (name, workload) in &records.workloads {
        for exchange in &workload.exchanges {
            let flow = (name.as_str(), exchange.flow_index);
            let end_time = exchange
                .timing
                .map_or(NEVER, |timing| timing.first_byte_time);
            waits
                .entry(flow)
                .or_default()
                .push(exchange.scheduled_time..end_time);
            if let Some(timing) = exchange.timing {
                let round_trip = round_trips.entry(flow).or_insert(NEVER);
                *round_trip = end_time.saturating_sub(timing.start_time).min(*round_trip);
            }
        }
        for gap in &workload.gaps {
            waits
                .entry((name, gap.flow_index))
                .or_default()
                .push(gap.period.clone());
        }
    }
    let stalls = disruptions.0.iter().filter_map(|disruption| {
        let flow = disruption
            .flow
            .filter(|_| has_survivor(survivor, disruption, &circuits, topology))?;
        let outage = disruption.get_wait_period();
        let longest_wait = waits
            .get(&flow)?
            .iter()
            .filter(|wait| outage.start < wait.end && wait.start < outage.end)
            .map(|wait| wait.end.saturating_sub(wait.start.max(outage.start)))
            .max()?;
        let round_trip = round_trips.get(&flow).copied().unwrap_or_default();
        Some((
            (flow, outage.start),
            longest_wait.saturating_sub(round_trip),
        ))
    });
    BTreeMap::from_iter(stalls)
        .into_values()
        .map(to_milliseconds)
        .collect()
}

/// Returns the circuits of clients, by client and exit.
fn index_circuits<'a>(
    topology: &Topology<'a>,
    records: &Records,
) -> HashMap<[&'a str; 2], Vec<Circuit<'a>>> {
    let mut circuits = HashMap::<_, Vec<_>>::new();
    let histories = records.histories.values();
    let clients = histories.filter(|history| history.streams.iter().any(|stream| stream.is_client));
    for channel in clients.flat_map(|history| &history.channels) {
        let path = topology.trace_path(channel.name, true);
        if let Some(ends) = find_shared_nodes(&path)
            && let Some(start_time) = topology.find_completion_time(channel.name, true)
        {
            let lifetime = start_time..channel.teardown.map_or(NEVER, |teardown| teardown.time);
            circuits
                .entry(ends)
                .or_default()
                .push(Circuit { path, lifetime });
        }
    }
    circuits
}

/// Returns the nodes that a circuit shares with its standby: the client, and the exit or hidden service.
fn find_shared_nodes<'a>(path: &[&'a str]) -> Option<[&'a str; 2]> {
    match *path {
        [client, _, _, _, _, _, _, service] => Some([client, service]),
        [client, _, _, exit, ..] => Some([client, exit]),
        _ => None,
    }
}

/// A history does not say which circuit is a stream's standby, so every candidate has to be intact.
/// The answer does not depend on what the stream did after the fault.
fn has_survivor(
    survivor: Survivor,
    disruption: &Disruption,
    circuits: &HashMap<[&str; 2], Vec<Circuit>>,
    topology: &Topology,
) -> bool {
    /// The faults of one machine's nodes start within this time of each other.
    const SIMULTANEITY: Duration = Duration::from_secs(1);

    let (Some(ends), false) = (
        find_shared_nodes(&disruption.path),
        disruption.is_at_stream_end,
    ) else {
        return false;
    };
    let time = disruption.fault.period.start;
    let is_intact = |path: &[&str]| {
        (topology.list_faults_on_path(path).iter()).all(|(_, fault)| {
            time + SIMULTANEITY < fault.period.start || get_effect_end(fault) < time
        })
    };
    let mut candidates = circuits
        .get(&ends)
        .into_iter()
        .flatten()
        .filter(|circuit| circuit.lifetime.contains(&time) && circuit.path != disruption.path)
        .peekable();
    let has_standby = candidates.peek().is_some();
    match survivor {
        Survivor::Standby => has_standby && candidates.all(|circuit| is_intact(&circuit.path)),
        Survivor::Guard => {
            let has_guard = |path: &[&str]| is_intact(&path[..2]);
            is_intact(&ends)
                && (has_guard(&disruption.path)
                    || (has_standby && candidates.all(|circuit| has_guard(&circuit.path))))
        }
    }
}
