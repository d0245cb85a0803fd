//! A client reports success, and loses its network before its far end learns of that.

use std::time::Duration;

use finchway_protocol::stream::DEFAULT_RESUME_TIMEOUT;

use super::{
    application::Outcome,
    case::Case,
    choices::Choices,
    network::{ENDPOINT, EXIT},
    stream_tests::{GUARD, SECOND, get_application},
    tests::run_for,
};
use crate::StreamEvent;

/// The server writes `banner_length` bytes when it accepts, and the application its request in the outage.
fn run_until_outage_ends(far_end: usize, banner_length: usize, duration: Duration) -> Case {
    let mut case = Case::new(&mut Choices(&[]));
    (case.network.nodes[far_end].shared).set_resume_timeout(DEFAULT_RESUME_TIMEOUT);
    (case.client).open_stream(&mut case.network, far_end, (100, 100));
    case.network.server_write_limit = banner_length;
    get_application(&mut case).write_limit = 0;
    while case.client.streams[0].last_event != Some(StreamEvent::Opened) {
        case.run_round(usize::MAX, Duration::from_micros(10));
    }
    (case.client.is_offline, case.network.nodes[GUARD].is_paused) = (true, true);
    get_application(&mut case).write_limit = usize::MAX;
    (0..duration.as_secs()).for_each(|_| run_for(&mut case, SECOND));
    (case.client.is_offline, case.network.nodes[GUARD].is_paused) = (false, false);
    case.network.server_write_limit = usize::MAX;
    case.network.servers[0].1.write_limit = usize::MAX;
    case
}

fn run_outage_after_open(far_end: usize, banner_length: usize, duration: Duration) -> Case {
    let mut case = run_until_outage_ends(far_end, banner_length, duration);
    case.finish_streams();
    case
}

fn list_server_results(case: &Case) -> Vec<(usize, Option<Outcome>)> {
    let servers = case.network.servers.iter();
    servers
        .map(|(_, server)| (server.read_bytes, server.outcome))
        .collect()
}

#[test]
fn request_after_an_unconfirmed_open_arrives_once_on_the_first_connection() {
    for far_end in [EXIT, ENDPOINT] {
        for seconds in [70, 840] {
            let mut case = run_outage_after_open(far_end, 0, seconds * SECOND);
            case.check_outcomes();
            assert_eq!(
                list_server_results(&case),
                [(100, Some(Outcome::Completed))]
            );
            case.check_release();
        }
    }
}

#[test]
fn unconfirmed_open_keeps_a_connection_whose_server_has_sent_data() {
    for far_end in [EXIT, ENDPOINT] {
        let case = run_outage_after_open(far_end, 20, 70 * SECOND);
        case.check_outcomes();
        assert_eq!(
            list_server_results(&case),
            [(100, Some(Outcome::Completed))]
        );
    }
}

#[test]
fn unconfirmed_open_expires_with_the_resume_timeout() {
    let mut case = run_outage_after_open(EXIT, 0, DEFAULT_RESUME_TIMEOUT + 20 * SECOND);
    assert_eq!(get_application(&mut case).outcome, Some(Outcome::Reset));
    assert_eq!(list_server_results(&case), [(0, Some(Outcome::Reset))]);
}

#[test]
fn unconfirmed_open_resumes_although_a_new_connection_would_fail() {
    let mut case = run_until_outage_ends(EXIT, 0, 70 * SECOND);
    case.network.rejects_next_stream = true;
    case.finish_streams();
    case.check_outcomes();
}

/// A known issue. See `journal/bugs/n-unconfirmed-open-expires.md`.
#[test]
#[should_panic(expected = "the first far end still has the stream")]
fn open_that_its_client_has_repeated_at_another_far_end_is_released() {
    let mut case = Case::new(&mut Choices(&[]));
    let exit = case.network.nodes[EXIT].shared.clone();
    exit.set_resume_timeout(DEFAULT_RESUME_TIMEOUT);
    (case.client).open_stream(&mut case.network, EXIT, (100, 100));
    (
        case.network.server_write_limit,
        get_application(&mut case).write_limit,
    ) = (0, 0);
    case.run_until(|case| !case.network.servers.is_empty());
    (case.client.is_offline, case.network.nodes[GUARD].is_paused) = (true, true);
    run_for(&mut case, 10 * SECOND);
    case.client.streams[0].far_end = ENDPOINT;
    (case.client.is_offline, case.network.nodes[GUARD].is_paused) = (false, false);
    (0..70).for_each(|_| run_for(&mut case, SECOND));
    assert_eq!(case.network.servers.len(), 2);
    assert_eq!(
        exit.get_load().stream_count,
        0,
        "the first far end still has the stream"
    );
}

#[test]
fn data_before_the_confirmation_is_reported_at_once() {
    for write_limit in [0, 100] {
        let mut case = Case::new(&mut Choices(&[]));
        (case.client).open_stream(&mut case.network, EXIT, (100, 100));
        get_application(&mut case).write_limit = write_limit;
        let mut is_reported = false;
        while case.client.streams[0].last_event != Some(StreamEvent::Opened) {
            is_reported = case.client.streams[0].has_early_data;
            case.run_round(usize::MAX, Duration::from_micros(10));
        }
        assert_eq!(is_reported, write_limit > 0);
    }
}

#[test]
fn request_that_an_outage_has_kept_from_its_far_end_for_minutes_runs_once() {
    let mut case = Case::new(&mut Choices(&[]));
    run_for(&mut case, 10 * SECOND);
    (case.client).open_stream(&mut case.network, EXIT, (100, 100));
    get_application(&mut case).write_limit = usize::MAX;
    while !case.client.streams[0].has_early_data {
        case.run_round(usize::MAX, Duration::from_micros(10));
    }
    (case.client.is_offline, case.network.nodes[GUARD].is_paused) = (true, true);
    (0..600).for_each(|_| run_for(&mut case, SECOND));
    assert!(case.network.servers.is_empty());
    (case.client.is_offline, case.network.nodes[GUARD].is_paused) = (false, false);
    case.finish_streams();
    case.check_outcomes();
    assert_eq!(
        list_server_results(&case),
        [(100, Some(Outcome::Completed))]
    );
}
