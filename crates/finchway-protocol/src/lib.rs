//! Frames, cells, handshake, onion layers, credit and stream state, without I/O.

pub mod handshake;
pub mod identity;
