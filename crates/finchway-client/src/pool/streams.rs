//! Handles the events of streams, and attaches each stream to a circuit of its group.

use finchway_protocol::reason::ResetReason;
use finchway_transport::StreamEvent;

use super::{
    build_queue::Priority,
    catch_up::CatchUp,
    circuits,
    event::{Effect, IsolationKey, StreamId},
    fallback,
    group::{GroupId, GroupKind},
    placement, route_comparison,
    state::{State, Timer},
    stream::Stream,
    stream_deadline::{OPEN_TIMEOUT, compute_deadline},
};
use crate::{
    backoff::compute_backoff, destination::Destination, error::StreamError, policy::ExitService,
};

pub fn open_stream(state: &mut State, id: StreamId, key: IsolationKey, destination: Destination) {
    (state.streams).insert(id, Stream::new(key, destination, state.now));
    update_stream(state, id);
}

pub fn handle_event(state: &mut State, id: StreamId, attach_count: u32, event: StreamEvent) {
    let Some(stream) = state.streams.get(id) else {
        return;
    };
    match event {
        StreamEvent::Closed(result) | StreamEvent::Draining(result) => {
            let result = result.map_err(|reason| convert_reason(stream, reason));
            finish_stream(state, id, result);
        }
        StreamEvent::Finished => handle_finished(state, id),
        StreamEvent::EarlyDataSent => state.streams[id].record_early_data(),
        _ if attach_count != stream.get_attach_count() => {}
        StreamEvent::OpenFailed(_)
        | StreamEvent::Detached {
            is_pinned: false, ..
        } if stream.is_closing() => finish_stream(state, id, Err(StreamError::ConnectionReset)),
        StreamEvent::Opened if stream.is_closing() => {}
        StreamEvent::Opened => handle_opened(state, id),
        StreamEvent::OpenFailed(reason) => handle_open_failure(state, id, reason),
        StreamEvent::Detached { is_pinned, is_idle } => {
            handle_detachment(state, id, is_pinned, is_idle)
        }
        StreamEvent::SustainedBulk => placement::separate_stream(state, id, GroupKind::Bulk),
        StreamEvent::SharedBulk { circuit_rate } => {
            placement::place_transfer(state, id, circuit_rate)
        }
        StreamEvent::LowRate => placement::separate_stream(state, id, GroupKind::LowRate),
        StreamEvent::Interactive => route_comparison::request_comparison(state, id),
        StreamEvent::Blocked => placement::leave_congested_group(state, id),
        StreamEvent::Released | StreamEvent::Resolved(_) => {}
        StreamEvent::Backlogged => placement::cancel_separation(state, id),
    }
}

pub fn update_group_streams(state: &mut State, group_id: GroupId) {
    for id in state.list_group_streams(group_id) {
        update_stream(state, id);
    }
}

/// Gives the stream a group and a circuit if it lacks one, and then fails it or sets its timer.
pub fn update_stream(state: &mut State, id: StreamId) {
    let result = placement::select_group(state, id).and_then(|()| {
        attach_stream(state, id);
        compute_deadline(state, &state.streams[id])
    });
    match result {
        Ok(deadline) => state.timers.set_deadline(Timer::Stream(id), deadline),
        Err(error) => fail_stream(state, id, error),
    }
}

/// Fails the stream if its far end, which has reported its stop, may have had it.
pub fn handle_far_end_stop(state: &mut State, id: StreamId) {
    if let Some(stream) = state.streams.get(id).filter(|stream| stream.may_resume()) {
        let error = match stream.destination.is_endpoint() {
            true => StreamError::EndpointShutDown,
            false => StreamError::ExitStopped,
        };
        finish_stream(state, id, Err(error));
    }
}

/// Keeps a stream that its far end may still have, since the server has to get a reset too.
fn fail_stream(state: &mut State, id: StreamId, error: StreamError) {
    let stream = &mut state.streams[id];
    let needs_reset = stream.needs_reset(error);
    let Some(group_id) = stream.group_id.filter(|_| needs_reset) else {
        return finish_stream(state, id, Err(error));
    };
    stream.start_closing(state.now);
    state.effects.push_back(Effect::AbandonStream(id, error));
    if state.has_only_closing_streams(group_id)
        && !state.groups[group_id].circuits.has_healthy_primary()
    {
        state.groups[group_id].priority = Priority::IdleResume;
        state.retire_group(group_id);
    }
    update_stream(state, id);
}

fn attach_stream(state: &mut State, id: StreamId) {
    let stream = &state.streams[id];
    if state.catch_up == CatchUp::Pending && !stream.is_pinned() {
        return;
    }
    let group = stream.group_id.map(|group_id| &state.groups[group_id]);
    let circuit_id = group.and_then(|group| match group.circuits.get_primary() {
        Some(primary) => Some(primary.id),
        None => fallback::select_circuit(state, stream, group),
    });
    if let Some(circuit_id) = circuit_id.filter(|id| stream.get_circuit_id() != Some(*id)) {
        state.streams.attach_stream(id, circuit_id, state.now);
        state.effects.push_back(Effect::Attach(id, circuit_id));
    }
}

