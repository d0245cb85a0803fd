//! The checks that do not depend on timing.

use serde::Serialize;

use crate::history::HistoryReport;
use crate::records::{Records, is_reset_message};

/// The bound of promise P3.
pub const MAX_ADDED_LATENCY_MS: f64 = 50.0;

const PAYLOAD_CHECK_NAME: &str = "every received byte is correct";
const RESET_CHECK_NAME: &str = "no open stream is reset";
const DAEMON_CHECK_NAME: &str = "no daemon exits";
const CELL_CHECK_NAME: &str = "P1: cells arrive in order, once and unaltered";
const RESUME_CHECK_NAME: &str = "P2: no acknowledged byte is lost or repeated";
/// The checks whose failure no known bug excuses.
pub const INTEGRITY_CHECK_NAMES: [&str; 5] = [
    PAYLOAD_CHECK_NAME,
    RESET_CHECK_NAME,
    DAEMON_CHECK_NAME,
    CELL_CHECK_NAME,
    RESUME_CHECK_NAME,
];

const MAX_LISTED_VIOLATIONS: usize = 10;

#[derive(Debug, Serialize)]
pub struct Check {
    pub name: String,
    pub passed: bool,
    /// `false` if the run had nothing to check. `passed` is then `true`.
    pub is_applicable: bool,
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
            is_applicable: true,
            detail: violations.join("; "),
        }
    }
}

pub fn check_correctness(records: &Records, history: Option<&HistoryReport>) -> Vec<Check> {
    let corruptions = records
        .workloads
        .iter()
        .filter(|(_, workload)| workload.corrupt_stream_count > 0);
    let errors = list_stream_errors(records, history);
    let resets = (errors.iter()).filter(|error| is_reset_message(error));
    let mut checks = vec![
        Check::from_violations(
            PAYLOAD_CHECK_NAME,
            corruptions.map(|(name, workload)| {
                format!("{} streams of {name}", workload.corrupt_stream_count)
            }),
        ),
        Check::from_violations("no stream fails", errors.clone()),
        Check::from_violations(RESET_CHECK_NAME, resets.cloned()),
        Check::from_violations(DAEMON_CHECK_NAME, records.daemon_failures.iter().cloned()),
    ];
    if let Some(HistoryReport { integrity, .. }) = history {
        checks.extend([
            Check::from_violations(CELL_CHECK_NAME, integrity.cell_violations.clone()),
            Check {
                is_applicable: integrity.verified_resume_count > 0
                    || !integrity.stream_violations.is_empty(),
                ..Check::from_violations(RESUME_CHECK_NAME, integrity.stream_violations.clone())
            },
        ]);
    }
    checks
}

/// Returns the errors that the applications saw, except for the reset of each lost stream.
fn list_stream_errors(records: &Records, history: Option<&HistoryReport>) -> Vec<String> {
    let mut errors = Vec::new();
    for (name, workload) in &records.workloads {
        let mut counts = workload.errors.clone();
        let resets = history.map_or(&workload.resets, |history| {
            &history.unexplained_resets[name]
        });
        for reset in resets {
            *counts.entry(reset.message.clone()).or_default() += 1;
        }
        errors.extend(
            counts
                .iter()
                .map(|(error, count)| format!("{count} of {name}: {error}")),
        );
    }
    errors
}
