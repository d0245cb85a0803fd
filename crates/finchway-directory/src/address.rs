//! Classification of IP addresses: private ranges, hosts and subnets.

use std::{
    collections::{HashMap, hash_map::Entry},
    net::IpAddr,
    sync::LazyLock,
};

use ipnet::IpNet;

/// Ranges that are not globally routed, and IPv6 ranges that can embed a private IPv4 address.
static PRIVATE_NETWORKS: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    [
        "0.0.0.0/8",
        "10.0.0.0/8",
        "100.64.0.0/10", // Carrier-grade NAT.
        "127.0.0.0/8",
        "169.254.0.0/16",
        "172.16.0.0/12",
        "192.0.0.0/24", // Protocol assignments.
        "192.168.0.0/16",
        "198.18.0.0/15", // Benchmarking.
        "224.0.0.0/3",   // Multicast, reserved and broadcast.
        "::/8",          // Unspecified, loopback, IPv4-compatible and NAT64.
        "2001::/32",     // Teredo.
        "2002::/16",     // 6to4.
        "fc00::/7",
        "fe80::/9", // Link-local and site-local.
        "ff00::/8",
    ]
    .map(|text| text.parse().expect("the table holds valid networks"))
    .into()
});

/// Returns whether `address` is private, loopback, link-local or otherwise not a public host.
pub fn is_private_address(address: IpAddr) -> bool {
    is_private_network(&address.to_canonical().into())
}

/// Returns whether `network` lies wholly inside one private range.
pub fn is_private_network(network: &IpNet) -> bool {
    PRIVATE_NETWORKS.iter().any(|range| range.contains(network))
}

/// Returns the addresses that one host typically controls: a /32 or a /64.
pub fn get_host_network(address: IpAddr) -> IpNet {
    truncate_address(address, 32, 64)
}

/// Returns the addresses that one provider typically controls: a /16 or a /32.
pub fn get_subnet(address: IpAddr) -> IpNet {
    truncate_address(address, 16, 32)
}

fn truncate_address(address: IpAddr, ipv4_prefix_length: u8, ipv6_prefix_length: u8) -> IpNet {
    let address = address.to_canonical();
    let prefix_length = if address.is_ipv4() {
        ipv4_prefix_length
    } else {
        ipv6_prefix_length
    };
    IpNet::new_assert(address, prefix_length).trunc()
}

/// A count per network that holds no memory for a network whose count is zero.
#[derive(Default)]
pub struct NetworkCounts(HashMap<IpNet, usize>);

impl NetworkCounts {
    pub fn get_count(&self, network: IpNet) -> usize {
        self.0.get(&network).copied().unwrap_or(0)
    }

    pub fn increment_count(&mut self, network: IpNet) {
        *self.0.entry(network).or_default() += 1;
    }

    pub fn decrement_count(&mut self, network: IpNet) {
        if let Entry::Occupied(entry) = self.0.entry(network).and_modify(|count| *count -= 1)
            && *entry.get() == 0
        {
            entry.remove();
        }
    }
}
