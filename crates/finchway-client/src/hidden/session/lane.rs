//! A lane: a primary circuit and its standby, for some of a session's bulk streams or of its other ones.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use finchway_protocol::{handshake::OnionPublicKey, identity::Identity, service::GatewayEntry};
use finchway_transport::{Circuit, CircuitHealth};
use tokio::time::Instant;

use super::{CircuitId, Clock, FAILURE_MEMORY, Task, instance::Instance};
use crate::{
    backoff::add_jitter,
    driver::CircuitLabel,
    hidden::{
        builder::HopFailure,
        client_routes::{FailedHop, SECRET_HOP_COUNT},
        compute_build_delay, compute_retry_delay,
    },
};

/// A stream that ends sooner takes no second one of the service's listening circuits.
const STANDBY_DELAY: Duration = Duration::from_millis(250);
/// How long a lane without streams keeps its circuits.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long new streams avoid a lane in which one was blocked.
const CONGESTION_DURATION: Duration = Duration::from_secs(4);
/// A paused relay answers nothing, so another build races one that takes twice as long as the latest
/// join, and at least this long.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(500);
const INITIAL_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A primary, a standby, and three rounds of racing replacements for both. Among a dozen relays, about
/// half of all routes have any given one.
const MAX_CIRCUIT_COUNT: usize = 8;
/// A standby that was built during an outage may share the primary's guard or group. Builds try to
/// replace it at these intervals, of which the first outlasts the session's memory of that outage.
const MIN_IMPROVEMENT_DELAY: Duration = FAILURE_MEMORY.saturating_mul(2);
const MAX_IMPROVEMENT_DELAY: Duration = Duration::from_mins(10);
/// A circuit that closes sooner counts as a failed build, so that a service cannot cause builds at will.
const MIN_USEFUL_AGE: Duration = Duration::from_secs(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);
/// A full service closes new standbys. Each further attempt takes a listening circuit that a resume may need.
const MIN_STANDBY_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_STANDBY_RETRY_DELAY: Duration = Duration::from_mins(2);
/// Above the identifiers of the pool's circuits, beside which `finchway streams` shows these.
const FIRST_LABEL_ID: CircuitId = 1_000_000_000;

pub struct LaneCircuit {
    id: CircuitId,
    /// Unlike `id`, unique in the process.
    label_id: CircuitId,
    pub entry: GatewayEntry,
    /// The guard, the vanguard, the third hop and the gateway.
    pub route: Vec<Identity>,
    /// `None` during the build.
    handle: Option<Arc<Circuit>>,
    pub health: CircuitHealth,
    /// The position of the guard or vanguard whose heartbeat is overdue.
    pub silent_position: Option<usize>,
    /// A hop is shutting down or has failed, or the service has withdrawn the entry.
    pub is_obsolete: bool,
    start_time: Instant,
    _task: Task,
}

impl LaneCircuit {
    pub fn new(
        id: CircuitId,
        entry: GatewayEntry,
        route: Vec<Identity>,
        task: Task,
        now: Instant,
    ) -> Self {
        static NEXT_LABEL_ID: AtomicU64 = AtomicU64::new(FIRST_LABEL_ID);

        Self {
            id,
            label_id: NEXT_LABEL_ID.fetch_add(1, Ordering::Relaxed),
            entry,
            route,
            handle: None,
            health: CircuitHealth::Responsive,
            silent_position: None,
            is_obsolete: false,
            start_time: now,
            _task: task,
        }
    }

    /// The streams of a closed circuit can report their detachment before its task reports the close.
    fn get_open_handle(&self) -> Option<&Arc<Circuit>> {
        (self.handle.as_ref()).filter(|circuit| circuit.get_teardown().is_none())
    }

    /// Counts the relays whose failure would hit both circuits. A group stands for the service's guard.
    ///
    /// Guards and vanguards are compared only with each other. A service could otherwise name a relay
    /// as its gateway, and learn from the replacement of the standby that it is the client's guard.
    fn count_shared_relays(&self, other: &Self) -> usize {
        let [own_hops, other_hops] =
            [self, other].map(|circuit| circuit.route.split_at(SECRET_HOP_COUNT));
        let count_shared = |first: &[Identity], second: &[Identity]| {
            first.iter().filter(|relay| second.contains(relay)).count()
        };
        count_shared(own_hops.0, other_hops.0)
            + count_shared(own_hops.1, other_hops.1)
            + usize::from(self.entry.group == other.entry.group)
    }

