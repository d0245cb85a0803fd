//! Finds the rate at which a growing window stops delivering more.

use std::time::Duration;

use finchway_scheduler::TestedRate;
use tokio::time::Instant;

use super::{driver::Observer, window::Reply};
use crate::authority::weights::find_median;

/// A round lasts for a round trip, for this time and for this many replies.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(25);
const MIN_ROUND_REPLY_COUNT: usize = 8;
/// This many rounds in a row must agree within this share. A shaper's burst inflates only the first ones.
const PLATEAU_ROUND_COUNT: usize = 3;
const TOLERANCE: f64 = 0.1;

pub struct PlateauSearch {
    max_rate: f64,
    round_started_at: Instant,
    delivery_rates: Vec<f64>,
    /// The median delivery rate of each finished round.
    round_rates: Vec<f64>,
}

impl PlateauSearch {
    pub fn new(max_rate: u64) -> Self {
        Self {
            max_rate: max_rate as f64,
            round_started_at: Instant::now(),
            delivery_rates: Vec::new(),
            round_rates: Vec::new(),
        }
    }

    /// A test that has ended with `has_bytes_left` and below `max_rate` has met the line's limit,
    /// even if losses kept its rounds from agreeing.
    pub fn compute_result(&self, has_bytes_left: bool) -> TestedRate {
        let is_saturated = self.has_plateau() || (has_bytes_left && !self.has_reached_max_rate());
        let mut rates = self.get_latest_rates().to_vec();
        if (!is_saturated || rates.is_empty()) && !self.delivery_rates.is_empty() {
            rates.push(find_median(self.delivery_rates.clone()));
        }
        let rate = match is_saturated && !rates.is_empty() {
            true => find_median(rates),
            false => rates.into_iter().fold(0.0, f64::max),
        };
        TestedRate {
            rate: rate.min(self.max_rate) as u64,
            is_saturated,
        }
    }

    fn get_latest_rates(&self) -> &[f64] {
        &self.round_rates[self.round_rates.len().saturating_sub(PLATEAU_ROUND_COUNT)..]
    }

    fn has_plateau(&self) -> bool {
        let rates = self.get_latest_rates();
        let min_rate = (1.0 - TOLERANCE) * rates.iter().copied().fold(0.0, f64::max);
        rates.len() == PLATEAU_ROUND_COUNT && rates.iter().all(|&rate| rate > min_rate)
    }

    /// One round suffices for a lower bound.
    fn has_reached_max_rate(&self) -> bool {
        (self.round_rates.last()).is_some_and(|&rate| rate > (1.0 - TOLERANCE) * self.max_rate)
    }
}

impl Observer for PlateauSearch {
    fn record_reply(&mut self, reply: Reply) {
        self.delivery_rates.push(reply.delivery_rate);
        if reply.sent_at >= self.round_started_at
            && reply.received_at - self.round_started_at >= MIN_ROUND_DURATION
            && self.delivery_rates.len() >= MIN_ROUND_REPLY_COUNT
        {
            self.round_started_at = reply.received_at;
            (self.round_rates).push(find_median(std::mem::take(&mut self.delivery_rates)));
        }
    }

    fn is_finished(&self) -> bool {
        self.has_plateau() || self.has_reached_max_rate()
    }
}
