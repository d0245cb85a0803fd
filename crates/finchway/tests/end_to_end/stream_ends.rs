//! A stream ends as a plain TCP connection would.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr, TcpStream},
    sync::mpsc,
    thread,
    time::Duration,
};

use rustix::process::Signal;

use crate::{circuits::open_stream_as, support::*};

/// Well below the time after which a far end resets a detached stream by itself.
const RESET_TIMEOUT: Duration = Duration::from_secs(30);

/// Reports how each connection's input ended: with its byte count, or with an error.
fn start_reading_server() -> (SocketAddr, mpsc::Receiver<Result<u64, ErrorKind>>) {
    let (sender, results) = mpsc::channel();
    let address = start_tcp_server(move |stream| {
        _ = sender.send(io::copy(&mut &stream, &mut io::sink()).map_err(|error| error.kind()));
    });
    (address, results)
}

#[test]
fn end_of_file_before_the_reply_counts_only_if_the_application_is_still_there() {
    let testnet = Testnet::start_minimal();
    let (server, results) = start_reading_server();
    let middle = testnet.get_node("middle0").pid;
    for (is_closed, expected) in [(false, Ok(0)), (true, Err(ErrorKind::ConnectionReset))] {
        send_signal(middle, Signal::STOP);
        let mut stream = TcpStream::connect(testnet.get_proxy_address()).unwrap();
        write!(stream, "CONNECT {server} HTTP/1.1\r\n\r\n").unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        let _stream = (!is_closed).then_some(stream);
        thread::sleep(Duration::from_millis(300));
        send_signal(middle, Signal::CONT);
        assert_eq!(results.recv_timeout(RESET_TIMEOUT), Ok(expected));
    }
}

#[test]
fn close_before_the_reply_is_a_reset_behind_any_amount_of_early_data() {
    let testnet = Testnet::start_minimal();
    let (server, results) = start_reading_server();
    let middle = testnet.get_node("middle0").pid;
    for byte_count in [30_000, 100_000, 150_000] {
        send_signal(middle, Signal::STOP);
        let mut stream = testnet.connect_to_proxy();
        write!(stream, "CONNECT {server} HTTP/1.1\r\n\r\n").unwrap();
        stream.write_all(&PAYLOAD[..byte_count]).unwrap();
        drop(stream);
        thread::sleep(Duration::from_millis(300));
        send_signal(middle, Signal::CONT);
        assert_eq!(
            results.recv_timeout(RESET_TIMEOUT),
            Ok(Err(ErrorKind::ConnectionReset)),
            "{byte_count} bytes"
        );
    }
}

/// Linux discards the unsent bytes of a closed socket after minutes of a zero window.
#[test]
fn client_keeps_the_socket_of_a_finished_stream_until_its_data_is_read() {
    const REPLY_LENGTH: usize = 200_000;

    let testnet = Testnet::start_minimal();
    let (server, connections) = start_accepting_server();
    let stream = testnet.open_stream(server);
    stream.shutdown(Shutdown::Write).unwrap();
    let mut connection = connections.recv().unwrap();
    connection.write_all(&PAYLOAD[..REPLY_LENGTH]).unwrap();
    drop(connection);
    wait_until("the stream has left its circuit", || {
        testnet.list_used_circuits().is_empty()
    });
    // Gives a client that closes the socket time to do so.
    thread::sleep(Duration::from_millis(300));
    let ports = [stream.peer_addr(), stream.local_addr()].map(|address| address.unwrap().port());
    wait_until("the client's socket has an inode", || {
        list_tcp_sockets(ports[1])
            .any(|columns| has_port(&columns[1], ports[0]) && columns[9] != "0")
    });
    let (reply, end) = read_until_end(&stream);
    assert_eq!((reply.len(), end), (REPLY_LENGTH, Ok(())));
}

