//! When circuits end if relays stop in turn.

use std::{ops::Range, time::Duration};

use finchway_protocol::hop::HopRole;

use super::{
    case::Case,
    choices::Choices,
    extension_tests::create_case_without_extensions_at,
    network::{CLIENT, ENDPOINT, EXIT},
    stream_tests::{
        GUARD, MIDDLE, SECOND, get_application, get_server, open_idle_stream, open_idle_stream_in,
        run_in_steps,
    },
};

/// Runs for `duration_ms` from an exchange, whose cells renew all heartbeats. Each of `pauses` is a
/// node and its period in milliseconds.
fn run_with_pauses(pauses: &[(usize, Range<u64>)], duration_ms: u64) -> Case {
    let mut case = open_idle_stream(ENDPOINT, 1, (1000, 1000));
    get_application(&mut case).write_limit = 200;
    get_server(&mut case).write_limit = 200;
    run_in_steps(&mut case, SECOND / 10);
    apply_pauses(&mut case, pauses, duration_ms);
    case
}

fn apply_pauses(case: &mut Case, pauses: &[(usize, Range<u64>)], duration_ms: u64) {
    for time_ms in (0..duration_ms).step_by(10) {
        for (index, node) in case.network.nodes.iter_mut().enumerate() {
            node.is_paused =
                (pauses.iter()).any(|pause| pause.0 == index && pause.1.contains(&time_ms));
        }
        run_in_steps(case, Duration::from_millis(10));
    }
    // An idle end publishes its counts only once a second.
    let workers = (case.network.nodes.iter_mut()).flat_map(|node| &mut node.workers);
    workers.for_each(|worker| worker.engine.publish_counts());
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
fn client_learns_of_a_silent_guard_or_middle_and_of_no_later_hop() {
    for (node, role) in [
        (GUARD, Some(HopRole::Guard)),
        (MIDDLE, Some(HopRole::Middle)),
        (EXIT, None),
        (ENDPOINT, None),
    ] {
        let case = run_with_pauses(&[(node, 0..1500)], 3000);
        let expected = role.iter().flat_map(|role| [(*role, true), (*role, false)]);
        assert_eq!(
            case.client.circuits[0].silence_changes,
            Vec::from_iter(expected),
            "node {node}"
        );
    }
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

#[test]
fn request_that_is_under_a_second_late_at_each_hop_tears_nothing_down() {
    let mut case = open_idle_stream(EXIT, 1, (200, 200));
    get_application(&mut case).write_limit = 200;
    let pauses = [
        (MIDDLE, 0..950),
        (EXIT, 900..1850),
        (MIDDLE, 1800..2750),
        (GUARD, 2700..3600),
    ];
    apply_pauses(&mut case, &pauses, 7000);
    assert_eq!(
        [CLIENT, EXIT].map(|node| count_teardowns(&case, node)),
        [0, 0]
    );
    assert_eq!(get_server(&mut case).read_bytes, 200);
}

#[test]
fn three_relays_that_fail_in_turn_tear_down_at_the_client_within_five_seconds() {
    // Each relay fails just before it would send a notice, a warning or the teardown.
    for (middle_ms, guard_ms) in [
        (830, 1660),
        (830, 2570),
        (830, 3810),
        (1740, 3480),
        (1740, 4720),
        (2980, 3900),
        (2980, 4720),
    ] {
        let mut case = open_idle_stream(EXIT, 1, (200, 200));
        get_application(&mut case).write_limit = 200;
        get_server(&mut case).write_limit = 200;
        run_in_steps(&mut case, SECOND / 20);
        let pauses = [
            (EXIT, 0..5000),
            (MIDDLE, middle_ms..5000),
            (GUARD, guard_ms..5000),
        ];
        apply_pauses(&mut case, &pauses, 4800);
        assert!(
            count_teardowns(&case, CLIENT) > 0,
            "middle_ms {middle_ms}, guard_ms {guard_ms}"
        );
    }
}

/// Returns a case whose transfer toward `receiver` has seconds of queue at `slow_relay`.
fn start_queued_transfer(far_end: usize, receiver: usize, slow_relay: usize) -> Case {
    let mut case = open_idle_stream(far_end, 1, (5_000_000, 5_000_000));
    let uplink = case.network.nodes[slow_relay].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(12_000), case.network.now);
    match receiver {
        CLIENT => get_server(&mut case).write_limit = usize::MAX,
        _ => get_application(&mut case).write_limit = usize::MAX,
    }
    run_in_steps(&mut case, SECOND);
    case
}

#[test]
fn queued_cells_defer_no_teardown_beyond_five_seconds() {
    for (far_end, failed_node, slow_relay, receiver) in [
        (EXIT, CLIENT, MIDDLE, EXIT),
        (EXIT, EXIT, GUARD, CLIENT),
        (ENDPOINT, GUARD, EXIT, ENDPOINT),
        (ENDPOINT, ENDPOINT, GUARD, CLIENT),
    ] {
        // The relay holds back the `Destroy`, after a short pause of its own.
        for periods in [[100..200, 2800..5000], [700..1400, 2900..5000]] {
            let mut case = start_queued_transfer(far_end, receiver, slow_relay);
            let mut pauses = vec![(failed_node, 0..5000)];
            pauses.extend(periods.iter().map(|period| (slow_relay, period.clone())));
            apply_pauses(&mut case, &pauses, 4900);
            assert!(
                count_teardowns(&case, receiver) > 0,
                "failed_node {failed_node}, receiver {receiver}, periods {periods:?}"
            );
        }
    }
}

#[test]
fn withdrawn_deadline_does_not_shorten_the_next_tolerated_pause() {
    for start_ms in (2200..4000).step_by(300) {
        let mut case = start_queued_transfer(EXIT, CLIENT, GUARD);
        let pauses = [(EXIT, 0..2000), (GUARD, start_ms..start_ms + 2000)];
        apply_pauses(&mut case, &pauses, 7000);
        assert_eq!(count_teardowns(&case, CLIENT), 0, "start_ms {start_ms}");
    }
}

#[test]
fn deferred_notice_and_three_relays_that_fail_in_turn_end_within_five_seconds() {
    // The first pause causes a notice, so the guard defers that of the later faults.
    let is_late = |case, start_ms| {
        let mut case = open_idle_stream_in(case, EXIT, 1, (200, 200));
        let end_ms = start_ms + 4900;
        let pauses = [
            (EXIT, 0..1000),
            (EXIT, start_ms..end_ms),
            (MIDDLE, start_ms + 2250..end_ms),
            (GUARD, start_ms + 3700..end_ms),
        ];
        apply_pauses(&mut case, &pauses, end_ms);
        count_teardowns(&case, CLIENT) == 0
    };
    let mut start_times = (1100..4000).step_by(100);
    for start_ms in start_times.clone() {
        assert!(
            !is_late(Case::new(&mut Choices(&[])), start_ms),
            "start_ms {start_ms}"
        );
    }
    assert!(
        start_times.any(|start_ms| is_late(create_case_without_extensions_at(CLIENT), start_ms))
    );
}

#[test]
fn stall_notice_replaces_the_deadline_toward_a_node_without_that_extension() {
    for old_node in [MIDDLE, EXIT, ENDPOINT] {
        for (pauses, expects_teardown) in [
            ([(GUARD, 0..5000), (EXIT, 2500..5000)], true),
            ([(GUARD, 0..2000), (EXIT, 2500..4500)], false),
        ] {
            let case = create_case_without_extensions_at(old_node);
            let mut case = open_idle_stream_in(case, ENDPOINT, 1, (200, 200));
            apply_pauses(&mut case, &pauses, 4800);
            let has_teardown = count_teardowns(&case, ENDPOINT) > 0;
            assert_eq!(has_teardown, expects_teardown, "old_node {old_node}");
        }
    }
}

#[test]
fn guard_whose_old_input_still_arrives_is_not_reported_as_silent() {
    let mut case = open_idle_stream(EXIT, 1, (200, 5_000_000));
    // The client's line delivers the guard's bytes ever later.
    case.network.nodes[CLIENT].max_input_bytes = Some(10);
    get_server(&mut case).write_limit = usize::MAX;
    run_in_steps(&mut case, 5 * SECOND / 2);
    let changes = &case.client.circuits[0].silence_changes;
    assert!(!changes.contains(&(HopRole::Guard, true)), "{changes:?}");
}
