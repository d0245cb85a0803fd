//! Finds the middle that gives an interactive stream the shortest round trip.
//!
//! A comparison builds a *candidate* circuit through each of the path's other middles, and probes
//! it once. The candidates have the primary's guard and exit, so latency selects neither. A shorter
//! one becomes the group's home route. See `journal/fastest-middle.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use finchway_protocol::frame::CircuitPurpose;
use rand::RngExt;

use super::{
    circuit_set::Circuit,
    circuits,
    event::{BuildOrder, CircuitEvent, CircuitId, Effect, StreamId},
    group::{Group, GroupId, GroupKind},
    retry_budget::Repair,
    state::{State, Timer},
};
use crate::random::create_rng;

/// A comparison costs two builds, and a third if the standby has the new middle. It waits for a
/// uniformly random part of this time, so that clients that start together do not build together.
const MAX_COMPARISON_DELAY: Duration = Duration::from_secs(30);
/// In a model of 6,500 relays, shorter routes are 22% of all and have 2% of the gain: 6 ms each.
const MIN_COMPARED_ROUND_TRIP: Duration = Duration::from_millis(150);
/// For this long after a refusal, the candidates would compete with streams for admission.
const REFUSAL_MEMORY: Duration = Duration::from_secs(30);

/// The client's comparisons, of which one runs at a time.
#[derive(Default)]
pub struct RouteComparisons {
    queued_ids: BTreeSet<GroupId>,
    running: Option<Comparison>,
}

struct Comparison {
    group_id: GroupId,
    primary_id: CircuitId,
    /// One without a `round_trip` is still being built or probed.
    candidates: BTreeMap<CircuitId, Circuit>,
}

impl RouteComparisons {
    pub fn has_candidate(&self, id: CircuitId) -> bool {
        (self.running.iter()).any(|comparison| comparison.candidates.contains_key(&id))
    }

    pub fn remove_request(&mut self, id: GroupId) {
        self.queued_ids.remove(&id);
    }
}

/// Queues a comparison for the group of the interactive stream `id`.
pub fn request_comparison(state: &mut State, id: StreamId) {
    let group_id = state.streams[id].group_id;
    state.comparisons.queued_ids.extend(group_id);
    schedule_comparison(state);
}

/// Starts the comparison of the oldest group that needs one, or else waits for another random delay.
pub fn start_next_comparison(state: &mut State) {
    while state.comparisons.running.is_none()
        && !has_urgent_builds(state)
        && let Some(id) = state.comparisons.queued_ids.pop_first()
    {
        start_comparison(state, id);
    }
    schedule_comparison(state);
}

/// Each delay is drawn anew. A fixed phase would let exits link the circuits of one client.
fn schedule_comparison(state: &mut State) {
    if state.comparisons.running.is_none()
        && !state.comparisons.queued_ids.is_empty()
        && !state.timers.has_deadline(Timer::Comparison)
    {
        let delay = create_rng().random_range(Duration::ZERO..MAX_COMPARISON_DELAY);
        (state.timers).set_deadline(Timer::Comparison, Some(state.now + delay));
    }
}

pub fn handle_candidate_event(state: &mut State, id: CircuitId, event: CircuitEvent) {
    let comparison = state.comparisons.running.as_mut();
    let candidates = &mut comparison
        .expect("a comparison has the candidate")
        .candidates;
    let candidate = candidates.get_mut(&id).expect("the candidate exists");
    match event {
        CircuitEvent::HopAdded { .. } => return,
        CircuitEvent::Built { .. } => {
            candidate.built_at = state.now;
            state.policy.record_circuit(&candidate.route);
            // The exit's handshake is no measure, since it includes the set-up of a missing link.
            return state.effects.push_back(Effect::ProbeCircuit(id));
        }
        CircuitEvent::RoundTrip(round_trip) => candidate.round_trip = Some(round_trip),
        _ => {
            if let CircuitEvent::HopFailed { position, failure } = event {
                (state.policy).record_build_failure(&candidate.route, position, failure, state.now);
            }
            candidates.remove(&id);
            state.effects.push_back(Effect::ReleaseCircuit(id));
        }
    }
    let is_complete = |comparison: &mut Comparison| {
        (comparison.candidates.values()).all(|candidate| candidate.round_trip.is_some())
    };
    if let Some(comparison) = state.comparisons.running.take_if(is_complete) {
        finish_comparison(state, comparison);
        schedule_comparison(state);
    }
}

/// Returns whether the client's line or the relays may lack capacity for builds that streams need.
fn has_urgent_builds(state: &State) -> bool {
    let refusal_period = state.policy.get_refusal_period();
    state.build_queue.is_uplink_slow()
        || state
            .retry_budget
            .get_repair_time(Repair::Reserve, state.now)
            > state.now
        || refusal_period.is_some_and(|period| state.now - period.end < REFUSAL_MEMORY)
}

/// Returns the primary of a group whose streams are all low-rate, if that has its home route.
fn get_compared_primary(group: &Group) -> Option<&Circuit> {
    let is_low_rate = match group.kind {
        GroupKind::General => group.get_stream_count() == 1,
        GroupKind::LowRate => group.has_streams(),
        GroupKind::Spare | GroupKind::Bulk | GroupKind::SharedBulk => false,
    };
    group.circuits.get_home_primary().filter(|_| is_low_rate)
}

fn start_comparison(state: &mut State, group_id: GroupId) {
    let (group, now) = (&state.groups[group_id], state.now);
    let Some(primary) = get_compared_primary(group)
        .filter(|primary| primary.round_trip >= Some(MIN_COMPARED_ROUND_TRIP))
    else {
        return;
    };
    let (primary_id, path) = (primary.id, &state.paths[group.path_id]);
    let mut candidates = BTreeMap::new();
    for route in (state.policy).list_candidate_routes(path, &primary.route, now) {
        let id = state.create_id();
        candidates.insert(id, Circuit::new(id, route.clone(), false, now));
        state.effects.push_back(Effect::Build(BuildOrder {
            id,
            route,
            // A full relay refuses this purpose, and keeps its reserve for streams that have to move.
            purpose: CircuitPurpose::Normal,
            base: None,
            query_role: None,
            stall_timeout: state.stall_timer.get_timeout(),
        }));
    }
    if !candidates.is_empty() {
        state.comparisons.running = Some(Comparison {
            group_id,
            primary_id,
            candidates,
        });
    }
}

fn finish_comparison(state: &mut State, comparison: Comparison) {
    let (group_id, now) = (comparison.group_id, state.now);
    let mut candidates = Vec::from_iter(comparison.candidates.into_values());
    candidates.sort_by_key(|candidate| candidate.round_trip);
    let primary = (state.groups.get(group_id).and_then(get_compared_primary))
        .filter(|primary| primary.id == comparison.primary_id);
    if let Some(primary) = primary {
        // The directory or the settings may have changed during the builds.
        let index = candidates.iter().position(|candidate| {
            candidate.is_shorter_than(primary.round_trip)
                && state.policy.allows_route(&candidate.route)
        });
        let shorter = index.map(|index| candidates.remove(index));
        let route = shorter.as_ref().unwrap_or(primary).route.clone();
        let group = &mut state.groups[group_id];
        state.paths[group.path_id].record_fastest_route(route);
        if let Some(circuit) = shorter {
            group.circuits.replace_home_route(&circuit, now);
            state.groups.insert_owner(group_id, circuit.id);
            circuits::update_group(state, group_id, Some(circuit));
        }
    }
    let releases = candidates.iter().map(|candidate| candidate.id);
    state.effects.extend(releases.map(Effect::ReleaseCircuit));
}
