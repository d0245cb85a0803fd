//! Finds the destinations that leave handshakes unanswered.
//!
//! Pending connections release their windows' reservations, but a host that returns may use all of
//! those windows at once. So further connections to it get the least window.

use std::{
    net::SocketAddr,
    num::NonZero,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use lru::LruCache;
use parking_lot::Mutex;

const SILENCE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_DESTINATIONS: NonZero<usize> = NonZero::new(4096).unwrap();

/// When each destination's oldest unanswered handshake started.
pub struct PendingHandshakes(Mutex<LruCache<SocketAddr, Weak<Instant>>>);

/// Counts as pending until it is dropped.
pub struct Handshake(Arc<Instant>);

impl PendingHandshakes {
    pub fn new() -> Self {
        Self(LruCache::new(MAX_DESTINATIONS).into())
    }

    pub fn start_handshake(&self, destination: SocketAddr, now: Instant) -> Handshake {
        let mut times = self.0.lock();
        let started_at =
            (times.get(&destination).and_then(Weak::upgrade)).unwrap_or_else(|| Arc::new(now));
        times.put(destination, Arc::downgrade(&started_at));
        Handshake(started_at)
    }

    pub fn record_success(&self, destination: SocketAddr) {
        self.0.lock().pop(&destination);
    }
}

impl Handshake {
    pub fn is_destination_silent(&self, now: Instant) -> bool {
        now - *self.0 >= SILENCE_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_destination_is_silent_only_while_an_old_handshake_is_pending_and_none_succeeds() {
        let (handshakes, now) = (PendingHandshakes::new(), Instant::now());
        let destination = ([192, 0, 2, 1], 80).into();
        let is_silent = |time| {
            handshakes
                .start_handshake(destination, time)
                .is_destination_silent(time)
        };
        let handshake = handshakes.start_handshake(destination, now);
        assert!(!is_silent(now) && is_silent(now + SILENCE_TIMEOUT));
        drop(handshake);
        assert!(!is_silent(now + SILENCE_TIMEOUT));
        let _handshake = handshakes.start_handshake(destination, now);
        handshakes.record_success(destination);
        assert!(!is_silent(now + SILENCE_TIMEOUT));
    }
}
