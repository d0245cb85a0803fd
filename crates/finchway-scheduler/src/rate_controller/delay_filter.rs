//! Reduces delay samples to batch means, and derives rates from consecutive batches.

use std::collections::VecDeque;

/// Samples in a batch. Their mean resolves delays well below the event loop's tick.
const BATCH_SAMPLE_COUNT: usize = 8;
/// A batch also ends after this many seconds.
pub(super) const BATCH_DURATION: f64 = 0.012;
/// A sample counts up to this many thresholds above its batch's median.
const MAX_OUTLIER_THRESHOLDS: f64 = 30.0;
/// Rates are measured between the first and the last of this many intervals.
const INTERVAL_COUNT: usize = 5;
const MAX_SAMPLE_AGE: f64 = 0.4;

/// One sample, or the mean of several. Times are in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Point {
    pub link: usize,
    pub sent_at: f64,
    pub charged_bytes: f64,
    pub delay: f64,
    /// The share of the samples that were written while the pacer was the limit.
    pub limited_share: f64,
}

/// In bytes per second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rates {
    pub sent: f64,
    /// While a queue stands, this is the rate of the line.
    pub delivered: f64,
    /// The end of the measurement.
    pub last: Point,
    /// Whether the latest samples all have about the same delay, as behind a FIFO.
    pub is_uniform: bool,
    /// Whether more than one link shows that delay.
    pub is_shared: bool,
}

#[derive(Debug, Default)]
pub(super) struct DelayFilter {
    pending: Vec<Point>,
    pending_since: f64,
    /// Samples with their times of arrival.
    history: VecDeque<(f64, Point)>,
}

impl DelayFilter {
    /// Returns the mean of the batch that `sample` completes, and the time that it took to collect.
    pub fn push_sample(
        &mut self,
        sample: Point,
        max_duration: f64,
        threshold: f64,
        now: f64,
    ) -> Option<(Point, f64)> {
        if self.pending.is_empty() {
            self.pending_since = now;
        }
        self.pending.push(sample);
        let (count, elapsed) = (self.pending.len(), now - self.pending_since);
        if count < BATCH_SAMPLE_COUNT && elapsed <= max_duration {
            return None;
        }
        self.pending
            .sort_by(|left, right| left.delay.total_cmp(&right.delay));
        let max_delay = self.pending[(count - 1) / 2].delay + MAX_OUTLIER_THRESHOLDS * threshold;
        for point in &mut self.pending {
            point.delay = point.delay.min(max_delay);
        }
        let mean = compute_mean(&self.pending);
        while self.history.len() > BATCH_SAMPLE_COUNT && self.history[0].0 < now - MAX_SAMPLE_AGE {
            self.history.pop_front();
        }
        self.history
            .extend(self.pending.drain(..).map(|point| (now, point)));
        Some((
            mean,
            elapsed.min(BATCH_DURATION) * count as f64 / (count - 1) as f64,
        ))
    }

    /// Compares the earliest and the latest `interval` of recent samples. They are ordered by the time
    /// at which they left the queue, so links of any RTT can be mixed.
    pub fn compute_rates(&self, interval: f64, now: f64) -> Option<Rates> {
        let start = self
            .history
            .partition_point(|(time, _)| *time < now - INTERVAL_COUNT as f64 * interval);
        let start = start.min(self.history.len().saturating_sub(2 * BATCH_SAMPLE_COUNT));
        let mut points: Vec<_> = self
            .history
            .range(start..)
            .map(|(_, point)| *point)
            .collect();
        points.sort_by(|left, right| {
            (left.sent_at + left.delay).total_cmp(&(right.sent_at + right.delay))
        });
        let count = points.len().div_ceil(INTERVAL_COUNT);
        let (first, last) = (
            compute_mean(&points[..count]),
            compute_mean(&points[points.len() - count..]),
        );
        let (byte_count, duration) = (
            last.charged_bytes - first.charged_bytes,
            last.sent_at - first.sent_at,
        );
        let is_delayed = |point: &Point| point.delay > last.delay / 2.0;
        let mut delayed_links = points
            .iter()
            .filter(|point| is_delayed(point))
            .map(|point| point.link);
        let first_link = delayed_links.next();
        (byte_count > 0.0 && duration > 0.0).then(|| Rates {
            sent: byte_count / duration,
            delivered: byte_count / (duration + last.delay - first.delay).max(0.0),
            last,
            is_uniform: points.iter().rev().take(BATCH_SAMPLE_COUNT).all(is_delayed),
            is_shared: delayed_links.any(|link| Some(link) != first_link),
        })
    }
}

fn compute_mean(points: &[Point]) -> Point {
    let average = |get_field: fn(&Point) -> f64| {
        points.iter().map(get_field).sum::<f64>() / points.len() as f64
    };
    Point {
        link: 0,
        sent_at: average(|point| point.sent_at),
        charged_bytes: average(|point| point.charged_bytes),
        delay: average(|point| point.delay),
        limited_share: average(|point| point.limited_share),
    }
}
