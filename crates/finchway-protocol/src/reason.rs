//! Why a circuit or stream was refused or closed. The `snake_case` names are metric labels.

use serde::{Deserialize, Serialize};
use strum::{Display, IntoStaticStr, VariantArray};

/// Why a relay did not admit a circuit.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    Display,
    IntoStaticStr,
    VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum RefusalReason {
    /// `max_circuits` is reached.
    MaxCircuits,
    /// The progress floor of one more circuit would not fit the uplink.
    Bandwidth,
    /// Low-rate traffic already takes most of the uplink.
    InteractiveLoad,
    Memory,
    Descriptors,
    HandshakeBacklog,
    EventLoopLag,
    /// The requester already holds its share of the remaining capacity.
    PeerShare,
    /// The traffic quota is used up.
    Quota,
    ShuttingDown,
    /// The relay does not serve the requested position for this requester.
    Role,
    /// The handshake is invalid, or uses a key that the relay does not have.
    Handshake,
    /// New connections arrive faster than the relay answers them.
    ConnectionRate,
    /// The exit has as many streams as its line carries.
    Streams,
    /// Like `InteractiveLoad`, but the circuits usually send less, as before the backlog of a fault.
    InteractiveBurst,
    /// The circuits need more than the uplink has delivered, and the relay is measuring it.
    UplinkTest,
}

impl RefusalReason {
    /// Returns whether the same request may succeed within about a second.
    pub fn is_momentary(self) -> bool {
        matches!(
            self,
            Self::HandshakeBacklog
                | Self::EventLoopLag
                | Self::ConnectionRate
                | Self::InteractiveBurst
                | Self::UplinkTest
        )
    }

    /// Returns whether a far end that gives this reason takes no new streams, but still admits resumes.
    pub fn is_draining(self) -> bool {
        matches!(self, Self::ShuttingDown | Self::Quota | Self::Role)
    }
}

/// Why a hop could not extend a circuit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ExtendFailure {
    #[error("the next hop refused the circuit: {0}")]
    Refused(RefusalReason),
    #[error("the next hop is not listed, or the exit policy rejects it")]
    NotPermitted,
    #[error("no process listens at the next hop's address")]
    NotListening,
    #[error("the next hop is unreachable")]
    Unreachable,
    #[error("the node at the next hop's address has another identity")]
    WrongIdentity,
    #[error("the next hop's host name has no address")]
    HostNotFound,
    /// Unlike `Refused`, this concerns the exit that reports it, and not the endpoint.
    #[error("the exit has no room for a link: {0}")]
    ExitFull(RefusalReason),
    /// Like `NotListening`, and the next hop closed its link and its port `elapsed_millis` ago.
    #[error("the next hop has stopped")]
    Stopped { elapsed_millis: u32 },
}

/// Why a circuit was torn down.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    Display,
    IntoStaticStr,
    VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum TeardownReason {
    /// This node no longer needs the circuit.
    Finished,
    /// The neighbour sent a teardown.
    Neighbor,
    /// The link was closed or reset.
    LinkClosed,
    /// Nothing arrived on the link for the heartbeat timeout.
    LinkTimeout,
    ProtocolViolation,
    MemoryLimit,
    /// The hop has no room to count a standby as a full circuit.
    ActivationRefused,
    /// The other end of the circuit did not answer a probe. The failed hop is unknown.
    ProbeTimeout,
}

/// Why a stream was reset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display, IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ResetReason {
    /// The far end has no room for another stream.
    Overloaded,
    /// The exit policy, or the endpoint's client list, rejects the stream.
    NotPermitted,
    HostUnreachable,
    ConnectionRefused,
    ConnectTimeout,
    /// The TCP connection to the application or destination failed.
    ConnectionReset,
    /// The far end does not have the stream, and cannot rule out that it once did.
    UnknownToken,
    /// The stream stayed detached for the whole resume window.
    ResumeTimeout,
    MemoryLimit,
    /// The far end had finished both directions; only its last acknowledgement was lost. From a
    /// client: the application has closed its socket after its FIN, and has refused no byte.
    Completed,
    /// Like `Overloaded`, but the same far end may have room within about a second.
    Busy,
    /// The name does not exist, or has no address.
    HostNotFound,
    /// None of the exit's name servers gave an answer.
    ResolverFailed,
    /// The exit's own host or network does not let the connection out.
    EgressFailed,
    /// No answer, and the exit cannot tell its own firewall from a dead destination.
    EgressTimeout,
    /// Like `MemoryLimit`, at the client.
    ClientMemoryLimit,
    /// A refusal, and the exit cannot tell its own firewall from a closed port.
    EgressRefused,
    /// The destination has only IPv6 addresses, and the exit has no route to them.
    Ipv6Unavailable,
    /// The name has only IPv6 addresses, and the exit's policy rejects that whole family.
    Ipv6NotPermitted,
    /// The exit's `monthly_quota` is used up.
    Quota,
}

impl ResetReason {
    /// Returns whether the reason states that no byte has reached the destination.
    pub fn is_open_failure(self) -> bool {
        matches!(
            self,
            Self::Overloaded
                | Self::NotPermitted
                | Self::HostUnreachable
                | Self::ConnectionRefused
                | Self::ConnectTimeout
                | Self::Busy
                | Self::HostNotFound
        ) || self.is_exit_failure()
    }

    /// Returns whether the exit, not the destination, may have failed, so that another exit may succeed.
    pub fn is_exit_failure(self) -> bool {
        matches!(
            self,
            Self::ResolverFailed
                | Self::EgressFailed
                | Self::EgressTimeout
                | Self::EgressRefused
                | Self::Ipv6Unavailable
                | Self::Ipv6NotPermitted
        )
    }
}
