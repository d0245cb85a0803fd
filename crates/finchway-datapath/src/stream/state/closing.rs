//! Decides from a stream's [`Ending`](crate::stream::ending::Ending), buffers and local connection
//! when it resets or closes.
//!
//! A failed connection ends the output, and its unread input still precedes the reset. A lost peer
//! ends the input, and the received data still precedes the reset of the connection.

use std::time::Instant;

use finchway_protocol::reason::ResetReason;

use super::{Side, StreamState};
use crate::stream::{
    connection::Connection,
    ending::{EndingEvent, PeerState, SendState},
};

/// What the owner of a stream has to do after a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EndingAction {
    /// Send the stream's messages, if it has any.
    Continue,
    /// As `Continue`, but close the local connection. The stream remains to carry its reset.
    ReleaseApplication,
    /// Take the stream off its circuit. Only local delivery remains.
    Complete,
    Close(Result<(), ResetReason>),
}

impl StreamState {
    /// Applies `event` to the states, and to the send buffer and the local connection.
    pub fn handle_ending_event(&mut self, event: EndingEvent, now: Instant) {
        self.ending.handle_event(event, now);
        if self.is_draining() {
            if self.sender.get_buffered_bytes() > 0 {
                self.ending.handle_event(EndingEvent::InputLost, now);
            }
            if let Some(connection) = &mut self.connection {
                connection.finish_reads();
            }
        }
        if self.is_draining() || self.ending.get_peer_state() == PeerState::Complete {
            self.sender.discard_data();
        }
    }

    /// Returns what follows from the present state, and queues a reset that has become due.
    pub fn poll_ending_action(&mut self, now: Instant) -> EndingAction {
        match self.ending.get_peer_state() {
            PeerState::AwaitingReceipt => {}
            _ if self.is_finished() => return EndingAction::Close(Ok(())),
            PeerState::Open | PeerState::Resetting(_) if self.is_acknowledged() => {
                return EndingAction::Complete;
            }
            _ => {}
        }
        let Some(reason) = self.find_due_reset() else {
            return EndingAction::Continue;
        };
        if self.needs_reset_confirmation() {
            self.ending.handle_event(EndingEvent::ResetDue(reason), now);
            if self.get_failure_reason().is_some() && self.is_output_flushed() {
                return EndingAction::ReleaseApplication;
            }
        } else if self.is_output_flushed() {
            return EndingAction::Close(Err(reason));
        }
        EndingAction::Continue
    }

    /// Returns whether each end has acknowledged the other's end of file.
    pub fn is_acknowledged(&self) -> bool {
        self.sender.is_finished() && self.has_acknowledged_end()
    }

    pub(super) fn has_acknowledged_end(&self) -> bool {
        self.receiver.is_end_acknowledgeable() && self.receiver.get_unacknowledged_bytes() == 0
    }

    /// Returns whether a client has just finished with an acknowledgement that needs a receipt. A far
    /// end needs none, since it answers a resume with `Completed`.
    pub fn record_final_acknowledgement(&mut self, now: Instant) -> bool {
        let needs_receipt = matches!(self.side, Side::Client(_))
            && self.ending.get_peer_state() == PeerState::Open
            && self.is_acknowledged()
            && !self.has_failed()
            && (self.attachment.as_ref())
                .is_some_and(|attachment| !attachment.has_acknowledged_before_end);
        if needs_receipt {
            self.handle_ending_event(EndingEvent::FinalAcknowledgementSent, now);
        }
        needs_receipt
    }

    pub fn needs_final_receipt(&self) -> bool {
        self.ending.get_peer_state() == PeerState::AwaitingReceipt
    }

    pub fn is_finished(&self) -> bool {
        (self.ending.get_peer_state() == PeerState::Complete || self.is_acknowledged())
            && self.receiver.is_end_delivered()
    }

    pub fn needs_circuit(&self) -> bool {
        !matches!(
            self.ending.get_peer_state(),
            PeerState::Complete | PeerState::Lost
        )
    }

    /// Returns whether the other end takes no more data.
    pub fn is_draining(&self) -> bool {
        self.ending.get_send_state() != SendState::Open
    }

    fn needs_socket_reset(&self) -> bool {
        matches!(self.ending.get_send_state(), SendState::Aborted(_))
    }

    pub(super) fn get_pending_reset(&self) -> Option<ResetReason> {
        match self.ending.get_peer_state() {
            PeerState::Resetting(reason) => Some(reason),
            _ => None,
        }
    }

    pub fn has_socket_failed(&self) -> bool {
        self.connection.as_ref().is_some_and(Connection::has_failed)
    }

    /// Returns whether the server has sent its FIN and taken all data. The reset with which its
    /// expired socket answers a late FIN then fails nothing.
    pub(super) fn has_server_finished(&self) -> bool {
        matches!(self.side, Side::Far(_))
            && self.sender.is_ended()
            && (self.connection.as_ref()).is_some_and(Connection::has_delivered_all_data)
    }

