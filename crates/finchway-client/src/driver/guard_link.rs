//! Connects to one guard until that succeeds, and then reports the link's end.

use std::{io, net::SocketAddr, time::Duration};

use finchway_protocol::{
    identity::Identity,
    reason::{RefusalReason, TeardownReason},
};
use finchway_transport::{
    Link,
    access::AccessSettings,
    connection_refusal::ConnectionRefusal,
    tls::{Connector, SECOND_HANDSHAKE_DELAY, Service, TlsStream},
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::{
    net::TcpStream,
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::message::{MessageSender, detect_stall};
use crate::{
    backoff::compute_backoff,
    pool::{Event, GuardEvent},
    route::Relay,
    services::ClientServices,
};

/// For the TCP and the TLS handshake each. It covers a line with a queue of several seconds.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// TCP's backoff would notice the network's return late, so short attempts run beside the long one.
const SHORT_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
/// The head start of each of a guard's addresses over the next (RFC 8305).
const ADDRESS_DELAY: Duration = Duration::from_millis(150);
/// While no stream waits, the interval between attempts grows with the downtime up to this.
const MAX_ATTEMPT_INTERVAL: Duration = Duration::from_secs(60);
/// An attempt through a proxy or transport has further handshakes, and occupies it beyond our
/// timeout. So short attempts last this many times as long, and all are as much rarer.
const INDIRECT_DELAY_FACTOR: u32 = 4;
const RECONNECT_MARGIN: Duration = Duration::from_millis(60);
/// Limits the rate of connections to a guard that closes each one at once.
const MIN_RECONNECT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub enum LinkStatus {
    Connecting,
    Established {
        link: Link,
        time: Instant,
        tls_duration: Duration,
    },
    Failed,
}

#[derive(Clone)]
pub struct LinkReceiver(pub watch::Receiver<LinkStatus>);

pub struct GuardTask {
    pub guard: Relay,
    pub services: ClientServices,
    pub sender: MessageSender,
    pub status: watch::Sender<LinkStatus>,
    /// Whether a stream waits for a guard. Each notification starts an attempt.
    pub is_urgent: watch::Receiver<bool>,
    pub start_time: Instant,
}

struct Connection {
    link: Link,
    tls_duration: Duration,
    local_address: SocketAddr,
    peer_address: SocketAddr,
}

impl LinkReceiver {
    /// Returns `None` if the guard is down or full.
    pub async fn wait_for_link(mut self) -> Option<Link> {
        let status = self
            .0
            .wait_for(|status| !matches!(status, LinkStatus::Connecting))
            .await;
        match &*status.ok()? {
            LinkStatus::Established { link, .. } => Some(link.clone()),
            _ => None,
        }
    }
}

impl GuardTask {
    /// After a `failed_link` the guard is probably down. But the client's address may have changed
    /// instead, so the guard counts as working if it answers about as fast as it did before.
    pub async fn run_link(self, mut stall_timeout: Duration, failed_link: Option<LinkStatus>) {
        let mut start_time = None;
        if let Some(LinkStatus::Established {
            time, tls_duration, ..
        }) = failed_link
        {
            stall_timeout = stall_timeout.min(4 * tls_duration + RECONNECT_MARGIN);
            start_time = Some(time + MIN_RECONNECT_INTERVAL);
        }
        let hosts = (self.list_addresses().into_iter())
            .map(|address| self.get_access().get_next_host(address));
        let mut routes = (self.services.network_monitor).monitor_routes(&Vec::from_iter(hosts));
        let connect = async {
            if let Some(start_time) = start_time {
                sleep_until(start_time).await;
            }
            loop {
                // A handshake from the previous source would only time out.
                tokio::select! {
                    result = self.connect_link() => break result,
                    () = routes.wait_for_new_source() => {}
                }
            }
        };
        let report_stall = || self.report_down(&io::ErrorKind::TimedOut.into());
        match detect_stall(stall_timeout, Box::pin(connect), report_stall).await {
            Ok(Connection {
                link,
                tls_duration,
                local_address,
                peer_address,
            }) => {
                if self.get_access().is_indirect() {
                    link.mark_indirect();
                }
                let status = LinkStatus::Established {
                    link: link.clone(),
                    time: Instant::now(),
                    tls_duration,
                };
                if let LinkStatus::Failed = self.report_status(GuardEvent::Connected, status) {
                    tracing::info!(
                        "a guard is reachable again after {:.1?}",
                        self.start_time.elapsed()
                    );
                }
                tokio::select! {
                    _ = link.wait_closed() => {}
                    () = routes.wait_until_obsolete(local_address, peer_address) => {
                        tracing::info!("this host's address has changed; reconnecting to a guard");
                        link.close();
                    }
                }
                let is_failure = link.wait_closed().await != TeardownReason::Finished;
                self.send_event(GuardEvent::Closed { is_failure });
            }
            Err(reason) => {
                drop(self.report_status(GuardEvent::Refused(reason), LinkStatus::Failed))
            }
        }
    }

    async fn connect_link(&self) -> Result<Connection, RefusalReason> {
        let ClientServices {
            connector,
            data_path,
            ..
        } = &self.services;
        let (addresses, mut attempt_count) = (&self.list_addresses(), 0);
        if addresses.is_empty() {
            self.report_down(&io::Error::other("reachable_ports or bridges forbids it"));
            return std::future::pending().await;
        }
        loop {
            let socket = self.connect_socket(addresses, &mut attempt_count).await;
            let handshake = async {
                let race = race_handshakes(connector, socket, self.guard.identity, addresses);
                let (stream, tls_duration) = timeout(HANDSHAKE_TIMEOUT, race).await??;
                io::Result::Ok(Connection {
                    local_address: stream.get_socket().local_addr()?,
                    peer_address: stream.get_socket().peer_addr()?,
                    link: data_path.add_link(stream, None).await?,
                    tls_duration,
                })
            };
            let error = match handshake.await {
                Ok(connection) => return Ok(connection),
                Err(error) => error,
            };
            match error.downcast() {
                Ok(ConnectionRefusal(reason)) => return Err(reason),
                Err(error) => self.report_down(&error),
            }
            self.wait_for_next_attempt(compute_backoff(attempt_count))
                .await;
        }
    }

    fn get_access(&self) -> &AccessSettings {
        self.services.connector.get_access().get_settings()
    }

    /// Returns the guard's permitted addresses, or those of its bridges.
    fn list_addresses(&self) -> Vec<SocketAddr> {
        (self.get_access()).list_addresses(&self.guard.identity, &self.guard.addresses)
    }

    fn scale_delay(&self, delay: Duration) -> Duration {
        match self.get_access().is_indirect() {
            true => INDIRECT_DELAY_FACTOR * delay,
            false => delay,
        }
    }

    /// Tries `addresses` in turn, and lets the attempts overlap.
    async fn connect_socket(
        &self,
        addresses: &[SocketAddr],
        attempt_count: &mut u32,
    ) -> (TcpStream, SocketAddr) {
        let connector = &self.services.connector;
        let mut long_attempt_deadlines = vec![Instant::now(); addresses.len()];
        let mut attempts = FuturesUnordered::new();
        loop {
            let (now, index) = (Instant::now(), *attempt_count as usize % addresses.len());
            if long_attempt_deadlines[index] <= now {
                long_attempt_deadlines[index] = now + HANDSHAKE_TIMEOUT;
                attempts.push(connect_address(
                    connector,
                    addresses[index],
                    HANDSHAKE_TIMEOUT,
                ));
            } else if matches!(*self.status.borrow(), LinkStatus::Failed) {
                let time_limit = self.scale_delay(SHORT_ATTEMPT_TIMEOUT);
                attempts.push(connect_address(connector, addresses[index], time_limit));
            }
            *attempt_count += 1;
            let is_last_address = index + 1 == addresses.len();
            let delay = async {
                match is_last_address {
                    true => {
                        self.wait_for_next_attempt(compute_backoff(*attempt_count))
                            .await
                    }
                    false => sleep(ADDRESS_DELAY).await,
                }
            };
            tokio::pin!(delay);
            loop {
                tokio::select! {
                    Some(result) = attempts.next() => match result {
                        Ok(socket) => return socket,
                        Err(_) if !attempts.is_empty() => {}
                        Err(_) if !is_last_address => break,
                        Err(error) => self.report_down(&error),
                    },
                    () = &mut delay => break,
                }
            }
        }
    }

    async fn wait_for_next_attempt(&self, backoff: Duration) {
        let (backoff, mut is_urgent) = (self.scale_delay(backoff), self.is_urgent.clone());
        let interval = match *is_urgent.borrow_and_update() {
            true => backoff,
            false => (self.start_time.elapsed() / 16).clamp(backoff, MAX_ATTEMPT_INTERVAL),
        };
        let _ = timeout(interval, is_urgent.changed()).await;
    }

    fn report_down(&self, error: &io::Error) {
        let previous_status = self.report_status(GuardEvent::Down, LinkStatus::Failed);
        if let LinkStatus::Connecting = previous_status {
            tracing::info!("a guard is down: {error}");
        }
    }

    /// The pool hears first, so that it does not send a failed build to the same guard again.
    fn report_status(&self, event: GuardEvent, status: LinkStatus) -> LinkStatus {
        self.send_event(event);
        self.status.send_replace(status)
    }

    fn send_event(&self, event: GuardEvent) {
        self.sender
            .send_event(Event::Guard(self.guard.identity, event));
    }
}

/// Runs the TLS handshake on `socket` and, if that is slow, one at the other of `addresses`.
/// Also returns the duration of the successful one.
///
/// Only a failure on `socket` counts, because the client may have no route to the other address.
async fn race_handshakes(
    connector: &Connector,
    socket: (TcpStream, SocketAddr),
    identity: Identity,
    addresses: &[SocketAddr],
) -> io::Result<(TlsStream, Duration)> {
    let first_address = socket.1;
    let run_handshake = |(socket, address)| async move {
        let start_time = Instant::now();
        let stream = connector
            .finish_connect(socket, address, identity, Service::Link)
            .await?;
        Ok((stream, start_time.elapsed()))
    };
    let run_second_handshake = async {
        let address = *addresses
            .iter()
            .find(|address| **address != first_address)?;
        sleep(SECOND_HANDSHAKE_DELAY).await;
        let socket = connect_address(connector, address, HANDSHAKE_TIMEOUT)
            .await
            .ok()?;
        run_handshake(socket).await.ok()
    };
    tokio::select! {
        biased;
        result = run_handshake(socket) => result,
        Some(connection) = run_second_handshake => Ok(connection),
    }
}

/// Also returns `address`, which differs from the socket's peer behind a proxy.
async fn connect_address(
    connector: &Connector,
    address: SocketAddr,
    time_limit: Duration,
) -> io::Result<(TcpStream, SocketAddr)> {
    let socket = timeout(time_limit, connector.get_access().open_socket(address)).await??;
    Ok((socket, address))
}

#[cfg(test)]
mod tests {
    use finchway_protocol::identity::IdentityKey;
    use finchway_transport::tls::Acceptor;
    use tokio::net::TcpListener;

    use super::*;

    /// Runs the race between two listeners, of which the one at `working_index` answers after
    /// `delay`. The other one is silent if it is the first, and otherwise closes the connection.
    async fn assert_race_winner(working_index: usize, delay: Duration) {
        let bind_listener = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let listeners = [bind_listener().await, bind_listener().await];
        let addresses = (listeners.each_ref()).map(|listener| listener.local_addr().unwrap());
        let (key, connector) = (IdentityKey::generate(), Connector::new(None));
        let socket = TcpStream::connect(addresses[0]).await.unwrap();
        let serve_handshake = async {
            if working_index == 0 {
                drop(listeners[1].accept().await?);
            }
            let (socket, _) = listeners[working_index].accept().await?;
            sleep(delay).await;
            Acceptor::new(&key).accept(socket).await
        };
        let race = race_handshakes(
            &connector,
            (socket, addresses[0]),
            key.get_identity(),
            &addresses,
        );
        let results = async { tokio::try_join!(race, serve_handshake) };
        let results = timeout(HANDSHAKE_TIMEOUT, results).await;
        let ((stream, _), _) = results.expect("no handshake has completed").unwrap();
        let address = stream.get_socket().peer_addr().unwrap();
        assert_eq!(address, addresses[working_index]);
    }

    #[tokio::test]
    async fn guard_whose_first_address_accepts_and_stays_silent_is_reached_at_its_other_one() {
        assert_race_winner(1, Duration::ZERO).await;
    }

    #[tokio::test]
    async fn slow_handshake_survives_a_failure_at_the_other_address() {
        assert_race_winner(0, Duration::from_millis(100)).await;
    }
}
