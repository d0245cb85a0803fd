//! Predicts the answer to a held request from the recent answers of all servers.

use std::time::{Duration, Instant};

use finchway_scheduler::RateMeter;

/// In a burst, answers predict later ones for about this long. A longer history would hide the start of a surge.
pub(super) const HISTORY_TIME_CONSTANT: Duration = Duration::from_millis(250);

/// A slow exit has only a few answers in that time. Outside a burst, those of this time count.
const STEADY_TIME_CONSTANT: Duration = Duration::from_secs(2);

/// Independent requests exceed their mean number by up to this many standard deviations, and are no burst.
const MAX_DEVIATION_COUNT: f64 = 3.0;

/// Decayed sums over the answers that have ended.
#[derive(Debug)]
struct AnswerSums {
    answer_count: RateMeter,
    /// Sums the fractions of their windows that they have used.
    used_fractions: RateMeter,
    /// Sums the seconds for which they were awaited. Its rate is the mean number of awaited answers.
    response_times: RateMeter,
}

impl AnswerSums {
    fn new(time_constant: Duration, now: Instant) -> Self {
        Self {
            answer_count: RateMeter::new(time_constant, now),
            used_fractions: RateMeter::new(time_constant, now),
            response_times: RateMeter::new(time_constant, now),
        }
    }

    fn record_answer(&mut self, fraction: f64, response_time: Duration, now: Instant) {
        self.answer_count.record_amount(1.0, now);
        self.used_fractions.record_amount(fraction, now);
        (self.response_times).record_amount(response_time.as_secs_f64(), now);
    }

    /// Returns the mean fraction, with `added_count` further full answers.
    fn compute_mean_fraction(&self, added_count: f64, now: Instant) -> f64 {
        (self.used_fractions.get_sum(now) + added_count)
            / (self.answer_count.get_sum(now) + added_count)
    }
}

#[derive(Debug)]
pub(super) struct AnswerHistory {
    /// The released requests whose answers have not ended.
    awaited_count: usize,
    recent: AnswerSums,
    steady: AnswerSums,
    /// Counts downloads as 1, and other replies as -1.
    download_surplus: RateMeter,
    /// When the request of the latest download left.
    download_released_at: Option<Instant>,
}

impl AnswerHistory {
    pub fn new(now: Instant) -> Self {
        Self {
            awaited_count: 0,
            recent: AnswerSums::new(HISTORY_TIME_CONSTANT, now),
            steady: AnswerSums::new(STEADY_TIME_CONSTANT, now),
            download_surplus: RateMeter::new(HISTORY_TIME_CONSTANT, now),
            download_released_at: None,
        }
    }

    /// Takes a request that leaves. [`Self::record_answer`] must follow.
    pub fn record_request(&mut self) {
        self.awaited_count += 1;
    }

    /// Takes an answer that has used `fraction` of its window when it ended, filled it, or timed out.
    pub fn record_answer(&mut self, fraction: f64, released_at: Instant, now: Instant) {
        self.awaited_count -= 1;
        self.recent.record_answer(fraction, now - released_at, now);
        self.steady.record_answer(fraction, now - released_at, now);
    }

    /// Takes an answer that has filled a first flight.
    pub fn record_download(&mut self, released_at: Instant, now: Instant) {
        self.download_surplus.record_amount(1.0, now);
        self.download_released_at = self.download_released_at.max(Some(released_at));
    }

    /// Takes an answer that has ended or timed out within a first flight, which its window admitted.
    pub fn record_reply(&mut self, now: Instant) {
        self.download_surplus.record_amount(-1.0, now);
    }

    /// Returns whether most recent answers were downloads, one of them to a request that left within
    /// `max_age` before `time`, or later.
    pub fn has_downloads(&self, time: Instant, max_age: Duration, now: Instant) -> bool {
        self.download_surplus.get_sum(now) > 0.0
            && (self.download_released_at).is_some_and(|released_at| released_at + max_age >= time)
    }

    /// Returns the fraction of its window that the next answer is likely to use, while `held_count` other
    /// requests wait. A burst of requests is not judged by earlier ones: that answer, and those that are
    /// awaited beyond the usual number, then count as full.
    pub fn predict_fraction(&self, held_count: usize, now: Instant) -> f64 {
        let mean_count = self.steady.response_times.get_rate(now);
        let max_count = mean_count + MAX_DEVIATION_COUNT * mean_count.sqrt();
        if (self.awaited_count + held_count) as f64 <= max_count {
            return (self.steady).compute_mean_fraction(1.0, now);
        }
        let unusual_count = self.awaited_count as f64 - self.recent.response_times.get_rate(now);
        let unknown_count = 1.0 + unusual_count.max(0.0);
        (self.recent).compute_mean_fraction(unknown_count, now)
    }
}
