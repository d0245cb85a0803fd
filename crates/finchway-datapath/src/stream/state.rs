//! What a stream consists of, and which messages it has to send.

mod closing;
mod memory;
mod saved;
mod shutdown;
mod timers;

use std::{mem, time::Instant};

use finchway_protocol::{
    ProtocolError,
    cell::CellSize,
    message::{PayloadWriter, StreamToken},
    reason::ResetReason,
    stream::{DOWNLOAD_WINDOW, MAX_UNCONFIRMED_BYTES, StreamReceiver, StreamSender, UPLOAD_WINDOW},
};

pub(crate) use self::closing::EndingAction;
pub use self::saved::SavedStream;
pub(crate) use self::shutdown::SharedInput;
use self::{memory::BufferUsage, shutdown::Shutdown};
use crate::{
    history::{Event, History, StreamChange, StreamOffsets, derive_stream_name},
    memory::{Charge, MemoryAccount},
    socket::Readiness,
    stream::{
        attachment::{Attachment, AttachmentPhase},
        client_end::ClientEnd,
        connection::Connection,
        ending::{Ending, PeerState},
        far_end::FarEnd,
        traffic::StreamTraffic,
    },
    table::ChannelKey,
};

pub(crate) struct StreamState {
    /// The stream's name in the registry. At the far end it is the client's token.
    pub locator: StreamToken,
    pub epoch: u32,
    pub side: Side,
    pub sender: StreamSender,
    pub receiver: StreamReceiver,
    pub traffic: StreamTraffic,
    /// `None` while the far end is connecting, and once a client has released the application.
    pub connection: Option<Connection>,
    pub attachment: Option<Attachment>,
    /// Since when the stream has been without a confirmed attachment.
    detached_since: Option<Instant>,
    ending: Ending,
    shutdown: Option<Box<Shutdown>>,
    /// When a byte last left one of the buffers.
    last_progress_at: Instant,
    last_acknowledged_at: Instant,
    is_acknowledgement_due: bool,
    pub charge: Charge,
    usage: BufferUsage,
}

pub(crate) enum Side {
    Client(Box<ClientEnd>),
    Far(FarEnd),
}

impl StreamState {
    pub fn new(locator: StreamToken, side: Side, now: Instant) -> Box<Self> {
        let (send_window, receive_window) = match side {
            Side::Client(_) => (UPLOAD_WINDOW, DOWNLOAD_WINDOW),
            Side::Far(_) => (DOWNLOAD_WINDOW, UPLOAD_WINDOW),
        };
        let mut receiver = StreamReceiver::new(receive_window, now);
        let mut sender = StreamSender::new(send_window, now);
        match side {
            Side::Client(_) => receiver.acknowledge_on_receipt(),
            Side::Far(_) => sender.expect_acknowledgement_on_receipt(),
        }
        Box::new(Self {
            locator,
            epoch: 0,
            side,
            sender,
            receiver,
            traffic: StreamTraffic::new(now),
            connection: None,
            attachment: None,
            detached_since: Some(now),
            ending: Ending::OPEN,
            shutdown: None,
            last_progress_at: now,
            last_acknowledged_at: now,
            is_acknowledgement_due: false,
            charge: Charge::default(),
            usage: BufferUsage::default(),
        })
    }

    pub fn record_change(&self, history: &mut History, change: StreamChange) {
        history.record_event(|| {
            let (token, is_client) = match &self.side {
                Side::Client(client) => (client.get_token(), true),
                Side::Far(far_end) => (
                    StreamToken(far_end.token_scope.convert_token(self.locator.0)),
                    false,
                ),
            };
            let offsets = StreamOffsets {
                sent: self.sender.get_sent_offset(),
                acknowledged: self.sender.get_acknowledged_offset(),
                received: self.receiver.get_received_offset(),
                delivered: self.receiver.get_delivered_offset(),
            };
            let application = self.connection.as_ref().filter(|_| is_client);
            Event::Stream {
                stream: derive_stream_name(token),
                is_client,
                application_port: application.and_then(Connection::get_peer_port),
                change,
                offsets,
            }
        });
    }

