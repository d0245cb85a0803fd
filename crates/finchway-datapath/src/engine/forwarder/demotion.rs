//! Spreads the demotion of a circuit, whose client exceeds its low-rate share at a hop, to both
//! directions and to all later hops. Those then neither prioritize nor refuse new users for its traffic.

use finchway_protocol::frame::Frame;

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
        let Some(channel) = self.channels.get(key) else {
            return;
        };
        // This also ends the exchange of commands between the two channels.
        if !context.scheduler.demote_flow(channel.flow, context.now) {
            return;
        }
        let (link, circuit_id, is_inbound) =
            (channel.link, channel.get_circuit_id(), channel.is_inbound);
        if let Role::Forwarding(other) = channel.role {
            context.send_command(other.worker, WorkerCommand::Demote(other.key));
        }
        if !is_inbound {
            links.send_control_frame(link, &Frame::Demote { circuit_id }, context);
        }
    }

    /// Counts low-rate cells of `wire_bytes` at the circuit's client, which keeps its shares of small hops.
    pub(super) fn record_own_low_rate_load(
        &mut self,
        key: ChannelKey,
        wire_bytes: usize,
        links: &mut Links,
        context: &mut Context,
    ) {
        let load = (self.get_multiplexer(key)).and_then(|end| end.low_rate_load.as_mut());
        if load.is_some_and(|load| load.record_cells(wire_bytes, context.now)) {
            self.demote_circuit(key, links, context);
        }
    }

    /// Renews a demotion by the circuit's client before it expires at the hops.
    pub(super) fn maintain_demotion(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        let load = (self.get_multiplexer(key)).and_then(|end| end.low_rate_load.as_ref());
        if load.is_some_and(|load| load.is_demoted(context.now)) {
            self.demote_circuit(key, links, context);
        }
    }

    /// The frame counts only on its way from the guard.
    pub fn handle_demotion(&mut self, key: ChannelKey, links: &mut Links, context: &mut Context) {
        if self.channels[key].is_inbound {
            self.demote_circuit(key, links, context);
        }
    }
}
