//! Limits a client's downloads to the rate whose ACKs, credit and probes fit its uplink.
//!
//! The pacer cannot hold that traffic back: the kernel sends ACKs unasked, and the rest is low-rate.
//! Rates are in bytes per second.

use std::{
    mem,
    time::{Duration, Instant},
};

use crate::DecayingMaximum;

/// The shortest interval of a measurement, and the delay samples that it needs.
const INTERVAL: Duration = Duration::from_millis(300);
const MIN_SAMPLE_COUNT: u32 = 3;

/// The uplink has a queue if three quarters of an interval's samples exceed this.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(25);

/// ACKs and credit take about 4% of the input. Of an uplink's first bytes, probes and handshakes
/// need more than that.
const INPUT_RATIO: f64 = 15.0;
const SLOW_INPUT_RATIO: f64 = 3.0;
const SLOW_UPLINK_RATE: f64 = 100_000.0;

/// An uplink with an output below twice that rate counts as slow for this long after a queue, and
/// after [`MIN_SAMPLE_COUNT`] delayed samples in a row.
const SLOW_UPLINK_DURATION: Duration = Duration::from_secs(10);
const SUSPECTED_SLOW_DURATION: Duration = Duration::from_secs(1);

const PEAK_TIME_CONSTANT: Duration = Duration::from_secs(30);

/// A queue that stands for this many intervals despite a halved output is another program's.
const MAX_FOREIGN_INTERVAL_COUNT: u32 = 5;

/// A queue that shows in fewer intervals, each within the gap of the previous, may be another
/// program's burst. Its limit lasts only briefly.
const MIN_QUEUE_INTERVAL_COUNT: u32 = 3;
const MAX_QUEUE_GAP: Duration = Duration::from_secs(15);
const BRIEF_HOLD_DURATION: Duration = Duration::from_secs(2);

/// Any other limit lasts for the first duration, and twice as long each time that it is needed again. It then
/// grows by the factor in each interval, until it is a multiple of the input.
const MIN_HOLD_DURATION: Duration = Duration::from_secs(30);
const MAX_HOLD_DURATION: Duration = Duration::from_mins(8);
const GROWTH_FACTOR: f64 = 1.1;
const MAX_UNUSED_RATIO: f64 = 4.0;

#[derive(Debug)]
pub struct InputLimit {
    limit: f64,
    interval: Interval,
    previous_output_rate: f64,
    peak_output_rate: DecayingMaximum,
    queue_interval_count: u32,
    foreign_interval_count: u32,
    consecutive_delayed_count: u32,
    slow_until: Instant,
    limited_at: Instant,
    hold_duration: Duration,
}

#[derive(Debug)]
struct Interval {
    started_at: Instant,
    initial_output_bytes: u64,
    input_bytes: usize,
    sample_count: u32,
    delayed_count: u32,
}

impl InputLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            limit: f64::INFINITY,
            interval: Interval::new(0, now),
            previous_output_rate: 0.0,
            peak_output_rate: DecayingMaximum::new(PEAK_TIME_CONSTANT, now),
            queue_interval_count: 0,
            foreign_interval_count: 0,
            consecutive_delayed_count: 0,
            slow_until: now,
            limited_at: now,
            hold_duration: Duration::ZERO,
        }
    }

    /// Returns the limit, or infinity. `ceiling` is the uplink's configured rate.
    pub fn get_limit(&self, ceiling: Option<u64>) -> f64 {
        let ceiling = ceiling.map_or(f64::INFINITY, |rate| rate as f64);
        self.limit.min(compute_limit(ceiling))
    }

    /// Returns whether a burst of handshakes would fill the uplink, or its configured `ceiling`.
    pub fn is_uplink_slow(&self, ceiling: Option<u64>, now: Instant) -> bool {
        now < self.slow_until || ceiling.is_some_and(|rate| (rate as f64) < 2.0 * SLOW_UPLINK_RATE)
    }

    /// Takes the `delay` of a write in the uplink's queue, and the running total of `output_bytes`.
    pub fn record_delay(&mut self, delay: Duration, output_bytes: u64, now: Instant) {
        self.update_limit(output_bytes, now);
        self.interval.sample_count += 1;
        if delay <= MIN_QUEUE_DELAY {
            self.consecutive_delayed_count = 0;
            return;
        }
        self.interval.delayed_count += 1;
        self.consecutive_delayed_count = self.consecutive_delayed_count.saturating_add(1);
        if self.consecutive_delayed_count == MIN_SAMPLE_COUNT {
            self.mark_slow(SUSPECTED_SLOW_DURATION, now);
        }
    }

    /// Takes `byte_count` new bytes of downloads, and the running total of `output_bytes`.
    pub fn record_input(&mut self, byte_count: usize, output_bytes: u64, now: Instant) {
        self.update_limit(output_bytes, now);
        self.interval.input_bytes += byte_count;
    }

    fn update_limit(&mut self, output_bytes: u64, now: Instant) {
        let elapsed = now - self.interval.started_at;
        if elapsed < INTERVAL {
            return;
        }
        let interval = mem::replace(&mut self.interval, Interval::new(output_bytes, now));
        let input_rate = interval.input_bytes as f64 / elapsed.as_secs_f64();
        let output_rate =
            (output_bytes - interval.initial_output_bytes) as f64 / elapsed.as_secs_f64();
        // In the first interval of a burst, socket buffers take more than the uplink carries.
        let previous_rate = mem::replace(&mut self.previous_output_rate, output_rate);
        (self.peak_output_rate).record_sample(
            output_rate.midpoint(previous_rate.max(output_rate / 2.0)),
            now,
        );
        if interval.sample_count >= MIN_SAMPLE_COUNT {
            if 4 * interval.delayed_count < 3 * interval.sample_count {
                self.foreign_interval_count = 0;
            } else {
                self.handle_queue(input_rate, output_rate, now);
            }
        }
        if now - self.limited_at > self.hold_duration {
            self.limit *= GROWTH_FACTOR;
            if self.limit > MAX_UNUSED_RATIO * input_rate {
                self.limit = f64::INFINITY;
            }
        }
    }

    fn mark_slow(&mut self, duration: Duration, now: Instant) {
        if self.peak_output_rate.get_maximum(now) < 2.0 * SLOW_UPLINK_RATE {
            self.slow_until = self.slow_until.max(now + duration);
        }
    }

    fn handle_queue(&mut self, input_rate: f64, output_rate: f64, now: Instant) {
        let peak_rate = self.peak_output_rate.get_maximum(now);
        self.foreign_interval_count += u32::from(output_rate < peak_rate / 2.0);
        if self.foreign_interval_count >= MAX_FOREIGN_INTERVAL_COUNT {
            (self.limit, self.hold_duration) = (f64::INFINITY, Duration::ZERO);
            return;
        }
        self.mark_slow(SLOW_UPLINK_DURATION, now);
        // Uploads fill the uplink, and the rate controller paces those.
        if input_rate <= output_rate / 5.0 {
            return;
        }
        let age = now - mem::replace(&mut self.limited_at, now);
        if age > MAX_QUEUE_GAP.max(2 * self.hold_duration) {
            self.queue_interval_count = 0;
        }
        self.queue_interval_count = self.queue_interval_count.saturating_add(1);
        self.hold_duration = if self.queue_interval_count < MIN_QUEUE_INTERVAL_COUNT {
            BRIEF_HOLD_DURATION
        } else {
            let factor = 1 + u32::from(age > self.hold_duration);
            (factor * self.hold_duration).clamp(MIN_HOLD_DURATION, MAX_HOLD_DURATION)
        };
        self.limit = compute_limit(peak_rate);
    }
}

