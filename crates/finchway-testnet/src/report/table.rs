//! The report's tables, which the text summary and the HTML page share.

use super::latency::PhaseLatencies;
use super::values::Report;
use crate::records::NEVER;
use crate::scenario::WorkloadKind;
use crate::statistics::Distribution;
use crate::table::{Table, format_distribution, format_number};

pub(super) fn format_summary(report: &Report) -> String {
    let tables = [
        tabulate_latency,
        tabulate_bulk,
        tabulate_saturation,
        tabulate_network,
        tabulate_outages,
        tabulate_queues,
        tabulate_changes,
        tabulate_faults,
        tabulate_roles,
        tabulate_capacity,
    ];
    let mut summary = tables.map(|tabulate| tabulate(report).to_string()).concat();
    summary.extend(tabulate_outliers(report).map(|table| table.to_string()));
    let checks = report.checks.iter().filter(|check| check.is_applicable);
    let (passed, failed): (Vec<_>, Vec<_>) = checks.partition(|check| check.passed);
    summary.extend(
        failed
            .iter()
            .map(|check| format!("FAILED {}: {}\n", check.name, check.detail)),
    );
    summary
        + &format!(
            "{} of {} checks passed. ",
            passed.len(),
            passed.len() + failed.len()
        )
}

pub(super) fn tabulate_latency(report: &Report) -> Table {
    let format_row = |name: String, latencies: &PhaseLatencies| {
        [
            name,
            format_distribution(&latencies.excess_ms),
            format_distribution(&latencies.bare_ms),
            format_distribution(&latencies.idle_ms),
            format_distribution(&latencies.scheduled_ms),
            [latencies.added_p50_ms, latencies.added_p99_ms]
                .map(format_number)
                .join(" / "),
            format_number(latencies.scheduled_ms.max),
            latencies.scheduled_ms.sample_count.to_string(),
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
            "Excess",
            "Bare path",
            "Idle",
            "Loaded",
            "Added (P3)",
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
            format_number(change.recovery.recovery_seconds),
            format_number(change.recovery.goodput_recovery_seconds),
            format_number(change.recovery.p99_recovery_seconds),
            format_number(change.recovery.admission_recovery_seconds),
            format_number(change.latency_recovery_seconds),
            format_number(change.utilization_recovery_seconds),
        ]
    });
    Table::new(
        [
            "Seconds after a change",
            "Recovered",
            "Goodput",
            "p99",
            "Admission",
            "P3 holds",
            "90% use",
        ],
        rows,
    )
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

pub(super) fn tabulate_outliers(report: &Report) -> impl Iterator<Item = Table> {
    let networks = report.network.iter();
    networks.flat_map(|network| {
        let punctual_tables = network
            .punctual
            .iter()
            .flat_map(|paths| paths.list_tables());
        network
            .outliers
            .list_tables()
            .into_iter()
            .chain(punctual_tables)
    })
}

pub(super) fn tabulate_outages(report: &Report) -> Table {
    let outages = report.network.iter().flat_map(|network| &network.outages);
    let rows = outages.map(|outage| {
        let [start, end] = [outage.period.start, outage.period.end].map(|time| match time {
            NEVER => "-".to_owned(),
            _ => format_number(time.as_secs_f64()),
        });
        [
            format!("{} of machine {}", outage.kind, outage.machine_index),
            start,
            end,
        ]
    });
    Table::new(["Outage", "From, s", "Until, s"], rows)
}

pub(super) fn tabulate_network(report: &Report) -> Table {
    let mut rows = Vec::new();
    if let Some(network) = &report.network {
        rows.extend(
            [
                ("Relay ready, s", network.relay_ready_seconds),
                ("Client process ready, s", network.client_ready_seconds),
                ("Machine CPU, mean, %", network.mean_cpu_percent),
                (
                    "Machine CPU, busiest second, %",
                    network.busiest_second_cpu_percent,
                ),
                ("Machine memory, GiB", network.used_memory_gib),
                (
                    "Lateness p99 before the load, ms",
                    network.earlier_lateness_p99_ms,
                ),
                ("Drops before the load", network.earlier_drop_count),
            ]
            .map(|(name, values)| (name.to_owned(), values)),
        );
        let labels = network.uplink_use_percent.iter();
        rows.extend(labels.map(|(label, &values)| (format!("Uplink use of {label}, %"), values)));
    }
    let rows = rows.into_iter().map(|(name, values)| {
        let [p50, p90, max] = [values.p50, values.p90, values.max].map(format_number);
        [name, values.sample_count.to_string(), p50, p90, max]
    });
    Table::new(["Network", "Count", "p50", "p90", "Max"], rows)
}

pub(super) fn tabulate_saturation(report: &Report) -> Table {
    let groups = report
        .network
        .iter()
        .flat_map(|network| &network.by_saturated_relay_count);
    let rows = groups.map(|(relay_count, latency)| {
        [
            format!("{relay_count} of 3 relays saturated"),
            latency.flow_count.to_string(),
            format_distribution(&latency.idle_ms),
            format_distribution(&latency.loaded_ms),
            format_number(latency.added_p99_ms),
        ]
    });
    let total_row = report.network.iter().map(|network| {
        let excess = format_distribution(&network.all_exchanges);
        ["Every exchange, also after faults", "-", "-", &excess, "-"].map(str::to_owned)
    });
    let rows = total_row.chain(rows);
    Table::new(
        [
            "Excess, p50 / p99 ms",
            "Flows",
            "Idle",
            "Loaded",
            "Added p99",
        ],
        rows,
    )
}

pub(super) fn tabulate_capacity(report: &Report) -> Table {
    let rows = report.capacity.iter().flat_map(|capacity| {
        [
            ("Links", capacity.link_count),
            ("Circuits", capacity.circuit_count),
            ("Cells relayed, Gbit/s", capacity.relayed_gbit_per_second),
            ("Gbit of cells per CPU-second", capacity.gbit_per_cpu_second),
            ("Final RSS, MiB", capacity.final_rss_mib),
            ("Socket writes per second", capacity.writes_per_second),
            (
                "TCP state reads per second",
                capacity.tcp_info_reads_per_second,
            ),
            ("Heartbeats per second", capacity.heartbeats_per_second),
            ("Slowest teardown, ms", capacity.teardown_ms.max),
        ]
    });
    Table::new(
        ["Relay", "Loaded"],
        rows.map(|(name, value)| [name.to_owned(), format_number(value)]),
    )
}
