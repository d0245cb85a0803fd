#![doc = include_str!("../README.md")]
//!
//! # Structure
//!
//! The data path moves every stream byte. In this crate, `client` has the API, `pool` keeps each
//! stream on a working circuit, and `policy` chooses the routes. The last two are free of I/O;
//! `driver` runs them.

mod backoff;
mod client;
#[doc(hidden)]
pub mod descriptors;
mod destination;
mod driver;
mod error;
mod event;
mod failure;
mod guard_file;
mod hidden;
mod options;
mod policy;
mod pool;
mod random;
mod route;
mod routing;
mod services;
mod settings;
mod status;
mod stream_lifecycle;
mod target;
mod tasks;

pub use client::{ClientCore, ClientError, DataStream, DatagramFlow, SocketHandover, SocketStream};
pub use error::StreamError;
pub use event::ClientEvent;
pub use failure::{FailureKind, StreamFailure};
// The types of other crates that the API needs, so that a program has one dependency.
pub use finchway_config::ConfigError;
pub use finchway_directory::{
    AuthorityAddress, DirectoryError,
    hidden::{ClientPublicKey, KeyName, ServiceKey, ServiceName},
};
pub use finchway_protocol::{
    handshake::{OnionKey, OnionPublicKey},
    identity::Identity,
    message::HopAddress,
};
pub use finchway_storage::{DataDirectory, StorageError};
pub use finchway_transport::access::{
    AccessError, AccessSettings, Bridge, IntermediaryStatus, UpstreamProxy,
};
pub use hidden::{Service, ServiceError, ServiceOptions, ServiceStatus};
pub use options::{IsolationToken, NameAccess, StreamOptions};
pub use pool::StreamId;
pub use settings::{ClientSettings, EndpointAddress, EndpointError, Isolation, PathSettings};
pub use status::{
    CircuitState, CircuitStatus, ClientStatus, ErrorStatus, GuardState, GuardStatus, HopStatus,
    StreamHop, StreamStatus,
};
pub use target::{TargetError, canonicalize_host};
