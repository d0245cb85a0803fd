//! The kernel receive buffer of a stream's socket, as a window that opens only on request.
//!
//! A server obeys no credit: it fills whatever window it is offered at once. So the data path sizes
//! the buffer itself, in place of the kernel's autotuning. See `journal/destination-windows.md`.

use std::io;

use crate::socket::{SocketIo, SocketOption};

/// The kernel rounds each advertised window up to this unit, a window scale of 7.
pub(super) const WINDOW_UNIT_BYTES: usize = 128;

/// The payload of a server's segments. Windows are multiples of it, and so leave no fragments.
pub(super) const SEGMENT_BYTES: usize = 11 * WINDOW_UNIT_BYTES;

/// Peeking passes bytes on and keeps the window closed. Consuming them opens it by any amount.
#[derive(Debug)]
pub struct ReceiveBuffer {
    /// The payload that the buffer holds when it is full.
    size: usize,
    /// Otherwise the kernel autotunes the buffer, and `size` means nothing.
    is_controlled: bool,
    /// The kernel measures its overhead per byte on the first full segment.
    is_overhead_known: bool,
    /// The buffer holds more than `size`, as after an overflow.
    is_size_stale: bool,
    unread_bytes: usize,
    /// The first part of `unread_bytes`, which has been passed on.
    peeked_bytes: usize,
}

impl ReceiveBuffer {
    pub fn new(socket: &dyn SocketIo) -> Self {
        // Until data arrives, Linux reserves half of a buffer for its overhead.
        let size = socket.read_receive_buffer_size().unwrap_or(0) / 2;
        Self {
            size: size - size % SEGMENT_BYTES,
            is_controlled: false,
            is_overhead_known: false,
            is_size_stale: true,
            unread_bytes: 0,
            peeked_bytes: 0,
        }
    }

    /// Ends autotuning, and keeps the first ACKs from extending the handshake's window.
    pub fn take_control(&mut self, socket: &dyn SocketIo) -> io::Result<()> {
        if std::mem::replace(&mut self.is_controlled, true) {
            return Ok(());
        }
        socket.set_option(SocketOption::ReceiveBufferSize(self.size * 3 / 4))?;
        socket.set_option(SocketOption::ReceiveBufferLock(false))
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn get_unread_bytes(&self) -> usize {
        self.unread_bytes
    }

    pub fn get_peeked_bytes(&self) -> usize {
        self.peeked_bytes
    }

    /// Returns whether the peer has used its window. Segments with options leave a little of it.
    pub fn is_full(&self) -> bool {
        self.unread_bytes > self.size - self.size / 32
    }

    /// Returns the bytes that have arrived since the previous call.
    pub fn count_arrivals(&mut self, socket: &dyn SocketIo) -> usize {
        let new_bytes = socket
            .count_unread_bytes()
            .saturating_sub(self.unread_bytes);
        self.unread_bytes += new_bytes;
        if self.is_controlled
            && new_bytes >= SEGMENT_BYTES
            && !std::mem::replace(&mut self.is_overhead_known, true)
        {
            self.is_size_stale = true;
            // The next turn repeats a call that fails.
            let _ = self.set_size(socket, self.size);
        }
        self.is_size_stale |= self.unread_bytes >= self.size + SEGMENT_BYTES;
        new_bytes
    }

    /// Takes effect on the window with the next read or arrival.
    pub fn set_size(&mut self, socket: &dyn SocketIo, size: usize) -> io::Result<()> {
        if size < self.size || self.is_size_stale {
            socket.set_option(SocketOption::ReceiveBufferSize(size / 2))?;
            socket.set_option(SocketOption::ReceiveBufferLock(false))?;
        }
        if size != self.size || self.is_size_stale {
            // This enlarges the buffer by the kernel's own measure of its overhead, and up to
            // `tcp_rmem`. The limit of `SO_RCVBUF` is by default too small for a distant peer.
            socket.set_option(SocketOption::ReceiveLowWater(
                size.saturating_sub(WINDOW_UNIT_BYTES / 2),
            ))?;
            socket.set_option(SocketOption::ReceiveLowWater(1))?;
        }
        (self.size, self.is_size_stale) = (size, false);
        Ok(())
    }

    /// Reads into `buffer`, and returns the bytes that no peek has returned, or `None` at the end of
    /// the stream. Unless the peer has closed the stream, `buffer` must not exceed the unread bytes.
    pub fn read_bytes<'a>(
        &mut self,
        socket: &dyn SocketIo,
        buffer: &'a mut [u8],
        is_peek: bool,
    ) -> io::Result<Option<&'a [u8]>> {
        // Any read autotunes an unlocked buffer. But the kernel drops the segments that overflow a
        // locked one, and their sender then backs off for seconds.
        if self.is_controlled {
            socket.set_option(SocketOption::ReceiveBufferLock(true))?;
        }
        let result = if is_peek {
            socket.peek(buffer)
        } else {
            socket.read(buffer)
        };
        if self.is_controlled {
            socket.set_option(SocketOption::ReceiveBufferLock(false))?;
        }
        let byte_count = result?;
        let old_bytes = self.peeked_bytes.min(byte_count);
        if is_peek {
            self.peeked_bytes += byte_count - old_bytes;
        } else {
            self.peeked_bytes -= old_bytes;
            self.unread_bytes = self.unread_bytes.saturating_sub(byte_count);
        }
        Ok((byte_count > 0).then_some(&buffer[old_bytes..byte_count]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::memory_socket::{Wire, WireSettings};

    #[test]
    fn a_small_read_from_a_full_buffer_does_not_autotune_it() {
        let (wire, [socket, server]) = Wire::create_pair(0, WireSettings::default());
        let mut buffer = ReceiveBuffer::new(&*socket);
        buffer.take_control(&*socket).unwrap();
        server
            .write(&[io::IoSlice::new(&vec![0; buffer.get_size()])])
            .unwrap();
        wire.deliver_bytes(1, usize::MAX);
        buffer.count_arrivals(&*socket);
        buffer.read_bytes(&*socket, &mut [0; 100], false).unwrap();
        assert!(!wire.is_autotuned(0));
    }
}
