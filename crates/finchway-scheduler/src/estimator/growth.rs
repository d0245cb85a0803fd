//! How fast the rate rises while there is no queue.

use std::time::Duration;

use super::{Phase, RESTART_RATIO, UplinkEstimator};

/// Relative growth per second near the measured link rate.
const BASE_GROWTH: f64 = 0.03;
/// Seconds of growth without a queue after which the link must have become faster.
pub(super) const ACCELERATION_DELAY: f64 = 1.4;
/// Seconds in which the growth doubles from then on.
const ACCELERATION_PERIOD: f64 = 0.2;
/// Bound on the queue that growth builds within one loop delay.
const MAX_OVERSHOOT: Duration = Duration::from_millis(10);
const MAX_GROWTH: f64 = 2.0;
/// Until the capacity is known: bound on the relative growth in one RTT plus [`PROBING_DELAY`].
const MAX_GROWTH_PER_RTT: f64 = 0.2;
const PROBING_DELAY: Duration = Duration::from_millis(10);
/// Share of the distance to the confirmed link rate that is regained per loop delay.
const RECOVERY_GAIN: f64 = 0.1;
/// Relative decrease per second of a rate that has drifted.
const BURST_DECAY: f64 = 0.1;
/// Relative growth per second against another sender while the capacity is unknown.
const COMPETING_GROWTH: f64 = 1.5;

impl UplinkEstimator {
    pub(super) fn grow_rate(&mut self, binding_seconds: f64) {
        let growth = match self.phase {
            // Until the first queue, short bursts raise the rate too.
            Phase::Grow { growth_seconds }
                if self.is_saturated() || growth_seconds.is_infinite() =>
            {
                self.phase = Phase::Grow {
                    growth_seconds: growth_seconds + binding_seconds,
                };
                let doubling_count =
                    (growth_seconds - ACCELERATION_DELAY).max(0.0) / ACCELERATION_PERIOD;
                self.bound_growth(BASE_GROWTH * doubling_count.exp2())
            }
            Phase::Grow { .. } if self.is_bursting_above_link() => -BURST_DECAY,
            Phase::Grow { .. } => self.bound_growth(0.0),
            Phase::Compete { .. } if self.is_binding() && self.compute_claimed_rate().is_none() => {
                COMPETING_GROWTH
            }
            _ => return,
        };
        self.set_rate(self.rate * (1.0 + growth * binding_seconds));
    }

    /// Applies a lower and an upper bound to a relative `growth` per second.
    fn bound_growth(&self, growth: f64) -> f64 {
        let loop_seconds = self.filter.compute_loop_delay().as_secs_f64();
        // A single low measurement may have been a stall, so return quickly to the confirmed rate.
        let shortfall = RESTART_RATIO * self.history.confirmed_rate / self.rate - 1.0;
        let max_growth = match self.history.capacity {
            Some(_) => (2.0 * MAX_OVERSHOOT.as_secs_f64() / loop_seconds.powi(2)).min(MAX_GROWTH),
            None => MAX_GROWTH_PER_RTT / (self.filter.mean_rtt + PROBING_DELAY).as_secs_f64(),
        };
        growth
            .max(RECOVERY_GAIN * shortfall / loop_seconds)
            .min(max_growth)
    }
}
