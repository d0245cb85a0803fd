//! Estimates the rate of a bottleneck before this node. While a queue stands, bytes arrive at exactly that rate.
//!
//! The limit rises until a queue appears, falls until the queue is gone, and restarts just below the
//! rate that the queue has shown. Well below the rate that the bottleneck has recently carried, only a queue
//! stops that rise. Elsewhere the input must follow it. Rates are in wire bytes per second, and times in seconds.

use std::{
    cmp::Reverse,
    time::{Duration, Instant},
};

use finchway_scheduler::{TestedRate, WindowedMinimum};

use super::{
    SATURATED_FRACTION,
    arrivals::{ArrivalHistory, CELL_BYTES},
    queue_detector::QueueDetector,
    queue_measurement::QueueMeasurement,
    rate_probe::{MAX_TIME_CONSTANT, RateProbe, subtract_margin},
};

/// The limit of a node that has received little: 8 Mbit/s.
pub(super) const INITIAL_RATE: f64 = 1_000_000.0;

/// A queue has stood about this long when it shows.
pub(super) const SHORT_WINDOW: f64 = 0.03;

/// Input that levels off above this multiple of a measurement, without a queue, discards it.
const MAX_PROBE_GAIN: f64 = 1.4;

/// A probe of a full line takes about three time constants.
const MAX_QUIET_DURATION: f64 = 15.0;

/// A capacity below this fraction of the recent peak rate is a *dip*, which may end at any time. On a steady
/// line, measurements vary by up to 10%.
const DIP_FRACTION: f64 = 0.9;
pub(super) const PEAK_WINDOW: Duration = Duration::from_secs(15);

/// The highest measured rate is remembered for one to two of these. Below it, no probe is very slow.
const MAX_RATE_WINDOW: Duration = Duration::from_secs(600);

/// Up to [`DIP_FRACTION`] of that rate or the peak rate, a limit that the input does not follow rises by this fraction per second. A faster
/// rise would overshoot a line that stays slow. See `journal/rising-limits.md`.
const DIP_GROWTH: f64 = 0.1;

#[derive(Debug)]
pub(super) struct Estimator {
    arrivals: ArrivalHistory,
    detector: QueueDetector,
    /// The rate that senders may use together while there is no queue.
    limit: f64,
    /// The arrival rate during the latest queue, or any higher one since.
    capacity: f64,
    assumed_capacity: f64,
    /// The highest sustained rate of the last one to two [`PEAK_WINDOW`]s.
    peak_rate: WindowedMinimum<Reverse<f64>>,
    /// The highest rate that a queue or a test has shown in the last one to two [`MAX_RATE_WINDOW`]s.
    max_rate: WindowedMinimum<Reverse<f64>>,
    /// A relay can forward no more, so a higher limit is probed slowly.
    pub uplink_capacity: f64,
    /// Each leaves about a cell per second of its share unused.
    pub source_count: usize,
    /// Senders wait for the limit. Their input can still be well below it, because they leave room for
    /// low-rate bursts and are charged for predicted answers.
    pub is_limiting: bool,
    /// `None` until a queue has shown that there is a bottleneck.
    probe: Option<RateProbe>,
    queue: Option<QueueMeasurement>,
    /// The time since the latest queue, in time constants of the probe.
    quiet_duration: f64,
    updated_at: Instant,
}

impl Estimator {
    /// The line is known to carry `capacity`. Only a long queue can show that it is very slow.
    pub fn new(capacity: f64, now: Instant) -> Self {
        Self {
            arrivals: ArrivalHistory::default(),
            detector: QueueDetector::default(),
            limit: INITIAL_RATE.max(capacity),
            capacity: capacity.max(INITIAL_RATE / 2.0),
            assumed_capacity: 0.0,
            peak_rate: WindowedMinimum::new(PEAK_WINDOW, now),
            max_rate: WindowedMinimum::new(MAX_RATE_WINDOW, now),
            uplink_capacity: f64::INFINITY,
            source_count: 0,
            is_limiting: false,
            probe: None,
            queue: None,
            quiet_duration: 0.0,
            updated_at: now,
        }
    }

