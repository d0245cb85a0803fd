//! When a request fails, and with which cause.

use finchway_directory::Role;
use finchway_protocol::{
    hop::HopRole,
    onion::Report,
    reason::{ExtendFailure, RefusalReason, ResetReason, TeardownReason},
};
use finchway_transport::{CircuitHealth, StreamEvent};

use super::{
    network::{START_TIME, create_records, create_view, get_identity, parse_policy},
    simulation::{ENDPOINT, FULL, SILENT, STOPPED, Simulation},
};
use crate::{
    error::StreamError,
    pool::event::{CircuitEvent, Event},
    route::DIRECT_ROLES,
    settings::PathSettings,
    status::CircuitState,
};

#[track_caller]
fn assert_fails(simulation: &mut Simulation, index: usize, seconds: f64, expected: StreamError) {
    simulation.advance_time(seconds);
    assert_eq!(simulation.streams[index].result, Some(Err(expected)));
}

#[test]
fn request_to_a_draining_endpoint_fails_within_a_second_and_open_streams_remain() {
    let (role, reason) = (HopRole::Endpoint, RefusalReason::ShuttingDown);
    let mut simulation = Simulation::start([3; 3]);
    let open_index = simulation.request_endpoint_stream();
    simulation.advance_time(1.0);
    simulation.fail_node(ENDPOINT, ExtendFailure::Refused(reason));
    for _ in 0..3 {
        let index = simulation.request_endpoint_stream();
        assert_fails(
            &mut simulation,
            index,
            0.95,
            StreamError::Refused { role, reason },
        );
        simulation.advance_time(10.0);
    }
    simulation.faults.clear();
    simulation.advance_time(3.0);
    assert!(simulation.streams[open_index].is_open);
}

#[test]
fn request_fails_within_a_second_when_a_position_is_full() {
    for (role, relay_count) in Role::ALL
        .into_iter()
        .flat_map(|role| [(role, 1), (role, 3), (role, 10), (role, 30)])
    {
        let mut simulation = Simulation::start([relay_count; 3]);
        (0..relay_count).for_each(|index| simulation.fail_node(get_identity(role, index), FULL));
        let expected = StreamError::Refused {
            role: DIRECT_ROLES[role as usize],
            reason: RefusalReason::MaxCircuits,
        };
        for user_index in [0, 0, 1, 2, 2] {
            let index = simulation.request_stream(user_index, 443);
            assert_fails(&mut simulation, index, 0.95, expected);
            simulation.advance_time(20.0 * user_index as f64);
        }
        simulation.faults.clear();
        (0..200).for_each(|user_index| _ = simulation.request_stream(user_index, 443));
        simulation.advance_time(3.0);
        assert!(
            simulation.streams[5..].iter().all(|stream| stream.is_open),
            "{role:?} {relay_count}"
        );
    }
}

#[test]
fn slow_request_survives_one_refusal() {
    let mut simulation = Simulation::start([1, 1, 1]);
    let link = (get_identity(Role::Guard, 0), get_identity(Role::Middle, 0));
    simulation
        .link_delays
        .insert(link, std::time::Duration::from_secs(2));
    // The first two take the spares.
    let [.., index] = [0, 1, 2].map(|user_index| simulation.request_stream(user_index, 443));
    simulation.advance_time(1.0);
    simulation.send_batch(|simulation| {
        for id in simulation.list_builds() {
            let event = CircuitEvent::HopFailed {
                position: 0,
                failure: FULL,
            };
            simulation.send_event(Event::Circuit(id, event));
        }
    });
    simulation.advance_time(4.0);
    assert!(simulation.streams[index].is_open);
}

