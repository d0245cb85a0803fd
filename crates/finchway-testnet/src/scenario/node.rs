//! The `[[nodes]]` tables of a scenario.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use finchway_config::{Rate, TimeSpan};
use serde::{Deserialize, Serialize};

/// `count` identical hosts, named `name` followed by an index.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeGroup {
    pub name: String,
    /// Further names that select these nodes. Several groups may have the same label.
    pub labels: Vec<String>,
    pub kind: NodeKind,
    pub count: usize,
    /// Absent means unshaped.
    pub uplink: Option<Rate>,
    pub downlink: Option<Rate>,
    /// The queueing discipline of each shaped direction.
    pub queue: QueueKind,
    /// The host requests ECN on the connections that it opens, and its fq_codel marks packets.
    pub ecn: bool,
    /// The host sets `net.ipv4.tcp_shrink_window`.
    pub shrink_window: bool,
    /// The `initcwnd` and `initrwnd` of the host's route, in segments. Absent means the kernel's.
    pub initcwnd: Option<u32>,
    pub shaper: ShaperLocation,
    /// The depth of each shaped direction's drop-tail FIFO, at its initial rate.
    pub fifo: TimeSpan,
    /// The depth of each shaper's token bucket. Below 1 ms, late kernel timers cost throughput.
    pub burst: TimeSpan,
    /// Added to every packet that the host sends.
    pub delay: TimeSpan,
    /// The upper bound of a uniformly distributed additional delay. Packets stay in order.
    pub jitter: TimeSpan,
    /// The share of the packets from the host that are lost, each independently.
    pub loss_percent: f64,
    /// The same for packets toward the host.
    pub inbound_loss_percent: f64,
    /// The share of the time in which the link loses all packets in both directions, as Wi-Fi does.
    pub burst_loss_percent: f64,
    /// The mean length of such a period. The lengths and the gaps are exponentially distributed.
    pub burst_loss_duration: TimeSpan,
    /// The share of the packets from the host that take `reorder_delay` longer, so that others pass them.
    pub reorder_percent: f64,
    pub reorder_delay: TimeSpan,
    /// The CPU time of the host's daemon, in cores, enforced by a cgroup as in a container.
    pub cpu_quota: Option<f64>,
    /// Selects the scenario's `region_delays` that apply to the host.
    pub region: Option<String>,
    /// Names an earlier node whose access link, with all its properties, these hosts also use.
    pub share_link_with: Option<String>,
    /// For a relay: the positions that it serves.
    pub roles: Vec<Role>,
    /// For an exit: whether it keeps `CAP_NET_ADMIN`, with which it can restore servers' windows.
    pub window_privilege: bool,
    /// For a client: selectors of the relays allowed in each position. Empty means any.
    pub guards: Vec<String>,
    pub middles: Vec<String>,
    pub exits: Vec<String>,
    /// For a client: the clients that each host's process runs, with separate guards and links.
    pub clients_per_process: usize,
    /// Additional keys for the Finchway daemon's configuration file.
    pub settings: toml::Table,
    /// For a host without a daemon: emulated neighbours of the scenario's only relay.
    pub peers: Option<PeerSettings>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum QueueKind {
    Fifo,
    FqCodel,
    Cake,
}

/// Where the uplink's rate limit and queue are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ShaperLocation {
    /// One hop from the host, like a modem.
    Router,
    /// On the host's own interface, where TCP small queues limit what each socket enqueues.
    Host,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct PeerSettings {
    /// Each peer has one link to the relay.
    pub count: usize,
    /// The peers are clients, and not listed relays.
    #[serde(default)]
    pub anonymous: bool,
    /// The idle circuits that these peers build are standbys, which count as a tenth of a circuit.
    #[serde(default)]
    pub standbys: bool,
    /// The offset from the start of the loaded phase at which the peers stop reading and writing.
    pub pause_at: Option<TimeSpan>,
}

