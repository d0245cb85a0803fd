//! The backoff of repairs, and what follows the failure of several relays.

use std::time::Duration;

use finchway_protocol::{hop::HopRole, reason::TeardownReason};
use finchway_transport::{CircuitHealth, StreamEvent};

use super::{
    network::{START_TIME, create_records},
    simulation::{SILENT, STOPPED, Simulation},
};
use crate::{
    pool::event::{CircuitEvent, CircuitId, Event},
    settings::PathSettings,
    status::CircuitState,
};

const STALLED: CircuitEvent = CircuitEvent::Health(CircuitHealth::Stalled);

/// Returns a client with an open stream, whose index is 0. Failed links time out.
fn start_with_stream() -> Simulation {
    let mut simulation = Simulation::start([2, 3, 1]);
    simulation.teardown_reason = TeardownReason::LinkTimeout;
    simulation.open_stream(0);
    simulation
}

/// Lets the links to both guards time out together, and waits for the stream to resume.
fn interrupt_both_guards(simulation: &mut Simulation) {
    simulation.send_batch(|simulation| simulation.set_offline(true));
    simulation.set_offline(false);
    simulation.advance_time(1.0);
    assert!(simulation.streams[0].is_open);
}

/// Returns the numbers of standby and spare circuits.
fn count_unused_circuits(simulation: &Simulation) -> [usize; 2] {
    let circuits = simulation.pool.list_circuits(simulation.now);
    [CircuitState::Standby, CircuitState::Spare].map(|state| {
        circuits
            .iter()
            .filter(|circuit| circuit.state == state)
            .count()
    })
}

#[test]
fn timeouts_of_single_relays_a_few_seconds_apart_delay_no_repair() {
    let mut simulation = start_with_stream();
    for role in [HopRole::Middle, HopRole::Guard, HopRole::Middle] {
        let relay = simulation.get_relay(0, role);
        simulation.fail_node(relay, SILENT);
        simulation.advance_time(2.0);
        assert!(simulation.streams[0].is_open);
        assert_eq!(count_unused_circuits(&simulation), [1, 2]);
        simulation.faults.clear();
        simulation.advance_time(4.0);
    }
}

/// Like [`interrupt_both_guards`], and the guards then answer late, as on a congested line.
fn congest_both_guards(simulation: &mut Simulation) {
    simulation.min_handshake_duration = Duration::from_millis(200);
    interrupt_both_guards(simulation);
}

#[test]
fn outage_of_the_clients_own_line_delays_standbys_and_spares_briefly_and_no_move() {
    let mut simulation = start_with_stream();
    interrupt_both_guards(&mut simulation);
    let circuit_id = simulation.streams[0].circuit_id;
    simulation.send_circuit_event(0, STALLED);
    simulation.advance_time(0.3);
    assert_ne!(simulation.streams[0].circuit_id, circuit_id);

    let mut simulation = start_with_stream();
    interrupt_both_guards(&mut simulation);
    simulation.advance_time(3.0);
    assert_eq!(count_unused_circuits(&simulation), [1, 2]);
}

#[test]
fn late_answers_of_guards_delay_standbys_and_spares_until_the_backoff_ends() {
    let mut simulation = start_with_stream();
    congest_both_guards(&mut simulation);
    simulation.routes.clear();
    simulation.advance_time(18.0);
    assert_eq!(count_unused_circuits(&simulation), [0, 0]);
    assert!(simulation.routes.len() <= 2, "the trials are too frequent");
    // The guards may only have become more distant.
    simulation.advance_time(45.0);
    assert_eq!(count_unused_circuits(&simulation), [1, 2]);
}

#[test]
fn timely_builds_for_new_streams_end_the_backoff() {
    let mut simulation = start_with_stream();
    congest_both_guards(&mut simulation);
    simulation.min_handshake_duration = Duration::ZERO;
    (1..=2).for_each(|user_index| _ = simulation.open_stream(user_index));
    simulation.advance_time(1.0);
    let [standby_count, spare_count] = count_unused_circuits(&simulation);
    assert!(standby_count == 3 && spare_count >= 2);
}

