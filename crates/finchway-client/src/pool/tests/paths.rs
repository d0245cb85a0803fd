//! Which relays and circuits streams use while nothing fails.

use std::{collections::HashSet, time::Duration};

use finchway_directory::{RelayRecord, Role, Roles};
use finchway_protocol::reason::ResetReason;
use finchway_transport::StreamEvent;

use super::{
    network::{START_TIME, create_records, get_identity, parse_policy},
    simulation::{FULL, Simulation},
};
use crate::{
    error::StreamError,
    pool::event::{CircuitEvent, Event},
    route::DIRECT_ROLES,
    settings::PathSettings,
    status::CircuitState,
};

fn open_paths(simulation: &mut Simulation, path_count: usize) {
    for user_index in 0..path_count {
        simulation.request_stream(user_index, 443);
    }
    simulation.advance_time(10.0);
    assert!(simulation.streams.iter().all(|stream| stream.is_open));
}

fn create_universal_records(relay_count: u8) -> Vec<RelayRecord> {
    let mut records = create_records([relay_count, 0, 0]);
    for record in &mut records {
        record.roles = Roles {
            exit: true,
            ..Roles::default()
        };
    }
    records
}

#[test]
fn equal_credentials_use_one_exit_and_three_middles_for_ten_minutes() {
    let mut simulation = Simulation::start([20, 200, 200]);
    let mut hops = [(); 3].map(|()| HashSet::new());
    for _ in 0..50 {
        let index = simulation.open_stream(0);
        simulation.send_stream_event(index, StreamEvent::SustainedBulk);
        simulation.advance_time(10.0);
        hops.iter_mut()
            .zip(simulation.get_relays(index))
            .for_each(|(set, relay)| _ = set.insert(relay));
    }
    assert_eq!(hops.each_ref().map(HashSet::len), [2, 3, 1]);

    simulation.advance_time(60.0);
    let index = simulation.open_stream(0);
    let [_, middle, exit] = simulation.get_relays(index);
    assert!(!hops[1].contains(&middle) || !hops[2].contains(&exit));
    assert!(simulation.streams.iter().all(|stream| stream.is_open));
}

#[test]
fn burst_of_streams_shares_a_circuit_only_with_equal_credentials() {
    let mut simulation = Simulation::start([3, 3, 3]);
    for index in 0..100 {
        simulation.request_stream(index % 2, 443);
    }
    simulation.advance_time(0.05);
    assert!(simulation.streams.iter().all(|stream| stream.is_open));
    let ids: Vec<_> = simulation
        .streams
        .iter()
        .map(|stream| stream.circuit_id)
        .collect();
    assert_ne!(ids[0], ids[1]);
    assert!(ids.chunks(2).all(|pair| *pair == ids[..2]));
}

#[test]
fn many_paths_reach_a_bounded_number_of_middles() {
    let mut simulation = Simulation::start([2, 250, 20]);
    open_paths(&mut simulation, 1000);
    assert!(simulation.collect_hops(1).len() <= 100);
}

#[test]
fn bulk_and_low_rate_streams_leave_a_shared_circuit() {
    let mut simulation = Simulation::start([1, 1, 1]);
    let [page, chat, ssh, first, second] =
        [0; 5].map(|user_index| simulation.open_stream(user_index));
    for index in [first, second] {
        simulation.send_stream_event(index, StreamEvent::SustainedBulk);
    }
    for index in [chat, ssh] {
        simulation.send_stream_event(index, StreamEvent::LowRate);
    }
    let next_page = simulation.open_stream(0);
    let get_id = |index: usize| simulation.streams[index].circuit_id.unwrap();
    assert_eq!([page, chat].map(get_id), [next_page, ssh].map(get_id));
    assert_eq!(
        HashSet::from([page, chat, first, second].map(get_id)).len(),
        4
    );
}

#[test]
fn blocked_and_new_streams_leave_a_congested_circuit_to_its_transfers() {
    let mut simulation = Simulation::start([1, 1, 1]);
    let [download, late_download, chat] =
        [0; 3].map(|user_index| simulation.open_stream(user_index));
    let congested_id = simulation.streams[download].circuit_id;
    simulation.send_stream_event(chat, StreamEvent::Blocked);
    simulation.send_stream_event(late_download, StreamEvent::Blocked);
    simulation.send_stream_event(late_download, StreamEvent::Backlogged);
    simulation.advance_time(0.5);
    let page = simulation.open_stream(0);
    let get_id = |index: usize| simulation.streams[index].circuit_id;
    assert_eq!([download, late_download].map(get_id), [congested_id; 2]);
    assert_ne!(get_id(chat), congested_id);
    assert_eq!(get_id(page), get_id(chat));
}

