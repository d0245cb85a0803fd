//! What the control plane, or another engine, asks of an engine.
//!
//! A command for a link, circuit or stream that has closed does nothing.

use std::{net::IpAddr, sync::Arc, time::Duration};

use finchway_protocol::{
    ProtocolError,
    frame::Demand,
    handshake::{HandshakeReply, HopKeys},
    identity::Identity,
    message::{ControlMessage, MoveRequest, OpenRequest, StreamId, StreamToken, Target},
    onion::{CircuitToken, Onion, SealedReport},
    reason::{RefusalReason, ResetReason, TeardownReason},
};
use finchway_scheduler::priority::{CircuitLoad, ClientShare};

use crate::{
    circuit::{cell_queue::CellBatch, deadline_sender::DeadlineUpdate},
    history::ChannelName,
    memory::Permit,
    socket::Pacing,
    stream::{io::StreamIo, state::StreamState, token_scope::TokenScope},
    table::{Address, ChannelKey, LinkKey},
};

pub enum Command {
    Link(LinkKey, LinkCommand),
    Circuit(ChannelKey, CircuitCommand),
    /// Any engine accepts this, and passes it to the one that owns the stream.
    Stream(StreamToken, StreamCommand),
    /// Goes to the engine that [`Shared::reserve_stream`](crate::Shared::reserve_stream) names.
    CreateStream(NewStream),
    /// Tells the client of every accepted circuit that this node is about to shut down.
    AnnounceShutdown,
    /// Resets a client's streams. Each closes once its far end has confirmed that.
    ResetStreams,
    /// Closes the streams that a far end keeps only while it has room.
    CloseExpendableStreams,
    CountRefusal(RefusalReason),
    /// From another engine's [`Effect::Send`](crate::Effect::Send).
    Batch(CommandBatch),
}

pub enum LinkCommand {
    /// Sends padding, with the priority of a long download, for this long.
    SendPadding(Duration),
    /// Closes the link once it has had no circuit for this long.
    SetIdleTimeout(Duration),
    Close,
}

pub enum CircuitCommand {
    /// Gives a requested circuit its share of the node's capacity.
    Admit(Permit),
    /// Completes the handshake of an admitted circuit.
    Accept(HandshakeReply, Onion),
    Refuse(RefusalReason),
    /// Adds a layer to a client's circuit.
    AddHop(Identity, HopKeys),
    /// Makes this node the far end of an unused circuit that it has built, with these keys to a client.
    BecomeFarEnd(HopKeys, TokenScope),
    /// Sends `reply` to the client of `inbound`, and from then on forwards cells between the two.
    Join {
        inbound: Address,
        reply: HandshakeReply,
    },
    /// At a gateway: accepts this client's circuit with `reply`, and joins it to a service's.
    JoinListener {
        listener: Address,
        reply: HandshakeReply,
    },
    SendMessage(ControlMessage),
    /// Names another circuit of this client to the same far end, which then reports stalls over it.
    SetStandby(Address),
    /// Marks or demotes a client's circuit whenever it exceeds these shares.
    LimitLowRateLoad(Box<[CircuitLoad]>),
    /// Measures the round trip of a client's finished circuit.
    Probe,
    /// Lets the circuit close once it has been without a stream for a few seconds.
    Release,
    Close(TeardownReason),
}

pub enum StreamCommand {
    /// Opens or resumes a client's stream. `attach_count` rises with each request.
    Attach { circuit: Address, attach_count: u32 },
    /// Answers [`CircuitUpdate::StreamRequested`](crate::CircuitUpdate::StreamRequested).
    Connect {
        io: Arc<dyn StreamIo>,
        /// Only a socket can be paced.
        pacing: Pacing,
        permit: Permit,
        /// What the target's name has resolved to, if the client may learn that.
        resolved_address: Option<IpAddr>,
    },
    /// The readiness of a [`StreamIo`] without a socket has changed.
    Wake,
    /// Writes a client's success reply now, instead of when the stream opens.
    ReplyEarly,
    /// Resets the stream once its socket has taken what was received.
    Fail(ResetReason),
    /// Like `Fail`, and a client keeps the stream until its far end has confirmed the reset.
    Abandon,
    /// The application has gone, and a proxy still writes its last bytes to the socket. The far end
    /// sends no more, and starts its drain timeout.
    StopReceiving {
        /// The application has closed its socket, and has not aborted.
        is_orderly: bool,
    },
    /// Like [`Command::ResetStreams`], for one stream of a far end.
    ShutDown,
    /// Like [`Command::CloseExpendableStreams`], for one stream.
    CloseIfExpendable,
    /// Resets the stream at once.
    Close(ResetReason),
}

