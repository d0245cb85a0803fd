//! Moves cells from a link into a channel's queue, and from there into a write.

use std::{iter, time::Duration};

use finchway_protocol::{
    ProtocolError,
    cell::Cell,
    frame::{Demand, Frame},
    reason::TeardownReason,
};
use finchway_scheduler::priority::{Backlog, Source};
use smallvec::SmallVec;

use super::Engine;
use crate::{
    circuit::{
        cell_queue::{CellBatch, MAX_BATCH_CELL_COUNT},
        channel::{Origin, Role},
    },
    command::WorkerCommand,
    history::{Direction, Event},
    statistics::to_low_rate_wire_bytes,
    table::{Address, ChannelKey},
};

/// Longer waits for a write are recorded in the history.
const RECORDED_WAIT: Duration = Duration::from_millis(500);

impl Engine {
    /// A cell takes the rest of its batch from `following_frames`.
    pub(super) fn handle_channel_frame<'a>(
        &mut self,
        key: ChannelKey,
        frame: Frame<'a>,
        following_frames: &mut &'a [u8],
    ) -> Result<(), ProtocolError> {
        self.channels.prefetch_entry(key);
        match frame {
            Frame::Cell { cell, demand, .. } => {
                let following_cells = iter::from_fn(|| frame.decode_similar_cell(following_frames));
                let cells: SmallVec<[_; MAX_BATCH_CELL_COUNT]> = iter::once(cell)
                    .chain(following_cells)
                    .take(MAX_BATCH_CELL_COUNT)
                    .collect();
                self.handle_cells(key, &cells, demand)?;
            }
            Frame::Credit { byte_count, .. } => {
                self.channels[key].add_credit(byte_count, self.now);
                self.schedule_channel(key);
            }
            Frame::ReturnCredit { byte_count, .. } => {
                self.channels[key].window.record_returned(byte_count)?;
                self.record_drained(key, 0, None);
            }
            Frame::Surplus { byte_count, .. } => self.handle_surplus(key, byte_count),
            Frame::Created { reply, .. } => self.handle_created(key, reply)?,
            Frame::Refused { reason, .. } => self.handle_refused(key, reason)?,
            Frame::Destroy { report, .. } => {
                self.request_teardown((key, TeardownReason::Neighbor, Origin::Neighbor(report)));
            }
            Frame::Stall { .. } => self.handle_stall_notice(key),
            Frame::Activate { .. } => self.handle_activation(key),
            Frame::Demote { .. } => self.handle_demotion(key),
            Frame::TimeoutWarning {
                circuit_id,
                is_active,
            } => {
                let link = &mut self.links[self.channels[key].link];
                link.record_timeout_warning(circuit_id, is_active, self.now);
            }
            Frame::Draining { report, .. } => self.handle_draining(key, report)?,
            Frame::Hello { .. }
            | Frame::Heartbeat { .. }
            | Frame::AckRequest
            | Frame::Rate { .. }
            | Frame::Create { .. } => {
                unreachable!("the link handles these frames")
            }
        }
        Ok(())
    }

    pub(super) fn enqueue_cells(&mut self, key: ChannelKey, batch: CellBatch, demand: Demand) {
        self.channels.prefetch_entry(key);
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        self.scheduler.record_arrival(
            channel.flow,
            batch.get_byte_count(),
            Source::Declared(demand),
            self.now,
        );
        channel.queue.push_batch(batch);
        channel.update_charge(&mut self.memory, self.now);
        self.schedule_channel(key);
    }

    /// Tells the scheduler if the channel can be written.
    pub(super) fn schedule_channel(&mut self, key: ChannelKey) {
        let channel = &self.channels[key];
        if channel.get_backlog() == Backlog::Ready {
            match self.compute_coalescing_deadline(channel) {
                Some(deadline) => self.scheduler.defer_flow(channel.flow, deadline),
                None => self.scheduler.mark_ready(channel.flow, self.now),
            }
        }
    }

    /// Encodes cells into `output` until they reach `limit` bytes, and returns their length.
    ///
    /// `quantum` is the circuit's share of one scheduler round, which may exceed `limit`.
    pub(super) fn serve_channel(
        &mut self,
        key: ChannelKey,
        output: &mut [u8],
        limit: usize,
        quantum: usize,
    ) -> usize {
        self.channels.prefetch_entry(key);
        let (now, flow) = (self.now, self.channels[key].flow);
        let demand = self.scheduler.get_demand(flow, now);
        let is_bulk = self.scheduler.is_bulk(flow, now);
        let wait = self.scheduler.get_wait(flow, now);
        let (mut length, mut forwarded_bytes, mut wire_bytes) = (0, 0, 0);
        self.served_channel = Some(key);
        while length < limit && self.channels[key].get_backlog() == Backlog::Ready {
            let (channel, output) = (&mut self.channels[key], &mut output[length..]);
            let circuit_id = channel.get_circuit_id();
            let (range, delay, result) = if let Some((cell, batch)) = channel.queue.peek_cell() {
                forwarded_bytes += usize::from(batch.is_forwarded) * cell.len();
                let range = Frame::encode_cell_header(circuit_id, demand, cell.len(), output);
                let delay = now - batch.arrived_at;
                let result = channel.seal_queued_cell(&mut output[range.clone()], now);
                (range, delay, result)
            } else {
                let size = self.select_cell_size(&self.channels[key], quantum);
                let range = Frame::encode_cell_header(circuit_id, demand, size.to_bytes(), output);
                let cell = &mut output[range.clone()];
                cell.fill(0);
                if self.fill_stream_cell(key, cell, size, quantum).is_none() {
                    continue;
                }
                (range, wait, self.channels[key].seal_cell(cell, now))
            };
            if let Err(error) = result {
                self.served_channel = None;
                self.reject_circuit_input(key, error);
                return length;
            }
            length += range.end;
            let (channel, cell) = (&mut self.channels[key], &output[range]);
            wire_bytes += to_low_rate_wire_bytes(cell.len());
            self.statistics
                .record_relayed_cell(cell.len(), is_bulk, delay);
            self.history
                .record_cell(channel.name, Direction::Sent, &mut channel.digests, cell);
        }
        self.served_channel = None;
        self.update_monitor(key);
        let must_demote = self.scheduler.record_low_rate_load(flow, wire_bytes, now);
        let channel = &mut self.channels[key];
        channel.update_charge(&mut self.memory, now);
        self.scheduler
            .record_service(flow, length, channel.get_backlog(), now);
        if let Some(multiplexer) = channel.get_multiplexer()
            && multiplexer.is_client()
            && let Some(queued_at) = multiplexer.send_queue.find_oldest_queue_time()
        {
            self.scheduler.advance_promotion(flow, queued_at, now);
        }
        let last_wait = channel.record_wait(wait, is_bulk);
        if wait >= RECORDED_WAIT {
            self.history.record_event(|| Event::Waited {
                channel: channel.name,
                wait_us: wait.as_micros() as u64,
            });
        }
        if let Role::Forwarding(Address { worker, key }) = channel.role
            && forwarded_bytes > 0
        {
            let next_wait = self.scheduler.is_bulk(flow, now).then_some(last_wait);
            self.send_command(
                worker,
                WorkerCommand::Drained {
                    key,
                    byte_count: forwarded_bytes,
                    next_wait,
                },
            );
        }
        if !is_bulk {
            self.record_low_rate_wait(wait);
        }
        if must_demote {
            self.demote_circuit(key);
        }
        self.admit_traffic(key, length);
        length
    }

    /// Returns the credit and memory of an idle channel, and closes one that nobody uses.
    pub(super) fn maintain_channel(&mut self, key: ChannelKey) {
        self.send_due_stall_notice(key);
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        channel.onion.release_unused_ciphers();
        let has_backlog = channel.get_backlog() != Backlog::Empty;
        if channel
            .get_multiplexer()
            .is_some_and(|end| end.poll_abandonment(has_backlog, self.now))
        {
            return self.tear_down_circuit(key, TeardownReason::Finished);
        }
        if has_backlog {
            return channel.update_charge(&mut self.memory, self.now);
        }
        channel.queue.release_capacity();
        channel.update_charge(&mut self.memory, self.now);
        if let Some(byte_count) = channel.take_idle_credit(self.now) {
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            self.send_control_frame(
                link,
                &Frame::ReturnCredit {
                    circuit_id,
                    byte_count,
                },
            );
        }
    }

    pub(super) fn release_circuit(&mut self, key: ChannelKey) {
        let must_close = self.get_multiplexer(key).is_none_or(|multiplexer| {
            multiplexer.mark_released();
            multiplexer.is_unused_at_far_end()
        });
        if must_close {
            self.tear_down_circuit(key, TeardownReason::Finished);
        }
    }

    /// Decrypts and dispatches the `cells` of a circuit that ends here.
    pub(super) fn open_cells(
        &mut self,
        key: ChannelKey,
        cells: &[&[u8]],
        demand: Demand,
    ) -> Result<(), ProtocolError> {
        for cell in cells {
            let Some(channel) = self.channels.get_mut(key) else {
                break;
            };
            if let Some(multiplexer) = channel.get_multiplexer()
                && multiplexer.defer_early_cell(cell)?
            {
                continue;
            }
            let mut cell = Cell::copy_from(cell)?;
            let payload = channel.onion.open_cell(&mut cell)?;
            self.handle_payload(key, payload, demand)?;
        }
        self.update_monitor(key);
        Ok(())
    }

    fn handle_cells(
        &mut self,
        key: ChannelKey,
        cells: &[&[u8]],
        demand: Demand,
    ) -> Result<(), ProtocolError> {
        let channel = &mut self.channels[key];
        let byte_count = cells.iter().map(|cell| cell.len()).sum();
        channel.window.record_received(byte_count)?;
        self.ingress.record_cells(
            channel.socket_index,
            &mut channel.transfer,
            byte_count,
            demand,
            self.now,
        );
        for cell in cells {
            self.history.record_cell(
                channel.name,
                Direction::Received,
                &mut channel.digests,
                cell,
            );
        }
        if !self.admit_traffic(key, byte_count) {
            return Ok(());
        }
        let channel = &mut self.channels[key];
        let Role::Forwarding(Address { worker, key }) = channel.role else {
            if demand != Demand::Low && channel.get_multiplexer().is_some_and(|end| end.is_client())
            {
                self.egress.record_download(byte_count, self.now);
            }
            // Stream windows are backed by memory, so the end of a circuit always drains it.
            let next_wait = (demand != Demand::Low).then_some(Duration::ZERO);
            self.record_drained(key, byte_count, next_wait);
            return self.open_cells(key, cells, demand);
        };
        let mut batch = CellBatch::new(cells, true, self.now)?;
        if channel.is_inbound {
            for cell in batch.iter_mut() {
                channel.onion.open_cell(cell)?;
            }
        }
        self.send_command(worker, WorkerCommand::Forward { key, batch, demand });
        Ok(())
    }
}
