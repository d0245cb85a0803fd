//! Reduces a sweep's runs to the median and the worst seed, and compares variants.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::results::{FORMAT_VERSION, RunResult, UNFINISHED_FILE_NAME, read_results};
use crate::statistics::{compute_median, estimate_median_change};
use crate::table::{Table, format_number};

const EXCESS_P99: &str = "Excess p99, ms";
const ADDED_P99: &str = "Added p99, ms";
const GOODPUT: &str = "Mbit/s";

#[derive(Debug, clap::Args)]
pub struct SummarizeArguments {
    /// The output directories or results files of sweeps. The first variant is the baseline
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Shows this number of report.json, by its dotted path, instead of the default columns
    #[arg(long = "metric", value_name = "PATH")]
    metrics: Vec<String>,
    /// Also writes the summary to this file as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

/// The runs that differ only by their seed.
#[derive(Debug, Serialize)]
struct Group<'a> {
    scenario: &'a str,
    kernel: &'a str,
    variant: &'a str,
    run_count: usize,
    failed_run_count: usize,
    metrics: BTreeMap<&'a str, MetricSummary>,
    /// The seeds by the name of the failed check, or by the error.
    failures: BTreeMap<&'a str, Vec<u64>>,
}

#[derive(Debug, Serialize)]
struct MetricSummary {
    median: f64,
    min: f64,
    max: f64,
    /// The median minus the baseline's, then the bounds of its 95% confidence interval.
    change: Option<[f64; 3]>,
}

pub fn summarize_sweeps(arguments: &SummarizeArguments) -> Result<ExitCode> {
    let results = read_results(&arguments.paths)?;
    publish_summary(&results, &arguments.metrics, arguments.json.as_deref())?;
    let exit_code = print_failures(&results)?;
    for path in &arguments.paths {
        let marker_path = match path.is_dir() {
            true => path.join(UNFINISHED_FILE_NAME),
            false => path.with_extension("unfinished"),
        };
        ensure!(
            !marker_path.exists(),
            "the sweep {} has not finished",
            path.display()
        );
    }
    Ok(exit_code)
}

