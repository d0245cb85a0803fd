//! Attributes a circuit's teardown to a link or a node, and detects guards that fail selectively.

use std::collections::VecDeque;

use finchway_protocol::{
    identity::Identity,
    onion::Report,
    reason::{ExtendFailure, RefusalReason, TeardownReason},
};

use super::health::Cause;
use crate::route::{GUARD_POSITION, MIDDLE_POSITION, Route, Step};

/// Returns what a teardown is evidence against. A hop can implicate only itself or its next link.
pub fn attribute_teardown(route: &Route, report: Report) -> Option<(Step, Cause)> {
    use TeardownReason::{ActivationRefused, Finished, MemoryLimit, Neighbor, ProtocolViolation};

    let Some(position) = report.position.map(usize::from) else {
        // Any other reason is the client's own, and its network may be the cause.
        return matches!(report.reason, Neighbor | ProtocolViolation)
            .then(|| (route.get_step(MIDDLE_POSITION), Cause::InvalidReport));
    };
    let refusal = match report.reason {
        MemoryLimit => RefusalReason::Memory,
        ActivationRefused => RefusalReason::MaxCircuits,
        Finished => RefusalReason::ShuttingDown,
        _ => return Some((route.get_step(position + 1), Cause::Teardown)),
    };
    Some((
        route.get_step(position),
        Cause::Build(ExtendFailure::Refused(refusal)),
    ))
}

/// The latest result of each recent pair of a guard and a middle, newest first.
///
/// A guard that fails the circuits to all but its own middles learns the client's exits.
#[derive(Default)]
pub struct PathBias(VecDeque<PairResult>);

struct PairResult {
    guard: Identity,
    middle: Identity,
    outcome: Outcome,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Success,
    Failure,
    /// The guard says that the middle has refused.
    Refusal,
}

impl PathBias {
    const MAX_PAIR_COUNT: usize = 128;
    const MIN_FAILURE_COUNT: usize = 5;
    /// The share of failed circuits at which Tor's path bias detector gives its first notice.
    const MIN_FAILURE_PERCENT: usize = 30;
    const MIN_FAILURE_RATIO: usize = 6;

    pub fn record_result(&mut self, route: &Route, outcome: Outcome) {
        let [guard, middle] =
            [GUARD_POSITION, MIDDLE_POSITION].map(|position| route.relays[position].identity);
        self.0
            .retain(|result| (result.guard, result.middle) != (guard, middle));
        self.0.push_front(PairResult {
            guard,
            middle,
            outcome,
        });
        self.0.truncate(Self::MAX_PAIR_COUNT);
    }

    /// If `guard` fails selectively, returns its numbers of failed and of all recent middles.
    /// Failing middles affect all guards alike, so it has to fail far more often than the others.
    pub fn detect_bias(&self, guard: Identity) -> Option<(usize, usize)> {
        let (failure_count, middle_count) = self.count_failures(|other| other == guard);
        if failure_count < Self::MIN_FAILURE_COUNT
            || 100 * failure_count < Self::MIN_FAILURE_PERCENT * middle_count
        {
            return None;
        }
        let (other_failure_count, other_count) = self.count_failures(|other| other != guard);
        (failure_count * other_count
            >= Self::MIN_FAILURE_RATIO * other_failure_count * middle_count)
            .then_some((failure_count, middle_count))
    }

    pub fn retain_middles(&mut self, is_listed: impl Fn(&Identity) -> bool) {
        self.0.retain(|result| is_listed(&result.middle));
    }

    /// Returns the numbers of failures and of all results of the selected guards. Those after the
    /// latest success may belong to a general outage, and are left out.
    fn count_failures(&self, is_selected: impl Fn(Identity) -> bool) -> (usize, usize) {
        let results = self
            .0
            .iter()
            .enumerate()
            .skip_while(|(_, result)| result.outcome != Outcome::Success)
            .filter(|(_, result)| is_selected(result.guard));
        let failures = results
            .clone()
            .filter(|(index, _)| self.is_guard_at_fault(*index));
        (failures.count(), results.count())
    }

    /// A failure counts unless another guard has one with the same middle. A refusal counts only
    /// if the middle has since admitted another guard's circuit.
    fn is_guard_at_fault(&self, index: usize) -> bool {
        let PairResult {
            middle, outcome, ..
        } = self.0[index];
        let count_results = |end_index, outcome| {
            let results = self.0.range(..end_index);
            results
                .filter(|result| (result.middle, result.outcome) == (middle, outcome))
                .count()
        };
        match outcome {
            Outcome::Success => false,
            Outcome::Failure => count_results(self.0.len(), Outcome::Failure) == 1,
            Outcome::Refusal => count_results(index, Outcome::Success) > 0,
        }
    }
}