    pub fn has_failed(&self) -> bool {
        self.has_socket_failed() || self.get_failure_reason().is_some()
    }

    /// Returns the reason once this end has nothing more to send before the reset.
    pub fn get_failure_reason(&self) -> Option<ResetReason> {
        self.ending.get_failure_reason()
    }

    /// Returns whether a `Completed` from the far end shows that it has delivered everything. Once
    /// the socket has failed, it may only be the echo of this end's reset.
    pub fn accepts_completion(&self) -> bool {
        let has_undelivered_input =
            self.sender.get_buffered_bytes() > 0 || self.needs_socket_reset();
        self.receiver.is_end_acknowledgeable()
            && !(self.has_socket_failed() && has_undelivered_input)
    }

    /// Chooses between a reset and a graceful close in advance, since the process may be killed.
    pub fn update_close_mode(&mut self) {
        let is_graceful = self.may_close_gracefully();
        if let Some(connection) = &mut self.connection {
            connection.set_reset_on_close(!is_graceful);
        }
    }

    /// Returns whether the socket of a failed stream has got its end of file, and has lost no input.
    /// A reset would make some programs drop what they have not read, and their next write draws one anyway.
    pub fn may_close_gracefully(&self) -> bool {
        self.receiver.is_end_delivered()
            && !self.needs_socket_reset()
            && self.sender.get_buffered_bytes() == 0
            && (matches!(self.side, Side::Client(_)) || self.is_output_flushed())
    }

    /// Releases received data that no socket will take.
    pub fn discard_undeliverable_data(&mut self) {
        if self.has_socket_failed()
            || (self.connection.is_none() && self.get_failure_reason().is_some())
        {
            self.receiver.discard_data();
        }
    }

    /// Returns whether the socket's peer has acknowledged all that was received for it, or is gone.
    pub fn is_output_flushed(&self) -> bool {
        let Some(connection) = &self.connection else {
            return true;
        };
        let received_offset = self.receiver.get_received_offset();
        connection.has_failed()
            || received_offset == 0
            || (self.receiver.get_delivered_offset() == received_offset
                && connection.read_unconfirmed_bytes() == 0)
    }

    /// Returns the reason if the stream has failed, and has sent the data that preceded the failure.
    fn find_due_reset(&self) -> Option<ResetReason> {
        if let Some(reason) = self.get_failure_reason() {
            return Some(reason);
        }
        let connection = self.connection.as_ref()?;
        let is_sent = || {
            connection.is_read_finished()
                && self.sender.get_unsent_bytes() == 0
                && !self.sender.has_messages()
                // A client that has the reset never resumes, so a lost echo must not leave data behind.
                && (matches!(self.side, Side::Client(_)) || self.is_input_acknowledged())
        };
        // An application that leaves before its reply expects nothing to be delivered. After an early
        // reply, the reset waits for the confirmation, since a far end that is still connecting drops its data.
        if !connection.has_failed()
            || self.has_server_finished()
            || !((is_sent() && !self.is_unopened()) || self.awaits_reply())
        {
            return None;
        }
        let has_refused_nothing = self.receiver.get_delivered_offset()
            == self.receiver.get_received_offset()
            && connection.read_unconfirmed_bytes() == 0;
        let is_orderly =
            self.ending.get_receive_state().is_close_orderly() || connection.io.has_peer_closed();
        let is_closed = is_orderly && self.sender.is_ended() && has_refused_nothing;
        Some(match self.side {
            Side::Client(_) if is_closed => ResetReason::Completed,
            _ => ResetReason::ConnectionReset,
        })
    }

    pub(super) fn is_input_acknowledged(&self) -> bool {
        self.sender.get_buffered_bytes() == 0
            && (self.sender.is_finished() || !self.sender.is_ended())
    }

    pub fn awaits_reply(&self) -> bool {
        matches!(&self.side, Side::Client(client) if !client.has_replied())
    }

    fn is_unopened(&self) -> bool {
        matches!(&self.side, Side::Client(client) if !client.has_opened())
    }

    /// Returns whether a fault could still lose the reset, or the data before it.
    pub fn needs_reset_confirmation(&self) -> bool {
        // The other end may then have finished, and would not answer.
        let has_ended = self.sender.is_finished()
            && match self.side {
                Side::Client(_) => self.receiver.has_ever_acknowledged_end(),
                Side::Far(_) => self.receiver.is_end_acknowledgeable(),
            };
        let has_peer =
            !matches!(&self.side, Side::Client(client) if client.get_far_end().is_none());
        has_peer && self.needs_circuit() && !has_ended
    }

    /// An end of file before the success reply may come from an application that was killed before
    /// it could send its data. Its kernel then answers the reply with a reset, and never acknowledges it.
    pub fn release_held_end(&mut self) {
        if self.sender.has_held_end()
            && !self.is_unopened()
            && let Some(connection) = &self.connection
            && connection.read_unconfirmed_bytes() <= self.receiver.get_delivered_offset()
        {
            self.sender.hold_end(false);
        }
    }
}
