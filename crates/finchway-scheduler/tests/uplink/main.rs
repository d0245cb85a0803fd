//! The uplink estimator in closed loop with a simulated link, in virtual time.

mod simulation;

use std::time::{Duration, Instant};

use finchway_scheduler::{DelaySample, UplinkCounters, UplinkEstimator};
use simulation::{MBIT, Outcome, Simulation};

/// Link rates in Mbit/s with RTTs in milliseconds.
const PATHS: [(f64, u64); 6] = [
    (5.0, 20),
    (50.0, 1),
    (50.0, 20),
    (50.0, 100),
    (200.0, 200),
    (1000.0, 20),
];

#[track_caller]
fn assert_outcome(outcome: Outcome, min_share: f64, max_p99_delay_ms: f64) {
    let has_shares = outcome.shares.iter().all(|share| *share >= min_share);
    println!("{outcome:.2?}");
    assert!(
        has_shares && outcome.p99_delay_ms <= max_p99_delay_ms,
        "{outcome:.2?} misses min_share {min_share} or max_p99_delay_ms {max_p99_delay_ms}"
    );
}

fn create_settled_simulations() -> impl Iterator<Item = Simulation> {
    PATHS.into_iter().map(|(link_mbit, rtt_ms)| {
        let mut simulation = Simulation::new(link_mbit, rtt_ms);
        simulation.run_for(12);
        simulation
    })
}

#[test]
fn steady_link_is_full_with_a_short_queue() {
    for mut simulation in create_settled_simulations() {
        assert_outcome(simulation.run_for(60), 0.95, 15.0);
        let capacity = simulation.senders[0].estimator.get_capacity().unwrap() as f64;
        assert!((capacity / simulation.link_rate - 1.0).abs() < 0.05);
    }
}

#[test]
fn cold_start_fills_a_fast_link_within_a_second() {
    let mut simulation = Simulation::new(10_000.0, 1);
    simulation.run_for(1);
    assert_outcome(simulation.run_for(2), 0.9, 15.0);
}

#[test]
fn rate_follows_a_link_that_slows_and_recovers() {
    for divisor in [2.0, 5.0] {
        for mut simulation in create_settled_simulations() {
            simulation.link_rate /= divisor;
            simulation.run_for(2);
            assert_outcome(simulation.run_for(10), 0.9, 50.0);
            simulation.link_rate *= divisor;
            simulation.run_for(4);
            assert_outcome(simulation.run_for(10), 0.9, 50.0);
        }
    }
}

#[test]
fn jitter_costs_little_throughput() {
    for (jitter_seconds, min_share, max_p99_delay_ms) in [(0.01, 0.95, 20.0), (0.03, 0.9, 70.0)] {
        for mut simulation in create_settled_simulations() {
            simulation.jitter_seconds = jitter_seconds;
            simulation.run_for(15);
            assert_outcome(simulation.run_for(30), min_share, max_p99_delay_ms);
        }
    }
}

#[test]
fn cold_start_fills_a_link_with_ordered_jitter() {
    for jitter_ms in [2, 3, 5, 7, 10, 15, 20, 30] {
        for (link_mbit, rtt_ms) in PATHS {
            let mut simulation = Simulation::new(link_mbit, rtt_ms);
            simulation.ordered_jitter = Duration::from_millis(jitter_ms);
            simulation.run_for(10);
            assert_outcome(simulation.run_for(10), 0.9, 25.0);
        }
    }
}

#[test]
fn slow_link_with_mixed_rtts_and_jitter_starts_without_overflow_and_stays_full() {
    for link_mbit in [4.0, 5.0, 8.0] {
        let mut simulation = Simulation::new(link_mbit, 10);
        simulation.rtt_spread = Duration::from_millis(290);
        simulation.jitter_seconds = 0.01;
        simulation.max_stall = Duration::from_millis(20);
        assert_outcome(simulation.run_for(5), 0.8, 95.0);
        assert_outcome(simulation.run_for(60), 0.93, 20.0);
    }
}

