//! The proxy for applications: SOCKS4, SOCKS4a, SOCKS5, HTTP CONNECT and plain HTTP on one port.
//! Also the socket on which `finchway run` hands connections over, and Tor's control protocol.
//!
//! It reads each request, and then uses only the public API of `finchway-client`.

mod association;
mod control;
mod handover;
mod http;
mod lookup;
mod outcomes;
mod plain_http;
mod proxy;
mod request;
mod router;
mod server;
mod socks4;
mod socks5;
mod tasks;

use finchway_client::descriptors;

#[cfg(feature = "fuzzing")]
pub use self::plain_http::fuzzing::scan_http_body;
pub use self::{
    association::QUIC_PORT,
    control::ControlServer,
    handover::{
        FlowMessage, FlowSocket, Handover, HandoverAddress, HandoverConnection, HandoverKind,
        HandoverServer,
    },
    outcomes::{OUTCOME_COMMAND, UNKNOWN_STREAM_REPLY},
    proxy::Proxy,
    request::{CONNECT_USERNAME, PRIVATE_PASSWORD_SUFFIX, read_request},
};
