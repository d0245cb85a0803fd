//! An anonymous network namespace, which exists while a descriptor, socket or process refers to it.

use std::fs::{self, File};
use std::os::fd::AsRawFd;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};

const CURRENT_NAMESPACE_PATH: &str = "/proc/thread-self/ns/net";

#[derive(Debug)]
pub struct Namespace(File);

impl Namespace {
    pub fn create() -> Result<Self> {
        let original = File::open(CURRENT_NAMESPACE_PATH)?;
        unshare(CloneFlags::CLONE_NEWNET).context("cannot create a network namespace")?;
        let created = File::open(CURRENT_NAMESPACE_PATH);
        setns(original, CloneFlags::CLONE_NEWNET)?;
        Ok(Self(created?))
    }

    /// Runs `action` with the calling thread in this namespace.
    ///
    /// Sockets and processes that `action` creates stay in the namespace.
    pub fn enter<T>(&self, action: impl FnOnce() -> Result<T>) -> Result<T> {
        let original = File::open(CURRENT_NAMESPACE_PATH)?;
        setns(&self.0, CloneFlags::CLONE_NEWNET)?;
        let result = action();
        setns(original, CloneFlags::CLONE_NEWNET)?;
        result
    }

    /// Returns a path that `ip` accepts as a `netns` argument.
    pub fn get_path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Runs `program` (`ip` or `tc`) in this namespace on `commands`, one per line.
    pub fn run_batch(&self, program: &str, commands: &str) -> Result<()> {
        if commands.is_empty() {
            return Ok(());
        }
        let command = duct::cmd!(program, "-batch", "-").stdin_bytes(commands);
        let output = self.enter(|| {
            let output = command.stderr_capture().unchecked().run();
            output.with_context(|| format!("cannot run `{program}`, which is part of iproute2"))
        })?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "`{program}` failed: {message}{commands}"
        );
        Ok(())
    }

    /// Enables IPv4 forwarding without the per-packet lookups that a router does not need.
    pub fn enable_forwarding(&self) -> Result<()> {
        self.set_ipv4_sysctls(&[
            ("ip_forward", "1"),
            // A router has no sockets to look up.
            ("ip_early_demux", "0"),
            ("conf/all/rp_filter", "0"),
            ("conf/default/rp_filter", "0"),
        ])
    }

    /// Sets keys below `net.ipv4` in this namespace.
    pub fn set_ipv4_sysctls(&self, settings: &[(&str, &str)]) -> Result<()> {
        self.enter(|| {
            settings.iter().try_for_each(|(key, value)| {
                let path = format!("/proc/sys/net/ipv4/{key}");
                fs::write(&path, value).with_context(|| format!("cannot write {path}"))
            })
        })
    }
}
