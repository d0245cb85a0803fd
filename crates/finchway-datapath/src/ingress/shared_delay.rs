//! Combines the delays of all sources into that of the downlink. Times are in seconds.

use std::time::{Duration, Instant};

use super::downlink::DelaySample;

/// Delays within this factor agree. Behind a queue per flow, sources wait for unequal times.
pub(super) const AGREEMENT_FACTOR: f64 = 2.0;

/// Bridges the time between the messages of a quiet link.
const AGREEMENT_LIFETIME: Duration = Duration::from_millis(300);

/// Less of one link's delay may be in its sender's uplink, and more may be a loss recovery.
pub(super) const MIN_LINK_DELAY: f64 = 0.002;
const MAX_LINK_DELAY: f64 = 0.015;

#[derive(Debug, Default)]
pub(super) struct DelayAgreement {
    /// The median of all sources but the largest, and its time.
    other_delay: Option<(f64, Instant)>,
}

impl DelayAgreement {
    /// Sorts `samples` by delay. Returns a median that no single source can raise, or `None` without two sources.
    pub fn find_delay(&mut self, samples: &mut [DelaySample], now: Instant) -> Option<f64> {
        samples.sort_unstable_by(|a, b| a.delay.total_cmp(&b.delay));
        let largest = samples.iter().max_by(|a, b| a.rate.total_cmp(&b.rate))?;
        let others = (samples.iter()).filter(|&sample| !std::ptr::eq(sample, largest));
        self.other_delay = (find_median_delay(others).map(|delay| (delay, now))).or(self
            .other_delay
            .filter(|&(_, time)| now - time < AGREEMENT_LIFETIME));
        let (all, others) = (find_median_delay(samples.iter())?, self.other_delay?.0);
        Some(all.max(others).min(AGREEMENT_FACTOR * all.min(others)))
    }
}

/// Returns the mean delay of the links' bytes, from `min_delay` to `max_delay`. Behind a queue per flow, the largest
/// links hold the whole backlog, which a median hides.
pub(super) fn compute_link_delay(
    samples: &[DelaySample],
    min_delay: f64,
    max_delay: f64,
) -> Option<f64> {
    let links = samples.iter().filter(|sample| sample.is_link());
    let total_rate: f64 = links.clone().map(|sample| sample.rate).sum();
    let queued_bytes: f64 =
        (links.map(|sample| sample.rate * sample.delay.min(MAX_LINK_DELAY))).sum();
    (total_rate > 0.0).then(|| ((queued_bytes / total_rate).min(max_delay) - min_delay).max(0.0))
}

/// Returns the median of the sorted `samples`, weighted by their rates.
fn find_median_delay<'a>(
    mut samples: impl Iterator<Item = &'a DelaySample> + Clone,
) -> Option<f64> {
    let mut remaining_rate = samples.clone().map(|sample| sample.rate).sum::<f64>() / 2.0;
    let median = samples.find(|sample| {
        remaining_rate -= sample.rate;
        remaining_rate <= 0.0
    });
    median.map(|sample| sample.delay)
}
