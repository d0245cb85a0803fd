//! The window that a server is offered in the TCP handshake.
//!
//! It cannot be withdrawn, and idle streams may all use theirs at once. So its size falls with the
//! sum of the unused ones, which must pass the downlink in well under a second.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use super::{
    Downlink, SEGMENT_PAYLOAD_BYTES,
    receive_buffer::{SEGMENT_BYTES, WINDOW_UNIT_BYTES},
};
use crate::socket::{SocketIo, SocketOption};

/// What Linux offers by default.
const ORDINARY_WINDOW_BYTES: usize = 46 * SEGMENT_BYTES;

/// Admits a server's initial congestion window, and a low-rate burst of 16 KiB.
pub(super) const BURST_WINDOW_BYTES: usize = 12 * SEGMENT_BYTES;

/// Selects the window scale. With a coarser one, rounding overflows a small buffer.
pub(super) const MAX_WINDOW_BYTES: usize = u16::MAX as usize * WINDOW_UNIT_BYTES;

/// Each window is offered until the unused ones would occupy the downlink for this many seconds.
/// Then a window is one segment, which a Linux server splits into two.
const WINDOW_TIERS: [(usize, f64); 3] = [
    (ORDINARY_WINDOW_BYTES, 0.02),
    (BURST_WINDOW_BYTES, 0.08),
    (3 * SEGMENT_BYTES, 0.3),
];

/// A server sends its whole window at once. That may take this many seconds of a measured downlink.
const IDLE_BURST_DURATION: f64 = 0.03;
const LOADED_BURST_DURATION: f64 = 0.008;

const TIMESTAMP_OPTION_BYTES: usize = 12;

/// Counts toward its downlink's sum until it is dropped. The default is for a local destination.
#[derive(Debug)]
pub struct InitialWindow {
    byte_count: usize,
    downlink: Option<Arc<Downlink>>,
}

impl Downlink {
    /// Selects the window of a new connection.
    pub fn reserve_window(self: &Arc<Self>) -> InitialWindow {
        let reserved_seconds =
            self.reserved_window_bytes.load(Relaxed) as f64 / self.guess_rate().max(1.0);
        let budget = self.get_budget();
        let burst_duration = match (budget.is_measured, budget.is_loaded) {
            (false, _) => f64::INFINITY,
            (true, false) => IDLE_BURST_DURATION,
            (true, true) => LOADED_BURST_DURATION,
        };
        let max_bytes = ((burst_duration * budget.rate) as usize).max(3 * SEGMENT_BYTES);
        let tier = WINDOW_TIERS.into_iter().find(|&(byte_count, max_seconds)| {
            byte_count <= max_bytes && reserved_seconds < max_seconds
        });
        self.reserve_bytes(tier.map_or(SEGMENT_BYTES, |(byte_count, _)| byte_count))
    }

    pub(super) fn reserve_bytes(self: &Arc<Self>, byte_count: usize) -> InitialWindow {
        self.reserved_window_bytes.fetch_add(byte_count, Relaxed);
        InitialWindow {
            byte_count,
            downlink: Some(self.clone()),
        }
    }
}

impl InitialWindow {
    /// Configures a `socket` that is about to connect to a destination.
    pub fn prepare_socket(&self, socket: &dyn SocketIo) -> io::Result<()> {
        // Slow start counts segments.
        let segment_bytes = if self.byte_count == ORDINARY_WINDOW_BYTES {
            SEGMENT_PAYLOAD_BYTES
        } else {
            SEGMENT_BYTES
        };
        [
            // A crash right after the handshake must not look like an empty request.
            SocketOption::ResetOnClose(true),
            // A peer sends nothing into a window below its segment size, which on loopback is 64 KiB.
            SocketOption::MaxSegmentSize(segment_bytes + TIMESTAMP_OPTION_BYTES),
            // The SYN offers whole segments, and `tcp_init_buffer_space` then holds one back.
            SocketOption::ReceiveBufferSize(self.byte_count + SEGMENT_BYTES - 1),
            SocketOption::ReceiveBufferLock(false),
            SocketOption::WindowClamp(MAX_WINDOW_BYTES),
        ]
        .into_iter()
        .try_for_each(|option| socket.set_option(option))
    }
}

impl Default for InitialWindow {
    fn default() -> Self {
        Self {
            byte_count: ORDINARY_WINDOW_BYTES,
            downlink: None,
        }
    }
}

impl Drop for InitialWindow {
    fn drop(&mut self) {
        if let Some(downlink) = &self.downlink {
            downlink
                .reserved_window_bytes
                .fetch_sub(self.byte_count, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn windows_shrink_while_earlier_ones_are_unused() {
        let downlink = Arc::new(Downlink::new(1, Instant::now()));
        let windows = [(); 100].map(|()| downlink.reserve_window());
        let mut segment_counts: Vec<_> = windows
            .iter()
            .map(|window| window.byte_count / SEGMENT_BYTES)
            .collect();
        segment_counts.dedup();
        assert_eq!(segment_counts, [46, 12, 3, 1]);
        drop(windows);
        assert_eq!(downlink.reserve_window().byte_count, ORDINARY_WINDOW_BYTES);
    }
}
