//! What all workers of a node know about its downlink.

use std::{
    mem,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::{
    disputed_delay::DisputedDelay,
    division::{Claim, divide_rate},
    estimator::{Estimator, INITIAL_RATE},
    shared_delay::{DelayAgreement, MIN_LINK_DELAY, compute_link_delay},
    unshared_delay::{DelayHistory, remove_unshared_delay},
};
use crate::Uplink;

/// The time between two reports of a busy worker, and between two updates of the estimate.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(10);

/// A relay forwards no more than its uplink carries. So while the limit exceeds this fraction of the
/// uplink's capacity, or the downlink's measured one, delay needs no agreement.
const FORWARDED_FRACTION: f64 = 0.85;

/// A link with this fraction of the input matters to the latency of many circuits.
const LARGE_LINK_FRACTION: f64 = 0.03;

/// The limit keeps this fraction of the highest sustained input, until every source has this many
/// seconds of delay. So peers that agree on a false delay limit only themselves.
const PROVEN_FRACTION: f64 = 0.8;
const UNANIMOUS_DELAY: f64 = 0.004;

/// Recent low-rate input reserves at most this fraction of the limit. In a surge, it is the start of bulk.
const MAX_LOW_RATE_FRACTION: f64 = 2.0 / 3.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct DelaySample {
    pub is_link: bool,
    pub delay: f64,
    pub rate: f64,
    /// `None` for servers, and for a link with few samples.
    pub history: Option<DelayHistory>,
}

/// The estimate, as a worker applies it. Rates are in wire bytes per second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Budget {
    pub rate: f64,
    /// A queue has shown the downlink's rate, so links are limited too.
    pub is_measured: bool,
    pub arrival_rate: f64,
    /// The delay in seconds to which `rate` responds.
    pub shared_delay: f64,
    /// The fraction of each source's recent low-rate input for which `rate` has room.
    pub low_rate_gain: f64,
    /// The mean delay in seconds that two links have without a witness.
    pub unrefuted_delay: f64,
}

#[derive(Debug)]
pub struct Downlink {
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    samples: Vec<Vec<DelaySample>>,
    claims: Vec<(Vec<Claim>, f64)>,
    total_bytes: f64,
    updated_at: Instant,
    estimator: Estimator,
    shared_delay: f64,
    unrefuted_delay: f64,
    agreement: DelayAgreement,
    proven_rate: f64,
    dispute: DisputedDelay,
}

impl Downlink {
    pub fn new(worker_count: usize, now: Instant) -> Self {
        Self {
            state: Mutex::new(State {
                samples: vec![Vec::new(); worker_count],
                claims: vec![Default::default(); worker_count],
                total_bytes: 0.0,
                updated_at: now,
                estimator: Estimator::new(0.0, now),
                shared_delay: 0.0,
                unrefuted_delay: 0.0,
                agreement: DelayAgreement::default(),
                proven_rate: 0.0,
                dispute: DisputedDelay::default(),
            }),
        }
    }

    /// Returns the limit on input in bytes per second, once the downlink has held a queue.
    pub fn get_measured_rate(&self) -> Option<u64> {
        let budget = self.get_budget();
        budget.is_measured.then_some(budget.rate as u64)
    }

    pub(super) fn get_budget(&self) -> Budget {
        self.state.lock().compute_budget()
    }

    pub(super) fn record_uplink(&self, uplink: &Uplink) {
        let rate = uplink.get_rate() as f64;
        let uplink_capacity = uplink.get_capacity();
        let mut state = self.state.lock();
        state.estimator.uplink_capacity = uplink_capacity.map_or(f64::INFINITY, |rate| rate as f64);
        // Few downlinks are slower than their uplink, whose estimate may be twice its rate, and more
        // on a slow line.
        let capacity = rate / 2.0 - INITIAL_RATE;
        state.estimator.assume_capacity(capacity);
    }

