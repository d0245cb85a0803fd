//! Which streams share a circuit, and which relays the client chooses.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
};

use finchway_client::CircuitState;
use finchway_testnet::up::ManifestEntry;
use rustix::process::Signal;

use crate::support::*;

pub fn open_stream_as(testnet: &Testnet, username: u8, destination: SocketAddr) -> TcpStream {
    let mut stream = TcpStream::connect(testnet.get_proxy_address()).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let request = [
        &[5, 1, 2, 1, 1, username, 0, 5, 1, 0, 1, 127, 0, 0, 1][..],
        &destination.port().to_be_bytes(),
    ];
    stream.write_all(&request.concat()).unwrap();
    let mut replies = [0; 14];
    stream.read_exact(&mut replies).unwrap();
    assert_eq!(replies[..6], [5, 2, 1, 0, 5, 0]);
    stream
}

fn list_stream_counts(testnet: &Testnet) -> Vec<usize> {
    let mut counts: Vec<_> = testnet
        .list_used_circuits()
        .iter()
        .map(|circuit| circuit.stream_count)
        .collect();
    counts.sort_unstable();
    counts
}

fn count_circuits_through(testnet: &Testnet, relay: &ManifestEntry) -> usize {
    let hops = testnet
        .list_used_circuits()
        .into_iter()
        .flat_map(|circuit| circuit.path);
    hops.filter(|hop| hop.identity == relay.identity).count()
}

