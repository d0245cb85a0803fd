//! Results of interactive and fetch workloads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::history::HistoryReport;
use crate::records::{Exchange, Records, WorkloadRecords};
use crate::statistics::{Distribution, compute_median, to_milliseconds};
use crate::timeline::Timeline;

type GetLatency = fn(&Exchange) -> f64;

#[derive(Debug, Serialize)]
pub struct LatencyReport {
    /// Until the last byte of the response.
    #[serde(flatten)]
    pub completion: PhaseLatencies,
    pub first_byte: PhaseLatencies,
    /// The exchanges of all phases that completed without a refusal.
    pub accepted_count: u64,
    /// The scheduled exchanges of the loaded phase that failed or did not finish, for any reason.
    pub failed_count: usize,
}

#[derive(Debug, Serialize)]
pub struct PhaseLatencies {
    /// The headline: the p99 of `excess_ms`.
    pub excess_p99_ms: f64,
    /// `scheduled_ms` after subtracting each flow's idle median.
    pub excess_ms: Distribution,
    /// Every exchange that was scheduled in the loaded phase, also if a fault hit it.
    pub scheduled_ms: Distribution,
    /// This field and the following ones omit the periods in which a fault had hit a flow's own circuit.
    pub undisrupted_excess_p99_ms: f64,
    pub bare_ms: Distribution,
    pub idle_ms: Distribution,
    pub loaded_ms: Distribution,
    pub idle_over_bare_p50_ms: f64,
    pub added_p50_ms: f64,
    pub added_p99_ms: f64,
}

/// Subtracts an idle median from latencies.
pub struct IdleMedians {
    get_latency: GetLatency,
    by_flow: BTreeMap<usize, f64>,
    /// The median over all flows, for a flow without one of its own.
    pooled_ms: f64,
}

impl IdleMedians {
    pub fn new(
        records: &WorkloadRecords,
        timeline: &Timeline,
        get_latency: GetLatency,
        is_per_flow: bool,
    ) -> Self {
        let [_, idle_exchanges, _] = split_phases(records, timeline);
        let (mut flow_samples, mut samples) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for exchange in idle_exchanges {
            samples.push(get_latency(exchange));
            if is_per_flow && exchange.timing.is_some() {
                let flow_samples = flow_samples.entry(exchange.flow_index).or_default();
                flow_samples.push(get_latency(exchange));
            }
        }
        Self {
            get_latency,
            by_flow: flow_samples
                .into_iter()
                .map(|(flow_index, samples)| (flow_index, compute_median(samples)))
                .collect(),
            pooled_ms: Distribution::from_iter(samples).p50,
        }
    }

    pub fn compute_excess(&self, exchange: &Exchange) -> f64 {
        let median_ms = self.by_flow.get(&exchange.flow_index);
        subtract_idle(
            (self.get_latency)(exchange),
            *median_ms.unwrap_or(&self.pooled_ms),
        )
    }

    /// Returns the excess of each exchange of the loaded phase, or none without idle exchanges.
    pub fn list_loaded_excess(&self, records: &WorkloadRecords, timeline: &Timeline) -> Vec<f64> {
        select_exchanges(records, &timeline.loaded)
            .map(|exchange| self.compute_excess(exchange))
            .filter(|excess_ms| !excess_ms.is_nan())
            .collect()
    }
}

/// One workload's records, and what its latencies are compared with.
pub struct LatencyInput<'a> {
    pub timeline: &'a Timeline,
    pub records: &'a WorkloadRecords,
    /// The result of [`get_undisrupted_records`].
    pub undisrupted_records: &'a WorkloadRecords,
    /// Whether all exchanges of a flow use one stream. Only then does it have an idle median of its own.
    pub has_lasting_streams: bool,
    /// Makes added latency relative to each flow's own idle median too. The percentiles would
    /// otherwise describe only the longest paths, and hide a queue on the others.
    pub has_unequal_paths: bool,
}

impl LatencyReport {
    pub fn new(input: &LatencyInput) -> Self {
        let records = input.undisrupted_records;
        let completed = records
            .exchanges
            .iter()
            .filter(|exchange| exchange.timing.is_some());
        let failed = select_exchanges(input.records, &input.timeline.loaded)
            .filter(|exchange| exchange.timing.is_none());
        Self {
            accepted_count: completed.count() as u64 - records.refusal_count,
            failed_count: failed.count(),
            completion: PhaseLatencies::new(input, get_completion_ms),
            first_byte: PhaseLatencies::new(input, get_first_byte_ms),
        }
    }
}

