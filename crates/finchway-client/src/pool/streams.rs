//! Assigns streams to groups, and decides when a stream has failed.

use std::time::{Duration, Instant};

use finchway_protocol::{
    identity::Identity,
    liveness::compute_delay_allowance,
    reason::{ExtendFailure, ResetReason},
};
use finchway_transport::StreamEvent;

use super::{
    event::{Effect, IsolationKey, StreamId},
    fallback,
    group::{GroupId, GroupKind, MAX_STREAM_COUNT, PathId, Priority},
    paths,
    tables::{Stream, Tables, Timer},
};
use crate::{
    backoff::compute_backoff,
    destination::Destination,
    error::StreamError,
    policy::{ExitService, UnreachableReport},
    route::FarEnd,
};

/// How long a request waits for a directory and a circuit, and then for the far end's answer.
const OPEN_TIMEOUT: Duration = Duration::from_secs(30);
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
const ENDPOINT_RESUME_TIMEOUT: Duration = Duration::from_mins(15);
/// How long the reset of an abandoned stream is offered while the client is online. An exit keeps a
/// detached stream for as long.
const RESET_TIMEOUT: Duration = Duration::from_mins(15);

/// A request for an endpoint fails once this many exits have reported its absence.
const MAX_TRIED_EXIT_COUNT: usize = 3;
/// A stream that is blocked twice within this time gets a new circuit. Any other may have a queue too.
const REPEATED_BLOCKING_INTERVAL: Duration = Duration::from_secs(2);
/// A stream that ends sooner costs no standby's handshakes.
const STANDBY_DELAY: Duration = Duration::from_millis(250);

pub fn open_stream(tables: &mut Tables, id: StreamId, key: IsolationKey, destination: Destination) {
    let stream = Stream {
        key,
        destination,
        group_id: None,
        obstacle: StreamError::NoDirectory,
        circuit_id: None,
        attach_count: 0,
        start_time: tables.now,
        waiting_since: Some(tables.now),
        has_opened: false,
        detached_at: None,
        blocked_at: None,
        abandoned_at: None,
        former_group: None,
        is_pinned: false,
        is_resuming: false,
        has_early_data: false,
        rejections: Vec::new(),
    };
    tables.streams.insert(id, stream);
    update_stream(tables, id);
}

pub fn handle_event(tables: &mut Tables, id: StreamId, attach_count: u32, event: StreamEvent) {
    let Some(stream) = tables.streams.get(&id) else {
        return;
    };
    match event {
        StreamEvent::Closed(result) | StreamEvent::Draining(result) => {
            let result = result.map_err(|reason| convert_reason(stream, reason));
            finish_stream(tables, id, result);
        }
        StreamEvent::Finished => handle_finished(tables, id),
        StreamEvent::EarlyDataSent => tables.get_stream_mut(id).has_early_data = true,
        _ if attach_count != stream.attach_count => {}
        StreamEvent::OpenFailed(_)
        | StreamEvent::Detached {
            is_pinned: false, ..
        } if stream.abandoned_at.is_some() => {
            finish_stream(tables, id, Err(StreamError::ConnectionReset))
        }
        StreamEvent::Opened if stream.abandoned_at.is_some() => {}
        StreamEvent::Opened => handle_opened(tables, id),
        StreamEvent::OpenFailed(reason) => handle_open_failure(tables, id, reason),
        StreamEvent::Detached { is_pinned, is_idle } => {
            handle_detachment(tables, id, is_pinned, is_idle)
        }
        StreamEvent::SustainedBulk => separate_stream(tables, id, GroupKind::Bulk),
        StreamEvent::LowRate => separate_stream(tables, id, GroupKind::LowRate),
        StreamEvent::Blocked => leave_congested_group(tables, id),
        StreamEvent::Released => {}
        StreamEvent::Backlogged => cancel_separation(tables, id),
    }
}

