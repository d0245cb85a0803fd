//! The control plane's part of an upgrade that keeps streams: its sockets, and the streams' permits.

use std::{
    io,
    os::fd::{AsRawFd, RawFd},
    sync::{Arc, Weak},
    time::Duration,
};

use finchway_transport::{
    Permit, Reservation,
    handover::{InheritedStreams, RestoredStream},
};
use parking_lot::Mutex;
use slab::Slab;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::RwLock,
    time::timeout,
};

use super::{Server, stream::StreamPermit};

/// Most connections to a destination are complete by then. The server of any other sees a reset
/// without data, and then the connection of the client's repeated open.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Handover {
    listeners: Mutex<Vec<Weak<TcpListener>>>,
    /// Their end would tell clients that the streams are lost.
    monitor_connections: Mutex<Slab<RawFd>>,
    /// Each connect to a destination holds a read lock, which it gets only while no handover is pending.
    pub(super) connects: Arc<RwLock<()>>,
}

/// Includes a monitor connection in a handover. It must be dropped before the socket.
pub(super) struct MonitorRegistration<'a>(&'a Handover, usize);

impl Handover {
    pub(super) fn register_listener(&self, listener: &Arc<TcpListener>) {
        self.listeners.lock().push(Arc::downgrade(listener));
    }

    pub(super) fn register_monitor_connection(
        &self,
        socket: &TcpStream,
    ) -> MonitorRegistration<'_> {
        let index = self.monitor_connections.lock().insert(socket.as_raw_fd());
        MonitorRegistration(self, index)
    }
}

impl Drop for MonitorRegistration<'_> {
    fn drop(&mut self) {
        self.0.monitor_connections.lock().remove(self.1);
    }
}

impl Server {
    /// Calls `execute` with the descriptor of the node's state. If that returns, the node continues.
    pub async fn hand_over(&self, execute: impl FnOnce(RawFd) -> io::Error) -> io::Error {
        let handover = &self.handover;
        let _connects = timeout(CONNECT_TIMEOUT, handover.connects.write()).await;
        if self.is_shutting_down() {
            return io::Error::other("the daemon is shutting down");
        }
        let listeners = Vec::from_iter(handover.listeners.lock().iter().filter_map(Weak::upgrade));
        let monitor_connections = handover.monitor_connections.lock();
        self.data_path.hand_over(
            listeners.iter().map(AsRawFd::as_raw_fd).collect(),
            monitor_connections.iter().map(|(_, fd)| *fd).collect(),
            execute,
        )
    }

    /// Call before the node accepts links. The streams count toward its limits, but none is refused.
    pub fn restore_streams(
        &self,
        mut streams: InheritedStreams,
        mut create_registration: impl FnMut(RestoredStream) -> Permit,
    ) {
        for addresses in streams.pending_resets.drain(..) {
            let leases = self.admission.create_lasting_leases();
            StreamPermit::new(leases, Box::new(()), Some(addresses)).record_reset();
        }
        let stream_count = self.data_path.restore_streams(streams, |stream| {
            let socket = stream.socket;
            let addresses = socket.local_addr().ok().zip(socket.peer_addr().ok());
            let leases = self.admission.create_lasting_leases();
            Box::new(StreamPermit::new(
                leases,
                create_registration(stream),
                addresses,
            ))
        });
        if stream_count > 0 {
            tracing::info!("took over {stream_count} streams");
        }
    }
}
