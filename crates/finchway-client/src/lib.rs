//! A Finchway client as an asynchronous library. It opens no listener and sets no allocator.
//!
//! ```no_run
//! use finchway_client::{ClientCore, StreamOptions};
//! use tokio::io::{AsyncReadExt, AsyncWriteExt};
//!
//! async fn fetch_page(client: &ClientCore) -> Result<String, Box<dyn std::error::Error>> {
//!     client.wait_until_ready().await;
//!     let mut stream = client.connect("example.org", 80, &StreamOptions::default()).await?;
//!     stream.write_all(b"GET / HTTP/1.0\r\nHost: example.org\r\n\r\n").await?;
//!     let mut response = String::new();
//!     stream.read_to_string(&mut response).await?;
//!     Ok(response)
//! }
//! ```
//!
//! The data path moves every stream byte. In this crate, `client` has the API, `pool` keeps each
//! stream on a working circuit, and `policy` chooses the routes. The last two are free of I/O;
//! `driver` runs them.

mod backoff;
mod client;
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
mod target;
mod tasks;

pub use client::{ClientCore, ClientError, DataStream, SocketHandover, SocketStream};
pub use error::StreamError;
pub use event::ClientEvent;
pub use failure::{FailureKind, StreamFailure};
pub use hidden::{Service, ServiceError, ServiceOptions, ServiceStatus};
pub use options::{IsolationToken, NameAccess, StreamOptions};
pub use pool::StreamId;
pub use settings::{ClientSettings, EndpointAddress, EndpointError, Isolation, PathSettings};
pub use status::{
    CircuitState, CircuitStatus, ClientStatus, ErrorStatus, GuardState, GuardStatus, HopStatus,
};
pub use target::{TargetError, canonicalize_host};
