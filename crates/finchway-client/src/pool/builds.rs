//! Selects the routes of queued builds, and starts them.

use std::time::Duration;

use finchway_protocol::{frame::CircuitPurpose, hop::HopRole, reason::ExtendFailure};

use super::{
    build_queue::{LOW_PRIORITY_PROBE_DELAY, Priority},
    circuit_set::Circuit,
    circuits,
    event::{BuildOrder, CircuitEvent, CircuitId, Effect},
    group::{GroupId, GroupKind},
    paths,
    retry_budget::Repair,
    state::{State, Timer},
    streams,
};
use crate::{
    backoff::add_jitter,
    error::StreamError,
    policy::{LinkState, RouteSelection},
    route::{FarEnd, Route},
};

/// How often a group without a route looks for one, besides after each change of the network.
const ROUTE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const STANDBY_RETRY_INTERVAL: Duration = Duration::from_secs(20);

/// Two guards and three middles form six routes, of which the stalled circuits have two.
const MAX_RACING_ROUTE_COUNT: usize = 4;

/// A group draws its first detour when its exit has been unreachable for this long.
const DETOUR_DELAY: Duration = Duration::from_secs(25);
const MAX_DETOUR_COUNT: usize = 12;

/// Plans the most urgent queued build. Returns `false` if none may start.
pub fn plan_next_build(state: &mut State) -> bool {
    let Some((priority, id)) = state.build_queue.pop_request(state.now) else {
        return false;
    };
    let group = state.groups.get(id);
    let Some(group) = group.filter(|group| group.get_need() == Some(priority)) else {
        state.request_build(id);
        return true;
    };
    let repair_time = (group.classify_repair(priority)).map_or(state.now, |repair| {
        state.retry_budget.get_repair_time(repair, state.now)
    });
    let start_time = group.get_build_time(priority).max(repair_time);
    if start_time > state.now {
        state
            .timers
            .set_deadline(Timer::Build(id), Some(start_time));
        if repair_time > state.now {
            state.build_queue.insert_blocked(id);
        }
    } else {
        plan_build(state, id, priority);
    }
    true
}

/// Moves a group's streams to the route on which they started, and builds that circuit if necessary.
pub fn return_to_home_route(state: &mut State, id: GroupId) {
    if !state.groups[id].may_return_home() || !state.groups[id].needs_return() {
        return;
    }
    // On a congested line, every route seems longer than the home route was.
    let repair_time = (state.retry_budget).get_repair_time(Repair::Reserve, state.now);
    if state.groups[id].kind != GroupKind::Bulk && repair_time > state.now {
        return circuits::update_group(state, id, None);
    }
    state.groups[id].circuits.start_return(state.now);
    circuits::update_group(state, id, None);
    let (Some(group), now) = (state.groups.get(id), state.now) else {
        return;
    };
    let Some(route) = group.circuits.get_missing_return_route() else {
        return;
    };
    let guard = &route.get_relay(HopRole::Guard).identity;
    if group.builds.accepts_build()
        && state.policy.get_link_state(guard) == Some(LinkState::Connected)
    {
        let mut request = group.create_route_request(Priority::Open, LOW_PRIORITY_PROBE_DELAY, now);
        request.required_route = Some(route);
        let selection = (state.policy).select_route(&mut state.paths[group.path_id], &request, now);
        if let Some(route) = selection.route {
            // A relay that is full refuses this priority, and the streams stay where they are.
            start_build(state, id, route, Priority::Open);
        }
    }
}

/// Starts the pending capacity query, if any. It omits the relays of running builds, whose last
/// free slot it could take.
pub fn start_capacity_query(state: &mut State) {
    let Some((route, role)) = state.diagnostics.take_query() else {
        return;
    };
    let guard = &route.get_relay(HopRole::Guard).identity;
    if state.policy.get_link_state(guard) != Some(LinkState::Connected) {
        return;
    }
    let running_relays = (state.build_queue.iter_running())
        .filter_map(|id| Some(state.groups.find_route(id)?.get_relay(role).identity));
    let max_count = state.diagnostics.count_free_slots();
    let routes = state.policy.list_query_routes(
        &route,
        role,
        running_relays.collect(),
        max_count,
        state.now,
    );
    for route in routes {
        let id = state.create_id();
        if state.diagnostics.insert_build(id, &route, role) {
            state.effects.push_back(Effect::Build(BuildOrder {
                id,
                route,
                purpose: CircuitPurpose::Normal,
                base: None,
                query_role: Some(role),
                stall_timeout: state.stall_timer.get_timeout(),
            }));
        }
    }
}

