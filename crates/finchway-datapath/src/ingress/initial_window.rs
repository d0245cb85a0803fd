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
        // The server sends its whole window at once.
        let budget = self.get_budget();
        let max_seconds = match (budget.is_measured, budget.is_loaded) {
            (false, _) => f64::INFINITY,
            (true, false) => 0.03,
            (true, true) => tunable!("FIRST_BURST", 0.008),
        };
        let fits_downlink = |byte_count| byte_count as f64 <= max_seconds * budget.rate;
        let byte_count = if reserved_seconds < tunable!("ORDINARY", 0.02)
            && fits_downlink(ORDINARY_WINDOW_BYTES)
        {
            ORDINARY_WINDOW_BYTES
        } else if reserved_seconds < tunable!("WIDE", 0.08) && fits_downlink(BURST_WINDOW_BYTES) {
            BURST_WINDOW_BYTES
        } else if reserved_seconds < tunable!("NARROW", 0.3) {
            3 * SEGMENT_BYTES
        } else {
            SEGMENT_BYTES
        };
        self.reserve_bytes(byte_count)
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
