//! Faults after which a stream is known to stall for longer than a second.

use std::{
    net::TcpStream,
    time::{Duration, Instant},
};

use finchway_client::CircuitState;
use finchway_testnet::up::ManifestEntry;
use rustix::process::Signal;

use crate::support::*;

fn find_used_guard(testnet: &Testnet) -> &ManifestEntry {
    let identity = testnet.list_used_circuits()[0].path[0].identity;
    testnet
        .list_nodes()
        .find(|node| node.identity == identity)
        .unwrap()
}

fn wait_for_standby(testnet: &Testnet) {
    wait_until("the circuit has a standby", || {
        let circuits = testnet.fetch_client_status().circuits;
        circuits
            .iter()
            .any(|circuit| circuit.state == CircuitState::Standby)
    });
}

/// Pauses the stream's guard, and exchanges `byte_count` bytes.
fn assert_prompt_move(testnet: &Testnet, stream: &TcpStream, byte_count: usize) {
    let guard = find_used_guard(testnet);
    send_signal(guard.pid, Signal::STOP);
    let start_time = Instant::now();
    assert_echoes(stream, &PAYLOAD[..byte_count]);
    let duration = start_time.elapsed();
    send_signal(guard.pid, Signal::CONT);
    assert!(
        duration < Duration::from_secs(1),
        "the stream stalled for {duration:.1?}"
    );
}

/// The middle counts the paused guard's circuits until its link times out.
#[test]
#[should_panic(expected = "the stream stalled")]
fn transfer_progresses_within_a_second_of_a_pause_while_the_middle_is_at_max_circuits() {
    let testnet = Testnet::start(&["--relays=4"]);
    let stream = testnet.open_stream(start_echo_server());
    wait_for_standby(&testnet);
    wait_until(
        "the client has the primary, its standby and two spares",
        || testnet.fetch_client_status().circuits.len() == 4,
    );
    // Only the primary keeps its slot.
    reload_config(testnet.get_node("middle0"), "max_circuits = 1", 0);
    assert_prompt_move(&testnet, &stream, 100_000);
}
