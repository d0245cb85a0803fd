//! Frames as the delay line and the tunnel see them: a virtio header, Ethernet, then IPv4.

use std::net::Ipv4Addr;

use bytes::Buf;

pub const MAX_FRAME_BYTES: usize = 66_000;
/// The kernel reduces this to `net.core.rmem_max` or `wmem_max`.
pub const SOCKET_BUFFER_BYTES: usize = 64 << 20;
/// The low bits of an address number the node. The bits above them change with `change-address`.
pub const NODE_NUMBER_BITS: u32 = 18;

const SOURCE_ADDRESS_OFFSET: usize = 10 + 14 + 12;

/// Returns the source and the destination, or `None` if `frame` is too short.
pub fn read_addresses(frame: &[u8]) -> Option<[Ipv4Addr; 2]> {
    let mut bytes = frame.get(SOURCE_ADDRESS_OFFSET..)?;
    Some([bytes.try_get_u32().ok()?, bytes.try_get_u32().ok()?].map(Ipv4Addr::from_bits))
}

/// The inverse of [`Node::get_address`](crate::scenario::Node::get_address).
pub fn get_node_index(address: Ipv4Addr) -> usize {
    (address.to_bits().wrapping_sub(1) % (1 << NODE_NUMBER_BITS)) as usize
}
