//! Which guards the client contacts.

use std::{collections::HashSet, time::Duration};

use finchway_directory::Role;
use finchway_protocol::{
    hop::HopRole,
    onion::Report,
    reason::{ExtendFailure, TeardownReason},
};
use finchway_transport::StreamEvent;
use rand::RngExt;

use super::{
    network::{START_TIME, create_records, create_view, get_identity},
    simulation::{FULL, SILENT, STOPPED, Simulation},
};
use crate::{
    error::StreamError,
    pool::{CircuitEvent, Event, GuardEvent},
    random::create_rng,
    settings::PathSettings,
};

#[test]
fn no_third_guard_is_contacted_while_one_works() {
    let mut records = create_records([20, 5, 5]);
    let mut simulation = Simulation::start_with(&records, PathSettings::default());
    let index = simulation.open_stream(0);
    let [guard, ..] = simulation.get_relays(index);
    simulation.fail_node(guard, STOPPED);
    simulation.advance_time(60.0);
    records.retain(|record| record.identity != guard);
    simulation.set_view(&records, START_TIME);
    (0..10).for_each(|user_index| _ = simulation.open_stream(user_index));
    assert_eq!(simulation.dialed_guards.len(), 2);
    assert_eq!(
        HashSet::from_iter(simulation.pool.list_caches()),
        simulation.dialed_guards
    );
}

#[test]
fn full_guards_and_failing_middles_lead_to_no_third_guard() {
    for (role, fault) in [
        (Role::Guard, FULL),
        (Role::Middle, SILENT),
        (Role::Middle, STOPPED),
    ] {
        let mut simulation = Simulation::start([20, 20, 5]);
        simulation.open_stream(0);
        (0..20).for_each(|index| simulation.fail_node(get_identity(role, index), fault));
        simulation.advance_time(60.0);
        assert_eq!(simulation.dialed_guards.len(), 2);
    }
}

/// The data path attributes an invalid report from beyond the guard to the middle.
#[test]
fn draining_reports_of_middles_lead_to_no_third_guard() {
    let mut simulation = Simulation::start([12, 20, 5]);
    let index = simulation.open_stream(0);
    for _ in 0..50 {
        simulation.send_circuit_event(index, CircuitEvent::Draining { position: 1 });
        simulation.advance_time(1.0);
    }
    assert!(simulation.streams[index].is_open);
    assert_eq!(simulation.dialed_guards.len(), 2);
}

#[test]
fn substitute_serves_only_while_all_preferred_guards_are_down() {
    for configured_count in [0, 1, 3] {
        let guards = (0..configured_count)
            .map(|index| get_identity(Role::Guard, index))
            .collect();
        let settings = PathSettings {
            guards,
            ..PathSettings::default()
        };
        let mut simulation = Simulation::start_with(&create_records([20, 5, 5]), settings);
        let index = simulation.open_stream(0);
        let preferred_guards = simulation.pool.list_caches();
        preferred_guards
            .iter()
            .for_each(|guard| simulation.fail_node(*guard, SILENT));
        simulation.advance_time(1.0);
        assert!(simulation.streams[index].is_open);
        assert_eq!(simulation.dialed_guards.len(), preferred_guards.len() + 1);

        simulation.faults.remove(&preferred_guards[0]);
        simulation.advance_time(2.0);
        assert!(simulation.streams[index].is_open);
        for circuit in simulation.circuits.values() {
            assert_eq!(
                circuit.order.route.get_relay(HopRole::Guard).identity,
                preferred_guards[0]
            );
        }
    }
}

#[test]
fn network_that_blocks_all_guards_sees_few_of_them() {
    let mut simulation = Simulation::start([20, 5, 5]);
    simulation.open_stream(0);
    (0..20).for_each(|index| simulation.fail_node(get_identity(Role::Guard, index), STOPPED));
    simulation.advance_time(12.0);
    assert_eq!(simulation.dialed_guards.len(), 4);
}

#[test]
fn local_outage_contacts_no_further_relay_and_loses_no_stream() {
    for outage_seconds in [12.0, 600.0, 8.0 * 3600.0] {
        let mut simulation = Simulation::start([20, 200, 200]);
        let indexes = [
            simulation.request_stream(0, 443),
            simulation.request_endpoint_stream(),
        ];
        simulation.advance_time(1.0);
        simulation.set_offline(true);
        simulation.advance_time(outage_seconds);
        simulation.set_offline(false);
        simulation.advance_time(0.5);
        assert!(
            indexes
                .iter()
                .all(|index| simulation.streams[*index].is_open)
        );
        assert_eq!(simulation.dialed_guards.len(), 2);
        // The path has three middles and three exits for the endpoint, and each spare three and one.
        assert!(simulation.collect_hops(1).len() <= 9 && simulation.collect_hops(2).len() <= 5);
    }
}

