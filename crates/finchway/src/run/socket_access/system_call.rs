//! The system calls that take a socket's address, and where their arguments hold it.

use std::{
    ffi::OsStr,
    io::IoSliceMut,
    os::{fd::RawFd, unix::ffi::OsStrExt},
    path::Path,
};

use nix::{
    errno::Errno,
    sys::uio::{RemoteIoVec, process_vm_readv},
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
}

/// A calling convention of this host's programs.
pub struct Abi {
    /// An `AUDIT_ARCH_` value of `linux/audit.h`.
    pub architecture: u32,
    word_bytes: usize,
    pub calls: &'static [(Call, i64)],
    pub seccomp_number: i64,
}

const fn create_native_abi(architecture: u32) -> Abi {
    Abi {
        architecture,
        word_bytes: size_of::<usize>(),
        seccomp_number: libc::SYS_seccomp,
        calls: &[
            (Call::Connect, libc::SYS_connect),
            (Call::SendTo, libc::SYS_sendto),
            (Call::SendMessage, libc::SYS_sendmsg),
            (Call::SendMessages, libc::SYS_sendmmsg),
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
            word_bytes: 4,
            calls: &[
                (Call::Connect, 362),
                (Call::SendTo, 369),
                (Call::SendMessage, 370),
                (Call::SendMessages, 345),
                (Call::Multiplexed, 102),
            ],
        },
    ] }
    target_arch = "aarch64" => { &[
        create_native_abi(0xc000_00b7),
        Abi {
            architecture: 0x4000_0028,
            seccomp_number: 383,
            word_bytes: 4,
            calls: &[
                (Call::Connect, 283),
                (Call::SendTo, 290),
                (Call::SendMessage, 296),
                (Call::SendMessages, 374),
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

/// The size of `struct mmsghdr` in both word sizes.
const MESSAGE_HEADER_WORDS: usize = 8;

/// A blocked call, with copies of its `sockaddr` arguments.
pub enum Operation {
    Connect { descriptor: RawFd, address: Vec<u8> },
    Send { addresses: Vec<Vec<u8>> },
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

struct CallerMemory {
    thread_id: Pid,
    word_bytes: usize,
}

impl CallerMemory {
    fn read_operation(&self, call: Call, arguments: &[usize]) -> Result<Operation, Errno> {
        let read_headers = |word_count| {
            let words = self.read_words(arguments[1], word_count)?;
            let headers = words.chunks(MESSAGE_HEADER_WORDS);
            self.read_send(headers.map(|words| (words[0], words[1])))
        };
        match call {
            Call::Connect => Ok(Operation::Connect {
                descriptor: arguments[0] as RawFd,
                address: self.read_address(arguments[1], arguments[2])?,
            }),
            Call::SendTo => self.read_send([(arguments[4], arguments[5])].into_iter()),
            Call::SendMessage => read_headers(2),
            Call::SendMessages => {
                let message_count = (arguments[2] as u32).min(libc::UIO_MAXIOV as u32);
                read_headers(message_count as usize * MESSAGE_HEADER_WORDS)
            }
            Call::Multiplexed => {
                let mut calls = MULTIPLEXED_CALLS.into_iter();
                let entry = calls.find(|(_, number, _)| *number as usize == arguments[0]);
                let (call, _, argument_count) = entry.ok_or(Errno::ENOSYS)?;
                self.read_operation(call, &self.read_words(arguments[1], argument_count)?)
            }
        }
    }

    /// `names` has the pointer and the length of each message's address.
    fn read_send(&self, names: impl Iterator<Item = (usize, usize)>) -> Result<Operation, Errno> {
        let addresses = (names.filter(|(pointer, _)| *pointer != 0))
            .map(|(pointer, length)| self.read_address(pointer, length));
        Ok(Operation::Send {
            addresses: addresses.collect::<Result<_, _>>()?,
        })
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

    fn decode_word(&self, bytes: &[u8]) -> usize {
        let bytes = bytes[..self.word_bytes].iter().rev();
        bytes.fold(0, |word, &byte| word << 8 | usize::from(byte))
    }

    fn read_bytes(&self, base: usize, length: usize) -> Result<Vec<u8>, Errno> {
        let mut bytes = vec![0; length];
        let source = [RemoteIoVec { base, len: length }];
        let read_length =
            process_vm_readv(self.thread_id, &mut [IoSliceMut::new(&mut bytes)], &source)?;
        (read_length == length)
            .then_some(bytes)
            .ok_or(Errno::EFAULT)
    }
}
