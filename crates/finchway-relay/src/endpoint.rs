//! The endpoint daemon: a fourth hop that ends streams beside one service.

mod authorization;
mod stream_owners;

use std::{
    io,
    net::SocketAddr,
    os::fd::RawFd,
    sync::{Arc, Weak},
    time::Duration,
};

use finchway_directory::DirectoryError;
use finchway_protocol::{
    frame::{CircuitPurpose, CreateRequest},
    handshake::{
        AUTHENTICATION_CONTEXT, HandshakeError, HandshakeReply, HopKeys, OnionKey, answer_handshake,
    },
    hop::HopRole,
    identity::Identity,
    message::ControlMessage,
    reason::{RefusalReason, ResetReason},
    stream::DEFAULT_RESUME_TIMEOUT,
};
use finchway_storage::DataDirectory;
use finchway_transport::{
    Circuit, CircuitEvent, DataPathSettings, DataPathStatus, Link, Pacing, PendingStream,
    handover::InheritedState, tls::Accepted,
};
use futures_util::TryFutureExt;
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout_at},
};

pub use self::authorization::AuthorizedClients;
use self::stream_owners::StreamOwners;
use crate::{
    AdmissionStatus, DaemonError,
    admission::{Holder, LinkLeases},
    destination_pacer::DestinationPacer,
    server::{
        Hop, HopOwner, Peer, PendingAuthorization, Server, add_link, bind_listeners,
        connect_destination, open_stream, retest_full_uplink, start_accepting,
    },
};

/// How long a client that is not authorized can hold a circuit.
const AUTHORIZATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EndpointSettings {
    pub listen: Vec<SocketAddr>,
    /// The service. Every stream goes there, whatever host and port the client names.
    pub forward: SocketAddr,
    pub authorized_clients: AuthorizedClients,
    pub max_circuits: Option<usize>,
    pub resume_timeout: Option<Duration>,
    pub shutdown_timeout: Duration,
    pub testing_network: bool,
    pub data_path: DataPathSettings,
}

impl EndpointSettings {
    /// Returns how long a detached stream is kept.
    pub fn get_resume_timeout(&self) -> Duration {
        self.resume_timeout
            .unwrap_or(match self.authorized_clients {
                AuthorizedClients::Everyone => DEFAULT_RESUME_TIMEOUT,
                AuthorizedClients::Listed(_) => Duration::from_hours(24),
            })
    }

