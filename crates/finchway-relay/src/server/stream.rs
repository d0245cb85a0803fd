//! Connects a client's stream to its destination.

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use finchway_protocol::reason::ResetReason;
use finchway_transport::{InitialWindow, Pacing, PendingStream, Permit, Reservation};
use rustix::io::Errno;
use tokio::{net::TcpStream, time::timeout};

use super::Server;
use crate::admission::{Holder, Lease, StreamLeases};

/// Covers name resolution and all connection attempts, and ends before the client's own timeout.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);

struct StreamPermit {
    _leases: [Lease; 2],
    _registration: Permit,
}

impl Reservation for StreamPermit {}

/// Answers `stream`, a request of `circuit`, with the result of `connect`. `registration` is dropped
/// when the stream closes.
pub fn open_stream(
    server: &Server,
    stream: PendingStream,
    circuit: Holder,
    pacing: Pacing,
    registration: Permit,
    connect: impl Future<Output = Result<TcpStream, ResetReason>> + Send + 'static,
) {
    if server.is_shutting_down() {
        return stream.reject(ResetReason::Overloaded);
    }
    server.demand_increased.notify_one();
    server.check_descriptors();
    let StreamLeases {
        lasting,
        connecting,
    } = match server.admission.admit_stream(circuit) {
        Ok(leases) => leases,
        Err(_) if server.sweep_detached_streams() => return stream.reject(ResetReason::Busy),
        Err(reason) => return stream.reject(reason),
    };
    let permit = StreamPermit {
        _leases: lasting,
        _registration: registration,
    };
    server.tasks.spawn_control(async move {
        match timeout(OPEN_TIMEOUT, connect).await {
            Ok(Ok(socket)) => {
                if let Err(error) = stream.accept(socket, pacing, Box::new(permit)) {
                    tracing::debug!("cannot hand a destination socket to the data path: {error}");
                }
            }
            Ok(Err(reason)) => stream.reject(reason),
            Err(_) => stream.reject(ResetReason::ConnectTimeout),
        }
        drop(connecting);
    });
}

pub async fn connect_destination(
    address: SocketAddr,
    source: Option<IpAddr>,
    window: InitialWindow,
) -> Result<TcpStream, ResetReason> {
    finchway_transport::tcp_socket::connect_destination(address, source, window)
        .await
        .map_err(|error| classify_connect_error(&error))
}

/// A local shortage, route or firewall has a reason of its own, so that the client tries another exit.
fn classify_connect_error(error: &io::Error) -> ResetReason {
    match (error.kind(), Errno::from_io_error(error)) {
        (ErrorKind::ConnectionRefused | ErrorKind::ConnectionReset, _) => {
            ResetReason::ConnectionRefused
        }
        (ErrorKind::TimedOut, _) => ResetReason::ConnectTimeout,
        (_, Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS | Errno::NOMEM)) => {
            ResetReason::Overloaded
        }
        (
            _,
            Some(
                Errno::NETUNREACH
                | Errno::NETDOWN
                | Errno::AFNOSUPPORT
                | Errno::ADDRNOTAVAIL
                | Errno::ADDRINUSE
                | Errno::ACCESS
                | Errno::PERM
                | Errno::INVAL,
            ),
        ) => ResetReason::EgressFailed,
        _ => ResetReason::HostUnreachable,
    }
}
