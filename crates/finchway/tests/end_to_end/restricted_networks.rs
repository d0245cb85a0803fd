//! A new client behind `reachable_ports`, `upstream_proxy` or `bridges` connects to nothing else.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader},
    net::{Ipv4Addr, SocketAddr, TcpStream},
    process::{Child, Command, Stdio},
};

use finchway_testnet::up::ManifestEntry;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::support::*;

/// Debian's obfs4proxy in front of one guard. Dropping it kills it.
struct BridgeServer {
    process: Child,
    address: SocketAddr,
    /// With the secret `cert`.
    arguments: String,
    _directory: TempDir,
}

/// The stopped first client of a network, started with an empty data directory and under `strace`.
struct TracedClient<'a> {
    node: &'a ManifestEntry,
    process: BackgroundProcess,
    directory: TempDir,
}

impl BridgeServer {
    fn start(guard: &ManifestEntry) -> Self {
        let directory = TempDir::new().unwrap();
        let mut command = Command::new("obfs4proxy");
        command
            .env("TOR_PT_MANAGED_TRANSPORT_VER", "1")
            .env("TOR_PT_SERVER_TRANSPORTS", "obfs4")
            .env("TOR_PT_SERVER_BINDADDR", "obfs4-127.0.0.7:0")
            .env("TOR_PT_ORPORT", guard.address.unwrap().to_string())
            .env("TOR_PT_STATE_LOCATION", directory.path())
            .env("TOR_PT_EXIT_ON_STDIN_CLOSE", "1");
        let mut process = (command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()).unwrap();
        let lines = BufReader::new(process.stdout.as_mut().unwrap()).lines();
        let line = (lines.map(Result::unwrap)).find(|line| line.starts_with("SMETHOD "));
        let words = Vec::from_iter(line.as_ref().unwrap().split(' '));
        Self {
            address: words[2].parse().unwrap(),
            arguments: words[3].replace("ARGS:", "").replace(',', " "),
            process,
            _directory: directory,
        }
    }
}

impl Drop for BridgeServer {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

impl<'a> TracedClient<'a> {
    fn start(testnet: &'a Testnet, changes: &str) -> Self {
        let (node, directory) = (&testnet.manifest.clients[0], TempDir::new().unwrap());
        let data_directory = directory.path().join("data");
        edit_config(
            node,
            &format!("data_directory = {data_directory:?}\n{changes}"),
        );
        let output = format!("--output={}", directory.path().join("calls").display());
        // With -D, the client is the child, and so ends with the test.
        let wrapper = [
            "strace",
            "-Dfqq",
            "--trace=connect,sendto",
            "--signal=none",
            &output,
        ];
        Self {
            process: start_under(&wrapper, "client", node),
            node,
            directory,
        }
    }

    /// Returns the IP destinations of the client and its transports, apart from the transports' own
    /// ports. Only those are on 127.0.0.1 and belong to no node of `testnet`.
    fn list_destinations(&self, testnet: &Testnet) -> BTreeSet<SocketAddr> {
        let calls = fs::read_to_string(self.directory.path().join("calls")).unwrap();
        let addresses = calls.lines().filter_map(|line| {
            let (port, rest) = line.split_once("_port=htons(")?.1.split_once(')')?;
            let ip_address = rest.split('"').nth(1).unwrap().parse().unwrap();
            Some(SocketAddr::new(ip_address, port.parse().unwrap()))
        });
        let is_transport = |address: &SocketAddr| {
            address.ip() == Ipv4Addr::LOCALHOST
                && address.port() != 53
                && (testnet.list_nodes()).all(|node| node.address != Some(*address))
        };
        addresses.filter(|address| !is_transport(address)).collect()
    }

    fn find_transport_pid(&self) -> Option<u32> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.process.get_pid())).unwrap();
        let lists = threads
            .filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("children")).ok());
        let pids = String::from_iter(lists);
        let mut pids = pids.split_whitespace().map(|pid| pid.parse().unwrap());
        pids.find(|pid| is_running(*pid))
    }

    fn read_status(&self) -> String {
        create_status_command(&self.node.config).read_text()
    }
}

