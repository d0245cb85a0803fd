//! Percentiles and fairness.

use std::time::Duration;

use serde::Serialize;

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
    fn missing_flows_lower_the_jain_index() {
        assert_eq!(compute_jain_index(&[3.0, 3.0], 2), 1.0);
        assert_eq!(compute_jain_index(&[3.0, 3.0], 4), 0.5);
    }
}
