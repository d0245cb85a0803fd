//! Notices the changes to a descriptor that no reload announces: a new onion key, and a new address
//! of a relay that listens on a wildcard.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::identity::Identity;
use finchway_transport::{source_address::find_source, tls::Connector};
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::PublisherState;
use crate::{
    dialer::Dialer,
    message::{MAX_SMALL_MESSAGE_SIZE, Request, Response, limit_time},
};

const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A relay behind NAT asks an authority for its address this many times per update interval.
const QUERIES_PER_INTERVAL: u32 = 6;
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn monitor_descriptor(state: Arc<PublisherState>) {
    let get_onion_key = || state.get_onion_keys()[0].get_public_key();
    let mut previous = (get_onion_key(), list_source_addresses(&state));
    let mut query_time = Instant::now();
    loop {
        sleep(MAX_POLL_INTERVAL.min(state.store.timing.epoch)).await;
        let current = (get_onion_key(), list_source_addresses(&state));
        let mut has_changed = current != previous;
        let is_query_due =
            query_time.elapsed() >= state.store.get_update_interval() / QUERIES_PER_INTERVAL;
        if !has_changed && is_query_due && !current.1.is_empty() {
            query_time = Instant::now();
            has_changed = has_translated_address_changed(&state, &current.1).await;
        }
        if has_changed {
            state.settings.send_modify(|_| ());
        }
        previous = current;
    }
}

/// Returns the source addresses of a wildcard relay's routes to the authorities.
fn list_source_addresses(state: &PublisherState) -> Vec<IpAddr> {
    if state.get_wildcard_address().is_none() {
        return Vec::new();
    }
    let settings = state.store.get_settings();
    let servers = settings.authorities.iter();
    servers
        .filter_map(|server| find_source(server.address))
        .collect()
}

pub fn is_own_address(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback() || find_source(address) == Some(address.ip())
}

/// Asks one authority that sees the relay through NAT, if there is one. The address must be the
/// listed one, or a lying authority could make every relay publish to all others again and again.
async fn has_translated_address_changed(
    state: &PublisherState,
    source_addresses: &[IpAddr],
) -> bool {
    let view = state.store.get_view();
    let record = view.get_relay(&state.identity_key.get_identity());
    let listed_address = record.map(|record| record.addresses[0].ip());
    let translation = state
        .publications
        .lock()
        .iter()
        .filter_map(|(authority, result)| Some((*authority, result.as_ref().ok()?.address)))
        .filter(|(_, address)| {
            Some(*address) == listed_address && !source_addresses.contains(address)
        })
        .choose(&mut rand::rng());
    let Some((authority, accepted_address)) = translation else {
        return false;
    };
    let result = limit_time(QUERY_TIMEOUT, query_address(state, authority)).await;
    result.is_ok_and(|address| address != accepted_address)
}

async fn query_address(state: &PublisherState, authority: Identity) -> io::Result<IpAddr> {
    let mut dialer = Dialer::new(
        &Connector::new(None),
        state.find_authority_addresses(authority),
    )
    .count_traffic_in(&state.store);
    let mut connection = dialer.connect_next().await?;
    match connection
        .send_request(&Request::GetAddress, MAX_SMALL_MESSAGE_SIZE)
        .await?
    {
        Response::Address(address) => Ok(address),
        response => Err(response.into_error()),
    }
}
