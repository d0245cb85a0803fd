//! Circuit setup: requests, answers, and the join of a relay's two channels.

use std::{mem, time::Instant};

use finchway_protocol::{
    ProtocolError,
    cell::{Cell, CellSize},
    frame::{CircuitId, CircuitPurpose, CreateRequest, Demand, Frame},
    handshake::{HandshakeReply, HopKeys},
    hop::{HopRole, MIN_FAR_END_POSITION},
    identity::Identity,
    message::{ControlMessage, Message, PayloadWriter},
    onion::{MAX_HOP_COUNT, Onion},
    reason::{ExtendFailure, RefusalReason, TeardownReason},
};
use finchway_scheduler::priority::FlowClass;

use super::Engine;
use crate::{
    circuit::{
        cell_queue::CellBatch,
        channel::{Channel, Role},
        multiplexer::Multiplexer,
    },
    command::WorkerCommand,
    effect::{CircuitUpdate, Effect},
    egress::FlowOwner,
    history::{ChannelName, Direction, Event},
    memory::Permit,
    statistics::count_reason,
    table::{Address, ChannelKey, LinkKey},
};

impl Engine {
    /// Sends `request` on a link, unless that is closed. The answer is a [`CircuitUpdate::Message`]:
    /// `Extended` or `ExtendFailed`.
    pub fn request_circuit(
        &mut self,
        link: LinkKey,
        request: CreateRequest,
        now: Instant,
    ) -> Option<ChannelKey> {
        self.now = now;
        let key = self.send_create(link, request);
        if key.is_none() {
            self.close_link(link, TeardownReason::LinkClosed);
        }
        self.finish_event();
        key
    }

    fn send_create(&mut self, link_key: LinkKey, request: CreateRequest) -> Option<ChannelKey> {
        let circuit_id = self.links.get_mut(link_key)?.allocate_circuit_id()?;
        let role = Role::Requested(self.now + self.suspended_duration);
        let key = self.insert_channel(link_key, circuit_id, role);
        if self.links[link_key].has_request_backlog() {
            self.report_refusal(key, RefusalReason::HandshakeBacklog);
            return Some(key);
        }
        self.channels[key].set_purpose(request.purpose);
        self.links[link_key].record_admitted_channel();
        let channel = self.channels[key].name;
        self.history.record_event(|| Event::Requested { channel });
        self.send_control_frame(
            link_key,
            &Frame::Create {
                circuit_id,
                request,
            },
        );
        Some(key)
    }

    pub(super) fn admit_circuit(&mut self, key: ChannelKey, permit: Permit) {
        if let Some(channel) = self.channels.get_mut(key) {
            channel.set_permit(permit);
            self.links[channel.link].record_admitted_channel();
        }
    }

