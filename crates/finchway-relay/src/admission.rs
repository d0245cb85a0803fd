//! Decides whether a node has room for another connection, circuit or stream.
//!
//! Every decision is a few counter comparisons, so that the data-path thread can refuse a circuit
//! in the event loop iteration in which the request arrives.

mod ceiling;
mod overload_hold;
mod pool;
mod rules;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use finchway_protocol::{
    frame::{CircuitPurpose, CreateRequest},
    reason::{RefusalReason, ResetReason},
};
use finchway_transport::{
    DataPath, Uplink,
    listener::{count_reserved_descriptors, read_descriptor_limit},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use self::pool::{Holder, Lease, Pool};
use self::{ceiling::Ceiling, overload_hold::OverloadHold, rules::Resources};
use crate::{DaemonError, position};

const MIN_UNRESERVED_DESCRIPTORS: usize = 16;
/// A typical relay has up to 7,000 links.
const RECOMMENDED_DESCRIPTOR_LIMIT: usize = 16_384;

/// A client needs one; the rest is for clients behind one NAT and relays on one host.
const MAX_CONNECTIONS_PER_ADDRESS: usize = 128;

/// An exit needs one; the rest is for several exits at one address, and for links that they have lost.
const MAX_LOW_PORT_CONNECTIONS: usize = 16;

/// Beyond its address's limit. A relay needs one, and its earlier links may not have timed out yet.
const MAX_RESERVED_LINKS_PER_RELAY: usize = 4;

/// Two per stream of a full circuit, and half as many again for cancelled requests.
const MAX_DESCRIPTORS_PER_CIRCUIT: usize = 3 * finchway_transport::MAX_STREAMS_PER_CIRCUIT;

/// Holds a burst of 1,000 requests from one client, and takes one thread about 0.1 s.
const MAX_HANDSHAKE_BACKLOG: usize = 1280;

/// Resume attempts beyond one per stream, for racing builds and for streams that have just closed.
const SPARE_RESUME_ATTEMPTS: usize = 128;

/// Capacity that new users cannot take, so that each admitted circuit can have a standby.
const STANDBY_RESERVE_PERCENT: usize = 10;
/// The same for streams that move, because their old circuits count until they are torn down.
const MOVE_RESERVE_PERCENT: usize = 50;

/// Above this share of a limit on descriptors, idle links close early.
const SCARCITY_PERCENT: usize = 80;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AdmissionStatus {
    /// How many circuits may be open under the present load.
    pub circuit_capacity: usize,
    /// Why the node refuses every new circuit or connection, if it does.
    pub refusal_reason: Option<RefusalReason>,
    pub descriptor_count: usize,
    pub max_descriptors: usize,
}

/// What is known of the uplink's rate, in bytes per second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UplinkBound {
    AtLeast(u64),
    Capacity(u64),
}

pub struct CircuitLeases {
    pub circuit: Lease,
    /// Outlives a circuit that closes while its handshake is still queued.
    pub handshake: Lease,
    /// Present if the node is full, and the circuit may only resume streams.
    pub resume_attempt: Option<ResumeLeases>,
    /// At an endpoint, held until the client is known to be authorized.
    pub unauthorized: Option<Lease>,
}

pub struct ResumeLeases {
    /// Held until the circuit closes.
    _lasting: Lease,
    /// Held while the circuit may be open without a stream, so that one peer cannot take every attempt.
    pub peer_share: Lease,
}

pub struct StreamLeases {
    /// The stream's share of the uplink, and its descriptor.
    pub lasting: [Lease; 2],
    /// Until it is connected, a stream may have two DNS queries or connection attempts in progress.
    pub connecting: [Lease; 2],
}

pub struct StreamRefusal {
    pub reason: RefusalReason,
    pub answer: ResetReason,
}

/// What one link holds.
pub struct LinkLeases {
    _descriptor: Lease,
    _incoming_connection: Option<Lease>,
    /// Whether the link has had an authorized client. The channel closes after the leases are released.
    pub is_used: Option<watch::Sender<bool>>,
    /// Each of the link's resume attempts holds a clone. Their clients do not authenticate themselves.
    pub resume_attempts: Arc<()>,
}

