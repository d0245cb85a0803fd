//! What a node has, and how many circuits, streams and sockets fit into it.
//!
//! `docs/limits.md` lists the rules, and `journal/admission.md` has the measurements behind them.

use finchway_protocol::reason::RefusalReason;
use finchway_scheduler::SuspectedRate;
use finchway_transport::{CIRCUIT_STATE_BYTES, LINK_STATE_BYTES, STREAM_STATE_BYTES};

use super::ledger::Usage;

/// Seven small cells a second. If every circuit wakes at once, the requests, the ACKs to their
/// destinations and a first cell each still cross three hops within a second.
pub const UPLINK_RATE_PER_CIRCUIT: u64 = 3584;

/// Where tests have given only a lower bound of the capacity, circuits may need this share of it.
const UNMEASURED_RATE_PERCENT: u64 = 125;

/// 10 Mbit/s. A lower rate would delay bursts that nearly every relay can serve.
pub const MIN_ASSUMED_RATE: u64 = 1_250_000;

/// A full uplink that carries less than this share of its capacity has slowed. The capacity follows only gradually.
const OUTDATED_CAPACITY_PERCENT: u64 = 70;

/// Between the 70% at which windows stop growing and the 100% at which circuits are torn down.
const CIRCUIT_MEMORY_PERCENT: u64 = 85;

/// The rest is for links to next hops, so that connected clients can still build and resume.
const INCOMING_LINK_PERCENT: usize = 85;

/// Incoming connections thus cannot take all the descriptors that streams may use.
const FAR_END_INCOMING_PERCENT: usize = 50;

/// Below the limits for circuits, or detached streams could prevent their own resumption.
const STREAM_DESCRIPTOR_PERCENT: usize = 75;
const STREAM_MEMORY_PERCENT: u64 = 80;

/// What a datagram flow's buffers hold without spare memory: about three full datagrams in its socket,
/// and four in this process. Those of all flows take at most this share.
pub const MIN_FLOW_BUFFER_BYTES: usize = 16 * 1024;
const FLOW_MEMORY_PERCENT: u64 = 25;

/// Each flow has a task, and an eviction compares all of them.
const MAX_DATAGRAM_FLOWS: u64 = 1024;

/// The number of units that may be in use, and the reason for refusing one more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limit {
    pub count: usize,
    pub reason: RefusalReason,
}

impl Limit {
    pub const fn new(count: usize, reason: RefusalReason) -> Self {
        Self { count, reason }
    }

    /// Returns the lower limit, or `self` if they are equal.
    fn select_lower(self, other: Self) -> Self {
        if other.count < self.count {
            other
        } else {
            self
        }
    }
}

/// A node's resources at one instant. Rates are in bytes per second.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// The uplink's measured or configured rate, once there is one.
    pub uplink_rate: Option<u64>,
    /// The throughput of an uplink that is full, whose `uplink_rate` may be unknown or outdated.
    pub saturated_rate: Option<u64>,
    /// The rate of a recent queue in the uplink. It limits low-rate traffic before the uplink is full.
    pub suspected_rate: Option<SuspectedRate>,
    /// A lower bound of a relay's uplink, while there is no `uplink_rate`.
    pub proven_rate: Option<u64>,
    /// A test of the line has given `proven_rate`, so the line may be no faster.
    pub is_tested: bool,
    /// What the downlink has carried in tests or under load, or zero.
    pub downlink_rate: u64,
    /// The limit on input, once the downlink has held a queue.
    pub measured_downlink_rate: Option<u64>,
    pub max_circuits: Option<usize>,
    pub max_descriptors: usize,
    pub max_queue_memory: u64,
    /// The node is an exit or an endpoint.
    pub serves_streams: bool,
}

/// Returns how many of the `max_descriptors` that a node has for connections its streams may take.
pub fn compute_stream_descriptors(max_descriptors: usize) -> usize {
    max_descriptors * STREAM_DESCRIPTOR_PERCENT / 100
}

impl Capacity {
    /// Returns the capacity for new users: `saturated_rate` replaces an `uplink_rate` far above it.
    pub fn apply_saturation(self) -> Self {
        Self {
            uplink_rate: self.find_slowed_rate().or(self.uplink_rate),
            ..self
        }
    }

    /// Returns the capacity for admitted streams, whose backlog after a fault may be what fills the uplink.
    pub fn ignore_saturation(self) -> Self {
        Self {
            saturated_rate: None,
            suspected_rate: None,
            ..self
        }
    }

    /// Returns `saturated_rate` if it is so far below `uplink_rate` that the line has slowed.
    pub fn find_slowed_rate(&self) -> Option<u64> {
        (self.saturated_rate)
            .filter(|&rate| self.uplink_rate.is_some() && self.is_below_capacity(rate))
    }

    /// Returns whether an uplink that carries only `rate` is far slower than `uplink_rate`, or has none.
    pub fn is_below_capacity(&self, rate: u64) -> bool {
        (self.uplink_rate).is_none_or(|capacity| rate < capacity / 100 * OUTDATED_CAPACITY_PERCENT)
    }