    pub(super) fn accept_circuit(&mut self, key: ChannelKey, reply: HandshakeReply, onion: Onion) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        channel.onion = onion;
        if let Some(multiplexer) = channel.get_multiplexer() {
            multiplexer.record_handshake(self.now);
        }
        self.statistics.circuit_count += 1;
        self.history.record_event(|| Event::Created {
            channel: channel.name,
            direction: Direction::Sent,
        });
        let (link, circuit_id) = (channel.link, channel.get_circuit_id());
        self.send_control_frame(link, &Frame::Created { circuit_id, reply });
    }

    pub(super) fn refuse_circuit(&mut self, key: ChannelKey, reason: RefusalReason) {
        if let Some(channel) = self.channels.get(key) {
            self.send_refusal(channel.link, channel.get_circuit_id(), reason);
            self.tear_down_refused_channel(key);
        }
    }

    /// Returns false if the circuit was a standby for whose traffic the node has no room.
    pub(super) fn admit_traffic(&mut self, key: ChannelKey, byte_count: usize) -> bool {
        let Err(reason) = self.channels[key].record_carried(byte_count) else {
            return true;
        };
        self.count_refusal(reason);
        self.tear_down_circuit(key, TeardownReason::ActivationRefused);
        false
    }

    pub(super) fn count_refusal(&mut self, reason: RefusalReason) {
        count_reason(&mut self.statistics.refusal_counts, reason);
    }

    /// Adds a layer to a client's circuit.
    pub(super) fn add_hop(&mut self, key: ChannelKey, identity: Identity, keys: &HopKeys) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        self.statistics.circuit_count += u64::from(channel.onion.is_empty());
        channel.onion.add_hop(keys);
        let is_complete = channel.onion.get_last_position() >= Some(MIN_FAR_END_POSITION);
        let Some(multiplexer) = channel.get_multiplexer() else {
            return;
        };
        multiplexer.add_hop(identity, is_complete, self.suspended_duration, self.now);
        for cell in multiplexer.early_cells.take().into_iter().flatten() {
            if let Err(error) = self.open_cells(key, &[&cell], Demand::Low) {
                return self.reject_circuit_input(key, error);
            }
        }
    }

    pub(super) fn become_far_end(&mut self, key: ChannelKey, keys: &HopKeys) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        let Some(multiplexer) = channel.get_multiplexer() else {
            return;
        };
        assert!(
            multiplexer.streams.is_empty(),
            "a circuit with streams cannot change its side"
        );
        *multiplexer = Multiplexer::new(false, self.now);
        channel.onion.add_far_end_layer(keys);
    }

    /// The join continues on the worker of `inbound`. A later teardown takes
    /// the same command queue, so it cannot overtake the join.
    pub(super) fn join_outbound_channel(
        &mut self,
        key: ChannelKey,
        inbound: Address,
        reply: HandshakeReply,
    ) {
        // Forwarding would omit these cells.
        if (self.get_multiplexer(key))
            .is_some_and(|end| end.early_cells.iter().flatten().next().is_some())
        {
            self.reject_circuit_input(
                key,
                ProtocolError::Unexpected("a cell before the handshake"),
            );
        }
        let outbound = self
            .start_forwarding(key, inbound)
            .map(|name| (self.to_address(key), name));
        let command = WorkerCommand::Join {
            key: inbound.key,
            outbound,
            reply,
        };
        self.send_command(inbound.worker, command);
    }

    pub(super) fn join_inbound_channel(
        &mut self,
        key: ChannelKey,
        outbound: Option<(Address, ChannelName)>,
        reply: HandshakeReply,
    ) {
        let Some((outbound, next)) = outbound else {
            return self.tear_down_circuit(key, TeardownReason::LinkClosed);
        };
        let Some(channel) = self.start_forwarding(key, outbound) else {
            return self.tear_down_other_channel(outbound, TeardownReason::Neighbor, None);
        };
        self.history
            .record_event(|| Event::Joined { channel, next });
        if let Some(client) = self.scheduler.get_client(self.channels[key].flow) {
            self.send_command(
                outbound.worker,
                WorkerCommand::AssignClient(outbound.key, client),
            );
        }
        self.send_control_message(key, ControlMessage::Extended(reply));
    }

    pub(super) fn send_control_message(&mut self, key: ChannelKey, message: ControlMessage) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        if let Some(multiplexer) = channel.get_multiplexer() {
            multiplexer.record_control_message(&message, self.now);
        }
        let message = Message::Control(message);
        let encode_cell = |size| {
            let mut cell = Cell::zeroed(size);
            let mut writer = PayloadWriter::new(&mut cell[..channel.onion.get_payload_size(size)]);
            writer.append_message(&message).then_some(cell)
        };
        let cell = encode_cell(CellSize::Small).or_else(|| encode_cell(CellSize::Large));
        let cell = cell.expect("every control message fits a large cell");
        let batch = CellBatch::new(&[&cell], false, self.now).expect("a cell has a valid length");
        self.enqueue_cells(key, batch, Demand::Low);
    }

    pub(super) fn handle_create(
        &mut self,
        link_key: LinkKey,
        circuit_id: CircuitId,
        request: CreateRequest,
        is_excess: bool,
    ) -> Result<(), ProtocolError> {
        self.links[link_key].accept_circuit_id(circuit_id)?;
        let control_flow = self.links[link_key].control_flow;
        let is_guard =
            HopRole::for_relay(request.position, request.purpose) == Some(HopRole::Guard);
        let exceeds_share = is_guard
            && self
                .scheduler
                .exceeds_low_rate_share(control_flow, self.now);
        let refusal = match request.purpose {
            _ if is_excess => Some(RefusalReason::HandshakeBacklog),
            CircuitPurpose::Unknown(_) => Some(RefusalReason::Unsupported),
            _ if usize::from(request.position) >= MAX_HOP_COUNT => Some(RefusalReason::Role),
            CircuitPurpose::Normal if exceeds_share => Some(RefusalReason::PeerShare),
            _ => None,
        };
        if let Some(reason) = refusal {
            self.send_refusal(link_key, circuit_id, reason);
            return Ok(());
        }
        let role = Role::End(Box::new(Multiplexer::new(false, self.now)));
        let key = self.insert_channel(link_key, circuit_id, role);
        self.channels[key].set_purpose(request.purpose);
        if is_guard {
            let flow = self.channels[key].flow;
            self.scheduler
                .assign_link_client(flow, control_flow, self.now);
            self.egress
                .mark_client_link(self.links[link_key].socket_index);
        }
        self.effects.push_back(Effect::CircuitRequested {
            link: link_key,
            key,
            request,
        });
        Ok(())
    }

    pub(super) fn handle_created(
        &mut self,
        key: ChannelKey,
        reply: HandshakeReply,
    ) -> Result<(), ProtocolError> {
        let mut multiplexer = Box::new(Multiplexer::new(true, self.now));
        multiplexer.requested_at = self.check_requested(key)?;
        let channel = &mut self.channels[key];
        channel.role = Role::End(multiplexer);
        self.history.record_event(|| Event::Created {
            channel: channel.name,
            direction: Direction::Received,
        });
        self.report_circuit(key, CircuitUpdate::Message(ControlMessage::Extended(reply)));
        Ok(())
    }

    pub(super) fn handle_refused(
        &mut self,
        key: ChannelKey,
        reason: RefusalReason,
    ) -> Result<(), ProtocolError> {
        self.check_requested(key)?;
        let channel = &self.channels[key];
        self.record_refusal(
            channel.link,
            channel.get_circuit_id(),
            Direction::Received,
            reason,
        );
        self.report_refusal(key, reason);
        Ok(())
    }

    /// Ends a channel that this node has requested.
    fn report_refusal(&mut self, key: ChannelKey, reason: RefusalReason) {
        let answer = ControlMessage::ExtendFailed(ExtendFailure::Refused(reason));
        self.report_circuit(key, CircuitUpdate::Message(answer));
        self.tear_down_refused_channel(key);
    }

    /// Returns the time of the channel's unanswered request.
    fn check_requested(&self, key: ChannelKey) -> Result<Instant, ProtocolError> {
        match self.channels[key].role {
            Role::Requested(time) => Ok(time),
            _ => Err(ProtocolError::Unexpected("an answer without a request")),
        }
    }

    fn insert_channel(
        &mut self,
        link_key: LinkKey,
        circuit_id: CircuitId,
        role: Role,
    ) -> ChannelKey {
        let key = self.channels.peek_next_key();
        let link = &mut self.links[link_key];
        link.insert_channel(circuit_id, key, self.now);
        let name = link.derive_channel_name(circuit_id);
        let flow = self.scheduler.add_flow(
            link.socket_index,
            FlowClass::Circuit,
            FlowOwner::Channel(key),
        );
        self.channels.insert(Channel::new(
            link_key,
            link.socket_index,
            name,
            flow,
            role,
            self.now,
        ))
    }

    fn start_forwarding(&mut self, key: ChannelKey, other_channel: Address) -> Option<ChannelName> {
        let channel = self.channels.get_mut(key)?;
        let name = channel.name;
        if let Role::End(multiplexer) =
            mem::replace(&mut channel.role, Role::Forwarding(other_channel))
        {
            self.detach_all_streams(key, &multiplexer, None);
        }
        self.report_circuit(key, CircuitUpdate::Joined);
        Some(name)
    }

    fn send_refusal(&mut self, link_key: LinkKey, circuit_id: CircuitId, reason: RefusalReason) {
        self.count_refusal(reason);
        self.record_refusal(link_key, circuit_id, Direction::Sent, reason);
        self.send_control_frame(link_key, &Frame::Refused { circuit_id, reason });
    }

    fn record_refusal(
        &mut self,
        link_key: LinkKey,
        circuit_id: CircuitId,
        direction: Direction,
        reason: RefusalReason,
    ) {
        let link = &self.links[link_key];
        self.history.record_event(|| Event::Refused {
            channel: link.derive_channel_name(circuit_id),
            direction,
            reason,
            link_min_rtt_us: self.egress.get_min_rtt(link.socket_index).as_micros() as u64,
        });
    }
}
