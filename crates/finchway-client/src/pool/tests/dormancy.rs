//! An unused client has no circuits, and contacts no relay.

use finchway_transport::StreamEvent;

use super::simulation::{SILENT, Simulation};

#[test]
fn client_is_dormant_five_minutes_after_its_last_stream_and_wakes_through_its_guards() {
    let mut simulation = Simulation::start([6, 3, 3]);
    let index = simulation.open_stream(0);
    simulation.advance_time(400.0);
    simulation.send_stream_event(index, StreamEvent::Closed(Ok(())));
    simulation.advance_time(299.0);
    assert!(!simulation.is_dormant && !simulation.circuits.is_empty());
    simulation.advance_time(7.0);
    assert!(simulation.is_dormant && simulation.circuits.is_empty());
    assert!(simulation.pool.is_ready());

    // The failure of its idle links causes no reconnect, and no search for another guard.
    let (guards, build_count) = (simulation.dialed_guards.clone(), simulation.routes.len());
    simulation.set_offline(true);
    simulation.advance_time(60.0);
    assert!(simulation.links.is_empty());
    simulation.set_offline(false);
    simulation.advance_time(600.0);
    assert_eq!(simulation.routes.len(), build_count);

    simulation.open_stream(0);
    assert!(!simulation.is_dormant);
    assert_eq!(simulation.dialed_guards, guards);
    assert!(simulation.circuits.len() > 2, "the spares are missing");
}

#[test]
fn dormant_client_stops_probing_a_guard_that_is_down() {
    let mut simulation = Simulation::start([6, 3, 3]);
    let guard = *simulation.dialed_guards.iter().next().unwrap();
    simulation.fail_node(guard, SILENT);
    simulation.advance_time(290.0);
    assert!(simulation.links.contains_key(&guard));
    simulation.advance_time(20.0);
    assert!(!simulation.links.contains_key(&guard));
}

#[test]
fn client_that_is_not_ready_keeps_trying() {
    let mut simulation = Simulation::start([2, 3, 3]);
    simulation.set_offline(true);
    simulation.advance_time(400.0);
    assert!(!simulation.is_dormant && !simulation.pool.is_ready());
    simulation.set_offline(false);
    simulation.advance_time(10.0);
    assert!(simulation.pool.is_ready());
}

#[test]
fn use_outside_the_pool_postpones_the_dormancy() {
    let mut simulation = Simulation::start([2, 3, 3]);
    simulation.advance_time_awake(400);
    assert!(!simulation.is_dormant);
}
