//! Times some of the links' writes, and passes the results to the estimator.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_scheduler::{Probe, ProbeStatus, SchedulerKind, UplinkCounters, Urgency};

use super::{WriteGate, get_socket, uplink::ProbeReport};

pub(super) const PROBE_INTERVAL: Duration = Duration::from_micros(2500);

#[derive(Debug)]
pub(super) struct Probing {
    /// Outstanding probes with their socket indexes.
    pub probes: Vec<(usize, Probe)>,
    pub next_poll_at: Option<Instant>,
    probed_at: Instant,
    /// The current write asks the peer for an immediate ACK.
    is_ack_requested: bool,
    /// A write that is not interactive has happened since `probed_at`.
    has_unprobed_load: bool,
    /// Probed sockets whose unsent bytes wait for a queue on this host.
    held_sockets: Vec<usize>,
    held_bytes: u64,
    report: ProbeReport,
    pub estimated_at: Instant,
}

impl Probing {
    pub fn new(now: Instant) -> Self {
        Self {
            probes: Vec::new(),
            next_poll_at: None,
            probed_at: now,
            is_ack_requested: false,
            has_unprobed_load: false,
            held_sockets: Vec::new(),
            held_bytes: 0,
            report: ProbeReport::default(),
            estimated_at: now,
        }
    }

    pub fn remove_socket(&mut self, index: usize) {
        self.held_sockets.retain(|held_index| *held_index != index);
        self.probes
            .retain(|(probed_index, _)| *probed_index != index);
    }
}

impl WriteGate {
    /// Has the next write timed even if it is interactive.
    pub fn request_probe(&mut self) {
        self.probing.has_unprobed_load = true;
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
        self.probing.is_ack_requested = self.is_probe_due(urgency, now)
            && byte_count <= get_socket(&mut self.sockets, index).sample.mss;
        self.probing.is_ack_requested
    }

    /// Tells the estimator of a write of any socket, before that write is charged.
    pub(super) fn report_write(&mut self, urgency: Urgency, now: Instant) {
        self.probing.has_unprobed_load |= urgency != Urgency::Interactive;
        self.probing.report.has_bulk_write |= urgency == Urgency::Bulk;
        if self.uplink.kind == SchedulerKind::Paced
            && now - self.probing.estimated_at >= PROBE_INTERVAL
        {
            self.update_estimate(now);
        }
    }

    /// Starts timing a link's write, if a probe is due and the peer will not delay its ACK.
    pub(super) fn probe_write(
        &mut self,
        index: usize,
        byte_count: usize,
        urgency: Urgency,
        now: Instant,
    ) {
        let is_ack_prompt = mem::take(&mut self.probing.is_ack_requested)
            || byte_count > get_socket(&mut self.sockets, index).sample.mss;
        if byte_count > 0 && is_ack_prompt && self.is_probe_due(urgency, now) {
            self.start_probe(index, byte_count, now);
        }
    }

    pub(super) fn poll_due_probes(&mut self, now: Instant) {
        if let Some(poll_at) = self.probing.next_poll_at
            && poll_at <= now
        {
            self.poll_probes(now);
            self.probing.report.poll_lateness = Some(now - poll_at);
            self.update_estimate(now);
        }
    }

    /// A few interactive writes are not worth a probe: no cut of the rate would affect them.
    fn is_probe_due(&self, urgency: Urgency, now: Instant) -> bool {
        self.uplink.kind == SchedulerKind::Paced
            && now - self.probing.probed_at >= PROBE_INTERVAL
            && (self.probing.has_unprobed_load
                || urgency != Urgency::Interactive
                || self.uplink.pacer.is_exhausted(now))
    }

    /// Reads the socket at `index` and those that were held, and sums what the host still holds.
    fn measure_held_bytes(&mut self, index: usize, now: Instant) {
        if !self.probing.held_sockets.contains(&index) {
            self.probing.held_sockets.push(index);
        }
        self.probing.held_bytes = 0;
        self.probing.held_sockets.retain(|&index| {
            let socket = get_socket(&mut self.sockets, index);
            socket.refresh_sample(&self.uplink, self.queue.shared_delay, now);
            self.probing.held_bytes += socket.get_held_bytes() as u64;
            socket.get_held_bytes() > 0
        });
    }

    fn read_counters(&self, now: Instant) -> UplinkCounters {
        UplinkCounters {
            held_bytes: self.probing.held_bytes,
            ..self.uplink.read_counters(now)
        }
    }

    fn start_probe(&mut self, index: usize, write_bytes: usize, now: Instant) {
        (self.probing.probed_at, self.probing.has_unprobed_load) = (now, false);
        self.measure_held_bytes(index, now);
        let counters = self.read_counters(now);
        let socket = get_socket(&mut self.sockets, index);

        let probe = Probe::new(
            &socket.sample,
            socket.get_held_bytes() > 0,
            write_bytes,
            counters,
            now,
        );
        self.probing.next_poll_at = self
            .probing
            .next_poll_at
            .into_iter()
            .chain([probe.get_poll_time()])
            .min();
        self.probing.probes.push((index, probe));
    }

    fn poll_probes(&mut self, now: Instant) {
        let counters = self.read_counters(now);
        self.probing.probes.retain_mut(|(index, probe)| {
            if probe.get_poll_time() > now {
                return true;
            }
            let socket = get_socket(&mut self.sockets, *index);
            if !socket.limit.get_sample_age(now).is_zero() {
                socket.refresh_sample(&self.uplink, self.queue.shared_delay, now);
            }
            let status = probe.handle_sample(&socket.sample, counters, now);
            if let ProbeStatus::Complete(sample) = status {
                self.probing.report.samples.push(sample);
            }
            status == ProbeStatus::Pending
        });
        self.probing.next_poll_at = self
            .probing
            .probes
            .iter()
            .map(|(_, probe)| probe.get_poll_time())
            .min();
    }

    fn update_estimate(&mut self, now: Instant) {
        self.probing.estimated_at = now;
        self.queue = self.uplink.update_estimate(&mut self.probing.report, now);
    }
}