impl From<Lease> for LinkLeases {
    fn from(descriptor: Lease) -> Self {
        Self {
            _descriptor: descriptor,
            _incoming_connection: None,
            is_used: None,
            resume_attempts: Arc::default(),
        }
    }
}

pub struct Admission {
    data_path: DataPath,
    /// Stays locked until the circuit that it has admitted has its lease.
    ceiling: Mutex<Ceiling>,
    overload_hold: Mutex<OverloadHold>,
    /// The result of the latest uplink test. It applies while the estimator has no capacity.
    tested_bound: Mutex<UplinkBound>,
    is_testing_uplink: AtomicBool,
    /// Circuits that need at most this rate wait for no uplink test. An endpoint runs none.
    tested_rate: AtomicU64,
    max_descriptors: usize,
    testing_network: bool,
    circuits: Pool,
    handshakes: Pool,
    resume_attempts: Pool,
    new_resume_attempts: Pool,
    unauthorized_circuits: Pool,
    descriptors: Pool,
    incoming_connections: Pool,
    streams: Pool,
    connecting_streams: Pool,
    /// Those of `connecting_streams` that are unlikely to return a descriptor soon.
    pub slow_connects: Pool,
    /// Those of `slow_connects` that continue after their streams have closed.
    pub cancelled_opens: Pool,
    serves_streams: AtomicBool,
}

impl Admission {
    /// All nodes of a `testing_network` may share one address.
    pub fn new(
        data_path: DataPath,
        max_circuits: Option<usize>,
        testing_network: bool,
    ) -> Result<Self, DaemonError> {
        let max_descriptors = check_descriptor_limit()? - count_reserved_descriptors();
        let mut ceiling = Ceiling::default();
        ceiling.max_circuits = max_circuits;
        Ok(Self {
            data_path,
            ceiling: Mutex::new(ceiling),
            overload_hold: Mutex::default(),
            tested_bound: Mutex::new(UplinkBound::AtLeast(0)),
            is_testing_uplink: AtomicBool::new(false),
            tested_rate: AtomicU64::new(u64::MAX),
            max_descriptors,
            testing_network,
            circuits: Pool::default(),
            handshakes: Pool::default(),
            resume_attempts: Pool::default(),
            new_resume_attempts: Pool::default(),
            unauthorized_circuits: Pool::default(),
            descriptors: Pool::default(),
            incoming_connections: Pool::default(),
            streams: Pool::default(),
            connecting_streams: Pool::default(),
            slow_connects: Pool::default(),
            cancelled_opens: Pool::default(),
            serves_streams: AtomicBool::new(true),
        })
    }

    /// Circuits above a lowered limit stay open.
    pub fn set_max_circuits(&self, max_circuits: Option<usize>) {
        self.ceiling.lock().max_circuits = max_circuits;
    }

    pub fn set_serves_streams(&self, serves_streams: bool) {
        self.serves_streams.store(serves_streams, Relaxed);
    }

    pub fn set_testing(&self, is_testing_uplink: bool) {
        self.is_testing_uplink.store(is_testing_uplink, Relaxed);
    }

    pub fn set_tested_rate(&self, rate: u64) {
        self.tested_rate.store(rate, Relaxed);
    }

    /// Returns whether a burst of circuits has outrun the uplink test.
    pub fn awaits_uplink_test(&self) -> bool {
        let (uplink, mut resources) = (self.data_path.get_uplink(), self.get_resources());
        if resources.load.uplink_capacity == uplink.get_ceiling() && uplink.can_measure_capacity() {
            resources.load.uplink_capacity = None;
        }
        resources.awaits_uplink_test(uplink.get_rate().max(self.tested_rate.load(Relaxed)))
    }

    pub fn set_tested_bound(&self, bound: UplinkBound) {
        *self.tested_bound.lock() = bound;
    }

