//! Attributes a circuit's teardown to a link or a node.

use finchway_protocol::{
    hop::HopRole,
    identity::Identity,
    onion::Report,
    reason::{ExtendFailure, RefusalReason, TeardownReason},
};

use super::circuit_breaker::Cause;
use crate::route::{Route, Step};

/// Returns the relays that could each have caused a teardown alone, if it is a timeout.
pub fn list_timeout_suspects(route: &Route, report: Report) -> Option<Vec<Identity>> {
    let steps = route.iter_steps().map(|step| step.to);
    match (report.reason, report.position.map(usize::from)) {
        (TeardownReason::LinkTimeout, None) => Some(steps.take(1).collect()),
        (TeardownReason::LinkTimeout, Some(position)) => {
            Some(steps.skip(position).take(2).collect())
        }
        (TeardownReason::ProbeTimeout, _) => Some(steps.collect()),
        _ => None,
    }
}

/// Returns what a teardown is evidence against. A hop can implicate only itself or its next link.
pub fn attribute_teardown(route: &Route, report: Report) -> Option<(Step, Cause)> {
    use TeardownReason::{
        ActivationRefused, Finished, MemoryLimit, Neighbor, ProtocolViolation, Stopped,
    };

    let Some(position) = report.position.map(usize::from) else {
        // Any other reason is the client's own, and its network may be the cause.
        return matches!(report.reason, Neighbor | ProtocolViolation)
            .then(|| (route.get_step_to(HopRole::Middle), Cause::InvalidReport));
    };
    let refusal = match report.reason {
        MemoryLimit => RefusalReason::Memory,
        // A spare that is not readmitted gives no cause, which may be momentary. The next build learns it.
        ActivationRefused => RefusalReason::CircuitRate,
        Finished | Stopped => RefusalReason::ShuttingDown,
        _ => return Some((route.get_step(position + 1), Cause::Teardown)),
    };
    Some((
        route.get_step(position),
        Cause::Build(ExtendFailure::Refused(refusal)),
    ))
}
