//! The data path's assumptions about Linux, checked on loopback sockets.

use std::{
    io::{IoSlice, Read, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use finchway_datapath::{
    Downlink, InitialWindow, SocketIo, SocketOption, Uplink,
    testing::{Egress, ReceiveBuffer},
};
use finchway_scheduler::{SchedulerKind, Urgency, priority::Shard};

use crate::{linux_socket::LinuxSocket, tcp_socket::connect_destination};

/// Returns an exit's non-blocking socket, and the server's.
async fn connect_pair(window: InitialWindow) -> (LinuxSocket, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = connect_destination(listener.local_addr().unwrap(), None, window).await;
    (
        LinuxSocket(socket.unwrap().into_std().unwrap()),
        listener.accept().unwrap().0,
    )
}

fn reserve_window() -> InitialWindow {
    Arc::new(Downlink::new(1, Instant::now())).reserve_window()
}

fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(Instant::now() < deadline, "is_done was false for 60 s");
        thread::sleep(Duration::from_millis(1));
    }
}

/// Writes until bytes wait unsent and no more are accepted. Returns the byte count.
fn fill_socket(egress: &mut Egress, socket: &LinuxSocket) -> usize {
    let mut total_bytes = 0;
    loop {
        match egress.check_socket(0, Urgency::Bulk, Instant::now()) {
            Ok(granted_bytes) => {
                let bytes = IoSlice::new(&[0; 16_384][..granted_bytes.min(16_384)]);
                // `TCP_NOTSENT_LOWAT` may refuse the write before egress does.
                let Ok(byte_count) = socket.write(&[bytes]) else {
                    return total_bytes;
                };
                egress.record_write(0, byte_count, Instant::now());
                total_bytes += byte_count;
            }
            Err(blocked) if blocked.wait_for_writable => return total_bytes,
            Err(blocked) => thread::sleep(blocked.retry_at - Instant::now()),
        }
    }
}

#[tokio::test]
async fn stopped_reader_neither_floods_nor_freezes_the_socket() {
    let (socket, mut receiver) = connect_pair(reserve_window()).await;
    let (socket, now) = (Arc::new(socket), Instant::now());
    let mut egress = Egress::new(
        Arc::new(Uplink::new(SchedulerKind::Paced, None, now)),
        Shard::create_all(1).next().unwrap(),
        now,
    );
    egress.add_socket(0, socket.clone(), now).unwrap();
    for _ in 0..3 {
        let written_bytes = fill_socket(&mut egress, &socket);
        assert!(written_bytes > 0);
        assert!(socket.read_tcp_info().unwrap().unsent_bytes <= 256 * 1024);
        receiver.read_exact(&mut vec![0; written_bytes]).unwrap();
    }
}

