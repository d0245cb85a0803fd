//! How quickly latency and utilization recover after each timed change.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::check::MAX_ADDED_LATENCY_MS;
use super::latency::LatencyReport;
use super::queue::{compute_utilization, select_samples};
use super::recovery::{RecoveryReport, measure_latency_recovery};
use crate::records::{LinkSample, Records};
use crate::scenario::{Scenario, WorkloadKind};
use crate::timeline::Timeline;

const RECOVERED_UTILIZATION: f64 = 0.9;
/// About half a second of link samples.
const UTILIZATION_WINDOW_LENGTH: usize = 6;

/// Each value covers the period from one change to the next later one.
#[derive(Debug, Serialize)]
pub struct ChangeReport {
    pub at_seconds: f64,
    pub node: String,
    #[serde(flatten)]
    pub recovery: RecoveryReport,
    /// The shortest prefix of the period without which the added p99 is at most 50 ms.
    pub latency_recovery_seconds: f64,
    /// When the uplink of the first changed node has been 90% used for half a second.
    pub utilization_recovery_seconds: f64,
}

pub fn summarize_changes(
    scenario: &Scenario,
    records: &Records,
    latency: &BTreeMap<String, LatencyReport>,
) -> Vec<ChangeReport> {
    let timeline = Timeline::new(&scenario.phases);
    let nodes = scenario.list_nodes();
    let changes = scenario.list_effective_changes();
    let reports = changes.iter().map(|change| {
        let end = changes
            .iter()
            .map(|next| next.at)
            .find(|&at| at > change.at);
        let period = timeline.resolve_offset(change.at)
            ..timeline.resolve_offset(end.unwrap_or(scenario.phases.loaded));
        let workloads = scenario
            .workloads
            .iter()
            .filter(|workload| workload.kind == WorkloadKind::Interactive);
        let latency_recoveries = workloads.map(|workload| {
            let limit_ms = latency[&workload.name].completion.idle_ms.p99 + MAX_ADDED_LATENCY_MS;
            measure_latency_recovery(&records.workloads[&workload.name], limit_ms, &period)
        });
        let mut changed_nodes = nodes.iter().filter(|node| node.matches(&change.node));
        let queues = changed_nodes.find_map(|node| records.queues.get(&node.name));
        ChangeReport {
            at_seconds: change.at.as_duration().as_secs_f64(),
            node: change.node.clone(),
            recovery: RecoveryReport::new(scenario, records, &period),
            latency_recovery_seconds: latency_recoveries.fold(f64::NAN, f64::max),
            utilization_recovery_seconds: queues.map_or(f64::NAN, |queues| {
                measure_utilization_recovery(&queues.uplink, &period)
            }),
        }
    });
    reports.collect()
}

fn measure_utilization_recovery(samples: &[LinkSample], period: &Range<Duration>) -> f64 {
    let mut windows = select_samples(samples, period).array_windows::<UTILIZATION_WINDOW_LENGTH>();
    let window = windows.find(|window| compute_utilization(*window) >= RECOVERED_UTILIZATION);
    window.map_or(f64::INFINITY, |[.., last]| {
        (last.time - period.start).as_secs_f64()
    })
}
