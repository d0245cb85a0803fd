//! The curve that the rate follows between two queues: slow near the estimate, and fast far from it.

/// The rate of a node that has measured nothing: 4 Mbit/s.
const INITIAL_RATE: f64 = 500_000.0;
pub(super) const MIN_RATE: f64 = 32_000.0;
/// The share of the estimate at which the rate restarts.
pub(super) const RESTART_GAIN: f64 = 0.96;
/// The relative increase per second on the plateau, from the reference rate of 100 Mbit/s. A slower
/// sender grows faster, so that two relays on one line converge to equal shares.
const PLATEAU_GROWTH: f64 = 0.03;
const REFERENCE_RATE: f64 = 12.5e6;
/// The increase is this much faster while the estimate is unconfirmed.
const UNCONFIRMED_GAIN: f64 = 2.5;
/// Outside the plateau, the distance to it changes e-fold in this many feedback delays.
const ACCELERATION_LOOP_COUNT: f64 = 3.0;
/// The fastest increase queues this many seconds, plus this share of the feedback delay, before
/// its feedback arrives.
const MAX_OVERSHOOT: f64 = 0.005;
const MAX_OVERSHOOT_SHARE: f64 = 0.08;
/// The end of the plateau is at most this multiple of the estimate. On the way there, the rate
/// spends a shaper's burst of 100 ms without building a queue.
const MAX_PLATEAU_GAIN: f64 = 1.1;

#[derive(Clone, Copy, Debug)]
pub(super) struct Search {
    /// The pacing rate outside drains.
    pub rate: f64,
    /// The rate at which the latest queue delivered, or zero before the first.
    pub estimate: f64,
    /// Whether the previous estimate agreed.
    pub is_confirmed: bool,
    /// The rates between which the line's rate is expected.
    plateau: (f64, f64),
}

impl Default for Search {
    fn default() -> Self {
        Self {
            rate: INITIAL_RATE,
            estimate: 0.0,
            is_confirmed: false,
            plateau: (INITIAL_RATE, 0.0),
        }
    }
}

impl Search {
    /// Raises the rate after `duration` without a queue, `limited_share` of it at the full rate.
    pub fn increase_rate(&mut self, duration: f64, limited_share: f64, loop_delay: f64) {
        if limited_share == 0.0 && self.is_confirmed {
            // A shaper's bucket fills while the line is idle.
            self.plateau.1 = self.plateau.1.max(MAX_PLATEAU_GAIN * self.estimate);
        } else if limited_share == 0.0 {
            // Light traffic would never correct a passing delay's low estimate.
            self.plateau.0 = self.plateau.0.max(INITIAL_RATE);
        }
        let distance = (self.plateau.0 / self.rate)
            .max(self.rate / self.plateau.1)
            .max(1.0)
            .ln();
        let max_growth =
            (2.0 * (MAX_OVERSHOOT / loop_delay + MAX_OVERSHOOT_SHARE)).min(1.0) / loop_delay;
        let uncertainty = if self.is_confirmed {
            1.0
        } else {
            UNCONFIRMED_GAIN
        };
        let min_growth =
            PLATEAU_GROWTH * (REFERENCE_RATE / self.rate).sqrt().clamp(1.0, 2.0) * uncertainty;
        let growth = max_growth.min(min_growth + distance / (ACCELERATION_LOOP_COUNT * loop_delay));
        // The way back to the plateau needs no load.
        let restored_rate = self.plateau.0.min(self.rate * (1.0 + growth * duration));
        self.rate = restored_rate.max(self.rate * (1.0 + growth * duration * limited_share));
    }

    /// Returns whether the rate has just passed the estimate.
    pub fn expects_queue(&self) -> bool {
        (self.estimate..MAX_PLATEAU_GAIN * self.plateau.1).contains(&self.rate)
    }

    /// Continues from `rate`, with a fast return to the plateau.
    pub fn lower_rate(self, rate: f64) -> Self {
        Self {
            rate: rate.clamp(MIN_RATE, self.rate),
            plateau: (self.plateau.0.max(RESTART_GAIN * self.rate), self.plateau.1),
            ..self
        }
    }

    /// Returns the search after a queue that delivered `estimate`.
    pub fn restart_search(self, estimate: f64) -> Self {
        let estimate = estimate.min(self.rate);
        let is_confirmed = (estimate / self.estimate - 1.0).abs() < 1.0 - RESTART_GAIN;
        // One low estimate may be noise, and the estimate lags behind a fast increase.
        let expected_rate = if is_confirmed {
            estimate
        } else {
            (self.plateau.0 / RESTART_GAIN)
                .min(self.rate.max(self.estimate))
                .max((estimate * self.rate).sqrt())
        };
        let max_gain = if is_confirmed { MAX_PLATEAU_GAIN } else { 1.0 };
        Self {
            rate: (RESTART_GAIN * estimate).max(MIN_RATE),
            estimate,
            is_confirmed,
            plateau: (
                RESTART_GAIN * expected_rate,
                self.rate.clamp(expected_rate, max_gain * expected_rate),
            ),
        }
    }
}
