//! Paces the input from a worker's servers. A *turn* reads one stream's socket and opens its window.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::frame::Demand;
use finchway_scheduler::{
    SchedulerKind, TokenBucket, Urgency,
    priority::{Backlog, FlowClass, Scheduler, Source},
};

use super::{
    InitialWindow, Transfer,
    downlink::{Budget, DelaySample, SourceId},
    estimator::INITIAL_RATE,
    initial_window::BURST_WINDOW_BYTES,
    meter::{ServerDelayMeter, SourceMeter},
    paced_stream::{PacedStream, Request},
    receive_buffer::SEGMENT_BYTES,
    request_pacer::RequestPacer,
    stream_input::{StreamInput, Turn, has_partial_segment},
    to_wire_bytes,
    turn_limits::{Conditions, TurnLimits, compute_step_bytes},
    turn_pacer::TurnPacer,
};
use crate::table::StreamKey;

/// The scheduler's only socket: all streams wait for the same downlink.
const DOWNLINK: usize = 0;

const BACKLOGGED: Source = Source::Declared(Demand::NEW_BACKLOG);

/// After this long without traffic, a stream's next request may start a download.
const IDLE_DURATION: Duration = Duration::from_secs(2);

/// A server that uses a window this soon after one round trip had data waiting.
const MAX_REFILL_DELAY: Duration = Duration::from_millis(30);

/// First answers keep their priority within this fraction of the rate and three low-rate bursts, as
/// when a page's first objects arrive together.
const FIRST_ANSWER_FRACTION: f64 = 0.25;
const FIRST_ANSWER_DEPTH_BYTES: f64 = 3.0 * BURST_WINDOW_BYTES as f64;

/// Lets one window grow as in slow start, but not those of a surge of downloads.
const GROWTH_DEPTH_BYTES: f64 = 100_000.0;

pub(super) struct ServerWindows {
    meter: SourceMeter,
    /// Orders the streams that need a turn as the write path orders flows.
    turns: Scheduler<StreamKey>,
    pacer: TurnPacer,
    requests: RequestPacer,
    /// First answers beyond this bucket are the starts of many downloads, and count as bulk.
    first_answers: TokenBucket,
    /// Without contention nothing waits, and windows grow ahead of their use as with plain TCP.
    is_contended: bool,
    is_measured: bool,
    /// Bounds that growth.
    growth: TokenBucket,
    delay: ServerDelayMeter,
}

impl ServerWindows {
    pub fn new(now: Instant) -> Self {
        Self {
            meter: SourceMeter::new(now),
            turns: Scheduler::new(SchedulerKind::Paced, now),
            pacer: TurnPacer::new(INITIAL_RATE, now),
            requests: RequestPacer::new(INITIAL_RATE, now),
            first_answers: TokenBucket::new(0.0, f64::INFINITY, now),
            is_contended: false,
            is_measured: false,
            growth: TokenBucket::new(0.0, f64::INFINITY, now),
            delay: ServerDelayMeter::new(now),
        }
    }

    pub fn get_meter(&self) -> &SourceMeter {
        &self.meter
    }

    /// Sets the `rate` of all the worker's input, which is its part of `budget`.
    pub fn set_rate(&mut self, rate: f64, budget: &Budget, now: Instant) {
        self.pacer.set_rate(rate, now);
        self.is_measured = budget.is_measured;
        self.requests.set_rate(rate, self.is_contended, now);
        (self.first_answers).set_rate(rate * FIRST_ANSWER_FRACTION, FIRST_ANSWER_DEPTH_BYTES, now);
        self.growth.set_rate(rate / 2.0, GROWTH_DEPTH_BYTES, now);
        self.is_contended = budget.is_loaded
            || self.requests.has_backlog()
            || self.growth.get_tokens(now) < 0.0
            || self.first_answers.get_tokens(now) < BURST_WINDOW_BYTES as f64;
    }

    /// Charges input that no turn has paid for.
    pub fn charge_input(&mut self, wire_bytes: f64, now: Instant) {
        if self.is_contended {
            self.pacer.charge_arrival(wire_bytes, now);
        }
    }

    pub fn add_stream(&mut self, key: StreamKey, input: &mut StreamInput, window: InitialWindow) {
        input.pacing = Some(Box::new(PacedStream {
            flow: self.turns.add_flow(DOWNLINK, FlowClass::Destination, key),
            transfer: Transfer::default(),
            initial_window: Some(window),
            received_bytes: 0,
            answer_bytes: 0,
            precharged_bytes: 0,
            active_at: None,
            request_window_bytes: None,
            opened_at: None,
            request: Request::Unpaced,
        }));
    }

