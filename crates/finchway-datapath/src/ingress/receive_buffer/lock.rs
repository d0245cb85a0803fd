//! Decides when Linux may enlarge a buffer that the data path sizes.
//!
//! Segments can take more memory than Linux has assumed for the advertised window. It then enlarges an
//! unlocked buffer. For a locked one it drops the segment, advertises a zero window, and lowers
//! `rcv_ssthresh` to two segments. But an unlocked buffer also grows with each out-of-order segment, since
//! Linux 6.16, and the ACK then opens the window without a lease.

use std::io;

use super::{MIN_MEMORY, ReceiveBuffer, WINDOW_UNIT_BYTES};
use crate::socket::{SocketIo, SocketOption};

/// Each raises the window ratio by a quarter or measures it, and it starts at half of its maximum.
const MAX_GROWTH_ATTEMPTS: usize = 5;

impl ReceiveBuffer {
    /// Only the privilege raises `rcv_ssthresh` again for a silent server. So a process without it locks a
    /// buffer only while the downlink drops segments, which that growth would sustain.
    pub(super) fn select_lock(&mut self, socket: &dyn SocketIo) -> io::Result<()> {
        let has_privilege = socket.can_restore_window();
        let is_locked = (has_privilege || self.is_congested)
            && !self.has_overflowed
            && !self.has_first_answer_limit();
        socket.set_option(SocketOption::ReceiveBufferLock(is_locked))?;
        (self.is_unlocked, self.lacks_privilege) = (!is_locked, !has_privilege);
        Ok(())
    }

    pub fn set_congestion(&mut self, socket: &dyn SocketIo, is_congested: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.is_congested, is_congested) != is_congested
            && self.lacks_privilege
        {
            self.take_control(socket)?;
        }
        Ok(())
    }

    /// Reopens the window if a locked buffer has overflowed. The server's retransmission timeout would
    /// otherwise double until the next turn, and no window update resets it.
    pub(super) fn recover_from_overflow(&mut self, socket: &dyn SocketIo) -> io::Result<()> {
        if self.is_unlocked
            || !self.is_overfilled
            || self.used_memory <= self.total_memory
            // A peek at an empty socket would consume its error.
            || self.retained_bytes + self.unread_bytes == 0
            || socket.is_changing_window()
            || self.opening_drop_count == socket.count_dropped_segments()
        {
            return Ok(());
        }
        // The new window can overflow too, so the buffer stays unlocked until the next opening.
        self.has_overflowed = true;
        let free_memory = (2 * MIN_MEMORY).max(self.total_memory / 4);
        // The server may have sent all of the retracted window.
        let missing_bytes = self.get_capacity_bytes().saturating_sub(self.unread_bytes);
        let memory = self.used_memory + free_memory + self.to_memory(missing_bytes);
        // A call that falls short has corrected the window ratio for the next.
        for _ in 0..MAX_GROWTH_ATTEMPTS {
            if self.total_memory + WINDOW_UNIT_BYTES < memory {
                self.raise_capacity(socket, self.to_window_bytes(memory))?;
            }
        }
        // This announces the window.
        self.read_without_autotuning(socket, &mut [0], true)
            .map(drop)
    }

    /// Call before each opening. Window probes count as drops too, so earlier ones show no overflow.
    pub(super) fn end_overflow(&mut self, socket: &dyn SocketIo) -> io::Result<()> {
        self.is_overfilled = false;
        if std::mem::take(&mut self.has_overflowed) {
            self.take_control(socket)?;
        }
        if !self.is_unlocked {
            self.opening_drop_count = socket.count_dropped_segments();
        }
        Ok(())
    }

    /// Any read autotunes an unlocked buffer. Between reads, that one absorbs an overflow.
    pub(super) fn read_without_autotuning(
        &mut self,
        socket: &dyn SocketIo,
        buffer: &mut [u8],
        is_peek: bool,
    ) -> io::Result<usize> {
        // The advertised window can overflow a limited buffer. Autotuning runs in a peek too, but counts only
        // the bytes of earlier reads.
        self.has_answer_limit &= is_peek;
        let needs_lock = (self.is_unlocked
            && !(is_peek && (self.is_limited() || self.has_first_answer_limit())))
            || (self.is_growth_stopped && !self.is_size_fixed && !self.is_controlled());
        if needs_lock {
            socket.set_option(SocketOption::ReceiveBufferLock(true))?;
        }
        let result = if is_peek {
            socket.peek(buffer)
        } else {
            socket.read(buffer)
        };
        if needs_lock {
            socket.set_option(SocketOption::ReceiveBufferLock(false))?;
        }
        result
    }
}
