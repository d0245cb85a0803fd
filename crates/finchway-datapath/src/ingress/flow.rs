//! One server's stream: its state, when it needs a turn, and how far a turn opens its window.

use std::{
    io,
    time::{Duration, Instant},
};

use finchway_scheduler::{DELAYED_ACK_TIMEOUT, TcpSample, priority::FlowId};

use super::{
    SEGMENT_PAYLOAD_BYTES, Transfer,
    budget::{WindowBudget, WindowLease},
    flight_timer::FlightTimer,
    receive_buffer::{
        FIRST_FLIGHT_BYTES, FIRST_WINDOW_BYTES, MAX_FIRST_ANSWER_BYTES, MAX_WINDOW_BYTES,
        MIN_WINDOW_BYTES, ReceiveBuffer, WINDOW_UNIT_BYTES,
    },
    refill_timer::RefillTimer,
    request_queue::EARLY_REQUEST_COUNT,
    stream_input::STARVED_BYTES,
    window_size::WindowSize,
};
use crate::{SocketIo, table::StreamKey};

/// A server within this round trip gets ACKs while it is still in one write. Behind a veth pair, one
/// took up to 0.3 ms to send 60 kB.
pub(super) const NEAR_ROUND_TRIP: Duration = Duration::from_millis(1);

/// Only an arrival lets a turn announce a window, and two segments often arrive together. So even on a slow
/// line a turn may open three. Otherwise no window could grow, and each late turn would shrink it for good.
const GROWING_TURN_BYTES: usize = 3 * SEGMENT_PAYLOAD_BYTES;

/// A backlog that drains for longer than a server's retransmission timeout gets an early turn.
const EARLY_TURN_DELAY: Duration = Duration::from_millis(300);

/// After this long beyond the round trip, an answer counts as empty, and a narrowed window is restored.
/// If bytes that only wait in the downlink's queue had that effect, they would lengthen the queue.
pub(super) const RESPONSE_TIMEOUT: Duration = Duration::from_millis(250);

/// Below a server's least retransmission timeout.
const LOSS_CHECK_INTERVAL: Duration = Duration::from_millis(180);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FlowState {
    /// The server has nothing to send. Its window is open, and has no lease.
    Idle,
    /// The data for the server waits until the downlink has room for an answer.
    RequestHeld,
    /// A held request has left, and its answer has neither ended nor filled `window_bytes`.
    AwaitingResponse {
        released_at: Instant,
        window_bytes: usize,
    },
    /// The server is sending, or may be about to.
    Receiving,
}

/// The part of a [`StreamInput`](super::StreamInput) that belongs to one worker.
#[derive(Debug)]
pub(super) struct ServerFlow {
    pub key: StreamKey,
    pub id: FlowId,
    pub transfer: Transfer,
    pub state: FlowState,
    pub lease: WindowLease,
    /// The time of the latest request or arrival.
    pub active_at: Option<Instant>,
    /// When a server that sends nothing more has become idle.
    pub idle_at: Instant,
    /// The time of the stream's one entry in the worker's timers.
    pub timer_at: Option<Instant>,
    /// When the buffer is next checked for a lost segment, which raises no event.
    pub loss_check_at: Option<Instant>,
    /// Until when the unread bytes wait for more to arrive.
    pub read_at: Option<Instant>,
    /// Until when they wait for their turn without a peek: see [`Self::defer_peek`].
    pub peek_at: Option<Instant>,
    /// The bytes by which the turn that is due opens the window.
    pub grant_bytes: Option<usize>,
    /// That turn waits until this time, so that its flight meets no other.
    pub turn_at: Option<Instant>,
    /// Counts up to [`EARLY_REQUEST_COUNT`]. A connection that another worker or program has used starts there.
    pub request_count: usize,
    /// That of the latest held request.
    pub history_index: usize,
    /// The latest request has left in a surge, which is not known to have ended.
    pub is_in_surge: bool,
    /// In that surge, the stream queues for no turn before this time.
    pub deferred_until: Option<Instant>,
    /// The bytes that have arrived since the latest request.
    pub answer_bytes: usize,
    /// The answer is below one segment. That leaves a narrowed window full, but needs no turn.
    pub has_short_answer: bool,
    /// The server still has the handshake's window, which no request or turn has leased.
    pub has_handshake_window: bool,
    /// When a narrowed window is restored, unless more arrives.
    pub restore_at: Option<Instant>,
    /// The value of `answer_bytes` when the client last sent data.
    pub request_offset: usize,
    pub needs_ack: bool,
    /// The server has waited for the latest turn, and nothing has arrived since.
    pub has_waited: bool,
    /// The server has used the latest timed opening at once. Its short segments then only fill windows.
    pub is_window_limited: bool,
    /// Limits the window, which the server fills even if the reader has stopped.
    pub memory_limit_bytes: usize,
    /// The window that brings the backlog up to its target.
    pub deficit_bytes: usize,
    /// The socket's total of segments out of order when that was last read.
    pub out_of_order_count: u32,
    /// The server may wait for its retransmission timeout until this time.
    pub lossy_until: Instant,
    pub refills: RefillTimer,
    pub flights: FlightTimer,
    window: WindowSize,
    /// The payload of the server's full segments.
    segment_bytes: usize,
    /// The latest arrival ended in a short segment.
    has_short_segment: bool,
    /// The most bytes that have arrived at once since the latest turn.
    max_arrival_bytes: usize,
    /// The bytes that waited for the circuit after the latest arrival.
    peak_backlog_bytes: usize,
}

