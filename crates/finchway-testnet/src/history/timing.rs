//! The measurements that the promises bound: teardown, recovery, write waits and refusals.

use std::{
    collections::{BTreeMap, HashSet},
    ops::Range,
    time::Duration,
};

use finchway_protocol::reason::TeardownReason;
use serde::Serialize;

use super::{
    disruption::{Disruption, Disruptions, MAX_TEARDOWN_DELAY},
    topology::{ChannelEnd, Topology, get_effect_end},
};
use crate::records::node_history::Answer;
use crate::{
    records::{FaultRecord, NEVER},
    scenario::FaultKind,
    statistics::{Distribution, to_milliseconds},
};

const POSITION_NAMES: [&str; 5] = ["client", "guard", "middle", "exit", "endpoint"];
/// Those of a circuit to a hidden service.
const JOINED_POSITION_NAMES: [&str; 8] = [
    "client",
    "guard",
    "vanguard",
    "third-hop",
    "gateway",
    "service-vanguard",
    "service-guard",
    "service",
];

/// A pause of 2 s must tear nothing down. The margin covers the injector's own delay.
const TOLERATED_PAUSE: Duration = Duration::from_millis(2050);

/// Each machine starts its clock when it passes a barrier, so a reset can appear to precede its kill.
pub(super) const MAX_CLOCK_OFFSET: Duration = Duration::from_millis(100);

const MAX_LISTED_TEARDOWNS: usize = 10;

/// What the faults did to the streams that they hit.
#[derive(Debug, Default, Serialize)]
pub struct FaultTiming {
    pub teardown: WorstCase,
    /// Recovery is bounded only if another path exists and no other fault interferes.
    pub recovery_after_kill: WorstCase,
    pub recovery_after_timeout: WorstCase,
    pub recovery_among_other_faults: WorstCase,
    /// Of those recoveries, and those from a fault at a stream's end: the longest part in which no
    /// fault started and no temporary one was in effect.
    pub recovery_without_fault: WorstCase,
    /// By fault kind and position, as in `pause_middle`.
    pub impacts: BTreeMap<String, ImpactReport>,
}

#[derive(Debug, Serialize)]
pub struct ImpactReport {
    pub fault_count: usize,
    pub stream_count: usize,
    /// At both ends.
    pub teardown_ms: Distribution,
    /// Until the application gets data again, or the reset of a lost stream.
    pub recovery_ms: Distribution,
}

/// What happened on links while no fault affected them.
#[derive(Debug, Default, Serialize)]
pub struct LinkTiming {
    /// Links that were declared dead or closed under their circuits.
    pub false_teardown_count: usize,
    /// Locates some of them in the history files.
    pub false_teardowns: Vec<String>,
    pub write_wait: WorstCase,
    /// From a circuit request to its acceptance.
    pub admission_delay: WorstCase,
    pub refusal_count: usize,
    /// From a circuit request to its refusal, less the link's round trip.
    pub refusal_delay_p50_ms: f64,
    pub refusal_delay_p99_ms: f64,
    #[serde(skip)]
    pub refusals: Vec<RefusalSample>,
}

#[derive(Debug)]
pub struct RefusalSample {
    /// The requesting node, and the refusing one if its history is known.
    pub nodes: Vec<String>,
    pub request_time: Duration,
    pub delay_ms: f64,
}

/// The longest of some durations, which is 0 if there are none.
#[derive(Debug, Default, Serialize)]
pub struct WorstCase {
    pub max_ms: f64,
    /// Locates the case in the history files.
    pub context: Option<String>,
}

impl WorstCase {
    pub(crate) fn record_sample(
        &mut self,
        duration: Duration,
        describe_context: impl FnOnce() -> String,
    ) {
        if to_milliseconds(duration) > self.max_ms {
            *self = Self {
                max_ms: to_milliseconds(duration),
                context: Some(describe_context()),
            };
        }
    }
}

impl FaultTiming {
    pub fn new(disruptions: &Disruptions, faults: &[FaultRecord]) -> Self {
        let mut timing = Self::default();
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let lost_streams = disruptions.collect_streams(Disruption::is_fatal);
        let quiet_periods = list_quiet_periods(faults);
        for disruption in &disruptions.0 {
            let is_bounded = timing.record_disruption(disruption, faults);
            if !is_bounded && !lost_streams.contains(&disruption.stream.name) {
                timing.record_quiet_waits(disruption, &quiet_periods);
            }
            let position = match disruption.position {
                1.. if disruption.is_at_stream_end => "far-end",
                position if disruption.path.len() > POSITION_NAMES.len() => {
                    JOINED_POSITION_NAMES[position]
                }
                position => POSITION_NAMES[position],
            };
            groups
                .entry(format!("{}_{position}", disruption.fault.kind))
                .or_default()
                .push(disruption);
        }
        timing.impacts = groups
            .into_iter()
            .map(|(name, group)| (name, ImpactReport::new(&group)))
            .collect();
        timing.impacts.retain(|_, impact| impact.stream_count > 0);
        timing
    }

