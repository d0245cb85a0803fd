//! What all workers of a node know about its downlink.

use std::{
    sync::atomic::AtomicUsize,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::{
    division::{Claim, divide_rate},
    estimator::{ArrivalHistory, Estimator, INITIAL_RATE},
};

/// The time between two reports of a busy worker, and between two updates of the estimate.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(10);

/// The time over which the downlink counts as loaded or not, in seconds.
const LOAD_WINDOW: f64 = 0.2;

/// Delays within this factor agree. Behind a queue per flow, sources wait for unequal times.
const AGREEMENT_FACTOR: f64 = 2.0;

/// One source's delay may be in its own uplink, whose controller gets this many seconds to react first.
const SENDER_QUEUE_DELAY: f64 = 0.002;

/// A worker's link with this socket index, or else its servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SourceId {
    pub worker: usize,
    pub socket: Option<usize>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct DelaySample {
    pub source: SourceId,
    pub delay: f64,
    pub rate: f64,
}

/// The estimate, as a worker applies it. Rates are in wire bytes per second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Budget {
    pub rate: f64,
    /// Several sources have met a queue, so links are limited too.
    pub is_measured: bool,
    /// Half of `rate` is in use.
    pub is_loaded: bool,
    pub arrival_rate: f64,
    /// The limit of a source that sends most of the input, and has met a queue.
    pub dominant_limit: Option<(SourceId, f64)>,
}

impl Budget {
    /// Returns the limit that applies to `source` alone, which is infinite unless it dominates.
    pub fn get_source_limit(&self, source: SourceId) -> f64 {
        match self.dominant_limit {
            Some((dominant, limit)) if dominant == source => limit,
            _ => f64::INFINITY,
        }
    }
}

#[derive(Debug)]
pub struct Downlink {
    state: Mutex<State>,
    /// The sum of the initial windows that servers have not used yet.
    pub(super) reserved_window_bytes: AtomicUsize,
}

#[derive(Debug)]
struct State {
    samples: Vec<Vec<DelaySample>>,
    claims: Vec<(Vec<Claim>, f64)>,
    total_bytes: f64,
    history: ArrivalHistory,
    updated_at: Instant,
    /// Follows the delay on which several sources agree, and limits all.
    shared: Estimator,
    /// Follows the delay of one source, and limits only that one. Behind a queue per flow, or at a
    /// client, no other source meets the same queue; but a peer can also make up its delay.
    dominant: Option<(DelaySample, Estimator)>,
    uplink_rate: f64,
}

impl Downlink {
    pub fn new(worker_count: usize, now: Instant) -> Self {
        Self {
            state: Mutex::new(State {
                samples: vec![Vec::new(); worker_count],
                claims: vec![Default::default(); worker_count],
                total_bytes: 0.0,
                history: ArrivalHistory::default(),
                updated_at: now,
                shared: Estimator::default(),
                dominant: None,
                uplink_rate: INITIAL_RATE,
            }),
            reserved_window_bytes: AtomicUsize::new(0),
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

    /// Unless the uplink `is_measured`, its `rate` is only a guess.
    pub(super) fn set_uplink_rate(&self, rate: f64, is_measured: bool) {
        let mut state = self.state.lock();
        // Few downlinks are slower than their uplink, whose estimate may be twice its rate, and more
        // on a slow line.
        let capacity = rate / 2.0 - INITIAL_RATE;
        state.shared.assume_capacity(capacity);
        if let Some((_, estimator)) = &mut state.dominant {
            estimator.assume_capacity(capacity);
        }
        state.uplink_rate = if is_measured {
            rate
        } else {
            capacity.max(INITIAL_RATE)
        };
    }

    /// Returns the measured rate. Until there is one, the uplink's rate is the best guess.
    pub(super) fn guess_rate(&self) -> f64 {
        let state = self.state.lock();
        if state.shared.is_measured() {
            state.shared.get_limit()
        } else {
            state.uplink_rate
        }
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
        let (claim_count, rate) = (claims.len(), state.shared.get_limit());
        state.claims[worker] = (claims, low_rate);
        let total_low_rate: f64 = state.claims.iter().map(|(_, low_rate)| low_rate).sum();
        let (earlier, later) = state.claims.split_at(worker);
        let claims = later.iter().chain(earlier).flat_map(|(claims, _)| claims);
        let claims: Vec<_> = claims.copied().collect();
        drop(state);
        let mut shares = divide_rate((rate - total_low_rate).max(rate / 3.0), &claims);
        let other_rate: f64 = shares.drain(claim_count..).sum();
        (shares, other_rate + total_low_rate - low_rate)
    }
}

impl State {
    fn update_estimates(&mut self, now: Instant) {
        // A longer pause is idle time, or a stall of this process.
        let elapsed = (now - self.updated_at)
            .min(3 * REPORT_INTERVAL)
            .as_secs_f64();
        self.updated_at = now;
        self.history.record_total(self.total_bytes, now);
        let mut samples = self.samples.concat();
        samples.sort_unstable_by(|a, b| a.delay.total_cmp(&b.delay));
        let largest = samples.iter().max_by(|a, b| a.rate.total_cmp(&b.rate));
        let others = (samples.iter())
            .filter(|sample| largest.is_some_and(|largest| largest.source != sample.source));
        // The largest source cannot raise the result above twice the delay of the others.
        let (all, others) = (find_median_delay(samples.iter()), find_median_delay(others));
        let delay = all.max(others).min(AGREEMENT_FACTOR * all.min(others));
        self.shared
            .update_limit(&self.history, (samples.len() > 1).then_some(delay), elapsed);

        if let Some(&largest) = largest
            && largest.rate > self.history.compute_rate(LOAD_WINDOW) / 2.0
            && (self.dominant).is_none_or(|(sample, _)| sample.source != largest.source)
        {
            self.dominant = Some((largest, self.shared));
        }
        if let Some((dominant, estimator)) = &mut self.dominant {
            let sample = samples
                .iter()
                .find(|sample| sample.source == dominant.source && sample.rate > 0.0);
            *dominant = *sample.unwrap_or(&DelaySample {
                delay: 0.0,
                ..*dominant
            });
            if self.shared.has_queue() {
                *estimator = self.shared;
            }
            estimator.update_limit(
                &self.history,
                sample.map(|sample| (sample.delay - SENDER_QUEUE_DELAY).max(0.0)),
                elapsed,
            );
        }
    }

    fn compute_budget(&self) -> Budget {
        let (rate, arrival_rate) = (
            self.shared.get_limit(),
            self.history.compute_rate(LOAD_WINDOW),
        );
        let dominant = self
            .dominant
            .filter(|(_, estimator)| estimator.is_measured());
        Budget {
            rate,
            is_measured: self.shared.is_measured(),
            is_loaded: arrival_rate > rate / 2.0,
            arrival_rate,
            dominant_limit: dominant.map(|(sample, estimator)| {
                let (limit, other_rate) = (estimator.get_limit(), arrival_rate - sample.rate);
                (sample.source, limit - other_rate.clamp(0.0, limit / 2.0))
            }),
        }
    }
}

/// Returns the median of the sorted `samples`, weighted by their rates.
fn find_median_delay<'a>(mut samples: impl Iterator<Item = &'a DelaySample> + Clone) -> f64 {
    let mut remaining_rate = samples.clone().map(|sample| sample.rate).sum::<f64>() / 2.0;
    let median = samples.find(|sample| {
        remaining_rate -= sample.rate;
        remaining_rate <= 0.0
    });
    median.map_or(0.0, |sample| sample.delay)
}
