//! The kernel receive buffer of a stream's socket.
//!
//! A server fills whatever window it is offered at once, and the kernel acknowledges all of it
//! outside the pacer. With default buffers, the ACKs of 100 new downloads occupy a 50 Mbit/s uplink
//! for 50 ms or more. So a destination starts with a narrow window, which widens only when its
//! circuit runs out of data. See `journal/destination-windows.md`.

use std::{
    io,
    net::{SocketAddr, TcpStream},
    time::Duration,
};

use socket2::SockRef;
use tokio::net::TcpSocket;

use crate::tcp_info::{enable_buffer_autotuning, read_tcp_info, set_window_clamp};

/// Linux doubles this for its overhead. It admits a server's initial congestion window.
const NARROW_WINDOW_BYTES: usize = 16 * 1024;

/// A stream that has received less than this was not limited by the narrow window.
const MIN_BYTES_TO_WIDEN: usize = NARROW_WINDOW_BYTES / 2;

/// The window widens in steps, because each step arrives as one burst in this node's downlink.
const ARRIVED_BYTES_PER_WINDOW_BYTE: usize = 5;

/// The kernel's buffer for each direction of a stream's socket, outside `max_queue_memory`.
///
/// A receive buffer stays at this size within one host. Other peers need autotuning to reach their
/// rate, so unread bytes beyond this size are charged to the stream.
pub(crate) const KERNEL_BUFFER_BYTES: usize = 256 * 1024;
const NEARBY_RTT: Duration = Duration::from_millis(1);

/// Connects to a stream's destination with a narrow receive window.
pub async fn connect_destination(address: SocketAddr) -> io::Result<tokio::net::TcpStream> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    // A crash right after the handshake must not look like an empty request.
    SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    // A size that is fixed during the handshake also fixes a small window scale, so the narrow
    // window needs a kernel that can undo it (Linux 5.15).
    if !address.ip().is_loopback() && enable_buffer_autotuning(&socket).is_ok() {
        socket.set_recv_buffer_size(NARROW_WINDOW_BYTES as u32)?;
        enable_buffer_autotuning(&socket)?;
    }
    socket.connect(address).await
}

/// Returns the bytes that wait in the kernel to be read from `socket`.
pub(crate) fn read_buffered_byte_count(socket: &TcpStream) -> usize {
    rustix::io::ioctl_fionread(socket).unwrap_or(0) as usize
}

fn resize_window(socket: &TcpStream, byte_count: usize) -> io::Result<()> {
    SockRef::from(socket).set_recv_buffer_size(byte_count / 2)?;
    set_window_clamp(socket, byte_count)
}

#[derive(Default)]
pub(crate) struct ReceiveBuffer {
    /// The window is no longer held narrow: it has its full size, or is left to autotuning.
    is_unrestricted: bool,
    arrived_bytes: usize,
    /// What underruns have added to a narrow window.
    added_window_bytes: usize,
    /// Bytes in the buffer that are already counted as arrived.
    unread_bytes: usize,
}

impl ReceiveBuffer {
    /// Bounds a window that did not start narrow.
    pub fn bound_size(&mut self, socket: &TcpStream) -> io::Result<()> {
        if self.is_unrestricted {
            return Ok(());
        }
        // The server's first flight may already have enlarged a narrow buffer.
        let is_narrow = SockRef::from(socket).recv_buffer_size()? <= 2 * self.get_narrow_size();
        // Within one host a single segment can exceed a narrow buffer.
        let is_same_host = matches!((socket.local_addr(), socket.peer_addr()), (Ok(local), Ok(peer)) if local.ip() == peer.ip());
        if !is_narrow || is_same_host {
            return self.widen_window(socket);
        }
        // Downloads from a nearby server stall if their window is set back, so it is only autotuned.
        self.is_unrestricted = read_tcp_info(socket)?.min_rtt < NEARBY_RTT;
        Ok(())
    }

    /// Call when the stream has sent everything that has arrived.
    pub fn handle_underrun(&mut self, socket: &TcpStream) -> io::Result<()> {
        if self.is_unrestricted || self.arrived_bytes < MIN_BYTES_TO_WIDEN {
            return Ok(());
        }
        let added_window_bytes = self.arrived_bytes / ARRIVED_BYTES_PER_WINDOW_BYTE;
        // An idle stream gets here on every maintenance pass.
        if added_window_bytes == self.added_window_bytes {
            return Ok(());
        }
        self.added_window_bytes = added_window_bytes;
        if self.get_narrow_size() < KERNEL_BUFFER_BYTES {
            return self.restore_size(socket);
        }
        self.widen_window(socket)
    }

    /// Undoes the growth of a narrow window that a read has caused.
    ///
    /// Turning autotuning off would be simpler. But the kernel then drops segments whose overhead
    /// exceeds the buffer, and the peer waits for a retransmission timeout.
    pub fn restore_size(&self, socket: &TcpStream) -> io::Result<()> {
        if self.is_unrestricted || self.arrived_bytes < MIN_BYTES_TO_WIDEN {
            return Ok(());
        }
        resize_window(socket, self.get_narrow_size())?;
        // An older kernel keeps the fixed size.
        let _ = enable_buffer_autotuning(socket);
        Ok(())
    }

    /// Returns how many of `byte_count` bytes that were just read are new arrivals.
    pub fn record_read(&mut self, byte_count: usize) -> usize {
        let new_bytes = self.count_arrivals(byte_count);
        self.unread_bytes -= byte_count;
        new_bytes
    }

    /// Returns the new arrivals among the bytes that the stream is not reading yet.
    pub fn measure_unread_bytes(&mut self, socket: &TcpStream) -> usize {
        self.count_arrivals(read_buffered_byte_count(socket))
    }

    pub fn get_unread_bytes(&self) -> usize {
        self.unread_bytes
    }

    pub fn get_chargeable_bytes(&self) -> usize {
        self.unread_bytes.saturating_sub(KERNEL_BUFFER_BYTES)
    }

    fn get_narrow_size(&self) -> usize {
        2 * NARROW_WINDOW_BYTES + self.added_window_bytes
    }

    fn count_arrivals(&mut self, buffered_bytes: usize) -> usize {
        let new_bytes = buffered_bytes.saturating_sub(self.unread_bytes);
        self.unread_bytes += new_bytes;
        self.arrived_bytes = self.arrived_bytes.saturating_add(new_bytes);
        new_bytes
    }

    fn widen_window(&mut self, socket: &TcpStream) -> io::Result<()> {
        self.is_unrestricted = true;
        resize_window(socket, KERNEL_BUFFER_BYTES)?;
        if read_tcp_info(socket)?.min_rtt >= NEARBY_RTT {
            // An older kernel keeps the fixed size.
            let _ = enable_buffer_autotuning(socket);
        }
        Ok(())
    }
}
