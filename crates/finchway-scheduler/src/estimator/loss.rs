//! Detects a bottleneck that drops packets without queueing them, such as a policer.

use std::time::{Duration, Instant};

/// Loss is measured over this time plus one RTT.
const BASE_INTERVAL: Duration = Duration::from_millis(250);
/// Fewer retransmitted bytes than this in one interval are not significant.
const MIN_RETRANSMITTED_BYTES: u64 = 12_000;
/// Loss is excessive above this ratio plus twice the background ratio.
const EXCESS_LOSS_RATIO: f64 = 0.01;
const BACKGROUND_GAIN: f64 = 1.0 / 16.0;
const MAX_BACKGROUND_RATIO: f64 = 0.05;

/// Running totals over all sockets.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct UplinkCounters {
    /// Bytes charged to the pacer, including retransmissions.
    pub charged_bytes: u64,
    pub retransmitted_bytes: u64,
    /// The part of `charged_bytes` that is ahead of the pacing rate.
    pub overdraft_bytes: u64,
    /// The part that waits in sockets for a shaper or a slow interface on this host. TCP Small Queues
    /// keep that FIFO short, and a probe on one socket overtakes the bytes in the others.
    pub held_bytes: u64,
}

impl UplinkCounters {
    /// Returns the traffic since `earlier`.
    pub(super) fn subtract(self, earlier: Self) -> Self {
        Self {
            charged_bytes: self.charged_bytes.saturating_sub(earlier.charged_bytes),
            retransmitted_bytes: self
                .retransmitted_bytes
                .saturating_sub(earlier.retransmitted_bytes),
            ..self
        }
    }

    /// Returns the total without retransmissions, which replace bytes that the link dropped.
    pub(super) fn compute_delivered_bytes(&self) -> u64 {
        self.charged_bytes.saturating_sub(self.retransmitted_bytes)
    }
}

#[derive(Debug)]
pub(super) struct LossMonitor {
    started_at: Instant,
    initial_counters: UplinkCounters,
    /// Long-term loss ratio, attributed to the paths.
    pub background_ratio: f64,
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

    /// Returns whether an interval with excessive loss has just ended.
    pub fn detect_excess_loss(
        &mut self,
        counters: UplinkCounters,
        rtt: Duration,
        now: Instant,
    ) -> bool {
        let elapsed = now - self.started_at;
        if elapsed < BASE_INTERVAL + rtt {
            return false;
        }
        let traffic = counters.subtract(self.initial_counters);
        let ratio = traffic.retransmitted_bytes as f64 / traffic.charged_bytes.max(1) as f64;
        let is_excessive = traffic.retransmitted_bytes > MIN_RETRANSMITTED_BYTES
            && ratio > EXCESS_LOSS_RATIO + 2.0 * self.background_ratio;
        self.background_ratio +=
            BACKGROUND_GAIN * (ratio.min(MAX_BACKGROUND_RATIO) - self.background_ratio);
        self.delivered_rate = traffic.compute_delivered_bytes() as f64 / elapsed.as_secs_f64();
        self.ratio = ratio;
        self.started_at = now;
        self.initial_counters = counters;
        is_excessive
    }
}
