//! Tells another sender's queue from this sender's own by how long it outlasts cuts.

use std::time::{Duration, Instant};

/// Time without a queue cancels time with one at this ratio, so that frequent short queues, as on
/// an overloaded host, never add up.
const RECOVERY_RATIO: f64 = 0.7;

/// A run of queueing without a quiet interval.
#[derive(Debug)]
pub(super) struct Congestion {
    started_at: Instant,
    queued_at: Instant,
    observed_at: Instant,
    /// Time with a queue, less the recovery.
    net_queued_duration: Duration,
}

impl Congestion {
    pub fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            queued_at: now,
            observed_at: now,
            net_queued_duration: Duration::ZERO,
        }
    }

    pub fn record_observation(&mut self, is_queued: bool, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        if is_queued {
            self.queued_at = now;
            self.net_queued_duration += elapsed;
        } else {
            self.net_queued_duration = self
                .net_queued_duration
                .saturating_sub(elapsed.mul_f64(RECOVERY_RATIO));
        }
    }

    /// After a cut, a sender that is alone on its link sees no queue for about a second.
    pub fn has_ended(&self, rtt: Duration, now: Instant) -> bool {
        now - self.queued_at > Duration::from_millis(400) + 2 * rtt
    }

    /// Returns whether cuts have failed for so long that another sender must be filling the queue.
    pub fn is_foreign(&self, rtt: Duration) -> bool {
        self.net_queued_duration > Duration::from_millis(1500) + 6 * rtt
    }

    pub fn get_duration(&self) -> Duration {
        self.queued_at - self.started_at
    }
}
