//! The checks that compare what two nodes recorded. They use causal order and no clock.

use std::collections::BTreeMap;

use finchway_protocol::reason::{ResetReason, TeardownReason};
use finchway_transport::history::{StreamChange, StreamOffsets};
use serde::Serialize;

use super::topology::{ChannelEnd, Topology};
use crate::records::Records;
use crate::records::node_history::{Change, StreamRecord};

#[derive(Debug, Default, Serialize)]
pub struct IntegrityReport {
    /// Cells for which the digests of sender and receiver were compared.
    pub verified_cell_count: u64,
    /// Resumes and moves at which the offsets of both ends were compared.
    pub verified_resume_count: u64,
    /// Those of them that left a circuit before its teardown.
    pub verified_move_count: u64,
    /// Violations of P1.
    #[serde(skip)]
    pub cell_violations: Vec<String>,
    /// Violations of P2.
    #[serde(skip)]
    pub stream_violations: Vec<String>,
}

impl IntegrityReport {
    pub fn new(topology: &Topology, records: &Records) -> Self {
        let mut report = Self::default();
        for receiver in topology.iter_channel_ends() {
            if let Some(sender) = topology.get_opposite_end(receiver) {
                report.check_cells(sender, receiver);
            }
            // The onion layers also cover the cells after the last checkpoint.
            if receiver
                .record
                .teardown
                .is_some_and(|teardown| teardown.reason == TeardownReason::ProtocolViolation)
            {
                report.cell_violations.push(format!(
                    "{} rejected the input of {:?}",
                    receiver.node, receiver.record.name
                ));
            }
        }
        let mut streams: BTreeMap<u64, Vec<&StreamRecord>> = BTreeMap::new();
        for stream in records
            .histories
            .values()
            .flat_map(|history| &history.streams)
        {
            streams.entry(stream.name).or_default().push(stream);
        }
        for (name, ends) in streams {
            if let Err(violation) = report.check_stream(&ends) {
                report
                    .stream_violations
                    .push(format!("stream {name}: {violation}"));
            }
        }
        report
    }

    fn check_cells(&mut self, sender: ChannelEnd, receiver: ChannelEnd) {
        let sent = &sender.record.sent;
        let sent_count = sent.last().map_or(0, |&(count, _)| count);
        let mut verified_count = 0;
        for &(count, digest) in &receiver.record.received {
            let is_correct = match sent.iter().find(|checkpoint| checkpoint.0 == count) {
                Some(checkpoint) => {
                    verified_count = count;
                    checkpoint.1 == digest
                }
                // Only a recorded teardown shows that the sender's records are complete.
                None => count < sent_count || sender.record.teardown.is_none(),
            };
            if !is_correct {
                let (from, to, name) = (sender.node, receiver.node, sender.record.name);
                return self.cell_violations.push(format!("the first {count} cells that {to} received on {name:?} are not those that {from} sent"));
            }
        }
        self.verified_cell_count += verified_count;
    }

    fn check_stream(&mut self, ends: &[&StreamRecord]) -> Result<(), String> {
        ends.iter()
            .try_for_each(|end| check_monotonic_offsets(end))?;
        let (clients, far_ends): (Vec<&StreamRecord>, Vec<_>) =
            ends.iter().partition(|end| end.is_client);
        let delivery_count = far_ends
            .iter()
            .filter(|end| {
                end.changes
                    .iter()
                    .any(|change| change.offsets.delivered > 0)
            })
            .count();
        if delivery_count > 1 {
            return Err(format!(
                "its first byte was delivered {delivery_count} times"
            ));
        }
        match (&clients[..], far_ends.last()) {
            ([client], Some(far_end)) => {
                let client_changes: Vec<_> = client
                    .changes
                    .iter()
                    .copied()
                    .map(count_buffered_as_delivered)
                    .collect();
                self.compare_ends(&client_changes, &far_end.changes)
            }
            _ => Ok(()),
        }
    }

