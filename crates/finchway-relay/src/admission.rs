//! Decides whether a node has room for another connection, circuit or stream.
//!
//! Every decision is a few counter comparisons, so that the data-path thread can refuse a circuit
//! in the event loop iteration in which the request arrives.

mod pool;
mod rules;

use finchway_protocol::reason::RefusalReason;
use finchway_transport::{
    DataPath,
    listener::{RESERVED_DESCRIPTORS, read_descriptor_limit},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::pool::{Holder, Lease, Pool};
use self::rules::Resources;
use crate::DaemonError;

const MIN_DESCRIPTOR_LIMIT: usize = 64;
/// A typical relay has up to 7,000 links.
const RECOMMENDED_DESCRIPTOR_LIMIT: usize = 16_384;

/// A client needs one; the rest is for clients behind one NAT and relays on one host.
const MAX_CONNECTIONS_PER_ADDRESS: usize = 128;

/// Two per stream of a full circuit, and half as many again for cancelled requests.
const MAX_DESCRIPTORS_PER_CIRCUIT: usize = 3 * finchway_transport::MAX_STREAMS_PER_CIRCUIT;

/// Holds a burst of 1,000 requests from one client, and takes one thread about 0.1 s.
const MAX_HANDSHAKE_BACKLOG: usize = 1280;

/// Resume attempts beyond one per stream, for racing builds and for streams that have just closed.
const SPARE_RESUME_ATTEMPTS: usize = 128;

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
    pub resume_attempt: Option<Lease>,
}

pub struct Admission {
    data_path: DataPath,
    max_circuits: Mutex<Option<usize>>,
    /// The result of the latest uplink test. It applies while the estimator has no capacity.
    tested_bound: Mutex<UplinkBound>,
    max_descriptors: usize,
    testing_network: bool,
    circuits: Pool,
    handshakes: Pool,
    resume_attempts: Pool,
    descriptors: Pool,
}

impl Admission {
    /// All nodes of a `testing_network` may share one address.
    pub fn new(
        data_path: DataPath,
        max_circuits: Option<usize>,
        testing_network: bool,
    ) -> Result<Self, DaemonError> {
        let max_descriptors = check_descriptor_limit()? - RESERVED_DESCRIPTORS;
        Ok(Self {
            data_path,
            max_circuits: Mutex::new(max_circuits),
            tested_bound: Mutex::new(UplinkBound::AtLeast(0)),
            max_descriptors,
            testing_network,
            circuits: Pool::default(),
            handshakes: Pool::default(),
            resume_attempts: Pool::default(),
            descriptors: Pool::default(),
        })
    }

    /// Circuits above a lowered limit stay open.
    pub fn set_max_circuits(&self, max_circuits: Option<usize>) {
        *self.max_circuits.lock() = max_circuits;
    }

    pub fn set_tested_bound(&self, bound: UplinkBound) {
        *self.tested_bound.lock() = bound;
    }

    pub fn get_uplink_bound(&self) -> UplinkBound {
        let uplink = self.data_path.get_uplink();
        match (uplink.get_capacity(), *self.tested_bound.lock()) {
            (Some(rate), _) => UplinkBound::Capacity(rate),
            (None, UplinkBound::Capacity(rate)) => {
                UplinkBound::Capacity(rate.max(uplink.get_rate()))
            }
            (None, UplinkBound::AtLeast(rate)) => UplinkBound::AtLeast(rate.max(uplink.get_rate())),
        }
    }

    pub fn admit_circuit(&self, holder: Option<Holder>) -> Result<CircuitLeases, RefusalReason> {
        let resources = self.get_resources();
        if let Some(reason) = resources.find_overload() {
            return Err(reason);
        }
        let acquire_from = |pool: &Pool, (capacity, reason)| {
            pool.acquire_lease(holder, capacity, usize::MAX)
                .map_err(|shortage| shortage.to_reason(reason))
        };
        let backlog_limit = (MAX_HANDSHAKE_BACKLOG, RefusalReason::HandshakeBacklog);
        Ok(CircuitLeases {
            circuit: acquire_from(&self.circuits, resources.compute_circuit_capacity())?,
            handshake: acquire_from(&self.handshakes, backlog_limit)?,
            resume_attempt: None,
        })
    }

