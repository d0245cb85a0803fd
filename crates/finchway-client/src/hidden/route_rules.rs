//! Which relays the settings and the lists allow on a circuit, also after it has been built.

use finchway_directory::{NetworkView, RelayRecord};
use finchway_protocol::identity::Identity;
use tokio::sync::watch;

use std::sync::Arc;

use super::HiddenNode;
use crate::{settings::PathSettings, status::GuardState};

/// Reports each change that can make [`HiddenNode::allows_route`] false.
pub struct RuleChanges {
    views: watch::Receiver<Arc<NetworkView>>,
    settings: watch::Receiver<PathSettings>,
    active_guards: watch::Receiver<Vec<Identity>>,
}

impl RuleChanges {
    pub async fn wait_for_change(&mut self) {
        tokio::select! {
            Ok(()) = self.views.changed() => {}
            Ok(()) = self.settings.changed() => {}
            Ok(()) = self.active_guards.changed() => {}
        }
    }
}

impl HiddenNode {
    pub(super) fn watch_rules(&self) -> RuleChanges {
        RuleChanges {
            views: self.shared.subscriber.watch_view(),
            settings: self.settings.subscribe(),
            active_guards: self.driver.get_active_guards().subscribe(),
        }
    }

    /// Returns whether new streams may take `route`, which starts with a guard and a vanguard.
    pub(super) fn allows_route(&self, route: &[Identity]) -> bool {
        if self.has_banned_relay(route) {
            return false;
        }
        // Without lists there is no other route either.
        let view = self.shared.subscriber.get_view();
        if view.get_relay_count() == 0 {
            return true;
        }
        route.iter().all(|relay| view.get_relay(relay).is_some())
            && (view.get_relay(&route[1])).is_some_and(|relay| self.allows_vanguard(relay))
            && !self.is_guard_replaced(&route[0], &view)
    }

    /// Returns whether the user or the authorities have excluded one of `relays` by name.
    pub(super) fn has_banned_relay(&self, relays: &[Identity]) -> bool {
        let view = self.shared.subscriber.get_view();
        (relays.iter()).any(|relay| self.is_excluded(relay) || view.is_denied(relay))
    }

    pub(super) fn is_excluded(&self, relay: &Identity) -> bool {
        self.settings.borrow().excluded_relays.contains(relay)
    }

    /// A vanguard is a middle, so `middles` restricts it.
    pub(super) fn allows_vanguard(&self, relay: &RelayRecord) -> bool {
        let is_named = {
            let middles = &self.settings.borrow().middles;
            middles.is_empty() || middles.contains(&relay.identity)
        };
        is_named && !self.is_excluded(&relay.identity)
    }

    /// Every relay that can be a store can also extend a circuit to one.
    pub(super) fn allows_third_hop(&self, relay: &RelayRecord) -> bool {
        relay.roles.middle && relay.is_store() && !self.is_excluded(&relay.identity)
    }

    /// Returns whether only open streams may use `guard`.
    pub(super) fn is_resume_reserve(&self, guard: &Identity) -> bool {
        let reserves = self.driver.inspect_pool(|pool| pool.list_resume_reserves());
        reserves.iter().any(|reserve| reserve.identity == *guard)
    }

    /// Returns whether the pool has left `guard`, and new circuits have a preferred one that is not down.
    fn is_guard_replaced(&self, guard: &Identity, view: &NetworkView) -> bool {
        if self.driver.get_active_guards().borrow().contains(guard) {
            return false;
        }
        let (preferred, _) = self.list_guards();
        preferred.iter().all(|other| other.identity != *guard)
            && !self.is_resume_reserve(guard)
            && preferred.iter().any(|other| {
                other.state != GuardState::Down
                    && view.get_relay(&other.identity).is_some()
                    && !self.is_excluded(&other.identity)
            })
    }

    /// Returns whether new streams wait for newer lists, as the pool's do.
    pub(super) fn awaits_lists(&self) -> bool {
        self.shared.subscriber.is_outdated()
            && !self
                .driver
                .inspect_pool(|pool| pool.has_catch_up_timed_out())
    }
}
