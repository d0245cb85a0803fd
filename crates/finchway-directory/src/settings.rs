//! The settings that authorities, relays and clients share.

use std::net::SocketAddr;

use finchway_protocol::identity::Identity;
use serde::{Deserialize, Serialize};

use crate::{DirectoryError, is_private_address, time::Timing};

pub const MAX_AUTHORITIES: usize = 15;

/// The address and identity of a server of lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuthorityAddress {
    pub address: SocketAddr,
    pub identity: Identity,
}

/// A cache is addressed in the same way as an authority.
pub type ServerAddress = AuthorityAddress;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirectorySettings {
    /// A dual-stack authority has one entry per address, and still one vote.
    pub authorities: Vec<AuthorityAddress>,
    pub testing_network: bool,
}

impl DirectorySettings {
    pub fn new(authorities: Vec<AuthorityAddress>, testing_network: bool) -> Self {
        Self {
            authorities,
            testing_network,
        }
    }

    pub fn validate(&self) -> Result<(), DirectoryError> {
        match self.get_identities().len() {
            1..=MAX_AUTHORITIES => Ok(()),
            authority_count => Err(DirectoryError::InvalidSetting {
                key: "authorities",
                cause: format!("has {authority_count} identities, expected 1 to {MAX_AUTHORITIES}"),
            }),
        }
    }

    /// Returns each authority's identity once.
    pub(crate) fn get_identities(&self) -> Vec<Identity> {
        let mut identities: Vec<_> = self
            .authorities
            .iter()
            .map(|server| server.identity)
            .collect();
        identities.sort_unstable();
        identities.dedup();
        identities
    }

    pub(crate) fn is_authority(&self, identity: &Identity) -> bool {
        self.find_addresses(*identity).next().is_some()
    }

    pub(crate) fn find_addresses(&self, identity: Identity) -> impl Iterator<Item = ServerAddress> {
        self.authorities
            .iter()
            .copied()
            .filter(move |server| server.identity == identity)
    }

    /// Returns whether a relay may have `address`.
    pub(crate) fn allows_address(&self, address: &SocketAddr) -> bool {
        self.testing_network || !is_private_address(address.ip())
    }

    pub(crate) fn get_majority(&self) -> usize {
        self.get_identities().len() / 2 + 1
    }

    pub(crate) fn get_timing(&self) -> Timing {
        if self.testing_network {
            Timing::TESTING
        } else {
            Timing::PUBLIC
        }
    }
}
