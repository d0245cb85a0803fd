//! Assigns each stream to a far end and a group, and separates streams that delay each other.

use std::time::Duration;

use finchway_protocol::reason::ResetReason;
use finchway_transport::MAX_SEPARATED_STREAM_COUNT;

use super::{
    event::StreamId,
    group::{Group, GroupId, GroupKind, MAX_STREAM_COUNT, PathId},
    paths,
    state::{State, Timer},
    stream::Stream,
    streams::update_stream,
};
use crate::{destination::Destination, error::StreamError, route::FarEnd};

/// A stream that is blocked twice within this time gets a new circuit. Any other may have a queue too.
const REPEATED_BLOCKING_INTERVAL: Duration = Duration::from_secs(2);

/// In bytes per second. A circuit with one stream queues about 100 kB, so a slower one takes over 3 s.
const MIN_CIRCUIT_RATE: usize = 32 * 1024;

/// Reassigns the streams of a retired group that its far end does not have.
pub fn remove_unpinned_streams(state: &mut State, group_id: GroupId) {
    for id in state.list_group_streams(group_id) {
        if !state.streams[id].is_pinned() {
            set_group(state, id, None);
            state
                .timers
                .set_deadline(Timer::Stream(id), Some(state.now));
        }
    }
}

/// Chooses the far end of a stream that has none, or whose exit fails before it has sent data.
pub fn select_group(state: &mut State, id: StreamId) -> Result<(), StreamError> {
    let (stream, now) = (&state.streams[id], state.now);
    if stream.former_group.is_some() {
        return Ok(());
    }
    if let Some(group) = stream.group_id.map(|group_id| &state.groups[group_id]) {
        let is_exit_failing = matches!(
            &group.far_end,
            FarEnd::Exit(exit) if state.policy.is_exit_failing(exit.identity, now)
        );
        if stream.is_pinned() || group.circuits.get_primary().is_some() || !is_exit_failing {
            return Ok(());
        }
    }
    let (key, destination) = (stream.key.clone(), stream.destination.clone());
    let path_id = paths::obtain_path(state, &key, &destination);
    let far_end = match destination {
        Destination::Endpoint(endpoint) => Ok(FarEnd::Endpoint(endpoint)),
        _ => select_exit(state, id, path_id),
    };
    match (far_end, state.streams[id].rejections.select_reason()) {
        (Ok(far_end), _) => join_group(state, id, path_id, far_end, GroupKind::General),
        (Err(_), Some(reason)) => return Err(StreamError::from_reset(reason, false)),
        (Err(StreamError::ExitPolicy), None) => return Err(StreamError::ExitPolicy),
        (Err(blocking_error), None) => {
            state.streams[id].blocking_error = blocking_error;
            set_group(state, id, None);
        }
    }
    Ok(())
}

fn select_exit(state: &mut State, id: StreamId, path_id: PathId) -> Result<FarEnd, StreamError> {
    use ResetReason::{Busy, EgressTimeout, Ipv6NotPermitted, Ipv6Unavailable};

    let Stream {
        destination,
        rejections,
        ..
    } = &state.streams[id];
    let mut target = destination.get_exit_target();
    let max_exit_count = state.paths[path_id].get_max_tried_exit_count(target.port);
    if let Some(exit) = rejections.find_exit_for_retry(max_exit_count) {
        let record = state.policy.get_exit(&exit).ok_or(StreamError::Timeout)?;
        return Ok(FarEnd::Exit(record.clone()));
    }
    let has_circuit = |exit| {
        state.groups.iter_path(path_id).any(|(_, group)| {
            group.far_end.get_node().1 == exit
                && group.circuits.has_healthy_primary()
                && group.accepts_stream(&group.far_end, GroupKind::General)
        })
    };
    target.is_ipv6_name =
        (rejections.iter()).any(|(_, reason)| matches!(reason, Ipv6Unavailable | Ipv6NotPermitted));
    let mut select_exit_except = |is_final: fn(ResetReason) -> bool| {
        let (path, rejected_exits) = (
            &mut state.paths[path_id],
            rejections.list_far_ends(is_final),
        );
        (state.policy).select_exit(path, target, &rejected_exits, has_circuit, state.now)
    };
    // A silent destination may only be slow, so an exit that is the last one asks it again.
    select_exit_except(|reason| reason != Busy)
        .or_else(|_| select_exit_except(|reason| !matches!(reason, Busy | EgressTimeout)))
        .map(FarEnd::Exit)
}

