//! What only the client's end of a stream knows.

use std::{
    net::IpAddr,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError,
    extension::Extension,
    identity::Identity,
    message::{StreamId, StreamMessage, StreamToken, Target, TargetKind},
    reason::ResetReason,
};

use crate::{stream::connection::Connection, table::Address};

/// Well above the time in which a failed circuit carries nothing before its teardown.
const IDLE_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEvent {
    /// The far end has confirmed the latest attachment: a first open, a resume or a move.
    Opened,
    /// Precedes the first [`Self::Opened`] if the exit reports what it has resolved the target's name to.
    Resolved(IpAddr),
    /// The far end did not connect, and no byte has reached the destination. The stream is
    /// detached: attach it to any circuit, or call [`Stream::abort`].
    OpenFailed(ResetReason),
    /// An open has carried data before its confirmation, as every later one will. No later
    /// attachment makes this obsolete.
    EarlyDataSent,
    /// The circuit is gone, or the attachment was not possible. Attach the stream again, or abort
    /// it. If `is_pinned`, it has opened or sent data, and only a circuit to the same
    /// far end will do. If `is_idle`, it has carried no data for a while.
    Detached { is_pinned: bool, is_idle: bool },
    /// The stream has carried more than a short transfer, and should not share its circuit.
    SustainedBulk,
    /// In place of [`Self::SustainedBulk`] while the stream shares its circuit, about once a second.
    SharedBulk {
        /// In bytes per second, of all streams and both directions.
        circuit_rate: u32,
    },
    /// The stream is active and low-rate, and shares its circuit.
    LowRate,
    /// The stream is active and low-rate, so a shorter round trip would benefit it. This occurs
    /// once for each attachment, after any [`Self::LowRate`].
    Interactive,
    /// The stream has no backlog, and its messages would wait behind the queued cells of others.
    Blocked,
    /// Revokes [`Self::Blocked`]: the stream has a backlog of its own.
    Backlogged,
    /// Both directions are complete, but a fault could still lose the final acknowledgement, without
    /// which the far end keeps the stream. Keep attaching it until it closes.
    Finished,
    /// The data path no longer uses the application's socket. The stream remains only to carry its
    /// reset or final acknowledgement to the far end: keep attaching it until it closes.
    Released,
    /// The far end has finished, has reset the stream or is given up, so it needs no circuit any more.
    /// [`Self::Closed`] follows once the application has read what was received.
    Draining(Result<(), ResetReason>),
    /// The last event. After an error, dropping the handle resets the application's connection.
    Closed(Result<(), ResetReason>),
}

/// An event of the stream `locator`, and the attachment request that it belongs to.
#[derive(Clone, Copy, Debug)]
pub struct StreamUpdate {
    pub locator: StreamToken,
    pub attach_count: u32,
    pub event: StreamEvent,
}

pub(crate) struct ClientEnd {
    locator: StreamToken,
    /// Replaced with each new far end, so that an earlier one cannot take the stream over.
    token: StreamToken,
    far_end: Option<Identity>,
    /// Present until the stream first opens.
    request: Option<(Target, Vec<u8>)>,
    has_replied_early: bool,
    is_for_descriptor: bool,
    /// Includes the time for which the host had been suspended.
    first_sent_at: Option<Instant>,
    /// The far end is known to have received everything below this offset.
    confirmed_offset: u64,
    /// When data was last sent or received, or else when the stream was created.
    last_data_at: Instant,
    is_awaiting_confirmation: bool,
    /// Where a far end may still have the stream attached, until the next confirmation.
    earlier_attachments: Vec<(Address, StreamId)>,
    attach_count: u32,
}

impl ClientEnd {
    pub fn new(
        locator: StreamToken,
        token: StreamToken,
        target: Target,
        success_reply: Option<Vec<u8>>,
        now: Instant,
    ) -> Self {
        Self {
            locator,
            token,
            far_end: None,
            has_replied_early: success_reply.is_none(),
            is_for_descriptor: target.kind == TargetKind::Descriptor,
            request: Some((target, success_reply.unwrap_or_default())),
            first_sent_at: None,
            confirmed_offset: 0,
            last_data_at: now,
            is_awaiting_confirmation: false,
            earlier_attachments: Vec::new(),
            attach_count: 0,
        }
    }

    pub fn is_for_descriptor(&self) -> bool {
        self.is_for_descriptor
    }

    pub fn get_token(&self) -> StreamToken {
        self.token
    }

    pub fn get_far_end(&self) -> Option<Identity> {
        self.far_end
    }

    pub fn set_far_end(&mut self, far_end: Option<Identity>, token: StreamToken) {
        (self.far_end, self.token) = (far_end, token);
    }

