//! The transfer and storage format of lists: a diff per authority over one table of records.
//!
//! Honest authorities list the same records, so each record is sent, and held in memory, once.

use std::{collections::HashMap, sync::Arc};

use finchway_protocol::identity::Identity;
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
    /// Returns the slots that the holder lacks, with their indexes, or `None` if the holder's list
    /// is at least as new as `list`.
    fn find_changes<'a>(
        &self,
        list: &'a SignedList,
    ) -> Option<impl Iterator<Item = (usize, &'a Slot)> + use<'a>> {
        let known = self
            .0
            .iter()
            .find(|(authority, _)| *authority == list.header.authority);
        let known_at = known.map(|(_, signed_at)| *signed_at);
        let slots = list.body.slots.iter().enumerate();
        (known_at < Some(list.header.signed_at))
            .then(|| slots.filter(move |(_, slot)| known_at < Some(slot.changed_at)))
    }

    /// Returns the number of slots in the update for `lists`, without building that update.
    pub fn count_changes(&self, lists: &[SignedList]) -> usize {
        lists
            .iter()
            .filter_map(|list| self.find_changes(list))
            .flatten()
            .count()
    }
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
        let diffs = lists
            .iter()
            .filter_map(|list| Some(ListDiff::new(list, known.find_changes(list)?, &mut table)));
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
    entry: Option<Entry<u32>>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiffError {
    #[error("the list's signature is invalid")]
    InvalidSignature,
    #[error("the diff has a slot count, index or time that is out of range")]
    OutOfRange,
    #[error("the diff does not produce the list that the authority signed")]
    HashMismatch,
}

impl ListDiff {
    fn new<'a>(
        list: &SignedList,
        changed_slots: impl Iterator<Item = (usize, &'a Slot)>,
        table: &mut RecordTable<'a>,
    ) -> Self {
        let mut next_index = 0;
        let changes = changed_slots.map(|(index, slot)| SlotChange {
            skip_count: (index - std::mem::replace(&mut next_index, index + 1)) as u32,
            age_seconds: list.header.signed_at - slot.changed_at,
            entry: slot.entry.as_ref().map(|entry| Entry {
                record: table.insert_record(&entry.record),
                weight: entry.weight,
                first_listed_hour: entry.first_listed_hour,
            }),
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
                    .ok_or(DiffError::OutOfRange)?;
                Arc::new(Body::new(slots))
            }
        };
        if body.hash != self.header.slots_hash || body.slots.len() != self.header.slot_count {
            return Err(DiffError::HashMismatch);
        }
        Ok(SignedList {
            header: self.header,
            signature: self.signature,
            body,
        })
    }

    fn patch_slots(&self, base_slots: &[Slot], records: &[Arc<RelayRecord>]) -> Option<Vec<Slot>> {
        if self.header.slot_count > MAX_RELAYS {
            return None;
        }
        let copy_slot = |index| base_slots.get(index).cloned().unwrap_or_default();
        let mut slots: Vec<Slot> = (0..self.header.slot_count).map(copy_slot).collect();
        let mut remaining_slots = slots.iter_mut();
        for change in &self.changes {
            let slot = remaining_slots.nth(change.skip_count as usize)?;
            slot.changed_at = self.header.signed_at.checked_sub(change.age_seconds)?;
            slot.entry = match &change.entry {
                None => None,
                Some(entry) => Some(Entry {
                    record: records.get(entry.record as usize)?.clone(),
                    weight: entry.weight,
                    first_listed_hour: entry.first_listed_hour,
                }),
            };
        }
        Some(slots)
    }
}
