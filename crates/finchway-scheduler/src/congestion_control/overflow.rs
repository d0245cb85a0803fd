//! Detects that BBR keeps a bottleneck overflowing: a policer, or a FIFO too short for a rate
//! controller to see its queue.

use std::time::{Duration, Instant};

use crate::TcpSample;

const MIN_INTERVAL: Duration = Duration::from_millis(500);
const INTERVAL_RTT_COUNT: u32 = 4;
/// An interval may retransmit these segments plus this share of its bytes.
const TOLERATED_SEGMENTS: f64 = 3.0;
const TOLERATED_RATIO: f64 = 0.02;
/// Per interval, so that a ratio that was once found to be random is tested again.
const RANDOM_RATIO_DECAY: f64 = 0.99;

#[derive(Clone, Copy, Debug)]
pub(super) struct Overflow {
    pub loss_ratio: f64,
    /// The bandwidth-delay product.
    pub path_segments: usize,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct OverflowDetector {
    /// The start of the interval, and the socket's totals at that time.
    started_at: Instant,
    sent_bytes: u64,
    retransmitted_bytes: u64,
    /// Loss that a lower rate did not end.
    random_ratio: f64,
    was_excessive: bool,
}

impl OverflowDetector {
    pub fn new(sample: &TcpSample, random_ratio: f64, now: Instant) -> Self {
        Self {
            started_at: now,
            sent_bytes: sample.sent_bytes,
            retransmitted_bytes: sample.retransmitted_bytes,
            random_ratio,
            was_excessive: false,
        }
    }

    /// Reports the second interval in a row with excessive loss. One may be a burst or an outage.
    pub fn handle_sample(&mut self, sample: &TcpSample, now: Instant) -> Option<Overflow> {
        let elapsed = now - self.started_at;
        if elapsed < MIN_INTERVAL.max(INTERVAL_RTT_COUNT * sample.smoothed_rtt) {
            return None;
        }
        let to_segments = |byte_count: u64| byte_count as f64 / sample.mss as f64;
        let sent_segments = to_segments(sample.sent_bytes - self.sent_bytes);
        let lost_segments = to_segments(sample.retransmitted_bytes - self.retransmitted_bytes);
        let tolerated_ratio = TOLERATED_RATIO.max(2.0 * self.random_ratio);
        let is_excessive = lost_segments > TOLERATED_SEGMENTS + tolerated_ratio * sent_segments;
        let overflow = (is_excessive && self.was_excessive).then(|| Overflow {
            loss_ratio: lost_segments / (sent_segments + lost_segments),
            path_segments: (sent_segments * sample.min_rtt.div_duration_f64(elapsed)) as usize,
        });
        *self = Self {
            was_excessive: is_excessive,
            ..Self::new(sample, self.random_ratio * RANDOM_RATIO_DECAY, now)
        };
        overflow
    }
}
