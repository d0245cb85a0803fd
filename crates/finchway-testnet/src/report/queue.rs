//! Link utilization, and the location of each node's queued bytes.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::records::{HostSample, LinkSample, QueueRecords};
use crate::statistics::Distribution;

/// Queue lengths are the time that the link needs to drain them. The first two require a shaped
/// uplink. A low-rate circuit can bypass the daemon's queue, but not the kernel's or a FIFO.
#[derive(Debug, Serialize)]
pub struct QueueReport {
    pub daemon_queue_ms: Distribution,
    pub kernel_unsent_ms: Distribution,
    pub uplink: LinkReport,
    pub downlink: LinkReport,
}

#[derive(Debug, Serialize)]
pub struct LinkReport {
    /// Transmitted bytes, including headers, as a share of the link's capacity.
    pub utilization: f64,
    pub fifo_ms: Distribution,
    pub drop_count: u64,
}

impl QueueReport {
    pub fn new(records: &QueueRecords, period: &Range<Duration>) -> Self {
        let summarize_queue = |get_bytes: fn(&HostSample) -> Option<f64>| {
            let samples = records
                .host
                .iter()
                .filter(|sample| period.contains(&sample.time));
            let drain_times = samples.filter_map(|sample| {
                let link =
                    select_samples(&records.uplink, &(Duration::ZERO..sample.time)).last()?;
                Some(compute_drain_ms(get_bytes(sample)?, link))
            });
            drain_times.collect()
        };
        Self {
            daemon_queue_ms: summarize_queue(|sample| sample.daemon_queue_bytes),
            kernel_unsent_ms: summarize_queue(|sample| Some(sample.unsent_bytes as f64)),
            uplink: LinkReport::new(select_samples(&records.uplink, period)),
            downlink: LinkReport::new(select_samples(&records.downlink, period)),
        }
    }
}

impl LinkReport {
    fn new(samples: &[LinkSample]) -> Self {
        Self {
            utilization: compute_utilization(samples),
            fifo_ms: samples.iter().map(get_fifo_ms).collect(),
            drop_count: samples
                .windows(2)
                .map(|pair| pair[1].total_drop_count - pair[0].total_drop_count)
                .sum(),
        }
    }
}

pub fn select_samples<'a>(samples: &'a [LinkSample], period: &Range<Duration>) -> &'a [LinkSample] {
    let find_index = |time| samples.partition_point(|sample| sample.time < time);
    &samples[find_index(period.start)..find_index(period.end)]
}

pub fn compute_utilization(samples: &[LinkSample]) -> f64 {
    let (mut sent_bytes, mut capacity_bytes) = (0, 0.0);
    for [previous, sample] in samples.array_windows() {
        sent_bytes += sample.total_sent_bytes - previous.total_sent_bytes;
        capacity_bytes +=
            sample.rate_bytes_per_second as f64 * (sample.time - previous.time).as_secs_f64();
    }
    sent_bytes as f64 / capacity_bytes
}

pub fn get_fifo_ms(sample: &LinkSample) -> f64 {
    compute_drain_ms(sample.backlog_bytes as f64, sample)
}

fn compute_drain_ms(byte_count: f64, link: &LinkSample) -> f64 {
    byte_count * 1e3 / link.rate_bytes_per_second as f64
}
