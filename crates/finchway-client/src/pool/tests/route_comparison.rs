//! Interactive streams move to the fastest of their path's middles.

use std::{collections::HashSet, mem, sync::Arc, time::Duration};

use finchway_directory::{NetworkView, Role};
use finchway_protocol::{hop::HopRole, identity::Identity};
use finchway_transport::{CircuitHealth, StreamEvent};

use super::{
    network::{create_records, get_identity},
    simulation::{FULL, SILENT, STOPPED, Simulation},
};
use crate::pool::event::{CircuitEvent, CircuitId, Event};

fn create_round_trip(milliseconds: u64) -> CircuitEvent {
    CircuitEvent::RoundTrip(Duration::from_millis(milliseconds))
}

/// Opens a stream whose circuit has a round trip of 200 ms.
fn open_measured_stream(simulation: &mut Simulation, user_index: usize) -> usize {
    let index = simulation.open_stream(user_index);
    simulation.send_circuit_event(index, create_round_trip(200));
    index
}

fn start_with_stream() -> Simulation {
    let mut simulation = Simulation::start([5, 8, 5]);
    open_measured_stream(&mut simulation, 0);
    simulation
}

/// Advances the time until a build runs, but by at most 31 s. Returns the elapsed time.
fn wait_for_build(simulation: &mut Simulation) -> Duration {
    let start_time = simulation.now;
    while simulation.list_builds().is_empty() && (simulation.now - start_time).as_secs() < 31 {
        simulation.advance_time(0.05);
    }
    simulation.now - start_time
}

/// Reports the stream as interactive, and returns the candidates that are then probed.
fn request_comparison(simulation: &mut Simulation, index: usize) -> Vec<CircuitId> {
    simulation.send_stream_event(index, StreamEvent::Interactive);
    wait_for_build(simulation);
    simulation.advance_time(0.5);
    mem::take(&mut simulation.probed_ids)
}

/// Gives the two candidates of stream 0 `round_trips_ms`, and returns their middles.
fn compare_middles(simulation: &mut Simulation, round_trips_ms: [u64; 2]) -> [Identity; 2] {
    let ids: [_; 2] = request_comparison(simulation, 0).try_into().unwrap();
    let middles = ids.map(|id| get_middle(simulation, id));
    for (id, milliseconds) in ids.into_iter().zip(round_trips_ms) {
        simulation.send_event(Event::Circuit(id, create_round_trip(milliseconds)));
    }
    simulation.advance_time(1.0);
    middles
}

fn get_middle(simulation: &Simulation, id: CircuitId) -> Identity {
    let route = &simulation.circuits[&id].order.route;
    route.get_relay(HopRole::Middle).identity
}

#[test]
fn stream_takes_the_fastest_middle_and_keeps_its_guard_its_exit_and_a_disjoint_standby() {
    for (round_trips_ms, expected_index) in [
        ([150, 100], Some(1)),
        ([100, 300], Some(0)),
        ([195, 300], None),
    ] {
        let mut simulation = start_with_stream();
        let ([guard, middle, exit], circuit_count) =
            (simulation.get_relays(0), simulation.circuits.len());
        let middles = compare_middles(&mut simulation, round_trips_ms);
        let expected_middle = expected_index.map_or(middle, |index| middles[index]);
        assert_eq!(simulation.get_relays(0), [guard, expected_middle, exit]);
        assert_eq!(simulation.circuits.len(), circuit_count);

        simulation.send_circuit_event(0, CircuitEvent::Health(CircuitHealth::Stalled));
        let [standby_guard, standby_middle, _] = simulation.get_relays(0);
        assert!(standby_guard != guard && standby_middle != expected_middle);
    }
}

#[test]
fn stream_returns_to_the_fastest_middle_after_its_outage() {
    let mut simulation = start_with_stream();
    let [middle, _] = compare_middles(&mut simulation, [100, 300]);
    simulation.fail_node(middle, STOPPED);
    simulation.advance_time(1.0);
    simulation.send_circuit_event(0, create_round_trip(150));
    simulation.send_stream_event(0, StreamEvent::Interactive);
    simulation.advance_time(31.0);
    assert!(simulation.probed_ids.is_empty());
    simulation.faults.clear();
    simulation.advance_time(8.0);
    assert_eq!(simulation.get_relay(0, HopRole::Middle), middle);
}

#[test]
fn later_circuits_of_the_path_take_the_fastest_middle_without_a_comparison() {
    let mut simulation = start_with_stream();
    let [middle, _] = compare_middles(&mut simulation, [100, 300]);
    let circuit_id = simulation.streams[0].circuit_id;
    simulation.open_stream(0);
    simulation.send_stream_event(0, StreamEvent::LowRate);
    simulation.advance_time(1.0);
    assert_ne!(simulation.streams[0].circuit_id, circuit_id);
    assert_eq!(simulation.get_relay(0, HopRole::Middle), middle);
    simulation.send_circuit_event(0, create_round_trip(160));
    assert!(request_comparison(&mut simulation, 0).is_empty());
}

#[test]
fn short_route_is_not_compared() {
    let mut simulation = start_with_stream();
    simulation.send_circuit_event(0, create_round_trip(140));
    assert!(request_comparison(&mut simulation, 0).is_empty());
}

