//! Admits a service's streams, connects them to their local addresses, and knows the client and circuit of each.

use std::{
    collections::{HashSet, VecDeque},
    io,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use finchway_protocol::{
    handshake::OnionPublicKey, message::TargetKind, reason::ResetReason, stream::RESUME_WINDOW,
};
use finchway_transport::{
    Address, Pacing, PendingStream, Reservation, SLOT_RESERVATION_TIMEOUT, StreamAborter,
    tcp_socket::connect_destination,
};
use parking_lot::Mutex;
use slab::Slab;
use tokio::time::{Instant, sleep, timeout};

use super::{CircuitGroup, ServiceState, stop::LINGER_DURATION};
use crate::{
    descriptors::{DescriptorPermit, acquire_descriptor, get_service_share},
    hidden::HiddenNode,
};

/// Ends before the client's own timeout.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);

const MAX_STREAM_COUNT: usize = 1000;
/// A stream's least windows and socket buffers take under half of this part of `max_queue_memory`. The
/// node's own streams therefore find memory, however many a service's clients open.
const MEMORY_PER_STREAM: u64 = 256 * 1024;

/// A browser opens six streams to a host.
const TYPICAL_STREAM_COUNT: usize = 8;

const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Whoever has a stream's token can resume it, so a stream must end with its client's authorization.
#[derive(Clone, Default)]
pub struct StreamRegistry {
    entries: Arc<Mutex<Slab<OwnedStream>>>,
    /// The circuits on which a stream's last message may be queued, and until when.
    lingering_circuits: Arc<Mutex<VecDeque<(Address, Instant)>>>,
}

struct OwnedStream {
    /// The key that the stream's client has proved, if any.
    client: Option<OnionPublicKey>,
    aborter: StreamAborter,
    share: CircuitShare,
    /// The present or latest one.
    circuit: Address,
    detached_since: Option<Instant>,
    is_opened_during_stop: bool,
}

struct Registration {
    registry: StreamRegistry,
    index: usize,
    /// `None` until the stream is admitted.
    descriptor: Option<DescriptorPermit>,
    is_reset_by_client: bool,
}

/// A circuit's name. Each stream that the circuit has opened holds a clone, also after a move.
pub(super) type CircuitShare = Arc<Address>;

impl StreamRegistry {
    pub fn count_streams(&self) -> usize {
        self.entries.lock().len()
    }

    /// Returns whether a stream waits for its resume, which any new circuit may bring.
    pub fn has_detached_stream(&self) -> bool {
        (self.entries.lock().iter()).any(|(_, stream)| stream.detached_since.is_some())
    }

    /// Includes the circuits that streams have just lost, since their resumes will need as many.
    pub fn list_used_circuits(&self) -> HashSet<Address> {
        self.list_circuits_without(None)
    }

    /// Resets the streams whose client `is_affected`, and returns their number.
    pub fn abort_streams(&self, is_affected: impl Fn(Option<&OnionPublicKey>) -> bool) -> usize {
        let streams = self.entries.lock();
        let affected = (streams.iter()).filter(|(_, stream)| is_affected(stream.client.as_ref()));
        affected
            .map(|(_, stream)| stream.aborter.abort_stream(ResetReason::ConnectionReset))
            .count()
    }

    /// Resets each stream after its data, and returns once all have ended.
    pub async fn shut_down_streams(&self) {
        (self.entries.lock().iter()).for_each(|(_, stream)| stream.aborter.shut_down_stream());
        while self.count_streams() > 0 {
            sleep(SHUTDOWN_POLL_INTERVAL).await;
        }
    }

    /// Returns once a teardown of `circuit` would affect no stream.
    pub async fn wait_until_drained(&self, circuit: Address) {
        while (self.entries.lock().iter()).any(|(_, stream)| stream.circuit == circuit)
            || self.is_lingering(circuit)
        {
            sleep(SHUTDOWN_POLL_INTERVAL).await;
        }
    }

    fn is_lingering(&self, circuit: Address) -> bool {
        let (circuits, now) = (self.lingering_circuits.lock(), Instant::now());
        (circuits.iter()).any(|&(other, end_time)| other == circuit && now < end_time)
    }

    fn register_stream(
        &self,
        stream: &PendingStream,
        client: Option<OnionPublicKey>,
        share: &CircuitShare,
    ) -> Registration {
        let index = self.entries.lock().insert(OwnedStream {
            client,
            aborter: stream.create_aborter(),
            share: share.clone(),
            circuit: **share,
            detached_since: None,
            is_opened_during_stop: false,
        });
        let registry = self.clone();
        Registration {
            registry,
            index,
            descriptor: None,
            is_reset_by_client: false,
        }
    }

    fn list_circuits_without(&self, stream_index: Option<usize>) -> HashSet<Address> {
        let (streams, now) = (self.entries.lock(), Instant::now());
        let users = streams.iter().filter(|(index, stream)| {
            Some(*index) != stream_index
                && (stream.detached_since).is_none_or(|time| now - time < SLOT_RESERVATION_TIMEOUT)
        });
        users.map(|(_, stream)| stream.circuit).collect()
    }

    /// Gives up the stream that has been detached for longest, if that is for as long as a full far end
    /// keeps any, and its circuit holds more than `min_share` streams. Returns whether there was one.
    fn close_expendable_stream(&self, min_share: usize) -> bool {
        let (mut streams, now) = (self.entries.lock(), Instant::now());
        let candidates = streams.iter_mut().filter(|(_, stream)| {
            (stream.detached_since).is_some_and(|time| now - time >= RESUME_WINDOW)
                && Arc::strong_count(&stream.share) > min_share
        });
        let Some((_, stream)) = candidates.min_by_key(|(_, stream)| stream.detached_since) else {
            return false;
        };
        stream.aborter.close_if_expendable();
        // It remains while its server reads what was received, and another one is the next candidate.
        stream.detached_since = Some(now - SLOT_RESERVATION_TIMEOUT);
        true
    }
}

impl Reservation for Registration {
    fn record_attachment(&mut self, circuit: Option<Address>) {
        let stream = &mut self.registry.entries.lock()[self.index];
        stream.circuit = circuit.unwrap_or(stream.circuit);
        stream.detached_since = circuit.is_none().then(Instant::now);
    }

    fn record_client_reset(&mut self) {
        self.is_reset_by_client = true;
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut entries = self.registry.entries.lock();
        let circuit = entries.remove(self.index).circuit;
        if self.descriptor.is_some() && !self.is_reset_by_client {
            let (mut circuits, now) = (self.registry.lingering_circuits.lock(), Instant::now());
            while circuits
                .pop_front_if(|(_, end_time)| *end_time <= now)
                .is_some()
            {}
            circuits.push_back((circuit, now + LINGER_DURATION));
        }
    }
}

impl ServiceState {
    /// Returns whether it has admitted `stream`.
    pub(super) fn open_stream(
        &self,
        node: &HiddenNode,
        stream: PendingStream,
        client: Option<OnionPublicKey>,
        circuit: &CircuitShare,
        has_busy_extension: bool,
    ) -> bool {
        // Registered before the checks, so that a concurrent revocation or stop cannot miss the stream.
        let mut registration = self.streams.register_stream(&stream, client, circuit);
        let successor = (self.stop.is_cancelled() && !has_busy_extension)
            .then(|| self.delegate_request(node, &registration))
            .flatten();
        let owner = successor.as_deref().unwrap_or(self);
        let result = owner.find_address(&stream, client).and_then(|address| {
            self.check_stream_limit(node, circuit, stream.has_memory)?;
            self.check_circuit_limit(&registration, circuit)?;
            let descriptor = acquire_descriptor().map_err(|_| ResetReason::Overloaded)?;
            registration.descriptor = Some(descriptor);
            Ok(address)
        });
        match result {
            Ok(address) => {
                drop((node.tasks).spawn_task(connect_stream(stream, address, registration)))
            }
            Err(reason) => stream.reject(reason),
        }
        result.is_ok()
    }

    /// Returns the successor by whose ports and keys this stopping instance serves a request. Its client
    /// has reported success, and reaches no other instance while earlier streams keep its circuit open.
    fn delegate_request(
        &self,
        node: &HiddenNode,
        registration: &Registration,
    ) -> Option<Arc<Self>> {
        let successor = node.find_successor(self)?;
        let mut entries = self.streams.entries.lock();
        let stream = &mut entries[registration.index];
        stream.is_opened_during_stop = true;
        stream.aborter.shut_down_stream();
        let circuit = stream.circuit;
        (entries.iter())
            .any(|(_, other)| other.circuit == circuit && !other.is_opened_during_stop)
            .then_some(successor)
    }

    fn find_address(
        &self,
        stream: &PendingStream,
        client: Option<OnionPublicKey>,
    ) -> Result<SocketAddr, ResetReason> {
        // The client then looks for a successor, and repeats its request there.
        if self.stop.is_cancelled() {
            return Err(ResetReason::Busy);
        }
        if !self.is_authorized(client.as_ref()) || stream.target.kind != TargetKind::Connect {
            return Err(ResetReason::NotPermitted);
        }
        let address = self.ports.lock().get(&stream.target.port).copied();
        address.ok_or(ResetReason::ConnectionRefused)
    }

    /// Returns whether the first stream of a new circuit would be admitted now.
    pub(super) fn admits_new_client(&self, node: &HiddenNode) -> bool {
        let (stream_count, limit) = (self.streams.count_streams(), self.get_circuit_limit());
        !self.stop.is_cancelled()
            && stream_count < compute_stream_limit(node, false)
            && (stream_count < limit || self.streams.list_used_circuits().len() < limit)
    }

    fn get_circuit_limit(&self) -> usize {
        self.groups.iter().map(CircuitGroup::get_limit).sum()
    }

    fn check_stream_limit(
        &self,
        node: &HiddenNode,
        circuit: &CircuitShare,
        has_memory: bool,
    ) -> Result<(), ResetReason> {
        // The clients of a private service are trusted.
        let held_count = usize::from(self.authorized_clients.borrow().is_none())
            * (Arc::strong_count(circuit) - 2);
        if self.streams.count_streams()
            <= compute_usable_count(held_count, compute_stream_limit(node, has_memory))
        {
            Ok(())
        } else if self.streams.close_expendable_stream(held_count) {
            Err(ResetReason::Busy)
        } else {
            Err(ResetReason::Overloaded)
        }
    }

    /// A circuit's first stream needs a slot that no other stream uses, or needs for its resume.
    fn check_circuit_limit(
        &self,
        registration: &Registration,
        circuit: &Address,
    ) -> Result<(), ResetReason> {
        let limit = self.get_circuit_limit();
        let has_slot = self.streams.count_streams() <= limit || {
            let used_circuits = self.streams.list_circuits_without(Some(registration.index));
            used_circuits.len() < limit || used_circuits.contains(circuit)
        };
        has_slot.then_some(()).ok_or(ResetReason::Busy)
    }
}

/// Returns how many streams each of the node's services may have. `has_memory` is
/// [`PendingStream::has_memory`].
fn compute_stream_limit(node: &HiddenNode, has_memory: bool) -> usize {
    let load = node.shared.data_path.get_load();
    if load.lacks_stream_memory && !has_memory {
        return 0;
    }
    let service_count = node.services.lock().len().max(1);
    let memory_limit = (load.max_queue_memory / MEMORY_PER_STREAM) as usize / service_count + 1;
    let descriptor_limit = get_service_share().div_ceil(service_count);
    MAX_STREAM_COUNT.min(memory_limit).min(descriptor_limit)
}

/// Returns how many of a public service's `max_count` streams may be open once a circuit with `held_count`
/// has opened another. The rest is kept for circuits with fewer, since no open stream is taken back.
fn compute_usable_count(held_count: usize, max_count: usize) -> usize {
    let reserved_eighths = match held_count {
        0 => 0,
        1..TYPICAL_STREAM_COUNT => 1,
        _ => 3,
    };
    max_count.saturating_sub(held_count.max(max_count * reserved_eighths / 8))
}

async fn connect_stream(stream: PendingStream, address: SocketAddr, registration: Registration) {
    let connect = connect_destination(address, None, Default::default());
    match timeout(CONNECT_TIMEOUT, connect).await {
        Ok(Ok(socket)) => {
            if let Err(error) = stream.accept(socket, Pacing::Unpaced, Box::new(registration)) {
                tracing::debug!("cannot hand a service's socket to the data path: {error}");
            }
        }
        Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => {
            stream.reject(ResetReason::ConnectionRefused)
        }
        // Other causes would describe the service's host and network.
        Ok(Err(_)) | Err(_) => stream.reject(ResetReason::HostUnreachable),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many streams the last of `circuit_count` circuits gets, if each opens all it can.
    fn count_last_streams(circuit_count: usize) -> usize {
        let (mut open_count, mut held_count) = (0, 0);
        for _ in 0..circuit_count {
            held_count = 0;
            while open_count < compute_usable_count(held_count, MAX_STREAM_COUNT) {
                (open_count, held_count) = (open_count + 1, held_count + 1);
            }
        }
        held_count
    }

    #[test]
    fn streams_of_a_public_service_last_for_as_many_circuits_as_it_admits() {
        assert_eq!([1, 32, 128].map(count_last_streams), [500, 8, 1]);
    }
}
