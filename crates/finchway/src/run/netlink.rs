//! Encodes and sends netlink requests, as netlink(7) describes them.

use std::{io, os::fd::OwnedFd};

use rustix::net::{self, AddressFamily, Protocol, RecvFlags, SocketFlags, SocketType};

const HEADER_BYTES: usize = 16;
const ALIGNMENT: usize = 4;
/// An error repeats its request, and none is longer. The kernel splits a dump to fit.
const MAX_REPLY_BYTES: usize = 8192;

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
    let socket = write_requests(protocol, &requests.concat())?;
    let mut reply = [0; MAX_REPLY_BYTES];
    match net::recv(&socket, &mut reply, RecvFlags::DONTWAIT) {
        Err(rustix::io::Errno::AGAIN) => Ok(()),
        Err(error) => Err(error.into()),
        Ok(_) => decode_result(&reply[HEADER_BYTES..]),
    }
}

/// Returns the payload of each message that answers `request`, which has `NLM_F_DUMP`.
pub fn fetch_dump(protocol: Protocol, request: &[u8]) -> io::Result<Vec<Vec<u8>>> {
    let socket = write_requests(Some(protocol), request)?;
    let (mut reply, mut payloads) = ([0; MAX_REPLY_BYTES], Vec::new());
    loop {
        let length = rustix::io::read(&socket, &mut reply)?;
        let mut rest = &reply[..length];
        while let Some(header) = rest.first_chunk::<HEADER_BYTES>() {
            let length = u32::from_ne_bytes([header[0], header[1], header[2], header[3]]) as usize;
            let payload = &rest[HEADER_BYTES..length];
            match u16::from_ne_bytes([header[4], header[5]]).into() {
                libc::NLMSG_DONE | libc::NLMSG_ERROR => {
                    return decode_result(payload).map(|()| payloads);
                }
                _ => payloads.push(payload.to_vec()),
            }
            rest = &rest[length.next_multiple_of(ALIGNMENT)..];
        }
    }
}

fn write_requests(protocol: Option<Protocol>, bytes: &[u8]) -> io::Result<OwnedFd> {
    let socket = net::socket_with(
        AddressFamily::NETLINK,
        SocketType::RAW,
        SocketFlags::CLOEXEC,
        protocol,
    )?;
    rustix::io::write(&socket, bytes)?;
    Ok(socket)
}

fn decode_result(payload: &[u8]) -> io::Result<()> {
    match i32::from_ne_bytes(
        *payload
            .first_chunk()
            .expect("the payload starts with a code"),
    ) {
        0 => Ok(()),
        code => Err(io::Error::from_raw_os_error(-code)),
    }
}
