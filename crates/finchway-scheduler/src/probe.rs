//! Measures the queueing delay of one write by polling for its acknowledgement.
//!
//! The smoothed RTT cannot serve: with hundreds of sockets each gets a few ACKs a second, and its
//! average lags seconds behind the queue.

use std::time::{Duration, Instant};

use crate::{DelaySample, TcpSample, UplinkCounters, pacer::MIN_BATCH_BYTES};

const MIN_POLL_INTERVAL: Duration = Duration::from_micros(800);
const MAX_MIN_RTT_ERROR: Duration = Duration::from_millis(1);
/// A segment that stays unsent for this long waits for a window, and not for the uplink.
const TRANSMISSION_TIMEOUT: Duration = Duration::from_millis(50);
/// Queueing delay at which a probe is reported without waiting for its acknowledgement.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(1500);

/// A write whose first segment is being timed.
#[derive(Debug)]
pub struct Probe {
    /// The value of [`TcpSample::sent_segments`] that includes the timed segment. Unlike the
    /// cumulative ACK, the count of segments that have left the network advances during loss recovery.
    segment_number: u32,
    /// While the segment is unsent: the value of [`TcpSample::sent_bytes`] that starts the clock.
    sent_offset: Option<u64>,
    /// The result so far. Its delay is the last at which the segment was seen unacknowledged, so a
    /// late poll cannot inflate it.
    result: DelaySample,
    poll_at: Instant,
}

/// The outcome of one poll.
#[derive(Debug, PartialEq)]
pub enum ProbeStatus {
    Pending,
    Complete(DelaySample),
    /// A retransmission timeout or a closed window can explain the delay.
    Inconclusive,
}

