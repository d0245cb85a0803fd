//! Lets an exit's link pass an endpoint's limit on connections per address.
//!
//! An endpoint knows no relay, and anybody can make an exit's streams send the same bytes as its links.
//! But streams get their source ports from the kernel's ephemeral range. So a refused exit connects again
//! from a lower port, and the endpoint keeps a few connections per address for such ports.

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    ops::Range,
};

use finchway_transport::tcp_socket::create_socket;
use tokio::net::TcpStream;

/// Linux's NAT keeps a port within the first range, which ends below the unprivileged ports. The second
/// ends below the default `ip_local_port_range`.
const PRIVILEGED_PORTS: Range<u16> = 600..1024;
const REGISTERED_PORTS: Range<u16> = 16384..32768;

/// The ports that are drawn from each range, of which few are in use.
const ATTEMPTS_PER_RANGE: usize = 4;

/// Each class has its own connections, so a program without privileges cannot use up a packaged exit's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LowPortClass {
    /// Needs `CAP_NET_BIND_SERVICE`.
    Privileged,
    Registered,
}

impl LowPortClass {
    pub fn from_port(port: u16) -> Option<Self> {
        if PRIVILEGED_PORTS.contains(&port) {
            Some(Self::Privileged)
        } else {
            REGISTERED_PORTS.contains(&port).then_some(Self::Registered)
        }
    }
}

/// Connects from a privileged port if this process may bind one, and otherwise from a registered one.
pub async fn connect_from_low_port(
    address: SocketAddr,
    source: Option<IpAddr>,
) -> io::Result<TcpStream> {
    let source = source.unwrap_or(match address {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    });
    for ports in [PRIVILEGED_PORTS, REGISTERED_PORTS] {
        for _ in 0..ATTEMPTS_PER_RANGE {
            let socket = create_socket(address)?;
            // Links to different endpoints may share a port.
            socket.set_reuseaddr(true)?;
            let local_address = SocketAddr::new(source, rand::random_range(ports.clone()));
            if socket.bind(local_address).is_ok() {
                return socket.connect(address).await;
            }
        }
    }
    Err(ErrorKind::AddrInUse.into())
}
