//! Starts the relay implementation under test on an emulated network.

mod cpu_quota;
mod daemon;
mod finchway;
mod tor;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};

use crate::experiment::{Experiment, System};
use crate::network::{Host, Network};
use crate::node::Node;
use crate::scenario::NodeKind;
use crate::threads::is_large_network;
use cpu_quota::CpuQuota;
pub use daemon::Daemon;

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
            NodeKind::Client | NodeKind::Service => finchway_config::NodeKind::Client,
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
        let cpu_quota = host.node.group.cpu_quota.map(CpuQuota::new).transpose()?;
        node.launcher
            .extend(cpu_quota.iter().flat_map(CpuQuota::format_launcher));
        let niceness = compute_niceness(host, network);
        if niceness > 0 {
            let launcher = ["nice", "-n", &niceness.to_string()];
            node.launcher.extend(launcher.map(Into::into));
        }
        if !host.node.group.window_privilege {
            let launcher = ["setpriv", "--bounding-set=-net_admin"];
            node.launcher.extend(launcher.map(Into::into));
        }
        daemons.push(Daemon {
            host,
            node,
            ready_time: None,
            _cpu_quota: cpu_quota,
        });
    }
    match system {
        System::Finchway => finchway::start_network(&mut daemons, network, experiment)?,
        System::Tor | System::TorTuned => tor::start_network(&mut daemons, experiment)?,
    }
    Ok(daemons)
}

/// Gives a large group of clients the CPU weight of four processes. Hundreds of clients that wake
/// together would otherwise preempt the delay line and the relays for over 100 ms.
fn compute_niceness(host: &Host, network: &Network) -> u8 {
    /// All daemons depend on the threads of the delay line and the tunnel, which must not queue
    /// behind hundreds of them.
    const LARGE_NETWORK_NICENESS: u8 = 10;

    let client_count = network
        .hosts
        .iter()
        .filter(|member| member.node.group.name == host.node.group.name)
        .filter(|member| member.node.group.kind == NodeKind::Client)
        .count();
    let is_large = network.get_machine_index().is_some() || is_large_network(network.hosts.len());
    // Each step of niceness divides the weight by 1.25.
    (client_count as f64 / 4.0).log(1.25) as u8 + u8::from(is_large) * LARGE_NETWORK_NICENESS
}

pub fn collect_ready_times(daemons: &[Daemon]) -> BTreeMap<String, Duration> {
    daemons
        .iter()
        .filter_map(|daemon| Some((daemon.node.name.clone(), daemon.ready_time?)))
        .collect()
}
