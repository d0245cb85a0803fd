//! A `connect` or send on behalf of a caller, whose signals cannot interrupt it by themselves.

#![allow(unsafe_code)]

use std::{
    cell::RefCell,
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

use super::caller::{Caller, CallerStatus};

const CHECK_SIGNAL: Signal = Signal::SIGALRM;
/// The interval is this fraction of the time for which a call has blocked, within the bounds below.
/// At the shortest one, 100 blocked calls took 43% of a core.
const CHECK_INTERVAL_DIVISOR: u32 = 10;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// From `linux/errno.h`. The kernel restarts the call or returns `EINTR`, by the handler's `SA_RESTART`.
pub const ERESTARTSYS: i32 = 512;

pub struct BlockingCall<'a> {
    pub socket: &'a OwnedFd,
    pub caller: &'a Caller,
    pub status: &'a CallerStatus,
    /// Returns whether the caller still waits.
    is_pending: &'a dyn Fn() -> bool,
    start_time: Instant,
    timer: RefCell<Timer>,
}

impl<'a> BlockingCall<'a> {
    pub fn start(
        socket: &'a OwnedFd,
        caller: &'a Caller,
        status: &'a CallerStatus,
        is_pending: &'a dyn Fn() -> bool,
    ) -> io::Result<Self> {
        Ok(Self {
            socket,
            caller,
            status,
            is_pending,
            start_time: Instant::now(),
            timer: RefCell::new(start_check_timer()?),
        })
    }

    /// `address` is a `sockaddr`.
    pub fn connect(&self, address: &[u8]) -> io::Result<usize> {
        let (socket, length) = (SockRef::from(self.socket), address.len() as _);
        // SAFETY: The kernel copies `address`, whose length this is.
        let connect =
            || unsafe { libc::connect(socket.as_raw_fd(), address.as_ptr().cast(), length) as _ };
        match self.execute(connect) {
            Err(error)
                if error.kind() == io::ErrorKind::WouldBlock
                    && self.has_timed_out()?
                    && socket.domain()? != Domain::UNIX =>
            {
                Err(Errno::EINPROGRESS.into())
            }
            result => result,
        }
    }

    /// Repeats `system_call` until it ends by itself, or as it would have ended for the caller.
    pub fn execute(&self, system_call: impl Fn() -> isize) -> io::Result<usize> {
        loop {
            if !(self.is_pending)() {
                return Err(Errno::ESRCH.into());
            }
            match (self.status).restrict_action(|| Ok(Errno::result(system_call())))? {
                Err(Errno::EINTR) => self.check_interruption()?,
                result => return Ok(result? as usize),
            }
        }
    }

    /// Returns the error with which a signal or `SO_SNDTIMEO` would have ended the caller's wait.
    pub fn check_interruption(&self) -> io::Result<()> {
        set_interval(
            &mut self.timer.borrow_mut(),
            self.start_time.elapsed() / CHECK_INTERVAL_DIVISOR,
        )?;
        let has_timeout = SockRef::from(self.socket).write_timeout()?.is_some();
        let code = match self.caller.has_pending_signal()? {
            true if has_timeout => libc::EINTR,
            true => ERESTARTSYS,
            false if self.has_timed_out()? => libc::EAGAIN,
            false => return Ok(()),
        };
        Err(io::Error::from_raw_os_error(code))
    }

    /// Each repetition restarts the kernel's own `SO_SNDTIMEO`.
    fn has_timed_out(&self) -> io::Result<bool> {
        let timeout = SockRef::from(self.socket).write_timeout()?;
        Ok(timeout.is_some_and(|timeout| self.start_time.elapsed() >= timeout))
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
    set_interval(&mut timer, MIN_CHECK_INTERVAL)?;
    Ok(timer)
}

fn set_interval(timer: &mut Timer, interval: Duration) -> Result<(), Errno> {
    let interval = interval.clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
    timer.set(
        Expiration::Interval(interval.into()),
        TimerSetTimeFlags::empty(),
    )
}
