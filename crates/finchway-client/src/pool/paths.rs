//! Maps isolation keys to paths, keeps spares ready, and expires both.

use std::{sync::Arc, time::Duration};

use finchway_directory::NetworkView;
use finchway_protocol::frame::CircuitPurpose;

use super::{
    event::{BuildOrder, Effect, IsolationKey},
    group::{Build, Circuit, GroupId, GroupKind, PathId},
    tables::Tables,
};
use crate::{
    destination::Destination,
    error::StreamError,
    policy::Path,
    route::{ExitTarget, FarEnd, Hop},
};

/// Bounds for how long an exit can link the streams of one isolation key.
const PATH_LIFETIME: Duration = Duration::from_mins(10);
/// Beyond this the oldest path expires early.
const MAX_PATH_COUNT: usize = 16_384;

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
pub fn obtain_path(tables: &mut Tables, key: &IsolationKey, destination: &Destination) -> PathId {
    expire_paths(tables);
    if let Some(id) = tables.path_ids.get(key) {
        return *id;
    }
    let now = tables.now;
    let id = take_spare(tables, destination).unwrap_or_else(|| tables.insert_path(Path::new(now)));
    tables.update_path(id, |entry| entry.has_key = true);
    tables.path_ids.insert(key.clone(), id);
    tables
        .path_expiries
        .push_back((now + PATH_LIFETIME, key.clone()));
    // Spares come too late for a burst, and would take the slots for which other clients' streams wait.
    if tables.path_demand_limit.try_charge_tokens(1.0, now) {
        tables.path_demand.record_amount(1.0, now);
    }
    id
}

/// Returns why no spare can be added, if one is missing.
pub fn add_spares(tables: &mut Tables) -> Result<(), StreamError> {
    while tables.spare_groups.len() < get_spare_target(tables) {
        let mut path = Path::new(tables.now);
        let far_end = select_spare_exit(tables, &mut path)?;
        let path_id = tables.insert_path(path);
        let id = tables.insert_group(path_id, far_end, GroupKind::Spare);
        tables.spare_groups.push(id);
        tables.request_build(id);
    }
    Ok(())
}

/// Gives a spare whose exit fails another one, and keeps its middles.
pub fn replace_spare_exit(tables: &mut Tables, id: GroupId) {
    let path_id = tables.groups[&id].path_id;
    let Some(mut entry) = tables.paths.remove(&path_id) else {
        return;
    };
    let far_end = select_spare_exit(tables, &mut entry.path);
    tables.paths.insert(path_id, entry);
    let group = tables.get_group_mut(id);
    if let Ok(far_end) = far_end
        && far_end != group.far_end
    {
        group.far_end = far_end;
        for build in std::mem::take(&mut group.builds) {
            tables.release_circuit(build.id);
        }
    }
}

/// Keeps finished circuits, so that a wrong address in `current` interrupts no stream.
pub fn replace_endpoint(tables: &mut Tables, previous: &Arc<Hop>, current: &Arc<Hop>) {
    for stream in tables.streams.values_mut() {
        if matches!(&stream.destination, Destination::Endpoint(hop) if hop == previous) {
            stream.destination = Destination::Endpoint(current.clone());
        }
    }
    let (far_end, now) = (FarEnd::Endpoint(previous.clone()), tables.now);
    let groups = tables.groups.iter();
    let ids = groups.filter_map(|(id, group)| (group.far_end == far_end).then_some(*id));
    for id in Vec::from_iter(ids) {
        let group = tables.get_group_mut(id);
        group.far_end = FarEnd::Endpoint(current.clone());
        (group.failure_count, group.retry_time, group.obstacle) = (0, now, None);
        for build in std::mem::take(&mut group.builds) {
            tables.release_circuit(build.id);
        }
        tables.request_build(id);
    }
}

/// A resume at an unlisted exit needs its last listed key and addresses, however old the stream is.
pub fn update_exit_records(tables: &mut Tables, view: &NetworkView) {
    for group in tables.groups.values_mut() {
        if let FarEnd::Exit(exit) = &mut group.far_end
            && let Some(record) = view.get_relay(&exit.identity)
        {
            *exit = record.clone();
        }
    }
}

pub fn mark_idle(tables: &mut Tables, id: GroupId) {
    let group = &tables.groups[&id];
    if group.is_retired || (group.primary.is_none() && group.builds.is_empty()) {
        return tables.remove_group(id);
    }
    tables.idle_groups.push((tables.now, id));
    expire_idle_groups(tables);
    if let Some(&(_, older_id)) = tables.idle_groups.iter().nth_back(MIN_IDLE_COUNT)
        && let Some(standby) = tables.get_group_mut(older_id).standby.take()
    {
        tables.release_circuit(standby.id);
    }
}

