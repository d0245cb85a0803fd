//! Chooses a client's routes to its third hops, and keeps spare circuits to them.

use std::{sync::Arc, time::Duration};

use finchway_directory::{NetworkView, RelayRecord, Role};
use finchway_protocol::{frame::CircuitPurpose, identity::Identity};
use finchway_transport::Circuit;
use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::{
    HiddenNode,
    builder::{HopFailure, ShortRoute},
    can_link,
    choices::{CLIENT_VANGUARD_RULES, Candidates, ROUTE_COUNT},
    recent_relays::RecentRelays,
};
use crate::{
    error::StreamError, options::IsolationToken, random::create_rng, route::Relay,
    status::GuardState,
};

/// The guard and the vanguard. A service that runs a gateway sees the later hops of a route.
pub const SECRET_HOP_COUNT: usize = 2;

/// A new name needs one for its store, one for its gateway and one for the standby.
const SPARE_COUNT: usize = 4;
/// How long the client keeps spares after it has used a name. An unused client is then dormant.
const SPARE_PERIOD: Duration = Duration::from_mins(5);
/// The interval at which closed spares, and failed builds, are replaced.
const SPARE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// What the sessions with one isolation token share: their third hops. A service can cause any number of
/// circuits, and its page can name any number of hosts, so there are at most eight in ten minutes.
pub type ClientPath = RecentRelays<8, 10>;

/// A relay at which a circuit has failed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct FailedHop {
    relay: Identity,
    /// The relay was that circuit's guard or vanguard.
    is_secret: bool,
}

impl FailedHop {
    /// Returns `None` if `failure` is behind the last hop of `route`.
    pub fn find(route: &[Identity], failure: HopFailure) -> Option<Self> {
        Some(Self {
            relay: *route.get(failure.position)?,
            is_secret: failure.position < SECRET_HOP_COUNT,
        })
    }

    /// Attributes a failure behind `route` to its last hop.
    pub fn find_or_last(route: &[Identity], failure: HopFailure) -> Self {
        let position = failure.position.min(route.len() - 1);
        Self::find(route, HopFailure::at(position)).expect("the route has that position")
    }
}

/// The relays that a new route should not have.
#[derive(Clone, Default)]
pub struct Avoidance {
    pub failed_hops: Vec<FailedHop>,
    /// The routes of the circuits whose failures the new one should not share.
    pub routes: Vec<Vec<Identity>>,
    /// The route is for open streams that a guard has refused.
    pub permits_reserve: bool,
}

impl Avoidance {
    fn compute_cost(&self, relay: &Identity) -> (bool, usize) {
        let routes = self.routes.iter().filter(|route| route.contains(relay));
        let has_failed = self.failed_hops.iter().any(|hop| hop.relay == *relay);
        (has_failed, routes.count())
    }

    /// The cost of `relay` as a third hop or gateway. Guards and vanguards are not avoided there,
    /// since a service could find them by the relays that the client never chooses. That includes
    /// failed ones: a service can make the client close a circuit, which counts against its guard.
    pub fn compute_visible_cost(&self, relay: &Identity) -> (bool, usize) {
        let routes = (self.routes.iter()).filter(|route| route[SECRET_HOP_COUNT..].contains(relay));
        let has_failed = (self.failed_hops.iter()).any(|hop| hop.relay == *relay && !hop.is_secret);
        (has_failed, routes.count())
    }

    fn excludes_third_hop(&self, relay: &Identity) -> bool {
        self.compute_visible_cost(relay) != (false, 0)
    }
}

/// A route to a third hop, and its circuit if that exists already.
pub struct ClientRoute {
    pub relays: ShortRoute,
    spare: Option<Circuit>,
}

#[derive(Default)]
pub struct Spares {
    state: Mutex<SpareState>,
    demand_changed: Notify,
}

#[derive(Default)]
struct SpareState {
    circuits: Vec<(ShortRoute, Circuit)>,
    /// `None` while no task keeps spares.
    deadline: Option<Instant>,
}

impl Spares {
    pub fn clear(&self) {
        self.state.lock().circuits.clear();
    }
}

pub fn list_identities(relays: &[Relay]) -> Vec<Identity> {
    relays.iter().map(|relay| relay.identity).collect()
}

impl HiddenNode {
    pub(super) fn obtain_path(&self, token: IsolationToken) -> Arc<ClientPath> {
        let mut paths = self.paths.lock();
        paths.retain(|_, path| path.strong_count() > 0);
        let path = paths.get(&token).and_then(|path| path.upgrade());
        let path = path.unwrap_or_default();
        paths.insert(token, Arc::downgrade(&path));
        path
    }

