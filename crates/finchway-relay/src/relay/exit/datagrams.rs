//! Opens an exit's datagram flows, each of which has a connected UDP socket.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use finchway_protocol::reason::ResetReason;
use finchway_transport::{Pacing, PendingStream, datagram::MAX_DATAGRAM_BYTES};
use rustix::io::Errno;
use tokio::{net::UdpSocket, sync::watch};

use super::{
    flood_limits::NetworkLimits,
    flow_io::{Flow, FlowIo},
};
use crate::{
    admission::{FlowSlot, Lease},
    destination_pacer::count_ipv6_bytes,
    server::report_shortage,
};

/// The Ethernet, IPv4 and UDP headers.
const HEADER_BYTES: usize = 42;

/// What the flows of one exit share.
#[derive(Default)]
pub struct DatagramHost {
    pub(super) network_limits: NetworkLimits,
    traffic_bytes: AtomicU64,
    reloads: watch::Sender<()>,
}

pub struct DatagramSocket {
    pub(super) socket: UdpSocket,
    pub(super) destination: SocketAddr,
    pub(super) host: Arc<DatagramHost>,
    pub(super) slot: FlowSlot,
}

impl DatagramHost {
    /// Returns the size of the packets that all flows have sent and received.
    pub fn get_traffic_bytes(&self) -> u64 {
        self.traffic_bytes.load(Relaxed)
    }

    /// Makes each flow check whether its destination is still allowed.
    pub fn report_reload(&self) {
        self.reloads.send_replace(());
    }

    /// Sends nothing. The kernel chooses the source port, and the address too if `source` is `None`.
    pub async fn open_socket(
        self: &Arc<Self>,
        destination: SocketAddr,
        source: Option<IpAddr>,
        acquire_slot: impl FnOnce() -> Option<FlowSlot>,
    ) -> Result<DatagramSocket, ResetReason> {
        let (wildcard, route_failure) = match destination {
            SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED.into(), ResetReason::EgressFailed),
            SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED.into(), ResetReason::Ipv6Unavailable),
        };
        let connect = async {
            let socket = UdpSocket::bind((source.unwrap_or(wildcard), 0)).await?;
            socket.connect(destination).await?;
            io::Result::Ok(socket)
        };
        let socket = (connect.await).map_err(|error| match Errno::from_io_error(&error) {
            Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS | Errno::NOMEM | Errno::ADDRINUSE) => {
                report_shortage(&error)
            }
            _ => route_failure,
        })?;
        Ok(DatagramSocket {
            socket,
            destination,
            host: self.clone(),
            // Only a flow that has a route may evict another.
            slot: acquire_slot().ok_or(ResetReason::Overloaded)?,
        })
    }
}

impl DatagramSocket {
    /// Connects `stream` to this socket. The result serves the flow, and resets `stream` when the flow
    /// has ended, or when `is_allowed` rejects its destination after a reload.
    pub fn accept_stream<F: Fn(SocketAddr) -> bool>(
        self,
        stream: PendingStream,
        leases: [Lease; 2],
        is_allowed: F,
    ) -> impl Future<Output = ()> + use<F> {
        self.slot.hold_leases(leases);
        let (destination, mut reloads) = (self.destination, self.host.reloads.subscribe());
        let aborter = stream.create_aborter();
        let flow = Arc::new(Flow::new(self, stream.create_waker()));
        stream.connect_io(Arc::new(FlowIo(flow.clone())), Pacing::Paced, Box::new(()));
        async move {
            // The first check covers a reload during the open.
            let wait_until_forbidden =
                async move { while is_allowed(destination) && reloads.changed().await.is_ok() {} };
            tokio::select! {
                () = flow.receive_datagrams() => {}
                () = wait_until_forbidden => {}
            }
            flow.end_flow();
            aborter.abort_stream(ResetReason::ConnectionReset);
        }
    }

    /// Returns the size of the packets of `datagram_count` datagrams, and adds it to the traffic.
    pub(super) fn count_packets(&self, datagram_count: usize, payload_bytes: usize) -> usize {
        let fragment_count = payload_bytes.div_ceil(MAX_DATAGRAM_BYTES).max(1);
        let header_bytes = HEADER_BYTES + count_ipv6_bytes(self.destination, 1);
        let wire_bytes = datagram_count * (fragment_count * header_bytes + payload_bytes);
        self.host
            .traffic_bytes
            .fetch_add(wire_bytes as u64, Relaxed);
        wire_bytes
    }
}
