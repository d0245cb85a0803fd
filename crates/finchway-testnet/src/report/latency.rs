//! Results of interactive and fetch workloads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::history::HistoryReport;
use crate::records::{Exchange, Records, WorkloadRecords};
use crate::statistics::{Distribution, compute_median, to_milliseconds};
use crate::timeline::Timeline;

#[derive(Debug, Serialize)]
pub struct LatencyReport {
    /// Until the last byte of the response.
    #[serde(flatten)]
    pub completion: PhaseLatencies,
    pub first_byte: PhaseLatencies,
    /// The exchanges of all phases that completed without a refusal.
    pub accepted_count: u64,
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
    /// With `has_unequal_paths`, added latency is relative to each flow's own idle median. The
    /// percentiles would otherwise describe only the longest paths, and hide a queue on the others.
    pub fn new(records: &WorkloadRecords, timeline: &Timeline, has_unequal_paths: bool) -> Self {
        let summarize_phases = |get_latency: fn(&Exchange) -> f64| {
            let [bare_ms, idle_ms, loaded_ms]: [Distribution; 3] = split_phases(records, timeline)
                .map(|exchanges| exchanges.map(get_latency).collect());
            let mut flow_samples = BTreeMap::<_, Vec<_>>::new();
            let [_, idle_exchanges, _] = split_phases(records, timeline);
            for exchange in
                idle_exchanges.filter(|exchange| has_unequal_paths && exchange.timing.is_some())
            {
                flow_samples
                    .entry(exchange.flow_index)
                    .or_default()
                    .push(get_latency(exchange));
            }
            let medians: BTreeMap<_, _> = flow_samples
                .into_iter()
                .map(|(flow_index, samples)| (flow_index, compute_median(samples)))
                .collect();
            let get_excess = |exchange: &Exchange| {
                get_latency(exchange) - medians.get(&exchange.flow_index).unwrap_or(&idle_ms.p50)
            };
            let [_, idle_excess, loaded_excess]: [Distribution; 3] =
                split_phases(records, timeline)
                    .map(|exchanges| exchanges.map(get_excess).collect());
            let ([_, idle_exchanges, _], mut flow_indexes) =
                (split_phases(records, timeline), BTreeSet::new());
            let later_excess: Distribution = idle_exchanges
                .filter(|exchange| !flow_indexes.insert(exchange.flow_index))
                .map(get_excess)
                .collect();
            PhaseLatencies {
                bare_ms,
                idle_ms,
                loaded_ms,
                idle_over_bare_p50_ms: idle_ms.p50 - bare_ms.p50,
                added_p50_ms: subtract_idle(loaded_excess.p50, idle_excess.p50),
                added_p99_ms: compute_added_p99(loaded_excess, idle_excess, later_excess),
            }
        };
        let completed = records
            .exchanges
            .iter()
            .filter(|exchange| exchange.timing.is_some());
        Self {
            accepted_count: completed.count() as u64 - records.refusal_count,
            completion: summarize_phases(get_completion_ms),
            first_byte: summarize_phases(get_first_byte_ms),
        }
    }
}

/// Failures in the idle phase must not make the difference negative.
fn subtract_idle(loaded_ms: f64, idle_ms: f64) -> f64 {
    if idle_ms.is_infinite() {
        f64::INFINITY
    } else {
        loaded_ms - idle_ms
    }
}

/// `later_idle` omits each flow's first answer, which may meet a small window. That must not excuse
/// a queue under load.
pub fn compute_added_p99(
    loaded: Distribution,
    idle: Distribution,
    later_idle: Distribution,
) -> f64 {
    subtract_idle(loaded.p99, idle.p99).max(loaded.p99 - later_idle.p99)
}

/// Returns a workload's records without the periods in which a fault had hit a flow's own circuit.
pub fn get_undisrupted_records<'a>(
    records: &'a Records,
    history: Option<&'a HistoryReport>,
    workload_name: &str,
) -> &'a WorkloadRecords {
    history
        .and_then(|history| history.undisrupted_workloads.get(workload_name))
        .unwrap_or(&records.workloads[workload_name])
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::ExchangeTiming;
    use crate::scenario::Phases;

    fn create_exchange(flow_index: usize, start_time: Duration, latency_ms: u64) -> Exchange {
        let end_time = start_time + Duration::from_millis(latency_ms);
        let timing = Some(ExchangeTiming {
            start_time,
            first_byte_time: end_time,
            end_time,
        });
        Exchange {
            flow_index,
            scheduled_time: start_time,
            timing,
        }
    }

    #[test]
    fn slow_first_answer_does_not_hide_a_queue() {
        let timeline = Timeline::new(&Phases::default());
        let (idle_time, loaded_time) = (timeline.idle.start, timeline.loaded.start);
        let mut records = WorkloadRecords::default();
        for (start_time, latency_ms) in [(idle_time, 250), (idle_time, 125), (loaded_time, 250)] {
            records
                .exchanges
                .push(create_exchange(0, start_time, latency_ms));
        }
        let report = LatencyReport::new(&records, &timeline, false);
        assert_eq!(report.completion.added_p99_ms, 125.0);
    }

    #[test]
    fn long_path_does_not_hide_a_queue_on_a_short_one() {
        let timeline = Timeline::new(&Phases::default());
        let mut records = WorkloadRecords::default();
        let (idle_time, loaded_time) = (timeline.idle.start, timeline.loaded.start);
        for (flow_index, start_time, latency_ms) in [
            (0, idle_time, 500),
            (0, loaded_time, 500),
            (1, idle_time, 125),
            (1, loaded_time, 250),
        ] {
            records
                .exchanges
                .push(create_exchange(flow_index, start_time, latency_ms));
        }
        let compute_added_p99 = |records: &WorkloadRecords, has_unequal_paths| {
            LatencyReport::new(records, &timeline, has_unequal_paths)
                .completion
                .added_p99_ms
        };
        assert_eq!(compute_added_p99(&records, false), 0.0);
        assert_eq!(compute_added_p99(&records, true), 125.0);
        for index in 0..records.exchanges.len() {
            let mut records = records.clone();
            records.exchanges[index].timing = None;
            assert_eq!(compute_added_p99(&records, true), f64::INFINITY);
        }
    }
}
