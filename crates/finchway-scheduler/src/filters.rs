//! Filters over time series. In one `time_constant`, a sample's weight falls to 1/e; a half-life
//! corresponds to a time constant of `half_life / ln 2`.

use std::time::{Duration, Instant};

/// A value that decays exponentially toward zero.
#[derive(Clone, Copy, Debug)]
struct DecayingValue {
    value: f64,
    time_constant_seconds: f64,
    updated_at: Instant,
}

impl DecayingValue {
    fn new(value: f64, time_constant: Duration, now: Instant) -> Self {
        Self {
            value,
            time_constant_seconds: time_constant.as_secs_f64().max(f64::MIN_POSITIVE),
            updated_at: now,
        }
    }

    fn compute_decay(&self, now: Instant) -> f64 {
        // All cells of one read have the same time.
        if now <= self.updated_at {
            return 1.0;
        }
        (-(now - self.updated_at).as_secs_f64() / self.time_constant_seconds).exp()
    }

    fn get_value(&self, now: Instant) -> f64 {
        self.value * self.compute_decay(now)
    }

    fn set_value(&mut self, value: f64, now: Instant) {
        (self.value, self.updated_at) = (value, self.updated_at.max(now));
    }
}

/// An exponential moving average that weights samples by time, not by their number.
#[derive(Clone, Copy, Debug)]
pub struct MovingAverage(DecayingValue);

impl MovingAverage {
    pub fn new(initial_value: f64, time_constant: Duration, now: Instant) -> Self {
        Self(DecayingValue::new(initial_value, time_constant, now))
    }

    /// Records that the series had the value `sample` from the previous call until `now`.
    pub fn record_sample(&mut self, sample: f64, now: Instant) {
        let average = sample + (self.0.value - sample) * self.0.compute_decay(now);
        self.0.set_value(average, now);
    }

    pub fn get_average(&self) -> f64 {
        self.0.value
    }
}

/// The largest of all samples, each of which decays toward zero.
#[derive(Clone, Copy, Debug)]
pub struct DecayingMaximum(DecayingValue);

impl DecayingMaximum {
    pub fn new(time_constant: Duration, now: Instant) -> Self {
        Self(DecayingValue::new(0.0, time_constant, now))
    }

    pub fn record_sample(&mut self, sample: f64, now: Instant) {
        self.0.set_value(self.0.get_value(now).max(sample), now);
    }

    pub fn get_maximum(&self, now: Instant) -> f64 {
        self.0.get_value(now)
    }
}

/// The recent rate of bytes or events, from a decaying sum.
#[derive(Clone, Copy, Debug)]
pub struct RateMeter(DecayingValue);

impl RateMeter {
    pub fn new(time_constant: Duration, now: Instant) -> Self {
        Self(DecayingValue::new(0.0, time_constant, now))
    }

    pub fn record_amount(&mut self, amount: f64, now: Instant) {
        self.0.set_value(self.get_sum(now) + amount, now);
    }

    /// Returns the sum of the decayed amounts: at a steady rate, the amount of one time constant.
    pub fn get_sum(&self, now: Instant) -> f64 {
        self.0.get_value(now)
    }

    /// Returns the amount per second.
    pub fn get_rate(&self, now: Instant) -> f64 {
        self.get_sum(now) / self.0.time_constant_seconds
    }
}

/// The smallest recent sample, in constant space. A sample expires after one to two `window`s.
#[derive(Clone, Copy, Debug)]
pub struct WindowedMinimum<T> {
    window: Duration,
    window_started_at: Instant,
    current: Option<T>,
    previous: Option<T>,
}

impl<T: Copy + PartialOrd> WindowedMinimum<T> {
    pub fn new(window: Duration, now: Instant) -> Self {
        Self {
            window,
            window_started_at: now,
            current: None,
            previous: None,
        }
    }

    /// Returns the minimum that includes `sample`.
    pub fn record_sample(&mut self, sample: T, now: Instant) -> T {
        self.expire_samples(now);
        let current = select_minimum(sample, self.current);
        self.current = Some(current);
        select_minimum(current, self.previous)
    }

    /// Returns `None` if all samples have expired.
    pub fn get_minimum(&self, now: Instant) -> Option<T> {
        let mut filter = *self;
        filter.expire_samples(now);
        Some(select_minimum(
            filter.current.or(filter.previous)?,
            filter.previous,
        ))
    }

    fn expire_samples(&mut self, now: Instant) {
        let age = now - self.window_started_at;
        if age >= 2 * self.window {
            *self = Self::new(self.window, now);
        } else if age >= self.window {
            self.previous = self.current.take();
            self.window_started_at += self.window;
        }
    }
}

fn select_minimum<T: PartialOrd>(value: T, other: Option<T>) -> T {
    other.filter(|other| *other < value).unwrap_or(value)
}

#[cfg(test)]
mod tests {
    use std::f64::consts::E;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[track_caller]
    fn assert_close(actual: f64, expected: f64) {
        assert!(
            (actual / expected - 1.0).abs() < 0.001,
            "{actual} differs from {expected}"
        );
    }

    #[test]
    fn average_does_not_depend_on_the_sample_count() {
        for sample_count in [1, 1000] {
            let start = Instant::now();
            let mut average = MovingAverage::new(20.0, SECOND, start);
            for index in 1..=sample_count {
                average.record_sample(10.0, start + index * SECOND / sample_count);
            }
            assert_close(average.get_average(), 10.0 + 10.0 / E);
        }
    }

    #[test]
    fn maximum_decays_until_a_sample_exceeds_it() {
        let start = Instant::now();
        let mut maximum = DecayingMaximum::new(SECOND, start);
        maximum.record_sample(100.0, start);
        maximum.record_sample(30.0, start + SECOND);
        assert_close(maximum.get_maximum(start + SECOND), 100.0 / E);
        maximum.record_sample(30.0, start + 2 * SECOND);
        assert_close(maximum.get_maximum(start + 2 * SECOND), 30.0);
    }

    #[test]
    fn meter_converges_to_a_steady_rate_and_then_decays() {
        let mut now = Instant::now();
        let mut meter = RateMeter::new(2 * SECOND, now);
        for _ in 0..20_000 {
            now += SECOND / 1000;
            meter.record_amount(5.0, now);
        }
        assert_close(meter.get_rate(now), 5000.0);
        assert_close(meter.get_sum(now + 2 * SECOND), 10_000.0 / E);
    }

    #[test]
    fn minimum_expires_after_one_to_two_windows() {
        let start = Instant::now();
        let to_time = |elapsed_ms| start + Duration::from_millis(elapsed_ms);
        let mut minimum = WindowedMinimum::new(SECOND, start);
        assert_eq!(minimum.record_sample(1, to_time(900)), 1);
        assert_eq!(minimum.record_sample(5, to_time(1900)), 1);
        assert_eq!(minimum.get_minimum(to_time(2000)), Some(5));
        assert_eq!(minimum.get_minimum(to_time(3000)), None);
    }
}
