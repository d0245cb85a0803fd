//! Keeps a stream whose group has no circuit on another circuit of its path.
//!
//! Relays may refuse or delay the group's own for longer than the stream could wait.

use finchway_protocol::hop::HopRole;

use super::{
    event::{CircuitId, StreamId},
    group::{Group, GroupKind, MAX_STREAM_COUNT, PathId},
    tables::{Stream, Tables},
};

/// Returns the circuit for `stream`, whose `group` has no primary. `None` leaves it where it is.
pub fn select_circuit(tables: &Tables, stream: &Stream, group: &Group) -> Option<CircuitId> {
    // An ordinary rebuild takes a few round trips, which is not worth a second move.
    if !stream.is_pinned || (group.has_had_circuit && group.obstacle.is_none()) {
        return None;
    }
    let get_usable_primary = |other: &Group| {
        let primary = other.primary.as_ref()?;
        let mut relays = primary.route.iter_relays();
        let is_usable = other.far_end.get_node() == group.far_end.get_node()
            && primary.is_sound()
            && tables.count_attached_streams(primary.id) < MAX_STREAM_COUNT
            && !relays.any(|(role, relay)| {
                role != HopRole::Exit && tables.policy.is_excluded(&relay.identity)
            });
        (is_usable || stream.circuit_id == Some(primary.id)).then_some(primary.id)
    };
    let owner_id = stream
        .circuit_id
        .and_then(|id| tables.circuit_groups.get(&id));
    let owner_primary = owner_id.and_then(|id| get_usable_primary(&tables.groups[id]));
    owner_primary.or_else(|| {
        let groups = tables.paths[&group.path_id].groups.iter();
        let candidates = groups.map(|id| &tables.groups[id]).filter_map(|other| {
            let id = get_usable_primary(other)?;
            let mixes_classes = (other.kind == GroupKind::Bulk) != (group.kind == GroupKind::Bulk);
            Some((mixes_classes, tables.count_attached_streams(id), id))
        });
        candidates.min().map(|(.., id)| id)
    })
}

/// Returns the streams of a path that are attached to `circuit_id`.
pub fn list_attached_streams(
    tables: &Tables,
    path_id: PathId,
    circuit_id: CircuitId,
) -> Vec<StreamId> {
    let entry = tables.paths.get(&path_id);
    let entry = entry.filter(|_| tables.count_attached_streams(circuit_id) > 0);
    let groups = entry.into_iter().flat_map(|entry| &entry.groups);
    let ids = groups.flat_map(|id| &tables.groups[id].streams).copied();
    ids.filter(|id| tables.streams[id].circuit_id == Some(circuit_id))
        .collect()
}
