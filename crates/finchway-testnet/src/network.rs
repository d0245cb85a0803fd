//! The emulated network: a star of hosts, each behind its own shaping router.
//!
//! ```text
//! host ── router (uplink and downlink tbf, netem) ── core (delay line) ── router ── host
//! ```

mod delay_line;
mod delay_queue;
mod fault;
mod frame;
mod host;
mod impairment;
mod namespace;
mod regions;
mod shaping;
mod tunnel;
mod wiring;

use std::collections::HashSet;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};

use crate::fault::StallSchedule;
use crate::records::{DelayLineRecords, TunnelRecords};
use crate::scenario::{Change, NodeKind, QueueKind, Scenario};
use crate::timeline::Clock;
use delay_line::{DelayLine, Routes};
pub use host::{Attachment, Host, Port};
pub use impairment::LinkImpairments;
pub use namespace::Namespace;
pub use shaping::{DOWNLINK_DEVICE, UPLINK_DEVICE};
pub use tunnel::Tunnel;

const NETWORK_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 0);

pub struct Network {
    /// One host per node, in the order of [`Scenario::list_nodes`].
    pub all_hosts: Vec<Arc<Host>>,
    /// The hosts that this machine runs.
    pub hosts: Vec<Arc<Host>>,
    /// Joins the routers. `None` on a loopback network.
    pub core: Option<Namespace>,
    /// Present if the kernel lacks netem, or the network needs more than netem on each uplink.
    delay_line: Option<DelayLine>,
    tunnel: Option<Arc<Tunnel>>,
}

impl Network {
    /// Builds the scenario's topology. The process must be inside the sandbox.
    pub fn create(scenario: &Scenario, seed: u64) -> Result<Self> {
        Self::create_share(scenario, seed, None)
    }

    /// Like [`Self::create`], but leaves out the hosts that are behind `tunnel`.
    pub fn create_share(scenario: &Scenario, seed: u64, tunnel: Option<Tunnel>) -> Result<Self> {
        let queues: HashSet<_> = scenario.nodes.iter().map(|group| group.queue).collect();
        for queue in queues {
            ensure!(
                queue == QueueKind::Fifo || has_qdisc(&queue.to_string())?,
                "`queue = \"{queue}\"` needs the module sch_{queue}, which this kernel lacks; \
                 load it, or use `finchway testnet sweep` in virtual time"
            );
        }
        let tunnel = tunnel.map(Arc::new);
        let core = Namespace::create()?;
        core.enable_forwarding()?;
        let mut hosts: Vec<Arc<Host>> = Vec::new();
        for node in scenario.list_nodes() {
            let link_owner = node.group.share_link_with.as_ref().and_then(|name| {
                hosts
                    .iter()
                    .find(|host| &host.node.name == name)?
                    .attachment
                    .as_ref()
            });
            let address = node.get_address(NETWORK_ADDRESS);
            let is_local = !tunnel
                .as_ref()
                .is_some_and(|tunnel| tunnel.is_remote(node.index));
            let attachment = is_local
                .then(|| wiring::attach_node(&core, &node, address, link_owner, scenario))
                .transpose()?;
            hosts.push(Arc::new(Host {
                node,
                address,
                is_local,
                attachment,
            }));
        }
        let needs_delay_line = tunnel.is_some()
            || !scenario.region_delays.is_empty()
            || scenario.has_delay_line_impairment()
            || !has_qdisc("netem")?;
        let delay_line = needs_delay_line
            .then(|| start_delay_line(&core, &hosts, scenario, seed, tunnel.clone()))
            .transpose()?;
        let network = Self {
            hosts: hosts.iter().filter(|host| host.is_local).cloned().collect(),
            all_hosts: hosts,
            tunnel,
            core: Some(core),
            delay_line,
        };
        network
            .hosts
            .iter()
            .try_for_each(|host| network.install_shaping(host))?;
        Ok(network)
    }

