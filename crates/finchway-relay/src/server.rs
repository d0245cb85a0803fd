//! What a relay and an endpoint have in common: both accept links, circuits and streams.

mod circuit;
mod connection;
mod destination;
mod drain;
mod handover;
mod idle_link;
mod stream;
mod tasks;
mod tls_pacer;
mod uplink_retest;

use std::{
    collections::VecDeque,
    net::IpAddr,
    sync::Arc,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use finchway_protocol::{
    frame::CreateRequest,
    handshake::{HandshakeError, HandshakeReply, HopKeys},
    hop::HopRole,
    identity::Identity,
    message::ControlMessage,
    reason::RefusalReason,
};
use finchway_transport::{Circuit, DataPath, DataPathSettings, Link, tls::Accepted};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::Notify;

use self::{
    circuit::PendingHandshake, drain::Drain, handover::Handover, tasks::Tasks, tls_pacer::TlsPacer,
};
pub use self::{
    circuit::{Peer, PendingAuthorization, add_link},
    connection::{bind_listeners, remove_covered_addresses, start_accepting},
    destination::{connect_destination, lacks_ipv6_route, lacks_route, report_shortage},
    stream::{StreamDestination, open_stream},
    tls_pacer::charge_outgoing_handshake,
    uplink_retest::retest_full_uplink,
};
use crate::{
    AdmissionStatus, DaemonError,
    admission::{Admission, Holder, LinkLeases},
    throttle::Throttle,
};

/// How long a daemon waits for its circuits to move and its streams to finish.
pub const DEFAULT_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);

const STREAM_SWEEP_INTERVAL: Duration = Duration::from_secs(5);

/// What a relay and an endpoint do differently.
pub trait Hop: Send + Sync + 'static {
    fn get_server(&self) -> &Server;

    /// Handles an incoming link after its TLS handshake. `address` is its source network.
    fn serve_link(
        self: Arc<Self>,
        connection: Accepted,
        address: Holder,
        descriptor: LinkLeases,
    ) -> impl Future<Output = ()> + Send;

    /// Returns up to `max_count` links that may carry the padding of an uplink test.
    fn list_relay_links(&self, max_count: usize) -> Vec<Link>;

    /// Whether [`Self::is_listed_relay`] can be true.
    const HAS_RELAY_LIST: bool = false;

    fn is_listed_relay(&self, _identity: &Identity) -> bool {
        false
    }

    /// Returns whether a resume can have a stream here, and so may exceed the node's capacity.
    fn may_hold_streams(&self) -> bool {
        true
    }

    fn is_authority_address(&self, _address: IpAddr) -> bool {
        false
    }

    /// Closes a link from `address` that nobody needs, and releases its leases. Returns false if
    /// there is none.
    fn evict_unused_link(&self, _address: Holder) -> impl Future<Output = bool> + Send {
        async { false }
    }

    /// Handles a connection for the directory, which a full node still accepts from an authority.
    fn serve_directory(self: Arc<Self>, _connection: Accepted) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Decides whether `peer` may make `request`, whatever the load, and returns this node's role in
    /// the circuit. Runs on the data-path thread.
    fn authorize_circuit(
        &self,
        peer: &Peer,
        request: &CreateRequest,
    ) -> Result<HopRole, RefusalReason>;

    fn answer_handshake(
        &self,
        request: &CreateRequest,
    ) -> Result<(HopKeys, HandshakeReply), HandshakeError>;

    /// Answers the client's requests for as long as `circuit` ends at this node. `unauthorized`
    /// records when the client is authorized.
    fn serve_circuit(
        self: Arc<Self>,
        circuit: Circuit,
        position: u8,
        transcript_hash: [u8; 32],
        unauthorized: Option<PendingAuthorization>,
    ) -> impl Future<Output = ()> + Send;

    /// Replaces [`Self::answer_handshake`] and [`Self::serve_circuit`] in a role of hidden services,
    /// where the reply may have to wait for a service.
    fn serve_service_hop(
        self: &Arc<Self>,
        _role: HopRole,
        _request: &CreateRequest,
        circuit: Circuit,
    ) {
        circuit.refuse(RefusalReason::Role);
    }

    /// Answers `request`, an `Extend` on a circuit that a full node has admitted for a resume.
    fn extend_resume_attempt(
        self: Arc<Self>,
        circuit: Circuit,
        _request: ControlMessage,
    ) -> impl Future<Output = ()> + Send {
        async move { circuit.close() }
    }
}