    pub fn get_uplink_bound(&self) -> UplinkBound {
        let uplink = self.data_path.get_uplink();
        match (uplink.get_capacity(), *self.tested_bound.lock()) {
            (Some(ceiling), UplinkBound::Capacity(rate)) if uplink.can_measure_capacity() => {
                UplinkBound::Capacity(rate.max(uplink.get_rate()).min(ceiling))
            }
            (Some(rate), _) => UplinkBound::Capacity(rate),
            (None, UplinkBound::Capacity(rate)) => {
                UplinkBound::Capacity(rate.max(uplink.get_rate()))
            }
            (None, UplinkBound::AtLeast(rate)) => UplinkBound::AtLeast(rate.max(uplink.get_rate())),
        }
    }

    /// Returns the uplink rate by which new circuits are admitted.
    pub fn get_admission_rate(&self) -> u64 {
        let (UplinkBound::AtLeast(rate) | UplinkBound::Capacity(rate)) = self.get_uplink_bound();
        self.get_resources().find_slowed_rate().unwrap_or(rate)
    }

    /// Returns the bound that paces TLS handshakes. An unproven `bandwidth_rate` may exceed the
    /// line's rate, so at a node that `tests_uplink` it applies only while there are no circuits to delay.
    pub fn get_handshake_bound(&self, tests_uplink: bool) -> UplinkBound {
        let tested_bound = *self.tested_bound.lock();
        find_unproven_bound(self.data_path.get_uplink(), tested_bound, tests_uplink)
            .filter(|_| self.get_circuit_count() > 0)
            .unwrap_or_else(|| self.get_uplink_bound())
    }

    /// `peer` is the other end of the link on which `request` has arrived.
    pub fn admit_circuit(
        &self,
        request: &CreateRequest,
        peer: Holder,
    ) -> Result<CircuitLeases, RefusalReason> {
        let resources = self.get_resources().apply_purpose(request.purpose);
        if let Some(reason) = self.find_overload(&resources) {
            return Err(reason);
        }
        // Only a guard can tell clients apart. Limiting a relay's share would refuse all the
        // clients behind that relay, and a greedy client would come through another one.
        let holder = (request.position == position::GUARD).then_some(peer);
        let (mut capacity, reason) =
            self.compute_capacity(&resources, request.purpose, request.position);
        let is_endpoint = request.position == position::ENDPOINT;
        if is_endpoint && reason != RefusalReason::Memory {
            // Anybody can hold these.
            capacity += self.new_resume_attempts.get_used_count();
        }
        let circuit = if request.purpose == CircuitPurpose::Standby {
            self.circuits.acquire_tenth(holder, capacity)
        } else if request.position < position::EXIT {
            let is_move = request.purpose == CircuitPurpose::Resume;
            let mut ceiling = self.ceiling.lock();
            ceiling.admit_circuit(self.circuits.get_whole_count(), is_move, Instant::now())?;
            self.circuits.acquire_lease(holder, capacity, capacity)
        } else if self.is_full_of_streams(&resources) {
            return Err(RefusalReason::Streams);
        } else {
            self.circuits.acquire_lease(holder, capacity, capacity)
        };
        let acquire_handshake = || {
            self.handshakes
                .acquire_lease(holder, MAX_HANDSHAKE_BACKLOG, usize::MAX)
        };
        let leases = CircuitLeases {
            circuit: circuit.map_err(|shortage| shortage.to_reason(reason))?,
            // The backlog drains within a second, so a client at its share is refused only momentarily.
            handshake: acquire_handshake().map_err(|_| RefusalReason::HandshakeBacklog)?,
            resume_attempt: None,
            unauthorized: is_endpoint
                .then(|| self.admit_unauthorized_circuit(peer, capacity))
                .transpose()?,
        };
        if request.purpose == CircuitPurpose::Resume && request.position < position::EXIT {
            self.ceiling.lock().record_move();
        }
        Ok(leases)
    }

    /// Gives `peer` only a share of the circuits that `capacity` leaves free. An authorized client's
    /// circuits leave that share within a round trip, so the refusal is momentary.
    fn admit_unauthorized_circuit(
        &self,
        peer: Holder,
        capacity: usize,
    ) -> Result<Lease, RefusalReason> {
        let free_count = capacity.saturating_sub(self.get_circuit_count());
        let capacity = self.unauthorized_circuits.get_used_count() + 1 + free_count;
        self.unauthorized_circuits
            .acquire_lease(Some(peer), capacity, capacity)
            .map_err(|_| RefusalReason::HandshakeBacklog)
    }

