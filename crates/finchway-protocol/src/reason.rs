//! Why a circuit or stream was refused or closed. The `snake_case` names are metric labels.
//!
//! A node can act on a reason that a later release has added, because its code shows its class.
//! Testing networks store reasons by the index of their variant, so new variants go last.

use serde::{Deserialize, Serialize};
use strum::{Display, FromRepr, IntoStaticStr, VariantArray};

use crate::wire::{DecodeError, OutputFull, Wire, define_code_enum, read_postcard, write_postcard};

define_code_enum! {
    /// Why a relay did not admit a circuit. The code is odd if the reason [is momentary](Self::is_momentary).
    #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
    #[derive(Serialize, Deserialize, Display, IntoStaticStr)]
    #[serde(rename_all = "snake_case")]
    #[strum(serialize_all = "snake_case")]
    pub enum RefusalReason {
        /// `max_circuits` is reached.
        MaxCircuits = 0,
        /// The progress floor of one more circuit would not fit the uplink.
        Bandwidth = 2,
        /// Low-rate traffic already takes most of the uplink.
        InteractiveLoad = 4,
        Memory = 6,
        Descriptors = 8,
        HandshakeBacklog = 1,
        EventLoopLag = 3,
        /// The requester already holds its share of the remaining capacity.
        PeerShare = 10,
        /// The traffic quota is used up.
        Quota = 12,
        ShuttingDown = 14,
        /// The relay does not serve the requested position for this requester.
        Role = 16,
        /// The handshake is invalid, or uses a key that the relay does not have.
        Handshake = 18,
        /// New connections arrive faster than the relay answers them.
        ConnectionRate = 5,
        /// The exit has as many streams as its line carries.
        Streams = 20,
        /// Like `InteractiveLoad`, but the circuits usually send less, as before the backlog of a fault.
        InteractiveBurst = 7,
        /// The circuits need more than the uplink has delivered, and the relay is measuring it.
        UplinkTest = 9,
        /// The relay does not know the circuit's purpose.
        Unsupported = 22,
        /// Circuits start faster than a loaded uplink can make room for them.
        CircuitRate = 11,
    }
}

impl RefusalReason {
    /// Returns whether the same request may succeed within about a second.
    pub fn is_momentary(self) -> bool {
        u8::from(self) % 2 == 1
    }

    /// Returns whether this refusal is momentary, and does not apply to a circuit that is declared a resume.
    pub fn defers_only_new_users(self) -> bool {
        matches!(self, Self::UplinkTest | Self::CircuitRate)
    }

    /// Returns whether a far end that gives this reason takes no new streams, but still admits resumes.
    pub fn is_draining(self) -> bool {
        matches!(self, Self::ShuttingDown | Self::Quota | Self::Role)
    }
}

/// Why a hop could not extend a circuit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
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

/// A code and a number, so that a client can read a failure that it does not know.
impl Wire<'_> for ExtendFailure {
    fn write_to(&self, output: &mut &mut [u8]) -> Result<(), OutputFull> {
        let (code, value): (u8, u32) = match *self {
            Self::Refused(reason) => (0, u8::from(reason).into()),
            Self::NotPermitted => (1, 0),
            Self::NotListening => (2, 0),
            Self::Unreachable => (3, 0),
            Self::WrongIdentity => (4, 0),
            Self::HostNotFound => (5, 0),
            Self::ExitFull(reason) => (6, u8::from(reason).into()),
            Self::Stopped { elapsed_millis } => (7, elapsed_millis),
        };
        write_postcard(&(code, value), output)
    }

    /// An unknown code counts as `Unreachable`, which claims the least about the next hop.
    fn read_from(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let (code, value): (u8, u32) = read_postcard(input)?;
        let reason = u8::try_from(value).map_err(|_| DecodeError::Malformed);
        Ok(match code {
            0 => Self::Refused(reason?.into()),
            1 => Self::NotPermitted,
            2 => Self::NotListening,
            4 => Self::WrongIdentity,
            5 => Self::HostNotFound,
            6 => Self::ExitFull(reason?.into()),
            7 => Self::Stopped {
                elapsed_millis: value,
            },
            _ => Self::Unreachable,
        })
    }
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
    FromRepr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub enum TeardownReason {
    /// This node no longer needs the circuit.
    Finished = 0,
    /// The neighbour sent a teardown.
    Neighbor = 1,
    /// The link was closed or reset.
    LinkClosed = 2,
    /// Nothing arrived on the link for the heartbeat timeout.
    LinkTimeout = 3,
    ProtocolViolation = 4,
    MemoryLimit = 5,
    /// The hop has no room to count a standby as a full circuit.
    ActivationRefused = 6,
    /// The other end of the circuit did not answer a probe. The failed hop is unknown.
    ProbeTimeout = 7,
    /// The hop ends its process at its `shutdown_timeout`, and with it the streams that end there.
    Stopped = 8,
    /// A code that this release does not define. No node sends this one.
    Unknown = 255,
}

