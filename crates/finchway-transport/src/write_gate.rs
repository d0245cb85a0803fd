//! Decides how many bytes a socket may receive and when: layers 1 to 3 of the write path.

mod kist;
mod socket;
#[cfg(test)]
mod tests;
mod uplink;

use std::{
    io, mem,
    net::TcpStream,
    sync::Arc,
    time::{Duration, Instant},
};

pub use finchway_scheduler::Blocked;
use finchway_scheduler::{Probe, ProbeStatus, SchedulerKind, UplinkCounters, Urgency};
use kist::KistRounds;
use socket::GatedSocket;
use uplink::ProbeReport;
pub use uplink::Uplink;

use crate::prefetch::prefetch_value;

/// Ethernet, IPv4 and TCP headers with timestamps. The estimator measures the link in the same
/// unit, so another encapsulation changes only the reported rate.
const PACKET_HEADER_BYTES: usize = 66;
const PROBE_INTERVAL: Duration = Duration::from_micros(2500);
/// A destination with a shorter RTT is on this host or its LAN.
const MAX_LOCAL_RTT: Duration = Duration::from_millis(1);
/// Bounds of [`WriteGate::local_queue_score`]. Pacing starts sooner than it ends, because the end of a
/// queue reaches local sockets a round trip before the estimator.
const MIN_LOCAL_QUEUE_SCORE: i32 = -64;
const MAX_LOCAL_QUEUE_SCORE: i32 = 1024;

/// One worker's view of the uplink and of its sockets.
///
/// For each write, call [`check_pacer`](Self::check_pacer) and
/// [`check_socket`](Self::check_socket), write the smaller number of bytes, and call
/// [`record_write`](Self::record_write). Methods that take an `index` panic if no socket has it.
#[derive(Debug)]
pub struct WriteGate {
    uplink: Arc<Uplink>,
    sockets: Vec<Option<GatedSocket>>,
    /// Outstanding probes with their socket indexes.
    probes: Vec<(usize, Probe)>,
    next_poll_at: Option<Instant>,
    probed_at: Instant,
    /// The current write asks the peer for an immediate ACK.
    is_ack_requested: bool,
    /// A write that is not interactive has happened since `probed_at`.
    has_unprobed_load: bool,
    /// Probed sockets whose unsent bytes wait for a queue on this host.
    held_sockets: Vec<usize>,
    held_bytes: u64,
    /// Of the writes to local destinations while the uplink had a queue, those that were delayed
    /// too, minus those that were not. They are paced while this is positive.
    local_queue_score: i32,
    report: ProbeReport,
    /// The result of the latest [`Uplink::update_estimate`], and its time.
    shared_delay: Option<Duration>,
    is_queued: bool,
    estimated_at: Instant,
    kist_rounds: KistRounds,
}

impl WriteGate {
    pub fn new(uplink: Arc<Uplink>) -> Self {
        let now = Instant::now();
        Self {
            uplink,
            sockets: Vec::new(),
            probes: Vec::new(),
            next_poll_at: None,
            probed_at: now,
            is_ack_requested: false,
            has_unprobed_load: false,
            held_sockets: Vec::new(),
            held_bytes: 0,
            local_queue_score: 0,
            report: ProbeReport::default(),
            shared_delay: Some(Duration::ZERO),
            is_queued: false,
            estimated_at: now,
            kist_rounds: KistRounds::new(now),
        }
    }

