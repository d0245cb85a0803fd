//! Keeps the links to guards in step with the policy's choice of guards.

use std::collections::BTreeMap;

use finchway_protocol::{hop::HopRole, identity::Identity, reason::ExtendFailure};

use super::{
    circuits,
    event::{Effect, GuardEvent},
    group::Group,
    streams,
    tables::Tables,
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
    pub fn request_link(&mut self, tables: &mut Tables, guard: &Relay) -> Option<Effect> {
        let has_link = tables.policy.get_link_state(&guard.identity).is_some();
        (!has_link).then(|| self.connect_guard(tables, guard.clone(), LinkState::Connecting))
    }

    pub fn handle_event(&mut self, tables: &mut Tables, guard: Identity, event: GuardEvent) {
        let Some(record) = self.records.get(&guard).cloned() else {
            return;
        };
        let now = tables.now;
        match event {
            GuardEvent::Connected => {
                tables
                    .policy
                    .set_link_state(guard, Some(LinkState::Connected), now)
            }
            GuardEvent::Down => {
                tables
                    .policy
                    .set_link_state(guard, Some(LinkState::Down), now);
                tables
                    .policy
                    .record_connect_failure(guard, ExtendFailure::Unreachable, now);
            }
            GuardEvent::Refused(reason) => {
                self.remove_link(tables, guard);
                tables
                    .policy
                    .record_connect_failure(guard, ExtendFailure::Refused(reason), now);
            }
            GuardEvent::Closed { is_failure: true } if self.active_guards.contains(&guard) => {
                let effect = self.connect_guard(tables, record, LinkState::Reconnecting);
                tables.effects.push_back(effect);
            }
            GuardEvent::Closed { .. } => self.remove_link(tables, guard),
        }
        self.update_guards(tables);
        tables.wake_blocked_groups();
    }

    /// Applies a change of the view, of the settings or of a guard's state.
    pub fn update_guards(&mut self, tables: &mut Tables) {
        let (active_records, outage) = tables.policy.update_active_guards(tables.now);
        for (guard, record) in self.records.clone() {
            match tables.policy.get_link_state(&guard) {
                Some(LinkState::Down) => {}
                Some(LinkState::Connecting | LinkState::Reconnecting)
                    if tables.policy.is_excluded(&guard) => {}
                _ => continue,
            }
            let is_current =
                |active: &Relay| active.identity == guard && active.addresses == record.addresses;
            if !active_records.iter().any(is_current) {
                self.remove_link(tables, guard);
                tables.effects.push_back(Effect::CancelConnect(guard));
            }
        }
        let active_guards: Vec<_> = active_records.iter().map(|guard| guard.identity).collect();
        if active_guards != self.active_guards {
            if outage.is_none() && !active_guards.is_empty() {
                leave_guards(tables, &self.active_guards, &active_guards);
            }
            self.active_guards = active_guards;
            tables.wake_blocked_groups();
        }
        if outage != self.outage {
            self.outage.clone_from(&outage);
            tables.effects.push_back(Effect::SetOutage(outage));
        }
        let caches = tables.policy.list_caches();
        if caches != self.caches {
            self.caches.clone_from(&caches);
            tables.effects.push_back(Effect::SetCaches(caches));
        }
        let is_online = tables.policy.get_online_since().is_some();
        if !std::mem::replace(&mut self.is_online, is_online) && is_online {
            // The resume timeouts start now.
            for id in Vec::from_iter(tables.streams.keys().copied()) {
                streams::update_stream(tables, id);
            }
        }
    }

    /// Connects to the guards that no route can use, while streams wait for one that is down. Only
    /// they can show whether the client is offline, and an idle link to them has no heartbeats.
    pub fn probe_unused_guards(&mut self, tables: &mut Tables) {
        let is_down = |guard| tables.policy.get_link_state(guard) == Some(LinkState::Down);
        let lacks_route = |group: &Group| {
            group.obstacle == Some(StreamError::NoPath)
                && group.primary.is_none()
                && !group.streams.is_empty()
        };
        if !self.active_guards.iter().any(is_down) || !tables.groups.values().any(lacks_route) {
            return;
        }
        for guard in tables.policy.update_active_guards(tables.now).0 {
            let mut routes = (tables.circuit_groups.iter())
                .filter_map(|(id, group_id)| tables.groups.get(group_id)?.get_route(*id));
            if routes.any(|route| route.get_relay(HopRole::Guard).identity == guard.identity) {
                continue;
            }
            let state = match tables.policy.get_link_state(&guard.identity) {
                None => LinkState::Connecting,
                // Any other state would restart the streams' timeouts.
                Some(LinkState::Connected) => LinkState::Connected,
                Some(_) => continue,
            };
            let effect = self.connect_guard(tables, guard, state);
            tables.effects.push_back(effect);
        }
    }

    fn connect_guard(&mut self, tables: &mut Tables, guard: Relay, state: LinkState) -> Effect {
        tables
            .policy
            .set_link_state(guard.identity, Some(state), tables.now);
        self.records.insert(guard.identity, guard.clone());
        Effect::Connect {
            guard,
            is_reconnect: state == LinkState::Reconnecting,
            stall_timeout: tables.stall_timer.get_timeout(),
        }
    }

    fn remove_link(&mut self, tables: &mut Tables, guard: Identity) {
        tables.policy.set_link_state(guard, None, tables.now);
        self.records.remove(&guard);
    }
}

/// Moves all streams away from the `previous_guards` that are not among `active_guards`.
fn leave_guards(tables: &mut Tables, previous_guards: &[Identity], active_guards: &[Identity]) {
    for guard in previous_guards
        .iter()
        .filter(|guard| !active_guards.contains(guard))
    {
        for id in Vec::from_iter(tables.groups.keys().copied()) {
            circuits::mark_obsolete(tables, id, |circuit| {
                circuit.route.get_relay(HopRole::Guard).identity == *guard
            });
        }
    }
}
