//! Layer 2: a bound on one socket's bulk bytes in the network, so that a slow peer's own FIFO
//! stays short.

use std::time::{Duration, Instant};

use crate::TcpSample;

/// Three round trips of TCP slow start fit in the initial cap.
const INITIAL_CAP_BYTES: f64 = 64.0 * 1024.0;
/// With fewer segments in flight, delayed ACKs would idle the path.
const MIN_CAP_SEGMENTS: usize = 3;
/// Shortest interval between two adjustments; otherwise it is one RTT.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(10);
/// The queueing delay that the cap converges to.
const TARGET_DELAY: Duration = Duration::from_millis(10);
/// Above this queueing delay the cap is cut at once.
const TOLERATED_DELAY: Duration = Duration::from_millis(16);
/// Time for which a queue may outlast cuts of the cap before it counts as another sender's.
const FOREIGN_QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
const SUSPENSION_DURATION: Duration = Duration::from_secs(15);

/// A delay-based window on top of the kernel's congestion control, adjusted once per RTT.
#[derive(Debug)]
pub struct InFlightCap {
    cap_bytes: f64,
    round: Round,
    /// Consecutive rounds that used the cap and saw no queue. Each doubles the increment.
    clear_round_count: u8,
    state: State,
}

#[derive(Debug)]
struct Round {
    started_at: Instant,
    initial_acked_bytes: u64,
    peak_in_flight_bytes: usize,
}

#[derive(Clone, Copy, Debug)]
enum State {
    Clear,
    Queued {
        since: Instant,
        initial_rate: f64,
    },
    /// Cuts cost throughput and removed no delay, as with a competing flow or a longer route.
    Suspended {
        until: Instant,
    },
}

impl InFlightCap {
    pub fn new(now: Instant) -> Self {
        Self {
            cap_bytes: INITIAL_CAP_BYTES,
            round: Round {
                started_at: now,
                initial_acked_bytes: 0,
                peak_in_flight_bytes: 0,
            },
            clear_round_count: u8::MAX,
            state: State::Clear,
        }
    }

    pub fn get_bytes(&self) -> usize {
        match self.state {
            State::Suspended { .. } => usize::MAX,
            State::Clear | State::Queued { .. } => self.cap_bytes as usize,
        }
    }

    /// Records the bytes in flight just after a write, which no sample observes.
    pub fn record_in_flight(&mut self, in_flight_bytes: usize) {
        self.round.peak_in_flight_bytes = self.round.peak_in_flight_bytes.max(in_flight_bytes);
    }

    /// Adjusts the cap if a round has ended. `shared_delay` is not attributed to this socket.
    pub fn handle_sample(&mut self, sample: &TcpSample, shared_delay: Duration, now: Instant) {
        let queue_delay = sample
            .smoothed_rtt
            .saturating_sub(sample.min_rtt + shared_delay);
        let min_cap_bytes = (MIN_CAP_SEGMENTS * sample.mss) as f64;
        if now - self.round.started_at >= sample.smoothed_rtt.max(MIN_ROUND_DURATION) {
            // The RTT of a nearly idle socket measures delayed ACKs, not a queue.
            if self.round.peak_in_flight_bytes > 2 * sample.mss {
                self.update_state(sample, queue_delay, now);
                self.adjust_cap(sample, queue_delay);
            }
            self.round = Round {
                started_at: now,
                initial_acked_bytes: sample.acked_bytes,
                peak_in_flight_bytes: sample.compute_in_flight_bytes(),
            };
        }
        self.cap_bytes = self.cap_bytes.max(min_cap_bytes);
    }

    fn adjust_cap(&mut self, sample: &TcpSample, queue_delay: Duration) {
        let rtt = sample
            .smoothed_rtt
            .max(Duration::from_micros(1))
            .as_secs_f64();
        let peak_bytes = self.round.peak_in_flight_bytes as f64;
        let relative_error = (TARGET_DELAY.as_secs_f64() - queue_delay.as_secs_f64()) / rtt;
        if queue_delay > TARGET_DELAY / 2 {
            self.clear_round_count = 0;
        }
        if queue_delay > TOLERATED_DELAY {
            self.cap_bytes = self.cap_bytes.min(peak_bytes * (1.0 + relative_error));
        } else if relative_error < 0.0 || 2.0 * peak_bytes >= self.cap_bytes {
            // Half the error per round, because the RTT shows a change one round late.
            let gain = 2f64.powi(self.clear_round_count.saturating_sub(1).into()) / 2.0;
            self.cap_bytes *= (1.0 + gain * relative_error).min(2.0);
            self.clear_round_count = self.clear_round_count.saturating_add(1);
        }
    }

