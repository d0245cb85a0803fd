//! Reachability tests: the authority connects to a relay and fetches its descriptor.

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Instant,
};

use tokio::{task::JoinSet, time::sleep};

use super::{AuthorityState, connectivity::is_host_reachable, limit_socket_count, weights::Claim};
use crate::{
    RelayRecord,
    message::{
        Connection, IO_TIMEOUT, MAX_SMALL_MESSAGE_SIZE, Request, Response, SERVER_FULL_KIND,
        limit_time,
    },
};

const MAX_CONCURRENT_TESTS: usize = 512;

/// Tests each listed relay again when it is due.
pub async fn retest_relays(state: Arc<AuthorityState>) {
    let mut tests = JoinSet::new();
    loop {
        sleep(state.store.timing.min_retry_delay).await;
        let claims = state.table.lock().take_due_relays(Instant::now());
        start_tests(&state, claims, &mut tests).await;
    }
}

/// Adds a test of each of `claims` to `tests`, waiting for earlier ones to bound their number.
pub async fn start_tests(state: &Arc<AuthorityState>, claims: Vec<Claim>, tests: &mut JoinSet<()>) {
    while tests.try_join_next().is_some() {}
    let max_test_count = limit_socket_count(MAX_CONCURRENT_TESTS);
    for claim in claims {
        if tests.len() >= max_test_count {
            tests.join_next().await;
        }
        tests.spawn(retest_relay(state.clone(), claim));
    }
}

/// Tests a relay whose addresses an earlier test has verified.
async fn retest_relay(state: Arc<AuthorityState>, claim: Claim) {
    let start_time = Instant::now();
    let result = test_relay(&state, &claim.record).await;
    let has_fresh_majority = state.store.has_fresh_majority();
    let (mut table, identity) = (state.table.lock(), claim.record.identity);
    // The relay may have published other addresses during the test, or withdrawn.
    if table.compare_addresses(&claim.record) == Some(false)
        || table.has_withdrawn_since(&identity, start_time)
    {
        return;
    }
    let result = match result {
        Ok((claim, verified_addresses)) => {
            table.record_success(claim, verified_addresses, Instant::now())
        }
        Err(error) if error.kind() == SERVER_FULL_KIND => {
            table.record_refusal(claim, Instant::now())
        }
        Err(error) => Err(error),
    };
    if let Err(error) = result {
        tracing::debug!("relay {identity:.8} failed a reachability test: {error}");
        table.record_failure(&identity, error.kind(), has_fresh_majority, Instant::now());
    }
}

/// Returns the relay's present claim and its verified addresses, if it answers at the addresses of
/// `record` and advertises them.
///
/// An address is skipped if this authority has no route to it, or no connectivity over its IP
/// version. An authority without IPv6 so lists the same record for a dual-stack relay as its peers.
pub async fn test_relay(
    state: &AuthorityState,
    record: &RelayRecord,
) -> io::Result<(Claim, Vec<IpAddr>)> {
    let is_forbidden = |address: &&SocketAddr| !state.store.get_settings().allows_address(address);
    if let Some(address) = record.addresses.iter().find(is_forbidden) {
        return Err(io::Error::other(format!(
            "{address} is a private address; set advertised_addresses to a public address, or set \
             testing_network = true on every node"
        )));
    }
    let (mut claim, mut verified_addresses, mut silences) = (None, Vec::new(), Vec::new());
    for server in record.iter_server_addresses() {
        match Connection::open(&state.connector, server).await {
            Ok(connection) => {
                verified_addresses.push(server.address.ip());
                if claim.is_none() {
                    claim = Some(fetch_claim(connection, record).await?);
                }
            }
            Err(error) if error.kind() == SERVER_FULL_KIND || is_host_reachable(error.kind()) => {
                return Err(error);
            }
            Err(error) => silences.push((server.address.ip(), error)),
        }
    }
    let Some(claim) = claim else {
        // A missing route says less than an attempt that was made.
        let errors = silences.into_iter().map(|(_, error)| error);
        let error = errors.min_by_key(is_unroutable);
        return Err(error.unwrap_or_else(|| io::Error::other("the relay has no address")));
    };
    let mut table = state.table.lock();
    for &address in &verified_addresses {
        table.record_address_test(record, address, true);
    }
    for (address, error) in silences {
        if !is_unroutable(&error) && table.record_address_test(record, address, false) {
            return Err(error);
        }
    }
    Ok((claim, verified_addresses))
}

fn is_unroutable(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::NetworkUnreachable | ErrorKind::AddrNotAvailable
    )
}

async fn fetch_claim(mut connection: Connection, record: &RelayRecord) -> io::Result<Claim> {
    let response = connection.send_request(&Request::GetDescriptor, MAX_SMALL_MESSAGE_SIZE);
    let mut descriptor = match limit_time(IO_TIMEOUT, response).await? {
        Response::Descriptor(descriptor) => descriptor.verify_sender(&record.identity)?,
        response => return Err(response.into_error()),
    };
    descriptor
        .record
        .resolve_wildcard(connection.server.address.ip());
    if descriptor.record.addresses != record.addresses {
        return Err(io::Error::other("the relay now advertises other addresses"));
    }
    if descriptor.record.details.is_outdated() {
        return Err(io::Error::other(
            "the relay's link protocol is outdated; upgrade it to a release after finchway 0.3.0",
        ));
    }
    Ok(Claim::new(
        Arc::new(descriptor.record),
        descriptor.bandwidth,
    ))
}