impl Interval {
    fn new(initial_output_bytes: u64, now: Instant) -> Self {
        Self {
            started_at: now,
            initial_output_bytes,
            input_bytes: 0,
            sample_count: 0,
            delayed_count: 0,
        }
    }
}

fn compute_limit(uplink_rate: f64) -> f64 {
    SLOW_INPUT_RATIO * uplink_rate.min(SLOW_UPLINK_RATE)
        + INPUT_RATIO * (uplink_rate - SLOW_UPLINK_RATE).max(0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DOWNLINK_RATE: f64 = 2e6;

    /// Returns the input's rate in each 100 ms of `second_count`. The output is 4% of it, and
    /// `has_queue` takes the time in seconds and the output's rate.
    fn simulate_download(second_count: u32, has_queue: fn(u32, f64) -> bool) -> Vec<f64> {
        let started_at = Instant::now();
        let (mut limit, mut output_bytes) = (InputLimit::new(started_at), 0);
        Vec::from_iter((0..10 * second_count).map(|index| {
            let now = started_at + index * Duration::from_millis(100);
            let rate = limit.get_limit(None).min(DOWNLINK_RATE);
            let delay = u32::from(has_queue(index / 10, 0.04 * rate)) * Duration::from_millis(80);
            limit.record_delay(delay, output_bytes, now);
            limit.record_input(rate as usize / 10, output_bytes, now);
            output_bytes += (0.004 * rate) as u64;
            rate
        }))
    }

    #[test]
    fn acknowledgements_fill_a_slow_uplink_for_under_one_percent_of_the_time() {
        let rates = simulate_download(1000, |_, output_rate| output_rate > 64_000.0);
        let full_count = rates.iter().filter(|&rate| 0.04 * rate > 64_000.0).count();
        assert!(100 * full_count < rates.len(), "{full_count}");
        assert!(rates.iter().all(|&rate| rate > 175_000.0));
    }

    /// A known issue. See `journal/bugs/n-foreign-queue-limits-downloads.md`.
    #[test]
    #[should_panic(expected = "Q2")]
    fn downloads_recover_soon_after_another_programs_short_upload() {
        let rates = simulate_download(20, |second, _| second == 6);
        let is_recovered = rates[90..].iter().all(|&rate| rate == DOWNLINK_RATE);
        assert!(is_recovered, "Q2: the limit outlasted the upload by 2 s");
    }

    /// A known issue. See `journal/bugs/n-remote-application-limits-downloads.md`.
    #[test]
    #[should_panic(expected = "Q2")]
    fn downloads_for_a_remote_application_fill_the_shared_interface() {
        const INTERFACE_RATE: f64 = 625_000.0;

        let rates = simulate_download(30, |_, output_rate| output_rate / 0.04 > INTERFACE_RATE);
        let delivered_rates = rates.iter().map(|rate| rate.min(INTERFACE_RATE));
        let mean_rate = delivered_rates.sum::<f64>() / rates.len() as f64;
        assert!(mean_rate > 0.9 * INTERFACE_RATE, "Q2: {mean_rate} B/s");
    }

    #[test]
    fn another_programs_queue_limits_downloads_only_briefly() {
        let lasting_rates = simulate_download(100, |_, _| true);
        let brief_rates = simulate_download(100, |second, _| second == 0);
        for rates in [&lasting_rates[30..], &brief_rates[400..]] {
            assert!(rates.iter().all(|&rate| rate == DOWNLINK_RATE));
        }
    }
}
