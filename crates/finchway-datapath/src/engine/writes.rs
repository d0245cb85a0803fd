//! The write path: the scheduler selects a socket, and egress says how much it may receive.

use std::{mem, time::Instant};

use finchway_protocol::{
    frame::{Frame, MAX_FRAME_SIZE},
    reason::TeardownReason,
};
use finchway_scheduler::{Urgency, priority::Backlog};

use super::{Engine, IO_BUFFER_SIZE};
use crate::{
    effect::Effect,
    egress::FlowOwner,
    socket::table::SocketOwner,
    statistics::to_low_rate_wire_bytes,
    stream::connection::Connection,
    table::{LinkKey, StreamKey},
};

/// A write is rounded up to a whole frame.
pub(super) const WRITE_BUFFER_SIZE: usize = IO_BUFFER_SIZE + MAX_FRAME_SIZE;

/// A write to a destination is rounded up to a full segment, as a write to a link is to a cell.
const MIN_DESTINATION_WRITE: usize = 1448;

impl Engine {
    pub(super) fn start_write_round(&mut self) {
        self.egress.handle_timeouts(self.now);
        while let Some((retry_at, socket)) = self.sockets.get_first_retry_timer()
            && retry_at <= self.now
        {
            self.unblock_socket(socket);
        }
        self.egress
            .start_round(self.scheduler.get_ready_flow_count());
        let rate = self.egress.get_rate();
        self.scheduler.merge_common_state(
            self.egress.get_shard(),
            rate,
            self.ingress.get_saturated_rate(),
            self.now,
        );
        self.scheduler
            .promote_overdue_flows(self.egress.get_shard_rate(), self.now);
    }

    pub(super) fn get_write_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.egress.get_next_timeout(),
            self.sockets
                .get_first_retry_timer()
                .map(|(retry_at, _)| retry_at),
            self.scheduler.get_next_timeout(),
            self.ingress.get_next_timeout(self.now),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Serves the socket that ranks highest. Returns false once this iteration has nothing more to write.
    pub fn write_next_socket(&mut self, now: Instant) -> bool {
        self.now = now;
        let Some((socket, urgency)) = self.scheduler.select_socket() else {
            self.egress.get_shard().stop_waiting();
            return false;
        };
        let Some(batch_bytes) = self.egress.request_write(urgency, &self.scheduler, now) else {
            return false;
        };
        self.serve_socket(socket, urgency, batch_bytes);
        self.finish_event();
        true
    }

    fn serve_socket(&mut self, socket: usize, urgency: Urgency, batch_bytes: usize) {
        self.egress.prefetch_socket(socket);
        let owner = self.sockets.get_owner(socket).expect("a flow has a socket");
        if let SocketOwner::Link(key) = owner {
            self.links.prefetch_entry(key);
        }
        if urgency == Urgency::Floor {
            let wait = self.scheduler.get_socket_wait(socket, self.now);
            self.egress.record_floor_wait(socket, wait, self.now);
        }
        match self.egress.check_socket(socket, urgency, self.now) {
            Ok(granted_bytes) => {
                let limit = granted_bytes.min(batch_bytes).clamp(1, IO_BUFFER_SIZE);
                let byte_count = match owner {
                    SocketOwner::Link(key) => self.write_link(key, urgency, limit),
                    SocketOwner::Stream(key) => {
                        self.write_destination(key, socket, urgency, limit, granted_bytes)
                    }
                };
                self.egress.charge_round(byte_count, urgency);
            }
            Err(blocked) => {
                self.scheduler.block_socket(socket, urgency);
                self.sockets.set_retry_timer(socket, Some(blocked.retry_at));
                if blocked.wait_for_writable {
                    let effect = Effect::RearmSocket(socket, self.sockets.get_socket(socket));
                    self.effects.push_back(effect);
                }
            }
        }
    }

