//! The finished circuits of one group: its primary and its standby, and the moves between them.

use std::time::{Duration, Instant};

use finchway_protocol::{hop::HopRole, identity::Identity};
use finchway_scheduler::TokenBucket;
use finchway_transport::CircuitHealth;

use super::{
    event::CircuitId, group::GroupKind, home_route::HomeRoute, third_circuit::ThirdCircuitLimit,
};
use crate::{
    policy::Path,
    route::{Route, Step},
    status::{CircuitState, CircuitStatus, HopStatus},
};

/// Two circuits over the same three relays fail together.
pub const MAX_SHARED_RELAY_COUNT: usize = 2;
/// How long a former primary serves as the standby before a new one replaces it. Some relays
/// count it in full until then: an exit before an endpoint, and those without `Frame::Deactivate`.
const STANDBY_REPLACEMENT_DELAY: Duration = Duration::from_secs(60);

/// Each move resends data. Without a limit, a congested far end would provoke ever more of them.
const MOVE_BURST_SIZE: f64 = 2.0;
const MOVES_PER_SECOND: f64 = 0.5;
/// A route counts as shorter if it saves this time, and this part of the longer one's round trip.
const MIN_GAIN: Duration = Duration::from_millis(5);
const MIN_GAIN_DIVISOR: u32 = 20;
const MOVE_MARGIN: Duration = Duration::from_millis(100);

pub struct CircuitSet {
    primary: Option<Circuit>,
    standby: Option<Circuit>,
    move_limit: TokenBucket,
    /// When the latest move is overdue, until the far end confirms it.
    move_deadline: Option<Instant>,
    /// A stall that ends before this time was not worth its move, so the return needs no reserve for another.
    brief_stall_deadline: Instant,
    /// Streams leave no open circuit before this time.
    move_time: Instant,
    third_circuit: ThirdCircuitLimit,
    has_had_standby: bool,
    home_route: Option<HomeRoute>,
}

pub struct Circuit {
    pub id: CircuitId,
    pub route: Route,
    pub health: CircuitHealth,
    pub round_trip: Option<Duration>,
    /// A hop is shutting down, the guard is no longer in use, or two hops are no longer independent.
    is_obsolete: bool,
    /// The streams have left the circuit as slow. Until it recovers, they return only during a stall.
    was_slow: bool,
    /// When the circuit was last the primary. Relays may count it in full if it ever was.
    active_at: Option<Instant>,
    pub built_at: Instant,
    /// The three handshakes take about two round trips.
    pub build_duration: Duration,
    /// When the circuit became overdue or stalled.
    stalled_at: Option<Instant>,
    /// See [`CircuitEvent::SilentHop`](super::event::CircuitEvent::SilentHop).
    silent_hop: Option<HopRole>,
    /// That hop is the client's last working guard.
    is_last_guard_silent: bool,
    /// A transfer has left the circuit while it worked, so a return would wait behind its old cells.
    pub has_stale_cells: bool,
}

/// A circuit's defects, the worst first. A lesser rank is a better circuit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct CircuitRank {
    is_stalled: bool,
    is_obsolete: bool,
    was_slow: bool,
    has_detour: bool,
}

impl CircuitSet {
    pub fn new(now: Instant) -> Self {
        Self {
            primary: None,
            standby: None,
            move_limit: TokenBucket::new(MOVES_PER_SECOND, MOVE_BURST_SIZE, now),
            move_deadline: None,
            brief_stall_deadline: now,
            move_time: now,
            third_circuit: ThirdCircuitLimit::new(now),
            has_had_standby: false,
            home_route: None,
        }
    }

    pub fn get_primary(&self) -> Option<&Circuit> {
        self.primary.as_ref()
    }

    pub fn get_standby(&self) -> Option<&Circuit> {
        self.standby.as_ref()
    }

    /// Yields the primary first.
    pub fn iter(&self) -> impl Iterator<Item = &Circuit> {
        self.primary.iter().chain(&self.standby)
    }

