//! Matches each reset that an application saw to the fault that ended its own stream.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use super::disruption::{Disruption, Disruptions, FlowName};
use super::timing::MAX_CLOCK_OFFSET;
use super::topology::Topology;
use crate::records::{ProxyConnection, Records, Reset};

/// Returns, for every workload, the resets that follow no fatal fault of the same connection.
pub fn find_unexplained_resets(
    topology: &Topology,
    disruptions: &Disruptions,
    records: &Records,
) -> BTreeMap<String, Vec<Reset>> {
    let clock_offset = MAX_CLOCK_OFFSET * u32::from(topology.has_several_clocks);
    let mut losses = HashMap::<FlowName, Vec<(&ProxyConnection, Duration)>>::new();
    for disruption @ Disruption {
        flow,
        connection,
        fault,
        ..
    } in &disruptions.0
    {
        if let Some((flow, connection)) = flow.zip(*connection)
            && disruption.is_fatal()
        {
            losses
                .entry(flow)
                .or_default()
                .push((connection, fault.period.start));
        }
    }
    let workloads = records.workloads.iter().map(|(name, workload)| {
        let connections = workload.connections.iter();
        let last_times: HashMap<_, _> = connections
            .map(|connection| (connection.flow_index, connection.time))
            .collect();
        let is_explained = |reset: &Reset| {
            let mut losses = losses.get(&(name, reset.flow_index)).into_iter().flatten();
            losses.any(|&(connection, fault_time)| {
                let is_same_connection = match reset.circuit_index {
                    Some(index) => connection.circuit_index == index,
                    None => connection.time == last_times[&reset.flow_index],
                };
                is_same_connection && fault_time <= reset.time + clock_offset
            })
        };
        let resets = workload.resets.iter().filter(|reset| !is_explained(reset));
        (name.clone(), resets.cloned().collect())
    });
    workloads.collect()
}
