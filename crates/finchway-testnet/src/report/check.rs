//! Decides whether a run passed.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Serialize;
use serde_json::Value;

use super::Report;
use super::table::format_number;
use crate::history::HistoryReport;
use crate::records::Records;
use crate::scenario::Target;

/// The bound of promise P3.
pub const MAX_ADDED_LATENCY_MS: f64 = 50.0;
/// The bound of promise P4.
const MAX_PROGRESS_GAP_MS: f64 = 1000.0;

const HISTORY_LIMITS: [(&str, f64); 8] = [
    ("history.teardown.max_ms", 5000.0),
    ("history.recovery_after_kill.max_ms", 1000.0),
    ("history.recovery_after_timeout.max_ms", 5000.0),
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

/// How a reset appears to a reader, to a writer, and in a SOCKS reply. An end of file is none.
const RESET_MESSAGES: [&str; 3] = [
    "Connection reset",
    "Broken pipe",
    "General SOCKS server failure",
];

const MAX_LISTED_VIOLATIONS: usize = 10;

/// Beyond these bounds the run was short of CPU, and its figures describe the machine.
const EMULATION_LIMITS: [(&str, f64); 3] = [
    ("emulation.generator_lateness_p99_ms", 10.0),
    ("emulation.delay_line_lateness_p99_ms", 4.0),
    ("emulation.delay_line_drop_count", 0.0),
];

#[derive(Debug, Serialize)]
pub struct Check {
    pub name: String,
    pub passed: bool,
    pub detail: String,
}

impl Check {
    /// Creates a check that passes if `violations` is empty.
    pub fn from_violations(name: &str, violations: impl IntoIterator<Item = String>) -> Self {
        let mut violations = Vec::from_iter(violations);
        if violations.len() > MAX_LISTED_VIOLATIONS {
            let omitted_count = violations.drain(MAX_LISTED_VIOLATIONS..).len();
            violations.push(format!("and {omitted_count} more"));
        }
        Self {
            name: name.to_owned(),
            passed: violations.is_empty(),
            detail: violations.join("; "),
        }
    }
}

/// Returns the checks that do not depend on timing.
pub fn check_correctness(records: &Records, history: Option<&HistoryReport>) -> Vec<Check> {
    let corruptions = records
        .workloads
        .iter()
        .filter(|(_, workload)| workload.corrupt_stream_count > 0);
    let errors = list_stream_errors(
        records,
        history.map_or(0, |history| history.lost_stream_count),
    );
    let mut checks = vec![
        Check::from_violations(
            "every received byte is correct",
            corruptions.map(|(name, workload)| {
                format!("{} streams of {name}", workload.corrupt_stream_count)
            }),
        ),
        Check::from_violations("no stream fails", errors),
        Check::from_violations("no daemon exits", records.daemon_failures.iter().cloned()),
    ];
    if let Some(HistoryReport { integrity, .. }) = history {
        checks.extend([
            Check::from_violations(
                "P1: cells arrive in order, once and unaltered",
                integrity.cell_violations.clone(),
            ),
            Check::from_violations(
                "P2: no acknowledged byte is lost or repeated",
                integrity.stream_violations.clone(),
            ),
        ]);
    }
    checks
}

/// Returns the errors that the applications saw, except for one reset per lost stream.
fn list_stream_errors(records: &Records, mut lost_stream_count: u64) -> Vec<String> {
    let mut errors = Vec::new();
    for (name, workload) in &records.workloads {
        for (error, &count) in &workload.errors {
            let is_reset = RESET_MESSAGES.iter().any(|message| error.contains(message));
            let expected_count = if is_reset {
                count.min(lost_stream_count)
            } else {
                0
            };
            lost_stream_count -= expected_count;
            errors.extend(
                (count > expected_count)
                    .then(|| format!("{} of {name}: {error}", count - expected_count)),
            );
        }
    }
    errors
}

pub(super) fn run_checks(report: &Report, records: &Records) -> Result<Vec<Check>> {
    let mut checks = check_correctness(records, report.history.as_ref());
    checks.extend(super::network::check_shares(report, records));
    let values = serde_json::to_value(report)?;
    let targets = list_targets(report);
    checks.extend(
        targets
            .iter()
            .filter_map(|(path, target)| check_target(path, target, &values)),
    );
    Ok(checks)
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
    Some(Check {
        name: format!("{label}{path}{divisor} {bounds}"),
        passed: value.as_ref().is_ok_and(|value| range.contains(value)),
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
