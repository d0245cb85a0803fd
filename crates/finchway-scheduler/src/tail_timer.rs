//! Decides when a lossy link follows its last low-rate write with a *tail packet*.
//!
//! TCP finds a loss within a round trip only if a later packet arrives. Otherwise it waits for a timeout
//! of 200 ms or more. See `journal/tail-packets.md`.

use std::time::{Duration, Instant};

use crate::TcpSample;

/// The parts of one message leave within this time, and so share a tail packet.
const FIRST_DELAY: Duration = Duration::from_millis(2);
/// A burst of loss takes the first tail packet too. Further ones leave only while its ACK is overdue.
const MAX_PACKET_COUNT: u32 = 4;
/// A link is lossy until it has sent this many segments without a loss. With rarer losses, lost tail
/// packets delay more cells than the others speed up.
const LOSSY_SEGMENT_COUNT: u32 = 1000;
/// A delayed ACK explains this much of a round trip. Beyond it, a full queue explains the losses, and
/// tail packets would keep it full. See `journal/retry-budget.md`.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(40);

#[derive(Debug, Default)]
pub struct TailTimer {
    /// The value of [`TcpSample::sent_segments`] at the latest loss in either direction.
    lost_at_segment: Option<u32>,
    timeout: Option<Instant>,
    /// The tail packets since the latest low-rate write.
    packet_count: u32,
}

impl TailTimer {
    pub fn handle_sample(&mut self, previous: &TcpSample, sample: &TcpSample) {
        if sample.retransmitted_bytes != previous.retransmitted_bytes
            || sample.out_of_order_segments != previous.out_of_order_segments
        {
            self.lost_at_segment = Some(sample.sent_segments);
        }
        let has_queue = sample.smoothed_rtt > sample.min_rtt + MAX_QUEUE_DELAY;
        self.lost_at_segment.take_if(|index| {
            has_queue || sample.sent_segments.wrapping_sub(*index) > LOSSY_SEGMENT_COUNT
        });
    }

    /// Returns the timeout if it has changed.
    pub fn record_low_rate_write(&mut self, now: Instant) -> Option<Instant> {
        let is_pending = self.packet_count == 0 && self.timeout.is_some_and(|time| time > now);
        if self.lost_at_segment.is_none() || is_pending {
            return None;
        }
        (self.timeout, self.packet_count) = (Some(now + FIRST_DELAY), 0);
        self.timeout
    }

    /// Stops the timer: the packets of a transfer reveal a loss themselves.
    pub fn record_bulk_write(&mut self) {
        self.timeout = None;
    }

    pub fn get_timeout(&self) -> Option<Instant> {
        self.timeout
    }

    /// Takes a new `sample` at the timeout, and returns whether to send a tail packet.
    pub fn handle_timeout(&mut self, sample: &TcpSample, now: Instant) -> bool {
        self.timeout = None;
        // Behind a full window, it would only join the unsent bytes.
        if self.lost_at_segment.is_none() || sample.unacked_segments == 0 || sample.unsent_bytes > 0
        {
            return false;
        }
        let delay = match self.packet_count {
            0 => sample.min_rtt * 9 / 8,
            packet_count => sample.min_rtt * packet_count / 2,
        };
        self.packet_count += 1;
        self.timeout = (self.packet_count < MAX_PACKET_COUNT).then(|| now + delay.max(FIRST_DELAY));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_lossy_timer() -> TailTimer {
        let mut timer = TailTimer::default();
        let sample = TcpSample {
            retransmitted_bytes: 500,
            ..TcpSample::default()
        };
        timer.handle_sample(&TcpSample::default(), &sample);
        timer
    }

    /// Returns the milliseconds from a write to its tail packets, if all is acknowledged after `ack_ms`.
    fn collect_packet_times(mut timer: TailTimer, ack_ms: u128) -> Vec<u128> {
        let (start, mut times) = (Instant::now(), Vec::new());
        timer.record_low_rate_write(start);
        while let Some(now) = timer.get_timeout() {
            let elapsed_ms = (now - start).as_millis();
            let sample = TcpSample::with_window(10, usize::from(elapsed_ms < ack_ms));
            times.extend(timer.handle_timeout(&sample, now).then_some(elapsed_ms));
        }
        times
    }

    #[test]
    fn tail_packet_is_repeated_only_while_its_ack_is_overdue() {
        assert_eq!(collect_packet_times(create_lossy_timer(), 22), [2]);
        assert_eq!(
            collect_packet_times(create_lossy_timer(), u128::MAX),
            [2, 24, 34, 54]
        );
    }

    #[test]
    fn link_is_lossy_for_a_number_of_segments_after_a_loss_in_either_direction() {
        let (mut timer, mut previous) = (TailTimer::default(), TcpSample::default());
        let mut now = Instant::now();
        for (sent_segments, out_of_order_segments, is_lossy) in [
            (u32::MAX - 9, 0, false),
            (u32::MAX, 1, true),
            (LOSSY_SEGMENT_COUNT - 1, 1, true),
            (LOSSY_SEGMENT_COUNT, 1, false),
        ] {
            let sample = TcpSample {
                sent_segments,
                out_of_order_segments,
                ..previous
            };
            timer.handle_sample(&previous, &sample);
            (previous, now) = (sample, now + Duration::from_secs(1));
            assert_eq!(timer.record_low_rate_write(now).is_some(), is_lossy);
        }
    }

    #[test]
    fn losses_behind_a_queue_cause_no_tail_packets_even_after_it_has_drained() {
        let (mut timer, now) = (create_lossy_timer(), Instant::now());
        timer.record_low_rate_write(now);
        let drained = TcpSample::with_window(10, 1);
        let queued = TcpSample {
            smoothed_rtt: drained.min_rtt + Duration::from_millis(100),
            ..drained
        };
        timer.handle_sample(&drained, &queued);
        assert!(!timer.handle_timeout(&queued, now + FIRST_DELAY));
        timer.handle_sample(&queued, &drained);
        assert_eq!(timer.record_low_rate_write(now + FIRST_DELAY), None);
    }

    #[test]
    fn parts_of_a_message_share_a_timeout_that_bulk_cancels() {
        let (mut timer, now) = (create_lossy_timer(), Instant::now());
        timer.record_low_rate_write(now);
        assert_eq!(timer.record_low_rate_write(now + FIRST_DELAY / 2), None);
        assert_eq!(timer.get_timeout(), Some(now + FIRST_DELAY));
        timer.record_bulk_write();
        assert_eq!(timer.get_timeout(), None);
    }
}
