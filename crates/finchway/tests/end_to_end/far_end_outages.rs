//! What a client concludes from a far end that does not answer, and what it still owes the server.

use std::{
    fs,
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, TcpStream},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use finchway_testnet::up::ManifestEntry;
use finchway_transport::monitor_connection::MONITOR_GRACE_PERIOD;
use rustix::{
    process::{Pid, Signal},
    thread::{CapabilitySet, capabilities},
};

use crate::support::*;

fn pause_node(node: &ManifestEntry, during_pause: impl FnOnce()) {
    send_signal(node.pid, Signal::STOP);
    // On a busy host, the other threads run on until one has handled the signal.
    wait_until("all threads have stopped", || {
        let mut tasks = std::fs::read_dir(format!("/proc/{}/task", node.pid))
            .unwrap()
            .flatten();
        tasks.all(|task| {
            let status = std::fs::read_to_string(task.path().join("status"));
            status.is_ok_and(|status| status.contains("State:\tT"))
        })
    });
    during_pause();
    send_signal(node.pid, Signal::CONT);
}

fn wait_for_teardown(testnet: &Testnet) {
    wait_until("the circuits are torn down", || {
        testnet.list_used_circuits().is_empty()
    });
}

#[track_caller]
fn assert_is_reset(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(
        stream.read(&mut [0]).unwrap_err().kind(),
        ErrorKind::ConnectionReset
    );
}

#[track_caller]
fn assert_is_reset_for_stopped_exit(testnet: &Testnet, stream: &TcpStream) {
    assert_is_reset(stream);
    let error = testnet.fetch_client_status().latest_error.unwrap();
    assert_contains(&error.message, "exit has stopped");
}

/// Returns the application's and the server's socket.
fn open_connection(testnet: &Testnet) -> (TcpStream, TcpStream) {
    let (sender, receiver) = mpsc::channel();
    let server = start_tcp_server(move |stream| sender.send(stream).unwrap());
    (testnet.open_stream(server), receiver.recv().unwrap())
}

#[test]
fn relays_without_cap_net_admin_reach_a_server_and_an_endpoint() {
    let server = start_echo_server();
    let testnet = Testnet::start_with_endpoint(server);
    for node in testnet.list_nodes() {
        let sets = capabilities(Pid::from_raw(node.pid as i32)).unwrap();
        assert!(!sets.permitted.contains(CapabilitySet::NET_ADMIN));
    }
    assert_echoes(&testnet.open_stream(server), b"server");
    assert_echoes(&testnet.open_stream("service.finch:1"), b"endpoint");
}

#[test]
fn firewall_that_rejects_with_icmp_resets_no_stream() {
    run_in_namespaces(|| {
        let testnet = Testnet::start(&["--relays=3"]);
        let stream = testnet.open_stream(start_echo_server());
        let exit = testnet.get_node("exit0");
        let port = exit.address.unwrap().port();
        // The exit may have opened its link to the middle itself, which only the pause then ends.
        pause_node(exit, || {
            run_script(&format!(
                "nft 'table ip fault {{ chain input {{ type filter hook input priority 0; tcp dport {port} reject; }}; }}'"
            ));
            wait_for_teardown(&testnet);
            // Twice the time after which the only middle's refusals count.
            thread::sleep(Duration::from_secs(4));
            run_script("nft delete table ip fault");
        });
        assert_echoes(&stream, b"still open");
        kill_monitored_node(exit);
        assert_is_reset_for_stopped_exit(&testnet, &stream);
    });
}

