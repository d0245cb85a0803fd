//! Circuit setup: requests, answers, and the join of a relay's two channels.

use std::{mem, time::Duration};

use finchway_protocol::{
    ProtocolError,
    cell::{Cell, CellSize},
    credit::{CIRCUIT_WINDOW, ReceiveWindow, SendCredit},
    frame::{CircuitId, CreateRequest, Demand, Frame},
    handshake::{HandshakeReply, HopKeys},
    identity::Identity,
    message::{ControlMessage, Message, PayloadWriter},
    onion::{MAX_HOP_COUNT, Onion},
    reason::{ExtendFailure, RefusalReason, TeardownReason},
};
use tokio::sync::oneshot;

use super::{
    FlowOwner, Worker,
    cell_queue::CellBatch,
    channel::{Channel, Role},
    link::UNUSED_TIMEOUT,
    multiplexer::Multiplexer,
    teardown::Origin,
};
use crate::{
    BuildError, Circuit, Permit,
    history::{ChannelName, Direction, Event},
    shared::Address,
    table::Key,
};

/// A later request could cross the initiator's close of the unused link.
const MAX_REUSE_DELAY: Duration = UNUSED_TIMEOUT.saturating_sub(Duration::from_secs(5));

pub(super) type ReplySender = oneshot::Sender<Result<(Circuit, HandshakeReply), BuildError>>;

impl Worker {
    pub fn request_circuit(&mut self, link_key: Key, request: CreateRequest, reply: ReplySender) {
        let Some(link) = self.links.get_mut(link_key) else {
            return;
        };
        let is_unused =
            link.channels.is_empty() && self.now - link.last_written_at >= MAX_REUSE_DELAY;
        if is_unused && !link.session.is_initiator() {
            return self.close_link(link_key, TeardownReason::LinkClosed);
        }
        let circuit_id = CircuitId(link.next_circuit_id);
        let Some(next_circuit_id) = link.next_circuit_id.checked_add(2) else {
            return self.close_link(link_key, TeardownReason::LinkClosed);
        };
        link.next_circuit_id = next_circuit_id;
        let channel = self.insert_channel(link_key, circuit_id, Role::Requested(reply), None);
        self.history.record_event(|| Event::Requested { channel });
        self.send_control_frame(
            link_key,
            &Frame::Create {
                circuit_id,
                request,
            },
        );
    }

