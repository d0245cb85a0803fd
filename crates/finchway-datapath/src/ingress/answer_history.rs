//! Predicts the answer to a held request from the recent answers of all servers.

use std::time::{Duration, Instant};

use finchway_scheduler::RateMeter;

/// Answers predict later ones for about this long. A longer history would hide the start of a surge.
pub(super) const HISTORY_TIME_CONSTANT: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(super) struct AnswerHistory {
    /// The released requests whose answers have not ended.
    awaited_count: usize,
    /// Counts the answers that have ended.
    answer_count: RateMeter,
    /// Sums the fractions of their windows that they have used.
    used_fractions: RateMeter,
    /// Sums the seconds for which they were awaited. Its rate is the usual `awaited_count`.
    response_times: RateMeter,
}

impl AnswerHistory {
    pub fn new(now: Instant) -> Self {
        Self {
            awaited_count: 0,
            answer_count: RateMeter::new(HISTORY_TIME_CONSTANT, now),
            used_fractions: RateMeter::new(HISTORY_TIME_CONSTANT, now),
            response_times: RateMeter::new(HISTORY_TIME_CONSTANT, now),
        }
    }

    /// Takes a request that leaves. [`Self::record_answer`] must follow.
    pub fn record_request(&mut self) {
        self.awaited_count += 1;
    }

    /// Takes an answer that has used `fraction` of its window when it ended, filled it, or timed out.
    pub fn record_answer(&mut self, fraction: f64, released_at: Instant, now: Instant) {
        self.awaited_count -= 1;
        self.answer_count.record_amount(1.0, now);
        self.used_fractions.record_amount(fraction, now);
        (self.response_times).record_amount((now - released_at).as_secs_f64(), now);
    }

    /// Returns the fraction of its window that the next answer is likely to use. That answer, and those
    /// that are awaited beyond the usual number, count as `unknown_fraction`. So a sudden burst of
    /// requests is not judged by earlier ones.
    pub fn predict_fraction(&self, unknown_fraction: f64, now: Instant) -> f64 {
        let unusual_count = self.awaited_count as f64 - self.response_times.get_rate(now);
        let unknown_count = 1.0 + unusual_count.max(0.0);
        (self.used_fractions.get_sum(now) + unknown_fraction * unknown_count)
            / (self.answer_count.get_sum(now) + unknown_count)
    }
}