    pub fn has_healthy_primary(&self) -> bool {
        self.primary.as_ref().is_some_and(Circuit::is_healthy)
    }

    /// Returns whether the streams wait because of a stall, and not of a teardown or a shutdown.
    pub fn has_stalled_streams(&self) -> bool {
        self.find_unresolved_stall().is_some()
            || self.has_silent_pair()
            || (self.primary.iter())
                .any(|primary| primary.stalled_at.is_some() && !primary.is_obsolete)
    }

    /// Returns whether the streams have a circuit that is known to work.
    pub fn has_working_primary(&self) -> bool {
        self.has_healthy_primary()
            && self.find_unresolved_stall().is_none()
            && !self.has_silent_pair()
    }

    /// Returns the circuit whose stall the streams are waiting out, while the other one has neither
    /// answered a probe nor confirmed their move.
    fn find_unresolved_stall(&self) -> Option<&Circuit> {
        let (primary, standby) = (self.primary.as_ref()?, self.standby.as_ref()?);
        if primary.health == CircuitHealth::Overdue {
            return Some(primary);
        }
        (self.move_deadline.is_some() && standby.health == CircuitHealth::Stalled)
            .then_some(standby)
    }

    pub fn has_two_stalls(&self) -> bool {
        self.iter().filter_map(|circuit| circuit.stalled_at).count() == 2
    }

    /// Returns whether one circuit has a silent relay that the other avoids, and the other has one too
    /// or has stalled. Two silent guards suggest the client's own line instead.
    pub fn has_silent_pair(&self) -> bool {
        let (Some(primary), Some(standby)) = (&self.primary, &self.standby) else {
            return false;
        };
        let is_pair = |silent: &Circuit, other: &Circuit| {
            (silent.get_silent_step()).is_some_and(|step| !other.route.contains_node(step.to))
                && (other.silent_hop.is_some() || other.stalled_at.is_some())
        };
        (is_pair(primary, standby) || is_pair(standby, primary))
            && (self.iter()).any(|circuit| circuit.silent_hop != Some(HopRole::Guard))
    }

    /// Returns whether a silent pair has two silent relays, which no later hop can cause.
    pub fn has_two_silent_relays(&self) -> bool {
        self.has_silent_pair() && self.iter_silent_steps().count() == 2
    }

    /// Yields the steps from either guard to the silent relay of a pair whose other circuit only stalls.
    pub fn iter_suspect_steps(&self) -> impl Iterator<Item = Step> {
        let is_suspect = self.has_silent_pair() && !self.has_two_silent_relays();
        let steps = self.iter_silent_steps().filter(move |_| is_suspect);
        steps.flat_map(|step| {
            self.iter().map(move |circuit| Step {
                from: circuit.route.get_step_to(step.role).from,
                ..step
            })
        })
    }

    /// Yields the step to each circuit's silent relay.
    pub fn iter_silent_steps(&self) -> impl Iterator<Item = Step> {
        self.iter().filter_map(Circuit::get_silent_step)
    }

    pub fn record_silent_hop(&mut self, id: CircuitId, role: Option<HopRole>, is_last_guard: bool) {
        if let Some(circuit) = self.iter_mut().find(|circuit| circuit.id == id) {
            (circuit.silent_hop, circuit.is_last_guard_silent) = (role, is_last_guard);
        }
    }

    /// Returns the client's last guard, if it is silent and the streams have stalled behind it.
    pub fn get_silent_last_guard(&self) -> Option<Identity> {
        let primary = self.primary.as_ref()?;
        (primary.is_last_guard_silent && self.iter().any(|circuit| circuit.stalled_at.is_some()))
            .then(|| primary.route.get_relay(HopRole::Guard).identity)
    }

    pub fn has_had_standby(&self) -> bool {
        self.has_had_standby
    }

    /// Forgets the routes and standbys of the group's previous streams.
    pub fn reset_history(&mut self) {
        self.has_had_standby = self.standby.is_some();
        self.home_route = (self.primary.as_ref())
            .map(|primary| HomeRoute::new(primary.route.clone(), primary.round_trip));
    }

