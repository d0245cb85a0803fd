//! Computes the one deadline of each [`StreamPhase`], and the error with which it expires.

use std::time::{Duration, Instant};

use finchway_protocol::{liveness::compute_delay_allowance, reason::ExtendFailure};

use super::{
    group::Group,
    state::State,
    stream::{Stream, StreamPhase},
};
pub use crate::stream_lifecycle::OPEN_TIMEOUT;
use crate::{
    error::StreamError,
    policy::UnreachableReport,
    route::FarEnd,
    stream_lifecycle::{RESET_TIMEOUT, RESUME_TIMEOUT},
};

/// How long after a fault or a suspend the teardown of a stream's circuit arrives at the latest.
const DETACHMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a request waits while every relay for a role is full. It covers one probe of each,
/// and leaves time for the error to reach the application within a second.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(600);
/// A request that was already waiting gets this long from the first refusal, which closes idle circuits.
const MIN_REFUSAL_TIMEOUT: Duration = Duration::from_millis(400);
/// How long a detached stream waits for its exit while the client is online. With the 5 s of the
/// teardown, the application has its reset within a minute.
const EXIT_RESUME_TIMEOUT: Duration = Duration::from_secs(55);

/// A request for an endpoint fails once this many exits have reported it unreachable.
const MAX_TRIED_EXIT_COUNT: usize = 3;

/// Returns when the stream has to be examined again, or why it has failed.
pub fn compute_deadline(state: &State, stream: &Stream) -> Result<Option<Instant>, StreamError> {
    use StreamPhase::{Closing, Open, Opening, Resuming, Routing};

    let since = match stream.get_phase() {
        Open => return Ok(None),
        Routing { since } | Opening { since } | Resuming { since, .. } | Closing { since, .. } => {
            since
        }
    };
    let group = stream.group_id.map(|group_id| &state.groups[group_id]);
    let mut error = match group {
        Some(group) => check_group(state, stream, group, since)?,
        None => stream.blocking_error,
    };
    let deadline = match stream.get_phase() {
        Routing { .. } => Some(compute_routing_deadline(state, stream, group, error)),
        // The relay may have forwarded the request's data, so this ends in a reset, but as promptly.
        Resuming { .. } if stream.is_refused() && error.is_lack_of_capacity() => {
            Some(compute_routing_deadline(state, stream, group, error))
        }
        Opening { .. } if !stream.may_resume() => {
            // A name that earlier exits could not resolve probably delays this exit too.
            error = match stream.blocking_error {
                StreamError::ResolverFailed => StreamError::ResolverFailed,
                _ => StreamError::Timeout,
            };
            let deadline = since + compute_open_timeout(state, group);
            let teardown_time = state.suspend_end_time.map(|time| time + DETACHMENT_TIMEOUT);
            Some(deadline).max(teardown_time)
        }
        Closing { .. } => compute_online_deadline(state, since, error, |_| RESET_TIMEOUT),
        _ => compute_online_deadline(state, since, error, |start_time| {
            compute_resume_timeout(state, stream, group, start_time)
        }),
    };
    if deadline.is_none_or(|deadline| deadline > state.now) {
        Ok(deadline)
    } else if !stream.may_resume() && state.suspend_end_time > Some(stream.get_start_time()) {
        Err(StreamError::Suspended)
    } else if !stream.is_pinned()
        && stream.rejections.get_count() > 0
        && stream.blocking_error.is_from_destination()
    {
        // A failure to reach the next exit does not replace what an earlier exit found.
        Err(stream.blocking_error)
    } else {
        Err(error)
    }
}

/// Returns the error for a timeout of `stream`, which has waited in `group` from `since`. Fails if
/// further waiting is useless.
fn check_group(
    state: &State,
    stream: &Stream,
    group: &Group,
    since: Instant,
) -> Result<StreamError, StreamError> {
    let (role, _) = group.far_end.get_node();
    let has_circuit = group.circuits.get_primary().is_some();
    let is_routing = !has_circuit && !stream.is_pinned();
    let awaits_uplink = is_routing
        && state.build_queue.is_uplink_slow()
        && (state.build_queue.is_open_next() || group.builds.has_timely_build());
    let error = (group.builds.get_blocking_error())
        .or(awaits_uplink.then_some(StreamError::UplinkFull))
        .unwrap_or(StreamError::Unreachable { role });
    // An endpoint's exit is selected only with the route.
    if error == StreamError::ExitPolicy && is_routing && group.builds.is_empty() {
        return Err(error);
    }
    if !has_circuit && let Some(report) = state.policy.get_unreachable_report(&group.far_end, since)
    {
        check_unreachable_report(state, stream, &group.far_end, report)?;
    }
    Ok(error)
}

