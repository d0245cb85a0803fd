//! Finds a line that has fallen far below the pacing rate. Windows then bound its queue, which
//! neither grows nor fits the queue model, and looks like foreign delay.
//!
//! So bulk is slowed for a moment. The queue is this sender's if it empties, and then returns.

use super::{INITIAL_RATE, MIN_RATE, history::Point};

const INTERVAL: f64 = 1.0;
const MIN_DELAY: f64 = 0.02;
/// The throughput must be below this share of the pacing rate.
const MAX_THROUGHPUT_SHARE: f64 = 0.25;
/// A lower pacing rate may be that of a cold start, which a test would delay.
const MIN_PACING_RATE: f64 = 2.0 * INITIAL_RATE;
/// The share of the throughput that a test sends.
const TEST_GAIN: f64 = 0.5;
/// A test ends if low-rate traffic, which it does not slow, keeps this share of the throughput.
const MAX_TEST_SHARE: f64 = 0.85;
/// A queue has emptied at this share of its delay.
const EMPTY_SHARE: f64 = 0.2;
/// It must return at a throughput within this ratio of the former one.
const MAX_THROUGHPUT_RATIO: f64 = 1.5;
/// A test lasts for up to this many intervals, and so does the wait for the queue's return.
const MAX_INTERVAL_COUNT: u32 = 3;
/// The time between two tests doubles from the first value to the second.
const RETEST_DELAYS: (f64, f64) = (2.0, 64.0);

#[derive(Clone, Copy, Debug, Default)]
struct Measurement {
    throughput: f64,
    /// The mean, or NaN without samples.
    delay: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Idle,
    Suspected,
    Slowed,
    Restored,
}

#[derive(Debug, Default)]
pub(super) struct StandingQueueTest {
    state: State,
    /// The intervals that have ended in `state`.
    interval_count: u32,
    /// The interval before the test.
    baseline: Measurement,
    /// The delay that remained at the end of the test.
    empty_delay: f64,
    /// The pacer's total at the start of the interval.
    start: Point,
    total_delay: f64,
    sample_count: u32,
    tested_at: f64,
    retest_delay: f64,
}

impl StandingQueueTest {
    pub fn record_delay(&mut self, delay: f64) {
        self.total_delay += delay;
        self.sample_count += 1;
    }

    /// Returns the line's rate, if the queue under test should prove to be this sender's.
    pub fn get_suspected_rate(&self) -> Option<f64> {
        (self.state != State::Idle).then_some(self.baseline.throughput)
    }

    pub fn get_max_pacing_rate(&self) -> f64 {
        match self.state {
            State::Slowed => TEST_GAIN * self.baseline.throughput,
            _ => f64::INFINITY,
        }
    }

    /// Takes the pacer's total and its `rate`. Returns the line's rate when a test has confirmed it.
    pub fn detect_slow_line(
        &mut self,
        pacer: Point,
        rate: f64,
        is_shared: impl Fn() -> bool,
    ) -> Option<f64> {
        let latest = self.finish_interval(pacer)?;
        let baseline = self.baseline;
        let is_rate_excessive = latest.throughput < MAX_THROUGHPUT_SHARE * rate;
        let is_suspected = is_rate_excessive
            && latest.delay > MIN_DELAY
            && latest.throughput > MIN_RATE
            && rate > MIN_PACING_RATE;
        // The queue model often finds the queue as it returns, and lowers `rate` for a few seconds.
        let has_returned =
            latest.delay > MIN_DELAY.max(2.0 * self.empty_delay) || !is_rate_excessive;
        let is_confirmed = self.state == State::Restored
            && has_returned
            && (latest.throughput / baseline.throughput).ln().abs() < MAX_THROUGHPUT_RATIO.ln();
        let elapsed = pacer.sent_at - self.tested_at;
        self.interval_count += 1;
        let state = match self.state {
            State::Idle if is_suspected && elapsed > self.retest_delay => {
                self.baseline = latest;
                State::Suspected
            }
            State::Suspected if is_suspected && is_shared() => {
                let (min_delay, max_delay) = RETEST_DELAYS;
                let is_retest = elapsed < 2.0 * max_delay;
                self.retest_delay =
                    (2.0 * self.retest_delay * f64::from(is_retest)).clamp(min_delay, max_delay);
                (self.baseline, self.tested_at) = (latest, pacer.sent_at);
                State::Slowed
            }
            State::Slowed if latest.throughput > MAX_TEST_SHARE * baseline.throughput => {
                State::Idle
            }
            State::Slowed if latest.delay < EMPTY_SHARE * baseline.delay => {
                self.empty_delay = latest.delay;
                State::Restored
            }
            _ if is_confirmed || self.interval_count >= MAX_INTERVAL_COUNT => State::Idle,
            _ => return None,
        };
        (self.state, self.interval_count) = (state, 0);
        is_confirmed.then_some(latest.throughput.min(baseline.throughput))
    }

    fn finish_interval(&mut self, pacer: Point) -> Option<Measurement> {
        let duration = pacer.sent_at - self.start.sent_at;
        if duration < INTERVAL {
            return None;
        }
        let measurement = Measurement {
            throughput: (pacer.charged_bytes - self.start.charged_bytes) / duration,
            delay: self.total_delay / f64::from(self.sample_count),
        };
        (self.start, self.total_delay, self.sample_count) = (pacer, 0.0, 0);
        Some(measurement)
    }
}
