//! Decides whether a link's delay is a queue in this node's line, or on that link's own path.
//!
//! A FIFO in the line delays every link. So a link that does not wait while others do, a *bypassing* link,
//! leaves two explanations: the line has a queue per flow, or the delayed links have bottlenecks of their
//! own. Only rates that this node has measured itself decide between them. The controller of each direction
//! has one classifier for the links of all workers. Times are in seconds, and rates in bytes per second.
//! See `journal/bottleneck-classifier.md`.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use foldhash::fast::FixedState;

use crate::RateMeter;

/// A link's rate and mean delay cover about this time.
const TIME_CONSTANT: Duration = Duration::from_secs(1);
/// One sample stands for at most this time, so that a verdict on a quiet link needs several.
const MAX_SAMPLE_DURATION: f64 = 0.05;
/// A link without a sample for this long is forgotten.
const LINK_LIFETIME: Duration = Duration::from_secs(5);
const UPDATE_INTERVAL: Duration = Duration::from_millis(50);

/// A delay below this needs no explanation.
const MIN_DELAY: f64 = 0.0005;
/// The *evidence* on a link is the integral of the other links' delay over the time of its samples. A verdict
/// needs the first amount, such as 4 ms for one sample. Evidence is replaced once it exceeds the second.
const MIN_EVIDENCE: f64 = 0.0002;
const MAX_EVIDENCE: f64 = 0.01;
/// That takes at least the reciprocal of this, so that one sample decides nothing.
const MAX_DECAY_RATE: f64 = 2.0;
/// Without queues, evidence decays with this time constant.
const EVIDENCE_TIME_CONSTANT: f64 = 5.0;
/// Below this share of their mean delay, the other links have no queue. A link's base delay follows
/// its samples of such times with this time constant.
const MAX_BASE_SHARE: f64 = 0.25;
const BASE_TIME_CONSTANT: f64 = 0.3;
/// A bypassing link has less than the first share of the other links' delay, and a waiting link more than the second.
const MAX_BYPASS_SHARE: f64 = 0.2;
const MIN_WAIT_SHARE: f64 = 0.5;

/// A queue is that of a few links if this many hold this share of it. The delay of more links counts as the
/// line's, so that one peer which hides its delay cannot switch off the controller of a busy node.
const MAX_QUEUED_LINK_COUNT: usize = 8;
const MIN_QUEUED_SHARE: f64 = 0.9;
/// A link that shows this has less than this share of the mean delay of the link with the longest queue.
const MAX_MEAN_DELAY_SHARE: f64 = 0.125;
/// Traffic below this share of the line's known rate does not fill the line.
pub(crate) const MAX_LIGHT_SHARE: f64 = 0.25;

/// The queueing delay of one link at one time.
#[derive(Clone, Copy, Debug)]
pub struct LinkSample {
    /// Unique among the links of all workers.
    pub link: usize,
    pub delay: f64,
    /// The delay that other links had at that time, if any had a sample.
    pub other_delay: Option<f64>,
    /// The link's bytes since its previous sample.
    pub byte_count: f64,
}

/// Where a link's bytes wait.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Bottleneck {
    /// In this node's line, unless they have no delay.
    Line,
    /// On the link's own path. Its delay says nothing about the line.
    Link,
    /// Nowhere, although other links wait.
    None,
}

#[derive(Debug)]
struct LinkHistory {
    traffic: RateMeter,
    sampled_at: Instant,
    mean_delay: f64,
    mean_other_delay: f64,
    /// The link's mean delay while the others have little, such as its jitter.
    base_delay: f64,
    evidence: f64,
    /// The same integral of this link's delay beyond `base_delay`.
    shared_evidence: f64,
    is_bypassing: bool,
}

/// A queue that only a few links hold, while others bypass it.
#[derive(Clone, Copy, Debug)]
struct PartialQueue {
    /// A queue per flow cannot delay a link that is slower than a bypassing one.
    max_bypassing_rate: f64,
    is_traffic_light: bool,
}

/// Call [`record_sample`](Self::record_sample) for each sample. No link gets the verdict [`Bottleneck::Link`]
/// without calls of [`locate_queue`](Self::locate_queue).
#[derive(Debug)]
pub struct BottleneckClassifier {
    /// The node chooses the keys, and a fixed order keeps simulations repeatable.
    links: HashMap<usize, LinkHistory, FixedState>,
    partial_queue: Option<PartialQueue>,
    updated_at: Instant,
    expired_at: Instant,
}

