//! A client accepts all that an honest far end sends.

use std::time::Duration;

use finchway_protocol::{
    cell::CellSize,
    message::{Message, StreamId, StreamMessage},
};

use super::{
    case::Case,
    choices::Choices,
    network::{CLIENT, EXIT, NODE_COUNT},
    stream_tests::{
        MIDDLE, SECOND, finish_stream, get_application, get_server, open_idle_stream, run_in_steps,
        tolerates_cells,
    },
};

#[test]
fn moved_upload_is_acknowledged_in_small_steps_without_a_violation() {
    let mut case = open_idle_stream(EXIT, 3, (8_000_000, 200));
    get_application(&mut case).write_limit = usize::MAX;
    case.run_until(|case| get_server(case).read_bytes > 3_000_000);
    get_server(&mut case).max_read_size = 40;
    run_in_steps(&mut case, 2 * SECOND);
    case.network.restart_node(MIDDLE);
    run_in_steps(&mut case, 15 * SECOND);
    assert_eq!(
        case.network.nodes[CLIENT].workers[0]
            .engine
            .get_violations(),
        []
    );
    get_server(&mut case).max_read_size = usize::MAX;
    finish_stream(&mut case);
    case.check_outcomes();
}

#[test]
fn server_may_write_one_byte_at_a_time() {
    let mut case = open_idle_stream(EXIT, 3, (200, 1100));
    for _ in 0..1000 {
        get_server(&mut case).write_limit += 1;
        run_in_steps(&mut case, Duration::from_millis(2));
    }
    assert_eq!(
        case.network.nodes[CLIENT].workers[0]
            .engine
            .get_violations(),
        []
    );
    finish_stream(&mut case);
    case.check_outcomes();
}

#[test]
#[should_panic(expected = "known issue: an exit can mark a circuit")]
fn client_closes_a_circuit_whose_exit_splits_data_into_single_bytes() {
    let message = Message::Stream(StreamId(0), StreamMessage::Data(&[7]));
    assert!(
        !tolerates_cells(false, 200, CellSize::Small, &[message]),
        "known issue: an exit can mark a circuit with 200 cells of one byte"
    );
}

/// The fuzzer's input delays a handshake's reply by 7 s, so that the new hop's probe follows it.
#[test]
fn probe_after_a_delayed_handshake_causes_no_violation() {
    super::run_case(include_bytes!("delayed_handshake_case.bin"));
}

#[test]
fn probe_before_the_client_has_the_key_causes_no_violation() {
    let mut case = Case::new(&mut Choices(&[]));
    case.client.build_circuit(&mut case.network, EXIT);
    case.run_until(|case| !case.network.nodes[EXIT].workers[0].is_empty());
    // The client's control plane no longer runs, and a pause of its engine makes the exit probe.
    for step_index in 0..800 {
        case.network.now += Duration::from_millis(10);
        case.network.nodes[CLIENT].is_paused = (550..700).contains(&step_index);
        for wire in &case.network.wires {
            wire.deliver_bytes(0, usize::MAX);
            wire.deliver_bytes(1, usize::MAX);
        }
        (0..NODE_COUNT).for_each(|node| _ = case.network.run_worker(node, 0));
    }
    run_in_steps(&mut case, SECOND);
    let engine = &case.network.nodes[CLIENT].workers[0].engine;
    assert_eq!(engine.get_violations(), []);
    assert_eq!(case.client.circuits.len(), 1);
}
