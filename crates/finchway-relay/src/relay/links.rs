//! Opens and accepts a relay's links.

use std::{
    future::pending,
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::{
    identity::Identity,
    reason::{ExtendFailure, RefusalReason, TeardownReason},
};
use finchway_transport::{
    Link,
    connection_refusal::ConnectionRefusal,
    monitor_connection::{MONITOR_GRACE_PERIOD, start_monitoring, wait_for_peer_exit},
    tcp_socket::connect_node,
    tls::{Connector, SECOND_HANDSHAKE_DELAY, Service, TlsStream},
};
use tokio::{
    sync::{Mutex, SetOnce},
    time::{sleep, timeout},
};

use super::{
    exit::race_attempts,
    link_table::{Entry, NextHop},
    state::RelayState,
};
use crate::{
    admission::{Holder, LinkLeases},
    server::{Peer, add_link, charge_outgoing_handshake, lacks_route},
    source_port::connect_from_low_port,
};

/// Covers the TCP and TLS handshakes with two lost SYNs.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// For a TCP handshake when another one has already given a result: at a relay's other addresses after
/// its recorded stop, from another port after a refusal, or beside a new link. Covers one lost SYN.
const ALTERNATIVE_CONNECT_TIMEOUT: Duration = Duration::from_millis(1300);
/// A killed process's listener may close after its links.
const PORT_CHECK_DELAY: Duration = Duration::from_millis(200);
/// How long a monitor connection can outlive its link. A client waits as long for an endpoint.
const MAX_MONITOR_LINGER: Duration = Duration::from_mins(15);
/// The bounds of the delay before a failed monitor connection is replaced.
const MIN_MONITOR_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_MONITOR_RETRY_DELAY: Duration = Duration::from_mins(1);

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
        let Ok(link) = add_link(self, stream, Peer { identity, holder }, descriptor).await else {
            return;
        };
        let next_hop = identity.map(|identity| {
            let entry = (self.links).insert_incoming(self.identity, identity, link.clone());
            (NextHop::Relay(identity), entry)
        });
        self.watch_link(link, next_hop, listed_address);
    }

    /// Returns the link to `next_hop`, and opens one at `address` on behalf of `circuit` if needed.
    /// `is_far_end` says whether `next_hop` is the exit or endpoint of `circuit`.
    ///
    /// Opening is a task of its own, because other circuits may wait for it after this one closes.
    pub async fn get_or_open_link(
        self: &Arc<Self>,
        next_hop: NextHop,
        address: SocketAddr,
        circuit: Holder,
        is_far_end: bool,
    ) -> Result<Link, ExtendFailure> {
        let entry = self.links.get_or_insert(next_hop, |entry| {
            let state = self.clone();
            self.server.tasks.spawn_handshake(async move {
                let result = state.open_link(next_hop, address, circuit).await;
                entry.link.set(result.clone().map(|(link, _)| link)).ok();
                match result {
                    Ok((link, address)) => {
                        state.watch_link(link, Some((next_hop, entry)), Some(address))
                    }
                    Err(_) => state.links.remove_closed(next_hop),
                }
            });
        });
        if is_far_end {
            entry.far_end_address.set(address).ok();
        }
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
        let (identity, descriptor) = match next_hop {
            NextHop::Relay(identity) => (
                identity,
                admission
                    .admit_outgoing_link()
                    .ok_or(ExtendFailure::Unreachable),
            ),
            NextHop::Endpoint(identity, _) => (
                identity,
                admission
                    .admit_destination(circuit)
                    .map_err(ExtendFailure::ExitFull),
            ),
        };
        let descriptor = descriptor?.into();
        charge_outgoing_handshake(self.server.data_path.get_uplink());
        let connect = async {
            match next_hop {
                NextHop::Relay(_) => self.connect_relay(identity, address).await,
                NextHop::Endpoint(..) => self.connect_endpoint(identity, address).await,
            }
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

    fn select_source(&self, next_hop: NextHop, address: SocketAddr) -> Option<IpAddr> {
        match next_hop {
            NextHop::Relay(_) => None,
            NextHop::Endpoint(..) => self.exit.read().as_ref()?.select_source(address.ip()),
        }
    }

    async fn connect_endpoint(
        &self,
        identity: Identity,
        address: SocketAddr,
    ) -> io::Result<TlsStream> {
        let source = self.select_source(NextHop::Endpoint(identity, address), address);
        // Anonymous, because `address` may forward to a relay, which would adopt an
        // authenticated link and send other clients' circuits through the forwarder.
        let connector = Connector::new(None);
        let connect_tls = |socket| connector.connect_over(socket, identity, Service::Link);
        let error = match connect_tls(connect_node(address, source).await?).await {
            Err(error) if get_refusal(&error) == Some(RefusalReason::PeerShare) => error,
            result => return result,
        };
        charge_outgoing_handshake(self.server.data_path.get_uplink());
        let connect = timeout(
            ALTERNATIVE_CONNECT_TIMEOUT,
            connect_from_low_port(address, source),
        );
        match connect.await {
            Ok(Ok(socket)) => connect_tls(socket).await,
            // A firewall may block such ports, which says nothing about the endpoint.
            _ => Err(error),
        }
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
                Err(error) if get_refusal(&error).is_none() => Err(error),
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
        next_hop: Option<(NextHop, Arc<Entry>)>,
        address: Option<SocketAddr>,
    ) {
        let next_hop = next_hop.map(|(next_hop, entry)| {
            self.stop_history.remove_stop(next_hop);
            let (state, link) = (self.clone(), link.clone());
            self.server.tasks.spawn_control(async move {
                let requested_address = tokio::select! {
                    _ = link.wait_closed() => return,
                    address = entry.far_end_address.wait() => *address,
                };
                let address = address.unwrap_or(requested_address);
                Box::pin(state.monitor_far_end(next_hop, address, link, &entry)).await;
            });
            next_hop
        });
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

    /// Returns once a kill of an endpoint would be detected, so that no stream opens earlier.
    ///
    /// That costs a new link's first circuits one round trip. Links to exits are too many and too
    /// short-lived for it (`journal/bugs/n-kill-before-monitor-connection.md`).
    pub async fn wait_until_monitored(&self, next_hop: NextHop) {
        if let (NextHop::Endpoint(..), Some(entry)) = (next_hop, self.links.get_entry(next_hop)) {
            // A firewall may let the link pass, and drop every further connection.
            let _ = timeout(ALTERNATIVE_CONNECT_TIMEOUT, entry.monitor_attempt.wait()).await;
        }
    }

    /// Returns once `next_hop` has a new link, or descriptors are scarce.
    async fn wait_until_monitor_is_obsolete(&self, next_hop: NextHop) {
        let is_linked =
            |entry: Arc<Entry>| matches!(entry.link.get(), Some(Ok(link)) if !link.is_closed());
        while !self.links.get_entry(next_hop).is_some_and(is_linked)
            && !self.server.admission.are_descriptors_scarce()
        {
            sleep(MONITOR_GRACE_PERIOD).await;
        }
    }

    /// Keeps a monitor connection to `next_hop` while streams of `link` may wait, and records the node's stop.
    async fn monitor_far_end(
        &self,
        next_hop: NextHop,
        address: SocketAddr,
        link: Link,
        entry: &Entry,
    ) {
        let wait_for_expiry = async {
            if link.wait_closed().await != TeardownReason::Finished {
                sleep(MONITOR_GRACE_PERIOD).await;
            } else if let NextHop::Relay(_) = next_hop {
                // An idle link between relays has outlasted every detached stream.
                return;
            }
            // The far end may be killed while it is paused or cut off, or while its client is offline.
            let _ = timeout(
                MAX_MONITOR_LINGER,
                self.wait_until_monitor_is_obsolete(next_hop),
            )
            .await;
        };
        let detect_stops = async {
            let mut retry_delay = MIN_MONITOR_RETRY_DELAY;
            while !link.is_closed() {
                let start_time = Instant::now();
                self.detect_stop(next_hop, address, &link, entry).await;
                entry.monitor_attempt.set(()).ok();
                if start_time.elapsed() > retry_delay {
                    retry_delay = MIN_MONITOR_RETRY_DELAY;
                }
                sleep(retry_delay).await;
                retry_delay = MAX_MONITOR_RETRY_DELAY.min(2 * retry_delay);
            }
        };
        tokio::select! {
            () = wait_for_expiry => {}
            () = detect_stops => {}
        }
    }

    /// Returns when one monitor connection has ended, unless another would be of no use.
    async fn detect_stop(
        &self,
        next_hop: NextHop,
        address: SocketAddr,
        link: &Link,
        entry: &Entry,
    ) -> Option<()> {
        let descriptor = self.server.admission.admit_monitor_connection()?;
        let source = self.select_source(next_hop, address);
        let answer = timeout(2 * CONNECT_TIMEOUT, start_monitoring(address, source)).await;
        entry.monitor_attempt.set(()).ok();
        let Some(socket) = answer.ok()?.ok()? else {
            tracing::debug!("a far end may be behind a TCP proxy, so its stop cannot be detected");
            drop(descriptor);
            return pending().await;
        };
        wait_for_peer_exit(socket, link.wait_closed()).await.ok()?;
        (self.stop_history).record_stop(next_hop, address, Instant::now());
        sleep(PORT_CHECK_DELAY).await;
        // A transparent proxy before a running node closes idle connections too, but its port stays open.
        timeout(CONNECT_TIMEOUT, connect_node(address, source))
            .await
            .ok()?
            .ok()?;
        self.stop_history.remove_stop(next_hop);
        Some(())
    }
}

fn get_refusal(error: &io::Error) -> Option<RefusalReason> {
    Some(error.get_ref()?.downcast_ref::<ConnectionRefusal>()?.0)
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
