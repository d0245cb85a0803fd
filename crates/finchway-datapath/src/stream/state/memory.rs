//! The memory that a stream holds or has promised to its peer. See `journal/stream-memory.md`.

use std::time::{Duration, Instant};

use finchway_protocol::stream::{DOWNLOAD_WINDOW, MIN_WINDOW, WindowMemory};

use super::{Side, StreamState};
use crate::{
    ingress::PACED_BUFFER_BYTES,
    memory::{Charge, MIN_RESEND_BUFFER_BYTES, MemoryAccount},
};

/// Less does not show that the stream's reader is still reading.
const MIN_PROGRESS_BYTES: usize = 32 * 1024;

/// The capacity that a full minimum window takes. It counts as part of the socket's buffers, where it
/// usually is, so that no stream is evicted for credit that every stream has.
const MIN_RECEIVE_BUFFER_BYTES: usize = MIN_WINDOW as usize / 8 * 9;

/// What a stream without spare memory holds if neither end reads, apart from its socket's input: a resend
/// buffer, a minimum window in the socket's send buffer, and the next one in the process. The allocator
/// adds half to what is in the process.
const MIN_BLOCKED_BYTES: usize =
    (MIN_RESEND_BUFFER_BYTES + MIN_RECEIVE_BUFFER_BYTES) / 2 * 3 + MIN_WINDOW as usize;

/// A smaller estimate of the send buffer is neither charged nor measured, which saves a system call for
/// most messages of a session.
const MIN_SEND_BUFFER_BYTES: usize = 2 * 1024;

/// The send buffer is measured after this many written bytes, so that the estimate stays close.
const MEASUREMENT_INTERVAL_BYTES: usize = 64 * 1024;

/// Without spare memory, a base window may still be this part of what its reader has taken since it last
/// blocked. A slow reader's socket absorbs about 128 KiB at once, which must earn little.
const PROVEN_WINDOW_DIVISOR: u64 = 4;

#[derive(Default)]
pub(super) struct BufferUsage {
    /// The bytes in the socket's send buffer when they were last measured, and those written since.
    measured_bytes: usize,
    written_bytes: usize,
    /// Of the data toward the peer, and of the data toward the socket's peer.
    data_ages: [BufferAge; 2],
    progress_age: BufferAge,
    /// The confirmed offset of the latest timer, and of the latest one that found the reader blocked
    /// or the stream idle.
    confirmed_offset: u64,
    backlog_offset: u64,
}

impl BufferUsage {
    /// Returns an upper bound of the bytes in the socket's send buffer, or 0 if they are negligible.
    pub fn estimate_send_buffer_bytes(&self) -> usize {
        let byte_count = self.measured_bytes + self.written_bytes;
        usize::from(byte_count >= MIN_SEND_BUFFER_BYTES) * byte_count
    }
}

/// Dates the oldest byte of a buffer, to within one pass through it.
#[derive(Clone, Copy, Default)]
struct BufferAge(Option<(Instant, u64)>);

impl BufferAge {
    /// The buffer holds `length` bytes from `start_offset`.
    fn update(&mut self, start_offset: u64, length: usize, now: Instant) {
        if self
            .0
            .is_none_or(|(_, end_offset)| start_offset >= end_offset)
        {
            self.0 = (length > 0).then_some((now, start_offset + length as u64));
        }
    }

    fn compute_age(self, now: Instant) -> Duration {
        self.0.map_or(Duration::ZERO, |(since, _)| now - since)
    }
}

impl StreamState {
    /// Call before the open or its confirmation, which carries this credit.
    pub fn reserve_initial_credit(&mut self, memory: &mut MemoryAccount, now: Instant) {
        (self.receiver).grant_base_window(memory.get_initial_window_limit(), now);
        self.update_charge(memory, now);
    }

    /// Charges what the stream holds now. Data for the peer may be a request, so it carries the credit
    /// for an answer.
    pub fn reserve_memory(&mut self, memory: &mut MemoryAccount, now: Instant) {
        if self.sender.get_sendable_bytes() > 0 {
            (self.receiver).grant_base_window(memory.get_base_window_limit(), now);
        }
        self.update_charge(memory, now);
    }

    fn update_charge(&mut self, memory: &mut MemoryAccount, now: Instant) {
        let is_client = matches!(self.side, Side::Client(_));
        let receiver = &self.receiver;
        // Otherwise a client that never returns credit could hold a far end's memory at no cost.
        let is_backed = is_client || !receiver.is_reclaim_overdue(now);
        let window_bytes =
            receiver.get_undelivered_bytes() + usize::from(is_backed) * receiver.get_open_credit();
        let kernel_bytes = self.connection.as_ref().map_or(0, |connection| {
            connection.input.get_chargeable_bytes()
                + self.usage.estimate_send_buffer_bytes()
                + (connection.io.as_datagram_io()).map_or(0, |io| io.count_buffer_bytes())
        });
        let buffer_bytes = receiver.get_allocated_bytes();
        let min_buffer_bytes = buffer_bytes.min(MIN_RECEIVE_BUFFER_BYTES);
        let credit_bytes = window_bytes.saturating_sub(buffer_bytes.max(MIN_WINDOW as usize));
        // Most streams that are still connecting will get a paced socket.
        let input_bytes = (self.connection.as_ref()).map_or(PACED_BUFFER_BYTES, |connection| {
            connection.input.get_first_memory()
        });
        let charge = Charge {
            minimum: MIN_BLOCKED_BYTES + input_bytes,
            used: self.sender.get_allocated_bytes() + buffer_bytes - min_buffer_bytes,
            socket: kernel_bytes + min_buffer_bytes + credit_bytes,
            // Most streams download, and a client has far fewer of them than an exit.
            guaranteed: usize::from(is_client) * MIN_WINDOW as usize,
            ..Charge::default()
        };
        memory.replace_charge(&mut self.charge, charge);
    }