    pub fn accept_circuit(&mut self, key: Key, reply: HandshakeReply, onion: Onion) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        channel.onion = onion;
        if let Some(multiplexer) = channel.get_multiplexer() {
            multiplexer.handshake_at = self.now;
        }
        self.statistics.circuit_count += 1;
        self.history.record_event(|| Event::Created {
            channel: channel.name,
            direction: Direction::Sent,
        });
        let (link, circuit_id) = (channel.link, channel.get_circuit_id());
        self.send_control_frame(link, &Frame::Created { circuit_id, reply });
    }

    pub fn refuse_circuit(&mut self, key: Key, reason: RefusalReason) {
        if let Some(channel) = self.channels.get(key) {
            self.send_refusal(channel.link, channel.get_circuit_id(), reason);
            self.remove_channel(key);
        }
    }

    pub fn count_refusal(&mut self, reason: RefusalReason) {
        self.statistics.refusal_counts[reason as usize] += 1;
    }

    /// Adds a layer to a client's circuit.
    pub fn add_hop(&mut self, key: Key, identity: Identity, keys: &HopKeys) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        self.statistics.circuit_count += u64::from(channel.onion.is_empty());
        channel.onion.add_hop(keys);
        if let Some(multiplexer) = channel.get_multiplexer() {
            multiplexer.far_end = Some(identity);
            multiplexer.handshake_at = self.now;
        }
    }

    /// Runs on the worker of `outbound`, and continues on that of `inbound`. A later teardown takes
    /// the same command queue, so it cannot overtake the join.
    pub fn join_circuits(&mut self, inbound: Circuit, outbound: &Circuit, reply: HandshakeReply) {
        let (previous, next) = (inbound.get_address(), outbound.get_address());
        let next_name = self.start_forwarding(next.key, previous);
        self.send_call(previous.worker, move |worker| {
            // Until here the handle keeps the channel from being closed as abandoned.
            drop(inbound);
            let Some(next_name) = next_name else {
                return worker.tear_down_circuit(previous.key, TeardownReason::LinkClosed);
            };
            let Some(channel) = worker.start_forwarding(previous.key, next) else {
                return worker.send_call(next.worker, move |worker| {
                    worker.tear_down_channel(
                        next.key,
                        TeardownReason::Neighbor,
                        Origin::OtherChannel(None),
                    );
                });
            };
            worker.history.record_event(|| Event::Joined {
                channel,
                next: next_name,
            });
            worker.send_control_message(previous.key, ControlMessage::Extended(reply));
        });
    }

    pub fn send_control_message(&mut self, key: Key, message: ControlMessage) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        if let Some(multiplexer) = channel.get_multiplexer() {
            multiplexer.last_used_at = self.now;
        }
        let mut cell = Cell::zeroed(CellSize::Small);
        let mut writer =
            PayloadWriter::new(&mut cell[..channel.onion.get_payload_size(CellSize::Small)]);
        let is_appended = writer.append_message(&Message::Control(message));
        assert!(is_appended, "every control message fits a small cell");
        let batch = CellBatch::new(&[&cell], false, self.now).expect("a cell has a valid length");
        self.enqueue_cells(key, batch, Demand::Low);
    }

    pub(super) fn handle_create(
        &mut self,
        link_key: Key,
        circuit_id: CircuitId,
        request: CreateRequest,
    ) -> Result<(), ProtocolError> {
        let address = self.to_address(self.channels.peek_next_key());
        let link = &mut self.links[link_key];
        if circuit_id.0 <= link.last_peer_circuit_id || circuit_id.0 % 2 == link.next_circuit_id % 2
        {
            return Err(ProtocolError::Unexpected("this circuit identifier"));
        }
        link.last_peer_circuit_id = circuit_id.0;
        let (circuit, notifier) = Circuit::new(self.shared.clone(), address, request.position);
        let admission = match &mut link.acceptor {
            Some(acceptor) if usize::from(request.position) < MAX_HOP_COUNT => {
                acceptor.admit_circuit(request, circuit)
            }
            _ => Err(RefusalReason::Role),
        };
        match admission {
            Ok(permit) => {
                let role = Role::End(Box::new(Multiplexer::new(notifier, self.now)));
                self.insert_channel(link_key, circuit_id, role, Some(permit));
            }
            Err(reason) => self.send_refusal(link_key, circuit_id, reason),
        }
        Ok(())
    }

    pub(super) fn handle_created(
        &mut self,
        key: Key,
        reply: HandshakeReply,
    ) -> Result<(), ProtocolError> {
        self.check_requested(key)?;
        let (circuit, notifier) = Circuit::new(self.shared.clone(), self.to_address(key), 0);
        let role = Role::End(Box::new(Multiplexer::new(notifier, self.now)));
        let channel = &mut self.channels[key];
        self.history.record_event(|| Event::Created {
            channel: channel.name,
            direction: Direction::Received,
        });
        if let Role::Requested(sender) = mem::replace(&mut channel.role, role)
            && sender.send(Ok((circuit, reply))).is_err()
        {
            self.tear_down_circuit(key, TeardownReason::Finished);
        }
        Ok(())
    }

    pub(super) fn handle_refused(
        &mut self,
        key: Key,
        reason: RefusalReason,
    ) -> Result<(), ProtocolError> {
        self.check_requested(key)?;
        if let Some(channel) = self.remove_channel(key) {
            self.record_refusal(
                channel.link,
                channel.get_circuit_id(),
                Direction::Received,
                reason,
            );
            if let Role::Requested(sender) = channel.role {
                drop(sender.send(Err(ExtendFailure::Refused(reason).into())));
            }
        }
        Ok(())
    }

    fn check_requested(&self, key: Key) -> Result<(), ProtocolError> {
        match self.channels[key].role {
            Role::Requested(_) => Ok(()),
            _ => Err(ProtocolError::Unexpected("an answer without a request")),
        }
    }

    /// Only an inbound channel has a `permit`.
    fn insert_channel(
        &mut self,
        link_key: Key,
        circuit_id: CircuitId,
        role: Role,
        permit: Option<Permit>,
    ) -> ChannelName {
        let key = self.channels.peek_next_key();
        let link = &mut self.links[link_key];
        link.insert_channel(circuit_id, key, self.now);
        let name = ChannelName {
            link: link.history_name,
            circuit: circuit_id.0,
        };
        self.channels.insert(Channel {
            link: link_key,
            socket_index: link.socket_index,
            name,
            flow: self
                .scheduler
                .add_circuit_flow(link.socket_index, FlowOwner::Channel(key)),
            is_inbound: permit.is_some(),
            role,
            onion: Onion::default(),
            queue: Default::default(),
            credit: SendCredit::new(CIRCUIT_WINDOW, self.now),
            window: ReceiveWindow::new(CIRCUIT_WINDOW, self.now),
            charge: Default::default(),
            is_draining: false,
            last_wait: Default::default(),
            digests: Default::default(),
            permit,
        });
        name
    }

    fn start_forwarding(&mut self, key: Key, other_channel: Address) -> Option<ChannelName> {
        let channel = self.channels.get_mut(key)?;
        let name = channel.name;
        if let Role::End(multiplexer) =
            mem::replace(&mut channel.role, Role::Forwarding(other_channel))
        {
            self.detach_all_streams(&multiplexer, None);
        }
        Some(name)
    }

    fn send_refusal(&mut self, link_key: Key, circuit_id: CircuitId, reason: RefusalReason) {
        self.count_refusal(reason);
        self.record_refusal(link_key, circuit_id, Direction::Sent, reason);
        self.send_control_frame(link_key, &Frame::Refused { circuit_id, reason });
    }

    fn record_refusal(
        &mut self,
        link_key: Key,
        circuit_id: CircuitId,
        direction: Direction,
        reason: RefusalReason,
    ) {
        let link = &self.links[link_key];
        self.history.record_event(|| Event::Refused {
            channel: ChannelName {
                link: link.history_name,
                circuit: circuit_id.0,
            },
            direction,
            reason,
            link_min_rtt_us: self.gate.get_min_rtt(link.socket_index).as_micros() as u64,
        });
    }
}

#[cfg(test)]
mod tests;
