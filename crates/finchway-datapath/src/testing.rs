//! Support for tests and fuzz targets.

#[cfg(test)]
pub(crate) mod memory_socket;

pub use crate::{egress::WriteGate, ingress::receive_buffer::ReceiveBuffer};
