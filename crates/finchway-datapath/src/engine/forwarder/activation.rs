//! Gives a standby that carries streams a whole slot at its guard and middle, however little they send.
//!
//! Otherwise new users could take the slots that the move has freed, and the streams would have none
//! when they exceed [`STANDBY_ALLOWANCE_BYTES`](finchway_protocol::frame::STANDBY_ALLOWANCE_BYTES).

use finchway_protocol::{frame::Frame, reason::TeardownReason};

use super::Forwarder;
use crate::{
    circuit::channel::StandbyState,
    command::WorkerCommand,
    engine::{context::Context, links::Links},
    table::ChannelKey,
};

/// After this many attempts, one a second, a failed link has freed its slots. The relay then asks the
/// client to move the streams to another route.
const MAX_SILENT_ATTEMPT_COUNT: u8 = 4;

impl Forwarder {
    /// At the node that built it, activates a standby that has had streams in two maintenance periods, so that
    /// transfers get free slots first. At a relay, repeats a refused activation.
    pub fn maintain_activation(
        &mut self,
        key: ChannelKey,
        links: &mut Links,
        context: &mut Context,
    ) {
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        if channel.is_inbound {
            channel.try_activate_permit();
            if let Some(StandbyState::AwaitingSlot {
                attempt_count: MAX_SILENT_ATTEMPT_COUNT,
            }) = channel.standby_state
            {
                self.send_draining(key, TeardownReason::ActivationRefused, None, links, context);
            }
        } else if (channel.get_multiplexer()).is_some_and(|end| !end.streams.is_empty()) {
            match channel.standby_state {
                Some(StandbyState::Unused) => channel.standby_state = Some(StandbyState::Used),
                _ => self.send_activation(key, links, context),
            }
        }
    }

    /// Sends a frame only if the outbound channel is a standby, which it then no longer is.
    pub fn send_activation(&mut self, key: ChannelKey, links: &mut Links, context: &mut Context) {
        if let Some(channel) = self.channels.get_mut(key)
            && channel.standby_state.take().is_some()
        {
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            links.send_control_frame(link, &Frame::Activate { circuit_id }, context);
        }
    }

    /// A far end gets no such frame: it has a reserve for each of its streams.
    pub fn handle_activation(&mut self, key: ChannelKey, context: &mut Context) {
        let channel = &mut self.channels[key];
        if !channel.is_inbound {
            return;
        }
        channel.cancel_deactivation();
        if channel.standby_state != Some(StandbyState::Unused) {
            return;
        }
        channel.standby_state = Some(StandbyState::AwaitingSlot { attempt_count: 0 });
        channel.try_activate_permit();
        if let Some(next) = channel.get_channel_to_middle() {
            context.send_command(next.worker, WorkerCommand::SendActivation(next.key));
        }
    }
}
