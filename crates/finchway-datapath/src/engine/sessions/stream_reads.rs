//! Reads a stream's socket in the turns that [`Ingress`](crate::ingress::Ingress) gives it.

use finchway_protocol::{
    frame::Demand,
    stream::{MIN_READ_BYTES, StreamSender},
};
use finchway_scheduler::priority::Source;

use super::Sessions;
use crate::{
    engine::{IO_BUFFER_SIZE, context::Context, forwarder::Forwarder},
    ingress::ReadKind,
    memory::Charge,
    stream::{connection::Connection, state::StreamState},
    table::StreamKey,
};

/// For a socket whose window the kernel sizes.
const UNPACED_READ_SIZE: usize = 64 * 1024;

/// The time of the line that discarded input may take in each 200 ms, for all streams together.
const DISCARD_SECONDS: f64 = 0.05;

/// Replaces the rate in bytes per second once the quota is used up. Discarding cannot stop, because
/// a server that is blocked in a write would never read what it is owed.
const EXHAUSTED_QUOTA_RATE: f64 = 256e3;

impl Sessions {
    /// Writes the held requests for whose answers the downlink now has room.
    pub fn release_due_requests(&mut self, forwarder: &mut Forwarder, context: &mut Context) {
        while let Some(key) = context.ingress.servers.pop_request(context.now) {
            if let Some(stream) = self.streams.get_mut(key)
                && let Some(connection) = &mut stream.connection
            {
                let request_bytes = stream.receiver.get_undelivered_bytes();
                if let Some(flow) = connection.get_flow() {
                    (context.scheduler).record_released_request(flow, request_bytes, context.now);
                }
                let (input, socket) = connection.split_paced_input();
                input.set_memory_share(context.memory.get_spare_window_bytes(Charge::default()));
                (context.ingress.servers).release_request(input, socket, context.now);
                self.deliver_stream_data(key, forwarder, context);
            }
        }
    }

    /// Reads the next server whose window is due to open. Returns false if there is none.
    pub fn serve_next_window(&mut self, forwarder: &mut Forwarder, context: &mut Context) -> bool {
        let servers = &mut context.ingress.servers;
        let key = if let Some(key) = servers.select_turn(context.now) {
            self.prefetch_stream(key, forwarder);
            let (connection, sender) =
                split_stream(&mut self.streams[key]).expect("the stream has a socket");
            servers.grant_turn(
                &mut connection.input,
                sender.get_unsent_bytes(),
                context.now,
            );
            key
        } else if let Some(key) = servers.pop_due_stream(context.now) {
            self.prefetch_stream(key, forwarder);
            key
        } else {
            return false;
        };
        self.update_stream(key, forwarder, context);
        true
    }

    /// Counts the socket's arrivals, and passes on as many as the stream needs.
    pub(super) fn read_stream_data(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let has_arrivals = self.count_stream_arrivals(key, forwarder, context);
        let pressure = context.memory.compute_pressure(self.streams[key].charge);
        let Some((connection, sender)) = split_stream(&mut self.streams[key]) else {
            return;
        };
        connection.input.set_memory_pressure(pressure);
        let (servers, now) = (&mut context.ingress.servers, context.now);
        if connection.is_read_closed() || connection.is_read_finished() {
            servers.remove_stream(&mut connection.input, now);
        }
        let mut kind = None;
        if connection.input.is_paced() {
            // `serve_ingress` returns to a stream with arrivals, after this iteration's turns.
            if has_arrivals {
                return;
            }
            let (input, socket) = connection.split_paced_input();
            match servers.poll_read(input, socket, sender.get_unsent_bytes(), now) {
                Ok(None) => return,
                Ok(due_kind) => kind = due_kind,
                Err(_) => return connection.record_failure(),
            }
        }
        while !connection.is_read_finished()
            && let new_bytes @ 1.. = context.memory.poll_read_size(sender)
            && let unsent_bytes = sender.get_unsent_bytes()
            && (kind.is_some()
                || connection.input.update_deficit(unsent_bytes, now) >= UNPACED_READ_SIZE
                || unsent_bytes < MIN_READ_BYTES)
        {
            // Only a read finds the end of the stream.
            let length = (connection.input.compute_read_length(new_bytes)).clamp(
                connection.is_read_closed().into(),
                kind.map_or(UNPACED_READ_SIZE, |_| IO_BUFFER_SIZE),
            );
            let (buffer, is_peek) = (
                &mut self.read_buffer[..length],
                kind == Some(ReadKind::Peek),
            );
            if length == 0 || !connection.read_into(sender, buffer, is_peek) || is_peek {
                return;
            }
            if kind.is_none() {
                let byte_count = sender.get_unsent_bytes() - unsent_bytes;
                let is_refilling = unsent_bytes >= MIN_READ_BYTES;
                (connection.input).record_unpaced_read(byte_count, unsent_bytes, is_refilling, now);
            }
        }
    }

