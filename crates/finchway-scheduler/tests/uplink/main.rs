//! The rate controller in closed loop with a simulated line, over many seeds.
//!
//! Expected failures hold the bounds that the controller misses; `journal/queue-model.md` has the figures.

mod capacity;
mod checks;
mod early_drops;
mod flow_queues;
mod overload;
mod simulation;

use std::time::Duration;

use checks::{Check, PATHS, check_all_seeds, check_median_seed};
use simulation::{MBIT, Simulation};

/// No sender can keep a queue short while another fills it.
const ANY_DELAY: f64 = f64::INFINITY;

#[test]
fn steady_link_is_full_with_a_short_queue() {
    check_all_seeds(&PATHS, |line| {
        line.run_until_settled();
        let outcome = line.run_for(30);
        assert!((line.get_capacity().unwrap() / line.link_rate - 1.0).abs() < 0.05);
        vec![(outcome, 0.97, 8.0)]
    });
}

#[test]
fn cold_start_fills_a_fast_link_within_a_second() {
    check_all_seeds(&[(10_000.0, 1)], |line| {
        line.run_for(1);
        vec![(line.run_for(2), 0.9, 15.0)]
    });
}

#[test]
fn rate_follows_a_link_that_slows_and_recovers() {
    for divisor in [2.0, 5.0] {
        check_all_seeds(&PATHS, |line| {
            line.run_until_settled();
            line.link_rate /= divisor;
            line.run_for(2);
            let slow_outcome = line.run_for(10);
            line.link_rate *= divisor;
            line.run_for(4);
            vec![(slow_outcome, 0.9, 50.0), (line.run_for(10), 0.9, 50.0)]
        });
    }
}

#[test]
fn queues_per_flow_stay_short_also_after_the_link_slows() {
    for rtt_spread_ms in [0, 80] {
        check_median_seed(&[(5.0, 20), (12.0, 20), (50.0, 20)], |line| {
            (line.has_flow_queues, line.fifo_seconds) = (true, 0.04);
            line.rtt_spread = Duration::from_millis(rtt_spread_ms);
            line.run_for(3);
            let fast_outcome = line.run_for(20);
            line.link_rate /= 2.0;
            line.run_for(3);
            vec![(fast_outcome, 0.95, 10.0), (line.run_for(20), 0.95, 20.0)]
        });
    }
}

#[test]
fn backlog_of_a_link_with_few_samples_stays_short() {
    check_median_seed(&[(12.0, 20)], |line| {
        line.run_until_settled();
        line.has_unsampled_backlog = true;
        vec![(line.run_for(60), 0.95, 10.0)]
    });
}

#[test]
fn own_queue_on_a_line_far_below_the_initial_rate_is_no_competitor() {
    check_all_seeds(&[(1.6, 5)], |line| {
        (line.has_flow_queues, line.fifo_seconds, line.jitter_seconds) = (true, 0.9, 0.005);
        line.run_for(20);
        vec![(line.run_for(20), 0.9, 50.0)]
    });
}

#[test]
fn jitter_costs_little_throughput() {
    for (jitter_seconds, min_share, max_delay_ms) in [(0.01, 0.95, 20.0), (0.03, 0.9, 70.0)] {
        check_all_seeds(&PATHS, |line| {
            line.run_until_settled();
            line.jitter_seconds = jitter_seconds;
            line.run_for(15);
            vec![(line.run_for(30), min_share, max_delay_ms)]
        });
    }
}

#[test]
fn cold_start_fills_a_link_with_ordered_jitter() {
    for jitter_ms in [2, 5, 10, 20, 30] {
        check_median_seed(&PATHS, |line| {
            line.ordered_jitter = Duration::from_millis(jitter_ms);
            line.run_for(10);
            vec![(line.run_for(10), 0.9, 25.0)]
        });
    }
}

#[test]
fn slow_link_with_mixed_rtts_and_jitter_starts_without_overflow_and_stays_full() {
    check_median_seed(&[(4.0, 10), (5.0, 10), (8.0, 10)], |line| {
        line.rtt_spread = Duration::from_millis(290);
        line.jitter_seconds = 0.01;
        line.max_stall = Duration::from_millis(20);
        vec![(line.run_for(5), 0.8, 95.0), (line.run_for(60), 0.93, 20.0)]
    });
}

