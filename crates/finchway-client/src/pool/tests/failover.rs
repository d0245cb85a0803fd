//! Moves between a primary circuit and its standby, and rebuilds.

use std::{collections::HashSet, time::Duration};

use finchway_directory::Role;
use finchway_protocol::{
    hop::HopRole,
    onion::Report,
    reason::{ExtendFailure, RefusalReason, TeardownReason},
};
use finchway_transport::{CircuitHealth, StreamEvent};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    network::{START_TIME, create_records, get_identity},
    simulation::{FULL, SILENT, STOPPED, Simulation},
};
use crate::{
    error::StreamError,
    pool::event::{CircuitEvent, Event},
    status::CircuitState,
};

#[test]
fn stalled_stream_moves_at_once_to_another_guard_and_middle() {
    let mut simulation = Simulation::start([5, 5, 5]);
    let [server, endpoint] = [
        simulation.request_stream(0, 443),
        simulation.request_endpoint_stream(),
    ];
    simulation.advance_time(1.0);
    simulation.routes.clear();
    for (index, expected_changes) in [(server, [true, true, false]), (endpoint, [true; 3])] {
        let before = simulation.get_relays(index);
        simulation.send_circuit_event(index, CircuitEvent::Health(CircuitHealth::Stalled));
        let after = simulation.get_relays(index);
        assert_eq!(
            [0, 1, 2].map(|position| before[position] != after[position]),
            expected_changes
        );
    }
    assert!(simulation.routes.is_empty());
}

#[test]
fn congested_far_end_provokes_few_moves_and_no_build() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.open_stream(0);
    simulation.routes.clear();
    let mut ids = vec![simulation.streams[index].circuit_id.unwrap()];
    for _ in 0..100 {
        simulation.send_circuit_event(index, CircuitEvent::Health(CircuitHealth::Stalled));
        simulation.advance_time(0.1);
        if let [.., previous_id, _] = ids[..] {
            simulation.send_event(Event::Circuit(
                previous_id,
                CircuitEvent::Health(CircuitHealth::Responsive),
            ));
        }
        ids.extend(simulation.streams[index].circuit_id);
        ids.dedup();
    }
    assert!((6..=7).contains(&(ids.len() - 1)), "{ids:?}");
    assert!(simulation.routes.is_empty());
}

#[test]
fn stream_returns_after_a_stall_only_to_the_shorter_route() {
    for (standby_milliseconds, expects_return) in [(120, true), (80, false), (50, false)] {
        let mut simulation = Simulation::start([2, 3, 1]);
        let index = simulation.open_stream(0);
        let primary_id = simulation.streams[index].circuit_id.unwrap();
        for id in Vec::from_iter(simulation.circuits.keys().copied()) {
            let round_trip = Duration::from_millis(if id == primary_id {
                80
            } else {
                standby_milliseconds
            });
            simulation.send_event(Event::Circuit(id, CircuitEvent::RoundTrip(round_trip)));
        }
        for (health, expected) in [
            (CircuitHealth::Stalled, false),
            (CircuitHealth::Responsive, expects_return),
        ] {
            simulation.send_event(Event::Circuit(primary_id, CircuitEvent::Health(health)));
            assert_eq!(
                simulation.streams[index].circuit_id == Some(primary_id),
                expected
            );
        }
    }
}

#[test]
fn move_to_an_unmeasured_circuit_times_out_by_the_previous_round_trip() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.open_stream(0);
    let primary_id = simulation.streams[index].circuit_id.unwrap();
    simulation.answers_opens = false;
    for event in [
        CircuitEvent::RoundTrip(Duration::from_millis(80)),
        CircuitEvent::Health(CircuitHealth::Stalled),
        CircuitEvent::Health(CircuitHealth::Responsive),
    ] {
        simulation.send_event(Event::Circuit(primary_id, event));
    }
    simulation.advance_time(0.2);
    assert_ne!(simulation.streams[index].circuit_id, Some(primary_id));
    simulation.advance_time(0.2);
    assert_eq!(simulation.streams[index].circuit_id, Some(primary_id));
}

