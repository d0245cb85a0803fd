//! The entries by which a list says that a relay is excluded, and not merely unreachable.
//!
//! Open streams may resume over unlisted relays while a position has no listed one.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use finchway_protocol::identity::Identity;

use crate::{
    ExitPolicy, RelayRecord,
    list::{DENIED_FLAG, Entry, MAX_RELAYS, SignedList},
    time::{LIST_LIFETIME_SECONDS, UnixTime},
};

/// Their entries stay well within the size by which one list may exceed the others.
const MAX_DENIAL_COUNT: usize = 1024;

/// The relays that the authority's unexpired lists have had.
#[derive(Default)]
pub struct RecentRelays(HashMap<Identity, RecentRelay>);

struct RecentRelay {
    entry: Entry,
    last_listed_at: UnixTime,
}

impl RecentRelays {
    pub fn record_list(&mut self, list: &SignedList) {
        let signed_at = list.header.signed_at;
        for slot in &list.body.slots {
            let Some(entry) = slot.entry.clone() else {
                continue;
            };
            let is_known = self.0.contains_key(&entry.record.identity);
            let last_listed_at = match (entry.has_flag(DENIED_FLAG), is_known) {
                (true, true) => continue,
                (_, false) if self.0.len() >= MAX_RELAYS => continue,
                // The authority has restarted.
                (true, false) => slot.assigned_at,
                (false, _) => signed_at,
            };
            self.0.insert(
                entry.record.identity,
                RecentRelay {
                    entry,
                    last_listed_at,
                },
            );
        }
        self.0
            .retain(|_, relay| relay.last_listed_at.abs_diff(signed_at) < LIST_LIFETIME_SECONDS);
    }

    /// Appends to `entries` a denial for each recent relay that they omit and that `is_excluded`,
    /// oldest first. A denial from before a restart has no addresses to test, and ends with its
    /// lifetime or when `entries` have the relay.
    pub fn append_denials(
        &self,
        entries: &mut Vec<Entry>,
        is_excluded: impl Fn(&RelayRecord) -> bool,
    ) {
        let listed_relays: HashSet<_> = entries.iter().map(|entry| entry.record.identity).collect();
        let recent_entries = self.0.values().map(|relay| &relay.entry);
        let mut denied_entries = Vec::from_iter(recent_entries.filter(|entry| {
            !listed_relays.contains(&entry.record.identity)
                && (entry.has_flag(DENIED_FLAG) || is_excluded(&entry.record))
        }));
        denied_entries
            .sort_unstable_by_key(|entry| (entry.first_listed_hour, entry.record.identity));
        denied_entries.truncate(MAX_DENIAL_COUNT.min(MAX_RELAYS.saturating_sub(entries.len())));
        entries.extend(denied_entries.into_iter().map(create_denial));
    }
}

/// The record has no address, so a release that ignores the flag does not use it either.
fn create_denial(entry: &Entry) -> Entry {
    let record = RelayRecord {
        addresses: Vec::new(),
        exit_policy: ExitPolicy::from_iter([]),
        family: None,
        details: Default::default(),
        ..*entry.record
    };
    Entry {
        flags: DENIED_FLAG,
        ..Entry::new(Arc::new(record), 0, entry.first_listed_hour)
    }
}
