//! Accepts an authority's connections, and the descriptors that arrive on them.

use std::{io, sync::Arc, time::Instant};

use finchway_transport::{
    listener::accept_connection,
    tls::{Acceptor, Service},
};
use tokio::{net::TcpListener, task::JoinSet};

use super::{AuthorityState, probe::test_relay};
use crate::{
    message::{IO_TIMEOUT, Request, Response, limit_time},
    server::{ConnectionLimiter, Peer, RequestHandler},
};

const MAX_CONNECTIONS: usize = 2048;

pub async fn accept_connections(state: Arc<AuthorityState>, listener: TcpListener) {
    let acceptor = Acceptor::new(&state.identity_key);
    let limiter = ConnectionLimiter::new(MAX_CONNECTIONS, state.store.settings.testing_network);
    let mut connections = JoinSet::new();
    loop {
        let (socket, address) = accept_connection(&listener).await;
        let address = address.ip();
        while connections.try_join_next().is_some() {}
        let Some(permit) = limiter.admit_connection(address) else {
            continue;
        };
        let (state, acceptor) = (state.clone(), acceptor.clone());
        connections.spawn(async move {
            if let Ok(accepted) = limit_time(IO_TIMEOUT, acceptor.accept(socket)).await
                && accepted.service == Service::Directory
            {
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
    /// Answers a publication after the reachability test, so that the operator sees its result.
    async fn handle_request(&self, request: Request, peer: Peer) -> io::Result<Response> {
        let (descriptor, identity) = match (request, peer.identity) {
            (Request::Publish(descriptor), Some(identity)) => (descriptor, identity),
            (Request::Withdraw, Some(identity)) => {
                self.table.lock().unlist_relay(&identity, Instant::now());
                return Ok(Response::Accepted);
            }
            _ => {
                return Err(io::Error::other(
                    "expected a request from an authenticated relay",
                ));
            }
        };
        let mut record = descriptor.verify_sender(&identity)?.record;
        record.resolve_wildcard(peer.address);
        test_relay(self, &record)
            .await
            .map_err(|error| io::Error::other(format!("the reachability test failed: {error}")))?;
        self.store
            .report_relay_count(self.table.lock().get_relay_count());
        Ok(Response::Accepted)
    }
}
