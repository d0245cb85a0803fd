//! A process of the system under test, on its emulated host.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::cpu_quota::CpuQuota;
use crate::network::Host;
use crate::node::Node;
use crate::scenario::{NodeKind, Role};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A daemon and the host that it runs on. Dropping it kills the process.
pub struct Daemon<'a> {
    pub host: &'a Host,
    pub node: Node,
    /// Measured in a cold start.
    pub(super) ready_time: Option<Duration>,
    /// Declared after `node`, because only a cgroup without a process can be removed.
    pub(super) _cpu_quota: Option<CpuQuota>,
}

impl Daemon<'_> {
    pub fn start(&mut self) -> Result<()> {
        self.host.enter(|| self.node.start())
    }

    pub fn get_kind(&self) -> NodeKind {
        self.host.node.group.kind
    }

    /// Polls `condition`. `description` completes the sentence "NAME is not ...".
    pub fn wait_until(
        &mut self,
        description: &str,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<()> {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        while !condition(self) {
            self.node.check_running()?;
            ensure!(
                Instant::now() < deadline,
                "{} is not {description} after {STARTUP_TIMEOUT:?}:\n{}",
                self.node.name,
                self.node.read_log_tail()
            );
            thread::sleep(STARTUP_POLL_INTERVAL);
        }
        Ok(())
    }
}

pub fn select_daemons<'a, 'b>(
    daemons: &'a mut [Daemon<'b>],
    kind: NodeKind,
) -> impl Iterator<Item = &'a mut Daemon<'b>> {
    daemons
        .iter_mut()
        .filter(move |daemon| daemon.get_kind() == kind)
}

/// Returns the indices in `daemons` of the relays that `client` may use as `role`.
pub fn list_allowed_relays(
    daemons: &[Daemon],
    client: &Host,
    role: Role,
) -> impl Iterator<Item = usize> {
    (0..daemons.len()).filter(move |&index| {
        client
            .node
            .group
            .allows_relay(role, &daemons[index].host.node)
    })
}
