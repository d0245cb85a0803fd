//! What a stream needs of its application or destination.

use std::{
    fmt::Debug,
    io::{self, IoSlice},
    sync::Arc,
};

use crate::socket::{Readiness, Socket, SocketIo, SocketOption};

/// A non-blocking connection that carries bytes in both directions, each with its own end of file.
///
/// Dropping it resets the connection, unless [`Self::set_reset_on_close`] has turned that off.
pub trait StreamIo: Debug + Send + Sync {
    /// Returns 0 at the end of file. Any error but `WouldBlock` means that the peer has reset the
    /// connection, and follows the bytes that it wrote before that.
    fn read(&self, buffer: &mut [u8]) -> io::Result<usize>;

    /// After `BrokenPipe`, reads still return the peer's true ending. After any other error but
    /// `WouldBlock`, their end of file is ignored.
    fn write(&self, slices: &[IoSlice<'_>]) -> io::Result<usize>;

    /// Sends an end of file after the written bytes.
    fn finish(&self) -> io::Result<()>;

    fn set_reset_on_close(&self, is_enabled: bool);

    /// Returns the bytes that wait to be read.
    fn count_unread_bytes(&self) -> usize;

    /// Returns the written bytes, and the end of file, that a reset could still discard.
    fn count_unconfirmed_bytes(&self) -> u64;

    /// Returns false once the connection has been reset.
    fn is_connected(&self) -> bool;

    /// Returns whether the peer is known to have closed its end in order, so that nobody reads.
    fn has_peer_closed(&self) -> bool;

    fn get_event_source(&self) -> EventSource<'_>;

    fn as_datagram_io(&self) -> Option<&dyn DatagramIo> {
        None
    }
}

/// What a [`StreamIo`] adds whose bytes are records of a UDP socket's datagrams. The engine schedules its
/// writes as it does those of a server's socket. Each write ends with the first packet that it sends.
pub trait DatagramIo {
    fn has_loopback_peer(&self) -> bool;

    /// Returns the size, with headers, of the packets that have been sent since the previous call.
    fn take_sent_bytes(&self) -> usize;

    /// Fits the buffers to `spare_bytes`, as far as their minimum and maximum allow.
    fn resize_buffers(&self, spare_bytes: usize);

    /// Returns what the buffers can hold, in the kernel and in this process.
    fn count_buffer_bytes(&self) -> usize;
}

/// How the engine learns that a [`StreamIo`] is ready.
pub enum EventSource<'a> {
    /// The driver polls this socket. The engine also paces it, and sizes its buffers.
    Socket(&'a Socket),
    /// The owner sends [`StreamCommand::Wake`](crate::StreamCommand::Wake) after each change.
    Commands(&'a dyn ReadinessSource),
}

pub trait ReadinessSource {
    /// Returns the present readiness. Any later change must cause another `Wake`.
    fn poll_readiness(&self) -> Readiness;
}

impl dyn StreamIo + '_ {
    /// Returns the connection's TCP socket, if it has one.
    pub fn get_socket(&self) -> Option<&dyn SocketIo> {
        match self.get_event_source() {
            EventSource::Socket(socket) => Some(&**socket),
            EventSource::Commands(_) => None,
        }
    }
}

/// A stream's TCP connection.
#[derive(Debug)]
pub struct TcpStreamIo(Socket);

impl TcpStreamIo {
    pub fn wrap_socket(socket: Socket) -> Arc<dyn StreamIo> {
        Arc::new(Self(socket))
    }
}

impl StreamIo for TcpStreamIo {
    fn read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }

    /// A failed write consumes the socket's error, so later reads return an end of file. Before this
    /// end's FIN, Linux reports a reset as `EPIPE` exactly if the peer's FIN came first.
    fn write(&self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.write(slices)
    }

    fn finish(&self) -> io::Result<()> {
        self.0.shut_down_writes()
    }

    fn set_reset_on_close(&self, is_enabled: bool) {
        // If this fails the socket is already broken, and closing it is all that is left.
        let _ = self.0.set_option(SocketOption::ResetOnClose(is_enabled));
    }

    fn count_unread_bytes(&self) -> usize {
        self.0.count_unread_bytes()
    }

    fn count_unconfirmed_bytes(&self) -> u64 {
        (self.0.count_unacknowledged_bytes()).map_or(u64::MAX, |byte_count| byte_count as u64)
    }

    fn is_connected(&self) -> bool {
        self.0.is_connected()
    }

    /// The expired socket of a peer that has closed answers a keepalive probe with a reset.
    fn has_peer_closed(&self) -> bool {
        !self.0.is_connected() && self.0.has_unanswered_probe()
    }

    fn get_event_source(&self) -> EventSource<'_> {
        EventSource::Socket(&self.0)
    }
}
