//! The directory authority daemon.

mod capacity;
mod catch_up;
mod chain_recovery;
mod clock_steps;
mod connectivity;
mod denials;
pub mod history;
mod history_transfer;
mod listener;
mod membership;
mod mirror;
mod probe;
mod signer;
pub mod slots;
pub mod table;
pub mod test_allowance;
mod test_traffic;
pub mod weights;

use std::{
    net::SocketAddr,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use finchway_protocol::identity::{Identity, IdentityKey};
use finchway_storage::DataDirectory;
use finchway_transport::{listener::bind_listener, tls::Connector};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use self::{
    capacity::CapacityTable, clock_steps::ClockSteps, denials::RecentRelays, history::HistoryTable,
    history_transfer::HistoryReports, table::RelayTable, test_allowance::TestAllowance,
};
pub use self::{
    capacity::DEFAULT_CAPACITY_TEST_INTERVAL,
    membership::{Membership, RelaySet},
};
use crate::{
    DirectoryError, DirectoryHandle, DirectorySettings, DirectoryStatus,
    list::SignedList,
    server::Server,
    store::{ListStore, is_former_authority},
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuthoritySettings {
    pub listen: SocketAddr,
    /// Its `authorities` include this authority.
    pub directory: DirectorySettings,
    pub membership: Membership,
    /// The time between two tests of a relay's claim. With `None`, the authority tests no claims.
    pub capacity_test_interval: Option<Duration>,
}

impl AuthoritySettings {
    /// Checks that `identity`, whose key is in `data_directory`, is among the authorities.
    /// A replaced authority may run too, so that it can tell late nodes of its successor.
    pub fn validate_identity(
        &self,
        identity: Identity,
        data_directory: &Path,
    ) -> Result<(), DirectoryError> {
        if self.directory.is_authority(&identity)
            || self.directory.get_predecessors().contains(&identity)
            || is_former_authority(identity, data_directory)
        {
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
    /// The highest serial that other nodes claim for these authorities. A successor must exceed it.
    #[serde(default)]
    pub reported_network_serial: u32,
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
    histories: Mutex<HistoryTable>,
    capacities: Mutex<CapacityTable>,
    test_allowance: Mutex<TestAllowance>,
    /// The relays that have tested their lines before the first signature, and publish afterwards.
    tested_identities: Mutex<Vec<Identity>>,
    clock_steps: Mutex<ClockSteps>,
    recent_relays: Mutex<RecentRelays>,
    history_reports: Mutex<HistoryReports>,
    data_directory: Arc<DataDirectory>,
    /// Set once enough peers have answered to form a majority.
    has_majority: AtomicBool,
    /// Set once the authority has signed a list, or a relay has shown that it holds no later one.
    has_latest_list: AtomicBool,
    is_serving: AtomicBool,
    /// Subtracted from the time of each periodic signature.
    #[cfg(test)]
    clock_lag_seconds: Mutex<u64>,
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
        let store = ListStore::open(
            settings.directory,
            Some(identity),
            Some(data_directory.clone()),
        )?;
        store.register_metrics(registry);
        let history_reports = match store.get_list(&identity) {
            None => HistoryReports::new(store.get_settings().get_predecessors()),
            Some(_) => HistoryReports::new(&[]),
        };
        let state = Arc::new(AuthorityState {
            connector: Connector::new(Some(&identity_key)),
            identity_key,
            server: Server::for_authority(store.clone()),
            table: Mutex::new(RelayTable::new(
                &store.get_settings(),
                identity,
                settings.membership,
            )),
            histories: Mutex::new(HistoryTable::load(&data_directory)),
            capacities: Mutex::new(match settings.capacity_test_interval {
                Some(_) => CapacityTable::load(&data_directory),
                None => CapacityTable::default(),
            }),
            tested_identities: Mutex::default(),
            test_allowance: Mutex::new(TestAllowance::new(store.get_settings().testing_network)),
            clock_steps: Mutex::new(ClockSteps::load(&data_directory)),
            recent_relays: Mutex::default(),
            history_reports: Mutex::new(history_reports),
            data_directory,
            store,
            has_majority: AtomicBool::new(false),
            has_latest_list: AtomicBool::new(false),
            is_serving: AtomicBool::new(false),
            #[cfg(test)]
            clock_lag_seconds: Mutex::new(0),
        });
        catch_up::adopt_listed_ages(&state);
        let mut tasks = JoinSet::new();
        tasks.spawn(listener::accept_connections(state.clone(), listener));
        tasks.spawn(probe::retest_relays(state.clone()));
        if let Some(interval) = settings.capacity_test_interval {
            tasks.spawn(capacity::test_claims(state.clone(), interval));
        }
        tasks.spawn(signer::sign_lists(state.clone()));
        tasks.spawn(chain_recovery::poll_successors(state.clone()));
        tasks.spawn(mirror::mirror_peers(state.clone()));
        Ok(Self {
            state,
            _tasks: tasks,
        })
    }

    /// Returns whether the authority has caught up, and serves lists unless there is no relay yet.
    pub fn is_ready(&self) -> bool {
        let state = &self.state;
        state.is_serving()
            || state.has_majority.load(Ordering::Relaxed)
                && state.table.lock().get_relay_count() == 0
    }

    /// Applies `membership` to the next list. Denied relays learn of it when they publish again.
    pub fn reload(&self, membership: Membership) {
        self.state.table.lock().set_membership(membership);
    }

    /// Signs a list as if the wall clock showed `unix_time`.
    #[cfg(test)]
    pub(crate) fn sign_list_at(&self, unix_time: u64) {
        signer::sign_list(&self.state, std::time::Instant::now(), unix_time);
    }

    #[cfg(test)]
    pub(crate) fn set_clock_lag(&self, seconds: u64) {
        *self.state.clock_lag_seconds.lock() = seconds;
    }

    pub fn get_handle(&self) -> DirectoryHandle {
        DirectoryHandle(self.state.store.clone())
    }

    pub fn get_status(&self) -> AuthorityStatus {
        AuthorityStatus {
            identity: self.state.identity_key.get_identity(),
            has_caught_up: self.is_ready(),
            reachable_relay_count: self.state.table.lock().get_relay_count(),
            reported_network_serial: self.state.store.network.get_reported_serial(),
            directory: self.state.store.get_status(),
        }
    }
}

impl AuthorityState {
    /// Returns whether the authority has held current lists of a majority at some time in this run.
    fn is_serving(&self) -> bool {
        if !self.is_serving.load(Ordering::Relaxed)
            && self.has_majority.load(Ordering::Relaxed)
            && self.has_current_lists()
        {
            self.is_serving.store(true, Ordering::Relaxed);
        }
        self.is_serving.load(Ordering::Relaxed)
    }

    /// A sole authority has no peer to confirm that the list on its disk is its last.
    fn has_current_lists(&self) -> bool {
        self.store.has_fresh_majority()
            && (!self.get_peers().is_empty() || self.has_latest_list.load(Ordering::Relaxed))
    }

    fn get_peers(&self) -> Vec<Identity> {
        let mut peers = self.store.get_settings().get_identities();
        peers.retain(|peer| *peer != self.identity_key.get_identity());
        peers
    }

    fn get_own_list(&self) -> Option<SignedList> {
        self.store.get_list(&self.identity_key.get_identity())
    }
}

/// Returns `max_count`, or less if that is over a quarter of the descriptors that the process may
/// open. Accepted connections and reachability tests so leave some for files and the status socket.
fn limit_socket_count(max_count: usize) -> usize {
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
    (descriptor_limit / 4).clamp(1, max_count)
}
