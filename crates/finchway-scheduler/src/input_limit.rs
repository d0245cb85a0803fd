//! Limits a client's downloads to the rate whose ACKs, credit and probes fit its uplink.
//!
//! The pacer cannot hold that traffic back: the kernel sends ACKs unasked, and the rest is low-rate.
//! Rates are in bytes per second.

use std::{
    mem,
    time::{Duration, Instant},
};

use crate::{DecayingMaximum, baseline_delay::BaselineDelay};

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

/// An uplink with an output below twice that rate counts as slow for this long after a burst's queue, and
/// after [`MIN_SAMPLE_COUNT`] delayed samples in a row. Both count only delays above the [`BaselineDelay`].
const SLOW_UPLINK_DURATION: Duration = Duration::from_secs(10);
const SUSPECTED_SLOW_DURATION: Duration = Duration::from_secs(1);
/// The output does not show the rate of such an uplink, since its queue may be another program's.
const ASSUMED_SLOW_RATE: f64 = 64_000.0;

/// Builds may still wait when the mark ends. So that rate then doubles at this interval, for this long.
const RAMP_INTERVAL: Duration = Duration::from_secs(1);
const RAMP_DURATION: Duration = Duration::from_secs(5);

const PEAK_TIME_CONSTANT: Duration = Duration::from_secs(30);

/// A lower output fills no uplink, so its queue is another program's.
const MIN_UPLINK_RATE: f64 = 12_000.0;

/// The mean output of this many consecutive intervals without a queue is safe. After a limit, a
/// fraction of the peak is.
const SAFE_INTERVAL_COUNT: usize = 4;
const SAFE_PEAK_FRACTION: f64 = 0.25;

/// A queue that begins below this multiple of the safe output is probably another program's. It is
/// ignored for some intervals, and a first limit ends with it. If the queue then returns within the
/// duration, the uplink has become slower.
const SAFE_OUTPUT_TOLERANCE: f64 = 1.3;
const MAX_IGNORED_INTERVAL_COUNT: u32 = 8;
const RETEST_DURATION: Duration = Duration::from_secs(2);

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

/// Another program's queue can coincide with the start of a download. So a first limit that has made
/// the output safe grows after [`BRIEF_HOLD_DURATION`]. It loses that growth at a sample above this delay.
const MAX_TRIAL_DELAY: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub struct InputLimit {
    limit: f64,
    interval: Interval,
    previous_output_rate: f64,
    peak_output_rate: DecayingMaximum,
    safe_output_rate: DecayingMaximum,
    /// The outputs of the latest intervals without a queue or a limit.
    recent_output_rates: Vec<f64>,
    queue: Option<Queue>,
    retest_until: Instant,
    /// Present during the trial of a first limit: its value before any growth.
    trial_base_limit: Option<f64>,
    queue_interval_count: u32,
    foreign_interval_count: u32,
    is_delayed: bool,
    baseline: BaselineDelay,
    consecutive_delayed_count: u32,
    slow_until: Instant,
    /// The largest delay that marked the uplink slow. The mark holds only while it exceeds the baseline.
    slow_delay: Duration,
    /// Until then a steady output continues a burst, since a full uplink keeps the output steady too.
    own_queue_until: Instant,
    ramp_until: Instant,
    limited_at: Instant,
    hold_duration: Duration,
}

/// Consecutive intervals with a queue.
#[derive(Debug)]
struct Queue {
    interval_count: u32,
    began_at_safe_output: bool,
    began_without_limit: bool,
    /// The mean delay of the latest interval.
    delay: Duration,
    /// That delay has not fallen, although the output had been halved before. A queue of the client's own
    /// would either drain steadily or not at all, so one that ends now was another program's.
    has_ignored_limit: bool,
}

#[derive(Debug)]
struct Interval {
    started_at: Instant,
    initial_output_bytes: u64,
    input_bytes: usize,
    sample_count: u32,
    delayed_count: u32,
    max_delay: Duration,
    delay_sum: Duration,
    application_bytes: u64,
}