    /// Returns the data that the next cell could carry.
    pub fn get_sendable_bytes(&self) -> usize {
        match self.get_pending_reset() {
            Some(_) => 0,
            None => self.sender.get_sendable_bytes(),
        }
    }

    pub fn has_messages(&self) -> bool {
        let Some(attachment) = self.attachment.as_ref().filter(|_| !self.is_connecting()) else {
            return false;
        };
        let has_acknowledgement = self.may_acknowledge()
            && (self.is_acknowledgement_due
                || self.receiver.is_acknowledgement_due()
                || (self.is_acknowledgement_awaited()
                    && !self.traffic.is_transfer()
                    && self.receiver.has_unreported_progress()));
        let has_data_or_reset =
            has_acknowledgement || self.sender.has_messages() || self.get_pending_reset().is_some();
        match attachment.phase {
            AttachmentPhase::Opening(_) => true,
            AttachmentPhase::Open => has_data_or_reset || self.needs_stop(),
            AttachmentPhase::StopSent => has_data_or_reset,
            AttachmentPhase::ResetSent => false,
        }
    }

    fn is_connecting(&self) -> bool {
        self.connection.is_none() && matches!(self.side, Side::Far(_))
    }

    /// Neither end acknowledges what it can no longer deliver.
    fn may_acknowledge(&self) -> bool {
        self.is_confirmed()
            && !self.ending.get_receive_state().has_application_left()
            && (!self.has_socket_failed() || self.has_server_finished())
    }

    /// Returns whether only an acknowledgement keeps the other end from closing its socket gracefully
    /// if a node stops ([`Self::may_close_gracefully`]), or from sending its reset.
    fn is_acknowledgement_awaited(&self) -> bool {
        // One for each small write to a slow server would exceed the client's limit on cells without data.
        let is_partial =
            matches!(self.side, Side::Far(_)) && self.receiver.get_undelivered_bytes() > 0;
        !is_partial
            && (self.sender.is_ended() || self.is_draining())
            && self.receiver.get_unacknowledged_bytes() > 0
    }

    /// Takes an event of the local connection. The server's TCP raises one when it acknowledges the
    /// FIN, which the client would otherwise learn only after [`Self::run_timers`].
    pub fn handle_readiness(&mut self, readiness: Readiness) {
        let connection = self.connection.as_mut().expect("the socket is registered");
        connection.handle_readiness(readiness);
        self.is_acknowledgement_due |= self.receiver.is_end_delivered()
            && self.receiver.get_unacknowledged_bytes() > 0
            && connection.read_unconfirmed_bytes() == 0;
    }

    /// Returns whether the stream's next turn writes `StopSending`.
    pub fn has_unsent_stop(&self) -> bool {
        self.needs_stop()
            && (self.attachment.as_ref())
                .is_some_and(|attachment| matches!(attachment.phase, AttachmentPhase::Open))
    }

    fn needs_stop(&self) -> bool {
        self.is_confirmed() && !self.may_acknowledge()
    }

    pub fn write_messages(&mut self, writer: &mut PayloadWriter<'_>, now: Instant) {
        let (is_connecting, needs_stop) = (self.is_connecting(), self.needs_stop());
        let pending_reset = self.get_pending_reset();
        let needs_final_acknowledgement = pending_reset == Some(ResetReason::Completed)
            && self.is_confirmed()
            && self.receiver.get_delivered_offset() == self.receiver.get_received_offset();
        let Some(attachment) = self.attachment.as_mut().filter(|_| !is_connecting) else {
            return;
        };
        attachment.is_ready = false;
        let id = attachment.id;
        if !attachment.write_first_message(writer) {
            return;
        }
        if let Some(reason) = pending_reset {
            if needs_final_acknowledgement {
                self.receiver.write_acknowledgement(id, 0, writer);
                if self.receiver.get_unacknowledged_bytes() > 0 {
                    return;
                }
            }
            return attachment.write_reset(reason, writer);
        }
        if needs_stop {
            attachment.write_stop(writer);
        }
        if self.may_acknowledge()
            && (self.connection.is_some()
                || self.ending.get_peer_state() == PeerState::AwaitingReceipt)
            && (mem::take(&mut self.is_acknowledgement_due)
                || self.receiver.has_unreported_progress()
                || self.is_acknowledgement_awaited())
        {
            // The far end acknowledges only what the destination's TCP has acknowledged.
            let unconfirmed_bytes = match (&self.side, &self.connection) {
                (Side::Far(_), Some(connection)) if !connection.has_failed() => {
                    connection.read_unconfirmed_bytes()
                }
                _ => 0,
            };
            self.receiver
                .write_acknowledgement(id, unconfirmed_bytes, writer);
            self.last_acknowledged_at = now;
            if !self.sender.is_ended()
                && self.has_acknowledged_end()
                && let Some(attachment) = &mut self.attachment
            {
                attachment.has_acknowledged_before_end = true;
            }
        }
        self.sender.write_messages(id, writer, now);
    }

