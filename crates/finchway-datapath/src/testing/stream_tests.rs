//! Moves, suspends, resets and hostile far ends, each in a scripted case.

use std::time::Duration;

use finchway_protocol::{
    cell::CellSize,
    frame::{CircuitId, Demand},
    message::{ControlMessage, Message, ResumePoint, StreamId, StreamMessage},
    reason::{ExtendFailure, ResetReason, TeardownReason},
    stream::DEFAULT_RESUME_TIMEOUT,
};

use super::{
    application::{Application, Outcome},
    case::Case,
    choices::Choices,
    network::{CLIENT, ENDPOINT, EXIT, PEER},
    peer::PeerLink,
    tests::run_for,
};
use crate::{CircuitCommand, CircuitHealth, Command, StreamCommand};

/// The first circuit's relays. The second has them in the other order, and the third only the guard.
pub(super) const GUARD: usize = 1;
pub(super) const MIDDLE: usize = 2;

pub(super) const SECOND: Duration = Duration::from_secs(1);

pub(super) fn get_application(case: &mut Case) -> &mut Application {
    case.client.streams[0].application.as_mut().unwrap()
}

pub(super) fn get_server(case: &mut Case) -> &mut Application {
    &mut case.network.servers[0].1
}

/// Returns a case with one stream on the first of `circuit_count` circuits. Both its applications
/// have written and read 100 bytes, and write no more until their `write_limit` is raised.
pub(super) fn open_idle_stream(
    far_end: usize,
    circuit_count: usize,
    sizes: (usize, usize),
) -> Case {
    open_idle_stream_in(Case::new(&mut Choices(&[])), far_end, circuit_count, sizes)
}

pub(super) fn open_idle_stream_in(
    mut case: Case,
    far_end: usize,
    circuit_count: usize,
    sizes: (usize, usize),
) -> Case {
    for _ in 0..circuit_count {
        case.client.build_circuit(&mut case.network, far_end);
    }
    run_for(&mut case, SECOND);
    if circuit_count == 3 {
        case.client.circuits.remove(1);
    }
    case.client.open_stream(&mut case.network, far_end, sizes);
    (
        case.network.server_write_limit,
        get_application(&mut case).write_limit,
    ) = (100, 100);
    case.run_until(|case| get_application(case).read_bytes == 100);
    run_in_steps(&mut case, 2 * SECOND);
    case
}

/// Unlike [`run_for`], never advances the clock by enough for a probe timeout.
pub(super) fn run_in_steps(case: &mut Case, duration: Duration) {
    for _ in 0..duration.as_millis() {
        case.run_round(usize::MAX, Duration::from_millis(1));
    }
}

pub(super) fn finish_stream(case: &mut Case) {
    get_application(case).write_limit = usize::MAX;
    get_server(case).write_limit = usize::MAX;
    case.finish_streams();
}

fn count_channels(case: &Case, node: usize) -> usize {
    case.network.nodes[node].workers[0].engine.count_entries()[0]
}

#[test]
fn message_of_either_end_passes_a_paused_middle_long_before_the_teardown() {
    for [get_sender, get_receiver] in [[get_application, get_server], [get_server, get_application]]
    {
        let mut case = open_idle_stream(EXIT, 3, (200, 200));
        case.network.nodes[MIDDLE].is_paused = true;
        get_sender(&mut case).write_limit = 200;
        run_in_steps(&mut case, SECOND / 2);
        assert_eq!(get_receiver(&mut case).read_bytes, 200);
        finish_stream(&mut case);
        case.check_outcomes();
    }
}

#[test]
fn moved_download_stays_on_a_circuit_whose_first_receipt_is_delayed() {
    let mut case = open_idle_stream(EXIT, 3, (200, 5_000_000));
    get_server(&mut case).write_limit = usize::MAX;
    case.run_until(|case| get_application(case).read_bytes > 500_000);
    let primary = case.client.streams[0].circuit;
    case.network.nodes[MIDDLE].is_paused = true;
    while case.client.streams[0].circuit == primary {
        run_in_steps(&mut case, Duration::from_millis(1));
    }
    let standby = case.client.streams[0].circuit;
    case.network.nodes[EXIT].is_paused = true;
    for _ in 0..70 {
        run_in_steps(&mut case, Duration::from_millis(10));
        assert_eq!(case.client.streams[0].circuit, standby);
    }
    case.network.nodes[EXIT].is_paused = false;
    finish_stream(&mut case);
    case.check_outcomes();
}

