//! What a client sends to one far end does not depend on its other sessions.

use std::{collections::BTreeSet, time::Duration};

use super::{
    case::Case,
    choices::Choices,
    network::{CLIENT, ENDPOINT, EXIT},
    traffic_tests::run_rounds,
};
use crate::CircuitHealth;

/// Makes a request beside `download_count` sessions with another far end. Returns the messages that
/// the exit receives, and how long after the exit's pause the client reports a stall, which moves streams.
fn observe_session(download_count: u32) -> (BTreeSet<String>, Duration) {
    let mut case = Case::new(&mut Choices(&[]));
    case.client.ignores_health = true;
    case.client.build_circuit(&mut case.network, EXIT);
    (0..2 * download_count).for_each(|_| case.client.build_circuit(&mut case.network, ENDPOINT));
    run_rounds(&mut case, 500);
    case.network.nodes[CLIENT].max_input_bytes = Some(100);
    for index in 0..download_count {
        (case.client).open_stream(&mut case.network, ENDPOINT, (1, 1 << 18));
        // These circuits have other guards, so the observed one has the same timing in both cases.
        case.client.streams[index as usize].attach_count = 2 * index;
    }
    run_rounds(&mut case, 6000);
    let client = &case.network.nodes[CLIENT].workers[0].engine;
    assert_eq!(client.is_downlink_full(), download_count > 0);

    let take_messages =
        |case: &mut Case| (case.network.nodes[EXIT].workers[0].engine).take_received_messages();
    take_messages(&mut case);
    (case.client).open_stream(&mut case.network, EXIT, (100, 8000));
    run_rounds(&mut case, 2000);
    // The order and the numbers follow the circuit's own timing.
    let messages = (take_messages(&mut case).iter())
        .map(|message| message.replace(|c: char| c.is_ascii_digit() || "-, ".contains(c), ""))
        .collect();

    case.network.nodes[EXIT].is_paused = true;
    let paused_at = case.network.now;
    (case.client).open_stream(&mut case.network, EXIT, (100, 100));
    while case.client.circuits[0].health != CircuitHealth::Stalled {
        run_rounds(&mut case, 1);
    }
    (messages, case.network.now - paused_at)
}

#[test]
fn far_end_gets_equal_messages_whether_or_not_other_sessions_fill_the_downlink() {
    let [(messages, stall_time), (loaded_messages, loaded_stall_time)] =
        [0, 30].map(observe_session);
    assert!(messages.contains("Probe"), "{messages:?}");
    assert!(
        messages == loaded_messages
            && stall_time.abs_diff(loaded_stall_time) < Duration::from_millis(20),
        "{messages:?} and a stall after {stall_time:?}, or {loaded_messages:?} and {loaded_stall_time:?}"
    );
}
