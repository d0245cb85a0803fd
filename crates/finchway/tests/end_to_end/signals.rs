//! SIGHUP and SIGTERM break no stream.

use std::{
    io::{ErrorKind, Read},
    sync::mpsc::{self, TryRecvError},
    thread,
};

use finchway_client::CircuitState;
use finchway_testnet::up::ManifestEntry;
use rustix::process::Signal;

use crate::support::*;

fn reload_with_signal(node: &ManifestEntry, changes: &str, expected_message: &str) {
    edit_config(node, changes);
    let log_length = read_log(node).len();
    send_signal(node.pid, Signal::HUP);
    wait_until(expected_message, || {
        read_log(node)[log_length..].contains(expected_message)
    });
}

fn count_resumes(testnet: &Testnet) -> f64 {
    let metrics = finchway_metrics::fetch_metrics(testnet.get_node("client0").metrics_address);
    metrics
        .unwrap()
        .sum_samples("finchway_stream_resumes_total")
}

#[test]
fn reload_applies_a_valid_file_and_ignores_an_invalid_one() {
    let testnet = Testnet::start_minimal();
    let (allowed_server, rejected_server) = (start_echo_server(), start_echo_server());
    let stream = testnet.open_stream(allowed_server);
    for node in testnet.list_nodes() {
        reload_with_signal(node, "", "reloaded the configuration");
    }

    let exit = testnet.get_node("exit0");
    let open_policy = "exit_policy = ['accept 127.0.0.1:*']";
    for (changes, expected_message) in [
        (
            format!("exit_policy = ['accept {allowed_server}']"),
            "reloaded the configuration",
        ),
        (
            format!("{open_policy}\nscheduler = 'fifo'"),
            "scheduler: changing this key requires a restart",
        ),
        (
            format!("{open_policy}\nbandwidth_rate = 50"),
            "keeping the previous configuration",
        ),
    ] {
        reload_with_signal(exit, &changes, expected_message);
        let message = testnet
            .create_connect_command("127.0.0.1", rejected_server.port())
            .read_error(1);
        assert_contains(&message, "exit policy");
        assert_echoes(&stream, b"still open");
    }
    assert_eq!(count_resumes(&testnet), 0.0);
}

#[test]
fn rolling_restart_of_guards_and_middles_breaks_no_stream() {
    let testnet = Testnet::start(&["--bandwidth-rate=20 Mbit/s"]);
    let server = start_echo_server();
    // Declared outside the scope, so that the relays outlive the streams.
    let mut restarted_relays = Vec::new();
    thread::scope(|scope| {
        let _stop_senders = [100, 1 << 20, 1 << 20].map(|message_length| {
            let (stop_sender, stop_receiver) = mpsc::channel::<()>();
            let stream = testnet.open_stream(server);
            let mut messages = PAYLOAD.chunks(message_length).cycle();
            scope.spawn(move || {
                while stop_receiver.try_recv() == Err(TryRecvError::Empty) {
                    assert_echoes(&stream, messages.next().unwrap());
                }
                assert_echoes(&stream, b"still open");
            });
            stop_sender
        });
        let relays = testnet
            .manifest
            .relays
            .iter()
            .filter(|relay| relay.role.as_deref() != Some("exit"));
        restarted_relays.extend(relays.map(restart_relay));
    });
    wait_until("every stream has moved", || count_resumes(&testnet) >= 3.0);
}

#[test]
fn middle_that_no_circuit_can_leave_does_not_wait_for_its_timeout() {
    let testnet = Testnet::start_minimal();
    let (middle, server) = (testnet.get_node("middle0"), start_echo_server());
    reload_config(middle, "shutdown_timeout = '10 min'", 0);
    let stream = testnet.open_stream(server);

    let _middle = restart_relay(middle);
    assert_echoes(&stream, b"still open");
    assert_echoes(&testnet.open_stream(server), b"new");
}

#[test]
fn exit_drains_until_its_last_stream_ends() {
    let testnet = Testnet::start_minimal();
    let exit = testnet.get_node("exit0");
    reload_with_signal(
        exit,
        "shutdown_timeout = '10 min'",
        "reloaded the configuration",
    );
    let stream = testnet.open_stream(start_echo_server());

    send_signal(exit.pid, Signal::TERM);
    wait_until("the exit drains", || {
        !finchway_metrics::is_ready(exit.metrics_address)
    });
    assert_contains(
        &create_status_command(&exit.config).read_text(),
        "stops within ",
    );
    wait_until("the client says why its stream will end", || {
        read_log(testnet.get_node("client0")).contains("of 1 streams is shutting down")
    });
    reload_with_signal(
        exit,
        "no_such_key = 1",
        "keeping the previous configuration",
    );
    assert_echoes(&stream, &PAYLOAD);
    drop(stream);
    wait_until("the exit exits", || !is_running(exit.pid));
}

#[test]
fn stream_of_a_draining_exit_gets_a_new_standby() {
    let testnet = Testnet::start(&["--relays=9"]);
    let stream = testnet.open_stream(start_echo_server());
    let find_standby = || {
        let mut circuits = testnet.fetch_client_status().circuits.into_iter();
        circuits.find(|circuit| circuit.state == CircuitState::Standby)
    };
    let mut standby = None;
    wait_until("the stream has a standby", || {
        standby = find_standby();
        standby.is_some()
    });
    let path = standby.unwrap().path;
    let [middle, exit] = [1, 2].map(|position| {
        let mut nodes = testnet.list_nodes();
        nodes
            .find(|node| node.identity == path[position].identity)
            .unwrap()
    });
    reload_config(exit, "shutdown_timeout = '10 min'", 0);
    send_signal(exit.pid, Signal::TERM);
    wait_until("the exit drains", || {
        !finchway_metrics::is_ready(exit.metrics_address)
    });

    kill_node(middle);
    wait_until("the stream has another standby", || {
        find_standby().is_some_and(|standby| standby.path[1].identity != middle.identity)
    });
    assert_echoes(&stream, &PAYLOAD);
    drop(stream);
    wait_until("the exit exits", || !is_running(exit.pid));
}

#[test]
fn reload_during_a_drain_applies_shutdown_timeout() {
    let testnet = Testnet::start_minimal();
    let exit = testnet.get_node("exit0");
    let reload_exit = |changes| reload_with_signal(exit, changes, "reloaded the configuration");
    reload_exit("shutdown_timeout = '10 min'");
    let stream = testnet.open_stream(start_echo_server());
    assert_echoes(&stream, b"open");

    send_signal(exit.pid, Signal::TERM);
    wait_until("the exit drains", || {
        !finchway_metrics::is_ready(exit.metrics_address)
    });
    reload_exit("shutdown_timeout = '1 s'");
    wait_until("the exit exits", || !is_running(exit.pid));
}

#[test]
fn exit_resets_its_streams_at_the_shutdown_timeout() {
    let testnet = Testnet::start_minimal();
    let exit = testnet.get_node("exit0");
    reload_with_signal(
        exit,
        "shutdown_timeout = '1 s'",
        "reloaded the configuration",
    );
    let mut stream = testnet.open_stream(start_echo_server());
    assert_echoes(&stream, b"open");

    send_signal(exit.pid, Signal::TERM);
    assert_eq!(
        stream.read(&mut [0]).unwrap_err().kind(),
        ErrorKind::ConnectionReset
    );
}
