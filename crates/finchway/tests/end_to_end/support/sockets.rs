//! Drives one end of a TCP connection.

use std::{
    io::{self, ErrorKind, Read},
    net::{SocketAddr, TcpStream},
    sync::mpsc,
    time::Duration,
};

use finchway_transport::tcp_info::read_tcp_info;
use socket2::SockRef;

use super::{TIMEOUT, start_tcp_server, wait_until};

pub fn set_timeouts(socket: TcpStream) -> TcpStream {
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.set_write_timeout(Some(TIMEOUT)).unwrap();
    socket
}

/// Hands each connection to the test.
pub fn start_accepting_server() -> (SocketAddr, mpsc::Receiver<TcpStream>) {
    let (sender, connections) = mpsc::channel();
    let address = start_tcp_server(move |socket| _ = sender.send(set_timeouts(socket)));
    (address, connections)
}

/// Reads no byte beyond the head.
pub fn read_http_head(mut source: impl Read) -> io::Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        let mut byte = [0];
        source.read_exact(&mut byte)?;
        head.push(byte[0].into());
    }
    Ok(head)
}

/// Returns the bytes, and whether an end of file or an error followed them.
pub fn read_until_end(mut source: impl Read) -> (Vec<u8>, Result<(), ErrorKind>) {
    let mut bytes = Vec::new();
    let end = source.read_to_end(&mut bytes);
    (bytes, end.map(drop).map_err(|error| error.kind()))
}

pub fn is_flushed(socket: &TcpStream) -> bool {
    let sample = read_tcp_info(socket).unwrap();
    sample.unsent_bytes + sample.unacked_segments == 0
}

/// Resets the connection once the peer's TCP has acknowledged every byte.
pub fn reset_after_delivery(socket: TcpStream) {
    wait_until("the peer has acknowledged every byte", || {
        is_flushed(&socket)
    });
    SockRef::from(&socket)
        .set_linger(Some(Duration::ZERO))
        .unwrap();
}
