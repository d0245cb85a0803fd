//! The scenario file: topology, shaping, traffic, timed changes and targets.

mod fault;
mod node;
mod overrides;
mod validation;
mod workload;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use finchway_config::{ConfigError, ConfigFile, Rate, TimeSpan};
use serde::{Deserialize, Serialize};

pub use fault::{Fault, FaultKind, MachineFault, RandomFaults};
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
    /// Reads and validates the scenario at `path`.
    #[cfg(test)]
    pub fn load(path: &std::path::Path) -> Result<Self, ConfigError> {
        Self::parse(&ConfigFile::read(path)?, &[])
    }

    /// Applies `overrides`, each a case's name or `KEY=VALUE`, to `file` and validates the result.
    pub fn parse(file: &ConfigFile, overrides: &[String]) -> Result<Self, ConfigError> {
        let mut scenario: Self = file.parse()?;
        if !(overrides.is_empty() && scenario.set.is_empty() && scenario.extends.is_none()) {
            let deserialize = |root: &toml::Value| {
                Self::deserialize(root.clone()).map_err(|error| error.message().to_owned())
            };
            let mut root = toml::Value::Table(scenario.inherit_keys(file)?);
            scenario = overrides::apply_assignments(&mut root, &scenario.set)
                .and_then(|()| deserialize(&root))
                .map_err(|cause| file.reject_key("set", cause))?;
            for text in overrides {
                scenario = overrides::apply_override(&mut root, text)
                    .and_then(|()| deserialize(&root))
                    .map_err(|cause| file.reject_key(&format!("override `{text}`"), cause))?;
            }
        }
        validation::validate_scenario(&scenario)
            .map_err(|(key, cause)| file.reject_key(&key, cause))?;
        Ok(scenario)
    }

    /// Returns the keys of `file`, from which this scenario was parsed, and those of `extends`.
    fn inherit_keys(&self, file: &ConfigFile) -> Result<toml::Table, ConfigError> {
        let Some(path) = &self.extends else {
            return file.parse();
        };
        let base_file = ConfigFile::read(&file.resolve_path(path))?;
        let mut base: Self = base_file.parse()?;
        if base.extends.is_some() || !base.set.is_empty() {
            return Err(file.reject_key("extends", "expected a file without `extends` or `set`"));
        }
        base.cases.extend(self.cases.clone());
        let mut table: toml::Table = base_file.parse()?;
        table.extend(file.parse::<toml::Table>()?);
        table.insert("cases".to_owned(), base.cases.into());
        Ok(table)
    }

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
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// Offset from the start of the loaded phase.
    pub at: TimeSpan,
    pub node: String,
    pub uplink: Option<Rate>,
    pub downlink: Option<Rate>,
    pub delay: Option<TimeSpan>,
    pub loss_percent: Option<f64>,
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

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::random::draw_scenario;

    fn load_text(text: &str) -> Result<Scenario, ConfigError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, text).unwrap();
        Scenario::load(file.path())
    }

    #[test]
    fn shipped_scenarios_are_valid() {
        let entries =
            fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
        let paths: Vec<_> = entries
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.is_file())
            .collect();
        assert!(!paths.is_empty());
        for path in paths {
            let file = ConfigFile::read(&path).unwrap();
            for case in Scenario::load(&path).unwrap().cases.into_keys() {
                Scenario::parse(&file, &[case]).unwrap();
            }
        }
    }

    #[test]
    fn random_scenarios_are_valid_and_reproducible() {
        for seed in 0..50 {
            let text = toml::to_string(&draw_scenario(seed)).unwrap();
            assert_eq!(
                toml::to_string(&load_text(&text).unwrap()),
                toml::to_string(&draw_scenario(seed))
            );
        }
    }

    #[test]
    fn rejection_names_the_key_and_the_cause() {
        let cases = [
            (
                "version = 1",
                "version = 2",
                "version: expected `version = 1`",
            ),
            (
                "name = \"server\"",
                "name = \"../server\"",
                "nodes[5].name: expected 1 to 64 ASCII",
            ),
            (
                "name = \"server\"",
                "name = \"web\"",
                "workloads[0].to: \"server\" names no node",
            ),
            (
                "name = \"server\"",
                "name = \"client1\"",
                "\"client1\" occurs twice",
            ),
            (
                "count = 2,",
                "count = 0,",
                "nodes[4].count: expected a value from 1",
            ),
            (
                "count = 2,",
                "exits = [\"guard\"],",
                "\"guard\" names no relay with the role exit",
            ),
            (
                "count = 2,",
                "loss_percent = nan,",
                "loss_percent: expected a value from 0 to 100",
            ),
            (
                "count = 40",
                "interval = [\"2 s\", \"1 s\"]",
                "interval: expected [minimum, maximum]",
            ),
            ("count = 20", "from = \"exit\"", "\"exit\" is not a client"),
        ];
        for (original, replacement, expected) in cases {
            let text = include_str!("demo.toml").replace(original, replacement);
            let message = load_text(&text).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
