//! Handles the events of circuits, and moves a group's streams when its circuits change.

use std::time::Duration;

use finchway_protocol::{
    hop::HopRole,
    reason::{ExtendFailure, RefusalReason, TeardownReason},
};
use finchway_transport::CircuitHealth;

use super::{
    build_queue::Priority,
    builds,
    circuit_set::Circuit,
    event::{CircuitEvent, CircuitId, Effect, StreamId},
    fallback,
    group::{Group, GroupId, GroupKind},
    placement, route_comparison, shedding,
    state::{State, Timer},
    streams,
};
use crate::{
    policy::list_timeout_suspects,
    route::{Route, Step},
};

/// A circuit that delays a report for longer counts as stalled.
const MAX_REPORT_DELAY: Duration = Duration::from_secs(5);

pub fn handle_event(state: &mut State, id: CircuitId, event: CircuitEvent) {
    if state.comparisons.has_candidate(id) {
        return route_comparison::handle_candidate_event(state, id, event);
    }
    let Some(group_id) = state.groups.find_owner(id) else {
        return builds::handle_diagnostic_event(state, id, event);
    };
    let (now, path_id) = (state.now, state.groups[group_id].path_id);
    let route = state.groups[group_id].get_route(id);
    let route = route
        .expect("a group has the circuits that it owns")
        .clone();
    match event {
        CircuitEvent::HopAdded { position, duration } => {
            state.stall_timer.record_sample(duration);
            (state.build_queue).record_handshake(route.get_role(position), duration, now);
            state
                .diagnostics
                .record_admission(path_id, route.get_role(position));
            if let Some(build) = state.groups[group_id].builds.find_build(id) {
                build.hop_count = position + 1;
                let started_at = build.started_at;
                (state.policy).record_handshake_time(route.get_step(position), started_at);
            }
            if state.policy.record_handshake(route.get_step(position)) {
                state.wake_blocked_groups();
            }
            let Step { role, to, .. } = route.get_step(position);
            if role == HopRole::Guard
                && (state.retry_budget).record_guard_handshake(id, to, duration, now)
            {
                remove_failed_circuit(state, group_id, id, route);
            }
        }
        CircuitEvent::HopOverdue { position } => {
            if state.groups[group_id].builds.get_failed_route().is_some() {
                let relays = route.iter_steps().take(position + 1).map(|step| step.to);
                state
                    .retry_budget
                    .record_failed_repair(&Vec::from_iter(relays), now);
            }
            state.build_queue.remove_running(id);
            if let Some(build) = state.groups[group_id].builds.find_build(id) {
                build.stalled_step = Some(route.get_step(position));
                build.overdue_count += 1;
            }
            state.policy.record_step_failure(
                route.get_step(position),
                ExtendFailure::Unreachable,
                now,
            );
            update_group(state, group_id, None);
            builds::extend_race(state, group_id);
        }
        CircuitEvent::HopFailed { position, failure } => {
            let group = &state.groups[group_id];
            let has_waiting_streams = group.circuits.get_primary().is_none() && group.has_streams();
            state
                .policy
                .record_build_failure(&route, position, failure, now);
            remove_failed_circuit(state, group_id, id, route.clone());
            match failure {
                // The relay no longer has the onion key that the view lists.
                ExtendFailure::Refused(RefusalReason::Handshake) => {
                    state.effects.push_back(Effect::RefreshDirectory);
                }
                ExtendFailure::Refused(reason) if !reason.is_momentary() => {
                    shedding::shed_circuits(
                        state,
                        route.get_step(position).to,
                        has_waiting_streams,
                    );
                    if has_waiting_streams && !route.has_detour() {
                        state.diagnostics.record_refusal(
                            path_id,
                            &route,
                            route.get_role(position),
                            now,
                        );
                    }
                }
                _ => {}
            }
        }
        CircuitEvent::Built { is_resume_only } => {
            handle_built(state, group_id, id, route, is_resume_only)
        }
        CircuitEvent::Health(health) => {
            if health == CircuitHealth::Stalled && state.build_queue.is_uplink_slow() {
                let steps = route.iter_steps().take(route.get_hop_count() - 1);
                let relays = Vec::from_iter(steps.map(|step| step.to));
                state.retry_budget.record_slow_uplink_stall(&relays, now);
            }
            handle_health(state, group_id, id, health)
        }
        CircuitEvent::SilentHop(role) => {
            let is_last_guard =
                role == Some(HopRole::Guard) && state.policy.is_last_guard_failing(now);
            (state.groups[group_id].circuits).record_silent_hop(id, role, is_last_guard);
            leave_silent_last_guard(state, group_id);
            if state.groups[group_id].circuits.has_silent_pair() {
                raise_priority(state, group_id);
            }
            update_group(state, group_id, None);
            builds::extend_race(state, group_id);
        }
        CircuitEvent::RoundTrip(round_trip) => {
            (state.groups[group_id].circuits).record_round_trip(id, round_trip);
        }
        CircuitEvent::Draining { position } => {
            let failure = ExtendFailure::Refused(RefusalReason::ShuttingDown);
            state
                .policy
                .record_build_failure(&route, position, failure, now);
            if position + 1 >= route.get_hop_count() {
                // The streams cannot leave their far end, and keep the circuit while it lasts.
                let group = &state.groups[group_id];
                if group.has_streams()
                    && group
                        .circuits
                        .get_primary()
                        .is_some_and(|primary| primary.id == id)
                {
                    tracing::warn!(
                        "the exit or endpoint of {} streams is shutting down, and will reset those that do not finish first",
                        group.get_stream_count(),
                    );
                }
                state.retire_group(group_id);
            } else {
                mark_obsolete(state, group_id, |circuit| circuit.id == id);
            }
        }
        CircuitEvent::ActivationRefused { position } => {
            let failure = ExtendFailure::Refused(RefusalReason::MaxCircuits);
            (state.policy).record_build_failure(&route, position, failure, now);
            mark_obsolete(state, group_id, |circuit| circuit.id == id);
        }
        CircuitEvent::Closed(report) => {
            state.groups[group_id]
                .circuits
                .record_route_failure(&route, now);
            if let Some(suspects) = list_timeout_suspects(&route, report) {
                state.retry_budget.record_timeout(&suspects, now);
            }

            state.policy.record_teardown(&route, report, now);
            if report.reason == TeardownReason::ActivationRefused {
                for stream_id in state.list_group_streams(group_id) {
                    state.streams[stream_id].record_refusal();
                }
            }
            // Only the far end itself can seal a report with its position.
            let has_far_end_stopped = report.reason == TeardownReason::Stopped
                && report.position.map(usize::from) == Some(route.get_hop_count() - 1);
            let lost_ids = match has_far_end_stopped {
                true => list_streams_of_stopped_far_end(state, group_id, id),
                false => Vec::new(),
            };
            remove_failed_circuit(state, group_id, id, route);
            for stream_id in lost_ids {
                streams::handle_far_end_stop(state, stream_id);
            }
        }
    }
}

