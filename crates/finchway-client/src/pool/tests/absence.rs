//! Which reports prove that a far end has lost its streams.

use std::{collections::HashSet, net::SocketAddr, sync::Arc, time::Duration};

use finchway_directory::Role;
use finchway_protocol::{
    frame::CircuitPurpose,
    handshake::OnionPublicKey,
    hop::HopRole,
    identity::Identity,
    onion::Report,
    reason::{ExtendFailure, TeardownReason},
};

use super::{
    network::{START_TIME, create_records, get_identity},
    simulation::{ENDPOINT, FULL, SILENT, STOPPED, Simulation},
};
use crate::{
    destination::Destination, error::StreamError, pool::Event, route::Hop, settings::PathSettings,
};

#[test]
fn exits_with_a_rejecting_firewall_do_not_reset_the_streams_of_a_paused_endpoint() {
    for rejecting_count in [1, 2] {
        let mut simulation = Simulation::start([2, 3, 3]);
        let mut indexes = vec![simulation.request_endpoint_stream()];
        simulation.advance_time(0.25);
        let working_exit = simulation.get_relays(indexes[0])[2];
        let exits = (0..3).map(|index| get_identity(Role::Exit, index));
        let exits = exits.filter(|exit| *exit != working_exit);
        simulation.rejected_links = exits
            .take(rejecting_count)
            .map(|exit| (exit, ENDPOINT))
            .collect();
        simulation.advance_time(5.0);
        simulation.fail_node(ENDPOINT, SILENT);
        // A request that has not opened fails after three refusals by any two exits.
        indexes.extend((rejecting_count == 1).then(|| simulation.request_endpoint_stream()));
        simulation.advance_time(20.0);
        simulation.faults.clear();
        simulation.advance_time(2.0);
        for index in indexes {
            let stream = &simulation.streams[index];
            assert!(stream.is_open, "{rejecting_count}: {:?}", stream.result);
        }
    }
}

#[test]
fn one_of_several_middles_cannot_declare_a_paused_exit_stopped() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.open_stream(0);
    let [_, middle, exit] = simulation.get_relays(index);
    simulation.rejected_links.insert((middle, exit));
    simulation.fail_node(exit, SILENT);
    simulation.advance_time(50.0);
    simulation.faults.clear();
    simulation.advance_time(2.0);
    assert!(simulation.streams[index].is_open);
}

#[test]
fn streams_of_a_killed_far_end_are_reset_promptly() {
    for (relay_count, path_count, seconds) in
        [(1, 1, 3.0), (2, 1, 1.0), (200, 1, 1.0), (200, 50, 1.5)]
    {
        for has_standby in [false, true] {
            let mut simulation = Simulation::start([2, relay_count, 1]);
            (0..path_count).for_each(|user_index| _ = simulation.request_stream(user_index, 443));
            simulation.advance_time(if has_standby { 60.0 } else { 0.2 });
            simulation.fail_node(get_identity(Role::Exit, 0), STOPPED);
            simulation.advance_time(seconds);
            for stream in &simulation.streams {
                assert_eq!(
                    stream.result,
                    Some(Err(StreamError::ExitStopped)),
                    "{relay_count} {path_count} {has_standby}"
                );
            }
        }
        let mut simulation = Simulation::start([2, 3, relay_count]);
        let index = simulation.request_endpoint_stream();
        simulation.advance_time(60.0);
        simulation.fail_node(ENDPOINT, STOPPED);
        simulation.advance_time(seconds);
        assert_eq!(
            simulation.streams[index].result,
            Some(Err(StreamError::EndpointStopped))
        );
    }
}

#[test]
fn reset_of_a_stream_that_timed_out_reaches_an_exit_that_returns_within_15_minutes() {
    for (downtime_seconds, offline_seconds, expected) in [
        (60.0, 0.0, true),
        (900.0, 1000.0, true),
        (960.0, 0.0, false),
    ] {
        let mut simulation = Simulation::start([2, 3, 2]);
        let index = simulation.open_stream(0);
        simulation.fail_node(simulation.get_relays(index)[2], SILENT);
        simulation.advance_time(56.0);
        assert!(simulation.streams[index].result.is_some());
        simulation.open_stream(0);
        simulation.advance_time(downtime_seconds - 57.0);
        simulation.set_offline(offline_seconds > 0.0);
        simulation.advance_time(offline_seconds);
        simulation.set_offline(false);
        simulation.faults.clear();
        simulation.advance_time(5.0);
        let stream = &simulation.streams[index];
        assert_eq!(
            (stream.is_reset_confirmed, stream.is_abandoned),
            (expected, false)
        );
    }
}

