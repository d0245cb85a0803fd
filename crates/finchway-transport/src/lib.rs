//! The data path that relays, clients and endpoints share.
//!
//! Worker threads own the sockets and move every cell. The control plane, which is asynchronous
//! code on other threads, drives them through the handles that [`DataPath`] leads to.

pub mod connection_refusal;
pub mod frame_stream;
mod handle;
pub mod history;
pub mod listener;
mod memory;
mod metrics;
mod prefetch;
pub mod receive_buffer;
mod shared;
mod stream_registry;
mod table;
pub mod tcp_info;
pub mod tcp_socket;
pub mod tls;
mod tls_session;
mod worker;
mod write_gate;

pub use handle::{
    BuildError, Circuit, CircuitAcceptor, CircuitEvent, DataPath, DataPathSettings, DataPathStatus,
    Link, Load, MAX_STREAMS_PER_CIRCUIT, Pacing, PendingStream, Permit, Stream, StreamEvent,
};
pub use memory::{CIRCUIT_STATE_BYTES, LINK_STATE_BYTES, STREAM_STATE_BYTES};
pub use write_gate::{PACKET_HEADER_BYTES, Uplink};