pub fn update_group_streams(tables: &mut Tables, group_id: GroupId) {
    let ids = tables
        .groups
        .get(&group_id)
        .map(|group| group.streams.clone());
    for id in ids.unwrap_or_default() {
        update_stream(tables, id);
    }
}

/// Reassigns the streams of a retired group that its far end does not have.
pub fn remove_unpinned_streams(tables: &mut Tables, group_id: GroupId) {
    let ids = tables
        .groups
        .get(&group_id)
        .into_iter()
        .flat_map(|group| &group.streams);
    for id in Vec::from_iter(ids.copied().filter(|id| !tables.streams[id].is_pinned)) {
        set_group(tables, id, None);
        tables
            .timers
            .set_deadline(Timer::Stream(id), Some(tables.now));
    }
}

/// Gives the stream a group and a circuit if it lacks one, and then fails it or sets its timer.
pub fn update_stream(tables: &mut Tables, id: StreamId) {
    let result = select_group(tables, id).and_then(|()| {
        attach_stream(tables, id);
        compute_deadline(tables, &tables.streams[&id])
    });
    match result {
        Ok(deadline) => tables.timers.set_deadline(Timer::Stream(id), deadline),
        Err(error) => fail_stream(tables, id, error),
    }
}

/// Fails the stream if its far end, which has reported its stop, may have had it.
pub fn handle_far_end_stop(tables: &mut Tables, id: StreamId) {
    if let Some(stream) = tables.streams.get(&id).filter(|stream| stream.may_resume()) {
        let error = match stream.destination.is_endpoint() {
            true => StreamError::EndpointShutDown,
            false => StreamError::ExitStopped,
        };
        finish_stream(tables, id, Err(error));
    }
}

/// Keeps a stream that its far end may still have, since the server has to get a reset too.
fn fail_stream(tables: &mut Tables, id: StreamId, error: StreamError) {
    let now = tables.now;
    let stream = tables.get_stream_mut(id);
    let group_id = stream
        .group_id
        .filter(|_| stream.is_pinned && stream.abandoned_at.is_none());
    let Some(group_id) = group_id.filter(|_| !error.proves_absence()) else {
        return finish_stream(tables, id, Err(error));
    };
    stream.abandoned_at = Some(now);
    tables.effects.push_back(Effect::AbandonStream(id, error));
    if tables.has_only_abandoned_streams(group_id) && !tables.groups[&group_id].has_sound_primary()
    {
        tables.get_group_mut(group_id).priority = Priority::IdleResume;
        tables.retire_group(group_id);
    }
    update_stream(tables, id);
}

/// Chooses the far end of a stream that has none, or whose exit fails before it has sent data.
fn select_group(tables: &mut Tables, id: StreamId) -> Result<(), StreamError> {
    let (stream, now) = (&tables.streams[&id], tables.now);
    if stream.former_group.is_some() {
        return Ok(());
    }
    if let Some(group) = stream.group_id.map(|group_id| &tables.groups[&group_id]) {
        let is_exit_failing = matches!(
            &group.far_end,
            FarEnd::Exit(exit) if tables.policy.is_exit_failing(exit.identity, now)
        );
        if stream.is_pinned || group.primary.is_some() || !is_exit_failing {
            return Ok(());
        }
    }
    let (key, destination) = (stream.key.clone(), stream.destination.clone());
    let path_id = paths::obtain_path(tables, &key, &destination);
    let far_end = match destination {
        Destination::Endpoint(endpoint) => Ok(FarEnd::Endpoint(endpoint)),
        _ => select_exit(tables, id, path_id),
    };
    match (far_end, select_rejection(&tables.streams[&id])) {
        (Ok(far_end), _) => join_group(tables, id, path_id, far_end, GroupKind::General),
        (Err(_), Some(reason)) => return Err(StreamError::from_reset(reason, false)),
        (Err(StreamError::ExitPolicy), None) => return Err(StreamError::ExitPolicy),
        (Err(obstacle), None) => {
            tables.get_stream_mut(id).obstacle = obstacle;
            set_group(tables, id, None);
        }
    }
    Ok(())
}

