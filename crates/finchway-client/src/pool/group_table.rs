//! The pool's groups, indexed by path and by circuit, with the lists of spare and idle ones.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::{Index, IndexMut},
    time::Instant,
};

use super::{
    event::CircuitId,
    group::{Group, GroupId, GroupKind, PathId},
};
use crate::route::{FarEnd, Route};

#[derive(Default)]
pub struct GroupTable {
    /// Sorted, so that a seed determines the order of effects.
    groups: BTreeMap<GroupId, Group>,
    path_groups: BTreeSet<(PathId, GroupId)>,
    /// The group of each circuit and build.
    owners: HashMap<CircuitId, GroupId>,
    /// Oldest first.
    spare_ids: Vec<GroupId>,
    /// The groups that have had streams and have none now, and since when, in that order.
    idle_ids: Vec<(Instant, GroupId)>,
    next_rotation: usize,
}

impl GroupTable {
    pub fn insert(
        &mut self,
        id: GroupId,
        path_id: PathId,
        far_end: FarEnd,
        kind: GroupKind,
        now: Instant,
    ) {
        let group = Group::new(path_id, far_end, kind, self.next_rotation, now);
        self.next_rotation += 1;
        self.groups.insert(id, group);
        self.path_groups.insert((path_id, id));
        self.spare_ids
            .extend((kind == GroupKind::Spare).then_some(id));
    }

    /// The caller has to release the circuits and builds of the returned group.
    pub fn remove(&mut self, id: GroupId) -> Option<Group> {
        let group = self.groups.remove(&id)?;
        self.path_groups.remove(&(group.path_id, id));
        self.mark_used(id);
        Some(group)
    }

    pub fn get(&self, id: GroupId) -> Option<&Group> {
        self.groups.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Group> {
        self.groups.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Group> {
        self.groups.values_mut()
    }

    pub fn iter_path(&self, path_id: PathId) -> impl Iterator<Item = (GroupId, &Group)> {
        let keys = (self.path_groups).range((path_id, GroupId::MIN)..=(path_id, GroupId::MAX));
        keys.map(|&(_, id)| (id, &self[id]))
    }

    pub fn list_ids(&self, predicate: impl Fn(&Group) -> bool) -> Vec<GroupId> {
        let groups = self.groups.iter();
        (groups.filter_map(|(id, group)| predicate(group).then_some(*id))).collect()
    }

    pub fn find_owner(&self, circuit_id: CircuitId) -> Option<GroupId> {
        self.owners.get(&circuit_id).copied()
    }

    pub fn find_route(&self, circuit_id: CircuitId) -> Option<&Route> {
        self.get(self.find_owner(circuit_id)?)?
            .get_route(circuit_id)
    }

    /// Gives the group `id` a build over `route`, of which `hop_count` hops are complete.
    pub fn insert_build(
        &mut self,
        id: GroupId,
        circuit_id: CircuitId,
        route: Route,
        hop_count: usize,
        now: Instant,
    ) {
        (self[id].builds).insert_build(circuit_id, route, hop_count, now);
        self.insert_owner(id, circuit_id);
    }

    pub fn insert_owner(&mut self, id: GroupId, circuit_id: CircuitId) {
        self.owners.insert(circuit_id, id);
    }

    pub fn remove_owner(&mut self, circuit_id: CircuitId) {
        self.owners.remove(&circuit_id);
    }

    pub fn get_spares(&self) -> &[GroupId] {
        &self.spare_ids
    }

    /// Moves the spares without a circuit to the end.
    pub fn sort_spares(&mut self) {
        (self.spare_ids).sort_by_key(|id| self.groups[id].circuits.get_primary().is_none());
    }

    /// Returns the idle groups, and since when each is idle, oldest first.
    pub fn get_idle(&self) -> &[(Instant, GroupId)] {
        &self.idle_ids
    }

    pub fn mark_idle(&mut self, id: GroupId, now: Instant) {
        self.mark_used(id);
        self.idle_ids.push((now, id));
    }

    /// Removes the group from the lists of spare and idle groups.
    pub fn mark_used(&mut self, id: GroupId) {
        self.spare_ids.retain(|other_id| *other_id != id);
        self.idle_ids.retain(|(_, other_id)| *other_id != id);
    }
}

impl Index<GroupId> for GroupTable {
    type Output = Group;

    fn index(&self, id: GroupId) -> &Group {
        &self.groups[&id]
    }
}

impl IndexMut<GroupId> for GroupTable {
    fn index_mut(&mut self, id: GroupId) -> &mut Group {
        (self.groups.get_mut(&id)).expect("a group outlives its streams and circuits")
    }
}
