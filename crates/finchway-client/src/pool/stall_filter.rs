//! Tells the stalls that a fault causes from those of a lossy or congested line.
//!
//! A move costs a bulk stream its data in flight, and a fault stalls many circuits once. So if stalls
//! keep recurring, a bulk stream moves only when one lasts.

use std::time::{Duration, Instant};

use finchway_scheduler::RateMeter;

/// The stalls that begin within this time count as one event.
const EVENT_DURATION: Duration = Duration::from_millis(500);
const TIME_CONSTANT: Duration = Duration::from_secs(10);
/// Faults that are 5 s apart stay below this decayed count.
const MAX_EVENT_COUNT: f64 = 2.6;
const MOVE_DELAY: Duration = Duration::from_secs(1);

pub struct StallFilter {
    events: RateMeter,
    event_end_time: Instant,
}

impl StallFilter {
    pub fn new(now: Instant) -> Self {
        Self {
            events: RateMeter::new(TIME_CONSTANT, now),
            event_end_time: now,
        }
    }

    /// Records the stall of a bulk circuit, and returns when its stream may move.
    pub fn record_stall(&mut self, now: Instant) -> Instant {
        if now >= self.event_end_time {
            self.event_end_time = now + EVENT_DURATION;
            self.events.record_amount(1.0, now);
        }
        if self.events.get_sum(now) > MAX_EVENT_COUNT {
            now + MOVE_DELAY
        } else {
            now
        }
    }
}
