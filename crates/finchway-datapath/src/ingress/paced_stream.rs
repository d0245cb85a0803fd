//! One server's stream: when it needs a turn, and how far a turn opens its window.

use std::{
    io, mem,
    time::{Duration, Instant},
};

use finchway_scheduler::{TcpSample, priority::FlowId};

use super::{
    InitialWindow, Transfer,
    flight_timer::FlightTimer,
    initial_window::{
        BURST_WINDOW_BYTES, MAX_WINDOW_BYTES, MIN_WINDOW_BYTES, ORDINARY_WINDOW_BYTES,
        SMALL_WINDOW_BYTES,
    },
    receive_buffer::{ReceiveBuffer, SEGMENT_BYTES, WINDOW_UNIT_BYTES},
    refill_timer::RefillTimer,
    stream_input::STARVED_BYTES,
    turn_limits::TurnLimits,
    window_size::WindowSize,
};
use crate::{
    socket::{SocketIo, SocketOption},
    table::StreamKey,
};

/// Linux would send a delayed ACK after 40 ms.
const MAX_ACK_DELAY: Duration = Duration::from_millis(30);

/// A lost window update is repeated only in answer to the server's probe. The first comes after 200 ms,
/// and the next that Linux answers after 1.4 s. So on a lossy path, windows reopen before the first.
pub(super) const MAX_CLOSED_DURATION: Duration = Duration::from_millis(150);

/// A server that cannot use the rest of its window pauses for this wait plus a round trip.
const MAX_STEP_WAIT: Duration = Duration::from_millis(300);

/// A server behind a veth pair took up to 0.3 ms to send 60 kB.
pub(super) const NEAR_BURST_DURATION: Duration = Duration::from_millis(1);

/// A longer answer is a download, whose window may fill the line.
const SURGE_ANSWER_BYTES: usize = 512 * 1024;

/// The part of a [`StreamInput`](super::StreamInput) that belongs to one worker.
#[derive(Debug)]
pub(super) struct PacedStream {
    pub key: StreamKey,
    pub flow: FlowId,
    pub transfer: Transfer,
    /// Present until the first arrival.
    pub initial_window: Option<InitialWindow>,
    pub connected_at: Instant,
    /// The server is near, and the next arrival starts an answer.
    pub expects_burst: bool,
    /// When that arrival is counted.
    pub first_read_at: Option<Instant>,
    /// The size to which the buffer returns after that arrival.
    pub size_after_burst: Option<usize>,
    window: WindowSize,
    /// The bytes that waited for the circuit after the latest arrival.
    peak_backlog_bytes: usize,
    /// Limits the window until [`SURGE_ANSWER_BYTES`] have arrived since the stream woke.
    pub surge_limit_bytes: usize,
    pub bytes_since_wake_up: usize,
    /// Limits the window, which the server fills even if the reader has stopped.
    pub memory_limit_bytes: usize,
    /// The window that brings the backlog up to its target.
    pub deficit_bytes: usize,
    pub refills: RefillTimer,
    pub flights: FlightTimer,
    /// The payload of the server's full segments.
    segment_bytes: usize,
    /// The latest arrival ended in a short segment, as a message does.
    pub has_short_segment: bool,
    /// The latest turn, with no request since, has found over half of a small window used.
    pub has_used_small_window: bool,
    /// The most bytes that have arrived at once since the latest turn.
    max_arrival_bytes: usize,
    /// The bytes of the latest answer, and their mean over earlier ones.
    answer_bytes: usize,
    mean_answer_bytes: usize,
    /// Bytes that the pacer has been charged for, and that have not arrived.
    pub precharged_bytes: usize,
    /// The time of the latest request or arrival.
    pub active_at: Option<Instant>,
    /// The time of the latest turn for which the server seemed to wait, until the next arrival.
    pub opened_at: Option<Instant>,
    pub request: Request,
    /// The answer to the held request is taken to fill the window.
    pub expects_full_answer: bool,
    /// When the turn that has been paid for starts, and the bytes by which it opens the window.
    pub turn: Option<(Instant, usize)>,
    /// When a turn no longer waits for the rest of a step to arrive.
    pub step_due_at: Option<Instant>,
    /// When a closed window needs a turn although the circuit has data.
    pub reopen_at: Option<Instant>,
    pub ack_due_at: Option<Instant>,
    /// When an answer that seems to have ended has surely done so.
    pub expires_at: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Request {
    Unpaced,
    Held,
    /// Until the answer ends or fills `window_bytes`.
    Released {
        released_at: Instant,
        window_bytes: usize,
        answer_bytes: usize,
    },
}

impl PacedStream {
    pub fn new(
        (key, flow): (StreamKey, FlowId),
        initial_window: InitialWindow,
        sample: &TcpSample,
        now: Instant,
    ) -> Self {
        let window_bytes = initial_window.get_bytes().min(BURST_WINDOW_BYTES);
        let refills = RefillTimer::new(sample.min_rtt);
        Self {
            key,
            flow,
            transfer: Transfer::default(),
            initial_window: Some(initial_window),
            connected_at: now,
            expects_burst: refills.get_min_rtt() < NEAR_BURST_DURATION,
            first_read_at: None,
            peak_backlog_bytes: 0,
            size_after_burst: None,
            window: WindowSize::new(window_bytes, refills.get_min_rtt(), now),
            surge_limit_bytes: usize::MAX,
            bytes_since_wake_up: 0,
            memory_limit_bytes: usize::MAX,
            deficit_bytes: 0,
            refills,
            flights: FlightTimer::default(),
            has_used_small_window: false,
            segment_bytes: sample.mss,
            has_short_segment: false,
            max_arrival_bytes: 0,
            answer_bytes: 0,
            mean_answer_bytes: 0,
            precharged_bytes: 0,
            active_at: None,
            opened_at: None,
            request: Request::Unpaced,
            expects_full_answer: false,
            turn: None,
            step_due_at: None,
            reopen_at: None,
            ack_due_at: None,
            expires_at: None,
        }
    }

