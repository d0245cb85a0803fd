//! Joins the nodes' histories: who is at the other end of a channel, and which faults hit a link.

use std::{collections::HashMap, ops::Range, time::Duration};

use finchway_transport::history::ChannelName;

use crate::records::node_history::{Answer, ChannelRecord};
use crate::{
    records::{FaultRecord, NEVER},
    records::{MachineOutage, Records},
    scenario::FaultKind,
};

const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(300);

pub struct Topology<'a> {
    /// Keyed by name and [`ChannelRecord::is_outbound`].
    channels: HashMap<(ChannelName, bool), ChannelEnd<'a>>,
    links: HashMap<u64, LinkEnds<'a>>,
    /// By stream name.
    far_ends: HashMap<u64, &'a str>,
    faults_by_node: HashMap<&'a str, Vec<&'a FaultRecord>>,
    faults: &'a [FaultRecord],
    outages: &'a [MachineOutage],
    pub has_several_clocks: bool,
}

#[derive(Clone, Copy)]
pub struct ChannelEnd<'a> {
    pub node: &'a str,
    pub record: &'a ChannelRecord,
}

struct LinkEnds<'a> {
    /// One node is missing if it was killed or paused before it had written a record of the link.
    nodes: Vec<&'a str>,
    start_time: Duration,
}

impl<'a> Topology<'a> {
    pub fn new(records: &'a Records) -> Self {
        let (mut channels, mut links) = (HashMap::new(), HashMap::new());
        let mut far_ends = HashMap::new();
        for (node, history) in &records.histories {
            let far_streams = history.streams.iter().filter(|stream| !stream.is_client);
            far_ends.extend(far_streams.map(|stream| (stream.name, node.as_str())));
            for record in &history.channels {
                channels.insert(
                    (record.name, record.is_outbound),
                    ChannelEnd { node, record },
                );
                let link = links.entry(record.name.link).or_insert(LinkEnds {
                    nodes: Vec::new(),
                    start_time: record.start_time,
                });
                link.start_time = link.start_time.min(record.start_time);
                if !link.nodes.contains(&node.as_str()) {
                    link.nodes.push(node);
                }
            }
        }
        let mut faults_by_node: HashMap<_, Vec<_>> = HashMap::new();
        for fault in &records.faults {
            faults_by_node
                .entry(fault.node.as_str())
                .or_default()
                .push(fault);
        }
        Self {
            channels,
            links,
            far_ends,
            faults_by_node,
            faults: &records.faults,
            outages: &records.outages,
            has_several_clocks: records.machines.len() > 1,
        }
    }