#[test]
fn stable_slow_link_with_jitter_is_rarely_overfilled() {
    check_median_seed(&[(5.0, 10), (5.0, 150)], |line| {
        (line.rtt_spread, line.burst_bytes) = (Duration::from_millis(150), 3000.0);
        (line.ordered_jitter, line.jitter_seconds) = (Duration::from_millis(10), 0.005);
        line.run_until_settled();
        vec![(line.run_for(60), 0.95, 12.0)]
    });
}

#[test]
fn bursts_of_a_sender_that_its_input_limits_do_not_inflate_the_rate() {
    for jitter_ms in [0, 10] {
        check_median_seed(&PATHS[..4], |line| {
            (line.pause_rate, line.burst_bytes) = (Some(0.1 * line.link_rate), 3000.0);
            line.ordered_jitter = Duration::from_millis(jitter_ms);
            line.run_until_settled();
            let bursty_outcome = line.run_for(30);
            (line.pause_rate, line.senders[0].offered_rate) = (None, f64::INFINITY);
            vec![(bursty_outcome, 0.48, 10.0), (line.run_for(2), 0.88, 20.0)]
        });
    }
}

/// An idle 80 Mbit/s relay with hundreds of links starts to write one small cell to each.
#[track_caller]
fn check_opening_burst(run_case: impl Fn(&mut Simulation) -> Vec<Check>) {
    check_median_seed(&[(80.0, 10)], |line| {
        (line.rtt_spread, line.write_bytes) = (Duration::from_millis(290), 600.0);
        run_case(line)
    });
}

#[test]
fn cold_start_grows_despite_a_foreign_delay() {
    for extra_delay_seconds in [0.0, 0.01, 0.03] {
        check_opening_burst(|line| {
            line.extra_delay_seconds = extra_delay_seconds;
            vec![(line.run_for(2), 0.25, 50.0)]
        });
    }
}

#[test]
fn cold_start_grows_despite_a_widely_varying_delay() {
    check_opening_burst(|line| {
        line.max_varying_delay = Duration::from_millis(50);
        vec![(line.run_for(2), 0.25, 50.0)]
    });
}

fn run_scattered_delays(line: &mut Simulation, scatter_seconds: f64, min_share: f64) -> Vec<Check> {
    (line.scatter_seconds, line.senders[0].offered_rate) = (scatter_seconds, 0.5 * MBIT);
    let light_outcome = line.run_for(3);
    line.senders[0].offered_rate = f64::INFINITY;
    vec![
        (light_outcome, 0.006, 0.0),
        (line.run_for(2), min_share, 50.0),
    ]
}

#[test]
fn scattered_delays_neither_lower_a_cold_rate_nor_stop_its_growth() {
    check_opening_burst(|line| run_scattered_delays(line, 0.1, 0.1));
}

#[test]
fn widely_scattered_delays_do_not_slow_a_cold_start() {
    for (scatter_seconds, min_share) in [(0.3, 0.1), (1.0, 0.05)] {
        check_opening_burst(|line| run_scattered_delays(line, scatter_seconds, min_share));
    }
}

#[test]
fn small_writes_do_not_keep_a_slow_link_queued() {
    check_all_seeds(
        &[1.0, 2.0, 3.0, 4.0, 10.0].map(|link_mbit| (link_mbit, 20)),
        |line| {
            (line.fifo_seconds, line.write_bytes) = (0.5, 600.0);
            line.run_for(2);
            vec![(line.run_for(10), 0.9, 50.0)]
        },
    );
}

