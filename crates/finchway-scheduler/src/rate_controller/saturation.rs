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
/// The result lasts this long for each saturated interval, up to `MAX_LIFETIME`.
const LIFETIME_PER_INTERVAL: f64 = 2.0;
const MAX_LIFETIME: f64 = 60.0;
/// Low-rate traffic that nearly fills a line forms a queue every few seconds.
const SUSPECTED_RATE_LIFETIME: f64 = 8.0;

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
    /// The lowest rate of a shared queue that no throughput has refuted, and when a queue last had it.
    suspected_rate: Option<(f64, f64)>,
}

impl SaturationDetector {
    pub fn get_rate(&self) -> Option<f64> {
        self.saturated_rate
    }

    pub fn get_suspected_rate(&self) -> Option<f64> {
        self.suspected_rate.map(|(rate, _)| rate)
    }

    /// Takes a shared queue as soon as it is found. Short bursts into a shaper give far too high a `rate`.
    pub fn record_suspected_rate(&mut self, rate: f64) {
        if (self.get_suspected_rate()).is_none_or(|lowest| rate < lowest * MAX_RATE_RATIO) {
            self.suspected_rate = Some((rate, self.start.sent_at));
        }
    }

    /// Takes the recent rate of acknowledged bytes.
    pub fn record_delivery(&mut self, delivered_rate: f64) {
        (self.suspected_rate).take_if(|(rate, _)| delivered_rate > *rate * MAX_RATE_RATIO);
    }

    /// During overload, a queue sometimes appears to be that of one link. It is then ignored.
    pub fn record_queue(&mut self, rate: f64, is_shared: bool) {
        if is_shared || self.saturated_interval_count == 0 {
            self.queue_rate = is_shared.then_some(rate);
        }
    }

    /// Records that the latest queue may be at a few peers after all.
    pub fn discard_queue(&mut self) {
        (self.queue_rate, self.suspected_rate) = (None, None);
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
        (self.suspected_rate).take_if(|(_, time)| pacer.sent_at > *time + SUSPECTED_RATE_LIFETIME);
        if std::mem::take(&mut self.block_count) >= MIN_BLOCK_COUNT
            && let Some(rate) = self.queue_rate
            && (rate / MAX_RATE_RATIO..rate * MAX_RATE_RATIO).contains(&throughput)
        {
            self.saturated_interval_count += 1;
            let lifetime = LIFETIME_PER_INTERVAL * f64::from(self.saturated_interval_count);
            self.expires_at = pacer.sent_at + lifetime.min(MAX_LIFETIME);
            self.saturated_rate =
                (self.saturated_interval_count >= MIN_INTERVAL_COUNT).then_some(throughput);
        } else if pacer.sent_at > self.expires_at
            || (self.saturated_rate).is_none_or(|rate| throughput > rate * MAX_RATE_RATIO)
        {
            (self.saturated_interval_count, self.saturated_rate) = (0, None);
        }
    }
}