#[test]
fn closed_links_start_no_backoff() {
    let mut simulation = start_with_stream();
    simulation.teardown_reason = TeardownReason::LinkClosed;
    interrupt_both_guards(&mut simulation);
    assert_eq!(count_unused_circuits(&simulation), [1, 2]);
}

#[test]
fn backoff_delays_neither_a_new_stream_nor_its_first_standby() {
    let mut simulation = start_with_stream();
    congest_both_guards(&mut simulation);
    simulation.open_stream(1);
    simulation.advance_time(1.0);
    assert_eq!(count_unused_circuits(&simulation), [1, 0]);
}

#[test]
fn stall_after_a_late_answer_builds_no_circuit_and_delays_a_move_by_half_a_second() {
    let mut simulation = start_with_stream();
    congest_both_guards(&mut simulation);
    let index = simulation.open_stream(1);
    simulation.advance_time(1.0);
    let circuit_id = simulation.streams[index].circuit_id;
    simulation.routes.clear();
    simulation.send_circuit_event(0, STALLED);
    simulation.send_circuit_event(index, STALLED);
    simulation.advance_time(0.4);
    assert_eq!(simulation.streams[index].circuit_id, circuit_id);
    simulation.advance_time(0.1);
    assert_ne!(simulation.streams[index].circuit_id, circuit_id);
    simulation.advance_time(2.0);
    assert!(simulation.routes.is_empty());
    // A teardown is still repaired at once.
    interrupt_both_guards(&mut simulation);
}

#[test]
fn stream_leaves_two_stalled_circuits_before_their_teardown_once_in_a_while() {
    let mut simulation = start_with_stream();
    simulation.send_circuit_event(0, STALLED);
    let middle = simulation.get_relay(0, HopRole::Middle);
    simulation.faults.insert(middle, SILENT);
    simulation.send_circuit_event(0, STALLED);
    simulation.advance_time(0.8);
    assert!(simulation.streams[0].is_open);
    assert_ne!(simulation.get_relay(0, HopRole::Middle), middle);

    // If the third circuit stalls too, the cause is at an end.
    simulation.faults.clear();
    simulation.advance_time(2.0);
    simulation.routes.clear();
    simulation.send_circuit_event(0, STALLED);
    simulation.advance_time(2.0);
    assert!(simulation.routes.is_empty());
}

#[test]
fn failure_of_one_guard_and_two_middles_costs_no_overdue_handshake() {
    for has_primary_lost_guard in [true, false].repeat(10) {
        let mut simulation = start_with_stream();
        // Handshakes lower the stall timeout to its minimum of 350 ms.
        (1..8).for_each(|user_index| _ = simulation.open_stream(user_index));
        let [primary_guard, primary_middle, _] = simulation.get_relays(0);
        simulation.send_circuit_event(0, STALLED);
        let [standby_guard, standby_middle, _] = simulation.get_relays(0);
        let (failed_guard, working_middle) = match has_primary_lost_guard {
            true => (primary_guard, primary_middle),
            false => (standby_guard, standby_middle),
        };
        for middle in &create_records([2, 3, 1])[2..5] {
            if middle.identity != working_middle {
                simulation.faults.insert(middle.identity, SILENT);
            }
        }
        // The link to the guard has not timed out yet, so only its handshakes are late.
        simulation.paused_guards.insert(failed_guard);
        simulation.send_circuit_event(0, STALLED);
        simulation.advance_time(0.5);
        assert!(simulation.streams[0].is_open);
        assert_ne!(simulation.get_relay(0, HopRole::Guard), failed_guard);
        assert_eq!(simulation.get_relay(0, HopRole::Middle), working_middle);
    }
}

/// Returns a stream's simulation in which its circuit has reported a round trip of `round_trip_ms`, and
/// then `health`. The far end confirms no move.
fn report_unresolved_stall(round_trip_ms: u64, health: CircuitHealth) -> Simulation {
    let mut simulation = start_with_stream();
    let round_trip = Duration::from_millis(round_trip_ms);
    simulation.send_circuit_event(0, CircuitEvent::RoundTrip(round_trip));
    simulation.routes.clear();
    simulation.answers_opens = false;
    simulation.send_circuit_event(0, CircuitEvent::Health(health));
    simulation
}

