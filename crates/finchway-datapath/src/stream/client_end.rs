//! What only the client's end of a stream knows.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError,
    frame::Demand,
    identity::Identity,
    message::{StreamMessage, StreamToken, Target},
    reason::ResetReason,
};

use crate::stream::connection::Connection;

/// A stream is sustained bulk once it has moved this much, for this long, in bulk cells.
const SUSTAINED_BULK_BYTES: usize = 48 * 1024;
const SUSTAINED_BULK_DURATION: Duration = Duration::from_millis(350);

/// A gap of this length between bulk cells starts the count again.
const BULK_GAP: Duration = Duration::from_millis(500);

/// Well above the time in which a failed circuit carries nothing before its teardown.
const IDLE_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEvent {
    /// The far end has confirmed the latest attachment: a first open, a resume or a move.
    Opened,
    /// The far end did not connect, and no byte has reached the destination. The stream is
    /// detached: attach it to any circuit, or call [`Stream::abort`].
    OpenFailed(ResetReason),
    /// The circuit is gone, or the attachment was not possible. Attach the stream again within the
    /// resume window. If `is_pinned`, it has opened or sent data, and only a circuit to the same
    /// far end will do. If `is_idle`, it has carried no data for a while.
    Detached { is_pinned: bool, is_idle: bool },
    /// The stream has kept its circuit in the bulk class for half a second, or is active on a
    /// circuit that carries a long transfer. Sent at most once per attachment.
    SustainedBulk,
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
    pub token: StreamToken,
    pub far_end: Option<Identity>,
    /// Present until the stream first opens.
    pub request: Option<(Target, Vec<u8>)>,
    pub first_sent_at: Option<Instant>,
    /// When data was last sent or received, or else when the stream was created.
    last_data_at: Instant,
    pub is_awaiting_confirmation: bool,

    pub attach_count: u32,
    pub bulk: BulkDetector,
}

#[derive(Default)]
pub(crate) struct BulkDetector {
    new_bytes: usize,
    total_bytes: usize,
    /// When the current run of bulk cells was first and last observed.
    run: Option<(Instant, Instant)>,
    is_reported: bool,
}

impl BulkDetector {
    /// Adds the new bytes to the current run, and returns whether they make it sustained bulk.
    fn update_run(&mut self, now: Instant) -> bool {
        let new_bytes = mem::take(&mut self.new_bytes);
        if new_bytes == 0 {
            return false;
        }
        let (started_at, earlier_bytes) = match self.run {
            Some((started_at, seen_at)) if now - seen_at <= BULK_GAP => {
                (started_at, self.total_bytes)
            }
            _ => (now, 0),
        };
        (self.run, self.total_bytes) = (Some((started_at, now)), earlier_bytes + new_bytes);
        self.total_bytes >= SUSTAINED_BULK_BYTES && now - started_at >= SUSTAINED_BULK_DURATION
    }
}

impl ClientEnd {
    pub fn new(
        locator: StreamToken,
        token: StreamToken,
        target: Target,
        success_reply: Vec<u8>,
        now: Instant,
    ) -> Self {
        Self {
            locator,
            token,
            far_end: None,
            request: Some((target, success_reply)),
            first_sent_at: None,
            last_data_at: now,
            is_awaiting_confirmation: false,
            attach_count: 0,
            bulk: BulkDetector::default(),
        }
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
    pub fn confirm_possible_open(
        &mut self,
        connection: &mut Connection,
        now: Instant,
    ) -> Option<StreamUpdate> {
        self.first_sent_at?;
        let (_, success_reply) = self.request.take()?;
        connection.write_reply(&success_reply, now);
        Some(self.create_update(StreamEvent::Opened))
    }

    /// Checks that the far end confirms each attachment once, before any other use of it.
    pub fn check_message(
        &mut self,
        message: &StreamMessage<'_>,
        demand: Demand,
        now: Instant,
    ) -> Result<(), ProtocolError> {
        match (message, self.is_awaiting_confirmation) {
            (StreamMessage::Reset(_), _) => {}
            (StreamMessage::Opened(_), true) => self.is_awaiting_confirmation = false,
            (StreamMessage::Opened(_), false) | (_, true) => {
                return Err(ProtocolError::Unexpected("this stream message"));
            }
            (StreamMessage::Data(data), _) => {
                self.last_data_at = now;
                self.bulk.new_bytes += usize::from(demand != Demand::Low) * data.len();
            }
            _ => {}
        }
        Ok(())
    }

    pub fn record_sent(&mut self, byte_count: usize, is_bulk: bool, now: Instant) {
        self.first_sent_at.get_or_insert(now);
        if byte_count > 0 {
            self.last_data_at = now;
        }
        self.bulk.new_bytes += usize::from(is_bulk) * byte_count;
    }

    /// Streams that share a slow circuit move too few bytes to stand out. So once a circuit carries a
    /// long transfer, as it did at `circuit_sustained_at`, all its active streams are reported.
    pub fn detect_sustained_bulk(
        &mut self,
        circuit_sustained_at: Option<Instant>,
        now: Instant,
    ) -> Option<StreamUpdate> {
        let bulk = &mut self.bulk;
        let shares_long_transfer = circuit_sustained_at.is_some_and(|time| now - time <= BULK_GAP)
            && bulk
                .run
                .is_some_and(|(_, seen_at)| now - seen_at < IDLE_DURATION);
        let is_bulk = bulk.update_run(now) || shares_long_transfer;
        (is_bulk && !mem::replace(&mut bulk.is_reported, true))
            .then(|| self.create_update(StreamEvent::SustainedBulk))
    }

    pub fn is_pinned(&self) -> bool {
        self.has_opened() || self.first_sent_at.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_stream_is_bulk_once_its_circuit_is_sustained_and_an_idle_one_is_not() {
        for (byte_count, expected_event_count) in [(2000, 1), (0, 0)] {
            let target = Target::new("example.org", 80);
            let (token, now) = (StreamToken([0; 16]), Instant::now());
            let mut client = ClientEnd::new(token, token, target, Vec::new(), now);
            client.record_sent(byte_count, true, now);
            assert!(client.detect_sustained_bulk(None, now).is_none());
            let updates = [3, 4]
                .map(|seconds| now + Duration::from_secs(seconds))
                .map(|now| client.detect_sustained_bulk(Some(now), now));
            assert_eq!(updates.iter().flatten().count(), expected_event_count);
        }
    }
}
