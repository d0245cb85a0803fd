//! A client accepts all that an honest far end sends.

use std::time::Duration;

use finchway_protocol::{
    cell::CellSize,
    message::{Message, StreamId, StreamMessage},
};

use super::{
    network::{CLIENT, EXIT},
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