#[test]
fn download_whose_standby_has_closed_is_reported_as_stalled_before_the_teardown() {
    let mut case = open_idle_stream(EXIT, 3, (200, 5_000_000));
    let command = CircuitCommand::Close(TeardownReason::Finished);
    let standby = case.client.circuits.remove(1).address;
    case.network.nodes[CLIENT].post_to_circuit(standby, command);
    case.client.ignores_health = true;
    get_server(&mut case).write_limit = usize::MAX;
    case.run_until(|case| get_application(case).read_bytes > 500_000);
    case.network.nodes[MIDDLE].is_paused = true;
    run_in_steps(&mut case, 2 * SECOND);
    assert_eq!(case.client.circuits[0].health, CircuitHealth::Stalled);
}

#[test]
fn moved_upload_delivers_new_data_before_its_confirmation() {
    let mut case = open_idle_stream(EXIT, 3, (5_000_000, 200));
    // A faster upload would use up its stream credit before the move.
    let uplink = case.network.nodes[CLIENT].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(2_000_000), case.network.now);
    get_application(&mut case).write_limit = usize::MAX;
    case.run_until(|case| get_server(case).read_bytes > 500_000);
    let primary = case.client.streams[0].circuit;
    case.network.nodes[MIDDLE].is_paused = true;
    while case.client.streams[0].circuit == primary {
        run_in_steps(&mut case, Duration::from_millis(1));
    }
    let read_bytes = get_server(&mut case).read_bytes;
    run_in_steps(&mut case, Duration::from_millis(2));
    case.network.nodes[CLIENT].is_paused = true;
    run_in_steps(&mut case, SECOND / 10);
    assert!(get_server(&mut case).read_bytes > read_bytes);
    finish_stream(&mut case);
    case.check_outcomes();
}

#[test]
fn upload_stays_after_a_fault_of_both_circuits_and_moves_at_the_next() {
    let mut case = open_idle_stream(EXIT, 3, (5_000_000, 200));
    let uplink = case.network.nodes[CLIENT].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(200_000), case.network.now);
    get_application(&mut case).write_limit = usize::MAX;
    let primary = case.client.streams[0].circuit;
    for (node, expects_move) in [(GUARD, false), (MIDDLE, true)] {
        run_in_steps(&mut case, 5 * SECOND);
        case.network.nodes[node].is_paused = true;
        run_in_steps(&mut case, SECOND * 3 / 4);
        case.network.nodes[node].is_paused = false;
        run_in_steps(&mut case, SECOND / 10);
        assert_eq!(case.client.streams[0].circuit != primary, expects_move);
    }
}

#[test]
fn download_keeps_moving_on_a_slow_circuit_to_which_it_moves_or_returns() {
    for (earlier_move_count, move_count) in [(1, 1), (0, 2)] {
        let mut case = start_download_with_slow_first_circuit(earlier_move_count);
        case.network.nodes[GUARD].is_paused = true;
        run_in_steps(&mut case, SECOND / 10);
        (0..move_count).for_each(|_| move_stream(&mut case));
        case.network.nodes[GUARD].is_paused = false;
        for _ in 0..8 {
            let read_bytes = get_application(&mut case).read_bytes;
            run_in_steps(&mut case, SECOND);
            assert!(
                get_application(&mut case).read_bytes > read_bytes,
                "{move_count} moves"
            );
        }
        finish_stream(&mut case);
        case.check_outcomes();
    }
}

