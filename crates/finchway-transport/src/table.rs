//! A slab whose keys are never valid again once their value is removed.

use std::ops::{Index, IndexMut};

use slab::Slab;

use crate::prefetch::prefetch_value;

/// A slice consists of runs of this many adjacent entries, which the CPU prefetches.
const BLOCK_LENGTH: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    index: u32,
    generation: u32,
}

pub(crate) struct Table<T> {
    entries: Slab<(u32, T)>,
    next_generation: u32,
}

impl<T> Table<T> {
    pub fn new() -> Self {
        Self {
            entries: Slab::new(),
            next_generation: 0,
        }
    }

    /// Returns the key that the next [`Self::insert`] will assign.
    pub fn peek_next_key(&self) -> Key {
        Key {
            index: self.entries.vacant_key() as u32,
            generation: self.next_generation,
        }
    }

    pub fn insert(&mut self, value: T) -> Key {
        let key = self.peek_next_key();
        self.entries.insert((key.generation, value));
        self.next_generation = self.next_generation.wrapping_add(1);
        key
    }

    pub fn get(&self, key: Key) -> Option<&T> {
        let (generation, value) = self.entries.get(key.index as usize)?;
        (*generation == key.generation).then_some(value)
    }

    pub fn get_mut(&mut self, key: Key) -> Option<&mut T> {
        let (generation, value) = self.entries.get_mut(key.index as usize)?;
        (*generation == key.generation).then_some(value)
    }

    pub fn prefetch_entry(&self, key: Key) {
        if let Some(entry) = self.entries.get(key.index as usize) {
            prefetch_value(entry);
        }
    }

    pub fn remove(&mut self, key: Key) -> Option<T> {
        self.get(key)?;
        Some(self.entries.remove(key.index as usize).1)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Key, &T)> {
        self.entries
            .iter()
            .map(|(index, &(generation, ref value))| {
                (
                    Key {
                        index: index as u32,
                        generation,
                    },
                    value,
                )
            })
    }

    /// Releases the capacity above the last entry, once most of the table is vacant.
    pub fn release_capacity(&mut self) {
        if self.len() < self.entries.capacity() / 4 {
            self.entries.shrink_to_fit();
        }
    }

    /// Returns one of `slice_count` disjoint subsets of the keys; consecutive steps cover them all.
    pub fn collect_key_slice(&self, step: usize, slice_count: usize) -> Vec<Key> {
        (step % slice_count..self.entries.capacity().div_ceil(BLOCK_LENGTH))
            .step_by(slice_count)
            .flat_map(|block| block * BLOCK_LENGTH..(block + 1) * BLOCK_LENGTH)
            .filter_map(|index| {
                let &(generation, _) = self.entries.get(index)?;
                Some(Key {
                    index: index as u32,
                    generation,
                })
            })
            .collect()
    }
}

impl<T> Index<Key> for Table<T> {
    type Output = T;

    fn index(&self, key: Key) -> &T {
        self.get(key).expect("the key is live")
    }
}

impl<T> IndexMut<Key> for Table<T> {
    fn index_mut(&mut self, key: Key) -> &mut T {
        self.get_mut(key).expect("the key is live")
    }
}
