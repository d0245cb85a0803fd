//! Counts a circuit without streams as a standby, which frees its slots. Otherwise spares, idle circuits
//! and former primaries would fill the relays, and new users would be refused long after a crowd or a fault.
//!
//! Streams that move to such a circuit take a slot from the reserve for moves. A new stream is a new
//! user, for whom each relay admits the circuit again. See `journal/unused-circuits.md`.
//!
//! Each node applies a deactivation in its next maintenance period. Streams that return at once
//! therefore keep their slots, and a client can make a guard send at most one such frame a second.

use finchway_protocol::{
    extension::Extension,
    frame::Frame,
    reason::{RefusalReason, TeardownReason},
};

use super::Forwarder;
use crate::{
    circuit::channel::{Channel, StandbyState},
    command::WorkerCommand,
    engine::{context::Context, links::Links},
    table::ChannelKey,
};

impl Forwarder {
    /// Both ends of a circuit see that it has no streams. The relays between them need the frame.
    pub fn maintain_deactivation(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        let is_unused = is_unused_end(channel, links);
        if is_unused == Some(false) {
            channel.cancel_deactivation();
        } else if channel.finish_deactivation() {
            if !channel.is_inbound {
                self.send_deactivation(key, links, context);
            } else if let Some(next) = channel.get_channel_to_middle() {
                context.send_command(next.worker, WorkerCommand::SendDeactivation(next.key));
            }
        } else if is_unused == Some(true) && channel.is_activated() {
            channel.start_deactivation();
        }
    }

    pub fn send_deactivation(&mut self, key: ChannelKey, links: &mut Links, context: &mut Context) {
        if let Some(channel) = self.channels.get_mut(key) {
            channel.standby_state.get_or_insert(StandbyState::Unused);
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            links.send_control_frame(link, &Frame::Deactivate { circuit_id }, context);
        }
    }

    /// The frame counts only on its way from the client.
    pub fn handle_deactivation(&mut self, key: ChannelKey) {
        let channel = &mut self.channels[key];
        if channel.is_inbound {
            channel.start_deactivation();
        }
    }

    /// Sends a frame only if the outbound channel is deactivated, which it then no longer is.
    pub fn send_readmission(&mut self, key: ChannelKey, links: &mut Links, context: &mut Context) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        let (link, circuit_id) = (channel.link, channel.get_circuit_id());
        if !links[link].get_extensions().contains(Extension::Readmit) {
            self.send_activation(key, links, context);
        } else if channel.standby_state.take().is_some() {
            links.send_control_frame(link, &Frame::Readmit { circuit_id }, context);
        }
    }

    /// The frame counts only on its way from the client.
    pub fn handle_readmission(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        let channel = &mut self.channels[key];
        if !channel.is_inbound {
            return;
        }
        channel.cancel_deactivation();
        if channel.standby_state == Some(StandbyState::Unused)
            && self.readmit_circuit(key, links, context)
            && let Some(next) = self.channels[key].get_channel_to_middle()
        {
            context.send_command(next.worker, WorkerCommand::SendReadmission(next.key));
        }
    }

    /// At a far end: fails unless the circuit has a slot for a new stream, or gets one.
    pub fn admit_new_stream(
        &mut self,
        key: ChannelKey,
        context: &mut Context,
    ) -> Result<(), RefusalReason> {
        let channel = &mut self.channels[key];
        match channel.needs_readmission() {
            true => try_readmit(channel, context),
            false => Ok(()),
        }
    }

    /// Returns false if the node has no room for a new user, and has torn the circuit down.
    pub(super) fn readmit_circuit(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) -> bool {
        let is_admitted = try_readmit(&mut self.channels[key], context).is_ok();
        if !is_admitted {
            self.tear_down_circuit(key, TeardownReason::ActivationRefused, links, context);
        }
        is_admitted
    }
}

fn try_readmit(channel: &mut Channel, context: &mut Context) -> Result<(), RefusalReason> {
    (channel.readmit_permit()).inspect_err(|&reason| context.count_refusal(reason))
}

/// Returns whether `channel` is to be deactivated, or `None` at a relay that forwards its circuit.
fn is_unused_end(channel: &mut Channel, links: &Links) -> Option<bool> {
    channel.get_multiplexer()?;
    let may_readmit = (links[channel.link].get_extensions()).contains(Extension::Readmit)
        && channel.allows_streams()
        && !channel.is_for_services;
    let end = channel.get_multiplexer()?;
    let is_complete = (end.monitor.is_complete || !end.is_client()) && !end.monitor.is_extending;
    Some(!end.has_streams() && (end.monitor.is_standby || (may_readmit && is_complete)))
}
