//! Derives the delay and the drain rate of the queue that all sockets share from delay samples.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// The filter uses the samples of this interval, within the two count bounds below.
const WINDOW_DURATION: Duration = Duration::from_millis(40);
const MIN_WINDOW_SAMPLES: usize = 6;
const MAX_WINDOW_SAMPLES: usize = 64;
const MAX_SAMPLE_AGE: Duration = Duration::from_millis(500);
/// The filter selects the sample at this fraction of the sorted window. A shared queue delays
/// every sample; a slow peer, jitter or a delayed ACK delays only some.
const QUANTILE_DIVISOR: usize = 8;
/// Over this span, a timing error of 1 ms changes the drain rate by 0.5%.
const RATE_SPAN: Duration = Duration::from_millis(200);
/// A shorter span gives no drain rate.
const MIN_RATE_SPAN: Duration = Duration::from_millis(40);
const NOISE_INTERVAL: Duration = Duration::from_millis(50);
const NOISE_GAIN: f64 = 1.0 / 40.0;
/// The noise that the polling interval causes.
const JITTER_FREE_NOISE: Duration = Duration::from_micros(200);
const NOISE_MULTIPLIER: u32 = 7;
const MAX_NOISE_MARGIN: Duration = Duration::from_millis(20);
/// The RTT assumed before the first sample.
const INITIAL_RTT: Duration = Duration::from_millis(40);

/// The result of one [`Probe`](crate::Probe).
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DelaySample {
    pub sent_at: Instant,
    /// The pacer's total at `sent_at`.
    pub charged_bytes: u64,
    /// The round trip minus `min_rtt`.
    pub queue_delay: Duration,
    pub min_rtt: Duration,
}

impl DelaySample {
    pub(super) fn get_departure_time(&self) -> Instant {
        self.sent_at + self.queue_delay
    }
}

#[derive(Debug, Default)]
pub(super) struct QueueFilter {
    /// Recent samples with their arrival times.
    window: VecDeque<(Instant, DelaySample)>,
    /// Selected samples in order of `sent_at`, covering [`RATE_SPAN`].
    selections: VecDeque<DelaySample>,
    noise_reference: Option<(Instant, Duration)>,
    /// Latest change of the filtered delay, in seconds per [`NOISE_INTERVAL`].
    delay_slope: f64,
    /// Half the mean change of that slope.
    noise: Duration,
    /// Mean `min_rtt` of the window.
    pub mean_rtt: Duration,
}

impl QueueFilter {
    pub fn new() -> Self {
        Self {
            mean_rtt: INITIAL_RTT,
            ..Self::default()
        }
    }

    /// Returns the time from the start of a queue to its detection.
    pub fn compute_loop_delay(&self) -> Duration {
        self.mean_rtt + WINDOW_DURATION
    }

    /// Returns by how much jitter alone may raise the filtered delay.
    pub fn compute_noise_margin(&self) -> Duration {
        (NOISE_MULTIPLIER * self.noise.saturating_sub(JITTER_FREE_NOISE)).min(MAX_NOISE_MARGIN)
    }

    /// Adds a sample and returns the shared queueing delay, once there are enough samples.
    pub fn add_sample(
        &mut self,
        sample: DelaySample,
        max_noise: Duration,
        now: Instant,
    ) -> Option<Duration> {
        // After a stall of the path, many probes complete at once. They are one observation.
        let simultaneous = self
            .window
            .pop_back_if(|(arrived_at, _)| *arrived_at == now);
        let shorter = simultaneous.filter(|(_, other)| other.queue_delay < sample.queue_delay);
        self.window.push_back(shorter.unwrap_or((now, sample)));
        while let Some(&(arrived_at, _)) = self.window.front() {
            let max_age = if self.window.len() > MIN_WINDOW_SAMPLES {
                WINDOW_DURATION
            } else {
                MAX_SAMPLE_AGE
            };
            if now - arrived_at <= max_age && self.window.len() <= MAX_WINDOW_SAMPLES {
                break;
            }
            self.window.pop_front();
        }
        let mut samples: Vec<_> = self.window.iter().map(|(_, sample)| *sample).collect();
        self.mean_rtt = samples
            .iter()
            .map(|sample| sample.min_rtt)
            .sum::<Duration>()
            / samples.len() as u32;
        if samples.len() < MIN_WINDOW_SAMPLES {
            return None;
        }
        samples.sort_by_key(|sample| (sample.queue_delay, now - sample.sent_at));
        let selected = samples[samples.len() / QUANTILE_DIVISOR];
        self.record_selection(selected);
        self.update_noise(selected.queue_delay, max_noise, now);
        Some(selected.queue_delay)
    }

    /// Returns the rate at which this sender's bytes left the queue, in bytes per second. While
    /// the queue stands and has no other sender, this is the link rate.
    pub fn compute_drain_rate(&self) -> Option<f64> {
        let (earliest, latest) = (self.selections.front()?, self.selections.back()?);
        let span = latest.get_departure_time() - earliest.get_departure_time();
        (span >= MIN_RATE_SPAN).then(|| {
            latest.charged_bytes.saturating_sub(earliest.charged_bytes) as f64 / span.as_secs_f64()
        })
    }

    /// Returns the latest sample that the filter selected.
    pub fn get_selection(&self) -> Option<DelaySample> {
        self.selections.back().copied()
    }

    /// Returns whether the samples have stopped, because the traffic has or every path has failed.
    pub fn is_stale(&self, now: Instant) -> bool {
        self.window
            .back()
            .is_none_or(|(arrived_at, _)| now - *arrived_at > MAX_SAMPLE_AGE)
    }

    fn record_selection(&mut self, selected: DelaySample) {
        if self
            .selections
            .back()
            .is_some_and(|latest| latest.sent_at >= selected.sent_at)
        {
            return;
        }
        self.selections.push_back(selected);
        while self.selections.get(1).is_some_and(|second| {
            selected.get_departure_time() - second.get_departure_time() >= RATE_SPAN
        }) {
            self.selections.pop_front();
        }
    }

    fn update_noise(&mut self, queue_delay: Duration, max_change: Duration, now: Instant) {
        let (measured_at, previous_delay) = *self.noise_reference.get_or_insert((now, queue_delay));
        if now - measured_at >= NOISE_INTERVAL {
            // The second difference is blind to the steady rise and fall of a real queue.
            let slope = queue_delay.as_secs_f64() - previous_delay.as_secs_f64();
            let change =
                Duration::from_secs_f64((slope - self.delay_slope).abs() / 2.0).min(max_change);
            self.delay_slope = slope;
            self.noise = self.noise.mul_f64(1.0 - NOISE_GAIN) + change.mul_f64(NOISE_GAIN);
            self.noise_reference = Some((now, queue_delay));
        }
    }
}
