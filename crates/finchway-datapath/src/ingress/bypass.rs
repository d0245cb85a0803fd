//! Keeps the delay that some sources report from slowing a source that does not have it.
//!
//! A link's delay is its peer's claim, and so is its absence. While the node's own measurements agree with the
//! reports, all sources share the limit by their weights. Otherwise the node believes each source about itself:
//! a *bypassing* source gets its demand first, even beyond the limit, and those that report the queue yield to it.
//! So a false delay slows only its reporters, and a hidden one builds no queue while the others can yield.
//! Times are in seconds, and rates in wire bytes per second. See `journal/bottleneck-classifier.md`.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use finchway_scheduler::{Bottleneck, BottleneckClassifier, LinkSample, MovingAverage};
use foldhash::fast::FixedState;

use super::{downlink::DelaySample, estimator::Estimator};

/// A bypassing source may send this multiple of its input, until it meets the queue.
pub(super) const BYPASS_GAIN: f64 = 1.2;

/// The reports are in doubt if they put the capacity below the first fraction of a rate that the line has carried, or
/// show a queue for the second fraction of the time. Drains keep a real queue to about a tenth of the time.
const MAX_DOUBTFUL_CAPACITY: f64 = 0.85;
const MIN_DOUBTFUL_QUEUE_TIME: f64 = 0.3;
const QUEUE_TIME_CONSTANT: Duration = Duration::from_secs(4);

/// Doubt ends when the mean delay of queues over this time falls below this bound.
const DELAY_TIME_CONSTANT: Duration = Duration::from_secs(2);
const MIN_MEAN_DELAY: f64 = 0.0005;

/// The other sources keep this fraction of the limit, and nothing from this delay on.
const RETAINED_FRACTION: f64 = 0.25;
const MAX_RETAINED_DELAY: f64 = 0.02;

/// A bypassing source without a sample for this long has stopped.
const SOURCE_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Bypass {
    /// The highest rate that the line has carried since a bypassing source last met its queue.
    pub known_rate: f64,
    classifier: BottleneckClassifier,
    /// The sources that bypass the queue, each with its rate and the time at which its latest sample expires.
    sources: HashMap<usize, (f64, Instant), FixedState>,
    queue_time: MovingAverage,
    mean_delay: MovingAverage,
    delay: f64,
    is_in_doubt: bool,
}

impl Bypass {
    pub fn new(now: Instant) -> Self {
        Self {
            known_rate: 0.0,
            classifier: BottleneckClassifier::new(now),
            sources: HashMap::default(),
            queue_time: MovingAverage::new(0.0, QUEUE_TIME_CONSTANT, now),
            mean_delay: MovingAverage::new(0.0, DELAY_TIME_CONSTANT, now),
            delay: 0.0,
            is_in_doubt: false,
        }
    }

    /// Takes the `samples` of the last `elapsed` seconds. Removes those of bypassing sources, which would
    /// veto the queue of the others.
    pub fn classify_samples(&mut self, samples: &mut Vec<DelaySample>, elapsed: f64, now: Instant) {
        // One source's delay limits only that source.
        let other_delay = (samples.len() > 1).then(|| {
            let (_, second_longest, _) =
                samples.select_nth_unstable_by(1, |a, b| b.delay.total_cmp(&a.delay));
            second_longest.delay
        });
        for sample in samples.iter() {
            let link_sample = LinkSample {
                link: sample.source,
                delay: sample.delay,
                other_delay,
                byte_count: sample.rate * elapsed,
            };
            if self.classifier.record_sample(link_sample, now) == Bottleneck::None {
                self.sources
                    .insert(sample.source, (sample.rate, now + SOURCE_LIFETIME));
            } else if self.sources.remove(&sample.source).is_some() && self.is_in_doubt {
                // The source has met the queue, and so confirms the reports.
                (self.known_rate, self.is_in_doubt) = (0.0, false);
                self.queue_time = MovingAverage::new(0.0, QUEUE_TIME_CONSTANT, now);
            }
        }
        (self.sources).retain(|_, (_, expires_at)| now < *expires_at);
        samples.retain(|sample| !self.is_bypassing(sample.source));
    }

    /// Takes the `delay` on which the remaining samples agree, after `estimator` has responded to it.
    pub fn record_response(&mut self, delay: f64, estimator: &Estimator, now: Instant) {
        let queue_weight = f64::from(estimator.has_queue());
        self.delay = delay;
        self.queue_time.record_sample(queue_weight, now);
        self.mean_delay.record_sample(queue_weight * delay, now);
        self.known_rate = self.known_rate.max(estimator.get_sustained_rate());
        self.is_in_doubt = self.mean_delay.get_average() > MIN_MEAN_DELAY
            && !self.sources.is_empty()
            && (self.is_in_doubt
                || self.queue_time.get_average() > MIN_DOUBTFUL_QUEUE_TIME
                || estimator.get_capacity() < MAX_DOUBTFUL_CAPACITY * self.known_rate);
    }

    /// Returns whether `source` gets its demand first.
    pub fn is_bypassing(&self, source: usize) -> bool {
        self.is_in_doubt && self.sources.contains_key(&source)
    }

    /// Returns `limit`, or more if the bypassing sources need it.
    pub fn raise_limit(&self, limit: f64) -> f64 {
        if !self.is_in_doubt {
            return limit;
        }
        let rate: f64 = self.sources.values().map(|(rate, _)| rate).sum();
        let fraction = RETAINED_FRACTION * (1.0 - self.delay / MAX_RETAINED_DELAY).max(0.0);
        BYPASS_GAIN * rate + (limit - rate).max(fraction * limit)
    }
}
