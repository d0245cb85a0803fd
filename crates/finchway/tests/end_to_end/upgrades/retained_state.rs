//! What an upgrade must keep besides the open streams.

use std::{
    collections::BTreeSet,
    io::{ErrorKind, Read, Write},
    sync::mpsc,
    time::Duration,
};

use socket2::SockRef;

use super::upgrade_node;
use crate::support::*;

fn drop_packets(condition: &str) {
    run_script(&format!(
        "nft 'table ip fault {{ chain input {{ type filter hook input priority 0; {condition} drop; }}; }}'"
    ));
}

/// The endpoint runs the request and closes its stream, of which the client learns nothing. So the
/// client repeats the open after the upgrade.
#[test]
fn request_of_a_closed_stream_does_not_run_again() {
    run_in_namespaces(|| {
        let (address, connections) = start_accepting_server();
        let testnet = Testnet::start_with_endpoint(address);
        let endpoint = &testnet.manifest.endpoints[0];
        reload_config(endpoint, "resume_timeout = '1 s'", 0);
        // Its circuit carries the next open.
        let _first_stream = (
            testnet.open_stream("service.finch:1"),
            connections.recv().unwrap(),
        );
        drop_packets(&format!("tcp sport {}", endpoint.address.unwrap().port()));
        let mut stream = testnet.connect_to_proxy();
        stream
            .write_all(b"CONNECT service.finch:1 HTTP/1.1\r\n\r\nrequest")
            .unwrap();
        let mut server_stream = connections.recv_timeout(TIMEOUT).unwrap();
        server_stream.read_exact(&mut [0; 7]).unwrap();
        assert_eq!(
            read_until_end(server_stream).1,
            Err(ErrorKind::ConnectionReset)
        );
        wait_until("the streams have expired", || {
            fetch_status(endpoint)["endpoint"]["data_path"]["stream_count"] == 0
        });
        upgrade_node(endpoint);
        run_script("nft delete table ip fault");
        stream.set_nonblocking(true).unwrap();
        wait_until("the client has given up", || {
            assert!(connections.try_recv().is_err(), "the request has run twice");
            stream.read(&mut [0; 1024]).map_or_else(
                |error| error.kind() != ErrorKind::WouldBlock,
                |length| length == 0,
            )
        });
    });
}

/// Its end would tell the middle that the exit has stopped.
#[test]
fn monitor_connection_stays_open() {
    let testnet = Testnet::start_minimal();
    let exit = testnet.get_node("exit0");
    let stream = testnet.open_stream(start_echo_server());
    wait_for_monitor_connection(exit);
    let list_monitor_peers = || {
        let port = exit.address.unwrap().port();
        let text = run_script(&format!("ss -HtniO state established sport = {port}"));
        let text = String::from_utf8(text).unwrap();
        let rows = text
            .lines()
            .filter(|line| line.contains(" bytes_received:4 "));
        BTreeSet::from_iter(rows.map(|line| line.split_whitespace().nth(3).unwrap().to_owned()))
    };
    let expected_peers = list_monitor_peers();
    assert!(!expected_peers.is_empty());
    for _ in 0..2 {
        upgrade_node(exit);
        assert_echoes(&stream, b"still open");
        assert!(list_monitor_peers().is_superset(&expected_peers));
    }
}

#[test]
fn reset_that_a_cut_has_dropped_is_still_confirmed() {
    run_in_namespaces(|| {
        // A connection between equal addresses is not confirmed, since no network can lose its packets.
        run_script(
            "ip address add 192.0.2.1/32 dev lo; ip address add 192.0.2.2/32 dev lo
             ip route replace local 192.0.2.1 dev lo src 192.0.2.2 table local",
        );
        let (sender, connections) = mpsc::channel();
        let address = start_tcp_server_on("192.0.2.1", move |stream| {
            _ = sender.send(set_timeouts(stream))
        });
        let testnet = Testnet::start_with_endpoint(address);
        let endpoint = &testnet.manifest.endpoints[0];
        let stream = testnet.open_stream("service.finch:1");
        let server_stream = connections.recv().unwrap();
        drop_packets("ip daddr 192.0.2.1");
        SockRef::from(&stream)
            .set_linger(Some(Duration::ZERO))
            .unwrap();
        drop(stream);
        wait_until("the endpoint confirms the reset", || {
            !run_script("ss -Htn state syn-sent dst 192.0.2.1").is_empty()
        });
        upgrade_node(endpoint);
        upgrade_node(endpoint);
        run_script("nft delete table ip fault");
        assert_eq!(
            read_until_end(server_stream).1,
            Err(ErrorKind::ConnectionReset)
        );
    });
}