    /// Starts below a policer that has delivered `rate`.
    pub fn from_policer(rate: f64, now: Instant) -> Self {
        let probe = RateProbe::from_policer(rate);
        Self {
            limit: probe.compute_start_limit(),
            capacity: rate,
            probe: Some(probe),
            ..Self::new(rate, now)
        }
    }

    pub fn get_limit(&self) -> f64 {
        match (self.queue, self.probe) {
            (None, _) => self.limit,
            (Some(queue), None) => queue.compute_limit(),
            // A drain must not give up the probe's headroom.
            (Some(queue), Some(_)) => queue.compute_limit().min(self.limit),
        }
    }

    /// Returns whether a queue has shown the line's rate.
    pub fn is_measured(&self) -> bool {
        self.probe.is_some()
            || self
                .queue
                .is_some_and(|queue| queue.has_lasted(SHORT_WINDOW / 2.0))
    }

    /// Returns whether a bottleneck would have caused another queue by now.
    pub fn is_outdated(&self) -> bool {
        self.quiet_duration > MAX_QUIET_DURATION
    }

    pub fn is_probing(&self) -> bool {
        self.probe
            .is_some_and(|probe| self.limit > probe.get_capacity())
    }

    pub fn has_queue(&self) -> bool {
        self.queue.is_some()
    }

    pub fn get_sustained_rate(&self) -> f64 {
        self.arrivals.compute_sustained_rate()
    }

    /// Returns the rate of the latest queue, or any higher input since.
    pub fn get_capacity(&self) -> f64 {
        (self.queue).map_or(self.capacity, |queue| queue.compute_capacity())
    }

    pub fn get_arrival_rate(&self) -> f64 {
        self.arrivals.compute_accurate_rate()
    }

    /// Continues from the result of a test. A lower bound replaces only a lower capacity.
    pub fn assume_rate(&mut self, tested: TestedRate) {
        let rate = tested.rate as f64;
        self.max_rate.record_sample(Reverse(rate), self.updated_at);
        if tested.is_saturated {
            let probe = RateProbe::from_test(rate);
            (self.capacity, self.limit, self.probe) =
                (rate, probe.compute_start_limit(), Some(probe));
            self.quiet_duration = 0.0;
        } else if rate > self.capacity {
            self.probe.take_if(|probe| probe.is_exceeded_by(rate));
            (self.capacity, self.limit) = (rate, self.limit.max(rate));
        }
    }

    /// Without a measurement, starts from `capacity`, unless about as much has been assumed before.
    pub fn assume_capacity(&mut self, capacity: f64) {
        if !self.is_measured() && capacity > 1.2 * self.assumed_capacity {
            self.assumed_capacity = capacity;
            self.capacity = self.capacity.max(capacity);
        }
    }

    /// Records that the bottleneck has carried `rate` without a queue.
    pub fn record_peak_rate(&mut self, rate: f64, now: Instant) {
        self.peak_rate.record_sample(Reverse(rate), now);
    }

    /// Takes the longest present `delay` of a link that carries much of the input.
    pub fn record_link_delay(&mut self, delay: f64) {
        if let Some(queue) = &mut self.queue {
            // Jitter reaches about twice its mean.
            queue.max_link_delay = queue
                .max_link_delay
                .max(delay - 2.0 * self.detector.get_base_delay());
        }
    }

