//! A slab whose keys are never valid again once their value is removed.
//!
//! An entry is first *closed*: lookups no longer find it, but indexing still does. The engine removes
//! closed entries between events, so a key that was valid at the start of an event stays indexable.
//!
//! An entry that is marked *idle* is left out of most slices, until the next mutable access to it.

use std::{
    marker::PhantomData,
    ops::{Index, IndexMut},
};

use slab::Slab;

use crate::prefetch::prefetch_value;

/// A slice consists of runs of this many adjacent entries, which the CPU prefetches.
const BLOCK_LENGTH: usize = 32;

/// An idle entry is in one of this many of its slices.
const IDLE_PERIOD: usize = 5;

const STALE_KEY: &str = "the key's entry has been removed";

pub type LinkKey = Key<LinkKind>;
pub type ChannelKey = Key<ChannelKind>;
pub(crate) type StreamKey = Key<StreamKind>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LinkKind {}
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ChannelKind {}
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum StreamKind {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key<Kind> {
    index: u32,
    generation: u32,
    kind: PhantomData<Kind>,
}

impl<Kind> Key<Kind> {
    fn new(index: usize, generation: u32) -> Self {
        Self {
            index: index as u32,
            generation,
            kind: PhantomData,
        }
    }
}

/// Names a channel from outside the worker that owns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Address {
    pub worker: usize,
    pub key: ChannelKey,
}

pub(crate) struct Table<Kind, T> {
    entries: Slab<Entry<T>>,
    closed_keys: Vec<Key<Kind>>,
    next_generation: u32,
}

struct Entry<T> {
    generation: u32,
    is_open: bool,
    is_idle: bool,
    value: T,
}

impl<T> Entry<T> {
    fn get_value_mut(&mut self) -> &mut T {
        self.is_idle = false;
        &mut self.value
    }
}

impl<Kind: Copy, T> Table<Kind, T> {
    pub fn new() -> Self {
        Self {
            entries: Slab::new(),
            closed_keys: Vec::new(),
            next_generation: 0,
        }
    }

    /// Returns the key that the next [`Self::insert`] will assign.
    pub fn peek_next_key(&self) -> Key<Kind> {
        Key::new(self.entries.vacant_key(), self.next_generation)
    }

    pub fn insert(&mut self, value: T) -> Key<Kind> {
        let key = self.peek_next_key();
        self.entries.insert(Entry {
            generation: key.generation,
            is_open: true,
            is_idle: false,
            value,
        });
        self.next_generation = self.next_generation.wrapping_add(1);
        key
    }

    pub fn get(&self, key: Key<Kind>) -> Option<&T> {
        let entry = self.entries.get(key.index as usize)?;
        (entry.generation == key.generation && entry.is_open).then_some(&entry.value)
    }

    pub fn get_mut(&mut self, key: Key<Kind>) -> Option<&mut T> {
        let entry = self.entries.get_mut(key.index as usize)?;
        (entry.generation == key.generation && entry.is_open).then(|| entry.get_value_mut())
    }

    pub fn mark_idle(&mut self, key: Key<Kind>) {
        self.entries[key.index as usize].is_idle = true;
    }

    pub fn prefetch_entry(&self, key: Key<Kind>) {
        if let Some(entry) = self.entries.get(key.index as usize) {
            prefetch_value(entry);
        }
    }

    /// Returns the value if it was open.
    pub fn mark_closed(&mut self, key: Key<Kind>) -> Option<&mut T> {
        self.get(key)?;
        self.closed_keys.push(key);
        let entry = &mut self.entries[key.index as usize];
        entry.is_open = false;
        Some(&mut entry.value)
    }

    /// The caller must remove the entry.
    pub fn pop_closed_key(&mut self) -> Option<Key<Kind>> {
        self.closed_keys.pop()
    }

    pub fn remove(&mut self, key: Key<Kind>) -> T {
        let entry = self.entries.remove(key.index as usize);
        assert_eq!(entry.generation, key.generation, "{STALE_KEY}");
        entry.value
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Key<Kind>, &T)> {
        self.entries
            .iter()
            .filter(|(_, entry)| entry.is_open)
            .map(|(index, entry)| (Key::new(index, entry.generation), &entry.value))
    }

    /// Releases the capacity above the last entry, once most of the table is vacant.
    pub fn release_capacity(&mut self) {
        if self.len() < self.entries.capacity() / 4 {
            self.entries.shrink_to_fit();
        }
    }

    /// Returns one of `slice_count` disjoint subsets of the keys; consecutive steps cover them all.
    /// For idle entries that takes [`IDLE_PERIOD`] times as many steps.
    pub fn collect_key_slice(&self, step: usize, slice_count: usize) -> Vec<Key<Kind>> {
        let (slice, capacity) = (step % slice_count, self.entries.capacity());
        let later_indexes = (slice + slice_count..capacity.div_ceil(BLOCK_LENGTH))
            .step_by(slice_count)
            .flat_map(|block| block * BLOCK_LENGTH..(block + 1) * BLOCK_LENGTH);
        // The timers of a small table would otherwise all send their cells in one burst.
        (slice..capacity.min(slice_count * BLOCK_LENGTH))
            .step_by(slice_count)
            .chain(later_indexes)
            .filter_map(|index| {
                let entry = self.entries.get(index)?;
                let is_skipped =
                    entry.is_idle && !(index + step / slice_count).is_multiple_of(IDLE_PERIOD);
                (entry.is_open && !is_skipped).then(|| Key::new(index, entry.generation))
            })
            .collect()
    }
}

impl<Kind, T> Index<Key<Kind>> for Table<Kind, T> {
    type Output = T;

    fn index(&self, key: Key<Kind>) -> &T {
        let entry = &self.entries[key.index as usize];
        assert!(entry.generation == key.generation, "{STALE_KEY}");
        &entry.value
    }
}

impl<Kind, T> IndexMut<Key<Kind>> for Table<Kind, T> {
    fn index_mut(&mut self, key: Key<Kind>) -> &mut T {
        let entry = &mut self.entries[key.index as usize];
        assert!(entry.generation == key.generation, "{STALE_KEY}");
        entry.get_value_mut()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_entry_is_in_fewer_slices_until_it_is_accessed_mutably() {
        let mut table = Table::<StreamKind, u8>::new();
        let keys = [0; 3].map(|value| table.insert(value));
        keys.into_iter().for_each(|key| table.mark_idle(key));
        table[keys[0]] = 1;
        *table.get_mut(keys[1]).unwrap() = table[keys[2]];
        let slices = (0..10 * IDLE_PERIOD).flat_map(|step| table.collect_key_slice(step, 10));
        let slices = Vec::from_iter(slices);
        let counts = keys.map(|key| slices.iter().filter(|&&other| other == key).count());
        assert_eq!(counts, [IDLE_PERIOD, IDLE_PERIOD, 1]);
    }

    #[test]
    fn slices_cover_all_keys_and_divide_even_a_small_table_evenly() {
        for entry_count in [20, 960] {
            let mut table = Table::<StreamKind, ()>::new();
            let expected: Vec<_> = (0..entry_count).map(|_| table.insert(())).collect();
            let slices: Vec<_> = (0..10)
                .map(|step| table.collect_key_slice(step, 10))
                .collect();
            assert!(slices.iter().all(|slice| slice.len() == entry_count / 10));
            let mut keys = slices.concat();
            keys.sort();
            assert_eq!(keys, expected);
        }
    }
}
