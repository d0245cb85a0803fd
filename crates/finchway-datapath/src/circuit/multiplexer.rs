//! The end of a circuit: packs its streams into cells, and dispatches the messages it receives.
//!
//! Stream data stays in its resend buffer until the scheduler releases a cell, so a circuit has no
//! queue of its own here and its streams take short turns.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError,
    cell::CellSize,
    handshake::HopKeys,
    identity::Identity,
    message::{ControlMessage, Message, PayloadWriter, StreamId, StreamMessage},
    reason::ResetReason,
    stream::MAX_UNCONFIRMED_BYTES,
};
use finchway_scheduler::priority::CircuitLoad;
use foldhash::HashMap;

use crate::{
    circuit::{
        answer_surge::AnswerSurge,
        bulk_window::{BulkWindow, CROWD_WINDOW_BYTES},
        input_filter::{InputFilter, UNREQUESTED_PROBE_BURST},
        monitor::Monitor,
        path_speed::PathSpeed,
        send_queue::SendQueue,
    },
    stream::{registry::RecentCompletions, token_scope::TokenScope},
    table::StreamKey,
};

/// A client attaches at most this many streams to one circuit. The far end tolerates twice as many,
/// because it learns late of streams that have moved away, and then closes the circuit.
pub const MAX_STREAMS_PER_CIRCUIT: usize = 256;

/// More slow or blocked streams of one path are their own bottleneck. Each further circuit would add a
/// queue, and take its rate from the others. So they stay, and their circuit's first flight is small.
/// See `journal/bounded-queues.md`.
pub const MAX_SEPARATED_STREAM_COUNT: usize = 16;

/// A teardown overtakes queued cells, so a circuit without a handle waits this long after its last.
const LINGER_DURATION: Duration = Duration::from_secs(3);

/// Three relays may queue a low-rate cell for this long (promise P3).
const MAX_MESSAGE_DELAY: Duration = Duration::from_millis(150);
/// The kernel corrects a clock's rate by up to 500 ppm.
const CLOCK_DRIFT_DIVISOR: u32 = 2000;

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
    /// This end opens the streams. Otherwise it is their far end. Either may have built the circuit.
    is_client: bool,
    /// The control plane no longer refers to the circuit.
    is_released: bool,
    /// A far end has attached a stream that was connected already.
    has_resumed_stream: bool,
    /// When a far end first found the released circuit without streams.
    emptied_at: Option<Instant>,
    pub streams: HashMap<StreamId, StreamKey>,
    arriving_streams: HashMap<StreamId, EarlyInput>,
    /// A client's streams that have moved away, each with the offset that this circuit has reached.
    /// They still take some of its data, so that a needless move delays nothing.
    departed_streams: BTreeMap<StreamId, (StreamKey, u64)>,
    /// A client's streams that the receipt for the probe of that number completes, in its order.
    pub finished_streams: VecDeque<(u64, StreamKey)>,
    /// Used by a far end only.
    pub recent_completions: RecentCompletions,
    /// The number of the one probe that a far end sends for the shutdown of all its streams.
    pub shutdown_probe: Option<u64>,
    /// The bytes that this circuit's streams have received during their shutdown.
    pub shutdown_input_bytes: u64,
    pub monitor: Monitor,
    pub input_filter: InputFilter,
    pub send_queue: SendQueue,
    pub answer_surge: AnswerSurge,
    /// Until when all streams of `send_queue` wait for the end of `answer_surge`.
    pub deferred_until: Option<Instant>,
    /// Present while streams share the circuit, and for a while after.
    pub bulk_window: Option<Box<BulkWindow>>,
    /// All streams of `send_queue` wait for room in `bulk_window`.
    pub is_window_blocked: bool,
    resets: VecDeque<(StreamId, ResetReason)>,
    /// Used by the client only, like `far_end`.
    next_stream_id: u32,
    /// The identity of the last hop.
    far_end: Option<Identity>,
    /// At a client, this includes the time for which the host had been suspended.
    handshake_at: Instant,
    /// Like `handshake_at`, for a client's request to the first hop. No hop's handshake is older.
    pub requested_at: Instant,
    /// While a client verifies a handshake's reply: the cells that have followed it.
    pub early_cells: Option<Vec<Vec<u8>>>,
    pub last_used_at: Instant,
    /// Unlike `last_used_at`, this ignores cells with only probes and receipts.
    last_stream_cell_at: Instant,
    pub path_speed: PathSpeed,
    pub token_scope: TokenScope,
    /// Present at a client if a later hop is smaller than the guard.
    pub low_rate_load: Box<[CircuitLoad]>,
    /// At a hidden service: the keys of the end-to-end layer, until the client's first cell.
    far_end_keys: Option<Box<HopKeys>>,
}