pub fn remove_expired(tables: &mut Tables) {
    expire_paths(tables);
    expire_idle_groups(tables);
    // Spares without a circuit go first.
    let groups = &tables.groups;
    tables
        .spare_groups
        .sort_by_key(|id| groups[id].primary.is_none());
    while let Some(&id) = tables.spare_groups.get(get_spare_target(tables)) {
        tables.remove_group(id);
    }
}

/// Makes every later stream use a new path.
pub fn retire_paths(tables: &mut Tables) {
    while !tables.path_expiries.is_empty() {
        expire_oldest_path(tables);
    }
    remove_spares(tables);
}

pub fn remove_spares(tables: &mut Tables) {
    while let Some(&id) = tables.spare_groups.last() {
        tables.remove_group(id);
    }
}

/// A finished spare is already admitted, so it serves even if its relays are now full.
fn take_spare(tables: &mut Tables, destination: &Destination) -> Option<PathId> {
    let is_suitable = |id: &GroupId| {
        let (_, exit) = tables.groups[id].far_end.get_node();
        tables
            .policy
            .accepts_spare_exit(exit, destination.get_exit_target())
    };
    let spares = tables.spare_groups.iter().copied().filter(is_suitable);
    let id = spares.min_by_key(|id| !tables.groups[id].has_sound_primary())?;
    if let Destination::Endpoint(endpoint) = destination {
        let started_at = tables.now;
        let (build_id, stall_timeout) = (tables.create_id(), tables.stall_timer.get_timeout());
        let group = tables.get_group_mut(id);
        let has_one_circuit = group.builds.is_empty() && group.standby.is_none();
        // The exit of a circuit that has been probed may probe it too, and the receipt would reach the endpoint.
        let is_unused = |circuit: &mut Circuit| circuit.is_sound() && circuit.round_trip.is_none();
        let base = group
            .primary
            .take_if(|circuit| has_one_circuit && is_unused(circuit))?;
        let mut route = base.route;
        let hop_count = route.get_hop_count();
        route.endpoint = Some(endpoint.clone());
        group.far_end = FarEnd::Endpoint(endpoint.clone());
        group.builds.push(Build {
            id: build_id,
            route: route.clone(),
            started_at,
            hop_count,
            stalled_step: None,
        });
        tables.circuit_groups.remove(&base.id);
        tables.circuit_groups.insert(build_id, id);
        tables.effects.push_back(Effect::Build(BuildOrder {
            id: build_id,
            route,
            purpose: CircuitPurpose::Normal,
            base: Some(base.id),
            query_role: None,
            stall_timeout,
        }));
    }
    tables.spare_groups.retain(|other_id| *other_id != id);
    tables.idle_groups.push((tables.now, id));
    let group = tables.get_group_mut(id);
    group.kind = GroupKind::General;
    Some(group.path_id)
}

fn select_spare_exit(tables: &Tables, path: &mut Path) -> Result<FarEnd, StreamError> {
    let mut select_exit = |port| {
        let target = ExitTarget::new(None, port);
        tables
            .policy
            .select_exit(path, target, &[], |_| false, tables.now)
    };
    let [first_port, second_port] = SPARE_PORTS;
    select_exit(first_port)
        .or_else(|_| select_exit(second_port))
        .map(FarEnd::Exit)
}

fn get_spare_target(tables: &Tables) -> usize {
    let demand = tables.path_demand.get_rate(tables.now) * SPARE_SUPPLY_SECONDS;
    (MIN_SPARE_COUNT + demand as usize).min(MAX_SPARE_COUNT)
}

fn expire_paths(tables: &mut Tables) {
    while let Some((expiry_time, _)) = tables.path_expiries.front()
        && (*expiry_time <= tables.now || tables.path_expiries.len() > MAX_PATH_COUNT)
    {
        expire_oldest_path(tables);
    }
}

/// The path's open streams keep its exit and its middles.
fn expire_oldest_path(tables: &mut Tables) {
    let key = tables.path_expiries.pop_front().map(|(_, key)| key);
    let Some(id) = key.and_then(|key| tables.path_ids.remove(&key)) else {
        return;
    };
    for group_id in tables.paths[&id].groups.clone() {
        tables.retire_group(group_id);
    }
    tables.update_path(id, |entry| entry.has_key = false);
}

fn expire_idle_groups(tables: &mut Tables) {
    while let Some(&(idle_since, id)) = tables.idle_groups.first() {
        let is_expired = tables.now - idle_since >= IDLE_TIMEOUT;
        if tables.idle_groups.len()
            <= if is_expired {
                MIN_IDLE_COUNT
            } else {
                MAX_IDLE_COUNT
            }
        {
            break;
        }
        tables.remove_group(id);
    }
}
