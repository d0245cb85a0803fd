//! A write may end inside a control frame, whose rest must then precede every cell.

use finchway_protocol::handshake::HandshakeRequest;
use finchway_scheduler::TestedRate;

use super::{
    case::Case,
    network::EXIT,
    stream_tests::{
        GUARD, MIDDLE, SECOND, get_application, get_server, open_idle_stream, run_in_steps,
    },
};

fn request_circuits(case: &mut Case, count: usize) {
    let handshake = HandshakeRequest::try_from(vec![1; 1000]).unwrap();
    for _ in 0..count {
        (case.network).request_circuit(MIDDLE, EXIT, 2, handshake.clone());
    }
}

/// An early turn samples the socket anew, and so may find a larger window than the write that it joins.
#[test]
fn early_turn_puts_no_cell_inside_a_control_frame() {
    let mut case = open_idle_stream(EXIT, 1, (200, 2_000_000));
    let line = TestedRate {
        rate: 125_000_000,
        is_saturated: true,
    };
    (case.network.nodes[MIDDLE].shared.get_uplink()).assume_rate(line, case.network.now);
    // The cell of a circuit that wakes would rank behind the requests.
    get_application(&mut case).write_limit = 150;
    run_in_steps(&mut case, SECOND / 100);
    // The uplink's meter times a write to the guard, and so does not sample the socket to the exit.
    case.network.nodes[GUARD].is_input_cut = true;
    for _ in 0..20 {
        get_server(&mut case).write_limit += 3000;
        run_in_steps(&mut case, SECOND / 1000);
    }
    // Late acknowledgements leave the middle a sample of a full window.
    case.network.nodes[EXIT].is_input_cut = true;
    request_circuits(&mut case, 300);
    run_in_steps(&mut case, SECOND / 16);

    // A cell and a backlog of requests, which ranks behind it, then wait for one write.
    case.network.nodes[MIDDLE].is_paused = true;
    case.network.nodes[EXIT].is_input_cut = false;
    case.network.nodes[GUARD].is_input_cut = false;
    get_application(&mut case).write_limit = 200;
    run_in_steps(&mut case, SECOND / 100);
    request_circuits(&mut case, 1000);
    case.network.nodes[MIDDLE].is_paused = false;
    run_in_steps(&mut case, SECOND / 10);
    assert_eq!(
        case.network.nodes[EXIT].workers[0].engine.get_violations(),
        []
    );
    assert_eq!(get_server(&mut case).read_bytes, 200);
}
