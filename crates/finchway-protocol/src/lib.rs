//! Frames, cells, handshake, onion layers, credit and stream state.
//!
//! Nothing here performs I/O or reads the clock. `docs/protocol.md` specifies the wire format.

pub mod cell;
pub mod credit;
mod error;
pub mod extension;
pub mod frame;
pub mod handshake;
pub mod hop;
pub mod identity;
pub mod liveness;
pub mod message;
pub mod onion;
pub mod prefetch;
pub mod probe;
pub mod random;
pub mod reason;
pub mod service;
pub mod stream;
mod wire;

pub use error::ProtocolError;