#[test]
fn only_a_guard_that_fails_circuits_selectively_gets_a_warning() {
    let mut simulation = Simulation::start([2, 20, 5]);
    let hostile_guard = get_identity(Role::Guard, 0);
    for index in 0..12 {
        simulation
            .broken_links
            .insert((hostile_guard, get_identity(Role::Middle, index)));
    }
    simulation.fail_node(get_identity(Role::Middle, 19), STOPPED);
    (0..100).for_each(|user_index| _ = simulation.open_stream(user_index));
    for guard in simulation.pool.list_guards() {
        assert_eq!(guard.warning.is_some(), guard.identity == hostile_guard);
    }
}

#[test]
fn failure_of_many_middles_gives_no_guard_a_warning() {
    let mut simulation = Simulation::start([2, 60, 5]);
    (0..100).for_each(|user_index| _ = simulation.open_stream(user_index));
    (0..40).for_each(|index| simulation.fail_node(get_identity(Role::Middle, index), STOPPED));
    simulation.advance_time(5.0);
    assert!(!has_warning(&simulation));
}

#[test]
fn short_outage_of_a_guards_links_gives_no_warning() {
    let mut simulation = Simulation::start([2, 60, 5]);
    let guard = get_identity(Role::Guard, 0);
    let links = (0..60).map(|index| (guard, get_identity(Role::Middle, index)));
    simulation.broken_links.extend(links);
    (0..20).for_each(|user_index| _ = simulation.open_stream(user_index));
    assert!(!has_warning(&simulation));
    (20..50).for_each(|user_index| _ = simulation.open_stream(user_index));
    assert!(has_warning(&simulation));
}

#[test]
fn guard_may_lack_only_newly_listed_middles() {
    // The relays were first listed at time 0.
    for (time, expects_warning) in [(60, false), (START_TIME, true)] {
        let mut simulation = Simulation::new(PathSettings::default(), Default::default());
        simulation.set_view(&create_records([1, 20, 5]), time);
        for index in 0..12 {
            simulation.fail_node(
                get_identity(Role::Middle, index),
                ExtendFailure::NotPermitted,
            );
        }
        for user_index in 0..100 {
            simulation.request_stream(user_index, 443);
            simulation.advance_time(1.0);
        }
        assert_eq!(has_warning(&simulation), expects_warning, "time {time}");
    }
}

fn has_warning(simulation: &Simulation) -> bool {
    let guards = simulation.pool.list_guards();
    guards.iter().any(|guard| guard.warning.is_some())
}

#[test]
fn clients_with_the_same_configured_guards_prefer_different_caches() {
    let guards = (0..4)
        .map(|index| get_identity(Role::Guard, index))
        .collect();
    let settings = PathSettings {
        guards,
        ..PathSettings::default()
    };
    let get_first_cache = |_| {
        Simulation::new(settings.clone(), Default::default())
            .pool
            .list_caches()[0]
    };
    assert_eq!(
        HashSet::<_>::from_iter((0..200).map(get_first_cache)).len(),
        4
    );
}

#[test]
fn overdue_handshakes_cause_a_warning_only_if_they_fail_or_select_middles() {
    for (delay_ms, middle_count, expects_warning) in [
        (250, 14, false),
        (1000, 8, false),
        (3000, 14, true),
        (60_000, 14, true),
    ] {
        let mut simulation = Simulation::start([2, 20, 5]);
        let slow_guard = get_identity(Role::Guard, 0);
        for index in 0..middle_count {
            let link = (slow_guard, get_identity(Role::Middle, index));
            simulation
                .link_delays
                .insert(link, Duration::from_millis(delay_ms));
        }
        for user_index in 0..150 {
            let index = simulation.request_stream(user_index, 443);
            simulation.advance_time(0.7);
            simulation.send_stream_event(index, StreamEvent::Closed(Ok(())));
        }
        for guard in simulation.pool.list_guards() {
            assert_eq!(
                guard.warning.is_some(),
                expects_warning && guard.identity == slow_guard,
                "{delay_ms} ms, {middle_count} middles"
            );
        }
    }
}