fn select_exit(tables: &mut Tables, id: StreamId, path_id: PathId) -> Result<FarEnd, StreamError> {
    let stream = &tables.streams[&id];
    let port = stream.destination.get_exit_target().port;
    let max_exit_count = tables.paths[&path_id].path.get_max_tried_exit_count(port);
    if let Some(exit) = find_exit_for_retry(stream, max_exit_count) {
        let record = tables.policy.get_exit(&exit).ok_or(StreamError::Timeout)?;
        return Ok(FarEnd::Exit(record.clone()));
    }
    let entry = tables.paths.get_mut(&path_id).expect("the path has a key");
    let has_circuit = |exit| {
        let mut groups = entry.groups.iter().map(|group_id| &tables.groups[group_id]);
        groups.any(|group| {
            group.far_end.get_node().1 == exit
                && group.has_sound_primary()
                && group.accepts_stream(&group.far_end, GroupKind::General)
        })
    };
    let mut target = stream.destination.get_exit_target();
    target.is_ipv6_name = stream.rejections.iter().any(|(_, reason)| {
        matches!(
            reason,
            ResetReason::Ipv6Unavailable | ResetReason::Ipv6NotPermitted
        )
    });
    let mut select_exit_except = |is_final: fn(ResetReason) -> bool| {
        let rejections = stream
            .rejections
            .iter()
            .filter(|(_, reason)| is_final(*reason));
        let rejected_exits: Vec<_> = rejections.map(|(exit, _)| *exit).collect();
        tables.policy.select_exit(
            &mut entry.path,
            target,
            &rejected_exits,
            has_circuit,
            tables.now,
        )
    };
    // A silent destination may only be slow, so an exit that is the last one asks it again.
    select_exit_except(|reason| reason != ResetReason::Busy)
        .or_else(|_| {
            select_exit_except(|reason| {
                !matches!(reason, ResetReason::Busy | ResetReason::EgressTimeout)
            })
        })
        .map(FarEnd::Exit)
}

/// Prefers a group of `kind` that has streams, then an idle one. Only a stream without a circuit
/// takes a congested one, because relays may refuse another.
fn join_group(
    tables: &mut Tables,
    id: StreamId,
    path_id: PathId,
    far_end: FarEnd,
    kind: GroupKind,
) {
    let (stream, now) = (&tables.streams[&id], tables.now);
    let current_id = stream.group_id;
    let needs_new_circuit =
        (stream.blocked_at).is_some_and(|time| now - time < REPEATED_BLOCKING_INTERVAL);
    let groups = tables.paths[&path_id].groups.iter();
    let group_id = groups
        .map(|group_id| (*group_id, &tables.groups[group_id]))
        .filter(|(group_id, group)| {
            let is_current = current_id == Some(*group_id) && group.kind == kind;
            let has_room = group
                .iter_circuits()
                .all(|circuit| tables.count_attached_streams(circuit.id) < MAX_STREAM_COUNT);
            (is_current && group.far_end == far_end)
                || (has_room && group.accepts_stream(&far_end, kind))
        })
        .filter(|(_, group)| stream.circuit_id.is_none() || !group.is_congested(now))
        .filter(|(_, group)| !needs_new_circuit || group.primary.is_none())
        .min_by_key(|(_, group)| {
            (
                !group.has_sound_primary(),
                group.is_congested(now),
                group.streams.is_empty(),
                group.kind != kind,
            )
        })
        .map(|(group_id, _)| group_id);
    let group_id = group_id.unwrap_or_else(|| {
        let group_id = tables.insert_group(path_id, far_end, kind);
        // Transfers spread over the routes. Another route would change a session's round trip.
        if let Some(current_id) = current_id.filter(|_| kind != GroupKind::Bulk) {
            tables.get_group_mut(group_id).rotation = tables.groups[&current_id].rotation;
        }
        group_id
    });
    tables.get_group_mut(group_id).kind = kind;
    if current_id != Some(group_id) {
        set_group(tables, id, Some(group_id));
    }
}

