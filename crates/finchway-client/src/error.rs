//! Why a stream did not open, or was reset. No message names a destination.

use finchway_protocol::{
    hop::HopRole,
    reason::{RefusalReason, ResetReason},
};

fn describe_candidates(role: HopRole) -> &'static str {
    match role {
        HopRole::Guard => "every guard",
        HopRole::Middle | HopRole::Detour => "every usable middle",
        HopRole::Exit => "every usable exit",
        HopRole::Endpoint => "the endpoint",
        HopRole::ThirdHop => "every usable third hop",
        HopRole::Gateway => "every gateway of the service",
        HopRole::GatewayOrStore => "every store of the service's descriptor",
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamError {
    #[error("the client has no directory")]
    NoDirectory,
    #[error(
        "the directory lists no guard that `excluded_relays`, `reachable_ports` and `bridges` allow"
    )]
    NoGuard,
    #[error("the directory lists no exit, or none that `exits` and `excluded_relays` allow")]
    NoExit,
    #[error("no exit policy allows the destination")]
    ExitPolicy,
    #[error("no exit's datagram_policy allows UDP to the destination")]
    DatagramPolicy,
    #[error(
        "an allowed guard, middle or exit is missing, or no three differ in family and subnet and \
         share an IP version"
    )]
    NoPath,
    #[error("no guard is reachable; the local network may be down")]
    Offline,
    #[error("the client was suspended before the request was answered")]
    Suspended,
    #[error("the client is shutting down")]
    ShuttingDown,
    #[error("{} refuses new circuits: {reason}", describe_candidates(*.role))]
    Refused {
        role: HopRole,
        reason: RefusalReason,
    },
    #[error("{} is unreachable", describe_candidates(*.role))]
    Unreachable { role: HopRole },
    #[error("the stream's exit has stopped")]
    ExitStopped,
    #[error("the exit or endpoint has no room for another stream")]
    FarEndFull,
    #[error("name resolution failed at every exit that was tried")]
    ResolverFailed,
    #[error("no exit that was tried can reach the destination's network or port")]
    EgressFailed,
    #[error(
        "host not found: the name ends in .finch and is not listed in `endpoints`, or the request \
         needs a SOCKS5 password that ends in +private, or `finchway run --allow-name`"
    )]
    UnknownEndpoint,
    #[error(
        "connection refused at the endpoint's address; either the endpoint is not running, or a \
         NAT router or firewall does not forward its port"
    )]
    EndpointStopped,
    #[error("the stream's endpoint has stopped")]
    EndpointShutDown,
    #[error("the node at the endpoint's address does not have the `identity` in `endpoints`")]
    EndpointIdentity,
    #[error("the host name in the endpoint's `address` was not found")]
    EndpointNotFound,
    #[error("the endpoint's authorized_clients does not list this client")]
    NotAuthorized,
    #[error("host not found: the hidden service's name has a typing error")]
    InvalidServiceName,
    #[error("host not found: no hidden service with that name is published")]
    ServiceNotFound,
    #[error(
        "the hidden service is private, and this client has no key that it lists, or the request \
         needs a SOCKS5 password that ends in +private, or `finchway run --allow-name`"
    )]
    ServiceNotAuthorized,
    #[error("the hidden service is not running, or cannot reach its gateways")]
    ServiceStopped,
    #[error("the hidden service has restarted, or has moved to another host")]
    ServiceRestarted,
    #[error("the hidden service has no room for another stream")]
    ServiceFull,
    #[error("too few of the network's relays support hidden services")]
    ServicesUnsupported,
    #[error("the authorities have not yet determined today's stores for hidden services")]
    NoStores,
    #[error(
        "the relays that store the hidden service's descriptor have just restarted, and do not \
         know yet whether it is published"
    )]
    StoresCatchingUp,
    #[error("the directory lists too few allowed middles for the route of a hidden service")]
    NoServicePath,
    #[error("host not found")]
    HostNotFound,
    #[error("host unreachable")]
    HostUnreachable,
    #[error("connection refused by the destination")]
    ConnectionRefused,
    #[error("the connection was reset by the application or the destination")]
    ConnectionReset,
    #[error("the connection to the destination timed out")]
    Timeout,
    #[error("this client has reached its max_queue_memory")]
    ClientMemoryLimit,
    #[error("this client's uplink or bandwidth_rate is too slow for so many new circuits")]
    UplinkFull,
    #[error("the exit or endpoint has reached its memory limit")]
    MemoryLimit,
    #[error("the exit or endpoint no longer has the stream after a restart, suspend or outage")]
    Expired,
    #[error("the stream's exit has used up its monthly_quota")]
    ExitQuota,
}

