//! The network as a majority of the authorities describes it.

mod guards;
mod stores;
mod votes;

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use finchway_protocol::identity::Identity;
use rand::Rng;

use self::{
    guards::GuardThresholds,
    votes::{apply_network_limits, combine_denials, combine_lists},
};
use crate::{
    DirectorySettings, GuardShortfall, RelayRecord,
    hidden::seeds::DailyValues,
    list::{Entry, SignedList, WEIGHT_UNIT, find_majority_time},
    position_weights::PositionWeights,
    roles::Role,
    settings::ServerAddress,
    time::{HOUR_SECONDS, UnixTime, get_unix_time},
};

/// An immutable snapshot of the usable relays.
#[derive(Debug)]
pub struct NetworkView {
    /// Sorted by identity.
    entries: Vec<Entry>,
    denied_relays: HashSet<Identity>,
    position_weights: PositionWeights,
    guard_thresholds: GuardThresholds,
    daily_values: DailyValues,
    testing_network: bool,
    /// Advances without a new view while the lists keep their content.
    time: AtomicU64,
}

impl NetworkView {
    /// Combines `lists`, which come from different authorities.
    pub(crate) fn from_lists(
        lists: &[&SignedList],
        majority: usize,
        settings: &DirectorySettings,
    ) -> Self {
        let mut entries = combine_lists(lists, majority);
        // Lists that an earlier release has saved still locate the relays after their upgrade.
        let predates_upgrade = entries
            .iter()
            .all(|entry| entry.record.details.is_outdated());
        entries.retain(|Entry { record, .. }| {
            (record.details.is_compatible() || predates_upgrade)
                && !record.addresses.is_empty()
                && record
                    .addresses
                    .iter()
                    .all(|address| settings.allows_address(address))
        });
        if !settings.testing_network {
            apply_network_limits(&mut entries);
        }
        let time = find_majority_time(lists.iter().copied(), majority).unwrap_or(0);
        Self {
            daily_values: DailyValues::from_lists(lists, majority),
            ..Self::from_entries(entries, time, settings.testing_network)
        }
        .with_denied_relays(combine_denials(lists, majority))
    }

    /// Adds to the relays for which [`Self::is_denied`] is true.
    pub fn with_denied_relays(mut self, relays: impl IntoIterator<Item = Identity>) -> Self {
        self.denied_relays.extend(relays);
        self
    }

    /// Builds a view without authorities from records and their weights, for simulations and tests.
    pub fn from_records(
        records: impl IntoIterator<Item = (RelayRecord, u32)>,
        testing_network: bool,
    ) -> Self {
        let entries = records
            .into_iter()
            .map(|(record, weight)| Entry::new(Arc::new(record), weight, 0));
        Self::from_entries(entries.collect(), get_unix_time(), testing_network)
    }

    fn from_entries(mut entries: Vec<Entry>, time: UnixTime, testing_network: bool) -> Self {
        entries.sort_unstable_by_key(|entry| entry.record.identity);
        let guard_thresholds = GuardThresholds::new(&entries, (time / HOUR_SECONDS) as u32);
        Self {
            position_weights: PositionWeights::new(&entries, |entry| {
                guard_thresholds.is_eligible(entry)
            }),
            guard_thresholds,
            entries,
            denied_relays: HashSet::new(),
            daily_values: DailyValues::default(),
            testing_network,
            time: AtomicU64::new(time),
        }
    }

    /// Keeps the relays that `other` lists with the same roles and family.
    pub(crate) fn intersect_with(mut self, other: &Self) -> Self {
        self.entries.retain(|Entry { record, .. }| {
            (other.get_relay(&record.identity))
                .is_some_and(|other| other.roles == record.roles && other.family == record.family)
        });
        Self {
            daily_values: self.daily_values,
            ..Self::from_entries(self.entries, self.time.into_inner(), self.testing_network)
        }
        .with_denied_relays(&self.denied_relays | &other.denied_relays)
    }

    /// Returns the Unix time that a majority of the lists has reached, or 0 without a majority.
    /// Neither the local clock nor a minority of the authorities can advance it.
    pub fn get_time(&self) -> UnixTime {
        self.time.load(Ordering::Relaxed)
    }

    pub fn set_time(&self, time: UnixTime) {
        self.time.store(time, Ordering::Relaxed);
    }

