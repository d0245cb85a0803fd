//! SOCKS5's `UDP ASSOCIATE` (RFC 1928, section 7): one flow for each destination of an application.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use finchway_client::{ClientCore, StreamFailure, StreamOptions};
use finchway_transport::datagram::MAX_DATAGRAM_BYTES;
use socket2::SockRef;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpStream, UdpSocket},
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::{
    descriptors::acquire_descriptor,
    request::{Protocol, Target, reject_request},
    socks5,
};

/// Datagrams to this port are not carried, so that browsers use TCP. HTTP/3 inside a reliable stream
/// would only add a second congestion control.
pub const QUIC_PORT: u16 = 443;

/// A datagram to a further destination is dropped until a flow has ended.
const MAX_FLOWS: usize = 256;

/// How many datagrams of one flow can wait, mainly while it opens.
const MAX_QUEUED_DATAGRAMS: usize = 64;

/// Each datagram to a destination that fails would otherwise cause another open.
const MIN_OPEN_INTERVAL: Duration = Duration::from_secs(1);

/// The header with a name of 255 bytes.
const MAX_HEADER_BYTES: usize = 262;

struct Association {
    client: ClientCore,
    options: StreamOptions,
    socket: UdpSocket,
}

/// Returns when the application closes `connection`. `request` names the sender of its datagrams.
pub async fn serve_association(
    client: &ClientCore,
    mut connection: TcpStream,
    request: &Target,
    options: StreamOptions,
) -> io::Result<()> {
    let peer_address = connection.peer_addr()?.ip().to_canonical();
    let local_address = connection.local_addr()?.ip().to_canonical();
    let bind_socket = async {
        client.check_datagram_support()?;
        let permit = acquire_descriptor().map_err(io::Error::other)?;
        Ok::<_, StreamFailure>((UdpSocket::bind((local_address, 0)).await?, permit))
    };
    let (socket, _permit) = match bind_socket.await {
        Ok(socket_and_permit) => socket_and_permit,
        Err(failure) => {
            let reply = Protocol::Socks5.encode_failure(failure.get_kind(), &failure);
            reject_request(connection, &reply).await;
            return Err(io::Error::other(failure));
        }
    };
    let reply = socks5::encode_bound_address(socket.local_addr()?);
    connection.write_all(&reply).await?;
    let association = Arc::new(Association {
        client: client.clone(),
        options,
        socket,
    });
    let mut sink = tokio::io::sink();
    tokio::select! {
        result = tokio::io::copy(&mut connection, &mut sink) => result.map(drop),
        result = association.dispatch_datagrams(peer_address, get_sender_port(request, peer_address)) => result,
    }
}

/// Returns the port from which the application will send, if `request` states it. Some programs
/// name their destination instead, which the address reveals.
fn get_sender_port(request: &Target, peer_address: IpAddr) -> Option<u16> {
    let address: IpAddr = request.host.parse().ok()?;
    (request.port != 0 && (address == peer_address || address.is_unspecified()))
        .then_some(request.port)
}

impl Association {
    /// Accepts only the first sender that has `sender_address`, and `sender_port` if that is known.
    async fn dispatch_datagrams(
        self: Arc<Self>,
        sender_address: IpAddr,
        mut sender_port: Option<u16>,
    ) -> io::Result<()> {
        let (mut flows, mut tasks) = (HashMap::new(), JoinSet::new());
        // The extra byte reveals an oversized datagram.
        let mut buffer = [0; MAX_HEADER_BYTES + MAX_DATAGRAM_BYTES + 1];
        loop {
            let (length, sender) = tokio::select! {
                biased;
                Some(header) = tasks.join_next() => {
                    flows.remove(&header?);
                    continue;
                }
                result = self.socket.recv_from(&mut buffer) => result?,
            };
            let Some((host, port, payload)) = socks5::parse_datagram(&buffer[..length]) else {
                continue;
            };
            if sender.ip() != sender_address
                || *sender_port.get_or_insert(sender.port()) != sender.port()
                || port == QUIC_PORT
            {
                continue;
            }
            let header = &buffer[..length - payload.len()];
            if !flows.contains_key(header) && flows.len() < MAX_FLOWS {
                let (queue, datagrams) = mpsc::channel(MAX_QUEUED_DATAGRAMS);
                flows.insert(header.to_vec(), queue);
                let (association, header) = (self.clone(), header.to_vec());
                tasks.spawn(async move {
                    let next_open_time = Instant::now() + MIN_OPEN_INTERVAL;
                    (association.serve_flow(&host, port, &header, sender, datagrams)).await;
                    sleep_until(next_open_time).await;
                    header
                });
            }
            if let Some(queue) = flows.get(header) {
                let _ = queue.try_send(payload.to_vec());
            }
        }
    }

    /// Returns when the flow has ended, so that the next datagram opens another one. Each answer
    /// starts with `header`, which names the destination as `application` did.
    async fn serve_flow(
        &self,
        host: &str,
        port: u16,
        header: &[u8],
        application: SocketAddr,
        mut datagrams: mpsc::Receiver<Vec<u8>>,
    ) {
        // SOCKS5 cannot report the failure of one destination. The client logs it.
        let Ok(mut flow) = (self.client.connect_datagrams(host, port, &self.options)).await else {
            return;
        };
        loop {
            tokio::select! {
                Some(payload) = datagrams.recv() => flow.send_datagram(&payload),
                result = flow.receive_datagram() => {
                    let Ok(payload) = result else { return };
                    let datagram = [header, &payload].concat();
                    let _ = SockRef::from(&self.socket).send_to(&datagram, &application.into());
                }
            }
        }
    }
}
