//! Opens and accepts a relay's links.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::{
    identity::Identity,
    reason::{ExtendFailure, TeardownReason},
};
use finchway_transport::{
    Link,
    connection_refusal::ConnectionRefusal,
    tcp_socket::{connect_node, ignore_stateless_resets},
    tls::{Connector, SECOND_HANDSHAKE_DELAY, Service, TlsStream},
};
use tokio::{
    net::TcpStream,
    sync::{Mutex, SetOnce},
    time::{sleep, timeout},
};

use super::{exit::race_attempts, link_table::NextHop, state::RelayState};
use crate::{
    admission::{Holder, LinkLeases},
    server::{Peer, add_link, charge_outgoing_handshake, lacks_route},
};

/// Covers the TCP and TLS handshakes with two lost SYNs.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// For the TCP handshakes at a relay's other addresses after its recorded stop. Covers one lost SYN.
const ALTERNATIVE_CONNECT_TIMEOUT: Duration = Duration::from_millis(1300);
/// A killed process's listener may close after its links.
const PORT_CHECK_DELAY: Duration = Duration::from_millis(200);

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
        let listed_address =
            identity
                .zip(stream.get_socket().peer_addr().ok())
                .and_then(|(identity, source)| {
                    let addresses = self.known_relays.get_addresses(&identity)?.into_iter();
                    addresses.max_by_key(|address| {
                        address.is_ipv4() == source.ip().to_canonical().is_ipv4()
                    })
                });
        if identity.is_some_and(|identity| self.may_hold_streams(NextHop::Relay(identity))) {
            ignore_stateless_resets(stream.get_socket()).ok();
        }
        let Ok(link) = add_link(self, stream, Peer { identity, holder }, descriptor).await else {
            return;
        };
        if let Some(identity) = identity {
            self.links
                .insert_incoming(self.identity, identity, link.clone());
        }
        self.watch_link(link, identity.map(NextHop::Relay), listed_address);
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
                entry.link.set(result.clone().map(|(link, _)| link)).ok();
                match result {
                    Ok((link, address)) => state.watch_link(link, Some(next_hop), Some(address)),
                    Err(_) => state.links.remove_closed(next_hop),
                }
            });
        });
        entry.link.wait().await.clone()
    }

    /// Also returns the address that has answered.
    async fn open_link(
        self: &Arc<Self>,
        next_hop: NextHop,
        address: SocketAddr,
        circuit: Holder,
    ) -> Result<(Link, SocketAddr), ExtendFailure> {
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
        let connect = async {
            let stream = match next_hop {
                NextHop::Relay(_) => self.connect_relay(identity, address).await?,
                NextHop::Endpoint(..) => {
                    let socket = self.connect_socket(next_hop, address).await?;
                    connector
                        .connect_over(socket, identity, Service::Link)
                        .await?
                }
            };
            if self.may_hold_streams(next_hop) {
                // Recent kernels require `CAP_NET_ADMIN` for it.
                ignore_stateless_resets(stream.get_socket()).ok();
            }
            Ok(stream)
        };
        let stream = timeout(CONNECT_TIMEOUT, connect)
            .await
            .map_err(|_| ExtendFailure::Unreachable)?
            .map_err(classify_connect_error)
            .map_err(|failure| self.stop_history.refine_failure(next_hop, failure))?;
        let peer = Peer {
            identity: Some(identity),
            holder: Holder::from_address(address.ip()),
        };
        self.uplink.count_handshake(&stream);
        let address = stream
            .get_socket()
            .peer_addr()
            .map_err(|_| ExtendFailure::Unreachable)?;
        let link = add_link(self, stream, peer, descriptor).await;
        Ok((link.map_err(|_| ExtendFailure::Unreachable)?, address))
    }

    /// Clients take a closed link and then a closed port as proof that such a node has stopped, so
    /// no other host may close its link.
    fn may_hold_streams(&self, next_hop: NextHop) -> bool {
        let NextHop::Relay(identity) = next_hop else {
            return true;
        };
        let view = self.publisher.get_subscriber().get_view();
        view.get_relay(&identity)
            .is_none_or(|relay| relay.roles.exit || self.stop_history.was_exit(&identity))
    }

    async fn connect_socket(
        &self,
        next_hop: NextHop,
        address: SocketAddr,
    ) -> io::Result<TcpStream> {
        let exit = self
            .exit
            .read()
            .clone()
            .filter(|_| matches!(next_hop, NextHop::Endpoint(..)));
        connect_node(
            address,
            exit.and_then(|exit| exit.select_source(address.ip())),
        )
        .await
    }

    /// Also tries the relay's other listed addresses. Clients take a closed port or another identity as
    /// evidence that the relay has stopped, so that is the result only if every address gives it, or the
    /// address of a recorded stop.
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
        let (tls_lock, closed_address) = (&Mutex::new(()), &SetOnce::new());
        let has_stopped = || {
            let stopped_address = self.stop_history.get_address(NextHop::Relay(identity));
            stopped_address.is_some_and(|address| closed_address.get() == Some(&address))
        };
        let connect_address = |address| async move {
            let admit_link = || self.server.admission.admit_outgoing_link();
            let _descriptor = (address != first_address)
                .then(|| admit_link().ok_or(ErrorKind::ResourceBusy))
                .transpose()?;
            let wait_for_timeout = async {
                closed_address.wait().await;
                sleep(ALTERNATIVE_CONNECT_TIMEOUT).await;
                has_stopped()
            };
            let result = tokio::select! {
                biased;
                result = connect_node(address, None) => result,
                true = wait_for_timeout => Err(ErrorKind::TimedOut.into()),
            };
            let socket = result.inspect_err(|error| {
                if error.kind() == ErrorKind::ConnectionRefused {
                    closed_address.set(address).ok();
                }
            })?;
            let _tls_guard = timeout(SECOND_HANDSHAKE_DELAY, tls_lock.lock()).await;
            match (self.connector.connect_over(socket, identity, Service::Link)).await {
                Err(error) if !is_refusal(&error) => Err(error),
                // A refusal is the relay's own answer, and ends the race too.
                result => Ok(result),
            }
        };
        let errors = match race_attempts(addresses, connect_address).await {
            Ok(result) => return result,
            Err(_) if has_stopped() => return Err(ErrorKind::ConnectionRefused.into()),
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
    /// `next_hop` listens at `address`.
    fn watch_link(
        self: &Arc<Self>,
        link: Link,
        next_hop: Option<NextHop>,
        address: Option<SocketAddr>,
    ) {
        if let Some(next_hop) = next_hop {
            self.stop_history.remove_stop(next_hop);
        }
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
                if let Some(address) = address
                    && link.wait_closed().await == TeardownReason::LinkClosed
                    && state.may_hold_streams(next_hop)
                    && state.quota.get_exhaustion_age().is_none()
                {
                    Box::pin(state.detect_stop(next_hop, address)).await;
                }
            }
        });
    }

    /// A running node closes links too, but its port stays open.
    async fn detect_stop(&self, next_hop: NextHop, address: SocketAddr) {
        let closed_at = Instant::now();
        sleep(PORT_CHECK_DELAY).await;
        if let Some(_descriptor) = self.server.admission.admit_outgoing_link()
            && let Ok(Err(error)) =
                timeout(CONNECT_TIMEOUT, self.connect_socket(next_hop, address)).await
            && error.kind() == ErrorKind::ConnectionRefused
        {
            self.stop_history.record_stop(next_hop, address, closed_at);
        }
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