impl StreamError {
    pub fn from_reset(reason: ResetReason, is_endpoint: bool) -> Self {
        match reason {
            ResetReason::NotPermitted if is_endpoint => Self::NotAuthorized,
            ResetReason::NotPermitted | ResetReason::Ipv6NotPermitted => Self::ExitPolicy,
            ResetReason::Overloaded | ResetReason::Busy => Self::FarEndFull,
            ResetReason::ResolverFailed => Self::ResolverFailed,
            ResetReason::EgressFailed | ResetReason::Ipv6Unavailable => Self::EgressFailed,
            ResetReason::HostNotFound => Self::HostNotFound,
            ResetReason::HostUnreachable => Self::HostUnreachable,
            ResetReason::ConnectionRefused | ResetReason::EgressRefused => Self::ConnectionRefused,
            ResetReason::ConnectTimeout | ResetReason::EgressTimeout => Self::Timeout,
            ResetReason::ConnectionReset | ResetReason::Completed => Self::ConnectionReset,
            ResetReason::ClientMemoryLimit => Self::ClientMemoryLimit,
            ResetReason::MemoryLimit => Self::MemoryLimit,
            ResetReason::UnknownToken | ResetReason::ResumeTimeout => Self::Expired,
            ResetReason::Quota => Self::ExitQuota,
        }
    }

    pub fn from_service_reset(reason: ResetReason) -> Self {
        match reason {
            ResetReason::NotPermitted => Self::ServiceNotAuthorized,
            ResetReason::Overloaded | ResetReason::Busy => Self::ServiceFull,
            reason => Self::from_reset(reason, true),
        }
    }

    /// Returns whether every relay for a role is full, and will not have room in a moment.
    pub fn is_lack_of_capacity(self) -> bool {
        use RefusalReason::{Handshake, Role, ShuttingDown};

        let Self::Refused { role, reason } = self else {
            return false;
        };
        match reason {
            Handshake | Role => false,
            // The next list may name another relay, but nothing replaces an endpoint.
            ShuttingDown => role == HopRole::Endpoint,
            _ => !reason.is_momentary(),
        }
    }

    /// Returns whether this is a refusal after which the exit may still resume the stream.
    pub(crate) fn extends_resume_timeout(self) -> bool {
        use RefusalReason::{Handshake, Quota, Role, ShuttingDown};

        let Self::Refused { role, reason } = self else {
            return false;
        };
        !role.is_far_end() || !matches!(reason, Handshake | Quota | Role | ShuttingDown)
    }

    /// Returns whether the process that had the stream no longer runs, or has revoked it.
    pub fn proves_absence(self) -> bool {
        matches!(
            self,
            Self::ExitStopped
                | Self::EndpointStopped
                | Self::EndpointIdentity
                | Self::ServiceStopped
                | Self::ServiceRestarted
                | Self::ServiceNotAuthorized
        )
    }

    /// Returns whether a direct connection would have failed in the same way.
    pub fn is_from_destination(self) -> bool {
        matches!(
            self,
            Self::HostNotFound
                | Self::HostUnreachable
                | Self::ConnectionRefused
                | Self::ConnectionReset
                | Self::Timeout
        )
    }
}
