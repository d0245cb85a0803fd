//! The uplink controller in closed loop with a simulated link, in virtual time.

mod simulation;

use std::time::Duration;

use simulation::{MBIT, Outcome, Simulation};

const SEEDS: std::ops::Range<u64> = 0..10;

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
    assert!(
        has_shares && outcome.p99_delay_ms <= max_p99_delay_ms,
        "{outcome:.2?} misses min_share {min_share} or max_p99_delay_ms {max_p99_delay_ms}"
    );
}

fn create_settled_simulations(seed: u64) -> impl Iterator<Item = Simulation> {
    PATHS.into_iter().map(move |(link_mbit, rtt_ms)| {
        let mut simulation = Simulation::new(link_mbit, rtt_ms, seed);
        simulation.run_until_settled();
        simulation
    })
}

#[test]
fn steady_link_is_full_with_a_short_queue() {
    for seed in SEEDS {
        for mut simulation in create_settled_simulations(seed) {
            assert_outcome(simulation.run_for(60), 0.95, 15.0);
            let capacity = simulation.senders[0]
                .controller
                .get_capacity(simulation.now)
                .unwrap() as f64;
            assert!((capacity / simulation.link_rate - 1.0).abs() < 0.05);
        }
    }
}

#[test]
fn cold_start_fills_a_fast_link_within_a_second() {
    for seed in SEEDS {
        let mut simulation = Simulation::new(10_000.0, 1, seed);
        simulation.run_for(1);
        assert_outcome(simulation.run_for(2), 0.9, 15.0);
    }
}

#[test]
fn rate_follows_a_link_that_slows_and_recovers() {
    for seed in SEEDS {
        for divisor in [2.0, 5.0] {
            for mut simulation in create_settled_simulations(seed) {
                simulation.link_rate /= divisor;
                simulation.run_for(2);
                assert_outcome(simulation.run_for(10), 0.9, 50.0);
                simulation.link_rate *= divisor;
                simulation.run_for(4);
                assert_outcome(simulation.run_for(10), 0.9, 50.0);
            }
        }
    }
}

#[test]
fn jitter_costs_little_throughput() {
    for seed in SEEDS {
        for (jitter_seconds, min_share, max_p99_delay_ms) in [(0.01, 0.95, 20.0), (0.03, 0.9, 70.0)]
        {
            for mut simulation in create_settled_simulations(seed) {
                simulation.jitter_seconds = jitter_seconds;
                simulation.run_for(15);
                assert_outcome(simulation.run_for(30), min_share, max_p99_delay_ms);
            }
        }
    }
}

#[test]
fn urgent_traffic_does_not_keep_a_slow_link_queued() {
    for seed in SEEDS {
        for link_mbit in [1.0, 2.0, 3.0, 4.0, 10.0] {
            let mut simulation = Simulation::new(link_mbit, 20, seed);
            simulation.fifo_seconds = 0.5;
            simulation.write_bytes = 600.0;
            simulation.run_for(2);
            assert_outcome(simulation.run_for(10), 0.9, 50.0);
        }
    }
}

#[test]
fn shaper_with_a_large_burst_keeps_a_short_queue() {
    for seed in SEEDS {
        for burst_bytes in [6000.0, 16_000.0] {
            for link_mbit in [4.0, 10.0, 50.0] {
                let mut simulation = Simulation::new(link_mbit, 20, seed);
                simulation.burst_bytes = burst_bytes;
                simulation.run_until_settled();
                assert_outcome(simulation.run_for(30), 0.95, 25.0);
            }
        }
    }
}

#[test]
fn longer_route_becomes_the_new_base_delay() {
    for seed in SEEDS {
        for mut simulation in create_settled_simulations(seed) {
            simulation.extra_delay_seconds = 0.03;
            assert_outcome(simulation.run_for(5), 0.8, 50.0);
            assert_outcome(simulation.run_for(60), 0.95, 20.0);
            simulation.extra_delay_seconds = 0.0;
            simulation.run_for(15);
            assert_outcome(simulation.run_for(30), 0.95, 15.0);
        }
    }
}

#[test]
fn many_senders_share_a_link_with_a_short_queue() {
    for seed in SEEDS {
        for sender_count in [4, 10] {
            let mut simulation = Simulation::new(50.0, 20, seed);
            (1..sender_count).for_each(|_| simulation.add_sender());
            simulation.run_for(15);
            assert_outcome(simulation.run_for(60), 0.7 / f64::from(sender_count), 30.0);
        }
    }
}

#[test]
fn delay_spike_under_light_load_at_most_halves_the_rate() {
    for seed in SEEDS {
        let mut simulation = Simulation::new(100.0, 20, seed);
        simulation.run_until_settled();
        simulation.senders[0].offered_rate = 2.0 * MBIT;
        for extra_delay_seconds in [0.0, 0.1, 0.0] {
            simulation.extra_delay_seconds = extra_delay_seconds;
            simulation.run_for(1);
        }
        assert!(simulation.senders[0].controller.get_rate() as f64 > 45.0 * MBIT);
    }
}

#[test]
fn capacity_expires_after_an_hour_without_load() {
    for seed in SEEDS {
        let mut simulation = Simulation::new(5.0, 20, seed);
        simulation.run_until_settled();
        let controller = &simulation.senders[0].controller;
        for (minutes, has_capacity) in [(59, true), (61, false)] {
            let now = simulation.now + Duration::from_mins(minutes);
            assert_eq!(controller.get_capacity(now).is_some(), has_capacity);
        }
    }
}

#[test]
fn capacity_rises_without_a_queue() {
    for seed in SEEDS {
        let mut simulation = Simulation::new(10.0, 20, seed);
        simulation.run_until_settled();
        simulation.link_rate = 1000.0 * MBIT;
        simulation.senders[0].offered_rate = 100.0 * MBIT;
        simulation.run_for(10);
        assert!(
            simulation.senders[0]
                .controller
                .get_capacity(simulation.now)
                .unwrap() as f64
                > 80.0 * MBIT
        );
    }
}
