//! IPv6, dual stack and an advertised address that differs from the listening one.

use std::{
    io,
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

use rustix::process::Signal;

use crate::support::*;

/// Restarts a relay of a minimal network, and asserts that paths then use `expected_address`.
fn move_relay(
    testnet: &Testnet,
    name: &str,
    changes: &str,
    expected_address: &str,
) -> BackgroundProcess {
    let relay = testnet.get_node(name);
    edit_config(relay, changes);
    let process = restart_relay(relay);
    let port = start_echo_server().port();
    wait_until("a path has the new address", || {
        let output = testnet
            .create_connect_command("127.0.0.1", port)
            .output()
            .unwrap();
        output.status.success()
            && fetch_status(testnet.get_node("client0"))
                .to_string()
                .contains(expected_address)
    });
    process
}

#[test]
fn path_crosses_an_ipv6_guard_a_dual_stack_middle_and_an_ipv4_exit() {
    if TcpListener::bind("[::1]:0").is_err() {
        return eprintln!("skipped: this host has no IPv6 loopback address");
    }
    let testnet = Testnet::start_minimal();
    let [guard_port, middle_port] =
        ["guard0", "middle0"].map(|name| testnet.get_node(name).address.unwrap().port());
    let middle = testnet.get_node("middle0");
    edit_config(
        middle,
        &format!("listen = ['127.0.0.1:{middle_port}', '[::1]:{middle_port}']"),
    );
    let _middle = restart_relay(middle);
    let guard_address = format!("[::1]:{guard_port}");
    let _guard = move_relay(
        &testnet,
        "guard0",
        &format!("listen = '{guard_address}'"),
        &guard_address,
    );

    let url = format!("http://{}/payload", start_http_server("::1"));
    assert_is_payload(&testnet.create_curl_command("socks5h", &url).read_output());
}

#[test]
fn relay_behind_a_forwarded_port_is_reached_at_its_advertised_address() {
    let testnet = Testnet::start_minimal();
    let internal_address = testnet.get_node("middle0").address.unwrap();
    let external_address =
        start_tcp_server(move |outside| forward_connection(&outside, internal_address)).to_string();
    let changes = format!("advertised_addresses = '{external_address}'");
    let _middle = move_relay(&testnet, "middle0", &changes, &external_address);
    assert_echoes(
        &testnet.open_stream(start_echo_server()),
        &PAYLOAD[..1 << 20],
    );
}

fn forward_connection(outside: &TcpStream, internal_address: SocketAddr) {
    if let Ok(inside) = TcpStream::connect(internal_address) {
        thread::scope(|scope| {
            scope.spawn(|| forward_bytes(&inside, outside));
            forward_bytes(outside, &inside);
        });
    }
}

fn forward_bytes(mut source: &TcpStream, mut sink: &TcpStream) {
    let _ = sink
        .set_nodelay(true)
        .and_then(|()| io::copy(&mut source, &mut sink));
    let _ = sink.shutdown(Shutdown::Both);
}

#[test]
fn exit_protects_the_networks_of_its_peers_and_routes() {
    if std::fs::File::options()
        .write(true)
        .open("/dev/net/tun")
        .is_err()
    {
        return eprintln!("skipped: this host permits no TUN device");
    }
    run_in_namespaces(|| {
        run_script(
            "ip tuntap add tunnel mode tun; ip link set tunnel up
            ip link add near up type veth peer far; ip link set far up
            ip address add 44.1.0.1 peer 44.2.0.0/24 dev tunnel
            ip address add 44.3.0.1 peer 44.4.0.7 dev near
            ip route add local 44.5.0.0/24 dev lo; ip route add local 2a00:5::/64 dev lo
            ip route add 44.6.0.0/24 dev near; ip route add 2a00:6::/64 dev near
            ip route add 44.7.0.0/24 via 44.4.0.7; ip route add 44.8.0.0/24 dev tunnel
            ip route add 0.0.0.0/1 dev near
            nft 'table inet hosts { chain output { type filter hook output priority 0
                tcp dport 7 reject with tcp reset; }; }'",
        );
        let testnet = Testnet::start_minimal();
        let changes = "exit_policy = ['accept *:*']\nexit_source_addresses = []";
        reload_config(testnet.get_node("exit0"), changes, 0);
        let read_error = |host| testnet.create_connect_command(host, 7).read_error(1);
        wait_until("the client has the policy", || {
            read_error("44.7.0.7").contains("refused")
        });
        for host in ["44.1.0.7", "44.8.0.7"] {
            assert_contains(&read_error(host), "refused");
        }
        let interface_hosts = ["44.1.0.1", "44.2.0.7", "44.3.0.1", "44.4.0.7"];
        let routed_hosts = ["44.5.0.7", "44.6.0.7", "2a00:5::7", "2a00:6::7"];
        for host in interface_hosts.into_iter().chain(routed_hosts) {
            assert_contains(&read_error(host), "exit policy");
        }

        run_script("ip rule add from 44.3.0.1 table 7; ip route add 44.9.0.0/24 dev near table 7");
        reload_config(
            testnet.get_node("exit0"),
            "exit_source_addresses = ['44.3.0.1']",
            0,
        );
        assert_contains(&read_error("44.9.0.7"), "exit policy");
    });
}

