//! Estimates a downlink's rate. While a queue stands, bytes arrive at exactly that rate.
//!
//! Rates are in wire bytes per second, and times in seconds.

use std::{collections::VecDeque, time::Instant};

/// The limit of a node that has received little: 8 Mbit/s.
pub(super) const INITIAL_RATE: f64 = 1_000_000.0;
const MIN_RATE: f64 = 32_000.0;

/// A rate over this time is accurate to about 1% at 10 Mbit/s.
const LONG_WINDOW: f64 = 0.5;
/// A delay sample is the minimum over about this time, so a queue has stood that long when it shows.
pub(super) const SHORT_WINDOW: f64 = 0.03;

/// The fraction of the capacity that stays unused.
const MARGIN: f64 = 0.03;

/// A queue begins at this delay, plus the transmission time of one packet.
const QUEUE_THRESHOLD: f64 = 0.001;
const PACKET_BYTES: f64 = 1500.0;
/// It ends at this fraction of that.
const HYSTERESIS: f64 = 0.6;

/// A queue drains with this time constant, which exceeds most senders' RTT, and takes at most this
/// fraction of the rate for that.
const DRAIN_TIME_CONSTANT: f64 = 0.15;
const MAX_DRAIN_FRACTION: f64 = 0.3;

/// A queue of this age or this delay is standing. Bursts cause shorter ones at any load, and the
/// downlink idles between them.
const STANDING_AGE: f64 = 0.15;
const STANDING_DELAY: f64 = 0.03;

/// The product of a queue's delay and duration that justifies a fall of the capacity to 1/e.
const EVIDENCE_SCALE: f64 = 0.01;

const FOREIGN_DELAY_TIME_CONSTANT: f64 = 1.0;

/// Each probe ends in a queue. Its period grows while the measurements agree within two margins.
const MIN_PROBE_PERIOD: f64 = 0.3;
const MAX_PROBE_PERIOD: f64 = 4.0;

/// A probe that reaches this multiple of the capacity without a queue discards the measurement.
const MAX_PROBE_GAIN: f64 = 1.5;

/// Without a measurement, the limit's relative change per second while it is used, and unused.
const SEARCH_GROWTH: f64 = 5.0;
const SEARCH_DECAY: f64 = 0.5;

/// The running total of all input at recent times.
#[derive(Debug, Default)]
pub(super) struct ArrivalHistory(VecDeque<(Instant, f64)>);

impl ArrivalHistory {
    pub fn record_total(&mut self, total_bytes: f64, now: Instant) {
        self.0.push_back((now, total_bytes));
        while (self.0.get(1)).is_some_and(|(time, _)| (now - *time).as_secs_f64() >= LONG_WINDOW) {
            self.0.pop_front();
        }
    }

    /// Returns the mean rate over at least the last `duration`, which is at most [`LONG_WINDOW`].
    pub fn compute_rate(&self, duration: f64) -> f64 {
        let Some(&(now, total_bytes)) = self.0.back() else {
            return 0.0;
        };
        let index = (self.0).partition_point(|(time, _)| (now - *time).as_secs_f64() >= duration);
        let (start_time, start_bytes) = self.0[index.saturating_sub(1)];
        (total_bytes - start_bytes) / (now - start_time).as_secs_f64().max(duration)
    }