/// The stream stays on its circuit until the new group has one.
fn set_group(tables: &mut Tables, id: StreamId, group_id: Option<GroupId>) {
    let previous_id = std::mem::replace(&mut tables.get_stream_mut(id).group_id, group_id);
    if let Some(group_id) = group_id {
        let standby_time = tables.now + STANDBY_DELAY;
        let group = tables.get_group_mut(group_id);
        group.streams.insert(id);
        group.total_stream_count += 1;
        if group.streams.len() == 1 {
            (group.standby_time, group.priority) = (standby_time, Priority::Open);
            tables
                .idle_groups
                .retain(|(_, other_id)| *other_id != group_id);
            tables.request_build(group_id);
        }
    }
    if let Some(previous_id) = previous_id {
        let streams = &mut tables.get_group_mut(previous_id).streams;
        if streams.remove(&id) && streams.is_empty() {
            paths::mark_idle(tables, previous_id);
        }
    }
}

fn attach_stream(tables: &mut Tables, id: StreamId) {
    let (stream, now) = (&tables.streams[&id], tables.now);
    let group = stream.group_id.map(|group_id| &tables.groups[&group_id]);
    let circuit_id = group.and_then(|group| match &group.primary {
        Some(primary) => Some(primary.id),
        None => fallback::select_circuit(tables, stream, group),
    });
    if let Some(circuit_id) = circuit_id.filter(|id| stream.circuit_id != Some(*id)) {
        let stream = tables.get_stream_mut(id);
        // Without this exit's answer, such a request could only end in a reset.
        let needs_answer = stream.has_early_data && !stream.is_pinned;
        stream.is_pinned = true;
        stream.attach_count += 1;
        if stream.attach_count == 1 || stream.waiting_since.is_none() || needs_answer {
            stream.waiting_since = Some(now);
        }
        tables.set_stream_circuit(id, Some(circuit_id));
        tables.effects.push_back(Effect::Attach(id, circuit_id));
    }
}

