//! UDP through SOCKS5's `UDP ASSOCIATE` and inside `finchway run`.

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpStream, UdpSocket},
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use finchway_testnet::up::ManifestEntry;
use rustix::process::Signal;

use crate::{
    run::{Shell, create_run_command, start_routed_network},
    support::*,
};

/// After this a test repeats a datagram, as any user of UDP must.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

struct Association {
    connection: TcpStream,
    socket: UdpSocket,
}

impl Association {
    fn open(testnet: &Testnet) -> Self {
        let (connection, reply) = request_association(testnet);
        assert_eq!(reply[..10], [5, 0, 5, 0, 0, 1, 127, 0, 0, 1]);
        let socket = bind_socket("127.0.0.1");
        let port = u16::from_be_bytes([reply[10], reply[11]]);
        socket.connect(("127.0.0.1", port)).unwrap();
        Self { connection, socket }
    }

    /// Repeats `datagram` until the same bytes return.
    fn wait_for_echo(&self, datagram: &[u8]) {
        wait_until("the echo arrives", || {
            self.socket.send(datagram).unwrap();
            std::iter::from_fn(|| receive_datagram(&self.socket)).any(|(echo, _)| echo == datagram)
        });
    }
}

fn request_association(testnet: &Testnet) -> (TcpStream, [u8; 12]) {
    let (mut connection, mut reply) = (testnet.connect_to_proxy(), [0; 12]);
    connection
        .write_all(&[5, 1, 0, 5, 3, 0, 1, 0, 0, 0, 0, 0, 0])
        .unwrap();
    connection.read_exact(&mut reply).unwrap();
    (connection, reply)
}

fn bind_socket(ip_address: &str) -> UdpSocket {
    let socket = UdpSocket::bind((ip_address, 0)).unwrap();
    socket.set_read_timeout(Some(RETRY_INTERVAL)).unwrap();
    socket
}

fn receive_datagram(socket: &UdpSocket) -> Option<(Vec<u8>, SocketAddr)> {
    let mut buffer = [0; 2048];
    let (length, sender) = socket.recv_from(&mut buffer).ok()?;
    Some((buffer[..length].to_vec(), sender))
}

fn start_datagram_echo_server(ip_address: &str) -> u16 {
    let socket = bind_socket(ip_address);
    let port = socket.local_addr().unwrap().port();
    thread::spawn(move || {
        loop {
            if let Some((payload, sender)) = receive_datagram(&socket) {
                socket.send_to(&payload, sender).unwrap();
            }
        }
    });
    port
}

/// For a destination on 127.0.0.1.
fn encode_datagram(port: u16, payload: &[u8]) -> Vec<u8> {
    [
        &[0, 0, 0, 1, 127, 0, 0, 1][..],
        &port.to_be_bytes(),
        payload,
    ]
    .concat()
}

/// Returns the relay at `position` of the newest circuit with a stream.
fn find_used_relay(testnet: &Testnet, position: usize) -> &ManifestEntry {
    let mut circuit = None;
    wait_until("a circuit has a stream", || {
        circuit = testnet.list_used_circuits().pop();
        circuit.is_some()
    });
    let identity = circuit.unwrap().path[position].identity;
    let mut relays = testnet.manifest.relays.iter();
    relays.find(|relay| relay.identity == identity).unwrap()
}

#[test]
fn an_association_carries_whole_datagrams_of_one_sender_until_its_connection_ends() {
    let (testnet, port) = (
        Testnet::start_minimal(),
        start_datagram_echo_server("127.0.0.1"),
    );
    let association = Association::open(&testnet);
    for length in [0, 1, 1472] {
        association.wait_for_echo(&encode_datagram(port, &PAYLOAD[..length]));
    }
    association
        .wait_for_echo(&[&b"\0\0\0\x03\x09localhost"[..], &port.to_be_bytes(), b"a"].concat());

    let server = bind_socket("127.0.0.1");
    let port = server.local_addr().unwrap().port();
    let mut fragment = encode_datagram(port, b"fragment");
    fragment[2] = 1;
    let relay_address = association.socket.peer_addr().unwrap();
    let datagram = encode_datagram(port, b"other sender");
    bind_socket("127.0.0.1")
        .send_to(&datagram, relay_address)
        .unwrap();
    for datagram in [
        fragment,
        encode_datagram(port, &PAYLOAD[..1473]),
        vec![0, 0, 0, 3, 9],
    ] {
        association.socket.send(&datagram).unwrap();
    }
    wait_until("the server receives a datagram", || {
        association
            .socket
            .send(&encode_datagram(port, b"valid"))
            .unwrap();
        let payload = receive_datagram(&server).map(|(payload, _)| payload);
        payload
            .inspect(|payload| assert_eq!(payload, b"valid"))
            .is_some()
    });

    drop(association.connection);
    wait_until("the flows have ended", || {
        testnet.list_used_circuits().is_empty()
    });
}