    /// Counts the standby with `lease` as a whole circuit.
    pub fn activate_standby(&self, lease: &mut Lease, position: u8) -> Result<(), RefusalReason> {
        let resources = self.get_resources();
        let (capacity, reason) = resources.compute_circuit_capacity();
        let mut ceiling = self.ceiling.lock();
        let reserve = if position < position::EXIT {
            ceiling.admit_circuit(self.circuits.get_whole_count(), true, Instant::now())?;
            compute_reserve(capacity, MOVE_RESERVE_PERCENT)
        } else {
            // All streams of a far end may move at once, and no other node can take them. An exit
            // cannot count those that it forwards to an endpoint.
            let forwarded_reserve = match position {
                position::EXIT if reason != RefusalReason::Memory => {
                    compute_reserve(capacity, MOVE_RESERVE_PERCENT)
                }
                _ => 0,
            };
            resources
                .load
                .stream_count
                .min(capacity)
                .max(forwarded_reserve)
        };
        lease
            .grow_to_unit(capacity + reserve)
            .map_err(|shortage| shortage.to_reason(reason))?;
        if position < position::EXIT {
            ceiling.record_move();
        }
        Ok(())
    }

    /// Keeps the slot of a circuit whose link has failed for a move.
    pub fn record_lost_circuit(&self) {
        self.ceiling.lock().record_lost_circuit(Instant::now());
    }

    pub fn admit_stream(&self, circuit: Holder) -> Result<StreamLeases, StreamRefusal> {
        let resources = self.get_resources();
        let capacity = resources.compute_flow_capacity().unwrap_or(usize::MAX);
        let share = self
            .streams
            .acquire_lease(Some(circuit), capacity, capacity)
            .map_err(|shortage| {
                let reason = shortage.to_reason(RefusalReason::Streams);
                self.data_path.count_refusal(reason);
                StreamRefusal {
                    reason,
                    answer: ResetReason::Overloaded,
                }
            })?;
        let acquire_leases = || {
            Ok(StreamLeases {
                lasting: [share, self.admit_destination(circuit)?],
                connecting: [
                    self.admit_destination(circuit)?,
                    self.connecting_streams
                        .acquire_lease(None, capacity, capacity)
                        .map_err(|_| RefusalReason::Streams)?,
                ],
            })
        };
        acquire_leases().map_err(|reason| {
            let slow_count = self.slow_connects.get_used_count();
            let recent_count = self
                .connecting_streams
                .get_used_count()
                .saturating_sub(slow_count);
            let answer = select_stream_answer(recent_count, slow_count);
            StreamRefusal { reason, answer }
        })
    }

    /// Returns whether the share of `circuit` would not grow if other circuits' streams ended.
    pub fn has_largest_share(&self, circuit: Holder) -> bool {
        // Some of its connects may have ended since its refusal.
        self.descriptors.get_held_count(circuit) > MAX_DESCRIPTORS_PER_CIRCUIT * 7 / 8
            || self.streams.get_held_count(circuit) >= self.streams.get_used_count()
    }

    /// Admits a circuit to a full node for one of its streams, which have nowhere else to go. Other
    /// clients may have taken the slot of the lost circuit, so not even `max_circuits` applies.
    pub fn admit_resume_attempt(&self, peer: Holder) -> Option<CircuitLeases> {
        let max_attempts = self.data_path.get_load().stream_count + SPARE_RESUME_ATTEMPTS;
        let acquire_from =
            |pool: &Pool, capacity| pool.acquire_lease(None, capacity, capacity).ok();
        Some(CircuitLeases {
            circuit: acquire_from(&self.circuits, usize::MAX)?,
            handshake: acquire_from(&self.handshakes, MAX_HANDSHAKE_BACKLOG)?,
            resume_attempt: Some(ResumeLeases {
                _lasting: acquire_from(&self.resume_attempts, max_attempts)?,
                peer_share: (self.new_resume_attempts)
                    .acquire_lease(Some(peer), max_attempts, max_attempts)
                    .ok()?,
            }),
            unauthorized: None,
        })
    }

