//! Spreads the demotion of a circuit, whose client exceeds its low-rate share at a hop, to both
//! directions and to all later hops. Those then neither prioritize nor refuse new users for its traffic.
//! A client's mark on an excess circuit spreads in the same way.

use finchway_protocol::frame::{CircuitId, Frame};

use super::Forwarder;
use crate::{
    circuit::channel::Role,
    command::WorkerCommand,
    engine::{context::Context, links::Links},
    table::ChannelKey,
};

impl Forwarder {
    /// Demotes this channel and the circuit's other one, and tells the next hop.
    pub fn demote_circuit(&mut self, key: ChannelKey, links: &mut Links, context: &mut Context) {
        // This also ends the exchange of commands between the two channels.
        if let Some(channel) = self.channels.get(key)
            && context.scheduler.demote_flow(channel.flow, context.now)
        {
            let create_frame = |circuit_id| Frame::Demote { circuit_id };
            self.propagate_class(key, WorkerCommand::Demote, create_frame, links, context);
        }
    }

    /// Like [`Self::demote_circuit`], for a client's mark.
    pub fn mark_excess_circuit(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some(channel) = self.channels.get(key)
            && context
                .scheduler
                .mark_excess_flow(channel.flow, context.now)
        {
            let create_frame = |circuit_id| Frame::Excess { circuit_id };
            self.propagate_class(key, WorkerCommand::MarkExcess, create_frame, links, context);
        }
    }

    /// Counts low-rate cells of `wire_bytes` at the circuit's client, which keeps its shares of later hops.
    pub(super) fn record_own_low_rate_load(
        &mut self,
        key: ChannelKey,
        wire_bytes: usize,
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some(load) = (self.get_multiplexer(key)).and_then(|end| end.low_rate_load.as_mut()) {
            load.record_cells(wire_bytes, context.now);
            self.send_due_excess_mark(key, links, context);
        }
    }

    /// At the circuit's client, sends a mark or renews it before it expires at the hops.
    pub(super) fn send_due_excess_mark(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        let load = (self.get_multiplexer(key)).and_then(|end| end.low_rate_load.as_mut());
        if load.is_some_and(|load| load.take_due_mark(context.now)) {
            let channel = &self.channels[key];
            let circuit_id = channel.get_circuit_id();
            links.send_control_frame(channel.link, &Frame::Excess { circuit_id }, context);
        }
    }

    fn propagate_class(
        &self,
        key: ChannelKey,
        create_command: fn(ChannelKey) -> WorkerCommand,
        create_frame: fn(CircuitId) -> Frame<'static>,
        links: &mut Links,
        context: &mut Context,
    ) {
        let channel = &self.channels[key];
        if let Role::Forwarding(other) = channel.role {
            context.send_command(other.worker, create_command(other.key));
        }
        if !channel.is_inbound {
            let frame = create_frame(channel.get_circuit_id());
            links.send_control_frame(channel.link, &frame, context);
        }
    }
}
