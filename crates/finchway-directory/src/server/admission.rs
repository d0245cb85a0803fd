//! Limits on concurrent directory connections.

use std::{net::IpAddr, sync::Arc};

use ipnet::IpNet;
use parking_lot::Mutex;

use crate::address::{NetworkCounts, get_host_network};

const MAX_CONNECTIONS_PER_HOST: usize = 16;

pub struct ConnectionLimiter {
    max_connections: usize,
    max_connections_per_host: usize,
    counts: Arc<Mutex<Counts>>,
}

#[derive(Default)]
struct Counts {
    total: usize,
    by_host: NetworkCounts,
}

/// Counts as one connection until it is dropped.
pub struct ConnectionPermit {
    host: IpNet,
    counts: Arc<Mutex<Counts>>,
}

impl ConnectionLimiter {
    /// All nodes of a `testing_network` may share one host.
    pub fn new(max_connections: usize, testing_network: bool) -> Self {
        Self {
            max_connections,
            max_connections_per_host: if testing_network {
                max_connections
            } else {
                MAX_CONNECTIONS_PER_HOST
            },
            counts: Arc::default(),
        }
    }

    pub fn admit_connection(&self, peer_address: IpAddr) -> Option<ConnectionPermit> {
        let host = get_host_network(peer_address);
        let mut counts = self.counts.lock();
        if counts.total >= self.max_connections
            || counts.by_host.get_count(host) >= self.max_connections_per_host
        {
            return None;
        }
        counts.total += 1;
        counts.by_host.increment_count(host);
        Some(ConnectionPermit {
            host,
            counts: self.counts.clone(),
        })
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        counts.total -= 1;
        counts.by_host.decrement_count(self.host);
    }
}
