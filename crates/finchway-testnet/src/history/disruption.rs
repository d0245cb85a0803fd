//! Finds the stream ends whose circuit a fault hit, and what happened to each afterwards.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
    time::Duration,
};

use finchway_protocol::stream::{DEFAULT_RESUME_TIMEOUT, RESUME_WINDOW};
use finchway_transport::history::StreamChange;

use super::{
    exclusion::{FlowPeriods, exclude_periods},
    topology::{Topology, get_backoff_end, get_effect_end},
};
use crate::records::node_history::{Change, StreamRecord};
use crate::{
    records::{FaultRecord, NEVER},
    records::{ProxyConnection, Records, WorkloadRecords},
    scenario::FaultKind,
};

/// The bound of promise P2.
pub const MAX_TEARDOWN_DELAY: Duration = Duration::from_secs(5);

/// After a recovery, the exchanges that queued up in the application take this long to clear.
const BACKLOG_TIME: Duration = Duration::from_millis(500);

/// The client has position 0.
const EXIT_POSITION: usize = 3;

/// A workload's name and the index of one of its flows.
pub type FlowName<'a> = (&'a str, usize);

/// The effect of one fault on one end of one stream.
pub struct Disruption<'a> {
    pub fault: &'a FaultRecord,
    /// Where the fault is on the circuit: 0 is the client, 1 the guard.
    pub position: usize,
    /// The circuit's nodes, from the client on.
    pub path: Vec<&'a str>,
    pub node: &'a str,
    pub stream: &'a StreamRecord,
    /// No other path avoids the fault, because it is at the client or the far end.
    pub is_at_stream_end: bool,
    /// Until the circuit was torn down at this end. `None` if the fault requires no teardown there.
    pub teardown_delay: Option<Duration>,
    /// The start of the fault. A draining relay still takes streams, which it cannot have delayed before.
    /// Nor can a fault that had ended when the stream arrived.
    pub start_time: Duration,
    /// At a client that left the circuit: when its application got data again, or the reset.
    pub recovery_time: Option<Duration>,
    pub flow: Option<FlowName<'a>>,
    pub connection: Option<&'a ProxyConnection>,
}

pub struct Disruptions<'a>(pub Vec<Disruption<'a>>);

/// One stay of a stream end on a circuit.
struct Attachment<'a> {
    node: &'a str,
    stream: &'a StreamRecord,
    /// From the client to the far end.
    path: Vec<&'a str>,
    period: Range<Duration>,
    /// When the circuit gained its last hop.
    completion_time: Duration,
    /// When the channel at the circuit's other end was requested.
    request_time: Duration,
    /// When the circuit was torn down at this end, which a move precedes.
    teardown_time: Duration,
    /// The change that ended the stay, and all later ones.
    later_changes: &'a [Change],
    history_end_time: Duration,
    faults: Vec<(usize, &'a FaultRecord)>,
}

impl<'a> Disruptions<'a> {
    pub fn find(topology: &Topology<'a>, records: &'a Records) -> Self {
        let load = LoadIndex::new(records);
        let mut disruptions = Vec::new();
        for (node, history) in &records.histories {
            for stream in &history.streams {
                for index in 0..stream.changes.len() {
                    if let Some(attachment) =
                        Attachment::new(topology, node, stream, index, history.end_time)
                    {
                        disruptions.extend(attachment.assess_faults(topology, &load));
                    }
                }
            }
        }
        Self(disruptions)
    }

    pub fn count_lost_streams(&self) -> u64 {
        self.collect_streams(Disruption::is_fatal).len() as u64
    }

    /// Counts the streams that ended after a long detachment although both their ends were alive.
    pub fn count_unresumed_streams(&self) -> usize {
        let lost_streams = self.collect_streams(Disruption::is_fatal);
        self.collect_streams(Disruption::has_ended_detached)
            .difference(&lost_streams)
            .count()
    }