    fn has_stall(&self) -> bool {
        matches!(self.health, CircuitHealth::Overdue | CircuitHealth::Stalled)
    }

    fn is_sound(&self) -> bool {
        self.get_open_handle().is_some() && !self.has_stall() && !self.is_obsolete
    }
}

pub struct Lane {
    pub instance: OnionPublicKey,
    pub is_bulk: bool,
    /// The lane has used a reserve guard, so it takes no further stream.
    pub is_resume_only: bool,
    /// Best first, after [`Self::update_circuits`].
    circuits: Vec<LaneCircuit>,
    /// The primary and the standby that know of each other.
    pair: Option<[CircuitId; 2]>,
    /// When a stream was last blocked by the queue of one of the circuits.
    congested_at: Option<Instant>,
    /// All streams that have been assigned to the lane, also those that have left.
    total_stream_count: usize,
    is_used: bool,
    /// When `is_used` last changed.
    change_time: Instant,
    stall_timeout: Duration,
    failure_count: u32,
    retry_time: Instant,
    /// The circuits in a row that closed early beside a sound primary, and the time for the next standby.
    rejected_standby_count: u32,
    standby_retry_time: Instant,
    /// The builds for a better standby since the latest loss of a circuit, and the time for the next.
    improvement_count: u32,
    improvement_time: Instant,
}

impl Lane {
    pub fn new(instance: OnionPublicKey, is_bulk: bool, now: Instant) -> Self {
        Self {
            instance,
            is_bulk,
            is_resume_only: false,
            circuits: Vec::new(),
            pair: None,
            congested_at: None,
            total_stream_count: 0,
            is_used: false,
            change_time: now,
            stall_timeout: INITIAL_STALL_TIMEOUT,
            failure_count: 0,
            retry_time: now,
            rejected_standby_count: 0,
            standby_retry_time: now,
            improvement_count: 0,
            improvement_time: now,
        }
    }

    pub fn get_primary(&self) -> Option<(CircuitId, &Arc<Circuit>)> {
        let mut circuits = self.circuits.iter();
        circuits.find_map(|circuit| Some((circuit.id, circuit.get_open_handle()?)))
    }

    pub fn has_circuit(&self, id: Option<CircuitId>) -> bool {
        self.circuits.iter().any(|circuit| Some(circuit.id) == id)
    }

    pub fn record_stream(&mut self) {
        self.total_stream_count = self.total_stream_count.saturating_add(1);
    }

    /// Returns whether the cells in the circuits can belong to more than one stream.
    pub fn is_shared(&self) -> bool {
        self.total_stream_count > 1
    }

    pub fn record_congestion(&mut self, now: Instant) {
        self.congested_at = Some(now);
    }

    /// Returns when a stream was last blocked here, if that was within [`CONGESTION_DURATION`].
    pub fn get_congestion_time(&self, now: Instant) -> Option<Instant> {
        (self.congested_at).filter(|time| now - *time < CONGESTION_DURATION)
    }

    pub fn create_label(&self, id: CircuitId) -> Option<CircuitLabel> {
        let circuit = self.circuits.iter().find(|circuit| circuit.id == id)?;
        Some(CircuitLabel::Service {
            id: circuit.label_id,
            route: circuit.route.clone(),
        })
    }

    pub fn get_circuit_mut(&mut self, id: CircuitId) -> Option<&mut LaneCircuit> {
        self.circuits.iter_mut().find(|circuit| circuit.id == id)
    }

    pub fn add_circuit(&mut self, circuit: LaneCircuit) {
        self.improvement_count += u32::from(self.has_sound_pair());
        let delay = compute_retry_delay(
            self.improvement_count + 1,
            MIN_IMPROVEMENT_DELAY,
            MAX_IMPROVEMENT_DELAY,
        );
        self.improvement_time = circuit.start_time + delay;
        self.circuits.push(circuit);
    }

    pub fn record_join(&mut self, id: CircuitId, handle: Arc<Circuit>, now: Instant) {
        // The new circuit has answered where the standby of an overdue primary has not.
        if self.has_overdue_primary() {
            self.circuits[0].health = CircuitHealth::Stalled;
            let others = self.circuits[1..].iter_mut();
            others.for_each(|circuit| circuit.is_obsolete |= circuit.handle.is_some());
        }
        if let Some(circuit) = self.get_circuit_mut(id) {
            circuit.handle = Some(handle);
            self.stall_timeout = MIN_STALL_TIMEOUT.max(2 * (now - circuit.start_time));
        }
    }

