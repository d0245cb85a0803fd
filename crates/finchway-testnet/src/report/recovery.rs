//! When a network is back in the state that it had before its first change.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::latency::{get_completion_ms, select_exchanges};
use crate::records::{GOODPUT_INTERVAL, Records, WorkloadRecords};
use crate::scenario::{Scenario, Workload};
use crate::statistics::{Distribution, compute_exceedance_probability};
use crate::timeline::Timeline;

const RECOVERED_GOODPUT_SHARE: f64 = 0.9;
const RECOVERED_P99_MARGIN_MS: f64 = 10.0;
/// Goodput is averaged over this time, which spans several of a rate controller's probes. A
/// condition that holds for less than this at the end of a period does not count as recovered.
const WINDOW: Duration = Duration::from_secs(5);
/// Slow exchanges count only if an unchanged network would give as many with less than this
/// probability. The p99 of a few hundred exchanges varies by far more than its margin.
const SIGNIFICANCE_LEVEL: f64 = 0.001;
/// An exchange that takes this multiple of the slowest earlier one is no noise, and always counts.
const OUTLIER_FACTOR: f64 = 2.0;

/// The time from a change until a condition holds for the rest of its period.
///
/// A value is infinite if that never happens, and NaN if no workload can show the condition.
#[derive(Debug, Serialize)]
pub struct RecoveryReport {
    /// The longest of the other three.
    pub recovery_seconds: f64,
    /// Goodput is at least 90% of the earlier one.
    pub goodput_recovery_seconds: f64,
    /// The p99 of every workload is within 10 ms of its earlier one, as far as its samples can show.
    pub p99_recovery_seconds: f64,
    /// Every new stream is admitted.
    pub admission_recovery_seconds: f64,
}

impl RecoveryReport {
    /// `period` lasts from one change to the next, or to the end of the loaded phase.
    pub fn new(scenario: &Scenario, records: &Records, period: &Range<Duration>) -> Self {
        let timeline = Timeline::new(&scenario.phases);
        // A workload beside the relays is cross traffic, unless the whole scenario is a control.
        let is_control = scenario.workloads.iter().all(|workload| workload.direct);
        let workloads = scenario.workloads.iter();
        let workloads: Vec<_> = workloads
            .filter(|workload| is_control || !workload.direct)
            .map(|workload| (workload, &records.workloads[&workload.name]))
            .collect();
        let baseline = find_baseline_period(scenario, &timeline);
        let mut lasting_workloads = workloads.clone();
        lasting_workloads.retain(|(workload, _)| {
            let active_period = timeline.get_active_period(workload);
            active_period.start < baseline.end && active_period.end >= period.end
        });
        let p99_recoveries = lasting_workloads.iter().filter_map(|(_, records)| {
            let earlier_ms = measure_earlier_latency(records, &baseline);
            (earlier_ms.sample_count > 0).then(|| {
                let outlier_ms = OUTLIER_FACTOR * earlier_ms.max;
                measure_p99_recovery(records, earlier_ms, period)
                    .max(measure_latency_recovery(records, outlier_ms, period))
            })
        });
        let [goodput_seconds, p99_seconds, admission_seconds] = [
            measure_goodput_recovery(&lasting_workloads, &baseline, period),
            p99_recoveries.fold(f64::NAN, f64::max),
            measure_admission_recovery(&workloads, period),
        ]
        .map(|seconds| {
            let latest_time = (period.end - period.start).saturating_sub(WINDOW);
            match seconds > latest_time.as_secs_f64() {
                true => f64::INFINITY,
                false => seconds,
            }
        });
        Self {
            recovery_seconds: goodput_seconds.max(p99_seconds).max(admission_seconds),
            goodput_recovery_seconds: goodput_seconds,
            p99_recovery_seconds: p99_seconds,
            admission_recovery_seconds: admission_seconds,
        }
    }
}

/// Returns the time under an unchanged load before the first change. Changes that precede all load
/// only set the network up.
fn find_baseline_period(scenario: &Scenario, timeline: &Timeline) -> Range<Duration> {
    let change_times = scenario.changes.iter();
    let change_times = change_times.map(|change| timeline.resolve_offset(change.at));
    let mut later_times = change_times.filter(|&time| time > timeline.warm_up.start);
    let end = later_times.next().unwrap_or(timeline.warm_up.start);
    let workloads = scenario.workloads.iter();
    let start_times = workloads.map(|workload| timeline.get_active_period(workload).start);
    let start = start_times.filter(|&time| time < end).max();
    start.unwrap_or(end)..end
}