#[test]
fn shaper_with_a_burst_keeps_a_short_queue_and_the_rate_still_follows_the_link() {
    for burst_seconds in [0.005, 0.025, 0.1] {
        check_all_seeds(&[(5.0, 20), (10.0, 20), (50.0, 20)], |line| {
            line.burst_bytes = burst_seconds * line.link_rate;
            line.run_until_settled();
            let mut checks = vec![(line.run_for(30), 0.97, 12.0)];
            line.senders[0].offered_rate = 0.1 * MBIT;
            line.run_for(3);
            line.senders[0].offered_rate = f64::INFINITY;
            checks.push((line.run_for(4), 0.97, 20.0));
            for ratio in [1.1, 2.0, 0.9, 0.5] {
                line.link_rate *= ratio;
                line.run_for(4);
                checks.push((line.run_for(10), 0.95, 50.0));
            }
            checks
        });
    }
}

#[test]
fn varying_foreign_delay_keeps_a_short_queue() {
    check_median_seed(&PATHS, |line| {
        line.run_until_settled();
        line.max_varying_delay = Duration::from_millis(20);
        vec![(line.run_for(30), 0.65, 25.0)]
    });
}

#[test]
fn stalls_of_a_busy_host_do_not_lower_the_rate() {
    check_median_seed(&PATHS, |line| {
        line.run_until_settled();
        (line.jitter_seconds, line.max_stall) = (0.005, Duration::from_millis(60));
        vec![(line.run_for(60), 0.9, 25.0)]
    });
}

#[test]
fn burst_of_another_program_is_drained_within_half_a_second() {
    check_median_seed(&PATHS[..3], |line| {
        line.run_until_settled();
        line.queued_bytes += 0.06 * line.link_rate;
        line.run_steps(500);
        vec![(line.run_for(2), 0.9, 20.0)]
    });
}

#[test]
fn longer_route_becomes_the_new_base_delay() {
    check_all_seeds(&PATHS, |line| {
        line.run_until_settled();
        line.extra_delay_seconds = 0.03;
        let mut checks = vec![(line.run_for(5), 0.8, 50.0), (line.run_for(60), 0.95, 20.0)];
        line.extra_delay_seconds = 0.0;
        line.run_for(15);
        checks.push((line.run_for(10), 0.95, 15.0));
        checks
    });
}

#[test]
fn policer_without_a_queue_bounds_the_rate_and_the_loss() {
    check_all_seeds(&[(10.0, 20), (50.0, 20)], |line| {
        line.fifo_seconds = 0.0005;
        line.run_for(10);
        let outcomes = [(); 15].map(|()| line.run_for(2));
        assert!(
            outcomes.iter().all(|outcome| outcome.loss_ratio < 0.03),
            "{outcomes:.3?}"
        );
        outcomes.map(|outcome| (outcome, 0.9, ANY_DELAY)).into()
    });
}

#[test]
fn policer_with_a_large_bucket_seldom_drops_packets() {
    for burst_seconds in [0.1, 1.0] {
        let mut line = Simulation::new(10.0, 20, 0);
        (line.fifo_seconds, line.burst_bytes) = (0.0005, burst_seconds * line.link_rate);
        line.queued_bytes = -line.burst_bytes;
        line.run_for(20);
        let outcomes = [(); 600].map(|()| line.run_steps(100));
        let lossy_count = (outcomes.iter())
            .filter(|outcome| outcome.loss_ratio > 0.0)
            .count();
        let share = outcomes
            .iter()
            .map(|outcome| outcome.min_share)
            .sum::<f64>()
            / 600.0;
        assert!(
            lossy_count < 40 && share > 0.95,
            "{lossy_count} lossy intervals, share {share}"
        );
        line.link_rate *= 2.0;
        line.run_for(40);
        assert!(line.run_for(5).min_share > 0.9);
    }
}

#[test]
fn greedy_flow_gets_a_share_and_leaves_no_queue() {
    check_median_seed(&PATHS, |line| {
        line.run_until_settled();
        line.greedy_window_bytes = Some(line.link_rate * 0.1);
        let shared_outcome = line.run_for(60);
        assert!(shared_outcome.min_share < 0.75, "{shared_outcome:?}");
        assert!(line.get_capacity().unwrap() > 0.35 * line.link_rate);
        line.greedy_window_bytes = None;
        line.run_for(8);
        vec![
            (shared_outcome, 0.35, ANY_DELAY),
            (line.run_for(20), 0.95, 15.0),
        ]
    });
}

