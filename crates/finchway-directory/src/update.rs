//! The transfer and storage format of lists: a diff per authority over one table of records.
//!
//! Honest authorities list the same records, so each record is sent, and held in memory, once.

mod records;

use std::sync::Arc;

use finchway_protocol::identity::Identity;
use serde::{Deserialize, Serialize};

use self::records::{TableBuilder, TableRecord};
use crate::{
    NetworkView, RelayRecord,
    codec::{PackedSequence, compute_encoded_size, deserialize_bounded},
    hidden::seeds::Shares,
    list::{Body, Entry, Header, MAX_RELAYS, SIGNATURE_CONTEXT, SignedList, Slot, find_list},
    settings::MAX_AUTHORITIES,
    signed::SignedBytes,
    time::UnixTime,
};

/// A node holds the lists of two sets of authorities while one replaces the other.
const MAX_LISTS: usize = 2 * MAX_AUTHORITIES;
/// With fewer changes, indexing a reference list costs more than it saves.
const MIN_CHANGES_FOR_REFERENCE: usize = 1024;
/// The most that a slot's encoding adds to its entry: two absolute times and a tag.
const MAX_SLOT_OVERHEAD: usize = 21;
/// A small list in which an authority repeats a record is harmless, and still has one vote.
const EXPANSION_SLACK: usize = 64 * 1024;

/// The `signed_at` of each list that a node holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KnownLists(
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_LISTS>")]
    pub  Vec<(Identity, UnixTime)>,
);

impl KnownLists {
    /// Returns the number of slots in the update for `lists`, without building that update.
    pub fn count_changes(&self, lists: &[SignedList]) -> usize {
        self.find_newer_lists(lists)
            .map(|(list, known_at)| find_changed_slots(list, known_at).count())
            .sum()
    }

    fn get_signed_at(&self, list: &SignedList) -> Option<UnixTime> {
        let known = self
            .0
            .iter()
            .find(|(authority, _)| *authority == list.header.authority);
        known.map(|(_, signed_at)| *signed_at)
    }

