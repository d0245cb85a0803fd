//! Carries the datagrams of one flow between `finchway run` and the client.

use std::{io, os::fd::OwnedFd};

use finchway_transport::{datagram::MAX_DATAGRAM_BYTES, listener::register_descriptor};
use rustix::net::{RecvFlags, SendFlags, recv, send};
use socket2::{Domain, Socket, Type};
use tokio::io::unix::AsyncFd;

/// The first byte of a message. It also distinguishes an empty datagram from the end of file.
const DATAGRAM_TAG: u8 = 0;
const OPENED_TAG: u8 = 1;

/// One end of a `SOCK_SEQPACKET` pair. Closing it ends the flow.
pub struct FlowSocket(AsyncFd<OwnedFd>);

pub enum FlowMessage {
    Datagram(Vec<u8>),
    /// From the client: an exit has accepted the flow.
    Opened,
}

impl FlowSocket {
    /// Also returns the end for the client.
    pub fn create_pair() -> io::Result<(Self, OwnedFd)> {
        let (own_end, client_end) = Socket::pair(Domain::UNIX, Type::SEQPACKET, None)?;
        Ok((Self::from_descriptor(own_end.into())?, client_end.into()))
    }

    pub(super) fn from_descriptor(descriptor: OwnedFd) -> io::Result<Self> {
        register_descriptor(descriptor).map(Self)
    }

    /// Drops `payload` if the socket's buffer is full.
    pub fn send_datagram(&self, payload: &[u8]) {
        self.send_message(&[&[DATAGRAM_TAG], payload].concat());
    }

    pub(super) fn report_opened(&self) {
        self.send_message(&[OPENED_TAG]);
    }

    /// Returns `None` once the other end has closed. Cancel-safe.
    pub async fn receive_message(&self) -> Option<FlowMessage> {
        let receive = |socket: &OwnedFd| {
            // The tag, and an extra byte that reveals an oversized datagram.
            let mut buffer = [0; MAX_DATAGRAM_BYTES + 2];
            let (length, _) = recv(socket, &mut buffer, RecvFlags::DONTWAIT)?;
            Ok(match &buffer[..length] {
                [DATAGRAM_TAG, payload @ ..] => Some(FlowMessage::Datagram(payload.to_vec())),
                [OPENED_TAG] => Some(FlowMessage::Opened),
                _ => None,
            })
        };
        super::receive_past_reset(&self.0, receive).await?
    }

    fn send_message(&self, message: &[u8]) {
        let _ = send(&self.0, message, SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
    }
}
