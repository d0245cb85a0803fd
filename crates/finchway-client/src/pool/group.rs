//! The circuits of one group of streams: its primary, its standby and its builds.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use finchway_protocol::{hop::HopRole, identity::Identity};
use finchway_scheduler::TokenBucket;
use finchway_transport::{CircuitHealth, MAX_STREAMS_PER_CIRCUIT};

use super::event::{CircuitId, StreamId};
use crate::{
    error::StreamError,
    policy::RouteRequest,
    route::{FarEnd, Route, Step},
    status::{CircuitState, CircuitStatus, HopStatus},
};

pub type GroupId = u64;
pub type PathId = u64;

/// The far end may still count streams that have closed here.
pub const MAX_STREAM_COUNT: usize = MAX_STREAMS_PER_CIRCUIT / 2;
/// As many as two guards and three middles have links.
const MAX_RACING_BUILD_COUNT: usize = 6;
/// Two circuits over the same three relays fail together.
const MAX_SHARED_RELAY_COUNT: usize = 2;
/// How long a former primary serves as the standby before a new one replaces it.
const STANDBY_REPLACEMENT_DELAY: Duration = Duration::from_secs(60);

/// A relay can force a rebuild, and each one shows the guard a pattern of handshakes.
const CIRCUIT_BURST_SIZE: f64 = 16.0;
const CIRCUITS_PER_SECOND: f64 = 1.0;
/// Each move resends data. Without a limit, a congested far end would provoke ever more of them.
const MOVE_BURST_SIZE: f64 = 2.0;
const MOVES_PER_SECOND: f64 = 0.5;
const MIN_RETURN_GAIN: Duration = Duration::from_millis(5);
const MOVE_MARGIN: Duration = Duration::from_millis(100);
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
    /// Takes the low-rate streams that short transfers delay in a general group.
    LowRate,
}

/// Why a group needs a circuit. Earlier variants are built first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    Resume,
    Open,
    IdleResume,
    Spare,
    Standby,
}

pub struct Group {
    pub path_id: PathId,
    pub far_end: FarEnd,
    pub kind: GroupKind,
    /// The group takes no further stream.
    pub is_retired: bool,
    /// When the circuit was last known to have a queue of bulk cells.
    pub congested_at: Option<Instant>,
    pub streams: BTreeSet<StreamId>,
    /// Includes the streams that have left.
    pub total_stream_count: u64,
    /// The priority of the next primary circuit.
    pub priority: Priority,
    /// No standby is built before this time.
    pub standby_time: Instant,
    /// When the latest move is overdue, until the far end confirms it.
    pub move_deadline: Option<Instant>,
    pub primary: Option<Circuit>,
    pub standby: Option<Circuit>,
    pub builds: Vec<Build>,
    pub has_had_circuit: bool,
    pub failed_route: Option<Route>,
    /// Builds that have failed since one succeeded.
    pub failure_count: u32,
    /// No build starts before this time.
    pub retry_time: Instant,
    pub obstacle: Option<StreamError>,
    /// See [`RouteRequest::rotation`].
    pub rotation: usize,
    /// See [`RouteRequest::detours`].
    pub detours: Vec<Identity>,
    circuit_limit: TokenBucket,
    move_limit: TokenBucket,
    /// A stall that ends before this time was not worth its move, so the return needs no reserve for another.
    brief_stall_deadline: Instant,
}

pub struct Circuit {
    pub id: CircuitId,
    pub route: Route,
    pub health: CircuitHealth,
    pub round_trip: Option<Duration>,
    /// A hop is shutting down, the guard is no longer in use, or two hops are no longer independent.
    pub is_obsolete: bool,
    /// The streams have left the circuit as slow. Until it recovers, they return only during a stall.
    pub was_slow: bool,
    /// When the circuit was last the primary. Relays may count it in full if it ever was.
    active_at: Option<Instant>,
    built_at: Instant,
}

