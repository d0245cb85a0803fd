//! The system calls that take a socket's address, and where their arguments hold it.

use std::{
    ffi::OsStr,
    io::{IoSlice, IoSliceMut},
    os::{fd::RawFd, unix::ffi::OsStrExt},
    path::Path,
};

use nix::{
    errno::Errno,
    sys::uio::{RemoteIoVec, process_vm_readv, process_vm_writev},
    unistd::Pid,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Call {
    Connect,
    SendTo,
    SendMessage,
    SendMessages,
    /// `socketcall`, through which 32-bit x86 programs make the others.
    Multiplexed,
    /// `clone`, which can share descriptors with another process.
    Clone,
}

/// A calling convention of this host's programs.
pub struct Abi {
    /// An `AUDIT_ARCH_` value of `linux/audit.h`.
    pub architecture: u32,
    word_bytes: usize,
    pub calls: &'static [(Call, i64)],
    pub seccomp_number: i64,
    /// Of `socket` and `socketpair`.
    pub socket_numbers: [i64; 2],
    pub setsockopt_number: i64,
}

const fn create_native_abi(architecture: u32) -> Abi {
    Abi {
        architecture,
        word_bytes: size_of::<usize>(),
        seccomp_number: libc::SYS_seccomp,
        socket_numbers: [libc::SYS_socket, libc::SYS_socketpair],
        setsockopt_number: libc::SYS_setsockopt,
        calls: &[
            (Call::Connect, libc::SYS_connect),
            (Call::SendTo, libc::SYS_sendto),
            (Call::SendMessage, libc::SYS_sendmsg),
            (Call::SendMessages, libc::SYS_sendmmsg),
            (Call::Clone, libc::SYS_clone),
        ],
    }
}

/// For the little-endian architectures that `seccompiler` supports.
pub const ABIS: &[Abi] = cfg_select! {
    target_arch = "x86_64" => { &[
        create_native_abi(0xc000_003e),
        Abi {
            architecture: 0x4000_0003,
            seccomp_number: 354,
            socket_numbers: [359, 360],
            setsockopt_number: 366,
            word_bytes: 4,
            calls: &[
                (Call::Connect, 362),
                (Call::SendTo, 369),
                (Call::SendMessage, 370),
                (Call::SendMessages, 345),
                (Call::Multiplexed, 102),
                (Call::Clone, 120),
            ],
        },
    ] }
    target_arch = "aarch64" => { &[
        create_native_abi(0xc000_00b7),
        Abi {
            architecture: 0x4000_0028,
            seccomp_number: 383,
            socket_numbers: [281, 288],
            setsockopt_number: 294,
            word_bytes: 4,
            calls: &[
                (Call::Connect, 283),
                (Call::SendTo, 290),
                (Call::SendMessage, 296),
                (Call::SendMessages, 374),
                (Call::Clone, 120),
            ],
        },
    ] }
    target_arch = "riscv64" => { &[create_native_abi(0xc000_00f3)] }
    _ => { &[] }
};

/// The numbers of `linux/net.h`, and each call's count of arguments.
pub const MULTIPLEXED_CALLS: [(Call, u32, usize); 4] = [
    (Call::Connect, 3, 3),
    (Call::SendTo, 11, 6),
    (Call::SendMessage, 16, 3),
    (Call::SendMessages, 20, 4),
];

/// Those of `socket` and `socketpair`.
pub const MULTIPLEXED_SOCKET_NUMBERS: [u32; 2] = [1, 8];

/// The size of `struct msghdr` in both word sizes. `struct mmsghdr` has one more word.
const MESSAGE_HEADER_WORDS: usize = 7;
/// The default of `net.core.optmem_max`.
const MAX_CONTROL_BYTES: usize = 128 << 10;
/// The kernel's `MAX_RW_COUNT`.
const MAX_TRANSFER_BYTES: usize = 0x7fff_f000;

/// A blocked call.
pub enum Operation {
    Socket {
        descriptor: RawFd,
        call: SocketCall,
    },
    /// A new process is to share the caller's table of descriptors.
    ShareDescriptors,
}

pub enum SocketCall {
    /// Has a copy of the `sockaddr`.
    Connect(Vec<u8>),
    Send(SendCall),
}

pub struct SendCall {
    pub memory: CallerMemory,
    call: Call,
    arguments: Vec<usize>,
}

impl SendCall {
    pub fn get_flags(&self) -> i32 {
        self.arguments[if self.call == Call::SendMessage { 2 } else { 3 }] as i32
    }

    /// Returns the count of messages of a `sendmmsg`, and `None` for the other calls.
    pub fn get_batch_length(&self) -> Option<usize> {
        let count = (self.arguments[2] as u32).min(libc::UIO_MAXIOV as u32);
        (self.call == Call::SendMessages).then_some(count as usize)
    }

    pub fn read_message(&self, index: usize) -> Result<MessageHeader, Errno> {
        let (memory, arguments) = (self.memory, &self.arguments);
        let (name, vectors, control) = if self.call == Call::SendTo {
            (
                [arguments[4], arguments[5]],
                arguments[1..3].to_vec(),
                Vec::new(),
            )
        } else {
            let words = memory.read_words(self.locate_header(index), MESSAGE_HEADER_WORDS)?;
            if words[3] > libc::UIO_MAXIOV as usize {
                return Err(Errno::EMSGSIZE);
            } else if words[5] > MAX_CONTROL_BYTES {
                return Err(Errno::ENOBUFS);
            }
            let vectors = memory.read_words(words[2], 2 * words[3])?;
            (
                [words[0], words[1]],
                vectors,
                memory.read_bytes(words[4], words[5])?,
            )
        };
        let buffers = (vectors.as_chunks().0.iter()).map(|&[base, len]| RemoteIoVec { base, len });
        Ok(MessageHeader {
            memory,
            address: memory.read_address(name[0], if name[0] == 0 { 0 } else { name[1] })?,
            buffers: buffers.collect(),
            control,
        })
    }

    /// Writes `msg_len` of the message at `index` of a `sendmmsg`.
    pub fn store_length(&self, index: usize, length: usize) -> Result<(), Errno> {
        let bytes = (length as u32).to_ne_bytes();
        let target = [RemoteIoVec {
            base: (self.locate_header(index))
                .wrapping_add(MESSAGE_HEADER_WORDS * self.memory.word_bytes),
            len: bytes.len(),
        }];
        process_vm_writev(self.memory.thread_id, &[IoSlice::new(&bytes)], &target).map(drop)
    }

    fn locate_header(&self, index: usize) -> usize {
        self.arguments[1].wrapping_add(index * (MESSAGE_HEADER_WORDS + 1) * self.memory.word_bytes)
    }
}

/// A copy of a `msghdr`, whose data stays in the caller's memory.
pub struct MessageHeader {
    memory: CallerMemory,
    /// A `sockaddr`, or empty.
    pub address: Vec<u8>,
    buffers: Vec<RemoteIoVec>,
    pub control: Vec<u8>,
}

impl MessageHeader {
    pub fn count_bytes(&self) -> usize {
        let lengths = self.buffers.iter().map(|buffer| buffer.len);
        lengths
            .fold(0, usize::saturating_add)
            .min(MAX_TRANSFER_BYTES)
    }

    pub fn read_data(&self, mut offset: usize, length: usize) -> Result<Vec<u8>, Errno> {
        let remainder = self.buffers.iter().map(|buffer| {
            let skipped_bytes = offset.min(buffer.len);
            offset -= skipped_bytes;
            RemoteIoVec {
                base: buffer.base.wrapping_add(skipped_bytes),
                len: buffer.len - skipped_bytes,
            }
        });
        self.memory.gather_bytes(&Vec::from_iter(remainder), length)
    }
}

/// Returns `None` for other families, and for an abstract name, which is local to its namespace.
pub fn parse_socket_path(address: &[u8]) -> Option<&Path> {
    let name = address.strip_prefix(&(libc::AF_UNIX as libc::sa_family_t).to_ne_bytes())?;
    let path = name.split(|&byte| byte == 0).next()?;
    (!path.is_empty()).then(|| Path::new(OsStr::from_bytes(path)))
}

pub fn read_operation(request: &libc::seccomp_notif) -> Result<Operation, Errno> {
    let data = &request.data;
    let abi = (ABIS.iter().find(|abi| abi.architecture == data.arch)).ok_or(Errno::ENOSYS)?;
    let mut calls = abi.calls.iter();
    let (call, _) =
        (calls.find(|(_, number)| *number == i64::from(data.nr))).ok_or(Errno::ENOSYS)?;
    let memory = CallerMemory {
        thread_id: Pid::from_raw(request.pid as i32),
        word_bytes: abi.word_bytes,
    };
    let arguments = (data.args).map(|value| memory.decode_word(&value.to_le_bytes()));
    memory.read_operation(*call, &arguments)
}

#[derive(Clone, Copy)]
pub struct CallerMemory {
    thread_id: Pid,
    pub word_bytes: usize,
}

impl CallerMemory {
    fn read_operation(&self, call: Call, arguments: &[usize]) -> Result<Operation, Errno> {
        let call = match call {
            Call::Connect => SocketCall::Connect(self.read_address(arguments[1], arguments[2])?),
            Call::SendTo | Call::SendMessage | Call::SendMessages => SocketCall::Send(SendCall {
                memory: *self,
                call,
                arguments: arguments.to_vec(),
            }),
            Call::Clone => return Ok(Operation::ShareDescriptors),
            Call::Multiplexed => {
                let mut calls = MULTIPLEXED_CALLS.into_iter();
                let entry = calls.find(|(_, number, _)| *number as usize == arguments[0]);
                let (call, _, argument_count) = entry.ok_or(Errno::ENOSYS)?;
                return self.read_operation(call, &self.read_words(arguments[1], argument_count)?);
            }
        };
        let descriptor = arguments[0] as RawFd;
        Ok(Operation::Socket { descriptor, call })
    }

    fn read_address(&self, pointer: usize, length: usize) -> Result<Vec<u8>, Errno> {
        let length = size_of::<libc::sockaddr_storage>().min(length as u32 as usize);
        self.read_bytes(pointer, length)
    }

    fn read_words(&self, pointer: usize, word_count: usize) -> Result<Vec<usize>, Errno> {
        let bytes = self.read_bytes(pointer, word_count * self.word_bytes)?;
        let words = bytes.chunks(self.word_bytes);
        Ok(words.map(|word| self.decode_word(word)).collect())
    }

    pub fn decode_word(&self, bytes: &[u8]) -> usize {
        let bytes = bytes[..self.word_bytes].iter().rev();
        bytes.fold(0, |word, &byte| word << 8 | usize::from(byte))
    }

    fn read_bytes(&self, base: usize, length: usize) -> Result<Vec<u8>, Errno> {
        self.gather_bytes(&[RemoteIoVec { base, len: length }], length)
    }

    /// Returns the first `length` bytes of `source`.
    fn gather_bytes(&self, source: &[RemoteIoVec], length: usize) -> Result<Vec<u8>, Errno> {
        let mut bytes = vec![0; length];
        let read_length =
            process_vm_readv(self.thread_id, &mut [IoSliceMut::new(&mut bytes)], source)?;
        (read_length == length)
            .then_some(bytes)
            .ok_or(Errno::EFAULT)
    }
}
