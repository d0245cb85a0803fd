//! What open streams do when the directory or the settings withdraw relays.

use finchway_directory::NetworkView;
use finchway_protocol::{handshake::OnionPublicKey, hop::HopRole};

use super::{
    network::{START_TIME, create_records},
    simulation::{STOPPED, Simulation},
};
use crate::{pool::event::Event, settings::PathSettings};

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
    for (is_endpoint, role, can_move) in [
        (true, HopRole::Middle, true),
        (true, HopRole::Exit, true),
        (false, HopRole::Middle, true),
        (false, HopRole::Exit, false),
    ] {
        for is_excluded in [true, false] {
            let (mut simulation, index) = start_stream(is_endpoint);
            let relay = simulation.get_relay(index, role);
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
                simulation.fail_node(simulation.get_relay(index, HopRole::Middle), STOPPED);
                simulation.advance_time(5.0);
                assert!(simulation.streams[index].is_open);
                assert!(!simulation.streams[new_index].is_open);
            }
        }
    }
}

/// Opens a stream over one middle, applies views with `middle_counts` middles, of which that
/// one is unlisted last, and then stops it. The other middles run and stand for denied relays.
fn check_resume_after_denial(middle_counts: &[usize], has_exits: bool, has_denials: bool) {
    let (mut simulation, records) = (
        Simulation::start(RELAY_COUNTS),
        create_records(RELAY_COUNTS),
    );
    let own_middle = records[2].identity;
    simulation.send_event(Event::Reload(PathSettings {
        middles: vec![own_middle],
        ..PathSettings::default()
    }));
    let index = simulation.request_stream(0, 443);
    simulation.advance_time(2.0);
    assert_eq!(simulation.get_relay(index, HopRole::Middle), own_middle);
    let exits = if has_exits { &records[6..] } else { &[] };
    for count in middle_counts {
        let listed_records = records[..2 + count].iter().chain(exits);
        let denied_records = records[3..6].iter().filter(|_| has_denials);
        let view =
            NetworkView::from_records(listed_records.map(|record| (record.clone(), 100)), false)
                .with_denied_relays(denied_records.map(|record| record.identity));
        view.set_time(START_TIME);
        simulation.send_event(Event::View {
            view: view.into(),
            is_current: true,
        });
    }
    simulation.send_event(Event::Reload(PathSettings::default()));
    simulation.advance_time(2.0);
    let uses_denied_relay = |simulation: &Simulation| {
        let mut middles = records[3..6].iter();
        middles.any(|middle| !simulation.list_circuits_through(middle.identity).is_empty())
    };
    assert!(!uses_denied_relay(&simulation));
    simulation.fail_node(own_middle, STOPPED);
    simulation.advance_time(5.0);
    assert!(
        !uses_denied_relay(&simulation),
        "a resume uses a denied relay"
    );
}

#[test]
fn resume_avoids_a_relay_that_was_denied_while_another_had_its_role() {
    for has_exits in [true, false] {
        check_resume_after_denial(&[1], has_exits, false);
        check_resume_after_denial(&[1, 0], has_exits, false);
    }
}

#[test]
fn resume_avoids_relays_that_were_denied_as_the_last_of_their_role() {
    check_resume_after_denial(&[0], true, true);
}

#[test]
fn resume_at_an_unlisted_exit_uses_its_last_listed_key() {
    let (mut simulation, index) = start_stream(false);
    let exit = simulation.get_relay(index, HopRole::Exit);
    let (mut records, onion_key) = (create_records(RELAY_COUNTS), OnionPublicKey([1; 32]));
    for record in &mut records {
        record.onion_key = onion_key;
    }
    simulation.set_view(&records, START_TIME);
    records.retain(|record| record.identity != exit);
    simulation.set_view(&records, START_TIME);
    simulation.set_offline(true);
    simulation.advance_time(5.0);
    simulation.set_offline(false);
    simulation.advance_time(5.0);
    let circuit = &simulation.circuits[&simulation.streams[index].circuit_id.unwrap()];
    assert_eq!(
        circuit.order.route.get_relay(HopRole::Exit).onion_key,
        onion_key
    );
}
