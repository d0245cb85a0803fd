//! The relays that both the directory and the user's settings allow.

use std::{collections::HashSet, sync::Arc};

use finchway_directory::{NetworkView, RelayRecord, Role};
use finchway_protocol::identity::Identity;
use rand::seq::IteratorRandom;

use crate::{random::create_rng, route::Relay, settings::PathSettings};

pub struct Relays {
    pub view: Arc<NetworkView>,
    /// `false` while `view` holds only the lists that the previous run stored.
    pub is_current: bool,
    /// By role, the relays of the last usable view that have since been denied, or lost it while others
    /// kept it.
    pub withdrawn_relays: [HashSet<Identity>; Role::ALL.len()],
    pub settings: PathSettings,
}

impl Relays {
    /// Restricts the unlisted relays of `resume_view` to the roles for which `view` has too few.
    pub fn record_withdrawals(&mut self, resume_view: &NetworkView) {
        for role in Role::ALL {
            let has_role = |relay: &Relay| relay.roles.contains(role);
            let is_role_served = self.view.get_relay_count() >= Role::ALL.len()
                && self.view.iter_relays().any(has_role);
            let withdrawn_relays = &mut self.withdrawn_relays[role as usize];
            for relay in resume_view.iter_relays() {
                match self.view.get_relay(&relay.identity).map(has_role) {
                    Some(true) => withdrawn_relays.remove(&relay.identity),
                    None if !is_role_served && !self.view.is_denied(&relay.identity) => continue,
                    // A listed relay without `role`, such as a bad exit, has no outage.
                    _ => withdrawn_relays.insert(relay.identity),
                };
            }
        }
    }

    /// Returns the record of `identity`, if that relay may serve in `role`.
    pub fn get_relay(&self, identity: &Identity, role: Role) -> Option<&Relay> {
        let restriction = self.get_restriction(role);
        self.view.get_relay(identity).filter(|relay| {
            relay.roles.contains(role)
                && !self.is_forbidden(identity, role)
                && (restriction.is_empty() || restriction.contains(identity))
        })
    }

    /// Draws by weight, or evenly if the user has named the relays for `role`.
    pub fn draw_relay(
        &self,
        role: Role,
        is_suitable: impl Fn(&RelayRecord) -> bool,
    ) -> Option<&Relay> {
        let is_allowed =
            |relay: &RelayRecord| !self.is_forbidden(&relay.identity, role) && is_suitable(relay);
        match self.get_restriction(role) {
            [] => self
                .view
                .choose_relay_with_rng(role, is_allowed, &mut create_rng()),
            identities => identities
                .iter()
                .filter_map(|identity| self.view.get_relay(identity))
                .filter(|relay| relay.roles.contains(role) && is_allowed(relay))
                .choose(&mut create_rng()),
        }
    }

    /// Returns whether new streams avoid `relay` in `role`. They avoid none that the user has named.
    pub fn is_slow(&self, relay: &RelayRecord, role: Role) -> bool {
        self.get_restriction(role).is_empty() && self.view.is_slow(&relay.identity, role)
    }

    /// Returns whether `second` may follow `first` in a circuit.
    pub fn can_link(&self, first: &RelayRecord, second: &RelayRecord) -> bool {
        self.view.are_independent(first, second) && second.find_address_from(first).is_some()
    }

    pub fn can_join(&self, [guard, middle, exit]: [&RelayRecord; 3]) -> bool {
        self.can_link(guard, middle)
            && self.can_link(middle, exit)
            && self.view.are_independent(guard, exit)
    }

    fn is_forbidden(&self, identity: &Identity, role: Role) -> bool {
        self.settings.excluded_relays.contains(identity)
            || self.withdrawn_relays[role as usize].contains(identity)
            || role == Role::Guard && self.is_unreachable(identity)
    }

    /// Returns whether `bridges` or `reachable_ports` forbids every connection to `guard`.
    pub fn is_unreachable(&self, guard: &Identity) -> bool {
        let access = &self.settings.access;
        match self.view.get_relay(guard) {
            Some(relay) => !access.permits_node(guard, &relay.addresses),
            None => !access.bridges.is_empty() && !access.permits_node(guard, &[]),
        }
    }

    /// Configured guards are a preference, not a restriction.
    fn get_restriction(&self, role: Role) -> &[Identity] {
        match role {
            Role::Guard => &[],
            Role::Middle => &self.settings.middles,
            Role::Exit => &self.settings.exits,
        }
    }
}
