//! The network as a majority of the authorities describes it.

mod guards;

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use finchway_protocol::identity::Identity;

use self::guards::GuardThresholds;
use crate::{
    DirectorySettings, RelayRecord,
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
    position_weights: PositionWeights,
    guard_thresholds: GuardThresholds,
    testing_network: bool,
    /// Advances without a new view while the lists keep their content.
    time: AtomicU64,
}

impl NetworkView {
    /// Combines `lists`, which are valid and come from different authorities.
    pub(crate) fn from_lists(lists: &[&SignedList], settings: &DirectorySettings) -> Self {
        let mut votes = Vec::with_capacity(lists.iter().map(|list| list.header.slot_count).sum());
        for (list_index, list) in lists.iter().enumerate() {
            votes.extend(list.iter_entries().map(|entry| Vote { list_index, entry }));
        }
        votes.sort_unstable_by_key(Vote::get_key);
        // An authority that lists a relay twice still has one vote.
        votes.dedup_by_key(|vote| vote.get_key());

        let majority = settings.get_majority();
        let entries = votes
            .chunk_by(|first, second| first.entry.record.identity == second.entry.record.identity)
            .filter_map(|votes| count_votes(votes, majority))
            .filter(|entry| {
                let addresses = &entry.record.addresses;
                entry.record.details.is_compatible()
                    && !addresses.is_empty()
                    && addresses
                        .iter()
                        .all(|address| settings.allows_address(address))
            });
        let time = find_majority_time(lists.iter().copied(), majority).unwrap_or(0);
        Self::from_entries(entries.collect(), time, settings.testing_network)
    }

    /// Builds a view without authorities from records and their weights, for simulations and tests.
    pub fn from_records(
        records: impl IntoIterator<Item = (RelayRecord, u32)>,
        testing_network: bool,
    ) -> Self {
        let entries = records.into_iter().map(|(record, weight)| Entry {
            record: Arc::new(record),
            weight,
            first_listed_hour: 0,
        });
        Self::from_entries(entries.collect(), get_unix_time(), testing_network)
    }

    fn from_entries(mut entries: Vec<Entry>, time: UnixTime, testing_network: bool) -> Self {
        entries.sort_unstable_by_key(|entry| entry.record.identity);
        Self {
            position_weights: PositionWeights::new(&entries),
            guard_thresholds: GuardThresholds::new(&entries, (time / HOUR_SECONDS) as u32),
            entries,
            testing_network,
            time: AtomicU64::new(time),
        }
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
        let index = self
            .position_weights
            .choose_index(role, |index| is_eligible(&self.entries[index].record))?;
        Some(&self.entries[index].record)
    }

    /// Extends `identities` to `count` different guards, drawn by weight, and returns the addresses
    /// of them all. Only guards serve as caches for clients, since they see client addresses anyway.
    pub(crate) fn choose_caches(
        &self,
        mut identities: Vec<Identity>,
        count: usize,
    ) -> Vec<ServerAddress> {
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

struct Vote<'a> {
    list_index: usize,
    entry: &'a Entry,
}

impl<'a> Vote<'a> {
    fn get_key(&self) -> (&'a Identity, usize) {
        (&self.entry.record.identity, self.list_index)
    }
}

/// Returns the entry for one relay if `majority` of its `votes` have exactly the same record.
///
/// The weight is the highest that a majority grants, which is the median when a missing vote counts
/// as zero. So a minority cannot raise it above what an honest authority assigned.
fn count_votes(votes: &[Vote<'_>], majority: usize) -> Option<Entry> {
    let records = || votes.iter().map(|vote| &vote.entry.record);
    let record =
        records().find(|record| records().filter(|other| other == record).count() >= majority)?;
    let select_value = |get_value: fn(&Entry) -> u32, rank: usize| {
        let mut values: Vec<_> = votes.iter().map(|vote| get_value(vote.entry)).collect();
        *values.select_nth_unstable(rank).1
    };
    Some(Entry {
        record: record.clone(),
        weight: select_value(|entry| entry.weight, votes.len() - majority),
        first_listed_hour: select_value(|entry| entry.first_listed_hour, majority - 1),
    })
}
