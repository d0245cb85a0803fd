//! Starts builds, and moves a group's streams when its circuits change.

use std::time::Duration;

use finchway_protocol::{
    frame::CircuitPurpose,
    hop::HopRole,
    reason::{ExtendFailure, RefusalReason, TeardownReason},
};
use finchway_transport::CircuitHealth;

use super::{
    event::{BuildOrder, CircuitEvent, CircuitId, Effect},
    fallback,
    group::{Build, Circuit, Group, GroupId, GroupKind, Priority},
    paths, shedding, streams,
    tables::{Tables, Timer},
};
use crate::{
    backoff::{add_jitter, compute_backoff},
    error::StreamError,
    policy::{LinkState, RouteSelection},
    route::{FarEnd, Route},
};

/// Spreads a mass resume over several round trips, so that it cannot flood the next relay.
const MAX_RUNNING_BUILD_COUNT: usize = 256;
/// No stream waits for a standby or spare, so one starts only below this number of running builds.
const STANDBY_BUILD_THRESHOLD: usize = 32;
/// The minimums of both numbers behind a slow uplink. Resumes ignore the first.
const SLOW_RUNNING_BUILD_COUNT: usize = 4;
const SLOW_STANDBY_BUILD_THRESHOLD: usize = 1;

/// The first failures are retried at once, on other relays. Later ones back off.
const IMMEDIATE_RETRY_COUNT: u32 = 6;
/// While a resume waits for a relay, other builds probe it only this long after they could. That
/// exceeds the longest backoff, so the resume gets any capacity that becomes free.
const LOW_PRIORITY_PROBE_DELAY: Duration = Duration::from_secs(1);
/// How often a group without a route looks for one, besides after each change of the network.
const ROUTE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The delay after a failed build that would carry only resets.
const RESET_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const STANDBY_RETRY_INTERVAL: Duration = Duration::from_secs(20);

/// A group draws its first detour when its exit has been unreachable for this long.
const DETOUR_DELAY: Duration = Duration::from_secs(25);
const MAX_DETOUR_COUNT: usize = 12;