/// Returns when the stream has to be examined again, or why it has failed.
fn compute_deadline(tables: &Tables, stream: &Stream) -> Result<Option<Instant>, StreamError> {
    let Some(waiting_since) = stream.abandoned_at.or(stream.waiting_since) else {
        return Ok(None);
    };
    let group = stream.group_id.map(|group_id| &tables.groups[&group_id]);
    let has_circuit = group.is_some_and(|group| group.primary.is_some());
    let mut error = stream.obstacle;
    if let Some(group) = group {
        let (role, _) = group.far_end.get_node();
        let awaits_uplink = !has_circuit
            && !stream.is_pinned
            && tables.build_budget.slow_uplink_rate.is_some()
            && (matches!(tables.build_queue.first(), Some((Priority::Open, _)))
                || group
                    .builds
                    .iter()
                    .any(|build| build.stalled_step.is_none()));
        error = (group.obstacle)
            .or(awaits_uplink.then_some(StreamError::UplinkFull))
            .unwrap_or(StreamError::Unreachable { role });
        // An endpoint's exit is selected only with the route.
        if error == StreamError::ExitPolicy
            && !has_circuit
            && group.builds.is_empty()
            && !stream.is_pinned
        {
            return Err(error);
        }
        if !has_circuit
            && let Some(absence) = tables
                .policy
                .get_unreachable_report(&group.far_end, waiting_since)
        {
            check_absence(tables, stream, &group.far_end, absence)?;
        }
    }
    // A relay that refuses a racing build may have admitted an earlier one.
    let is_admitted = group
        .iter()
        .flat_map(|group| &group.builds)
        .any(|build| matches!(error, StreamError::Refused { role, .. } if build.has_hop(role)));
    let full_since = (tables.policy.get_refusal_period())
        .filter(|period| {
            error.is_lack_of_capacity() && !is_admitted && period.end >= stream.start_time
        })
        .map(|period| period.start);
    let round_trip = group.and_then(|group| group.primary.as_ref()?.round_trip);
    let open_timeout = OPEN_TIMEOUT
        + compute_delay_allowance(
            round_trip
                .max(tables.stall_timer.get_mean())
                .unwrap_or_default(),
        );
    let may_resume = stream.may_resume();
    let deadline = if may_resume || stream.abandoned_at.is_some() {
        // Without a route the client connects to no guard, which is no sign of an outage.
        let routeless_since = (error == StreamError::NoPath).then_some(waiting_since);
        let Some(online_since) = tables.policy.get_online_since().or(routeless_since) else {
            return Ok(None);
        };
        let start_time = waiting_since.max(online_since);
        let timeout = if stream.abandoned_at.is_some() {
            RESET_TIMEOUT
        } else if stream.destination.is_endpoint() {
            ENDPOINT_RESUME_TIMEOUT
        } else if stream.circuit_id.is_some() {
            // A failed exit loses its circuits, so this confirmation is only late.
            RESET_TIMEOUT
        } else {
            // Full or unreachable relays are no sign of a failed exit, which keeps the stream for `RESET_TIMEOUT`.
            let refused_at =
                group.and_then(|group| tables.policy.get_resume_refusal_time(&group.far_end));
            let reached_at =
                (stream.detached_at).and_then(|time| time.checked_sub(DETACHMENT_TIMEOUT));
            let extension = refused_at.max(reached_at).map_or(Duration::ZERO, |time| {
                time.saturating_duration_since(start_time)
            });
            (EXIT_RESUME_TIMEOUT + extension).min(RESET_TIMEOUT)
        };
        tables
            .suspend_end_time
            .map_or(start_time, |time| time.max(start_time))
            + timeout
    } else if has_circuit || stream.circuit_id.is_some() {
        // A name that earlier exits could not resolve probably holds up this one too.
        error = match stream.obstacle {
            StreamError::ResolverFailed => StreamError::ResolverFailed,
            _ => StreamError::Timeout,
        };
        let deadline = waiting_since + open_timeout;
        (tables.suspend_end_time).map_or(deadline, |time| deadline.max(time + DETACHMENT_TIMEOUT))
    } else if let Some(time) = full_since.filter(|_| !stream.is_pinned) {
        (stream.start_time + REFUSAL_TIMEOUT).max(time + MIN_REFUSAL_TIMEOUT)
    } else {
        stream.start_time + open_timeout
    };
    match deadline > tables.now {
        true => Ok(Some(deadline)),
        false if !may_resume && tables.suspend_end_time > Some(stream.start_time) => {
            Err(StreamError::Suspended)
        }
        // A failure to reach the next exit does not replace what an earlier one found.
        false
            if !stream.is_pinned
                && !stream.rejections.is_empty()
                && stream.obstacle.is_from_destination() =>
        {
            Err(stream.obstacle)
        }
        false => Err(error),
    }
}

/// Fails if the absence of its far end is final for `stream`.
fn check_absence(
    tables: &Tables,
    stream: &Stream,
    far_end: &FarEnd,
    absence: UnreachableReport,
) -> Result<(), StreamError> {
    // An exit's own firewall or name server answers sooner than the endpoint answers another exit.
    let is_unanimous = || {
        absence.reporter_count >= MAX_TRIED_EXIT_COUNT && !has_pending_extension(tables, far_end)
    };
    let needs_far_end = stream.may_resume() || stream.abandoned_at.is_some();
    Err(match absence.cause {
        _ if !absence.is_verified
            && (stream.is_pinned || !(absence.is_lasting || is_unanimous())) =>
        {
            return Ok(());
        }
        // Without a closed link, the answers may come from a firewall or another host. A request
        // without data goes to another exit once it is detached.
        _ if !stream.destination.is_endpoint() && needs_far_end && absence.has_closed_link => {
            StreamError::ExitStopped
        }
        _ if !stream.destination.is_endpoint() => return Ok(()),
        ExtendFailure::NotListening if absence.has_closed_link => StreamError::EndpointStopped,
        // The endpoint may still have the stream, perhaps at another address.
        _ if needs_far_end => return Ok(()),
        ExtendFailure::NotListening => StreamError::EndpointStopped,
        ExtendFailure::WrongIdentity => StreamError::EndpointIdentity,
        ExtendFailure::HostNotFound => StreamError::EndpointNotFound,
        _ => StreamError::ExitPolicy,
    })
}

