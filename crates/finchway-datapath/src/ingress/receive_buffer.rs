//! The kernel receive buffer of a stream's socket.
//!
//! A server obeys no credit: it fills whatever window it is offered at once. So the data path sizes
//! the buffer itself, in place of the kernel's autotuning. A full buffer then admits exactly as many
//! bytes as are read, and anything beyond that comes out of the downlink budget.
//! See `journal/destination-windows.md`.

use std::{
    io, mem,
    time::{Duration, Instant},
};

use finchway_scheduler::InvitedBytes;

use crate::socket::{Pacing, SocketIo, SocketOption};

/// A peer sends nothing into a window below its segment size, which on loopback reaches 64 KiB.
const MAX_SEGMENT_BYTES: usize = 1460;

/// One read of a slow stream.
const MIN_WINDOW_BYTES: usize = 6 * 1024;

/// Two segments with slack.
const MIN_GROWTH_BYTES: usize = 4 * 1024;

/// Admits a server's initial congestion window, and a low-rate burst.
pub(crate) const INITIAL_WINDOW_BYTES: usize = 16 * 1024;

/// The buffer of this window holds what the handshake has offered. Full segments have little
/// overhead, so any buffer admits almost twice its window.
const NARROW_WINDOW_BYTES: usize = INITIAL_WINDOW_BYTES / 2;

/// Under the downlink budget, only a stream that has been idle this long regains the initial window.
const IDLE_DURATION: Duration = Duration::from_millis(500);

/// The smallest window of a socket whose traffic does not cross the downlink.
const UNPACED_WINDOW_BYTES: usize = KERNEL_BUFFER_BYTES / 2;

/// Selects a window scale of 7. The kernel rounds each advertised window up to that unit, and with
/// a coarser one the sum overflows a small buffer.
const MAX_WINDOW_BYTES: usize = (u16::MAX as usize) << 7;

/// Window bytes per byte read within one round trip.
const WINDOW_GAIN: f32 = 3.0;

/// Added to the RTT: the time for which this process or its peer may be busy with other sockets.
const READ_DELAY: Duration = Duration::from_millis(1);

/// With four round trips, the time constant with which a backlogged stream loses a surplus window.
const SHRINK_TIME_CONSTANT: Duration = Duration::from_millis(750);

/// Ten segments: the kernel autotunes no buffer from which less is read per round trip.
const MIN_AUTOTUNED_BYTES: usize = 14_000;

/// The kernel's buffer for each direction of a stream's socket, outside `max_queue_memory`.
/// Unread bytes beyond it are charged to the stream.
pub(crate) const KERNEL_BUFFER_BYTES: usize = 256 * 1024;

/// Gives a socket that is about to connect to a destination a narrow receive window.
pub fn prepare_destination_socket(socket: &dyn SocketIo) -> io::Result<()> {
    // A crash right after the handshake must not look like an empty request.
    socket.set_option(SocketOption::ResetOnClose(true))?;
    // A size that is locked during the handshake also fixes a small window scale, so this needs a
    // kernel that can unlock it (Linux 5.15).
    if socket
        .set_option(SocketOption::ReceiveBufferLock(false))
        .is_ok()
    {
        socket.set_option(SocketOption::MaxSegmentSize(MAX_SEGMENT_BYTES))?;
        socket.set_option(SocketOption::ReceiveBufferSize(INITIAL_WINDOW_BYTES))?;
        socket.set_option(SocketOption::ReceiveBufferLock(false))?;
        socket.set_option(SocketOption::WindowClamp(MAX_WINDOW_BYTES))?;
    }
    Ok(())
}

/// Neither call fails on a kernel that can unlock a buffer.
fn resize_buffer(socket: &dyn SocketIo, window_bytes: usize) {
    let _ = socket.set_option(SocketOption::ReceiveBufferSize(window_bytes));
    let _ = socket.set_option(SocketOption::ReceiveBufferLock(false));
}

fn compute_decay(elapsed: Duration, time_constant: Duration) -> f32 {
    (-elapsed.div_duration_f32(time_constant)).exp()
}

pub struct ReceiveBuffer {
    window_bytes: usize,
    min_window_bytes: usize,
    /// The window that the rate of the latest reads requires.
    needed_bytes: usize,
    /// The stream has not run out of data since the latest read.
    is_backlogged: bool,
    round_trip: Duration,
    /// Bytes read, decayed with `round_trip` as time constant.
    recently_read_bytes: f32,
    last_read_at: Instant,
    /// Bytes in the buffer that are already counted as arrived.
    unread_bytes: usize,
    invited_bytes: InvitedBytes,
    is_answered: bool,
}