    /// Cutting the cap leaves the delivery rate unchanged if the queue is this socket's own.
    fn update_state(&mut self, sample: &TcpSample, queue_delay: Duration, now: Instant) {
        let acked_bytes = sample
            .acked_bytes
            .saturating_sub(self.round.initial_acked_bytes);
        let rate = acked_bytes as f64 / (now - self.round.started_at).as_secs_f64();
        let is_queued = queue_delay > TARGET_DELAY;
        if let State::Suspended { .. } = self.state {
            self.cap_bytes = self.round.peak_in_flight_bytes as f64;
        }
        self.state = match self.state {
            _ if !is_queued => State::Clear,
            State::Suspended { until } if now < until => self.state,
            State::Clear | State::Suspended { .. } => State::Queued {
                since: now,
                initial_rate: rate,
            },
            State::Queued {
                since,
                initial_rate,
            } if now - since > FOREIGN_QUEUE_TIMEOUT && rate < initial_rate / 2.0 => {
                State::Suspended {
                    until: now + SUSPENSION_DURATION,
                }
            }
            State::Queued { .. } => self.state,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A window-limited sender behind one FIFO.
    struct Path {
        cap: InFlightCap,
        sample: TcpSample,
        link_rate: f64,
        foreign_delay: Duration,
        now: Instant,
    }

    impl Path {
        fn new(link_rate: f64, rtt_ms: u64) -> Self {
            let now = Instant::now();
            let sample = TcpSample {
                min_rtt: Duration::from_millis(rtt_ms),
                ..TcpSample::with_window(10, 0)
            };
            Self {
                cap: InFlightCap::new(now),
                sample,
                link_rate,
                foreign_delay: Duration::ZERO,
                now,
            }
        }

        /// Returns the link utilization and the sender's longest own queue.
        fn run_for(&mut self, seconds: u64) -> (f64, Duration) {
            let (start, initial_bytes) = (self.now, self.sample.acked_bytes);
            let base_rtt = self.sample.min_rtt + self.foreign_delay;
            let cwnd_bytes = (self.link_rate * (base_rtt.as_secs_f64() + 0.3)) as usize;
            let mut max_queue_delay = Duration::ZERO;
            while self.now - start < Duration::from_secs(seconds) {
                let in_flight_bytes = self.cap.get_bytes().min(cwnd_bytes);
                let rtt =
                    Duration::from_secs_f64(in_flight_bytes as f64 / self.link_rate).max(base_rtt);
                max_queue_delay = max_queue_delay.max(rtt - base_rtt);
                self.now += rtt;
                self.sample.acked_bytes += in_flight_bytes as u64;
                self.cap.record_in_flight(in_flight_bytes);
                self.cap
                    .handle_sample(&self.sample, Duration::ZERO, self.now);
                // The sender learns the RTT of a round during the next round.
                self.sample.smoothed_rtt = rtt;
            }
            let capacity_bytes = self.link_rate * (self.now - start).as_secs_f64();
            (
                (self.sample.acked_bytes - initial_bytes) as f64 / capacity_bytes,
                max_queue_delay,
            )
        }
    }

    #[test]
    fn cap_fills_the_link_with_a_short_queue() {
        for (link_rate, rtt_ms) in [
            (250e3, 20),
            (2.5e6, 1),
            (2.5e6, 20),
            (12.5e6, 200),
            (1e9, 20),
        ] {
            let mut path = Path::new(link_rate, rtt_ms);
            path.run_for(10);
            let (utilization, queue_delay) = path.run_for(30);
            assert!(
                utilization > 0.95 && queue_delay <= TOLERATED_DELAY,
                "{link_rate} B/s, {rtt_ms} ms: {utilization}, {queue_delay:?}"
            );
        }
    }

    #[test]
    fn cap_does_not_yield_to_a_foreign_queue() {
        let mut path = Path::new(2.5e6, 20);
        path.run_for(5);
        path.foreign_delay = Duration::from_millis(50);
        let (utilization, _) = path.run_for(60);
        assert!(utilization > 0.85, "{utilization}");
    }
}
