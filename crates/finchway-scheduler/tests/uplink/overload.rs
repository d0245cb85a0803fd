//! A line that is full although its capacity is unknown, or far below the estimate.

use finchway_scheduler::TestedRate;

use crate::simulation::{MBIT, Simulation};

fn create_settled_lines(link_mbit: f64) -> impl Iterator<Item = Simulation> {
    (0..5).map(move |seed| {
        let mut line = Simulation::new(link_mbit, 20, seed);
        line.run_until_settled();
        line
    })
}

/// Samples and reports blocked writes as egress does. Returns the milliseconds with a saturated rate.
fn run_with_demand(
    line: &mut Simulation,
    seconds: u32,
    get_demand: impl Fn(&Simulation) -> f64,
) -> u32 {
    let mut saturated_ms = 0;
    for _ in 0..1000 * seconds {
        let demand = get_demand(line);
        let sender = &mut line.senders[0];
        sender.offered_rate = demand;
        if demand > sender.pacing_rate {
            sender.controller.record_blocked_write(line.now);
        }
        saturated_ms += u32::from(sender.controller.get_saturated_rate().is_some());
        let sample_bytes = sender.controller.get_rate() as f64 / 1000.0;
        line.write_bytes = sample_bytes.min(0.02 * line.link_rate).max(2200.0);
        line.run_steps(1);
    }
    saturated_ms
}

#[test]
fn saturated_rate_follows_a_slower_line_at_once_and_expires_with_the_load() {
    for mut line in create_settled_lines(20.0) {
        line.link_rate = 5.0 * MBIT;
        run_with_demand(&mut line, 5, |_| 6.0 * MBIT);
        let rate = line.senders[0].controller.get_saturated_rate().unwrap() as f64;
        assert!((3.5..5.5).contains(&(rate / MBIT)), "{rate}");
        assert!(line.get_capacity().unwrap() > 10.0 * MBIT);

        run_with_demand(&mut line, 13, |_| MBIT);
        assert_eq!(line.senders[0].controller.get_saturated_rate(), None);
    }
}

#[test]
fn only_a_queue_that_no_link_bypasses_limits_urgent_writes() {
    for has_single_queued_link in [false, true] {
        for mut line in create_settled_lines(20.0) {
            line.has_single_queued_link = has_single_queued_link;
            line.extra_delay_seconds = 0.1;
            line.run_for(1);
            let rate = line.senders[0].controller.get_urgent_rate(line.now);
            assert_eq!(rate.is_some(), !has_single_queued_link);
        }
    }
}

#[test]
fn first_queue_shows_a_slower_line_until_traffic_refutes_it() {
    for mut line in create_settled_lines(20.0) {
        run_with_demand(&mut line, 10, |_| MBIT);
        line.link_rate = 5.0 * MBIT;
        run_with_demand(&mut line, 1, |_| 5.5 * MBIT);
        let controller = &line.senders[0].controller;
        let suspected = controller.get_suspected_rate().unwrap();
        let rate = suspected.rate as f64 / MBIT;
        assert!(
            (4.0..6.0).contains(&rate) && !suspected.is_lasting,
            "{suspected:?}"
        );

        line.link_rate = 20.0 * MBIT;
        run_with_demand(&mut line, 4, |_| 10.0 * MBIT);
        assert_eq!(line.senders[0].controller.get_suspected_rate(), None);
    }
}

#[test]
fn urgent_writes_obey_the_drain_of_a_queue_that_delays_every_link() {
    for mut line in create_settled_lines(20.0) {
        line.greedy_window_bytes = Some(0.1 * line.link_rate);
        let has_drain = (0..10_000).any(|_| {
            line.run_steps(1);
            let controller = &line.senders[0].controller;
            (controller.get_urgent_rate(line.now))
                .is_some_and(|rate| rate < controller.get_rate() / 2)
        });
        assert!(has_drain);
    }
}

#[test]
fn one_slow_peer_does_not_saturate_the_uplink() {
    for seed in 0..5 {
        let mut line = Simulation::new(2.0, 20, seed);
        line.has_single_queued_link = true;
        assert_eq!(run_with_demand(&mut line, 20, |_| 3.0 * MBIT), 0);
        assert_eq!(line.senders[0].controller.get_suspected_rate(), None);
    }
}

