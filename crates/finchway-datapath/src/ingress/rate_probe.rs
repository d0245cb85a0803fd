//! Raises a limit exponentially from just below a measured capacity, while senders follow it. Rates are
//! in wire bytes per second, and times in seconds.

use super::arrivals::CELL_BYTES;

/// The fraction of the capacity that stays unused.
pub(super) const MARGIN: f64 = 0.03;

/// Most senders follow a new limit within this time. It is the least time constant of a drain or a
/// probe, to which a slow line adds the transmission of these bytes.
pub(super) const RESPONSE_TIME: f64 = 0.15;
pub(super) const RESPONSE_BYTES: f64 = 4.0 * CELL_BYTES;

/// The time constant doubles up to this while the measurements agree.
pub(super) const MAX_TIME_CONSTANT: f64 = 2.0;

/// CoDel and CAKE soon drop a packet of a link that waits this long beyond [`RESPONSE_BYTES`].
const HARMFUL_DELAY: f64 = 0.012;

/// Two harmful queues in a row leave this fraction unused. See `journal/random-networks.md`.
const MAX_HEADROOM: f64 = 0.08;

/// A policer's bucket passes a higher rate for a while, so up to this multiple of its rate the probe stays slow.
const MAX_POLICED_GAIN: f64 = 1.3;

#[derive(Clone, Copy, Debug)]
pub(super) struct RateProbe {
    measured_capacity: f64,
    /// The fraction that stays unused beyond the margin, because bursts have caused harmful delay.
    headroom: f64,
    time_constant: f64,
    is_policed: bool,
}

impl RateProbe {
    pub fn new(measured_capacity: f64) -> Self {
        Self {
            measured_capacity,
            headroom: 0.0,
            time_constant: RESPONSE_TIME,
            is_policed: false,
        }
    }

    /// A test is as exact as several measurements that agree.
    pub fn from_test(measured_capacity: f64) -> Self {
        Self {
            time_constant: MAX_TIME_CONSTANT / 2.0,
            ..Self::new(measured_capacity)
        }
    }

    /// Each probe of a policer ends in lost packets, so it is rare and slow.
    pub fn from_policer(measured_capacity: f64) -> Self {
        Self {
            time_constant: 3.0 * MAX_TIME_CONSTANT,
            is_policed: true,
            ..Self::new(measured_capacity)
        }
    }

    /// Returns the next probe, after a queue at `limit` has shown `capacity` and delayed a link by `link_delay`.
    pub fn restart_probe(&self, limit: f64, capacity: f64, link_delay: f64) -> Self {
        let tolerance = 2.0 * (capacity - subtract_margin(capacity));
        let gain = if (capacity - self.measured_capacity).abs() > tolerance {
            0.0
        } else if limit > self.measured_capacity {
            2.0
        } else {
            0.5
        };
        let headroom = if link_delay > HARMFUL_DELAY + RESPONSE_BYTES / capacity {
            (self.headroom + MAX_HEADROOM / 2.0).min(MAX_HEADROOM)
        } else {
            0.8 * self.headroom
        };
        // Each probe of such a line ends in a lost packet, which delays all circuits of its link.
        let time_constant = if gain > 0.0 && headroom > MARGIN {
            3.0 * MAX_TIME_CONSTANT
        } else {
            (gain * self.time_constant).clamp(RESPONSE_TIME, MAX_TIME_CONSTANT)
        };
        // A loss recovery in the queue can inflate its measurement by a few margins.
        let rise = (capacity - self.measured_capacity).max(0.0);
        Self {
            measured_capacity: capacity - (rise * 0.5).min(tolerance),
            headroom,
            time_constant,
            is_policed: false,
        }
    }

    pub fn get_capacity(&self) -> f64 {
        self.measured_capacity
    }

    pub fn compute_start_limit(&self) -> f64 {
        (1.0 - self.headroom) * subtract_margin(self.measured_capacity)
    }

    /// Returns whether `rate` exceeds the measurement by more than the margin.
    pub fn is_exceeded_by(&self, rate: f64) -> bool {
        subtract_margin(rate) > self.measured_capacity
    }

    /// The line has carried `capacity` since the measurement. Unless `is_useful`, more would gain little.
    /// No measurement justifies a slow probe once `capacity` has refuted it, or if it is far below a recent rate,
    /// which is `is_in_dip`.
    pub fn compute_time_constant(&self, capacity: f64, is_useful: bool, is_in_dip: bool) -> f64 {
        let is_refuted = match self.is_policed {
            true => capacity >= MAX_POLICED_GAIN * self.measured_capacity,
            false => self.is_exceeded_by(capacity),
        };
        let time_constant = match (is_in_dip || is_refuted, is_useful) {
            (true, _) => RESPONSE_TIME,
            (false, true) => self.time_constant,
            (false, false) => self.time_constant.max(MAX_TIME_CONSTANT / 2.0),
        };
        time_constant + RESPONSE_BYTES / self.measured_capacity
    }

    /// Returns the change of `limit` per second, which is negative unless the input's `rate` follows it.
    pub fn compute_slope(&self, limit: f64, rate: f64, time_constant: f64) -> f64 {
        let start_limit = self.compute_start_limit();
        // The limit passes the measured capacity after two time constants.
        let slope =
            (limit - start_limit + (self.measured_capacity - start_limit) / 8.0) / time_constant;
        // Senders lag behind a fast probe.
        let lag = (slope * RESPONSE_TIME / 2.0).min(2.0 * (rate - self.measured_capacity).max(0.0));
        slope.copysign(rate + lag - subtract_margin(subtract_margin(limit)))
    }
}

/// The margin includes half a cell per second, because a slow line's rate is known less accurately.
pub(super) fn subtract_margin(rate: f64) -> f64 {
    (1.0 - MARGIN) * rate - CELL_BYTES / 2.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slightly_higher_measurement_raises_the_limit_little() {
        let probe = RateProbe::new(2e6).restart_probe(2e6, 2.1e6, 0.0);
        assert!(probe.compute_start_limit() < 2e6);
    }

    #[test]
    fn a_harmful_queue_defers_the_next_probe() {
        const CAPACITY: f64 = 2e6;

        let [harmless_steps, harmful_steps] = [0.005, 0.05].map(|link_delay| {
            let probe = RateProbe::new(CAPACITY).restart_probe(CAPACITY, CAPACITY, link_delay);
            let time_constant = probe.compute_time_constant(CAPACITY, false, false);
            let limits = std::iter::successors(Some(probe.compute_start_limit()), |&limit| {
                Some(limit + 0.01 * probe.compute_slope(limit, limit, time_constant))
            });
            limits
                .take(3000)
                .position(|limit| limit > CAPACITY)
                .unwrap()
        });
        assert!(
            harmless_steps < 300 && harmful_steps > 1000,
            "{harmless_steps} and {harmful_steps} steps of 10 ms"
        );
    }
}