#[test]
fn session_resumes_at_the_address_of_an_endpoint_that_was_removed_and_added() {
    let testnet = Testnet::start_with_endpoint(start_echo_server());
    let endpoint = &testnet.manifest.endpoints[0];
    let (address, identity) = (endpoint.address.unwrap(), endpoint.identity);
    let set_address = |address: Option<SocketAddr>| {
        let entry = address.map(|address| {
            format!("{{ hostname = 'a.finch', allow_any_program = true, address = '{address}', identity = '{identity}' }}")
        });
        let changes = format!("endpoints = [{}]", entry.unwrap_or_default());
        reload_config(&testnet.manifest.clients[0], &changes, 0);
    };
    // Once this is `None`, the previous address forwards no connection.
    let sockets = Arc::new(Mutex::new(Some(Vec::new())));
    let server_sockets = sockets.clone();
    set_address(Some(start_tcp_server(move |outside| {
        match &mut *server_sockets.lock().unwrap() {
            Some(sockets) => sockets.push(outside.try_clone().unwrap()),
            None => return,
        }
        forward_connection(&outside, address);
    })));
    let stream = testnet.open_stream("a.finch:1");
    for socket in sockets.lock().unwrap().take().unwrap() {
        let _ = socket.shutdown(Shutdown::Both);
    }
    set_address(None);
    set_address(Some(address));
    assert_echoes(&stream, b"still open");
}

#[test]
fn wildcard_relay_is_listed_at_its_ipv4_address_again_after_an_outage_of_ipv4() {
    run_in_namespaces(|| {
        wait_until("loopback has IPv6", || TcpListener::bind("[::1]:0").is_ok());
        let testnet = Testnet::start_minimal();
        let [authority, relay] = ["authority0", "middle0"].map(|name| testnet.get_node(name));
        let [authority_port, port] = [authority, relay].map(|node| node.address.unwrap().port());
        let addresses = ["127.0.0.9", "[::1]"].map(|host| format!("{host}:{authority_port}"));
        edit_config(authority, &format!("listen = '[::]:{authority_port}'"));
        let _authority = restart_under(&[], "directory", authority);
        let entries = addresses.map(|address| {
            format!(
                "{{ address = '{address}', identity = '{}' }}",
                authority.identity
            )
        });
        edit_config(
            relay,
            &format!(
                "listen = '[::]:{port}'\nauthorities = [{}]",
                entries.join(", ")
            ),
        );
        let is_listed_at = |host: &str| {
            let mut command = create_command(FINCHWAY);
            command
                .args(["relays", "--json", "--config"])
                .arg(&authority.config);
            command.read_text().contains(&format!("{host}:{port}"))
        };

        run_script(
            "nft 'add table ip outage; add chain ip outage output { type filter hook output priority 0; }'
            nft add rule ip outage output ip daddr 127.0.0.9 drop",
        );
        let _relay = restart_relay(relay);
        wait_until("the relay is listed at its IPv6 address", || {
            is_listed_at("[::1]")
        });
        run_script("nft delete table ip outage");
        wait_until("the relay is listed at its IPv4 address", || {
            is_listed_at("127.0.0.1")
        });
    });
}

/// Returns once the authority has seen the exit at 44.9.0.1, and the exit protects that address. The
/// lists name another, as they do for a while after that of a NAT router has changed.
fn start_exit_behind_router(testnet: &Testnet) -> BackgroundProcess {
    let port = testnet.get_node("authority0").address.unwrap().port();
    run_script(&format!(
            "ip route add default dev lo
            nft 'add table ip router; add chain ip router output {{ type nat hook postrouting priority 100; }}'
            nft add rule ip router output tcp dport {port} snat to 44.9.0.1
            nft 'add chain ip router filter {{ type filter hook output priority 0; }}'
            nft add rule ip router filter tcp dport 80 reject with tcp reset"
        ));
    let exit = testnet.get_node("exit0");
    edit_config(exit, "exit_policy = ['accept *:*']");
    let process = restart_relay(exit);
    for (host, expected) in [("44.9.0.2", "refused"), ("44.9.0.1", "exit policy")] {
        wait_until(&format!("the error for {host} says {expected}"), || {
            let output = testnet.create_connect_command(host, 80).output().unwrap();
            String::from_utf8_lossy(&output.stderr).contains(expected)
        });
    }
    process
}

#[test]
fn exit_protects_the_address_from_which_the_authorities_see_it() {
    run_in_namespaces(|| drop(start_exit_behind_router(&Testnet::start_minimal())));
}

/// The paused authority stands for the time until the exit's next query.
#[test]
#[should_panic(expected = "the exit has connected to its router")]
fn exit_protects_the_new_address_of_its_router_before_an_authority_reports_it() {
    expect_panic_in_namespaces("the exit has connected to its router", || {
        let testnet = Testnet::start_minimal();
        let _exit = start_exit_behind_router(&testnet);
        let authority = testnet.get_node("authority0");
        send_signal(authority.pid, Signal::STOP);
        let port = authority.address.unwrap().port();
        run_script(&format!(
            "nft insert rule ip router output tcp dport {port} snat to 44.9.0.3"
        ));
        let error = testnet.create_connect_command("44.9.0.3", 80).read_error(1);
        send_signal(authority.pid, Signal::CONT);
        assert!(
            !error.contains("refused"),
            "the exit has connected to its router"
        );
    });
}
