//! `monthly_quota` counts the headers of small packets, and directory connections.

use std::io::{Read, Write};

use finchway_testnet::up::ManifestEntry;

use crate::support::*;

/// Returns the bytes that the quota has counted beyond the payload of the data path.
fn fetch_overhead_bytes(relay: &ManifestEntry) -> u64 {
    let status = fetch_status(relay)["relay"].take();
    let get_count = |section: &str, key: &str| status[section][key].as_u64().unwrap();
    let payload_bytes =
        get_count("data_path", "sent_bytes") + get_count("data_path", "received_bytes");
    get_count("quota", "used_bytes").saturating_sub(payload_bytes)
}

#[test]
fn small_messages_are_counted_with_their_headers() {
    const ECHO_COUNT: u64 = 1000;

    let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
    let middle = testnet.get_node("middle0");
    reload_config(middle, "monthly_quota = '1 GB'", 0);
    let stream = testnet.open_stream(server);
    // Without the authority, no directory traffic adds to the count.
    kill_node(testnet.get_node("authority0"));
    let initial_bytes = fetch_overhead_bytes(middle);
    for _ in 0..ECHO_COUNT {
        assert_echoes(&stream, b"x");
    }
    // The middle receives and sends each echo twice, in a segment with 52 bytes of headers.
    wait_until("the quota has counted the headers", || {
        fetch_overhead_bytes(middle) > initial_bytes + ECHO_COUNT * 4 * 52
    });
}

#[test]
fn failed_handshakes_are_counted() {
    const CONNECTION_COUNT: u64 = 500;
    const RECORD_BYTES: u16 = 4000;

    let testnet = Testnet::start_minimal();
    let middle = testnet.get_node("middle0");
    reload_config(middle, "monthly_quota = '1 GB'", 0);
    kill_node(testnet.get_node("authority0"));
    let initial_bytes = fetch_overhead_bytes(middle);
    let record = [
        &[22, 3, 1][..],
        &RECORD_BYTES.to_be_bytes(),
        &[0; RECORD_BYTES as usize],
    ]
    .concat();
    for _ in 0..CONNECTION_COUNT {
        let mut socket = std::net::TcpStream::connect(middle.address.unwrap()).unwrap();
        socket.write_all(&record).unwrap();
        _ = socket.read_to_end(&mut Vec::new());
    }
    // The count of heartbeats rises by itself, but not by so much within the wait's timeout.
    wait_until("the quota has counted the handshakes", || {
        fetch_overhead_bytes(middle) > initial_bytes + CONNECTION_COUNT * u64::from(RECORD_BYTES)
    });
}

#[test]
fn relay_without_quota_downloads_lists_only_rarely() {
    let testnet = Testnet::start_minimal();
    let middle = testnet.get_node("middle0");
    reload_config(middle, "monthly_quota = '1 kB'", 0);
    // A test network's relays download every second.
    wait_until("the traffic has stopped", || {
        let initial_bytes = fetch_overhead_bytes(middle);
        std::thread::sleep(std::time::Duration::from_secs(4));
        fetch_overhead_bytes(middle) == initial_bytes
    });
    let paused_bytes = fetch_overhead_bytes(middle);
    wait_until("a download follows", || {
        fetch_overhead_bytes(middle) > paused_bytes
    });
    reload_config(middle, "monthly_quota = '1 GB'", 0);
    wait_until("the relay is ready", || {
        finchway_metrics::is_ready(middle.metrics_address)
    });
}
