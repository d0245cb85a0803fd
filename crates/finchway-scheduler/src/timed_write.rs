//! Measures for how long one write stays unacknowledged beyond its socket's minimum RTT.

use std::time::{Duration, Instant};

use crate::{DelaySample, TICK, TcpSample};

/// A write that has not left the socket after this time is behind a stalled window.
const TRANSMISSION_TIMEOUT: Duration = Duration::from_millis(100);

/// A write whose acknowledgement the peer will not delay, and the socket's readings since.
#[derive(Debug)]
pub struct TimedWrite {
    /// The write's position in the socket's byte stream.
    offset: u64,
    byte_count: u64,
    /// The value of [`TcpSample::sent_segments`] after the write.
    end_segment: u32,
    /// As of the previous poll.
    retransmitted_bytes: u64,
    /// Its delay is the last at which the write was seen unacknowledged, so a late poll cannot inflate it.
    result: DelaySample,
    /// The time of the write, until the windows admit it. That wait is no queueing delay.
    waiting_since: Option<Instant>,
    poll_at: Instant,
}

/// The outcome of one poll.
#[derive(Debug)]
pub enum WriteStatus {
    Pending,
    Acknowledged(DelaySample),
    /// A loss or a closed window explains the delay.
    Inconclusive,
}

impl TimedWrite {
    /// Starts timing the last `byte_count` bytes of the socket. `start` describes the pacer before them.
    pub fn new(sample: &TcpSample, byte_count: usize, start: DelaySample) -> Self {
        Self {
            offset: (sample.sent_bytes + sample.unsent_bytes as u64)
                .saturating_sub(byte_count as u64),
            byte_count: byte_count as u64,
            end_segment: 0,
            retransmitted_bytes: sample.retransmitted_bytes,
            result: start,
            waiting_since: Some(start.sent_at),
            poll_at: start.sent_at,
        }
    }

    /// Returns when [`handle_sample`](Self::handle_sample) needs the next reading.
    pub fn get_poll_time(&self) -> Instant {
        self.poll_at
    }

    /// Takes a new `sample`. `current` describes the pacer at that time, and `rate` is its rate.
    /// If `is_queued_on_host`, the socket's unsent bytes are already in the uplink's queue.
    pub fn handle_sample(
        &mut self,
        sample: &TcpSample,
        is_queued_on_host: bool,
        current: DelaySample,
        rate: u64,
    ) -> WriteStatus {
        let (now, mss) = (current.sent_at, sample.mss as u64);
        if sample.cwnd_segments <= 1
            || self
                .waiting_since
                .is_some_and(|time| now - time > TRANSMISSION_TIMEOUT)
        {
            return WriteStatus::Inconclusive;
        }
        let has_loss = sample.retransmitted_bytes > self.retransmitted_bytes;
        (self.retransmitted_bytes, self.poll_at) = (sample.retransmitted_bytes, now + TICK / 2);
        if let Some(written_at) = self.waiting_since {
            if now > written_at {
                self.result = DelaySample {
                    byte_count: self.result.byte_count,
                    ..current
                };
            }
            if is_queued_on_host || sample.sent_bytes >= self.offset + self.byte_count {
                (self.waiting_since, self.poll_at) = (None, self.poll_at + sample.min_rtt);
                self.end_segment = sample
                    .sent_segments
                    .wrapping_add(sample.unsent_bytes.div_ceil(sample.mss) as u32);
            }
            return WriteStatus::Pending;
        }
        // Unlike the cumulative ACK, this count advances during loss recovery.
        let departed_segment = sample
            .sent_segments
            .wrapping_sub(sample.in_flight_segments as u32);
        let pending_count = (self.end_segment.wrapping_sub(departed_segment) as i32).max(0) as u64;
        let departed_count = self.byte_count.div_ceil(mss).saturating_sub(pending_count);
        // The peer may delay the ACK of the last segment.
        if departed_count > 0 && pending_count <= 1 {
            // An overdue write may have just been declared lost.
            return if has_loss && !self.result.delay.is_zero() {
                WriteStatus::Inconclusive
            } else {
                WriteStatus::Acknowledged(self.result)
            };
        }
        let transmission_duration =
            Duration::from_secs_f64((departed_count * mss) as f64 / rate as f64);
        self.result.delay = now - (self.result.sent_at + sample.min_rtt + transmission_duration);
        self.poll_at += self.result.delay / 64;
        WriteStatus::Pending
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Times a write of four segments on a 20 ms path at one segment per millisecond. Each poll is
    /// a time in milliseconds, with the segments sent and in flight at that time.
    fn measure_delay_ms(polls: &[(u64, usize, usize)]) -> Option<u128> {
        let start = DelaySample {
            link: 0,
            sent_at: Instant::now(),
            charged_bytes: 0,
            byte_count: 0,
            is_pacer_limited: true,
            delay: Duration::ZERO,
        };
        let mut write = TimedWrite::new(&TcpSample::with_window(10, 4), 4000, start);
        for &(elapsed_ms, sent_segments, in_flight_segments) in polls {
            let sample = TcpSample {
                in_flight_segments,
                sent_segments: sent_segments as u32,
                ..TcpSample::with_window(10, sent_segments)
            };
            let current = DelaySample {
                sent_at: start.sent_at + Duration::from_millis(elapsed_ms),
                ..start
            };
            match write.handle_sample(&sample, false, current, 1_000_000) {
                WriteStatus::Pending => {}
                WriteStatus::Acknowledged(result) => return Some(result.delay.as_millis()),
                WriteStatus::Inconclusive => return None,
            }
        }
        panic!("the write is still pending after {polls:?}");
    }

    #[test]
    fn late_poll_does_not_inflate_the_delay() {
        assert_eq!(
            measure_delay_ms(&[(0, 4, 4), (25, 4, 4), (90, 4, 0)]),
            Some(5)
        );
    }

    #[test]
    fn own_transmission_and_a_delayed_last_ack_are_no_queue() {
        assert_eq!(
            measure_delay_ms(&[(0, 4, 4), (22, 4, 2), (50, 4, 1)]),
            Some(0)
        );
    }

    #[test]
    fn waiting_for_a_window_is_no_queue() {
        assert_eq!(
            measure_delay_ms(&[(0, 1, 1), (30, 4, 3), (54, 4, 3), (55, 4, 0)]),
            Some(3)
        );
        assert_eq!(measure_delay_ms(&[(0, 0, 0), (200, 0, 0)]), None);
    }
}
