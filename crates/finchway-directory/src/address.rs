//! Classification of IP addresses: private ranges, hosts and subnets.

use std::{
    collections::{HashMap, hash_map::Entry},
    net::IpAddr,
    sync::LazyLock,
};

use ipnet::IpNet;

/// The length of `::ffff:0:0/96`, the prefix of IPv4-mapped addresses.
const MAPPED_PREFIX_LENGTH: u8 = 96;
const MAX_RELAYS_PER_HOST: usize = 8;
const MAX_RELAYS_PER_SUBNET: usize = 1024;

/// The ranges that IANA's special-purpose registries mark as not globally reachable, multicast, IPv6
/// outside `2000::/3`, and IPv6 ranges that can embed a private IPv4 address.
static PRIVATE_NETWORKS: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    parse_networks(&[
        "0.0.0.0/8",
        "10.0.0.0/8",
        "100.64.0.0/10", // Carrier-grade NAT.
        "127.0.0.0/8",
        "169.254.0.0/16",
        "172.16.0.0/12",
        "192.0.0.0/24",   // Protocol assignments.
        "192.88.99.0/24", // 6to4 relays.
        "192.168.0.0/16",
        "198.18.0.0/15", // Benchmarking.
        "224.0.0.0/3",   // Multicast, reserved and broadcast.
        "::/3",          // Unspecified, loopback, IPv4-compatible, NAT64 and discard-only.
        "2001::/23",     // Protocol assignments: Teredo, benchmarking, ORCHID and local anycast.
        "2002::/16",     // 6to4.
        "4000::/2",      // Reserved, and segment routing.
        "8000::/1",      // Reserved, unique local, link-local, site-local and multicast.
    ])
});

/// Separate from [`PRIVATE_NETWORKS`], because example configurations give nodes such addresses.
static DOCUMENTATION_NETWORKS: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    parse_networks(&[
        "192.0.2.0/24",
        "198.51.100.0/24",
        "203.0.113.0/24",
        "2001:db8::/32",
        "3fff::/20",
    ])
});

fn parse_networks(texts: &[&str]) -> Vec<IpNet> {
    let parse_network = |text: &&str| text.parse().expect("the table holds valid networks");
    texts.iter().map(parse_network).collect()
}

/// Returns whether `address` is private, loopback, link-local or otherwise not a public host.
pub fn is_private_address(address: IpAddr) -> bool {
    let address = address.to_canonical();
    PRIVATE_NETWORKS
        .iter()
        .any(|range| range.contains(&address))
}

/// Returns the ranges that hold no public server.
pub fn iter_special_networks<'a>() -> impl Iterator<Item = &'a IpNet> {
    PRIVATE_NETWORKS.iter().chain(&*DOCUMENTATION_NETWORKS)
}

/// Returns the addresses that one host typically controls: a /32 or a /64.
pub fn get_host_network(address: IpAddr) -> IpNet {
    truncate_address(address, 32, 64)
}

/// Returns the addresses that one provider typically controls: a /16 or a /32.
pub fn get_subnet(address: IpAddr) -> IpNet {
    truncate_address(address, 16, 32)
}

/// Addresses are compared in canonical form, which an IPv4-mapped network would never match.
pub fn canonicalize_network(network: IpNet) -> IpNet {
    let network = network.trunc();
    match network.addr().to_canonical() {
        address if address == network.addr() => network,
        address => IpNet::new_assert(address, network.prefix_len() - MAPPED_PREFIX_LENGTH),
    }
}

/// Parses an address or a CIDR network, either of which may be in square brackets. No port may follow.
pub fn parse_network(text: &str) -> Option<IpNet> {
    let text = match text.strip_prefix('[') {
        Some(rest) => {
            let (address, suffix) = rest.split_once(']')?;
            (suffix.is_empty() || suffix.starts_with('/')).then(|| format!("{address}{suffix}"))?
        }
        None => text.to_owned(),
    };
    let network = text
        .parse()
        .or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
    network.ok().map(canonicalize_network)
}

/// Returns each network of `addresses` that has a limit on its relays, with that limit.
pub fn list_network_limits(addresses: &[IpAddr]) -> impl Iterator<Item = (IpNet, usize)> {
    addresses.iter().flat_map(|&address| {
        [
            (get_host_network(address), MAX_RELAYS_PER_HOST),
            (get_subnet(address), MAX_RELAYS_PER_SUBNET),
        ]
    })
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
