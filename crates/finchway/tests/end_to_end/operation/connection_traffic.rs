//! `bandwidth_rate` counts the segments that open and close a stream's connection.

use std::{
    io::{self, Read, Write},
    net::Shutdown,
    thread,
    time::{Duration, Instant},
};

use crate::support::*;

const RATE_BYTES: u64 = 125_000;
/// A SYN, a FIN and two ACKs.
const CONNECTION_BYTES: u64 = 272;
/// A link's segments have an MSS of 1,448 bytes, and at least this share of headers.
const MIN_HEADER_SHARE: f64 = 66.0 / 1448.0;

/// Runs a download beside connections without data. `host` leads through the node `name`.
/// Returns the share of `bandwidth_rate` that the node's Ethernet frames have taken.
fn assert_rate_covers_connections(name: &str, kind: &str, host: &str) -> f64 {
    run_script("ip address add 192.0.2.1/32 dev lo; ip link set lo mtu 1500");
    let server = start_tcp_server_on("192.0.2.1", |mut socket| {
        if socket.read_exact(&mut [0]).is_ok() {
            let _ = io::copy(&mut io::repeat(0), &mut socket);
        }
    });
    let testnet = Testnet::start_with_endpoint(server);
    let (node, destination) = (testnet.get_node(name), format!("{host}:{}", server.port()));
    reload_config(
        testnet.get_node("exit0"),
        "exit_policy = ['accept 192.0.2.1:*', 'accept 127.0.0.1:*']",
        0,
    );
    wait_until("the client's directory has the new exit policy", || {
        let mut command = testnet.create_connect_command(host, server.port());
        command.output().unwrap().status.success()
    });
    reload_config(
        node,
        &format!("bandwidth_rate = '{} kbit/s'", RATE_BYTES / 125),
        0,
    );
    let mut download = testnet.open_stream(&destination);
    download.write_all(b"x").unwrap();
    thread::spawn(move || io::copy(&mut download, &mut io::sink()));

    let fetch_sent_bytes = || {
        fetch_status(node)[kind]["data_path"]["sent_bytes"]
            .as_u64()
            .unwrap()
    };
    run_script(&format!(
        "nft 'table ip rate {{ chain output {{ type filter hook output priority 0
            tcp sport {} counter; tcp dport {} counter; }}; }}'",
        node.address.unwrap().port(),
        server.port()
    ));
    let (started_at, initial_bytes) = (Instant::now(), fetch_sent_bytes());
    let repeat_connections = || {
        let mut count = 0;
        while started_at.elapsed() < Duration::from_secs(8) {
            let stream = testnet.open_stream(&destination);
            stream.shutdown(Shutdown::Write).unwrap();
            read_until_end(stream).1.unwrap();
            count += 1;
        }
        count
    };
    let connection_count: u64 = thread::scope(|scope| {
        let threads = [(); 6].map(|()| scope.spawn(repeat_connections));
        threads.map(|thread| thread.join().unwrap()).iter().sum()
    });
    let min_wire_bytes = (fetch_sent_bytes() - initial_bytes) as f64 * (1.0 + MIN_HEADER_SHARE)
        + (connection_count * CONNECTION_BYTES) as f64;
    let share = min_wire_bytes / started_at.elapsed().as_secs_f64() / RATE_BYTES as f64;
    assert!(
        share < 1.05,
        "{name} sent {share:.2} times bandwidth_rate with {connection_count} connections"
    );
    let counters = run_script(
        "nft list ruleset | awk '/counter/ { sum += $NF + 14 * $(NF - 2) } END { print sum }'",
    );
    let frame_bytes: f64 = String::from_utf8(counters).unwrap().trim().parse().unwrap();
    frame_bytes / started_at.elapsed().as_secs_f64() / RATE_BYTES as f64
}

#[test]
fn exit_counts_the_empty_segments_of_short_connections() {
    run_in_namespaces(|| _ = assert_rate_covers_connections("exit0", "relay", "192.0.2.1"));
}

#[test]
fn endpoint_counts_the_empty_segments_of_short_connections() {
    run_in_namespaces(|| {
        _ = assert_rate_covers_connections("service", "endpoint", "service.finch")
    });
}

#[test]
fn exit_with_short_connections_stays_below_its_ceiling() {
    /// The pacer's overdraft and its deferred charges, 16.7 kB each, as a share of the 8 s.
    const BURST_SHARE: f64 = 33_400.0 / (8 * RATE_BYTES) as f64;

    run_in_namespaces(|| {
        run_script("ip link set lo gso_max_segs 1");
        let share = assert_rate_covers_connections("exit0", "relay", "192.0.2.1");
        assert!(
            share <= 1.0 + BURST_SHARE,
            "exit0 sent {share:.3} times bandwidth_rate"
        );
    });
}
