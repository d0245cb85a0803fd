//! Decides how many bytes a socket may receive and when.

mod delay_meter;
mod extra_packets;
mod indirect;
mod kist;
mod local_destination;
mod round;
mod shared_delay;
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

use delay_meter::DelayMeter;
use extra_packets::ExtraPackets;
pub use finchway_scheduler::Blocked;
use finchway_scheduler::{SchedulerKind, TICK, TokenBucket, Urgency, priority::Shard};
use kist::KistRounds;
use socket::GatedSocket;
pub use uplink::Uplink;

use crate::{prefetch::prefetch_value, socket::Socket, table::ChannelKey, timer::MIN_PAUSE};

/// Ethernet, IPv4 and TCP headers with timestamps. The controller measures the link in the same
/// unit, so another encapsulation changes only the reported rate.
pub const PACKET_HEADER_BYTES: usize = 66;

/// Ticks continue for this long after a write last waited for a rate limit.
const TICK_HOLD_DURATION: Duration = Duration::from_millis(10);

/// Above this mean queueing delay of all links, a full socket window is attributed to the uplink.
const MIN_BLOCKING_DELAY: Duration = Duration::from_millis(20);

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
/// For each write, call [`request_write`](Self::request_write) and
/// [`check_socket`](Self::check_socket), write the smaller number of bytes, and call
/// [`record_write`](Self::record_write). Methods that take an `index` panic if no socket has it.
#[derive(Debug)]
pub struct Egress {
    uplink: Arc<Uplink>,
    sockets: Vec<Option<GatedSocket>>,
    meter: DelayMeter,
    extra_packets: ExtraPackets,
    /// Present if the write that is being prepared will be timed: the bytes that it stands for.
    sample_bytes: Option<u64>,
    ticks_until: Instant,
    /// As `ticks_until`, but a wait for a peer's rate does not extend it.
    pacer_limited_until: Instant,
    /// Of the writes to local destinations while the uplink had a queue, those that were delayed
    /// too, minus those that were not. They are paced while this is positive.
    local_queue_score: i32,
    kist_rounds: KistRounds,
    shard: Shard,
    shard_rate: u64,
    remaining_bulk_bytes: usize,
    floor_writes: TokenBucket,
    /// Until this time, the process has no CPU time for bulk.
    bulk_resumes_at: Instant,
    /// When to continue, if the round ended with sockets remaining.
    continue_at: Option<Instant>,
}

impl Egress {
    pub fn new(uplink: Arc<Uplink>, shard: Shard, now: Instant) -> Self {
        Self {
            shard,
            shard_rate: uplink.get_rate(),
            remaining_bulk_bytes: 0,
            floor_writes: TokenBucket::new(
                round::FLOOR_WRITES_PER_SECOND,
                round::FLOOR_WRITES_PER_SECOND * round::MAX_ITERATION_SECONDS,
                now,
            ),
            bulk_resumes_at: now,
            continue_at: None,
            uplink,
            sockets: Vec::new(),
            meter: DelayMeter::default(),
            extra_packets: ExtraPackets::new(now),
            sample_bytes: None,
            ticks_until: now,
            pacer_limited_until: now,
            local_queue_score: 0,
            kist_rounds: KistRounds::new(now),
        }
    }

    /// Registers a connected socket and sets its options.
    pub fn add_socket(&mut self, index: usize, stream: Socket, now: Instant) -> io::Result<()> {
        if index >= self.sockets.len() {
            self.sockets.resize_with(index + 1, || None);
        }
        self.sockets[index] = Some(GatedSocket::new(stream, &self.uplink, now)?);
        Ok(())
    }

    pub fn prefetch_socket(&self, index: usize) {
        self.sockets.get(index).into_iter().for_each(prefetch_value);
    }

    pub fn remove_socket(&mut self, index: usize) {
        self.sockets[index] = None;
        self.meter.remove_socket(index);
    }

    /// Applies the peer's `Rate` frame.
    pub fn set_peer_rate(&mut self, index: usize, rate: u32, burst_bytes: u32, now: Instant) {
        let window = &mut get_socket(&mut self.sockets, index).window;
        window.peer_rate.set_rate(rate, burst_bytes, now);
    }

