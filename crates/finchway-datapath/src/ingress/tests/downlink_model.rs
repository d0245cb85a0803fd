//! Peers that send cells through one downlink.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::{
    frame::{Demand, Frame},
    liveness::HeartbeatSender,
};
use finchway_scheduler::{PeerRate, SchedulerKind, TokenBucket, Urgency};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    Uplink,
    ingress::{Downlink, Ingress, Transfer, to_wire_bytes},
};

const STEP: Duration = Duration::from_micros(500);
const STEPS_PER_SECOND: u32 = 2000;

/// Cells in their TLS records.
const BULK_WRITE_BYTES: usize = 2080;
const CHAT_WRITE_BYTES: usize = 544;
const CHAT_WRITES_PER_SECOND: f64 = 10.0;

/// The peers' credit would occupy the downlink for this long.
const CREDIT_SECONDS: f64 = 1.0;

struct Write {
    peer: usize,
    byte_count: usize,
    heartbeat: Option<Frame<'static>>,
    /// When it would reach the receiver without any queue.
    due_at: Instant,
}

pub struct Peer {
    /// The wire bytes per second of bulk that the peer has to send.
    pub offered_rate: f64,
    pub demand: Demand,
    pub has_chat: bool,
    pub ignores_rate: bool,
    /// Its heartbeats claim the times at which they arrive.
    pub hides_delay: bool,
    pub round_trip: Duration,
    /// The rate of a FIFO that only this link crosses.
    pub path_rate: f64,
    /// Maps the time to a delay behind the downlink, both in milliseconds.
    pub compute_delay: fn(u32) -> u32,
    pub jitter: Duration,
    pub announcement_count: usize,
    supply: TokenBucket,
    rate: PeerRate,
    heartbeats: HeartbeatSender,
    heartbeat_arrived_at: Instant,
    pending_rates: VecDeque<(Instant, Frame<'static>)>,
    path_idle_at: Instant,
    /// With the times at which they reach the downlink.
    writes: VecDeque<(Instant, Write)>,
    /// With the times at which they reach the receiver.
    transmitted_writes: VecDeque<(Instant, Write)>,
    queued_count: usize,
    transfer: Transfer,
}

pub struct DownlinkModel {
    pub rate: f64,
    pub has_queue_per_flow: bool,
    pub peers: Vec<Peer>,
    pub timer_lateness: Duration,
    workers: [Ingress; 2],
    uplink: Uplink,
    /// Served in turns.
    queues: VecDeque<VecDeque<Write>>,
    transmitted_bytes: f64,
    rng: StdRng,
    started_at: Instant,
    now: Instant,
}

#[derive(Debug)]
pub struct Measurement {
    /// Each peer's input as a fraction of the downlink's rate.
    pub fractions: Vec<f64>,
    pub utilization: f64,
    /// The time that writes spend in queues and in transmission, on the worst link.
    pub p99_delay_seconds: f64,
}

impl DownlinkModel {
    /// The peers alternate between two workers, and each offers its entry of `offered_fractions` of `rate`.
    pub fn new(rate: f64, offered_fractions: &[f64]) -> Self {
        let now = Instant::now();
        let downlink = Arc::new(Downlink::new(2, now));
        let mut workers =
            [0, 1].map(|index| Ingress::new(index, downlink.clone(), SchedulerKind::Paced, now));
        let peers = (offered_fractions.iter().enumerate()).map(|(index, fraction)| {
            workers[index % 2].add_link(index, now);
            Peer {
                offered_rate: fraction * rate,
                demand: Demand::MAX,
                has_chat: *fraction > 0.0,
                ignores_rate: false,
                hides_delay: false,
                round_trip: Duration::from_millis(30),
                path_rate: f64::INFINITY,
                compute_delay: |_| 0,
                jitter: Duration::ZERO,
                announcement_count: 0,
                supply: TokenBucket::new(0.0, 0.0, now),
                rate: PeerRate::default(),
                heartbeats: HeartbeatSender::new(false, now),
                heartbeat_arrived_at: now,
                pending_rates: VecDeque::new(),
                path_idle_at: now,
                writes: VecDeque::new(),
                transmitted_writes: VecDeque::new(),
                queued_count: 0,
                transfer: Transfer::default(),
            }
        });
        Self {
            rate,
            has_queue_per_flow: false,
            peers: peers.collect(),
            timer_lateness: Duration::ZERO,
            workers,
            uplink: Uplink::new(SchedulerKind::Paced, None, now),
            queues: VecDeque::new(),
            transmitted_bytes: 0.0,
            rng: StdRng::seed_from_u64(0),
            started_at: now,
            now,
        }
    }

    pub fn set_uplink_capacity(&self, rate: f64) {
        self.uplink.set_bandwidth_rate(Some(rate as u64), self.now);
    }

