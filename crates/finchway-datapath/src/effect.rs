//! What an engine asks of its driver, and reports to the control plane.

use std::time::Duration;

use finchway_protocol::{
    frame::CreateRequest,
    hop::HopRole,
    message::{ControlMessage, StreamToken, Target},
    onion::Report,
    reason::TeardownReason,
};

use crate::{
    circuit::monitor::CircuitHealth,
    command::CommandBatch,
    history::Event,
    socket::Socket,
    stream::client_end::StreamUpdate,
    table::{ChannelKey, LinkKey},
};

/// The driver carries effects out in order.
pub enum Effect {
    /// Report the socket's readiness under this index from now on, starting with its present state.
    RegisterSocket(usize, Socket),
    /// Report the socket once it is writable, even if no write has failed.
    RearmSocket(usize, Socket),
    DeregisterSocket(Socket),
    /// Pass `batch` to another engine as [`Command::Batch`](crate::Command::Batch).
    Send {
        worker: usize,
        batch: CommandBatch,
    },
    LinkClosed(LinkKey, TeardownReason),
    /// Answer with `Admit` or `Refuse` before the next write, so that a refusal waits in no queue.
    CircuitRequested {
        link: LinkKey,
        key: ChannelKey,
        request: CreateRequest,
    },
    Circuit(ChannelKey, CircuitUpdate),
    Stream(StreamUpdate),
    RecordHistory(Event),
    FlushHistory,
    /// Return the allocator's free pages to the kernel.
    ReleaseMemory,
}

/// News of a circuit that ends at this node.
pub enum CircuitUpdate {
    Message(ControlMessage),
    /// Answer with `Connect` or `Close`, even if the circuit has closed.
    StreamRequested {
        token: StreamToken,
        target: Target,
        /// The streams and requests before this one left memory for it. The node's load cannot show
        /// that later, because it also counts the requests that have followed.
        has_memory: bool,
    },
    /// The hop at `position` is about to shut down, or has no slot for the standby.
    Draining {
        position: u8,
        reason: finchway_protocol::reason::TeardownReason,
    },
    /// Sent only at a client.
    Health(CircuitHealth),
    /// Sent only at a client: the heartbeat of the guard or, as the guard reports, of the middle is
    /// overdue, or no longer is.
    HopSilent {
        role: HopRole,
        is_silent: bool,
    },
    /// The shortest round trip to the far end so far, or behind seconds of queue the smoothed one.
    RoundTrip(Duration),
    /// The circuit now passes through this node. No update follows.
    Joined,
    /// Precedes the updates of the streams that the teardown detaches.
    Closed(Report),
}
