//! The pool's paths, the isolation keys that map to them, and the rate at which new keys arrive.

use std::{
    collections::{HashMap, VecDeque},
    ops::{Index, IndexMut},
    time::{Duration, Instant},
};

use finchway_scheduler::{RateMeter, TokenBucket};

use super::{event::IsolationKey, group::PathId};
use crate::policy::Path;

/// Bounds for how long an exit can link the streams of one isolation key.
const PATH_LIFETIME: Duration = Duration::from_mins(10);
/// Beyond this the oldest path expires early.
const MAX_PATH_COUNT: usize = 16_384;

const PATH_DEMAND_TIME_CONSTANT: Duration = Duration::from_secs(4);
/// The new paths that count as demand: per second, and at once. That rate earns the most spares.
const MAX_PATH_DEMAND_RATE: f64 = 20.0;
const MAX_PATH_DEMAND_BURST: f64 = 6.0;

pub struct PathTable {
    entries: HashMap<PathId, PathEntry>,
    /// The paths that take new streams.
    ids: HashMap<IsolationKey, PathId>,
    /// The keys of `ids`, and when each one's path expires, in that order.
    expiries: VecDeque<(Instant, IsolationKey)>,
    demand: RateMeter,
    demand_limit: TokenBucket,
}

struct PathEntry {
    path: Path,
    has_key: bool,
}

impl PathTable {
    pub fn new(now: Instant) -> Self {
        Self {
            entries: HashMap::new(),
            ids: HashMap::new(),
            expiries: VecDeque::new(),
            demand: RateMeter::new(PATH_DEMAND_TIME_CONSTANT, now),
            demand_limit: TokenBucket::new(MAX_PATH_DEMAND_RATE, MAX_PATH_DEMAND_BURST, now),
        }
    }

    pub fn insert(&mut self, id: PathId, path: Path) {
        let has_key = false;
        self.entries.insert(id, PathEntry { path, has_key });
    }

    pub fn contains(&self, id: PathId) -> bool {
        self.entries.contains_key(&id)
    }

    pub fn remove_if_keyless(&mut self, id: PathId) {
        if !self.entries[&id].has_key {
            self.entries.remove(&id);
        }
    }

    pub fn find_path(&self, key: &IsolationKey) -> Option<PathId> {
        self.ids.get(key).copied()
    }

    /// Makes the path `id` take the new streams of `key`, until it expires.
    pub fn assign_key(&mut self, id: PathId, key: IsolationKey, now: Instant) {
        self.get_entry_mut(id).has_key = true;
        self.ids.insert(key.clone(), id);
        self.expiries.push_back((now + PATH_LIFETIME, key));
        // Spares come too late for a burst, and would take the slots for which other clients' streams wait.
        if self.demand_limit.try_charge_tokens(1.0, now) {
            self.demand.record_amount(1.0, now);
        }
    }

    /// Returns the path of the oldest key.
    pub fn get_oldest(&self) -> Option<PathId> {
        self.find_path(&self.expiries.front()?.1)
    }

    /// Returns the path of the oldest key, if it has expired.
    pub fn get_expired(&self, now: Instant) -> Option<PathId> {
        let (expiry_time, _) = self.expiries.front()?;
        self.get_oldest()
            .filter(|_| *expiry_time <= now || self.expiries.len() > MAX_PATH_COUNT)
    }

    pub fn remove_oldest_key(&mut self) {
        let key = self.expiries.pop_front().map(|(_, key)| key);
        if let Some(id) = key.and_then(|key| self.ids.remove(&key)) {
            self.get_entry_mut(id).has_key = false;
        }
    }

    /// Returns the number of new keys per second.
    pub fn get_demand(&self, now: Instant) -> f64 {
        self.demand.get_rate(now)
    }

    pub fn reset_demand(&mut self, now: Instant) {
        self.demand.record_amount(-self.demand.get_sum(now), now);
    }

    fn get_entry_mut(&mut self, id: PathId) -> &mut PathEntry {
        (self.entries.get_mut(&id)).expect("a path outlives its key and groups")
    }
}

impl Index<PathId> for PathTable {
    type Output = Path;

    fn index(&self, id: PathId) -> &Path {
        &self.entries[&id].path
    }
}

impl IndexMut<PathId> for PathTable {
    fn index_mut(&mut self, id: PathId) -> &mut Path {
        &mut self.get_entry_mut(id).path
    }
}
