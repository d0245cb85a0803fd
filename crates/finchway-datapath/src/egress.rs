//! Decides how many bytes a socket may receive and when: layers 1 to 3 of the write path.

mod kist;
mod local_destination;
mod probing;
mod socket;
pub(crate) mod teardown_pacer;
#[cfg(test)]
mod tests;
mod uplink;

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

pub use finchway_scheduler::Blocked;
use finchway_scheduler::{SchedulerKind, Urgency};
use kist::KistRounds;
use probing::Probing;
use socket::GatedSocket;
use uplink::QueueState;
pub use uplink::Uplink;

use crate::{prefetch::prefetch_value, socket::Socket, table::ChannelKey};

/// Ethernet, IPv4 and TCP headers with timestamps. The estimator measures the link in the same
/// unit, so another encapsulation changes only the reported rate.
pub const PACKET_HEADER_BYTES: usize = 66;

/// What a scheduler flow takes its bytes from.
#[derive(Clone, Copy)]
pub(crate) enum FlowOwner {
    /// A link's control frames, or the data for a destination.
    Socket,
    Channel(ChannelKey),
    Padding,
}

/// One worker's view of the uplink and of its sockets.
///
/// For each write, call [`check_pacer`](Self::check_pacer) and
/// [`check_socket`](Self::check_socket), write the smaller number of bytes, and call
/// [`record_write`](Self::record_write). Methods that take an `index` panic if no socket has it.
#[derive(Debug)]
pub struct WriteGate {
    uplink: Arc<Uplink>,
    sockets: Vec<Option<GatedSocket>>,
    probing: Probing,
    /// Of the writes to local destinations while the uplink had a queue, those that were delayed
    /// too, minus those that were not. They are paced while this is positive.
    local_queue_score: i32,
    /// The result of the latest [`Uplink::update_estimate`].
    queue: QueueState,
    kist_rounds: KistRounds,
}

impl WriteGate {
    pub fn new(uplink: Arc<Uplink>, now: Instant) -> Self {
        Self {
            uplink,
            sockets: Vec::new(),
            probing: Probing::new(now),
            local_queue_score: 0,
            queue: QueueState {
                shared_delay: Some(Duration::ZERO),
                queue_delay: Duration::ZERO,
                is_queued: false,
            },
            kist_rounds: KistRounds::new(now),
        }
    }

    /// Registers a connected socket and sets its options.
    pub fn add_socket(&mut self, index: usize, stream: Socket, now: Instant) -> io::Result<()> {
        if index >= self.sockets.len() {
            self.sockets.resize_with(index + 1, || None);
        }
        self.sockets[index] = Some(GatedSocket::new(stream, self.uplink.kind, now)?);
        Ok(())
    }

    pub fn prefetch_socket(&self, index: usize) {
        prefetch_value(&self.sockets[index]);
    }

    pub fn remove_socket(&mut self, index: usize) {
        self.sockets[index] = None;
        self.probing.remove_socket(index);
    }

    /// Returns the size of the next write, or the time at which to ask again.
    pub fn check_pacer(&self, urgency: Urgency, now: Instant) -> Result<usize, Instant> {
        self.uplink.pacer.check_write(urgency, now)
    }

    /// Returns the number of bytes, at least one, that the socket may receive.
    pub fn check_socket(
        &mut self,
        index: usize,
        urgency: Urgency,
        now: Instant,
    ) -> Result<usize, Blocked> {
        match self.uplink.kind {
            SchedulerKind::Paced => self.check_paced_socket(index, urgency, now),
            SchedulerKind::Kist => self.check_kist_socket(index, now).ok_or(Blocked {
                retry_at: self.kist_rounds.get_next_start(),
                wait_for_writable: false,
            }),
            SchedulerKind::Fifo => Ok(usize::MAX),
        }
    }

    /// Accounts for `byte_count` bytes that a link's socket has just accepted.
    pub fn record_write(
        &mut self,
        index: usize,
        byte_count: usize,
        urgency: Urgency,
        now: Instant,
    ) {
        let wire_bytes = self.record_socket_write(index, byte_count, urgency, now);
        self.probe_write(index, byte_count, urgency, now);
        self.uplink.pacer.charge_write(wire_bytes, now);
    }