impl InputLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            limit: f64::INFINITY,
            interval: Interval::new(0, now),
            previous_output_rate: 0.0,
            peak_output_rate: DecayingMaximum::new(PEAK_TIME_CONSTANT, now),
            safe_output_rate: DecayingMaximum::new(MAX_HOLD_DURATION, now),
            recent_output_rates: Vec::new(),
            queue: None,
            retest_until: now,
            trial_base_limit: None,
            queue_interval_count: 0,
            foreign_interval_count: 0,
            is_delayed: false,
            baseline: BaselineDelay::default(),
            consecutive_delayed_count: 0,
            slow_until: now,
            slow_delay: Duration::ZERO,
            own_queue_until: now,
            ramp_until: now,
            limited_at: now,
            hold_duration: Duration::ZERO,
        }
    }

    /// Returns the limit, or infinity. `ceiling` is the uplink's configured rate.
    pub fn get_limit(&self, ceiling: Option<u64>) -> f64 {
        let ceiling = ceiling.map_or(f64::INFINITY, |rate| rate as f64);
        self.limit.min(compute_limit(ceiling))
    }

    /// Returns the uplink's rate, or its configured `ceiling`, if a burst of handshakes would fill that.
    pub fn get_slow_uplink_rate(&self, ceiling: Option<u64>, now: Instant) -> Option<f64> {
        let ceiling = ceiling.map_or(f64::INFINITY, |rate| rate as f64);
        if now < self.slow_until && self.exceeds_baseline(self.slow_delay) {
            return Some(ceiling.min(ASSUMED_SLOW_RATE));
        }
        if now < self.ramp_until {
            let interval_count = (now - self.slow_until).div_duration_f64(RAMP_INTERVAL);
            return Some(ceiling.min(ASSUMED_SLOW_RATE * interval_count.exp2()));
        }
        (ceiling < 2.0 * SLOW_UPLINK_RATE).then_some(ceiling)
    }

    /// Takes the `delay` of a write in the uplink's queue, and the running total of `output_bytes`.
    pub fn record_delay(&mut self, delay: Duration, output_bytes: u64, now: Instant) {
        self.update_limit(output_bytes, now);
        self.interval.sample_count += 1;
        self.interval.max_delay = self.interval.max_delay.max(delay);
        self.interval.delay_sum += delay;
        self.is_delayed = delay > MIN_QUEUE_DELAY;
        self.interval.delayed_count += u32::from(self.is_delayed);
        if !self.exceeds_baseline(delay) {
            self.consecutive_delayed_count = 0;
            return;
        }
        self.consecutive_delayed_count = self.consecutive_delayed_count.saturating_add(1);
        if self.consecutive_delayed_count == MIN_SAMPLE_COUNT {
            self.mark_slow(SUSPECTED_SLOW_DURATION, delay, now);
        }
    }

    /// Takes `byte_count` new bytes of downloads, and the running total of `output_bytes`.
    pub fn record_input(&mut self, byte_count: usize, output_bytes: u64, now: Instant) {
        self.update_limit(output_bytes, now);
        self.interval.input_bytes += byte_count;
    }

    /// Returns whether the latest sample was delayed by a queue.
    pub fn is_delayed(&self) -> bool {
        self.is_delayed
    }

    /// Takes `byte_count` bytes for an application whose connection has the queueing `delay`.
    /// They are output if that connection shares the uplink's queue.
    pub fn record_application_write(&mut self, byte_count: usize, delay: Duration) {
        if self.is_delayed() && delay > MIN_QUEUE_DELAY / 2 {
            self.interval.application_bytes += byte_count as u64;
        }
    }

    fn update_limit(&mut self, output_bytes: u64, now: Instant) {
        let elapsed = now - self.interval.started_at;
        if elapsed < INTERVAL {
            return;
        }
        let interval = mem::replace(&mut self.interval, Interval::new(output_bytes, now));
        let input_rate = interval.input_bytes as f64 / elapsed.as_secs_f64();
        let sent_bytes = output_bytes - interval.initial_output_bytes + interval.application_bytes;
        let output_rate = sent_bytes as f64 / elapsed.as_secs_f64();
        // In the first interval of a burst, socket buffers take more than the uplink carries.
        let previous_rate = mem::replace(&mut self.previous_output_rate, output_rate);
        (self.peak_output_rate).record_sample(
            output_rate.midpoint(previous_rate.max(output_rate / 2.0)),
            now,
        );
        let mut burst_delay = self.attribute_delay(&interval, output_rate.max(previous_rate), now);
        self.baseline.record_output(output_rate, elapsed);
        // A delay near the threshold renews the mark, although it exceeds it in only some intervals.
        if let Some(delay) = interval.compute_mean_delay()
            && let has_queue = now < self.slow_until
            && self.exceeds_baseline(delay + MIN_QUEUE_DELAY / 2)
            && self
                .baseline
                .update_persistent_delay(delay, has_queue, elapsed)
        {
            (self.slow_until, self.ramp_until, burst_delay) = (now, now + RAMP_DURATION, None);
        }
        let is_delayed = 4 * interval.delayed_count >= 3 * interval.sample_count;
        if !is_delayed {
            self.end_queue(now);
        } else if interval.sample_count >= MIN_SAMPLE_COUNT {
            let delay = interval.compute_mean_delay().unwrap_or_default();
            self.extend_queue(output_rate.midpoint(previous_rate), delay, now);
            self.handle_queue(input_rate, output_rate, burst_delay, now);
        } else {
            // A low output yields few samples.
            self.interval.sample_count = interval.sample_count;
            self.interval.delayed_count = interval.delayed_count;
            self.interval.delay_sum = interval.delay_sum;
        }
        self.update_safe_output(&interval, output_rate, now);
        self.check_trial(interval.max_delay, output_rate.midpoint(previous_rate), now);
        self.raise_limit(input_rate, now);
    }

    /// Returns the mean delay of `interval` if a burst of `output_rate` caused it. Without a burst,
    /// that delay updates the baseline.
    fn attribute_delay(
        &mut self,
        interval: &Interval,
        output_rate: f64,
        now: Instant,
    ) -> Option<Duration> {
        let mean_delay = interval.compute_mean_delay()?;
        let safe_rate = SAFE_OUTPUT_TOLERANCE * self.safe_output_rate.get_maximum(now);
        let is_burst = output_rate > safe_rate && self.baseline.is_burst(output_rate);
        if output_rate > MIN_UPLINK_RATE
            && (is_burst || now < self.own_queue_until.max(self.ramp_until))
        {
            let has_queue = self.exceeds_baseline(mean_delay);
            if has_queue && self.baseline.is_conclusive(mean_delay) {
                self.own_queue_until = now + SLOW_UPLINK_DURATION;
            }
            return has_queue.then_some(mean_delay);
        }
        self.baseline.record_delay(mean_delay, interval.max_delay);
        None
    }

    fn exceeds_baseline(&self, delay: Duration) -> bool {
        delay > MIN_QUEUE_DELAY + self.baseline.get_max_delay()
    }

    fn update_safe_output(&mut self, interval: &Interval, output_rate: f64, now: Instant) {
        if self.limit.is_finite() || 4 * interval.delayed_count > interval.sample_count {
            return self.recent_output_rates.clear();
        }
        self.recent_output_rates.push(output_rate);
        if self.recent_output_rates.len() == SAFE_INTERVAL_COUNT {
            let sum: f64 = self.recent_output_rates.drain(..).sum();
            (self.safe_output_rate).record_sample(sum / SAFE_INTERVAL_COUNT as f64, now);
        }
    }

    fn check_trial(&mut self, max_delay: Duration, output_rate: f64, now: Instant) {
        let age = now - self.limited_at;
        let has_failed = |base_limit: &mut f64| match *base_limit < self.limit {
            true => max_delay > MAX_TRIAL_DELAY,
            false => output_rate > self.safe_output_rate.get_maximum(now),
        };
        if age > BRIEF_HOLD_DURATION
            && let Some(base_limit) = self.trial_base_limit.take_if(has_failed)
            && age <= self.hold_duration
        {
            self.limit = base_limit;
        }
    }

    fn raise_limit(&mut self, input_rate: f64, now: Instant) {
        let hold_duration = match self.trial_base_limit {
            Some(_) => BRIEF_HOLD_DURATION,
            None => self.hold_duration,
        };
        if now - self.limited_at > hold_duration && self.queue.is_none() {
            self.limit *= GROWTH_FACTOR;
            if self.limit > MAX_UNUSED_RATIO * input_rate {
                self.limit = f64::INFINITY;
            }
        }
    }

    fn remove_limit(&mut self) {
        (self.limit, self.hold_duration) = (f64::INFINITY, Duration::ZERO);
        self.trial_base_limit = None;
    }

    fn extend_queue(&mut self, output_rate: f64, delay: Duration, now: Instant) {
        let safe_rate = SAFE_OUTPUT_TOLERANCE * self.safe_output_rate.get_maximum(now);
        let is_retest = now < self.retest_until;
        let queue = self.queue.get_or_insert(Queue {
            interval_count: 0,
            began_at_safe_output: output_rate < safe_rate && !is_retest,
            began_without_limit: self.limit.is_infinite() && !is_retest,
            delay,
            has_ignored_limit: false,
        });
        let decrease = mem::replace(&mut queue.delay, delay).saturating_sub(delay);
        queue.has_ignored_limit = self.foreign_interval_count > 0 && decrease < MAX_TRIAL_DELAY;
        queue.interval_count = queue.interval_count.saturating_add(1);
    }

    fn end_queue(&mut self, now: Instant) {
        self.foreign_interval_count = 0;
        if let Some(queue) = self.queue.take()
            && (queue.began_at_safe_output || queue.has_ignored_limit)
            && queue.began_without_limit
            && self.limit.is_finite()
        {
            self.remove_limit();
            self.retest_until = now + RETEST_DURATION;
        }
    }

    fn mark_slow(&mut self, duration: Duration, delay: Duration, now: Instant) {
        if self.peak_output_rate.get_maximum(now) < 2.0 * SLOW_UPLINK_RATE {
            if now >= self.slow_until || delay > self.slow_delay {
                self.slow_delay = delay;
            }
            self.slow_until = self.slow_until.max(now + duration);
            if now < self.own_queue_until {
                self.ramp_until = self.slow_until + RAMP_DURATION;
            }
        }
    }

    fn handle_queue(
        &mut self,
        input_rate: f64,
        output_rate: f64,
        burst_delay: Option<Duration>,
        now: Instant,
    ) {
        let peak_rate = self.peak_output_rate.get_maximum(now);
        self.foreign_interval_count += u32::from(output_rate < peak_rate / 2.0);
        if self.foreign_interval_count >= MAX_FOREIGN_INTERVAL_COUNT {
            return self.remove_limit();
        }
        if let Some(delay) = burst_delay {
            self.mark_slow(SLOW_UPLINK_DURATION, delay, now);
        }
        // Uploads fill the uplink, and the rate controller paces those.
        if input_rate <= output_rate / 5.0 || peak_rate < MIN_UPLINK_RATE {
            return;
        }
        let Some(queue) = self.queue.as_ref().filter(|queue| {
            !queue.began_at_safe_output || queue.interval_count > MAX_IGNORED_INTERVAL_COUNT
        }) else {
            return;
        };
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
        self.trial_base_limit = queue.began_without_limit.then_some(self.limit);
        if !(queue.began_at_safe_output && queue.began_without_limit) {
            self.safe_output_rate = DecayingMaximum::new(MAX_HOLD_DURATION, now);
            (self.safe_output_rate).record_sample(SAFE_PEAK_FRACTION * peak_rate, now);
        }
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
            max_delay: Duration::ZERO,
            delay_sum: Duration::ZERO,
            application_bytes: 0,
        }
    }

    fn compute_mean_delay(&self) -> Option<Duration> {
        self.delay_sum.checked_div(self.sample_count)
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
    fn simulate_download(second_count: u32, has_queue: impl Fn(u32, f64) -> bool) -> Vec<f64> {
        simulate_application(second_count, false, has_queue)
    }

    /// The application's connection has the uplink's delay if it `shares_uplink`.
    fn simulate_application(
        second_count: u32,
        shares_uplink: bool,
        has_queue: impl Fn(u32, f64) -> bool,
    ) -> Vec<f64> {
        let started_at = Instant::now();
        let (mut limit, mut output_bytes) = (InputLimit::new(started_at), 0);
        Vec::from_iter((0..10 * second_count).map(|index| {
            let now = started_at + index * Duration::from_millis(100);
            let rate = limit.get_limit(None).min(DOWNLINK_RATE);
            let delay = u32::from(has_queue(index / 10, 0.04 * rate)) * Duration::from_millis(80);
            limit.record_delay(delay, output_bytes, now);
            limit.record_input(rate as usize / 10, output_bytes, now);
            limit.record_application_write(rate as usize / 10, u32::from(shares_uplink) * delay);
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

    #[test]
    fn downloads_recover_soon_after_another_programs_short_upload() {
        let rates = simulate_download(20, |second, _| second == 6);
        let is_recovered = rates[90..].iter().all(|&rate| rate == DOWNLINK_RATE);
        assert!(is_recovered, "Q2: the limit outlasted the upload by 2 s");
    }

    #[test]
    fn limit_ends_with_another_programs_upload_of_any_duration_or_period() {
        for duration in 1..10 {
            let rates = simulate_download(30, |second, _| (6..6 + duration).contains(&second));
            let later_rates = &rates[70 + 10 * duration as usize..];
            assert!(later_rates.iter().all(|&rate| rate == DOWNLINK_RATE));
        }
        let rates = simulate_download(300, |second, _| second % 3 == 2);
        assert!(rates.iter().all(|&rate| rate == DOWNLINK_RATE));
    }

    #[test]
    fn download_that_starts_in_another_programs_queue_recovers_within_ten_seconds() {
        let rates = simulate_download(30, |second, _| second < 2);
        assert!(rates[120..].iter().all(|&rate| rate == DOWNLINK_RATE));
    }

    #[test]
    fn download_that_starts_in_another_programs_queue_recovers_soon() {
        let rates = simulate_download(30, |second, _| second < 2);
        let is_recovered = rates[40..].iter().all(|&rate| rate == DOWNLINK_RATE);
        assert!(is_recovered, "Q2: the limit outlasted the upload by 2 s");
    }

    #[test]
    fn uplink_that_becomes_slow_is_full_for_under_two_percent_of_the_time() {
        let rates = simulate_download(1000, |second, rate| second >= 10 && rate > 64_000.0);
        let full_rates = rates[100..].iter().filter(|&rate| 0.04 * rate > 64_000.0);
        assert!(50 * full_rates.count() < rates.len());
    }

    /// Returns whether the uplink counts as slow in each 100 ms of a burst, which adds 50 kB/s to
    /// `usual_rate` from index 200 to 250. `get_delay_ms` takes the index.
    fn simulate_burst(usual_rate: u64, get_delay_ms: impl Fn(u64) -> u64) -> Vec<bool> {
        let started_at = Instant::now();
        let mut limit = InputLimit::new(started_at);
        let mut states = Vec::from_iter((0..250_u64).map(|index| {
            let now = started_at + Duration::from_millis(100 * index);
            let output_bytes = usual_rate / 10 * index + 5000 * index.saturating_sub(200);
            limit.record_delay(
                Duration::from_millis(get_delay_ms(index)),
                output_bytes,
                now,
            );
            limit.get_slow_uplink_rate(None, now).is_some()
        }));
        states.split_off(200)
    }

    #[test]
    fn jitter_does_not_mark_the_uplink_slow() {
        for usual_rate in [2000, 20_000, 100_000] {
            let states = simulate_burst(usual_rate, |index| index * 37 % 120);
            assert!(!states.contains(&true), "usual_rate = {usual_rate}");
        }
    }

    #[test]
    fn slow_mark_ends_when_its_delay_persists_at_a_steady_output() {
        let started_at = Instant::now();
        let mut limit = InputLimit::new(started_at);
        for index in 0..100 {
            let now = started_at + Duration::from_millis(100 * index);
            limit.record_delay(Duration::from_millis(60), 2000 * index, now);
            assert!(index < 50 || limit.get_slow_uplink_rate(None, now).is_none());
        }
    }

    #[test]
    fn longer_route_does_not_mark_the_uplink_slow() {
        for usual_rate in [2000, 20_000, 100_000] {
            let states = simulate_burst(usual_rate, |index| 60 * u64::from(index >= 180));
            assert!(!states.contains(&true), "usual_rate = {usual_rate}");
        }
    }

    #[test]
    fn delay_that_rises_with_a_burst_marks_the_uplink_slow() {
        for (usual_ms, burst_ms) in [(0, 60), (60, 400)] {
            let get_delay_ms = |index| if index > 200 { burst_ms } else { usual_ms };
            let states = simulate_burst(2000, get_delay_ms);
            assert!(!states[3..].contains(&false), "usual_ms = {usual_ms}");
        }
    }

    #[test]
    fn burst_under_jitter_is_paced_before_the_queue_is_half_full() {
        // A FIFO of 300 ms is half full at index 5 of the burst.
        let get_queue_ms = |index: u64| (30 * index.saturating_sub(200)).min(300);
        let control_states = simulate_burst(2000, get_queue_ms);
        assert!(!control_states[5..].contains(&false));
        let states = simulate_burst(2000, |index| get_queue_ms(index) + index * 37 % 120);
        assert!(
            !states[5..].contains(&false),
            "P4: the burst is unpaced despite a queue of 150 ms"
        );
    }

    /// Returns whether the uplink counts as slow 12 s after its route has become 60 ms longer.
    /// Samples are 100 ms apart. An upload of 40 kB/s starts at index 100, and the route changes at `change_index`.
    fn simulate_route_change(change_index: u64) -> bool {
        let mut now = Instant::now();
        let mut limit = InputLimit::new(now);
        for index in 0..=change_index + 120 {
            now += Duration::from_millis(100);
            let delay = Duration::from_millis(60 * u64::from(index >= change_index));
            limit.record_delay(delay, 200 * index + 4000 * index.saturating_sub(100), now);
        }
        limit.get_slow_uplink_rate(None, now).is_some()
    }

    #[test]
    fn longer_route_at_the_start_of_an_upload_does_not_mark_the_uplink_slow() {
        assert!(!simulate_route_change(250));
        assert!(
            !simulate_route_change(110),
            "an unshaped uplink counts as slow"
        );
    }

    /// Returns the uplink's assumed rate in each 100 ms of a burst of 30 s. `get_delay_ms` takes the previous one.
    fn simulate_long_burst(get_delay_ms: impl Fn(f64) -> f64) -> Vec<f64> {
        let started_at = Instant::now();
        let (mut limit, mut rate) = (InputLimit::new(started_at), f64::INFINITY);
        let mut rates = Vec::from_iter((0..400_u64).map(|index| {
            let now = started_at + Duration::from_millis(100 * index);
            let delay_ms = u64::from(index > 100) * get_delay_ms(rate) as u64;
            let output_bytes = 200 * index + 3000 * index.saturating_sub(100);
            limit.record_delay(Duration::from_millis(delay_ms), output_bytes, now);
            rate = limit
                .get_slow_uplink_rate(None, now)
                .unwrap_or(f64::INFINITY);
            rate
        }));
        rates.split_off(100)
    }

    #[test]
    fn longer_route_limits_a_burst_for_at_most_twelve_seconds() {
        let rates = simulate_long_burst(|_| 60.0);
        assert!(rates[120..].iter().all(|rate| rate.is_infinite()));
    }

    #[test]
    fn lasting_queue_that_grows_with_the_builds_keeps_the_uplink_slow() {
        let rates = simulate_long_burst(|rate| (100.0 * rate / ASSUMED_SLOW_RATE).min(300.0));
        let max_rate = rates[5..].iter().copied().fold(0.0, f64::max);
        assert!(max_rate < 3.0 * ASSUMED_SLOW_RATE, "max_rate = {max_rate}");
    }

    #[test]
    fn queue_does_not_limit_a_nearly_idle_client() {
        let started_at = Instant::now();
        let mut limit = InputLimit::new(started_at);
        for index in 0..50 {
            let now = started_at + index * Duration::from_millis(100);
            limit.record_delay(Duration::from_millis(80), 300 * u64::from(index), now);
            limit.record_input(5000, 300 * u64::from(index), now);
            assert_eq!(limit.get_limit(None), f64::INFINITY);
        }
    }

    #[test]
    fn downloads_for_a_remote_application_fill_the_shared_interface() {
        const INTERFACE_RATE: f64 = 625_000.0;

        let has_queue = |_, output_rate| output_rate / 0.04 > INTERFACE_RATE;
        let rates = simulate_application(30, true, has_queue);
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