    fn write_link(&mut self, key: LinkKey, urgency: Urgency, limit: usize) -> usize {
        let mut buffer = mem::take(&mut self.write_buffer);
        // Nothing new is encrypted while the TLS session still holds bytes.
        let length = if self.links[key].has_unsent_bytes() {
            0
        } else {
            self.fill_write_buffer(key, urgency, limit, &mut buffer)
        };
        let link = &mut self.links[key];
        let result = link.write_plaintext(&buffer[..length], &mut self.record_buffer, self.now);
        self.write_buffer = buffer;
        let Ok(byte_count) = result else {
            // Frames that arrived before the failure are lost with the link, like those in flight.
            self.close_link(key, TeardownReason::LinkClosed);
            return 0;
        };
        let socket = link.socket_index;
        if link.has_unsent_bytes() {
            // The control flow stays ready, so that the writable event leads to another write.
            self.scheduler.mark_ready(link.control_flow, self.now);
            self.scheduler.block_socket(socket, Urgency::Interactive);
        }
        self.egress.record_write(socket, byte_count, self.now);
        self.count_write(byte_count);
        byte_count
    }

    /// Encodes control frames and then cells, until they reach `limit`. Returns their length.
    fn fill_write_buffer(
        &mut self,
        key: LinkKey,
        urgency: Urgency,
        limit: usize,
        buffer: &mut [u8],
    ) -> usize {
        let (socket, rate) = (self.links[key].socket_index, self.egress.get_shard_rate());
        let mut length = 0;
        self.links[key].queue_heartbeat(self.now);
        if self.links[key].has_control_bytes() {
            length = self.serve_control_flow(key, &mut buffer[..limit.max(MAX_FRAME_SIZE)]);
        }
        while length < limit
            && let Some((owner, quantum)) = self.scheduler.select_flow(socket, urgency, rate)
        {
            let (output, remaining) = (&mut buffer[length..], limit - length);
            length += match owner {
                FlowOwner::Socket => self.serve_control_flow(key, &mut output[..remaining]),
                FlowOwner::Padding => self.serve_padding_flow(key, output),
                FlowOwner::Channel(channel) => {
                    self.serve_channel(channel, output, remaining.min(quantum), quantum)
                }
            };
        }
        // Queued control bytes may be the rest of a frame.
        if length > 0
            && !self.links[key].has_control_bytes()
            && self.egress.request_ack(socket, length)
        {
            length += Frame::AckRequest.encode(&mut buffer[length..]);
        }
        length
    }

    fn serve_control_flow(&mut self, key: LinkKey, output: &mut [u8]) -> usize {
        let link = &mut self.links[key];
        let length = link.take_control_bytes(output);
        let backlog = if link.has_control_bytes() {
            Backlog::Ready
        } else {
            Backlog::Empty
        };
        self.scheduler
            .record_service(link.control_flow, length, backlog, self.now);
        length
    }

    fn write_destination(
        &mut self,
        key: StreamKey,
        socket: usize,
        urgency: Urgency,
        limit: usize,
        granted_bytes: usize,
    ) -> usize {
        let selection = self
            .scheduler
            .select_flow(socket, urgency, self.egress.get_rate());
        let quantum = selection
            .map_or(0, |(_, quantum)| quantum)
            .max(MIN_DESTINATION_WRITE);
        let bypasses_uplink = self.egress.bypasses_uplink(socket);
        let limit = if bypasses_uplink {
            granted_bytes.min(IO_BUFFER_SIZE)
        } else {
            limit.min(quantum)
        };
        let byte_count = self.write_stream_data(key, limit.max(MIN_DESTINATION_WRITE));
        let stream = &self.streams[key];
        let flow = stream.connection.as_ref().and_then(Connection::get_flow);
        let flow = flow.expect("the socket is paced");
        if !bypasses_uplink && byte_count > 0 {
            if urgency == Urgency::Interactive {
                self.statistics.record_interactive_write(byte_count);
            }
            (self.scheduler).record_low_rate_load(
                flow,
                to_low_rate_wire_bytes(byte_count),
                self.now,
            );
        }
        if let Some(channel) =
            (stream.attachment.as_ref()).and_then(|to| self.channels.get(to.channel))
        {
            self.scheduler.inherit_demotion(flow, channel.flow);
        }
        let backlog = match stream.receiver.get_undelivered_bytes() {
            0 => Backlog::Empty,
            _ if stream.can_deliver_data() => Backlog::Ready,
            _ => Backlog::Blocked,
        };
        self.scheduler
            .record_service(flow, byte_count, backlog, self.now);
        self.egress
            .record_destination_write(socket, byte_count, urgency, self.now);
        self.count_write(byte_count);
        self.update_stream(key);
        byte_count
    }

    fn count_write(&mut self, byte_count: usize) {
        self.ingress.record_write(byte_count, self.now);
        self.statistics.record_write(byte_count);
    }
}
