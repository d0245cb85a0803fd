//! When open streams leave the client's last working guard for a reserve, and when they must not.

use finchway_directory::Role;
use finchway_protocol::{hop::HopRole, identity::Identity};
use finchway_transport::CircuitHealth;

use super::{
    network::get_identity,
    simulation::{SILENT, STOPPED, Simulation},
};
use crate::pool::event::{CircuitEvent, Event};

/// Returns a client with the open stream 0 whose other guard failed `seconds` ago, and its last guard.
fn stop_one_guard(middle_count: u8, seconds: f64) -> (Simulation, Identity) {
    let mut simulation = Simulation::start([12, middle_count, 1]);
    simulation.open_stream(0);
    simulation.fail_node(simulation.get_relay(0, HopRole::Guard), STOPPED);
    simulation.advance_time(seconds);
    let guard = simulation.get_relay(0, HopRole::Guard);
    (simulation, guard)
}

fn silence_guard(simulation: &mut Simulation, guard: Identity) {
    simulation.paused_guards.insert(guard);
    for id in simulation.list_circuits_through(guard) {
        let event = CircuitEvent::SilentHop(Some(HopRole::Guard));
        simulation.send_event(Event::Circuit(id, event));
    }
}

fn stall_stream(simulation: &mut Simulation) {
    simulation.send_circuit_event(0, CircuitEvent::Health(CircuitHealth::Stalled));
}

#[test]
fn stalled_stream_leaves_a_silent_last_guard_before_its_link_times_out() {
    for is_stall_first in [false, true] {
        let (mut simulation, guard) = stop_one_guard(8, 5.0);
        if is_stall_first {
            simulation.paused_guards.insert(guard);
            stall_stream(&mut simulation);
            simulation.advance_time(0.5);
        }
        silence_guard(&mut simulation, guard);
        if !is_stall_first {
            stall_stream(&mut simulation);
        }
        simulation.advance_time(0.35);
        assert!(simulation.streams[0].is_open);
        assert_ne!(simulation.get_relay(0, HopRole::Guard), guard);
        assert_eq!(simulation.dialed_guards.len(), 3);
    }
}

#[test]
fn no_reserve_is_contacted_for_only_a_stall_or_a_silence_or_a_local_outage() {
    for (down_seconds, is_silent, is_stalled) in
        [(5.0, false, true), (5.0, true, false), (0.5, true, true)]
    {
        let (mut simulation, guard) = stop_one_guard(8, down_seconds);
        if is_silent {
            silence_guard(&mut simulation, guard);
        }
        if is_stalled {
            stall_stream(&mut simulation);
        }
        simulation.advance_time(2.0);
        assert_eq!(
            simulation.dialed_guards.len(),
            2,
            "down_seconds {down_seconds}"
        );
    }
}

#[test]
fn no_reserve_is_contacted_while_both_guards_have_links() {
    let mut simulation = Simulation::start([12, 8, 1]);
    simulation.open_stream(0);
    for guard in simulation.dialed_guards.clone() {
        silence_guard(&mut simulation, guard);
    }
    stall_stream(&mut simulation);
    simulation.advance_time(2.0);
    assert_eq!(simulation.dialed_guards.len(), 2);
}

#[test]
fn stream_leaves_a_last_guard_that_reaches_no_middle() {
    for middle_count in [3, 200] {
        let (mut simulation, guard) = stop_one_guard(middle_count, 5.0);
        let middles = (0..middle_count).map(|index| get_identity(Role::Middle, index));
        simulation.broken_links = middles.map(|middle| (guard, middle)).collect();
        simulation.fail_node(guard, SILENT);
        simulation.faults.remove(&guard);
        simulation.advance_time(5.0);
        assert!(simulation.streams[0].is_open, "middle_count {middle_count}");
        assert_eq!(simulation.dialed_guards.len(), 3);
    }
}

#[test]
fn failure_of_all_middles_of_a_path_leads_to_no_reserve() {
    let (mut simulation, _) = stop_one_guard(200, 5.0);
    for middle in simulation.collect_hops(1).into_iter().take(5) {
        simulation.fail_node(middle, SILENT);
    }
    simulation.advance_time(20.0);
    assert!(simulation.streams[0].is_open);
    assert_eq!(simulation.dialed_guards.len(), 2);
}

#[test]
fn late_handshakes_with_all_middles_lead_to_no_reserve() {
    let (mut simulation, guard) = stop_one_guard(3, 5.0);
    let links = (0..3).map(|index| (guard, get_identity(Role::Middle, index)));
    simulation.link_delays = links
        .map(|link| (link, std::time::Duration::from_secs(5)))
        .collect();
    for id in simulation.list_circuits_through(guard) {
        simulation.send_event(Event::Circuit(
            id,
            CircuitEvent::Health(CircuitHealth::Stalled),
        ));
    }
    simulation.advance_time(10.0);
    assert_eq!(simulation.dialed_guards.len(), 2);
}

#[test]
fn host_of_a_service_contacts_no_reserve_for_its_silent_last_guard() {
    let (mut simulation, guard) = stop_one_guard(8, 5.0);
    simulation.pool.set_hosting(true);
    silence_guard(&mut simulation, guard);
    stall_stream(&mut simulation);
    simulation.advance_time(2.0);
    assert_eq!(simulation.dialed_guards.len(), 2);
}
