//! The bookkeeping of open circuits: which are spare, who may share each, and when it is closed.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    hash::Hash,
    time::Duration,
};

use finchway_transport::MAX_STREAMS_PER_CIRCUIT;
use tokio::time::Instant;

use crate::status::CircuitState;

const MIN_SPARE_COUNT: usize = 2;
const MAX_SPARE_COUNT: usize = 32;
/// Demand is the number of circuits that new streams took, decayed with this half-life.
const DEMAND_HALF_LIFE: Duration = Duration::from_secs(3);
/// At a steady demand the spares then last about two seconds, which covers a slow build.
const SPARES_PER_DEMAND: f64 = 0.5;

/// Bounds for how long an exit can link a user's streams to one destination.
const MAX_SHARING_AGE: Duration = Duration::from_secs(600);
/// The far end may still count streams that have closed here.
const MAX_SHARING_STREAMS: usize = MAX_STREAMS_PER_CIRCUIT / 2;

/// An idle circuit occupies capacity at three relays, and most isolation keys never recur.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_IDLE_COUNT: usize = 32;

/// Circuits of type `C`, shared among streams with equal keys of type `K`.
pub struct Pool<K, C> {
    entries: BTreeMap<u64, Entry<K, C>>,
    /// The circuits that are not retired. Spares have no key.
    ids_by_key: HashMap<Option<K>, BTreeSet<u64>>,
    /// The circuits that have had streams and have none now, least recently used first.
    idle_ids: BTreeSet<(Instant, u64)>,
    next_id: u64,
    demand: f64,
    demand_time: Instant,
}

pub struct Entry<K, C> {
    pub circuit: C,
    pub stream_count: usize,
    pub inserted_at: Instant,
    key: Option<K>,
    released_at: Instant,
    is_bulk: bool,
    is_retired: bool,
}

impl<K: Clone + Eq + Hash, C> Pool<K, C> {
    pub fn new(now: Instant) -> Self {
        Self {
            entries: BTreeMap::new(),
            ids_by_key: HashMap::new(),
            idle_ids: BTreeSet::new(),
            next_id: 0,
            demand: 0.0,
            demand_time: now,
        }
    }

    /// Adds a spare or, with a `key`, a circuit that has one stream. `create_circuit` gets its ID.
    pub fn insert_circuit(
        &mut self,
        key: Option<K>,
        now: Instant,
        create_circuit: impl FnOnce(u64) -> C,
    ) -> u64 {
        self.next_id += 1;
        let id = self.next_id;
        self.ids_by_key.entry(key.clone()).or_default().insert(id);
        let entry = Entry {
            circuit: create_circuit(id),
            stream_count: key.is_some().into(),
            inserted_at: now,
            key,
            released_at: now,
            is_bulk: false,
            is_retired: false,
        };
        self.entries.insert(id, entry);
        id
    }

    pub fn remove_circuit(&mut self, id: u64) -> Option<C> {
        let entry = self.entries.remove(&id)?;
        self.idle_ids.remove(&(entry.released_at, id));
        self.remove_from_index(&entry.key, id);
        Some(entry.circuit)
    }

    /// Removes the oldest spare that `is_suitable`.
    pub fn take_spare(&mut self, is_suitable: impl Fn(&C) -> bool) -> Option<C> {
        let id = self.find_id(&None, |entry| is_suitable(&entry.circuit))?;
        self.remove_circuit(id)
    }

    /// Adds a stream to a circuit of `key` that `is_suitable`.
    pub fn add_stream(
        &mut self,
        key: &K,
        now: Instant,
        is_suitable: impl Fn(&C) -> bool,
    ) -> Option<(u64, &C)> {
        let id = self.find_id(&Some(key.clone()), |entry| {
            !entry.is_bulk
                && entry.stream_count < MAX_SHARING_STREAMS
                && now - entry.inserted_at < MAX_SHARING_AGE
                && is_suitable(&entry.circuit)
        })?;
        let entry = self.entries.get_mut(&id)?;
        entry.stream_count += 1;
        self.idle_ids.remove(&(entry.released_at, id));
        Some((id, &entry.circuit))
    }

