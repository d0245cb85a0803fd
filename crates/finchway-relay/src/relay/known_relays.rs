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

/// How long after its grace period circuits still extend to a relay, which may be draining its
/// streams until its next quota month. The handshake key that its clients have lasts for at least as long.
const ADDRESS_RETENTION: Duration = Duration::from_hours(35 * 24);

/// Beyond this many relays past their grace period, the oldest are forgotten.
const MAX_FORMER_RELAY_COUNT: usize = 10_000;

pub struct KnownRelays {
    /// The data-path thread reads this, so the write lock is held only to swap snapshots.
    snapshot: RwLock<Arc<Snapshot>>,
    data_directory: Arc<DataDirectory>,
}

struct Snapshot {
    view: Arc<NetworkView>,
    delisted: HashMap<Identity, DelistedRelay>,
}

#[derive(Clone, PartialEq)]
struct DelistedRelay {
    addresses: Vec<SocketAddr>,
    /// The end of its grace period, or of [`ADDRESS_RETENTION`] if `is_former`.
    expires_at: Instant,
    is_former: bool,
}

#[derive(Serialize, Deserialize)]
struct SavedRelay {
    identity: Identity,
    addresses: Vec<SocketAddr>,
    expires_at: SystemTime,
    #[serde(default)]
    is_former: bool,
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
            let max_duration = match relay.is_former {
                true => ADDRESS_RETENTION,
                false => DELISTING_GRACE_PERIOD,
            };
            let delisted_relay = DelistedRelay {
                addresses: relay.addresses,
                expires_at: Instant::now() + duration.min(max_duration),
                is_former: relay.is_former,
            };
            Some((relay.identity, delisted_relay))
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
            let relay = snapshot.delisted.get(identity)?;
            (!relay.is_former && Instant::now() < relay.expires_at).then_some(&relay.addresses)
        };
        let record = snapshot.view.get_relay(identity);
        record
            .map(|record| &record.addresses)
            .or_else(find_delisted)
            .cloned()
    }

    /// Returns the last addresses of a relay whose grace period has ended. It has no other rights.
    pub fn get_former_addresses(&self, identity: &Identity) -> Option<Vec<SocketAddr>> {
        Some(
            self.snapshot
                .read()
                .delisted
                .get(identity)?
                .addresses
                .clone(),
        )
    }

    pub fn update_view(&self, view: Arc<NetworkView>, now: Instant) {
        let previous = self.snapshot.read().clone();
        let is_unlisted = |identity: &Identity| view.get_relay(identity).is_none();
        let mut delisted = previous.delisted.clone();
        for record in (previous.view.iter_relays()).filter(|record| is_unlisted(&record.identity)) {
            let relay = DelistedRelay {
                addresses: record.addresses.clone(),
                expires_at: now + DELISTING_GRACE_PERIOD,
                is_former: false,
            };
            delisted.insert(record.identity, relay);
        }
        delisted.retain(|identity, relay| {
            if !relay.is_former && now >= relay.expires_at {
                relay.is_former = true;
                relay.expires_at += ADDRESS_RETENTION;
            }
            now < relay.expires_at && is_unlisted(identity)
        });
        let former_relays = delisted.iter().filter(|(_, relay)| relay.is_former);
        let mut expiries =
            Vec::from_iter(former_relays.map(|(identity, relay)| (relay.expires_at, *identity)));
        expiries.sort_unstable();
        for (_, identity) in expiries.iter().rev().skip(MAX_FORMER_RELAY_COUNT) {
            delisted.remove(identity);
        }
        if delisted != previous.delisted {
            let saved_relays =
                Vec::from_iter(delisted.iter().map(|(identity, relay)| SavedRelay {
                    identity: *identity,
                    addresses: relay.addresses.clone(),
                    expires_at: SystemTime::now() + (relay.expires_at - now),
                    is_former: relay.is_former,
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

    fn load_with_listed_relay(identity: Identity, directory: &tempfile::TempDir) -> KnownRelays {
        let record = RelayRecord {
            identity,
            addresses: vec!["192.0.2.1:9001".parse().unwrap()],
            onion_key: OnionPublicKey([2; 32]),
            roles: Default::default(),
            exit_policy: Default::default(),
            family: None,
            details: Default::default(),
        };
        let data_directory = Arc::new(DataDirectory::open(directory.path()).unwrap());
        let view = Arc::new(NetworkView::from_records([(record, 1)], true));
        KnownRelays::load(view, data_directory)
    }

    #[test]
    fn an_exit_that_drains_for_the_rest_of_a_month_stays_reachable() {
        let (identity, directory) = (Identity([1; 32]), tempfile::TempDir::new().unwrap());
        let relays = load_with_listed_relay(identity, &directory);
        for day_count in 0..30 {
            let time = Instant::now() + Duration::from_hours(24 * day_count);
            relays.update_view(Arc::new(NetworkView::from_records([], true)), time);
        }
        assert!(
            relays.get_former_addresses(&identity).is_some(),
            "no stream can resume"
        );
    }

    #[test]
    fn a_delisted_relay_is_known_for_the_grace_period() {
        let (identity, directory) = (Identity([1; 32]), tempfile::TempDir::new().unwrap());
        let relays = load_with_listed_relay(identity, &directory);
        let data_directory = &relays.data_directory;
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
        relays.update_view(empty_view.clone(), now + DELISTING_GRACE_PERIOD);
        assert!(relays.get_addresses(&identity).is_none() && !is_known_after_restart());

        for (elapsed, is_expected) in [(ADDRESS_RETENTION, true), (2 * ADDRESS_RETENTION, false)] {
            relays.update_view(empty_view.clone(), now + elapsed);
            let restarted = KnownRelays::load(empty_view.clone(), data_directory.clone());
            for relays in [&relays, &restarted] {
                assert_eq!(
                    relays.get_former_addresses(&identity).is_some(),
                    is_expected
                );
            }
        }
    }
}
