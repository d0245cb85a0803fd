//! A client's start, settings, state and shutdown. The submodules open its streams.

mod bootstrap;
mod control;
mod data_stream;
mod datagram_flow;
mod hidden_services;
mod lookup;
mod opening;
mod socket_stream;

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_config::ConfigError;
use finchway_directory::{DirectoryError, DirectoryHandle, DownloadSources, Subscriber};
use finchway_protocol::identity::{Identity, IdentityKey};
use finchway_storage::{DataDirectory, StorageError};
use finchway_transport::{
    DataPath,
    access::{Access, AccessError},
    source_address::NetworkMonitor,
    tls::Connector,
};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::{sync::broadcast, task::spawn_blocking, time::timeout};

pub use self::{
    data_stream::DataStream,
    datagram_flow::DatagramFlow,
    socket_stream::{SocketHandover, SocketStream},
};
use crate::{
    driver::Driver,
    event::ClientEvent,
    guard_file::load_guards,
    hidden::HiddenNode,
    policy::GuardSample,
    pool::Pool,
    routing::Routing,
    services::ClientServices,
    settings::{ClientSettings, EndpointError},
    status::{ClientStatus, ErrorStatus},
    tasks::TaskGroup,
};

/// How long a shutdown waits for the far ends to confirm the resets of open streams. A reset waits
/// behind its circuit's queue at a slow relay, or for the end of an outage.
pub(crate) const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);

