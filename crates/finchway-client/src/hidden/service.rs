//! A hidden service that this client publishes: its handle, its state and its status.

mod circuit_group;
mod gateways;
mod joined_circuit;
mod listeners;
mod publisher;
mod stop;
mod streams;

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, Weak, atomic::AtomicBool},
};

use finchway_directory::hidden::{MAX_AUTHORIZED_CLIENTS, ServiceKey, ServiceName};
use finchway_protocol::{
    handshake::{OnionKey, OnionPublicKey},
    identity::Identity,
    service::GatewayEntry,
};
use finchway_transport::{Circuit, TokenScope};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use self::gateways::RESERVE_GUARD_DELAY;
use self::{
    circuit_group::CircuitGroup,
    gateways::GatewayKeeper,
    publisher::{Publication, Publisher, UploadRoute},
    streams::StreamRegistry,
};
use super::{HiddenNode, choices::GROUP_COUNT};

pub struct ServiceOptions {
    /// Determines the hostname.
    pub key: ServiceKey,
    /// A local name, under which the service's gateways are saved. Give one if `key` is kept.
    pub name: Option<String>,
    /// The address to which the streams for each port are connected.
    pub ports: BTreeMap<u16, SocketAddr>,
    /// `None` makes the service public.
    pub authorized_clients: Option<Vec<OnionPublicKey>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ServiceError {
    #[error("this client already publishes a service with that name or key")]
    AlreadyPublished,
    #[error("a service has at most {MAX_AUTHORIZED_CLIENTS} authorized clients")]
    TooManyClients,
    #[error("an authorized client's key is not a valid X25519 public key")]
    InvalidClientKey,
    #[error("the client is shutting down")]
    ShuttingDown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceStatus {
    pub hostname: ServiceName,
    pub name: Option<String>,
    pub is_private: bool,
    /// Stores hold the service's descriptor, and a gateway in it has a listening circuit.
    pub is_published: bool,
    /// Why the service is not published, or why some clients may not reach it.
    pub problem: Option<String>,
    /// The gateways that have a listening circuit.
    pub gateway_count: usize,
    /// The circuits that have been joined to a client, and for which the service has room.
    pub circuit_count: usize,
    pub stream_count: usize,
}

/// A published service. Dropping the handle withdraws it, and resets its streams after their data.
pub struct Service {
    state: Arc<ServiceState>,
}

pub struct ServiceState {
    key: ServiceKey,
    local_name: Option<String>,
    /// New at every start, and never saved: it tells clients that this process has none of the earlier streams.
    instance_key: OnionKey,
    token_scope: TokenScope,
    ports: Mutex<BTreeMap<u16, SocketAddr>>,
    authorized_clients: watch::Sender<Option<Vec<OnionPublicKey>>>,
    gateways: watch::Sender<GatewayState>,
    upload_routes: Mutex<Vec<Arc<UploadRoute>>>,
    publication: watch::Sender<Publication>,
    groups: [CircuitGroup; GROUP_COUNT],
    /// The guard, the vanguard and the gateway of each circuit that has been joined to a client.
    joined_routes: Mutex<Vec<(Vec<Identity>, Weak<Circuit>)>>,
    streams: StreamRegistry,
    /// From then on the service takes no new streams, and another one may have its name.
    stop: CancellationToken,
    /// Follows `stop` once the streams have ended, and closes the circuits.
    stopped: CancellationToken,
    /// A client has joined, and so may wait for this instance.
    has_had_client: AtomicBool,
}

/// What the descriptor is to say, and whether that leads to the service.
#[derive(Clone, Default, PartialEq)]
struct GatewayState {
    entries: Vec<GatewayEntry>,
    /// The clients that may learn `entries`. It changes together with them after a revocation.
    authorized_clients: Option<Vec<OnionPublicKey>>,
    working_count: usize,
    problem: Option<String>,
}

impl HiddenNode {
    /// The service keeps `owner` until it has stopped.
    pub fn start_service(
        self: &Arc<Self>,
        owner: impl Send + 'static,
        options: ServiceOptions,
    ) -> Result<Service, ServiceError> {
        validate_clients(&options.authorized_clients)?;
        let mut services = self.services.lock();
        let is_duplicate = |service: &Arc<ServiceState>| {
            !service.stop.is_cancelled()
                && (service.key.get_name() == options.key.get_name()
                    || (options.name.is_some() && service.local_name == options.name))
        };
        if services.iter().any(is_duplicate) {
            return Err(ServiceError::AlreadyPublished);
        }
        let state = Arc::new(ServiceState {
            key: options.key,
            local_name: options.name,
            instance_key: OnionKey::generate(),
            token_scope: TokenScope::generate(),
            ports: Mutex::new(options.ports),
            authorized_clients: watch::Sender::new(options.authorized_clients),
            gateways: Default::default(),
            upload_routes: Default::default(),
            publication: Default::default(),
            groups: Default::default(),
            joined_routes: Default::default(),
            streams: Default::default(),
            stop: CancellationToken::new(),
            stopped: CancellationToken::new(),
            has_had_client: AtomicBool::new(false),
        });
        services.push(state.clone());
        self.set_hosting(true);
        let (mut keeper, mut publisher) = (
            GatewayKeeper::new(self, &state),
            Publisher::new(self, &state),
        );
        let (node, service) = (self.clone(), state.clone());
        self.tasks.spawn_task(async move {
            let run = async { tokio::join!(keeper.keep_gateways(), publisher.keep_published()) };
            service.stop.run_until_cancelled(run).await;
            node.finish_service(&service, keeper, publisher).await;
            drop(owner);
        });
        Ok(Service { state })
    }

    fn set_hosting(&self, is_hosting: bool) {
        (self.choices).update_choices(|choices| choices.is_hosting = is_hosting);
        self.driver.set_hosting(is_hosting);
        self.shared.subscriber.set_hosting(is_hosting);
    }

    pub fn list_service_statuses(&self) -> Vec<ServiceStatus> {
        let services = self.services.lock();
        services
            .iter()
            .filter(|service| !service.stop.is_cancelled())
            .map(|service| service.get_status())
            .collect()
    }
}

impl Service {
    pub fn get_name(&self) -> ServiceName {
        self.state.key.get_name()
    }

    pub fn get_status(&self) -> ServiceStatus {
        self.state.get_status()
    }

    /// Also waits for the upload that follows a change of the authorized clients.
    /// Has no timeout. Meanwhile, [`ServiceStatus::problem`] says what the service lacks.
    pub async fn wait_until_published(&self) {
        let mut gateways = self.state.gateways.subscribe();
        let mut publication = self.state.publication.subscribe();
        let mut clients = self.state.authorized_clients.subscribe();
        let has_current_clients = || {
            let clients = self.state.authorized_clients.borrow().clone();
            self.state.publication.borrow().authorized_clients == clients
        };
        while !(self.get_status().is_published && has_current_clients()) {
            tokio::select! {
                _ = gateways.changed() => {}
                _ = publication.changed() => {}
                _ = clients.changed() => {}
            }
        }
    }

    /// Applies to new streams.
    pub fn set_ports(&self, ports: BTreeMap<u16, SocketAddr>) {
        *self.state.ports.lock() = ports;
    }

    /// If a client loses its access, this resets its streams and replaces the gateways that it knows.
    pub fn set_authorized_clients(
        &self,
        clients: Option<Vec<OnionPublicKey>>,
    ) -> Result<(), ServiceError> {
        validate_clients(&clients)?;
        let state = &self.state;
        state.authorized_clients.send_replace(clients);
        state
            .streams
            .abort_streams(|client| !state.is_authorized(client));
        Ok(())
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.state.stop.cancel();
    }
}

impl ServiceState {
    /// `client` is `None` if it has proved no key.
    fn is_authorized(&self, client: Option<&OnionPublicKey>) -> bool {
        let clients = self.authorized_clients.borrow();
        (clients.as_ref()).is_none_or(|clients| client.is_some_and(|key| clients.contains(key)))
    }

    fn get_status(&self) -> ServiceStatus {
        let (gateways, publication) = (
            self.gateways.borrow().clone(),
            self.publication.borrow().clone(),
        );
        let has_current_entry =
            (publication.entries.iter()).any(|entry| gateways.entries.contains(entry));
        let is_published =
            gateways.working_count > 0 && has_current_entry && !self.stop.is_cancelled();
        let problem = gateways.problem.or(publication.problem);
        let progress = match gateways.working_count {
            0 => "the service is connecting to its gateways",
            _ => "the service is uploading its descriptor",
        };
        ServiceStatus {
            hostname: self.key.get_name(),
            name: self.local_name.clone(),
            is_private: self.authorized_clients.borrow().is_some(),
            is_published,
            problem: problem.or((!is_published).then(|| progress.to_owned())),
            gateway_count: gateways.working_count,
            circuit_count: self.groups.iter().map(CircuitGroup::count_admitted).sum(),
            stream_count: self.streams.count_streams(),
        }
    }
}

fn validate_clients(clients: &Option<Vec<OnionPublicKey>>) -> Result<(), ServiceError> {
    let (clients, own_key) = (clients.as_deref().unwrap_or_default(), OnionKey::generate());
    if clients.len() > MAX_AUTHORIZED_CLIENTS {
        Err(ServiceError::TooManyClients)
    } else if clients.iter().any(|key| own_key.exchange(key).is_none()) {
        Err(ServiceError::InvalidClientKey)
    } else {
        Ok(())
    }
}
