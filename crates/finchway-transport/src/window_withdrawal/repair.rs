//! The system calls that need `CAP_NET_ADMIN`.

use std::{
    io,
    os::fd::{AsFd, BorrowedFd},
};

use socket2::{Domain, Socket, Type};

use crate::tcp_info::{read_repair_window, set_repair_window, set_signed_option};

/// From `linux/tcp.h`. The second value ends repair mode without sending a window probe.
const TCP_REPAIR_ON: libc::c_int = 1;
const TCP_REPAIR_OFF_NO_WP: libc::c_int = -1;

/// With this `window_bytes`, [`lower_window`] only ends repair mode.
pub(super) const UNCHANGED_WINDOW: u32 = u32::MAX;

/// Lowers the window that the kernel remembers to have advertised to at most `window_bytes`.
/// Afterwards `socket` is not in repair mode, even if it was before.
pub(super) fn lower_window(socket: BorrowedFd<'_>, window_bytes: u32) -> io::Result<()> {
    let set_mode = |mode| set_signed_option(socket, libc::IPPROTO_TCP, libc::TCP_REPAIR, mode);
    set_mode(TCP_REPAIR_ON)?;
    let result = read_repair_window(socket).and_then(|mut window| {
        if window.rcv_wnd <= window_bytes {
            return Ok(());
        }
        window.rcv_wnd = window_bytes;
        set_repair_window(socket, window)
    });
    set_mode(TCP_REPAIR_OFF_NO_WP).and(result)
}

/// Returns a socket without a connection, on which [`lower_window`] only tests the privilege.
pub(super) fn create_probe_socket() -> io::Result<Socket> {
    Socket::new(Domain::IPV4, Type::STREAM, None)
}

/// Fails unless this process has `CAP_NET_ADMIN` for its network namespace.
pub(super) fn check_capability() -> io::Result<()> {
    lower_window(create_probe_socket()?.as_fd(), UNCHANGED_WINDOW)
}
