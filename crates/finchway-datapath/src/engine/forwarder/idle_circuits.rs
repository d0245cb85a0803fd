//! Tells every hop that a circuit is idle, so that links with only such circuits send few heartbeats.
//!
//! The node that built the circuit declares it idle, and any cell revokes that at each hop that it
//! passes. A relay passes the declaration on only once it has seen no cell for seconds itself, which
//! limits its use as a signal. See `journal/idle-circuits.md`.

use finchway_protocol::frame::Frame;

use super::Forwarder;
use crate::{
    circuit::channel::Role,
    command::WorkerCommand,
    engine::{context::Context, links::Links},
    table::ChannelKey,
};

impl Forwarder {
    /// The frame counts only on its way from the node that built the circuit.
    pub fn handle_idle(&mut self, key: ChannelKey, links: &mut Links, context: &mut Context) {
        let channel = &mut self.channels[key];
        let has_streams = (channel.get_multiplexer()).is_some_and(|end| end.has_streams());
        if !channel.is_inbound || channel.idleness.is_idle || has_streams {
            return;
        }
        channel.idleness.is_idle = true;
        links[channel.link].remove_busy_channel();
        if let Role::Forwarding(next) = channel.role {
            context.send_command(next.worker, WorkerCommand::DeclareIdle(next.key));
        }
    }

    /// Takes the declaration that the circuit's other channel has received.
    pub fn declare_idle(&mut self, key: ChannelKey, links: &mut Links, context: &mut Context) {
        if let Some(channel) = self.channels.get_mut(key) {
            channel.idleness.is_declared = true;
            self.send_due_idle(key, links, context);
        }
    }

    pub(super) fn maintain_idleness(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        if let Some(channel) = self.channels.get_mut(key) {
            channel.idleness.record_period();
            self.send_due_idle(key, links, context);
        }
    }

    /// Records cells in either direction.
    pub(super) fn end_idleness(&mut self, key: ChannelKey, links: &mut Links, context: &Context) {
        let channel = &mut self.channels[key];
        if channel.idleness.record_cell() {
            links[channel.link].add_busy_channel(context.now);
        }
    }

    fn send_due_idle(&mut self, key: ChannelKey, links: &mut Links, context: &mut Context) {
        let channel = &mut self.channels[key];
        let is_unused = match &channel.role {
            // No end declares a circuit idle, since a chain of faults would then delay its teardown.
            Role::End(_) => false,
            Role::Forwarding(_) => channel.idleness.is_declared,
            Role::Requested(_) | Role::Closed => false,
        };
        if is_unused
            && !channel.is_inbound
            && !channel.idleness.is_idle
            && channel.idleness.is_quiet()
        {
            channel.idleness.is_idle = true;
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            links[link].remove_busy_channel();
            links.send_control_frame(link, &Frame::Idle { circuit_id }, context);
        }
    }
}