impl BottleneckClassifier {
    pub fn new(now: Instant) -> Self {
        Self {
            links: HashMap::default(),
            partial_queue: None,
            updated_at: now,
            expired_at: now,
        }
    }

    /// Returns the verdict on the link of `sample`.
    pub fn record_sample(&mut self, sample: LinkSample, now: Instant) -> Bottleneck {
        if now - self.expired_at >= LINK_LIFETIME / 4 {
            self.expired_at = now;
            (self.links).retain(|_, link| now - link.sampled_at < LINK_LIFETIME);
        }
        let link = self.links.entry(sample.link).or_insert(LinkHistory {
            traffic: RateMeter::new(TIME_CONSTANT, now),
            sampled_at: now,
            mean_delay: 0.0,
            mean_other_delay: 0.0,
            base_delay: 0.0,
            evidence: 0.0,
            shared_evidence: 0.0,
            is_bypassing: false,
        });
        link.record_sample(sample, now);
        link.classify(self.partial_queue, self.updated_at)
    }

    /// Takes the `known_rate` that the line has carried, or zero.
    pub fn locate_queue(&mut self, known_rate: f64, now: Instant) {
        if now - self.updated_at >= UPDATE_INTERVAL {
            self.updated_at = now;
            self.partial_queue = self.find_partial_queue(known_rate);
        }
    }

    pub fn classify_link(&self, link: usize) -> Bottleneck {
        (self.links.get(&link)).map_or(Bottleneck::Line, |link| {
            link.classify(self.partial_queue, self.updated_at)
        })
    }

    /// Returns whether a few links hold the queue while others bypass it. It may then be at their peers,
    /// also if their class is [`Bottleneck::Line`].
    pub fn is_queue_partial(&self) -> bool {
        self.partial_queue.is_some()
    }

    fn find_partial_queue(&self, known_rate: f64) -> Option<PartialQueue> {
        let now = self.updated_at;
        self.links.values().find(|link| link.is_bypassing)?;
        let mut queues: Vec<_> = (self.links.values().filter(|link| !link.is_bypassing))
            .map(|link| (link.get_rate(now) * link.mean_delay, link))
            .collect();
        let compare = |left: &(f64, _), right: &(f64, _)| right.0.total_cmp(&left.0);
        let longest_count = MAX_QUEUED_LINK_COUNT.min(queues.len());
        queues.select_nth_unstable_by(longest_count.checked_sub(1)?, compare);
        queues[..longest_count].sort_by(compare);
        let mut remaining_bytes =
            MIN_QUEUED_SHARE * queues.iter().map(|queue| queue.0).sum::<f64>();
        let last_index = (queues.iter().take(MAX_QUEUED_LINK_COUNT)).position(|(bytes, _)| {
            remaining_bytes -= bytes;
            remaining_bytes <= 0.0
        })?;
        // Behind a queue per flow, busy links take turns at bypassing it, so their mean delays are alike.
        let max_delay = MAX_MEAN_DELAY_SHARE * queues[0].1.mean_delay;
        let bypassing_links =
            (self.links.values()).filter(|link| link.is_bypassing && link.mean_delay <= max_delay);
        let max_bypassing_rate =
            (bypassing_links.clone().map(|link| link.get_rate(now))).reduce(f64::max)?;
        // A link within the LAN bypasses a FIFO too, so the quiet links vote.
        let waiting_links = (queues[last_index + 1..].iter()).filter(|(_, link)| link.is_waiting());
        let total_rate: f64 = self.links.values().map(|link| link.get_rate(now)).sum();
        (bypassing_links.count() >= waiting_links.count()).then_some(PartialQueue {
            max_bypassing_rate,
            is_traffic_light: total_rate < MAX_LIGHT_SHARE * known_rate,
        })
    }
}

