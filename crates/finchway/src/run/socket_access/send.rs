//! A send on behalf of a caller, with copies of its data and of the descriptors that it passes.

#![allow(unsafe_code)]

use std::{
    io, mem,
    os::fd::{AsRawFd, OwnedFd, RawFd},
    process,
};

use nix::errno::Errno;
use rustix::process::{getegid, geteuid};
use socket2::{SockRef, Type};

use super::{
    blocking_call::{BlockingCall, ERESTARTSYS},
    system_call::{CallerMemory, MessageHeader},
};

/// Bounds the bytes that are copied in vain for a full socket.
const STREAM_CHUNK_BYTES: usize = 256 << 10;
/// More than the kernel can allocate for one datagram.
const MAX_DATAGRAM_BYTES: usize = 16 << 20;

/// After these, a send returns its count. They consume no error of the socket.
const PARTIAL_SEND_ERRORS: [i32; 7] = [
    libc::EAGAIN,
    libc::EINTR,
    ERESTARTSYS,
    libc::EPIPE,
    libc::EFAULT,
    libc::ENOMEM,
    libc::ENOBUFS,
];

/// Control messages in the supervisor's layout.
#[derive(Default)]
pub struct ControlMessages {
    bytes: Vec<u8>,
    /// `bytes` has their numbers.
    descriptors: Vec<OwnedFd>,
}

impl ControlMessages {
    /// `input` has the caller's layout. This thread must have the caller's identity.
    pub fn translate(
        memory: CallerMemory,
        mut input: &[u8],
        duplicate_descriptor: impl Fn(RawFd) -> io::Result<OwnedFd>,
    ) -> io::Result<Self> {
        let mut output = Self::default();
        // struct cmsghdr: a length, a level and a type.
        let header_bytes = memory.word_bytes + 2 * size_of::<i32>();
        while input.len() >= header_bytes {
            let length = memory.decode_word(input);
            let mut payload = (input.get(header_bytes..length).ok_or(Errno::EINVAL)?).to_vec();
            let kind = &input[memory.word_bytes..header_bytes];
            let is_kind =
                |number| *kind == [libc::SOL_SOCKET, number].map(i32::to_ne_bytes).concat();
            if is_kind(libc::SCM_RIGHTS) {
                for word in payload.as_chunks_mut().0 {
                    let descriptor = duplicate_descriptor(i32::from_ne_bytes(*word))?;
                    *word = descriptor.as_raw_fd().to_ne_bytes();
                    output.descriptors.push(descriptor);
                }
            } else if is_kind(libc::SCM_CREDENTIALS) {
                // The kernel accepts no other process ID. Only root can name another user.
                let ids = [process::id(), geteuid().as_raw(), getegid().as_raw()];
                let replaced_count = if geteuid().is_root() { 1 } else { ids.len() };
                for (word, id) in payload
                    .as_chunks_mut()
                    .0
                    .iter_mut()
                    .zip(&ids[..replaced_count])
                {
                    *word = id.to_ne_bytes();
                }
            }
            let bytes = &mut output.bytes;
            bytes.extend((size_of::<libc::cmsghdr>() + payload.len()).to_ne_bytes());
            bytes.extend([kind, &payload].concat());
            bytes.resize(bytes.len().next_multiple_of(size_of::<usize>()), 0);
            input = (input.get(length.next_multiple_of(memory.word_bytes)..)).unwrap_or_default();
        }
        Ok(output)
    }
}

/// Returns the count of sent bytes. `message.address` must be checked already.
pub fn send_message(
    call: &BlockingCall,
    message: &MessageHeader,
    control: &ControlMessages,
    flags: i32,
) -> io::Result<usize> {
    let total_bytes = message.count_bytes();
    let chunk_bytes = match SockRef::from(call.socket).r#type()? {
        Type::STREAM => STREAM_CHUNK_BYTES,
        _ if total_bytes > MAX_DATAGRAM_BYTES => return Err(Errno::EMSGSIZE.into()),
        _ => total_bytes,
    };
    // Also returns whether the socket has taken only a part of the chunk.
    let send_chunk = |offset: usize| {
        let data = message.read_data(offset, chunk_bytes.min(total_bytes - offset))?;
        // The kernel must not keep a reference to `data`.
        let mut flags = (flags | libc::MSG_NOSIGNAL) & !libc::MSG_ZEROCOPY;
        let mut slice = libc::iovec {
            iov_base: data.as_ptr().cast_mut().cast(),
            iov_len: data.len(),
        };
        // SAFETY: The structure holds only integers and raw pointers.
        let mut header: libc::msghdr = unsafe { mem::zeroed() };
        (header.msg_iov, header.msg_iovlen) = (&mut slice, 1);
        if offset > 0 {
            flags &= !libc::MSG_FASTOPEN;
        } else {
            header.msg_control = control.bytes.as_ptr().cast_mut().cast();
            header.msg_controllen = control.bytes.len() as _;
            if !message.address.is_empty() {
                header.msg_name = message.address.as_ptr().cast_mut().cast();
                header.msg_namelen = message.address.len() as _;
            }
        }
        if offset + data.len() < total_bytes {
            flags &= !libc::MSG_OOB;
        }
        // SAFETY: The kernel only reads the buffers of `header`, which outlive the call.
        let count =
            call.execute(|| unsafe { libc::sendmsg(call.socket.as_raw_fd(), &header, flags) })?;
        io::Result::Ok((count, count < data.len()))
    };
    let (mut sent_bytes, mut is_short) = send_chunk(0)?;
    while sent_bytes < total_bytes {
        // A program may take a short count for a full buffer, so a signal ends only a wait.
        let interruption = match is_short {
            true if flags & libc::MSG_DONTWAIT != 0
                || SockRef::from(call.socket).nonblocking()? =>
            {
                break;
            }
            true => call.check_interruption(),
            false => Ok(()),
        };
        match interruption.and_then(|()| send_chunk(sent_bytes)) {
            Ok(result) => (sent_bytes, is_short) = (sent_bytes + result.0, result.1),
            Err(error) if PARTIAL_SEND_ERRORS.contains(&error.raw_os_error().unwrap_or(0)) => break,
            // The socket reports its error only once. Its reader would otherwise get an end of file.
            Err(error) => return Err(error),
        }
    }
    Ok(sent_bytes)
}
