//! Connects to a destination, and tells this host's failures from the destination's.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::LazyLock,
    time::Duration,
};

use finchway_protocol::reason::ResetReason;
use finchway_transport::InitialWindow;
use rustix::{
    io::Errno,
    net::{self, AddressFamily, SocketType},
};
use tokio::net::TcpStream;

use crate::throttle::Throttle;

const WARNING_INTERVAL: Duration = Duration::from_secs(60);

static SHORTAGE_WARNINGS: LazyLock<Throttle> = LazyLock::new(|| Throttle::new(WARNING_INTERVAL));
static ERROR_WARNINGS: LazyLock<Throttle> = LazyLock::new(|| Throttle::new(WARNING_INTERVAL));

/// A local shortage, route or firewall has a reason of its own, so that the client tries another exit.
pub async fn connect_destination(
    address: SocketAddr,
    source: Option<IpAddr>,
    window: InitialWindow,
) -> Result<TcpStream, ResetReason> {
    let result = finchway_transport::tcp_socket::connect_destination(address, source, window).await;
    result.map_err(|error| match Errno::from_io_error(&error) {
        Some(Errno::CONNREFUSED | Errno::CONNRESET) => ResetReason::ConnectionRefused,
        Some(Errno::TIMEDOUT) => ResetReason::ConnectTimeout,
        Some(Errno::HOSTUNREACH | Errno::HOSTDOWN) => ResetReason::HostUnreachable,
        Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS | Errno::NOMEM | Errno::NOSPC) => {
            report_shortage(&error)
        }
        Some(Errno::ADDRNOTAVAIL | Errno::ADDRINUSE) if !lacks_source_address(address, source) => {
            report_shortage(&"no source port is free; widen net.ipv4.ip_local_port_range")
        }
        // Many hosts have no IPv6, and reach the same destinations over IPv4.
        Some(Errno::NETUNREACH | Errno::AFNOSUPPORT | Errno::ADDRNOTAVAIL)
            if address.is_ipv6() && source.is_none() =>
        {
            ResetReason::EgressFailed
        }
        _ => report_local_error(&error, source),
    })
}

/// Tells the operator that a stream has failed for lack of a resource of the host.
pub fn report_shortage(cause: &dyn std::fmt::Display) -> ResetReason {
    if SHORTAGE_WARNINGS.try_acquire() {
        tracing::warn!("a stream was refused, because this host cannot open a connection: {cause}");
    }
    ResetReason::Overloaded
}

fn report_local_error(error: &io::Error, source: Option<IpAddr>) -> ResetReason {
    if ERROR_WARNINGS.try_acquire() {
        let source = source.map_or("this host".into(), |address| address.to_string());
        tracing::warn!(
            "a stream's connection from {source} has failed; if that recurs, check the host's \
             addresses, routes and firewall: {error}"
        );
    }
    ResetReason::EgressFailed
}

/// TCP has one error for a missing source address and for a lack of ports. UDP has ports of its own.
fn lacks_source_address(address: SocketAddr, source: Option<IpAddr>) -> bool {
    check_route(address, source) == Err(Errno::ADDRNOTAVAIL)
}

/// Returns whether `address` is an IPv6 address that this host cannot send to.
pub fn lacks_ipv6_route(address: SocketAddr) -> bool {
    address.is_ipv6() && lacks_route(address)
}

pub fn lacks_route(address: SocketAddr) -> bool {
    matches!(
        check_route(address, None),
        Err(Errno::NETUNREACH | Errno::AFNOSUPPORT | Errno::ADDRNOTAVAIL)
    )
}

/// UDP's `connect` selects a route and a source address, and sends nothing.
fn check_route(address: SocketAddr, source: Option<IpAddr>) -> Result<(), Errno> {
    let family = match address {
        SocketAddr::V4(_) => AddressFamily::INET,
        SocketAddr::V6(_) => AddressFamily::INET6,
    };
    net::socket(family, SocketType::DGRAM, None).and_then(|socket| {
        source.map_or(Ok(()), |source| {
            net::bind(&socket, &SocketAddr::new(source, 0))
        })?;
        net::connect(&socket, &address)
    })
}
