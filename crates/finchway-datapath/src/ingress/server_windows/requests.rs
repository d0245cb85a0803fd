//! Decides when a request leaves for its server, and which window it advertises for the answer.

use std::time::{Duration, Instant};

use finchway_scheduler::priority::Backlog;

use super::ServerWindows;
use crate::{
    SocketIo,
    ingress::{
        SEGMENT_PAYLOAD_BYTES, StreamInput,
        budget::Lessee,
        flow::{FlowState, ServerFlow, round_window},
        receive_buffer::{
            DEFAULT_WINDOW_BYTES, FIRST_FLIGHT_BYTES, FIRST_WINDOW_BYTES, MAX_FIRST_ANSWER_BYTES,
            ReceiveBuffer,
        },
        request_queue::HeldRequest,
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
    /// Call when the stream has data for its server, to which it has written `written_bytes` before.
    /// See [`StreamInput::is_request_held`].
    pub fn handle_request(
        &mut self,
        input: &mut StreamInput,
        socket: &dyn SocketIo,
        written_bytes: u64,
        now: Instant,
    ) {
        let (Some(flow), buffer) = (&mut input.flow, &mut input.buffer) else {
            return;
        };
        let pause = (flow.active_at.replace(now)).map_or(IDLE_DURATION, |time| now - time);
        let follows_narrowed_answer = flow.record_request(buffer);
        match flow.state {
            FlowState::Withdrawing { window_bytes } if !socket.is_changing_window() => {
                flow.narrowed_bytes = socket.has_changed_window().then_some(window_bytes);
                self.await_response(flow, window_bytes, now);
                flow.await_silence(buffer, now);
            }
            FlowState::Idle | FlowState::Receiving
                if pause >= IDLE_DURATION
                    || (flow.answer_bytes > 0 && buffer.get_pending_bytes() == 0) =>
            {
                // The server may have had nothing to send before this data.
                flow.refills.cancel_sample();
                let has_paused = pause >= flow.refills.get_timeout() && !buffer.is_full();
                let is_interactive = flow.answer_bytes <= FIRST_WINDOW_BYTES;
                if pause >= IDLE_DURATION || (has_paused && !is_interactive) {
                    flow.state = FlowState::RequestHeld;
                    // A withdrawal splits the request. A server that has used a SYN cookie resets a second
                    // segment, and one that serves a single request may read once, or close with unread input.
                    flow.allows_withdrawal = written_bytes > 0;
                    self.held_count += 1;
                    self.requests.lock().push_request(HeldRequest {
                        worker: self.worker,
                        key: flow.key,
                        held_at: now,
                        can_withdraw_window: flow.allows_withdrawal && socket.can_withdraw_window(),
                    });
                } else if has_paused || follows_narrowed_answer || flow.has_message_ended(buffer) {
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
        let has_room = self.compute_lease_time(now) <= now;
        let key = (self.requests.lock()).pop_request(self.worker, has_room, now)?;
        self.held_count -= 1;
        Some(key)
    }

    pub(super) fn compute_request_time(&self, now: Instant) -> Option<Instant> {
        if self.held_count == 0 {
            return None;
        }
        let ready_at = self.compute_lease_time(now);
        (self.requests.lock()).get_next_timeout(self.worker, ready_at, self.budget.get_rate(), now)
    }

    /// Returns when the budget has room for the next answer. One that is likely to be small does not wait
    /// for the lease of a large one: on a slow line, that takes longer than P3 allows.
    fn compute_lease_time(&self, now: Instant) -> Instant {
        let ready_at = self.budget.compute_ready_time(Lessee::Request, now);
        let fraction = self.requests.lock().predict_fraction(1.0, now);
        let is_small = fraction * (MAX_FIRST_ANSWER_BYTES as f64) < MAX_SMALL_ANSWER_BYTES as f64;
        let overdraft =
            f64::from(is_small) * MAX_FIRST_ANSWER_BYTES as f64 / self.budget.get_rate();
        now + (ready_at - now).saturating_sub(Duration::from_secs_f64(overdraft))
    }

    /// Leases the likely answer to a held request of `request_bytes`. The request may then be written,
    /// unless it first waits for the withdrawal of its window.
    pub fn release_request(
        &mut self,
        input: &mut StreamInput,
        socket: &dyn SocketIo,
        request_bytes: usize,
        now: Instant,
    ) {
        let (Some(flow), buffer) = (&mut input.flow, &mut input.buffer) else {
            return;
        };
        if flow.state != FlowState::RequestHeld {
            return;
        }
        if !socket.can_withdraw_window() {
            self.requests.lock().cancel_withdrawals();
        }
        let is_overdue = self.compute_lease_time(now) > now;
        let rate = f64::from(!is_overdue) * self.budget.get_rate();
        let window_bytes =
            (MAX_FIRST_ANSWER_BYTES + buffer.get_leased_memory()).min(DEFAULT_WINDOW_BYTES);
        let has_downloads = self.requests.lock().has_downloads(now);
        let share_bytes = self.requests.lock().compute_window_share(rate, now);
        let narrowed_bytes = match share_bytes {
            // Few replies fit below a first flight, so such a window leaves the surge a margin.
            share_bytes @ ..FIRST_FLIGHT_BYTES if has_downloads => {
                Some(round_window(share_bytes / 2))
            }
            // What an earlier transfer has left open.
            share_bytes if buffer.get_open_bytes() > share_bytes.max(MAX_FIRST_ANSWER_BYTES) => {
                Some(FIRST_WINDOW_BYTES)
            }
            _ => None,
        };
        let limits_answer = narrowed_bytes.is_some()
            && !flow.allows_withdrawal
            && flow.answer_bytes + buffer.get_leased_memory() == 0
            && socket.can_withdraw_window();
        let window_bytes = if limits_answer {
            FIRST_WINDOW_BYTES
        } else {
            window_bytes
        };
        // A request of one byte cannot be split, and a server that is sending would lose segments.
        let narrowed_bytes = narrowed_bytes.filter(|&byte_count| {
            flow.allows_withdrawal
                && request_bytes > 1
                && buffer.get_retained_bytes() + buffer.get_unread_bytes() == 0
                && socket.start_window_withdrawal(byte_count)
        });
        let window_bytes = narrowed_bytes.unwrap_or(window_bytes);
        let expected_bytes =
            (self.requests.lock().predict_fraction(1.0, now) * window_bytes as f64) as usize;
        // Overdue requests would accumulate a debt without a bound.
        if !is_overdue {
            self.lease_answer(flow, expected_bytes, Some(Lessee::Request), now);
        }
        if narrowed_bytes.is_some() {
            if window_bytes < FIRST_FLIGHT_BYTES {
                self.requests.lock().record_surge(now);
                buffer.record_withdrawal();
            }
            flow.start_answer(window_bytes);
            flow.state = FlowState::Withdrawing { window_bytes };
        } else if limits_answer {
            // A socket that rejects this has failed, which its next read or write reports.
            let _ = buffer.limit_first_answer(socket);
            flow.start_answer(window_bytes);
            self.await_response(flow, window_bytes, now);
        } else {
            self.widen_window(flow, buffer, socket, now);
            self.await_response(flow, window_bytes, now);
        }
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
        (self.requests.lock().answers).record_download(released_at, now);
        if !self.budget.is_measured()
            && now - released_at < flow.refills.get_min_rtt() + MAX_UNQUEUED_FLIGHT_DELAY
            && self.has_backlog(now)
        {
            self.budget
                .release_tokens(window_bytes.min(MAX_FIRST_ANSWER_BYTES), now);
        }
    }

    /// Call when an answer has filled its window. While requests are held, turns have a small fraction of the
    /// rate, which running transfers need. So in a long surge, an answer that has had a first flight waits for
    /// the requests that are held now. Later requests do not extend that wait.
    pub(super) fn defer_turns(&self, flow: &mut ServerFlow, now: Instant) {
        let measured_rate = self.budget.is_measured().then(|| self.budget.get_rate());
        if let FlowState::AwaitingResponse { window_bytes, .. } = flow.state
            && window_bytes >= FIRST_FLIGHT_BYTES
            && (self.requests.lock()).expects_overdue_request(measured_rate, now)
        {
            flow.deferred_at = Some(now);
        }
    }

    /// Allows turns again once the requests that [`Self::defer_turns`] has waited for have left.
    pub(super) fn end_deferral(&mut self, flow: &mut ServerFlow, now: Instant) {
        let has_ended = |time: &mut Instant| {
            let has_waiting_turns = self.turns.get_ready_flow_count() > 0;
            (self.requests.lock()).admit_resumption(
                *time,
                self.budget.get_rate(),
                has_waiting_turns,
                now,
            )
        };
        if flow.deferred_at.take_if(has_ended).is_some() && !self.turns.is_scheduled(flow.id) {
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
            let answers = &mut self.requests.lock().answers;
            answers.record_answer(fraction, released_at, now);
            if window_bytes >= FIRST_FLIGHT_BYTES && flow.answer_bytes < FIRST_FLIGHT_BYTES {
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

    fn await_response(&mut self, flow: &mut ServerFlow, window_bytes: usize, now: Instant) {
        self.requests.lock().answers.record_request();
        flow.state = FlowState::AwaitingResponse {
            released_at: now,
            window_bytes,
        };
        flow.idle_at = now + flow.get_idle_timeout();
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