/// Opens `stream_count` streams of one user together, and gives each `event` in each of 5 s. Returns the
/// number of streams on each circuit, and the number of their guards.
fn place_crowd(stream_count: usize, event: StreamEvent) -> (Vec<usize>, usize) {
    let mut simulation = Simulation::start([2, 3, 1]);
    simulation.advance_time(5.0);
    (0..stream_count).for_each(|_| _ = simulation.request_stream(0, 443));
    for _ in 0..5 {
        simulation.advance_time(1.0);
        (0..stream_count).for_each(|index| simulation.send_stream_event(index, event));
    }
    simulation.advance_time(1.0);
    let mut ids = Vec::from_iter(simulation.streams.iter().map(|stream| stream.circuit_id));
    ids.sort();
    let guards: HashSet<_> = (0..stream_count)
        .map(|index| simulation.get_relays(index)[0])
        .collect();
    (
        Vec::from_iter(ids.chunk_by(Option::eq).map(<[_]>::len)),
        guards.len(),
    )
}

#[test]
fn transfers_get_their_own_circuits_only_if_those_add_to_their_rate() {
    for (stream_count, circuit_rate, expected) in [
        (40, 5_000_000, (vec![1; 40], 2)),
        (8, 20_000, (vec![1; 8], 2)),
        (40, 180_000, (vec![20, 20], 2)),
    ] {
        let event = StreamEvent::SharedBulk { circuit_rate };
        assert_eq!(place_crowd(stream_count, event), expected, "{event:?}");
    }
}

#[test]
fn crowd_of_blocked_streams_stays_on_its_circuit() {
    let mut simulation = Simulation::start([2, 3, 1]);
    (0..40).for_each(|_| _ = simulation.request_stream(0, 443));
    simulation.advance_time(1.0);
    let circuit_id = simulation.streams[0].circuit_id;
    (1..40).for_each(|index| simulation.send_stream_event(index, StreamEvent::Blocked));
    simulation.advance_time(1.0);
    assert!((simulation.streams.iter()).all(|stream| stream.circuit_id == circuit_id));
}

#[test]
fn new_stream_joins_the_smaller_of_two_crowds() {
    let mut simulation = Simulation::start([2, 3, 1]);
    (0..150).for_each(|_| _ = simulation.request_stream(0, 443));
    simulation.advance_time(1.0);
    simulation.send_stream_event(1, StreamEvent::Closed(Ok(())));
    for index in [0, 149] {
        simulation.send_stream_event(index, StreamEvent::Blocked);
    }
    let index = simulation.open_stream(0);
    let get_id = |index: usize| simulation.streams[index].circuit_id;
    assert!(get_id(index) == get_id(149) && get_id(index) != get_id(0));
}

#[test]
fn crowd_leaves_the_queue_of_a_transfer_that_was_alone() {
    let mut simulation = Simulation::start([2, 3, 1]);
    let download = simulation.open_stream(0);
    simulation.advance_time(1.0);
    (1..40).for_each(|_| _ = simulation.request_stream(0, 443));
    simulation.advance_time(0.3);
    (1..40).for_each(|index| simulation.send_stream_event(index, StreamEvent::Blocked));
    simulation.advance_time(1.0);
    let get_id = |index: usize| simulation.streams[index].circuit_id;
    assert!((1..40).all(|index| get_id(index) != get_id(download)));
}

#[test]
fn stream_that_is_blocked_twice_gets_a_new_circuit() {
    let mut simulation = Simulation::start([1, 1, 1]);
    let [_, first, second, third] = [0; 4].map(|user_index| simulation.open_stream(user_index));
    for index in [first, second, third] {
        for blocked_index in index..=third {
            simulation.send_stream_event(blocked_index, StreamEvent::Blocked);
        }
        simulation.advance_time(0.5);
    }
    simulation.advance_time(10.0);
    let page = simulation.open_stream(0);
    for _ in 0..2 {
        simulation.send_stream_event(page, StreamEvent::Blocked);
        simulation.advance_time(0.3);
    }
    let circuit_ids: HashSet<_> = simulation
        .streams
        .iter()
        .map(|stream| stream.circuit_id)
        .collect();
    assert_eq!(circuit_ids.len(), 5);
}