/// Why a stream was reset.
///
/// Codes from 64 up are [open failures](Self::is_open_failure). From 128 up, another exit may succeed.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    Display,
    IntoStaticStr,
    VariantArray,
    FromRepr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub enum ResetReason {
    /// The far end has no room for another stream.
    Overloaded = 129,
    /// The exit policy, or the endpoint's client list, rejects the stream.
    NotPermitted = 128,
    HostUnreachable = 64,
    ConnectionRefused = 65,
    ConnectTimeout = 66,
    /// The TCP connection to the application or destination failed.
    ConnectionReset = 0,
    /// The far end does not have the stream, and cannot rule out that it once did.
    UnknownToken = 1,
    /// The stream stayed detached for the whole resume window.
    ResumeTimeout = 2,
    MemoryLimit = 3,
    /// The far end had finished both directions; only its last acknowledgement was lost. From a
    /// client: the application has closed its socket after its FIN, and has refused no byte.
    Completed = 4,
    /// Like `Overloaded`, but the same far end may have room within about a second.
    Busy = 68,
    /// The name does not exist, or has no address.
    HostNotFound = 67,
    /// None of the exit's name servers gave an answer.
    ResolverFailed = 130,
    /// The exit's own host or network does not let the connection out.
    EgressFailed = 131,
    /// No answer, and the exit cannot tell its own firewall from a dead destination.
    EgressTimeout = 132,
    /// Like `MemoryLimit`, at the client.
    ClientMemoryLimit = 5,
    /// A refusal, and the exit cannot tell its own firewall from a closed port.
    EgressRefused = 133,
    /// The destination has only IPv6 addresses, and the exit has no route to them.
    Ipv6Unavailable = 134,
    /// The name has only IPv6 addresses, and the exit's policy rejects that whole family.
    Ipv6NotPermitted = 135,
    /// The exit's `monthly_quota` is used up.
    Quota = 6,
}

const FIRST_OPEN_FAILURE_CODE: u8 = 64;
const FIRST_EXIT_REJECTION_CODE: u8 = 128;

impl Wire<'_> for ResetReason {
    fn write_to(&self, output: &mut &mut [u8]) -> Result<(), OutputFull> {
        (*self as u8).write_to(output)
    }

    /// An unknown code counts as the first reason of its range.
    fn read_from(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let code = u8::read_from(input)?;
        Ok(Self::from_repr(code).unwrap_or(match code {
            ..FIRST_OPEN_FAILURE_CODE => Self::ConnectionReset,
            FIRST_OPEN_FAILURE_CODE..FIRST_EXIT_REJECTION_CODE => Self::HostUnreachable,
            FIRST_EXIT_REJECTION_CODE.. => Self::NotPermitted,
        }))
    }
}

impl ResetReason {
    /// Returns whether the reason states that no byte has reached the destination.
    pub fn is_open_failure(self) -> bool {
        self as u8 >= FIRST_OPEN_FAILURE_CODE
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
