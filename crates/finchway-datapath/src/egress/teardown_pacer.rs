//! Spreads the work of thousands of simultaneous teardowns, so that open circuits keep their turns.
//! See `journal/mass-close.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// About 0.4 ms of work, as much as an iteration spends on bulk.
const MAX_TEARDOWNS_PER_ITERATION: usize = 128;

/// Writes that only carry teardowns then take at most a tenth of a core.
const WRITE_INTERVAL: Duration = Duration::from_micros(200);

/// After a heartbeat timeout, a teardown still crosses two such relays within five seconds.
const MAX_FRAME_DELAY: Duration = Duration::from_millis(200);

pub(crate) struct TeardownPacer<T> {
    backlog: VecDeque<T>,
    remaining_count: usize,
    next_write_at: Instant,
}

impl<T> TeardownPacer<T> {
    pub fn new(now: Instant) -> Self {
        Self {
            backlog: VecDeque::new(),
            remaining_count: MAX_TEARDOWNS_PER_ITERATION,
            next_write_at: now,
        }
    }

    pub fn start_iteration(&mut self) {
        self.remaining_count = MAX_TEARDOWNS_PER_ITERATION;
    }

    /// Queues `teardown`, and returns the oldest one if it is to run now. A peer can repeat a
    /// teardown, so the backlog is limited to `channel_count`.
    pub fn admit_teardown(&mut self, teardown: T, channel_count: usize) -> Option<T> {
        self.backlog.push_back(teardown);
        self.remaining_count += usize::from(self.backlog.len() > channel_count);
        self.pop_teardown()
    }

    pub fn pop_teardown(&mut self) -> Option<T> {
        let teardown = self.backlog.pop_front_if(|_| self.remaining_count > 0)?;
        self.remaining_count -= 1;
        Some(teardown)
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Returns how long a teardown's frame may wait for another write to its link. `needs_write` is
    /// false if the link already waits for one.
    pub fn schedule_frame(&mut self, needs_write: bool, now: Instant) -> Duration {
        let delay = self.next_write_at.duration_since(now);
        if needs_write {
            self.next_write_at = now + (delay + WRITE_INTERVAL).min(MAX_FRAME_DELAY);
        }
        delay
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    #[test]
    fn a_burst_runs_in_order_over_several_iterations() {
        let mut pacer = TeardownPacer::new(Instant::now());
        let admit = |index| pacer.admit_teardown(index, 300);
        assert!((0..300).filter_map(admit).eq(0..128));
        for expected in [128..256, 256..300] {
            assert!(pacer.has_backlog());
            pacer.start_iteration();
            assert!(iter::from_fn(|| pacer.pop_teardown()).eq(expected));
        }
        assert!(!pacer.has_backlog());
    }

    #[test]
    fn repeated_teardowns_do_not_accumulate() {
        let mut pacer = TeardownPacer::new(Instant::now());
        let admitted = (0..1000).filter_map(|_| pacer.admit_teardown((), 10));
        assert_eq!(admitted.count(), 990);
    }

    #[test]
    fn only_frames_for_many_links_are_delayed() {
        let now = Instant::now();
        let mut pacer = TeardownPacer::<()>::new(now);
        let mut find_longest_delay = |needs_write| {
            (0..5000)
                .map(|_| pacer.schedule_frame(needs_write, now))
                .max()
        };
        assert_eq!(find_longest_delay(false), Some(Duration::ZERO));
        assert_eq!(find_longest_delay(true), Some(MAX_FRAME_DELAY));
    }
}
