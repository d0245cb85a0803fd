//! An ordered set whose first few items need no allocation.

use std::collections::BTreeSet;

/// Most of a busy relay's links have a control flow and at most two ready circuits.
const INLINE_COUNT: usize = 3;

/// Saves the cache misses of a tree's root. Items are inline in the order of their insertion, not by value.
#[derive(Debug)]
pub(super) struct SmallSet<T> {
    inline_items: [Option<T>; INLINE_COUNT],
    other_items: BTreeSet<T>,
}

impl<T: Copy> Default for SmallSet<T> {
    fn default() -> Self {
        Self {
            inline_items: [None; INLINE_COUNT],
            other_items: BTreeSet::new(),
        }
    }
}

impl<T: Copy + Ord> SmallSet<T> {
    /// `item` must not be in the set.
    pub fn insert(&mut self, item: T) {
        match self.inline_items.iter_mut().find(|slot| slot.is_none()) {
            Some(slot) => *slot = Some(item),
            None => _ = self.other_items.insert(item),
        }
    }

    pub fn remove(&mut self, item: T) {
        match (self.inline_items.iter_mut()).find(|slot| **slot == Some(item)) {
            Some(slot) => *slot = None,
            None => _ = self.other_items.remove(&item),
        }
    }

    /// Returns the least item that is at least `min_item`.
    pub fn find_first_from(&self, min_item: T) -> Option<T> {
        let mut first = match self.other_items.is_empty() {
            true => None,
            false => self.other_items.range(min_item..).next().copied(),
        };
        for &item in self.inline_items.iter().flatten() {
            if item >= min_item && first.is_none_or(|first| item < first) {
                first = Some(item);
            }
        }
        first
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn set_agrees_with_a_tree(steps in prop::collection::vec((0..8u8, 0..9u8), 0..100)) {
            let (mut set, mut expected) = (SmallSet::default(), BTreeSet::new());
            for (item, min_item) in steps {
                if expected.insert(item) {
                    set.insert(item);
                } else {
                    expected.remove(&item);
                    set.remove(item);
                }
                let expected_item = expected.range(min_item..).next().copied();
                prop_assert_eq!(set.find_first_from(min_item), expected_item);
            }
        }
    }
}
