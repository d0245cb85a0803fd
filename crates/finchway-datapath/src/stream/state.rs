//! What a stream consists of, and which messages it has to send.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::{
    message::{Message, PayloadWriter, StreamId, StreamMessage, StreamToken},
    reason::ResetReason,
    stream::{DOWNLOAD_WINDOW, StreamReceiver, StreamSender, UPLOAD_WINDOW},
};

use crate::{
    history::{Event, History, StreamChange, StreamOffsets, derive_stream_name},
    memory::Charge,
    stream::{
        client_end::ClientEnd,
        connection::{Connection, Failure, Request},
        far_end::FarEnd,
        traffic::StreamTraffic,
    },
    table::ChannelKey,
};

/// How long data that preceded a failure may wait to be passed on before the reset follows.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

/// An application with this many unread bytes in a failed stream is taken to be blocked in a write.
const BLOCKED_WRITER_BYTES: usize = 24 * 1024;

pub(crate) struct StreamState {
    /// The stream's name in the registry. At the far end it is the client's token.
    pub locator: StreamToken,
    pub epoch: u32,
    pub side: Side,
    pub sender: StreamSender,
    pub receiver: StreamReceiver,
    pub traffic: StreamTraffic,
    /// `None` while the far end is connecting.
    pub connection: Option<Connection>,
    pub attachment: Option<Attachment>,
    /// Since when the stream has been without a confirmed attachment, or its reset unconfirmed.
    pub detached_since: Option<Instant>,
    /// The other end has reset the stream, or cannot be reached any more.
    pub has_lost_peer: bool,
    /// When a byte last left one of the buffers.
    pub last_progress_at: Instant,
    pub last_acknowledged_at: Instant,
    pub is_acknowledgement_due: bool,
    pub charge: Charge,
}

pub(crate) enum Side {
    Client(Box<ClientEnd>),
    Far(FarEnd),
}

pub(crate) struct Attachment {
    pub channel: ChannelKey,
    pub id: StreamId,
    /// The open or its confirmation, until it is sent.
    pub first_message: Option<StreamMessage<'static>>,
    /// The client does not know yet where to resume.
    pub is_awaiting_resume_point: bool,
    /// The client has sent its reset on this circuit.
    pub is_reset: bool,
    /// The stream is in its multiplexer's `ready_streams`.
    pub is_ready: bool,
}

impl Attachment {
    /// Returns whether messages other than `first_message` may be sent.
    pub fn is_open(&self) -> bool {
        self.first_message.is_none() && !self.is_awaiting_resume_point && !self.is_reset
    }
}

impl StreamState {
    pub fn new(locator: StreamToken, side: Side, now: Instant) -> Box<Self> {
        let (send_window, receive_window) = match side {
            Side::Client(_) => (UPLOAD_WINDOW, DOWNLOAD_WINDOW),
            Side::Far(_) => (DOWNLOAD_WINDOW, UPLOAD_WINDOW),
        };
        let mut receiver = StreamReceiver::new(receive_window, now);
        if let Side::Client(_) = side {
            receiver.acknowledge_on_receipt();
        }
        Box::new(Self {
            locator,
            epoch: 0,
            side,
            sender: StreamSender::new(send_window, now),
            receiver,
            traffic: StreamTraffic::new(now),
            connection: None,
            attachment: None,
            detached_since: Some(now),
            has_lost_peer: false,
            last_progress_at: now,
            last_acknowledged_at: now,
            is_acknowledgement_due: false,
            charge: Charge::default(),
        })
    }

    pub fn record_change(&self, history: &mut History, change: StreamChange) {
        history.record_event(|| {
            let (token, is_client) = match &self.side {
                Side::Client(client) => (client.token, true),
                Side::Far(_) => (self.locator, false),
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
        match &self.attachment {
            Some(attachment) if attachment.is_awaiting_resume_point => 0,
            _ => self.sender.get_sendable_bytes(),
        }
    }

    pub fn has_messages(&self) -> bool {
        let (Some(attachment), Some(_)) = (&self.attachment, &self.connection) else {
            return false;
        };
        let has_acknowledgement =
            self.is_acknowledgement_due || self.receiver.is_acknowledgement_due();
        attachment.first_message.is_some()
            || (attachment.is_open() && (has_acknowledgement || self.sender.has_messages()))
    }

    pub fn write_messages(&mut self, writer: &mut PayloadWriter<'_>, now: Instant) {
        let (Some(attachment), Some(connection)) = (&mut self.attachment, &self.connection) else {
            return;
        };
        attachment.is_ready = false;
        let id = attachment.id;
        attachment
            .first_message
            .take_if(|message| writer.append_message(&Message::Stream(id, message.clone())));
        if !attachment.is_open() {
            return;
        }
        if mem::take(&mut self.is_acknowledgement_due) || self.receiver.has_unreported_progress() {
            // The far end acknowledges only what the destination's TCP has acknowledged, and the
            // client nothing that it can no longer deliver.
            let unconfirmed_bytes = match self.side {
                Side::Client(_) if connection.has_failed() => u64::MAX,
                Side::Client(_) => 0,
                Side::Far(_) => connection.read_unconfirmed_bytes(),
            };
            self.receiver
                .write_acknowledgement(id, unconfirmed_bytes, writer);
            self.last_acknowledged_at = now;
        }
        self.sender.write_messages(id, writer, now);
    }

    /// Returns whether a lost reset would leave the destination's connection open. A far end needs
    /// no confirmation, because a client that misses a reset resumes and gets it then.
    pub fn needs_reset_confirmation(&self) -> bool {
        let has_ended = self.sender.is_finished() && self.receiver.is_ended();
        matches!(&self.side, Side::Client(client) if client.is_pinned())
            && !self.has_lost_peer
            && !has_ended
    }

    pub fn is_finished(&self) -> bool {
        self.sender.is_finished()
            && self.receiver.is_end_delivered()
            && self.receiver.get_unacknowledged_bytes() == 0
    }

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
            Side::Client(_) => connection.socket.count_unread_bytes() >= BLOCKED_WRITER_BYTES,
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
