//! When circuits end if two relays stop in turn.

use std::{ops::Range, time::Duration};

use super::{
    case::Case,
    network::{ENDPOINT, EXIT},
    stream_tests::{
        GUARD, MIDDLE, SECOND, get_application, get_server, open_idle_stream, run_in_steps,
    },
};

/// Runs for `duration_ms` from an exchange, whose cells renew all heartbeats. Each of `pauses` is a
/// node and its period in milliseconds.
fn run_with_pauses(pauses: &[(usize, Range<u64>)], duration_ms: u64) -> Case {
    let mut case = open_idle_stream(ENDPOINT, 1, (1000, 1000));
    get_application(&mut case).write_limit = 200;
    get_server(&mut case).write_limit = 200;
    run_in_steps(&mut case, SECOND / 10);
    for time_ms in (0..duration_ms).step_by(10) {
        for (node, period) in pauses {
            case.network.nodes[*node].is_paused = period.contains(&time_ms);
        }
        run_in_steps(&mut case, Duration::from_millis(10));
    }
    case
}

fn count_teardowns(case: &Case, node: usize) -> u64 {
    case.network.nodes[node]
        .shared
        .sum_statistics()
        .teardown_counts
        .iter()
        .sum()
}

#[test]
fn timeouts_of_two_relays_that_fail_in_turn_end_within_five_seconds() {
    for second_fault_ms in (1500..3000).step_by(100) {
        // Like a relay's queue, the endpoint's own pause delays its last input.
        let pauses = [
            (GUARD, 0..5000),
            (MIDDLE, second_fault_ms..5000),
            (ENDPOINT, 0..2400),
        ];
        let case = run_with_pauses(&pauses, 4800);
        assert!(
            count_teardowns(&case, ENDPOINT) > 0,
            "second_fault_ms {second_fault_ms}"
        );
    }
}

#[test]
fn withdrawn_timeout_warning_does_not_shorten_the_next_tolerated_pause() {
    for start_ms in (2100..4000).step_by(100) {
        let case = run_with_pauses(
            &[(GUARD, 0..2000), (MIDDLE, start_ms..start_ms + 2000)],
            7000,
        );
        assert_eq!(count_teardowns(&case, EXIT), 0, "start_ms {start_ms}");
    }
}

#[test]
fn one_way_cut_and_two_pauses_in_turn_end_within_five_seconds() {
    for interval_ms in (500..=1700).step_by(100) {
        let mut case = open_idle_stream(ENDPOINT, 1, (200, 200));
        let interval = Duration::from_millis(interval_ms);
        case.network.nodes[GUARD].is_input_cut = true;
        run_in_steps(&mut case, interval);
        case.network.nodes[MIDDLE].is_paused = true;
        run_in_steps(&mut case, interval);
        case.network.nodes[EXIT].is_paused = true;
        run_in_steps(&mut case, 5 * SECOND - 2 * interval);
        assert!(
            count_teardowns(&case, ENDPOINT) > 0,
            "interval_ms {interval_ms}"
        );
    }
}
