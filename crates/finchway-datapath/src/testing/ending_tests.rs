//! What a stream has accepted arrives before its end or reset, however long the receiver takes.

use std::time::Duration;

use finchway_protocol::{
    reason::ResetReason,
    stream::{ACKNOWLEDGEMENT_DELAY, DEFAULT_RESUME_TIMEOUT},
};

use super::{
    application::{Application, Outcome},
    case::Case,
    memory_socket::Wire,
    network::{CLIENT, ENDPOINT, EXIT},
    stream_tests::{MIDDLE, SECOND, get_application, get_server, open_idle_stream, run_in_steps},
    tests::run_for,
};
use crate::{Command, StreamCommand, StreamEvent};

const MINUTE: Duration = Duration::from_secs(60);

/// More than all buffers on the way hold.
const LARGE_SIZE: usize = 3_000_000;

type Accessor = fn(&mut Case) -> &mut Application;

/// The sender and the receiver of each direction.
const DOWNLOAD: [Accessor; 2] = [get_server, get_application];
const UPLOAD: [Accessor; 2] = [get_application, get_server];

fn list_routes() -> impl Iterator<Item = (usize, [Accessor; 2])> {
    [EXIT, ENDPOINT]
        .into_iter()
        .flat_map(|far_end| [(far_end, DOWNLOAD), (far_end, UPLOAD)])
}

fn open_stream(far_end: usize, size: usize) -> Case {
    let case = open_idle_stream(far_end, 1, (size, size));
    let shared = &case.network.nodes[far_end].shared;
    shared.set_resume_timeout(DEFAULT_RESUME_TIMEOUT);
    case
}

/// The sender writes what it can and resets. After its FIN, that is how an expired socket answers a
/// keepalive probe. Returns the offset that the stream's socket has acknowledged.
fn write_and_reset(case: &mut Case, get_sender: Accessor, write_limit: usize) -> usize {
    get_sender(case).write_limit = write_limit;
    run_for(case, 5 * SECOND);
    let offset = get_sender(case).count_acknowledged_bytes();
    get_sender(case).reset_connection();
    offset
}

/// Returns the offset that the receiver reaches, where an end of file takes one.
fn read_remainder(case: &mut Case, get_receiver: Accessor) -> usize {
    get_receiver(case).is_reading = true;
    case.run_until(|case| get_receiver(case).has_read_end || get_receiver(case).outcome.is_some());
    get_receiver(case).read_bytes + usize::from(get_receiver(case).has_read_end)
}

fn count_streams(case: &Case) -> usize {
    let workers = case.network.nodes.iter().flat_map(|node| &node.workers);
    workers.map(|worker| worker.engine.count_entries()[1]).sum()
}

fn pause_node(case: &mut Case, node: usize, duration: Duration) {
    case.network.nodes[node].is_paused = true;
    run_for(case, duration);
    case.network.nodes[node].is_paused = false;
}

fn start_outage(case: &mut Case) {
    (case.client.is_offline, case.network.nodes[MIDDLE].is_paused) = (true, true);
}

fn end_outage_after(case: &mut Case, duration: Duration) {
    pause_node(case, MIDDLE, duration);
    case.client.is_offline = false;
}

#[test]
fn paused_receiver_gets_all_that_a_departed_sender_has_written() {
    for (far_end, [get_sender, get_receiver]) in list_routes() {
        for size in [300_000, 550_000, 700_000, 900_000, 2_000_000, LARGE_SIZE] {
            let mut case = open_stream(far_end, size);
            get_receiver(&mut case).is_reading = false;
            let expected_offset = write_and_reset(&mut case, get_sender, usize::MAX);
            run_for(&mut case, 3 * MINUTE);
            let offset = read_remainder(&mut case, get_receiver);
            assert_eq!(offset, expected_offset, "far_end {far_end}, size {size}");
            run_for(&mut case, 2 * SECOND);
            assert_eq!(count_streams(&case), 0);
        }
    }
}

#[test]
fn application_may_pause_for_an_hour_after_its_server_has_left() {
    let mut case = open_stream(EXIT, LARGE_SIZE);
    get_application(&mut case).is_reading = false;
    let expected_offset = write_and_reset(&mut case, get_server, usize::MAX);
    (0..60).for_each(|_| run_for(&mut case, MINUTE));
    assert_eq!(read_remainder(&mut case, get_application), expected_offset);
}

