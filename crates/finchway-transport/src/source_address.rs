//! Notices when a connection's source address has stopped working, long before its heartbeats time out.
//!
//! A netlink message only prompts a new route lookup and is never parsed, so a lost one does no harm.

use std::{
    future::pending,
    io,
    net::{IpAddr, SocketAddr, UdpSocket},
    os::fd::OwnedFd,
    time::Duration,
};

use rustix::{
    io::Errno,
    net::{self, AddressFamily, SocketFlags, SocketType, netlink::SocketAddrNetlink},
};
use socket2::{Domain, Socket, Type};
use tokio::{io::Interest, sync::watch, time::sleep};

/// One change of network is several messages. This merges them, and limits the rate of route lookups.
const DEBOUNCE_DELAY: Duration = Duration::from_millis(20);
/// Privacy extensions (RFC 8981) change only the bits after this prefix, and old addresses keep working.
const IPV6_PREFIX_LENGTH: u32 = 64;
/// The kernel does not announce the routes that it removes with a link, and a VPN may add only rules.
const NETLINK_GROUPS: [u32; 7] = [
    libc::RTNLGRP_LINK,
    libc::RTNLGRP_IPV4_IFADDR,
    libc::RTNLGRP_IPV4_ROUTE,
    libc::RTNLGRP_IPV4_RULE,
    libc::RTNLGRP_IPV6_IFADDR,
    libc::RTNLGRP_IPV6_ROUTE,
    libc::RTNLGRP_IPV6_RULE,
];

/// Receives the changes of the host's addresses and routes. All clones share one netlink socket.
#[derive(Clone)]
pub struct NetworkMonitor(watch::Receiver<()>);

/// Follows the source addresses that the host selects for the addresses of one peer.
pub struct RouteMonitor {
    network: NetworkMonitor,
    /// Each of the peer's addresses with its latest source, or with `None` if it has no route.
    routes: Vec<(SocketAddr, Option<IpAddr>)>,
}

impl NetworkMonitor {
    /// Spawns a task that ends with the last clone. Without netlink, the monitor reports no change.
    pub fn start() -> Self {
        Self::start_with_socket(open_netlink_socket())
    }

    fn start_with_socket(socket: io::Result<OwnedFd>) -> Self {
        let (sender, receiver) = watch::channel(());
        tokio::spawn(async move {
            tokio::select! {
                Err(error) = forward_changes(socket, &sender) => tracing::info!(
                    "cannot read netlink: {error}; only a timeout will show a change of this host's address"
                ),
                () = sender.closed() => {}
            }
        });
        Self(receiver)
    }

    pub fn monitor_routes(&self, peer_addresses: &[SocketAddr]) -> RouteMonitor {
        let mut network = self.clone();
        network.0.mark_unchanged();
        let routes = (peer_addresses.iter()).map(|&address| (address, find_source(address)));
        RouteMonitor {
            network,
            routes: routes.collect(),
        }
    }

    async fn wait_for_change(&mut self) {
        if self.0.changed().await.is_err() {
            pending().await
        }
    }
}

impl RouteMonitor {
    /// Returns when a new connection to the peer would have another source, or gain or lose its route.
    pub async fn wait_for_new_source(&mut self) {
        loop {
            self.network.wait_for_change().await;
            if !self.update_routes().is_empty() {
                return;
            }
        }
    }

    /// Returns when the connection from `local` to `peer` should be replaced. That needs a route for
    /// its replacement: until there is one, the same address may return.
    pub async fn wait_until_obsolete(&mut self, local: SocketAddr, peer: SocketAddr) {
        loop {
            self.network.wait_for_change().await;
            let has_left_network = self.update_routes().into_iter().any(|(address, source)| {
                address == peer && source.is_some_and(|ip| !is_same_network(ip, local.ip()))
            });
            let has_route = self.routes.iter().any(|(_, source)| source.is_some());
            if has_left_network || (has_route && is_removed(local)) {
                return;
            }
        }
    }

    /// Returns the routes that have changed.
    fn update_routes(&mut self) -> Vec<(SocketAddr, Option<IpAddr>)> {
        let changed_routes = self.routes.iter_mut().filter_map(|(address, source)| {
            let previous_source = std::mem::replace(source, find_source(*address));
            (*source != previous_source).then_some((*address, *source))
        });
        changed_routes.collect()
    }
}

