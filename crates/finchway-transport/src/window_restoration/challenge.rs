//! Makes the kernel announce a socket's window although the socket has nothing to read or to write.
//!
//! Linux has no call for that, and a server ignores the window of a keepalive probe. But a connection
//! answers a SYN with a *challenge ACK* (RFC 5961), which carries its window. So a second socket, the
//! *challenger*, takes the server's address and connects to the first. Its SYN never leaves the host.

use std::{
    io::{self, ErrorKind},
    os::fd::BorrowedFd,
    thread,
    time::{Duration, Instant},
};

use socket2::{Domain, SockRef, Socket, Type};

use crate::tcp_info::{count_received_segments, read_tcp_info, set_signed_option};

/// The kernel usually delivers the SYN within `connect`, but may leave it to another core.
const POLL_INTERVAL: Duration = Duration::from_micros(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ChallengeOutcome {
    /// The ACK has left, or the connection needs none.
    Answered,
    /// Linux sends a challenge ACK at most twice a second.
    RateLimited,
    /// The SYN has not arrived, as behind a firewall that drops invalid packets on loopback.
    Dropped,
}

/// Returns an unbound socket of `domain`.
pub(super) fn create_challenger(domain: Domain) -> io::Result<Socket> {
    Socket::new(domain, Type::STREAM.nonblocking(), None)
}

/// Waits for up to `timeout`. `challenger` must have the address of the peer of `socket`.
pub(super) fn send_challenge(
    socket: BorrowedFd<'_>,
    challenger: &Socket,
    timeout: Duration,
) -> io::Result<ChallengeOutcome> {
    raise_window_threshold(socket)?;
    let is_connected = || SockRef::from(&socket).peer_addr().is_ok();
    if !is_connected() {
        return Ok(ChallengeOutcome::Answered);
    }
    let (received_count, ack_count) = (
        count_received_segments(socket)?,
        read_tcp_info(socket)?.empty_segments,
    );
    match challenger.connect(&SockRef::from(&socket).local_addr()?) {
        // The server's own socket has these addresses, so it is on this host and its ACKs take no time.
        Err(error) if error.kind() == ErrorKind::AddrNotAvailable => {
            return Ok(ChallengeOutcome::Answered);
        }
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
        _ => {}
    }
    let deadline = Instant::now() + timeout;
    loop {
        let has_arrived = count_received_segments(socket)? != received_count;
        if read_tcp_info(socket)?.empty_segments != ack_count || !is_connected() {
            return Ok(ChallengeOutcome::Answered);
        } else if has_arrived {
            return Ok(ChallengeOutcome::RateLimited);
        } else if Instant::now() >= deadline {
            return Ok(ChallengeOutcome::Dropped);
        }
        thread::sleep(POLL_INTERVAL);
    }
}

/// Raises `rcv_ssthresh` to the window that the kernel remembers, as any rise of the clamp does.
fn raise_window_threshold(socket: BorrowedFd<'_>) -> io::Result<()> {
    [libc::c_int::MAX - 1, libc::c_int::MAX]
        .into_iter()
        .try_for_each(|value| {
            set_signed_option(socket, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, value)
        })
}
