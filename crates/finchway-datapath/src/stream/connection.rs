//! A stream's connection to the application or the destination.

mod saved;

use std::{
    io::{self, IoSlice},
    sync::Arc,
    time::Duration,
};

use finchway_protocol::stream::StreamSender;
use finchway_scheduler::priority::FlowId;
use serde::{Deserialize, Serialize};

pub(crate) use self::saved::SavedConnection;
use crate::{
    ingress::{KERNEL_BUFFER_BYTES, StreamInput},
    socket::{Pacing, Readiness, SocketIo, SocketOption, allow_would_block},
    stream::io::{EventSource, StreamIo},
};

/// Below the 60 s after which some firewalls forget an idle connection.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);

/// The direction toward the application or server.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum OutputState {
    Open,
    EndSent,
    /// The connection takes no more data. Its unread bytes, and an end of file behind them, are
    /// still valid.
    Failed,
    /// As `Failed`, after this end's end of file.
    FailedAfterEnd,
    /// As `Failed`, but a write has consumed the error, so reads return a false end of file.
    FailedWithTruncatedInput,
}

pub(crate) struct Connection {
    pub io: Arc<dyn StreamIo>,
    pub pacing: Pacing,
    /// The socket index, and the flow if paced, on the current worker.
    pub registration: Option<(usize, Option<FlowId>)>,
    is_readable: bool,
    is_writable: bool,
    /// An end of file or an error follows the unread bytes, and will raise no further event.
    is_read_closed: bool,
    is_read_finished: bool,
    has_keepalive: bool,
    resets_on_close: bool,
    output_state: OutputState,
    pub input: StreamInput,
}

impl Connection {
    pub fn new(io: Arc<dyn StreamIo>, pacing: Pacing) -> Self {
        Self {
            input: StreamInput::new(&*io),
            io,
            pacing,
            registration: None,
            is_readable: false,
            is_writable: true,
            is_read_closed: false,
            is_read_finished: false,
            has_keepalive: false,
            resets_on_close: true,
            output_state: OutputState::Open,
        }
    }

    pub fn has_failed(&self) -> bool {
        !matches!(self.output_state, OutputState::Open | OutputState::EndSent)
    }

    pub fn get_flow(&self) -> Option<FlowId> {
        self.registration?.1
    }

    /// Returns the index under which egress knows the connection's TCP socket.
    pub fn get_egress_index(&self) -> Option<usize> {
        let (index, flow) = self.registration?;
        (flow.is_some() && self.io.get_socket().is_some()).then_some(index)
    }

    pub fn get_peer_port(&self) -> Option<u16> {
        Some(self.io.get_socket()?.get_peer_address()?.port())
    }

    pub fn has_loopback_peer(&self) -> bool {
        (self.io.get_socket()).is_some_and(|socket| socket.has_loopback_peer())
    }

    /// Returns the input and the socket of a connection whose window is paced.
    pub fn split_paced_input(&mut self) -> (&mut StreamInput, &dyn SocketIo) {
        let socket = self.io.get_socket().expect("only a socket is paced");
        (&mut self.input, socket)
    }

    /// See [`StreamIo::count_unconfirmed_bytes`].
    pub fn read_unconfirmed_bytes(&self) -> u64 {
        self.io.count_unconfirmed_bytes()
    }

    /// Writes a few bytes to a socket whose send buffer is still empty.
    pub fn write_reply(&mut self, reply: &[u8]) {
        self.write_data((reply, &[]), usize::MAX);
    }

    /// Passes no more input on.
    pub fn finish_reads(&mut self) {
        // Peeked bytes have been passed on, but would turn a close into a reset.
        self.input.end_retention();
        while let length @ 1.. = self.input.compute_read_length(0)
            && let Ok(Some(_)) = (self.input).read_bytes(&*self.io, &mut vec![0; length], false)
        {
        }
        self.is_read_finished = true;
    }

    /// Drops input after [`Self::finish_reads`], because a peer that is blocked in a write may not
    /// read what it is still owed. Returns the byte count.
    pub fn discard_input(&mut self, buffer: &mut [u8], limit: usize) -> usize {
        self.input.stop_counting(&*self.io);
        let mut total_bytes = 0;
        while total_bytes < limit {
            let length = buffer.len().min(limit - total_bytes);
            match allow_would_block(self.io.read(&mut buffer[..length])) {
                Ok(Some(byte_count @ 1..)) => total_bytes += byte_count,
                Ok(_) => break,
                Err(_) => {
                    self.record_failure();
                    break;
                }
            }
        }
        total_bytes
    }

