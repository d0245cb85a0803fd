//! Packs the messages of a circuit's streams into cells, and reports the streams that should move.

use std::time::{Duration, Instant};

use finchway_protocol::{
    ProtocolError, cell::CellSize, frame::Demand, message::PayloadWriter, stream::MIN_READ_BYTES,
};
use finchway_scheduler::priority::{Backlog, Source};

use super::Sessions;
use crate::{
    circuit::{
        channel::{Channel, Role},
        send_queue::{SHARE_UNIT, SendQueue},
    },
    effect::Effect,
    engine::{
        context::Context,
        forwarder::{Forwarder, Turn},
    },
    stream::{
        client_end::StreamEvent,
        state::{Side, StreamState},
        traffic::BURST_BYTES,
    },
    table::{ChannelKey, StreamKey},
    timer::TIMER_RESOLUTION,
};

/// With a smaller quantum, a stream would send fewer than about three large cells a second. It sends
/// small ones, so that it still moves several times a second.
const MIN_LARGE_CELL_QUANTUM: usize = CellSize::Large.to_bytes() * 2 / 3;

/// Bounds on the header of a stream's data, on all of its messages but the data, and on the messages
/// of the circuit itself.
const MAX_DATA_HEADER_BYTES: usize = 10;
const MAX_STREAM_OVERHEAD_BYTES: usize = 64;
const MAX_CIRCUIT_OVERHEAD_BYTES: usize = 64;

/// An answer of up to this size is not deferred during a surge.
const MAX_SMALL_ANSWER_BYTES: usize = 4 * 1024;

const SMALL_CELLS_PER_LARGE_CELL: usize = CellSize::Large.to_bytes() / CellSize::Small.to_bytes();

impl Sessions {
    /// Adds a stream that has become ready to the send queue of `channel`.
    pub(super) fn enqueue_stream(
        &mut self,
        key: StreamKey,
        channel: ChannelKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let now = context.now;
        let recent_bytes = self.streams[key].traffic.compute_recent_bytes(now);
        let is_bulk = context.scheduler.is_bulk(forwarder[channel].flow, now);
        if let Some(multiplexer) = forwarder.get_multiplexer(channel) {
            multiplexer.send_queue.insert_stream(key, recent_bytes, now);
            if !multiplexer.is_client()
                && recent_bytes == 0
                && self.streams[key].get_sendable_bytes() > 0
            {
                multiplexer.answer_surge.record_answer(now);
            }
            multiplexer.monitor.prober.expect_write(now);
            if is_bulk {
                multiplexer.monitor.prober.expect_bulk(now);
            }
            self.update_monitor(channel, forwarder, context);
        }
    }

    /// Reports the data that the stream brings to `channel`. A long transfer stays one, so that it
    /// does not compete with the backlog of the interactive streams that resume with it.
    pub(super) fn record_initial_backlog(
        &mut self,
        key: StreamKey,
        channel: ChannelKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let stream = &self.streams[key];
        let source = match stream.traffic.get_demand() {
            Demand::Low => Source::Local,
            demand => Source::Declared(demand),
        };
        let (flow, byte_count) = (forwarder[channel].flow, stream.sender.get_unsent_bytes());
        context
            .scheduler
            .record_arrival(flow, byte_count, source, context.now);
    }

    /// Tells the client if one of its streams would be better off on another circuit.
    pub(super) fn report_stream_class(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let stream = &mut *self.streams[key];
        let (Side::Client(client), Some(attachment)) = (&stream.side, &stream.attachment) else {
            return;
        };
        let (channel, now) = (&forwarder[attachment.channel], context.now);
        let Role::End(multiplexer) = &channel.role else {
            return;
        };
        let is_shared = multiplexer.streams.len() > 1;
        let event = match stream.traffic.poll_event(is_shared, now) {
            Some(StreamEvent::SustainedBulk) if is_shared => (stream.traffic.poll_shared_bulk(now))
                .then(|| StreamEvent::SharedBulk {
                    circuit_rate: multiplexer.send_queue.get_rate(now) as u32
                        + channel.window.get_drain_rate() as u32,
                }),
            event => event,
        };
        (context.effects).extend(event.map(|event| Effect::Stream(client.create_update(event))));
    }

