//! Finds the delay that persists on a path, so that one slow peer does not look like a queue in the uplink.

use std::time::{Duration, Instant};

use crate::WindowedMinimum;

const WINDOW: Duration = Duration::from_millis(400);
/// A window lasts for at least this many samples, so that those of a quiet link are not their own minimum.
const MIN_SAMPLE_COUNT: u32 = 8;

/// The smallest recent queueing delay of one link, or of all links.
#[derive(Debug)]
pub struct PathDelay {
    minimum: WindowedMinimum<Duration>,
    sampled_at: Instant,
    /// Runs slowly while samples are rare.
    clock: Instant,
}

impl PathDelay {
    pub fn new(now: Instant) -> Self {
        let mut minimum = WindowedMinimum::new(WINDOW, now);
        minimum.record_sample(Duration::ZERO, now);
        Self {
            minimum,
            sampled_at: now,
            clock: now,
        }
    }

    /// Returns the minimum that includes `delay`.
    pub fn record_sample(&mut self, delay: Duration, now: Instant) -> Duration {
        self.clock += (now - self.sampled_at).min(WINDOW / MIN_SAMPLE_COUNT);
        self.sampled_at = now;
        self.minimum.record_sample(delay, self.clock)
    }

    pub fn get_minimum(&self) -> Duration {
        self.minimum.get_minimum(self.clock).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_must_persist_for_both_the_time_and_the_sample_count() {
        for (interval, expected_count) in [(WINDOW / 100, 200), (100 * WINDOW, 16)] {
            let start = Instant::now();
            let mut delay = PathDelay::new(start);
            let count = (1..)
                .find(|&index| delay.record_sample(WINDOW, start + index * interval) == WINDOW);
            assert_eq!(count, Some(expected_count));
        }
    }
}