/// An idle 80 Mbit/s relay with hundreds of links starts to write one small cell to each.
fn create_opening_burst(rtt_ms: u64) -> Simulation {
    let mut simulation = Simulation::new(80.0, rtt_ms);
    simulation.rtt_spread = Duration::from_millis(290);
    simulation.write_bytes = 600;
    simulation.senders[0].has_bulk = false;
    simulation
}

#[test]
fn cold_start_grows_despite_a_constant_foreign_delay() {
    for extra_delay_seconds in [0.0, 0.01, 0.03] {
        let mut simulation = create_opening_burst(10);
        simulation.extra_delay_seconds = extra_delay_seconds;
        assert_outcome(simulation.run_for(2), 0.25, 50.0);
    }
}

#[test]
fn cold_start_grows_despite_a_varying_foreign_delay() {
    let mut shares: Vec<_> = (10..21)
        .map(|rtt_ms| {
            let mut simulation = create_opening_burst(rtt_ms);
            simulation.max_varying_delay = Duration::from_millis(50);
            simulation.run_for(2).shares[0]
        })
        .collect();
    shares.sort_by(f64::total_cmp);
    assert!(shares[shares.len() / 2] > 0.25, "{shares:.2?}");
}

#[test]
fn scattered_delays_neither_lower_a_cold_estimate_nor_stop_its_growth() {
    for rtt_ms in 10..15 {
        for (scatter_seconds, min_share) in [(0.1, 0.1), (0.3, 0.1), (1.0, 0.05)] {
            let mut simulation = create_opening_burst(rtt_ms);
            simulation.scatter_seconds = scatter_seconds;
            simulation.senders[0].offered_rate = 0.5 * MBIT;
            assert_outcome(simulation.run_for(3), 0.006, 0.0);
            simulation.senders[0].offered_rate = f64::INFINITY;
            assert_outcome(simulation.run_for(2), min_share, 50.0);
        }
    }
}

#[test]
fn urgent_traffic_does_not_keep_a_slow_link_queued() {
    for link_mbit in [1.0, 2.0, 3.0, 4.0, 10.0] {
        let mut simulation = Simulation::new(link_mbit, 20);
        simulation.fifo_seconds = 0.5;
        simulation.write_bytes = 600;
        simulation.senders[0].has_bulk = false;
        simulation.run_for(2);
        assert_outcome(simulation.run_for(10), 0.9, 50.0);
    }
}

#[test]
fn shaper_with_a_large_burst_keeps_a_short_queue() {
    for burst_bytes in [6000.0, 16_000.0] {
        for link_mbit in [4.0, 10.0, 50.0] {
            let mut simulation = Simulation::new(link_mbit, 20);
            simulation.burst_bytes = burst_bytes;
            simulation.run_for(12);
            assert_outcome(simulation.run_for(30), 0.95, 25.0);
        }
    }
}

#[test]
fn token_bucket_is_learned_and_the_rate_still_follows_the_link() {
    for burst_seconds in [0.025, 0.1] {
        for link_mbit in [5.0, 10.0, 50.0] {
            let mut simulation = Simulation::new(link_mbit, 20);
            simulation.burst_bytes = burst_seconds * simulation.link_rate;
            simulation.run_for(12);
            assert_outcome(simulation.run_for(30), 0.97, 12.0);
            simulation.senders[0].offered_rate = 0.1 * MBIT;
            simulation.run_for(3);
            simulation.senders[0].offered_rate = f64::INFINITY;
            assert_outcome(simulation.run_for(4), 0.97, 20.0);
            for ratio in [1.1, 2.0, 0.9, 0.5] {
                simulation.link_rate *= ratio;
                simulation.run_for(4);
                assert_outcome(simulation.run_for(10), 0.95, 50.0);
            }
        }
    }
}

#[test]
fn varying_foreign_delay_leaves_most_of_the_rate() {
    for mut simulation in create_settled_simulations() {
        simulation.max_varying_delay = Duration::from_millis(20);
        assert_outcome(simulation.run_for(30), 0.65, 25.0);
    }
}

