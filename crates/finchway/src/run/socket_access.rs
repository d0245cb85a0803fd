//! Lets the program reach a Unix socket's file only if the run has bound it, or the user allows it.
//!
//! A network namespace does not cover those sockets. Through them, nscd, systemd-resolved, a running
//! browser or an ssh master would use the host's network on the program's behalf.

mod blocking_call;
mod bound_files;
mod caller;
mod filter;
mod send;
mod shared_tables;
mod supervisor;
mod system_call;

use std::os::fd::OwnedFd;

use anyhow::{Context, Result};
use landlock::{
    AccessFs, CompatLevel, Compatible, PathBeneath, PathFd, Ruleset, RulesetAttr, RulesetCreated,
    RulesetCreatedAttr,
};

use self::supervisor::SupervisorHandle;
use super::mounts::isolate_directories;

pub enum SocketGuard {
    /// Since Linux 7.1. It costs nothing and has no race, but the kernel then forbids all mounts.
    Landlock(RulesetCreated),
    /// A process executes each `connect`, and each send that could reach a path. See `journal/bugs/k45-host-sockets.md`.
    Seccomp(SupervisorHandle),
}

impl SocketGuard {
    /// Each of `allowed_files` is a socket, or a directory of sockets. The process must have one thread.
    pub fn prepare(allowed_files: Vec<OwnedFd>, allows_mounts: bool) -> Result<Self> {
        // Landlock denies a move between directories unless a rule has `Refer`.
        let ruleset = Ruleset::default()
            .set_compatibility(CompatLevel::HardRequirement)
            .handle_access(AccessFs::ResolveUnix | AccessFs::Refer);
        match ruleset {
            Ok(ruleset) if !allows_mounts => add_rules(ruleset, allowed_files)
                .map(Self::Landlock)
                .context("cannot create the Landlock rules"),
            _ => {
                isolate_directories(&allowed_files)
                    .context("cannot mount a directory of --allow-socket")?;
                (SupervisorHandle::start(allowed_files).map(Self::Seccomp)).context(
                "cannot list the Unix sockets to restrict; the kernel needs the module unix_diag",
            )
            }
        }
    }

    /// Applies to the calling thread, which is in the run's network namespace, and to its descendants.
    pub fn restrict_thread(self) -> Result<()> {
        match self {
            Self::Landlock(ruleset) => {
                (ruleset.restrict_self().map(drop)).context("cannot apply the Landlock rules")
            }
            Self::Seccomp(supervisor) => supervisor.supervise_thread().context(
                "cannot restrict the program's Unix sockets; the host needs Landlock of Linux 7.1, \
                 or seccomp notifications and a kernel.yama.ptrace_scope below 3",
            ),
        }
    }
}

fn add_rules(ruleset: Ruleset, allowed_files: Vec<OwnedFd>) -> Result<RulesetCreated> {
    let move_rule = PathBeneath::new(PathFd::new("/")?, AccessFs::Refer);
    let mut ruleset = ruleset.create()?.add_rule(move_rule)?;
    for file in allowed_files {
        ruleset = ruleset.add_rule(PathBeneath::new(file, AccessFs::ResolveUnix))?;
    }
    Ok(ruleset)
}