    pub fn remove_stream(&mut self, id: u64, now: Instant) {
        let Some(entry) = self.entries.get_mut(&id) else {
            return;
        };
        entry.stream_count -= 1;
        if entry.stream_count > 0 {
            return;
        }
        if entry.is_retired {
            self.remove_circuit(id);
            return;
        }
        (entry.is_bulk, entry.released_at) = (false, now);
        self.idle_ids.insert((now, id));
        self.remove_expired_idle(now);
    }

    /// Reserves the circuit for its only stream. Returns `false` if it has several.
    pub fn reserve_for_bulk(&mut self, id: u64) -> bool {
        self.entries.get_mut(&id).is_none_or(|entry| {
            entry.is_bulk = entry.stream_count == 1;
            entry.is_bulk
        })
    }

    /// Gives the circuit no new stream, and removes it once it has none.
    pub fn retire_circuit(&mut self, id: u64) {
        match self.entries.get_mut(&id) {
            Some(entry) if entry.stream_count > 0 => {
                entry.is_retired = true;
                let key = entry.key.clone();
                self.remove_from_index(&key, id);
            }
            _ => drop(self.remove_circuit(id)),
        }
    }

    pub fn retire_circuits(&mut self, is_obsolete: impl Fn(&Entry<K, C>) -> bool) {
        let ids: Vec<_> = self
            .iter_entries()
            .filter_map(|(id, entry)| is_obsolete(entry).then_some(id))
            .collect();
        ids.into_iter().for_each(|id| self.retire_circuit(id));
    }

    /// Frees capacity at a relay that has refused a circuit: removes the idle circuits that
    /// `uses_relay`, and keeps no more than the minimum of spares.
    pub fn shed_idle_circuits(&mut self, uses_relay: impl Fn(&C) -> bool) {
        self.demand = 0.0;
        for (_, id) in self.idle_ids.clone() {
            if uses_relay(&self.entries[&id].circuit) {
                self.remove_circuit(id);
            }
        }
    }

    pub fn record_demand(&mut self, now: Instant) {
        (self.demand, self.demand_time) = (self.get_demand(now) + 1.0, now);
    }

    pub fn count_missing_spares(&self, now: Instant) -> usize {
        self.get_spare_target(now)
            .saturating_sub(self.count_spares())
    }