impl ReceiveBuffer {
    pub fn new(socket: &dyn SocketIo, pacing: Pacing, now: Instant) -> Self {
        let min_window_bytes = match (
            socket.set_option(SocketOption::ReceiveBufferLock(false)),
            pacing,
        ) {
            // An older kernel keeps autotuning.
            (Err(_), _) => MAX_WINDOW_BYTES,
            (Ok(()), Pacing::Paced) => MIN_WINDOW_BYTES,
            (Ok(()), Pacing::Unpaced) => {
                resize_buffer(socket, UNPACED_WINDOW_BYTES);
                UNPACED_WINDOW_BYTES
            }
        };
        // Linux reserves about half of a buffer for its overhead.
        let window_bytes = socket.read_receive_buffer_size().unwrap_or(0) / 2;
        let min_rtt = socket
            .read_tcp_info()
            .map_or(Duration::ZERO, |sample| sample.min_rtt);
        Self {
            window_bytes: window_bytes.max(min_window_bytes),
            min_window_bytes,
            needed_bytes: 0,
            is_backlogged: false,
            round_trip: min_rtt + READ_DELAY,
            recently_read_bytes: 0.0,
            last_read_at: now,
            unread_bytes: 0,
            invited_bytes: InvitedBytes::default(),
            is_answered: false,
        }
    }

    /// Call before a request that may begin a download. If the downlink budget `is_enforced`, the
    /// answer is limited to the window that has been offered, and is charged as it arrives.
    pub fn expect_answer(&mut self, socket: &dyn SocketIo, is_enforced: bool, now: Instant) {
        self.is_answered = false;
        if is_enforced && self.unread_bytes == 0 && self.window_bytes <= INITIAL_WINDOW_BYTES {
            (self.window_bytes, self.last_read_at) = (NARROW_WINDOW_BYTES, now);
            resize_buffer(socket, NARROW_WINDOW_BYTES);
            self.invited_bytes = InvitedBytes::default();
        }
    }

    /// Returns the part of `byte_count` new arrivals that the downlink budget has not been charged for.
    pub fn record_arrival(&mut self, byte_count: usize) -> usize {
        self.is_answered |= byte_count > 0;
        self.invited_bytes.record_arrival(byte_count)
    }

    /// Returns the bytes by which reads have opened the window. The kernel frees merged segments
    /// together, so that is often none or several reads. Asking it costs two system calls, which
    /// only an enforced budget needs.
    pub fn measure_invitation(&mut self, socket: &dyn SocketIo, is_enforced: bool) -> usize {
        let open_bytes = if is_enforced {
            // If the read has autotuned the buffer, it now fills gradually and not in one burst.
            let _ = socket.set_option(SocketOption::WindowClamp(self.window_bytes));
            socket.read_advertised_window().unwrap_or(0)
        } else {
            self.window_bytes.saturating_sub(self.unread_bytes)
        };
        self.invited_bytes.record_window(open_bytes)
    }

    /// Reads `socket`, with the buffer's size locked if the kernel would otherwise autotune it.
    ///
    /// It does so when one round trip's reads exceed what they leave unread (`tcp_rcv_space_adjust`).
    /// A fuller buffer stays unlocked: the kernel drops the segments that overflow a locked one, and
    /// their sender then backs off for seconds.
    pub fn read_socket(
        &self,
        socket: &dyn SocketIo,
        output: &mut [u8],
        now: Instant,
    ) -> io::Result<usize> {
        let read_bytes = self.compute_recently_read_bytes(now) as usize + output.len();
        // A queue lengthens the round trip that the kernel uses, until a whole buffer is read in one.
        let read_bytes = read_bytes.max(self.window_bytes * 3 / 2);
        let remaining_bytes = self.unread_bytes.saturating_sub(output.len());
        let is_locked = read_bytes > remaining_bytes + MIN_AUTOTUNED_BYTES
            && socket
                .set_option(SocketOption::ReceiveBufferLock(true))
                .is_ok();
        let result = socket.read(output);
        if is_locked {
            // The same option has just been accepted.
            let _ = socket.set_option(SocketOption::ReceiveBufferLock(false));
        }
        result
    }