#[test]
fn unconfirmed_download_takes_one_cell_from_a_stalled_circuit_and_all_from_any_other() {
    let mut stall_count = 0;
    // Some of these pauses exceed the tolerated gap, and end before the probe's timeout.
    for pause in (0..=20).map(|index| index * SECOND / 10) {
        let mut case = start_download_with_slow_first_circuit(0);
        run_in_steps(&mut case, 5 * SECOND);
        case.network.nodes[MIDDLE].is_paused = true;
        run_in_steps(&mut case, pause);
        let is_stalled = case.client.circuits[0].health == CircuitHealth::Stalled;
        stall_count += u32::from(is_stalled);
        case.network.nodes[EXIT].is_paused = true;
        move_stream(&mut case);
        case.network.nodes[MIDDLE].is_paused = false;
        let read_bytes = get_application(&mut case).read_bytes;
        run_in_steps(&mut case, SECOND);
        let byte_count = get_application(&mut case).read_bytes - read_bytes;
        let expected_range = match is_stalled {
            true => 1..=2048,
            false => 4096..=usize::MAX,
        };
        assert!(
            expected_range.contains(&byte_count),
            "{byte_count} bytes after a pause of {pause:?}"
        );
    }
    assert!((1..20).contains(&stall_count), "{stall_count} stalls");
}

#[test]
fn exit_repeats_little_of_a_download_that_leaves_a_timely_circuit() {
    let get_relayed_bytes = |case: &Case| {
        case.network.nodes[EXIT]
            .shared
            .sum_statistics()
            .relayed_bytes
    };
    let mut case = start_download_with_slow_first_circuit(0);
    run_in_steps(&mut case, 5 * SECOND);
    case.network.nodes[EXIT].is_paused = true;
    move_stream(&mut case);
    case.network.nodes[CLIENT].is_paused = true;
    case.network.nodes[EXIT].is_paused = false;
    let relayed_bytes = get_relayed_bytes(&case);
    run_in_steps(&mut case, SECOND / 10);
    let byte_count = get_relayed_bytes(&case) - relayed_bytes;
    assert!((4096..10_000).contains(&byte_count), "{byte_count}");
    case.network.nodes[CLIENT].is_paused = false;
    finish_stream(&mut case);
    case.check_outcomes();
}

#[test]
fn circuit_is_stalled_while_it_delivers_stale_cells() {
    let mut case = start_download_with_slow_first_circuit(0);
    run_in_steps(&mut case, SECOND);
    move_stream(&mut case);
    for (seconds, expected) in [(2, CircuitHealth::Stalled), (20, CircuitHealth::Responsive)] {
        run_in_steps(&mut case, seconds * SECOND);
        assert_eq!(case.client.circuits[0].health, expected);
    }
}

#[test]
fn short_pause_does_not_tear_down_a_circuit_with_seconds_of_queue() {
    let mut case = start_download_with_slow_first_circuit(0);
    let uplink = case.network.nodes[MIDDLE].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(3_000), case.network.now);
    let circuit = case.client.streams[0].circuit;
    for (is_paused, duration) in [
        (false, SECOND),
        (true, SECOND * 3 / 2),
        (false, 15 * SECOND),
    ] {
        case.network.nodes[GUARD].is_paused = is_paused;
        run_in_steps(&mut case, duration);
    }
    assert_eq!(case.client.streams[0].circuit, circuit);
}

fn start_download_with_slow_first_circuit(earlier_move_count: usize) -> Case {
    let mut case = open_idle_stream(EXIT, 3, (200, 300_000));
    let uplink = case.network.nodes[MIDDLE].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(8_000), case.network.now);
    case.client.ignores_health = true;
    (0..earlier_move_count).for_each(|_| move_stream(&mut case));
    run_in_steps(&mut case, SECOND);
    get_server(&mut case).write_limit = usize::MAX;
    case.run_until(|case| get_application(case).read_bytes > 100);
    case
}

fn move_stream(case: &mut Case) {
    case.client.streams[0].needs_circuit = true;
    run_in_steps(case, SECOND / 500);
}