#[test]
fn stall_of_a_long_route_starts_one_hedge_that_the_confirmed_move_cancels() {
    let mut simulation = report_unresolved_stall(80, CircuitHealth::Stalled);
    simulation.advance_time(0.5);
    assert!(simulation.routes.is_empty());

    let mut simulation = report_unresolved_stall(300, CircuitHealth::Stalled);
    assert_eq!(simulation.list_builds().len(), 4);
    let standby_id = simulation.streams[0].circuit_id;
    simulation.answers_opens = true;
    simulation.advance_time(0.05);
    assert!(simulation.list_builds().is_empty());
    assert_eq!(simulation.streams[0].circuit_id, standby_id);
}

#[test]
fn overdue_transfer_moves_to_a_third_circuit_and_not_to_its_silent_standby() {
    let mut simulation = report_unresolved_stall(300, CircuitHealth::Overdue);
    let (primary_id, build_ids) = (simulation.streams[0].circuit_id, simulation.list_builds());
    simulation.advance_time(0.1);
    assert_eq!(simulation.streams[0].circuit_id, primary_id);
    simulation.advance_time(0.1);
    assert!(build_ids.contains(&simulation.streams[0].circuit_id.unwrap()));
}

#[test]
fn move_to_a_third_circuit_does_not_wait_for_the_move_limit() {
    let mut simulation = start_with_stream();
    let primary_id = simulation.streams[0].circuit_id.unwrap();
    simulation.send_circuit_event(0, STALLED);
    let responsive = CircuitEvent::Health(CircuitHealth::Responsive);
    simulation.send_event(Event::Circuit(primary_id, responsive));
    simulation.send_circuit_event(0, STALLED);
    assert_eq!(simulation.streams[0].circuit_id, Some(primary_id));
    simulation.send_circuit_event(0, STALLED);
    simulation.advance_time(0.5);
    assert_ne!(simulation.streams[0].circuit_id, Some(primary_id));
}

#[test]
fn hedges_are_rate_limited() {
    let mut simulation = report_unresolved_stall(300, CircuitHealth::Overdue);
    simulation.send_circuit_event(0, CircuitEvent::Health(CircuitHealth::Responsive));
    assert!(simulation.list_builds().is_empty());
    simulation.routes.clear();
    simulation.send_circuit_event(0, CircuitEvent::Health(CircuitHealth::Overdue));
    simulation.advance_time(2.0);
    assert!(simulation.routes.is_empty());
}

#[test]
fn only_a_transfer_returns_to_its_route_after_an_outage() {
    for (role, fault) in [
        (HopRole::Guard, SILENT),
        (HopRole::Middle, SILENT),
        (HopRole::Middle, STOPPED),
    ] {
        for is_transfer in [true, false] {
            let mut simulation = start_with_stream();
            if is_transfer {
                simulation.send_stream_event(0, StreamEvent::SustainedBulk);
            }
            let relays = simulation.get_relays(0);
            simulation.fail_node(simulation.get_relay(0, role), fault);
            simulation.advance_time(10.0);
            assert_ne!(simulation.get_relays(0), relays);
            simulation.faults.clear();
            simulation.advance_time(8.0);
            assert_eq!(simulation.get_relays(0) == relays, is_transfer);
            assert!(simulation.streams[0].is_open);
            assert_eq!(count_unused_circuits(&simulation)[0], 1);
        }
    }
}

#[test]
fn transfer_returns_to_a_middle_that_its_path_has_replaced() {
    for _ in 0..10 {
        let mut simulation = Simulation::start([2, 8, 1]);
        simulation.open_stream(0);
        simulation.send_stream_event(0, StreamEvent::SustainedBulk);
        let relays = simulation.get_relays(0);
        // A path replaces a middle once two of its three have failed.
        for _ in 0..2 {
            simulation.fail_node(simulation.get_relay(0, HopRole::Middle), SILENT);
            simulation.advance_time(4.0);
        }
        simulation.faults.clear();
        simulation.advance_time(10.0);
        assert_eq!(simulation.get_relays(0), relays);
    }
}