/// Starts tinyproxy or microsocks on an address that no transport uses.
fn start_proxy(scheme: &str, testnet: &Testnet) -> (SocketAddr, BackgroundProcess) {
    let reservation = ReservedPort::reserve().unwrap();
    let (ip_address, port) = ("127.0.0.8", reservation.address.port().to_string());
    let path = testnet.directory.path().join("tinyproxy.conf");
    fs::write(
        &path,
        format!("Listen {ip_address}\nPort {port}\nBasicAuth user Secret\n"),
    )
    .unwrap();
    let command_line = match scheme {
        "http" => vec!["tinyproxy", "-dc", path.to_str().unwrap()],
        _ => vec![
            "microsocks",
            "-i",
            ip_address,
            "-p",
            &port,
            "-u",
            "user",
            "-P",
            "Secret",
        ],
    };
    let process = BackgroundProcess::spawn(Command::new(command_line[0]).args(&command_line[1..]));
    let address: SocketAddr = format!("{ip_address}:{port}").parse().unwrap();
    wait_until("the proxy listens", || TcpStream::connect(address).is_ok());
    (address, process)
}

#[test]
fn stream_outlasts_a_bridge_and_the_transport_and_no_outage_causes_a_direct_connection() {
    let testnet = Testnet::start(&["--relays=9"]);
    let guards = ["guard0", "guard1"].map(|name| testnet.get_node(name));
    let [first, second] = guards.map(BridgeServer::start);
    let (addresses, arguments) = ([first.address, second.address], first.arguments.clone());
    let changes = format!(
        r#"bridges = [
            "Bridge obfs4  {} {} {arguments}\r\n",
            {{ transport = "obfs4", address = "{}", guard = "{}", arguments = "{}" }},
        ]"#,
        first.address, guards[0].identity, second.address, guards[1].identity, second.arguments
    );
    kill_node(&testnet.manifest.clients[0]);
    let mut client = TracedClient::start(&testnet, &changes);
    let stream = testnet.open_stream(start_echo_server());
    assert_echoes(&stream, &PAYLOAD[..1 << 20]);
    assert_contains(&client.read_status(), ": works");

    drop(first);
    assert_echoes(&stream, &PAYLOAD[..1000]);
    send_signal(client.find_transport_pid().unwrap(), Signal::KILL);
    assert_echoes(&stream, &PAYLOAD[..1000]);

    drop(second);
    (testnet.create_connect_command("127.0.0.1", 9)).read_error(1);
    wait_until("the status names the cause", || {
        let problem = testnet.fetch_client_status().problem.unwrap_or_default();
        problem.starts_with("no guard is reachable")
            && problem.contains("bridge 1: transport: the bridge is down or blocked")
    });
    assert_eq!(client.list_destinations(&testnet), addresses.into());

    let transport_pid = client.find_transport_pid().unwrap();
    client.process.stop(Signal::KILL);
    wait_until("the transport exits", || !is_running(transport_pid));
    let log = client.process.read_log();
    assert_contains(&log, "restarting the transport obfs4");
    assert!(
        !log.contains(&arguments[5..20]) && !log.contains("127.0.0.7"),
        "{log}"
    );
}

#[test]
fn stream_outlasts_a_transport_that_hangs() {
    let testnet = Testnet::start_minimal();
    let guard = testnet.get_node("guard0");
    let bridge = BridgeServer::start(guard);
    let line = format!(
        "obfs4 {} {} {}",
        bridge.address, guard.identity, bridge.arguments
    );
    kill_node(&testnet.manifest.clients[0]);
    let client = TracedClient::start(&testnet, &format!("bridges = '{line}'"));
    let stream = testnet.open_stream(start_echo_server());
    assert_echoes(&stream, &PAYLOAD[..1000]);
    // Under `strace` the process has another state than the one that `send_signal` waits for.
    let transport_pid = Pid::from_raw(client.find_transport_pid().unwrap() as i32);
    kill_process(transport_pid.unwrap(), Signal::STOP).unwrap();
    wait_until("the transport has been restarted", || {
        client
            .process
            .read_log()
            .contains("restarting the transport")
    });
    assert_echoes(&stream, &PAYLOAD[..1000]);
}

#[test]
fn client_and_its_transport_connect_only_to_the_upstream_proxy() {
    let testnet = Testnet::start_minimal();
    let (guard, echo_address) = (testnet.get_node("guard0"), start_echo_server());
    let bridge = BridgeServer::start(guard);
    let line = format!(
        "obfs4 {} {} {}",
        bridge.address, guard.identity, bridge.arguments
    );
    kill_node(&testnet.manifest.clients[0]);
    for (scheme, bridges) in [("http", vec![]), ("socks5", vec![]), ("http", vec![line])] {
        let (proxy, _server) = start_proxy(scheme, &testnet);
        let changes =
            format!("upstream_proxy = '{scheme}://user:Secret@{proxy}'\nbridges = {bridges:?}");
        let mut client = TracedClient::start(&testnet, &changes);
        assert_echoes(&testnet.open_stream(echo_address), &PAYLOAD[..1 << 18]);
        assert_eq!(client.list_destinations(&testnet), [proxy].into());
        let message = reload_config(client.node, &changes.replace("Secret", "Secret2"), 2);
        assert_contains(
            &message,
            "upstream_proxy: changing this key requires a restart",
        );
        let output = client.read_status() + &client.process.read_log() + &message;
        assert!(!output.contains("Secret"), "{output}");
        client.process.stop(Signal::INT);
    }
}

