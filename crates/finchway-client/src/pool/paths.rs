//! Maps isolation keys to paths, keeps spares ready, and expires both.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_directory::NetworkView;
use finchway_protocol::frame::CircuitPurpose;

use super::{
    event::{BuildOrder, Effect, IsolationKey},
    group::{GroupId, GroupKind, PathId},
    state::State,
};
use crate::{
    destination::Destination,
    error::StreamError,
    policy::{Path, Policy},
    route::{ExitTarget, FarEnd, Hop},
};

const MIN_SPARE_COUNT: usize = 2;
const MAX_SPARE_COUNT: usize = 32;
/// At a steady demand the spares last this long, which covers a slow build.
const SPARE_SUPPLY_SECONDS: f64 = 2.0;
/// Spares go to exits that allow the most common port, or else any.
const SPARE_PORTS: [u16; 2] = [443, 0];

/// An idle circuit occupies capacity at three relays, and many isolation keys never recur.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The most recently used idle groups have no timeout, and keep their standbys. They serve as
/// spares for their paths.
pub const MIN_IDLE_COUNT: usize = 2;
const MAX_IDLE_COUNT: usize = 32;

/// Returns the path of `key`. A new key takes a spare's path if one suits `destination`.
pub fn obtain_path(state: &mut State, key: &IsolationKey, destination: &Destination) -> PathId {
    expire_paths(state);
    if let Some(id) = state.paths.find_path(key) {
        return id;
    }
    let now = state.now;
    let id = take_spare(state, destination).unwrap_or_else(|| state.insert_path(Path::new(now)));
    state.paths.assign_key(id, key.clone(), now);
    id
}

/// Returns why no spare can be added, if one is missing.
pub fn add_spares(state: &mut State) -> Result<(), StreamError> {
    while state.groups.get_spares().len() < get_spare_target(state) {
        let mut path = Path::new(state.now);
        let far_end = select_spare_exit(&state.policy, &mut path, state.now)?;
        let path_id = state.insert_path(path);
        let id = state.insert_group(path_id, far_end, GroupKind::Spare);

        state.request_build(id);
    }
    Ok(())
}

/// Gives a spare whose exit fails another one, and keeps its middles.
pub fn replace_spare_exit(state: &mut State, id: GroupId) {
    let group = &mut state.groups[id];
    if let Ok(far_end) =
        select_spare_exit(&state.policy, &mut state.paths[group.path_id], state.now)
        && far_end != group.far_end
    {
        group.far_end = far_end;
        state.cancel_builds(id);
    }
}

/// Keeps finished circuits, so that a wrong address in `current` interrupts no stream.
pub fn replace_endpoint(state: &mut State, previous: &Arc<Hop>, current: &Arc<Hop>) {
    for stream in state.streams.iter_mut() {
        if matches!(&stream.destination, Destination::Endpoint(hop) if hop == previous) {
            stream.destination = Destination::Endpoint(current.clone());
        }
    }
    let (far_end, now) = (FarEnd::Endpoint(previous.clone()), state.now);
    for id in state.groups.list_ids(|group| group.far_end == far_end) {
        let group = &mut state.groups[id];
        group.far_end = FarEnd::Endpoint(current.clone());
        group.builds.reset_backoff(now);
        state.cancel_builds(id);
        state.request_build(id);
    }
}

/// A resume at an unlisted exit needs its last listed key and addresses, however old the stream is.
pub fn update_exit_records(state: &mut State, view: &NetworkView) {
    for group in state.groups.iter_mut() {
        if let FarEnd::Exit(exit) = &mut group.far_end
            && let Some(record) = view.get_relay(&exit.identity)
        {
            *exit = record.clone();
        }
    }
}

pub fn mark_idle(state: &mut State, id: GroupId) {
    let group = &state.groups[id];
    if group.is_retired() || (group.circuits.get_primary().is_none() && group.builds.is_empty()) {
        return state.remove_group(id);
    }
    state.groups.mark_idle(id, state.now);
    expire_idle_groups(state);
    if let Some(&(_, older_id)) = state.groups.get_idle().iter().nth_back(MIN_IDLE_COUNT)
        && let Some(standby) = state.groups[older_id].circuits.take_standby()
    {
        state.release_circuit(standby.id);
    }
}

