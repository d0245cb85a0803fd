//! `finchway testnet plot`: the latency of several runs in one chart.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::latency::select_exchanges;
use super::plot::{Axes, Series, compute_latency_cdf, draw_svg};
use super::values::FORMAT_VERSION;
use crate::experiment::Experiment;
use crate::records::WorkloadRecords;
use crate::timeline::Timeline;

#[derive(Debug, clap::Args)]
pub struct PlotArguments {
    /// The interactive or fetch workload to plot
    #[arg(long, value_name = "NAME")]
    workload: String,
    /// The output directories of the runs
    #[arg(value_name = "DIR", required = true)]
    directories: Vec<PathBuf>,
}

pub fn print_latency_plot(arguments: &PlotArguments) -> Result<()> {
    let directories = arguments.directories.iter();
    let series: Vec<_> = directories
        .map(|directory| load_series(directory, &arguments.workload))
        .collect::<Result<_>>()?;
    let svg = draw_svg(Axes::for_latency_cdf("latency under load, ms"), &series)?;
    Ok(io::stdout().write_all(svg.as_bytes())?)
}

fn load_series(directory: &Path, workload_name: &str) -> Result<Series> {
    #[derive(Deserialize)]
    struct ReportFile {
        experiment: Experiment,
    }
    #[derive(Deserialize)]
    struct RecordsFile {
        workloads: BTreeMap<String, WorkloadRecords>,
    }
    let ReportFile { experiment } = read_json_file(&directory.join("report.json"))?;
    let records: RecordsFile = read_json_file(&directory.join("records.json"))?;
    let workload = records
        .workloads
        .get(workload_name)
        .filter(|workload| !workload.exchanges.is_empty());
    let workload = workload.with_context(|| {
        format!(
            "{} has no interactive or fetch workload {workload_name:?}",
            directory.display()
        )
    })?;
    let timeline = Timeline::new(&experiment.scenario.phases);
    Ok((
        experiment.format_variant(),
        compute_latency_cdf(select_exchanges(workload, &timeline.loaded)),
    ))
}

fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    #[derive(Deserialize)]
    struct Header {
        version: u32,
    }
    let parse_file = || {
        let bytes = fs::read(path)?;
        let Header { version } = serde_json::from_slice(&bytes)?;
        ensure!(
            version == FORMAT_VERSION,
            "found version {version}, expected {FORMAT_VERSION}"
        );
        Ok(serde_json::from_slice(&bytes)?)
    };
    parse_file().with_context(|| format!("cannot read {}", path.display()))
}
