//! The settings that authorities, relays and clients share.

use std::net::SocketAddr;

use finchway_protocol::identity::Identity;
use serde::{Deserialize, Serialize};

use crate::{
    DirectoryError, Successor, is_private_address,
    successor::{MAX_AUTHORITY_ADDRESSES, NetworkVersion},
    time::Timing,
};

pub const MAX_AUTHORITIES: usize = 15;

/// The address and identity of a server of lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuthorityAddress {
    pub address: SocketAddr,
    pub identity: Identity,
}

impl AuthorityAddress {
    pub fn are_equal_sets(left: &[Self], right: &[Self]) -> bool {
        left.iter().all(|server| right.contains(server))
            && right.iter().all(|server| left.contains(server))
    }
}

/// A cache is addressed in the same way as an authority.
pub type ServerAddress = AuthorityAddress;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirectorySettings {
    /// A dual-stack authority has one entry per address, and still one vote.
    pub authorities: Vec<AuthorityAddress>,
    pub testing_network: bool,
    /// The document that established `authorities`, unless they are the network's first.
    pub successor: Option<Successor>,
    /// The serial of a signed network file that the operator has edited, or else 0.
    pub edited_serial: u32,
}

impl DirectorySettings {
    pub fn new(authorities: Vec<AuthorityAddress>, testing_network: bool) -> Self {
        Self {
            authorities,
            testing_network,
            successor: None,
            edited_serial: 0,
        }
    }

    pub fn validate(&self) -> Result<(), DirectoryError> {
        let (identity_count, address_count) = (self.get_identities().len(), self.authorities.len());
        let missing_count = self
            .successor
            .as_ref()
            .map_or(0, Successor::count_missing_signatures);
        let (key, cause) = if !(1..=MAX_AUTHORITIES).contains(&identity_count) {
            (
                "authorities",
                format!("has {identity_count} identities, expected 1 to {MAX_AUTHORITIES}"),
            )
        } else if address_count > MAX_AUTHORITY_ADDRESSES {
            (
                "authorities",
                format!("has {address_count} entries, expected at most {MAX_AUTHORITY_ADDRESSES}"),
            )
        } else if missing_count > 0 {
            let cause = format!(
                "needs {missing_count} more valid ones for a majority of predecessors; add them \
                 with `finchway network sign`"
            );
            ("signatures", cause)
        } else {
            return Ok(());
        };
        Err(DirectoryError::InvalidSetting { key, cause })
    }

    /// Returns the settings that `successor` establishes, if a majority of these authorities signed it.
    pub(crate) fn apply_successor(&self, successor: &Successor) -> Option<Self> {
        let settings = Self {
            authorities: successor.authorities.clone(),
            testing_network: self.testing_network,
            successor: Some(successor.clone()),
            edited_serial: 0,
        };
        (successor.follows_version(&self.get_version()) && settings.validate().is_ok())
            .then_some(settings)
    }

    pub fn get_serial(&self) -> u32 {
        self.successor
            .as_ref()
            .map_or(0, |successor| successor.serial)
    }

    pub(crate) fn get_version(&self) -> NetworkVersion {
        NetworkVersion::new(self.get_serial(), &self.get_identities())
    }

    pub(crate) fn get_predecessors(&self) -> &[Identity] {
        self.successor
            .as_ref()
            .map_or(&[], |successor| &successor.predecessors)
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

    /// Compares `authorities`, ignoring their order.
    pub(crate) fn has_same_authorities(&self, other: &Self) -> bool {
        AuthorityAddress::are_equal_sets(&self.authorities, &other.authorities)
    }

    pub fn is_authority(&self, identity: &Identity) -> bool {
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
        compute_majority(self.get_identities().len())
    }

    pub(crate) fn get_timing(&self) -> Timing {
        Timing::select(self.testing_network)
    }
}

pub fn compute_majority(authority_count: usize) -> usize {
    authority_count / 2 + 1
}
