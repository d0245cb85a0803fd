//! Detects that a client runs more transfers than its downlink can give a large cell in time.
//!
//! Relays refuse circuits before that, but nothing limits those of a client. See `journal/bounded-queues.md`.

use std::time::{Duration, Instant};

use finchway_scheduler::RateMeter;

use super::{
    arrivals::CELL_BYTES,
    meter::{FLOW_TIMEOUT, Transfer},
};

/// More than a first flight a second, so that first flights which fill the line count too. A far end
/// queues dozens of cells at once, so it must know long before each of them takes a second.
const MIN_FLOW_RATE: f64 = 8.0 * CELL_BYTES;

/// Outlasts the estimator's probes, during which the downlink does not count as full.
const OVERLOAD_DURATION: Duration = Duration::from_secs(3);

pub(crate) struct OverloadDetector {
    /// The rate of flow-seconds, which is the mean number of flows.
    flow_time: RateMeter,
    saturated_at: Option<Instant>,
    overloaded_at: Option<Instant>,
}

impl OverloadDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            flow_time: RateMeter::new(FLOW_TIMEOUT, now),
            saturated_at: None,
            overloaded_at: None,
        }
    }

    /// Records a cell of `transfer`. `saturated_rate` is present while the downlink is full.
    pub fn record_cell(
        &mut self,
        transfer: &mut Transfer,
        saturated_rate: Option<f64>,
        now: Instant,
    ) {
        self.flow_time
            .record_amount(transfer.take_flow_seconds(now), now);
        self.saturated_at = saturated_rate.map(|_| now).or(self.saturated_at);
        if saturated_rate.is_some_and(|rate| rate < MIN_FLOW_RATE * self.flow_time.get_rate(now)) {
            self.overloaded_at = Some(now);
        }
    }

    pub fn is_saturated(&self, now: Instant) -> bool {
        (self.saturated_at).is_some_and(|time| now - time < OVERLOAD_DURATION)
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        (self.overloaded_at).is_some_and(|time| now - time < OVERLOAD_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_full_downlink_with_many_transfers_is_overloaded() {
        for (transfer_count, saturated_rate, expected) in [
            (4, Some(180_000.0), false),
            (20, Some(180_000.0), true),
            (20, None, false),
        ] {
            let mut now = Instant::now();
            let mut detector = OverloadDetector::new(now);
            let mut transfers = vec![Transfer::default(); transfer_count];
            for index in 0..200 {
                now += Duration::from_millis(12);
                detector.record_cell(&mut transfers[index % transfer_count], saturated_rate, now);
            }
            assert_eq!(detector.is_overloaded(now), expected, "{transfer_count}");
            assert_eq!(detector.is_saturated(now), saturated_rate.is_some());
            assert!(!detector.is_overloaded(now + OVERLOAD_DURATION));
        }
    }
}