#[test]
fn reset_of_an_unanswered_open_reaches_its_far_end() {
    let mut simulation = Simulation::start([2, 3, 2]);
    simulation.answers_opens = false;
    let indexes = [
        simulation.request_stream(0, 443),
        simulation.request_endpoint_stream(),
    ];
    simulation.advance_time(31.0);
    simulation.answers_opens = true;
    simulation.advance_time(1.0);
    for index in indexes {
        let stream = &simulation.streams[index];
        assert_eq!(stream.result, Some(Err(StreamError::Timeout)));
        assert!(stream.is_reset_confirmed);
    }
}

#[test]
fn endpoint_stream_finds_the_exits_that_reach_its_endpoint() {
    for is_silent in [false, true] {
        let mut simulation = Simulation::start([2, 3, 6]);
        for link in (2..6).map(|index| (get_identity(Role::Exit, index), ENDPOINT)) {
            match is_silent {
                true => _ = simulation.link_delays.insert(link, Duration::MAX),
                false => _ = simulation.broken_links.insert(link),
            }
        }
        let index = simulation.request_endpoint_stream();
        simulation.advance_time(5.0);
        for _ in 0..4 {
            assert!(simulation.streams[index].is_open);
            simulation.faults.clear();
            simulation.advance_time(10.0);
            simulation.fail_node(simulation.get_relays(index)[2], SILENT);
            simulation.advance_time(5.0);
        }
    }
}

#[test]
fn request_for_an_endpoint_survives_the_rejecting_firewalls_of_two_exits() {
    let mut simulation = Simulation::start([2, 3, 3]);
    simulation.rejected_links = [0, 1]
        .map(|index| (get_identity(Role::Exit, index), ENDPOINT))
        .into();
    let index = simulation.request_endpoint_stream();
    simulation.advance_time(1.0);
    assert!(simulation.streams[index].is_open);
}

/// Returns two addresses of one endpoint.
fn create_endpoint_hops() -> [Arc<Hop>; 2] {
    [9443, 9444].map(|port| {
        let address = SocketAddr::from(([11, 9, 9, 9], port)).into();
        Arc::new(Hop::for_endpoint(
            ENDPOINT,
            address,
            OnionPublicKey([0; 32]),
        ))
    })
}

#[test]
fn stream_resumes_at_the_new_address_of_its_endpoint() {
    for outage_seconds in [0.0, 120.0] {
        let [previous, current] = create_endpoint_hops();
        let mut simulation = Simulation::start([2, 3, 3]);
        let index = simulation.request_destination(0, Destination::Endpoint(previous.clone()));
        simulation.advance_time(1.0);
        simulation.fail_node(previous.node_id, SILENT);
        simulation.advance_time(outage_seconds);
        assert!(!simulation.streams[index].is_open);
        simulation.send_event(Event::EndpointAddress { previous, current });
        simulation.advance_time(3.0);
        assert!(simulation.streams[index].is_open);
    }
}

#[test]
fn stream_survives_a_reload_with_a_wrong_endpoint_address() {
    let [correct, wrong] = create_endpoint_hops();
    let mut simulation = Simulation::start([2, 3, 3]);
    let index = simulation.request_destination(0, Destination::Endpoint(correct.clone()));
    simulation.advance_time(1.0);
    simulation.faults.insert(wrong.node_id, STOPPED);
    simulation.send_event(Event::EndpointAddress {
        previous: correct.clone(),
        current: wrong.clone(),
    });
    simulation.advance_time(20.0);
    assert!(simulation.streams[index].is_open);
    simulation.fail_node(correct.node_id, SILENT);
    simulation.advance_time(20.0);
    simulation.faults.remove(&correct.node_id);
    simulation.send_event(Event::EndpointAddress {
        previous: wrong,
        current: correct,
    });
    simulation.advance_time(3.0);
    assert!(
        simulation.streams[index].is_open,
        "{:?}",
        simulation.streams[index].result
    );
}

