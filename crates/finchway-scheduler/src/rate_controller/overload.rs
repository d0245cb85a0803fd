//! Measures a line whose queue drops packets early, such as fq_codel's, while the rate is too high.
//!
//! TCP's windows then limit the sender, and the scattered delays fit no line. But the throughput is the line's
//! rate. A lossy path with jitter looks alike, so a *trial* sends less than that, and the delay must end.
//! See `journal/estimates-after-faults.md`.

use super::history::Point;

const INTERVAL: f64 = 0.7;
/// Blocked writes count once in this time.
const BLOCK_RESOLUTION: f64 = 0.1;
const MIN_BLOCK_COUNT: u32 = 4;
/// Twice CoDel's target.
const MIN_DELAY: f64 = 0.01;
/// A trial sends this share of the throughput, and must leave at most this share of the delay.
const TRIAL_GAIN: f64 = 0.8;
const MAX_REMAINING_DELAY_SHARE: f64 = 0.4;
/// TCP's recoveries take this long, however short the queue.
const MIN_DRAIN_DURATION: f64 = 0.2;
/// The wait after a failed trial doubles from the first to the second.
const MIN_RETRY_DELAY: f64 = 1.0;
const MAX_RETRY_DELAY: f64 = 60.0;

#[derive(Debug, Default)]
pub(super) struct OverloadDetector {
    interval: Interval,
    retry_at: f64,
    retry_delay: f64,
}

#[derive(Debug, Default)]
struct Interval {
    /// The pacer's totals at the start.
    start: Point,
    lost_bytes: u64,
    blocked_at: f64,
    block_count: u32,
    delay_sum: f64,
    sample_count: f64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Trial {
    pub throughput: f64,
    pub previous_rate: f64,
    delay: f64,
}

impl Trial {
    pub fn get_rate(&self) -> f64 {
        TRIAL_GAIN * self.throughput
    }
}

impl OverloadDetector {
    pub fn record_blocked_write(&mut self, time: f64) {
        if time >= self.interval.blocked_at + BLOCK_RESOLUTION {
            self.interval.blocked_at = time;
            self.interval.block_count += 1;
        }
    }

    pub fn record_sample(&mut self, sample: Point) {
        if sample.sent_at >= self.interval.start.sent_at {
            self.interval.delay_sum += sample.delay;
            self.interval.sample_count += 1.0;
        }
    }

    /// Takes the pacer's totals, and its `rate`. Returns a trial for an overloaded interval.
    pub fn detect_overload(&mut self, pacer: Point, lost_bytes: u64, rate: f64) -> Option<Trial> {
        let duration = pacer.sent_at - self.interval.start.sent_at;
        if duration < INTERVAL {
            return None;
        }
        let interval = std::mem::take(&mut self.interval);
        self.restart_interval(pacer, lost_bytes);
        let sent_bytes = pacer.charged_bytes - interval.start.charged_bytes;
        let delay = interval.delay_sum / interval.sample_count;
        let is_overloaded = duration < 2.0 * INTERVAL
            && interval.block_count >= MIN_BLOCK_COUNT
            && lost_bytes > interval.lost_bytes
            && delay > MIN_DELAY;
        (is_overloaded && pacer.sent_at >= self.retry_at).then_some(Trial {
            throughput: sent_bytes / duration,
            previous_rate: rate,
            delay,
        })
    }

    /// Only the writes after the queue has drained count for `trial`.
    pub fn start_trial(&mut self, trial: Trial) {
        let drain_duration = trial.delay / (1.0 - TRIAL_GAIN);
        self.interval.start.sent_at += drain_duration.clamp(MIN_DRAIN_DURATION, INTERVAL);
    }

    /// Returns whether `trial` has ended the delay, once that is known.
    pub fn finish_trial(
        &mut self,
        trial: Trial,
        pacer: Point,
        lost_bytes: u64,
        round_trip: f64,
    ) -> Option<bool> {
        if pacer.sent_at < self.interval.start.sent_at + INTERVAL / 2.0 + round_trip.min(INTERVAL) {
            return None;
        }
        let interval = std::mem::take(&mut self.interval);
        self.restart_interval(pacer, lost_bytes);
        let is_confirmed =
            interval.delay_sum < MAX_REMAINING_DELAY_SHARE * trial.delay * interval.sample_count;
        self.retry_delay = match is_confirmed {
            true => 0.0,
            false => (2.0 * self.retry_delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
        };
        self.retry_at = pacer.sent_at + self.retry_delay;
        Some(is_confirmed)
    }

    pub fn restart_interval(&mut self, start: Point, lost_bytes: u64) {
        self.interval = Interval {
            start,
            lost_bytes,
            ..Interval::default()
        };
    }
}