#[test]
fn both_ends_tear_down_within_five_seconds_of_a_chain_of_pauses() {
    for (observer, chain) in [
        (CLIENT, [EXIT, MIDDLE, GUARD]),
        (ENDPOINT, [GUARD, MIDDLE, EXIT]),
        (CLIENT, [ENDPOINT, EXIT, MIDDLE]),
        (ENDPOINT, [CLIENT, GUARD, MIDDLE]),
    ] {
        for (interval_ms, earlier_pause_count) in (100..=2500)
            .step_by(150)
            .flat_map(|interval_ms| [(interval_ms, 0), (interval_ms, 3)])
        {
            let mut case = open_idle_stream(ENDPOINT, 1, (200, 200));
            for is_paused in [true, false].repeat(earlier_pause_count) {
                case.network.nodes[chain[0]].is_paused = is_paused;
                run_in_steps(&mut case, SECOND * 6 / 5);
            }
            let (interval, circuit) = (
                Duration::from_millis(interval_ms),
                case.client.circuits[0].address,
            );
            for (node, duration) in
                chain
                    .into_iter()
                    .zip([interval, interval, 5 * SECOND - 2 * interval])
            {
                case.network.nodes[node].is_paused = true;
                run_in_steps(&mut case, duration);
            }
            let is_open = match observer {
                CLIENT => case
                    .client
                    .circuits
                    .iter()
                    .any(|other| other.address == circuit),
                _ => count_channels(&case, observer) > 0,
            };
            assert!(
                !is_open,
                "node {observer}, with pauses {interval:?} apart after {earlier_pause_count} others"
            );
        }
    }
}

#[test]
fn far_end_tears_a_standby_down_within_five_seconds_of_a_chain_of_pauses() {
    let mut case = open_idle_stream(ENDPOINT, 2, (200, 200));
    for node in [MIDDLE, EXIT] {
        case.network.nodes[node].is_paused = true;
        run_in_steps(&mut case, SECOND * 5 / 2);
    }
    assert_eq!(count_channels(&case, ENDPOINT), 0);
}

#[test]
fn pause_of_two_seconds_tears_nothing_down() {
    let mut case = open_idle_stream(ENDPOINT, 1, (200, 200));
    let circuit = case.client.circuits[0].address;
    for node in [CLIENT, GUARD, MIDDLE, EXIT, ENDPOINT].repeat(3) {
        for (is_paused, duration) in [(true, 2 * SECOND), (false, SECOND * 3 / 4)] {
            case.network.nodes[node].is_paused = is_paused;
            run_in_steps(&mut case, duration);
        }
    }
    assert_eq!(case.client.streams[0].circuit, Some(circuit));
}

#[test]
fn request_whose_answer_is_lost_before_a_suspend_runs_once() {
    for (resume_timeout, expected) in [
        (60 * SECOND, Outcome::Reset),
        (DEFAULT_RESUME_TIMEOUT, Outcome::Completed),
    ] {
        let mut case = Case::new(&mut Choices(&[]));
        case.network.nodes[EXIT]
            .shared
            .set_resume_timeout(resume_timeout);
        case.client.open_stream(&mut case.network, EXIT, (100, 100));
        get_application(&mut case).write_limit = 100;
        case.run_until(|case| !case.network.servers.is_empty());
        case.network.nodes[CLIENT].is_paused = true;
        run_for(&mut case, 195 * SECOND);
        case.network.end_suspend(CLIENT, 195 * SECOND);
        finish_stream(&mut case);
        assert_eq!(
            (case.network.servers.len(), get_server(&mut case).read_bytes),
            (1, 100)
        );
        assert_eq!(get_application(&mut case).outcome, Some(expected));
    }
}

#[test]
fn stream_to_an_endpoint_continues_after_eight_hours_of_suspend() {
    let (mut case, duration) = (
        open_idle_stream(ENDPOINT, 1, (200, 5_000_000)),
        8 * 3600 * SECOND,
    );
    case.network.nodes[ENDPOINT]
        .shared
        .set_resume_timeout(3 * duration);
    case.network.nodes[CLIENT].is_paused = true;
    get_server(&mut case).write_limit = usize::MAX;
    run_for(&mut case, 10 * SECOND);
    case.network.now += duration;
    run_for(&mut case, SECOND);
    assert!(case.network.nodes[ENDPOINT].shared.get_load().queue_memory < 1_000_000);
    case.network.end_suspend(CLIENT, duration);
    finish_stream(&mut case);
    case.check_outcomes();
}

