//! A `connect` on behalf of a caller, whose signals cannot interrupt it by themselves.

#![allow(unsafe_code)]

use std::{
    io,
    os::fd::{AsRawFd, OwnedFd},
    time::{Duration, Instant},
};

use nix::{
    errno::Errno,
    sys::{
        signal::{
            SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction,
        },
        timer::{Expiration, Timer, TimerSetTimeFlags},
    },
    time::ClockId,
    unistd::gettid,
};
use socket2::{Domain, SockRef};

const CHECK_SIGNAL: Signal = Signal::SIGALRM;
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// From `linux/errno.h`. The kernel restarts the call or returns `EINTR`, by the handler's `SA_RESTART`.
const ERESTARTSYS: i32 = 512;

/// Connects `socket` to the `sockaddr` in `address`. While that blocks, it calls `is_interrupted`.
pub fn connect_socket(
    socket: &OwnedFd,
    address: &[u8],
    is_interrupted: impl Fn() -> io::Result<bool>,
) -> io::Result<()> {
    let (socket, start_time) = (SockRef::from(socket), Instant::now());
    let _timer = start_check_timer()?;
    loop {
        // SAFETY: The kernel copies `address`, whose length this is.
        let result = unsafe {
            libc::connect(
                socket.as_raw_fd(),
                address.as_ptr().cast(),
                address.len() as _,
            )
        };
        match Errno::result(result) {
            Err(Errno::EINTR) => {}
            result => return Ok(result.map(drop)?),
        }
        // Each repetition restarts the kernel's own `SO_SNDTIMEO`.
        let code = match (socket.write_timeout()?, is_interrupted()?) {
            (None, true) => ERESTARTSYS,
            (Some(_), true) => libc::EINTR,
            (Some(timeout), _) if start_time.elapsed() >= timeout => match socket.domain()? {
                Domain::UNIX => libc::EAGAIN,
                _ => libc::EINPROGRESS,
            },
            _ => continue,
        };
        return Err(io::Error::from_raw_os_error(code));
    }
}

/// Interrupts this thread's system calls until the result is dropped.
fn start_check_timer() -> Result<Timer, Errno> {
    extern "C" fn ignore_signal(_: i32) {}
    let handler = SigHandler::Handler(ignore_signal);
    // SAFETY: The handler does nothing.
    unsafe {
        sigaction(
            CHECK_SIGNAL,
            &SigAction::new(handler, SaFlags::empty(), SigSet::empty()),
        )
    }?;
    SigSet::from(CHECK_SIGNAL).thread_unblock()?;
    let event = SigEvent::new(SigevNotify::SigevThreadId {
        signal: CHECK_SIGNAL,
        thread_id: gettid().as_raw(),
        si_value: 0,
    });
    let mut timer = Timer::new(ClockId::CLOCK_MONOTONIC, event)?;
    timer.set(
        Expiration::Interval(CHECK_INTERVAL.into()),
        TimerSetTimeFlags::empty(),
    )?;
    Ok(timer)
}
