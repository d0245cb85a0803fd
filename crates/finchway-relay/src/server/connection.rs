//! Listens, and takes incoming connections through their TLS handshake.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
};

use finchway_protocol::identity::IdentityKey;
use finchway_transport::{
    listener::{accept_connection, bind_listener},
    tls::Acceptor,
};
use itertools::Itertools;
use tokio::net::TcpListener;

use super::{Hop, tls_backlog::TlsBacklog};
use crate::{DaemonError, admission::Holder};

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
    let acceptor = Acceptor::new(identity_key);
    for listener in listeners {
        let task = accept_connections(hop.clone(), listener, acceptor.clone());
        hop.get_server().tasks.spawn_control(task);
    }
}

async fn accept_connections(hop: Arc<impl Hop>, listener: TcpListener, acceptor: Acceptor) {
    let server = hop.get_server();
    let mut backlog = TlsBacklog::new();
    loop {
        let (socket, address) = accept_connection(&listener).await;
        let address = Holder::from_address(address.ip());
        let Some(descriptor) = server.admission.admit_connection(Some(address)) else {
            continue;
        };
        let slot = backlog.reserve_slot().await;
        let (hop, acceptor) = (hop.clone(), acceptor.clone());
        server.tasks.spawn_handshake(async move {
            if let Some(Ok(connection)) = slot.run_handshake(acceptor.accept(socket)).await {
                let task = hop
                    .clone()
                    .serve_connection(connection, address, descriptor);
                hop.get_server().tasks.spawn_control(task);
            }
        });
    }
}
