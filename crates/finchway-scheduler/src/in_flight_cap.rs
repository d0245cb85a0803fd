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
/// The queueing delay that the cap converges to, beyond the delay that all sockets share.
const TARGET_DELAY: Duration = Duration::from_millis(10);
/// A delay that has converged to the target from above must not count as a standing queue.
const DEADBAND: Duration = Duration::from_millis(1);
/// Further above the target than this, the cap is cut at once.
const TOLERANCE: Duration = Duration::from_millis(6);
/// Rounds and time for which a queue may outlast cuts before its cause is tested.
const TEST_AFTER_ROUNDS: u32 = 6;
const TEST_AFTER_DURATION: Duration = Duration::from_millis(500);
const TEST_ROUNDS: u32 = 4;
/// If the queue is the socket's own, doubling the cap raises the RTT by more than this factor.
const OWN_QUEUE_RTT_RATIO: f64 = 1.2;
/// A competing flow's queue is still growing when it is measured.
const FOREIGN_DELAY_GAIN: f64 = 1.5;
const MEMORY_TIME_CONSTANT: Duration = Duration::from_secs(30);
/// A cap that has been cut is released at this multiple of itself per RTT. Written at once, it would
/// queue for a whole RTT at the bottleneck, and be cut again although it is not too large.
const RELEASE_GAIN: f64 = 1.25;
const MIN_BURST_BYTES: f64 = 24.0 * 1024.0;

/// A delay-based window on top of the kernel's congestion control, adjusted once per RTT.
#[derive(Debug)]
pub struct InFlightCap {
    cap_bytes: f64,
    /// A slowly decaying maximum of the cap.
    recent_cap_bytes: f64,
    round_started_at: Instant,
    /// The most bytes in flight after a bulk write of the current round.
    peak_bytes: usize,
    /// The same for the previous round, whose queue the RTT shows now.
    previous_peak_bytes: usize,
    /// From the first cut on: the bytes of the cap that have been released and not written, and when.
    released: Option<(f64, Instant)>,
    /// Consecutive rounds that reached the cap and saw no queue. Each doubles the increment.
    /// `None` until the first queue.
    clear_round_count: Option<u8>,
    /// Delay that does not depend on the cap: jitter, a longer route or a competing flow.
    foreign_delay: Duration,
    queue: Option<StandingQueue>,
}

/// Consecutive rounds above the target delay after the cap has halved.
#[derive(Debug)]
struct StandingQueue {
    started_at: Instant,
    round_count: u32,
    /// While the cap is doubled for a test: the RTT and the bytes in flight before it.
    test_baseline: Option<(Duration, usize)>,
}

impl InFlightCap {
    pub fn new(now: Instant) -> Self {
        Self {
            cap_bytes: INITIAL_CAP_BYTES,
            recent_cap_bytes: INITIAL_CAP_BYTES,
            round_started_at: now,
            peak_bytes: 0,
            previous_peak_bytes: 0,
            released: None,
            clear_round_count: None,
            foreign_delay: Duration::ZERO,
            queue: None,
        }
    }

    /// Forgets all state while the cap is not in force, and continues from the bytes in flight.
    /// Otherwise the writes of that time would be a debt against the gradual release.
    pub fn suspend(&mut self, sample: &TcpSample, now: Instant) {
        *self = Self {
            cap_bytes: INITIAL_CAP_BYTES.max(sample.compute_outstanding_bytes() as f64),
            ..Self::new(now)
        };
    }

    /// Returns the bytes that may be in flight or unsent, given the latest `sample`.
    pub fn get_bytes(&self, sample: &TcpSample) -> usize {
        let released_bytes = self.released.map_or(f64::INFINITY, |(bytes, _)| bytes);
        self.cap_bytes
            .min(sample.compute_outstanding_bytes() as f64 + released_bytes) as usize
    }

