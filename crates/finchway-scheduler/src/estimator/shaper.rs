//! Recognizes a link behind a token bucket, and tests its rate without overshooting.
//!
//! A bucket passes a whole pulse without a queue, so the pulse proves a rate that the link cannot
//! sustain. Once several such overshoots have drained at one rate, that rate bounds the estimate,
//! and a [`Ramp`] replaces the pulses. See `journal/token-buckets.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::UplinkCounters;

/// The number of drains that are compared.
const HISTORY_LENGTH: usize = 7;
/// A drain agrees with the others if its rate differs from their median by less than this share.
const MAX_DISAGREEMENT: f64 = 0.04;
/// A drain that agrees scores a point for each of these multiples of the median that the sending
/// rate exceeded. One that disagrees costs a point.
const OVERSHOOT_RATIOS: [f64; 2] = [1.03, 1.1];
/// The score that reveals a bucket, and that keeps it. Many senders on one link can reach 3.
const DETECTION_SCORE: isize = 4;
const RETENTION_SCORE: isize = 3;

const MIN_EXCESS: f64 = 0.025;
/// A ramp's excess grows by 1 for each such surplus.
const SURPLUS_PER_EXCESS: Duration = Duration::from_millis(600);
/// A link that passes this surplus without a queue has become faster. A ramp reaches it in 1.5 s.
const MAX_SURPLUS: Duration = Duration::from_millis(150);

#[derive(Debug, Default)]
pub(super) struct ShaperDetector {
    /// The rates at which the latest queues formed and drained.
    history: VecDeque<(f64, f64)>,
    rate: Option<f64>,
}

impl ShaperDetector {
    /// Returns the rate at which the bucket refills, if the link has one.
    pub fn get_rate(&self) -> Option<f64> {
        self.rate
    }

    /// Records that a queue formed at `sending_rate`, and drained at `drain_rate`.
    pub fn record_drain(&mut self, sending_rate: f64, drain_rate: f64) {
        self.history.push_front((sending_rate, drain_rate));
        self.history.truncate(HISTORY_LENGTH);
        let mut rates: Vec<_> = self.history.iter().map(|(_, rate)| *rate).collect();
        rates.sort_by(f64::total_cmp);
        let median = rates[rates.len() / 2];
        let compute_score = |&(sending_rate, drain_rate): &(f64, f64)| {
            if (drain_rate / median - 1.0).abs() > MAX_DISAGREEMENT {
                return -1;
            }
            OVERSHOOT_RATIOS.partition_point(|ratio| sending_rate > ratio * median) as isize
        };
        let score: isize = self.history.iter().map(compute_score).sum();
        let required_score = self.rate.map_or(DETECTION_SCORE, |_| RETENTION_SCORE);
        self.rate = (score >= required_score).then_some(median);
    }
}

/// An excess that spends the bucket's tokens. Their number is unknown, so it lasts until a queue is
/// visible, and rises slowly enough that little more is queued by then.
#[derive(Debug)]
pub(super) struct Ramp {
    link_rate: f64,
    /// The time that a link of `link_rate` would need for the bytes sent beyond that rate.
    surplus: Duration,
    counters: UplinkCounters,
    updated_at: Instant,
}

impl Ramp {
    pub fn new(link_rate: f64, counters: UplinkCounters, now: Instant) -> Self {
        Self {
            link_rate,
            surplus: Duration::ZERO,
            counters,
            updated_at: now,
        }
    }

    /// Returns the pacing rate as a share of the link rate.
    pub fn get_gain(&self) -> f64 {
        1.0 + MIN_EXCESS + self.surplus.div_duration_f64(SURPLUS_PER_EXCESS)
    }

    pub fn record_progress(&mut self, counters: UplinkCounters, now: Instant) {
        let byte_count = counters.subtract(self.counters).compute_delivered_bytes();
        let elapsed = now - self.updated_at;
        self.surplus += Duration::from_secs_f64(byte_count as f64 / self.link_rate);
        self.surplus = self.surplus.saturating_sub(elapsed);
        (self.counters, self.updated_at) = (counters, self.updated_at + elapsed);
    }

    pub fn has_exceeded_burst(&self) -> bool {
        self.surplus > MAX_SURPLUS
    }
}
