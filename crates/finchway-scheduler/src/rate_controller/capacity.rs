//! The rate that admission may rely on.

use std::time::{Duration, Instant};

use super::RESTART_GAIN;

/// A link is the node's only one if no other has had a sample for this long.
const ONLY_LINK_DURATION: Duration = Duration::from_secs(3600);

#[derive(Debug, Default)]
pub(super) struct Capacity {
    confirmed: Option<f64>,
    /// The rate that was last confirmed. Unlike `confirmed`, it falls at once.
    measured_rate: f64,
    /// The highest rate that pulses or acknowledged bytes have proved since `confirmed` was set.
    pub proven_rate: f64,
    /// The link of the latest sample, and when another link last had one.
    latest_link: (Option<usize>, Option<Instant>),
}

impl Capacity {
    pub fn get_rate(&self) -> Option<f64> {
        self.confirmed
    }

    /// Returns the highest rate that the line is known to carry, or zero.
    pub fn get_known_rate(&self) -> f64 {
        self.measured_rate.max(self.proven_rate)
    }

    pub fn record_proof(&mut self, rate: f64) {
        self.proven_rate = self.proven_rate.max(rate);
    }

    /// Takes the `rate` of a line that stays full. Behind a queue per flow, measurements scatter too much
    /// to confirm it, and the former rate would make any queue of a few links look like their own.
    pub fn limit_known_rate(&mut self, rate: f64) {
        self.measured_rate = self.measured_rate.min(rate);
        self.proven_rate = self.proven_rate.min(rate);
    }

    pub fn record_link(&mut self, link: usize, now: Instant) {
        if (self.latest_link.0.replace(link)).is_some_and(|previous| previous != link) {
            self.latest_link.1 = Some(now);
        }
    }

    /// Takes a queue that delivered `rate`. One slow peer must not make the relay refuse the circuits
    /// of all others, nor must a passing competitor: so the capacity falls gradually.
    pub fn record_queue(&mut self, rate: f64, is_shared: bool, is_confirmed: bool, now: Instant) {
        let is_only_link = (self.latest_link.1).is_none_or(|time| now - time > ONLY_LINK_DURATION);
        if is_confirmed && (is_shared || is_only_link) {
            let min_rate = RESTART_GAIN * self.confirmed.unwrap_or(0.0);
            self.confirm_rate(rate.max(min_rate));
            self.measured_rate = rate;
        }
    }

    pub fn confirm_rate(&mut self, rate: f64) {
        self.confirmed = Some(rate);
        (self.measured_rate, self.proven_rate) = (rate, 0.0);
    }
}
