//! A child process that resets the TCP socket on standard output if `connect` gets SIGKILL.

use std::{
    io::{self, Read, Write},
    os::{
        fd::OwnedFd,
        unix::{net::UnixStream, process::CommandExt},
    },
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
};

use nix::sys::ptrace;
use rustix::{
    net::connect_unspec,
    process::{PTracer, Pid, set_ptracer},
    thread::gettid,
};

/// Dropping it ends the process without a reset.
pub struct Watchdog {
    process: Child,
    /// Its end of file tells the watchdog that this process has ended.
    channel: UnixStream,
}

impl Watchdog {
    /// The watchdog traces a thread that exits at once, and never reaps it. The kernel then reports
    /// the end of this process only after the watchdog's, so a parent's FIN cannot precede the reset.
    pub fn start() -> io::Result<Self> {
        let (id_sender, id_receiver) = mpsc::channel();
        let (_exit_sender, exit_receiver) = mpsc::channel::<()>();
        thread::Builder::new().spawn(move || {
            let _ = id_sender.send(gettid());
            let _ = exit_receiver.recv();
        })?;
        let thread_id = id_receiver.recv().map_err(io::Error::other)?;
        let (channel, remote_channel) = UnixStream::pair()?;
        let process = Command::new("/proc/self/exe")
            .args(["connect-watchdog", &thread_id.to_string()])
            .stdin(OwnedFd::from(remote_channel))
            .stderr(Stdio::null())
            // `timeout` signals a whole process group.
            .process_group(0)
            .spawn()?;
        let mut watchdog = Self { process, channel };
        // Only the Yama security module needs this, and it fails without that.
        let _ = set_ptracer(PTracer::ProcessID(Pid::from_child(&watchdog.process)));
        watchdog.channel.write_all(&[0])?;
        watchdog.channel.read_exact(&mut [0])?;
        Ok(watchdog)
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// The main function of the process that [`Watchdog::start`] starts for its thread `thread_id`.
pub fn run_watchdog(thread_id: i32) -> io::Result<()> {
    let mut channel = io::stdin();
    if channel.read_exact(&mut [0]).is_ok() {
        // Where tracing is forbidden, the reset races with the parent.
        let thread_id = nix::unistd::Pid::from_raw(thread_id);
        let _ = ptrace::seize(thread_id, ptrace::Options::empty());
        let _ = rustix::io::write(&channel, &[0]);
        let _ = channel.read_to_end(&mut Vec::new());
    }
    Ok(connect_unspec(io::stdout())?)
}
