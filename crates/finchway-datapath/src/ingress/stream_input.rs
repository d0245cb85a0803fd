//! The input of one stream's socket: when it needs a turn, and how far a turn opens its window.

use std::{
    io,
    time::{Duration, Instant},
};

use finchway_protocol::cell::CellSize;
use finchway_scheduler::RateMeter;

use super::{
    SEGMENT_PAYLOAD_BYTES,
    initial_window::{BURST_WINDOW_BYTES, MAX_WINDOW_BYTES},
    paced_stream::{PacedStream, Request},
    receive_buffer::{ReceiveBuffer, SEGMENT_BYTES},
    turn_limits::TurnLimits,
};
use crate::socket::{SocketIo, SocketOption};

/// The kernel's buffer for each direction of a stream's socket, outside `max_queue_memory`.
/// Unread bytes beyond it are charged to the stream.
pub(crate) const KERNEL_BUFFER_BYTES: usize = 256 * 1024;

/// With fewer unsent bytes, a stream is starved: it cannot fill its next cell.
const STARVED_BYTES: usize = CellSize::Large.to_bytes();

/// Added to the RTT: the time for which this process or its peer may be busy with other sockets.
const READ_DELAY: Duration = Duration::from_millis(1);

/// The window of a stream with a backlog decays with this time constant, in seconds, toward this
/// multiple of what it reads in a round trip.
const SHRINK_TIME_CONSTANT: f64 = 0.15;
const BACKLOG_WINDOW_GAIN: f64 = 1.25;

#[derive(Debug)]
pub(crate) struct StreamInput {
    pub(super) buffer: ReceiveBuffer,
    pub(super) min_rtt: Duration,
    /// The number of consecutive samples below `min_rtt`, and the longest of them.
    short_round_trips: (u8, Duration),
    /// Bytes read, with one round trip as time constant.
    reads: RateMeter,
    /// When the window last shrank, or was too small.
    resized_at: Instant,
    /// Since the latest read, bytes have arrived while the stream was starved.
    was_starved: bool,
    /// When a closed window was opened, and how many bytes complete the delay sample.
    pub(super) opening: Option<(Instant, usize)>,
    /// Present while the worker paces the socket's window.
    pub(super) pacing: Option<Box<PacedStream>>,
}

/// What a turn does.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Turn {
    pub read_bytes: usize,
    /// The bytes by which the window opens.
    pub(super) grant_bytes: usize,
    pub(super) was_full: bool,
}

impl StreamInput {
    pub fn new(socket: &dyn SocketIo, now: Instant) -> Self {
        // Otherwise an urgent byte hides all later ones from `count_unread_bytes`.
        let _ = socket.set_option(SocketOption::UrgentDataInline);
        let min_rtt = socket
            .read_tcp_info()
            .map_or(Duration::ZERO, |sample| sample.min_rtt);
        Self {
            buffer: ReceiveBuffer::new(socket),
            min_rtt,
            short_round_trips: (0, Duration::ZERO),
            reads: RateMeter::new(min_rtt + READ_DELAY, now),
            resized_at: now,
            was_starved: false,
            opening: None,
            pacing: None,
        }
    }

    pub fn is_paced(&self) -> bool {
        self.pacing.is_some()
    }

    /// Returns whether the data for the server waits until the downlink has room for an answer.
    pub fn is_request_held(&self) -> bool {
        self.pacing
            .as_ref()
            .is_some_and(|pacing| pacing.request == Request::Held)
    }

    /// Returns the bytes in the kernel that have not been passed on.
    pub fn get_pending_bytes(&self) -> usize {
        self.buffer.get_unread_bytes() - self.buffer.get_peeked_bytes()
    }

    pub fn get_chargeable_bytes(&self) -> usize {
        self.buffer
            .get_unread_bytes()
            .saturating_sub(KERNEL_BUFFER_BYTES)
    }

    /// Returns the bytes that have arrived since the previous call.
    pub fn count_arrivals(&mut self, socket: &dyn SocketIo, unsent_bytes: usize) -> usize {
        let is_starved = unsent_bytes + self.get_pending_bytes() < STARVED_BYTES;
        let new_bytes = self.buffer.count_arrivals(socket);
        self.was_starved |= is_starved && new_bytes > 0;
        // Without an ACK, a server that has filled its window sends a loss probe, and Nagle's
        // algorithm holds back the rest of a message.
        let is_closing = self.is_paced() && self.buffer.is_full();
        if new_bytes > 0 && (is_closing || (is_starved && has_partial_segment(new_bytes))) {
            let _ = socket.set_option(SocketOption::QuickAck);
        }
        new_bytes
    }

    /// Returns the time beyond the RTT that the first bytes of a window took, and their number.
    pub(super) fn take_delay_sample(&mut self, now: Instant) -> Option<(Duration, usize)> {
        let unread_bytes = self.buffer.get_unread_bytes();
        let (opened_at, _) = self
            .opening
            .take_if(|(_, byte_count)| unread_bytes >= *byte_count)?;
        let round_trip = now - opened_at;
        self.record_round_trip(round_trip);
        Some((round_trip.saturating_sub(self.min_rtt), unread_bytes))
    }

