//! What one client knows about the network, and the choices that follow from it.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_directory::{NetworkView, RelayRecord, Role};
use finchway_protocol::{
    hop::HopRole,
    identity::Identity,
    liveness::OVERDUE_AGE,
    onion::Report,
    reason::{ExtendFailure, RefusalReason},
};
use rand::seq::SliceRandom;

use super::{
    blame::attribute_teardown,
    circuit_breaker::Cause,
    far_end_liveness::UnreachableReport,
    guard_sample::GuardSample,
    guards::{Guards, LinkState, Outage},
    health::{ExitService, Health},
    path::{Context, Path, RecentMiddles},
    path_bias::PathBias,
    relays::Relays,
    route_candidates::{ResumeReserves, RouteCandidates},
    routing::{RouteRequest, RouteSelection},
};
use crate::{
    error::StreamError,
    random::create_rng,
    route::{DIRECT_ROLES, ExitTarget, FarEnd, Relay, Route, Step, get_listed_role},
    settings::PathSettings,
    status::GuardStatus,
};

/// One selection compares the routes through at most this many of the configured guards.
const MAX_COMPARED_GUARD_COUNT: usize = 3;
/// A stream to an endpoint can change its exit, so a path has as many for it as it has middles.
const ENDPOINT_EXIT_COUNT: usize = 3;
/// A longer interval between two refusals starts a new period of them.
const MAX_REFUSAL_INTERVAL: Duration = Duration::from_secs(1);

pub struct Policy {
    relays: Relays,
    /// The last usable view. Open streams resume on it while the present one has no route at all.
    resume_view: Option<Arc<NetworkView>>,
    guards: Guards,
    health: Health,
    path_bias: PathBias,
    recent_middles: RecentMiddles,
    refusal_period: Option<Range<Instant>>,
    /// By far end.
    resume_refusal_times: HashMap<Identity, Instant>,
    resume_reserves: ResumeReserves,
    /// When a guard last stopped working.
    guard_failure_time: Option<Instant>,
}

impl Policy {
    pub fn new(settings: PathSettings, sample: GuardSample, now: Instant) -> Self {
        let mut policy = Self {
            relays: Relays {
                view: Arc::new(NetworkView::from_records([], false)),
                is_current: false,
                withdrawn_relays: Default::default(),
                settings: PathSettings::default(),
            },
            resume_view: None,
            guards: Guards::new(sample),
            health: Health::default(),
            path_bias: PathBias::default(),
            recent_middles: RecentMiddles::new(now),
            refusal_period: None,
            resume_refusal_times: HashMap::new(),
            resume_reserves: ResumeReserves::default(),
            guard_failure_time: None,
        };
        policy.set_settings(settings);
        policy
    }

    pub fn set_settings(&mut self, mut settings: PathSettings) {
        // The first guard serves the directory, and many clients may have the same configuration.
        settings.guards.shuffle(&mut create_rng());
        self.relays.settings = settings;
    }

    pub fn set_view(&mut self, view: Arc<NetworkView>, is_current: bool) {
        self.path_bias
            .retain_middles(|middle| view.get_relay(middle).is_some());
        (self.relays.view, self.relays.is_current) = (view.clone(), is_current);
        if view.is_usable() {
            self.resume_view = Some(view);
            self.relays.withdrawn_relays = Default::default();
        } else if let Some(resume_view) = &self.resume_view {
            self.relays.record_withdrawals(resume_view);
        }
    }

    /// Returns the guard sample if it has changed.
    pub fn update_guard_sample(&mut self) -> Option<GuardSample> {
        if !self.relays.view.is_usable() {
            return None;
        }
        self.guards.update_sample(&self.relays)
    }

