//! Keeps a relay on one authority's list.

use std::{io, net::IpAddr, sync::Arc};

use finchway_protocol::identity::Identity;
use finchway_transport::{source_address::find_source, tls::Connector};
use tokio::time::sleep;

use super::PublisherState;
use crate::{
    RelayRecord,
    dialer::Dialer,
    message::{MAX_SMALL_MESSAGE_SIZE, Request, Response},
    settings::ServerAddress,
    time::{add_jitter, get_unix_time},
};

/// A relay whose IPv4 fails for long publishes again after at most this many update intervals.
const MAX_IPV4_RETRY_INTERVAL_COUNT: u32 = 4;

/// A descriptor that stays out of the lists is published ever more rarely, down to this many intervals.
const MAX_REPUBLICATION_INTERVAL_COUNT: u32 = 8;

/// The content of [`Response::Accepted`].
#[derive(Clone, Copy)]
pub struct Acceptance {
    run_id: u64,
    pub address: IpAddr,
}

pub async fn maintain_publications(state: Arc<PublisherState>) {
    state.uplink.wait_for_rates().await;
    let create_task = |authority| {
        state.publications.lock().clear();
        maintain_publication(state.clone(), authority)
    };
    state.store.network.run_per_authority(create_task).await;
}

/// Publishes at start, after a change, when `authority` has restarted, and whenever its list lacks
/// the current record. Nothing is sent otherwise: the authority fetches the descriptor in each of
/// its tests.
async fn maintain_publication(state: Arc<PublisherState>, authority: Identity) {
    let timing = state.store.timing;
    let connector = Connector::new(Some(&state.identity_key));
    let mut settings = state.settings.subscribe();
    let mut starts = state.store.authority_starts.subscribe();
    let mut accepted_run_id = None;
    let mut retry_delay = timing.min_retry_delay;
    let mut ipv4_retry_delay = timing.min_retry_delay;
    // The intervals after the latest publication in which its record may be missing, and those that remain.
    let (mut interval_count, mut remaining_count) = (1, 0u32);
    let mut is_pending = true;
    loop {
        let interval = state.store.get_update_interval();
        let known_run_id = starts.borrow().get(&authority).copied();
        let mut delay = interval + timing.epoch;
        remaining_count = remaining_count.saturating_sub(1);
        if is_pending || state.is_withdrawn() || is_record_listed(&state, &authority) {
            (interval_count, remaining_count) = (1, 0);
        } else if remaining_count == 0 {
            is_pending = true;
        }
        if is_pending {
            // An attempt from a former address would only end in a timeout.
            let result = tokio::select! {
                result = publish_descriptor(&state, &connector, authority) => result,
                _ = settings.changed() => {
                    is_pending = true;
                    continue;
                }
            };
            is_pending = result.is_err();
            if let Ok(acceptance) = &result {
                accepted_run_id = Some(acceptance.run_id);
                // Long enough for the descriptor to come back in a list. An authority that needs longer
                // is starting or overloaded.
                interval_count = MAX_REPUBLICATION_INTERVAL_COUNT.min(2 * interval_count);
                remaining_count = interval_count;
                retry_delay = timing.min_retry_delay;
                is_pending = lacks_ipv4_listing(&state, authority, acceptance);
                if is_pending {
                    delay = ipv4_retry_delay;
                    ipv4_retry_delay = (2 * delay).min(MAX_IPV4_RETRY_INTERVAL_COUNT * interval);
                } else {
                    ipv4_retry_delay = timing.min_retry_delay;
                }
            } else {
                delay = retry_delay;
                retry_delay = (2 * retry_delay).min(interval);
            }
            record_result(&state, authority, result);
        }
        let restart = starts.wait_for(|starts| {
            ![known_run_id, accepted_run_id].contains(&starts.get(&authority).copied())
        });
        tokio::select! {
            () = sleep(add_jitter(delay)) => {}
            _ = settings.changed() => is_pending = true,
            _ = restart => is_pending = true,
        }
    }
}

/// Returns whether a wildcard relay has published over IPv6 although it has a route over IPv4, as when
/// an outage ends between the two attempts. Most peers need IPv4, and all authorities the same address.
fn lacks_ipv4_listing(
    state: &PublisherState,
    authority: Identity,
    acceptance: &Acceptance,
) -> bool {
    let has_ipv4_route = |server: &ServerAddress| {
        server.address.ip().to_canonical().is_ipv4() && find_source(server.address).is_some()
    };
    acceptance.address.to_canonical().is_ipv6()
        && state.get_wildcard_address().is_some()
        && !state.is_withdrawn()
        && state
            .find_authority_addresses(authority)
            .iter()
            .any(has_ipv4_route)
}

/// A stale list does not count: its authority may have lost its disk and be waiting for relays.
fn is_record_listed(state: &PublisherState, authority: &Identity) -> bool {
    let list = state.store.get_list(authority);
    let Some(list) = list.filter(|list| state.store.is_fresh(list, get_unix_time())) else {
        return false;
    };
    let expected = state.create_descriptor().record;
    let entry = list
        .iter_entries()
        .find(|entry| entry.record.identity == expected.identity);
    entry.is_some_and(|entry| {
        let addresses = entry.record.addresses.clone();
        entry.record.has_addresses(&expected.addresses)
            && *entry.record
                == RelayRecord {
                    addresses,
                    ..expected
                }
    })
}

async fn publish_descriptor(
    state: &PublisherState,
    connector: &Connector,
    authority: Identity,
) -> io::Result<Acceptance> {
    let servers = state.find_authority_addresses(authority);
    if servers.is_empty() {
        return Err(io::Error::other(
            "it has no IPv4 address, and so cannot see this relay's; set advertised_addresses",
        ));
    }
    let mut connection = Dialer::new(connector, servers)
        .count_traffic_in(&state.store)
        .connect_next()
        .await?;
    let request = state
        .sign_descriptor()
        .map_or(Request::Withdraw, Request::Publish);
    match connection
        .send_request(&request, MAX_SMALL_MESSAGE_SIZE)
        .await?
    {
        Response::Accepted { run_id, address } => Ok(Acceptance { run_id, address }),
        response => Err(response.into_error()),
    }
}

/// Logs each different error once.
fn record_result(state: &PublisherState, authority: Identity, result: io::Result<Acceptance>) {
    let format_error = |result: &io::Result<_>| result.as_ref().err().map(ToString::to_string);
    let error = format_error(&result);
    let previous_result = state.publications.lock().insert(authority, result);
    match &error {
        None => {
            // A process with thousands of siblings reports only on its first identity.
            if state
                .subscriber
                .is_owned_by(state.identity_key.get_identity())
            {
                tracing::info!(
                    "authority {authority:.8} has accepted the {}",
                    if state.is_withdrawn() {
                        "withdrawal"
                    } else {
                        "descriptor"
                    }
                );
            }
            state.subscriber.request_refresh();
        }
        Some(_) if error == previous_result.as_ref().and_then(format_error) => {}
        Some(error) => {
            tracing::warn!(
                "cannot publish the descriptor to authority {authority:.8}, retrying: {error}"
            );
        }
    }
}
