//! The system calls that need `CAP_NET_ADMIN` and `CAP_NET_BIND_SERVICE`.

use std::{io, os::fd::BorrowedFd};

use socket2::{SockAddr, SockRef};

use crate::tcp_info::{read_repair_window, set_repair_window, set_signed_option};

/// From `linux/tcp.h`. The second value ends repair mode without sending a window probe.
const TCP_REPAIR_ON: libc::c_int = 1;
const TCP_REPAIR_OFF_NO_WP: libc::c_int = -1;

/// With this `window_bytes`, a call without a challenger only ends repair mode.
pub(super) const UNCHANGED_WINDOW: u32 = u32::MAX;

/// Like most servers' ports, it needs `CAP_NET_BIND_SERVICE`.
const PROBE_PORT: u16 = 1;

/// Changes the window that the kernel remembers to have advertised on `socket`. Afterwards `socket` is
/// not in repair mode, even if it was before.
///
/// Without a `challenger`, this lowers the window to `window_bytes`. With one, it raises the window to
/// that, and binds `challenger` to the address of the peer: see [`super::challenge`].
pub(super) fn change_window(
    socket: BorrowedFd<'_>,
    window_bytes: u32,
    challenger: Option<BorrowedFd<'_>>,
) -> io::Result<()> {
    run_in_repair_mode(socket, || {
        let mut window = read_repair_window(socket)?;
        let new_bytes = match challenger {
            Some(_) => window.rcv_wnd.max(window_bytes),
            None => window.rcv_wnd.min(window_bytes),
        };
        if std::mem::replace(&mut window.rcv_wnd, new_bytes) == new_bytes {
            return Ok(());
        }
        set_repair_window(socket, window)
    })?;
    challenger.map_or(Ok(()), |challenger| bind_to_peer(challenger, socket))
}

/// If `socket` has no peer, this only tests the privileges.
fn bind_to_peer(challenger: BorrowedFd<'_>, socket: BorrowedFd<'_>) -> io::Result<()> {
    let mut probe_address = (SockRef::from(&challenger).local_addr()?.as_socket())
        .ok_or(io::Error::from_raw_os_error(libc::EAFNOSUPPORT))?;
    probe_address.set_port(PROBE_PORT);
    let address = (SockRef::from(&socket).peer_addr()).unwrap_or(SockAddr::from(probe_address));
    let (level, name) = match address.is_ipv6() {
        true => (libc::IPPROTO_IPV6, libc::IPV6_TRANSPARENT),
        false => (libc::IPPROTO_IP, libc::IP_TRANSPARENT),
    };
    set_signed_option(challenger, level, name, 1)?;
    // In that mode, a listener of this host on the same port is no conflict.
    run_in_repair_mode(challenger, || SockRef::from(&challenger).bind(&address))
}

fn run_in_repair_mode(
    socket: BorrowedFd<'_>,
    operation: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    let set_mode = |mode| set_signed_option(socket, libc::IPPROTO_TCP, libc::TCP_REPAIR, mode);
    set_mode(TCP_REPAIR_ON)?;
    let result = operation();
    set_mode(TCP_REPAIR_OFF_NO_WP).and(result)
}
