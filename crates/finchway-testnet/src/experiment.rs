//! Everything that determines a run.

use std::path::PathBuf;

use aws_lc_rs::digest::{SHA256, digest};
use finchway_protocol::identity::IdentityKey;
use finchway_scheduler::SchedulerKind;
use serde::{Deserialize, Serialize};

use crate::scenario::Scenario;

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

fn compute_hash(value: &impl Serialize) -> [u8; 32] {
    let bytes = serde_json::to_vec(value).expect("an experiment serializes");
    digest(&SHA256, &bytes)
        .as_ref()
        .try_into()
        .expect("SHA-256 has 32 bytes")
}