#[test]
fn least_memory_limit_resets_no_transfer_from_a_local_socket() {
    let (server, connections) = start_accepting_server();
    let testnet = Testnet::start_with_endpoint(server);
    for name in ["client0", "exit0", "service"] {
        reload_config(testnet.get_node(name), "max_queue_memory = '1 MiB'", 0);
    }
    for destination in [server.to_string(), "service.finch:1".into()] {
        let (stream, connection) = (
            testnet.open_stream(destination),
            connections.recv().unwrap(),
        );
        for (mut sender, mut receiver) in [(&connection, &stream), (&stream, &connection)] {
            thread::scope(|scope| {
                scope.spawn(move || sender.write_all(&PAYLOAD));
                let mut bytes = vec![0; PAYLOAD.len()];
                // Fast reads enlarge the kernel's buffers, and a pause fills them.
                for part in bytes.chunks_mut(PAYLOAD.len() / 4) {
                    receiver.read_exact(part).unwrap();
                    thread::sleep(Duration::from_millis(200));
                }
                assert_is_payload(&bytes);
            });
        }
    }
}

#[test]
fn terminated_client_resets_its_loaded_uploads() {
    check_resets_of_loaded_uploads(20);
}

#[test]
fn terminated_client_resets_the_loaded_uploads_that_share_a_circuit() {
    check_resets_of_loaded_uploads(1);
}

/// The uploads have `user_count` different credentials.
fn check_resets_of_loaded_uploads(user_count: u8) {
    const UPLOAD_COUNT: u8 = 20;

    let testnet = Testnet::start_minimal();
    reload_config(testnet.get_node("guard0"), "bandwidth_rate = '2 Mbit/s'", 0);
    let (server, results) = start_reading_server();
    let open_upload = |index| open_stream_as(&testnet, index % user_count, server);
    for mut stream in Vec::from_iter((0..UPLOAD_COUNT).map(open_upload)) {
        thread::spawn(move || stream.write_all(&PAYLOAD));
    }
    // The first window of each circuit queues at the guard.
    wait_until("each user has a circuit", || {
        testnet.list_used_circuits().len() >= user_count.into()
    });
    thread::sleep(Duration::from_secs(2));
    reload_config(
        testnet.get_node("guard0"),
        "bandwidth_rate = '500 kbit/s'",
        0,
    );
    send_signal(testnet.get_node("client0").pid, Signal::TERM);
    for _ in 0..UPLOAD_COUNT {
        assert_eq!(
            results.recv_timeout(RESET_TIMEOUT),
            Ok(Err(ErrorKind::ConnectionReset))
        );
    }
}

#[test]
fn reply_is_complete_although_the_server_leaves_part_of_the_request_unread() {
    const REPLY_LENGTH: usize = 60_000;

    let testnet = Testnet::start_minimal();
    let server = start_tcp_server(|mut stream| {
        stream.read_exact(&mut [0; 100]).unwrap();
        stream.write_all(&PAYLOAD[..REPLY_LENGTH]).unwrap();
    });
    for _ in 0..50 {
        let (mut stream, mut reply) = (testnet.open_stream(server), Vec::new());
        stream.write_all(&[0; 2000]).unwrap();
        // The reset follows the reply.
        _ = stream.read_to_end(&mut reply);
        assert_eq!(reply.len(), REPLY_LENGTH);
        assert!(PAYLOAD.starts_with(&reply));
    }
}

#[test]
fn exit_sends_keepalive_probes_to_an_idle_server() {
    const KEEPALIVE_TIMER: &str = "02:";

    let testnet = Testnet::start_minimal();
    let server = start_echo_server();
    let _stream = testnet.open_stream(server);
    wait_until("the exit's socket has a keepalive timer", || {
        list_tcp_sockets(server.port()).any(|columns| columns[5].starts_with(KEEPALIVE_TIMER))
    });
}

/// Returns the columns of each row of `/proc/net/tcp` whose peer has `port`.
fn list_tcp_sockets(port: u16) -> impl Iterator<Item = Vec<String>> {
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let split_line = |line: &str| Vec::from_iter(line.split_whitespace().map(String::from));
    let rows = Vec::from_iter(table.lines().map(split_line));
    (rows.into_iter()).filter(move |columns| has_port(&columns[2], port))
}

fn has_port(address: &str, port: u16) -> bool {
    address.ends_with(&format!(":{port:04X}"))
}
