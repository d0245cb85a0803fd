//! Compares measured delays with those that a line of a given rate would have caused.
//!
//! The sender knows when it wrote each byte, so it can compute the queue of any line. That queue
//! rises and falls with the bytes. Jitter, a stalled host and a longer route do not.

use super::history::Point;

/// Consecutive samples are averaged into at most this many points.
const POINT_COUNT: usize = 16;
/// Polling and the size of packets hide this time, and that of these bytes.
const RESOLUTION: (f64, f64) = (0.0004, 256.0);
/// A line passes this time of its rate, and these bytes, without a queue.
const BURST: (f64, f64) = (0.001, 3000.0);
/// The log-likelihood ratio at which a queue is detected, and at which a rate is refuted.
const QUEUE_EVIDENCE: f64 = 4.0;
const PROOF_EVIDENCE: f64 = 2.8;
/// Only a line below this share of the rate can fill the sockets' windows unnoticed.
const MAX_STANDING_SHARE: f64 = 0.125;
/// ACKs that arrive at this multiple of the rate, for this time, were held up outside the line.
const COMPRESSION: (f64, f64) = (4.0, 0.002);

/// The noise is these multiples of the median step between points, with and without sorted departures.
/// Sorting also smooths independent jitter.
const STEP_GAINS: (f64, f64) = (1.5, 0.7);
/// The queue behind a burst is a step too, but one that coincides with the bytes. It may fit this much worse.
const STEP_PENALTY: f64 = 0.8;

/// A line, and how it explains the delays.
#[derive(Clone, Copy, Debug)]
pub(super) struct Fit {
    pub rate: f64,
    /// The delay that its queue does not explain.
    pub base_delay: f64,
    /// The last point, with the delay that the line predicts.
    pub last: Point,
    /// The negative log-likelihood.
    misfit: f64,
}

impl Fit {
    /// Describes a line that was found without the model.
    pub fn new(rate: f64, base_delay: f64, last: Point) -> Self {
        Self {
            rate,
            base_delay,
            last,
            misfit: 0.0,
        }
    }
}

#[derive(Debug)]
pub(super) struct QueueModel {
    points: Vec<Point>,
    /// How much consecutive points differ.
    pub noise: f64,
    /// The scale of a delay's error.
    error: f64,
}

impl QueueModel {
    /// `samples` are in the order of their writes, at about `rate`. A few of them can look smooth
    /// by chance, so the `usual_noise` of single samples counts too.
    pub fn new(samples: &[Point], rate: f64, usual_noise: f64) -> Option<Self> {
        let ordered_samples = convert_to_fifo(samples, rate);
        if ordered_samples.len() < POINT_COUNT / 4 {
            return None;
        }
        let points = average_samples(&ordered_samples);
        let noise = STEP_GAINS.0 * compute_median_step(&points)
            + STEP_GAINS.1 * compute_median_step(&average_samples(samples));
        let min_noise = usual_noise * (points.len() as f64 / (2 * samples.len()) as f64).sqrt();
        Some(Self {
            points,
            noise,
            error: compute_resolution(rate) + noise.max(min_noise),
        })
    }

    /// Returns the line that explains the delays best, if it does so clearly better than one of
    /// `assumed_rate`, and than any foreign delay. A rate far below `expected_rate` needs more evidence.
    pub fn find_queue(&self, assumed_rate: f64, expected_rate: f64) -> Option<Fit> {
        let max_misfit = self.fit_line(f64::MAX, 0.0).misfit - QUEUE_EVIDENCE;
        if max_misfit < 0.0 {
            return None;
        }
        let compute_cost = |fit: &Fit| {
            fit.misfit + QUEUE_EVIDENCE * ((expected_rate / fit.rate).ln().max(0.0) + 0.02).sqrt()
        };
        let compare = |left: &Fit, right: &Fit| compute_cost(left).total_cmp(&compute_cost(right));
        // Between two points of one queue, bytes leave at the line's rate.
        let peak = (self.points.iter()).max_by(|left, right| left.delay.total_cmp(&right.delay))?;
        let compute_rate = |point: &Point| {
            (peak.charged_bytes - point.charged_bytes)
                / (peak.get_departure() - point.get_departure())
        };
        let mut best = (self.points.iter().step_by(2).map(compute_rate))
            .filter(|rate| *rate > 0.0 && rate.is_finite())
            .map(|rate| self.fit_line(rate, 0.0))
            .min_by(compare)?;
        for ratio in [1.08, 1.04, 1.02, 1.01, 1.005, 1.002] {
            let fits = [best.rate * ratio, best.rate / ratio].map(|rate| self.fit_line(rate, 0.0));
            best = [best].into_iter().chain(fits).min_by(compare)?;
        }
        let max_misfit = max_misfit.min(self.fit_line(assumed_rate, 0.0).misfit - QUEUE_EVIDENCE);
        (compute_cost(&best) <= max_misfit
            && best.misfit < self.compute_step_misfit() + STEP_PENALTY)
            .then_some(best)
    }

