//! When and how much a stream's socket is read. That also sets when and how much its peer sends.

use finchway_protocol::{
    cell::CellSize,
    frame::Demand,
    stream::{ACKNOWLEDGEMENT_THRESHOLD, StreamSender},
};
use finchway_scheduler::{DownlinkBudget, Invitation, priority::Source};

use super::{Engine, IO_BUFFER_SIZE};
use crate::{
    socket::{Pacing, SocketOption},
    stream::{
        connection::{Connection, ReadTotals},
        state::StreamState,
    },
    table::StreamKey,
};

/// The socket is read when fewer bytes than this are unsent, so a slow circuit slows the peer.
const READ_THRESHOLD: usize = CellSize::Large.to_bytes();

/// Fair queueing drains equal streams in step, and all their peers would send at once. So under the
/// downlink budget a socket is read from this threshold on, at a moment when the budget has room.
const EARLY_READ_THRESHOLD: usize = 16 * 1024;

/// Reads follow the stream's rate, from this size up. The circuit's credit is no measure of it.
const PREFERRED_READ_SIZE: usize = 32 * 1024;

/// Four segments. Each read may cost the uplink a window update.
const MIN_READ_SIZE: usize = 6 * 1024;

/// Without spare memory, a stream reads nothing while its resend buffer holds this much. The
/// peer acknowledges that amount promptly.
const MIN_RESEND_BUFFER: usize = ACKNOWLEDGEMENT_THRESHOLD as usize;

/// Even one byte costs a whole cell, unless it joins bytes that are still unsent.
const MIN_ARRIVAL_BYTES: usize = CellSize::Small.to_bytes();

impl Engine {
    /// Reads the socket if the stream needs data, and widens its window if there is none.
    pub(super) fn read_stream_data(&mut self, key: StreamKey) {
        let StreamState {
            connection: Some(connection),
            sender,
            ..
        } = &mut *self.streams[key]
        else {
            return;
        };
        if connection.is_read_finished || sender.get_unsent_bytes() >= EARLY_READ_THRESHOLD {
            return;
        }
        let now = self.now;
        let downlink = (connection.pacing == Pacing::Paced).then_some(&self.shared.downlink);
        let budget = downlink.filter(|downlink| downlink.is_enforced());
        let get_budget =
            |invitation| budget.map(|budget| budget.get_available_bytes(invitation, now));
        let recent_bytes = connection.receive_buffer.compute_recently_read_bytes(now) as usize;
        // The peer answers a read with a burst of the same size.
        let max_burst_bytes = downlink.map_or(usize::MAX, DownlinkBudget::get_step_bytes);
        let max_size = recent_bytes.max(PREFERRED_READ_SIZE).min(max_burst_bytes);

        let mut totals = ReadTotals::default();
        let mut is_due = sender.get_unsent_bytes() < READ_THRESHOLD
            || get_budget(Invitation::Prefetch) > Some(0);
        while is_due
            && connection.is_readable
            && let Some(size) = compute_read_size(sender, max_size, self.memory.get_spare_bytes())
        {
            connection.read_into(sender, &mut self.read_buffer[..size], &mut totals, now);
            is_due = !connection.is_read_finished && sender.get_unsent_bytes() < READ_THRESHOLD;
        }
        if !connection.is_readable && sender.get_unsent_bytes() < READ_THRESHOLD {
            let max_growth = get_budget(Invitation::Underrun);
            match connection
                .receive_buffer
                .handle_underrun(&*connection.socket, max_growth, now)
            {
                Ok(growth) => totals.has_freed_space |= growth > 0,
                Err(error) => connection.record_error(&error, now),
            }
        }
        // A peer without `TCP_NODELAY` holds its next small write until this data is acknowledged.
        if !connection.is_readable && totals.has_freed_space {
            let _ = connection.socket.set_option(SocketOption::QuickAck);
        }
        self.record_stream_arrival(key, totals.new_bytes);
        if totals.has_freed_space {
            self.charge_open_window(key);
        }
    }

    fn charge_open_window(&mut self, key: StreamKey) {
        if let Some(connection) = &mut self.streams[key].connection
            && connection.pacing == Pacing::Paced
        {
            let downlink = &self.shared.downlink;
            let byte_count = connection
                .receive_buffer
                .measure_invitation(&*connection.socket, downlink.is_enforced());
            downlink.charge_window(byte_count, self.now);
        }
    }

    /// Counts bytes when they reach the kernel, not when they are read: that is when their ACKs
    /// leave, and the rate at which a backlogged stream is read says nothing about its demand.
    pub(super) fn count_unread_bytes(&mut self, key: StreamKey) {
        if let Some(connection) = self
            .streams
            .get_mut(key)
            .and_then(|stream| stream.connection.as_mut())
            && connection.is_readable
            && !connection.is_read_finished
        {
            let new_bytes = connection
                .receive_buffer
                .measure_unread_bytes(&*connection.socket);
            self.record_stream_arrival(key, new_bytes);
        }
    }

    fn record_stream_arrival(&mut self, key: StreamKey, byte_count: usize) {
        if byte_count == 0 {
            return;
        }
        let stream = &mut *self.streams[key];
        let mut source = Source::Local;
        if let Some(Connection {
            ref mut receive_buffer,
            registration: Some((index, Some(_))),
            ..
        }) = stream.connection
        {
            self.statistics.received_bytes += byte_count as u64;
            let downlink = &self.shared.downlink;
            downlink.charge_arrival(receive_buffer.record_arrival(byte_count), self.now);
            if downlink.is_enforced()
                && receive_buffer.is_limiting_peer(stream.sender.get_unsent_bytes())
            {
                source = Source::Declared(Demand::NEW_BACKLOG);
            }
            self.gate.record_read(index, byte_count, self.now);
        }
        if let Some(channel) = stream
            .attachment
            .as_ref()
            .map(|attachment| attachment.channel)
        {
            let starts_cell = stream.sender.get_unsent_bytes() == byte_count;
            let byte_count = if starts_cell {
                byte_count.max(MIN_ARRIVAL_BYTES)
            } else {
                byte_count
            };
            self.scheduler.record_arrival(
                self.channels[channel].flow,
                byte_count,
                source,
                self.now,
            );
            self.schedule_channel(channel);
        }
    }
}

/// Returns `None` if `spare_memory` admits no read.
fn compute_read_size(sender: &StreamSender, max_size: usize, spare_memory: usize) -> Option<usize> {
    let affordable = sender.get_affordable_bytes(spare_memory);
    let guaranteed = MIN_RESEND_BUFFER.saturating_sub(sender.get_buffered_bytes());
    (affordable >= MIN_READ_SIZE || guaranteed > 0).then(|| {
        max_size
            .min(affordable.max(guaranteed))
            .clamp(MIN_READ_SIZE, IO_BUFFER_SIZE)
    })
}
