//! Listens, and takes incoming connections through their TLS handshake.

use std::{
    future::{pending, poll_fn},
    io::{self, ErrorKind},
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    os::fd::AsFd,
    pin::pin,
    sync::Arc,
    task::Poll,
    time::Duration,
};

use finchway_protocol::{identity::IdentityKey, reason::RefusalReason};
use finchway_transport::{
    connection_refusal::refuse_connection,
    connection_slots::ConnectionSlots,
    listener::{accept_connection, bind_listener},
    monitor_connection::{answer_preamble, hold_connection},
    pending_handshakes::{PendingHandshake, PendingHandshakes, wait_for_client_hello},
    tcp_info::count_packet_bytes,
    tls::{Accepted, Acceptor, Service, is_protocol_offered, parse_relay_name},
};
use itertools::Itertools;
use rustix::net::sockopt::set_tcp_quickack;
use scopeguard::ScopeGuard;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Mutex, OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout, timeout_at},
};

use super::{
    Hop, Server,
    tls_pacer::{charge_incoming_connection, charge_incoming_handshake},
};
use crate::{
    DaemonError,
    admission::{Holder, LinkLeases},
};

/// Allows for a client behind a FIFO of several seconds. A node that needs the room evicts sooner.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);

/// A part of the reserved descriptors, with which a full relay still passes reachability tests.
const MAX_AUTHORITY_CONNECTIONS: usize = 4;

/// Each can make the TLS library buffer up to 64 KiB.
const MAX_PENDING_HANDSHAKES: usize = 512;

/// A handshake takes one round trip, so none of a burst of real peers is evicted.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(500);

/// Removes duplicates, and `0.0.0.0` where the dual-stack `[::]` has the same port.
pub fn remove_covered_addresses(addresses: &[SocketAddr]) -> Vec<SocketAddr> {
    let is_covered = |address: &SocketAddr| {
        address.ip() == Ipv4Addr::UNSPECIFIED
            && addresses.contains(&(Ipv6Addr::UNSPECIFIED, address.port()).into())
    };
    addresses
        .iter()
        .copied()
        .unique()
        .filter(|address| !is_covered(address))
        .collect()
}

/// After an upgrade, `inherited` has the same addresses in the same order.
pub fn bind_listeners(
    addresses: &[SocketAddr],
    inherited: Vec<std::net::TcpListener>,
) -> Result<Vec<Arc<TcpListener>>, DaemonError> {
    let mut inherited = inherited.into_iter();
    let bind_address = |address| {
        let listener = (inherited.next())
            .map_or_else(|| bind_listener(address), TcpListener::from_std)
            .map_err(|cause| DaemonError::Listen { address, cause })?;
        // Accepted sockets inherit this, and acknowledge a ClientHello once instead of per segment.
        let _ = set_tcp_quickack(&listener, false);
        tracing::info!("listening on {address}");
        Ok(Arc::new(listener))
    };
    remove_covered_addresses(addresses)
        .into_iter()
        .map(bind_address)
        .collect()
}

pub fn start_accepting(
    hop: &Arc<impl Hop>,
    listeners: Vec<Arc<TcpListener>>,
    mut monitor_connections: Vec<std::net::TcpStream>,
    identity_key: &IdentityKey,
) {
    let handshaker = Arc::new(Handshaker {
        acceptor: Acceptor::new(identity_key),
        backlog: Mutex::new(ConnectionSlots::new(
            MAX_PENDING_HANDSHAKES,
            MIN_EVICTION_AGE,
        )),
    });
    for listener in listeners {
        let mut handshakes = PendingHandshakes::new(MIN_EVICTION_AGE);
        for socket in monitor_connections.drain(..) {
            restore_monitor_connection(hop, socket, &mut handshakes);
        }
        hop.get_server().handover.register_listener(&listener);
        let task = accept_connections(hop.clone(), listener, handshakes, handshaker.clone());
        hop.get_server().tasks.spawn_control(task);
    }
}

fn restore_monitor_connection(
    hop: &Arc<impl Hop>,
    socket: std::net::TcpStream,
    handshakes: &mut PendingHandshakes<Holder>,
) {
    let (Ok(address), Ok(socket)) = (socket.peer_addr(), TcpStream::from_std(socket)) else {
        return;
    };
    let (owner, server) = (hop.clone(), hop.get_server());
    let holder = Holder::from_address(address.ip());
    // Its close would report the end of this process, so it stays even beyond a limit.
    let leases = server.admission.admit_connection(holder).ok();
    let handshake = handshakes.add_handshake(holder);
    server.tasks.spawn_control(async move {
        hold_monitor_connection(owner.get_server(), socket, handshake, leases).await
    });
}

async fn hold_monitor_connection(
    server: &Server,
    socket: TcpStream,
    mut handshake: PendingHandshake<Holder>,
    leases: Option<LinkLeases>,
) {
    let registration = server.handover.register_monitor_connection(&socket);
    // This is dropped before the socket, whose descriptor could then be reused.
    let eviction = async {
        let _registration = registration;
        handshake.run_until_evicted(pending::<()>()).await
    };
    hold_connection(socket, eviction).await;
    drop(leases);
}