    pub fn collect_streams(&self, predicate: impl Fn(&Disruption<'a>) -> bool) -> HashSet<u64> {
        let disruptions = self
            .0
            .iter()
            .filter(|disruption| disruption.stream.is_client && predicate(disruption));
        disruptions
            .map(|disruption| disruption.stream.name)
            .collect()
    }

    /// Removes from each flow's records the periods in which a fault on its own circuit delayed it.
    pub fn exclude_from_workloads(&self, records: &Records) -> BTreeMap<String, WorkloadRecords> {
        let mut periods: BTreeMap<&str, [FlowPeriods; 2]> = BTreeMap::new();
        for disruption in &self.0 {
            if let Some((workload, flow_index)) = disruption.flow {
                let [exchange_periods, gap_periods] = periods.entry(workload).or_default();
                let period = disruption.get_period();
                // An upgrade promises a pause within the bound of P4.
                if disruption.fault.kind != FaultKind::Upgrade {
                    (gap_periods.entry(flow_index).or_default()).push(period.clone());
                }
                exchange_periods.entry(flow_index).or_default().push(period);
            }
        }
        let workloads = periods
            .into_iter()
            .map(|(name, [exchange_periods, gap_periods])| {
                (
                    name.to_owned(),
                    exclude_periods(&records.workloads[name], &exchange_periods, &gap_periods),
                )
            });
        workloads.collect()
    }
}

impl Disruption<'_> {
    /// Half the resume window counts, because the end of a run resets a stream before it times out.
    fn has_ended_detached(&self) -> bool {
        let (change, end_time) = match (&self.stream.changes[..], self.recovery_time) {
            ([.., previous, last], _) if last.is_final() => (previous, last.time),
            // A client keeps a failed stream, without a final change, until it has delivered the reset.
            ([.., last], Some(time)) => (last, time),
            _ => return false,
        };
        change.kind == StreamChange::Detached && end_time >= change.time + RESUME_WINDOW / 2
    }

    pub fn is_fatal(&self) -> bool {
        let duration = self.fault.period.end - self.fault.period.start;
        let timeout = if self.position == 0 {
            DEFAULT_RESUME_TIMEOUT
        } else {
            RESUME_WINDOW
        };
        self.is_at_stream_end && (self.fault.kind.ends_streams() || duration >= timeout)
    }

    fn cuts_destination_connection(&self) -> bool {
        self.is_at_stream_end
            && self.position == EXIT_POSITION
            && (self.fault.kind != FaultKind::Pause || self.fault.machine_index.is_some())
    }

    /// Returns the period from the fault to the recovery.
    pub fn get_wait_period(&self) -> Range<Duration> {
        self.fault.period.start..self.recovery_time.unwrap_or(get_effect_end(self.fault))
    }

    fn get_period(&self) -> Range<Duration> {
        let end = if self.is_fatal() {
            NEVER
        } else if self.cuts_destination_connection() {
            // The exit's connection to the destination survives the cut, with its retransmission backoff.
            self.recovery_time
                .unwrap_or_default()
                .max(get_backoff_end(&self.fault.period))
        } else {
            self.get_wait_period().end
        };
        let start = match self.fault.kind {
            FaultKind::Terminate if self.is_fatal() && self.position > 0 => self.find_loss_time(),
            _ => Duration::ZERO,
        };
        start.max(self.start_time)..end + BACKLOG_TIME
    }

    /// Returns when the stream left the last circuit on which its far end answered. A far end serves
    /// its streams while it drains.
    fn find_loss_time(&self) -> Duration {
        let changes = &self.stream.changes;
        let is_answer = |change: &Change| change.kind == StreamChange::Opened;
        (changes.iter().rposition(is_answer)).map_or(Duration::ZERO, |index| {
            changes.get(index + 1).map_or(NEVER, |change| change.time)
        })
    }

    /// Returns whether `fault` is a drain of the stream's far end that has outlasted the recovery.
    pub fn has_recovered_during_drain(&self, fault: &FaultRecord) -> bool {
        fault.kind == FaultKind::Terminate
            && self.path.last() == Some(&fault.node.as_str())
            && (self.recovery_time).is_some_and(|time| time < self.find_loss_time())
    }
}