    /// Returns whether the server has used its window, or as much of it as full segments can.
    pub fn is_window_full(&self, buffer: &ReceiveBuffer) -> bool {
        let unusable_bytes =
            if self.has_short_segment && buffer.get_size() > self.get_segment_window() {
                buffer.get_size() / 32
            } else {
                self.segment_bytes
            };
        buffer.get_open_bytes() < unusable_bytes && buffer.get_unread_bytes() >= MIN_WINDOW_BYTES
    }

    /// Returns whether the window stays open although the server uses most of it in each round trip.
    fn is_pipelined(&self, buffer: &ReceiveBuffer, now: Instant) -> bool {
        !self.is_window_full(buffer)
            && 2 * self.window.count_recent_bytes(now) > buffer.get_size().max(BURST_WINDOW_BYTES)
    }

    /// Returns whether a short segment has left much of the window, as when a steady stream pauses.
    pub fn has_paused(&self, buffer: &ReceiveBuffer, now: Instant) -> bool {
        self.has_short_segment
            && buffer.get_open_bytes() > buffer.get_size() / 4
            && !self.is_pipelined(buffer, now)
    }

    pub fn is_step_arriving(&self, buffer: &ReceiveBuffer, step_bytes: usize) -> bool {
        buffer.get_unread_bytes() < step_bytes && !self.is_window_full(buffer)
    }

    /// Returns for how long a turn should wait for more bytes, if it should.
    pub fn compute_step_wait(
        &self,
        buffer: &ReceiveBuffer,
        limits: TurnLimits,
        is_bulk: bool,
    ) -> Option<Duration> {
        if !is_bulk && buffer.get_size() < BURST_WINDOW_BYTES {
            // Turns for single segments would never show that a small window limits the server, whose
            // pacing may spread a flight over a round trip.
            return self
                .is_step_arriving(buffer, limits.step_bytes.max(SMALL_WINDOW_BYTES))
                .then(|| self.refills.get_timeout().min(MAX_STEP_WAIT));
        }
        (self.is_step_arriving(buffer, limits.step_bytes) && (is_bulk || !self.has_short_segment))
            .then(|| Duration::from_secs_f64(limits.step_bytes as f64 / limits.rate))
    }

    /// `buffer` has just received `byte_count` bytes.
    pub fn record_arrival(
        &mut self,
        buffer: &ReceiveBuffer,
        byte_count: usize,
        unsent_bytes: usize,
        now: Instant,
    ) {
        let backlog_bytes = unsent_bytes + buffer.get_pending_bytes() - byte_count;
        let round_trip = self.flights.get_round_trip(self.refills.get_min_rtt());
        self.window.set_min_rtt(round_trip, now);
        self.window.record_arrival(byte_count, backlog_bytes, now);
        self.peak_backlog_bytes = backlog_bytes + byte_count;
        self.has_short_segment = !byte_count.is_multiple_of(self.segment_bytes);
        self.answer_bytes = (self.answer_bytes + byte_count).min(ORDINARY_WINDOW_BYTES);
        self.bytes_since_wake_up = self.bytes_since_wake_up.saturating_add(byte_count);
        if self.bytes_since_wake_up > SURGE_ANSWER_BYTES {
            self.surge_limit_bytes = usize::MAX;
        }
        self.max_arrival_bytes = self.max_arrival_bytes.max(byte_count);
        (self.active_at, self.initial_window) = (Some(now), None);
        // Without an ACK, a server that has filled its window sends a loss probe after one more round
        // trip, and Nagle's algorithm holds back the rest of a message.
        if self.is_window_full(buffer) {
            let delay = (self.refills.get_min_rtt() / 2).min(MAX_ACK_DELAY);
            self.ack_due_at.get_or_insert(now + delay);
        } else if self.has_short_segment && backlog_bytes < STARVED_BYTES {
            self.ack_due_at = Some(now);
        }
    }

