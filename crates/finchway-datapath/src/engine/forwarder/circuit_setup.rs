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

use super::{ClosedEnd, Forwarder};
use crate::{
    circuit::{
        cell_queue::CellBatch,
        channel::{Channel, Role},
        multiplexer::Multiplexer,
    },
    command::WorkerCommand,
    effect::{CircuitUpdate, Effect},
    egress::FlowOwner,
    engine::{context::Context, links::Links},
    history::{ChannelName, Direction, Event},
    memory::Permit,
    stream::token_scope::TokenScope,
    table::{Address, ChannelKey, LinkKey},
};

impl Forwarder {
    pub fn send_create(
        &mut self,
        link_key: LinkKey,
        request: CreateRequest,
        links: &mut Links,
        context: &mut Context,
    ) -> Option<ChannelKey> {
        let circuit_id = links.get_mut(link_key)?.allocate_circuit_id()?;
        let role = Role::Requested(context.now + context.suspended_duration);
        let key = self.insert_channel(link_key, circuit_id, role, links, context);
        if links[link_key].has_request_backlog() {
            self.report_refusal(key, RefusalReason::HandshakeBacklog, links, context);
            return Some(key);
        }
        self.channels[key].set_purpose(request.purpose);
        links[link_key].record_admitted_channel();
        let channel = self.channels[key].name;
        context
            .history
            .record_event(|| Event::Requested { channel });
        links.send_control_frame(
            link_key,
            &Frame::Create {
                circuit_id,
                request,
            },
            context,
        );
        Some(key)
    }

    pub fn admit_circuit(&mut self, key: ChannelKey, permit: Permit, links: &mut Links) {
        if let Some(channel) = self.channels.get_mut(key) {
            channel.set_permit(permit);
            links[channel.link].record_admitted_channel();
        }
    }