#[test]
fn refusals_at_an_outdated_address_reset_no_stream_of_the_same_endpoint() {
    let [current, outdated] = create_endpoint_hops();
    let mut simulation = Simulation::start([2, 3, 3]);
    let index = simulation.request_destination(0, Destination::Endpoint(current.clone()));
    simulation.advance_time(1.0);
    simulation.fail_node(current.node_id, SILENT);
    simulation.faults.insert(outdated.node_id, STOPPED);
    for _ in 0..20 {
        simulation.request_destination(1, Destination::Endpoint(outdated.clone()));
        simulation.advance_time(1.0);
    }
    simulation.faults.clear();
    simulation.advance_time(2.0);
    assert!(simulation.streams[index].is_open);
}

#[test]
fn unused_link_to_a_former_guard_does_not_hide_an_outage() {
    let mut simulation = Simulation::start([3, 3, 2]);
    let index = simulation.open_stream(0);
    let former_guard = simulation.get_relays(index)[0];
    simulation.send_event(Event::Reload(PathSettings {
        excluded_relays: [former_guard].into(),
        ..PathSettings::default()
    }));
    simulation.advance_time(5.0);
    // A link without circuits has no heartbeats, so an outage closes only the others.
    let guards = (0..3).map(|index| get_identity(Role::Guard, index));
    for guard in guards.filter(|guard| *guard != former_guard) {
        simulation.fail_node(guard, SILENT);
    }
    simulation.advance_time(75.0);
    simulation.faults.clear();
    simulation.advance_time(2.0);
    assert!(simulation.streams[index].is_open);
}

#[test]
fn simultaneous_requests_for_an_endpoint_survive_the_faster_refusals_of_some_exits() {
    let mut simulation = Simulation::start([2, 3, 4]);
    let links = [0, 1, 2, 3].map(|index| (get_identity(Role::Exit, index), ENDPOINT));
    simulation.rejected_links.extend(&links[..2]);
    for link in &links[2..] {
        simulation
            .link_delays
            .insert(*link, Duration::from_millis(150));
    }
    let hop = Arc::new(Hop {
        node_id: ENDPOINT,
        ..Hop::clone(&create_endpoint_hops()[0])
    });
    for user_index in 0..16 {
        simulation.request_destination(user_index, Destination::Endpoint(hop.clone()));
    }
    simulation.advance_time(10.0);
    for stream in &simulation.streams {
        assert!(stream.is_open, "{:?}", stream.result);
    }
}

#[test]
fn stream_waits_while_another_node_has_the_address_of_its_endpoint() {
    assert_resumes_at_new_address(TeardownReason::LinkClosed, ExtendFailure::WrongIdentity);
}

#[test]
fn stream_waits_while_another_host_refuses_connections_at_the_address_of_its_endpoint() {
    assert_resumes_at_new_address(TeardownReason::LinkTimeout, STOPPED);
}

/// `fault` is the answer of the endpoint's previous address.
fn assert_resumes_at_new_address(teardown_reason: TeardownReason, fault: ExtendFailure) {
    let [previous, current] = create_endpoint_hops();
    let mut simulation = Simulation::start([2, 3, 3]);
    let index = simulation.request_destination(0, Destination::Endpoint(previous.clone()));
    simulation.advance_time(1.0);
    simulation.teardown_reason = teardown_reason;
    simulation.fail_node(previous.node_id, fault);
    simulation.advance_time(60.0);
    simulation.send_event(Event::EndpointAddress { previous, current });
    simulation.advance_time(2.0);
    assert!(
        simulation.streams[index].is_open,
        "the stream has not resumed"
    );
}

#[test]
fn one_refused_connection_and_a_policy_rejection_reset_no_stream() {
    let mut simulation = Simulation::start([2, 3, 2]);
    let index = simulation.request_endpoint_stream();
    simulation.advance_time(5.0);
    simulation
        .rejected_links
        .insert((get_identity(Role::Exit, 0), ENDPOINT));
    simulation.fail_node(ENDPOINT, ExtendFailure::NotPermitted);
    simulation.advance_time(20.0);
    simulation.faults.clear();
    simulation.advance_time(2.0);
    assert!(simulation.streams[index].is_open);
}