impl LinkHistory {
    fn record_sample(&mut self, sample: LinkSample, now: Instant) {
        let elapsed = (now - self.sampled_at).as_secs_f64();
        let duration = elapsed.min(MAX_SAMPLE_DURATION);
        self.sampled_at = self.sampled_at.max(now);
        self.traffic.record_amount(sample.byte_count, now);
        let weight = duration / TIME_CONSTANT.as_secs_f64();
        self.mean_delay += weight * (sample.delay - self.mean_delay);
        let mut decay = elapsed / EVIDENCE_TIME_CONSTANT;
        if let Some(other_delay) = sample.other_delay {
            self.mean_other_delay += weight * (other_delay - self.mean_other_delay);
            if other_delay > MIN_DELAY.max(MAX_BASE_SHARE * self.mean_other_delay) {
                let delay = (sample.delay - self.base_delay).min(2.0 * other_delay);
                self.evidence += other_delay * duration;
                self.shared_evidence += delay * duration;
                decay += (other_delay / MAX_EVIDENCE).min(MAX_DECAY_RATE) * duration;
            } else {
                self.base_delay += (sample.delay - self.base_delay) * duration / BASE_TIME_CONSTANT;
            }
        }
        self.evidence /= 1.0 + decay;
        self.shared_evidence /= 1.0 + decay;
        self.is_bypassing = if self.is_bypassing {
            self.evidence > MIN_EVIDENCE && self.shared_evidence < MIN_WAIT_SHARE * self.evidence
        } else {
            self.has_evidence() && self.shared_evidence < MAX_BYPASS_SHARE * self.evidence
        };
    }

    fn classify(&self, partial_queue: Option<PartialQueue>, now: Instant) -> Bottleneck {
        let is_refuted = |queue: PartialQueue| {
            queue.is_traffic_light || queue.max_bypassing_rate >= self.get_rate(now)
        };
        if self.is_bypassing {
            Bottleneck::None
        } else if self.mean_delay > MIN_DELAY && partial_queue.is_some_and(is_refuted) {
            Bottleneck::Link
        } else {
            Bottleneck::Line
        }
    }

    fn get_rate(&self, now: Instant) -> f64 {
        self.traffic.get_rate(now)
    }

    fn is_waiting(&self) -> bool {
        self.has_evidence() && self.shared_evidence > MIN_WAIT_SHARE * self.evidence
    }

    /// Jitter hides a short queue.
    fn has_evidence(&self) -> bool {
        self.evidence > MIN_EVIDENCE + self.base_delay * TIME_CONSTANT.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the verdicts after 3 s on a line of `known_rate`. Each link has a rate, and a share of a
    /// delay that rises to 20 ms and falls every second.
    fn classify_links(links: &[(f64, f64)], known_rate: f64) -> Vec<Bottleneck> {
        let mut now = Instant::now();
        let mut classifier = BottleneckClassifier::new(now);
        for index in 0..300_u32 {
            now += Duration::from_millis(10);
            let delay = f64::from((index % 100).abs_diff(50)) * 0.0004;
            for (link, &(rate, share)) in links.iter().enumerate() {
                let sample = LinkSample {
                    link,
                    delay: share * delay,
                    other_delay: Some(delay),
                    byte_count: rate * 0.01,
                };
                classifier.record_sample(sample, now);
            }
            classifier.locate_queue(known_rate, now);
        }
        (0..links.len())
            .map(|link| classifier.classify_link(link))
            .collect()
    }

    #[test]
    fn queue_of_all_links_is_the_lines_whatever_its_known_rate() {
        let links = [(1e5, 1.0), (1e5, 1.0), (1e3, 1.0)];
        assert_eq!(classify_links(&links, 1e9), [Bottleneck::Line; 3]);
    }

    #[test]
    fn only_a_faster_link_or_the_known_rate_rules_out_a_queue_per_flow() {
        for (bypassing_rate, known_rate, expected) in [
            (1e3, 3e5, Bottleneck::Line),
            (1e3, 1e6, Bottleneck::Link),
            (2e5, 0.0, Bottleneck::Link),
        ] {
            let links = [(1e5, 1.0), (1e5, 1.0), (bypassing_rate, 0.0)];
            assert_eq!(
                classify_links(&links, known_rate),
                [expected, expected, Bottleneck::None]
            );
        }
    }

    #[test]
    fn one_link_that_hides_its_delay_outvotes_neither_many_links_nor_quiet_ones() {
        let many_links = [&[(1e5, 1.0); 12][..], &[(1e6, 0.0)]].concat();
        let quiet_links = vec![(1e5, 1.0), (1e3, 1.0), (1e3, 1.0), (1e6, 0.0)];
        for links in [many_links, quiet_links] {
            assert_eq!(classify_links(&links, 1e9)[0], Bottleneck::Line);
        }
    }
}
