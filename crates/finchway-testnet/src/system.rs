//! Starts the relay implementation under test on an emulated network.

mod finchway;
mod tor;

use std::collections::BTreeMap;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};

use crate::experiment::{Experiment, System};
use crate::network::{Host, Network};
use crate::node::Node;
use crate::scenario::{NodeKind, Role};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A daemon and the host that it runs on. Dropping it kills the process.
pub struct Daemon<'a> {
    pub host: &'a Host,
    pub node: Node,
    /// Measured in a cold start.
    ready_time: Option<Duration>,
}

/// Starts a daemon for every node except servers, and waits until all clients are ready.
pub fn start_daemons<'a>(
    experiment: &Experiment,
    network: &'a Network,
    directory: &Path,
) -> Result<Vec<Daemon<'a>>> {
    let system = experiment.system;
    let mut daemons = Vec::new();
    for host in &network.hosts {
        let kind = match host.node.group.kind {
            NodeKind::Authority => finchway_config::NodeKind::Directory,
            NodeKind::Relay => finchway_config::NodeKind::Relay,
            NodeKind::Client => finchway_config::NodeKind::Client,
            NodeKind::Endpoint if system == System::Finchway => finchway_config::NodeKind::Endpoint,
            NodeKind::Endpoint => bail!("{system} has no endpoints, but {} is one", host.node.name),
            NodeKind::Server if host.node.group.peers.is_some() && system != System::Finchway => {
                bail!(
                    "the peers on {} do not implement the protocol of {system}",
                    host.node.name
                )
            }
            NodeKind::Server => continue,
        };
        ensure!(
            system == System::Finchway || host.node.group.clients_per_process == 1,
            "{system} does not support clients_per_process"
        );
        let key = experiment.derive_identity_key(&host.node.name);
        let mut node = Node::create_with_key(directory, &host.node.name, kind, key)?;
        node.niceness = compute_niceness(host, network);
        daemons.push(Daemon {
            host,
            node,
            ready_time: None,
        });
    }
    match system {
        System::Finchway => finchway::start_network(&mut daemons, network, experiment)?,
        System::Tor | System::TorTuned => tor::start_network(&mut daemons, system)?,
    }
    Ok(daemons)
}

/// Gives a large group of clients the CPU weight of four processes. Hundreds of clients that wake
/// together would otherwise preempt the delay line and the relays for over 100 ms.
fn compute_niceness(host: &Host, network: &Network) -> u8 {
    /// All daemons of a machine depend on its tunnel threads, which must not queue behind them.
    const DISTRIBUTED_NICENESS: u8 = 10;

    let client_count = network
        .hosts
        .iter()
        .filter(|member| member.node.group.name == host.node.group.name)
        .filter(|member| member.node.group.kind == NodeKind::Client)
        .count();
    // Each step of niceness divides the weight by 1.25.
    (client_count as f64 / 4.0).log(1.25) as u8
        + network
            .get_machine_index()
            .map_or(0, |_| DISTRIBUTED_NICENESS)
}

pub fn collect_ready_times(daemons: &[Daemon]) -> BTreeMap<String, Duration> {
    daemons
        .iter()
        .filter_map(|daemon| Some((daemon.node.name.clone(), daemon.ready_time?)))
        .collect()
}

impl Daemon<'_> {
    pub fn start(&mut self) -> Result<()> {
        self.host.enter(|| self.node.start())
    }

    pub fn get_kind(&self) -> NodeKind {
        self.host.node.group.kind
    }

    /// Waits until this Finchway daemon is ready and knows `relay_count` relays.
    pub fn wait_until_ready(&mut self, relay_count: usize) -> Result<()> {
        self.wait_until("ready", |daemon| finchway::is_ready(daemon, relay_count))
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

fn select_daemons<'a, 'b>(
    daemons: &'a mut [Daemon<'b>],
    kind: NodeKind,
) -> impl Iterator<Item = &'a mut Daemon<'b>> {
    daemons
        .iter_mut()
        .filter(move |daemon| daemon.get_kind() == kind)
}

/// Returns the indices in `daemons` of the relays that `client` may use as `role`.
fn list_allowed_relays(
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