    pub fn remove_circuit(&mut self, id: CircuitId, now: Instant) {
        let was_primary = self.circuits.first().is_some_and(|first| first.id == id);
        let circuit = self
            .circuits
            .extract_if(.., |circuit| circuit.id == id)
            .next();
        let joined_circuit = circuit.filter(|circuit| circuit.handle.is_some());
        let age = joined_circuit.map(|circuit| now - circuit.start_time);
        if age.is_some_and(|age| age >= MIN_USEFUL_AGE) {
            // At a full service, the resumes after this fault come before a standby that it would reject.
            let is_service_full = std::mem::take(&mut self.rejected_standby_count) > 1;
            self.standby_retry_time = now + add_jitter(MIN_USEFUL_AGE) * u32::from(is_service_full);
            self.improvement_count = 0;
            return self.reset_backoff(now);
        }
        self.record_failure(now);
        if age.is_some() && !was_primary && self.has_sound_primary() {
            self.rejected_standby_count += 1;
            self.standby_retry_time = now
                + compute_retry_delay(
                    self.rejected_standby_count,
                    MIN_STANDBY_RETRY_DELAY,
                    MAX_STANDBY_RETRY_DELAY,
                );
        }
    }

    /// Gives no further stream to the circuits whose route `is_withdrawn`. Each one carries its present
    /// streams until the lane has another.
    pub fn release_circuits(&mut self, is_withdrawn: impl Fn(&[Identity]) -> bool, now: Instant) {
        let circuits = (self.circuits.iter()).filter(|circuit| is_withdrawn(&circuit.route));
        for id in Vec::from_iter(circuits.map(|circuit| circuit.id)) {
            self.remove_circuit(id, now);
        }
    }

    pub fn reset_backoff(&mut self, now: Instant) {
        (self.failure_count, self.retry_time) = (0, now);
    }

    pub fn record_failure(&mut self, now: Instant) {
        self.failure_count += 1;
        self.retry_time =
            now + compute_build_delay(self.failure_count, MIN_RETRY_DELAY, MAX_RETRY_DELAY);
    }

    /// Returns false once the lane has been unused for [`IDLE_TIMEOUT`].
    pub fn update_use(&mut self, is_used: bool, clock: &mut Clock) -> bool {
        if std::mem::replace(&mut self.is_used, is_used) != is_used {
            self.change_time = clock.now;
        }
        is_used || !clock.has_reached(self.change_time + IDLE_TIMEOUT)
    }

    /// Makes the best circuit the primary and the next one its standby, and releases needless ones.
    pub fn update_circuits(&mut self, instance: &Instance) {
        for circuit in &mut self.circuits {
            circuit.is_obsolete |= !instance.has_entry(&circuit.entry);
        }
        self.give_up_silent_relays();
        // The sort is stable, so the primary changes only for a better circuit.
        self.circuits.sort_by_key(|circuit| {
            (
                circuit.get_open_handle().is_none(),
                circuit.health == CircuitHealth::Stalled,
                circuit.is_obsolete,
                circuit.health == CircuitHealth::Slow,
            )
        });
        if self.has_sound_pair() {
            let (primary, others) = self
                .circuits
                .split_first_mut()
                .expect("the lane has a pair");
            others.sort_by_key(|circuit| {
                (
                    !circuit.is_sound(),
                    circuit.health == CircuitHealth::Slow,
                    circuit.count_shared_relays(primary),
                )
            });
            let shared_count = others[0].count_shared_relays(primary);
            let is_improvement = |circuit: &LaneCircuit| {
                circuit.handle.is_none() && circuit.count_shared_relays(primary) < shared_count
            };
            let needless = Vec::from_iter(
                others[1..]
                    .iter()
                    .filter(|circuit| !is_improvement(circuit))
                    .map(|circuit| circuit.id),
            );
            self.circuits
                .retain(|circuit| !needless.contains(&circuit.id));
        } else if self.has_sound_primary() {
            self.circuits.retain(|circuit| !circuit.is_obsolete);
        }
        if let [primary, standby, ..] = &self.circuits[..]
            && let Some(handles) = primary.get_open_handle().zip(standby.get_open_handle())
            && self.pair.replace([primary.id, standby.id]) != Some([primary.id, standby.id])
        {
            handles.0.set_standby(handles.1);
        }
    }