#[test]
fn an_exit_sends_few_datagrams_to_a_silent_host() {
    let (testnet, server) = (Testnet::start_minimal(), bind_socket("127.0.0.1"));
    let (association, start_time) = (Association::open(&testnet), Instant::now());
    let datagram = encode_datagram(server.local_addr().unwrap().port(), b"a");
    let mut received_count = 0;
    wait_until("the burst and one more datagram have arrived", || {
        (0..40).for_each(|_| _ = association.socket.send(&datagram).unwrap());
        received_count += std::iter::from_fn(|| receive_datagram(&server)).count();
        received_count > 10
    });
    // A pause of the whole machine can end a flow, and the next one has a burst of its own.
    let seconds = start_time.elapsed().as_secs() as usize;
    assert!(
        received_count <= 10 * (1 + seconds / 5) + seconds,
        "{received_count} in {seconds} s"
    );
}

#[test]
fn an_exit_without_datagram_policy_sends_nothing_and_the_client_names_the_cause() {
    let (testnet, server) = (Testnet::start_minimal(), bind_socket("127.0.0.1"));
    let (exit, association) = (testnet.get_node("exit0"), Association::open(&testnet));
    let mut config: toml::Table = finchway_config::load_file(&exit.config).unwrap();
    config.remove("datagram_policy").unwrap();
    fs::write(&exit.config, config.to_string()).unwrap();
    create_reload_command(&exit.config).read_output();
    // The client's list still has the earlier policy, so the exit itself must refuse.
    let datagram = encode_datagram(server.local_addr().unwrap().port(), b"a");
    wait_until("the client logs the cause", || {
        association.socket.send(&datagram).unwrap();
        read_log(&testnet.manifest.clients[0]).contains("no exit's datagram_policy allows UDP")
    });
    assert_eq!(receive_datagram(&server), None);
    wait_until("the proxy replies \"not allowed\"", || {
        request_association(&testnet).1[3] == 2
    });
}

#[test]
fn an_association_continues_after_an_upgrade_and_the_loss_of_its_exit() {
    let (testnet, port) = (Testnet::start(&[]), start_datagram_echo_server("127.0.0.1"));
    let association = Association::open(&testnet);
    association.wait_for_echo(&encode_datagram(port, b"start"));
    let mut upgrade = create_command(FINCHWAY);
    upgrade
        .args(["upgrade", "--config"])
        .arg(&find_used_relay(&testnet, 2).config);
    upgrade.read_output();
    association.wait_for_echo(&encode_datagram(port, b"after the upgrade"));
    kill_node(find_used_relay(&testnet, 2));
    association.wait_for_echo(&encode_datagram(port, b"after the kill"));
    // A paused exit closes no connection, so a stream waits about 60 s for it, and a flow 5 s.
    let paused_exit = find_used_relay(&testnet, 2);
    send_signal(paused_exit.pid, Signal::STOP);
    let pause_time = Instant::now();
    association.wait_for_echo(&encode_datagram(port, b"during the pause"));
    let duration = pause_time.elapsed();
    kill_node(paused_exit);
    assert!(duration < Duration::from_secs(45), "{duration:?}");
}

#[test]
fn programs_under_run_exchange_datagrams_or_learn_of_the_refusal() {
    run_in_namespaces(|| {
        let (testnet, _exit) = start_routed_network(&[]);
        let mut shell = Shell::start(&testnet, &[]);
        for (host, server_address) in [
            ("web.test", "192.0.2.1"),
            ("192.0.2.1", "192.0.2.1"),
            ("2001:db8::1", "2001:db8::1"),
        ] {
            let port = start_datagram_echo_server(server_address);
            let script = format!(
                "exec 3<>/dev/udp/{host}/{port}; until echo ping >&3; timeout 1 head -n 1 <&3; do :; done"
            );
            assert_eq!(shell.execute(&script), "ping\nstatus=0\n");
        }
        for destination in [
            "web.test/443",
            "2001:db8::2/9",
            "service.finch/9",
            "198.18.9.9/9",
        ] {
            let script = format!("exec 3<>/dev/udp/{destination}; echo >&3; cat <&3");
            assert_contains(&shell.execute(&script), "Connection refused");
        }

        // The program exits before its flow has opened.
        let server = bind_socket("192.0.2.1");
        let port = server.local_addr().unwrap().port();
        let mut command = create_run_command(&testnet.manifest.clients[0], &[]);
        command.args([
            "bash",
            "-c",
            &format!("echo last >/dev/udp/web.test/{port}"),
        ]);
        command.read_output();
        server.set_read_timeout(Some(TIMEOUT)).unwrap();
        assert_eq!(receive_datagram(&server).unwrap().0, b"last\n");
    });
}

