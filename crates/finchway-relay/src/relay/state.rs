//! The state that a relay's tasks share, and its rules for who may use it in which role.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_directory::Publisher;
use finchway_protocol::{
    extension::Extension,
    frame::{CircuitPurpose, CreateRequest},
    handshake::{HandshakeError, HandshakeReply, HopKeys, answer_handshake},
    hop::{HopRole, MIN_FAR_END_POSITION},
    identity::Identity,
    message::ControlMessage,
    reason::RefusalReason,
    stream::RESUME_WINDOW,
};
use finchway_transport::{
    Circuit, Link,
    tls::{Accepted, Connector},
};
use parking_lot::RwLock;

use super::{
    RelaySettings,
    endpoint_history::EndpointHistory,
    exit::{Exit, ExitHost, ExitStatus},
    gateway::Gateway,
    known_relays::KnownRelays,
    link_table::LinkTable,
    quota::{Quota, QuotaLevel},
    stop_history::StopHistory,
    store::DescriptorStore,
    stream_destinations::StreamDestinations,
    uplink::SharedUplink,
};
use crate::{
    admission::{Holder, LinkLeases},
    server::{Hop, Peer, PendingAuthorization, Server},
};

/// This long after the quota's exhaustion, a stream that remains only delivers what it has received.
const MAX_EXPIRY_DELAY: Duration = Duration::from_secs(2);

pub struct RelayState {
    pub server: Server,
    pub identity: Identity,
    pub connector: Connector,
    pub settings: RwLock<RelaySettings>,
    /// Present while the relay has the exit role.
    pub exit: RwLock<Option<Arc<Exit>>>,
    pub exit_host: Arc<ExitHost>,
    pub publisher: Publisher,
    pub known_relays: KnownRelays,
    pub links: LinkTable,
    pub endpoint_history: EndpointHistory,
    pub gateway: Gateway,
    pub descriptor_store: DescriptorStore,
    pub stop_history: StopHistory,
    pub stream_destinations: StreamDestinations,
    pub quota: Arc<Quota>,
    pub uplink: Arc<SharedUplink>,
}

impl RelayState {
    /// Looks up a relay's addresses. A miss may mean that a client has a newer list, so it starts a download.
    pub fn find_relay(&self, identity: &Identity) -> Option<Vec<SocketAddr>> {
        let addresses = self.known_relays.get_addresses(identity);
        if addresses.is_none() {
            self.publisher.get_subscriber().request_refresh();
        }
        addresses
    }

    pub fn get_exit_status(&self) -> Option<ExitStatus> {
        self.exit
            .read()
            .as_ref()
            .map(|_| self.exit_host.get_status())
    }

    /// Returns why the relay takes on no new work, whatever its load.
    pub fn get_drain_reason(&self) -> Option<RefusalReason> {
        if self.quota.get_level() != QuotaLevel::Available {
            return Some(RefusalReason::Quota);
        }
        self.server
            .is_shutting_down()
            .then_some(RefusalReason::ShuttingDown)
    }

    /// Returns why a circuit at the position of an exit may not be extended to `next_hop`. A relay
    /// that has no streams may have admitted it only to report that.
    pub fn get_extend_refusal(&self, next_hop: &Identity) -> Option<RefusalReason> {
        let roles = self.settings.read().roles;
        let is_relay = self.is_listed_relay(next_hop)
            || self.known_relays.get_former_addresses(next_hop).is_some();
        let has_role = roles.exit || (roles.middle && is_relay);
        (self.get_drain_reason())
            .or((!has_role).then_some(RefusalReason::Role))
            .filter(|_| !self.server.has_streams())
    }

    pub async fn follow_directory(self: Arc<Self>) {
        let mut views = self.publisher.get_subscriber().watch_view();
        views.mark_changed();
        while views.changed().await.is_ok() {
            let view = views.borrow_and_update().clone();
            self.known_relays.update_view(view, Instant::now());
        }
    }

    /// Returns the bytes that this process has sent and received.
    pub fn get_traffic_bytes(&self) -> u64 {
        let has_ipv6 = self.settings.read().listen.iter().any(SocketAddr::is_ipv6);
        self.uplink.get_traffic_bytes(has_ipv6)
            + self.server.get_failed_connection_bytes()
            + self.publisher.get_traffic_bytes()
            + self.exit_host.datagrams.get_traffic_bytes()
    }

