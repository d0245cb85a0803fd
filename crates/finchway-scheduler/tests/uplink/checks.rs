//! Judges a simulated case over many seeds.

use crate::simulation::{Outcome, Simulation};

const SEED_COUNT: u64 = 9;

/// Link rates in Mbit/s with RTTs in milliseconds.
pub const PATHS: [(f64, u64); 6] = [
    (5.0, 20),
    (50.0, 1),
    (50.0, 20),
    (50.0, 100),
    (1000.0, 20),
    (200.0, 200),
];

/// An outcome, each sender's minimum share, and the maximum p99 of the queue in milliseconds.
pub type Check = (Outcome, f64, f64);

/// Requires every seed to meet the bounds on each path.
#[track_caller]
pub fn check_all_seeds(paths: &[(f64, u64)], run_case: impl Fn(&mut Simulation) -> Vec<Check>) {
    check_seeds(paths, 0, run_case);
}

/// For heavy noise: requires the median seed to meet each bound on each path.
#[track_caller]
pub fn check_median_seed(paths: &[(f64, u64)], run_case: impl Fn(&mut Simulation) -> Vec<Check>) {
    check_seeds(paths, SEED_COUNT as usize / 2, run_case);
}

#[track_caller]
fn check_seeds(
    paths: &[(f64, u64)],
    max_miss_count: usize,
    run_case: impl Fn(&mut Simulation) -> Vec<Check>,
) {
    for &(link_mbit, rtt_ms) in paths {
        let runs: Vec<_> = (0..SEED_COUNT)
            .map(|seed| run_case(&mut Simulation::new(link_mbit, rtt_ms, seed)))
            .collect();
        for (index, (_, min_share, max_delay_ms)) in runs[0].iter().enumerate() {
            let outcomes: Vec<_> = runs.iter().map(|checks| checks[index].0).collect();
            let low_count = outcomes
                .iter()
                .filter(|outcome| outcome.min_share < *min_share)
                .count();
            let late_count = outcomes
                .iter()
                .filter(|outcome| outcome.p99_delay_ms > *max_delay_ms)
                .count();
            assert!(
                low_count.max(late_count) <= max_miss_count,
                "check {index} at {link_mbit} Mbit/s and {rtt_ms} ms misses min_share {min_share} or max_delay_ms {max_delay_ms}; by seed: {outcomes:.2?}"
            );
        }
    }
}
