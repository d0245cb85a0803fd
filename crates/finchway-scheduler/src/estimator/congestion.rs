//! A run of queueing without a quiet interval, and what its shape says about its cause.

use std::time::{Duration, Instant};

#[derive(Debug)]
pub(super) struct Congestion {
    started_at: Instant,
    queued_at: Instant,
    /// Since this time the delay has stayed in the narrow range below.
    constant_since: Instant,
    min_delay: Duration,
    max_delay: Duration,
    pub has_loss: bool,
    /// The pacing rate before the first cut.
    pub initial_rate: f64,
}

impl Congestion {
    pub fn new(initial_rate: f64, now: Instant) -> Self {
        Self {
            initial_rate,
            started_at: now,
            queued_at: now,
            constant_since: now,
            min_delay: Duration::MAX,
            max_delay: Duration::ZERO,
            has_loss: false,
        }
    }

    pub fn record_delay(&mut self, queue_delay: Duration, threshold: Duration, now: Instant) {
        if queue_delay > threshold {
            self.queued_at = now;
        }
        self.min_delay = self.min_delay.min(queue_delay);
        self.max_delay = self.max_delay.max(queue_delay);
        if queue_delay <= threshold
            || self.max_delay - self.min_delay > threshold + self.max_delay / 8
        {
            (self.constant_since, self.min_delay, self.max_delay) = (now, queue_delay, queue_delay);
        }
    }

    /// After a cut, a sender that is alone on its link sees no queue for about a second.
    pub fn has_ended(&self, rtt: Duration, now: Instant) -> bool {
        now - self.queued_at > Duration::from_millis(400) + 2 * rtt
    }

    /// Returns whether cuts have failed for so long that another sender must be filling the queue.
    pub fn is_foreign(&self, rtt: Duration) -> bool {
        self.get_duration() > Duration::from_secs(2) + 4 * rtt
    }

    /// Returns the delay if it stayed constant while the rate was cut. A queue behaves like that
    /// only while it overflows, so without loss the route has become longer.
    pub fn detect_route_change(&self, rtt: Duration) -> Option<Duration> {
        let min_duration = Duration::from_millis(600) + 3 * rtt + 4 * self.max_delay;
        (self.queued_at - self.constant_since > min_duration && !self.has_loss)
            .then_some(self.min_delay)
    }

    pub fn get_duration(&self) -> Duration {
        self.queued_at - self.started_at
    }
}
