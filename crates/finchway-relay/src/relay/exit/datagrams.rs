//! Forwards a datagram flow between its stream and a connected UDP socket.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use finchway_protocol::reason::ResetReason;
use finchway_transport::{
    LocalStream,
    datagram::{DatagramChannel, IDLE_TIMEOUT, MAX_DATAGRAM_BYTES},
};
use rustix::{
    io::Errno,
    net::{SendFlags, send, sockopt::set_socket_recv_buffer_size},
};
use tokio::net::UdpSocket;

use super::{
    flood_limits::{FlowLimit, NetworkLimits},
    flow_table::{FlowSlot, FlowTable},
};
use crate::{
    admission::Holder,
    destination_pacer::{DestinationPacer, count_ipv6_bytes},
    server::report_shortage,
};

/// A flow's buffers outside `max_queue_memory` hold about 5 KiB, and under 200 KiB at worst.
const MAX_FLOWS: usize = 1024;

/// The socket is always read, so its buffer only has to cover a scheduling delay. Linux doubles it.
const SOCKET_BUFFER_BYTES: usize = 64 * 1024;

/// A flow that drops most of its server's bytes for this long is closed, since they fill the downlink.
const OVERLOAD_INTERVAL: Duration = Duration::from_secs(5);

/// The Ethernet, IPv4 and UDP headers.
const HEADER_BYTES: usize = 42;

/// What the flows of one exit share.
pub struct DatagramHost {
    flows: FlowTable,
    network_limits: NetworkLimits,
    pacer: DestinationPacer,
    traffic_bytes: AtomicU64,
}

/// A flow whose stream has not been accepted yet.
pub struct DatagramSocket {
    socket: UdpSocket,
    destination: SocketAddr,
    host: Arc<DatagramHost>,
    slot: FlowSlot,
}

impl DatagramHost {
    pub fn new(pacer: DestinationPacer) -> Arc<Self> {
        Arc::new(Self {
            flows: FlowTable::new(MAX_FLOWS),
            network_limits: NetworkLimits::default(),
            pacer,
            traffic_bytes: AtomicU64::new(0),
        })
    }

    /// Returns the size of the packets that all flows have sent and received.
    pub fn get_traffic_bytes(&self) -> u64 {
        self.traffic_bytes.load(Relaxed)
    }

    /// Returns the size of the packet, and adds it to the traffic.
    fn count_packet(&self, peer: SocketAddr, payload_bytes: usize) -> usize {
        let wire_bytes = HEADER_BYTES + count_ipv6_bytes(peer, 1) + payload_bytes;
        self.traffic_bytes.fetch_add(wire_bytes as u64, Relaxed);
        wire_bytes
    }

    /// Sends nothing. The kernel chooses the source port, and the address too if `source` is `None`.
    pub async fn open_socket(
        self: &Arc<Self>,
        destination: SocketAddr,
        source: Option<IpAddr>,
        circuit: Holder,
    ) -> Result<DatagramSocket, ResetReason> {
        let (wildcard, route_failure) = match destination {
            SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED.into(), ResetReason::EgressFailed),
            SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED.into(), ResetReason::Ipv6Unavailable),
        };
        let connect = async {
            let socket = UdpSocket::bind((source.unwrap_or(wildcard), 0)).await?;
            set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
            socket.connect(destination).await?;
            io::Result::Ok(socket)
        };
        let socket = (connect.await).map_err(|error| match Errno::from_io_error(&error) {
            Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS | Errno::NOMEM | Errno::ADDRINUSE) => {
                report_shortage(&error)
            }
            _ => route_failure,
        })?;
        // Only a flow that has a route may evict another.
        let slot = self.flows.acquire_slot(circuit, Instant::now());
        Ok(DatagramSocket {
            socket,
            destination,
            host: self.clone(),
            slot: slot.ok_or(ResetReason::Overloaded)?,
        })
    }
}

impl DatagramSocket {
    /// Returns when the flow has ended, and resets `stream`.
    pub async fn forward_datagrams(self, stream: LocalStream) {
        let (socket, host, destination) = (&self.socket, &self.host, self.destination);
        let mut channel = DatagramChannel::new(stream, IDLE_TIMEOUT);
        let mut limit = FlowLimit::new(destination.ip(), Instant::now());
        let (mut check_time, mut checked_counts) = (Instant::now(), (0, 0));
        // The extra byte reveals an oversized datagram.
        let mut buffer = [0; MAX_DATAGRAM_BYTES + 1];
        loop {
            self.slot.record_use(Instant::now());
            tokio::select! {
                () = self.slot.wait_for_eviction() => break,
                result = channel.receive_datagram() => {
                    let Ok(payload) = result else { break };
                    if limit.try_send(&host.network_limits, Instant::now())
                        && send(socket, &payload, SendFlags::empty()).is_ok()
                    {
                        let wire_bytes = host.count_packet(destination, payload.len());
                        host.pacer.charge_datagram(destination, wire_bytes);
                    }
                }
                // An error reports an ICMP message, which is no answer.
                result = socket.recv(&mut buffer) => if let Ok(length) = result {
                    let now = Instant::now();
                    limit.record_answer(now);
                    host.count_packet(destination, length);
                    channel.send_datagram(&buffer[..length]);
                    if now - check_time >= OVERLOAD_INTERVAL {
                        let counts @ (sent_bytes, dropped_bytes) = channel.get_byte_counts();
                        if dropped_bytes - checked_counts.1 > sent_bytes - checked_counts.0 {
                            break;
                        }
                        (check_time, checked_counts) = (now, counts);
                    }
                }
            }
        }
        channel.into_stream().reset();
    }
}