    /// Counts a resume attempt as an ordinary circuit, if the reserve for moves has room. An exit
    /// only forwards the streams to an endpoint, so it cannot count them or verify their resume.
    pub fn admit_forwarded_move(&self, leases: ResumeLeases) -> bool {
        let (capacity, reason) = self.get_resources().compute_circuit_capacity();
        let _ceiling = self.ceiling.lock();
        drop(leases);
        let circuit_count =
            (self.get_circuit_count()).saturating_sub(self.resume_attempts.get_used_count());
        reason != RefusalReason::Memory
            && circuit_count <= capacity + compute_reserve(capacity, MOVE_RESERVE_PERCENT)
    }

    /// Returns whose share a connection from `address` counts against.
    pub fn get_holder(&self, address: Holder) -> Option<Holder> {
        (!self.testing_network).then_some(address)
    }

    /// Takes a descriptor for a connection from `address`.
    pub fn admit_connection(&self, address: Holder) -> Result<LinkLeases, RefusalReason> {
        let (resources, holder) = (self.get_resources(), self.get_holder(address));
        let max_count = match address {
            Holder::Relay(_) => MAX_RESERVED_LINKS_PER_RELAY,
            Holder::LowPorts(..) => MAX_LOW_PORT_CONNECTIONS,
            _ => MAX_CONNECTIONS_PER_ADDRESS,
        };
        let acquire_from = |pool: &Pool, (capacity, reason)| {
            pool.acquire_lease(holder, capacity, max_count)
                .map_err(|shortage| shortage.to_reason(reason))
        };
        let incoming_limit = (
            resources.compute_max_incoming_count(),
            RefusalReason::Descriptors,
        );
        Ok(LinkLeases {
            _descriptor: acquire_from(&self.descriptors, resources.compute_incoming_capacity())?,
            _incoming_connection: Some(acquire_from(&self.incoming_connections, incoming_limit)?),
            is_used: None,
            resume_attempts: Arc::default(),
        })
    }

    /// Returns whether a new connection or stream may soon find no descriptor.
    pub fn are_descriptors_scarce(&self) -> bool {
        let resources = self.get_resources();
        let is_near = |count, limit: usize| count >= limit * SCARCITY_PERCENT / 100;
        is_near(
            resources.descriptor_count,
            resources.compute_stream_capacity().0,
        ) || is_near(
            self.incoming_connections.get_used_count(),
            resources.compute_max_incoming_count(),
        )
    }

    /// Returns whether the uplink's capacity, or one circuit's share of it, may refuse a stream.
    pub fn is_uplink_scarce_for_streams(&self) -> bool {
        (self.get_resources().compute_flow_capacity())
            .is_some_and(|capacity| self.streams.get_used_count() >= capacity / 2)
    }

    pub fn get_incoming_count(&self) -> usize {
        self.incoming_connections.get_used_count()
    }

    /// Takes a descriptor for a connection to a listed relay.
    pub fn admit_outgoing_link(&self) -> Option<Lease> {
        let (capacity, _) = self.get_resources().compute_link_capacity();
        self.descriptors
            .acquire_lease(None, capacity, capacity)
            .ok()
    }

    /// Takes a descriptor for a monitor connection, but none that is reserved for links.
    pub fn admit_monitor_connection(&self) -> Option<Lease> {
        let (capacity, _) = self.get_resources().compute_stream_capacity();
        self.descriptors
            .acquire_lease(None, capacity, capacity)
            .ok()
    }

    /// Takes a descriptor for a connection to an address that the client of `circuit` chose.
    pub fn admit_destination(&self, circuit: Holder) -> Result<Lease, RefusalReason> {
        let (capacity, reason) = self.get_resources().compute_stream_capacity();
        self.descriptors
            .acquire_lease(Some(circuit), capacity, MAX_DESCRIPTORS_PER_CIRCUIT)
            .map_err(|shortage| shortage.to_reason(reason))
            .inspect_err(|&reason| self.data_path.count_refusal(reason))
    }

    pub fn get_circuit_count(&self) -> usize {
        self.circuits.get_used_count()
    }

