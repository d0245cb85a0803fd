//! Peers that send through one FIFO downlink, in steps of a millisecond.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::frame::{Demand, Frame};
use finchway_scheduler::SchedulerKind;

use crate::{
    Uplink,
    ingress::{Downlink, Ingress, Transfer, to_wire_bytes},
};

const STEP: Duration = Duration::from_millis(1);
const ROUND_TRIP: Duration = Duration::from_millis(30);
const HEARTBEAT_STEP_COUNT: u32 = 10;

pub struct Peer {
    pub worker: usize,
    /// The wire bytes per second that the peer has to send.
    pub offered_rate: f64,
    pub demand: Demand,
    pub ignores_rate: bool,
    /// Maps the step index to a delay on this link alone, in steps.
    pub compute_delay: fn(u32) -> u32,
    pub announcement_count: usize,
    announced_rate: f64,
    pending_rates: VecDeque<(Instant, f64)>,
    /// The arrival time and length of each write, and whether it has a heartbeat.
    writes: VecDeque<(Instant, usize, bool)>,
    transfer: Transfer,
}

pub struct DownlinkModel {
    pub rate: f64,
    pub peers: Vec<Peer>,
    pub timer_lateness: Duration,
    workers: [Ingress; 2],
    uplink: Uplink,
    queue_seconds: f64,
    step_index: u32,
    now: Instant,
}

#[derive(Debug)]
pub struct Measurement {
    /// Each peer's input as a fraction of the downlink's rate.
    pub fractions: Vec<f64>,
    pub utilization: f64,
    pub max_queue_seconds: f64,
}

impl DownlinkModel {
    /// The peers alternate between two workers, and each offers its entry of `offered_fractions` of `rate`.
    pub fn new(rate: f64, offered_fractions: &[f64]) -> Self {
        let now = Instant::now();
        let downlink = Arc::new(Downlink::new(2, now));
        let mut workers =
            [0, 1].map(|index| Ingress::new(index, downlink.clone(), SchedulerKind::Paced, now));
        let peers = offered_fractions
            .iter()
            .enumerate()
            .map(|(index, fraction)| {
                workers[index % 2].add_link(index, now);
                Peer {
                    worker: index % 2,
                    offered_rate: fraction * rate,
                    demand: Demand::MAX,
                    ignores_rate: false,
                    compute_delay: |_| 0,
                    announcement_count: 0,
                    announced_rate: f64::INFINITY,
                    pending_rates: VecDeque::new(),
                    writes: VecDeque::new(),
                    transfer: Transfer::default(),
                }
            });
        Self {
            rate,
            peers: peers.collect(),
            timer_lateness: Duration::ZERO,
            workers,
            uplink: Uplink::new(SchedulerKind::Paced, None, now),
            queue_seconds: 0.0,
            step_index: 0,
            now,
        }
    }

    pub fn run_seconds(&mut self, seconds: u32) -> Measurement {
        let (mut fractions, mut max_queue_seconds) = (vec![0.0; self.peers.len()], 0.0_f64);
        for _ in 0..seconds * 1000 {
            (self.now, self.step_index) = (self.now + STEP, self.step_index + 1);
            self.queue_seconds = (self.queue_seconds - STEP.as_secs_f64()).max(0.0);
            for (index, fraction) in fractions.iter_mut().enumerate() {
                self.send_bytes(index);
                *fraction += self.receive_bytes(index) / (self.rate * f64::from(seconds));
            }
            max_queue_seconds = max_queue_seconds.max(self.queue_seconds);
            self.announce_rates();
        }
        Measurement {
            utilization: fractions.iter().sum(),
            fractions,
            max_queue_seconds,
        }
    }

    fn send_bytes(&mut self, index: usize) {
        let peer = &mut self.peers[index];
        while let Some((_, rate)) = peer
            .pending_rates
            .pop_front_if(|(time, _)| *time <= self.now)
        {
            peer.announced_rate = rate;
        }
        let byte_count = (peer.offered_rate.min(peer.announced_rate) * STEP.as_secs_f64() * 1e6
            / to_wire_bytes(1_000_000)) as usize;
        self.queue_seconds += to_wire_bytes(byte_count) / self.rate;
        let delay = Duration::from_secs_f64(self.queue_seconds)
            + STEP * (peer.compute_delay)(self.step_index);
        let has_heartbeat = self.step_index.is_multiple_of(HEARTBEAT_STEP_COUNT);
        peer.writes
            .push_back((self.now + delay, byte_count, has_heartbeat));
    }

    /// Returns the wire bytes that have arrived.
    fn receive_bytes(&mut self, index: usize) -> f64 {
        let (peer, now, mut wire_bytes) = (&mut self.peers[index], self.now, 0.0);
        let ingress = &mut self.workers[peer.worker];
        while let Some((_, byte_count, has_heartbeat)) =
            peer.writes.pop_front_if(|write| write.0 <= now)
        {
            if has_heartbeat {
                ingress.record_heartbeat(index, STEP * HEARTBEAT_STEP_COUNT, now);
            }
            if byte_count > 0 {
                ingress.record_link_input(index, byte_count, now);
                ingress.record_cells(index, &mut peer.transfer, byte_count, peer.demand, now);
            }
            wire_bytes += to_wire_bytes(byte_count);
        }
        ingress.maintain_link(index, now);
        wire_bytes
    }

    fn announce_rates(&mut self) {
        for ingress in &mut self.workers {
            ingress.record_lateness(self.timer_lateness, self.now);
            ingress.update_rates(&self.uplink, self.now);
            while let Some(announcement) = ingress.pop_announcement() {
                let Frame::Rate {
                    bytes_per_second, ..
                } = announcement.frame
                else {
                    panic!("an announcement must be a Rate frame");
                };
                let peer = &mut self.peers[announcement.socket];
                peer.announcement_count += 1;
                if !peer.ignores_rate {
                    peer.pending_rates
                        .push_back((self.now + ROUND_TRIP, bytes_per_second.into()));
                }
            }
        }
    }
}
