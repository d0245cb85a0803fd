//! A node keeps the streams that it has admitted, and those whose reader has stopped do not slow others.

use std::time::Duration;

use super::{
    application::{Application, Outcome},
    case::Case,
    choices::Choices,
    network::{CLIENT, ENDPOINT, EXIT},
    tests::run_for,
};

const EXIT_MEMORY: u64 = 32 << 20;
const DOWNLOAD_BYTES: usize = 8 << 20;

/// Each of these rounds delays every hop by 5 ms.
fn run_slow_rounds(case: &mut Case, is_done: impl Fn(&Case) -> bool) {
    let deadline = case.network.now + Duration::from_secs(100);
    while !is_done(case) {
        case.run_round(usize::MAX, Duration::from_millis(5));
        assert!(case.network.now < deadline);
    }
}

/// Returns the virtual time that a download takes.
fn time_download(case: &mut Case) -> Duration {
    let started_at = case.network.now;
    case.client
        .open_stream(&mut case.network, EXIT, (1, DOWNLOAD_BYTES));
    run_slow_rounds(case, |case| {
        case.client
            .streams
            .last()
            .unwrap()
            .application
            .as_ref()
            .unwrap()
            .read_bytes
            == DOWNLOAD_BYTES
    });
    case.network.now - started_at
}

/// Returns the case, once it has checked the speed of a download beside the stalled uploads.
fn stall_uploads(upload_count: usize) -> Case {
    let mut case = create_case(EXIT, EXIT_MEMORY);
    time_download(&mut case);
    run_for(&mut case, Duration::from_secs(20));
    let expected_duration = time_download(&mut case);
    for _ in 0..upload_count {
        let index = case.network.servers.len();
        case.client
            .open_stream(&mut case.network, EXIT, (4 << 20, 1));
        run_slow_rounds(&mut case, |case| {
            case.network
                .servers
                .get(index)
                .is_some_and(|(_, server)| server.read_bytes > 500_000)
        });
        case.network.servers[index].1.is_reading = false;
    }
    run_for(&mut case, Duration::from_secs(20));
    let duration = time_download(&mut case);
    assert!(
        duration < expected_duration * 3 / 2,
        "{duration:?}, expected {expected_duration:?}"
    );
    // A slow reader of such an upload can show no progress for over 70 s.
    run_for(&mut case, Duration::from_secs(70));
    case.network
        .servers
        .iter_mut()
        .for_each(|(_, server)| server.is_reading = true);
    case.finish_streams();
    case
}

#[test]
fn stalled_uploads_survive_and_slow_no_download() {
    stall_uploads(35).check_outcomes();
}

#[test]
fn only_the_largest_of_too_many_stalled_uploads_are_reset() {
    let case = stall_uploads(100);
    let servers = case.network.servers.iter();
    let reset_count = servers
        .filter(|(_, server)| server.outcome == Some(Outcome::Reset))
        .count();
    assert!((1..50).contains(&reset_count), "reset_count {reset_count}");
}

// Each count gives the evictions another phase. These are three tests so that they run in parallel.
#[test]
fn a_download_stays_fast_beside_130_or_180_evicted_uploads() {
    stall_uploads(130);
    stall_uploads(180);
}

#[test]
fn a_download_stays_fast_beside_140_or_170_evicted_uploads() {
    stall_uploads(140);
    stall_uploads(170);
}

#[test]
fn a_download_stays_fast_beside_150_or_160_evicted_uploads() {
    stall_uploads(150);
    stall_uploads(160);
}

#[test]
fn a_fast_reader_gets_a_window_although_backlogs_fill_the_elastic_memory() {
    let mut case = create_case(CLIENT, 128 << 20);
    let idle_duration = time_download(&mut case);
    open_idle_streams(&mut case, CLIENT, (1 << 20, 1), 240);
    // Together, the receive buffers of these uploads exceed half of the limit.
    run_slow_readers(&mut case, 4);
    case.network.server_write_limit = usize::MAX;
    assert!(case.network.nodes[CLIENT].shared.get_load().queue_memory > 64 << 20);
    let duration = time_download(&mut case);
    assert!(
        duration < 8 * idle_duration,
        "{duration:?}, idle {idle_duration:?}"
    );
}

