//! Paces the input from a worker's servers: the openings of their windows, and requests whose
//! answers may fill a window that is open already.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_protocol::frame::Demand;
use finchway_scheduler::{
    SchedulerKind, TokenBucket, WindowedMinimum,
    priority::{Backlog, FlowClass, Scheduler, Source},
};

use super::{
    InitialWindow,
    downlink::{Budget, DelaySample, SourceId},
    estimator::{INITIAL_RATE, SHORT_WINDOW},
    initial_window::{BURST_WINDOW_BYTES, ORDINARY_WINDOW_BYTES},
    meter::SourceMeter,
    receive_buffer::SEGMENT_BYTES,
    stream_input::{PacedInput, StreamInput, TurnLimits},
    to_wire_bytes,
};
use crate::table::StreamKey;

/// The scheduler's only socket: all streams wait for the same downlink.
const DOWNLINK: usize = 0;

/// After this long without traffic, a stream's next request may start a download.
const IDLE_DURATION: Duration = Duration::from_secs(2);

/// A server that refills a closed window within this time beyond the RTT was waiting for it.
const MAX_REFILL_DELAY: Duration = Duration::from_millis(30);

/// A request is held no longer, so that its answer can begin within a second.
const MAX_REQUEST_DELAY: Duration = Duration::from_millis(700);

pub(super) struct ServerWindows {
    pub meter: SourceMeter,
    /// Orders the streams that need a turn as the write path orders flows.
    turns: Scheduler<StreamKey>,
    /// Charged with all of the worker's input. Only turns wait for it, so they take what links leave.
    bucket: TokenBucket,
    /// Held requests, oldest first, and a bucket that is charged with the windows of their streams.
    requests: VecDeque<(Instant, StreamKey)>,
    request_bucket: TokenBucket,
    /// On an idle downlink, windows grow ahead of their use, as with plain TCP. This bounds that growth.
    growth_bucket: TokenBucket,
    delay_samples: VecDeque<(Instant, f64)>,
    /// The time beyond the RTT until a held request was answered, which includes the server's work.
    answer_delay: WindowedMinimum<f64>,
}

impl ServerWindows {
    pub fn new(now: Instant) -> Self {
        let bucket = TokenBucket::new(INITIAL_RATE, f64::INFINITY, now);
        let mut windows = Self {
            meter: SourceMeter::new(now),
            turns: Scheduler::new(SchedulerKind::Paced, now),
            bucket,
            requests: VecDeque::new(),
            request_bucket: bucket,
            growth_bucket: bucket,
            delay_samples: VecDeque::new(),
            answer_delay: WindowedMinimum::new(Duration::from_secs_f64(SHORT_WINDOW / 2.0), now),
        };
        windows.set_rate(INITIAL_RATE, now);
        windows
    }

    pub fn set_rate(&mut self, rate: f64, now: Instant) {
        self.bucket
            .set_rate(rate, rate * tunable!("DEPTH", 0.002), now);
        self.growth_bucket.set_rate(
            rate * tunable!("GROWTH_SHARE", 0.25),
            ORDINARY_WINDOW_BYTES as f64 * tunable!("GROWTH_DEPTH", 0.5),
            now,
        );
        let depth = tunable!("REQUEST_BYTES", 20000.0) + rate * tunable!("DEPTH", 0.002);
        self.request_bucket
            .set_rate(tunable!("REQUEST_SHARE", 0.85) * rate, depth, now);
    }

    pub fn charge_input(&mut self, wire_bytes: f64, now: Instant) {
        // Input that nobody paces must not stop the streams for longer than a queue takes to drain.
        let max_debt = self.bucket.get_rate() * tunable!("MAX_DEBT", 0.05);
        let wire_bytes = wire_bytes.min(self.bucket.get_tokens(now) + max_debt);
        self.bucket.charge_tokens(wire_bytes, now);
    }

    pub fn add_stream(&mut self, key: StreamKey, input: &mut StreamInput, window: InitialWindow) {
        input.pacing = Some(Box::new(PacedInput {
            flow: self.turns.add_flow(DOWNLINK, FlowClass::Destination, key),
            transfer: Default::default(),
            prepaid_bytes: 0,
            received_bytes: 0,
            answer_bytes: 0,
            initial_window: Some(window),
            active_at: None,
            round_trip_mark: None,
            is_request_held: false,
        }));
    }

    pub fn remove_stream(&mut self, input: &mut StreamInput) {
        if let Some(pacing) = input.pacing.take() {
            self.turns.remove_flow(pacing.flow);
        }
    }

