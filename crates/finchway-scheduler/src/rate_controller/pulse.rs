//! Tests an unknown line once per round trip, with a surplus whose queue is bounded in advance.

use super::history::Point;

/// The multiple of the rate at which the surplus is sent.
const GAIN: f64 = 3.0;
/// The surplus is this time of the rate, this share of a round trip, and these bytes.
const MIN_SURPLUS: f64 = 0.002;
const ROUND_TRIP_SHARE: f64 = 0.22;
const SURPLUS_BYTES: f64 = 4000.0;
const MAX_SURPLUS: f64 = 0.08;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pulse {
    surplus_bytes: f64,
    max_bytes: f64,
    /// When half of the surplus had been sent.
    sent_at: f64,
}

impl Pulse {
    /// Returns the part of a surplus that proves nothing, because a shaper may have passed it. On a
    /// short path, feedback ends an excess before it matters.
    pub fn compute_margin(round_trip: f64) -> f64 {
        (round_trip / 16.0).min(0.003)
    }

    /// Counts the bytes beyond `rate` between two states of the pacer.
    pub fn record_traffic(&mut self, from: Point, to: Point, rate: f64) {
        let byte_count = to.charged_bytes - from.charged_bytes - rate * (to.sent_at - from.sent_at);
        self.surplus_bytes = (self.surplus_bytes + byte_count).max(0.0);
    }

    /// Returns the multiple of `rate` for the pacer. The samples were last evaluated at `evaluated_at`.
    pub fn update_gain(
        &mut self,
        rate: f64,
        round_trip: f64,
        noise: f64,
        (evaluated_at, now): (f64, f64),
    ) -> f64 {
        let surplus = MIN_SURPLUS + ROUND_TRIP_SHARE * round_trip + super::NOISE_GAIN * noise;
        if self.surplus_bytes <= self.max_bytes / 2.0 {
            self.max_bytes = rate * surplus.min(MAX_SURPLUS) + SURPLUS_BYTES;
            self.sent_at = now;
        } else if evaluated_at > self.sent_at + round_trip {
            self.surplus_bytes = 0.0;
        }
        if self.surplus_bytes < self.max_bytes {
            GAIN
        } else {
            1.0
        }
    }
}
