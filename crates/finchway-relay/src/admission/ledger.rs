//! What peers hold at a node, and the recent events that admission must remember.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_protocol::{frame::CircuitPurpose, reason::RefusalReason};
use finchway_transport::Load;

use super::{
    capacity::Capacity,
    policy::{self, Refusal, RefusalScope, RequestClass},
    pool::{Holder, Pool, PoolUsage},
};

/// After a refused move, free slots are kept for moves this long. A client retries within 300 ms,
/// and a standby that awaits a slot once a second.
const MOVE_PRIORITY_DURATION: Duration = Duration::from_secs(2);

/// An idle stream moves only after the teardown, and its client may be briefly absent.
pub const LOST_SLOT_DURATION: Duration = Duration::from_secs(20);

/// For this long after the low-rate share of a full uplink exceeded its limit, half of that limit applies.
const OVERLOAD_HOLD_DURATION: Duration = Duration::from_secs(20);

/// What a node uses at one instant, and how much of it the requester holds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub load: Load,
    /// A standby counts as a tenth.
    pub circuits: PoolUsage,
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
    /// Earliest first.
    lost_slot_expiries: VecDeque<Instant>,
    move_priority_until: Option<Instant>,
    overload_hold_until: Option<Instant>,
}

impl Ledger {
    /// Without a `requester`, only the totals limit a request.
    pub fn get_usage(&mut self, load: Load, requester: Option<Holder>, now: Instant) -> Usage {
        self.release_expired_slots(now);
        Usage {
            load,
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

    fn release_expired_slots(&mut self, now: Instant) {
        while (self.lost_slot_expiries.pop_front_if(|time| *time <= now)).is_some() {}
    }
}
