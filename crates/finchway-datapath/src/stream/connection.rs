//! A stream's TCP connection to the application or the destination.

use std::{
    io::{self, IoSlice},
    time::{Duration, Instant},
};

use finchway_protocol::{reason::ResetReason, stream::StreamSender};
use finchway_scheduler::priority::FlowId;

use crate::{
    ingress::receive_buffer::{KERNEL_BUFFER_BYTES, ReceiveBuffer},
    socket::{Pacing, Socket, SocketOption, allow_would_block},
};

/// Below the 60 s after which some firewalls forget an idle connection.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);

/// A download begins with one of a stream's first requests: a TLS handshake precedes it with one or two.
/// A stream that sends more bytes than those requests have is an upload.
const SPACED_REQUEST_COUNT: u8 = 3;
pub(crate) const MAX_SPACED_BYTES: u64 = 4 * 1024;

pub(crate) struct Connection {
    pub socket: Socket,
    pub pacing: Pacing,
    /// The socket index, and the flow if paced, on the current worker.
    pub registration: Option<(usize, Option<FlowId>)>,
    pub is_readable: bool,
    pub is_writable: bool,
    pub is_read_finished: bool,
    has_keepalive: bool,
    pub request: Request,
    /// How many more requests pass through the request queue.
    pub spaced_request_count: u8,
    pub failure: Option<(Failure, Instant)>,
    pub receive_buffer: ReceiveBuffer,
}

/// Where the undelivered bytes are, relative to the request queue.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Request {
    Absent,
    Queued,
    Released,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Failure {
    /// The socket failed. An end of file that a later read returns is an artefact of the failure.
    Local,
    /// The socket failed after its peer had closed it, so its unread bytes are complete.
    LocalAfterEnd,
    /// This node is shutting down, and discards unsent data.
    Aborted,
    /// The other end of the stream has failed, or cannot be reached.
    Remote(ResetReason),
}

impl Connection {
    pub fn new(socket: Socket, pacing: Pacing, now: Instant) -> Self {
        Self {
            receive_buffer: ReceiveBuffer::new(&*socket, pacing, now),
            socket,
            pacing,
            registration: None,
            is_readable: false,
            is_writable: true,
            is_read_finished: false,
            has_keepalive: false,
            request: match pacing {
                Pacing::Paced => Request::Absent,
                Pacing::Unpaced => Request::Released,
            },
            spaced_request_count: u8::from(pacing == Pacing::Paced) * SPACED_REQUEST_COUNT,
            failure: None,
        }
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub fn release_request(&mut self, is_enforced: bool, now: Instant) {
        self.request = Request::Released;
        self.spaced_request_count = self.spaced_request_count.saturating_sub(1);
        self.receive_buffer
            .expect_answer(&*self.socket, is_enforced, now);
    }

    pub fn get_flow(&self) -> Option<FlowId> {
        self.registration?.1
    }

    pub fn get_peer_port(&self) -> Option<u16> {
        self.socket.get_peer_port()
    }

    /// Returns the written bytes, and the FIN, that the peer's TCP has not acknowledged.
    pub fn read_unconfirmed_bytes(&self) -> u64 {
        self.socket
            .count_unacknowledged_bytes()
            .map_or(u64::MAX, |byte_count| byte_count as u64)
    }

    /// Writes a few bytes to a socket whose send buffer is still empty.
    pub fn write_reply(&mut self, reply: &[u8], now: Instant) {
        if let Err(error) = self.socket.write(&[IoSlice::new(reply)]) {
            self.record_error(&error, now);
        }
    }

    /// Returns whether the socket can still take the data that has been received.
    pub fn record_remote_failure(&mut self, reason: ResetReason, now: Instant) -> bool {
        self.is_read_finished = true;
        matches!(
            self.failure.get_or_insert((Failure::Remote(reason), now)),
            (Failure::Remote(_), _)
        )
    }

    pub fn enable_keepalive(&mut self) {
        self.has_keepalive = self.has_keepalive
            || self
                .socket
                .set_option(SocketOption::Keepalive(KEEPALIVE_IDLE_TIME))
                .is_ok();
    }

    pub fn trim_receive_buffer(&self) {
        self.receive_buffer.trim_size(&*self.socket);
    }

    pub fn close_gracefully(self) {
        // If this fails the socket is already broken, and closing it is all that is left.
        let _ = self.socket.set_option(SocketOption::ResetOnClose(false));
    }

    pub fn bound_send_buffer(&self) -> io::Result<()> {
        // The write gate replaces this with its own limits on a paced socket.
        self.socket
            .set_option(SocketOption::UnsentLowWater(KERNEL_BUFFER_BYTES))
    }

    pub fn record_error(&mut self, error: &io::Error, now: Instant) {
        // Linux reports a reset as EPIPE exactly when the peer's FIN came first.
        let failure = match error.kind() {
            io::ErrorKind::BrokenPipe => Failure::LocalAfterEnd,
            _ => Failure::Local,
        };
        self.failure
            .take_if(|(failure, _)| matches!(failure, Failure::Remote(_)));
        self.failure.get_or_insert((failure, now));
        self.is_readable = true;
        self.is_writable = false;
    }
}

/// The effect of some reads.
#[derive(Default)]
pub(crate) struct ReadTotals {
    /// Bytes that had not been counted as arrived.
    pub new_bytes: usize,
    /// The peer may be permitted to send more.
    pub has_freed_space: bool,
}

impl Connection {
    /// Reads once, through `buffer` into `sender`.
    pub fn read_into(
        &mut self,
        sender: &mut StreamSender,
        buffer: &mut [u8],
        totals: &mut ReadTotals,
        now: Instant,
    ) {
        match allow_would_block(self.receive_buffer.read_socket(&*self.socket, buffer, now)) {
            Ok(None) => self.is_readable = false,
            Ok(Some(0)) => {
                self.is_read_finished = true;
                if !matches!(self.failure, Some((Failure::Local, _))) {
                    sender.push_end();
                }
            }
            Ok(Some(byte_count)) => {
                sender.push_data(&buffer[..byte_count]);
                totals.new_bytes += self.receive_buffer.record_read(byte_count, now);
                totals.has_freed_space = true;
            }
            Err(error) => {
                self.is_read_finished = true;
                self.record_error(&error, now);
            }
        }
    }
}
