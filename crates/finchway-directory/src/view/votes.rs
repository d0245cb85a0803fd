//! The majority rule.

use std::{cmp::Reverse, collections::HashSet, sync::Arc};

use finchway_protocol::identity::Identity;

use crate::{
    address::{NetworkCounts, list_network_limits},
    list::{
        BAD_EXIT_FLAG, Entry, FAMILY_CAP_FLAG, SignedList, TEST_RESULT_FLAG, UNSTABLE_FLAG,
        UNTESTED_FLAG, UNVERIFIED_IPV4_FLAG, UNVERIFIED_IPV6_FLAG, get_unverified_flag,
        select_majority_value,
    },
};

/// Returns an entry for each relay on whose record `majority` of `lists` agree.
pub fn combine_lists(lists: &[&SignedList], majority: usize) -> Vec<Entry> {
    let mut votes = Vec::with_capacity(lists.iter().map(|list| list.header.slot_count).sum());
    for (list_index, list) in lists.iter().enumerate() {
        votes.extend(
            list.iter_entries()
                .map(|entry| ((&entry.record.identity, list_index), entry)),
        );
    }
    votes.sort_unstable_by_key(|(key, _)| *key);
    // An authority that lists a relay twice still has one vote.
    votes.dedup_by_key(|(key, _)| *key);
    let votes: Vec<_> = votes.into_iter().map(|(_, entry)| entry).collect();
    votes
        .chunk_by(|first, second| first.record.identity == second.record.identity)
        .filter_map(|votes| count_votes(votes, majority))
        .collect()
}

/// Returns the relays that `majority` of `lists` deny.
pub fn combine_denials(lists: &[&SignedList], majority: usize) -> HashSet<Identity> {
    let list_votes = |list: &&SignedList| list.iter_denied_relays().collect::<HashSet<_>>();
    let mut votes = Vec::from_iter(lists.iter().flat_map(list_votes));
    votes.sort_unstable();
    votes
        .chunk_by(Identity::eq)
        .filter_map(|votes| votes.get(majority - 1).copied())
        .collect()
}

/// Keeps the oldest relays of each host and subnet. Every authority applies the same limits, but
/// each may have admitted different relays, and more than the limit then have a majority.
///
/// An unverified address counts toward no limit, since a relay could otherwise use up another's.
pub fn apply_network_limits(entries: &mut Vec<Entry>) {
    entries.sort_unstable_by_key(|entry| (entry.first_listed_hour, entry.record.identity));
    let mut counts = NetworkCounts::default();
    entries.retain(|entry| {
        let addresses = entry.record.addresses.iter().map(|address| address.ip());
        let addresses = Vec::from_iter(
            addresses.filter(|address| !entry.has_flag(get_unverified_flag(*address))),
        );
        let has_room = list_network_limits(&addresses)
            .all(|(network, max_relays)| counts.get_count(network) < max_relays);
        if has_room {
            list_network_limits(&addresses)
                .for_each(|(network, _)| counts.increment_count(network));
        }
        has_room
    });
}

/// Combines the `votes` on one relay. Weight, age and flags are the most favorable that a majority
/// grants, so a minority cannot improve them beyond what an honest authority assigned.
fn count_votes(votes: &[&Entry], majority: usize) -> Option<Entry> {
    let has_majority = |is_in_favor: &dyn Fn(&Entry) -> bool| {
        votes.iter().filter(|vote| is_in_favor(vote)).count() >= majority
    };
    let records = || votes.iter().flat_map(|vote| vote.iter_records());
    let record = records()
        .find(|record| has_majority(&|vote| vote.record == **record))
        .or_else(|| {
            records().find(|record| {
                has_majority(&|vote| vote.iter_records().any(|other| other == *record))
            })
        })?;
    let weight = select_majority_value(votes.iter().map(|vote| vote.weight), majority)?;
    let hours = votes.iter().map(|vote| Reverse(vote.first_listed_hour));
    let mut entry = Entry::new(
        record.clone(),
        weight,
        select_majority_value(hours, majority)?.0,
    );
    for flag in [
        BAD_EXIT_FLAG,
        UNSTABLE_FLAG,
        UNVERIFIED_IPV4_FLAG,
        UNVERIFIED_IPV6_FLAG,
        UNTESTED_FLAG,
        TEST_RESULT_FLAG,
        FAMILY_CAP_FLAG,
    ] {
        if !has_majority(&|vote| !vote.has_flag(flag)) {
            entry.flags |= flag;
        }
    }
    if entry.has_flag(BAD_EXIT_FLAG) {
        entry.previous_record = Some(record.clone());
        Arc::make_mut(&mut entry.record).roles.exit = false;
    }
    Some(entry)
}
