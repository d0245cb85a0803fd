//! The report's tables, which the text summary and the HTML page share.

use std::fmt;

use super::Report;
use super::latency::PhaseLatencies;
use super::statistics::Distribution;
use crate::scenario::WorkloadKind;

/// The first column names the row, and the others hold numbers.
pub struct Table {
    pub header: Vec<String>,
    pub rows: Vec<Vec<String>>,
}

impl Table {
    pub fn new<const N: usize>(
        header: [&str; N],
        rows: impl IntoIterator<Item = [String; N]>,
    ) -> Self {
        Self {
            header: header.map(str::to_owned).into(),
            rows: rows.into_iter().map(Vec::from).collect(),
        }
    }
}

/// Aligned columns followed by an empty line, or nothing if there are no rows.
impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.rows.is_empty() {
            return Ok(());
        }
        let lines = [&self.header].into_iter().chain(&self.rows);
        let get_width = |column: usize| {
            lines
                .clone()
                .map(|cells| cells[column].len())
                .max()
                .unwrap_or(0)
        };
        let widths: Vec<_> = (0..self.header.len()).map(get_width).collect();
        for cells in lines {
            write!(formatter, "{:1$}", cells[0], widths[0])?;
            for (cell, width) in cells.iter().zip(&widths).skip(1) {
                write!(formatter, "  {cell:>width$}")?;
            }
            writeln!(formatter)?;
        }
        writeln!(formatter)
    }
}

pub(super) fn format_summary(report: &Report) -> String {
    let tables = [
        tabulate_latency,
        tabulate_bulk,
        super::network::tabulate_saturation,
        super::network::tabulate_network,
        super::network::tabulate_outages,
        tabulate_queues,
        tabulate_changes,
        tabulate_faults,
        tabulate_roles,
        super::capacity::tabulate_capacity,
    ];
    let mut summary = tables.map(|tabulate| tabulate(report).to_string()).concat();
    summary.extend(super::network::tabulate_outliers(report).map(|table| table.to_string()));
    let (passed, failed): (Vec<_>, Vec<_>) = report.checks.iter().partition(|check| check.passed);
    summary.extend(
        failed
            .iter()
            .map(|check| format!("FAILED {}: {}\n", check.name, check.detail)),
    );
    summary
        + &format!(
            "{} of {} checks passed. ",
            passed.len(),
            report.checks.len()
        )
}

pub(super) fn tabulate_latency(report: &Report) -> Table {
    let format_row = |name: String, latencies: &PhaseLatencies| {
        [
            name,
            format_distribution(&latencies.bare_ms),
            format_distribution(&latencies.idle_ms),
            format_distribution(&latencies.loaded_ms),
            [latencies.added_p50_ms, latencies.added_p99_ms]
                .map(format_number)
                .join(" / "),
            format_number(latencies.loaded_ms.max),
            latencies.loaded_ms.sample_count.to_string(),
        ]
    };
    let mut rows = Vec::new();
    for workload in &report.experiment.scenario.workloads {
        let Some(latency) = report.latency.get(&workload.name) else {
            continue;
        };
        rows.push(format_row(workload.name.clone(), &latency.completion));
        if workload.kind == WorkloadKind::Fetch {
            rows.push(format_row(
                format!("{}, first byte", workload.name),
                &latency.first_byte,
            ));
        }
    }
    Table::new(
        [
            "Latency, p50 / p99 ms",
            "Bare path",
            "Idle",
            "Loaded",
            "Added",
            "Max",
            "Samples",
        ],
        rows,
    )
}

pub(super) fn tabulate_bulk(report: &Report) -> Table {
    let rows = report.bulk.iter().map(|(name, bulk)| {
        [
            name.clone(),
            bulk.flow_count.to_string(),
            format_number(bulk.goodput_mbit_per_second),
            format_number(bulk.jain_index),
            format_number(bulk.longest_gap_ms),
        ]
    });
    Table::new(
        ["Bulk", "Flows", "Mbit/s", "Jain index", "Longest gap, ms"],
        rows,
    )
}

pub(super) fn tabulate_queues(report: &Report) -> Table {
    let mut rows = Vec::new();
    for (name, queues) in &report.queues {
        let no_samples = Distribution::from_iter([]);
        let directions = [
            (
                "uplink",
                &queues.uplink,
                [queues.daemon_queue_ms, queues.kernel_unsent_ms],
            ),
            ("downlink", &queues.downlink, [no_samples; 2]),
        ];
        for (direction, link, [daemon_queue, kernel_queue]) in directions {
            if link.fifo_ms.sample_count > 0 {
                rows.push([
                    format!("{name} {direction}"),
                    format_distribution(&daemon_queue),
                    format_distribution(&kernel_queue),
                    format_distribution(&link.fifo_ms),
                    format_number(link.utilization * 100.0),
                    link.drop_count.to_string(),
                ]);
            }
        }
    }
    Table::new(
        [
            "Queues, p50 / p99 ms",
            "Daemon",
            "Kernel",
            "FIFO",
            "Use, %",
            "Drops",
        ],
        rows,
    )
}

pub(super) fn tabulate_changes(report: &Report) -> Table {
    let rows = report.changes.iter().map(|change| {
        [
            format!("{} at {} s", change.node, change.at_seconds),
            format_number(change.latency_recovery_seconds),
            format_number(change.utilization_recovery_seconds),
        ]
    });
    Table::new(["Change", "Latency recovers, s", "90% use, s"], rows)
}

pub(super) fn tabulate_faults(report: &Report) -> Table {
    let impacts = report
        .history
        .iter()
        .flat_map(|history| &history.faults.impacts);
    let rows = impacts.map(|(name, impact)| {
        [
            name.replace('_', " of "),
            impact.fault_count.to_string(),
            impact.stream_count.to_string(),
            format_number(impact.teardown_ms.max),
            format_number(impact.recovery_ms.p50),
            format_number(impact.recovery_ms.max),
        ]
    });
    Table::new(
        [
            "Fault",
            "Count",
            "Streams hit",
            "Teardown max, ms",
            "Recovery p50, ms",
            "Recovery max, ms",
        ],
        rows,
    )
}

pub(super) fn tabulate_roles(report: &Report) -> Table {
    let rows = report.roles.iter().map(|(name, role)| {
        [
            name.clone(),
            role.process_count.to_string(),
            format_number(role.cpu_cores),
            format_number(role.gbit_per_cpu_second.unwrap_or(f64::NAN)),
            format_number(role.peak_rss_mib),
        ]
    });
    Table::new(
        [
            "Role",
            "Processes",
            "CPU cores",
            "Gbit per CPU-second",
            "Peak RSS, MiB",
        ],
        rows,
    )
}

pub fn format_distribution(distribution: &Distribution) -> String {
    match distribution.sample_count {
        0 => "-".to_owned(),
        _ => [distribution.p50, distribution.p99]
            .map(format_number)
            .join(" / "),
    }
}

/// Formats `value` with about three significant digits.
pub fn format_number(value: f64) -> String {
    match value.abs() {
        0.0 => "0".to_owned(),
        ..10.0 => format!("{value:.2}"),
        ..100.0 => format!("{value:.1}"),
        100.0.. => format!("{value:.0}"),
        _ => "-".to_owned(),
    }
}