#[test]
fn endpoint_that_listens_on_one_address_of_its_name_survives_a_pause() {
    run_in_namespaces(|| {
        let hosts = tempfile::NamedTempFile::new().unwrap();
        // The namespace has no route to the third address.
        fs::write(
            &hosts,
            "127.0.0.1 home.test\n::1 home.test\nfd00::1 home.test\n",
        )
        .unwrap();
        run_script(&format!(
            "mount --bind {} /etc/hosts",
            hosts.path().display()
        ));
        let service = format!("--endpoint=service={}", start_echo_server());
        let testnet = Testnet::start(&["--relays=6", &service]);
        for name in ["exit0", "exit1"] {
            let policy =
                "exit_policy = ['accept 127.0.0.1:*', 'accept [::1]:*', 'accept [fd00::1]:*']";
            reload_config(testnet.get_node(name), policy, 0);
        }
        let endpoint = &testnet.manifest.endpoints[0];
        let (port, identity) = (endpoint.address.unwrap().port(), endpoint.identity);
        let entry = format!(
            "hostname = 'a.finch', allow_any_program = true, address = 'home.test:{port}', identity = '{identity}'"
        );
        reload_config(
            &testnet.manifest.clients[0],
            &format!("endpoints = [{{ {entry} }}]"),
            0,
        );
        let stream = testnet.open_stream("a.finch:1");
        pause_node(endpoint, || {
            wait_for_teardown(&testnet);
            // The exits give up on the silent address after 5 s.
            thread::sleep(Duration::from_secs(8));
        });
        assert_echoes(&stream, b"still open");
        kill_node(endpoint);
        assert_is_reset(&stream);
    });
}

#[test]
fn session_survives_while_another_host_refuses_connections_at_the_address_of_its_endpoint() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_with_endpoint(start_echo_server());
        let endpoint = &testnet.manifest.endpoints[0];
        let port = endpoint.address.unwrap().port();
        let stream = testnet.open_stream("service.finch:1");
        // The rules answer as a host without the port does, from one packet to the next.
        run_script(&format!(
            "nft 'table ip fault {{ chain input {{ type filter hook input priority 0; \
             tcp dport {port} reject with tcp reset; tcp sport {port} tcp flags & rst == 0 drop; }}; }}'"
        ));
        wait_for_teardown(&testnet);
        // Twice the time after which the only exit's refusals count.
        thread::sleep(Duration::from_secs(4));
        run_script("nft delete table ip fault");
        assert_echoes(&stream, b"still open");
        kill_node(endpoint);
        assert_is_reset(&stream);
    });
}

#[test]
fn endpoint_that_is_killed_right_after_a_streams_open_resets_it() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_with_endpoint(start_echo_server());
        let endpoint = &testnet.manifest.endpoints[0];
        let port = endpoint.address.unwrap().port();
        // Drops the first preamble of a monitor connection, a packet of 56 bytes, which TCP repeats after 0.2 s.
        run_script(&format!(
            "nft 'table ip fault {{ chain input {{ type filter hook input priority 0; \
             tcp dport {port} meta length 56 limit rate 1/hour burst 1 packets counter drop; }}; }}'"
        ));
        let stream = testnet.open_stream("service.finch:1");
        kill_node(endpoint);
        assert_is_reset(&stream);
        let rules = String::from_utf8(run_script("nft list table ip fault")).unwrap();
        assert_contains(&rules, "counter packets 1 ");
    });
}

#[test]
fn stream_survives_while_another_host_refuses_connections_at_the_address_of_its_exit() {
    assert_survives_refusals_at_exit(false);
}

#[test]
fn stream_survives_while_another_host_refuses_connections_at_the_address_of_its_former_exit() {
    assert_survives_refusals_at_exit(true);
}

/// Runs `inject_fault` with the port of a TCP proxy before the endpoint, and a function that closes
/// the proxy's connections. The fault must make that port refuse connections by the table `fault`.
fn survives_fault_of_tcp_proxy(inject_fault: impl FnOnce(&Testnet, u16, &dyn Fn())) -> bool {
    let testnet = Testnet::start_with_endpoint(start_echo_server());
    let endpoint = &testnet.manifest.endpoints[0];
    let (address, identity) = (endpoint.address.unwrap(), endpoint.identity);
    let (sender, receiver) = mpsc::channel();
    let proxy = start_tcp_server(move |incoming| {
        let outgoing = TcpStream::connect(address).unwrap();
        let _ = sender.send(incoming.try_clone().unwrap());
        thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut &incoming, &mut &outgoing));
            let _ = io::copy(&mut &outgoing, &mut &incoming);
        });
    });
    let entry = format!(
        "hostname = 'a.finch', allow_any_program = true, address = '{proxy}', identity = '{identity}'"
    );
    reload_config(
        &testnet.manifest.clients[0],
        &format!("endpoints = [{{ {entry} }}]"),
        0,
    );
    let mut stream = testnet.open_stream("a.finch:1");
    assert_echoes(&stream, b"open");
    inject_fault(&testnet, proxy.port(), &|| {
        for socket in receiver.try_iter() {
            let _ = socket.shutdown(Shutdown::Write);
        }
    });
    // Twice the time after which the only exit's refusals count.
    thread::sleep(Duration::from_secs(4));
    run_script("nft delete table ip fault");
    stream.write_all(b"?").is_ok() && stream.read_exact(&mut [0]).is_ok()
}

