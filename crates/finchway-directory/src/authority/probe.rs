//! Reachability tests: the authority connects to a relay and fetches its descriptor.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::Arc,
    time::Instant,
};

use tokio::{task::JoinSet, time::sleep};

use super::AuthorityState;
use crate::{
    RelayRecord,
    message::{Connection, IO_TIMEOUT, MAX_SMALL_MESSAGE_SIZE, Request, Response, limit_time},
    settings::ServerAddress,
    time::get_unix_time,
};

const MAX_CONCURRENT_TESTS: usize = 512;

/// Tests each listed relay again when it is due.
pub async fn retest_relays(state: Arc<AuthorityState>) {
    let mut tests = JoinSet::new();
    loop {
        sleep(state.store.settings.get_timing().min_retry_delay).await;
        let records = state.table.lock().take_due_relays(Instant::now());
        start_tests(&state, records, &mut tests).await;
    }
}

/// Adds a test of each of `records` to `tests`, waiting for earlier ones to bound their number.
pub async fn start_tests(
    state: &Arc<AuthorityState>,
    records: Vec<Arc<RelayRecord>>,
    tests: &mut JoinSet<()>,
) {
    while tests.try_join_next().is_some() {}
    for record in records {
        if tests.len() >= MAX_CONCURRENT_TESTS {
            tests.join_next().await;
        }
        let state = state.clone();
        tests.spawn(async move {
            if let Err(error) = test_relay(&state, &record).await {
                tracing::debug!(
                    "relay {:.8} failed a reachability test: {error}",
                    record.identity
                );
                state
                    .table
                    .lock()
                    .record_failure(&record.identity, Instant::now());
            }
        });
    }
}

/// Enters the relay in the table if it answers at the addresses of `record` and advertises them.
pub async fn test_relay(state: &AuthorityState, record: &RelayRecord) -> io::Result<()> {
    let mut connection = connect_to_addresses(state, record).await?;
    let response = connection.send_request(&Request::GetDescriptor, MAX_SMALL_MESSAGE_SIZE);
    let mut descriptor = match limit_time(IO_TIMEOUT, response).await? {
        Response::Descriptor(descriptor) => descriptor.verify_sender(&record.identity)?,
        response => return Err(response.into_error()),
    };
    let tested_address = connection.server.address.ip();
    descriptor.record.resolve_wildcard(tested_address);
    if descriptor.record.addresses != record.addresses {
        return Err(io::Error::other("the relay now advertises other addresses"));
    }
    state
        .table
        .lock()
        .record_success(descriptor, tested_address, Instant::now(), get_unix_time())
}

/// Connects to every address of `record`, and returns the first connection.
///
/// An address to which this authority has no route is skipped, so that an authority without IPv6
/// lists the same record for a dual-stack relay as its peers do.
async fn connect_to_addresses(
    state: &AuthorityState,
    record: &RelayRecord,
) -> io::Result<Connection> {
    let is_forbidden = |address: &&SocketAddr| !state.store.settings.allows_address(address);
    if let Some(address) = record.addresses.iter().find(is_forbidden) {
        return Err(io::Error::other(format!(
            "{address} is a private address; set advertised_addresses to a public address, or set \
             testing_network = true on every node"
        )));
    }
    let mut result = Err(io::Error::other("the relay has no address"));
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
            attempt => result = result.or(attempt),
        }
    }
    result
}