#[test]
fn transfer_returns_to_a_relay_once_it_is_listed_again() {
    for role in [HopRole::Guard, HopRole::Middle] {
        let records = create_records([2, 3, 1]);
        let mut simulation = Simulation::start_with(&records, PathSettings::default());
        simulation.open_stream(0);
        simulation.send_stream_event(0, StreamEvent::SustainedBulk);
        let (relays, relay) = (simulation.get_relays(0), simulation.get_relay(0, role));
        let mut other_records = records.clone();
        other_records.retain(|record| record.identity != relay);
        simulation.set_view(&other_records, START_TIME);
        simulation.advance_time(10.0);
        assert!(simulation.list_circuits_through(relay).is_empty());
        simulation.set_view(&records, START_TIME + 10);
        simulation.advance_time(8.0);
        assert_eq!(simulation.get_relays(0), relays, "{role:?}");
    }
}

#[test]
fn a_session_returns_after_an_outage_only_to_a_shorter_route() {
    for (new_round_trip_ms, expects_return) in [(180, true), (100, false)] {
        let mut simulation = start_with_stream();
        let create_event =
            |milliseconds| CircuitEvent::RoundTrip(Duration::from_millis(milliseconds));
        simulation.send_circuit_event(0, create_event(100));
        let relays = simulation.get_relays(0);
        simulation.fail_node(simulation.get_relay(0, HopRole::Middle), STOPPED);
        simulation.advance_time(1.0);
        simulation.send_circuit_event(0, create_event(new_round_trip_ms));
        simulation.advance_time(9.0);
        simulation.faults.clear();
        simulation.advance_time(8.0);
        assert_eq!(simulation.get_relays(0) == relays, expects_return);
    }
}

#[test]
fn a_session_does_not_stay_on_the_shorter_route_of_its_other_guard() {
    for health in [CircuitHealth::Stalled, CircuitHealth::Slow] {
        let mut simulation = start_with_stream();
        let create_event =
            |milliseconds| CircuitEvent::RoundTrip(Duration::from_millis(milliseconds));
        simulation.send_circuit_event(0, create_event(100));
        let home_id = simulation.streams[0].circuit_id.unwrap();
        simulation.send_circuit_event(0, CircuitEvent::Health(health));
        assert_ne!(simulation.streams[0].circuit_id, Some(home_id));
        simulation.send_circuit_event(0, create_event(50));
        simulation.advance_time(1.0);
        let event = CircuitEvent::Health(CircuitHealth::Responsive);
        simulation.send_event(Event::Circuit(home_id, event));
        simulation.advance_time(4.0);
        for _ in 0..10 {
            assert_eq!(
                simulation.streams[0].circuit_id,
                Some(home_id),
                "{health:?}"
            );
            simulation.advance_time(1.0);
        }
    }
}

#[test]
fn transfer_rarely_tries_a_route_that_has_been_slow() {
    let mut simulation = start_with_stream();
    simulation.send_stream_event(0, StreamEvent::SustainedBulk);
    let (relays, mut return_count) = (simulation.get_relays(0), 0);
    stall_circuit(&mut simulation, 5.0);
    for _ in 0..1500 {
        simulation.advance_time(1.0);
        if simulation.get_relays(0) == relays {
            stall_circuit(&mut simulation, 5.0);
            return_count += 1;
        }
    }
    assert!((2..=7).contains(&return_count), "{return_count} returns");
}

#[test]
fn transfer_returns_after_one_overdue_handshake_and_not_after_two() {
    for is_exit_link_slow in [false, true] {
        let mut simulation = start_with_stream();
        simulation.send_stream_event(0, StreamEvent::SustainedBulk);
        let relays @ [guard, middle, exit] = simulation.get_relays(0);
        let delay = Duration::from_secs(2);
        simulation.link_delays.insert((guard, middle), delay);
        if is_exit_link_slow {
            simulation.link_delays.insert((middle, exit), delay);
        }
        simulation.fail_node(middle, STOPPED);
        simulation.faults.clear();
        simulation.advance_time(20.0);
        assert_eq!(simulation.get_relays(0) != relays, is_exit_link_slow);
    }
}

