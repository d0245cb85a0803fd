//! The error of every stream and lookup.

use std::{io, sync::Arc};

use finchway_protocol::hop::HopRole;

use crate::{error::StreamError, target::TargetError};

/// Why a stream did not open or was reset, or why a lookup failed. No message names a destination.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StreamFailure {
    /// The request has not left the client.
    #[error(transparent)]
    Target(#[from] TargetError),
    #[error("{description}")]
    Stream {
        cause: StreamError,
        description: String,
    },
    #[error("the exit sent no usable answer")]
    InvalidAnswer,
    #[error(transparent)]
    Io(Arc<io::Error>),
}

/// The classes of failure that proxy protocols distinguish.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureKind {
    /// No relay has capacity, no path exists, or the client itself has failed.
    NoCircuit,
    /// The exit policy, or the endpoint's `authorized_clients`, rejects the request.
    NotPermitted,
    /// The host was not found or is unreachable.
    HostUnreachable,
    ConnectionRefused,
    Timeout,
}

impl StreamFailure {
    pub fn get_kind(&self) -> FailureKind {
        match self {
            Self::Target(TargetError::ZeroPort) => FailureKind::NotPermitted,
            Self::Target(_) => FailureKind::HostUnreachable,
            Self::Stream { cause, .. } => classify_error(*cause),
            Self::InvalidAnswer | Self::Io(_) => FailureKind::NoCircuit,
        }
    }
}

impl From<io::Error> for StreamFailure {
    fn from(error: io::Error) -> Self {
        Self::Io(Arc::new(error))
    }
}

fn classify_error(error: StreamError) -> FailureKind {
    use StreamError as Error;

    match error {
        Error::ExitPolicy
        | Error::DatagramPolicy
        | Error::NotAuthorized
        | Error::ServiceNotAuthorized => FailureKind::NotPermitted,
        Error::HostNotFound
        | Error::HostUnreachable
        | Error::ResolverFailed
        | Error::EgressFailed
        | Error::UnknownEndpoint
        | Error::InvalidServiceName
        | Error::ServiceNotFound
        | Error::ServiceStopped
        | Error::EndpointNotFound
        | Error::EndpointIdentity
        | Error::Unreachable {
            role: HopRole::Endpoint | HopRole::Gateway,
        } => FailureKind::HostUnreachable,
        Error::ConnectionRefused | Error::ConnectionReset | Error::EndpointStopped => {
            FailureKind::ConnectionRefused
        }
        Error::Timeout => FailureKind::Timeout,
        _ => FailureKind::NoCircuit,
    }
}
