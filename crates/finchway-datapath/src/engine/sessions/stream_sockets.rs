//! Registers a stream's socket, and writes received data to it.

use finchway_protocol::reason::ResetReason;
use finchway_scheduler::{
    Urgency,
    priority::{Backlog, FlowClass},
};

use super::Sessions;
use crate::{
    egress::FlowOwner,
    engine::{IO_BUFFER_SIZE, context::Context, forwarder::Forwarder},
    socket::{Pacing, Readiness, table::SocketOwner},
    statistics::to_low_rate_wire_bytes,
    stream::{connection::Connection, io::EventSource},
    table::StreamKey,
};

/// A write to a destination is rounded up to a full segment, as a write to a link is to a cell.
const MIN_DESTINATION_WRITE: usize = 1448;

impl Sessions {
    /// Registers the stream's socket, if it has one. On failure, closes the stream and returns false.
    pub(super) fn register_connection(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> bool {
        let Some(mut connection) = self.streams[key].connection.take() else {
            return true;
        };
        let io = connection.io.clone();
        let EventSource::Socket(socket) = io.get_event_source() else {
            if let Some(datagrams) = io.as_datagram_io() {
                datagrams.resize_buffers(context.memory.get_base_window_limit());
                let owner = SocketOwner::Datagrams(key);
                let index = context.sockets.insert_socket(None, owner, Pacing::Unpaced);
                let flow =
                    (context.scheduler).add_flow(index, FlowClass::Destination, FlowOwner::Socket);
                connection.registration = Some((index, Some(flow)));
            }
            connection.poll_readiness();
            self.streams[key].connection = Some(connection);
            return true;
        };
        let registration = connection.bound_send_buffer().and_then(|()| {
            context.register_socket(socket, SocketOwner::Stream(key), connection.pacing)
        });
        match registration {
            Ok(index) => {
                let flow = (connection.pacing == Pacing::Paced).then(|| {
                    context
                        .scheduler
                        .add_flow(index, FlowClass::Destination, FlowOwner::Socket)
                });
                connection.registration = Some((index, flow));
                if flow.is_some() && !socket.has_loopback_peer() {
                    context
                        .ingress
                        .add_stream(key, &mut connection.input, &**socket, context.now);
                }
                self.streams[key].connection = Some(connection);
                true
            }
            Err(error) => {
                tracing::debug!(%error, "cannot register a stream's socket");
                drop(connection);
                self.close_stream(key, Err(ResetReason::ConnectionReset), forwarder, context);
                false
            }
        }
    }

    pub(super) fn deregister_connection(&mut self, key: StreamKey, context: &mut Context) {
        if let Some(connection) = &mut self.streams[key].connection
            && let Some((index, flow)) = connection.registration.take()
        {
            context
                .ingress
                .servers
                .remove_stream(&mut connection.input, context.now);
            if let Some(flow) = flow {
                context.scheduler.remove_flow(flow);
            }
            context.deregister_socket(index);
        }
    }

    pub fn handle_stream_event(
        &mut self,
        key: StreamKey,
        index: usize,
        readiness: Readiness,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        self.prefetch_stream(key, forwarder);
        if let Some(attachment) = &self.streams[key].attachment {
            forwarder.prefetch_entry(attachment.channel);
        }
        context.unblock_socket(index);
        self.streams[key].handle_readiness(readiness);
        self.deliver_stream_data(key, forwarder, context);
    }

    /// Takes an event of a connection without a socket.
    pub(super) fn wake_stream(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if let Some(connection) = &mut self.streams[key].connection {
            connection.poll_readiness();
            self.deliver_stream_data(key, forwarder, context);
        }
    }

    /// Writes received data to an unpaced socket, or schedules it for a paced one.
    pub(super) fn deliver_stream_data(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let Some(stream) = self.streams.get_mut(key) else {
            return;
        };
        if let Some(connection) = &mut stream.connection
            && stream.receiver.get_undelivered_bytes() > 0
            && let Some(socket) = connection.io.get_socket()
        {
            (context.ingress.servers).handle_request(&mut connection.input, socket, context.now);
        }
        match stream.connection.as_ref().and_then(Connection::get_flow) {
            Some(flow) if stream.can_deliver_data() => {
                context.scheduler.mark_ready(flow, context.now)
            }
            flow => {
                let byte_count = self.write_stream_data(key, usize::MAX, context);
                if let (None, Some(connection)) = (flow, &self.streams[key].connection)
                    && let Some(socket) = connection.io.get_socket()
                {
                    (context.egress).record_application_write(socket, byte_count);
                }
            }
        }
        self.update_stream(key, forwarder, context);
    }

    fn write_stream_data(&mut self, key: StreamKey, limit: usize, context: &mut Context) -> usize {
        self.streams[key].deliver_data(limit, &context.memory, context.now)
    }

    pub fn write_destination(
        &mut self,
        key: StreamKey,
        urgency: Urgency,
        limit: usize,
        granted_bytes: usize,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> usize {
        let (socket, quantum) = self.find_destination_turn(key, urgency, context);
        let bypasses_uplink = context.egress.bypasses_uplink(socket);
        let limit = if bypasses_uplink {
            granted_bytes.min(IO_BUFFER_SIZE)
        } else {
            limit.min(quantum)
        };
        let byte_count = self.write_stream_data(key, limit.max(MIN_DESTINATION_WRITE), context);
        let wire_bytes =
            (!bypasses_uplink && byte_count > 0).then(|| to_low_rate_wire_bytes(byte_count));
        self.record_destination_service(key, urgency, byte_count, wire_bytes, forwarder, context);
        context
            .egress
            .record_destination_write(socket, byte_count, urgency, context.now);
        context.count_write(byte_count);
        self.update_stream(key, forwarder, context);
        byte_count
    }

    /// As [`Self::write_destination`]. A flow pays for its headers, or empty datagrams would be free.
    pub fn write_datagrams(
        &mut self,
        key: StreamKey,
        urgency: Urgency,
        limit: usize,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> usize {
        let (_, quantum) = self.find_destination_turn(key, urgency, context);
        let stream = &mut *self.streams[key];
        let io = (stream.connection.as_ref()).map(|connection| connection.io.clone());
        let datagrams =
            (io.as_ref().and_then(|io| io.as_datagram_io())).expect("the stream has datagrams");
        let mut byte_count = 0;
        while byte_count < limit.min(quantum).max(1)
            && stream.deliver_data(usize::MAX, &context.memory, context.now) > 0
        {
            byte_count += datagrams.take_sent_bytes();
            // A short write does not mean that the connection is full.
            stream
                .connection
                .iter_mut()
                .for_each(Connection::poll_readiness);
        }
        let bypasses_uplink =
            (context.egress).bypasses_uplink_with_datagrams(datagrams.has_loopback_peer());
        let wire_bytes = (!bypasses_uplink && byte_count > 0).then_some(byte_count);
        if wire_bytes.is_some() {
            context
                .egress
                .record_datagram_write(byte_count, context.now);
        }
        self.record_destination_service(key, urgency, byte_count, wire_bytes, forwarder, context);
        self.update_stream(key, forwarder, context);
        byte_count
    }

    /// Returns the socket index of a paced stream, and its quantum.
    fn find_destination_turn(
        &self,
        key: StreamKey,
        urgency: Urgency,
        context: &Context,
    ) -> (usize, usize) {
        let connection = self.streams[key].connection.as_ref();
        let registration = connection.and_then(|connection| connection.registration);
        let (socket, _) = registration.expect("the socket is registered");
        let selection = (context.scheduler).select_flow(socket, urgency, context.egress.get_rate());
        let quantum = selection.map_or(0, |(_, quantum)| quantum);
        (socket, quantum.max(MIN_DESTINATION_WRITE))
    }

    /// `wire_bytes` is what the write has taken of the uplink, if anything.
    fn record_destination_service(
        &self,
        key: StreamKey,
        urgency: Urgency,
        byte_count: usize,
        wire_bytes: Option<usize>,
        forwarder: &Forwarder,
        context: &mut Context,
    ) {
        let stream = &self.streams[key];
        let flow = stream.connection.as_ref().and_then(Connection::get_flow);
        let flow = flow.expect("the socket is paced");
        let channel = (stream.attachment.as_ref()).and_then(|to| forwarder.get(to.channel));
        if let Some(wire_bytes) = wire_bytes {
            if urgency == Urgency::Interactive {
                context.statistics.unmetered_interactive_bytes += wire_bytes;
            }
            (context.scheduler).record_low_rate_load(flow, wire_bytes, context.now);
        }
        if let Some(channel) = channel {
            context.scheduler.inherit_demotion(flow, channel.flow);
        }
        let backlog = match stream.receiver.get_undelivered_bytes() {
            0 => Backlog::Empty,
            _ if stream.can_deliver_data() => Backlog::Ready,
            _ => Backlog::Blocked,
        };
        context
            .scheduler
            .record_service(flow, byte_count, backlog, context.now);
    }
}