#[test]
fn further_stall_of_a_slow_route_causes_no_return() {
    let mut simulation = start_with_stream();
    simulation.send_stream_event(0, StreamEvent::SustainedBulk);
    let circuit_id = stall_circuit(&mut simulation, 5.0);
    for event in [STALLED, CircuitEvent::Health(CircuitHealth::Responsive)] {
        simulation.send_event(Event::Circuit(circuit_id.unwrap(), event));
    }
    simulation.advance_time(30.0);
    assert_ne!(simulation.streams[0].circuit_id, circuit_id);
}

/// Stalls the stream's circuit for `duration_seconds`, and returns that circuit.
fn stall_circuit(simulation: &mut Simulation, duration_seconds: f64) -> Option<CircuitId> {
    let circuit_id = simulation.streams[0].circuit_id;
    simulation.send_circuit_event(0, STALLED);
    simulation.advance_time(duration_seconds);
    assert_ne!(simulation.streams[0].circuit_id, circuit_id);
    let event = CircuitEvent::Health(CircuitHealth::Responsive);
    simulation.send_event(Event::Circuit(circuit_id.unwrap(), event));
    circuit_id
}

#[test]
fn only_a_transfer_returns_after_a_stall_and_only_after_a_brief_one() {
    for (is_transfer, stall_seconds, expects_return) in
        [(true, 1.0, true), (true, 5.0, false), (false, 1.0, false)]
    {
        let mut simulation = start_with_stream();
        if is_transfer {
            simulation.send_stream_event(0, StreamEvent::SustainedBulk);
        }
        let circuit_id = stall_circuit(&mut simulation, stall_seconds);
        for wait_seconds in [3.5, 30.0] {
            simulation.advance_time(wait_seconds);
            let has_returned = simulation.streams[0].circuit_id == circuit_id;
            assert_eq!(has_returned, expects_return);
        }
    }
}

/// Returns the simulation at the moment of a transfer's return, and the circuit that it has left.
fn start_return() -> (Simulation, Option<CircuitId>) {
    let mut simulation = start_with_stream();
    simulation.send_stream_event(0, StreamEvent::SustainedBulk);
    simulation.send_circuit_event(0, CircuitEvent::RoundTrip(Duration::from_millis(25)));
    stall_circuit(&mut simulation, 1.0);
    let previous_id = simulation.streams[0].circuit_id;
    while simulation.streams[0].circuit_id == previous_id {
        simulation.answers_opens = false;
        simulation.advance_time(0.05);
    }
    (simulation, previous_id)
}

#[test]
fn unconfirmed_return_is_reversed_and_repeated() {
    let (mut simulation, previous_id) = start_return();
    let home_id = simulation.streams[0].circuit_id;
    simulation.advance_time(0.2);
    assert_eq!(simulation.streams[0].circuit_id, previous_id);
    simulation.answers_opens = true;
    simulation.advance_time(4.0);
    assert_eq!(simulation.streams[0].circuit_id, home_id);
}

#[test]
fn return_between_circuits_without_round_trip_samples_waits_as_long_as_the_build_took() {
    let mut simulation = start_with_stream();
    simulation.send_stream_event(0, StreamEvent::SustainedBulk);
    let relays = simulation.get_relays(0);
    simulation.fail_node(simulation.get_relay(0, HopRole::Middle), STOPPED);
    simulation.advance_time(1.0);
    simulation.faults.clear();
    simulation.min_handshake_duration = Duration::from_millis(150);
    simulation.answers_opens = false;
    while simulation.get_relays(0) != relays {
        simulation.advance_time(0.05);
    }
    simulation.advance_time(0.4);
    assert_eq!(simulation.get_relays(0), relays);
    simulation.advance_time(0.4);
    assert_ne!(simulation.get_relays(0), relays);
}

