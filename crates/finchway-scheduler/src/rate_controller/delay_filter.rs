//! Reduces delay samples to batch means, and derives rates from consecutive batches.

use std::collections::VecDeque;

/// Samples in a batch. Their mean resolves delays well below the event loop's tick.
const BATCH_SAMPLE_COUNT: usize = 8;
/// The seconds that a batch takes at one sample per tick.
pub(super) const BATCH_DURATION: f64 = 0.012;
/// A batch of a slow line ends after this many seconds.
const MAX_BATCH_DURATION: f64 = 0.012;
/// A sample counts up to this many thresholds above its batch's median. Links with less than a
/// quarter of the bytes therefore cannot signal a queue, whatever their delay.
const MAX_OUTLIER_THRESHOLDS: f64 = 4.0;
/// Rates are measured over the samples that arrived within this many seconds.
const RATE_WINDOW: f64 = 0.4;

/// One sample, or the mean of several. Times are in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Point {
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
    pub fn push_sample(&mut self, sample: Point, threshold: f64, now: f64) -> Option<(Point, f64)> {
        if self.pending.is_empty() {
            self.pending_since = now;
        }
        self.pending.push(sample);
        let (count, elapsed) = (self.pending.len(), now - self.pending_since);
        if count < BATCH_SAMPLE_COUNT && elapsed < MAX_BATCH_DURATION {
            return None;
        }
        self.pending
            .sort_by(|left, right| left.delay.total_cmp(&right.delay));
        let max_delay = self.pending[(count - 1) / 2].delay + MAX_OUTLIER_THRESHOLDS * threshold;
        for point in &mut self.pending {
            point.delay = point.delay.min(max_delay);
        }
        let mean = compute_mean(&self.pending);
        while self.history.len() > BATCH_SAMPLE_COUNT && self.history[0].0 < now - RATE_WINDOW {
            self.history.pop_front();
        }
        self.history
            .extend(self.pending.drain(..).map(|point| (now, point)));
        Some((
            mean,
            elapsed.min(MAX_BATCH_DURATION) * count as f64 / (count - 1) as f64,
        ))
    }

    /// Compares the earliest and the latest samples of the window. They are ordered by the time
    /// at which they left the queue, so links of any RTT can be mixed.
    pub fn compute_rates(&self, since: f64) -> Option<Rates> {
        let mut points: Vec<_> = self
            .history
            .iter()
            .enumerate()
            .filter(|(index, (time, _))| {
                *time >= since || index + 2 * BATCH_SAMPLE_COUNT >= self.history.len()
            })
            .map(|(_, entry)| entry)
            .map(|(_, point)| *point)
            .collect();
        points.sort_by(|left, right| {
            (left.sent_at + left.delay).total_cmp(&(right.sent_at + right.delay))
        });
        let count = points.len().div_ceil(END_DIVISOR);
        let (first, last) = (
            compute_mean(&points[..count]),
            compute_mean(&points[points.len() - count..]),
        );
        let (byte_count, duration) = (
            last.charged_bytes - first.charged_bytes,
            last.sent_at - first.sent_at,
        );
        (byte_count > 0.0 && duration > 0.0).then(|| Rates {
            sent: byte_count / duration,
            delivered: byte_count / (duration + last.delay - first.delay).max(0.0),
            last,
            is_uniform: points
                .iter()
                .rev()
                .take(BATCH_SAMPLE_COUNT)
                .all(|point| point.delay > last.delay / 2.0),
        })
    }
}

const END_DIVISOR: usize = 5;

fn compute_mean(points: &[Point]) -> Point {
    let average = |get_field: fn(&Point) -> f64| {
        points.iter().map(get_field).sum::<f64>() / points.len() as f64
    };
    Point {
        sent_at: average(|point| point.sent_at),
        charged_bytes: average(|point| point.charged_bytes),
        delay: average(|point| point.delay),
        limited_share: average(|point| point.limited_share),
    }
}
