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

use super::{
    circuit_breaker::{Cause, CircuitBreaker},
    far_end_liveness::FarEndLiveness,
};
use crate::route::{ExitTarget, Step};

/// For how long an exit is avoided for a service that it lacked while another exit had it.
const SERVICE_AVOIDANCE: Duration = Duration::from_mins(30);
/// A destination can make any exit appear to lack a service, so new paths avoid only this many.
const MAX_AVOIDED_EXIT_COUNT: usize = 3;
/// A guard that fails to reach this many middles in a row is isolated. An attacker with 5% of the weight
/// has them all once in 60 million times.
pub const ISOLATION_MIDDLE_COUNT: usize = 6;

/// A node's failures count for one role, so that no report about a later hop affects a guard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Component {
    Node(HopRole, Identity),
    Link(HopRole, Identity, Identity),
}

/// What an exit can lack although its policy allows a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ExitService {
    Resolver,
    Egress {
        port: u16,
        is_ipv6: bool,
        is_datagram: bool,
    },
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
    breakers: HashMap<Component, CircuitBreaker>,
    /// When each service was last missing.
    missing_services: HashMap<(Identity, ExitService), Instant>,
    liveness: FarEndLiveness,
    /// By guard: the first [`ISOLATION_MIDDLE_COUNT`] middles that have not answered since one has.
    unreached_middles: HashMap<Identity, Vec<Identity>>,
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
            is_datagram: target.is_datagram,
            is_ipv6: target.is_ipv6_name || target.address.is_some_and(|address| address.is_ipv6()),
        }
    }
}

impl Health {
    pub fn record_failure(&mut self, step: Step, cause: Cause, now: Instant) {
        if let Cause::Build(ExtendFailure::Stopped { elapsed_millis }) = cause {
            let elapsed = Duration::from_millis(elapsed_millis.into());
            let handshake_age = self.liveness.get_handshake_age(step.to, now);
            // A stop before the latest handshake concerns an earlier process, and perhaps another address.
            if handshake_age.is_some_and(|age| elapsed > age) {
                return self.record_failure(step, Cause::Build(ExtendFailure::Unreachable), now);
            }
            self.record_failure(step, Cause::Build(ExtendFailure::NotListening), now);
            if handshake_age.is_some() {
                self.liveness.record_closed_link(step);
            }
            return;
        }
        let [link, node] = list_components(step);
        let link = link.filter(|_| cause.get_refusal().is_none());
        let node = node.filter(|_| cause != Cause::InvalidReport);
        for component in link.into_iter().chain(node) {
            if (self.breakers.get(&component)).is_some_and(|breaker| breaker.is_expired(now)) {
                self.remove_breaker(component);
            }
            let entry = self.breakers.entry(component);
            let breaker = entry.or_insert_with(|| CircuitBreaker::new(step, cause, now));
            breaker.record_failure(step, cause, link.is_none() || Some(component) == link, now);
        }
        self.liveness.record_failure(step, cause, now);
        if cause.get_refusal().is_some() {
            self.record_middle_answer(step, true);
        }
    }

    /// Only the guard's own report shows that a middle has not answered. A later hop can make a handshake
    /// overdue, by filling the client's line.
    pub fn record_middle_answer(&mut self, step: Step, has_answered: bool) {
        let Some(guard) = step.from.filter(|_| step.role == HopRole::Middle) else {
            return;
        };
        if has_answered {
            self.unreached_middles.remove(&guard);
            return;
        }
        let middles = self.unreached_middles.entry(guard).or_default();
        if middles.len() < ISOLATION_MIDDLE_COUNT && !middles.contains(&step.to) {
            middles.push(step.to);
        }
    }

    /// Returns the middles that `guard` has failed to reach since it last reached one.
    pub fn get_unreached_middles(&self, guard: Identity) -> &[Identity] {
        (self.unreached_middles.get(&guard)).map_or(&[], Vec::as_slice)
    }

    pub fn get_liveness(&self) -> &FarEndLiveness {
        &self.liveness
    }

    pub fn record_handshake_time(&mut self, step: Step, started_at: Instant) {
        self.liveness.record_handshake_time(step, started_at);
    }

    /// Returns whether a component of `step` had been failing.
    pub fn record_success(&mut self, step: Step) -> bool {
        self.liveness.record_success(step);
        self.record_middle_answer(step, true);
        let mut was_failing = false;
        for component in list_components(step).iter().flatten() {
            if let Some(breaker) = self.breakers.get_mut(component) {
                was_failing = true;
                if breaker.record_success() {
                    self.remove_breaker(*component);
                }
            }
        }
        was_failing
    }

    /// Reserves the failed components of `step` for the build that is about to try them.
    pub fn record_probe(&mut self, step: Step, now: Instant) {
        for component in list_components(step).iter().flatten() {
            if let Some(breaker) = self.breakers.get_mut(component) {
                breaker.record_probe(now);
            }
        }
    }