#[test]
fn transfer_does_not_move_behind_the_cells_that_others_have_left() {
    let mut simulation = Simulation::start([1, 1, 1]);
    let [first, second] = [0; 2].map(|user_index| simulation.open_stream(user_index));
    let stale_id = simulation.streams[first].circuit_id;
    for index in [first, second] {
        simulation.send_stream_event(index, StreamEvent::Blocked);
    }
    simulation.advance_time(10.0);
    simulation.send_stream_event(first, StreamEvent::SustainedBulk);
    simulation.advance_time(1.0);
    let [first_id, second_id] = [first, second].map(|index| simulation.streams[index].circuit_id);
    assert!(first_id != stale_id && first_id != second_id);
}

#[test]
fn slow_uplink_carries_few_builds_at_a_time() {
    let mut simulation = Simulation::start([2, 3, 3]);
    simulation.pool.set_slow_uplink_rate(Some(64_000.0));
    for user_index in 0..30 {
        simulation.request_stream(user_index, 443);
    }
    for _ in 0..300 {
        assert!(simulation.list_builds().len() <= 4);
        simulation.advance_time(0.05);
    }
    assert!(simulation.streams.iter().all(|stream| stream.is_open));
    assert!(simulation.circuits.len() >= 60 && simulation.list_builds().is_empty());
}

#[test]
fn builds_behind_a_slow_uplink_are_limited_by_its_rate_and_not_by_their_duration() {
    let mut simulation = Simulation::start([2, 3, 3]);
    simulation.pool.set_slow_uplink_rate(Some(187_500.0));
    simulation.min_handshake_duration = Duration::from_millis(250);
    simulation.advance_time(130.0);
    for user_index in 0..200 {
        simulation.request_stream(user_index, 443);
    }
    simulation.advance_time(12.0);
    assert!(simulation.streams.iter().all(|stream| stream.is_open));
}

#[test]
fn opens_that_time_out_behind_a_slow_uplink_name_it() {
    let mut simulation = Simulation::start([2, 3, 3]);
    simulation.pool.set_slow_uplink_rate(Some(16_000.0));
    simulation.min_handshake_duration = Duration::from_millis(250);
    for user_index in 0..200 {
        simulation.request_stream(user_index, 443);
    }
    simulation.advance_time(31.0);
    let results = Vec::from_iter(simulation.streams.iter().filter_map(|stream| stream.result));
    assert_eq!(
        results,
        vec![Err(StreamError::UplinkFull); results.len().max(1)]
    );
}

#[test]
fn open_whose_running_build_waits_for_a_slow_uplink_names_it() {
    let collect_failures = |stream_count| {
        let mut simulation = Simulation::start([2, 3, 3]);
        simulation.pool.set_slow_uplink_rate(Some(16_000.0));
        simulation.min_handshake_duration = Duration::from_millis(250);
        for user_index in 0..stream_count {
            simulation.request_stream(user_index, 443);
        }
        simulation.advance_time(31.0);
        Vec::from_iter(simulation.streams.iter().filter_map(|stream| stream.result))
    };
    // With one stream more than can open in time, no build is queued at the timeout.
    let stream_count = 200 - collect_failures(200).len() + 1;
    assert_eq!(
        collect_failures(stream_count),
        [Err(StreamError::UplinkFull)]
    );
}

/// Known issue: remove `should_panic` and the README's row once this test no longer panics.
#[test]
#[should_panic(expected = "P4: the stream is on its stalled circuit after 1 s")]
fn stream_leaves_a_paused_relay_within_a_second_of_two_needless_moves() {
    use finchway_transport::CircuitHealth::{Responsive, Stalled};

    use self::CircuitEvent::Health;

    let mut simulation = Simulation::start([2, 3, 3]);
    let index = simulation.open_stream(0);
    simulation.advance_time(2.0);
    for _ in 0..2 {
        let id = simulation.streams[index].circuit_id.unwrap();
        simulation.send_circuit_event(index, Health(Stalled));
        simulation.advance_time(0.3);
        assert_ne!(simulation.streams[index].circuit_id, Some(id));
        simulation.send_event(Event::Circuit(id, Health(Responsive)));
    }
    let id = simulation.streams[index].circuit_id;
    simulation.send_circuit_event(index, Health(Stalled));
    simulation.advance_time(1.0);
    assert!(
        simulation.streams[index].circuit_id != id,
        "P4: the stream is on its stalled circuit after 1 s"
    );
}

