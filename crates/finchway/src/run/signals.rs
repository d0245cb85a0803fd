//! Makes this process stand in for the program: it passes signals on, and stops and ends as the program does.
//!
//! Both stay in the caller's process group, so that the program shares the terminal with its pipeline.

use std::{
    fs::{self, File},
    io, iter, mem,
    os::{
        fd::AsFd,
        unix::{fs::FileExt, process::ExitStatusExt},
    },
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::Duration,
};

use finchway_transport::listener::register_descriptor;
use nix::{
    sys::{
        signal::{SigHandler, SigSet, SigmaskHow, Signal, kill, killpg},
        signalfd::{SfdFlags, SignalFd, siginfo},
        wait::waitpid,
    },
    unistd::{ForkResult, Pid, fork, getpgid, getpgrp, getpid, setpgid, tcgetpgrp, tcsetpgrp},
};
use rustix::{
    fs::{FileType, fstat},
    process::{DumpableBehavior, WaitOptions, set_dumpable_behavior},
};
use tokio::time::{sleep, timeout};

/// A service manager signals the processes of a unit one by one, within this time.
const GROUP_SIGNAL_DELAY: Duration = Duration::from_millis(10);

/// Only an unbroken series of signals needs more.
const MAX_OBSERVER_READS: usize = 8;

/// No event reports that the program has created a process group, which it usually does at once.
const INITIAL_GROUP_CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// How long this process can stay stopped after the program alone has been continued.
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// What this process has inherited, and the program gets back.
#[derive(Clone, Copy)]
pub struct InheritedSignals {
    mask: SigSet,
    child_handler: SigHandler,
}

impl InheritedSignals {
    /// Only makes system calls.
    pub fn restore(&self) -> nix::Result<()> {
        set_disposition(Signal::SIGCHLD, self.child_handler)?;
        self.mask.thread_set_mask()
    }
}

/// Call it before any other thread starts. The signals then arrive at the returned descriptor.
pub fn block_signals() -> io::Result<(SignalFd, InheritedSignals)> {
    let mut signal_set = SigSet::all();
    // It reports a change of the host's files.
    signal_set.remove(Signal::SIGIO);
    let inherited = InheritedSignals {
        mask: signal_set.thread_swap_mask(SigmaskHow::SIG_BLOCK)?,
        // If it stayed ignored, the kernel would discard the program's status.
        child_handler: set_disposition(Signal::SIGCHLD, SigHandler::SigDfl)?,
    };
    let flags = SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC;
    Ok((SignalFd::with_flags(&signal_set, flags)?, inherited))
}

/// Forwards `signals` to `program`, and follows its stops.
pub async fn wait_for_exit(program: Child, signals: SignalFd) -> io::Result<ExitStatus> {
    let readiness = register_descriptor(signals.as_fd().try_clone_to_owned()?)?;
    let (child, program) = (
        rustix::process::Pid::from_child(&program),
        Pid::from_raw(program.id() as i32),
    );
    let (mut observer, mut waker) = (GroupObserver::start(), None);
    let is_output_piped =
        fstat(io::stdout()).is_ok_and(|status| FileType::from_raw_mode(status.st_mode).is_fifo());
    let mut group_check_interval = INITIAL_GROUP_CHECK_INTERVAL;
    loop {
        let options = WaitOptions::NOHANG | WaitOptions::UNTRACED;
        if let Some((_, status)) = rustix::process::waitpid(Some(child), options)? {
            let status = ExitStatus::from_raw(status.as_raw());
            let Some(number) = status.stopped_signal() else {
                // Without a shell that takes the terminal back, its next reader would be stopped.
                move_terminal(program, getpgrp());
                return Ok(status);
            };
            let signal = Signal::try_from(number)?;
            if !(matches!(signal, Signal::SIGTTIN | Signal::SIGTTOU) && give_terminal(program)) {
                waker = stop_with_program(program, signal).ok();
            }
        }
        // Another command of a pipeline may need the terminal, as a pager does.
        if !is_output_piped {
            give_terminal(program);
        }
        match timeout(group_check_interval, readiness.readable()).await {
            Ok(guard) => guard?.clear_ready(),
            Err(_) => group_check_interval *= 2,
        }
        let read_signals = || {
            iter::from_fn(|| signals.read_signal().ok()?).filter(|info| {
                let sender = Pid::from_raw(info.ssi_pid as i32);
                info.ssi_signo != Signal::SIGCHLD as u32
                    && sender != getpid()
                    && Some(sender) != waker
            })
        };
        let mut received = Vec::from_iter(read_signals());
        if received.is_empty() {
            continue;
        }
        sleep(GROUP_SIGNAL_DELAY).await;
        // Each signal that the observer has seen must be in this batch.
        let mut group_signals = 0;
        for _ in 0..MAX_OBSERVER_READS {
            received.extend(read_signals());
            match observer.take_signals() {
                0 => break,
                mask => group_signals |= mask,
            }
        }
        for info in received {
            forward_signal(program, &info, group_signals);
        }
    }
}

