//! Passes a failure to a TCP socket on standard output, whose peer cannot see the exit status.

use std::{
    fs, io,
    os::unix::process::parent_id,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::Duration,
};

use finchway_transport::tcp_socket::wait_until_delivered;
use rustix::{
    fs::{Stat, fstat, stat},
    net::{
        connect_unspec,
        sockopt::{set_socket_linger, tcp_nodelay},
    },
};
use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGTERM},
    iterator::Signals,
    low_level::emulate_default_handler,
};
use tokio::runtime::Runtime;

use super::{WriteError, is_same_file};

/// Tells the other threads that the main thread has a [`TcpOutput`].
static IS_ACQUIRED: AtomicBool = AtomicBool::new(false);

/// Standard output while its close sends a reset, even if a signal ends this process.
pub struct TcpOutput(());

impl TcpOutput {
    /// Returns `None` if standard output is not a TCP socket.
    ///
    /// After a failed open, a script may use the socket for a fallback. So a socket that the parent
    /// may also have open qualifies only if `is_stream_open`.
    pub fn acquire(is_stream_open: bool) -> io::Result<Option<Self>> {
        let output = fstat(io::stdout())?;
        if tcp_nodelay(io::stdout()).is_err() || (!is_stream_open && is_shared_with_parent(&output))
        {
            return Ok(None);
        }
        set_socket_linger(io::stdout(), Some(Duration::ZERO))?;
        IS_ACQUIRED.store(true, SeqCst);
        Ok(Some(Self(())))
    }

    /// Waits until the peer has all output. The close is then an end of file.
    pub async fn prepare_close(self) {
        IS_ACQUIRED.store(false, SeqCst);
        // This fails only for a descriptor that is not a socket.
        let _ = set_socket_linger(io::stdout(), None);
        wait_until_delivered(&io::stdout()).await;
    }

    /// Sends a reset once the peer has all output, even if other processes have the socket open.
    pub async fn reset_connection(self) {
        wait_until_delivered(&io::stdout()).await;
        reset_if_acquired();
    }
}

/// Returns whether the parent process may have `file` open too.
pub fn is_shared_with_parent(file: &Stat) -> bool {
    // Another user's process, such as `sudo`, hides its descriptors.
    fs::read_dir(format!("/proc/{}/fd", parent_id()))
        .ok()
        .is_none_or(|entries| {
            let mut files = entries.flatten().flat_map(|entry| stat(entry.path()));
            files.any(|other| is_same_file(file, &other))
        })
}

/// Like [`TcpOutput::reset_connection`], for a thread that is about to exit during the download.
pub fn abort_download(runtime: &Runtime, output_error: &WriteError) {
    if IS_ACQUIRED.load(SeqCst) {
        // Blocks further writes, which would prolong the wait.
        let _lock = output_error.lock();
        runtime.block_on(TcpOutput(()).reset_connection());
    }
}

/// Makes a termination signal reset an incomplete download at once, before it ends the process.
pub fn install_signal_handlers() -> io::Result<()> {
    // An inherited SIG_IGN, as under `nohup`, must stay in effect.
    let ignored_mask = read_ignored_signals().unwrap_or(u64::MAX);
    let is_fatal = |signal: &i32| ignored_mask & (1 << (signal - 1)) == 0;
    let mut signals = Signals::new([SIGHUP, SIGINT, SIGTERM].into_iter().filter(is_fatal))?;
    thread::spawn(move || {
        for signal in &mut signals {
            reset_if_acquired();
            // This fails only for an unknown signal.
            let _ = emulate_default_handler(signal);
        }
    });
    Ok(())
}

fn read_ignored_signals() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let mask = status
        .lines()
        .find_map(|line| line.strip_prefix("SigIgn:"))?;
    u64::from_str_radix(mask.trim(), 16).ok()
}

fn reset_if_acquired() {
    if IS_ACQUIRED.load(SeqCst) {
        // If this fails, the last close sends the reset.
        let _ = connect_unspec(io::stdout());
    }
}
