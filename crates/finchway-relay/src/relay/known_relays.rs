//! The relays with which this one exchanges circuits: those listed now or recently.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_directory::{NetworkView, RelayRecord};
use finchway_protocol::identity::Identity;
use parking_lot::RwLock;

/// Clients' lists lag behind a relay's, and a stream must be able to resume at an exit that missed
/// a reachability test.
const DELISTING_GRACE_PERIOD: Duration = Duration::from_secs(3600);

/// The data-path thread reads this, so the write lock is held only to swap snapshots.
pub struct KnownRelays(RwLock<Arc<Snapshot>>);

struct Snapshot {
    view: Arc<NetworkView>,
    /// Each record with the end of its grace period.
    delisted: HashMap<Identity, (Arc<RelayRecord>, Instant)>,
}

impl KnownRelays {
    pub fn new(view: Arc<NetworkView>) -> Self {
        Self(RwLock::new(Arc::new(Snapshot {
            view,
            delisted: HashMap::new(),
        })))
    }

    pub fn get_relay(&self, identity: &Identity) -> Option<Arc<RelayRecord>> {
        let snapshot = self.0.read();
        let find_delisted = || {
            let (record, expires_at) = snapshot.delisted.get(identity)?;
            (Instant::now() < *expires_at).then_some(record)
        };
        snapshot
            .view
            .get_relay(identity)
            .or_else(find_delisted)
            .cloned()
    }

    pub fn update_view(&self, view: Arc<NetworkView>, now: Instant) {
        let previous = self.0.read().clone();
        let previously_listed = previous
            .view
            .iter_relays()
            .map(|record| (record.clone(), now + DELISTING_GRACE_PERIOD));
        let delisted = previously_listed
            .chain(previous.delisted.values().cloned())
            .filter(|(record, expires_at)| {
                now < *expires_at && view.get_relay(&record.identity).is_none()
            })
            .map(|entry| (entry.0.identity, entry))
            .collect();
        *self.0.write() = Arc::new(Snapshot { view, delisted });
    }
}

#[cfg(test)]
mod tests {
    use finchway_protocol::handshake::OnionPublicKey;

    use super::*;

    #[test]
    fn a_delisted_relay_is_known_for_the_grace_period() {
        let identity = Identity([1; 32]);
        let record = RelayRecord {
            identity,
            addresses: vec!["192.0.2.1:9001".parse().unwrap()],
            onion_key: OnionPublicKey([2; 32]),
            roles: Default::default(),
            exit_policy: Default::default(),
            family: None,
            details: Default::default(),
        };
        let relays = KnownRelays::new(Arc::new(NetworkView::from_records([(record, 1)], true)));
        let (empty_view, now) = (
            Arc::new(NetworkView::from_records([], true)),
            Instant::now(),
        );
        for elapsed in [Duration::ZERO, DELISTING_GRACE_PERIOD / 2] {
            relays.update_view(empty_view.clone(), now + elapsed);
            assert!(relays.get_relay(&identity).is_some());
        }
        relays.update_view(empty_view, now + DELISTING_GRACE_PERIOD);
        assert!(relays.get_relay(&identity).is_none());
    }
}
