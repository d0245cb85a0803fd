//! The progress of a stream whose other end takes no more data.
//!
//! Such a stream still delivers what it has received. Meanwhile it discards its input, because an
//! application that is blocked in a write may not read.

use std::time::{Duration, Instant};

/// How long received data waits without any progress once the application that sent it is gone.
const DRAIN_TIMEOUT: Duration = Duration::from_mins(15);

/// An application that writes this much to a broken stream without reading a byte has not merely paused.
const ENDLESS_WRITER_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Drain {
    /// The local application has confirmed everything below this offset.
    confirmed_offset: u64,
    last_progress_at: Instant,
    /// The input since `last_progress_at`.
    discarded_bytes: usize,
    /// The latest time since then at which the rate limit has left input unread.
    throttled_at: Instant,
}

impl Drain {
    pub fn new(now: Instant) -> Self {
        Self {
            confirmed_offset: 0,
            last_progress_at: now,
            discarded_bytes: 0,
            throttled_at: now,
        }
    }

    /// Returns how much more input may use the downlink before the output makes progress.
    pub fn get_remaining_discard_bytes(&self) -> usize {
        ENDLESS_WRITER_BYTES.saturating_sub(self.discarded_bytes)
    }

    pub fn record_discarded_input(&mut self, byte_count: usize, is_throttled: bool, now: Instant) {
        self.discarded_bytes += byte_count;
        if is_throttled {
            self.throttled_at = now;
        }
    }

    /// Restarts the timeout if `confirmed_offset` has risen, or has reached `received_offset`.
    pub fn record_output(&mut self, confirmed_offset: u64, received_offset: u64, now: Instant) {
        if confirmed_offset > self.confirmed_offset || confirmed_offset == received_offset {
            *self = Self {
                confirmed_offset,
                ..Self::new(now)
            };
        }
    }

    pub fn compute_stall_duration(&self, now: Instant) -> Duration {
        now - self.last_progress_at
    }

    /// Returns whether received data has waited for too long. An application may pause for any time,
    /// and closing its socket releases the stream. Nobody is left to release a server's stream, whose
    /// timeout does not run while this node's rate limit blocks the server in a write.
    pub fn has_timed_out(&self, is_server: bool, now: Instant) -> bool {
        self.compute_stall_duration(now) >= DRAIN_TIMEOUT
            && (self.get_remaining_discard_bytes() == 0
                || (is_server && now - self.throttled_at >= DRAIN_TIMEOUT))
    }
}
