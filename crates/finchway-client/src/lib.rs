//! The client's control plane: the proxy, guard links, circuit building, the pool and resume.
//!
//! No stream byte passes through this crate. `proxy` reads an application's request and hands the
//! socket to the data path. From then on one `stream` task keeps the stream attached to a circuit,
//! which it leases from the manager in `circuits`.

mod backoff;
mod circuits;
mod client;
mod destination;
pub mod proxy;
mod settings;
mod status;
mod stream;
mod tasks;

pub use client::{Client, ClientError, ClientServices};
pub use settings::{ClientSettings, EndpointAddress, EndpointError};
pub use status::{CircuitState, CircuitStatus, ClientStatus, GuardState, GuardStatus, HopStatus};
