//! Derives the delay of the queue that all sockets share from delay samples.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::UplinkCounters;

/// Of sorted samples, the one at this fraction counts. A shared queue delays every sample, while a
/// slow peer, jitter or a delayed ACK delays only some. The best sample may have a wrong `min_rtt`.
pub(super) const OCTILE_DIVISOR: usize = 8;
/// The filter uses the samples of this interval, within the two count bounds below.
const WINDOW_DURATION: Duration = Duration::from_millis(40);
const MIN_WINDOW_SAMPLES: usize = OCTILE_DIVISOR;
const MAX_WINDOW_SAMPLES: usize = 64;
const MAX_SAMPLE_AGE: Duration = Duration::from_millis(500);
/// Share of the difference by which each lower delay reduces the route delay.
const ROUTE_DELAY_GAIN: f64 = 0.02;
/// Weight of one window in the mean delay, the uncertainty and the jitter.
const MEAN_DELAY_GAIN: f64 = 0.02;
const UNCERTAINTY_GAIN: f64 = 0.05;
const JITTER_GAIN: f64 = 0.003;
/// The spread that the queues of slow peers cause under the in-flight cap.
const NORMAL_SPREAD: Duration = Duration::from_millis(20);
/// More variation comes from slow peers or stalls, which the lowest octile ignores.
const MAX_JITTER: Duration = Duration::from_millis(6);
/// The RTT assumed before the first sample.
const INITIAL_RTT: Duration = Duration::from_millis(100);

/// The result of one [`Probe`](crate::Probe).
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DelaySample {
    pub sent_at: Instant,
    /// The totals at `sent_at`, without the probe's own write.
    pub counters: UplinkCounters,
    /// A lower bound of the round trip minus `min_rtt`.
    pub queue_delay: Duration,
    pub min_rtt: Duration,
}

#[derive(Debug, Default)]
pub(super) struct QueueFilter {
    /// Recent samples with their arrival times.
    window: VecDeque<(Instant, DelaySample)>,
    /// A constant delay of all paths. The kernel takes 300 s to include it in `min_rtt`.
    pub route_delay: Duration,
    /// The shared delay, and its recent average.
    delay: Duration,
    mean_delay: Duration,
    /// The shared delay above `route_delay`.
    pub queue_delay: Duration,
    /// The typical variation of the delay between consecutive samples.
    pub jitter: Duration,
    /// The delay that the lowest octile may show by chance. A shared queue delays all samples alike,
    /// so widely scattered ones measure their own paths.
    pub uncertainty: Duration,
}

impl QueueFilter {
    /// Adds a sample and returns the one that represents the shared delay, once there are enough.
    pub fn add_sample(&mut self, sample: DelaySample, now: Instant) -> Option<DelaySample> {
        self.advance_window(sample, now);
        if self.window.len() < MIN_WINDOW_SAMPLES {
            return None;
        }
        let mut samples: Vec<_> = self.window.iter().map(|(_, sample)| sample).collect();
        samples.sort_by_key(|sample| (sample.queue_delay, now - sample.sent_at));
        let jitter = self.compute_median_curvature().min(MAX_JITTER);
        update_average(&mut self.jitter, jitter, JITTER_GAIN);

        let selected = *samples[samples.len() / OCTILE_DIVISOR];
        let shortfall = self.route_delay.saturating_sub(selected.queue_delay);
        self.route_delay -= shortfall.mul_f64(ROUTE_DELAY_GAIN);
        // Between sparse samples, a real queue changes too.
        let normal_spread = NORMAL_SPREAD.max((now - self.window[0].0) / 2);
        let spread = samples[samples.len() / 2]
            .queue_delay
            .saturating_sub(selected.queue_delay + normal_spread);
        self.uncertainty = self.uncertainty.max(spread);
        update_average(&mut self.uncertainty, spread, UNCERTAINTY_GAIN);
        self.queue_delay = selected
            .queue_delay
            .saturating_sub(self.route_delay + self.uncertainty);
        self.delay = selected.queue_delay;
        update_average(&mut self.mean_delay, selected.queue_delay, MEAN_DELAY_GAIN);
        Some(selected)
    }

    /// Returns the delay from which a pulse starts, whatever its cause.
    pub fn compute_base_delay(&self) -> Duration {
        self.delay
            .min(self.mean_delay)
            .saturating_sub(self.uncertainty)
    }

    /// Returns the longest `min_rtt` among the recent samples.
    pub fn compute_max_rtt(&self) -> Duration {
        let rtts = self.window.iter().map(|(_, sample)| sample.min_rtt);
        rtts.max().unwrap_or(INITIAL_RTT)
    }

    /// Returns the time from the start of a queue to its detection.
    pub fn compute_loop_delay(&self) -> Duration {
        self.compute_max_rtt() + WINDOW_DURATION
    }

    /// Returns whether the samples have stopped, because the traffic has or every path has failed.
    pub fn is_stale(&self, now: Instant) -> bool {
        self.window
            .back()
            .is_none_or(|(arrived_at, _)| now - *arrived_at > MAX_SAMPLE_AGE)
    }

    /// The second difference is blind to the steady rise and fall of a real queue.
    fn compute_median_curvature(&self) -> Duration {
        let get_delay = |index: usize| self.window[index].1.queue_delay;
        let mut differences: Vec<_> = (2..self.window.len())
            .map(|index| {
                (get_delay(index - 2) + get_delay(index)).abs_diff(2 * get_delay(index - 1))
            })
            .collect();
        differences.sort();
        differences[differences.len() / 2]
    }

    fn advance_window(&mut self, sample: DelaySample, now: Instant) {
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
    }
}

fn update_average(average: &mut Duration, value: Duration, gain: f64) {
    *average = average.mul_f64(1.0 - gain) + value.mul_f64(gain);
}