    pub fn iter_channel_ends(&self) -> impl Iterator<Item = ChannelEnd<'a>> {
        self.channels.values().copied()
    }

    pub fn get_opposite_end(&self, end: ChannelEnd<'a>) -> Option<ChannelEnd<'a>> {
        self.channels
            .get(&(end.record.name, !end.record.is_outbound))
            .copied()
    }

    /// Returns false if another node has recorded `stream`. A path ends early at a killed relay that
    /// had not yet recorded its next channel.
    pub fn may_be_far_end(&self, stream: u64, node: &str) -> bool {
        self.far_ends
            .get(&stream)
            .is_none_or(|far_end| *far_end == node)
    }

    /// Returns whether `end` has asked a gateway for a join, whose answer comes from a hidden service.
    pub fn is_join(&self, end: ChannelEnd<'a>) -> bool {
        self.get_opposite_end(end).is_some_and(|relay| {
            (relay.record.joined_channel).is_some_and(|next| {
                !self.is_outbound_at(next, relay.node)
                    && self.get_start_time(next, false) < Some(relay.record.start_time)
            })
        })
    }

    /// Returns whether `node` has created `channel`, as a client and a hidden service do.
    pub fn is_outbound_at(&self, channel: ChannelName, node: &str) -> bool {
        (self.channels.get(&(channel, true))).is_some_and(|end| end.node == node)
    }

    /// Returns the nodes of the circuit that has `channel` at one of its ends, starting at that end.
    pub fn trace_path(&self, channel: ChannelName, is_outbound: bool) -> Vec<&'a str> {
        let mut ends = self.trace_channels(channel, is_outbound).peekable();
        let first_node = ends.peek().map(|end| end.node);
        let neighbors = ends.filter_map(|end| {
            self.links[&end.record.name.link]
                .nodes
                .iter()
                .copied()
                .find(|node| *node != end.node)
        });
        first_node.into_iter().chain(neighbors).collect()
    }

    /// Returns when the last hop's acceptance of the circuit that has `channel` at one of its ends
    /// arrived. A hop whose output is cut accepts a circuit long before that.
    pub fn find_completion_time(
        &self,
        channel: ChannelName,
        is_outbound: bool,
    ) -> Option<Duration> {
        let answers = self
            .trace_channels(channel, is_outbound)
            .flat_map(|end| [Some(end), self.get_opposite_end(end)])
            .filter_map(|end| end?.record.answer);
        answers
            .map(|(Answer::Created { time } | Answer::Refused { time, .. })| time)
            .max()
    }

    /// Returns when the channel at the circuit's other end was requested, which precedes a join.
    pub fn find_request_time(&self, channel: ChannelName, is_outbound: bool) -> Option<Duration> {
        let last_end = self.trace_channels(channel, is_outbound).last()?;
        Some(last_end.record.start_time)
    }

    /// Returns the nearer end of each of the circuit's channels.
    fn trace_channels(
        &self,
        channel: ChannelName,
        is_outbound: bool,
    ) -> impl Iterator<Item = ChannelEnd<'a>> {
        let get_end = move |name, is_outbound| self.channels.get(&(name, is_outbound)).copied();
        // The direction of the channels changes at a gateway.
        std::iter::successors(get_end(channel, is_outbound), move |end| {
            let relay = self.get_opposite_end(*end)?;
            let next = relay.record.joined_channel?;
            get_end(next, self.is_outbound_at(next, relay.node))
        })
    }

    pub fn get_start_time(&self, channel: ChannelName, is_outbound: bool) -> Option<Duration> {
        Some(
            self.channels
                .get(&(channel, is_outbound))?
                .record
                .start_time,
        )
    }

    pub fn get_teardown_time(&self, channel: ChannelName, is_outbound: bool) -> Option<Duration> {
        Some(
            self.channels
                .get(&(channel, is_outbound))?
                .record
                .teardown?
                .time,
        )
    }

    /// Returns the faults, at any time, of the nodes of `path` and of the links between them.
    pub fn list_faults_on_path(&self, path: &[&str]) -> Vec<(usize, &'a FaultRecord)> {
        let mut faults = Vec::new();
        for (position, node) in path.iter().enumerate() {
            let neighbors = &path[position.saturating_sub(1)..path.len().min(position + 2)];
            let is_on_path = |fault: &&FaultRecord| {
                fault
                    .peer
                    .as_deref()
                    .is_none_or(|peer| neighbors.contains(&peer))
            };
            let node_faults = self.faults_by_node.get(node).into_iter().flatten().copied();
            faults.extend(
                node_faults
                    .filter(is_on_path)
                    .map(|fault| (position, fault)),
            );
        }
        faults
    }

    /// Returns the faults that may have affected `link` during `period`.
    pub fn list_faults_on_link(&self, link: u64, period: &Range<Duration>) -> Vec<&'a FaultRecord> {
        let mut faults: Vec<_> = match &self.links[&link].nodes[..] {
            nodes @ [_, _] => self
                .list_faults_on_path(nodes)
                .into_iter()
                .map(|(_, fault)| fault)
                .collect(),
            _ => self.faults.iter().collect(),
        };
        faults.retain(|fault| {
            fault.period.start <= period.end && period.start <= get_effect_end(fault)
        });
        faults
    }

    pub fn has_any_fault(&self, period: &Range<Duration>) -> bool {
        (self.faults.iter()).any(|fault| fault.overlaps_period(period))
    }

    /// Returns when `fault` ended on the first path. A real outage does not end on all at once.
    pub fn find_earliest_end(&self, fault: &FaultRecord) -> Duration {
        let outage = self.outages.iter().find(|outage| {
            Some(outage.machine_index) == fault.machine_index && outage.period == fault.period
        });
        outage.map_or(fault.period.end, |outage| outage.first_contact_time)
    }

    pub fn get_link_start_time(&self, link: u64) -> Duration {
        self.links[&link].start_time
    }
}

/// Like [`get_effect_end`], for a plain TCP connection, which survives a cut of any `period`.
pub fn get_backoff_end(period: &Range<Duration>) -> Duration {
    period.end + (period.end - period.start) + MIN_RETRANSMISSION_TIMEOUT
}

/// Returns when a link that survives `fault` carries data again at the latest. TCP doubles its
/// retransmission timeout, so it can stay silent after a cut for as long as the cut lasted.
pub fn get_effect_end(fault: &FaultRecord) -> Duration {
    const MAX_SURVIVED_DURATION: Duration = Duration::from_secs(4);

    let duration = match fault.kind {
        FaultKind::ChangeAddress => NEVER,
        _ => fault.period.end - fault.period.start,
    };
    fault.period.end + duration.min(MAX_SURVIVED_DURATION) + MIN_RETRANSMISSION_TIMEOUT
}
