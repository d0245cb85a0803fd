//! Streams: byte sequences between a client and a far end, which outlive their circuits.

pub(crate) mod attachment;
pub(crate) mod client_end;
pub(crate) mod connection;
mod drain;
pub(crate) mod ending;
pub(crate) mod far_end;
pub(crate) mod io;
pub(crate) mod registry;
pub(crate) mod state;
pub(crate) mod token_scope;
pub(crate) mod traffic;
