//! `finchway testnet sweep`: runs scenarios x variants x kernels x seeds, and summarizes them.

mod executor;
mod expectations;
mod kernel;
mod results;
mod summary;
mod variant;

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use finchway_config::{ConfigFile, TimeSpan, load_file};

use crate::random::{draw_fault_scenario, draw_scenario};
use crate::run::{prepare_output_directory, remove_earlier_results};
use crate::scenario::{Scenario, ScenarioSource};
use executor::{Executor, Run};
use expectations::Expectations;
use kernel::Kernel;
use results::{RunKey, UNFINISHED_FILE_NAME, read_results};
pub use summary::{SummarizeArguments, summarize_sweeps};
use variant::Variant;

const MAX_SEED_COUNT: u64 = 100_000;

#[derive(Debug, clap::Args)]
pub struct SweepArguments {
    /// Scenario files, each optionally followed by :CASE or :KEY=VALUE. The names `random` and
    /// `random-fault` draw a network from each seed, the latter with a transient fault
    #[arg(value_name = "SCENARIO", required_unless_present = "expectations")]
    scenarios: Vec<ScenarioSource>,
    /// A table of further scenarios, each with the checks that must pass or are expected to fail
    #[arg(long, value_name = "FILE")]
    expectations: Option<PathBuf>,
    /// Receives results.jsonl, summary.json and each run's report
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// One seed, or an inclusive range
    #[arg(long, value_name = "FIRST-LAST", default_value = "1-5", value_parser = parse_seeds)]
    seeds: RangeInclusive<u64>,
    /// Versions that scripts/build-kernels has built, or paths of such kernels, for virtual time;
    /// `host` for real time
    #[arg(
        long,
        value_name = "LIST",
        value_delimiter = ',',
        default_value = "6.12"
    )]
    kernels: Vec<Kernel>,
    /// What to measure, as 'NAME=[VARIABLE=VALUE]... PROGRAM [OPTION]...'. PROGRAM is a finchway
    /// binary, `this`, `tor` or `tor-tuned`, and the options are those of `testnet run`. Repeat it
    /// to compare with the first
    #[arg(long = "variant", value_name = "VARIANT", default_value = "this")]
    variants: Vec<Variant>,
    /// Applies a case or KEY=VALUE to every scenario
    #[arg(long = "set", value_name = "OVERRIDE")]
    overrides: Vec<String>,
    /// Includes an earlier sweep's results in the summary, as its baseline
    #[arg(long, value_name = "DIR")]
    baseline: Option<PathBuf>,
    /// Executes only this part of the runs, counted from 0. `testnet summarize` joins the parts
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1", value_parser = parse_shard)]
    shard: (usize, usize),
    /// The cores of each run in real time [default: all]
    #[arg(long, value_name = "N")]
    cores_per_run: Option<NonZeroUsize>,
    /// The wall time after which a run is ended and counts as failed
    #[arg(long, value_name = "DURATION", default_value = "30 min")]
    timeout: TimeSpan,
}