    /// An attachment orders three changes: the client's request, the far end's attachment, and the
    /// client's receipt of the confirmation. A final change is not followed by any progress.
    fn compare_ends(&mut self, client: &[Change], far_end: &[Change]) -> Result<(), String> {
        check_epochs(client, far_end)?;
        for (index, request) in client.iter().enumerate() {
            let Some(epoch) = get_epoch(request) else {
                continue;
            };
            let Some(attachment) = far_end
                .iter()
                .find(|change| get_epoch(change) == Some(epoch))
            else {
                continue;
            };
            check_causal_pair(request.offsets, attachment.offsets)?;
            if let Some(confirmation) = client
                .get(index + 1)
                .filter(|change| change.kind == StreamChange::Opened)
            {
                check_causal_pair(attachment.offsets, confirmation.offsets)?;
                self.verified_resume_count += u64::from(epoch > 0);
                let is_move = client[..index]
                    .last()
                    .is_some_and(|change| change.kind != StreamChange::Detached);
                self.verified_move_count += u64::from(is_move);
            }
        }
        for (own, peer) in [
            (client.last(), far_end.last()),
            (far_end.last(), client.last()),
        ] {
            if let (Some(own), Some(peer)) = (own, peer.filter(|change| change.is_final())) {
                check_causal_pair(own.offsets, peer.offsets)?;
                if own.kind == StreamChange::Finished && own.offsets.delivered != peer.offsets.sent
                {
                    return Err(format!(
                        "it ended cleanly at offset {} of {}",
                        own.offsets.delivered, peer.offsets.sent
                    ));
                }
            }
        }
        Ok(())
    }
}

fn get_epoch(change: &Change) -> Option<u32> {
    match change.kind {
        StreamChange::Attached { epoch, .. } => Some(epoch),
        _ => None,
    }
}

/// The far end may attach a stream only at rising epochs, and only the client assigns them.
fn check_epochs(client: &[Change], far_end: &[Change]) -> Result<(), String> {
    let epochs: Vec<_> = far_end.iter().filter_map(get_epoch).collect();
    if !epochs.is_sorted_by(|earlier, later| earlier < later) {
        return Err(format!("the far end attached it at the epochs {epochs:?}"));
    }
    // Only a final change shows that the client's records are complete.
    let is_complete = client.last().is_some_and(Change::is_final);
    match epochs.last() {
        Some(&epoch) if is_complete && client.iter().filter_map(get_epoch).max() < Some(epoch) => {
            Err(format!("the client did not assign epoch {epoch}"))
        }
        _ => Ok(()),
    }
}

/// A client acknowledges on receipt. Its buffered bytes are not lost while the stream is open, nor
/// if an application resets the connection, which discards them in plain TCP too.
fn count_buffered_as_delivered(mut change: Change) -> Change {
    if !change.is_final() || change.kind == StreamChange::Reset(ResetReason::ConnectionReset) {
        change.offsets.delivered = change.offsets.received;
    }
    change
}

fn check_monotonic_offsets(end: &StreamRecord) -> Result<(), String> {
    let list_offsets = |offsets: StreamOffsets| {
        [
            offsets.sent,
            offsets.acknowledged,
            offsets.received,
            offsets.delivered,
        ]
    };
    for pair in end.changes.windows(2) {
        let (earlier, later) = (pair[0].offsets, pair[1].offsets);
        if std::iter::zip(list_offsets(earlier), list_offsets(later))
            .any(|(earlier, later)| earlier > later)
        {
            return Err(format!("an offset decreased from {earlier:?} to {later:?}"));
        }
    }
    Ok(())
}

/// Compares one end's offsets with those that the other end had afterwards.
fn check_causal_pair(earlier: StreamOffsets, later: StreamOffsets) -> Result<(), String> {
    if earlier.received > later.sent {
        return Err(format!(
            "{} bytes were received, but only {} were sent",
            earlier.received, later.sent
        ));
    }
    if earlier.acknowledged > later.delivered {
        return Err(format!(
            "{} bytes were acknowledged, but only {} were delivered",
            earlier.acknowledged, later.delivered
        ));
    }
    Ok(())
}