#[test]
fn open_timeout_grows_behind_seconds_of_queue() {
    for (round_trip_ms, expected) in [(80, Some(Err(StreamError::Timeout))), (4000, None)] {
        let mut simulation = Simulation::start([2, 3, 1]);
        let first_index = simulation.open_stream(0);
        simulation.answers_opens = false;
        let index = simulation.request_stream(0, 443);
        let round_trip = Duration::from_millis(round_trip_ms);
        simulation.send_circuit_event(first_index, CircuitEvent::RoundTrip(round_trip));
        simulation.advance_time(60.0);
        assert_eq!(simulation.streams[index].result, expected);
    }
}

#[test]
fn forced_rebuilds_are_rate_limited() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.open_stream(0);
    simulation.routes.clear();
    for _ in 0..300 {
        if simulation.streams[index].is_open {
            let report = Report {
                position: None,
                reason: TeardownReason::ProbeTimeout,
            };
            simulation.send_circuit_event(index, CircuitEvent::Closed(report));
        }
        simulation.advance_time(0.1);
    }
    assert!((30..=16 + 30).contains(&simulation.routes.len()));
}

#[test]
fn active_stream_resumes_ahead_of_many_idle_ones() {
    let mut simulation = Simulation::start([1, 1, 1]);
    for user_index in 0..3000 {
        let index = simulation.request_stream(user_index, 443);
        simulation.streams[index].is_idle = index < 2999;
    }
    simulation.advance_time(5.0);
    simulation.fail_node(get_identity(Role::Guard, 0), STOPPED);
    simulation.faults.clear();
    simulation.advance_time(0.5);
    assert!(simulation.streams[2999].is_open && !simulation.streams[2998].is_open);
}

#[test]
fn former_primary_is_replaced_by_a_standby_that_relays_count_as_a_tenth() {
    let mut simulation = Simulation::start([2, 2, 1]);
    let index = simulation.open_stream(0);
    let id = simulation.streams[index].circuit_id.unwrap();
    for health in [CircuitHealth::Stalled, CircuitHealth::Responsive] {
        simulation.send_event(Event::Circuit(id, CircuitEvent::Health(health)));
    }
    simulation.routes.clear();
    simulation.advance_time(300.0);
    assert!(!simulation.circuits.contains_key(&id));
    assert_eq!(simulation.routes.len(), 1);
}

#[test]
fn network_with_one_route_has_no_standby_and_rebuilds_only_after_a_teardown() {
    let mut simulation = Simulation::start([1, 1, 1]);
    let index = simulation.open_stream(0);
    simulation.send_circuit_event(index, CircuitEvent::Health(CircuitHealth::Stalled));
    simulation.advance_time(3.0);
    assert_eq!(simulation.routes.len(), 3);
    simulation.fail_node(get_identity(Role::Middle, 0), STOPPED);
    simulation.advance_time(40.0);
    simulation.faults.clear();
    simulation.advance_time(1.0);
    assert!(simulation.streams[index].is_open);
}

#[test]
fn standby_returns_to_a_relay_that_has_recovered() {
    for (position, fault) in [(0, STOPPED), (1, STOPPED), (0, SILENT), (1, SILENT)] {
        let mut simulation = Simulation::start([2, 2, 1]);
        let index = simulation.open_stream(0);
        let relay = simulation.get_relays(index)[position];
        simulation.fail_node(relay, fault);
        simulation.advance_time(7.0);
        let id = simulation.streams[index].circuit_id.unwrap();
        for health in [CircuitHealth::Stalled, CircuitHealth::Responsive] {
            simulation.send_event(Event::Circuit(id, CircuitEvent::Health(health)));
        }
        simulation.faults.clear();
        simulation.advance_time(4.0);
        simulation.send_circuit_event(index, CircuitEvent::Health(CircuitHealth::Stalled));
        assert_eq!(simulation.get_relays(index)[position], relay);
    }
}

