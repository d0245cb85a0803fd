//! Decides when a request leaves for its server, and which window it advertises for the answer.

use std::time::{Duration, Instant};

use finchway_scheduler::priority::Backlog;

use super::ServerWindows;
use crate::{
    SocketIo,
    ingress::{
        SEGMENT_PAYLOAD_BYTES, StreamInput,
        budget::Lessee,
        flow::{FlowState, ServerFlow},
        receive_buffer::{
            DEFAULT_WINDOW_BYTES, FIRST_FLIGHT_BYTES, FIRST_WINDOW_BYTES, MAX_FIRST_ANSWER_BYTES,
            ReceiveBuffer,
        },
        request_queue::{EARLY_REQUEST_COUNT, HeldRequest},
    },
    table::StreamKey,
};

/// After this long without traffic, a stream's next request may start a download.
const IDLE_DURATION: Duration = Duration::from_secs(2);

/// Chat's answers stay below this mean, even with one download among ten of them.
const MAX_SMALL_ANSWER_BYTES: usize = FIRST_FLIGHT_BYTES / 2;

/// What the default receive buffer of Linux takes from a near server without a read.
const NEAR_WINDOW_BYTES: usize = 2 * DEFAULT_WINDOW_BYTES;

/// A first flight that ends within this time beyond the round trip has crossed a line of at least 30 Mbit/s.
const MAX_UNQUEUED_FLIGHT_DELAY: Duration = Duration::from_millis(4);

impl ServerWindows {
    /// Call when the stream has data for its server. See [`StreamInput::is_request_held`].
    pub fn handle_request(&mut self, input: &mut StreamInput, socket: &dyn SocketIo, now: Instant) {
        let (Some(flow), buffer) = (&mut input.flow, &mut input.buffer) else {
            return;
        };
        let pause = (flow.active_at.replace(now)).map_or(IDLE_DURATION, |time| now - time);
        let follows_narrowed_answer = flow.record_request(buffer);
        match flow.state {
            FlowState::Idle | FlowState::Receiving
                if pause >= IDLE_DURATION
                    || (flow.answer_bytes > 0 && buffer.get_pending_bytes() == 0) =>
            {
                // The server may have had nothing to send before this data.
                flow.refills.cancel_sample();
                let has_paused = pause >= flow.refills.get_timeout() && !buffer.is_full();
                let is_interactive = flow.answer_bytes <= FIRST_WINDOW_BYTES;
                let follows_pause = pause >= IDLE_DURATION || (has_paused && !is_interactive);
                let follows_answer =
                    has_paused || follows_narrowed_answer || flow.has_message_ended(buffer);
                if follows_pause || (follows_answer && flow.request_count < EARLY_REQUEST_COUNT) {
                    flow.request_count = (flow.request_count + 1).min(EARLY_REQUEST_COUNT);
                    flow.history_index = usize::from(!follows_pause) * flow.request_count;
                    (flow.state, flow.has_waited) = (FlowState::RequestHeld, false);
                    self.held_count += 1;
                    self.requests.lock().push_request(HeldRequest {
                        worker: self.worker,
                        key: flow.key,
                        held_at: now,
                        history_index: flow.history_index,
                    });
                } else if follows_answer {
                    // Turns leave a gap for an answer like the previous one. A correction afterwards
                    // would take a round trip.
                    let expected_bytes = usize::from(self.budget.is_loaded())
                        * flow.answer_bytes.min(FIRST_WINDOW_BYTES);
                    self.lease_answer(flow, expected_bytes, None, now);
                    self.widen_window(flow, buffer, socket, now);
                    flow.state = FlowState::Receiving;
                    flow.idle_at = now + flow.refills.get_timeout();
                }
            }
            _ => {}
        }
    }

    /// Returns a stream, possibly closed, whose request is due for [`Self::release_request`].
    pub fn pop_request(&mut self, now: Instant) -> Option<StreamKey> {
        if self.compute_request_time(now)? > now {
            return None;
        }
        let key = (self.requests.lock()).pop_request(self.worker, now)?;
        self.held_count -= 1;
        Some(key)
    }

    pub(super) fn compute_request_time(&self, now: Instant) -> Option<Instant> {
        (self.held_count > 0).then(|| self.compute_lease_time(now))
    }

    /// Returns when the budget has room for the next answer. One that is likely to be small does not wait
    /// for the lease of a large one: on a slow line, that takes longer than P3 allows.
    fn compute_lease_time(&self, now: Instant) -> Instant {
        let ready_at = self.budget.compute_ready_time(Lessee::Request, now);
        let fraction = self.requests.lock().predict_fraction(None, now);
        let is_small = fraction * (MAX_FIRST_ANSWER_BYTES as f64) < MAX_SMALL_ANSWER_BYTES as f64;
        let overdraft =
            f64::from(is_small) * MAX_FIRST_ANSWER_BYTES as f64 / self.budget.get_rate();
        now + (ready_at - now).saturating_sub(Duration::from_secs_f64(overdraft))
    }