    pub fn remove_stream(&mut self, input: &mut StreamInput) {
        if let Some(stream) = input.pacing.take() {
            self.turns.remove_flow(stream.flow);
        }
    }

    /// Returns the stream's demand. A narrow window hides that from the write path.
    pub fn record_arrival(
        &mut self,
        input: &mut StreamInput,
        byte_count: usize,
        now: Instant,
    ) -> Demand {
        let refill = input.take_delay_sample(now);
        let Some(stream) = &mut input.pacing else {
            return Demand::Low;
        };
        if let Some((delay, refill_bytes)) = refill {
            let delay = delay.as_secs_f64() - to_wire_bytes(refill_bytes) / self.pacer.get_rate();
            self.delay.record_refill(delay, now);
        }
        if (stream.opened_at.take())
            .is_some_and(|opened_at| now - opened_at < input.min_rtt + MAX_REFILL_DELAY)
        {
            self.turns.record_hidden_backlog(stream.flow, now);
        }
        if let Request::ReleasedAt(released_at) = stream.request {
            let delay = (now - released_at).saturating_sub(input.min_rtt);
            self.delay.record_answer(delay, now);
            stream.request = Request::Unpaced;
        }
        stream.active_at = Some(now);
        stream.received_bytes = stream.received_bytes.saturating_add(byte_count);
        stream.answer_bytes = (stream.answer_bytes + byte_count).min(BURST_WINDOW_BYTES);
        stream.initial_window = None;
        self.charge_input(
            to_wire_bytes(byte_count.saturating_sub(stream.precharged_bytes)),
            now,
        );
        stream.precharged_bytes = stream.precharged_bytes.saturating_sub(byte_count);
        let is_complete = has_partial_segment(stream.answer_bytes);
        if let Some(window_bytes) = (stream.request_window_bytes)
            .take_if(|bytes| is_complete || stream.answer_bytes >= *bytes)
        {
            self.requests
                .record_answer(stream.answer_bytes, window_bytes);
        }

        let is_surge = stream.received_bytes == stream.answer_bytes
            && !self.first_answers.try_charge_tokens(byte_count as f64, now);
        self.is_contended |= is_surge;
        let source = if input.buffer.is_full() || is_surge {
            BACKLOGGED
        } else {
            Source::Local
        };
        self.turns
            .record_arrival(stream.flow, byte_count, source, now);
        let (demand, wire_bytes) = (
            self.turns.get_demand(stream.flow, now),
            to_wire_bytes(byte_count),
        );
        self.meter.record_input(wire_bytes, now);
        if demand != Demand::Low {
            self.meter
                .record_bulk(&mut stream.transfer, wire_bytes, demand, now);
        }
        demand
    }

    /// Queues the stream if it needs a turn. Returns whether it should peek meanwhile.
    pub fn schedule_stream(
        &mut self,
        input: &StreamInput,
        unsent_bytes: usize,
        now: Instant,
    ) -> bool {
        let Some(stream) = &input.pacing else {
            return false;
        };
        // Single segments would fill no cell, and would never show that the window limits the server.
        let (step_bytes, unread_bytes) = (
            compute_step_bytes(self.pacer.get_rate()),
            input.buffer.get_unread_bytes(),
        );
        let is_arriving = (1..step_bytes.min(BURST_WINDOW_BYTES)).contains(&unread_bytes)
            && !input.buffer.is_full();
        if input.needs_turn(unsent_bytes) {
            if is_arriving {
                let step_time = Duration::from_secs_f64(step_bytes as f64 / self.pacer.get_rate());
                self.turns.defer_flow(stream.flow, now + step_time);
            } else {
                if input.buffer.is_full() {
                    // However long ago the window closed, its turn must wait for the pacer.
                    (self.turns).record_arrival(stream.flow, 0, BACKLOGGED, now);
                }
                self.turns.mark_ready(stream.flow, now);
            }
        }
        let is_first_window = stream.received_bytes == unread_bytes;
        input.needs_peek(unsent_bytes)
            && (!(is_arriving && self.is_contended)
                || is_first_window
                || !self.turns.is_bulk(stream.flow, now))
    }

    /// Returns the next stream and its quantum if its turn is due. [`Self::finish_turn`] must follow.
    pub fn select_turn(&mut self, now: Instant) -> Option<(StreamKey, usize)> {
        let rate = self.pacer.get_rate() as u64;
        self.turns.promote_overdue_flows(rate, now);
        let urgency = self.turns.select_socket().map(|(_, urgency)| urgency);
        (urgency == Some(Urgency::Interactive) || self.pacer.admit_turn(urgency.is_some(), now))
            .then(|| self.turns.select_flow(DOWNLINK, urgency?, rate))?
    }

