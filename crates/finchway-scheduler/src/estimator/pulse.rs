//! A short excess over the estimated link rate, which tests whether the link is faster.
//!
//! The excess ends when it would have queued `height` on a link of exactly the estimated rate. It
//! does not wait for feedback, so that bound holds at any RTT. A deficit of the same size follows.

use std::time::{Duration, Instant};

use super::{CRUISE_GAIN, DelaySample, UplinkCounters, queue_filter::OCTILE_DIVISOR};

/// The excess doubles in this time, up to 1, so that bursts with pauses reach the height too.
const DOUBLING_INTERVAL: Duration = Duration::from_millis(200);
/// A sample counts if the predicted queue had this share of the height.
const MIN_HEIGHT_RATIO: f64 = 0.6;
/// A shaper's token bucket passes about this time and these bytes without queueing them.
const SHAPER_BURST_DURATION: Duration = Duration::from_micros(1000);
const SHAPER_BURST_BYTES: f64 = 1000.0;
/// Bounds the increase by the initial excess, which sets the height. A larger shaper's burst would
/// otherwise make a low pulse that has become steep measure up to twice the link rate.
const MAX_INCREASE_PER_EXCESS: f64 = 4.0;
/// The base delay derives from lower bounds, which the polling interval makes this much too short.
const BASE_DELAY_CORRECTION: f64 = 1.05;
/// A measurement of this multiple of the link rate ends the pulse early.
const CONCLUSIVE_RATIO: f64 = 1.7;
/// The deficit of a large pulse removes a queue within this multiple of its delay.
const REPAYMENT_MULTIPLE: f64 = 3.0;
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Time beyond the RTT after which a pulse ends without a sample.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(super) struct Pulse {
    link_rate: f64,
    height: Duration,
    /// The pacing rate's excess as a share of `link_rate`.
    excess: f64,
    max_provable_rate: f64,
    /// The latest time at which a link of `link_rate` was idle, with the totals and the delay then.
    started_at: Instant,
    initial_counters: UplinkCounters,
    base_delay: Duration,
    created_at: Instant,
    updated_at: Instant,
    counters: UplinkCounters,
    peaked_at: Option<Instant>,
    is_drained: bool,
    /// No traffic is bulk, so a deficit delays interactive cells.
    pub is_urgent: bool,
    measurements: Vec<RateMeasurement>,
}

/// What one sample near the peak says about the link.
#[derive(Clone, Copy, Debug)]
pub(super) struct RateMeasurement {
    /// The link has delivered this rate. Delay of another cause can only lower it.
    pub min_rate: f64,
    /// The link is no faster than this, if `queue_delay` is its queue.
    pub max_rate: f64,
    pub queue_delay: Duration,
}

impl Pulse {
    pub fn new(
        link_rate: f64,
        excess: f64,
        height: Duration,
        base_delay: Duration,
        counters: UplinkCounters,
        now: Instant,
    ) -> Self {
        Self {
            link_rate,
            height,
            max_provable_rate: link_rate * (1.0 + MAX_INCREASE_PER_EXCESS * excess),
            excess,
            started_at: now,
            base_delay,
            initial_counters: counters,
            created_at: now,
            updated_at: now,
            counters,
            peaked_at: None,
            is_drained: false,
            is_urgent: false,
            measurements: Vec::new(),
        }
    }

    /// Returns the pacing rate as a share of the link rate.
    pub fn get_gain(&self) -> f64 {
        if self.peaked_at.is_none() {
            1.0 + self.excess
        } else if self.is_urgent
            && let Some(gain) = self.find_proven_gain()
        {
            CRUISE_GAIN * gain
        } else if self.is_drained {
            CRUISE_GAIN
        } else {
            CRUISE_GAIN / (1.0 + self.excess.min(1.0))
        }
    }

    /// Returns the share of the link rate that the link has delivered, if that left no queue. A
    /// deficit would then only delay the traffic.
    fn find_proven_gain(&self) -> Option<f64> {
        let measurement = self.select_measurement()?;
        let gain = measurement.min_rate / self.link_rate;
        (measurement.queue_delay < self.height / 8).then_some(gain.max(1.0))
    }

    /// Follows the predicted queue. Under light load it stays empty, and the pulse never peaks.
    pub fn record_progress(
        &mut self,
        counters: UplinkCounters,
        base_delay: Duration,
        now: Instant,
    ) {
        let elapsed = now - self.updated_at;
        (self.updated_at, self.counters) = (self.updated_at + elapsed, counters);
        let queue_delay = self.predict_queue_delay(counters, now);
        if self.peaked_at.is_some() {
            self.is_drained |= queue_delay.is_zero();
            return;
        }
        let growth = elapsed.div_duration_f64(DOUBLING_INTERVAL).exp2();
        self.excess = (self.excess * growth).min(self.excess.max(1.0));
        // The pacer pauses after an overdraft, so no probe would measure that part of the queue.
        let overdraft = self.compute_transmission_time(counters.overdraft_bytes);
        if queue_delay.is_zero() {
            (self.started_at, self.initial_counters) = (now, counters);
            self.base_delay = base_delay;
            self.measurements.clear();
        } else if queue_delay >= self.height + overdraft {
            self.peaked_at = Some(now);
        }
    }

