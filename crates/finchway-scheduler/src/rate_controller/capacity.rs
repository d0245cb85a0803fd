//! The rate that admission may rely on.

use std::time::{Duration, Instant};

use super::RESTART_GAIN;

const LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Debug, Default)]
pub(super) struct Capacity {
    /// The confirmed rate, and when it expires.
    confirmed: Option<(f64, Instant)>,
    /// The rate of the latest queue that several links shared.
    pub shared_rate: f64,
    /// The highest rate that pulses or acknowledged bytes have proved since `confirmed` was set.
    pub proven_rate: f64,
    /// The link of the latest sample, and when another link last had one.
    latest_link: (Option<usize>, Option<Instant>),
}

impl Capacity {
    pub fn get_rate(&self, now: Instant) -> Option<f64> {
        let (rate, expires_at) = self.confirmed?;
        (now < expires_at).then_some(rate)
    }

    pub fn record_proof(&mut self, rate: f64) {
        self.proven_rate = self.proven_rate.max(rate);
    }

    pub fn record_link(&mut self, link: usize, now: Instant) {
        if (self.latest_link.0.replace(link)).is_some_and(|previous| previous != link) {
            self.latest_link.1 = Some(now);
        }
    }

    /// Takes a queue that delivered `rate`. One slow peer must not make the relay refuse the circuits
    /// of all others, nor must a passing competitor: so the capacity falls gradually.
    pub fn record_queue(&mut self, rate: f64, is_shared: bool, is_confirmed: bool, now: Instant) {
        if is_shared {
            self.shared_rate = rate;
        }
        let is_only_link = (self.latest_link.1).is_none_or(|time| now - time > LIFETIME);
        if is_confirmed && (is_shared || is_only_link) {
            let min_rate = RESTART_GAIN * self.get_rate(now).unwrap_or(0.0);
            self.confirm_rate(rate.max(min_rate), now);
        }
    }

    pub fn confirm_rate(&mut self, rate: f64, now: Instant) {
        self.confirmed = Some((rate, now + LIFETIME));
        self.proven_rate = 0.0;
    }
}