    /// Returns whether the stream takes data up to `end_offset` from an earlier attachment to
    /// `channel`. Another circuit repeats that data, and delivers nothing new until it has.
    /// Until a voluntary move is confirmed, the stream takes all of it, so that it can still go back.
    pub fn takes_earlier_data(&self, channel: ChannelKey, end_offset: u64) -> bool {
        // A transfer may get only two cells a second.
        let max_bytes = if self.traffic.is_transfer() {
            CellSize::Large.to_bytes()
        } else {
            MAX_UNCONFIRMED_BYTES
        };
        self.attachment.as_ref().is_none_or(|attachment| {
            attachment.channel == channel
                || (attachment.is_voluntary && !self.is_confirmed())
                || end_offset <= attachment.initial_input_offset + max_bytes as u64
        })
    }

    pub fn record_confirmation(&mut self) {
        self.detached_since = None;
    }

    pub fn take_attachment(&mut self, now: Instant) -> Option<Attachment> {
        let attachment = self.attachment.take()?;
        self.detached_since.get_or_insert(now);
        Some(attachment)
    }

    pub fn is_confirmed(&self) -> bool {
        !matches!(&self.side, Side::Client(client) if client.is_awaiting_confirmation())
    }

    /// Returns whether the stream has no credit, and more data than it has read.
    pub fn is_blocked_on_credit(&self) -> bool {
        self.sender.get_sendable_bytes() == 0
            && self
                .connection
                .as_ref()
                .is_some_and(|connection| connection.input.get_pending_bytes() > 0)
    }

    pub fn handle_acknowledgement(
        &mut self,
        offset: u64,
        credit_limit: Option<u64>,
        now: Instant,
    ) -> Result<(), ProtocolError> {
        if offset > self.sender.get_acknowledged_offset() {
            self.last_progress_at = now;
        }
        self.sender.handle_acknowledgement(offset, credit_limit)
    }

    /// Writes up to `limit` received bytes and then a due end of stream. Returns the byte count.
    pub fn deliver_data(&mut self, limit: usize, memory: &MemoryAccount, now: Instant) -> usize {
        let can_deliver_data = self.can_deliver_data();
        let Some(connection) = &mut self.connection else {
            return 0;
        };
        let mut byte_count = 0;
        if can_deliver_data {
            let (front, back) = self.receiver.peek_data();
            byte_count = connection.write_data((front, back), limit);
            if let Side::Far(FarEnd {
                permit: Some(permit),
                ..
            }) = &mut self.side
            {
                permit.inspect_upload(&front[..byte_count.min(front.len())]);
                permit.inspect_upload(&back[..byte_count.saturating_sub(front.len())]);
            }
        }
        self.receiver.record_delivered(byte_count);
        if !connection.has_failed() && self.receiver.take_end() {
            connection.write_end();
        }
        if byte_count > 0 {
            self.record_socket_write(byte_count, memory, now);
            self.last_progress_at = now;
        }
        byte_count
    }

    pub fn can_deliver_data(&self) -> bool {
        self.receiver.get_undelivered_bytes() > 0
            && self
                .connection
                .as_ref()
                .is_some_and(Connection::accepts_data)
    }
}
