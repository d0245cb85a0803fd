//! Connects a service's streams to their local addresses, and knows the client of each.

use std::{io, sync::Arc, time::Duration};

use finchway_protocol::{handshake::OnionPublicKey, message::TargetKind, reason::ResetReason};
use finchway_transport::{
    Pacing, PendingStream, Reservation, StreamAborter, tcp_socket::connect_destination,
};
use parking_lot::Mutex;
use slab::Slab;
use tokio::time::timeout;

use super::ServiceState;
use crate::hidden::HiddenNode;

/// Ends before the client's own timeout.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);

/// Each stream takes a file descriptor of the client's process.
const MAX_STREAM_COUNT: usize = 1000;
/// A stream's least windows and socket buffers take under half of this part of `max_queue_memory`. The
/// node's own streams therefore find memory, however many a service's clients open.
const MEMORY_PER_STREAM: u64 = 256 * 1024;

/// Whoever has a stream's token can resume it, so a stream must end with its client's authorization.
#[derive(Clone, Default)]
pub struct StreamRegistry(Arc<Mutex<Slab<OwnedStream>>>);

/// The key that the stream's client has proved, if any.
type OwnedStream = (Option<OnionPublicKey>, StreamAborter);

struct Registration {
    registry: StreamRegistry,
    index: usize,
    _circuit: CircuitShare,
}

/// Each stream that a circuit has opened holds a clone, also after a move.
pub(super) type CircuitShare = Arc<()>;

impl StreamRegistry {
    pub fn count_streams(&self) -> usize {
        self.0.lock().len()
    }

    /// Resets the streams whose client `is_affected`, and returns their number.
    pub fn abort_streams(&self, is_affected: impl Fn(Option<&OnionPublicKey>) -> bool) -> usize {
        let streams = self.0.lock();
        let affected = streams
            .iter()
            .filter(|(_, (client, _))| is_affected(client.as_ref()));
        affected
            .map(|(_, (_, aborter))| aborter.abort_stream(ResetReason::ConnectionReset))
            .count()
    }
}

impl Reservation for Registration {}

impl Drop for Registration {
    fn drop(&mut self) {
        self.registry.0.lock().remove(self.index);
    }
}

impl ServiceState {
    pub(super) fn open_stream(
        &self,
        node: &HiddenNode,
        stream: PendingStream,
        client: Option<OnionPublicKey>,
        circuit: &CircuitShare,
    ) {
        // Registered before the checks, so that a concurrent revocation cannot miss the stream.
        let index = self
            .streams
            .0
            .lock()
            .insert((client, stream.create_aborter()));
        let registry = self.streams.clone();
        let registration = Registration {
            registry,
            index,
            _circuit: circuit.clone(),
        };
        if self.stop.is_cancelled() {
            return stream.reject(ResetReason::ConnectionRefused);
        }
        if !self.is_authorized(client.as_ref()) || stream.target.kind != TargetKind::Connect {
            return stream.reject(ResetReason::NotPermitted);
        }
        let address = self.ports.lock().get(&stream.target.port).copied();
        let Some(address) = address else {
            return stream.reject(ResetReason::ConnectionRefused);
        };
        let data_path = &node.shared.data_path;
        let load = data_path.get_load();
        let memory_share = load.max_queue_memory / node.services.lock().len().max(1) as u64;
        let limit = MAX_STREAM_COUNT.min((memory_share / MEMORY_PER_STREAM) as usize + 1);
        // A circuit to a public service gets only as many streams as stay free for others.
        let earlier_count = Arc::strong_count(circuit) - 2;
        let reserved_count =
            usize::from(self.authorized_clients.borrow().is_none()) * earlier_count;
        if self.streams.count_streams() + reserved_count > limit || load.lacks_stream_memory {
            data_path.close_expendable_streams();
            return stream.reject(ResetReason::Overloaded);
        }
        node.tasks.spawn_task(async move {
            let connect = connect_destination(address, None, Default::default());
            match timeout(CONNECT_TIMEOUT, connect).await {
                Ok(Ok(socket)) => {
                    if let Err(error) =
                        stream.accept(socket, Pacing::Unpaced, Box::new(registration))
                    {
                        tracing::debug!("cannot hand a service's socket to the data path: {error}");
                    }
                }
                Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => {
                    stream.reject(ResetReason::ConnectionRefused)
                }
                // Other causes would describe the service's host and network.
                Ok(Err(_)) | Err(_) => stream.reject(ResetReason::HostUnreachable),
            }
        });
    }
}