/// Omits the exchanges that were still in flight at the change, which it may have delayed.
fn measure_earlier_latency(records: &WorkloadRecords, baseline: &Range<Duration>) -> Distribution {
    // The start of the load delays exchanges, which would lower the bar.
    let start = baseline.start + WINDOW.min((baseline.end - baseline.start) / 2);
    select_exchanges(records, &(start..baseline.end))
        .filter(|exchange| (exchange.timing).is_some_and(|timing| timing.end_time <= baseline.end))
        .map(get_completion_ms)
        .collect()
}

/// Returns the time after which no span of at least one `WINDOW` has significantly many exchanges
/// above the earlier p99 and its margin. Up to 1% of the exchanges of `period` never count.
fn measure_p99_recovery(
    records: &WorkloadRecords,
    earlier_ms: Distribution,
    period: &Range<Duration>,
) -> f64 {
    let mut exchanges = Vec::from_iter(select_exchanges(records, period));
    exchanges.sort_by_key(|exchange| exchange.scheduled_time);
    let is_slow = |index: &usize| {
        get_completion_ms(exchanges[*index]) > earlier_ms.p99 + RECOVERED_P99_MARGIN_MS
    };
    let slow_indices = Vec::from_iter((0..exchanges.len()).filter(is_slow));
    let window_share = WINDOW.div_duration_f64(period.end - period.start).min(1.0);
    let min_span_length = (exchanges.len() as f64 * window_share) as usize;
    let has_significant_span = |slow_indices: &[usize]| {
        let mut spans = slow_indices.iter().zip(1..).skip(exchanges.len() / 100);
        spans.any(|(last_index, slow_count)| {
            let span_length = min_span_length.max(last_index + 1 - slow_indices[0]);
            compute_exceedance_probability(earlier_ms.sample_count, span_length, slow_count)
                < SIGNIFICANCE_LEVEL
        })
    };
    let Some(start) =
        (0..slow_indices.len()).rfind(|&start| has_significant_span(&slow_indices[start..]))
    else {
        return 0.0;
    };
    // The slow exchanges that follow without a gap belong to the same episode.
    let episode = (slow_indices[start]..exchanges.len()).take_while(is_slow);
    let last_index = episode
        .last()
        .expect("the span starts with a slow exchange");
    (exchanges[last_index].scheduled_time - period.start).as_secs_f64()
}

/// Scans backward from the end of `period` until over 1% of the exchanges exceed `limit_ms`.
pub fn measure_latency_recovery(
    records: &WorkloadRecords,
    limit_ms: f64,
    period: &Range<Duration>,
) -> f64 {
    let tolerated_count = select_exchanges(records, period).count() / 100;
    let slow_exchanges =
        select_exchanges(records, period).filter(|exchange| get_completion_ms(exchange) > limit_ms);
    let mut offsets: Vec<_> = slow_exchanges
        .map(|exchange| exchange.scheduled_time - period.start)
        .collect();
    offsets.sort_unstable();
    offsets
        .iter()
        .nth_back(tolerated_count)
        .map_or(0.0, Duration::as_secs_f64)
}

/// Returns the start of the first window from which all windows in `period` have the earlier goodput.
fn measure_goodput_recovery(
    workloads: &[(&Workload, &WorkloadRecords)],
    baseline: &Range<Duration>,
    period: &Range<Duration>,
) -> f64 {
    // The first half may include the transfers' start, which would lower the bar.
    let settled_baseline = (baseline.start + baseline.end) / 2..baseline.end;
    let min_goodput = RECOVERED_GOODPUT_SHARE * compute_goodput(workloads, &settled_baseline);
    if min_goodput.is_nan() || min_goodput == 0.0 {
        return f64::NAN;
    }
    let window = WINDOW.min(period.end - period.start);
    let offsets = (0..).map(|index| GOODPUT_INTERVAL * index);
    let last_low_offset = offsets
        .take_while(|&offset| period.start + offset + window <= period.end)
        .filter(|&offset| {
            let start = period.start + offset;
            compute_goodput(workloads, &(start..start + window)) < min_goodput
        })
        .last();
    last_low_offset.map_or(0.0, |offset| (offset + GOODPUT_INTERVAL).as_secs_f64())
}