    /// Gives each node an unshaped loopback address, in a random range so that runs can coexist.
    pub fn create_on_loopback(scenario: &Scenario) -> Self {
        let network_address = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 0);
        let nodes = scenario.list_nodes().into_iter();
        let hosts: Vec<_> = nodes
            .map(|node| {
                Arc::new(Host {
                    address: node.get_address(network_address),
                    node,
                    is_local: true,
                    attachment: None,
                })
            })
            .collect();
        Self {
            all_hosts: hosts.clone(),
            hosts,
            tunnel: None,
            core: None,
            delay_line: None,
        }
    }

    /// Returns the hosts whose node or node group is named `selector`, on any machine.
    pub fn select_hosts(&self, selector: &str) -> impl Iterator<Item = &Arc<Host>> {
        self.all_hosts
            .iter()
            .filter(move |host| host.node.matches(selector))
    }

    /// Returns the hosts of `kind`, on any machine.
    pub fn list_hosts(&self, kind: NodeKind) -> impl Iterator<Item = &Arc<Host>> {
        self.all_hosts
            .iter()
            .filter(move |host| host.node.group.kind == kind)
    }

    pub fn apply_change(&self, change: &Change) -> Result<()> {
        if let Some(delay_line) = &self.delay_line {
            delay_line.apply_change(change);
        }
        let mut changed_devices = HashSet::new();
        for link in self
            .select_hosts(&change.node)
            .filter_map(|host| host.get_link())
        {
            link.shaping.lock().apply_change(change);
            changed_devices.insert(&link.core_device);
        }
        let is_affected = |host: &&Arc<Host>| {
            host.get_link()
                .is_some_and(|link| changed_devices.contains(&link.core_device))
        };
        self.hosts
            .iter()
            .filter(is_affected)
            .try_for_each(|host| self.install_shaping(host))
    }

    /// Holds each host's packets during its `stalls`, in both directions.
    pub fn set_stalls(&self, stalls: StallSchedule, clock: Clock) -> Result<()> {
        if let Some(delay_line) = &self.delay_line {
            delay_line.set_stalls(stalls.shift_times(UNIX_EPOCH.elapsed()? - clock.now()));
        }
        Ok(())
    }

    /// Returns the delay line's statistics since the previous call, which are empty under netem.
    pub fn take_delay_line_records(&self) -> DelayLineRecords {
        self.delay_line
            .as_ref()
            .map(DelayLine::take_records)
            .unwrap_or_default()
    }

    /// Returns the tunnel's statistics since the previous call.
    pub fn take_tunnel_records(&self, clock: Clock) -> TunnelRecords {
        let records = self
            .tunnel
            .as_ref()
            .map(|tunnel| tunnel.take_records(clock));
        records.unwrap_or_default()
    }

    /// Returns `None` in a run without `--machines`.
    pub fn get_machine_index(&self) -> Option<usize> {
        Some(self.tunnel.as_ref()?.own_index)
    }

    fn install_shaping(&self, host: &Host) -> Result<()> {
        let Some(Attachment { namespace, link }) = &host.attachment else {
            return Ok(());
        };
        let shaping = *link.shaping.lock();
        if host.node.group.share_link_with.is_none() {
            namespace.run_batch("tc", &shaping.format_host_commands())?;
            let commands = shaping.format_router_commands(self.delay_line.is_none());
            link.router.run_batch("tc", &commands)?;
        }
        Ok(())
    }
}

fn has_qdisc(name: &str) -> Result<bool> {
    let command = format!("qdisc add dev lo root {name}\n");
    Ok(Namespace::create()?.run_batch("tc", &command).is_ok())
}

fn start_delay_line(
    core: &Namespace,
    hosts: &[Arc<Host>],
    scenario: &Scenario,
    seed: u64,
    tunnel: Option<Arc<Tunnel>>,
) -> Result<DelayLine> {
    // Loss toward one host concerns the packets of all others.
    let is_every_link_impaired = scenario.has_delay_line_impairment();
    let impaired_links: Vec<_> = hosts
        .iter()
        .filter_map(|host| {
            let link = host.get_link()?;
            let mut changes = scenario.changes.iter();
            let is_impaired = is_every_link_impaired
                || link.shaping.lock().impairment.affects_sent_packets()
                || changes.any(|change| host.node.matches(&change.node));
            is_impaired.then_some(link)
        })
        .collect();
    if let [link] = impaired_links[..]
        && scenario.nodes.iter().any(|group| group.peers.is_some())
    {
        return start_delay_line_before_router(&link.router, scenario, seed);
    }
    let impaired_devices = impaired_links.iter().map(|link| link.core_device.as_str());
    core.run_batch("ip", &wiring::format_delay_line_commands(impaired_devices))?;
    let devices = hosts.iter().map(|host| Some(&host.get_link()?.core_device));
    let routes = core.enter(|| Routes::resolve(devices, tunnel))?;
    core.enter(|| DelayLine::start(scenario, seed, routes))
}

/// A veth pair delivers a packet inside the sender's system call. With the delay first, the CPU time
/// of the relay under test includes neither its router nor tbf's timer interrupt for each packet.
fn start_delay_line_before_router(
    router: &Namespace,
    scenario: &Scenario,
    seed: u64,
) -> Result<DelayLine> {
    let (device, node_count) = ("delayed0".to_owned(), scenario.list_nodes().len());
    router.run_batch("ip", &wiring::format_router_delay_commands(&device))?;
    router.enter(|| {
        let routes = Routes::resolve(std::iter::repeat_n(Some(&device), node_count), None)?;
        DelayLine::start(scenario, seed, routes)
    })
}