    pub fn accept_circuit(
        &mut self,
        key: ChannelKey,
        reply: HandshakeReply,
        onion: Onion,
        links: &mut Links,
        context: &mut Context,
    ) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        channel.onion = onion;
        if let Some(multiplexer) = channel.get_multiplexer() {
            multiplexer.record_handshake(context.now);
        }
        context.statistics.circuit_count += 1;
        self.send_created(key, reply, links, context);
    }

    /// Both channels are inbound, so neither passes on reports, announcements or activations.
    pub fn join_listener(
        &mut self,
        key: ChannelKey,
        listener: Address,
        reply: HandshakeReply,
        links: &mut Links,
        context: &mut Context,
    ) {
        if self.channels.get(key).is_some() {
            self.send_created(key, reply, links, context);
        }
        self.join_outbound_channel(key, listener, None, links, context);
    }

    fn send_created(
        &mut self,
        key: ChannelKey,
        reply: HandshakeReply,
        links: &mut Links,
        context: &mut Context,
    ) {
        let channel = &self.channels[key];
        context.history.record_event(|| Event::Created {
            channel: channel.name,
            direction: Direction::Sent,
        });
        let (link, circuit_id) = (channel.link, channel.get_circuit_id());
        links.send_control_frame(link, &Frame::Created { circuit_id, reply }, context);
    }

    pub fn refuse_circuit(
        &mut self,
        key: ChannelKey,
        reason: RefusalReason,
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some(channel) = self.channels.get(key) {
            self.send_refusal(
                channel.link,
                channel.get_circuit_id(),
                reason,
                links,
                context,
            );
            self.tear_down_refused_channel(key, links, context);
        }
    }

    /// Returns false if the circuit was a standby for whose traffic the node has no room.
    pub(super) fn admit_traffic(
        &mut self,
        key: ChannelKey,
        byte_count: usize,
        links: &mut Links,
        context: &mut Context,
    ) -> bool {
        let Err(reason) = self.channels[key].record_carried(byte_count) else {
            return true;
        };
        context.count_refusal(reason);
        self.tear_down_circuit(key, TeardownReason::ActivationRefused, links, context);
        false
    }

    /// Adds a layer to a client's circuit.
    pub fn add_hop(
        &mut self,
        key: ChannelKey,
        identity: Identity,
        keys: &HopKeys,
        context: &mut Context,
    ) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        context.statistics.circuit_count += u64::from(channel.onion.is_empty());
        channel.onion.add_hop(keys);
        let is_complete = channel.onion.get_last_position() >= Some(MIN_FAR_END_POSITION);
        let Some(multiplexer) = channel.get_multiplexer() else {
            return;
        };
        multiplexer.add_hop(
            identity,
            is_complete,
            context.suspended_duration,
            context.now,
        );
    }

    pub fn become_far_end(
        &mut self,
        key: ChannelKey,
        keys: HopKeys,
        scope: TokenScope,
        context: &mut Context,
    ) {
        let Some(multiplexer) = self.get_multiplexer(key) else {
            return;
        };
        assert!(
            multiplexer.streams.is_empty(),
            "a circuit with streams cannot change its side"
        );
        let low_rate_load = std::mem::take(&mut multiplexer.low_rate_load);
        *multiplexer = Multiplexer::for_service(keys, scope, context.now);
        multiplexer.low_rate_load = low_rate_load;
    }

    /// The join continues on the worker of `inbound`. A later teardown takes
    /// the same command queue, so it cannot overtake the join.
    pub fn join_outbound_channel(
        &mut self,
        key: ChannelKey,
        inbound: Address,
        reply: Option<HandshakeReply>,
        links: &mut Links,
        context: &mut Context,
    ) {
        // Forwarding would omit these cells.
        if (self.get_multiplexer(key))
            .is_some_and(|end| end.early_cells.iter().flatten().next().is_some())
        {
            self.reject_circuit_input(
                key,
                ProtocolError::Unexpected("a cell before the handshake"),
                links,
                context,
            );
        }
        let outbound = self
            .start_forwarding(key, inbound, context)
            .map(|name| (context.to_address(key), name));
        let command = WorkerCommand::Join {
            key: inbound.key,
            outbound,
            reply,
        };
        context.send_command(inbound.worker, command);
    }

    pub fn join_inbound_channel(
        &mut self,
        key: ChannelKey,
        outbound: Option<(Address, ChannelName)>,
        reply: Option<HandshakeReply>,
        links: &mut Links,
        context: &mut Context,
    ) {
        let Some((outbound, next)) = outbound else {
            return self.tear_down_circuit(key, TeardownReason::LinkClosed, links, context);
        };
        // A client extends a spare from its exit to an endpoint.
        let needs_readmission = (self.channels.get(key)).is_some_and(Channel::needs_readmission);
        let Some(channel) = self.start_forwarding(key, outbound, context) else {
            return self.tear_down_other_channel(outbound, TeardownReason::Neighbor, None, context);
        };
        if needs_readmission && !self.readmit_circuit(key, links, context) {
            return;
        }
        context
            .history
            .record_event(|| Event::Joined { channel, next });
        if let Some(client) = context.scheduler.get_client(self.channels[key].flow) {
            context.send_command(
                outbound.worker,
                WorkerCommand::AssignClient(outbound.key, client),
            );
        }
        if let Some(reply) = reply {
            self.send_control_message(key, ControlMessage::Extended(reply), context);
        }
    }

    pub fn send_control_message(
        &mut self,
        key: ChannelKey,
        message: ControlMessage,
        context: &mut Context,
    ) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        channel.is_for_services |= matches!(
            message,
            ControlMessage::Extend {
                purpose: CircuitPurpose::Service | CircuitPurpose::Listener,
                ..
            }
        );
        if let Some(multiplexer) = channel.get_multiplexer() {
            multiplexer.record_control_message(&message, context.now);
        }
        let message = Message::Control(message);
        let encode_cell = |size| {
            let mut cell = Cell::zeroed(size);
            let mut writer = PayloadWriter::new(&mut cell[..channel.onion.get_payload_size(size)]);
            writer.append_message(&message).then_some(cell)
        };
        let cell = encode_cell(CellSize::Small).or_else(|| encode_cell(CellSize::Large));
        let cell = cell.expect("every control message fits a large cell");
        let batch =
            CellBatch::new(&[&cell], false, context.now).expect("a cell has a valid length");
        self.enqueue_cells(key, batch, Demand::Low, context);
    }

    pub fn handle_create(
        &mut self,
        link_key: LinkKey,
        circuit_id: CircuitId,
        request: CreateRequest,
        is_excess: bool,
        links: &mut Links,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        links[link_key].accept_circuit_id(circuit_id)?;
        let control_flow = links[link_key].control_flow;
        let is_guard =
            HopRole::for_relay(request.position, request.purpose) == Some(HopRole::Guard);
        let exceeds_share = is_guard
            && context
                .scheduler
                .exceeds_low_rate_share(control_flow, context.now);
        let refusal = match request.purpose {
            _ if is_excess => Some(RefusalReason::HandshakeBacklog),
            CircuitPurpose::Unknown(_) => Some(RefusalReason::Unsupported),
            _ if usize::from(request.position) >= MAX_HOP_COUNT => Some(RefusalReason::Role),
            CircuitPurpose::Normal if exceeds_share => Some(RefusalReason::PeerShare),
            _ => None,
        };
        if let Some(reason) = refusal {
            self.send_refusal(link_key, circuit_id, reason, links, context);
            return Ok(());
        }
        let role = Role::End(Box::new(Multiplexer::new(false, context.now)));
        let key = self.insert_channel(link_key, circuit_id, role, links, context);
        self.channels[key].set_purpose(request.purpose);
        if is_guard {
            let flow = self.channels[key].flow;
            context
                .scheduler
                .assign_link_client(flow, control_flow, context.now);
        }
        context.effects.push_back(Effect::CircuitRequested {
            link: link_key,
            key,
            request,
        });
        Ok(())
    }

    pub fn handle_created(
        &mut self,
        key: ChannelKey,
        reply: HandshakeReply,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let mut multiplexer = Box::new(Multiplexer::new(true, context.now));
        multiplexer.requested_at = self.check_requested(key)?;
        let channel = &mut self.channels[key];
        channel.role = Role::End(multiplexer);
        context.history.record_event(|| Event::Created {
            channel: channel.name,
            direction: Direction::Received,
        });
        context.report_circuit(key, CircuitUpdate::Message(ControlMessage::Extended(reply)));
        Ok(())
    }

    pub fn handle_refused(
        &mut self,
        key: ChannelKey,
        reason: RefusalReason,
        links: &mut Links,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        self.check_requested(key)?;
        let channel = &self.channels[key];
        self.record_refusal(
            channel.link,
            channel.get_circuit_id(),
            Direction::Received,
            reason,
            links,
            context,
        );
        self.report_refusal(key, reason, links, context);
        Ok(())
    }

    /// Ends a channel that this node has requested.
    fn report_refusal(
        &mut self,
        key: ChannelKey,
        reason: RefusalReason,
        links: &mut Links,
        context: &mut Context,
    ) {
        let answer = ControlMessage::ExtendFailed(ExtendFailure::Refused(reason));
        context.report_circuit(key, CircuitUpdate::Message(answer));
        self.tear_down_refused_channel(key, links, context);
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
        links: &mut Links,
        context: &mut Context,
    ) -> ChannelKey {
        let key = self.channels.peek_next_key();
        let link = &mut links[link_key];
        link.insert_channel(circuit_id, key, context.now);
        let name = link.derive_channel_name(circuit_id);
        let flow = context.scheduler.add_flow(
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
            context.now,
        ))
    }

    fn start_forwarding(
        &mut self,
        key: ChannelKey,
        other_channel: Address,
        context: &mut Context,
    ) -> Option<ChannelName> {
        let channel = self.channels.get_mut(key)?;
        let name = channel.name;
        if let Role::End(multiplexer) =
            mem::replace(&mut channel.role, Role::Forwarding(other_channel))
        {
            self.closed_ends.push_back(ClosedEnd {
                key,
                multiplexer,
                permit: None,
            });
        }
        context.report_circuit(key, CircuitUpdate::Joined);
        Some(name)
    }

    fn send_refusal(
        &mut self,
        link_key: LinkKey,
        circuit_id: CircuitId,
        reason: RefusalReason,
        links: &mut Links,
        context: &mut Context,
    ) {
        context.count_refusal(reason);
        self.record_refusal(
            link_key,
            circuit_id,
            Direction::Sent,
            reason,
            links,
            context,
        );
        links.send_control_frame(link_key, &Frame::Refused { circuit_id, reason }, context);
    }

    fn record_refusal(
        &mut self,
        link_key: LinkKey,
        circuit_id: CircuitId,
        direction: Direction,
        reason: RefusalReason,
        links: &mut Links,
        context: &mut Context,
    ) {
        let link = &links[link_key];
        context.history.record_event(|| Event::Refused {
            channel: link.derive_channel_name(circuit_id),
            direction,
            reason,
            link_min_rtt_us: context.egress.get_min_rtt(link.socket_index).as_micros() as u64,
        });
    }
}
