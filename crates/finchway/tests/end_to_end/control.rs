//! What a client's owner controls: identities, streams, listeners, relays by name, and a start without a file.

use std::{
    io::Write,
    net::{SocketAddr, TcpStream},
    process::Command,
};

use finchway_client::StreamStatus;
use finchway_testnet::up::ManifestEntry;

use crate::{service_commands::create_node_command, support::*};

pub fn list_streams(client: &ManifestEntry) -> Vec<StreamStatus> {
    let output = create_node_command(client, "streams", &["--json"]).read_output();
    let mut report: serde_json::Value = serde_json::from_slice(&output).unwrap();
    serde_json::from_value(report["streams"].take()).unwrap()
}

fn open_stream_at(proxy: SocketAddr, server: SocketAddr) -> TcpStream {
    let mut stream = set_timeouts(TcpStream::connect(proxy).unwrap());
    write!(stream, "CONNECT {server} HTTP/1.1\r\n\r\n").unwrap();
    assert_contains(&read_http_head(&stream).unwrap(), " 200 ");
    stream
}

/// Waits until the client's streams share circuits exactly where `groups` has equal numbers.
#[track_caller]
fn wait_for_circuit_groups(client: &ManifestEntry, groups: &[u8]) {
    wait_until("the streams share circuits as expected", || {
        let streams = list_streams(client);
        let pairs = || groups.iter().zip(&streams);
        streams.len() == groups.len()
            && pairs().all(|(group, stream)| {
                pairs().all(|(other_group, other)| {
                    (group == other_group) == (stream.circuit_id == other.circuit_id)
                })
            })
    });
}

#[test]
fn listeners_and_identities_share_no_circuit_and_open_streams_continue() {
    let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
    let client = &testnet.manifest.clients[0];
    edit_config(client, "socks_listen = ['127.0.0.1:0', '127.0.0.1:0']");
    let _client = restart_under(&[], "client", client);
    let addresses = fetch_status(client)["client"]["socks_addresses"].take();
    let proxies: [SocketAddr; 2] = serde_json::from_value(addresses).unwrap();
    let mut streams = Vec::from([0, 1, 0].map(|index| open_stream_at(proxies[index], server)));
    wait_for_circuit_groups(client, &[0, 1, 0]);

    create_node_command(client, "new-identity", &[]).read_output();
    streams.extend([0, 0, 1].map(|index| open_stream_at(proxies[index], server)));
    wait_for_circuit_groups(client, &[0, 1, 0, 2, 2, 3]);
    for stream in &streams {
        assert_echoes(stream, b"open");
    }
    drop(streams);
    wait_for_circuit_groups(client, &[]);

    for subcommand in ["new-identity", "streams"] {
        let error = create_node_command(testnet.get_node("exit0"), subcommand, &[]).read_error(1);
        assert_contains(&error, "not a client");
    }
    let error = reload_config(client, "socks_listen = ['127.0.0.1:9', 'localhost:9']", 2);
    assert_contains(&error, "more than once");
}

#[test]
fn streams_shows_the_destination_the_path_and_each_move() {
    let (server, testnet) = (start_echo_server(), Testnet::start(&["--relays=6"]));
    let client = &testnet.manifest.clients[0];
    let stream = testnet.open_stream(server);
    wait_until("the circuit has a round trip", || {
        assert_echoes(&stream, b"probe");
        list_streams(client)[0].round_trip_ms.is_some()
    });
    let before = list_streams(client).remove(0);
    assert_eq!(
        (&before.destination, before.path.len()),
        (&server.to_string(), 3)
    );
    let table = create_node_command(client, "streams", &[]).read_text();
    assert_contains(&table, &format!("{server}  "));
    assert_contains(&table, &format!("{:.8}", before.path[2].identity));
    assert!(
        !fetch_status(client)
            .to_string()
            .contains(&format!("{server}\""))
    );

    let middle = before.path[1].identity;
    kill_node(
        testnet
            .list_nodes()
            .find(|node| node.identity == middle)
            .unwrap(),
    );
    wait_until("the stream has moved", || {
        assert_echoes(&stream, b"moved");
        let after = list_streams(client).remove(0);
        after.move_count > before.move_count
            && after.path.get(1).is_some_and(|hop| hop.identity != middle)
    });
}

