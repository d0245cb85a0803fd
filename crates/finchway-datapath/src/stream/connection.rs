//! A stream's TCP connection to the application or the destination.

use std::{
    io::{self, IoSlice},
    time::{Duration, Instant},
};

use finchway_protocol::{reason::ResetReason, stream::StreamSender};
use finchway_scheduler::priority::FlowId;

use crate::{
    ingress::{KERNEL_BUFFER_BYTES, StreamInput},
    socket::{Pacing, Readiness, Socket, SocketOption, allow_would_block},
};

/// Below the 60 s after which some firewalls forget an idle connection.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);

pub(crate) struct Connection {
    pub socket: Socket,
    pub pacing: Pacing,
    /// The socket index, and the flow if paced, on the current worker.
    pub registration: Option<(usize, Option<FlowId>)>,
    is_readable: bool,
    is_writable: bool,
    /// An end of file or an error follows the unread bytes, and will raise no further event.
    is_read_closed: bool,
    is_read_finished: bool,
    has_keepalive: bool,
    pub(super) failure: Option<(Failure, Instant)>,
    pub input: StreamInput,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Failure {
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
    pub fn new(socket: Socket, pacing: Pacing) -> Self {
        Self {
            input: StreamInput::new(&*socket),
            socket,
            pacing,
            registration: None,
            is_readable: false,
            is_writable: true,
            is_read_closed: false,
            is_read_finished: false,
            has_keepalive: false,
            failure: None,
        }
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub fn get_flow(&self) -> Option<FlowId> {
        self.registration?.1
    }

    pub fn get_peer_port(&self) -> Option<u16> {
        Some(self.socket.get_peer_address()?.port())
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

    pub fn close_gracefully(self) {
        // If this fails the socket is already broken, and closing it is all that is left.
        let _ = self.socket.set_option(SocketOption::ResetOnClose(false));
    }

    pub fn bound_send_buffer(&self) -> io::Result<()> {
        // Egress replaces this with its own limits on a paced socket.
        self.socket
            .set_option(SocketOption::UnsentLowWater(KERNEL_BUFFER_BYTES))
    }

    pub fn handle_readiness(&mut self, readiness: Readiness, now: Instant) {
        self.is_readable |= readiness.is_readable || readiness.is_read_closed;
        self.is_read_closed |= readiness.is_read_closed;
        self.is_writable |= readiness.is_writable;
        if readiness.has_error
            && let Some(error) = self.socket.take_error()
        {
            self.record_error(&error, now);
        }
    }

    /// Returns whether bytes may have arrived since the previous call.
    pub fn take_readiness(&mut self) -> bool {
        std::mem::take(&mut self.is_readable) && !self.is_read_finished
    }

    pub fn is_read_closed(&self) -> bool {
        self.is_read_closed
    }

    pub fn is_read_finished(&self) -> bool {
        self.is_read_finished
    }

    pub fn accepts_data(&self) -> bool {
        self.is_writable && !self.input.is_request_held()
    }

    /// Writes up to `limit` bytes of `front` and then `back`, and returns their count.
    pub fn write_data(
        &mut self,
        (front, back): (&[u8], &[u8]),
        limit: usize,
        now: Instant,
    ) -> usize {
        let front = &front[..front.len().min(limit)];
        let back = &back[..back.len().min(limit - front.len())];
        match allow_would_block(
            self.socket
                .write(&[IoSlice::new(front), IoSlice::new(back)]),
        ) {
            Ok(written) => {
                let byte_count = written.unwrap_or(0);
                self.is_writable = byte_count == front.len() + back.len();
                byte_count
            }
            Err(error) => {
                self.record_error(&error, now);
                0
            }
        }
    }

    pub fn record_abort(&mut self, now: Instant) {
        self.failure = Some((Failure::Aborted, now));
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
        (self.is_readable, self.is_read_closed) = (true, true);
        self.is_writable = false;
    }

    /// Reads or peeks once, through `buffer` into `sender`. Returns whether the socket had data.
    pub fn read_into(
        &mut self,
        sender: &mut StreamSender,
        buffer: &mut [u8],
        is_peek: bool,
        now: Instant,
    ) -> bool {
        match allow_would_block(self.input.read_bytes(&*self.socket, buffer, is_peek)) {
            Ok(None) => {}
            Ok(Some(None)) => {
                self.is_read_finished = true;
                if !matches!(self.failure, Some((Failure::Local, _))) {
                    sender.push_end();
                }
            }
            Ok(Some(Some(data))) => {
                sender.push_data(data);
                return true;
            }
            Err(error) => {
                self.is_read_finished = true;
                self.record_error(&error, now);
            }
        }
        false
    }
}
