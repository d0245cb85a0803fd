//! Configures and starts the nodes of a loopback network.

use std::{fs, net::SocketAddr, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use finchway_config::NodeKind;
use nix::sys::signal::Signal;
use serde_json::json;

use super::{
    arguments::UpArguments,
    manifest::{Manifest, ManifestEntry},
};
use crate::node::{Node, ReservedPort, stop_nodes};

const ROLES: [&str; 3] = ["guard", "middle", "exit"];
const LOOPBACK_EXIT_POLICY: [&str; 3] = ["accept 127.0.0.0/8:*", "accept [::1]:*", "reject *:*"];
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// Marks a node's directory as one that a later `testnet up` may replace.
const MARKER_FILE_NAME: &str = ".created-by-testnet-up";

/// Dropping the network stops its nodes.
#[derive(Default)]
pub struct Network {
    members: Vec<Member>,
    /// The first `ready_count` members have been seen ready.
    ready_count: usize,
    port_reservations: Vec<ReservedPort>,
}

struct Member {
    node: Node,
    entry: ManifestEntry,
}

impl Network {
    pub fn start(arguments: &UpArguments) -> Result<Self> {
        let mut network = Self::default();
        for index in 0..arguments.authority_count {
            network.add_member(arguments, NodeKind::Directory, &format!("authority{index}"))?;
        }
        for index in 0..usize::from(arguments.relay_count) {
            network.add_relay(arguments, ROLES[index % ROLES.len()], index / ROLES.len())?;
        }
        for endpoint in &arguments.endpoints {
            let node_name = format!("endpoint-{}", endpoint.name.to_ascii_lowercase());
            let member = network.add_member(arguments, NodeKind::Endpoint, &node_name)?;
            member.node.set_key("forward", endpoint.forward);
            member.entry.name.clone_from(&endpoint.name);
            member.entry.hostname = Some(format!("{}.finch", endpoint.name));
        }
        for index in 0..arguments.client_count {
            network.add_member(arguments, NodeKind::Client, &format!("client{index}"))?;
        }
        network.configure_peers();
        network.start_members(|kind| kind != NodeKind::Client)?;
        Ok(network)
    }

    /// A client that starts before the relays know each other sees circuits fail, and then avoids
    /// those relays for a while.
    pub fn start_clients(&mut self) -> Result<()> {
        self.start_members(|kind| kind == NodeKind::Client)
    }

    /// Returns a started node that cannot use every relay yet, and fails if any node has exited.
    pub fn find_unready_node(&mut self) -> Result<Option<&Node>> {
        for member in &mut self.members {
            member.node.check_running()?;
        }
        let relay_count = self.list_entries(NodeKind::Relay).count();
        let unchecked_members = self.members[self.ready_count..].iter();
        self.ready_count += unchecked_members
            .take_while(|member| member.is_ready(relay_count))
            .count();
        let node = self
            .members
            .get(self.ready_count)
            .map(|member| &member.node);
        Ok(node.filter(|node| node.get_pid().is_some()))
    }

    pub fn reap_exited_nodes(&mut self) {
        self.members.retain_mut(|Member { node, .. }| {
            let status = node.poll_exit();
            status
                .inspect(|status| tracing::warn!("{} exited ({status})", node.name))
                .is_none()
        });
    }

    pub fn create_manifest(&self) -> Manifest {
        let collect_entries = |kind| self.list_entries(kind).cloned().collect();
        Manifest {
            version: Manifest::VERSION,
            authorities: collect_entries(NodeKind::Directory),
            relays: collect_entries(NodeKind::Relay),
            clients: collect_entries(NodeKind::Client),
            endpoints: collect_entries(NodeKind::Endpoint),
        }
    }

    fn start_members(&mut self, is_selected: impl Fn(NodeKind) -> bool) -> Result<()> {
        for Member { node, entry } in &mut self.members {
            if is_selected(node.kind) {
                node.start()?;
                entry.pid = node.get_pid().expect("the node has been started");
            }
        }
        Ok(())
    }

    fn add_relay(&mut self, arguments: &UpArguments, role: &str, index: usize) -> Result<()> {
        let member = self.add_member(arguments, NodeKind::Relay, &format!("{role}{index}"))?;
        member.entry.role = Some(role.to_owned());
        member.node.set_key("roles", [role]);
        if role == "exit" {
            member.node.set_key("exit_policy", LOOPBACK_EXIT_POLICY);
            member.node.set_key("datagram_policy", LOOPBACK_EXIT_POLICY);
        }
        if let Some(rate) = arguments.bandwidth_rate {
            member.node.set_key("bandwidth_rate", rate);
        }
        Ok(())
    }

    fn add_member(
        &mut self,
        arguments: &UpArguments,
        kind: NodeKind,
        name: &str,
    ) -> Result<&mut Member> {
        ensure!(
            self.members.iter().all(|member| member.node.name != name),
            "two nodes are named {name}"
        );
        create_empty_directory(&arguments.output_directory.join(name))?;
        let mut node = Node::create(&arguments.output_directory, name, kind)?;
        let (address, metrics_address) = (self.reserve_port()?, self.reserve_port()?);
        let is_client = kind == NodeKind::Client;
        node.set_key(if is_client { "socks_listen" } else { "listen" }, address);
        node.set_key("metrics_listen", metrics_address);
        if let Some(scheduler) = arguments.scheduler
            && kind != NodeKind::Directory
        {
            node.set_key("scheduler", scheduler);
        }
        let entry = ManifestEntry {
            name: name.to_owned(),
            role: None,
            pid: 0,
            address: (!is_client).then_some(address),
            socks_address: is_client.then_some(address),
            hostname: None,
            metrics_address,
            identity: node.identity,
            config: node.get_config_path(),
        };
        Ok(self.members.push_mut(Member { node, entry }))
    }

    /// Sets the keys that name other nodes, which is possible only once all of them have identities.
    fn configure_peers(&mut self) {
        let manifest = self.create_manifest();
        let [authorities, relays] = [&manifest.authorities, &manifest.relays].map(|entries| {
            Vec::from_iter(
                (entries.iter())
                    .map(|entry| json!({ "address": entry.address, "identity": entry.identity })),
            )
        });
        let endpoints: Vec<_> = (manifest.endpoints.iter())
            .map(|entry| {
                json!({
                    "hostname": entry.hostname,
                    "address": entry.address,
                    "identity": entry.identity,
                    "allow_any_program": true,
                })
            })
            .collect();
        let clients: Vec<_> = manifest
            .clients
            .iter()
            .map(|entry| entry.identity)
            .collect();
        for Member { node, .. } in &mut self.members {
            match node.kind {
                NodeKind::Endpoint => node.set_key("authorized_clients", &clients),
                _ => node.set_key("authorities", &authorities),
            };
            if node.kind == NodeKind::Client {
                node.set_key("fallback_caches", &relays);
            }
            if node.kind == NodeKind::Client && !endpoints.is_empty() {
                node.set_key("endpoints", &endpoints);
            }
        }
    }

    fn list_entries(&self, kind: NodeKind) -> impl Iterator<Item = &ManifestEntry> {
        let members = self
            .members
            .iter()
            .filter(move |member| member.node.kind == kind);
        members.map(|member| &member.entry)
    }

    fn reserve_port(&mut self) -> Result<SocketAddr> {
        let port = ReservedPort::reserve().context("cannot reserve a loopback port")?;
        Ok(self.port_reservations.push_mut(port).address)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        let nodes = self.members.iter_mut().map(|member| &mut member.node);
        stop_nodes(nodes, Signal::SIGINT, STOP_TIMEOUT);
    }
}

impl Member {
    fn is_ready(&self, relay_count: usize) -> bool {
        let address = self.entry.metrics_address;
        let lists_every_relay = || {
            finchway_metrics::fetch_metrics(address).is_ok_and(|metrics| {
                metrics.sum_samples("finchway_directory_relays") >= relay_count as f64
            })
        };
        let needs_relay_list = matches!(self.node.kind, NodeKind::Relay | NodeKind::Client);
        finchway_metrics::is_ready(address) && (!needs_relay_list || lists_every_relay())
    }
}

/// Replaces the directory of an earlier network's node, whose cached relay lists name other ports.
fn create_empty_directory(path: &Path) -> Result<()> {
    let marker_path = path.join(MARKER_FILE_NAME);
    if marker_path.exists() {
        fs::remove_dir_all(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    fs::create_dir(path)
        .and_then(|()| fs::write(marker_path, ""))
        .with_context(|| format!("cannot create node directory {}", path.display()))
}
