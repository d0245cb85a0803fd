//! When a channel grants credit, and how much. Each grant costs a write.

use std::time::Duration;

use finchway_protocol::{ProtocolError, cell::CellSize, frame::Frame};

use super::Forwarder;
use crate::{
    circuit::channel::Role,
    command::WorkerCommand,
    engine::{context::Context, links::Links},
    table::ChannelKey,
};

/// Added to a link's minimum RTT to size windows: the time that a grant and the cells it releases
/// spend in the two event loops and uplinks.
const CREDIT_LOOP_DELAY: Duration = Duration::from_millis(5);

/// With the progress floor's wait at three hops, this still leaves a gap below one second.
const MAX_GRANT_DELAY: Duration = Duration::from_millis(200);

/// When a grant is due, the sender's remaining credit lasts longer than this at the low rate.
const LOW_RATE_WAIT: Duration = Duration::from_millis(300);

impl Forwarder {
    pub fn handle_credit(&mut self, key: ChannelKey, byte_count: u32, context: &mut Context) {
        self.channels[key].add_credit(byte_count, context.now);
        self.schedule_cells(key, context);
    }

    pub fn handle_returned_credit(
        &mut self,
        key: ChannelKey,
        byte_count: u32,
        links: &mut Links,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        self.channels[key].window.record_returned(byte_count)?;
        self.record_drained(key, 0, None, links, context);
        Ok(())
    }

    /// Grants credit for received bytes that have left this node's queues.
    ///
    /// The cells that a grant releases are not needed for `next_wait`, which is `None` for a
    /// low-rate circuit.
    pub fn record_drained(
        &mut self,
        key: ChannelKey,
        byte_count: usize,
        next_wait: Option<Duration>,
        links: &mut Links,
        context: &mut Context,
    ) {
        self.channels.prefetch_entry(key);
        let spare_memory = context.get_spare_queue_bytes();
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        let round_trip = context
            .egress
            .get_sample(channel.socket_index)
            .get_credit_rtt()
            + CREDIT_LOOP_DELAY;
        channel
            .window
            .record_drained(byte_count, round_trip, context.now);
        let grant = channel
            .window
            .take_hop_grant(spare_memory, byte_count, round_trip);
        channel.update_charge(&mut context.memory, context.now);
        if let Role::Forwarding(other) = channel.role
            && let Some(byte_count) = channel.window.take_surplus(round_trip)
        {
            context.send_command(other.worker, WorkerCommand::Expedite(other.key, byte_count));
        }
        if let Some(byte_count) = grant {
            let channel = &self.channels[key];
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            let next_wait = match next_wait {
                Some(next_wait) => next_wait,
                None if channel.window.has_drained_burst() => Duration::ZERO,
                None => LOW_RATE_WAIT,
            };
            let delay = (next_wait * 2 / 3).saturating_sub(round_trip);
            let frame = Frame::Credit {
                circuit_id,
                byte_count,
            };
            links.send_control_frame_within(link, &frame, delay.min(MAX_GRANT_DELAY), context);
        }
    }

    /// Drains `byte_count` of the channel's queued bytes quickly, and requests the credit for that.
    pub fn expedite_surplus(
        &mut self,
        key: ChannelKey,
        byte_count: usize,
        links: &mut Links,
        context: &mut Context,
    ) {
        let Some(channel) = self.channels.get(key) else {
            return;
        };
        context
            .scheduler
            .expedite_bytes(channel.flow, byte_count, context.now);
        if byte_count >= channel.get_available_credit() + CellSize::Large.to_bytes() {
            let frame = Frame::Surplus {
                circuit_id: channel.get_circuit_id(),
                byte_count: byte_count as u32,
            };
            links.send_control_frame(channel.link, &frame, context);
        }
    }

    pub fn handle_surplus(
        &mut self,
        key: ChannelKey,
        byte_count: u32,
        links: &mut Links,
        context: &mut Context,
    ) {
        let spare_memory = context.get_spare_queue_bytes();
        let channel = &mut self.channels[key];
        if let Some(byte_count) = channel.window.grant_surplus(byte_count, spare_memory) {
            channel.update_charge(&mut context.memory, context.now);
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            let frame = Frame::Credit {
                circuit_id,
                byte_count,
            };
            links.send_control_frame(link, &frame, context);
        }
    }
}