/// A request fails early while `error` says that the relays are full.
fn compute_routing_deadline(
    state: &State,
    stream: &Stream,
    group: Option<&Group>,
    error: StreamError,
) -> Instant {
    // A relay that refuses a racing build may have admitted an earlier one.
    let is_admitted = (group.iter().flat_map(|group| group.builds.iter()))
        .any(|build| matches!(error, StreamError::Refused { role, .. } if build.has_hop(role)));
    let start_time = stream.get_start_time();
    match state.policy.get_refusal_period() {
        Some(period) if error.is_lack_of_capacity() && !is_admitted && period.end >= start_time => {
            (start_time + REFUSAL_TIMEOUT).max(period.start + MIN_REFUSAL_TIMEOUT)
        }
        _ => start_time + compute_open_timeout(state, group),
    }
}

fn compute_open_timeout(state: &State, group: Option<&Group>) -> Duration {
    let round_trip = group.and_then(|group| group.circuits.get_primary()?.round_trip);
    let round_trip = round_trip.max(state.stall_timer.get_mean());
    OPEN_TIMEOUT + compute_delay_allowance(round_trip.unwrap_or_default())
}

/// Returns a deadline that counts only the time from `since` in which the client is online and
/// not suspended. `compute_timeout` receives the start of the online period.
fn compute_online_deadline(
    state: &State,
    since: Instant,
    error: StreamError,
    compute_timeout: impl FnOnce(Instant) -> Duration,
) -> Option<Instant> {
    // Without a route the client connects to no guard, which is no sign of an outage.
    let routeless_since = (error == StreamError::NoPath).then_some(since);
    let start_time = since.max(state.policy.get_online_since().or(routeless_since)?);
    let wake_time = state.suspend_end_time.unwrap_or(start_time);
    Some(start_time.max(wake_time) + compute_timeout(start_time))
}

fn compute_resume_timeout(
    state: &State,
    stream: &Stream,
    group: Option<&Group>,
    start_time: Instant,
) -> Duration {
    match stream.get_phase() {
        _ if stream.destination.is_endpoint() => RESUME_TIMEOUT,
        StreamPhase::Resuming { detached_at, .. } if stream.get_circuit_id().is_none() => {
            // Full or unreachable relays are no sign of a failed exit, which keeps the stream for `RESET_TIMEOUT`.
            let refused_at =
                group.and_then(|group| state.policy.get_resume_refusal_time(&group.far_end));
            let reached_at = detached_at.and_then(|time| time.checked_sub(DETACHMENT_TIMEOUT));
            let extension = refused_at.max(reached_at).map_or(Duration::ZERO, |time| {
                time.saturating_duration_since(start_time)
            });
            (EXIT_RESUME_TIMEOUT + extension).min(RESET_TIMEOUT)
        }
        // A failed exit loses its circuits, so on a working circuit the confirmation is only late.
        _ => RESET_TIMEOUT,
    }
}

/// Fails if `report` on `far_end` is final for `stream`.
fn check_unreachable_report(
    state: &State,
    stream: &Stream,
    far_end: &FarEnd,
    report: UnreachableReport,
) -> Result<(), StreamError> {
    // An exit's own firewall or name server answers sooner than the endpoint answers another exit.
    let is_unanimous =
        || report.reporter_count >= MAX_TRIED_EXIT_COUNT && !has_pending_extension(state, far_end);
    let needs_far_end = stream.may_resume() || stream.is_closing();
    Err(match report.cause {
        _ if !report.is_verified
            && (stream.is_pinned() || !(report.is_lasting || is_unanimous())) =>
        {
            return Ok(());
        }
        // Without a closed link, the answers may come from a firewall or another host. A request
        // without data goes to another exit once it is detached.
        _ if !stream.destination.is_endpoint() && needs_far_end && report.has_closed_link => {
            StreamError::ExitStopped
        }
        _ if !stream.destination.is_endpoint() => return Ok(()),
        ExtendFailure::NotListening if report.has_closed_link => StreamError::EndpointStopped,
        // The endpoint may still have the stream, perhaps at another address.
        _ if needs_far_end => return Ok(()),
        ExtendFailure::NotListening => StreamError::EndpointStopped,
        ExtendFailure::WrongIdentity => StreamError::EndpointIdentity,
        ExtendFailure::HostNotFound => StreamError::EndpointNotFound,
        _ => StreamError::ExitPolicy,
    })
}

/// Returns whether a relay that has not failed to reach `far_end` is extending a circuit to it.
fn has_pending_extension(state: &State, far_end: &FarEnd) -> bool {
    let (role, _) = far_end.get_node();
    let group_ids = (state.build_queue.iter_running()).filter_map(|id| state.groups.find_owner(id));
    let groups = group_ids.map(|id| &state.groups[id]);
    groups
        .filter(|group| group.far_end == *far_end)
        .flat_map(|group| group.builds.iter())
        .any(|build| {
            build.route.find_position(role) == Some(build.hop_count)
                && !(state.policy).has_failed_link(build.route.get_step_to(role), state.now)
        })
}