    pub fn add_sample(&mut self, sample: &DelaySample, now: Instant) {
        let predicted_delay = self.predict_queue_delay(sample.counters, sample.sent_at);
        if predicted_delay < self.height.mul_f64(MIN_HEIGHT_RATIO) {
            return;
        }
        let byte_count = sample
            .counters
            .subtract(self.initial_counters)
            .charged_bytes as f64;
        let span = sample.sent_at - self.started_at;
        let queue_delay = sample.queue_delay.saturating_sub(self.base_delay);
        // The probe was acknowledged by `now`, so a late poll cannot inflate `min_rate`.
        let max_delay = (now - sample.sent_at)
            .saturating_sub(sample.min_rtt + self.base_delay.mul_f64(BASE_DELAY_CORRECTION));
        let min_rate = (byte_count - SHAPER_BURST_BYTES)
            / (span + max_delay + SHAPER_BURST_DURATION).as_secs_f64();
        self.measurements.push(RateMeasurement {
            min_rate: min_rate.min(self.max_provable_rate),
            max_rate: byte_count / (span + queue_delay).as_secs_f64(),
            queue_delay,
        });
        self.measurements
            .sort_by(|left, right| right.min_rate.total_cmp(&left.min_rate));
    }

    /// Returns whether the samples from the peak have had time to arrive, and the deficit to remove
    /// the queue that they show. The best samples arrive first.
    pub fn is_complete(&self, rtt: Duration, now: Instant) -> bool {
        let timeout = if self.measurements.is_empty() {
            SAMPLE_TIMEOUT
        } else {
            self.height / 2
        };
        let queue_delay = self
            .select_measurement()
            .map_or(self.height, |measurement| measurement.queue_delay);
        self.peaked_at.is_some_and(|peaked_at| {
            let is_repaid = self.is_drained
                || now - peaked_at > queue_delay.mul_f64(REPAYMENT_MULTIPLE * self.excess.min(1.0));
            is_repaid && (now - peaked_at > rtt + timeout || self.is_conclusive())
        })
    }

    pub fn has_peaked(&self) -> bool {
        self.peaked_at.is_some()
    }

    /// Returns whether near peers have shown a much faster link, so that distant ones can add little.
    fn is_conclusive(&self) -> bool {
        self.select_measurement()
            .is_some_and(|measurement| measurement.min_rate > CONCLUSIVE_RATIO * self.link_rate)
    }

    /// Returns whether the traffic has long been too light to reach the height.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.peaked_at.is_none() && now - self.created_at > IDLE_TIMEOUT
    }

    /// Returns whether the link dropped a quarter of the excess, as a policer does.
    pub fn was_dropped(&self, background_loss_ratio: f64) -> bool {
        let traffic = self.counters.subtract(self.initial_counters);
        let expected_bytes = (2.0 * background_loss_ratio * traffic.charged_bytes as f64) as u64;
        let dropped_bytes = traffic.retransmitted_bytes.saturating_sub(expected_bytes);
        self.compute_transmission_time(dropped_bytes) > self.height / 4
    }

    pub fn select_measurement(&self) -> Option<RateMeasurement> {
        self.measurements
            .get(self.measurements.len() / OCTILE_DIVISOR)
            .copied()
    }

    fn predict_queue_delay(&self, counters: UplinkCounters, time: Instant) -> Duration {
        self.compute_transmission_time(counters.subtract(self.initial_counters).charged_bytes)
            .saturating_sub(time - self.started_at)
    }

    fn compute_transmission_time(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.link_rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the gain after a pulse that sent 40 ms more than the link rate in `span_ms`.
    fn get_final_gain(span_ms: u64, queue_delay: Duration) -> f64 {
        let (start, min_rtt) = (Instant::now(), Duration::from_millis(20));
        let mut counters = UplinkCounters::default();
        let mut pulse = Pulse::new(
            1e6,
            1.0,
            Duration::from_millis(30),
            Duration::ZERO,
            counters,
            start,
        );
        pulse.is_urgent = true;
        let sent_at = start + Duration::from_millis(span_ms);
        counters.charged_bytes = 1000 * (span_ms + 40);
        pulse.record_progress(counters, Duration::ZERO, sent_at);
        let sample = DelaySample {
            sent_at,
            counters,
            queue_delay,
            min_rtt,
        };
        pulse.add_sample(&sample, sent_at + min_rtt + queue_delay);
        pulse.get_gain()
    }

    #[test]
    fn urgent_pulse_has_a_deficit_only_after_a_queue() {
        assert!(get_final_gain(200, Duration::ZERO) > 1.1);
        assert!(get_final_gain(1000, Duration::ZERO) > 1.0);
        assert!(get_final_gain(200, Duration::from_millis(40)) < 0.5);
    }
}
