//! Daemon configuration files. `docs/configuration.md` describes every key.
//!
//! A file is flat, and is parsed once per section: the common keys, the data path's and those of one
//! kind of daemon. `#[serde(flatten)]` would do it in one pass, but loses the line of an error.

mod access;
mod kinds;
mod lossy_values;
mod paths;
mod relay_names;
mod sections;
mod services;
mod user_client;

use std::path::Path;

use finchway_config::{Address, ConfigError, ConfigFile, NodeKind, locate_invalid_setting};
use finchway_directory::{AuthorityAddress, DirectoryHandle, DirectorySettings};
use serde::{Serialize, de::DeserializeOwned};
use serde_aux::serde_introspection::serde_introspect;

use self::sections::{CommonConfig, DataPathConfig};
pub use self::{
    kinds::{
        AuthorityConfig, ClientConfig, ClientDaemonSettings, DEFAULT_SOCKS_LISTEN, EndpointConfig,
        RelayConfig,
    },
    relay_names::{NamePins, RelayLists, RelayReference},
    sections::{read_data_directory, read_directory_settings},
    services::{ServiceEntry, ServicePort},
    user_client::{find_state_directory, list_user_config_paths, write_user_config},
};

/// The keys that a daemon reads only when it starts.
const STARTUP_KEYS: [&str; 11] = [
    "data_directory",
    "metrics_listen",
    "testing_network",
    "authorities",
    "listen",
    "capacity_test_interval",
    "socks_listen",
    "control_socket",
    "scheduler",
    "worker_threads",
    "history_file",
];

/// Those of them that an upgrade cannot change either, because its start could fail or lose the streams.
const FIXED_KEYS: [&str; 4] = [
    "data_directory",
    "metrics_listen",
    "testing_network",
    "listen",
];
const RESTART_MESSAGE: &str = "changing this key requires a restart";

/// The values of [`FIXED_KEYS`].
pub type FixedSettings = toml::Table;

/// The keys that are particular to one kind of daemon.
pub trait KindConfig: DeserializeOwned + Serialize + Send + Sync + 'static {
    const KIND: NodeKind;

    /// What the daemon's crate takes.
    type Settings: Send;

    /// Checks what deserialization cannot, and converts.
    fn create_settings(config: &Config<Self>) -> Result<Self::Settings, ConfigError>;

    /// Reports valid settings that the operator may not have intended.
    fn log_warnings(&self) {}
}

pub struct Config<K> {
    file: ConfigFile,
    pub common: CommonConfig,
    pub data_path: DataPathConfig,
    kind: K,
}

impl<K: KindConfig> Config<K> {
    pub fn load(path: &Path) -> Result<(Self, K::Settings), ConfigError> {
        let file = ConfigFile::read(path)?;
        file.check_keys(&Self::list_keys())?;
        let common = CommonConfig::parse(&file)?;
        let config = Self {
            data_path: DataPathConfig::parse(&file, common.testing_network)?,
            kind: file.parse()?,
            common,
            file,
        };
        let settings = K::create_settings(&config)?;
        if let Some(address) = config.common.metrics_listen {
            warn_unless_loopback("metrics_listen", address, "can observe this node's traffic");
        }
        config.kind.log_warnings();
        Ok((config, settings))
    }

    /// Keeps a start through the target of a linked file from creating a second identity.
    pub fn record_data_directory(&self) {
        paths::record_data_directory(&self.file, &self.common.data_directory);
    }