    /// Returns the earliest time for another build for the streams, or `None` if nothing delays it. Two
    /// circuits are disjoint if they share only `min_shared_count` relays.
    pub fn get_third_circuit_time(&self, min_shared_count: usize) -> Option<Instant> {
        let stall_time = self.compute_time_after_stalls(min_shared_count);
        if !self.has_silent_pair() {
            return stall_time;
        }
        let silence_time = self.third_circuit.get_silence_hedge_time();
        match self.has_healthy_primary() && !self.has_two_stalls() {
            true => silence_time,
            false => stall_time.min(silence_time),
        }
    }

    fn compute_time_after_stalls(&self, min_shared_count: usize) -> Option<Instant> {
        let hedge_time = self.find_unresolved_stall().and_then(|circuit| {
            let round_trip = circuit.round_trip.unwrap_or(circuit.build_duration / 2);
            let time = (self.third_circuit).compute_hedge_time(circuit.stalled_at?, round_trip);
            // A congested far end provokes moves up to their limit, and a hedge would not help.
            Some(self.move_limit.compute_ready_time(1.0, time))
        });
        if self.has_healthy_primary() && !self.has_two_stalls() {
            return hedge_time;
        }
        if self.count_shared_relays()? != min_shared_count
            || self.iter().any(|circuit| circuit.is_obsolete)
        {
            return None;
        }
        let stall_time = self.iter().filter_map(|circuit| circuit.stalled_at).max()?;
        let time = (self.third_circuit).compute_build_time(stall_time, self.has_two_stalls());
        Some(hedge_time.map_or(time, |hedge_time| hedge_time.min(time)))
    }

    /// Returns whether builds for the streams that start at `now` are for a third circuit.
    pub fn start_third_circuit(&mut self, now: Instant) -> bool {
        let is_hedge = self.has_silent_pair()
            || (self.find_unresolved_stall().is_some() && !self.has_two_stalls());
        if is_hedge {
            self.third_circuit.start_hedge(now);
        }
        is_hedge || self.has_two_stalls()
    }

    /// Returns whether the running builds are for a third circuit.
    pub fn is_racing(&self) -> bool {
        self.third_circuit.is_hedging() || self.has_two_stalls()
    }

    /// Returns whether a hedge was running, and has become unnecessary.
    pub fn take_needless_hedge(&mut self) -> bool {
        self.has_working_primary() && self.third_circuit.end_hedge()
    }

    /// Keeps the streams on their circuit for `delay`, unless an earlier delay is still running.
    pub fn delay_moves(&mut self, delay: Duration, now: Instant) {
        if self.move_time <= now {
            self.move_time = now + delay;
        }
    }

    /// Records that a circuit over `route` was torn down.
    pub fn record_route_failure(&mut self, route: &Route, now: Instant) {
        if let Some(home_route) = &mut self.home_route {
            home_route.record_failure(route, now);
        }
    }

    /// See [`HomeRoute::mark_degraded`].
    pub fn mark_route_degraded(&mut self, route: &Route) {
        if let Some(home_route) = &mut self.home_route {
            home_route.mark_degraded(route);
        }
    }

    /// See [`HomeRoute::compute_return_time`].
    pub fn compute_return_time(&self, now: Instant) -> Option<Instant> {
        self.home_route.as_ref()?.compute_return_time(now)
    }

    /// Does nothing unless the limit on moves lets the streams leave the route again at once.
    pub fn start_return(&mut self, now: Instant) {
        if self.move_limit.get_tokens(now) >= MOVE_BURST_SIZE {
            self.home_route.iter_mut().for_each(HomeRoute::start_return);
        }
    }

    /// Returns whether the round trips of the home route and the primary clearly differ.
    pub fn has_changed_round_trip(&self) -> bool {
        let home = self.home_route.as_ref().and_then(HomeRoute::get_round_trip);
        let current = self.primary.as_ref().and_then(|primary| primary.round_trip);
        is_shorter(home, current) || is_shorter(current, home)
    }