    /// Returns when a build may next try `step`, if it leaves `extra_delay` after each probe to
    /// more urgent builds.
    pub fn get_probe_time(&self, step: Step, extra_delay: Duration) -> Option<Instant> {
        self.iter_breakers(step)
            .filter_map(|breaker| Some(breaker.get_probe_time()? + extra_delay))
            .max()
    }

    pub fn compute_penalty(&self, steps: impl Iterator<Item = Step>, now: Instant) -> Penalty {
        let mut penalty = Penalty::default();
        for component in steps.flat_map(list_components).flatten() {
            if let Some(breaker) = self.get_open_breaker(component, now) {
                let time = Some(breaker.get_failure_time());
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
        self.get_open_breaker(Component::Node(role, node), now)
            .is_some()
    }

    /// Returns whether the node has a lasting refusal or a confirmed failure.
    pub fn is_failing(&self, role: HopRole, node: Identity, now: Instant) -> bool {
        self.get_open_breaker(Component::Node(role, node), now)
            .is_some_and(|breaker| breaker.is_confirmed() && !breaker.is_momentary())
    }

    /// Returns whether a recent handshake with the node failed, which no later hop can cause.
    pub fn has_failed_build(&self, role: HopRole, node: Identity, now: Instant) -> bool {
        self.get_open_breaker(Component::Node(role, node), now)
            .is_some_and(|breaker| {
                matches!(breaker.get_cause(), Cause::Build(_)) && !breaker.is_momentary()
            })
    }

    /// Returns the node's latest answer, if that was a refusal.
    pub fn get_refusal(&self, role: HopRole, node: Identity) -> Option<RefusalReason> {
        let breaker = self.breakers.get(&Component::Node(role, node))?;
        breaker
            .get_cause()
            .get_refusal()
            .filter(|_| !breaker.is_half_open())
    }

    /// Returns whether the node has refused a circuit, and has not fully recovered.
    pub fn has_refused(&self, role: HopRole, node: Identity) -> bool {
        self.get_unrecovered_refusal(role, node).is_some()
    }

    /// Returns the node's latest refusal, unless it has fully recovered.
    pub fn get_unrecovered_refusal(&self, role: HopRole, node: Identity) -> Option<RefusalReason> {
        let breaker = self.breakers.get(&Component::Node(role, node))?;
        breaker.get_cause().get_refusal()
    }

    /// Returns whether a recent handshake over the link failed.
    pub fn has_failed_link(
        &self,
        role: HopRole,
        from: Identity,
        to: Identity,
        now: Instant,
    ) -> bool {
        self.get_open_breaker(Component::Link(role, from, to), now)
            .is_some_and(|breaker| matches!(breaker.get_cause(), Cause::Build(_)))
    }

    pub fn retain_far_ends(&mut self, far_ends: &HashSet<Identity>) {
        self.liveness.retain_far_ends(far_ends);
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
        self.unreached_middles.clear();
        self.remove_breakers(|breaker| {
            breaker.get_cause() == Cause::Build(ExtendFailure::Unreachable)
        });
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.remove_breakers(|breaker| breaker.is_expired(now));
        self.missing_services
            .retain(|_, time| now - *time < SERVICE_AVOIDANCE);
    }

    fn remove_breaker(&mut self, component: Component) {
        self.breakers.remove(&component);
        if let Component::Node(role, node) = component {
            self.liveness.remove_evidence(role, node);
        }
    }

    fn remove_breakers(&mut self, predicate: impl Fn(&CircuitBreaker) -> bool) {
        let entries = self
            .breakers
            .iter()
            .filter(|(_, breaker)| predicate(breaker));
        for component in Vec::from_iter(entries.map(|(component, _)| *component)) {
            self.remove_breaker(component);
        }
    }

    fn iter_breakers(&self, step: Step) -> impl Iterator<Item = &CircuitBreaker> {
        let components = list_components(step).into_iter().flatten();
        components.filter_map(|component| self.breakers.get(&component))
    }

    fn get_open_breaker(&self, component: Component, now: Instant) -> Option<&CircuitBreaker> {
        let breaker = self.breakers.get(&component)?;
        breaker.is_open(now).then_some(breaker)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::circuit_breaker::{MAX_AVOIDANCE, MIN_AVOIDANCE, RECOVERY_SUCCESS_COUNT};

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
        assert!(health.breakers.is_empty());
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
                health
                    .liveness
                    .get_unreachable_report(HopRole::Exit, EXIT, start)
                    .is_some(),
                expected
            );
            assert_eq!(
                health
                    .liveness
                    .get_unreachable_report(HopRole::Exit, EXIT, start + MAX_AVOIDANCE),
                None
            );
        }
    }
}
