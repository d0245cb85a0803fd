//! Finds an exit and a middle that go with one of the client's guards.

use std::sync::Arc;

use finchway_protocol::identity::Identity;
use rand::seq::IteratorRandom;

use super::{ExitRequirement, Path, PathError, PathRequest};
use crate::{NetworkView, RelayRecord, roles::Role};

/// The exits that are tried with one guard before the search moves to the next guard.
const MAX_EXITS_PER_GUARD: usize = 8;
/// Spare circuits go to exits that allow the most common port.
const GENERAL_PORT: u16 = 443;

pub struct PathSearch<'a> {
    pub view: &'a NetworkView,
    pub request: &'a PathRequest<'a>,
    /// If not empty, the only candidates for the middle.
    pub middles: &'a [Identity],
    /// If not empty, the only candidates for the exit.
    pub exits: &'a [Identity],
}

impl<'a> PathSearch<'a> {
    /// Returns a path through the first of `guards` that has one. The exit is chosen to suit the
    /// guard and not the reverse, so that a destination rarely brings a second guard into use.
    pub fn find_path(&self, guards: &[&Arc<RelayRecord>]) -> Result<Path, PathError> {
        if matches!(self.request.exit, ExitRequirement::Destination { .. })
            && self
                .choose_relay(Role::Exit, self.exits, |exit| self.may_accept(exit))
                .is_none()
        {
            let is_any_exit_listed = self
                .choose_relay(Role::Exit, self.exits, |_| true)
                .is_some();
            return Err(if is_any_exit_listed {
                PathError::NoExitAllows
            } else {
                PathError::NoDirectory
            });
        }
        guards
            .iter()
            .find_map(|guard| self.complete_path(guard))
            .ok_or(PathError::NoPath)
    }

    fn complete_path(&self, guard: &Arc<RelayRecord>) -> Option<Path> {
        let mut tried_exits = Vec::new();
        while tried_exits.len() < MAX_EXITS_PER_GUARD {
            let exit = self.choose_exit(|exit| {
                !tried_exits.contains(&exit.identity) && self.view.are_independent(guard, exit)
            })?;
            if let Some(middle) = self.choose_middle(guard, exit) {
                return Some([guard, middle, exit].map(Arc::clone));
            }
            tried_exits.push(exit.identity);
        }
        None
    }

    fn choose_exit(
        &self,
        is_eligible: impl Fn(&RelayRecord) -> bool,
    ) -> Option<&'a Arc<RelayRecord>> {
        if let ExitRequirement::Fixed(exit) = &self.request.exit {
            return is_eligible(exit).then_some(exit);
        }
        let is_eligible = |exit: &RelayRecord| {
            is_eligible(exit)
                && self.may_accept(exit)
                && (self.request.is_relay_usable)(&exit.identity)
        };
        self.choose_relay(Role::Exit, self.exits, |exit| {
            self.is_likely_to_accept(exit) && is_eligible(exit)
        })
        .or_else(|| self.choose_relay(Role::Exit, self.exits, is_eligible))
    }

    fn may_accept(&self, exit: &RelayRecord) -> bool {
        match self.request.exit {
            ExitRequirement::Destination { address, port } => exit.may_exit_to(address, port),
            _ => exit.exit_policy.has_accept_rule(),
        }
    }

    /// An exit for a few networks is a poor guess for a hostname, and an exit that lists no address
    /// of the destination's family may have no route to it.
    fn is_likely_to_accept(&self, exit: &RelayRecord) -> bool {
        match self.request.exit {
            ExitRequirement::Destination {
                address: Some(address),
                ..
            } => exit
                .addresses
                .iter()
                .any(|own| own.is_ipv4() == address.to_canonical().is_ipv4()),
            ExitRequirement::Destination { port, .. } => {
                exit.exit_policy.allows_most_addresses(port)
            }
            _ => exit.exit_policy.allows_most_addresses(GENERAL_PORT),
        }
    }

    fn choose_middle(
        &self,
        guard: &RelayRecord,
        exit: &RelayRecord,
    ) -> Option<&'a Arc<RelayRecord>> {
        let can_link = |first: &RelayRecord, second: &RelayRecord| {
            self.view.are_independent(first, second)
                && second.find_address_from(first).is_some()
                && (self.request.is_link_usable)(&first.identity, &second.identity)
        };
        self.choose_relay(Role::Middle, self.middles, |middle| {
            (self.request.is_relay_usable)(&middle.identity)
                && can_link(guard, middle)
                && can_link(middle, exit)
        })
    }

    /// Draws evenly from `candidates`, or by weight from the whole view if there are none.
    fn choose_relay(
        &self,
        role: Role,
        candidates: &[Identity],
        is_eligible: impl Fn(&RelayRecord) -> bool,
    ) -> Option<&'a Arc<RelayRecord>> {
        if candidates.is_empty() {
            return self.view.choose_relay(role, is_eligible);
        }
        let relays = candidates
            .iter()
            .filter_map(|identity| self.view.get_relay(identity));
        relays
            .filter(|relay| relay.roles.contains(role) && is_eligible(relay))
            .choose(&mut rand::rng())
    }
}
