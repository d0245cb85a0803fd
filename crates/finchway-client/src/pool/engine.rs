//! Routes events to the pool's parts.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use finchway_protocol::{hop::HopRole, identity::Identity};

use super::{
    circuits,
    event::{CircuitEvent, Effect, Event},
    group::Group,
    links::GuardLinks,
    paths, streams,
    tables::{Tables, Timer},
};
use crate::{
    error::StreamError,
    policy::{GuardSample, Policy},
    route::GUARD_POSITION,
    settings::PathSettings,
    status::{CircuitStatus, GuardStatus},
};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
/// A timer that is later than this shows that the process was paused.
const MAX_TIMER_LATENESS: Duration = Duration::from_secs(2);

/// After each [`Self::handle_event`] or [`Self::handle_timeout`], the caller drains
/// [`Self::poll_effect`] and then waits for an event or for [`Self::get_timeout`].
pub struct Pool {
    tables: Tables,
    links: GuardLinks,
    /// The size of the view from which the spares were drawn.
    spare_relay_count: usize,
    /// Why there are too few spares.
    spare_obstacle: Option<StreamError>,
    /// The guards whose selective failures have been logged.
    biased_guards: HashSet<Identity>,
}

impl Pool {
    pub fn new(settings: PathSettings, sample: GuardSample, now: Instant) -> Self {
        let mut tables = Tables::new(Policy::new(settings, sample, now), now);
        tables
            .timers
            .set_deadline(Timer::Maintenance, Some(now + MAINTENANCE_INTERVAL));
        Self {
            tables,
            links: GuardLinks::default(),
            spare_relay_count: 0,
            spare_obstacle: Some(StreamError::NoDirectory),
            biased_guards: HashSet::new(),
        }
    }

    /// Limits builds to a share of `rate`, in bytes per second, if the uplink is slow.
    pub fn set_slow_uplink_rate(&mut self, rate: Option<f64>) {
        self.tables.build_budget.slow_uplink_rate = rate;
    }

    /// Returns the number of concurrent builds that fit the uplink, if it is slow.
    pub fn compute_build_count(&self) -> Option<usize> {
        self.tables
            .build_budget
            .compute_build_count(self.tables.now)
    }

    pub fn handle_event(&mut self, event: Event, now: Instant) {
        self.advance_clock(now);
        let tables = &mut self.tables;
        match event {
            Event::View { view, is_current } => {
                // Spares from the first lists of a new network would overload its first relays.
                if 8 * view.get_relay_count() > 9 * self.spare_relay_count {
                    self.spare_relay_count = view.get_relay_count();
                    paths::remove_spares(tables);
                }
                paths::update_exit_records(tables, &view);
                tables.policy.set_view(view, is_current);
                self.handle_relay_change();
            }
            Event::Reload(settings) => {
                tables.policy.set_settings(settings);
                paths::retire_paths(tables);
                self.handle_relay_change();
            }
            Event::EndpointAddress { previous, current } => {
                paths::replace_endpoint(tables, &previous, &current)
            }
            Event::Suspend => {
                tables.suspend_end_time = Some(now);
                tables.effects.push_back(Effect::RefreshDirectory);
            }
            Event::Guard(guard, event) => self.links.handle_event(tables, guard, event),
            Event::NetworkReachable => {
                tables.policy.add_substitute_guard();
                self.links.update_guards(tables);
            }
            Event::Circuit(id, event) => {
                circuits::handle_event(tables, id, event);
                if let CircuitEvent::HopFailed {
                    position: GUARD_POSITION,
                    ..
                }
                | CircuitEvent::Draining {
                    position: GUARD_POSITION,
                } = event
                {
                    self.links.update_guards(tables);
                }
            }
            Event::OpenStream(id, key, destination) => {
                streams::open_stream(tables, id, key, destination)
            }
            Event::Stream {
                id,
                attach_count,
                event,
            } => streams::handle_event(tables, id, attach_count, event),
        }
        self.handle_timeout(now);
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.advance_clock(now);
        while let Some(timer) = self.tables.timers.pop_expired(now) {
            match timer {
                Timer::Maintenance => self.run_maintenance(now),
                Timer::Stream(id) => streams::update_stream(&mut self.tables, id),
                Timer::Move(id) => circuits::update_group(&mut self.tables, id, None),
                Timer::Build(id) => self.tables.request_build(id),
            }
        }
        if self.spare_obstacle.is_none() {
            self.spare_obstacle = paths::add_spares(&mut self.tables).err();
        }
    }

