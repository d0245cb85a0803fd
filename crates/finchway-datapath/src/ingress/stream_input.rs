//! The input of one stream's socket: when it needs a turn, and how far a turn opens its window.

use std::{
    io, mem,
    time::{Duration, Instant},
};

use finchway_protocol::cell::CellSize;
use finchway_scheduler::RateMeter;

use super::{
    SEGMENT_PAYLOAD_BYTES,
    initial_window::{BURST_WINDOW_BYTES, MAX_WINDOW_BYTES},
    receive_buffer::{ReceiveBuffer, SEGMENT_BYTES},
    server_windows::{PacedStream, Request},
};
use crate::socket::{SocketIo, SocketOption};

/// The kernel's buffer for each direction of a stream's socket, outside `max_queue_memory`.
/// Unread bytes beyond it are charged to the stream.
pub(crate) const KERNEL_BUFFER_BYTES: usize = 256 * 1024;

/// With fewer unsent bytes, a stream is starved: it cannot fill its next cell.
const STARVED_BYTES: usize = CellSize::Large.to_bytes();

/// Added to the RTT: the time for which this process or its peer may be busy with other sockets.
const READ_DELAY: Duration = Duration::from_millis(1);

/// What one turn of a stream may do.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TurnLimits {
    /// The bytes to read, unless the stream is starved.
    pub(super) read_bytes: usize,
    /// The most by which the window opens.
    pub(super) grant_bytes: usize,
    pub(super) min_window_bytes: usize,
    /// The window of a starved stream grows to this multiple of one round trip's bytes.
    pub(super) window_gain: f64,
    /// No window grows beyond what this rate needs, in bytes per second.
    pub(super) max_rate: f64,
}

#[derive(Debug)]
pub(crate) struct StreamInput {
    pub(super) buffer: ReceiveBuffer,
    /// The buffer size that further turns approach.
    target_bytes: usize,
    pub(super) min_rtt: Duration,
    /// Bytes read, with one round trip as time constant.
    reads: RateMeter,
    read_at: Instant,
    /// Since the latest read, bytes have arrived while the stream was starved.
    was_starved: bool,
    /// When a closed window was opened, and how many bytes complete the delay sample.
    opening: Option<(Instant, usize)>,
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
            target_bytes: 0,
            min_rtt,
            reads: RateMeter::new(min_rtt + READ_DELAY, now),
            read_at: now,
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
        let is_closing =
            self.is_paced() && self.buffer.is_full() && tunable!("QUICK_ACK", 1.0) > 0.0;
        if new_bytes > 0
            && (is_closing
                || (is_starved
                    && ![SEGMENT_BYTES, SEGMENT_PAYLOAD_BYTES]
                        .iter()
                        .any(|&size| new_bytes.is_multiple_of(size))))
        {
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
        self.min_rtt = self.min_rtt.min(now - opened_at);
        Some((now - opened_at - self.min_rtt, unread_bytes))
    }

    pub fn needs_turn(&self, unsent_bytes: usize) -> bool {
        !self.is_settled()
            && unsent_bytes < STARVED_BYTES + self.buffer.get_size().max(self.target_bytes) / 2
    }

    /// Returns whether no further turn is needed until bytes arrive.
    pub(super) fn is_settled(&self) -> bool {
        self.buffer.get_unread_bytes() == 0 && self.buffer.get_size() >= self.compute_target_size()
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
        let recent_bytes = self.reads.get_sum(now);
        let read_bytes = if self.was_starved {
            unread_bytes
        } else {
            limits.read_bytes.max(self.buffer.get_peeked_bytes())
        };
        // A rest would keep the memory of its whole segment.
        let read_bytes = if unread_bytes < read_bytes + SEGMENT_BYTES {
            unread_bytes
        } else {
            read_bytes
        };
        let read_bytes = read_bytes.min(max_bytes);
        if read_bytes > 0 {
            let needed_bytes = if mem::take(&mut self.was_starved) {
                let grown_bytes = limits.window_gain * (recent_bytes + read_bytes as f64);
                let max_bytes = limits.max_rate * (self.min_rtt + READ_DELAY).as_secs_f64();
                let burst_bytes = BURST_WINDOW_BYTES * usize::from(self.buffer.is_full());
                (grown_bytes.min(max_bytes) as usize)
                    .max(size.max(self.target_bytes))
                    .max(burst_bytes)
            } else {
                let decay =
                    (-(now - self.read_at).as_secs_f64() / tunable!("SHRINK_TIME", 0.15)).exp();
                (limits.min_window_bytes + (tunable!("KEEP_GAIN", 1.25) * recent_bytes) as usize)
                    .max((self.target_bytes as f64 * decay) as usize)
            };
            self.target_bytes = needed_bytes.clamp(limits.min_window_bytes, MAX_WINDOW_BYTES);
            self.read_at = now;
            self.reads.record_amount(read_bytes as f64, now);
        }
        let kept_bytes = size.max(unread_bytes) - read_bytes;
        let max_size = kept_bytes + limits.grant_bytes;
        let new_size = self
            .compute_target_size()
            .min(max_size - max_size % SEGMENT_BYTES);
        // Shrinking withdraws no window that is open.
        let was_full = self.buffer.is_full();
        let new_size = if was_full {
            new_size
        } else {
            new_size.max(kept_bytes)
        };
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

    fn compute_target_size(&self) -> usize {
        let (size, target_size) = (
            self.buffer.get_size(),
            self.target_bytes - self.target_bytes % SEGMENT_BYTES,
        );
        // Each change costs up to four system calls.
        if target_size.abs_diff(size) < size / 8 {
            size - size % SEGMENT_BYTES
        } else {
            target_size
        }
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