#[test]
fn receiver_that_writes_before_it_reads_is_not_blocked() {
    for (far_end, [get_sender, get_receiver]) in list_routes() {
        for write_limit in [400_000, usize::MAX] {
            let mut case = open_stream(far_end, LARGE_SIZE);
            get_receiver(&mut case).is_reading = false;
            let expected_offset = write_and_reset(&mut case, get_sender, write_limit);
            get_receiver(&mut case).write_limit = LARGE_SIZE;
            run_for(&mut case, 30 * SECOND);
            assert_eq!(get_receiver(&mut case).written_bytes, LARGE_SIZE);
            assert_eq!(read_remainder(&mut case, get_receiver), expected_offset);
        }
    }
}

#[test]
fn stream_is_released_if_both_ends_leave_with_data_in_flight() {
    let mut case = open_stream(EXIT, LARGE_SIZE);
    for get_end in UPLOAD {
        (
            get_end(&mut case).is_reading,
            get_end(&mut case).write_limit,
        ) = (false, usize::MAX);
    }
    run_for(&mut case, 5 * SECOND);
    for get_end in UPLOAD {
        get_end(&mut case).reset_connection();
    }
    run_for(&mut case, 2 * SECOND);
    assert_eq!(count_streams(&case), 0);
}

#[test]
fn abandoned_upload_is_released_after_fifteen_minutes_without_progress() {
    for write_limit in [400_000, usize::MAX] {
        let mut case = open_stream(EXIT, LARGE_SIZE);
        let server = get_server(&mut case);
        (server.is_reading, server.max_read_size) = (false, 1000);
        write_and_reset(&mut case, get_application, write_limit);
        let mut run_minutes = |minute_count| {
            (0..minute_count).for_each(|_| run_for(&mut case, MINUTE));
            let stream_count = count_streams(&case);
            let server = get_server(&mut case);
            server.is_reading = true;
            server.exchange_bytes(usize::MAX);
            server.is_reading = false;
            stream_count
        };
        assert_ne!(run_minutes(14), 0);
        assert_ne!(run_minutes(14), 0);
        assert_eq!(run_minutes(16), 0);
    }
}

#[test]
fn last_message_and_its_end_or_reset_survive_an_outage() {
    for (far_end, [get_sender, get_receiver]) in list_routes() {
        for (size, write_limit) in [(1000, usize::MAX), (1000, 1000), (150_000, usize::MAX)] {
            let mut case = open_stream(far_end, size);
            start_outage(&mut case);
            let expected_offset = write_and_reset(&mut case, get_sender, write_limit);
            end_outage_after(&mut case, 3 * MINUTE);
            assert_eq!(read_remainder(&mut case, get_receiver), expected_offset);
        }
    }
}

#[test]
fn reply_to_a_half_closed_request_survives_an_outage() {
    for (far_end, size) in [(EXIT, 1000), (EXIT, 100), (ENDPOINT, 100)] {
        let mut case = open_stream(far_end, size);
        get_application(&mut case).write_limit = usize::MAX;
        run_for(&mut case, 15 * SECOND);
        start_outage(&mut case);
        get_server(&mut case).write_limit = usize::MAX;
        run_for(&mut case, 2 * MINUTE);
        end_outage_after(&mut case, 3 * MINUTE);
        assert_eq!(read_remainder(&mut case, get_application), size + 1);
    }
}

#[test]
fn reset_follows_the_backlog_of_a_slow_transfer() {
    for (far_end, [get_sender, get_receiver]) in list_routes() {
        let mut case = open_stream(far_end, LARGE_SIZE);
        let uplink = case.network.nodes[MIDDLE].shared.get_uplink();
        uplink.set_bandwidth_rate(Some(60_000), case.network.now);
        get_sender(&mut case).write_limit = usize::MAX;
        run_in_steps(&mut case, 8 * SECOND);
        let expected_offset = get_sender(&mut case).count_acknowledged_bytes();
        get_sender(&mut case).reset_connection();
        assert_eq!(read_remainder(&mut case, get_receiver), expected_offset);
    }
}

#[test]
fn complete_reply_ends_cleanly_although_the_server_refuses_further_bytes() {
    let fill_buffers = |size| {
        let mut case = open_stream(ENDPOINT, size);
        for get_end in DOWNLOAD {
            get_end(&mut case).is_reading = false;
        }
        get_server(&mut case).write_limit = usize::MAX;
        run_for(&mut case, 5 * SECOND);
        case
    };
    // The end of the reply then lies in the endpoint's kernel buffer.
    let size = get_server(&mut fill_buffers(10 * LARGE_SIZE)).count_acknowledged_bytes() - 100_000;
    let mut case = fill_buffers(size);
    get_application(&mut case).end_output_at(200);
    assert_eq!(write_and_reset(&mut case, get_server, usize::MAX), size + 1);
    run_for(&mut case, 5 * SECOND);
    assert_eq!(read_remainder(&mut case, get_application), size + 1);
}

