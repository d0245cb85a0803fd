//! Connects a client's stream to its destination.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use finchway_protocol::{
    identity::Identity,
    message::TargetKind,
    reason::{RefusalReason, ResetReason},
};
use finchway_transport::{Pacing, PendingStream, Permit, Reservation, reset_check::confirm_reset};
use futures_util::future::BoxFuture;
use tokio::{
    net::TcpStream,
    runtime::Handle,
    time::{sleep, timeout},
};

use super::Server;
use crate::admission::{Holder, Lease, Limit, Pool, StreamLeases, UNIT_WEIGHT};

/// Covers name resolution and all connection attempts, and ends before the client's own timeout.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);

/// A connect that outlasts the first check also counts as slow.
const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A few cancelled opens continue, so that a slow lookup is cached for the application's next attempt.
const MAX_CANCELLED_OPENS: usize = 8;
const CANCELLED_OPEN_TIMEOUT: Duration = Duration::from_secs(4);

/// Accepts a stream with its [`StreamLeases::lasting`]. The result returns when the stream has ended.
type StartTask = Box<dyn FnOnce(PendingStream, [Lease; 2]) -> BoxFuture<'static, ()> + Send>;

pub enum StreamDestination {
    Socket {
        socket: TcpStream,
        /// Reported to the client. An endpoint's server stays hidden.
        resolved_address: Option<IpAddr>,
    },
    Task(StartTask),
}

impl From<TcpStream> for StreamDestination {
    fn from(socket: TcpStream) -> Self {
        Self::Socket {
            socket,
            resolved_address: None,
        }
    }
}

pub(super) struct StreamPermit {
    _uplink_share: Lease,
    descriptor: Option<Lease>,
    registration: Permit,
    /// The connection's local and remote address, if a network can lose its packets.
    addresses: Option<(SocketAddr, SocketAddr)>,
    runtime: Handle,
}

impl StreamPermit {
    /// `addresses` are the connection's local and remote one.
    pub fn new(
        [uplink_share, descriptor]: [Lease; 2],
        registration: Permit,
        addresses: Option<(SocketAddr, SocketAddr)>,
    ) -> Self {
        Self {
            _uplink_share: uplink_share,
            descriptor: Some(descriptor),
            registration,
            addresses: addresses
                .filter(|(local, peer)| local.ip() != peer.ip() && !peer.ip().is_loopback()),
            runtime: Handle::current(),
        }
    }
}

impl Reservation for StreamPermit {
    fn get_client(&self) -> Option<Identity> {
        self.registration.get_client()
    }

    fn inspect_upload(&mut self, bytes: &[u8]) {
        self.registration.inspect_upload(bytes);
    }

    fn record_reset(&mut self) {
        if let Some((local, peer)) = self.addresses {
            let descriptor = self.descriptor.take();
            let confirmation = confirm_reset(local, peer);
            self.runtime.spawn(async move {
                if let Err(error) = confirmation.await {
                    tracing::debug!("cannot confirm a destination's reset: {error}");
                }
                drop(descriptor);
            });
        }
    }
}

/// Answers `stream`, a request of `circuit`, with the result of `connect`. `registration` is dropped
/// when the stream closes.
pub fn open_stream(
    server: &Server,
    mut stream: PendingStream,
    circuit: Holder,
    pacing: Pacing,
    registration: Permit,
    connect: impl Future<Output = Result<impl Into<StreamDestination> + Send, ResetReason>>
    + Send
    + 'static,
) {
    if server.is_shutting_down() {
        return stream.reject(ResetReason::Overloaded);
    }
    server.check_descriptors();
    let result = match stream.target.kind {
        TargetKind::Datagram => server.admission.admit_flow(circuit, &stream),
        _ => server.admission.admit_stream(circuit, &stream),
    };
    if result.is_err() && server.admission.is_uplink_scarce_for_streams() {
        server.uplink_exhausted.notify_waiters();
    }
    let StreamLeases {
        lasting,
        connecting,
    } = match result {
        Ok(leases) => leases,
        Err(refusal)
            if (refusal.reason != RefusalReason::PeerShare
                || !server.admission.has_largest_share(circuit))
                && server.sweep_detached_streams() =>
        {
            return stream.reject(ResetReason::Busy);
        }
        Err(refusal) => return stream.reject(refusal.answer),
    };
    let slow_connects = server.admission.slow_connects.clone();
    let cancelled_opens = server.admission.cancelled_opens.clone();
    let connects = server.handover.connects.clone();
    server.tasks.spawn_control(async move {
        let guard = connects.read().await;
        let result = tokio::select! {
            biased;
            result = timeout(OPEN_TIMEOUT, connect) => result,
            () = wait_for_cancellation(|| stream.is_closed(), &slow_connects, &cancelled_opens) => return,
        };
        match result.map(|result| result.map(Into::into)) {
            Ok(Ok(StreamDestination::Task(start_task))) => {
                let task = start_task(stream, lasting);
                drop((guard, connecting));
                return task.await;
            }
            Ok(Ok(StreamDestination::Socket { socket, resolved_address })) => {
                stream.resolved_address = resolved_address;
                let addresses = socket.local_addr().ok().zip(socket.peer_addr().ok());
                let permit = StreamPermit::new(lasting, registration, addresses);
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

async fn wait_for_cancellation(
    is_closed: impl Fn() -> bool,
    slow_connects: &Pool,
    cancelled_opens: &Pool,
) {
    sleep(CANCELLATION_CHECK_INTERVAL).await;
    let _lease = slow_connects.create_lease(None, UNIT_WEIGHT);
    while !is_closed() {
        sleep(CANCELLATION_CHECK_INTERVAL).await;
    }
    let limit = Limit::new(MAX_CANCELLED_OPENS, RefusalReason::Descriptors);
    if let Ok(_lease) = cancelled_opens.acquire_lease(None, limit) {
        sleep(CANCELLED_OPEN_TIMEOUT).await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_bounded_number_of_cancelled_opens_outlast_a_slow_lookup() {
        let (slow_connects, cancelled_opens) = (Pool::default(), Pool::default());
        let opens = (0..50).map(|_| {
            let cancellation = wait_for_cancellation(|| true, &slow_connects, &cancelled_opens);
            timeout(Duration::from_millis(3500), cancellation)
        });
        let results = join_all(opens).await;
        let running_count = results.iter().filter(|result| result.is_err()).count();
        assert_eq!(running_count, MAX_CANCELLED_OPENS);
    }
}
