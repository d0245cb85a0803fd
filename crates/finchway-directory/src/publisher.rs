//! A relay's part of the directory: its descriptor, its onion keys and its cache of lists.

pub mod bandwidth;
mod monitor;
pub mod onion_keys;
mod publication;

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use finchway_protocol::identity::{Identity, IdentityKey};
use finchway_storage::DataDirectory;
use finchway_transport::tls::TlsStream;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, task::JoinSet};

use self::{
    bandwidth::{AdvertisedUplink, ObservedBandwidth, load_claim, save_claims},
    monitor::monitor_descriptor,
    onion_keys::{AcceptedKeys, OnionKeys},
    publication::{Acceptance, maintain_publications},
};
use crate::{
    DirectoryError, DirectorySettings, DirectoryStatus, ExitPolicy, FamilySecret, RelayDetails,
    RelayRecord, Roles, Subscriber, Uplink,
    descriptor::{Descriptor, SignedDescriptor},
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
    /// In bytes per second. The default is the observed capacity of the [`Uplink`].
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
    observed_bandwidth: Arc<ObservedBandwidth>,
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
        let store = ListStore::open(directory_settings, None, data_directory.clone())?;
        let subscriber =
            Subscriber::start_with_store(store.clone(), Some(identity_key.get_identity()));
        Ok(Self::start_with_store(
            settings,
            identity_key,
            store,
            subscriber,
            uplink,
            data_directory,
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
            None,
        ))
    }

    fn start_with_store(
        settings: DescriptorSettings,
        identity_key: &IdentityKey,
        store: Arc<ListStore>,
        subscriber: Subscriber,
        uplink: Arc<dyn Uplink>,
        data_directory: Option<Arc<DataDirectory>>,
    ) -> Self {
        let listed_weight = store.get_view().get_weight(&identity_key.get_identity());
        let previous_claim = (data_directory.as_deref().and_then(load_claim))
            .or(listed_weight.filter(|_| settings.advertised_bandwidth.is_none()));
        let settings = watch::Sender::new(settings);
        let server_uplink = Arc::new(AdvertisedUplink {
            uplink: uplink.clone(),
            settings: settings.subscribe(),
        });
        let state = Arc::new(PublisherState {
            identity_key: IdentityKey::from_seed(identity_key.as_seed()),
            observed_bandwidth: ObservedBandwidth::start(uplink.clone(), previous_claim),
            settings,
            is_withdrawn: AtomicBool::new(false),
            onion_keys: Mutex::new(OnionKeys::new(identity_key, store.get_network_time())),
            subscriber,
            server: Server::for_relay(store.clone(), server_uplink),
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
        if let Some(data_directory) = data_directory {
            tasks.spawn(save_claims(
                state.observed_bandwidth.clone(),
                data_directory,
            ));
        }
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

    /// Returns the addresses of the network's present authorities.
    pub fn get_authority_addresses(&self) -> Vec<SocketAddr> {
        let authorities = &self.state.store.get_settings().authorities;
        authorities.iter().map(|server| server.address).collect()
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
        let is_listed = self.is_listed();
        PublisherStatus {
            is_listed,
            conflicting_addresses: view
                .get_relay(&identity)
                .filter(|record| !is_listed && self.state.has_other_addresses(record))
                .map_or_else(Vec::new, |record| record.addresses.clone()),
            is_bad_exit: view
                .get_entry(&identity)
                .is_some_and(|entry| entry.has_flag(BAD_EXIT_FLAG)),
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

    fn create_descriptor(&self) -> Descriptor {
        let settings = self.settings.borrow();
        let identity = self.identity_key.get_identity();
        let family_proof = settings
            .family_secret
            .as_ref()
            .map(|secret| FamilyProof::new(secret, &identity));
        let bandwidth = settings
            .advertised_bandwidth
            .unwrap_or_else(|| self.observed_bandwidth.get_claim());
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
