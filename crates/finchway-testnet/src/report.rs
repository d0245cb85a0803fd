//! Computes a run's results from its records, and writes them as JSON, HTML and text.

mod bulk;
mod capacity;
mod change;
mod check;
mod comparison;
mod html;
mod latency;
mod network;
mod plot;
mod propagation;
mod queue;
mod recovery;
mod resource;
mod stalls;
mod table;
mod target;
mod values;

use std::fs;
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::experiment::Experiment;
use crate::records::Records;
pub(crate) use check::{INTEGRITY_CHECK_NAMES, check_correctness};
pub use comparison::{PlotArguments, print_latency_plot};
use values::FORMAT_VERSION;
pub(crate) use values::Report;

impl Report {
    pub fn new(experiment: &Experiment, records: &Records) -> Result<Self> {
        let mut report = Self::compute_values(experiment, records);
        report.checks = target::run_checks(&report, records)?;
        report.passed = report.checks.iter().all(|check| check.passed);
        Ok(report)
    }
}

/// Writes the report's files, prints its summary, and returns failure if a check failed.
pub(crate) fn publish_report(
    experiment: &Experiment,
    records: &Records,
    output_directory: &Path,
) -> Result<ExitCode> {
    let report = Report::new(experiment, records)?;
    let mut files = vec![
        ("report.json", serde_json::to_string_pretty(&report)?),
        ("report.html", html::render_page(&report, records)?),
    ];
    // The shares of a run on several machines already hold its records, far more compactly.
    if experiment.machine_count.is_none() {
        let file = RecordsFile {
            version: FORMAT_VERSION,
            records,
        };
        files.push(("records.json", serde_json::to_string(&file)?));
    }
    for (file_name, content) in files {
        let path = output_directory.join(file_name);
        fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))?;
    }
    let mut stdout = io::stdout().lock();
    writeln!(
        stdout,
        "{}: {}\n",
        experiment.name,
        experiment.format_variant()
    )?;
    write!(stdout, "{}", table::format_summary(&report))?;
    writeln!(
        stdout,
        "Report: {}",
        output_directory.join("report.html").display()
    )?;
    Ok(if report.passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

#[derive(Serialize)]
struct RecordsFile<'a> {
    version: u32,
    #[serde(flatten)]
    records: &'a Records,
}