impl PhaseLatencies {
    fn new(input: &LatencyInput, get_latency: GetLatency) -> Self {
        let (timeline, records) = (input.timeline, input.undisrupted_records);
        let [bare_ms, idle_ms, loaded_ms]: [Distribution; 3] =
            split_phases(records, timeline).map(|exchanges| exchanges.map(get_latency).collect());
        let [excess_medians, added_medians] = [input.has_lasting_streams, input.has_unequal_paths]
            .map(|is_per_flow| IdleMedians::new(records, timeline, get_latency, is_per_flow));
        let [excess_ms, undisrupted_excess_ms] = [input.records, records].map(|records| {
            Distribution::from_iter(excess_medians.list_loaded_excess(records, timeline))
        });
        let get_excess = |exchange| added_medians.compute_excess(exchange);
        let [_, idle_excess, loaded_excess]: [Distribution; 3] =
            split_phases(records, timeline).map(|exchanges| exchanges.map(get_excess).collect());
        let ([_, idle_exchanges, _], mut flow_indexes) =
            (split_phases(records, timeline), BTreeSet::new());
        let later_excess: Distribution = idle_exchanges
            .filter(|exchange| !flow_indexes.insert(exchange.flow_index))
            .map(get_excess)
            .collect();
        Self {
            excess_p99_ms: excess_ms.p99,
            excess_ms,
            scheduled_ms: select_exchanges(input.records, &timeline.loaded)
                .map(get_latency)
                .collect(),
            undisrupted_excess_p99_ms: undisrupted_excess_ms.p99,
            bare_ms,
            idle_ms,
            loaded_ms,
            idle_over_bare_p50_ms: idle_ms.p50 - bare_ms.p50,
            added_p50_ms: subtract_idle(loaded_excess.p50, idle_excess.p50),
            added_p99_ms: compute_added_p99(loaded_excess, idle_excess, later_excess),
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

    fn create_report(
        records: &WorkloadRecords,
        undisrupted_records: &WorkloadRecords,
        has_unequal_paths: bool,
    ) -> LatencyReport {
        LatencyReport::new(&LatencyInput {
            timeline: &Timeline::new(&Phases::default()),
            records,
            undisrupted_records,
            has_lasting_streams: true,
            has_unequal_paths,
        })
    }

    /// Takes each exchange's flow index and latency.
    fn create_records(idle: &[(usize, u64)], loaded: &[(usize, u64)]) -> WorkloadRecords {
        let timeline = Timeline::new(&Phases::default());
        let mut records = WorkloadRecords::default();
        for (start_time, samples) in [(timeline.idle.start, idle), (timeline.loaded.start, loaded)]
        {
            let exchanges = samples
                .iter()
                .map(|&(flow_index, ms)| create_exchange(flow_index, start_time, ms));
            records.exchanges.extend(exchanges);
        }
        records
    }

    #[test]
    fn slow_idle_tail_and_long_path_do_not_lower_the_excess() {
        let idle = [(0, 125), (0, 125), (0, 1000), (1, 500)];
        let records = create_records(&idle, &[(0, 375), (1, 500)]);
        let latencies = create_report(&records, &records, false).completion;
        assert_eq!(latencies.added_p99_ms, -500.0);
        assert_eq!(latencies.excess_p99_ms, 250.0);
    }

    #[test]
    fn excess_includes_the_exchanges_that_a_fault_hit() {
        let undisrupted = create_records(&[(0, 125)], &[(0, 250)]);
        let mut records = create_records(&[(0, 125)], &[(0, 250), (0, 2000)]);
        let latencies = create_report(&records, &undisrupted, false).completion;
        assert_eq!(latencies.excess_p99_ms, 1875.0);
        assert_eq!(latencies.scheduled_ms.max, 2000.0);
        assert_eq!(latencies.undisrupted_excess_p99_ms, 125.0);
        assert_eq!(latencies.added_p99_ms, 125.0);
        records.exchanges[2].timing = None;
        let report = create_report(&records, &undisrupted, false);
        assert_eq!(report.failed_count, 1);
        assert_eq!(report.completion.excess_p99_ms, f64::INFINITY);
    }

    #[test]
    fn slow_first_answer_does_not_hide_a_queue() {
        let records = create_records(&[(0, 250), (0, 125)], &[(0, 250)]);
        let report = create_report(&records, &records, false);
        assert_eq!(report.completion.added_p99_ms, 125.0);
    }

    #[test]
    fn long_path_does_not_hide_a_queue_on_a_short_one() {
        let records = create_records(&[(0, 500), (1, 125)], &[(0, 500), (1, 250)]);
        let compute_added_p99 = |records: &WorkloadRecords, has_unequal_paths| {
            create_report(records, records, has_unequal_paths)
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
