//! What a client reports to its subscribers.

use crate::{error::StreamError, pool::StreamId};

/// Unlike the client's status and log, events name destinations. Show them only to the client's owner.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum ClientEvent {
    /// The result of [`ClientCore::is_ready`](crate::ClientCore::is_ready) has changed.
    ReadinessChanged { is_ready: bool },
    /// The first event of a stream. A lookup is a stream with port 0.
    StreamRequested {
        id: StreamId,
        host: String,
        port: u16,
    },
    /// The exit or endpoint has connected to the destination.
    StreamOpened { id: StreamId },
    /// The stream has resumed on another circuit.
    StreamMoved { id: StreamId },
    /// The last event of a stream.
    StreamEnded {
        id: StreamId,
        result: Result<(), StreamError>,
    },
}