#[test]
fn stream_finishes_although_the_socket_of_its_closed_server_has_expired() {
    let mut case = open_stream(EXIT, 100);
    let wire = case.network.wires.last().unwrap().clone();
    assert!(wire.has_keepalive(0));
    get_server(&mut case).write_limit = usize::MAX;
    run_for(&mut case, SECOND);
    assert!(!wire.has_keepalive(0));
    get_application(&mut case).write_limit = usize::MAX;
    case.run_until(|_| wire.has_sent_end(0));
    get_server(&mut case).is_reading = false;
    wire.reset_both_ends();
    run_for(&mut case, SECOND);
    let expected = StreamEvent::Closed(Ok(()));
    assert_eq!(case.client.streams[0].last_event, Some(expected));
}

#[test]
fn exit_discards_the_output_of_a_server_within_its_rate() {
    assert_discard_rate(0);
}

#[test]
fn idle_streams_take_no_share_of_the_discard_rate() {
    assert_discard_rate(30);
}

fn assert_discard_rate(idle_stream_count: usize) {
    let mut case = open_stream(EXIT, 10 * LARGE_SIZE);
    case.network.server_write_limit = 0;
    for _ in 0..idle_stream_count {
        case.client.open_stream(&mut case.network, EXIT, (100, 100));
    }
    run_for(&mut case, SECOND);
    assert_eq!(count_streams(&case), 2 * (1 + idle_stream_count));
    let exit = case.network.nodes[EXIT].shared.clone();
    (exit.get_uplink()).set_bandwidth_rate(Some(400_000), case.network.now);
    get_server(&mut case).is_reading = false;
    write_and_reset(&mut case, get_application, 400_000);
    get_server(&mut case).write_limit = usize::MAX;
    run_for(&mut case, 5 * SECOND);
    let measure_bytes = |case: &mut Case| {
        let counted_bytes = exit.sum_statistics().received_bytes as usize;
        [get_server(case).written_bytes, counted_bytes]
    };
    let initial_bytes = measure_bytes(&mut case);
    run_for(&mut case, 10 * SECOND);
    for (bytes, initial_bytes) in measure_bytes(&mut case).into_iter().zip(initial_bytes) {
        let byte_count = bytes - initial_bytes;
        assert!((300_000..1_100_000).contains(&byte_count), "{byte_count}");
    }
}

/// Returns a stream whose application is gone, and whose exit holds data for a server that does not read.
fn exhaust_quota_during_drain() -> Case {
    let mut case = open_stream(EXIT, 10 * LARGE_SIZE);
    get_server(&mut case).is_reading = false;
    write_and_reset(&mut case, get_application, 400_000);
    run_for(&mut case, SECOND);
    case.network.nodes[EXIT].shared.set_quota_exhausted(true);
    case
}

#[test]
fn exit_without_quota_reads_slowly_from_a_server_and_keeps_its_data() {
    let mut case = exhaust_quota_during_drain();
    let exit = case.network.nodes[EXIT].shared.clone();
    get_server(&mut case).write_limit = usize::MAX;
    let initial_bytes = exit.sum_statistics().received_bytes;
    run_for(&mut case, 10 * SECOND);
    // The links' heartbeats count too.
    let byte_count = exit.sum_statistics().received_bytes - initial_bytes;
    assert!((100_000..700_000).contains(&byte_count), "{byte_count}");
    run_for(&mut case, 120 * SECOND);
    assert_eq!(exit.get_load().stream_count, 1);
    (0..13).for_each(|_| run_for(&mut case, 60 * SECOND));
    assert_eq!(exit.get_load().stream_count, 0);
}

#[test]
fn drain_does_not_time_out_while_the_discard_rate_blocks_the_server() {
    let mut case = exhaust_quota_during_drain();
    let exit = case.network.nodes[EXIT].shared.clone();
    // Leaves this stream at most 16 kB/s, as three other writers would.
    (exit.get_uplink()).set_bandwidth_rate(Some(64_000), case.network.now);
    get_server(&mut case).write_limit = usize::MAX;
    (0..16).for_each(|_| run_for(&mut case, 60 * SECOND));
    assert_eq!(exit.get_load().stream_count, 1);
    assert_eq!(read_remainder(&mut case, get_server), 400_000);
}

