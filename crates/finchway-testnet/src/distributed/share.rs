//! The file in which one machine stores its records: a version line, then postcard in Zstandard.
//!
//! The shares of a large run are copied to one machine, so they are small: see
//! `journal/many-machines.md` for the sizes.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use atomic_write_file::AtomicWriteFile;
use serde::{Deserialize, Serialize};

use crate::experiment::Experiment;
use crate::records::{Exchange, ExchangeTiming, Records};

pub const SHARE_EXTENSION: &str = "records";

const VERSION_LINE: &str = "finchway-records 7\n";
const COMPRESSION_LEVEL: i32 = 15;
/// The resolution of the times of exchanges.
const TIME_UNIT: Duration = Duration::from_micros(10);

pub struct Share {
    pub machine_index: usize,
    pub experiment: Experiment,
    pub records: Records,
}

#[derive(Deserialize, Serialize)]
struct EncodedShare {
    machine_index: usize,
    /// JSON, because a scenario has values that only a self-describing format can hold.
    experiment: String,
    /// By workload name. They are absent from `records`.
    exchanges: BTreeMap<String, ExchangeColumns>,
    records: Records,
}

/// Exchanges in order of flow and time, as small differences in multiples of [`TIME_UNIT`].
#[derive(Default, Deserialize, Serialize)]
struct ExchangeColumns {
    flow_indices: Vec<usize>,
    /// From the previous exchange's scheduled time.
    schedule_steps: Vec<i64>,
    /// From the scheduled time to the start, from there to the first byte, and to the end.
    timing_steps: Vec<Option<[i64; 3]>>,
}

/// Writes the share of `machine_index` in `output_directory`, and returns the file's path.
pub fn write_share(
    experiment: &Experiment,
    machine_index: usize,
    mut records: Records,
    output_directory: &Path,
) -> Result<PathBuf> {
    records
        .histories
        .values_mut()
        .for_each(|history| history.truncate_digests());
    let exchanges = records.workloads.iter_mut().map(|(name, workload)| {
        (
            name.clone(),
            ExchangeColumns::from_exchanges(std::mem::take(&mut workload.exchanges)),
        )
    });
    let share = EncodedShare {
        machine_index,
        experiment: serde_json::to_string(experiment)?,
        exchanges: exchanges.collect(),
        records,
    };
    let path = output_directory.join(format!("machine{machine_index}.{SHARE_EXTENSION}"));
    write_file(&path, &share).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}

pub fn read_share(path: &Path) -> Result<Share> {
    let bytes = fs::read(path)?;
    let frame = bytes
        .strip_prefix(VERSION_LINE.as_bytes())
        .with_context(|| format!("expected a file that starts with {VERSION_LINE:?}"))?;
    let bytes = zstd::decode_all(frame).context("the file is truncated or damaged")?;
    let mut share: EncodedShare = postcard::from_bytes_exact(&bytes)
        .ok()
        .context("the file is from another version of Finchway")?;
    for (name, columns) in share.exchanges {
        share.records.workloads.entry(name).or_default().exchanges = columns.into_exchanges();
    }
    Ok(Share {
        machine_index: share.machine_index,
        experiment: serde_json::from_str(&share.experiment)?,
        records: share.records,
    })
}

fn write_file(path: &Path, share: &EncodedShare) -> Result<()> {
    let mut file = AtomicWriteFile::open(path)?;
    file.write_all(VERSION_LINE.as_bytes())?;
    let mut encoder = zstd::Encoder::new(file, COMPRESSION_LEVEL)?;
    encoder.include_checksum(true)?;
    encoder.write_all(&postcard::to_vec(share).expect("records have an encoding"))?;
    Ok(encoder.finish()?.commit()?)
}

impl ExchangeColumns {
    fn from_exchanges(mut exchanges: Vec<Exchange>) -> Self {
        let to_units = |time: Duration| (time.as_micros() / TIME_UNIT.as_micros()) as i64;
        let compute_step = |from, to| to_units(to) - to_units(from);
        exchanges.sort_by_key(|exchange| (exchange.flow_index, exchange.scheduled_time));
        let (mut columns, mut previous_time) = (Self::default(), Duration::ZERO);
        for Exchange {
            flow_index,
            scheduled_time,
            timing,
        } in exchanges
        {
            columns.flow_indices.push(flow_index);
            columns
                .schedule_steps
                .push(compute_step(previous_time, scheduled_time));
            columns.timing_steps.push(timing.map(|timing| {
                [
                    compute_step(scheduled_time, timing.start_time),
                    compute_step(timing.start_time, timing.first_byte_time),
                    compute_step(timing.first_byte_time, timing.end_time),
                ]
            }));
            previous_time = scheduled_time;
        }
        columns
    }

    fn into_exchanges(self) -> Vec<Exchange> {
        let apply_step = |units: &mut i64, step: i64| {
            *units += step;
            Duration::from_micros(*units as u64 * TIME_UNIT.as_micros() as u64)
        };
        let mut scheduled_units = 0;
        let rows = self
            .flow_indices
            .into_iter()
            .zip(self.schedule_steps)
            .zip(self.timing_steps);
        let exchanges = rows.map(|((flow_index, schedule_step), timing_steps)| Exchange {
            flow_index,
            scheduled_time: apply_step(&mut scheduled_units, schedule_step),
            timing: timing_steps.map(|steps| {
                let mut units = scheduled_units;
                let [start_time, first_byte_time, end_time] =
                    steps.map(|step| apply_step(&mut units, step));
                ExchangeTiming {
                    start_time,
                    first_byte_time,
                    end_time,
                }
            }),
        });
        exchanges.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_preserve_completed_and_failed_exchanges() {
        let [scheduled_time, start_time, first_byte_time, end_time] =
            [9_000_010, 9_000_020, 9_310_770, 12_000_000].map(Duration::from_micros);
        let timing = Some(ExchangeTiming {
            start_time,
            first_byte_time,
            end_time,
        });
        let expected = vec![
            Exchange {
                flow_index: 3,
                scheduled_time,
                timing,
            },
            Exchange {
                flow_index: 70_000,
                scheduled_time: Duration::from_secs(1),
                timing: None,
            },
        ];
        let actual = ExchangeColumns::from_exchanges(expected.clone()).into_exchanges();
        assert_eq!(format!("{actual:?}"), format!("{expected:?}"));
    }

    #[test]
    fn damaged_file_is_rejected() {
        let directory = tempfile::tempdir().unwrap();
        let path = write_share(
            &Experiment::default(),
            4,
            Records::default(),
            directory.path(),
        )
        .unwrap();
        assert_eq!(read_share(&path).unwrap().machine_index, 4);
        let bytes = fs::read(&path).unwrap();
        let mut altered_bytes = bytes.clone();
        altered_bytes[bytes.len() / 2] ^= 1;
        let cases = [
            (&bytes[..bytes.len() - 1], "truncated or damaged"),
            (&altered_bytes, "truncated or damaged"),
            (&bytes[1..], "expected a file that starts with"),
        ];
        for (content, expected) in cases {
            fs::write(&path, content).unwrap();
            let message = read_share(&path).err().unwrap().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