    /// See [`PeerRate::record_floor_wait`](finchway_scheduler::PeerRate::record_floor_wait).
    pub fn record_floor_wait(&mut self, index: usize, wait: Duration, now: Instant) {
        let window = &mut get_socket(&mut self.sockets, index).window;
        window.peer_rate.record_floor_wait(wait, now);
    }

    /// Reports the queueing delay of a frame from the peer. The link's ACKs share it.
    pub fn set_input_delay(&mut self, index: usize, delay: Duration, now: Instant) {
        let socket = get_socket(&mut self.sockets, index);
        socket.ack_delay.record_heartbeat(delay, now);
        self.uplink.record_heartbeat(socket.id, socket.ack_delay);
    }

    /// Returns whether the round has ended with writes that need not wait.
    pub fn is_round_incomplete(&self, now: Instant) -> bool {
        self.continue_at == Some(now)
    }

    /// Returns the size of the next write, or the time at which to ask again.
    fn check_pacer(&mut self, urgency: Urgency, now: Instant) -> Result<usize, Instant> {
        self.uplink.check_write(urgency, now).inspect_err(|_| {
            self.ticks_until = now + TICK_HOLD_DURATION;
            self.pacer_limited_until = self.ticks_until;
        })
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

    /// Announces a link's next write, and returns whether it must ask for an immediate ACK. TCP may
    /// delay the ACK of a single segment by up to 200 ms, which would hide any shorter queue.
    pub fn request_ack(&mut self, index: usize, byte_count: usize) -> bool {
        let socket = get_socket(&mut self.sockets, index);
        self.sample_bytes = (socket.is_timed)
            .then(|| self.uplink.claim_sample(byte_count, socket.id))
            .flatten();
        self.sample_bytes.is_some() && byte_count <= socket.window.get_sample().mss
    }

    /// Accounts for `byte_count` bytes that a link's socket has just accepted.
    pub fn record_write(&mut self, index: usize, byte_count: usize, now: Instant) {
        let wire_bytes = self.record_socket_write(index, byte_count, now);
        let mut start = self.uplink.charge_write(wire_bytes, now);
        start.is_pacer_limited |= self.is_burst_limited(index, now);
        if let Some(sample_bytes) = self.sample_bytes.take().filter(|_| byte_count > 1) {
            start.byte_count = sample_bytes;
            let socket = get_socket(&mut self.sockets, index);
            self.meter
                .time_write(index, socket, byte_count, start, &self.uplink);
        }
    }

    /// On a path shorter than a tick, feedback ends any excess at once, so short bursts count as load.
    fn is_burst_limited(&self, index: usize, now: Instant) -> bool {
        now < self.pacer_limited_until && self.get_min_rtt(index) < TICK
    }

    /// Charges the ACKs for `byte_count` received bytes.
    pub fn record_read(&mut self, index: usize, byte_count: usize, now: Instant) {
        let socket = get_socket(&mut self.sockets, index);
        if socket.is_indirect {
            socket.send_pending_ack();
        }
        let ack_count = socket
            .acks
            .record_read(byte_count, socket.window.get_sample().mss, now);
        if ack_count > 0 {
            self.uplink
                .charge_external_bytes(ack_count * PACKET_HEADER_BYTES, now);
        }
    }

    /// Records `byte_count` bytes of bulk cells that a client has received.
    pub fn record_download(&self, byte_count: usize, now: Instant) {
        self.uplink.record_download(byte_count, now);
    }

    /// Takes the `lateness` of a timer. The delay and loss of a pause say nothing about the uplink.
    pub fn record_lateness(&mut self, lateness: Duration, now: Instant) {
        if lateness >= MIN_PAUSE {
            self.meter = DelayMeter::default();
            self.uplink.record_pause(now);
        }
    }

    /// Polls the timed writes that are due. Call it once per event loop iteration.
    pub fn handle_timeouts(&mut self, now: Instant) {
        self.kist_rounds.finish_iteration();
        self.meter.poll_writes(&mut self.sockets, &self.uplink, now);
    }

    pub fn get_next_timeout(&self) -> Option<Instant> {
        let poll_at = self
            .meter
            .get_next_timeout()
            .or(self.kist_rounds.get_open_round());
        let timeouts = [
            poll_at,
            self.continue_at,
            self.extra_packets.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Returns the socket's minimum RTT as of its latest sample.
    pub fn get_min_rtt(&self, index: usize) -> Duration {
        self.get_sample(index).min_rtt
    }

    /// Returns the socket's latest sample. An indirect link's has the round trips of its whole path.
    #[inline]
    pub fn get_sample(&self, index: usize) -> finchway_scheduler::TcpSample {
        let socket = self.sockets[index].as_ref().expect(UNKNOWN_INDEX);
        let mut sample = *socket.window.get_sample();
        if let Some(round_trips) =
            (socket.delivery_window.as_ref()).and_then(|window| window.get_round_trips())
        {
            (sample.min_rtt, sample.smoothed_rtt) = round_trips;
        }
        sample
    }

    /// Returns the queueing delay in the round trips of all sockets, whatever its cause.
    pub fn get_queue_delay(&self) -> Duration {
        self.uplink.get_delay()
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
            let sample = socket.window.get_sample();
            if sample.unsent_bytes > 0
                || socket.window.get_written_bytes() > sample.compute_free_window_bytes()
            {
                socket.refresh_sample(&self.uplink, now);
                unsent_bytes += socket.window.get_sample().unsent_bytes as u64;
            }
        }
        unsent_bytes
    }

    /// Reads `TCP_INFO` only when half of the previous grant is used.
    fn check_paced_socket(
        &mut self,
        index: usize,
        urgency: Urgency,
        now: Instant,
    ) -> Result<usize, Blocked> {
        let socket = get_socket(&mut self.sockets, index);
        let allowed_bytes = socket
            .window
            .check_peer_rate(urgency, now)
            .and_then(|allowed_bytes| match &mut socket.delivery_window {
                // A whole batch may put the peer's rate in debt.
                Some(window) => window.check_write(urgency, now),
                None => Ok(allowed_bytes),
            })
            .map_err(|retry_at| {
                self.ticks_until = now + TICK_HOLD_DURATION;
                Blocked {
                    retry_at,
                    wait_for_writable: false,
                }
            })?;
        if socket.window.compute_granted_bytes(urgency, now) <= socket.window.get_written_bytes()
            || socket.selector.is_sample_due(now)
        {
            socket.refresh_sample(&self.uplink, now);
        }
        match socket.window.compute_granted_bytes(urgency, now) {
            0 => {
                if self.uplink.get_delay() > MIN_BLOCKING_DELAY {
                    self.uplink.record_blocked_write(now);
                }
                Err(socket.window.schedule_retry(now))
            }
            granted_bytes => Ok(granted_bytes.min(allowed_bytes)),
        }
    }

    fn check_kist_socket(&mut self, index: usize, now: Instant) -> Option<usize> {
        let round_start = self.kist_rounds.join_round(now)?;
        let socket = get_socket(&mut self.sockets, index);
        if socket.window.get_sample_time() < round_start {
            socket.refresh_sample(&self.uplink, now);
        }
        let limit_bytes = socket.window.get_sample().compute_kist_limit();
        Some(limit_bytes.saturating_sub(socket.window.get_written_bytes()))
            .filter(|byte_count| *byte_count > 0)
    }

    /// Returns `byte_count` with its packet headers, less that of an ACK which has been charged.
    fn record_socket_write(&mut self, index: usize, byte_count: usize, now: Instant) -> usize {
        let socket = get_socket(&mut self.sockets, index);
        let wire_bytes =
            byte_count + byte_count.div_ceil(socket.window.get_sample().mss) * PACKET_HEADER_BYTES;
        socket.window.record_write(byte_count, wire_bytes, now);
        if let Some(window) = &mut socket.delivery_window {
            window.record_write(byte_count, now);
        }
        wire_bytes.saturating_sub(socket.acks.record_write(now) * PACKET_HEADER_BYTES)
    }
}

const UNKNOWN_INDEX: &str = "index must have been registered with add_socket";

fn get_socket(sockets: &mut [Option<GatedSocket>], index: usize) -> &mut GatedSocket {
    sockets[index].as_mut().expect(UNKNOWN_INDEX)
}
