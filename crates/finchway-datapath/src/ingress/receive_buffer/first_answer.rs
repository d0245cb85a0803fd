//! Holds the start of an answer to the window that has been advertised for it.
//!
//! In a buffer of the usual size, the ACKs of a first flight release a second one. A buffer that is only as
//! large as the window releases nothing. It stays unlocked, so Linux enlarges it for what it has advertised.

use std::io;

use super::{DEFAULT_WINDOW_BYTES, FIRST_FLIGHT_BYTES, ReceiveBuffer};
use crate::socket::SocketIo;

impl ReceiveBuffer {
    /// Returns the advertised window, unless the buffer keeps its size. Only the privilege undoes what a smaller
    /// buffer does to `rcv_ssthresh`. This sends no segment, which a server with SYN cookies would reset.
    pub fn limit_first_answer(&mut self, socket: &dyn SocketIo) -> Option<usize> {
        if !socket.can_restore_window() || self.needs_restoration() || self.unread_bytes > 0 {
            return None;
        }
        let window_bytes = match socket.read_receive_window().0 {
            0 => self.get_open_bytes(),
            byte_count => byte_count,
        };
        if !(FIRST_FLIGHT_BYTES..=DEFAULT_WINDOW_BYTES).contains(&window_bytes) {
            return None;
        }
        self.advertised_bytes = window_bytes;
        // A socket that rejects this has failed, which its next read or write reports.
        let _ = self.set_size(socket, window_bytes);
        Some(window_bytes)
    }

    /// Makes room for the rest of the advertised window, and locks the buffer again.
    pub fn end_first_answer_limit(&mut self, socket: &dyn SocketIo) -> io::Result<()> {
        if self.has_first_answer_limit() {
            self.widen_window(socket, self.get_open_bytes())?;
            self.advertised_bytes = 0;
            self.take_control(socket)?;
        }
        Ok(())
    }

    pub(super) fn has_first_answer_limit(&self) -> bool {
        self.advertised_bytes > 0
    }
}