impl Multiplexer {
    pub fn new(is_client: bool, now: Instant) -> Self {
        Self {
            is_client,
            is_released: false,
            has_resumed_stream: false,
            emptied_at: None,
            streams: HashMap::default(),
            arriving_streams: HashMap::default(),
            finished_streams: VecDeque::new(),
            departed_streams: BTreeMap::new(),
            recent_completions: RecentCompletions::default(),
            shutdown_probe: None,
            shutdown_input_bytes: 0,
            monitor: Monitor::new(is_client, now),
            input_filter: InputFilter::default(),
            send_queue: SendQueue::new(now),
            answer_surge: AnswerSurge::default(),
            deferred_until: None,
            bulk_window: None,
            is_window_blocked: false,
            resets: VecDeque::new(),
            next_stream_id: 0,
            far_end: None,
            handshake_at: now,
            requested_at: now,
            early_cells: is_client.then(Vec::new),
            last_used_at: now,
            last_stream_cell_at: now,
            path_speed: PathSpeed::default(),
            token_scope: TokenScope::default(),
            low_rate_load: Box::default(),
            far_end_keys: None,
        }
    }

    /// Returns the far end of a circuit that this node has built. It is silent until the client's first cell.
    pub fn for_service(keys: HopKeys, token_scope: TokenScope, now: Instant) -> Self {
        let mut multiplexer = Self::new(false, now);
        multiplexer.token_scope = token_scope;
        multiplexer.far_end_keys = Some(Box::new(keys));
        multiplexer.monitor.is_extending = true;
        multiplexer
    }

    pub fn take_far_end_keys(&mut self) -> Option<Box<HopKeys>> {
        let keys = self.far_end_keys.take()?;
        self.monitor.is_extending = false;
        Some(keys)
    }

    pub fn has_streams(&self) -> bool {
        !self.streams.is_empty() || !self.arriving_streams.is_empty()
    }

    pub fn is_client(&self) -> bool {
        self.is_client
    }

    pub fn has_messages(&self) -> bool {
        (!self.send_queue.is_empty() && self.deferred_until.is_none() && !self.is_window_blocked)
            || self.has_resets()
            || self.monitor.has_messages()
    }

    /// Takes a cell of either direction. A client times the queue of bulk that other streams share.
    pub fn measure_queue(&mut self, is_bulk: bool, now: Instant) {
        if is_bulk && self.far_end.is_some() && self.streams.len() > 1 {
            self.monitor.prober.request_queue_probe(now);
        }
    }

    /// Returns the window of a circuit that streams share, or are about to.
    pub fn record_sharing(&mut self, now: Instant) -> &mut BulkWindow {
        let round_trip = self.monitor.prober.get_round_trip();
        let window =
            (self.bulk_window).get_or_insert_with(|| Box::new(BulkWindow::new(round_trip, now)));
        window.record_sharing(now);
        window
    }

    /// Counts the bulk cell of `size` that is being written, and ends it with a probe if the window needs one.
    pub fn record_bulk_cell(&mut self, size: CellSize, now: Instant) {
        match self.streams.len() {
            0 | 1 => {}
            2..=MAX_SEPARATED_STREAM_COUNT => _ = self.record_sharing(now),
            _ => self
                .record_sharing(now)
                .expect_congestion(CROWD_WINDOW_BYTES),
        }
        self.bulk_window.take_if(|window| window.has_expired(now));
        let prober = &mut self.monitor.prober;
        if let Some(window) = &mut self.bulk_window {
            // A crowd is divided between two circuits.
            window.has_few_streams = self.streams.len() < MAX_SEPARATED_STREAM_COUNT / 2;
            if window.record_cell(size, prober.get_next_probe_number(), now) {
                prober.require_probe();
            }
        }
        self.path_speed.record_bulk_cell(prober);
    }

    /// See [`PathSpeed::is_fast`]. A bulk window measures the path by itself.
    pub fn is_path_fast(&self, is_bulk: bool) -> bool {
        (self.path_speed).is_fast(is_bulk, self.bulk_window.is_some(), &self.monitor.prober)
    }

    pub fn is_window_full(&self) -> bool {
        (self.bulk_window.as_ref()).is_some_and(|window| window.is_full())
    }

    pub fn record_handshake(&mut self, now: Instant) {
        self.handshake_at = now;
    }