#[test]
fn admitted_build_survives_the_refusal_of_its_racing_builds() {
    let mut simulation = Simulation::start([1, 2, 1]);
    let guard = get_identity(Role::Guard, 0);
    for index in 0..2 {
        let link = (guard, get_identity(Role::Middle, index));
        simulation
            .link_delays
            .insert(link, std::time::Duration::from_secs(3));
    }
    // The first two take the spares.
    let [.., index] = [0, 1, 2].map(|user_index| simulation.request_stream(user_index, 443));
    simulation.advance_time(0.1);
    simulation.faults.insert(guard, FULL);
    simulation.advance_time(4.0);
    assert_eq!(simulation.streams[index].result, None);
    assert!(simulation.streams[index].is_open);
}

#[test]
fn momentary_refusals_are_retried() {
    let mut simulation = Simulation::start([1, 1, 1]);
    let refusal = ExtendFailure::Refused(RefusalReason::HandshakeBacklog);
    simulation
        .faults
        .insert(get_identity(Role::Middle, 0), refusal);
    simulation
        .open_failures
        .insert(get_identity(Role::Exit, 0), ResetReason::Busy);
    (0..300).for_each(|user_index| _ = simulation.request_stream(user_index, 443));
    simulation.advance_time(2.0);
    (simulation.faults, simulation.open_failures) = Default::default();
    simulation.advance_time(2.0);
    assert!(simulation.streams.iter().all(|stream| stream.is_open));
}

#[test]
fn exit_that_cannot_serve_a_request_is_replaced_and_remembered() {
    for reason in [
        ResetReason::ResolverFailed,
        ResetReason::EgressFailed,
        ResetReason::EgressTimeout,
    ] {
        let mut simulation = Simulation::start([2, 3, 3]);
        let first_index = simulation.open_stream(0);
        let broken_exit = simulation.get_relays(first_index)[2];
        simulation.open_failures.insert(broken_exit, reason);
        simulation.open_stream(0);
        // A stream that still went to this exit would now fail.
        simulation
            .open_failures
            .insert(broken_exit, ResetReason::ConnectionRefused);
        (0..30).for_each(|user_index| _ = simulation.open_stream(user_index));
    }
}

#[test]
fn destination_that_fails_at_every_exit_does_not_change_the_path() {
    let mut simulation = Simulation::start([2, 3, 20]);
    let first_index = simulation.open_stream(0);
    for (reason, expected) in [
        (ResetReason::ResolverFailed, StreamError::ResolverFailed),
        (ResetReason::NotPermitted, StreamError::ExitPolicy),
        (ResetReason::Overloaded, StreamError::FarEndFull),
        (ResetReason::HostNotFound, StreamError::HostNotFound),
    ] {
        simulation.open_failures = (0..20)
            .map(|index| (get_identity(Role::Exit, index), reason))
            .collect();
        let index = simulation.request_stream(0, 443);
        assert_fails(&mut simulation, index, 0.95, expected);
    }
    simulation.open_failures.clear();
    let index = simulation.open_stream(0);
    assert_eq!(
        simulation.get_relays(index),
        simulation.get_relays(first_index)
    );
}

#[test]
fn stored_list_rejects_no_destination_before_the_download() {
    let mut old_records = create_records([2, 2, 2]);
    old_records
        .iter_mut()
        .for_each(|record| record.exit_policy = parse_policy("accept *:443"));
    for (new_records, expected) in [
        (create_records([2, 2, 2]), None),
        (old_records.clone(), Some(Err(StreamError::ExitPolicy))),
    ] {
        let mut simulation = Simulation::new(PathSettings::default(), Default::default());
        simulation.send_event(Event::View {
            view: create_view(&old_records, START_TIME),
            is_current: false,
        });
        let index = simulation.request_stream(0, 22);
        simulation.advance_time(5.0);
        assert!(simulation.streams[index].result.is_none() && simulation.dialed_guards.is_empty());
        simulation.set_view(&new_records, START_TIME);
        simulation.advance_time(1.0);
        let stream = &simulation.streams[index];
        assert_eq!(
            (stream.result, stream.is_open),
            (expected, expected.is_none())
        );
    }
}

