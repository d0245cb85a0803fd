//! `finchway testnet merge`: combines the shares of all machines into one checked report.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};

use super::outage::record_outages;
use super::share::{Share, read_share};
use crate::records::{Records, WorkloadRecords};
use crate::report::publish_report;

#[derive(Debug, clap::Args)]
pub struct MergeArguments {
    /// The file machineN.records of each machine
    #[arg(value_name = "FILE", required = true)]
    shares: Vec<PathBuf>,
    /// Receives report.json and report.html
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
}

/// Returns failure if a check failed. A missing share fails a check, and the rest are reported.
pub fn merge_shares(
    MergeArguments {
        shares,
        output_directory,
    }: MergeArguments,
) -> Result<ExitCode> {
    let Share {
        experiment,
        mut records,
        ..
    } = read_shares(&shares)?;
    if experiment.scenario.external_machine_faults {
        record_outages(&experiment, &mut records);
    }
    fs::create_dir_all(&output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    publish_report(&experiment, &records, &output_directory)
}

/// Returns the first share with the records of all.
fn read_shares(paths: &[PathBuf]) -> Result<Share> {
    let read_file = |path: &PathBuf| {
        read_share(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let mut merged = read_file(&paths[0])?;
    let fingerprint = merged.experiment.compute_fingerprint();
    let mut machine_indices = BTreeSet::from([merged.machine_index]);
    for path in &paths[1..] {
        let share = read_file(path)?;
        ensure!(
            share.experiment.compute_fingerprint() == fingerprint,
            "{} and {} are from different runs",
            paths[0].display(),
            path.display()
        );
        ensure!(
            machine_indices.insert(share.machine_index),
            "{} is the second file of machine {}",
            path.display(),
            share.machine_index
        );
        add_records(&mut merged.records, share.records);
    }
    Ok(merged)
}

// These functions name every field, so that a new one cannot be left out of a merged report.

fn add_records(total: &mut Records, addend: Records) {
    let Records {
        workloads,
        queues,
        processes,
        delay_line,
        machines,
        recovered_machine_count,
        ready_times,
        daemon_failures,
        faults,
        histories,
        // Only the merged records show them.
        outages: _,
        // A run on several machines has no emulated peers.
        capacity: _,
    } = addend;
    for (name, workload) in workloads {
        add_workload(total.workloads.entry(name).or_default(), workload);
    }
    total.queues.extend(queues);
    total.processes.extend(processes);
    total.delay_line.add_records(delay_line);
    total.recovered_machine_count += recovered_machine_count;
    total.machines.extend(machines);
    total.ready_times.extend(ready_times);
    total.daemon_failures.extend(daemon_failures);
    total.faults.extend(faults);
    total.histories.extend(histories);
}

fn add_workload(total: &mut WorkloadRecords, addend: WorkloadRecords) {
    let WorkloadRecords {
        exchanges,
        transfers,
        bytes_per_interval,
        corrupt_stream_count,
        refusal_count,
        errors,
        resets,
        gaps,
        connections,
        failed_open_times,
    } = addend;
    total.exchanges.extend(exchanges);
    total.transfers.extend(transfers);
    let intervals = &mut total.bytes_per_interval;
    intervals.resize(intervals.len().max(bytes_per_interval.len()), 0);
    for (total_bytes, byte_count) in intervals.iter_mut().zip(bytes_per_interval) {
        *total_bytes += byte_count;
    }
    total.corrupt_stream_count += corrupt_stream_count;
    total.refusal_count += refusal_count;
    for (message, count) in errors {
        *total.errors.entry(message).or_default() += count;
    }
    total.resets.extend(resets);
    total.gaps.extend(gaps);
    total.connections.extend(connections);
    total.failed_open_times.extend(failed_open_times);
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::distributed::write_share;
    use crate::experiment::Experiment;

    fn create_share(directory: &Path, machine_index: usize, run_id: u64) -> PathBuf {
        let workload = WorkloadRecords {
            bytes_per_interval: vec![10; machine_index + 1],
            errors: [("reset".to_owned(), 1)].into(),
            corrupt_stream_count: 1,
            ..WorkloadRecords::default()
        };
        let records = Records {
            workloads: [("chat".to_owned(), workload)].into(),
            ..Records::default()
        };
        let experiment = Experiment {
            run_id: Some(run_id),
            ..Experiment::default()
        };
        write_share(&experiment, machine_index, records, directory).unwrap()
    }

    #[test]
    fn counts_of_all_shares_are_added() {
        let directory = tempfile::tempdir().unwrap();
        let paths = [1, 2, 0].map(|index| create_share(directory.path(), index, 7));
        let workload = &read_shares(&paths).unwrap().records.workloads["chat"];
        assert_eq!(workload.bytes_per_interval, [30, 20, 10]);
        assert_eq!(
            (workload.errors["reset"], workload.corrupt_stream_count),
            (3, 3)
        );
    }

    #[test]
    fn repeated_share_and_share_of_another_run_are_rejected() {
        let directory = tempfile::tempdir().unwrap();
        let [first, other] =
            [0, 1].map(|index| create_share(directory.path(), index, index as u64));
        for (second, expected) in [
            (first.clone(), "second file of machine 0"),
            (other, "different runs"),
        ] {
            let message = read_shares(&[first.clone(), second])
                .err()
                .unwrap()
                .to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
