//! What an authority does between its start and its first signature.
//!
//! Its disk may be old or empty, and a list signed from that state would drop live relays. Signed
//! lists are verifiable, so peers and relays can supply the ones that it has lost.

use std::{
    collections::{HashMap, HashSet},
    io,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use finchway_protocol::identity::Identity;
use rand::seq::IndexedRandom;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    AuthorityState,
    history::combine_reports,
    mirror::{connect_to_peer, download_from_peer},
    probe::start_tests,
    weights::Claim,
};
use crate::{
    dialer::Dialer,
    list::{Entry, SignedList, WEIGHT_UNIT},
    message::{IO_TIMEOUT, RelayHistory, Request, Response},
    store::Download,
    time::{SIGNING_PHASE, get_unix_time},
};

/// The most relays that are asked for their cached lists when no peer has a current one.
const MAX_RECOVERY_RELAYS: usize = 32;
const RECOVERY_ATTEMPT_DELAY: Duration = Duration::from_secs(1);
const MAX_HISTORIES_SIZE: usize = 10 << 20;
/// In this many epochs, every relay of a small network retries its publication or asks for lists.
const QUIET_EPOCHS: f64 = 1.5;
const MIN_QUIET_PERIOD: Duration = Duration::from_secs(2);
const MAX_ARRIVAL_EPOCHS: u32 = 30;
const MAX_ARRIVAL_PERIOD: Duration = Duration::from_mins(5);

type TestedRelays = HashSet<(Identity, Vec<SocketAddr>)>;

/// Returns in a later epoch than that of the start. So the authority never signs two lists for one
/// epoch, even if it has lost the first.
pub async fn catch_up(state: &Arc<AuthorityState>) {
    download_from_majority(state).await;
    let mut tested_relays = HashSet::new();
    tokio::join!(
        recover_histories(state),
        test_listed_relays(state, &mut tested_relays)
    );
    state.has_majority.store(true, Ordering::Relaxed);

    // A sole authority would otherwise refuse new clients for the quiet period after each restart.
    if state.get_peers().is_empty() && recover_from_relays(state, &mut tested_relays).await {
        state.has_latest_list.store(true, Ordering::Relaxed);
    }
    // The list may become stale during the wait below.
    let own_list = state.get_own_list();
    let was_list_fresh = own_list.is_some_and(|list| state.store.is_fresh(&list, get_unix_time()));
    if state.has_current_lists() && state.table.lock().get_relay_count() > 0 {
        sleep(state.store.timing.compute_phase_delay(SIGNING_PHASE)).await;
    } else {
        wait_for_relays(state).await;
        recover_from_relays(state, &mut tested_relays).await;
    }
    restore_failed_relays(state, was_list_fresh);
    let relay_count = state.table.lock().get_relay_count();
    tracing::info!(relay_count, "signing lists");
}

pub fn adopt_listed_ages(state: &AuthorityState) {
    let histories = list_trusted_entries(state)
        .into_iter()
        .map(|entry| RelayHistory {
            identity: entry.record.identity,
            first_listed_hour: entry.first_listed_hour,
            absence_hours: 0,
            downtime_hours: 0,
        });
    state
        .histories
        .lock()
        .adopt_histories(histories, Instant::now());
}

