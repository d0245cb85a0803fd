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
    /// In the order of their times.
    attachments: HashMap<FlowName<'a>, Vec<Attachment>>,
}

/// One of a flow's streams attached to a channel of its client.
struct Attachment {
    time: Duration,
    /// See [`ProxyConnection`](crate::records::ProxyConnection).
    circuit_index: usize,
    channel: ChannelName,
}

impl<'a> FlowPaths<'a> {
    pub fn new(records: &'a Records) -> Self {
        let load = LoadIndex::new(records);
        let mut attachments = HashMap::<_, Vec<_>>::new();
        for (node, history) in &records.histories {
            for stream in &history.streams {
                let Some((flow, connection)) = load.find_connection(node, stream) else {
                    continue;
                };
                let changes = stream.changes.iter();
                let stream_attachments = changes.filter_map(|change| match change.kind {
                    StreamChange::Attached { channel, .. } => Some(Attachment {
                        time: change.time,
                        circuit_index: connection.circuit_index,
                        channel,
                    }),
                    _ => None,
                });
                attachments
                    .entry(flow)
                    .or_default()
                    .extend(stream_attachments);
            }
        }
        for flow_attachments in attachments.values_mut() {
            flow_attachments.sort_by_key(|attachment| attachment.time);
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
        let (earlier, later) = self.split_attachments(flow, time)?;
        Some((
            self.topology.trace_path(earlier.last()?.channel, true),
            later.first().map_or(Duration::MAX, |next| next.time),
        ))
    }

    /// Returns the nodes that those streams of `flow` which have `circuit_index` last joined before `time`.
    pub fn find_stream_path(
        &self,
        flow: FlowName<'a>,
        circuit_index: usize,
        time: Duration,
    ) -> Option<Vec<&'a str>> {
        let mut earlier = self.split_attachments(flow, time)?.0.iter();
        let attachment = earlier.rfind(|attachment| attachment.circuit_index == circuit_index)?;
        Some(self.topology.trace_path(attachment.channel, true))
    }

    /// Returns the attachments of `flow` up to `time`, and the later ones.
    fn split_attachments(
        &self,
        flow: FlowName<'a>,
        time: Duration,
    ) -> Option<(&[Attachment], &[Attachment])> {
        let attachments = self.attachments.get(&flow)?;
        let index = attachments.partition_point(|attachment| attachment.time <= time);
        Some(attachments.split_at(index))
    }
}