#[test]
fn guard_that_conflicts_with_the_exit_does_not_hide_an_outage() {
    let mut records = create_records([1, 2, 1]);
    records[3].roles = vec![Role::Guard, Role::Exit].try_into().unwrap();
    let [guard, exit] = [0, 3].map(|index| records[index].identity);
    let settings = PathSettings {
        guards: vec![guard, exit],
        ..PathSettings::default()
    };
    let mut simulation = Simulation::start_with(&records, settings);
    let index = simulation.open_stream(0);
    // The second outage finds an idle link to the exit.
    for _ in 0..2 {
        simulation.faults.insert(exit, SILENT);
        simulation.links.remove(&exit);
        simulation.fail_node(guard, SILENT);
        simulation.advance_time(75.0);
        simulation.faults.clear();
        simulation.advance_time(2.0);
        assert!(simulation.streams[index].is_open);
    }
    simulation.fail_node(guard, SILENT);
    simulation.advance_time(62.0);
    assert_eq!(
        simulation.streams[index].result,
        Some(Err(StreamError::NoPath))
    );
}

#[test]
fn pause_of_the_client_does_not_count_toward_the_resume_timeout() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.open_stream(0);
    simulation.fail_node(get_identity(Role::Exit, 0), SILENT);
    simulation.advance_time(1.0);
    simulation.faults.clear();
    simulation.now += Duration::from_secs(65);
    simulation.advance_time(5.0);
    assert!(simulation.streams[index].is_open);
}

/// Tears down the circuits to `exit`, which then only `working_middle` of 200 middles can reach.
fn partition_exit(simulation: &mut Simulation, exit: Identity, working_middle: Option<Identity>) {
    let middles = (0..200).map(|index| get_identity(Role::Middle, index));
    let middles = middles.filter(|middle| Some(*middle) != working_middle);
    simulation.broken_links = middles.map(|middle| (middle, exit)).collect();
    simulation.fail_node(exit, SILENT);
    simulation.faults.clear();
}

#[test]
fn stream_whose_middles_cannot_reach_its_exit_resumes_over_that_of_another_stream() {
    for _ in 0..10 {
        let mut simulation = Simulation::start([2, 200, 1]);
        let [index, other_index] = [0, 1].map(|user_index| simulation.open_stream(user_index));
        let [_, middle, exit] = simulation.get_relays(other_index);
        partition_exit(&mut simulation, exit, Some(middle));
        simulation.advance_time(60.0);
        assert!(simulation.streams[index].is_open);
    }
}

#[test]
fn only_stream_of_an_exit_resumes_although_its_three_middles_cannot_reach_it() {
    for _ in 0..10 {
        let mut simulation = Simulation::start([2, 200, 200]);
        let index = simulation.open_stream(0);
        let exit = simulation.get_relays(index)[2];
        partition_exit(&mut simulation, exit, None);
        simulation.advance_time(10.0);
        let tried_middles = simulation.collect_hops(1);
        simulation
            .broken_links
            .retain(|(middle, _)| tried_middles.contains(middle));
        simulation.advance_time(50.0);
        assert!(
            simulation.streams[index].is_open,
            "the stream has not resumed"
        );
    }
}

#[test]
fn stream_waits_while_another_host_refuses_connections_at_the_address_of_its_exit() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.open_stream(0);
    simulation.teardown_reason = TeardownReason::LinkTimeout;
    simulation.fail_node(get_identity(Role::Exit, 0), STOPPED);
    simulation.advance_time(20.0);
    simulation.faults.clear();
    simulation.advance_time(5.0);
    assert!(
        simulation.streams[index].is_open,
        "the stream has not resumed"
    );
}