/// Returns when enough peers have answered to form a majority with this authority.
async fn download_from_majority(state: &Arc<AuthorityState>) {
    let timing = state.store.timing;
    let count_required_peers = || state.store.get_settings().get_majority() - 1;
    tracing::info!(
        required_peer_count = count_required_peers(),
        "catching up with the other authorities before signing"
    );
    loop {
        // A successor may have replaced the authorities since the last attempt.
        let required_peer_count = count_required_peers();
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

/// Recovers the ages of absent relays, which are in no list.
async fn recover_histories(state: &Arc<AuthorityState>) {
    let peers = state.get_peers();
    let max_liar_count = peers.len() / 2;
    let time_limit = IO_TIMEOUT.min(2 * state.store.timing.epoch);
    let downloads = JoinSet::from_iter(
        peers
            .into_iter()
            .map(|peer| timeout(time_limit, download_histories(state.clone(), peer))),
    );
    let reports = downloads.join_all().await.into_iter().flatten().flatten();
    let histories = combine_reports(reports.collect(), max_liar_count + 1);
    state
        .histories
        .lock()
        .adopt_histories(histories, Instant::now());
}

async fn download_histories(
    state: Arc<AuthorityState>,
    peer: Identity,
) -> io::Result<Vec<RelayHistory>> {
    let mut connection = connect_to_peer(&state, peer).await?;
    match connection
        .send_request(&Request::GetHistories, MAX_HISTORIES_SIZE)
        .await?
    {
        Response::Histories(histories) => Ok(histories),
        response => Err(response.into_error()),
    }
}

/// Returns the entries of this authority's last list, and then those of the majority.
///
/// One peer's list is no source: a wildcard relay confirms any address that forwards to it, and
/// 100,000 invented relays would take half an hour to test.
fn list_trusted_entries(state: &AuthorityState) -> Vec<Entry> {
    let (own_list, view) = (state.get_own_list(), state.store.get_view());
    let own_entries = own_list.iter().flat_map(SignedList::iter_entries);
    own_entries.chain(view.as_entries()).cloned().collect()
}

fn convert_entry(entry: &Entry) -> Claim {
    Claim {
        flags: entry.flags,
        ..Claim::new(
            entry.get_listed_record().clone(),
            u64::from(entry.weight) * WEIGHT_UNIT,
        )
    }
}

fn restore_failed_relays(state: &AuthorityState, was_list_fresh: bool) {
    let own_list = state.get_own_list();
    let own_list = own_list.filter(|list| list.header.is_valid(get_unix_time()));
    let claims = own_list
        .iter()
        .flat_map(SignedList::iter_entries)
        .map(|entry| Claim {
            record: entry.record.clone(),
            ..convert_entry(entry)
        });
    state
        .table
        .lock()
        .restore_relays(claims.collect(), was_list_fresh, Instant::now());
}

/// Tests each listed relay, unless `tested_relays` has it with the same addresses.
async fn test_listed_relays(state: &Arc<AuthorityState>, tested_relays: &mut TestedRelays) {
    adopt_listed_ages(state);
    let entries = list_trusted_entries(state).into_iter();
    let entries: HashMap<_, _> = entries
        .map(|entry| (entry.record.identity, entry))
        .collect();
    let claims = entries
        .into_values()
        .filter(|Entry { record, .. }| {
            tested_relays.insert((record.identity, record.addresses.clone()))
        })
        .map(|entry| convert_entry(&entry))
        .collect();
    let mut tests = JoinSet::new();
    start_tests(state, claims, &mut tests).await;
    tests.join_all().await;
}

/// Waits until there is a relay and a quiet period has brought few new ones. Clients would otherwise
/// choose their guards among the first relays to arrive, and after a restart of all authorities one
/// new relay would displace those that have not noticed it yet.
async fn wait_for_relays(state: &AuthorityState) {
    let timing = state.store.timing;
    let get_relay_count = || state.table.lock().get_relay_count();
    // No relay may ever arrive, and only a new list takes the excluded ones out of use.
    let are_all_excluded = || {
        let (entries, table) = (list_trusted_entries(state), state.table.lock());
        !entries.is_empty() && entries.iter().all(|entry| table.is_excluded(&entry.record))
    };
    while get_relay_count() == 0 && !are_all_excluded() {
        sleep(timing.min_retry_delay).await;
    }
    let quiet_period = timing.epoch.mul_f64(QUIET_EPOCHS).max(MIN_QUIET_PERIOD);
    let deadline = Instant::now() + MAX_ARRIVAL_PERIOD.min(MAX_ARRIVAL_EPOCHS * timing.epoch);
    let (mut settled_count, mut settled_at) = (get_relay_count(), Instant::now());
    // On a crowded line, their tests outlast the quiet period.
    let are_most_testing = || {
        let identities = state.tested_identities.lock().clone();
        let table = state.table.lock();
        2 * identities
            .iter()
            .filter(|identity| !table.has_relay(identity))
            .count()
            > identities.len()
    };
    while Instant::now() < deadline.min(settled_at + quiet_period) {
        sleep(timing.min_retry_delay).await;
        if get_relay_count() > settled_count + settled_count / 100 || are_most_testing() {
            (settled_count, settled_at) = (get_relay_count(), Instant::now());
        }
    }
}

/// Returns whether a relay had current lists.
async fn recover_from_relays(
    state: &Arc<AuthorityState>,
    tested_relays: &mut TestedRelays,
) -> bool {
    // Relays that are missed here publish again when they see a list without them.
    let confirmation_count = timeout(3 * IO_TIMEOUT, download_from_relays(state)).await;
    test_listed_relays(state, tested_relays).await;
    confirmation_count.is_ok_and(|count| count > 0)
}

/// Asks one relay after another until three have had current lists, and returns how many had.
/// New relays have none.
async fn download_from_relays(state: &Arc<AuthorityState>) -> usize {
    let claims = state.table.lock().get_claims();
    let mut sources = Vec::from_iter(claims.sample(&mut rand::rng(), MAX_RECOVERY_RELAYS));
    let mut downloads = JoinSet::new();
    let (mut confirmation_count, mut clock_offsets) = (0, Vec::new());
    while confirmation_count < 3 && !(sources.is_empty() && downloads.is_empty()) {
        if let Some(claim) = sources.pop() {
            let mut dialer = Dialer::new(&state.connector, claim.record.iter_server_addresses());
            let (store, relay_count) = (state.store.clone(), claims.len());
            downloads.spawn(async move {
                let mut connection = dialer.connect_next().await?;
                store
                    .download_lists(&mut connection, false, relay_count)
                    .await
            });
        }
        let result = timeout(RECOVERY_ATTEMPT_DELAY, downloads.join_next()).await;
        let Ok(Some(Ok(Ok(download)))) = result else {
            continue;
        };
        if let Download::Complete {
            clock_offset_seconds,
        }
        | Download::Starting {
            clock_offset_seconds,
        } = download
        {
            clock_offsets.push(clock_offset_seconds);
            state.clock_steps.lock().record_relay_offsets(
                &clock_offsets,
                get_unix_time(),
                Instant::now(),
            );
        }
        if matches!(download, Download::Complete { .. }) && state.store.has_fresh_majority() {
            confirmation_count += 1;
        }
    }
    confirmation_count
}
