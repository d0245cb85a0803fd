//! Estimates a downlink's rate. While a queue stands, bytes arrive at exactly that rate.
//!
//! Rates are in wire bytes per second, and times in seconds. `journal/ingress.md` has the
//! measurements behind the constants.

use std::{collections::VecDeque, time::Instant};

/// The limit of a node that has received little: 8 Mbit/s.
pub(super) const INITIAL_RATE: f64 = 1_000_000.0;
const MIN_RATE: f64 = 32_000.0;

/// A rate over this time is accurate to about 1% at 10 Mbit/s.
const LONG_WINDOW: f64 = 0.5;
/// A delay sample is the minimum over about this time, so a queue has stood that long when it shows.
pub(super) const SHORT_WINDOW: f64 = 0.03;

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
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Estimator {
    /// The rate that senders may use together.
    limit: f64,
    /// The arrival rate during the latest queue, or any higher one since.
    capacity: f64,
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
    obedient_duration: f64,
    is_standing: bool,
    max_delay: f64,
    arrival_rate: f64,
    /// A much slower downlink would have built a longer queue.
    min_capacity: f64,
    previous_limit: f64,
}

impl Default for Estimator {
    fn default() -> Self {
        Self {
            limit: INITIAL_RATE,
            capacity: MIN_RATE,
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

    /// Takes the queueing `delay` of the last `elapsed` seconds.
    pub fn update_limit(&mut self, history: &ArrivalHistory, delay: Option<f64>, elapsed: f64) {
        // A queue also delays the samples that would show it.
        let (last_delay, age) = &mut self.last_sample;
        (*last_delay, *age) = delay.map_or((*last_delay, *age + elapsed), |delay| (delay, 0.0));
        let delay = (*last_delay - *age / 4.0).max(0.0);
        let threshold =
            tunable!("THRESHOLD", 0.002) + tunable!("THRESHOLD_BYTES", 1500.0) / self.limit;
        let threshold = threshold
            * if self.has_queue() {
                tunable!("HYSTERESIS", 0.6)
            } else {
                1.0
            };
        let threshold = threshold + tunable!("NOISE", 1.0) * self.foreign_delay;
        let delay = delay - self.foreign_delay;
        let is_probing = self.probe.is_some() && self.limit > self.capacity;
        if delay < 0.0 || !(is_probing || self.queue.is_some_and(|queue| queue.is_standing)) {
            self.foreign_delay += delay.min(threshold) * elapsed / tunable!("FOREIGN_TIME", 1.0);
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
            obedient_duration: 0.0,
            is_standing: false,
            max_delay: delay,
            arrival_rate: 0.0,
            min_capacity: self.capacity,
            previous_limit: self.limit,
        });
        queue.max_delay = queue.max_delay.max(delay);
        // Bursts cause short queues at any load, between which the downlink idles.
        queue.is_standing |=
            queue.age + tunable!("DEEP", 5.0) * delay >= tunable!("STANDING", 0.15);
        if queue.is_standing {
            queue.min_capacity *= (-delay * elapsed / tunable!("EVIDENCE", 0.01)).exp();
        }
        // The end of a queue shows late, when the downlink is idle already.
        if delay >= 0.8 * queue.max_delay {
            let duration = (SHORT_WINDOW + queue.age).min(LONG_WINDOW);
            let rate = history.compute_rate(duration);
            // Whole packets make a short measurement too high by up to one of them.
            queue.arrival_rate = self
                .capacity
                .clamp(rate - tunable!("DISCOUNT", 1500.0) / duration, rate);
        }
        queue.age += elapsed;
        let drain_share = (delay / tunable!("DRAIN_TIME", 0.15)).min(0.3);
        self.limit = queue
            .arrival_rate
            .min(if queue.is_standing {
                f64::INFINITY
            } else {
                queue.previous_limit
            })
            .max(queue.min_capacity)
            .max(MIN_RATE)
            * (1.0 - tunable!("MARGIN", 0.03) - drain_share);
        if history.compute_rate(0.1) < 1.2 * self.limit {
            queue.obedient_duration += elapsed;
        }
        if queue.obedient_duration > LONG_WINDOW + queue.max_delay {
            self.foreign_delay += queue.max_delay;
            (self.limit, self.queue) = (queue.previous_limit, None);
        }
    }

    fn accept_measurement(&mut self, queue: Queue, load_rate: f64) {
        let is_probed = self.probe.is_some()
            && queue.previous_limit
                > self
                    .capacity
                    .max(tunable!("PROBED", 0.97) * queue.arrival_rate);
        let is_first = self.probe.is_none() && queue.age >= 2.0 * SHORT_WINDOW;
        if queue.arrival_rate < 0.9 * queue.min_capacity
            || !(queue.is_standing || is_probed || is_first)
        {
            return self.limit = queue.previous_limit;
        }
        let max_capacity = if queue.is_standing {
            f64::INFINITY
        } else {
            queue.previous_limit
        };
        let capacity = queue
            .arrival_rate
            .min(max_capacity)
            .max(queue.min_capacity)
            .max(MIN_RATE);
        let is_consistent = (capacity / self.capacity - 1.0).abs() < tunable!("CONSISTENT", 0.06);
        let period = match self.probe {
            Some(probe) if is_consistent => {
                (probe.period + probe.age).min(tunable!("MAX_PERIOD", 4.0))
            }
            _ => tunable!("MIN_PERIOD", 0.3),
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
        let arrival_rate = history.compute_rate(LONG_WINDOW);
        self.capacity = self.capacity.max(arrival_rate);
        let search_gain = tunable!("SEARCH_GAIN", 1.5);
        let Some(probe) = &mut self.probe else {
            let rate = history.compute_rate(SHORT_WINDOW);
            let growth = if rate > tunable!("SEARCH_USED", 0.85) * self.limit {
                tunable!("SEARCH_GROWTH", 5.0)
            } else if arrival_rate > self.capacity / 2.0 {
                -tunable!("SEARCH_DECAY", 0.5)
            } else {
                0.0
            };
            self.limit = (self.limit * (1.0 + growth * elapsed))
                .max(INITIAL_RATE)
                .max(1.1 * self.capacity)
                .max(0.8 * rate);
            return;
        };
        let is_used = history.compute_rate(0.2)
            > (tunable!("USED", 0.95) - 0.05 / probe.period) * self.limit.min(1.05 * self.capacity);
        probe.age = (probe.age
            + if is_used || probe.is_tentative {
                elapsed
            } else {
                -elapsed
            })
        .max(0.0);
        let gain = 1.0 + tunable!("MARGIN", 0.03) * ((probe.age / probe.period).powi(3) - 1.0);
        self.limit = gain * self.capacity;
        if gain > search_gain {
            (self.probe, self.limit) = (None, 1.1 * self.capacity.max(history.compute_rate(0.1)));
        }
    }
}