#[test]
fn path_leaves_a_slow_circuit_twice_in_ten_minutes() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.open_stream(0);
    let moves = [5.0, 5.0, 595.0, 5.0].map(|seconds| {
        let id = simulation.streams[index].circuit_id.unwrap();
        for health in [CircuitHealth::Slow, CircuitHealth::Responsive] {
            simulation.send_event(Event::Circuit(id, CircuitEvent::Health(health)));
        }
        simulation.advance_time(seconds);
        simulation.streams[index].circuit_id != Some(id)
    });
    assert_eq!(moves, [true, true, false, true]);
}

#[test]
fn stream_returns_to_a_recovered_shorter_circuit_if_it_could_leave_again() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.open_stream(0);
    let short_id = simulation.streams[index].circuit_id.unwrap();
    let create_round_trip = |ms| CircuitEvent::RoundTrip(std::time::Duration::from_millis(ms));
    simulation.send_circuit_event(index, create_round_trip(60));
    let returns = [(); 2].map(|()| {
        simulation.send_circuit_event(index, CircuitEvent::Health(CircuitHealth::Slow));
        simulation.send_circuit_event(index, create_round_trip(160));
        simulation.advance_time(5.0);
        assert_ne!(simulation.streams[index].circuit_id, Some(short_id));
        let event = CircuitEvent::Health(CircuitHealth::Responsive);
        simulation.send_event(Event::Circuit(short_id, event));
        simulation.advance_time(5.0);
        simulation.streams[index].circuit_id == Some(short_id)
    });
    assert_eq!(returns, [true, false]);
}

/// Stalls the shorter circuit of stream 0 twice for `seconds`, which uses up the move limit.
fn stall_shorter_circuit_twice(seconds: f64) -> (Simulation, crate::pool::event::CircuitId) {
    let mut simulation = Simulation::start([1, 3, 1]);
    let index = simulation.open_stream(0);
    let short_id = simulation.streams[index].circuit_id.unwrap();
    let create_round_trip = |ms| CircuitEvent::RoundTrip(std::time::Duration::from_millis(ms));
    simulation.send_circuit_event(index, create_round_trip(60));
    for _ in 0..2 {
        simulation.send_circuit_event(index, CircuitEvent::Health(CircuitHealth::Stalled));
        assert_ne!(simulation.streams[index].circuit_id, Some(short_id));
        simulation.send_circuit_event(index, create_round_trip(160));
        simulation.advance_time(seconds);
        let event = CircuitEvent::Health(CircuitHealth::Responsive);
        simulation.send_event(Event::Circuit(short_id, event));
    }
    (simulation, short_id)
}

#[test]
fn return_after_a_brief_stall_does_not_wait_for_the_move_limit() {
    let (simulation, short_id) = stall_shorter_circuit_twice(0.1);
    assert_eq!(simulation.streams[0].circuit_id, Some(short_id));
}

#[test]
fn new_circuit_does_not_replace_a_shorter_one_that_awaits_its_streams() {
    let ((mut simulation, short_id), index) = (stall_shorter_circuit_twice(0.45), 0);
    assert_ne!(simulation.streams[index].circuit_id, Some(short_id));
    let route_count = simulation.routes.len();
    for health in [CircuitHealth::Stalled, CircuitHealth::Responsive] {
        simulation.send_circuit_event(index, CircuitEvent::Health(health));
        simulation.advance_time(0.5);
    }
    assert!(simulation.routes.len() > route_count);
    simulation.advance_time(5.0);
    assert_eq!(simulation.streams[index].circuit_id, Some(short_id));
}