    /// Shrinks a backlogged buffer to the window, if the peer may send nothing. Otherwise the kernel
    /// could drop segments that it has invited, and their sender would back off for seconds.
    pub fn trim_size(&self, socket: &dyn SocketIo) {
        let is_too_large = || {
            socket
                .read_receive_buffer_size()
                .is_ok_and(|size| size > 2 * self.window_bytes)
        };
        if self.unread_bytes > 0
            && self.window_bytes <= UNPACED_WINDOW_BYTES
            && is_too_large()
            && matches!(socket.read_advertised_window(), Ok(0))
        {
            resize_buffer(socket, self.window_bytes);
        }
    }

    /// Call when the stream runs out of data. Returns the window's growth, which is at most any
    /// `budget_bytes` rounded up to the smallest step.
    pub fn handle_underrun(
        &mut self,
        socket: &dyn SocketIo,
        budget_bytes: Option<usize>,
        now: Instant,
    ) -> io::Result<usize> {
        self.is_backlogged = false;
        let may_burst = budget_bytes.is_none() || now - self.last_read_at >= IDLE_DURATION;
        let growth = self
            .needed_bytes
            .clamp(
                usize::from(may_burst) * INITIAL_WINDOW_BYTES,
                MAX_WINDOW_BYTES,
            )
            .saturating_sub(self.window_bytes);
        if growth < MIN_GROWTH_BYTES || budget_bytes == Some(0) {
            return Ok(0);
        }
        let growth = budget_bytes.map_or(growth, |budget_bytes| {
            budget_bytes.clamp(MIN_GROWTH_BYTES, growth)
        });
        self.window_bytes += growth;
        // This enlarges the buffer within the host's limit for TCP (`tcp_rmem`). `SO_RCVBUF` has a
        // separate limit, by default too small for a distant peer.
        socket.set_option(SocketOption::ReceiveLowWater(self.window_bytes))?;
        socket.set_option(SocketOption::ReceiveLowWater(1))?;
        socket.set_option(SocketOption::WindowClamp(MAX_WINDOW_BYTES))?;
        Ok(growth)
    }

    /// Returns how many of `byte_count` bytes that were just read are new arrivals.
    pub fn record_read(&mut self, byte_count: usize, now: Instant) -> usize {
        let earlier_bytes = self.compute_recently_read_bytes(now);
        let elapsed = now - mem::replace(&mut self.last_read_at, now);
        self.recently_read_bytes = earlier_bytes + byte_count as f32;
        self.needed_bytes = (WINDOW_GAIN * earlier_bytes) as usize + byte_count;
        // The kernel merges queued segments and frees them together. So however it is read, a large
        // buffer reopens in large steps.
        if mem::replace(&mut self.is_backlogged, true) {
            let decay = compute_decay(elapsed, SHRINK_TIME_CONSTANT + 4 * self.round_trip);
            self.window_bytes = ((self.window_bytes as f32 * decay) as usize)
                .max(self.needed_bytes)
                .clamp(self.min_window_bytes, self.window_bytes);
        }
        let new_bytes = self.count_arrivals(byte_count);
        self.unread_bytes -= byte_count;
        new_bytes
    }

    /// Returns the new arrivals among the bytes that the stream is not reading yet.
    pub fn measure_unread_bytes(&mut self, socket: &dyn SocketIo) -> usize {
        self.count_arrivals(socket.count_unread_bytes())
    }

    /// Returns whether the peer has filled a narrow window, given the `unsent_bytes` that have been
    /// read. Its bursts are then too small to show that it offers more than a low rate.
    pub fn is_limiting_peer(&self, unsent_bytes: usize) -> bool {
        self.window_bytes <= NARROW_WINDOW_BYTES.min(self.unread_bytes + unsent_bytes)
    }

    pub fn is_answered(&self) -> bool {
        self.is_answered
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn get_unread_bytes(&self) -> usize {
        self.unread_bytes
    }

    pub fn get_chargeable_bytes(&self) -> usize {
        self.unread_bytes.saturating_sub(KERNEL_BUFFER_BYTES)
    }

    /// Returns the bytes that were read within about one round trip.
    pub fn compute_recently_read_bytes(&self, now: Instant) -> f32 {
        self.recently_read_bytes * compute_decay(now - self.last_read_at, self.round_trip)
    }

    fn count_arrivals(&mut self, buffered_bytes: usize) -> usize {
        let new_bytes = buffered_bytes.saturating_sub(self.unread_bytes);
        self.unread_bytes += new_bytes;
        new_bytes
    }
}
