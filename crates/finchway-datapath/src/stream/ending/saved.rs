//! What an [`Ending`] passes to the process that replaces its own. A drain's timeout starts again.

use std::time::Instant;

use finchway_protocol::reason::ResetReason;
use serde::{Deserialize, Serialize};

use super::{Drain, Ending, PeerState, ReceiveState, SendState};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SavedEnding {
    send_state: SavedSendState,
    receive_state: ReceiveState,
    peer_state: PeerState,
    failure_reason: Option<ResetReason>,
}

#[derive(Debug, Serialize, Deserialize)]
enum SavedSendState {
    Open,
    Stopped,
    Aborted,
}

impl Ending {
    pub fn save_state(self) -> SavedEnding {
        let Self {
            send_state,
            receive_state,
            peer_state,
            failure_reason,
        } = self;
        SavedEnding {
            send_state: match send_state {
                SendState::Open => SavedSendState::Open,
                SendState::Stopped(_) => SavedSendState::Stopped,
                SendState::Aborted(_) => SavedSendState::Aborted,
            },
            receive_state,
            peer_state,
            failure_reason,
        }
    }

    pub fn restore_state(saved: SavedEnding, now: Instant) -> Self {
        Self {
            send_state: match saved.send_state {
                SavedSendState::Open => SendState::Open,
                SavedSendState::Stopped => SendState::Stopped(Drain::new(now)),
                SavedSendState::Aborted => SendState::Aborted(Drain::new(now)),
            },
            receive_state: saved.receive_state,
            peer_state: saved.peer_state,
            failure_reason: saved.failure_reason,
        }
    }
}