/// Lists the streams of the process that has reported its stop over the circuit `id`. The reports
/// on the circuits of other groups may be lost, so their streams are included too.
fn list_streams_of_stopped_far_end(
    state: &State,
    group_id: GroupId,
    id: CircuitId,
) -> Vec<StreamId> {
    let group = &state.groups[group_id];
    // A stream that has opened later may belong to the process that replaces the stopped one.
    let circuit = group.circuits.iter().find(|circuit| circuit.id == id);
    let is_stalled = circuit.is_none_or(|circuit| circuit.health == CircuitHealth::Stalled);
    let running_time = (state.now.checked_sub(MAX_REPORT_DELAY))
        .filter(|_| !is_stalled)
        .max(circuit.map(|circuit| circuit.built_at));
    let earlier_ids = (state.groups.iter())
        .filter(|other| other.far_end == group.far_end)
        .flat_map(Group::iter_streams)
        .filter(|id| running_time.is_some_and(|time| state.streams[*id].has_opened_before(time)));
    let mut ids = fallback::list_attached_streams(state, group.path_id, id);
    ids.extend(group.iter_streams().chain(earlier_ids));
    ids
}

/// Replaces the circuits for which `is_obsolete` is true, before their streams leave them.
pub fn mark_obsolete(state: &mut State, group_id: GroupId, is_obsolete: impl Fn(&Circuit) -> bool) {
    if state.groups.get(group_id).is_some()
        && state.groups[group_id].circuits.mark_obsolete(is_obsolete)
    {
        update_group(state, group_id, None);
    }
}