    /// Leases the likely answer to a held request, which may then be written.
    pub fn release_request(
        &mut self,
        input: &mut StreamInput,
        socket: &dyn SocketIo,
        now: Instant,
    ) {
        let (Some(flow), buffer) = (&mut input.flow, &mut input.buffer) else {
            return;
        };
        if flow.state != FlowState::RequestHeld {
            return;
        }
        let is_surge = (self.requests.lock()).is_surge(self.budget.get_rate(), now);
        let limited_bytes = is_surge
            .then(|| buffer.limit_first_answer(socket))
            .flatten();
        let window_bytes = limited_bytes.unwrap_or(
            (MAX_FIRST_ANSWER_BYTES + buffer.get_leased_memory()).min(DEFAULT_WINDOW_BYTES),
        );
        let expected_bytes = (self
            .requests
            .lock()
            .predict_fraction(Some(flow.history_index), now)
            * window_bytes as f64) as usize;
        self.lease_answer(flow, expected_bytes, Some(Lessee::Request), now);
        match limited_bytes {
            Some(byte_count) => flow.start_answer(byte_count),
            None => self.widen_window(flow, buffer, socket, now),
        }
        flow.is_in_surge = is_surge;
        self.requests.lock().answers[flow.history_index].record_request();
        flow.state = FlowState::AwaitingResponse {
            released_at: now,
            window_bytes,
        };
        flow.idle_at = now + flow.get_idle_timeout();
    }

    /// Takes an answer that has filled a first flight, to a request that left at `released_at` with `window_bytes`.
    ///
    /// On a line whose rate is only a guess, a flight that has met no queue returns its lease to the held
    /// requests, like an ACK in TCP's slow start. The guess alone needed 1.5 s to admit 300 answers.
    pub(super) fn record_download(
        &mut self,
        flow: &ServerFlow,
        (released_at, window_bytes): (Instant, usize),
        now: Instant,
    ) {
        (self.requests.lock().answers[flow.history_index]).record_download(released_at, now);
        if !self.budget.is_measured()
            && now - released_at < flow.refills.get_min_rtt() + MAX_UNQUEUED_FLIGHT_DELAY
            && self.has_backlog(now)
        {
            self.budget
                .release_tokens(window_bytes.min(MAX_FIRST_ANSWER_BYTES), now);
        }
    }

    /// Call when an answer has filled its window. The transfers that a surge has started take their turns at a
    /// bounded rate while it lasts, which leaves the rest to its requests and to earlier transfers.
    pub(super) fn defer_turn(&self, flow: &mut ServerFlow, now: Instant) {
        if flow.is_in_surge && flow.deferred_until.is_none() && !self.turns.is_scheduled(flow.id) {
            let (requests, rate) = (&mut *self.requests.lock(), self.budget.get_rate());
            flow.is_in_surge = requests.is_surge(rate, now);
            flow.deferred_until = flow.is_in_surge.then(|| requests.reserve_turn(rate, now));
        }
    }

    /// Allows the turn that [`Self::defer_turn`] has deferred, if that is due.
    pub(super) fn end_deferral(&mut self, flow: &mut ServerFlow, now: Instant) {
        if flow.deferred_until.take_if(|time| *time <= now).is_some()
            && !self.turns.is_scheduled(flow.id)
        {
            // Otherwise it would lead the progress floor as a new transfer, and pass the running ones.
            (self.turns).record_service(flow.id, 0, Backlog::Blocked, now);
        }
    }

    /// Ends the wait for the answer to a held request, if there is one.
    pub(super) fn finish_answer(&mut self, flow: &mut ServerFlow, now: Instant) {
        if let FlowState::AwaitingResponse {
            window_bytes,
            released_at,
        } = flow.state
        {
            // An answer that has reached the advertised window goes on as its ACKs return.
            let fraction = if flow.answer_bytes + SEGMENT_PAYLOAD_BYTES
                > FIRST_WINDOW_BYTES.min(window_bytes)
            {
                1.0
            } else {
                flow.answer_bytes as f64 / window_bytes as f64
            };
            let answers = &mut self.requests.lock().answers[flow.history_index];
            answers.record_answer(fraction, released_at, now);
            if flow.answer_bytes < FIRST_FLIGHT_BYTES {
                answers.record_reply(now);
            }
            flow.state = FlowState::Receiving;
        }
    }

    /// The request does not wait for a gap between the flights. Later turns leave one for its answer.
    fn lease_answer(
        &mut self,
        flow: &mut ServerFlow,
        byte_count: usize,
        lessee: Option<Lessee>,
        now: Instant,
    ) {
        (self.budget).extend_lease(&mut flow.lease, byte_count, lessee, now);
        (self.budget).schedule_flight(byte_count, flow.refills.get_min_rtt(), now);
    }

    /// Lets the next answer have what plain TCP would take before the server can close.
    fn widen_window(
        &mut self,
        flow: &mut ServerFlow,
        buffer: &mut ReceiveBuffer,
        socket: &dyn SocketIo,
        now: Instant,
    ) {
        let window_bytes = if flow.is_near() && !self.has_backlog(now) {
            NEAR_WINDOW_BYTES.min(flow.memory_limit_bytes)
        } else {
            FIRST_WINDOW_BYTES
        };
        // Each request would add a window to the buffer of a reader that has stopped.
        if buffer.get_unread_bytes() < flow.memory_limit_bytes {
            // A socket that rejects this has failed, which its next read or write reports.
            let _ = (buffer.restore_window(socket, true))
                .and_then(|()| buffer.widen_window(socket, window_bytes));
        }
        flow.await_silence(buffer, now);
        flow.start_answer(buffer.get_open_bytes().max(FIRST_WINDOW_BYTES));
        flow.read_at = None;
    }
}