/// Returns whether a relay that has not failed to reach `far_end` is extending a circuit to it.
fn has_pending_extension(tables: &Tables, far_end: &FarEnd) -> bool {
    let (role, _) = far_end.get_node();
    let group_ids = tables
        .running_builds
        .iter()
        .filter_map(|id| tables.circuit_groups.get(id));
    let groups = group_ids.map(|id| &tables.groups[id]);
    groups
        .filter(|group| group.far_end == *far_end)
        .flat_map(|group| &group.builds)
        .any(|build| {
            build.route.find_position(role) == Some(build.hop_count)
                && !tables
                    .policy
                    .has_failed_link(build.route.get_step_to(role), tables.now)
        })
}

/// Remembers what an earlier exit lacked only now, since a destination can fail at every exit.
fn handle_opened(tables: &mut Tables, id: StreamId) {
    tables.timers.set_deadline(Timer::Stream(id), None);
    let stream = tables.get_stream_mut(id);
    let is_move = stream.has_opened;
    (stream.has_opened, stream.waiting_since) = (true, None);
    let target = stream.destination.get_exit_target();
    let rejections = std::mem::take(&mut stream.rejections);
    let Some(group_id) = stream.group_id else {
        return;
    };
    let group = tables.get_group_mut(group_id);
    group.move_deadline = None;
    if group.primary.is_none() && group.streams.len() == 1 {
        // The stream has a fallback circuit, so its own may not take a relay's reserve for moves.
        group.priority = Priority::Open;
    }
    let (path_id, (_, far_end)) = (group.path_id, group.far_end.get_node());
    if !is_move {
        tables.policy.record_served_target(far_end, target);
    }
    let entry = tables
        .paths
        .get_mut(&path_id)
        .expect("a path outlives its groups");
    for (exit, reason) in rejections {
        let service = match reason {
            _ if !reason.is_exit_failure() || exit == far_end => continue,
            ResetReason::ResolverFailed => ExitService::Resolver,
            ResetReason::Ipv6Unavailable | ResetReason::Ipv6NotPermitted => ExitService::Egress {
                port: target.port,
                is_ipv6: true,
            },
            _ => ExitService::for_egress(target),
        };
        tables
            .policy
            .record_missing_service(&mut entry.path, exit, service, tables.now);
    }
}

/// Frees the group for the next stream. The final acknowledgement is offered for as long as a reset.
fn handle_finished(tables: &mut Tables, id: StreamId) {
    let (stream, now) = (&tables.streams[&id], tables.now);
    if let Some(group_id) = stream.group_id.filter(|_| stream.circuit_id.is_some()) {
        let group = &tables.groups[&group_id];
        tables.get_stream_mut(id).former_group = Some((group.path_id, group.far_end.clone()));
        set_group(tables, id, None);
    }
    tables.get_stream_mut(id).abandoned_at.get_or_insert(now);
    update_stream(tables, id);
}

/// Gives a finished stream that has lost its circuit a group again.
fn restore_group(tables: &mut Tables, id: StreamId) {
    let stream = tables.get_stream_mut(id);
    let Some((mut path_id, far_end)) = stream.former_group.take() else {
        return;
    };
    let (key, destination) = (stream.key.clone(), stream.destination.clone());
    if !tables.paths.contains_key(&path_id) {
        path_id = paths::obtain_path(tables, &key, &destination);
    }
    join_group(tables, id, path_id, far_end, GroupKind::General);
}

