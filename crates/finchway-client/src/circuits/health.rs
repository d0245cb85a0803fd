//! Remembers which relays and links failed recently: a circuit breaker for each.
//!
//! Paths avoid a failed component while there is an alternative. When there is none, one build at a
//! time probes it, so that a thousand waiting streams cost a struggling relay no more than one.

use std::{collections::HashMap, time::Duration};

use finchway_protocol::identity::Identity;
use tokio::time::Instant;

use crate::backoff::compute_backoff;

/// A component is avoided for twice as long as it has been failing, within these bounds.
const MIN_AVOIDANCE: Duration = Duration::from_secs(5);
const MAX_AVOIDANCE: Duration = Duration::from_secs(120);

/// An overloaded node has recovered once it has admitted this many circuits in a row.
const RECOVERY_SUCCESS_COUNT: u32 = 16;

/// A circuit that is still open this long after a failure was not affected by it.
const SUSPICION_TIME: Duration = Duration::from_secs(5);

/// For how long a single relay has to repeat that a node is not listening before it is believed.
const ABSENCE_CONFIRMATION_TIME: Duration = Duration::from_secs(2);

/// A part of a path that can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Component {
    Node(Identity),
    Link(Identity, Identity),
}

/// One hop of a path, and the link that leads to it. `from` is `None` for the guard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    pub from: Option<Identity>,
    pub to: Identity,
}

impl Step {
    /// Returns the node, and the link unless it is the client's own.
    pub fn list_components(self) -> impl Iterator<Item = Component> {
        let link = self.from.map(|from| Component::Link(from, self.to));
        link.into_iter().chain([Component::Node(self.to)])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The node runs, and has no capacity.
    Overloaded,
    /// The node answers, but is shutting down or does not serve this request.
    Unavailable,
    /// The link failed or the handshake is overdue. The node or only the link may be at fault.
    Unreachable,
    /// The previous hop reports that no process with the node's identity listens.
    NotListening,
}

impl Cause {
    /// Returns whether the node has answered, so that its link works.
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::Overloaded | Self::Unavailable)
    }
}

#[derive(Default)]
pub struct Health {
    failures: HashMap<Component, Failure>,
}

struct Failure {
    cause: Cause,
    first_time: Instant,
    last_time: Instant,
    probe_count: u32,
    next_probe_time: Instant,
    /// Circuits that an overloaded node has admitted since its last refusal.
    success_count: u32,
    /// Probes that may start without waiting for `next_probe_time`.
    probe_credit: u32,
    absence: Option<Absence>,
}

/// An uninterrupted series of [`Cause::NotListening`] reports.
#[derive(Clone, Copy)]
struct Absence {
    first_reporter: Option<Identity>,
    first_time: Instant,
    is_confirmed: bool,
}

impl Health {
    pub fn record_failure(&mut self, step: Step, cause: Cause, now: Instant) {
        let blamed = Step {
            from: step.from.filter(|_| !cause.is_refusal()),
            ..step
        };
        for component in blamed.list_components() {
            let failure = self
                .failures
                .entry(component)
                .or_insert_with(|| Failure::new(cause, now));
            failure.record_report(step.from, cause, now);
        }
    }

    /// Returns whether a component of `step` had been failing.
    pub fn record_success(&mut self, step: Step) -> bool {
        let mut was_failing = false;
        for component in step.list_components() {
            if let Some(failure) = self.failures.get_mut(&component) {
                was_failing = true;
                if failure.record_success() {
                    self.failures.remove(&component);
                }
            }
        }
        was_failing
    }

    /// Reserves the failed components of `step` for the build that is about to try them.
    pub fn record_probe(&mut self, step: Step, now: Instant) {
        for component in step.list_components() {
            if let Some(failure) = self.failures.get_mut(&component) {
                failure.next_probe_time = now + compute_backoff(failure.probe_count);
                failure.probe_count += 1;
                failure.probe_credit = failure.probe_credit.saturating_sub(1);
            }
        }
    }

    /// Returns whether a new path may include `component`, if no failure is held against it for
    /// longer than `max_avoidance`.
    pub fn is_usable(&self, component: Component, max_avoidance: Duration, now: Instant) -> bool {
        self.failures.get(&component).is_none_or(|failure| {
            let avoidance =
                (2 * (failure.last_time - failure.first_time)).clamp(MIN_AVOIDANCE, MAX_AVOIDANCE);
            let avoidance_end = failure.last_time + avoidance.min(max_avoidance);
            failure.probe_credit > 0 || now >= avoidance_end.max(failure.next_probe_time)
        })
    }

    /// Returns the cause of the latest failure of `component`, unless it has succeeded since.
    pub fn get_cause(&self, component: Component) -> Option<Cause> {
        self.failures.get(&component).map(|failure| failure.cause)
    }

    /// Returns whether an open circuit across `step` is probably about to be torn down.
    pub fn is_suspect(&self, step: Step, now: Instant) -> bool {
        let mut failures = step
            .list_components()
            .filter_map(|component| self.failures.get(&component));
        failures.any(|failure| {
            matches!(failure.cause, Cause::Unreachable | Cause::NotListening)
                && now - failure.last_time < SUSPICION_TIME
        })
    }

    /// Returns whether the process of `node` was confirmed absent after `time`. The streams that it
    /// held at that time are lost.
    pub fn is_absent_since(&self, node: Identity, time: Instant) -> bool {
        self.failures
            .get(&Component::Node(node))
            .is_some_and(|failure| {
                failure.last_time >= time
                    && failure.absence.is_some_and(|absence| absence.is_confirmed)
            })
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.failures
            .retain(|_, failure| now - failure.last_time < 2 * MAX_AVOIDANCE);
    }
}

