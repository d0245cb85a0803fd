//! The data path's assumptions about Linux, checked on loopback sockets.

mod socket_contract;

use std::{
    io::{IoSlice, Read, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use finchway_datapath::{
    InitialWindow, SocketIo, SocketOption, Uplink,
    testing::{Egress, ReceiveBuffer},
};
use finchway_scheduler::{SchedulerKind, Urgency, priority::Shard};

use crate::{linux_socket::LinuxSocket, tcp_info::read_tcp_info, tcp_socket::connect_destination};

/// Returns an exit's non-blocking socket, and the server's.
async fn connect_pair(window: InitialWindow) -> (LinuxSocket, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = connect_destination(listener.local_addr().unwrap(), None, window).await;
    (
        LinuxSocket(socket.unwrap().into_std().unwrap()),
        listener.accept().unwrap().0,
    )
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
    let (socket, mut receiver) = connect_pair(InitialWindow::TwoFlights).await;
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
    let (socket, mut server) = connect_pair(InitialWindow::TwoFlights).await;
    thread::spawn(move || server.write_all(&vec![0; 8 << 20]));
    let mut buffer = ReceiveBuffer::default();
    buffer.take_control(&socket).unwrap();
    wait_until_full(&socket, &mut buffer);
    (socket, buffer)
}

fn wait_until_full(socket: &LinuxSocket, buffer: &mut ReceiveBuffer) {
    wait_until(|| {
        thread::sleep(Duration::from_millis(2));
        buffer.count_arrivals(socket) == 0 && buffer.get_unread_bytes() > buffer.get_open_bytes()
    });
}

/// Empties `buffer` so that its window opens by `byte_count`, and returns the bytes that then arrive.
fn open_window(socket: &LinuxSocket, buffer: &mut ReceiveBuffer, byte_count: usize) -> usize {
    buffer.prepare_opening(socket, byte_count, false).unwrap();
    let mut output = vec![0; buffer.compute_read_length(usize::MAX)];
    buffer.read_bytes(socket, &mut output, false).unwrap();
    wait_until_full(socket, buffer);
    buffer.get_unread_bytes()
}

#[tokio::test]
async fn a_paced_server_has_a_first_flight_and_a_window_scale() {
    let (socket, mut server) = connect_pair(InitialWindow::TwoFlights).await;
    let mut buffer = ReceiveBuffer::default();
    buffer.take_control(&socket).unwrap();
    let sample = read_tcp_info(&server).unwrap();
    assert!(sample.peer_window_bytes >= 16_384.max(10 * sample.mss));
    buffer.widen_window(&socket, 500_000).unwrap();
    server.write_all(&[0; 100_000]).unwrap();
    wait_until(|| read_tcp_info(&server).unwrap().peer_window_bytes > 65_536);
}

#[tokio::test]
async fn a_read_opens_the_window_by_about_the_requested_bytes() {
    let (socket, mut buffer) = connect_backlogged_socket().await;
    for size in [43_440, 4344, 1448, 14_480] {
        // The first bytes may still belong to the previous window.
        let byte_counts = [(); 10].map(|()| open_window(&socket, &mut buffer, size));
        // Without the privilege, the retained bytes set a least window, which is below a first flight.
        let expected = size / 2..=(2 * size + 1448).max(14_400);
        assert!(
            expected.contains(&byte_counts[9]),
            "{size}: {byte_counts:?}"
        );
    }
}

/// Since Linux 7.1, a buffer that has shrunk could not announce that window again.
#[tokio::test]
async fn a_window_that_was_narrowed_without_the_privilege_is_restored_and_no_byte_is_repeated() {
    let (socket, mut server) = connect_pair(InitialWindow::TwoFlights).await;
    let mut buffer = ReceiveBuffer::default();
    buffer.take_control(&socket).unwrap();
    let expected = Vec::from_iter((0..200_000).map(|index| (index % 251) as u8));
    let payload = expected.clone();
    let writer = thread::spawn(move || server.write_all(&payload).map(|()| server));
    let mut received = Vec::<u8>::new();
    while received.len() < expected.len() {
        wait_until(|| buffer.count_arrivals(&socket) > 0);
        thread::sleep(Duration::from_millis(2));
        buffer.count_arrivals(&socket);
        buffer.prepare_opening(&socket, 1448, false).unwrap();
        let mut output = vec![0; buffer.compute_read_length(usize::MAX)];
        received.extend(
            buffer
                .read_bytes(&socket, &mut output, false)
                .unwrap()
                .unwrap(),
        );
    }
    assert!(received == expected);
    let server = writer.join().unwrap().unwrap();
    let read_window = || read_tcp_info(&server).unwrap().peer_window_bytes;
    assert!(buffer.needs_restoration() && read_window() < 14_480);
    buffer.restore_window(&socket, false).unwrap();
    wait_until(|| read_window() >= 14_480);
    assert_eq!(socket.count_unread_bytes(), 0);
}

/// Sends one full segment, and waits until the server has received its ACK.
fn send_segment(socket: &LinuxSocket, server: &mut TcpStream) {
    let expected_bytes = socket.count_unread_bytes() + 1448;
    server.write_all(&[0; 1448]).unwrap();
    wait_until(|| socket.count_unread_bytes() == expected_bytes);
    socket.set_option(SocketOption::QuickAck).unwrap();
    wait_until(|| read_tcp_info(&*server).unwrap().unacked_segments == 0);
}

/// Without the privilege, nothing raises that limit while the server is silent.
#[tokio::test]
async fn an_overflow_keeps_the_limit_of_the_window_above_a_first_flight() {
    let (socket, mut server) = connect_pair(InitialWindow::TwoFlights).await;
    let mut buffer = ReceiveBuffer::default();
    buffer.take_control(&socket).unwrap();
    buffer.widen_window(&socket, 500_000).unwrap();
    while read_tcp_info(&server).unwrap().peer_window_bytes < 60_000 {
        send_segment(&socket, &mut server);
    }
    // This has the effect of segments that take more memory than the advertised window assumes.
    let size = SocketOption::ReceiveBufferSize(socket.count_receive_memory() / 2 + 10_000);
    socket.set_option(size).unwrap();
    buffer.take_control(&socket).unwrap();
    for _ in 0..30 {
        send_segment(&socket, &mut server);
        let (_, threshold_bytes) = socket.read_receive_window();
        assert!(
            threshold_bytes >= 14_480,
            "rcv_ssthresh is {threshold_bytes}"
        );
    }
}

/// Its server would back off for as long as the stream's reader pauses, and for as long again.
#[tokio::test]
async fn a_segment_that_overflows_a_locked_buffer_is_accepted_without_a_read() {
    let (socket, mut server) = connect_pair(InitialWindow::TwoFlights).await;
    let mut buffer = ReceiveBuffer::default();
    buffer.take_control(&socket).unwrap();
    buffer.set_congestion(&socket, true).unwrap();
    buffer.widen_window(&socket, 100_000).unwrap();
    (0..30).for_each(|_| send_segment(&socket, &mut server));
    // This has the effect of segments that take more memory than the advertised window assumes.
    let size = SocketOption::ReceiveBufferSize(socket.count_unread_bytes() / 2 - 1000);
    socket.set_option(size).unwrap();
    buffer.take_control(&socket).unwrap();
    server.write_all(&[0; 3 * 1448]).unwrap();
    wait_until(|| socket.count_dropped_segments() > 0);
    wait_until(|| {
        buffer.count_arrivals(&socket);
        buffer.get_unread_bytes() == 33 * 1448
    });
}

/// A download can end at any byte of a window, and its last ACK can leave before the exit has seen that.
#[tokio::test]
async fn every_window_below_a_first_flight_is_restored_without_the_privilege() {
    let check_window = async |prior_turn_count: usize, max_window_bytes| {
        let (socket, mut server) = connect_pair(InitialWindow::TwoFlights).await;
        let mut buffer = ReceiveBuffer::default();
        buffer.take_control(&socket).unwrap();
        send_segment(&socket, &mut server);
        buffer.count_arrivals(&socket);
        buffer.limit_answer(&socket).unwrap();
        // The buffer grows, shrinks, and retains bytes before the download ends.
        let turn_sizes = [1448, 1448, 40_000, 1448, 18_000];
        for &turn_bytes in turn_sizes[..prior_turn_count].iter().chain(&[1448]) {
            while read_tcp_info(&server).unwrap().peer_window_bytes >= max_window_bytes {
                send_segment(&socket, &mut server);
            }
            buffer.count_arrivals(&socket);
            buffer.prepare_opening(&socket, turn_bytes, false).unwrap();
            let mut output = vec![0; buffer.compute_read_length(usize::MAX)];
            if !output.is_empty() {
                buffer.read_bytes(&socket, &mut output, false).unwrap();
            }
        }
        buffer.restore_window(&socket, false).unwrap();
        wait_until(|| read_tcp_info(&server).unwrap().peer_window_bytes >= 14_480);
    };
    for prior_turn_count in [0, 2, 5] {
        for max_window_bytes in [14_480, 11_000] {
            println!("{prior_turn_count} prior turns, and a window below {max_window_bytes}");
            check_window(prior_turn_count, max_window_bytes).await;
        }
    }
}

/// The kernel would drop the next segment, and its server would wait for a retransmission timeout.
#[tokio::test]
async fn a_buffer_shrinks_neither_below_its_window_nor_below_its_content_while_segments_arrive() {
    for byte_count in [5000, 25_000] {
        let (socket, mut server) = connect_pair(InitialWindow::TwoFlights).await;
        let mut buffer = ReceiveBuffer::default();
        buffer.take_control(&socket).unwrap();
        buffer.widen_window(&socket, 20_000).unwrap();
        server.write_all(&vec![0; byte_count]).unwrap();
        wait_until(|| socket.count_unread_bytes() == byte_count);
        buffer.count_arrivals(&socket);
        let used_memory = socket.count_receive_memory();
        let free_memory = socket
            .read_receive_buffer_size()
            .unwrap()
            .saturating_sub(used_memory);
        buffer.prepare_opening(&socket, 0, true).unwrap();
        assert!(socket.read_receive_buffer_size().unwrap() >= free_memory.max(used_memory));
    }
}

#[tokio::test]
async fn reads_do_not_autotune_the_buffer() {
    let (socket, mut buffer) = connect_backlogged_socket().await;
    let expected_size = socket.read_receive_buffer_size().unwrap();
    let (mut output, mut total_bytes) = (vec![0; 1 << 20], 0);
    while total_bytes < 4 << 20 {
        total_bytes += buffer.count_arrivals(&socket);
        let output = &mut output[..buffer.get_unread_bytes()];
        if !output.is_empty() {
            buffer.read_bytes(&socket, output, false).unwrap();
        }
    }
    assert_eq!(socket.read_receive_buffer_size().unwrap(), expected_size);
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

/// A killed exit's sockets are closed in the same way, before the engine has set any option.
#[tokio::test]
async fn a_destination_is_reset_if_its_socket_closes_right_after_the_handshake() {
    for window in [InitialWindow::default(), InitialWindow::FirstFlight] {
        let (socket, mut server) = connect_pair(window).await;
        drop(socket);
        let result = server.read(&mut [0]).map_err(|error| error.kind());
        assert_eq!(result, Err(std::io::ErrorKind::ConnectionReset));
    }
}
