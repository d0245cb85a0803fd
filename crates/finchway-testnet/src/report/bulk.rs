//! Results of download, upload and churn workloads.

use std::collections::HashMap;

use serde::Serialize;

use crate::records::WorkloadRecords;
use crate::scenario::Workload;
use crate::statistics::{Distribution, compute_jain_index, to_megabits, to_milliseconds};
use crate::timeline::Timeline;

#[derive(Debug, Serialize)]
pub struct BulkReport {
    pub flow_count: usize,
    pub verified_bytes: u64,
    pub goodput_mbit_per_second: f64,
    pub jain_index: f64,
    /// The longest time for which any flow's receiver got no byte.
    pub longest_gap_ms: f64,
    /// The same after each flow's first byte, or 0 if that is below [`crate::records::MIN_RECORDED_GAP`].
    pub longest_later_gap_ms: f64,
    /// From each flow's start until its receiver got a byte.
    pub first_byte_ms: Distribution,
}

impl BulkReport {
    pub fn new(workload: &Workload, records: &WorkloadRecords, timeline: &Timeline) -> Self {
        let period = timeline.get_measured_period(workload);
        let duration = period.end - period.start;
        let transfers = &records.transfers;
        let byte_counts: Vec<_> = transfers
            .iter()
            .map(|transfer| transfer.byte_count as f64)
            .collect();
        let verified_bytes: f64 = byte_counts.iter().sum();
        // An upload that never reached its server has no record, and made no progress at all.
        let missing_flow_gap = (transfers.len() < workload.count).then_some(duration);
        let gaps = transfers
            .iter()
            .map(|transfer| transfer.longest_gap)
            .chain(missing_flow_gap);
        let first_byte_delays = transfers
            .iter()
            .filter_map(|transfer| {
                let start_time = timeline.get_transfer_start(workload, transfer.flow_index);
                Some(to_milliseconds(
                    transfer.first_byte_time?.saturating_sub(start_time),
                ))
            })
            .chain(std::iter::repeat(f64::INFINITY));
        let first_byte_times: HashMap<_, _> = (transfers.iter())
            .filter_map(|transfer| Some((transfer.flow_index, transfer.first_byte_time?)))
            .collect();
        let later_gaps = (records.gaps.iter())
            .filter(|gap| {
                (first_byte_times.get(&gap.flow_index))
                    .is_some_and(|&time| time <= gap.period.start)
            })
            .map(|gap| gap.period.end - gap.period.start);
        Self {
            longest_later_gap_ms: to_milliseconds(later_gaps.max().unwrap_or_default()),
            first_byte_ms: first_byte_delays.take(workload.count).collect(),
            flow_count: workload.count,
            verified_bytes: verified_bytes as u64,
            goodput_mbit_per_second: to_megabits(verified_bytes) / duration.as_secs_f64(),
            jain_index: compute_jain_index(&byte_counts, workload.count),
            longest_gap_ms: to_milliseconds(gaps.max().unwrap_or_default()),
        }
    }
}
