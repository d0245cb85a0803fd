//! Runs real relays and endpoints on loopback, against correct and misbehaving peers.

mod admission;
mod datagrams;
mod endpoint;
mod extensions;
mod floods;
mod life_cycle;
mod misbehaviour;
mod routing;
mod stores;
mod support;