    /// Call between two answers. If the latest needed more than the least window, the next gets a small one.
    pub fn widen_small_window(&mut self, buffer: &ReceiveBuffer, now: Instant) {
        let size = buffer.compute_min_size(SMALL_WINDOW_BYTES);
        if self.answer_bytes >= MIN_WINDOW_BYTES {
            self.window.raise_size(SMALL_WINDOW_BYTES);
            if buffer.get_size() < size {
                self.turn = Some((now, size - buffer.get_size()));
            }
        }
    }

    /// Call when a request leaves. Opens the window to `size`, unless nearly that much is open.
    pub fn prepare_answer(&mut self, buffer: &ReceiveBuffer, size: usize, now: Instant) {
        self.expects_burst = self.is_near();
        let grant_bytes = size.saturating_sub(buffer.get_open_bytes());
        if grant_bytes
            >= self
                .turn
                .map_or(SEGMENT_BYTES, |(_, byte_count)| byte_count)
        {
            self.turn = Some((now, grant_bytes));
        }
    }

    /// Takes back the room that a near server's first burst has left, as far as it is not advertised.
    pub fn shrink_after_burst(
        &mut self,
        buffer: &mut ReceiveBuffer,
        socket: &dyn SocketIo,
    ) -> io::Result<()> {
        let Some(size) = self.size_after_burst.take_if(|_| !self.expects_burst) else {
            return Ok(());
        };
        buffer.set_size(
            socket,
            size.max(buffer.get_unread_bytes() + buffer.predict_window()),
        )
    }

    /// Returns whether ACKs can reach the server while it is still in one write.
    pub fn is_near(&self) -> bool {
        self.refills.get_min_rtt() < NEAR_BURST_DURATION
    }

    /// Call in a low-rate turn. Doubles a small window of which one answer has twice used over half.
    /// Such a window may limit the server without ever being full: Linux rounds an unscaled one down,
    /// and the server's segments may be smaller than those that it accepts.
    pub fn double_used_window(&mut self, buffer: &ReceiveBuffer) {
        let size = buffer.get_size();
        let is_used = size < BURST_WINDOW_BYTES && 2 * buffer.get_unread_bytes() > size;
        if mem::replace(&mut self.has_used_small_window, is_used) && is_used {
            self.window.raise_size((2 * size).min(BURST_WINDOW_BYTES));
        }
    }

    pub fn has_small_answer(&self) -> bool {
        (1..=SMALL_WINDOW_BYTES).contains(&self.answer_bytes)
    }

    /// Returns whether the latest answer has exceeded a low-rate burst.
    pub fn has_large_answer(&self) -> bool {
        self.answer_bytes > BURST_WINDOW_BYTES
    }

    /// Ends the latest answer, and returns the likely size of the next.
    pub fn predict_answer(&mut self) -> usize {
        self.mean_answer_bytes =
            (3 * self.mean_answer_bytes + mem::take(&mut self.answer_bytes)) / 4;
        self.mean_answer_bytes
    }

    /// Returns whether the circuit has taken enough for the window to open by `step_bytes`, or needs data.
    pub fn needs_turn(
        &self,
        buffer: &ReceiveBuffer,
        unsent_bytes: usize,
        step_bytes: usize,
        now: Instant,
    ) -> bool {
        self.turn.is_none()
            && buffer.get_unread_bytes() > 0
            && (count_surplus_bytes(unsent_bytes) == 0
                || self.compute_free_bytes(buffer, unsent_bytes) >= step_bytes
                || self.deficit_bytes >= step_bytes
                || self.needs_early_turn(buffer, unsent_bytes, now)
                || (self.reopen_at.is_some_and(|time| time <= now)
                    && unsent_bytes < self.window.get_bytes() + BURST_WINDOW_BYTES))
    }