    /// Charges the ACKs for `byte_count` received bytes.
    pub fn record_read(&mut self, index: usize, byte_count: usize, now: Instant) {
        let socket = get_socket(&mut self.sockets, index);
        let ack_count = socket.acks.record_read(byte_count, socket.sample.mss, now);
        self.uplink
            .pacer
            .charge_unpaced_traffic(ack_count * PACKET_HEADER_BYTES, now);
    }

    /// Polls the probes that are due. Call it once per event loop iteration.
    pub fn handle_timeouts(&mut self, now: Instant) {
        self.kist_rounds.finish_iteration();
        self.poll_due_probes(now);
    }

    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.probing
            .next_poll_at
            .or(self.kist_rounds.get_open_round())
    }

    /// Returns the socket's minimum RTT as of its latest sample.
    pub fn get_min_rtt(&self, index: usize) -> Duration {
        self.sockets[index]
            .as_ref()
            .expect(UNKNOWN_INDEX)
            .sample
            .min_rtt
    }

    /// Returns the queueing delay in the round trips of all sockets, whatever its cause.
    pub fn get_queue_delay(&self) -> Duration {
        self.queue.queue_delay
    }

    /// Returns the uplink's rate in bytes per second.
    pub fn get_rate(&self) -> u64 {
        self.uplink.get_rate()
    }

    /// Returns the unsent bytes in this worker's kernel send buffers. It reads only the sockets
    /// that received more than their latest sample showed they could transmit.
    pub fn get_kernel_unsent_bytes(&mut self, now: Instant) -> u64 {
        let mut unsent_bytes = 0;
        for socket in self.sockets.iter_mut().flatten() {
            if socket.sample.unsent_bytes > 0
                || socket.bytes_since_sample > socket.sample.compute_free_window_bytes()
            {
                socket.refresh_sample(&self.uplink, self.queue.shared_delay, now);
                unsent_bytes += socket.sample.unsent_bytes as u64;
            }
        }
        unsent_bytes
    }

    /// Reads `TCP_INFO` only when the previous grant is too small for a worthwhile write.
    fn check_paced_socket(
        &mut self,
        index: usize,
        urgency: Urgency,
        now: Instant,
    ) -> Result<usize, Blocked> {
        let socket = get_socket(&mut self.sockets, index);
        let sufficient_bytes = socket
            .bytes_since_sample
            .clamp(1, self.uplink.pacer.get_batch_bytes());
        if socket.limit.get_granted_bytes(urgency, now) < sufficient_bytes
            || socket.selector.is_sample_due(now)
        {
            socket.refresh_sample(&self.uplink, self.queue.shared_delay, now);
        }
        match socket.limit.get_granted_bytes(urgency, now) {
            0 => Err(socket.limit.schedule_retry(&socket.sample, now)),
            granted_bytes => Ok(granted_bytes),
        }
    }

    fn check_kist_socket(&mut self, index: usize, now: Instant) -> Option<usize> {
        let round_start = self.kist_rounds.join_round(now)?;
        let socket = get_socket(&mut self.sockets, index);
        if socket.limit.get_sample_age(now) > now - round_start {
            socket.refresh_sample(&self.uplink, None, now);
        }
        let limit_bytes = socket.sample.compute_kist_limit();
        (limit_bytes > socket.bytes_since_sample).then(|| limit_bytes - socket.bytes_since_sample)
    }

    /// Returns `byte_count` with its packet headers, less that of an ACK which has been charged.
    fn record_socket_write(
        &mut self,
        index: usize,
        byte_count: usize,
        urgency: Urgency,
        now: Instant,
    ) -> usize {
        self.report_write(urgency, now);
        let socket = get_socket(&mut self.sockets, index);
        socket.record_write(byte_count, urgency);
        let packet_count = byte_count.div_ceil(socket.sample.mss);
        let header_count = packet_count.saturating_sub(socket.acks.record_write(now));
        byte_count + header_count * PACKET_HEADER_BYTES
    }
}

const UNKNOWN_INDEX: &str = "index must have been registered with add_socket";

fn get_socket(sockets: &mut [Option<GatedSocket>], index: usize) -> &mut GatedSocket {
    sockets[index].as_mut().expect(UNKNOWN_INDEX)
}