#[test]
fn return_leaves_moves_for_two_stalls() {
    let (mut simulation, _) = start_return();
    simulation.answers_opens = true;
    simulation.advance_time(0.1);
    for _ in 0..2 {
        stall_circuit(&mut simulation, 0.3);
    }
}

#[test]
fn returns_to_a_route_that_keeps_stalling_become_rare() {
    let mut simulation = start_with_stream();
    simulation.send_stream_event(0, StreamEvent::SustainedBulk);
    let (relays, mut return_count) = (simulation.get_relays(0), 0);
    for second in 0..400 {
        if simulation.get_relays(0) == relays {
            stall_circuit(&mut simulation, 1.0);
            return_count += u32::from(second >= 300);
        } else {
            simulation.advance_time(1.0);
        }
    }
    assert!((1..=8).contains(&return_count), "{return_count} returns");
}

#[test]
fn attempts_to_return_to_a_stopped_middle_become_rare() {
    let mut simulation = start_with_stream();
    simulation.send_stream_event(0, StreamEvent::SustainedBulk);
    let middle = simulation.get_relay(0, HopRole::Middle);
    simulation.fail_node(middle, STOPPED);
    simulation.advance_time(300.0);
    simulation.routes.clear();
    simulation.advance_time(100.0);
    assert!((1..=8).contains(&simulation.routes.len()));
}

#[test]
fn a_session_builds_no_circuit_for_a_return_while_the_line_is_congested() {
    let mut simulation = start_with_stream();
    let create_event = |milliseconds| CircuitEvent::RoundTrip(Duration::from_millis(milliseconds));
    simulation.send_circuit_event(0, create_event(100));
    let relays = simulation.get_relays(0);
    simulation.fail_node(simulation.get_relay(0, HopRole::Middle), STOPPED);
    simulation.advance_time(1.0);
    congest_both_guards(&mut simulation);
    simulation.send_circuit_event(0, create_event(400));
    simulation.faults.clear();
    simulation.routes.clear();
    simulation.advance_time(5.0);
    assert!(simulation.routes.is_empty(), "{:?}", simulation.routes);
    simulation.min_handshake_duration = Duration::ZERO;
    simulation.advance_time(70.0);
    assert_eq!(simulation.get_relays(0), relays);
}

#[test]
fn circuit_that_a_transfer_has_left_with_its_cells_is_replaced_after_the_confirmation() {
    let (mut simulation, previous_id) = start_return();
    let home_id = simulation.streams[0].circuit_id;
    assert!(simulation.list_builds().is_empty());
    simulation.send_stream_event(0, StreamEvent::Opened);
    simulation.advance_time(0.2);
    assert_eq!(simulation.closed_ids, [previous_id.unwrap()]);
    assert_eq!(simulation.streams[0].circuit_id, home_id);
    let circuits = simulation.pool.list_circuits(simulation.now);
    assert!((circuits.iter()).any(|circuit| circuit.state == crate::CircuitState::Standby));
}

#[test]
fn many_stalls_behind_a_slow_uplink_move_only_streams_with_a_silent_relay() {
    for is_uplink_slow in [false, true] {
        let mut simulation = Simulation::start([2, 3, 1]);
        (0..20).for_each(|index| _ = simulation.open_stream(index));
        (simulation.pool).set_slow_uplink_rate(is_uplink_slow.then_some(64_000.0));
        let circuit_id = simulation.streams[19].circuit_id;
        for index in 0..20 {
            simulation.send_circuit_event(index, CircuitEvent::Health(CircuitHealth::Stalled));
        }
        simulation.advance_time(2.0);
        assert_eq!(simulation.pool.is_uplink_congested(), is_uplink_slow);
        assert_eq!(
            simulation.streams[19].circuit_id == circuit_id,
            is_uplink_slow
        );
        let silence = CircuitEvent::SilentHop(Some(finchway_protocol::hop::HopRole::Middle));
        simulation.send_circuit_event(19, silence);
        assert_ne!(simulation.streams[19].circuit_id, circuit_id);
    }
}
