//! The hops of one circuit.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    sync::Arc,
};

use finchway_directory::{RelayRecord, Role};
use finchway_protocol::{
    handshake::OnionPublicKey, hop::HopRole, identity::Identity, message::HopAddress,
};

/// Every route starts with its guard.
pub const GUARD_POSITION: usize = 0;

/// The relays of a route without a detour.
pub const DIRECT_ROLES: [HopRole; 3] = [HopRole::Guard, HopRole::Middle, HopRole::Exit];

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
    /// The exit's `datagram_policy` applies instead of its `exit_policy`.
    pub is_datagram: bool,
}

/// The node at which a stream's circuits end.
#[derive(Clone, Debug)]
pub enum FarEnd {
    Exit(Relay),
    Endpoint(Arc<Hop>),
}

#[derive(Clone, Debug)]
pub struct Route {
    /// In the order of their positions. No two have the same role.
    relays: Vec<(HopRole, Relay)>,
    /// Follows the relays. A route with a detour has none.
    pub endpoint: Option<Arc<Hop>>,
}

/// One hop of a route, and the link that leads to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// A detour counts as a middle.
    pub role: HopRole,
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
            is_datagram: false,
        }
    }

    pub fn may_be_allowed_by(self, exit: &RelayRecord) -> bool {
        match self.port {
            0 => exit.roles.exit && exit.exit_policy.has_accept_rule(),
            port if self.is_datagram => exit.may_send_datagrams_to(self.address, port),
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
                let policy = match self.is_datagram {
                    true => &exit.details.decode_datagram_policy(),
                    false => &exit.exit_policy,
                };
                policy.allows_address_family(family, self.port)
            }
        }
    }
}

impl FarEnd {
    /// Returns the far end's role, and its identity as in a [`Step`].
    pub fn get_node(&self) -> (HopRole, Identity) {
        match self {
            Self::Exit(exit) => (HopRole::Exit, exit.identity),
            Self::Endpoint(endpoint) => (HopRole::Endpoint, endpoint.node_id),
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

/// Returns the role for which the directory must list a relay that serves in `role`.
pub fn get_listed_role(role: HopRole) -> Role {
    match role {
        HopRole::Guard => Role::Guard,
        HopRole::Exit => Role::Exit,
        HopRole::Endpoint => unreachable!("an endpoint is not a relay"),
        _ => Role::Middle,
    }
}

impl Route {
    /// `relays` have the [`DIRECT_ROLES`].
    pub fn new(relays: [&Relay; 3], endpoint: Option<Arc<Hop>>) -> Self {
        Self {
            relays: DIRECT_ROLES
                .into_iter()
                .zip(relays.map(Relay::clone))
                .collect(),
            endpoint,
        }
    }

    /// Returns this route with `detour` before its last relay.
    pub fn with_detour(&self, detour: &Relay) -> Self {
        let mut route = self.clone();
        route
            .relays
            .insert(self.relays.len() - 1, (HopRole::Detour, detour.clone()));
        route
    }

    pub fn has_detour(&self) -> bool {
        self.find_relay(HopRole::Detour).is_some()
    }

    pub fn iter_relays(&self) -> impl Iterator<Item = (HopRole, &Relay)> + Clone {
        self.relays.iter().map(|(role, relay)| (*role, relay))
    }

    pub fn find_relay(&self, role: HopRole) -> Option<&Relay> {
        Some(&self.relays.get(self.find_position(role)?)?.1)
    }

    /// Panics if the route has no relay in `role`.
    pub fn get_relay(&self, role: HopRole) -> &Relay {
        self.find_relay(role)
            .expect("the route has a relay in this role")
    }

    pub fn find_position(&self, role: HopRole) -> Option<usize> {
        (0..self.get_hop_count()).find(|&position| self.get_role(position) == role)
    }

    /// A `position` past the end denotes the last hop.
    pub fn get_role(&self, position: usize) -> HopRole {
        let relay = self.relays.get(position.min(self.get_hop_count() - 1));
        relay.map_or(HopRole::Endpoint, |(role, _)| *role)
    }

    /// Panics if the route has no hop in `role`.
    pub fn get_step_to(&self, role: HopRole) -> Step {
        self.get_step(
            self.find_position(role)
                .expect("the route has a hop in this role"),
        )
    }

    pub fn get_hop_count(&self) -> usize {
        self.relays.len() + usize::from(self.endpoint.is_some())
    }

    pub fn get_hop(&self, position: usize) -> Hop {
        let Some((_, relay)) = self.relays.get(position) else {
            return self.get_endpoint().clone();
        };
        let (_, previous) = &self.relays[position.saturating_sub(1)];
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
        let get_identity = |position: usize| match self.relays.get(position) {
            Some((_, relay)) => relay.identity,
            None => self.get_endpoint().node_id,
        };
        let position = position.min(self.get_hop_count() - 1);
        Step {
            role: match self.get_role(position) {
                HopRole::Detour => HopRole::Middle,
                role => role,
            },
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

    pub fn has_same_relays(&self, other: &Self) -> bool {
        let get_key = |(role, relay): (HopRole, &Relay)| (role, relay.identity);
        self.iter_relays()
            .map(get_key)
            .eq(other.iter_relays().map(get_key))
    }

    pub fn count_shared_relays(&self, other: &Self) -> usize {
        let is_shared = |(_, relay): &(_, &Relay)| other.contains_node(relay.identity);
        self.iter_relays().filter(is_shared).count()
    }

    fn get_endpoint(&self) -> &Hop {
        self.endpoint.as_ref().expect("the route has an endpoint")
    }
}
