//! What a user configures.

use std::{collections::HashMap, path::Path, sync::Arc};

use finchway_config::{ConfigError, NetworkFile};
use finchway_directory::{AuthorityAddress, DirectorySettings, hidden::ServiceName};
use finchway_protocol::{handshake::OnionPublicKey, identity::Identity, message::HopAddress};
use finchway_transport::{DataPathSettings, access::AccessSettings};
use serde::{Deserialize, Serialize};

use crate::{
    destination::{ENDPOINT_SUFFIX, get_endpoint_name},
    route::Hop,
    target::{canonicalize_host, is_onion_name},
};

/// Start with [`Self::from_network_file`], and change fields as needed.
#[derive(Clone, Debug)]
pub struct ClientSettings {
    pub directory: DirectorySettings,
    /// With `reachable_ports`, the relays that are asked for lists before any authority.
    pub fallback_caches: Vec<AuthorityAddress>,
    pub paths: PathSettings,
    pub endpoints: Vec<EndpointAddress>,
    pub data_path: DataPathSettings,
}

impl ClientSettings {
    /// Returns the default settings for the network of the file at `path`.
    pub fn from_network_file(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        Ok(Self {
            directory: NetworkFile::load_settings(path, NetworkFile::is_testing_network(path)?)?,
            fallback_caches: NetworkFile::load_fallback_caches(path)?,
            paths: PathSettings::default(),
            endpoints: Vec::new(),
            data_path: DataPathSettings::default(),
        })
    }
}

/// Circuits are spread evenly over the relays that the user has named for a position.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PathSettings {
    pub isolation: Isolation,
    /// Other guards serve only while all of these are unlisted or down.
    pub guards: Vec<Identity>,
    /// If not empty, no other relay serves as a middle.
    pub middles: Vec<Identity>,
    /// If not empty, no other relay serves as an exit.
    pub exits: Vec<Identity>,
    /// These serve in no position.
    pub excluded_relays: Vec<Identity>,
    /// Bridges, a proxy, or the ports that a firewall passes. A reload cannot change it.
    pub access: Box<AccessSettings>,
}

impl PathSettings {
    /// Replaces `guards` with those of the bridges, if there are any.
    pub(crate) fn to_effective(&self) -> Self {
        let mut settings = self.clone();
        if !self.access.bridges.is_empty() {
            settings.guards = self.access.list_bridge_guards();
        }
        settings
    }
}

/// What streams must have in common to share a path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Isolation {
    #[default]
    Credentials,
    /// The credentials, the host and the port.
    Destination,
}

/// Where the streams that applications open to `hostname` terminate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EndpointAddress {
    pub hostname: String,
    /// The exit resolves a host name.
    pub address: HopAddress,
    pub identity: Identity,
    /// Requests with [`NameAccess::Public`](crate::NameAccess::Public) reach the endpoint too.
    pub allow_any_program: bool,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum EndpointError {
    #[error("endpoint hostname {0:?} does not end in {ENDPOINT_SUFFIX:?}")]
    InvalidHostname(String),
    #[error("the identity of endpoint {0:?} is not a valid Ed25519 public key")]
    InvalidIdentity(String),
    #[error("endpoint hostname {0:?} is listed more than once")]
    DuplicateHostname(String),
    #[error("the address of endpoint {0:?} is an .onion name, which exists only in Tor")]
    OnionAddress(String),
    #[error("endpoint hostname {0:?} has the form of a hidden service's name")]
    ServiceHostname(String),
}

impl EndpointAddress {
    /// Returns the error with which a client would reject `endpoints`.
    pub fn validate_list(endpoints: &[Self]) -> Result<(), EndpointError> {
        index_endpoints(endpoints).map(drop)
    }
}

/// Returns the last hop for each endpoint, by normalized hostname.
pub(crate) fn index_endpoints<'a>(
    endpoints: impl IntoIterator<Item = &'a EndpointAddress>,
) -> Result<HashMap<String, Arc<Hop>>, EndpointError> {
    let mut hops = HashMap::new();
    for &EndpointAddress {
        ref hostname,
        ref address,
        identity,
        ..
    } in endpoints
    {
        if let HopAddress::Name { host, .. } = address
            && canonicalize_host(host).is_some_and(|host| is_onion_name(&host))
        {
            return Err(EndpointError::OnionAddress(hostname.clone()));
        }
        let name = get_endpoint_name(canonicalize_host(hostname).as_ref().unwrap_or(hostname))
            .ok_or_else(|| EndpointError::InvalidHostname(hostname.clone()))?;
        if ServiceName::parse_host(&name).is_some() {
            return Err(EndpointError::ServiceHostname(hostname.clone()));
        }
        let onion_key = OnionPublicKey::from_identity(&identity)
            .ok_or_else(|| EndpointError::InvalidIdentity(hostname.clone()))?;
        if hops
            .insert(
                name,
                Arc::new(Hop::for_endpoint(identity, address.clone(), onion_key)),
            )
            .is_some()
        {
            return Err(EndpointError::DuplicateHostname(hostname.clone()));
        }
    }
    Ok(hops)
}

#[cfg(test)]
mod tests {
    use finchway_protocol::identity::IdentityKey;

    use super::*;

    fn create_endpoint(hostname: &str) -> EndpointAddress {
        EndpointAddress {
            hostname: hostname.to_owned(),
            address: HopAddress::Socket(([192, 0, 2, 9], 9443).into()),
            identity: IdentityKey::generate().get_identity(),
            allow_any_program: false,
        }
    }

    #[test]
    fn indexes_a_non_ascii_hostname_as_requests_name_it() {
        let hops = index_endpoints(&[create_endpoint("Büro.finch")]).unwrap();
        assert_eq!(Vec::from_iter(hops.keys()), ["xn--bro-hoa.finch"]);
    }

    #[test]
    fn rejects_an_onion_address() {
        for host in ["a.onion", "A.Onion.", "a。ｏnion"] {
            let endpoint = EndpointAddress {
                address: HopAddress::Name {
                    host: host.into(),
                    port: 9443,
                },
                ..create_endpoint("git.finch")
            };
            let expected = EndpointError::OnionAddress("git.finch".into());
            assert_eq!(EndpointAddress::validate_list(&[endpoint]), Err(expected));
        }
    }

    #[test]
    fn rejects_invalid_endpoint_lists() {
        let low_order = EndpointAddress {
            identity: Identity([0; 32]),
            ..create_endpoint("git.finch")
        };
        let cases = [
            (
                vec![create_endpoint("git.example")],
                EndpointError::InvalidHostname("git.example".into()),
            ),
            (
                vec![low_order],
                EndpointError::InvalidIdentity("git.finch".into()),
            ),
            (
                vec![create_endpoint("git.finch"), create_endpoint("Git.finch.")],
                EndpointError::DuplicateHostname("Git.finch.".into()),
            ),
        ];
        for (endpoints, expected) in cases {
            assert_eq!(EndpointAddress::validate_list(&endpoints), Err(expected));
        }
    }
}