    /// Returns the uplink rate, in bytes per second, that the circuits and streams need if all of them wake.
    pub fn compute_required_rate(&self) -> u64 {
        self.get_circuit_count().max(self.streams.get_used_count()) as u64
            * rules::UPLINK_RATE_PER_CIRCUIT
    }

    pub fn get_status(&self) -> AdmissionStatus {
        let resources = self.get_resources().apply_purpose(CircuitPurpose::Normal);
        let (circuit_capacity, reason) = resources.compute_circuit_capacity();
        let (normal_capacity, _) =
            self.compute_capacity(&resources, CircuitPurpose::Normal, position::GUARD);
        let (incoming_capacity, incoming_reason) = resources.compute_incoming_capacity();
        let (stream_capacity, stream_reason) = resources.compute_stream_capacity();
        // A stream connects with two descriptors, and a circuit's share leaves one more free.
        let lacks_stream_descriptors =
            resources.serves_streams && resources.descriptor_count + 3 > stream_capacity;
        let has_only_reserved_slots =
            !(self.ceiling.lock()).has_free_slot(self.circuits.get_whole_count(), Instant::now());
        let refusal_reason = self
            .find_overload(&resources)
            .or((resources.circuit_count >= normal_capacity).then_some(reason))
            .or(has_only_reserved_slots.then_some(RefusalReason::MaxCircuits))
            .or((resources.descriptor_count >= incoming_capacity).then_some(incoming_reason))
            .or(lacks_stream_descriptors.then_some(stream_reason))
            .or(self
                .is_full_of_streams(&resources)
                .then_some(RefusalReason::Streams))
            .or(self
                .awaits_uplink_test()
                .then_some(RefusalReason::UplinkTest));
        AdmissionStatus {
            circuit_capacity,
            refusal_reason,
            descriptor_count: resources.descriptor_count,
            max_descriptors: self.max_descriptors,
        }
    }

    /// Returns how many circuits may count after one of `purpose` is admitted, and what sets that limit.
    fn compute_capacity(
        &self,
        resources: &Resources,
        purpose: CircuitPurpose,
        position: u8,
    ) -> (usize, RefusalReason) {
        let (capacity, reason) = resources.compute_circuit_capacity();
        let standby_reserve = compute_reserve(capacity, STANDBY_RESERVE_PERCENT);
        let reserve = match purpose {
            _ if reason == RefusalReason::Memory => 0,
            CircuitPurpose::Standby => standby_reserve,
            CircuitPurpose::Resume if position < position::EXIT => {
                compute_reserve(capacity, MOVE_RESERVE_PERCENT)
            }
            _ => standby_reserve.min(self.circuits.get_fractional_count()),
        };
        (capacity + reserve, reason)
    }

    fn find_overload(&self, resources: &Resources) -> Option<RefusalReason> {
        (self.overload_hold.lock()).find_overload(resources, Instant::now())
    }

    fn is_full_of_streams(&self, resources: &Resources) -> bool {
        resources
            .compute_flow_capacity()
            .is_some_and(|capacity| self.streams.get_used_count() >= capacity)
    }

    fn get_resources(&self) -> Resources {
        let mut load = self.data_path.get_load();
        // During a test, the estimate of a fast uplink can pause on its way up.
        if !self.is_testing_uplink.load(Relaxed)
            && let UplinkBound::Capacity(rate) = self.get_uplink_bound()
        {
            load.uplink_capacity = Some(rate);
        }
        Resources {
            load,
            saturated_rate: self.data_path.get_uplink().get_saturated_rate(),
            circuit_count: self.get_circuit_count(),
            open_circuit_count: self.circuits.get_lease_count(),
            serves_streams: self.serves_streams.load(Relaxed),
            descriptor_count: self.descriptors.get_used_count(),
            max_descriptors: self.max_descriptors,
            max_circuits: self.ceiling.lock().max_circuits,
        }
    }
}

/// Returns the estimate of `uplink` if it has a `bandwidth_rate` that no load or test has proven.
/// Unless the node `tests_uplink`, handshakes could never raise that estimate.
fn find_unproven_bound(
    uplink: &Uplink,
    tested_bound: UplinkBound,
    tests_uplink: bool,
) -> Option<UplinkBound> {
    let is_unproven = tests_uplink
        && uplink.get_ceiling().is_some()
        && uplink.can_measure_capacity()
        && matches!(tested_bound, UplinkBound::AtLeast(_));
    is_unproven.then(|| UplinkBound::AtLeast(uplink.get_rate()))
}

