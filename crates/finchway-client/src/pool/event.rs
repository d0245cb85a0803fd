//! The pool's inputs and outputs.

use std::{sync::Arc, time::Duration};

use finchway_directory::NetworkView;
use finchway_protocol::{
    frame::CircuitPurpose,
    hop::HopRole,
    identity::Identity,
    onion::Report,
    reason::{ExtendFailure, RefusalReason},
};
use finchway_transport::{CircuitHealth, StreamEvent};

use crate::{
    destination::Destination,
    error::StreamError,
    options::IsolationToken,
    policy::{GuardSample, Outage},
    route::{Hop, Relay, Route},
    settings::PathSettings,
};

pub type StreamId = u64;
pub type CircuitId = u64;

/// Only streams with equal keys share a path.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct IsolationKey {
    pub token: IsolationToken,
    /// The host and the port, with `isolation = "destination"`.
    pub destination: Option<(String, u16)>,
}

pub enum Event {
    /// `is_current` is false for the lists of the previous run.
    View {
        view: Arc<NetworkView>,
        is_current: bool,
    },
    /// While this is true, a download is pending that new streams wait for.
    ListsOutdated(bool),
    /// New streams get new paths. Open streams keep their circuits.
    Reload(PathSettings),
    /// An endpoint has a new address. Its streams keep their circuits, and later ones go to `current`.
    EndpointAddress {
        previous: Arc<Hop>,
        current: Arc<Hop>,
    },
    /// The machine has been suspended since the previous event.
    Suspend,
    Guard(Identity, GuardEvent),
    /// The result of [`Effect::SetOutage`], with the reserve to add.
    NetworkReachable(Identity),
    Circuit(CircuitId, CircuitEvent),
    OpenStream(StreamId, IsolationKey, Destination),
    /// `attach_count` is the number of [`Effect::Attach`] that preceded the event.
    Stream {
        id: StreamId,
        attach_count: u32,
        event: StreamEvent,
    },
}

#[derive(Clone, Copy, Debug)]
pub enum GuardEvent {
    Connected,
    /// The attempt failed or is overdue, and is repeated until it succeeds or is cancelled.
    Down,
    /// The guard has no room for a connection. The attempt is over.
    Refused(RefusalReason),
    Closed {
        is_failure: bool,
    },
}

#[derive(Clone, Copy, Debug)]
pub enum CircuitEvent {
    HopAdded {
        position: usize,
        duration: Duration,
    },
    /// The handshake has exceeded [`BuildOrder::stall_timeout`], and continues.
    HopOverdue {
        position: usize,
    },
    HopFailed {
        position: usize,
        failure: ExtendFailure,
    },
    /// With `is_resume_only`, a hop has admitted the circuit only for streams that are resuming.
    Built {
        is_resume_only: bool,
    },
    Health(CircuitHealth),
    /// The guard or middle whose heartbeat is overdue at the node before it. No later hop can cause this.
    SilentHop(Option<HopRole>),
    /// The shortest round trip to the far end so far, or behind seconds of queue the smoothed one.
    RoundTrip(Duration),
    /// A hop has announced its shutdown in a report that it authenticated.
    Draining {
        position: usize,
    },
    /// The hop has no slot for this former standby, and will close it if it carries more than a standby may.
    ActivationRefused {
        position: usize,
    },
    Closed(Report),
}

#[derive(Debug)]
pub enum Effect {
    /// `is_reconnect` if the guard's previous link has just failed.
    Connect {
        guard: Relay,
        is_reconnect: bool,
        stall_timeout: Duration,
    },
    CancelConnect(Identity),
    /// Starts or cancels the test of the local network.
    SetOutage(Option<Outage>),
    SaveGuards(GuardSample),
    SetCaches(Vec<Identity>),
    RefreshDirectory,
    /// New streams wait for a download, so a failed one is repeated at once.
    CatchUpDirectory,
    /// A dormant client downloads the directory rarely.
    SetDormant(bool),
    Build(BuildOrder),
    /// Cancels the build, or closes the circuit once it has no stream.
    ReleaseCircuit(CircuitId),
    /// Closes the circuit at once, ahead of its queued cells.
    CloseCircuit(CircuitId),
    /// Requests a [`CircuitEvent::RoundTrip`] of a circuit without streams.
    ProbeCircuit(CircuitId),
    SetStandby {
        primary: CircuitId,
        standby: CircuitId,
    },
    Attach(StreamId, CircuitId),
    /// The stream has failed for its application, and is still attached to deliver its reset.
    AbandonStream(StreamId, StreamError),
    /// The pool has forgotten the stream.
    FinishStream(StreamId, Result<(), StreamError>),
}

#[derive(Clone, Debug)]
pub struct BuildOrder {
    pub id: CircuitId,
    pub route: Route,
    /// [`CircuitPurpose::Resume`] is declared only to a hop that has refused.
    pub purpose: CircuitPurpose,
    /// An unused circuit through the route's relays, which the build consumes.
    pub base: Option<CircuitId>,
    /// A capacity query ends at the hop in this role. The hops before it count it as a standby.
    pub query_role: Option<HopRole>,
    pub stall_timeout: Duration,
}