    /// A stored list may be outdated, so it is no reason to reject a destination.
    pub fn select_exit(
        &self,
        path: &mut Path,
        target: ExitTarget,
        rejected_exits: &[Identity],
        has_circuit: impl Fn(Identity) -> bool,
        now: Instant,
    ) -> Result<Relay, StreamError> {
        let (relays, health) = (&self.relays, &self.health);
        let guards = &list_guards(&self.guards, relays, health, 0, now);
        let context = Context {
            relays,
            health,
            guards,
            now,
        };
        let result = path.select_exit(context, target, rejected_exits, has_circuit);
        result.map_err(|error| {
            if relays.is_current {
                error
            } else {
                StreamError::NoDirectory
            }
        })
    }

    /// Returns whether the directory and the settings still allow each relay in its role, and
    /// all of them together.
    pub fn allows_route(&self, route: &Route) -> bool {
        let mut hops = route.iter_relays();
        hops.all(|(role, relay)| {
            self.relays
                .get_relay(&relay.identity, get_listed_role(role))
                .is_some()
        }) && !self.has_conflict(route)
    }

    /// Returns whether open streams leave `route` if there is another. They cannot leave its far end.
    pub fn is_route_obsolete(&self, route: &Route) -> bool {
        let relays = &self.relays;
        // A guard that is no longer active is left once another one works.
        let is_withdrawn = |(role, relay): (HopRole, &Relay)| {
            self.is_excluded(&relay.identity)
                || role != HopRole::Guard
                    && relays.view.is_usable()
                    && relays
                        .get_relay(&relay.identity, get_listed_role(role))
                        .is_none()
        };
        let earlier_count = route.get_hop_count() - 1;
        route.iter_relays().take(earlier_count).any(is_withdrawn) || self.has_conflict(route)
    }

    /// Returns whether the present records put two of the relays in one family or subnet.
    fn has_conflict(&self, route: &Route) -> bool {
        let view = &self.relays.view;
        let records = (route.iter_relays())
            .map(|(_, relay)| view.get_relay(&relay.identity).unwrap_or(relay));
        records.clone().enumerate().any(|(index, second)| {
            (records.clone().take(index)).any(|first| !view.are_independent(first, second))
        })
    }

    pub fn is_excluded(&self, relay: &Identity) -> bool {
        self.relays.settings.excluded_relays.contains(relay)
    }

    pub fn get_exit(&self, exit: &Identity) -> Option<&Relay> {
        self.relays.get_relay(exit, Role::Exit)
    }

    /// Returns whether an unused circuit to `exit` may serve `target`.
    pub fn accepts_spare_exit(&self, exit: Identity, target: ExitTarget) -> bool {
        self.relays
            .get_relay(&exit, Role::Exit)
            .is_some_and(|record| {
                target.may_be_allowed_by(record)
                    && (target.address.is_none() || target.is_likely_served_by(record))
                    && !self.health.lacks_service(exit, target)
            })
    }

    /// See [`Path::add_backup_middle`].
    pub fn add_backup_middle(
        &self,
        path: &mut Path,
        exit: &RelayRecord,
        wait: Duration,
        working_middles: impl Iterator<Item = Identity>,
        now: Instant,
    ) {
        let (relays, health) = (&self.relays, &self.health);
        let guards = &list_guards(&self.guards, relays, health, 0, now);
        let context = Context {
            relays,
            health,
            guards,
            now,
        };
        path.add_backup_middle(context, exit, wait, working_middles);
    }

    /// A detour learns only a path's middle and `exit`, which `exit` knows already.
    pub fn draw_detour(&self, exit: &RelayRecord, drawn_detours: &[Identity]) -> Option<Identity> {
        let relay = self.relays.draw_relay(Role::Middle, |relay| {
            !drawn_detours.contains(&relay.identity) && self.relays.can_link(relay, exit)
        });
        relay.map(|relay| relay.identity)
    }

    /// The caller has to build the route that this returns, because it may be a relay's only probe.
    pub fn select_route(
        &mut self,
        path: &mut Path,
        request: &RouteRequest<'_>,
        now: Instant,
    ) -> RouteSelection {
        let mut selection = self.select_listed_route(path, request, now);
        let has_no_route = selection.route.is_none() && selection.retry_time.is_none();
        if has_no_route
            && request.is_resume
            && request.avoided_routes.is_empty()
            && !self.relays.view.is_usable()
            && let Some(resume_view) = self.resume_view.clone()
        {
            let view = std::mem::replace(&mut self.relays.view, resume_view);
            selection = self.select_listed_route(path, request, now);
            self.relays.view = view;
        }
        selection
    }

