//! The checks that do not depend on timing.

use serde::Serialize;

use crate::history::HistoryReport;
use crate::records::Records;

/// The bound of promise P3.
pub const MAX_ADDED_LATENCY_MS: f64 = 50.0;
/// How a reset appears to a reader, to a writer, and in a SOCKS reply. An end of file is none.
const RESET_MESSAGES: [&str; 3] = ["Connection reset", "Broken pipe", "General failure"];

const PAYLOAD_CHECK_NAME: &str = "every received byte is correct";
const DAEMON_CHECK_NAME: &str = "no daemon exits";
const CELL_CHECK_NAME: &str = "P1: cells arrive in order, once and unaltered";
const RESUME_CHECK_NAME: &str = "P2: no acknowledged byte is lost or repeated";
/// The checks whose failure no known bug excuses.
pub const INTEGRITY_CHECK_NAMES: [&str; 4] = [
    PAYLOAD_CHECK_NAME,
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
    let errors = list_stream_errors(
        records,
        history.map_or(0, |history| history.lost_stream_count),
    );
    let mut checks = vec![
        Check::from_violations(
            PAYLOAD_CHECK_NAME,
            corruptions.map(|(name, workload)| {
                format!("{} streams of {name}", workload.corrupt_stream_count)
            }),
        ),
        Check::from_violations("no stream fails", errors),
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
