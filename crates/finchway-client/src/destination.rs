//! Decides whether a stream ends at an exit or at an endpoint.

use std::{collections::HashMap, sync::Arc};

use finchway_protocol::message::{Target, TargetKind};

use crate::route::{ExitTarget, Hop};

/// A name with this suffix denotes an endpoint, and is never sent to an exit.
pub const ENDPOINT_SUFFIX: &str = ".finch";

/// What a stream's circuit has to reach.
#[derive(Clone)]
pub enum Destination {
    Server(ExitTarget),
    Endpoint(Arc<Hop>),
}

impl Destination {
    /// Returns `None` if `target` names an endpoint that is not in `endpoints`.
    pub fn from_target(target: &Target, endpoints: &HashMap<String, Arc<Hop>>) -> Option<Self> {
        match get_endpoint_name(&target.host) {
            Some(name) => endpoints.get(&name).cloned().map(Self::Endpoint),
            None => Some(Self::Server(ExitTarget {
                is_datagram: target.kind == TargetKind::Datagram,
                ..ExitTarget::new(target.host.parse().ok(), target.port)
            })),
        }
    }

    pub fn get_exit_target(&self) -> ExitTarget {
        match self {
            Self::Server(target) => *target,
            Self::Endpoint(hop) => hop.get_exit_target(),
        }
    }

    pub fn is_endpoint(&self) -> bool {
        matches!(self, Self::Endpoint(_))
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
            assert!(Destination::from_target(&Target::new(host, 22), &HashMap::new()).is_none());
        }
    }
}