#[test]
fn timeout_names_what_is_missing() {
    for (counts, is_offline, expected) in [
        ([0, 0, 0], false, StreamError::NoDirectory),
        ([2, 2, 0], false, StreamError::NoExit),
        ([0, 2, 2], false, StreamError::NoGuard),
        ([2, 0, 2], false, StreamError::NoPath),
        ([2, 2, 2], true, StreamError::Offline),
    ] {
        let mut simulation = Simulation::start(counts);
        simulation.set_offline(is_offline);
        let index = simulation.request_stream(0, 443);
        assert_fails(&mut simulation, index, 30.0, expected);
        assert_eq!(simulation.pool.get_blocking_error(), Some(expected));
    }
}

#[test]
fn suspend_fails_a_pending_request_and_spares_a_detached_stream() {
    let mut simulation = Simulation::start([1, 1, 1]);
    let open_index = simulation.open_stream(0);
    simulation.fail_node(get_identity(Role::Middle, 0), STOPPED);
    let index = simulation.request_stream(0, 443);
    simulation.now += std::time::Duration::from_mins(10);
    simulation.send_event(Event::Suspend);
    simulation.faults.clear();
    assert_fails(&mut simulation, index, 1.0, StreamError::Suspended);
    assert!(simulation.streams[open_index].is_open);
}

#[test]
fn endpoint_failures_name_their_cause() {
    for (fault, expected) in [
        (STOPPED, StreamError::EndpointStopped),
        (ExtendFailure::WrongIdentity, StreamError::EndpointIdentity),
        (ExtendFailure::HostNotFound, StreamError::EndpointNotFound),
        (ExtendFailure::NotPermitted, StreamError::ExitPolicy),
        (
            FULL,
            StreamError::Refused {
                role: HopRole::Endpoint,
                reason: RefusalReason::MaxCircuits,
            },
        ),
    ] {
        for (exit_count, seconds) in [(1, 3.0), (3, 0.95)] {
            let mut simulation = Simulation::start([2, 3, exit_count]);
            simulation.faults.insert(ENDPOINT, fault);
            let index = simulation.request_endpoint_stream();
            assert_fails(&mut simulation, index, seconds, expected);
        }
    }
}

#[test]
fn destination_that_fails_selectively_moves_a_path_through_few_exits() {
    let mut simulation = Simulation::start([2, 3, 200]);
    for _ in 0..100 {
        let index = simulation.open_stream(0);
        let exit = simulation.get_relays(index)[2];
        simulation.open_failures = [(exit, ResetReason::ResolverFailed)].into();
    }
    // Two belong to the spares.
    assert!(simulation.collect_hops(2).len() <= 4 + 2);
}

#[test]
fn refusal_closes_the_unused_circuits_at_that_relay() {
    let mut simulation = Simulation::start([2, 2, 1]);
    (0..15).for_each(|user_index| _ = simulation.open_stream(user_index));
    simulation.faults.insert(get_identity(Role::Exit, 0), FULL);
    simulation.send_stream_event(0, StreamEvent::SustainedBulk);
    simulation.send_stream_event(1, StreamEvent::Closed(Ok(())));
    for _ in 0..3 {
        simulation.request_stream(0, 443);
        simulation.advance_time(1.0);
    }
    let circuits = simulation.pool.list_circuits(simulation.now);
    assert_eq!(circuits.len(), 2 * 14);
}

#[test]
fn refusal_of_a_spare_closes_all_but_the_latest_idle_circuits() {
    let mut simulation = Simulation::start([1, 1, 1]);
    for user_index in 0..10 {
        let index = simulation.open_stream(user_index);
        simulation.send_stream_event(index, StreamEvent::Closed(Ok(())));
    }
    simulation.faults.insert(get_identity(Role::Guard, 0), FULL);
    simulation.open_stream(10);
    let circuits = simulation.pool.list_circuits(simulation.now).into_iter();
    assert_eq!(
        circuits
            .filter(|circuit| circuit.state == CircuitState::Idle)
            .count(),
        2
    );
}

