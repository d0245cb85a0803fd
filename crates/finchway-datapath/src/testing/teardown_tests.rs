//! Heartbeats, and when circuits end if one relay stops, or two in turn.

use std::{ops::Range, time::Duration};

use super::{
    case::Case,
    choices::Choices,
    extension_tests::create_case_without_extensions_at,
    network::{CLIENT, ENDPOINT, EXIT},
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

const NODES: [usize; 5] = [CLIENT, GUARD, MIDDLE, EXIT, ENDPOINT];

fn run_for_millis(case: &mut Case, duration_ms: u64) {
    for _ in 0..duration_ms / 5 {
        case.run_round(usize::MAX, Duration::from_millis(5));
    }
}

/// Adds a circuit through all nodes, and waits until every hop knows that it is idle.
fn add_idle_circuit(mut case: Case) -> Case {
    case.client.build_circuit(&mut case.network, ENDPOINT);
    run_for_millis(&mut case, 10_000);
    assert!(case.client.has_built_all_circuits());
    case
}

/// Returns the heartbeats that each of [`NODES`] sends in 10 s, for each of its links.
fn count_heartbeats(case: &mut Case) -> [u64; 5] {
    let get_total = |case: &Case, node: usize| {
        let statistics = case.network.nodes[node].shared.sum_statistics();
        statistics.heartbeat_count / statistics.link_count
    };
    let initial_counts = NODES.map(|node| get_total(case, node));
    run_for_millis(case, 10_000);
    std::array::from_fn(|index| get_total(case, NODES[index]) - initial_counts[index])
}

#[test]
fn heartbeats_are_frequent_only_while_a_circuit_has_a_stream() {
    let counts = count_heartbeats(&mut open_idle_stream(ENDPOINT, 1, (200, 200)));
    assert!(counts.iter().all(|count| *count >= 22), "{counts:?}");

    let mut case = add_idle_circuit(Case::new(&mut Choices(&[])));
    let counts = count_heartbeats(&mut case);
    assert!(counts.iter().all(|count| *count <= 7), "{counts:?}");

    (case.client).open_stream(&mut case.network, ENDPOINT, (0, 100));
    case.network.server_write_limit = 0;
    let counts = count_heartbeats(&mut case);
    assert!(counts.iter().all(|count| *count >= 22), "{counts:?}");
}

#[test]
fn links_of_a_node_without_the_extension_keep_frequent_heartbeats() {
    let mut case = add_idle_circuit(create_case_without_extensions_at(MIDDLE));
    let [client, _, later_counts @ ..] = count_heartbeats(&mut case);
    assert!(client <= 7, "{client}");
    assert!(later_counts.iter().all(|count| *count >= 22));
    assert_eq!(NODES.map(|node| count_teardowns(&case, node)), [0; 5]);
}

#[test]
fn idle_circuit_survives_a_pause_of_two_seconds_and_ends_within_five_of_a_longer_one() {
    for (node, offset_ms) in [GUARD, MIDDLE, EXIT]
        .repeat(3)
        .into_iter()
        .zip((0..).step_by(250))
    {
        let mut case = add_idle_circuit(Case::new(&mut Choices(&[])));
        for (pause_ms, expected_count) in [(2000, 0), (4700, 1)] {
            run_for_millis(&mut case, offset_ms);
            case.network.nodes[node].is_paused = true;
            run_for_millis(&mut case, pause_ms);
            if expected_count == 0 {
                case.network.nodes[node].is_paused = false;
                run_for_millis(&mut case, 3000);
            }
            let counts = [CLIENT, ENDPOINT].map(|end| count_teardowns(&case, end));
            assert_eq!(
                counts, [expected_count; 2],
                "node {node}, offset_ms {offset_ms}"
            );
        }
    }
}