#[test]
fn exit_without_quota_keeps_the_data_for_a_server_that_only_pauses() {
    let mut case = exhaust_quota_during_drain();
    run_for(&mut case, 120 * SECOND);
    assert_eq!(case.network.nodes[EXIT].shared.get_load().stream_count, 1);
}

#[test]
fn stream_that_only_waits_for_its_application_needs_no_circuit() {
    let mut case = open_stream(EXIT, LARGE_SIZE);
    get_application(&mut case).is_reading = false;
    write_and_reset(&mut case, get_server, 400_000);
    run_for(&mut case, SECOND);
    let expected = StreamEvent::Draining(Err(ResetReason::ConnectionReset));
    assert_eq!(case.client.streams[0].last_event, Some(expected));
}

#[test]
fn reset_of_an_evicted_stream_survives_a_fault() {
    let mut case = open_stream(EXIT, LARGE_SIZE);
    case.network.nodes[MIDDLE].is_paused = true;
    get_application(&mut case).write_limit = usize::MAX;
    run_for(&mut case, SECOND);
    let client = case.network.nodes[CLIENT].shared.clone();
    client.set_memory_limit(1000);
    run_for(&mut case, SECOND);
    assert_eq!(get_application(&mut case).outcome, Some(Outcome::Reset));
    client.set_memory_limit(1 << 20);
    case.network.restart_node(MIDDLE);
    run_for(&mut case, 10 * SECOND);
    assert_eq!(get_server(&mut case).outcome, Some(Outcome::Reset));
    let expected = StreamEvent::Closed(Err(ResetReason::ClientMemoryLimit));
    assert_eq!(case.client.streams[0].last_event, Some(expected));
    assert_eq!(client.sum_statistics().eviction_counts, [1, 0]);
}

#[test]
fn abandoned_stream_delivers_its_data_and_resets_the_server_once_the_exit_returns() {
    for reads_first in [true, false] {
        let mut case = open_stream(EXIT, LARGE_SIZE);
        get_application(&mut case).is_reading = false;
        get_server(&mut case).write_limit = 600_000;
        run_for(&mut case, 5 * SECOND);
        case.network.nodes[EXIT].is_paused = true;
        run_for(&mut case, MINUTE);
        let locator = case.client.streams[0].locator;
        case.network.nodes[CLIENT].post_to_stream(locator, StreamCommand::Abandon);
        if reads_first {
            assert_eq!(read_remainder(&mut case, get_application), 600_000);
        }
        pause_node(&mut case, EXIT, MINUTE);
        run_for(&mut case, 10 * SECOND);
        assert_eq!(get_server(&mut case).outcome, Some(Outcome::Reset));
        assert_eq!(read_remainder(&mut case, get_application), 600_000);
        run_for(&mut case, 2 * SECOND);
        assert_eq!(count_streams(&case), 0);
    }
}

#[test]
fn client_that_shuts_down_sends_its_data_before_the_reset() {
    let mut case = open_stream(EXIT, LARGE_SIZE);
    get_application(&mut case).write_limit = 200_000;
    run_in_steps(&mut case, SECOND / 500);
    case.network.nodes[CLIENT].post_command(0, Command::ResetStreams);
    assert_eq!(read_remainder(&mut case, get_server), 200_000);
}

#[test]
fn client_that_shuts_down_in_an_outage_sends_its_data_afterwards() {
    for write_limit in [1000, 200_000] {
        let mut case = open_stream(EXIT, LARGE_SIZE);
        start_outage(&mut case);
        get_application(&mut case).write_limit = write_limit;
        run_for(&mut case, SECOND);
        case.network.nodes[CLIENT].post_command(0, Command::ResetStreams);
        end_outage_after(&mut case, 15 * SECOND);
        assert_eq!(read_remainder(&mut case, get_server), write_limit);
    }
}

#[test]
fn client_that_shuts_down_resets_a_stalled_stream() {
    for [get_sender, get_receiver] in [DOWNLOAD, UPLOAD] {
        let mut case = open_stream(EXIT, LARGE_SIZE);
        get_receiver(&mut case).is_reading = false;
        get_sender(&mut case).write_limit = usize::MAX;
        run_for(&mut case, SECOND);
        case.network.nodes[CLIENT].post_command(0, Command::ResetStreams);
        run_for(&mut case, 7 * SECOND);
        assert!(!case.network.nodes[CLIENT].shared.has_streams());
        assert_eq!(get_sender(&mut case).outcome, Some(Outcome::Reset));
    }
}

