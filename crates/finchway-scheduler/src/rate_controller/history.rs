//! The samples since the latest drain, and what they show on each time scale.

use std::{collections::BTreeMap, ops::Range};

use super::queue_model::{Fit, QueueModel};

/// The windows that end at the latest write: the shortest, and each next one twice as long. A short
/// one finds a large excess early, and a long one finds a small excess under noise.
pub(super) const MIN_WINDOW: f64 = 0.02;
const WINDOW_COUNT: u32 = 8;
/// The latest delay is the mean of a batch of this many samples.
const BATCH_SIZE: usize = 16;
/// A standing delay shows in this many consecutive batches, which one stall of the host does not.
const STANDING_BATCH_COUNT: usize = 3;
/// The other links share a queue from this mean delay, however long one link's retransmissions take.
const MIN_SHARED_QUEUE_DELAY: f64 = 0.015;

/// One sample, or the mean of several.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Point {
    pub link: usize,
    pub sent_at: f64,
    pub charged_bytes: f64,
    pub byte_count: f64,
    pub delay: f64,
}

impl Point {
    pub fn get_departure(&self) -> f64 {
        self.sent_at + self.delay
    }

    pub fn compute_mean(points: &[Self]) -> Self {
        let (mut mean, weight) = (Self::default(), (points.len() as f64).recip());
        for point in points {
            mean.sent_at += weight * point.sent_at;
            mean.charged_bytes += weight * point.charged_bytes;
            mean.delay += weight * point.delay;
        }
        mean
    }
}

#[derive(Debug)]
pub(super) enum Finding {
    Queue(Fit),
    NoQueue { proven_rate: f64, noise: f64 },
}

#[derive(Debug, Default)]
pub(super) struct History {
    pub started_at: f64,
    /// In the order of their writes, so the nearest peers supply the end.
    samples: Vec<Point>,
    evaluation_count: u32,
}

impl History {
    pub fn restart_history(&mut self, started_at: f64) {
        self.started_at = started_at;
        self.samples.clear();
    }

    /// Returns false for a sample from before the start.
    pub fn insert_sample(&mut self, sample: Point) -> bool {
        let to_key = |point: &Point| (point.sent_at, point.charged_bytes);
        let index = (self.samples).partition_point(|other| to_key(other) <= to_key(&sample));
        let is_recent = sample.sent_at >= self.started_at;
        if is_recent {
            self.samples.insert(index, sample);
        }
        is_recent
    }

    pub fn compute_latest_delay(&self) -> f64 {
        Point::compute_mean(&self.samples[self.samples.len().saturating_sub(BATCH_SIZE)..]).delay
    }

    /// Returns the mean of the latest batch, if each recent batch has a mean delay within `range`.
    pub fn find_standing_delay(&self, range: Range<f64>) -> Option<Point> {
        let start = (self.samples.len()).checked_sub(STANDING_BATCH_COUNT * BATCH_SIZE)?;
        (self.samples[start..].chunks(BATCH_SIZE))
            .map(Point::compute_mean)
            .try_fold(Point::default(), |_, mean| {
                range.contains(&mean.delay).then_some(mean)
            })
    }

    /// Looks for a queue that a line just above `rate` would not have, and keeps only its samples.
    /// With a `proof_margin`, looks for any queue, and otherwise for proof of a higher rate.
    pub fn evaluate_samples(
        &mut self,
        rate: f64,
        usual_noise: f64,
        proof_margin: Option<f64>,
    ) -> Finding {
        let (mut proven_rate, mut noise) = (rate, 0.0_f64);
        let assumed_rate = proof_margin.map_or(rate / super::RESTART_GAIN, |_| f64::MAX);
        let end = self.samples.last().map_or(0.0, |point| point.sent_at);
        self.evaluation_count = self.evaluation_count.wrapping_add(1);
        // Long windows change slowly, and are evaluated less often.
        for index in 0..WINDOW_COUNT.min(self.evaluation_count.trailing_zeros() + WINDOW_COUNT / 2)
        {
            let start_time = end - MIN_WINDOW * f64::from(1 << index);
            let start = (self.samples).partition_point(|point| point.sent_at < start_time);
            let samples = &self.samples[start..];
            if let Some(model) = QueueModel::new(samples, rate, usual_noise) {
                let fit = model.find_queue(assumed_rate, rate);
                if let Some(fit) = fit.or_else(|| model.find_standing_queue(rate)) {
                    self.samples.drain(..start);
                    return Finding::Queue(fit);
                }
                noise = noise.max(model.noise);
            }
            if let Some(margin) = proof_margin
                && let Some(model) =
                    QueueModel::new(&omit_unacknowledged_bytes(samples), rate, usual_noise)
            {
                proven_rate = model.find_proven_rate(proven_rate, margin);
            }
            if index == WINDOW_COUNT - 1 {
                self.samples.drain(..start);
            } else if start == 0 {
                break;
            }
        }
        Finding::NoQueue { proven_rate, noise }
    }

    /// Fits the queue again, with all samples that were written until `end`.
    pub fn refit_queue(&self, end: f64, rate: f64, usual_noise: f64) -> Option<Fit> {
        let count = self.samples.partition_point(|point| point.sent_at <= end);
        QueueModel::new(&self.samples[..count], rate, usual_noise)?.find_queue(f64::MAX, rate)
    }

    /// Returns whether the writes after those of `fit`, until `end`, met half of its queue.
    pub fn has_queue_lasted(&self, fit: Fit, end: f64) -> bool {
        let min_delay = fit.base_delay.midpoint(fit.last.delay);
        let later_samples =
            (self.samples.iter()).filter(|point| (fit.last.sent_at..end).contains(&point.sent_at));
        let excess: f64 = later_samples.map(|point| point.delay - min_delay).sum();
        min_delay > fit.base_delay && excess >= 0.0
    }

    /// Returns whether the other links have a third of the delay of the link that has most of it, or a long
    /// one. Returns `None` if they have too few samples to deny that.
    pub fn is_queue_shared(&self, base_delay: f64) -> Option<bool> {
        let mut links = BTreeMap::<_, (f64, f64)>::new();
        for sample in &self.samples {
            let (delay, count) = links.entry(sample.link).or_default();
            (*delay, *count) = (*delay + sample.delay - base_delay, *count + 1.0);
        }
        let (top_delay, top_count) =
            *(links.values()).max_by(|left, right| left.0.total_cmp(&right.0))?;
        let other_delay = links.values().map(|link| link.0).sum::<f64>() - top_delay;
        let other_count = self.samples.len() as f64 - top_count;
        let is_shared = 3.0 * other_delay * top_count > top_delay.abs() * other_count
            || other_delay > MIN_SHARED_QUEUE_DELAY * other_count;
        (is_shared || 8.0 * other_count > top_count).then_some(is_shared)
    }
}

/// Behind a queue per flow, the bytes that are still missing are those with the longest delay.
fn omit_unacknowledged_bytes(samples: &[Point]) -> Vec<Point> {
    let (mut points, mut total_bytes) = (samples.to_vec(), 0.0);
    for point in &mut points {
        total_bytes += point.byte_count;
        point.charged_bytes = total_bytes;
    }
    points
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_of_many_links_is_shared_although_one_of_them_waits_far_longer() {
        for (other_delay, expected) in [(0.05, true), (0.002, false)] {
            let mut history = History::default();
            for index in 0..48 {
                history.insert_sample(Point {
                    link: index % 12,
                    delay: if index % 12 == 0 { 0.4 } else { other_delay },
                    ..Point::default()
                });
            }
            assert_eq!(history.is_queue_shared(0.0), Some(expected));
        }
    }
}
