//! The admission decision: a pure function of a node's capacity, its usage and the request's class.

#[cfg(test)]
mod tests;

use std::time::Duration;

use finchway_protocol::{frame::CircuitPurpose, hop::HopRole, reason::RefusalReason};
use finchway_scheduler::priority::MAX_LOW_RATE_PERCENT;

use super::{
    capacity::{Capacity, Limit, UPLINK_RATE_PER_CIRCUIT},
    ledger::{MAX_BURST_DURATION, START_DURATION, Usage},
    pool::{Holder, PoolUsage, TENTH_WEIGHT, UNIT_WEIGHT},
};

/// A client needs one; the rest is for clients behind one NAT and relays on one host.
const MAX_CONNECTIONS_PER_ADDRESS: usize = 128;

/// An exit needs one; the rest is for several exits at one address, and for links that they have lost.
const MAX_LOW_PORT_CONNECTIONS: usize = 16;

/// Beyond its address's limit. A relay needs one, and its earlier links may not have timed out yet.
const MAX_RESERVED_LINKS_PER_RELAY: usize = 4;

/// Two per stream of a full circuit, and half as many again for cancelled requests.
pub const MAX_DESCRIPTORS_PER_CIRCUIT: usize = 3 * finchway_transport::MAX_STREAMS_PER_CIRCUIT;

/// Holds a burst of 1,000 requests from one client, and takes one thread about 0.1 s.
const HANDSHAKE_LIMIT: Limit = Limit::new(1280, RefusalReason::HandshakeBacklog);

/// Resume attempts beyond one per stream, for racing builds and for streams that have just closed.
const SPARE_RESUME_ATTEMPTS: usize = 128;

/// Capacity that new users cannot take, so that each admitted circuit can have a standby.
const STANDBY_RESERVE_PERCENT: usize = 10;
/// The same for streams that move, because their old circuits count until they are torn down.
const MOVE_RESERVE_PERCENT: usize = 50;

/// The low-rate traffic of a new circuit's first second: its build, a standby's, a spare's, and an exchange.
pub const START_BYTES: u64 = 10_000;
/// The low-rate load that a new circuit is assumed to add, in bytes per second. With 3,584, a burst of
/// chats that did not fit added 170 to 220 ms to admitted ones, instead of 50 to 80.
const ASSUMED_SESSION_RATE: u64 = 5000;
/// On a full line, the circuits that are starting may exceed those of the previous second by this share of
/// the capacity, because bulk yields only after a round trip or more.
const START_INCREASE_SHARE: f64 = 0.02;
/// An idle downlink takes this much more. Without a bound, a crowd overflowed its FIFO, and added seconds
/// to admitted chat. With 0.3, 40 downloads at 10 Mbit/s met refusals.
const IDLE_START_SHARE: f64 = 0.6;
/// A crowd meets its guards first. With 0.6 there, admitted chat gained 0.4 to 0.6 s instead of 0.1.
const IDLE_GUARD_START_SHARE: f64 = 0.3;
/// While a burst that fits waits, this share of the capacity starts evenly in each second, and the
/// reservations of those starts displace bulk. With 0.8, admitted chat gained 50 to 100 ms.
const RAMP_SHARE: f64 = 0.35;
/// The size of a crowd shows within about this time.
const RAMP_DELAY: Duration = Duration::from_millis(200);
/// A page that opens this many circuits waits at no node.
const MIN_STARTING_COUNT: usize = 6;
/// A client's share of a guard's starts. With a single start as the share, 40 clients with 21 requests each
/// were not recognized as a crowd, and added 2 s to admitted chat.
const START_SHARE_DIVISOR: usize = 16;
/// The limit on low-rate traffic in a crowd, with `START_BYTES` for each starting circuit. Half of a
/// chat's bytes are overhead, so at 35% a full uplink lost over a fifth of its goodput.
const CROWD_LOW_RATE_PERCENT: u64 = 28;