impl ServerFlow {
    pub fn new(key: StreamKey, id: FlowId, sample: &TcpSample, now: Instant) -> Self {
        let refills = RefillTimer::new(sample.min_rtt);
        Self {
            key,
            id,
            transfer: Transfer::default(),
            state: FlowState::Idle,
            lease: WindowLease::default(),
            active_at: None,
            idle_at: now,
            timer_at: None,
            loss_check_at: None,
            read_at: None,
            peek_at: None,
            grant_bytes: None,
            turn_at: None,
            request_count: usize::from(sample.sent_bytes > 0) * EARLY_REQUEST_COUNT,
            history_index: 0,
            is_in_surge: false,
            deferred_until: None,
            answer_bytes: 0,
            has_short_answer: false,
            has_handshake_window: true,
            restore_at: None,
            request_offset: 0,
            needs_ack: false,
            has_waited: false,
            is_window_limited: false,
            memory_limit_bytes: FIRST_WINDOW_BYTES,
            deficit_bytes: 0,
            lossy_until: now,
            out_of_order_count: sample.out_of_order_segments,
            window: WindowSize::new(FIRST_WINDOW_BYTES, refills.get_min_rtt(), now),
            refills,
            flights: FlightTimer::default(),
            segment_bytes: sample.mss,
            has_short_segment: true,
            max_arrival_bytes: 0,
            peak_backlog_bytes: 0,
        }
    }

    pub fn is_request_held(&self) -> bool {
        self.state == FlowState::RequestHeld
    }

    /// Returns the time after which a server that has not used its window has nothing to send.
    pub fn get_idle_timeout(&self) -> Duration {
        if matches!(self.state, FlowState::AwaitingResponse { .. }) {
            self.refills.get_min_rtt() + RESPONSE_TIMEOUT
        } else {
            self.refills.get_timeout()
        }
    }

    pub fn is_near(&self) -> bool {
        self.refills.get_min_rtt() < NEAR_ROUND_TRIP
    }

    /// Returns whether the next arrival starts an answer that a near server sends within one write.
    pub fn expects_burst(&self) -> bool {
        self.is_near() && self.answer_bytes == 0
    }

    /// Returns whether the latest arrival looks like the end of a message. Servers also send a short
    /// segment to fill a window exactly.
    pub fn has_message_ended(&self, buffer: &ReceiveBuffer) -> bool {
        self.has_short_segment && !buffer.has_reached_edge()
    }

    /// Returns whether the server may be about to fill the rest of a small window.
    pub fn awaits_short_segment(&self, buffer: &ReceiveBuffer) -> bool {
        !self.has_short_segment
            && buffer.is_full()
            && buffer.get_unread_bytes() < FIRST_FLIGHT_BYTES
    }

    /// Call when the client sends data. Returns whether that may be a request which follows the end of a
    /// narrowed answer. The frequent writes of a duplex transfer must not each widen its window.
    pub fn record_request(&mut self, buffer: &ReceiveBuffer) -> bool {
        let request_offset = std::mem::replace(&mut self.request_offset, self.answer_bytes);
        (buffer.is_narrowed() || buffer.get_open_bytes() < FIRST_FLIGHT_BYTES)
            && buffer.get_pending_bytes() == 0
            && self.answer_bytes > request_offset
            && (request_offset == 0 || self.answer_bytes - request_offset >= MAX_FIRST_ANSWER_BYTES)
    }

    /// Returns whether the server is idle if it sends nothing more until `idle_at`.
    pub fn may_be_idle(&self, buffer: &ReceiveBuffer) -> bool {
        self.has_short_answer || (self.has_short_segment && !buffer.is_full())
    }

    /// Returns whether the unread bytes still wait for more. That wait lasts for `duration`.
    pub fn defer_read(&mut self, duration: Duration, now: Instant) -> bool {
        now < *self.read_at.get_or_insert(now + duration)
    }