#[test]
fn client_that_shuts_down_opens_no_stream() {
    let mut case = open_stream(EXIT, 200);
    case.network.nodes[CLIENT].post_command(0, Command::ResetStreams);
    case.client.open_stream(&mut case.network, EXIT, (100, 100));
    case.network.server_write_limit = 0;
    run_for(&mut case, SECOND);
    assert_eq!((case.network.servers.len(), count_streams(&case)), (1, 0));
}

#[test]
fn complete_exchange_succeeds_although_the_exit_dies_before_it_is_read() {
    let mut case = open_stream(EXIT, 600_000);
    get_application(&mut case).is_reading = false;
    for get_end in UPLOAD {
        get_end(&mut case).write_limit = usize::MAX;
    }
    run_for(&mut case, 5 * SECOND);
    case.network.restart_node(EXIT);
    run_for(&mut case, 10 * SECOND);
    assert_eq!(read_remainder(&mut case, get_application), 600_001);
    let expected = StreamEvent::Closed(Ok(()));
    assert_eq!(case.client.streams[0].last_event, Some(expected));
}

/// Returns the application's wire and the client's side of it, once the client probes that.
fn block_upload() -> (Case, Wire, usize) {
    let mut case = open_stream(EXIT, 100_000);
    let (index, side) = get_application(&mut case).locate_peer();
    let wire = case.network.wires[index].clone();
    case.network.wires.last().unwrap().set_capacity(10_000);
    get_server(&mut case).is_reading = false;
    get_application(&mut case).write_limit = 100_000;
    case.run_until(|_| wire.has_keepalive(side));
    (case, wire, side)
}

/// Unanswered probes would reset the stream of an application whose host is suspended.
#[test]
fn client_stops_probing_its_application_once_a_blocked_upload_has_drained() {
    let (mut case, wire, side) = block_upload();
    get_server(&mut case).is_reading = true;
    run_for(&mut case, MINUTE);
    assert!(!wire.has_keepalive(side));
}

#[test]
fn client_probes_the_application_of_a_blocked_upload_only_while_its_host_answers() {
    let (mut case, wire, side) = block_upload();
    wire.send_keepalive_probes();
    run_for(&mut case, 10 * SECOND);
    assert!(!wire.has_keepalive(side));
    wire.answer_keepalive_probes();
    run_for(&mut case, 10 * SECOND);
    assert!(wire.has_keepalive(side));
}

#[test]
fn server_gets_a_reset_after_a_complete_upload_only_if_the_application_has_aborted() {
    for (delay, expects_reset) in [(SECOND, true), (MINUTE, true), (MINUTE, false)] {
        let mut case = open_stream(EXIT, 100_000);
        let wire = case.network.wires.last().unwrap().clone();
        get_server(&mut case).is_reading = false;
        get_application(&mut case).write_limit = usize::MAX;
        run_for(&mut case, delay);
        if !expects_reset {
            let application_wire = case
                .network
                .wires
                .iter()
                .find(|other| other.has_keepalive(0) || other.has_keepalive(1));
            application_wire.unwrap().send_keepalive_probes();
        }
        get_application(&mut case).reset_connection();
        run_for(&mut case, 2 * SECOND);
        assert_eq!((count_streams(&case), wire.is_reset(1)), (0, expects_reset));
        assert_eq!(read_remainder(&mut case, get_server), 100_001);
    }
}

#[test]
fn sender_keeps_moving_after_its_reader_has_slowed_down() {
    for [get_sender, get_receiver] in [DOWNLOAD, UPLOAD] {
        let mut case = open_stream(ENDPOINT, 10 * LARGE_SIZE);
        get_sender(&mut case).write_limit = usize::MAX;
        case.run_until(|case| get_receiver(case).read_bytes > 2 * LARGE_SIZE);
        get_receiver(&mut case).is_reading = false;
        run_for(&mut case, 5 * SECOND);
        let written_bytes = get_sender(&mut case).written_bytes;
        for _ in 0..20 {
            let receiver = get_receiver(&mut case);
            receiver.is_reading = true;
            receiver.exchange_bytes(30_000);
            receiver.is_reading = false;
            run_for(&mut case, SECOND);
        }
        let byte_count = get_sender(&mut case).written_bytes - written_bytes;
        assert!(byte_count > 300_000, "{byte_count}");
    }
}

