//! Ends a stream of a client or hidden service that stops: its reset follows the data that was accepted.

use std::time::{Duration, Instant};

use finchway_protocol::reason::ResetReason;

use super::{Side, StreamState};
use crate::stream::ending::{EndingEvent, PeerState};

/// How long the stream passes data on before it discards the rest. This outlasts a teardown.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

/// A far end resets a stream without an upload once its client has sent a receipt, and its input has
/// paused for this long. An upload may only wait for credit, so it gets [`FLUSH_TIMEOUT`].
const INPUT_IDLE_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_UPLOAD_BYTES: u64 = 16 << 10;

/// This much of a transfer restarts [`FLUSH_TIMEOUT`] at a far end. Keystrokes stay below it.
const PROGRESS_BYTES: u64 = 2 << 10;

/// A server that has closed can have this much in its own send buffer, with its FIN behind it. That is
/// twice the default maximum of `tcp_wmem`.
const MAX_HIDDEN_REPLY_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy)]
struct Offsets {
    received: u64,
    /// Credit limits this. Acknowledgements of a slow transfer are 10 s apart.
    sent: u64,
}

/// What the streams of one circuit, and of all, have received during their shutdown. A stream's own
/// data may wait behind that.
#[derive(Clone, Copy, Default)]
pub(crate) struct SharedInput {
    pub circuit_bytes: u64,
    pub worker_bytes: u64,
}

pub(super) struct Shutdown {
    deadline: Instant,
    start_offsets: Offsets,
    /// Those when `deadline` was set.
    deadline_offsets: Offsets,
    deadline_input: SharedInput,
    /// The latest time at which input may have been on its way, and the circuit's input then.
    last_input: (Instant, u64),
    start_time: Instant,
    /// A client that was paused reads its sockets only after its receipt. So input may follow that by
    /// as long as it took, up to [`INPUT_IDLE_TIMEOUT`].
    receipt_margin_end: Instant,
}

impl StreamState {
    pub fn start_shutdown(&mut self, now: Instant) {
        // A service that stops withdraws its descriptor over such streams, which have their own timeout.
        if self.shutdown.is_none()
            && !matches!(&self.side, Side::Client(client) if client.is_for_descriptor())
        {
            let offsets = self.get_shutdown_offsets();
            self.shutdown = Some(Box::new(Shutdown {
                deadline: now + FLUSH_TIMEOUT,
                start_offsets: offsets,
                deadline_offsets: offsets,
                deadline_input: SharedInput::default(),
                last_input: (now, 0),
                start_time: now,
                receipt_margin_end: now,
            }));
        }
    }

    pub fn is_shutting_down(&self) -> bool {
        self.shutdown.is_some()
    }

    /// Returns whether this far end is shutting down, and its client may hold data for it.
    pub fn needs_shutdown_receipt(&self) -> bool {
        self.shutdown.is_some()
            && matches!(self.side, Side::Far(_))
            && !self.receiver.is_ended()
            && self.get_pending_reset().is_none()
    }

    /// After [`Self::start_shutdown`], ends the stream once its socket holds no data, so that the reset
    /// follows what has been read. Returns the reason if the stream is to be discarded instead.
    pub fn update_shutdown(
        &mut self,
        awaits_receipt: bool,
        input: SharedInput,
        now: Instant,
    ) -> Option<ResetReason> {
        self.shutdown.as_ref()?;
        let connection = self.connection.as_ref()?;
        let is_far_end = matches!(self.side, Side::Far(_));
        let waits_for_circuit = self.detached_since.is_some()
            && self.needs_circuit()
            && !self.is_draining()
            && !(is_far_end && (self.is_expendable(now) || self.get_pending_reset().is_some()));
        let holds_accepted_data = is_far_end && self.holds_accepted_data();
        let is_output_flushed = self.is_output_flushed();
        let has_backlog =
            connection.io.count_unread_bytes() > connection.input.get_retained_bytes();
        let offsets = self.get_shutdown_offsets();

        let shutdown = self.shutdown.as_mut()?;
        let (start, previous) = (shutdown.start_offsets, shutdown.deadline_offsets);
        let expects_input = !self.receiver.is_ended();
        let has_progress = offsets.received >= previous.received + PROGRESS_BYTES
            || (expects_input
                && input.circuit_bytes != shutdown.deadline_input.circuit_bytes
                && input.worker_bytes >= shutdown.deadline_input.worker_bytes + PROGRESS_BYTES)
            || (has_backlog
                && offsets.sent >= previous.sent + PROGRESS_BYTES
                && offsets.sent < start.sent + MAX_HIDDEN_REPLY_BYTES);
        if waits_for_circuit
            || awaits_receipt
            || holds_accepted_data
            || (is_far_end && has_progress)
        {
            (shutdown.deadline, shutdown.deadline_offsets) = (now + FLUSH_TIMEOUT, offsets);
            shutdown.deadline_input = input;
        }
        if waits_for_circuit
            || !is_output_flushed
            || (expects_input && input.circuit_bytes != shutdown.last_input.1)
        {
            shutdown.last_input = (now, input.circuit_bytes);
        }
        if awaits_receipt {
            shutdown.receipt_margin_end = now + INPUT_IDLE_TIMEOUT.min(now - shutdown.start_time);
        }
        let is_expired = now >= shutdown.deadline;
        let may_be_upload = expects_input
            && (offsets.received > start.received
                || offsets.received >= MIN_UPLOAD_BYTES
                || input.circuit_bytes >= PROGRESS_BYTES);
        let is_input_idle = !may_be_upload
            && now - shutdown.last_input.0 >= INPUT_IDLE_TIMEOUT
            && now > shutdown.receipt_margin_end;
        let is_output_complete = is_output_flushed && (!is_far_end || is_input_idle);

        // The client has its end of file, which `ConnectionReset` would turn into an abort.
        if is_far_end && self.sender.is_finished() {
            return (is_expired || is_output_complete).then_some(ResetReason::UnknownToken);
        }
        if is_output_complete {
            self.close_empty_connection(now);
        }
        (is_expired || self.awaits_reply()).then_some(ResetReason::ConnectionReset)
    }

    fn get_shutdown_offsets(&self) -> Offsets {
        Offsets {
            received: self.receiver.get_received_offset(),
            sent: self.sender.get_sent_offset(),
        }
    }

    /// Returns whether a far end still has to deliver a complete reply, or a part of an upload. Their
    /// senders may have closed, and would not notice a loss.
    fn holds_accepted_data(&self) -> bool {
        let has_reply = (self.connection.as_ref()).is_some_and(|server| server.is_read_closed())
            && !self.sender.is_finished()
            && self.detached_since.is_none()
            && !self.is_draining();
        has_reply
            || self.receiver.get_undelivered_bytes() > 0
            || (self.receiver.is_ended() && !self.is_output_flushed())
    }

    fn close_empty_connection(&mut self, now: Instant) {
        // Without its acknowledgement, input would draw a reset behind a complete download.
        let awaits_acknowledgement = self.receiver.is_ended()
            && !self.sender.is_ended()
            && self.sender.get_buffered_bytes() > 0;
        if !awaits_acknowledgement
            && self.ending.get_peer_state() != PeerState::Complete
            && let Some(connection) = &mut self.connection
            && (connection.is_read_finished()
                || (!connection.is_read_closed()
                    && connection.io.count_unread_bytes() == connection.input.get_retained_bytes()))
        {
            if !connection.has_failed() {
                self.ending.handle_event(EndingEvent::ShutDown, now);
            }
            connection.finish_reads();
            connection.record_failure();
        }
    }
}