#[test]
fn congested_circuit_takes_new_streams_while_relays_refuse_another() {
    let mut simulation = Simulation::start([1, 1, 1]);
    let [_, chat] = [0; 2].map(|user_index| simulation.open_stream(user_index));
    simulation
        .faults
        .insert(get_identity(Role::Middle, 0), FULL);
    simulation.send_stream_event(chat, StreamEvent::Blocked);
    let page = simulation.open_stream(0);
    assert_eq!(
        simulation.streams[page].circuit_id,
        simulation.streams[chat].circuit_id
    );
}

#[test]
fn low_rate_stream_keeps_its_relays_on_its_new_circuit() {
    for event in [StreamEvent::LowRate, StreamEvent::Blocked] {
        let mut simulation = Simulation::start([2, 3, 1]);
        let [_, chat] = [0; 2].map(|user_index| simulation.open_stream(user_index));
        let (id, relays) = (
            simulation.streams[chat].circuit_id,
            simulation.get_relays(chat),
        );
        simulation.send_stream_event(chat, event);
        simulation.advance_time(1.0);
        assert_ne!(simulation.streams[chat].circuit_id, id);
        assert_eq!(simulation.get_relays(chat), relays);
    }
}

#[test]
fn download_that_is_alone_keeps_its_circuit_to_itself() {
    let mut simulation = Simulation::start([1, 1, 1]);
    let download = simulation.open_stream(0);
    let circuit_id = simulation.streams[download].circuit_id;
    for event in [
        StreamEvent::LowRate,
        StreamEvent::SustainedBulk,
        StreamEvent::LowRate,
    ] {
        simulation.send_stream_event(download, event);
    }
    let chat = simulation.open_stream(0);
    assert_eq!(simulation.streams[download].circuit_id, circuit_id);
    assert_ne!(simulation.streams[chat].circuit_id, circuit_id);
}

#[test]
fn only_spares_remain_after_all_streams_have_closed() {
    let mut simulation = Simulation::start([3, 3, 3]);
    open_paths(&mut simulation, 100);
    (0..100).for_each(|index| simulation.send_stream_event(index, StreamEvent::Closed(Ok(()))));
    let circuits = simulation.pool.list_circuits(simulation.now);
    let standbys = circuits
        .iter()
        .filter(|circuit| circuit.state == CircuitState::Standby);
    assert_eq!(standbys.count(), 2);
    simulation.advance_time(40.0);
    assert_eq!(simulation.circuits.len(), 2 + 2 * 2);
    simulation.advance_time_awake(600);
    let circuits = simulation.pool.list_circuits(simulation.now);
    assert!(
        circuits
            .iter()
            .map(|circuit| circuit.state)
            .eq([CircuitState::Spare; 2])
    );
    assert_eq!(simulation.circuits.len(), 2);
}

#[test]
fn hops_differ_in_family_and_subnet_and_share_an_ip_version() {
    let mut records = create_universal_records(60);
    for (record, index) in records.iter_mut().zip(0u8..) {
        record.family = Some([index % 5; 12]);
        let ipv4 = ([11, index % 7, index, 1], 9001).into();
        let ipv6 = ([0x2a00, u16::from(index), 0, 0, 0, 0, 0, 1], 9001).into();
        record.addresses =
            [vec![ipv4], vec![ipv6], vec![ipv4, ipv6]][usize::from(index % 3)].clone();
    }
    let mut simulation = Simulation::start_with(&records, PathSettings::default());
    open_paths(&mut simulation, 200);
    for route in &simulation.routes {
        let [guard, middle, exit] = DIRECT_ROLES.map(|role| route.get_relay(role));
        assert!(
            middle
                .find_address_from(guard)
                .and(exit.find_address_from(middle))
                .is_some()
        );
        for pair in [[guard, middle], [middle, exit], [guard, exit]] {
            assert_ne!(pair[0].family, pair[1].family);
            let [first, second] = pair.map(|relay| relay.addresses[0].to_string());
            assert!(first.starts_with('[') || first[..4] != second[..4]);
        }
    }
}

