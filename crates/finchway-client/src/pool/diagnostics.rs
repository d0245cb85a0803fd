//! Builds that belong to no group, and run only to obtain the result of one hop's handshake.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use finchway_protocol::{hop::HopRole, identity::Identity};

use super::{event::CircuitId, group::PathId};
use crate::route::{Route, Step};

/// Limits the running diagnostic builds, and thus the relays in one capacity query.
const MAX_BUILD_COUNT: usize = 32;
const MIN_QUERY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Diagnostics {
    /// The route of each build, and the role of the hop at which it ends.
    builds: HashMap<CircuitId, (Route, HopRole)>,
    /// The relay that refused last in each role, and the path that it refused, until that path
    /// is admitted there.
    full_relays: HashMap<HopRole, (Identity, PathId)>,
    pending_query: Option<(Route, HopRole)>,
    next_query_time: Option<Instant>,
}

impl Diagnostics {
    /// Returns `false` if the limit is reached, or another build already tests the same step.
    pub fn insert_build(&mut self, id: CircuitId, route: &Route, role: HopRole) -> bool {
        let mut builds = self.builds.values();
        let is_accepted = self.count_free_slots() > 0
            && builds.all(|(other, end)| other.get_step_to(*end) != route.get_step_to(role));
        if is_accepted {
            self.builds.insert(id, (route.clone(), role));
        }
        is_accepted
    }

    pub fn get_build(&self, id: CircuitId) -> Option<(Route, HopRole)> {
        self.builds.get(&id).cloned()
    }

    pub fn remove_build(&mut self, id: CircuitId) {
        self.builds.remove(&id);
    }

    pub fn count_free_slots(&self) -> usize {
        MAX_BUILD_COUNT - self.builds.len()
    }

    /// The admission of one path says nothing of the relays that another one has yet to try.
    pub fn record_admission(&mut self, path_id: PathId, role: HopRole) {
        self.full_relays
            .retain(|other_role, (_, other_id)| (*other_role, *other_id) != (role, path_id));
    }

    /// Consecutive refusals by two middles or two exits request a capacity query of the others.
    pub fn record_refusal(&mut self, path_id: PathId, route: &Route, role: HopRole, now: Instant) {
        let Step { to, .. } = route.get_step_to(role);
        let previous_relay = self.full_relays.insert(role, (to, path_id));
        if matches!(role, HopRole::Middle | HopRole::Exit)
            && previous_relay.is_some_and(|(relay, _)| relay != to)
            && self.next_query_time <= Some(now)
        {
            self.pending_query = Some((route.clone(), role));
            self.next_query_time = Some(now + MIN_QUERY_INTERVAL);
        }
    }

    /// Returns the refused route, and the role whose other relays are to be queried.
    pub fn take_query(&mut self) -> Option<(Route, HopRole)> {
        self.pending_query.take()
    }
}
