//! The end of a circuit: packs its streams into cells, and dispatches the messages it receives.
//!
//! Stream data stays in its resend buffer until the scheduler releases a cell, so a circuit has no
//! queue of its own here and its streams take short turns.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError, identity::Identity, message::StreamId, reason::ResetReason,
};
use foldhash::HashMap;

use crate::{circuit::send_queue::SendQueue, table::StreamKey};

/// A client attaches at most this many streams to one circuit. The far end tolerates twice as many,
/// because it learns late of streams that have moved away, and then closes the circuit.
pub const MAX_STREAMS_PER_CIRCUIT: usize = 256;

/// A teardown overtakes queued cells, so a circuit without a handle waits this long after its last.
const LINGER_DURATION: Duration = Duration::from_secs(3);

pub(crate) struct Multiplexer {
    /// The control plane no longer refers to the circuit.
    pub is_released: bool,
    pub streams: HashMap<StreamId, StreamKey>,
    pub send_queue: SendQueue,
    pub resets: VecDeque<(StreamId, ResetReason)>,
    /// Used by the client only, like `far_end`.
    pub next_stream_id: u32,
    /// The identity of the last hop.
    pub far_end: Option<Identity>,
    pub handshake_at: Instant,
    pub last_used_at: Instant,
    /// How long the circuit was blocked before its latest grant.
    pub last_credit_wait: Duration,
}

impl Multiplexer {
    pub fn new(now: Instant) -> Self {
        Self {
            is_released: false,
            streams: HashMap::default(),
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
        !self.send_queue.is_empty() || !self.resets.is_empty()
    }

    pub fn is_abandoned(&self, now: Instant) -> bool {
        self.streams.is_empty() && now - self.last_used_at >= LINGER_DURATION && self.is_released
    }

    /// Checks that a stream may be attached as `id`.
    pub fn check_vacancy(&self, id: StreamId) -> Result<(), ProtocolError> {
        if self.streams.contains_key(&id) {
            return Err(ProtocolError::Unexpected("a stream identifier in use"));
        }
        if self.streams.len().max(self.resets.len()) >= 2 * MAX_STREAMS_PER_CIRCUIT {
            return Err(ProtocolError::LimitExceeded {
                name: "streams",
                limit: MAX_STREAMS_PER_CIRCUIT,
            });
        }
        Ok(())
    }
}
