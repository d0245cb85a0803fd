//! Tells a standing queue from noise, and from delay that the sender does not cause.

use std::time::{Duration, Instant};

use super::delay_filter::BATCH_DURATION;
use crate::{DecayingMaximum, MovingAverage};

/// The shortest delay that counts as a queue: this time, and that of one small cell.
const MIN_THRESHOLD: f64 = 0.001;
const THRESHOLD_BYTES: f64 = 512.0;
/// The threshold includes this multiple of the noise.
const NOISE_GAIN: f64 = 7.0;
const NOISE_TIME_CONSTANT: Duration = Duration::from_secs(1);
/// A queue stands once it has lasted this long, and as long again for each `MIN_THRESHOLD` of noise.
const MIN_QUEUE_DURATION: f64 = 0.03;
const MAX_QUEUE_DURATION: f64 = 0.2;
/// After an increase of the base delay, the threshold covers more of that size, up to this.
const MAX_BASE_INCREASE: f64 = 0.01;
const BASE_INCREASE_TIME_CONSTANT: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(super) struct QueueDetector {
    /// The mean of the latest batch.
    pub delay: f64,
    /// Delay that no drain removes: jitter, a longer route, or another sender's queue.
    pub base_delay: f64,
    pub threshold: f64,
    /// Whether the line has ever been full, so that a variation can be this sender's backlog.
    pub was_saturated: bool,
    /// The mean fall of the delay between two batches. A queue cannot shrink that fast at the full rate.
    noise: MovingAverage,
    /// The recent increases of the base delay.
    base_increase: DecayingMaximum,
    /// The time spent above half the threshold, less the time spent below it.
    queue_duration: f64,
}

impl QueueDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            delay: 0.0,
            // The first batch lowers it to the delay from before any load.
            base_delay: 1.0,
            threshold: MIN_THRESHOLD,
            was_saturated: false,
            noise: MovingAverage::new(0.0, NOISE_TIME_CONSTANT, now),
            base_increase: DecayingMaximum::new(BASE_INCREASE_TIME_CONSTANT, now),
            queue_duration: 0.0,
        }
    }

    /// Takes the mean `delay` of a batch that was collected over `duration`.
    /// Its variation counts as noise with `noise_weight`.
    pub fn record_batch(
        &mut self,
        delay: f64,
        duration: f64,
        rate: f64,
        noise_weight: Option<f64>,
        now: Instant,
    ) {
        let noise = self.noise.get_average();
        let fall = (self.delay - delay).clamp(0.0, 2.0 * self.threshold);
        self.noise.record_sample(
            noise_weight.map_or(noise, |weight| noise + weight * (fall - noise)),
            now,
        );
        self.delay = delay;
        // Jitter raises the base delay too. A variation without one is the backlog of single flows.
        let max_noise_delay = if self.was_saturated {
            self.base_delay + noise
        } else {
            f64::INFINITY
        };
        self.threshold = MIN_THRESHOLD
            + THRESHOLD_BYTES / rate
            + (NOISE_GAIN * noise).min(max_noise_delay)
            + 2.0 * self.base_increase.get_maximum(now);
        // The base delay follows the median of the noise, and any clearly lower delay at once.
        let slope =
            2.0 * (delay - self.base_delay).clamp(-noise, noise) * noise_weight.unwrap_or(0.0);
        self.base_delay =
            (self.base_delay + slope * duration).clamp(0.0, delay + NOISE_GAIN * noise);
        // After a stall of the host, several batches arrive at once. They count as one.
        let excess = (2.0 * (delay - self.base_delay) / self.threshold - 1.0).clamp(-1.0, 1.0);
        self.queue_duration = (self.queue_duration + duration.min(excess * BATCH_DURATION))
            .clamp(0.0, self.compute_min_queue_duration());
    }

    /// Takes the present delay as the base, because drains have not removed it.
    pub fn accept_delay(&mut self, now: Instant) {
        self.base_increase
            .record_sample((self.delay - self.base_delay).min(MAX_BASE_INCREASE), now);
        self.base_delay = self.delay;
        self.queue_duration = 0.0;
    }

    /// Forgets the queue, after a drain.
    pub fn reset_queue(&mut self) {
        (self.delay, self.queue_duration) = (0.0, 0.0);
    }

    pub fn is_below_threshold(&self) -> bool {
        self.delay - self.base_delay <= self.threshold
    }

    pub fn has_standing_queue(&self) -> bool {
        self.queue_duration >= self.compute_min_queue_duration()
    }

    pub fn compute_min_queue_duration(&self) -> f64 {
        (MIN_QUEUE_DURATION * (1.0 + self.noise.get_average() / MIN_THRESHOLD))
            .min(MAX_QUEUE_DURATION)
    }
}
