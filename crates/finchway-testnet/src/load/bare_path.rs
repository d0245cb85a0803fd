//! The bare path: plain TCP forwarders on the hosts of a circuit.
//!
//! It has the circuit's propagation and serialization delays and nothing else, so it is the lower
//! bound for any relay implementation.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use tokio::io::copy_bidirectional;

use super::connection::{connect_directly, open_listener};
use super::flow::Flow;
use super::tasks::Tasks;
use crate::network::{Host, Network};
use crate::scenario::Role;

/// Starts forwarders for one connection of `flow`, and returns the address of the first.
pub fn start_forwarders(flow: &Flow, network: &Network, tasks: &Tasks) -> Result<SocketAddr> {
    let mut next_address = flow.destination;
    for host in select_path(flow, network).into_iter().rev() {
        let listener = open_listener(&host, (host.address, 0).into())?;
        let target_address = std::mem::replace(&mut next_address, listener.local_addr()?);
        tasks.spawn(async move {
            let (mut inbound, _) = listener.accept().await?;
            let mut outbound = connect_directly(&host, target_address).await?;
            copy_bidirectional(&mut inbound, &mut outbound).await?;
            Ok(())
        });
    }
    Ok(next_address)
}

/// Selects distinct relays that the flow's client may use, round-robin by flow index.
fn select_path(flow: &Flow, network: &Network) -> Vec<Arc<Host>> {
    let mut path: Vec<Arc<Host>> = Vec::new();
    for role in Role::PATH {
        let is_candidate = |host: &&Arc<Host>| {
            flow.source.node.group.allows_relay(role, &host.node)
                && !path.iter().any(|hop| Arc::ptr_eq(hop, host))
        };
        let candidates: Vec<_> = network.hosts.iter().filter(is_candidate).collect();
        path.extend(candidates.into_iter().cycle().nth(flow.index).cloned());
    }
    path
}
