//! A fluid model of paced senders and an optional greedy flow behind one drop-tail FIFO.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_scheduler::{DelaySample, RateController};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::flow_queues::{FlowQueues, LINK_COUNT};

pub const MBIT: f64 = 125_000.0;
const RELAY_LINK: usize = 0;
const STEP: Duration = Duration::from_millis(1);
const MIN_BULK_WRITE_BYTES: f64 = 2200.0;

pub struct Sender {
    pub controller: RateController,
    /// The rate that the circuits offer, in bytes per second.
    pub offered_rate: f64,
    pub pacing_rate: f64,
    charged_bytes: f64,
    lost_bytes: f64,
    next_probe_bytes: f64,
    /// Samples with the times at which their ACKs arrive.
    pending_samples: VecDeque<(Instant, DelaySample)>,
}

pub struct Simulation {
    pub link_rate: f64,
    pub fifo_seconds: f64,
    /// Upper bound of a uniformly distributed delay of each ACK.
    pub jitter_seconds: f64,
    /// Delay that `min_rtt` does not include, as after a route change.
    pub extra_delay_seconds: f64,
    /// Upper bound of a uniformly distributed addition to the `min_rtt` of each probe's socket.
    pub rtt_spread: Duration,
    /// Upper bound of a uniformly distributed delay of each packet, which keeps packets in order.
    pub ordered_jitter: Duration,
    /// Upper bound of the stalls, ten a second, in which a busy host delivers no ACK.
    pub max_stall: Duration,
    /// Upper bound of a delay of all ACKs that changes ten times a second, as on overloaded hosts.
    pub max_varying_delay: Duration,
    /// Upper bound of an independent delay of each ACK, log-uniform over two decades.
    pub scatter_seconds: f64,
    /// Whether the line serves a queue per link, as fq_codel does. Links are written in turns of 7 ms.
    pub has_flow_queues: bool,
    /// Whether a link with few samples holds the backlog, so that the others wait for up to 4 ms of it.
    pub has_unsampled_backlog: bool,
    /// Whether the queue is a slow peer's, and the few writes to other peers meet none.
    pub has_single_queued_link: bool,
    /// If positive, this many clients share the bytes, and a relay gets a small write every 20 ms.
    pub client_count: usize,
    /// Whether the queue is at those clients' downlinks.
    pub has_queue_at_clients: bool,
    /// If set, the first sender alternates between a backlog and this rate, ten times a second on average.
    pub pause_rate: Option<f64>,
    /// Whether every write counts as limited by the pacer, as short bursts do on a short path.
    pub is_always_pacer_limited: bool,
    /// The bytes that the link's token bucket passes at once.
    pub burst_bytes: f64,
    /// The size of a write. Each carries at most one probe.
    pub write_bytes: f64,
    /// Congestion window of another program's flow. Like CUBIC's, it regains a loss in about 7 s.
    pub greedy_window_bytes: Option<f64>,
    pub senders: Vec<Sender>,
    pub rtt: Duration,
    flow_queues: FlowQueues,
    varying_delay: Duration,
    stalled_until: Instant,
    /// Negative while the token bucket has tokens.
    pub queued_bytes: f64,
    greedy_recovery_end: Instant,
    pub now: Instant,
    rng: StdRng,
}

#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    pub p99_delay_ms: f64,
    /// The slowest sender's accepted bytes as a share of the link rate.
    pub min_share: f64,
    pub loss_ratio: f64,
}

impl Simulation {
    pub fn new(link_mbit: f64, rtt_ms: u64, seed: u64) -> Self {
        let now = Instant::now();
        let mut simulation = Self {
            link_rate: link_mbit * MBIT,
            fifo_seconds: 0.1,
            jitter_seconds: 0.0,
            extra_delay_seconds: 0.0,
            rtt_spread: Duration::ZERO,
            ordered_jitter: Duration::ZERO,
            max_stall: Duration::ZERO,
            max_varying_delay: Duration::ZERO,
            scatter_seconds: 0.0,
            burst_bytes: 0.0,
            pause_rate: None,
            is_always_pacer_limited: false,
            has_flow_queues: false,
            has_unsampled_backlog: false,
            has_single_queued_link: false,
            client_count: 0,
            has_queue_at_clients: false,
            flow_queues: FlowQueues::default(),
            write_bytes: MIN_BULK_WRITE_BYTES,
            varying_delay: Duration::ZERO,
            stalled_until: now,
            greedy_window_bytes: None,
            senders: Vec::new(),
            rtt: Duration::from_millis(rtt_ms),
            queued_bytes: 0.0,
            greedy_recovery_end: now,
            now,
            rng: StdRng::seed_from_u64(seed),
        };
        simulation.add_sender();
        simulation
    }