#[test]
fn request_finds_the_only_relay_with_capacity_within_a_second() {
    for role in [Role::Middle, Role::Exit] {
        for free_index in 0..10 {
            let mut simulation = Simulation::start([2, 30, 30]);
            for index in (0..30).filter(|index| *index != free_index) {
                simulation.fail_node(get_identity(role, index), FULL);
            }
            simulation.open_stream(0);
        }
    }
}

#[test]
fn admissions_of_another_path_do_not_delay_the_search_for_capacity() {
    for _ in 0..10 {
        let mut simulation = Simulation::start([2, 3, 30]);
        let first_index = simulation.open_stream(0);
        let exit = simulation.get_relays(first_index)[2];
        let exits = (0..30).map(|index| (get_identity(Role::Exit, index), FULL));
        simulation.faults = exits.filter(|(other, _)| *other != exit).collect();
        let transfers = [(); 19].map(|()| simulation.request_stream(0, 443));
        // The first two take the spares.
        let [.., index] = [1, 2, 3].map(|user_index| simulation.request_stream(user_index, 443));
        for transfer in transfers {
            simulation.advance_time(0.05);
            simulation.send_stream_event(transfer, StreamEvent::SustainedBulk);
        }
        assert!(simulation.streams[index].is_open);
    }
}

#[test]
fn position_is_not_full_while_one_relay_refuses_only_momentarily() {
    let lag = ExtendFailure::Refused(RefusalReason::EventLoopLag);
    for role in Role::ALL {
        let mut simulation = Simulation::start([2, 2, 2]);
        simulation.fail_node(get_identity(role, 0), FULL);
        simulation.fail_node(get_identity(role, 1), lag);
        (0..50).for_each(|user_index| _ = simulation.request_stream(user_index, 443));
        simulation.advance_time(3.0);
        simulation.faults.remove(&get_identity(role, 1));
        simulation.advance_time(3.0);
        assert!(
            simulation.streams.iter().all(|stream| stream.is_open),
            "{role:?}"
        );
    }
}

#[test]
fn momentary_refusal_does_not_confirm_that_a_later_hop_is_still_full() {
    let mut simulation = Simulation::start([1, 1, 1]);
    simulation.fail_node(get_identity(Role::Exit, 0), FULL);
    simulation.advance_time(3.0);
    let lag = ExtendFailure::Refused(RefusalReason::EventLoopLag);
    simulation.faults = [(get_identity(Role::Guard, 0), lag)].into();
    simulation.advance_time(0.05);
    (0..50).for_each(|user_index| _ = simulation.request_stream(user_index, 443));
    simulation.advance_time(1.0);
    simulation.faults.clear();
    simulation.advance_time(4.0);
    assert!(simulation.streams.iter().all(|stream| stream.is_open));
}

#[test]
fn error_names_the_most_specific_answer_of_all_exits() {
    use ResetReason::{
        EgressFailed, EgressRefused, EgressTimeout, NotPermitted, Overloaded, ResolverFailed,
    };

    for (reasons, expected) in [
        (
            &[ResolverFailed, EgressRefused][..],
            StreamError::ConnectionRefused,
        ),
        (
            &[ResolverFailed, Overloaded, EgressRefused],
            StreamError::ConnectionRefused,
        ),
        (
            &[NotPermitted, EgressTimeout, EgressRefused],
            StreamError::ConnectionRefused,
        ),
        (
            &[ResolverFailed, EgressFailed, EgressTimeout],
            StreamError::Timeout,
        ),
        (&[ResolverFailed, NotPermitted], StreamError::ExitPolicy),
    ] {
        let mut simulation = Simulation::start([2, 3, reasons.len() as u8]);
        let exits = (0..).map(|index| get_identity(Role::Exit, index));
        simulation.open_failures = exits.zip(reasons.iter().copied()).collect();
        for user_index in 0..20 {
            let index = simulation.request_stream(user_index, 443);
            assert_fails(&mut simulation, index, 1.0, expected);
        }
    }
}

