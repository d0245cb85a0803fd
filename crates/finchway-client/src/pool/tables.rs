//! The pool's state, and the operations that keep its tables consistent.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque, hash_map::Entry},
    time::{Duration, Instant},
};

use finchway_protocol::{identity::Identity, reason::ResetReason};
use finchway_scheduler::{RateMeter, TokenBucket};

use super::{
    build_budget::BuildBudget,
    diagnostics::Diagnostics,
    event::{CircuitId, Effect, IsolationKey, StreamId},
    group::{Group, GroupId, GroupKind, PathId, Priority},
    timers::Timers,
};
use crate::{
    backoff::StallTimer,
    destination::Destination,
    error::StreamError,
    policy::{Path, Policy},
    route::FarEnd,
};

const PATH_DEMAND_TIME_CONSTANT: Duration = Duration::from_secs(4);
/// The new paths that count as demand: per second, and at once. That rate earns the most spares.
const MAX_PATH_DEMAND_RATE: f64 = 20.0;
const MAX_PATH_DEMAND_BURST: f64 = 6.0;

pub struct Tables {
    /// The time of the event that is being handled.
    pub now: Instant,
    pub policy: Policy,
    pub effects: VecDeque<Effect>,
    pub timers: Timers<Timer>,

    /// The maps whose order affects effects are sorted, so that a seed determines a run.
    pub streams: BTreeMap<StreamId, Stream>,
    /// When the machine last returned from a suspend.
    pub suspend_end_time: Option<Instant>,

    pub paths: HashMap<PathId, PathEntry>,
    /// The paths that take new streams.
    pub path_ids: HashMap<IsolationKey, PathId>,
    /// The keys of `path_ids`, and when each one's path expires, in that order.
    pub path_expiries: VecDeque<(Instant, IsolationKey)>,
    pub path_demand: RateMeter,
    pub path_demand_limit: TokenBucket,

    pub groups: BTreeMap<GroupId, Group>,
    /// Oldest first.
    pub spare_groups: Vec<GroupId>,
    /// The groups that have had streams and have none now, and since when, in that order.
    pub idle_groups: Vec<(Instant, GroupId)>,

    /// The owner of each circuit and build.
    pub circuit_groups: HashMap<CircuitId, GroupId>,
    /// The streams on each circuit, with those that wait there for their new group's circuit.
    attached_counts: HashMap<CircuitId, usize>,
    /// The builds that count toward the concurrency limit, which overdue ones do not.
    pub running_builds: HashSet<CircuitId>,
    /// May hold groups whose need has since changed.
    pub build_queue: BTreeSet<(Priority, GroupId)>,
    /// The groups that need a circuit and have no route for it.
    pub blocked_groups: BTreeSet<GroupId>,
    pub resume_blocked_at: Option<Instant>,
    pub build_budget: BuildBudget,
    pub stall_timer: StallTimer,
    pub diagnostics: Diagnostics,

    id_count: u64,
    group_count: usize,
}

pub struct PathEntry {
    pub path: Path,
    pub groups: BTreeSet<GroupId>,
    /// The path is in [`Tables::path_ids`].
    pub has_key: bool,
}

pub struct Stream {
    pub key: IsolationKey,
    pub destination: Destination,
    /// `None` while no exit is chosen. The cause is then in `obstacle`.
    pub group_id: Option<GroupId>,
    pub obstacle: StreamError,
    /// During a move between groups, this belongs to the previous one.
    pub circuit_id: Option<CircuitId>,
    pub attach_count: u32,
    pub start_time: Instant,
    /// Since when the stream waits for the far end to confirm an open or a resume.
    pub waiting_since: Option<Instant>,
    pub has_opened: bool,
    /// When the stream last lost a circuit.
    pub detached_at: Option<Instant>,
    /// When the stream last left a congested circuit.
    pub blocked_at: Option<Instant>,
    /// When the stream timed out, if it remains only so that its far end gets the reset.
    pub abandoned_at: Option<Instant>,
    /// Where a finished stream, which has left its group, resumes if its circuit fails.
    pub former_group: Option<(PathId, FarEnd)>,
    /// The far end may have received data, so no other one may serve the stream.
    pub is_pinned: bool,
    /// The stream has lost a circuit after it had opened or sent data.
    pub is_resuming: bool,
    /// Each open carries data of the application.
    pub has_early_data: bool,
    /// The far ends that have not opened the stream, and their reasons.
    pub rejections: Vec<(Identity, ResetReason)>,
}