#[test]
fn guard_is_usable_after_its_connection_is_cancelled_behind_an_endpoint_build() {
    let create_settings = |index| PathSettings {
        guards: vec![get_identity(Role::Guard, index)],
        ..PathSettings::default()
    };
    let guard = get_identity(Role::Guard, 0);
    let mut simulation = Simulation::start_with(&create_records([2, 3, 3]), create_settings(0));
    simulation.send_batch(|simulation| {
        simulation.request_endpoint_stream();
        simulation.send_event(Event::Guard(guard, GuardEvent::Closed { is_failure: true }));
        simulation.send_event(Event::Guard(guard, GuardEvent::Down));
        simulation.send_event(Event::Reload(create_settings(1)));
    });
    simulation.advance_time(1.0);
    simulation.send_event(Event::Reload(create_settings(0)));
    let index = simulation.open_stream(1);
    assert_eq!(simulation.get_relays(index)[0], guard);
}

#[test]
fn stored_guards_that_are_excluded_serve_as_no_cache_at_start() {
    let records = create_records([20, 3, 3]);
    let simulation = Simulation::start_with(&records, PathSettings::default());
    let excluded_relays = simulation.pool.list_caches();
    let settings = PathSettings {
        excluded_relays: excluded_relays.clone(),
        ..PathSettings::default()
    };
    let mut simulation = Simulation::new(settings, simulation.saved_sample);
    let caches = simulation.pool.list_caches();
    assert!(caches.iter().all(|cache| !excluded_relays.contains(cache)));
    simulation.set_view(&records, START_TIME);
    assert_eq!(simulation.dialed_guards, HashSet::from_iter(caches));
}

#[test]
fn connection_attempt_ends_when_its_guard_is_excluded() {
    let mut simulation = Simulation::new(PathSettings::default(), Default::default());
    simulation.set_view(&create_records([20, 3, 3]), START_TIME);
    let guard = simulation.pool.list_caches()[0];
    simulation.send_event(Event::Reload(PathSettings {
        excluded_relays: vec![guard],
        ..PathSettings::default()
    }));
    assert!(!simulation.links.contains_key(&guard));
}

#[test]
fn stored_list_that_lacks_the_configured_guard_leads_to_no_other_server() {
    let settings = PathSettings {
        guards: vec![get_identity(Role::Guard, 5)],
        ..PathSettings::default()
    };
    let mut simulation = Simulation::new(settings, Simulation::start([5, 3, 3]).saved_sample);
    simulation.send_event(Event::View {
        view: create_view(&create_records([5, 3, 3]), START_TIME),
        is_current: false,
    });
    simulation.advance_time(2.0);
    simulation.set_view(&create_records([6, 3, 3]), START_TIME);
    simulation.open_stream(0);
    assert_eq!(
        simulation.dialed_guards,
        [get_identity(Role::Guard, 5)].into()
    );
}

#[test]
fn exit_that_conflicts_with_the_guards_leads_to_a_reserve_only_after_a_guard_has_failed() {
    for (is_configured, has_failure, expected) in
        [(false, false, 2), (false, true, 3), (true, true, 3)]
    {
        let mut records = create_records([10, 3, 1]);
        let mut simulation = Simulation::start_with(&records, PathSettings::default());
        let guards = simulation.pool.list_caches();
        if is_configured {
            simulation.send_event(Event::Reload(PathSettings {
                guards: guards.clone(),
                ..PathSettings::default()
            }));
        }
        let index = simulation.open_stream(0);
        let exit = records.len() - 1;
        let [first, second] = [0, 1].map(|index| usize::from(guards[index].0[1]));
        records[exit].addresses = records[first].addresses.clone();
        if has_failure {
            simulation.fail_node(guards[1], STOPPED);
        } else {
            (records[exit].family, records[second].family) = (Some([1; 12]), Some([1; 12]));
        }
        simulation.set_view(&records, START_TIME);
        simulation.request_stream(1, 443);
        simulation.advance_time(5.0);
        assert!(simulation.streams[index].is_open);
        assert_eq!(simulation.dialed_guards.len(), expected);
    }
}

#[test]
fn guard_that_delays_most_middles_gets_no_more_circuits_through_the_others() {
    let mut simulation = Simulation::start([2, 200, 5]);
    let guard = get_identity(Role::Guard, 0);
    let links = (10..200).map(|index| (guard, get_identity(Role::Middle, index)));
    simulation.link_delays = links.map(|link| (link, Duration::from_secs(5))).collect();
    let mut guard_count = 0;
    for user_index in 0..300 {
        let index = simulation.request_stream(user_index, 443);
        simulation.advance_time(0.7);
        let is_attached = simulation.streams[index].circuit_id.is_some();
        guard_count += usize::from(is_attached && simulation.get_relays(index)[0] == guard);
        simulation.send_stream_event(index, StreamEvent::Closed(Ok(())));
    }
    // Half of the builds start at the guard, and 5% of those have a middle that it accepts.
    assert!(guard_count < 75, "{guard_count} of 300 circuits");
}

