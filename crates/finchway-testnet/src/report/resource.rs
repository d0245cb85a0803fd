//! CPU and memory by role, and whether the emulation itself had enough CPU.

use std::collections::BTreeMap;

use serde::Serialize;

use super::bulk::BulkReport;
use crate::records::Records;
use crate::scenario::{NodeKind, Role, Scenario};
use crate::statistics::{Distribution, to_megabits, to_milliseconds};

/// Totals over the daemons that have the same roles, during the loaded phase.
#[derive(Debug, Default, Serialize)]
pub struct RoleReport {
    pub process_count: usize,
    pub cpu_cores: f64,
    /// Bulk payload per second of user and system time. Absent if any relay has several roles,
    /// because the payload then cannot be attributed.
    pub gbit_per_cpu_second: Option<f64>,
    /// Of the largest process.
    pub peak_rss_mib: f64,
}

#[derive(Debug, Serialize)]
pub struct EmulationReport {
    /// From an exchange's scheduled time to its start. The timer's resolution is 1 ms.
    pub generator_lateness_p99_ms: f64,
    pub delay_line_lateness_p99_ms: f64,
    pub delay_line_drop_count: u64,
}

impl EmulationReport {
    pub fn new(records: &Records) -> Self {
        let exchanges = records
            .workloads
            .values()
            .flat_map(|workload| &workload.exchanges);
        let generator_lateness: Distribution = exchanges
            .filter_map(|exchange| {
                Some(
                    exchange
                        .timing?
                        .start_time
                        .saturating_sub(exchange.scheduled_time),
                )
            })
            .map(to_milliseconds)
            .collect();
        Self {
            // `max` maps the NaN of a run without exchanges to zero.
            generator_lateness_p99_ms: generator_lateness.p99.max(0.0),
            delay_line_lateness_p99_ms: records
                .delay_line
                .lateness
                .compute_p99_ms()
                .unwrap_or_default(),
            delay_line_drop_count: records.delay_line.drop_count,
        }
    }
}

pub fn summarize_roles(
    scenario: &Scenario,
    records: &Records,
    bulk: &BTreeMap<String, BulkReport>,
) -> BTreeMap<String, RoleReport> {
    let loaded_seconds = scenario.phases.loaded.as_duration().as_secs_f64();
    let mut reports = BTreeMap::<_, RoleReport>::new();
    for node in scenario.list_nodes() {
        let role_name = match node.group.kind {
            NodeKind::Relay => node
                .group
                .roles
                .iter()
                .map(Role::to_string)
                .collect::<Vec<_>>()
                .join("+"),
            NodeKind::Authority => continue,
            kind => kind.to_string(),
        };
        if let Some(process) = records.processes.get(&node.name) {
            let report = reports.entry(role_name).or_default();
            report.process_count += 1;
            report.cpu_cores += process.cpu_time.as_secs_f64() / loaded_seconds;
            report.peak_rss_mib = report
                .peak_rss_mib
                .max(process.peak_rss_bytes as f64 / f64::from(1 << 20));
        }
    }
    if scenario.nodes.iter().all(|group| group.roles.len() <= 1) {
        let relayed_workloads = scenario
            .workloads
            .iter()
            .filter(|workload| !workload.direct);
        let payload_bytes: u64 = relayed_workloads
            .filter_map(|workload| Some(bulk.get(&workload.name)?.verified_bytes))
            .sum();
        let gbit_per_second = to_megabits(payload_bytes as f64) / 1e3 / loaded_seconds;
        for report in reports.values_mut() {
            report.gbit_per_cpu_second = Some(gbit_per_second / report.cpu_cores);
        }
    }
    reports
}
