//! Remembers which relays and links failed recently: a circuit breaker for each.
//!
//! Routes avoid a failed component while there is an alternative. When there is none, one build at
//! a time probes it, so that a thousand waiting streams cost a struggling relay no more than one.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use finchway_protocol::{
    hop::HopRole,
    identity::Identity,
    reason::{ExtendFailure, RefusalReason},
};

use crate::{
    backoff::compute_backoff,
    route::{ExitTarget, Step},
};

/// A component is avoided for twice as long as it has been failing, within these bounds.
const MIN_AVOIDANCE: Duration = Duration::from_secs(5);
const MAX_AVOIDANCE: Duration = Duration::from_secs(120);
/// For how long an exit is avoided for a service that it lacked while another exit had it.
const SERVICE_AVOIDANCE: Duration = Duration::from_mins(30);
/// A destination can make any exit appear to lack a service, so new paths avoid only this many.
const MAX_AVOIDED_EXIT_COUNT: usize = 3;

/// A node that has refused has recovered once it has admitted this many circuits in a row.
const RECOVERY_SUCCESS_COUNT: u32 = 16;

/// For how long a single relay has to repeat a report about the next node before it is believed.
/// It is asked repeatedly only if no other route exists.
const CONFIRMATION_TIME: Duration = Duration::from_secs(2);
/// A silent node is reported at least this often while builds reach its hop.
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(12);

/// A node's failures count for one role, so that no report about a later hop affects a guard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Component {
    Node(HopRole, Identity),
    Link(HopRole, Identity, Identity),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// A handshake failed or is overdue.
    Build(ExtendFailure),
    /// The previous hop has torn a circuit down.
    Teardown,
    /// A circuit ended with a report that no hop authenticated, which any hop can cause.
    InvalidReport,
}

/// What an exit can lack although its policy allows a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ExitService {
    Resolver,
    Egress { port: u16, is_ipv6: bool },
}

/// The recent failures along some steps. Fewer and older failures compare as less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Penalty {
    pub failure_count: usize,
    link_failure_time: Option<Instant>,
    pub latest_failure_time: Option<Instant>,
}

#[derive(Default)]
pub struct Health {
    failures: HashMap<Component, Failure>,
    /// When each service was last missing.
    missing_services: HashMap<(Identity, ExitService), Instant>,
    /// The relay and the far end of each last link over which a handshake has succeeded.
    verified_links: HashSet<(Identity, Identity)>,
    /// The start of the latest build that each far end has answered. A paused client reads answers late.
    handshake_times: HashMap<Identity, Instant>,
    /// The unanswered handshakes since each far end's last answer. Its failure can expire between two.
    unreachable_far_ends: HashMap<Identity, Reports>,
}

/// Why a node does not exist, according to the relays before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Absence {
    pub cause: ExtendFailure,
    /// A reporter had reached the node before, so a firewall of its own is not the cause.
    pub is_verified: bool,
    /// The reports have continued for [`CONFIRMATION_TIME`].
    pub is_lasting: bool,
    pub reporter_count: usize,
    /// The node's own host has closed a monitor connection, so the reports do not concern another host.
    pub has_closed_link: bool,
}

struct Failure {
    cause: Cause,
    first_time: Instant,
    last_time: Instant,
    reports: Reports,
    /// The reports that the node does not exist, since it last answered.
    absence: Option<AbsenceSeries>,
    /// Those of them that prove a stopped process. No other cause may confirm or verify them.
    closed_port: Option<AbsenceSeries>,
    /// The node has closed a monitor connection or announced its shutdown since its last handshake.
    has_closed_link: bool,
    /// The first relay that reported a failed handshake, and whether another one has since.
    build_reporter: Option<(Option<Identity>, bool)>,
    probe_count: u32,
    next_probe_time: Instant,
    /// Circuits that the node has admitted since its last refusal.
    success_count: u32,
    /// Probes that may start without waiting for `next_probe_time`.
    probe_credit: u32,
}

struct AbsenceSeries {
    cause: ExtendFailure,
    is_verified: bool,
    reports: Reports,
    reporters: HashSet<Option<Identity>>,
}