/// Returns whether a warning appears while each guard loses its share of the links to middles.
fn detect_warning_after_teardowns(loss_shares: [f64; 2], stream_count: usize) -> bool {
    let mut simulation = Simulation::start([2, 200, 5]);
    (0..stream_count).any(|user_index| {
        let index = simulation.open_stream(user_index);
        let [guard, ..] = simulation.get_relays(index);
        if create_rng().random_bool(loss_shares[usize::from(guard.0[1])]) {
            let report = Report {
                position: Some(0),
                reason: TeardownReason::LinkTimeout,
            };
            simulation.send_circuit_event(index, CircuitEvent::Closed(report));
        }
        simulation.advance_time(5.0);
        simulation.send_stream_event(index, StreamEvent::Closed(Ok(())));
        has_warning(&simulation)
    })
}

#[test]
fn link_timeouts_of_an_overloaded_guard_give_no_warning() {
    assert!(!(0..50).any(|_| detect_warning_after_teardowns([0.5, 0.0], 40)));
}

#[test]
fn guard_that_tears_most_circuits_down_gets_a_warning() {
    let mut simulation = Simulation::start([2, 200, 5]);
    let report = Report {
        position: Some(0),
        reason: TeardownReason::LinkTimeout,
    };
    let index = simulation.open_stream(0);
    for user_index in 1..100 {
        simulation.request_stream(user_index, 443);
        simulation.advance_time(1.0);
        for id in simulation.list_circuits_through(get_identity(Role::Guard, 0)) {
            simulation.close_circuit(id, report);
        }
    }
    assert!(simulation.streams[index].result.is_none() && has_warning(&simulation));
}

#[test]
fn stream_whose_exit_conflicts_with_the_last_configured_guard_resumes_or_is_reset() {
    for (guard_count, expected) in [(3, None), (2, Some(Err(StreamError::NoPath)))] {
        let mut records = create_records([guard_count, 3, 1]);
        records.last_mut().unwrap().addresses = records[1].addresses.clone();
        let guards = [0, 1].map(|index| get_identity(Role::Guard, index));
        let settings = PathSettings {
            guards: guards.into(),
            ..PathSettings::default()
        };
        let mut simulation = Simulation::start_with(&records, settings);
        let index = simulation.open_stream(0);
        simulation.fail_node(guards[0], STOPPED);
        simulation.advance_time(60.0);
        let stream = &simulation.streams[index];
        assert_eq!(
            (stream.result, stream.is_open),
            (expected, expected.is_none())
        );
    }
}

/// Opens ten streams, then stops one guard and fills the other and the first `full_reserve_count` reserves.
fn stop_guard_beside_full_guards(full_reserve_count: usize) -> Simulation {
    let mut simulation = Simulation::start([20, 5, 5]);
    (0..10).for_each(|user_index| _ = simulation.open_stream(user_index));
    let guards = simulation.pool.list_guards();
    for guard in &guards[1..2 + full_reserve_count] {
        simulation.fail_node(guard.identity, FULL);
    }
    simulation.fail_node(guards[0].identity, STOPPED);
    simulation
}

#[test]
fn streams_that_the_remaining_guard_refuses_use_a_reserve_until_the_other_returns() {
    for full_reserve_count in [0, 1] {
        let mut simulation = stop_guard_beside_full_guards(full_reserve_count);
        simulation.advance_time(3.0);
        assert!(simulation.streams.iter().all(|stream| stream.is_open));
        assert_eq!(simulation.dialed_guards.len(), 3 + full_reserve_count);

        let index = simulation.request_stream(10, 443);
        simulation.advance_time(35.0);
        assert!(matches!(simulation.streams[index].result, Some(Err(_))));

        let guards = simulation.pool.list_guards();
        simulation.faults.remove(&guards[0].identity);
        simulation.advance_time(5.0);
        assert!((0..10).all(|index| simulation.get_relays(index)[0] == guards[0].identity));
    }
}

#[test]
fn streams_that_four_guards_cannot_take_wait_for_fifteen_minutes() {
    for (refusal_seconds, expects_resume) in [(600.0, true), (910.0, false)] {
        let mut simulation = stop_guard_beside_full_guards(10);
        simulation.advance_time(refusal_seconds);
        assert_eq!(simulation.dialed_guards.len(), 4);
        simulation.faults.retain(|_, fault| *fault != FULL);
        simulation.advance_time(10.0);
        assert!(
            simulation
                .streams
                .iter()
                .all(|stream| stream.is_open == expects_resume)
        );
    }
}
