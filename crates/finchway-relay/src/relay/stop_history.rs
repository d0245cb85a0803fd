//! When exits and endpoints stopped, according to their monitor connections.

use std::{net::SocketAddr, num::NonZero, time::Instant};

use finchway_protocol::reason::ExtendFailure;
use lru::LruCache;
use parking_lot::Mutex;

use super::link_table::NextHop;

const MAX_ENTRIES: NonZero<usize> = NonZero::new(1024).unwrap();

pub struct StopHistory {
    stops: Mutex<LruCache<NextHop, (SocketAddr, Instant)>>,
}

impl Default for StopHistory {
    fn default() -> Self {
        Self {
            stops: Mutex::new(LruCache::new(MAX_ENTRIES)),
        }
    }
}

impl StopHistory {
    /// `address` is the one that carried the link.
    pub fn record_stop(&self, next_hop: NextHop, address: SocketAddr, stopped_at: Instant) {
        self.stops.lock().put(next_hop, (address, stopped_at));
    }

    pub fn get_address(&self, next_hop: NextHop) -> Option<SocketAddr> {
        self.stops
            .lock()
            .get(&next_hop)
            .map(|(address, _)| *address)
    }

    pub fn remove_stop(&self, next_hop: NextHop) {
        self.stops.lock().pop(&next_hop);
    }

    /// Turns a closed port, or a relay's successor, into `Stopped` if the stop of `next_hop` is recorded.
    pub fn refine_failure(&self, next_hop: NextHop, failure: ExtendFailure) -> ExtendFailure {
        let elapsed = self
            .stops
            .lock()
            .get(&next_hop)
            .map(|(_, time)| time.elapsed());
        let shows_absence = matches!(
            (failure, next_hop),
            (ExtendFailure::NotListening, _) | (ExtendFailure::WrongIdentity, NextHop::Relay(_))
        );
        match elapsed.map(|elapsed| elapsed.as_millis().try_into()) {
            Some(Ok(elapsed_millis)) if shows_absence => ExtendFailure::Stopped { elapsed_millis },
            _ => failure,
        }
    }
}
