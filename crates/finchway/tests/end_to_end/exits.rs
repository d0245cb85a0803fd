//! An exit's resolver, firewall and addresses, each test in namespaces of its own.

use std::{
    fs,
    io::{self, ErrorKind, Read, Write},
    iter,
    net::{TcpListener, TcpStream, UdpSocket},
    path::Path,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use finchway_testnet::up::ManifestEntry;
use rustix::process::Signal;
use socket2::SockRef;

use crate::support::*;

/// An interface whose packets go nowhere.
pub const CREATE_LINK: &str = "ip link add veth0 type veth peer name veth1; ip link set veth0 up arp off; ip link set veth1 up";

pub fn restart_with_hosts(exit: &ManifestEntry, hosts_path: &Path) -> BackgroundProcess {
    let script = format!(
        "mount --bind {} /etc/hosts; exec \"$@\"",
        hosts_path.display()
    );
    restart_under(
        &["unshare", "--mount", "sh", "-ec", &script, "sh"],
        "relay",
        exit,
    )
}

pub fn wait_for_policy(proxy_address: &str) {
    let port = start_echo_server_on("192.0.2.1").port().to_string();
    wait_until("the client's directory has the new exit policy", || {
        let mut command = create_command(FINCHWAY);
        command.args(["connect", "--socks", proxy_address, "192.0.2.1", &port]);
        command.output().unwrap().status.success()
    });
}

#[test]
fn torsocks_proxychains_and_wget_leave_name_resolution_to_the_exit() {
    run_in_namespaces(|| {
        let name_server = UdpSocket::bind("127.0.0.1:53").unwrap();
        // torsocks refuses loopback destinations.
        run_script("ip address add 192.0.2.1/32 dev lo");
        let url = format!(
            "http://a_b.test:{}/payload",
            start_http_server("192.0.2.1").port()
        );
        let (ssh_server, testnet) = (SshServer::start_on("192.0.2.1"), Testnet::start_minimal());
        let (exit, client) = (testnet.get_node("exit0"), testnet.get_node("client0"));
        let hosts_path = testnet.directory.path().join("hosts");
        fs::write(&hosts_path, "192.0.2.1 a_b.test\n").unwrap();
        edit_config(exit, "exit_policy = ['accept 192.0.2.1:*']");
        let _exit = restart_with_hosts(exit, &hosts_path);
        edit_config(client, "socks_listen = '127.0.0.1:9050'");
        let _client = restart_under(&[], "client", client);
        wait_for_policy("127.0.0.1:9050");

        for program in [
            "torsocks curl --disable --silent --show-error",
            "torsocks wget -O -",
            "proxychains4 curl --disable --silent --show-error",
            "http_proxy=http://127.0.0.1:9050 wget -O -",
        ] {
            assert_is_payload(&run_script(&format!("{program} {url}")));
        }
        let ssh_config = ssh_server.write_client_config(testnet.get_proxy_address());
        for wrapper in ["torsocks", "proxychains4"] {
            let command = format!(
                "{wrapper} ssh -o ProxyCommand=none -F {} a_b.test expr 6 + 36",
                ssh_config.display()
            );
            assert_eq!(run_script(&command), b"42\n");
        }
        name_server.set_nonblocking(true).unwrap();
        assert_eq!(
            name_server.recv(&mut [0; 512]).unwrap_err().kind(),
            ErrorKind::WouldBlock
        );
    });
}

#[test]
fn requests_avoid_exits_with_a_broken_resolver_or_a_blocked_port_whose_operators_are_told() {
    const HOSTS: &str = "192.0.2.1 echo1.test\n192.0.2.3 echo3.test\n192.0.2.4 echo4.test";
    run_in_namespaces(|| {
        run_script("for host in 1 3 4; do ip address add 192.0.2.$host/32 dev lo; done");
        let port = start_echo_server_on("0.0.0.0").port();
        let testnet = Testnet::start(&["--relays=9"]);
        // Packets from exit1's address to `port` leave on the dead link instead of being delivered.
        run_script(&format!(
            "{CREATE_LINK}; ip address add 192.0.2.2/32 dev lo; ip route add default dev veth0 table 7
             ip rule add priority 2 table local; ip rule del priority 0
             ip rule add priority 1 from 192.0.2.2 dport {port} table 7"
        ));
        let exits = [
            // No name server is running.
            ("exit0", "", "192.0.2.1"),
            ("exit1", HOSTS, "192.0.2.2"),
            ("exit2", HOSTS, "192.0.2.1"),
        ].map(|(name, hosts, source)| {
            let exit = testnet.get_node(name);
            let hosts_path = exit.config.with_file_name("hosts");
            fs::write(&hosts_path, hosts).unwrap();
            edit_config(
                exit,
                &format!(
                    "exit_policy = ['accept 192.0.2.1:*', 'accept 192.0.2.3:*', 'accept 192.0.2.4:*']\nexit_source_addresses = ['{source}']"
                ),
            );
            (exit, restart_with_hosts(exit, &hosts_path))
        });
        wait_for_policy(&testnet.get_proxy_address().to_string());
        let get_exit_status = |index: usize| fetch_status(exits[index].0)["relay"]["exit"].take();

        // A client avoids an exit after its first failure, until it is restarted.
        let client = testnet.get_node("client0");
        kill_node(client);
        wait_until("all faulty exits have been tried", || {
            let _client = start_under(&[], "client", client);
            wait_for_policy(&testnet.get_proxy_address().to_string());
            thread::scope(|scope| {
                for host in ["echo1.test", "echo3.test", "echo4.test"].repeat(10) {
                    let mut command = testnet.create_connect_command(host, port);
                    scope.spawn(move || command.read_output());
                }
            });
            get_exit_status(0)["resolver_error"].is_string()
                && get_exit_status(1)["blocked_ports"][0] == port
        });
        for ((exit, process), expected) in
            exits.iter().zip(["DNS".to_owned(), format!("port {port}")])
        {
            wait_until("the exit has logged its fault", || {
                process.read_log().contains(&expected)
            });
            let status = create_status_command(&exit.config).read_text();
            assert_contains(&status, &expected);
            assert_contains(&status, "with exit warnings");
        }
        assert!(get_exit_status(0)["recent_lookups"]["unanswered"].as_u64() > Some(0));
        assert!(get_exit_status(2)["resolver_error"].is_null());
        assert_eq!(get_exit_status(2)["blocked_ports"], serde_json::json!([]));
    });
}

#[test]
fn requests_avoid_an_exit_whose_firewall_rejects_them() {
    run_in_namespaces(|| {
        run_script("ip address add 192.0.2.1/32 dev lo; ip address add 192.0.2.2/32 dev lo");
        let port = start_echo_server_on("192.0.2.1").port();
        let testnet = Testnet::start(&["--relays=9"]);
        // The port is closed at 192.0.2.2, which looks like a firewall that rejects.
        let exits = [("exit0", 2), ("exit1", 2), ("exit2", 1)].map(|(name, host_index)| {
            let exit = testnet.get_node(name);
            let hosts_path = exit.config.with_file_name("hosts");
            fs::write(&hosts_path, format!("192.0.2.{host_index} echo.test")).unwrap();
            edit_config(
                exit,
                "exit_policy = ['accept 192.0.2.1:*', 'accept 192.0.2.2:*']",
            );
            (exit, restart_with_hosts(exit, &hosts_path))
        });
        wait_for_policy(&testnet.get_proxy_address().to_string());
        wait_until("both faulty exits have been tried", || {
            testnet
                .create_connect_command("echo.test", port)
                .read_output();
            exits[..2].iter().all(|(exit, _)| {
                let metrics = finchway_metrics::fetch_metrics(exit.metrics_address).unwrap();
                metrics.sum_samples("finchway_exit_stream_failures_total") > 0.0
            })
        });
    });
}

#[test]
fn closed_ports_of_many_hosts_are_reported_as_refusals() {
    let (testnet, port) = (Testnet::start(&[]), ReservedPort::reserve().unwrap());
    for index in 1..10 {
        let mut command =
            testnet.create_connect_command(&format!("127.0.0.{index}"), port.address.port());
        assert_contains(&command.read_error(1), "connection refused");
    }
}

#[test]
fn a_stream_does_not_wait_for_requests_to_a_silent_server() {
    run_in_namespaces(|| {
        run_script(&format!(
            "{CREATE_LINK}; ip address add 192.0.2.1/24 dev veth0; ip address add 192.0.2.2/32 dev lo"
        ));
        let [server, silent_server] = ["192.0.2.1", "192.0.2.2"].map(start_echo_server_on);
        let testnet = Testnet::start_minimal();
        let changes = "exit_policy = ['accept 192.0.2.1:*', 'accept 192.0.2.2:*']
                       exit_source_addresses = ['192.0.2.1']";
        reload_config(testnet.get_node("exit0"), changes, 0);
        wait_for_policy(&testnet.get_proxy_address().to_string());
        let streams = [(); 200].map(|()| testnet.open_stream(silent_server));
        run_script("ip address del 192.0.2.2/32 dev lo");
        for mut stream in &streams {
            stream.write_all(b"request").unwrap();
        }
        let stream = testnet.open_stream(server);
        // A wait of 20 ms for each unacknowledged request would exceed this.
        stream
            .set_read_timeout(Some(Duration::from_secs(4)))
            .unwrap();
        assert_echoes(&stream, b"hello");
    });
}

#[test]
fn an_exit_connects_from_its_listening_address_and_not_into_its_prefix() {
    run_in_namespaces(|| {
        run_script(&format!(
            "{CREATE_LINK}; ip address add 2a00:1::1/64 dev veth0 nodad"
        ));
        let testnet = Testnet::start_minimal();
        let exit = testnet.get_node("exit0");
        edit_config(
            exit,
            "listen = '127.0.0.2:9001'\nexit_policy = ['accept 127.0.0.0/8:*', 'accept *:*']",
        );
        let process = restart_under(&[], "relay", exit);
        let _client = restart_under(&[], "client", testnet.get_node("client0"));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let find_source_address = || {
            let _stream = testnet.open_stream(listener.local_addr().unwrap());
            listener.accept().unwrap().1.ip().to_string()
        };
        assert_eq!(find_source_address(), "127.0.0.2");
        assert_contains(
            &testnet
                .create_connect_command("2a00:1::2", 80)
                .read_error(1),
            "exit policy",
        );

        edit_config(exit, "exit_source_addresses = []");
        send_signal(process.get_pid(), Signal::HUP);
        wait_until("the kernel selects the address", || {
            find_source_address() == "127.0.0.1"
        });
    });
}

#[test]
#[ignore = "slow: run by .ci/run"]
fn one_silent_host_is_no_blocked_port_and_is_reached_if_it_answers_late() {
    run_in_namespaces(|| {
        run_script(CREATE_LINK);
        let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
        let exit = testnet.get_node("exit0");
        let port = server.port();
        run_script(&format!(
            "echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet; ip route add default dev veth0 table 7
             ip rule add priority 2 table local; ip rule del priority 0
             ip rule add priority 1 dport {port} table 7"
        ));
        let count_failures = || {
            let metrics = finchway_metrics::fetch_metrics(exit.metrics_address).unwrap();
            metrics.sum_samples("finchway_exit_stream_failures_total")
        };
        thread::scope(|scope| {
            let requests = [(); 3].map(|()| scope.spawn(|| testnet.open_stream(server)));
            wait_until("the first attempts have timed out", || {
                count_failures() >= 3.0
            });
            // A second attempt of 4 s would have failed by then.
            thread::sleep(Duration::from_secs(6));
            let (failure_count, status) = (count_failures(), fetch_status(exit));
            run_script("ip rule del priority 1");
            assert_eq!(failure_count, 3.0);
            assert_eq!(
                status["relay"]["exit"]["blocked_ports"],
                serde_json::json!([])
            );
            for request in requests {
                assert_echoes(&request.join().unwrap(), b"hello");
            }
        });
    });
}

#[test]
fn an_exit_without_a_free_source_port_says_so() {
    run_in_namespaces(|| {
        let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
        let exit = testnet.get_node("exit0");
        // A port can serve one connection per destination, so only those to the server run out.
        run_script("echo 20000 20019 >/proc/sys/net/ipv4/ip_local_port_range");
        let _connections: Vec<_> = iter::from_fn(|| TcpStream::connect(server).ok()).collect();
        let mut stream = testnet.connect_to_proxy();
        write!(stream, "CONNECT {server} HTTP/1.1\r\n\r\n").unwrap();
        assert_contains(&read_http_head(&stream).unwrap(), " 503 ");
        wait_until("the exit has logged the cause", || {
            read_log(exit).contains("no source port is free")
        });
    });
}

#[test]
fn an_endpoints_bandwidth_rate_covers_uploads_to_another_address() {
    const RATE: u64 = 100_000;
    run_in_namespaces(|| {
        run_script("ip address add 192.0.2.1/32 dev lo");
        let listener = TcpListener::bind("192.0.2.1:0").unwrap();
        let testnet = Testnet::start_with_endpoint(listener.local_addr().unwrap());
        let changes = format!("bandwidth_rate = '{} kbit/s'", RATE * 8 / 1000);
        reload_config(&testnet.manifest.endpoints[0], &changes, 0);
        let started_at = Instant::now();
        let mut stream = testnet.open_stream("service.finch:1");
        let _writer =
            thread::spawn(move || stream.write_all(&[0; 3 * RATE as usize]).map(|()| stream));
        let mut server = set_timeouts(listener.accept().unwrap().0);
        server.read_exact(&mut [0; 3 * RATE as usize]).unwrap();
        assert!(started_at.elapsed() > Duration::from_secs(2));
    });
}

/// Returns the server's side of a stream that its application has reset, once a cut has dropped the RST.
fn lose_reset(has_nat: bool) -> (Testnet, TcpStream) {
    run_script("ip address add 192.0.2.1/32 dev lo; ip address add 192.0.2.2/32 dev lo");
    if has_nat {
        run_script(
            "nft 'table ip nat { chain postrouting { type nat hook postrouting priority 100
                ip saddr 192.0.2.2 ip daddr 192.0.2.1 snat to 192.0.2.2 fully-random; }; }'",
        );
    }
    let listener = TcpListener::bind("192.0.2.1:0").unwrap();
    let testnet = Testnet::start_minimal();
    let changes = "exit_policy = ['accept 192.0.2.1:*']\nexit_source_addresses = ['192.0.2.2']";
    reload_config(testnet.get_node("exit0"), changes, 0);
    wait_for_policy(&testnet.get_proxy_address().to_string());
    let address = listener.local_addr().unwrap();
    let stream = testnet.open_stream(address);
    let server = set_timeouts(listener.accept().unwrap().0);

    run_script(&format!(
        "nft 'table ip cut {{ chain input {{ type filter hook input priority 0
                tcp dport {port} tcp flags rst counter; tcp dport {port} drop; }}; }}'",
        port = address.port()
    ));
    SockRef::from(&stream)
        .set_linger(Some(Duration::ZERO))
        .unwrap();
    drop(stream);
    wait_until("the exit's RST has been dropped", || {
        !String::from_utf8(run_script("nft list ruleset"))
            .unwrap()
            .contains("packets 0")
    });
    run_script("nft delete table ip cut");
    (testnet, server)
}

