//! Keeps hidden services' listening circuits, and joins each to one client's circuit.

use std::{
    collections::{HashMap, VecDeque},
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use finchway_protocol::{
    handshake::{HandshakeRequest, ServiceResponder},
    message::ControlMessage,
    reason::RefusalReason,
    service::GatewayHandle,
};
use finchway_transport::{Circuit, CircuitEvent};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, oneshot},
    time::{Instant, sleep, timeout},
};

/// A service sends `Listen` one round trip after the handshake.
const LISTEN_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a service has for its answer to a client. It covers three links in both directions.
const ACCEPT_TIMEOUT: Duration = Duration::from_secs(3);
/// A service keeps eight. The rest is for circuits that it has lost, and this relay has not yet.
const MAX_LISTENERS_PER_HANDLE: usize = 32;
/// The joins of a handle whose repetition is refused. They take 8 KiB, less than one circuit may.
const MAX_REMEMBERED_JOINS: usize = 1024;
/// How long a handle outlasts its last listening circuit, so that its joins are remembered until the
/// service has built another.
const HANDLE_RETENTION: Duration = Duration::from_secs(60);
/// A service that has not replaced a joined circuit by then has probably stopped.
const REFILL_TIMEOUT: Duration = Duration::from_secs(5);
/// Handles with a circuit are limited by admission. This limits the others.
const MAX_RETAINED_HANDLES: usize = 4096;

/// A client's admitted circuit, which waits for the reply to its outer handshake.
pub struct JoinRequest {
    pub circuit: Circuit,
    pub responder: ServiceResponder,
    pub inner: HandshakeRequest,
}

pub struct Gateway {
    table: Mutex<HandleTable<JoinRequest>>,
    retention_permits: Semaphore,
}

impl Default for Gateway {
    fn default() -> Self {
        Self {
            table: Mutex::new(HandleTable::new()),
            retention_permits: Semaphore::new(MAX_RETAINED_HANDLES),
        }
    }
}

impl Gateway {
    /// Serves a service's accepted circuit until it is joined or closed.
    pub async fn serve_listener(&self, circuit: Circuit) {
        let Ok(Ok(CircuitEvent::Message(ControlMessage::Listen(secret)))) =
            timeout(LISTEN_TIMEOUT, circuit.receive_event()).await
        else {
            return circuit.close();
        };
        let handle = secret.derive_handle();
        let Some(receiver) = self.table.lock().add_listener(handle) else {
            return circuit.close();
        };
        let request = tokio::select! {
            request = receiver => request.ok(),
            // A service sends nothing while it listens.
            _ = circuit.receive_event() => None,
        };
        match request {
            Some(request) => join_circuits(circuit, request).await,
            None => drop((circuit.close(), circuit)),
        }
        self.release_handle(handle).await;
    }

    /// Passes `request` to a listening circuit of `handle`, or refuses it.
    pub fn request_join(&self, handle: GatewayHandle, request: JoinRequest) {
        let result = self.table.lock().take_listener(handle, &request.inner);
        match result {
            Ok(listener) => {
                if let Err(request) = listener.send(request) {
                    request.circuit.refuse(RefusalReason::HandshakeBacklog);
                }
            }
            Err(reason) => request.circuit.refuse(reason),
        }
    }

    /// Removes `handle` once it has had no listening circuit for [`HANDLE_RETENTION`].
    async fn release_handle(&self, handle: GatewayHandle) {
        if !self.table.lock().release_listener(handle) {
            return;
        }
        if let Ok(_permit) = self.retention_permits.try_acquire() {
            while let Some(delay) = { self.table.lock().get_remaining_retention(handle) } {
                sleep(delay).await;
            }
        }
        self.table.lock().finish_retention(handle);
    }
}

async fn join_circuits(listener: Circuit, request: JoinRequest) {
    listener.send_message(ControlMessage::Incoming(request.inner));
    if let Ok(Ok(CircuitEvent::Message(ControlMessage::Accept(inner)))) =
        timeout(ACCEPT_TIMEOUT, listener.receive_event()).await
        && let Ok(reply) = request.responder.answer_join(&inner)
    {
        return request.circuit.join_listener(listener, reply);
    }
    listener.close();
    // A refusal would state that this relay has decided, and is expected at once.
    request.circuit.close();
}

struct HandleTable<T> {
    handles: HashMap<GatewayHandle, HandleState<T>>,
    hasher: RandomState,
}

struct HandleState<T> {
    /// Oldest first. Joins take the newest and the limit closes the oldest, because a service that has
    /// lost its links replaces its circuits seconds before they close here. A closed sender is that of a closed circuit.
    free_listeners: VecDeque<oneshot::Sender<T>>,
    /// Also counts the circuits whose join is in progress.
    listener_count: usize,
    /// Hashes of the latest inner requests. A client's third hop can repeat its join.
    recent_joins: VecDeque<u64>,
    joined_at: Option<Instant>,
    released_at: Instant,
    /// A task waits for the end of the handle's retention.
    is_retained: bool,
}

impl<T> HandleTable<T> {
    fn new() -> Self {
        Self {
            handles: HashMap::new(),
            hasher: RandomState::new(),
        }
    }

    /// Unless this returns `None`, the caller must call [`Self::release_listener`] later.
    fn add_listener(&mut self, handle: GatewayHandle) -> Option<oneshot::Receiver<T>> {
        let state = self.handles.entry(handle).or_insert_with(|| HandleState {
            free_listeners: VecDeque::new(),
            listener_count: 0,
            recent_joins: VecDeque::new(),
            joined_at: None,
            released_at: Instant::now(),
            is_retained: false,
        });
        state.free_listeners.retain(|sender| !sender.is_closed());
        let has_room = state.listener_count < MAX_LISTENERS_PER_HANDLE;
        (has_room || state.free_listeners.pop_front().is_some()).then(|| {
            let (sender, receiver) = oneshot::channel();
            state.free_listeners.push_back(sender);
            state.listener_count += 1;
            receiver
        })
    }

