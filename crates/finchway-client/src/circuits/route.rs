//! The hops of one circuit.

use std::{net::SocketAddr, sync::Arc};

use finchway_directory::{Path, RelayRecord};
use finchway_protocol::{
    handshake::OnionPublicKey, identity::Identity, onion::Report, reason::TeardownReason,
};

use super::health::{Cause, Step};

pub const EXIT_POSITION: usize = 2;
pub const ENDPOINT_POSITION: usize = 3;

/// What is needed to extend a circuit to a relay or an endpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hop {
    pub identity: Identity,
    pub address: SocketAddr,
    pub onion_key: OnionPublicKey,
}

/// A clone shares the hops.
#[derive(Clone)]
pub struct Route {
    pub(super) relays: Path,
    /// The three relays, then the endpoint if there is one.
    pub(super) hops: Arc<[Hop]>,
}

impl Route {
    pub(super) fn new(relays: Path, endpoint: Option<Hop>) -> Self {
        let relay_hops = relays.iter().enumerate().map(|(position, relay)| {
            let address = relay.find_address_from(&relays[position.saturating_sub(1)]);
            Hop {
                identity: relay.identity,
                address: address.expect("neighbours in a path share an address family"),
                onion_key: relay.onion_key,
            }
        });
        Self {
            hops: relay_hops.chain(endpoint).collect(),
            relays,
        }
    }

    pub fn get_guard(&self) -> &Arc<RelayRecord> {
        &self.relays[0]
    }

    pub fn get_exit(&self) -> &Arc<RelayRecord> {
        &self.relays[EXIT_POSITION]
    }

    pub(super) fn contains_node(&self, identity: Identity) -> bool {
        self.hops.iter().any(|hop| hop.identity == identity)
    }

    /// A `position` past the end, which only a faulty hop reports, denotes the last hop.
    pub(super) fn get_step(&self, position: usize) -> Step {
        let position = position.min(self.hops.len() - 1);
        Step {
            from: position
                .checked_sub(1)
                .map(|previous| self.hops[previous].identity),
            to: self.hops[position].identity,
        }
    }

    pub(super) fn iter_steps(&self) -> impl Iterator<Item = Step> {
        (0..self.hops.len()).map(|position| self.get_step(position))
    }

    /// Returns what a teardown is evidence against. A hop can blame only itself or its next link.
    ///
    /// The loss of the guard link blames nothing, because the client's own network may be the
    /// cause. The next connection attempt shows whether the guard is down.
    pub(super) fn assign_blame(&self, report: Report) -> Option<(Step, Cause)> {
        use TeardownReason::{Finished, LinkClosed, LinkTimeout, MemoryLimit};

        let position = report.position.map_or(0, usize::from);
        match (report.position, report.reason) {
            (None, LinkClosed | LinkTimeout | MemoryLimit | Finished) => None,
            (Some(_), MemoryLimit) => Some((self.get_step(position), Cause::Overloaded)),
            (Some(_), Finished) => Some((self.get_step(position), Cause::Unavailable)),
            _ => Some((self.get_step(position + 1), Cause::Unreachable)),
        }
    }
}
