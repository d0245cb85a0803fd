//! What a client needs to know about a relay.

use std::net::{IpAddr, SocketAddr};

use finchway_protocol::{handshake::OnionPublicKey, identity::Identity};
use serde::{Deserialize, Serialize};

use crate::{
    ExitPolicy, RelayDetails, Roles, address::get_subnet, codec::deserialize_bounded,
    family::FamilyId, settings::ServerAddress,
};

/// The part of a descriptor that authorities copy into their lists unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RelayRecord {
    pub identity: Identity,
    /// One IPv4 address, one IPv6 address, or one of each.
    #[serde(deserialize_with = "deserialize_bounded::<_, _, 2>")]
    pub addresses: Vec<SocketAddr>,
    pub onion_key: OnionPublicKey,
    pub roles: Roles,
    /// A summary that may accept more than the exit does.
    #[serde(deserialize_with = "ExitPolicy::deserialize_summary")]
    pub exit_policy: ExitPolicy,
    pub family: Option<FamilyId>,
    pub details: RelayDetails,
}

impl RelayRecord {
    /// Returns the first address of this relay in an address family that `previous_hop` has too.
    pub fn find_address_from(&self, previous_hop: &Self) -> Option<SocketAddr> {
        self.addresses.iter().copied().find(|address| {
            let mut sources = previous_hop.addresses.iter();
            sources.any(|source| source.is_ipv4() == address.is_ipv4())
        })
    }

    /// Returns whether this relay is an exit that may accept the destination. `address` is `None`
    /// for a hostname, which only the exit resolves.
    pub fn may_exit_to(&self, address: Option<IpAddr>, port: u16) -> bool {
        self.may_allow_destination(&self.exit_policy, address, port)
    }

    /// Like [`Self::may_exit_to`], for UDP.
    pub fn may_send_datagrams_to(&self, address: Option<IpAddr>, port: u16) -> bool {
        self.may_allow_destination(&self.details.decode_datagram_policy(), address, port)
    }

    fn may_allow_destination(
        &self,
        policy: &ExitPolicy,
        address: Option<IpAddr>,
        port: u16,
    ) -> bool {
        self.roles.exit
            && match address {
                None => policy.allows_some_address(port),
                Some(address) => {
                    let own_addresses = Vec::from_iter(
                        self.addresses
                            .iter()
                            .map(|own| own.ip().to_canonical().into()),
                    );
                    policy.may_allow_destination((address, port).into(), &own_addresses)
                }
            }
    }

    /// Returns whether this relay can store descriptors of hidden services, and be a third hop.
    pub fn is_store(&self) -> bool {
        self.details.is_store()
    }

    pub fn is_gateway(&self) -> bool {
        self.details.is_gateway(self.roles)
    }

    pub(crate) fn iter_server_addresses(&self) -> impl Iterator<Item = ServerAddress> {
        let identity = self.identity;
        self.addresses
            .iter()
            .map(move |&address| ServerAddress { address, identity })
    }

    pub(crate) fn shares_operator_with(&self, other: &Self) -> bool {
        self.identity == other.identity || (self.family.is_some() && self.family == other.family)
    }

    pub(crate) fn shares_subnet_with(&self, other: &Self) -> bool {
        let mut subnets = self
            .addresses
            .iter()
            .map(|address| get_subnet(address.ip()));
        subnets.any(|subnet| {
            other
                .addresses
                .iter()
                .any(|address| subnet.contains(&address.ip()))
        })
    }

    /// Returns whether this listed record has the addresses that the relay `advertised`.
    pub(crate) fn has_addresses(&self, advertised: &[SocketAddr]) -> bool {
        match (advertised, &self.addresses[..]) {
            ([wildcard], [address]) if wildcard.ip().is_unspecified() => {
                wildcard.port() == address.port()
            }
            _ => advertised == self.addresses,
        }
    }

    /// Replaces a wildcard address, with which a relay says that it does not know its own.
    pub(crate) fn resolve_wildcard(&mut self, observed_address: IpAddr) {
        if let [address] = &mut self.addresses[..]
            && address.ip().is_unspecified()
        {
            address.set_ip(observed_address.to_canonical());
        }
    }
}

/// Checks the addresses that a relay advertises. The error completes "the list of addresses ...".
pub fn validate_addresses(addresses: &[SocketAddr]) -> Result<(), &'static str> {
    if addresses
        .iter()
        .any(|address| address.ip() != address.ip().to_canonical())
    {
        return Err("has an IPv4-mapped IPv6 address, expected the IPv4 form");
    }
    match addresses {
        [_] => Ok(()),
        _ if addresses
            .iter()
            .any(|address| address.ip().is_unspecified()) =>
        {
            Err("combines a wildcard address with another address")
        }
        [first, second] if first.is_ipv4() != second.is_ipv4() => Ok(()),
        _ => Err("must have one IPv4 address, one IPv6 address, or one of each"),
    }
}
