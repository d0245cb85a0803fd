//! Moves cells from a link into the queue of the circuit's other channel.

use std::time::Duration;

use finchway_protocol::{
    ProtocolError,
    frame::{Demand, Frame},
    reason::TeardownReason,
};
use finchway_scheduler::priority::{Backlog, Source};

use super::Forwarder;
use crate::{
    circuit::{cell_queue::CellBatch, channel::Role},
    command::WorkerCommand,
    engine::{context::Context, links::Links},
    history::Direction,
    statistics::to_low_rate_wire_bytes,
    table::{Address, ChannelKey},
};

impl Forwarder {
    pub fn enqueue_cells(
        &mut self,
        key: ChannelKey,
        batch: CellBatch,
        demand: Demand,
        context: &mut Context,
    ) {
        self.channels.prefetch_entry(key);
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        context.scheduler.record_arrival(
            channel.flow,
            batch.get_byte_count(),
            Source::Declared(demand),
            context.now,
        );
        channel.queue.push_batch(batch);
        channel.update_charge(&mut context.memory, context.now);
        self.schedule_cells(key, context);
    }

    /// Tells the scheduler if the channel has a queued cell, and the credit for it.
    pub(super) fn schedule_cells(&mut self, key: ChannelKey, context: &mut Context) {
        let channel = &self.channels[key];
        if channel.queue.peek_cell().is_some() && channel.get_backlog() == Backlog::Ready {
            context.scheduler.mark_ready(channel.flow, context.now);
        }
    }

    /// Returns the credit and memory of an idle channel, and closes one that nobody uses.
    pub fn maintain_channel(&mut self, key: ChannelKey, links: &mut Links, context: &mut Context) {
        self.send_due_stall_notice(key, links, context);
        self.send_due_deadline(key, links, context);
        self.send_due_share_notices(key, links, context);
        let Some(channel) = self.channels.get_mut(key) else {
            return;
        };
        channel.onion.release_unused_ciphers();
        if let Some(multiplexer) = channel.get_multiplexer() {
            multiplexer
                .recent_completions
                .remove_old_tokens(context.now);
        }
        let has_backlog = channel.get_backlog() != Backlog::Empty;
        if channel
            .get_multiplexer()
            .is_some_and(|end| end.poll_abandonment(has_backlog, context.now))
        {
            return self.tear_down_circuit(key, TeardownReason::Finished, links, context);
        }
        if has_backlog {
            return channel.update_charge(&mut context.memory, context.now);
        }
        channel.queue.release_capacity();
        channel.update_charge(&mut context.memory, context.now);
        if let Some(byte_count) = channel.take_idle_credit(context.now) {
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            links.send_control_frame(
                link,
                &Frame::ReturnCredit {
                    circuit_id,
                    byte_count,
                },
                context,
            );
        }
    }

    /// Forwards `cells`, or returns true if the circuit ends here and the caller must open them.
    pub fn handle_cells(
        &mut self,
        key: ChannelKey,
        cells: &[&[u8]],
        demand: Demand,
        links: &mut Links,
        context: &mut Context,
    ) -> Result<bool, ProtocolError> {
        let channel = &mut self.channels[key];
        let byte_count = cells.iter().map(|cell| cell.len()).sum();
        channel.window.record_received(byte_count)?;
        context.ingress.record_cells(
            channel.socket_index,
            &mut channel.transfer,
            byte_count,
            demand,
            context.now,
        );
        for cell in cells {
            context.history.record_cell(
                channel.name,
                Direction::Received,
                &mut channel.digests,
                cell,
            );
        }
        if !self.admit_traffic(key, byte_count, links, context) {
            return Ok(false);
        }
        let channel = &mut self.channels[key];
        let Role::Forwarding(Address { worker, key }) = channel.role else {
            if demand != Demand::Low && channel.get_multiplexer().is_some_and(|end| end.is_client())
            {
                context.egress.record_download(byte_count, context.now);
            }
            if demand == Demand::Low {
                let wire_bytes = cells.iter().map(|cell| to_low_rate_wire_bytes(cell.len()));
                self.record_own_low_rate_load(key, wire_bytes.sum(), links, context);
            }
            // Stream windows are backed by memory, so the end of a circuit always drains it.
            let next_wait = (demand != Demand::Low).then_some(Duration::ZERO);
            self.record_drained(key, byte_count, next_wait, links, context);
            return Ok(true);
        };
        let mut batch = CellBatch::new(cells, true, context.now)?;
        // A relay's outbound channel has no layer, and neither has a gateway's toward the client.
        if !channel.onion.is_empty() {
            for cell in batch.iter_mut() {
                channel.onion.open_cell(cell)?;
            }
        }
        context.send_command(worker, WorkerCommand::Forward { key, batch, demand });
        Ok(false)
    }

    pub fn open_cell<'a>(
        &mut self,
        key: ChannelKey,
        cell: &'a mut [u8],
    ) -> Result<&'a [u8], ProtocolError> {
        let channel = &mut self.channels[key];
        // This cell answers the last one that the node has sent without the layer, so none is queued.
        if let Some(keys) = (channel.get_multiplexer()).and_then(|end| end.take_far_end_keys()) {
            channel.onion.add_far_end_layer(&keys);
        }
        channel.onion.open_cell(cell)
    }
}