    /// Removes idle circuits past their timeout, and one spare if it is surplus or old.
    pub fn remove_expired(&mut self, now: Instant) {
        self.remove_expired_idle(now);
        let has_surplus = self.count_spares() > self.get_spare_target(now);
        if let Some(id) = self.find_id(&None, |entry| {
            has_surplus || now - entry.inserted_at > MAX_SHARING_AGE
        }) {
            self.remove_circuit(id);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (u64, &Entry<K, C>)> {
        self.entries.iter().map(|(id, entry)| (*id, entry))
    }

    fn remove_expired_idle(&mut self, now: Instant) {
        while let Some(&(released_at, id)) = self.idle_ids.first()
            && (self.idle_ids.len() > MAX_IDLE_COUNT || now - released_at >= IDLE_TIMEOUT)
        {
            self.remove_circuit(id);
        }
    }

    fn find_id(&self, key: &Option<K>, is_match: impl Fn(&Entry<K, C>) -> bool) -> Option<u64> {
        self.ids_by_key
            .get(key)?
            .iter()
            .copied()
            .find(|id| is_match(&self.entries[id]))
    }

    fn remove_from_index(&mut self, key: &Option<K>, id: u64) {
        if let Some(ids) = self.ids_by_key.get_mut(key)
            && ids.remove(&id)
            && ids.is_empty()
        {
            self.ids_by_key.remove(key);
        }
    }

    fn count_spares(&self) -> usize {
        self.ids_by_key.get(&None).map_or(0, BTreeSet::len)
    }

    fn get_spare_target(&self, now: Instant) -> usize {
        (MIN_SPARE_COUNT + (SPARES_PER_DEMAND * self.get_demand(now)) as usize).min(MAX_SPARE_COUNT)
    }

    fn get_demand(&self, now: Instant) -> f64 {
        self.demand * (-(now - self.demand_time).div_duration_f64(DEMAND_HALF_LIFE)).exp2()
    }
}

impl<K, C> Entry<K, C> {
    pub fn get_state(&self) -> CircuitState {
        match self {
            Self { key: None, .. } => CircuitState::Spare,
            Self {
                is_retired: true, ..
            } => CircuitState::Retired,
            Self { is_bulk: true, .. } => CircuitState::Bulk,
            Self {
                stream_count: 0, ..
            } => CircuitState::Idle,
            _ => CircuitState::Active,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type TestPool = Pool<&'static str, ()>;

    /// Returns a pool with one circuit of the key "first", which has one stream.
    fn create_pool() -> (TestPool, u64, Instant) {
        let now = Instant::now();
        let mut pool = Pool::new(now);
        let id = pool.insert_circuit(Some("first"), now, drop);
        (pool, id, now)
    }

    fn add_stream(pool: &mut TestPool, key: &'static str, now: Instant) -> Option<u64> {
        pool.add_stream(&key, now, |()| true).map(|(id, ())| id)
    }

    #[test]
    fn used_circuit_never_serves_another_key() {
        let (mut pool, id, now) = create_pool();
        pool.remove_stream(id, now);
        assert_eq!(add_stream(&mut pool, "second", now), None);
        assert_eq!(pool.take_spare(|()| true), None);
        assert_eq!(add_stream(&mut pool, "first", now), Some(id));
    }

    #[test]
    fn sharing_is_bounded_by_age_and_stream_count() {
        let (mut pool, _, now) = create_pool();
        assert_eq!(add_stream(&mut pool, "first", now + MAX_SHARING_AGE), None);
        let added_count = std::iter::from_fn(|| add_stream(&mut pool, "first", now)).count();
        assert_eq!(1 + added_count, MAX_SHARING_STREAMS);
    }

    #[test]
    fn bulk_stream_has_its_circuit_alone_until_it_ends() {
        let (mut pool, id, now) = create_pool();
        add_stream(&mut pool, "first", now);
        assert!(!pool.reserve_for_bulk(id));
        pool.remove_stream(id, now);
        assert!(pool.reserve_for_bulk(id));
        assert_eq!(add_stream(&mut pool, "first", now), None);
        pool.remove_stream(id, now);
        assert_eq!(add_stream(&mut pool, "first", now), Some(id));
    }

    #[test]
    fn retired_circuit_closes_with_its_last_stream() {
        let (mut pool, id, now) = create_pool();
        pool.retire_circuit(id);
        assert_eq!(add_stream(&mut pool, "first", now), None);
        assert!(!pool.is_empty());
        pool.remove_stream(id, now);
        assert!(pool.is_empty() && pool.ids_by_key.is_empty());
    }

    #[test]
    fn idle_circuits_are_bounded_and_active_ones_never_expire() {
        let (mut pool, active_id, now) = create_pool();
        for _ in 0..2 * MAX_IDLE_COUNT {
            let id = pool.insert_circuit(Some("second"), now, drop);
            pool.remove_stream(id, now);
        }
        assert_eq!(pool.entries.len(), 1 + MAX_IDLE_COUNT);
        pool.remove_expired(now + 2 * MAX_SHARING_AGE);
        assert!(pool.entries.keys().eq([&active_id]));
    }

    #[test]
    fn spare_target_follows_demand() {
        let (mut pool, _, now) = create_pool();
        (0..20).for_each(|_| pool.record_demand(now));
        assert_eq!(pool.count_missing_spares(now), MIN_SPARE_COUNT + 10);
        (0..1000).for_each(|_| pool.record_demand(now));
        assert_eq!(pool.count_missing_spares(now), MAX_SPARE_COUNT);
        assert_eq!(
            pool.count_missing_spares(now + 10 * DEMAND_HALF_LIFE),
            MIN_SPARE_COUNT
        );
    }
}
