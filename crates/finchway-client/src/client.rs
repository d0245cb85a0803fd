//! The client daemon: start, reload, status, and the proxy's accept loop.

use std::{collections::HashMap, io, net::SocketAddr, sync::Arc, time::Duration};

use finchway_directory::{DirectoryError, PathSelector, PathSettings, Subscriber};
use finchway_protocol::identity::IdentityKey;
use finchway_storage::{DataDirectory, StorageError};
use finchway_transport::{DataPath, listener::bind_listener, tls::Connector};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::{
    net::{TcpListener, TcpStream},
    time::sleep,
};

use crate::{
    ClientSettings, ClientStatus, EndpointAddress, EndpointError,
    circuits::{CircuitManager, Hop, IsolationKey},
    destination::Destination,
    proxy::{self, OpenError, Request},
    settings::index_endpoints,
    stream::StreamDriver,
    tasks::TaskGroup,
};

/// Lets the resets of open streams leave at shutdown, so that their far ends do not hold the
/// destinations' connections for the whole resume window.
const RESET_FLUSH_TIME: Duration = Duration::from_millis(300);

const CACHE_PREFERENCE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("cannot listen on socks_listen {address}: {cause}")]
    Listen {
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("cannot start the client: {0}")]
    Io(io::Error),
    #[error(transparent)]
    Endpoint(#[from] EndpointError),
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// What the clients of one process can share. Guards, links and circuits are never shared.
#[derive(Clone)]
pub struct ClientServices {
    pub(crate) data_path: DataPath,
    pub(crate) subscriber: Subscriber,
    pub(crate) connector: Connector,
}

impl ClientServices {
    pub fn new(data_path: DataPath, subscriber: Subscriber) -> Self {
        Self {
            data_path,
            subscriber,
            connector: Connector::new(None),
        }
    }
}

/// A running client. Dropping it resets its streams.
pub struct Client(Arc<Proxy>);

struct Proxy {
    socks_address: SocketAddr,
    services: ClientServices,
    manager: Arc<CircuitManager>,
    tasks: TaskGroup,
    routing: Mutex<Routing>,
}

/// The settings that decide where circuits go.
#[derive(PartialEq)]
struct Routing {
    paths: PathSettings,
    endpoints: HashMap<String, Hop>,
}

impl Client {
    pub async fn start(
        settings: ClientSettings,
        data_directory: Arc<DataDirectory>,
        registry: &mut Registry,
    ) -> Result<Self, ClientError> {
        let address = settings.socks_listen;
        let listener =
            bind_listener(address).map_err(|cause| ClientError::Listen { address, cause })?;
        let data_path = DataPath::start(&settings.data_path).map_err(ClientError::Io)?;
        let subscriber = Subscriber::start(settings.directory, Some(data_directory.clone()))?;
        data_path.register_metrics(registry);
        subscriber.register_metrics(registry);

        let services = ClientServices::new(data_path, subscriber);
        let client = Self::start_shared(
            services,
            listener,
            settings.paths,
            &settings.endpoints,
            Some(data_directory),
        )?;
        client
            .0
            .tasks
            .spawn_task(client.0.clone().prefer_guard_caches());
        tracing::info!(
            "serving SOCKS and HTTP on port {}",
            client.0.socks_address.port()
        );
        Ok(client)
    }

    /// Starts one of any number of clients that use `services`.
    ///
    /// Without a `data_directory`, its identity and guards last only as long as the client.
    pub fn start_shared(
        services: ClientServices,
        listener: TcpListener,
        paths: PathSettings,
        endpoints: &[EndpointAddress],
        data_directory: Option<Arc<DataDirectory>>,
    ) -> Result<Self, ClientError> {
        let socks_address = listener.local_addr().map_err(ClientError::Io)?;
        let endpoints = index_endpoints(endpoints)?;
        let identity_key = match &data_directory {
            Some(directory) => directory.load_or_create_identity_key()?,
            None => IdentityKey::generate(),
        };
        let selector = PathSelector::new(paths.clone(), data_directory)?;
        let tasks = TaskGroup::default();
        let manager = CircuitManager::start(
            services.clone(),
            selector,
            paths.guards.clone(),
            identity_key,
            tasks.clone(),
        );
        let proxy = Arc::new(Proxy {
            socks_address,
            services,
            manager,
            tasks,
            routing: Mutex::new(Routing { paths, endpoints }),
        });
        let handler = proxy.clone();
        let serve_request = move |socket, request| handler.clone().serve_request(socket, request);
        proxy.tasks.spawn_task(proxy::serve_proxy(
            listener,
            proxy.tasks.clone(),
            serve_request,
        ));
        Ok(Self(proxy))
    }

    /// Returns whether the client has an open circuit, which proves that it can build one.
    pub fn is_ready(&self) -> bool {
        self.0.manager.has_open_circuit()
    }

    pub fn get_services(&self) -> &ClientServices {
        &self.0.services
    }

    pub fn get_status(&self) -> ClientStatus {
        let Proxy {
            socks_address,
            services,
            manager,
            ..
        } = &*self.0;
        ClientStatus {
            identity: manager.get_identity(),
            socks_address: *socks_address,
            guards: manager.list_guards(),
            circuits: manager.list_circuits(),
            directory: services.subscriber.get_status(),
            data_path: services.data_path.get_status(),
        }
    }

    /// Applies `paths`, `endpoints` and the data path's limits. After an error nothing has changed.
    pub fn reload(&self, settings: ClientSettings) -> Result<(), ClientError> {
        let routing = Routing {
            endpoints: index_endpoints(&settings.endpoints)?,
            paths: settings.paths,
        };
        self.0
            .services
            .data_path
            .reload_settings(&settings.data_path);
        let mut current_routing = self.0.routing.lock();
        if *current_routing != routing {
            self.0.manager.reload_paths(routing.paths.clone());
            *current_routing = routing;
        }
        Ok(())
    }

    /// Stops accepting connections, and resets the open streams at both ends.
    pub async fn shut_down(&self) {
        let has_streams = self.0.services.data_path.get_status().stream_count > 0;
        self.0.tasks.cancel_tasks();
        self.0.tasks.wait_stopped().await;
        if has_streams {
            sleep(RESET_FLUSH_TIME).await;
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.0.tasks.cancel_tasks();
    }
}

impl Proxy {
    async fn serve_request(self: Arc<Self>, socket: TcpStream, request: Request) -> io::Result<()> {
        let Request {
            protocol,
            credentials,
            target,
            early_data,
        } = request;
        let destination = Destination::from_target(&target, &self.routing.lock().endpoints);
        let Some(destination) = destination else {
            tracing::warn!("a request names an endpoint that is not listed in `endpoints`");
            proxy::reject_request(
                socket,
                &protocol
                    .encode_failure(OpenError::HostUnreachable, "host not found in `endpoints`"),
            )
            .await;
            return Ok(());
        };
        let mut stream = self.services.data_path.create_stream(
            socket,
            target.clone(),
            early_data,
            protocol.encode_success(),
        )?;
        let driver = StreamDriver::new(
            self.manager.clone(),
            IsolationKey {
                credentials,
                target,
            },
            destination,
        );
        let Err(error) = driver.drive_stream(&mut stream).await else {
            return Ok(());
        };
        if error == OpenError::NoCircuit {
            tracing::info!("a stream could not be opened or resumed: {error}");
        }
        if let Some(socket) = stream.abort().await {
            proxy::reject_request(socket, &protocol.encode_failure(error, error)).await;
        }
        Ok(())
    }

    /// Directory downloads then reveal the client's address to no relay besides its guards.
    async fn prefer_guard_caches(self: Arc<Self>) {
        loop {
            let guards = self
                .manager
                .list_guards()
                .into_iter()
                .map(|guard| guard.identity);
            self.services.subscriber.prefer_caches(guards.collect());
            sleep(CACHE_PREFERENCE_INTERVAL).await;
        }
    }
}
