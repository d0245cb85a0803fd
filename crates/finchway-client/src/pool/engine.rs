//! Routes events to the pool's parts.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use finchway_protocol::{hop::HopRole, identity::Identity};

use super::{
    builds,
    catch_up::{self, CatchUp},
    circuits, dormancy,
    event::{CircuitEvent, Effect, Event},
    links::GuardLinks,
    paths, placement, route_comparison,
    state::{State, Timer},
    streams,
};
use crate::{
    error::StreamError,
    policy::{GuardSample, Policy},
    route::{GUARD_POSITION, Relay},
    settings::PathSettings,
    status::{CircuitStatus, GuardStatus},
};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
/// A timer that is later than this shows that the process was paused.
const MAX_TIMER_LATENESS: Duration = Duration::from_secs(2);

/// After each [`Self::handle_event`] or [`Self::handle_timeout`], the caller drains
/// [`Self::poll_effect`] and then waits for an event or for [`Self::get_timeout`].
pub struct Pool {
    state: State,
    links: GuardLinks,
    /// The size of the view from which the spares were drawn.
    spare_relay_count: usize,
    /// Why there are too few spares.
    spare_blocking_error: Option<StreamError>,
    /// The guards whose selective failures have been logged.
    biased_guards: HashSet<Identity>,
}

impl Pool {
    #[cfg(test)]
    pub(super) fn get_state(&self) -> &State {
        &self.state
    }

    pub fn new(settings: PathSettings, sample: GuardSample, now: Instant) -> Self {
        let mut state = State::new(Policy::new(settings, sample, now), now);
        state
            .timers
            .set_deadline(Timer::Maintenance, Some(now + MAINTENANCE_INTERVAL));
        Self {
            state,
            links: GuardLinks::default(),
            spare_relay_count: 0,
            spare_blocking_error: Some(StreamError::NoDirectory),
            biased_guards: HashSet::new(),
        }
    }

    /// Limits builds to a share of `rate`, in bytes per second, if the uplink is slow.
    pub fn set_slow_uplink_rate(&mut self, rate: Option<f64>) {
        self.state.build_queue.set_slow_uplink_rate(rate);
    }

    /// While the node runs a hidden service, no stream resumes through a reserve guard.
    pub fn set_hosting(&mut self, is_hosting: bool) {
        self.state.policy.set_hosting(is_hosting);
    }

    /// Returns whether the client's own uplink has lately stalled its circuits.
    pub fn is_uplink_congested(&self) -> bool {
        self.state.retry_budget.is_uplink_congested(self.state.now)
    }

    /// Returns the number of concurrent builds that fit the uplink, if it is slow.
    pub fn compute_build_count(&self) -> Option<usize> {
        self.state.build_queue.compute_build_count(self.state.now)
    }

    pub fn handle_event(&mut self, event: Event, now: Instant) {
        self.advance_clock(now);
        let state = &mut self.state;
        match event {
            Event::View { view, is_current } => {
                // Spares from the first lists of a new network would overload its first relays.
                if 8 * view.get_relay_count() > 9 * self.spare_relay_count {
                    self.spare_relay_count = view.get_relay_count();
                    paths::remove_spares(state);
                }
                paths::update_exit_records(state, &view);
                state.policy.set_view(view, is_current);
                self.handle_relay_change();
            }
            Event::ListsOutdated(is_outdated) => catch_up::set_outdated(state, is_outdated),
            Event::Reload(settings) => {
                // The readiness must reflect the new settings.
                dormancy::record_use(state);
                state.policy.set_settings(settings);
                paths::retire_paths(state);
                self.handle_relay_change();
            }
            Event::EndpointAddress { previous, current } => {
                paths::replace_endpoint(state, &previous, &current)
            }
            Event::Suspend => {
                state.suspend_end_time = Some(now);
                state.effects.push_back(Effect::RefreshDirectory);
                catch_up::restart_wait(state);
            }
            Event::Guard(guard, event) => self.links.handle_event(state, guard, event),
            Event::NetworkReachable(reserve) => {
                state.policy.add_substitute_guard(reserve);
                self.links.update_guards(state);
            }
            Event::Circuit(id, event) => {
                circuits::handle_event(state, id, event);
                if let CircuitEvent::HopFailed {
                    position: GUARD_POSITION,
                    ..
                }
                | CircuitEvent::Draining {
                    position: GUARD_POSITION,
                } = event
                {
                    self.links.update_guards(state);
                }
            }
            Event::OpenStream(id, key, destination) => {
                dormancy::record_use(state);
                streams::open_stream(state, id, key, destination)
            }
            Event::Stream {
                id,
                attach_count,
                event,
            } => streams::handle_event(state, id, attach_count, event),
        }
        self.handle_timeout(now);
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.advance_clock(now);
        while let Some(timer) = self.state.timers.pop_expired(now) {
            match timer {
                Timer::Maintenance => self.run_maintenance(now),
                Timer::Comparison => route_comparison::start_next_comparison(&mut self.state),
                Timer::CatchUp => catch_up::handle_timeout(&mut self.state),
                Timer::Stream(id) => streams::update_stream(&mut self.state, id),
                Timer::Move(id) => circuits::update_group(&mut self.state, id, None),
                Timer::Return(id) => builds::return_to_home_route(&mut self.state, id),
                Timer::Build(id) => self.state.request_build(id),
            }
        }
        if self.spare_blocking_error.is_none() {
            self.spare_blocking_error = paths::add_spares(&mut self.state).err();
        }
    }