    /// Returns whether a transfer's unread bytes still wait for their turn without a peek. A peek sends the pending
    /// ACK, and Linux would announce the turn's window only with the next arrival, outside the flight's schedule.
    /// After [`DELAYED_ACK_TIMEOUT`], Linux sends that ACK anyway.
    pub fn defer_peek(&mut self, now: Instant) -> bool {
        self.state == FlowState::Receiving
            && self.answer_bytes > MAX_FIRST_ANSWER_BYTES
            && now < *self.peek_at.get_or_insert(now + DELAYED_ACK_TIMEOUT)
    }

    /// Call when a window opens. If it is narrowed, and the server does not use it, it is restored.
    pub fn await_silence(&mut self, buffer: &ReceiveBuffer, now: Instant) {
        if buffer.needs_restoration() {
            self.restore_at = Some(now + self.refills.get_min_rtt() + RESPONSE_TIMEOUT);
        }
    }

    /// Keeps the window of a silent server open for a retransmission, if it may have been sending.
    pub fn check_for_loss(
        &mut self,
        buffer: &mut ReceiveBuffer,
        socket: &dyn SocketIo,
        now: Instant,
    ) -> io::Result<()> {
        let is_due = self.loss_check_at.take_if(|time| *time <= now).is_some();
        if is_due && self.idle_at <= now {
            buffer.admit_retransmission(socket)?;
        }
        let may_be_sending = match self.state {
            _ if self.grant_bytes.is_some() => true,
            // The next turn opens the window for a retransmission too.
            _ if buffer.is_full() => false,
            FlowState::Idle => self.loss_check_at.is_some(),
            _ => now < self.idle_at + 3 * LOSS_CHECK_INTERVAL,
        };
        let may_fill_window = self.answer_bytes + FIRST_FLIGHT_BYTES
            > buffer.get_open_bytes().min(2 * FIRST_FLIGHT_BYTES);
        let check_at = match (self.state, self.restore_at) {
            // The last check shares the timer of the restoration.
            (FlowState::Idle, Some(time)) if now < time && time < now + RESPONSE_TIMEOUT => time,
            _ => self.loss_check_at.unwrap_or(now + LOSS_CHECK_INTERVAL),
        };
        self.loss_check_at = (may_be_sending && may_fill_window).then_some(check_at);
        Ok(())
    }

    /// Starts the next answer, for which the request advertises `window_bytes`.
    pub fn start_answer(&mut self, window_bytes: usize) {
        self.window.set_size(window_bytes);
        (self.is_in_surge, self.deferred_until) = (false, None);
        (self.has_short_answer, self.request_offset) = (false, 0);
        (self.is_window_limited, self.has_handshake_window) = (false, false);
        // The server may have had nothing to send before this request.
        self.refills.cancel_sample();
        (self.answer_bytes, self.has_short_segment) = (0, true);
    }

    /// `buffer` has just received `byte_count` bytes.
    pub fn record_arrival(
        &mut self,
        buffer: &ReceiveBuffer,
        byte_count: usize,
        unsent_bytes: usize,
        now: Instant,
    ) {
        self.peak_backlog_bytes = unsent_bytes + buffer.get_pending_bytes();
        let backlog_bytes = self.peak_backlog_bytes - byte_count;
        let round_trip = self.flights.get_round_trip(self.refills.get_min_rtt());
        self.window.set_min_rtt(round_trip, now);
        self.window.record_arrival(byte_count, backlog_bytes, now);
        self.has_short_segment = !byte_count.is_multiple_of(self.segment_bytes);
        self.answer_bytes = self.answer_bytes.saturating_add(byte_count);
        self.has_short_answer = buffer.is_narrowed() && self.answer_bytes < self.segment_bytes;
        self.restore_at = None;
        self.max_arrival_bytes = self.max_arrival_bytes.max(byte_count);
        self.active_at = Some(now);
        // Without an ACK, a server that has filled its window sends a loss probe, and Nagle's algorithm
        // holds back the rest of a message.
        self.needs_ack |=
            buffer.is_full() || (self.has_short_segment && backlog_bytes < STARVED_BYTES);
    }

    /// Returns whether the circuit has taken enough for the window to open by `step_bytes`, or needs data.
    pub fn needs_turn(
        &self,
        buffer: &ReceiveBuffer,
        unsent_bytes: usize,
        step_bytes: usize,
        now: Instant,
    ) -> bool {
        self.grant_bytes.is_none()
            && buffer.get_unread_bytes() > 0
            && (count_surplus_bytes(unsent_bytes) == 0
                || self.compute_free_bytes(buffer, unsent_bytes) >= step_bytes
                || self.deficit_bytes >= step_bytes
                || self.needs_early_turn(buffer, unsent_bytes, now))
    }