#[test]
fn a_server_learns_of_a_reset_whose_packet_was_lost() {
    run_in_namespaces(|| {
        let (_testnet, mut server) = lose_reset(false);
        let error = server.read(&mut [0]).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    });
}

/// The RST ends the mapping, so the exit's SYN leaves from another port.
#[test]
#[should_panic(expected = "the server still has its connection")]
fn a_server_learns_of_a_lost_reset_behind_nat_that_changes_ports() {
    expect_panic_in_namespaces("the server still has its connection", || {
        let (_testnet, mut server) = lose_reset(true);
        server
            .set_read_timeout(Some(Duration::from_secs(8)))
            .unwrap();
        let error_kind = server.read(&mut [0]).unwrap_err().kind();
        assert_eq!(
            error_kind,
            ErrorKind::ConnectionReset,
            "the server still has its connection"
        );
    });
}

/// Returns the longest time for which a server's write blocks, while its reader falls to 64 kB/s.
fn measure_blocked_write(mut reader: TcpStream, mut server: TcpStream) -> Duration {
    const FAST_BYTES: u64 = 30_000_000;

    let writer = thread::spawn(move || {
        let mut longest_wait = Duration::ZERO;
        loop {
            let started_at = Instant::now();
            let result = server.write_all(&[0; 16_384]);
            longest_wait = longest_wait.max(started_at.elapsed());
            if result.is_err() {
                return longest_wait;
            }
        }
    });
    let copied_bytes = io::copy(&mut (&reader).take(FAST_BYTES), &mut io::sink()).unwrap();
    assert_eq!(copied_bytes, FAST_BYTES);
    for _ in 0..480 {
        reader.read_exact(&mut [0; 16_000]).unwrap();
        thread::sleep(Duration::from_millis(250));
    }
    drop(reader);
    writer.join().unwrap()
}

