//! Measures the delay that a client has at its usual output: jitter, a longer route or another
//! program's queue. Only a delay well above it shows that the client's own burst has filled the uplink.

use std::time::Duration;

/// An output above this multiple of its mean is a burst.
const MIN_BURST_RATIO: f64 = 1.5;
const OUTPUT_TIME_CONSTANT: Duration = Duration::from_secs(3);

/// Each interval's delay has the reciprocal of this as its weight in the mean.
const DELAY_INTERVAL_COUNT: u32 = 4;
/// Jitter stays below this multiple of its mean.
const MAX_JITTER_RATIO: u32 = 3;

/// The largest delay loses the reciprocal of this in each interval.
const PEAK_INTERVAL_COUNT: u32 = 64;

/// A delay above the baseline that stays within this range for this long counts as a longer route.
const MAX_PERSISTENT_RANGE: Duration = Duration::from_millis(40);
const PERSISTENT_DURATION: Duration = Duration::from_secs(6);
/// The delay of its ACKs counts as the downlink's at first, so it may still double, by up to this.
const MAX_PERSISTENT_INCREASE: Duration = Duration::from_millis(50);

/// A baseline of fewer intervals can miss jitter, whose mean stays below this delay.
const MIN_INTERVAL_COUNT: u32 = 8;
const MAX_MEAN_JITTER: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub struct BaselineDelay {
    /// Both exclude `persistent_delay`.
    mean_delay: Duration,
    peak_delay: Duration,
    persistent_delay: Duration,
    queue: Option<SteadyQueue>,
    mean_output_rate: f64,
    interval_count: u32,
}

/// The latest consecutive intervals with a queue, and the range of their mean delays.
#[derive(Debug)]
struct SteadyQueue {
    duration: Duration,
    min_delay: Duration,
    max_delay: Duration,
}

impl BaselineDelay {
    pub fn is_burst(&self, output_rate: f64) -> bool {
        output_rate > MIN_BURST_RATIO * self.mean_output_rate
    }

    /// Takes the `output_rate` of an interval of `duration`.
    pub fn record_output(&mut self, output_rate: f64, duration: Duration) {
        let weight = duration.div_duration_f64(OUTPUT_TIME_CONSTANT).min(1.0);
        self.mean_output_rate += weight * (output_rate - self.mean_output_rate);
    }

    /// Takes the mean `delay` of any interval of `duration`. Returns whether its queue has just become part of the baseline.
    pub fn update_persistent_delay(
        &mut self,
        delay: Duration,
        has_queue: bool,
        duration: Duration,
    ) -> bool {
        self.persistent_delay = self.persistent_delay.min(delay);
        let max_range = MAX_PERSISTENT_RANGE + self.mean_delay;
        let extended_queue = self.queue.take().map(|queue| SteadyQueue {
            duration: queue.duration + duration,
            min_delay: queue.min_delay.min(delay),
            max_delay: queue.max_delay.max(delay),
        });
        let queue = extended_queue.filter(|queue| queue.max_delay - queue.min_delay <= max_range);
        self.queue = has_queue.then_some(queue.unwrap_or(SteadyQueue {
            duration,
            min_delay: delay,
            max_delay: delay,
        }));
        let is_persistent = (self
            .queue
            .take_if(|queue| queue.duration >= PERSISTENT_DURATION))
        .is_some();
        if is_persistent {
            self.persistent_delay = delay;
        }
        is_persistent
    }

    /// Takes the mean `delay` and the `max_delay` of an interval without a burst.
    pub fn record_delay(&mut self, delay: Duration, max_delay: Duration) {
        let [delay, max_delay] =
            [delay, max_delay].map(|delay| delay.saturating_sub(self.persistent_delay));
        self.peak_delay = max_delay.max(self.peak_delay - self.peak_delay / PEAK_INTERVAL_COUNT);
        self.interval_count = self.interval_count.saturating_add(1);
        self.mean_delay =
            ((DELAY_INTERVAL_COUNT - 1) * self.mean_delay + delay) / DELAY_INTERVAL_COUNT;
    }

    /// Returns whether a `mean_delay` above the baseline cannot be jitter that it has missed.
    pub fn is_conclusive(&self, mean_delay: Duration) -> bool {
        self.interval_count >= MIN_INTERVAL_COUNT || mean_delay > MAX_MEAN_JITTER
    }

    /// Returns the largest delay that is expected without a burst.
    pub fn get_max_delay(&self) -> Duration {
        let max_jitter = MAX_JITTER_RATIO * self.mean_delay;
        self.persistent_delay
            + self.persistent_delay.min(MAX_PERSISTENT_INCREASE)
            + match self.interval_count {
                ..MIN_INTERVAL_COUNT => max_jitter,
                _ => max_jitter.min(self.peak_delay),
            }
    }
}