#[test]
fn reset_link_and_closed_port_reset_no_stream_without_a_closed_monitor_connection() {
    for far_end in [get_identity(Role::Exit, 0), ENDPOINT] {
        let mut simulation = Simulation::start([2, 3, 1]);
        let index = match far_end {
            ENDPOINT => simulation.request_endpoint_stream(),
            _ => simulation.request_stream(0, 443),
        };
        simulation.advance_time(5.0);
        simulation.stop_times.clear();
        simulation.fail_node(far_end, STOPPED);
        simulation.advance_time(20.0);
        simulation.faults.clear();
        simulation.advance_time(5.0);
        assert!(simulation.streams[index].is_open);
    }
}

#[test]
fn only_the_far_ends_own_report_of_a_stop_resets_a_stream() {
    for (is_endpoint, position, expected_error) in [
        (false, None, None),
        (false, Some(1), None),
        (false, Some(2), Some(StreamError::ExitStopped)),
        (true, Some(2), None),
        (true, Some(3), Some(StreamError::EndpointShutDown)),
    ] {
        let mut simulation = Simulation::start([2, 3, 2]);
        let index = match is_endpoint {
            true => simulation.request_endpoint_stream(),
            false => simulation.request_stream(0, 443),
        };
        simulation.advance_time(5.0);
        let reason = TeardownReason::Stopped;
        let circuit_id = simulation.streams[index].circuit_id.unwrap();
        simulation.close_circuit(circuit_id, Report { position, reason });
        simulation.advance_time(1.0);
        let stream = &simulation.streams[index];
        assert_eq!(stream.result, expected_error.map(Err), "{position:?}");
        assert!(expected_error.is_some() || stream.is_open);
    }
}

#[test]
fn report_of_a_stop_resets_the_far_ends_earlier_streams_on_other_circuits() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let earlier_index = simulation.open_stream(0);
    let reporter_index = simulation.open_stream(1);
    simulation.advance_time(10.0);
    // The exit may have restarted before this open, while a relay delayed the report.
    let later_index = simulation.open_stream(2);
    let circuit_id = simulation.streams[reporter_index].circuit_id.unwrap();
    let (position, reason) = (Some(2), TeardownReason::Stopped);
    simulation.close_circuit(circuit_id, Report { position, reason });
    simulation.advance_time(1.0);
    let results =
        [earlier_index, reporter_index, later_index].map(|index| simulation.streams[index].result);
    let reset = Some(Err(StreamError::ExitStopped));
    assert_eq!(results, [reset, reset, None]);
}

#[test]
fn stream_waits_15_minutes_if_only_one_middle_can_report_its_silent_exit() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.open_stream(0);
    for middle_index in [0, 1] {
        simulation.fail_node(get_identity(Role::Middle, middle_index), FULL);
    }
    simulation.fail_node(get_identity(Role::Exit, 0), SILENT);
    simulation.advance_time(890.0);
    assert_eq!(simulation.streams[index].result, None);
    simulation.advance_time(20.0);
    assert!(matches!(simulation.streams[index].result, Some(Err(_))));
}

#[test]
fn stream_of_a_killed_endpoint_is_reset_although_no_exit_saw_its_link_close() {
    for exit_count in [1, 3, 200] {
        let mut simulation = Simulation::start([2, 3, exit_count]);
        let index = simulation.request_endpoint_stream();
        simulation.advance_time(5.0);
        simulation.teardown_reason = TeardownReason::LinkTimeout;
        simulation.fail_node(ENDPOINT, STOPPED);
        simulation.advance_time(890.0);
        assert_eq!(simulation.streams[index].result, None);
        simulation.advance_time(20.0);
        assert!(
            matches!(simulation.streams[index].result, Some(Err(_))),
            "exit_count {exit_count}"
        );
    }
}

/// An exit caches the previous address of an endpoint's name for up to 9 minutes.
#[test]
fn stream_resumes_after_exits_found_a_closed_port_at_a_stale_address_of_its_endpoint() {
    let mut simulation = Simulation::start([2, 3, 3]);
    let index = simulation.request_endpoint_stream();
    simulation.advance_time(5.0);
    simulation.teardown_reason = TeardownReason::LinkTimeout;
    simulation.fail_node(ENDPOINT, STOPPED);
    simulation.advance_time(540.0);
    simulation.faults.clear();
    simulation.advance_time(30.0);
    assert!(simulation.streams[index].is_open);
}