    fn select_listed_route(
        &mut self,
        path: &mut Path,
        request: &RouteRequest<'_>,
        now: Instant,
    ) -> RouteSelection {
        let exits = match self.list_exits(path, request.far_end, now) {
            Ok(exits) => exits,
            Err(error) => return error.into(),
        };
        let (relays, health) = (&self.relays, &self.health);
        let guards = list_guards(&self.guards, relays, health, request.rotation, now);
        if guards.is_empty() {
            return self.explain_missing_guard().into();
        }
        let context = Context {
            relays,
            health,
            guards: &guards,
            now,
        };
        let guards = (self.resume_reserves).select_guards(&self.guards, context, &exits, request);
        let context = Context {
            guards: &guards,
            ..context
        };
        let candidates =
            RouteCandidates::new(context, path, &mut self.recent_middles, &exits, request);
        let selection = request.select_route(&candidates, health, now, |guard| {
            self.guards.get_link_state(&guard.identity) == Some(LinkState::Reconnecting)
        });
        let (_, far_end) = request.far_end.get_node();
        if request.is_resume
            && selection.blocking_error.is_some_and(|blocking_error| {
                blocking_error.extends_resume_timeout()
                    || matches!(
                        blocking_error,
                        StreamError::Unreachable {
                            role: HopRole::Guard | HopRole::Middle
                        }
                    )
            })
            && !health.get_liveness().is_unreachable(far_end, now)
        {
            self.resume_refusal_times.insert(far_end, now);
        }
        for step in selection.route.iter().flat_map(Route::iter_steps) {
            self.health.record_probe(step, now);
            // The build probably ends here, and must not take later hops' probes from other routes.
            if self.health.get_refusal(step.role, step.to).is_some() {
                break;
            }
        }
        selection
    }

    /// Returns `route` with each relay for `role` that has no recent failure and is not in
    /// `omitted_relays`, or no route if there are more than `max_count` such relays.
    pub fn list_query_routes(
        &self,
        route: &Route,
        role: HopRole,
        mut omitted_relays: HashSet<Identity>,
        max_count: usize,
        now: Instant,
    ) -> Vec<Route> {
        let mut routes = Vec::new();
        while let Some(relay) = self.relays.draw_relay(get_listed_role(role), |relay| {
            let records = DIRECT_ROLES.map(|other| {
                if other == role {
                    relay
                } else {
                    route.get_relay(other)
                }
            });
            !omitted_relays.contains(&relay.identity)
                && !self.health.is_suspect(role, relay.identity, now)
                && self.relays.can_join(records)
        }) {
            if routes.len() == max_count {
                return Vec::new();
            }
            omitted_relays.insert(relay.identity);
            let relays = DIRECT_ROLES.map(|other| {
                if other == role {
                    relay
                } else {
                    route.get_relay(other)
                }
            });
            routes.push(Route::new(relays, None));
        }
        routes
    }

    /// Returns `route` with each other middle of `path` that could replace its own. Returns none if
    /// a comparison has already found `route` to be the fastest.
    pub fn list_candidate_routes(&self, path: &Path, route: &Route, now: Instant) -> Vec<Route> {
        let [guard, middle, exit] = DIRECT_ROLES.map(|role| route.get_relay(role));
        let fastest_route = path.find_fastest_route(guard, exit);
        if route.has_detour() || fastest_route.is_some_and(|other| other.has_same_relays(route)) {
            return Vec::new();
        }
        // No standby is disjoint from a route whose middle is the other guard.
        let is_candidate = |other: &&Relay| {
            other.identity != middle.identity
                && self.get_link_state(&other.identity).is_none()
                && !self.relays.is_slow(other, Role::Middle)
                && self.relays.can_join([guard, other, exit])
        };
        (path.iter_middles(&self.relays).filter(is_candidate))
            .map(|other| Route::new([guard, other, exit], route.endpoint.clone()))
            .filter(|other| !self.has_recent_failure(other, now))
            .collect()
    }