    pub fn compute_limits(&self, input: &StreamInput, quantum: usize, now: Instant) -> TurnLimits {
        let stream = input
            .pacing
            .as_ref()
            .expect("only paced streams take turns");
        let conditions = Conditions {
            rate: self.pacer.get_rate(),
            is_measured: self.is_measured,
            is_contended: self.is_contended,
            is_bulk: self.turns.is_bulk(stream.flow, now),
            wait: self.turns.get_wait(stream.flow, now),
            quantum,
            weight: self.turns.get_weight(stream.flow),
            answer_bytes: stream.answer_bytes,
        };
        conditions.compute_limits(input.buffer.get_size(), input.min_rtt)
    }

    pub fn finish_turn(&mut self, input: &mut StreamInput, turn: Turn, now: Instant) {
        let backlog = if input.buffer.get_unread_bytes() == 0 {
            Backlog::Empty
        } else {
            Backlog::Blocked
        };
        let Some(stream) = &mut input.pacing else {
            return;
        };
        if turn.was_full {
            // The window has hidden the demand for as long as the stream has waited.
            self.turns.record_arrival(stream.flow, 0, BACKLOGGED, now);
        }
        // A short segment ends a message, so the server of a steady stream was not waiting.
        stream.opened_at = (turn.was_full
            || (turn.read_bytes >= 2 * SEGMENT_BYTES
                && !has_partial_segment(turn.read_bytes)
                && self.turns.is_bulk(stream.flow, now)))
        .then_some(now);
        // A low-rate stream may never use its window.
        if self.is_contended && self.turns.is_bulk(stream.flow, now) {
            stream.precharged_bytes =
                (stream.precharged_bytes + turn.grant_bytes).min(input.buffer.get_size());
            self.pacer
                .charge_opening(turn.grant_bytes, input.min_rtt, now);
        } else if turn.grant_bytes > turn.read_bytes {
            self.growth
                .charge_tokens((turn.grant_bytes - turn.read_bytes) as f64, now);
            self.is_contended |= self.growth.get_tokens(now) < 0.0;
        }
        let served_bytes = if self.is_contended {
            turn.grant_bytes
        } else {
            turn.read_bytes
        };
        self.turns
            .record_service(stream.flow, served_bytes, backlog, now);
    }

    /// Call when the stream has data for its server.
    pub fn handle_request(&mut self, key: StreamKey, input: &mut StreamInput, now: Instant) {
        let Some(stream) = &mut input.pacing else {
            return;
        };
        // The server may have had nothing to send before this request.
        input.opening = None;
        let answer_bytes = mem::take(&mut stream.answer_bytes);
        if (stream.active_at.replace(now)).is_none_or(|active_at| now - active_at >= IDLE_DURATION)
        {
            stream.request = Request::Held;
            self.requests.push_request(key, now);
        } else if self.is_contended
            && !self.turns.is_bulk(stream.flow, now)
            && answer_bytes > stream.precharged_bytes
        {
            // The turns leave a gap for an answer like the previous one.
            let precharged_bytes = mem::replace(&mut stream.precharged_bytes, answer_bytes);
            (self.pacer).charge_opening(answer_bytes - precharged_bytes, input.min_rtt, now);
        }
    }

    pub fn pop_request(&mut self, now: Instant) -> Option<StreamKey> {
        self.requests
            .pop_request(self.compute_request_time(now), now)
    }

    pub fn release_request(&mut self, input: &mut StreamInput, now: Instant) {
        let Some(stream) = &mut input.pacing else {
            return;
        };
        stream.request = Request::ReleasedAt(now);
        let window_bytes = input.buffer.get_size().min(BURST_WINDOW_BYTES);
        stream.request_window_bytes = Some(window_bytes);
        let expected_bytes = self.requests.charge_answer(window_bytes, now);
        if self.requests.has_backlog() {
            self.pacer
                .charge_opening(expected_bytes, input.min_rtt, now);
            stream.precharged_bytes = expected_bytes;
        }
    }

    pub fn get_next_timeout(&self, now: Instant) -> Option<Instant> {
        let turn_at =
            (self.turns.get_ready_flow_count() > 0).then(|| self.pacer.compute_ready_time(now));
        [
            turn_at,
            self.requests
                .get_next_timeout(self.compute_request_time(now), now),
            self.turns.get_next_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn compute_sample(&mut self, source: SourceId, now: Instant) -> Option<DelaySample> {
        (self.delay).compute_sample(source, self.meter.get_rate(now), now)
    }

    /// A backlog of requests shares the downlink with the other input, and precedes the turns.
    fn compute_request_time(&self, now: Instant) -> Instant {
        if self.requests.has_backlog() {
            self.pacer.compute_ready_time(now)
        } else {
            now
        }
    }
}
