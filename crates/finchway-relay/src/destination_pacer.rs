//! Keeps the packets that open and close streams, which bypass the scheduler, within `bandwidth_rate`.
//!
//! Without that setting nothing is charged, since a destination on the LAN would inflate the uplink estimate.

use std::{net::SocketAddr, sync::Arc};

use finchway_scheduler::TokenBucket;
use finchway_transport::{DataPath, InitialWindow, PACKET_HEADER_BYTES, Uplink};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

/// A SYN has 8 more bytes of TCP options than later segments.
const SYN_WIRE_BYTES: usize = PACKET_HEADER_BYTES + 8;

/// The handshake's ACK, the FIN and the ACK of the peer's FIN, or else an RST and its check.
const CONNECTION_WIRE_BYTES: usize = 3 * PACKET_HEADER_BYTES;

/// The Ethernet, IPv4, UDP and DNS headers, and a question without its name.
const QUERY_HEADER_BYTES: usize = 60;

/// The pacer collects at most as many unpaced bytes as the data path writes, so this and the links'
/// ACKs for the same connections stay well below half.
const MAX_CEILING_SHARE: f64 = 0.3;

const BURST_SECONDS: f64 = 0.1;

/// A clone shares the budget. The default has no uplink, and never waits.
#[derive(Clone)]
pub struct DestinationPacer {
    data_path: Option<DataPath>,
    /// Counts seconds of [`MAX_CEILING_SHARE`]. Callers wait for this lock in their order of arrival.
    budget: Arc<Mutex<TokenBucket>>,
}

impl Default for DestinationPacer {
    fn default() -> Self {
        let budget = TokenBucket::new(1.0, BURST_SECONDS, Instant::now().into_std());
        Self {
            data_path: None,
            budget: Arc::new(Mutex::new(budget)),
        }
    }
}

impl DestinationPacer {
    pub fn select_initial_window(&self) -> InitialWindow {
        (self.data_path.as_ref()).map_or(InitialWindow::TwoFlights, DataPath::select_initial_window)
    }

    pub fn new(data_path: DataPath) -> Self {
        Self {
            data_path: Some(data_path),
            ..Self::default()
        }
    }

    /// Waits until a connection to `address` may start, and charges its SYN.
    pub async fn reserve_connection(&self, address: SocketAddr) {
        self.wait_for_budget(
            address,
            SYN_WIRE_BYTES + CONNECTION_WIRE_BYTES + count_ipv6_bytes(address, 4),
        )
        .await;
        self.charge_bytes(address, SYN_WIRE_BYTES + count_ipv6_bytes(address, 1));
    }

    /// Charges the empty segments of a connection that has been established.
    pub fn charge_connection(&self, address: SocketAddr) {
        self.charge_bytes(
            address,
            CONNECTION_WIRE_BYTES + count_ipv6_bytes(address, 3),
        );
    }

    /// Waits until `query_count` DNS queries may be sent to `server`, and charges them.
    pub async fn reserve_queries(
        &self,
        server: SocketAddr,
        name_length: usize,
        query_count: usize,
    ) {
        let byte_count = query_count * (QUERY_HEADER_BYTES + name_length)
            + count_ipv6_bytes(server, query_count);
        self.wait_for_budget(server, byte_count).await;
        self.charge_bytes(server, byte_count);
    }

    async fn wait_for_budget(&self, address: SocketAddr, byte_count: usize) {
        let Some((_, ceiling)) = self.find_ceiling(address) else {
            return;
        };
        let mut budget = self.budget.lock().await;
        let now = Instant::now().into_std();
        if budget.get_tokens(now) < 0.0 {
            sleep_until(budget.compute_ready_time(0.0, now).into()).await;
        }
        let seconds = byte_count as f64 / (MAX_CEILING_SHARE * ceiling as f64);
        budget.charge_tokens(seconds, Instant::now().into_std());
    }

    fn charge_bytes(&self, address: SocketAddr, byte_count: usize) {
        if let Some((uplink, _)) = self.find_ceiling(address) {
            uplink.charge_external_bytes(byte_count, Instant::now().into_std());
        }
    }

    /// Returns the uplink and its `bandwidth_rate`, if that applies to packets for `address`.
    fn find_ceiling(&self, address: SocketAddr) -> Option<(&Uplink, u64)> {
        let uplink = self.data_path.as_ref()?.get_uplink();
        (!address.ip().to_canonical().is_loopback()).then_some((uplink, uplink.get_ceiling()?))
    }
}

/// Returns by how much the headers of `packet_count` packets to `address` exceed those of IPv4.
pub fn count_ipv6_bytes(address: SocketAddr, packet_count: usize) -> usize {
    20 * packet_count * usize::from(address.ip().to_canonical().is_ipv6())
}