#[test]
fn failed_candidate_does_not_block_the_other() {
    for fault in [SILENT, STOPPED, FULL] {
        let mut simulation = start_with_stream();
        let circuit_count = simulation.circuits.len();
        simulation.send_stream_event(0, StreamEvent::Interactive);
        wait_for_build(&mut simulation);
        let [failed_id, id] = simulation.list_builds().try_into().unwrap();
        let middle = get_middle(&simulation, id);
        let failed_middle = get_middle(&simulation, failed_id);
        simulation.faults.insert(failed_middle, fault);
        simulation.advance_time(3.0);
        simulation.send_event(Event::Circuit(id, create_round_trip(100)));
        simulation.advance_time(3.0);
        assert_eq!(simulation.get_relay(0, HopRole::Middle), middle);
        assert_eq!(simulation.circuits.len(), circuit_count);
    }
}

#[test]
fn stream_that_changes_during_its_comparison_does_not_move_to_a_candidate() {
    let changes: [fn(&mut Simulation); 3] = [
        |simulation| simulation.send_stream_event(0, StreamEvent::SustainedBulk),
        |simulation| simulation.send_stream_event(0, StreamEvent::Closed(Ok(()))),
        |simulation| simulation.send_circuit_event(0, CircuitEvent::Health(CircuitHealth::Stalled)),
    ];
    for change_stream in changes {
        let mut simulation = start_with_stream();
        let ids = request_comparison(&mut simulation, 0);
        assert_eq!(ids.len(), 2);
        change_stream(&mut simulation);
        for &id in &ids {
            simulation.send_event(Event::Circuit(id, create_round_trip(100)));
        }
        assert!(ids.iter().all(|id| !simulation.circuits.contains_key(id)));
    }
}

#[test]
fn comparisons_run_one_at_a_time_and_at_a_limited_rate() {
    let mut simulation = Simulation::start([5, 8, 5]);
    let indexes = Vec::from_iter((0..20).map(|user| open_measured_stream(&mut simulation, user)));
    for index in indexes {
        simulation.send_stream_event(index, StreamEvent::Interactive);
    }
    let mut probed_ids = HashSet::new();
    for _ in 0..100 {
        simulation.advance_time(1.0);
        assert!(simulation.probed_ids.len() <= 2);
        for id in mem::take(&mut simulation.probed_ids) {
            simulation.send_event(Event::Circuit(id, create_round_trip(200)));
            probed_ids.insert(id);
        }
    }
    // The mean is 7 comparisons. 18 have a chance of under one in a million.
    assert!(
        (2 * 3..2 * 18).contains(&probed_ids.len()),
        "{} candidates",
        probed_ids.len()
    );
}

#[test]
fn clients_that_start_together_spread_their_first_comparisons() {
    let delays = [(); 40].map(|()| {
        let mut simulation = start_with_stream();
        simulation.send_stream_event(0, StreamEvent::Interactive);
        wait_for_build(&mut simulation).as_secs()
    });
    let tens = HashSet::<_>::from_iter(delays.map(|seconds| seconds / 10));
    assert!(
        tens.is_superset(&[0, 1, 2].into()) && delays.iter().all(|&seconds| seconds <= 30),
        "{delays:?}"
    );
}

#[test]
fn comparison_waits_behind_a_slow_uplink_and_after_a_refusal() {
    for is_refusal in [false, true] {
        let mut simulation = start_with_stream();
        if is_refusal {
            let guard = simulation.get_relay(0, HopRole::Guard);
            simulation.faults.insert(guard, FULL);
            (1..4).for_each(|user_index| _ = simulation.open_stream(user_index));
        } else {
            simulation.pool.set_slow_uplink_rate(Some(50_000.0));
        }
        simulation.send_stream_event(0, StreamEvent::Interactive);
        simulation.faults.clear();
        simulation.advance_time(20.0);
        assert!(simulation.probed_ids.is_empty());
        simulation.pool.set_slow_uplink_rate(None);
        simulation.advance_time(45.0);
        assert_eq!(simulation.probed_ids.len(), 2);
    }
}

#[test]
fn slow_relays_serve_only_standbys_and_paths_whose_other_exits_fail() {
    let [slow_middle, slow_exit] = [Role::Middle, Role::Exit].map(|role| get_identity(role, 0));
    let records = create_records([2, 3, 2]).into_iter().map(|record| {
        let is_slow = [slow_middle, slow_exit].contains(&record.identity);
        (record, if is_slow { 1000 } else { 50_000 })
    });
    let view = Arc::new(NetworkView::from_records(records, false));
    let mut simulation = Simulation::new(Default::default(), Default::default());
    simulation.send_event(Event::View {
        view,
        is_current: true,
    });
    for user_index in 0..400 {
        let index = simulation.open_stream(user_index);
        let [_, middle, exit] = simulation.get_relays(index);
        assert!(middle != slow_middle && exit != slow_exit);
        simulation.send_stream_event(index, StreamEvent::Closed(Ok(())));
    }
    assert!(simulation.collect_hops(1).contains(&slow_middle));
    simulation.fail_node(get_identity(Role::Exit, 1), FULL);
    simulation.advance_time(2.0);
    let index = simulation.open_stream(400);
    assert_eq!(simulation.get_relay(index, HopRole::Exit), slow_exit);
}
