//! Detects a policer, or a queue that overflows before it delays.

use std::time::{Duration, Instant};

use crate::{MovingAverage, RateMeter};

/// The recent loss ratio may exceed twice the long-term ratio by this much.
const MAX_LOSS_RATIO: f64 = 0.01;
/// A few packets may be chance.
const TOLERATED_BYTES: f64 = 6000.0;
/// More loss than this is never taken for the path's own.
const MAX_USUAL_RATIO: f64 = 0.05;
const RECENT_TIME_CONSTANT: Duration = Duration::from_millis(200);
const USUAL_TIME_CONSTANT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct LossFilter {
    charged_bytes: u64,
    lost_bytes: u64,
    ignored_until: Instant,
    sent: RateMeter,
    lost: RateMeter,
    usual_ratio: MovingAverage,
}

impl LossFilter {
    pub fn new(now: Instant) -> Self {
        Self {
            charged_bytes: 0,
            lost_bytes: 0,
            ignored_until: now,
            sent: RateMeter::new(RECENT_TIME_CONSTANT, now),
            lost: RateMeter::new(RECENT_TIME_CONSTANT, now),
            usual_ratio: MovingAverage::new(0.0, USUAL_TIME_CONSTANT, now),
        }
    }

    /// Forgets the recent losses, and those before `time`, because a decrease of the rate has answered them.
    pub fn ignore_losses_until(&mut self, time: Instant) {
        (self.ignored_until, self.lost) = (time, RateMeter::new(RECENT_TIME_CONSTANT, time));
    }

    /// Takes the pacer's totals, and returns the recent loss ratio if it is excessive. Only loss at a
    /// rate that `is_below_estimate` counts as the path's own.
    pub fn detect_excess(
        &mut self,
        charged_bytes: u64,
        lost_bytes: u64,
        is_below_estimate: bool,
        now: Instant,
    ) -> Option<f64> {
        let amounts = (
            charged_bytes - self.charged_bytes,
            lost_bytes - self.lost_bytes,
        );
        (self.charged_bytes, self.lost_bytes) = (charged_bytes, lost_bytes);
        if now < self.ignored_until {
            return None;
        }
        self.sent.record_amount((amounts.0 + amounts.1) as f64, now);
        self.lost.record_amount(amounts.1 as f64, now);
        let (sent_bytes, lost_bytes) = (self.sent.get_sum(now).max(1.0), self.lost.get_sum(now));
        let usual_ratio = if is_below_estimate {
            (lost_bytes / sent_bytes).min(MAX_USUAL_RATIO)
        } else {
            self.usual_ratio.get_average()
        };
        self.usual_ratio.record_sample(usual_ratio, now);
        let max_ratio = MAX_LOSS_RATIO + 2.0 * self.usual_ratio.get_average();
        (lost_bytes > TOLERATED_BYTES + max_ratio * sent_bytes).then(|| lost_bytes / sent_bytes)
    }
}