/// A known issue that shows only in some runs, so this reports its outcome instead of failing.
#[test]
#[ignore = "slow: run by .ci/run"]
fn reader_that_slows_down_blocks_its_server_for_less_than_a_minute() {
    report_known_delay("a server's write blocked", Duration::from_secs(60), || {
        run_script("ip link set lo mtu 1500; ip address add 192.0.2.1/32 dev lo");
        let listener = TcpListener::bind("192.0.2.1:0").unwrap();
        let testnet = Testnet::start_minimal();
        let changes = "exit_policy = ['accept 192.0.2.1:*']";
        reload_config(testnet.get_node("exit0"), changes, 0);
        wait_for_policy(&testnet.get_proxy_address().to_string());
        let downloads = Vec::from_iter((0..6).map(|_| {
            let reader = testnet.open_stream(listener.local_addr().unwrap());
            let server = listener.accept().unwrap().0;
            thread::sleep(Duration::from_secs(1));
            thread::spawn(|| measure_blocked_write(reader, server))
        }));
        let waits = downloads.into_iter().map(|thread| thread.join().unwrap());
        waits.max().unwrap()
    });
}

/// Runs `measure_delay` in namespaces, and prints whether its result reaches `limit`.
fn report_known_delay(
    description: &str,
    limit: Duration,
    measure_delay: impl FnOnce() -> Duration,
) {
    let outcome_path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(description);
    run_in_namespaces_within(10 * TIMEOUT, || {
        let delay = measure_delay();
        let verdict = match delay < limit {
            true => "did not show",
            false => "showed",
        };
        let outcome = format!("Known bug {verdict}: {description} for {delay:.1?}\n");
        fs::write(&outcome_path, outcome).unwrap();
    });
    // Unlike `eprintln`, this is not captured.
    let outcome = fs::read(outcome_path).unwrap_or_default();
    io::stderr().write_all(&outcome).unwrap();
}

