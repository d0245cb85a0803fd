//! The end of a circuit: packs its streams into cells, and dispatches the messages it receives.
//!
//! Stream data stays in its resend buffer until the scheduler releases a cell, so a circuit has no
//! queue of its own here and its streams take short turns.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError,
    identity::Identity,
    message::{StreamId, StreamMessage},
    reason::ResetReason,
    stream::MAX_UNCONFIRMED_BYTES,
};
use foldhash::HashMap;

use crate::{
    circuit::{input_filter::InputFilter, monitor::Monitor, send_queue::SendQueue},
    table::StreamKey,
};

/// A client attaches at most this many streams to one circuit. The far end tolerates twice as many,
/// because it learns late of streams that have moved away, and then closes the circuit.
pub const MAX_STREAMS_PER_CIRCUIT: usize = 256;

/// A teardown overtakes queued cells, so a circuit without a handle waits this long after its last.
const LINGER_DURATION: Duration = Duration::from_secs(3);

/// What has followed the open of a stream that is still on its way to this circuit.
#[derive(Default)]
pub(crate) struct EarlyInput {
    data: Vec<u8>,
    is_ended: bool,
    reset: Option<ResetReason>,
}

impl EarlyInput {
    pub fn push_message(&mut self, message: &StreamMessage<'_>) -> Result<(), ProtocolError> {
        match *message {
            StreamMessage::Data(data)
                if !self.is_ended && self.data.len() + data.len() <= MAX_UNCONFIRMED_BYTES =>
            {
                self.data.extend(data)
            }
            StreamMessage::End => self.is_ended = true,
            StreamMessage::Reset(reason) => self.reset = Some(reason),
            _ => {
                return Err(ProtocolError::Unexpected(
                    "this message before the confirmation",
                ));
            }
        }
        Ok(())
    }

    pub fn iter_messages(&self) -> impl Iterator<Item = StreamMessage<'_>> {
        let data = (!self.data.is_empty()).then_some(StreamMessage::Data(&self.data));
        [
            data,
            self.is_ended.then_some(StreamMessage::End),
            self.reset.map(StreamMessage::Reset),
        ]
        .into_iter()
        .flatten()
    }
}

pub(crate) struct Multiplexer {
    /// The control plane no longer refers to the circuit.
    pub is_released: bool,
    pub streams: HashMap<StreamId, StreamKey>,
    pub arriving_streams: HashMap<StreamId, EarlyInput>,
    /// A client's streams that have moved away, each with the offset that this circuit has reached.
    /// They still take its data, so that a needless move delays nothing.
    pub departed_streams: HashMap<StreamId, (StreamKey, u64)>,
    pub monitor: Monitor,
    pub input_filter: InputFilter,
    pub send_queue: SendQueue,
    pub resets: VecDeque<(StreamId, ResetReason)>,
    /// Used by the client only, like `far_end`.
    pub next_stream_id: u32,
    /// The identity of the last hop.
    pub far_end: Option<Identity>,
    /// At a client, this includes the time for which the host had been suspended.
    pub handshake_at: Instant,
    pub last_used_at: Instant,
    /// How long the circuit was blocked before its latest grant.
    pub last_credit_wait: Duration,
}

impl Multiplexer {
    pub fn new(is_client: bool, now: Instant) -> Self {
        Self {
            is_released: false,
            streams: HashMap::default(),
            arriving_streams: HashMap::default(),
            departed_streams: HashMap::default(),
            monitor: Monitor::new(is_client, now),
            input_filter: InputFilter::default(),
            send_queue: SendQueue::new(now),
            resets: VecDeque::new(),
            next_stream_id: 0,
            far_end: None,
            handshake_at: now,
            last_used_at: now,
            last_credit_wait: Duration::ZERO,
        }
    }

    pub fn has_messages(&self) -> bool {
        !self.send_queue.is_empty() || !self.resets.is_empty() || self.monitor.has_messages()
    }

    pub fn is_abandoned(&self, now: Instant) -> bool {
        self.streams.is_empty() && now - self.last_used_at >= LINGER_DURATION && self.is_released
    }

    /// Checks that a stream may be attached as `id`.
    pub fn check_vacancy(&self, id: StreamId) -> Result<(), ProtocolError> {
        if self.streams.contains_key(&id) || self.arriving_streams.contains_key(&id) {
            return Err(ProtocolError::Unexpected("a stream identifier in use"));
        }
        if (self.streams.len() + self.arriving_streams.len()).max(self.resets.len())
            >= 2 * MAX_STREAMS_PER_CIRCUIT
        {
            return Err(ProtocolError::LimitExceeded {
                name: "streams",
                limit: MAX_STREAMS_PER_CIRCUIT,
            });
        }
        Ok(())
    }
}
