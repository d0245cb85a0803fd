//! Measures the queueing delay of one write by polling for its acknowledgement.
//!
//! The smoothed RTT cannot serve: with hundreds of sockets each gets a few ACKs a second, and its
//! average lags seconds behind the queue.

use std::time::{Duration, Instant};

use crate::{DelaySample, TcpSample};

const MIN_POLL_INTERVAL: Duration = Duration::from_micros(800);
/// Longest delay of the ACK for a single segment on Linux (`TCP_DELACK_MIN` plus two timer ticks).
const DELAYED_ACK_TIMEOUT: Duration = Duration::from_millis(50);
/// Queueing delay at which a probe is reported without waiting for its acknowledgement.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(1500);

/// A write whose first byte is being timed.
#[derive(Debug)]
pub struct Probe {
    /// The value of [`TcpSample::acked_bytes`] that covers the timed byte.
    acked_offset: u64,
    /// While the byte is unsent: the value of [`TcpSample::sent_bytes`] that starts the clock.
    sent_offset: Option<u64>,
    /// The delay that the peer may add to its ACK.
    ack_delay: Duration,
    /// The result so far. Its delay is the last at which the byte was seen unacknowledged, so a
    /// late poll cannot inflate it.
    result: DelaySample,
    poll_at: Instant,
}

/// The outcome of one poll.
#[derive(Debug, PartialEq)]
pub enum ProbeStatus {
    Pending,
    Complete(DelaySample),
    /// A loss, a delayed ACK or a closed window can explain the delay.
    Inconclusive,
}

impl Probe {
    /// Starts timing a write of `write_bytes`.
    ///
    /// `sample` and `queued_bytes` (`SIOCOUTQ`) were read after the write. `charged_bytes` is the
    /// pacer's total before it.
    pub fn new(
        sample: &TcpSample,
        queued_bytes: usize,
        write_bytes: usize,
        charged_bytes: u64,
        now: Instant,
    ) -> Self {
        // A peer acknowledges at once only when it has received more than one full segment.
        let trailing_bytes = write_bytes.saturating_sub(sample.mss + 1);
        let waiting_bytes = sample.unsent_bytes.saturating_sub(trailing_bytes) as u64;
        let sent_offset = (waiting_bytes > 0).then_some(sample.sent_bytes + waiting_bytes);
        Self {
            acked_offset: (sample.acked_bytes + queued_bytes as u64 + 1)
                .saturating_sub(write_bytes as u64),
            sent_offset,
            ack_delay: if write_bytes > sample.mss {
                Duration::ZERO
            } else {
                DELAYED_ACK_TIMEOUT
            },
            result: DelaySample {
                sent_at: now,
                charged_bytes,
                queue_delay: Duration::ZERO,
                min_rtt: sample.min_rtt,
            },
            poll_at: now
                + MIN_POLL_INTERVAL
                + sent_offset.map_or(sample.min_rtt, |_| Duration::ZERO),
        }
    }

    /// Returns when [`handle_sample`](Self::handle_sample) needs the next reading.
    pub fn get_poll_time(&self) -> Instant {
        self.poll_at
    }

    /// Advances the probe with a new `sample` and the pacer's current total `charged_bytes`.
    pub fn handle_sample(
        &mut self,
        sample: &TcpSample,
        charged_bytes: u64,
        now: Instant,
    ) -> ProbeStatus {
        if sample.is_recovering {
            return ProbeStatus::Inconclusive;
        }
        if let Some(sent_offset) = self.sent_offset {
            return self.poll_transmission(sample.sent_bytes >= sent_offset, charged_bytes, now);
        }
        if sample.acked_bytes >= self.acked_offset || self.result.queue_delay > MAX_QUEUE_DELAY {
            return self.compute_result();
        }
        self.result.queue_delay = now - (self.result.sent_at + self.result.min_rtt);
        let interval = (self.result.queue_delay / 8)
            .max(self.ack_delay.saturating_sub(self.result.queue_delay));
        self.poll_at = now + interval.max(MIN_POLL_INTERVAL);
        ProbeStatus::Pending
    }

    fn poll_transmission(
        &mut self,
        is_sent: bool,
        charged_bytes: u64,
        now: Instant,
    ) -> ProbeStatus {
        self.poll_at = now + MIN_POLL_INTERVAL;
        if is_sent {
            self.sent_offset = None;
            self.result = DelaySample {
                sent_at: now,
                charged_bytes,
                ..self.result
            };
            self.poll_at += self.result.min_rtt;
        } else if now - self.result.sent_at > DELAYED_ACK_TIMEOUT {
            return ProbeStatus::Inconclusive;
        }
        ProbeStatus::Pending
    }

    fn compute_result(&self) -> ProbeStatus {
        let delay = self.result.queue_delay;
        if delay.is_zero() || delay >= self.ack_delay {
            ProbeStatus::Complete(self.result)
        } else {
            ProbeStatus::Inconclusive
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Times a write on a 20 ms path that leaves at `sent_ms` and is acknowledged at `acked_ms`.
    fn measure_delay_ms(
        write_bytes: usize,
        sent_ms: u128,
        acked_ms: u128,
        poll_lateness_ms: u64,
    ) -> Option<u128> {
        let start = Instant::now();
        let read_sample = |now: Instant| {
            let count_after = |ms| {
                if (now - start).as_millis() >= ms {
                    write_bytes
                } else {
                    0
                }
            };
            TcpSample {
                sent_bytes: count_after(sent_ms) as u64,
                unsent_bytes: write_bytes - count_after(sent_ms),
                acked_bytes: count_after(acked_ms) as u64,
                ..TcpSample::with_window(10, 0)
            }
        };
        let mut probe = Probe::new(&read_sample(start), write_bytes, write_bytes, 0, start);
        loop {
            let now = probe.get_poll_time() + Duration::from_millis(poll_lateness_ms);
            match probe.handle_sample(&read_sample(now), 0, now) {
                ProbeStatus::Pending => {}
                ProbeStatus::Complete(sample) => return Some(sample.queue_delay.as_millis()),
                ProbeStatus::Inconclusive => return None,
            }
        }
    }

    #[test]
    fn delay_is_measured_to_within_one_eighth() {
        assert_eq!(measure_delay_ms(4000, 0, 20, 0), Some(0));
        assert!((35..=40).contains(&measure_delay_ms(4000, 0, 60, 0).unwrap()));
    }

    #[test]
    fn late_polls_and_time_spent_unsent_add_no_delay() {
        assert_eq!(measure_delay_ms(4000, 0, 20, 100), Some(0));
        assert_eq!(measure_delay_ms(4000, 30, 50, 0), Some(0));
    }

    #[test]
    fn delayed_ack_of_a_single_segment_is_not_a_queue() {
        assert_eq!(measure_delay_ms(500, 0, 20, 0), Some(0));
        assert_eq!(measure_delay_ms(500, 0, 60, 0), None);
        assert!(measure_delay_ms(500, 0, 220, 0).unwrap() > 100);
    }

    #[test]
    fn probe_of_a_closed_window_ends() {
        assert_eq!(measure_delay_ms(4000, u128::MAX, u128::MAX, 0), None);
    }
}