#[test]
fn client_that_shuts_down_sends_no_reset_after_a_complete_download() {
    let mut case = open_stream(EXIT, 100_000);
    get_application(&mut case).is_reading = false;
    get_server(&mut case).write_limit = usize::MAX;
    run_for(&mut case, 2 * ACKNOWLEDGEMENT_DELAY);
    case.network.nodes[CLIENT].post_command(0, Command::ResetStreams);
    run_for(&mut case, 2 * SECOND);
    assert_eq!(count_streams(&case), 0);
    assert!(get_application(&mut case).is_connected());
    assert_eq!(read_remainder(&mut case, get_application), 100_001);
}

#[test]
fn client_that_shuts_down_reports_no_success_for_an_unacknowledged_upload() {
    let mut case = open_idle_stream(EXIT, 1, (400_000, 200));
    get_server(&mut case).write_limit = usize::MAX;
    run_for(&mut case, SECOND);
    get_server(&mut case).is_reading = false;
    get_application(&mut case).write_limit = usize::MAX;
    run_for(&mut case, 5 * SECOND);
    case.network.nodes[CLIENT].post_command(0, Command::ResetStreams);
    run_for(&mut case, 2 * SECOND);
    let event = case.client.streams[0].last_event;
    assert!(
        matches!(event, Some(StreamEvent::Closed(Err(_)))),
        "{event:?}"
    );
}

#[test]
fn killed_node_resets_a_socket_with_its_end_of_file_only_if_input_is_lost() {
    for (node, [get_sender, get_receiver]) in [(EXIT, UPLOAD), (CLIENT, DOWNLOAD)] {
        for has_lost_input in [false, true] {
            let mut case = open_stream(EXIT, 100_000);
            get_receiver(&mut case).is_reading = false;
            get_sender(&mut case).write_limit = usize::MAX;
            run_for(&mut case, 2 * ACKNOWLEDGEMENT_DELAY);
            if has_lost_input {
                case.network.nodes[MIDDLE].is_paused = true;
                get_receiver(&mut case).write_limit = 1000;
                run_for(&mut case, SECOND / 10);
            }
            case.network.restart_node(node);
            run_for(&mut case, SECOND / 10);
            let is_reset = !get_receiver(&mut case).is_connected();
            assert_eq!(is_reset, has_lost_input, "node {node}");
        }
    }
}

#[test]
fn upload_is_released_fifteen_minutes_after_its_application_stops_receiving() {
    for is_server_resuming in [false, true] {
        let mut case = open_stream(EXIT, LARGE_SIZE);
        get_server(&mut case).is_reading = false;
        get_application(&mut case).write_limit = LARGE_SIZE;
        run_for(&mut case, 5 * SECOND);
        let locator = case.client.streams[0].locator;
        case.network.nodes[CLIENT]
            .post_to_stream(locator, StreamCommand::StopReceiving { is_orderly: false });
        (0..14).for_each(|_| run_for(&mut case, MINUTE));
        if is_server_resuming {
            get_server(&mut case).is_reading = true;
            case.run_until(|case| get_server(case).read_bytes == LARGE_SIZE);
        } else {
            run_for(&mut case, 2 * MINUTE);
            assert_eq!(count_streams(&case), 0);
        }
    }
}

#[test]
fn upload_whose_proxy_reports_an_orderly_close_ends_without_a_reset() {
    let mut case = open_stream(EXIT, 100_000);
    let (wire, locator) = (
        case.network.wires.last().unwrap().clone(),
        case.client.streams[0].locator,
    );
    get_server(&mut case).is_reading = false;
    run_for(&mut case, 2 * ACKNOWLEDGEMENT_DELAY);
    let command = StreamCommand::StopReceiving { is_orderly: true };
    case.network.nodes[CLIENT].post_to_stream(locator, command);
    run_for(&mut case, SECOND);
    get_application(&mut case).write_limit = usize::MAX;
    run_for(&mut case, 5 * SECOND);
    assert_eq!((count_streams(&case), wire.is_reset(1)), (0, false));
    assert_eq!(read_remainder(&mut case, get_server), 100_001);
}

/// The receiver has not read its complete transfer, and then writes a few bytes.
fn reply_after_transfer([get_sender, get_receiver]: [Accessor; 2]) -> Case {
    let mut case = open_stream(EXIT, 100_000);
    get_receiver(&mut case).is_reading = false;
    get_sender(&mut case).write_limit = usize::MAX;
    run_for(&mut case, SECOND);
    get_receiver(&mut case).write_limit = 1000;
    case
}

