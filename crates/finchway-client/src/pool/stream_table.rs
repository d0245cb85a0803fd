//! The pool's streams, and how many of them each circuit carries.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    ops::{Index, IndexMut},
    time::Instant,
};

use super::{
    event::{CircuitId, StreamId},
    stream::Stream,
};

#[derive(Default)]
pub struct StreamTable {
    /// Sorted, so that a seed determines the order of effects.
    streams: BTreeMap<StreamId, Stream>,
    /// Includes the streams that wait on a circuit until their new group has one.
    attached_counts: HashMap<CircuitId, usize>,
}

impl StreamTable {
    pub fn insert(&mut self, id: StreamId, stream: Stream) {
        self.streams.insert(id, stream);
    }

    pub fn remove(&mut self, id: StreamId) {
        let stream = self.streams.remove(&id);
        self.decrement_count(stream.and_then(|stream| stream.get_circuit_id()));
    }

    pub fn get(&self, id: StreamId) -> Option<&Stream> {
        self.streams.get(&id)
    }

    pub fn get_mut(&mut self, id: StreamId) -> Option<&mut Stream> {
        self.streams.get_mut(&id)
    }

    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Stream> {
        self.streams.values_mut()
    }

    pub fn list_ids(&self, predicate: impl Fn(&Stream) -> bool) -> Vec<StreamId> {
        let streams = self.streams.iter();
        (streams.filter_map(|(id, stream)| predicate(stream).then_some(*id))).collect()
    }

    pub fn count_attached(&self, circuit_id: CircuitId) -> usize {
        self.attached_counts.get(&circuit_id).copied().unwrap_or(0)
    }

    pub fn attach_stream(&mut self, id: StreamId, circuit_id: CircuitId, now: Instant) {
        let previous_id = self[id].attach_to(circuit_id, now);
        *self.attached_counts.entry(circuit_id).or_default() += 1;
        self.decrement_count(previous_id);
    }

    /// See [`Stream::detach`].
    pub fn detach_stream(&mut self, id: StreamId, is_pinned: bool, now: Instant) {
        let previous_id = self[id].detach(is_pinned, now);
        self.decrement_count(previous_id);
    }

    fn decrement_count(&mut self, circuit_id: Option<CircuitId>) {
        if let Some(Entry::Occupied(mut entry)) =
            circuit_id.map(|id| self.attached_counts.entry(id))
        {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

impl Index<StreamId> for StreamTable {
    type Output = Stream;

    fn index(&self, id: StreamId) -> &Stream {
        &self.streams[&id]
    }
}

impl IndexMut<StreamId> for StreamTable {
    fn index_mut(&mut self, id: StreamId) -> &mut Stream {
        self.get_mut(id)
            .expect("a finished stream has no group and no timer")
    }
}