impl Failure {
    fn new(cause: Cause, now: Instant) -> Self {
        Self {
            cause,
            first_time: now,
            last_time: now,
            probe_count: 0,
            next_probe_time: now,
            success_count: 0,
            probe_credit: 0,
            absence: None,
        }
    }

    /// One relay may lie, or be firewalled, so absence takes a second reporter. A single one is
    /// asked repeatedly only if no other path exists, and then it has to suffice.
    fn record_report(&mut self, reporter: Option<Identity>, cause: Cause, now: Instant) {
        let series = self
            .absence
            .filter(|_| now - self.last_time < ABSENCE_CONFIRMATION_TIME);
        self.absence = match (cause, series) {
            (Cause::NotListening, Some(absence)) => Some(Absence {
                is_confirmed: absence.is_confirmed
                    || reporter != absence.first_reporter
                    || now - absence.first_time >= ABSENCE_CONFIRMATION_TIME,
                ..absence
            }),
            (Cause::NotListening, None) => Some(Absence {
                first_reporter: reporter,
                first_time: now,
                is_confirmed: false,
            }),
            (Cause::Unreachable, series) => series,
            (Cause::Overloaded | Cause::Unavailable, _) => None,
        };
        (self.cause, self.last_time) = (cause, now);
        (self.success_count, self.probe_credit) = (0, 0);
    }

    /// Returns whether the failure is over. One admission may only mean that one circuit has closed,
    /// so after an overload the probes double with each round trip, as in TCP's slow start.
    fn record_success(&mut self) -> bool {
        self.success_count += 1;
        self.probe_credit += 2;
        self.cause != Cause::Overloaded || self.success_count >= RECOVERY_SUCCESS_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXIT: Identity = Identity([9; 32]);
    const EXIT_NODE: Component = Component::Node(EXIT);

    fn create_step(middle_index: u8) -> Step {
        Step {
            from: Some(Identity([middle_index; 32])),
            to: EXIT,
        }
    }

    fn create_health(cause: Cause) -> (Health, Instant) {
        let (mut health, now) = (Health::default(), Instant::now());
        health.record_failure(create_step(1), cause, now);
        (health, now)
    }

    #[test]
    fn success_over_another_link_clears_the_node_but_not_the_link() {
        let (mut health, now) = create_health(Cause::Unreachable);
        assert!(health.is_suspect(create_step(2), now));
        assert!(health.record_success(create_step(2)));
        assert!(!health.is_suspect(create_step(2), now));
        assert!(health.is_suspect(create_step(1), now));
        assert!(!health.is_suspect(create_step(1), now + SUSPICION_TIME));
    }

    #[test]
    fn refusal_does_not_make_open_circuits_suspect() {
        let (health, now) = create_health(Cause::Overloaded);
        assert!(!health.is_usable(EXIT_NODE, Duration::MAX, now));
        assert!(!health.is_suspect(create_step(1), now));
    }

    #[test]
    fn avoidance_grows_with_the_duration_of_the_failure() {
        let (mut health, start) = create_health(Cause::Unreachable);
        let now = start + MIN_AVOIDANCE;
        assert!(health.is_usable(EXIT_NODE, Duration::MAX, now));
        health.record_failure(create_step(1), Cause::Unreachable, now);
        assert!(!health.is_usable(EXIT_NODE, Duration::MAX, now + MIN_AVOIDANCE));
        assert!(health.is_usable(EXIT_NODE, Duration::MAX, now + 2 * MIN_AVOIDANCE));
    }

    #[test]
    fn failed_node_admits_one_probe_per_backoff() {
        let (mut health, now) = create_health(Cause::Overloaded);
        assert!(health.is_usable(EXIT_NODE, Duration::ZERO, now));
        health.record_probe(create_step(2), now);
        assert!(!health.is_usable(EXIT_NODE, Duration::ZERO, now));
        assert!(health.is_usable(EXIT_NODE, Duration::ZERO, now + Duration::from_secs(1)));
    }

    #[test]
    fn each_admission_after_an_overload_allows_two_probes() {
        let (mut health, now) = create_health(Cause::Overloaded);
        health.record_success(create_step(1));
        for expected in [true, true, false] {
            assert_eq!(health.is_usable(EXIT_NODE, Duration::MAX, now), expected);
            health.record_probe(create_step(1), now);
        }
        (1..RECOVERY_SUCCESS_COUNT).for_each(|_| assert!(health.record_success(create_step(1))));
        assert_eq!(health.get_cause(EXIT_NODE), None);
    }

    #[test]
    fn second_reporter_confirms_absence() {
        let (mut health, now) = create_health(Cause::NotListening);
        health.record_failure(create_step(1), Cause::NotListening, now);
        assert!(!health.is_absent_since(EXIT, now));
        health.record_failure(create_step(2), Cause::NotListening, now);
        assert!(health.is_absent_since(EXIT, now));
        assert!(!health.is_absent_since(EXIT, now + Duration::from_millis(1)));
    }

    #[test]
    fn single_reporter_confirms_absence_only_with_an_uninterrupted_series() {
        for (report_seconds, expected) in [([1, 2], true), ([5, 10], false)] {
            let (mut health, start) = create_health(Cause::NotListening);
            for seconds in report_seconds {
                health.record_failure(
                    create_step(1),
                    Cause::NotListening,
                    start + Duration::from_secs(seconds),
                );
            }
            assert_eq!(health.is_absent_since(EXIT, start), expected);
        }
    }
}