    /// Fills the zeroed `cell` of `size` from the circuit's streams. Returns `None` if they had
    /// nothing to send.
    fn fill_stream_cell(
        &mut self,
        key: ChannelKey,
        cell: &mut [u8],
        size: CellSize,
        quantum: usize,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Option<()> {
        let channel = &forwarder[key];
        let mut writer = PayloadWriter::new(&mut cell[..channel.onion.get_payload_size(size)]);
        let demand = context.scheduler.get_demand(channel.flow, context.now);
        let multiplexer = forwarder.get_multiplexer(key)?;
        let is_client = multiplexer.is_client();
        multiplexer.last_used_at = context.now;
        multiplexer.start_cell(&mut writer, context.now);
        let first_stream = multiplexer.send_queue.iter().next();
        let data_limit = (multiplexer.send_queue).compute_data_limit(size, context.now);
        // A stream that gains a message by its write, such as its reset, is queued again. Its second
        // turn must not displace a stream whose data the cell's size was selected for.
        let mut remaining_attempts = multiplexer.send_queue.iter().len();
        let mut prefers_overdue = false;
        while remaining_attempts > 0
            && !writer.is_full()
            && let Some(stream) = self.pop_next_stream(key, prefers_overdue, forwarder, context)
        {
            // Only a client's floor counts streams. Every second turn bounds the circuit's time there.
            prefers_overdue = is_client && !prefers_overdue;
            let previous_length = writer.get_length();
            writer.set_data_limit(data_limit);
            self.write_stream_messages(stream, &mut writer, demand, forwarder, context);
            remaining_attempts -= usize::from(writer.get_length() == previous_length);
        }
        let (now, queue) = (context.now, &mut forwarder.get_multiplexer(key)?.send_queue);
        queue.extend_turn(first_stream, size, quantum);
        queue.record_cell(size, now);
        if !writer.is_full() && writer.get_content().has_data() {
            queue.record_partial_cell(now);
        }
        if demand != Demand::Low && writer.get_content().has_data() {
            forwarder.get_multiplexer(key)?.record_bulk_cell(size, now);
        }
        self.finish_cell(key, &mut writer, demand != Demand::Low, forwarder, context);
        (writer.get_length() > 0).then_some(())
    }

    fn pop_next_stream(
        &mut self,
        key: ChannelKey,
        prefers_overdue: bool,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Option<StreamKey> {
        let (now, queue) = (context.now, &mut forwarder.get_multiplexer(key)?.send_queue);
        let overdue_stream = prefers_overdue.then(|| queue.pop_overdue_stream(now));
        overdue_stream.flatten().or_else(|| queue.pop_stream())
    }

    /// A large cell is chosen only if the same data would take as many bytes in small ones.
    fn select_cell_size(&self, channel: &Channel, quantum: usize, context: &Context) -> CellSize {
        let Role::End(multiplexer) = &channel.role else {
            return CellSize::Small;
        };
        let queue = &multiplexer.send_queue;
        let small_payload_size = channel.onion.get_payload_size(CellSize::Small);
        let is_path_fast =
            multiplexer.is_path_fast(context.scheduler.is_bulk(channel.flow, context.now));
        let is_crowded =
            queue.count_round_turns() * (SHARE_UNIT + MAX_DATA_HEADER_BYTES) > small_payload_size;
        let is_large = self.fills_large_cell(
            queue,
            channel.onion.get_payload_size(CellSize::Large),
            (SMALL_CELLS_PER_LARGE_CELL - 1) * small_payload_size,
            context,
        ) && !multiplexer.has_resets()
            && !(multiplexer.bulk_window.as_ref())
                .is_some_and(|window| window.needs_small_cell(is_crowded))
            && (is_crowded || (quantum >= MIN_LARGE_CELL_QUANTUM && is_path_fast));
        if is_large {
            CellSize::Large
        } else {
            CellSize::Small
        }
    }

    /// Returns until when a partly filled cell waits for more messages, if it must.
    ///
    /// A peer's answer takes longer than the link's round trip, so no request waits for its own.
    /// A timer would round a LAN's round trip up, so there the cell leaves at once.
    fn compute_coalescing_deadline(&self, channel: &Channel, context: &Context) -> Option<Instant> {
        let Role::End(multiplexer) = &channel.role else {
            return None;
        };
        let queue = &multiplexer.send_queue;
        if channel.queue.peek_cell().is_some()
            || self.count_sendable_bytes(queue) >= channel.onion.get_payload_size(CellSize::Small)
        {
            return None;
        }
        let permitted_at = queue.find_partial_cell_time(context.now)?;
        let round_trip = Some(context.egress.get_min_rtt(channel.socket_index))
            .filter(|&time| time >= TIMER_RESOLUTION)?;
        let deadline = permitted_at.min(multiplexer.last_used_at + round_trip);
        (deadline > context.now).then_some(deadline)
    }

    /// Returns whether the next turns surely put over `byte_count` bytes of data into `payload_size`.
    fn fills_large_cell(
        &self,
        queue: &SendQueue,
        payload_size: usize,
        byte_count: usize,
        context: &Context,
    ) -> bool {
        let data_limit = match queue.iter().len() {
            // These few streams leave room for as many further turns as they need.
            ..=SMALL_CELLS_PER_LARGE_CELL => usize::MAX,
            _ => queue.compute_data_limit(CellSize::Large, context.now),
        };
        let (mut data_bytes, mut overhead_bytes) = (0, MAX_CIRCUIT_OVERHEAD_BYTES);
        for stream in queue.iter().map(|key| &self.streams[key]) {
            let sendable_bytes = stream.get_sendable_bytes();
            data_bytes += sendable_bytes.min(data_limit);
            overhead_bytes += if sendable_bytes > data_limit && has_only_data(stream) {
                MAX_DATA_HEADER_BYTES
            } else {
                MAX_STREAM_OVERHEAD_BYTES
            };
            if overhead_bytes + byte_count >= payload_size {
                break;
            }
            if data_bytes > byte_count {
                return true;
            }
        }
        false
    }

    /// Counts the data of the first few streams of `queue`.
    fn count_sendable_bytes(&self, queue: &SendQueue) -> usize {
        let next_streams = queue.iter().take(SMALL_CELLS_PER_LARGE_CELL);
        next_streams
            .map(|key| self.streams[key].get_sendable_bytes())
            .sum()
    }

    fn write_stream_messages(
        &mut self,
        key: StreamKey,
        writer: &mut PayloadWriter<'_>,
        demand: Demand,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let stream = &mut *self.streams[key];
        let previous_unsent_bytes = stream.sender.get_unsent_bytes();
        let previous_offset = stream.sender.get_next_offset();
        stream.write_messages(writer, context.now);
        let unsent_bytes = stream.sender.get_unsent_bytes();
        // The first flight of a move is low-rate, and must not make a transfer look new.
        if let byte_count @ 1.. = previous_unsent_bytes - unsent_bytes
            && (stream.epoch == 0 || stream.is_confirmed())
        {
            stream
                .traffic
                .record_sent(byte_count, unsent_bytes, demand, context.now);
            if matches!(stream.side, Side::Client(_)) {
                stream.traffic.record_upload_backlog(unsent_bytes);
            }
            // A backlog in the kernel was counted when it arrived, and the circuit's queue may have
            // emptied many times since.
            if let (Some(connection), Some(attachment)) = (&stream.connection, &stream.attachment)
                && connection.input.get_pending_bytes() > BURST_BYTES
            {
                context
                    .scheduler
                    .record_hidden_backlog(forwarder[attachment.channel].flow, context.now);
            }
        }
        if let Side::Client(client) = &mut stream.side
            && stream.sender.get_next_offset() > previous_offset
        {
            let update = client.record_sent(context.now, context.suspended_duration);
            context.effects.extend(update.map(Effect::Stream));
            self.mark_sent_data(key, forwarder, context.now);
        }
        self.mark_confirmation(key, forwarder);
        // With this much left, the stream neither reads nor ends before its next cell.
        if self.streams[key].get_sendable_bytes() < MIN_READ_BYTES {
            return self.update_stream(key, forwarder, context);
        }
        self.schedule_stream(key, forwarder, context);
        if self.served_streams.last() != Some(&key) {
            self.served_streams.push(key);
        }
    }

    /// Holds a bulk circuit's streams during a surge or while its window is full, if each has sent the
    /// start of a large answer. Returns the end of the surge.
    fn update_deferral(
        &self,
        key: ChannelKey,
        forwarder: &mut Forwarder,
        context: &Context,
    ) -> Option<Instant> {
        let (flow, now) = (forwarder[key].flow, context.now);
        let multiplexer = forwarder.get_multiplexer(key)?;
        let may_wait = |key| {
            let stream = &self.streams[key];
            let recent_bytes = stream.traffic.compute_recent_bytes(now);
            recent_bytes > 0
                && recent_bytes + stream.get_sendable_bytes() > MAX_SMALL_ANSWER_BYTES
                && (stream.attachment.as_ref()).is_some_and(|attachment| !attachment.is_opening())
        };
        let (queue, round_trip) = (
            &multiplexer.send_queue,
            multiplexer.monitor.prober.get_round_trip(),
        );
        let surge_end = multiplexer.answer_surge.find_end_time(round_trip, now);
        let is_window_full = multiplexer.is_window_full();
        let is_held = (surge_end.is_some() || is_window_full)
            && context.scheduler.is_bulk(flow, now)
            && !queue.is_empty()
            && queue.iter().all(may_wait);
        let is_window_blocked = is_held
            && is_window_full
            && (queue.iter().map(|key| &self.streams[key]))
                .all(|stream| stream.get_sendable_bytes() > 0 && has_only_data(stream));
        multiplexer.is_window_blocked = is_window_blocked;
        multiplexer.deferred_until = surge_end.filter(|_| is_held);
        multiplexer.deferred_until
    }

    /// Passes a receipt to the circuit's window, and releases the streams that wait for it.
    pub(super) fn update_bulk_window(
        &mut self,
        key: ChannelKey,
        probe_count: u64,
        delay_micros: u32,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if let Some(multiplexer) = forwarder.get_multiplexer(key)
            && let Some(window) = &mut multiplexer.bulk_window
        {
            window.handle_receipt(
                probe_count,
                Duration::from_micros(delay_micros.into()),
                multiplexer.monitor.prober.is_receiving_bulk(),
                context.now,
            );
            self.schedule_messages(key, forwarder, context);
        }
    }

    /// Tells the scheduler if the circuit's end has messages, and the credit for a cell.
    pub fn schedule_messages(
        &mut self,
        key: ChannelKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let deferred_until = self.update_deferral(key, forwarder, context);
        let channel = &forwarder[key];
        if let Some(time) = deferred_until.filter(|_| channel.get_backlog() == Backlog::Empty) {
            context.scheduler.defer_flow(channel.flow, time);
        } else if channel.get_backlog() == Backlog::Ready {
            match self.compute_coalescing_deadline(channel, context) {
                Some(deadline) => context.scheduler.defer_flow(channel.flow, deadline),
                None => context.scheduler.mark_ready(channel.flow, context.now),
            }
        }
    }

    /// Fills the rest of `turn` with the messages of the circuit's end, if it ends here.
    pub fn write_stream_cells(
        &mut self,
        turn: &mut Turn,
        output: &mut [u8],
        quantum: usize,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let (key, mut result) = (turn.key, Ok(()));
        self.served_channel = Some(key);
        if let Some(stream) =
            (forwarder.get_multiplexer(key)).and_then(|end| end.send_queue.iter().next())
        {
            self.prefetch_stream(stream, forwarder);
        }
        loop {
            self.update_deferral(key, forwarder, context);
            if result.is_err() || !turn.has_room(&forwarder[key]) {
                break;
            }
            let size = self.select_cell_size(&forwarder[key], quantum, context);
            let range = turn.encode_cell_header(&forwarder[key], size.to_bytes(), output);
            output[range.clone()].fill(0);
            if self
                .fill_stream_cell(
                    key,
                    &mut output[range.clone()],
                    size,
                    quantum,
                    forwarder,
                    context,
                )
                .is_some()
            {
                result = forwarder.seal_own_cell(turn, output, range, context);
            }
        }
        while let Some(stream) = self.served_streams.pop() {
            self.update_stream(stream, forwarder, context);
        }
        self.served_channel = None;
        self.update_monitor(key, forwarder, context);
        result
    }
}

/// Returns whether the stream's next turn needs no open, confirmation, acknowledgement, seek or stop.
fn has_only_data(stream: &StreamState) -> bool {
    (stream.attachment.as_ref()).is_some_and(|attachment| !attachment.is_opening())
        && stream.receiver.get_unacknowledged_bytes() == 0
        && !stream.receiver.has_unreported_progress()
        && !stream.sender.has_control_messages()
        && !stream.has_unsent_stop()
}
