//! Detects an uplink that is full now. Overload distorts measurements, so it seldom confirms a capacity.

use super::history::Point;

const INTERVAL: f64 = 1.0;
/// Blocked writes count once in this time.
const BLOCK_RESOLUTION: f64 = 0.1;
const MIN_BLOCK_COUNT: u32 = 5;
/// The throughput of a saturated interval is within this ratio of the latest queue's rate.
const MAX_RATE_RATIO: f64 = 1.3;
/// The backlog of a short fault can saturate one interval.
const MIN_INTERVAL_COUNT: u32 = 2;
const LASTING_INTERVAL_COUNT: u32 = 4;
/// The result lasts this long for each saturated interval, up to `MAX_LIFETIME`.
const LIFETIME_PER_INTERVAL: f64 = 2.0;
const MAX_LIFETIME: f64 = 60.0;
/// Low-rate traffic that nearly fills a line forms a queue every few seconds.
const SUSPECTED_RATE_LIFETIME: f64 = 8.0;
/// In light traffic, changes of delay caused rates that were refuted within a second.
const MIN_LASTING_DURATION: f64 = 2.0;

/// The rate of a recent queue that several links shared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SuspectedRate {
    pub rate: u64,
    /// Traffic has had time to refute it.
    pub is_lasting: bool,
}

#[derive(Clone, Copy, Debug)]
struct SuspectedQueue {
    rate: f64,
    first_found_at: f64,
    last_found_at: f64,
}

/// An interval is saturated if writes keep waiting while the throughput equals the rate of a queue
/// that several links shared. One slow peer gives no such queue, and foreign delay blocks no writes.
#[derive(Debug, Default)]
pub(super) struct SaturationDetector {
    /// The rate of the latest queue, if several links shared it.
    queue_rate: Option<f64>,
    /// The pacer's total at the start of the interval.
    start: Point,
    blocked_at: f64,
    block_count: u32,
    saturated_interval_count: u32,
    saturated_rate: Option<f64>,
    expires_at: f64,
    /// The slowest recent queue whose rate no traffic has refuted.
    suspected_queue: Option<SuspectedQueue>,
}

impl SaturationDetector {
    pub fn get_rate(&self) -> Option<f64> {
        self.saturated_rate
    }

    /// Returns the saturated rate once it has outlasted the classifier's verdict on its queue.
    pub fn get_lasting_rate(&self) -> Option<f64> {
        (self.saturated_rate).filter(|_| self.saturated_interval_count >= LASTING_INTERVAL_COUNT)
    }

    pub fn get_suspected_rate(&self, time: f64) -> Option<SuspectedRate> {
        self.suspected_queue.map(|queue| SuspectedRate {
            rate: queue.rate as u64,
            is_lasting: time >= queue.first_found_at + MIN_LASTING_DURATION,
        })
    }

    /// Takes a shared queue as soon as it is found. Short bursts into a shaper give far too high a `rate`.
    pub fn record_suspected_rate(&mut self, rate: f64, time: f64) {
        let first_found_at = match self.suspected_queue {
            Some(queue) if rate > queue.rate * MAX_RATE_RATIO => return,
            Some(queue) if rate > queue.rate / MAX_RATE_RATIO => queue.first_found_at,
            _ => time,
        };
        self.suspected_queue = Some(SuspectedQueue {
            rate,
            first_found_at,
            last_found_at: time,
        });
    }

    /// Takes the recent rate of acknowledged bytes, which refutes a lower one without a whole interval.
    pub fn record_delivery(&mut self, delivered_rate: f64) {
        if (self.saturated_rate).is_some_and(|rate| delivered_rate > rate * MAX_RATE_RATIO) {
            (self.saturated_interval_count, self.saturated_rate) = (0, None);
        }
        (self.suspected_queue).take_if(|queue| delivered_rate > queue.rate * MAX_RATE_RATIO);
    }