fn compute_reserve(capacity: usize, percent: usize) -> usize {
    (capacity * percent).div_ceil(100)
}

fn check_descriptor_limit() -> Result<usize, DaemonError> {
    let limit = read_descriptor_limit();
    let minimum = count_reserved_descriptors() + MIN_UNRESERVED_DESCRIPTORS;
    if limit < minimum {
        return Err(DaemonError::DescriptorLimit { limit, minimum });
    }
    if limit < RECOMMENDED_DESCRIPTOR_LIMIT {
        tracing::warn!(
            "the file descriptor limit of {limit} restricts the number of links and streams; raise \
             it to at least {RECOMMENDED_DESCRIPTOR_LIMIT} with `ulimit -n` or LimitNOFILE"
        );
    }
    Ok(limit)
}

/// Each recent connect will give one descriptor back, and a new stream needs two. If nearly all
/// connects are slow, the recent ones will be too.
fn select_stream_answer(recent_count: usize, slow_count: usize) -> ResetReason {
    if recent_count >= (slow_count / 8).max(2) {
        ResetReason::Busy
    } else {
        ResetReason::Overloaded
    }
}

#[cfg(test)]
mod tests {
    use finchway_scheduler::SchedulerKind;

    use super::*;

    #[test]
    fn refused_move_does_not_release_the_slot_of_a_lost_circuit() {
        let data_path = DataPath::start(&Default::default()).unwrap();
        let admission = Admission::new(data_path, Some(10), true).unwrap();
        let admit_circuit = |purpose, peer| {
            let request = CreateRequest {
                position: position::GUARD,
                purpose,
                handshake: Default::default(),
            };
            admission.admit_circuit(&request, peer)
        };
        // All handshakes that one client may have waiting refuse its move after the ceiling admits it.
        let client = Holder::create_unique();
        let acquire_handshake = || {
            (admission.handshakes).acquire_lease(Some(client), MAX_HANDSHAKE_BACKLOG, usize::MAX)
        };
        let _handshakes = Vec::from_iter(std::iter::from_fn(|| acquire_handshake().ok()));
        (0..10).for_each(|_| admission.record_lost_circuit());
        let reason = admit_circuit(CircuitPurpose::Resume, client).err();
        assert_eq!(reason, Some(RefusalReason::HandshakeBacklog));

        let reason = admit_circuit(CircuitPurpose::Normal, Holder::create_unique()).err();
        assert_eq!(reason, Some(RefusalReason::MaxCircuits));
    }

    #[test]
    fn unproven_bandwidth_rate_is_no_capacity_for_handshakes() {
        let find_bound = |ceiling, tested_bound| {
            let uplink = Uplink::new(SchedulerKind::Paced, ceiling, Instant::now());
            find_unproven_bound(&uplink, tested_bound, true)
        };
        let (untested, tested) = (UplinkBound::AtLeast(0), UplinkBound::Capacity(1_250_000));
        let expected = Some(UplinkBound::AtLeast(500_000));
        assert_eq!(find_bound(Some(6_250_000), untested), expected);
        assert_eq!(find_bound(Some(6_250_000), tested), None);
        assert_eq!(find_bound(Some(600_000), untested), None);
        assert_eq!(find_bound(None, untested), None);
    }

    #[test]
    fn bandwidth_rate_paces_the_handshakes_of_a_node_without_an_uplink_test() {
        let uplink = Uplink::new(SchedulerKind::Paced, Some(6_250_000), Instant::now());
        let bound = find_unproven_bound(&uplink, UplinkBound::AtLeast(0), false);
        assert_eq!(bound, None);
    }

    #[test]
    fn a_burst_beside_slow_connects_waits_but_a_steady_flow_of_them_is_refused() {
        assert_eq!(select_stream_answer(140, 220), ResetReason::Busy);
        assert_eq!(select_stream_answer(18, 342), ResetReason::Overloaded);
    }
}
