//! The pool's components, and the operations that involve several of them.

use std::{collections::VecDeque, time::Instant};

use super::{
    build_queue::BuildQueue,
    catch_up::CatchUp,
    diagnostics::Diagnostics,
    dormancy::Activity,
    event::{CircuitId, Effect, StreamId},
    group::{Group, GroupId, GroupKind, PathId},
    group_table::GroupTable,
    path_table::PathTable,
    retry_budget::RetryBudget,
    route_comparison::RouteComparisons,
    stream_table::StreamTable,
    timers::Timers,
};
use crate::{
    backoff::StallTimer,
    policy::{Path, Policy},
    route::FarEnd,
};

/// What the event handlers receive. Each component keeps its own invariants.
pub struct State {
    /// The time of the event that is being handled.
    pub now: Instant,
    /// When the machine last returned from a suspend.
    pub suspend_end_time: Option<Instant>,
    pub activity: Activity,
    pub catch_up: CatchUp,
    pub policy: Policy,
    pub streams: StreamTable,
    pub paths: PathTable,
    pub groups: GroupTable,
    pub build_queue: BuildQueue,
    pub retry_budget: RetryBudget,
    pub stall_timer: StallTimer,
    pub diagnostics: Diagnostics,
    pub comparisons: RouteComparisons,
    pub timers: Timers<Timer>,
    pub effects: VecDeque<Effect>,
    id_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Timer {
    Maintenance,
    Comparison,
    CatchUp,
    Stream(StreamId),
    Build(GroupId),
    Move(GroupId),
    Return(GroupId),
}

impl State {
    pub fn new(policy: Policy, now: Instant) -> Self {
        Self {
            now,
            suspend_end_time: None,
            activity: Activity::Awake { last_used_at: now },
            catch_up: CatchUp::Complete,
            policy,
            streams: StreamTable::default(),
            paths: PathTable::new(now),
            groups: GroupTable::default(),
            build_queue: BuildQueue::new(now),
            retry_budget: RetryBudget::default(),
            stall_timer: StallTimer::default(),
            diagnostics: Diagnostics::default(),
            comparisons: RouteComparisons::default(),
            timers: Timers::new(),
            effects: VecDeque::new(),
            id_count: 0,
        }
    }

    pub fn is_dormant(&self) -> bool {
        self.activity == Activity::Dormant
    }

    pub fn create_id(&mut self) -> u64 {
        self.id_count += 1;
        self.id_count
    }

    /// Returns no stream if the group has been removed.
    pub fn list_group_streams(&self, id: GroupId) -> Vec<StreamId> {
        let group = self.groups.get(id);
        group.into_iter().flat_map(Group::iter_streams).collect()
    }

    /// Returns whether the group has streams, and no application waits for any of them.
    pub fn has_only_closing_streams(&self, id: GroupId) -> bool {
        let group = &self.groups[id];
        group.has_streams() && group.iter_streams().all(|id| self.streams[id].is_closing())
    }

    pub fn has_opened_stream(&self, id: GroupId) -> bool {
        (self.groups[id].iter_streams()).any(|id| self.streams[id].has_opened())
    }

    pub fn insert_path(&mut self, path: Path) -> PathId {
        let id = self.create_id();
        self.paths.insert(id, path);
        id
    }

    /// Removes the path if neither a key nor a group refers to it.
    pub fn remove_unused_path(&mut self, id: PathId) {
        if self.groups.iter_path(id).next().is_none() {
            self.paths.remove_if_keyless(id);
        }
    }

    pub fn insert_group(&mut self, path_id: PathId, far_end: FarEnd, kind: GroupKind) -> GroupId {
        let id = self.create_id();
        self.groups.insert(id, path_id, far_end, kind, self.now);
        id
    }

    /// Removes a group that has no streams.
    pub fn remove_group(&mut self, id: GroupId) {
        let Some(group) = self.groups.remove(id) else {
            return;
        };
        debug_assert!(!group.has_streams());
        for (circuit_id, _) in group.iter_routes() {
            self.release_circuit(circuit_id);
        }
        self.build_queue.remove_blocked(id);
        self.comparisons.remove_request(id);
        self.timers.set_deadline(Timer::Build(id), None);
        self.timers.set_deadline(Timer::Move(id), None);
        self.timers.set_deadline(Timer::Return(id), None);
        self.remove_unused_path(group.path_id);
    }

    /// Gives the group no further stream, and removes it once it has none.
    pub fn retire_group(&mut self, id: GroupId) {
        self.groups[id].mark_retired();
        if !self.groups[id].has_streams() {
            self.remove_group(id);
        }
    }

    /// Forgets a circuit or build that its group no longer has.
    pub fn release_circuit(&mut self, id: CircuitId) {
        self.groups.remove_owner(id);
        self.build_queue.remove_running(id);
        self.diagnostics.remove_build(id);
        self.effects.push_back(Effect::ReleaseCircuit(id));
    }

    pub fn cancel_builds(&mut self, id: GroupId) {
        for build in self.groups[id].builds.take_builds() {
            self.release_circuit(build.id);
        }
    }

    /// Queues a build if the group exists and needs one.
    pub fn request_build(&mut self, id: GroupId) {
        if let Some(priority) = self.groups.get(id).and_then(Group::get_need) {
            self.build_queue.push_request(priority, id);
        }
    }

    pub fn wake_blocked_groups(&mut self) {
        for id in self.build_queue.take_blocked() {
            self.request_build(id);
        }
    }
}
