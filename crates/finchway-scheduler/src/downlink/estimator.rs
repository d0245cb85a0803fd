//! Measures the downlink's rate. While its FIFO holds a queue, bytes arrive at exactly that rate.

use std::{
    mem,
    time::{Duration, Instant},
};

use super::QueueSample;

/// The estimate is an average over this much time with a queue.
const QUEUE_TIME_CONSTANT: Duration = Duration::from_millis(300);
/// The arrival rate is an average over this time, which evens out the bursts after loss recoveries.
const ARRIVAL_TIME_CONSTANT: Duration = Duration::from_millis(500);
/// An arrival rate of this multiple of the measured rate shows that the measurement was wrong.
const DISPROOF_RATIO: f64 = 1.1;

/// The budget makes transfers accelerate more slowly, so it applies only for this long after the
/// downlink has held a queue.
const ENFORCEMENT_DURATION: Duration = Duration::from_secs(60);

/// The budget's share of the estimate just after a queue. It then rises with the cube of the time,
/// which is slow at first.
const BASE_GAIN: f64 = 0.92;
/// The gain doubles in this multiple of the time for which queues have confirmed the estimate, within
/// the two bounds. One short delay of another cause therefore holds no transfer back for long.
const DOUBLING_MULTIPLE: u32 = 20;
const MIN_DOUBLING_DURATION: Duration = Duration::from_millis(600);
const MAX_DOUBLING_DURATION: Duration = Duration::from_secs(8);

/// While the latest sample is recent, the gain is lowered so that its queue drains in this time.
const DRAIN_DURATION: Duration = Duration::from_millis(400);
/// Extended by twice the delay, since a FIFO that overflows interrupts the heartbeats.
const MAX_SAMPLE_AGE: Duration = Duration::from_millis(100);
const MIN_GAIN: f64 = 0.5;

/// A queue that delivers less than this share of the peak arrival rate is another receiver's, or
/// that of a link which has slowed. Yielding would not shorten the first, so the budget is suspended.
const MIN_OWN_SHARE: f64 = 0.7;
/// An idle relay has no peak. It assumes this one, or its uplink's rate if that is lower.
const MIN_PEAK_RATE: f64 = 400_000.0;
/// A suspension doubles, up to [`ENFORCEMENT_DURATION`], if it follows the previous one closely.
const MIN_SUSPENSION_DURATION: Duration = Duration::from_secs(8);

/// Rates are in bytes of TCP payload per second.
#[derive(Debug)]
pub(super) struct DownlinkEstimator {
    arrival_rate: f64,
    arrived_bytes: u64,
    updated_at: Instant,
    /// Exists while the budget is enforced.
    estimate: Option<Estimate>,
    suspended_until: Instant,
    suspension_duration: Duration,
}

#[derive(Debug)]
struct Estimate {
    /// The rate during queues, and the total duration of those that support it.
    measured_rate: f64,
    queue_duration: Duration,
    /// The higher of `measured_rate` and the arrival rates since then.
    link_rate: f64,
    peak_arrival_rate: f64,
    /// The latest sample.
    sampled_at: Instant,
    delay: Duration,
}

impl DownlinkEstimator {
    pub fn new(now: Instant) -> Self {
        Self {
            arrival_rate: 0.0,
            arrived_bytes: 0,
            updated_at: now,
            estimate: None,
            suspended_until: now,
            suspension_duration: Duration::ZERO,
        }
    }

    /// `arrived_bytes` is the total so far.
    pub fn record_arrivals(&mut self, arrived_bytes: u64, now: Instant) {
        let elapsed = now - self.updated_at;
        self.updated_at += elapsed;
        let new_bytes = arrived_bytes - mem::replace(&mut self.arrived_bytes, arrived_bytes);
        update_rate(
            &mut self.arrival_rate,
            new_bytes,
            elapsed,
            ARRIVAL_TIME_CONSTANT,
        );
        self.estimate
            .take_if(|estimate| now - estimate.sampled_at >= ENFORCEMENT_DURATION);
        if let Some(estimate) = &mut self.estimate {
            estimate.link_rate = estimate.link_rate.max(self.arrival_rate);
            estimate.peak_arrival_rate = estimate.peak_arrival_rate.max(self.arrival_rate);
            if estimate.link_rate > DISPROOF_RATIO * estimate.measured_rate {
                estimate.queue_duration = Duration::ZERO;
            }
        }
    }

    pub fn record_queue(&mut self, sample: QueueSample, uplink_rate: f64, now: Instant) {
        if now < self.suspended_until {
            return;
        }
        let sample_rate = sample.arrived_bytes as f64 / sample.duration.as_secs_f64();
        let estimate = self.estimate.get_or_insert(Estimate {
            measured_rate: 0.0,
            queue_duration: Duration::ZERO,
            link_rate: sample_rate.max(self.arrival_rate),
            peak_arrival_rate: self.arrival_rate.max(uplink_rate.min(MIN_PEAK_RATE)),
            sampled_at: now,
            delay: sample.delay,
        });
        update_rate(
            &mut estimate.link_rate,
            sample.arrived_bytes,
            sample.duration,
            QUEUE_TIME_CONSTANT,
        );
        estimate.measured_rate = estimate.link_rate;
        estimate.queue_duration += sample.duration;
        (estimate.sampled_at, estimate.delay) = (now, sample.delay);
        if estimate.link_rate < MIN_OWN_SHARE * estimate.peak_arrival_rate {
            self.suspend_budget(now);
        }
    }