    /// Returns the bytes by which a turn opens the window. It has waited for `budget` for `wait`, and
    /// `quantum` is its share of a round among all waiting turns, or `usize::MAX` for a short transfer.
    pub fn compute_grant(
        &mut self,
        buffer: &ReceiveBuffer,
        unsent_bytes: usize,
        budget: &WindowBudget,
        (quantum, wait): (usize, Duration),
        now: Instant,
    ) -> usize {
        let (burst_bytes, open_bytes) = (budget.get_burst_bytes(), buffer.get_open_bytes());
        let max_window_bytes = (self.window.compute_flight_bytes(budget.get_rate()) + burst_bytes)
            .min(MAX_WINDOW_BYTES)
            .min(self.memory_limit_bytes)
            .max(FIRST_WINDOW_BYTES);
        let backlog_bytes = unsent_bytes + buffer.get_pending_bytes();
        // A short transfer waits for the leases of its page's other objects, not because its window is large.
        let is_short = quantum == usize::MAX;
        let is_kept = is_short && backlog_bytes < STARVED_BYTES;
        let min_window_bytes = (usize::from(is_kept) * self.window.get_bytes())
            .min(max_window_bytes)
            .max(budget.get_step_bytes());
        self.window.update_size(
            buffer.get_unread_bytes(),
            backlog_bytes,
            wait * u32::from(!is_short),
            min_window_bytes..=max_window_bytes,
            now,
        );
        let max_arrival_bytes = std::mem::take(&mut self.max_arrival_bytes);
        let max_bytes = burst_bytes.max(if budget.is_measured() && budget.is_loaded() {
            compute_growing_turn(buffer.get_unread_bytes(), budget.is_limiting())
        } else {
            // What arrives in one iteration of the event loop shows how fast the downlink is at least.
            2 * max_arrival_bytes
        });
        // On a line that is faster than its guessed rate, a flight arrives within a few turns, and those
        // must replace it.
        let max_bytes =
            max_bytes.max(usize::from(!budget.is_measured()) * buffer.get_unread_bytes());
        let size = (open_bytes + self.compute_free_bytes(buffer, unsent_bytes))
            .max(self.deficit_bytes)
            .max(budget.get_step_bytes())
            .min(open_bytes + max_bytes.min(quantum));
        // Servers that pace themselves would otherwise accumulate windows, and use them together.
        let usable_bytes = if budget.is_loaded() && !is_short {
            self.window.compute_usable_bytes(now) + buffer.get_unread_bytes()
        } else {
            usize::MAX
        };
        round_window(size.min(usable_bytes.max(budget.get_step_bytes()))).saturating_sub(open_bytes)
    }

    /// Returns whether only the backlog's target asks for a turn.
    pub fn is_refilling(&self, buffer: &ReceiveBuffer, unsent_bytes: usize) -> bool {
        self.deficit_bytes > 0 && self.compute_free_bytes(buffer, unsent_bytes) == 0
    }

    /// Returns whether half of a long backlog has drained. If the kernel has dropped a segment, the
    /// server's retransmissions back off while the window is closed, and resume up to that long after
    /// it opens. The other half covers that time.
    fn needs_early_turn(&self, buffer: &ReceiveBuffer, unsent_bytes: usize, now: Instant) -> bool {
        self.peak_backlog_bytes
            > FIRST_WINDOW_BYTES.max(2 * (unsent_bytes + buffer.get_pending_bytes()))
            && (self.active_at).is_some_and(|time| now - time > EARLY_TURN_DELAY)
    }

    fn compute_free_bytes(&self, buffer: &ReceiveBuffer, unsent_bytes: usize) -> usize {
        (self.window.get_bytes())
            .saturating_sub(buffer.get_open_bytes() + count_surplus_bytes(unsent_bytes))
    }
}

/// Returns the most that a turn opens on a slow line after it has read `unread_bytes`: one segment more.
///
/// Since Linux 7.1, a window stays up to a segment below its buffer, and so ends in a short segment. Unless that
/// counts as a whole one, the window never grows. While the budget `is_limiting`, growth would only add delay.
fn compute_growing_turn(unread_bytes: usize, is_limiting: bool) -> usize {
    let unit_bytes = if is_limiting {
        1
    } else {
        SEGMENT_PAYLOAD_BYTES
    };
    (unread_bytes.next_multiple_of(unit_bytes) + SEGMENT_PAYLOAD_BYTES).min(GROWING_TURN_BYTES)
}

/// Returns the window for the whole segments of `byte_count`, and for one at least.
fn round_window(byte_count: usize) -> usize {
    (byte_count - byte_count % SEGMENT_PAYLOAD_BYTES)
        .next_multiple_of(WINDOW_UNIT_BYTES)
        .max(MIN_WINDOW_BYTES)
}

/// Returns the `unsent_bytes` that count against the window. The others let a turn precede starvation.
fn count_surplus_bytes(unsent_bytes: usize) -> usize {
    unsent_bytes.saturating_sub(STARVED_BYTES * 3 / 2)
}