pub(super) fn publish_summary(
    results: &[RunResult],
    metric_paths: &[String],
    json_path: Option<&Path>,
) -> Result<()> {
    let metric_names: Vec<_> = match metric_paths {
        [] => DEFAULT_METRICS.iter().map(|(name, _)| *name).collect(),
        paths => paths.iter().map(String::as_str).collect(),
    };
    let groups = summarize_groups(results, &metric_names);
    if let Some(path) = json_path {
        let summary = serde_json::json!({ "version": FORMAT_VERSION, "groups": groups });
        fs::write(path, format!("{summary:#}\n"))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(io::stdout().write_all(format_groups(&groups, &metric_names).as_bytes())?)
}

/// Returns failure if any run failed.
pub(super) fn print_failures(results: &[RunResult]) -> Result<ExitCode> {
    for group in summarize_groups(results, &[]) {
        for (name, seeds) in &group.failures {
            writeln!(
                io::stdout(),
                "FAILED {}: {name}: seeds {seeds:?}",
                format_label(&group)
            )?;
        }
    }
    Ok(ExitCode::from(u8::from(
        !results.iter().all(RunResult::has_passed),
    )))
}

/// Computes a value from a run and the baseline's runs of the same scenario and kernel.
type Metric = fn(&RunResult, &[&RunResult]) -> Option<f64>;

const DEFAULT_METRICS: [(&str, Metric); 7] = [
    (EXCESS_P99, |run, _| match run.error {
        Some(_) => Some(f64::INFINITY),
        None => run.find_worst_excess_p99(),
    }),
    (ADDED_P99, compute_added_p99),
    ("Added p50, ms", |run, _| {
        run.find_worst_latency("added_p50_ms")
    }),
    ("Idle p99, ms", |run, _| {
        run.find_worst_latency("idle_ms.p99")
    }),
    (GOODPUT, |run, _| run.compute_goodput()),
    ("Longest gap, ms", |run, _| {
        run.list_bulk_values("longest_gap_ms").reduce(f64::max)
    }),
    ("First byte, ms", |run, _| {
        run.list_bulk_values("first_byte_ms.max").reduce(f64::max)
    }),
];

/// Adds the amount by which the idle p99 exceeds the baseline's, so that slowness when idle gains nothing.
fn compute_added_p99(run: &RunResult, baseline: &[&RunResult]) -> Option<f64> {
    if run.error.is_some() {
        return Some(f64::INFINITY);
    }
    let same_seed = baseline.iter().find(|other| other.key.seed == run.key.seed);
    let baseline = same_seed.map_or(baseline, std::slice::from_ref);
    let values = run.list_latencies("added_p99_ms").map(|(name, added_ms)| {
        let path = format!("latency.{name}.idle_ms.p99");
        let baseline_ms = compute_median(baseline.iter().filter_map(|run| run.get_value(&path)));
        // `max` maps the NaN of a missing value to zero.
        added_ms + (run.get_value(&path).unwrap_or(f64::NAN) - baseline_ms).max(0.0)
    });
    values.reduce(f64::max)
}

fn summarize_groups<'a>(results: &'a [RunResult], metric_names: &[&'a str]) -> Vec<Group<'a>> {
    let mut ordered = Vec::from_iter(results);
    ordered.sort_by_key(|run| run.variant_index);
    let mut variant_ranks = BTreeMap::new();
    let mut cases = BTreeMap::<_, BTreeMap<usize, Vec<_>>>::new();
    for (index, run) in ordered.into_iter().enumerate() {
        let rank = *variant_ranks.entry(&run.key.variant).or_insert(index);
        let variants = cases
            .entry((&run.key.scenario, &run.key.kernel))
            .or_default();
        variants.entry(rank).or_default().push(run);
    }
    let mut groups = Vec::new();
    for variants in cases.into_values() {
        let variants = Vec::from_iter(variants.into_values());
        groups.extend(
            variants
                .iter()
                .map(|runs| summarize_group(runs, &variants[0], metric_names)),
        );
    }
    groups
}

fn summarize_group<'a>(
    runs: &[&'a RunResult],
    baseline: &[&RunResult],
    metric_names: &[&'a str],
) -> Group<'a> {
    let key = &runs[0].key;
    let summarize_metric = |name: &str| {
        let metric = DEFAULT_METRICS.iter().find(|(known, _)| *known == name);
        let [values, baseline_values] = [runs, baseline].map(|runs| {
            Vec::from_iter(runs.iter().filter_map(|run| match metric {
                Some((_, compute_value)) => compute_value(run, baseline),
                None => run.get_value(name),
            }))
        });
        let is_comparable = key.variant != baseline[0].key.variant && !baseline_values.is_empty();
        Some(MetricSummary {
            min: values.iter().copied().reduce(f64::min)?,
            max: values.iter().copied().reduce(f64::max)?,
            median: compute_median(values.iter().copied()),
            change: is_comparable.then(|| estimate_median_change(&baseline_values, &values)),
        })
    };
    let mut failures = BTreeMap::<_, Vec<_>>::new();
    for run in runs {
        for name in run.failed_checks.keys().chain(&run.error) {
            failures
                .entry(name.as_str())
                .or_default()
                .push(run.key.seed);
        }
    }
    failures
        .values_mut()
        .for_each(|seeds| seeds.sort_unstable());
    Group {
        scenario: &key.scenario,
        kernel: &key.kernel,
        variant: &key.variant,
        run_count: runs.len(),
        failed_run_count: runs.iter().filter(|run| !run.has_passed()).count(),
        metrics: metric_names
            .iter()
            .filter_map(|&name| Some((name, summarize_metric(name)?)))
            .collect(),
        failures,
    }
}

fn format_label(group: &Group) -> String {
    format!("{} {} {}", group.scenario, group.kernel, group.variant)
}

fn format_groups(groups: &[Group], metric_names: &[&str]) -> String {
    let tabulate = |title, format_cell: fn(&MetricSummary) -> Option<String>, keeps_empty_rows| {
        let rows = groups.iter().filter_map(|group| {
            let cells = metric_names
                .iter()
                .map(|name| format_cell(group.metrics.get(name)?));
            let counts = format!("{}/{}", group.failed_run_count, group.run_count);
            let mut row = vec![format_label(group), counts];
            row.extend(cells.clone().map(|cell| cell.unwrap_or("-".to_owned())));
            (keeps_empty_rows || cells.flatten().next().is_some()).then_some(row)
        });
        let header = [title, "Failed"]
            .into_iter()
            .chain(metric_names.iter().copied());
        let (header, rows) = (header.map(str::to_owned).collect(), rows.collect());
        Table { header, rows }.to_string()
    };
    let mut text = tabulate(
        "Median (min..max)",
        |metric| Some(format_interval([metric.median, metric.min, metric.max])),
        true,
    );
    text += &tabulate(
        "Change from the baseline (95% confidence)",
        |metric| metric.change.map(format_interval),
        false,
    );
    text
}

fn format_interval(values: [f64; 3]) -> String {
    let [center, low, high] = values.map(format_number);
    format!("{center} ({low}..{high})")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::json;

    use super::*;
    use crate::sweep::results::RunKey;

    fn create_result(variant_index: usize, seed: u64, idle_ms: f64, added_ms: f64) -> RunResult {
        let variant = format!("variant{variant_index}");
        let report = json!({
            "low_rate_workloads": ["chat"],
            "latency": { "chat": {
                "idle_ms": { "p99": idle_ms },
                "loaded_ms": { "sample_count": 9 },
                "excess_ms": { "p99": added_ms },
                "added_p99_ms": added_ms,
            }},
        });
        let key = RunKey {
            variant,
            seed,
            ..RunKey::default()
        };
        RunResult::new(key, variant_index, Duration::ZERO, Ok(report))
    }

    #[test]
    fn slower_idle_network_does_not_lower_added_p99() {
        let results = [
            create_result(1, 1, 100.0, 2.0),
            create_result(0, 1, 80.0, 10.0),
        ];
        let groups = summarize_groups(&results, &[ADDED_P99]);
        assert_eq!(groups[0].metrics[ADDED_P99].median, 10.0);
        assert_eq!(groups[1].metrics[ADDED_P99].median, 22.0);
        assert_eq!(groups[1].metrics[ADDED_P99].change.unwrap()[0], 12.0);
    }

    #[test]
    fn unfinished_exchanges_and_missing_reports_are_infinitely_slow() {
        let mut results =
            [5.0, f64::INFINITY, 5.0].map(|added_ms| create_result(0, 1, 80.0, added_ms));
        results[2].error = Some("no report".to_owned());
        let group = summarize_groups(&results, &[EXCESS_P99, ADDED_P99]).remove(0);
        assert_eq!(group.metrics[EXCESS_P99].median, f64::INFINITY);
        assert_eq!(group.metrics[ADDED_P99].median, f64::INFINITY);
        assert_eq!(group.failed_run_count, 1);
    }
}
