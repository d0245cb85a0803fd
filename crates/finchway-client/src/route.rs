//! The hops of one circuit.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    sync::Arc,
};

use finchway_directory::RelayRecord;
use finchway_protocol::{handshake::OnionPublicKey, identity::Identity, message::HopAddress};

pub const GUARD_POSITION: usize = 0;
pub const MIDDLE_POSITION: usize = 1;
pub const EXIT_POSITION: usize = 2;
pub const ENDPOINT_POSITION: usize = 3;

pub type Relay = Arc<RelayRecord>;

/// What is needed to extend a circuit to a relay or an endpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hop {
    pub identity: Identity,
    pub address: HopAddress,
    pub onion_key: OnionPublicKey,
    /// Stands for the hop in a [`Step`]. See [`Self::for_endpoint`].
    pub node_id: Identity,
}

/// What an exit's policy has to allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExitTarget {
    /// `None` if the exit has to resolve a name.
    pub address: Option<IpAddr>,
    /// 0 for a request that only resolves.
    pub port: u16,
    /// An exit has reported that the name has only IPv6 addresses.
    pub is_ipv6_name: bool,
}

/// The node at which a stream's circuits end.
#[derive(Clone, Debug)]
pub enum FarEnd {
    Exit(Relay),
    Endpoint(Arc<Hop>),
}

#[derive(Clone, Debug)]
pub struct Route {
    pub relays: [Relay; 3],
    pub endpoint: Option<Arc<Hop>>,
    /// A second middle, before the exit. A route with one has no `endpoint`.
    pub detour: Option<Relay>,
}

/// One hop of a route, and the link that leads to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// A detour counts as a middle, and the exit behind it as any other.
    pub position: usize,
    /// `None` for the guard.
    pub from: Option<Identity>,
    pub to: Identity,
}

impl Hop {
    /// Mixes `address` into `node_id`, since a failure at one address says nothing about another.
    pub fn for_endpoint(
        identity: Identity,
        address: HopAddress,
        onion_key: OnionPublicKey,
    ) -> Self {
        let (mut hasher, mut node_id) = (DefaultHasher::new(), identity);
        (identity, format!("{address:?}")).hash(&mut hasher);
        node_id.0[..8].copy_from_slice(&hasher.finish().to_le_bytes());
        Self {
            identity,
            address,
            onion_key,
            node_id,
        }
    }

    pub fn get_exit_target(&self) -> ExitTarget {
        let (address, port) = match self.address {
            HopAddress::Socket(address) => (Some(address.ip()), address.port()),
            HopAddress::Name { port, .. } => (None, port),
        };
        ExitTarget::new(address, port)
    }
}

impl ExitTarget {
    pub fn new(address: Option<IpAddr>, port: u16) -> Self {
        Self {
            address,
            port,
            is_ipv6_name: false,
        }
    }

    pub fn may_be_allowed_by(self, exit: &RelayRecord) -> bool {
        match self.port {
            0 => exit.roles.exit && exit.exit_policy.has_accept_rule(),
            port => exit.may_exit_to(self.address, port),
        }
    }

    /// An exit for a few networks is a poor guess for a host name, and an exit that lists no address
    /// of the destination's family may have no route to it. A name counts as IPv4 unless `is_ipv6_name`.
    pub fn is_likely_served_by(self, exit: &RelayRecord) -> bool {
        match self.address {
            _ if self.port == 0 => true,
            Some(address) => {
                let mut own_addresses = exit.addresses.iter();
                own_addresses.any(|own| own.is_ipv4() == address.is_ipv4())
            }
            None if self.is_ipv6_name && exit.addresses.iter().all(|own| own.is_ipv4()) => false,
            None => {
                let family = match self.is_ipv6_name {
                    true => Ipv6Addr::UNSPECIFIED.into(),
                    false => Ipv4Addr::UNSPECIFIED.into(),
                };
                exit.exit_policy.allows_address_family(family, self.port)
            }
        }
    }
}

impl FarEnd {
    /// Returns the far end's position, and its identity as in a [`Step`].
    pub fn get_node(&self) -> (usize, Identity) {
        match self {
            Self::Exit(exit) => (EXIT_POSITION, exit.identity),
            Self::Endpoint(endpoint) => (ENDPOINT_POSITION, endpoint.node_id),
        }
    }
}

impl PartialEq for FarEnd {
    /// An exit's record changes with its onion key.
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Endpoint(first), Self::Endpoint(second)) => first == second,
            _ => self.get_node() == other.get_node(),
        }
    }
}

impl Route {
    pub fn get_hop_count(&self) -> usize {
        self.iter_relays().count() + usize::from(self.endpoint.is_some())
    }

    pub fn get_hop(&self, position: usize) -> Hop {
        let Some(relay) = self.iter_relays().nth(position) else {
            return self.get_endpoint().clone();
        };
        let previous = self.iter_relays().take(position).last().unwrap_or(relay);
        let address = relay.find_address_from(previous);
        Hop {
            identity: relay.identity,
            address: HopAddress::Socket(address.expect("adjacent hops share an address family")),
            onion_key: relay.onion_key,
            node_id: relay.identity,
        }
    }

    /// A `position` past the end, which only a faulty hop reports, denotes the last hop.
    pub fn get_step(&self, position: usize) -> Step {
        let get_identity = |position: usize| match self.iter_relays().nth(position) {
            Some(relay) => relay.identity,
            None => self.get_endpoint().node_id,
        };
        let position = position.min(self.get_hop_count() - 1);
        Step {
            position: position - usize::from(self.detour.is_some() && position > MIDDLE_POSITION),
            from: position.checked_sub(1).map(get_identity),
            to: get_identity(position),
        }
    }

    pub fn iter_steps(&self) -> impl Iterator<Item = Step> {
        (0..self.get_hop_count()).map(|position| self.get_step(position))
    }

    pub fn contains_node(&self, identity: Identity) -> bool {
        self.iter_steps().any(|step| step.to == identity)
    }

    pub fn count_shared_relays(&self, other: &Self) -> usize {
        let is_shared = |relay: &&Relay| other.contains_node(relay.identity);
        self.iter_relays().filter(is_shared).count()
    }

    fn iter_relays(&self) -> impl Iterator<Item = &Relay> {
        let [guard, middle, exit] = &self.relays;
        [guard, middle]
            .into_iter()
            .chain(&self.detour)
            .chain([exit])
    }

    fn get_endpoint(&self) -> &Hop {
        self.endpoint.as_ref().expect("the route has four hops")
    }
}
