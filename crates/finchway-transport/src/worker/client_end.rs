//! The client's side of opening and resuming a stream.

use std::{
    mem,
    net::TcpStream,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError,
    frame::Demand,
    identity::Identity,
    message::{OpenRequest, ResumePoint, StreamId, StreamMessage, StreamToken, Target},
    reason::ResetReason,
    stream::UPLOAD_WINDOW,
};
use tokio::sync::mpsc;

use super::{
    Worker,
    channel::Channel,
    stream_io::Connection,
    stream_state::{Side, StreamState},
};
use crate::{
    MAX_STREAMS_PER_CIRCUIT, Pacing, StreamEvent, history::StreamChange, shared::Address,
    table::Key,
};

/// A stream is sustained bulk once it has moved this much, for this long, in bulk cells.
const SUSTAINED_BULK_BYTES: usize = 48 * 1024;
const SUSTAINED_BULK_DURATION: Duration = Duration::from_millis(350);

/// A gap of this length between bulk cells starts the count again.
const BULK_GAP: Duration = Duration::from_millis(500);

/// Well above the time in which a failed circuit carries nothing before its teardown.
const IDLE_DURATION: Duration = Duration::from_secs(10);

pub(crate) struct ClientEnd {
    /// Replaced with each new far end, so that an earlier one cannot take the stream over.
    pub(super) token: StreamToken,
    far_end: Option<Identity>,
    /// Present until the stream first opens.
    request: Option<(Target, Vec<u8>)>,
    first_sent_at: Option<Instant>,
    /// When data was last sent or received, or else when the stream was created.
    last_data_at: Instant,
    is_awaiting_confirmation: bool,
    events: mpsc::UnboundedSender<(u32, StreamEvent)>,
    attach_count: u32,
    bulk: BulkDetector,
}

#[derive(Default)]
struct BulkDetector {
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
        target: Target,
        success_reply: Vec<u8>,
        events: mpsc::UnboundedSender<(u32, StreamEvent)>,
    ) -> Self {
        Self {
            token: StreamToken(rand::random()),
            far_end: None,
            request: Some((target, success_reply)),
            first_sent_at: None,
            last_data_at: Instant::now(),
            is_awaiting_confirmation: false,
            events,
            attach_count: 0,
            bulk: BulkDetector::default(),
        }
    }

    pub(super) fn has_opened(&self) -> bool {
        self.request.is_none()
    }

    pub(super) fn send_event(&self, event: StreamEvent) {
        // A dropped handle has already posted the stream's reset.
        let _ = self.events.send((self.attach_count, event));
    }

    pub(super) fn report_detached(&self, now: Instant) {
        self.send_event(StreamEvent::Detached {
            is_pinned: self.is_pinned(),
            is_idle: now - self.last_data_at >= IDLE_DURATION,
        });
    }

    pub(super) fn report_open_failure(&mut self, reason: ResetReason) {
        (self.far_end, self.first_sent_at) = (None, None);
        self.send_event(StreamEvent::OpenFailed(reason));
    }

    /// Reports a closing stream as opened if its data may have reached the destination. A failure
    /// reply would tell the application that it can safely repeat the request.
    pub(super) fn confirm_possible_open(&mut self, connection: &mut Connection, now: Instant) {
        if self.first_sent_at.is_some()
            && let Some((_, success_reply)) = self.request.take()
        {
            connection.write_reply(&success_reply, now);
            self.send_event(StreamEvent::Opened);
        }
    }

    /// Checks that the far end confirms each attachment once, before any other use of it.
    pub(super) fn check_message(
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

    pub(super) fn record_sent(&mut self, byte_count: usize, is_bulk: bool, now: Instant) {
        self.first_sent_at.get_or_insert(now);
        if byte_count > 0 {
            self.last_data_at = now;
        }
        self.bulk.new_bytes += usize::from(is_bulk) * byte_count;
    }

    /// Streams that share a slow circuit move too few bytes to stand out. So once a circuit carries a
    /// long transfer, as it did at `circuit_sustained_at`, all its active streams are reported.
    pub(super) fn detect_sustained_bulk(
        &mut self,
        circuit_sustained_at: Option<Instant>,
        now: Instant,
    ) {
        let bulk = &mut self.bulk;
        let shares_long_transfer = circuit_sustained_at.is_some_and(|time| now - time <= BULK_GAP)
            && bulk
                .run
                .is_some_and(|(_, seen_at)| now - seen_at < IDLE_DURATION);
        if (bulk.update_run(now) || shares_long_transfer)
            && !mem::replace(&mut bulk.is_reported, true)
        {
            self.send_event(StreamEvent::SustainedBulk);
        }
    }

    pub(super) fn is_pinned(&self) -> bool {
        self.has_opened() || self.first_sent_at.is_some()
    }
}

