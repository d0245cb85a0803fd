//! The response to a standing queue: a lower rate, and an interval at half of it that empties the queue.

use super::{delay_filter::Rates, queue_detector::QueueDetector, search::Search};

/// The share of the rate that is sent during a drain.
pub(super) const DRAIN_GAIN: f64 = 0.5;

/// Jitter grows with the packet rate. On a path that has some, only a longer queue ends a cold start.
const MIN_FIRST_QUEUE_DELAY: f64 = 0.01;

#[derive(Clone, Copy, Debug)]
pub(super) struct Drain {
    /// Counts the consecutive drains of one queue from 1.
    pub number: u32,
    /// The search before the first of them.
    pub initial_search: Search,
    pub started_at: f64,
    pub ends_at: f64,
    /// From the latest samples that were written before `started_at`.
    pub rates: Rates,
    /// The search and the pacer's total at `started_at`.
    search: Search,
    charged_bytes: f64,
    /// The predicted delay at `started_at`, all of which the drain withholds.
    withheld_delay: f64,
}

impl Drain {
    pub fn new(
        previous: Option<Self>,
        search: Search,
        rates: Rates,
        charged_bytes: u64,
        now: f64,
    ) -> Self {
        Self {
            number: previous.map_or(1, |drain| drain.number + 1),
            initial_search: previous.map_or(search, |drain| drain.initial_search),
            started_at: now,
            ends_at: now,
            rates,
            search,
            charged_bytes: charged_bytes as f64,
            withheld_delay: 0.0,
        }
    }

    /// Fits the drain's length to its `rates`, and returns the search that is to follow it.
    pub fn apply_rates(&mut self, queue: &QueueDetector, loop_delay: f64, now: f64) -> Search {
        let (
            search,
            Rates {
                sent,
                delivered,
                last,
                ..
            },
        ) = (self.search, self.rates);
        let queue_delay = (last.delay - queue.base_delay).max(0.0);
        // A slower line would have built a longer queue by now, unless that queue is full.
        let max_excess = f64::from(self.number.pow(2)) * queue_delay
            / loop_delay.max(queue.compute_min_queue_duration());
        let estimate = delivered.clamp(search.rate / (1.0 + max_excess), search.rate);

        // The samples are a round trip old, and the queue has grown since.
        let unseen_delay =
            (self.charged_bytes - last.charged_bytes) / estimate - (self.started_at - last.sent_at);
        let delay = last.delay.max(queue.delay) + unseen_delay.max(0.0) + queue.threshold;
        if now <= self.ends_at || delay > self.withheld_delay + 2.0 * queue.threshold {
            self.withhold_delay(delay, now);
        }

        let margin = if search.estimate == 0.0 {
            MIN_FIRST_QUEUE_DELAY.min(10.0 * queue.base_delay)
        } else {
            0.0
        };
        if !search.expects_queue() && queue_delay < queue.threshold.max(margin) {
            // A short queue far from the estimate is a burst or noise.
            search
        } else if last.limited_share == 0.0 && sent < search.rate / 2.0 {
            // Light traffic says little about the line.
            search.lower_rate(estimate)
        } else {
            search.restart_search(estimate)
        }
    }

    pub fn withhold_delay(&mut self, delay: f64, now: f64) {
        let extension = (delay - self.withheld_delay) / (1.0 - DRAIN_GAIN);
        (self.ends_at, self.withheld_delay) = ((self.ends_at.max(now) + extension).max(now), delay);
    }
}