    fn record_quiet_waits(&mut self, disruption: &Disruption, quiet_periods: &[Range<Duration>]) {
        let Some(recovery_time) = disruption.recovery_time else {
            return;
        };
        for period in quiet_periods {
            let start_time = period.start.max(disruption.fault.period.start);
            let wait = period.end.min(recovery_time).saturating_sub(start_time);
            self.recovery_without_fault.record_sample(wait, || {
                format!(
                    "stream {} at {}, from {start_time:.3?}",
                    disruption.stream.name, disruption.node
                )
            });
        }
    }

    /// Returns whether the recovery counts toward a figure that bounds all of it.
    fn record_disruption(&mut self, disruption: &Disruption, faults: &[FaultRecord]) -> bool {
        let Disruption {
            fault,
            node,
            stream,
            ..
        } = *disruption;
        let start_time = fault.period.start;
        let describe_context = || {
            format!(
                "stream {} at {node}, after {} of {} at {start_time:.3?}",
                stream.name, fault.kind, fault.node
            )
        };
        if let Some(delay) = disruption.teardown_delay {
            self.teardown.record_sample(delay, describe_context);
        }
        let Some(recovery_time) = disruption
            .recovery_time
            .filter(|_| !disruption.is_at_stream_end)
        else {
            return false;
        };
        // The window has a fixed end, so that a slow recovery cannot be excused by the next fault.
        let window = start_time.saturating_sub(Duration::from_secs(1))
            ..recovery_time.min(start_time + MAX_TEARDOWN_DELAY);
        let has_other_faults = faults
            .iter()
            .filter(|other| !disruption.has_recovered_during_drain(other))
            .any(|other| other != fault && other.overlaps_period(&window));
        let worst_case = if has_other_faults {
            &mut self.recovery_among_other_faults
        } else if fault.kind.ends_process() {
            &mut self.recovery_after_kill
        } else {
            &mut self.recovery_after_timeout
        };
        let wait = recovery_time.saturating_sub(disruption.start_time);
        worst_case.record_sample(wait, describe_context);
        !has_other_faults
    }
}

/// Returns the periods between the effects of `faults`. One that lasts counts only at its start.
fn list_quiet_periods(faults: &[FaultRecord]) -> Vec<Range<Duration>> {
    let mut faults = Vec::from_iter(faults);
    faults.sort_by_key(|fault| fault.period.start);
    let (mut periods, mut start_time) = (Vec::new(), Duration::ZERO);
    for fault in faults {
        periods.push(start_time..fault.period.start);
        start_time = start_time.max(match fault.period.end {
            NEVER => fault.period.start,
            _ => get_effect_end(fault),
        });
    }
    periods.push(start_time..NEVER);
    periods.retain(|period| !period.is_empty());
    periods
}

impl ImpactReport {
    fn new(disruptions: &[&Disruption]) -> Self {
        let faults: HashSet<_> = disruptions
            .iter()
            .map(|disruption| std::ptr::from_ref(disruption.fault))
            .collect();
        let recovery_delays = disruptions.iter().filter_map(|disruption| {
            Some(
                disruption
                    .recovery_time?
                    .saturating_sub(disruption.fault.period.start),
            )
        });
        Self {
            fault_count: faults.len(),
            stream_count: disruptions
                .iter()
                .filter(|disruption| disruption.stream.is_client)
                .count(),
            teardown_ms: disruptions
                .iter()
                .filter_map(|disruption| disruption.teardown_delay)
                .map(to_milliseconds)
                .collect(),
            recovery_ms: recovery_delays.map(to_milliseconds).collect(),
        }
    }
}