/// Returns a guard's line after 20 s of overload, and the milliseconds with a saturated rate.
fn overload_clients(
    client_count: usize,
    has_queue_at_clients: bool,
    seed: u64,
) -> (Simulation, u32) {
    let mut line = Simulation::new(2.0, 20, seed);
    (line.client_count, line.has_queue_at_clients) = (client_count, has_queue_at_clients);
    let saturated_ms = run_with_demand(&mut line, 20, |_| 3.0 * MBIT);
    (line, saturated_ms)
}

#[test]
fn few_slow_clients_do_not_limit_admission() {
    for (client_count, seed) in [(2, 0), (2, 1), (3, 2), (8, 3)] {
        let (line, saturated_ms) = overload_clients(client_count, true, seed);
        assert_eq!((saturated_ms, line.get_capacity()), (0, None));
        assert_eq!(line.senders[0].controller.get_suspected_rate(), None);
    }
}

/// Returns the rate in Mbit/s after two clients have met a queue of 2 Mbit/s on a line of a tested 100 Mbit/s.
fn measure_rate_beside_two_clients(has_queue_at_clients: bool, seed: u64) -> f64 {
    let mut line = Simulation::new(2.0, 20, seed);
    (line.client_count, line.has_queue_at_clients) = (2, has_queue_at_clients);
    let tested = TestedRate {
        rate: (100.0 * MBIT) as u64,
        is_saturated: true,
    };
    line.senders[0].controller.assume_rate(tested);
    line.fifo_seconds = 0.3;
    let fill_window = |line: &Simulation| (1000.0 * (25_000.0 - line.queued_bytes)).max(1.0);
    run_with_demand(&mut line, 20, fill_window);
    line.senders[0].controller.get_rate() as f64 / MBIT
}

#[test]
fn queue_of_two_clients_lowers_a_tested_rate_only_if_it_delays_a_third_link() {
    for seed in 0..5 {
        let rates =
            [true, false].map(|is_at_clients| measure_rate_beside_two_clients(is_at_clients, seed));
        assert!(rates[0] > 90.0 && rates[1] < 3.0, "{rates:?}");
    }
}

#[test]
fn few_clients_that_fill_the_uplink_measure_it() {
    for seed in 0..5 {
        let (line, saturated_ms) = overload_clients(2, false, seed);
        assert!(saturated_ms > 10_000, "{saturated_ms}");
        assert!(line.get_capacity().is_some());
    }
}

/// A known issue. See `journal/bugs/n-slow-clients-lower-estimate.md`.
#[test]
#[should_panic(expected = "the clients' downlinks limit admission")]
fn many_clients_whose_downlinks_fill_together_do_not_limit_admission() {
    let (line, saturated_ms) = overload_clients(24, true, 0);
    assert!(
        saturated_ms == 0 && line.get_capacity().is_none(),
        "the clients' downlinks limit admission"
    );
}

#[test]
fn foreign_delay_neither_saturates_the_uplink_nor_replaces_its_estimate() {
    for mut line in create_settled_lines(100.0) {
        for (delay_seconds, seconds) in [(0.0, 62), (0.5, 1), (0.0, 5), (0.1, 30), (0.0, 5)] {
            line.extra_delay_seconds = delay_seconds;
            let saturated_ms = run_with_demand(&mut line, seconds, |_| 2.0 * MBIT);
            // The first period lets the saturation by the initial load expire.
            assert!(seconds == 62 || saturated_ms == 0);
        }
        assert!(line.senders[0].controller.get_rate() as f64 > 90.0 * MBIT);
    }
}

#[test]
fn estimate_follows_a_line_that_falls_to_a_hundredth_under_window_limited_load() {
    for mut line in create_settled_lines(100.0) {
        run_with_demand(&mut line, 3, |_| 1000.0);
        (line.link_rate, line.fifo_seconds, line.jitter_seconds) = (MBIT, 2.0, 0.01);
        let fill_window = |line: &Simulation| (1000.0 * (25_000.0 - line.queued_bytes)).max(1.0);
        run_with_demand(&mut line, 20, fill_window);
        let rate = line.senders[0].controller.get_rate() as f64;
        assert!(
            (0.5..1.5).contains(&(rate / MBIT)),
            "the estimate is {rate}"
        );
    }
}
