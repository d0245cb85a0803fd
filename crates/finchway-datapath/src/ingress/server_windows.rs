//! Paces the input from a worker's servers. A *turn* empties one stream's socket and opens its window.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    io, mem,
    time::{Duration, Instant},
};

use finchway_protocol::frame::Demand;
use finchway_scheduler::{
    SchedulerKind, TcpSample, Urgency,
    priority::{Backlog, FlowClass, Scheduler, Source},
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::{
    InitialWindow,
    answer_window::{AnswerWindows, NEAR_WINDOW_BYTES},
    cpu_shortage::CpuShortage,
    downlink::{Budget, DelaySample},
    estimator::INITIAL_RATE,
    initial_window::{
        BURST_WINDOW_BYTES, IDLE_WINDOW_DELAY, ORDINARY_WINDOW_BYTES, SMALL_WINDOW_BYTES,
    },
    meter::{ServerDelayMeter, SourceMeter},
    paced_stream::{MAX_CLOSED_DURATION, NEAR_BURST_DURATION, PacedStream, Request},
    receive_buffer::ReceiveBuffer,
    refill_timer::MIN_ROUTE_CHANGE,
    request_queue::RequestQueue,
    stream_input::{STARVED_BYTES, StreamInput},
    to_wire_bytes,
    turn_limits::TurnLimits,
    turn_pacer::TurnPacer,
};
use crate::{SocketIo, table::StreamKey};

/// The scheduler's only socket: all streams wait for the same downlink.
const DOWNLINK: usize = 0;

const BACKLOGGED: Source = Source::Declared(Demand::NEW_BACKLOG);

/// After this long without traffic, a stream's next request may start a download.
const IDLE_DURATION: Duration = Duration::from_secs(2);

/// Covers the round trip after which the answers to a surge load the downlink.
const ANTICIPATED_LOAD_DURATION: Duration = Duration::from_millis(200);

/// For this long after a window update seems to have been lost, others may be lost too.
const LOSS_MEMORY: Duration = Duration::from_secs(20);

/// Low-rate answers arrive unpaced. Turns leave their mean rate unused once more, so that their bursts
/// drain soon: up to this many bytes per second, and this fraction of the downlink.
const MAX_HEADROOM_RATE: f64 = 60_000.0;
const MAX_HEADROOM_FRACTION: f64 = 0.1;

/// Servers that take this fraction of the rate need no larger windows.
const FULL_FRACTION: f64 = 0.9;

/// How a paced socket is read now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadKind {
    /// Once, without opening the window.
    Peek,
    /// Until it is empty.
    Turn,
}

pub(crate) struct ServerWindows {
    meter: SourceMeter,
    /// Orders the streams that need a turn as the write path orders flows.
    turns: Scheduler<StreamKey>,
    rng: SmallRng,
    pacer: TurnPacer,
    requests: RequestQueue,
    pub(super) answer_windows: AnswerWindows,
    /// When streams may have a postponed turn, a peek or an ACK due.
    timers: BinaryHeap<Reverse<(Instant, StreamKey)>>,
    limits: TurnLimits,
    /// Until then, window updates are taken to get lost.
    lossy_until: Instant,
    /// Until then, the downlink counts as loaded.
    loaded_until: Instant,
    delay: ServerDelayMeter,
    pub(super) cpu_shortage: CpuShortage,
    min_quantum: usize,
}