#[test]
fn datagrams_under_run_reach_the_address_that_tcp_has_reached() {
    run_in_namespaces(|| {
        let (testnet, _exit) = start_routed_network(&[]);
        // An exit would send the datagrams for this name to its IPv4 address.
        let tcp_port = start_echo_server_on("2001:db8::1").port();
        let udp_port = start_datagram_echo_server("2001:db8::1");
        let script = format!(
            "exec 3<>/dev/tcp/pool.test/{tcp_port} 4<>/dev/udp/pool.test/{udp_port}
             echo tcp >&3; head -n 1 <&3
             for _ in {{1..20}}; do echo udp >&4; timeout 1 head -n 1 <&4 && break; done"
        );
        assert_eq!(
            Shell::start(&testnet, &[]).execute(&script),
            "tcp\nudp\nstatus=0\n"
        );
    });
}

#[test]
#[ignore = "needs mosh; .ci/run installs it and runs this test"]
fn mosh_survives_the_loss_of_each_relay() {
    run_in_namespaces_within(3 * TIMEOUT, || {
        run_script("ip address add 192.0.2.1/32 dev lo");
        let (testnet, server) = (Testnet::start(&[]), SshServer::start_on("192.0.2.1"));
        for index in 0..3 {
            let policies = "exit_policy = ['accept 192.0.2.1:*']
                            datagram_policy = ['accept 192.0.2.1:60000-61000']";
            reload_config(testnet.get_node(&format!("exit{index}")), policies, 0);
        }
        crate::exits::wait_for_policy(&testnet.get_proxy_address().to_string());
        let mosh = format!(
            "stty rows 50 cols 80; mosh --ssh 'ssh -F {}' --no-ssh-pty \
             --server 'env MOSH_SERVER_NETWORK_TMOUT={} mosh-server' 192.0.2.1 -- sh",
            server
                .write_client_config(testnet.get_proxy_address())
                .display(),
            TIMEOUT.as_secs()
        );
        let screen = tempfile::NamedTempFile::new().unwrap();
        let mut command = create_run_command(&testnet.manifest.clients[0], &[]);
        command.args(["script", "-qec", &mosh, "/dev/null"]);
        command.envs([("LANG", "C.UTF-8"), ("TERM", "xterm")]);
        command
            .stdin(Stdio::piped())
            .stdout(screen.reopen().unwrap());
        let mut process = command.spawn().unwrap();
        let mut keyboard = process.stdin.take().unwrap();
        let wait_for_text = |text: &str| {
            wait_until(&format!("mosh shows {text:?}"), || {
                String::from_utf8_lossy(&fs::read(&screen).unwrap()).contains(text)
            });
        };
        // mosh-client has taken over the terminal from ssh.
        wait_for_text("\x1b[?1h");
        let mut assert_answer = |number: usize| {
            let start_time = Instant::now();
            writeln!(keyboard, "echo answer$(({number} + 1000))").unwrap();
            wait_for_text(&format!("answer{}", number + 1000));
            println!("answer {number} took {:?}", start_time.elapsed());
        };
        assert_answer(0);
        for position in 0..3 {
            kill_node(find_used_relay(&testnet, position));
            assert_answer(position + 1);
        }
        // A paused exit closes no connection.
        let paused_exit = find_used_relay(&testnet, 2);
        send_signal(paused_exit.pid, Signal::STOP);
        assert_answer(4);
        kill_node(paused_exit);
        writeln!(keyboard, "exit").unwrap();
        assert!(process.wait().unwrap().success());
    });
}

