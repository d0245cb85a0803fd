//! The transfer and storage format of lists: a diff per authority over one table of records.
//!
//! Honest authorities list the same records, so each record is sent, and held in memory, once.

use std::sync::Arc;

use finchway_protocol::identity::Identity;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::{
    RelayRecord,
    codec::deserialize_bounded,
    list::{Body, Entry, Header, MAX_RELAYS, SignedList, Slot},
    settings::MAX_AUTHORITIES,
    time::UnixTime,
};

/// The `signed_at` of each list that a node holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KnownLists(
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_AUTHORITIES>")]
    pub  Vec<(Identity, UnixTime)>,
);

impl KnownLists {
    /// Returns the number of slots in the update for `lists`, without building that update.
    pub fn count_changes(&self, lists: &[SignedList]) -> usize {
        self.find_newer_lists(lists)
            .map(|(list, known_at)| find_changed_slots(list, known_at).count())
            .sum()
    }

    /// Returns each list that the holder lacks, with the `signed_at` of the one that it has instead.
    fn find_newer_lists<'a>(
        &self,
        lists: &'a [SignedList],
    ) -> impl Iterator<Item = (&'a SignedList, Option<UnixTime>)> {
        lists.iter().filter_map(|list| {
            let known = self
                .0
                .iter()
                .find(|(authority, _)| *authority == list.header.authority);
            let known_at = known.map(|(_, signed_at)| *signed_at);
            (known_at < Some(list.header.signed_at)).then_some((list, known_at))
        })
    }
}

fn find_changed_slots(
    list: &SignedList,
    known_at: Option<UnixTime>,
) -> impl Iterator<Item = (usize, &Slot)> {
    let slots = list.body.slots.iter().enumerate();
    slots.filter(move |(_, slot)| known_at < Some(slot.changed_at))
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Update {
    /// Twice `MAX_RELAYS` leaves room for records on which the authorities disagree.
    #[serde(deserialize_with = "deserialize_bounded::<_, _, { 2 * MAX_RELAYS }>")]
    pub records: Vec<Arc<RelayRecord>>,
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_AUTHORITIES>")]
    pub diffs: Vec<ListDiff>,
}

impl Update {
    /// Builds the update that takes a holder of `known` to `lists`.
    pub fn new(lists: &[SignedList], known: &KnownLists) -> Self {
        let mut table = RecordTable::default();
        let diffs = known
            .find_newer_lists(lists)
            .map(|(list, known_at)| ListDiff::new(list, known_at, &mut table));
        Self {
            diffs: diffs.collect(),
            records: table.records,
        }
    }
}

#[derive(Default)]
struct RecordTable<'a> {
    records: Vec<Arc<RelayRecord>>,
    indexes: HashMap<&'a RelayRecord, u32>,
}

impl<'a> RecordTable<'a> {
    fn insert_record(&mut self, record: &'a Arc<RelayRecord>) -> u32 {
        *self.indexes.entry(record).or_insert_with(|| {
            self.records.push(record.clone());
            self.records.len() as u32 - 1
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDiff {
    pub header: Header,
    signature: Vec<u8>,
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_RELAYS>")]
    changes: Vec<SlotChange>,
}

/// The index and the time are relative, because small integers have short encodings.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct SlotChange {
    /// The number of unchanged slots since the previous change.
    skip_count: u32,
    /// `signed_at` minus the slot's `changed_at`.
    age_seconds: u64,
    content: ChangedContent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum ChangedContent {
    Weight(u32),
    Entry {
        /// The slot's `changed_at` minus its `assigned_at`.
        assigned_seconds: u64,
        entry: Option<Entry<u32>>,
    },
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiffError {
    #[error("the list's signature is invalid")]
    InvalidSignature,
    #[error("the diff does not produce the list that the authority signed")]
    Mismatch,
}

impl ListDiff {
    fn new<'a>(
        list: &'a SignedList,
        known_at: Option<UnixTime>,
        table: &mut RecordTable<'a>,
    ) -> Self {
        let mut next_index = 0;
        let changes = find_changed_slots(list, known_at).map(|(index, slot)| SlotChange {
            skip_count: (index - std::mem::replace(&mut next_index, index + 1)) as u32,
            age_seconds: list.header.signed_at - slot.changed_at,
            content: match &slot.entry {
                Some(entry) if Some(slot.assigned_at) <= known_at => {
                    ChangedContent::Weight(entry.weight)
                }
                _ => ChangedContent::Entry {
                    assigned_seconds: slot.changed_at - slot.assigned_at,
                    entry: slot.entry.as_ref().map(|entry| Entry {
                        record: table.insert_record(&entry.record),
                        weight: entry.weight,
                        first_listed_hour: entry.first_listed_hour,
                    }),
                },
            },
        });
        Self {
            header: list.header,
            signature: list.signature.clone(),
            changes: changes.collect(),
        }
    }

    /// Applies the diff to `base` and verifies the result against the authority's signature.
    pub fn apply_to(
        self,
        base: Option<&SignedList>,
        records: &[Arc<RelayRecord>],
    ) -> Result<SignedList, DiffError> {
        if !self.header.has_signature(&self.signature) {
            return Err(DiffError::InvalidSignature);
        }
        let body = match base {
            Some(base) if base.body.hash == self.header.slots_hash => base.body.clone(),
            _ => {
                let base_slots = base.map(|base| &base.body.slots[..]).unwrap_or_default();
                let slots = self
                    .patch_slots(base_slots, records)
                    .ok_or(DiffError::Mismatch)?;
                Arc::new(Body::new(slots))
            }
        };
        if body.hash != self.header.slots_hash || body.slots.len() != self.header.slot_count {
            return Err(DiffError::Mismatch);
        }
        Ok(SignedList {
            header: self.header,
            signature: self.signature,
            body,
        })
    }

    pub fn patch_slots(
        &self,
        base_slots: &[Slot],
        records: &[Arc<RelayRecord>],
    ) -> Option<Vec<Slot>> {
        if self.header.slot_count > MAX_RELAYS {
            return None;
        }
        let copy_slot = |index| base_slots.get(index).cloned().unwrap_or_default();
        let mut slots: Vec<Slot> = (0..self.header.slot_count).map(copy_slot).collect();
        let mut remaining_slots = slots.iter_mut();
        for change in &self.changes {
            let slot = remaining_slots.nth(change.skip_count as usize)?;
            slot.changed_at = self.header.signed_at.checked_sub(change.age_seconds)?;
            match &change.content {
                ChangedContent::Weight(weight) => slot.entry.as_mut()?.weight = *weight,
                ChangedContent::Entry {
                    assigned_seconds,
                    entry,
                } => {
                    slot.assigned_at = slot.changed_at.checked_sub(*assigned_seconds)?;
                    slot.entry = match entry {
                        None => None,
                        Some(entry) => Some(Entry {
                            record: records.get(entry.record as usize)?.clone(),
                            weight: entry.weight,
                            first_listed_hour: entry.first_listed_hour,
                        }),
                    };
                }
            }
        }
        Some(slots)
    }
}
