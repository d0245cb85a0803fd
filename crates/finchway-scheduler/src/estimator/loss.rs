//! Detects a bottleneck that drops packets without queueing them, such as a policer.

use std::time::{Duration, Instant};

/// Fewer retransmitted bytes than this in one interval are not significant.
const MIN_RETRANSMITTED_BYTES: u64 = 12_000;
/// Loss is excessive above this ratio plus twice the background ratio.
const EXCESS_LOSS_RATIO: f64 = 0.01;
const BACKGROUND_GAIN: f64 = 1.0 / 16.0;
const MAX_BACKGROUND_RATIO: f64 = 0.05;

/// Running totals over all sockets.
#[derive(Clone, Copy, Debug, Default)]
pub struct UplinkCounters {
    /// Bytes charged to the pacer, including retransmissions.
    pub charged_bytes: u64,
    pub retransmitted_bytes: u64,
}

#[derive(Debug)]
pub(super) struct LossMonitor {
    started_at: Instant,
    initial_counters: UplinkCounters,
    /// Long-term loss ratio, attributed to the paths.
    background_ratio: f64,
    /// Bytes per second that were sent and not lost in the last complete interval.
    pub delivered_rate: f64,
    /// Share of the bytes of that interval that were retransmissions.
    pub ratio: f64,
}

impl LossMonitor {
    pub fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            initial_counters: UplinkCounters::default(),
            background_ratio: 0.0,
            delivered_rate: 0.0,
            ratio: 0.0,
        }
    }

    /// Returns whether an `interval` with excessive loss has just ended.
    pub fn detect_excess_loss(
        &mut self,
        counters: UplinkCounters,
        interval: Duration,
        now: Instant,
    ) -> bool {
        let elapsed = now - self.started_at;
        if elapsed < interval {
            return false;
        }
        let charged_bytes = counters.charged_bytes - self.initial_counters.charged_bytes;
        let retransmitted_bytes =
            counters.retransmitted_bytes - self.initial_counters.retransmitted_bytes;
        let ratio = retransmitted_bytes as f64 / charged_bytes.max(1) as f64;
        let is_excessive = retransmitted_bytes > MIN_RETRANSMITTED_BYTES
            && ratio > EXCESS_LOSS_RATIO + 2.0 * self.background_ratio;
        self.background_ratio +=
            BACKGROUND_GAIN * (ratio.min(MAX_BACKGROUND_RATIO) - self.background_ratio);
        self.delivered_rate =
            charged_bytes.saturating_sub(retransmitted_bytes) as f64 / elapsed.as_secs_f64();
        self.ratio = ratio;
        self.started_at = now;
        self.initial_counters = counters;
        is_excessive
    }
}