#[test]
fn stream_returns_to_a_slow_circuit_only_during_a_stall() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.open_stream(0);
    let slow_id = simulation.streams[index].circuit_id.unwrap();
    simulation.send_circuit_event(index, CircuitEvent::Health(CircuitHealth::Slow));
    let fast_id = simulation.streams[index].circuit_id.unwrap();
    assert_ne!(slow_id, fast_id);
    simulation.advance_time(5.0);
    for (health, expected_id) in [
        (CircuitHealth::Stalled, slow_id),
        (CircuitHealth::Responsive, fast_id),
    ] {
        simulation.send_event(Event::Circuit(fast_id, CircuitEvent::Health(health)));
        assert_eq!(simulation.streams[index].circuit_id, Some(expected_id));
    }
}

#[test]
fn teardowns_that_an_exit_provokes_reach_no_further_relay() {
    use TeardownReason::{Finished, LinkClosed, Neighbor, ProbeTimeout, ProtocolViolation};

    let mut simulation = Simulation::start([20, 200, 20]);
    let index = simulation.open_stream(0);
    simulation.routes.clear();
    let reports = [
        (Some(2), Finished),
        (Some(1), LinkClosed),
        (Some(0), ProtocolViolation),
        (None, ProtocolViolation),
        (None, Neighbor),
        (None, ProbeTimeout),
    ];
    for (position, reason) in reports.into_iter().flat_map(|report| [report; 20]) {
        simulation.send_circuit_event(index, CircuitEvent::Closed(Report { position, reason }));
        simulation.advance_time(1.0);
    }
    assert!(simulation.streams[index].is_open);
    assert_eq!(simulation.dialed_guards.len(), 2);
    assert!(simulation.collect_hops(1).len() <= 3 && simulation.routes.len() > 20);
}

#[test]
fn unreachable_exit_replaces_no_middle() {
    let mut simulation = Simulation::start([2, 200, 1]);
    simulation.open_stream(0);
    simulation.fail_node(get_identity(Role::Exit, 0), SILENT);
    simulation.advance_time(50.0);
    // The path and the two spares have three middles each.
    assert!(simulation.collect_hops(1).len() <= 9);
}

#[test]
fn stream_finds_the_working_middles_when_its_own_have_failed() {
    for fault in [STOPPED, SILENT, FULL] {
        let mut simulation = Simulation::start([2, 6, 1]);
        let index = simulation.open_stream(0);
        simulation.set_view(&create_records([2, 12, 1]), START_TIME);
        (0..6).for_each(|index| simulation.fail_node(get_identity(Role::Middle, index), fault));
        simulation.advance_time(5.0);
        assert!(simulation.streams[index].is_open, "{fault}");
    }
}

fn start_with_guards_as_middles(relay_count: u8) -> Simulation {
    let mut records = create_records([relay_count, 0, 2]);
    for record in &mut records[..relay_count.into()] {
        record.roles.middle = true;
    }
    Simulation::start_with(&records, Default::default())
}

#[track_caller]
fn assert_stall_leaves_both_relays(simulation: &mut Simulation, index: usize) {
    let stalled_relays = simulation.get_relays(index);
    simulation.send_circuit_event(index, CircuitEvent::Health(CircuitHealth::Stalled));
    for relay in &simulation.get_relays(index)[..2] {
        assert!(!stalled_relays.contains(relay), "stream {index}");
    }
}

#[test]
fn stalled_stream_leaves_both_relays_although_guards_are_among_its_middles() {
    let mut simulation = start_with_guards_as_middles(4);
    for user_index in 0..30 {
        let index = simulation.open_stream(user_index);
        assert_stall_leaves_both_relays(&mut simulation, index);
    }
}

#[test]
fn stream_leaves_a_route_over_both_guards_once_two_disjoint_routes_work() {
    for relay_count in [3, 4] {
        let mut simulation = start_with_guards_as_middles(relay_count);
        for relay in (0..relay_count).map(|index| get_identity(Role::Guard, index)) {
            if !simulation.dialed_guards.contains(&relay) {
                simulation.fail_node(relay, STOPPED);
            }
        }
        let index = simulation.request_stream(0, 443);
        simulation.advance_time(5.0);
        let initial_relays = simulation.get_relays(index);
        simulation.faults.clear();
        simulation.advance_time(180.0);
        match relay_count {
            3 => assert_eq!(simulation.get_relays(index), initial_relays),
            _ => assert_stall_leaves_both_relays(&mut simulation, index),
        }
    }
}