    pub fn has_recent_failure(&self, route: &Route, now: Instant) -> bool {
        self.health
            .compute_penalty(route.iter_steps(), now)
            .failure_count
            > 0
    }

    /// Returns whether a relay or link of `step` had been failing.
    pub fn record_handshake(&mut self, step: Step) -> bool {
        self.health.record_success(step)
    }

    pub fn record_handshake_time(&mut self, step: Step, started_at: Instant) {
        self.health.record_handshake_time(step, started_at);
    }

    pub fn record_circuit(&mut self, route: &Route) {
        self.path_bias.record_success(route);
    }

    /// Records that the middle of `route` answered, but late enough to lose to another build.
    pub fn record_delayed_middle(&mut self, route: &Route, now: Instant) {
        self.path_bias.record_delay(route, now);
    }

    pub fn record_build_failure(
        &mut self,
        route: &Route,
        position: usize,
        failure: ExtendFailure,
        now: Instant,
    ) {
        self.record_route_failure(route, route.get_step(position), Cause::Build(failure), now);
    }

    /// As [`Self::record_build_failure`], for a `failure` that is no evidence of a selective guard.
    pub fn record_step_failure(&mut self, step: Step, failure: ExtendFailure, now: Instant) {
        self.record_failure(step, Cause::Build(failure), now);
    }

    pub fn record_teardown(&mut self, route: &Route, report: Report, now: Instant) {
        if let Some((step, cause)) = attribute_teardown(route, report) {
            self.record_route_failure(route, step, cause, now);
        }
    }

    /// Records that `guard` has refused a connection, or has not answered it.
    pub fn record_connect_failure(
        &mut self,
        guard: Identity,
        failure: ExtendFailure,
        now: Instant,
    ) {
        self.record_failure(create_guard_step(guard), Cause::Build(failure), now);
    }

    pub fn record_missing_service(
        &mut self,
        path: &mut Path,
        exit: Identity,
        service: ExitService,
        now: Instant,
    ) {
        path.record_missing_service(exit, service);
        self.health.record_missing_service(exit, service, now);
    }

    pub fn record_served_target(&mut self, exit: Identity, target: ExitTarget) {
        self.health.record_served_target(exit, target);
    }

    /// `None` stands for no link and no attempt.
    pub fn set_link_state(&mut self, guard: Identity, state: Option<LinkState>, now: Instant) {
        let was_working = self.guards.is_working(&guard);
        self.guards.set_link_state(guard, state);
        if was_working && !self.guards.is_working(&guard) {
            self.guard_failure_time = Some(now);
        }
        if self.guards.update_online_state(&self.relays, now) {
            self.health.remove_timeouts();
        }
        if state == Some(LinkState::Connected) {
            self.health.record_success(create_guard_step(guard));
        }
    }

    pub fn get_link_state(&self, guard: &Identity) -> Option<LinkState> {
        self.guards.get_link_state(guard)
    }

    pub fn get_online_since(&self) -> Option<Instant> {
        self.guards.get_online_since()
    }

    /// Returns the guards that new circuits may use, and the outage if none of them works.
    pub fn update_active_guards(&mut self, now: Instant) -> (Vec<Relay>, Option<Outage>) {
        self.guards.remove_substitutes(&self.relays);
        self.guards.update_online_state(&self.relays, now);
        let reserves = self.resume_reserves.list_used(&self.guards, &self.relays);
        let active_guards = self
            .guards
            .iter_active(&self.relays)
            .chain(reserves)
            .cloned()
            .collect();
        (active_guards, self.guards.detect_outage(&self.relays))
    }

    pub fn set_hosting(&mut self, is_hosting: bool) {
        self.guards.is_hosting = is_hosting;
    }

