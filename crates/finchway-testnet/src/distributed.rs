//! One scenario on several machines.
//!
//! Every machine derives the whole network from the scenario and runs the nodes that
//! `Placement` assigns to it. The machines exchange only the emulated network's packets and the
//! signals of a [`Barrier`]. Each writes a `share` of the records, and `merge` combines the shares.

mod barrier;
mod machine_list;
mod merge;
mod outage;
mod recover;
mod share;

use std::net::UdpSocket;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use finchway_config::{ConfigError, ConfigFile};

use crate::experiment::Experiment;
use crate::network::Tunnel;
use crate::scenario::Scenario;
pub use barrier::Barrier;
pub use machine_list::MachineList;
pub use merge::{MergeArguments, merge_shares};
pub use recover::{RecoverArguments, recover_share, remove_manifest, write_manifest};
pub use share::write_share;

#[derive(Debug, clap::Args)]
#[group(requires_all = ["machines", "machine_index"], conflicts_with = "system")]
pub struct MachineArguments {
    /// Runs a share of the scenario. FILE lists all machines, one HOST or HOST:PORT per line
    #[arg(long, value_name = "FILE", required = false)]
    machines: PathBuf,
    /// This machine's position in the list, counted from 0
    #[arg(long, value_name = "N", required = false)]
    machine_index: usize,
}

impl MachineArguments {
    /// Reads the list, and checks that `scenario`, from `scenario_path`, can run on its machines.
    pub fn load_machines(
        &self,
        scenario: &Scenario,
        scenario_path: &Path,
    ) -> Result<MachineList, ConfigError> {
        let machines = MachineList::load(&self.machines, self.machine_index)?;
        match find_unsupported_key(scenario, machines.addresses.len()) {
            Some((key, cause)) => Err(ConfigFile::read(scenario_path)?.reject_key(key, cause)),
            None => Ok(machines),
        }
    }
}

impl MachineList {
    /// Waits until all machines have joined, and sets the `run_id` of `experiment`.
    ///
    /// The caller must be in the machine's own network namespace, where
    /// the returned sockets stay after it has entered the sandbox's.
    pub fn connect_machines(&self, experiment: &mut Experiment) -> Result<(Barrier, Tunnel)> {
        let address = self.get_listen_address();
        let socket =
            UdpSocket::bind(address).with_context(|| format!("cannot bind UDP {address}"))?;
        tracing::info!("waiting for all {} machines", self.addresses.len());
        let barrier = Barrier::connect(self, experiment.compute_fingerprint())?;
        experiment.run_id = Some(barrier.distribute_run_id()?);
        let tunnel = Tunnel::new(socket, self.addresses.clone(), self.own_index)?;
        Ok((barrier, tunnel))
    }
}

fn find_unsupported_key(
    scenario: &Scenario,
    machine_count: usize,
) -> Option<(&'static str, &'static str)> {
    let faults = scenario.machine_faults.iter();
    let failed_count: usize = faults
        .map(|fault| fault.count_machines(machine_count))
        .sum();
    if !scenario.phases.bare.as_duration().is_zero() {
        Some(("phases.bare", "expected \"0 s\" in a run with --machines"))
    } else if scenario.segmentation_offload {
        Some((
            "segmentation_offload",
            "expected false in a run with --machines",
        ))
    } else if scenario
        .nodes
        .iter()
        .any(|group| group.share_link_with.is_some() || group.peers.is_some())
    {
        Some((
            "nodes",
            "a run with --machines supports neither `share_link_with` nor `peers`",
        ))
    } else if failed_count >= machine_count {
        Some((
            "machine_faults",
            "these faults hit every machine of --machines",
        ))
    } else {
        None
    }
}