    /// Returns the list of which the holder has the most recent version, and the time of that version.
    fn find_reference_list<'a>(
        &self,
        lists: &'a [SignedList],
    ) -> Option<(&'a SignedList, UnixTime)> {
        lists
            .iter()
            .filter_map(|list| Some((list, self.get_signed_at(list)?)))
            .filter(|(list, known_at)| *known_at <= list.header.signed_at)
            .max_by_key(|(_, known_at)| *known_at)
    }

    /// Returns each list that the holder lacks, with the `signed_at` of the one that it has instead.
    fn find_newer_lists<'a>(
        &self,
        lists: &'a [SignedList],
    ) -> impl Iterator<Item = (&'a SignedList, Option<UnixTime>)> {
        lists.iter().filter_map(|list| {
            let known_at = self.get_signed_at(list);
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
    /// Names a list that the receiver holds. A receiver that lacks another list then does not
    /// download the same records again.
    reference_authority: Option<Identity>,
    /// Twice `MAX_RELAYS` leaves room for records on which the authorities disagree.
    #[serde(deserialize_with = "deserialize_bounded::<_, _, { 2 * MAX_RELAYS }>")]
    records: Vec<TableRecord>,
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_LISTS>")]
    pub diffs: Vec<ListDiff>,
}

impl Update {
    /// Builds the update that takes a holder of `known` to `lists`.
    pub fn new(lists: &[SignedList], known: &KnownLists) -> Self {
        let mut table = TableBuilder::default();
        let reference = known
            .find_reference_list(lists)
            .filter(|_| known.count_changes(lists) >= MIN_CHANGES_FOR_REFERENCE);
        if let Some((list, known_at)) = reference {
            table.refer_to(list, known_at);
        }
        let diffs = known
            .find_newer_lists(lists)
            .filter_map(|(list, known_at)| ListDiff::new(list, known_at, &mut table));
        Self {
            diffs: diffs.collect(),
            reference_authority: reference.map(|(list, _)| list.header.authority),
            records: table.records,
        }
    }

    /// Returns the table of records, sharing memory with those in `view`. It ends early if
    /// `held_lists` lack a record, and a diff that needs the remainder then fails.
    pub fn resolve_records(&self, held_lists: &[SignedList], view: &NetworkView) -> RecordTable {
        let reference = self
            .reference_authority
            .and_then(|authority| find_list(held_lists, &authority));
        let reference_slots = reference.map_or(&[][..], |list| &list.body.slots);
        let records = self
            .records
            .iter()
            .map_while(|record| record.resolve_in(reference_slots));
        let records = records.map(|record| {
            view.get_relay(&record.identity)
                .filter(|shared| *shared == record)
                .unwrap_or(record)
                .clone()
        });
        RecordTable {
            records: records.collect(),
            source_size: compute_encoded_size(&self.records)
                + reference.map_or(0, |list| list.body.encoded_size),
        }
    }
}

pub struct RecordTable {
    pub records: Vec<Arc<RelayRecord>>,
    /// An upper bound on the encoded size of the records, if each is counted once.
    source_size: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDiff {
    signed_header: SignedBytes,
    changes: PackedSequence<SlotChange, MAX_RELAYS>,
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
        table: &mut TableBuilder<'a>,
    ) -> Option<Self> {
        let signed_header = list.signed_header.clone()?;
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
                    entry: slot.entry.as_ref().and_then(|entry| {
                        entry.map_records(|record| Some(table.insert_record(record)))
                    }),
                },
            },
        });
        let mut diff = Self {
            signed_header,
            changes: PackedSequence::default(),
        };
        diff.changes.extend(changes);
        Some(diff)
    }

    /// Returns the header without verifying its signature.
    pub fn decode_header(&self) -> Option<Header> {
        self.signed_header.decode_unverified().ok()
    }

    /// Applies the diff to `base` and verifies the result against the authority's signature.
    pub fn apply_to(
        self,
        base: Option<&SignedList>,
        table: &RecordTable,
    ) -> Result<SignedList, DiffError> {
        let header = self
            .decode_header()
            .filter(|header| {
                self.signed_header
                    .is_signed_by(SIGNATURE_CONTEXT, &header.authority)
            })
            .ok_or(DiffError::InvalidSignature)?;
        let body = match base {
            Some(base) if base.body.hash == header.slots_hash => base.body.clone(),
            _ => {
                let body = self.patch_body(base.map(|base| &*base.body), table);
                Arc::new(body.ok_or(DiffError::Mismatch)?)
            }
        };
        if body.hash != header.slots_hash || body.slots.len() != header.slot_count {
            return Err(DiffError::Mismatch);
        }
        let shares = self.signed_header.decode_unverified::<(Header, Shares)>();
        Ok(SignedList {
            header,
            shares: Arc::new(shares.map(|(_, shares)| shares).unwrap_or_default()),
            signed_header: Some(self.signed_header),
            body,
        })
    }

    /// A list has each record once, so it is no larger than its sources. A diff that refers to a
    /// record repeatedly could otherwise expand to gigabytes.
    pub fn patch_body(&self, base: Option<&Body>, table: &RecordTable) -> Option<Body> {
        let slots = self.patch_slots(base.map_or(&[], |base| &base.slots), &table.records)?;
        let max_size = base.map_or(0, |base| base.encoded_size)
            + table.source_size
            + compute_encoded_size(&self.changes)
            + MAX_SLOT_OVERHEAD * slots.len()
            + EXPANSION_SLACK;
        Body::with_max_size(slots, max_size)
    }

    fn patch_slots(&self, base_slots: &[Slot], records: &[Arc<RelayRecord>]) -> Option<Vec<Slot>> {
        let header = self.decode_header()?;
        if header.slot_count > MAX_RELAYS {
            return None;
        }
        let copy_slot = |index| base_slots.get(index).cloned().unwrap_or_default();
        let mut slots: Vec<Slot> = (0..header.slot_count).map(copy_slot).collect();
        let mut remaining_slots = slots.iter_mut();
        for change in self.changes.iter_elements() {
            let slot = remaining_slots.nth(change.skip_count as usize)?;
            slot.changed_at = header.signed_at.checked_sub(change.age_seconds)?;
            match &change.content {
                ChangedContent::Weight(weight) => slot.entry.as_mut()?.weight = *weight,
                ChangedContent::Entry {
                    assigned_seconds,
                    entry,
                } => {
                    slot.assigned_at = slot.changed_at.checked_sub(*assigned_seconds)?;
                    slot.entry = match entry {
                        None => None,
                        Some(entry) => {
                            Some(entry.map_records(|index| records.get(*index as usize).cloned())?)
                        }
                    };
                }
            }
        }
        // Other times have no encoding, so this node could not pass the list on.
        let is_ordered =
            |slot: &Slot| (slot.assigned_at..=header.signed_at).contains(&slot.changed_at);
        slots.iter().all(is_ordered).then_some(slots)
    }
}