impl Probe {
    /// Starts timing a write of `write_bytes`, whose ACK the peer will not delay.
    ///
    /// `sample` was read after the write and `counters` before it. If `is_queued_on_host`, the time
    /// until transmission counts as queueing delay.
    pub fn new(
        sample: &TcpSample,
        is_queued_on_host: bool,
        write_bytes: usize,
        mut counters: UplinkCounters,
        now: Instant,
    ) -> Self {
        // A small probe needs fewer of a shaper's tokens, and would prove more than the link rate.
        let shortfall_bytes = MIN_BATCH_BYTES.saturating_sub(write_bytes) as u64;
        counters.charged_bytes = counters.charged_bytes.saturating_sub(shortfall_bytes);
        // A peer acknowledges at once only when it has received more than one full segment.
        let trailing_bytes = write_bytes.saturating_sub(sample.mss + 1);
        let waiting_bytes = sample.unsent_bytes.saturating_sub(trailing_bytes) as u64;
        let sent_offset =
            (waiting_bytes > 0 && !is_queued_on_host).then_some(sample.sent_bytes + waiting_bytes);
        let preceding_segments =
            (sample.unsent_bytes as i32 - write_bytes as i32).div_euclid(sample.mss as i32);
        let preceding_segments = sent_offset.map_or(preceding_segments, |_| 0);
        Self {
            segment_number: sample
                .sent_segments
                .wrapping_add_signed(preceding_segments + 1),
            sent_offset,
            result: DelaySample {
                sent_at: now,
                counters,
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

    /// Advances the probe with a new `sample` and the current `counters`.
    pub fn handle_sample(
        &mut self,
        sample: &TcpSample,
        counters: UplinkCounters,
        now: Instant,
    ) -> ProbeStatus {
        // A retransmission timeout declares all segments lost. A `min_rtt` that falls included
        // a queue, and would hide one.
        if sample.cwnd_segments <= 1 || sample.min_rtt + MAX_MIN_RTT_ERROR < self.result.min_rtt {
            return ProbeStatus::Inconclusive;
        }
        if let Some(sent_offset) = self.sent_offset {
            let is_sent = sample.sent_bytes >= sent_offset;
            if !is_sent {
                // A segment that left before the clock starts would seem to have met no queue.
                self.segment_number = sample.sent_segments.wrapping_add(1);
            }
            return self.poll_transmission(is_sent, counters, now);
        }
        let departed_segments = sample
            .sent_segments
            .wrapping_sub(sample.in_flight_segments as u32);
        if departed_segments.wrapping_sub(self.segment_number) as i32 >= 0
            || self.result.queue_delay > MAX_QUEUE_DELAY
        {
            return ProbeStatus::Complete(self.result);
        }
        let delay = now - (self.result.sent_at + self.result.min_rtt);
        self.result.queue_delay = delay;
        self.poll_at = now + (delay / 16).max(MIN_POLL_INTERVAL);
        ProbeStatus::Pending
    }

    fn poll_transmission(
        &mut self,
        is_sent: bool,
        counters: UplinkCounters,
        now: Instant,
    ) -> ProbeStatus {
        self.poll_at = now + MIN_POLL_INTERVAL;
        if is_sent {
            self.sent_offset = None;
            self.result = DelaySample {
                sent_at: now,
                counters,
                ..self.result
            };
            self.poll_at += self.result.min_rtt;
        } else if now - self.result.sent_at > TRANSMISSION_TIMEOUT {
            return ProbeStatus::Inconclusive;
        }
        ProbeStatus::Pending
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
                sent_segments: count_after(sent_ms).div_ceil(1000) as u32,
                ..TcpSample::with_window(
                    10,
                    (count_after(sent_ms) - count_after(acked_ms)).div_ceil(1000),
                )
            }
        };
        let mut probe = Probe::new(
            &read_sample(start),
            false,
            write_bytes,
            UplinkCounters::default(),
            start,
        );
        loop {
            let now = probe.get_poll_time() + Duration::from_millis(poll_lateness_ms);
            match probe.handle_sample(&read_sample(now), UplinkCounters::default(), now) {
                ProbeStatus::Pending => {}
                ProbeStatus::Complete(sample) => return Some(sample.queue_delay.as_millis()),
                ProbeStatus::Inconclusive => return None,
            }
        }
    }

    #[test]
    fn delay_is_measured_to_within_one_sixteenth() {
        assert_eq!(measure_delay_ms(4000, 0, 20, 0), Some(0));
        assert!((37..=40).contains(&measure_delay_ms(4000, 0, 60, 0).unwrap()));
    }

    #[test]
    fn late_polls_and_time_spent_unsent_add_no_delay() {
        assert_eq!(measure_delay_ms(4000, 0, 20, 100), Some(0));
        assert_eq!(measure_delay_ms(4000, 30, 50, 0), Some(0));
    }

    #[test]
    fn single_segment_measures_a_queue_shorter_than_a_delayed_ack() {
        assert!((18..=20).contains(&measure_delay_ms(500, 0, 40, 0).unwrap()));
    }

    #[test]
    fn probe_completes_during_loss_recovery_and_across_a_wraparound() {
        let (now, counters) = (Instant::now(), UplinkCounters::default());
        let create_sample = |in_flight_segments| TcpSample {
            sent_segments: 2,
            is_recovering: true,
            ..TcpSample::with_window(20, in_flight_segments)
        };
        let mut probe = Probe::new(&create_sample(10), false, 2000, counters, now);
        let mut poll_probe = |in_flight_segments| {
            probe.handle_sample(&create_sample(in_flight_segments), counters, now)
        };
        assert_eq!(poll_probe(5), ProbeStatus::Pending);
        assert_eq!(poll_probe(2), ProbeStatus::Pending);
        assert!(matches!(poll_probe(1), ProbeStatus::Complete(_)));
    }

    #[test]
    fn write_that_is_sent_in_two_parts_is_timed_by_the_second() {
        let (now, counters) = (Instant::now(), UplinkCounters::default());
        let create_sample = |sent_segments: u32| TcpSample {
            sent_segments,
            sent_bytes: u64::from(sent_segments) * 1000,
            unsent_bytes: 2000 - sent_segments as usize * 1000,
            ..TcpSample::with_window(10, 1)
        };
        let mut probe = Probe::new(&create_sample(1), false, 2000, counters, now);
        for _ in 0..2 {
            assert_eq!(
                probe.handle_sample(&create_sample(2), counters, now),
                ProbeStatus::Pending
            );
        }
    }

    #[test]
    fn probe_of_a_closed_window_ends() {
        assert_eq!(measure_delay_ms(4000, u128::MAX, u128::MAX, 0), None);
    }
}
