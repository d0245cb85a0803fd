//! When a channel grants credit, and how much. Each grant costs a write, and comes back as one
//! burst in this node's downlink. See `journal/downlinks.md`.

use std::time::Duration;

use finchway_protocol::{cell::CellSize, frame::Frame};

use super::Worker;
use crate::table::Key;

/// Added to a link's minimum RTT to size windows: the time that a grant and the cells it releases
/// spend in the two event loops and uplinks.
const CREDIT_LOOP_DELAY: Duration = Duration::from_millis(5);

/// With the progress floor's wait at three hops, this still leaves a gap below one second.
const MAX_GRANT_DELAY: Duration = Duration::from_millis(200);

/// When a grant is due, the sender's remaining credit lasts longer than this at the low rate.
pub(super) const LOW_RATE_WAIT: Duration = Duration::from_millis(300);

/// A shorter queue is always refilled, because the previous hop may be slow too.
const MIN_COVERING_BYTES: usize = 20 * 1024;

/// Below 32 Mbit/s, the bursts of a few ordinary grants add up to a queue of tens of milliseconds.
/// A slow queue is then refilled as it drains.
const MAX_SLOW_LINK_RATE: u64 = 4_000_000;

impl Worker {
    /// Grants credit for received bytes that have left this node's queues.
    ///
    /// The cells that a grant releases are not needed for `next_wait`, so the grant may wait for
    /// another write to its link.
    pub(super) fn record_drained(&mut self, key: Key, byte_count: usize, next_wait: Duration) {
        self.channels.prefetch_entry(key);
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        let round_trip = self.gate.get_min_rtt(channel.socket_index) + CREDIT_LOOP_DELAY;
        let (rate, spare_memory) = (
            self.gate.get_rate(),
            self.memory.get_spare_queue_bytes(self.shard_rate),
        );
        let window = &mut channel.window;
        window.record_drained(byte_count, round_trip, self.now);
        let queued_bytes = window.get_queued_bytes();
        let is_small = rate < MAX_SLOW_LINK_RATE && window.has_slow_queue();
        let grant = if is_small {
            window.take_small_grant(CellSize::Large.to_bytes() as u32)
        } else if next_wait > 2 * round_trip {
            // Credit can refill the queue between two turns. The circuit gets it for a few turns at
            // once, when its queue no longer covers the next.
            (queued_bytes <= byte_count.max(MIN_COVERING_BYTES))
                .then(|| window.take_grant(spare_memory.min(2 * byte_count)))
                .flatten()
        } else if queued_bytes > MIN_COVERING_BYTES {
            let downlink = &self.shared.downlink;
            downlink.pace_grant(rate, self.now, || window.take_grant(spare_memory))
        } else {
            window.take_grant(spare_memory)
        };
        channel.update_charge(&mut self.memory, self.now);
        let Some(byte_count) = grant else {
            return;
        };
        let (link, circuit_id) = (channel.link, channel.get_circuit_id());
        let max_delay = if is_small {
            Duration::ZERO
        } else {
            MAX_GRANT_DELAY
        };
        let delay = (next_wait * 2 / 3)
            .saturating_sub(round_trip)
            .min(max_delay);
        self.send_control_frame_within(
            link,
            &Frame::Credit {
                circuit_id,
                byte_count,
            },
            delay,
        );
    }
}