    pub fn get_confirmed_offset(&self) -> u64 {
        self.confirmed_offset
    }

    pub fn raise_confirmed_offset(&mut self, offset: u64) {
        self.confirmed_offset = self.confirmed_offset.max(offset);
    }

    pub fn is_awaiting_confirmation(&self) -> bool {
        self.is_awaiting_confirmation
    }

    /// Returns whether the request is the latest. Requests that follow a stream between workers can
    /// arrive out of order.
    pub fn accept_attach_request(&mut self, attach_count: u32) -> bool {
        let is_latest = attach_count > self.attach_count;
        self.attach_count = self.attach_count.max(attach_count);
        is_latest
    }

    pub fn record_departure(&mut self, circuit: Address, id: StreamId) {
        self.earlier_attachments.push((circuit, id));
    }

    pub fn take_earlier_attachments(&mut self) -> Vec<(Address, StreamId)> {
        std::mem::take(&mut self.earlier_attachments)
    }

    /// Returns the extension that the next open needs.
    pub fn get_required_extension(&self) -> Option<Extension> {
        self.request.as_ref()?.0.get_extension()
    }

    /// Returns the target and the send time of an open, until the stream has opened. `now` includes
    /// the time for which the host has been suspended.
    pub fn start_open(&mut self, now: Instant) -> Option<(Target, Instant)> {
        self.is_awaiting_confirmation = true;
        let (target, _) = self.request.as_ref()?;
        Some((target.clone(), self.first_sent_at.unwrap_or(now)))
    }

    /// Returns the application's reply if this confirmation is the first.
    pub fn handle_confirmation(&mut self, received_offset: u64) -> Option<Vec<u8>> {
        self.confirmed_offset = received_offset;
        self.request.take().map(|(_, success_reply)| success_reply)
    }

    /// Writes the success reply before the confirmation, which then writes nothing.
    pub fn reply_early(&mut self, connection: &mut Connection) {
        if let Some((_, success_reply)) = &mut self.request {
            connection.write_reply(&std::mem::take(success_reply));
            self.has_replied_early = true;
        }
    }

    /// Returns whether the application has been told of a success, and so expects its data to arrive.
    pub fn has_replied(&self) -> bool {
        self.has_opened() || self.has_replied_early
    }

    pub fn has_opened(&self) -> bool {
        self.request.is_none()
    }

    pub fn create_update(&self, event: StreamEvent) -> StreamUpdate {
        StreamUpdate {
            locator: self.locator,
            attach_count: self.attach_count,
            event,
        }
    }

    pub fn report_detached(&self, now: Instant) -> StreamUpdate {
        self.create_update(StreamEvent::Detached {
            is_pinned: self.is_pinned(),
            is_idle: now - self.last_data_at >= IDLE_DURATION,
        })
    }

    pub fn report_open_failure(&mut self, reason: ResetReason) -> StreamUpdate {
        (self.far_end, self.first_sent_at) = (None, None);
        self.create_update(StreamEvent::OpenFailed(reason))
    }

    /// Reports a closing stream as opened if its data may have reached the destination. A failure
    /// reply would tell the application that it can safely repeat the request.
    pub fn confirm_possible_open(&mut self, connection: &mut Connection) -> Option<StreamUpdate> {
        self.first_sent_at?;
        let (_, success_reply) = self.request.take()?;
        connection.write_reply(&success_reply);
        Some(self.create_update(StreamEvent::Opened))
    }

    /// Checks that the far end confirms each attachment once, before any other use of it.
    pub fn check_message(
        &mut self,
        message: &StreamMessage<'_>,
        now: Instant,
    ) -> Result<(), ProtocolError> {
        match (message, self.is_awaiting_confirmation) {
            (StreamMessage::Reset(_), _) => {}
            (StreamMessage::Opened(_) | StreamMessage::Connected(..), true) => {
                self.is_awaiting_confirmation = false
            }
            (StreamMessage::Opened(_) | StreamMessage::Connected(..), false) | (_, true) => {
                return Err(ProtocolError::Unexpected("this stream message"));
            }
            (StreamMessage::Data(_), _) => self.last_data_at = now,
            _ => {}
        }
        Ok(())
    }

    pub fn record_sent(
        &mut self,
        now: Instant,
        suspended_duration: Duration,
    ) -> Option<StreamUpdate> {
        let update = (!self.is_pinned()).then(|| self.create_update(StreamEvent::EarlyDataSent));
        self.first_sent_at.get_or_insert(now + suspended_duration);
        self.last_data_at = now;
        update
    }

    pub fn is_pinned(&self) -> bool {
        self.has_opened() || self.first_sent_at.is_some()
    }
}
