//! The addresses and on-link prefixes of the exit's host. Services often trust connections from those.

use std::{io, net::IpAddr};

use ipnet::{IpNet, ip_mask_to_prefix};
use nix::{
    ifaddrs::{InterfaceAddress, getifaddrs},
    sys::socket::SockaddrStorage,
};

/// DHCPv6 assigns a /128, although the whole /64 is on the link.
const MAX_IPV6_PREFIX_LENGTH: u8 = 64;

/// Returns each interface address with the length of its prefix, and the network of its peer.
pub fn read_interface_networks() -> io::Result<Vec<IpNet>> {
    Ok(getifaddrs()?.filter_map(list_networks).flatten().collect())
}

/// Returns `None` if `interface` is no IP address.
fn list_networks(interface: InterfaceAddress) -> Option<Vec<IpNet>> {
    let address = convert_address(interface.address?)?;
    let mut prefix_length = ip_mask_to_prefix(convert_address(interface.netmask?)?).ok()?;
    if address.is_ipv6() {
        prefix_length = prefix_length.min(MAX_IPV6_PREFIX_LENGTH);
    }
    let network = IpNet::new(address, prefix_length).ok()?;
    // The C library reports a peer as the broadcast address, unless the interface is point-to-point.
    let peer = (interface.destination.or(interface.broadcast)).and_then(convert_address);
    let Some(peer) = peer.filter(|peer| !network.contains(peer)) else {
        return Some(vec![network]);
    };
    // The prefix length is the peer's. A broadcast address may merely be misconfigured.
    let local_network = match interface.destination {
        Some(_) if address.is_ipv4() => address.into(),
        _ => network,
    };
    let peer_network = IpNet::new(peer, prefix_length).ok()?.trunc();
    Some(vec![local_network, peer_network])
}

fn convert_address(address: SockaddrStorage) -> Option<IpAddr> {
    let ipv4_address = address.as_sockaddr_in().map(|address| address.ip().into());
    ipv4_address.or_else(|| Some(address.as_sockaddr_in6()?.ip().into()))
}

pub fn to_host_network(address: IpAddr) -> IpNet {
    address.to_canonical().into()
}