/// Ignores failures of earlier hops, because the query's own builds may have caused them.
pub fn handle_diagnostic_event(state: &mut State, id: CircuitId, event: CircuitEvent) {
    let Some((route, last_role)) = state.diagnostics.get_build(id) else {
        return;
    };
    match event {
        CircuitEvent::HopOverdue { .. } => return,
        CircuitEvent::HopAdded { position, .. } if route.get_role(position) != last_role => return,
        CircuitEvent::HopAdded { position, duration } => {
            if last_role == HopRole::Middle && duration > state.stall_timer.get_timeout() {
                state.policy.record_delayed_middle(&route, state.now);
            } else {
                state.policy.record_circuit(&route);
            }
            if state.policy.record_handshake(route.get_step(position)) {
                state.wake_blocked_groups();
            }
        }
        CircuitEvent::HopFailed {
            position,
            failure: failure @ ExtendFailure::Refused(_),
        } if route.get_role(position) == last_role => {
            state
                .policy
                .record_step_failure(route.get_step(position), failure, state.now);
        }
        CircuitEvent::HopFailed { position, failure } if route.get_role(position) == last_role => {
            state
                .policy
                .record_build_failure(&route, position, failure, state.now);
        }
        _ => {}
    }
    state.release_circuit(id);
}

fn plan_build(state: &mut State, id: GroupId, priority: Priority) {
    let now = state.now;
    let group = &state.groups[id];
    if priority == Priority::Spare
        && group.circuits.get_primary().is_none()
        && state
            .policy
            .is_exit_failing(group.far_end.get_node().1, now)
    {
        paths::replace_spare_exit(state, id);
    }
    if priority.is_resume() {
        add_backup_middles(state, id);
    } else if state.groups[id].circuits.needs_detour_standby() {
        // With few candidates, the standby might share the primary's detour.
        (0..MAX_DETOUR_COUNT).for_each(|_| add_detour(state, id, Duration::ZERO));
    }
    record_silent_relays(state, id);
    let RouteSelection {
        route,
        blocking_error,
        retry_time,
    } = select_route(state, id, priority);
    state.groups[id].builds.set_blocking_error(blocking_error);
    if let Some(route) = route {
        start_build(state, id, route, priority);
        if priority != Priority::Standby && state.groups[id].circuits.start_third_circuit(now) {
            start_racing_builds(state, id, priority, MAX_RACING_ROUTE_COUNT - 1);
        }
    } else {
        let delay = match (priority, retry_time) {
            (Priority::Standby, None) => STANDBY_RETRY_INTERVAL,
            (Priority::Standby, _) | (_, None) => ROUTE_RETRY_INTERVAL,
            _ => Duration::ZERO,
        };
        let deadline = retry_time.unwrap_or(now) + add_jitter(delay);
        state.timers.set_deadline(Timer::Build(id), Some(deadline));
        state.build_queue.insert_blocked(id);
        if priority.is_resume() && !state.has_only_closing_streams(id) {
            state.build_queue.record_blocked_resume(now);
        }
    }
    if blocking_error.is_some() && priority != Priority::Standby {
        streams::update_group_streams(state, id);
    }
    if priority == Priority::Standby {
        leave_route_over_both_guards(state, id);
    }
}

/// Makes routes avoid the silent relays of a group that needs a third circuit, without the wait for a
/// handshake's timeout. A guard could fail the handshake with a middle just as well.
/// A single silent relay gets no record, because an exit can cause the other circuit's stall.
fn record_silent_relays(state: &mut State, id: GroupId) {
    let group = &state.groups[id];
    if !group.circuits.has_two_silent_relays() {
        return;
    }
    let steps = Vec::from_iter(group.circuits.iter_silent_steps());
    let has_silent_guard = steps.iter().any(|step| step.role == HopRole::Guard);
    for step in steps {
        (state.policy).record_step_failure(step, ExtendFailure::Unreachable, state.now);
        // As after the failure of two middles, the race would otherwise have only two routes.
        if has_silent_guard && step.role == HopRole::Middle {
            state.paths[group.path_id].remove_middle(step.to, state.now);
        }
    }
}

/// Adds the routes that a further failure calls for to the running builds, which may all be waiting for
/// failed relays.
pub fn extend_race(state: &mut State, id: GroupId) {
    let (Some(group), now) = (state.groups.get(id), state.now) else {
        return;
    };
    let priority = group.priority;
    let may_start = group.circuits.has_silent_pair() && group.get_build_time(priority) <= now;
    if group.builds.has_timely_build()
        && state.retry_budget.get_repair_time(Repair::Stream, now) <= now
        && (group.circuits.is_racing()
            || (may_start && state.groups[id].circuits.start_third_circuit(now)))
    {
        record_silent_relays(state, id);
        start_racing_builds(state, id, priority, MAX_RACING_ROUTE_COUNT);
    }
}

/// Builds up to `max_count` routes without a recent failure that no running build has. Any guard or middle
/// may be among the failed relays, and each attempt through one would cost a handshake's timeout.
fn start_racing_builds(state: &mut State, id: GroupId, priority: Priority, max_count: usize) {
    for _ in 0..max_count.min(state.groups[id].builds.count_free_slots()) {
        let (group, now) = (&state.groups[id], state.now);
        let mut request = group.create_route_request(priority, LOW_PRIORITY_PROBE_DELAY, now);
        let routes = group.builds.iter().map(|build| &build.route);
        (request.stalled_steps).extend(routes.map(|route| route.get_step_to(HopRole::Middle)));
        let selection = (state.policy).select_route(&mut state.paths[group.path_id], &request, now);
        match selection
            .route
            .filter(|route| !state.policy.has_recent_failure(route, now))
        {
            Some(route) => start_build(state, id, route, priority),
            None => break,
        }
    }
}

