//! The relays with which this one exchanges circuits: those listed now or recently.

use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use finchway_directory::NetworkView;
use finchway_protocol::identity::Identity;
use finchway_storage::DataDirectory;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "delisted-relays.json";
const FILE_VERSION: u32 = 1;

/// Clients' lists lag behind a relay's, and a stream must be able to resume at an exit that missed
/// a reachability test.
const DELISTING_GRACE_PERIOD: Duration = Duration::from_secs(3600);

pub struct KnownRelays {
    /// The data-path thread reads this, so the write lock is held only to swap snapshots.
    snapshot: RwLock<Arc<Snapshot>>,
    data_directory: Arc<DataDirectory>,
}

struct Snapshot {
    view: Arc<NetworkView>,
    /// Each relay's addresses with the end of its grace period.
    delisted: HashMap<Identity, (Vec<SocketAddr>, Instant)>,
}

#[derive(Serialize, Deserialize)]
struct SavedRelay {
    identity: Identity,
    addresses: Vec<SocketAddr>,
    expires_at: SystemTime,
}

impl KnownRelays {
    /// A damaged file is not fatal: it only ends the grace periods early.
    pub fn load(view: Arc<NetworkView>, data_directory: Arc<DataDirectory>) -> Self {
        let result = data_directory.load_state::<Vec<SavedRelay>>(FILE_NAME, FILE_VERSION);
        let saved_relays = result
            .inspect_err(|error| tracing::warn!("{error}"))
            .unwrap_or_default();
        let delisted = saved_relays.into_iter().flatten().filter_map(|relay| {
            let duration = relay.expires_at.duration_since(SystemTime::now()).ok()?;
            let expires_at = Instant::now() + duration.min(DELISTING_GRACE_PERIOD);
            Some((relay.identity, (relay.addresses, expires_at)))
        });
        let delisted = delisted.collect();
        Self {
            snapshot: RwLock::new(Arc::new(Snapshot { view, delisted })),
            data_directory,
        }
    }

    pub fn get_addresses(&self, identity: &Identity) -> Option<Vec<SocketAddr>> {
        let snapshot = self.snapshot.read();
        let find_delisted = || {
            let (addresses, expires_at) = snapshot.delisted.get(identity)?;
            (Instant::now() < *expires_at).then_some(addresses)
        };
        let record = snapshot.view.get_relay(identity);
        record
            .map(|record| &record.addresses)
            .or_else(find_delisted)
            .cloned()
    }

    pub fn update_view(&self, view: Arc<NetworkView>, now: Instant) {
        let previous = self.snapshot.read().clone();
        let previously_listed = (previous.view.iter_relays()).map(|record| {
            (
                record.identity,
                &record.addresses,
                now + DELISTING_GRACE_PERIOD,
            )
        });
        let delisted: HashMap<_, _> = (previous.delisted.iter())
            .map(|(identity, (addresses, expires_at))| (*identity, addresses, *expires_at))
            .chain(previously_listed)
            .filter(|(identity, _, expires_at)| {
                now < *expires_at && view.get_relay(identity).is_none()
            })
            .map(|(identity, addresses, expires_at)| (identity, (addresses.clone(), expires_at)))
            .collect();
        if delisted != previous.delisted {
            let saved_relays =
                Vec::from_iter(delisted.iter().map(|(identity, (addresses, expires_at))| {
                    SavedRelay {
                        identity: *identity,
                        addresses: addresses.clone(),
                        expires_at: SystemTime::now() + (*expires_at - now),
                    }
                }));
            if let Err(error) =
                (self.data_directory).save_state(FILE_NAME, FILE_VERSION, &saved_relays)
            {
                tracing::warn!("{error}");
            }
        }
        *self.snapshot.write() = Arc::new(Snapshot { view, delisted });
    }
}

#[cfg(test)]
mod tests {
    use finchway_directory::RelayRecord;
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
        let directory = tempfile::TempDir::new().unwrap();
        let data_directory = Arc::new(DataDirectory::open(directory.path()).unwrap());
        let view = Arc::new(NetworkView::from_records([(record, 1)], true));
        let relays = KnownRelays::load(view, data_directory.clone());
        let is_known_after_restart = || {
            let view = Arc::new(NetworkView::from_records([], true));
            let relays = KnownRelays::load(view, data_directory.clone());
            relays.get_addresses(&identity).is_some()
        };
        let (empty_view, now) = (
            Arc::new(NetworkView::from_records([], true)),
            Instant::now(),
        );
        for elapsed in [Duration::ZERO, DELISTING_GRACE_PERIOD / 2] {
            relays.update_view(empty_view.clone(), now + elapsed);
            assert!(relays.get_addresses(&identity).is_some() && is_known_after_restart());
        }
        relays.update_view(empty_view, now + DELISTING_GRACE_PERIOD);
        assert!(relays.get_addresses(&identity).is_none() && !is_known_after_restart());
    }
}
