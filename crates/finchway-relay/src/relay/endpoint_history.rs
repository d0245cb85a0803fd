//! The addresses at which this exit has reached endpoints.

use std::{net::SocketAddr, num::NonZero};

use finchway_protocol::identity::Identity;
use lru::LruCache;
use parking_lot::Mutex;

const MAX_ENTRIES: NonZero<usize> = NonZero::new(4096).unwrap();

pub struct EndpointHistory(Mutex<LruCache<(Identity, SocketAddr), ()>>);

impl Default for EndpointHistory {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_ENTRIES)))
    }
}

impl EndpointHistory {
    pub fn record_link(&self, endpoint: Identity, address: SocketAddr) {
        self.0.lock().put((endpoint, address), ());
    }

    /// Returns whether `endpoint` has accepted a link at one of `addresses`.
    pub fn has_reached(&self, endpoint: Identity, addresses: &[SocketAddr]) -> bool {
        let entries = self.0.lock();
        addresses
            .iter()
            .any(|&address| entries.contains(&(endpoint, address)))
    }
}
