//! What a stream consists of, and which messages it has to send.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::{
    message::{Message, PayloadWriter, StreamMessage, StreamToken},
    reason::ResetReason,
    stream::{
        ACKNOWLEDGEMENT_THRESHOLD, DOWNLOAD_WINDOW, RESUME_WINDOW, StreamReceiver, StreamSender,
        UPLOAD_WINDOW,
    },
};

use crate::{
    history::{Event, History, StreamChange, StreamOffsets, derive_stream_name},
    memory::{BufferAge, Charge},
    socket::Pacing,
    stream::{
        attachment::Attachment,
        client_end::ClientEnd,
        connection::{Connection, Failure},
        far_end::FarEnd,
        traffic::StreamTraffic,
    },
};

/// How long data that preceded a failure may wait to be passed on before the reset follows.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

/// The same for a download that its server resets while the circuit limits its rate.
const TRANSFER_FLUSH_TIMEOUT: Duration = Duration::from_millis(200);

/// A client looks for its application's socket once the stream has not moved for this long.
const BLOCKED_STREAM_DELAY: Duration = Duration::from_secs(20);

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
    /// Sent on each attachment until the peer answers it.
    pending_reset: Option<ResetReason>,
    /// When a byte last left one of the buffers.
    pub last_progress_at: Instant,
    pub last_acknowledged_at: Instant,
    pub is_acknowledgement_due: bool,
    pub charge: Charge,
    /// Of the resend buffer and the receive buffer.
    buffer_ages: [BufferAge; 2],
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
            pending_reset: None,
            last_progress_at: now,
            last_acknowledged_at: now,
            is_acknowledgement_due: false,
            charge: Charge::default(),
            buffer_ages: Default::default(),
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
        match self.pending_reset {
            Some(_) => 0,
            None => self.sender.get_sendable_bytes(),
        }
    }

    pub fn has_messages(&self) -> bool {
        let (Some(attachment), Some(_)) = (&self.attachment, &self.connection) else {
            return false;
        };
        let has_acknowledgement = self.is_confirmed()
            && (self.is_acknowledgement_due || self.receiver.is_acknowledgement_due());
        attachment.first_message.is_some()
            || (attachment.is_open()
                && (has_acknowledgement
                    || self.sender.has_messages()
                    || self.pending_reset.is_some()))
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
        if let Some(reason) = self.pending_reset {
            attachment.is_reset =
                writer.append_message(&Message::Stream(id, StreamMessage::Reset(reason)));
            return;
        }
        if self.is_confirmed()
            && (mem::take(&mut self.is_acknowledgement_due)
                || self.receiver.has_unreported_progress())
        {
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

    pub fn is_confirmed(&self) -> bool {
        !matches!(&self.side, Side::Client(client) if client.is_awaiting_confirmation)
    }

    /// Returns whether a fault could still lose the reset, or the data before it.
    pub fn needs_reset_confirmation(&self) -> bool {
        let has_ended = self.sender.is_finished() && self.receiver.is_ended();
        let has_peer = !matches!(&self.side, Side::Client(client) if client.far_end.is_none());
        has_peer && !self.has_lost_peer && !has_ended
    }

    pub fn request_reset(&mut self, reason: ResetReason, now: Instant) {
        self.pending_reset = Some(reason);
        self.detached_since.get_or_insert(now);
    }

    /// After a rewind, the data that preceded a failure goes before the reset again.
    pub fn postpone_reset(&mut self, now: Instant) {
        (self.pending_reset, self.last_progress_at) = (None, now);
        if let Some(Connection {
            failure: Some((_, failed_at)),
            ..
        }) = &mut self.connection
        {
            *failed_at = now;
        }
    }

    pub fn has_failed(&self) -> bool {
        self.connection.as_ref().is_some_and(Connection::has_failed)
    }

    /// Returns whether the stream has been detached for as long as a far end keeps any.
    pub fn is_expendable(&self, now: Instant) -> bool {
        self.detached_since
            .is_some_and(|since| now - since >= RESUME_WINDOW)
    }

    /// A client's control plane times its own streams, since only it knows whether it is online.
    pub fn has_expired(&self, get_resume_timeout: impl FnOnce() -> Duration, now: Instant) -> bool {
        let (Side::Far(_), Some(since)) = (&self.side, self.detached_since) else {
            return self.has_failed() && self.is_expendable(now);
        };
        let is_exit = self
            .connection
            .as_ref()
            .is_some_and(|connection| connection.pacing == Pacing::Paced);
        let held_bytes = self.sender.get_buffered_bytes() + self.receiver.get_undelivered_bytes();
        let is_transfer = is_exit && held_bytes as u64 >= ACKNOWLEDGEMENT_THRESHOLD;
        // The client has probably finished too, and only its last acknowledgement is lost.
        let is_over = self.receiver.is_ended()
            && self
                .connection
                .as_ref()
                .is_some_and(|connection| connection.is_read_finished);
        now - since >= get_resume_timeout()
            || ((is_transfer || is_over || self.has_failed()) && self.is_expendable(now))
    }

    /// An end of file before the success reply may come from an application that was killed before
    /// it could send its data. Its kernel then answers the reply with a reset.
    pub fn release_held_end(&mut self, now: Instant) {
        if self.sender.has_held_end()
            && matches!(&self.side, Side::Client(client) if client.has_opened())
            && let Some(connection) = &mut self.connection
            && connection.read_unconfirmed_bytes() <= self.receiver.get_delivered_offset()
        {
            if let Some(error) = connection.socket.take_error() {
                connection.record_error(&error, now);
            }
            self.sender.hold_end(connection.has_failed());
        }
    }

    /// A far end keeps firewalls open and notices a lost server. An application may be suspended, so
    /// a client probes only one that may have closed its socket, which looks like a half-close.
    pub fn update_keepalive(&mut self, now: Instant) {
        let is_blocked = self.sender.get_buffered_bytes() > 0
            && now - self.last_progress_at >= BLOCKED_STREAM_DELAY;
        if (matches!(self.side, Side::Far(_)) || self.sender.is_finished() || is_blocked)
            && let Some(connection) = &mut self.connection
        {
            connection.enable_keepalive();
        }
    }

    pub fn maintain_buffers(&mut self, now: Instant) {
        let (sender, receiver) = (&mut self.sender, &mut self.receiver);
        sender.release_idle_resources(now);
        receiver.release_idle_resources();
        self.buffer_ages[0].update(
            sender.get_acknowledged_offset(),
            sender.get_buffered_bytes(),
            now,
        );
        self.buffer_ages[1].update(
            receiver.get_delivered_offset(),
            receiver.get_undelivered_bytes(),
            now,
        );
    }

    pub fn compute_data_age(&self, now: Instant) -> Duration {
        let [sent, received] = self.buffer_ages;
        sent.compute_age(now).max(received.compute_age(now))
    }

    pub fn is_finished(&self) -> bool {
        self.sender.is_finished()
            && self.receiver.is_end_delivered()
            && self.receiver.get_unacknowledged_bytes() == 0
    }

    /// Returns the reason if the stream has failed, and has passed on the data that preceded the
    /// failure or run out of time for it. A reply or a complete request gets time for as long as it moves.
    pub fn find_flushed_failure(&self, now: Instant) -> Option<ResetReason> {
        let connection = self.connection.as_ref()?;
        let (failure, failed_at) = connection.failure?;
        let stalled_duration = now - self.last_progress_at;
        let Failure::Remote(reason) = failure else {
            let is_sent = connection.is_read_finished
                && self.sender.get_unsent_bytes() == 0
                && !self.sender.has_messages();
            let has_timed_out = match (failure, &self.side) {
                (Failure::Aborted, _) => true,
                // The server's reset has discarded what it had not sent, so the rest is incomplete.
                (Failure::Local, Side::Far(_))
                    if self.traffic.is_long_transfer() && self.sender.has_messages() =>
                {
                    now - failed_at >= TRANSFER_FLUSH_TIMEOUT
                }
                (Failure::Local, Side::Client(_)) => now - failed_at >= FLUSH_TIMEOUT,
                _ => stalled_duration >= RESUME_WINDOW,
            };
            // An application that leaves before its reply expects nothing to be delivered.
            let is_unopened = matches!(&self.side, Side::Client(client) if !client.has_opened());
            return (is_sent || has_timed_out || is_unopened)
                .then_some(ResetReason::ConnectionReset);
        };
        let has_timed_out = now - failed_at >= FLUSH_TIMEOUT
            && (!self.receiver.is_ended() || stalled_duration >= FLUSH_TIMEOUT);
        let is_delivered =
            self.receiver.get_undelivered_bytes() == 0 && connection.read_unconfirmed_bytes() == 0;
        // The client has acknowledged its undelivered data, so it waits for the application without
        // a limit, unless that is itself blocked in a write.
        let may_discard = || match self.side {
            Side::Client(_) => connection.socket.count_unread_bytes() >= BLOCKED_WRITER_BYTES,
            Side::Far(_) => true,
        };
        (is_delivered || (has_timed_out && may_discard())).then_some(reason)
    }

    /// Returns whether the stream has no credit, and more data than it has read.
    pub fn is_blocked_on_credit(&self) -> bool {
        self.sender.get_sendable_bytes() == 0
            && self
                .connection
                .as_ref()
                .is_some_and(|connection| connection.input.get_pending_bytes() > 0)
    }

    pub fn can_deliver_data(&self) -> bool {
        self.receiver.get_undelivered_bytes() > 0
            && self.connection.as_ref().is_some_and(|connection| {
                connection.is_writable && !connection.input.is_request_held()
            })
    }
}