#[test]
fn streams_leave_a_draining_relay_except_their_exit() {
    for position in 0..3 {
        let mut simulation = Simulation::start([2, 2, 2]);
        let index = simulation.open_stream(0);
        let relay = simulation.get_relays(index)[position];
        simulation.send_circuit_event(index, CircuitEvent::Draining { position });
        let next_index = simulation.open_stream(0);
        assert_eq!(
            simulation.get_relays(index)[position] == relay,
            position == 2
        );
        assert_ne!(simulation.get_relays(next_index)[position], relay);
    }
}

#[test]
fn stream_leaves_a_relay_without_a_slot_only_for_another_route() {
    for position in 0..2 {
        for relay_count in [1, 2] {
            let mut simulation = Simulation::start([relay_count, relay_count, 1]);
            let index = simulation.open_stream(0);
            let relay = simulation.get_relays(index)[position];
            simulation.faults.insert(relay, FULL);
            simulation.send_circuit_event(index, CircuitEvent::ActivationRefused { position });
            simulation.advance_time(120.0);
            assert_eq!(simulation.streams[index].result, None);
            assert_eq!(
                simulation.get_relays(index)[position] == relay,
                relay_count == 1
            );
        }
    }
}

#[test]
fn stream_waits_for_fifteen_minutes_while_every_route_is_full() {
    for position in 0..3 {
        for (refusal_seconds, expects_resume) in [(600.0, true), (910.0, false)] {
            let mut simulation = Simulation::start([1, 1, 1]);
            let index = simulation.open_stream(0);
            let relay = simulation.get_relays(index)[position];
            simulation.fail_node(relay, FULL);
            simulation.advance_time(refusal_seconds);
            simulation.faults.remove(&relay);
            simulation.advance_time(10.0);
            assert_eq!(
                simulation.streams[index].is_open, expects_resume,
                "position {position} was full for {refusal_seconds} s"
            );
        }
    }
}

#[test]
fn exit_without_its_role_or_quota_does_not_prolong_the_resume_timeout() {
    for reason in [RefusalReason::Role, RefusalReason::Quota] {
        let mut simulation = Simulation::start([1, 1, 1]);
        let index = simulation.open_stream(0);
        let exit = simulation.get_relays(index)[2];
        simulation.fail_node(exit, ExtendFailure::Refused(reason));
        simulation.advance_time(56.0);
        assert!(matches!(simulation.streams[index].result, Some(Err(_))));
    }
}

#[test]
fn online_client_resets_the_streams_of_a_dead_exit() {
    let cases = [
        (STOPPED, 1.0, StreamError::ExitStopped),
        (
            SILENT,
            55.1,
            StreamError::Unreachable {
                role: HopRole::Exit,
            },
        ),
    ];
    for (fault, seconds, expected) in cases {
        let mut simulation = Simulation::start([2, 3, 3]);
        let index = simulation.open_stream(0);
        simulation.fail_node(simulation.get_relays(index)[2], fault);
        simulation.advance_time(seconds - 1.0);
        assert_eq!(simulation.streams[index].result, None);
        simulation.advance_time(1.0);
        assert_eq!(simulation.streams[index].result, Some(Err(expected)));
        simulation.open_stream(0);
    }
}

