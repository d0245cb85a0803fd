//! Keeps a service's routes to its gateways in step with the directory and with failures.

use std::{sync::Arc, time::Duration};

use finchway_directory::NetworkView;
use finchway_protocol::{
    hop::HopRole,
    identity::Identity,
    service::{GatewayEntry, ListenerSecret},
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::{
    GatewayState, ServiceState,
    listeners::{ListenerSet, RouteHealth},
    publisher::UploadRoute,
};
use crate::{
    error::StreamError,
    hidden::{
        GUARD_COUNT, HiddenNode,
        builder::ShortRoute,
        can_link,
        choices::{
            Candidates, GATEWAY_RULES, GROUP_COUNT, Layer, MIN_LISTED_COUNT, ROUTE_COUNT,
            SERVICE_VANGUARD_RULES, ServiceLayers, UPLOAD_HOP_RULES,
        },
        client_routes::list_identities,
    },
    route::Relay,
    status::GuardState,
};

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// A restart of a relay takes less, and should cost no draw.
const REPLACEMENT_DELAY: Duration = Duration::from_mins(10);
/// Whoever can take both guards down would otherwise make the service try one guard after another.
pub const RESERVE_GUARD_DELAY: Duration = Duration::from_hours(1);
/// How long a change of the entries waits for new gateways that have neither answered nor failed.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(3);
/// After a revocation, the former gateways serve the other clients until the stores name the new ones, or for this long.
const RETIREMENT_TIMEOUT: Duration = Duration::from_secs(30);

const ROUTES_PER_GROUP: usize = ROUTE_COUNT / GROUP_COUNT;

/// One of the service's gateways. It outlasts a change of the guard or vanguard that leads to it.
struct Slot {
    secret: ListenerSecret,
    entry: GatewayEntry,
    start_time: Instant,
    has_listened: bool,
    /// `None` while the directory lists no route to the gateway.
    listeners: Option<ListenerSet>,
}

impl Slot {
    fn get_health(&self) -> Option<&RouteHealth> {
        self.listeners.as_ref().map(ListenerSet::get_health)
    }
}

pub struct GatewayKeeper {
    node: Arc<HiddenNode>,
    state: Arc<ServiceState>,
    layers: ServiceLayers,
    slots: [Option<Slot>; ROUTE_COUNT],
    /// Each with the time of the revocation that has replaced it.
    retired_slots: Vec<(Slot, Instant)>,
    guards_down_since: Option<Instant>,
    health_changed: Arc<Notify>,
}

impl GatewayKeeper {
    pub fn new(node: &Arc<HiddenNode>, state: &Arc<ServiceState>) -> Self {
        let layers = node
            .choices
            .update_choices(|choices| choices.services.get(state.local_name.as_ref()?).cloned());
        Self {
            node: node.clone(),
            state: state.clone(),
            layers: layers.unwrap_or_default(),
            slots: Default::default(),
            retired_slots: Vec::new(),
            guards_down_since: None,
            health_changed: Arc::default(),
        }
    }

    pub async fn keep_gateways(&mut self) {
        let mut authorized_clients = self.state.authorized_clients.subscribe();
        let mut rules = self.node.watch_rules();
        loop {
            self.update_authorization();
            // The lists of the previous run may lack relays that have never left.
            let view = self.node.get_view().and_then(|view| {
                let is_usable = self.node.shared.subscriber.is_current()
                    || self.slots.iter().any(Option::is_some);
                is_usable.then_some(view).ok_or(StreamError::NoDirectory)
            });
            let result = view.and_then(|view| self.update_routes(&view));
            self.report_state(result.err());
            self.close_withdrawn_circuits();
            tokio::select! {
                () = sleep(UPDATE_INTERVAL) => {}
                () = self.health_changed.notified() => {}
                _ = authorized_clients.changed() => {}
                () = rules.wait_for_change() => {}
            }
        }
    }

    /// A relay that is merely unlisted or no longer preferred carries its sessions until they can move.
    fn close_withdrawn_circuits(&self) {
        let has_other_route = self
            .slots
            .iter()
            .flatten()
            .any(|slot| (slot.listeners.as_ref()).is_some_and(ListenerSet::is_working));
        self.state.joined_routes.lock().retain(|(route, circuit)| {
            let Some(circuit) = circuit.upgrade() else {
                return false;
            };
            let is_withdrawn = match has_other_route {
                true => !self.node.allows_route(route),
                false => self.node.has_banned_relay(route),
            };
            if is_withdrawn {
                circuit.close();
            }
            !is_withdrawn
        });
    }

    /// A client that has lost its access could otherwise still use up the listening circuits.
    fn update_authorization(&mut self) {
        let clients = self.state.authorized_clients.borrow().clone();
        let has_revocation = clients.as_ref().is_some_and(|clients| {
            let previous = self.layers.authorized_clients.as_ref();
            previous.is_none_or(|previous| previous.iter().any(|key| !clients.contains(key)))
        });
        if has_revocation {
            self.layers.gateways.expire_members();
            let slots = std::mem::take(&mut self.slots).into_iter().flatten();
            (self.retired_slots).extend(slots.map(|slot| (slot, Instant::now())));
        }
        let published_entries = self.state.publication.borrow().entries.clone();
        self.retired_slots.retain(|(slot, time)| {
            let route = (slot.listeners.as_ref()).map(|set| list_identities(&set.get_route()));
            published_entries.contains(&slot.entry)
                && time.elapsed() < RETIREMENT_TIMEOUT
                && route.is_some_and(|route| !self.node.has_banned_relay(&route))
        });
        self.layers.authorized_clients = clients;
    }

    fn update_routes(&mut self, view: &NetworkView) -> Result<(), StreamError> {
        let guard_identities = self.select_guards(view)?;
        let guards = guard_identities.map(|guard| {
            view.get_relay(&guard)
                .filter(|_| !self.node.is_excluded(&guard))
        });
        let node = self.node.clone();
        let routes = node.choices.update_choices(|choices| {
            let vanguards = std::array::from_fn(|index| {
                let guard = guards[index / ROUTES_PER_GROUP]?;
                self.select_vanguard(
                    index,
                    view,
                    guard,
                    &guard_identities,
                    &mut choices.service_vanguards,
                )
            });
            let routes = self.select_routes(view, guards, &vanguards);
            self.update_upload_routes(view, &routes);
            choices.remove_expired_services(view.get_time());
            if let Some(name) = &self.state.local_name {
                choices.services.insert(name.clone(), self.layers.clone());
            }
            routes
        });
        for (group, guard) in self.state.groups.iter().zip(guard_identities) {
            group.set_guard_weight(
                view.get_weight(&guard).unwrap_or(0),
                node.services.lock().len(),
            );
        }
        let has_route = routes.iter().any(Option::is_some);
        for (index, route) in routes.into_iter().enumerate() {
            self.update_slot(index, route);
        }
        match guards {
            _ if has_route => Ok(()),
            [None, None] => Err(StreamError::Unreachable {
                role: HopRole::Guard,
            }),
            _ => Err(StreamError::NoServicePath),
        }
    }

    /// Returns the guard of each group.
    fn select_guards(
        &mut self,
        view: &NetworkView,
    ) -> Result<[Identity; GROUP_COUNT], StreamError> {
        let (mut guards, mut reserves) = self.node.list_guards();
        if guards
            .iter()
            .any(|guard| guard.state == GuardState::Connected)
        {
            self.guards_down_since = None;
            // One guard carries both groups while the other is down. Otherwise the loss of a guard would
            // leave two routes until its replacement, and two more failures would stop the service.
            guards.retain(|guard| {
                guard.state != GuardState::Down
                    && view.get_relay(&guard.identity).is_some()
                    && !self.node.is_excluded(&guard.identity)
            });
        } else if self
            .guards_down_since
            .get_or_insert_with(Instant::now)
            .elapsed()
            >= RESERVE_GUARD_DELAY
            && !reserves.is_empty()
        {
            reserves.truncate(GUARD_COUNT);
            guards = reserves;
        }
        match guards.len() {
            0 => Err(StreamError::NoGuard),
            count => Ok(std::array::from_fn(|group| guards[group % count].identity)),
        }
    }

    fn has_failed_at(&self, index: usize, position: usize) -> bool {
        let health = self.slots[index].as_ref().and_then(Slot::get_health);
        health.is_some_and(|health| health.has_failed_at(position, REPLACEMENT_DELAY))
    }

    fn select_vanguard(
        &self,
        index: usize,
        view: &NetworkView,
        guard: &Relay,
        guards: &[Identity],
        vanguards: &mut Layer,
    ) -> Option<Relay> {
        let node = &self.node;
        let candidates = Candidates {
            is_allowed: &|relay| node.allows_vanguard(relay) && can_link(guard, relay),
            avoided: guards,
            is_failing: self.has_failed_at(index, 1),
        };
        vanguards.update_member(index, view, &SERVICE_VANGUARD_RULES, &candidates)
    }

    /// Pairs the layers by index. Each keeps only two members listed, at any indexes, so a gateway
    /// without a vanguard takes another one's while the service has fewer than two routes.
    fn select_routes(
        &mut self,
        view: &NetworkView,
        guards: [Option<&Relay>; GROUP_COUNT],
        vanguards: &[Option<Relay>; ROUTE_COUNT],
    ) -> [Option<ShortRoute>; ROUTE_COUNT] {
        let mut routes = std::array::from_fn(|index| {
            let guard = guards[index / ROUTES_PER_GROUP]?;
            self.select_route(index, view, guard, vanguards[index].as_ref()?)
        });
        for index in (0..ROUTE_COUNT).filter(|index| vanguards[*index].is_none()) {
            let group = index / ROUTES_PER_GROUP;
            let route_count = routes.iter().flatten().count();
            let Some(guard) = guards[group].filter(|_| route_count < MIN_LISTED_COUNT) else {
                continue;
            };
            // A vanguard of the other group learns a second guard.
            let others = (vanguards.iter().enumerate())
                .filter_map(|(other, vanguard)| Some((other, vanguard.as_ref()?)))
                .filter(|(_, vanguard)| can_link(guard, vanguard));
            let vanguard = others.min_by_key(|(other, vanguard)| {
                let is_used = routes
                    .iter()
                    .flatten()
                    .any(|route: &ShortRoute| route[1] == **vanguard);
                (is_used, other / ROUTES_PER_GROUP != group)
            });
            routes[index] =
                vanguard.and_then(|(_, vanguard)| self.select_route(index, view, guard, vanguard));
        }
        routes
    }

    fn select_route(
        &mut self,
        index: usize,
        view: &NetworkView,
        guard: &Relay,
        vanguard: &Relay,
    ) -> Option<ShortRoute> {
        let node = &self.node;
        let gateways = self.layers.gateways.list_identities();
        let candidates = Candidates {
            is_allowed: &|relay| {
                relay.is_gateway()
                    && (gateways.contains(&relay.identity)
                        || node.new_gateways.permits_relay(relay.identity))
                    && !node.is_excluded(&relay.identity)
                    && can_link(vanguard, relay)
            },
            avoided: &[],
            is_failing: self.has_failed_at(index, 2),
        };
        let gateway =
            self.layers
                .gateways
                .update_member(index, view, &GATEWAY_RULES, &candidates)?;
        if !gateways.contains(&gateway.identity) {
            node.new_gateways.record_relay(gateway.identity);
        }
        Some([guard.clone(), vanguard.clone(), gateway])
    }

    /// Each group's upload hop is reached through either of the group's vanguards.
    fn update_upload_routes(&mut self, view: &NetworkView, routes: &[Option<ShortRoute>]) {
        let gateways = self.layers.gateways.list_identities();
        let mut upload_routes = self.state.upload_routes.lock();
        let previous = std::mem::take(&mut *upload_routes);
        for (group, routes) in routes.chunks(ROUTES_PER_GROUP).enumerate() {
            let routes = Vec::from_iter(routes.iter().flatten());
            if routes.is_empty() {
                continue;
            }
            let mut own_routes = previous.iter().filter(|route| route.group == group);
            let candidates = Candidates {
                is_allowed: &|relay| {
                    self.node.allows_third_hop(relay)
                        && routes.iter().any(|route| can_link(&route[1], relay))
                },
                avoided: &gateways,
                is_failing: own_routes
                    .any(|route| route.health.has_failed_at(2, REPLACEMENT_DELAY)),
            };
            let Some(hop) =
                self.layers
                    .upload_hops
                    .update_member(group, view, &UPLOAD_HOP_RULES, &candidates)
            else {
                continue;
            };
            for [guard, vanguard, _] in routes.into_iter().filter(|route| can_link(&route[1], &hop))
            {
                let relays = [guard, vanguard, &hop].map(Relay::clone);
                let route = previous
                    .iter()
                    .find(|route| route.relays == relays)
                    .cloned();
                upload_routes.push(route.unwrap_or_else(|| {
                    let health = RouteHealth::default();
                    Arc::new(UploadRoute {
                        group,
                        relays,
                        health,
                    })
                }));
            }
        }
    }

    fn update_slot(&mut self, index: usize, route: Option<ShortRoute>) {
        let slot = &mut self.slots[index];
        let Some(route) = route else {
            return slot.iter_mut().for_each(|slot| slot.listeners = None);
        };
        let gateway = route[2].identity;
        slot.take_if(|slot| slot.entry.gateway != gateway);
        let slot = slot.get_or_insert_with(|| {
            let secret = ListenerSecret::generate();
            let (handle, group) = (secret.derive_handle(), (index / ROUTES_PER_GROUP) as u8);
            Slot {
                secret,
                entry: GatewayEntry {
                    gateway,
                    handle,
                    group,
                },
                start_time: Instant::now(),
                has_listened: false,
                listeners: None,
            }
        });
        match &slot.listeners {
            Some(listeners)
                if list_identities(&listeners.get_route()) == list_identities(&route) =>
            {
                listeners.set_records(route);
            }
            _ => {
                let changed = self.health_changed.clone();
                slot.listeners = Some(ListenerSet::start(
                    &self.node,
                    &self.state,
                    route,
                    slot.secret,
                    slot.entry,
                    changed,
                ));
            }
        }
    }

    /// An entry stays in the descriptor during an outage. Its removal would cost uploads, and would
    /// tell everybody when the service's guards and vanguards are down.
    fn report_state(&mut self, obstacle: Option<StreamError>) {
        let (mut working_count, mut is_settled, mut failure) = (0, true, None);
        for slot in self.slots.iter_mut().flatten() {
            let is_working = slot.listeners.as_ref().is_some_and(ListenerSet::is_working);
            let slot_failure = slot.get_health().and_then(RouteHealth::get_failure);
            slot.has_listened |= is_working;
            working_count += usize::from(is_working);
            is_settled &= slot.has_listened
                || slot_failure.is_some()
                || slot.start_time.elapsed() >= SETTLING_TIMEOUT;
            failure = failure.or(slot_failure);
        }
        let problem = match (obstacle, failure) {
            _ if working_count > 0 => None,
            (Some(error), _) => Some(self.node.shared.describe_error(error)),
            (None, Some(failure)) => Some(format!(
                "no gateway is reachable: {}",
                failure.describe(["a guard", "a vanguard", "a gateway"])
            )),
            (None, None) => None,
        };
        let slots = self.slots.iter().flatten().filter(|slot| slot.has_listened);
        let entries = Vec::from_iter(slots.map(|slot| slot.entry));
        self.state.gateways.send_if_modified(|state| {
            let previous = state.clone();
            if is_settled && !entries.is_empty() {
                (state.entries, state.authorized_clients) =
                    (entries, self.layers.authorized_clients.clone());
            }
            *state = GatewayState {
                working_count,
                problem,
                ..std::mem::take(state)
            };
            *state != previous
        });
    }
}