/// A series of reports. One relay may lie or be firewalled, so it takes a second to confirm them.
#[derive(Clone, Copy)]
struct Reports {
    first_reporter: Option<Identity>,
    first_time: Instant,
    last_time: Instant,
    is_confirmed: bool,
}

impl Cause {
    pub fn get_refusal(self) -> Option<RefusalReason> {
        match self {
            Self::Build(ExtendFailure::Refused(reason)) => Some(reason),
            _ => None,
        }
    }
}

impl ExitService {
    pub fn iter_required(target: ExitTarget) -> impl Iterator<Item = Self> {
        let needs_resolver = target.address.is_none() || target.port == 0;
        [Self::for_egress(target)]
            .into_iter()
            .chain(needs_resolver.then_some(Self::Resolver))
    }

    pub fn for_egress(target: ExitTarget) -> Self {
        Self::Egress {
            port: target.port,
            is_ipv6: target.is_ipv6_name || target.address.is_some_and(|address| address.is_ipv6()),
        }
    }
}

impl Health {
    pub fn record_failure(&mut self, step: Step, cause: Cause, now: Instant) {
        if let Cause::Build(ExtendFailure::Stopped { elapsed_millis }) = cause {
            let elapsed = Duration::from_millis(elapsed_millis.into());
            let handshake_age = self.handshake_times.get(&step.to).map(|time| now - *time);
            // A stop before the latest handshake concerns an earlier process, and perhaps another address.
            if handshake_age.is_some_and(|age| elapsed > age) {
                return self.record_failure(step, Cause::Build(ExtendFailure::Unreachable), now);
            }
            self.record_failure(step, Cause::Build(ExtendFailure::NotListening), now);
            if handshake_age.is_some() {
                self.record_closed_link(step);
            }
            return;
        }
        let [link, node] = list_components(step);
        let link = link.filter(|_| cause.get_refusal().is_none());
        let node = node.filter(|_| cause != Cause::InvalidReport);
        let is_verified = step
            .from
            .is_some_and(|from| self.is_link_verified(from, step.to));
        for component in link.into_iter().chain(node) {
            let entry = self.failures.entry(component);
            let failure = entry.or_insert_with(|| Failure::new(step, cause, now));
            if now - failure.last_time > 2 * failure.get_avoidance() {
                *failure = Failure::new(step, cause, now);
            }
            failure.record_report(step, cause, is_verified, now);
            failure.reports.is_confirmed |= link.is_none() || Some(component) == link;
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

    /// Adds to the failure of `step` that its node has closed a monitor connection.
    fn record_closed_link(&mut self, step: Step) {
        let node = Component::Node(step.role, step.to);
        if let Some(failure) = self.failures.get_mut(&node) {
            failure.has_closed_link = true;
        }
    }

    pub fn record_handshake_time(&mut self, step: Step, started_at: Instant) {
        if step.role.is_far_end() {
            let time = self.handshake_times.entry(step.to).or_insert(started_at);
            *time = started_at.max(*time);
        }
    }

    /// Returns whether a component of `step` had been failing.
    pub fn record_success(&mut self, step: Step) -> bool {
        if let Some(from) = step.from.filter(|_| step.role.is_far_end()) {
            self.verified_links.insert((from, step.to));
        }
        self.unreachable_far_ends.remove(&step.to);
        let mut was_failing = false;
        for component in list_components(step).iter().flatten() {
            if let Some(failure) = self.failures.get_mut(component) {
                was_failing = true;
                if failure.record_success() {
                    self.failures.remove(component);
                }
            }
        }
        was_failing
    }

    /// Reserves the failed components of `step` for the build that is about to try them.
    pub fn record_probe(&mut self, step: Step, now: Instant) {
        for component in list_components(step).iter().flatten() {
            if let Some(failure) = self.failures.get_mut(component) {
                failure.next_probe_time = now + compute_backoff(failure.probe_count);
                failure.probe_count += 1;
                failure.probe_credit = failure.probe_credit.saturating_sub(1);
            }
        }
    }

    /// Returns when a build may next try `step`, if it leaves `extra_delay` after each probe to
    /// more urgent builds.
    pub fn get_probe_time(&self, step: Step, extra_delay: Duration) -> Option<Instant> {
        self.iter_failures(step)
            .filter(|failure| failure.reports.is_confirmed && failure.probe_credit == 0)
            .map(|failure| failure.next_probe_time + extra_delay)
            .max()
    }

    pub fn compute_penalty(&self, steps: impl Iterator<Item = Step>, now: Instant) -> Penalty {
        let mut penalty = Penalty::default();
        for component in steps.flat_map(list_components).flatten() {
            if let Some(failure) = self.get_recent_failure(component, now) {
                let time = Some(failure.last_time);
                penalty.failure_count += 1;
                penalty.latest_failure_time = penalty.latest_failure_time.max(time);
                if matches!(component, Component::Link(..)) {
                    penalty.link_failure_time = penalty.link_failure_time.max(time);
                }
            }
        }
        penalty
    }

    /// Returns whether any recent report, confirmed or not, concerns the node.
    pub fn is_suspect(&self, role: HopRole, node: Identity, now: Instant) -> bool {
        self.get_recent_failure(Component::Node(role, node), now)
            .is_some()
    }

    /// Returns whether the node has a lasting refusal or a confirmed failure.
    pub fn is_failing(&self, role: HopRole, node: Identity, now: Instant) -> bool {
        self.get_recent_failure(Component::Node(role, node), now)
            .is_some_and(|failure| failure.reports.is_confirmed && !failure.is_momentary())
    }

    /// Returns whether a recent handshake with the node failed, which no later hop can cause.
    pub fn has_failed_build(&self, role: HopRole, node: Identity, now: Instant) -> bool {
        self.get_recent_failure(Component::Node(role, node), now)
            .is_some_and(|failure| {
                matches!(failure.cause, Cause::Build(_)) && !failure.is_momentary()
            })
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

    /// Returns the node's latest answer, if that was a refusal.
    pub fn get_refusal(&self, role: HopRole, node: Identity) -> Option<RefusalReason> {
        let failure = self.failures.get(&Component::Node(role, node))?;
        failure
            .cause
            .get_refusal()
            .filter(|_| failure.success_count == 0)
    }

    /// Returns whether the node has refused a circuit, and has not fully recovered.
    pub fn has_refused(&self, role: HopRole, node: Identity) -> bool {
        self.get_unrecovered_refusal(role, node).is_some()
    }

    /// Returns the node's latest refusal, unless it has fully recovered.
    pub fn get_unrecovered_refusal(&self, role: HopRole, node: Identity) -> Option<RefusalReason> {
        let failure = self.failures.get(&Component::Node(role, node))?;
        failure.cause.get_refusal()
    }

    /// Returns why the node does not exist, if that was confirmed at or after `time`.
    pub fn get_absence(&self, role: HopRole, node: Identity, time: Instant) -> Option<Absence> {
        let failure = self.failures.get(&Component::Node(role, node))?;
        let series = (failure.closed_port.iter().chain(&failure.absence))
            .find(|series| series.reports.is_confirmed && series.reports.last_time >= time)?;
        Some(Absence {
            cause: series.cause,
            is_verified: series.is_verified,
            is_lasting: series.reports.last_time - series.reports.first_time >= CONFIRMATION_TIME,
            reporter_count: series.reporters.len(),
            has_closed_link: failure.has_closed_link,
        })
    }

    pub fn is_link_verified(&self, from: Identity, far_end: Identity) -> bool {
        self.verified_links.contains(&(from, far_end))
    }

    /// Returns whether a recent handshake over the link failed.
    pub fn has_failed_link(
        &self,
        role: HopRole,
        from: Identity,
        to: Identity,
        now: Instant,
    ) -> bool {
        self.get_recent_failure(Component::Link(role, from, to), now)
            .is_some_and(|failure| matches!(failure.cause, Cause::Build(_)))
    }

    pub fn retain_far_ends(&mut self, far_ends: &HashSet<Identity>) {
        self.verified_links.retain(|(_, to)| far_ends.contains(to));
        self.handshake_times
            .retain(|far_end, _| far_ends.contains(far_end));
        self.unreachable_far_ends
            .retain(|far_end, _| far_ends.contains(far_end));
    }

    pub fn record_missing_service(&mut self, exit: Identity, service: ExitService, now: Instant) {
        self.missing_services.insert((exit, service), now);
        let entries = self.missing_services.iter();
        let entries = entries.filter(|((_, other), _)| *other == service);
        if entries.clone().count() > MAX_AVOIDED_EXIT_COUNT
            && let Some((_, exit)) = entries.map(|((exit, _), time)| (*time, *exit)).min()
        {
            self.missing_services.remove(&(exit, service));
        }
    }

    pub fn record_served_target(&mut self, exit: Identity, target: ExitTarget) {
        for service in ExitService::iter_required(target) {
            self.missing_services.remove(&(exit, service));
        }
    }

    pub fn lacks_service(&self, exit: Identity, target: ExitTarget) -> bool {
        ExitService::iter_required(target)
            .any(|service| self.missing_services.contains_key(&(exit, service)))
    }

    /// Forgets the failures that a local outage or a suspend may have caused.
    pub fn remove_timeouts(&mut self) {
        self.failures
            .retain(|_, failure| failure.cause != Cause::Build(ExtendFailure::Unreachable));
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.failures
            .retain(|_, failure| now - failure.last_time < 2 * failure.get_avoidance());
        self.missing_services
            .retain(|_, time| now - *time < SERVICE_AVOIDANCE);
    }

    fn iter_failures(&self, step: Step) -> impl Iterator<Item = &Failure> {
        let components = list_components(step).into_iter().flatten();
        components.filter_map(|component| self.failures.get(&component))
    }

    fn get_recent_failure(&self, component: Component, now: Instant) -> Option<&Failure> {
        let failure = self.failures.get(&component)?;
        (failure.success_count == 0 && now < failure.last_time + failure.get_avoidance())
            .then_some(failure)
    }
}

/// Returns the link, unless it is the client's own, and the node.
fn list_components(step: Step) -> [Option<Component>; 2] {
    let Step { role, from, to } = step;
    [
        from.map(|from| Component::Link(role, from, to)),
        Some(Component::Node(role, to)),
    ]
}

impl Failure {
    fn new(step: Step, cause: Cause, now: Instant) -> Self {
        Self {
            cause,
            first_time: now,
            last_time: now,
            reports: Reports::new(step, now),
            absence: None,
            closed_port: None,
            has_closed_link: false,
            build_reporter: None,
            probe_count: 0,
            next_probe_time: now,
            success_count: 0,
            probe_credit: 0,
        }
    }

    fn get_avoidance(&self) -> Duration {
        (2 * (self.last_time - self.first_time)).clamp(MIN_AVOIDANCE, MAX_AVOIDANCE)
    }

    fn is_momentary(&self) -> bool {
        self.cause
            .get_refusal()
            .is_some_and(RefusalReason::is_momentary)
    }

    fn record_report(&mut self, step: Step, cause: Cause, is_verified: bool, now: Instant) {
        use ExtendFailure::{NotPermitted, Refused, Unreachable};

        self.reports = self.reports.add_report(step, true, now);
        if let Cause::Build(_) = cause {
            let (first_reporter, has_other) = self.build_reporter.get_or_insert((step.from, false));
            *has_other |= *first_reporter != step.from;
        }
        match cause {
            Cause::Build(Refused(_)) => (self.absence, self.closed_port) = (None, None),
            Cause::Teardown | Cause::InvalidReport | Cause::Build(Unreachable) => {}
            // The previous relay's directory lacks the node.
            Cause::Build(NotPermitted) if step.role != HopRole::Endpoint => {}
            Cause::Build(failure) => {
                // Timeouts at other relays contradict a single reporter.
                let is_only_reporter = matches!(self.build_reporter, Some((_, false)));
                let add_report = |series: &mut Option<AbsenceSeries>| {
                    series.take_if(|series| now - series.reports.last_time >= CONFIRMATION_TIME);
                    let series = series.get_or_insert_with(|| AbsenceSeries {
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
                add_report(&mut self.absence);
                if failure == ExtendFailure::NotListening {
                    add_report(&mut self.closed_port);
                }
            }
        }
        self.has_closed_link |= cause.get_refusal() == Some(RefusalReason::ShuttingDown);
        (self.cause, self.last_time) = (cause, now);
        (self.success_count, self.probe_credit) = (0, 0);
    }

    /// Returns whether the failure is over. One admission may only mean that one circuit has closed,
    /// so after a refusal the probes double with each round trip, as in TCP's slow start.
    fn record_success(&mut self) -> bool {
        self.has_closed_link = false;
        self.success_count += 1;
        self.probe_credit += 2;
        self.cause.get_refusal().is_none() || self.success_count >= RECOVERY_SUCCESS_COUNT
    }
}

impl Reports {
    fn new(step: Step, now: Instant) -> Self {
        Self {
            first_reporter: step.from,
            first_time: now,
            last_time: now,
            is_confirmed: false,
        }
    }

    fn add_report(self, step: Step, accepts_repetition: bool, now: Instant) -> Self {
        Self {
            last_time: now,
            is_confirmed: self.is_confirmed
                || step.from != self.first_reporter
                || (accepts_repetition && now - self.first_time >= CONFIRMATION_TIME),
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXIT: Identity = Identity([9; 32]);
    const FULL: ExtendFailure = ExtendFailure::Refused(RefusalReason::MaxCircuits);

    fn create_step(middle_index: u8) -> Step {
        Step {
            role: HopRole::Exit,
            from: Some(Identity([middle_index; 32])),
            to: EXIT,
        }
    }

    fn create_health(failure: ExtendFailure) -> (Health, Instant) {
        let (mut health, now) = (Health::default(), Instant::now());
        health.record_failure(create_step(1), Cause::Build(failure), now);
        (health, now)
    }

    fn try_probe(health: &mut Health, now: Instant) -> bool {
        let is_due = health.get_probe_time(create_step(2), Duration::ZERO) <= Some(now);
        if is_due {
            health.record_probe(create_step(2), now);
        }
        is_due
    }

    #[test]
    fn success_over_another_link_clears_the_node_but_not_the_link() {
        let (mut health, now) = create_health(ExtendFailure::Unreachable);
        assert!(health.is_suspect(HopRole::Exit, EXIT, now));
        assert!(!health.is_failing(HopRole::Exit, EXIT, now));
        assert!(health.record_success(create_step(2)));
        let count_failures = |middle_index, now| {
            let steps = [create_step(middle_index)].into_iter();
            health.compute_penalty(steps, now).failure_count
        };
        assert_eq!([count_failures(1, now), count_failures(2, now)], [1, 0]);
        assert_eq!(count_failures(1, now + MIN_AVOIDANCE), 0);
    }

    #[test]
    fn avoidance_grows_with_the_duration_of_the_failure() {
        let (mut health, start) = create_health(FULL);
        let now = start + MIN_AVOIDANCE;
        assert!(!health.is_failing(HopRole::Exit, EXIT, now));
        health.record_failure(create_step(1), Cause::Build(FULL), now);
        assert!(health.is_failing(HopRole::Exit, EXIT, now + MIN_AVOIDANCE));
        assert!(!health.is_failing(HopRole::Exit, EXIT, now + 2 * MIN_AVOIDANCE));
    }

    #[test]
    fn full_node_gets_one_probe_per_backoff_and_two_per_admission() {
        let (mut health, now) = create_health(FULL);
        assert_eq!([(); 2].map(|()| try_probe(&mut health, now)), [true, false]);
        health.record_success(create_step(2));
        assert_eq!(
            [(); 3].map(|()| try_probe(&mut health, now)),
            [true, true, false]
        );
        (1..RECOVERY_SUCCESS_COUNT).for_each(|_| assert!(health.record_success(create_step(1))));
        assert!(health.failures.is_empty());
    }

    #[test]
    fn absence_takes_a_second_reporter_or_an_uninterrupted_series() {
        let cause = Cause::Build(ExtendFailure::NotListening);
        for (middle_index, report_seconds, expected) in [
            (1, [0, 0], false),
            (2, [0, 0], true),
            (1, [1, 2], true),
            (1, [4, 8], false),
        ] {
            let (mut health, start) = create_health(ExtendFailure::NotListening);
            for seconds in report_seconds {
                let now = start + Duration::from_secs(seconds);
                health.record_failure(create_step(middle_index), cause, now);
            }
            assert_eq!(
                health.get_absence(HopRole::Exit, EXIT, start).is_some(),
                expected
            );
            assert_eq!(
                health.get_absence(HopRole::Exit, EXIT, start + MAX_AVOIDANCE),
                None
            );
        }
    }
}