#[test]
fn end_of_file_is_acknowledged_without_a_timer() {
    for phase_ms in [0, 50, 100, 150] {
        let mut case = reply_after_transfer(DOWNLOAD);
        get_application(&mut case).is_reading = true;
        run_for(&mut case, SECOND + Duration::from_millis(phase_ms));
        assert_eq!(count_streams(&case), 2);
        get_application(&mut case).write_limit = usize::MAX;
        case.run_until(|case| get_server(case).has_read_end);
        run_for(&mut case, Duration::from_millis(20));
        assert_eq!(count_streams(&case), 0);
    }
}

#[test]
fn killed_node_sends_no_reset_for_input_that_has_just_arrived() {
    for node in [CLIENT, EXIT] {
        for direction @ [_, get_receiver] in [DOWNLOAD, UPLOAD] {
            let mut case = reply_after_transfer(direction);
            run_for(&mut case, SECOND);
            case.network.restart_node(node);
            run_for(&mut case, 7 * SECOND);
            assert!(get_receiver(&mut case).is_connected(), "node {node}");
        }
    }
}

#[test]
fn client_that_shuts_down_exchanges_the_last_acknowledgements() {
    for direction @ [get_sender, get_receiver] in [DOWNLOAD, UPLOAD] {
        let mut case = reply_after_transfer(direction);
        case.run_until(|case| get_sender(case).read_bytes == 1000);
        case.network.nodes[CLIENT].post_command(0, Command::ResetStreams);
        run_for(&mut case, 2 * SECOND);
        assert_eq!(count_streams(&case), 0);
        assert!(get_receiver(&mut case).is_connected());
    }
}

#[test]
fn stream_is_released_if_its_end_of_file_follows_the_departure_of_its_application() {
    let mut case = open_stream(EXIT, 1000);
    get_application(&mut case).write_limit = usize::MAX;
    run_for(&mut case, SECOND);
    let locator = case.client.streams[0].locator;
    let command = StreamCommand::StopReceiving { is_orderly: false };
    case.network.nodes[MIDDLE].is_paused = true;
    get_server(&mut case).write_limit = usize::MAX;
    run_for(&mut case, SECOND / 100);
    case.network.nodes[CLIENT].post_to_stream(locator, command);
    case.network.nodes[MIDDLE].is_paused = false;
    run_for(&mut case, 5 * SECOND);
    assert_eq!(count_streams(&case), 0);
}

#[test]
fn far_end_releases_a_stream_whose_final_acknowledgement_was_lost() {
    for far_end in [EXIT, ENDPOINT] {
        let mut case = open_stream(far_end, 100);
        get_application(&mut case).write_limit = usize::MAX;
        run_for(&mut case, 15 * SECOND);
        case.network.nodes[CLIENT].is_paused = true;
        get_server(&mut case).write_limit = usize::MAX;
        run_in_steps(&mut case, SECOND / 2);
        start_outage(&mut case);
        case.network.nodes[CLIENT].is_paused = false;
        assert_eq!(read_remainder(&mut case, get_application), 101);
        end_outage_after(&mut case, MINUTE);
        run_for(&mut case, 10 * SECOND);
        assert_eq!(count_streams(&case), 0);
        assert_eq!(
            case.client.streams[0].last_event,
            Some(StreamEvent::Closed(Ok(())))
        );
    }
}

#[test]
fn client_learns_of_a_complete_upload_after_an_outage_that_took_its_final_acknowledgement() {
    check_lost_final_acknowledgement(false);
}

#[test]
fn client_learns_of_a_complete_upload_whose_final_acknowledgement_an_upgrade_took() {
    check_lost_final_acknowledgement(true);
}

fn check_lost_final_acknowledgement(is_upgraded: bool) {
    for far_end in [EXIT, ENDPOINT] {
        let mut case = open_stream(far_end, 100);
        get_server(&mut case).write_limit = usize::MAX;
        run_for(&mut case, 15 * SECOND);
        get_application(&mut case).write_limit = usize::MAX;
        case.run_until(|case| get_server(case).has_read_end);
        start_outage(&mut case);
        run_for(&mut case, SECOND);
        assert_eq!(
            case.network.nodes[far_end].shared.get_load().stream_count,
            0
        );
        if is_upgraded {
            case.network.upgrade_idle_node(far_end);
        }
        (0..9).for_each(|_| run_for(&mut case, MINUTE));
        end_outage_after(&mut case, MINUTE);
        run_for(&mut case, 10 * SECOND);
        assert_eq!(
            case.client.streams[0].last_event,
            Some(StreamEvent::Closed(Ok(())))
        );
    }
}