    /// `Role` tells the client that its entry is outdated, and the momentary reason to try again.
    fn take_listener(
        &mut self,
        handle: GatewayHandle,
        inner: &[u8],
    ) -> Result<oneshot::Sender<T>, RefusalReason> {
        let state = self.handles.get_mut(&handle).ok_or(RefusalReason::Role)?;
        let hash = self.hasher.hash_one(inner);
        if state.recent_joins.contains(&hash) {
            return Err(RefusalReason::Handshake);
        }
        state.free_listeners.retain(|sender| !sender.is_closed());
        let listener = state.free_listeners.pop_back();
        let listener = listener.ok_or(match state.joined_at {
            Some(time) if time.elapsed() < REFILL_TIMEOUT => RefusalReason::HandshakeBacklog,
            _ => RefusalReason::Role,
        })?;
        state.joined_at = Some(Instant::now());
        if state.recent_joins.len() == MAX_REMEMBERED_JOINS {
            state.recent_joins.pop_front();
        }
        state.recent_joins.push_back(hash);
        Ok(listener)
    }

    /// Returns whether the caller must call [`Self::finish_retention`].
    fn release_listener(&mut self, handle: GatewayHandle) -> bool {
        let state = self.handles.get_mut(&handle);
        let state = state.expect("a handle outlasts its listeners");
        state.listener_count -= 1;
        state.released_at = Instant::now();
        state.listener_count == 0 && !std::mem::replace(&mut state.is_retained, true)
    }

    fn get_remaining_retention(&self, handle: GatewayHandle) -> Option<Duration> {
        let state = &self.handles[&handle];
        let duration = HANDLE_RETENTION.saturating_sub(state.released_at.elapsed());
        (state.listener_count == 0 && !duration.is_zero()).then_some(duration)
    }

    fn finish_retention(&mut self, handle: GatewayHandle) {
        match self.handles.get_mut(&handle) {
            Some(state) if state.listener_count > 0 => state.is_retained = false,
            _ => drop(self.handles.remove(&handle)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HANDLE: GatewayHandle = GatewayHandle([1; 16]);
    const OTHER_HANDLE: GatewayHandle = GatewayHandle([2; 16]);

    #[test]
    fn a_join_takes_one_open_listener_of_its_handle_and_cannot_be_repeated() {
        let mut table = HandleTable::<()>::new();
        let [closed, _first, _second] = [(); 3].map(|()| table.add_listener(HANDLE));
        let _other = table.add_listener(OTHER_HANDLE);
        drop(closed);
        let mut join = |handle, inner: &[u8]| table.take_listener(handle, inner).err();
        assert_eq!(
            join(GatewayHandle([3; 16]), b"a"),
            Some(RefusalReason::Role)
        );
        assert_eq!(join(HANDLE, b"a"), None);
        assert_eq!(join(HANDLE, b"a"), Some(RefusalReason::Handshake));
        assert_eq!(join(HANDLE, b"b"), None);
        assert_eq!(join(HANDLE, b"c"), Some(RefusalReason::HandshakeBacklog));
        assert_eq!(join(OTHER_HANDLE, b"c"), None);
    }

    #[test]
    fn a_handle_holds_a_limited_number_of_listeners_and_joins() {
        let mut table = HandleTable::<()>::new();
        for index in 0..2 * MAX_REMEMBERED_JOINS {
            let _listener = table.add_listener(HANDLE);
            assert!(table.take_listener(HANDLE, &index.to_le_bytes()).is_ok());
            table.release_listener(HANDLE);
        }
        let join_count = table.handles[&HANDLE].recent_joins.len();
        assert_eq!(join_count, MAX_REMEMBERED_JOINS);
        let mut listeners = Vec::from_iter((0..100).filter_map(|_| table.add_listener(HANDLE)));
        let is_open = |listener: &mut oneshot::Receiver<()>| {
            listener.try_recv() == Err(oneshot::error::TryRecvError::Empty)
        };
        let open = Vec::from_iter(listeners.iter_mut().map(is_open));
        assert_eq!(
            open.iter().position(|is_open| *is_open),
            Some(100 - MAX_LISTENERS_PER_HANDLE)
        );
        table.take_listener(HANDLE, b"a").unwrap().send(()).unwrap();
        assert_eq!(listeners[99].try_recv(), Ok(()));

        // Circuits whose join is in progress count too.
        while table
            .take_listener(HANDLE, &rand::random::<[u8; 9]>())
            .is_ok()
        {}
        assert!(table.add_listener(HANDLE).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_limited_number_of_handles_outlast_their_listeners_for_a_limited_time() {
        let gateway = Gateway::default();
        let releases = (0..2 * MAX_RETAINED_HANDLES as u128).map(|index| {
            let handle = GatewayHandle(index.to_le_bytes());
            gateway.table.lock().add_listener(handle);
            gateway.release_handle(handle)
        });
        let count_handles = async {
            sleep(HANDLE_RETENTION / 2).await;
            gateway.table.lock().handles.len()
        };
        let (_, count) = tokio::join!(futures_util::future::join_all(releases), count_handles);
        assert_eq!(count, MAX_RETAINED_HANDLES);
        assert!(gateway.table.lock().handles.is_empty());
    }
}