/// Returns what an exit receives in 20 s of an upload whose server has slowed down to 30 kB/s.
/// The exit has `memory_limit` bytes during that time. Returns `None` if it evicts the stream.
fn count_slow_upload_bytes(memory_limit: u64) -> Option<u64> {
    let mut case = Case::new(&mut Choices(&[]));
    case.client
        .open_stream(&mut case.network, EXIT, (24 << 20, 1));
    run_slow_rounds(&mut case, |case| {
        (case.network.servers.first()).is_some_and(|(_, server)| server.read_bytes > 4 << 20)
    });
    let read_slowly = |case: &mut Case| {
        for _ in 0..20 {
            let server = &mut case.network.servers[0].1;
            server.is_reading = true;
            server.exchange_bytes(30_000);
            server.is_reading = false;
            run_for(case, Duration::from_secs(1));
        }
        let statistics = case.network.nodes[EXIT].shared.sum_statistics();
        (statistics.eviction_counts == [0, 0]).then_some(statistics.received_bytes)
    };
    let previous_bytes = read_slowly(&mut case).unwrap();
    case.network.nodes[EXIT]
        .shared
        .set_memory_limit(memory_limit);
    Some(read_slowly(&mut case)? - previous_bytes)
}

#[test]
fn a_slow_reader_that_fills_the_memory_for_windows_is_not_evicted() {
    assert!(count_slow_upload_bytes(16 << 20).unwrap() > 200_000);
}

#[test]
fn a_slow_reader_beyond_its_memory_share_returns_most_credit_to_its_sender() {
    let byte_count = count_slow_upload_bytes(64 << 20).unwrap();
    assert!(byte_count > 500_000, "byte_count {byte_count}");
}

#[test]
fn a_slow_reader_is_not_evicted_while_admission_refuses() {
    // The stream holds about 11 MB.
    assert!(count_slow_upload_bytes(13 << 20).unwrap() > 200_000);
}

#[test]
fn a_reload_that_lowers_the_limit_evicts_no_transfer_that_is_read() {
    for (node, sizes) in [(EXIT, (3 << 20, 1)), (CLIENT, (1, 3 << 20))] {
        let mut case = Case::new(&mut Choices(&[]));
        open_idle_streams(&mut case, node, sizes, 10);
        case.network.server_write_limit = usize::MAX;
        run_slow_readers(&mut case, 5);
        let shared = case.network.nodes[node].shared.clone();
        shared.reload_memory_limit(100_000);
        run_slow_readers(&mut case, 5);
        assert!(shared.get_load().lacks_stream_memory);
        assert_eq!(
            shared.sum_statistics().eviction_counts,
            [0, 0],
            "node {node}"
        );
    }
}

const SMALL_MEMORY: u64 = 2 << 20;

fn create_case(node: usize, memory_limit: u64) -> Case {
    let case = Case::new(&mut Choices(&[]));
    case.network.nodes[node]
        .shared
        .set_memory_limit(memory_limit);
    case
}

fn get_application(case: &mut Case, index: usize) -> &mut Application {
    case.client.streams[index].application.as_mut().unwrap()
}

/// Opens up to `max_count` streams that send nothing yet, for as long as `node` admits them.
fn open_idle_streams(case: &mut Case, node: usize, sizes: (usize, usize), max_count: usize) {
    case.network.server_write_limit = 0;
    for _ in 0..max_count {
        if case.network.nodes[node]
            .shared
            .get_load()
            .lacks_stream_memory
        {
            break;
        }
        let index = case.client.streams.len();
        let far_end = if node == ENDPOINT { ENDPOINT } else { EXIT };
        case.client.open_stream(&mut case.network, far_end, sizes);
        get_application(case, index).write_limit = 0;
        case.run_round(usize::MAX, Duration::from_millis(1));
    }
    run_for(case, Duration::from_secs(1));
}

/// Lets every program write, and has it read only 10 kB/s for `seconds`.
fn run_slow_readers(case: &mut Case, seconds: usize) {
    for _ in 0..seconds {
        let streams = case.client.streams.iter_mut();
        let servers = case.network.servers.iter_mut().map(|(_, server)| server);
        for program in servers.chain(streams.filter_map(|stream| stream.application.as_mut())) {
            (program.write_limit, program.is_reading) = (usize::MAX, true);
            program.exchange_bytes(10_000);
            program.is_reading = false;
        }
        run_for(case, Duration::from_secs(1));
    }
}

