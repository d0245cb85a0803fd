use std::{collections::BTreeMap, sync::Arc, time::Duration};

use finchway_datapath::{Address, CircuitCommand, CircuitHealth, Command, MAX_STREAMS_PER_CIRCUIT};
use finchway_protocol::{
    frame::CircuitPurpose,
    handshake::{HandshakeError, HandshakeReply, HopKeys, OnionPublicKey},
    hop::HopRole,
    identity::Identity,
    message::{ControlMessage, HopAddress},
    onion::{MAX_HOP_COUNT, Onion, Report},
    reason::{ExtendFailure, RefusalReason, TeardownReason},
};
use finchway_scheduler::priority::CircuitLoad;
use tokio::sync::{Mutex, mpsc, watch};

use super::PendingStream;
use crate::inbox::{Inboxes, Request};

/// Leaves room for requests that the client has cancelled before the control plane saw them.
const MAX_PENDING_EVENTS: usize = 2 * MAX_STREAMS_PER_CIRCUIT;

/// Why a circuit did not gain a hop.
#[derive(Debug, thiserror::Error)]
pub enum BuildError {
    /// After [`Circuit::extend_to`], the circuit is still open and can be extended elsewhere.
    #[error(transparent)]
    Failed(#[from] ExtendFailure),
    #[error("the circuit was torn down: {}", .0.reason)]
    Closed(Report),
    #[error(transparent)]
    Handshake(#[from] HandshakeError),
}

pub enum CircuitEvent {
    Message(ControlMessage),
    /// The client opens a new stream. Resumed streams need no decision and raise no event.
    StreamRequested(PendingStream),
}

/// A circuit that ends at this node. After the handle is dropped, the circuit closes within a few
/// seconds of its last stream, so that queued messages still arrive.
pub struct Circuit {
    inboxes: Arc<Inboxes>,
    address: Address,
    /// This node's position at a relay; the next hop's position at a client.
    position: u8,
    /// The circuit has been refused or joined, and needs no release.
    is_consumed: bool,
    events: Mutex<mpsc::Receiver<Box<CircuitEvent>>>,
    state: watch::Receiver<CircuitState>,
}

#[derive(Clone, Copy, Default)]
struct CircuitState {
    draining_position: Option<u8>,
    is_activation_refused: bool,
    health: CircuitHealth,
    is_guard_silent: bool,
    is_middle_silent: bool,
    round_trip: Option<Duration>,
    teardown: Option<Report>,
}

impl Circuit {
    pub(crate) fn new(
        inboxes: Arc<Inboxes>,
        address: Address,
        position: u8,
    ) -> (Self, CircuitNotifier) {
        let (event_sender, events) = mpsc::channel(MAX_PENDING_EVENTS);
        let (state_sender, state) = watch::channel(CircuitState::default());
        let circuit = Self {
            inboxes,
            address,
            position,
            is_consumed: false,
            events: Mutex::new(events),
            state,
        };
        (
            circuit,
            CircuitNotifier {
                events: event_sender,
                state: state_sender,
            },
        )
    }

    /// Adds a hop to a client's circuit, and returns the transcript hash of its handshake.
    ///
    /// The caller sets the timeout, and closes the circuit if it drops the future.
    pub async fn extend_to(
        &mut self,
        address: impl Into<HopAddress>,
        identity: Identity,
        onion_key: &OnionPublicKey,
        purpose: CircuitPurpose,
    ) -> Result<[u8; 32], BuildError> {
        assert!(
            usize::from(self.position) < MAX_HOP_COUNT,
            "the circuit has all its hops"
        );
        let (initiator, handshake) =
            (self.inboxes).start_handshake(&identity, onion_key, self.position)?;
        self.send_message(ControlMessage::Extend {
            address: address.into(),
            identity,
            purpose,
            handshake,
        });
        let keys = initiator.finish(&self.receive_handshake_reply().await?)?;
        let transcript_hash = keys.transcript_hash;
        self.add_hop(identity, keys);
        Ok(transcript_hash)
    }

    pub(super) async fn receive_handshake_reply(&self) -> Result<HandshakeReply, BuildError> {
        match self.receive_event().await.map_err(BuildError::Closed)? {
            CircuitEvent::Message(ControlMessage::Extended(reply)) => Ok(reply),
            CircuitEvent::Message(ControlMessage::ExtendFailed(failure)) => Err(failure.into()),
            _ => {
                tracing::warn!(
                    position = self.position,
                    "closing a circuit for a protocol violation: expected a handshake reply"
                );
                self.close();
                Err(BuildError::Closed(Report {
                    position: self.position.checked_sub(1),
                    reason: TeardownReason::ProtocolViolation,
                }))
            }
        }
    }

    /// Completes the handshake of a circuit that a [`CircuitAcceptor`](super::CircuitAcceptor) admitted.
    pub fn accept(&self, reply: HandshakeReply, keys: &HopKeys) {
        Self::accept_all([(self, reply, keys)]);
    }

    /// Accepts circuits of one data path, and wakes each worker only once.
    pub fn accept_all<'a>(
        answers: impl IntoIterator<Item = (&'a Self, HandshakeReply, &'a HopKeys)>,
    ) {
        let mut batches = BTreeMap::new();
        for (circuit, reply, keys) in answers {
            let Address { worker, key } = circuit.address;
            let (_, batch) = batches
                .entry(worker)
                .or_insert((&circuit.inboxes, Vec::new()));
            let accept = CircuitCommand::Accept(reply, Onion::for_hop(circuit.position, keys));
            batch.push(Request::Command(Command::Circuit(key, accept)));
        }
        for (worker, (inboxes, batch)) in batches {
            inboxes.post_requests(worker, batch);
        }
    }

    /// Refuses a circuit that was admitted and not accepted.
    pub fn refuse(mut self, reason: RefusalReason) {
        self.is_consumed = true;
        self.post_command(CircuitCommand::Refuse(reason));
    }

    /// Sends `reply` to the client, and from then on forwards cells between it and `next`.
    pub fn forward_to(mut self, mut next: Self, reply: HandshakeReply) {
        (self.is_consumed, next.is_consumed) = (true, true);
        next.post_command(CircuitCommand::Join {
            inbound: self.address,
            reply,
        });
    }

    pub fn send_message(&self, message: ControlMessage) {
        self.post_command(CircuitCommand::SendMessage(message));
    }

    /// Returns the next event, or the teardown once the circuit is closed.
    pub async fn receive_event(&self) -> Result<CircuitEvent, Report> {
        match self.events.lock().await.recv().await {
            Some(event) => Ok(*event),
            None => Err(self.wait_closed().await),
        }
    }

    pub async fn wait_closed(&self) -> Report {
        let mut state = self.state.clone();
        let state = state.wait_for(|state| state.teardown.is_some()).await;
        state
            .ok()
            .and_then(|state| state.teardown)
            .unwrap_or(Report {
                position: None,
                reason: TeardownReason::Finished,
            })
    }

    /// Returns the position of the first hop that announces its shutdown, or `None` if the circuit
    /// closes without an announcement.
    pub async fn wait_draining(&self) -> Option<u8> {
        let mut state = self.state.clone();
        let state = state
            .wait_for(|state| state.draining_position.is_some())
            .await;
        state.ok()?.draining_position
    }

    /// Returns whether the hop that [`Self::wait_draining`] has returned keeps running, and only has no slot for this standby.
    pub fn is_activation_refused(&self) -> bool {
        self.state.borrow().is_activation_refused
    }

    /// Lets the far end report over `standby`, another circuit to it, that this one has stalled, and
    /// compares the two when this one slows down. A standby serves the latest circuit that named it.
    pub fn set_standby(&self, standby: &Self) {
        self.post_command(CircuitCommand::SetStandby(standby.address));
    }

    /// Marks or demotes a client's circuit whenever it exceeds the shares of one of `loads`.
    pub fn limit_low_rate_load(&self, loads: Box<[CircuitLoad]>) {
        self.post_command(CircuitCommand::LimitLowRateLoad(loads));
    }

    /// Measures the round trip of a circuit that will not be extended. Without an answer, it stalls.
    pub fn send_probe(&self) {
        self.post_command(CircuitCommand::Probe);
    }

    /// Returns the health once `predicate` holds for it. Never returns after the teardown.
    pub async fn wait_for_health(
        &self,
        predicate: impl Fn(CircuitHealth) -> bool,
    ) -> CircuitHealth {
        self.wait_for_state(|state| predicate(state.health).then_some(state.health))
            .await
    }

    /// Returns the first hop whose heartbeat is overdue at the node before it, once that differs from
    /// `previous`. Only a guard or middle can be that hop.
    pub async fn wait_for_silent_hop(&self, previous: Option<HopRole>) -> Option<HopRole> {
        self.wait_for_state(|state| {
            let role = (state.is_guard_silent.then_some(HopRole::Guard))
                .or(state.is_middle_silent.then_some(HopRole::Middle));
            (role != previous).then_some(role)
        })
        .await
    }

    /// Returns the latest round trip to the far end, if one has been measured.
    pub fn get_round_trip(&self) -> Option<Duration> {
        self.state.borrow().round_trip
    }

    /// Returns the round trip to the far end once it differs from `previous`.
    pub async fn wait_for_round_trip(&self, previous: Duration) -> Duration {
        self.wait_for_state(|state| {
            state
                .round_trip
                .filter(|round_trip| *round_trip != previous)
        })
        .await
    }

    async fn wait_for_state<T>(&self, select: impl Fn(&CircuitState) -> Option<T>) -> T {
        let mut state = self.state.clone();
        let value = state
            .wait_for(|state| state.teardown.is_none() && select(state).is_some())
            .await
            .ok()
            .and_then(|state| select(&state));
        match value {
            Some(value) => value,
            None => std::future::pending().await,
        }
    }

    /// Returns the teardown, if any. It is set before the circuit's streams report their detachment.
    pub fn get_teardown(&self) -> Option<Report> {
        self.state.borrow().teardown
    }

    /// Tears the circuit down at once, ahead of any queued cell, and detaches its streams.
    pub fn close(&self) {
        self.post_command(CircuitCommand::Close(TeardownReason::Finished));
    }

    /// Has the effect of dropping the handle, which still reports events and the teardown.
    pub fn release(&self) {
        self.post_command(CircuitCommand::Release);
    }

    pub(crate) fn get_address(&self) -> Address {
        self.address
    }

    pub(super) fn add_hop(&mut self, identity: Identity, keys: HopKeys) {
        self.position += 1;
        self.post_command(CircuitCommand::AddHop(identity, keys));
    }

    pub(super) fn mark_consumed(&mut self) {
        self.is_consumed = true;
    }

    pub(super) fn post_command(&self, command: CircuitCommand) {
        let Address { worker, key } = self.address;
        self.inboxes
            .post_command(worker, Command::Circuit(key, command));
    }
}

impl Drop for Circuit {
    fn drop(&mut self) {
        if !self.is_consumed && self.get_teardown().is_none() {
            self.release();
        }
    }
}

/// The worker's side of a [`Circuit`].
pub(crate) struct CircuitNotifier {
    /// Boxed, because the channel allocates 32 slots at a time and most circuits use one or two.
    events: mpsc::Sender<Box<CircuitEvent>>,
    state: watch::Sender<CircuitState>,
}

impl CircuitNotifier {
    /// Discards the event if the handle is gone. Returns it if too many are unanswered.
    pub fn send_event(&self, event: CircuitEvent) -> Option<CircuitEvent> {
        match self.events.try_send(Box::new(event)) {
            Err(mpsc::error::TrySendError::Full(event)) => Some(*event),
            _ => None,
        }
    }

    pub fn report_draining(&self, position: u8, reason: TeardownReason) {
        self.state.send_modify(|state| {
            state.draining_position = Some(position);
            state.is_activation_refused = reason == TeardownReason::ActivationRefused;
        });
    }

    pub fn report_round_trip(&self, round_trip: Duration) {
        self.state
            .send_modify(|state| state.round_trip = Some(round_trip));
    }

    pub fn report_health(&self, health: CircuitHealth) {
        self.state.send_modify(|state| state.health = health);
    }

    pub fn report_silent_hop(&self, role: HopRole, is_silent: bool) {
        self.state.send_modify(|state| match role {
            HopRole::Guard => state.is_guard_silent = is_silent,
            _ => state.is_middle_silent = is_silent,
        });
    }

    pub fn report_teardown(&self, report: Report) {
        self.state
            .send_modify(|state| state.teardown = Some(report));
    }
}
