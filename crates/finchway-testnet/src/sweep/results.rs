//! The results file of a sweep: one line of JSON for each run.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::table::format_number;

pub const RESULTS_FILE_NAME: &str = "results.jsonl";
/// Exists beside the results until a sweep's last run has ended.
pub const UNFINISHED_FILE_NAME: &str = "results.unfinished";
pub const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub struct RunKey {
    pub scenario: String,
    pub kernel: String,
    pub variant: String,
    pub seed: u64,
}

/// The run's directory, relative to that of all runs.
impl fmt::Display for RunKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [scenario, kernel, variant] = [&self.scenario, &self.kernel, &self.variant]
            .map(|name| name.replace(['/', ':', ' ', '*'], "_"));
        write!(formatter, "{scenario}/{variant}-{kernel}-{}", self.seed)
    }
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct RunResult {
    pub version: u32,
    #[serde(flatten)]
    pub key: RunKey,
    /// The position of the variant on the sweep's command line.
    pub variant_index: usize,
    pub wall_seconds: f64,
    /// Why the run has no report.
    pub error: Option<String>,
    #[serde(default)]
    pub check_names: Vec<String>,
    /// The detail of each, by name.
    pub failed_checks: BTreeMap<String, String>,
    /// The workloads to which P3 applies.
    pub low_rate_workloads: Vec<String>,
    /// The bulk workloads that cross relays.
    pub bulk_workloads: Vec<String>,
    /// Every number of `report.json` by its dotted path. `None` is infinite or undefined.
    pub values: BTreeMap<String, Option<f64>>,
}

impl RunResult {
    pub fn new(
        key: RunKey,
        variant_index: usize,
        wall_time: Duration,
        report: Result<Value>,
    ) -> Self {
        let error = report.as_ref().err().map(|error| format!("{error:#}"));
        let report = report.unwrap_or_default();
        let mut values = BTreeMap::new();
        for (name, section) in report.as_object().into_iter().flatten() {
            if name != "experiment" {
                collect_numbers(name.clone(), section, &mut values);
            }
        }
        let list_names = |key| Vec::deserialize(&report[key]).unwrap_or_default();
        Self {
            version: FORMAT_VERSION,
            key,
            variant_index,
            wall_seconds: wall_time.as_secs_f64(),
            error,
            check_names: list_check_names(&report),
            failed_checks: list_failed_checks(&report),
            low_rate_workloads: list_names("low_rate_workloads"),
            bulk_workloads: list_names("bulk_workloads"),
            values,
        }
    }

    pub fn has_passed(&self) -> bool {
        self.error.is_none() && self.failed_checks.is_empty()
    }

    pub fn get_value(&self, path: &str) -> Option<f64> {
        Some(self.values.get(path)?.unwrap_or(f64::INFINITY))
    }

    /// Returns `latency.NAME.key` for each low-rate workload that was measured under load.
    pub fn list_latencies(&self, key: &str) -> impl Iterator<Item = (&str, f64)> {
        self.low_rate_workloads.iter().filter_map(move |name| {
            self.get_value(&format!("latency.{name}.loaded_ms.sample_count"))
                .filter(|&count| count > 0.0)?;
            Some((
                name.as_str(),
                self.get_value(&format!("latency.{name}.{key}"))?,
            ))
        })
    }

    pub fn find_worst_latency(&self, key: &str) -> Option<f64> {
        self.list_latencies(key)
            .map(|(_, value)| value)
            .reduce(f64::max)
    }

    /// Also considers a workload all of whose exchanges a fault hit.
    pub fn find_worst_excess_p99(&self) -> Option<f64> {
        let names = self.low_rate_workloads.iter();
        names
            .filter_map(|name| self.get_value(&format!("latency.{name}.excess_ms.p99")))
            .reduce(f64::max)
    }

    /// Returns `bulk.NAME.key` for each bulk workload.
    pub fn list_bulk_values(&self, key: &str) -> impl Iterator<Item = f64> {
        let names = self.bulk_workloads.iter();
        names.filter_map(move |name| self.get_value(&format!("bulk.{name}.{key}")))
    }

    pub fn compute_goodput(&self) -> Option<f64> {
        self.list_bulk_values("goodput_mbit_per_second")
            .reduce(std::ops::Add::add)
    }
}

impl fmt::Display for RunResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(error) = &self.error {
            return write!(formatter, "{}: {error}", self.key);
        }
        let [latency, goodput] = [self.find_worst_excess_p99(), self.compute_goodput()]
            .map(|value| format_number(value.unwrap_or(f64::NAN)));
        write!(
            formatter,
            "{}: excess p99 {latency} ms, {goodput} Mbit/s, failed checks: {}",
            self.key,
            self.failed_checks.len()
        )
    }
}

fn list_check_names(report: &Value) -> Vec<String> {
    let checks = report["checks"].as_array().into_iter().flatten();
    checks
        .filter_map(|check| Some(check["name"].as_str()?.to_owned()))
        .collect()
}

pub fn list_failed_checks(report: &Value) -> BTreeMap<String, String> {
    let checks = report["checks"].as_array().into_iter().flatten();
    checks
        .filter(|check| check["passed"] == false)
        .map(|check| {
            ["name", "detail"]
                .map(|key| check[key].as_str().unwrap_or_default().to_owned())
                .into()
        })
        .collect()
}

fn collect_numbers(path: String, value: &Value, numbers: &mut BTreeMap<String, Option<f64>>) {
    match value {
        Value::Number(_) | Value::Null => drop(numbers.insert(path, value.as_f64())),
        // A distribution without samples has no percentiles, rather than infinite ones.
        Value::Object(_) if value["sample_count"] == 0 => {}
        Value::Object(fields) => {
            for (name, field) in fields {
                collect_numbers(format!("{path}.{name}"), field, numbers);
            }
        }
        Value::Array(elements) => {
            for (index, element) in elements.iter().enumerate() {
                collect_numbers(format!("{path}.{index}"), element, numbers);
            }
        }
        Value::Bool(_) | Value::String(_) => {}
    }
}

/// Reads `paths`, each a results file or the directory of one.
pub fn read_results(paths: &[PathBuf]) -> Result<Vec<RunResult>> {
    let mut results = Vec::new();
    for mut path in paths.iter().cloned() {
        if path.is_dir() {
            path.push(RESULTS_FILE_NAME);
        }
        let mut read_file = || {
            for result in serde_json::Deserializer::from_slice(&fs::read(&path)?).into_iter() {
                let result: RunResult = result?;
                let version = result.version;
                ensure!(
                    version == FORMAT_VERSION,
                    "found version {version}, expected {FORMAT_VERSION}"
                );
                results.push(result);
            }
            Ok(())
        };
        read_file().with_context(|| format!("cannot read {}", path.display()))?;
    }
    Ok(results)
}
