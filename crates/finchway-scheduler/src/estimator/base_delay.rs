//! The delay of all paths that is neither in their `min_rtt` nor a queue: a longer route, or jitter
//! that keeps packets in order. The kernel would take 300 s to forget the old `min_rtt`.

use std::time::{Duration, Instant};

/// A base delay up to this value is always accepted. If it is really another sender's queue, that
/// sender soon grows it past this value.
const MAX_JITTER_DELAY: Duration = Duration::from_millis(25);

/// Share of the difference by which each lower observation reduces the base delay.
const DECREASE_GAIN: f64 = 0.02;

#[derive(Debug, Default)]
pub(super) struct BaseDelay {
    pub value: Duration,
    run: Option<ConstantRun>,
}

/// Observations that stayed in a narrow range.
#[derive(Debug)]
struct ConstantRun {
    started_at: Instant,
    min_delay: Duration,
    max_delay: Duration,
}

impl BaseDelay {
    /// Returns the part of the filtered `delay` that is a queue.
    pub fn extract_queue_delay(&mut self, delay: Duration) -> Duration {
        self.value -= self.value.saturating_sub(delay).mul_f64(DECREASE_GAIN);
        delay.saturating_sub(self.value)
    }

    /// Records a `delay` above the threshold while the pacer is cutting the traffic and nothing is
    /// lost. A queue would shrink then, so a delay that stays constant becomes the base delay.
    /// Returns whether that happened.
    pub fn adopt_constant_delay(
        &mut self,
        delay: Duration,
        threshold: Duration,
        loop_delay: Duration,
        has_capacity: bool,
        now: Instant,
    ) -> bool {
        self.run.take_if(|run| {
            run.max_delay.max(delay) - run.min_delay.min(delay) > threshold + delay / 8
        });
        let run = self.run.get_or_insert(ConstantRun {
            started_at: now,
            min_delay: delay,
            max_delay: delay,
        });
        run.min_delay = run.min_delay.min(delay);
        run.max_delay = run.max_delay.max(delay);
        // A sender that has never had the link to itself cannot tell a route from a queue, and
        // repeated steps would absorb a queue that grows slowly.
        let may_be_route = has_capacity && self.value < threshold;
        if now - run.started_at < 3 * loop_delay + 8 * delay
            || (run.min_delay > MAX_JITTER_DELAY && !may_be_route)
        {
            return false;
        }
        self.value = (run.min_delay + run.max_delay) / 2;
        self.run = None;
        true
    }

    /// Records an observation that does not qualify for [`Self::adopt_constant_delay`].
    pub fn end_constant_run(&mut self) {
        self.run = None;
    }
}