impl ServerWindows {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            meter: SourceMeter::new(now),
            turns: Scheduler::new(SchedulerKind::Paced, now),
            rng: SmallRng::seed_from_u64(0),
            pacer: TurnPacer::new(INITIAL_RATE, now),
            requests: RequestQueue::new(now),
            answer_windows: AnswerWindows::new(now),
            timers: BinaryHeap::new(),
            limits: TurnLimits::new(INITIAL_RATE, false),
            lossy_until: now,
            loaded_until: now,
            delay: ServerDelayMeter::new(now),
            cpu_shortage: CpuShortage::new(now),
            min_quantum: 0,
        }
    }

    pub(super) fn get_meter(&self) -> &SourceMeter {
        &self.meter
    }

    /// Sets the `rate` of all the worker's input, which is its part of `budget`.
    pub(super) fn set_rate(&mut self, rate: f64, budget: &Budget, now: Instant) {
        let has_headroom = budget.is_measured && !self.requests.has_backlog(now);
        let headroom = (self.meter.compute_low_rate(now))
            .min(MAX_HEADROOM_RATE)
            .min(MAX_HEADROOM_FRACTION * rate);
        let rate = rate - f64::from(has_headroom) * headroom;
        let is_loaded = budget.arrival_rate > rate / 2.0
            || now < self.loaded_until
            || self.requests.has_backlog(now);
        self.limits = TurnLimits::new(rate, is_loaded);
        self.min_quantum = self.cpu_shortage.compute_min_quantum(budget.rate, now);
        // A rate that is only a guess must not slow a single fetch down.
        let is_guess = !(budget.is_measured || self.limits.is_loaded);
        self.answer_windows.is_rate_guessed = is_guess;
        let extra_depth_bytes = usize::from(is_guess) * ORDINARY_WINDOW_BYTES;
        let unused_rate = self.pacer.compute_unused_rate(budget.is_measured, now) * 1.0;
        self.pacer
            .set_rate(rate + unused_rate.min(rate), extra_depth_bytes as f64, now);
    }

    /// Charges input that no turn has paid for.
    pub(super) fn charge_input(&mut self, wire_bytes: f64, now: Instant) {
        self.pacer.charge_arrival(wire_bytes, now);
    }

    pub(super) fn add_stream(
        &mut self,
        key: StreamKey,
        window: InitialWindow,
        sample: &TcpSample,
        now: Instant,
    ) -> Box<PacedStream> {
        window.record_server(sample.min_rtt < NEAR_BURST_DURATION);
        self.answer_windows.stream_count += 1;
        let flow = self.turns.add_flow(DOWNLINK, FlowClass::Destination, key);
        Box::new(PacedStream::new((key, flow), window, sample, now))
    }

    pub fn remove_stream(&mut self, input: &mut StreamInput, now: Instant) {
        if let Some(stream) = input.pacing.take() {
            self.pacer.record_unused_bytes(stream.precharged_bytes, now);
            self.answer_windows.stream_count -= 1;
            self.turns.remove_flow(stream.flow);
        }
    }

    /// Returns whether a readable socket must be left alone for now. A near server sends a whole window
    /// within one write, unless a system call on this socket delays an ACK. If it then closes with
    /// unread input, it discards the rest.
    pub fn defers_first_read(&mut self, input: &mut StreamInput, now: Instant) -> bool {
        let Some(stream) = input.pacing.as_mut().filter(|stream| stream.expects_burst) else {
            return false;
        };
        now < *stream.first_read_at.get_or_insert_with(|| {
            let read_at = now + NEAR_BURST_DURATION;
            self.timers.push(Reverse((read_at, stream.key)));
            read_at
        })
    }

    /// Returns the stream's demand. A narrow window hides that from the write path.
    pub(super) fn record_arrival(
        &mut self,
        input: &mut StreamInput,
        byte_count: usize,
        unsent_bytes: usize,
        now: Instant,
    ) -> Demand {
        let backlog_bytes = unsent_bytes + input.get_pending_bytes() - byte_count;
        (input.backlog_target).record_input(byte_count, backlog_bytes, now);
        input.update_deficit(unsent_bytes, now);
        let (Some(stream), buffer) = (&mut input.pacing, &input.buffer) else {
            return Demand::Low;
        };
        stream.record_arrival(buffer, byte_count, unsent_bytes, now);
        if let Some(sample) = stream.flights.take_sample(byte_count, now) {
            let min_rtt = stream.refills.get_min_rtt();
            let is_bulk = self.turns.is_bulk(stream.flow, now);
            let delay = sample.saturating_sub(stream.flights.get_round_trip(min_rtt));
            if is_bulk && delay > MIN_ROUTE_CHANGE {
                // Windows that never close can hold a queue that nothing else confirms to a link.
                self.delay.record_answer(delay, now);
            }
            let may_grow = is_bulk && self.meter.get_rate(now) < FULL_FRACTION * self.limits.rate;
            stream.flights.record_sample(sample, min_rtt, may_grow, now);
        }
        stream.expects_burst = false;
        if let Some(read_at) = stream.first_read_at.take() {
            let is_complete = stream.has_short_segment || stream.is_window_full(buffer);
            let duration = now - read_at + NEAR_BURST_DURATION;
            (self.answer_windows).record_near_burst(byte_count, duration, is_complete);
        }
        let unread_bytes = buffer.get_unread_bytes();
        if let Some(delay) = stream.refills.take_sample(unread_bytes, now) {
            if delay > MAX_CLOSED_DURATION {
                self.lossy_until = now + LOSS_MEMORY;
                // The wait must not make a download look new.
                self.turns.record_hidden_backlog(stream.flow, now);
            }
            let delay = delay.as_secs_f64() - to_wire_bytes(unread_bytes) / self.pacer.get_rate();
            self.delay.record_refill(delay, now);
        }
        self.record_answer(stream, byte_count, now);
        let precharged_bytes = stream.precharged_bytes.min(byte_count);
        stream.precharged_bytes -= precharged_bytes;
        self.charge_input(to_wire_bytes(byte_count - precharged_bytes), now);
        if (stream.opened_at.take())
            .is_some_and(|opened_at| now - opened_at < stream.refills.get_timeout())
        {
            self.turns.record_hidden_backlog(stream.flow, now);
        }
        // Among many first answers, a large one would delay the first bytes of the others.
        let is_surge = matches!(stream.request, Request::Released { answer_bytes, window_bytes, .. }
            if (answer_bytes >= SMALL_WINDOW_BYTES.min(window_bytes / 2) && self.requests.has_backlog(now))
                || (answer_bytes >= SMALL_WINDOW_BYTES && stream.surge_limit_bytes < BURST_WINDOW_BYTES));
        let source = if stream.is_window_full(buffer) || is_surge {
            BACKLOGGED
        } else {
            Source::Local
        };
        (self.turns).record_arrival(stream.flow, byte_count, source, now);
        if is_surge && !self.turns.is_scheduled(stream.flow) {
            // Its first window has served it, so its turn must not pass those of running transfers.
            (self.turns).record_service(stream.flow, 0, Backlog::Blocked, now);
        }
        self.request_turn(stream, buffer, unsent_bytes, now);
        if now < self.lossy_until && stream.is_window_full(buffer) {
            stream.reopen_at = Some(now + MAX_CLOSED_DURATION);
        }
        stream.expires_at = stream
            .has_paused(buffer, now)
            .then(|| now + stream.refills.get_timeout());
        // Timers run after this iteration's turns, which make a peek and an ACK unnecessary.
        let later_times = [stream.ack_due_at, stream.reopen_at, stream.expires_at]
            .into_iter()
            .flatten();
        let times = later_times.filter(|&time| time > now).chain([now]);
        self.timers
            .extend(times.map(|time| Reverse((time, stream.key))));
        let demand = self.turns.get_demand(stream.flow, now);
        let wire_bytes = to_wire_bytes(byte_count);
        self.meter.record_input(wire_bytes, now);
        if demand != Demand::Low {
            (self.meter).record_bulk(&mut stream.transfer, wire_bytes, demand, now);
        }
        demand
    }

    /// Returns the next stream and its quantum if it may have a turn. [`Self::grant_turn`] must follow.
    pub fn select_turn(&mut self, now: Instant) -> Option<(StreamKey, usize)> {
        let rate = self.pacer.get_rate() as u64;
        self.turns.promote_overdue_flows(rate, now);
        let socket = self.turns.select_socket();
        self.pacer.has_late_turn = socket.is_some_and(|(_, urgency)| urgency != Urgency::Bulk);
        (self.pacer.admit_turn(socket.is_some(), now))
            .then(|| self.turns.select_flow(DOWNLINK, socket?.1, rate))?
    }

    /// Sizes and charges the stream's turn, which [`Self::poll_read`] then starts.
    pub fn grant_turn(
        &mut self,
        input: &mut StreamInput,
        quantum: usize,
        unsent_bytes: usize,
        now: Instant,
    ) {
        let stream = input.pacing.as_mut().expect("the stream has a flow");
        let wait = self.turns.get_wait(stream.flow, now);
        // A transfer's first turn comes from the floor without being late.
        let quantum = if wait < MAX_CLOSED_DURATION / 2 {
            self.turns.compute_quantum(self.limits.rate as u64)
        } else {
            quantum
        };
        let quantum = quantum.max(self.min_quantum);
        let weight = self.turns.get_weight(stream.flow);
        let limits =
            (self.limits).adapt_to_transfer(quantum, weight, input.buffer.get_unread_bytes());

        stream.resize_window(&input.buffer, unsent_bytes, limits, wait, now);
        let grant_bytes = stream.compute_grant(&input.buffer, unsent_bytes, limits, now);
        stream.precharged_bytes += grant_bytes;
        let free_at = (self.pacer).charge_turn(grant_bytes, stream.refills.get_min_rtt(), now);
        let start_time = if self.limits.is_loaded { free_at } else { now };
        if start_time > now {
            self.timers.push(Reverse((start_time, stream.key)));
        }
        if let Some(expires_at) = &mut stream.expires_at {
            *expires_at = start_time + stream.refills.get_timeout();
            self.timers.push(Reverse((*expires_at, stream.key)));
        }
        let was_waiting =
            self.turns.is_bulk(stream.flow, now) && !stream.has_paused(&input.buffer, now);
        stream.opened_at = was_waiting.then_some(start_time);
        stream.turn = Some((start_time, grant_bytes));
        // Equal costs would keep streams at equal virtual times. A stream that returns from its round trip
        // would then wait for all of them, whatever its weight.
        let cost = self.rng.random_range(grant_bytes / 2..=grant_bytes * 3 / 2);
        (self.turns).record_service(stream.flow, cost, Backlog::Empty, now);
    }

    /// Returns a stream, possibly closed, for which [`Self::poll_read`] is due.
    pub fn pop_due_stream(&mut self, now: Instant) -> Option<StreamKey> {
        let &Reverse((_, key)) = self.timers.peek().filter(|timer| timer.0.0 <= now)?;
        self.timers.pop();
        Some(key)
    }

    /// Prepares the read that is due, if any. Otherwise queues the stream if it needs a turn.
    pub fn poll_read(
        &mut self,
        input: &mut StreamInput,
        socket: &dyn SocketIo,
        unsent_bytes: usize,
        now: Instant,
    ) -> io::Result<Option<ReadKind>> {
        input.update_deficit(unsent_bytes, now);
        let (Some(stream), buffer) = (&mut input.pacing, &mut input.buffer) else {
            return Ok(None);
        };
        if stream.expires_at.is_some_and(|time| time <= now) && stream.precharged_bytes > 0 {
            self.pacer
                .record_unused_bytes(mem::take(&mut stream.precharged_bytes), now);
        }
        stream.shrink_after_burst(buffer, socket)?;
        self.request_turn(stream, buffer, unsent_bytes, now);
        if let Some((_, grant_bytes)) = stream.turn.take_if(|(start_time, _)| *start_time <= now) {
            (input.backlog_target).record_turn(stream.is_refilling(buffer, unsent_bytes), now);
            stream.open_window(buffer, socket, grant_bytes, now < self.lossy_until, now)?;
            return Ok(Some(ReadKind::Turn));
        }
        // Single segments fill no cell. But a first answer shares its cell with the request's receipt.
        let is_incomplete = || {
            self.limits.is_loaded
                && stream.request == Request::Unpaced
                && stream.is_step_arriving(buffer, self.limits.step_bytes)
                && self.turns.is_bulk(stream.flow, now)
        };
        let is_peeking =
            unsent_bytes < STARVED_BYTES && buffer.get_pending_bytes() > 0 && !is_incomplete();
        stream.send_due_ack(buffer, socket, is_peeking, now)?;
        Ok(is_peeking.then_some(ReadKind::Peek))
    }

    /// Call when the stream has data for its server. See [`StreamInput::is_request_held`].
    pub fn handle_request(&mut self, input: &mut StreamInput, now: Instant) {
        let Some(stream) = &mut input.pacing else {
            return;
        };
        // The server may have had nothing to send before this request.
        stream.refills.cancel_sample();
        (stream.expires_at, stream.has_used_small_window) = (None, false);
        // The request carries the window for its answer.
        stream.step_due_at = stream.step_due_at.map(|_| now);
        let min_rtt = stream.refills.get_min_rtt();
        let pause = (stream.active_at.replace(now)).map_or(IDLE_DURATION, |time| now - time);
        let is_unanswered = matches!(
            stream.request,
            Request::Held
                | Request::Released {
                    answer_bytes: 0,
                    ..
                }
        );
        let has_paused =
            pause >= stream.refills.get_timeout() && input.buffer.get_unread_bytes() == 0;
        // `predict_answer` resets the size of the latest answer.
        let had_small_answer = stream.has_small_answer();
        let is_waking = if pause >= IDLE_DURATION {
            let (size, rate) = (input.buffer.get_size(), self.limits.rate);
            !(has_paused && had_small_answer && self.requests.admit_unheld_request(size, rate, now))
        } else {
            has_paused && stream.has_large_answer()
        };
        if !is_unanswered && has_paused {
            stream.surge_limit_bytes = usize::MAX;
            if !self.turns.is_scheduled(stream.flow) {
                stream.widen_small_window(&input.buffer, now);
            }
            let byte_count = stream.predict_answer().min(input.buffer.get_size());
            if !is_waking && self.limits.is_loaded {
                // Turns leave a gap for the answer. A correction afterwards would take a round trip.
                stream.precharged_bytes = byte_count;
                self.pacer.charge_opening(byte_count, min_rtt, now);
            }
        }
        if is_waking {
            let size = input.buffer.get_size();
            stream.expects_full_answer = size >= BURST_WINDOW_BYTES
                && !had_small_answer
                && self.requests.detect_surge(size, self.limits.rate, now);
            if stream.expects_full_answer && now - stream.connected_at >= IDLE_WINDOW_DELAY {
                self.anticipate_load(now);
            }
            stream.request = Request::Held;
            self.requests.push_request(stream.key, now);
            self.answer_windows.record_wake_up(now);
        } else if !is_unanswered {
            stream.request = Request::Unpaced;
            let has_message_ended = stream.has_short_segment
                && input.buffer.get_pending_bytes() == 0
                && !self.turns.is_bulk(stream.flow, now);
            if has_paused || has_message_ended {
                self.prepare_answer(stream, &input.buffer, now);
            }
        }
    }

    /// Returns a stream, possibly closed, whose request is due for [`Self::release_request`].
    pub fn pop_request(&mut self, now: Instant) -> Option<StreamKey> {
        let ready_at = self
            .pacer
            .compute_request_time(self.limits.burst_bytes, now);
        self.requests.pop_request(ready_at, now)
    }

    pub fn release_request(&mut self, input: &mut StreamInput, now: Instant) {
        let Some(stream) = &mut input.pacing else {
            return;
        };
        let mut window_bytes = input.buffer.get_size().clamp(1, ORDINARY_WINDOW_BYTES);
        if (stream.initial_window.as_ref()).is_some_and(InitialWindow::allows_second_flight)
            && window_bytes == BURST_WINDOW_BYTES
            && !self.limits.is_loaded
        {
            // Linux exceeds its largest window so far only for data that finds room in the buffer.
            stream.turn = Some((now, 2 * BURST_WINDOW_BYTES));
        }
        let is_overdue = self
            .pacer
            .compute_request_time(self.limits.burst_bytes, now)
            > now;
        // A distant server's first flight cannot exceed the handshake's window.
        let is_widened = !is_overdue && stream.initial_window.is_none();
        if (is_widened || stream.is_near()) && input.buffer.get_pending_bytes() == 0 {
            self.prepare_answer(stream, &input.buffer, now);
        }
        if is_widened && !stream.is_near() {
            window_bytes += stream.turn.map_or(0, |(_, grant_bytes)| grant_bytes);
        }
        stream.request = Request::Released {
            released_at: now,
            window_bytes,
            answer_bytes: 0,
        };
        // Overdue requests would accumulate a debt without a bound.
        if !is_overdue {
            stream.precharged_bytes = if stream.expects_full_answer {
                window_bytes
            } else {
                self.requests.predict_answer(window_bytes)
            };
            (self.pacer).charge_request(stream.precharged_bytes, stream.refills.get_min_rtt(), now);
        }
    }

    pub(super) fn get_next_timeout(&self, now: Instant) -> Option<Instant> {
        let timeouts = [
            (self.turns.get_ready_flow_count() > 0).then(|| self.pacer.compute_turn_time(now)),
            (self.requests).get_next_timeout(
                self.pacer
                    .compute_request_time(self.limits.burst_bytes, now),
            ),
            self.turns.get_next_timeout(),
            self.timers.peek().map(|&Reverse((time, _))| time),
        ];
        timeouts.into_iter().flatten().min()
    }

    pub(super) fn compute_sample(&mut self, now: Instant) -> Option<DelaySample> {
        let mut sample = (self.delay).compute_sample(self.meter.get_rate(now), now)?;
        sample.delay = (sample.delay - self.cpu_shortage.compute_own_delay(now)).max(0.0);
        Some(sample)
    }

    /// Applies the limits of a loaded downlink before the answers to a surge of requests arrive.
    fn anticipate_load(&mut self, now: Instant) {
        self.loaded_until = now + ANTICIPATED_LOAD_DURATION;
        self.limits = TurnLimits::new(self.limits.rate, true);
        self.pacer.set_rate(self.limits.rate, 0.0, now);
    }

    fn prepare_answer(&self, stream: &mut PacedStream, buffer: &ReceiveBuffer, now: Instant) {
        if self.turns.is_scheduled(stream.flow) {
            return;
        }
        let mut size = (self.answer_windows).compute_size(self.limits.rate, stream.is_near());
        if stream.is_near() && stream.initial_window.is_some() && !self.requests.has_backlog(now) {
            // Linux exceeds the handshake's window only as fast as bytes arrive.
            stream
                .size_after_burst
                .get_or_insert(size.max(buffer.get_size()));
            size = NEAR_WINDOW_BYTES;
        }
        stream.prepare_answer(buffer, size, now);
    }

    /// Counts `byte_count` bytes toward the answer to a request that was held, if there is one.
    fn record_answer(&mut self, stream: &mut PacedStream, byte_count: usize, now: Instant) {
        let Request::Released {
            released_at,
            window_bytes,
            answer_bytes,
        } = &mut stream.request
        else {
            return;
        };
        if *answer_bytes == 0 {
            let delay = (now - *released_at).saturating_sub(stream.refills.get_min_rtt());
            self.delay.record_answer(delay, now);
            stream.surge_limit_bytes = self
                .answer_windows
                .compute_surge_limit(self.limits.rate, now);
            stream.bytes_since_wake_up = 0;
        }
        let byte_count = byte_count.min(*window_bytes - *answer_bytes);
        self.requests
            .record_answer_part(byte_count as f64 / *window_bytes as f64, *answer_bytes == 0);
        *answer_bytes += byte_count;
        if answer_bytes == window_bytes {
            stream.request = Request::Unpaced;
        }
    }

    /// If the stream needs a turn, queues it. A low-rate one may never use its window, so it gets the
    /// turn at once, and is charged for what arrives.
    fn request_turn(
        &mut self,
        stream: &mut PacedStream,
        buffer: &ReceiveBuffer,
        unsent_bytes: usize,
        now: Instant,
    ) {
        if self.turns.is_scheduled(stream.flow)
            || !stream.needs_turn(buffer, unsent_bytes, self.limits.step_bytes, now)
        {
            return;
        }
        if stream.is_window_full(buffer) {
            // However long ago the window closed, its turn must wait for the pacer.
            self.turns.record_arrival(stream.flow, 0, BACKLOGGED, now);
        }
        let is_bulk = self.turns.is_bulk(stream.flow, now);
        if let Some(wait) = stream.compute_step_wait(buffer, self.limits, is_bulk) {
            let due_at = *stream.step_due_at.get_or_insert_with(|| {
                self.timers.push(Reverse((now + wait, stream.key)));
                now + wait
            });
            if due_at > now {
                return;
            }
        }
        if is_bulk {
            return self.turns.mark_ready(stream.flow, now);
        }
        let limits = self.limits.adapt_to_low_rate();
        if buffer.get_unread_bytes() >= SMALL_WINDOW_BYTES
            || buffer.get_size() >= BURST_WINDOW_BYTES
        {
            stream.resize_window(buffer, unsent_bytes, limits, Duration::ZERO, now);
        }
        stream.double_used_window(buffer);
        stream.turn = Some((now, stream.compute_grant(buffer, unsent_bytes, limits, now)));
        (self.turns).record_service(stream.flow, buffer.get_unread_bytes(), Backlog::Empty, now);
    }
}
