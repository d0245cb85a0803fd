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

    /// Call at each report while the source sends, also without a `sample`: a low limit yields few, and must
    /// still rise. `is_limiting` is the estimator's [`is_limiting`](Estimator::is_limiting).
    pub fn update_limit(
        &mut self,
        sample: Option<DelaySample>,
        is_limiting: bool,
        budget: &Budget,
        now: Instant,
    ) {
        let delay = sample.map(|sample| {
            (sample.delay - AGREEMENT_FACTOR * budget.shared_delay - SENDER_QUEUE_DELAY).max(0.0)
        });
        self.estimator.take_if(|estimator| estimator.is_outdated());
        if let (None, Some(sample), Some(delay)) = (&self.estimator, sample, delay)
            && delay * sample.rate > CELL_BYTES / 2.0
        {
            self.estimator = Some(Box::new(Estimator::new(sample.rate, now)));
        }
        if let Some(estimator) = &mut self.estimator {
            estimator.is_limiting = is_limiting;
            estimator.update_limit(self.total_bytes, delay, now);
        }
    }

    pub fn get_total_bytes(&self) -> f64 {
        self.total_bytes
    }

    pub fn assume_policer(&mut self, rate: f64, now: Instant) {
        let rate = rate.min(self.get_limit());
        self.estimator = Some(Box::new(Estimator::from_policer(rate, now)));
    }

    pub fn remove_limit(&mut self) {
        self.estimator = None;
    }

    /// Returns infinity unless the source has met a queue.
    pub fn get_limit(&self) -> f64 {
        (self.estimator.as_ref())
            .filter(|estimator| estimator.is_measured())
            .map_or(f64::INFINITY, |estimator| estimator.get_limit())
    }
}
