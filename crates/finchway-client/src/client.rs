//! The client daemon: start, reload, status, and the handling of each proxy request.

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_directory::{DirectoryError, Subscriber};
use finchway_protocol::{
    hop::HopRole,
    identity::{Identity, IdentityKey},
    reason::RefusalReason,
};
use finchway_storage::{DataDirectory, StorageError};
use finchway_transport::{DataPath, listener::bind_listener, tls::Connector};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::{
    net::{TcpListener, TcpStream},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use crate::{
    destination::{Destination, NameAccess},
    driver::Driver,
    error::StreamError,
    guard_file::load_guards,
    policy::GuardSample,
    pool::{IsolationKey, Pool},
    proxy::{self, OpenError, Request},
    route::Hop,
    services::ClientServices,
    settings::{ClientSettings, EndpointError, Isolation, PathSettings, index_endpoints},
    status::{ClientStatus, ErrorStatus},
    tasks::TaskGroup,
};

/// How long a shutdown waits for the far ends to confirm the resets of open streams. A reset waits
/// behind its circuit's queue at a slow relay, or for the end of an outage.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the plain HTTP proxy passes on the responses that it holds when the client shuts down.
const RESPONSE_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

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

/// A running client. Dropping it resets its streams.
pub struct Client(Arc<Proxy>);

struct Proxy {
    identity: Identity,
    socks_address: SocketAddr,
    services: ClientServices,
    driver: Driver,
    tasks: TaskGroup,
    stop_accepting: CancellationToken,
    routing: Mutex<Routing>,
    latest_error: Mutex<Option<(Instant, String)>>,
}

/// The settings that decide where circuits go.
#[derive(PartialEq)]
struct Routing {
    paths: PathSettings,
    endpoints: HashMap<String, Arc<Hop>>,
    /// The entries with `allow_any_program`. A request with [`NameAccess::Public`] consults only
    /// these, so neither its reply nor its duration can depend on the others.
    public_endpoints: HashMap<String, Arc<Hop>>,
    /// Earlier entries whose identity `endpoints` lacks. They may still have open streams.
    removed_endpoints: Vec<(String, Arc<Hop>)>,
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
        let sample = load_guards(&data_directory)?;
        let pool = Pool::new(settings.paths.clone(), sample, Driver::read_clock());
        let services = ClientServices {
            data_path: DataPath::start(&settings.data_path).map_err(ClientError::Io)?,
            subscriber: Subscriber::start_with_caches(
                settings.directory.clone(),
                Some(data_directory.clone()),
                pool.list_caches(),
                settings.paths.excluded_relays.clone(),
            )?,
            connector: Connector::new(None),
        };
        services.data_path.register_metrics(registry);
        services.subscriber.register_metrics(registry);
        let client = Self::start_proxy(&settings, services, listener, pool, Some(data_directory))?;
        tracing::info!(
            "serving SOCKS and HTTP on port {}",
            client.0.socks_address.port()
        );
        Ok(client)
    }

    /// Starts one of any number of clients that use `services`. Its identity and guards last only
    /// as long as the client.
    pub fn start_shared(
        services: ClientServices,
        listener: TcpListener,
        settings: &ClientSettings,
    ) -> Result<Self, ClientError> {
        let pool = Pool::new(
            settings.paths.clone(),
            GuardSample::default(),
            Driver::read_clock(),
        );
        Self::start_proxy(settings, services, listener, pool, None)
    }

    /// Returns whether the client has an open circuit, which proves that it can build one.
    pub fn is_ready(&self) -> bool {
        self.0.driver.inspect_pool(Pool::has_open_circuit)
    }

    pub fn get_services(&self) -> &ClientServices {
        &self.0.services
    }

    pub fn get_status(&self) -> ClientStatus {
        let Proxy {
            identity,
            socks_address,
            services,
            driver,
            ..
        } = &*self.0;
        let now = Driver::read_clock();
        driver.inspect_pool(|pool| ClientStatus {
            identity: *identity,
            socks_address: *socks_address,
            guards: pool.list_guards(),
            circuits: pool.list_circuits(now),
            problem: pool
                .get_obstacle()
                .map(|error| services.describe_error(error)),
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
    pub fn reload(&self, settings: ClientSettings) -> Result<(), ClientError> {
        let mut routing = Routing::new(&settings)?;
        self.0
            .services
            .data_path
            .reload_settings(&settings.data_path);
        let mut current_routing = self.0.routing.lock();
        routing.removed_endpoints = (current_routing.iter_known_endpoints())
            .filter(|(_, known)| {
                routing
                    .endpoints
                    .values()
                    .all(|hop| hop.identity != known.identity)
            })
            .map(|(name, hop)| (name.clone(), hop.clone()))
            .collect();
        if *current_routing != routing {
            self.0.driver.reload_paths(routing.paths.clone());
            for (previous, current) in current_routing.list_address_changes(&routing) {
                self.0.driver.replace_endpoint(previous, current);
            }
            *current_routing = routing;
        }
        Ok(())
    }

    /// Stops accepting connections, and resets the open streams at both ends.
    pub async fn shut_down(&self) {
        {
            // Each request thus either has its stream before the resets start, or is rejected.
            let _routing = self.0.routing.lock();
            self.0.stop_accepting.cancel();
        }
        let resets = self.0.services.data_path.reset_streams();
        let responses = timeout(
            RESPONSE_FLUSH_TIMEOUT,
            self.0.tasks.wait_for_shutdown_tokens(),
        );
        if tokio::join!(timeout(SHUTDOWN_TIMEOUT, resets), responses)
            .0
            .is_err()
        {
            tracing::warn!(
                "not all resets of open streams were confirmed within {SHUTDOWN_TIMEOUT:?}"
            );
        }
        self.0.tasks.cancel_tasks();
        self.0.tasks.wait_stopped().await;
    }

    fn start_proxy(
        settings: &ClientSettings,
        services: ClientServices,
        listener: TcpListener,
        pool: Pool,
        data_directory: Option<Arc<DataDirectory>>,
    ) -> Result<Self, ClientError> {
        let identity_key = match &data_directory {
            Some(directory) => directory.load_or_create_identity_key()?,
            None => IdentityKey::generate(),
        };
        let tasks = TaskGroup::default();
        let client = Self(Arc::new(Proxy {
            identity: identity_key.get_identity(),
            socks_address: listener.local_addr().map_err(ClientError::Io)?,
            latest_error: Mutex::default(),
            routing: Mutex::new(Routing::new(settings)?),
            driver: Driver::start(pool, services.clone(), identity_key, data_directory, &tasks),
            services,
            tasks: tasks.clone(),
            stop_accepting: CancellationToken::new(),
        }));
        let proxy = client.0.clone();
        let serve_request = move |socket, request| proxy.clone().serve_request(socket, request);
        let server = proxy::serve_proxy(listener, tasks.clone(), serve_request);
        let server = client
            .0
            .stop_accepting
            .clone()
            .run_until_cancelled_owned(server);
        tasks.spawn_task(async { _ = server.await });
        Ok(client)
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.0.tasks.cancel_tasks();
    }
}

impl Routing {
    fn new(settings: &ClientSettings) -> Result<Self, EndpointError> {
        let public_entries = (settings.endpoints.iter()).filter(|entry| entry.allow_any_program);
        Ok(Self {
            paths: settings.paths.clone(),
            endpoints: index_endpoints(&settings.endpoints)?,
            public_endpoints: index_endpoints(public_entries)?,
            removed_endpoints: Vec::new(),
        })
    }

    fn iter_known_endpoints(&self) -> impl Iterator<Item = (&String, &Arc<Hop>)> {
        let removed = self.removed_endpoints.iter().map(|(name, hop)| (name, hop));
        self.endpoints.iter().chain(removed)
    }

    /// Pairs each endpoint whose address `next` no longer lists with an entry that has its identity,
    /// preferably under the same hostname.
    fn list_address_changes(&self, next: &Self) -> Vec<(Arc<Hop>, Arc<Hop>)> {
        let removed = (self.iter_known_endpoints())
            .filter(|(_, previous)| next.endpoints.values().all(|hop| hop != *previous));
        removed
            .filter_map(|(name, previous)| {
                let mut hops =
                    (next.endpoints.get(name).into_iter()).chain(next.endpoints.values());
                let current = hops.find(|hop| hop.identity == previous.identity)?;
                Some((previous.clone(), current.clone()))
            })
            .collect()
    }

    /// Returns `None` if `request` names an endpoint that is not configured, or not for its access.
    fn route_request(&self, request: &Request) -> Option<(IsolationKey, Destination)> {
        let Request {
            credentials,
            target,
            ..
        } = request;
        let key = IsolationKey {
            credentials: credentials.clone(),
            destination: (self.paths.isolation == Isolation::Destination)
                .then(|| (target.host.clone(), target.port)),
        };
        let endpoints = match request.name_access {
            NameAccess::Public => &self.public_endpoints,
            NameAccess::Private => &self.endpoints,
        };
        Some((key, Destination::from_target(target, endpoints)?))
    }
}

impl Proxy {
    async fn serve_request(self: Arc<Self>, socket: TcpStream, request: Request) -> io::Result<()> {
        let (protocol, departure) = (request.protocol, request.departure.clone());
        // A shutdown fails the stream, and would otherwise cancel this task before its reply.
        let shutdown_token = self.tasks.delay_shutdown();
        let result = {
            let routing = self.routing.lock();
            match routing.route_request(&request) {
                _ if self.stop_accepting.is_cancelled() => Err((socket, StreamError::ShuttingDown)),
                None => Err((socket, StreamError::UnknownEndpoint)),
                Some(_) if self.services.data_path.get_load().lacks_stream_memory => {
                    self.services.data_path.count_refusal(RefusalReason::Memory);
                    Err((socket, StreamError::ClientMemoryLimit))
                }
                Some((key, destination)) => {
                    let stream = self.services.data_path.create_stream(
                        socket,
                        request.target,
                        request.early_data,
                        protocol.encode_success(),
                    )?;
                    Ok(self.driver.add_stream(stream, key, destination))
                }
            }
        };
        let mut stream = match result {
            Ok(stream) => stream,
            Err((socket, error)) => {
                let reply =
                    protocol.encode_failure(classify_error(error), self.record_error(error));
                proxy::reject_request(socket, &reply).await;
                return Ok(());
            }
        };
        if let Some(departure) = departure {
            tokio::select! {
                _ = stream.wait_for_result() => {}
                is_orderly = departure.wait() => stream.stop_receiving(*is_orderly),
            }
        }
        if let Err(error) = stream.wait_for_result().await {
            let (error, cause) = match error {
                // The data path reports its own shutdown as a reset, which needs no warning.
                StreamError::ConnectionReset if self.stop_accepting.is_cancelled() => (
                    StreamError::ShuttingDown,
                    StreamError::ShuttingDown.to_string(),
                ),
                error => (error, self.record_error(error)),
            };
            let reply = protocol.encode_failure(classify_error(error), &cause);
            if let Some(socket) = stream.abort_stream(&self.tasks).await {
                proxy::reject_request(socket, &reply).await;
            }
            return Err(io::Error::other(cause));
        }
        if let Some(sender) = request.completion_sender {
            let _ = sender.send(());
        }
        drop(shutdown_token);
        let result = stream.close_socket(&self.tasks).await;
        result.map_err(|error| io::Error::other(self.record_error(error)))
    }

    /// Returns the error's description.
    fn record_error(&self, error: StreamError) -> String {
        let description = self.services.describe_error(error);
        if !error.is_from_destination() {
            tracing::warn!("a stream failed: {description}");
            *self.latest_error.lock() = Some((Driver::read_clock(), description.clone()));
        }
        description
    }
}

/// Selects the proxy's reply code.
fn classify_error(error: StreamError) -> OpenError {
    use StreamError as Error;

    match error {
        Error::ExitPolicy | Error::NotAuthorized => OpenError::NotPermitted,
        Error::HostNotFound
        | Error::HostUnreachable
        | Error::ResolverFailed
        | Error::EgressFailed
        | Error::UnknownEndpoint
        | Error::EndpointNotFound
        | Error::EndpointIdentity
        | Error::Unreachable {
            role: HopRole::Endpoint,
        } => OpenError::HostUnreachable,
        Error::ConnectionRefused | Error::ConnectionReset | Error::EndpointStopped => {
            OpenError::ConnectionRefused
        }
        Error::Timeout => OpenError::Timeout,
        _ => OpenError::NoCircuit,
    }
}