    /// A reload is all or nothing, so that a daemon always runs with the settings of one file.
    pub fn check_reloadable(&self, running_config: &Self) -> Result<(), ConfigError> {
        let (table, running_table) = (self.to_table(), running_config.to_table());
        match STARTUP_KEYS
            .into_iter()
            // `check_network` decides on a change from `authorities` to `network_file`.
            .filter(|&key| key != "authorities" || self.common.network_file.is_none())
            .find(|&key| match key {
                // Paths compare by their components, so that `data/` equals `./data`.
                "data_directory" => {
                    std::path::absolute(&self.common.data_directory).ok()
                        != std::path::absolute(&running_config.common.data_directory).ok()
                }
                "authorities" => !AuthorityAddress::are_equal_sets(
                    &self.common.authorities,
                    &running_config.common.authorities,
                ),
                _ => table.get(key) != running_table.get(key),
            }) {
            Some(key) => Err(self.file.reject_key(key, RESTART_MESSAGE)),
            None => Ok(()),
        }
    }

    pub fn get_fixed_settings(&self) -> FixedSettings {
        let mut table = self.to_table();
        let directory = std::path::absolute(&self.common.data_directory).unwrap_or_default();
        let directory = std::path::PathBuf::from_iter(directory.components());
        table.insert(
            "data_directory".into(),
            directory.display().to_string().into(),
        );
        table.retain(|key, _| FIXED_KEYS.contains(&key));
        table
    }

    /// Fails unless the file at `path` can start a daemon in place of one with `running_settings`.
    pub fn check_takeover(
        path: &Path,
        running_settings: &FixedSettings,
    ) -> Result<(Self, K::Settings), ConfigError> {
        let (config, settings) = Self::load(path)?;
        let fixed_settings = config.get_fixed_settings();
        match (FIXED_KEYS.into_iter())
            .find(|&key| fixed_settings.get(key) != running_settings.get(key))
        {
            Some(key) => Err(config.file.reject_key(key, RESTART_MESSAGE)),
            None => Ok((config, settings)),
        }
    }

    /// Returns the authorities of this file, or of its `network_file`.
    pub fn load_network(&self) -> Result<DirectorySettings, ConfigError> {
        self.common.create_directory_settings(&self.file)
    }

    /// Fails unless the running `directory` can change to `network`.
    pub fn check_network(
        &self,
        directory: &DirectoryHandle,
        network: &DirectorySettings,
    ) -> Result<(), ConfigError> {
        locate_invalid_setting(&self.file, directory.check_reloadable(network))
    }

    fn list_keys() -> Vec<&'static str> {
        let mut keys = [serde_introspect::<CommonConfig>(), serde_introspect::<K>()].concat();
        if K::KIND != NodeKind::Directory {
            keys.extend(serde_introspect::<DataPathConfig>());
        }
        keys
    }

    fn to_table(&self) -> toml::Table {
        let sections = [
            toml::Table::try_from(&self.common),
            toml::Table::try_from(&self.kind),
            toml::Table::try_from(&self.data_path),
        ];
        sections
            .into_iter()
            .flat_map(|section| {
                section.expect("`lossy_values` covers the values that TOML cannot hold")
            })
            .collect()
    }

    fn format_effective(path: &Path) -> Result<String, ConfigError> {
        let table = Self::load(path)?.0.to_table();
        let lines = Self::list_keys()
            .into_iter()
            .map(|key| match table.get(key) {
                Some(value) => format!("{key} = {value}\n"),
                None => format!("# {key} is not set\n"),
            });
        Ok(lines.collect())
    }
}

/// Checks the file at `path` and returns every key with its effective value, as TOML.
pub fn format_effective_config(kind: NodeKind, path: &Path) -> Result<String, ConfigError> {
    match kind {
        NodeKind::Relay => Config::<RelayConfig>::format_effective(path),
        NodeKind::Client => Config::<ClientConfig>::format_effective(path),
        NodeKind::Directory => Config::<AuthorityConfig>::format_effective(path),
        NodeKind::Endpoint => Config::<EndpointConfig>::format_effective(path),
    }
}

fn warn_unless_loopback(key: &str, address: Address, consequence: &str) {
    if !address.0.ip().is_loopback() {
        tracing::warn!(
            "{key} {address} is not a loopback address; anyone who reaches it {consequence}"
        );
    }
}