    /// The handshake may have met a queue. But one short sample may be of bytes that were in flight.
    fn record_round_trip(&mut self, round_trip: Duration) {
        let (count, longest) = std::mem::take(&mut self.short_round_trips);
        if round_trip < self.min_rtt {
            self.short_round_trips = (count + 1, longest.max(round_trip));
        }
        if self.short_round_trips.0 == 4 {
            self.min_rtt = std::mem::take(&mut self.short_round_trips).1;
        }
    }

    pub fn needs_turn(&self, unsent_bytes: usize) -> bool {
        self.buffer.get_unread_bytes() > 0
            && unsent_bytes
                < STARVED_BYTES + self.buffer.get_size() / if self.was_starved { 1 } else { 2 }
    }

    pub fn needs_peek(&self, unsent_bytes: usize) -> bool {
        unsent_bytes < STARVED_BYTES && self.get_pending_bytes() > 0
    }

    /// Sizes the buffer for a turn that reads at most `max_bytes`.
    pub fn start_turn(
        &mut self,
        socket: &dyn SocketIo,
        limits: TurnLimits,
        max_bytes: usize,
        now: Instant,
    ) -> io::Result<Turn> {
        let (size, unread_bytes) = (self.buffer.get_size(), self.buffer.get_unread_bytes());
        let (was_starved, was_full) = (self.was_starved, self.buffer.is_full());
        let read_bytes = if was_starved {
            (limits.max_grant_bytes as f64 / limits.gain) as usize
        } else {
            0
        };
        let read_bytes = read_bytes.max(limits.step_bytes);
        // A rest would keep the memory of its whole segment.
        let read_bytes = if unread_bytes < read_bytes + limits.step_bytes {
            unread_bytes
        } else {
            read_bytes
        };
        let read_bytes = read_bytes.min(max_bytes);
        let kept_bytes = size.max(unread_bytes) - read_bytes;
        let needed_bytes = if was_starved {
            self.resized_at = now;
            let grown_bytes =
                kept_bytes + (limits.gain * read_bytes as f64) as usize + SEGMENT_BYTES / 2;
            grown_bytes.min(limits.max_window_bytes)
        } else if limits.may_shrink {
            self.compute_backlogged_size(limits.step_bytes.min(BURST_WINDOW_BYTES), now)
        } else {
            size
        };
        let new_size = needed_bytes
            .clamp(limits.step_bytes.min(BURST_WINDOW_BYTES), MAX_WINDOW_BYTES)
            .min(kept_bytes + limits.max_grant_bytes);
        // Shrinking withdraws no window that is open.
        let new_size =
            (new_size - new_size % SEGMENT_BYTES).max(if was_full { 0 } else { kept_bytes });
        self.reads.record_amount(read_bytes as f64, now);
        self.was_starved &= read_bytes < self.buffer.get_peeked_bytes();
        if read_bytes == unread_bytes && was_full {
            // Behind a queue per flow, only the second segment waits.
            self.opening = Some((now, (new_size / 2).min(SEGMENT_BYTES + 1)));
        } else if read_bytes > 0 {
            self.opening = None;
        }
        self.buffer.set_size(socket, new_size)?;
        Ok(Turn {
            read_bytes,
            grant_bytes: new_size.saturating_sub(kept_bytes),
            was_full,
        })
    }

    /// Shrinks the window toward what the stream's rate needs. The kernel merges queued segments and
    /// frees them together, so however it is read, a large backlog reopens the window in large steps.
    fn compute_backlogged_size(&mut self, min_bytes: usize, now: Instant) -> usize {
        let size = self.buffer.get_size();
        let decay = (-(now - self.resized_at).as_secs_f64() / SHRINK_TIME_CONSTANT).exp();
        // Each change costs four system calls.
        if decay > 0.875 {
            return size;
        }
        self.resized_at = now;
        let needed_bytes = min_bytes + (BACKLOG_WINDOW_GAIN * self.reads.get_sum(now)) as usize;
        needed_bytes.clamp((size as f64 * decay) as usize, size)
    }

    /// See [`ReceiveBuffer::read_bytes`].
    pub fn read_bytes<'a>(
        &mut self,
        socket: &dyn SocketIo,
        buffer: &'a mut [u8],
        is_peek: bool,
    ) -> io::Result<Option<&'a [u8]>> {
        self.buffer.read_bytes(socket, buffer, is_peek)
    }

    /// Returns the length of a read or a peek that passes on up to `new_bytes`.
    pub fn compute_read_length(&self, new_bytes: usize) -> usize {
        self.buffer.get_peeked_bytes() + new_bytes.min(self.get_pending_bytes())
    }
}

/// Returns whether `byte_count` bytes end in a short segment, as a message does.
pub(super) fn has_partial_segment(byte_count: usize) -> bool {
    !byte_count.is_multiple_of(SEGMENT_BYTES) && !byte_count.is_multiple_of(SEGMENT_PAYLOAD_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::memory_socket::{Wire, WireSettings};

    #[test]
    fn only_consecutive_samples_lower_the_minimum_rtt() {
        let (_, [socket, _]) = Wire::create_pair(0, WireSettings::default());
        let mut input = StreamInput::new(&*socket, Instant::now());
        let min_rtts = [1, 1, 12, 6, 1, 7, 6].map(|milliseconds| {
            input.record_round_trip(Duration::from_millis(milliseconds));
            input.min_rtt.as_millis()
        });
        assert_eq!(min_rtts, [10, 10, 10, 10, 10, 10, 7]);
    }
}
