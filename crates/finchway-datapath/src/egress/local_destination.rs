//! Destinations on this host or its LAN, whose traffic may bypass the uplink's bottleneck.
//!
//! Counting that traffic would inflate the estimate, and the links would overflow the FIFO as soon
//! as it stops. But behind a shaper on this host it shares their queue, and must be paced.

use std::time::{Duration, Instant};

use finchway_scheduler::Urgency;

use super::{Egress, get_socket};
use crate::socket::SocketIo;

/// A destination with a shorter RTT is on this host or its LAN.
const MAX_LOCAL_RTT: Duration = Duration::from_millis(1);
/// Bounds of [`Egress::local_queue_score`]. Pacing starts sooner than it ends, because the end of a
/// queue reaches local sockets a round trip before the rate controller.
const MIN_LOCAL_QUEUE_SCORE: i32 = -64;
const MAX_LOCAL_QUEUE_SCORE: i32 = 1024;

impl Egress {
    /// Returns whether the destination is exempt from pacing. `bandwidth_rate` covers all sockets.
    pub fn bypasses_uplink(&self, index: usize) -> bool {
        self.get_min_rtt(index) < MAX_LOCAL_RTT
            && self.local_queue_score <= 0
            && self.uplink.get_ceiling().is_none()
    }

    /// As [`Self::bypasses_uplink`]. UDP has no round trip that would reveal a destination on the LAN.
    pub fn bypasses_uplink_with_datagrams(&self, has_loopback_peer: bool) -> bool {
        has_loopback_peer && self.uplink.get_ceiling().is_none()
    }

    /// Charges datagrams whose packets have `wire_bytes`.
    pub fn record_datagram_write(&self, wire_bytes: usize, now: Instant) {
        self.uplink.charge_write(wire_bytes, now);
    }

    /// Records `byte_count` bytes for an application's unpaced `socket`, which may cross the uplink.
    pub fn record_application_write(&self, socket: &dyn SocketIo, byte_count: usize) {
        if byte_count > 0
            && self.uplink.is_delayed()
            && !socket.has_loopback_peer()
            && let Ok(sample) = socket.read_tcp_info()
        {
            let delay = sample.smoothed_rtt.saturating_sub(sample.min_rtt);
            self.uplink.record_application_write(byte_count, delay);
        }
    }

    /// Like [`record_write`](Self::record_write). A destination's writes are not timed: its `min_rtt`
    /// includes any queue in which it was connected. A local one counts only if it shares the queue.
    pub fn record_destination_write(
        &mut self,
        index: usize,
        byte_count: usize,
        urgency: Urgency,
        now: Instant,
    ) {
        let wire_bytes = self.record_socket_write(index, byte_count, now);
        let rtt = get_socket(&mut self.sockets, index)
            .window
            .get_sample()
            .smoothed_rtt;
        // The RTT of an interactive socket measures delayed ACKs.
        if self.get_queue_delay() > 4 * MAX_LOCAL_RTT
            && self.get_min_rtt(index) < MAX_LOCAL_RTT
            && urgency != Urgency::Interactive
        {
            let score = self.local_queue_score + if rtt < MAX_LOCAL_RTT { -1 } else { 1 };
            self.local_queue_score = score.clamp(MIN_LOCAL_QUEUE_SCORE, MAX_LOCAL_QUEUE_SCORE);
        }
        if !self.bypasses_uplink(index) {
            self.uplink.charge_write(wire_bytes, now);
        }
    }
}
