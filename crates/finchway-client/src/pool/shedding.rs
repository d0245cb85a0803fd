//! Frees the client's own unused capacity at a node that has refused a circuit.

use finchway_protocol::identity::Identity;

use super::{
    event::Effect,
    group::{Circuit, GroupId},
    paths::MIN_IDLE_COUNT,
    tables::Tables,
};

/// Closes the idle circuits through `node`. The latest ones, and spares, only if a stream `is_waiting`.
pub fn shed_circuits(tables: &mut Tables, node: Identity, is_waiting: bool) {
    let now = tables.now;
    let demand = tables.path_demand.get_sum(now);
    tables.path_demand.record_amount(-demand, now);

    let uses_node = |circuit: &Circuit| circuit.route.contains_node(node);
    // The last stream's final acknowledgement must have had time to arrive.
    let min_idle_time = tables.stall_timer.get_timeout();
    let idle_groups = tables
        .idle_groups
        .iter()
        .rev()
        .skip(if is_waiting { 0 } else { MIN_IDLE_COUNT })
        .filter(|(time, _)| now - *time >= min_idle_time);
    let unused_ids = idle_groups
        .map(|(_, id)| id)
        .chain(tables.spare_groups.iter().filter(|_| is_waiting))
        .copied();
    let ids = Vec::from_iter(unused_ids.filter(|id| {
        tables.groups[id].iter_circuits().any(uses_node) && !has_departing_stream(tables, *id)
    }));
    for id in ids {
        let circuits = tables.groups[&id].iter_circuits();
        tables
            .effects
            .extend(circuits.map(|circuit| Effect::CloseCircuit(circuit.id)));
        tables.remove_group(id);
    }
}

/// Returns whether a stream that has left the group still waits on its primary for another circuit.
fn has_departing_stream(tables: &Tables, id: GroupId) -> bool {
    let mut circuits = tables.groups[&id].iter_circuits();
    circuits.any(|circuit| tables.count_attached_streams(circuit.id) > 0)
}