/// Returns the bulk bytes per interval. Without bulk, the load is fixed by its schedule, and the
/// result is the share of the exchanges of `period` that completed within one `WINDOW`.
fn compute_goodput(workloads: &[(&Workload, &WorkloadRecords)], period: &Range<Duration>) -> f64 {
    let records = workloads.iter().map(|(_, records)| records);
    if workloads
        .iter()
        .any(|(workload, _)| workload.kind.is_bulk())
    {
        let [start, end] = [period.start, period.end].map(|t| t.div_duration_f64(GOODPUT_INTERVAL));
        let indices = start.ceil() as usize..end as usize;
        let byte_counts = records.flat_map(|records| {
            let byte_counts = records.bytes_per_interval.iter();
            byte_counts.take(indices.end).skip(indices.start)
        });
        return byte_counts.sum::<u64>() as f64 / indices.len() as f64;
    }
    let exchanges = Vec::from_iter(records.flat_map(|records| select_exchanges(records, period)));
    let completed = exchanges.iter().filter(|exchange| {
        (exchange.timing).is_some_and(|timing| timing.end_time <= exchange.scheduled_time + WINDOW)
    });
    completed.count() as f64 / exchanges.len() as f64
}

/// Returns the time of the last stream in `period` that was refused, or that a fetch opened in vain.
fn measure_admission_recovery(
    workloads: &[(&Workload, &WorkloadRecords)],
    period: &Range<Duration>,
) -> f64 {
    let mut seconds = f64::NAN;
    for (workload, records) in workloads {
        if (records.connections.iter()).any(|connection| period.contains(&connection.time)) {
            seconds = seconds.max(0.0);
        }
        let failed_fetch_times = select_exchanges(records, period)
            .filter(|exchange| !workload.kind.has_lasting_streams() && exchange.timing.is_none())
            .map(|exchange| exchange.scheduled_time);
        let failure_times = failed_fetch_times.chain(records.failed_open_times.iter().copied());
        if let Some(time) = failure_times.filter(|time| period.contains(time)).max() {
            seconds = seconds.max((time - period.start).as_secs_f64());
        }
    }
    seconds
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::records::{Exchange, ExchangeTiming};

    /// The changes are at seconds 10 and 20 of the run, which ends at second 60.
    const SCENARIO: &str = r#"
        phases = { setup = "0 s", bare = "0 s", idle = "0 s", warm_up = "0 s", loaded = "60 s" }
        changes = [{ at = "0 s", node = "a" }, { at = "10 s", node = "a" }, { at = "20 s", node = "a" }]
        workloads = [{ name = "chat" }, { name = "download", kind = "download" }]
    "#;

    /// Each argument is the second until which its condition is violated, from the first change on.
    fn create_records(half_goodput_end: u64, delay_end: u64, refusal_end: u64) -> Records {
        let (mut chat, mut download) = (WorkloadRecords::default(), WorkloadRecords::default());
        for index in 0..120 {
            let time = GOODPUT_INTERVAL * index;
            let is_before = |end| (10..end).contains(&time.as_secs());
            let byte_count = if is_before(half_goodput_end) { 50 } else { 100 };
            download.bytes_per_interval.push(byte_count);
            let latency_ms = if is_before(delay_end) { 111 } else { 100 };
            let end_time = time + Duration::from_millis(latency_ms);
            chat.exchanges.push(Exchange {
                flow_index: 0,
                scheduled_time: time,
                timing: Some(ExchangeTiming {
                    start_time: time,
                    first_byte_time: end_time,
                    end_time,
                }),
            });
            (chat.failed_open_times).extend(is_before(refusal_end).then_some(time));
        }
        Records {
            workloads: [("chat".into(), chat), ("download".into(), download)].into(),
            ..Records::default()
        }
    }

    fn measure_recovery(scenario: &Scenario, records: &Records) -> [f64; 4] {
        let period = Duration::from_secs(20)..Duration::from_secs(60);
        let report = RecoveryReport::new(scenario, records, &period);
        [
            report.goodput_recovery_seconds,
            report.p99_recovery_seconds,
            report.admission_recovery_seconds,
            report.recovery_seconds,
        ]
    }

    #[test]
    fn recovery_needs_goodput_p99_and_admission_until_the_end() {
        const NEVER: f64 = f64::INFINITY;
        let scenario = toml::from_str(SCENARIO).unwrap();
        for (records, expected) in [
            // A window may contain 1 s at half the goodput.
            (create_records(30, 20, 21), [9.0, 0.0, 0.5, 9.0]),
            (create_records(20, 30, 35), [0.0, 9.5, 14.5, 14.5]),
            (create_records(60, 20, 21), [NEVER, 0.0, 0.5, NEVER]),
            (create_records(20, 60, 60), [0.0, NEVER, NEVER, NEVER]),
        ] {
            assert_eq!(measure_recovery(&scenario, &records), expected);
        }
    }

    /// Returns the p99 recovery of exchanges at `rate` per second, whose delays have an exponential
    /// tail. They gain `added_ms` from the second change until `added_end` seconds.
    fn measure_noisy_recovery(seed: u64, rate: u32, added_ms: f64, added_end: f64) -> f64 {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut records = create_records(20, 20, 20);
        let create_exchange = |index| {
            let time = Duration::from_secs(1) * index / rate;
            let is_slow = (20.0..added_end).contains(&time.as_secs_f64());
            let latency_ms = 100.0 - 20.0 * rng.random_range(1e-9..1.0_f64).ln()
                + if is_slow { added_ms } else { 0.0 };
            let end_time = time + Duration::from_secs_f64(latency_ms / 1000.0);
            Exchange {
                flow_index: 0,
                scheduled_time: time,
                timing: Some(ExchangeTiming {
                    start_time: time,
                    first_byte_time: end_time,
                    end_time,
                }),
            }
        };
        records.workloads.get_mut("chat").unwrap().exchanges =
            (0..60 * rate).map(create_exchange).collect();
        measure_recovery(&toml::from_str(SCENARIO).unwrap(), &records)[1]
    }

    #[test]
    fn unchanged_latency_counts_as_recovered_with_few_or_many_exchanges() {
        for rate in [1, 20, 200] {
            let false_alarms =
                (0..200).filter(|&seed| measure_noisy_recovery(seed, rate, 0.0, 0.0) > 10.0);
            let count = false_alarms.count();
            assert!(count <= 2, "{count} of 200 at {rate} exchanges a second");
        }
    }

    #[test]
    fn added_latency_is_timed_with_few_or_many_exchanges() {
        for (rate, added_ms) in [(1, 170.0), (20, 100.0), (200, 80.0)] {
            let misses = (0..100).filter(|&seed| {
                !(10.0..20.0).contains(&measure_noisy_recovery(seed, rate, added_ms, 35.0))
            });
            let count = misses.count();
            assert!(count <= 10, "{count} of 100 at {rate} exchanges a second");
        }
    }

    #[test]
    fn rare_but_long_delays_prevent_the_recovery() {
        let mut records = create_records(20, 20, 20);
        let exchanges = &mut records.workloads.get_mut("chat").unwrap().exchanges;
        for exchange in exchanges[50..].iter_mut().step_by(33) {
            exchange.timing.as_mut().unwrap().end_time += Duration::from_secs(2);
        }
        let recovery = measure_recovery(&toml::from_str(SCENARIO).unwrap(), &records);
        assert_eq!(recovery[1], f64::INFINITY);
    }

    #[test]
    fn relapse_postpones_the_recovery() {
        let mut records = create_records(20, 20, 20);
        records
            .workloads
            .get_mut("download")
            .unwrap()
            .bytes_per_interval[80..90]
            .fill(0);
        let [goodput_seconds, ..] = measure_recovery(&toml::from_str(SCENARIO).unwrap(), &records);
        assert_eq!(goodput_seconds, 24.5);
    }

    #[test]
    fn goodput_without_bulk_is_that_of_the_scheduled_exchanges() {
        let mut scenario: Scenario = toml::from_str(SCENARIO).unwrap();
        scenario.workloads.pop();
        let mut records = create_records(20, 20, 20);
        for exchange in &mut records.workloads.get_mut("chat").unwrap().exchanges[20..60] {
            exchange.timing = None;
        }
        assert_eq!(measure_recovery(&scenario, &records)[0], 9.5);
    }
}