fn handle_built(
    state: &mut State,
    group_id: GroupId,
    id: CircuitId,
    route: Route,
    is_resume_only: bool,
) {
    let now = state.now;
    // A late success is no evidence in a guard's favour.
    let build = state.groups[group_id].builds.find_build(id);
    let started_at = build.as_ref().map_or(now, |build| build.started_at);
    let timely_start = (build.as_ref())
        .filter(|build| build.stalled_step.is_none())
        .map(|build| build.started_at);
    // The end of an outage completes one overdue handshake. A relay that has become slow delays the next too.
    let is_degraded = build.as_ref().is_some_and(|build| build.overdue_count > 1);
    if !build.is_some_and(|build| build.is_middle_overdue()) {
        state.policy.record_circuit(&route);
    }
    if is_degraded {
        (state.groups[group_id].circuits).mark_route_degraded(&route);
    }
    if timely_start.is_some_and(|time| state.retry_budget.record_build(id, time, now)) {
        state.wake_blocked_groups();
    }
    state.build_queue.remove_running(id);
    // The directory or the settings may have changed during the build.
    if is_resume_only || !state.policy.allows_route(&route) {
        state.retire_group(group_id);
        placement::remove_unpinned_streams(state, group_id);
        if state.groups.get(group_id).is_none() {
            return;
        }
    }
    let is_obsolete = state.policy.is_route_obsolete(&route);
    let mut circuit = Circuit::new(id, route, is_obsolete, now);
    circuit.build_duration = now - started_at;
    for build in state.groups[group_id].builds.record_success(id, now) {
        let is_overdue = build.is_middle_overdue();
        let has_middle = build.has_hop(HopRole::Middle);
        if is_overdue && has_middle {
            state.policy.record_delayed_middle(&build.route, now);
        }
        // Only the handshake's result distinguishes a delay from a failure.
        let is_diagnostic = is_overdue
            && !has_middle
            && state
                .diagnostics
                .insert_build(build.id, &build.route, HopRole::Middle);
        if is_diagnostic {
            state.groups.remove_owner(build.id);
        } else {
            state.release_circuit(build.id);
        }
    }
    // A guard could report middles as silent to have them replaced.
    for other in state.groups[group_id].circuits.iter() {
        if other.has_silent_middle() {
            state.policy.record_delayed_middle(&other.route, now);
        }
    }
    update_group(state, group_id, Some(circuit));
}

fn handle_health(state: &mut State, group_id: GroupId, id: CircuitId, health: CircuitHealth) {
    if matches!(health, CircuitHealth::Overdue | CircuitHealth::Stalled) {
        raise_priority(state, group_id);
    }
    let group = &mut state.groups[group_id];
    (group.circuits).delay_moves(state.retry_budget.get_move_delay(state.now), state.now);
    (group.circuits).record_health(id, health, &mut state.paths[group.path_id], state.now);
    leave_silent_last_guard(state, group_id);
    update_group(state, group_id, None);
    builds::extend_race(state, group_id);
}

/// Lets open streams resume through a reserve without the wait for the link's timeout, as they would if
/// that guard refused them. No later hop can stop a guard's heartbeats.
fn leave_silent_last_guard(state: &mut State, group_id: GroupId) {
    if let Some(guard) = state.groups[group_id].circuits.get_silent_last_guard()
        && state.has_opened_stream(group_id)
    {
        raise_priority(state, group_id);
        let has_guard = |route: &Route| route.get_relay(HopRole::Guard).identity == guard;
        let group = &mut state.groups[group_id];
        group
            .circuits
            .mark_obsolete(|circuit| has_guard(&circuit.route));
        if group.builds.iter().all(|build| has_guard(&build.route)) {
            state.cancel_builds(group_id);
        }
    }
}