    /// Returns a route from which `next_hop` can be reached, with a spare circuit if one is as good.
    pub(super) fn select_client_route(
        self: &Arc<Self>,
        view: &NetworkView,
        path: &ClientPath,
        next_hop: &RelayRecord,
        avoidance: &Avoidance,
    ) -> Result<ClientRoute, StreamError> {
        let is_third_hop =
            |relay: &RelayRecord| can_link(relay, next_hop) && path.permits_relay(relay.identity);
        let relays = self.draw_client_route(view, is_third_hop, Some(next_hop), avoidance)?;
        let compute_cost = |relays: &ShortRoute| {
            let costs = relays
                .each_ref()
                .map(|relay| avoidance.compute_cost(&relay.identity));
            let is_failing = costs.iter().any(|cost| cost.0);
            (
                is_failing,
                !view.are_independent(&relays[0], next_hop),
                costs,
            )
        };
        let spares = &mut self.spares.state.lock();
        let index = spares.circuits.iter().position(|(spare_relays, circuit)| {
            circuit.get_teardown().is_none()
                && self.allows_route(&list_identities(spare_relays))
                && is_third_hop(&spare_relays[2])
                && compute_cost(spare_relays) <= compute_cost(&relays)
        });
        let (relays, spare) = match index.map(|index| spares.circuits.remove(index)) {
            Some((relays, circuit)) => (relays, Some(circuit)),
            None => (relays, None),
        };
        path.record_relay(relays[2].identity);
        match spares.deadline.replace(Instant::now() + SPARE_PERIOD) {
            Some(_) => self.spares.demand_changed.notify_one(),
            None => drop(self.tasks.spawn_task(self.clone().keep_spares())),
        }
        Ok(ClientRoute { relays, spare })
    }

    pub(super) async fn obtain_circuit(
        &self,
        route: ClientRoute,
        purpose: CircuitPurpose,
    ) -> Result<Circuit, HopFailure> {
        match route.spare {
            Some(circuit) => Ok(circuit),
            None => {
                self.build_circuit(&route.relays, purpose, CircuitPurpose::Service)
                    .await
            }
        }
    }

    /// Draws the third hop first, so that it says nothing about the guard and the vanguard.
    fn draw_client_route(
        &self,
        view: &NetworkView,
        is_third_hop: impl Fn(&RelayRecord) -> bool,
        next_hop: Option<&RelayRecord>,
        avoidance: &Avoidance,
    ) -> Result<ShortRoute, StreamError> {
        let mut guards = self.list_client_guards(view)?;
        if avoidance.permits_reserve {
            for reserve in self.driver.inspect_pool(|pool| pool.list_resume_reserves()) {
                if guards
                    .iter()
                    .all(|guard| avoidance.compute_cost(&guard.identity).0)
                {
                    guards.push(reserve);
                }
            }
        }
        let mut vanguards = self.list_client_vanguards(view, &list_identities(&guards));
        guards.shuffle(&mut create_rng());
        vanguards.shuffle(&mut create_rng());
        let list_prefixes = |third_hop: &RelayRecord| {
            let pairs = (guards.iter())
                .flat_map(|guard| vanguards.iter().map(move |vanguard| (guard, vanguard)));
            Vec::from_iter(pairs.filter(|(guard, vanguard)| {
                can_link(guard, vanguard) && can_link(vanguard, third_hop)
            }))
        };
        let draw_third_hop = |is_strict: bool| {
            let is_suitable = |relay: &RelayRecord| {
                self.allows_third_hop(relay)
                    && is_third_hop(relay)
                    && !(is_strict && avoidance.excludes_third_hop(&relay.identity))
                    && !list_prefixes(relay).is_empty()
            };
            view.choose_relay_with_rng(Role::Middle, is_suitable, &mut create_rng())
        };
        let third_hop = draw_third_hop(true).or_else(|| draw_third_hop(false));
        let third_hop = third_hop.ok_or(StreamError::NoServicePath)?;
        let prefix = list_prefixes(third_hop)
            .into_iter()
            .min_by_key(|(guard, vanguard)| {
                let costs = [guard, vanguard].map(|relay| avoidance.compute_cost(&relay.identity));
                let mut later_hops = next_hop.into_iter().chain([&**third_hop]);
                let is_related = later_hops.any(|relay| !view.are_independent(guard, relay));
                (costs[0].0, costs[1].0, is_related, costs)
            });
        let (guard, vanguard) = prefix.expect("the third hop was drawn for having a prefix");
        Ok([guard, vanguard, third_hop].map(Relay::clone))
    }

