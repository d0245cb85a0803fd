//! The networks that the exit's host has only through a route, such as AnyIP prefixes.
//!
//! Each destination is one query, since a host with a full routing table has too many routes to list.

use std::{io, net::IpAddr};

use ipnet::IpNet;
use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::{
    AddressFamily, RouteNetlinkMessage,
    route::{RouteAttribute, RouteFlags, RouteMessage, RouteType},
};
use nix::{
    ifaddrs::getifaddrs,
    net::if_::{InterfaceFlags, if_nametoindex},
};
use rustix::net::{self, SocketType};

/// A shorter route without a gateway is part of a default route, as a VPN splits it.
const MIN_LINK_PREFIX_LENGTH: u8 = 8;

const MAX_REPLY_BYTES: usize = 16 * 1024;

/// Returns the prefix of the route to `destination`, if that ends at this host or on one of its links.
pub fn find_routed_network(
    destination: IpAddr,
    source: Option<IpAddr>,
) -> io::Result<Option<IpNet>> {
    let Some(route) = query_route(destination, source)? else {
        return Ok(None);
    };
    let prefix_length = route.header.destination_prefix_length;
    let is_own = route.header.kind == RouteType::Local
        || (prefix_length >= MIN_LINK_PREFIX_LENGTH && is_on_link(&route)?);
    Ok(IpNet::new(destination, prefix_length)
        .ok()
        .filter(|_| is_own)
        .map(|network| network.trunc()))
}

/// A route into a tunnel needs no gateway, however distant its network is.
fn is_on_link(route: &RouteMessage) -> io::Result<bool> {
    let mut interface_index = None;
    for attribute in &route.attributes {
        match attribute {
            RouteAttribute::Gateway(_) | RouteAttribute::Via(_) => return Ok(false),
            RouteAttribute::Oif(index) => interface_index = Some(*index),
            _ => {}
        }
    }
    let Some(index) = interface_index else {
        return Ok(false);
    };
    Ok(!getifaddrs()?.any(|interface| {
        interface.flags.contains(InterfaceFlags::IFF_POINTOPOINT)
            && if_nametoindex(interface.interface_name.as_str()) == Ok(index)
    }))
}

/// Returns `None` if the kernel has no route. It answers within the write, so this does not block.
fn query_route(destination: IpAddr, source: Option<IpAddr>) -> io::Result<Option<RouteMessage>> {
    let mut query = RouteMessage::default();
    query.header.address_family = match destination {
        IpAddr::V4(_) => AddressFamily::Inet,
        IpAddr::V6(_) => AddressFamily::Inet6,
    };
    query.header.flags = RouteFlags::FibMatch;
    query.attributes = vec![RouteAttribute::Destination(destination.into())];
    // A policy rule may select another table by the source.
    query
        .attributes
        .extend(source.map(|source| RouteAttribute::Source(source.into())));
    let mut request = NetlinkMessage::from(RouteNetlinkMessage::GetRoute(query));
    request.header.flags = NLM_F_REQUEST;
    let mut buffer = Vec::new();
    request.emit(&mut buffer).map_err(io::Error::other)?;

    let socket = net::socket(net::AddressFamily::NETLINK, SocketType::DGRAM, None)?;
    rustix::io::write(&socket, &buffer)?;
    buffer.resize(MAX_REPLY_BYTES, 0);
    let length = rustix::io::read(&socket, &mut buffer[..])?;
    let reply = NetlinkMessage::deserialize(&buffer[..length]).map_err(io::Error::other)?;
    Ok(match reply.payload {
        NetlinkPayload::InnerMessage(RouteNetlinkMessage::NewRoute(route)) => Some(route),
        _ => None,
    })
}