#[test]
fn isolation_setting_decides_which_streams_share_a_circuit() {
    let (testnet, server) = (Testnet::start_minimal(), start_echo_server());
    let assert_stream_counts = |expected: &[usize]| {
        let _burst = thread::scope(|scope| {
            let threads = [(); 8].map(|()| scope.spawn(|| open_stream_as(&testnet, 1, server)));
            threads.map(|thread| thread.join().unwrap())
        });
        let _other_user = open_stream_as(&testnet, 2, server);
        let _other_port = open_stream_as(&testnet, 1, start_echo_server());
        assert_eq!(list_stream_counts(&testnet), expected);
    };
    assert_stream_counts(&[1, 9]);

    let client = &testnet.manifest.clients[0];
    edit_config(client, r#"isolation = "destination""#);
    send_signal(client.pid, Signal::HUP);
    wait_until("the reload has ended the paths", || {
        let circuits = testnet.fetch_client_status().circuits;
        circuits
            .iter()
            .all(|circuit| circuit.state == CircuitState::Spare)
    });
    assert_stream_counts(&[1, 1, 8]);
}

#[test]
fn sustained_bulk_moves_to_its_own_circuit_and_resumes_on_one() {
    let (testnet, server) = (
        Testnet::start(&["--relays=6", "--bandwidth-rate=10Mbit/s"]),
        start_echo_server(),
    );
    let [interactive, bulk] = [(); 2].map(|()| testnet.open_stream(server));
    wait_until("the streams are separated", || {
        assert_echoes(&bulk, &PAYLOAD[..1 << 20]);
        let has_bulk_circuit = testnet
            .list_used_circuits()
            .iter()
            .any(|circuit| circuit.state == CircuitState::Bulk);
        has_bulk_circuit && list_stream_counts(&testnet) == [1, 1]
    });
    let mut circuits = testnet.list_used_circuits();
    circuits.sort_by_key(|circuit| circuit.state == CircuitState::Bulk);
    assert_eq!(
        [circuits[0].state, circuits[1].state],
        [CircuitState::Active, CircuitState::Bulk]
    );
    assert_eq!(circuits[0].path[2], circuits[1].path[2]);
    assert_echoes(&interactive, b"still open");

    let is_guard = |relay: &&ManifestEntry| relay.identity == circuits[0].path[0].identity;
    send_signal(
        testnet.manifest.relays.iter().find(is_guard).unwrap().pid,
        Signal::KILL,
    );
    for stream in [&interactive, &bulk] {
        assert_echoes(stream, b"resumed");
    }
    assert_eq!(list_stream_counts(&testnet), [1, 1]);
}

#[test]
fn refused_circuits_go_to_another_relay() {
    let (testnet, server) = (Testnet::start(&["--relays=6"]), start_echo_server());
    let full_relay = testnet.get_node("middle0");
    edit_config(full_relay, "max_circuits = 3");
    let _process = restart_relay(full_relay);
    let streams: Vec<_> = (0..40)
        .map(|username| open_stream_as(&testnet, username, server))
        .collect();
    streams
        .iter()
        .for_each(|stream| assert_echoes(stream, b"admitted"));
    assert!(count_circuits_through(&testnet, full_relay) <= 3);
}

#[test]
fn client_returns_to_its_guard_after_an_outage() {
    let (testnet, server) = (Testnet::start(&["--relays=6"]), start_echo_server());
    let guard_identity = testnet.fetch_client_status().guards[0].identity;
    let is_guard = |relay: &&ManifestEntry| relay.identity == guard_identity;
    let guard = testnet.manifest.relays.iter().find(is_guard).unwrap();
    send_signal(guard.pid, Signal::KILL);
    wait_until("the guard exits", || !is_running(guard.pid));
    assert_echoes(&testnet.open_stream(server), b"through the second guard");

    let _process = BackgroundProcess::start_daemon("relay", &guard.config);
    // New credentials keep a stream from sharing a circuit that was built earlier.
    let mut usernames = (0..=u8::MAX).cycle();
    wait_until("a new circuit uses the first guard", || {
        let _stream = open_stream_as(&testnet, usernames.next().unwrap(), server);
        count_circuits_through(&testnet, guard) > 0
    });
}

#[test]
fn restarted_client_keeps_its_guards_and_downloads_only_from_them() {
    let testnet = Testnet::start(&["--relays=15"]);
    let client = &testnet.manifest.clients[0];
    let guards = testnet.list_guards();
    // Silent listeners replace the relays, so that every connection to them is the client's.
    for node in testnet.list_nodes() {
        send_signal(node.pid, Signal::KILL);
        wait_until("the node exits", || !is_running(node.pid));
    }
    let mut listeners = Vec::from_iter(testnet.manifest.relays.iter().map(|relay| {
        let listener = TcpListener::bind(relay.address.unwrap()).unwrap();
        listener.set_nonblocking(true).unwrap();
        (guards[..2].contains(&relay.identity), listener, Vec::new())
    }));
    let _process = BackgroundProcess::start_daemon("client", &client.config);
    wait_until("each guard has a link and a directory connection", || {
        for (is_guard, listener, connections) in &mut listeners {
            connections.extend(listener.accept());
            assert!(*is_guard || connections.is_empty());
        }
        listeners
            .iter()
            .all(|(is_guard, _, connections)| !is_guard || connections.len() >= 2)
    });
    assert_eq!(testnet.list_guards(), guards);
}

#[test]
fn streams_find_the_only_middle_and_exit_that_have_capacity() {
    let (testnet, server) = (Testnet::start(&["--relays=18"]), start_echo_server());
    for role in ["middle", "exit"] {
        for index in 1..6 {
            let relay = testnet.get_node(&format!("{role}{index}"));
            reload_config(relay, "max_circuits = 1", 0);
        }
    }
    let streams =
        Vec::from_iter((0..40).map(|username| open_stream_as(&testnet, username, server)));
    for stream in &streams {
        assert_echoes(stream, b"admitted");
    }
}

#[test]
fn circuit_in_the_move_reserve_of_a_middle_is_retired() {
    let (testnet, server) = (Testnet::start_minimal(), start_echo_server());
    let streams = [0, 1, 2].map(|username| open_stream_as(&testnet, username, server));
    let middle = testnet.get_node("middle0");
    // This uplink has room for two circuits.
    edit_config(middle, "bandwidth_rate = '8 kB/s'");
    send_signal(middle.pid, Signal::KILL);
    wait_until("the middle exits", || !is_running(middle.pid));
    let _process = BackgroundProcess::start_daemon("relay", &middle.config);
    for stream in &streams {
        assert_echoes(stream, b"resumed");
    }
    let circuits = testnet.fetch_client_status().circuits;
    assert!(
        circuits
            .iter()
            .any(|circuit| circuit.state == CircuitState::Retired)
    );
}
