//! Arrival rates over any recent interval, in wire bytes per second.

use std::{collections::VecDeque, time::Instant};

/// A large cell on the wire. Input is counted in such steps.
pub(super) const CELL_BYTES: f64 = 2200.0;

/// A rate is accurate to about 1% over this many seconds, plus the time of this many bytes.
const ACCURATE_DURATION: f64 = 0.25;
const ACCURATE_BYTES: f64 = 8.0 * CELL_BYTES;

/// The running total of some input at recent times.
#[derive(Debug, Default)]
pub(super) struct ArrivalHistory {
    totals: VecDeque<(Instant, f64)>,
    /// The seconds over which a rate is accurate.
    window: f64,
}

impl ArrivalHistory {
    pub fn record_total(&mut self, total_bytes: f64, expected_rate: f64, now: Instant) {
        self.window = ACCURATE_DURATION + ACCURATE_BYTES / expected_rate;
        self.totals.push_back((now, total_bytes));
        while (self.totals.get(1))
            .is_some_and(|(time, _)| (now - *time).as_secs_f64() >= 2.0 * self.window)
        {
            self.totals.pop_front();
        }
    }

    /// Returns the mean rate over at least the last `duration` in seconds, or over the whole history.
    pub fn compute_rate(&self, duration: f64) -> f64 {
        let Some(&(now, total_bytes)) = self.totals.back() else {
            return 0.0;
        };
        let duration = duration.min(2.0 * self.window);
        let index =
            (self.totals).partition_point(|(time, _)| (now - *time).as_secs_f64() >= duration);
        let (start_time, start_bytes) = self.totals[index.saturating_sub(1)];
        (total_bytes - start_bytes) / (now - start_time).as_secs_f64().max(duration)
    }

    pub fn get_latest_total(&self) -> (Instant, f64) {
        *self.totals.back().expect("record_total has been called")
    }

    /// Takes an earlier result of [`Self::get_latest_total`].
    pub fn compute_rate_since(&self, (start_time, start_bytes): (Instant, f64)) -> f64 {
        let (now, total_bytes) = self.get_latest_total();
        (total_bytes - start_bytes) / (now - start_time).as_secs_f64()
    }

    pub fn compute_accurate_rate(&self) -> f64 {
        self.compute_rate(self.window)
    }

    /// Whole cells make a measurement too high by up to one of them.
    pub fn compute_min_rate(&self) -> f64 {
        self.compute_accurate_rate() - CELL_BYTES / 2.0 / self.window
    }

    pub fn compute_recent_rate(&self) -> f64 {
        self.compute_rate(self.window / 3.0)
    }

    /// Returns a rate that the line has certainly carried. A loss recovery delivers a round trip of
    /// input at once, which inflates one of two successive measurements.
    pub fn compute_sustained_rate(&self) -> f64 {
        let later_rate = self.compute_accurate_rate();
        let earlier_rate = 2.0 * self.compute_rate(2.0 * self.window) - later_rate;
        later_rate.min(earlier_rate) - CELL_BYTES / self.window
    }
}