impl LinkTiming {
    pub fn new(topology: &Topology) -> Self {
        let mut timing = Self::default();
        let mut failed_links = BTreeMap::new();
        for end @ ChannelEnd { node, record } in topology.iter_channel_ends() {
            let is_undisturbed = |period: &Range<Duration>| {
                topology
                    .list_faults_on_link(record.name.link, period)
                    .is_empty()
            };
            let describe_context = |time: Duration| {
                let peer = topology.get_opposite_end(end).map_or("?", |peer| peer.node);
                format!("{:?} at {node} toward {peer}, at {time:.3?}", record.name)
            };
            for wait in record.waits.iter().filter(|wait| is_undisturbed(wait)) {
                timing
                    .write_wait
                    .record_sample(wait.end - wait.start, || describe_context(wait.start));
            }
            match record.answer.filter(|_| record.is_outbound) {
                // The answer to a join also crosses the service's half of the circuit.
                Some(Answer::Created { time })
                    if topology.is_join(end)
                        && topology.has_any_fault(&(record.start_time..time)) => {}
                Some(Answer::Created { time }) if is_undisturbed(&(record.start_time..time)) => {
                    timing
                        .admission_delay
                        .record_sample(time - record.start_time, || {
                            describe_context(record.start_time)
                        });
                }
                // Times before the start of the run are recorded as zero.
                Some(Answer::Refused {
                    time,
                    link_round_trip,
                }) if !time.is_zero() && is_undisturbed(&(record.start_time..time)) => {
                    let ends = std::iter::once(end).chain(topology.get_opposite_end(end));
                    timing.refusals.push(RefusalSample {
                        nodes: ends.map(|end| end.node.to_owned()).collect(),
                        request_time: record.start_time,
                        delay_ms: to_milliseconds(
                            (time - record.start_time).saturating_sub(link_round_trip),
                        ),
                    });
                }
                _ => {}
            }
            if let Some(teardown) = record.teardown
                && is_false_teardown(topology, end)
            {
                let context = describe_context(teardown.time);
                failed_links.insert(
                    record.name.link,
                    format!("{:?} of {context}", teardown.reason),
                );
            }
        }
        let refusal_delays =
            Distribution::from_iter(timing.refusals.iter().map(|refusal| refusal.delay_ms));
        Self {
            false_teardown_count: failed_links.len(),
            false_teardowns: failed_links
                .into_values()
                .take(MAX_LISTED_TEARDOWNS)
                .collect(),
            refusal_count: refusal_delays.sample_count,
            refusal_delay_p50_ms: refusal_delays.p50.max(0.0),
            refusal_delay_p99_ms: refusal_delays.p99.max(0.0),
            ..timing
        }
    }
}

/// A relay records a link's failure for both channels of a circuit. The neighbour on the intact
/// link has received a teardown, which tells the two apart.
fn is_false_teardown<'a>(topology: &Topology<'a>, end: ChannelEnd<'a>) -> bool {
    if let Some(teardown) = end.record.teardown
        && teardown.reason == TeardownReason::ProbeTimeout
    {
        // Two pauses in a row can hold one probe back for longer than either.
        let path = topology.trace_path(end.record.name, end.record.is_outbound);
        let mut faults = topology.list_faults_on_path(&path);
        faults.retain(|(_, fault)| {
            (fault.period.start..get_effect_end(fault) + TOLERATED_PAUSE).contains(&teardown.time)
        });
        return faults.len() <= 1 && faults.iter().all(|(_, fault)| is_tolerated_pause(fault));
    }
    let is_link_failure = |reason| {
        matches!(
            reason,
            TeardownReason::LinkClosed | TeardownReason::LinkTimeout
        )
    };
    let Some(teardown) = end
        .record
        .teardown
        .filter(|teardown| is_link_failure(teardown.reason))
    else {
        return false;
    };
    let opposite_teardown = topology
        .get_opposite_end(end)
        .and_then(|opposite| opposite.record.teardown);
    let latest_fault_time = match (teardown.reason, opposite_teardown) {
        (TeardownReason::LinkClosed, None) if topology.has_several_clocks => {
            teardown.time + MAX_CLOCK_OFFSET
        }
        _ => teardown.time,
    };
    let mut faults = [end.record.name]
        .into_iter()
        .chain(end.record.joined_channel)
        .flat_map(|channel| {
            topology.list_faults_on_link(
                channel.link,
                &(topology.get_link_start_time(channel.link)..latest_fault_time),
            )
        });
    opposite_teardown.is_none_or(|opposite| is_link_failure(opposite.reason))
        && faults.all(is_tolerated_pause)
}

fn is_tolerated_pause(fault: &FaultRecord) -> bool {
    fault.kind == FaultKind::Pause && fault.period.end - fault.period.start <= TOLERATED_PAUSE
}
