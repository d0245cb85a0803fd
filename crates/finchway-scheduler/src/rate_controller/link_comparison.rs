//! Gives the classifier each write's delay together with that of the adjacent writes to other links.
//!
//! In a FIFO, a write waits about as long as the writes before and after it, and until the former has left. Times are in seconds.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

use super::history::Point;
use crate::{BottleneckClassifier, LinkSample};

/// A delayed write is acknowledged after later ones to other links, so a comparison waits this long for it.
const REORDERING_DURATION: f64 = 0.4;
/// Writes that are further apart do not meet the same queue.
const MAX_ADJACENT_GAP: f64 = 0.06;

/// Beside downloads, the writes to quiet links are too small for sampling by bytes. So this many of those
/// links are *references*, each of which has a write timed in every interval. A verdict needs several samples of one link.
const REFERENCE_COUNT: usize = 2;
const REFERENCE_INTERVAL: f64 = 0.05;
/// A reference without a write for this long is replaced.
const REFERENCE_TIMEOUT: f64 = 1.0;
/// A link is quiet if it has none of this many latest samples by bytes.
const BUSY_SAMPLE_COUNT: usize = 16;
/// References are timed for this long after a write has met this delay.
const REFERENCE_DURATION: f64 = 10.0;
const MIN_QUEUE_DELAY: f64 = 0.002;
/// The first verdict follows the first queue within this time.
const VERDICT_DELAY: f64 = 1.5;

#[derive(Debug, Default)]
pub(super) struct LinkComparison {
    /// In the order of their writes. The first has been compared already.
    samples: VecDeque<Point>,
    /// Each reference link, and when it was last timed.
    references: [Option<(usize, f64)>; REFERENCE_COUNT],
    /// The times between which references are timed.
    reference_period: Range<f64>,
}

impl LinkComparison {
    /// The times of `sample` count from `epoch`.
    pub fn record_sample(
        &mut self,
        sample: Point,
        classifier: &mut BottleneckClassifier,
        epoch: Instant,
    ) {
        if sample.delay > MIN_QUEUE_DELAY {
            if sample.sent_at >= self.reference_period.end {
                self.reference_period.start = sample.sent_at;
            }
            self.reference_period.end = sample.sent_at + REFERENCE_DURATION;
        }
        let index = (self.samples).partition_point(|other| other.sent_at <= sample.sent_at);
        // A sample from before the first is compared next.
        (self.samples).insert(index.max(1).min(self.samples.len()), sample);
        while let Some(&next) = self.samples.get(2)
            && next.sent_at < sample.sent_at - REORDERING_DURATION
        {
            let (previous, current) = (self.samples[0], self.samples[1]);
            self.samples.pop_front();
            let link_sample = LinkSample {
                link: current.link,
                delay: current.delay,
                other_delay: compute_fifo_delay(previous, current, next),
                byte_count: current.byte_count,
            };
            let sent_at = epoch + Duration::from_secs_f64(current.sent_at);
            classifier.record_sample(link_sample, sent_at);
        }
    }

    /// Returns whether a write to `link` at `time` must be timed, however small it is.
    pub fn claim_reference_sample(&mut self, link: usize, time: f64) -> bool {
        let is_older = |reference: Option<(usize, f64)>, age| {
            reference.is_none_or(|(_, timed_at)| time - timed_at >= age)
        };
        let mut references = self.references.iter();
        let own_index = (references.clone())
            .position(|reference| reference.is_some_and(|(other, _)| other == link));
        let index = match own_index {
            Some(index) => is_older(self.references[index], REFERENCE_INTERVAL).then_some(index),
            None => references.position(|&reference| is_older(reference, REFERENCE_TIMEOUT)),
        };
        let Some(index) = index.filter(|_| time < self.reference_period.end && self.is_quiet(link))
        else {
            return false;
        };
        self.references[index] = Some((link, time));
        true
    }

    /// Returns whether references have been timed at `time`, but too briefly for a verdict.
    pub fn is_verdict_pending(&self, time: f64) -> bool {
        time < self.reference_period.start + VERDICT_DELAY && self.references[0].is_some()
    }

    fn is_quiet(&self, link: usize) -> bool {
        let samples = self.samples.iter().rev();
        (samples.filter(|sample| sample.byte_count > 0.0))
            .take(BUSY_SAMPLE_COUNT)
            .all(|sample| sample.link != link)
    }
}

/// Returns the delay that a FIFO would have given `current`, if other links show it.
fn compute_fifo_delay(previous: Point, current: Point, next: Point) -> Option<f64> {
    let is_adjacent = |other: Point| {
        other.link != current.link && (other.sent_at - current.sent_at).abs() < MAX_ADJACENT_GAP
    };
    if is_adjacent(previous) && is_adjacent(next) {
        return Some(previous.delay.midpoint(next.delay));
    }
    let delay = previous.get_departure() - current.sent_at;
    (previous.link != current.link && delay > 0.0).then_some(delay)
}
