//! Removes the delay that a link has and a *witness*, another link of about its rate, has lacked for seconds.
//!
//! A FIFO delays every link, and a queue per flow the fastest ones, so such delay is not the downlink's.
//! Single samples cannot show that for a short delay, but their means can. Times are in seconds. See
//! `journal/bugs/f28-false-link-delay.md`.

use std::{mem, time::Instant};

use super::downlink::{DelaySample, REPORT_INTERVAL};

/// The means cover about this much of the time in which a link has had samples.
const TIME_CONSTANT: f64 = 1.0;

/// A link has no history until it has had samples for this long.
const MIN_SAMPLED_DURATION: f64 = 0.5;

/// A witness has at least this fraction of a link's mean rate, and less than this of its mean delay.
const MIN_RATE_FRACTION: f64 = 0.8;
const MAX_DELAY_FRACTION: f64 = 0.125;

/// A mean delay below this needs no explanation.
const MIN_MEAN_DELAY: f64 = 0.0005;

/// Beyond this mean delay, a witness must receive this fraction of its announced rate. Otherwise no limit
/// holds it back, and it may hide a queue. In the model, 0.9 left queues of 0.6 s and 0.97 of 50 ms.
const LONG_DELAY: f64 = 0.02;
const MIN_RATE_USAGE: f64 = 0.97;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct DelayHistory {
    mean_delay: f64,
    mean_rate: f64,
    /// The link receives about all that its announced rate allows.
    is_limited: bool,
}

impl DelayHistory {
    pub fn has_delay(&self) -> bool {
        self.mean_delay > MIN_MEAN_DELAY
    }

    /// Returns whether the link has only a small part of another's `mean_delay`.
    pub fn lacks_delay(&self, mean_delay: f64) -> bool {
        self.mean_delay < MAX_DELAY_FRACTION * (mean_delay - MIN_MEAN_DELAY)
    }
}

#[derive(Debug)]
pub(super) struct HistoryMeter {
    history: DelayHistory,
    sampled_duration: f64,
    sampled_at: Instant,
}

impl HistoryMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            history: DelayHistory::default(),
            sampled_duration: REPORT_INTERVAL.as_secs_f64(),
            sampled_at: now,
        }
    }

    /// Takes a link's `delay`, and the `rate` of its input, which counts only up to `announced_rate`.
    pub fn record_sample(
        &mut self,
        delay: f64,
        rate: f64,
        announced_rate: f64,
        now: Instant,
    ) -> Option<DelayHistory> {
        let elapsed = (now - mem::replace(&mut self.sampled_at, now))
            .min(3 * REPORT_INTERVAL)
            .as_secs_f64();
        self.sampled_duration = (self.sampled_duration + elapsed).min(TIME_CONSTANT);
        let gain = elapsed / self.sampled_duration;
        self.history.mean_delay += gain * (delay - self.history.mean_delay);
        self.history.mean_rate += gain * (rate.min(announced_rate) - self.history.mean_rate);
        self.history.is_limited = rate >= MIN_RATE_USAGE * announced_rate;
        (self.sampled_duration >= MIN_SAMPLED_DURATION).then_some(self.history)
    }
}

/// Lowers the delay of each of `samples` that has a witness to the witness's present delay. Returns the second
/// longest mean delay of the other links, since one source's delay limits only that source.
pub(super) fn remove_unshared_delay(samples: &mut [DelaySample]) -> f64 {
    let mut links: Vec<_> = (samples.iter_mut())
        .filter_map(|sample| Some((sample.history?, &mut sample.delay)))
        .collect();
    links.sort_unstable_by(|a, b| b.0.mean_rate.total_cmp(&a.0.mean_rate));
    let (mut witness_index, mut candidate_count) = (0, 0);
    let (mut longest_delay, mut second_delay) = (0.0_f64, 0.0_f64);
    for index in 0..links.len() {
        let history = links[index].0;
        while let Some((candidate, _)) = links.get(candidate_count)
            && candidate.mean_rate >= MIN_RATE_FRACTION * history.mean_rate
        {
            if candidate.mean_delay < links[witness_index].0.mean_delay {
                witness_index = candidate_count;
            }
            candidate_count += 1;
        }
        let witness = links[witness_index].0;
        if !witness.lacks_delay(history.mean_delay) {
            second_delay = second_delay.max(longest_delay.min(history.mean_delay));
            longest_delay = longest_delay.max(history.mean_delay);
        } else if witness.is_limited || history.mean_delay < LONG_DELAY {
            *links[index].1 = links[index].1.min(*links[witness_index].1);
        }
    }
    second_delay
}
