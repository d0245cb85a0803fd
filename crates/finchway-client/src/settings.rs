//! What a user configures.

use std::{collections::HashMap, net::SocketAddr};

use finchway_directory::{DirectorySettings, PathSettings};
use finchway_protocol::{handshake::OnionPublicKey, identity::Identity};
use finchway_transport::DataPathSettings;

use crate::{
    circuits::Hop,
    destination::{ENDPOINT_SUFFIX, get_endpoint_name},
};

#[derive(Clone, Debug)]
pub struct ClientSettings {
    /// Serves both SOCKS5 and HTTP CONNECT.
    pub socks_listen: SocketAddr,
    pub directory: DirectorySettings,
    pub paths: PathSettings,
    pub endpoints: Vec<EndpointAddress>,
    pub data_path: DataPathSettings,
}

/// Where the streams that applications open to `hostname` terminate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EndpointAddress {
    pub hostname: String,
    pub address: SocketAddr,
    pub identity: Identity,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum EndpointError {
    #[error("endpoint hostname {0:?} does not end in {ENDPOINT_SUFFIX:?}")]
    InvalidHostname(String),
    #[error("the identity of endpoint {0:?} is not a valid Ed25519 public key")]
    InvalidIdentity(String),
    #[error("endpoint hostname {0:?} is listed more than once")]
    DuplicateHostname(String),
}

impl EndpointAddress {
    /// Returns the error with which a client would reject `endpoints`.
    pub fn validate_list(endpoints: &[Self]) -> Result<(), EndpointError> {
        index_endpoints(endpoints).map(drop)
    }
}

/// Returns the last hop for each endpoint, by normalized hostname.
pub(crate) fn index_endpoints(
    endpoints: &[EndpointAddress],
) -> Result<HashMap<String, Hop>, EndpointError> {
    let mut hops = HashMap::new();
    for &EndpointAddress {
        ref hostname,
        address,
        identity,
    } in endpoints
    {
        let name = get_endpoint_name(hostname)
            .ok_or_else(|| EndpointError::InvalidHostname(hostname.clone()))?;
        let onion_key = OnionPublicKey::from_identity(&identity)
            .ok_or_else(|| EndpointError::InvalidIdentity(hostname.clone()))?;
        if hops
            .insert(
                name,
                Hop {
                    identity,
                    address,
                    onion_key,
                },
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
            address: ([192, 0, 2, 9], 9443).into(),
            identity: IdentityKey::generate().get_identity(),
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