    /// Checks what can be checked without starting an endpoint.
    pub fn validate(&self) -> Result<(), DirectoryError> {
        if self.forward.port() == 0 || self.listen.contains(&self.forward) {
            return Err(DirectoryError::InvalidSetting {
                key: "forward",
                cause: format!(
                    "is {}, expected the service's address, with a port other than 0 and that of `listen`",
                    self.forward
                ),
            });
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndpointStatus {
    pub forward: SocketAddr,
    pub admission: AdmissionStatus,
    pub data_path: DataPathStatus,
}

/// A running endpoint. Dropping it resets its connections.
pub struct Endpoint(HopOwner<EndpointState>);

struct EndpointState {
    server: Server,
    pacer: DestinationPacer,
    identity: Identity,
    onion_key: OnionKey,
    settings: RwLock<EndpointSettings>,
    reloaded: Notify,
    stream_owners: StreamOwners,
    /// Oldest first. Closed ones leave when the next is added.
    links: Mutex<Vec<IncomingLink>>,
}

#[derive(Clone)]
struct IncomingLink {
    link: Link,
    source: Holder,
    is_used: watch::Receiver<bool>,
    /// See [`LinkLeases::resume_attempts`].
    resume_attempts: Weak<()>,
}

impl Endpoint {
    pub async fn start(
        settings: EndpointSettings,
        data_directory: Arc<DataDirectory>,
        registry: &mut Registry,
    ) -> Result<Self, DaemonError> {
        Self::take_over(
            settings,
            data_directory,
            registry,
            InheritedState::default(),
        )
        .await
    }

    /// Starts with the streams and sockets of the endpoint that has called [`Self::hand_over`].
    pub async fn take_over(
        settings: EndpointSettings,
        data_directory: Arc<DataDirectory>,
        registry: &mut Registry,
        inherited: InheritedState,
    ) -> Result<Self, DaemonError> {
        settings.validate()?;
        let identity_key = data_directory.load_or_create_identity_key()?;
        let listeners = bind_listeners(&settings.listen, inherited.listeners)?;
        let server = Server::start(
            &settings.data_path,
            settings.max_circuits,
            settings.testing_network,
            registry,
        )?;
        let state = Arc::new(EndpointState {
            pacer: DestinationPacer::new(server.data_path.clone()),
            server,
            identity: identity_key.get_identity(),
            onion_key: OnionKey::from_identity_key(&identity_key),
            settings: RwLock::new(settings),
            reloaded: Notify::new(),
            stream_owners: StreamOwners::default(),
            links: Mutex::default(),
        });
        state
            .server
            .data_path
            .set_resume_timeout(state.settings.read().get_resume_timeout());
        (state.server.tasks).spawn_control(retest_full_uplink(state.clone()));
        let owners = &state.stream_owners;
        state.server.restore_streams(inherited.streams, |stream| {
            owners.register_stream(stream.aborter, stream.client)
        });
        owners.abort_unauthorized_streams(&state.settings.read().authorized_clients);
        start_accepting(
            &state,
            listeners,
            inherited.monitor_connections,
            &identity_key,
        );
        Ok(Self(HopOwner(state)))
    }

    pub fn is_ready(&self) -> bool {
        !self.0.server.is_shutting_down()
    }

    pub fn get_status(&self) -> EndpointStatus {
        EndpointStatus {
            admission: self.0.server.get_admission_status(),
            data_path: self.0.server.data_path.get_status(),
            forward: self.0.settings.read().forward,
        }
    }

    /// Applies `settings` to new streams, and resets those of removed clients.
    ///
    /// `listen` and `testing_network` need a restart.
    pub fn reload(&self, settings: EndpointSettings) -> Result<(), DaemonError> {
        settings.validate()?;
        self.0
            .server
            .reload_limits(&settings.data_path, settings.max_circuits);
        self.0
            .server
            .data_path
            .set_resume_timeout(settings.get_resume_timeout());
        let mut current_settings = self.0.settings.write();
        *current_settings = settings;
        self.0
            .stream_owners
            .abort_unauthorized_streams(&current_settings.authorized_clients);
        self.0.reloaded.notify_waiters();
        Ok(())
    }

    /// Calls `execute` with the descriptor of the endpoint's state. If that returns, the endpoint continues.
    pub async fn hand_over(&self, execute: impl FnOnce(RawFd) -> io::Error) -> io::Error {
        self.0.server.hand_over(execute).await
    }

    /// Rejects new streams, and waits up to `shutdown_timeout` for the open ones to finish.
    pub async fn shut_down(&self) {
        let get_timeout = || self.0.settings.read().shutdown_timeout;
        self.0.server.drain_circuits(get_timeout).await;
    }
}

impl EndpointState {
    fn is_authorized(&self, client: Option<&Identity>) -> bool {
        self.settings
            .read()
            .authorized_clients
            .allows_client(client)
    }

    fn forward_stream(&self, stream: PendingStream, circuit: Holder, client: Option<Identity>) {
        // Registered before the check, so that a concurrent reload cannot miss the stream.
        let registration = self
            .stream_owners
            .register_stream(stream.create_aborter(), client);
        if !self.is_authorized(client.as_ref()) {
            return stream.reject(ResetReason::NotPermitted);
        }
        let (forward, bandwidth_rate) = {
            let settings = self.settings.read();
            (settings.forward, settings.data_path.bandwidth_rate)
        };
        // The ceiling covers all that leaves the host.
        let (pacing, window) =
            if bandwidth_rate.is_none() || forward.ip().to_canonical().is_loopback() {
                (Pacing::Unpaced, Default::default())
            } else {
                (Pacing::Paced, self.pacer.select_initial_window())
            };
        let pacer = self.pacer.clone();
        let connect = async move {
            pacer.reserve_connection(forward).await;
            let result = connect_destination(forward, None, window).await;
            result.inspect(|_| pacer.charge_connection(forward))
        };
        let connect = connect.map_err(|reason| match reason {
            // No other exit would help.
            ResetReason::EgressFailed => ResetReason::HostUnreachable,
            reason => reason,
        });
        open_stream(&self.server, stream, circuit, pacing, registration, connect);
    }
}

impl Hop for EndpointState {
    fn get_server(&self) -> &Server {
        &self.server
    }

    async fn serve_link(
        self: Arc<Self>,
        connection: Accepted,
        holder: Holder,
        mut descriptor: LinkLeases,
    ) {
        let is_used = descriptor.is_used.insert(Default::default()).subscribe();
        let resume_attempts = Arc::downgrade(&descriptor.resume_attempts);
        let peer = Peer {
            identity: connection.peer_identity,
            holder,
        };
        if let Ok(link) = add_link(&self, connection.stream, peer, descriptor).await {
            let mut links = self.links.lock();
            links.retain(|entry| !entry.link.is_closed());
            links.push(IncomingLink {
                link,
                source: holder,
                is_used,
                resume_attempts,
            });
        }
    }

    /// An exit requests a circuit as soon as its link is open, so the oldest link without an authorized
    /// client or a resume attempt is a stranger's.
    async fn evict_unused_link(&self, address: Holder) -> bool {
        let is_unused = |entry: &&IncomingLink| {
            entry.source == address
                && !*entry.is_used.borrow()
                && entry.resume_attempts.strong_count() <= 1
                && !entry.link.is_closed()
        };
        let Some(mut entry) = self.links.lock().iter().find(is_unused).cloned() else {
            return false;
        };
        entry.link.close();
        let _ = entry.is_used.changed().await;
        true
    }

    fn list_relay_links(&self, max_count: usize) -> Vec<Link> {
        let links = self.links.lock();
        let open_links = links
            .iter()
            .map(|entry| &entry.link)
            .filter(|link| !link.is_closed());
        open_links.take(max_count).cloned().collect()
    }

    fn authorize_circuit(
        &self,
        _: &Peer,
        request: &CreateRequest,
    ) -> Result<HopRole, RefusalReason> {
        let may_resume_streams =
            || request.purpose == CircuitPurpose::Resume && self.server.has_streams();
        let role = HopRole::for_endpoint(request.position).ok_or(RefusalReason::Role)?;
        if self.server.is_shutting_down() && !may_resume_streams() {
            Err(RefusalReason::ShuttingDown)
        } else {
            Ok(role)
        }
    }

    fn answer_handshake(
        &self,
        request: &CreateRequest,
    ) -> Result<(HopKeys, HandshakeReply), HandshakeError> {
        answer_handshake(
            &self.identity,
            [&self.onion_key],
            request.position,
            self.server.data_path.get_extensions(),
            &request.handshake,
        )
    }

    async fn serve_circuit(
        self: Arc<Self>,
        circuit: Circuit,
        _: u8,
        transcript_hash: [u8; 32],
        mut unauthorized: Option<PendingAuthorization>,
    ) {
        let holder = Holder::create_unique();
        let mut deadline = Instant::now() + AUTHORIZATION_TIMEOUT;
        let mut client = None;
        loop {
            let event = if self.is_authorized(client.as_ref()) {
                if let Some(authorization) = unauthorized.take() {
                    authorization.record_success();
                }
                tokio::select! {
                    event = circuit.receive_event() => event.ok(),
                    () = self.reloaded.notified() => {
                        deadline = Instant::now() + AUTHORIZATION_TIMEOUT;
                        continue;
                    }
                }
            } else if Instant::now() >= deadline {
                // `timeout_at` ignores the deadline while events are ready.
                None
            } else {
                timeout_at(deadline, circuit.receive_event())
                    .await
                    .ok()
                    .and_then(Result::ok)
            };
            match event {
                Some(CircuitEvent::Message(ControlMessage::Authenticate {
                    identity,
                    signature,
                })) if client.is_none()
                    && identity.verify_signature(
                        AUTHENTICATION_CONTEXT,
                        &transcript_hash,
                        &signature,
                    ) =>
                {
                    client = Some(identity);
                }
                Some(CircuitEvent::StreamRequested(stream)) => {
                    self.forward_stream(stream, holder, client)
                }
                Some(CircuitEvent::Message(_)) | None => return circuit.close(),
            }
        }
    }
}
