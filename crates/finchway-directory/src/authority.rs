//! The directory authority daemon.

mod catch_up;
mod listener;
mod mirror;
mod probe;
mod signer;
pub mod slots;
pub mod table;
pub mod weights;

use std::{
    net::SocketAddr,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use finchway_protocol::identity::{Identity, IdentityKey};
use finchway_storage::DataDirectory;
use finchway_transport::{listener::bind_listener, tls::Connector};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use self::table::RelayTable;
use crate::{
    DirectoryError, DirectorySettings, DirectoryStatus, list::SignedList, server::Server,
    store::ListStore,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuthoritySettings {
    pub listen: SocketAddr,
    /// Its `authorities` include this authority.
    pub directory: DirectorySettings,
}

impl AuthoritySettings {
    /// Checks that `identity`, whose key is in `data_directory`, is among the authorities.
    pub fn validate_identity(
        &self,
        identity: Identity,
        data_directory: &Path,
    ) -> Result<(), DirectoryError> {
        if self.directory.is_authority(&identity) {
            return Ok(());
        }
        Err(DirectoryError::InvalidSetting {
            key: "authorities",
            cause: format!(
                "does not include this authority's identity {identity}; add it, or restore \
                 identity.key in {data_directory:?}"
            ),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthorityStatus {
    pub identity: Identity,
    pub has_caught_up: bool,
    /// The relays that pass this authority's own reachability test.
    pub reachable_relay_count: usize,
    pub directory: DirectoryStatus,
}

/// A running authority. Dropping it stops its tasks.
pub struct Authority {
    state: Arc<AuthorityState>,
    _tasks: JoinSet<()>,
}

struct AuthorityState {
    identity_key: IdentityKey,
    connector: Connector,
    store: Arc<ListStore>,
    server: Server,
    table: Mutex<RelayTable>,
    has_caught_up: AtomicBool,
}

impl Authority {
    pub async fn start(
        settings: AuthoritySettings,
        data_directory: Arc<DataDirectory>,
        registry: &mut Registry,
    ) -> Result<Self, DirectoryError> {
        let identity_key = data_directory.load_or_create_identity_key()?;
        let identity = identity_key.get_identity();
        settings.validate_identity(identity, data_directory.get_path())?;
        let listener = bind_listener(settings.listen).map_err(|cause| DirectoryError::Listen {
            address: settings.listen,
            cause,
        })?;
        let store = ListStore::open(settings.directory, Some(identity), Some(data_directory))?;
        store.metrics.register_in(registry);
        let state = Arc::new(AuthorityState {
            connector: Connector::new(Some(&identity_key)),
            identity_key,
            server: Server::for_authority(store.clone()),
            table: Mutex::new(RelayTable::new(&store.settings)),
            store,
            has_caught_up: AtomicBool::new(false),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(listener::accept_connections(state.clone(), listener));
        tasks.spawn(probe::retest_relays(state.clone()));
        tasks.spawn(signer::sign_lists(state.clone()));
        for peer in state.get_peers() {
            tasks.spawn(mirror::mirror_peer(state.clone(), peer));
        }
        Ok(Self {
            state,
            _tasks: tasks,
        })
    }

    /// Returns whether the authority has caught up with its peers, and so may sign.
    pub fn is_ready(&self) -> bool {
        self.state.has_caught_up.load(Ordering::Relaxed)
    }

    pub fn get_status(&self) -> AuthorityStatus {
        AuthorityStatus {
            identity: self.state.identity_key.get_identity(),
            has_caught_up: self.is_ready(),
            reachable_relay_count: self.state.table.lock().get_relay_count(),
            directory: self.state.store.get_status(),
        }
    }
}

impl AuthorityState {
    fn get_peers(&self) -> Vec<Identity> {
        let mut peers = self.store.settings.get_identities();
        peers.retain(|peer| *peer != self.identity_key.get_identity());
        peers
    }

    fn get_own_list(&self) -> Option<SignedList> {
        self.store.get_list(&self.identity_key.get_identity())
    }
}
