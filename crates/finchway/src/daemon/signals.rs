//! The signals that control a daemon, and their way across an upgrade.
//!
//! The old program executes the new one with these signals blocked, so the kernel keeps them pending.
//! It pauses its other threads first, and so knows every signal that it has already received.
#![expect(unsafe_code, reason = "signal handlers have no safe interface")]

use std::{
    ffi::CStr,
    io,
    mem::MaybeUninit,
    ptr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use nix::{
    errno::Errno,
    sys::signal::{SigSet, SigmaskHow, Signal, raise},
};
use rustix::fs::{Mode, OFlags, RawDir, open};
use signal_hook::flag;
use tokio::{
    runtime,
    signal::unix::{self, SignalKind, signal},
};

/// Its default action is none, and the kernel sends it only to a process that asks for it.
const PAUSE_SIGNAL: Signal = Signal::SIGURG;
const HANDLED_SIGNALS: [Signal; 4] = [
    Signal::SIGHUP,
    Signal::SIGINT,
    Signal::SIGTERM,
    PAUSE_SIGNAL,
];
/// Streams wait meanwhile. Only a thread that waits for a disk takes longer than its next time slice.
pub const PAUSE_TIMEOUT: Duration = Duration::from_millis(750);
const PAUSE_POLL_INTERVAL: Duration = Duration::from_micros(200);
/// Paused threads poll at this interval, which only a failed upgrade waits for.
const RESUME_POLL_INTERVAL: Duration = Duration::from_millis(5);

static IS_PAUSE_REQUESTED: AtomicBool = AtomicBool::new(false);
static PAUSED_THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

pub struct Signals {
    pub hangups: unix::Signal,
    pub interrupts: unix::Signal,
    pub terminations: unix::Signal,
    pub received: ReceivedSignals,
    /// While it is set, a signal to exit ends the process at once.
    pub is_starting: Arc<AtomicBool>,
}

/// The handlers set these flags before any task learns of the signal.
#[derive(Clone, Default)]
pub struct ReceivedSignals {
    must_exit: Arc<AtomicBool>,
    has_reload: Arc<AtomicBool>,
}

impl Signals {
    /// Call on the main thread before any other starts.
    pub fn install_handlers(has_inherited_streams: bool) -> io::Result<Self> {
        // The listeners outlive this runtime; the daemon's own depends on the configuration.
        let runtime = runtime::Builder::new_current_thread().enable_io().build()?;
        let _context = runtime.enter();
        let signals = Self {
            hangups: signal(SignalKind::hangup())?,
            interrupts: signal(SignalKind::interrupt())?,
            terminations: signal(SignalKind::terminate())?,
            received: ReceivedSignals::default(),
            is_starting: Arc::new(AtomicBool::new(true)),
        };
        flag::register(libc::SIGHUP, signals.received.has_reload.clone())?;
        // A write beyond `RLIMIT_FSIZE` then fails, as on a full disk, and does not end the process.
        flag::register(libc::SIGXFSZ, Arc::default())?;
        for number in [libc::SIGINT, libc::SIGTERM] {
            flag::register(number, signals.received.must_exit.clone())?;
            // A start may block on the disk. Only inherited streams are worth a drain.
            if number == libc::SIGINT || !has_inherited_streams {
                flag::register_conditional_shutdown(number, 0, signals.is_starting.clone())?;
            }
        }
        // SAFETY: The handler uses only atomics and `nanosleep`, which are async-signal-safe.
        unsafe { signal_hook::low_level::register(PAUSE_SIGNAL as i32, wait_while_paused) }?;
        HANDLED_SIGNALS.into_iter().try_for_each(forbid_nesting)?;
        SigSet::from_iter(HANDLED_SIGNALS).thread_unblock()?;
        Ok(signals)
    }
}

/// Otherwise a thread could be paused inside a handler, with its signal neither pending nor recorded.
fn forbid_nesting(signal: Signal) -> nix::Result<()> {
    let mut action = MaybeUninit::<libc::sigaction>::uninit();
    // SAFETY: The first call initializes `action`, and the second changes only its mask.
    unsafe {
        Errno::result(libc::sigaction(
            signal as i32,
            ptr::null(),
            action.as_mut_ptr(),
        ))?;
        action.assume_init_mut().sa_mask = *SigSet::all().as_ref();
        Errno::result(libc::sigaction(
            signal as i32,
            action.as_ptr(),
            ptr::null_mut(),
        ))
        .map(drop)
    }
}

fn wait_while_paused() {
    PAUSED_THREAD_COUNT.fetch_add(1, SeqCst);
    while IS_PAUSE_REQUESTED.load(SeqCst) {
        thread::sleep(RESUME_POLL_INTERVAL);
    }
    PAUSED_THREAD_COUNT.fetch_sub(1, SeqCst);
}

/// Why the process still runs its program.
pub enum ExecutionFailure {
    ShuttingDown,
    BlockedThread,
    System(Errno),
}

impl ReceivedSignals {
    /// A reload that follows the new program's check must be repeated by that program.
    pub fn set_has_reload(&self, has_reload: bool) {
        self.has_reload.store(has_reload, SeqCst);
    }

    /// Executes `path` while all other threads are paused, or else changes nothing.
    ///
    /// During `execve`, Linux fails another thread's attempt to start a thread, and waits without a
    /// limit for one that waits for a disk. `Command::exec` would also leave SIGPIPE enabled.
    pub fn execute_program(
        &self,
        path: &CStr,
        arguments: &[impl AsRef<CStr>],
        environment: &[impl AsRef<CStr>],
    ) -> ExecutionFailure {
        let (arguments, environment) = (list_pointers(arguments), list_pointers(environment));
        let signals = SigSet::from_iter(HANDLED_SIGNALS);
        let previous_mask = signals.thread_swap_mask(SigmaskHow::SIG_BLOCK);
        // A paused thread may hold any lock, the allocator's too, so nothing allocates from here on.
        IS_PAUSE_REQUESTED.store(true, SeqCst);
        let failure = match pause_other_threads() {
            Err(failure) => failure,
            Ok(()) if self.must_exit.load(SeqCst) => ExecutionFailure::ShuttingDown,
            Ok(()) => {
                if self.has_reload.load(SeqCst) {
                    let _ = raise(Signal::SIGHUP);
                }
                // SAFETY: Both arrays end with a null pointer, and their strings outlive the call.
                unsafe { libc::execve(path.as_ptr(), arguments.as_ptr(), environment.as_ptr()) };
                ExecutionFailure::System(Errno::last())
            }
        };
        IS_PAUSE_REQUESTED.store(false, SeqCst);
        // The next pause must not count a thread that is about to leave this one.
        while PAUSED_THREAD_COUNT.load(SeqCst) > 0 {
            thread::sleep(PAUSE_POLL_INTERVAL);
        }
        let _ = previous_mask.and_then(|mask| mask.thread_set_mask());
        failure
    }
}

fn list_pointers(strings: &[impl AsRef<CStr>]) -> Vec<*const libc::c_char> {
    let pointers = strings.iter().map(|string| string.as_ref().as_ptr());
    pointers.chain([ptr::null()]).collect()
}

fn pause_other_threads() -> Result<(), ExecutionFailure> {
    let deadline = Instant::now() + PAUSE_TIMEOUT;
    loop {
        // Read first: a paused thread neither ends nor starts another.
        let paused_count = PAUSED_THREAD_COUNT.load(SeqCst);
        let thread_count = signal_other_threads()
            .map_err(|error| ExecutionFailure::System(Errno::from_raw(error.raw_os_error())))?;
        if thread_count == paused_count {
            return Ok(());
        }
        if Instant::now() >= deadline {
            return Err(ExecutionFailure::BlockedThread);
        }
        thread::sleep(PAUSE_POLL_INTERVAL);
    }
}

/// Returns their number.
fn signal_other_threads() -> rustix::io::Result<usize> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let mut entries = RawDir::new(open(c"/proc/self/task", flags, Mode::empty())?, &mut buffer);
    let own_id = rustix::thread::gettid().as_raw_pid();
    let mut thread_count = 0;
    while let Some(entry) = entries.next() {
        if let Ok(Ok(id)) = entry?.file_name().to_str().map(str::parse::<i32>)
            && id != own_id
        {
            // SAFETY: The call takes no pointer, and fails for a thread that has ended.
            unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), id, PAUSE_SIGNAL as i32) };
            thread_count += 1;
        }
    }
    Ok(thread_count)
}
