//! The program's network namespace: its addresses, routes and listeners.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, UdpSocket},
    time::Duration,
};

use anyhow::{Context, Result};
use nix::sched::{CloneFlags, unshare};
use socket2::{Domain, Socket, Type};

use super::{
    datagram_sockets::DatagramSockets,
    firewall::install_rules,
    netlink::{encode_attribute, encode_request, send_requests},
    resolver::OWN_ADDRESSES,
};

/// The name server in the run's `resolv.conf`. It is no address that hosts use for theirs.
pub const RESOLVER_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 198, 18, 1);
/// That of resolvers that find no `resolv.conf`.
pub const DEFAULT_RESOLVER_ADDRESS: Ipv4Addr = Ipv4Addr::LOCALHOST;
pub const DNS_PORT: u16 = 53;

/// Below the ports that the program can bind, so that it has all others. Unassigned by IANA.
const LISTENER_PORT: u16 = 4;

/// That of the loopback interface in every namespace.
const INTERFACE_INDEX: u32 = 1;

/// Non-blocking sockets inside the namespace. Any thread can use them.
pub struct NamespaceSockets {
    /// One per IP version. The local address of an accepted socket is the program's destination.
    pub listeners: Vec<TcpListener>,
    /// One per IP version.
    pub datagram_sockets: Vec<DatagramSockets>,
    pub resolver: UdpSocket,
    pub default_resolver: UdpSocket,
}

/// Moves the calling thread into a new network namespace, and configures that.
pub fn create_network() -> Result<NamespaceSockets> {
    unshare(CloneFlags::CLONE_NEWNET)
        .context("cannot create a network namespace; check the sysctl user.max_net_namespaces")?;
    configure_namespace()
}

fn configure_namespace() -> Result<NamespaceSockets> {
    enable_interface().context("cannot enable the loopback interface")?;
    let (mut listeners, mut datagram_sockets) = (Vec::new(), Vec::new());
    for own_address in OWN_ADDRESSES {
        match add_address_and_route(own_address) {
            // The kernel has no IPv6, or disables it in new namespaces. Names work without it.
            Err(error)
                if own_address.is_ipv6()
                    && matches!(error.raw_os_error(), Some(libc::EOPNOTSUPP | libc::EACCES)) =>
            {
                continue;
            }
            result => result
                .with_context(|| format!("cannot add the address {own_address} and its route"))?,
        }
        let listener =
            bind_listener(own_address).context("cannot create a transparent listener")?;
        install_rules(own_address, listener.local_addr()?).context(
            "cannot add an nftables rule; the kernel needs the modules nf_tables, nft_tproxy and nft_reject",
        )?;
        let sockets = DatagramSockets::bind(listener.local_addr()?);
        datagram_sockets
            .push(sockets.context("cannot create the sockets for UDP; root needs CAP_NET_RAW")?);
        listeners.push(listener);
    }
    let bind_resolver = |address| {
        let socket = UdpSocket::bind((address, DNS_PORT))?;
        socket.set_nonblocking(true).map(|()| socket)
    };
    Ok(NamespaceSockets {
        listeners,
        datagram_sockets,
        resolver: bind_resolver(RESOLVER_ADDRESS)?,
        default_resolver: bind_resolver(DEFAULT_RESOLVER_ADDRESS)?,
    })
}

pub fn get_octets(address: IpAddr) -> Vec<u8> {
    match address {
        IpAddr::V4(address) => address.octets().into(),
        IpAddr::V6(address) => address.octets().into(),
    }
}

/// As `ip link set lo up`.
fn enable_interface() -> io::Result<()> {
    // struct ifinfomsg: the family and type, the index, the flags and their mask.
    let header =
        [0, INTERFACE_INDEX, libc::IFF_UP as u32, libc::IFF_UP as u32].map(u32::to_ne_bytes);
    send_requests(
        None,
        &[encode_request(libc::RTM_SETLINK, 0, &[header.concat()])],
    )
}

/// As `ip address add ADDRESS dev lo nodad preferred_lft LIFETIME` and
/// `ip route add local default dev lo src ADDRESS`.
fn add_address_and_route(address: IpAddr) -> io::Result<()> {
    let (octets, index) = (get_octets(address), INTERFACE_INDEX.to_ne_bytes());
    let family = if address.is_ipv4() {
        libc::AF_INET
    } else {
        libc::AF_INET6
    } as u8;
    // Resolvers prefer a name's IPv4 address if the IPv6 source is deprecated (RFC 6724, rule 3). Either
    // leads to any server, but a program that believes to use IPv6 cannot use FTP's PASV.
    let preferred_lifetime = if address.is_ipv4() { u32::MAX } else { 0 };
    // struct ifa_cacheinfo: the preferred and the valid lifetime, and two timestamps.
    let lifetimes = [preferred_lifetime, u32::MAX, 0, 0].map(u32::to_ne_bytes);
    let address_parts = [
        // struct ifaddrmsg: the family, prefix length, flags, scope and index.
        vec![
            family,
            octets.len() as u8 * 8,
            libc::IFA_F_NODAD as u8,
            libc::RT_SCOPE_UNIVERSE,
        ],
        index.into(),
        encode_attribute(libc::IFA_LOCAL, &octets),
        encode_attribute(libc::IFA_CACHEINFO, &lifetimes.concat()),
    ];
    let route_parts = [
        // struct rtmsg: the family, two prefix lengths, TOS, table, protocol, scope, type and flags.
        vec![family, 0, 0, 0],
        vec![
            libc::RT_TABLE_MAIN,
            libc::RTPROT_STATIC,
            libc::RT_SCOPE_HOST,
            libc::RTN_LOCAL,
        ],
        vec![0; 4],
        encode_attribute(libc::RTA_OIF, &index),
        encode_attribute(libc::RTA_PREFSRC, &octets),
    ];
    let requests = [
        encode_request(libc::RTM_NEWADDR, libc::NLM_F_CREATE, &address_parts),
        encode_request(libc::RTM_NEWROUTE, libc::NLM_F_CREATE, &route_parts),
    ];
    send_requests(None, &requests)
}

fn bind_listener(own_address: IpAddr) -> io::Result<TcpListener> {
    let loopback_address: IpAddr = match own_address {
        IpAddr::V4(_) => Ipv4Addr::LOCALHOST.into(),
        IpAddr::V6(_) => Ipv6Addr::LOCALHOST.into(),
    };
    let address = SocketAddr::new(loopback_address, LISTENER_PORT);
    let socket = Socket::new(
        Domain::for_address(address),
        Type::STREAM.nonblocking(),
        None,
    )?;
    // The option applies to both IP versions.
    socket.set_ip_transparent_v4(true)?;
    // Accepted sockets inherit this, so that the exit of this process or the client resets them.
    socket.set_linger(Some(Duration::ZERO))?;
    // Without this, Linux drops an urgent byte that precedes the handover.
    socket.set_out_of_band_inline(true)?;
    socket.bind(&address.into())?;
    socket.listen(finchway_transport::listener::BACKLOG as i32)?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn namespace_with_disabled_ipv6_gets_an_ipv4_network() {
        let test = || {
            let disable_ipv6 = || std::fs::write("/proc/sys/net/ipv6/conf/all/disable_ipv6", "1");
            if unshare(CloneFlags::CLONE_NEWNET).is_err() || disable_ipv6().is_err() {
                return eprintln!("skipped: this test needs root");
            }
            assert_eq!(configure_namespace().unwrap().listeners.len(), 1);
        };
        std::thread::spawn(test).join().unwrap();
    }
}