    pub fn run_seconds(&mut self, seconds: u32) -> Measurement {
        let mut fractions = vec![0.0; self.peers.len()];
        let mut delays = vec![vec![Duration::ZERO]; self.peers.len()];
        for step_index in 0..seconds * STEPS_PER_SECOND {
            self.now += STEP;
            (0..self.peers.len()).for_each(|index| self.send_writes(index));
            // A worker wakes for input, and for its maintenance timer.
            let mut is_awake = [step_index % (STEPS_PER_SECOND / 10) == 0; 2];
            for index in (0..self.peers.len()).filter(|_| is_awake[0]) {
                self.workers[index % 2].maintain_link(index, self.now);
            }
            self.transmitted_bytes += self.rate * STEP.as_secs_f64();
            while let Some(write) = self.pop_transmitted_write() {
                fractions[write.peer] +=
                    to_wire_bytes(write.byte_count) / (self.rate * f64::from(seconds));
                delays[write.peer].push(self.now - write.due_at);
                let peer = &mut self.peers[write.peer];
                let delay_ms =
                    (peer.compute_delay)((self.now - self.started_at).as_millis() as u32);
                let arrives_at = self.now + Duration::from_millis(delay_ms.into());
                peer.transmitted_writes.push_back((arrives_at, write));
            }
            for index in 0..self.peers.len() {
                while let Some((_, write)) = (self.peers[index].transmitted_writes)
                    .pop_front_if(|(time, _)| *time <= self.now)
                {
                    is_awake[index % 2] = true;
                    self.receive_write(write);
                }
            }
            for worker in (0..2).filter(|&worker| is_awake[worker]) {
                self.announce_rates(worker);
            }
        }
        let p99_delays = delays.iter_mut().map(|delays| {
            let index = delays.len() * 99 / 100;
            delays.select_nth_unstable(index).1.as_secs_f64()
        });
        Measurement {
            utilization: fractions.iter().sum(),
            fractions,
            p99_delay_seconds: p99_delays.fold(0.0, f64::max),
        }
    }

    fn send_writes(&mut self, index: usize) {
        let (peer, now) = (&mut self.peers[index], self.now);
        while let Some((_, frame)) = peer.pending_rates.pop_front_if(|(time, _)| *time <= now) {
            let Frame::Rate {
                bytes_per_second,
                burst_bytes,
            } = frame
            else {
                panic!("an announcement must be a Rate frame");
            };
            peer.rate.set_rate(bytes_per_second, burst_bytes, now);
        }
        (peer.supply).set_rate(peer.offered_rate, peer.offered_rate * 0.002, now);
        let chat_probability = CHAT_WRITES_PER_SECOND * STEP.as_secs_f64();
        if peer.has_chat && self.rng.random_bool(chat_probability) {
            self.try_write(index, Urgency::Interactive, CHAT_WRITE_BYTES);
        }
        let credit_bytes = CREDIT_SECONDS * self.rate / self.peers.len() as f64;
        while self.peers[index].supply.get_tokens(now) > 0.0
            && self.peers[index].queued_count * BULK_WRITE_BYTES < credit_bytes as usize
            && self.try_write(index, Urgency::Bulk, BULK_WRITE_BYTES)
        {
            (self.peers[index].supply).charge_tokens(to_wire_bytes(BULK_WRITE_BYTES), now);
        }
        let writes = &mut self.peers[index].writes;
        while let Some((_, write)) = writes.pop_front_if(|(time, _)| *time <= now) {
            let mut queues = self.queues.iter_mut();
            match queues.find(|queue| !self.has_queue_per_flow || queue[0].peer == index) {
                Some(queue) => queue.push_back(write),
                None => self.queues.push_back([write].into()),
            }
        }
    }

    fn try_write(&mut self, index: usize, urgency: Urgency, byte_count: usize) -> bool {
        let (peer, now) = (&mut self.peers[index], self.now);
        if peer.rate.check_write(urgency, now).is_err() {
            return false;
        }
        let wire_bytes = to_wire_bytes(byte_count);
        peer.rate.charge_write(wire_bytes as usize, now);
        peer.queued_count += 1;
        peer.path_idle_at =
            peer.path_idle_at.max(now) + Duration::from_secs_f64(wire_bytes / peer.path_rate);
        let delay = peer.jitter.mul_f64(self.rng.random());
        let write = Write {
            peer: index,
            byte_count,
            heartbeat: peer.heartbeats.take_heartbeat(now),
            due_at: now + delay,
        };
        peer.writes.push_back((peer.path_idle_at + delay, write));
        true
    }

    fn pop_transmitted_write(&mut self) -> Option<Write> {
        let Some(queue) = self.queues.front_mut() else {
            self.transmitted_bytes = 0.0;
            return None;
        };
        let write = queue
            .pop_front_if(|write| to_wire_bytes(write.byte_count) <= self.transmitted_bytes)?;
        self.transmitted_bytes -= to_wire_bytes(write.byte_count);
        let queue = self.queues.pop_front();
        self.queues.extend(queue.filter(|queue| !queue.is_empty()));
        Some(write)
    }

    fn receive_write(&mut self, write: Write) {
        let (index, now) = (write.peer, self.now);
        let (peer, ingress) = (&mut self.peers[index], &mut self.workers[index % 2]);
        peer.queued_count -= 1;
        ingress.record_link_input(index, write.byte_count, now);
        if let Some(Frame::Heartbeat { elapsed_micros }) = write.heartbeat {
            let gap = now - std::mem::replace(&mut peer.heartbeat_arrived_at, now);
            let interval = match peer.hides_delay {
                true => gap,
                false => Duration::from_micros(elapsed_micros.into()),
            };
            ingress.record_heartbeat(index, interval, now);
        }
        if write.byte_count == BULK_WRITE_BYTES {
            ingress.record_cells(
                index,
                &mut peer.transfer,
                write.byte_count,
                peer.demand,
                now,
            );
        }
    }

    fn announce_rates(&mut self, worker: usize) {
        let ingress = &mut self.workers[worker];
        ingress.record_lateness(self.timer_lateness, self.now);
        ingress.update_rates(&self.uplink, self.now);
        while let Some(announcement) = ingress.pop_announcement() {
            let peer = &mut self.peers[announcement.socket];
            peer.announcement_count += 1;
            if !peer.ignores_rate {
                (peer.pending_rates).push_back((self.now + peer.round_trip, announcement.frame));
            }
        }
    }
}