/// A known issue. See `journal/bugs/n-endpoint-reset-regressions.md`.
#[test]
#[should_panic(expected = "the stream has not been reset")]
fn stream_of_a_killed_endpoint_is_reset_promptly_although_its_link_timed_out() {
    let mut simulation = Simulation::start([2, 3, 3]);
    let index = simulation.request_endpoint_stream();
    simulation.advance_time(5.0);
    simulation.teardown_reason = TeardownReason::LinkTimeout;
    simulation.fail_node(ENDPOINT, STOPPED);
    simulation.advance_time(5.0);
    assert!(
        simulation.streams[index].result.is_some(),
        "the stream has not been reset"
    );
}

/// A known issue. See `journal/bugs/n-exit-address-taken.md`.
#[test]
#[should_panic(expected = "the stream has not been reset")]
fn stream_of_a_killed_exit_is_reset_promptly_although_its_link_timed_out() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.open_stream(0);
    simulation.teardown_reason = TeardownReason::LinkTimeout;
    simulation.fail_node(get_identity(Role::Exit, 0), STOPPED);
    simulation.advance_time(5.0);
    assert!(
        simulation.streams[index].result.is_some(),
        "the stream has not been reset"
    );
}

/// A known issue. See `journal/bugs/n-stop-report-regressions.md`.
#[test]
#[should_panic(expected = "the stream has not been reset")]
fn stream_of_a_killed_exit_is_reset_promptly_although_its_second_address_is_silent() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.request_stream(0, 443);
    simulation.advance_time(0.2);
    let [_, linked_middle, exit] = simulation.get_relays(index);
    // A middle without a recorded stop waits for the silent address.
    let middles = (0..3).map(|index| get_identity(Role::Middle, index));
    simulation.link_delays = middles
        .filter(|middle| *middle != linked_middle)
        .map(|middle| ((middle, exit), Duration::MAX))
        .collect();
    simulation.fail_node(exit, ExtendFailure::Stopped { elapsed_millis: 0 });
    simulation.advance_time(5.0);
    assert!(
        simulation.streams[index].result.is_some(),
        "the stream has not been reset"
    );
}

#[test]
fn stop_during_an_outage_resets_streams_and_one_before_the_latest_handshake_does_not() {
    for (elapsed_millis, is_reset) in [(10_000, true), (60_000, false)] {
        for error in [StreamError::ExitStopped, StreamError::EndpointStopped] {
            let mut simulation = Simulation::start([2, 3, 1]);
            let (index, far_end) = match error {
                StreamError::ExitStopped => (
                    simulation.request_stream(0, 443),
                    get_identity(Role::Exit, 0),
                ),
                _ => (simulation.request_endpoint_stream(), ENDPOINT),
            };
            simulation.advance_time(5.0);
            simulation.set_offline(true);
            simulation.fail_node(far_end, ExtendFailure::Stopped { elapsed_millis });
            simulation.advance_time(10.0);
            simulation.set_offline(false);
            simulation.advance_time(5.0);
            assert_eq!(
                simulation.streams[index].result,
                is_reset.then_some(Err(error))
            );
        }
    }
}

/// Returns a stream to a server and one to an endpoint, whose opens have carried data and have no answer.
fn send_unanswered_requests(simulation: &mut Simulation) -> [usize; 2] {
    simulation.answers_opens = false;
    let indexes = [
        simulation.request_stream(0, 443),
        simulation.request_endpoint_stream(),
    ];
    simulation.advance_time(1.0);
    for index in indexes {
        simulation.streams[index].is_pinned = true;
    }
    indexes
}

#[test]
fn request_that_has_sent_data_survives_an_outage_or_pause_of_its_client() {
    for (pause_seconds, offline_seconds) in [(0, 600.0), (600, 0.1)] {
        let mut simulation = Simulation::start([2, 3, 3]);
        let indexes = send_unanswered_requests(&mut simulation);
        simulation.now += Duration::from_secs(pause_seconds);
        // After a pause, timers run before the links' teardowns are read.
        simulation.advance_time(0.1);
        simulation.set_offline(true);
        simulation.advance_time(offline_seconds);
        simulation.set_offline(false);
        simulation.answers_opens = true;
        simulation.advance_time(3.0);
        for index in indexes {
            let stream = &simulation.streams[index];
            assert!(stream.is_open, "{pause_seconds}: {:?}", stream.result);
        }
    }
}