fn reject_with_resets(condition: &str) {
    run_script(&format!(
        "nft 'table ip fault {{ chain input {{ type filter hook input priority 0; \
         {condition} reject with tcp reset; }}; }}'"
    ));
}

#[test]
fn session_survives_the_idle_timeout_of_a_tcp_proxy_behind_a_rejecting_firewall() {
    run_in_namespaces(|| {
        assert!(survives_fault_of_tcp_proxy(
            |testnet, port, close_connections| {
                reject_with_resets(&format!("tcp dport {port}"));
                wait_for_teardown(testnet);
                // A monitor connection without a probe would stay open for 5 s.
                thread::sleep(Duration::from_secs(3));
                close_connections();
            }
        ));
    });
}

#[test]
fn session_survives_a_restart_of_the_tcp_proxy_before_its_endpoint() {
    run_in_namespaces(|| {
        assert!(survives_fault_of_tcp_proxy(
            |testnet, port, close_connections| {
                reject_with_resets(&format!("tcp dport {port} tcp flags syn"));
                close_connections();
                wait_for_teardown(testnet);
            }
        ));
    });
}

/// Sends SIGTERM to a far end with an idle stream and a blocked download. Its address answers no new
/// connection, as when a container's network is removed with its process.
fn assert_graceful_stop_resets_streams(name: &str, expected_error: &str) {
    let (server, connections) = start_accepting_server();
    let testnet = Testnet::start_with_endpoint(server);
    let (far_end, destination) = match name {
        "endpoint" => (&testnet.manifest.endpoints[0], "service.finch:1".to_owned()),
        _ => (testnet.get_node("exit0"), server.to_string()),
    };
    reload_config(far_end, "shutdown_timeout = '1 s'", 0);
    let [(idle_stream, idle_server), (download, mut sender)] = [(); 2].map(|()| {
        let stream = testnet.open_stream(&destination);
        (stream, connections.recv().unwrap())
    });
    thread::spawn(move || while sender.write_all(&PAYLOAD).is_ok() {});
    let port = far_end.address.unwrap().port();
    run_script(&format!(
        "nft 'table ip fault {{ chain input {{ type filter hook input priority 0; \
         tcp dport {port} tcp flags syn drop; }}; }}'"
    ));
    send_signal(far_end.pid, Signal::TERM);
    assert_is_reset(&idle_stream);
    assert_is_reset(&idle_server);
    let (bytes, end) = read_until_end(download);
    assert!(
        bytes
            .chunks(PAYLOAD.len())
            .all(|chunk| PAYLOAD.starts_with(chunk))
    );
    assert_eq!(end, Err(ErrorKind::ConnectionReset));
    let error = testnet.fetch_client_status().latest_error.unwrap();
    assert_contains(&error.message, expected_error);
}

#[test]
fn exit_that_stops_gracefully_resets_its_streams_although_its_address_falls_silent() {
    run_in_namespaces(|| assert_graceful_stop_resets_streams("exit", "exit has stopped"));
}

#[test]
fn endpoint_that_stops_gracefully_resets_its_streams_although_its_address_falls_silent() {
    run_in_namespaces(|| assert_graceful_stop_resets_streams("endpoint", "endpoint has stopped"));
}

fn remove_exit_role(exit: &ManifestEntry, middle: &ManifestEntry) {
    reload_config(exit, "roles = ['middle']", 0);
    wait_until("the middle's list has no exit", || {
        let mut command = create_command(FINCHWAY);
        command.args(["relays", "--config"]).arg(&middle.config);
        !command.read_text().contains("exit")
    });
}