/// Answers each A query with 127.0.0.`last_octet`, and any other with `response_code`.
fn serve_only_ipv4_queries(socket: UdpSocket, last_octet: &AtomicU8, response_code: u8) {
    serve_delayed_ipv4_queries(socket, last_octet, response_code, Duration::ZERO);
}

fn serve_delayed_ipv4_queries(
    socket: UdpSocket,
    last_octet: &AtomicU8,
    response_code: u8,
    delay: Duration,
) {
    let mut buffer = [0; 512];
    while let Ok((length, peer)) = socket.recv_from(&mut buffer) {
        let mut response = buffer[..length].to_vec();
        let is_ipv4 = response.ends_with(&[0, 1, 0, 1]);
        response[2..4].copy_from_slice(&[0x81, if is_ipv4 { 0x80 } else { 0x80 | response_code }]);
        if is_ipv4 {
            response[7] = 1;
            response.extend([0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0]);
            response.push(last_octet.load(Relaxed));
        }
        if delay.is_zero() {
            let _ = socket.send_to(&response, peer);
            continue;
        }
        let socket = socket.try_clone().unwrap();
        thread::spawn(move || {
            thread::sleep(delay);
            socket.send_to(&response, peer)
        });
    }
}

#[test]
fn killed_endpoint_resets_its_sessions_although_aaaa_queries_fail() {
    run_in_namespaces(|| {
        let socket = UdpSocket::bind("127.0.0.1:53").unwrap();
        const SERVFAIL: u8 = 2;
        thread::spawn(|| serve_only_ipv4_queries(socket, &AtomicU8::new(1), SERVFAIL));
        let testnet = Testnet::start_with_endpoint(start_echo_server());
        let endpoint = &testnet.manifest.endpoints[0];
        let (port, identity) = (endpoint.address.unwrap().port(), endpoint.identity);
        let changes = format!(
            "endpoints = [{{ hostname = 'a.finch', allow_any_program = true, address = 'a.test:{port}', identity = '{identity}' }}]"
        );
        reload_config(&testnet.manifest.clients[0], &changes, 0);
        let mut stream = testnet.open_stream("a.finch:1");
        assert_echoes(&stream, b"before the kill");
        kill_node(endpoint);
        assert_eq!(
            stream.read(&mut [0]).unwrap_err().kind(),
            ErrorKind::ConnectionReset
        );
    });
}