/// A cell waits for about one event loop iteration to be read and for another to be written.
const MAX_EVENT_LOOP_LAG: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestClass {
    Circuit(CircuitRequest),
    /// A standby in `role` starts to count as a whole circuit.
    Activation {
        role: HopRole,
    },
    /// A spare or idle circuit in `role` gets a new stream, and counts as a whole circuit again.
    Readmission {
        role: HopRole,
    },
    /// A circuit to a full far end, on which a stream can only resume. The streams have nowhere else
    /// to go, and other clients may have taken their lost circuit's slot, so not even `max_circuits` applies.
    ResumeAttempt,
    /// A resume attempt at an exit becomes an ordinary circuit to an endpoint.
    ForwardedMove,
    Stream,
    /// The stream of a datagram flow.
    Flow,
    /// One more socket, for an address that a circuit's client chose.
    Destination,
    /// See [`RequestClass::for_connection`].
    IncomingConnection {
        max_per_holder: usize,
    },
    /// A connection to a listed relay.
    OutgoingLink,
    MonitorConnection,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CircuitRequest {
    pub purpose: CircuitPurpose,
    /// This node's role in the circuit.
    pub role: HopRole,
    /// The peer is one of the operator's own processes, and its link does not cross the uplink.
    pub is_loopback: bool,
}

impl CircuitRequest {
    /// Returns whether the peer gets only a share of the circuits and handshakes. Only a guard can tell
    /// clients apart: limiting a relay's share would refuse all the clients behind that relay.
    pub fn has_peer_share(&self) -> bool {
        self.role == HopRole::Guard
    }

    pub fn get_weight(&self) -> usize {
        match self.is_standby() {
            true => TENTH_WEIGHT,
            false => UNIT_WEIGHT,
        }
    }

    /// A hidden service's listening circuit is as idle as a standby.
    fn is_standby(&self) -> bool {
        self.purpose == CircuitPurpose::Standby || self.role == HopRole::Gateway
    }
}

impl RequestClass {
    /// Returns the class of an incoming connection that counts against `holder`.
    pub fn for_connection(holder: Holder) -> Self {
        let max_per_holder = match holder {
            Holder::Relay(_) => MAX_RESERVED_LINKS_PER_RELAY,
            Holder::LowPorts(..) => MAX_LOW_PORT_CONNECTIONS,
            _ => MAX_CONNECTIONS_PER_ADDRESS,
        };
        Self::IncomingConnection { max_per_holder }
    }

    /// Returns the node's role if this is a new user's circuit, whose start is paced. Standbys and moves
    /// follow admitted streams, and a far end could refuse a spare only by rejecting its stream.
    pub fn get_paced_role(self) -> Option<HopRole> {
        match self {
            Self::Circuit(request) => (matches!(
                request.purpose,
                CircuitPurpose::Normal | CircuitPurpose::Excess
            ) && !request.is_loopback)
                .then_some(request.role),
            Self::Readmission { role } => role.is_guard_or_middle().then_some(role),
            _ => None,
        }
    }

    /// Returns whether the end of a datagram flow frees what this request lacks for `reason`.
    pub fn may_evict_flow(self, reason: RefusalReason) -> bool {
        use RefusalReason::{Descriptors, Memory, PeerShare, Streams};
        matches!(reason, Streams | Descriptors | Memory)
            || (reason == PeerShare && matches!(self, Self::Stream | Self::Flow))
    }

    /// Returns whether this asks a guard or middle for a slot for moving streams, which it cannot verify.
    pub fn is_unverified_move(self) -> bool {
        match self {
            Self::Circuit(request) => {
                request.purpose == CircuitPurpose::Resume && request.role.is_guard_or_middle()
            }
            Self::Activation { role } => role.is_guard_or_middle(),
            _ => false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub reason: RefusalReason,
    pub scope: RefusalScope,
}

/// Which check has failed, where the caller acts on that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefusalScope {
    /// A guard or middle has no slot within `max_circuits`.
    Slot,
    /// A stream lacks something that it needs in order to connect, and that pending connects release.
    Connect,
    /// A burst of new users, and not only the requester, has to wait.
    Pace,
    Other,
}

impl RefusalScope {
    fn to_refusal(self, reason: RefusalReason) -> Refusal {
        Refusal {
            reason,
            scope: self,
        }
    }
}

impl From<RefusalReason> for Refusal {
    fn from(reason: RefusalReason) -> Self {
        RefusalScope::Other.to_refusal(reason)
    }
}

/// Decides whether a node with `capacity` and `usage` has room for one request of `class`.
pub fn decide_admission(
    capacity: &Capacity,
    usage: &Usage,
    class: RequestClass,
) -> Result<(), Refusal> {
    let usage = &match class {
        RequestClass::Circuit(request) if request.purpose == CircuitPurpose::Excess => *usage,
        _ => usage.ignore_excess_load(),
    };
    match class {
        RequestClass::Circuit(request) => decide_circuit(capacity, usage, request)?,
        RequestClass::Activation { role } => {
            if role.is_guard_or_middle() {
                check_slot(capacity, usage, class)?;
            }
            let limit = compute_class_limit(capacity, usage, class);
            (usage.circuits).check_room(UNIT_WEIGHT - TENTH_WEIGHT, limit, limit.count)?;
        }
        RequestClass::Readmission { role } => decide_readmission(capacity, usage, role)?,
        RequestClass::ResumeAttempt => {
            let max_count = usage.load.stream_count + SPARE_RESUME_ATTEMPTS;
            let limit = Limit::new(max_count, RefusalReason::MaxCircuits);
            (usage.handshakes.ignore_holder()).check_unit(HANDSHAKE_LIMIT)?;
            usage.resume_attempts.ignore_holder().check_unit(limit)?;
            usage.new_resume_attempts.check_unit(limit)?;
        }
        RequestClass::ForwardedMove => {
            let limit = compute_class_limit(capacity, usage, class);
            // The request's own circuit is still among the attempts.
            let circuit_count = (usage.circuits.get_used_count() + 1)
                .saturating_sub(usage.resume_attempts.get_used_count());
            if limit.reason == RefusalReason::Memory || circuit_count > limit.count {
                return Err(limit.reason.into());
            }
        }
        RequestClass::Stream | RequestClass::Flow => decide_stream(capacity, usage)?,
        RequestClass::Destination => check_destination(capacity, usage, usage.descriptors)?,
        RequestClass::IncomingConnection { max_per_holder } => {
            let limit = capacity.compute_incoming_limit();
            (usage.descriptors).check_room(UNIT_WEIGHT, limit, max_per_holder)?;
            let max_count = capacity.compute_max_incoming_count();
            let limit = Limit::new(max_count, RefusalReason::Descriptors);
            (usage.incoming_connections).check_room(UNIT_WEIGHT, limit, max_per_holder)?;
        }
        RequestClass::OutgoingLink => usage
            .descriptors
            .check_unit(capacity.compute_link_limit())?,
        // It must not take a descriptor that is reserved for links.
        RequestClass::MonitorConnection => {
            (usage.descriptors).check_unit(capacity.compute_destination_limit(usage))?
        }
    }
    Ok(())
}

/// Returns why a new user would be refused a circuit, a connection or a stream, if it would be.
pub fn find_new_user_refusal(capacity: &Capacity, usage: &Usage) -> Option<RefusalReason> {
    let circuit = RequestClass::Circuit(CircuitRequest {
        purpose: CircuitPurpose::Normal,
        role: HopRole::Guard,
        is_loopback: false,
    });
    let connection = RequestClass::IncomingConnection {
        max_per_holder: MAX_CONNECTIONS_PER_ADDRESS,
    };
    [circuit, connection]
        .into_iter()
        .chain(capacity.serves_streams.then_some(RequestClass::Stream))
        .filter_map(|class| decide_admission(capacity, usage, class).err())
        .map(|refusal| refusal.reason)
        .min_by_key(|reason| reason.is_momentary())
}

/// The table of reserves: returns the limit on circuits, raised by the reserve that `class` may use.
fn compute_class_limit(capacity: &Capacity, usage: &Usage, class: RequestClass) -> Limit {
    use RequestClass::{Activation, Circuit, ForwardedMove};

    let Limit { count, reason } = capacity.compute_circuit_limit(usage);
    let [for_standbys, for_moves] = [STANDBY_RESERVE_PERCENT, MOVE_RESERVE_PERCENT]
        .map(|percent| (count * percent).div_ceil(100));
    // All streams of a far end may move at once, and no other node can take them.
    let for_own_streams = usage.load.stream_count.min(count);
    let lacks_memory = reason == RefusalReason::Memory;
    let reserve = match class {
        // An activation needs no further memory, so it has a reserve even when that is the limit.
        Activation { role } if role.is_guard_or_middle() => for_moves,
        // An exit cannot count the streams that it forwards to an endpoint.
        Activation {
            role: HopRole::Exit,
        } if !lacks_memory => for_own_streams.max(for_moves),
        Activation { .. } => for_own_streams,
        _ if lacks_memory => 0,
        ForwardedMove => for_moves,
        Circuit(_) if class.is_unverified_move() => for_moves,
        Circuit(request) if request.is_standby() => for_standbys,
        // Standbys that fit their reserve take no room from new users.
        _ => for_standbys.min(usage.circuits.get_fractional_count()),
    };
    // Anybody can hold resume attempts, so they must not lock out the clients of a private endpoint.
    let uncounted_attempts = match class {
        Circuit(CircuitRequest {
            role: HopRole::Endpoint,
            ..
        }) if !lacks_memory => usage.new_resume_attempts.get_used_count(),
        _ => 0,
    };
    Limit::new(count + reserve + uncounted_attempts, reason)
}

fn decide_circuit(
    capacity: &Capacity,
    usage: &Usage,
    request: CircuitRequest,
) -> Result<(), Refusal> {
    let capacity = &match request.purpose {
        CircuitPurpose::Normal | CircuitPurpose::Service | CircuitPurpose::Excess => {
            capacity.apply_saturation()
        }
        _ => capacity.ignore_saturation(),
    };
    if let Some(reason) = find_overload(capacity, usage) {
        return Err(reason.into());
    }
    let class = RequestClass::Circuit(request);
    if !request.is_standby() {
        if request.role.is_guard_or_middle() {
            check_slot(capacity, usage, class)?;
        } else if usage.streams.get_used_count() >= capacity.compute_flow_count() {
            return Err(RefusalReason::Streams.into());
        }
    }
    let [circuits, handshakes] =
        [usage.circuits, usage.handshakes].map(|pool| match request.has_peer_share() {
            true => pool,
            false => pool.ignore_holder(),
        });
    let limit = compute_class_limit(capacity, usage, class);
    circuits.check_room(request.get_weight(), limit, limit.count)?;
    let circuit_count = circuits.add_lease(request.get_weight()).get_used_count();

    // The backlog drains within a second, and an authorized client's circuits leave their share within
    // a round trip, so both refusals are momentary even for a peer at its share.
    let mut result = handshakes.check_unit(HANDSHAKE_LIMIT);
    if request.role == HopRole::Endpoint {
        // The peer gets only a share of the circuits that are free.
        let unauthorized = usage.unauthorized_circuits;
        let max_count =
            unauthorized.get_used_count() + 1 + limit.count.saturating_sub(circuit_count);
        result = result.and(unauthorized.check_unit(Limit::new(max_count, limit.reason)));
    }
    result.map_err(|_| RefusalReason::HandshakeBacklog)?;

    let may_wait = !request.is_loopback && request.purpose != CircuitPurpose::Resume;
    if may_wait && capacity.requires_uplink_test(circuit_count) {
        return Err(RefusalReason::UplinkTest.into());
    }
    check_pace(capacity, usage, class)
}

fn decide_readmission(capacity: &Capacity, usage: &Usage, role: HopRole) -> Result<(), Refusal> {
    let capacity = &capacity.apply_saturation();
    let usage = &Usage {
        circuits: usage.circuits.remove_lease(TENTH_WEIGHT),
        ..*usage
    };
    // A refusal costs the client its circuit, which a late event loop does not justify. The low-rate
    // limit applies at once, because `sustained_interactive_rate` follows new users only after seconds.
    let overload = find_overload(capacity, usage);
    if let Some(reason) = overload.filter(|&reason| reason != RefusalReason::EventLoopLag) {
        return Err(reason.into());
    }
    let class = RequestClass::Readmission { role };
    if role.is_guard_or_middle() {
        check_slot(capacity, usage, class)?;
    }
    let limit = compute_class_limit(capacity, usage, class);
    (usage.circuits).check_room(UNIT_WEIGHT, limit, limit.count)?;
    check_pace(capacity, usage, class)
}

/// Returns how many new users' circuits may start within `START_DURATION`, if the node knows its rate.
/// Bulk has already yielded to the previous ones, so only the increase is limited.
pub fn compute_start_limit(
    capacity: &Capacity,
    usage: &Usage,
    class: RequestClass,
) -> Option<usize> {
    let uplink_rate = capacity.get_known_rate()?;
    let compute_utilization = |low_rate: u64, rate: u64| {
        (usage.load.relayed_rate.max(low_rate) as f64 / rate as f64).min(1.0)
    };
    let to_count =
        |rate: u64, share: f64| ((rate / UPLINK_RATE_PER_CIRCUIT) as f64 * share) as usize;
    let add_increase =
        |rate, share| to_count(rate, share).saturating_add(usage.previous_start_count);

    // No scheduler orders the downlink's FIFO.
    let downlink_rate = uplink_rate.max(capacity.downlink_rate);
    let free_share = 1.0 - compute_utilization(usage.rate_before_starts, downlink_rate);
    let idle_share = match class.get_paced_role() {
        Some(HopRole::Guard) => IDLE_GUARD_START_SHARE,
        _ => IDLE_START_SHARE,
    };
    let share = START_INCREASE_SHARE + idle_share * free_share.powi(3);
    let downlink_count = add_increase(downlink_rate, share);
    let count = if usage.is_crowd {
        add_increase(uplink_rate, START_INCREASE_SHARE)
    } else if has_room_for_start(usage, uplink_rate) {
        // On the uplink, the first cells of new circuits wait behind admitted low-rate traffic, and ahead of bulk.
        let ramp_duration = usage
            .burst_age
            .saturating_sub(RAMP_DELAY)
            .min(START_DURATION);
        let ramp_share = RAMP_SHARE * ramp_duration.div_duration_f64(START_DURATION);
        downlink_count.max(to_count(downlink_rate, share + ramp_share))
    } else {
        let share = START_INCREASE_SHARE
            / compute_utilization(usage.load.interactive_rate, uplink_rate).powi(3);
        downlink_count.min(add_increase(uplink_rate, share))
    };
    Some(count.max(MIN_STARTING_COUNT))
}

/// Returns whether the low-rate load stays within its limit on an uplink of `rate`, together with the
/// starting circuits, which its measurement does not include yet.
fn has_room_for_start(usage: &Usage, rate: u64) -> bool {
    let starting_rate = usage.starting_circuits.get_used_count() as u64 * ASSUMED_SESSION_RATE;
    (usage.load.interactive_rate).max(usage.rate_before_starts + starting_rate)
        <= rate / 100 * MAX_LOW_RATE_PERCENT
}

/// Admits a crowd gradually, so that the measured load can stop it. See `journal/crowds.md`.
fn check_pace(capacity: &Capacity, usage: &Usage, class: RequestClass) -> Result<(), Refusal> {
    let (Some(_), Some(rate), Some(max_count)) = (
        class.get_paced_role(),
        capacity.get_known_rate(),
        compute_start_limit(capacity, usage, class),
    ) else {
        return Ok(());
    };
    let reason = select_pace_reason(capacity, usage, rate);
    let starting_rate = usage.starting_circuits.get_used_count() as u64 * START_BYTES;
    // Outside a burst, the low-rate load must not start one: it would become a crowd, and lock others out.
    let is_overloaded = match usage.is_crowd {
        true => usage.load.interactive_rate + starting_rate > rate / 100 * CROWD_LOW_RATE_PERCENT,
        false => usage.burst_duration >= START_DURATION && !has_room_for_start(usage, rate),
    };
    if is_overloaded {
        // A final refusal does not prolong a crowd, or a few clients could keep the lower limit for good.
        return Err(match reason.is_momentary() {
            true => RefusalScope::Pace.to_refusal(reason),
            false => reason.into(),
        });
    }
    let starts = usage.starting_circuits;
    if has_start_share(usage, class, max_count) {
        // Only this client waits. Its requests must not make a crowd, whose lower limit applies to all.
        let limit = Limit::new(max_count, RefusalReason::CircuitRate);
        return Ok(starts.check_unit(limit).map_err(|_| limit.reason)?);
    }
    // Starts cannot be taken back, so this one passes some that other clients have beyond their shares.
    let passed_count = usage.excess_start_count.min(max_count / 2);
    (starts.get_used_count() - passed_count < max_count)
        .then_some(())
        .ok_or(RefusalScope::Pace.to_refusal(reason))
}

/// Returns whether the requester is a guard's client that has its share of `max_count` starts already.
pub fn has_start_share(usage: &Usage, class: RequestClass, max_count: usize) -> bool {
    class.get_paced_role() == Some(HopRole::Guard)
        && usage.starting_circuits.get_held_count() >= max_count.div_ceil(START_SHARE_DIVISOR)
}

/// Returns why a node that can send `rate` does not let a new user start.
fn select_pace_reason(capacity: &Capacity, usage: &Usage, rate: u64) -> RefusalReason {
    // This reason starts a test, which may show that the line is much faster than its lower bound.
    // Bulk raises that bound by itself, and the test's padding would only displace it.
    // A downlink that is full at about the bound could carry no more users.
    if capacity.uplink_rate.is_none()
        && usage.burst_duration < MAX_BURST_DURATION
        && usage.bulk_rate < rate / 4
        && (capacity.measured_downlink_rate).is_none_or(|limit| limit > rate + rate / 2)
    {
        RefusalReason::UplinkTest
    } else if usage.is_crowd {
        RefusalReason::InteractiveLoad
    } else {
        RefusalReason::CircuitRate
    }
}

fn decide_stream(capacity: &Capacity, usage: &Usage) -> Result<(), Refusal> {
    let limit = Limit::new(capacity.compute_flow_count(), RefusalReason::Streams);
    usage.streams.check_unit(limit)?;
    // Until it is connected, a stream may have two DNS queries or connection attempts in progress.
    check_destination(capacity, usage, usage.descriptors)
        .and(check_destination(
            capacity,
            usage,
            usage.descriptors.add_lease(UNIT_WEIGHT),
        ))
        .and(usage.connecting_streams.ignore_holder().check_unit(limit))
        .map_err(|reason| RefusalScope::Connect.to_refusal(reason))
}

fn check_destination(
    capacity: &Capacity,
    usage: &Usage,
    descriptors: PoolUsage,
) -> Result<(), RefusalReason> {
    let limit = capacity.compute_destination_limit(usage);
    descriptors.check_room(UNIT_WEIGHT, limit, MAX_DESCRIPTORS_PER_CIRCUIT)
}

/// Applies `max_circuits` as a hard limit at a guard or middle. Moves have priority within it.
fn check_slot(capacity: &Capacity, usage: &Usage, class: RequestClass) -> Result<(), Refusal> {
    let max_circuits = capacity.max_circuits.unwrap_or(usize::MAX);
    let used_count = usage.circuits.get_whole_count();
    let has_slot = if class.is_unverified_move() {
        used_count < max_circuits
    } else {
        used_count + usage.lost_slot_count < max_circuits && !usage.has_waiting_move
    };
    (has_slot.then_some(())).ok_or(RefusalScope::Slot.to_refusal(RefusalReason::MaxCircuits))
}

/// Returns the reason, other than their number, for which circuits must be refused.
pub fn find_overload(capacity: &Capacity, usage: &Usage) -> Option<RefusalReason> {
    // Low-rate streams that overload has backlogged count as bulk for a while, so their share of a
    // full uplink dips although their demand has not.
    let saturated_rate = capacity.saturated_rate.map(|rate| {
        match usage.had_recent_overload && capacity.is_below_capacity(rate) {
            true => rate / 2,
            false => rate,
        }
    });
    let suspected =
        (capacity.suspected_rate).filter(|queue| capacity.is_below_capacity(queue.rate));
    let [max_lasting_rate, max_rate] =
        [suspected.filter(|queue| queue.is_lasting), suspected].map(|queue| {
            let rates = [
                capacity.uplink_rate,
                saturated_rate,
                queue.map(|queue| queue.rate),
            ];
            (rates.into_iter().flatten().min())
                .map_or(u64::MAX, |rate| rate / 100 * MAX_LOW_RATE_PERCENT)
        });
    let load = &usage.load;
    // The builds of a burst of new circuits are no lasting load.
    let start_count = (usage.starting_circuits.get_used_count() + usage.previous_start_count)
        .saturating_sub(MIN_STARTING_COUNT);
    let lasting_rate = (load.interactive_rate.min(load.sustained_interactive_rate))
        .saturating_sub(start_count as u64 * START_BYTES);
    if usage.descriptors.get_used_count() >= capacity.max_descriptors {
        Some(RefusalReason::Descriptors)
    } else if load.event_loop_lag > MAX_EVENT_LOOP_LAG {
        Some(RefusalReason::EventLoopLag)
    } else if lasting_rate > max_lasting_rate {
        Some(RefusalReason::InteractiveLoad)
    } else if load.interactive_rate > max_rate {
        Some(RefusalReason::InteractiveBurst)
    } else {
        None
    }
}