    /// Makes `identity` the far end of a client's circuit.
    pub fn add_hop(
        &mut self,
        identity: Identity,
        is_complete: bool,
        suspended_duration: Duration,
        now: Instant,
    ) {
        (self.far_end, self.handshake_at) = (Some(identity), now + suspended_duration);
        self.monitor = Monitor::new(true, now);
        self.monitor.is_complete = is_complete;
        self.monitor
            .prober
            .assume_round_trip(now - self.last_used_at);
    }

    /// Keeps `cell` and returns true if the client does not have its key yet.
    pub fn defer_early_cell(&mut self, cell: &[u8]) -> Result<bool, ProtocolError> {
        let Some(cells) = &mut self.early_cells else {
            return Ok(false);
        };
        if cells.len() as u64 == UNREQUESTED_PROBE_BURST {
            return Err(ProtocolError::Unexpected("a cell before the handshake"));
        }
        cells.push(cell.to_vec());
        Ok(true)
    }

    pub fn record_control_message(&mut self, message: &ControlMessage, now: Instant) {
        self.last_used_at = now;
        match message {
            // After the answer to either, the last hop only forwards cells.
            ControlMessage::Extend { .. } | ControlMessage::Listen(_) => {
                self.input_filter.record_extend();
                self.monitor.is_extending = true;
            }
            ControlMessage::Authorize(_) => self.input_filter.record_join(),
            _ => {}
        }
    }

    /// Checks a control message that the client has received. `now` includes the time for which the
    /// host has been suspended.
    pub fn check_answer(
        &mut self,
        message: &ControlMessage,
        now: Instant,
    ) -> Result<(), ProtocolError> {
        if let ControlMessage::Gateways(_) = message {
            return (self.input_filter).check_gateway_update(now - self.requested_at);
        }
        self.input_filter.check_control_message()?;
        let is_extended = matches!(message, ControlMessage::Extended(_));
        self.monitor.is_extending &= is_extended || matches!(message, ControlMessage::Incoming(_));
        self.early_cells = is_extended.then(Vec::new);
        Ok(())
    }

    pub fn get_far_end(&self) -> Option<Identity> {
        self.far_end
    }

    pub fn compute_age(&self, now: Instant) -> Duration {
        now - self.handshake_at
    }

    /// Returns the milliseconds from the handshake to `time`, rounded down.
    pub fn encode_send_time(&self, time: Instant) -> i64 {
        (time - self.handshake_at).as_millis() as i64
            - (self.handshake_at - time).as_micros().div_ceil(1000) as i64
    }

    pub fn decode_send_time(&self, send_time_ms: i64) -> Option<Instant> {
        let distance = Duration::from_millis(send_time_ms.unsigned_abs());
        match send_time_ms {
            ..0 => self.handshake_at.checked_sub(distance),
            0.. => self.handshake_at.checked_add(distance),
        }
    }

    /// Returns whether a message that arrives at `time` took much longer than the handshake's reply.
    pub fn is_delayed(&self, send_time_ms: i64, time: Instant) -> bool {
        // A circuit to a hidden service has six relays.
        let queue_delay = MAX_MESSAGE_DELAY * (1 + u32::from(self.input_filter.is_joined()));
        let max_delay = queue_delay + self.compute_age(time) / CLOCK_DRIFT_DIVISOR;
        self.decode_send_time(send_time_ms)
            .is_none_or(|sent_at| time - sent_at > max_delay)
    }

    /// Returns whether a client may call [`Self::allocate_stream_id`].
    pub fn has_vacancy(&self) -> bool {
        self.streams.len() < MAX_STREAMS_PER_CIRCUIT && self.next_stream_id < u32::MAX
    }

    pub fn allocate_stream_id(&mut self) -> StreamId {
        self.input_filter.record_open();
        self.next_stream_id += 1;
        StreamId(self.next_stream_id - 1)
    }

    pub fn insert_arriving_stream(&mut self, id: StreamId) {
        self.arriving_streams.insert(id, EarlyInput::default());
    }

    pub fn get_early_input(&mut self, id: StreamId) -> Option<&mut EarlyInput> {
        self.arriving_streams.get_mut(&id)
    }

    pub fn take_early_input(&mut self, id: StreamId) -> EarlyInput {
        self.arriving_streams.remove(&id).unwrap_or_default()
    }

    pub fn insert_departed_stream(&mut self, id: StreamId, key: StreamKey, input_offset: u64) {
        self.departed_streams.insert(id, (key, input_offset));
        if self.departed_streams.len() > 2 * MAX_STREAMS_PER_CIRCUIT {
            self.departed_streams.pop_first();
        }
    }