    pub fn set_keepalive(&mut self, is_enabled: bool) {
        let option = match is_enabled {
            true => SocketOption::Keepalive(KEEPALIVE_IDLE_TIME),
            false => SocketOption::NoKeepalive,
        };
        if is_enabled != self.has_keepalive
            && let Some(socket) = self.io.get_socket()
            && socket.set_option(option).is_ok()
        {
            self.has_keepalive = is_enabled;
        }
    }

    pub fn write_end(&mut self) {
        match self.io.finish() {
            Ok(()) => self.output_state = OutputState::EndSent,
            Err(_) => self.record_failure(),
        }
    }

    /// Returns whether the peer's TCP has acknowledged all data, and at most the FIN behind it remains.
    pub fn has_delivered_all_data(&self) -> bool {
        matches!(
            self.output_state,
            OutputState::EndSent | OutputState::FailedAfterEnd
        ) && self.read_unconfirmed_bytes() <= 1
    }

    pub fn close_gracefully(mut self) {
        self.set_reset_on_close(false);
    }

    pub fn set_reset_on_close(&mut self, is_enabled: bool) {
        if std::mem::replace(&mut self.resets_on_close, is_enabled) != is_enabled {
            self.io.set_reset_on_close(is_enabled);
        }
    }

    pub fn bound_send_buffer(&self) -> io::Result<()> {
        // Egress replaces this with its own limits on a paced socket.
        let option = SocketOption::UnsentLowWater(KERNEL_BUFFER_BYTES);
        (self.io.get_socket()).map_or(Ok(()), |socket| socket.set_option(option))
    }

    /// Takes the readiness of a connection without a socket.
    pub fn poll_readiness(&mut self) {
        if let EventSource::Commands(source) = self.io.get_event_source() {
            self.handle_readiness(source.poll_readiness());
        }
    }

    pub fn handle_readiness(&mut self, readiness: Readiness) {
        self.is_readable |= readiness.is_readable || readiness.is_read_closed;
        self.is_read_closed |= readiness.is_read_closed;
        self.is_writable |= readiness.is_writable;
        // The error stays in the socket. A read reports it only if no FIN preceded it, whereas its
        // code does not show that once this end has sent a FIN too.
        if readiness.has_error && !self.io.is_connected() {
            self.record_failure();
        }
    }

    pub fn is_readable(&self) -> bool {
        self.is_readable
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
        self.is_writable && !self.has_failed() && !self.input.is_request_held()
    }

    /// Writes up to `limit` bytes of `front` and then `back`, and returns their count.
    pub fn write_data(&mut self, (front, back): (&[u8], &[u8]), limit: usize) -> usize {
        if self.has_failed() {
            return 0;
        }
        let front = &front[..front.len().min(limit)];
        let back = &back[..back.len().min(limit - front.len())];
        match allow_would_block(self.io.write(&[IoSlice::new(front), IoSlice::new(back)])) {
            Ok(written) => {
                let byte_count = written.unwrap_or(0);
                self.is_writable = byte_count == front.len() + back.len();
                self.input.select_ack_mode(&*self.io);
                byte_count
            }
            Err(error) => {
                if error.kind() != io::ErrorKind::BrokenPipe {
                    self.output_state = OutputState::FailedWithTruncatedInput;
                }
                self.record_failure();
                0
            }
        }
    }

    pub fn record_failure(&mut self) {
        (self.is_readable, self.is_read_closed) = (true, true);
        self.output_state = match self.output_state {
            OutputState::Open => OutputState::Failed,
            OutputState::EndSent => OutputState::FailedAfterEnd,
            state => state,
        };
    }

    /// Reads or peeks once, through `buffer` into `sender`. Returns whether the socket had data.
    pub fn read_into(
        &mut self,
        sender: &mut StreamSender,
        buffer: &mut [u8],
        is_peek: bool,
    ) -> bool {
        if (self.io.get_socket()).is_some_and(|socket| socket.is_changing_window()) {
            return false;
        }
        match allow_would_block(self.input.read_bytes(&*self.io, buffer, is_peek)) {
            // With a pending signal, Linux returns this at an urgent mark too.
            Ok(None) => {
                self.is_read_finished = self.has_failed() && self.input.get_pending_bytes() == 0
            }
            Ok(Some(None)) => {
                self.is_read_finished = true;
                if self.output_state != OutputState::FailedWithTruncatedInput {
                    sender.push_end();
                }
            }
            Ok(Some(Some(data))) => {
                sender.push_data(data);
                return true;
            }
            Err(_) => {
                self.is_read_finished = true;
                self.record_failure();
            }
        }
        false
    }
}