    /// Returns the primary if it is healthy and has the home route.
    pub fn get_home_primary(&self) -> Option<&Circuit> {
        (self.primary.as_ref())
            .filter(|primary| primary.is_healthy() && self.has_home_route(primary))
    }

    fn has_home_route(&self, circuit: &Circuit) -> bool {
        (self.home_route.iter()).any(|home_route| home_route.has_relays_of(&circuit.route))
    }

    /// Makes the streams move to the route of `circuit`, as they return after an outage.
    pub fn replace_home_route(&mut self, circuit: &Circuit, now: Instant) {
        self.home_route = Some(HomeRoute::new(circuit.route.clone(), circuit.round_trip));
        self.record_route_failure(&circuit.route, now);
        self.start_return(now);
    }

    /// Returns the route to which the streams are returning, if no circuit has it.
    pub fn get_missing_return_route(&self) -> Option<&Route> {
        let route = self.home_route.as_ref()?.get_return_route()?;
        (self
            .iter()
            .all(|circuit| !circuit.route.has_same_relays(route)))
        .then_some(route)
    }

    /// Returns whether the primary has a detour, and no standby.
    pub fn needs_detour_standby(&self) -> bool {
        self.standby.is_none() && self.primary.iter().any(Circuit::has_detour)
    }

    pub fn remove_circuit(&mut self, id: CircuitId) -> Option<Circuit> {
        let mut slots = [&mut self.primary, &mut self.standby].into_iter();
        slots.find_map(|slot| slot.take_if(|circuit| circuit.id == id))
    }

    pub fn take_standby(&mut self) -> Option<Circuit> {
        self.standby.take()
    }

    /// Removes the obsolete circuits, and promotes the standby if it remains alone.
    pub fn take_obsolete(&mut self) -> Vec<Circuit> {
        let slots = [&mut self.primary, &mut self.standby].into_iter();
        let circuits = slots.filter_map(|slot| slot.take_if(|circuit| circuit.is_obsolete));
        let circuits = circuits.collect();
        self.primary = self.primary.take().or_else(|| self.standby.take());
        circuits
    }

    /// Returns whether `is_obsolete` is true for any circuit.
    pub fn mark_obsolete(&mut self, is_obsolete: impl Fn(&Circuit) -> bool) -> bool {
        let mut has_match = false;
        for circuit in self.iter_mut().filter(|circuit| is_obsolete(circuit)) {
            (circuit.is_obsolete, has_match) = (true, true);
        }
        has_match
    }

    pub fn record_round_trip(&mut self, id: CircuitId, round_trip: Duration) {
        let mut circuits = self.primary.iter_mut().chain(&mut self.standby);
        if let Some(circuit) = circuits.find(|circuit| circuit.id == id) {
            circuit.round_trip = Some(round_trip);
            if let Some(home_route) = &mut self.home_route {
                home_route.record_round_trip(&circuit.route, round_trip);
            }
        }
    }

    /// Ranks a slow primary below its standby, if the limit of `path` admits the move.
    pub fn record_health(
        &mut self,
        id: CircuitId,
        health: CircuitHealth,
        path: &mut Path,
        now: Instant,
    ) {
        let is_primary = self.primary.iter().any(|primary| primary.id == id);
        // Streams return to a circuit that has recovered only if they could leave it again.
        let may_return = health == CircuitHealth::Responsive && path.has_slow_move(now);
        let mut circuits = self.primary.iter_mut().chain(&mut self.standby);
        if let Some(circuit) = circuits.find(|circuit| circuit.id == id) {
            if let Some(home_route) = &mut self.home_route {
                match (health, circuit.stalled_at) {
                    (CircuitHealth::Stalled, _) => home_route.record_failure(&circuit.route, now),
                    (_, None) if circuit.was_slow && may_return => {
                        home_route.record_failure(&circuit.route, now);
                    }
                    (CircuitHealth::Overdue, _) | (_, None) => {}
                    (_, Some(time)) => home_route.record_stall_end(&circuit.route, now - time),
                }
            }
            circuit.health = health;
            circuit.stalled_at = matches!(health, CircuitHealth::Overdue | CircuitHealth::Stalled)
                .then(|| circuit.stalled_at.unwrap_or(now));
            circuit.was_slow &= !may_return;
            circuit.was_slow |= health == CircuitHealth::Slow && !is_primary;
        }
        if let (Some(primary), Some(standby)) = (&mut self.primary, &mut self.standby)
            && primary.health == CircuitHealth::Slow
            && (standby.health == CircuitHealth::Responsive
                || (is_primary && standby.health == CircuitHealth::Slow))
            && standby.is_healthy()
            && path.try_slow_move(now)
        {
            (primary.was_slow, standby.was_slow) = (true, false);
        }
    }

