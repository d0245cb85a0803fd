//! A relay's part of the directory: its descriptor, its onion keys and its cache of lists.

mod monitor;
pub mod onion_keys;
mod publication;
pub mod test_session;

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use finchway_protocol::identity::{Identity, IdentityKey};
use finchway_storage::DataDirectory;
use finchway_transport::tls::{Connector, TlsStream};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, task::JoinSet};

use self::{
    monitor::{is_own_address, monitor_descriptor},
    onion_keys::{AcceptedKeys, OnionKeys},
    publication::{Acceptance, maintain_publications},
    test_session::TestSessions,
};
use crate::{
    DirectoryError, DirectorySettings, DirectoryStatus, ExitPolicy, FamilySecret, GuardShortfall,
    RelayDetails, RelayRecord, Roles, Subscriber, Uplink, WeightLimit,
    authority::weights::list_weight_limits,
    capacity_test::{LineRates, TestGrant, TestMeter, measure_line},
    descriptor::{Descriptor, SignedDescriptor},
    dialer::Dialer,
    family::FamilyProof,
    list::BAD_EXIT_FLAG,
    message::{Request, Response},
    record::validate_addresses,
    server::{ConnectionLimiter, Peer, RequestHandler, Server},
    settings::ServerAddress,
    store::ListStore,
};

const MAX_CONNECTIONS: usize = 64;

/// What a relay says about itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DescriptorSettings {
    /// At most one per address family. A single wildcard address stands for the address from which
    /// the authorities see the relay connect.
    pub addresses: Vec<SocketAddr>,
    pub roles: Roles,
    pub exit_policy: ExitPolicy,
    /// In bytes per second. The default is the claim of the [`Uplink`].
    pub advertised_bandwidth: Option<u64>,
    pub family_secret: Option<FamilySecret>,
    pub details: RelayDetails,
}

