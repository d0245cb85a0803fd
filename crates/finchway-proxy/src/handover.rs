//! The socket on which `finchway run` passes its program's connections to a client.
//!
//! It is a `SOCK_SEQPACKET` socket with an abstract address, so it has the audience of a loopback
//! port. Each message to the client is a [`Handover`] with one descriptor. Each message from it is
//! the text of a failure. Passing descriptors keeps resets, which a Unix socket could not carry.

mod flow_socket;
mod pinned_addresses;
mod server;
mod user_runtime;

use std::{
    fmt,
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    net::Shutdown,
    os::{
        fd::{BorrowedFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::Path,
};

use finchway_client::NameAccess;
use finchway_transport::listener::register_descriptor;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg, sockopt::socket_peercred,
};
use socket2::{Domain, SockAddr, SockRef, Socket, Type};
use tokio::io::{Interest, unix::AsyncFd};

pub use self::{
    flow_socket::{FlowMessage, FlowSocket},
    server::HandoverServer,
};

/// Holds the longest host with the longest cause of a failure.
const MAX_MESSAGE_BYTES: usize = 2048;

/// What the descriptor of a [`Handover`] is. The discriminant is the message's first byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandoverKind {
    /// A TCP connection.
    Stream = 1,
    /// One end of a [`FlowSocket`].
    Datagrams = 2,
}

/// Where a connection leads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handover {
    pub kind: HandoverKind,
    pub host: String,
    pub port: u16,
    pub name_access: NameAccess,
}

impl Handover {
    fn encode(&self) -> Vec<u8> {
        let head = [
            self.kind as u8,
            (self.name_access == NameAccess::Private).into(),
        ];
        [&head, &self.port.to_be_bytes(), self.host.as_bytes()].concat()
    }

    fn decode(message: &[u8]) -> Option<Self> {
        let (&[tag, access, port_high, port_low], host) = message.split_first_chunk()?;
        let mut kinds = [HandoverKind::Stream, HandoverKind::Datagrams].into_iter();
        Some(Self {
            kind: kinds.find(|kind| *kind as u8 == tag)?,
            host: str::from_utf8(host).ok()?.to_owned(),
            port: u16::from_be_bytes([port_high, port_low]),
            name_access: *[NameAccess::Public, NameAccess::Private].get(usize::from(access))?,
        })
    }
}

impl fmt::Display for Handover {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { host, port, .. } = self;
        match self.kind {
            HandoverKind::Stream => write!(formatter, "{host} port {port}"),
            HandoverKind::Datagrams => write!(formatter, "{host} UDP port {port}"),
        }
    }
}

/// The address of one client's socket.
#[derive(Clone)]
pub struct HandoverAddress(SockAddr);

impl HandoverAddress {
    /// Needs no permission on `data_directory` itself, so it works for a client of another user.
    pub fn for_data_directory(data_directory: &Path) -> io::Result<Self> {
        let metadata = data_directory.metadata()?;
        let name = format!("\0finchway/run/{}:{}", metadata.dev(), metadata.ino());
        SockAddr::unix(name).map(Self)
    }
}

/// One end of a connection. Its streams share no circuit with those of another.
pub struct HandoverConnection(AsyncFd<OwnedFd>);

impl HandoverConnection {
    /// Fails unless the listener's user is one of `trusted_user_ids`, since anybody can bind a free address.
    pub fn connect(address: &HandoverAddress, trusted_user_ids: &[u32]) -> io::Result<Self> {
        let socket = create_socket()?;
        socket.connect(&address.0)?;
        let user_id = socket_peercred(&socket)?.uid.as_raw();
        if !trusted_user_ids.contains(&user_id) {
            return Err(io::Error::other(format!(
                "its socket belongs to user {user_id}, who does not own the data_directory"
            )));
        }
        register_descriptor(socket).map(Self)
    }

    /// Cancel-safe.
    pub async fn send_handover(
        &self,
        handover: &Handover,
        socket: BorrowedFd<'_>,
    ) -> io::Result<()> {
        self.send_message(&handover.encode(), &[socket]).await
    }

    /// Returns `None` once the client has closed the connection. Cancel-safe.
    pub async fn receive_failure(&self) -> Option<String> {
        let (message, _) = self.receive_message().await?;
        Some(String::from_utf8_lossy(&message).into_owned())
    }

    /// The client then closes the connection once each stream has opened or failed.
    pub fn finish_handovers(&self) -> io::Result<()> {
        SockRef::from(&self.0).shutdown(Shutdown::Write)
    }

    async fn send_message(&self, message: &[u8], descriptors: &[BorrowedFd<'_>]) -> io::Result<()> {
        let send = |socket: &OwnedFd| {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut control = SendAncillaryBuffer::new(&mut space);
            if !descriptors.is_empty() {
                control.push(SendAncillaryMessage::ScmRights(descriptors));
            }
            sendmsg(
                socket,
                &[IoSlice::new(message)],
                &mut control,
                SendFlags::NOSIGNAL,
            )?;
            Ok(())
        };
        self.0.async_io(Interest::WRITABLE, send).await
    }

    async fn receive_message(&self) -> Option<(Vec<u8>, Option<OwnedFd>)> {
        let receive = |socket: &OwnedFd| {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let mut buffer = [0; MAX_MESSAGE_BYTES];
            let slices = &mut [IoSliceMut::new(&mut buffer)];
            let length = recvmsg(socket, slices, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
            let descriptor = control.drain().find_map(|message| match message {
                RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
                _ => None,
            });
            Ok((buffer[..length].to_vec(), descriptor))
        };
        let result = receive_past_reset(&self.0, receive).await;
        result.filter(|(message, _)| !message.is_empty())
    }
}

/// Returns the result of `receive` once `socket` is readable, or `None` after an error. Cancel-safe.
async fn receive_past_reset<T>(
    socket: &AsyncFd<OwnedFd>,
    receive: impl Fn(&OwnedFd) -> io::Result<T>,
) -> Option<T> {
    loop {
        match socket.async_io(Interest::READABLE, &receive).await {
            // The peer has left messages unread. Those that it has sent follow this error.
            Err(error) if error.kind() == io::ErrorKind::ConnectionReset => {}
            result => return result.ok(),
        }
    }
}

fn create_socket() -> io::Result<Socket> {
    Socket::new(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_only_a_valid_handover() {
        let handover = Handover {
            kind: HandoverKind::Datagrams,
            host: "home.finch".to_owned(),
            port: 0x1234,
            name_access: NameAccess::Private,
        };
        assert_eq!(Handover::decode(&handover.encode()), Some(handover));
        for message in [
            &b"\x01\0\0"[..],
            b"\x03\0\0\x50a",
            b"\x01\x02\0\x50a",
            b"\x01\0\0\x50\xff",
        ] {
            assert_eq!(Handover::decode(message), None, "{message:?}");
        }
    }

    #[tokio::test]
    async fn rejects_a_listener_of_an_untrusted_user() {
        let directory = tempfile::tempdir().unwrap();
        let address = HandoverAddress::for_data_directory(directory.path()).unwrap();
        let listener = create_socket().unwrap();
        listener.bind(&address.0).unwrap();
        listener.listen(8).unwrap();
        let user_id = rustix::process::geteuid().as_raw();
        assert!(HandoverConnection::connect(&address, &[user_id]).is_ok());
        assert!(HandoverConnection::connect(&address, &[user_id + 1]).is_err());
    }
}