#[test]
fn full_exit_evicts_a_stream_only_after_a_minute_without_a_circuit() {
    let mut case = open_idle_stream(EXIT, 1, (200, 200));
    for (is_client_paused, seconds, expected) in [
        (false, 70, None),
        (true, 50, None),
        (true, 20, Some(Outcome::Reset)),
    ] {
        case.network.nodes[CLIENT].is_paused = is_client_paused;
        run_for(&mut case, seconds * SECOND);
        let exit = &mut case.network.nodes[EXIT];
        for worker in 0..exit.workers.len() {
            exit.post_command(worker, Command::CloseExpendableStreams);
        }
        run_for(&mut case, 4 * SECOND);
        assert_eq!(get_server(&mut case).outcome, expected);
    }
}

#[test]
fn reset_before_the_confirmation_reaches_the_server_across_a_fault() {
    let mut case = Case::new(&mut Choices(&[]));
    case.client.open_stream(&mut case.network, EXIT, (100, 100));
    (
        case.network.server_write_limit,
        get_application(&mut case).write_limit,
    ) = (0, 0);
    case.run_until(|case| !case.network.servers.is_empty());
    get_application(&mut case).reset_connection();
    case.network.restart_node(MIDDLE);
    run_for(&mut case, 2 * SECOND);
    assert_eq!(get_server(&mut case).outcome, Some(Outcome::Reset));
    assert_eq!(case.network.servers.len(), 1);
}

#[test]
fn data_that_precedes_a_reset_survives_a_fault() {
    for [get_sender, get_receiver] in [[get_application, get_server], [get_server, get_application]]
    {
        let mut case = open_idle_stream(ENDPOINT, 1, (2000, 2000));
        case.network.nodes[MIDDLE].is_paused = true;
        get_sender(&mut case).write_limit = 2000;
        run_for(&mut case, SECOND);
        get_sender(&mut case).reset_connection();
        run_for(&mut case, 5 * SECOND);
        case.network.restart_node(MIDDLE);
        case.finish_streams();
        let receiver = get_receiver(&mut case);
        assert_eq!(
            (receiver.read_bytes, receiver.outcome),
            (2000, Some(Outcome::Reset))
        );
    }
}

#[test]
fn finished_stream_whose_last_acknowledgement_is_lost_lasts_for_the_resume_timeout() {
    let mut case = open_idle_stream(ENDPOINT, 1, (100, 100));
    case.network.nodes[ENDPOINT]
        .shared
        .set_resume_timeout(150 * SECOND);
    get_application(&mut case).write_limit = usize::MAX;
    run_for(&mut case, SECOND);
    finish_stream(&mut case);
    case.client.is_offline = true;
    case.network.restart_node(MIDDLE);
    for (duration, expected_stream_count) in [(140 * SECOND, 1), (20 * SECOND, 0)] {
        run_for(&mut case, duration);
        assert_eq!(
            case.network.nodes[ENDPOINT].shared.get_load().stream_count,
            expected_stream_count
        );
    }
}

#[test]
fn endpoint_keeps_a_complete_reply_for_an_absent_client() {
    let mut case = open_idle_stream(ENDPOINT, 1, (100, 200));
    let endpoint = case.network.nodes[ENDPOINT].shared.clone();
    endpoint.set_resume_timeout(DEFAULT_RESUME_TIMEOUT);
    get_application(&mut case).write_limit = usize::MAX;
    run_for(&mut case, SECOND);
    case.network.nodes[CLIENT].is_paused = true;
    get_server(&mut case).write_limit = usize::MAX;
    run_for(&mut case, 120 * SECOND);
    assert_eq!(endpoint.get_load().stream_count, 1);
}

#[test]
fn far_end_keeps_a_confirmed_silent_stream_for_an_absent_client() {
    let mut case = Case::new(&mut Choices(&[]));
    let exit = case.network.nodes[EXIT].shared.clone();
    exit.set_resume_timeout(DEFAULT_RESUME_TIMEOUT);
    case.client.open_stream(&mut case.network, EXIT, (100, 100));
    (
        case.network.server_write_limit,
        get_application(&mut case).write_limit,
    ) = (0, 0);
    case.run_until(|case| !case.network.servers.is_empty());
    run_in_steps(&mut case, SECOND / 10);
    case.network.nodes[CLIENT].is_paused = true;
    run_for(&mut case, 70 * SECOND);
    assert_eq!(exit.get_load().stream_count, 1);
}