impl Stream {
    /// Returns whether a timeout could lose data, because the stream has opened or sent some.
    pub fn may_resume(&self) -> bool {
        self.has_opened || self.is_resuming || (self.has_early_data && self.is_pinned)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Timer {
    Maintenance,
    Stream(StreamId),
    Build(GroupId),
    Move(GroupId),
}

impl Tables {
    pub fn new(policy: Policy, now: Instant) -> Self {
        Self {
            now,
            policy,
            effects: VecDeque::new(),
            timers: Timers::new(),
            streams: BTreeMap::new(),
            suspend_end_time: None,
            paths: HashMap::new(),
            path_ids: HashMap::new(),
            path_expiries: VecDeque::new(),
            path_demand: RateMeter::new(PATH_DEMAND_TIME_CONSTANT, now),
            path_demand_limit: TokenBucket::new(MAX_PATH_DEMAND_RATE, MAX_PATH_DEMAND_BURST, now),
            groups: BTreeMap::new(),
            spare_groups: Vec::new(),
            idle_groups: Vec::new(),
            circuit_groups: HashMap::new(),
            attached_counts: HashMap::new(),
            running_builds: HashSet::new(),
            build_queue: BTreeSet::new(),
            blocked_groups: BTreeSet::new(),
            resume_blocked_at: None,
            build_budget: BuildBudget::new(now),
            stall_timer: StallTimer::default(),
            diagnostics: Diagnostics::default(),
            id_count: 0,
            group_count: 0,
        }
    }

    pub fn create_id(&mut self) -> u64 {
        self.id_count += 1;
        self.id_count
    }

    pub fn get_group_mut(&mut self, id: GroupId) -> &mut Group {
        self.groups
            .get_mut(&id)
            .expect("a group outlives its streams and circuits")
    }

    pub fn get_stream_mut(&mut self, id: StreamId) -> &mut Stream {
        self.streams
            .get_mut(&id)
            .expect("a finished stream has no group and no timer")
    }

    pub fn set_stream_circuit(&mut self, id: StreamId, circuit_id: Option<CircuitId>) {
        let previous_id = std::mem::replace(&mut self.get_stream_mut(id).circuit_id, circuit_id);
        if let Some(circuit_id) = circuit_id {
            *self.attached_counts.entry(circuit_id).or_default() += 1;
        }
        if let Some(Entry::Occupied(mut entry)) =
            previous_id.map(|id| self.attached_counts.entry(id))
        {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    /// Returns whether no application waits for any of the group's streams.
    pub fn has_only_abandoned_streams(&self, id: GroupId) -> bool {
        let ids = &self.groups[&id].streams;
        !ids.is_empty() && ids.iter().all(|id| self.streams[id].abandoned_at.is_some())
    }

    pub fn count_attached_streams(&self, id: CircuitId) -> usize {
        self.attached_counts.get(&id).copied().unwrap_or(0)
    }

    pub fn insert_path(&mut self, path: Path) -> PathId {
        let id = self.create_id();
        self.paths.insert(
            id,
            PathEntry {
                path,
                groups: BTreeSet::new(),
                has_key: false,
            },
        );
        id
    }

    /// Applies `update` to a path, and removes the path if neither a key nor a group refers to it.
    pub fn update_path(&mut self, id: PathId, update: impl FnOnce(&mut PathEntry)) {
        let entry = self
            .paths
            .get_mut(&id)
            .expect("a path outlives its key and groups");
        update(entry);
        if !entry.has_key && entry.groups.is_empty() {
            self.paths.remove(&id);
        }
    }

    pub fn insert_group(&mut self, path_id: PathId, far_end: FarEnd, kind: GroupKind) -> GroupId {
        let id = self.create_id();
        let group = Group::new(path_id, far_end, kind, self.group_count, self.now);
        self.group_count += 1;
        self.groups.insert(id, group);
        self.update_path(path_id, |entry| _ = entry.groups.insert(id));
        id
    }

    /// Removes a group that has no streams.
    pub fn remove_group(&mut self, id: GroupId) {
        let Some(group) = self.groups.remove(&id) else {
            return;
        };
        debug_assert!(group.streams.is_empty());
        let circuit_ids = group.iter_circuits().map(|circuit| circuit.id);
        for circuit_id in circuit_ids.chain(group.builds.iter().map(|build| build.id)) {
            self.release_circuit(circuit_id);
        }
        self.spare_groups.retain(|other_id| *other_id != id);
        self.idle_groups.retain(|(_, other_id)| *other_id != id);
        self.blocked_groups.remove(&id);
        self.timers.set_deadline(Timer::Build(id), None);
        self.timers.set_deadline(Timer::Move(id), None);
        self.update_path(group.path_id, |entry| _ = entry.groups.remove(&id));
    }

    /// Gives the group no further stream, and removes it once it has none.
    pub fn retire_group(&mut self, id: GroupId) {
        let group = self.get_group_mut(id);
        group.is_retired = true;
        if group.streams.is_empty() {
            self.remove_group(id);
        }
    }

    /// Forgets a circuit or build that its group no longer has.
    pub fn release_circuit(&mut self, id: CircuitId) {
        self.circuit_groups.remove(&id);
        self.running_builds.remove(&id);
        self.diagnostics.remove_build(id);
        self.effects.push_back(Effect::ReleaseCircuit(id));
    }

    /// Queues a build if the group exists and needs one.
    pub fn request_build(&mut self, id: GroupId) {
        if let Some(priority) = self.groups.get(&id).and_then(Group::get_need) {
            self.build_queue.insert((priority, id));
        }
    }

    pub fn wake_blocked_groups(&mut self) {
        for id in std::mem::take(&mut self.blocked_groups) {
            self.request_build(id);
        }
    }
}
