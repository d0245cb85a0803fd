//! Makes a former primary a standby, which frees its slots. Otherwise a brief fault that moves all
//! streams would double the circuits that relays count, and new users would be refused.
//!
//! Each node applies a deactivation in its next maintenance period. Streams that return at once
//! therefore keep their slots, and a client can make a guard send at most one such frame a second.

use finchway_protocol::frame::Frame;

use super::Forwarder;
use crate::{
    circuit::channel::StandbyState,
    command::WorkerCommand,
    engine::{context::Context, links::Links},
    table::ChannelKey,
};

impl Forwarder {
    /// Both ends of a circuit see that it has become a standby. The relays between them need the frame.
    pub fn maintain_deactivation(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        // `None` at a relay that forwards the circuit.
        let is_idle_standby =
            (channel.get_multiplexer()).map(|end| end.monitor.is_standby && end.streams.is_empty());
        if is_idle_standby == Some(false) {
            channel.cancel_deactivation();
        } else if channel.finish_deactivation() {
            if !channel.is_inbound {
                self.send_deactivation(key, links, context);
            } else if let Some(next) = channel.get_channel_to_middle() {
                context.send_command(next.worker, WorkerCommand::SendDeactivation(next.key));
            }
        } else if is_idle_standby == Some(true) && channel.is_activated() {
            channel.start_deactivation();
        }
    }

    pub fn send_deactivation(&mut self, key: ChannelKey, links: &mut Links, context: &mut Context) {
        if let Some(channel) = self.channels.get_mut(key) {
            channel.standby_state = Some(StandbyState::Unused);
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
}