/// Returns failure if a run failed a check that must pass, or gave no report.
pub fn run_sweep(mut arguments: SweepArguments) -> Result<ExitCode> {
    let mut results = read_results(arguments.baseline.as_slice())?;
    let expectations = arguments.expectations.as_ref();
    let expectations: Option<Expectations> = expectations.map(load_file).transpose()?;
    let listed_scenarios = expectations.iter().flat_map(Expectations::list_scenarios);
    arguments.scenarios.extend(listed_scenarios);
    let directory = std::path::absolute(&arguments.output_directory)?;
    let runs_directory = directory.join("runs");
    let runs = arguments.list_runs()?;
    let _lock = prepare_output_directory(&directory, &runs_directory)?;
    fs::write(directory.join(UNFINISHED_FILE_NAME), "")?;
    remove_earlier_results(&directory, &["summary.json"])?;
    // Copies keep a rebuild during the sweep from changing what it measures.
    let binary_directory = tempfile::TempDir::with_prefix_in("binaries-", &runs_directory)?;
    let copy_binary = |source: &Path, name: &str| {
        let path = binary_directory.path().join(name);
        fs::copy(source, &path).with_context(|| format!("cannot copy {}", source.display()))?;
        anyhow::Ok(PathBuf::from(name))
    };
    for (index, variant) in arguments.variants.iter_mut().enumerate() {
        if let Some(binary) = &mut variant.binary {
            *binary = copy_binary(binary, &format!("finchway-{index}"))?;
        }
    }
    copy_binary(&env::current_exe()?, executor::HARNESS_FILE_NAME)?;
    let executor = Executor {
        program_directory: binary_directory.path().to_owned(),
        variants: arguments.variants,
        cores_per_real_time_run: arguments.cores_per_run,
        timeout: arguments.timeout.as_duration(),
        runs_directory,
    };
    results.extend(executor.execute_runs(&runs, &directory)?);
    fs::remove_file(directory.join(UNFINISHED_FILE_NAME))?;
    summary::publish_summary(&results, &[], Some(&directory.join("summary.json")))?;
    let Some(expectations) = expectations else {
        return summary::print_failures(&results);
    };
    let verdict = expectations.judge_results(&results, &arguments.overrides);
    let outcome = if verdict.has_passed { "met" } else { "NOT met" };
    writeln!(
        io::stdout(),
        "\n{}The expectations are {outcome}",
        verdict.text
    )?;
    Ok(ExitCode::from(u8::from(!verdict.has_passed)))
}

impl SweepArguments {
    /// Orders the runs by seed, so that an unfinished sweep already covers every case.
    fn list_runs(&self) -> Result<Vec<Run>> {
        let mut runs = Vec::new();
        for source in &self.scenarios {
            let mut source = source.clone();
            source.overrides.extend_from_slice(&self.overrides);
            for seed in self.seeds.clone() {
                let scenario = Arc::new(load_scenario(&source, seed)?);
                for kernel in &self.kernels {
                    runs.extend(
                        self.variants
                            .iter()
                            .enumerate()
                            .map(|(index, variant)| Run {
                                key: RunKey {
                                    scenario: source.format_name(),
                                    kernel: kernel.name.clone(),
                                    variant: variant.name.clone(),
                                    seed,
                                },
                                scenario: Arc::clone(&scenario),
                                kernel: kernel.clone(),
                                variant_index: index,
                            }),
                    );
                }
            }
        }
        let mut keys = BTreeSet::new();
        if let Some(run) = runs.iter().find(|run| !keys.insert(&run.key)) {
            let message = format!("the run {} occurs twice; use distinct names\n", run.key);
            return Err(clap::Error::raw(clap::error::ErrorKind::ValueValidation, message).into());
        }
        // In key order, the seeds of each case are spread over all shards.
        runs.sort_by(|first, second| first.key.cmp(&second.key));
        let (shard_index, shard_count) = self.shard;
        let mut runs = Vec::from_iter(runs.into_iter().skip(shard_index).step_by(shard_count));
        runs.sort_by_key(|run| run.key.seed);
        Ok(runs)
    }
}

fn load_scenario(source: &ScenarioSource, seed: u64) -> Result<Scenario> {
    let drawn_scenario = match source.path.to_str() {
        Some("random") => Some(draw_scenario(seed)),
        Some("random-fault") => Some(draw_fault_scenario(seed)),
        _ => None,
    };
    let file = if let Some(scenario) = drawn_scenario {
        let file = tempfile::NamedTempFile::with_prefix("random-")?;
        fs::write(&file, toml::to_string(&scenario)?)?;
        ConfigFile::read(file.path())?
    } else {
        ConfigFile::read(&source.path)?
    };
    Ok(Scenario::parse(&file, &source.overrides)?)
}

fn parse_seeds(text: &str) -> Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let (first, last) = (first.parse()?, last.parse()?);
    ensure!(
        first <= last && last - first < MAX_SEED_COUNT,
        "expected FIRST <= LAST and at most {MAX_SEED_COUNT} seeds"
    );
    Ok(first..=last)
}

fn parse_shard(text: &str) -> Result<(usize, usize)> {
    let (index, count) = text.split_once('/').context("expected INDEX/COUNT")?;
    let (index, count) = (index.parse()?, count.parse()?);
    ensure!(index < count, "expected INDEX < COUNT");
    Ok((index, count))
}
