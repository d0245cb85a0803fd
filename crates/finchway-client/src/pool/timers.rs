//! Deadlines, at most one per key.

use std::{
    collections::{BTreeSet, HashMap},
    hash::Hash,
    time::Instant,
};

pub struct Timers<K> {
    deadlines: HashMap<K, Instant>,
    queue: BTreeSet<(Instant, K)>,
}

impl<K: Copy + Hash + Ord> Timers<K> {
    pub fn new() -> Self {
        Self {
            deadlines: HashMap::new(),
            queue: BTreeSet::new(),
        }
    }

    /// Replaces the deadline of `key`, or removes it if `deadline` is `None`.
    pub fn set_deadline(&mut self, key: K, deadline: Option<Instant>) {
        if let Some(previous) = self.deadlines.remove(&key) {
            self.queue.remove(&(previous, key));
        }
        if let Some(deadline) = deadline {
            self.deadlines.insert(key, deadline);
            self.queue.insert((deadline, key));
        }
    }

    pub fn has_deadline(&self, key: K) -> bool {
        self.deadlines.contains_key(&key)
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.queue.first().map(|(deadline, _)| *deadline)
    }

    pub fn pop_expired(&mut self, now: Instant) -> Option<K> {
        let &(_, key) = self
            .queue
            .first()
            .filter(|(deadline, _)| *deadline <= now)?;
        self.set_deadline(key, None);
        Some(key)
    }
}