    /// Discards input that the stream's other end no longer takes.
    pub(super) fn drain_stream(&mut self, key: StreamKey, context: &mut Context) {
        if !self.streams[key].is_draining() {
            return;
        }
        self.draining_streams.insert(key);
        let mut rate = context.egress.get_shard_rate() as f64;
        if context.shared.is_quota_exhausted() {
            rate = rate.min(EXHAUSTED_QUOTA_RATE);
        }
        let limit = rate * DISCARD_SECONDS;
        let limit = (limit as usize).div_ceil(self.draining_streams.len());
        let stream = &mut *self.streams[key];
        if let byte_count @ 1.. = stream.update_drain(&mut self.read_buffer, limit, context.now)
            && let Some(connection) = &stream.connection
            && let Some(index) = connection.get_egress_index()
        {
            context.statistics.received_bytes += byte_count as u64;
            context.egress.record_read(index, byte_count, context.now);
        }
    }

    /// Counts bytes when they reach the kernel, not when they are read: that is when their ACKs
    /// leave, and the rate at which a backlogged stream is read says nothing about its demand.
    /// Returns whether there were any.
    fn count_stream_arrivals(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> bool {
        let stream = &mut *self.streams[key];
        let charge = stream.charge;
        let stream_channel = (stream.attachment.as_ref()).map(|attachment| attachment.channel);
        let Some((connection, sender)) = split_stream(stream) else {
            return false;
        };
        let is_deferred = connection.is_readable()
            && !connection.is_read_closed()
            && (context.ingress.servers).defers_first_read(&mut connection.input, context.now);
        if is_deferred || !connection.take_readiness() {
            return false;
        }
        let spare_bytes = context.memory.get_spare_window_bytes(charge);
        let (input, unsent_bytes) = (&mut connection.input, sender.get_unsent_bytes());
        input.set_memory_share(context.memory.get_spare_window_bytes(Charge::default()));
        input.limit_growth(&*connection.io, spare_bytes);
        let channel = stream_channel.and_then(|channel| forwarder.get(channel));
        if let Some(channel) = channel {
            // These loads overlap the system calls.
            channel.prefetch_end();
            context.scheduler.prefetch_flow(channel.flow);
        }
        let byte_count = input.count_arrivals(&*connection.io, unsent_bytes);
        if byte_count == 0 {
            return false;
        }
        if let Some(socket) = connection.io.get_socket().filter(|_| input.is_paced()) {
            context
                .ingress
                .check_server_loss(key, socket, byte_count, context.now);
        }
        let source =
            match context
                .ingress
                .record_stream_input(input, byte_count, unsent_bytes, context.now)
            {
                Demand::Low => Source::Local,
                demand => Source::Declared(demand),
            };
        if let Some(index) = connection.get_egress_index() {
            context.statistics.record_read(byte_count);
            context.egress.record_read(index, byte_count, context.now);
        }
        if let Some(channel) = stream_channel {
            context.scheduler.record_arrival(
                forwarder[channel].flow,
                byte_count,
                source,
                context.now,
            );
            self.schedule_messages(channel, forwarder, context);
        }
        true
    }
}

fn split_stream(stream: &mut StreamState) -> Option<(&mut Connection, &mut StreamSender)> {
    Some((stream.connection.as_mut()?, &mut stream.sender))
}