    /// Plans builds only here, so that a plan reflects all events that have arrived together.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        let state = &mut self.state;
        while state.effects.is_empty() && builds::plan_next_build(state) {}
        if state.effects.is_empty() {
            builds::start_capacity_query(state);
        }
        // A build with a `base` needs no link, and a `CancelConnect` may be queued behind it.
        if let Some(Effect::Build(order)) = state.effects.front()
            && order.base.is_none()
        {
            let guard = order.route.get_relay(HopRole::Guard).clone();
            if let Some(effect) = self.links.request_link(state, &guard) {
                return Some(effect);
            }
        }
        state.effects.pop_front()
    }

    /// Connects to `guard` for a circuit outside the pool, unless it has a link or an attempt.
    pub fn request_link(&mut self, guard: &Relay) {
        dormancy::record_use(&mut self.state);
        let effect = self.links.request_link(&mut self.state, guard);
        self.state.effects.extend(effect);
    }

    pub fn get_timeout(&self) -> Instant {
        self.state
            .timers
            .get_next_deadline()
            .expect("the maintenance timer is always set")
    }

    /// Returns whether a stream waits for a guard, so that those that are down should be probed often.
    pub fn is_waiting_for_guard(&self) -> bool {
        !self.state.streams.is_empty() && self.state.policy.get_online_since().is_none()
    }

    /// Returns whether new streams use outdated lists, because no newer ones have arrived in time.
    pub fn has_catch_up_timed_out(&self) -> bool {
        self.state.catch_up == CatchUp::TimedOut
    }

    /// Keeps the client awake for a use other than the pool's streams.
    pub fn record_use(&mut self, now: Instant) {
        self.advance_clock(now);
        dormancy::record_use(&mut self.state);
    }

    /// A client becomes dormant only while it has an open circuit.
    pub fn is_ready(&self) -> bool {
        self.state.is_dormant() || self.has_open_circuit()
    }

    pub fn has_open_circuit(&self) -> bool {
        self.state
            .groups
            .iter()
            .any(|group| group.circuits.get_primary().is_some())
    }

    /// Returns why the client has no circuit, if it has none and knows the cause.
    pub fn get_blocking_error(&self) -> Option<StreamError> {
        let mut groups = self.state.groups.iter();
        let blocking_error = self
            .spare_blocking_error
            .or_else(|| groups.find_map(|group| group.builds.get_blocking_error()));
        blocking_error.filter(|_| !self.is_ready())
    }

    pub fn list_caches(&self) -> Vec<Identity> {
        self.state.policy.list_caches()
    }

    /// Returns the guards for the resumes that the working ones refuse, while a preferred one is down.
    pub fn list_resume_reserves(&self) -> Vec<Relay> {
        self.state.policy.list_resume_reserves()
    }

    pub fn list_guards(&self) -> Vec<GuardStatus> {
        self.state.policy.list_guard_statuses()
    }

    pub fn list_circuits(&self, now: Instant) -> Vec<CircuitStatus> {
        let groups = self.state.groups.iter();
        let mut circuits: Vec<_> = groups.flat_map(|group| group.iter_statuses(now)).collect();
        circuits.sort_unstable_by_key(|circuit| circuit.id);
        circuits
    }

    /// A pause counts as a suspend, although no clock shows it.
    fn advance_clock(&mut self, now: Instant) {
        if now > self.get_timeout() + MAX_TIMER_LATENESS {
            self.state.suspend_end_time = Some(now);
        }
        self.state.now = now;
        // This includes the streams that only have a reset to deliver.
        if !self.state.streams.is_empty() {
            dormancy::record_use(&mut self.state);
        }
    }

    fn update_guards(&mut self) {
        let state = &mut self.state;
        if let Some(sample) = state.policy.update_guard_sample() {
            state.effects.push_back(Effect::SaveGuards(sample));
        }
        self.links.update_guards(state);
    }

    fn handle_relay_change(&mut self) {
        self.update_guards();
        let state = &mut self.state;
        self.spare_blocking_error = None;
        for id in state.groups.list_ids(|_| true) {
            if state.groups[id]
                .circuits
                .iter()
                .any(|circuit| !state.policy.allows_route(&circuit.route))
            {
                state.retire_group(id);
                placement::remove_unpinned_streams(state, id);
                let circuits = state
                    .groups
                    .get(id)
                    .into_iter()
                    .flat_map(|group| group.circuits.iter());
                let obsolete =
                    circuits.filter(|circuit| state.policy.is_route_obsolete(&circuit.route));
                let ids = Vec::from_iter(obsolete.map(|circuit| circuit.id));
                circuits::mark_obsolete(state, id, |circuit| ids.contains(&circuit.id));
            }
        }
        state.wake_blocked_groups();
        for id in state.streams.list_ids(|stream| stream.group_id.is_none()) {
            streams::update_stream(state, id);
        }
    }

    fn run_maintenance(&mut self, now: Instant) {
        if self.has_open_circuit() && dormancy::try_enter_dormancy(&mut self.state) {
            self.links.cancel_attempts(&mut self.state);
        }
        let state = &mut self.state;
        state
            .timers
            .set_deadline(Timer::Maintenance, Some(now + MAINTENANCE_INTERVAL));
        let far_ends = state.groups.iter().map(|group| group.far_end.get_node().1);
        state.policy.remove_expired(&far_ends.collect(), now);
        paths::remove_expired(state);
        self.update_guards();
        self.links.probe_unused_guards(&mut self.state);
        for GuardStatus {
            identity, warning, ..
        } in self.list_guards()
        {
            if let Some(warning) = warning
                && self.biased_guards.insert(identity)
            {
                tracing::warn!("guard {identity} fails circuits selectively: {warning}");
            }
        }
    }
}