pub struct Server {
    pub data_path: DataPath,
    pub admission: Admission,
    pub tasks: Tasks,
    /// Notified when a circuit or stream is refused for the uplink's capacity.
    pub uplink_exhausted: Notify,
    descriptors_scarce: Notify,
    stream_sweeps: Throttle,
    tls_pacer: TlsPacer,
    /// The packets of incoming connections that were refused, or whose handshakes failed.
    failed_connection_bytes: AtomicU64,
    handover: Handover,
    pending_handshakes: Mutex<VecDeque<PendingHandshake>>,
    drain: Drain,
}

impl Server {
    pub fn start(
        settings: &DataPathSettings,
        max_circuits: Option<usize>,
        testing_network: bool,
        registry: &mut Registry,
    ) -> Result<Self, DaemonError> {
        let data_path = DataPath::start(settings).map_err(DaemonError::Workers)?;
        data_path.register_metrics(registry);
        Ok(Self {
            admission: Admission::new(data_path.clone(), max_circuits, testing_network)?,
            tasks: Tasks::start(settings.worker_threads).map_err(DaemonError::Workers)?,
            uplink_exhausted: Notify::new(),
            descriptors_scarce: Notify::new(),
            stream_sweeps: Throttle::new(STREAM_SWEEP_INTERVAL),
            tls_pacer: TlsPacer::new(),
            failed_connection_bytes: AtomicU64::new(0),
            handover: Handover::default(),
            pending_handshakes: Mutex::default(),
            drain: Drain::default(),
            data_path,
        })
    }

    pub fn reload_limits(&self, settings: &DataPathSettings, max_circuits: Option<usize>) {
        self.data_path.reload_settings(settings);
        self.admission.set_max_circuits(max_circuits);
    }

    pub fn get_failed_connection_bytes(&self) -> u64 {
        self.failed_connection_bytes.load(Ordering::Relaxed)
    }

    fn count_failed_connection(&self, byte_count: u64) {
        (self.failed_connection_bytes).fetch_add(byte_count, Ordering::Relaxed);
    }

    /// Waits until the TLS handshake of a connection from `address` may start.
    async fn wait_for_tls_turn(&self, address: Holder) -> Result<(), RefusalReason> {
        let holder = self.admission.get_holder(address);
        let uplink_rate = self.admission.get_admission_rate();
        self.tls_pacer.wait_for_turn(holder, uplink_rate).await
    }

    /// Shortens the idle timeouts of the links if their descriptors may soon be needed.
    pub fn check_descriptors(&self) {
        if self.admission.are_descriptors_scarce() {
            self.descriptors_scarce.notify_waiters();
        }
    }

    /// Gives up streams that have long been detached. Returns false if that was done only recently.
    fn sweep_detached_streams(&self) -> bool {
        let is_due = self.stream_sweeps.try_acquire();
        if is_due {
            self.data_path.close_expendable_streams();
        }
        is_due
    }

    pub fn is_shutting_down(&self) -> bool {
        self.drain.get_remaining_time().is_some()
    }

    /// A stream that ends here cannot move, so it may need a new circuit even during shutdown.
    pub fn has_streams(&self) -> bool {
        self.data_path.get_load().stream_count > 0
    }

    pub fn get_admission_status(&self) -> AdmissionStatus {
        let mut status = self.admission.get_status();
        if let Some(remaining_time) = self.drain.get_remaining_time() {
            status.remaining_drain_seconds = Some(remaining_time.as_secs_f64().ceil() as u64);
            status.refusal_reason = Some(RefusalReason::ShuttingDown);
        }
        status
    }
}

/// Owns a node. Its tasks refer to it, so dropping this cancels them, which then frees the node.
pub struct HopOwner<H: Hop>(pub Arc<H>);

impl<H: Hop> std::ops::Deref for HopOwner<H> {
    type Target = Arc<H>;

    fn deref(&self) -> &Arc<H> {
        &self.0
    }
}

impl<H: Hop> Drop for HopOwner<H> {
    fn drop(&mut self) {
        self.get_server().tasks.cancel_all();
    }
}
