//! The uplink estimator in closed loop with a simulated link, in virtual time.

mod simulation;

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
    for (jitter_seconds, min_share, max_p99_delay_ms) in [(0.01, 0.95, 25.0), (0.03, 0.9, 70.0)] {
        for mut simulation in create_settled_simulations() {
            simulation.jitter_seconds = jitter_seconds;
            simulation.run_for(15);
            assert_outcome(simulation.run_for(30), min_share, max_p99_delay_ms);
        }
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
fn two_senders_share_a_link_with_a_short_queue() {
    // Shares converge only where the two thresholds differ by a good part of the queue's overshoot.
    let min_shares = [0.4, 0.4, 0.4, 0.25, 0.1, 0.1];
    for (mut simulation, min_share) in create_settled_simulations().zip(min_shares) {
        simulation.add_sender();
        simulation.run_for(15);
        assert_outcome(simulation.run_for(60), min_share, 30.0);
    }
}

#[test]
fn light_load_measures_no_capacity_and_does_not_grow_the_rate() {
    let mut simulation = Simulation::new(50.0, 20);
    simulation.senders[0].offered_rate = MBIT;
    simulation.run_for(30);
    let estimator = &simulation.senders[0].estimator;
    assert_eq!(
        (estimator.get_capacity(), estimator.get_rate()),
        (None, 1_250_000)
    );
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
