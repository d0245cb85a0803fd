//! Interprets the host that an application requests. The client never resolves a name.

use std::{collections::HashMap, net::IpAddr};

use finchway_protocol::message::Target;

use crate::circuits::Hop;

/// A name with this suffix denotes an endpoint, and is never sent to an exit.
pub const ENDPOINT_SUFFIX: &str = ".finch";

/// What a stream's circuit has to reach.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Destination {
    /// An ordinary server. `address` is `None` if the exit has to resolve a name.
    Server {
        address: Option<IpAddr>,
        port: u16,
    },
    Endpoint(Hop),
}

impl Destination {
    /// Returns `None` if `target` names an endpoint that is not in `endpoints`.
    pub fn from_target(target: &Target, endpoints: &HashMap<String, Hop>) -> Option<Self> {
        match get_endpoint_name(&target.host) {
            Some(name) => endpoints.get(&name).copied().map(Self::Endpoint),
            None => Some(Self::Server {
                address: target.host.parse().ok(),
                port: target.port.max(1),
            }),
        }
    }

    /// Returns the address and port that the exit's policy has to allow.
    pub fn get_exit_target(&self) -> (Option<IpAddr>, u16) {
        match *self {
            Self::Server { address, port } => (address, port),
            Self::Endpoint(hop) => (Some(hop.address.ip()), hop.address.port()),
        }
    }

    pub fn get_endpoint(&self) -> Option<Hop> {
        match *self {
            Self::Server { .. } => None,
            Self::Endpoint(hop) => Some(hop),
        }
    }
}

/// Returns `host` in lowercase and without a trailing dot, if it ends in [`ENDPOINT_SUFFIX`].
pub fn get_endpoint_name(host: &str) -> Option<String> {
    let name = host.trim_end_matches('.').to_ascii_lowercase();
    name.ends_with(ENDPOINT_SUFFIX).then_some(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn never_sends_an_unknown_endpoint_name_to_an_exit() {
        for host in ["typo.finch", "TYPO.Finch."] {
            let target = Target::new(host, 22);
            assert!(Destination::from_target(&target, &HashMap::new()).is_none());
        }
    }
}
