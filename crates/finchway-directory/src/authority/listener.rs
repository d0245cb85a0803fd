//! Accepts an authority's connections, and the descriptors that arrive on them.

use std::{
    io,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use finchway_transport::{
    connection_slots::ConnectionSlots,
    listener::accept_connection,
    pending_handshakes::PendingHandshakes,
    tls::{Acceptor, Service},
};
use tokio::{net::TcpListener, task::JoinSet, time::timeout};

use super::{AuthorityState, limit_socket_count, probe::test_relay};
use crate::{
    address::get_host_network,
    capacity_test::{TestGrant, TestMeter},
    message::{IO_TIMEOUT, Request, Response, SERVER_FULL_KIND, limit_time},
    server::{ConnectionLimiter, Peer, RequestHandler},
    time::get_unix_time,
};

const MAX_CONNECTIONS: usize = 2048;
/// At the connection limit, a new connection displaces one that has been silent for this long.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(1);

pub async fn accept_connections(state: Arc<AuthorityState>, listener: TcpListener) {
    let acceptor = Acceptor::new(&state.identity_key);
    let limiter = ConnectionLimiter::new(usize::MAX, state.store.get_settings().testing_network);
    let mut slots = ConnectionSlots::new(limit_socket_count(MAX_CONNECTIONS), MIN_EVICTION_AGE);
    let mut handshakes = PendingHandshakes::new(MIN_EVICTION_AGE);
    let mut connections = JoinSet::new();
    loop {
        let (socket, address) = accept_connection(&listener).await;
        let address = address.ip().to_canonical();
        while connections.try_join_next().is_some() {}
        let (host, mut permit) = (get_host_network(address), limiter.admit_connection(address));
        if permit.is_none() && handshakes.evict_from_source(host).await {
            permit = limiter.admit_connection(address);
        }
        let Some(permit) = permit else {
            continue;
        };
        let mut slot = slots.reserve_slot().await;
        let mut handshake = handshakes.add_handshake(host);
        let (state, acceptor) = (state.clone(), acceptor.clone());
        connections.spawn(async move {
            let accept = async {
                let client_hello = timeout(IO_TIMEOUT, handshake.receive_client_hello(&socket));
                let Some(Ok(Some(Ok(())))) = slot.run_handshake(client_hello).await else {
                    return None;
                };
                handshake
                    .run_until_evicted(limit_time(IO_TIMEOUT, acceptor.accept(socket)))
                    .await?
                    .ok()
            };
            if let Some(accepted) = accept.await
                && accepted.service == Service::Directory
            {
                drop(handshake);
                let peer = Peer {
                    address,
                    identity: accepted.peer_identity,
                };
                state
                    .server
                    .serve_connection(accepted.stream, peer, &*state)
                    .await;
            }
            drop(permit);
        });
    }
}

impl RequestHandler for AuthorityState {
    fn may_serve_lists(&self) -> bool {
        self.is_serving()
    }

    fn grant_test(&self, peer: Peer) -> io::Result<TestGrant<impl TestMeter>> {
        let identity =
            (peer.identity).ok_or_else(|| io::Error::other("expected an authenticated relay"))?;
        let grant = self.test_allowance.lock().grant_test(peer.address)?;
        let mut identities = self.tested_identities.lock();
        // The allowance bounds their number.
        if !self.has_latest_list.load(Ordering::Relaxed) && !identities.contains(&identity) {
            identities.push(identity);
        }
        Ok(grant)
    }

    /// Answers a publication after the reachability test, so that the operator sees its result.
    async fn handle_request(&self, request: Request, peer: Peer) -> io::Result<Response> {
        match (request, peer.identity) {
            (Request::Publish(descriptor), Some(identity)) => {
                let mut record = descriptor.verify_sender(&identity)?.record;
                record.resolve_wildcard(peer.address);
                let start_time = Instant::now();
                let result = test_relay(self, &record).await;
                let mut table = self.table.lock();
                match result {
                    _ if table.has_withdrawn_since(&identity, start_time) => {
                        return Err(io::Error::other("the relay withdrew during its test"));
                    }
                    Ok((claim, addresses)) => {
                        table.record_success(claim, addresses, Instant::now())?
                    }
                    // The next test that succeeds fetches the new descriptor.
                    Err(error)
                        if error.kind() == SERVER_FULL_KIND
                            && table.compare_addresses(&record) == Some(true) => {}
                    Err(error) => {
                        return Err(io::Error::other(format!(
                            "the reachability test failed: {error}"
                        )));
                    }
                }
                self.store.report_relay_count(table.get_relay_count());
            }
            (Request::Withdraw, Some(identity)) => self
                .table
                .lock()
                .record_withdrawal(identity, Instant::now()),
            (Request::GetAddress, _) => return Ok(Response::Address(peer.address)),
            (Request::GetConclusiveRate, Some(_)) => {
                let rate = self.test_allowance.lock().compute_conclusive_rate();
                return Ok(Response::ConclusiveRate(rate));
            }
            (Request::GetHistories, _) if self.server.is_authority(peer) => {
                let histories = self
                    .histories
                    .lock()
                    .list_histories(Instant::now(), get_unix_time());
                return Ok(Response::Histories(histories));
            }
            (Request::PutHistories(batch), Some(identity)) => {
                let histories = self.history_reports.lock().insert_batch(identity, &batch);
                self.histories
                    .lock()
                    .adopt_histories(histories, Instant::now());
            }
            _ => {
                return Err(io::Error::other(
                    "expected a request from an authenticated relay",
                ));
            }
        }
        Ok(Response::Accepted {
            run_id: self.server.run_id,
            address: peer.address,
        })
    }
}
