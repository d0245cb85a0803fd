//! Opens and accepts a relay's links.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use finchway_protocol::{identity::Identity, reason::ExtendFailure};
use finchway_transport::{
    Link,
    connection_refusal::ConnectionRefusal,
    tcp_socket::{connect_node, ignore_stateless_resets},
    tls::{Connector, Service, TlsStream},
};
use tokio::{sync::Mutex, time::timeout};

use super::{exit::race_attempts, link_table::NextHop, state::RelayState};
use crate::{
    admission::{Holder, LinkLeases},
    server::{Peer, add_link, charge_outgoing_handshake, lacks_route},
};

/// Covers the TCP and TLS handshakes with two lost SYNs.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The head start of a TLS handshake over one at another address. It covers a busy relay's backlog,
/// which a second handshake would only lengthen.
const SECOND_HANDSHAKE_DELAY: Duration = Duration::from_secs(1);

impl RelayState {
    pub async fn accept_link(
        self: &Arc<Self>,
        stream: TlsStream,
        identity: Option<Identity>,
        address: Holder,
        descriptor: LinkLeases,
    ) {
        // The clients of a testing network share one address, and each has one link.
        let is_testing_network = self.settings.read().directory.testing_network;
        let holder = if is_testing_network {
            Holder::create_unique()
        } else {
            address
        };
        let Ok(link) = add_link(self, stream, Peer { identity, holder }, descriptor).await else {
            return;
        };
        if let Some(identity) = identity {
            self.links
                .insert_incoming(self.identity, identity, link.clone());
        }
        self.watch_link(link, identity.map(NextHop::Relay));
    }

    /// Returns the link to `next_hop`, and opens one at `address` on behalf of `circuit` if needed.
    ///
    /// Opening is a task of its own, because other circuits may wait for it after this one closes.
    pub async fn get_or_open_link(
        self: &Arc<Self>,
        next_hop: NextHop,
        address: SocketAddr,
        circuit: Holder,
    ) -> Result<Link, ExtendFailure> {
        let entry = self.links.get_or_insert(next_hop, |entry| {
            let state = self.clone();
            self.server.tasks.spawn_handshake(async move {
                let result = state.open_link(next_hop, address, circuit).await;
                entry.link.set(result.clone()).ok();
                match result {
                    Ok(link) => state.watch_link(link, Some(next_hop)),
                    Err(_) => state.links.remove_closed(next_hop),
                }
            });
        });
        entry.link.wait().await.clone()
    }

    async fn open_link(
        self: &Arc<Self>,
        next_hop: NextHop,
        address: SocketAddr,
        circuit: Holder,
    ) -> Result<Link, ExtendFailure> {
        self.server.check_descriptors();
        let admission = &self.server.admission;
        let (identity, connector, descriptor) = match next_hop {
            NextHop::Relay(identity) => (
                identity,
                &self.connector,
                admission
                    .admit_outgoing_link()
                    .ok_or(ExtendFailure::Unreachable),
            ),
            // Anonymous, because `address` may forward to a relay, which would adopt an
            // authenticated link and send other clients' circuits through the forwarder.
            NextHop::Endpoint(identity, _) => (
                identity,
                &Connector::new(None),
                admission
                    .admit_destination(circuit)
                    .map_err(ExtendFailure::ExitFull),
            ),
        };
        let descriptor = descriptor?.into();
        charge_outgoing_handshake(self.server.data_path.get_uplink());
        let exit = self
            .exit
            .read()
            .clone()
            .filter(|_| matches!(next_hop, NextHop::Endpoint(..)));
        let source = exit.and_then(|exit| exit.select_source(address.ip()));
        let connect = async {
            if let NextHop::Relay(_) = next_hop {
                return self.connect_relay(identity, address).await;
            }
            let socket = connect_node(address, source).await?;
            // Clients take a closed link and then a closed port as proof that the endpoint has stopped.
            ignore_stateless_resets(&socket)?;
            connector
                .connect_over(socket, identity, Service::Link)
                .await
        };
        let stream = timeout(CONNECT_TIMEOUT, connect)
            .await
            .map_err(|_| ExtendFailure::Unreachable)?
            .map_err(classify_connect_error)?;
        let peer = Peer {
            identity: Some(identity),
            holder: Holder::from_address(address.ip()),
        };
        self.uplink.count_handshake(&stream);
        let link = add_link(self, stream, peer, descriptor).await;
        link.map_err(|_| ExtendFailure::Unreachable)
    }

    /// Also tries the relay's other listed addresses. Clients take a closed port or another identity as
    /// evidence that the relay has stopped, so that is the result only if every address gives it.
    async fn connect_relay(
        &self,
        identity: Identity,
        first_address: SocketAddr,
    ) -> io::Result<TlsStream> {
        let mut addresses = self
            .known_relays
            .get_addresses(&identity)
            .unwrap_or_default();
        addresses.retain(|&address| address != first_address && !lacks_route(address));
        addresses.insert(0, first_address);
        let tls_lock = &Mutex::new(());
        let connect_address = |address| async move {
            let admit_link = || self.server.admission.admit_outgoing_link();
            let _descriptor = (address != first_address)
                .then(|| admit_link().ok_or(ErrorKind::ResourceBusy))
                .transpose()?;
            let socket = connect_node(address, None).await?;
            let _tls_guard = timeout(SECOND_HANDSHAKE_DELAY, tls_lock.lock()).await;
            match (self.connector.connect_over(socket, identity, Service::Link)).await {
                Err(error) if !is_refusal(&error) => Err(error),
                // A refusal is the relay's own answer, and ends the race too.
                result => Ok(result),
            }
        };
        let errors = match race_attempts(addresses, connect_address).await {
            Ok(result) => return result,
            Err(errors) => errors,
        };
        let shows_absence = |error: &io::Error| {
            matches!(
                error.kind(),
                ErrorKind::ConnectionRefused | ErrorKind::InvalidData
            )
        };
        Err((errors.into_iter().min_by_key(shows_absence)).expect("the last attempt has failed"))
    }

    /// Closes `link` when the quota runs out, and removes it from the table once it is closed.
    fn watch_link(self: &Arc<Self>, link: Link, next_hop: Option<NextHop>) {
        let state = self.clone();
        self.server.tasks.spawn_control(async move {
            tokio::select! {
                _ = link.wait_closed() => {}
                () = state.quota.wait_for_exhaustion() => {
                    link.close();
                    link.wait_closed().await;
                }
            }
            if let Some(next_hop) = next_hop {
                state.links.remove_closed(next_hop);
            }
        });
    }
}

fn is_refusal(error: &io::Error) -> bool {
    (error.get_ref()).is_some_and(|cause| cause.is::<ConnectionRefusal>())
}

fn classify_connect_error(error: io::Error) -> ExtendFailure {
    match error.downcast().map_err(|error| error.kind()) {
        Ok(ConnectionRefusal(reason)) => ExtendFailure::Refused(reason),
        // The TLS library reports a different identity as invalid data.
        Err(ErrorKind::InvalidData) => ExtendFailure::WrongIdentity,
        Err(ErrorKind::ConnectionRefused) => ExtendFailure::NotListening,
        Err(_) => ExtendFailure::Unreachable,
    }
}