impl DescriptorSettings {
    pub fn validate(&self) -> Result<(), DirectoryError> {
        self.details.validate()?;
        validate_addresses(&self.addresses).map_err(|cause| DirectoryError::InvalidSetting {
            key: "advertised_addresses",
            cause: cause.to_owned(),
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublisherStatus {
    pub is_listed: bool,
    /// The addresses at which the relay's identity is listed, if they are not its own.
    #[serde(default)]
    pub conflicting_addresses: Vec<SocketAddr>,
    pub is_bad_exit: bool,
    /// The path selection weight after ramp and caps, in bytes per second.
    pub weight: Option<u64>,
    /// What the relay claims, in bytes per second, and why its weight is lower.
    #[serde(default)]
    pub claimed_bandwidth: u64,
    #[serde(default)]
    pub weight_limits: Vec<WeightLimit>,
    /// Empty if clients may choose the listed relay as a new guard.
    #[serde(default)]
    pub guard_shortfalls: Vec<GuardShortfall>,
    /// For each authority that has not accepted the descriptor, the reason.
    pub publication_errors: BTreeMap<Identity, String>,
    pub directory: DirectoryStatus,
}

/// A handle to a relay's directory tasks, which end when the last clone is dropped.
#[derive(Clone)]
pub struct Publisher {
    state: Arc<PublisherState>,
    _tasks: Arc<JoinSet<()>>,
}

struct PublisherState {
    identity_key: IdentityKey,
    settings: watch::Sender<DescriptorSettings>,
    is_withdrawn: AtomicBool,
    onion_keys: Mutex<OnionKeys>,
    uplink: Arc<dyn Uplink>,
    test_sessions: Mutex<TestSessions>,
    store: Arc<ListStore>,
    subscriber: Subscriber,
    server: Server,
    connection_limiter: ConnectionLimiter,
    /// The result of the last publication to each authority.
    publications: Mutex<BTreeMap<Identity, io::Result<Acceptance>>>,
}

impl Publisher {
    /// Starts publishing on the current tokio runtime. The relay must already listen, and must pass
    /// its directory connections to [`Self::serve_connection`], because the authorities connect back at once.
    pub fn start(
        directory_settings: DirectorySettings,
        settings: DescriptorSettings,
        identity_key: &IdentityKey,
        data_directory: Option<Arc<DataDirectory>>,
        uplink: Arc<dyn Uplink>,
    ) -> Result<Self, DirectoryError> {
        settings.validate()?;
        let store = ListStore::open(directory_settings, None, data_directory)?;
        let subscriber =
            Subscriber::start_with_store(store.clone(), Some(identity_key.get_identity()));
        Ok(Self::start_with_store(
            settings,
            identity_key,
            store,
            subscriber,
            uplink,
        ))
    }

    /// Starts publishing another identity, which shares this one's lists and uplink. One process of
    /// a test network can so list thousands of relays.
    pub fn start_sibling(
        &self,
        settings: DescriptorSettings,
        identity_key: &IdentityKey,
    ) -> Result<Self, DirectoryError> {
        settings.validate()?;
        let state = &self.state;
        Ok(Self::start_with_store(
            settings,
            identity_key,
            state.store.clone(),
            state.subscriber.clone(),
            state.uplink.clone(),
        ))
    }

    fn start_with_store(
        settings: DescriptorSettings,
        identity_key: &IdentityKey,
        store: Arc<ListStore>,
        subscriber: Subscriber,
        uplink: Arc<dyn Uplink>,
    ) -> Self {
        let state = Arc::new(PublisherState {
            identity_key: IdentityKey::from_seed(identity_key.as_seed()),
            test_sessions: Mutex::new(TestSessions::new(uplink.clone(), store.timing)),
            settings: watch::Sender::new(settings),
            is_withdrawn: AtomicBool::new(false),
            onion_keys: Mutex::new(OnionKeys::new(identity_key, store.get_network_time())),
            subscriber,
            server: Server::for_relay(store.clone(), uplink.clone()),
            connection_limiter: ConnectionLimiter::new(
                MAX_CONNECTIONS,
                store.get_settings().testing_network,
            ),
            publications: Mutex::default(),
            uplink,
            store,
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(maintain_publications(state.clone()));
        tasks.spawn(monitor_descriptor(state.clone()));
        Self {
            _tasks: Arc::new(tasks),
            state,
        }
    }

    /// Returns the keys that the relay accepts in circuit handshakes now, the listed one first.
    pub fn get_onion_keys(&self) -> AcceptedKeys {
        self.state.get_onion_keys()
    }

    /// Returns whether a majority of the authorities lists the relay at its present addresses.
    ///
    /// Their answers to publications count too, since they are more recent than their lists.
    pub fn is_listed(&self) -> bool {
        let state = &self.state;
        let (view, settings) = (state.store.get_view(), state.store.get_settings());
        let Some(record) = view.get_relay(&state.identity_key.get_identity()) else {
            return false;
        };
        let is_wildcard = state.get_wildcard_address().is_some();
        let is_objection = |result: &&io::Result<Acceptance>| match result {
            Ok(acceptance) => is_wildcard && acceptance.address != record.addresses[0].ip(),
            Err(error) => error.kind() == io::ErrorKind::ResourceBusy,
        };
        let objection_count = state
            .publications
            .lock()
            .values()
            .filter(is_objection)
            .count();
        !state.is_withdrawn()
            && state.subscriber.is_current()
            && record.has_addresses(&state.settings.borrow().addresses)
            && objection_count + settings.get_majority() <= settings.get_identities().len()
    }

    /// Returns the address from which most authorities have received the latest publication. It is known
    /// before any list has it.
    pub fn get_observed_address(&self) -> Option<IpAddr> {
        let majority = self.state.store.get_settings().get_majority();
        let publications = self.state.publications.lock();
        let addresses = publications
            .values()
            .flatten()
            .map(|acceptance| acceptance.address);
        (addresses.clone())
            .find(|address| addresses.clone().filter(|other| other == address).count() >= majority)
    }

    /// Returns the addresses of the network's present authorities.
    pub fn get_authority_addresses(&self) -> Vec<SocketAddr> {
        let authorities = &self.state.store.get_settings().authorities;
        authorities.iter().map(|server| server.address).collect()
    }

    /// Measures both directions of the relay's line against the first authority that answers, in a
    /// random order. The uplink gets at most `max_uplink_rate` bytes per second.
    pub async fn measure_line(&self, max_uplink_rate: Option<u64>) -> io::Result<LineRates> {
        let store = &self.state.store;
        let mut servers = store.get_settings().authorities.clone();
        // The way to an authority on the same host does not cross the line.
        servers.retain(|server| !is_own_address(server.address));
        servers.shuffle(&mut rand::rng());
        let connector = Connector::new(Some(&self.state.identity_key));
        let mut dialer = Dialer::new(&connector, servers).count_traffic_in(store);
        let connection = dialer.connect_next().await?;
        // Attempts that are still in progress would occupy their authorities.
        drop(dialer);
        let counter = store.metrics.traffic_bytes.clone();
        measure_line(connection, &connector, max_uplink_rate, counter).await
    }

    /// Returns whether every authority runs on this host, so that [`Self::measure_line`] has no peer.
    pub fn are_authorities_local(&self) -> bool {
        self.get_authority_addresses()
            .into_iter()
            .all(is_own_address)
    }

    /// Returns the size of the packets of all directory connections that have ended.
    pub fn get_traffic_bytes(&self) -> u64 {
        self.state.store.metrics.traffic_bytes.get()
    }

    pub fn get_subscriber(&self) -> &Subscriber {
        &self.state.subscriber
    }

    /// Answers one directory connection, or closes it at once if too many are open.
    pub async fn serve_connection(&self, stream: TlsStream, peer_identity: Option<Identity>) {
        let Ok(address) = stream.get_socket().peer_addr() else {
            return;
        };
        let peer = Peer {
            address: address.ip(),
            identity: peer_identity,
        };
        let permit = self.state.connection_limiter.admit_connection(peer.address);
        // Otherwise anybody could fail the relay's reachability tests by holding connections open.
        if permit.is_some() || self.state.server.is_authority(peer) {
            self.state
                .server
                .serve_connection(stream, peer, &*self.state)
                .await;
        }
    }

    /// Sends a descriptor with `settings` to every authority.
    pub fn reload(&self, settings: DescriptorSettings) -> Result<(), DirectoryError> {
        settings.validate()?;
        self.state.settings.send_replace(settings);
        Ok(())
    }

    /// Takes the relay off the lists, or puts it back.
    pub fn set_withdrawn(&self, is_withdrawn: bool) {
        self.state.settings.send_if_modified(|_| {
            self.state
                .is_withdrawn
                .swap(is_withdrawn, Ordering::Relaxed)
                != is_withdrawn
        });
    }

    pub fn get_status(&self) -> PublisherStatus {
        let view = self.state.store.get_view();
        let identity = self.state.identity_key.get_identity();
        let (is_listed, entry) = (self.is_listed(), view.get_entry(&identity));
        let testing_network = self.state.store.get_settings().testing_network;
        PublisherStatus {
            is_listed,
            conflicting_addresses: view
                .get_relay(&identity)
                .filter(|record| !is_listed && self.state.has_other_addresses(record))
                .map_or_else(Vec::new, |record| record.addresses.clone()),
            is_bad_exit: entry.is_some_and(|entry| entry.has_flag(BAD_EXIT_FLAG)),
            claimed_bandwidth: self.state.get_claim(),
            weight_limits: entry.map_or_else(Vec::new, |entry| {
                list_weight_limits(entry, view.get_time(), testing_network)
            }),
            guard_shortfalls: entry
                .map_or_else(Vec::new, |entry| view.list_guard_shortfalls(entry)),
            weight: view.get_weight(&identity),
            publication_errors: self
                .state
                .publications
                .lock()
                .iter()
                .filter_map(|(authority, result)| {
                    Some((*authority, result.as_ref().err()?.to_string()))
                })
                .collect(),
            directory: self.state.store.get_status(),
        }
    }
}

impl PublisherState {
    fn get_onion_keys(&self) -> AcceptedKeys {
        self.onion_keys
            .lock()
            .get_keys(&self.identity_key, self.store.get_network_time())
    }

    fn get_wildcard_address(&self) -> Option<SocketAddr> {
        let address = self.settings.borrow().addresses[0];
        address.ip().is_unspecified().then_some(address)
    }

    /// Returns whether the relay advertises, or is seen at, other addresses than those of `record`.
    fn has_other_addresses(&self, record: &RelayRecord) -> bool {
        if !record.has_addresses(&self.settings.borrow().addresses) {
            return true;
        }
        self.get_wildcard_address().is_some()
            && (self.publications.lock().values().flatten())
                .any(|acceptance| acceptance.address != record.addresses[0].ip())
    }

    /// Returns the addresses at which to reach `authority`. A wildcard relay is listed with the
    /// source address of that connection, so it uses only IP versions on which it listens, and the
    /// same one for every authority if it can.
    fn find_authority_addresses(&self, authority: Identity) -> Vec<ServerAddress> {
        let mut servers = Vec::from_iter(self.store.get_settings().find_addresses(authority));
        if let Some(wildcard) = self.get_wildcard_address() {
            let is_ipv6 = |server: &ServerAddress| server.address.ip().to_canonical().is_ipv6();
            servers.retain(|server| wildcard.is_ipv6() || !is_ipv6(server));
            servers.sort_by_key(is_ipv6);
        }
        servers
    }

    fn get_claim(&self) -> u64 {
        let advertised_bandwidth = self.settings.borrow().advertised_bandwidth;
        advertised_bandwidth.unwrap_or_else(|| self.uplink.get_claim())
    }

    fn create_descriptor(&self) -> Descriptor {
        let bandwidth = self.get_claim();
        let settings = self.settings.borrow();
        let identity = self.identity_key.get_identity();
        let family_proof = settings
            .family_secret
            .as_ref()
            .map(|secret| FamilyProof::new(secret, &identity));
        Descriptor {
            record: RelayRecord {
                identity,
                addresses: settings.addresses.clone(),
                onion_key: self.get_onion_keys()[0].get_public_key(),
                roles: settings.roles,
                exit_policy: if settings.roles.exit {
                    settings.exit_policy.to_summary()
                } else {
                    ExitPolicy::REJECT_ALL
                },
                family: family_proof.as_ref().map(FamilyProof::get_family_id),
                details: settings.details.clone(),
            },
            bandwidth,
            family_proof,
        }
    }

    fn is_withdrawn(&self) -> bool {
        self.is_withdrawn.load(Ordering::Relaxed)
    }

    /// Returns `None` while the relay is withdrawn.
    fn sign_descriptor(&self) -> Option<SignedDescriptor> {
        (!self.is_withdrawn())
            .then(|| SignedDescriptor::new(self.create_descriptor(), &self.identity_key))
    }
}

impl RequestHandler for PublisherState {
    fn may_serve_lists(&self) -> bool {
        self.subscriber.is_current()
    }

    fn grant_test(&self, peer: Peer) -> io::Result<TestGrant<impl TestMeter>> {
        let authority = (peer.identity.filter(|_| self.server.is_authority(peer)))
            .ok_or_else(|| io::Error::other("only an authority may test this relay"))?;
        let max_rate = self.settings.borrow().advertised_bandwidth;
        let sessions = &mut *self.test_sessions.lock();
        let mut grant = sessions.grant_test(authority, max_rate.unwrap_or(u64::MAX))?;
        grant.meter.crosses_line = !is_own_address(SocketAddr::new(peer.address, 0));
        Ok(grant)
    }

    async fn handle_request(&self, request: Request, peer: Peer) -> io::Result<Response> {
        match request {
            // The live capacity estimate would let others observe the relay's load.
            Request::GetDescriptor if self.server.is_authority(peer) => self
                .sign_descriptor()
                .map(Response::Descriptor)
                .ok_or_else(|| io::Error::other("this relay has withdrawn")),
            _ => Err(io::Error::other(
                "this relay serves only lists to this peer",
            )),
        }
    }
}