pub fn remove_expired(state: &mut State) {
    expire_paths(state);
    expire_idle_groups(state);
    state.groups.sort_spares();
    while let Some(&id) = state.groups.get_spares().get(get_spare_target(state)) {
        state.remove_group(id);
    }
}

/// Makes every later stream use a new path.
pub fn retire_paths(state: &mut State) {
    while let Some(id) = state.paths.get_oldest() {
        retire_path(state, id);
    }
    remove_spares(state);
}

pub fn remove_spares(state: &mut State) {
    while let Some(&id) = state.groups.get_spares().last() {
        state.remove_group(id);
    }
}

/// A finished spare is already admitted, so it serves even if its relays are now full.
fn take_spare(state: &mut State, destination: &Destination) -> Option<PathId> {
    let is_suitable = |id: &GroupId| {
        let (_, exit) = state.groups[*id].far_end.get_node();
        state
            .policy
            .accepts_spare_exit(exit, destination.get_exit_target())
    };
    let spares = state
        .groups
        .get_spares()
        .iter()
        .copied()
        .filter(is_suitable);
    let id = spares.min_by_key(|id| !state.groups[*id].circuits.has_healthy_primary())?;
    if let Destination::Endpoint(endpoint) = destination {
        let (build_id, stall_timeout) = (state.create_id(), state.stall_timer.get_timeout());
        let group = &mut state.groups[id];
        let has_one_circuit = group.builds.is_empty() && group.circuits.get_standby().is_none();
        // The exit of a circuit that has been probed may probe it too, and the receipt would reach the endpoint.
        let primary = (group.circuits.get_primary()).filter(|circuit| {
            has_one_circuit && circuit.is_healthy() && circuit.round_trip.is_none()
        })?;
        let base = group.circuits.remove_circuit(primary.id)?;
        let mut route = base.route;
        let hop_count = route.get_hop_count();
        route.endpoint = Some(endpoint.clone());
        group.far_end = FarEnd::Endpoint(endpoint.clone());
        state.groups.remove_owner(base.id);
        (state.groups).insert_build(id, build_id, route.clone(), hop_count, state.now);
        state.effects.push_back(Effect::Build(BuildOrder {
            id: build_id,
            route,
            purpose: CircuitPurpose::Normal,
            base: Some(base.id),
            query_role: None,
            stall_timeout,
        }));
    }

    state.groups.mark_idle(id, state.now);
    let group = &mut state.groups[id];
    group.kind = GroupKind::General;
    Some(group.path_id)
}

fn select_spare_exit(
    policy: &Policy,
    path: &mut Path,
    now: Instant,
) -> Result<FarEnd, StreamError> {
    let mut select_exit = |port| {
        let target = ExitTarget::new(None, port);
        policy.select_exit(path, target, &[], |_| false, now)
    };
    let [first_port, second_port] = SPARE_PORTS;
    select_exit(first_port)
        .or_else(|_| select_exit(second_port))
        .map(FarEnd::Exit)
}

fn get_spare_target(state: &State) -> usize {
    if state.is_dormant() {
        return 0;
    }
    let demand = state.paths.get_demand(state.now) * SPARE_SUPPLY_SECONDS;
    (MIN_SPARE_COUNT + demand as usize).min(MAX_SPARE_COUNT)
}

fn expire_paths(state: &mut State) {
    while let Some(id) = state.paths.get_expired(state.now) {
        retire_path(state, id);
    }
}

/// Retires the oldest path with a key, which is `id`. Its open streams keep its exit and its middles.
fn retire_path(state: &mut State, id: PathId) {
    for group_id in Vec::from_iter(state.groups.iter_path(id).map(|(group_id, _)| group_id)) {
        state.retire_group(group_id);
    }
    state.paths.remove_oldest_key();
    state.remove_unused_path(id);
}

fn expire_idle_groups(state: &mut State) {
    while let Some(&(idle_since, id)) = state.groups.get_idle().first() {
        let is_expired = state.now - idle_since >= IDLE_TIMEOUT;
        if state.groups.get_idle().len()
            <= if is_expired {
                MIN_IDLE_COUNT
            } else {
                MAX_IDLE_COUNT
            }
        {
            break;
        }
        state.remove_group(id);
    }
}
