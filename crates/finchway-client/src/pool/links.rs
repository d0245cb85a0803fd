//! Keeps the links to guards in step with the policy's choice of guards.

use std::collections::BTreeMap;

use finchway_protocol::{hop::HopRole, identity::Identity, reason::ExtendFailure};

use super::{
    catch_up, circuits,
    event::{Effect, GuardEvent},
    group::Group,
    state::State,
    streams,
};
use crate::{
    error::StreamError,
    policy::{LinkState, Outage},
    route::Relay,
};

#[derive(Default)]
pub struct GuardLinks {
    /// The guards that have a link or a connection attempt.
    records: BTreeMap<Identity, Relay>,
    active_guards: Vec<Identity>,
    outage: Option<Outage>,
    caches: Vec<Identity>,
    is_online: bool,
}

impl GuardLinks {
    /// Returns the effect that has to precede a build through `guard`, if it has no link.
    pub fn request_link(&mut self, state: &mut State, guard: &Relay) -> Option<Effect> {
        let has_link = state.policy.get_link_state(&guard.identity).is_some();
        (!has_link).then(|| self.connect_guard(state, guard.clone(), LinkState::Connecting))
    }

    pub fn handle_event(&mut self, state: &mut State, guard: Identity, event: GuardEvent) {
        let Some(record) = self.records.get(&guard).cloned() else {
            return;
        };
        let now = state.now;
        match event {
            GuardEvent::Connected => {
                state
                    .policy
                    .set_link_state(guard, Some(LinkState::Connected), now)
            }
            GuardEvent::Down => {
                if state.policy.get_link_state(&guard) == Some(LinkState::Reconnecting) {
                    state.retry_budget.record_failed_repair(&[guard], now);
                }
                state
                    .policy
                    .set_link_state(guard, Some(LinkState::Down), now);
                state
                    .policy
                    .record_connect_failure(guard, ExtendFailure::Unreachable, now);
            }
            GuardEvent::Refused(reason) => {
                self.remove_link(state, guard);
                state
                    .policy
                    .record_connect_failure(guard, ExtendFailure::Refused(reason), now);
            }
            GuardEvent::Closed { is_failure: true }
                if self.active_guards.contains(&guard) && !state.is_dormant() =>
            {
                let effect = self.connect_guard(state, record, LinkState::Reconnecting);
                state.effects.push_back(effect);
            }
            GuardEvent::Closed { .. } => self.remove_link(state, guard),
        }
        self.update_guards(state);
        state.wake_blocked_groups();
    }

    /// Applies a change of the view, of the settings or of a guard's state.
    pub fn update_guards(&mut self, state: &mut State) {
        let (active_records, outage) = state.policy.update_active_guards(state.now);
        for (guard, record) in self.records.clone() {
            match state.policy.get_link_state(&guard) {
                Some(LinkState::Down) => {}
                Some(LinkState::Connecting | LinkState::Reconnecting)
                    if state.policy.is_excluded(&guard) => {}
                _ => continue,
            }
            let is_current =
                |active: &Relay| active.identity == guard && active.addresses == record.addresses;
            if !active_records.iter().any(is_current) {
                self.remove_link(state, guard);
                state.effects.push_back(Effect::CancelConnect(guard));
            }
        }
        let active_guards: Vec<_> = active_records.iter().map(|guard| guard.identity).collect();
        if active_guards != self.active_guards {
            if outage.is_none() && !active_guards.is_empty() {
                leave_guards(state, &self.active_guards, &active_guards);
            }
            self.active_guards = active_guards;
            state.wake_blocked_groups();
        }
        if outage != self.outage {
            self.outage.clone_from(&outage);
            state.effects.push_back(Effect::SetOutage(outage));
        }
        let caches = state.policy.list_caches();
        if caches != self.caches {
            self.caches.clone_from(&caches);
            state.effects.push_back(Effect::SetCaches(caches));
        }
        let is_online = state.policy.get_online_since().is_some();
        if !std::mem::replace(&mut self.is_online, is_online) && is_online {
            catch_up::restart_wait(state);
            // The resume timeouts start now.
            for id in state.streams.list_ids(|_| true) {
                streams::update_stream(state, id);
            }
        }
    }

    /// Connects to the guards that no route can use, while streams wait for one that is down. Only
    /// they can show whether the client is offline, and an idle link to them has no heartbeats.
    pub fn probe_unused_guards(&mut self, state: &mut State) {
        let is_down = |guard| state.policy.get_link_state(guard) == Some(LinkState::Down);
        let lacks_route = |group: &Group| {
            group.builds.get_blocking_error() == Some(StreamError::NoPath)
                && group.circuits.get_primary().is_none()
                && group.has_streams()
        };
        if !self.active_guards.iter().any(is_down) || !state.groups.iter().any(lacks_route) {
            return;
        }
        for guard in state.policy.update_active_guards(state.now).0 {
            if (state.groups.iter().flat_map(Group::iter_routes))
                .any(|(_, route)| route.get_relay(HopRole::Guard).identity == guard.identity)
            {
                continue;
            }
            let link_state = match state.policy.get_link_state(&guard.identity) {
                None => LinkState::Connecting,
                // Any other state would restart the streams' timeouts.
                Some(LinkState::Connected) => LinkState::Connected,
                Some(_) => continue,
            };
            let effect = self.connect_guard(state, guard, link_state);
            state.effects.push_back(effect);
        }
    }

    /// Ends the connection attempts. The links that exist close after their idle timeout.
    pub fn cancel_attempts(&mut self, state: &mut State) {
        for guard in Vec::from_iter(self.records.keys().copied()) {
            if let Some(LinkState::Connecting | LinkState::Reconnecting | LinkState::Down) =
                state.policy.get_link_state(&guard)
            {
                self.remove_link(state, guard);
                state.effects.push_back(Effect::CancelConnect(guard));
            }
        }
    }

    fn connect_guard(&mut self, state: &mut State, guard: Relay, link_state: LinkState) -> Effect {
        state
            .policy
            .set_link_state(guard.identity, Some(link_state), state.now);
        self.records.insert(guard.identity, guard.clone());
        Effect::Connect {
            guard,
            is_reconnect: link_state == LinkState::Reconnecting,
            stall_timeout: state.stall_timer.get_timeout(),
        }
    }

    fn remove_link(&mut self, state: &mut State, guard: Identity) {
        state.policy.set_link_state(guard, None, state.now);
        self.records.remove(&guard);
    }
}

/// Moves all streams away from the `previous_guards` that are not among `active_guards`.
fn leave_guards(state: &mut State, previous_guards: &[Identity], active_guards: &[Identity]) {
    for guard in previous_guards
        .iter()
        .filter(|guard| !active_guards.contains(guard))
    {
        for id in state.groups.list_ids(|_| true) {
            circuits::mark_obsolete(state, id, |circuit| {
                circuit.route.get_relay(HopRole::Guard).identity == *guard
            });
        }
    }
}
