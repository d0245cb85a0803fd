//! The windows that a real exit offers its servers, with and without `CAP_NET_ADMIN`.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::mpsc,
    thread,
    time::Duration,
};

use finchway_transport::{
    InitialWindow,
    tcp_info::read_tcp_info,
    tcp_socket::{connect_destination, send_pending_ack},
};
use socket2::SockRef;

use crate::support::*;

/// An exit paces no loopback address.
const SERVER_ADDRESS: &str = "192.0.2.1";

const SEGMENT_BYTES: usize = 1448;
const FIRST_FLIGHT_BYTES: usize = 10 * SEGMENT_BYTES;
const REQUEST: &[u8] = b"request";

/// The server echoes this if it precedes [`REQUEST`].
const GREETING: [u8; 1] = *b"g";

/// After 2 s without traffic, an exit holds a stream's next request as it does the first.
const IDLE_DURATION: Duration = Duration::from_millis(2100);

/// An exit that takes its downlink for 8 Mbit/s, and a server behind it.
struct Fixture {
    testnet: Testnet,
    _exit: BackgroundProcess,
    server_address: SocketAddr,
    /// The windows that the server saw on each connection: after the handshake, and after the request.
    windows: mpsc::Receiver<[usize; 2]>,
}

impl Fixture {
    /// The server answers [`REQUEST`] with `reply_bytes`, and closes without reading more.
    fn start(has_privilege: bool, reply_bytes: usize) -> Self {
        run_script(&format!("ip address add {SERVER_ADDRESS}/32 dev lo"));
        let (sender, windows) = mpsc::channel();
        let server_address = start_tcp_server_on(SERVER_ADDRESS, move |mut stream| {
            let read_window = |stream: &TcpStream| read_tcp_info(stream).unwrap().peer_window_bytes;
            let handshake_window = read_window(&stream);
            stream.set_nodelay(true).unwrap();
            let mut first_byte = [0];
            if stream.peek(&mut first_byte).is_ok() && first_byte == GREETING {
                stream.read_exact(&mut first_byte).unwrap();
                stream.write_all(&GREETING).unwrap();
            }
            if stream.read_exact(&mut [0; REQUEST.len()]).is_ok() {
                sender
                    .send([handshake_window, read_window(&stream)])
                    .unwrap();
                stream.write_all(&vec![1; reply_bytes]).unwrap();
            }
        });
        let testnet = Testnet::start_minimal();
        let exit = testnet.get_node("exit0");
        let policy = format!("exit_policy = ['accept {SERVER_ADDRESS}:*']");
        edit_config(exit, &format!("{policy}\nbandwidth_rate = '20 Mbit/s'"));
        let wrapper = match has_privilege {
            true => &[][..],
            false => &[
                "setpriv",
                "--bounding-set=-all",
                "--inh-caps=-all",
                "--ambient-caps=-all",
            ],
        };
        let _exit = restart_under(wrapper, "relay", exit);
        wait_until("the client's directory has the new exit policy", || {
            let mut stream = testnet.connect_to_proxy();
            write!(stream, "CONNECT {server_address} HTTP/1.1\r\n\r\n").unwrap();
            read_http_head(&stream).unwrap().contains(" 200 ")
        });
        Self {
            testnet,
            _exit,
            server_address,
            windows,
        }
    }

    /// Opens `stream_count` streams, sends `request` on all at once, and returns the replies' lengths.
    /// Unless `is_first_request`, an exchange and a pause precede it.
    fn fetch_replies(
        &self,
        stream_count: usize,
        request: &[u8],
        is_first_request: bool,
    ) -> Vec<usize> {
        let streams = Vec::from_iter(
            (0..stream_count).map(|_| self.testnet.open_stream(self.server_address)),
        );
        if !is_first_request {
            for mut stream in &streams {
                stream.write_all(&GREETING).unwrap();
                stream.read_exact(&mut [0]).unwrap();
            }
            thread::sleep(IDLE_DURATION);
        }
        for mut stream in &streams {
            stream.write_all(request).unwrap();
        }
        thread::scope(|scope| {
            let readers = streams
                .iter()
                .map(|stream| scope.spawn(move || read_until_end(stream)));
            (Vec::from_iter(readers).into_iter())
                .map(|reader| reader.join().unwrap().0.len())
                .collect()
        })
    }
}

/// A distant server that closes with unread input sends only what its window admits at that instant.
fn check_first_flights(has_privilege: bool) {
    let fixture = Fixture::start(has_privilege, 12_000);
    let reply_lengths = fixture.fetch_replies(30, &[REQUEST, b"unread"].concat(), true);
    let windows = Vec::from_iter(fixture.windows.try_iter().flatten());
    assert!(
        windows
            .iter()
            .all(|&byte_count| byte_count >= FIRST_FLIGHT_BYTES),
        "a window admits less than a first flight: {windows:?}"
    );
    assert_eq!(reply_lengths, [12_000; 30]);
}

/// Returns how many of 300 simultaneous requests advertise less than a first flight.
fn count_withdrawn_windows(has_privilege: bool, is_first_request: bool) -> usize {
    let fixture = Fixture::start(has_privilege, 20_000);
    assert_eq!(
        fixture.fetch_replies(300, REQUEST, is_first_request),
        [20_000; 300]
    );
    (fixture.windows.try_iter())
        .inspect(|[handshake_window, _]| assert!(*handshake_window >= FIRST_FLIGHT_BYTES))
        .filter(|[_, request_window]| *request_window < FIRST_FLIGHT_BYTES)
        .count()
}

