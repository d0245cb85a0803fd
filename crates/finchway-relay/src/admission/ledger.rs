//! What peers hold at a node, and the recent events that admission must remember.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

use finchway_protocol::{frame::CircuitPurpose, reason::RefusalReason};
use finchway_transport::Load;

use super::{
    capacity::Capacity,
    policy::{self, Refusal, RefusalScope, RequestClass},
    pool::{Holder, Lease, Pool, PoolUsage, UNIT_WEIGHT},
};

/// After a refused move, free slots are kept for moves this long. A client retries within 300 ms,
/// and a standby that awaits a slot once a second.
const MOVE_PRIORITY_DURATION: Duration = Duration::from_secs(2);

/// An idle stream moves only after the teardown, and its client may be briefly absent.
pub const LOST_SLOT_DURATION: Duration = Duration::from_secs(20);

/// For this long after the low-rate share of a full uplink exceeded its limit, half of that limit applies.
const OVERLOAD_HOLD_DURATION: Duration = Duration::from_secs(20);

/// A circuit's build, its standby's and its first exchange take about this long.
pub const START_DURATION: Duration = Duration::from_secs(1);

/// A burst of circuits waits at its clients for at most this long. A longer one is a *crowd* and is
/// refused, or its clients would keep a queue in which every later user waits too.
pub const MAX_BURST_DURATION: Duration = Duration::from_secs(4);

/// A crowd lasts this long beyond the latest circuit that found too many others starting. By then
/// the measured load includes those.
pub const CROWD_HOLD_DURATION: Duration = Duration::from_secs(5);

/// What a node uses at one instant, and how much of it the requester holds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub load: Load,
    pub requester: Option<Holder>,
    /// A standby counts as a tenth.
    pub circuits: PoolUsage,
    /// New users' circuits that the node has admitted within `START_DURATION`.
    pub starting_circuits: PoolUsage,
    /// Circuit handshakes that wait for a thread.
    pub handshakes: PoolUsage,
    pub resume_attempts: PoolUsage,
    /// Those of `resume_attempts` that may still be open without a stream.
    pub new_resume_attempts: PoolUsage,
    /// Circuits to an endpoint whose clients are not yet known to be authorized.
    pub unauthorized_circuits: PoolUsage,
    pub descriptors: PoolUsage,
    pub incoming_connections: PoolUsage,
    pub streams: PoolUsage,
    pub connecting_streams: PoolUsage,
    /// The slots of recently lost circuits, which only moves may take.
    pub lost_slot_count: usize,
    /// A move has recently found no slot, and gets the next free one.
    pub has_waiting_move: bool,
    /// Low-rate traffic has recently exceeded its limit on a full uplink.
    pub had_recent_overload: bool,
    /// For how long new users have arrived faster than their circuits may start.
    pub burst_duration: Duration,
}

/// The counters behind [`Usage`], which documents them. A dropped lease updates its pool by itself.
#[derive(Default)]
pub struct Ledger {
    pub circuits: Pool,
    pub handshakes: Pool,
    pub resume_attempts: Pool,
    pub new_resume_attempts: Pool,
    pub unauthorized_circuits: Pool,
    pub descriptors: Pool,
    pub incoming_connections: Pool,
    pub streams: Pool,
    pub connecting_streams: Pool,
    starting_circuits: Pool,
    /// The leases of `starting_circuits` with their expiries, earliest first.
    start_leases: VecDeque<(Instant, Lease)>,
    /// Earliest first.
    lost_slot_expiries: VecDeque<Instant>,
    move_priority_until: Option<Instant>,
    overload_hold_until: Option<Instant>,
    /// From the first to the latest refusal of [`RefusalScope::Pace`].
    burst: Option<Range<Instant>>,
}

impl Ledger {
    /// Without a `requester`, only the totals limit a request.
    pub fn get_usage(&mut self, load: Load, requester: Option<Holder>, now: Instant) -> Usage {
        self.release_expired_slots(now);
        while (self.start_leases.pop_front_if(|(time, _)| *time <= now)).is_some() {}
        Usage {
            load,
            requester,
            starting_circuits: self.starting_circuits.get_usage(requester),
            circuits: self.circuits.get_usage(requester),
            handshakes: self.handshakes.get_usage(requester),
            resume_attempts: self.resume_attempts.get_usage(requester),
            new_resume_attempts: self.new_resume_attempts.get_usage(requester),
            unauthorized_circuits: self.unauthorized_circuits.get_usage(requester),
            descriptors: self.descriptors.get_usage(requester),
            incoming_connections: self.incoming_connections.get_usage(requester),
            streams: self.streams.get_usage(requester),
            connecting_streams: self.connecting_streams.get_usage(requester),
            lost_slot_count: self.lost_slot_expiries.len(),
            has_waiting_move: Some(now) < self.move_priority_until,
            had_recent_overload: Some(now) < self.overload_hold_until,
            burst_duration: (self.get_burst(now))
                .map_or(Duration::ZERO, |burst| burst.end - burst.start),
        }
    }

    /// Keeps the slot of a circuit whose link has failed for a move.
    pub fn record_lost_circuit(&mut self, max_circuits: Option<usize>, now: Instant) {
        self.release_expired_slots(now);
        if Some(self.lost_slot_expiries.len()) < max_circuits {
            self.lost_slot_expiries.push_back(now + LOST_SLOT_DURATION);
        }
    }

    /// Remembers what later decisions need to know of this one.
    pub fn record_decision(
        &mut self,
        capacity: &Capacity,
        usage: &Usage,
        class: RequestClass,
        decision: Result<(), Refusal>,
        now: Instant,
    ) {
        match decision {
            Ok(()) if class.is_unverified_move() => _ = self.lost_slot_expiries.pop_front(),
            Err(refusal) if class.is_unverified_move() && refusal.scope == RefusalScope::Slot => {
                self.move_priority_until = Some(now + MOVE_PRIORITY_DURATION);
            }
            Ok(()) if class.get_paced_role().is_some() => {
                let lease = (self.starting_circuits).create_lease(usage.requester, UNIT_WEIGHT);
                self.start_leases.push_back((now + START_DURATION, lease));
            }
            Err(refusal) if refusal.scope == RefusalScope::Pace => {
                let start = self.get_burst(now).map(|burst| burst.start);
                self.burst = Some(start.unwrap_or(now)..now);
            }
            _ => {}
        }
        // Only an excess over the whole limit extends the hold, or it would never end.
        let usage = Usage {
            had_recent_overload: false,
            ..*usage
        };
        if capacity.saturated_rate.is_some()
            && matches!(class, RequestClass::Circuit(request) if request.purpose == CircuitPurpose::Normal)
            && policy::find_overload(capacity, &usage) == Some(RefusalReason::InteractiveLoad)
        {
            self.overload_hold_until = Some(now + OVERLOAD_HOLD_DURATION);
        }
    }

    /// Returns the latest burst, unless it has ended.
    fn get_burst(&self, now: Instant) -> Option<&Range<Instant>> {
        self.burst.as_ref().filter(
            |burst| match burst.end - burst.start >= MAX_BURST_DURATION {
                true => now - burst.end < CROWD_HOLD_DURATION,
                false => now - burst.end < START_DURATION,
            },
        )
    }

    fn release_expired_slots(&mut self, now: Instant) {
        while (self.lost_slot_expiries.pop_front_if(|time| *time <= now)).is_some() {}
    }
}