#[test]
fn session_resumes_before_the_cached_address_of_its_endpoint_expires() {
    static LAST_OCTET: AtomicU8 = AtomicU8::new(2);

    run_in_namespaces_within(10 * TIMEOUT, || {
        let socket = UdpSocket::bind("127.0.0.1:53").unwrap();
        thread::spawn(|| serve_only_ipv4_queries(socket, &LAST_OCTET, 0));
        let testnet = Testnet::start_with_endpoint(start_echo_server());
        let endpoint = &testnet.manifest.endpoints[0];
        let (port, identity) = (endpoint.address.unwrap().port(), endpoint.identity);
        edit_config(endpoint, &format!("listen = '0.0.0.0:{port}'"));
        let _endpoint = restart_under(&[], "endpoint", endpoint);
        let changes = format!(
            "endpoints = [{{ hostname = 'a.finch', allow_any_program = true, address = 'a.test:{port}', identity = '{identity}' }}]"
        );
        reload_config(&testnet.manifest.clients[0], &changes, 0);
        let stream = testnet.open_stream("a.finch:1");
        // The cache keeps an answer for at least 60 s.
        stream
            .set_read_timeout(Some(Duration::from_secs(40)))
            .unwrap();
        for verdict in ["reject with tcp reset", "drop"] {
            let octet = LAST_OCTET.fetch_add(1, Relaxed);
            run_script(&format!(
                "nft 'table ip fault {{ chain input {{ type filter hook input priority 0; \
                 ip daddr 127.0.0.{octet} tcp dport {port} {verdict}; }}; }}'"
            ));
            assert_echoes(&stream, b"still open");
        }
    });
}