#[test]
fn three_relays_with_all_roles_serve_a_port_that_only_one_allows() {
    for exit_index in 0..3 {
        let mut records = create_universal_records(3);
        records
            .iter_mut()
            .for_each(|record| record.exit_policy = parse_policy("accept *:22"));
        records[exit_index].exit_policy = parse_policy("accept *:443");
        let mut simulation = Simulation::start_with(&records, PathSettings::default());
        simulation.request_stream(0, 22);
        let index = simulation.open_stream(0);
        assert_eq!(
            simulation.get_relays(index)[2],
            records[exit_index].identity
        );
    }
}

#[test]
fn path_gets_a_second_exit_only_for_a_port_that_the_first_rejects() {
    let mut records = create_records([2, 100, 20]);
    for (record, rule) in records
        .iter_mut()
        .zip(["accept *:443", "accept *:22"].iter().cycle())
    {
        record.exit_policy = parse_policy(rule);
    }
    let mut simulation = Simulation::start_with(&records, PathSettings::default());
    let indexes = [443, 22, 443, 22].map(|port| simulation.request_stream(0, port));
    simulation.advance_time(1.0);
    let exits = indexes.map(|index| simulation.get_relays(index)[2]);
    assert!(exits[0] != exits[1] && exits[..2] == exits[2..]);
}

#[test]
fn excluded_relays_serve_in_no_position() {
    let settings = PathSettings {
        excluded_relays: Role::ALL.map(|role| get_identity(role, 0)).into(),
        ..PathSettings::default()
    };
    let mut simulation = Simulation::start_with(&create_records([2, 2, 2]), settings);
    open_paths(&mut simulation, 50);
    for role in Role::ALL {
        assert_eq!(
            simulation.collect_hops(role as usize),
            [get_identity(role, 1)].into()
        );
    }
}

#[test]
fn circuits_are_spread_evenly_over_configured_guards() {
    let guards = Vec::from_iter((0..5).map(|index| get_identity(Role::Guard, index)));
    let settings = PathSettings {
        guards: guards.clone(),
        ..PathSettings::default()
    };
    let mut simulation = Simulation::start_with(&create_records([9, 3, 3]), settings);
    open_paths(&mut simulation, 100);
    for guard in &guards {
        let stream_count = (0..100)
            .filter(|index| simulation.get_relays(*index)[0] == *guard)
            .count();
        assert_eq!(stream_count, 20);
    }
    assert_eq!(simulation.dialed_guards, HashSet::from_iter(guards));
}

#[test]
fn new_streams_avoid_a_relay_that_is_no_longer_listed() {
    for position in 0..3 {
        let mut records = create_records([3, 3, 3]);
        let mut simulation = Simulation::start_with(&records, PathSettings::default());
        let first_index = simulation.open_stream(0);
        let relay = simulation.get_relays(first_index)[position];
        records.retain(|record| record.identity != relay);
        simulation.set_view(&records, START_TIME);
        for user_index in 0..10 {
            let index = simulation.open_stream(user_index);
            assert_ne!(simulation.get_relays(index)[position], relay);
        }
        assert!(simulation.streams[first_index].is_open);
    }
}

#[test]
fn circuit_takes_at_most_128_streams() {
    let mut simulation = Simulation::start([1, 1, 1]);
    (0..300).for_each(|_| _ = simulation.request_stream(0, 443));
    simulation.advance_time(1.0);
    let circuits = simulation.pool.list_circuits(simulation.now);
    let mut stream_counts = Vec::from_iter(circuits.iter().map(|circuit| circuit.stream_count));
    stream_counts.sort_unstable();
    assert_eq!(stream_counts, [0, 0, 44, 128, 128]);
}

#[test]
fn spares_keep_up_with_twenty_new_paths_a_second() {
    let mut simulation = Simulation::start([2, 3, 3]);
    for user_index in 0..200 {
        let index = simulation.request_stream(user_index, 443);
        assert!(user_index < 20 || simulation.streams[index].circuit_id.is_some());
        simulation.advance_time(0.05);
    }
}

#[test]
fn burst_of_new_paths_adds_few_spares() {
    let mut simulation = Simulation::start([1, 1, 1]);
    for user_index in 0..80 {
        simulation.request_stream(user_index, 443);
    }
    simulation.advance_time(1.0);
    assert_eq!(simulation.routes.len(), 80 + 5);
}