    /// Takes a worker's `wire_bytes` of input since its previous report, and its current `samples`.
    pub(super) fn report_input(
        &self,
        worker: usize,
        wire_bytes: f64,
        samples: Vec<DelaySample>,
        now: Instant,
    ) -> Budget {
        let mut state = self.state.lock();
        state.total_bytes += wire_bytes;
        state.samples[worker] = samples;
        if now - state.updated_at >= REPORT_INTERVAL {
            state.update_estimates(now);
        }
        state.compute_budget()
    }

    /// Returns the shares of a worker's `claims`, and the rate that the other workers take. The
    /// worker's input outside its claims has `low_rate`.
    pub(super) fn claim_shares(
        &self,
        worker: usize,
        claims: Vec<Claim>,
        low_rate: f64,
    ) -> (Vec<f64>, f64) {
        let mut state = self.state.lock();
        let (claim_count, rate) = (claims.len(), state.get_limit());
        state.claims[worker] = (claims, low_rate);
        let total_low_rate = state.compute_low_rate();
        let (earlier, later) = state.claims.split_at(worker);
        let claims = later.iter().chain(earlier).flat_map(|(claims, _)| claims);
        let claims: Vec<_> = claims.copied().collect();
        drop(state);
        let mut shares = divide_rate(
            rate - total_low_rate.min(MAX_LOW_RATE_FRACTION * rate),
            &claims,
        );
        let other_rate: f64 = shares.drain(claim_count..).sum();
        (shares, other_rate + total_low_rate - low_rate)
    }
}

impl State {
    fn update_estimates(&mut self, now: Instant) {
        let elapsed = (now - mem::replace(&mut self.updated_at, now)).min(3 * REPORT_INTERVAL);
        let mut samples = self.samples.concat();
        let reported_samples = samples.clone();
        self.unrefuted_delay = remove_unshared_delay(&mut samples);
        let mut delay = self.agreement.find_delay(&mut samples, now);
        let limit = self.estimator.get_limit();
        let min_rate = LARGE_LINK_FRACTION * self.estimator.get_arrival_rate();
        let mut link_delays = (samples.iter().rev())
            .filter(|sample| sample.is_link && sample.rate > min_rate)
            .map(|sample| sample.delay);
        let [longest_delay, second_delay] = [(); 2].map(|()| link_delays.next().unwrap_or(0.0));
        let is_sufficient = limit > FORWARDED_FRACTION * self.estimator.uplink_capacity;
        let min_delay = MIN_LINK_DELAY / if is_sufficient { 2.0 } else { 1.0 };
        let max_delay = if is_sufficient || self.estimator.is_probing() {
            f64::INFINITY
        } else {
            second_delay
        };
        if let Some(link_delay) = compute_link_delay(&samples, min_delay, max_delay) {
            delay = Some(link_delay.max(delay.unwrap_or(0.0)));
        }
        self.estimator.source_count = self.claims.iter().map(|(claims, _)| claims.len()).sum();
        self.estimator.update_limit(self.total_bytes, delay, now);
        self.estimator.record_link_delay(longest_delay);
        let limit = self.estimator.get_limit();
        if !self.estimator.has_queue() {
            self.proven_rate = self.proven_rate.max(self.estimator.get_sustained_rate());
            self.dispute.record_proven_rate(self.proven_rate);
        } else if samples.iter().all(|sample| sample.delay > UNANIMOUS_DELAY) {
            self.proven_rate = self.proven_rate.min(limit);
        }
        self.dispute.record_samples(
            &reported_samples,
            self.estimator.has_queue(),
            self.estimator.get_arrival_rate(),
            elapsed.as_secs_f64(),
        );
        self.shared_delay = delay.filter(|_| limit >= self.get_limit()).unwrap_or(0.0);
    }

    fn get_limit(&self) -> f64 {
        self.estimator
            .get_limit()
            .max(PROVEN_FRACTION * self.proven_rate)
            .max(self.dispute.get_min_limit())
    }

    fn compute_low_rate(&self) -> f64 {
        self.claims.iter().map(|(_, low_rate)| low_rate).sum()
    }

