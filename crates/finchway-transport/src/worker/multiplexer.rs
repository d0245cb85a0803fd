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
    cell::CellSize,
    frame::Demand,
    identity::Identity,
    message::{Message, PayloadWriter, StreamId, StreamMessage},
    reason::ResetReason,
};
use foldhash::HashMap;

use super::{
    Worker,
    channel::{Channel, Role},
};
use crate::{CircuitEvent, MAX_STREAMS_PER_CIRCUIT, handle::CircuitNotifier, table::Key};

/// A teardown overtakes queued cells, so a circuit without a handle waits this long after its last.
const LINGER_DURATION: Duration = Duration::from_secs(3);

/// With a smaller quantum, or a longer wait for credit, a circuit would send fewer than about
/// five large cells a second. It sends small ones, so that it still moves several times a second.
const MIN_LARGE_CELL_QUANTUM: usize = CellSize::Large.to_bytes();
const MAX_LARGE_CELL_CREDIT_WAIT: Duration = Duration::from_millis(1200);

/// On a fast circuit a stream's turn lasts several cells, about a millisecond, so that the other end
/// needs one socket write for them.
const MAX_TURN_BYTES: usize = 16 * 1024;
const TURNS_PER_QUANTUM: usize = 200;

const SMALL_CELLS_PER_LARGE_CELL: usize = CellSize::Large.to_bytes() / CellSize::Small.to_bytes();

pub(super) struct Multiplexer {
    pub notifier: CircuitNotifier,
    pub streams: HashMap<StreamId, Key>,
    /// Streams with something to send, in round-robin order.
    pub ready_streams: VecDeque<Key>,
    /// Cell bytes that the first ready stream has filled in its current turn.
    turn_bytes: usize,
    resets: VecDeque<(StreamId, ResetReason)>,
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
    pub fn new(notifier: CircuitNotifier, now: Instant) -> Self {
        Self {
            notifier,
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
        self.streams.is_empty()
            && now - self.last_used_at >= LINGER_DURATION
            && self.notifier.is_handle_dropped()
    }

    fn record_demand(&mut self, demand: Demand, now: Instant) {
        if demand == Demand::Sustained {
            self.last_sustained_at = Some(now);
        }
    }

    /// Moves `stream` back to the front if it filled the last cell alone and its turn is not over.
    fn extend_turn(&mut self, stream: Option<Key>, size: CellSize, quantum: usize) {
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

impl Worker {
    pub(super) fn get_multiplexer(&mut self, key: Key) -> Option<&mut Multiplexer> {
        self.channels.get_mut(key)?.get_multiplexer()
    }

    pub(super) fn handle_payload(
        &mut self,
        key: Key,
        mut payload: &[u8],
        demand: Demand,
    ) -> Result<(), ProtocolError> {
        let (is_inbound, now) = (self.channels[key].is_inbound, self.now);
        while let Some(message) = Message::decode(&mut payload)?
            && let Some(multiplexer) = self.get_multiplexer(key)
        {
            multiplexer.record_demand(demand, now);
            match message {
                Message::Padding => {}
                Message::Control(message) => multiplexer
                    .notifier
                    .send_event(CircuitEvent::Message(message))?,
                Message::Stream(id, StreamMessage::Open(request)) if is_inbound => {
                    multiplexer.check_vacancy(id)?;
                    let handshake_at = multiplexer.handshake_at;
                    self.handle_open(key, id, request, handshake_at)?;
                }
                // A message for an unknown stream crossed its close or its move, and is ignored.
                Message::Stream(id, message) => {
                    if let Some(&stream) = multiplexer.streams.get(&id) {
                        self.handle_stream_message(stream, message, demand)?;
                    }
                }
            }
        }
        Ok(())
    }

    pub(super) fn send_reset(&mut self, key: Key, id: StreamId, reason: ResetReason) {
        if let Some(multiplexer) = self.get_multiplexer(key) {
            multiplexer.resets.push_back((id, reason));
            self.schedule_channel(key);
        }
    }

    /// Fills the zeroed `cell` of `size` from the circuit's streams. Returns `None` if they had
    /// nothing to send.
    pub(super) fn fill_stream_cell(
        &mut self,
        key: Key,
        cell: &mut [u8],
        size: CellSize,
        quantum: usize,
    ) -> Option<()> {
        let channel = &mut self.channels[key];
        let mut writer = PayloadWriter::new(&mut cell[..channel.onion.get_payload_size(size)]);
        let demand = self.scheduler.get_demand(channel.flow, self.now);
        let multiplexer = channel.get_multiplexer()?;
        multiplexer.last_used_at = self.now;
        multiplexer.record_demand(demand, self.now);
        // A stream keeps this demand on its next circuit, and may not be the long transfer.
        let demand = match demand {
            Demand::Sustained if multiplexer.streams.len() > 1 => Demand::Backlogged,
            demand => demand,
        };
        while let Some(&(id, reason)) = multiplexer.resets.front()
            && writer.append_message(&Message::Stream(id, StreamMessage::Reset(reason)))
        {
            multiplexer.resets.pop_front();
        }
        let first_stream = multiplexer.ready_streams.front().copied();
        for _ in 0..multiplexer.ready_streams.len() {
            if writer.is_full() {
                break;
            }
            if let Some(stream) = self
                .get_multiplexer(key)
                .and_then(|end| end.ready_streams.pop_front())
            {
                self.write_stream_messages(stream, &mut writer, demand);
            }
        }
        self.get_multiplexer(key)?
            .extend_turn(first_stream, size, quantum);
        (writer.get_length() > 0).then_some(())
    }

    /// A large cell is chosen only if the same data would take as many bytes in small ones.
    pub(super) fn select_cell_size(&self, channel: &Channel, quantum: usize) -> CellSize {
        let Role::End(multiplexer) = &channel.role else {
            return CellSize::Small;
        };
        let next_streams = multiplexer
            .ready_streams
            .iter()
            .take(SMALL_CELLS_PER_LARGE_CELL);
        let sendable_bytes: usize = next_streams
            .map(|&key| self.streams[key].get_sendable_bytes())
            .sum();
        let small_payload_size = channel.onion.get_payload_size(CellSize::Small);
        let is_large = sendable_bytes > (SMALL_CELLS_PER_LARGE_CELL - 1) * small_payload_size
            && quantum >= MIN_LARGE_CELL_QUANTUM
            && multiplexer.last_credit_wait <= MAX_LARGE_CELL_CREDIT_WAIT;
        if is_large {
            CellSize::Large
        } else {
            CellSize::Small
        }
    }
}
