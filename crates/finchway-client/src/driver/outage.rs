//! Tells the failure of all guards in use from an outage of the local network.
//!
//! The authorities are the same for all clients, so a connection to one tells the local network
//! nothing about this client. A further guard would.

use std::{net::SocketAddr, time::Duration};

use finchway_protocol::identity::Identity;
use finchway_transport::tls::Service;
use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{policy::Outage, services::ClientServices};

const PROBE_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_AUTHORITY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_AUTHORITY_INTERVAL: Duration = Duration::from_secs(10);
/// In case the authorities are down too, the next guard is probed, at first after this time.
const MIN_GUARD_INTERVAL: Duration = Duration::from_secs(15);
const MAX_GUARD_INTERVAL: Duration = Duration::from_mins(30);
/// Ends before TCP repeats the SYN, so that few probes are pending when the network returns.
const GUARD_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(5);

/// Returns once the network is up, and the guards in use have had time to answer as well.
pub async fn wait_for_network(
    outage: Outage,
    services: &ClientServices,
    is_urgent: &watch::Sender<bool>,
) {
    sleep(outage.delay).await;
    let start_time = Instant::now();
    let authorities = services.subscriber.get_authorities().into_iter();
    let mut authorities: Vec<_> = authorities
        .map(|server| (server.address, server.identity))
        .collect();
    authorities.shuffle(&mut rand::rng());
    let probe_guard = async {
        sleep(MIN_GUARD_INTERVAL).await;
        let addresses = outage.substitute.addresses.iter();
        let servers: Vec<_> = addresses
            .map(|address| (*address, outage.substitute.identity))
            .collect();
        probe_servers(
            services,
            &servers,
            [MIN_GUARD_INTERVAL, MAX_GUARD_INTERVAL],
            GUARD_PROBE_TIMEOUT,
        )
        .await;
    };
    let intervals = [MIN_AUTHORITY_INTERVAL, MAX_AUTHORITY_INTERVAL];
    tokio::select! {
        () = probe_servers(services, &authorities, intervals, PROBE_TIMEOUT) => {}
        () = probe_guard => {}
    }
    is_urgent.send_modify(|_| ());
    sleep(start_time.elapsed().min(MAX_GRACE_PERIOD)).await;
}

/// Returns once one of `servers` has completed a TLS handshake, which a captive portal cannot.
async fn probe_servers(
    services: &ClientServices,
    servers: &[(SocketAddr, Identity)],
    [mut interval, max_interval]: [Duration; 2],
    time_limit: Duration,
) {
    let mut probes = FuturesUnordered::new();
    for &(address, identity) in servers.iter().cycle() {
        probes.push(timeout(
            time_limit,
            services
                .connector
                .connect(address, identity, Service::Directory),
        ));
        let wait_for_success = async {
            while !matches!(probes.next().await?, Ok(Ok(_))) {}
            Some(())
        };
        tokio::select! {
            Some(()) = wait_for_success => return,
            () = sleep(interval) => interval = (2 * interval).min(max_interval),
        }
    }
}