    /// Plans builds only here, so that a plan reflects all events that have arrived together.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        let tables = &mut self.tables;
        while tables.effects.is_empty() && circuits::plan_next_build(tables) {}
        if tables.effects.is_empty() {
            circuits::start_capacity_query(tables);
        }
        // A build with a `base` needs no link, and a `CancelConnect` may be queued behind it.
        if let Some(Effect::Build(order)) = tables.effects.front()
            && order.base.is_none()
        {
            let guard = order.route.get_relay(HopRole::Guard).clone();
            if let Some(effect) = self.links.request_link(tables, &guard) {
                return Some(effect);
            }
        }
        tables.effects.pop_front()
    }

    pub fn get_timeout(&self) -> Instant {
        self.tables
            .timers
            .get_next_deadline()
            .expect("the maintenance timer is always set")
    }

    /// Returns whether a stream waits for a guard, so that those that are down should be probed often.
    pub fn is_waiting_for_guard(&self) -> bool {
        !self.tables.streams.is_empty() && self.tables.policy.get_online_since().is_none()
    }

    pub fn has_open_circuit(&self) -> bool {
        self.tables
            .groups
            .values()
            .any(|group| group.primary.is_some())
    }

    /// Returns why the client has no circuit, if it has none and knows the cause.
    pub fn get_obstacle(&self) -> Option<StreamError> {
        let mut groups = self.tables.groups.values();
        let obstacle = self
            .spare_obstacle
            .or_else(|| groups.find_map(|group| group.obstacle));
        obstacle.filter(|_| !self.has_open_circuit())
    }

    pub fn list_caches(&self) -> Vec<Identity> {
        self.tables.policy.list_caches()
    }

    pub fn list_guards(&self) -> Vec<GuardStatus> {
        self.tables.policy.list_guard_statuses()
    }

    pub fn list_circuits(&self, now: Instant) -> Vec<CircuitStatus> {
        let groups = self.tables.groups.values();
        let mut circuits: Vec<_> = groups.flat_map(|group| group.iter_statuses(now)).collect();
        circuits.sort_unstable_by_key(|circuit| circuit.id);
        circuits
    }

    /// A pause counts as a suspend, although no clock shows it.
    fn advance_clock(&mut self, now: Instant) {
        if now > self.get_timeout() + MAX_TIMER_LATENESS {
            self.tables.suspend_end_time = Some(now);
        }
        self.tables.now = now;
    }

    fn update_guards(&mut self) {
        let tables = &mut self.tables;
        if let Some(sample) = tables.policy.update_guard_sample() {
            tables.effects.push_back(Effect::SaveGuards(sample));
        }
        self.links.update_guards(tables);
    }

    fn handle_relay_change(&mut self) {
        self.update_guards();
        let tables = &mut self.tables;
        self.spare_obstacle = None;
        for id in Vec::from_iter(tables.groups.keys().copied()) {
            if tables.groups[&id]
                .iter_circuits()
                .any(|circuit| !tables.policy.allows_route(&circuit.route))
            {
                tables.retire_group(id);
                let circuits = tables
                    .groups
                    .get(&id)
                    .into_iter()
                    .flat_map(Group::iter_circuits);
                let obsolete =
                    circuits.filter(|circuit| tables.policy.is_route_obsolete(&circuit.route));
                let ids = Vec::from_iter(obsolete.map(|circuit| circuit.id));
                circuits::mark_obsolete(tables, id, |circuit| ids.contains(&circuit.id));
            }
        }
        tables.wake_blocked_groups();
        let unassigned = tables
            .streams
            .iter()
            .filter(|(_, stream)| stream.group_id.is_none());
        for id in Vec::from_iter(unassigned.map(|(id, _)| *id)) {
            streams::update_stream(tables, id);
        }
    }

    fn run_maintenance(&mut self, now: Instant) {
        let tables = &mut self.tables;
        tables
            .timers
            .set_deadline(Timer::Maintenance, Some(now + MAINTENANCE_INTERVAL));
        let far_ends = tables
            .groups
            .values()
            .map(|group| group.far_end.get_node().1);
        tables.policy.remove_expired(&far_ends.collect(), now);
        paths::remove_expired(tables);
        self.update_guards();
        self.links.probe_unused_guards(&mut self.tables);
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