pub struct Build {
    pub id: CircuitId,
    pub route: Route,
    pub started_at: Instant,
    /// The number of hops that have admitted the circuit.
    pub hop_count: usize,
    /// The first step whose handshake was overdue.
    pub stalled_step: Option<Step>,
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
            is_retired: false,
            congested_at: None,
            streams: BTreeSet::new(),
            total_stream_count: 0,
            priority: Priority::Open,
            standby_time: now,
            move_deadline: None,
            primary: None,
            standby: None,
            builds: Vec::new(),
            has_had_circuit: false,
            failed_route: None,
            failure_count: 0,
            retry_time: now,
            obstacle: None,
            rotation,
            detours: Vec::new(),
            circuit_limit: TokenBucket::new(CIRCUITS_PER_SECOND, CIRCUIT_BURST_SIZE, now),
            move_limit: TokenBucket::new(MOVES_PER_SECOND, MOVE_BURST_SIZE, now),
            brief_stall_deadline: now,
        }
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

    /// Returns whether the cells in the circuit can belong to more than one stream.
    pub fn is_shared(&self) -> bool {
        self.kind != GroupKind::Bulk && self.total_stream_count > 1
    }

    pub fn has_sound_primary(&self) -> bool {
        self.primary.as_ref().is_some_and(Circuit::is_sound)
    }

    pub fn iter_circuits(&self) -> impl Iterator<Item = &Circuit> {
        self.primary.iter().chain(&self.standby)
    }

    pub fn iter_circuits_mut(&mut self) -> impl Iterator<Item = &mut Circuit> {
        self.primary.iter_mut().chain(&mut self.standby)
    }

    /// Returns the route of the circuit or build `id`.
    pub fn get_route(&self, id: CircuitId) -> Option<&Route> {
        let circuits = self
            .iter_circuits()
            .map(|circuit| (circuit.id, &circuit.route));
        let mut routes = circuits.chain(self.builds.iter().map(|build| (build.id, &build.route)));
        routes.find_map(|(other_id, route)| (other_id == id).then_some(route))
    }

    pub fn find_build(&mut self, id: CircuitId) -> Option<&mut Build> {
        self.builds.iter_mut().find(|build| build.id == id)
    }

    pub fn remove_circuit(&mut self, id: CircuitId) {
        self.builds.retain(|build| build.id != id);
        self.primary.take_if(|circuit| circuit.id == id);
        self.standby.take_if(|circuit| circuit.id == id);
    }

    /// Returns the circuit that the build `id` has produced.
    pub fn finish_build(&mut self, id: CircuitId, route: Route, now: Instant) -> Circuit {
        self.remove_circuit(id);
        self.circuit_limit.charge_tokens(1.0, now);
        self.retry_time = self.circuit_limit.compute_ready_time(1.0, now);
        (self.failure_count, self.obstacle) = (0, None);
        self.has_had_circuit = true;
        Circuit {
            id,
            route,
            health: CircuitHealth::Responsive,
            round_trip: None,
            is_obsolete: false,
            was_slow: false,
            active_at: None,
            built_at: now,
        }
    }

    /// Makes the best circuit the primary, and the one that is least likely to fail with it the
    /// standby. Returns the remaining circuits.
    pub fn rank_circuits(&mut self, new_circuit: Option<Circuit>, now: Instant) -> Vec<Circuit> {
        if let Some(primary) = &mut self.primary {
            primary.active_at = Some(now);
        }
        let previous_id = self.primary.as_ref().map(|primary| primary.id);
        let circuits = [self.primary.take(), self.standby.take(), new_circuit];
        let mut circuits: Vec<_> = circuits.into_iter().flatten().collect();
        if circuits.is_empty() {
            return circuits;
        }
        let may_move = previous_id.is_none() || self.move_limit.get_tokens(now) >= 1.0;
        if may_move {
            circuits.sort_by_key(Circuit::get_defects);
        }
        if may_move || now < self.brief_stall_deadline {
            if previous_id.is_some_and(|id| id != circuits[0].id) {
                self.move_limit.charge_tokens(1.0, now);
                // A new circuit has no round-trip sample yet.
                let round_trip = circuits.iter().find_map(|circuit| circuit.round_trip);
                self.brief_stall_deadline = now + MOVE_MARGIN + 2 * round_trip.unwrap_or_default();
                self.move_deadline = Some(self.brief_stall_deadline);
            } else if let [primary, standby, ..] = &mut circuits[..]
                && self
                    .get_return_time(primary, standby, now)
                    .is_some_and(|time| time <= now)
            {
                self.move_deadline = None;
                std::mem::swap(primary, standby);
            }
        }
        let primary = self.primary.insert(circuits.remove(0));
        circuits.sort_by_key(|circuit| {
            (
                circuit.get_defects(),
                circuit.route.count_shared_relays(&primary.route),
                !circuit.is_shorter_former_primary(primary),
                circuit.active_at,
            )
        });
        if circuits
            .first()
            .is_some_and(|best| !best.is_obsolete || !primary.is_sound())
        {
            self.standby = Some(circuits.remove(0));
        }
        circuits
    }

    /// Returns when the streams may move, if only the rate limit keeps them from a better circuit.
    pub fn get_move_time(&self, now: Instant) -> Option<Instant> {
        let (primary, standby) = (self.primary.as_ref()?, self.standby.as_ref()?);
        let time = match standby.get_defects() < primary.get_defects() {
            true => now,
            false => self.get_return_time(primary, standby, now)?,
        };
        Some(self.move_limit.compute_ready_time(1.0, now).max(time))
    }

    /// Returns why the group needs another build, unless one is under way and not overdue.
    pub fn get_need(&self) -> Option<Priority> {
        if self.builds.len() >= MAX_RACING_BUILD_COUNT
            || self.builds.iter().any(|build| build.stalled_step.is_none())
        {
            return None;
        }
        match (self.streams.is_empty(), self.has_sound_primary()) {
            (true, is_sound) => {
                (self.kind == GroupKind::Spare && !is_sound).then_some(Priority::Spare)
            }
            // The cause is probably at an end, where a third circuit would only add load.
            (false, false)
                if self
                    .iter_circuits()
                    .filter(|circuit| !circuit.is_obsolete)
                    .count()
                    == 2
                    && self.count_shared_relays() == Some(self.get_min_shared_count()) =>
            {
                None
            }
            (false, false) => Some(self.priority),
            (false, true) => (self.get_max_shared_count(None) >= Some(self.get_min_shared_count()))
                .then_some(Priority::Standby),
        }
    }

    /// Returns the earliest time for a build of `priority`.
    pub fn get_build_time(&self, priority: Priority) -> Instant {
        if priority != Priority::Standby {
            return self.retry_time;
        }
        let can_improve = self.count_shared_relays() != Some(self.get_min_shared_count());
        let standby_time = self.get_replacement_time().filter(|_| !can_improve);
        self.retry_time
            .max(standby_time.unwrap_or(self.standby_time))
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
        let avoided_circuits = self.iter_circuits().take(if is_standby { 1 } else { 2 });
        RouteRequest {
            far_end: &self.far_end,
            rotation: self.rotation,
            avoided_routes: avoided_circuits.map(|circuit| &circuit.route).collect(),
            max_shared_count: if is_standby {
                self.get_max_shared_count(Some(now)).unwrap_or(0)
            } else {
                MAX_SHARED_RELAY_COUNT
            },
            failed_route: self.failed_route.as_ref(),
            stalled_steps: self
                .builds
                .iter()
                .filter_map(|build| build.stalled_step)
                .collect(),
            is_resume: priority.is_resume(),
            is_standby,
            detours: match !is_standby || self.needs_detour_standby() {
                true => &self.detours,
                false => &[],
            },
            probe_delay,
        }
    }

    /// Returns whether the primary has a detour, and no standby.
    pub fn needs_detour_standby(&self) -> bool {
        self.standby.is_none() && self.primary.iter().any(Circuit::has_detour)
    }

    pub fn iter_statuses(&self, now: Instant) -> impl Iterator<Item = CircuitStatus> {
        let state = match self.kind {
            GroupKind::Spare => CircuitState::Spare,
            _ if self.is_retired => CircuitState::Retired,
            _ if self.streams.is_empty() => CircuitState::Idle,
            GroupKind::Bulk => CircuitState::Bulk,
            GroupKind::General | GroupKind::LowRate => CircuitState::Active,
        };
        let circuits = [
            (&self.primary, state, self.streams.len()),
            (&self.standby, CircuitState::Standby, 0),
        ];
        circuits
            .into_iter()
            .filter_map(move |(circuit, state, stream_count)| {
                let Circuit {
                    id,
                    route,
                    built_at,
                    ..
                } = circuit.as_ref()?;
                let hops = (0..route.get_hop_count()).map(|position| route.get_hop(position));
                Some(CircuitStatus {
                    id: *id,
                    state,
                    path: hops
                        .map(|hop| HopStatus::new(hop.identity, &hop.address))
                        .collect(),
                    stream_count,
                    age_seconds: (now - *built_at).as_secs(),
                })
            })
    }

    /// If the streams have left `standby` for a stall that is over, they return at once if it is
    /// the shorter route, and otherwise when their move is overdue.
    fn get_return_time(
        &self,
        primary: &Circuit,
        standby: &Circuit,
        now: Instant,
    ) -> Option<Instant> {
        if standby.active_at.is_none() || !standby.is_sound() || standby.was_slow {
            return None;
        }
        (standby.is_shorter_former_primary(primary) && self.kind != GroupKind::Bulk)
            .then_some(now)
            .or(self.move_deadline)
    }

    /// Returns how many relays a new standby may share with the primary at `time`, or eventually.
    fn get_max_shared_count(&self, time: Option<Instant>) -> Option<usize> {
        let Some(shared_count) = self.count_shared_relays() else {
            return Some(MAX_SHARED_RELAY_COUNT);
        };
        let is_replaceable = self
            .get_replacement_time()
            .is_some_and(|replacement_time| time.is_none_or(|time| time >= replacement_time));
        let max_count = shared_count.checked_sub(usize::from(!is_replaceable))?;
        Some(max_count.min(MAX_SHARED_RELAY_COUNT))
    }

    pub fn get_min_shared_count(&self) -> usize {
        usize::from(matches!(self.far_end, FarEnd::Exit(_)))
    }

    /// A standby with a detour counts as missing, so that the group keeps probing direct routes.
    fn count_shared_relays(&self) -> Option<usize> {
        let (primary, standby) = (self.primary.as_ref()?, self.standby.as_ref()?);
        (!standby.has_detour()).then(|| primary.route.count_shared_relays(&standby.route))
    }

    /// Returns when an equal route replaces the standby, which relays count in full if it was active.
    fn get_replacement_time(&self) -> Option<Instant> {
        Some(self.standby.as_ref()?.active_at? + STANDBY_REPLACEMENT_DELAY)
    }
}

impl Build {
    /// Returns whether the handshake with the hop in `role` is complete.
    pub fn has_hop(&self, role: HopRole) -> bool {
        (self.route.find_position(role)).is_some_and(|position| position < self.hop_count)
    }

    pub fn is_middle_overdue(&self) -> bool {
        self.stalled_step
            .is_some_and(|step| step.role == HopRole::Middle)
    }
}

impl Priority {
    pub fn is_resume(self) -> bool {
        matches!(self, Self::Resume | Self::IdleResume)
    }
}

impl Circuit {
    pub fn is_sound(&self) -> bool {
        matches!(self.get_defects(), (false, false, ..))
    }

    fn has_detour(&self) -> bool {
        self.route.has_detour()
    }

    fn is_shorter_former_primary(&self, primary: &Self) -> bool {
        let round_trips = primary.round_trip.zip(self.round_trip);
        self.active_at.is_some()
            && round_trips.is_some_and(|(current, previous)| previous + MIN_RETURN_GAIN < current)
    }

    fn get_defects(&self) -> (bool, bool, bool, bool) {
        (
            self.health == CircuitHealth::Stalled,
            self.is_obsolete,
            self.was_slow,
            self.has_detour(),
        )
    }
}