/// An application's connection, which becomes a detached stream to `target`.
pub struct NewStream {
    /// Names the stream in commands and effects. Never sent to a peer.
    pub locator: StreamToken,
    pub io: Arc<dyn StreamIo>,
    pub target: Target,
    /// Stream bytes that have already been read from `io`.
    pub early_data: Vec<u8>,
    /// Written to `io` when the stream first opens, before any stream byte. `None` means that the
    /// application already takes the stream for open, so its input is delivered even if it has aborted.
    pub success_reply: Option<Vec<u8>>,
}

/// Commands between two engines, which the driver delivers in order.
pub struct CommandBatch(pub(crate) Vec<WorkerCommand>);

/// Work for the engine that owns a channel or stream, which may be the sender itself.
pub(crate) enum WorkerCommand {
    /// Cells for the channel's queue, from the circuit's other channel.
    Forward {
        key: ChannelKey,
        batch: CellBatch,
        demand: Demand,
    },
    /// The circuit's other channel has written bytes that this channel had received.
    Drained {
        key: ChannelKey,
        byte_count: usize,
        /// The expected time until that channel's next write, if it is bulk.
        next_wait: Option<Duration>,
    },
    /// The second half of [`CircuitCommand::Join`]. `outbound` is `None` if that channel has closed.
    Join {
        key: ChannelKey,
        outbound: Option<(Address, ChannelName)>,
        /// `None` at a gateway, whose listening circuit has had its last message.
        reply: Option<HandshakeReply>,
    },
    /// At a guard, the outbound channel counts toward its client's share like the inbound one.
    AssignClient(ChannelKey, ClientShare),
    /// At a guard, the client has activated the standby of this outbound channel.
    SendActivation(ChannelKey),
    /// Passes a deactivation on to the next hop.
    SendDeactivation(ChannelKey),
    /// Asks the next hop to admit a deactivated circuit for a new stream.
    SendReadmission(ChannelKey),
    /// This many of the channel's queued bytes exceed the window of the other channel.
    Expedite(ChannelKey, usize),
    /// The circuit's other channel has closed.
    TearDown {
        key: ChannelKey,
        reason: TeardownReason,
        report: Option<SealedReport>,
    },
    /// A later hop has announced its shutdown.
    Draining {
        key: ChannelKey,
        report: SealedReport,
    },
    /// A stream that has arrived at the channel has found its open invalid.
    Violation(ChannelKey, ProtocolError),
    /// Answers an open that found no stream to resume.
    Reset {
        key: ChannelKey,
        id: StreamId,
        reason: ResetReason,
    },
    /// The circuit's other channel has been demoted.
    Demote(ChannelKey),
    /// The channel's circuit has been marked by its client.
    MarkExcess(ChannelKey),
    /// Like `Demote`, without telling the next hop.
    DemoteExcess(ChannelKey),
    /// A heartbeat is overdue on or behind the circuit's other channel.
    Stall(ChannelKey),
    /// The link of the circuit's other channel is about to time out, or no longer is.
    TimeoutWarning {
        key: ChannelKey,
        is_active: bool,
    },
    /// A link on or behind the circuit's other channel is silent, or no longer is.
    Deadline(ChannelKey, DeadlineUpdate),
    /// The heartbeat of the circuit's link toward the far end is overdue, or no longer is.
    NextHopSilent {
        key: ChannelKey,
        is_silent: bool,
    },
    Failover(ChannelKey, FailoverCommand),
    Stream(StreamToken, Box<StreamAction>),
    /// A stream moves to the engine of the channel that it attaches to.
    Transfer {
        stream: Box<StreamState>,
        channel: ChannelKey,
        arrival: Arrival,
    },
}

/// What a circuit and its standby tell each other.
pub(crate) enum FailoverCommand {
    /// To a client's standby: the circuit that it stands by for.
    Protect(CircuitToken, Address),
    /// To a far end's standby.
    RequestMove(MoveRequest),
    /// From a client's standby, which has received that request.
    HandleMoveRequest(MoveRequest),
    /// To a client's standby, which answers `MarkSlow` if its round trip is shorter.
    Compare {
        round_trip: Duration,
        primary: Address,
    },
    /// The answer to `Compare` if that standby has closed.
    ForgetStandby(Address),
    /// From a client's standby, which has answered behind its last stale cell.
    MarkStandbyVerified,
    /// The heartbeat of this circuit's guard or middle has become overdue.
    HandleSilentHop,
    MarkSlow {
        standby_round_trip: Duration,
    },
}

/// Work that follows a stream from engine to engine.
pub(crate) enum StreamAction {
    Command(StreamCommand),
    /// The client asks to continue the stream on the circuit at this address.
    Resume(Address, IncomingOpen),
}

/// What a stream does once it has reached the engine of its new channel.
pub(crate) enum Arrival {
    SendOpen,
    ConfirmOpen(Box<IncomingOpen>),
}

/// An `Open` or `Reopen` that a far end has received.
pub(crate) struct IncomingOpen {
    pub id: StreamId,
    pub request: OpenRequest,
    /// The identifier that the stream had on this circuit before, if it returns to it.
    pub previous_id: Option<StreamId>,
}