#[test]
fn stalls_of_a_busy_host_do_not_lower_the_rate() {
    for mut simulation in create_settled_simulations() {
        simulation.jitter_seconds = 0.005;
        simulation.max_stall = Duration::from_millis(60);
        assert_outcome(simulation.run_for(60), 0.9, 25.0);
    }
}

#[test]
fn longer_route_becomes_the_new_base_delay() {
    for mut simulation in create_settled_simulations() {
        simulation.extra_delay_seconds = 0.03;
        assert_outcome(simulation.run_for(5), 0.8, 50.0);
        assert_outcome(simulation.run_for(60), 0.95, 20.0);
        simulation.extra_delay_seconds = 0.0;
        simulation.run_for(15);
        assert_outcome(simulation.run_for(30), 0.95, 15.0);
    }
}

#[test]
fn policer_without_a_queue_bounds_the_rate() {
    let mut simulation = Simulation::new(50.0, 20);
    simulation.fifo_seconds = 0.001;
    simulation.run_for(10);
    for _ in 0..30 {
        assert_outcome(simulation.run_for(2), 0.9, 2.0);
        assert!(simulation.senders[0].estimator.get_rate() as f64 <= 1.15 * simulation.link_rate);
    }
}

#[test]
fn greedy_flow_neither_starves_the_sender_nor_leaves_a_queue() {
    for mut simulation in create_settled_simulations() {
        simulation.greedy_window_bytes = Some(simulation.link_rate * 0.1);
        assert_outcome(simulation.run_for(60), 0.35, 101.0);
        let capacity = simulation.senders[0].estimator.get_capacity().unwrap();
        assert!(capacity as f64 > 0.35 * simulation.link_rate);
        simulation.greedy_window_bytes = None;
        simulation.run_for(8);
        assert_outcome(simulation.run_for(20), 0.95, 15.0);
    }
}

#[test]
fn greedy_flow_that_started_first_does_not_starve_the_sender() {
    for (link_mbit, rtt_ms) in PATHS {
        let mut simulation = Simulation::new(link_mbit, rtt_ms);
        simulation.greedy_window_bytes =
            Some(simulation.link_rate * (0.05 + rtt_ms as f64 / 1000.0));
        simulation.run_for(10);
        assert_outcome(simulation.run_for(60), 0.35, 101.0);
    }
}

#[test]
fn queue_in_the_downlink_does_not_make_the_sender_overflow_its_uplink() {
    let mut simulation = Simulation::new(3.0, 20);
    simulation.fifo_seconds = 0.3;
    simulation.senders[0].is_downlink_delayed = true;
    let max_delay_ms = (0..60)
        .map(|index| {
            simulation.extra_delay_seconds = [0.03, 0.06, 0.09][index % 3];
            simulation.run_for(1).p99_delay_ms
        })
        .fold(0.0, f64::max);
    assert!(max_delay_ms < 80.0, "max_delay_ms is {max_delay_ms}");
}

#[test]
fn two_senders_share_a_link_with_a_short_queue() {
    let min_shares = [0.4, 0.4, 0.4, 0.35, 0.35, 0.35];
    for (mut simulation, min_share) in create_settled_simulations().zip(min_shares) {
        simulation.add_sender();
        simulation.run_for(15);
        assert_outcome(simulation.run_for(60), min_share, 30.0);
    }
}

#[test]
fn second_sender_gets_its_share_within_ten_seconds() {
    for rtt_ms in 15..25 {
        let mut simulation = Simulation::new(50.0, rtt_ms);
        simulation.run_for(1);
        simulation.add_sender();
        simulation.run_for(10);
        assert_outcome(simulation.run_for(30), 0.41, 30.0);
    }
}

#[test]
fn many_senders_share_a_link_with_a_short_queue() {
    for sender_count in [4, 10] {
        let mut simulation = Simulation::new(50.0, 20);
        (1..sender_count).for_each(|_| simulation.add_sender());
        simulation.run_for(15);
        assert_outcome(simulation.run_for(60), 0.7 / f64::from(sender_count), 30.0);
    }
}

