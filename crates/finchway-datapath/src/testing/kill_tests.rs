//! What a socket's peer sees when its node is killed at the worst moment.

use super::{
    network::{CLIENT, EXIT},
    stream_tests::{SECOND, get_application, get_server, open_idle_stream},
    tests::run_for,
};

#[test]
#[should_panic(expected = "a reset follows the complete download")]
fn killed_node_sends_no_reset_for_input_whose_acknowledgement_is_in_flight() {
    let mut case = open_idle_stream(EXIT, 1, (100_000, 100_000));
    get_application(&mut case).is_reading = false;
    get_server(&mut case).write_limit = usize::MAX;
    run_for(&mut case, SECOND);
    get_application(&mut case).write_limit = 1000;
    case.run_until(|case| get_server(case).read_bytes == 1000);
    case.network.restart_node(CLIENT);
    run_for(&mut case, SECOND);
    assert!(
        get_application(&mut case).is_connected(),
        "a reset follows the complete download"
    );
}