    pub fn has_unconfirmed_move(&self) -> bool {
        self.move_deadline.is_some()
    }

    /// Records that the far end has confirmed the latest move. Returns whether the standby is to be replaced.
    pub fn confirm_move(&mut self) -> bool {
        self.move_deadline.take().is_some()
            && self.standby.iter().any(|standby| standby.has_stale_cells)
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = &mut Circuit> {
        self.primary.iter_mut().chain(&mut self.standby)
    }

    /// Makes the best circuit the primary, and the one that is least likely to fail with it the
    /// standby. Returns the remaining circuits. `kind` is that of the group.
    pub fn rank_circuits(
        &mut self,
        new_circuit: Option<Circuit>,
        kind: GroupKind,
        now: Instant,
    ) -> Vec<Circuit> {
        if let Some(primary) = &mut self.primary {
            primary.active_at = Some(now);
        }
        let previous_id = self.primary.as_ref().map(|primary| primary.id);
        if let (Some(primary), Some(standby)) = (&self.primary, &self.standby)
            && primary.silent_hop.is_some()
            && standby.silent_hop.is_none()
            && standby.stalled_at.is_none()
        {
            self.move_time = self.move_time.min(now);
            // The standby's relays have their heartbeats, so neither its answer nor a backoff is awaited.
            self.stall_overdue_primary(now);
        }
        let is_third_circuit = new_circuit.is_some()
            && (self.has_two_stalls() || self.has_silent_pair())
            && self.third_circuit.record_circuit(now);
        if new_circuit.is_some() {
            self.third_circuit.end_hedge();
            if self.has_silent_pair() {
                self.mark_obsolete(|circuit| circuit.silent_hop.is_some());
            }
            // A new circuit has answered where the standby of an overdue primary has not. So both rank below it.
            if self.stall_overdue_primary(now)
                && let Some(standby) = &mut self.standby
            {
                standby.is_obsolete = true;
            }
        }
        let circuits = [self.primary.take(), self.standby.take(), new_circuit];
        let mut circuits: Vec<_> = circuits.into_iter().flatten().collect();
        if circuits.is_empty() {
            return circuits;
        }
        let is_delayed = now < self.move_time;
        // Third circuits have their own limit. Moves between the two stalled ones may have used up this one.
        let has_move = is_third_circuit || self.move_limit.get_tokens(now) >= 1.0;
        let may_move = previous_id.is_none() || (!is_delayed && has_move);
        if may_move {
            let return_route = self
                .home_route
                .as_ref()
                .and_then(HomeRoute::get_return_route);
            circuits.sort_by_key(|circuit| {
                (
                    circuit.get_rank(),
                    return_route.is_some_and(|route| !route.has_same_relays(&circuit.route)),
                )
            });
        }
        if may_move || (!is_delayed && now < self.brief_stall_deadline) {
            if let Some(previous) = circuits[1..]
                .iter()
                .find(|other| Some(other.id) == previous_id)
            {
                // A return follows a charged move, and must leave enough for a false stall and a real one.
                if circuits[0].get_rank() < previous.get_rank() {
                    self.move_limit.charge_tokens(1.0, now);
                }
                self.brief_stall_deadline = now + circuits[0].compute_move_timeout(previous);
                self.move_deadline = Some(self.brief_stall_deadline);
            } else if let [primary, standby, ..] = &mut circuits[..]
                && self
                    .get_return_time(primary, standby, kind, now)
                    .is_some_and(|time| time <= now)
            {
                if self.move_deadline.take().is_some() {
                    self.record_route_failure(&primary.route, now);
                }
                std::mem::swap(primary, standby);
            }
        }
        let primary = self.primary.insert(circuits.remove(0));
        primary.has_stale_cells = false;
        for circuit in circuits
            .iter_mut()
            .filter(|circuit| Some(circuit.id) == previous_id)
        {
            circuit.has_stale_cells = kind.is_for_transfers()
                && circuit.stalled_at.is_none()
                && self.move_deadline.is_some();
        }
        let home_route = (self.home_route)
            .get_or_insert_with(|| HomeRoute::new(primary.route.clone(), primary.round_trip));
        // Whatever has made a circuit unusable, the streams that leave it try its route again.
        for circuit in circuits.iter().filter(|circuit| circuit.is_obsolete) {
            home_route.record_failure(&circuit.route, now);
        }
        if primary.is_healthy() {
            home_route.record_primary(&primary.route, now);
        }
        circuits.sort_by_key(|circuit| {
            (
                circuit.get_rank(),
                circuit.route.count_shared_relays(&primary.route),
                circuit.silent_hop.is_some(),
                circuit.has_stale_cells,
                !circuit.is_shorter_former_primary(primary),
                circuit.active_at,
            )
        });
        if circuits
            .first()
            .is_some_and(|best| !best.is_obsolete || !primary.is_healthy())
        {
            self.standby = Some(circuits.remove(0));
            self.has_had_standby = true;
        }
        circuits
    }

    /// Returns whether the primary was overdue.
    fn stall_overdue_primary(&mut self, now: Instant) -> bool {
        let primary = self.primary.as_mut();
        let Some(primary) = primary.filter(|primary| primary.health == CircuitHealth::Overdue)
        else {
            return false;
        };
        primary.health = CircuitHealth::Stalled;
        let route = primary.route.clone();
        self.record_route_failure(&route, now);
        true
    }

    /// Returns when the streams may move, if only the rate limit keeps them from a better circuit.
    pub fn get_move_time(&self, kind: GroupKind, now: Instant) -> Option<Instant> {
        let (primary, standby) = (self.primary.as_ref()?, self.standby.as_ref()?);
        let time = match standby.get_rank() < primary.get_rank() {
            true => now,
            false => self.get_return_time(primary, standby, kind, now)?,
        };
        Some(
            self.move_limit
                .compute_ready_time(1.0, now)
                .max(time)
                .max(self.move_time),
        )
    }

    /// If the streams have left `standby` for a stall that is over, they return at once if it is
    /// the shorter route and `primary` is not their home route, and otherwise when their move is overdue.
    fn get_return_time(
        &self,
        primary: &Circuit,
        standby: &Circuit,
        kind: GroupKind,
        now: Instant,
    ) -> Option<Instant> {
        if standby.active_at.is_none() || !standby.accepts_optional_move() {
            return None;
        }
        let is_shorter = standby.is_shorter_former_primary(primary);
        (is_shorter && kind != GroupKind::Bulk && !self.has_home_route(primary))
            .then_some(now)
            .or(self.move_deadline)
    }

    /// Returns how many relays a new standby may share with the primary at `time`, or eventually.
    pub fn get_max_shared_count(&self, time: Option<Instant>) -> Option<usize> {
        let Some(shared_count) = self.count_shared_relays() else {
            return Some(MAX_SHARED_RELAY_COUNT);
        };
        let is_replaceable = self
            .get_replacement_time()
            .is_some_and(|replacement_time| time.is_none_or(|time| time >= replacement_time));
        let max_count = shared_count.checked_sub(usize::from(!is_replaceable))?;
        Some(max_count.min(MAX_SHARED_RELAY_COUNT))
    }

    /// A standby with a detour counts as missing, so that the group keeps probing direct routes.
    pub fn count_shared_relays(&self) -> Option<usize> {
        let (primary, standby) = (self.primary.as_ref()?, self.standby.as_ref()?);
        (!standby.has_detour()).then(|| primary.route.count_shared_relays(&standby.route))
    }

    /// Returns when an equal route replaces the standby, which relays count in full if it was active.
    /// If its middle is silent, that is at once: a busy primary reports the same fault up to 0.7 s later.
    /// One with stale cells is replaced once the far end has confirmed the move.
    pub fn get_replacement_time(&self) -> Option<Instant> {
        let standby = self.standby.as_ref()?;
        match standby.has_silent_middle()
            || (standby.has_stale_cells && self.move_deadline.is_none())
        {
            true => Some(standby.built_at),
            false => Some(standby.active_at? + STANDBY_REPLACEMENT_DELAY),
        }
    }
}

impl Circuit {
    pub fn new(id: CircuitId, route: Route, is_obsolete: bool, now: Instant) -> Self {
        Self {
            id,
            route,
            health: CircuitHealth::Responsive,
            round_trip: None,
            is_obsolete,
            was_slow: false,
            active_at: None,
            built_at: now,
            build_duration: Duration::ZERO,
            stalled_at: None,
            silent_hop: None,
            is_last_guard_silent: false,
            has_stale_cells: false,
        }
    }

