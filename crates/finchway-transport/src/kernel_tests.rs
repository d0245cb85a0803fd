//! The data path's assumptions about Linux, checked on loopback sockets.

use std::{
    io::{IoSlice, Read, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use finchway_datapath::{
    Pacing, SocketIo, Uplink,
    testing::{ReceiveBuffer, WriteGate},
};
use finchway_scheduler::{SchedulerKind, Urgency};

use crate::{linux_socket::LinuxSocket, tcp_socket::connect_destination};

/// Returns an exit's non-blocking socket, and the server's.
async fn connect_pair() -> (LinuxSocket, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = connect_destination(listener.local_addr().unwrap(), None).await;
    (
        LinuxSocket(socket.unwrap().into_std().unwrap()),
        listener.accept().unwrap().0,
    )
}

fn wait_until(mut is_done: impl FnMut() -> bool) {
    while !is_done() {
        thread::sleep(Duration::from_millis(1));
    }
}

/// Writes until bytes wait unsent and no more are accepted. Returns the byte count.
fn fill_socket(gate: &mut WriteGate, socket: &LinuxSocket) -> usize {
    let mut total_bytes = 0;
    loop {
        match gate.check_socket(0, Urgency::Bulk, Instant::now()) {
            Ok(granted_bytes) => {
                let bytes = IoSlice::new(&[0; 16_384][..granted_bytes.min(16_384)]);
                // `TCP_NOTSENT_LOWAT` may refuse the write before the gate does.
                let Ok(byte_count) = socket.write(&[bytes]) else {
                    return total_bytes;
                };
                gate.record_write(0, byte_count, Instant::now());
                total_bytes += byte_count;
            }
            Err(blocked) if blocked.wait_for_writable => return total_bytes,
            Err(blocked) => thread::sleep(blocked.retry_at - Instant::now()),
        }
    }
}

#[tokio::test]
async fn stopped_reader_neither_floods_nor_freezes_the_socket() {
    let (socket, mut receiver) = connect_pair().await;
    let (socket, now) = (Arc::new(socket), Instant::now());
    let mut gate = WriteGate::new(Arc::new(Uplink::new(SchedulerKind::Paced, None, now)), now);
    gate.add_socket(0, socket.clone(), now).unwrap();
    for _ in 0..3 {
        let written_bytes = fill_socket(&mut gate, &socket);
        assert!(written_bytes > 0);
        assert!(socket.read_tcp_info().unwrap().unsent_bytes <= 256 * 1024);
        receiver.read_exact(&mut vec![0; written_bytes]).unwrap();
    }
}

#[tokio::test]
async fn a_destination_sends_ethernet_sized_segments_on_loopback() {
    let (_socket, server) = connect_pair().await;
    assert!(LinuxSocket(server).read_tcp_info().unwrap().mss <= 1460);
}

#[tokio::test]
async fn large_reads_of_a_backlog_do_not_enlarge_the_buffer() {
    let (socket, mut server) = connect_pair().await;
    thread::spawn(move || server.write_all(&[0; 1 << 20]).unwrap());
    let mut buffer = ReceiveBuffer::new(&socket, Pacing::Paced, Instant::now());
    let mut remaining_bytes = 1 << 20;
    while remaining_bytes > 0 {
        // A `peek` would autotune the buffer, as any unlocked read does.
        wait_until(|| buffer.measure_unread_bytes(&socket) > 0);
        let byte_count = buffer
            .read_socket(&socket, &mut [0; 1 << 16], Instant::now())
            .unwrap();
        buffer.record_read(byte_count, Instant::now());
        remaining_bytes -= byte_count;
    }
    // An overflow between two reads may add a little.
    let buffer_size = socket.read_receive_buffer_size().unwrap();
    assert!(buffer_size <= 48 * 1024, "buffer_size {buffer_size}");
}

#[tokio::test]
async fn the_window_grows_within_the_budget_and_shrinks_under_a_backlog() {
    let (socket, mut server) = connect_pair().await;
    let read_buffer_size = || socket.read_receive_buffer_size().unwrap();
    let now = Instant::now();
    let mut buffer = ReceiveBuffer::new(&socket, Pacing::Paced, now);
    buffer.record_read(100_000, now);
    buffer.record_read(100_000, now);
    assert_eq!(
        buffer.handle_underrun(&socket, Some(50_000), now).unwrap(),
        50_000
    );
    buffer.handle_underrun(&socket, None, now).unwrap();
    assert!(read_buffer_size() >= 400_000);

    buffer.record_read(7_000, now + Duration::from_secs(60));
    buffer.record_read(7_000, now + Duration::from_secs(120));
    server.write_all(&[0]).unwrap();
    wait_until(|| buffer.measure_unread_bytes(&socket) > 0);
    if socket.read_advertised_window().unwrap() > 0 {
        buffer.trim_size(&socket);
        assert!(read_buffer_size() >= 400_000);
    }

    thread::spawn(move || server.write_all(&vec![0; 8 << 20]));
    wait_until(|| socket.read_advertised_window().unwrap() == 0);
    buffer.trim_size(&socket);
    assert_eq!(read_buffer_size(), 2 * 7_000);
}