    /// Grants credit after `byte_count` bytes have been written to the socket.
    pub(super) fn record_socket_write(
        &mut self,
        byte_count: usize,
        memory: &MemoryAccount,
        now: Instant,
    ) {
        self.usage.written_bytes += byte_count;
        let window_memory = self.get_window_memory(memory);
        if self.usage.written_bytes >= MEASUREMENT_INTERVAL_BYTES
            || (self.receiver.get_unreleased_bytes() > window_memory.spare_bytes
                && self.usage.estimate_send_buffer_bytes() > MIN_WINDOW as usize)
        {
            self.measure_send_buffer();
        }
        self.release_delivered_bytes(window_memory, now);
    }

    /// Releases unused memory, and dates the data that remains. No event reports that the send buffer has
    /// drained, so call this several times a second.
    pub fn maintain_buffers(&mut self, memory: &MemoryAccount, now: Instant) {
        self.measure_send_buffer();
        let window_memory = self.get_window_memory(memory);
        if let Some(io) = (self.connection.as_ref()).and_then(|to| to.io.as_datagram_io()) {
            io.resize_buffers(window_memory.max_base_bytes);
        }
        self.release_delivered_bytes(window_memory, now);
        if memory.needs_idle_credit() && self.is_confirmed() && self.receiver.poll_reclaim(now) {
            self.sender.request_reclaim();
            self.usage.backlog_offset = self.get_confirmed_offset();
        }
        self.sender.release_idle_resources(now);
        self.receiver.release_idle_resources();

        let (confirmed_offset, transferred_bytes) =
            (self.get_confirmed_offset(), self.count_transferred_bytes());
        let unconfirmed_bytes =
            self.usage.estimate_send_buffer_bytes() + self.receiver.get_undelivered_bytes();
        if unconfirmed_bytes > MIN_WINDOW as usize
            && self.usage.confirmed_offset == confirmed_offset
        {
            self.usage.backlog_offset = confirmed_offset;
        }
        self.usage.confirmed_offset = confirmed_offset;
        let [sent_age, received_age] = &mut self.usage.data_ages;
        let sender = &self.sender;
        sent_age.update(
            sender.get_acknowledged_offset(),
            sender.get_buffered_bytes(),
            now,
        );
        received_age.update(confirmed_offset, unconfirmed_bytes, now);
        (self.usage.progress_age).update(transferred_bytes, MIN_PROGRESS_BYTES, now);
    }

    fn get_window_memory(&self, memory: &MemoryAccount) -> WindowMemory {
        let byte_count = (self.get_confirmed_offset()).saturating_sub(self.usage.backlog_offset);
        let proven_bytes =
            usize::try_from(byte_count / PROVEN_WINDOW_DIVISOR).unwrap_or(usize::MAX);
        memory.get_window_memory(self.charge, proven_bytes)
    }

    /// Counts what an earlier program has left in the socket's send buffer.
    pub(super) fn inherit_send_buffer(&mut self) {
        let delivered_offset = self.receiver.get_delivered_offset();
        self.usage.written_bytes = delivered_offset.try_into().unwrap_or(usize::MAX);
        self.measure_send_buffer();
    }

    fn measure_send_buffer(&mut self) {
        let estimate = self.usage.estimate_send_buffer_bytes();
        if estimate > 0 {
            let byte_count = (self.connection.as_ref())
                .filter(|connection| !connection.has_failed())
                .map_or(0, |connection| connection.read_unconfirmed_bytes());
            self.usage.measured_bytes = byte_count.min(estimate as u64) as usize;
            self.usage.written_bytes = 0;
        }
    }

    fn release_delivered_bytes(&mut self, memory: WindowMemory, now: Instant) {
        // No event reports an ACK. So enough is released without one to earn a grant, whose data causes the
        // next measurement.
        let unconfirmed_bytes =
            (memory.max_base_bytes.min(DOWNLOAD_WINDOW as usize) / 2).max(MIN_WINDOW as usize);
        let socket_bytes = self.usage.estimate_send_buffer_bytes();
        (self.receiver).release_delivered_bytes(socket_bytes, unconfirmed_bytes, memory, now);
    }

    /// Returns the received offset that the socket's peer is known to have reached.
    fn get_confirmed_offset(&self) -> u64 {
        self.receiver.get_delivered_offset() - self.usage.estimate_send_buffer_bytes() as u64
    }

    pub fn count_transferred_bytes(&self) -> u64 {
        self.sender.get_acknowledged_offset() + self.get_confirmed_offset()
    }

    /// Returns for how long data has waited while the stream moved under [`MIN_PROGRESS_BYTES`].
    pub fn compute_stall_duration(&self, now: Instant) -> Duration {
        let [sent_age, received_age] = self.usage.data_ages.map(|age| age.compute_age(now));
        (sent_age.max(received_age)).min(self.usage.progress_age.compute_age(now))
    }
}