fn handle_open_failure(tables: &mut Tables, id: StreamId, reason: ResetReason) {
    use ResetReason::{Busy, NotPermitted, Overloaded};

    let now = tables.now;
    let Some(group_id) = tables.streams[&id].group_id else {
        return;
    };
    let (_, far_end) = tables.groups[&group_id].far_end.get_node();
    let path_id = tables.groups[&group_id].path_id;
    let port = tables.streams[&id].destination.get_exit_target().port;
    let max_exit_count = tables.paths[&path_id].path.get_max_tried_exit_count(port);
    tables.set_stream_circuit(id, None);
    let stream = tables.get_stream_mut(id);
    (stream.is_pinned, stream.is_resuming) = (false, false);
    stream.rejections.retain(|(_, reason)| *reason != Busy);
    stream.rejections.push((far_end, reason));
    stream.obstacle = convert_reason(stream, select_rejection(stream).unwrap_or(reason));
    let may_change_exit = (reason.is_exit_failure() || matches!(reason, NotPermitted | Overloaded))
        && !stream.destination.is_endpoint()
        && (stream.rejections.len() < max_exit_count
            || find_exit_for_retry(stream, max_exit_count).is_some());
    if now - stream.start_time >= OPEN_TIMEOUT || !(reason == Busy || may_change_exit) {
        let error = stream.obstacle;
        if stream.rejections.len() >= max_exit_count {
            let rejections = stream
                .rejections
                .iter()
                .filter(|(_, reason)| *reason == Overloaded);
            let full_exits = Vec::from_iter(rejections.map(|(exit, _)| *exit));
            let entry = tables
                .paths
                .get_mut(&path_id)
                .expect("a path outlives its groups");
            entry.path.record_failed_request(port, full_exits);
        }
        return finish_stream(tables, id, Err(error));
    }
    let delay = (reason == Busy).then(|| compute_backoff(stream.attach_count - 1));
    set_group(tables, id, None);
    tables
        .timers
        .set_deadline(Timer::Stream(id), Some(now + delay.unwrap_or_default()));
}

/// Returns the rejection that says most about the destination, and the latest of equal ones.
fn select_rejection(stream: &Stream) -> Option<ResetReason> {
    let reasons = stream.rejections.iter().map(|(_, reason)| *reason);
    reasons.max_by_key(|reason| match reason {
        ResetReason::ResolverFailed => 0,
        ResetReason::NotPermitted | ResetReason::Ipv6NotPermitted => 1,
        ResetReason::EgressFailed | ResetReason::Ipv6Unavailable => 2,
        ResetReason::Overloaded | ResetReason::Busy => 3,
        ResetReason::EgressTimeout => 4,
        ResetReason::HostNotFound => 5,
        ResetReason::EgressRefused => 6,
        _ => 7,
    })
}

/// A destination that was silent for several exits may be slow. An exit waits longer when asked again.
fn find_exit_for_retry(stream: &Stream, max_exit_count: usize) -> Option<Identity> {
    let is_silent = stream.rejections.len() == max_exit_count
        && select_rejection(stream) == Some(ResetReason::EgressTimeout);
    let mut rejections = stream.rejections.iter().filter(|_| is_silent);
    let (exit, _) = rejections.rfind(|(_, reason)| *reason == ResetReason::EgressTimeout)?;
    Some(*exit)
}