/// Records what an earlier exit lacked only now, since a destination can fail at every exit.
fn handle_opened(state: &mut State, id: StreamId) {
    state.timers.set_deadline(Timer::Stream(id), None);
    let stream = &mut state.streams[id];
    let is_move = stream.has_opened();
    stream.record_opened(state.now);
    let target = stream.destination.get_exit_target();
    let rejections = std::mem::take(&mut stream.rejections);
    let Some(group_id) = stream.group_id else {
        return;
    };
    circuits::confirm_move(state, group_id);
    let group = &mut state.groups[group_id];
    if group.circuits.get_primary().is_none() && group.get_stream_count() == 1 {
        // The stream has a fallback circuit, so its own may not take a relay's reserve for moves.
        group.priority = Priority::Open;
    }
    let (path, (_, far_end)) = (&mut state.paths[group.path_id], group.far_end.get_node());
    if !is_move {
        state.policy.record_served_target(far_end, target);
    }
    for (exit, reason) in rejections.iter() {
        let service = match reason {
            _ if !reason.is_exit_failure() || exit == far_end => continue,
            ResetReason::ResolverFailed => ExitService::Resolver,
            ResetReason::Ipv6Unavailable | ResetReason::Ipv6NotPermitted => ExitService::Egress {
                port: target.port,
                is_ipv6: true,
                is_datagram: target.is_datagram,
            },
            _ => ExitService::for_egress(target),
        };
        (state.policy).record_missing_service(path, exit, service, state.now);
    }
}

/// Frees the group for the next stream. The final acknowledgement is offered for as long as a reset.
fn handle_finished(state: &mut State, id: StreamId) {
    let stream = &mut state.streams[id];
    stream.start_closing(state.now);
    if let Some(group_id) = stream
        .group_id
        .filter(|_| stream.get_circuit_id().is_some())
    {
        let group = &state.groups[group_id];
        stream.former_group = Some((group.path_id, group.far_end.clone()));
        placement::set_group(state, id, None);
    }
    update_stream(state, id);
}

fn handle_open_failure(state: &mut State, id: StreamId, reason: ResetReason) {
    use ResetReason::{Busy, NotPermitted, Overloaded};

    let Some(group_id) = state.streams[id].group_id else {
        return;
    };
    let (group, now) = (&state.groups[group_id], state.now);
    let (path, (_, far_end)) = (&mut state.paths[group.path_id], group.far_end.get_node());
    state.streams.detach_stream(id, false, now);
    let stream = &mut state.streams[id];
    let port = stream.destination.get_exit_target().port;
    let max_exit_count = path.get_max_tried_exit_count(port);
    stream.rejections.record_rejection(far_end, reason);
    let rejections = &stream.rejections;
    let error = convert_reason(stream, rejections.select_reason().unwrap_or(reason));
    let may_change_exit = (reason.is_exit_failure() || matches!(reason, NotPermitted | Overloaded))
        && !stream.destination.is_endpoint()
        && (rejections.get_count() < max_exit_count
            || rejections.find_exit_for_retry(max_exit_count).is_some());
    if now - stream.get_start_time() >= OPEN_TIMEOUT || !(reason == Busy || may_change_exit) {
        if rejections.get_count() >= max_exit_count {
            let full_exits = rejections.list_far_ends(|reason| reason == Overloaded);
            path.record_failed_request(port, full_exits);
        }
        return finish_stream(state, id, Err(error));
    }
    stream.blocking_error = error;
    let delay = (reason == Busy).then(|| compute_backoff(stream.get_attach_count() - 1));
    placement::set_group(state, id, None);
    (state.timers).set_deadline(Timer::Stream(id), Some(now + delay.unwrap_or_default()));
}

/// The circuit's own event usually follows and moves the stream. If none does, the attachment was
/// not possible, and the timer repeats it.
fn handle_detachment(state: &mut State, id: StreamId, is_pinned: bool, is_idle: bool) {
    let now = state.now;
    let is_repeated = is_pinned && !state.streams[id].is_confirmed();
    state.streams.detach_stream(id, is_pinned, now);
    placement::restore_group(state, id);
    let stream = &state.streams[id];
    let retry_time = now + compute_backoff(stream.get_attach_count());
    let Some(group_id) = stream.group_id else {
        return;
    };
    let priority = match (is_pinned, is_idle) {
        (false, _) => Priority::Open,
        (true, false) => Priority::Resume,
        (true, true) => Priority::IdleResume,
    };
    let group = &mut state.groups[group_id];
    if group.get_stream_count() == 1 || (is_pinned && group.priority != Priority::Resume) {
        group.priority = priority;
    }
    let retry_time = if group.circuits.get_primary().is_some() || is_repeated {
        retry_time
    } else {
        now
    };
    state.request_build(group_id);
    state
        .timers
        .set_deadline(Timer::Stream(id), Some(retry_time));
}

fn finish_stream(state: &mut State, id: StreamId, result: Result<(), StreamError>) {
    placement::set_group(state, id, None);
    state.streams.remove(id);
    state.timers.set_deadline(Timer::Stream(id), None);
    state.effects.push_back(Effect::FinishStream(id, result));
}

fn convert_reason(stream: &Stream, reason: ResetReason) -> StreamError {
    StreamError::from_reset(reason, stream.destination.is_endpoint())
}