    /// Returns the lower rate of the two halves of [`LONG_WINDOW`]. A loss recovery delivers a round
    /// trip of input at once, which inflates one of them.
    fn compute_sustained_rate(&self) -> f64 {
        let later_rate = self.compute_rate(LONG_WINDOW / 2.0);
        later_rate.min(2.0 * self.compute_rate(LONG_WINDOW) - later_rate)
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Estimator {
    /// The rate that senders may use together.
    limit: f64,
    /// The arrival rate during the latest queue, or any higher one since.
    capacity: f64,
    assumed_capacity: f64,
    /// `None` until a queue has shown that the downlink is a bottleneck.
    probe: Option<Probe>,
    queue: Option<Queue>,
    /// The mean delay that does not depend on the limit: jitter, a longer route or another receiver's queue.
    foreign_delay: f64,
    /// The latest delay, and its age.
    last_sample: (f64, f64),
}

/// While the limit is in use, it rises with the cube of `age`, and passes the capacity at `period`.
#[derive(Clone, Copy, Debug)]
struct Probe {
    age: f64,
    period: f64,
    /// The capacity has just fallen sharply. Unless a queue confirms that, it returns even while unused.
    is_tentative: bool,
}

#[derive(Clone, Copy, Debug)]
struct Queue {
    age: f64,
    /// The time in which input has followed the limit. A real queue drains faster than that.
    rate_limited_duration: f64,
    is_standing: bool,
    max_delay: f64,
    arrival_rate: f64,
    /// A much slower downlink would have built a longer queue.
    min_capacity: f64,
    previous_limit: f64,
}

impl Queue {
    fn compute_capacity(&self) -> f64 {
        // A token bucket passes a short burst above its rate.
        let max_rate = if self.is_standing {
            f64::INFINITY
        } else {
            self.previous_limit
        };
        self.arrival_rate
            .min(max_rate)
            .max(self.min_capacity)
            .max(MIN_RATE)
    }
}

impl Default for Estimator {
    fn default() -> Self {
        Self {
            limit: INITIAL_RATE,
            capacity: MIN_RATE,
            assumed_capacity: 0.0,
            probe: None,
            queue: None,
            foreign_delay: 0.0,
            last_sample: (0.0, 0.0),
        }
    }
}

impl Estimator {
    pub fn get_limit(&self) -> f64 {
        self.limit
    }

    /// Returns whether a queue has shown the downlink's rate.
    pub fn is_measured(&self) -> bool {
        self.probe.is_some() || self.queue.is_some()
    }

    pub fn has_queue(&self) -> bool {
        self.queue.is_some()
    }

    /// Without a measurement, starts from `capacity`, unless about as much has been assumed before.
    pub fn assume_capacity(&mut self, capacity: f64) {
        if !self.is_measured() && capacity > 1.2 * self.assumed_capacity {
            self.assumed_capacity = capacity;
            self.capacity = self.capacity.max(capacity);
        }
    }

    /// Takes the queueing `delay` of the last `elapsed` seconds.
    pub fn update_limit(&mut self, history: &ArrivalHistory, delay: Option<f64>, elapsed: f64) {
        // A queue also delays the samples that would show it.
        let (last_delay, age) = &mut self.last_sample;
        (*last_delay, *age) = delay.map_or((*last_delay, *age + elapsed), |delay| (delay, 0.0));
        let delay = (*last_delay - *age / 4.0).max(0.0);
        let scale = if self.has_queue() { HYSTERESIS } else { 1.0 };
        // Foreign delay varies by somewhat more than its mean.
        let threshold =
            scale * (QUEUE_THRESHOLD + PACKET_BYTES / self.limit) + 1.5 * self.foreign_delay;
        let delay = delay - self.foreign_delay;
        let is_probing = self.probe.is_some() && self.limit > self.capacity;
        if delay < 0.0 || !(is_probing || self.queue.is_some_and(|queue| queue.is_standing)) {
            self.foreign_delay += delay.min(threshold) * elapsed / FOREIGN_DELAY_TIME_CONSTANT;
        }
        if delay > threshold && history.compute_rate(0.1) > MIN_RATE {
            return self.drain_queue(history, delay, elapsed);
        }
        if let Some(queue) = self.queue.take() {
            self.accept_measurement(queue, history.compute_rate(LONG_WINDOW));
        }
        self.raise_limit(history, elapsed);
    }

    fn drain_queue(&mut self, history: &ArrivalHistory, delay: f64, elapsed: f64) {
        let queue = self.queue.get_or_insert(Queue {
            age: 0.0,
            rate_limited_duration: 0.0,
            is_standing: false,
            max_delay: delay,
            arrival_rate: 0.0,
            min_capacity: self.capacity,
            previous_limit: self.limit,
        });
        let is_growing = delay > queue.max_delay;
        queue.max_delay = queue.max_delay.max(delay);
        queue.is_standing |= queue.age / STANDING_AGE + delay / STANDING_DELAY >= 1.0;
        if queue.is_standing {
            queue.min_capacity *= (-delay * elapsed / EVIDENCE_SCALE).exp();
        }
        // The end of a queue shows late, when the downlink is idle already. And under a constant
        // delay that is no queue, the input only follows the limit down.
        if is_growing || (delay >= 0.8 * queue.max_delay && queue.age < LONG_WINDOW) {
            let duration = (SHORT_WINDOW + queue.age).min(LONG_WINDOW);
            let rate = history.compute_rate(duration);
            // Whole packets make a short measurement too high by up to one of them.
            queue.arrival_rate = self.capacity.clamp(rate - PACKET_BYTES / duration, rate);
        }
        queue.age += elapsed;
        let drain_fraction = (delay / DRAIN_TIME_CONSTANT).min(MAX_DRAIN_FRACTION);
        self.limit = queue.compute_capacity() * (1.0 - MARGIN - drain_fraction);
        if history.compute_rate(0.1) < 1.2 * self.limit {
            queue.rate_limited_duration += elapsed;
        }
        if queue.rate_limited_duration > LONG_WINDOW + queue.max_delay {
            self.foreign_delay += queue.max_delay;
            (self.limit, self.queue) = (queue.previous_limit, None);
        }
    }

    fn accept_measurement(&mut self, queue: Queue, load_rate: f64) {
        let is_probed = self.probe.is_some()
            && queue.previous_limit > self.capacity.max((1.0 - MARGIN) * queue.arrival_rate);
        let is_first = self.probe.is_none() && queue.age >= 2.0 * SHORT_WINDOW;
        if queue.arrival_rate < 0.9 * queue.min_capacity
            || !(queue.is_standing || is_probed || is_first)
        {
            self.limit = queue.previous_limit;
            return;
        }
        let capacity = queue.compute_capacity();
        let is_consistent = (capacity / self.capacity - 1.0).abs() < 2.0 * MARGIN;
        let period = match self.probe {
            Some(probe) if is_consistent => (probe.period + probe.age).min(MAX_PROBE_PERIOD),
            _ => MIN_PROBE_PERIOD,
        };
        self.probe = Some(Probe {
            age: 0.0,
            period,
            is_tentative: capacity < 0.8 * self.capacity
                || (!is_consistent && load_rate < capacity / 2.0),
        });
        self.capacity = capacity;
    }

    fn raise_limit(&mut self, history: &ArrivalHistory, elapsed: f64) {
        self.capacity = self.capacity.max(history.compute_sustained_rate());
        let Some(probe) = &mut self.probe else {
            return self.search_limit(history, elapsed);
        };
        // Senders lag behind a fast probe.
        let used_rate =
            ((0.95 - 0.05 / probe.period) * self.limit).min((1.0 - MARGIN) * self.capacity);
        probe.age = if history.compute_rate(0.2) > used_rate || probe.is_tentative {
            probe.age + elapsed
        } else {
            (probe.age - elapsed).max(0.0)
        };
        let gain = 1.0 + MARGIN * ((probe.age / probe.period).powi(3) - 1.0);
        self.limit = gain * self.capacity;
        if gain > MAX_PROBE_GAIN {
            (self.probe, self.limit) = (None, 1.1 * self.capacity.max(history.compute_rate(0.1)));
        }
    }

    /// Keeps the limit just above the input, so that the first queue is a short one.
    fn search_limit(&mut self, history: &ArrivalHistory, elapsed: f64) {
        let rate = history.compute_rate(SHORT_WINDOW);
        if rate > 0.85 * self.limit {
            self.limit *= 1.0 + SEARCH_GROWTH * elapsed;
        } else if history.compute_rate(LONG_WINDOW) > self.capacity / 2.0 {
            self.limit *= 1.0 - SEARCH_DECAY * elapsed;
        }
        let min_limit = INITIAL_RATE.max(1.1 * self.capacity);
        self.limit = self.limit.max(min_limit);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_a_long_queue_refutes_the_assumed_capacity() {
        for (delay, is_refuted) in [(0.01, false), (0.3, true)] {
            let (mut estimator, mut history, started_at) = (
                Estimator::default(),
                ArrivalHistory::default(),
                Instant::now(),
            );
            for index in 0..140 {
                estimator.assume_capacity(20e6);
                history.record_total(
                    f64::from(index) * 20e3,
                    started_at + index * Duration::from_millis(10),
                );
                let delay = if (100..120).contains(&index) {
                    delay
                } else {
                    0.0
                };
                estimator.update_limit(&history, Some(delay), 0.01);
            }
            assert_eq!(estimator.get_limit() < 2.1e6, is_refuted, "{estimator:?}");
        }
    }

    #[test]
    fn the_burst_after_a_loss_recovery_raises_no_limit() {
        let (mut estimator, mut history, started_at) = (
            Estimator::default(),
            ArrivalHistory::default(),
            Instant::now(),
        );
        for index in 0..140 {
            let total_bytes = f64::from(index) * 5e3 + if index < 100 { 0.0 } else { 2e6 };
            history.record_total(total_bytes, started_at + index * Duration::from_millis(10));
            estimator.update_limit(&history, None, 0.01);
        }
        assert!(estimator.get_limit() < 1.2 * INITIAL_RATE, "{estimator:?}");
    }
}