    /// Records a bulk write of `byte_count` and the `outstanding_bytes` after it, which no sample observes.
    pub fn record_write(&mut self, byte_count: usize, outstanding_bytes: usize) {
        self.peak_bytes = self.peak_bytes.max(outstanding_bytes);
        if let Some((released_bytes, _)) = &mut self.released {
            *released_bytes -= byte_count as f64;
        }
    }

    /// Adjusts the cap if a round has ended. `shared_delay` is not attributed to this socket.
    pub fn handle_sample(&mut self, sample: &TcpSample, shared_delay: Duration, now: Instant) {
        let (rtt, elapsed) = (
            sample.smoothed_rtt.max(Duration::from_micros(1)),
            now - self.round_started_at,
        );
        if elapsed >= rtt.max(MIN_ROUND_DURATION) {
            let divisor = 1.0 + elapsed.div_duration_f64(MEMORY_TIME_CONSTANT);
            self.foreign_delay = self.foreign_delay.div_f64(divisor);
            self.recent_cap_bytes = self.cap_bytes.max(self.recent_cap_bytes / divisor);
            // The RTT of a nearly idle socket measures delayed ACKs, not a queue.
            if self.peak_bytes > 2 * sample.mss {
                self.finish_round(
                    rtt,
                    rtt.saturating_sub(sample.min_rtt + self.foreign_delay),
                    TARGET_DELAY + shared_delay,
                    now,
                );
            }
            self.previous_peak_bytes = self.peak_bytes;
            (self.round_started_at, self.peak_bytes) = (now, 0);
        }
        self.cap_bytes = self.cap_bytes.max((MIN_CAP_SEGMENTS * sample.mss) as f64);
        if let Some((released_bytes, released_at)) = self.released {
            let compute_share =
                |duration: Duration| RELEASE_GAIN * self.cap_bytes * duration.div_duration_f64(rtt);
            let burst_bytes = compute_share(TARGET_DELAY).max(MIN_BURST_BYTES);
            self.released = Some((
                burst_bytes.min(released_bytes + compute_share(now - released_at)),
                now,
            ));
        }
    }

    fn finish_round(
        &mut self,
        rtt: Duration,
        queue_delay: Duration,
        target_delay: Duration,
        now: Instant,
    ) {
        let has_collapsed = self.queue.is_some() || self.cap_bytes < self.recent_cap_bytes / 2.0;

        if queue_delay <= target_delay + DEADBAND || !has_collapsed {
            self.queue = None;
            return self.adjust_cap(rtt, queue_delay, target_delay);
        }
        let queue = self.queue.get_or_insert(StandingQueue {
            started_at: now,
            round_count: 0,
            test_baseline: None,
        });
        queue.round_count += 1;
        match queue.test_baseline {
            None if queue.round_count >= TEST_AFTER_ROUNDS
                && now - queue.started_at >= TEST_AFTER_DURATION =>
            {
                (queue.test_baseline, queue.round_count) = (Some((rtt, self.peak_bytes)), 0);
                self.cap_bytes = 2.0 * self.peak_bytes as f64;
            }
            None => self.adjust_cap(rtt, queue_delay, target_delay),
            Some(_) if queue.round_count < TEST_ROUNDS => {}
            Some((baseline_rtt, baseline_bytes)) => {
                if rtt > baseline_rtt.mul_f64(OWN_QUEUE_RTT_RATIO) {
                    self.cap_bytes /= 2.0;
                    // One test may be wrong; a few such results end the tests.
                    self.recent_cap_bytes /= 2.0;
                } else if 2 * self.peak_bytes >= 3 * baseline_bytes {
                    self.cap_bytes = self.cap_bytes.max(self.recent_cap_bytes);
                    self.foreign_delay +=
                        (queue_delay + TARGET_DELAY - target_delay).mul_f64(FOREIGN_DELAY_GAIN);
                }
                self.queue = None;
            }
        }
    }

