//! A stream's TCP connection to the application or the destination.

mod read;

use std::{
    io::{self, IoSlice, Write},
    net::{Shutdown, TcpStream},
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::reason::ResetReason;
use finchway_scheduler::priority::FlowId;
use mio::event::Event;
use socket2::{SockRef, TcpKeepalive};

use super::{
    FlowOwner, SocketOwner, Worker,
    stream_state::{Side, StreamState},
};
use crate::{
    Pacing,
    receive_buffer::{KERNEL_BUFFER_BYTES, ReceiveBuffer, read_buffered_byte_count},
    table::Key,
    tcp_info::read_unacknowledged_bytes,
    tls_session::allow_would_block,
};

/// How long data that preceded a failure may wait to be passed on before the reset follows.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

/// An application with this many unread bytes in a failed stream is taken to be blocked in a write.
const BLOCKED_WRITER_BYTES: usize = 24 * 1024;

/// A peer that has closed its socket looks like one that has closed only its sending direction. If
/// the stream then stays silent, only a keepalive probe shows that the peer is gone.
const HALF_CLOSED_KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(30));

/// A download begins with one of a stream's first requests: a TLS handshake precedes it with one or two.
/// A stream that sends more bytes than those requests have is an upload.
const SPACED_REQUEST_COUNT: u8 = 3;
const MAX_SPACED_BYTES: u64 = 4 * 1024;

pub(super) struct Connection {
    socket: Arc<TcpStream>,
    pacing: Pacing,
    /// The socket index, and the flow if paced, on the current worker.
    registration: Option<(usize, Option<FlowId>)>,
    is_readable: bool,
    is_writable: bool,
    is_read_finished: bool,
    has_keepalive: bool,
    request: Request,
    /// How many more requests pass through the request queue.
    spaced_request_count: u8,
    failure: Option<(Failure, Instant)>,
    pub receive_buffer: ReceiveBuffer,
}