#[test]
fn finished_stream_does_not_wait_for_a_circuit_when_its_client_shuts_down() {
    let mut case = open_stream(EXIT, 100);
    get_application(&mut case).write_limit = usize::MAX;
    run_for(&mut case, 15 * SECOND);
    get_server(&mut case).write_limit = usize::MAX;
    pause_node(&mut case, CLIENT, SECOND / 2);
    start_outage(&mut case);
    assert_eq!(read_remainder(&mut case, get_application), 101);
    run_for(&mut case, SECOND);
    assert!(case.network.nodes[CLIENT].shared.has_streams());
    case.network.nodes[CLIENT].post_command(0, Command::ResetStreams);
    run_for(&mut case, 5 * SECOND);
    assert!(!case.network.nodes[CLIENT].shared.has_streams());
    assert_eq!(
        case.client.streams[0].last_event,
        Some(StreamEvent::Closed(Ok(())))
    );
}

#[test]
fn far_end_releases_a_stream_whose_reply_and_end_find_no_application() {
    for far_end in [EXIT, ENDPOINT] {
        let mut case = open_stream(far_end, 100);
        get_application(&mut case).write_limit = usize::MAX;
        run_for(&mut case, 15 * SECOND);
        case.network.nodes[CLIENT].is_paused = true;
        get_application(&mut case).reset_connection();
        get_server(&mut case).write_limit = usize::MAX;
        run_in_steps(&mut case, SECOND / 2);
        start_outage(&mut case);
        case.network.nodes[CLIENT].is_paused = false;
        end_outage_after(&mut case, MINUTE);
        run_for(&mut case, 10 * SECOND);
        assert_eq!(count_streams(&case), 0);
    }
}

#[test]
fn far_end_releases_a_reset_stream_wherever_a_fault_interrupts_its_end() {
    for step_count in 0..12 {
        let mut case = open_stream(EXIT, 1000);
        run_for(&mut case, SECOND);
        case.network.nodes[CLIENT].is_paused = true;
        get_server(&mut case).write_limit = 500;
        run_in_steps(&mut case, SECOND / 100);
        get_server(&mut case).reset_connection();
        run_in_steps(&mut case, SECOND / 10);
        case.network.nodes[CLIENT].is_paused = false;
        (0..step_count).for_each(|_| run_in_steps(&mut case, SECOND / 1000));
        start_outage(&mut case);
        end_outage_after(&mut case, 10 * SECOND);
        run_for(&mut case, MINUTE);
        assert_eq!(get_application(&mut case).read_bytes, 500);
        assert_eq!(count_streams(&case), 0, "step_count {step_count}");
    }
}

/// The fuzzer's input selects a half-closed server whose socket takes one byte at a time.
#[test]
fn half_closed_server_that_reads_in_small_steps_causes_no_violation() {
    super::run_case(include_bytes!("small_reads_case.bin"));
}

/// The fuzzer's input selects eight uploads that share each cell, to half-closed servers.
#[test]
fn separate_acknowledgements_of_a_shared_cell_cause_no_violation() {
    super::run_case(include_bytes!("shared_cells_case.bin"));
}

#[test]
fn reset_that_a_long_outage_has_lost_keeps_its_reason() {
    for step_count in 0..12 {
        let mut case = open_stream(EXIT, 1000);
        run_for(&mut case, 15 * SECOND);
        case.network.nodes[CLIENT].is_paused = true;
        get_server(&mut case).reset_connection();
        (0..step_count).for_each(|_| run_in_steps(&mut case, SECOND / 1000));
        start_outage(&mut case);
        case.network.nodes[CLIENT].is_paused = false;
        end_outage_after(&mut case, 100 * SECOND);
        run_for(&mut case, 10 * SECOND);
        let expected = StreamEvent::Closed(Err(ResetReason::ConnectionReset));
        assert_eq!(
            case.client.streams[0].last_event,
            Some(expected),
            "step_count {step_count}"
        );
    }
}

/// The fuzzer's input selects two uploads on separate circuits, and a move request for one of them.
#[test]
fn resumed_upload_continues_at_an_offset_that_its_far_end_has() {
    super::run_case(include_bytes!("rejected_resume_case.bin"));
}