#[test]
fn only_a_spare_that_was_never_probed_is_extended_to_an_endpoint() {
    for was_probed in [false, true] {
        let mut simulation = Simulation::start([1, 1, 1]);
        for id in Vec::from_iter(simulation.circuits.keys().copied().filter(|_| was_probed)) {
            let event = CircuitEvent::RoundTrip(Duration::from_millis(80));
            simulation.send_event(Event::Circuit(id, event));
        }
        simulation.request_endpoint_stream();
        let mut circuits = simulation.circuits.values();
        assert_eq!(
            circuits.any(|circuit| circuit.order.base.is_some()),
            !was_probed
        );
    }
}

#[test]
fn streams_avoid_hops_that_have_since_declared_one_family() {
    for (positions, is_building) in [[0, 1], [1, 2], [0, 2]]
        .into_iter()
        .flat_map(|pair| [(pair, false), (pair, true)])
    {
        let mut records = create_records([2, 3, 3]);
        let mut simulation = Simulation::start_with(&records, PathSettings::default());
        // The first two take the spares.
        let [.., index] = [0, 1, 2].map(|user_index| simulation.request_stream(user_index, 443));
        let route = simulation.routes.last().unwrap().clone();
        let family = positions.map(|position| route.get_step(position).to);
        simulation.advance_time(if is_building { 0.05 } else { 1.0 });
        for record in records
            .iter_mut()
            .filter(|record| family.contains(&record.identity))
        {
            record.family = Some([1; 12]);
        }
        simulation.set_view(&records, START_TIME);
        simulation.advance_time(1.0);
        assert!(simulation.streams[index].is_open);
        (0..10).for_each(|user_index| _ = simulation.open_stream(user_index));
        for index in 0..simulation.streams.len() {
            let relays = simulation.get_relays(index);
            assert!(!family.iter().all(|relay| relays.contains(relay)));
        }
    }
}

#[test]
fn streams_that_wait_for_another_circuit_count_toward_the_limit_of_their_old_one() {
    let mut simulation = Simulation::start([1, 1, 1]);
    let first_index = simulation.open_stream(0);
    let circuit_id = simulation.streams[first_index].circuit_id;
    simulation
        .faults
        .insert(get_identity(Role::Middle, 0), FULL);
    for _ in 0..300 {
        let index = simulation.request_stream(0, 443);
        simulation.advance_time(0.05);
        if simulation.streams[index].is_open {
            simulation.send_stream_event(index, StreamEvent::LowRate);
        }
    }
    let streams = simulation.streams.iter();
    assert_eq!(
        streams
            .filter(|stream| stream.circuit_id == circuit_id)
            .count(),
        128
    );
}

#[test]
fn failure_of_one_destination_moves_no_other_path() {
    use ResetReason::{
        EgressFailed, EgressRefused, EgressTimeout, Ipv6Unavailable, ResolverFailed,
    };

    for reason in [
        Ipv6Unavailable,
        EgressFailed,
        EgressRefused,
        EgressTimeout,
        ResolverFailed,
    ] {
        let mut simulation = Simulation::start([2, 3, 2]);
        open_paths(&mut simulation, 40);
        let exits = Vec::from_iter((0..40).map(|index| simulation.get_relays(index)[2]));
        simulation.open_failures = [(exits[0], reason)].into();
        simulation.open_stream(0);
        simulation.open_failures.clear();
        // Without IPv6, the exit also keeps the path that asked for it.
        for (user_index, exit) in exits
            .iter()
            .enumerate()
            .skip(usize::from(reason != Ipv6Unavailable))
        {
            let index = simulation.open_stream(user_index);
            assert_eq!(simulation.get_relays(index)[2], *exit, "{reason}");
        }
    }
}

#[test]
fn destination_keeps_new_paths_from_at_most_three_exits() {
    let mut simulation = Simulation::start([2, 3, 10]);
    for user_index in 0..100 {
        let index = simulation.open_stream(user_index);
        let exit = simulation.get_relays(index)[2];
        if exit != get_identity(Role::Exit, 0) {
            simulation.open_failures = [(exit, ResetReason::EgressRefused)].into();
        }
        simulation.open_stream(user_index);
        simulation.open_failures.clear();
    }
    let indexes =
        Vec::from_iter((100..400).map(|user_index| simulation.request_stream(user_index, 443)));
    simulation.advance_time(1.0);
    let exits = indexes
        .into_iter()
        .map(|index| simulation.get_relays(index)[2]);
    assert!(HashSet::<_>::from_iter(exits).len() >= 7);
}
