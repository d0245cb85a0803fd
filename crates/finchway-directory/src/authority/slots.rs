//! Lays out a new list so that it differs from the previous one in as few slots as possible.

use std::collections::BTreeMap;

use crate::{
    NetworkView,
    list::{Entry, SignedList, Slot, TEST_RESULT_FLAG},
    time::{HOUR_SECONDS, UnixTime},
};

/// A listed weight stays until it is off by more than one part in this many. Capacity estimates
/// drift all the time, and each change costs every client a slot in its next diff. A test's result
/// does not drift, and lowers a weight at once.
const WEIGHT_TOLERANCE_DIVISOR: u32 = 8;

/// A lying authority can keep a replaced record in use for at most this long while another is down.
const PREVIOUS_RECORD_LIFETIME_SECONDS: u64 = HOUR_SECONDS;

/// Keeps each relay in its slot of `previous_list`, and puts new relays in the free slots.
pub fn assign_slots(
    previous_list: Option<&SignedList>,
    entries: Vec<Entry>,
    view: &NetworkView,
    signed_at: UnixTime,
) -> Vec<Slot> {
    let previous_slots = previous_list.map_or(&[][..], |list| &list.body.slots);
    let mut unassigned: BTreeMap<_, _> = entries
        .into_iter()
        .map(|entry| (entry.record.identity, entry))
        .collect();
    let kept_entries = previous_slots.iter().map(|slot| {
        let previous = slot.entry.as_ref()?;
        let mut entry = unassigned.remove(&previous.record.identity)?;
        let is_limited = previous.weight > entry.weight && entry.has_flag(TEST_RESULT_FLAG);
        if entry.weight.abs_diff(previous.weight) <= entry.weight / WEIGHT_TOLERANCE_DIVISOR
            && !is_limited
        {
            entry.weight = previous.weight;
        }
        let is_recent_change = entry.record != previous.record
            || signed_at < slot.assigned_at + PREVIOUS_RECORD_LIFETIME_SECONDS;
        let agreed_record = view
            .get_entry(&entry.record.identity)
            .map(Entry::get_listed_record);
        entry.previous_record = agreed_record
            .filter(|record| {
                is_recent_change
                    && **record != entry.record
                    && previous.iter_records().any(|own| own == *record)
            })
            .cloned();
        Some(entry)
    });
    let mut entries: Vec<_> = kept_entries.collect();

    let mut new_entries = unassigned.into_values();
    for free_slot in entries.iter_mut().filter(|entry| entry.is_none()) {
        *free_slot = new_entries.next();
    }
    entries.extend(new_entries.map(Some));
    while entries.pop_if(|entry| entry.is_none()).is_some() {}

    let slots = entries.into_iter().enumerate().map(|(index, entry)| {
        // A later time comes from a clock that has since been corrected.
        let previous_slot = previous_slots
            .get(index)
            .filter(|slot| slot.changed_at <= signed_at);
        let unchanged_slot = previous_slot.filter(|slot| slot.entry == entry);
        let reweighted_slot =
            previous_slot.filter(|slot| omit_weight(&slot.entry) == omit_weight(&entry));
        Slot {
            changed_at: unchanged_slot.map_or(signed_at, |slot| slot.changed_at),
            assigned_at: reweighted_slot.map_or(signed_at, |slot| slot.assigned_at),
            entry,
        }
    });
    slots.collect()
}

fn omit_weight(entry: &Option<Entry>) -> Option<Entry> {
    entry.clone().map(|entry| Entry { weight: 0, ..entry })
}
