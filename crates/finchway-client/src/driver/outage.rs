//! Tells the failure of all guards in use from an outage of the local network.
//!
//! The authorities are the same for all clients, so a connection to one tells the local network
//! nothing about this client. A further guard would.

use std::{net::SocketAddr, time::Duration};

use finchway_protocol::identity::Identity;
use finchway_transport::source_address::find_source;
use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{policy::Outage, services::ClientServices};

const PROBE_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_AUTHORITY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_AUTHORITY_INTERVAL: Duration = Duration::from_secs(10);
/// In case the authorities are down too, the reserves are probed in turn, at first after this time.
const MIN_GUARD_INTERVAL: Duration = Duration::from_secs(15);
const MAX_GUARD_INTERVAL: Duration = Duration::from_mins(30);
/// Ends before TCP repeats the SYN, so that few probes are pending when the network returns.
const GUARD_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(5);

/// Returns once the network is up, and the guards in use have had time to answer as well. The result is
/// the reserve that has answered, or else the first one to which this host has a route.
pub async fn wait_for_network(
    outage: Outage,
    services: &ClientServices,
    is_urgent: &watch::Sender<bool>,
) -> Identity {
    sleep(outage.delay).await;
    let start_time = Instant::now();
    let authorities = services.subscriber.get_authorities().into_iter();
    let mut authorities: Vec<_> = authorities
        .map(|server| (server.address, server.identity))
        .collect();
    authorities.shuffle(&mut rand::rng());
    let probe_guard = async {
        sleep(MIN_GUARD_INTERVAL).await;
        probe_servers(
            services,
            &list_servers(&outage, services),
            [MIN_GUARD_INTERVAL, MAX_GUARD_INTERVAL],
            GUARD_PROBE_TIMEOUT,
        )
        .await
    };
    let intervals = [MIN_AUTHORITY_INTERVAL, MAX_AUTHORITY_INTERVAL];
    let reserve = tokio::select! {
        _ = probe_servers(services, &authorities, intervals, PROBE_TIMEOUT) => {
            list_servers(&outage, services)[0].1
        }
        reserve = probe_guard => reserve,
    };
    is_urgent.send_modify(|_| ());
    sleep(start_time.elapsed().min(MAX_GRACE_PERIOD)).await;
    reserve
}

/// Returns the reserves' addresses in order. Those without a route, as on a network with only IPv6, come last.
fn list_servers(outage: &Outage, services: &ClientServices) -> Vec<(SocketAddr, Identity)> {
    let access = services.connector.get_access().get_settings();
    let mut servers = Vec::from_iter(outage.reserves.iter().flat_map(|relay| {
        relay
            .addresses
            .iter()
            .map(|address| (*address, relay.identity))
    }));
    servers.sort_by_cached_key(|&(address, _)| {
        !access.permits_address(address) || find_source(access.get_next_host(address)).is_none()
    });
    servers
}

/// Returns the first of `servers` that has completed a TLS handshake, which a captive portal cannot.
async fn probe_servers(
    services: &ClientServices,
    servers: &[(SocketAddr, Identity)],
    [mut interval, max_interval]: [Duration; 2],
    time_limit: Duration,
) -> Identity {
    let mut probes = FuturesUnordered::new();
    for &(address, identity) in servers.iter().cycle() {
        let probe = (services.connector).probe_server(address, identity, time_limit);
        probes.push(async move { (identity, probe.await) });
        let wait_for_success = async {
            loop {
                if let (identity, true) = probes.next().await? {
                    return Some(identity);
                }
            }
        };
        tokio::select! {
            Some(identity) = wait_for_success => return identity,
            () = sleep(interval) => interval = (2 * interval).min(max_interval),
        }
    }
    unreachable!("a network has an authority, and an outage has a reserve")
}
