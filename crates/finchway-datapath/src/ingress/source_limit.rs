//! Limits a source whose delay no other source shares: the only busy link of a client, a link with a
//! bottleneck on its own path, or a peer that makes its delay up.

use std::time::Instant;

use super::{
    arrivals::CELL_BYTES,
    downlink::{Budget, DelaySample},
    estimator::Estimator,
    shared_delay::AGREEMENT_FACTOR,
};

/// One source's delay may be in its own uplink, whose controller gets this many seconds to react first.
const SENDER_QUEUE_DELAY: f64 = 0.004;

/// Most sources never meet a queue of their own, and have no estimator.
#[derive(Debug, Default)]
pub(super) struct SourceLimit {
    total_bytes: f64,
    estimator: Option<Box<Estimator>>,
}

impl SourceLimit {
    pub fn record_input(&mut self, wire_bytes: f64) {
        self.total_bytes += wire_bytes;
    }

    pub fn record_sample(&mut self, sample: &DelaySample, budget: &Budget, now: Instant) {
        let delay =
            (sample.delay - AGREEMENT_FACTOR * budget.shared_delay - SENDER_QUEUE_DELAY).max(0.0);
        self.estimator.take_if(|estimator| estimator.is_outdated());
        if self.estimator.is_none() && delay * sample.rate > CELL_BYTES / 2.0 {
            self.estimator = Some(Box::new(Estimator::new(sample.rate, now)));
        }
        if let Some(estimator) = &mut self.estimator {
            estimator.update_limit(self.total_bytes, Some(delay), now);
        }
    }

    /// Returns infinity unless the source has met a queue.
    pub fn get_limit(&self) -> f64 {
        (self.estimator.as_ref())
            .filter(|estimator| estimator.is_measured())
            .map_or(f64::INFINITY, |estimator| estimator.get_limit())
    }
}
