//! Reachability tests: the authority connects to a relay and fetches its descriptor.

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Instant,
};

use tokio::{task::JoinSet, time::sleep};

use super::{AuthorityState, limit_socket_count, weights::Claim};
use crate::{
    RelayRecord,
    message::{
        Connection, IO_TIMEOUT, MAX_SMALL_MESSAGE_SIZE, Request, Response, SERVER_FULL_KIND,
        limit_time,
    },
    settings::ServerAddress,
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
    let result = test_relay(&state, &claim.record).await;
    let (mut table, identity) = (state.table.lock(), claim.record.identity);
    // The relay may have published other addresses during the test.
    if table.compare_addresses(&claim.record) == Some(false) {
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
        table.record_failure(&identity, error.kind(), Instant::now());
    }
}

/// Returns the relay's present claim and its verified addresses, if it answers at the addresses of
/// `record` and advertises them.
pub async fn test_relay(
    state: &AuthorityState,
    record: &RelayRecord,
) -> io::Result<(Claim, Vec<IpAddr>)> {
    let (mut connection, verified_addresses) = connect_to_addresses(state, record).await?;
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
    Ok((
        Claim::new(Arc::new(descriptor.record), descriptor.bandwidth),
        verified_addresses,
    ))
}

/// Connects to every address of `record`, and returns the first connection and the addresses
/// that answered.
///
/// An address to which this authority has no route is skipped, so that an authority without IPv6
/// lists the same record for a dual-stack relay as its peers do.
async fn connect_to_addresses(
    state: &AuthorityState,
    record: &RelayRecord,
) -> io::Result<(Connection, Vec<IpAddr>)> {
    let is_forbidden = |address: &&SocketAddr| !state.store.get_settings().allows_address(address);
    if let Some(address) = record.addresses.iter().find(is_forbidden) {
        return Err(io::Error::other(format!(
            "{address} is a private address; set advertised_addresses to a public address, or set \
             testing_network = true on every node"
        )));
    }
    let mut result = Err(io::Error::other("the relay has no address"));
    let mut verified_addresses = Vec::new();
    for &address in &record.addresses {
        let server = ServerAddress {
            address,
            identity: record.identity,
        };
        match Connection::open(&state.connector, server).await {
            Err(error)
                if !matches!(
                    error.kind(),
                    ErrorKind::NetworkUnreachable | ErrorKind::AddrNotAvailable
                ) =>
            {
                return Err(error);
            }
            attempt => {
                verified_addresses.extend(attempt.is_ok().then_some(address.ip()));
                result = result.or(attempt);
            }
        }
    }
    Ok((result?, verified_addresses))
}
