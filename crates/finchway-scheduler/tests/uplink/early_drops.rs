//! A sender that TCP's windows limit, and whose delays are scattered.

use std::time::{Duration, Instant};

use finchway_scheduler::{DelaySample, RateController, TestedRate};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::simulation::MBIT;

const STEP: Duration = Duration::from_millis(5);
const STEP_COUNT: u32 = 4000;
const ROUND_TRIP: Duration = Duration::from_millis(20);
const TESTED_RATE: f64 = 12.0 * MBIT;
const MAX_THROUGHPUT: f64 = 2.0 * MBIT;

fn measure_rate(min_impaired_rate: f64, link_count: usize, seed: u64) -> f64 {
    run_controller(min_impaired_rate, link_count, seed).0
}

/// Returns the mean rate in the last 15 of 20 s, and the first rate for admission within 7 s. A rate
/// above `min_impaired_rate` meets loss and delay.
fn run_controller(min_impaired_rate: f64, link_count: usize, seed: u64) -> (f64, Option<u64>) {
    let (mut now, mut rng) = (Instant::now(), StdRng::seed_from_u64(seed));
    let mut controller = RateController::new(now);
    controller.assume_rate(TestedRate {
        rate: TESTED_RATE as u64,
        is_saturated: true,
    });
    let (mut charged_bytes, mut lost_bytes, mut rates) = (0, 0, Vec::new());
    let mut pending_samples = Vec::<DelaySample>::new();
    let (deadline, mut saturated_rate) = (now + Duration::from_secs(7), None);
    for _ in 0..STEP_COUNT {
        now += STEP;
        let rate = controller.update_pacing_rate(charged_bytes, lost_bytes, now) as f64;
        let byte_count = (rate.min(MAX_THROUGHPUT) * STEP.as_secs_f64()) as u64;
        let is_impaired = rate > min_impaired_rate;
        controller.record_blocked_write(now);
        pending_samples.push(DelaySample {
            link: rng.random_range(0..link_count),
            sent_at: now,
            charged_bytes,
            byte_count,
            is_pacer_limited: rate <= MAX_THROUGHPUT,
            delay: Duration::from_millis(rng.random_range(0..60) * u64::from(is_impaired)),
        });
        charged_bytes += byte_count;
        lost_bytes += byte_count / 100 * u64::from(is_impaired);
        for sample in pending_samples.extract_if(.., |sample| {
            sample.sent_at + ROUND_TRIP + sample.delay <= now
        }) {
            controller.handle_sample(sample, now);
        }
        rates.push(controller.get_rate() as f64);
        saturated_rate =
            saturated_rate.or(controller.get_saturated_rate().filter(|_| now < deadline));
    }
    let late_rates = &rates[rates.len() / 4..];
    let mean_rate = late_rates.iter().sum::<f64>() / late_rates.len() as f64;
    (mean_rate, saturated_rate)
}

#[test]
fn admission_follows_a_line_whose_queue_drops_packets_early() {
    for seed in 0..5 {
        let rate = run_controller(MAX_THROUGHPUT, 12, seed).1.unwrap_or(0);
        assert!(
            (0.8..1.2).contains(&(rate as f64 / MAX_THROUGHPUT)),
            "{rate}"
        );
        assert_eq!(run_controller(0.0, 12, seed).1, None);
    }
}

#[test]
fn rate_falls_to_a_line_whose_queue_drops_packets_early() {
    for seed in 0..5 {
        let ratio = measure_rate(MAX_THROUGHPUT, 12, seed) / MAX_THROUGHPUT;
        assert!((0.8..1.2).contains(&ratio), "{ratio}");
    }
}

#[test]
fn loss_and_jitter_that_no_lower_rate_ends_leave_the_rate() {
    for seed in 0..5 {
        let ratio = measure_rate(0.0, 12, seed) / TESTED_RATE;
        assert!(ratio > 0.6, "{ratio}");
    }
}

#[test]
fn queue_of_a_single_link_leaves_the_rate() {
    for seed in 0..5 {
        let ratio = measure_rate(MAX_THROUGHPUT, 1, seed) / TESTED_RATE;
        assert!(ratio > 0.6, "{ratio}");
    }
}
