//! Collects the evidence that a far end's process has stopped, as `docs/failure.md` defines it.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use finchway_protocol::{
    hop::HopRole,
    identity::Identity,
    reason::{ExtendFailure, RefusalReason},
};

use super::{
    circuit_breaker::Cause,
    reports::{CONFIRMATION_TIME, Reports},
};
use crate::route::Step;

/// A silent node is reported at least this often while builds reach its hop.
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(12);

#[derive(Default)]
pub struct FarEndLiveness {
    /// The relay and the far end of each last link over which a handshake has succeeded.
    verified_links: HashSet<(Identity, Identity)>,
    /// The start of the latest build that each far end has answered. A paused client reads answers late.
    handshake_times: HashMap<Identity, Instant>,
    /// The unanswered handshakes since each far end's last answer. Its failure can expire between two.
    unreachable_far_ends: HashMap<Identity, Reports>,
    /// Covers the same reports as the circuit breaker of the node in that role.
    evidence: HashMap<(HopRole, Identity), StopEvidence>,
}

/// Why a node does not exist, according to the relays before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnreachableReport {
    pub cause: ExtendFailure,
    /// A reporter had reached the node before, so a firewall of its own is not the cause.
    pub is_verified: bool,
    /// The reports have continued for [`CONFIRMATION_TIME`].
    pub is_lasting: bool,
    pub reporter_count: usize,
    /// The node's own host has closed a monitor connection, so the reports do not concern another host.
    pub has_closed_link: bool,
}

#[derive(Default)]
struct StopEvidence {
    /// The reports that the node does not exist, since it last answered.
    unreachable: Option<ReportSeries>,
    /// Those of them that prove a stopped process. No other cause may confirm or verify them.
    closed_port: Option<ReportSeries>,
    /// The node has closed a monitor connection or announced its shutdown since its last handshake.
    has_closed_link: bool,
    /// The first relay that reported a failed handshake, and whether another one has since.
    build_reporter: Option<(Option<Identity>, bool)>,
}

struct ReportSeries {
    cause: ExtendFailure,
    is_verified: bool,
    reports: Reports,
    reporters: HashSet<Option<Identity>>,
}

impl FarEndLiveness {
    /// Returns the time since the start of the latest build that `far_end` has answered.
    pub fn get_handshake_age(&self, far_end: Identity, now: Instant) -> Option<Duration> {
        self.handshake_times.get(&far_end).map(|time| now - *time)
    }

    pub fn record_handshake_time(&mut self, step: Step, started_at: Instant) {
        if step.role.is_far_end() {
            let time = self.handshake_times.entry(step.to).or_insert(started_at);
            *time = started_at.max(*time);
        }
    }

    pub fn record_success(&mut self, step: Step) {
        if let Some(from) = step.from.filter(|_| step.role.is_far_end()) {
            self.verified_links.insert((from, step.to));
        }
        self.unreachable_far_ends.remove(&step.to);
        if let Some(evidence) = self.evidence.get_mut(&(step.role, step.to)) {
            evidence.has_closed_link = false;
        }
    }

    pub fn record_failure(&mut self, step: Step, cause: Cause, now: Instant) {
        if step.role.is_far_end() && cause != Cause::InvalidReport {
            let is_verified = (step.from).is_some_and(|from| self.is_link_verified(from, step.to));
            let evidence = self.evidence.entry((step.role, step.to)).or_default();
            evidence.record_report(step, cause, is_verified, now);
        }
        if cause.get_refusal().is_some() {
            self.unreachable_far_ends.remove(&step.to);
        } else if cause == Cause::Build(ExtendFailure::Unreachable) && step.role.is_far_end() {
            let reports = self
                .unreachable_far_ends
                .entry(step.to)
                .or_insert(Reports::new(step, now));
            *reports = reports.add_report(step, false, now);
        }
    }

    /// Records that the node of `step` has closed a monitor connection.
    pub fn record_closed_link(&mut self, step: Step) {
        if let Some(evidence) = self.evidence.get_mut(&(step.role, step.to)) {
            evidence.has_closed_link = true;
        }
    }

    /// Forgets the reports of the failure of `node`, which is over.
    pub fn remove_evidence(&mut self, role: HopRole, node: Identity) {
        self.evidence.remove(&(role, node));
    }

    /// Returns whether two relays have had no answer from `far_end` since its last one, and such
    /// reports continue.
    pub fn is_unreachable(&self, far_end: Identity, now: Instant) -> bool {
        self.unreachable_far_ends
            .get(&far_end)
            .is_some_and(|reports| {
                reports.is_confirmed && now - reports.last_time < MAX_REPORT_INTERVAL
            })
    }

    /// Returns why the node does not exist, if that was confirmed at or after `time`.
    pub fn get_unreachable_report(
        &self,
        role: HopRole,
        node: Identity,
        time: Instant,
    ) -> Option<UnreachableReport> {
        let evidence = self.evidence.get(&(role, node))?;
        let series = (evidence.closed_port.iter().chain(&evidence.unreachable))
            .find(|series| series.reports.is_confirmed && series.reports.last_time >= time)?;
        Some(UnreachableReport {
            cause: series.cause,
            is_verified: series.is_verified,
            is_lasting: series.reports.last_time - series.reports.first_time >= CONFIRMATION_TIME,
            reporter_count: series.reporters.len(),
            has_closed_link: evidence.has_closed_link,
        })
    }

    pub fn is_link_verified(&self, from: Identity, far_end: Identity) -> bool {
        self.verified_links.contains(&(from, far_end))
    }

    pub fn retain_far_ends(&mut self, far_ends: &HashSet<Identity>) {
        self.verified_links.retain(|(_, to)| far_ends.contains(to));
        self.handshake_times
            .retain(|far_end, _| far_ends.contains(far_end));
        self.unreachable_far_ends
            .retain(|far_end, _| far_ends.contains(far_end));
    }
}

impl StopEvidence {
    fn record_report(&mut self, step: Step, cause: Cause, is_verified: bool, now: Instant) {
        use ExtendFailure::{NotPermitted, Refused, Unreachable};

        if let Cause::Build(_) = cause {
            let (first_reporter, has_other) = self.build_reporter.get_or_insert((step.from, false));
            *has_other |= *first_reporter != step.from;
        }
        match cause {
            Cause::Build(Refused(_)) => (self.unreachable, self.closed_port) = (None, None),
            Cause::Teardown | Cause::InvalidReport | Cause::Build(Unreachable) => {}
            // The previous relay's directory lacks the node.
            Cause::Build(NotPermitted) if step.role != HopRole::Endpoint => {}
            Cause::Build(failure) => {
                // Timeouts at other relays contradict a single reporter.
                let is_only_reporter = matches!(self.build_reporter, Some((_, false)));
                let add_report = |series: &mut Option<ReportSeries>| {
                    series.take_if(|series| now - series.reports.last_time >= CONFIRMATION_TIME);
                    let series = series.get_or_insert_with(|| ReportSeries {
                        cause: failure,
                        is_verified,
                        reports: Reports::new(step, now),
                        reporters: HashSet::new(),
                    });
                    if failure != ExtendFailure::NotListening {
                        series.cause = failure;
                    }
                    series.is_verified |= is_verified;
                    series.reports = series.reports.add_report(step, is_only_reporter, now);
                    series.reporters.insert(step.from);
                };
                add_report(&mut self.unreachable);
                if failure == ExtendFailure::NotListening {
                    add_report(&mut self.closed_port);
                }
            }
        }
        self.has_closed_link |= cause.get_refusal() == Some(RefusalReason::ShuttingDown);
    }
}
