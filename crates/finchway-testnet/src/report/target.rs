//! Checks a report's values against the promises and the scenario's targets.

use std::collections::BTreeMap;

use anyhow::Result;
use serde_json::Value;

use super::check::{Check, MAX_ADDED_LATENCY_MS, check_correctness};
use super::values::Report;
use crate::records::Records;
use crate::scenario::Target;
use crate::table::format_number;

/// The bound of promise P4.
const MAX_PROGRESS_GAP_MS: f64 = 1000.0;

const HISTORY_LIMITS: [(&str, f64); 9] = [
    ("history.teardown.max_ms", 5000.0),
    ("history.recovery_after_kill.max_ms", 1000.0),
    ("history.recovery_after_timeout.max_ms", 5000.0),
    ("history.recovery_without_fault.max_ms", 5000.0),
    ("history.unresumed_stream_count", 0.0),
    ("history.false_teardown_count", 0.0),
    ("history.write_wait.max_ms", MAX_PROGRESS_GAP_MS),
    ("history.admission_delay.max_ms", 1000.0),
    ("history.refusal_delay_p99_ms", 10.0),
];

/// The promise that a target belongs to, by a part of its path.
const PROMISE_LABELS: [(&str, &str); 8] = [
    ("history.teardown", "P2: "),
    ("history.unresumed", "P2: "),
    ("history.recovery", "P2: "),
    (".added_p99_ms", "P3: "),
    (".longest_gap_ms", "P4: "),
    ("history.write_wait", "P4: "),
    ("history.admission_delay", "P5: "),
    ("history.refusal_delay", "P5: "),
];

/// Beyond these bounds the run was short of CPU, and its figures describe the machine.
const EMULATION_LIMITS: [(&str, f64); 3] = [
    ("emulation.generator_lateness_p99_ms", 10.0),
    ("emulation.delay_line_lateness_p99_ms", 4.0),
    ("emulation.delay_line_drop_count", 0.0),
];

/// A target whose path starts with the first string has nothing to check if the second's value is 0.
const TARGET_PRECONDITIONS: [(&str, &str); 7] = [
    ("history.teardown.", "history.teardown.max_ms"),
    (
        "history.recovery_after_kill.",
        "history.recovery_after_kill.max_ms",
    ),
    (
        "history.recovery_after_timeout.",
        "history.recovery_after_timeout.max_ms",
    ),
    ("history.recovery_without_fault.", "history.fault_count"),
    ("history.unresumed_", "history.fault_count"),
    ("history.refusal_delay_", "history.refusal_count"),
    (
        "emulation.delay_line_",
        "emulation.delay_line_lateness_p99_ms",
    ),
];

pub(super) fn run_checks(report: &Report, records: &Records) -> Result<Vec<Check>> {
    let mut checks = check_correctness(records, report.history.as_ref());
    checks.extend(check_shares(report, records));
    let values = serde_json::to_value(report)?;
    let targets = list_targets(report);
    checks.extend(
        targets
            .iter()
            .filter_map(|(path, target)| check_target(path, target, &values)),
    );
    Ok(checks)
}

fn check_shares(report: &Report, records: &Records) -> Option<Check> {
    let missing_count = report
        .experiment
        .machine_count?
        .saturating_sub(records.machines.len() + records.recovered_machine_count);
    let violation = (missing_count > 0).then(|| format!("{missing_count} files are missing"));
    Some(Check::from_violations(
        "the records of every machine are merged",
        violation,
    ))
}

/// Returns the default targets, overridden and extended by the scenario's.
fn list_targets(report: &Report) -> BTreeMap<String, Target> {
    let scenario = &report.experiment.scenario;
    let history_limits = report.history.iter().flat_map(|_| HISTORY_LIMITS);
    let latency_limits = report
        .low_rate_workloads
        .iter()
        .map(|name| (format!("latency.{name}.added_p99_ms"), MAX_ADDED_LATENCY_MS));
    let progress_limits = report
        .bulk_workloads
        .iter()
        .map(|name| (format!("bulk.{name}.longest_gap_ms"), MAX_PROGRESS_GAP_MS));
    let has_bare_path = !scenario.phases.bare.as_duration().is_zero();
    latency_limits
        .chain(progress_limits)
        .chain(
            history_limits
                .chain(EMULATION_LIMITS)
                .map(|(path, max)| (path.to_owned(), max)),
        )
        .map(|(path, max)| {
            (
                path,
                Target {
                    max: Some(max),
                    ..Target::default()
                },
            )
        })
        .chain(scenario.targets.clone())
        // A run may omit the bare phase to save time.
        .filter(|(path, _)| has_bare_path || !path.ends_with(".idle_over_bare_p50_ms"))
        .collect()
}

