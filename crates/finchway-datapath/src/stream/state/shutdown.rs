//! Ends a stream of a client or hidden service that stops: its reset follows the data that was accepted.

use std::time::{Duration, Instant};

use finchway_protocol::reason::ResetReason;

use super::{Side, StreamState};
use crate::stream::ending::{EndingEvent, PeerState};

/// How long the stream passes data on before it discards the rest. This outlasts a teardown.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

/// A far end cannot see whether its client has accepted more of an upload. It assumes so until its
/// input has paused for this long, which covers the round trip of a credit.
const INPUT_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// This much input restarts [`FLUSH_TIMEOUT`] at a far end, so that an upload completes.
const UPLOAD_PROGRESS_BYTES: u64 = 16 << 10;

pub(super) struct Shutdown {
    deadline: Instant,
    /// The received offset when `deadline` was set.
    deadline_offset: u64,
    /// The latest time at which input may have been on its way, and the received offset then.
    last_input: (Instant, u64),
}

impl StreamState {
    pub fn start_shutdown(&mut self, now: Instant) {
        // A service that stops withdraws its descriptor over such streams, which have their own timeout.
        if self.shutdown.is_none()
            && !matches!(&self.side, Side::Client(client) if client.is_for_descriptor())
        {
            let offset = self.receiver.get_received_offset();
            self.shutdown = Some(Box::new(Shutdown {
                deadline: now + FLUSH_TIMEOUT,
                deadline_offset: offset,
                last_input: (now, offset),
            }));
        }
    }

    /// After [`Self::start_shutdown`], ends the stream once its socket holds no data, so that the reset
    /// follows what has been read. Returns the reason if the stream is to be discarded instead.
    pub fn update_shutdown(&mut self, now: Instant) -> Option<ResetReason> {
        self.shutdown.as_ref()?;
        self.connection.as_ref()?;
        let is_far_end = matches!(self.side, Side::Far(_));
        let waits_for_circuit = self.detached_since.is_some()
            && self.needs_circuit()
            && !self.is_draining()
            && !(is_far_end && (self.is_expendable(now) || self.get_pending_reset().is_some()));
        let holds_accepted_data = is_far_end && self.holds_accepted_data();
        let is_output_flushed = self.is_output_flushed();
        let offset = self.receiver.get_received_offset();

        let shutdown = self.shutdown.as_mut()?;
        let is_uploading = is_far_end && offset - shutdown.deadline_offset >= UPLOAD_PROGRESS_BYTES;
        if waits_for_circuit || holds_accepted_data || is_uploading {
            (shutdown.deadline, shutdown.deadline_offset) = (now + FLUSH_TIMEOUT, offset);
        }
        if waits_for_circuit || !is_output_flushed || offset > shutdown.last_input.1 {
            shutdown.last_input = (now, offset);
        }
        let is_expired = now >= shutdown.deadline;
        let is_output_complete =
            is_output_flushed && (!is_far_end || now - shutdown.last_input.0 >= INPUT_IDLE_TIMEOUT);

        // The client has its end of file, which `ConnectionReset` would turn into an abort.
        if is_far_end && self.sender.is_finished() {
            return (is_expired || is_output_complete).then_some(ResetReason::UnknownToken);
        }
        if is_output_complete {
            self.close_empty_connection(now);
        }
        (is_expired || self.awaits_reply()).then_some(ResetReason::ConnectionReset)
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
