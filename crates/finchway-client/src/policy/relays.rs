//! The relays that both the directory and the user's settings allow.

use std::sync::Arc;

use finchway_directory::{NetworkView, RelayRecord, Role};
use finchway_protocol::identity::Identity;
use rand::seq::IteratorRandom;

use crate::{random::create_rng, route::Relay, settings::PathSettings};

pub struct Relays {
    pub view: Arc<NetworkView>,
    /// `false` while `view` holds only the lists that the previous run stored.
    pub is_current: bool,
    pub settings: PathSettings,
}

impl Relays {
    /// Returns the record of `identity`, if that relay may serve in `role`.
    pub fn get_relay(&self, identity: &Identity, role: Role) -> Option<&Relay> {
        let restriction = self.get_restriction(role);
        self.view.get_relay(identity).filter(|relay| {
            relay.roles.contains(role)
                && !self.settings.excluded_relays.contains(identity)
                && (restriction.is_empty() || restriction.contains(identity))
        })
    }

    /// Draws by weight, or evenly if the user has named the relays for `role`.
    pub fn draw_relay(
        &self,
        role: Role,
        is_suitable: impl Fn(&RelayRecord) -> bool,
    ) -> Option<&Relay> {
        let is_allowed = |relay: &RelayRecord| {
            !self.settings.excluded_relays.contains(&relay.identity) && is_suitable(relay)
        };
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

    /// Returns whether `second` may follow `first` in a circuit.
    pub fn can_link(&self, first: &RelayRecord, second: &RelayRecord) -> bool {
        self.view.are_independent(first, second) && second.find_address_from(first).is_some()
    }

    pub fn can_join(&self, [guard, middle, exit]: [&RelayRecord; 3]) -> bool {
        self.can_link(guard, middle)
            && self.can_link(middle, exit)
            && self.view.are_independent(guard, exit)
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