/// Returns `None` for a target without bounds, which is how a scenario disables a default.
fn check_target(path: &str, target: &Target, values: &Value) -> Option<Check> {
    let bounds = match (target.min, target.max) {
        (None, None) => return None,
        (Some(min), None) => format!(">= {min}"),
        (None, Some(max)) => format!("<= {max}"),
        (Some(min), Some(max)) => format!("from {min} to {max}"),
    };
    let divisor_path = target.relative_to.as_deref();
    let value = get_value(values, path).and_then(|value| {
        Ok(value / divisor_path.map_or(Ok(1.0), |path| get_value(values, path))?)
    });
    let range = target.min.unwrap_or(f64::MIN)..=target.max.unwrap_or(f64::MAX);
    let divisor = divisor_path
        .map(|path| format!(" / {path}"))
        .unwrap_or_default();
    let label = PROMISE_LABELS
        .iter()
        .find(|(part, _)| path.contains(part))
        .map_or("", |(_, label)| label);
    let passed = value.as_ref().is_ok_and(|value| range.contains(value));
    let is_vacuous = TARGET_PRECONDITIONS.iter().any(|(prefix, count_path)| {
        path.starts_with(prefix) && get_value(values, count_path) == Ok(0.0)
    });
    Some(Check {
        is_applicable: !(passed && is_vacuous),
        name: format!("{label}{path}{divisor} {bounds}"),
        passed,
        detail: value.map_or_else(|error| error, format_number),
    })
}

fn get_value(values: &Value, path: &str) -> Result<f64, String> {
    match values.pointer(&format!("/{}", path.replace('.', "/"))) {
        Some(Value::Null) => Err(format!("{path} is infinite or has no samples")),
        value => value
            .and_then(Value::as_f64)
            .ok_or(format!("report.json has no number at {path}")),
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::time::Duration;

    use super::*;
    use crate::experiment::Experiment;
    use crate::records::{Exchange, ExchangeTiming, Transfer, WorkloadRecords};
    use crate::scenario::Scenario;

    /// Returns whether the check whose name contains `name_part` passes.
    fn run_check(file_name: &str, name: &str, workload: WorkloadRecords, name_part: &str) -> bool {
        let directory = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios"));
        let experiment = Experiment {
            scenario: Scenario::load(&directory.join(file_name)).unwrap(),
            ..Experiment::default()
        };
        let mut records = Records::default();
        for other in &experiment.scenario.workloads {
            records.workloads.entry(other.name.clone()).or_default();
        }
        records.workloads.insert(name.to_owned(), workload);
        let mut checks = Report::new(&experiment, &records)
            .unwrap()
            .checks
            .into_iter();
        checks
            .find(|check| check.name.contains(name_part))
            .unwrap()
            .passed
    }

    #[test]
    fn connection_flood_fails_if_every_connection_is_refused() {
        let time = Duration::from_secs(8);
        let exchange = Exchange {
            flow_index: 0,
            scheduled_time: time,
            timing: Some(ExchangeTiming {
                start_time: time,
                first_byte_time: time,
                end_time: time,
            }),
        };
        for (refusal_count, expected) in [(5000, true), (10_000, false)] {
            let flood = WorkloadRecords {
                exchanges: vec![exchange; 10_000],
                refusal_count,
                ..WorkloadRecords::default()
            };
            assert_eq!(
                run_check("connection-flood.toml", "flood", flood, "accepted_count"),
                expected
            );
        }
    }

    #[test]
    fn idle_median_must_be_within_2_ms_of_the_bare_path() {
        // The default bare phase starts at 1 s, and the idle phase at 6 s.
        let create_exchange = |(start_seconds, latency_ms)| {
            let start_time = Duration::from_secs(start_seconds);
            let end_time = start_time + Duration::from_millis(latency_ms);
            Exchange {
                flow_index: 0,
                scheduled_time: start_time,
                timing: Some(ExchangeTiming {
                    start_time,
                    first_byte_time: end_time,
                    end_time,
                }),
            }
        };
        for (idle_ms, expected) in [(126, true), (128, false)] {
            let chat = WorkloadRecords {
                exchanges: [(2, 125), (7, idle_ms)].map(create_exchange).into(),
                ..WorkloadRecords::default()
            };
            let passed = run_check("home-relay.toml", "chat", chat, "idle_over_bare");
            assert_eq!(passed, expected);
        }
    }

    #[test]
    fn download_that_pauses_for_over_a_second_violates_p4() {
        for (gap_ms, expected) in [(1000, true), (1001, false)] {
            let transfers = (0..6).map(|flow_index| Transfer {
                flow_index,
                byte_count: 1,
                longest_gap: Duration::from_millis(if flow_index == 3 { gap_ms } else { 0 }),
                first_byte_time: Some(Duration::ZERO),
            });
            let download = WorkloadRecords {
                transfers: transfers.collect(),
                ..WorkloadRecords::default()
            };
            assert_eq!(
                run_check(
                    "fault-small.toml",
                    "download",
                    download,
                    "P4: bulk.download"
                ),
                expected
            );
        }
    }
}
