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
    /// Those that clients of a guard have started although [`policy::has_start_share`].
    pub excess_start_count: usize,
    /// The low-rate load when the first of them started, or else the present one.
    pub rate_before_starts: u64,
    /// The starts of the `START_DURATION` before that.
    pub previous_start_count: usize,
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
    /// The time since its first refusal.
    pub burst_age: Duration,
    /// That burst is too long or too large to be served by waiting.
    pub is_crowd: bool,
    /// Bytes per second of bulk. In a burst, which displaces bulk, it is the rate at its start.
    pub bulk_rate: u64,
}

impl Usage {
    /// Returns the usage without the traffic of excess circuits, which yields to that of other clients.
    pub fn ignore_excess_load(mut self) -> Self {
        for rate in [
            &mut self.load.interactive_rate,
            &mut self.load.sustained_interactive_rate,
            &mut self.rate_before_starts,
        ] {
            *rate = rate.saturating_sub(self.load.excess_rate);
        }
        self
    }
}

/// Refusals of [`RefusalScope::Pace`] that follow each other closely.
#[derive(Clone, Copy)]
struct Burst {
    started_at: Instant,
    refused_at: Instant,
    /// The burst is a crowd once it has had as many refusals as the node has room for circuits.
    remaining_count: usize,
    bulk_rate: u64,
}

impl Burst {
    fn get_duration(&self) -> Duration {
        self.refused_at - self.started_at
    }

    fn is_crowd(&self) -> bool {
        self.remaining_count == 0 || self.get_duration() >= MAX_BURST_DURATION
    }
}

/// One of [`Usage::starting_circuits`].
struct Start {
    expires_at: Instant,
    /// The node's low-rate load at the admission.
    interactive_rate: u64,
    _lease: Lease,
    _excess_lease: Option<Lease>,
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
    excess_starts: Pool,
    /// Earliest first.
    starts: VecDeque<Start>,
    /// The least time between the expiries of two of `starts`, by the latest limit on them.
    start_spacing: Duration,
    /// When the leases that expired within `START_DURATION` did so, earliest first.
    previous_start_times: VecDeque<Instant>,
    /// Earliest first.
    lost_slot_expiries: VecDeque<Instant>,
    move_priority_until: Option<Instant>,
    overload_hold_until: Option<Instant>,
    burst: Option<Burst>,
}

impl Ledger {
    /// Without a `requester`, only the totals limit a request.
    pub fn get_usage(&mut self, load: Load, requester: Option<Holder>, now: Instant) -> Usage {
        self.release_expired_slots(now);
        while let Some(start) = self.starts.front() {
            // Leases that expired together would let the next circuits start together too.
            let spaced_time =
                (self.previous_start_times.back()).map(|time| *time + self.start_spacing);
            let expiry = spaced_time
                .unwrap_or(start.expires_at)
                .max(start.expires_at);
            if expiry > now {
                break;
            }
            self.starts.pop_front();
            self.previous_start_times.push_back(expiry);
        }
        let is_expired = |time: &mut Instant| now - *time >= START_DURATION;
        while self.previous_start_times.pop_front_if(is_expired).is_some() {}
        Usage {
            load,
            requester,
            starting_circuits: self.starting_circuits.get_usage(requester),
            excess_start_count: self.excess_starts.get_used_count(),
            rate_before_starts: self
                .starts
                .front()
                .map_or(load.interactive_rate, |start| start.interactive_rate),
            previous_start_count: self.previous_start_times.len(),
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
                .map_or(Duration::ZERO, |burst| burst.get_duration()),
            burst_age: (self.get_burst(now)).map_or(Duration::ZERO, |burst| now - burst.started_at),
            is_crowd: self.get_burst(now).is_some_and(|burst| burst.is_crowd()),
            bulk_rate: self.get_burst(now).map_or(
                load.relayed_rate
                    .saturating_sub(load.sustained_interactive_rate),
                |burst| burst.bulk_rate,
            ),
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
                // The refusals of requests that are admitted later are no sign of a crowd.
                if let Some(burst) = self.burst.as_mut().filter(|burst| !burst.is_crowd()) {
                    burst.remaining_count =
                        (burst.remaining_count + 1).min(capacity.compute_known_flow_count());
                }
                let lease = (self.starting_circuits).create_lease(usage.requester, UNIT_WEIGHT);
                let max_count =
                    policy::compute_start_limit(capacity, usage, class).unwrap_or(usize::MAX);
                self.start_spacing = START_DURATION.div_f64(max_count as f64);
                self.starts.push_back(Start {
                    expires_at: now + START_DURATION,
                    interactive_rate: usage.load.interactive_rate,
                    _lease: lease,
                    _excess_lease: policy::has_start_share(usage, class, max_count)
                        .then(|| self.excess_starts.create_lease(None, UNIT_WEIGHT)),
                });
            }
            Err(refusal) if refusal.scope == RefusalScope::Pace => {
                let burst = self.get_burst(now).unwrap_or(Burst {
                    started_at: now,
                    refused_at: now,
                    remaining_count: capacity.compute_known_flow_count(),
                    bulk_rate: usage.bulk_rate,
                });
                self.burst = Some(Burst {
                    refused_at: now,
                    remaining_count: burst.remaining_count.saturating_sub(1),
                    ..burst
                });
            }
            _ => {}
        }
        // Only an excess over the whole limit extends the hold, or it would never end.
        let usage = Usage {
            had_recent_overload: false,
            ..*usage
        };
        if (capacity.saturated_rate).is_some_and(|rate| capacity.is_below_capacity(rate))
            && matches!(class, RequestClass::Circuit(request) if request.purpose == CircuitPurpose::Normal)
            && policy::find_overload(capacity, &usage) == Some(RefusalReason::InteractiveLoad)
        {
            self.overload_hold_until = Some(now + OVERLOAD_HOLD_DURATION);
        }
    }

    /// Returns the latest burst, unless it has ended.
    fn get_burst(&self, now: Instant) -> Option<Burst> {
        self.burst.filter(|burst| match burst.is_crowd() {
            true => now - burst.refused_at < CROWD_HOLD_DURATION,
            false => now - burst.refused_at < START_DURATION,
        })
    }

    fn release_expired_slots(&mut self, now: Instant) {
        while (self.lost_slot_expiries.pop_front_if(|time| *time <= now)).is_some() {}
    }
}
