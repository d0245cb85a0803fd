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

/// The latest result of each recent pair of a guard and a middle.
///
/// A guard that fails the circuits to all but its own middles learns the client's exits.
#[derive(Default)]
pub struct PathBias(VecDeque<PairResult>);

struct PairResult {
    guard: Identity,
    middle: Identity,
    is_success: bool,
}

impl PathBias {
    const MAX_PAIR_COUNT: usize = 128;
    const MIN_FAILURE_COUNT: usize = 5;
    /// The share of failed circuits at which Tor's path bias detector gives its first notice.
    const MIN_FAILURE_PERCENT: usize = 30;

    pub fn record_result(&mut self, route: &Route, is_success: bool) {
        let [guard, middle] =
            [GUARD_POSITION, MIDDLE_POSITION].map(|position| route.relays[position].identity);
        self.0
            .retain(|result| (result.guard, result.middle) != (guard, middle));
        self.0.push_front(PairResult {
            guard,
            middle,
            is_success,
        });
        self.0.truncate(Self::MAX_PAIR_COUNT);
    }

    /// If `guard` fails selectively, returns its numbers of failed and of all recent middles.
    /// A middle that another guard cannot reach either does not count.
    pub fn detect_bias(&self, guard: Identity) -> Option<(usize, usize)> {
        let iter_failures = || self.0.iter().filter(|result| !result.is_success);
        let failure_count = iter_failures()
            .filter(|result| result.guard == guard)
            .filter(|result| {
                iter_failures()
                    .filter(|other| other.middle == result.middle)
                    .count()
                    == 1
            })
            .count();
        let middle_count = self.0.iter().filter(|result| result.guard == guard).count();
        (failure_count >= Self::MIN_FAILURE_COUNT
            && 100 * failure_count >= Self::MIN_FAILURE_PERCENT * middle_count)
            .then_some((failure_count, middle_count))
    }

    pub fn retain_middles(&mut self, is_listed: impl Fn(&Identity) -> bool) {
        self.0.retain(|result| is_listed(&result.middle));
    }
}
