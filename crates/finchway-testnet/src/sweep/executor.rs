//! Executes a sweep's runs as `testnet run` processes, each on cores of its own.

use std::fs::{self, File};
use std::io::Write;
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use parking_lot::Mutex;

use super::kernel::{Directories, Kernel, wrap_command};
use super::results::{RESULTS_FILE_NAME, RunKey, RunResult};
use super::variant::Variant;
use crate::records::node_history::HISTORY_FILE_NAME;
use crate::scenario::Scenario;

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The program that executes `testnet run`.
pub const HARNESS_FILE_NAME: &str = "finchway";
const LOG_FILE_NAME: &str = "output.log";

pub struct Run {
    pub key: RunKey,
    pub scenario: Arc<Scenario>,
    pub kernel: Kernel,
    pub variant_index: usize,
}

pub struct Executor {
    /// Contains the harness, and the variants' binaries, whose paths are relative to it.
    pub program_directory: PathBuf,
    pub variants: Vec<Variant>,
    pub cores_per_real_time_run: Option<NonZeroUsize>,
    pub timeout: Duration,
    pub runs_directory: PathBuf,
}

impl Executor {
    /// Appends each result to the results file in `directory` as soon as its run ends.
    pub fn execute_runs(&self, runs: &[Run], directory: &Path) -> Result<Vec<RunResult>> {
        let affinity = sched_getaffinity(Pid::this())?;
        let cores: Vec<_> = (0..CpuSet::count())
            .filter(|&core| affinity.is_set(core) == Ok(true))
            .collect();
        let file = File::create(directory.join(RESULTS_FILE_NAME))?;
        let (results, start_time) = (Mutex::new(Vec::new()), Instant::now());
        tracing::info!("{} runs on {} cores", runs.len(), cores.len());
        let record_result = |result: RunResult| {
            let mut results = results.lock();
            (&file).write_all((serde_json::to_string(&result)? + "\n").as_bytes())?;
            tracing::info!(
                "{} of {} after {} s: {result}",
                results.len() + 1,
                runs.len(),
                start_time.elapsed().as_secs(),
            );
            results.push(result);
            anyhow::Ok(())
        };
        let real_time_core_count = self.cores_per_real_time_run.map_or(usize::MAX, usize::from);
        for (is_virtual, core_count) in [(true, 1), (false, real_time_core_count.min(cores.len()))]
        {
            let pending = Mutex::new(
                runs.iter()
                    .filter(|run| run.kernel.path.is_some() == is_virtual),
            );
            let run_worker = |cores: &[usize]| {
                let mut affinity = CpuSet::new();
                cores.iter().try_for_each(|&core| affinity.set(core))?;
                sched_setaffinity(Pid::from_raw(0), &affinity)?;
                std::iter::from_fn(|| pending.lock().next())
                    .try_for_each(|run| record_result(self.measure_run(run)))
            };
            thread::scope(|scope| {
                let workers: Vec<_> = cores
                    .chunks_exact(core_count)
                    .map(|cores| scope.spawn(|| run_worker(cores)))
                    .collect();
                workers
                    .into_iter()
                    .try_for_each(|worker| worker.join().expect("a worker does not panic"))
            })?;
        }
        Ok(results.into_inner())
    }

    fn measure_run(&self, run: &Run) -> RunResult {
        let start_time = Instant::now();
        let report = self.execute_run(run, &self.runs_directory.join(run.key.to_string()));
        RunResult::new(
            run.key.clone(),
            run.variant_index,
            start_time.elapsed(),
            report,
        )
    }

    /// Returns the content of the run's `report.json`.
    fn execute_run(&self, run: &Run, directory: &Path) -> Result<serde_json::Value> {
        let variant = &self.variants[run.variant_index];
        fs::create_dir_all(directory)?;
        let stem = run.key.scenario.split(':').next().unwrap_or_default();
        let scenario_file_name = format!("{stem}.toml");
        let scenario_text = toml::to_string(&*run.scenario)?;
        fs::write(directory.join(&scenario_file_name), scenario_text)?;
        let host_directories = Directories {
            programs: &self.program_directory,
            output: directory,
        };
        let directories = match run.kernel.path {
            Some(_) => Directories::in_guest(),
            None => host_directories,
        };
        let mut command = Command::new(directories.programs.join(HARNESS_FILE_NAME));
        command
            .args(["testnet", "run"])
            .arg(directories.output.join(scenario_file_name))
            .args(["--seed", &run.key.seed.to_string(), "--output-directory"])
            .arg(directories.output)
            .args(&variant.options)
            .envs(variant.environment.iter().cloned());
        if let Some(binary) = &variant.binary {
            command
                .arg("--binary")
                .arg(directories.programs.join(binary));
        }
        let log_path = directory.join(LOG_FILE_NAME);
        match &run.kernel.path {
            Some(kernel) => {
                let (command, _files) =
                    wrap_command(kernel, &command, host_directories, run.key.seed)?;
                self.run_process(&command, &directory.join("console.log"))?;
            }
            None => self.run_process(&command, &log_path)?,
        }
        let report = fs::read(directory.join("report.json"))
            .ok()
            .with_context(|| {
                let log = fs::read_to_string(&log_path).unwrap_or_default();
                let message = log.lines().find_map(|line| line.strip_prefix("error: "));
                format!(
                    "{}; see {}",
                    message.unwrap_or("no report"),
                    directory.display()
                )
            })?;
        let report: serde_json::Value = serde_json::from_slice(&report)?;
        // Histories are most of a run's size, and serve only to diagnose their own checks.
        if !has_history_failure(&report) {
            for node in fs::read_dir(directory.join("nodes"))? {
                let _ = fs::remove_file(node?.path().join(HISTORY_FILE_NAME));
            }
        }
        Ok(report)
    }

    /// The process does not outlive this one.
    fn run_process(&self, command: &Command, log_path: &Path) -> Result<()> {
        let log_file = File::create(log_path)?;
        let variables = command.get_envs();
        let mut process = Command::new("setpriv")
            .arg("--pdeathsig=TERM")
            .arg(command.get_program())
            .args(command.get_args())
            .envs(variables.filter_map(|(name, value)| Some((name, value?))))
            .stdin(Stdio::null())
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            // A guest signals its whole process group when it ends.
            .process_group(0)
            .spawn()
            .context("cannot run `setpriv`, which is part of util-linux")?;
        let start_time = Instant::now();
        while process.try_wait()?.is_none() {
            if start_time.elapsed() > self.timeout {
                killpg(Pid::from_raw(process.id() as i32), Signal::SIGKILL)?;
                process.wait()?;
                bail!("no result within the --timeout of {:?}", self.timeout);
            }
            thread::sleep(EXIT_POLL_INTERVAL);
        }
        Ok(())
    }
}

fn has_history_failure(report: &serde_json::Value) -> bool {
    super::results::list_failed_checks(report)
        .keys()
        .any(|name| name.starts_with("P1") || name.starts_with("P2") || name.contains("history."))
}
