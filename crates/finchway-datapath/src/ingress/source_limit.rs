//! Limits a source whose delay no other source shares: the only busy link of a client, a link with a
//! bottleneck on its own path, or a peer that makes its delay up.

use std::{
    cmp::Reverse,
    time::{Duration, Instant},
};

use finchway_scheduler::WindowedMinimum;

use super::{
    arrivals::CELL_BYTES,
    downlink::{Budget, DelaySample},
    estimator::{Estimator, PEAK_WINDOW},
    shared_delay::AGREEMENT_FACTOR,
};

/// One source's delay may be in its own uplink, whose controller gets this many seconds to react first.
const SENDER_QUEUE_DELAY: f64 = 0.004;

/// The burst after a loss recovery hardly raises the mean rate of this period.
const RATE_PERIOD: Duration = Duration::from_secs(2);

/// Most sources never meet a queue of their own, and have no estimator.
#[derive(Debug)]
pub(super) struct SourceLimit {
    total_bytes: f64,
    /// The time and `total_bytes` at the start of the present [`RATE_PERIOD`].
    period_start: (Instant, f64),
    /// The highest rate of a recent period. An estimator starts in a queue, and needs it to recognize a dip.
    peak_rate: WindowedMinimum<Reverse<f64>>,
    estimator: Option<Box<Estimator>>,
}

impl SourceLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            total_bytes: 0.0,
            period_start: (now, 0.0),
            peak_rate: WindowedMinimum::new(PEAK_WINDOW, now),
            estimator: None,
        }
    }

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
        self.update_peak_rate(now);
        self.estimator.take_if(|estimator| estimator.is_outdated());
        if let (None, Some(sample), Some(delay)) = (&self.estimator, sample, delay)
            && delay * sample.rate > CELL_BYTES / 2.0
        {
            self.start_estimator(Estimator::new(sample.rate, now), now);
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
        self.start_estimator(Estimator::from_policer(rate, now), now);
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

    fn update_peak_rate(&mut self, now: Instant) {
        let (started_at, start_bytes) = self.period_start;
        if now - started_at >= RATE_PERIOD {
            let rate = (self.total_bytes - start_bytes) / (now - started_at).as_secs_f64();
            self.peak_rate.record_sample(Reverse(rate), now);
            self.period_start = (now, self.total_bytes);
        }
    }

    fn start_estimator(&mut self, mut estimator: Estimator, now: Instant) {
        if let Some(Reverse(rate)) = self.peak_rate.get_minimum(now) {
            estimator.record_peak_rate(rate, now);
        }
        self.estimator = Some(Box::new(estimator));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ingress::downlink::REPORT_INTERVAL;

    const DEMAND: f64 = 1e6;

    /// The source sends `used_fraction` of its limit for `duration`, up to [`DEMAND`], without samples.
    fn send_input(
        limit: &mut SourceLimit,
        used_fraction: f64,
        duration: Duration,
        now: &mut Instant,
    ) {
        let end_time = *now + duration;
        while *now < end_time {
            *now += REPORT_INTERVAL;
            let rate = DEMAND.min(used_fraction * limit.get_limit());
            limit.record_input(rate * REPORT_INTERVAL.as_secs_f64());
            limit.update_limit(None, false, &Budget::default(), *now);
        }
    }

    #[test]
    fn loss_after_a_cut_does_not_hold_a_source_below_its_earlier_rate() {
        let mut now = Instant::now();
        let mut limit = SourceLimit::new(now);
        send_input(&mut limit, 1.0, 2 * RATE_PERIOD, &mut now);
        limit.assume_policer(DEMAND / 2.0, now);
        send_input(&mut limit, 1.0, Duration::from_secs(2), &mut now);
        assert!(limit.get_limit() > 0.9 * DEMAND, "{limit:?}");
    }

    #[test]
    fn a_limit_that_causes_no_queue_expires_at_any_utilization() {
        for used_fraction in [0.3, 0.7, 0.9] {
            let mut now = Instant::now();
            let mut limit = SourceLimit::new(now);
            limit.assume_policer(DEMAND / 2.0, now);
            send_input(
                &mut limit,
                used_fraction,
                Duration::from_secs(100),
                &mut now,
            );
            assert_eq!(limit.get_limit(), f64::INFINITY, "{used_fraction} used");
        }
    }
}