/// Never waits for the backlog: the kernel's accept queue has no limit per source address.
async fn accept_connections<H: Hop>(
    hop: Arc<H>,
    listener: Arc<TcpListener>,
    mut handshakes: PendingHandshakes<Holder>,
    handshaker: Arc<Handshaker>,
) {
    let server = hop.get_server();
    let authority_slots = Arc::new(Semaphore::new(MAX_AUTHORITY_CONNECTIONS));
    loop {
        let (socket, peer_address) = accept_connection(&listener).await;
        charge_incoming_connection(server.data_path.get_uplink());
        server.check_descriptors();
        let address = Holder::from_address(peer_address.ip());
        let (mut holder, mut admission) =
            (address, admit_or_evict(&*hop, &handshakes, address).await);
        if !H::HAS_RELAY_LIST
            && matches!(admission, Err(RefusalReason::PeerShare))
            && let Some(low_ports) = address.to_low_ports(peer_address.port())
        {
            (holder, admission) = (
                low_ports,
                admit_or_evict(&*hop, &handshakes, low_ports).await,
            );
        }
        let handshaker = handshaker.clone();
        let mut reason = match admission {
            Ok(leases) => {
                let handshake = handshakes.add_handshake(holder);
                server.tasks.spawn_handshake(handshaker.serve_admitted(
                    hop.clone(),
                    socket,
                    holder,
                    leases,
                    handshake,
                ));
                continue;
            }
            Err(reason) => reason,
        };
        let may_be_relay = H::HAS_RELAY_LIST && reason == RefusalReason::PeerShare;
        if 2 * handshakes.get_count() > server.admission.get_incoming_count() {
            // Those will soon have finished, or else can be evicted.
            reason = RefusalReason::ConnectionRate;
        }
        let excess = ExcessConnection {
            socket,
            reason,
            authority_slots: (hop.is_authority_address(peer_address.ip()))
                .then(|| authority_slots.clone()),
        };
        let holder = address.to_relay_handshakes();
        if may_be_relay && let Ok(leases) = admit_or_evict(&*hop, &handshakes, holder).await {
            let handshake = handshakes.add_handshake(holder);
            server.tasks.spawn_handshake(handshaker.serve_relay(
                hop.clone(),
                excess,
                address,
                leases,
                handshake,
            ));
        } else {
            handshaker.refuse_unless_authority(hop.clone(), excess);
        }
    }
}

/// Admits a connection of `holder`, if necessary in place of another.
async fn admit_or_evict(
    hop: &impl Hop,
    handshakes: &PendingHandshakes<Holder>,
    holder: Holder,
) -> Result<LinkLeases, RefusalReason> {
    let admission = &hop.get_server().admission;
    let result = admission.admit_connection(holder);
    let has_evicted = match result {
        Ok(_) => false,
        Err(RefusalReason::PeerShare) => {
            handshakes.evict_from_source(holder).await || hop.evict_unused_link(holder).await
        }
        Err(_) => handshakes.evict_oldest().await,
    };
    match has_evicted {
        true => admission.admit_connection(holder),
        false => result,
    }
}

/// A connection beyond a limit.
struct ExcessConnection {
    socket: TcpStream,
    reason: RefusalReason,
    /// `None` unless it comes from an authority's address.
    authority_slots: Option<Arc<Semaphore>>,
}

/// Returns whether a ClientHello with an ALPN name that `is_accepted` arrives within [`MIN_EVICTION_AGE`].
async fn wait_for_protocol(socket: &TcpStream, is_accepted: impl FnMut(&[u8]) -> bool) -> bool {
    let is_offered = async {
        wait_for_client_hello(socket).await?;
        is_protocol_offered(socket, is_accepted).await
    };
    matches!(timeout(MIN_EVICTION_AGE, is_offered).await, Ok(Ok(true)))
}

fn reject_connection(server: &Server, socket: TcpStream, reason: RefusalReason) {
    server
        .tls_pacer
        .charge_refusal(server.data_path.get_uplink());
    server.count_failed_connection(count_packet_bytes(&socket));
    refuse_connection(socket, reason);
    server.data_path.count_refusal(reason);
}

struct Handshaker {
    acceptor: Acceptor,
    /// Connections wait for this lock in their order of arrival.
    backlog: Mutex<ConnectionSlots>,
}

