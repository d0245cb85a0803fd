//! Detects a policer, or a queue that drops packets before it delays them much.

use super::history::Point;

/// Without a delay, the loss ratio may exceed twice the path's own by this much.
const MAX_LOSS_RATIO: f64 = 0.02;
/// A few packets may be chance.
const TOLERATED_BYTES: f64 = 4000.0;
/// More loss than this is never taken for the path's own.
const MAX_PATH_RATIO: f64 = 0.05;

/// Counts losses in intervals of equal bytes, so that pauses in the traffic do not distort the ratio.
#[derive(Debug, Default)]
pub(super) struct LossFilter {
    /// The pacer's totals at the start of the interval.
    start: Point,
    lost_bytes: u64,
    /// The mean loss ratio, in which loss that outlasts a decrease of the rate weighs most.
    path_ratio: f64,
    was_excessive: bool,
}

impl LossFilter {
    /// Takes the pacer's totals. After each `interval_bytes` with excessive loss, returns the rate
    /// that they delivered. Light loss is excessive only if the caller `expects_loss` from its own rate.
    pub fn detect_excess(
        &mut self,
        pacer: Point,
        total_lost_bytes: u64,
        interval_bytes: f64,
        expects_loss: bool,
    ) -> Option<f64> {
        let lost_bytes = (total_lost_bytes - self.lost_bytes) as f64;
        let sent_bytes = pacer.charged_bytes - self.start.charged_bytes + lost_bytes;
        if sent_bytes < interval_bytes {
            return None;
        }
        let duration = pacer.sent_at - self.start.sent_at;
        (self.start, self.lost_bytes) = (pacer, total_lost_bytes);
        let ratio = (lost_bytes / sent_bytes).min(MAX_PATH_RATIO);
        self.path_ratio += (ratio - self.path_ratio) * if self.was_excessive { 0.5 } else { 0.03 };
        let max_bytes = TOLERATED_BYTES.max(f64::from(!expects_loss) * MAX_LOSS_RATIO * sent_bytes);
        self.was_excessive = lost_bytes > max_bytes + 2.0 * self.path_ratio * sent_bytes;
        (self.was_excessive).then_some((sent_bytes - lost_bytes) / duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns which of ten intervals that each lose 1% are excessive.
    fn find_excessive_intervals(expects_loss: bool) -> Vec<u64> {
        let mut filter = LossFilter::default();
        let is_excessive = |&index: &u64| {
            let pacer = Point {
                sent_at: index as f64,
                charged_bytes: index as f64 * 990_000.0,
                ..Point::default()
            };
            filter.detect_excess(pacer, index * 10_000, 1e6, expects_loss) == Some(990_000.0)
        };
        (1..=10).filter(is_excessive).collect()
    }

    #[test]
    fn light_loss_counts_only_with_a_delay_and_until_a_decrease_has_failed() {
        assert_eq!(find_excessive_intervals(false), []);
        assert_eq!(find_excessive_intervals(true), [1]);
    }
}