/// No standby is disjoint from a primary whose middle is the other guard. So its streams move to the
/// standby once a working route is disjoint from that.
fn leave_route_over_both_guards(state: &mut State, id: GroupId) {
    let (group, now) = (&state.groups[id], state.now);
    let (Some(primary), Some(standby), true) = (
        group.circuits.get_primary(),
        group.circuits.get_standby(),
        group.builds.is_empty(),
    ) else {
        return;
    };
    let crosses_both_guards = |circuit: &Circuit| {
        let middle = &circuit.route.get_relay(HopRole::Middle).identity;
        state.policy.get_link_state(middle) == Some(LinkState::Connected)
    };
    if !crosses_both_guards(primary)
        || crosses_both_guards(standby)
        || !standby.accepts_optional_move()
    {
        return;
    }
    let mut request = group.create_route_request(Priority::Standby, LOW_PRIORITY_PROBE_DELAY, now);
    request.avoided_routes = vec![&standby.route];
    request.max_shared_count = group.get_min_shared_count();
    let selection = state
        .policy
        .select_route(&mut state.paths[group.path_id], &request, now);
    if selection.route.is_some() && selection.blocking_error.is_none() {
        let primary_id = primary.id;
        circuits::mark_obsolete(state, id, |circuit| circuit.id == primary_id);
    }
}

/// Widens the path of a group whose middles have long failed to reach its exit.
fn add_backup_middles(state: &mut State, id: GroupId) {
    let (group, now) = (&state.groups[id], state.now);
    let (
        FarEnd::Exit(exit),
        Some(StreamError::Unreachable {
            role: HopRole::Exit,
        }),
        Some(online_since),
    ) = (
        &group.far_end,
        group.builds.get_blocking_error(),
        state.policy.get_online_since(),
    )
    else {
        return;
    };
    let waiting_since = (group
        .iter_streams()
        .filter_map(|id| state.streams[id].get_waiting_since()))
    .min();
    let start_time = waiting_since.unwrap_or(now).max(online_since);
    let wait = now - start_time.max(state.suspend_end_time.unwrap_or(start_time));
    let working_middles = (state.groups.iter().flat_map(|group| group.circuits.iter()))
        .filter(|circuit| {
            circuit.is_healthy() && circuit.route.get_relay(HopRole::Exit).identity == exit.identity
        })
        .map(|circuit| circuit.route.get_relay(HopRole::Middle).identity);
    state.policy.add_backup_middle(
        &mut state.paths[group.path_id],
        exit,
        wait,
        working_middles,
        now,
    );
    add_detour(state, id, wait);
}

/// Draws the next detour of a group whose exit has been unreachable for `wait`.
fn add_detour(state: &mut State, id: GroupId, wait: Duration) {
    let group = &state.groups[id];
    if let FarEnd::Exit(exit) = &group.far_end
        && group.detours.len() < MAX_DETOUR_COUNT
        && (wait >= DETOUR_DELAY || !group.detours.is_empty())
    {
        let detour = state.policy.draw_detour(exit, &group.detours);
        state.groups[id].detours.extend(detour);
    }
}

fn select_route(state: &mut State, id: GroupId, priority: Priority) -> RouteSelection {
    let now = state.now;
    let probe_delay = state.build_queue.get_probe_delay(priority, now);
    let group = &state.groups[id];
    let mut request = group.create_route_request(priority, probe_delay, now);
    // A new request can go to another exit instead.
    if !priority.is_resume() && !state.has_opened_stream(id) {
        request.detours = &[];
    }
    if priority.is_resume() {
        request.unused_guards = state.policy.list_guards_without_middles();
        request.unused_guards.retain(|guard| {
            let mut circuits = state.groups.iter().flat_map(|group| group.circuits.iter());
            !circuits.any(|circuit| circuit.is_working_through(*guard))
        });
    }
    state
        .policy
        .select_route(&mut state.paths[group.path_id], &request, now)
}

fn start_build(state: &mut State, group_id: GroupId, route: Route, priority: Priority) {
    let id = state.create_id();
    if state.groups[group_id].classify_repair(priority) == Some(Repair::Reserve) {
        state.retry_budget.start_trial(id, state.now);
    }
    (state.groups).insert_build(group_id, id, route.clone(), 0, state.now);
    state.build_queue.insert_running(id);
    state.effects.push_back(Effect::Build(BuildOrder {
        id,
        route,
        purpose: match priority {
            Priority::Resume | Priority::IdleResume => CircuitPurpose::Resume,
            Priority::Open | Priority::Spare => CircuitPurpose::Normal,
            Priority::Standby => CircuitPurpose::Standby,
        },
        base: None,
        query_role: None,
        stall_timeout: state.stall_timer.get_timeout(),
    }));
}
