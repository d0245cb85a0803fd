//! Tells a standing queue from noise, and from delay that the sender does not cause.

use std::time::{Duration, Instant};

use super::delay_filter::BATCH_DURATION;
use crate::{DecayingMaximum, MovingAverage};

/// The shortest delay that counts as a queue, beyond the transmission time of one packet.
pub(super) const MIN_THRESHOLD: f64 = 0.001;
const PACKET_BYTES: f64 = 1500.0;
/// The threshold includes this multiple of the noise.
const NOISE_GAIN: f64 = 6.0;
const NOISE_TIME_CONSTANT: f64 = 0.5;
/// A queue stands once it has lasted this long, plus a multiple of the noise.
const MIN_QUEUE_DURATION: f64 = 0.03;
const QUEUE_DURATION_NOISE_GAIN: f64 = 36.0;
const NOISE_CAP: f64 = 100.0;
const STEP_TIME: f64 = 4.0;
const STEP_GAIN: f64 = 2.0;
const BASE_SLEW: f64 = 4.0;

#[derive(Debug)]
pub(super) struct QueueDetector {
    /// The mean of the latest batch.
    pub delay: f64,
    /// Delay that no drain removes: jitter, a longer route, or another sender's queue.
    pub base_delay: f64,
    pub threshold: f64,
    /// The mean fall of the delay between two batches. A queue cannot shrink that fast at the full rate.
    noise: MovingAverage,
    /// The latest increases of the base delay. More of the same size are likely.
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
            noise: MovingAverage::new(0.0, Duration::from_secs_f64(NOISE_TIME_CONSTANT), now),
            base_increase: DecayingMaximum::new(Duration::from_secs_f64(STEP_TIME), now),
            queue_duration: 0.0,
        }
    }

    /// Takes the mean `delay` of a batch that was collected over `duration`.
    pub fn record_batch(&mut self, delay: f64, duration: f64, rate: f64, now: Instant) {
        let base_delay = self
            .base_delay
            .min(delay + NOISE_GAIN * self.noise.get_average());
        let fall = (self.delay - delay).clamp(0.0, self.threshold);
        self.noise.record_sample(fall, now);
        let noise = self.noise.get_average();
        (self.delay, self.threshold) = (
            delay,
            MIN_THRESHOLD
                + PACKET_BYTES / rate
                + STEP_GAIN * self.base_increase.get_maximum(now)
                + (NOISE_GAIN * noise).min(NOISE_CAP * (self.base_delay + 0.002)),
        );
        // The base delay follows the median of the noise, and any clearly lower delay at once.
        let change = BASE_SLEW * duration * (delay - self.base_delay).clamp(-noise, noise);
        self.base_delay = base_delay + change;
        // After a stall of the host, several batches arrive at once. They count as one.
        let excess = (2.0 * (delay - self.base_delay) / self.threshold - 1.0).clamp(-1.0, 1.0);
        self.queue_duration = (self.queue_duration + duration.min(excess * BATCH_DURATION))
            .clamp(0.0, self.compute_min_queue_duration());
    }

    /// Takes the present delay as the base, because drains have not removed it.
    pub fn accept_delay(&mut self, now: Instant) {
        self.base_increase
            .record_sample((self.delay - self.base_delay).min(0.012), now);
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
        (MIN_QUEUE_DURATION + QUEUE_DURATION_NOISE_GAIN * self.noise.get_average()).min(0.2)
    }
}