#[test]
fn greedy_flow_that_started_first_does_not_starve_the_sender() {
    check_median_seed(&PATHS, |line| {
        line.greedy_window_bytes = Some(line.link_rate * (0.05 + line.rtt.as_secs_f64()));
        line.run_for(10);
        vec![(line.run_for(60), 0.35, ANY_DELAY)]
    });
}

#[test]
fn greedy_flow_that_started_first_in_a_short_fifo_does_not_starve_the_sender() {
    check_median_seed(&PATHS[..3], |line| {
        (line.fifo_seconds, line.greedy_window_bytes) = (0.045, Some(line.link_rate * 0.04));
        line.run_for(10);
        vec![(line.run_for(60), 0.35, ANY_DELAY)]
    });
}

#[test]
fn changing_delay_of_acks_does_not_make_the_sender_overflow_its_uplink() {
    check_median_seed(&[(3.0, 20)], |line| {
        line.fifo_seconds = 0.3;
        let run_second = |extra_delay_seconds| {
            line.extra_delay_seconds = extra_delay_seconds;
            (line.run_for(1), 0.4, 80.0)
        };
        [0.03, 0.06, 0.09]
            .repeat(20)
            .into_iter()
            .map(run_second)
            .collect()
    });
}

fn run_senders(line: &mut Simulation, sender_count: u32, min_share: f64) -> Vec<Check> {
    line.run_until_settled();
    (1..sender_count).for_each(|_| line.add_sender());
    line.run_for(15);
    vec![(line.run_for(60), min_share, 30.0)]
}

#[test]
fn senders_share_a_link_with_a_short_queue() {
    check_all_seeds(&PATHS[..3], |line| run_senders(line, 2, 0.35));
    check_all_seeds(&[(50.0, 20)], |line| run_senders(line, 10, 0.07));
}

#[test]
#[should_panic(expected = "misses min_share")] // The median is 0.38 at 100 ms, and 0.10 at 200 ms.
fn second_sender_soon_gets_an_equal_share() {
    check_all_seeds(&PATHS[..3], |line| run_senders(line, 2, 0.41));
    check_all_seeds(&PATHS[3..], |line| run_senders(line, 2, 0.35));
}

#[test]
fn short_constant_delay_does_not_stop_growth() {
    check_median_seed(&PATHS[..5], |line| {
        line.run_until_settled();
        line.extra_delay_seconds = 0.005;
        line.run_for(3);
        line.link_rate *= 2.0;
        line.run_for(4);
        vec![(line.run_for(10), 0.9, 15.0)]
    });
}

#[test]
fn ordered_jitter_does_not_end_a_cold_start_early() {
    check_median_seed(&[(50.0, 20)], |line| {
        (line.ordered_jitter, line.senders[0].offered_rate) = (Duration::from_millis(10), MBIT);
        line.run_for(1);
        line.senders[0].offered_rate = f64::INFINITY;
        line.run_for(1);
        vec![(line.run_for(1), 0.8, 95.0)]
    });
}

#[test]
fn estimate_returns_after_a_dip_although_traffic_comes_in_bursts() {
    check_median_seed(&PATHS[..4], |line| {
        let link_rate = line.link_rate;
        line.burst_bytes = 3000.0;
        line.run_until_settled();
        line.link_rate = 0.4 * link_rate;
        line.run_for(8);
        (line.link_rate, line.pause_rate) = (link_rate, Some(0.1 * link_rate));
        line.run_for(5);
        vec![(line.run_for(5), 0.46, 20.0)]
    });
}

#[test]
fn rate_returns_after_a_rise_of_the_delay_that_mimics_a_slow_line() {
    for (delay_seconds, rise_ms) in [(0.2, 100), (0.2, 200), (0.5, 250)] {
        check_median_seed(&[(4.0, 30), (20.0, 30)], |line| {
            line.run_until_settled();
            for index in 1..=rise_ms {
                line.extra_delay_seconds = delay_seconds * f64::from(index) / f64::from(rise_ms);
                line.run_steps(1);
            }
            line.run_for(2);
            vec![(line.run_for(3), 0.6, 50.0)]
        });
    }
}