    pub async fn enforce_quota(self: Arc<Self>) {
        loop {
            self.quota.record_traffic(self.get_traffic_bytes());
            let level = self.quota.get_level();
            self.publisher.set_withdrawn(level != QuotaLevel::Available);
            self.publisher
                .get_subscriber()
                .set_paused(level == QuotaLevel::Exhausted);
            // Exhaustion closes every link, and no stream can resume before the next month.
            self.server
                .data_path
                .set_quota_exhausted(level == QuotaLevel::Exhausted);
            if level == QuotaLevel::Draining {
                // Repeated, because an announcement skips circuits that are still being built.
                self.server.data_path.announce_shutdown();
            }
            tokio::time::sleep(self.quota.compute_poll_interval()).await;
        }
    }
}

impl Hop for RelayState {
    fn get_server(&self) -> &Server {
        &self.server
    }

    fn list_relay_links(&self, max_count: usize) -> Vec<Link> {
        self.links.list_relay_links(max_count)
    }

    async fn serve_link(
        self: Arc<Self>,
        connection: Accepted,
        address: Holder,
        descriptor: LinkLeases,
    ) {
        self.uplink.count_handshake(&connection.stream);
        self.accept_link(
            connection.stream,
            connection.peer_identity,
            address,
            descriptor,
        )
        .await;
    }

    const HAS_RELAY_LIST: bool = true;

    fn may_hold_streams(&self) -> bool {
        self.settings.read().roles.exit || self.server.has_streams()
    }

    fn is_listed_relay(&self, identity: &Identity) -> bool {
        self.known_relays.get_addresses(identity).is_some()
    }

    fn is_authority_address(&self, address: IpAddr) -> bool {
        let authorities = self.publisher.get_authority_addresses();
        authorities
            .iter()
            .any(|authority| authority.ip() == address.to_canonical())
    }

    async fn serve_directory(self: Arc<Self>, connection: Accepted) {
        if self.quota.get_level() == QuotaLevel::Exhausted {
            self.uplink.count_handshake(&connection.stream);
        } else {
            self.publisher
                .serve_connection(connection.stream, connection.peer_identity)
                .await;
        }
    }

    fn authorize_circuit(
        &self,
        peer: &Peer,
        request: &CreateRequest,
    ) -> Result<HopRole, RefusalReason> {
        let role = HopRole::for_relay(request.position, request.purpose);
        // A stream cannot move to another exit, so it outlasts the role too. And only the relay itself
        // can tell a client that a stream is gone, as after a restart: a refusal could come from the middle.
        let may_resume_streams = || {
            request.purpose == CircuitPurpose::Resume
                && role == Some(HopRole::Exit)
                && self.quota.get_exhaustion_age().is_none_or(|age| {
                    age < RESUME_WINDOW && (!self.server.has_streams() || age > MAX_EXPIRY_DELAY)
                })
        };
        if let Some(reason) = self.get_drain_reason()
            && !may_resume_streams()
        {
            return Err(reason);
        }
        // Anybody can generate an identity. If that were enough, an exit would be a one-hop proxy.
        let is_from_relay = || {
            peer.identity
                .is_some_and(|identity| self.find_relay(&identity).is_some())
        };
        let (roles, is_gateway) = {
            let settings = self.settings.read();
            (settings.roles, settings.is_gateway())
        };
        let extensions = self.server.data_path.get_extensions();
        let is_served = |role: &HopRole| match role {
            _ if role.is_for_services() && !extensions.contains(Extension::HiddenServices) => false,
            HopRole::Guard => roles.guard,
            HopRole::Middle | HopRole::Detour | HopRole::ThirdHop => {
                roles.middle && is_from_relay()
            }
            HopRole::Exit => (roles.exit || may_resume_streams()) && is_from_relay(),
            HopRole::Gateway => roles.middle && is_gateway && is_from_relay(),
            HopRole::GatewayOrStore => is_from_relay(),
            HopRole::Endpoint => false,
        };
        role.filter(is_served).ok_or(RefusalReason::Role)
    }

    fn answer_handshake(
        &self,
        request: &CreateRequest,
    ) -> Result<(HopKeys, HandshakeReply), HandshakeError> {
        let onion_keys = self.publisher.get_onion_keys();
        answer_handshake(
            &self.identity,
            onion_keys.iter(),
            request.position,
            self.server.data_path.get_extensions(),
            &request.handshake,
        )
    }

    fn serve_service_hop(
        self: &Arc<Self>,
        role: HopRole,
        request: &CreateRequest,
        circuit: Circuit,
    ) {
        self.answer_service_hop(role, request, circuit);
    }

    async fn serve_circuit(
        self: Arc<Self>,
        circuit: Circuit,
        position: u8,
        _: [u8; 32],
        _: Option<PendingAuthorization>,
    ) {
        self.answer_requests(circuit, position, None).await;
    }

    async fn extend_resume_attempt(self: Arc<Self>, circuit: Circuit, request: ControlMessage) {
        self.answer_requests(circuit, MIN_FAR_END_POSITION, Some(request))
            .await;
    }
}
