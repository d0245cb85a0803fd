//! What one relay achieves and consumes under the load of emulated peers.

use serde::Serialize;

use crate::records::{CapacityRecords, RelaySample};
use crate::scenario::Scenario;
use crate::statistics::{Distribution, to_megabits, to_milliseconds};
use crate::timeline::Timeline;

/// Rates are averages over the loaded phase, and counts are minimums over it.
#[derive(Debug, Serialize)]
pub struct CapacityReport {
    pub link_count: f64,
    pub circuit_count: f64,
    pub relayed_gbit_per_second: f64,
    pub cpu_cores: f64,
    pub gbit_per_cpu_second: f64,
    pub peak_rss_mib: f64,
    pub final_rss_mib: f64,
    pub thread_count: u64,
    pub writes_per_second: f64,
    pub tcp_info_reads_per_second: f64,
    pub heartbeats_per_second: f64,
    /// From a peer's pause to the teardown at each circuit's other end. A missing one is infinite.
    pub teardown_ms: Distribution,
}

impl CapacityReport {
    /// Returns `None` if the loaded phase has fewer than two samples.
    pub fn new(records: &CapacityRecords, scenario: &Scenario) -> Option<Self> {
        let timeline = Timeline::new(&scenario.phases);
        let start_index = records
            .samples
            .partition_point(|sample| sample.time < timeline.loaded.start);
        let samples @ [first, .., last] = &records.samples[start_index..] else {
            return None;
        };
        let compute_rate = |get_total: fn(&RelaySample) -> f64| {
            (get_total(last) - get_total(first)) / (last.time - first.time).as_secs_f64()
        };
        let find_minimum = |get_count: fn(&RelaySample) -> f64| {
            samples.iter().map(get_count).fold(f64::MAX, f64::min)
        };
        let relayed_gbit_per_second =
            to_megabits(compute_rate(|sample| sample.relayed_bytes)) / 1e3;
        let cpu_cores = compute_rate(|sample| sample.cpu_time.as_secs_f64());

        let pause_offsets = scenario
            .nodes
            .iter()
            .filter_map(|group| group.peers?.pause_at);
        let pause_time = timeline.resolve_offset(pause_offsets.min().unwrap_or_default());
        let teardown_delays = (0..records.teardowns.expected_count).map(|index| {
            let delay = records
                .teardowns
                .times
                .get(index)
                .and_then(|time| time.checked_sub(pause_time));
            delay.map_or(f64::INFINITY, to_milliseconds)
        });
        Some(Self {
            link_count: find_minimum(|sample| sample.link_count),
            circuit_count: find_minimum(|sample| sample.circuit_count),
            relayed_gbit_per_second,
            cpu_cores,
            gbit_per_cpu_second: relayed_gbit_per_second / cpu_cores,
            peak_rss_mib: samples.iter().map(get_rss_mib).fold(0.0, f64::max),
            final_rss_mib: get_rss_mib(last),
            thread_count: last.thread_count,
            writes_per_second: compute_rate(|sample| sample.write_count),
            tcp_info_reads_per_second: compute_rate(|sample| sample.tcp_info_read_count),
            heartbeats_per_second: compute_rate(|sample| sample.heartbeat_count),
            teardown_ms: teardown_delays.collect(),
        })
    }
}

pub fn get_rss_mib(sample: &RelaySample) -> f64 {
    sample.rss_bytes as f64 / f64::from(1 << 20)
}