pub fn handle_event(tables: &mut Tables, id: CircuitId, event: CircuitEvent) {
    let Some(&group_id) = tables.circuit_groups.get(&id) else {
        return handle_diagnostic_event(tables, id, event);
    };
    let (now, path_id) = (tables.now, tables.groups[&group_id].path_id);
    let route = tables.groups[&group_id].get_route(id);
    let route = route
        .expect("a group has the circuits that it owns")
        .clone();
    match event {
        CircuitEvent::HopAdded { position, duration } => {
            tables.stall_timer.record_sample(duration);
            (tables.build_budget).record_handshake(route.get_role(position), duration, now);
            tables
                .diagnostics
                .record_admission(path_id, route.get_role(position));
            if let Some(build) = tables.get_group_mut(group_id).find_build(id) {
                build.hop_count = position + 1;
                let started_at = build.started_at;
                (tables.policy).record_handshake_time(route.get_step(position), started_at);
            }
            if tables.policy.record_handshake(route.get_step(position)) {
                tables.wake_blocked_groups();
            }
        }
        CircuitEvent::HopOverdue { position } => {
            tables.running_builds.remove(&id);
            if let Some(build) = tables.get_group_mut(group_id).find_build(id) {
                build.stalled_step = Some(route.get_step(position));
            }
            tables.policy.record_step_failure(
                route.get_step(position),
                ExtendFailure::Unreachable,
                now,
            );
            update_group(tables, group_id, None);
        }
        CircuitEvent::HopFailed { position, failure } => {
            let group = &tables.groups[&group_id];
            let has_waiting_streams = group.primary.is_none() && !group.streams.is_empty();
            tables
                .policy
                .record_build_failure(&route, position, failure, now);
            remove_failed_circuit(tables, group_id, id, route.clone());
            match failure {
                // The relay no longer has the onion key that the view lists.
                ExtendFailure::Refused(RefusalReason::Handshake) => {
                    tables.effects.push_back(Effect::RefreshDirectory);
                }
                ExtendFailure::Refused(reason) if !reason.is_momentary() => {
                    shedding::shed_circuits(
                        tables,
                        route.get_step(position).to,
                        has_waiting_streams,
                    );
                    if has_waiting_streams && !route.has_detour() {
                        tables.diagnostics.record_refusal(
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
            // A late success is no evidence in a guard's favour.
            let build = tables.get_group_mut(group_id).find_build(id);
            if !build.is_some_and(|build| build.is_middle_overdue()) {
                tables.policy.record_circuit(&route);
            }
            tables.running_builds.remove(&id);
            // The directory or the settings may have changed during the build.
            if is_resume_only || !tables.policy.allows_route(&route) {
                tables.retire_group(group_id);
                streams::remove_unpinned_streams(tables, group_id);
                if !tables.groups.contains_key(&group_id) {
                    return;
                }
            }
            let is_obsolete = tables.policy.is_route_obsolete(&route);
            let group = tables.get_group_mut(group_id);
            let mut circuit = group.finish_build(id, route, now);
            circuit.is_obsolete = is_obsolete;
            for build in std::mem::take(&mut group.builds) {
                let is_overdue = build.is_middle_overdue();
                let has_middle = build.has_hop(HopRole::Middle);
                if is_overdue && has_middle {
                    tables.policy.record_delayed_middle(&build.route, now);
                }
                // Only the handshake's result distinguishes a delay from a failure.
                let is_diagnostic = is_overdue
                    && !has_middle
                    && tables
                        .diagnostics
                        .insert_build(build.id, &build.route, HopRole::Middle);
                if is_diagnostic {
                    tables.circuit_groups.remove(&build.id);
                } else {
                    tables.release_circuit(build.id);
                }
            }
            update_group(tables, group_id, Some(circuit));
        }
        CircuitEvent::Health(health) => handle_health(tables, group_id, id, health),
        CircuitEvent::RoundTrip(round_trip) => {
            let mut circuits = tables.get_group_mut(group_id).iter_circuits_mut();
            if let Some(circuit) = circuits.find(|circuit| circuit.id == id) {
                circuit.round_trip = Some(round_trip);
            }
        }
        CircuitEvent::Draining { position } => {
            let failure = ExtendFailure::Refused(RefusalReason::ShuttingDown);
            tables
                .policy
                .record_build_failure(&route, position, failure, now);
            if position + 1 >= route.get_hop_count() {
                // The streams cannot leave their far end, and keep the circuit while it lasts.
                tables.retire_group(group_id);
            } else {
                mark_obsolete(tables, group_id, |circuit| circuit.id == id);
            }
        }
        CircuitEvent::ActivationRefused { position } => {
            let failure = ExtendFailure::Refused(RefusalReason::MaxCircuits);
            (tables.policy).record_build_failure(&route, position, failure, now);
            mark_obsolete(tables, group_id, |circuit| circuit.id == id);
        }
        CircuitEvent::Closed(report) => {
            tables.policy.record_teardown(&route, report, now);
            // Only the far end itself can seal a report with its position.
            let has_far_end_stopped = report.reason == TeardownReason::Stopped
                && report.position.map(usize::from) == Some(route.get_hop_count() - 1);
            let mut lost_ids = Vec::new();
            if has_far_end_stopped {
                lost_ids = fallback::list_attached_streams(tables, path_id, id);
                lost_ids.extend(&tables.groups[&group_id].streams);
            }
            remove_failed_circuit(tables, group_id, id, route);
            for stream_id in lost_ids {
                streams::handle_far_end_stop(tables, stream_id);
            }
        }
    }
}

/// Replaces the circuits for which `is_obsolete` is true, before their streams leave them.
pub fn mark_obsolete(
    tables: &mut Tables,
    group_id: GroupId,
    is_obsolete: impl Fn(&Circuit) -> bool,
) {
    let Some(group) = tables.groups.get_mut(&group_id) else {
        return;
    };
    if group.iter_circuits().any(&is_obsolete) {
        for circuit in group.iter_circuits_mut() {
            circuit.is_obsolete |= is_obsolete(circuit);
        }
        update_group(tables, group_id, None);
    }
}

/// Plans the most urgent queued build. Returns `false` if none may start.
pub fn plan_next_build(tables: &mut Tables) -> bool {
    let Some(&(priority, id)) = tables.build_queue.first() else {
        return false;
    };
    let limit = match (
        priority,
        tables.build_budget.compute_build_count(tables.now),
    ) {
        (Priority::Spare | Priority::Standby, Some(count)) => {
            count.clamp(SLOW_STANDBY_BUILD_THRESHOLD, STANDBY_BUILD_THRESHOLD)
        }
        (Priority::Spare | Priority::Standby, None) => STANDBY_BUILD_THRESHOLD,
        (Priority::Open, Some(count)) => {
            count.clamp(SLOW_RUNNING_BUILD_COUNT, MAX_RUNNING_BUILD_COUNT)
        }
        _ => MAX_RUNNING_BUILD_COUNT,
    };
    if tables.running_builds.len() >= limit {
        return false;
    }
    tables.build_queue.pop_first();
    let group = tables.groups.get(&id);
    let Some(group) = group.filter(|group| group.get_need() == Some(priority)) else {
        tables.request_build(id);
        return true;
    };
    let start_time = group.get_build_time(priority);
    if start_time > tables.now {
        tables
            .timers
            .set_deadline(Timer::Build(id), Some(start_time));
    } else {
        plan_build(tables, id, priority);
    }
    true
}

/// Starts the pending capacity query, if any. It omits the relays of running builds, whose last
/// free slot it could take.
pub fn start_capacity_query(tables: &mut Tables) {
    let Some((route, role)) = tables.diagnostics.take_query() else {
        return;
    };
    let guard = &route.get_relay(HopRole::Guard).identity;
    if tables.policy.get_link_state(guard) != Some(LinkState::Connected) {
        return;
    }
    let running_relays = tables.running_builds.iter().filter_map(|id| {
        let group = tables.groups.get(tables.circuit_groups.get(id)?)?;
        Some(group.get_route(*id)?.get_relay(role).identity)
    });
    let max_count = tables.diagnostics.count_free_slots();
    let routes = tables.policy.list_query_routes(
        &route,
        role,
        running_relays.collect(),
        max_count,
        tables.now,
    );
    for route in routes {
        let id = tables.create_id();
        if tables.diagnostics.insert_build(id, &route, role) {
            tables.effects.push_back(Effect::Build(BuildOrder {
                id,
                route,
                purpose: CircuitPurpose::Normal,
                base: None,
                query_role: Some(role),
                stall_timeout: tables.stall_timer.get_timeout(),
            }));
        }
    }
}

/// Ignores failures of earlier hops, because the query's own builds may have caused them.
fn handle_diagnostic_event(tables: &mut Tables, id: CircuitId, event: CircuitEvent) {
    let Some((route, last_role)) = tables.diagnostics.get_build(id) else {
        return;
    };
    match event {
        CircuitEvent::HopOverdue { .. } => return,
        CircuitEvent::HopAdded { position, .. } if route.get_role(position) != last_role => return,
        CircuitEvent::HopAdded { position, duration } => {
            if last_role == HopRole::Middle && duration > tables.stall_timer.get_timeout() {
                tables.policy.record_delayed_middle(&route, tables.now);
            } else {
                tables.policy.record_circuit(&route);
            }
            if tables.policy.record_handshake(route.get_step(position)) {
                tables.wake_blocked_groups();
            }
        }
        CircuitEvent::HopFailed {
            position,
            failure: failure @ ExtendFailure::Refused(_),
        } if route.get_role(position) == last_role => {
            tables
                .policy
                .record_step_failure(route.get_step(position), failure, tables.now);
        }
        CircuitEvent::HopFailed { position, failure } if route.get_role(position) == last_role => {
            tables
                .policy
                .record_build_failure(&route, position, failure, tables.now);
        }
        _ => {}
    }
    tables.release_circuit(id);
}

fn plan_build(tables: &mut Tables, id: GroupId, priority: Priority) {
    let now = tables.now;
    let group = &tables.groups[&id];
    if priority == Priority::Spare
        && group.primary.is_none()
        && tables
            .policy
            .is_exit_failing(group.far_end.get_node().1, now)
    {
        paths::replace_spare_exit(tables, id);
    }
    if priority.is_resume() {
        add_backup_middles(tables, id);
    } else if tables.groups[&id].needs_detour_standby() {
        // With few candidates, the standby might share the primary's detour.
        (0..MAX_DETOUR_COUNT).for_each(|_| add_detour(tables, id, Duration::ZERO));
    }
    let RouteSelection {
        route,
        blocking_error: obstacle,
        retry_time,
    } = select_route(tables, id, priority);
    tables.get_group_mut(id).obstacle = obstacle;
    if let Some(route) = route {
        start_build(tables, id, route, priority);
    } else {
        let delay = match (priority, retry_time) {
            (Priority::Standby, None) => STANDBY_RETRY_INTERVAL,
            (Priority::Standby, _) | (_, None) => ROUTE_RETRY_INTERVAL,
            _ => Duration::ZERO,
        };
        let deadline = retry_time.unwrap_or(now) + add_jitter(delay);
        tables.timers.set_deadline(Timer::Build(id), Some(deadline));
        tables.blocked_groups.insert(id);
        if priority.is_resume() && !tables.has_only_abandoned_streams(id) {
            tables.resume_blocked_at = Some(now);
        }
    }
    if obstacle.is_some() && priority != Priority::Standby {
        streams::update_group_streams(tables, id);
    }
    if priority == Priority::Standby {
        leave_route_over_both_guards(tables, id);
    }
}

/// No standby is disjoint from a primary whose middle is the other guard. So its streams move to the
/// standby once a working route is disjoint from that.
fn leave_route_over_both_guards(tables: &mut Tables, id: GroupId) {
    let (group, now) = (&tables.groups[&id], tables.now);
    let (Some(primary), Some(standby), Some(entry), []) = (
        &group.primary,
        &group.standby,
        tables.paths.get_mut(&group.path_id),
        &group.builds[..],
    ) else {
        return;
    };
    let crosses_both_guards = |circuit: &Circuit| {
        let middle = &circuit.route.get_relay(HopRole::Middle).identity;
        tables.policy.get_link_state(middle) == Some(LinkState::Connected)
    };
    if !crosses_both_guards(primary)
        || crosses_both_guards(standby)
        || !standby.is_sound()
        || standby.was_slow
    {
        return;
    }
    let mut request = group.create_route_request(Priority::Standby, LOW_PRIORITY_PROBE_DELAY, now);
    request.avoided_routes = vec![&standby.route];
    request.max_shared_count = group.get_min_shared_count();
    let selection = tables.policy.select_route(&mut entry.path, &request, now);
    if selection.route.is_some() && selection.blocking_error.is_none() {
        let primary_id = primary.id;
        mark_obsolete(tables, id, |circuit| circuit.id == primary_id);
    }
}

/// Widens the path of a group whose middles have long failed to reach its exit.
fn add_backup_middles(tables: &mut Tables, id: GroupId) {
    let (group, now) = (&tables.groups[&id], tables.now);
    let (
        FarEnd::Exit(exit),
        Some(StreamError::Unreachable {
            role: HopRole::Exit,
        }),
        Some(online_since),
    ) = (
        &group.far_end,
        group.obstacle,
        tables.policy.get_online_since(),
    )
    else {
        return;
    };
    let streams = group.streams.iter().map(|id| &tables.streams[id]);
    let streams = streams.filter(|stream| stream.abandoned_at.is_none());
    let waiting_since = streams.filter_map(|stream| stream.waiting_since).min();
    let start_time = waiting_since.unwrap_or(now).max(online_since);
    let wait = now - start_time.max(tables.suspend_end_time.unwrap_or(start_time));
    if let Some(entry) = tables.paths.get_mut(&group.path_id) {
        let working_middles = (tables.groups.values().flat_map(Group::iter_circuits))
            .filter(|circuit| {
                circuit.is_sound()
                    && circuit.route.get_relay(HopRole::Exit).identity == exit.identity
            })
            .map(|circuit| circuit.route.get_relay(HopRole::Middle).identity);
        tables
            .policy
            .add_backup_middle(&mut entry.path, exit, wait, working_middles, now);
    }
    add_detour(tables, id, wait);
}

/// Draws the next detour of a group whose exit has been unreachable for `wait`.
fn add_detour(tables: &mut Tables, id: GroupId, wait: Duration) {
    let group = &tables.groups[&id];
    if let FarEnd::Exit(exit) = &group.far_end
        && group.detours.len() < MAX_DETOUR_COUNT
        && (wait >= DETOUR_DELAY || !group.detours.is_empty())
    {
        let detour = tables.policy.draw_detour(exit, &group.detours);
        tables.get_group_mut(id).detours.extend(detour);
    }
}

fn select_route(tables: &mut Tables, id: GroupId, priority: Priority) -> RouteSelection {
    let now = tables.now;
    let is_resume_waiting = tables
        .resume_blocked_at
        .is_some_and(|time| now - time < LOW_PRIORITY_PROBE_DELAY);
    let probe_delay = match priority {
        Priority::Resume | Priority::IdleResume => Duration::ZERO,
        Priority::Open if !is_resume_waiting => Duration::ZERO,
        _ => LOW_PRIORITY_PROBE_DELAY,
    };
    let group = &tables.groups[&id];
    let entry = tables
        .paths
        .get_mut(&group.path_id)
        .expect("a path outlives its groups");
    let mut request = group.create_route_request(priority, probe_delay, now);
    // A new request can go to another exit instead.
    if !priority.is_resume() && !group.streams.iter().any(|id| tables.streams[id].has_opened) {
        request.detours = &[];
    }
    tables.policy.select_route(&mut entry.path, &request, now)
}

fn start_build(tables: &mut Tables, group_id: GroupId, route: Route, priority: Priority) {
    let id = tables.create_id();
    let build = Build {
        id,
        route: route.clone(),
        started_at: tables.now,
        hop_count: 0,
        stalled_step: None,
    };
    tables.get_group_mut(group_id).builds.push(build);
    tables.circuit_groups.insert(id, group_id);
    tables.running_builds.insert(id);
    tables.effects.push_back(Effect::Build(BuildOrder {
        id,
        route,
        purpose: match priority {
            Priority::Resume | Priority::IdleResume => CircuitPurpose::Resume,
            Priority::Open | Priority::Spare => CircuitPurpose::Normal,
            Priority::Standby => CircuitPurpose::Standby,
        },
        base: None,
        query_role: None,
        stall_timeout: tables.stall_timer.get_timeout(),
    }));
}

fn handle_health(tables: &mut Tables, group_id: GroupId, id: CircuitId, health: CircuitHealth) {
    let group = tables
        .groups
        .get_mut(&group_id)
        .expect("a group outlives its circuits");
    let is_primary = group
        .primary
        .as_ref()
        .is_some_and(|primary| primary.id == id);
    // Streams return to a circuit that has recovered only if they could leave it again.
    let may_return = health == CircuitHealth::Responsive
        && (tables.paths.get(&group.path_id))
            .is_some_and(|entry| entry.path.has_slow_move(tables.now));
    for circuit in group.iter_circuits_mut().filter(|circuit| circuit.id == id) {
        circuit.health = health;
        circuit.was_slow &= !may_return;
        circuit.was_slow |= health == CircuitHealth::Slow && !is_primary;
    }
    if health == CircuitHealth::Stalled {
        // A relay that is draining or full admits only a resume.
        let has_opened = group.streams.iter().any(|id| tables.streams[id].has_opened);
        let priority = if has_opened {
            Priority::Resume
        } else {
            Priority::Open
        };
        group.priority = group.priority.min(priority);
    }
    if let (Some(primary), Some(standby)) = (&mut group.primary, &mut group.standby)
        && primary.health == CircuitHealth::Slow
        && (standby.health == CircuitHealth::Responsive
            || (is_primary && standby.health == CircuitHealth::Slow))
        && standby.is_sound()
        && let Some(entry) = tables.paths.get_mut(&group.path_id)
        && entry.path.try_slow_move(tables.now)
    {
        (primary.was_slow, standby.was_slow) = (true, false);
    }
    update_group(tables, group_id, None);
}

fn remove_failed_circuit(tables: &mut Tables, group_id: GroupId, id: CircuitId, route: Route) {
    let (now, is_abandoned) = (tables.now, tables.has_only_abandoned_streams(group_id));
    let group = tables.get_group_mut(group_id);
    if group.builds.iter().any(|build| build.id == id) {
        group.failure_count += 1;
        if is_abandoned && group.is_retired {
            group.retry_time = now + add_jitter(RESET_RETRY_INTERVAL);
        } else if let Some(retry_count) = group.failure_count.checked_sub(IMMEDIATE_RETRY_COUNT) {
            group.retry_time = group.retry_time.max(now + compute_backoff(retry_count));
        }
    }
    group.remove_circuit(id);
    group.failed_route = Some(route);
    tables.release_circuit(id);
    update_group(tables, group_id, None);
}

/// Puts the group's streams on its best circuit, and requests the circuit that it then lacks.
pub fn update_group(tables: &mut Tables, id: GroupId, new_circuit: Option<Circuit>) {
    let now = tables.now;
    let group = tables.get_group_mut(id);
    let (path_id, previous_id) = (
        group.path_id,
        group.primary.as_ref().map(|primary| primary.id),
    );
    let mut surplus_circuits = group.rank_circuits(new_circuit, now);
    if group.streams.is_empty() {
        // A draining relay waits for these circuits, and no replacement may be possible until it restarts.
        for circuit in [&mut group.primary, &mut group.standby] {
            surplus_circuits.extend(circuit.take_if(|circuit| circuit.is_obsolete));
        }
        group.primary = group.primary.take().or_else(|| group.standby.take());
    }
    if group.has_sound_primary() {
        // A detached stream says whether it is active, and then raises the priority.
        group.priority = Priority::IdleResume;
    }
    let is_unused = group.streams.is_empty()
        && group.kind != GroupKind::Spare
        && group.builds.is_empty()
        && !group.has_sound_primary();
    let former_id = previous_id.filter(|id| {
        is_unused
            || group
                .primary
                .as_ref()
                .is_none_or(|primary| primary.id != *id)
    });
    let move_time = group.get_move_time(now);
    if let (Some(primary), Some(standby)) = (&group.primary, &group.standby) {
        let effect = Effect::SetStandby {
            primary: primary.id,
            standby: standby.id,
        };
        tables.effects.push_back(effect);
    }
    tables.timers.set_deadline(Timer::Move(id), move_time);
    streams::update_group_streams(tables, id);
    for circuit in surplus_circuits {
        tables.release_circuit(circuit.id);
    }
    if is_unused {
        tables.remove_group(id);
    }
    if let Some(former_id) = former_id {
        for stream_id in fallback::list_attached_streams(tables, path_id, former_id) {
            streams::update_stream(tables, stream_id);
        }
    }
    tables.request_build(id);
}