/// Prefers a group of `kind` that has streams, then an idle one. Only a stream without a circuit
/// takes a congested one, because relays may refuse another, and a transfer that joins its crowd.
fn join_group(state: &mut State, id: StreamId, path_id: PathId, far_end: FarEnd, kind: GroupKind) {
    let (stream, now) = (&state.streams[id], state.now);
    let current_id = stream.group_id;
    let needs_new_circuit =
        (stream.blocked_at).is_some_and(|time| now - time < REPEATED_BLOCKING_INTERVAL);
    let group_id = (state.groups.iter_path(path_id))
        .filter(|(group_id, group)| {
            let is_current = current_id == Some(*group_id) && group.kind == kind;
            let has_room = group
                .circuits
                .iter()
                .all(|circuit| state.streams.count_attached(circuit.id) < MAX_STREAM_COUNT);
            (is_current && group.far_end == far_end)
                || (has_room && group.accepts_stream(&far_end, kind))
        })
        .filter(|(_, group)| {
            let avoids_queue = (stream.get_circuit_id().is_none() || !group.is_congested(now))
                && (!needs_new_circuit || group.circuits.get_primary().is_none());
            avoids_queue || (kind == GroupKind::SharedBulk && group.has_streams())
        })
        .min_by_key(|(_, group)| {
            (
                !group.circuits.has_healthy_primary(),
                group.is_congested(now),
                !group.has_streams(),
                group.kind != kind,
                // A nearly full exit first refuses the circuit that has the most streams.
                (group.is_congested(now))
                    .then(|| (!group.has_bounded_queue(now), group.get_stream_count())),
            )
        })
        .map(|(group_id, _)| group_id);
    let group_id = group_id.unwrap_or_else(|| {
        let group_id = state.insert_group(path_id, far_end, kind);
        // Transfers spread over the routes. Another route would change a session's round trip.
        if let Some(current_id) = current_id.filter(|_| kind != GroupKind::Bulk) {
            state.groups[group_id].rotation =
                state.groups[current_id].rotation + usize::from(kind == GroupKind::SharedBulk);
        }
        group_id
    });
    state.groups[group_id].kind = kind;
    if current_id != Some(group_id) {
        set_group(state, id, Some(group_id));
    }
}

/// The stream stays on its circuit until the new group has one.
pub fn set_group(state: &mut State, id: StreamId, group_id: Option<GroupId>) {
    let previous_id = std::mem::replace(&mut state.streams[id].group_id, group_id);
    if let Some(group_id) = group_id
        && state.groups[group_id].insert_stream(id, state.now)
    {
        state.groups.mark_used(group_id);
        state.request_build(group_id);
    }
    if let Some(previous_id) = previous_id
        && state.groups[previous_id].remove_stream(id)
    {
        paths::mark_idle(state, previous_id);
    }
}

/// Gives a finished stream that has lost its circuit a group again.
pub fn restore_group(state: &mut State, id: StreamId) {
    let stream = &mut state.streams[id];
    let Some((mut path_id, far_end)) = stream.former_group.take() else {
        return;
    };
    let (key, destination) = (stream.key.clone(), stream.destination.clone());
    if !state.paths.contains(path_id) {
        path_id = paths::obtain_path(state, &key, &destination);
    }
    join_group(state, id, path_id, far_end, GroupKind::General);
}

/// Moves a stream to a group of `kind`, because relays cannot reorder the cells of one circuit.
pub fn separate_stream(state: &mut State, id: StreamId, kind: GroupKind) {
    let Some(group_id) = state.streams[id].group_id else {
        return;
    };
    let group = &state.groups[group_id];
    // A slow download can pass for a low-rate stream beside its own bulk cells.
    if group.kind == kind || (kind == GroupKind::LowRate && !group.is_shared()) {
        return;
    }
    match (kind, group.kind) {
        // The first transfer of this group is alone only until the rest of its crowd has followed.
        (GroupKind::Bulk, GroupKind::SharedBulk) => {}
        (GroupKind::Bulk, _) => change_to_bulk_group(state, id, group_id),
        _ => change_group(state, id, group_id, kind),
    }
}

fn change_to_bulk_group(state: &mut State, id: StreamId, group_id: GroupId) {
    let group = &mut state.groups[group_id];
    if group.get_stream_count() == 1 {
        group.kind = GroupKind::Bulk;
    } else {
        group.record_congestion(state.now);
        change_group(state, id, group_id, GroupKind::Bulk);
    }
}

