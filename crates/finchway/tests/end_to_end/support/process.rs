//! Runs commands with a timeout, and leaves no process behind.

use std::{
    ffi::OsStr,
    fs,
    path::Path,
    process::{Child, Command, ExitStatus},
    time::Duration,
};

use finchway_testnet::node::EXIT_WITH_PARENT_VARIABLE;
use rustix::{
    process::{Pid, Signal, kill_process},
    thread::{CapabilitySet, capabilities},
};
use tempfile::NamedTempFile;

use super::{TIMEOUT, wait_until};

pub const FINCHWAY: &str = env!("CARGO_BIN_EXE_finchway");

/// Creates a command that is killed after [`TIMEOUT`] and sees no proxy variables.
pub fn create_command(program: impl AsRef<OsStr>) -> Command {
    create_command_with_timeout(program, TIMEOUT)
}

pub fn create_command_with_timeout(program: impl AsRef<OsStr>, timeout: Duration) -> Command {
    let mut command = Command::new("timeout");
    command.arg(timeout.as_secs().to_string()).arg(program);
    command
        .env_clear()
        .envs(std::env::vars_os().filter(|(name, _)| name == "PATH"));
    command
}

/// Creates a command for `finchway` with only the capability that the package's unit grants.
pub fn create_unprivileged_command() -> Command {
    if !capabilities(None)
        .unwrap()
        .effective
        .contains(CapabilitySet::SETPCAP)
    {
        return Command::new(FINCHWAY);
    }
    let mut command = Command::new("setpriv");
    command
        .args(
            ["--bounding-set", "--inh-caps", "--ambient-caps"]
                .map(|option| format!("{option}=-all,+net_bind_service")),
        )
        .arg(FINCHWAY);
    command
}

pub trait CommandExt {
    /// Asserts exit status 0 and returns standard output.
    fn read_output(&mut self) -> Vec<u8>;

    /// Asserts `expected_status` and returns standard error.
    fn read_error(&mut self, expected_status: i32) -> String;

    #[track_caller]
    fn read_text(&mut self) -> String {
        String::from_utf8(self.read_output()).unwrap()
    }
}

impl CommandExt for Command {
    #[track_caller]
    fn read_output(&mut self) -> Vec<u8> {
        run_to_completion(self, 0).0
    }

    #[track_caller]
    fn read_error(&mut self, expected_status: i32) -> String {
        run_to_completion(self, expected_status).1
    }
}

#[track_caller]
fn run_to_completion(command: &mut Command, expected_status: i32) -> (Vec<u8>, String) {
    let output = command.output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(
        output.status.code(),
        Some(expected_status),
        "{command:?}\n{errors}"
    );
    (output.stdout, errors)
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

/// Returns from a `STOP` only once it is in effect. The kernel gives the signal to one thread, and
/// the others keep running until that one is scheduled.
pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    if signal == Signal::STOP {
        wait_until("all threads have stopped", || {
            let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
            threads.all(|thread| {
                fs::read_to_string(thread.unwrap().path().join("status"))
                    .is_ok_and(|status| status.contains("(stopped)") || status.contains("(zombie)"))
            })
        });
    }
}

/// A zombie counts as exited, because a container's first process may never reap an orphan.
pub fn is_running(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| {
        let is_last_thread = status.contains("Threads:\t1\n");
        !(is_last_thread && status.contains("(zombie)"))
    })
}

/// A `finchway` process in the background. Dropping it kills it.
pub struct BackgroundProcess {
    child: Child,
    log_file: NamedTempFile,
}

impl BackgroundProcess {
    pub fn spawn(command: &mut Command) -> Self {
        let log_file = NamedTempFile::new().unwrap();
        let clone_log = || log_file.as_file().try_clone().unwrap();
        command
            .env(EXIT_WITH_PARENT_VARIABLE, "1")
            .env("FINCHWAY_LOG_LEVEL", "debug");
        let child = command
            .stdout(clone_log())
            .stderr(clone_log())
            .spawn()
            .unwrap();
        Self { child, log_file }
    }

    pub fn start_daemon(kind: &str, config_path: &Path) -> Self {
        Self::spawn(
            create_unprivileged_command()
                .args([kind, "--config"])
                .arg(config_path),
        )
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(&self.log_file).unwrap()
    }

    #[track_caller]
    pub fn assert_running(&self) {
        assert!(
            is_running(self.child.id()),
            "the process exited:\n{}",
            self.read_log()
        );
    }

    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        send_signal(self.child.id(), signal);
        wait_until("the process exits", || !is_running(self.child.id()));
        self.child.wait().unwrap()
    }
}

/// A daemon under `strace`, which would hold its stalled thread even after SIGKILL.
pub struct TracedProcess(pub BackgroundProcess);

impl Drop for TracedProcess {
    fn drop(&mut self) {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0.get_pid()));
        let status = status.unwrap_or_default();
        let tracer_pid = status
            .lines()
            .find_map(|line| line.strip_prefix("TracerPid:")?.trim().parse().ok());
        if let Some(pid @ 1..) = tracer_pid {
            send_signal(pid, Signal::KILL);
        }
    }
}

impl Drop for BackgroundProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
