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

/// With a window of three segments, each step is under half a segment.
const HALF_WINDOW_STEP_COUNT: usize = 7;

/// Peeking passes bytes on and keeps the window closed. Consuming them opens it by any amount.
#[derive(Debug, Default)]
pub struct ReceiveBuffer {
    /// The payload that the buffer holds when it is full.
    size: usize,
    /// Otherwise the kernel autotunes the buffer, and `size` means nothing.
    is_controlled: bool,
    /// Reads do not autotune the buffer, although it is not controlled.
    is_growth_stopped: bool,
    /// The buffer has been locked for good, by a kernel that cannot unlock it.
    is_size_fixed: bool,
    /// The kernel measures its overhead per byte on the first full segment.
    is_overhead_known: bool,
    /// The payload for which the kernel's buffer is sized, unless the kernel may have changed that.
    kernel_size: Option<usize>,
    /// An estimate of the largest window that the kernel will advertise, its `rcv_ssthresh`. Only data
    /// that finds more room than that in the buffer raises it.
    max_window_bytes: usize,
    /// The window has been opened beyond bytes that no read has consumed yet.
    is_half_window_announced: bool,
    unread_bytes: usize,
    /// The first part of `unread_bytes`, which has been passed on.
    peeked_bytes: usize,
}

impl ReceiveBuffer {
    /// Ends autotuning, and keeps the first ACKs from extending the handshake's window. Fails without
    /// an effect before Linux 5.15.
    pub fn take_control(&mut self, socket: &dyn SocketIo) -> io::Result<()> {
        socket.set_option(SocketOption::ReceiveBufferLock(false))?;
        if std::mem::replace(&mut self.is_controlled, true) {
            return Ok(());
        }
        // Until data arrives, Linux reserves half of a buffer for its overhead.
        let size = socket.read_receive_buffer_size()? / 2;
        self.size = (size - size % SEGMENT_BYTES).max(size.min(SEGMENT_BYTES));
        self.max_window_bytes = self.size;
        socket.set_option(SocketOption::ReceiveBufferSize(self.size * 3 / 4))?;
        socket.set_option(SocketOption::ReceiveBufferLock(false))
    }