/// Fills `node` with idle streams, which then all start to transfer `sizes` to slow readers.
fn check_admitted_streams_are_kept(node: usize, sizes: (usize, usize)) {
    let mut case = create_case(node, SMALL_MEMORY);
    case.network.wire_settings.capacity = 16 * 1024;
    open_idle_streams(&mut case, node, sizes, 250);
    let stream_count = case.client.streams.len();
    assert!(
        (50..250).contains(&stream_count),
        "stream_count {stream_count}"
    );
    run_slow_readers(&mut case, 25);
    assert_eq!(
        case.network.nodes[node]
            .shared
            .sum_statistics()
            .eviction_counts,
        [0, 0]
    );
    for index in 0..stream_count {
        let read_bytes =
            get_application(&mut case, index).read_bytes + case.network.servers[index].1.read_bytes;
        assert!(
            read_bytes > 200_000,
            "stream {index} moved {read_bytes} bytes"
        );
    }
}

#[test]
fn a_client_keeps_the_slow_downloads_that_it_has_admitted() {
    check_admitted_streams_are_kept(CLIENT, (1, 600_000));
}

#[test]
fn a_client_keeps_the_slow_uploads_that_it_has_admitted() {
    check_admitted_streams_are_kept(CLIENT, (600_000, 1));
}

#[test]
fn an_exit_keeps_the_slow_uploads_that_it_has_admitted() {
    check_admitted_streams_are_kept(EXIT, (600_000, 1));
}

#[test]
fn an_endpoint_keeps_the_slow_downloads_that_it_has_admitted() {
    check_admitted_streams_are_kept(ENDPOINT, (1, 600_000));
}

#[test]
fn a_client_keeps_its_send_buffers_within_tcp_memory() {
    let mut case = create_case(CLIENT, 512 << 20);
    let shared = case.network.nodes[CLIENT].shared.clone();
    shared.set_tcp_memory_limit(4 << 20, false);
    open_idle_streams(&mut case, CLIENT, (1, 1 << 20), 50);
    run_slow_readers(&mut case, 5);
    // Each application has read for 4 s, and its own buffer is full.
    let confirmed_bytes = 50 * (40_000 + case.network.wire_settings.capacity as u64);
    let queued_bytes = shared.sum_statistics().received_bytes - confirmed_bytes;
    assert!(queued_bytes < 4 << 20, "queued_bytes {queued_bytes}");
    let socket_bytes = shared.get_socket_memory();
    for (factor, is_under_pressure, is_refused) in [
        (1, false, true),
        (2, false, false),
        (2, true, true),
        (5, true, false),
    ] {
        shared.set_tcp_memory_limit(factor * socket_bytes, is_under_pressure);
        assert_eq!(
            shared.get_load().lacks_stream_memory,
            is_refused,
            "factor {factor}"
        );
    }
}

/// Returns the time from the request of the stream at `index` to the end of its answer of `byte_count`.
fn time_answer(case: &mut Case, index: usize, byte_count: usize) -> Duration {
    let started_at = case.network.now;
    // An end of file would make the client acknowledge promptly anyway.
    get_application(case, index).write_limit = 1;
    let server_index = (case.network.servers.iter())
        .position(|(port, _)| *port == index)
        .unwrap();
    while get_application(case, index).read_bytes < byte_count {
        let server = &mut case.network.servers[server_index].1;
        server.write_limit = server.read_bytes * byte_count;
        case.run_round(usize::MAX, Duration::from_millis(5));
    }
    case.network.now - started_at
}

#[test]
fn idle_sessions_return_their_credit_and_regain_it_with_a_request() {
    const ANSWER_BYTES: usize = 100_000;

    let time_first_answer = |idle_count| {
        let mut case = create_case(CLIENT, 16 << 20);
        open_idle_streams(&mut case, CLIENT, (1, ANSWER_BYTES), 1 + idle_count);
        run_for(&mut case, Duration::from_secs(15));
        let reserved_bytes = case.network.nodes[CLIENT].shared.get_socket_memory();
        assert!(reserved_bytes < 3 << 20, "reserved_bytes {reserved_bytes}");
        time_answer(&mut case, idle_count, ANSWER_BYTES)
    };
    let [duration, expected_duration] = [200, 0].map(time_first_answer);
    assert!(
        duration <= expected_duration,
        "{duration:?}, expected {expected_duration:?}"
    );
}

#[test]
fn a_sender_without_spare_memory_gets_prompt_acknowledgements() {
    let mut case = create_case(EXIT, SMALL_MEMORY);
    open_idle_streams(&mut case, EXIT, (1, 100_000), 20);
    // The streams' state alone exceeds this.
    case.network.nodes[EXIT].shared.set_memory_limit(64 << 10);
    let duration = time_answer(&mut case, 0, 100_000);
    assert!(duration < Duration::from_secs(5), "duration {duration:?}");
}