    /// Returns the line that never idles in this window, if it is far slower than `expected_rate` and explains the
    /// delays. Windows keep such a queue at one length, so only a pause shows that it follows the bytes.
    pub fn find_standing_queue(&self, expected_rate: f64) -> Option<Fit> {
        let (first, last) = (self.points[0], *self.points.last()?);
        let rate = (last.charged_bytes - first.charged_bytes)
            / (last.get_departure() - first.get_departure());
        if !(rate > 0.0 && rate < MAX_STANDING_SHARE * expected_rate) {
            return None;
        }
        let fit = self.fit_backlog(rate, 0.0, first.delay);
        let max_misfit = self.fit_line(f64::MAX, 0.0).misfit - 2.0 * QUEUE_EVIDENCE;
        (fit.misfit < max_misfit && fit.misfit < self.compute_step_misfit() - QUEUE_EVIDENCE)
            .then_some(fit)
    }

    /// Returns the highest rate, from `min_rate` on, whose queue the delays would have shown, even
    /// if a shaper passed `margin` more.
    pub fn find_proven_rate(&self, min_rate: f64, margin: f64) -> f64 {
        let max_misfit = self.fit_line(f64::MAX, 0.0).misfit + PROOF_EVIDENCE;
        let mut rate = min_rate;
        while self.fit_line(1.05 * rate, margin).misfit > max_misfit {
            rate *= 1.05;
        }
        rate
    }

    fn fit_line(&self, rate: f64, margin: f64) -> Fit {
        self.fit_backlog(rate, margin, -margin)
    }

    /// Fits a line whose queue has the duration `backlog` at the first point.
    fn fit_backlog(&self, rate: f64, margin: f64, mut backlog: f64) -> Fit {
        let (mut residuals, mut last) = ([0.0; POINT_COUNT], self.points[0]);
        let residuals = &mut residuals[..self.points.len()];
        for (residual, &point) in residuals.iter_mut().zip(&self.points) {
            backlog += (point.charged_bytes - last.charged_bytes) / rate;
            backlog =
                (backlog - (point.sent_at - last.sent_at)).max(-margin - BURST.0 - BURST.1 / rate);
            (*residual, last) = (point.delay - backlog.max(0.0), point);
        }
        let (base_delay, misfit) = self.fit_constant(residuals);
        last.delay = base_delay + backlog.max(0.0);
        Fit {
            rate,
            base_delay: base_delay.max(0.0),
            last,
            misfit,
        }
    }

    /// Returns the median of `delays`, and their misfit.
    fn fit_constant(&self, delays: &mut [f64]) -> (f64, f64) {
        let median = compute_median(delays);
        // Under a Cauchy distribution, a few outliers decide nothing.
        let product: f64 = (delays.iter())
            .map(|delay| 1.0 + ((delay - median) / self.error).powi(2))
            .product();
        (median, product.ln())
    }

    /// Returns the misfit of a foreign delay that changes once.
    fn compute_step_misfit(&self) -> f64 {
        let compute_misfit = |index| {
            let mut delays: Vec<_> = self.points.iter().map(|point| point.delay).collect();
            let (before, after) = delays.split_at_mut(index);
            self.fit_constant(before).1 + self.fit_constant(after).1
        };
        (1..self.points.len())
            .map(compute_misfit)
            .fold(f64::MAX, f64::min)
    }
}

/// Returns the shortest delay that can be measured at `rate`.
pub(super) fn compute_resolution(rate: f64) -> f64 {
    RESOLUTION.0 + RESOLUTION.1 / rate
}

/// Gives the n-th write the n-th departure. Every queue discipline then looks like a FIFO with the
/// same backlog. Omits the samples whose ACKs were held up.
fn convert_to_fifo(samples: &[Point], rate: f64) -> Vec<Point> {
    let mut departures: Vec<_> = samples.iter().map(Point::get_departure).collect();
    departures.sort_by(f64::total_cmp);
    let (mut points, mut min_offset) = (Vec::with_capacity(samples.len()), f64::MAX);
    for (sample, departed_at) in samples.iter().zip(departures).rev() {
        let offset = departed_at - sample.charged_bytes / (COMPRESSION.0 * rate);
        min_offset = min_offset.min(offset);
        points.extend((offset <= min_offset + COMPRESSION.1).then_some(Point {
            delay: departed_at - sample.sent_at,
            ..*sample
        }));
    }
    points.reverse();
    points
}

fn average_samples(samples: &[Point]) -> Vec<Point> {
    let count = samples.len().min(POINT_COUNT);
    let compute_start = |index| index * samples.len() / count;
    (0..count)
        .map(|index| Point::compute_mean(&samples[compute_start(index)..compute_start(index + 1)]))
        .collect()
}

fn compute_median_step(points: &[Point]) -> f64 {
    let steps = (points.windows(2)).map(|pair| (pair[1].delay - pair[0].delay).abs());
    compute_median(&mut steps.collect::<Vec<_>>())
}

fn compute_median(values: &mut [f64]) -> f64 {
    *values
        .select_nth_unstable_by((values.len() - 1) / 2, f64::total_cmp)
        .1
}