    pub fn iter_silent_hops(&self) -> impl Iterator<Item = FailedHop> {
        (self.circuits.iter()).filter_map(|circuit| {
            FailedHop::find(&circuit.route, HopFailure::at(circuit.silent_position?))
        })
    }

    /// During a stall, no circuit or build through a silent guard or vanguard needs its own timeout.
    fn give_up_silent_relays(&mut self) {
        if !self.circuits.iter().any(LaneCircuit::has_stall) {
            return;
        }
        let silent_relays = Vec::from_iter(
            (self.circuits.iter())
                .filter_map(|circuit| Some(circuit.route[circuit.silent_position?])),
        );
        self.circuits.retain_mut(|circuit| {
            let secret_hops = &circuit.route[..SECRET_HOP_COUNT];
            let is_silent = secret_hops
                .iter()
                .any(|relay| silent_relays.contains(relay));
            circuit.is_obsolete |= is_silent && !circuit.has_stall();
            !is_silent || circuit.handle.is_some()
        });
    }

    fn has_sound_primary(&self) -> bool {
        self.circuits.first().is_some_and(LaneCircuit::is_sound)
    }

    fn has_sound_pair(&self) -> bool {
        self.has_sound_primary() && self.circuits.get(1).is_some_and(LaneCircuit::is_sound)
    }

    /// Returns whether a transfer has stalled, and waits for its standby to answer a probe.
    fn has_overdue_primary(&self) -> bool {
        (self.circuits.first()).is_some_and(|primary| primary.health == CircuitHealth::Overdue)
    }

    /// Returns the circuits whose relays a new one should not have: all but a standby that it is to replace.
    pub fn iter_avoided_circuits(&self) -> impl Iterator<Item = &LaneCircuit> {
        let count = if self.has_sound_pair() {
            1
        } else {
            MAX_CIRCUIT_COUNT
        };
        self.circuits.iter().take(count)
    }

    pub fn needs_build(&self, clock: &mut Clock) -> bool {
        if !self.is_used
            || self.circuits.len() >= MAX_CIRCUIT_COUNT
            || (self.has_sound_primary() && !clock.has_reached(self.standby_retry_time))
        {
            return false;
        }
        if let [primary, standby, ..] = &self.circuits[..]
            && self.has_sound_pair()
        {
            return standby.count_shared_relays(primary) > 0
                && clock.has_reached(self.improvement_time.max(self.retry_time));
        }
        let needs_standby =
            self.get_primary().is_some() && clock.has_reached(self.change_time + STANDBY_DELAY);
        let promising = self.circuits.iter().filter(|circuit| match circuit.handle {
            Some(_) => circuit.is_sound() && !self.has_overdue_primary(),
            None => !clock.has_reached(circuit.start_time + self.stall_timeout),
        });
        promising.count() <= usize::from(needs_standby) && clock.has_reached(self.retry_time)
    }
}

#[cfg(test)]
mod tests {
    use finchway_protocol::service::GatewayHandle;

    use super::*;

    fn create_circuit(route: [u8; 4], group: u8) -> LaneCircuit {
        let route = route.map(|byte| Identity([byte; 32]));
        let entry = GatewayEntry {
            gateway: route[3],
            handle: GatewayHandle([0; 16]),
            group,
        };
        let task = Task::new(tokio::spawn(async { None }));
        LaneCircuit::new(0, entry, route.to_vec(), task, Instant::now())
    }

    #[tokio::test]
    async fn a_standby_is_not_replaced_because_a_gateway_is_a_guard_or_a_vanguard() {
        let primary = create_circuit([1, 2, 3, 4], 0);
        for (route, expected_count) in [
            ([5, 6, 7, 1], 0),
            ([5, 6, 7, 2], 0),
            ([4, 6, 7, 8], 0),
            ([1, 6, 7, 8], 1),
            ([5, 1, 7, 3], 2),
        ] {
            let count = create_circuit(route, 1).count_shared_relays(&primary);
            assert_eq!(count, expected_count, "the standby's route is {route:?}");
        }
    }
}
