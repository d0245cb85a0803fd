//! A client whose lists are outdated sends no new stream until it has newer ones.

use finchway_protocol::hop::HopRole;

use super::{
    network::{START_TIME, create_records},
    simulation::{STOPPED, Simulation},
};
use crate::pool::Event;

const RELAY_COUNTS: [u8; 3] = [2, 4, 2];

#[test]
fn first_stream_uses_no_exit_that_the_pending_lists_withdraw() {
    let mut simulation = Simulation::start(RELAY_COUNTS);
    let mut records = create_records(RELAY_COUNTS);
    let bad_exit = records.pop().unwrap().identity;
    simulation.send_event(Event::ListsOutdated(true));
    let indexes = Vec::from_iter((0..20).map(|user| simulation.request_stream(user, 443)));
    simulation.advance_time(3.0);
    assert!(!simulation.list_circuits_through(bad_exit).is_empty());
    simulation.set_view(&records, START_TIME);
    simulation.send_event(Event::ListsOutdated(false));
    simulation.advance_time(3.0);
    assert!(
        indexes
            .iter()
            .all(|index| simulation.streams[*index].is_open)
    );
    assert!(!simulation.attached_far_ends.contains(&bad_exit));
}

#[test]
fn open_stream_resumes_while_the_lists_are_outdated() {
    let mut simulation = Simulation::start(RELAY_COUNTS);
    let index = simulation.open_stream(0);
    simulation.send_event(Event::ListsOutdated(true));
    simulation.fail_node(simulation.get_relay(index, HopRole::Middle), STOPPED);
    simulation.advance_time(2.0);
    assert!(simulation.streams[index].is_open);
}

#[test]
fn wait_for_lists_times_out_once_for_each_online_period() {
    let mut simulation = Simulation::start(RELAY_COUNTS);
    simulation.send_event(Event::ListsOutdated(true));
    for user in [0, 2] {
        let index = simulation.request_stream(user, 443);
        simulation.advance_time(9.0);
        assert!(!simulation.streams[index].is_open);
        simulation.advance_time(12.0);
        assert!(simulation.streams[index].is_open);
        simulation.send_event(Event::ListsOutdated(true));
        simulation.open_stream(user + 1);

        simulation.set_offline(true);
        simulation.advance_time(20.0);
        simulation.set_offline(false);
    }
}