    pub fn is_healthy(&self) -> bool {
        self.health != CircuitHealth::Stalled && !self.is_obsolete
    }

    /// Returns whether streams may move to the circuit although their own has not stalled.
    pub fn accepts_optional_move(&self) -> bool {
        self.is_healthy() && !self.was_slow
    }

    pub fn is_working_through(&self, guard: Identity) -> bool {
        self.route.get_relay(HopRole::Guard).identity == guard
            && self.stalled_at.is_none()
            && self.silent_hop.is_none()
    }

    pub fn has_silent_middle(&self) -> bool {
        self.silent_hop == Some(HopRole::Middle)
    }

    fn get_silent_step(&self) -> Option<Step> {
        Some(self.route.get_step_to(self.silent_hop?))
    }

    pub fn is_shorter_than(&self, round_trip: Option<Duration>) -> bool {
        is_shorter(self.round_trip, round_trip)
    }

    pub fn get_status(
        &self,
        state: CircuitState,
        stream_count: usize,
        now: Instant,
    ) -> CircuitStatus {
        let hops = (0..self.route.get_hop_count()).map(|position| self.route.get_hop(position));
        CircuitStatus {
            id: self.id,
            state,
            path: (hops.map(|hop| HopStatus::new(hop.identity, &hop.address))).collect(),
            stream_count,
            age_seconds: (now - self.built_at).as_secs(),
        }
    }

    /// Returns the time within which the far end confirms a move here from `previous`. A circuit that is new,
    /// or has carried only bulk, has no round-trip sample.
    fn compute_move_timeout(&self, previous: &Self) -> Duration {
        let estimate = (2 * previous.round_trip.unwrap_or_default()).max(self.build_duration);
        MOVE_MARGIN + self.round_trip.map_or(estimate, |sample| 2 * sample)
    }

    fn has_detour(&self) -> bool {
        self.route.has_detour()
    }

    fn is_shorter_former_primary(&self, primary: &Self) -> bool {
        self.active_at.is_some() && self.is_shorter_than(primary.round_trip)
    }

    fn get_rank(&self) -> CircuitRank {
        CircuitRank {
            is_stalled: self.health == CircuitHealth::Stalled,
            is_obsolete: self.is_obsolete,
            was_slow: self.was_slow,
            has_detour: self.has_detour(),
        }
    }
}

/// Returns whether both round trips are known, and `first` is worth a move from `second`.
fn is_shorter(first: Option<Duration>, second: Option<Duration>) -> bool {
    (first.zip(second))
        .is_some_and(|(first, second)| first + MIN_GAIN.max(second / MIN_GAIN_DIVISOR) < second)
}
