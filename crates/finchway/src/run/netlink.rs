//! Encodes and sends netlink requests, as netlink(7) describes them.

use std::io;

use rustix::net::{self, AddressFamily, Protocol, RecvFlags, SocketFlags, SocketType};

const HEADER_BYTES: usize = 16;
const ALIGNMENT: usize = 4;
/// An error repeats its request, and none is longer.
const MAX_REPLY_BYTES: usize = 4096;

pub fn encode_attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let length = (2 * size_of::<u16>() + value.len()) as u16;
    let mut bytes = [&length.to_ne_bytes(), &kind.to_ne_bytes(), value].concat();
    bytes.resize(bytes.len().next_multiple_of(ALIGNMENT), 0);
    bytes
}

pub fn encode_nested(kind: u16, attributes: &[Vec<u8>]) -> Vec<u8> {
    encode_attribute(kind | libc::NLA_F_NESTED as u16, &attributes.concat())
}

pub fn encode_request(kind: u16, flags: i32, parts: &[Vec<u8>]) -> Vec<u8> {
    let (payload, flags) = (parts.concat(), (flags | libc::NLM_F_REQUEST) as u16);
    let length = (HEADER_BYTES + payload.len()) as u32;
    // The sequence number and the port may be zero.
    [
        &length.to_ne_bytes()[..],
        &kind.to_ne_bytes(),
        &flags.to_ne_bytes(),
        &[0; 8],
        &payload,
    ]
    .concat()
}

/// Returns the first error. The kernel executes `requests` within the write, and answers only failures.
pub fn send_requests(protocol: Option<Protocol>, requests: &[Vec<u8>]) -> io::Result<()> {
    let socket = net::socket_with(
        AddressFamily::NETLINK,
        SocketType::RAW,
        SocketFlags::CLOEXEC,
        protocol,
    )?;
    rustix::io::write(&socket, &requests.concat())?;
    let mut reply = [0; MAX_REPLY_BYTES];
    match net::recv(&socket, &mut reply, RecvFlags::DONTWAIT) {
        Err(rustix::io::Errno::AGAIN) => Ok(()),
        Err(error) => Err(error.into()),
        Ok(_) => {
            let code = reply[HEADER_BYTES..]
                .first_chunk()
                .expect("the buffer is longer");
            Err(io::Error::from_raw_os_error(-i32::from_ne_bytes(*code)))
        }
    }
}