/// The mask `group_signals` has those that were sent to the whole process group.
#[allow(unsafe_code)]
fn forward_signal(program: Pid, info: &siginfo, group_signals: u64) {
    // A terminal signals its foreground group, but sends a hangup only to the session's leader.
    let is_from_terminal = info.ssi_code == libc::SI_KERNEL
        && matches!(
            info.ssi_signo as i32,
            libc::SIGINT | libc::SIGQUIT | libc::SIGTSTP | libc::SIGWINCH
        );
    let is_for_group = is_from_terminal || group_signals >> (info.ssi_signo - 1) & 1 == 1;
    let receiver = match is_for_group {
        true if has_left_own_group(program) => -program.as_raw(),
        true if is_from_terminal || getpgid(Some(program)) == Ok(getpgrp()) => return,
        // `timeout` signals both this process and its group, and the two can merge.
        _ => program.as_raw(),
    };
    // SAFETY: The call takes no pointer. The wrappers accept no real-time signal.
    unsafe { libc::kill(receiver, info.ssi_signo as i32) };
}

/// A program such as `timeout` creates a process group unless it leads one. Started in place of this
/// process, it would have kept the group that has the terminal and gets the shell's signals.
fn has_left_own_group(program: Pid) -> bool {
    getpgrp() == getpid() && getpgid(Some(program)) == Ok(program)
}

/// Returns whether the program's new group has got the terminal. Its stopped readers then continue.
fn give_terminal(program: Pid) -> bool {
    has_left_own_group(program)
        && move_terminal(getpgrp(), program)
        && killpg(program, Signal::SIGCONT).is_ok()
}

/// Returns whether `current_group` had the terminal, and `new_group` has it now.
fn move_terminal(current_group: Pid, new_group: Pid) -> bool {
    File::open("/dev/tty").is_ok_and(|terminal| {
        tcgetpgrp(&terminal) == Ok(current_group) && tcsetpgrp(&terminal, new_group).is_ok()
    })
}

/// Stops this process until it or `program` is continued. Returns the process that has watched `program`.
#[allow(unsafe_code)]
fn stop_with_program(program: Pid, signal: Signal) -> io::Result<Pid> {
    let (status_file, own_pid) = (File::open(format!("/proc/{program}/stat"))?, getpid());
    // SAFETY: The child only makes system calls. It allocates nothing and takes no lock.
    let ForkResult::Parent { child: waker } = (unsafe { fork() })? else {
        let _ = setpgid(Pid::from_raw(0), Pid::from_raw(0));
        while nix::unistd::getppid() == own_pid {
            thread::sleep(STOP_CHECK_INTERVAL);
            // The state follows the name, which has at most 15 bytes and is in parentheses.
            let mut text = [0; 32];
            let _ = status_file.read_at(&mut text, 0);
            let rest = text.rsplit(|&byte| byte == b')').next();
            if !rest.is_some_and(|rest| rest.starts_with(b" T")) {
                let _ = kill(own_pid, Signal::SIGCONT);
            }
        }
        // SAFETY: This skips the parent's exit handlers.
        unsafe { libc::_exit(0) }
    };
    raise_with_default_action(signal);
    kill(waker, Signal::SIGKILL)?;
    waitpid(waker, None)?;
    Ok(waker)
}

/// Ends this process by the signal that has ended the program, so that a script stops after Ctrl-C.
pub fn reraise_fatal_signal(status: ExitStatus) {
    if let Some(Ok(signal)) = status.signal().map(Signal::try_from) {
        // The program's core file must not be replaced.
        let _ = set_dumpable_behavior(DumpableBehavior::NotDumpable);
        raise_with_default_action(signal);
    }
}

fn raise_with_default_action(signal: Signal) {
    // This fails for SIGKILL and SIGSTOP, which have no other action.
    let _ = set_disposition(signal, SigHandler::SigDfl);
    // An instance that is already pending merges with this one.
    let _ = kill(getpid(), signal);
    let _ = SigSet::from(signal).thread_unblock();
    let _ = SigSet::from(signal).thread_block();
}

/// `handler` is the default or `SigIgn`.
#[allow(unsafe_code)]
fn set_disposition(signal: Signal, handler: SigHandler) -> nix::Result<SigHandler> {
    // SAFETY: No function becomes a handler, and the previous one is never called.
    unsafe { nix::sys::signal::signal(signal, handler) }
}

/// Another member of the process group, whose blocked signals stay pending. Nothing else tells a signal
/// for the group, which the program has too, from one for this process.
///
/// It is `cat`, because `pkill finchway` would also signal a copy of this process. Without it, the
/// program gets such a signal twice.
struct GroupObserver(Option<Child>);

impl GroupObserver {
    fn start() -> Self {
        let mut command = Command::new("cat");
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        Self(command.stderr(Stdio::piped()).spawn().ok())
    }

    /// Returns the mask of the signals since the last call.
    fn take_signals(&mut self) -> u64 {
        let read_mask = |process: &Child| {
            let status = fs::read_to_string(format!("/proc/{}/status", process.id())).ok()?;
            let mask = status
                .lines()
                .find_map(|line| line.strip_prefix("ShdPnd:"))?;
            u64::from_str_radix(mask.trim(), 16).ok()
        };
        if self.0.as_ref().and_then(read_mask).unwrap_or(0) == 0 {
            return 0;
        }
        // The successor starts first, so that no signal passes unobserved.
        let previous = mem::replace(self, Self::start());
        previous.0.as_ref().and_then(read_mask).unwrap_or(0)
    }
}

impl Drop for GroupObserver {
    fn drop(&mut self) {
        if let Some(process) = &mut self.0 {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}
