//! The states through which one end of a stream passes while it ends.
//!
//! Each direction ends by itself. An end of file takes one offset, so the offsets of `StreamSender`
//! and `StreamReceiver` show whether it is queued, acknowledged or delivered. The states here record
//! everything else, and only [`Ending::handle_event`] changes them.

mod saved;

use std::time::Instant;

use finchway_protocol::reason::ResetReason;
use serde::{Deserialize, Serialize};

pub(crate) use self::saved::SavedEnding;
use super::drain::Drain;

/// The direction from the local application or server to the other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SendState {
    /// Input, and then its end of file, are sent until they are acknowledged.
    Open,
    /// The other end takes no more data, but none has been lost.
    Stopped(Drain),
    /// As `Stopped`, but input was lost or the other application has aborted. The local
    /// application must get a reset, even after an end of file.
    Aborted(Drain),
}

/// The direction from the other end to the local application or server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ReceiveState {
    /// Data is delivered until the local connection fails.
    Open,
    /// This node has closed the local connection because it shuts down.
    ShutDown,
    /// The application behind a proxy has closed its socket. The local connection still works.
    ApplicationClosed,
    /// As `ApplicationClosed`, but the application has reset its socket.
    ApplicationAborted,
}

/// What this end still has to exchange with the other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PeerState {
    /// Data and acknowledgements.
    Open,
    /// Only a reset, which is sent on each attachment until the other end answers it.
    Resetting(ResetReason),
    /// A client has sent its final acknowledgement, and waits for proof that it has arrived.
    AwaitingReceipt,
    /// Nothing: the other end has received everything and has finished.
    Complete,
    /// Nothing: the other end has reset the stream, or cannot be reached any more.
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EndingEvent {
    /// The other end has sent `StopSending`.
    StopRequested,
    /// Input has been discarded, or the other application has reset its connection.
    InputLost,
    /// This end gives the stream up, although the other end may still have it.
    Aborted(ResetReason),
    PeerLost(ResetReason),
    PeerCompleted,
    FinalAcknowledgementSent,
    /// The data that preceded a local failure has been sent.
    ResetDue(ResetReason),
    /// The stream continues on another circuit, where unacknowledged data precedes a reset again.
    Rewound,
    ApplicationLeft {
        is_orderly: bool,
    },
    ShutDown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ending {
    send_state: SendState,
    receive_state: ReceiveState,
    peer_state: PeerState,
    /// The reason of the first `Aborted` or `PeerLost`.
    failure_reason: Option<ResetReason>,
}

impl Ending {
    pub const OPEN: Self = Self {
        send_state: SendState::Open,
        receive_state: ReceiveState::Open,
        peer_state: PeerState::Open,
        failure_reason: None,
    };

    pub fn handle_event(&mut self, event: EndingEvent, now: Instant) {
        self.send_state = self.send_state.apply_event(event, now);
        self.receive_state = self.receive_state.apply_event(event);
        self.peer_state = self.peer_state.apply_event(event);
        if let EndingEvent::Aborted(reason) | EndingEvent::PeerLost(reason) = event {
            self.failure_reason.get_or_insert(reason);
        }
    }

    pub fn get_send_state(&self) -> SendState {
        self.send_state
    }

    pub fn get_receive_state(&self) -> ReceiveState {
        self.receive_state
    }

    pub fn get_peer_state(&self) -> PeerState {
        self.peer_state
    }

    pub fn get_failure_reason(&self) -> Option<ResetReason> {
        self.failure_reason
    }

    pub fn get_drain(&mut self) -> Option<&mut Drain> {
        match &mut self.send_state {
            SendState::Open => None,
            SendState::Stopped(drain) | SendState::Aborted(drain) => Some(drain),
        }
    }
}

impl SendState {
    fn apply_event(self, event: EndingEvent, now: Instant) -> Self {
        use EndingEvent::{Aborted, InputLost, PeerLost, StopRequested};
        match (self, event) {
            (Self::Open, StopRequested | Aborted(_) | PeerLost(_)) => {
                Self::Stopped(Drain::new(now))
            }
            (Self::Open, InputLost) => Self::Aborted(Drain::new(now)),
            (Self::Stopped(drain), InputLost) => Self::Aborted(drain),
            _ => self,
        }
    }
}

impl ReceiveState {
    fn apply_event(self, event: EndingEvent) -> Self {
        match (self, event) {
            (Self::Open, EndingEvent::ShutDown) => Self::ShutDown,
            (
                Self::Open | Self::ApplicationAborted,
                EndingEvent::ApplicationLeft { is_orderly: false },
            ) => Self::ApplicationAborted,
            (_, EndingEvent::ApplicationLeft { .. })
            | (Self::ApplicationAborted, EndingEvent::ShutDown) => Self::ApplicationClosed,
            _ => self,
        }
    }

    /// Returns whether nobody reads what the local connection still accepts.
    pub fn has_application_left(self) -> bool {
        matches!(self, Self::ApplicationClosed | Self::ApplicationAborted)
    }

    /// Returns whether a failure of the local connection is known to be no abort.
    pub fn is_close_orderly(self) -> bool {
        matches!(self, Self::ShutDown | Self::ApplicationClosed)
    }
}

impl PeerState {
    fn apply_event(self, event: EndingEvent) -> Self {
        match (self, event) {
            (Self::Complete | Self::Lost, _) => self,
            (_, EndingEvent::PeerCompleted) => Self::Complete,
            (_, EndingEvent::PeerLost(_)) => Self::Lost,
            (Self::Open, EndingEvent::FinalAcknowledgementSent) => Self::AwaitingReceipt,
            (Self::Open | Self::Resetting(_), EndingEvent::ResetDue(reason)) => {
                Self::Resetting(reason)
            }
            (Self::Resetting(_), EndingEvent::Rewound) => Self::Open,
            _ => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EVENTS: [EndingEvent; 13] = [
        EndingEvent::StopRequested,
        EndingEvent::InputLost,
        EndingEvent::Aborted(ResetReason::ConnectionReset),
        EndingEvent::Aborted(ResetReason::MemoryLimit),
        EndingEvent::PeerLost(ResetReason::ResumeTimeout),
        EndingEvent::PeerCompleted,
        EndingEvent::FinalAcknowledgementSent,
        EndingEvent::ResetDue(ResetReason::Completed),
        EndingEvent::ResetDue(ResetReason::ConnectionReset),
        EndingEvent::Rewound,
        EndingEvent::ApplicationLeft { is_orderly: true },
        EndingEvent::ApplicationLeft { is_orderly: false },
        EndingEvent::ShutDown,
    ];

    #[test]
    fn no_order_of_events_reopens_a_direction_or_hides_a_failure() {
        let (now, mut states, mut index) = (Instant::now(), vec![Ending::OPEN], 0);
        while let Some(&before) = states.get(index) {
            index += 1;
            for event in EVENTS {
                let mut after = before;
                after.handle_event(event, now);
                check_transition(before, event, after);
                let mut repeated = after;
                repeated.handle_event(event, now);
                assert_eq!(repeated, after, "{event:?} is not idempotent");
                if !states.contains(&after) {
                    states.push(after);
                }
            }
        }
    }

    fn check_transition(before: Ending, event: EndingEvent, after: Ending) {
        let is_aborted = |ending: Ending| matches!(ending.send_state, SendState::Aborted(_));
        let is_final = matches!(before.peer_state, PeerState::Complete | PeerState::Lost);
        let invariants = [
            before.send_state == SendState::Open || after.send_state != SendState::Open,
            is_aborted(after) == (is_aborted(before) || event == EndingEvent::InputLost),
            !before.receive_state.has_application_left()
                || after.receive_state.has_application_left(),
            !is_final || after.peer_state == before.peer_state,
            before.failure_reason.is_none() || after.failure_reason == before.failure_reason,
            after.failure_reason.is_none() || after.send_state != SendState::Open,
            after.peer_state != PeerState::Lost || after.failure_reason.is_some(),
        ];
        let violated_index = invariants.iter().position(|holds| !holds);
        assert_eq!(violated_index, None, "{before:?} + {event:?} = {after:?}");
    }
}
