//! Re-executes the command as process 1 of new user, PID, mount and network namespaces.
//!
//! The user namespace grants the right to build networks without root. The PID namespace makes the
//! kernel kill every daemon when the run ends, even by SIGKILL. The network namespace has no
//! interface, so no packet can leave the machine and concurrent runs cannot collide.

use std::process::{Command, ExitCode};
use std::{env, fs};

use anyhow::{Context, Result};
use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use nix::unistd::{getegid, geteuid};

const SANDBOX_VARIABLE: &str = "FINCHWAY_TESTNET_SANDBOX";

/// Runs `body` in the sandbox and returns its exit code.
///
/// The process must be single-threaded. Everything before this call runs twice: once in the
/// original process, and once in the re-executed one.
pub fn run_in_sandbox(body: impl FnOnce() -> Result<ExitCode>) -> Result<ExitCode> {
    if !is_inside_sandbox() {
        return spawn_sandbox();
    }
    set_pdeathsig(Signal::SIGKILL)?;
    unshare(CloneFlags::CLONE_NEWNS | CloneFlags::CLONE_NEWNET)
        .context("cannot create the mount and network namespaces")?;
    let flags = MsFlags::MS_NOSUID | MsFlags::MS_NODEV | MsFlags::MS_NOEXEC;
    mount(Some("proc"), "/proc", Some("proc"), flags, None::<&str>)
        .context("cannot mount /proc in the PID namespace")?;
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;
    body()
}

/// Returns whether this is the re-executed process.
pub fn is_inside_sandbox() -> bool {
    std::process::id() == 1 && env::var_os(SANDBOX_VARIABLE).is_some()
}

/// Returns `PATH` with the directories of `tc` and `tor`, which Debian omits for ordinary users.
pub fn get_search_path() -> String {
    format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap_or_default())
}

fn spawn_sandbox() -> Result<ExitCode> {
    enter_user_namespace().context(
        "cannot create a user namespace; run as root or enable unprivileged user namespaces",
    )?;
    let status = Command::new(env::current_exe()?)
        .args(env::args_os().skip(1))
        .env(SANDBOX_VARIABLE, "1")
        .env("PATH", get_search_path())
        .status()?;
    let code = status
        .code()
        .with_context(|| format!("the sandbox ended with {status}"))?;
    Ok(ExitCode::from(code as u8))
}

fn enter_user_namespace() -> Result<()> {
    let (user_id, group_id) = (geteuid(), getegid());
    unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWPID)?;
    fs::write("/proc/self/uid_map", format!("0 {user_id} 1"))?;
    fs::write("/proc/self/setgroups", "deny")?;
    Ok(fs::write("/proc/self/gid_map", format!("0 {group_id} 1"))?)
}
