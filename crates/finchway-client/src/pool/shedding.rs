//! Frees the client's own unused capacity at a node that has refused a circuit.

use finchway_protocol::identity::Identity;

use super::{
    circuit_set::Circuit, event::Effect, group::GroupId, paths::MIN_IDLE_COUNT, state::State,
};

/// Closes the idle circuits through `node`. The latest ones, and spares, only if a stream `is_waiting`.
pub fn shed_circuits(state: &mut State, node: Identity, is_waiting: bool) {
    let now = state.now;
    state.paths.reset_demand(now);

    let uses_node = |circuit: &Circuit| circuit.route.contains_node(node);
    // The last stream's final acknowledgement must have had time to arrive.
    let min_idle_time = state.stall_timer.get_timeout();
    let idle_groups = state
        .groups
        .get_idle()
        .iter()
        .rev()
        .skip(if is_waiting { 0 } else { MIN_IDLE_COUNT })
        .filter(|(time, _)| now - *time >= min_idle_time);
    let unused_ids = idle_groups
        .map(|(_, id)| id)
        .chain(state.groups.get_spares().iter().filter(|_| is_waiting))
        .copied();
    let ids = Vec::from_iter(unused_ids.filter(|id| {
        state.groups[*id].circuits.iter().any(uses_node) && !has_departing_stream(state, *id)
    }));
    for id in ids {
        let circuits = state.groups[id].circuits.iter();
        state
            .effects
            .extend(circuits.map(|circuit| Effect::CloseCircuit(circuit.id)));
        state.remove_group(id);
    }
}

/// Returns whether a stream that has left the group still waits on its primary for another circuit.
fn has_departing_stream(state: &State, id: GroupId) -> bool {
    let mut circuits = state.groups[id].circuits.iter();
    circuits.any(|circuit| state.streams.count_attached(circuit.id) > 0)
}
