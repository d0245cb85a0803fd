//! Limits how many different relays take one position within a period.

use std::{collections::VecDeque, time::Duration};

use finchway_protocol::identity::Identity;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Each new relay next to a vanguard is a chance for its operator to learn that vanguard.
#[derive(Default)]
pub struct RecentRelays<const MAX_COUNT: usize, const PERIOD_MINUTES: u64>(
    /// Oldest first.
    Mutex<VecDeque<(Instant, Identity)>>,
);

impl<const MAX_COUNT: usize, const PERIOD_MINUTES: u64> RecentRelays<MAX_COUNT, PERIOD_MINUTES> {
    pub fn permits_relay(&self, relay: Identity) -> bool {
        let mut relays = self.0.lock();
        relays.retain(|(time, _)| time.elapsed() < Duration::from_mins(PERIOD_MINUTES));
        relays.len() < MAX_COUNT || relays.iter().any(|(_, recent)| *recent == relay)
    }

    pub fn record_relay(&self, relay: Identity) {
        let mut relays = self.0.lock();
        if relays.iter().all(|(_, recent)| *recent != relay) {
            relays.push_back((Instant::now(), relay));
        }
    }
}
