//! Decides when growth takes precedence over a short queue.
//!
//! A drain shortens the wait of urgent cells by withholding bulk. Without bulk writes it only delays
//! heartbeats and the progress floor, and it stops the growth of an estimate that may be far too low.

use std::time::{Duration, Instant};

/// After this time without a bulk write, urgent writes are the only traffic or take the whole rate.
const BULK_TIMEOUT: Duration = Duration::from_millis(250);
/// The search ends after this many consecutive pulses that a delay may have spoiled.
const MAX_ATTEMPT_COUNT: u8 = 4;
/// A longer delay endangers the promise of progress by itself.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(super) struct UrgentSearch {
    remaining_attempts: u8,
    suspended_until: Instant,
}

impl UrgentSearch {
    pub fn new(now: Instant) -> Self {
        Self {
            remaining_attempts: MAX_ATTEMPT_COUNT,
            suspended_until: now,
        }
    }

    pub fn is_active(&self, queue_delay: Duration, now: Instant) -> bool {
        self.remaining_attempts > 0 && now >= self.suspended_until && queue_delay < MAX_QUEUE_DELAY
    }

    /// After a failed attempt, bulk ends the search. It would otherwise alternate with drains.
    pub fn record_bulk_write(&mut self, now: Instant) {
        if self.remaining_attempts < MAX_ATTEMPT_COUNT {
            self.cancel_attempts();
        }
        self.suspended_until = now + BULK_TIMEOUT;
    }

    pub fn record_failed_attempt(&mut self) {
        self.remaining_attempts -= 1;
    }

    pub fn reset_attempts(&mut self) {
        self.remaining_attempts = MAX_ATTEMPT_COUNT;
    }

    pub fn cancel_attempts(&mut self) {
        self.remaining_attempts = 0;
    }
}
