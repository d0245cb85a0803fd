//! Measures how late the event loop's timers fire.

use std::time::Duration;

/// `epoll_wait` rounds its timeout up to this unit.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
const TIME_CONSTANT: Duration = Duration::from_millis(500);
/// A longer lateness is a pause, which no acceptable queue could cover.
const MAX_LATENESS: Duration = Duration::from_millis(20);
/// Ratio of the margin to the average lateness.
const MARGIN_MULTIPLIER: u32 = 3;
const MAX_MARGIN: Duration = Duration::from_millis(15);

#[derive(Debug, Default)]
pub(super) struct TimerLateness {
    /// Weighted by time, so that one late timer counts as much as the timers it displaced.
    average: Duration,
}

impl TimerLateness {
    pub fn record_lateness(&mut self, lateness: Duration) {
        let lateness = lateness.min(MAX_LATENESS);
        let gain = (lateness + TIMER_RESOLUTION).div_duration_f64(TIME_CONSTANT);
        self.average = self.average.mul_f64(1.0 - gain) + lateness.mul_f64(gain);
    }

    pub fn compute_margin(&self) -> Duration {
        (MARGIN_MULTIPLIER * self.average.saturating_sub(TIMER_RESOLUTION)).min(MAX_MARGIN)
    }
}