    fn compute_budget(&self) -> Budget {
        let (rate, arrival_rate) = (self.get_limit(), self.estimator.get_arrival_rate());
        Budget {
            rate,
            is_measured: self.estimator.is_measured(),
            arrival_rate,
            shared_delay: self.shared_delay,
            unrefuted_delay: self.unrefuted_delay,
            low_rate_gain: (MAX_LOW_RATE_FRACTION * rate / self.compute_low_rate()).min(1.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ingress::unshared_delay::HistoryMeter;

    /// Two links of 1.25 MB/s report up to 18 ms of false delay. A third source without delay starts
    /// later, and offers 3 MB/s.
    fn assert_false_delay_is_refuted(is_third_a_link: bool) {
        let mut now = Instant::now();
        let downlink = Downlink::new(1, now);
        let (mut meters, mut third_rate) = ([(); 2].map(|()| HistoryMeter::new(now)), 0.0);
        for index in 0..3000_u32 {
            now += REPORT_INTERVAL;
            let (limit, has_third) = (downlink.get_budget().rate, index >= 700);
            let liar_rate = (limit / if has_third { 3.0 } else { 2.0 }).min(1.25e6);
            third_rate = f64::from(has_third) * (limit - 2.0 * liar_rate).min(3e6);
            let mut create_sample = |meter_index: usize, delay, rate, is_link| DelaySample {
                is_link,
                delay,
                rate,
                history: (meters[meter_index].record_sample(delay, rate, rate, now))
                    .filter(|_| is_link),
            };
            let delay =
                f64::from(index >= 200) * f64::from(((index + 50) % 100).abs_diff(50)) * 0.00036;
            let mut samples = vec![create_sample(0, delay, liar_rate, true); 2];
            samples.extend(has_third.then(|| create_sample(1, 0.0, third_rate, is_third_a_link)));
            let wire_bytes = (2.0 * liar_rate + third_rate) * REPORT_INTERVAL.as_secs_f64();
            downlink.report_input(0, wire_bytes, samples, now);
        }
        assert!(
            third_rate > 2.9e6,
            "false delay holds the limit, at a rate of {third_rate}"
        );
    }

    #[test]
    fn a_link_refutes_a_short_false_delay() {
        assert_false_delay_is_refuted(true);
    }

    /// Known issue: remove `should_panic` and the README's row once this test no longer panics.
    #[test]
    #[should_panic(expected = "false delay holds the limit")]
    fn servers_refute_a_short_false_delay() {
        assert_false_delay_is_refuted(false);
    }

    #[test]
    fn two_delayed_links_show_a_queue_that_the_median_hides() {
        for (delayed_count, is_measured) in [(1, false), (2, true)] {
            let started_at = Instant::now();
            let downlink = Downlink::new(1, started_at);
            for index in 1..120 {
                let samples = (0..7).map(|link_index| DelaySample {
                    is_link: true,
                    delay: 0.05 * f64::from(index > 100 && link_index < delayed_count),
                    rate: 1e6,
                    history: None,
                });
                downlink.report_input(
                    0,
                    70e3,
                    samples.collect(),
                    started_at + index * REPORT_INTERVAL,
                );
            }
            assert_eq!(downlink.get_budget().is_measured, is_measured);
        }
    }

    #[test]
    fn shares_and_low_rates_fit_the_limit_after_a_surge() {
        let downlink = Downlink::new(1, Instant::now());
        let claim = Claim {
            bulk_rate: 1e6,
            peak_bulk_rate: 1e6,
            flow_count: 1.0,
            weight: 1.0,
            is_starting: false,
            link: None,
        };
        let low_rate = 2.0 * INITIAL_RATE;
        let (shares, _) = downlink.claim_shares(0, vec![claim], low_rate);
        let budget = downlink.get_budget();
        assert!(shares[0] + budget.low_rate_gain * low_rate < 1.01 * budget.rate);
    }
}