/// The circuit's own event usually follows and moves the stream. If none does, the attachment was
/// not possible, and the timer repeats it.
fn handle_detachment(tables: &mut Tables, id: StreamId, is_pinned: bool, is_idle: bool) {
    let now = tables.now;
    tables.set_stream_circuit(id, None);
    restore_group(tables, id);
    let stream = tables.get_stream_mut(id);
    (stream.is_pinned, stream.detached_at) = (is_pinned, Some(now));
    let is_repeated = is_pinned && stream.waiting_since.is_some();
    if is_pinned && !stream.is_resuming && !stream.has_opened {
        stream.waiting_since = None;
    }
    stream.is_resuming = is_pinned;
    stream.waiting_since.get_or_insert(now);
    let retry_time = now + compute_backoff(stream.attach_count);
    let Some(group_id) = stream.group_id else {
        return;
    };
    let priority = match (is_pinned, is_idle) {
        (false, _) => Priority::Open,
        (true, false) => Priority::Resume,
        (true, true) => Priority::IdleResume,
    };
    let group = tables.get_group_mut(group_id);
    if group.streams.len() == 1 || (is_pinned && group.priority != Priority::Resume) {
        group.priority = priority;
    }
    let retry_time = if group.primary.is_some() || is_repeated {
        retry_time
    } else {
        now
    };
    tables.request_build(group_id);
    tables
        .timers
        .set_deadline(Timer::Stream(id), Some(retry_time));
}

/// Moves a stream to a group of `kind`, because relays cannot reorder the cells of one circuit.
fn separate_stream(tables: &mut Tables, id: StreamId, kind: GroupKind) {
    let Some(group_id) = tables.streams[&id].group_id else {
        return;
    };
    let now = tables.now;
    let group = tables.get_group_mut(group_id);
    // A slow download can pass for a low-rate stream beside its own bulk cells.
    if group.kind == kind || (kind == GroupKind::LowRate && !group.is_shared()) {
        return;
    }
    if kind == GroupKind::Bulk && group.streams.len() == 1 {
        group.kind = kind;
    } else {
        if kind == GroupKind::Bulk {
            group.congested_at = Some(now);
        }
        change_group(tables, id, group_id, kind);
    }
}

fn leave_congested_group(tables: &mut Tables, id: StreamId) {
    let (group_id, now) = (tables.streams[&id].group_id, tables.now);
    if let Some(group_id) = group_id.filter(|_| group_id == find_attached_group(tables, id))
        && let group = tables.get_group_mut(group_id)
        && group.total_stream_count > 1
    {
        group.congested_at = Some(now);
        let kind = group.kind;
        change_group(tables, id, group_id, kind);
        if let Some(stream) = tables.streams.get_mut(&id) {
            stream.blocked_at = Some(now);
        }
    }
}

/// Returns a stream that still waits for its new group's circuit to the group that it has left.
fn cancel_separation(tables: &mut Tables, id: StreamId) {
    if let Some(new_id) = tables.streams[&id].group_id
        && let Some(previous_id) = find_attached_group(tables, id).filter(|id| *id != new_id)
        && tables.groups[&previous_id].kind == tables.groups[&new_id].kind
    {
        set_group(tables, id, Some(previous_id));
        update_stream(tables, id);
    }
}

/// Returns the owner of the stream's circuit.
fn find_attached_group(tables: &Tables, id: StreamId) -> Option<GroupId> {
    let circuit_id = tables.streams[&id].circuit_id?;
    tables.circuit_groups.get(&circuit_id).copied()
}

fn change_group(tables: &mut Tables, id: StreamId, previous_id: GroupId, kind: GroupKind) {
    let group = &tables.groups[&previous_id];
    let detours = group.detours.clone();
    join_group(tables, id, group.path_id, group.far_end.clone(), kind);
    if let Some(group_id) = tables.streams[&id].group_id
        && tables.groups[&group_id].detours.is_empty()
    {
        tables.get_group_mut(group_id).detours = detours;
    }
    update_stream(tables, id);
}

fn finish_stream(tables: &mut Tables, id: StreamId, result: Result<(), StreamError>) {
    set_group(tables, id, None);
    tables.set_stream_circuit(id, None);
    tables.streams.remove(&id);
    tables.timers.set_deadline(Timer::Stream(id), None);
    tables.effects.push_back(Effect::FinishStream(id, result));
}

fn convert_reason(stream: &Stream, reason: ResetReason) -> StreamError {
    StreamError::from_reset(reason, stream.destination.is_endpoint())
}
