//! Everything that determines a run.

use std::path::PathBuf;

use aws_lc_rs::digest::{SHA256, digest};
use finchway_directory::hidden::ServiceKey;
use finchway_protocol::identity::IdentityKey;
use finchway_scheduler::SchedulerKind;
use serde::{Deserialize, Serialize};

use crate::scenario::{Node, NodeKind, Scenario};

pub type Fingerprint = [u8; 32];

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Experiment {
    pub name: String,
    pub system: System,
    /// Applies only if `system` is Finchway.
    pub scheduler: SchedulerKind,
    /// The program of Finchway's daemons, if it is not the running one.
    pub binary: Option<PathBuf>,
    pub seed: u64,
    pub scenario: Scenario,
    /// Present in a run with `--machines`.
    pub machine_count: Option<usize>,
    /// Tells the shares of such a run from those of its repetition.
    pub run_id: Option<u64>,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Deserialize, Serialize, clap::ValueEnum, strum::Display,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum System {
    #[default]
    Finchway,
    /// The `tor` on PATH, with its default scheduler settings
    Tor,
    /// Tor with `KISTSockBufSizeFactor 0`, which minimizes its kernel queues
    TorTuned,
}

/// Assigns nodes to machines round-robin, so that every machine gets a like part of each group.
#[derive(Clone, Copy, Debug)]
pub struct Placement {
    pub machine_count: usize,
}

impl Placement {
    pub fn get_machine_index(self, node_index: usize) -> usize {
        node_index % self.machine_count
    }
}

impl Experiment {
    pub fn get_placement(&self) -> Placement {
        Placement {
            machine_count: self.machine_count.unwrap_or(1),
        }
    }

    /// Returns a hash that is equal on all machines of one run.
    pub fn compute_fingerprint(&self) -> Fingerprint {
        compute_hash(&(env!("CARGO_PKG_VERSION"), self))
    }

    /// Every machine can derive the key of every node, so they exchange none.
    pub fn derive_identity_key(&self, node_name: &str) -> IdentityKey {
        derive_identity_key(self.seed, node_name)
    }

    /// Returns the name under which clients reach `node`, unless they reach it through an exit.
    pub fn get_hostname(&self, node: &Node) -> Option<String> {
        let name = || {
            derive_service_key(self.seed, &node.name)
                .get_name()
                .to_string()
        };
        match (node.group.kind, self.system) {
            (NodeKind::Service, System::Finchway) => Some(name()),
            (NodeKind::Service, _) => Some(name().replace(".finch", ".onion")),
            _ => node.get_endpoint_hostname(),
        }
    }

    /// Describes what distinguishes this run from others of the same scenario.
    pub fn format_variant(&self) -> String {
        let system = match self.system {
            System::Finchway => format!("{} scheduler", self.scheduler),
            other => other.to_string(),
        };
        format!(
            "{system}, {}, seed {}",
            self.scenario.congestion_control, self.seed
        )
    }
}

pub fn derive_identity_key(seed: u64, node_name: &str) -> IdentityKey {
    IdentityKey::from_seed(&compute_hash(&(seed, node_name)))
}

/// The key has the form that Tor's key file needs too.
pub fn derive_service_key(seed: u64, node_name: &str) -> ServiceKey {
    let halves = [0, 1].map(|index| compute_hash(&(seed, node_name, index)));
    let mut bytes: [u8; 64] = halves
        .concat()
        .try_into()
        .expect("two hashes have 64 bytes");
    // Ed25519's clamping.
    (bytes[0], bytes[31]) = (bytes[0] & 0xf8, bytes[31] & 0x3f | 0x40);
    ServiceKey::from_expanded_bytes(&bytes)
}

fn compute_hash(value: &impl Serialize) -> [u8; 32] {
    let bytes = serde_json::to_vec(value).expect("an experiment serializes");
    digest(&SHA256, &bytes)
        .as_ref()
        .try_into()
        .expect("SHA-256 has 32 bytes")
}