/// The simulation asserts that effects refer to live circuits, and that no stream changes a far end
/// that may have its data.
#[test]
fn random_events_leave_no_stream_waiting_and_no_circuit_behind() {
    for seed in 0..40 {
        let (mut simulation, mut random) =
            (Simulation::start([3, 4, 3]), StdRng::seed_from_u64(seed));
        for _ in 0..400 {
            apply_random_event(&mut simulation, &mut random);
        }
        simulation.faults.clear();
        simulation.set_offline(false);
        // A move in the last step leaves an open stream unconfirmed until the next.
        simulation.advance_time(4.95);
        let was_open = Vec::from_iter(simulation.streams.iter().map(|stream| stream.is_open));
        simulation.advance_time(0.05);
        let mut circuit_ids = HashSet::new();
        for (index, was_open) in was_open.into_iter().enumerate() {
            let stream = &simulation.streams[index];
            assert!(
                stream.is_open
                    || stream.result.is_some()
                    || (was_open && stream.circuit_id.is_some()),
                "seed {seed}, stream {index}"
            );
            circuit_ids.extend(stream.circuit_id);
        }
        assert!(
            circuit_ids
                .iter()
                .all(|id| simulation.circuits.contains_key(id)),
            "seed {seed}"
        );
        for index in 0..simulation.streams.len() {
            simulation.send_stream_event(index, StreamEvent::Closed(Ok(())));
        }
        simulation.streams.clear();
        simulation.advance_time_awake(610);
        assert!((2..=4).contains(&simulation.circuits.len()), "seed {seed}");
        simulation.advance_time(310.0);
        assert!(simulation.circuits.is_empty(), "seed {seed}");
    }
}

fn apply_random_event(simulation: &mut Simulation, random: &mut StdRng) {
    let relay = get_identity(
        Role::ALL[random.random_range(0..3)],
        random.random_range(0..3),
    );
    let index = random.random_range(0..=simulation.streams.len());
    let is_open = simulation
        .streams
        .get(index)
        .is_some_and(|stream| stream.is_open);
    let variant = random.random_range(0..3);
    match random.random_range(0..16) {
        0 | 1 => _ = simulation.request_stream(variant, 443),
        2 => _ = simulation.request_endpoint_stream(),
        3 => simulation.fail_node(relay, [STOPPED, SILENT, FULL][variant]),
        4..=6 => _ = simulation.faults.remove(&relay),
        7 => simulation.set_offline(random.random_bool(0.2)),
        8 if is_open => {
            let events = [
                StreamEvent::SustainedBulk,
                StreamEvent::LowRate,
                StreamEvent::Closed(Ok(())),
            ];
            simulation.send_stream_event(index, events[variant]);
        }
        9 | 10 if is_open => {
            let health = [
                CircuitHealth::Responsive,
                CircuitHealth::Slow,
                CircuitHealth::Stalled,
            ][variant];
            simulation.send_circuit_event(index, CircuitEvent::Health(health));
        }
        11 if is_open => {
            simulation.send_circuit_event(index, CircuitEvent::Draining { position: variant })
        }
        _ => simulation.advance_time([0.05, 0.3, 3.0][variant]),
    }
}

#[test]
fn standby_through_the_primary_guard_is_replaced_when_the_other_guard_returns() {
    for (fault, downtime_seconds) in [
        (STOPPED, 5.0),
        (SILENT, 15.0),
        (STOPPED, 35.0),
        (SILENT, 300.0),
    ] {
        let mut simulation = Simulation::start([20, 50, 20]);
        let indexes = [0, 1, 2, 3].map(|user_index| simulation.open_stream(user_index));
        let [guard, ..] = simulation.get_relays(indexes[0]);
        simulation.fail_node(guard, fault);
        simulation.advance_time(downtime_seconds);
        simulation.faults.clear();
        simulation.advance_time(0.5);
        for index in indexes {
            simulation.send_circuit_event(index, CircuitEvent::Health(CircuitHealth::Stalled));
            assert_eq!(simulation.get_relays(index)[0], guard);
        }
    }
}

