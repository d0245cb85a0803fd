//! A lower bound on the downlink's limit while some sources report a queue that another disproves.
//!
//! A FIFO delays every source, and a queue per flow delays the fastest ones. So a *witness*, a source
//! without delay that is about as fast as the delayed ones, shows that their delay is not the
//! downlink's. Times are in seconds. See `journal/bugs/f28-false-link-delay.md`.

use super::{downlink::DelaySample, shared_delay::MIN_LINK_DELAY};

/// Less delay can begin between the samples of two sources.
const MIN_DISPUTED_DELAY: f64 = 0.02;

/// A witness has this fraction of the fastest delayed source's rate.
const WITNESS_FRACTION: f64 = 0.8;

/// Below this fraction of the highest input so far, a source of any rate is a witness.
const COLLAPSE_FRACTION: f64 = 0.25;

/// Bridges the time between the samples of a slow witness.
const WITNESS_LIFETIME: f64 = 0.5;

/// The bound starts at this fraction of the input, so that a chance dispute prevents no drain.
const START_FRACTION: f64 = 0.5;
const MAX_FRACTION: f64 = 1.25;
const DRAIN_FRACTION: f64 = 0.8;

const RISE_TIME_CONSTANT: f64 = 1.0;
const FALL_TIME_CONSTANT: f64 = 0.3;

#[derive(Debug, Default)]
pub(super) struct DisputedDelay {
    min_limit: f64,
    max_proven_rate: f64,
    remaining_witness_time: f64,
    /// The number of sources when there last was a witness.
    source_count: usize,
}

impl DisputedDelay {
    pub fn get_min_limit(&self) -> f64 {
        self.min_limit
    }

    /// Takes a sustained input that has met no queue.
    pub fn record_proven_rate(&mut self, rate: f64) {
        self.max_proven_rate = self.max_proven_rate.max(rate);
    }

    /// Takes the `samples` of `elapsed` seconds in which the estimator `has_queue` or not.
    pub fn record_samples(
        &mut self,
        samples: &[DelaySample],
        has_queue: bool,
        arrival_rate: f64,
        elapsed: f64,
    ) {
        let has_collapsed = arrival_rate < COLLAPSE_FRACTION * self.max_proven_rate;
        if !has_queue && !has_collapsed {
            return;
        }
        let find_max_rate = |is_counted: fn(f64) -> bool| {
            let samples = samples.iter().filter(|sample| is_counted(sample.delay));
            samples.map(|sample| sample.rate).reduce(f64::max)
        };
        self.remaining_witness_time -= elapsed;
        // One source's delay limits only that source.
        let delayed_count = samples
            .iter()
            .filter(|sample| sample.delay > MIN_DISPUTED_DELAY)
            .count();
        if delayed_count >= 2
            && let Some(delayed_rate) = find_max_rate(|delay| delay > MIN_DISPUTED_DELAY)
            && let Some(witness_rate) = find_max_rate(|delay| delay < MIN_LINK_DELAY)
            && (witness_rate >= WITNESS_FRACTION * delayed_rate || has_collapsed)
        {
            (self.remaining_witness_time, self.source_count) = (WITNESS_LIFETIME, samples.len());
        } else if !has_collapsed
            && samples.len() >= self.source_count
            && samples.iter().all(|sample| sample.delay >= MIN_LINK_DELAY)
        {
            // The witness is delayed too.
            self.remaining_witness_time = 0.0;
            self.min_limit = self.min_limit.min(DRAIN_FRACTION * arrival_rate);
        }
        self.min_limit = if self.remaining_witness_time > 0.0 {
            (self.min_limit * (1.0 + elapsed / RISE_TIME_CONSTANT))
                .max(START_FRACTION * arrival_rate)
                .min((MAX_FRACTION * arrival_rate).max(COLLAPSE_FRACTION * self.max_proven_rate))
        } else {
            self.min_limit / (1.0 + elapsed / FALL_TIME_CONSTANT)
        };
    }
}