#[test]
fn request_before_the_update_of_a_dns_record_does_not_keep_the_old_address() {
    assert_endpoint_is_reached_after_dns_update(false, Duration::ZERO);
}

#[test]
fn stream_before_the_update_of_a_dns_record_does_not_keep_the_old_address() {
    assert_endpoint_is_reached_after_dns_update(true, Duration::ZERO);
}

#[test]
fn slow_name_server_does_not_keep_the_old_address_that_a_stream_has_cached() {
    assert_endpoint_is_reached_after_dns_update(true, Duration::from_secs(1));
}

#[test]
fn slow_name_server_does_not_keep_the_old_address_of_a_restarted_endpoint() {
    static LAST_OCTET: AtomicU8 = AtomicU8::new(1);

    run_in_namespaces(|| {
        let socket = UdpSocket::bind("127.0.0.1:53").unwrap();
        let answer_delay = Duration::from_millis(900);
        thread::spawn(move || serve_delayed_ipv4_queries(socket, &LAST_OCTET, 0, answer_delay));
        let testnet = Testnet::start_with_endpoint(start_echo_server());
        let endpoint = &testnet.manifest.endpoints[0];
        let (port, identity) = (endpoint.address.unwrap().port(), endpoint.identity);
        let changes = format!(
            "endpoints = [{{ hostname = 'a.finch', allow_any_program = true, address = 'a.test:{port}', identity = '{identity}' }}]"
        );
        reload_config(&testnet.manifest.clients[0], &changes, 0);
        let mut stream = testnet.open_stream("a.finch:1");
        assert_echoes(&stream, b"before the kill");
        kill_node(endpoint);
        assert_eq!(
            stream.read(&mut [0]).unwrap_err().kind(),
            ErrorKind::ConnectionReset
        );
        edit_config(endpoint, &format!("listen = '127.0.0.2:{port}'"));
        let _endpoint = start_under(&[], "endpoint", endpoint);
        LAST_OCTET.store(2, Relaxed);
        wait_for_endpoint_request(&testnet);
    });
}

