//! The keys that several kinds of daemon share.

use std::{
    fmt::Display,
    path::{Path, PathBuf},
};

use finchway_config::{
    Address, ConfigError, ConfigFile, NetworkFile, Rate, Size, check_authority_addresses,
    check_authority_hosts, deserialize_authorities,
};
use finchway_config::{check_ports, locate_invalid_setting};
use finchway_directory::{AuthorityAddress, DirectorySettings};
use finchway_scheduler::SchedulerKind;
use finchway_transport::DataPathSettings;
use serde::{Deserialize, Serialize};

use super::paths::{Location, check_data_directory, find_linked_data_directory, resolve_file_path};

const MIN_QUEUE_MEMORY: Size = Size(1 << 20);
const MAX_WORKER_THREADS: usize = 64;

#[derive(Deserialize, Serialize)]
pub struct CommonConfig {
    #[serde(serialize_with = "super::lossy_values::serialize_path")]
    pub data_directory: PathBuf,
    pub metrics_listen: Option<Address>,
    #[serde(default)]
    pub testing_network: bool,
    #[serde(serialize_with = "super::lossy_values::serialize_optional_path")]
    pub(super) network_file: Option<PathBuf>,
    #[serde(default, deserialize_with = "deserialize_authorities")]
    pub(super) authorities: Vec<AuthorityAddress>,
}

impl CommonConfig {
    pub(super) fn parse(file: &ConfigFile) -> Result<Self, ConfigError> {
        let mut config: Self = file.parse()?;
        check_ports(
            file,
            "metrics_listen",
            config.metrics_listen.map(|address| address.0.port()),
        )?;
        check_path_syntax(file, &config.data_directory)?;
        check_data_directory(file, &config.data_directory)?;
        config.data_directory = file.resolve_path(&config.data_directory);
        config.network_file = resolve_file_path(file, "network_file", config.network_file)?;
        Ok(config)
    }

    pub(super) fn create_directory_settings(
        &self,
        file: &ConfigFile,
    ) -> Result<DirectorySettings, ConfigError> {
        if let Some(path) = &self.network_file {
            if !self.authorities.is_empty() {
                return Err(file.reject_key(
                    "network_file",
                    "cannot be combined with authorities; remove one of the two",
                ));
            }
            return NetworkFile::load_settings(path, self.testing_network);
        }
        if self.authorities.is_empty() {
            let cause = concat!(
                "required; list the directory authorities of the network to join, as in ",
                r#"[{ address = "192.0.2.1:9030", identity = "..." }], or set network_file"#
            );
            return Err(file.reject_key("authorities", cause));
        }
        let settings = DirectorySettings::new(self.authorities.clone(), self.testing_network);
        locate_invalid_setting(file, settings.validate())?;
        check_authority_addresses(file, &self.authorities)?;
        // Such an address can work for this node, as on the authority's own host.
        if let Err(error) = check_authority_hosts(file, &self.authorities, self.testing_network) {
            tracing::warn!("{error}");
        }
        Ok(settings)
    }
}

/// Returns the data directory and the configured authorities of any kind of node.
pub fn read_directory_settings(
    config_path: &Path,
) -> Result<(PathBuf, DirectorySettings), ConfigError> {
    let file = ConfigFile::read(config_path)?;
    let config = CommonConfig::parse(&file)?;
    let settings = config.create_directory_settings(&file)?;
    Ok((config.data_directory, settings))
}

fn check_path_syntax(file: &ConfigFile, data_directory: &Path) -> Result<(), ConfigError> {
    if data_directory.as_os_str().is_empty() || data_directory.starts_with("~") {
        let cause = "expected an absolute path, or one relative to this file; `~` is not expanded";
        return Err(file.reject_key("data_directory", cause));
    }
    Ok(())
}

/// Ignores all other keys, so that `status` works for any kind of daemon, and after a bad edit.
pub fn read_data_directory(config_path: &Path) -> Result<PathBuf, ConfigError> {
    let file = ConfigFile::read(config_path)?;
    let path = file.parse_leniently::<Location>()?.data_directory;
    check_path_syntax(&file, &path)?;
    Ok(find_linked_data_directory(&file, &path).unwrap_or_else(|| file.resolve_path(&path)))
}

#[derive(Deserialize, Serialize)]
#[serde(default)]
pub struct DataPathConfig {
    bandwidth_rate: Option<Rate>,
    max_queue_memory: Size,
    pub worker_threads: Option<usize>,
    scheduler: SchedulerKind,
    #[serde(serialize_with = "super::lossy_values::serialize_optional_path")]
    history_file: Option<PathBuf>,
}

impl Default for DataPathConfig {
    fn default() -> Self {
        let settings = DataPathSettings::default();
        Self {
            bandwidth_rate: None,
            max_queue_memory: Size(settings.max_queue_memory),
            worker_threads: None,
            scheduler: settings.scheduler,
            history_file: None,
        }
    }
}

impl DataPathConfig {
    pub(super) fn parse(file: &ConfigFile, is_testing_network: bool) -> Result<Self, ConfigError> {
        let mut config: Self = file.parse()?;
        check_minimum(
            file,
            "bandwidth_rate",
            config.bandwidth_rate,
            Rate::MIN_FOR_NODE,
        )?;
        check_minimum(
            file,
            "max_queue_memory",
            Some(config.max_queue_memory),
            MIN_QUEUE_MEMORY,
        )?;
        if let Some(count) = config.worker_threads
            && !(1..=MAX_WORKER_THREADS).contains(&count)
        {
            let cause = format!("expected 1 to {MAX_WORKER_THREADS}, found {count}");
            return Err(file.reject_key("worker_threads", cause));
        }
        if config.history_file.is_some() && !is_testing_network {
            let cause = "requires testing_network = true, because a history identifies streams";
            return Err(file.reject_key("history_file", cause));
        }
        config.history_file = resolve_file_path(file, "history_file", config.history_file)?;
        Ok(config)
    }

    pub(super) fn create_settings(&self) -> DataPathSettings {
        DataPathSettings {
            scheduler: self.scheduler,
            bandwidth_rate: self.bandwidth_rate.map(Rate::as_bytes_per_second),
            max_queue_memory: self.max_queue_memory.as_bytes(),
            worker_threads: self.worker_threads.unwrap_or(1),
            history_file: self.history_file.clone(),
            ..Default::default()
        }
    }
}

pub fn check_minimum<T: Ord + Display>(
    file: &ConfigFile,
    key: &str,
    value: Option<T>,
    minimum: T,
) -> Result<(), ConfigError> {
    match value {
        Some(value) if value < minimum => Err(file.reject_key(
            key,
            format!("expected at least {minimum}, found {value}; omit the key for the default"),
        )),
        _ => Ok(()),
    }
}
