//! The windows that a real exit offers its servers, with and without `CAP_NET_ADMIN`.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    sync::mpsc,
    thread,
};

use finchway_transport::tcp_info::read_tcp_info;

use crate::support::*;

/// An exit paces no loopback address.
const SERVER_ADDRESS: &str = "192.0.2.1";

const FIRST_FLIGHT_BYTES: usize = 14_480;
const REQUEST: &[u8] = b"request";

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
    fn fetch_replies(&self, stream_count: usize, request: &[u8]) -> Vec<usize> {
        let streams = Vec::from_iter(
            (0..stream_count).map(|_| self.testnet.open_stream(self.server_address)),
        );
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
    let reply_lengths = fixture.fetch_replies(30, &[REQUEST, b"unread"].concat());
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
fn count_withdrawn_windows(has_privilege: bool) -> usize {
    let fixture = Fixture::start(has_privilege, 20_000);
    assert_eq!(fixture.fetch_replies(300, REQUEST), [20_000; 300]);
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
fn surge_of_requests_withdraws_windows_and_loses_no_byte_with_the_privilege() {
    run_in_namespaces(|| assert_ne!(count_withdrawn_windows(true), 0));
}

#[test]
fn surge_of_requests_keeps_every_window_without_the_privilege() {
    run_in_namespaces(|| assert_eq!(count_withdrawn_windows(false), 0));
}
