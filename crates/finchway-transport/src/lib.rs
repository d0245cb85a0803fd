//! The data path that relays, clients and endpoints share.

pub mod tls;

pub mod tcp_info;
pub mod write_gate;