    pub fn remove_departed_stream(&mut self, key: StreamKey) {
        self.departed_streams.retain(|_, entry| entry.0 != key);
    }

    /// Returns the identifier since which the stream has taken all of its data from this circuit.
    pub fn find_departed_stream(&self, key: StreamKey) -> Option<StreamId> {
        let mut entries = self.departed_streams.iter();
        Some(*entries.find(|(_, entry)| entry.0 == key)?.0)
    }

    /// Checks a message for a client's stream that has left. Returns the stream and this circuit's
    /// offset, if it still takes the message.
    pub fn absorb_message(
        &mut self,
        id: StreamId,
        message: &StreamMessage<'_>,
    ) -> Result<Option<&mut (StreamKey, u64)>, ProtocolError> {
        if id.0 >= self.next_stream_id {
            return Err(ProtocolError::Unexpected("a message for an unknown stream"));
        }
        if let StreamMessage::Data(data) = message {
            self.input_filter.absorb_data(data.len())?;
        }
        Ok(self.departed_streams.get_mut(&id))
    }

    pub fn queue_reset(&mut self, id: StreamId, reason: ResetReason) {
        self.arriving_streams.remove(&id);
        self.resets.push_back((id, reason));
    }

    pub fn has_resets(&self) -> bool {
        !self.resets.is_empty()
    }

    /// Writes the messages that belong to no attached stream.
    pub fn start_cell(&mut self, writer: &mut PayloadWriter<'_>, now: Instant) {
        if !self.send_queue.is_empty() || self.has_resets() {
            self.last_stream_cell_at = now;
        }
        self.monitor.start_cell(writer, now);
        while let Some(&(id, reason)) = self.resets.front()
            && writer.append_message(&Message::Stream(id, StreamMessage::Reset(reason)))
        {
            self.resets.pop_front();
        }
    }

    pub fn mark_released(&mut self) {
        self.is_released = true;
    }

    pub fn is_released(&self) -> bool {
        self.is_released
    }

    pub fn record_resume(&mut self) {
        self.has_resumed_stream = true;
    }

    pub fn is_unused_at_far_end(&self) -> bool {
        !self.is_client && !self.has_resumed_stream && !self.has_streams()
    }

    /// Returns whether the circuit is to be closed. A far end ignores `has_backlog` and the cells that
    /// it has sent, because its peer can cause both.
    pub fn poll_abandonment(&mut self, has_backlog: bool, now: Instant) -> bool {
        if !self.is_released || !self.streams.is_empty() {
            return false;
        }
        if !self.is_client {
            return now - *self.emptied_at.get_or_insert(now) >= LINGER_DURATION;
        }
        let is_unused = self.far_end.is_some() && self.next_stream_id == 0;
        !has_backlog && (is_unused || now - self.last_stream_cell_at >= LINGER_DURATION)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn released_circuit_lingers_only_if_it_has_had_a_stream() {
        let now = Instant::now();
        let mut multiplexer = Multiplexer::new(true, now);
        multiplexer.add_hop(Identity([1; 32]), true, Duration::ZERO, now);
        multiplexer.mark_released();
        assert!(multiplexer.poll_abandonment(false, now));
        multiplexer.allocate_stream_id();
        assert!(!multiplexer.poll_abandonment(false, now));
        assert!(multiplexer.poll_abandonment(false, now + LINGER_DURATION));
    }

    #[test]
    fn neither_receipts_nor_a_backlog_prolong_a_released_circuit_at_a_far_end() {
        let now = Instant::now();
        let mut multiplexer = Multiplexer::new(false, now);
        multiplexer.record_resume();
        multiplexer.mark_released();
        assert!(!multiplexer.poll_abandonment(true, now));
        multiplexer.last_used_at = now + LINGER_DURATION;
        assert!(multiplexer.poll_abandonment(true, now + LINGER_DURATION));
    }

    #[test]
    fn probes_do_not_prolong_a_released_circuit_at_a_client() {
        let now = Instant::now();
        let mut multiplexer = Multiplexer::new(true, now);
        let id = multiplexer.allocate_stream_id();
        multiplexer.mark_released();
        multiplexer.queue_reset(id, ResetReason::ConnectionReset);
        let reset_at = now + LINGER_DURATION;
        for time in [reset_at, reset_at + LINGER_DURATION / 2] {
            multiplexer.last_used_at = time;
            multiplexer.start_cell(&mut PayloadWriter::new(&mut [0; 64]), time);
            assert!(!multiplexer.poll_abandonment(false, time));
        }
        assert!(multiplexer.poll_abandonment(false, reset_at + LINGER_DURATION));
    }
}