#[test]
fn new_client_with_reachable_ports_starts_from_the_caches_of_the_network_file() {
    let testnet = Testnet::start(&["--relays=9"]);
    let (node, guard) = (&testnet.manifest.clients[0], testnet.get_node("guard2"));
    let mut command = create_command(FINCHWAY);
    command
        .args(["network", "show", "--caches", "--config"])
        .arg(&node.config);
    fs::write(
        node.config.with_file_name("network.toml"),
        command.read_output(),
    )
    .unwrap();
    let changes = format!(
        "authorities = []\nfallback_caches = []\nnetwork_file = 'network.toml'\nreachable_ports = [{}]",
        guard.address.unwrap().port()
    );
    kill_node(node);
    let client = TracedClient::start(&testnet, &changes);
    assert_echoes(&testnet.open_stream(start_echo_server()), &PAYLOAD[..1000]);
    assert_eq!(testnet.list_guards(), [guard.identity]);
    assert_eq!(
        client.list_destinations(&testnet),
        [guard.address.unwrap()].into()
    );
}

/// The stored guards and the authorities are all on other ports.
#[test]
fn client_that_moves_behind_a_firewall_finds_a_guard_in_its_stored_lists() {
    let testnet = Testnet::start(&["--relays=9"]);
    let node = &testnet.manifest.clients[0];
    let reserve = testnet.list_guards()[2];
    let guard = testnet.list_nodes().find(|node| node.identity == reserve);
    let port = guard.unwrap().address.unwrap().port();
    edit_config(
        node,
        &format!("fallback_caches = []\nreachable_ports = [{port}]"),
    );
    let _client = restart_under(&[], "client", node);
    assert_eq!(testnet.list_guards(), [reserve]);
    assert_echoes(&testnet.open_stream(start_echo_server()), &PAYLOAD[..1000]);
}

#[test]
fn errors_name_the_cause_and_no_secret() {
    let directory = TempDir::new().unwrap();
    let (path, identity) = (directory.path().join("client.toml"), "ab".repeat(32));
    let line = format!(
        "obfs4 127.0.0.7:9 {identity} cert={} iat-mode=0",
        "Secret7".repeat(10)
    );
    let write_config = |changes: &str| {
        let text = format!(
            "data_directory = 'data'\nsocks_listen = '127.0.0.1:0'\ntesting_network = true\n\
             authorities = [{{ address = '127.0.0.1:9', identity = '{identity}' }}]\n{changes}"
        );
        fs::write(&path, text.replace("LINE", &line)).unwrap();
    };
    for (changes, expected_status, expected) in [
        (
            "bridges = ['LINE', 'LINE Secret']",
            2,
            ":5: bridges: entry 2 has no KEY=VALUE",
        ),
        ("bridges = [{ line = 'LINE' }]", 2, "unknown key"),
        (
            "bridges = 'LINE'\nreachable_ports = [443]",
            2,
            "port of no bridge",
        ),
        (
            "upstream_proxy = 'http://a:Secret@proxy.test:80'",
            2,
            "host name",
        ),
        ("reachable_ports = []", 2, "is empty"),
        (
            "bridges = 'LINE'\ntransport_programs = { obfs4 = ['/absent'] }",
            1,
            "cannot execute \"/absent\"",
        ),
    ] {
        write_config(changes);
        let mut command = create_command(FINCHWAY);
        let message = command
            .args(["client", "--config"])
            .arg(&path)
            .read_error(expected_status);
        assert_contains(&message, expected);
        assert!(!message.contains("Secret"), "{message}");
    }
    write_config("bridges = 'LINE'\nupstream_proxy = 'http://a:Secret@127.0.0.1:9'");
    let mut command = create_command(FINCHWAY);
    let effective = command
        .args(["check-config", "client"])
        .arg(&path)
        .read_text();
    assert!(!effective.contains("Secret"), "{effective}");

    write_config("reachable_ports = [443]");
    let client = BackgroundProcess::start_daemon("client", &path);
    wait_until("the client explains why it has no lists", || {
        client.read_log().contains("network show --caches")
    });
}
