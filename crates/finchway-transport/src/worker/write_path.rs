//! The write path: the scheduler selects a socket, and the gate says how much it may receive.

pub(super) mod padding;

use std::{
    io::Read,
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::{
    frame::{Frame, MAX_FRAME_SIZE},
    reason::TeardownReason,
};
use finchway_scheduler::{Invitation, Urgency, priority::Backlog};

use super::{IO_BUFFER_SIZE, SocketOwner, Worker, stream_io::Connection};
use crate::table::Key;

/// A write is rounded up to a whole frame.
pub(super) const WRITE_BUFFER_SIZE: usize = IO_BUFFER_SIZE + MAX_FRAME_SIZE;

/// Bulk bytes that one loop iteration writes before it reads again: about 0.5 ms of work. When the
/// CPU is the bottleneck, this keeps the backlog in the circuit queues, where priority applies.
const BULK_BYTES_PER_ITERATION: usize = 256 * 1024;

/// The fixed cost of a write, in bytes that take as long to process.
const WRITE_COST_BYTES: usize = 16 * 1024;

/// A write to a destination is rounded up to a full segment, as a write to a link is to a cell.
const MIN_DESTINATION_WRITE: usize = 1448;

/// The shortest wait of the event loop.
pub(super) const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// While a pacer of 400 Mbit/s or more is the limit, waking for each packet would take a tenth of
/// the CPU time.
const MIN_BATCHING_RATE: u64 = 50_000_000;

#[derive(Clone, Copy)]
pub(super) enum FlowOwner {
    /// A link's control frames, or the data for a destination.
    Socket,
    Channel(Key),
    Padding,
}

impl Worker {
    /// Writes in priority order until a limit is reached. Returns when to try again.
    pub(super) fn write_sockets(&mut self) -> Option<Instant> {
        self.now = Instant::now();
        self.gate.handle_timeouts(self.now);
        while let Some((retry_at, socket)) = self.sockets.get_first_retry_timer()
            && retry_at <= self.now
        {
            self.unblock_socket(socket);
        }
        let flow_count = self.scheduler.get_ready_flow_count();
        self.shard_rate = self.shard.share_rate(self.compute_write_rate(), flow_count);
        self.scheduler
            .promote_overdue_flows(self.shard_rate, self.now);

        let continue_at = self.write_selected_sockets().err();
        self.is_batching_events =
            continue_at > Some(self.now) && self.gate.get_rate() >= MIN_BATCHING_RATE;
        let timeouts = [
            continue_at,
            self.gate.get_next_timeout(),
            self.sockets
                .get_first_retry_timer()
                .map(|(retry_at, _)| retry_at),
            self.scheduler.get_next_timeout(),
            self.grant_queue.get_retry_time(self.now),
            self.request_queue.get_retry_time(self.now),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Returns the time to continue at if sockets remain.
    fn write_selected_sockets(&mut self) -> Result<(), Instant> {
        let mut budget = BULK_BYTES_PER_ITERATION;
        while let Some((socket, urgency)) = self.scheduler.select_socket() {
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
                        budget = budget.saturating_sub(byte_count + WRITE_COST_BYTES);
                    }
                }
                Err(blocked) => {
                    self.scheduler.block_socket(socket, urgency);
                    self.sockets.set_retry_timer(socket, Some(blocked.retry_at));
                    if blocked.wait_for_writable {
                        self.sockets.rearm_writable(socket);
                    }
                }
            }
        }
        self.shard.stop_waiting();
        Ok(())
    }

    /// Returns the size of the next write, or the time at which to ask again.
    fn check_pacer(&mut self, urgency: Urgency) -> Result<usize, Instant> {
        let result = self.gate.check_pacer(urgency, self.now);
        if self.is_limited_by_downlink() {
            // The downlink can overflow while every flow is below the low rate.
            self.gate.request_probe();
            if !self.has_downlink_budget(Invitation::Write(urgency)) {
                return result.and(Err(self.now + TIMER_RESOLUTION));
            }
        }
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

    fn write_link(&mut self, key: Key, urgency: Urgency, limit: usize) -> usize {
        let mut buffer = mem::take(&mut self.write_buffer);
        // Nothing new is encrypted while the TLS library still holds bytes.
        let length = if self.links[key].session.has_unsent_bytes() {
            0
        } else {
            self.fill_write_buffer(key, urgency, limit, &mut buffer)
        };
        let link = &mut self.links[key];
        let result = link.session.write_plaintext(&buffer[..length]);
        self.write_buffer = buffer;
        let Ok(byte_count) = result else {
            // Frames that arrived before the failure are lost with the link, like those in flight.
            self.close_link(key, TeardownReason::LinkClosed);
            return 0;
        };
        link.last_written_at = self.now;
        let socket = link.socket_index;
        if link.session.has_unsent_bytes() {
            // The control flow stays ready, so that the writable event leads to another write.
            self.scheduler.mark_ready(link.control_flow, self.now);
            self.scheduler.block_socket(socket, Urgency::Interactive);
        }
        self.gate
            .record_write(socket, byte_count, urgency, self.now);
        self.count_write(byte_count);
        byte_count
    }

    /// Encodes control frames and then cells, until they reach `limit`. Returns their length.
    fn fill_write_buffer(
        &mut self,
        key: Key,
        urgency: Urgency,
        limit: usize,
        buffer: &mut [u8],
    ) -> usize {
        let (socket, rate) = (self.links[key].socket_index, self.shard_rate);
        let mut length = 0;
        self.links[key].queue_heartbeat(self.now);
        if !self.links[key].control_bytes.is_empty() {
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
            && self.links[key].control_bytes.is_empty()
            && self.gate.request_ack(socket, length, urgency, self.now)
        {
            length += Frame::AckRequest.encode(&mut buffer[length..]);
        }
        length
    }

    fn serve_control_flow(&mut self, key: Key, output: &mut [u8]) -> usize {
        let link = &mut self.links[key];
        let length = output.len().min(link.control_bytes.len());
        link.control_bytes
            .read_exact(&mut output[..length])
            .expect("length is within the queue");
        let backlog = if link.control_bytes.is_empty() {
            Backlog::Empty
        } else {
            Backlog::Ready
        };
        self.scheduler
            .record_service(link.control_flow, length, backlog, self.now);
        length
    }

    fn write_destination(
        &mut self,
        key: Key,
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
        self.statistics.socket_write_count += 1;

        self.statistics.sent_bytes += byte_count as u64;
        self.now = Instant::now();
    }
}
