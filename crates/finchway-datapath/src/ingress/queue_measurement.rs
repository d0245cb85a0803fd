//! What one queue shows of its line's rate. Rates are in wire bytes per second, and times in seconds.

use std::time::Instant;

use super::{
    arrivals::{ArrivalHistory, CELL_BYTES},
    estimator::SHORT_WINDOW,
    rate_probe::{MARGIN, RESPONSE_BYTES, RESPONSE_TIME, subtract_margin},
};

const MIN_RATE: f64 = 16_000.0;
const MAX_DRAIN_FRACTION: f64 = 0.4;

/// The product of a queue's excess delay and duration that justifies a fall of the capacity to 1/e.
const EVIDENCE_SCALE: f64 = 0.01;

#[derive(Clone, Copy, Debug)]
pub(super) struct QueueMeasurement {
    /// The time and the running total of the input when the queue showed.
    start: (Instant, f64),
    /// The time for which samples have shown the queue, and the time since the latest of them.
    age: f64,
    unsampled_duration: f64,
    first_delay: f64,
    delay: f64,
    max_delay: f64,
    /// The delay at which `arrival_rate` last fell.
    measured_delay: f64,
    pub max_link_delay: f64,
    arrival_rate: f64,
    /// A much slower line would have built a longer queue.
    min_capacity: f64,
    /// The time for which a line of `arrival_rate` has been idle since the delay last grew.
    idle_duration: f64,
}

impl QueueMeasurement {
    pub fn new(delay: f64, previous_capacity: f64, arrivals: &ArrivalHistory) -> Self {
        Self {
            start: arrivals.get_latest_total(),
            age: 0.0,
            unsampled_duration: 0.0,
            first_delay: delay,
            delay,
            max_delay: 0.0,
            measured_delay: 0.0,
            max_link_delay: 0.0,
            arrival_rate: 0.0,
            min_capacity: (1.0 - MARGIN) * previous_capacity,
            idle_duration: 0.0,
        }
    }

    /// Returns the line's rate while it holds `delay`. Senders have been following `limit`.
    pub fn measure_rate(
        &self,
        arrivals: &ArrivalHistory,
        delay: f64,
        previous_capacity: f64,
        limit: f64,
    ) -> f64 {
        let duration = self.first_delay + SHORT_WINDOW / 3.0 + self.age;
        let rate = arrivals.compute_rate(duration);
        // Whole cells make a short measurement too high by up to one of them.
        let rate = previous_capacity.clamp(rate - CELL_BYTES / duration, rate);
        if self.age > RESPONSE_TIME {
            // Loss recoveries can inflate any part of the input, but not the whole.
            return rate.min(arrivals.compute_rate_since(self.start));
        }
        // A token bucket passes a short burst above its rate.
        let max_rate = limit.max(previous_capacity) * (delay / SHORT_WINDOW).max(1.0);
        rate.min(max_rate).max(arrivals.compute_min_rate())
    }

    /// Takes the `delay` and `rate` of the last `elapsed` seconds. Delay up to `threshold` may be no queue.
    pub fn record_sample(&mut self, delay: f64, threshold: f64, rate: f64, elapsed: f64) {
        self.min_capacity *= (-(delay - threshold).max(0.0) * elapsed / EVIDENCE_SCALE).exp();
        // Only a growing delay shows a lower rate. Otherwise the input may just follow the limit down.
        // Once senders have yielded, slow growth is another program's.
        let min_growth = if self.age > RESPONSE_TIME + 2.0 * delay {
            1.2
        } else {
            1.0
        };
        if delay > min_growth * self.measured_delay {
            (self.measured_delay, self.idle_duration, self.arrival_rate) = (delay, 0.0, MIN_RATE);
        }
        self.max_delay = self.max_delay.max(delay);
        self.arrival_rate = self.arrival_rate.max(rate);
        (self.age, self.delay, self.unsampled_duration) = (self.age + elapsed, delay, 0.0);
    }

    /// Takes the input's `rate` in the last `elapsed` seconds. Returns whether a real queue would be gone.
    pub fn record_drain(&mut self, rate: f64, elapsed: f64) -> bool {
        self.idle_duration =
            (self.idle_duration + (1.0 - rate / self.arrival_rate) * elapsed).max(0.0);
        self.idle_duration
            > self.max_delay.min(4.0 * self.delay)
                + SHORT_WINDOW / 3.0
                + 2.0 * CELL_BYTES / self.compute_capacity()
    }

    /// Returns whether the drain has removed most of the delay.
    pub fn has_drained(&self) -> bool {
        self.delay < self.max_delay / 4.0
    }

    /// Takes `elapsed` seconds without a sample. Returns whether a lost packet can explain that.
    pub fn record_silence(&mut self, elapsed: f64) -> bool {
        self.unsampled_duration += elapsed;
        self.unsampled_duration < RESPONSE_TIME.min(2.0 * self.age)
    }

    /// Returns whether the queue has lasted for `duration`, and for one cell more.
    pub fn has_lasted(&self, duration: f64) -> bool {
        self.age >= duration + CELL_BYTES / self.compute_capacity()
    }

    /// Returns whether the input has come near [`Self::compute_capacity`].
    pub fn is_line_full(&self) -> bool {
        self.arrival_rate >= 0.9 * subtract_margin(self.compute_capacity())
    }

    pub fn compute_capacity(&self) -> f64 {
        self.arrival_rate.max(self.min_capacity)
    }

    /// Returns the limit that drains the queue.
    pub fn compute_limit(&self) -> f64 {
        let capacity = self.compute_capacity();
        let drain_fraction = self.delay / (RESPONSE_TIME + RESPONSE_BYTES / capacity);
        subtract_margin(capacity) * (1.0 - drain_fraction.min(MAX_DRAIN_FRACTION))
    }
}
