//! Tests by topic. They are inside the crate, because a lying server needs the wire format.

mod fixture;
mod network;