#[test]
fn simultaneous_replies_fit_their_windows_with_the_privilege() {
    run_in_namespaces(|| check_first_flights(true));
}

#[test]
fn simultaneous_replies_fit_their_windows_without_the_privilege() {
    run_in_namespaces(|| check_first_flights(false));
}

#[test]
fn surge_of_later_requests_keeps_every_window_with_the_privilege() {
    run_in_namespaces(|| assert_eq!(count_withdrawn_windows(true, false), 0));
}

#[test]
fn surge_of_first_requests_keeps_every_window_with_the_privilege() {
    run_in_namespaces(|| assert_eq!(count_withdrawn_windows(true, true), 0));
}

#[test]
fn surge_of_requests_keeps_every_window_without_the_privilege() {
    run_in_namespaces(|| assert_eq!(count_withdrawn_windows(false, true), 0));
}

#[test]
fn surge_of_later_requests_keeps_every_window_without_the_privilege() {
    run_in_namespaces(|| assert_eq!(count_withdrawn_windows(false, false), 0));
}

/// Sends [`PAYLOAD`] up to `length` in parts of varying size, each of which ends with an urgent byte.
fn send_urgent_parts(socket: &TcpStream, length: usize) {
    let mut offset = 0;
    for part_bytes in [1, 1, 700, 30_000, 1, 1448, 9000].into_iter().cycle() {
        let part = &PAYLOAD[offset..length.min(offset + part_bytes)];
        if part.is_empty() {
            return;
        }
        offset += SockRef::from(socket).send_out_of_band(part).unwrap();
    }
}

/// The downloads fill the exit's line and so its buffers. Every second one ends with a reset.
fn check_urgent_downloads(has_privilege: bool) {
    const DOWNLOAD_BYTES: usize = 200_000;

    let fixture = Fixture::start(has_privilege, 0);
    let address = start_tcp_server_on(SERVER_ADDRESS, |mut socket| {
        let mut is_reset = [0];
        socket.read_exact(&mut is_reset).unwrap();
        send_urgent_parts(&socket, DOWNLOAD_BYTES);
        if is_reset == [1] {
            reset_after_delivery(socket);
        }
    });
    let streams = [(); 30].map(|()| fixture.testnet.open_stream(address));
    thread::scope(|scope| {
        for (mut stream, is_reset) in streams.into_iter().zip([false, true].repeat(15)) {
            scope.spawn(move || {
                stream.write_all(&[is_reset.into()]).unwrap();
                let (bytes, ending) = read_until_end(stream);
                assert_eq!((bytes.len(), ending.is_err()), (DOWNLOAD_BYTES, is_reset));
                assert!(bytes == PAYLOAD[..DOWNLOAD_BYTES], "wrong bytes");
            });
        }
    });
}

#[test]
fn downloads_with_urgent_bytes_keep_their_data_and_ending_with_the_privilege() {
    run_in_namespaces(|| check_urgent_downloads(true));
}

#[test]
fn downloads_with_urgent_bytes_keep_their_data_and_ending_without_the_privilege() {
    run_in_namespaces(|| check_urgent_downloads(false));
}

/// The request's first byte stands for any that arrives before a worker has the socket.
#[test]
fn the_proxy_reads_urgent_bytes_from_the_start_of_a_connection() {
    let (address, testnet) = (start_echo_server(), Testnet::start_minimal());
    let mut stream = testnet.connect_to_proxy();
    SockRef::from(&stream).send_out_of_band(b"C").unwrap();
    write!(stream, "ONNECT {address} HTTP/1.1\r\n\r\n").unwrap();
    assert_contains(&read_http_head(&stream).unwrap(), " 200 ");
}

/// Fills the window of a socket that is not read, with an ACK for each segment. Returns the right edge of
/// the window after each ACK.
async fn record_right_edges(window: InitialWindow) -> Vec<u64> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let socket = connect_destination(address, None, window).await.unwrap();
    // As in the data path, an overflow must not enlarge the buffer.
    let size = SockRef::from(&socket).recv_buffer_size().unwrap();
    (SockRef::from(&socket).set_recv_buffer_size(size / 2)).unwrap();
    let mut server = listener.accept().unwrap().0;
    server.set_nodelay(true).unwrap();
    let mut right_edges = Vec::new();
    loop {
        let sample = read_tcp_info(&server).unwrap();
        right_edges.push(sample.acked_bytes + sample.peer_window_bytes as u64);
        if sample.peer_window_bytes < SEGMENT_BYTES {
            return right_edges;
        }
        server.write_all(&[0; SEGMENT_BYTES]).unwrap();
        wait_until("the segment is acknowledged", || {
            send_pending_ack(&socket);
            read_tcp_info(&server).unwrap().acked_bytes > sample.acked_bytes
        });
    }
}

/// The kernel drops a segment beyond a retracted edge, which reduces the server's congestion window.
#[test]
fn no_window_is_retracted_with_tcp_shrink_window() {
    run_in_namespaces(|| {
        let path = "/proc/sys/net/ipv4/tcp_shrink_window";
        run_script(&format!("[ ! -e {path} ] || echo 1 >{path}"));
        let runtime = tokio::runtime::Runtime::new().unwrap();
        for window in [InitialWindow::FirstFlight, InitialWindow::TwoFlights] {
            let right_edges = runtime.block_on(record_right_edges(window));
            assert!(
                right_edges.len() > 10 && right_edges.is_sorted(),
                "{window:?}: {right_edges:?}"
            );
        }
    });
}
