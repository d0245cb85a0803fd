//! Connects a client's stream to its destination.

use std::time::Duration;

use finchway_protocol::reason::ResetReason;
use finchway_transport::{Pacing, PendingStream, Permit, Reservation};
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