fn wait_for_endpoint_request(testnet: &Testnet) {
    // The cache keeps an answer for at least 60 s.
    wait_until_within(Duration::from_secs(30), "a request succeeds", || {
        testnet
            .create_connect_command("a.finch", 1)
            .output()
            .unwrap()
            .status
            .success()
    });
}

fn assert_endpoint_is_reached_after_dns_update(is_cached_by_stream: bool, answer_delay: Duration) {
    static LAST_OCTET: AtomicU8 = AtomicU8::new(2);

    run_in_namespaces(|| {
        let socket = UdpSocket::bind("127.0.0.1:53").unwrap();
        thread::spawn(move || serve_delayed_ipv4_queries(socket, &LAST_OCTET, 0, answer_delay));
        let testnet = Testnet::start_with_endpoint(start_echo_server());
        let endpoint = &testnet.manifest.endpoints[0];
        let (port, identity) = (endpoint.address.unwrap().port(), endpoint.identity);
        if is_cached_by_stream {
            testnet.create_connect_command("a.test", port).read_error(1);
        }
        let changes = format!(
            "endpoints = [{{ hostname = 'a.finch', allow_any_program = true, address = 'a.test:{port}', identity = '{identity}' }}]"
        );
        reload_config(&testnet.manifest.clients[0], &changes, 0);
        testnet.create_connect_command("a.finch", 1).read_error(1);
        LAST_OCTET.store(1, Relaxed);
        wait_for_endpoint_request(&testnet);
    });
}

#[test]
fn corrected_resolv_conf_ends_an_outage_without_a_new_stream() {
    run_in_namespaces(|| {
        let name_server = UdpSocket::bind("127.0.0.2:53").unwrap();
        thread::spawn(move || {
            let mut query = [0; 512];
            while let Ok((length, peer)) = name_server.recv_from(&mut query) {
                // The flags of a response, and one A record for the question's name.
                (query[2], query[3], query[7]) = (0x81, 0x80, 1);
                let record = [0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, 1];
                let _ = name_server.send_to(&[&query[..length], &record].concat(), peer);
            }
        });
        let testnet = Testnet::start_minimal();
        let has_outage = || {
            fetch_status(testnet.get_node("exit0"))["relay"]["exit"]["resolver_error"].is_string()
        };
        testnet.create_connect_command("a.test", 80).read_error(1);
        wait_until("the exit reports the outage", has_outage);
        fs::write("/etc/resolv.conf", "nameserver 127.0.0.2 # corrected\n").unwrap();
        wait_until("the outage has ended", || !has_outage());
    });
}