    /// Returns the stream's demand. A narrow window hides that from the write path.
    pub fn record_arrival(
        &mut self,
        input: &mut StreamInput,
        byte_count: usize,
        now: Instant,
    ) -> Demand {
        if let Some((delay, byte_count)) = input.take_delay_sample(now) {
            if let Some(pacing) = input.pacing.as_ref().filter(|_| delay < MAX_REFILL_DELAY) {
                self.turns.record_hidden_backlog(pacing.flow, now);
            }
            let transmission_time = to_wire_bytes(byte_count) / self.bucket.get_rate();
            self.delay_samples
                .push_back((now, (delay.as_secs_f64() - transmission_time).max(0.0)));
        }
        let Some(pacing) = &mut input.pacing else {
            return Demand::Low;
        };
        pacing.received_bytes = pacing.received_bytes.saturating_add(byte_count);
        if let Some((_, marked_at)) = pacing
            .round_trip_mark
            .take_if(|(mark, _)| pacing.received_bytes > *mark)
        {
            let delay = (now - marked_at).saturating_sub(input.min_rtt);
            self.answer_delay.record_sample(delay.as_secs_f64(), now);
        }
        pacing.active_at = Some(now);
        pacing.answer_bytes = (pacing.answer_bytes + byte_count).min(BURST_WINDOW_BYTES);
        pacing
            .initial_window
            .take_if(|_| pacing.received_bytes >= BURST_WINDOW_BYTES);
        let prepaid_bytes = pacing.prepaid_bytes.min(byte_count);
        pacing.prepaid_bytes -= prepaid_bytes;
        self.charge_input(to_wire_bytes(byte_count - prepaid_bytes), now);

        // Many first answers at once are the starts of downloads, and must not delay low-rate streams.
        let is_surge = pacing.received_bytes == pacing.answer_bytes
            && !self.growth_bucket.try_charge_tokens(byte_count as f64, now);
        let source = if input.buffer.is_full() || is_surge {
            Source::Declared(Demand::NEW_BACKLOG)
        } else {
            Source::Local
        };
        self.turns
            .record_arrival(pacing.flow, byte_count, source, now);
        let (demand, wire_bytes) = (
            self.turns.get_demand(pacing.flow, now),
            to_wire_bytes(byte_count),
        );
        self.meter.record_input(wire_bytes, now);
        trace!(
            "A {:?} {byte_count} unread {} size {} {demand:?}",
            pacing.flow,
            input.buffer.get_unread_bytes(),
            input.buffer.get_size()
        );
        if demand != Demand::Low {
            self.meter
                .record_bulk(&mut pacing.transfer, wire_bytes, demand, now);
        }
        demand
    }

    /// Queues the stream if it needs a turn. Returns whether it should peek meanwhile.
    pub fn schedule_stream(
        &mut self,
        input: &StreamInput,
        unsent_bytes: usize,
        budget: &Budget,
        now: Instant,
    ) -> bool {
        let Some(pacing) = &input.pacing else {
            return false;
        };
        // Single segments would fill no cell, and would never show that the window limits the server.
        let (step_bytes, unread_bytes) =
            (self.compute_step_bytes(), input.buffer.get_unread_bytes());
        let is_arriving = self.is_contended(budget, now)
            && unread_bytes > 0
            && unread_bytes < step_bytes.min(BURST_WINDOW_BYTES)
            && !input.buffer.is_full()
            && tunable!("HOLD", 1.0) > 0.0;
        if input.needs_turn(unsent_bytes) {
            if is_arriving {
                let step_time = Duration::from_secs_f64(
                    tunable!("HOLD", 1.0) * step_bytes as f64 / budget.rate,
                );
                self.turns.defer_flow(pacing.flow, now + step_time);
            } else {
                self.turns.mark_ready(pacing.flow, now);
            }
        }
        let is_first_answer = pacing.received_bytes == unread_bytes;
        input.needs_peek(unsent_bytes)
            && (!is_arriving || is_first_answer || !self.turns.is_bulk(pacing.flow, now))
    }

    fn compute_step_bytes(&self) -> usize {
        let segment_count =
            (self.bucket.get_rate() * tunable!("STEP", 0.001)) as usize / SEGMENT_BYTES;
        segment_count.max(tunable!("STEP_SEGMENTS", 3.0) as usize) * SEGMENT_BYTES
    }

    fn is_contended(&self, budget: &Budget, now: Instant) -> bool {
        budget.is_loaded || !self.requests.is_empty() || self.growth_bucket.get_tokens(now) < 0.0
    }

    /// Returns the next stream and its quantum if its turn is due. [`Self::finish_turn`] must follow.
    pub fn select_turn(&mut self, now: Instant) -> Option<(StreamKey, usize)> {
        let rate = self.bucket.get_rate() as u64;
        self.turns.promote_overdue_flows(rate, now);
        let (_, urgency) = self
            .turns
            .select_socket()
            .filter(|_| self.bucket.get_tokens(now) >= 0.0)?;
        self.turns.select_flow(DOWNLINK, urgency, rate)
    }

    pub fn compute_limits(
        &self,
        input: &StreamInput,
        quantum: usize,
        budget: &Budget,
        now: Instant,
    ) -> TurnLimits {
        let Some(pacing) = &input.pacing else {
            return TurnLimits::UNPACED;
        };
        let (step_bytes, is_contended) =
            (self.compute_step_bytes(), self.is_contended(budget, now));
        TurnLimits {
            read_bytes: step_bytes,
            grant_bytes: if is_contended && self.turns.is_bulk(pacing.flow, now) {
                step_bytes.min(
                    (quantum * tunable!("QUANTA", 2.0) as usize).next_multiple_of(SEGMENT_BYTES),
                )
            } else if is_contended {
                step_bytes.max(input.buffer.get_unread_bytes())
            } else {
                TurnLimits::UNPACED.grant_bytes
            },
            min_window_bytes: step_bytes.min(BURST_WINDOW_BYTES),
            window_gain: if is_contended {
                tunable!("GROW_GAIN", 2.0)
            } else {
                TurnLimits::UNPACED.window_gain
            },
            max_rate: 1.25 * budget.rate,
        }
    }

