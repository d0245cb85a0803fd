//! Reads a namespace's queue statistics through one long-lived `tc` process.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::network::{DOWNLINK_DEVICE, Namespace};
use crate::records::{LinkSample, QueueRecords};
use crate::timeline::Clock;

pub struct LinkMonitor {
    process: Child,
}

/// One element of the output of `tc -statistics -json qdisc show`.
#[derive(Deserialize)]
struct QdiscStatistics {
    dev: String,
    #[serde(default)]
    options: serde_json::Value,
    bytes: u64,
    drops: u64,
    backlog: u64,
}

impl LinkMonitor {
    pub fn start(namespace: &Namespace) -> Result<Self> {
        let mut command = Command::new("tc");
        command
            .args(["-statistics", "-json", "-batch", "-"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        Ok(Self {
            process: namespace.enter(|| Ok(command.spawn()?))?,
        })
    }

    /// Appends one sample for each shaped direction.
    pub fn sample_links(&mut self, clock: Clock, records: &mut QueueRecords) -> Result<()> {
        let Child {
            stdin: Some(stdin),
            stdout: Some(stdout),
            ..
        } = &mut self.process
        else {
            unreachable!("`start` pipes both streams");
        };
        stdin.write_all(b"qdisc show\n")?;
        let mut line = String::new();
        BufReader::new(stdout).read_line(&mut line)?;
        let qdiscs: Vec<QdiscStatistics> = serde_json::from_str(&line)
            .with_context(|| format!("unexpected `tc` output {line:?}"))?;
        for qdisc in qdiscs {
            // Only tbf has a numeric `rate` option.
            let Some(rate_bytes_per_second) = qdisc.options["rate"].as_u64() else {
                continue;
            };
            let samples = if qdisc.dev == DOWNLINK_DEVICE {
                &mut records.downlink
            } else {
                &mut records.uplink
            };
            samples.push(LinkSample {
                time: clock.now(),
                rate_bytes_per_second,
                backlog_bytes: qdisc.backlog,
                total_sent_bytes: qdisc.bytes,
                total_drop_count: qdisc.drops,
            });
        }
        Ok(())
    }
}

impl Drop for LinkMonitor {
    /// `wait` closes the process's stdin first, which ends `tc`.
    fn drop(&mut self) {
        let _ = self.process.wait();
    }
}
