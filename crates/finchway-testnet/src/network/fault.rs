//! Cuts and address changes. Both act in the host's router, so the host gets no error, only silence.

use std::net::Ipv4Addr;

use anyhow::{Context, Result};

use super::{
    Attachment, DOWNLINK_DEVICE, Host, NETWORK_ADDRESS, Network, UPLINK_DEVICE,
    frame::NODE_NUMBER_BITS,
    wiring::{format_initial_window, format_route, select_congestion_control},
};
use crate::{
    records::FaultRecord,
    scenario::{FaultKind, Scenario},
};

/// A host's later addresses differ from its first in the second octet, and repeat after this many.
const ALTERNATE_ADDRESS_COUNT: usize = 63;

impl Network {
    /// Starts or ends `fault`, which must be a cut. It affects all hosts on `host`'s access link.
    pub fn set_cut(
        &self,
        host: &Host,
        fault: &FaultRecord,
        scenario: &Scenario,
        is_active: bool,
    ) -> Result<()> {
        let [inbound, outbound] =
            [UPLINK_DEVICE, DOWNLINK_DEVICE].map(|device| format!("iif {device}"));
        let selectors = match (fault.kind, &fault.peer) {
            (FaultKind::CutInbound, _) => vec![inbound],
            (FaultKind::CutOutbound, _) => vec![outbound],
            (_, None) => vec![inbound, outbound],
            (_, Some(name)) => {
                let peer = scenario
                    .list_nodes()
                    .into_iter()
                    .find(|node| &node.name == name);
                let address = peer
                    .context("`peer` names no node")?
                    .get_address(NETWORK_ADDRESS);
                vec![format!("from {address}"), format!("to {address}")]
            }
        };
        let verb = if is_active { "add" } else { "delete" };
        let commands: String = selectors
            .iter()
            .map(|selector| format_drop_rule(verb, selector))
            .collect();
        get_attachment(host)?.link.router.run_batch("ip", &commands)
    }

    /// Makes `host` connect from a new address, for the `generation`th time. Its sockets keep the
    /// old address, as behind a NAT whose public address has changed.
    pub fn change_address(
        &self,
        host: &Host,
        generation: usize,
        scenario: &Scenario,
    ) -> Result<()> {
        let Attachment {
            namespace, link, ..
        } = get_attachment(host)?;
        let [old_address, new_address] =
            [generation - 1, generation].map(|generation| derive_address(host.address, generation));
        let format_address_rules = |verb, address| {
            ["from", "to"]
                .map(|side| format_drop_rule(verb, &format!("{side} {address}")))
                .concat()
        };
        if generation <= ALTERNATE_ADDRESS_COUNT {
            let core = self.core.as_ref().context("the network has no core")?;
            core.run_batch(
                "ip",
                &format_route(&link.core_device, &new_address.to_string()),
            )?;
            link.router.run_batch(
                "ip",
                &format_route(DOWNLINK_DEVICE, &new_address.to_string()),
            )?;
            namespace.run_batch("ip", &format!("address add {new_address}/32 dev eth0\n"))?;
        } else {
            link.router
                .run_batch("ip", &format_address_rules("delete", new_address))?;
        }
        link.router
            .run_batch("ip", &format_address_rules("add", old_address))?;
        let route_attribute = select_congestion_control(namespace, scenario.congestion_control)?;
        let initial_window = format_initial_window(&host.node.group);
        let route = format!("default src {new_address} {initial_window} {route_attribute}");
        namespace.run_batch(
            "ip",
            &format!("route delete default\n{}", format_route("eth0", &route)),
        )
    }
}

fn get_attachment(host: &Host) -> Result<&Attachment> {
    host.attachment
        .as_ref()
        .context("a loopback network has no routers")
}

fn format_drop_rule(verb: &str, selector: &str) -> String {
    format!("rule {verb} priority 100 {selector} blackhole\n")
}

fn derive_address(first_address: Ipv4Addr, generation: usize) -> Ipv4Addr {
    let index = generation
        .checked_sub(1)
        .map_or(0, |count| 1 + count % ALTERNATE_ADDRESS_COUNT);
    Ipv4Addr::from_bits(first_address.to_bits() ^ (index as u32) << NODE_NUMBER_BITS)
}
