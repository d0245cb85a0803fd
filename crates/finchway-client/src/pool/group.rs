//! A group: streams of one path that share their circuits, and move between them together.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use finchway_protocol::{identity::Identity, message::HopAddress};
use finchway_transport::MAX_STREAMS_PER_CIRCUIT;

use super::{
    build_queue::Priority,
    build_set::BuildSet,
    circuit_set::{CircuitSet, MAX_SHARED_RELAY_COUNT},
    event::{CircuitId, StreamId},
    retry_budget::Repair,
};
use crate::{
    policy::RouteRequest,
    route::{FarEnd, Route},
    status::{CircuitState, CircuitStatus},
};

pub type GroupId = u64;
pub type PathId = u64;

/// The far end may still count streams that have closed here.
pub const MAX_STREAM_COUNT: usize = MAX_STREAMS_PER_CIRCUIT / 2;
/// A stream that ends sooner costs no standby's handshakes.
const STANDBY_DELAY: Duration = Duration::from_millis(250);
/// By then a transfer has ended, or has a circuit of its own.
const CONGESTION_DURATION: Duration = Duration::from_secs(4);
/// The cells that transfers have left behind may drain at only the progress floor.
const STALE_QUEUE_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupKind {
    /// Built in advance, on a path that no isolation key has yet.
    Spare,
    /// Takes the path's new streams.
    General,
    /// Carries one long transfer.
    Bulk,
    /// Takes some of a crowd of slow transfers over another route.
    SharedBulk,
    /// Takes the low-rate streams that short transfers delay in a general group.
    LowRate,
}

impl GroupKind {
    pub fn is_for_transfers(self) -> bool {
        matches!(self, Self::Bulk | Self::SharedBulk)
    }
}

pub struct Group {
    pub path_id: PathId,
    pub far_end: FarEnd,
    pub kind: GroupKind,
    /// The priority of the next primary circuit.
    pub priority: Priority,
    /// See [`RouteRequest::rotation`].
    pub rotation: usize,
    /// See [`RouteRequest::detours`].
    pub detours: Vec<Identity>,
    pub circuits: CircuitSet,
    pub builds: BuildSet,
    /// The group takes no further stream.
    is_retired: bool,
    /// When the circuit was last known to have a queue of bulk cells.
    congested_at: Option<Instant>,
    /// When a stream last joined one that had been alone, and so had no limit on its queue.
    shared_at: Option<Instant>,
    streams: BTreeSet<StreamId>,
    /// Includes the streams that have left.
    total_stream_count: u64,
    /// No standby is built before this time.
    standby_time: Instant,
}

impl Group {
    pub fn new(
        path_id: PathId,
        far_end: FarEnd,
        kind: GroupKind,
        rotation: usize,
        now: Instant,
    ) -> Self {
        Self {
            path_id,
            far_end,
            kind,
            priority: Priority::Open,
            rotation,
            detours: Vec::new(),
            circuits: CircuitSet::new(now),
            builds: BuildSet::new(now),
            is_retired: false,
            congested_at: None,
            shared_at: None,
            streams: BTreeSet::new(),
            total_stream_count: 0,
            standby_time: now,
        }
    }

    pub fn iter_streams(&self) -> impl Iterator<Item = StreamId> {
        self.streams.iter().copied()
    }

    pub fn get_stream_count(&self) -> usize {
        self.streams.len()
    }

    pub fn has_streams(&self) -> bool {
        !self.streams.is_empty()
    }

    pub fn has_had_several_streams(&self) -> bool {
        self.total_stream_count > 1
    }

    /// Returns whether the group had no stream.
    pub fn insert_stream(&mut self, id: StreamId, now: Instant) -> bool {
        self.streams.insert(id);
        self.total_stream_count += 1;
        let is_first = self.streams.len() == 1;
        if is_first {
            (self.standby_time, self.priority) = (now + STANDBY_DELAY, Priority::Open);
            self.circuits.reset_history();
        }
        if self.streams.len() == 2 && now >= self.standby_time {
            self.shared_at = Some(now);
        }
        is_first
    }

    /// Returns whether `id` was the group's last stream.
    pub fn remove_stream(&mut self, id: StreamId) -> bool {
        self.streams.remove(&id) && self.streams.is_empty()
    }

    pub fn is_retired(&self) -> bool {
        self.is_retired
    }

    pub fn mark_retired(&mut self) {
        self.is_retired = true;
    }

    pub fn record_congestion(&mut self, now: Instant) {
        self.congested_at = Some(now);
    }

    /// Returns whether a stream to `far_end` may join the group, which then has `kind`.
    pub fn accepts_stream(&self, far_end: &FarEnd, kind: GroupKind) -> bool {
        let is_shared = kind == self.kind && kind != GroupKind::Bulk;
        !self.is_retired
            && self.far_end == *far_end
            && (self.streams.is_empty() || (is_shared && self.streams.len() < MAX_STREAM_COUNT))
    }

    pub fn is_congested(&self, now: Instant) -> bool {
        let duration = match self.streams.is_empty() {
            true => STALE_QUEUE_DURATION,
            false => CONGESTION_DURATION,
        };
        self.congested_at.is_some_and(|time| now - time < duration)
    }

    /// Returns whether the circuit's ends have limited its queue, as they do while streams share it.
    pub fn has_bounded_queue(&self, now: Instant) -> bool {
        (self.shared_at).is_none_or(|time| now - time >= CONGESTION_DURATION)
    }

    /// Returns whether the cells in the circuit can belong to more than one stream.
    pub fn is_shared(&self) -> bool {
        self.kind != GroupKind::Bulk && self.has_had_several_streams()
    }

