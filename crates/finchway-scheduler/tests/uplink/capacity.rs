//! What the controller reports to admission, and its rate under light load.

use std::time::{Duration, Instant};

use finchway_scheduler::{DelaySample, RateController, TestedRate};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::simulation::{MBIT, Simulation};

fn create_lines(link_mbit: f64) -> impl Iterator<Item = Simulation> {
    (0..9).map(move |seed| Simulation::new(link_mbit, 20, seed))
}

fn get_rate_mbit(line: &Simulation) -> f64 {
    line.senders[0].controller.get_rate() as f64 / MBIT
}

#[test]
fn bursts_that_leave_a_tenth_unused_keep_the_rate_at_a_slow_lines_test() {
    for mut line in create_lines(5.0) {
        line.senders[0].controller.assume_rate(TestedRate {
            rate: (5.0 * MBIT) as u64,
            is_saturated: false,
        });
        (line.burst_bytes, line.jitter_seconds) = (3000.0, 0.01);
        line.pause_rate = Some(3.5 * MBIT);
        let rates = [(); 30].map(|()| {
            line.run_for(1);
            get_rate_mbit(&line)
        });
        assert!(rates.iter().all(|rate| *rate < 5.2), "{rates:?}");
    }
}

#[test]
fn light_load_measures_no_capacity_and_keeps_the_rate_through_a_passing_delay() {
    for mut line in create_lines(100.0) {
        line.senders[0].offered_rate = 0.8 * MBIT;
        for (extra_delay_seconds, seconds) in [(0.0, 30), (0.3, 1), (0.0, 6)] {
            line.extra_delay_seconds = extra_delay_seconds;
            line.run_for(seconds);
        }
        assert_eq!((line.get_capacity(), get_rate_mbit(&line)), (None, 4.0));
    }
}

#[test]
fn delay_spike_under_light_load_does_not_lower_a_measured_rate() {
    for mut line in create_lines(100.0) {
        line.run_until_settled();
        line.senders[0].offered_rate = 2.0 * MBIT;
        for extra_delay_seconds in [0.0, 0.1, 0.0, 0.0] {
            line.extra_delay_seconds = extra_delay_seconds;
            line.run_for(1);
        }
        assert!(get_rate_mbit(&line) > 90.0);
    }
}

#[test]
fn passing_queue_of_another_sender_lowers_neither_rate_nor_capacity() {
    for mut line in create_lines(50.0) {
        line.run_until_settled();
        for _ in 0..5 {
            let queue = (0..100).chain((0..100).rev()).chain([0; 200]);
            for delay_ms in queue.clone().chain(queue) {
                line.extra_delay_seconds = f64::from(delay_ms) / 1000.0;
                line.run_steps(1);
            }
            line.run_for(1);
            assert!(get_rate_mbit(&line) > 47.0, "{}", get_rate_mbit(&line));
        }
        assert!(line.get_capacity().unwrap() > 47.0 * MBIT);
    }
}

#[test]
fn short_bursts_correct_an_early_low_estimate() {
    for mut line in create_lines(10.0) {
        line.run_steps(600);
        line.link_rate = 100.0 * MBIT;
        for (offered_rate, duration_ms) in [(0.1 * MBIT, 450), (f64::INFINITY, 50)].repeat(10) {
            line.senders[0].offered_rate = offered_rate;
            line.run_steps(duration_ms);
        }
        assert!(get_rate_mbit(&line) > 50.0, "{}", get_rate_mbit(&line));
    }
}

#[test]
fn delays_of_seconds_pause_the_pacer_for_at_most_half_a_second() {
    for mut line in create_lines(100.0) {
        (line.jitter_seconds, line.senders[0].offered_rate) = (3.0, 0.5 * MBIT);
        line.run_for(5);
        let mut paused_ms = 0;
        for _ in 0..10_000 {
            line.run_steps(1);
            let is_paused = line.senders[0].pacing_rate < 0.1 * get_rate_mbit(&line) * MBIT;
            paused_ms = if is_paused { paused_ms + 1 } else { 0 };
            assert!(paused_ms <= 501);
        }
    }
}

#[test]
fn queue_of_one_link_among_several_is_no_capacity() {
    for mut line in create_lines(10.0) {
        line.has_single_queued_link = true;
        line.run_for(30);
        assert_eq!(line.get_capacity(), None);
    }
}

#[test]
fn capacity_rises_without_a_queue() {
    for mut line in create_lines(10.0) {
        line.run_until_settled();
        (line.link_rate, line.senders[0].offered_rate) = (1000.0 * MBIT, 100.0 * MBIT);
        line.run_for(10);
        assert!(line.get_capacity().unwrap() > 80.0 * MBIT);
    }
}

#[test]
fn bursts_that_raise_the_rate_do_not_raise_the_capacity() {
    for mut line in create_lines(10.0) {
        line.run_until_settled();
        line.is_always_pacer_limited = true;
        line.senders[0].offered_rate = 8.0 * MBIT;
        line.run_for(5);
        assert!(get_rate_mbit(&line) > 20.0, "{}", get_rate_mbit(&line));
        assert!(line.get_capacity().unwrap() < 11.0 * MBIT);
    }
}

#[test]
fn preempted_worker_may_report_an_earlier_time() {
    let start = Instant::now();
    let (mut controller, sent_at) = (RateController::new(start), start + Duration::from_secs(1));
    let sample = DelaySample {
        link: 0,
        sent_at,
        charged_bytes: 0,
        byte_count: 1,
        is_pacer_limited: true,
        delay: Duration::ZERO,
    };
    for now in [sent_at; 7].into_iter().chain([start]) {
        controller.handle_sample(sample, now);
    }
    controller.update_pacing_rate(100_000, 100_000, sent_at);
    assert!(controller.get_rate() < 500_000);
}

#[test]
fn times_in_any_order_leave_every_result_usable() {
    for seed in 0..200 {
        println!("seed {seed}");
        let (mut rng, start) = (StdRng::seed_from_u64(seed), Instant::now());
        let mut controller = RateController::new(start);
        let max_preemption_us = 1 << rng.random_range(10..22);
        for step in 0..2000 {
            let [sent_at, now, update_at] = [(); 3].map(|()| {
                let preemption_us =
                    rng.random_range(0..max_preemption_us) >> rng.random_range(0..10);
                start + Duration::from_micros((step * 2000u64).saturating_sub(preemption_us))
            });
            let sample = DelaySample {
                link: rng.random_range(0..4),
                sent_at,
                charged_bytes: step * 2000,
                byte_count: 2000,
                is_pacer_limited: rng.random(),
                delay: Duration::from_micros(step % 300 * rng.random_range(0..500)),
            };
            controller.handle_sample(sample, now);
            assert!(controller.update_pacing_rate(step * 2000, 0, update_at) > 0);
            let delay = controller.get_delay().max(controller.get_foreign_delay());
            assert!(delay < Duration::from_secs(60), "{delay:?}");
        }
    }
}