    /// Returns the budget's rate, or `None` if it is not enforced.
    pub fn compute_budget_rate(&self, now: Instant) -> Option<f64> {
        let estimate = self.estimate.as_ref()?;
        let age = now - estimate.sampled_at;
        let gain = if age < MAX_SAMPLE_AGE + 2 * estimate.delay {
            MIN_GAIN.max(BASE_GAIN - estimate.delay.div_duration_f64(DRAIN_DURATION))
        } else {
            let doubling_duration = (DOUBLING_MULTIPLE * estimate.queue_duration)
                .clamp(MIN_DOUBLING_DURATION, MAX_DOUBLING_DURATION);
            BASE_GAIN * (1.0 + age.div_duration_f64(doubling_duration).powi(3))
        };
        Some(gain * estimate.link_rate)
    }

    fn suspend_budget(&mut self, now: Instant) {
        let is_repeated = now < self.suspended_until + MIN_SUSPENSION_DURATION;
        self.suspension_duration = (2 * u32::from(is_repeated) * self.suspension_duration)
            .clamp(MIN_SUSPENSION_DURATION, ENFORCEMENT_DURATION);
        (self.estimate, self.suspended_until) = (None, now + self.suspension_duration);
    }
}

/// Adds `byte_count` bytes in `duration` to the moving average `rate`.
fn update_rate(rate: &mut f64, byte_count: u64, duration: Duration, time_constant: Duration) {
    *rate = (*rate * time_constant.as_secs_f64() + byte_count as f64)
        / (time_constant + duration).as_secs_f64();
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(50);
    const UPLINK_RATE: f64 = 6e6;

    /// A receiver that invites `demand` bytes per second, or what its budget allows.
    struct Downlink {
        estimator: DownlinkEstimator,
        link_rate: f64,
        demand: f64,
        /// Another receiver keeps this much queued, however little this one invites.
        foreign_delay: Duration,
        queued_bytes: f64,
        arrived_bytes: u64,
        now: Instant,
    }

    impl Downlink {
        fn new(link_rate: f64, demand: f64) -> Self {
            let now = Instant::now();
            Self {
                estimator: DownlinkEstimator::new(now),
                link_rate,
                demand,
                foreign_delay: Duration::ZERO,
                queued_bytes: 0.0,
                arrived_bytes: 0,
                now,
            }
        }

        /// Returns the mean arrival rate and the longest delay.
        fn run_for(&mut self, duration: Duration) -> (f64, Duration) {
            let (end, initial_bytes) = (self.now + duration, self.arrived_bytes);
            let mut max_delay = Duration::ZERO;
            while self.now < end {
                let budget_rate = self.estimator.compute_budget_rate(self.now);
                let rate = budget_rate.map_or(self.demand, |rate| rate.min(self.demand));
                self.queued_bytes += rate * STEP.as_secs_f64();
                let byte_count = self.queued_bytes.min(self.link_rate * STEP.as_secs_f64());
                self.queued_bytes -= byte_count;
                self.arrived_bytes += byte_count as u64;
                self.now += STEP;
                self.estimator.record_arrivals(self.arrived_bytes, self.now);
                let sample = QueueSample {
                    duration: STEP,
                    arrived_bytes: byte_count as u64,
                    delay: self.foreign_delay
                        + Duration::from_secs_f64(self.queued_bytes / self.link_rate),
                };
                if sample.delay >= Duration::from_millis(10) {
                    self.estimator.record_queue(sample, UPLINK_RATE, self.now);
                }
                max_delay = max_delay.max(sample.delay);
            }
            let byte_count = self.arrived_bytes - initial_bytes;
            (byte_count as f64 / duration.as_secs_f64(), max_delay)
        }
    }

    #[test]
    fn budget_fills_a_downlink_slower_than_the_uplink_with_a_short_queue() {
        let mut downlink = Downlink::new(1e6, UPLINK_RATE);
        downlink.run_for(Duration::from_secs(3));
        let (rate, delay) = downlink.run_for(Duration::from_secs(120));
        assert!(rate > 0.92e6 && delay.as_millis() < 20, "{rate} {delay:?}");
    }

    #[test]
    fn budget_follows_a_link_that_becomes_faster() {
        let mut downlink = Downlink::new(1e6, UPLINK_RATE);
        downlink.run_for(Duration::from_secs(20));
        downlink.link_rate = 4e6;
        downlink.run_for(Duration::from_secs(6));
        let (rate, _) = downlink.run_for(Duration::from_secs(10));
        assert!(rate > 3.6e6, "{rate}");
    }

    #[test]
    fn budget_does_not_yield_to_a_foreign_queue() {
        let mut downlink = Downlink::new(1e9, 1e6);
        downlink.foreign_delay = Duration::from_millis(100);
        let (rate, _) = downlink.run_for(Duration::from_secs(120));
        assert!(rate > 0.95e6, "{rate}");
    }

    #[test]
    fn short_delay_of_another_cause_limits_growth_briefly() {
        let mut downlink = Downlink::new(1e9, 1e6);
        downlink.foreign_delay = Duration::from_millis(15);
        downlink.run_for(STEP);
        (downlink.foreign_delay, downlink.demand) = (Duration::ZERO, UPLINK_RATE);
        downlink.run_for(Duration::from_millis(1500));
        assert_eq!(downlink.run_for(Duration::from_secs(1)).0, UPLINK_RATE);
        downlink.run_for(ENFORCEMENT_DURATION);
        assert_eq!(downlink.estimator.compute_budget_rate(downlink.now), None);
    }
}