    pub fn add_sender(&mut self) {
        self.senders.push(Sender {
            controller: RateController::new(self.now),
            offered_rate: f64::INFINITY,
            pacing_rate: 4.0 * MBIT,
            charged_bytes: 0.0,
            lost_bytes: 0.0,
            next_probe_bytes: 0.0,
            pending_samples: VecDeque::new(),
        });
    }

    pub fn get_capacity(&self) -> Option<f64> {
        Some(self.senders[0].controller.get_capacity()? as f64)
    }

    pub fn run_for(&mut self, seconds: u32) -> Outcome {
        self.run_steps(seconds * 1000)
    }

    /// Runs for 12 to 14 s, so that the next event meets the controller in a random phase.
    pub fn run_until_settled(&mut self) {
        let step_count = self.rng.random_range(12_000..14_000);
        self.run_steps(step_count);
    }

    pub fn run_steps(&mut self, step_count: u32) -> Outcome {
        let link_bytes = self.link_rate * (step_count * STEP).as_secs_f64();
        let mut shares = vec![0.0; self.senders.len()];
        let initial_lost_bytes = self.senders[0].lost_bytes;
        let mut delays = Vec::new();
        for _ in 0..step_count {
            self.now += STEP;
            let delay_seconds = self.queued_bytes.max(0.0) / self.link_rate;
            delays.push(delay_seconds);
            self.draw_stalls();
            self.send_probes(delay_seconds);
            for (share, accepted_bytes) in shares.iter_mut().zip(self.advance_queue(delay_seconds))
            {
                *share += accepted_bytes / link_bytes;
            }
            self.senders
                .iter_mut()
                .for_each(|sender| sender.update_controller(self.now));
        }
        delays.sort_by(f64::total_cmp);
        Outcome {
            p99_delay_ms: 1000.0 * delays[delays.len() * 99 / 100],
            min_share: shares.into_iter().fold(f64::INFINITY, f64::min),
            loss_ratio: (self.senders[0].lost_bytes - initial_lost_bytes) / link_bytes,
        }
    }

    fn draw_stalls(&mut self) {
        if let Some(pause_rate) = self.pause_rate
            && self.rng.random_bool(0.02)
        {
            let rate = &mut self.senders[0].offered_rate;
            *rate = if rate.is_finite() {
                f64::INFINITY
            } else {
                pause_rate
            };
        }
        if self.has_flow_queues && self.rng.random_bool(0.15) {
            self.flow_queues.link = self.rng.random_range(0..LINK_COUNT);
        }
        if !self.max_stall.is_zero() && self.rng.random_bool(0.01) {
            let stall = self.max_stall.mul_f64(self.rng.random());
            self.stalled_until = self.stalled_until.max(self.now) + stall;
        }
        if !self.max_varying_delay.is_zero() && self.rng.random_bool(0.01) {
            self.varying_delay = self.max_varying_delay.mul_f64(self.rng.random());
        }
        self.stalled_until = self.stalled_until.max(self.now + self.varying_delay);
        if !self.ordered_jitter.is_zero() {
            let packet_count = self.senders[0].compute_step_bytes() / 1500.0;
            let max_ratio = self.rng.random::<f64>().powf(packet_count.recip());
            self.stalled_until = self
                .stalled_until
                .max(self.now + self.ordered_jitter.mul_f64(max_ratio));
        }
    }