#[test]
fn circuit_in_the_move_reserve_carries_only_displaced_streams() {
    let mut simulation = Simulation::start([1, 1, 1]);
    simulation.has_move_reserve = true;
    let [chat, download] = [(); 2].map(|()| simulation.open_stream(0));
    simulation.fail_node(get_identity(Role::Middle, 0), FULL);
    let during_build = simulation.request_stream(0, 443);
    simulation.advance_time(2.0);
    let after_build = simulation.request_stream(0, 443);
    simulation.send_stream_event(download, StreamEvent::SustainedBulk);
    simulation.advance_time(2.0);
    for index in [during_build, after_build] {
        let result = simulation.streams[index].result;
        assert!(
            matches!(result, Some(Err(StreamError::Refused { .. }))),
            "{result:?}"
        );
    }
    let [chat, download] = [chat, download].map(|index| &simulation.streams[index]);
    assert!(chat.is_open && download.is_open);
    assert_eq!(chat.circuit_id, download.circuit_id);
}

#[test]
fn stalled_stream_without_a_standby_resumes_at_a_relay_that_admits_only_resumes() {
    let mut simulation = Simulation::start([2, 3, 1]);
    simulation.has_move_reserve = true;
    let index = simulation.request_stream(0, 443);
    simulation.faults.insert(get_identity(Role::Exit, 0), FULL);
    simulation.advance_time(2.0);
    let id = simulation.streams[index].circuit_id;
    simulation.send_circuit_event(index, CircuitEvent::Health(CircuitHealth::Stalled));
    simulation.advance_time(0.3);
    assert!(simulation.streams[index].is_open);
    assert_ne!(simulation.streams[index].circuit_id, id);
}

#[test]
fn transfers_without_a_circuit_of_their_own_follow_the_shared_one_to_its_standby() {
    for is_stall in [false, true] {
        let mut simulation = Simulation::start([2, 3, 1]);
        let indexes = [(); 4].map(|()| simulation.open_stream(0));
        let guards = [0, 1].map(|index| (get_identity(Role::Guard, index), FULL));
        simulation.faults.extend(guards);
        for index in indexes {
            simulation.send_stream_event(index, StreamEvent::SustainedBulk);
        }
        simulation.advance_time(5.0);
        let middle = simulation.get_relays(indexes[0])[1];
        match is_stall {
            true => simulation.send_circuit_event(0, CircuitEvent::Health(CircuitHealth::Stalled)),
            false => simulation.fail_node(middle, STOPPED),
        }
        simulation.advance_time(0.6);
        for index in indexes {
            assert!(simulation.streams[index].is_open);
            assert_ne!(simulation.get_relays(index)[1], middle);
        }

        simulation.faults.clear();
        simulation.advance_time(10.0);
        let circuit_ids = HashSet::from(indexes.map(|index| simulation.streams[index].circuit_id));
        assert_eq!(circuit_ids.len(), indexes.len());
    }
}

#[test]
fn transfer_whose_new_circuit_is_refused_resumes_on_another_of_its_path() {
    let mut simulation = Simulation::start([1, 1, 1]);
    let [transfer, other] = [(); 2].map(|()| simulation.open_stream(0));
    simulation.send_stream_event(transfer, StreamEvent::SustainedBulk);
    simulation.open_stream(1);
    simulation
        .faults
        .insert(get_identity(Role::Middle, 0), FULL);
    let report = Report {
        position: Some(1),
        reason: TeardownReason::ActivationRefused,
    };
    simulation.send_circuit_event(transfer, CircuitEvent::Closed(report));
    simulation.advance_time(0.5);
    let [transfer, other] = [transfer, other].map(|index| &simulation.streams[index]);
    assert_eq!(
        (transfer.is_open, transfer.circuit_id),
        (true, other.circuit_id)
    );
}

#[test]
fn finished_stream_frees_its_group_and_resumes_only_if_its_circuit_fails() {
    let mut simulation = Simulation::start([2, 5, 5]);
    let index = simulation.open_stream(0);
    let [_, middle, exit] = simulation.get_relays(index);
    simulation.send_stream_event(index, StreamEvent::Finished);
    let circuits = simulation.pool.list_circuits(simulation.now);
    assert!(circuits.iter().all(|circuit| circuit.stream_count == 0));
    simulation.fail_node(middle, STOPPED);
    simulation.advance_time(2.0);
    assert_eq!(simulation.get_relays(index)[2], exit);
}