    /// Adapts the window's size in a turn that has waited for the downlink for `wait`.
    pub fn resize_window(
        &mut self,
        buffer: &ReceiveBuffer,
        unsent_bytes: usize,
        limits: TurnLimits,
        wait: Duration,
        now: Instant,
    ) {
        let flight_bytes = self.window.compute_flight_bytes(limits.rate);
        let max_open_bytes = (flight_bytes + limits.burst_bytes)
            .clamp(BURST_WINDOW_BYTES, MAX_WINDOW_BYTES)
            .min(self.memory_limit_bytes);
        self.window.update_size(
            buffer.get_unread_bytes(),
            unsent_bytes + buffer.get_pending_bytes(),
            wait,
            limits.step_bytes..=max_open_bytes,
            now,
        );
    }

    /// Returns the bytes by which a turn opens the window.
    pub fn compute_grant(
        &mut self,
        buffer: &ReceiveBuffer,
        unsent_bytes: usize,
        limits: TurnLimits,
        now: Instant,
    ) -> usize {
        // What arrives in one iteration of the event loop shows how fast the downlink is at least.
        let max_bytes = (limits.burst_bytes).max(2 * mem::take(&mut self.max_arrival_bytes));
        let (max_bytes, open_bytes) = (max_bytes.min(limits.round_bytes), buffer.get_open_bytes());
        let mut size = (open_bytes + self.compute_free_bytes(buffer, unsent_bytes))
            .max(self.deficit_bytes)
            .min(open_bytes + max_bytes);
        if limits.follows_use {
            size = size.min(self.window.compute_usable_bytes(now) + buffer.get_unread_bytes());
        }
        // A server sends less than its full segment only on its persist timer, which backs off for seconds.
        // Until that timer, it may have left nearly a segment, and Linux announces only a doubled window.
        let has_remainder = !self.has_short_segment
            && self
                .active_at
                .is_some_and(|time| now - time < MAX_CLOSED_DURATION);
        let min_bytes = limits
            .step_bytes
            .min(self.window.get_bytes())
            .max((1 + usize::from(has_remainder)) * self.get_segment_window());
        (size - size % SEGMENT_BYTES)
            .max(buffer.compute_min_size(min_bytes))
            .saturating_sub(open_bytes)
    }

    /// Sizes `buffer` so that its window opens by `grant_bytes` once all its bytes are read.
    pub fn open_window(
        &mut self,
        buffer: &mut ReceiveBuffer,
        socket: &dyn SocketIo,
        grant_bytes: usize,
        is_lossy: bool,
        now: Instant,
    ) -> io::Result<()> {
        let size = (buffer.get_open_bytes() + grant_bytes).max(self.get_segment_window());
        self.flights.record_turn(buffer.get_open_bytes(), now);
        if self.is_window_full(buffer) {
            // Bytes beyond the advertised window take a second round trip, which is no queueing delay.
            (self.refills).start_sample(size.min(buffer.get_max_window_bytes()), now);
            self.ack_due_at = None;
            if is_lossy {
                buffer.announce_half_window(socket, size)?;
            }
        } else {
            self.refills.cancel_sample();
        }
        self.precharged_bytes = self.precharged_bytes.min(size);
        (self.step_due_at, self.reopen_at) = (None, None);
        buffer.set_size(socket, size)
    }

    /// Sends the ACK if it is due. A peek would send it too, so `is_peeking` makes it due.
    pub fn send_due_ack(
        &mut self,
        buffer: &mut ReceiveBuffer,
        socket: &dyn SocketIo,
        is_peeking: bool,
        now: Instant,
    ) -> io::Result<()> {
        if (self
            .ack_due_at
            .take_if(|due_at| is_peeking || *due_at <= now))
        .is_none()
        {
            return Ok(());
        }
        if self.is_window_full(buffer) {
            buffer.close_window(socket)?;
        }
        socket.set_option(SocketOption::QuickAck)
    }

    /// Returns the least window that admits a full segment.
    fn get_segment_window(&self) -> usize {
        self.segment_bytes
            .max(SEGMENT_BYTES)
            .next_multiple_of(WINDOW_UNIT_BYTES)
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
            > BURST_WINDOW_BYTES.max(2 * (unsent_bytes + buffer.get_pending_bytes()))
            && (self.active_at).is_some_and(|time| now - time > 2 * MAX_CLOSED_DURATION)
    }

    fn compute_free_bytes(&self, buffer: &ReceiveBuffer, unsent_bytes: usize) -> usize {
        (self.window.get_bytes().min(self.surge_limit_bytes))
            .saturating_sub(buffer.get_open_bytes() + count_surplus_bytes(unsent_bytes))
    }
}

/// Returns the `unsent_bytes` that count against the window. The others let a turn precede starvation.
fn count_surplus_bytes(unsent_bytes: usize) -> usize {
    unsent_bytes.saturating_sub(STARVED_BYTES * 3 / 2)
}
