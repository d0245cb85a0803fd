//! The first flight of an answer, on links that have been idle.

use std::time::Duration;

use finchway_protocol::credit::CIRCUIT_WINDOW;
use finchway_scheduler::TestedRate;

use super::{
    case::Case,
    network::EXIT,
    stream_tests::{MIDDLE, get_server, open_idle_stream, run_in_steps},
};

const FIRST_FLIGHT_BYTES: usize = 14_000;

fn sum_available_credit(case: &Case, node: usize) -> usize {
    let channels = case.network.nodes[node].workers[0].engine.list_credit();
    channels.map(|(_, available, _)| available).sum()
}

/// Returns a case whose exit has just written a first flight, which has not arrived at the middle.
fn write_first_flight() -> Case {
    let mut case = open_idle_stream(EXIT, 1, (1000, 100_000));
    let tested_rate = TestedRate {
        rate: 12_500_000,
        is_saturated: true,
    };
    (case.network.nodes[EXIT].shared.get_uplink()).assume_rate(tested_rate, case.network.now);
    run_in_steps(&mut case, Duration::from_millis(100));
    let initial_credit = sum_available_credit(&case, EXIT);
    get_server(&mut case).write_limit += FIRST_FLIGHT_BYTES;
    while sum_available_credit(&case, EXIT) == initial_credit {
        case.run_round(usize::MAX, Duration::from_millis(1));
    }
    assert!(sum_available_credit(&case, EXIT) <= initial_credit - FIRST_FLIGHT_BYTES);
    case
}

#[test]
fn relay_forwards_the_first_cell_of_a_burst_after_three_segments() {
    let mut case = write_first_flight();
    let initial_credit = sum_available_credit(&case, MIDDLE);
    for wire in &case.network.link_wires {
        (0..2).for_each(|side| _ = wire.deliver_bytes(side, 3 * 1448));
    }
    case.network.run_worker(MIDDLE, 0);
    assert!(sum_available_credit(&case, MIDDLE) < initial_credit);
}

#[test]
fn credit_for_a_first_flight_returns_without_a_delay() {
    let mut case = write_first_flight();
    run_in_steps(&mut case, Duration::from_millis(20));
    let credit = sum_available_credit(&case, EXIT);
    assert!(credit > CIRCUIT_WINDOW as usize * 3 / 4, "{credit}");
}
