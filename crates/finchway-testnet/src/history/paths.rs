//! Finds the relays that each flow's stream crossed.

use std::{collections::HashMap, time::Duration};

use finchway_transport::history::{ChannelName, StreamChange};

use super::{
    disruption::{FlowName, LoadIndex},
    topology::Topology,
};
use crate::records::Records;

pub struct FlowPaths<'a> {
    topology: Topology<'a>,
    /// When each flow's stream attached to which of its client's channels, in order.
    attachments: HashMap<FlowName<'a>, Vec<(Duration, ChannelName)>>,
}

impl<'a> FlowPaths<'a> {
    pub fn new(records: &'a Records) -> Self {
        let load = LoadIndex::new(records);
        let mut attachments = HashMap::new();
        for (node, history) in &records.histories {
            attachments.extend(history.streams.iter().filter_map(|stream| {
                let changes = stream.changes.iter();
                let stream_attachments = changes.filter_map(|change| match change.kind {
                    StreamChange::Attached { channel, .. } => Some((change.time, channel)),
                    _ => None,
                });
                Some((load.find_flow(node, stream)?, stream_attachments.collect()))
            }));
        }
        Self {
            topology: Topology::new(records),
            attachments,
        }
    }

    /// Returns the nodes that `flow` crossed at `time`, from its client on, and when it left them.
    pub fn find_path(
        &self,
        flow: FlowName<'a>,
        time: Duration,
    ) -> Option<(Vec<&'a str>, Duration)> {
        let attachments = self.attachments.get(&flow)?;
        let (earlier, later) =
            attachments.split_at(attachments.partition_point(|attachment| attachment.0 <= time));
        Some((
            self.topology.trace_path(earlier.last()?.1, true),
            later.first().map_or(Duration::MAX, |next| next.0),
        ))
    }
}
