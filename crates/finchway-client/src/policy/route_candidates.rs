//! Lists the routes that one build may take, in order of preference.
//!
//! Each position has its ordinary relays, and then those that only open streams may use: reserve
//! guards, backup middles, and detours. `docs/paths.md` says when each becomes available.

use std::sync::Arc;

use finchway_directory::{RelayRecord, Role};
use finchway_protocol::{hop::HopRole, identity::Identity, reason::RefusalReason};

use super::{
    guards::Guards,
    health::ISOLATION_MIDDLE_COUNT,
    path::{Context, Path, RecentMiddles},
    relays::Relays,
    routing::RouteRequest,
};
use crate::route::{DIRECT_ROLES, FarEnd, Hop, Relay, Route};

pub struct RouteCandidates<'a> {
    relays: &'a Relays,
    guards: &'a [&'a Relay],
    middles: Vec<&'a Relay>,
    detours: Vec<&'a Relay>,
    exits: &'a [Relay],
    endpoint: Option<&'a Arc<Hop>>,
}

/// The members of [`Guards::iter_resume_reserves`] that a resume has needed.
#[derive(Default)]
pub struct ResumeReserves(Vec<Identity>);

impl<'a> RouteCandidates<'a> {
    /// Draws the middles that `path` lacks for routes from the guards of `context` to `exits`.
    pub fn new(
        context: Context<'a>,
        path: &mut Path,
        recent_middles: &mut RecentMiddles,
        exits: &'a [Relay],
        request: &RouteRequest<'a>,
    ) -> Self {
        let Context { relays, guards, .. } = context;
        let is_compatible = |middle: &RelayRecord| {
            (guards.iter()).any(|guard| {
                exits
                    .iter()
                    .any(|exit| relays.can_join([guard, middle, exit]))
            })
        };
        let mut middles = path.update_middles(context, recent_middles, is_compatible);
        if request.is_resume {
            middles.extend(path.iter_backup_middles(relays));
        }
        // The path may have replaced the middle during its outage. It knows the guard and exit already.
        middles.extend(request.required_route.and_then(|route| {
            relays.get_relay(&route.get_relay(HopRole::Middle).identity, Role::Middle)
        }));
        if let Some(first_index) = request.rotation.checked_rem(middles.len()) {
            middles.rotate_left(first_index);
        }
        if request.prefers_low_latency {
            let fastest = (guards.first().zip(exits.first()))
                .and_then(|(guard, exit)| path.find_fastest_route(guard, exit))
                .map(|route| route.get_relay(HopRole::Middle).identity);
            middles.sort_by_key(|middle| {
                (
                    relays.is_slow(middle, Role::Middle),
                    Some(middle.identity) != fastest,
                )
            });
        }
        let detours = request.detours.iter();
        Self {
            relays,
            guards,
            middles,
            detours: (detours.filter_map(|detour| relays.get_relay(detour, Role::Middle)))
                .collect(),
            exits,
            endpoint: match request.far_end {
                FarEnd::Exit(_) => None,
                FarEnd::Endpoint(endpoint) => Some(endpoint),
            },
        }
    }

    /// Yields the direct routes, and then the same routes with each detour.
    pub fn iter_routes(&self) -> impl Iterator<Item = Route> {
        let detour_routes = self.detours.iter().flat_map(move |detour| {
            self.iter_direct_routes().filter_map(move |route| {
                let [guard, middle, exit] = DIRECT_ROLES.map(|role| route.get_relay(role));
                (self.relays.can_join([guard, middle, detour])
                    && self.relays.can_link(detour, exit))
                .then(|| route.with_detour(detour))
            })
        });
        self.iter_direct_routes().chain(detour_routes)
    }

    /// Returns whether the middle of `route` is a guard, although two other middles exist. Every
    /// standby would share a relay with such a route.
    pub fn has_avoidable_guard_as_middle(&self, route: &Route) -> bool {
        let is_guard =
            |relay: &Relay| (self.guards.iter()).any(|guard| guard.identity == relay.identity);
        is_guard(route.get_relay(HopRole::Middle))
            && self
                .middles
                .iter()
                .filter(|middle| !is_guard(middle))
                .count()
                >= 2
    }

    fn iter_direct_routes(&self) -> impl Iterator<Item = Route> {
        let pairs = (self.guards.iter())
            .flat_map(|&guard| self.middles.iter().map(move |&middle| (guard, middle)));
        pairs.flat_map(move |(guard, middle)| {
            (self.exits.iter())
                .filter(move |exit| self.relays.can_join([guard, middle, exit]))
                .map(move |exit| Route::new([guard, middle, exit], self.endpoint.cloned()))
        })
    }
}

/// Returns whether `guard` has failed to reach so many middles in a row that they are not the cause.
fn is_isolated(context: Context<'_>, guard: &Relay, exits: &[Relay]) -> bool {
    let unreached_middles = context.health.get_unreached_middles(guard.identity);
    let is_untried = |middle: &RelayRecord| {
        !unreached_middles.contains(&middle.identity)
            && (exits.iter()).any(|exit| context.relays.can_join([guard, middle, exit]))
    };
    unreached_middles.len() >= ISOLATION_MIDDLE_COUNT
        || (context.relays.draw_relay(Role::Middle, is_untried)).is_none()
}

impl ResumeReserves {
    /// Returns the guards of `context`, and the reserves that `request` needs to reach `exits`.
    pub fn select_guards<'a>(
        &mut self,
        guards: &Guards,
        context: Context<'a>,
        exits: &[Relay],
        request: &RouteRequest<'_>,
    ) -> Vec<&'a Relay> {
        let Context {
            relays,
            health,
            now,
            ..
        } = context;
        let mut selected_guards = context.guards.to_vec();
        let can_serve = |guard: &Relay| {
            let refusal = health.get_refusal(HopRole::Guard, guard.identity);
            refusal.is_none_or(RefusalReason::is_momentary)
                && request.silent_guard != Some(guard.identity)
                && !(request.unused_guards.contains(&guard.identity)
                    && is_isolated(context, guard, exits))
                && (exits.iter()).any(|exit| relays.view.are_independent(guard, exit))
        };
        if request.is_resume {
            for reserve in guards.iter_resume_reserves(relays) {
                if !selected_guards.iter().copied().any(can_serve)
                    && guards.is_working(&reserve.identity)
                {
                    selected_guards.push(reserve);
                    if !self.0.contains(&reserve.identity) {
                        self.0.push(reserve.identity);
                    }
                }
            }
        }
        // Only in a very small network is the one possible exit also the one working guard. Its
        // streams would be lost with the other guard.
        let context = Context {
            guards: &selected_guards,
            ..context
        };
        if exits
            .iter()
            .all(|exit| context.conflicts_with_all_guards(exit))
            && guards.may_use_reserve(relays, request.is_resume)
        {
            return Vec::from_iter(guards.find_reserve(relays, |guard| {
                relays.view.are_independent(guard, &exits[0])
                    && guards.is_working(&guard.identity)
                    && !health.is_failing(HopRole::Guard, guard.identity, now)
            }));
        }
        selected_guards
    }

    /// Returns the reserves in use, and forgets those that resumes may no longer use.
    pub fn list_used<'a>(&mut self, guards: &Guards, relays: &'a Relays) -> Vec<&'a Relay> {
        let reserves = guards.iter_resume_reserves(relays);
        let reserves = Vec::from_iter(reserves.filter(|guard| self.0.contains(&guard.identity)));
        self.0 = reserves.iter().map(|guard| guard.identity).collect();
        reserves
    }
}