    /// Admits a circuit to a full node for one of its streams, which have nowhere else to go. Other
    /// clients may have taken the slot of the lost circuit, so not even `max_circuits` applies.
    pub fn admit_resume_attempt(&self) -> Option<CircuitLeases> {
        let max_attempts = self.data_path.get_load().stream_count + SPARE_RESUME_ATTEMPTS;
        let acquire_from =
            |pool: &Pool, capacity| pool.acquire_lease(None, capacity, capacity).ok();
        Some(CircuitLeases {
            circuit: acquire_from(&self.circuits, usize::MAX)?,
            handshake: acquire_from(&self.handshakes, MAX_HANDSHAKE_BACKLOG)?,
            resume_attempt: Some(acquire_from(&self.resume_attempts, max_attempts)?),
        })
    }

    /// Returns whose share a connection from `address` counts against.
    pub fn get_holder(&self, address: Holder) -> Option<Holder> {
        (!self.testing_network).then_some(address)
    }

    /// Takes a descriptor for a connection from `address`.
    pub fn admit_connection(&self, address: Holder) -> Result<Lease, RefusalReason> {
        let (capacity, reason) = self.get_resources().compute_incoming_capacity();
        let holder = self.get_holder(address);
        self.descriptors
            .acquire_lease(holder, capacity, MAX_CONNECTIONS_PER_ADDRESS)
            .map_err(|shortage| shortage.to_reason(reason))
    }

    /// Takes a descriptor for a connection to a listed relay.
    pub fn admit_outgoing_link(&self) -> Option<Lease> {
        let (capacity, _) = self.get_resources().compute_link_capacity();
        self.descriptors
            .acquire_lease(None, capacity, capacity)
            .ok()
    }

    /// Takes a descriptor for a connection to an address that the client of `circuit` chose.
    pub fn admit_destination(&self, circuit: Holder) -> Option<Lease> {
        let (capacity, reason) = self.get_resources().compute_stream_capacity();
        self.descriptors
            .acquire_lease(Some(circuit), capacity, MAX_DESCRIPTORS_PER_CIRCUIT)
            .inspect_err(|shortage| self.data_path.count_refusal(shortage.to_reason(reason)))
            .ok()
    }

    pub fn get_circuit_count(&self) -> usize {
        self.circuits.get_used_count()
    }

    /// Returns the uplink rate, in bytes per second, that the open circuits need if all of them wake.
    pub fn compute_required_rate(&self) -> u64 {
        self.get_circuit_count() as u64 * rules::UPLINK_RATE_PER_CIRCUIT
    }

    pub fn get_status(&self) -> AdmissionStatus {
        let resources = self.get_resources();
        let (circuit_capacity, reason) = resources.compute_circuit_capacity();
        let (incoming_capacity, incoming_reason) = resources.compute_incoming_capacity();
        let refusal_reason = resources
            .find_overload()
            .or((resources.circuit_count >= circuit_capacity).then_some(reason))
            .or((resources.descriptor_count >= incoming_capacity).then_some(incoming_reason));
        AdmissionStatus {
            circuit_capacity,
            refusal_reason,
            descriptor_count: resources.descriptor_count,
            max_descriptors: self.max_descriptors,
        }
    }

    fn get_resources(&self) -> Resources {
        let mut load = self.data_path.get_load();
        if load.uplink_capacity.is_none()
            && let UplinkBound::Capacity(rate) = self.get_uplink_bound()
        {
            load.uplink_capacity = Some(rate);
        }
        Resources {
            load,
            circuit_count: self.get_circuit_count(),
            descriptor_count: self.descriptors.get_used_count(),
            max_descriptors: self.max_descriptors,
            max_circuits: *self.max_circuits.lock(),
        }
    }
}

fn check_descriptor_limit() -> Result<usize, DaemonError> {
    let limit = read_descriptor_limit();
    if limit < MIN_DESCRIPTOR_LIMIT {
        return Err(DaemonError::DescriptorLimit {
            limit,
            minimum: MIN_DESCRIPTOR_LIMIT,
        });
    }
    if limit < RECOMMENDED_DESCRIPTOR_LIMIT {
        tracing::warn!(
            "the file descriptor limit of {limit} restricts the number of links and streams; raise \
             it to at least {RECOMMENDED_DESCRIPTOR_LIMIT} with `ulimit -n` or LimitNOFILE"
        );
    }
    Ok(limit)
}
