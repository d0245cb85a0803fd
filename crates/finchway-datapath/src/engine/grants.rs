//! When a channel grants credit, and how much. Each grant costs a write, and comes back as one
//! burst in this node's downlink. See `journal/downlinks.md`.

use std::time::Duration;

use finchway_protocol::{
    credit::{CIRCUIT_WINDOW, MIN_PACED_STEP},
    frame::Frame,
};
use finchway_scheduler::Invitation;

use super::Engine;
use crate::{
    circuit::channel::{Channel, Role},
    table::ChannelKey,
};

/// Added to a link's minimum RTT to size windows: the time that a grant and the cells it releases
/// spend in the two event loops and uplinks.
const CREDIT_LOOP_DELAY: Duration = Duration::from_millis(5);

/// With the progress floor's wait at three hops, this still leaves a gap below one second.
const MAX_GRANT_DELAY: Duration = Duration::from_millis(200);

/// When a grant is due, the sender's remaining credit lasts longer than this at the low rate.
const LOW_RATE_WAIT: Duration = Duration::from_millis(300);

/// A shorter queue is always refilled, because the previous hop may be slow too.
const MIN_COVERING_BYTES: usize = 20 * 1024;

impl Engine {
    /// Grants credit for received bytes that have left this node's queues.
    ///
    /// The cells that a grant releases are not needed for `next_wait`, which is `None` for a
    /// low-rate circuit.
    pub(super) fn record_drained(
        &mut self,
        key: ChannelKey,
        byte_count: usize,
        next_wait: Option<Duration>,
    ) {
        self.channels.prefetch_entry(key);
        let Some(channel) = self.channels.get(key) else {
            return;
        };
        let round_trip = self.compute_credit_round_trip(channel);
        // A client forwards nothing, so its uplink's rate says nothing about its input.
        let is_paceable = channel.is_inbound || matches!(channel.role, Role::Forwarding(_));
        // A link that loses packets needs unused credit to bridge each recovery.
        let link = channel.link;
        let is_lossy = || self.links[link].input_delay.has_recent_stall(self.now);
        let window = &mut self.channels[key].window;
        window.record_drained(byte_count, round_trip, self.now);
        let downlink = &self.shared.downlink;
        // On a fast link, the whole window of a slow circuit is less than one step.
        let may_burst = |next_wait| {
            !is_slow(next_wait, round_trip) || downlink.get_step_bytes() < CIRCUIT_WINDOW as usize
        };
        if is_paceable && downlink.is_enforced() && next_wait.is_some_and(may_burst) && !is_lossy()
        {
            self.request_paced_credit(key);
        } else {
            self.grant_batched_credit(key, byte_count, next_wait);
        }
        self.channels[key].update_charge(&mut self.memory, self.now);
    }

    /// Gives the initial window back to a channel whose paced transfer has ended.
    pub(super) fn restore_idle_window(&mut self, key: ChannelKey) {
        if let Some(byte_count) = self.channels[key].window.take_idle_grant(self.now) {
            self.send_grant(key, byte_count, MAX_GRANT_DELAY);
        }
    }

    /// Makes few and large grants, which may wait for another write to their link.
    fn grant_batched_credit(
        &mut self,
        key: ChannelKey,
        drained_bytes: usize,
        bulk_wait: Option<Duration>,
    ) {
        let next_wait = bulk_wait.unwrap_or(LOW_RATE_WAIT);
        let round_trip = self.compute_credit_round_trip(&self.channels[key]);
        let spare_memory = self.compute_spare_queue_bytes();
        let window = &mut self.channels[key].window;
        let grant = if is_slow(next_wait, round_trip) {
            // Credit for a few turns at once, when the queue no longer covers the next.
            (window.get_queued_bytes() <= drained_bytes.max(MIN_COVERING_BYTES))
                .then(|| window.take_grant(spare_memory.min(2 * drained_bytes)))
                .flatten()
        } else {
            window.take_grant(spare_memory)
        };
        if let Some(byte_count) = grant {
            if bulk_wait.is_some() {
                self.charge_bulk_grant(byte_count);
            }
            let delay = (next_wait * 2 / 3).saturating_sub(round_trip);
            self.send_grant(key, byte_count, delay.min(MAX_GRANT_DELAY));
        }
    }

    /// A standing queue is refilled as it drains, so that its input inherits the spacing of the writes.
    fn request_paced_credit(&mut self, key: ChannelKey) {
        if self.channels[key].window.has_standing_queue()
            || (self.grant_queue.is_empty() && self.has_downlink_budget(Invitation::Underrun))
        {
            self.grant_paced_credit(key);
        } else {
            self.grant_queue.push_channel(key, self.now);
        }
    }

    /// Grants up to one step of the downlink budget, and queues the channel if it needs more.
    pub(super) fn grant_paced_credit(&mut self, key: ChannelKey) {
        let Some(channel) = self.channels.get(key) else {
            return;
        };
        let round_trip = self.compute_credit_round_trip(channel);
        let spare_memory = self.compute_spare_queue_bytes();
        let step = self.shared.downlink.get_step_bytes().max(MIN_PACED_STEP);
        let channel = &mut self.channels[key];
        let window = &mut channel.window;
        let Some(byte_count) = window.take_paced_grant(spare_memory, round_trip, step) else {
            return;
        };
        if byte_count as usize == step && !window.has_standing_queue() {
            self.grant_queue.push_channel(key, self.now);
        }
        channel.update_charge(&mut self.memory, self.now);
        self.charge_bulk_grant(byte_count);
        self.send_grant(key, byte_count, Duration::ZERO);
    }

    fn compute_spare_queue_bytes(&self) -> usize {
        self.memory
            .get_spare_queue_bytes(self.shard_rate, self.scheduler.get_ready_flow_count())
    }

    /// A bulk sender uses a grant at once. Other input of links is charged when it arrives.
    fn charge_bulk_grant(&mut self, byte_count: u32) {
        self.granted_bytes.add_bytes(byte_count as usize);
        self.shared
            .downlink
            .charge_grant(byte_count as usize, self.now);
    }

    fn send_grant(&mut self, key: ChannelKey, byte_count: u32, max_delay: Duration) {
        let channel = &self.channels[key];
        let frame = Frame::Credit {
            circuit_id: channel.get_circuit_id(),
            byte_count,
        };
        self.send_control_frame_within(channel.link, &frame, max_delay);
    }

    fn compute_credit_round_trip(&self, channel: &Channel) -> Duration {
        self.gate.get_min_rtt(channel.socket_index) + CREDIT_LOOP_DELAY
    }
}

/// Returns whether credit can refill a circuit's queue between two of its turns.
fn is_slow(next_wait: Duration, round_trip: Duration) -> bool {
    next_wait > 2 * round_trip
}

impl Engine {
    pub(super) fn serve_grant_queue(&mut self) {
        while let Some(channel) = self
            .grant_queue
            .pop_channel(self.has_downlink_budget(Invitation::Underrun), self.now)
        {
            self.grant_paced_credit(channel);
        }
    }
}
