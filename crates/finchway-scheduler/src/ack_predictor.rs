//! Predicts which ACKs a socket sends as packets of their own, which the pacer must count.

use std::time::{Duration, Instant};

/// Linux acknowledges every second segment, but takes no segment for full below this size.
const MIN_FULL_SEGMENT_BYTES: usize = 536;
const BYTES_PER_ACK: usize = 2 * MIN_FULL_SEGMENT_BYTES;

/// The shortest time after which Linux sends a delayed ACK.
const DELAYED_ACK_TIMEOUT: Duration = Duration::from_millis(40);

/// An ACK counts from its first byte, and is taken back if a write carries it.
#[derive(Debug, Default)]
pub struct AckPredictor {
    /// The bytes that the delayed ACK covers, and when it is due.
    delayed_ack: Option<(usize, Instant)>,
    /// The counted ACKs that no [`Self::record_sent_acks`] has confirmed.
    unconfirmed_count: usize,
}

impl AckPredictor {
    /// Returns the number of additional ACKs for `byte_count` bytes in segments of up to `mss`.
    pub fn record_read(&mut self, byte_count: usize, mss: usize, now: Instant) -> usize {
        let delayed_ack = self.take_delayed_ack(now);
        let previous_bytes = delayed_ack.map_or(0, |(byte_count, _)| byte_count);
        let total_bytes =
            previous_bytes + byte_count.min(byte_count.div_ceil(mss) * MIN_FULL_SEGMENT_BYTES);
        let ack_count = total_bytes.div_ceil(BYTES_PER_ACK) - usize::from(delayed_ack.is_some());
        let due_at = match delayed_ack {
            Some((_, due_at)) if ack_count == 0 => due_at,
            _ => now + DELAYED_ACK_TIMEOUT,
        };
        let remaining_bytes = total_bytes % BYTES_PER_ACK;
        self.delayed_ack = (remaining_bytes > 0).then_some((remaining_bytes, due_at));
        self.unconfirmed_count = self.unconfirmed_count.saturating_add(ack_count);
        ack_count
    }

    /// Returns the number of counted ACKs, 0 or 1, that a write at `now` replaces.
    pub fn record_write(&mut self, now: Instant) -> usize {
        let ack_count = self.take_delayed_ack(now).is_some().into();
        self.unconfirmed_count -= ack_count;
        ack_count
    }

    /// The kernel has sent `ack_count` ACKs since the previous call. Returns how many were not counted.
    pub fn record_sent_acks(&mut self, ack_count: usize, now: Instant) -> usize {
        let expected_count = self.unconfirmed_count;
        // A write cannot replace an ACK that has left.
        self.delayed_ack = (self.take_delayed_ack(now)).filter(|_| ack_count < expected_count);
        self.unconfirmed_count = self.delayed_ack.is_some().into();
        ack_count.saturating_sub(expected_count)
    }

    fn take_delayed_ack(&mut self, now: Instant) -> Option<(usize, Instant)> {
        self.delayed_ack.take().filter(|&(_, due_at)| now < due_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MSS: usize = 1448;

    #[test]
    fn a_download_has_one_ack_per_two_segments_however_it_is_read() {
        for segments_per_read in [1, 2, 3, 30] {
            let (mut predictor, now) = (AckPredictor::default(), Instant::now());
            let ack_count: usize = (0..60 / segments_per_read)
                .map(|_| predictor.record_read(segments_per_read * MSS, MSS, now))
                .sum();
            assert_eq!((ack_count, predictor.record_write(now)), (30, 0));
        }
    }

    #[test]
    fn a_prompt_answer_carries_the_ack_of_small_requests() {
        let (mut predictor, now) = (AckPredictor::default(), Instant::now());
        let ack_counts = [80; 3].map(|byte_count| predictor.record_read(byte_count, MSS, now));
        assert_eq!(ack_counts, [1, 0, 0]);
        assert_eq!([(); 2].map(|()| predictor.record_write(now)), [1, 0]);
    }

    #[test]
    fn an_ack_that_precedes_a_prompt_answer_counts_once() {
        for is_sampled_before_write in [false, true] {
            let (mut predictor, now) = (AckPredictor::default(), Instant::now());
            let mut ack_count = predictor.record_read(80, MSS, now);
            ack_count += predictor.record_sent_acks(is_sampled_before_write.into(), now);
            ack_count -= predictor.record_write(now);
            ack_count += predictor.record_sent_acks((!is_sampled_before_write).into(), now);
            assert_eq!(ack_count, 1);
        }
    }

    #[test]
    fn a_heartbeat_has_an_ack_of_its_own() {
        let (mut predictor, now) = (AckPredictor::default(), Instant::now());
        assert_eq!(predictor.record_read(30, MSS, now), 1);
        assert_eq!(predictor.record_write(now + DELAYED_ACK_TIMEOUT), 0);
    }
}
