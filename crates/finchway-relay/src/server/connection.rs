//! Listens, and takes incoming connections through their TLS handshake.

use std::{
    future::poll_fn,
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
    pending_handshakes::{PendingHandshake, PendingHandshakes, wait_for_client_hello},
    tls::{Accepted, Acceptor, Service, is_service_requested},
};
use itertools::Itertools;
use rustix::net::sockopt::set_tcp_quickack;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Mutex, OwnedSemaphorePermit, Semaphore},
    time::timeout,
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

pub fn bind_listeners(addresses: &[SocketAddr]) -> Result<Vec<TcpListener>, DaemonError> {
    let bind_address = |address| {
        let listener =
            bind_listener(address).map_err(|cause| DaemonError::Listen { address, cause })?;
        // Accepted sockets inherit this, and acknowledge a ClientHello once instead of per segment.
        let _ = set_tcp_quickack(&listener, false);
        tracing::info!("listening on {address}");
        Ok(listener)
    };
    remove_covered_addresses(addresses)
        .into_iter()
        .map(bind_address)
        .collect()
}

pub fn start_accepting(
    hop: &Arc<impl Hop>,
    listeners: Vec<TcpListener>,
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
        let task = accept_connections(hop.clone(), listener, handshaker.clone());
        hop.get_server().tasks.spawn_control(task);
    }
}

/// Never waits for the backlog: the kernel's accept queue has no limit per source address.
async fn accept_connections(
    hop: Arc<impl Hop>,
    listener: TcpListener,
    handshaker: Arc<Handshaker>,
) {
    let server = hop.get_server();
    let mut handshakes = PendingHandshakes::new(MIN_EVICTION_AGE);
    let authority_slots = Arc::new(Semaphore::new(MAX_AUTHORITY_CONNECTIONS));
    loop {
        let (socket, peer_address) = accept_connection(&listener).await;
        charge_incoming_connection(server.data_path.get_uplink());
        server.check_descriptors();
        let address = Holder::from_address(peer_address.ip());
        let mut admission = server.admission.admit_connection(address);
        let has_evicted = match admission {
            Ok(_) => false,
            Err(RefusalReason::PeerShare) => {
                handshakes.evict_from_source(address).await || hop.evict_unused_link(address).await
            }
            Err(_) => handshakes.evict_oldest().await,
        };
        if has_evicted {
            admission = server.admission.admit_connection(address);
        }
        let (hop, handshaker) = (hop.clone(), handshaker.clone());
        let mut reason = match admission {
            Ok(leases) => {
                let handshake = handshakes.add_handshake(address);
                server.tasks.spawn_handshake(
                    handshaker.serve_admitted(hop, socket, address, leases, handshake),
                );
                continue;
            }
            Err(reason) => reason,
        };
        if 2 * handshakes.get_count() > server.admission.get_incoming_count() {
            // Those will soon have finished, or else can be evicted.
            reason = RefusalReason::ConnectionRate;
        }
        if hop.is_authority_address(peer_address.ip())
            && let Ok(slot) = authority_slots.clone().try_acquire_owned()
        {
            server
                .tasks
                .spawn_control(handshaker.serve_authority(hop, socket, reason, slot));
        } else {
            reject_connection(server, socket, reason);
        }
    }
}

fn reject_connection(server: &Server, socket: TcpStream, reason: RefusalReason) {
    server
        .tls_pacer
        .charge_refusal(server.data_path.get_uplink());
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
        let accept = async {
            let Some(result) = handshake.receive_client_hello(&socket).await else {
                // A client takes a close without a reason for a failed guard.
                reject_connection(server, socket, RefusalReason::ConnectionRate);
                return None;
            };
            result.ok()?;
            let tls = pin!(self.accept_tls(server, socket, address));
            handshake.run_until_evicted(tls).await?.ok()
        };
        let (Ok(Some(connection)), hop) = (timeout(HANDSHAKE_TIMEOUT, accept).await, hop.clone())
        else {
            return drop(leases);
        };
        server.tasks.spawn_control(async move {
            match connection.service {
                Service::Link => hop.serve_link(connection, address, leases).await,
                Service::Directory => Box::pin(hop.serve_directory(connection)).await,
            }
        });
    }

    /// Refuses anything but the directory, since a client may share an authority's address.
    async fn serve_authority(
        self: Arc<Self>,
        hop: Arc<impl Hop>,
        socket: TcpStream,
        reason: RefusalReason,
        _slot: OwnedSemaphorePermit,
    ) {
        let is_for_directory = async {
            wait_for_client_hello(&socket).await?;
            is_service_requested(&socket, Service::Directory).await
        };
        if !matches!(
            timeout(MIN_EVICTION_AGE, is_for_directory).await,
            Ok(Ok(true))
        ) {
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
        charge_incoming_handshake(server.data_path.get_uplink(), socket_copy)?;
        match progress {
            Poll::Ready(result) => result,
            Poll::Pending => slot
                .run_handshake(handshake)
                .await
                .ok_or(ErrorKind::TimedOut)?,
        }
    }
}
