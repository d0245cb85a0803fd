//! When exits and endpoints stopped, for clients that had no circuit to them at that time.

use std::{num::NonZero, time::Instant};

use finchway_protocol::reason::ExtendFailure;
use lru::LruCache;
use parking_lot::Mutex;

use super::link_table::NextHop;

const MAX_ENTRIES: NonZero<usize> = NonZero::new(1024).unwrap();

pub struct StopHistory(Mutex<LruCache<NextHop, Instant>>);

impl Default for StopHistory {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_ENTRIES)))
    }
}

impl StopHistory {
    pub fn record_stop(&self, next_hop: NextHop, stopped_at: Instant) {
        self.0.lock().put(next_hop, stopped_at);
    }

    pub fn remove_stop(&self, next_hop: NextHop) {
        self.0.lock().pop(&next_hop);
    }

    /// Turns `NotListening` into `Stopped` if the stop of `next_hop` is recorded.
    pub fn refine_failure(&self, next_hop: NextHop, failure: ExtendFailure) -> ExtendFailure {
        let elapsed = self.0.lock().get(&next_hop).map(Instant::elapsed);
        match (
            failure,
            elapsed.map(|elapsed| elapsed.as_millis().try_into()),
        ) {
            (ExtendFailure::NotListening, Some(Ok(elapsed_millis))) => {
                ExtendFailure::Stopped { elapsed_millis }
            }
            _ => failure,
        }
    }
}
