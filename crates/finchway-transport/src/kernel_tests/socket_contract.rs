//! The contract of [`SocketIo`], and what [`ReceiveBuffer`] makes of a short read.

use std::{
    io::{self, ErrorKind, IoSlice, Write},
    net::TcpStream,
    time::Duration,
};

use finchway_datapath::{InitialWindow, SocketIo, testing::ReceiveBuffer};
use socket2::SockRef;

use super::{connect_pair, send_segment, wait_until};
use crate::{linux_socket::LinuxSocket, tcp_info::read_tcp_info};

/// Sends `bytes`, of which the last is urgent, and waits for their ACK.
fn send_urgent(server: &TcpStream, bytes: &[u8]) {
    let byte_count = SockRef::from(server).send_out_of_band(bytes).unwrap();
    assert_eq!(byte_count, bytes.len());
    wait_for_delivery(server);
}

fn wait_for_delivery(server: &TcpStream) {
    wait_until(|| LinuxSocket(server).count_unacknowledged_bytes().unwrap() == 0);
}

/// Passes all pending bytes on in one turn that opens a small window, as the engine's loop does.
fn run_turn(socket: &LinuxSocket, buffer: &mut ReceiveBuffer, received: &mut Vec<u8>) {
    buffer.count_arrivals(socket);
    buffer.prepare_opening(socket, 1448, false).unwrap();
    for _ in 0..10 {
        let mut output = vec![0; buffer.compute_read_length(usize::MAX)];
        if output.is_empty() {
            return;
        }
        let data = buffer.read_bytes(socket, &mut output, false).unwrap();
        received.extend(data.expect("false end of file"));
    }
    panic!("10 reads have not emptied the buffer");
}

/// Sends `prefix_bytes` and an urgent byte behind retained bytes, then 1,000 more, and then the ending.
async fn check_urgent_byte(prefix_bytes: usize, is_reset: bool) {
    let (socket, mut server) = connect_pair(InitialWindow::TwoFlights).await;
    let (mut buffer, mut received) = (ReceiveBuffer::default(), Vec::new());
    buffer.take_control(&socket).unwrap();
    while read_tcp_info(&server).unwrap().peer_window_bytes >= 8000 {
        send_segment(&socket, &mut server);
    }
    run_turn(&socket, &mut buffer, &mut Vec::new());
    assert_ne!(buffer.get_retained_bytes(), 0);

    let expected = Vec::from_iter((0..prefix_bytes + 1001).map(|index| (index % 251) as u8));
    send_urgent(&server, &expected[..=prefix_bytes]);
    server.write_all(&expected[prefix_bytes + 1..]).unwrap();
    wait_for_delivery(&server);
    run_turn(&socket, &mut buffer, &mut received);
    assert!(received == expected, "{} bytes", received.len());

    (SockRef::from(&server).set_linger(is_reset.then_some(Duration::ZERO))).unwrap();
    drop(server);
    buffer.end_retention();
    let mut ending = Ok(());
    wait_until(
        || match buffer.read_bytes(&socket, &mut [0; 1 << 17], false) {
            Ok(data) => data.inspect(|data| assert_eq!(*data, b"")).is_none(),
            Err(error) if error.kind() == ErrorKind::WouldBlock => false,
            Err(error) => {
                ending = Err(error.kind());
                true
            }
        },
    );
    assert_eq!(ending.err(), is_reset.then_some(ErrorKind::ConnectionReset));
}

#[tokio::test]
async fn an_urgent_byte_right_behind_retained_bytes_is_no_end_of_file() {
    check_urgent_byte(0, false).await;
    check_urgent_byte(0, true).await;
}

#[tokio::test]
async fn a_turn_passes_an_urgent_byte_among_pending_bytes() {
    check_urgent_byte(300, false).await;
    check_urgent_byte(300, true).await;
}

#[tokio::test]
async fn urgent_bytes_that_precede_the_first_read_stay_in_the_stream() {
    for window in [InitialWindow::KernelDefault, InitialWindow::FirstFlight] {
        let (socket, server) = connect_pair(window).await;
        send_urgent(&server, b"a");
        send_urgent(&server, b"b");
        drop(server);
        socket.0.set_nonblocking(false).unwrap();
        assert_eq!(io::read_to_string(&socket.0).unwrap(), "ab");
    }
}

/// Another process that has the socket can clear `O_NONBLOCK`.
#[tokio::test]
async fn no_call_blocks_on_an_empty_or_a_full_buffer() {
    let (socket, _server) = connect_pair(InitialWindow::default()).await;
    socket.0.set_nonblocking(false).unwrap();
    let bytes = IoSlice::new(&[0; 65_536]);
    let fill_buffer = |slices: &[IoSlice<'_>]| loop {
        socket.write(slices)?;
    };
    let results: [io::Result<usize>; 4] = [
        socket.read(&mut [0]),
        socket.peek(&mut [0]),
        fill_buffer(&[bytes]),
        fill_buffer(&[bytes, bytes]),
    ];
    let kinds = results.map(|result| result.unwrap_err().kind());
    assert_eq!(kinds, [ErrorKind::WouldBlock; 4]);
}

/// A program that uses the library need not ignore SIGPIPE.
#[tokio::test]
#[allow(unsafe_code)]
async fn a_write_to_a_closed_connection_raises_no_signal() {
    let (socket, _server) = connect_pair(InitialWindow::default()).await;
    socket.shut_down_writes().unwrap();
    // SAFETY: an empty set is all zeros, and each call gets pointers to live sets or a null one that it allows.
    let is_pending = unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigaddset(&raw mut signals, libc::SIGPIPE);
        // A blocked signal stays pending for this thread even if the process ignores it.
        libc::pthread_sigmask(libc::SIG_BLOCK, &raw const signals, std::ptr::null_mut());
        for slice_count in [1, 2] {
            let result = socket.write(&[IoSlice::new(b"a"); 2][..slice_count]);
            assert_eq!(result.unwrap_err().kind(), ErrorKind::BrokenPipe);
        }
        libc::sigpending(&raw mut signals);
        libc::sigismember(&raw const signals, libc::SIGPIPE)
    };
    assert_eq!(is_pending, 0);
}
