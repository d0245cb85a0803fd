//! `finchway testnet recover`: writes the share of a machine whose run was killed.
//!
//! The daemons' histories are on disk, and the other machines' streams cannot be traced without
//! them. The records of the machine's own load are lost.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::share::write_share;
use crate::experiment::Experiment;
use crate::fault::build_schedule;
use crate::records::Records;
use crate::records::node_history::{HISTORY_FILE_NAME, read_history_file};
use crate::timeline::Clock;

/// In the `nodes` directory, where no node's name has a dot.
const MANIFEST_FILE_NAME: &str = "unfinished-run.json";
const MANIFEST_VERSION: u32 = 1;

#[derive(Debug, clap::Args)]
pub struct RecoverArguments {
    /// The --output-directory of the run that was killed
    #[arg(value_name = "DIR")]
    output_directory: PathBuf,
}

#[derive(Deserialize, Serialize)]
struct Manifest {
    version: u32,
    machine_index: usize,
    start_unix_time: Duration,
    experiment: Experiment,
}

/// Stores what [`recover_share`] needs, until [`remove_manifest`].
pub fn write_manifest(
    experiment: &Experiment,
    machine_index: usize,
    clock: Clock,
    node_directory: &Path,
) -> Result<()> {
    let manifest = Manifest {
        version: MANIFEST_VERSION,
        machine_index,
        start_unix_time: UNIX_EPOCH.elapsed()? - clock.now(),
        experiment: experiment.clone(),
    };
    let path = node_directory.join(MANIFEST_FILE_NAME);
    fs::write(&path, serde_json::to_vec(&manifest)?)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Keeps a recovery from replacing a complete share.
pub fn remove_manifest(node_directory: &Path) -> io::Result<()> {
    fs::remove_file(node_directory.join(MANIFEST_FILE_NAME))
}

pub fn recover_share(RecoverArguments { output_directory }: &RecoverArguments) -> Result<()> {
    let node_directory = output_directory.join("nodes");
    let manifest = read_manifest(&node_directory).with_context(|| {
        let directory = output_directory.display();
        format!("{directory} holds no run that was killed during its measurement")
    })?;
    let path = write_share(
        &manifest.experiment,
        manifest.machine_index,
        read_records(&manifest, &node_directory)?,
        output_directory,
    )?;
    Ok(writeln!(io::stdout(), "{}", path.display())?)
}

fn read_manifest(node_directory: &Path) -> Result<Manifest> {
    let bytes = fs::read(node_directory.join(MANIFEST_FILE_NAME))?;
    let manifest: Manifest = serde_json::from_slice(&bytes)?;
    ensure!(
        manifest.version == MANIFEST_VERSION,
        "version is {}, expected {MANIFEST_VERSION}",
        manifest.version
    );
    Ok(manifest)
}

fn read_records(manifest: &Manifest, node_directory: &Path) -> Result<Records> {
    let Experiment { scenario, seed, .. } = &manifest.experiment;
    let (mut paths, mut end_time) = (BTreeMap::new(), Duration::ZERO);
    for node in scenario.list_nodes() {
        let path = node_directory.join(&node.name).join(HISTORY_FILE_NAME);
        if path.exists() {
            let write_time = path.metadata()?.modified()?.duration_since(UNIX_EPOCH)?;
            end_time = end_time.max(write_time.saturating_sub(manifest.start_unix_time));
            paths.insert(node.name, path);
        }
    }
    let mut faults = build_schedule(scenario, *seed, manifest.experiment.get_placement());
    faults.retain(|fault| fault.period.start < end_time && paths.contains_key(&fault.node));
    let histories = paths.into_iter().map(|(name, path)| {
        let history = read_history_file(&path, manifest.start_unix_time, end_time)?;
        Ok((name, history))
    });
    Ok(Records {
        recovered_machine_count: 1,
        faults,
        histories: histories.collect::<Result<_>>()?,
        ..Records::default()
    })
}