    /// Yields the identifier and the route of each circuit, and then of each build.
    pub fn iter_routes(&self) -> impl Iterator<Item = (CircuitId, &Route)> {
        let circuits = (self.circuits.iter()).map(|circuit| (circuit.id, &circuit.route));
        circuits.chain(self.builds.iter().map(|build| (build.id, &build.route)))
    }

    /// Returns the route of the circuit or build `id`.
    pub fn get_route(&self, id: CircuitId) -> Option<&Route> {
        (self.iter_routes()).find_map(|(other_id, route)| (other_id == id).then_some(route))
    }

    /// Returns why the group needs another build, unless one is under way and not overdue.
    pub fn get_need(&self) -> Option<Priority> {
        if !self.builds.accepts_build() {
            return None;
        }
        let (circuits, min_shared_count) = (&self.circuits, Some(self.get_min_shared_count()));
        match (self.has_streams(), circuits.has_working_primary()) {
            (false, _) => (self.kind == GroupKind::Spare && !circuits.has_healthy_primary())
                .then_some(Priority::Spare),
            (true, false) => Some(self.priority),
            (true, true) => (circuits.get_max_shared_count(None) >= min_shared_count)
                .then_some(Priority::Standby),
        }
    }

    /// Returns the earliest time for a build of `priority`.
    pub fn get_build_time(&self, priority: Priority) -> Instant {
        if priority != Priority::Standby {
            let retry_time = self.builds.get_retry_time();
            return (self
                .circuits
                .get_third_circuit_time(self.get_min_shared_count()))
            .map_or(retry_time, |time| time.max(retry_time));
        }
        let can_improve = self.circuits.count_shared_relays() != Some(self.get_min_shared_count());
        let standby_time = self
            .circuits
            .get_replacement_time()
            .filter(|_| !can_improve);
        self.builds
            .get_retry_time()
            .max(standby_time.unwrap_or(self.standby_time))
    }

    /// Returns the kind of repair that a build of `priority` is, or `None` if it cannot wait.
    pub fn classify_repair(&self, priority: Priority) -> Option<Repair> {
        match priority {
            Priority::Spare => Some(Repair::Reserve),
            Priority::Standby => self.circuits.has_had_standby().then_some(Repair::Reserve),
            _ => self
                .circuits
                .has_stalled_streams()
                .then_some(Repair::Stream),
        }
    }

    /// Returns whether the group has streams on a healthy circuit.
    pub fn may_return_home(&self) -> bool {
        self.has_streams() && self.circuits.has_healthy_primary()
    }

    /// Returns whether the group carries a long transfer, or a move has changed its round trip. Staying
    /// on a shorter route would let latency select the guard.
    pub fn needs_return(&self) -> bool {
        self.kind == GroupKind::Bulk || self.circuits.has_changed_round_trip()
    }

    /// A new standby has to improve on the current one, and any circuit has to differ from those
    /// that the group has.
    pub fn create_route_request(
        &self,
        priority: Priority,
        probe_delay: Duration,
        now: Instant,
    ) -> RouteRequest<'_> {
        let is_standby = priority == Priority::Standby;
        let avoided_circuits = self.circuits.iter().take(if is_standby { 1 } else { 2 });
        RouteRequest {
            far_end: &self.far_end,
            rotation: self.rotation,
            avoided_routes: avoided_circuits.map(|circuit| &circuit.route).collect(),
            max_shared_count: if is_standby {
                self.circuits.get_max_shared_count(Some(now)).unwrap_or(0)
            } else {
                MAX_SHARED_RELAY_COUNT + usize::from(self.may_have_moved_far_end())
            },
            required_route: None,
            failed_route: self.builds.get_failed_route(),
            stalled_steps: self
                .builds
                .iter()
                .filter_map(|build| build.stalled_step)
                .chain(self.circuits.iter_silent_steps().filter(|_| is_standby))
                .chain(self.circuits.iter_suspect_steps())
                .collect(),
            silent_guard: self.circuits.get_silent_last_guard(),
            unused_guards: Vec::new(),
            is_resume: priority.is_resume(),
            is_standby,
            prefers_low_latency: !is_standby && !self.kind.is_for_transfers(),
            detours: match !is_standby || self.circuits.needs_detour_standby() {
                true => &self.detours,
                false => &[],
            },
            probe_delay,
        }
    }

    /// Returns whether even the same relays may give a working circuit, because the exit resolves the
    /// endpoint's name again.
    fn may_have_moved_far_end(&self) -> bool {
        self.circuits.has_stalled_streams()
            && matches!(&self.far_end, FarEnd::Endpoint(hop) if matches!(hop.address, HopAddress::Name { .. }))
    }

    pub fn iter_statuses(&self, now: Instant) -> impl Iterator<Item = CircuitStatus> {
        let state = match self.kind {
            GroupKind::Spare => CircuitState::Spare,
            _ if self.is_retired => CircuitState::Retired,
            _ if self.streams.is_empty() => CircuitState::Idle,
            GroupKind::Bulk | GroupKind::SharedBulk => CircuitState::Bulk,
            GroupKind::General | GroupKind::LowRate => CircuitState::Active,
        };
        let primary = (self.circuits.get_primary())
            .map(|primary| primary.get_status(state, self.streams.len(), now));
        let standby = (self.circuits.get_standby())
            .map(|standby| standby.get_status(CircuitState::Standby, 0, now));
        primary.into_iter().chain(standby)
    }

    /// Returns how many relays any two of the group's circuits have in common.
    pub fn get_min_shared_count(&self) -> usize {
        usize::from(matches!(self.far_end, FarEnd::Exit(_)))
    }
}