    /// Returns the preferred guards that work, or else the substitutes that the pool has added.
    fn list_client_guards(&self, view: &NetworkView) -> Result<Vec<Relay>, StreamError> {
        let (preferred, reserves) = self.list_guards();
        if preferred.is_empty() {
            return Err(StreamError::NoGuard);
        }
        let working = preferred
            .iter()
            .filter(|guard| guard.state != GuardState::Down);
        let substitutes = reserves
            .iter()
            .filter(|guard| guard.state == GuardState::Connected);
        [Vec::from_iter(working), Vec::from_iter(substitutes)]
            .into_iter()
            .map(|guards| {
                let relays = guards
                    .iter()
                    .filter_map(|guard| view.get_relay(&guard.identity));
                Vec::from_iter(
                    relays
                        .filter(|relay| !self.is_excluded(&relay.identity))
                        .cloned(),
                )
            })
            .find(|relays| !relays.is_empty())
            .ok_or(StreamError::Offline)
    }

    fn list_client_vanguards(&self, view: &NetworkView, guards: &[Identity]) -> Vec<Relay> {
        let candidates = Candidates {
            is_allowed: &|relay| self.allows_vanguard(relay),
            avoided: guards,
            is_failing: false,
        };
        self.choices.update_choices(|choices| {
            let layer = &mut choices.client_vanguards;
            (0..ROUTE_COUNT)
                .filter_map(|index| {
                    layer.update_member(index, view, &CLIENT_VANGUARD_RULES, &candidates)
                })
                .collect()
        })
    }

    async fn keep_spares(self: Arc<Self>) {
        let mut builds = FuturesUnordered::new();
        let mut pending_routes: Vec<Vec<Identity>> = Vec::new();
        let mut failed_hops = Vec::new();
        loop {
            let mut avoidance = Avoidance {
                failed_hops: failed_hops.clone(),
                routes: pending_routes.clone(),
                permits_reserve: false,
            };
            {
                let mut spares = self.spares.state.lock();
                if spares
                    .deadline
                    .take_if(|time| *time <= Instant::now())
                    .is_some()
                {
                    return spares.circuits.clear();
                }
                spares.circuits.retain(|(relays, circuit)| {
                    circuit.get_teardown().is_none() && self.allows_route(&list_identities(relays))
                });
                let routes = spares
                    .circuits
                    .iter()
                    .map(|(relays, _)| list_identities(relays));
                avoidance.routes.extend(routes);
            }
            while avoidance.routes.len() < SPARE_COUNT
                && failed_hops.len() < SPARE_COUNT
                && let Ok(view) = self.get_view()
                && let Ok(relays) = self.draw_client_route(&view, |_| true, None, &avoidance)
            {
                avoidance.routes.push(list_identities(&relays));
                pending_routes.push(list_identities(&relays));
                let node = &self;
                builds.push(async move {
                    let purposes = (CircuitPurpose::Normal, CircuitPurpose::Service);
                    let result = node.build_circuit(&relays, purposes.0, purposes.1).await;
                    (relays, result)
                });
            }
            tokio::select! {
                Some((relays, result)) = builds.next() => {
                    let route = list_identities(&relays);
                    let index = pending_routes.iter().position(|other| *other == route);
                    pending_routes.remove(index.expect("each build has its route"));
                    match result {
                        Ok(circuit) => self.spares.state.lock().circuits.push((relays, circuit)),
                        Err(failure) => failed_hops.push(FailedHop::find_or_last(&route, failure)),
                    }
                }
                () = self.spares.demand_changed.notified() => {}
                () = sleep(SPARE_CHECK_INTERVAL) => failed_hops.clear(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use finchway_protocol::{onion::Report, reason::TeardownReason};

    use super::*;

    #[test]
    fn a_gateway_is_not_avoided_for_being_the_guard_or_the_vanguard() {
        let route = [1, 2, 3, 4].map(|byte| Identity([byte; 32]));
        let avoidance = Avoidance {
            routes: vec![route.to_vec()],
            ..Default::default()
        };
        let use_counts = route.map(|relay| avoidance.compute_visible_cost(&relay).1);
        assert_eq!(use_counts, [0, 0, 1, 1]);
    }

    /// The report has no position if the client has closed the circuit itself.
    #[test]
    fn a_gateway_is_not_avoided_for_having_failed_as_the_guard_or_the_vanguard() {
        let route = [1, 2, 3, 4].map(|byte| Identity([byte; 32]));
        let positions = [None, Some(0), Some(1), Some(2)];
        for (index, position) in positions.into_iter().enumerate() {
            let reason = TeardownReason::ProtocolViolation;
            let failure = HopFailure::from_report(Report { position, reason });
            let avoidance = Avoidance {
                failed_hops: vec![FailedHop::find_or_last(&route, failure)],
                ..Default::default()
            };
            assert!(avoidance.compute_cost(&route[index]).0);
            let is_avoided = avoidance.compute_visible_cost(&route[index]).0;
            assert_eq!(is_avoided, index >= SECRET_HOP_COUNT, "index {index}");
        }
    }
}