#[test]
fn request_that_has_sent_data_gets_the_resume_timeout_of_its_far_end() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let indexes = send_unanswered_requests(&mut simulation);
    simulation.fail_node(get_identity(Role::Exit, 0), SILENT);
    for (seconds, expected) in [(54.0, [false; 2]), (2.0, [true, false]), (850.0, [true; 2])] {
        simulation.advance_time(seconds);
        assert_eq!(
            indexes.map(|index| simulation.streams[index].result.is_some()),
            expected
        );
    }
}

#[test]
fn stream_waits_15_minutes_while_its_guards_reach_no_middle() {
    for (middle_count, outage_seconds) in [(1, 600.0), (5, 600.0), (200, 600.0), (5, 910.0)] {
        let mut simulation = Simulation::start([1, middle_count, 1]);
        let index = simulation.open_stream(0);
        for middle_index in 0..middle_count {
            simulation.fail_node(get_identity(Role::Middle, middle_index), SILENT);
        }
        simulation.advance_time(outage_seconds);
        simulation.faults.clear();
        simulation.advance_time(5.0);
        assert_eq!(
            simulation.streams[index].is_open,
            outage_seconds < 900.0,
            "middle_count {middle_count}"
        );
    }
}

#[test]
fn stop_of_an_earlier_process_resets_no_stream_of_an_endpoint_that_has_closed_its_links() {
    let mut simulation = Simulation::start([2, 3, 3]);
    let index = simulation.request_endpoint_stream();
    simulation.advance_time(5.0);
    simulation.fail_node(
        ENDPOINT,
        ExtendFailure::Stopped {
            elapsed_millis: 60_000,
        },
    );
    simulation.advance_time(25.0);
    simulation.faults.clear();
    simulation.advance_time(3.0);
    assert!(simulation.streams[index].is_open);
}

#[test]
fn handshake_reply_that_is_read_after_a_pause_does_not_hide_a_stop() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.request_stream(0, 443);
    // The standby's build starts, and reaches its last hop.
    simulation.advance_time(0.29);
    assert!(!simulation.list_builds().is_empty());
    simulation.now += Duration::from_secs(5);
    simulation.advance_time(0.1);
    simulation.set_offline(true);
    let stop = ExtendFailure::Stopped {
        elapsed_millis: 4000,
    };
    simulation.fail_node(get_identity(Role::Exit, 0), stop);
    simulation.set_offline(false);
    simulation.advance_time(3.0);
    assert_eq!(
        simulation.streams[index].result,
        Some(Err(StreamError::ExitStopped))
    );
}

#[test]
fn detour_around_silent_links_shows_the_guards_to_no_further_middle() {
    for middle_count in [4, 200] {
        let mut simulation = Simulation::start([2, middle_count, 200]);
        let index = simulation.open_stream(0);
        let exit = simulation.get_relays(index)[2];
        simulation.fail_node(exit, SILENT);
        simulation.routes.clear();
        simulation.advance_time(15.0);
        let collect_middles = |simulation: &Simulation| {
            let circuits = simulation
                .circuits
                .values()
                .filter(|circuit| circuit.order.purpose == CircuitPurpose::Resume);
            HashSet::<_>::from_iter(
                circuits.map(|circuit| circuit.order.route.get_relay(HopRole::Middle).identity),
            )
        };
        let mut middles = HashSet::new();
        for _ in 0..4 {
            simulation.advance_time(1.0);
            middles.extend(collect_middles(&simulation));
        }
        assert_eq!(middles.len(), 3);
        simulation.link_delays = middles
            .iter()
            .map(|middle| ((*middle, exit), Duration::MAX))
            .collect();
        simulation.faults.clear();
        simulation.advance_time(100.0);
        assert!(
            simulation.streams[index].is_open,
            "middle_count {middle_count}"
        );
        assert!(middles.contains(&simulation.get_relays(index)[1]));
        simulation.fail_node(exit, STOPPED);
        simulation.link_delays.clear();
        simulation.advance_time(5.0);
        assert_eq!(
            simulation.streams[index].result,
            Some(Err(StreamError::ExitStopped))
        );
    }
}

