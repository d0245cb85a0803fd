//! Paces the input from a worker's servers. A *turn* reads one stream's socket and opens its window.

use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::frame::Demand;
use finchway_scheduler::{
    SchedulerKind, TokenBucket, Urgency, WindowedMinimum,
    priority::{Backlog, FlowClass, FlowId, Scheduler, Source},
};

use super::{
    InitialWindow, Transfer,
    downlink::{Budget, DelaySample, SourceId},
    estimator::{INITIAL_RATE, SHORT_WINDOW},
    initial_window::{BURST_WINDOW_BYTES, MAX_WINDOW_BYTES},
    meter::SourceMeter,
    receive_buffer::SEGMENT_BYTES,
    request_pacer::RequestPacer,
    stream_input::{StreamInput, Turn, TurnLimits},
    to_wire_bytes,
    turn_pacer::TurnPacer,
};
use crate::table::StreamKey;

/// The scheduler's only socket: all streams wait for the same downlink.
const DOWNLINK: usize = 0;

/// After this long without traffic, a stream's next request may start a download.
const IDLE_DURATION: Duration = Duration::from_secs(2);

/// A server that uses a window this soon after one round trip had data waiting.
const MAX_REFILL_DELAY: Duration = Duration::from_millis(30);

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
    delay_samples: VecDeque<(Instant, f64)>,
    /// The time beyond the RTT until a held request was answered, which includes the server's work.
    answer_delay: WindowedMinimum<f64>,
}

/// The part of a [`StreamInput`] that belongs to one worker.
#[derive(Debug)]
pub(super) struct PacedStream {
    flow: FlowId,
    transfer: Transfer,
    initial_window: Option<InitialWindow>,
    received_bytes: usize,
    /// The bytes since the latest request, up to one low-rate burst.
    answer_bytes: usize,
    /// Bytes that the pacer has been charged for, and that have not arrived.
    prepaid_bytes: usize,
    /// The time of the latest request or arrival.
    active_at: Option<Instant>,
    /// The time of the latest bulk turn, until the next arrival.
    opened_at: Option<Instant>,
    pub request: Request,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Request {
    Unpaced,
    Held,
    ReleasedAt(Instant),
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
            delay_samples: VecDeque::new(),
            answer_delay: WindowedMinimum::new(Duration::from_secs_f64(SHORT_WINDOW / 2.0), now),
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
        self.first_answers.set_rate(
            rate * tunable!("FIRST_SHARE", 0.25),
            tunable!("FIRST_DEPTH", 3.0) * BURST_WINDOW_BYTES as f64,
            now,
        );
        self.growth
            .set_rate(rate * 0.5, tunable!("GROWTH_BYTES", 100000.0), now);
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
            prepaid_bytes: 0,
            active_at: None,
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
            self.delay_samples.push_back((now, delay.max(0.0)));
        }
        if (stream.opened_at.take())
            .is_some_and(|opened_at| now - opened_at < input.min_rtt + MAX_REFILL_DELAY)
        {
            self.turns.record_hidden_backlog(stream.flow, now);
        }
        if let Request::ReleasedAt(released_at) = stream.request {
            let delay = (now - released_at).saturating_sub(input.min_rtt);
            self.answer_delay.record_sample(delay.as_secs_f64(), now);
            stream.request = Request::Unpaced;
        }
        stream.active_at = Some(now);
        stream.received_bytes = stream.received_bytes.saturating_add(byte_count);
        stream.answer_bytes = (stream.answer_bytes + byte_count).min(BURST_WINDOW_BYTES);
        stream.initial_window = None;
        self.charge_input(
            to_wire_bytes(byte_count.saturating_sub(stream.prepaid_bytes)),
            now,
        );
        stream.prepaid_bytes = stream.prepaid_bytes.saturating_sub(byte_count);