#[test]
fn refusal_by_the_destination_is_reported_when_the_other_exit_is_full() {
    let mut simulation = Simulation::start([2, 3, 2]);
    simulation.fail_node(get_identity(Role::Exit, 0), FULL);
    simulation.open_failures = [(get_identity(Role::Exit, 1), ResetReason::EgressRefused)].into();
    let index = simulation.request_stream(0, 443);
    assert_fails(&mut simulation, index, 2.0, StreamError::ConnectionRefused);
}

#[test]
fn destination_that_is_silent_for_three_exits_is_tried_again_on_the_last_circuit() {
    let mut simulation = Simulation::start([2, 3, 10]);
    let exits = (0..10).map(|index| get_identity(Role::Exit, index));
    simulation.open_failures = exits
        .map(|exit| (exit, ResetReason::EgressTimeout))
        .collect();
    let index = simulation.request_stream(0, 443);
    let mut ids = Vec::new();
    while simulation.streams[index].result.is_none() {
        ids.extend(simulation.streams[index].circuit_id);
        simulation.advance_time(0.05);
    }
    assert_eq!(
        simulation.streams[index].result,
        Some(Err(StreamError::Timeout))
    );
    assert!(
        ids.len() == 4 && ids[1] != ids[2] && ids[2] == ids[3],
        "{ids:?}"
    );
}

#[test]
fn destination_reaches_at_most_four_exits_of_a_path() {
    let mut simulation = Simulation::start([2, 3, 200]);
    for _ in 0..3 {
        let index = simulation.open_stream(0);
        let exit = simulation.get_relays(index)[2];
        simulation.open_failures = [(exit, ResetReason::ResolverFailed)].into();
    }
    let exits = (0..200).map(|index| get_identity(Role::Exit, index));
    simulation.open_failures = exits
        .map(|exit| (exit, ResetReason::ResolverFailed))
        .collect();
    let index = simulation.request_stream(0, 443);
    assert_fails(&mut simulation, index, 1.0, StreamError::ResolverFailed);
    assert_eq!(simulation.attached_far_ends.len(), 4);
}

#[test]
fn name_with_only_ipv6_addresses_finds_the_exit_that_lists_one() {
    let mut records = create_records([2, 3, 20]);
    let (ipv6_exit, others) = records[5..].split_first_mut().unwrap();
    ipv6_exit
        .addresses
        .push(([0x2a00, 1, 0, 0, 0, 0, 0, 1], 9001).into());
    let failures = others
        .iter()
        .map(|exit| (exit.identity, ResetReason::Ipv6Unavailable))
        .collect();
    let mut simulation = Simulation::start_with(&records, PathSettings::default());
    simulation.open_failures = failures;
    (0..10).for_each(|user_index| _ = simulation.open_stream(user_index));
}

#[test]
fn resolver_failures_are_reported_when_the_last_exit_outlasts_the_request() {
    let mut simulation = Simulation::start([2, 3, 10]);
    let exits = (0..10).map(|index| get_identity(Role::Exit, index));
    simulation.open_failures = exits
        .map(|exit| (exit, ResetReason::ResolverFailed))
        .collect();
    let index = simulation.request_stream(0, 443);
    while simulation.attached_far_ends.len() < 3 {
        assert_eq!(simulation.streams[index].result, None);
        simulation.advance_time(0.05);
    }
    simulation.answers_opens = false;
    assert_fails(&mut simulation, index, 40.0, StreamError::ResolverFailed);
}

