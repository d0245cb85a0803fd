//! The servers that have recently filled the handshake's window without a request.
//!
//! No request or turn leases that window, so only the connection to such a server can wait for it.

use std::{
    collections::HashMap,
    net::SocketAddr,
    time::{Duration, Instant},
};

/// Outlasts the wait between two connections on any line.
const ENTRY_LIFETIME: Duration = Duration::from_secs(10);

/// More first windows within that time exceed only a line of under 50 Mbit/s.
const MAX_SERVER_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct PushingServers {
    /// The bytes that each server's first window has admitted, and when.
    entries: HashMap<SocketAddr, (usize, Instant)>,
}

impl PushingServers {
    pub fn record_push(&mut self, address: SocketAddr, byte_count: usize, now: Instant) {
        if self.entries.len() >= MAX_SERVER_COUNT {
            let mut times = Vec::from_iter(self.entries.values().map(|&(_, time)| time));
            let median_time = *times.select_nth_unstable(MAX_SERVER_COUNT / 2).1;
            self.entries.retain(|_, (_, time)| *time > median_time);
        }
        self.entries.insert(address, (byte_count, now));
    }

    /// Returns what a new connection to `address` is likely to receive without a request.
    pub fn predict_bytes(&self, address: SocketAddr, now: Instant) -> Option<usize> {
        let &(byte_count, time) = self.entries.get(&address)?;
        (now - time < ENTRY_LIFETIME).then_some(byte_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_servers_are_remembered_and_only_for_a_while() {
        let (mut servers, mut now) = (PushingServers::default(), Instant::now());
        let create_address = |port| SocketAddr::from(([192, 0, 2, 1], port));
        for port in 0..3000 {
            now += Duration::from_millis(1);
            servers.record_push(create_address(port), 100, now);
        }
        let predict = |port, now| servers.predict_bytes(create_address(port), now);
        assert_eq!(
            [0, 2600, 3000].map(|port| predict(port, now)),
            [None, Some(100), None]
        );
        assert_eq!(predict(2999, now + ENTRY_LIFETIME), None);
    }
}