#[test]
fn constant_delay_below_the_threshold_does_not_stop_growth() {
    for mut simulation in create_settled_simulations() {
        simulation.extra_delay_seconds = 0.005;
        simulation.run_for(3);
        simulation.link_rate *= 2.0;
        simulation.run_for(4);
        assert_outcome(simulation.run_for(10), 0.9, 15.0);
    }
}

#[test]
fn light_load_measures_no_capacity_and_does_not_grow_the_rate() {
    let mut simulation = Simulation::new(50.0, 20);
    simulation.senders[0].offered_rate = MBIT;
    simulation.run_for(30);
    let estimator = &simulation.senders[0].estimator;
    assert_eq!(
        (estimator.get_capacity(), estimator.get_link_rate()),
        (None, 500_000)
    );
}

#[test]
fn unconfirmed_rate_decays_under_light_load() {
    let mut simulation = Simulation::new(1000.0, 20);
    simulation.senders[0].offered_rate = 100.0 * MBIT;
    assert_outcome(simulation.run_for(20), 0.095, 0.0);
    simulation.senders[0].offered_rate = MBIT;
    simulation.run_for(60);
    assert!(simulation.senders[0].estimator.get_link_rate() as f64 <= 5.0 * MBIT);
}

#[test]
fn delay_spike_under_light_load_at_most_halves_the_rate() {
    let mut simulation = Simulation::new(100.0, 20);
    simulation.run_for(12);
    simulation.senders[0].offered_rate = 2.0 * MBIT;
    for extra_delay_seconds in [0.0, 0.1, 0.0] {
        simulation.extra_delay_seconds = extra_delay_seconds;
        simulation.run_for(1);
    }
    assert!(simulation.senders[0].estimator.get_link_rate() as f64 > 45.0 * MBIT);
}

#[test]
fn rate_that_a_passing_delay_has_lowered_returns_under_light_load() {
    let mut simulation = Simulation::new(100.0, 20);
    simulation.senders[0].offered_rate = 0.8 * MBIT;
    for (extra_delay_seconds, seconds) in [(0.0, 1), (0.3, 1), (0.0, 6)] {
        simulation.extra_delay_seconds = extra_delay_seconds;
        simulation.run_for(seconds);
    }
    assert_eq!(simulation.senders[0].estimator.get_link_rate(), 500_000);
}

#[test]
fn bytes_that_the_host_holds_back_count_as_a_queue() {
    for (held_bytes, is_queued) in [(0, false), (10_000, true)] {
        let start = Instant::now();
        let mut estimator = UplinkEstimator::new(start);
        let (min_rtt, counters) = (
            Duration::from_millis(20),
            UplinkCounters {
                held_bytes,
                ..UplinkCounters::default()
            },
        );
        for index in 0..10 {
            let sent_at = start + Duration::from_millis(3 * index);
            let sample = DelaySample {
                sent_at,
                counters,
                queue_delay: Duration::ZERO,
                min_rtt,
            };
            estimator.handle_delay_sample(sample, sent_at + min_rtt);
        }
        assert_eq!(estimator.is_queued(), is_queued);
    }
}

#[test]
fn capacity_expires_after_an_hour_without_load() {
    let mut simulation = Simulation::new(5.0, 20);
    simulation.run_for(12);
    let estimator = &mut simulation.senders[0].estimator;
    for (minutes, has_capacity) in [(59, true), (61, false)] {
        estimator.update(
            UplinkCounters::default(),
            Instant::now() + Duration::from_secs(60 * minutes),
        );
        assert_eq!(estimator.get_capacity().is_some(), has_capacity);
    }
}

#[test]
fn capacity_rises_without_a_queue() {
    let mut simulation = Simulation::new(10.0, 20);
    simulation.run_for(12);
    simulation.link_rate = 1000.0 * MBIT;
    simulation.senders[0].offered_rate = 100.0 * MBIT;
    simulation.run_for(10);
    assert!(simulation.senders[0].estimator.get_capacity().unwrap() as f64 > 80.0 * MBIT);
}
