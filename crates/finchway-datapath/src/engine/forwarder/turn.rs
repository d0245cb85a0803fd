//! One turn of a channel in a link's write.

use std::{ops::Range, time::Duration};

use finchway_protocol::{
    ProtocolError,
    frame::{Demand, Frame},
};
use finchway_scheduler::priority::Backlog;

use super::Forwarder;
use crate::{
    circuit::channel::{Channel, Role},
    command::WorkerCommand,
    engine::{context::Context, links::Links},
    history::{Direction, Event},
    statistics::to_low_rate_wire_bytes,
    table::{Address, ChannelKey},
};

/// Longer waits for a write are recorded in the history.
const RECORDED_WAIT: Duration = Duration::from_millis(500);

pub(in crate::engine) struct Turn {
    pub key: ChannelKey,
    /// The bytes of the output that hold this turn's frames.
    pub length: usize,
    /// No further cell starts at or beyond this length.
    limit: usize,
    demand: Demand,
    pub is_bulk: bool,
    /// How long the channel has waited for this turn.
    wait: Duration,
    forwarded_bytes: usize,
    /// What the cells would take on the wire as low-rate traffic.
    wire_bytes: usize,
}

impl Turn {
    /// Returns whether `channel` has another cell, and both the credit and the room for it.
    pub fn has_room(&self, channel: &Channel) -> bool {
        self.length < self.limit && channel.get_backlog() == Backlog::Ready
    }

    /// Starts the next frame, and returns the range of `output` that its cell must fill.
    pub fn encode_cell_header(
        &self,
        channel: &Channel,
        cell_length: usize,
        output: &mut [u8],
    ) -> Range<usize> {
        let (circuit_id, output) = (channel.get_circuit_id(), &mut output[self.length..]);
        let range = Frame::encode_cell_header(circuit_id, self.demand, cell_length, output);
        self.length + range.start..self.length + range.end
    }

    fn record_cell(
        &mut self,
        channel: &mut Channel,
        output: &[u8],
        range: Range<usize>,
        delay: Duration,
        context: &mut Context,
    ) {
        self.length = range.end;
        let cell = &output[range];
        self.wire_bytes += to_low_rate_wire_bytes(cell.len());
        (context.statistics).record_relayed_cell(cell.len(), self.is_bulk, delay);
        (context.history).record_cell(channel.name, Direction::Sent, &mut channel.digests, cell);
    }
}

impl Forwarder {
    pub fn start_turn(&self, key: ChannelKey, limit: usize, context: &Context) -> Turn {
        self.channels.prefetch_entry(key);
        let (now, flow) = (context.now, self.channels[key].flow);
        Turn {
            key,
            length: 0,
            limit,
            demand: context.scheduler.get_demand(flow, now),
            is_bulk: context.scheduler.is_bulk(flow, now),
            wait: context.scheduler.get_wait(flow, now),
            forwarded_bytes: 0,
            wire_bytes: 0,
        }
    }

    /// Moves cells from the channel's queue to `output`.
    pub fn write_queued_cells(
        &mut self,
        turn: &mut Turn,
        output: &mut [u8],
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let channel = &mut self.channels[turn.key];
        while turn.has_room(channel)
            && let Some((cell, batch)) = channel.queue.peek_cell()
        {
            turn.forwarded_bytes += usize::from(batch.is_forwarded) * cell.len();
            let range = turn.encode_cell_header(channel, cell.len(), output);
            let delay = context.now - batch.arrived_at;
            channel.seal_queued_cell(&mut output[range.clone()], context.now)?;
            turn.record_cell(channel, output, range, delay, context);
        }
        Ok(())
    }

    /// Encrypts the cell that the circuit's end has filled at `range` of `output`.
    pub fn seal_own_cell(
        &mut self,
        turn: &mut Turn,
        output: &mut [u8],
        range: Range<usize>,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let channel = &mut self.channels[turn.key];
        channel.seal_cell(&mut output[range.clone()], context.now)?;
        turn.record_cell(channel, output, range, turn.wait, context);
        Ok(())
    }

    /// Charges the circuit for the turn, and returns credit for its forwarded cells.
    pub fn finish_turn(&mut self, turn: &Turn, links: &mut Links, context: &mut Context) {
        let Turn {
            key,
            length,
            is_bulk,
            wait,
            forwarded_bytes,
            wire_bytes,
            ..
        } = *turn;
        let (now, flow) = (context.now, self.channels[key].flow);
        let must_demote = context
            .scheduler
            .record_low_rate_load(flow, wire_bytes, now);
        let channel = &mut self.channels[key];
        channel.update_charge(&mut context.memory, now);
        context
            .scheduler
            .record_service(flow, length, channel.get_backlog(), now);
        if let Some(multiplexer) = channel.get_multiplexer()
            && multiplexer.is_client()
            && let Some(queued_at) = multiplexer.send_queue.find_oldest_queue_time()
        {
            context.scheduler.advance_promotion(flow, queued_at, now);
        }
        let last_wait = channel.record_wait(wait, is_bulk);
        if wait >= RECORDED_WAIT {
            context.history.record_event(|| Event::Waited {
                channel: channel.name,
                wait_us: wait.as_micros() as u64,
            });
        }
        if let Role::Forwarding(Address { worker, key }) = channel.role
            && forwarded_bytes > 0
        {
            if let Some(other) = self.channels.get(key).filter(|_| worker == context.index) {
                // The grant follows the system call.
                links.prefetch_entry(other.link);
                context.egress.prefetch_socket(other.socket_index);
            }
            let next_wait = context.scheduler.is_bulk(flow, now).then_some(last_wait);
            context.send_command(
                worker,
                WorkerCommand::Drained {
                    key,
                    byte_count: forwarded_bytes,
                    next_wait,
                },
            );
        }
        if !is_bulk {
            links.record_low_rate_wait(wait, context);
            if context.scheduler.is_excess(flow, now) {
                context.statistics.unmetered_excess_bytes += wire_bytes;
            }
        }
        if must_demote && context.scheduler.is_excess(flow, now) {
            self.demote_excess_circuit(key, context);
        } else if must_demote {
            self.demote_circuit(key, links, context);
        }
        if turn.demand == Demand::Low {
            self.record_own_low_rate_load(key, wire_bytes, links, context);
        }
        self.admit_traffic(key, length, links, context);
    }
}