    pub fn finish_turn(
        &mut self,
        input: &mut StreamInput,
        limits: TurnLimits,
        (read_bytes, grant_bytes): (usize, usize),
        now: Instant,
    ) {
        let Some(pacing) = &mut input.pacing else {
            return;
        };
        trace!(
            "T {:?} read {read_bytes} grant {grant_bytes} size {} bulk {} ready {}",
            pacing.flow,
            input.buffer.get_size(),
            self.turns.is_bulk(pacing.flow, now),
            self.turns.get_ready_flow_count()
        );
        // Other bytes may never come, and are charged on arrival.
        let growth_bytes = grant_bytes.saturating_sub(read_bytes.max(limits.read_bytes));
        self.growth_bucket.charge_tokens(growth_bytes as f64, now);
        let grant_bytes = grant_bytes - growth_bytes;
        if input.opening.is_some() {
            // The window has hidden the demand for as long as the stream has waited.
            self.turns
                .record_arrival(pacing.flow, 0, Source::Declared(Demand::NEW_BACKLOG), now);
        }
        if self.turns.is_bulk(pacing.flow, now) {
            pacing.prepaid_bytes =
                (pacing.prepaid_bytes + grant_bytes).min(input.buffer.get_size());
            self.charge_input(to_wire_bytes(grant_bytes), now);
        }
        let backlog = if input.buffer.get_unread_bytes() > 0
            || input.buffer.get_size() < input.target_bytes
        {
            Backlog::Blocked
        } else {
            Backlog::Empty
        };
        self.turns
            .record_service(pacing.flow, grant_bytes, backlog, now);
    }

    /// Call when the stream has data for its server.
    pub fn handle_request(&mut self, key: StreamKey, input: &mut StreamInput, now: Instant) {
        let Some(pacing) = &mut input.pacing else {
            return;
        };
        if (pacing.active_at.replace(now)).is_none_or(|active_at| now - active_at >= IDLE_DURATION)
        {
            pacing.is_request_held = true;
            self.requests.push_back((now, key));
        } else if pacing.answer_bytes > 0
            && !self.turns.is_bulk(pacing.flow, now)
            && tunable!("PREPAY", 1.0) > 0.0
        {
            // The turns leave a gap for an answer like the previous one.
            let byte_count = pacing.answer_bytes.saturating_sub(pacing.prepaid_bytes);
            pacing.prepaid_bytes += byte_count;
            self.charge_input(to_wire_bytes(byte_count), now);
        }
        pacing.answer_bytes = 0;
    }

    /// Returns a stream whose request is due. The newest goes first, so that a burst of requests
    /// does not delay later ones.
    pub fn pop_request(&mut self, now: Instant) -> Option<StreamKey> {
        let request = if self.request_bucket.get_tokens(now) >= 0.0 {
            self.requests.pop_back()
        } else {
            (self.requests).pop_front_if(|(held_at, _)| now - *held_at >= MAX_REQUEST_DELAY)
        };
        Some(request?.1)
    }

    pub fn release_request(&mut self, input: &mut StreamInput, now: Instant) {
        let Some(pacing) = &mut input.pacing else {
            return;
        };
        pacing.is_request_held = false;
        pacing.round_trip_mark = Some((pacing.received_bytes, now));
        trace!("Q {:?} size {}", pacing.flow, input.buffer.get_size());
        if self.request_bucket.get_tokens(now) >= 0.0 {
            let window_bytes = input.buffer.get_size().min(BURST_WINDOW_BYTES);
            self.request_bucket
                .charge_tokens(to_wire_bytes(window_bytes), now);
        }
        if self.requests.len() >= tunable!("SURGE", 8.0) as usize {
            pacing.prepaid_bytes = input.buffer.get_size().min(BURST_WINDOW_BYTES);
            self.charge_input(to_wire_bytes(pacing.prepaid_bytes), now);
        }
    }

    pub fn get_next_timeout(&self, now: Instant) -> Option<Instant> {
        let turn_at = (self.turns.get_ready_flow_count() > 0)
            .then(|| self.bucket.compute_ready_time(0.0, now));
        let request_at = self.requests.front().map(|(held_at, _)| {
            (self.request_bucket.compute_ready_time(0.0, now)).min(*held_at + MAX_REQUEST_DELAY)
        });
        [turn_at, request_at, self.turns.get_next_timeout()]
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
        delays.sort_unstable_by(f64::total_cmp);
        let delay =
            delays[((delays.len() - 1) as f64 * tunable!("SERVER_QUANTILE", 0.25)) as usize];
        Some(DelaySample {
            source,
            delay,
            rate: self.meter.get_rate(now),
        })
    }
}
