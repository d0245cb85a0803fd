//! What open streams do when the directory or the settings withdraw relays.

use super::{
    network::{START_TIME, create_records},
    simulation::{STOPPED, Simulation},
};
use crate::{
    pool::event::Event,
    route::{EXIT_POSITION, MIDDLE_POSITION},
    settings::PathSettings,
};

const RELAY_COUNTS: [u8; 3] = [2, 4, 4];

fn start_stream(is_endpoint: bool) -> (Simulation, usize) {
    let mut simulation = Simulation::start(RELAY_COUNTS);
    let index = match is_endpoint {
        true => simulation.request_endpoint_stream(),
        false => simulation.request_stream(0, 443),
    };
    simulation.advance_time(2.0);
    (simulation, index)
}

#[test]
fn open_stream_leaves_an_excluded_or_unlisted_relay_unless_that_is_its_far_end() {
    for (is_endpoint, position, can_move) in [
        (true, MIDDLE_POSITION, true),
        (true, EXIT_POSITION, true),
        (false, MIDDLE_POSITION, true),
        (false, EXIT_POSITION, false),
    ] {
        for is_excluded in [true, false] {
            let (mut simulation, index) = start_stream(is_endpoint);
            let relay = simulation.get_relays(index)[position];
            if is_excluded {
                simulation.send_event(Event::Reload(PathSettings {
                    excluded_relays: [relay].into(),
                    ..PathSettings::default()
                }));
            } else {
                let mut records = create_records(RELAY_COUNTS);
                records.retain(|record| record.identity != relay);
                simulation.set_view(&records, START_TIME);
            }
            simulation.advance_time(5.0);
            assert!(simulation.streams[index].is_open);
            assert_eq!(simulation.list_circuits_through(relay).is_empty(), can_move);
        }
    }
}

#[test]
fn open_stream_resumes_without_a_usable_view_but_no_new_one_opens() {
    let records = create_records(RELAY_COUNTS);
    let without_middles = [&records[..2], &records[6..]].concat();
    for listed_records in [&[], &records[2..], &without_middles, &records[..6]] {
        for is_endpoint in [true, false] {
            let (mut simulation, index) = start_stream(is_endpoint);
            simulation.set_view(listed_records, START_TIME);
            let new_index = simulation.request_stream(0, 443);
            for _ in 0..3 {
                simulation.fail_node(simulation.get_relays(index)[MIDDLE_POSITION], STOPPED);
                simulation.advance_time(5.0);
                assert!(simulation.streams[index].is_open);
                assert!(!simulation.streams[new_index].is_open);
            }
        }
    }
}
