//! Estimates for how long a silent server's bytes may still wait in the downlink's queue.
//!
//! The rate's estimator needs a link to confirm a delay, but a link that loses its segments keeps an old sample.
//! So the servers' own refills count too. One of them can be late because its server was, or early because
//! its bytes were on their way already, so each conclusion takes two in a row.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_scheduler::DecayingMaximum;

use crate::ingress::refill_timer::MAX_REFILL_DELAY;

/// A timeout is deferred by this multiple of the recent delay, whose samples lag a growing queue.
const DEFERRAL_GAIN: f64 = 2.0;
const TIME_CONSTANT: Duration = Duration::from_millis(500);

/// Peers cause that delay, so its effect is bounded, in seconds.
const MAX_DEFERRAL: f64 = 3.0;

pub(super) struct QueueDelay {
    /// In seconds.
    recent_delay: DecayingMaximum,
    /// The delay of the latest refill, and when that entered the queue.
    latest_refill: (Duration, Instant),
    /// All bytes that entered the queue before this time have left it.
    delivered_until: Instant,
}

impl QueueDelay {
    pub fn new(now: Instant) -> Self {
        Self {
            recent_delay: DecayingMaximum::new(TIME_CONSTANT, now),
            latest_refill: (Duration::ZERO, now),
            delivered_until: now,
        }
    }

    pub fn record_shared_delay(&mut self, seconds: f64, now: Instant) {
        self.recent_delay.record_sample(seconds, now);
    }

    /// Takes a window that its server has used `delay` later than a round trip after it opened.
    pub fn record_refill(&mut self, delay: Duration, now: Instant) {
        let (previous_delay, entered_at) =
            mem::replace(&mut self.latest_refill, (delay, now - delay));
        (self.recent_delay).record_sample(delay.min(previous_delay).as_secs_f64(), now);
        self.delivered_until = self.delivered_until.max(entered_at.min(now - delay));
    }

    pub fn estimate_seconds(&self, now: Instant) -> f64 {
        self.limit_seconds(self.recent_delay.get_maximum(now), now)
    }

    /// Returns what a timeout for a server's silence must add. Each allows for [`MAX_REFILL_DELAY`] already.
    pub fn compute_deferral(&self, now: Instant) -> Duration {
        let seconds = (DEFERRAL_GAIN * self.recent_delay.get_maximum(now)).min(MAX_DEFERRAL);
        Duration::from_secs_f64(self.limit_seconds(seconds, now)).saturating_sub(MAX_REFILL_DELAY)
    }

    fn limit_seconds(&self, seconds: f64, now: Instant) -> f64 {
        seconds.min((now - self.delivered_until).as_secs_f64())
    }
}