    pub fn add_substitute_guard(&mut self, reserve: Identity) {
        self.guards.add_substitute(&self.relays, reserve);
    }

    /// Returns whether a guard whose heartbeat becomes overdue `now` is the last one, and has been heard
    /// since the others failed. Otherwise the client's own line is the likelier cause.
    pub fn is_last_guard_failing(&self, now: Instant) -> bool {
        self.guards.iter_working(&self.relays).count() == 1
            && (self.guards.iter_resume_reserves(&self.relays).next()).is_some()
            && (self.guard_failure_time).is_none_or(|time| now - time >= OVERDUE_AGE)
    }

    /// Returns the working guards that have failed to reach several middles since they last reached one.
    pub fn list_guards_without_middles(&self) -> Vec<Identity> {
        let guards = (self.guards.iter_working(&self.relays)).map(|guard| guard.identity);
        Vec::from_iter(guards.filter(|guard| self.health.get_unreached_middles(*guard).len() > 1))
    }

    pub fn list_resume_reserves(&self) -> Vec<Relay> {
        self.guards
            .iter_resume_reserves(&self.relays)
            .cloned()
            .collect()
    }

    pub fn list_caches(&self) -> Vec<Identity> {
        self.guards.list_caches(&self.relays.settings)
    }

    pub fn list_guard_statuses(&self) -> Vec<GuardStatus> {
        let states = self.guards.list_states(&self.relays).into_iter();
        let create_status = |(identity, state)| GuardStatus {
            identity,
            state,
            warning: self.get_guard_warning(identity),
        };
        states.map(create_status).collect()
    }

    pub fn get_guard_warning(&self, guard: Identity) -> Option<String> {
        let (failure_count, middle_count) = self.path_bias.detect_bias(guard)?;
        Some(format!(
            "circuits through this guard failed or were overdue for {failure_count} of the last \
             {middle_count} middles; it may be steering the client to colluding relays. To replace \
             it, list it in `excluded_relays`"
        ))
    }

    /// Returns whether new circuits to `exit` fail, or it may no longer be used.
    pub fn is_exit_failing(&self, exit: Identity, now: Instant) -> bool {
        self.relays.get_relay(&exit, Role::Exit).is_none()
            || self.health.is_failing(HopRole::Exit, exit, now)
    }

    pub fn has_failed_link(&self, step: Step, now: Instant) -> bool {
        (step.from).is_some_and(|from| self.health.has_failed_link(step.role, from, step.to, now))
    }

    /// Returns why `far_end` does not exist, if that was confirmed at or after `time`.
    pub fn get_unreachable_report(
        &self,
        far_end: &FarEnd,
        time: Instant,
    ) -> Option<UnreachableReport> {
        let (role, identity) = far_end.get_node();
        self.health
            .get_liveness()
            .get_unreachable_report(role, identity, time)
    }

    /// Returns the latest series of refusals. Momentary ones do not count.
    pub fn get_refusal_period(&self) -> Option<&Range<Instant>> {
        self.refusal_period.as_ref()
    }

    /// Returns when a refusal or an unreachable earlier hop last left a resume at `far_end` without a route.
    pub fn get_resume_refusal_time(&self, far_end: &FarEnd) -> Option<Instant> {
        let (_, identity) = far_end.get_node();
        self.resume_refusal_times.get(&identity).copied()
    }

    /// `far_ends` are those that are still in use.
    pub fn remove_expired(&mut self, far_ends: &HashSet<Identity>, now: Instant) {
        self.resume_refusal_times
            .retain(|far_end, _| far_ends.contains(far_end));
        self.health.retain_far_ends(far_ends);
        self.health.remove_expired(now);
        self.guards
            .restore_unavailable(|guard| !self.health.has_refused(HopRole::Guard, guard));
    }