    fn send_probes(&mut self, mut delay_seconds: f64) {
        if self.has_unsampled_backlog {
            delay_seconds = delay_seconds.min(0.004) * self.rng.random::<f64>();
        }
        for sender in &mut self.senders {
            let is_reference = self.client_count > 0
                && self.rng.random_bool(0.05)
                && sender.controller.claim_reference_sample(RELAY_LINK);
            let byte_count = if is_reference {
                0.0
            } else if sender.charged_bytes >= sender.next_probe_bytes {
                let previous_bytes = sender.next_probe_bytes - self.write_bytes;
                sender.next_probe_bytes = sender.charged_bytes + self.write_bytes;
                sender.charged_bytes - previous_bytes
            } else {
                continue;
            };
            let min_rtt = self.rtt + self.rtt_spread.mul_f64(self.rng.random());
            let mut scatter_seconds = self.scatter_seconds;
            if scatter_seconds > 0.0 {
                scatter_seconds /= 100f64.powf(self.rng.random());
            }
            let delay = (self.stalled_until - self.now)
                + Duration::from_secs_f64(
                    delay_seconds
                        + self.extra_delay_seconds
                        + scatter_seconds
                        + self.jitter_seconds * self.rng.random::<f64>(),
                );
            let poll_error = STEP.mul_f64(self.rng.random());
            let link = sender.charged_bytes as usize % LINK_COUNT;
            let is_to_client = self.client_count > 0 && !is_reference;
            let is_queued = (!self.has_single_queued_link || link > 0)
                && (!self.has_queue_at_clients || is_to_client);
            let sample = DelaySample {
                link: if self.has_single_queued_link {
                    link.min(1)
                } else if is_to_client {
                    LINK_COUNT + self.rng.random_range(0..self.client_count)
                } else if is_reference {
                    RELAY_LINK
                } else {
                    link
                },
                sent_at: self.now,
                charged_bytes: sender.charged_bytes as u64,
                byte_count: byte_count as u64,
                is_pacer_limited: self.is_always_pacer_limited
                    || sender.offered_rate >= sender.pacing_rate,
                delay: delay.saturating_sub(poll_error) * u32::from(is_queued),
            };
            if self.has_flow_queues {
                self.flow_queues.push_sample(sample, min_rtt);
            } else {
                sender.schedule_ack(sample, min_rtt);
            }
        }
    }

    /// Returns the bytes that the FIFO accepted from each sender in this step.
    fn advance_queue(&mut self, delay_seconds: f64) -> Vec<f64> {
        let loaded_rtt = self.rtt + Duration::from_secs_f64(delay_seconds);
        let greedy_bytes =
            self.greedy_window_bytes.unwrap_or(0.0) * STEP.div_duration_f64(loaded_rtt);
        let arriving_bytes = greedy_bytes
            + self
                .senders
                .iter()
                .map(Sender::compute_step_bytes)
                .sum::<f64>();
        let backlog_bytes = (self.queued_bytes + arriving_bytes
            - self.link_rate * STEP.as_secs_f64())
        .max(-self.burst_bytes);
        self.queued_bytes = backlog_bytes.min(self.fifo_seconds * self.link_rate);
        let loss_ratio = (backlog_bytes - self.queued_bytes) / arriving_bytes;
        if self.has_flow_queues {
            let served_bytes = self.link_rate * STEP.as_secs_f64();
            self.flow_queues
                .advance_queues(arriving_bytes * (1.0 - loss_ratio), served_bytes);
            while let Some((sample, min_rtt)) = self.flow_queues.pop_departed_sample(self.now) {
                self.senders[0].schedule_ack(sample, min_rtt);
            }
        }
        if let Some(window_bytes) = &mut self.greedy_window_bytes {
            *window_bytes += *window_bytes * 0.05 * STEP.as_secs_f64();
            if loss_ratio > 0.0 && self.now > self.greedy_recovery_end {
                *window_bytes *= 0.7;
                self.greedy_recovery_end = self.now + loaded_rtt;
            }
        }
        let send = |sender: &mut Sender| {
            let sent_bytes = sender.compute_step_bytes();
            sender.charged_bytes += sent_bytes * (1.0 - loss_ratio);
            sender.lost_bytes += sent_bytes * loss_ratio;
            sent_bytes * (1.0 - loss_ratio)
        };
        self.senders.iter_mut().map(send).collect()
    }
}

impl Sender {
    fn schedule_ack(&mut self, sample: DelaySample, min_rtt: Duration) {
        let arrives_at = sample.sent_at + min_rtt + sample.delay;
        let index = (self.pending_samples).partition_point(|(time, _)| *time <= arrives_at);
        self.pending_samples.insert(index, (arrives_at, sample));
    }

    fn compute_step_bytes(&self) -> f64 {
        self.offered_rate.min(self.pacing_rate) * STEP.as_secs_f64()
    }

    fn update_controller(&mut self, now: Instant) {
        while let Some((_, sample)) = self.pending_samples.pop_front_if(|(time, _)| *time <= now) {
            self.controller.handle_sample(sample, now);
        }
        let (charged_bytes, lost_bytes) = (self.charged_bytes as u64, self.lost_bytes as u64);
        self.pacing_rate = self
            .controller
            .update_pacing_rate(charged_bytes, lost_bytes, now) as f64;
    }
}