/// Makes the group's next build one for streams that wait.
fn raise_priority(state: &mut State, group_id: GroupId) {
    // A relay that is draining or full admits only a resume.
    let priority = match state.has_opened_stream(group_id) {
        true => Priority::Resume,
        false => Priority::Open,
    };
    let group = &mut state.groups[group_id];
    group.priority = group.priority.min(priority);
}

fn remove_failed_circuit(state: &mut State, group_id: GroupId, id: CircuitId, route: Route) {
    let is_for_resets =
        state.has_only_closing_streams(group_id) && state.groups[group_id].is_retired();
    let group = &mut state.groups[group_id];
    (group.builds).record_failure(id, route, is_for_resets, state.now);
    group.circuits.remove_circuit(id);
    state.release_circuit(id);
    update_group(state, group_id, None);
}

/// Records that the far end has confirmed a stream's open or move.
pub fn confirm_move(state: &mut State, id: GroupId) {
    let circuits = &mut state.groups[id].circuits;
    let was_working = circuits.has_working_primary();
    let needs_standby = circuits.confirm_move();
    if !was_working {
        end_repair(state, id);
    }
    if !was_working || needs_standby {
        state.request_build(id);
    }
}

/// Does nothing unless the group's streams have a circuit that works.
fn end_repair(state: &mut State, id: GroupId) {
    let group = &mut state.groups[id];
    if group.circuits.has_working_primary() {
        // A detached stream says whether it is active, and then raises the priority.
        group.priority = Priority::IdleResume;
    }
    if group.circuits.take_needless_hedge() {
        state.cancel_builds(id);
    }
}

/// Puts the group's streams on its best circuit, and requests the circuit that it then lacks.
pub fn update_group(state: &mut State, id: GroupId, new_circuit: Option<Circuit>) {
    let (group, now) = (&mut state.groups[id], state.now);
    let path_id = group.path_id;
    let previous_id = group.circuits.get_primary().map(|primary| primary.id);
    let mut surplus_circuits = group.circuits.rank_circuits(new_circuit, group.kind, now);
    if !group.has_streams() {
        // A draining relay waits for these circuits, and no replacement may be possible until it restarts.
        surplus_circuits.extend(group.circuits.take_obsolete());
    }
    end_repair(state, id);
    let group = &mut state.groups[id];
    let is_unused = !group.has_streams()
        && group.kind != GroupKind::Spare
        && group.builds.is_empty()
        && !group.circuits.has_healthy_primary();
    let former_id = previous_id.filter(|id| {
        is_unused
            || group
                .circuits
                .get_primary()
                .is_none_or(|primary| primary.id != *id)
    });
    let has_unconfirmed_move = group.circuits.has_unconfirmed_move();
    let move_time = group.circuits.get_move_time(group.kind, now);
    let return_time = (group.may_return_home()).then(|| group.circuits.compute_return_time(now));
    if let (Some(primary), Some(standby)) =
        (group.circuits.get_primary(), group.circuits.get_standby())
    {
        let effect = Effect::SetStandby {
            primary: primary.id,
            standby: standby.id,
        };
        state.effects.push_back(effect);
    }
    state.timers.set_deadline(Timer::Move(id), move_time);
    state
        .timers
        .set_deadline(Timer::Return(id), return_time.flatten());
    streams::update_group_streams(state, id);
    for circuit in surplus_circuits {
        // Behind those cells waits its claim to be the standby, which would override its successor's.
        if circuit.has_stale_cells && !has_unconfirmed_move {
            state.effects.push_back(Effect::CloseCircuit(circuit.id));
        }
        state.release_circuit(circuit.id);
    }
    if is_unused {
        state.remove_group(id);
    }
    if let Some(former_id) = former_id {
        for stream_id in fallback::list_attached_streams(state, path_id, former_id) {
            streams::update_stream(state, stream_id);
        }
    }
    state.request_build(id);
}
