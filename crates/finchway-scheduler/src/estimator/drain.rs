//! A reduction of the rate while all sockets see a delay. How the delay responds reveals its cause.

use std::time::{Duration, Instant};

use super::{CRUISE_GAIN, DelaySample, queue_filter::QueueFilter};

/// A queue is drained over this many loop delays.
const DRAIN_LOOP_COUNT: f64 = 2.5;
/// Shares of the highest measured rate that remain at least, during a drain and after it. A rate
/// that keeps falling follows the sender's own reduction, and not the link.
const MIN_RATE_RATIO: f64 = 0.5;
const MIN_FINAL_RATE_RATIO: f64 = 0.98;
/// A long queue lowers the gain so far that it is gone within three times its delay, plus this time.
const LONG_DELAY_MARGIN: Duration = Duration::from_millis(200);
const MIN_GAIN: f64 = 0.5;
/// Samples that were sent or that left the queue closer together give no link rate.
const MIN_RATE_SPAN: Duration = Duration::from_millis(40);
/// The sender's own queue is gone within this time plus a multiple of the loop delay.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(1000);

#[derive(Debug)]
pub(super) struct Drain {
    /// The link rate if the delay proves not to be a queue.
    pub previous_link_rate: f64,
    /// Whether the traffic used that rate.
    pub was_loaded: bool,
    /// Whether a ramp has caused the delay on purpose.
    pub follows_ramp: bool,
    /// The highest rate that the link has delivered during the drain.
    peak_rate: f64,
    /// The sample that revealed the delay.
    first_sample: DelaySample,
    /// The delay has stayed near `constant_delay` since `constant_since`.
    constant_delay: Duration,
    constant_since: Instant,
}

impl Drain {
    pub fn new(
        previous_link_rate: f64,
        was_loaded: bool,
        first_sample: DelaySample,
        now: Instant,
    ) -> Self {
        Self {
            previous_link_rate,
            was_loaded,
            follows_ramp: false,
            peak_rate: 0.0,
            first_sample,
            constant_delay: first_sample.queue_delay,
            constant_since: now,
        }
    }

    /// Returns the pacing rate as a share of the link rate.
    pub fn compute_gain(filter: &QueueFilter) -> f64 {
        let loop_count = filter
            .queue_delay
            .div_duration_f64(filter.compute_loop_delay());
        (CRUISE_GAIN - loop_count / DRAIN_LOOP_COUNT).max(MIN_GAIN)
    }

    /// Returns the rate at which the bytes up to `sample` left the queue. While the queue stands and
    /// has no other sender, that is the link rate.
    pub fn measure_link_rate(&mut self, sample: &DelaySample) -> Option<f64> {
        let first = &self.first_sample;
        let span = (sample.sent_at + sample.queue_delay) - (first.sent_at + first.queue_delay);
        let byte_count = sample
            .counters
            .subtract(first.counters)
            .compute_delivered_bytes();
        let sent_span = sample.sent_at - first.sent_at;
        if span.min(sent_span) < MIN_RATE_SPAN {
            return None;
        }
        // After a stall, ACKs arrive faster than the link has delivered the bytes.
        let compute_rate =
            |span: Duration| (byte_count as f64 / span.as_secs_f64()).min(self.previous_link_rate);
        self.peak_rate = self.peak_rate.max(compute_rate(span.max(sent_span)));
        Some(compute_rate(span).max(MIN_RATE_RATIO * self.peak_rate))
    }

    /// Returns a lower bound of the link rate after the drain. If the delay was not this sender's
    /// queue, a drain under light load has measured only the traffic.
    pub fn compute_min_final_rate(&self) -> f64 {
        let unused_rate = if self.was_loaded {
            0.0
        } else {
            self.previous_link_rate
        };
        (MIN_FINAL_RATE_RATIO * self.peak_rate).max(unused_rate / 2.0)
    }

    /// Returns whether `delay` has stayed constant for longer than a queue could at the lower rate.
    pub fn detect_constant_delay(
        &mut self,
        delay: Duration,
        tolerance: Duration,
        loop_delay: Duration,
        now: Instant,
    ) -> bool {
        if delay.abs_diff(self.constant_delay) > tolerance + delay / 16 {
            (self.constant_delay, self.constant_since) = (delay, now);
        }
        now - self.constant_since > 3 * loop_delay + (12 * delay).min(LONG_DELAY_MARGIN + 3 * delay)
    }

    /// Returns whether the delay lasted up to `sample` for longer than a burst or a stall does.
    pub fn was_standing_queue(&self, sample: &DelaySample, loop_delay: Duration) -> bool {
        sample.sent_at - self.first_sample.sent_at > 2 * loop_delay
    }

    /// The delay of a FIFO that overflows is constant too, but its link is really slower.
    pub fn record_loss(&mut self, link_rate: f64, now: Instant) {
        (self.previous_link_rate, self.constant_since) = (link_rate, now);
        self.peak_rate = self.peak_rate.min(link_rate);
    }

    /// Returns whether the bytes withheld before `sample` would have emptied the queue twice over.
    pub fn has_withheld_queue(&self, sample: &DelaySample, route_delay: Duration) -> bool {
        let first = &self.first_sample;
        let queue_delay = first.queue_delay.saturating_sub(route_delay);
        let span = (sample.sent_at - first.sent_at).saturating_sub(2 * queue_delay + MIN_RATE_SPAN);
        (sample.counters.subtract(first.counters).charged_bytes as f64)
            < self.peak_rate * span.as_secs_f64()
    }

    /// Returns whether the queue has lasted so long that another sender must be filling it.
    pub fn has_timed_out(&self, filter: &QueueFilter, now: Instant) -> bool {
        now - self.first_sample.sent_at
            > DRAIN_TIMEOUT + 6 * filter.compute_loop_delay() + 3 * filter.queue_delay
    }
}
