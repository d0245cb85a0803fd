//! Detects that many streams of a far end's circuit start their answers together.
//!
//! Their requests arrive over several round trips of the client's link. Fast relays would take megabytes
//! of the first answers meanwhile, and queue them before the first byte of the last ones. So during
//! such a surge, each large answer sends only its first cell. See `journal/shared-circuits.md`.

use std::time::{Duration, Instant};

/// More than the connections of most pages.
const MIN_ANSWER_COUNT: usize = 32;
/// A surge starts only after this long without a new answer, so a steady load is never deferred.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(500);
/// Leaves most of a second (promise P4) for the deferred streams' next cells to arrive.
const MAX_DURATION: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct AnswerSurge {
    /// When the first and the latest answer since the latest idle period started.
    start_times: Option<(Instant, Instant)>,
    answer_count: usize,
}

impl AnswerSurge {
    /// Records that a stream without recent traffic has data to send.
    pub fn record_answer(&mut self, now: Instant) {
        match &mut self.start_times {
            Some((_, latest)) if now - *latest < MIN_IDLE_DURATION => *latest = now,
            _ => (self.start_times, self.answer_count) = (Some((now, now)), 0),
        }
        self.answer_count = self.answer_count.saturating_add(1);
    }

    /// Returns when the surge ends unless another answer starts, if that is after `now`. Requests can
    /// pause for more than the circuit's `round_trip`, while they wait for credit and the client's uplink.
    pub fn find_end_time(&self, round_trip: Duration, now: Instant) -> Option<Instant> {
        let (first, latest) = self.start_times?;
        (self.answer_count >= MIN_ANSWER_COUNT)
            .then(|| (latest + 2 * round_trip).min(first + MAX_DURATION))
            .filter(|end_time| *end_time > now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts one answer per millisecond of `times_ms`, and returns the milliseconds that are in a surge.
    fn list_surge_times(times_ms: [std::ops::Range<u64>; 2]) -> Vec<u64> {
        let (mut surge, start_time) = (AnswerSurge::default(), Instant::now());
        Vec::from_iter((0..2000).filter(|time_ms| {
            let now = start_time + Duration::from_millis(*time_ms);
            if times_ms.iter().any(|range| range.contains(time_ms)) {
                surge.record_answer(now);
            }
            (surge.find_end_time(Duration::from_millis(25), now)).is_some()
        }))
    }

    #[test]
    fn only_the_start_of_many_answers_is_a_surge() {
        assert!(list_surge_times([0..20, 600..620]).is_empty());
        assert_eq!(
            list_surge_times([0..100, 700..2000]),
            Vec::from_iter((31..149).chain(731..1000))
        );
    }
}
