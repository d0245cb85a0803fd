//! Which guards carry circuits now.
//!
//! The preferred guards are the configured ones, or else the sample's two primary ones. A substitute
//! is added only while none of them works and the local network is known to be up.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use finchway_directory::{RelayRecord, Role};
use finchway_protocol::identity::Identity;

use super::{
    guard_sample::{GuardSample, PRIMARY_COUNT},
    relays::Relays,
};
use crate::{route::Relay, settings::PathSettings, status::GuardState};

/// A network that blocks guards selectively gets at most one more of them per interval.
const MAX_SUBSTITUTE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    Connecting,
    /// The previous link has failed. The guard or the local network may be the cause.
    Reconnecting,
    Connected,
    /// The guard has said that it is shutting down, or does not serve clients.
    Unavailable,
    /// The connection attempt failed or is overdue.
    Down,
}

/// A request to test whether the local network is up, while no guard works.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outage {
    /// How long to wait before the test.
    pub delay: Duration,
    /// The guards that could be added, in order. There is at least one.
    pub reserves: Vec<Relay>,
}

pub struct Guards {
    sample: GuardSample,
    substitutes: Vec<Identity>,
    /// A guard from outside the sample, for a network whose eligible guards have all failed.
    last_resort: Option<Identity>,
    links: HashMap<Identity, LinkState>,
    online_since: Option<Instant>,
    /// The node runs a hidden service. Whoever floods its guards must not make it appear at another.
    pub is_hosting: bool,
}

impl Guards {
    pub fn new(sample: GuardSample) -> Self {
        Self {
            sample,
            substitutes: Vec::new(),
            last_resort: None,
            links: HashMap::new(),
            online_since: None,
            is_hosting: false,
        }
    }

    /// Returns the sample if it has changed. With bridges it is kept for a later start without them.
    pub fn update_sample(&mut self, relays: &Relays) -> Option<GuardSample> {
        if !relays.settings.access.bridges.is_empty() {
            return None;
        }
        let previous_sample = self.sample.clone();
        self.sample.update_members(relays);
        (self.sample != previous_sample).then(|| self.sample.clone())
    }

    /// `None` stands for no link and no attempt.
    pub fn set_link_state(&mut self, guard: Identity, state: Option<LinkState>) {
        match state {
            Some(state) => self.links.insert(guard, state),
            None => self.links.remove(&guard),
        };
    }

    /// Returns whether the client was offline until now. Only a link that builds use counts, since
    /// one without circuits has no heartbeats, and outlasts an outage.
    pub fn update_online_state(&mut self, relays: &Relays, now: Instant) -> bool {
        let was_online = self.online_since.is_some();
        let is_online = self
            .iter_active(relays)
            .any(|guard| self.get_link_state(&guard.identity) == Some(LinkState::Connected));
        self.online_since = is_online.then(|| self.online_since.unwrap_or(now));
        is_online && !was_online
    }

    pub fn get_link_state(&self, guard: &Identity) -> Option<LinkState> {
        self.links.get(guard).copied()
    }

    /// Returns since when the client has had a link to a usable guard without interruption.
    pub fn get_online_since(&self) -> Option<Instant> {
        self.online_since
    }

    /// Lets circuits try the unavailable guards for which `may_retry` is true.
    pub fn restore_unavailable(&mut self, may_retry: impl Fn(Identity) -> bool) {
        for (guard, state) in &mut self.links {
            if *state == LinkState::Unavailable && may_retry(*guard) {
                *state = LinkState::Connected;
            }
        }
    }

    /// Removes the substitutes once a preferred guard works again.
    pub fn remove_substitutes(&mut self, relays: &Relays) {
        let is_connected =
            |guard: &Relay| self.get_link_state(&guard.identity) == Some(LinkState::Connected);
        if !self.substitutes.is_empty() && self.iter_preferred(relays).any(is_connected) {
            self.substitutes.clear();
        }
    }

    /// Returns `None` while a guard works, or if there is no further guard.
    pub fn detect_outage(&mut self, relays: &Relays) -> Option<Outage> {
        if !relays.view.is_usable() || self.iter_working(relays).next().is_some() {
            return None;
        }
        let active: Vec<_> = self
            .iter_active(relays)
            .map(|guard| guard.identity)
            .collect();
        // A stored list that lacks the guards is no evidence that they are down.
        if active.is_empty() && !relays.is_current {
            return None;
        }
        let is_unused = |relay: &RelayRecord| !active.contains(&relay.identity);
        if self.find_reserve(relays, is_unused).is_none() && relays.is_current {
            self.last_resort = Some(relays.draw_relay(Role::Guard, is_unused)?.identity);
        }
        let delay_seconds = 2 * (self.substitutes.len() as u64).pow(3);
        let reserves = Vec::from_iter(
            self.iter_members(relays)
                .filter(|guard| is_unused(guard))
                .cloned(),
        );
        (!reserves.is_empty()).then_some(Outage {
            delay: Duration::from_secs(delay_seconds).min(MAX_SUBSTITUTE_INTERVAL),
            reserves,
        })
    }