    pub fn get_relay(&self, identity: &Identity) -> Option<&Arc<RelayRecord>> {
        self.get_entry(identity).map(|entry| &entry.record)
    }

    /// Returns whether an unlisted relay is one that most authorities have recently excluded.
    pub fn is_denied(&self, identity: &Identity) -> bool {
        self.denied_relays.contains(identity)
    }

    /// Returns why clients do not choose a listed relay as a new guard.
    pub(crate) fn list_guard_shortfalls(&self, entry: &Entry) -> Vec<GuardShortfall> {
        self.guard_thresholds.iter_shortfalls(entry).collect()
    }

    pub fn get_relay_count(&self) -> usize {
        self.entries.len()
    }

    pub fn iter_relays(&self) -> impl Iterator<Item = &Arc<RelayRecord>> {
        self.entries.iter().map(|entry| &entry.record)
    }

    /// Returns whether there are at least three relays, and a relay for each position.
    pub fn is_usable(&self) -> bool {
        self.entries.len() >= Role::ALL.len() && self.position_weights.has_every_position()
    }

    /// Returns whether a relay has the guard role, the uptime and the weight to become a new guard.
    pub fn is_guard_eligible(&self, identity: &Identity) -> bool {
        self.get_entry(identity)
            .is_some_and(|entry| self.guard_thresholds.is_eligible(entry))
    }

    /// Returns whether a relay is far slower than most in `role`. Such relays have little weight in all.
    pub fn is_slow(&self, identity: &Identity, role: Role) -> bool {
        self.get_entry(identity)
            .is_some_and(|entry| self.position_weights.is_slow(entry, role))
    }

    /// Returns whether a relay was first listed in this hour or the previous one.
    pub fn is_newly_listed(&self, identity: &Identity) -> bool {
        self.get_entry(identity).is_some_and(|entry| {
            u64::from(entry.first_listed_hour) + 1 >= self.get_time() / HOUR_SECONDS
        })
    }

    /// Returns the weight of a relay in bytes per second.
    pub fn get_weight(&self, identity: &Identity) -> Option<u64> {
        self.get_entry(identity)
            .map(|entry| u64::from(entry.weight) * WEIGHT_UNIT)
    }

    pub(crate) fn as_entries(&self) -> &[Entry] {
        &self.entries
    }

    pub(crate) fn get_entry(&self, identity: &Identity) -> Option<&Entry> {
        let index = self
            .entries
            .binary_search_by(|entry| entry.record.identity.cmp(identity));
        index.ok().map(|index| &self.entries[index])
    }

    /// Returns whether one circuit may contain both relays.
    pub fn are_independent(&self, first: &RelayRecord, second: &RelayRecord) -> bool {
        !first.shares_operator_with(second)
            && (self.testing_network || !first.shares_subnet_with(second))
    }

    /// Draws one of the relays that have `role` and satisfy `is_eligible`, by weight.
    pub fn choose_relay(
        &self,
        role: Role,
        is_eligible: impl Fn(&RelayRecord) -> bool,
    ) -> Option<&Arc<RelayRecord>> {
        self.choose_relay_with_rng(role, is_eligible, &mut rand::rng())
    }

    pub fn choose_relay_with_rng(
        &self,
        role: Role,
        is_eligible: impl Fn(&RelayRecord) -> bool,
        rng: &mut impl Rng,
    ) -> Option<&Arc<RelayRecord>> {
        let index = self.position_weights.choose_index(
            role,
            |index| is_eligible(&self.entries[index].record),
            rng,
        )?;
        Some(&self.entries[index].record)
    }

    /// Returns the addresses of `count` different guards, drawn by weight.
    /// Only guards serve as caches for clients, since they see client addresses anyway.
    pub(crate) fn choose_caches(&self, count: usize) -> Vec<ServerAddress> {
        let mut identities = Vec::new();
        while identities.len() < count
            && let Some(relay) =
                self.choose_relay(Role::Guard, |relay| !identities.contains(&relay.identity))
        {
            identities.push(relay.identity);
        }
        let relays = identities
            .iter()
            .filter_map(|identity| self.get_relay(identity));
        relays
            .flat_map(|relay| relay.iter_server_addresses())
            .collect()
    }
}