#[test]
fn request_for_an_endpoint_that_no_exit_allows_fails_at_once() {
    let mut records = create_records([2, 2, 2]);
    for record in &mut records {
        record.exit_policy = parse_policy("accept *:443");
    }
    let mut simulation = Simulation::start_with(&records, PathSettings::default());
    let index = simulation.request_endpoint_stream();
    assert_fails(&mut simulation, index, 0.1, StreamError::ExitPolicy);
}

#[test]
fn client_without_streams_leaves_a_draining_relay_that_no_path_avoids() {
    for (position, role) in Role::ALL.into_iter().enumerate() {
        let (mut simulation, relay) = (Simulation::start([1, 1, 1]), get_identity(role, 0));
        let refusal = ExtendFailure::Refused(RefusalReason::ShuttingDown);
        simulation.faults.insert(relay, refusal);
        let ids = simulation.list_circuits_through(relay);
        assert!(!ids.is_empty());
        for id in ids {
            simulation.send_event(Event::Circuit(id, CircuitEvent::Draining { position }));
        }
        simulation.advance_time(1.0);
        assert_eq!(simulation.list_circuits_through(relay).len(), 0, "{role:?}");

        simulation.fail_node(relay, STOPPED);
        simulation.faults.clear();
        simulation.advance_time(5.0);
        simulation.open_stream(0);
    }
}

#[test]
fn request_with_early_data_waits_for_the_answer_of_its_last_exit() {
    for has_early_data in [false, true] {
        let mut simulation = Simulation::start([2, 3, 3]);
        simulation.open_failures = [0, 1, 2]
            .map(|index| (get_identity(Role::Exit, index), ResetReason::ResolverFailed))
            .into();
        let index = simulation.request_stream(0, 443);
        for attempt_index in 0..3 {
            simulation.answers_opens = false;
            simulation.advance_time(12.0);
            let has_timed_out = attempt_index == 2 && !has_early_data;
            assert_eq!(simulation.streams[index].is_abandoned, has_timed_out);
            if has_early_data {
                simulation.send_stream_event(index, StreamEvent::EarlyDataSent);
            }
            simulation.answers_opens = true;
            simulation.advance_time(0.04);
        }
        assert_fails(&mut simulation, index, 0.0, StreamError::ResolverFailed);
    }
}

#[test]
fn name_goes_to_an_exit_that_allows_ipv4() {
    let mut records = create_records([2, 3, 20]);
    let mut failures = Vec::new();
    for exit in &mut records[6..] {
        exit.exit_policy = parse_policy("accept [::]/0:*");
        failures.push((exit.identity, ResetReason::NotPermitted));
    }
    let mut simulation = Simulation::start_with(&records, PathSettings::default());
    simulation.open_failures.extend(failures);
    (0..10).for_each(|user_index| _ = simulation.open_stream(user_index));
}

/// Returns a request with data, or else a moving stream, whose exit has not answered for 600 s.
fn withhold_confirmation(is_move: bool) -> (Simulation, usize) {
    let mut simulation = Simulation::start([2, 3, 3]);
    simulation.answers_opens = is_move;
    let index = simulation.request_stream(0, 443);
    simulation.advance_time(2.0);
    simulation.answers_opens = false;
    if is_move {
        simulation.fail_node(simulation.get_relays(index)[1], STOPPED);
    } else {
        simulation.streams[index].is_pinned = true;
        simulation.send_stream_event(index, StreamEvent::EarlyDataSent);
    }
    simulation.advance_time(600.0);
    assert_eq!(simulation.streams[index].result, None, "is_move {is_move}");
    (simulation, index)
}