impl<'a> Attachment<'a> {
    /// Returns `None` unless the change at `index` attaches the stream.
    fn new(
        topology: &Topology<'a>,
        node: &'a str,
        stream: &'a StreamRecord,
        index: usize,
        history_end_time: Duration,
    ) -> Option<Self> {
        let Change {
            time,
            kind: StreamChange::Attached { channel, .. },
            ..
        } = stream.changes[index]
        else {
            return None;
        };
        let later_changes = match &stream.changes[index + 1..] {
            [
                Change {
                    kind: StreamChange::Opened,
                    ..
                },
                changes @ ..,
            ]
            | changes => changes,
        };
        let period = time..later_changes
            .first()
            .map_or(history_end_time, |change| change.time);
        let is_outbound = topology.is_outbound_at(channel, node);
        let mut path = topology.trace_path(channel, is_outbound);
        if !stream.is_client {
            path.reverse();
        }
        // A fault that precedes the attachment counts if the circuit had not yet recovered from it.
        let circuit_period = topology.get_start_time(channel, is_outbound)?..period.end;
        let mut faults = topology.list_faults_on_path(&path);
        faults.retain(|(_, fault)| {
            fault.overlaps_period(&circuit_period) && time <= get_effect_end(fault)
        });
        // A process that was killed has recorded no end of the stay.
        let exits = faults
            .iter()
            .filter(|(_, fault)| fault.node == node && fault.kind.ends_process());
        let exit_time = exits
            .map(|(_, fault)| fault.period.start)
            .min()
            .unwrap_or(NEVER);
        faults.retain(|(_, fault)| fault.period.start <= exit_time);
        Some(Self {
            node,
            stream,
            path,
            period,
            completion_time: topology.find_completion_time(channel, is_outbound)?,
            request_time: topology.find_request_time(channel, is_outbound)?,
            teardown_time: topology
                .get_teardown_time(channel, is_outbound)
                .unwrap_or(history_end_time),
            later_changes,
            history_end_time,
            faults,
        })
    }

    fn assess_faults(&self, topology: &Topology<'a>, load: &LoadIndex<'a>) -> Vec<Disruption<'a>> {
        let later_disruptions = self.assess_faults_while_detached(topology, load);
        // A client that was lost while detached has waited until then.
        let client_loss = later_disruptions
            .iter()
            .find(|disruption| disruption.is_fatal())
            .filter(|loss| loss.position == 0);
        let end_time = client_loss.map_or(NEVER, |loss| loss.fault.period.start);
        let faults = self.faults.iter();
        let disruptions = faults
            .map(|&(position, fault)| self.assess_fault(position, fault, topology, load))
            .chain(later_disruptions);
        disruptions
            .map(|disruption| Disruption {
                recovery_time: disruption.recovery_time.map(|time| time.min(end_time)),
                ..disruption
            })
            .collect()
    }

    fn assess_fault(
        &self,
        position: usize,
        fault: &'a FaultRecord,
        topology: &Topology<'a>,
        load: &LoadIndex<'a>,
    ) -> Disruption<'a> {
        let (flow, connection) = load.find_connection(self.node, self.stream).unzip();
        let teardown_delay = self.measure_teardown(fault, topology);
        let has_survived = teardown_delay.is_none() && self.period.end > get_effect_end(fault);
        let is_far_end = position >= EXIT_POSITION
            && position + 1 == self.path.len()
            && topology.may_be_far_end(self.stream.name, self.path[position]);
        Disruption {
            fault,
            position,
            path: self.path.clone(),
            node: self.node,
            stream: self.stream,
            is_at_stream_end: fault.peer.is_none()
                && fault.kind != FaultKind::ChangeAddress
                && (position == 0 || is_far_end),
            teardown_delay,
            start_time: match fault.kind {
                FaultKind::Terminate => fault.period.start.max(self.period.start),
                // A wait that this fault began counts for the stay on which it began.
                _ if self.period.start > fault.period.end => self.period.start,
                _ => fault.period.start,
            },
            recovery_time: self
                .find_recovery_time(|time| {
                    flow.map_or(time, |flow| load.find_end_of_wait(flow, time))
                })
                .filter(|_| !has_survived),
            flow,
            connection,
        }
    }

    /// Returns the faults of the stream's client or far end after this stay and before the next,
    /// when no circuit connected the stream to them.
    fn assess_faults_while_detached(
        &self,
        topology: &Topology<'a>,
        load: &LoadIndex<'a>,
    ) -> Vec<Disruption<'a>> {
        if self.later_changes.first().map(|change| change.kind) != Some(StreamChange::Detached) {
            return Vec::new();
        }
        let end_time = self
            .later_changes
            .get(1)
            .map_or(self.history_end_time, |change| change.time);
        let faults = topology.list_faults_on_path(&self.path).into_iter();
        faults
            .filter(|(_, fault)| (self.period.end..end_time).contains(&fault.period.start))
            .map(|(position, fault)| Disruption {
                teardown_delay: None,
                ..self.assess_fault(position, fault, topology, load)
            })
            .filter(|disruption| disruption.is_fatal() || disruption.cuts_destination_connection())
            .collect()
    }

    fn measure_teardown(&self, fault: &FaultRecord, topology: &Topology) -> Option<Duration> {
        let breaks_circuit = match fault.kind {
            FaultKind::Terminate => false,
            // A client's spare can be joined later, to a circuit from the service's new address.
            FaultKind::ChangeAddress => {
                fault.node == self.node || self.request_time <= fault.period.start
            }
            FaultKind::Cut if self.is_within_failed_machine(fault) => false,
            // A build that the fault delayed can complete afterwards, with the restarted process too.
            _ if self.completion_time > topology.find_earliest_end(fault) => false,
            kind => {
                kind.ends_process() || fault.period.end >= fault.period.start + MAX_TEARDOWN_DELAY
            }
        };
        let wait = fault.period.start
            ..self
                .teardown_time
                .min(fault.period.start + MAX_TEARDOWN_DELAY);
        let is_observer_stopped =
            topology
                .list_faults_on_path(&[self.node])
                .iter()
                .any(|(_, fault)| {
                    fault.overlaps_period(&wait)
                        && (fault.kind.ends_process() || fault.kind == FaultKind::Pause)
                });
        let delay = self.teardown_time.saturating_sub(fault.period.start);
        (breaks_circuit && !is_observer_stopped).then_some(delay)
    }

    fn is_within_failed_machine(&self, fault: &FaultRecord) -> bool {
        let parts = self.faults.iter().filter(|(_, other)| {
            other.machine_index == fault.machine_index && other.period == fault.period
        });
        fault.machine_index.is_some() && parts.count() == self.path.len()
    }

    /// Returns when a client that left the circuit had resumed or closed the stream.
    fn find_recovery_time(
        &self,
        find_next_byte: impl Fn(Duration) -> Duration,
    ) -> Option<Duration> {
        self.later_changes
            .first()
            .filter(|change| self.stream.is_client && !change.is_final())?;
        let outcome = self
            .later_changes
            .iter()
            .find(|change| change.kind == StreamChange::Opened || change.is_final());
        Some(match outcome {
            Some(change) if change.is_final() => change.time,
            Some(change) => find_next_byte(change.time),
            // A stream that has not opened yet continues under a new name if it changes its exit.
            None if self
                .stream
                .changes
                .iter()
                .all(|change| change.kind != StreamChange::Opened) =>
            {
                return None;
            }
            None => self.history_end_time,
        })
    }
}

