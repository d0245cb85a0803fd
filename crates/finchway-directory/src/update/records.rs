//! The table of records that the diffs of one update refer to.

use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::{
    RelayRecord,
    list::{SignedList, Slot},
    time::UnixTime,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TableRecord {
    Inline(Arc<RelayRecord>),
    /// The record in this slot of the receiver's copy of the update's reference list.
    Held {
        slot_index: u32,
    },
}

impl TableRecord {
    pub fn resolve_in<'a>(&'a self, reference_slots: &'a [Slot]) -> Option<&'a Arc<RelayRecord>> {
        match self {
            Self::Inline(record) => Some(record),
            Self::Held { slot_index } => Some(
                &reference_slots
                    .get(*slot_index as usize)?
                    .entry
                    .as_ref()?
                    .record,
            ),
        }
    }
}

#[derive(Default)]
pub struct TableBuilder<'a> {
    pub records: Vec<TableRecord>,
    table_indexes: HashMap<&'a RelayRecord, u32>,
    held_slot_indexes: HashMap<&'a RelayRecord, u32>,
}

impl<'a> TableBuilder<'a> {
    /// Omits the records that `list` already had in its version of `known_at`.
    pub fn refer_to(&mut self, list: &'a SignedList, known_at: UnixTime) {
        let held_slots = list
            .body
            .slots
            .iter()
            .zip(0..)
            .filter(|(slot, _)| slot.assigned_at <= known_at);
        let records =
            held_slots.filter_map(|(slot, index)| Some((&*slot.entry.as_ref()?.record, index)));
        self.held_slot_indexes = records.collect();
    }

    /// Returns the index of `record` in the table.
    pub fn insert_record(&mut self, record: &'a Arc<RelayRecord>) -> u32 {
        *self.table_indexes.entry(record).or_insert_with(|| {
            self.records
                .push(match self.held_slot_indexes.get(&**record) {
                    Some(&slot_index) => TableRecord::Held { slot_index },
                    None => TableRecord::Inline(record.clone()),
                });
            self.records.len() as u32 - 1
        })
    }
}