#[test]
fn stream_waits_for_full_middles_although_another_one_cannot_reach_its_exit() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let index = simulation.open_stream(0);
    let exit = simulation.get_relays(index)[2];
    let middles = [0, 1, 2].map(|index| get_identity(Role::Middle, index));
    simulation.broken_links.insert((middles[0], exit));
    for middle in middles {
        simulation.fail_node(middle, FULL);
    }
    simulation.faults.remove(&middles[0]);
    simulation.advance_time(300.0);
    simulation.faults.clear();
    simulation.advance_time(10.0);
    assert!(simulation.streams[index].is_open);
}

#[test]
fn probes_of_a_full_middle_do_not_delay_the_resume_at_an_exit_that_returns() {
    for _ in 0..100 {
        let mut simulation = Simulation::start([2, 3, 1]);
        let index = simulation.open_stream(0);
        let [_, middle, exit] = simulation.get_relays(index);
        simulation.fail_node(middle, FULL);
        simulation.fail_node(exit, SILENT);
        simulation.faults.remove(&exit);
        simulation.broken_links = [0, 1, 2]
            .map(|index| (get_identity(Role::Middle, index), exit))
            .into();
        simulation.advance_time(20.0);
        simulation.broken_links.clear();
        simulation.advance_time(3.0);
        assert!(simulation.streams[index].is_open);
    }
}

#[test]
fn stream_of_a_silent_exit_is_reset_in_time_although_one_middle_is_full() {
    for _ in 0..30 {
        let mut simulation = Simulation::start([2, 3, 1]);
        let index = simulation.open_stream(0);
        let [_, middle, exit] = simulation.get_relays(index);
        simulation.fail_node(middle, FULL);
        simulation.fail_node(exit, SILENT);
        simulation.advance_time(70.0);
        assert!(
            simulation.streams[index].result.is_some(),
            "a stream has outlasted its resume timeout"
        );
    }
}

#[test]
fn refused_opens_and_spares_do_not_starve_the_standby_of_a_draining_exit() {
    for reason in [
        RefusalReason::ShuttingDown,
        RefusalReason::Quota,
        RefusalReason::Role,
    ] {
        let mut simulation = Simulation::start([2, 3, 1]);
        simulation.admits_resumes_while_draining = true;
        let index = simulation.open_stream(0);
        let exit = simulation.get_relays(index)[2];
        simulation
            .faults
            .insert(exit, ExtendFailure::Refused(reason));
        for user_index in 1..100 {
            simulation.request_stream(user_index, 443);
            simulation.advance_time(0.2);
            if user_index == 50 {
                simulation.fail_node(simulation.get_relays(index)[1], STOPPED);
            }
        }
        assert!(simulation.streams[index].is_open);
        let circuits = simulation.pool.list_circuits(simulation.now);
        let primaries = circuits.iter().filter(|circuit| circuit.stream_count > 0);
        let standbys = (circuits.iter()).filter(|circuit| circuit.state == CircuitState::Standby);
        assert_eq!(standbys.count(), primaries.count(), "{reason:?}");
    }
}

#[test]
fn stalled_stream_to_a_named_endpoint_gets_a_new_circuit_over_the_only_route() {
    let mut simulation = Simulation::start([1, 1, 1]);
    let index = simulation.request_endpoint_stream();
    simulation.advance_time(2.0);
    let circuit_id = simulation.streams[index].circuit_id;
    simulation.send_circuit_event(index, CircuitEvent::Health(CircuitHealth::Stalled));
    simulation.advance_time(0.5);
    assert!(simulation.streams[index].is_open);
    assert_ne!(simulation.streams[index].circuit_id, circuit_id);
}
