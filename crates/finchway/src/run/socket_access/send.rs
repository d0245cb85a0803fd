//! A send on behalf of a caller, with copies of its data and of the descriptors that it passes.

use std::{
    io::{self, IoSlice, IoSliceMut},
    os::fd::{AsRawFd, OwnedFd, RawFd},
};

use nix::{
    errno::Errno,
    sys::uio::{RemoteIoVec, process_vm_readv, process_vm_writev},
};
use socket2::{MsgHdr, SockRef};

use super::system_call::SendCall;

/// A longer send on a stream is short, and a longer datagram exceeds any socket's buffer.
const MAX_SEND_BYTES: usize = 16 << 20;

pub struct CopiedMessage {
    data: Vec<u8>,
    control: Vec<u8>,
    _descriptors: Vec<OwnedFd>,
}

impl CopiedMessage {
    pub fn read(
        call: &SendCall,
        duplicate_descriptor: impl Fn(RawFd) -> io::Result<OwnedFd>,
    ) -> io::Result<Self> {
        let (memory, buffers) = (call.memory, &call.message.buffers);
        let length = (buffers.iter()).fold(0, |sum: usize, buffer| sum.saturating_add(buffer.len));
        let mut data = vec![0; length.min(MAX_SEND_BYTES)];
        if process_vm_readv(memory.thread_id, &mut [IoSliceMut::new(&mut data)], buffers)?
            < data.len()
        {
            return Err(Errno::EFAULT.into());
        }
        let (mut input, header_bytes) = (&call.message.control[..], memory.word_bytes + 8);
        let (mut control, mut descriptors) = (Vec::new(), Vec::new());
        while input.len() >= header_bytes {
            let length = memory.decode_word(input);
            let mut payload = input
                .get(header_bytes..length)
                .ok_or(Errno::EINVAL)?
                .to_vec();
            let kind = &input[memory.word_bytes..header_bytes];
            let is_kind =
                |number: i32| *kind == [libc::SOL_SOCKET, number].map(i32::to_ne_bytes).concat();
            let words = payload.as_chunks_mut().0;
            if is_kind(libc::SCM_RIGHTS) {
                for word in words {
                    let descriptor = duplicate_descriptor(i32::from_ne_bytes(*word))?;
                    *word = descriptor.as_raw_fd().to_ne_bytes();
                    descriptors.push(descriptor);
                }
            } else if is_kind(libc::SCM_CREDENTIALS) && !words.is_empty() {
                // The kernel accepts no other process ID.
                words[0] = std::process::id().to_ne_bytes();
            }
            control.extend((size_of::<libc::cmsghdr>() + payload.len()).to_ne_bytes());
            control.extend([kind, &payload].concat());
            control.resize(control.len().next_multiple_of(size_of::<usize>()), 0);
            input = input
                .get(length.next_multiple_of(memory.word_bytes)..)
                .unwrap_or_default();
        }
        Ok(Self {
            data,
            control,
            _descriptors: descriptors,
        })
    }

    /// Returns the count of sent bytes. `address` is a `sockaddr`, or empty.
    #[allow(unsafe_code)]
    pub fn send(&self, socket: &OwnedFd, address: &[u8], flags: i32) -> io::Result<usize> {
        let buffers = [IoSlice::new(&self.data)];
        // SAFETY: `address` is no longer than the storage.
        let (_, address) = unsafe {
            socket2::SockAddr::try_init(|storage, length| {
                std::ptr::copy_nonoverlapping(address.as_ptr(), storage.cast(), address.len());
                *length = address.len() as _;
                Ok(())
            })
        }?;
        let header = MsgHdr::new().with_addr(&address).with_buffers(&buffers);
        SockRef::from(socket).sendmsg(
            &header.with_control(&self.control),
            flags & !libc::MSG_ZEROCOPY,
        )
    }
}

/// Returns the call's result.
pub fn store_length(call: &SendCall, length: usize) -> io::Result<usize> {
    let Some(base) = call.length_pointer else {
        return Ok(length);
    };
    let bytes = (length as u32).to_ne_bytes();
    let target = [RemoteIoVec {
        base,
        len: bytes.len(),
    }];
    process_vm_writev(call.memory.thread_id, &[IoSlice::new(&bytes)], &target)?;
    Ok(1)
}