    fn record_route_failure(&mut self, route: &Route, step: Step, cause: Cause, now: Instant) {
        let refusal = cause.get_refusal();
        // The guard's list may be older than the client's.
        let may_be_unlisted = cause == Cause::Build(ExtendFailure::NotPermitted)
            && self.relays.view.is_newly_listed(&step.to);
        let is_guard_report = step == route.get_step_to(HopRole::Middle);
        if is_guard_report && refusal.is_none() && cause != Cause::InvalidReport {
            self.health.record_middle_answer(step, false);
        }
        if is_guard_report && cause == Cause::Teardown {
            self.path_bias.record_delay(route, now);
        } else if is_guard_report
            && !refusal.is_some_and(RefusalReason::is_momentary)
            && !may_be_unlisted
        {
            self.path_bias.record_failure(route, refusal.is_some(), now);
        }
        self.record_failure(step, cause, now);
    }

    fn record_failure(&mut self, step: Step, cause: Cause, now: Instant) {
        use RefusalReason::{Quota, Role, ShuttingDown};

        self.health.record_failure(step, cause, now);
        if let Some(reason) = cause.get_refusal() {
            if !reason.is_momentary() {
                let period = self.refusal_period.take();
                let period = period.filter(|period| now - period.end < MAX_REFUSAL_INTERVAL);
                self.refusal_period = Some(period.map_or(now, |period| period.start)..now);
            }
            if step.role == HopRole::Guard
                && matches!(reason, Quota | Role | ShuttingDown)
                && self.get_link_state(&step.to) == Some(LinkState::Connected)
            {
                self.set_link_state(step.to, Some(LinkState::Unavailable), now);
            }
        }
    }

    fn list_exits(
        &self,
        path: &mut Path,
        far_end: &FarEnd,
        now: Instant,
    ) -> Result<Vec<Relay>, StreamError> {
        let endpoint = match far_end {
            // The exit holds the streams, listed or not. The listed record may have a newer key.
            FarEnd::Exit(exit) => {
                return Ok(vec![
                    self.relays
                        .view
                        .get_relay(&exit.identity)
                        .unwrap_or(exit)
                        .clone(),
                ]);
            }
            FarEnd::Endpoint(endpoint) => endpoint,
        };
        let target = endpoint.get_exit_target();
        let mut exits = vec![self.select_exit(path, target, &[], |_| false, now)?];
        while exits.len() < ENDPOINT_EXIT_COUNT {
            let identities: Vec<_> = exits.iter().map(|exit| exit.identity).collect();
            match self.select_exit(path, target, &identities, |_| false, now) {
                Ok(exit) => exits.push(exit),
                Err(_) => break,
            }
        }
        let (relays, health) = (&self.relays, &self.health);
        let guards = &list_guards(&self.guards, relays, health, 0, now);
        path.add_backup_exits(
            Context {
                relays,
                health,
                guards,
                now,
            },
            endpoint,
            &mut exits,
        );
        Ok(exits)
    }

    fn explain_missing_guard(&self) -> StreamError {
        if self.relays.draw_relay(Role::Guard, |_| true).is_none() {
            match self.relays.view.get_relay_count() {
                0 => StreamError::NoDirectory,
                _ => StreamError::NoGuard,
            }
        } else if self.relays.view.is_usable() {
            StreamError::Offline
        } else {
            StreamError::NoPath
        }
    }
}

fn create_guard_step(guard: Identity) -> Step {
    Step {
        role: HopRole::Guard,
        from: None,
        to: guard,
    }
}

/// Returns the working guards for one circuit, in order of preference.
fn list_guards<'a>(
    guards: &Guards,
    relays: &'a Relays,
    health: &Health,
    rotation: usize,
    now: Instant,
) -> Vec<&'a Relay> {
    let mut working: Vec<_> = guards.iter_working(relays).collect();
    if let Some(first_index) = rotation.checked_rem(working.len()) {
        working.rotate_left(first_index);
    }
    working.sort_by_cached_key(|guard| health.is_suspect(HopRole::Guard, guard.identity, now));
    working.truncate(MAX_COMPARED_GUARD_COUNT);
    working
}
