//! Decides whether a run passed.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Serialize;
use serde_json::Value;

use super::Report;
use super::table::format_number;
use crate::records::Records;
use crate::scenario::{Scenario, Target, WorkloadKind};

/// The bound of promise P3.
pub const MAX_ADDED_LATENCY_MS: f64 = 50.0;
/// The bound of promise P4.
const MAX_PROGRESS_GAP_MS: f64 = 1000.0;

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
        let violations = Vec::from_iter(violations);
        Self {
            name: name.to_owned(),
            passed: violations.is_empty(),
            detail: violations.join("; "),
        }
    }
}

/// Returns the checks that do not depend on timing.
pub fn check_correctness(records: &Records) -> Vec<Check> {
    let workloads = records.workloads.iter();
    let corruptions = workloads
        .clone()
        .filter(|(_, workload)| workload.corrupt_stream_count > 0);
    let errors = workloads.flat_map(|(name, workload)| {
        workload
            .errors
            .iter()
            .map(move |(error, count)| format!("{count} of {name}: {error}"))
    });
    vec![
        Check::from_violations(
            "every received byte is correct",
            corruptions.map(|(name, workload)| {
                format!("{} streams of {name}", workload.corrupt_stream_count)
            }),
        ),
        Check::from_violations("no stream fails", errors),
        Check::from_violations("no daemon exits", records.daemon_failures.iter().cloned()),
    ]
}

pub(super) fn run_checks(report: &Report, records: &Records) -> Result<Vec<Check>> {
    let mut checks = check_correctness(records);
    let values = serde_json::to_value(report)?;
    let targets = list_targets(&report.experiment.scenario);
    checks.extend(
        targets
            .iter()
            .filter_map(|(path, target)| check_target(path, target, &values)),
    );
    Ok(checks)
}

/// Returns the default targets, overridden and extended by the scenario's.
fn list_targets(scenario: &Scenario) -> BTreeMap<String, Target> {
    let relayed_workloads = scenario
        .workloads
        .iter()
        .filter(|workload| !workload.direct);
    let promises = relayed_workloads.filter_map(|workload| match workload.kind {
        WorkloadKind::Fetch => None,
        WorkloadKind::Interactive => Some((
            format!("latency.{}.added_p99_ms", workload.name),
            MAX_ADDED_LATENCY_MS,
        )),
        _ => Some((
            format!("bulk.{}.longest_gap_ms", workload.name),
            MAX_PROGRESS_GAP_MS,
        )),
    });
    promises
        .chain(EMULATION_LIMITS.map(|(path, max)| (path.to_owned(), max)))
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
    Some(Check {
        name: format!("{path}{divisor} {bounds}"),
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
