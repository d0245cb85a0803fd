//! Registers a stream's socket, and writes received data to it.

use std::io::IoSlice;

use finchway_protocol::reason::ResetReason;
use finchway_scheduler::priority::FlowClass;

use super::Engine;
use crate::{
    egress::FlowOwner,
    socket::{Pacing, Readiness, allow_would_block, table::SocketOwner},
    stream::connection::Connection,
    table::StreamKey,
};

impl Engine {
    /// Registers the stream's socket, if it has one. On failure, closes the stream and returns false.
    pub(super) fn register_connection(&mut self, key: StreamKey) -> bool {
        let Some(mut connection) = self.streams[key].connection.take() else {
            return true;
        };
        let registration = connection.bound_send_buffer().and_then(|()| {
            self.register_socket(
                &connection.socket,
                SocketOwner::Stream(key),
                connection.pacing,
            )
        });
        match registration {
            Ok(index) => {
                let flow = (connection.pacing == Pacing::Paced).then(|| {
                    self.scheduler
                        .add_flow(index, FlowClass::Destination, FlowOwner::Socket)
                });
                connection.registration = Some((index, flow));
                if flow.is_some() && !connection.socket.has_loopback_peer() {
                    self.ingress
                        .add_stream(key, &mut connection.input, &*connection.socket);
                }
                self.streams[key].connection = Some(connection);
                true
            }
            Err(error) => {
                tracing::debug!(%error, "cannot register a stream's socket");
                drop(connection);
                self.close_stream(key, Err(ResetReason::ConnectionReset));
                false
            }
        }
    }

    pub(super) fn deregister_connection(&mut self, key: StreamKey) {
        if let Some(connection) = &mut self.streams[key].connection
            && let Some((index, flow)) = connection.registration.take()
        {
            self.ingress.remove_stream(&mut connection.input);
            if let Some(flow) = flow {
                self.scheduler.remove_flow(flow);
            }
            self.deregister_socket(index);
        }
    }

    pub(super) fn handle_stream_event(
        &mut self,
        key: StreamKey,
        index: usize,
        readiness: Readiness,
    ) {
        self.unblock_socket(index);
        let connection = self.streams[key]
            .connection
            .as_mut()
            .expect("the socket is registered");
        connection.is_readable |= readiness.is_readable || readiness.is_read_closed;
        connection.is_read_closed |= readiness.is_read_closed;
        connection.is_writable |= readiness.is_writable;
        if readiness.has_error
            && let Some(error) = connection.socket.take_error()
        {
            connection.record_error(&error, self.now);
        }
        self.deliver_stream_data(key);
    }

    /// Writes received data to an unpaced socket, or schedules it for a paced one.
    pub(super) fn deliver_stream_data(&mut self, key: StreamKey) {
        let Some(stream) = self.streams.get_mut(key) else {
            return;
        };
        if let Some(connection) = &mut stream.connection
            && stream.receiver.get_undelivered_bytes() > 0
        {
            self.ingress
                .handle_request(key, &mut connection.input, self.now);
        }
        match stream.connection.as_ref().and_then(Connection::get_flow) {
            Some(flow) if stream.can_deliver_data() => self.scheduler.mark_ready(flow, self.now),
            _ => _ = self.write_stream_data(key, usize::MAX),
        }
        self.update_stream(key);
    }

    /// Writes up to `limit` received bytes and then a due end of stream. Returns the byte count.
    pub(super) fn write_stream_data(&mut self, key: StreamKey, limit: usize) -> usize {
        let stream = &mut *self.streams[key];
        let can_deliver_data = stream.can_deliver_data();
        let Some(connection) = &mut stream.connection else {
            return 0;
        };
        let mut byte_count = 0;
        if can_deliver_data {
            let (front, back) = stream.receiver.peek_data();
            let front = &front[..front.len().min(limit)];
            let back = &back[..back.len().min(limit - front.len())];
            match allow_would_block(
                connection
                    .socket
                    .write(&[IoSlice::new(front), IoSlice::new(back)]),
            ) {
                Ok(written) => {
                    byte_count = written.unwrap_or(0);
                    connection.is_writable = byte_count == front.len() + back.len();
                }
                Err(error) => connection.record_error(&error, self.now),
            }
        }
        if byte_count > 0 {
            let spare_memory = self.memory.get_spare_window_bytes(stream.charge);
            stream
                .receiver
                .record_delivered(byte_count, spare_memory, self.now);
            stream.last_progress_at = self.now;
        }
        if stream.receiver.take_end()
            && let Err(error) = connection.socket.shut_down_writes()
        {
            connection.record_error(&error, self.now);
        }
        byte_count
    }
}