    /// During overload, a queue sometimes appears to be that of one link. It is then ignored.
    pub fn record_queue(&mut self, rate: f64, is_shared: bool) {
        if is_shared || self.saturated_interval_count == 0 {
            self.queue_rate = is_shared.then_some(rate);
        }
    }

    /// Records that the latest queue may be at a few peers after all.
    pub fn discard_queue(&mut self) {
        (self.queue_rate, self.suspected_queue) = (None, None);
    }

    pub fn record_blocked_write(&mut self, time: f64) {
        if time >= self.blocked_at + BLOCK_RESOLUTION {
            self.blocked_at = time;
            self.block_count += 1;
        }
    }

    pub fn record_traffic(&mut self, pacer: Point) {
        let duration = pacer.sent_at - self.start.sent_at;
        if duration < INTERVAL {
            return;
        }
        let throughput = (pacer.charged_bytes - self.start.charged_bytes) / duration;
        self.start = pacer;
        (self.suspected_queue)
            .take_if(|queue| pacer.sent_at > queue.last_found_at + SUSPECTED_RATE_LIFETIME);
        if std::mem::take(&mut self.block_count) >= MIN_BLOCK_COUNT
            && let Some(rate) = self.queue_rate
            && (rate / MAX_RATE_RATIO..rate * MAX_RATE_RATIO).contains(&throughput)
        {
            // The intervals at a former rate do not make this one a lasting rate.
            if (self.saturated_rate).is_some_and(|former| former > rate * MAX_RATE_RATIO) {
                self.saturated_interval_count = MIN_INTERVAL_COUNT - 1;
            }
            self.saturated_interval_count += 1;
            let lifetime = LIFETIME_PER_INTERVAL * f64::from(self.saturated_interval_count);
            self.expires_at = pacer.sent_at + lifetime.min(MAX_LIFETIME);
            // Drains keep the throughput below the line's rate.
            self.saturated_rate = (self.saturated_interval_count >= MIN_INTERVAL_COUNT)
                .then_some(throughput.max(rate));
        } else if pacer.sent_at > self.expires_at
            || (self.saturated_rate).is_none_or(|rate| throughput > rate * MAX_RATE_RATIO)
        {
            (self.saturated_interval_count, self.saturated_rate) = (0, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a detector after 3 s of blocked writes at `throughput`, behind a queue of `queue_rate`.
    fn saturate_detector(queue_rate: f64, throughput: f64) -> SaturationDetector {
        let mut detector = SaturationDetector::default();
        detector.record_queue(queue_rate, true);
        for time in (1..=24).map(|index| f64::from(index) / 8.0) {
            detector.record_blocked_write(time);
            detector.record_traffic(Point {
                sent_at: time,
                charged_bytes: time * throughput,
                ..Point::default()
            });
        }
        detector
    }

    #[test]
    fn drains_do_not_lower_the_saturated_rate() {
        assert_eq!(saturate_detector(1e6, 0.8e6).get_rate(), Some(1e6));
    }

    #[test]
    fn a_lower_rate_is_lasting_only_after_intervals_of_its_own() {
        let (mut detector, mut pacer) = (SaturationDetector::default(), Point::default());
        let lasting_rates = [(1e6, 8), (2e5, 1), (2e5, 3)].map(|(rate, seconds)| {
            detector.record_queue(rate, true);
            for _ in 0..8 * seconds {
                pacer.sent_at += 0.125;
                pacer.charged_bytes += 0.125 * rate;
                detector.record_blocked_write(pacer.sent_at);
                detector.record_traffic(pacer);
            }
            detector.get_lasting_rate()
        });
        assert_eq!(lasting_rates, [Some(1e6), None, Some(2e5)]);
    }

    #[test]
    fn short_burst_at_a_higher_rate_ends_the_saturation() {
        let mut detector = saturate_detector(1e6, 1e6);
        for (delivered_rate, expected) in [(1.2e6, Some(1e6)), (1.5e6, None)] {
            detector.record_delivery(delivered_rate);
            assert_eq!(detector.get_rate(), expected);
        }
    }
}
