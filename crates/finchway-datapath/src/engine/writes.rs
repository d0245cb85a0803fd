//! The write path: the scheduler selects a socket, and the gate says how much it may receive.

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
    stream::connection::Connection,
    table::{LinkKey, StreamKey},
    timer::TIMER_RESOLUTION,
};

/// A write is rounded up to a whole frame.
pub(super) const WRITE_BUFFER_SIZE: usize = IO_BUFFER_SIZE + MAX_FRAME_SIZE;

/// Bulk bytes that one loop iteration writes before it reads again: about 0.5 ms of work. When the
/// CPU is the bottleneck, this keeps the backlog in the circuit queues, where priority applies.
const BULK_BYTES_PER_ITERATION: usize = 256 * 1024;

/// The fixed cost of a write, in bytes that take as long to process.
const WRITE_COST_BYTES: usize = 16 * 1024;

/// A write to a destination is rounded up to a full segment, as a write to a link is to a cell.
const MIN_DESTINATION_WRITE: usize = 1448;

/// The state of one loop iteration's writes.
#[derive(Default)]
pub(super) struct WriteRound {
    remaining_bulk_bytes: usize,
    /// When to continue, if the round ended with sockets remaining.
    continue_at: Option<Instant>,
}

impl Engine {
    pub(super) fn start_write_round(&mut self) {
        self.write_round = WriteRound {
            remaining_bulk_bytes: BULK_BYTES_PER_ITERATION,
            continue_at: None,
        };
        self.gate.handle_timeouts(self.now);
        while let Some((retry_at, socket)) = self.sockets.get_first_retry_timer()
            && retry_at <= self.now
        {
            self.unblock_socket(socket);
        }
        let flow_count = self.scheduler.get_ready_flow_count();
        let rate = self.gate.get_rate();
        self.shard_rate = self.shard.share_rate(rate, flow_count);
        self.scheduler.merge_common_state(
            &self.shard,
            rate,
            self.ingress.get_saturated_rate(),
            self.now,
        );
        self.scheduler
            .promote_overdue_flows(self.shard_rate, self.now);
    }

    /// Returns the interval between loop iterations, or `None` if the next event should start one.
    pub fn get_tick(&self) -> Option<std::time::Duration> {
        let has_work = self.write_round.continue_at == Some(self.now)
            || !self.readable_links.is_empty()
            || self.teardowns.has_backlog();
        self.gate
            .get_tick(self.now)
            .filter(|t| !has_work && !t.is_zero())
    }

    pub(super) fn get_write_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.write_round.continue_at,
            self.gate.get_next_timeout(),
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
            self.shard.stop_waiting();
            return false;
        };
        self.write_round.continue_at = self.serve_socket(socket, urgency).err();
        self.finish_event();
        self.write_round.continue_at.is_none()
    }

    /// Returns the time to continue at if no socket may be written now.
    fn serve_socket(&mut self, socket: usize, urgency: Urgency) -> Result<(), Instant> {
        let budget = self.write_round.remaining_bulk_bytes;
        if budget == 0 {
            return Err(self.now);
        }
        let batch_bytes = self.check_pacer(urgency)?;
        self.gate.prefetch_socket(socket);
        let owner = self.sockets.get_owner(socket).expect("a flow has a socket");
        if let SocketOwner::Link(key) = owner {
            self.links.prefetch_entry(key);
        }
        match self.gate.check_socket(socket, urgency, self.now) {
            Ok(granted_bytes) => {
                let limit = granted_bytes.min(batch_bytes).clamp(1, IO_BUFFER_SIZE);
                let byte_count = match owner {
                    SocketOwner::Link(key) => self.write_link(key, urgency, limit),
                    SocketOwner::Stream(key) => {
                        self.write_destination(key, socket, urgency, limit, granted_bytes)
                    }
                };
                if urgency != Urgency::Interactive {
                    self.write_round.remaining_bulk_bytes =
                        budget.saturating_sub(byte_count + WRITE_COST_BYTES);
                }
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
        Ok(())
    }

    /// Returns the size of the next write, or the time at which to ask again.
    fn check_pacer(&mut self, urgency: Urgency) -> Result<usize, Instant> {
        let result = self.gate.check_pacer(urgency, self.now);
        if urgency != Urgency::Bulk {
            return result;
        }
        let quantum = self
            .scheduler
            .compute_quantum(self.shard_rate)
            .max(MAX_FRAME_SIZE);
        if self
            .shard
            .request_turn(self.scheduler.get_served_bytes(), quantum, result.is_ok())
        {
            result
        } else {
            result.and(Err(self.now + TIMER_RESOLUTION))
        }
    }

    fn write_link(&mut self, key: LinkKey, urgency: Urgency, limit: usize) -> usize {
        let mut buffer = mem::take(&mut self.write_buffer);
        // Nothing new is encrypted while the TLS library still holds bytes.
        let length = if self.links[key].has_unsent_bytes() {
            0
        } else {
            self.fill_write_buffer(key, urgency, limit, &mut buffer)
        };
        let link = &mut self.links[key];
        let result = link.write_plaintext(&buffer[..length], self.now);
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
        self.gate.record_write(socket, byte_count, self.now);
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
        let (socket, rate) = (self.links[key].socket_index, self.shard_rate);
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
            && self.gate.request_ack(socket, length)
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
            .select_flow(socket, urgency, self.gate.get_rate());
        let quantum = selection
            .map_or(0, |(_, quantum)| quantum)
            .max(MIN_DESTINATION_WRITE);
        let limit = if self.gate.bypasses_uplink(socket) {
            granted_bytes.min(IO_BUFFER_SIZE)
        } else {
            limit.min(quantum)
        };
        let byte_count = self.write_stream_data(key, limit.max(MIN_DESTINATION_WRITE));
        let stream = &self.streams[key];
        let flow = stream.connection.as_ref().and_then(Connection::get_flow);
        let backlog = match stream.receiver.get_undelivered_bytes() {
            0 => Backlog::Empty,
            _ if stream.can_deliver_data() => Backlog::Ready,
            _ => Backlog::Blocked,
        };
        self.scheduler.record_service(
            flow.expect("the socket is paced"),
            byte_count,
            backlog,
            self.now,
        );
        self.gate
            .record_destination_write(socket, byte_count, urgency, self.now);
        self.count_write(byte_count);
        self.update_stream(key);
        byte_count
    }

    fn count_write(&mut self, byte_count: usize) {
        self.ingress.record_write(byte_count, self.now);
        self.statistics.socket_write_count += 1;
        self.statistics.sent_bytes += byte_count as u64;
    }
}
