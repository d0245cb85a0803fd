//! The client's control plane: the proxy, guards, paths, circuits and failover.
//!
//! No stream byte passes through this crate. `proxy` reads an application's request and hands the
//! socket to the data path. `pool` then keeps the stream on a working circuit, along the routes that
//! `policy` chooses. Both are free of I/O; `driver` runs them.

mod backoff;
mod client;
mod destination;
mod driver;
mod error;
mod guard_file;
mod policy;
mod pool;
pub mod proxy;
mod random;
mod route;
mod services;
mod settings;
mod status;
mod tasks;

pub use client::{Client, ClientError};
pub use destination::NameAccess;
pub use services::ClientServices;
pub use settings::{ClientSettings, EndpointAddress, EndpointError, Isolation, PathSettings};
pub use status::{
    CircuitState, CircuitStatus, ClientStatus, ErrorStatus, GuardState, GuardStatus, HopStatus,
};
