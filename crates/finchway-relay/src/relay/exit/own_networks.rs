//! The addresses and on-link prefixes of the exit's host. Services often trust connections from those.

use std::{io, net::IpAddr};

use if_addrs::{IfAddr, get_if_addrs};
use ipnet::IpNet;

/// DHCPv6 assigns a /128, although the whole /64 is on the link.
const MAX_IPV6_PREFIX_LENGTH: u8 = 64;

/// Returns each interface address with the length of its prefix.
pub fn read_interface_networks() -> io::Result<Vec<IpNet>> {
    let convert_address = |address| match address {
        IfAddr::V4(address) => IpNet::new(address.ip.into(), address.prefixlen),
        IfAddr::V6(address) => IpNet::new(
            address.ip.into(),
            address.prefixlen.min(MAX_IPV6_PREFIX_LENGTH),
        ),
    };
    let interfaces = get_if_addrs()?.into_iter();
    interfaces
        .map(|interface| convert_address(interface.addr).map_err(io::Error::other))
        .collect()
}

pub fn to_host_network(address: IpAddr) -> IpNet {
    address.to_canonical().into()
}