impl Worker {
    pub fn create_client_stream(
        &mut self,
        locator: StreamToken,
        end: ClientEnd,
        socket: Arc<TcpStream>,
        early_data: &[u8],
    ) {
        let mut stream = StreamState::new(locator, Side::Client(Box::new(end)), self.now);
        stream.connection = Some(Connection::new(socket, Pacing::Unpaced, self.now));
        stream.sender.push_data(early_data);
        self.insert_stream(stream);
    }

    pub fn attach_client_stream(&mut self, key: Key, circuit: Address, attach_count: u32) {
        // Calls that chase a stream between workers can arrive out of order.
        if let Side::Client(client) = &mut self.streams[key].side
            && attach_count > client.attach_count
        {
            client.attach_count = attach_count;
            self.transfer_stream(key, circuit.worker, move |worker, key| {
                worker.send_open(key, circuit.key)
            });
        }
    }

    pub(super) fn handle_opened(
        &mut self,
        key: Key,
        resume_point: ResumePoint,
    ) -> Result<(), ProtocolError> {
        let stream = &mut *self.streams[key];
        let (Side::Client(client), Some(attachment), Some(connection)) = (
            &mut stream.side,
            &mut stream.attachment,
            &mut stream.connection,
        ) else {
            return Err(ProtocolError::Unexpected("a confirmation from the client"));
        };
        let is_resume = mem::take(&mut attachment.is_awaiting_resume_point);
        let channel = attachment.channel;
        if is_resume {
            stream.sender.rewind_to(resume_point)?;
        }
        if let Some((_, success_reply)) = client.request.take() {
            connection.write_reply(&success_reply, self.now);
        }
        client.send_event(StreamEvent::Opened);
        stream.detached_since = None;
        stream.record_change(&mut self.history, StreamChange::Opened);
        if is_resume {
            self.statistics.resume_count += 1;
            self.record_initial_backlog(key, channel);
        }
        Ok(())
    }

    fn send_open(&mut self, key: Key, channel: Key) {
        let stream = &mut *self.streams[key];
        let Side::Client(client) = &mut stream.side else {
            return;
        };
        let multiplexer = self
            .channels
            .get_mut(channel)
            .and_then(Channel::get_multiplexer);
        let Some(multiplexer) = multiplexer.filter(|multiplexer| {
            multiplexer.streams.len() < MAX_STREAMS_PER_CIRCUIT
                && multiplexer.next_stream_id < u32::MAX
                && (multiplexer.far_end == client.far_end || !client.is_pinned())
        }) else {
            return client.report_detached(self.now);
        };

        if client.far_end == multiplexer.far_end {
            stream.epoch += 1;
        } else {
            (client.far_end, client.token, stream.epoch) =
                (multiplexer.far_end, StreamToken(rand::random()), 0);
            let rewound = stream.sender.rewind_to(ResumePoint {
                received_offset: 0,
                credit: UPLOAD_WINDOW,
            });
            rewound.expect("nothing is acknowledged before the stream opens");
        }
        client.is_awaiting_confirmation = true;
        client.bulk = BulkDetector::default();
        let data_age = client
            .first_sent_at
            .map_or(Duration::ZERO, |sent_at| multiplexer.handshake_at - sent_at);
        let request = OpenRequest {
            token: client.token,
            epoch: stream.epoch,
            resume_point: stream.receiver.take_resume_point(),
            target: client.request.as_ref().map(|(target, _)| target.clone()),
            data_age_ms: if client.has_opened() {
                0
            } else {
                data_age.as_micros().div_ceil(1000) as u32
            },
        };
        let id = StreamId(multiplexer.next_stream_id);
        multiplexer.next_stream_id += 1;
        self.attach_stream(key, channel, id, StreamMessage::Open(request));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_stream_is_bulk_once_its_circuit_is_sustained_and_an_idle_one_is_not() {
        for (byte_count, expected_event_count) in [(2000, 1), (0, 0)] {
            let (sender, events) = mpsc::unbounded_channel();
            let target = Target::new("example.org", 80);
            let (mut client, now) = (ClientEnd::new(target, Vec::new(), sender), Instant::now());
            client.record_sent(byte_count, true, now);
            client.detect_sustained_bulk(None, now);
            assert!(events.is_empty());
            for now in [3, 4].map(|seconds| now + Duration::from_secs(seconds)) {
                client.detect_sustained_bulk(Some(now), now);
            }
            assert_eq!(events.len(), expected_event_count);
        }
    }
}
