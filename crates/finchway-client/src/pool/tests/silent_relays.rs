//! What a client does when heartbeats show that a guard or middle has fallen silent.

use finchway_protocol::{hop::HopRole, identity::Identity};
use finchway_transport::CircuitHealth;

use super::simulation::{SILENT, Simulation};
use crate::{
    pool::event::{CircuitEvent, CircuitId, Event},
    status::CircuitState,
};

/// Returns a client with the open stream 0, and that stream's primary and standby.
fn start_with_standby() -> (Simulation, [CircuitId; 2]) {
    let mut simulation = Simulation::start([2, 8, 1]);
    simulation.open_stream(0);
    let statuses = simulation.pool.list_circuits(simulation.now);
    let ids = [CircuitState::Active, CircuitState::Standby].map(|state| {
        statuses
            .iter()
            .find(|status| status.state == state)
            .unwrap()
            .id
    });
    simulation.routes.clear();
    (simulation, ids)
}

fn report_silent_hop(simulation: &mut Simulation, id: CircuitId, role: Option<HopRole>) {
    simulation.send_event(Event::Circuit(id, CircuitEvent::SilentHop(role)));
}

/// Makes the relay in `role` of the circuit `id` answer no handshake, and returns it.
fn silence_relay(simulation: &mut Simulation, id: CircuitId, role: HopRole) -> Identity {
    let relay = simulation.circuits[&id]
        .order
        .route
        .get_relay(role)
        .identity;
    match role {
        HopRole::Guard => _ = simulation.paused_guards.insert(relay),
        _ => _ = simulation.faults.insert(relay, SILENT),
    }
    report_silent_hop(simulation, id, Some(role));
    relay
}

#[test]
fn stream_leaves_two_silent_relays_before_either_circuit_stalls() {
    use HopRole::{Guard, Middle};

    for roles in [[Middle, Middle], [Guard, Middle], [Middle, Guard]] {
        let (mut simulation, ids) = start_with_standby();
        let relays = [0, 1].map(|index| silence_relay(&mut simulation, ids[index], roles[index]));
        let mut routes = simulation.routes.iter();
        assert!(routes.all(|route| !relays.iter().any(|relay| route.contains_node(*relay))));
        simulation.advance_time(0.25);
        assert!(simulation.streams[0].is_open);
        assert!(!ids.contains(&simulation.streams[0].circuit_id.unwrap()));
    }
}

#[test]
fn only_a_second_silent_relay_replaces_a_silent_middle() {
    for is_guard_silent in [false, true] {
        let (mut simulation, [primary_id, standby_id]) = start_with_standby();
        let middle = silence_relay(&mut simulation, standby_id, HopRole::Middle);
        if is_guard_silent {
            silence_relay(&mut simulation, primary_id, HopRole::Guard);
        } else {
            // An exit can cause this.
            simulation.send_circuit_event(0, CircuitEvent::Health(CircuitHealth::Overdue));
        }
        let middles = simulation.collect_hops(1);
        assert!(!middles.contains(&middle));
        assert_eq!(middles.len(), 2 + usize::from(is_guard_silent));
    }
}

#[test]
fn stall_beside_a_silent_relay_records_no_failure() {
    for role in [HopRole::Guard, HopRole::Middle] {
        let (mut simulation, [_, standby_id]) = start_with_standby();
        let route = simulation.circuits[&standby_id].order.route.clone();
        let relay = silence_relay(&mut simulation, standby_id, role);
        simulation.send_circuit_event(0, CircuitEvent::Health(CircuitHealth::Overdue));
        assert!(!simulation.routes.is_empty());
        assert!(!(simulation.routes.iter()).any(|route| route.contains_node(relay)));
        let policy = &simulation.pool.get_state().policy;
        assert!(
            !policy.has_recent_failure(&route, simulation.now),
            "{role:?}"
        );
    }
}

#[test]
fn standby_with_a_silent_middle_is_replaced_by_one_build() {
    let (mut simulation, [primary_id, standby_id]) = start_with_standby();
    silence_relay(&mut simulation, standby_id, HopRole::Middle);
    simulation.advance_time(2.0);
    assert_eq!(simulation.routes.len(), 1);
    assert!(!simulation.circuits.contains_key(&standby_id));
    assert_eq!(simulation.streams[0].circuit_id, Some(primary_id));
}

#[test]
fn two_silent_middles_add_one_middle_to_a_running_race() {
    let (mut simulation, ids) = start_with_standby();
    for id in ids {
        simulation.send_event(Event::Circuit(
            id,
            CircuitEvent::Health(CircuitHealth::Stalled),
        ));
    }
    simulation.answers_opens = false;
    while simulation.routes.is_empty() {
        simulation.advance_time(0.05);
    }
    let middles = simulation.collect_hops(1);
    assert_eq!(middles.len(), 3);
    (simulation.faults).extend(middles.iter().map(|middle| (*middle, SILENT)));
    for id in ids {
        silence_relay(&mut simulation, id, HopRole::Middle);
    }
    assert_eq!(simulation.collect_hops(1).len(), 4);
    simulation.advance_time(0.2);
    assert!(!middles.contains(&simulation.get_relay(0, HopRole::Middle)));
}

#[test]
fn silent_guards_or_a_silent_primary_alone_cause_neither_a_build_nor_a_move() {
    use HopRole::{Guard, Middle};

    for roles in [
        [Some(Middle), None],
        [None, Some(Guard)],
        [Some(Guard), None],
        [Some(Guard); 2],
    ] {
        let (mut simulation, ids) = start_with_standby();
        for (id, role) in ids.into_iter().zip(roles) {
            report_silent_hop(&mut simulation, id, role);
        }
        simulation.advance_time(2.0);
        assert!(simulation.routes.is_empty());
        assert_eq!(simulation.streams[0].circuit_id, Some(ids[0]));
    }
}

#[test]
fn end_of_a_silence_cancels_the_race_and_the_next_one_is_rate_limited() {
    let (mut simulation, ids) = start_with_standby();
    ids.into_iter()
        .for_each(|id| _ = silence_relay(&mut simulation, id, HopRole::Middle));
    assert!(!simulation.list_builds().is_empty());
    report_silent_hop(&mut simulation, ids[1], None);
    assert!(simulation.list_builds().is_empty());
    simulation.routes.clear();
    report_silent_hop(&mut simulation, ids[1], Some(HopRole::Guard));
    simulation.advance_time(2.0);
    assert!(simulation.routes.is_empty());
}

#[test]
fn overdue_transfer_leaves_a_silent_relay_at_once_unless_its_standby_has_one_too() {
    for standby_role in [None, Some(HopRole::Guard)] {
        let (mut simulation, [primary_id, standby_id]) = start_with_standby();
        report_silent_hop(&mut simulation, standby_id, standby_role);
        report_silent_hop(&mut simulation, primary_id, Some(HopRole::Guard));
        simulation.send_circuit_event(0, CircuitEvent::Health(CircuitHealth::Overdue));
        let expected_id = standby_role.map_or(standby_id, |_| primary_id);
        assert_eq!(simulation.streams[0].circuit_id, Some(expected_id));
    }
}