    pub fn add_substitute(&mut self, relays: &Relays, reserve: Identity) {
        if let Some(outage) = self.detect_outage(relays)
            && outage
                .reserves
                .iter()
                .any(|relay| relay.identity == reserve)
        {
            self.substitutes.push(reserve);
        }
    }

    /// Returns the listed guards that are in use, or would be if they worked.
    pub fn iter_active<'a>(&self, relays: &'a Relays) -> impl Iterator<Item = &'a Relay> {
        let substitutes = self.substitutes.iter();
        let substitutes = substitutes.filter_map(|guard| relays.get_relay(guard, Role::Guard));
        self.iter_preferred(relays).chain(substitutes)
    }

    pub fn iter_working<'a>(&self, relays: &'a Relays) -> impl Iterator<Item = &'a Relay> {
        self.iter_active(relays)
            .filter(|guard| self.is_working(&guard.identity))
    }

    pub fn is_working(&self, guard: &Identity) -> bool {
        let state = self.get_link_state(guard);
        !matches!(state, Some(LinkState::Down | LinkState::Unavailable))
    }

    /// Returns whether a preferred guard is down or unlisted. Only a resume may then leave the
    /// configured guards while one of them works, because its streams would be lost.
    pub fn may_use_reserve(&self, relays: &Relays, is_resume: bool) -> bool {
        let preferred = self.iter_preferred(relays);
        let working = preferred.filter(|guard| self.is_working(&guard.identity));
        let required_count = match relays.settings.guards.len() {
            0 => PRIMARY_COUNT,
            count if is_resume => count,
            _ => 1,
        };
        working.count() < required_count
    }

    /// Returns the reserves for the resumes that the working guards refuse while a preferred one is
    /// down. They are always the same, so that no further failure or refusal selects another.
    pub fn iter_resume_reserves<'a>(&self, relays: &'a Relays) -> impl Iterator<Item = &'a Relay> {
        let is_permitted = !self.is_hosting
            && self.may_use_reserve(relays, true)
            && self.iter_working(relays).next().is_some();
        let members = self.sample.iter_identities();
        members
            .filter(|guard| {
                self.iter_preferred(relays)
                    .all(|other| other.identity != *guard)
            })
            .filter_map(|guard| relays.get_relay(&guard, Role::Guard))
            .take(if is_permitted { PRIMARY_COUNT } else { 0 })
            .filter(|guard| !self.substitutes.contains(&guard.identity))
    }

    /// Returns the first listed member of the sample that `is_suitable`.
    pub fn find_reserve<'a>(
        &self,
        relays: &'a Relays,
        is_suitable: impl Fn(&RelayRecord) -> bool,
    ) -> Option<&'a Relay> {
        self.iter_members(relays).find(|guard| is_suitable(guard))
    }

    fn iter_members<'a>(&self, relays: &'a Relays) -> impl Iterator<Item = &'a Relay> {
        let members = self.sample.iter_identities().chain(self.last_resort);
        members.filter_map(|guard| relays.get_relay(&guard, Role::Guard))
    }

    /// Returns the configured guards, then the sampled ones in order of preference.
    pub fn list_states(&self, relays: &Relays) -> Vec<(Identity, GuardState)> {
        let mut guards = relays.settings.guards.clone();
        for guard in self
            .sample
            .iter_identities()
            .chain(self.substitutes.iter().copied())
        {
            if !guards.contains(&guard) {
                guards.push(guard);
            }
        }
        guards.retain(|guard| !relays.is_unreachable(guard));
        let get_state = |guard| match self.get_link_state(&guard) {
            None => GuardState::Unused,
            Some(LinkState::Connecting | LinkState::Reconnecting) => GuardState::Connecting,
            Some(LinkState::Connected) => GuardState::Connected,
            Some(LinkState::Unavailable | LinkState::Down) => GuardState::Down,
        };
        guards
            .into_iter()
            .map(|guard| (guard, get_state(guard)))
            .collect()
    }

    /// Returns the guards to download the directory from. They know the client's address anyway.
    pub fn list_caches(&self, settings: &PathSettings) -> Vec<Identity> {
        let is_allowed = |guard: &Identity| !settings.excluded_relays.contains(guard);
        let mut caches = Vec::from_iter(settings.guards.iter().copied().filter(is_allowed));
        if caches.is_empty() {
            caches.extend(
                self.sample
                    .iter_identities()
                    .filter(is_allowed)
                    .take(PRIMARY_COUNT),
            );
        }
        caches.extend(self.substitutes.iter().copied().filter(is_allowed));
        caches.sort_by_key(|guard| !self.is_working(guard));
        caches
    }

    fn iter_preferred<'a>(&self, relays: &'a Relays) -> impl Iterator<Item = &'a Relay> {
        let configured = &relays.settings.guards;
        let primaries = self
            .sample
            .iter_primaries()
            .filter(|_| configured.is_empty());
        let guards = configured.iter().copied().chain(primaries);
        guards.filter_map(|guard| relays.get_relay(&guard, Role::Guard))
    }
}
