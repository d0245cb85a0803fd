//! Keeps a stream whose group has no circuit on another circuit of its path.
//!
//! Relays may refuse or delay the group's own for longer than the stream could wait.

use finchway_protocol::hop::HopRole;

use super::{
    event::{CircuitId, StreamId},
    group::{Group, MAX_STREAM_COUNT, PathId},
    state::State,
    stream::Stream,
};

/// Returns the circuit for `stream`, whose `group` has no primary. `None` leaves it where it is.
pub fn select_circuit(state: &State, stream: &Stream, group: &Group) -> Option<CircuitId> {
    // An ordinary rebuild takes a few round trips, which is not worth a second move.
    if !stream.is_pinned()
        || (group.builds.has_succeeded() && group.builds.get_blocking_error().is_none())
    {
        return None;
    }
    let get_usable_primary = |other: &Group| {
        let primary = other.circuits.get_primary()?;
        let mut relays = primary.route.iter_relays();
        let is_usable = other.far_end.get_node() == group.far_end.get_node()
            && primary.is_healthy()
            && state.streams.count_attached(primary.id) < MAX_STREAM_COUNT
            && !relays.any(|(role, relay)| {
                role != HopRole::Exit && state.policy.is_excluded(&relay.identity)
            });
        (is_usable || stream.get_circuit_id() == Some(primary.id)).then_some(primary.id)
    };
    let owner_id = stream
        .get_circuit_id()
        .and_then(|id| state.groups.find_owner(id));
    let owner_primary = owner_id.and_then(|id| get_usable_primary(&state.groups[id]));
    owner_primary.or_else(|| {
        let candidates = state
            .groups
            .iter_path(group.path_id)
            .filter_map(|(_, other)| {
                let id = get_usable_primary(other)?;
                let mixes_classes = other.kind.is_for_transfers() != group.kind.is_for_transfers();
                Some((mixes_classes, state.streams.count_attached(id), id))
            });
        candidates.min().map(|(.., id)| id)
    })
}

/// Returns the streams of a path that are attached to `circuit_id`.
pub fn list_attached_streams(
    state: &State,
    path_id: PathId,
    circuit_id: CircuitId,
) -> Vec<StreamId> {
    if state.streams.count_attached(circuit_id) == 0 {
        return Vec::new();
    }
    let ids = (state.groups.iter_path(path_id)).flat_map(|(_, group)| group.iter_streams());
    ids.filter(|id| state.streams[*id].get_circuit_id() == Some(circuit_id))
        .collect()
}
