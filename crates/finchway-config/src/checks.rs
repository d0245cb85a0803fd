//! Checks of the values that both a daemon's file and a network file can have.

use finchway_directory::{AuthorityAddress, DirectoryError, is_private_address};
use serde::{Deserialize, Deserializer};

use crate::{Address, ConfigError, ConfigFile};

/// The kernel would replace port 0 with one that no peer knows.
pub fn check_ports(
    file: &ConfigFile,
    key: &str,
    ports: impl IntoIterator<Item = u16>,
) -> Result<(), ConfigError> {
    if ports.into_iter().any(|port| port == 0) {
        return Err(file.reject_key(key, "has port 0, expected a port from 1 to 65535"));
    }
    Ok(())
}

/// Parses each address like all others in a configuration file.
pub fn deserialize_authorities<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<AuthorityAddress>, D::Error> {
    #[derive(Deserialize)]
    #[serde(
        deny_unknown_fields,
        expecting = "a table with `address` and `identity`"
    )]
    struct Entry {
        address: Address,
        identity: finchway_protocol::identity::Identity,
    }

    let convert_entry = |entry: Entry| AuthorityAddress {
        address: entry.address.0,
        identity: entry.identity,
    };
    Ok(Vec::deserialize(deserializer)?
        .into_iter()
        .map(convert_entry)
        .collect())
}

/// Fails if an authority has an IP address at which other hosts cannot reach it.
pub fn check_authority_hosts(
    file: &ConfigFile,
    authorities: &[AuthorityAddress],
    allows_private_addresses: bool,
) -> Result<(), ConfigError> {
    for AuthorityAddress { address, .. } in authorities {
        let kind = match address.ip().to_canonical() {
            ip if ip.is_unspecified() => "wildcard",
            ip if ip.is_multicast() => "multicast",
            ip if is_private_address(ip) && !allows_private_addresses => "private",
            _ => continue,
        };
        let cause = format!("has the {kind} address {address}, expected one that all nodes reach");
        return Err(file.reject_key("authorities", cause));
    }
    Ok(())
}

pub fn check_authority_addresses(
    file: &ConfigFile,
    authorities: &[AuthorityAddress],
) -> Result<(), ConfigError> {
    check_ports(
        file,
        "authorities",
        authorities.iter().map(|server| server.address.port()),
    )?;
    let is_shared = |server: &&AuthorityAddress| {
        let mut others = authorities.iter();
        others.any(|other| other.address == server.address && other.identity != server.identity)
    };
    match authorities.iter().find(is_shared) {
        Some(server) => Err(file.reject_key(
            "authorities",
            format!(
                "has two identities at {}, expected one authority per address and port",
                server.address
            ),
        )),
        None => Ok(()),
    }
}

/// Adds the file and line to the result of a settings struct's `validate`.
pub fn locate_invalid_setting(
    file: &ConfigFile,
    result: Result<(), DirectoryError>,
) -> Result<(), ConfigError> {
    match result {
        Err(DirectoryError::InvalidSetting { key, cause }) => Err(file.reject_key(key, cause)),
        // Validation does no I/O, so it has no other error.
        _ => Ok(()),
    }
}