#[test]
fn request_with_data_ends_within_a_second_if_full_relays_refuse_its_spare() {
    let mut simulation = Simulation::start([1, 1, 1]);
    simulation.advance_time(5.0);
    simulation.answers_opens = false;
    let index = simulation.request_stream(0, 443);
    simulation.advance_time(0.05);
    simulation.streams[index].is_pinned = true;
    simulation.send_stream_event(index, StreamEvent::EarlyDataSent);
    (simulation.faults).insert(get_identity(Role::Middle, 0), FULL);
    let report = Report {
        position: Some(1),
        reason: TeardownReason::ActivationRefused,
    };
    simulation.send_circuit_event(index, CircuitEvent::Closed(report));
    simulation.advance_time(0.9);
    assert!(simulation.streams[index].is_abandoned);
}

#[test]
fn request_waits_for_a_guard_that_paces_new_users_and_has_refused_its_spare() {
    let mut simulation = Simulation::start([1, 3, 1]);
    simulation.advance_time(5.0);
    simulation.answers_opens = false;
    let [index, other_index] = [0, 1].map(|user_index| simulation.request_stream(user_index, 443));
    let pacing = ExtendFailure::Refused(RefusalReason::CircuitRate);
    (simulation.faults).insert(get_identity(Role::Guard, 0), pacing);
    let (position, reason) = (Some(0), TeardownReason::ActivationRefused);
    // The second refusal arrives when the first request has waited for too long to outlast a full guard.
    for index in [index, other_index] {
        let circuit_id = simulation.streams[index].circuit_id.unwrap();
        simulation.close_circuit(circuit_id, Report { position, reason });
        simulation.advance_time(1.5);
    }
    assert_eq!(simulation.streams[index].result, None);
    simulation.faults.clear();
    simulation.answers_opens = true;
    simulation.advance_time(3.0);
    assert!(simulation.streams[index].is_open);
}

#[test]
fn request_with_data_outlasts_a_late_confirmation_on_a_working_circuit() {
    let (mut simulation, index) = withhold_confirmation(false);
    simulation.answers_opens = true;
    simulation.advance_time(0.1);
    assert!(simulation.streams[index].is_open);
}

#[test]
fn wait_for_a_late_confirmation_does_not_count_against_a_later_resume() {
    for is_move in [false, true] {
        let (mut simulation, index) = withhold_confirmation(is_move);
        simulation.fail_node(simulation.get_relays(index)[2], SILENT);
        simulation.advance_time(45.0);
        assert_eq!(simulation.streams[index].result, None, "is_move {is_move}");
        simulation.advance_time(15.0);
        assert!(simulation.streams[index].is_abandoned, "is_move {is_move}");
    }
}

#[test]
fn wait_for_a_confirmation_on_a_working_circuit_ends_after_15_minutes() {
    for is_move in [false, true] {
        let (mut simulation, index) = withhold_confirmation(is_move);
        simulation.advance_time(301.0);
        assert!(simulation.streams[index].is_abandoned, "is_move {is_move}");
    }
}

#[test]
fn request_without_data_leaves_an_exit_that_stopped_before_its_circuit_closed() {
    let mut simulation = Simulation::start([2, 3, 3]);
    simulation.answers_opens = false;
    let index = simulation.request_stream(0, 443);
    simulation.advance_time(0.1);
    let exit = simulation.get_relays(index)[2];
    // A paused guard withholds the teardown, while builds through the other one find the stop.
    simulation
        .faults
        .insert(exit, ExtendFailure::Stopped { elapsed_millis: 0 });
    simulation.send_circuit_event(index, CircuitEvent::Health(CircuitHealth::Stalled));
    simulation.advance_time(2.5);
    let circuit_id = simulation.streams[index].circuit_id.take().unwrap();
    let report = Report {
        position: None,
        reason: TeardownReason::LinkTimeout,
    };
    simulation.close_circuit(circuit_id, report);
    assert_eq!(simulation.streams[index].result, None);
    simulation.streams[index].far_end = None;
    let event = StreamEvent::Detached {
        is_pinned: false,
        is_idle: false,
    };
    simulation.send_stream_event(index, event);
    simulation.answers_opens = true;
    simulation.advance_time(1.0);
    assert!(simulation.streams[index].is_open);
}
