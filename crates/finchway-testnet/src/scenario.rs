//! The scenario file: topology, shaping, traffic, timed changes and targets.

mod fault;
mod file;
mod node;
mod overrides;
mod rejection;
mod validation;
mod workload;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use finchway_config::{Rate, TimeSpan};
use serde::{Deserialize, Serialize};

pub use fault::{Fault, FaultKind, HostStalls, MachineFault, RandomFaults};
pub use node::{Node, NodeGroup, NodeKind, QueueKind, Role, ShaperLocation};
pub use overrides::ScenarioSource;
pub use workload::{Bounds, Credentials, Workload, WorkloadKind};

/// The only `version` of the scenario format that this build reads.
pub const SCENARIO_VERSION: u32 = 1;

/// A complete description of one experiment. `docs/testnet.md` documents every key.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub version: u32,
    pub description: String,
    pub congestion_control: CongestionControl,
    /// Lets TCP pass 64 KiB segments through the emulated network. It reduces the emulation's CPU
    /// cost, but a FIFO then holds bursts that no real uplink carries, so it suits unshaped runs.
    pub segmentation_offload: bool,
    /// Starts all daemons at once instead of kind by kind, and adds `network` to the report.
    pub cold_start: bool,
    pub phases: Phases,
    pub nodes: Vec<NodeGroup>,
    pub region_delays: Vec<RegionDelay>,
    pub workloads: Vec<Workload>,
    pub changes: Vec<Change>,
    pub faults: Vec<Fault>,
    pub random_faults: Vec<RandomFaults>,
    pub machine_faults: Vec<MachineFault>,
    pub host_stalls: Vec<HostStalls>,
    /// Expects the operator to kill, pause or cut off machines during the loaded phase.
    pub external_machine_faults: bool,
    /// Turns off the history checker, whose cell digests would count in a measurement of CPU time.
    pub skip_history: bool,
    /// Bounds on report values, keyed by their dotted path in `report.json`.
    pub targets: BTreeMap<String, Target>,
    /// The file, relative to this one, that supplies its cases and the top-level keys absent here.
    #[serde(skip_serializing)]
    pub extends: Option<PathBuf>,
    /// Changes to the file of `extends`, as values by the dotted key that they replace.
    #[serde(skip_serializing)]
    pub set: toml::Table,
    /// Named variations, each a table of values by the dotted key that they replace.
    #[serde(skip_serializing)]
    pub cases: BTreeMap<String, toml::Table>,
}

impl Scenario {
    /// Returns the changes that occur before the loaded phase ends.
    pub fn list_effective_changes(&self) -> &[Change] {
        &self.changes[..self
            .changes
            .partition_point(|change| change.at < self.phases.loaded)]
    }

    /// Returns whether each flow of `workload` keeps one path, and those paths can differ in latency.
    pub fn has_unequal_paths(&self, workload: &Workload) -> bool {
        let nodes = self.list_nodes();
        let spans_groups = |is_selected: &dyn Fn(&Node) -> bool| {
            let mut names = nodes
                .iter()
                .filter(|node| is_selected(node))
                .map(|node| &node.group.name);
            names
                .next()
                .is_some_and(|first| names.any(|name| name != first))
        };
        let source = nodes.iter().find(|node| node.matches(&workload.from));
        let has_unequal_relays = source.is_some_and(|source| {
            Role::PATH
                .iter()
                .any(|&role| spans_groups(&|node| source.group.allows_relay(role, node)))
        });
        workload.kind != WorkloadKind::Fetch
            && (has_unequal_relays
                || spans_groups(&|node| node.matches(&workload.from))
                || spans_groups(&|node| node.matches(&workload.to)))
    }

    /// Returns whether a link ever has an impairment that netem on its uplink cannot emulate.
    pub fn has_delay_line_impairment(&self) -> bool {
        self.nodes.iter().any(NodeGroup::needs_delay_line)
            || !self.host_stalls.is_empty()
            || self.changes.iter().any(|change| {
                let percent = change.inbound_loss_percent.or(change.burst_loss_percent);
                percent.or(change.reorder_percent).is_some()
            })
    }

    /// Expands every node group, in file order.
    pub fn list_nodes(&self) -> Vec<Node> {
        node::expand_groups(&self.nodes)
    }
}

/// The TCP congestion control that every host uses unless a socket selects another.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize, clap::ValueEnum, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum CongestionControl {
    #[default]
    Cubic,
    Bbr,
    Reno,
}

/// The duration of each phase of a run, in execution order.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Phases {
    /// Flows open their connections, so that no exchange waits for a handshake.
    pub setup: TimeSpan,
    /// Interactive traffic crosses the same hosts through plain TCP forwarders.
    pub bare: TimeSpan,
    /// Only the workloads that measure latency run.
    pub idle: TimeSpan,
    /// All workloads run, and nothing is measured.
    pub warm_up: TimeSpan,
    /// All workloads run and are measured.
    pub loaded: TimeSpan,
    /// The timeout, still under load, for exchanges that are outstanding after `loaded`.
    pub drain: TimeSpan,
}

impl Default for Phases {
    fn default() -> Self {
        let [setup, bare, idle, warm_up, loaded, drain] =
            [1, 5, 10, 10, 30, 10].map(|seconds| TimeSpan(Duration::from_secs(seconds)));
        Self {
            setup,
            bare,
            idle,
            warm_up,
            loaded,
            drain,
        }
    }
}

/// Added to every packet between two regions, in each direction.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct RegionDelay {
    pub between: [String; 2],
    pub delay: TimeSpan,
}

/// New link properties for the selected nodes. Absent values stay as they are.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// Offset from the start of the loaded phase.
    pub at: TimeSpan,
    pub node: String,
    pub uplink: Option<Rate>,
    pub downlink: Option<Rate>,
    pub delay: Option<TimeSpan>,
    pub loss_percent: Option<f64>,
    pub inbound_loss_percent: Option<f64>,
    pub burst_loss_percent: Option<f64>,
    pub reorder_percent: Option<f64>,
}

/// Inclusive bounds on one report value.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Target {
    pub min: Option<f64>,
    pub max: Option<f64>,
    /// The path of a value by which to divide first.
    pub relative_to: Option<String>,
}