/// What the applications saw.
#[derive(Default)]
pub struct LoadIndex<'a> {
    /// By client node and source port: each connection to the proxy, and its flow.
    connections: HashMap<(&'a str, u16), Vec<(FlowName<'a>, &'a ProxyConnection)>>,
    /// The periods in which each flow waited for data.
    waits: HashMap<FlowName<'a>, Vec<Range<Duration>>>,
}

impl<'a> LoadIndex<'a> {
    pub fn new(records: &'a Records) -> Self {
        let mut index = Self::default();
        for (name, workload) in &records.workloads {
            for connection in &workload.connections {
                let key = (connection.node.as_str(), connection.port);
                index
                    .connections
                    .entry(key)
                    .or_default()
                    .push(((name, connection.flow_index), connection));
            }
            let exchange_waits = workload.exchanges.iter().filter_map(|exchange| {
                exchange.timing.map(|timing| {
                    (
                        exchange.flow_index,
                        timing.start_time..timing.first_byte_time,
                    )
                })
            });
            let gaps = workload
                .gaps
                .iter()
                .map(|gap| (gap.flow_index, gap.period.clone()));
            for (flow_index, wait) in exchange_waits.chain(gaps) {
                index
                    .waits
                    .entry((name, flow_index))
                    .or_default()
                    .push(wait);
            }
        }
        index
    }

    pub fn find_connection(
        &self,
        node: &'a str,
        stream: &StreamRecord,
    ) -> Option<(FlowName<'a>, &'a ProxyConnection)> {
        let connections = self.connections.get(&(node, stream.application_port?))?;
        let stream_time = stream.changes.first()?.time;
        connections
            .iter()
            .min_by_key(|(_, connection)| connection.time.abs_diff(stream_time))
            .copied()
    }

    /// Returns when the application that was waiting at `time` got its next byte.
    fn find_end_of_wait(&self, flow: FlowName<'a>, time: Duration) -> Duration {
        let waits = self.waits.get(&flow).into_iter().flatten();
        waits
            .filter(|wait| wait.contains(&time))
            .map(|wait| wait.end)
            .min()
            .unwrap_or(time)
    }
}
