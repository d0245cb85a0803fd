//! Selects the running daemon that a command addresses.

use std::{
    fs::File,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
use finchway_config::NodeKind;

use super::socket::connect_to_daemon;
use crate::config::{list_user_config_paths, read_data_directory};

const PACKAGE_CONFIG_DIRECTORY: &str = "/etc/finchway";

#[derive(Debug, Args)]
pub struct DaemonSelector {
    /// Short for --config /etc/finchway/KIND.toml [default: your own running client, or the first of these that is running]
    #[arg(conflicts_with = "config")]
    kind: Option<NodeKind>,
    /// The daemon's configuration file
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

#[derive(Debug, Args)]
pub struct ClientSelector {
    /// The client's configuration file [default: your own running client, or /etc/finchway/client.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl ClientSelector {
    pub fn find_data_directory(self) -> Result<PathBuf> {
        let is_default = self.config.is_none();
        let path = DaemonSelector::for_kind(NodeKind::Client, self.config).find_config_path()?;
        ensure!(
            !is_default || path.exists(),
            "found no running client; start one with `finchway client --network FILE`, or pass --config FILE"
        );
        Ok(read_data_directory(&path)?)
    }
}

impl DaemonSelector {
    fn for_kind(kind: NodeKind, config: Option<PathBuf>) -> Self {
        let kind = Some(kind);
        Self { kind, config }
    }

    pub fn find_data_directory(self) -> Result<PathBuf> {
        Ok(read_data_directory(&self.find_config_path()?)?)
    }

    pub fn find_config_path(self) -> Result<PathBuf> {
        let find_user_client = || {
            let mut paths = list_user_config_paths()
                .filter(|_| matches!(self.kind, None | Some(NodeKind::Client)));
            paths.find(|path| is_daemon_running(path).unwrap_or(false))
        };
        let packaged_path = self.kind.map(get_packaged_config_path);
        if let Some(config_path) = self.config.or_else(find_user_client).or(packaged_path) {
            return Ok(config_path);
        }
        let mut running_daemons = NodeKind::value_variants().iter().filter_map(|&kind| {
            let result = is_daemon_running(&get_packaged_config_path(kind));
            result
                .map(|is_running| is_running.then_some(kind))
                .transpose()
        });
        let Some(first_kind) = running_daemons.next().transpose()? else {
            bail!(
                "found no running daemon of a file in {PACKAGE_CONFIG_DIRECTORY}; run this command \
                 as root, or pass --config FILE"
            );
        };
        for kind in running_daemons.flatten() {
            tracing::info!(
                "finchway@{kind} is running too; add the argument `{kind}` to select it"
            );
        }
        Ok(get_packaged_config_path(first_kind))
    }
}

fn get_packaged_config_path(kind: NodeKind) -> PathBuf {
    Path::new(PACKAGE_CONFIG_DIRECTORY).join(format!("{kind}.toml"))
}

/// Fails for an invalid file, whose daemon may be the one that the user means.
pub fn is_daemon_running(config_path: &Path) -> Result<bool> {
    if File::open(config_path).is_err() {
        return Ok(false);
    }
    let data_directory = read_data_directory(config_path)
        .context("cannot select a daemon; correct this file, or add the argument KIND")?;
    Ok(connect_to_daemon(&data_directory).is_ok())
}