    /// Registers a connected socket and sets its options.
    pub fn add_socket(
        &mut self,
        index: usize,
        stream: Arc<TcpStream>,
        now: Instant,
    ) -> io::Result<()> {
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
        self.held_sockets.retain(|held_index| *held_index != index);
        self.probes
            .retain(|(probed_index, _)| *probed_index != index);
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

    /// Returns whether a link's next write, of `byte_count` bytes, must ask for an immediate ACK.
    /// TCP may delay the ACK of a single segment by up to 200 ms, which would hide any shorter queue.
    pub fn request_ack(
        &mut self,
        index: usize,
        byte_count: usize,
        urgency: Urgency,
        now: Instant,
    ) -> bool {
        self.is_ack_requested = self.is_probe_due(urgency, now)
            && byte_count <= get_socket(&mut self.sockets, index).sample.mss;
        self.is_ack_requested
    }

    /// Accounts for `byte_count` bytes that the kernel has just accepted.
    pub fn record_write(
        &mut self,
        index: usize,
        byte_count: usize,
        urgency: Urgency,
        now: Instant,
    ) {
        let wire_bytes = self.record_socket_write(index, byte_count, urgency, now);
        let is_ack_prompt = mem::take(&mut self.is_ack_requested)
            || byte_count > get_socket(&mut self.sockets, index).sample.mss;
        if byte_count > 0 && is_ack_prompt && self.is_probe_due(urgency, now) {
            self.start_probe(index, byte_count, now);
        }
        self.uplink.pacer.charge_write(wire_bytes, now);
    }

    /// Returns whether the destination is reached without crossing the uplink's bottleneck.
    pub fn bypasses_uplink(&self, index: usize) -> bool {
        self.get_min_rtt(index) < MAX_LOCAL_RTT && self.local_queue_score <= 0
    }

    /// Like [`record_write`](Self::record_write). A destination carries no probes: its `min_rtt`
    /// includes any queue in which it was connected. A local one counts only if it shares the queue.
    pub fn record_destination_write(
        &mut self,
        index: usize,
        byte_count: usize,
        urgency: Urgency,
        now: Instant,
    ) {
        let wire_bytes = self.record_socket_write(index, byte_count, urgency, now);
        let rtt = get_socket(&mut self.sockets, index).sample.smoothed_rtt;
        // The RTT of an interactive socket measures delayed ACKs.
        if self.is_queued
            && self.get_min_rtt(index) < MAX_LOCAL_RTT
            && urgency != Urgency::Interactive
        {
            let score = self.local_queue_score + if rtt < MAX_LOCAL_RTT { -1 } else { 1 };
            self.local_queue_score = score.clamp(MIN_LOCAL_QUEUE_SCORE, MAX_LOCAL_QUEUE_SCORE);
        }
        if !self.bypasses_uplink(index) {
            self.uplink.pacer.charge_write(wire_bytes, now);
        }
    }

    /// Charges the ACKs for `byte_count` received bytes: one for every two segments.
    pub fn record_read(&mut self, index: usize, byte_count: usize, now: Instant) {
        let mss = get_socket(&mut self.sockets, index).sample.mss;
        self.uplink
            .pacer
            .charge_unpaced_traffic(byte_count.div_ceil(mss) * PACKET_HEADER_BYTES / 2, now);
    }

    /// Polls the probes that are due. Call it once per event loop iteration.
    pub fn handle_timeouts(&mut self, now: Instant) {
        self.kist_rounds.finish_iteration();
        if let Some(poll_at) = self.next_poll_at
            && poll_at <= now
        {
            self.poll_probes(now);
            self.report.poll_lateness = Some(now - poll_at);
            self.update_estimate(now);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.next_poll_at.or(self.kist_rounds.get_open_round())
    }

    /// Returns the socket's minimum RTT as of its latest sample.
    pub fn get_min_rtt(&self, index: usize) -> Duration {
        self.sockets[index]
            .as_ref()
            .expect(UNKNOWN_INDEX)
            .sample
            .min_rtt
    }

    /// Returns the round-trip delay that all sockets share, or zero while another sender causes it.
    pub fn get_shared_delay(&self) -> Duration {
        self.shared_delay.unwrap_or_default()
    }

    /// Returns the uplink's rate in bytes per second.
    pub fn get_rate(&self) -> u64 {
        self.uplink.get_rate()
    }

    /// Returns the unsent bytes in this worker's kernel send buffers. It reads only the sockets
    /// that received more than their latest sample showed they could transmit.
    pub fn get_kernel_unsent_bytes(&mut self) -> u64 {
        let now = Instant::now();
        let mut unsent_bytes = 0;
        for socket in self.sockets.iter_mut().flatten() {
            if socket.sample.unsent_bytes > 0
                || socket.bytes_since_sample > socket.sample.compute_free_window_bytes()
            {
                socket.refresh_sample(&self.uplink, self.shared_delay, now);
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
            socket.refresh_sample(&self.uplink, self.shared_delay, now);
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

    /// Returns `byte_count` with its packet headers.
    fn record_socket_write(
        &mut self,
        index: usize,
        byte_count: usize,
        urgency: Urgency,
        now: Instant,
    ) -> usize {
        self.has_unprobed_load |= urgency != Urgency::Interactive;
        self.report.has_bulk_write |= urgency == Urgency::Bulk;
        if self.uplink.kind == SchedulerKind::Paced && now - self.estimated_at >= PROBE_INTERVAL {
            self.update_estimate(now);
        }
        let socket = get_socket(&mut self.sockets, index);
        socket.record_write(byte_count, urgency);
        byte_count + byte_count.div_ceil(socket.sample.mss) * PACKET_HEADER_BYTES
    }

    /// A few interactive writes are not worth a probe: no cut of the rate would affect them.
    fn is_probe_due(&self, urgency: Urgency, now: Instant) -> bool {
        self.uplink.kind == SchedulerKind::Paced
            && now - self.probed_at >= PROBE_INTERVAL
            && (self.has_unprobed_load
                || urgency != Urgency::Interactive
                || self.uplink.pacer.is_exhausted(now))
    }

    /// Reads the socket at `index` and those that were held, and sums what the host still holds.
    fn measure_held_bytes(&mut self, index: usize, now: Instant) {
        if !self.held_sockets.contains(&index) {
            self.held_sockets.push(index);
        }
        self.held_bytes = 0;
        self.held_sockets.retain(|&index| {
            let socket = get_socket(&mut self.sockets, index);
            socket.refresh_sample(&self.uplink, self.shared_delay, now);
            self.held_bytes += socket.get_held_bytes() as u64;
            socket.get_held_bytes() > 0
        });
    }

    fn read_counters(&self, now: Instant) -> UplinkCounters {
        UplinkCounters {
            held_bytes: self.held_bytes,
            ..self.uplink.read_counters(now)
        }
    }

    fn start_probe(&mut self, index: usize, write_bytes: usize, now: Instant) {
        (self.probed_at, self.has_unprobed_load) = (now, false);
        self.measure_held_bytes(index, now);
        let counters = self.read_counters(now);
        let socket = get_socket(&mut self.sockets, index);
        // `now` predates the write, and the difference would be measured as queueing delay.
        let probe = Probe::new(
            &socket.sample,
            socket.get_held_bytes() > 0,
            write_bytes,
            counters,
            Instant::now(),
        );
        self.next_poll_at = self
            .next_poll_at
            .into_iter()
            .chain([probe.get_poll_time()])
            .min();
        self.probes.push((index, probe));
    }

    fn poll_probes(&mut self, now: Instant) {
        let counters = self.read_counters(now);
        self.probes.retain_mut(|(index, probe)| {
            if probe.get_poll_time() > now {
                return true;
            }
            let socket = get_socket(&mut self.sockets, *index);
            if !socket.limit.get_sample_age(now).is_zero() {
                socket.refresh_sample(&self.uplink, self.shared_delay, now);
            }
            let status = probe.handle_sample(&socket.sample, counters, now);
            if let ProbeStatus::Complete(sample) = status {
                self.report.samples.push(sample);
            }
            status == ProbeStatus::Pending
        });
        self.next_poll_at = self
            .probes
            .iter()
            .map(|(_, probe)| probe.get_poll_time())
            .min();
    }

    fn update_estimate(&mut self, now: Instant) {
        self.estimated_at = now;
        let state = self.uplink.update_estimate(&mut self.report, now);
        (self.shared_delay, self.is_queued) = (state.shared_delay, state.is_queued);
    }
}

const UNKNOWN_INDEX: &str = "index must have been registered with add_socket";

fn get_socket(sockets: &mut [Option<GatedSocket>], index: usize) -> &mut GatedSocket {
    sockets[index].as_mut().expect(UNKNOWN_INDEX)
}
