//! Decides whether a node has room for another connection, circuit or stream.
//!
//! [`policy`] decides from snapshots of the node's [`capacity`] and of its usage in the [`ledger`].
//! [`Admission`] takes those snapshots, and hands out leases for what has been admitted. A decision is
//! a few comparisons, so the data-path thread refuses a circuit in the iteration in which it is requested.

mod capacity;
mod flow_table;
mod ledger;
mod policy;
mod pool;

use std::{sync::Arc, time::Instant};

use finchway_directory::LineRates;
use finchway_protocol::{
    hop::HopRole,
    reason::{RefusalReason, ResetReason},
};
use finchway_transport::{
    DataPath, PendingStream,
    listener::{count_reserved_descriptors, read_descriptor_limit},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use self::capacity::compute_stream_descriptors;
use self::{
    capacity::{Capacity, MIN_ASSUMED_RATE},
    flow_table::FlowTable,
    ledger::{Ledger, Usage},
    policy::{MAX_DESCRIPTORS_PER_CIRCUIT, Refusal, RefusalScope, RequestClass, START_BYTES},
};
pub use self::{
    capacity::{Limit, MIN_FLOW_BUFFER_BYTES},
    flow_table::FlowSlot,
    policy::CircuitRequest,
    pool::{Holder, Lease, Pool, UNIT_WEIGHT},
};
use crate::DaemonError;

const MIN_UNRESERVED_DESCRIPTORS: usize = 16;
/// A typical relay has up to 7,000 links.
const RECOMMENDED_DESCRIPTOR_LIMIT: usize = 16_384;

/// Above this share of a limit on descriptors, idle links close early.
const SCARCITY_PERCENT: usize = 80;

/// The share of a circuit with 256 streams needs 37 free ones.
const MAX_EVICTIONS_PER_REQUEST: usize = 40;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AdmissionStatus {
    /// How many circuits may be open under the present load.
    pub circuit_capacity: usize,
    /// Why the node refuses every new circuit or connection, if it does.
    pub refusal_reason: Option<RefusalReason>,
    /// After SIGTERM, the longest time until the node resets its streams and exits.
    pub remaining_drain_seconds: Option<u64>,
    pub descriptor_count: usize,
    pub max_descriptors: usize,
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
    max_descriptors: usize,
    testing_network: bool,
    /// Stays locked from a snapshot until the leases of its decision exist.
    state: Mutex<State>,
    flows: FlowTable,
    /// The connecting streams that are unlikely to return a descriptor soon.
    pub slow_connects: Pool,
    /// Those of `slow_connects` that continue after their streams have closed.
    pub cancelled_opens: Pool,
}

struct State {
    ledger: Ledger,
    /// Without a capacity, the rate that the uplink has proved limits the circuits.
    is_limited_to_proven_rate: bool,
    /// Present once the line has been tested.
    line_rates: Option<LineRates>,
    max_circuits: Option<usize>,
    serves_streams: bool,
}

impl Admission {
    /// All nodes of a `testing_network` may share one address.
    pub fn new(
        data_path: DataPath,
        max_circuits: Option<usize>,
        testing_network: bool,
    ) -> Result<Self, DaemonError> {
        Ok(Self {
            data_path,
            max_descriptors: check_descriptor_limit()? - count_reserved_descriptors(),
            testing_network,
            state: Mutex::new(State {
                ledger: Ledger::default(),
                is_limited_to_proven_rate: false,
                line_rates: None,
                max_circuits,
                serves_streams: true,
            }),
            flows: FlowTable::default(),
            slow_connects: Pool::default(),
            cancelled_opens: Pool::default(),
        })
    }

    /// `peer` is the other end of the link on which `request` has arrived.
    pub fn admit_circuit(
        &self,
        request: CircuitRequest,
        peer: Holder,
    ) -> Result<CircuitLeases, RefusalReason> {
        let client = request.has_peer_share().then_some(peer);
        let create_leases = |ledger: &Ledger| CircuitLeases {
            circuit: ledger.circuits.create_lease(client, request.get_weight()),
            handshake: ledger.handshakes.create_lease(client, UNIT_WEIGHT),
            resume_attempt: None,
            unauthorized: (request.role == HopRole::Endpoint)
                .then(|| (ledger.unauthorized_circuits).create_lease(Some(peer), UNIT_WEIGHT)),
        };
        self.admit_request(RequestClass::Circuit(request), Some(peer), create_leases)
            .map_err(|refusal| refusal.reason)
    }

    /// Counts the standby with `lease` as a whole circuit.
    pub fn activate_standby(&self, lease: &mut Lease, role: HopRole) -> Result<(), RefusalReason> {
        let class = RequestClass::Activation { role };
        self.admit_request(class, lease.get_holder(), |_| lease.grow_to_unit())
            .map_err(|refusal| refusal.reason)
    }

    /// Counts the deactivated circuit with `lease` as a whole one, if a new user has room.
    pub fn readmit_circuit(&self, lease: &mut Lease, role: HopRole) -> Result<(), RefusalReason> {
        let class = RequestClass::Readmission { role };
        self.admit_request(class, lease.get_holder(), |_| lease.grow_to_unit())
            .map_err(|refusal| refusal.reason)
    }

    /// Admits a circuit to a full node for one of its streams.
    pub fn admit_resume_attempt(&self, peer: Holder) -> Option<CircuitLeases> {
        let create_leases = |ledger: &Ledger| CircuitLeases {
            circuit: ledger.circuits.create_lease(None, UNIT_WEIGHT),
            handshake: ledger.handshakes.create_lease(None, UNIT_WEIGHT),
            resume_attempt: Some(ResumeLeases {
                _lasting: ledger.resume_attempts.create_lease(None, UNIT_WEIGHT),
                peer_share: (ledger.new_resume_attempts).create_lease(Some(peer), UNIT_WEIGHT),
            }),
            unauthorized: None,
        };
        self.admit_request(RequestClass::ResumeAttempt, Some(peer), create_leases)
            .ok()
    }

    /// Counts a resume attempt as an ordinary circuit, if the reserve for moves has room. An exit
    /// only forwards the streams to an endpoint, so it cannot count them or verify their resume.
    pub fn admit_forwarded_move(&self, leases: ResumeLeases) -> bool {
        self.admit_request(RequestClass::ForwardedMove, None, |_| drop(leases))
            .is_ok()
    }

    pub fn admit_stream(
        &self,
        circuit: Holder,
        stream: &PendingStream,
    ) -> Result<StreamLeases, StreamRefusal> {
        self.admit_stream_of_class(RequestClass::Stream, circuit, stream)
    }

    /// Admits the stream of a datagram flow, which then also needs [`Self::acquire_flow_slot`].
    pub fn admit_flow(
        &self,
        circuit: Holder,
        stream: &PendingStream,
    ) -> Result<StreamLeases, StreamRefusal> {
        self.admit_stream_of_class(RequestClass::Flow, circuit, stream)
    }

    pub fn acquire_flow_slot(&self, circuit: Holder) -> Option<FlowSlot> {
        let capacity = self.get_snapshot(None).0.compute_datagram_flow_limit();
        self.flows.acquire_slot(circuit, capacity, Instant::now())
    }

    fn admit_stream_of_class(
        &self,
        class: RequestClass,
        circuit: Holder,
        stream: &PendingStream,
    ) -> Result<StreamLeases, StreamRefusal> {
        let create_leases = |ledger: &Ledger| {
            let create_lease = |pool: &Pool| pool.create_lease(Some(circuit), UNIT_WEIGHT);
            StreamLeases {
                lasting: [&ledger.streams, &ledger.descriptors].map(create_lease),
                connecting: [&ledger.descriptors, &ledger.connecting_streams].map(create_lease),
            }
        };
        let result = self.decide_request(class, Some(circuit), stream.has_memory, create_leases);
        result.map_err(|Refusal { reason, scope }| {
            self.data_path.count_refusal(reason);
            let answer = match scope {
                RefusalScope::Connect => {
                    let slow_count = self.slow_connects.get_used_count();
                    let count = self.state.lock().ledger.connecting_streams.get_used_count();
                    select_stream_answer(count.saturating_sub(slow_count), slow_count)
                }
                _ => ResetReason::Overloaded,
            };
            StreamRefusal { reason, answer }
        })
    }

    /// Returns [`StreamLeases::lasting`] for a stream that an earlier program of this process has admitted.
    pub fn create_lasting_leases(&self) -> [Lease; 2] {
        let (ledger, holder) = (&self.state.lock().ledger, Holder::create_unique());
        [&ledger.streams, &ledger.descriptors]
            .map(|pool| pool.create_lease(Some(holder), UNIT_WEIGHT))
    }

    /// Takes a descriptor for a connection from `address`.
    pub fn admit_connection(&self, address: Holder) -> Result<LinkLeases, RefusalReason> {
        let holder = self.get_holder(address);
        let create_leases = |ledger: &Ledger| LinkLeases {
            _incoming_connection: Some(
                (ledger.incoming_connections).create_lease(holder, UNIT_WEIGHT),
            ),
            ..ledger.descriptors.create_lease(holder, UNIT_WEIGHT).into()
        };
        self.admit_request(RequestClass::for_connection(address), holder, create_leases)
            .map_err(|refusal| refusal.reason)
    }

    /// Takes a descriptor for a connection to a listed relay.
    pub fn admit_outgoing_link(&self) -> Option<Lease> {
        self.admit_descriptor(RequestClass::OutgoingLink, None).ok()
    }

    pub fn admit_monitor_connection(&self) -> Option<Lease> {
        self.admit_descriptor(RequestClass::MonitorConnection, None)
            .ok()
    }

    /// Takes a descriptor for a connection to an address that the client of `circuit` chose.
    pub fn admit_destination(&self, circuit: Holder) -> Result<Lease, RefusalReason> {
        self.admit_descriptor(RequestClass::Destination, Some(circuit))
            .inspect_err(|&reason| self.data_path.count_refusal(reason))
    }

    /// Keeps the slot of a circuit whose link has failed for a move.
    pub fn record_lost_circuit(&self) {
        let state = &mut *self.state.lock();
        (state.ledger).record_lost_circuit(state.max_circuits, Instant::now());
    }

    /// Circuits above a lowered limit stay open.
    pub fn set_max_circuits(&self, max_circuits: Option<usize>) {
        self.state.lock().max_circuits = max_circuits;
    }

    pub fn set_serves_streams(&self, serves_streams: bool) {
        self.state.lock().serves_streams = serves_streams;
    }

    /// An endpoint has no peer for a test at its start, so it has proved nothing when its clients arrive.
    pub fn limit_to_proven_rate(&self) {
        self.state.lock().is_limited_to_proven_rate = true;
    }

    /// The uplink's rate now rests on a test, even if that gave only a lower bound.
    pub fn record_line_test(&self, rates: LineRates) {
        self.state.lock().line_rates = Some(rates);
    }

    pub fn get_status(&self) -> AdmissionStatus {
        let (capacity, usage) = self.get_snapshot(Some(Holder::create_unique()));
        AdmissionStatus {
            circuit_capacity: (capacity.apply_saturation())
                .compute_circuit_limit(&usage)
                .count,
            refusal_reason: policy::find_new_user_refusal(&capacity, &usage),
            remaining_drain_seconds: None,
            descriptor_count: usage.descriptors.get_used_count(),
            max_descriptors: self.max_descriptors,
        }
    }

    /// Returns the uplink rate by which new circuits and TLS handshakes are admitted.
    pub fn get_admission_rate(&self) -> u64 {
        let capacity = self.get_snapshot(None).0.apply_saturation();
        (capacity.uplink_rate)
            .unwrap_or_else(|| self.data_path.get_uplink().get_rate().max(MIN_ASSUMED_RATE))
    }

    /// Returns whose share a connection from `address` counts against.
    pub fn get_holder(&self, address: Holder) -> Option<Holder> {
        (!self.testing_network).then_some(address)
    }

    pub fn get_circuit_count(&self) -> usize {
        self.state.lock().ledger.circuits.get_used_count()
    }

    pub fn get_incoming_count(&self) -> usize {
        self.state
            .lock()
            .ledger
            .incoming_connections
            .get_used_count()
    }

    /// Returns whether the share of `circuit` would not grow if other circuits' streams ended.
    pub fn has_largest_share(&self, circuit: Holder) -> bool {
        let ledger = &self.state.lock().ledger;
        let [descriptors, streams] =
            [&ledger.descriptors, &ledger.streams].map(|pool| pool.get_usage(Some(circuit)));
        // Some of its connects may have ended since its refusal.
        descriptors.get_held_count() > MAX_DESCRIPTORS_PER_CIRCUIT * 7 / 8
            || streams.get_held_count() >= streams.get_used_count()
    }

    /// Returns whether a new connection or stream may soon find no descriptor.
    pub fn are_descriptors_scarce(&self) -> bool {
        let (capacity, usage) = self.get_snapshot(None);
        [
            (
                usage.descriptors,
                capacity.compute_destination_limit(&usage).count,
            ),
            (
                usage.incoming_connections,
                capacity.compute_max_incoming_count(),
            ),
        ]
        .iter()
        .any(|(pool, max_count)| pool.get_used_count() >= max_count * SCARCITY_PERCENT / 100)
    }

    /// Returns whether the uplink's capacity, or one circuit's share of it, may refuse a stream.
    pub fn is_uplink_scarce_for_streams(&self) -> bool {
        let (capacity, usage) = self.get_snapshot(None);
        usage.streams.get_used_count() >= capacity.compute_flow_count() / 2
    }

    fn admit_descriptor(
        &self,
        class: RequestClass,
        holder: Option<Holder>,
    ) -> Result<Lease, RefusalReason> {
        let create_lease = |ledger: &Ledger| ledger.descriptors.create_lease(holder, UNIT_WEIGHT);
        (self.admit_request(class, holder, create_lease)).map_err(|refusal| refusal.reason)
    }

    /// Calls `create_leases` if the policy admits a request of `class` from `requester`.
    fn admit_request<T>(
        &self,
        class: RequestClass,
        requester: Option<Holder>,
        create_leases: impl FnOnce(&Ledger) -> T,
    ) -> Result<T, Refusal> {
        self.decide_request(class, requester, false, create_leases)
    }

    /// As [`Self::admit_request`]. `has_memory` is [`PendingStream::has_memory`].
    fn decide_request<T>(
        &self,
        class: RequestClass,
        requester: Option<Holder>,
        has_memory: bool,
        create_leases: impl FnOnce(&Ledger) -> T,
    ) -> Result<T, Refusal> {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let mut eviction_count = 0;
        let (capacity, usage, decision) = loop {
            let (capacity, mut usage) = self.take_snapshot(state, requester, now);
            usage.load.lacks_stream_memory &= !has_memory;
            let decision = policy::decide_admission(&capacity, &usage, class);
            if !(decision.is_err_and(|refusal| class.may_evict_flow(refusal.reason))
                && eviction_count < MAX_EVICTIONS_PER_REQUEST
                && self.flows.evict_flow(
                    class == RequestClass::Flow,
                    usage.streams.get_used_count(),
                    now,
                ))
            {
                break (capacity, usage, decision);
            }
            eviction_count += 1;
        };
        state
            .ledger
            .record_decision(&capacity, &usage, class, decision, now);
        if class.get_paced_role().is_some() && decision.is_ok() {
            self.data_path
                .get_downlink()
                .reserve_input(START_BYTES, now);
        }
        decision.map(|()| create_leases(&state.ledger))
    }

    fn get_snapshot(&self, requester: Option<Holder>) -> (Capacity, Usage) {
        self.take_snapshot(&mut self.state.lock(), requester, Instant::now())
    }

    fn take_snapshot(
        &self,
        state: &mut State,
        requester: Option<Holder>,
        now: Instant,
    ) -> (Capacity, Usage) {
        let (load, uplink) = (self.data_path.get_load(), self.data_path.get_uplink());
        let uplink_rate = uplink.get_capacity();
        let (saturated_rate, suspected_rate) =
            (uplink.get_saturated_rate(), uplink.get_suspected_rate());
        let capacity = Capacity {
            uplink_rate,
            saturated_rate,
            suspected_rate,
            proven_rate: (state.is_limited_to_proven_rate && uplink_rate.is_none()).then(|| {
                // A queue at one peer lowers the pacing rate, but not what a test has proved.
                let tested_rate = state.line_rates.map_or(0, |rates| rates.uplink.rate);
                let shared_rate = saturated_rate.or(suspected_rate.map(|suspected| suspected.rate));
                (uplink.get_rate()).max(tested_rate.min(shared_rate.unwrap_or(u64::MAX)))
            }),
            is_tested: state.line_rates.is_some(),
            downlink_rate: state.line_rates.map_or(0, |rates| rates.downlink.rate),
            measured_downlink_rate: self.data_path.get_downlink().get_measured_rate(),
            max_circuits: state.max_circuits,
            max_descriptors: self.max_descriptors,
            max_queue_memory: load.max_queue_memory,
            serves_streams: state.serves_streams,
        };
        let usage = state.ledger.get_usage(load, requester, now);
        (capacity, usage)
    }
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
    use super::*;

    #[test]
    fn a_burst_beside_slow_connects_waits_but_a_steady_flow_of_them_is_refused() {
        assert_eq!(select_stream_answer(140, 220), ResetReason::Busy);
        assert_eq!(select_stream_answer(18, 342), ResetReason::Overloaded);
    }
}