    /// Keeps reads from enlarging a buffer that the kernel sizes, or allows that again.
    pub fn stop_growth(&mut self, socket: &dyn SocketIo, is_stopped: bool) {
        if is_stopped == self.is_growth_stopped || self.is_size_fixed {
            return;
        }
        self.is_growth_stopped = is_stopped;
        self.is_size_fixed = (socket.set_option(SocketOption::ReceiveBufferLock(false))).is_err();
        if self.is_size_fixed {
            // Before Linux 5.15, only setting a buffer's size ends its autotuning.
            let _ = (socket.read_receive_buffer_size())
                .and_then(|size| socket.set_option(SocketOption::ReceiveBufferSize(size / 2)));
        }
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn get_unread_bytes(&self) -> usize {
        self.unread_bytes
    }

    /// Returns the unread bytes that no peek has passed on.
    pub fn get_pending_bytes(&self) -> usize {
        self.unread_bytes - self.peeked_bytes
    }

    /// Returns the bytes that the peer may still send.
    pub fn get_open_bytes(&self) -> usize {
        self.size.saturating_sub(self.unread_bytes)
    }

    pub fn get_max_window_bytes(&self) -> usize {
        self.max_window_bytes
    }

    /// Returns the part of the open bytes that the kernel may have advertised.
    pub fn predict_window(&self) -> usize {
        self.get_open_bytes().min(self.max_window_bytes)
    }

    /// Returns the least size with which the kernel comes to advertise `window_bytes` at once.
    pub fn compute_min_size(&self, window_bytes: usize) -> usize {
        if window_bytes < self.max_window_bytes + SEGMENT_BYTES / 2 {
            window_bytes
        } else {
            window_bytes + self.max_window_bytes
        }
    }

    /// Returns the bytes that have arrived since the previous call.
    pub fn count_arrivals(&mut self, socket: &dyn SocketIo) -> usize {
        let new_bytes = socket
            .count_unread_bytes()
            .saturating_sub(self.unread_bytes);
        let free_bytes = self.get_open_bytes().saturating_sub(SEGMENT_BYTES);
        self.max_window_bytes =
            free_bytes.clamp(self.max_window_bytes, self.max_window_bytes + 2 * new_bytes);
        self.unread_bytes += new_bytes;
        if self.is_controlled
            && new_bytes >= SEGMENT_BYTES
            && !std::mem::replace(&mut self.is_overhead_known, true)
        {
            self.kernel_size = None;
            // The next turn repeats a call that fails.
            let _ = self.set_size(socket, self.size);
        }
        if self.unread_bytes >= self.size + SEGMENT_BYTES
            || (new_bytes > 0 && self.kernel_size == Some(0))
        {
            // An overflow enlarges the buffer.
            self.kernel_size = None;
        }
        new_bytes
    }

    /// Takes effect on the window with the next read or arrival.
    pub fn set_size(&mut self, socket: &dyn SocketIo, size: usize) -> io::Result<()> {
        if self
            .kernel_size
            .is_none_or(|kernel_size| size < kernel_size)
        {
            socket.set_option(SocketOption::ReceiveBufferSize(size / 2))?;
            socket.set_option(SocketOption::ReceiveBufferLock(false))?;
        }
        if self.kernel_size != Some(size) {
            // This enlarges the buffer by the kernel's own measure of its overhead, and up to
            // `tcp_rmem`. The limit of `SO_RCVBUF` is by default too small for a distant peer.
            socket.set_option(SocketOption::ReceiveLowWater(
                size.saturating_sub(WINDOW_UNIT_BYTES / 2),
            ))?;
            socket.set_option(SocketOption::ReceiveLowWater(1))?;
        }
        (self.size, self.kernel_size) = (size, Some(size));
        Ok(())
    }

    /// Keeps ACKs from reopening a used window until [`Self::set_size`]. Merged segments take less
    /// memory than the kernel has assumed, and it would offer the difference: 80% more on Linux 6.1.
    pub fn close_window(&mut self, socket: &dyn SocketIo) -> io::Result<()> {
        self.kernel_size = Some(0);
        socket.set_option(SocketOption::ReceiveBufferSize(0))?;
        socket.set_option(SocketOption::ReceiveBufferLock(false))
    }

    /// Announces up to half of `size` on a window that [`Self::close_window`] has closed. Linux announces
    /// the rest as a doubling, so the server resumes even if one of the two updates is lost.
    ///
    /// The memory that the unread bytes take is unknown, so the buffer grows in steps. The first peek
    /// that finds room for a segment sends the update.
    ///
    /// Does nothing until a read has emptied the buffer since the previous announcement. A turn without
    /// spare memory leaves bytes unread, and each announcement would add to them.
    pub fn announce_half_window(&mut self, socket: &dyn SocketIo, size: usize) -> io::Result<()> {
        if self.kernel_size != Some(0)
            || std::mem::replace(&mut self.is_half_window_announced, true)
        {
            return Ok(());
        }
        let min_size = self.unread_bytes / 2;
        let range_bytes = (min_size + size / 2).saturating_sub(2 * WINDOW_UNIT_BYTES);
        for step_index in 1..=HALF_WINDOW_STEP_COUNT {
            self.set_size(
                socket,
                min_size + range_bytes * step_index / HALF_WINDOW_STEP_COUNT,
            )?;
            socket.set_option(SocketOption::ReceiveBufferLock(true))?;
            let result = socket.peek(&mut [0]);
            socket.set_option(SocketOption::ReceiveBufferLock(false))?;
            result?;
        }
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
        let is_locked = self.is_controlled || (self.is_growth_stopped && !self.is_size_fixed);
        if is_locked {
            socket.set_option(SocketOption::ReceiveBufferLock(true))?;
        }
        let result = if is_peek {
            socket.peek(buffer)
        } else {
            socket.read(buffer)
        };
        if is_locked {
            socket.set_option(SocketOption::ReceiveBufferLock(false))?;
        }
        let byte_count = result?;
        let old_bytes = self.peeked_bytes.min(byte_count);
        if is_peek {
            self.peeked_bytes += byte_count - old_bytes;
        } else {
            self.peeked_bytes -= old_bytes;
            self.unread_bytes = self.unread_bytes.saturating_sub(byte_count);
            self.is_half_window_announced &= self.unread_bytes > 0;
        }
        Ok((byte_count > 0).then_some(&buffer[old_bytes..byte_count]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::memory_socket::{Wire, WireSettings};

    #[test]
    fn a_kernel_that_cannot_unlock_a_buffer_connects_and_reads_with_autotuning() {
        let (wire, [socket, server]) = Wire::create_pair(0, WireSettings::default());
        wire.reject_buffer_locks(0);
        let downlink = std::sync::Arc::new(crate::Downlink::new(1, std::time::Instant::now()));
        downlink.reserve_window().prepare_socket(&*socket).unwrap();
        let mut buffer = ReceiveBuffer::default();
        buffer.take_control(&*socket).unwrap_err();
        server.write(&[io::IoSlice::new(b"a")]).unwrap();
        wire.deliver_bytes(1, usize::MAX);
        assert_eq!(
            buffer.read_bytes(&*socket, &mut [0], false).unwrap(),
            Some(&b"a"[..])
        );
    }

    #[test]
    fn a_small_read_from_a_full_buffer_does_not_autotune_it() {
        let (wire, [socket, server]) = Wire::create_pair(0, WireSettings::default());
        let mut buffer = ReceiveBuffer::default();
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
