//! Percentiles and fairness.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

const BOOTSTRAP_SAMPLE_COUNT: usize = 2000;
/// With fewer values on a side, even disjoint ranges are not significant at 95%.
const MIN_VALUES_FOR_INTERVAL: usize = 4;

/// Nearest-rank percentiles, which are NaN if there are no samples.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Distribution {
    pub sample_count: usize,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

impl FromIterator<f64> for Distribution {
    fn from_iter<T: IntoIterator<Item = f64>>(samples: T) -> Self {
        let samples = sort_samples(samples);
        let [p50, p90, p99, max] = [50, 90, 99, 100].map(|percent| {
            let rank = (samples.len() * percent).div_ceil(100);
            rank.checked_sub(1).map_or(f64::NAN, |index| samples[index])
        });
        Self {
            sample_count: samples.len(),
            p50,
            p90,
            p99,
            max,
        }
    }
}

pub fn sort_samples(samples: impl IntoIterator<Item = f64>) -> Vec<f64> {
    let mut samples = Vec::from_iter(samples);
    samples.sort_unstable_by(f64::total_cmp);
    samples
}

/// Returns NaN if there are no samples.
pub fn compute_median(samples: impl IntoIterator<Item = f64>) -> f64 {
    match &sort_samples(samples)[..] {
        [] => f64::NAN,
        samples => samples[(samples.len() - 1) / 2].midpoint(samples[samples.len() / 2]),
    }
}

/// Returns the median of `values` minus that of `baseline`, then the bounds of its 95% confidence
/// interval from a percentile bootstrap. The bounds are NaN if there are too few values.
pub fn estimate_median_change(baseline: &[f64], values: &[f64]) -> [f64; 3] {
    let change = compute_median(values.to_vec()) - compute_median(baseline.to_vec());
    if baseline.len().min(values.len()) < MIN_VALUES_FOR_INTERVAL {
        return [change, f64::NAN, f64::NAN];
    }
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
    let mut draw_median = |values: &[f64]| {
        compute_median(
            values
                .iter()
                .map(|_| values[rng.random_range(..values.len())]),
        )
    };
    let changes = sort_samples(
        (0..BOOTSTRAP_SAMPLE_COUNT).map(|_| draw_median(values) - draw_median(baseline)),
    );
    let tail_count = BOOTSTRAP_SAMPLE_COUNT / 40;
    [
        change,
        changes[tail_count],
        changes[BOOTSTRAP_SAMPLE_COUNT - 1 - tail_count],
    ]
}

/// Returns the probability that at least `excess_count` of `later_count` samples exceed the p99 of
/// `earlier_count` others, if all are independent and have the same distribution.
///
/// All orders of the samples are then equally likely, so the result holds for any distribution.
pub fn compute_exceedance_probability(
    earlier_count: usize,
    later_count: usize,
    excess_count: usize,
) -> f64 {
    // Going down from the largest sample, `excess_count` later ones must come before the p99.
    let max_earlier_count = earlier_count - (earlier_count * 99).div_ceil(100);
    let total_count = (earlier_count + later_count) as f64;
    // The probability that the last of them follows exactly `index` earlier samples, starting with 0.
    let mut log_probability: f64 = (0..excess_count)
        .map(|index| ((later_count - index) as f64 / (total_count - index as f64)).ln())
        .sum();
    let mut sum = log_probability.exp();
    for index in 0..max_earlier_count {
        let drawn_count = (excess_count + index) as f64;
        let order_ratio = drawn_count / (index + 1) as f64;
        let earlier_share = (earlier_count - index) as f64 / (total_count - drawn_count);
        log_probability += (order_ratio * earlier_share).ln();
        sum += log_probability.exp();
    }
    sum
}

/// Returns Jain's fairness index of `flow_count` flows. Flows without a share count as zero.
pub fn compute_jain_index(shares: &[f64], flow_count: usize) -> f64 {
    let sum_of_squares: f64 = shares.iter().map(|share| share * share).sum();
    shares.iter().sum::<f64>().powi(2) / (flow_count as f64 * sum_of_squares)
}

pub fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}

pub fn to_megabits(byte_count: f64) -> f64 {
    byte_count * 8.0 / 1e6
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let distribution: Distribution = (1..=200).rev().map(f64::from).collect();
        assert_eq!(
            [distribution.p50, distribution.p99, distribution.max],
            [100.0, 198.0, 200.0]
        );
        assert!(Distribution::from_iter([]).p99.is_nan());
    }

    #[test]
    fn confidence_interval_excludes_zero_only_for_a_real_change() {
        let baseline: Vec<_> = (0..20).map(f64::from).collect();
        for (shift, is_significant) in [(1.0, false), (15.0, true)] {
            let values: Vec<_> = baseline.iter().map(|value| value + shift).collect();
            let [change, low, high] = estimate_median_change(&baseline, &values);
            assert_eq!((change, low > 0.0), (shift, is_significant));
            assert!(low < change && change < high);
        }
    }

    #[test]
    fn exceedance_probability_counts_the_orders_of_the_samples() {
        // The p99 of 100 samples is their second largest, so a later one has 2 of 101 ranks above it.
        for (counts, expected) in [
            ([100, 1, 1], 2.0 / 101.0),
            ([4, 3, 3], 1.0 / 35.0),
            ([100, 2, 2], 3.0 / 5151.0),
        ] {
            let probability = compute_exceedance_probability(counts[0], counts[1], counts[2]);
            assert!((probability / expected - 1.0).abs() < 1e-9, "{counts:?}");
        }
    }

    #[test]
    fn missing_flows_lower_the_jain_index() {
        assert_eq!(compute_jain_index(&[3.0, 3.0], 2), 1.0);
        assert_eq!(compute_jain_index(&[3.0, 3.0], 4), 0.5);
    }
}