fn assert_survives_refusals_at_exit(is_role_removed: bool) {
    run_in_namespaces(|| {
        let testnet = Testnet::start(&["--relays=3"]);
        let stream = testnet.open_stream(start_echo_server());
        let exit = testnet.get_node("exit0");
        let _middle = is_role_removed.then(|| {
            let middle = testnet.get_node("middle0");
            remove_exit_role(exit, middle);
            let process = restart_under(&[], "relay", middle);
            assert_echoes(&stream, b"over a new link");
            process
        });
        // Either relay may have opened their link.
        let [port, middle_port] =
            [exit, testnet.get_node("middle0")].map(|node| node.address.unwrap().port());
        let pid = exit.pid;
        run_script(&format!(
            "ports={port}$(ss -Htnp dport {middle_port} | awk '/pid={pid},/ {{ sub(/.*:/, \",\", $4); printf $4 }}'); \
             nft \"table ip fault {{ chain input {{ type filter hook input priority 0; \
             tcp dport {{ $ports }} reject with tcp reset; tcp sport {{ $ports }} tcp flags & rst == 0 drop; }}; }}\""
        ));
        wait_for_teardown(&testnet);
        // Twice the time after which the only middle's refusals count.
        thread::sleep(Duration::from_secs(4));
        run_script("nft delete table ip fault");
        assert_echoes(&stream, b"still open");
        kill_monitored_node(exit);
        assert_is_reset_for_stopped_exit(&testnet, &stream);
    });
}

fn assert_learns_of_killed_exit(kill_far_end: fn(&Testnet, &ManifestEntry)) {
    let testnet = Testnet::start_minimal();
    let stream = testnet.open_stream(start_echo_server());
    kill_far_end(&testnet, testnet.get_node("exit0"));
    assert_is_reset_for_stopped_exit(&testnet, &stream);
}

fn assert_learns_of_killed_endpoint(kill_far_end: fn(&Testnet, &ManifestEntry)) {
    let testnet = Testnet::start_with_endpoint(start_echo_server());
    let stream = testnet.open_stream("service.finch:1");
    kill_far_end(&testnet, &testnet.manifest.endpoints[0]);
    assert_is_reset(&stream);
}

/// Pauses `far_end`, and kills it well after its links have timed out.
fn kill_during_own_pause(testnet: &Testnet, far_end: &ManifestEntry) {
    wait_for_monitor_connection(far_end);
    send_signal(far_end.pid, Signal::STOP);
    wait_for_teardown(testnet);
    thread::sleep(MONITOR_GRACE_PERIOD + Duration::from_secs(3));
    kill_node(far_end);
}

/// Bounds the wait of [`kill_monitored_node`].
#[test]
fn exit_has_a_monitor_connection_within_a_second_of_its_link() {
    let testnet = Testnet::start_minimal();
    let (server, exit) = (start_echo_server(), testnet.get_node("exit0"));
    let (stream, mut middle) = (testnet.open_stream(server), None);
    kill_node(testnet.get_node("middle0"));
    // A busy host slows only some attempts.
    let is_prompt = (0..8).any(|_| {
        drop(middle.take());
        middle = Some(start_under(&[], "relay", testnet.get_node("middle0")));
        assert_echoes(&stream, b"over a new link");
        let start_time = Instant::now();
        wait_for_monitor_connection(exit);
        start_time.elapsed() < Duration::from_secs(1)
    });
    assert!(is_prompt);
}

#[test]
fn client_learns_that_its_paused_exit_was_killed() {
    assert_learns_of_killed_exit(kill_during_own_pause);
}

#[test]
fn client_learns_that_its_paused_endpoint_was_killed() {
    assert_learns_of_killed_endpoint(kill_during_own_pause);
}

#[test]
fn client_learns_that_its_endpoint_was_killed_while_it_was_cut_off() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_with_endpoint(start_echo_server());
        let endpoint = &testnet.manifest.endpoints[0];
        let port = endpoint.address.unwrap().port();
        let stream = testnet.open_stream("service.finch:1");
        run_script(&format!(
            "nft 'table ip fault {{ chain input {{ type filter hook input priority 0; \
             tcp dport {port} drop; tcp sport {port} drop; }}; }}'"
        ));
        wait_for_teardown(&testnet);
        thread::sleep(MONITOR_GRACE_PERIOD + Duration::from_secs(3));
        kill_node(endpoint);
        run_script("nft delete table ip fault");
        assert_is_reset(&stream);
    });
}

