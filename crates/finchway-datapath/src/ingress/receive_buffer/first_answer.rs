//! Holds a connection's first answer to the window of the handshake, which cannot be withdrawn.
//!
//! In a buffer of the usual size, the ACKs of a first flight release a second one. A buffer that is only as
//! large as the window releases nothing. It stays unlocked, so Linux enlarges it for what it has advertised.

use std::io;

use super::{FIRST_WINDOW_BYTES, ReceiveBuffer};
use crate::socket::{SocketIo, SocketOption};

impl ReceiveBuffer {
    /// The socket must have received nothing. This sends no segment, which a server with SYN cookies would reset.
    pub fn limit_first_answer(&mut self, socket: &dyn SocketIo) -> io::Result<()> {
        self.handshake_window_bytes = FIRST_WINDOW_BYTES;
        // Linux doubles the value.
        socket.set_option(SocketOption::ReceiveBufferSize(FIRST_WINDOW_BYTES / 2))?;
        self.take_control(socket)
    }

    /// Makes room for the rest of the advertised window, and locks the buffer again.
    pub fn end_first_answer_limit(&mut self, socket: &dyn SocketIo) -> io::Result<()> {
        if self.has_first_answer_limit() {
            self.widen_window(socket, self.get_open_bytes())?;
            self.handshake_window_bytes = 0;
            self.take_control(socket)?;
        }
        Ok(())
    }

    pub(super) fn has_first_answer_limit(&self) -> bool {
        self.handshake_window_bytes > 0
    }
}
