//! Ranks the routes that a path's relays form.

use std::time::{Duration, Instant};

use finchway_protocol::{hop::HopRole, identity::Identity, reason::RefusalReason};

use super::{health::Health, route_candidates::RouteCandidates};
use crate::{
    error::StreamError,
    route::{FarEnd, Relay, Route, Step},
};

/// What the next circuit of a path has to satisfy.
pub struct RouteRequest<'a> {
    pub far_end: &'a FarEnd,
    /// Selects among equal routes, so that circuits are spread over the guards and middles.
    pub rotation: usize,
    /// The circuits with which the new one should not fail together.
    pub avoided_routes: Vec<&'a Route>,
    /// The most relays that it may have in common with one of those.
    pub max_shared_count: usize,
    /// If set, no route over other relays is selected.
    pub required_route: Option<&'a Route>,
    /// The circuit or build that failed last, perhaps without a report that names the cause.
    pub failed_route: Option<&'a Route>,
    /// The steps at which other builds for the same streams are waiting.
    pub stalled_steps: Vec<Step>,
    /// The guard whose heartbeats have stopped under the waiting streams, after another had failed.
    pub silent_guard: Option<Identity>,
    /// The guards that have reached no middle lately, and carry no working circuit of any path.
    pub unused_guards: Vec<Identity>,
    /// The far end has the streams, and so admits the circuit even if it is full.
    pub is_resume: bool,
    /// The far end has the streams, and so admits the circuit even while it drains.
    pub is_standby: bool,
    /// Among equal routes, the fastest known middle precedes that of `rotation`, and slow ones come last.
    pub prefers_low_latency: bool,
    /// The relays that may go between a middle and the exit, which has the streams already.
    pub detours: &'a [Identity],
    /// Leaves the probes of failed relays to builds with a shorter delay.
    pub probe_delay: Duration,
}

#[derive(Default)]
pub struct RouteSelection {
    pub route: Option<Route>,
    /// Set if there is no route without a recent failure. `route` is then a probe.
    pub blocking_error: Option<StreamError>,
    /// When the next probe is due, if there is no `route` now.
    pub retry_time: Option<Instant>,
}

impl RouteRequest<'_> {
    /// `is_reconnecting` is true for a guard whose link has just failed.
    pub(super) fn select_route(
        &self,
        candidates: &RouteCandidates<'_>,
        health: &Health,
        now: Instant,
        is_reconnecting: impl Fn(&Relay) -> bool,
    ) -> RouteSelection {
        let mut routes = Vec::from_iter(candidates.iter_routes());
        if routes.is_empty() {
            return StreamError::NoPath.into();
        }
        routes.retain(|route| {
            self.iter_shared_counts(route)
                .all(|count| count <= self.max_shared_count)
                && self
                    .required_route
                    .is_none_or(|required| required.has_same_relays(route))
        });
        routes.sort_by_cached_key(|route| {
            let penalty = health.compute_penalty(route.iter_steps(), now);
            (
                penalty.failure_count
                    + usize::from(is_reconnecting(route.get_relay(HopRole::Guard))),
                self.iter_shared_counts(route).sum::<usize>(),
                self.has_stalled_guard(route),
                penalty,
                self.failed_route
                    .map(|failed| route.count_shared_relays(failed)),
                candidates.has_avoidable_guard_as_middle(route),
            )
        });
        let mut blocking_error = routes
            .first()
            .and_then(|route| find_blocking_error(health, route, now));
        if blocking_error.is_some_and(StreamError::is_lack_of_capacity)
            && let Some(route) = routes
                .iter()
                .find(|route| has_only_momentary_failures(health, route, now))
        {
            blocking_error = find_blocking_error(health, route, now);
        }
        routes.retain(|route| {
            route
                .iter_steps()
                .all(|step| !self.stalled_steps.contains(&step))
        });
        let get_probe_time = |route: &Route| self.get_probe_time(health, route);
        RouteSelection {
            route: routes
                .iter()
                .find(|route| get_probe_time(route) <= Some(now))
                .cloned(),
            blocking_error,
            retry_time: routes.iter().filter_map(get_probe_time).min(),
        }
    }

    /// A guard that delays a middle's handshake must not get another middle for it.
    fn has_stalled_guard(&self, route: &Route) -> bool {
        let guard = route.get_relay(HopRole::Guard).identity;
        self.stalled_steps
            .iter()
            .any(|step| step.from == Some(guard))
    }

    fn iter_shared_counts(&self, route: &Route) -> impl Iterator<Item = usize> {
        self.avoided_routes
            .iter()
            .map(|avoided| route.count_shared_relays(avoided))
    }

    fn get_probe_time(&self, health: &Health, route: &Route) -> Option<Instant> {
        let admits_resume = |step: &Step| {
            (step.role, step.to) == self.far_end.get_node()
                && (health.get_unrecovered_refusal(step.role, step.to)).is_some_and(|reason| {
                    self.is_resume || (self.is_standby && reason.is_draining())
                })
        };
        let steps = route.iter_steps().filter(|step| !admits_resume(step));
        steps
            .filter_map(|step| health.get_probe_time(step, self.probe_delay))
            .max()
    }
}

impl From<StreamError> for RouteSelection {
    fn from(blocking_error: StreamError) -> Self {
        Self {
            blocking_error: Some(blocking_error),
            ..Self::default()
        }
    }
}

/// Describes the latest failure along `route`.
fn find_blocking_error(health: &Health, route: &Route, now: Instant) -> Option<StreamError> {
    let failures = route.iter_steps().filter_map(|step| {
        let penalty = health.compute_penalty([step].into_iter(), now);
        Some((step, penalty.latest_failure_time?))
    });
    let (Step { role, to, .. }, _) = failures.max_by_key(|(_, time)| *time)?;
    Some(match health.get_refusal(role, to) {
        Some(reason) => StreamError::Refused { role, reason },
        None => StreamError::Unreachable { role },
    })
}

fn has_only_momentary_failures(health: &Health, route: &Route, now: Instant) -> bool {
    route.iter_steps().all(|step| {
        let refusal = health.get_refusal(step.role, step.to);
        refusal.is_some_and(RefusalReason::is_momentary)
            || health
                .compute_penalty([step].into_iter(), now)
                .failure_count
                == 0
    })
}