#[test]
fn idle_client_wakes_only_for_the_heartbeats_of_its_two_guards() {
    let mut case = open_idle_stream(EXIT, 2, (200, 200));
    run_in_steps(&mut case, 20 * SECOND);
    case.network.nodes[CLIENT].workers[0].wake_count = 0;
    run_in_steps(&mut case, 20 * SECOND);
    let wake_count = case.network.nodes[CLIENT].workers[0].wake_count;
    assert!(wake_count <= 3 * 20, "{wake_count}");
    assert_eq!(count_channels(&case, CLIENT), 2);
}

#[test]
fn reply_and_reset_beside_a_download_keep_the_circuit() {
    let mut case = open_idle_stream(ENDPOINT, 1, (200, 300));
    case.client
        .open_stream(&mut case.network, ENDPOINT, (100, 50_000_000));
    case.run_until(|case| case.network.servers.len() == 2);
    case.network.servers[1].1.write_limit = usize::MAX;
    run_in_steps(&mut case, SECOND / 10);
    let circuit = case.client.circuits[0].address;

    case.network.nodes[ENDPOINT].is_paused = true;
    get_server(&mut case).write_limit = 200;
    run_in_steps(&mut case, SECOND / 200);
    get_server(&mut case).reset_connection();
    case.network.nodes[ENDPOINT].is_paused = false;
    run_in_steps(&mut case, SECOND / 2);
    assert_eq!(case.client.streams[1].circuit, Some(circuit));
    assert_eq!(get_application(&mut case).read_bytes, 200);
}