        let is_surge = stream.received_bytes == stream.answer_bytes
            && !self.first_answers.try_charge_tokens(byte_count as f64, now);
        self.is_contended |= is_surge;
        let source = if input.buffer.is_full() || is_surge {
            Source::Declared(Demand::NEW_BACKLOG)
        } else {
            Source::Local
        };
        self.turns
            .record_arrival(stream.flow, byte_count, source, now);
        let (demand, wire_bytes) = (
            self.turns.get_demand(stream.flow, now),
            to_wire_bytes(byte_count),
        );
        trace!(
            "A {:?} {byte_count} unread {} size {} {demand:?}",
            stream.flow,
            input.buffer.get_unread_bytes(),
            input.buffer.get_size()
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
        let (step_bytes, unread_bytes) =
            (self.compute_step_bytes(), input.buffer.get_unread_bytes());
        let is_arriving = (1..step_bytes.min(BURST_WINDOW_BYTES)).contains(&unread_bytes)
            && !input.buffer.is_full()
            && tunable!("HOLD", 1.0) > 0.0;
        if input.needs_turn(unsent_bytes) {
            if is_arriving {
                let step_time = Duration::from_secs_f64(step_bytes as f64 / self.pacer.get_rate());
                self.turns.defer_flow(stream.flow, now + step_time);
            } else {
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
        self.pacer.charge_due_bytes(now);
        self.turns.promote_overdue_flows(rate, now);
        let (_, urgency) = self.turns.select_socket()?;
        (urgency == Urgency::Interactive || self.pacer.compute_ready_time(now) <= now)
            .then(|| self.turns.select_flow(DOWNLINK, urgency, rate))?
    }

    pub fn compute_limits(&self, input: &StreamInput, quantum: usize, now: Instant) -> TurnLimits {
        let stream = input
            .pacing
            .as_ref()
            .expect("only paced streams take turns");
        let (rate, round_trip) = (
            self.pacer.get_rate(),
            input.min_rtt.as_secs_f64() + tunable!("RTT_SLACK", 0.008),
        );
        let round_bytes =
            (quantum * tunable!("QUANTA", 2.0) as usize).next_multiple_of(SEGMENT_BYTES);
        let step_bytes = self.compute_step_bytes().min(round_bytes);
        let is_bulk = self.turns.is_bulk(stream.flow, now);
        let (gain, max_grant_bytes) = if is_bulk && self.is_contended {
            // A window whose turns wait for a third of a round trip is large enough.
            let wait = self.turns.get_wait(stream.flow, now).as_secs_f64();
            let max_grant_bytes = (rate * tunable!("MAX_GRANT", 0.006)) as usize;
            (
                tunable!("GAIN", 2.0) * round_trip / (round_trip + tunable!("WAIT", 3.0) * wait),
                max_grant_bytes.max(2 * step_bytes),
            )
        } else if self.is_contended || (!is_bulk && input.buffer.get_size() < BURST_WINDOW_BYTES) {
            (1.0, MAX_WINDOW_BYTES)
        } else {
            (4.0, MAX_WINDOW_BYTES)
        };
        let max_rate = rate
            * if self.is_measured {
                1.0
            } else {
                tunable!("IDLE_CAP", 3.0)
            };
        TurnLimits {
            step_bytes,
            gain,
            max_grant_bytes,
            max_window_bytes: if stream.answer_bytes < BURST_WINDOW_BYTES {
                input.buffer.get_size().max(BURST_WINDOW_BYTES)
            } else if self.is_contended {
                2 * step_bytes
            } else {
                input.buffer.get_size()
            }
            .max((max_rate * (input.min_rtt.as_secs_f64() + tunable!("MAXW", 0.004))) as usize),
        }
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
        trace!(
            "T {:?} {turn:?} size {} bulk {} ready {}",
            stream.flow,
            input.buffer.get_size(),
            self.turns.is_bulk(stream.flow, now),
            self.turns.get_ready_flow_count()
        );
        if turn.was_full {
            // The window has hidden the demand for as long as the stream has waited.
            self.turns
                .record_arrival(stream.flow, 0, Source::Declared(Demand::NEW_BACKLOG), now);
        }
        stream.opened_at = (turn.was_full
            || (turn.read_bytes >= 2 * SEGMENT_BYTES && self.turns.is_bulk(stream.flow, now)))
        .then_some(now);
        // A low-rate stream may never use its window.
        if self.is_contended && self.turns.is_bulk(stream.flow, now) {
            stream.prepaid_bytes =
                (stream.prepaid_bytes + turn.grant_bytes).min(input.buffer.get_size());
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
        let answer_bytes = mem::take(&mut stream.answer_bytes);
        if (stream.active_at.replace(now)).is_none_or(|active_at| now - active_at >= IDLE_DURATION)
        {
            stream.request = Request::Held;
            self.requests.push_request(key, now);
        } else if self.is_contended
            && !self.turns.is_bulk(stream.flow, now)
            && tunable!("PREPAY", 1.0) > 0.0
        {
            self.expect_answer(stream, answer_bytes, input.min_rtt, now);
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
        trace!("Q {:?} size {}", stream.flow, input.buffer.get_size());
        stream.request = Request::ReleasedAt(now);
        let window_bytes = input.buffer.get_size().min(BURST_WINDOW_BYTES);
        self.requests.charge_answer(window_bytes, now);
        if self.requests.has_backlog() {
            self.expect_answer(stream, window_bytes, input.min_rtt, now);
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
        let samples = &mut self.delay_samples;
        samples.retain(|(sampled_at, _)| (now - *sampled_at).as_secs_f64() < SHORT_WINDOW);
        // One late window may only show that its server had nothing to send.
        if samples.len() < 2 {
            // An upper bound can confirm the delay of a link, and needs no weight for that.
            let delay = self.answer_delay.get_minimum(now)?;
            return Some(DelaySample {
                source,
                delay,
                rate: 0.0,
            });
        }
        let mut delays: Vec<_> = samples.iter().map(|(_, delay)| *delay).collect();
        let (_, &mut delay, _) =
            delays.select_nth_unstable_by((samples.len() - 1) / 4, f64::total_cmp);
        Some(DelaySample {
            source,
            delay,
            rate: self.meter.get_rate(now),
        })
    }

    /// A backlog of requests shares the downlink with the other input, and precedes the turns.
    fn compute_request_time(&self, now: Instant) -> Instant {
        if self.requests.has_backlog() {
            self.pacer.compute_ready_time(now)
        } else {
            now
        }
    }

    /// Makes the turns leave a gap for an answer of `byte_count` bytes.
    fn expect_answer(
        &mut self,
        stream: &mut PacedStream,
        byte_count: usize,
        round_trip: Duration,
        now: Instant,
    ) {
        if byte_count > stream.prepaid_bytes {
            self.pacer
                .charge_opening(byte_count - stream.prepaid_bytes, round_trip, now);
            stream.prepaid_bytes = byte_count;
        }
    }

    fn compute_step_bytes(&self) -> usize {
        let segment_count =
            (self.pacer.get_rate() * tunable!("STEP", 0.001)) as usize / SEGMENT_BYTES;
        segment_count.max(tunable!("STEP_SEGMENTS", 3.0) as usize) * SEGMENT_BYTES
    }
}
