//! Finds the relays that each flow's stream crossed.

use std::{collections::HashMap, time::Duration};

use finchway_transport::history::StreamChange;

use super::{
    disruption::{FlowName, LoadIndex},
    topology::Topology,
};
use crate::records::Records;

/// Returns, for each flow, the path that its stream had at `time`, and when it left that path.
pub fn trace_flows(
    records: &Records,
    time: Duration,
) -> HashMap<FlowName<'_>, (Vec<&str>, Duration)> {
    let (topology, load) = (Topology::new(records), LoadIndex::new(records));
    let mut paths = HashMap::new();
    for (node, history) in &records.histories {
        paths.extend(history.streams.iter().filter_map(|stream| {
            let mut attachments = stream
                .changes
                .iter()
                .filter_map(|change| match change.kind {
                    StreamChange::Attached { channel, .. } => Some((change.time, channel)),
                    _ => None,
                });
            let (_, channel) = attachments
                .clone()
                .rfind(|attachment| attachment.0 <= time)?;
            let next_attachment = attachments.find(|attachment| attachment.0 > time);
            let end_time = next_attachment.map_or(Duration::MAX, |attachment| attachment.0);
            Some((
                load.find_flow(node, stream)?,
                (topology.trace_path(channel, true), end_time),
            ))
        }));
    }
    paths
}
