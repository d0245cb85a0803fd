//! Registers a stream's socket, and writes received data to it.

use finchway_protocol::reason::ResetReason;
use finchway_scheduler::priority::FlowClass;

use super::Engine;
use crate::{
    egress::FlowOwner,
    socket::{Pacing, Readiness, table::SocketOwner},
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
                    self.ingress.add_stream(
                        key,
                        &mut connection.input,
                        &*connection.socket,
                        self.now,
                    );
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
            self.ingress
                .servers
                .remove_stream(&mut connection.input, self.now);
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
        connection.handle_readiness(readiness);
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
                .servers
                .handle_request(&mut connection.input, self.now);
        }
        match stream.connection.as_ref().and_then(Connection::get_flow) {
            Some(flow) if stream.can_deliver_data() => self.scheduler.mark_ready(flow, self.now),
            flow => {
                let byte_count = self.write_stream_data(key, usize::MAX);
                if let (None, Some(connection)) = (flow, &self.streams[key].connection) {
                    (self.egress).record_application_write(&*connection.socket, byte_count);
                }
            }
        }
        self.update_stream(key);
    }

    pub(super) fn write_stream_data(&mut self, key: StreamKey, limit: usize) -> usize {
        self.streams[key].deliver_data(limit, &self.memory, self.now)
    }
}
