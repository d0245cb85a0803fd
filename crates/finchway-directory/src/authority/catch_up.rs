//! What an authority does between its start and its first signature.
//!
//! Its disk may be old or empty, and a list signed from that state would drop live relays. Signed
//! lists are the authority's only persistent state, and peers and relays hold verifiable copies.

use std::{
    collections::HashSet,
    sync::{Arc, atomic::Ordering},
};

use rand::seq::IndexedRandom;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{AuthorityState, mirror::download_from_peer, probe::start_tests};
use crate::{
    RelayRecord, dialer::Dialer, message::IO_TIMEOUT, store::Download, time::get_unix_time,
};

/// The number of relays that are asked for their cached lists when no peer has a current one.
const RECOVERY_RELAY_COUNT: usize = 3;
const MAX_ARRIVAL_EPOCHS: usize = 30;

/// Returns at the start of a later epoch than that of the start. So the authority never signs two
/// lists for one epoch, even if it has lost the first.
pub async fn catch_up(state: &Arc<AuthorityState>) {
    download_from_majority(state).await;
    let mut tested_records = HashSet::new();
    test_listed_relays(state, &mut tested_records).await;
    state.has_caught_up.store(true, Ordering::Relaxed);

    let has_current_lists = state.store.count_fresh_lists(get_unix_time()) > 1;
    wait_for_relays(state).await;
    if !has_current_lists {
        download_from_relays(state).await;
        test_listed_relays(state, &mut tested_records).await;
    }
    let relay_count = state.table.lock().get_relay_count();
    tracing::info!(relay_count, "signing lists");
}

/// Returns when enough peers have answered to form a majority with this authority.
async fn download_from_majority(state: &Arc<AuthorityState>) {
    let timing = state.store.settings.get_timing();
    let required_peer_count = state.store.settings.get_majority() - 1;
    tracing::info!(
        required_peer_count,
        "catching up with the other authorities before signing"
    );
    loop {
        let peers = state.get_peers().into_iter();
        let mut downloads: JoinSet<_> = peers
            .map(|peer| download_from_peer(state.clone(), peer))
            .collect();
        let mut clock_offsets = Vec::new();
        while !downloads.is_empty() {
            // The first to answer may be lying, so the others get one more epoch.
            match timeout(timing.epoch, downloads.join_next()).await {
                Ok(Some(Ok(Ok(Download::Complete {
                    clock_offset_seconds,
                })))) => clock_offsets.push(clock_offset_seconds),
                Err(_) if clock_offsets.len() >= required_peer_count => break,
                _ => {}
            }
        }
        state.store.check_clock(&clock_offsets);
        if clock_offsets.len() >= required_peer_count {
            return;
        }
        sleep(timing.min_retry_delay).await;
    }
}

/// Tests each record that is in any list and not in `tested_records`.
async fn test_listed_relays(
    state: &Arc<AuthorityState>,
    tested_records: &mut HashSet<Arc<RelayRecord>>,
) {
    let lists = state.store.get_lists();
    let records = lists
        .iter()
        .flat_map(|list| list.iter_entries())
        .map(|entry| entry.record.clone());
    let records = records
        .filter(|record| tested_records.insert(record.clone()))
        .collect();
    let mut tests = JoinSet::new();
    start_tests(state, records, &mut tests).await;
    tests.join_all().await;
}

/// Waits until there is a relay and an epoch has brought few new ones. In a cold start, clients
/// would otherwise all choose their long-term guards among the first relays to arrive.
async fn wait_for_relays(state: &AuthorityState) {
    let mut previous_count = state.table.lock().get_relay_count();
    let mut arrival_epoch_count = 0;
    while arrival_epoch_count < MAX_ARRIVAL_EPOCHS {
        state
            .store
            .settings
            .get_timing()
            .wait_for_next_epoch()
            .await;
        let relay_count = state.table.lock().get_relay_count();
        if relay_count > previous_count + previous_count / 100 {
            arrival_epoch_count += 1;
        } else if relay_count > 0 {
            return;
        }
        previous_count = relay_count;
    }
}

async fn download_from_relays(state: &Arc<AuthorityState>) {
    let claims = state.table.lock().get_claims();
    let mut downloads = JoinSet::new();
    for claim in claims.sample(&mut rand::rng(), RECOVERY_RELAY_COUNT) {
        let mut dialer = Dialer::new(&state.connector, claim.record.iter_server_addresses());
        let (store, relay_count) = (state.store.clone(), claims.len());
        downloads.spawn(async move {
            let mut connection = dialer.connect_next().await?;
            store
                .download_lists(&mut connection, false, relay_count)
                .await
        });
    }
    // Relays that are missed here publish again when they see a list without them.
    let _ = timeout(3 * IO_TIMEOUT, downloads.join_all()).await;
}
