//! The `ip` commands that connect namespaces.
//!
//! Every link is a point-to-point veth pair. All interfaces share one MAC address and have one
//! permanent neighbour entry for a fictitious gateway. This avoids ARP, whose table is limited to
//! 1,024 dynamic entries across all namespaces of a machine.

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::Result;

use super::host::{AccessLink, Attachment};
use super::namespace::Namespace;
use super::shaping::{DOWNLINK_DEVICE, HOST_DEVICE, Shaping, UPLINK_DEVICE};
use crate::scenario::{CongestionControl, Node, NodeGroup, Scenario};

const MAC_ADDRESS: &str = "02:00:00:00:00:01";
/// No frame is sent to this address, so the IP stack ignores an interface that has it.
const UNUSED_MAC_ADDRESS: &str = "02:00:00:00:00:02";
const GATEWAY_ADDRESS: &str = "192.0.2.1";

/// Creates the namespace of `node`, and connects it to `core`.
///
/// A node that shares the link of `link_owner` is attached behind that node, which forwards its
/// packets. Any other node gets its own router.
pub fn attach_node(
    core: &Namespace,
    node: &Node,
    address: Ipv4Addr,
    link_owner: Option<&Attachment>,
    scenario: &Scenario,
) -> Result<Attachment> {
    let link = match link_owner {
        Some(owner) => Arc::clone(&owner.link),
        None => Arc::new(create_access_link(core, node, scenario)?),
    };
    let namespace = Namespace::create()?;
    if node.group.ecn {
        namespace.set_ipv4_sysctls(&[("tcp_ecn", "1")])?;
    }
    if node.group.shrink_window {
        namespace.set_ipv4_sysctls(&[("tcp_shrink_window", "1")])?;
    }
    let peer = format!("{HOST_DEVICE} netns {}", namespace.get_path());
    let address = address.to_string();
    let mut router_commands = String::new();
    if let Some(owner) = link_owner {
        let device = format_device_name(node);
        owner.namespace.enable_forwarding()?;
        owner.namespace.run_batch(
            "ip",
            &(format_veth_pair(&device, &peer) + &format_route(&device, &address)),
        )?;
    } else {
        router_commands =
            format_veth_pair(DOWNLINK_DEVICE, &peer) + &format_route(UPLINK_DEVICE, "default");
    }
    link.router.run_batch(
        "ip",
        &(router_commands + &format_route(DOWNLINK_DEVICE, &address)),
    )?;
    core.run_batch("ip", &format_route(&link.core_device, &address))?;

    let initial_window = format_initial_window(&node.group);
    let route_attribute = select_congestion_control(&namespace, scenario.congestion_control)?;
    let host_commands = format!("address add {address}/32 dev {HOST_DEVICE}\n")
        + &format_route(
            HOST_DEVICE,
            &format!("default {initial_window} {route_attribute}"),
        );
    namespace.run_batch("ip", &host_commands)?;
    Ok(Attachment { namespace, link })
}

/// Returns the attributes of a host's route that set TCP's initial windows.
pub fn format_initial_window(group: &NodeGroup) -> String {
    match group.initcwnd {
        Some(segment_count) => format!("initcwnd {segment_count} initrwnd {segment_count}"),
        // Emulated peers do not prioritize, so a full congestion window would delay their requests.
        None if group.peers.is_some() => "initcwnd 200".to_owned(),
        None => String::new(),
    }
}

/// Makes `algorithm` the default of a host, and returns the attribute that its route needs.
///
/// The sysctl of a namespace accepts CUBIC only where that is the machine's default. A route accepts
/// any algorithm, but unlike the sysctl it overrides what a socket selected before its handshake.
pub fn select_congestion_control(
    namespace: &Namespace,
    algorithm: CongestionControl,
) -> Result<&'static str> {
    if matches!(algorithm, CongestionControl::Cubic) {
        return Ok("congctl cubic");
    }
    namespace.set_ipv4_sysctls(&[("tcp_congestion_control", &algorithm.to_string())])?;
    Ok("")
}

/// Returns the core's commands that leave two kinds of packets to the delay line: those that arrive
/// on `impaired_devices`, and those without a route, whose destination may be on another machine.
pub fn format_delay_line_commands<'a>(impaired_devices: impl Iterator<Item = &'a str>) -> String {
    let mut commands = format_veth_pair("remote0", "remote1") + &format_route("remote0", "default");
    commands.extend(
        impaired_devices
            .chain(["remote1"])
            .map(format_ignored_device),
    );
    commands
}

/// Returns a router's commands that leave its host's packets to a delay line, which returns them
/// through `device`.
pub fn format_router_delay_commands(device: &str) -> String {
    format_veth_pair(device, "delayed1")
        + &format!("link set dev {device} up\nlink set dev delayed1 up\n")
        + &format_ignored_device(DOWNLINK_DEVICE)
}

/// A change of the address deletes the interface's neighbour entries.
fn format_ignored_device(device: &str) -> String {
    format!("link set dev {device} address {UNUSED_MAC_ADDRESS} up\n")
        + &format_gateway_entry(device)
}

/// The router, not the host, splits large segments into packets. The host's TCP therefore sizes and
/// defers segments as it does on real hardware, which affects how its congestion window grows.
fn create_access_link(core: &Namespace, node: &Node, scenario: &Scenario) -> Result<AccessLink> {
    let router = Namespace::create()?;
    router.enable_forwarding()?;
    let core_device = format_device_name(node);
    let offload = if scenario.segmentation_offload {
        ""
    } else {
        "gso_max_segs 1"
    };
    let peer = format!("{UPLINK_DEVICE} {offload} netns {}", router.get_path());
    core.run_batch("ip", &format_veth_pair(&core_device, &peer))?;
    Ok(AccessLink {
        router,
        core_device,
        shaping: Shaping::new(&node.group).into(),
    })
}

fn format_device_name(node: &Node) -> String {
    format!("node{}", node.index)
}

fn format_veth_pair(device: &str, peer: &str) -> String {
    format!(
        "link add name {device} address {MAC_ADDRESS} type veth peer name {peer} address {MAC_ADDRESS}\n"
    )
}

/// Returns the commands that bring `device` up and add `route` through it.
///
/// The kernel can reject an `onlink` gateway in a namespace whose loopback interface is down.
pub fn format_route(device: &str, route: &str) -> String {
    format!(
        "link set dev lo up\n\
         link set dev {device} addrgenmode none\n\
         link set dev {device} up\n\
         {}\
         route add {route} via {GATEWAY_ADDRESS} dev {device} onlink\n",
        format_gateway_entry(device)
    )
}

fn format_gateway_entry(device: &str) -> String {
    format!("neighbour replace {GATEWAY_ADDRESS} lladdr {MAC_ADDRESS} dev {device} nud permanent\n")
}