#[test]
fn stream_leaves_a_detour_that_joins_the_family_of_its_exit() {
    let mut records = create_records([2, 200, 1]);
    let mut simulation = Simulation::start_with(&records, PathSettings::default());
    let index = open_stream_on_detour(&mut simulation);
    let exit = simulation.get_relays(index)[2];
    let detour = get_detour(&simulation, index).unwrap();
    for record in &mut records {
        if [detour, exit].contains(&record.identity) {
            record.family = Some([1; 12]);
        }
    }
    simulation.set_view(&records, START_TIME);
    simulation.advance_time(10.0);
    assert_ne!(get_detour(&simulation, index), Some(detour));
}

fn open_stream_on_detour(simulation: &mut Simulation) -> usize {
    let index = simulation.open_stream(0);
    let exit = simulation.get_relays(index)[2];
    partition_exit(simulation, exit, None);
    simulation.advance_time(20.0);
    while !simulation.streams[index].is_open {
        assert_eq!(simulation.streams[index].result, None);
        let middles = simulation.collect_hops(1).into_iter();
        simulation.broken_links = middles.map(|middle| (middle, exit)).collect();
        simulation.advance_time(0.04);
    }
    index
}

fn get_detour(simulation: &Simulation, index: usize) -> Option<Identity> {
    let circuit = &simulation.circuits[&simulation.streams[index].circuit_id.unwrap()];
    Some(circuit.order.route.find_relay(HopRole::Detour)?.identity)
}

#[test]
fn stream_leaves_an_excluded_detour_and_returns_to_a_direct_route() {
    let mut simulation = Simulation::start([2, 200, 1]);
    let index = open_stream_on_detour(&mut simulation);
    let detour = get_detour(&simulation, index).unwrap();
    simulation.send_event(Event::Reload(PathSettings {
        excluded_relays: [detour].into(),
        ..PathSettings::default()
    }));
    simulation.advance_time(10.0);
    assert_ne!(get_detour(&simulation, index), Some(detour));
    simulation.broken_links.clear();
    simulation.advance_time(30.0);
    assert_eq!(get_detour(&simulation, index), None);
}

#[test]
fn stream_on_a_detour_has_a_standby() {
    let mut simulation = Simulation::start([2, 200, 1]);
    open_stream_on_detour(&mut simulation);
    simulation.advance_time(30.0);
    let ids = simulation.list_circuits_through(get_identity(Role::Exit, 0));
    assert!(
        ids.iter()
            .any(|id| simulation.circuits[id].order.purpose == CircuitPurpose::Standby),
        "the stream has no standby"
    );
}

#[test]
fn transfer_on_a_detour_gets_a_circuit_of_its_own() {
    let mut simulation = Simulation::start([2, 200, 1]);
    let chat_index = simulation.open_stream(0);
    let index = open_stream_on_detour(&mut simulation);
    simulation.send_stream_event(index, finchway_transport::StreamEvent::SustainedBulk);
    simulation.advance_time(10.0);
    assert_ne!(
        simulation.streams[index].circuit_id, simulation.streams[chat_index].circuit_id,
        "the transfer has no circuit of its own"
    );
}

#[test]
fn streams_that_leave_a_detour_survive_the_failure_of_any_relay_before_their_exit() {
    for position in 0..3 {
        let mut simulation = Simulation::start([2, 200, 1]);
        let chat_index = simulation.open_stream(0);
        let index = open_stream_on_detour(&mut simulation);
        simulation.send_stream_event(index, finchway_transport::StreamEvent::SustainedBulk);
        simulation.advance_time(10.0);
        let [guard, middle, _] = simulation.get_relays(index);
        let relay = [guard, middle, get_detour(&simulation, index).unwrap()][position];
        simulation.fail_node(relay, SILENT);
        // No build completes within this time.
        simulation.advance_time(0.1);
        for index in [chat_index, index] {
            assert!(simulation.streams[index].is_open, "position {position}");
        }
        simulation.faults.clear();
        simulation.broken_links.clear();
        simulation.advance_time(60.0);
        for index in [chat_index, index] {
            assert_eq!(get_detour(&simulation, index), None, "position {position}");
        }
    }
}
