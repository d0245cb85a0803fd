//! Spreads the demotion of a circuit, whose client exceeds its low-rate share at a hop, to both
//! directions and to all later hops. Those then neither prioritize nor refuse new users for its traffic.
//!
//! A client's mark on an excess circuit ends at the middle, and so does the demotion that follows from it.
//! An exit could otherwise link the sessions that are marked together.

use finchway_protocol::frame::Frame;
use finchway_scheduler::priority::ShareRule;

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
            self.notify_other_channel(key, WorkerCommand::Demote, context);
            if !channel.is_inbound {
                let circuit_id = channel.get_circuit_id();
                links.send_control_frame(channel.link, &Frame::Demote { circuit_id }, context);
            }
        }
    }

    /// Demotes both channels of a marked circuit at its middle.
    pub fn demote_excess_circuit(&mut self, key: ChannelKey, context: &mut Context) {
        if let Some(channel) = self.channels.get(key)
            && context.scheduler.demote_flow(channel.flow, context.now)
        {
            self.notify_other_channel(key, WorkerCommand::DemoteExcess, context);
        }
    }

    /// Marks this channel and the circuit's other one. Only a guard tells the next hop.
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
            self.notify_other_channel(key, WorkerCommand::MarkExcess, context);
            if !channel.is_inbound && context.scheduler.get_client(channel.flow).is_some() {
                let circuit_id = channel.get_circuit_id();
                links.send_control_frame(channel.link, &Frame::Excess { circuit_id }, context);
            }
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
        if let Some(end) = self.get_multiplexer(key) {
            for load in &mut end.low_rate_load {
                load.record_cells(wire_bytes, context.now);
            }
            self.send_due_share_notices(key, links, context);
        }
    }

    /// At the circuit's client, sends a mark or a demotion, or renews it before it expires at the hops.
    pub(super) fn send_due_share_notices(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        let (link, circuit_id) = (channel.link, channel.get_circuit_id());
        for load in (channel.get_multiplexer().into_iter()).flat_map(|end| &mut end.low_rate_load) {
            let frame = match load.take_due_notice(context.now) {
                Some(ShareRule::MarkExcess) => Frame::Excess { circuit_id },
                Some(ShareRule::Demote) => Frame::Demote { circuit_id },
                None => continue,
            };
            links.send_control_frame(link, &frame, context);
        }
    }

    fn notify_other_channel(
        &self,
        key: ChannelKey,
        create_command: fn(ChannelKey) -> WorkerCommand,
        context: &mut Context,
    ) {
        if let Role::Forwarding(other) = self.channels[key].role {
            context.send_command(other.worker, create_command(other.key));
        }
    }
}