#[test]
fn short_identities_and_nicknames_are_unambiguous_and_stay_with_their_first_relay() {
    let (server, testnet) = (start_echo_server(), Testnet::start(&["--relays=6"]));
    let [client, first_exit, second_exit] =
        ["client0", "exit0", "exit1"].map(|name| testnet.get_node(name));
    let set_nickname = |relay: &ManifestEntry, nickname: &str| {
        reload_config(relay, &format!("nickname = '{nickname}'"), 0);
        wait_until("the client knows the nickname", || {
            let relays = create_node_command(client, "relays", &[]).read_text();
            relays.contains(&format!("{}  {nickname} ", relay.identity))
        });
    };
    let assert_exit = |expected: &ManifestEntry| {
        // Without `exits`, each new identity could draw either exit.
        for _ in 0..4 {
            create_node_command(client, "new-identity", &[]).read_output();
            let _stream = testnet.open_stream(server);
            let mut exit = None;
            wait_until("the stream has a path", || {
                exit = list_streams(client).pop().unwrap().path.pop();
                exit.is_some()
            });
            assert_eq!(exit.unwrap().identity, expected.identity);
        }
    };
    assert_contains(
        &reload_config(client, "exits = ['absent']", 2),
        "\"absent\" is neither",
    );
    kill_node(client);
    let error = create_node_command(client, "client", &[]).read_error(2);
    assert_contains(&error, "\"absent\" is neither");
    edit_config(client, &format!("exits = ['{:.8}']", second_exit.identity));
    let mut process = start_under(&[], "client", client);
    assert_exit(second_exit);

    set_nickname(first_exit, "Heron");
    reload_config(client, "exits = ['heron']", 0);
    set_nickname(second_exit, "heron");
    reload_config(client, "", 0);
    assert_exit(first_exit);
    process.stop(rustix::process::Signal::TERM);
    let _process = start_under(&[], "client", client);
    assert_exit(first_exit);

    let conflict = format!("excluded_relays = ['{}']", first_exit.identity);
    assert_contains(&reload_config(client, &conflict, 2), "is also listed");
    reload_config(client, "exits = []\nexcluded_relays = []", 0);
    assert_contains(
        &reload_config(client, "exits = ['heron']", 2),
        "matches several relays",
    );
}

#[test]
fn client_runs_from_a_network_file_and_other_commands_find_it() {
    let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
    let (network_file, home) = (testnet.write_network_file(), tempfile::tempdir().unwrap());
    let add_arguments = |mut command: Command, arguments: &[&str]| {
        command
            .env("HOME", home.path())
            .env_remove("XDG_STATE_HOME")
            .args(arguments);
        command
    };
    let create_user_command =
        |arguments: &[&str]| add_arguments(create_command(FINCHWAY), arguments);
    let arguments = [
        "client",
        "--socks-listen",
        "127.0.0.1:0",
        "--network",
        network_file.to_str().unwrap(),
    ];
    assert_contains(
        &create_user_command(&["client", "--network", "absent.toml"]).read_error(2),
        "absent.toml",
    );

    let process = BackgroundProcess::spawn(&mut add_arguments(Command::new(FINCHWAY), &arguments));
    let state_directory = home.path().join(".local/state/finchway");
    wait_until("the client has started", || {
        process.assert_running();
        state_directory.join("testing-client/status.sock").exists()
    });
    let status = create_user_command(&["status", "--json"]).read_output();
    let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
    let proxy = status["client"]["socks_address"].as_str().unwrap();
    let stream = open_stream_at(proxy.parse().unwrap(), server);
    assert_echoes(&stream, b"no file");
    assert_contains(
        &create_user_command(&["streams"]).read_text(),
        &server.to_string(),
    );
    for arguments in [
        &["new-identity"][..],
        &["reload", "client"],
        &["run", "true"],
    ] {
        create_user_command(arguments).read_output();
    }
    assert_contains(
        &create_user_command(&arguments).read_error(1),
        "already running",
    );
}