/// Where the undelivered bytes are, relative to the [request queue](super::request_queue).
#[derive(Clone, Copy, PartialEq, Eq)]
enum Request {
    Absent,
    Queued,
    Released,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Failure {
    /// The socket failed. An end of file that a later read returns is an artefact of the failure.
    Local,
    /// The socket failed after its peer had closed it, so its unread bytes are complete.
    LocalAfterEnd,
    /// The other end of the stream has failed, or cannot be reached.
    Remote(ResetReason),
}

impl Connection {
    pub fn new(socket: Arc<TcpStream>, pacing: Pacing, now: Instant) -> Self {
        Self {
            receive_buffer: ReceiveBuffer::new(&socket, pacing, now),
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
            .expect_answer(&self.socket, is_enforced, now);
    }

    pub fn get_flow(&self) -> Option<FlowId> {
        self.registration?.1
    }

    pub fn get_peer_port(&self) -> Option<u16> {
        Some(self.socket.peer_addr().ok()?.port())
    }

    /// Returns the written bytes, and the FIN, that the peer's TCP has not acknowledged.
    pub fn read_unconfirmed_bytes(&self) -> u64 {
        read_unacknowledged_bytes(&self.socket).map_or(u64::MAX, |byte_count| byte_count as u64)
    }

    /// Writes a few bytes to a socket whose send buffer is still empty.
    pub fn write_reply(&mut self, reply: &[u8], now: Instant) {
        if let Err(error) = (&*self.socket).write_all(reply) {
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
            || SockRef::from(&self.socket)
                .set_tcp_keepalive(&HALF_CLOSED_KEEPALIVE)
                .is_ok();
    }

    pub fn trim_receive_buffer(&self) {
        self.receive_buffer.trim_size(&self.socket);
    }

    pub fn close_gracefully(self) {
        // If this fails the socket is already broken, and closing it is all that is left.
        let _ = SockRef::from(&self.socket).set_linger(None);
    }

    fn bound_send_buffer(&self) -> io::Result<()> {
        // The write gate replaces this with its own limits on a paced socket.
        SockRef::from(&self.socket).set_tcp_notsent_lowat(KERNEL_BUFFER_BYTES as u32)
    }

    fn record_error(&mut self, error: &io::Error, now: Instant) {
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

impl StreamState {
    /// Returns the reason if the stream has failed, and has passed on the data that preceded the
    /// failure or run out of time for it. Complete data gets more time for as long as it moves.
    pub fn find_flushed_failure(&self, now: Instant) -> Option<ResetReason> {
        let connection = self.connection.as_ref()?;
        let (failure, failed_at) = connection.failure?;
        let has_timed_out = |has_complete_data: bool| {
            now - failed_at >= FLUSH_TIMEOUT
                && (!has_complete_data || now - self.last_progress_at >= FLUSH_TIMEOUT)
        };
        let Failure::Remote(reason) = failure else {
            let is_sent = connection.is_read_finished
                && self.sender.get_unsent_bytes() == 0
                && !self.sender.has_messages();
            return (is_sent || has_timed_out(failure == Failure::LocalAfterEnd))
                .then_some(ResetReason::ConnectionReset);
        };
        let is_delivered =
            self.receiver.get_undelivered_bytes() == 0 && connection.read_unconfirmed_bytes() == 0;
        // The client has acknowledged its undelivered data, so it waits for the application without
        // a limit, unless that is itself blocked in a write.
        let may_discard = || match self.side {
            Side::Client(_) => read_buffered_byte_count(&connection.socket) >= BLOCKED_WRITER_BYTES,
            Side::Far(_) => true,
        };
        (is_delivered || (has_timed_out(self.receiver.is_ended()) && may_discard()))
            .then_some(reason)
    }

    /// Returns whether the stream has no credit, and more data than it has read.
    pub fn is_blocked_on_credit(&self) -> bool {
        self.sender.get_sendable_bytes() == 0
            && self
                .connection
                .as_ref()
                .is_some_and(|connection| connection.receive_buffer.get_unread_bytes() > 0)
    }

    pub fn can_deliver_data(&self) -> bool {
        self.receiver.get_undelivered_bytes() > 0
            && self.connection.as_ref().is_some_and(|connection| {
                connection.is_writable && connection.request == Request::Released
            })
    }
}

impl Worker {
    /// Registers the stream's socket, if it has one. On failure, closes the stream and returns false.
    pub(super) fn register_connection(&mut self, key: Key) -> bool {
        let Some(mut connection) = self.streams[key].connection.take() else {
            return true;
        };
        let registration = connection.bound_send_buffer().and_then(|()| {
            self.register_socket(
                &connection.socket,
                SocketOwner::Stream(key),
                connection.pacing,
            )
        });
        match registration {
            Ok(index) => {
                let flow = (connection.pacing == Pacing::Paced)
                    .then(|| self.scheduler.add_flow(index, FlowOwner::Socket));
                connection.registration = Some((index, flow));
                self.streams[key].connection = Some(connection);
                true
            }
            Err(error) => {
                tracing::debug!(%error, "cannot register a stream's socket");
                drop(connection);
                self.close_stream(key, Err(ResetReason::ConnectionReset));
                false
            }
        }
    }

    pub(super) fn deregister_connection(&mut self, key: Key) {
        if let Some(connection) = &mut self.streams[key].connection
            && let Some((index, flow)) = connection.registration.take()
        {
            // The request queue does not follow a stream to another worker.
            (connection.request, connection.spaced_request_count) = (Request::Released, 0);
            if let Some(flow) = flow {
                self.scheduler.remove_flow(flow);
            }
            self.deregister_socket(index);
        }
    }

    pub(super) fn handle_stream_event(&mut self, key: Key, event: &Event) {
        self.unblock_socket(event.token().0);
        let connection = self.streams[key]
            .connection
            .as_mut()
            .expect("the socket is registered");
        connection.is_readable |= event.is_readable() || event.is_read_closed();
        connection.is_writable |= event.is_writable();
        if event.is_error()
            && let Ok(Some(error)) | Err(error) = connection.socket.take_error()
        {
            connection.record_error(&error, self.now);
        }
        self.deliver_stream_data(key);
        self.count_unread_bytes(key);
    }

    /// Writes received data to an unpaced socket, or schedules it for a paced one.
    pub(super) fn deliver_stream_data(&mut self, key: Key) {
        let Some(stream) = self.streams.get_mut(key) else {
            return;
        };
        if let Some(connection) = &mut stream.connection
            && connection.request == Request::Absent
            && stream.receiver.get_undelivered_bytes() > 0
        {
            connection.request = Request::Queued;
            self.request_queue.push_stream(key);
        }
        match stream.connection.as_ref().and_then(Connection::get_flow) {
            Some(flow) if stream.can_deliver_data() => self.scheduler.mark_ready(flow, self.now),
            _ => _ = self.write_stream_data(key, usize::MAX),
        }
        self.update_stream(key);
    }

    /// Writes up to `limit` received bytes and then a due end of stream. Returns the byte count.
    pub(super) fn write_stream_data(&mut self, key: Key, limit: usize) -> usize {
        let stream = &mut *self.streams[key];
        let can_deliver_data = stream.can_deliver_data();
        let Some(connection) = &mut stream.connection else {
            return 0;
        };
        let mut byte_count = 0;
        if can_deliver_data {
            let (front, back) = stream.receiver.peek_data();
            let front = &front[..front.len().min(limit)];
            let back = &back[..back.len().min(limit - front.len())];
            match allow_would_block(
                (&*connection.socket).write_vectored(&[IoSlice::new(front), IoSlice::new(back)]),
            ) {
                Ok(written) => {
                    byte_count = written.unwrap_or(0);
                    connection.is_writable = byte_count == front.len() + back.len();
                }
                Err(error) => connection.record_error(&error, self.now),
            }
        }
        if byte_count > 0 {
            stream
                .receiver
                .record_delivered(byte_count, self.memory.get_spare_bytes(), self.now);
            stream.last_progress_at = self.now;
            if connection.spaced_request_count > 0
                && stream.receiver.get_undelivered_bytes() == 0
                && stream.receiver.get_delivered_offset() < MAX_SPACED_BYTES
            {
                connection.request = Request::Absent;
            }
        }
        if stream.receiver.take_end()
            && let Err(error) = connection.socket.shutdown(Shutdown::Write)
        {
            connection.record_error(&error, self.now);
        }
        byte_count
    }
}