    /// Takes the running total of the input, and its present queueing `delay`.
    pub fn update_limit(&mut self, total_bytes: f64, delay: Option<f64>, now: Instant) {
        // A longer pause is idle time, or a stall of this process.
        let elapsed = (now - std::mem::replace(&mut self.updated_at, now))
            .as_secs_f64()
            .min(SHORT_WINDOW + CELL_BYTES / self.get_limit());
        self.arrivals
            .record_total(total_bytes, self.get_limit(), now);
        if delay.is_none()
            && self
                .queue
                .as_mut()
                .is_some_and(|queue| queue.record_silence(elapsed))
        {
            return;
        }
        let rate = self.arrivals.compute_recent_rate();
        if let Some(delay) =
            delay.and_then(|delay| self.detector.detect_queue(delay, rate, elapsed))
        {
            return self.measure_queue(delay, rate, elapsed);
        }
        if let Some(queue) = self.queue.take() {
            self.finish_queue(queue);
        }
        let sustained_rate = self.arrivals.compute_sustained_rate();
        self.capacity = self.capacity.max(sustained_rate);
        self.record_peak_rate(sustained_rate, now);
        match self.probe {
            Some(probe) => self.probe_limit(probe, rate, elapsed),
            None => self.search_limit(elapsed),
        }
    }

    fn measure_queue(&mut self, delay: f64, input_rate: f64, elapsed: f64) {
        let capacity = self
            .probe
            .map_or(self.capacity, |probe| probe.get_capacity());
        let queue = (self.queue)
            .get_or_insert_with(|| QueueMeasurement::new(delay, capacity, &self.arrivals));
        let rate = queue.measure_rate(&self.arrivals, delay, capacity, self.limit);
        queue.record_sample(delay, self.detector.get_threshold(), rate, elapsed);
        self.quiet_duration = 0.0;
        if queue.record_drain(input_rate, elapsed) {
            self.detector.accept_delay();
            if let Some(queue) = self.queue.take().filter(QueueMeasurement::has_drained) {
                self.finish_queue(queue);
            }
        }
    }

    fn finish_queue(&mut self, queue: QueueMeasurement) {
        let capacity = queue.compute_capacity();
        let has_probe_failed = (self.is_probing() && !self.is_rise_useful())
            || (self.probe).is_some_and(|probe| {
                probe.is_exceeded_by(self.limit) && !probe.is_exceeded_by(capacity)
            });
        // No drain is this fast, so the delay has ended by itself.
        if !has_probe_failed && !queue.has_lasted(2.0 * SHORT_WINDOW) {
            return;
        }
        self.detector.accept_delay();
        if queue.is_line_full() {
            let probe = self.probe.map_or(RateProbe::new(capacity), |probe| {
                probe.restart_probe(self.limit, capacity, queue.max_link_delay)
            });
            (self.capacity, self.limit, self.probe) = (
                probe.get_capacity(),
                probe.compute_start_limit(),
                Some(probe),
            );
        } else if self.probe.is_none() {
            // A queue that drops packets stays short, so its evidence must add up.
            self.capacity = capacity;
        }
    }

    /// Returns the rate below which the bottleneck is in a dip.
    fn compute_dip_rate(&self) -> f64 {
        (self.peak_rate.get_minimum(self.updated_at))
            .map_or(0.0, |Reverse(peak_rate)| DIP_FRACTION * peak_rate)
    }

    fn is_rise_useful(&self) -> bool {
        self.limit < subtract_margin(subtract_margin(self.uplink_capacity))
    }

    fn probe_limit(&mut self, probe: RateProbe, rate: f64, elapsed: f64) {
        let dip_rate = self.compute_dip_rate();
        let is_in_dip = self.capacity < dip_rate;
        let Reverse(max_rate) =
            (self.max_rate).record_sample(Reverse(probe.get_capacity()), self.updated_at);
        let mut time_constant =
            probe.compute_time_constant(self.capacity, self.is_rise_useful(), is_in_dip);
        if self.capacity < max_rate / MAX_PROBE_GAIN {
            time_constant = time_constant.min(MAX_TIME_CONSTANT);
        }
        let used_rate = if self.is_limiting {
            rate.max(self.limit)
        } else {
            rate + self.source_count as f64 * CELL_BYTES
        };
        let mut slope = probe.compute_slope(self.limit, used_rate, time_constant);
        if slope < 0.0 && self.limit < dip_rate.max(DIP_FRACTION * max_rate) {
            slope = DIP_GROWTH * self.limit;
        }
        self.quiet_duration += elapsed / time_constant;
        let has_levelled_off = slope < 0.0 && subtract_margin(rate) < self.capacity;
        if has_levelled_off && probe.is_exceeded_by(self.capacity / MAX_PROBE_GAIN) {
            self.probe = None;
        } else if rate > self.limit / 2.0 {
            self.limit = (self.limit + slope * elapsed).max(probe.compute_start_limit());
        }
    }