impl Default for NodeGroup {
    fn default() -> Self {
        Self {
            name: String::new(),
            labels: Vec::new(),
            kind: NodeKind::Relay,
            count: 1,
            uplink: None,
            downlink: None,
            queue: QueueKind::Fifo,
            ecn: false,
            shrink_window: false,
            initcwnd: None,
            shaper: ShaperLocation::Router,
            fifo: TimeSpan(Duration::from_millis(100)),
            burst: TimeSpan(Duration::from_millis(1)),
            delay: TimeSpan::default(),
            jitter: TimeSpan::default(),
            loss_percent: 0.0,
            inbound_loss_percent: 0.0,
            burst_loss_percent: 0.0,
            burst_loss_duration: TimeSpan(Duration::from_millis(20)),
            reorder_percent: 0.0,
            reorder_delay: TimeSpan(Duration::from_millis(3)),
            cpu_quota: None,
            region: None,
            share_link_with: None,
            roles: Vec::new(),
            window_privilege: true,
            guards: Vec::new(),
            middles: Vec::new(),
            exits: Vec::new(),
            clients_per_process: 1,
            settings: toml::Table::new(),
            peers: None,
        }
    }
}

impl NodeGroup {
    /// Returns whether the link has an impairment that netem on its uplink cannot emulate.
    pub fn needs_delay_line(&self) -> bool {
        self.inbound_loss_percent + self.burst_loss_percent + self.reorder_percent > 0.0
    }

    /// Returns the selectors that restrict this client's choice for `role`.
    pub fn get_relay_selectors(&self, role: Role) -> &[String] {
        match role {
            Role::Guard => &self.guards,
            Role::Middle => &self.middles,
            Role::Exit => &self.exits,
        }
    }

    /// Returns whether this client may use `relay` in the position `role`.
    pub fn allows_relay(&self, role: Role, relay: &Node) -> bool {
        let selectors = self.get_relay_selectors(role);
        relay.group.roles.contains(&role)
            && (selectors.is_empty() || selectors.iter().any(|selector| relay.matches(selector)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum NodeKind {
    Authority,
    Relay,
    Client,
    /// A server whose streams terminate at a `finchway endpoint` on the same host.
    Endpoint,
    /// A server that a client on the same host publishes as a public hidden service.
    Service,
    /// A host without a daemon, used as a destination or as the source of a plain TCP flow.
    Server,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Role {
    Guard,
    Middle,
    Exit,
}

impl Role {
    /// The positions of a circuit, starting at the client.
    pub const PATH: [Self; 3] = [Self::Guard, Self::Middle, Self::Exit];
}

/// One member of a [`NodeGroup`].
#[derive(Clone, Debug)]
pub struct Node {
    /// The node's index among all nodes of the scenario.
    pub index: usize,
    pub name: String,
    pub group: Arc<NodeGroup>,
}

impl Node {
    /// Returns whether `selector` is the name of this node, or the name or a label of its group.
    pub fn matches(&self, selector: &str) -> bool {
        self.name == selector
            || self.group.name == selector
            || self.group.labels.iter().any(|label| label == selector)
    }

    /// Returns the name under which clients reach this node, if it is an endpoint.
    pub fn get_endpoint_hostname(&self) -> Option<String> {
        (self.group.kind == NodeKind::Endpoint).then(|| format!("{}.finch", self.name))
    }

    /// Returns the node's address in the range that starts at `network_address`.
    pub fn get_address(&self, network_address: Ipv4Addr) -> Ipv4Addr {
        Ipv4Addr::from_bits(network_address.to_bits() + self.index as u32 + 1)
    }
}

pub(super) fn expand_groups(groups: &[NodeGroup]) -> Vec<Node> {
    let mut nodes = Vec::new();
    for group in groups.iter().cloned().map(Arc::new) {
        for member_index in 0..group.count {
            nodes.push(Node {
                index: nodes.len(),
                name: format!("{}{member_index}", group.name),
                group: Arc::clone(&group),
            });
        }
    }
    nodes
}
