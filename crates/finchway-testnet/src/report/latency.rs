//! Results of interactive and fetch workloads.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::statistics::{Distribution, to_milliseconds};
use crate::records::{Exchange, WorkloadRecords};
use crate::timeline::Timeline;

#[derive(Debug, Serialize)]
pub struct LatencyReport {
    /// Until the last byte of the response.
    #[serde(flatten)]
    pub completion: PhaseLatencies,
    pub first_byte: PhaseLatencies,
}

#[derive(Debug, Serialize)]
pub struct PhaseLatencies {
    pub bare_ms: Distribution,
    pub idle_ms: Distribution,
    pub loaded_ms: Distribution,
    pub idle_over_bare_p50_ms: f64,
    pub added_p50_ms: f64,
    pub added_p99_ms: f64,
}

impl LatencyReport {
    pub fn new(records: &WorkloadRecords, timeline: &Timeline) -> Self {
        let summarize_phases = |get_latency: fn(&Exchange) -> f64| {
            let [bare_ms, idle_ms, loaded_ms]: [Distribution; 3] = split_phases(records, timeline)
                .map(|exchanges| exchanges.map(get_latency).collect());
            PhaseLatencies {
                bare_ms,
                idle_ms,
                loaded_ms,
                idle_over_bare_p50_ms: idle_ms.p50 - bare_ms.p50,
                added_p50_ms: loaded_ms.p50 - idle_ms.p50,
                added_p99_ms: loaded_ms.p99 - idle_ms.p99,
            }
        };
        Self {
            completion: summarize_phases(get_completion_ms),
            first_byte: summarize_phases(get_first_byte_ms),
        }
    }
}

/// Returns the exchanges of the bare, idle and loaded phases.
///
/// An exchange that finishes after the load has started does not count as idle: it would raise the
/// idle percentiles, and so lower the added latency.
pub fn split_phases<'a>(
    records: &'a WorkloadRecords,
    timeline: &Timeline,
) -> [impl Iterator<Item = &'a Exchange>; 3] {
    let phases = [
        (&timeline.bare, Duration::MAX),
        (&timeline.idle, timeline.idle.end),
        (&timeline.loaded, Duration::MAX),
    ];
    phases.map(|(period, latest_end_time)| {
        select_exchanges(records, period).filter(move |exchange| {
            exchange
                .timing
                .is_none_or(|timing| timing.end_time <= latest_end_time)
        })
    })
}

pub fn select_exchanges<'a>(
    records: &'a WorkloadRecords,
    period: &Range<Duration>,
) -> impl Iterator<Item = &'a Exchange> {
    records
        .exchanges
        .iter()
        .filter(|exchange| period.contains(&exchange.scheduled_time))
}

/// A failed or unfinished exchange is infinitely slow.
pub fn get_completion_ms(exchange: &Exchange) -> f64 {
    exchange.timing.map_or(f64::INFINITY, |timing| {
        to_milliseconds(timing.end_time - timing.start_time)
    })
}

fn get_first_byte_ms(exchange: &Exchange) -> f64 {
    exchange.timing.map_or(f64::INFINITY, |timing| {
        to_milliseconds(timing.first_byte_time - timing.start_time)
    })
}