/// Why a client did not start, or did not accept new settings.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ClientError {
    /// The network file is unreadable or invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("the client has no circuit after {timeout:?}: {problem}")]
    BootstrapTimeout { timeout: Duration, problem: String },
    #[error("cannot start the client: {0}")]
    Io(io::Error),
    #[error(transparent)]
    Access(#[from] AccessError),
    #[error(transparent)]
    Endpoint(#[from] EndpointError),
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// A running client. A clone refers to the same one, which stops with its last clone, stream and service.
///
/// Every method must be called within a Tokio runtime.
#[derive(Clone)]
pub struct ClientCore(Arc<State>);

struct State {
    identity: Identity,
    services: ClientServices,
    driver: Arc<Driver>,
    hidden: Arc<HiddenNode>,
    tasks: TaskGroup,
    /// Locked while a stream is created, so that each one either precedes a reload or a shutdown,
    /// or sees it.
    requests: Mutex<RequestRules>,
    latest_error: Mutex<Option<(Instant, String)>>,
    /// Keeps the directory locked until a shutdown. The tasks, which end later, have weak handles.
    data_directory: Mutex<Option<Arc<DataDirectory>>>,
}

struct RequestRules {
    routing: Routing,
    is_shutting_down: bool,
    /// Part of every isolation key, so that a change separates later streams from earlier ones.
    identity_generation: u64,
    has_onion_alias: bool,
}

impl ClientCore {
    /// Returns at once, before the client is ready. Its identity, guards and lists are kept in
    /// `data_directory`.
    pub fn start(
        settings: &ClientSettings,
        data_directory: Arc<DataDirectory>,
    ) -> Result<Self, ClientError> {
        let sample = load_guards(&data_directory)?;
        let pool = Pool::new(settings.paths.to_effective(), sample, Driver::read_clock());
        let connector = start_connector(settings, &data_directory)?;
        let services = ClientServices {
            data_path: DataPath::start(&settings.data_path).map_err(ClientError::Io)?,
            subscriber: start_subscriber(settings, &data_directory, &pool, connector.clone())?,
            connector,
            network_monitor: NetworkMonitor::start(),
            awake_count: Arc::default(),
        };
        Self::start_driver(settings, services, pool, Some(data_directory))
    }

    /// Starts another client that shares only this one's worker threads and directory, for test
    /// networks. Its identity and guards are not saved, and a shutdown resets the streams of both.
    pub fn start_shared(&self, settings: &ClientSettings) -> Result<Self, ClientError> {
        self.check_access(settings)?;
        let pool = Pool::new(
            settings.paths.to_effective(),
            GuardSample::default(),
            Driver::read_clock(),
        );
        Self::start_driver(settings, self.0.services.clone(), pool, None)
    }

    /// Returns the events from now on. A receiver that falls behind loses the oldest, and is told so.
    pub fn subscribe(&self) -> broadcast::Receiver<ClientEvent> {
        self.0.driver.subscribe()
    }

    /// Returns whether the client has an open circuit, which proves that it can build one, or has closed
    /// its circuits only because it is unused.
    pub fn is_ready(&self) -> bool {
        self.0.driver.inspect_pool(Pool::is_ready)
    }

    /// Has no timeout. Meanwhile, [`ClientStatus::problem`] says what the client lacks.
    pub async fn wait_until_ready(&self) {
        let mut events = self.subscribe();
        while !self.is_ready() {
            // An error means only that events were lost.
            let _ = events.recv().await;
        }
    }

    pub fn get_directory(&self) -> DirectoryHandle {
        self.0.services.subscriber.get_handle()
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.0.services.data_path.register_metrics(registry);
        self.0.services.subscriber.register_metrics(registry);
    }

    pub fn get_status(&self) -> ClientStatus {
        let State {
            identity,
            services,
            driver,
            ..
        } = &*self.0;
        let (now, access) = (Driver::read_clock(), services.connector.get_access());
        driver.inspect_pool(|pool| ClientStatus {
            identity: *identity,
            guards: pool.list_guards(),
            intermediaries: access.list_statuses(),
            reachable_ports: access.get_settings().reachable_ports.clone(),
            circuits: pool.list_circuits(now),
            problem: pool
                .get_blocking_error()
                .map(|error| services.describe_error(error)),
            services: self.0.hidden.list_service_statuses(),
            latest_error: self
                .0
                .latest_error
                .lock()
                .clone()
                .map(|(time, message)| ErrorStatus {
                    message,
                    age_seconds: (now - time).as_secs(),
                }),
            directory: services.subscriber.get_status(),
            data_path: services.data_path.get_status(),
        })
    }

    /// Applies `paths`, `endpoints` and the data path's limits. After an error nothing has changed.
    pub fn reload(&self, settings: &ClientSettings) -> Result<(), ClientError> {
        let State {
            services,
            driver,
            requests,
            ..
        } = &*self.0;
        self.check_access(settings)?;
        let mut routing = Routing::new(settings)?;
        services.data_path.reload_settings(&settings.data_path);
        let current_routing = &mut requests.lock().routing;
        routing.keep_removed_endpoints(current_routing);
        if *current_routing != routing {
            driver.reload_paths(routing.get_paths().clone());
            self.0.hidden.reload(routing.get_paths().clone());
            for (previous, current) in current_routing.list_address_changes(&routing) {
                driver.replace_endpoint(previous, current);
            }
            *current_routing = routing;
        }
        Ok(())
    }

    /// Rejects further requests, resets the open streams, and waits up to 30 s until their far ends
    /// have confirmed that. Each [`SocketStream`] must be polled meanwhile.
    ///
    /// Another client can then use the data directory, unless the caller still has a reference to it.
    pub async fn shut_down(&self) {
        self.0.requests.lock().is_shutting_down = true;
        let resets = timeout(SHUTDOWN_TIMEOUT, self.0.services.data_path.reset_streams());
        if let ((), Err(_)) = tokio::join!(self.0.hidden.stop_services(), resets) {
            tracing::warn!(
                "not all resets of open streams were confirmed within {SHUTDOWN_TIMEOUT:?}"
            );
        }
        let data_directory = self.0.data_directory.lock().take();
        if let Some(data_directory) = data_directory.and_then(Arc::into_inner) {
            // The drop waits for unsaved files.
            let _ = spawn_blocking(move || drop(data_directory)).await;
        }
    }

    fn check_access(&self, settings: &ClientSettings) -> Result<(), AccessError> {
        let running = self.0.services.connector.get_access().get_settings();
        match running.find_changed_key(&settings.paths.access) {
            Some(key) => Err(AccessError {
                key,
                cause: "changing this key requires a restart".to_owned(),
            }),
            None => Ok(()),
        }
    }

    fn start_driver(
        settings: &ClientSettings,
        services: ClientServices,
        pool: Pool,
        data_directory: Option<Arc<DataDirectory>>,
    ) -> Result<Self, ClientError> {
        let identity_key = match &data_directory {
            Some(directory) => directory.load_or_create_identity_key()?,
            None => IdentityKey::generate(),
        };
        let weak_directory = (data_directory.as_deref()).map(DataDirectory::create_weak_handle);
        let tasks = TaskGroup::default();
        let (identity, routing) = (identity_key.get_identity(), Routing::new(settings)?);
        let driver = Driver::start(
            pool,
            services.clone(),
            identity_key,
            weak_directory.clone(),
            &tasks,
        );
        let driver = Arc::new(driver);
        let paths = settings.paths.to_effective();
        let hidden = HiddenNode::new(
            services.clone(),
            driver.clone(),
            tasks.clone(),
            paths,
            weak_directory,
        );
        Ok(Self(Arc::new(State {
            identity,
            hidden: hidden.inspect_err(|_| tasks.cancel_tasks())?,
            latest_error: Mutex::default(),
            data_directory: Mutex::new(data_directory),
            requests: Mutex::new(RequestRules {
                routing,
                is_shutting_down: false,
                identity_generation: 0,
                has_onion_alias: false,
            }),
            driver,
            services,
            tasks,
        })))
    }
}

fn start_connector(
    settings: &ClientSettings,
    data_directory: &DataDirectory,
) -> Result<Connector, ClientError> {
    settings.paths.access.validate()?;
    let access = Access::start(*settings.paths.access.clone(), data_directory.get_path());
    Ok(Connector::for_client(access.map_err(ClientError::Io)?))
}

fn start_subscriber(
    settings: &ClientSettings,
    data_directory: &DataDirectory,
    pool: &Pool,
    connector: Connector,
) -> Result<Subscriber, DirectoryError> {
    let sources = DownloadSources {
        connector,
        guards: pool.list_caches(),
        reserves: Vec::from_iter(pool.list_guards().iter().map(|guard| guard.identity)),
        excluded_relays: settings.paths.excluded_relays.clone(),
        fallback_caches: settings.fallback_caches.clone(),
    };
    let weak_directory = Some(data_directory.create_weak_handle());
    Subscriber::start_with_sources(settings.directory.clone(), weak_directory, sources)
}

impl Drop for State {
    fn drop(&mut self) {
        self.tasks.cancel_tasks();
    }
}