    /// Returns whether `circuit_count` circuits need more than an unmeasured uplink has delivered.
    pub fn requires_uplink_test(&self, circuit_count: usize) -> bool {
        let required_rate = circuit_count as u64 * UPLINK_RATE_PER_CIRCUIT;
        let min_rate = MIN_ASSUMED_RATE * u64::from(!self.is_tested);
        (self.proven_rate)
            .is_some_and(|rate| required_rate * 100 / UNMEASURED_RATE_PERCENT > rate.max(min_rate))
    }

    /// Returns the capacity, or else the lower bound that a test has given.
    pub fn get_known_rate(&self) -> Option<u64> {
        (self.uplink_rate).or(self.proven_rate.filter(|_| self.is_tested))
    }

    /// Like [`Self::compute_flow_count`], by [`Self::get_known_rate`].
    pub fn compute_known_flow_count(&self) -> usize {
        (self.get_known_rate()).map_or(usize::MAX, |rate| (rate / UPLINK_RATE_PER_CIRCUIT) as usize)
    }

    /// Returns for how many circuits, and how many streams, the uplink has room.
    pub fn compute_flow_count(&self) -> usize {
        (self.uplink_rate).map_or(usize::MAX, |rate| (rate / UPLINK_RATE_PER_CIRCUIT) as usize)
    }

    /// Returns how many datagram flows an exit may have.
    pub fn compute_datagram_flow_limit(&self) -> usize {
        let flow_bytes = MIN_FLOW_BUFFER_BYTES as u64 + STREAM_STATE_BYTES;
        let count = self.max_queue_memory / 100 * FLOW_MEMORY_PERCENT / flow_bytes;
        count.clamp(1, MAX_DATAGRAM_FLOWS) as usize
    }

    /// Returns the limit on circuits, without any reserve.
    pub fn compute_circuit_limit(&self, usage: &Usage) -> Limit {
        let socket_bytes = usage.descriptors.get_used_count() as u64 * LINK_STATE_BYTES;
        let available_bytes =
            self.compute_available_memory(usage, CIRCUIT_MEMORY_PERCENT, socket_bytes);
        // A standby counts as a tenth of a circuit, but needs the memory of a whole one.
        let uncounted_circuits = usage.circuits.lease_count - usage.circuits.get_used_count();
        let by_memory =
            ((available_bytes / CIRCUIT_STATE_BYTES) as usize).saturating_sub(uncounted_circuits);
        let max_circuits = self.max_circuits.unwrap_or(usize::MAX);
        Limit::new(max_circuits, RefusalReason::MaxCircuits)
            .select_lower(Limit::new(
                self.compute_flow_count(),
                RefusalReason::Bandwidth,
            ))
            .select_lower(Limit::new(by_memory, RefusalReason::Memory))
    }

    /// Returns the limit on descriptors for a link that this node opens.
    pub fn compute_link_limit(&self) -> Limit {
        compute_socket_limit(self.max_queue_memory, self.max_descriptors)
    }

    /// Returns the limit on descriptors for a connection that a peer has opened.
    pub fn compute_incoming_limit(&self) -> Limit {
        let limit = self.compute_link_limit();
        Limit::new(limit.count * INCOMING_LINK_PERCENT / 100, limit.reason)
    }

    /// Returns the limit on descriptors for a connection to a destination.
    pub fn compute_destination_limit(&self, usage: &Usage) -> Limit {
        if usage.load.lacks_stream_memory {
            return Limit::new(0, RefusalReason::Memory);
        }
        let circuit_bytes = usage.circuits.lease_count as u64 * CIRCUIT_STATE_BYTES;
        compute_socket_limit(
            self.compute_available_memory(usage, STREAM_MEMORY_PERCENT, circuit_bytes),
            compute_stream_descriptors(self.max_descriptors),
        )
    }

    /// Returns how many connections that peers have opened the node may hold.
    pub fn compute_max_incoming_count(&self) -> usize {
        let percent = if self.serves_streams {
            FAR_END_INCOMING_PERCENT
        } else {
            100
        };
        self.max_descriptors * percent / 100
    }

    /// The callers count each descriptor as a link, so this adds the difference for open streams.
    fn compute_available_memory(&self, usage: &Usage, percent: u64, state_bytes: u64) -> u64 {
        (self.max_queue_memory / 100 * percent
            + usage.load.stream_count as u64 * (LINK_STATE_BYTES - STREAM_STATE_BYTES))
            .saturating_sub(usage.load.queue_memory + state_bytes)
    }
}

fn compute_socket_limit(memory_bytes: u64, descriptor_count: usize) -> Limit {
    let by_memory = (memory_bytes / LINK_STATE_BYTES) as usize;
    Limit::new(descriptor_count, RefusalReason::Descriptors)
        .select_lower(Limit::new(by_memory, RefusalReason::Memory))
}