    fn adjust_cap(&mut self, rtt: Duration, queue_delay: Duration, target_delay: Duration) {
        let peak_bytes = self.peak_bytes as f64;
        let relative_error =
            (target_delay.as_secs_f64() - queue_delay.as_secs_f64()) / rtt.as_secs_f64();
        if queue_delay > target_delay / 2 {
            self.clear_round_count = Some(0);
        }
        match &mut self.clear_round_count {
            None if 2.0 * peak_bytes >= self.cap_bytes => self.cap_bytes *= 2.0,
            None => {}
            Some(_) if queue_delay > target_delay + TOLERANCE => {
                let queued_bytes = peak_bytes.max(self.previous_peak_bytes as f64);
                self.cap_bytes = self.cap_bytes.min(queued_bytes * (1.0 + relative_error));
                self.released.get_or_insert((0.0, self.round_started_at));
            }
            Some(count)
                if queue_delay > target_delay + DEADBAND
                    || peak_bytes >= self.cap_bytes.floor() =>
            {
                // Half the error per round, because the RTT shows a change one round late.
                let gain = 2f64.powi(count.saturating_sub(1).into()) / 2.0;
                self.cap_bytes *= (1.0 + gain * relative_error).min(2.0);
                *count = count.saturating_add(1);
            }
            // A cap that grew without being reached would admit the next burst whole.
            Some(count) => *count = 0,
        }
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
        /// What the sender offers in a round.
        offered_bytes: usize,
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
                offered_bytes: usize::MAX,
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
                let in_flight_bytes = (self.cap.cap_bytes as usize)
                    .min(cwnd_bytes)
                    .min(self.offered_bytes);
                let rtt =
                    Duration::from_secs_f64(in_flight_bytes as f64 / self.link_rate).max(base_rtt);
                max_queue_delay = max_queue_delay.max(rtt - base_rtt);
                self.now += rtt;
                self.sample.acked_bytes += in_flight_bytes as u64;
                self.cap.record_write(in_flight_bytes, in_flight_bytes);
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
    fn writes_during_a_suspension_leave_no_debt() {
        let mut path = Path::new(250e3, 20);
        path.run_for(5);
        path.cap.record_write(30_000_000, 300_000);
        path.cap
            .suspend(&TcpSample::with_window(300, 300), path.now);
        assert_eq!(path.cap.get_bytes(&path.sample), 300_000);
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
                utilization > 0.95 && queue_delay <= TARGET_DELAY + TOLERANCE,
                "{link_rate} B/s, {rtt_ms} ms: {utilization}, {queue_delay:?}"
            );
        }
    }

    #[test]
    fn burst_after_lighter_traffic_builds_no_long_queue() {
        let mut path = Path::new(1.25e6, 50);
        path.run_for(10);
        path.offered_bytes = 60_000;
        path.run_for(5);
        path.offered_bytes = usize::MAX;
        let (_, queue_delay) = path.run_for(5);
        assert!(queue_delay <= TARGET_DELAY + TOLERANCE, "{queue_delay:?}");
    }

    #[test]
    fn cap_that_was_cut_is_released_over_a_round_trip() {
        let mut path = Path::new(12.5e6, 200);
        path.run_for(10);
        let Path {
            mut cap,
            sample,
            now,
            ..
        } = path;
        let idle_end = now + Duration::from_secs(1);
        let mut take_grant = |elapsed_ms| {
            cap.handle_sample(
                &sample,
                Duration::ZERO,
                idle_end + Duration::from_millis(elapsed_ms),
            );
            let byte_count = cap.get_bytes(&sample);
            cap.record_write(byte_count, byte_count);
            byte_count
        };
        assert!((140_000..170_000).contains(&take_grant(0)));
        assert!((28_000..34_000).contains(&take_grant(2)));
    }

    #[test]
    fn slow_link_is_not_mistaken_for_a_foreign_queue() {
        let mut path = Path::new(60e3, 10);
        path.run_for(10);
        assert_eq!(path.run_for(120).1, Duration::from_millis(40));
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