impl Handshaker {
    async fn serve_admitted(
        self: Arc<Self>,
        hop: Arc<impl Hop>,
        socket: TcpStream,
        address: Holder,
        leases: LinkLeases,
        mut handshake: PendingHandshake<Holder>,
    ) {
        let server = hop.get_server();
        let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
        match timeout_at(deadline, handshake.receive_client_hello(&socket)).await {
            Ok(Some(Ok(()))) => {}
            Ok(Some(Err(_))) if answer_preamble(&socket) => {
                return hold_monitor_connection(server, socket, handshake, Some(leases)).await;
            }
            Ok(None) => {
                // A client takes a close without a reason for a failed guard.
                reject_connection(server, socket, RefusalReason::ConnectionRate);
                return drop(leases);
            }
            _ => {
                server.count_failed_connection(count_packet_bytes(&socket));
                return drop((socket, leases));
            }
        }
        let accept = async {
            let tls = pin!(self.accept_tls(server, socket, address));
            handshake.run_until_evicted(tls).await?.ok()
        };
        let (Ok(Some(connection)), hop) = (timeout_at(deadline, accept).await, hop.clone()) else {
            return drop(leases);
        };
        server.tasks.spawn_control(async move {
            match connection.service {
                Service::Link => hop.serve_link(connection, address, leases).await,
                Service::Directory => Box::pin(hop.serve_directory(connection)).await,
            }
        });
    }

    /// Serves only a link of a listed relay, which other programs at its `address` must not lock out.
    /// A refusal must precede the handshake, so it depends on the identity that the ClientHello claims.
    async fn serve_relay(
        self: Arc<Self>,
        hop: Arc<impl Hop>,
        excess: ExcessConnection,
        address: Holder,
        leases: LinkLeases,
        mut handshake: PendingHandshake<Holder>,
    ) {
        let server = hop.get_server();
        let admit_relay = |identity| {
            let admit = || {
                server
                    .admission
                    .admit_connection(Holder::from_identity(&identity))
                    .ok()
            };
            hop.is_listed_relay(&identity).then(admit)?
        };
        // An unproven claim keeps none of that relay's leases.
        let has_room = |name: &[u8]| parse_relay_name(name).and_then(admit_relay).is_some();
        let is_relay = async {
            let result = handshake.receive_client_hello(&excess.socket).await;
            result.is_some() && wait_for_protocol(&excess.socket, has_room).await
        };
        if timeout(MIN_EVICTION_AGE, is_relay).await != Ok(true) {
            drop(leases);
            return self.refuse_unless_authority(hop, excess);
        }
        let tls = handshake.run_until_evicted(self.accept_tls(server, excess.socket, address));
        let result = timeout(HANDSHAKE_TIMEOUT, tls).await;
        drop(leases);
        if let Ok(Some(Ok(connection))) = result
            && connection.service == Service::Link
            && let Some(leases) = connection.peer_identity.and_then(admit_relay)
        {
            (server.tasks).spawn_control(hop.clone().serve_link(connection, address, leases));
        } else {
            server.data_path.count_refusal(excess.reason);
        }
    }

    fn refuse_unless_authority(self: Arc<Self>, hop: Arc<impl Hop>, excess: ExcessConnection) {
        let (server, socket, reason) = (hop.get_server(), excess.socket, excess.reason);
        match (excess.authority_slots).and_then(|slots| slots.try_acquire_owned().ok()) {
            Some(slot) => {
                let task = self.serve_authority(hop.clone(), socket, reason, slot);
                server.tasks.spawn_control(task);
            }
            None => reject_connection(server, socket, reason),
        }
    }

    /// Refuses anything but the directory, since a client may share an authority's address.
    async fn serve_authority(
        self: Arc<Self>,
        hop: Arc<impl Hop>,
        socket: TcpStream,
        reason: RefusalReason,
        _slot: OwnedSemaphorePermit,
    ) {
        let is_directory =
            |name: &[u8]| Service::from_protocol_name(name) == Some(Service::Directory);
        if !wait_for_protocol(&socket, is_directory).await {
            reject_connection(hop.get_server(), socket, reason);
        } else if let Ok(Ok(connection)) =
            timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(socket)).await
            && connection.service == Service::Directory
        {
            hop.serve_directory(connection).await;
        }
    }

    async fn accept_tls(
        &self,
        server: &Server,
        socket: TcpStream,
        address: Holder,
    ) -> io::Result<Accepted> {
        if let Err(reason) = server.wait_for_tls_turn(address).await {
            reject_connection(server, socket, reason);
            return Err(ErrorKind::ConnectionRefused.into());
        }
        let mut slot = self.backlog.lock().await.reserve_slot().await;
        let socket_copy = socket.as_fd().try_clone_to_owned()?.into();
        // Boxed, so that a connection has no memory for TLS until it has a slot.
        let mut handshake = Box::pin(self.acceptor.accept(socket));
        // The whole ClientHello has arrived, so the first poll writes the reply.
        let progress = poll_fn(|context| Poll::Ready(handshake.as_mut().poll(context))).await;
        // An eviction or a timeout drops this future.
        let failure = scopeguard::guard(count_packet_bytes(&socket_copy), |byte_count| {
            server.count_failed_connection(byte_count)
        });
        charge_incoming_handshake(server.data_path.get_uplink(), socket_copy)?;
        let connection = match progress {
            Poll::Ready(result) => result?,
            Poll::Pending => (slot.run_handshake(handshake).await).ok_or(ErrorKind::TimedOut)??,
        };
        ScopeGuard::into_inner(failure);
        Ok(connection)
    }
}

#[cfg(test)]
mod tests;
