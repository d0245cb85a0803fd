//! The end of a circuit: packs its streams into cells, and dispatches the messages it receives.
//!
//! Stream data stays in its resend buffer until the scheduler releases a cell, so a circuit has no
//! queue of its own here and its streams take short turns.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError, cell::CellSize, frame::Demand, identity::Identity, message::StreamId,
    reason::ResetReason,
};
use foldhash::HashMap;

use crate::table::StreamKey;

/// A client attaches at most this many streams to one circuit. The far end tolerates twice as many,
/// because it learns late of streams that have moved away, and then closes the circuit.
pub const MAX_STREAMS_PER_CIRCUIT: usize = 256;

/// A teardown overtakes queued cells, so a circuit without a handle waits this long after its last.
const LINGER_DURATION: Duration = Duration::from_secs(3);

/// On a fast circuit a stream's turn lasts several cells, about a millisecond, so that the other end
/// needs one socket write for them.
const MAX_TURN_BYTES: usize = 16 * 1024;
const TURNS_PER_QUANTUM: usize = 200;

pub(crate) struct Multiplexer {
    /// The control plane no longer refers to the circuit.
    pub is_released: bool,
    pub streams: HashMap<StreamId, StreamKey>,
    /// Streams with something to send, in round-robin order.
    pub ready_streams: VecDeque<StreamKey>,
    /// Cell bytes that the first ready stream has filled in its current turn.
    turn_bytes: usize,
    pub resets: VecDeque<(StreamId, ResetReason)>,
    /// Used by the client only, like `far_end`.
    pub next_stream_id: u32,
    /// The identity of the last hop.
    pub far_end: Option<Identity>,
    pub handshake_at: Instant,
    pub last_used_at: Instant,
    /// How long the circuit was blocked before its latest grant.
    pub last_credit_wait: Duration,
    /// When a cell in either direction last belonged to a long transfer.
    pub last_sustained_at: Option<Instant>,
}

impl Multiplexer {
    pub fn new(now: Instant) -> Self {
        Self {
            is_released: false,
            streams: HashMap::default(),
            ready_streams: VecDeque::new(),
            turn_bytes: 0,
            resets: VecDeque::new(),
            next_stream_id: 0,
            far_end: None,
            handshake_at: now,
            last_used_at: now,
            last_credit_wait: Duration::ZERO,
            last_sustained_at: None,
        }
    }

    pub fn has_messages(&self) -> bool {
        !self.ready_streams.is_empty() || !self.resets.is_empty()
    }

    pub fn is_abandoned(&self, now: Instant) -> bool {
        self.streams.is_empty() && now - self.last_used_at >= LINGER_DURATION && self.is_released
    }

    pub fn record_demand(&mut self, demand: Demand, now: Instant) {
        if demand == Demand::Sustained {
            self.last_sustained_at = Some(now);
        }
    }

    /// Moves `stream` back to the front if it filled the last cell alone and its turn is not over.
    pub fn extend_turn(&mut self, stream: Option<StreamKey>, size: CellSize, quantum: usize) {
        self.turn_bytes += size.to_bytes();
        if stream.is_some()
            && self.ready_streams.back() == stream.as_ref()
            && self.turn_bytes < MAX_TURN_BYTES.min(quantum / TURNS_PER_QUANTUM)
        {
            self.ready_streams.rotate_right(1);
        } else {
            self.turn_bytes = 0;
        }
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
