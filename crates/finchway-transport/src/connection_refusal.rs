//! Refuses a connection with a reason, before any public-key work.
//!
//! The refusal is a plaintext TLS alert in place of the ServerHello. Like a TCP reset it is not
//! authenticated, and only makes the initiator try another node.

use std::{
    io::{self, Read},
    net::Shutdown,
};

use finchway_protocol::reason::RefusalReason;
use socket2::SockRef;
use tokio::net::TcpStream;

/// Alert descriptions from here up are unassigned. The reason's code is added, so it must be below 32.
const FIRST_DESCRIPTION: u8 = 224;

/// Covers the 1,548 bytes that a node sends.
const MAX_CLIENT_HELLO_BYTES: usize = 4096;

#[derive(Debug, thiserror::Error)]
#[error("the node refused the connection: {0}")]
pub struct ConnectionRefusal(pub RefusalReason);

/// Sends the refusal on an accepted socket, and closes it.
pub fn refuse_connection(socket: TcpStream, reason: RefusalReason) {
    // The record type "alert", the legacy version, the length, and the level "fatal".
    let record = [21, 3, 3, 0, 2, 2, FIRST_DESCRIPTION + u8::from(reason)];
    // An error means that the peer has already left.
    let _ = socket.into_std().and_then(|mut socket| {
        // An unread ClientHello would turn the close into a reset, which costs two more packets.
        let _ = socket.read(&mut [0; MAX_CLIENT_HELLO_BYTES]);
        // The FIN shares the alert's packet.
        SockRef::from(&socket).send_with_flags(&record, libc::MSG_MORE | libc::MSG_NOSIGNAL)?;
        socket.shutdown(Shutdown::Write)
    });
}

/// Replaces the error of a refused TLS handshake with one that contains a [`ConnectionRefusal`].
pub(crate) fn decode_refusal(error: io::Error) -> io::Error {
    if let Some(rustls::Error::AlertReceived(alert)) =
        error.get_ref().and_then(|cause| cause.downcast_ref())
        && let Some(code) = u8::from(*alert).checked_sub(FIRST_DESCRIPTION)
    {
        return io::Error::other(ConnectionRefusal(code.into()));
    }
    error
}
