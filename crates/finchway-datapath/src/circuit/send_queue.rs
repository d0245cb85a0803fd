//! The order in which the streams of one circuit fill its cells.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_protocol::cell::CellSize;
use finchway_scheduler::{
    RateMeter, TokenBucket,
    priority::{LOW_RATE_CELL_BYTES_PER_SECOND, MIN_PROMOTION_WAIT},
};

use crate::table::StreamKey;

/// On a fast circuit a stream's turn lasts several cells, about a millisecond, so that the other end
/// needs one socket write for them.
const MAX_TURN_BYTES: usize = 16 * 1024;
const TURNS_PER_QUANTUM: usize = 200;

/// A relay may forward only two cells of a circuit in a second, however many streams it carries. So
/// the streams divide each cell, or what the circuit has recently sent in this time if that is more.
const ROUND_SECONDS: f64 = 0.02;
const RATE_TIME_CONSTANT: Duration = Duration::from_secs(1);

/// A stream's share of a cell is a multiple of this, and its header adds about 4 bytes. A client takes
/// a multiple of this prime in a bulk cell as a sign that the stream has more data.
pub(crate) const SHARE_UNIT: usize = 43;

/// Beyond this rate and burst, small messages wait and share a cell, so that relays see a low rate.
const PARTIAL_CELLS_PER_SECOND: f64 =
    0.9 * LOW_RATE_CELL_BYTES_PER_SECOND as f64 / CellSize::Small.to_bytes() as f64;
const PARTIAL_CELL_BURST_COUNT: f64 = 32.0;

/// Streams with something to send: least recent traffic first, and round robin among equals.
pub(crate) struct SendQueue {
    /// Sorted by `recent_bytes`.
    streams: VecDeque<Entry>,
    /// Cell bytes that the first stream has filled in its current turn.
    turn_bytes: usize,
    /// The turns of the current round.
    turn_count: usize,
    partial_cells: TokenBucket,
    sent_bytes: RateMeter,
}

struct Entry {
    key: StreamKey,
    recent_bytes: usize,
    queued_at: Instant,
}

impl SendQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            streams: VecDeque::new(),
            turn_bytes: 0,
            turn_count: 0,
            sent_bytes: RateMeter::new(RATE_TIME_CONSTANT, now),
            partial_cells: TokenBucket::new(
                PARTIAL_CELLS_PER_SECOND,
                PARTIAL_CELL_BURST_COUNT,
                now,
            ),
        }
    }

    pub fn insert_stream(&mut self, key: StreamKey, recent_bytes: usize, now: Instant) {
        let index = self
            .streams
            .partition_point(|entry| entry.recent_bytes <= recent_bytes);
        self.streams.insert(
            index,
            Entry {
                key,
                recent_bytes,
                queued_at: now,
            },
        );
    }

    pub fn remove_stream(&mut self, key: StreamKey) {
        self.streams.retain(|entry| entry.key != key);
    }

    pub fn pop_stream(&mut self) -> Option<StreamKey> {
        self.turn_count += 1;
        if self.turn_count >= self.count_round_turns() {
            self.start_round();
        }
        self.streams.pop_front().map(|entry| entry.key)
    }

    /// Removes the stream that has waited longest, if that wait can promote the circuit to the floor.
    pub fn pop_overdue_stream(&mut self, now: Instant) -> Option<StreamKey> {
        let time =
            (self.find_oldest_queue_time()).filter(|&time| now - time >= MIN_PROMOTION_WAIT)?;
        let index = (self.streams.iter()).position(|entry| entry.queued_at == time)?;
        self.streams.remove(index).map(|entry| entry.key)
    }

    pub fn find_oldest_queue_time(&self) -> Option<Instant> {
        self.streams.iter().map(|entry| entry.queued_at).min()
    }

    /// Gives all waiting streams the same rank, so that new ones cannot stall the others. A stream
    /// without recent traffic still precedes them.
    fn start_round(&mut self) {
        self.turn_count = 0;
        let ranks =
            [self.streams.front(), self.streams.back()].map(|entry| Some(entry?.recent_bytes));
        if ranks[0] != ranks[1] {
            for entry in &mut self.streams {
                entry.recent_bytes = entry.recent_bytes.min(1);
            }
        }
    }

    /// A round has one turn for each stream, and as many for those with the least recent traffic.
    pub fn count_round_turns(&self) -> usize {
        2 * self.streams.len()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = StreamKey> {
        self.streams.iter().map(|entry| entry.key)
    }

    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    /// Returns each waiting stream's share of the circuit's `byte_count` bytes.
    fn compute_share(&self, byte_count: usize) -> usize {
        byte_count / self.streams.len().max(1)
    }

    /// Returns the data that a stream may add to a cell of `size` in one turn.
    pub fn compute_data_limit(&self, size: CellSize, now: Instant) -> usize {
        if self.streams.len() <= 1 {
            return usize::MAX;
        }
        let round_bytes = match size {
            CellSize::Small => 0,
            CellSize::Large => (self.get_rate(now) * ROUND_SECONDS) as usize,
        };
        (round_bytes.max(size.to_bytes()) / self.count_round_turns() / SHARE_UNIT).max(1)
            * SHARE_UNIT
    }

    /// Returns the cell bytes per second that the circuit has recently sent.
    pub fn get_rate(&self, now: Instant) -> f64 {
        self.sent_bytes.get_rate(now)
    }

    pub fn record_cell(&mut self, size: CellSize, now: Instant) {
        self.sent_bytes.record_amount(size.to_bytes() as f64, now);
    }

    /// Moves `stream` back to the front if it filled the last cell alone, its turn is not over, and
    /// no stream has less recent traffic.
    pub fn extend_turn(&mut self, stream: Option<StreamKey>, size: CellSize, quantum: usize) {
        self.turn_bytes += size.to_bytes();
        if let (Some(key), Some(first)) = (stream, self.streams.front())
            && (self.streams.back())
                .is_some_and(|last| last.key == key && last.recent_bytes == first.recent_bytes)
            && self.turn_bytes < MAX_TURN_BYTES.min(self.compute_share(quantum) / TURNS_PER_QUANTUM)
        {
            self.streams.rotate_right(1);
        } else {
            self.turn_bytes = 0;
        }
    }

    pub fn record_partial_cell(&mut self, now: Instant) {
        self.partial_cells.try_charge_tokens(1.0, now);
    }

    /// Returns when the next partly filled cell is permitted, if that is after `now`.
    pub fn find_partial_cell_time(&self, now: Instant) -> Option<Instant> {
        Some(self.partial_cells.compute_ready_time(1.0, now)).filter(|&time| time > now)
    }
}