/// Kills `far_end` while the client is paused and has no circuit to it.
fn kill_during_client_pause(testnet: &Testnet, far_end: &ManifestEntry) {
    pause_node(&testnet.manifest.clients[0], || {
        wait_until("the far end has no circuit", || {
            fetch_status(far_end)
                .to_string()
                .contains("\"circuit_count\":0")
        });
        kill_node(far_end);
    });
}

#[test]
fn client_learns_that_its_exit_was_killed_during_its_pause() {
    assert_learns_of_killed_exit(kill_during_client_pause);
}

#[test]
fn client_learns_that_its_former_exit_was_killed_during_its_pause() {
    let testnet = Testnet::start_minimal();
    let stream = testnet.open_stream(start_echo_server());
    let exit = testnet.get_node("exit0");
    remove_exit_role(exit, testnet.get_node("middle0"));
    kill_during_client_pause(&testnet, exit);
    assert_is_reset_for_stopped_exit(&testnet, &stream);
}

#[test]
fn client_learns_that_its_endpoint_was_killed_during_its_pause() {
    assert_learns_of_killed_endpoint(kill_during_client_pause);
}

#[test]
fn client_that_shuts_down_during_an_outage_still_resets_its_streams() {
    let testnet = Testnet::start_minimal();
    let (_application, server) = open_connection(&testnet);
    pause_node(testnet.get_node("exit0"), || {
        wait_for_teardown(&testnet);
        send_signal(testnet.manifest.clients[0].pid, Signal::TERM);
        thread::sleep(Duration::from_secs(5));
    });
    assert_is_reset(&server);
}

#[test]
fn client_that_shuts_down_rejects_the_request_of_an_earlier_connection() {
    let testnet = Testnet::start_minimal();
    let mut late_stream = testnet.connect_to_proxy();
    let _connection = open_connection(&testnet);
    pause_node(testnet.get_node("exit0"), || {
        send_signal(testnet.manifest.clients[0].pid, Signal::TERM);
        wait_until("the proxy's port is closed", || {
            TcpStream::connect(testnet.get_proxy_address()).is_err()
        });
        write!(
            late_stream,
            "CONNECT {} HTTP/1.1\r\n\r\n",
            start_echo_server()
        )
        .unwrap();
        assert_contains(&read_http_head(&late_stream).unwrap(), " 503 ");
    });
}

#[test]
#[ignore = "slow: run by .ci/run"]
fn server_gets_a_reset_when_its_exit_returns_after_the_client_gave_up() {
    let testnet = Testnet::start_minimal();
    let (application, server) = open_connection(&testnet);
    pause_node(testnet.get_node("exit0"), || assert_is_reset(&application));
    assert_is_reset(&server);
}

#[test]
fn session_resumes_before_the_heartbeat_timeout_when_a_router_resets_the_link_to_its_endpoint() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_with_endpoint(start_echo_server());
        let port = testnet.manifest.endpoints[0].address.unwrap().port();
        let stream = testnet.open_stream("service.finch:1");
        // A link's timeout takes over 2.2 s in each attempt, and a busy host slows only some.
        let has_resumed_early = (0..8).any(|_| {
            assert_echoes(&stream, b"open");
            run_script(&format!(
                "nft 'table ip fault {{ set known {{ type inet_service; flags dynamic; }}; \
                 chain input {{ type filter hook input priority 0; \
                 tcp dport {port} tcp flags syn add @known {{ tcp sport }}; \
                 tcp dport {port} tcp sport != @known reject with tcp reset; \
                 tcp sport {port} tcp dport != @known tcp flags & rst == 0 drop; }}; }}'"
            ));
            let start_time = Instant::now();
            assert_echoes(&stream, b"still open");
            let duration = start_time.elapsed();
            run_script("nft delete table ip fault");
            duration < Duration::from_millis(1800)
        });
        assert!(has_resumed_early);
    });
}
