//! What a hidden service offers to whom: an entry of `services`, or the arguments of `finchway serve`.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    str::FromStr,
};

use finchway_config::{Address, ConfigError, ConfigFile};
use finchway_directory::hidden::{ClientPublicKey, KeyName, MAX_AUTHORIZED_CLIENTS};
use finchway_protocol::handshake::OnionPublicKey;
use finchway_relay::AuthorizedClients;
use serde::{Deserialize, Serialize};

/// Bounds the request that `finchway serve` sends to the client.
const MAX_PORT_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceEntry {
    /// Without one, the service has a new key, which is not saved.
    pub name: Option<KeyName>,
    pub ports: BTreeMap<ServicePort, Address>,
    pub authorized_clients: AuthorizedClients<ClientPublicKey>,
}

/// A port of a service's hostname. It is serialized as text, like every key of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub struct ServicePort(pub u16);

impl FromStr for ServicePort {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        // `022` and `22` could otherwise be two keys of one table.
        let digits = Some(text.trim()).filter(|digits| !digits.starts_with(['0', '+']));
        let port = digits.and_then(|digits| digits.parse().ok()).map(Self);
        port.ok_or_else(|| format!("{text:?} is not a port from 1 to 65535"))
    }
}

impl TryFrom<String> for ServicePort {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<ServicePort> for String {
    fn from(port: ServicePort) -> Self {
        port.0.to_string()
    }
}

impl ServiceEntry {
    pub fn validate(&self) -> Result<(), String> {
        let client_count = self.list_client_keys().map_or(0, |keys| keys.len());
        let port_count = self.ports.len();
        if !(1..=MAX_PORT_COUNT).contains(&port_count) {
            Err(format!(
                "the service has {port_count} ports, expected 1 to {MAX_PORT_COUNT}"
            ))
        } else if let Some(address) = self.ports.values().find(|address| address.0.port() == 0) {
            Err(format!("the address {address} has port 0"))
        } else if client_count > MAX_AUTHORIZED_CLIENTS {
            Err(format!(
                "the service has {client_count} authorized clients, expected at most \
                 {MAX_AUTHORIZED_CLIENTS}"
            ))
        } else {
            Ok(())
        }
    }

    /// Returns `None` for a public service.
    pub fn list_client_keys(&self) -> Option<Vec<OnionPublicKey>> {
        match &self.authorized_clients {
            AuthorizedClients::Everyone => None,
            AuthorizedClients::Listed(keys) => Some(keys.iter().map(|key| key.0).collect()),
        }
    }

    pub fn create_port_map(&self) -> BTreeMap<u16, SocketAddr> {
        let ports = self.ports.iter();
        ports.map(|(port, address)| (port.0, address.0)).collect()
    }
}

pub fn check_services(file: &ConfigFile, entries: &[ServiceEntry]) -> Result<(), ConfigError> {
    let mut names = BTreeSet::new();
    for (index, entry) in entries.iter().enumerate() {
        let result = match &entry.name {
            None => Err("has no name, under which its key is kept".to_owned()),
            Some(name) if !names.insert(name) => Err(format!("repeats the name \"{name}\"")),
            Some(_) => entry.validate(),
        };
        result.map_err(|cause| file.reject_key(&format!("services[{index}]"), cause))?;
    }
    Ok(())
}