#[test]
fn a_client_gets_a_flow_while_another_one_holds_all_of_the_exit() {
    let mut testnet = Testnet::start(&["--relays=3", "--clients=2"]);
    let port = start_datagram_echo_server("127.0.0.1");
    // A circuit holds 256 flows, and each address needs one.
    let associations = [(); 6].map(|()| Association::open(&testnet));
    let owner = format!("pid={},", testnet.get_node("exit0").pid);
    wait_until("the exit has all of its flows", || {
        for association in &associations {
            for index in 0..=255 {
                let datagram = [&[0, 0, 0, 1, 127, 0, 1, index][..], &port.to_be_bytes()].concat();
                association.socket.send(&datagram).unwrap();
            }
        }
        let sockets = create_command("ss").arg("-Hunp").read_text();
        sockets.matches(&owner).count() >= 1024
    });
    testnet.manifest.clients.reverse();
    Association::open(&testnet).wait_for_echo(&encode_datagram(port, b"other client"));
}

#[test]
fn flows_under_run_end_with_their_sockets() {
    run_in_namespaces(|| {
        let (testnet, _exit) = start_routed_network(&[]);
        let (mut shell, server) = (Shell::start(&testnet, &[]), bind_socket("192.0.2.1"));
        server.set_read_timeout(Some(TIMEOUT)).unwrap();
        let path = format!("/dev/udp/192.0.2.1/{}", server.local_addr().unwrap().port());
        shell.execute(&format!("exec 3<>{path}; echo open >&3"));
        let (_, open_source) = receive_datagram(&server).unwrap();
        shell.execute(&format!("echo closed >{path}"));
        let (_, closed_source) = receive_datagram(&server).unwrap();
        let has_socket = |source: SocketAddr| {
            let filter = format!("sport = :{}", source.port());
            !create_command("ss")
                .args(["-Hun", &filter])
                .read_text()
                .is_empty()
        };
        // An idle flow lasts for 120 s.
        wait_until("the exit has closed the flow", || {
            !has_socket(closed_source)
        });
        assert!(has_socket(open_source));
    });
}

#[test]
fn a_paused_exit_sends_no_datagram_of_a_flow_that_has_ended() {
    let (testnet, server) = (Testnet::start(&[]), bind_socket("127.0.0.1"));
    let (association, port) = (
        Association::open(&testnet),
        server.local_addr().unwrap().port(),
    );
    let send_until_received = |payload: &[u8]| {
        let mut source = None;
        wait_until("the server receives the datagram", || {
            association
                .socket
                .send(&encode_datagram(port, payload))
                .unwrap();
            let mut datagrams = std::iter::from_fn(|| receive_datagram(&server));
            source = datagrams.find(|(received, _)| received == payload);
            source.is_some()
        });
        source.unwrap().1
    };
    let first_source = send_until_received(b"before the pause");
    let paused_exit = find_used_relay(&testnet, 2);
    send_signal(paused_exit.pid, Signal::STOP);
    wait_until("another exit has the flow", || {
        send_until_received(b"during the pause") != first_source
    });
    send_signal(paused_exit.pid, Signal::CONT);
    wait_until("the exit has closed the first flow", || {
        fetch_status(paused_exit)["relay"]["data_path"]["stream_count"] == 0
    });
    let mut datagrams = std::iter::from_fn(|| receive_datagram(&server));
    assert_eq!(datagrams.find(|(_, source)| *source == first_source), None);
}

#[test]
fn a_flow_that_ends_in_an_outage_delivers_nothing_afterwards() {
    let (testnet, server) = (Testnet::start_minimal(), bind_socket("127.0.0.1"));
    let (association, port) = (
        Association::open(&testnet),
        server.local_addr().unwrap().port(),
    );
    let send_datagram = |payload: &[u8]| {
        (association.socket.send(&encode_datagram(port, payload))).unwrap();
    };
    wait_until("the flow is open", || {
        send_datagram(b"before the outage");
        // The answer carries the acknowledgement.
        let datagram = receive_datagram(&server);
        datagram.is_some_and(|(payload, source)| server.send_to(&payload, source).is_ok())
            && receive_datagram(&association.socket).is_some()
    });
    let guard = testnet.get_node("guard0");
    kill_node(guard);
    wait_until("the client has lost its circuit", || {
        testnet.list_used_circuits().is_empty()
    });
    send_datagram(b"stale");
    // The flow ends after 5 s.
    thread::sleep(Duration::from_secs(7));
    let _process = start_under(&[], "relay", guard);
    wait_until("the next flow is open", || {
        send_datagram(b"after the outage");
        let payloads = std::iter::from_fn(|| receive_datagram(&server)).map(|(payload, _)| payload);
        let payloads = Vec::from_iter(payloads);
        assert!(!payloads.contains(&b"stale".to_vec()));
        payloads.contains(&b"after the outage".to_vec())
    });
}
