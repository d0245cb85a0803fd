//! The estimate of the line's rate, and the curve that the rate follows between two queues.

use super::{INITIAL_RATE, RESTART_GAIN};

/// The estimate is the median of this many measurements. A much lower one replaces it only if this
/// many queues in a row keep the rate from returning: foreign delay makes measurements err low.
const MEASUREMENT_COUNT: usize = 3;
/// Rates that differ by less than this share agree.
pub(super) const TOLERANCE: f64 = 0.05;
/// The relative increase per second on a quiet line, and the noise that halves it. Under noise a
/// queue is found late, so it must grow slowly.
pub(super) const GROWTH: f64 = 0.04;
const GROWTH_NOISE: f64 = 0.002;
/// The further increase in each feedback delay, for each unit by which the measurements differ.
/// A missing measurement counts as the largest difference.
const SPREAD_GAIN: f64 = 0.025;
const MAX_DIFFERENCE: f64 = 0.2;
/// The time in which the rate's distance beyond the estimate grows e-fold.
const ACCELERATION_TIME: f64 = 0.25;
/// A policer shows an excess only by loss, and only once its bucket is empty. Up to this multiple of its
/// rate, these replace `GROWTH` and `ACCELERATION_TIME`: a bucket of 100 ms then drops 4% for a moment, every 15 s.
const MAX_POLICED_GAIN: f64 = 1.3;
const POLICED_GROWTH: f64 = 0.003;
const POLICED_ACCELERATION_TIME: f64 = 6.0;
/// The feedback delays in which its distance below the estimate shrinks e-fold.
const RETURN_LOOP_COUNT: f64 = 3.0;

#[derive(Debug, Default)]
pub(super) struct Search {
    /// Zero before the first measurement.
    pub estimate: f64,
    measurements: Vec<f64>,
    latest_measurement: f64,
    total_count: usize,
    low_count: usize,
    /// The rate returns here quickly, with or without load.
    target_rate: f64,
    /// The latest measurement was loss without a queue, above the estimate.
    pub is_policed: bool,
}

impl Search {
    /// Returns a settled search, all of whose measurements have been `estimate`.
    pub fn from_estimate(estimate: f64) -> Self {
        Self {
            estimate,
            measurements: vec![estimate; MEASUREMENT_COUNT],
            latest_measurement: estimate,
            total_count: 2 * MEASUREMENT_COUNT,
            low_count: 0,
            target_rate: RESTART_GAIN * estimate,
            is_policed: false,
        }
    }

    /// Returns whether the estimate rests on a single measurement, or on none.
    pub fn is_new(&self) -> bool {
        self.measurements.len() <= 1
    }

    pub fn is_settled(&self) -> bool {
        self.total_count >= 2 * MEASUREMENT_COUNT
    }

    /// Takes the rate at which a queue delivered while the sender had `previous_rate`. Returns the
    /// logarithm of its ratio to the previous measurement.
    pub fn record_measurement(&mut self, rate: f64, previous_rate: f64, is_first: bool) -> f64 {
        let change = (rate / std::mem::replace(&mut self.latest_measurement, rate)).ln();
        let is_low =
            rate < (1.0 - TOLERANCE) * previous_rate.max(self.target_rate).min(self.estimate);
        (self.total_count, self.is_policed) = (self.total_count + 1, false);
        self.low_count = if is_low { self.low_count + 1 } else { 0 };
        if is_low && self.low_count < MEASUREMENT_COUNT {
            let max_rate = (1.0 + TOLERANCE) * self.estimate;
            self.target_rate = self.target_rate.max(previous_rate.min(max_rate));
            return change;
        }
        self.low_count = usize::from(is_low);
        let kept_count = if is_low || is_first {
            0
        } else {
            MEASUREMENT_COUNT - 1
        };
        self.measurements.truncate(kept_count);
        self.measurements.insert(0, rate);
        let mut rates = self.measurements.clone();
        rates.sort_by(f64::total_cmp);
        self.estimate = rates[rates.len() / 2];
        self.target_rate = RESTART_GAIN * self.estimate;
        change
    }

    /// Records that the line has carried `rate` for a while without a queue.
    pub fn confirm_rate(&mut self, rate: f64) {
        if rate >= self.target_rate {
            self.low_count = 0;
        }
    }

    /// Returns `rate` after `loop_count` feedback delays of its way back to the estimate.
    pub fn restore_rate(&self, rate: f64, loop_count: f64, is_loaded: bool) -> f64 {
        // Light traffic would never correct a passing delay's low estimate.
        let target_rate = if self.total_count < MEASUREMENT_COUNT && !is_loaded {
            self.target_rate.max(INITIAL_RATE)
        } else {
            self.target_rate
        };
        let distance = (target_rate / rate).ln().clamp(1.0 - RESTART_GAIN, 0.5);
        (rate * (1.0 + distance * loop_count / RETURN_LOOP_COUNT)).min(target_rate.max(rate))
    }

    /// Returns the relative increase of `rate` per second of full load.
    pub fn compute_growth(&self, rate: f64, noise: f64, loop_delay: f64) -> f64 {
        if self.is_policed && rate < MAX_POLICED_GAIN * self.estimate {
            return POLICED_GROWTH
                + (rate / self.estimate).ln().max(0.0) / POLICED_ACCELERATION_TIME;
        }
        let compute_difference = |index| {
            let rate: f64 = self.measurements.get(index).copied().unwrap_or_default();
            (rate / self.estimate).ln().abs().min(MAX_DIFFERENCE)
        };
        let spread: f64 = (0..MEASUREMENT_COUNT).map(compute_difference).sum();
        GROWTH / (1.0 + noise / GROWTH_NOISE)
            + SPREAD_GAIN * spread / loop_delay
            + (RESTART_GAIN * rate / self.estimate).ln().max(0.0) / ACCELERATION_TIME
    }
}