    /// Keeps the limit just above the input, so that the first queue is a short one.
    fn search_limit(&mut self, elapsed: f64) {
        self.quiet_duration += elapsed / MAX_TIME_CONSTANT;
        if self.arrivals.compute_rate(SHORT_WINDOW) > SATURATED_FRACTION * self.limit {
            self.limit *= 1.0 + elapsed / 0.2;
        } else if self.get_arrival_rate() > self.capacity / 2.0 {
            self.limit *= 1.0 - elapsed / MAX_TIME_CONSTANT;
        }
        self.limit = self.limit.max(INITIAL_RATE).max(1.1 * self.capacity);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(10);

    /// Returns the seconds until the limit exceeds ten times the 200 kB/s that a queue has just shown.
    /// Senders use `used_fraction` of the limit, and give no samples.
    fn measure_rise(mut estimator: Estimator, probe: RateProbe, used_fraction: f64) -> Option<f64> {
        (estimator.capacity, estimator.limit) = (probe.get_capacity(), probe.compute_start_limit());
        estimator.probe = Some(probe);
        let mut total_bytes = 0.0;
        let index = (1..3000).find(|_| {
            total_bytes += used_fraction * estimator.get_limit() * INTERVAL.as_secs_f64();
            estimator.update_limit(total_bytes, None, estimator.updated_at + INTERVAL);
            estimator.get_limit() > 2e6
        });
        index.map(|index| (index * INTERVAL).as_secs_f64())
    }

    #[test]
    fn a_limit_rises_above_unused_headroom_only_while_senders_wait_for_it() {
        let [idle_seconds, waiting_seconds] = [false, true].map(|is_limiting| {
            let estimator = Estimator {
                is_limiting,
                ..Estimator::new(0.0, Instant::now())
            };
            measure_rise(estimator, RateProbe::new(200e3), 0.85)
        });
        assert_eq!(idle_seconds, None);
        assert!(
            waiting_seconds.is_some_and(|seconds| seconds < 3.0),
            "{waiting_seconds:?}"
        );
    }

    #[test]
    fn a_harmful_queue_defers_no_probe_in_a_dip() {
        let [steady_seconds, dip_seconds] = [200e3, 2e6].map(|peak_rate| {
            let mut estimator = Estimator::new(0.0, Instant::now());
            estimator.record_peak_rate(peak_rate, estimator.updated_at);
            let probe = RateProbe::new(200e3).restart_probe(200e3, 200e3, 0.3);
            measure_rise(estimator, probe, 1.0).unwrap()
        });
        assert!(
            steady_seconds > 10.0 && dip_seconds < 3.0,
            "{steady_seconds} and {dip_seconds} s"
        );
    }

    #[test]
    fn a_limit_returns_to_the_peak_rate_although_senders_leave_part_of_it_unused() {
        for probe in [RateProbe::new(200e3), RateProbe::from_policer(200e3)] {
            let mut estimator = Estimator::new(0.0, Instant::now());
            estimator.record_peak_rate(2.5e6, estimator.updated_at);
            let seconds = measure_rise(estimator, probe, 0.7);
            assert!(seconds.is_some_and(|seconds| seconds < 25.0), "{seconds:?}");
        }
    }

    /// Returns an estimator whose line was tested at 2.5 MB/s, and has been idle for an hour.
    fn create_tested_estimator() -> Estimator {
        let mut estimator = Estimator::new(0.0, Instant::now());
        estimator.assume_rate(TestedRate {
            rate: 2_500_000,
            is_saturated: true,
        });
        for _ in 0..60 {
            estimator.update_limit(0.0, None, estimator.updated_at + Duration::from_secs(60));
        }
        estimator
    }

    #[test]
    fn a_partly_used_limit_returns_to_a_tested_rate_that_traffic_has_not_reached() {
        let seconds = measure_rise(create_tested_estimator(), RateProbe::new(200e3), 0.83);
        assert!(seconds.is_some_and(|seconds| seconds < 25.0), "{seconds:?}");
    }

    #[test]
    fn a_harmful_queue_defers_no_probe_for_long_after_the_peak_rate_has_expired() {
        let probe = RateProbe::new(200e3).restart_probe(200e3, 200e3, 0.3);
        let seconds = measure_rise(create_tested_estimator(), probe, 1.0);
        assert!(seconds.is_some_and(|seconds| seconds < 9.0), "{seconds:?}");
    }

    #[test]
    fn a_slow_uplink_does_not_slow_the_probe_of_a_line_that_has_become_faster() {
        let estimator = Estimator {
            uplink_capacity: 200e3,
            ..Estimator::new(0.0, Instant::now())
        };
        let seconds = measure_rise(estimator, RateProbe::new(200e3), 1.0);
        assert!(seconds.is_some_and(|seconds| seconds < 6.0), "{seconds:?}");
    }

    #[test]
    fn only_a_long_queue_refutes_the_assumed_capacity() {
        for (delay, is_refuted) in [(0.01, false), (0.3, true)] {
            let started_at = Instant::now();
            let mut estimator = Estimator::new(0.0, started_at);
            for index in 0..140 {
                estimator.assume_capacity(20e6);
                let delay = delay * f64::from((100..120).contains(&index));
                estimator.update_limit(
                    f64::from(index) * 20e3,
                    Some(delay),
                    started_at + index * INTERVAL,
                );
            }
            assert_eq!(estimator.get_limit() < 2.1e6, is_refuted, "{estimator:?}");
        }
    }

    #[test]
    fn a_short_queue_keeps_the_headroom() {
        let started_at = Instant::now();
        let probe = RateProbe::new(2e6).restart_probe(2e6, 2e6, 0.05);
        let limit = probe.compute_start_limit();
        let mut estimator = Estimator {
            probe: Some(probe),
            limit,
            ..Estimator::new(2e6, started_at)
        };
        for index in 0..=50 {
            let delay = 0.003 * f64::from(index == 50);
            estimator.update_limit(
                f64::from(index) * limit / 100.0,
                Some(delay),
                started_at + index * INTERVAL,
            );
        }
        assert!(
            estimator.has_queue() && estimator.get_limit() < 1.01 * limit,
            "{estimator:?}"
        );
    }

    #[test]
    fn a_queue_that_drains_to_a_longer_base_delay_is_a_measurement() {
        let started_at = Instant::now();
        let mut estimator = Estimator::new(0.0, started_at);
        let mut total_bytes = 0.0;
        for index in 0..300 {
            let (byte_count, delay) = match index {
                0..50 => (20e3, 0.0),
                50..100 => (20e3, 0.3),
                _ => (18e3, 0.01),
            };
            total_bytes += byte_count;
            estimator.update_limit(total_bytes, Some(delay), started_at + index * INTERVAL);
        }
        assert!(
            !estimator.has_queue() && estimator.is_measured(),
            "{estimator:?}"
        );
    }

    #[test]
    fn the_burst_after_a_loss_recovery_raises_no_limit() {
        let started_at = Instant::now();
        let mut estimator = Estimator::new(0.0, started_at);
        for index in 0..140 {
            let total_bytes = f64::from(index) * 5e3 + if index < 100 { 0.0 } else { 2e6 };
            estimator.update_limit(total_bytes, None, started_at + index * INTERVAL);
        }
        assert!(estimator.get_limit() < 1.2 * INITIAL_RATE, "{estimator:?}");
    }
}