/// A server that closes with unread input discards all of its reply but the first flight.
#[tokio::test]
async fn a_local_server_has_the_first_flight_of_plain_tcp() {
    let read_flight_bytes = |server| {
        let sample = LinuxSocket(server).read_tcp_info().unwrap();
        (sample.cwnd_segments * sample.mss).min(sample.peer_window_bytes)
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let _client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let expected_bytes = read_flight_bytes(listener.accept().unwrap().0);
    let (_socket, server) = connect_pair(InitialWindow::default()).await;
    assert_eq!(read_flight_bytes(server), expected_bytes);
}

/// Returns a socket whose server always has data, once the handshake's window is full.
async fn connect_backlogged_socket() -> (LinuxSocket, ReceiveBuffer) {
    let (socket, mut server) = connect_pair(reserve_window()).await;
    thread::spawn(move || server.write_all(&vec![0; 8 << 20]));
    let mut buffer = ReceiveBuffer::default();
    buffer.take_control(&socket).unwrap();
    wait_until_full(&socket, &mut buffer);
    (socket, buffer)
}

fn wait_until_full(socket: &LinuxSocket, buffer: &mut ReceiveBuffer) {
    wait_until(|| {
        buffer.count_arrivals(socket) == 0 && buffer.get_unread_bytes() >= buffer.get_size() / 2
    });
}

#[tokio::test]
async fn a_read_opens_the_window_by_about_the_buffer_size() {
    let (socket, mut buffer) = connect_backlogged_socket().await;
    let mut output = vec![0; 1 << 20];
    let mut open_window = |size| {
        buffer.set_size(&socket, size).unwrap();
        buffer.read_bytes(&socket, &mut output, false).unwrap();
        wait_until_full(&socket, &mut buffer);
        buffer.get_unread_bytes()
    };
    for size in [42_240, 4224, 1408, 14_080] {
        // The first bytes may still belong to the previous window.
        let byte_counts = [(); 10].map(|()| open_window(size));
        assert!(byte_counts[9] <= 2 * size + 1408, "{size}: {byte_counts:?}");
    }
}

#[tokio::test]
async fn half_of_a_closed_window_is_announced_before_its_bytes_are_read() {
    let (socket, mut buffer) = connect_backlogged_socket().await;
    buffer.close_window(&socket).unwrap();
    socket.set_option(SocketOption::QuickAck).unwrap();
    let unread_bytes = buffer.get_unread_bytes();
    buffer.announce_half_window(&socket, 65_536).unwrap();
    wait_until(|| socket.count_unread_bytes() >= unread_bytes + 1408);
}

/// An exit without spare memory gives a stream turns in which it reads nothing.
#[tokio::test]
async fn turns_that_read_nothing_do_not_accumulate_half_windows() {
    const WINDOW_BYTES: usize = 65_536;
    let (socket, mut buffer) = connect_backlogged_socket().await;
    let initial_bytes = buffer.get_unread_bytes();
    for _ in 0..50 {
        buffer.close_window(&socket).unwrap();
        socket.set_option(SocketOption::QuickAck).unwrap();
        buffer.announce_half_window(&socket, WINDOW_BYTES).unwrap();
        buffer.set_size(&socket, WINDOW_BYTES).unwrap();
        wait_until(|| buffer.count_arrivals(&socket) == 0);
    }
    let byte_count = buffer.get_unread_bytes() - initial_bytes;
    assert!(byte_count <= 4 * WINDOW_BYTES, "{byte_count} bytes arrived");
}

#[tokio::test]
async fn a_read_skips_the_bytes_that_a_peek_has_returned() {
    let (socket, mut buffer) = connect_backlogged_socket().await;
    let mut read_length = |length, is_peek| {
        let mut output = vec![0; length];
        let data = buffer.read_bytes(&socket, &mut output, is_peek);
        data.unwrap().unwrap().len()
    };
    let reads = [(3000, true), (5000, true), (4000, false), (4000, false)];
    assert_eq!(
        reads.map(|(length, is_peek)| read_length(length, is_peek)),
        [3000, 2000, 0, 3000]
    );
}

#[tokio::test]
async fn an_ack_does_not_reopen_a_closed_window_whose_buffer_has_room() {
    let (socket, mut server) = connect_pair(reserve_window()).await;
    let mut buffer = ReceiveBuffer::default();
    buffer.take_control(&socket).unwrap();
    let window_bytes = buffer.get_size();
    buffer.set_size(&socket, 10 * window_bytes).unwrap();
    buffer.close_window(&socket).unwrap();
    server.write_all(&vec![0; 2 * window_bytes]).unwrap();
    let server = LinuxSocket(server);
    wait_until(|| {
        let sample = server.read_tcp_info().unwrap();
        sample.unacked_segments == 0
            && (sample.peer_window_bytes < sample.mss || sample.unsent_bytes == 0)
    });
    assert!(socket.count_unread_bytes() < window_bytes * 5 / 4);
}

/// A killed exit's sockets are closed in the same way, before the engine has set any option.
#[tokio::test]
async fn a_destination_is_reset_if_its_socket_closes_right_after_the_handshake() {
    for window in [InitialWindow::default(), reserve_window()] {
        let (socket, mut server) = connect_pair(window).await;
        drop(socket);
        let result = server.read(&mut [0]).map_err(|error| error.kind());
        assert_eq!(result, Err(std::io::ErrorKind::ConnectionReset));
    }
}

#[tokio::test]
async fn a_pending_connection_to_a_silent_host_releases_its_window() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    // The classic BPF instruction `ret #0` drops every SYN.
    let filter = [socket2::SockFilter::new(0x06, 0, 0, 0)];
    socket2::SockRef::from(&listener)
        .attach_filter(&filter)
        .unwrap();
    let downlink = Arc::new(Downlink::new(1, Instant::now()));
    let window = downlink.reserve_window();
    let expected_bytes = window.get_bytes();
    assert!(downlink.reserve_window().get_bytes() < expected_bytes);
    let release = async {
        while downlink.reserve_window().get_bytes() < expected_bytes {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        result = connect_destination(listener.local_addr().unwrap(), None, window) => {
            panic!("the window stayed reserved until {result:?}")
        }
        () = release => {}
    }
}
