//! One round of downloads: which servers a node asks, and when it has asked enough.

use std::{
    io,
    time::{Duration, Instant},
};

use finchway_transport::tls::Connector;
use rand::seq::SliceRandom;

use super::SubscriberState;
use crate::{
    dialer::Dialer,
    list::MAX_RELAYS,
    settings::ServerAddress,
    store::{Download, ListStore},
    time::get_unix_time,
};

/// A client turns to the authorities only after this many caches have failed it.
const CACHE_COUNT: usize = 4;
/// After this time a round skips its remaining caches, which may all be slow on purpose.
const CACHE_TIME_LIMIT: Duration = Duration::from_secs(30);

/// Downloads until the lists are fresh or no server remains. Fails if no server answered.
pub async fn run_round(state: &SubscriberState) -> io::Result<()> {
    let store = &state.store;
    let mut dialer = Dialer::new(&Connector::new(None), order_servers(state));
    let mut accepts_referral =
        state.relay_identity.is_none() && store.get_view().get_relay_count() == 0;
    let mut referred_relay_count = 0;
    let mut clock_offsets = Vec::new();
    let mut last_failure = Ok(());
    let start_time = Instant::now();
    while !dialer.is_exhausted() && !is_round_complete(store, clock_offsets.len()) {
        let download = async {
            let mut connection = dialer.connect_next().await?;
            let is_authority = store.settings.is_authority(&connection.server.identity);
            let relay_count = if is_authority {
                MAX_RELAYS
            } else {
                referred_relay_count
            };
            let download = store
                .download_lists(&mut connection, accepts_referral, relay_count)
                .await?;
            Ok((connection.server, download))
        };
        match download.await {
            Ok((
                _,
                Download::Complete {
                    clock_offset_seconds,
                },
            )) => clock_offsets.push(clock_offset_seconds),
            Ok((
                authority,
                Download::Referral {
                    relay_count,
                    caches,
                },
            )) => {
                accepts_referral = false;
                referred_relay_count = relay_count;
                // One authority must not be able to direct clients into their own networks.
                let caches = caches
                    .into_iter()
                    .filter(|cache| store.settings.allows_address(&cache.address));
                dialer.servers = caches.chain(dialer.servers).chain([authority]).collect();
            }
            Err(error) => last_failure = Err(error),
        }
        if start_time.elapsed() > CACHE_TIME_LIMIT {
            dialer
                .servers
                .retain(|server| store.settings.is_authority(&server.identity));
        }
    }
    store.check_clock(&clock_offsets);
    if clock_offsets.is_empty() {
        last_failure
    } else {
        Ok(())
    }
}

fn order_servers(state: &SubscriberState) -> Vec<ServerAddress> {
    let mut authorities = state.store.settings.authorities.clone();
    authorities.shuffle(&mut rand::rng());
    let view = state.store.get_view();
    let mut preferred_caches = state.preferred_caches.lock().clone();
    preferred_caches.retain(|identity| view.get_relay(identity).is_some());
    preferred_caches.truncate(CACHE_COUNT);
    let caches = view.choose_caches(preferred_caches, CACHE_COUNT);
    match state.relay_identity {
        Some(_) => [authorities, caches].concat(),
        None => [caches, authorities].concat(),
    }
}

/// A list that is missing or stale may have been withheld, so a second server is asked for it. If
/// that server lacks it too, its authority is probably down, and a majority suffices.
fn is_round_complete(store: &ListStore, answer_count: usize) -> bool {
    let required_list_count = match answer_count {
        0 => return false,
        1 => store.settings.get_identities().len(),
        _ => store.settings.get_majority(),
    };
    store.count_fresh_lists(get_unix_time()) >= required_list_count
}
