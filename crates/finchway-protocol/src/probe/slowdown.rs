//! Notices that a circuit still answers, but stays much slower than it was.

use std::time::{Duration, Instant};

/// A sample is late if it exceeds the circuit's minimum by this, plus an eighth.
const LATE_MARGIN: Duration = Duration::from_millis(30);

/// After a late sample, this many probes follow one another, since the next message may be far off.
const FOLLOW_UP_COUNT: u8 = 6;
const FOLLOW_UP_INTERVAL: Duration = Duration::from_secs(10);

/// The interval between two reports doubles within these bounds, since each costs the standby two cells.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(250);
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlowdownAction {
    Probe,
    /// Two of the last eight samples were late. A standby that answers within this time is better.
    Report(Duration),
}

pub struct SlowdownDetector {
    min_round_trip: Duration,
    /// A bit for each recent sample that was late, the latest lowest.
    late_samples: u8,
    remaining_follow_ups: u8,
    next_follow_ups_at: Instant,
    next_report_at: Instant,
    report_interval: Duration,
}

impl SlowdownDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            min_round_trip: Duration::MAX,
            late_samples: 0,
            remaining_follow_ups: 0,
            next_follow_ups_at: now,
            next_report_at: now,
            report_interval: MIN_REPORT_INTERVAL,
        }
    }

    pub fn record_sample(&mut self, sample: Duration, now: Instant) -> Option<SlowdownAction> {
        self.min_round_trip = self.min_round_trip.min(sample);
        let is_late = sample > self.min_round_trip * 9 / 8 + LATE_MARGIN;
        self.late_samples <<= 1;
        if is_late && self.late_samples != 0 && now >= self.next_report_at {
            if now - self.next_report_at > MAX_REPORT_INTERVAL {
                self.report_interval = MIN_REPORT_INTERVAL;
            }
            self.next_report_at = now + self.report_interval;
            self.report_interval = MAX_REPORT_INTERVAL.min(2 * self.report_interval);
            (self.late_samples, self.remaining_follow_ups) = (1, 0);
            return Some(SlowdownAction::Report(sample - LATE_MARGIN));
        }
        if is_late {
            self.record_late_sample(now);
        }
        self.take_follow_up()
    }

    pub fn record_late_sample(&mut self, now: Instant) {
        self.late_samples |= 1;
        if now >= self.next_follow_ups_at {
            self.remaining_follow_ups = FOLLOW_UP_COUNT;
            self.next_follow_ups_at = now + FOLLOW_UP_INTERVAL;
        }
    }

    fn take_follow_up(&mut self) -> Option<SlowdownAction> {
        self.remaining_follow_ups = self.remaining_follow_ups.checked_sub(1)?;
        Some(SlowdownAction::Probe)
    }
}
