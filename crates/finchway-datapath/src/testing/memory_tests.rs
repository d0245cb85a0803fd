//! Streams whose reader has stopped must not slow the others.

use std::time::Duration;

use super::{
    application::Outcome,
    case::Case,
    choices::Choices,
    network::{CLIENT, EXIT},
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
    let mut case = Case::new(&mut Choices(&[]));
    case.network.nodes[EXIT]
        .shared
        .set_memory_limit(EXIT_MEMORY);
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
fn a_slow_reader_is_evicted_if_it_keeps_admission_refusing() {
    // The stream holds about 11 MB.
    assert_eq!(count_slow_upload_bytes(13 << 20), None);
}

#[test]
fn a_small_session_is_not_evicted_in_place_of_a_slow_upload() {
    check_session_outlasts_upload(300);
}

#[test]
fn a_feed_with_a_backlog_is_not_evicted_in_place_of_a_slow_upload() {
    check_session_outlasts_upload(30_000);
}

/// The session's server writes `backlog_bytes` while the client is paused.
fn check_session_outlasts_upload(backlog_bytes: usize) {
    let mut case = Case::new(&mut Choices(&[]));
    case.network.server_write_limit = 0;
    for sizes in [(24 << 20, 1), (1, backlog_bytes + 700)] {
        case.client.open_stream(&mut case.network, EXIT, sizes);
    }
    run_slow_rounds(&mut case, |case| {
        (case.network.servers.first()).is_some_and(|(_, server)| server.read_bytes > 4 << 20)
    });
    case.network.servers[0].1.is_reading = false;
    run_for(&mut case, Duration::from_secs(2));
    case.network.nodes[CLIENT].is_paused = true;
    case.network.servers[1].1.write_limit = backlog_bytes;
    run_for(&mut case, Duration::from_secs(25));
    case.network.nodes[EXIT].shared.set_memory_limit(10 << 20);
    run_for(&mut case, Duration::from_secs(5));
    let statistics = case.network.nodes[EXIT].shared.sum_statistics();
    assert_eq!(statistics.eviction_counts, [1, 0]);
    assert_eq!(case.network.servers[1].1.outcome, None);
}
