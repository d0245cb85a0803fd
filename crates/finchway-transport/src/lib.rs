//! The data path that relays, clients and endpoints share.

pub mod tls;
