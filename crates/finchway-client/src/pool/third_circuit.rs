//! When a group may build a third circuit, because its standby may have failed with its primary.
//!
//! When two disjoint circuits stall, two relays have failed or an end is congested. A third circuit helps
//! only in the first case, so it is rare. On a long route, a build that began at the second stall would end
//! too late. It then begins before the standby has answered, as a *hedge*, and that answer cancels it.
//! See `journal/correlated-failures.md`.

use std::time::{Duration, Instant};

/// How long both stalls must last.
const STALL_DURATION: Duration = Duration::from_millis(150);
/// The least time between two third circuits, and between two hedges.
const MIN_INTERVAL: Duration = Duration::from_secs(30);
/// The longest wait that promise P4 allows.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// The round trips of that wait: one and a half for the probe timeout, two for the build, and one for the move.
const REPAIR_ROUND_TRIP_COUNT: f64 = 4.5;

pub struct ThirdCircuitLimit {
    next_build_time: Instant,
    next_hedge_time: Instant,
    is_hedging: bool,
}

impl ThirdCircuitLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            next_build_time: now,
            next_hedge_time: now,
            is_hedging: false,
        }
    }

    /// Returns the earliest time for a build after the latest stall, which began at `stalled_at`. Unless
    /// `has_two_stalls`, the other circuit takes the streams within the limit on moves.
    pub fn compute_build_time(&self, stalled_at: Instant, has_two_stalls: bool) -> Instant {
        let delay = match has_two_stalls {
            true => STALL_DURATION,
            false => MIN_INTERVAL,
        };
        self.next_build_time.max(stalled_at + delay)
    }

    /// Returns the time for a hedge after a circuit with `round_trip` has stalled at `stalled_at`: the
    /// latest at which the streams would still move within [`MAX_WAIT`].
    pub fn compute_hedge_time(&self, stalled_at: Instant, round_trip: Duration) -> Instant {
        let repair_duration = round_trip.mul_f64(REPAIR_ROUND_TRIP_COUNT);
        (stalled_at + MAX_WAIT.saturating_sub(repair_duration))
            .max(self.next_hedge_time)
            .max(self.next_build_time)
    }

    /// Returns the earliest time for a hedge while relays are silent, or `None` if it continues one.
    pub fn get_silence_hedge_time(&self) -> Option<Instant> {
        (!self.is_hedging).then(|| self.next_hedge_time.max(self.next_build_time))
    }

    pub fn start_hedge(&mut self, now: Instant) {
        (self.next_hedge_time, self.is_hedging) = (now + MIN_INTERVAL, true);
    }

    pub fn is_hedging(&self) -> bool {
        self.is_hedging
    }

    /// Returns whether a hedge was running.
    pub fn end_hedge(&mut self) -> bool {
        std::mem::take(&mut self.is_hedging)
    }

    /// Records that a circuit was built while two others had stalled. Returns whether it is the first
    /// in [`MIN_INTERVAL`].
    pub fn record_circuit(&mut self, now: Instant) -> bool {
        std::mem::replace(&mut self.next_build_time, now + MIN_INTERVAL) <= now
    }
}
