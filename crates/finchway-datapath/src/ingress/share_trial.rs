//! Gives an undelayed link the largest share while faster links report a queue.
//!
//! A slow link is undelayed both behind a queue per flow and beside peers that make their delay up. At
//! their rate, it either meets the queue or becomes a witness. See `journal/bugs/f28-false-link-delay.md`.

use std::time::{Duration, Instant};

use super::unshared_delay::DelayHistory;

/// A trial outlasts its cause by this long, because its own success removes that cause.
const TRIAL_DURATION: Duration = Duration::from_secs(10);

/// The time until the next trial of a link that has met the queue.
const RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct ShareTrial {
    ends_at: Option<Instant>,
    retry_at: Option<Instant>,
}

impl ShareTrial {
    /// Takes the link's `history`, and the mean delay in seconds that two links have without a witness.
    pub fn record_sample(&mut self, history: DelayHistory, unrefuted_delay: f64, now: Instant) {
        if self.retry_at.is_some_and(|time| now < time) {
            return;
        }
        if history.lacks_delay(unrefuted_delay) {
            self.ends_at = Some(now + TRIAL_DURATION);
        } else if self.is_running(now) && history.has_delay() {
            (self.ends_at, self.retry_at) = (None, Some(now + RETRY_DELAY));
        }
    }

    pub fn is_running(&self, now: Instant) -> bool {
        self.ends_at.is_some_and(|time| now < time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ingress::{downlink::REPORT_INTERVAL, unshared_delay::HistoryMeter};

    #[test]
    fn a_link_that_meets_the_queue_waits_for_its_next_trial() {
        let mut now = Instant::now();
        let (mut trial, mut meter) = (ShareTrial::default(), HistoryMeter::new(now));
        let states = [(0.0, 1), (0.005, 1), (0.0, 20), (0.0, 15)].map(|(delay, seconds)| {
            for _ in 0..100 * seconds {
                now += REPORT_INTERVAL;
                if let Some(history) = meter.record_sample(delay, 1e6, 1e6, now) {
                    trial.record_sample(history, 0.005, now);
                }
            }
            trial.is_running(now)
        });
        assert_eq!(states, [true, false, false, true]);
    }
}