fn send_cell(case: &mut Case, size: CellSize, messages: &[Message<'_>]) {
    case.peer_links[0].queue_cell(CircuitId(2), size, Demand::Low, messages);
    run_in_steps(case, SECOND / 100);
}

/// Returns a case whose client has one confirmed stream to the misbehaving peer.
fn open_stream_to_peer() -> Case {
    let mut case = Case::new(&mut Choices(&[]));
    case.peer_links
        .push(PeerLink::connect_to(&mut case.network, MIDDLE));
    case.client.build_circuit(&mut case.network, PEER);
    case.client.open_stream(&mut case.network, PEER, (0, 0));
    run_in_steps(&mut case, SECOND / 20);

    let confirmation = StreamMessage::Opened(ResumePoint {
        received_offset: 0,
        credit_limit: 0,
    });
    send_cell(
        &mut case,
        CellSize::Small,
        &[Message::Stream(StreamId(0), confirmation)],
    );
    case
}

#[test]
fn client_closes_a_circuit_on_data_after_a_reset() {
    let mut case = open_stream_to_peer();
    for (message, expected_channel_count) in [
        (StreamMessage::Reset(ResetReason::ConnectionReset), 1),
        (StreamMessage::Data(&[7]), 0),
    ] {
        send_cell(
            &mut case,
            CellSize::Small,
            &[Message::Stream(StreamId(0), message)],
        );
        assert_eq!(count_channels(&case, CLIENT), expected_channel_count);
    }
}

#[test]
fn client_closes_a_circuit_on_a_large_cell_that_other_messages_fill() {
    let mut messages = vec![Message::Probe; 1900];
    messages[0] = Message::Stream(StreamId(0), StreamMessage::Data(&[7]));
    assert!(!tolerates_cells(false, 1, CellSize::Large, &messages));
}

/// Returns whether a client keeps its circuit after `cell_count` cells with `messages` from the far end.
pub(super) fn tolerates_cells(
    is_stream_closed: bool,
    cell_count: usize,
    size: CellSize,
    messages: &[Message<'_>],
) -> bool {
    let mut case = open_stream_to_peer();
    if is_stream_closed {
        case.network.nodes[CLIENT].post_to_stream(
            case.client.streams[0].locator,
            StreamCommand::Close(ResetReason::ConnectionReset),
        );
    }
    (0..cell_count).for_each(|_| send_cell(&mut case, size, messages));
    count_channels(&case, CLIENT) == 1
}

#[test]
fn client_closes_a_circuit_on_cells_that_the_protocol_does_not_call_for() {
    use CellSize::{Large, Small};

    let create_data =
        |id, length| Message::Stream(StreamId(id), StreamMessage::Data(&[7; 2000][..length]));
    let acknowledgement = StreamMessage::Acknowledge {
        offset: 0,
        credit_limit: None,
    };
    for (is_stream_closed, cell_count, size, message, expected) in [
        (false, 50, Small, create_data(0, 1), true),
        (false, 50, Large, create_data(0, 1900), true),
        (true, 130, Large, create_data(0, 1900), true),
        (true, 200, Large, create_data(0, 1900), false),
        (false, 1, Large, create_data(0, 1000), false),
        (false, 1, Small, create_data(0, 0), false),
        (false, 1, Small, create_data(1, 1), false),
        (false, 1, Small, Message::Padding, false),
        (
            false,
            1,
            Small,
            Message::Control(ControlMessage::ExtendFailed(ExtendFailure::Unreachable)),
            false,
        ),
        (false, 20, Small, Message::Probe, false),
        (
            false,
            20,
            Small,
            Message::Stream(StreamId(0), acknowledgement),
            false,
        ),
    ] {
        let is_tolerated = tolerates_cells(
            is_stream_closed,
            cell_count,
            size,
            std::slice::from_ref(&message),
        );
        assert_eq!(
            is_tolerated,
            expected,
            "{cell_count} cells of {size:?} size: {:.60}",
            format!("{message:?}")
        );
    }
}

#[test]
fn late_claim_of_a_former_standby_does_not_displace_the_present_one() {
    let mut case = Case::new(&mut Choices(&[]));
    (0..3).for_each(|_| case.client.build_circuit(&mut case.network, EXIT));
    run_for(&mut case, SECOND);
    let former_standby = case.client.circuits.remove(1).address;
    let mut case = open_idle_stream_in(case, EXIT, 0, (200, 200));
    let primary = case.client.circuits[0].address;
    for (circuit, command) in [
        (primary, CircuitCommand::SetStandby(former_standby)),
        (
            former_standby,
            CircuitCommand::Close(TeardownReason::Finished),
        ),
    ] {
        case.network.nodes[CLIENT].post_to_circuit(circuit, command);
        run_in_steps(&mut case, SECOND / 10);
    }
    case.network.nodes[MIDDLE].is_paused = true;
    get_server(&mut case).write_limit = 200;
    run_in_steps(&mut case, SECOND / 2);
    assert_eq!(get_application(&mut case).read_bytes, 200);
}

#[test]
fn large_message_on_a_new_circuit_passes_a_paused_middle_within_a_second() {
    for [get_sender, get_receiver] in [[get_application, get_server], [get_server, get_application]]
    {
        let mut case = Case::new(&mut Choices(&[]));
        (0..3).for_each(|_| case.client.build_circuit(&mut case.network, EXIT));
        run_for(&mut case, SECOND);
        case.client.circuits.remove(1);
        (case.client).open_stream(&mut case.network, EXIT, (300_000, 300_000));
        (
            case.network.server_write_limit,
            get_application(&mut case).write_limit,
        ) = (100, 100);
        case.run_until(|case| get_application(case).read_bytes == 100);
        get_sender(&mut case).write_limit = usize::MAX;
        while get_receiver(&mut case).read_bytes < 30_000 {
            case.run_round(usize::MAX, Duration::from_micros(100));
        }
        case.network.nodes[MIDDLE].is_paused = true;
        run_in_steps(&mut case, SECOND / 10);
        let read_bytes = get_receiver(&mut case).read_bytes;
        run_in_steps(&mut case, SECOND * 9 / 10);
        assert!(
            get_receiver(&mut case).read_bytes > read_bytes,
            "read_bytes {read_bytes}"
        );
    }
}