/// Gives a transfer that shares its circuit one of its own, unless all of the path's would then be
/// too slow. Such a crowd is divided between two circuits, which fill both guards' lines.
pub fn place_transfer(state: &mut State, id: StreamId, circuit_rate: u32) {
    let (group_id, now) = (find_attached_group(state, id), state.now);
    let Some(group_id) = group_id.filter(|_| group_id == state.streams[id].group_id) else {
        return;
    };
    state.groups[group_id].record_congestion(now);
    let group = &state.groups[group_id];
    let count_streams = |other: &Group| {
        let has_transfers = other.kind.is_for_transfers() || other.is_congested(now);
        usize::from(has_transfers) * other.get_stream_count()
    };
    let stream_count = sum_over_path(state, group.path_id, count_streams);
    let circuit_count = sum_over_path(state, group.path_id, |other| count_streams(other).min(1));
    // Relays give each circuit an equal rate, however many streams it has.
    if circuit_rate as usize * circuit_count >= MIN_CIRCUIT_RATE * stream_count
        || stream_count <= MAX_SEPARATED_STREAM_COUNT
        || group.kind == GroupKind::LowRate
    {
        return change_to_bulk_group(state, id, group_id);
    }
    let moved_count = sum_over_path(state, group.path_id, |other| {
        usize::from(other.kind == GroupKind::SharedBulk) * other.get_stream_count()
    });
    if group.kind == GroupKind::General && group.get_stream_count() > moved_count + 1 {
        change_group(state, id, group_id, GroupKind::SharedBulk);
    }
}

fn sum_over_path(state: &State, path_id: PathId, count: impl Fn(&Group) -> usize) -> usize {
    (state
        .groups
        .iter_path(path_id)
        .map(|(_, group)| count(group)))
    .sum()
}

/// Returns whether the streams that wait in the group `id` are too many to leave its bounded queue.
/// Some of them would start transfers on the next circuit, and the others would move again.
fn is_crowded(state: &State, id: GroupId) -> bool {
    let (group, now) = (&state.groups[id], state.now);
    let waiting_count = sum_over_path(state, group.path_id, |other| {
        usize::from(other.kind != GroupKind::Bulk && other.is_congested(now))
            * other.get_stream_count()
    });
    let may_stay = match group.kind {
        GroupKind::General => group.has_bounded_queue(now),
        kind => kind == GroupKind::SharedBulk,
    };
    may_stay && waiting_count > MAX_SEPARATED_STREAM_COUNT
}

pub fn leave_congested_group(state: &mut State, id: StreamId) {
    let (group_id, now) = (state.streams[id].group_id, state.now);
    if let Some(group_id) = group_id.filter(|_| group_id == find_attached_group(state, id))
        && let group = &mut state.groups[group_id]
        && group.has_had_several_streams()
    {
        group.record_congestion(now);
        let kind = match group.kind {
            GroupKind::SharedBulk => GroupKind::General,
            kind => kind,
        };
        if is_crowded(state, group_id) {
            return;
        }
        change_group(state, id, group_id, kind);
        if let Some(stream) = state.streams.get_mut(id) {
            stream.blocked_at = Some(now);
        }
    }
}

/// Returns a stream that still waits for its new group's circuit to the group that it has left.
pub fn cancel_separation(state: &mut State, id: StreamId) {
    if let Some(new_id) = state.streams[id].group_id
        && let Some(previous_id) = find_attached_group(state, id).filter(|id| *id != new_id)
        && state.groups[previous_id].kind == state.groups[new_id].kind
    {
        set_group(state, id, Some(previous_id));
        update_stream(state, id);
    }
}

/// Returns the owner of the stream's circuit.
fn find_attached_group(state: &State, id: StreamId) -> Option<GroupId> {
    state.groups.find_owner(state.streams[id].get_circuit_id()?)
}

fn change_group(state: &mut State, id: StreamId, previous_id: GroupId, kind: GroupKind) {
    let group = &state.groups[previous_id];
    let detours = group.detours.clone();
    join_group(state, id, group.path_id, group.far_end.clone(), kind);
    if let Some(group_id) = state.streams[id].group_id
        && state.groups[group_id].detours.is_empty()
    {
        state.groups[group_id].detours = detours;
    }
    update_stream(state, id);
}