fn open_netlink_socket() -> io::Result<OwnedFd> {
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, None)?;
    let group_mask = NETLINK_GROUPS.iter().map(|group| 1 << (group - 1)).sum();
    net::bind(&socket, &SocketAddrNetlink::new(0, group_mask))?;
    Ok(socket)
}

async fn forward_changes(
    socket: io::Result<OwnedFd>,
    sender: &watch::Sender<()>,
) -> io::Result<()> {
    let socket = crate::listener::register_descriptor(socket?)?;
    loop {
        // An overflow of the socket's queue is reported once, as the error `ENOBUFS`.
        let mut readiness = socket.ready(Interest::READABLE | Interest::ERROR).await?;
        sleep(DEBOUNCE_DELAY).await;
        loop {
            // The kernel discards the part of a message that does not fit the buffer.
            match rustix::io::read(&socket, &mut [0; 1]) {
                Ok(_) | Err(Errno::NOBUFS) => {}
                Err(Errno::AGAIN) => break,
                Err(error) => return Err(error.into()),
            }
        }
        readiness.clear_ready();
        sender.send_replace(());
    }
}

/// Connecting a UDP socket looks up the route, and sends no packet.
pub fn find_source(destination: SocketAddr) -> Option<IpAddr> {
    let socket = Socket::new(Domain::for_address(destination), Type::DGRAM, None).ok()?;
    socket.connect(&destination.into()).ok()?;
    Some(socket.local_addr().ok()?.as_socket()?.ip())
}

fn is_removed(mut local: SocketAddr) -> bool {
    local.set_port(0);
    UdpSocket::bind(local).is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
}

fn is_same_network(first: IpAddr, second: IpAddr) -> bool {
    match (first, second) {
        (IpAddr::V6(first), IpAddr::V6(second)) => {
            (first.to_bits() ^ second.to_bits()).leading_zeros() >= IPV6_PREFIX_LENGTH
        }
        _ => first == second,
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    const PEER: &str = "127.0.0.1:9001";
    /// A documentation address (RFC 5737), which the host does not have.
    const REMOVED_SOURCE: &str = "203.0.113.77:5000";
    const TEST_TIMEOUT: Duration = Duration::from_secs(60);

    /// Reports a change after which the host's real routes apply. `previous_source` is the route's before it.
    async fn is_obsolete_after_change(local: &str, previous_source: &str) -> bool {
        let (sender, receiver) = watch::channel(());
        let peer = PEER.parse().unwrap();
        let mut monitor = NetworkMonitor(receiver).monitor_routes(&[peer]);
        monitor.routes[0].1 = previous_source.parse().ok();
        sender.send_replace(());
        let wait = monitor.wait_until_obsolete(local.parse().unwrap(), peer);
        timeout(TEST_TIMEOUT, wait).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn connection_is_obsolete_if_its_source_is_removed_or_replaced() {
        assert!(is_obsolete_after_change(REMOVED_SOURCE, "127.0.0.1").await);
        assert!(is_obsolete_after_change("127.0.0.2:5000", "127.0.0.2").await);
    }

    #[tokio::test(start_paused = true)]
    async fn connection_survives_unrelated_changes_and_the_return_of_its_route() {
        assert!(!is_obsolete_after_change("127.0.0.1:5000", "127.0.0.1").await);
        assert!(!is_obsolete_after_change("127.0.0.1:5000", "no route").await);
        // A policy rule can give TCP another source than the lookup's.
        assert!(!is_obsolete_after_change("127.0.0.2:5000", "127.0.0.1").await);
    }

    #[tokio::test(start_paused = true)]
    async fn monitor_without_netlink_reports_no_change() {
        let mut monitor = NetworkMonitor::start_with_socket(Err(Errno::AFNOSUPPORT.into()));
        let result = timeout(TEST_TIMEOUT, monitor.wait_for_change()).await;
        assert!(result.is_err());
    }

    #[test]
    fn temporary_ipv6_addresses_of_one_prefix_are_one_network() {
        let [first, second, third] = ["2001:db8::1", "2001:db8::ffff:0:0:2", "2001:db8:0:1::1"]
            .map(|text| text.parse().unwrap());
        assert!(is_same_network(first, second));
        assert!(!is_same_network(first, third));
    }
}
