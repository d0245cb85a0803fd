//! The seccomp filter that blocks calls for the supervisor, and the descriptor that reports them.
//!
//! `seccompiler` has neither notifications nor filters for two architectures.

#![allow(unsafe_code)]

use std::{
    io,
    mem::{self, offset_of},
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
};

use libc::{seccomp_data, seccomp_notif, sock_filter};
use nix::errno::Errno;
use rustix::event::{PollFd, PollFlags, poll};

use super::system_call::{ABIS, Call, MULTIPLEXED_CALLS, MULTIPLEXED_SOCKET_NUMBERS};

const UNSUPPORTED_ACTION: u32 = libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32;

/// Marks the calls of the x32 ABI, which distributions disable.
const X32_CALL_BIT: u32 = 0x4000_0000;

/// From `linux/seccomp.h`.
const SYNCHRONOUS_WAKE_UP_FLAG: u64 = 1;

/// From `linux/net.h`. The other bits of a socket's type are flags.
const SOCKET_TYPE_MASK: u32 = 0xf;

/// How the filter keeps datagrams from the host's sockets.
#[derive(Clone, Copy, PartialEq, Eq)]
enum DatagramPolicy {
    /// The supervisor gets each send that can have an address.
    SuperviseSends,
    /// Before Linux 5.19, a signal could repeat a send that the supervisor has executed.
    DenySockets,
}

pub enum Verdict {
    /// The kernel executes the call, and reads its arguments again.
    Continue,
    /// The call returns this value.
    Executed(usize),
}

pub struct CallListener(pub OwnedFd);

impl CallListener {
    /// Installs the filter on the calling thread.
    pub fn install_filter() -> Result<Self, Errno> {
        let flag = libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
        let result = match install_program(DatagramPolicy::SuperviseSends, flag) {
            Err(Errno::EINVAL) => install_program(DatagramPolicy::DenySockets, 0),
            result => result,
        };
        let descriptor = result? as i32;
        // SAFETY: The call has returned a new descriptor, and the request takes its flags by value.
        unsafe {
            // Since Linux 6.6, the caller and the supervisor then stay on one core.
            libc::ioctl(
                descriptor,
                libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS,
                SYNCHRONOUS_WAKE_UP_FLAG,
            );
            Ok(Self(OwnedFd::from_raw_fd(descriptor)))
        }
    }

    /// Returns `None` once no process has the filter.
    pub fn receive_request(&self) -> Option<seccomp_notif> {
        loop {
            let mut entries = [PollFd::new(&self.0, PollFlags::IN)];
            let _ = poll(&mut entries, None);
            if entries[0].revents().contains(PollFlags::HUP) {
                return None;
            }
            // SAFETY: The structure holds only integers, and is what the request writes.
            unsafe {
                let mut request: seccomp_notif = mem::zeroed();
                // It fails if a signal has interrupted the call meanwhile.
                if libc::ioctl(
                    self.0.as_raw_fd(),
                    libc::SECCOMP_IOCTL_NOTIF_RECV,
                    &mut request,
                ) == 0
                {
                    return Some(request);
                }
            }
        }
    }

    /// Returns whether the caller still waits, so that its thread ID has not been reused.
    pub fn is_pending(&self, request: &seccomp_notif) -> bool {
        // SAFETY: The request reads this integer.
        unsafe {
            libc::ioctl(
                self.0.as_raw_fd(),
                libc::SECCOMP_IOCTL_NOTIF_ID_VALID,
                &request.id,
            ) == 0
        }
    }

    /// Returns once no signal can make the caller discard the answer, and so repeat an executed call.
    ///
    /// Until Linux 6.18, that happens if the answer overtakes a signal which has ended the caller's
    /// first wait. A request to add a descriptor ends that wait, and the next one is only killable.
    /// The descriptor's number exceeds every limit, so the caller gets none.
    pub fn block_interruption(&self, request: &seccomp_notif) {
        let addition = libc::seccomp_notif_addfd {
            id: request.id,
            flags: libc::SECCOMP_ADDFD_FLAG_SETFD as u32,
            srcfd: self.0.as_raw_fd() as u32,
            newfd: i32::MAX as u32,
            newfd_flags: 0,
        };
        // SAFETY: The request reads this structure.
        unsafe {
            libc::ioctl(
                self.0.as_raw_fd(),
                libc::SECCOMP_IOCTL_NOTIF_ADDFD,
                &addition,
            )
        };
    }

    pub fn answer_request(&self, request: &seccomp_notif, verdict: io::Result<Verdict>) {
        let (value, error, flags) = match verdict {
            Ok(Verdict::Continue) => (0, 0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
            Ok(Verdict::Executed(value)) => (value as i64, 0, 0),
            Err(error) => (0, -error.raw_os_error().unwrap_or(libc::EACCES), 0),
        };
        let response = libc::seccomp_notif_resp {
            id: request.id,
            val: value,
            error,
            flags,
        };
        // SAFETY: The request reads this structure. It fails only if the caller has gone.
        unsafe {
            libc::ioctl(
                self.0.as_raw_fd(),
                libc::SECCOMP_IOCTL_NOTIF_SEND,
                &response,
            )
        };
    }
}

/// Returns the number of the listener's descriptor.
fn install_program(policy: DatagramPolicy, flags: libc::c_ulong) -> Result<libc::c_long, Errno> {
    let mut instructions = create_program(policy);
    let program = libc::sock_fprog {
        len: instructions.len() as u16,
        filter: instructions.as_mut_ptr(),
    };
    let flags = flags | libc::SECCOMP_FILTER_FLAG_NEW_LISTENER;
    // SAFETY: `program` points to `instructions`, which the kernel copies.
    Errno::result(unsafe {
        libc::syscall(
            libc::SYS_seccomp,
            libc::SECCOMP_SET_MODE_FILTER,
            flags,
            &program,
        )
    })
}

fn create_program(policy: DatagramPolicy) -> Vec<sock_filter> {
    let mut program = vec![load_word(offset_of!(seccomp_data, arch))];
    for abi in ABIS {
        let mut body = vec![load_word(offset_of!(seccomp_data, nr))];
        let denial = [return_action(UNSUPPORTED_ACTION)];
        body.extend(branch_on(libc::BPF_JSET, X32_CALL_BIT, &denial));
        let mut add_rule = |number: i64, action: &[sock_filter]| {
            body.extend(branch_on(libc::BPF_JEQ, number as u32, action));
        };
        // A ring connects and sends without a system call. The number is the same in every ABI.
        add_rule(libc::SYS_io_uring_setup, &denial);
        add_rule(abi.seccomp_number, &deny_listener());
        match policy {
            DatagramPolicy::SuperviseSends => {
                // Its flags are in memory. Libraries then call `clone`.
                add_rule(libc::SYS_clone3, &denial);
                add_rule(abi.setsockopt_number, &deny_zero_copy());
            }
            DatagramPolicy::DenySockets => {
                for number in abi.socket_numbers {
                    add_rule(number, &deny_datagram_socket());
                }
            }
        }
        for &(call, number) in abi.calls {
            add_rule(number, &select_action(call, policy));
        }
        body.push(return_action(libc::SECCOMP_RET_ALLOW));
        program.extend(branch_on(libc::BPF_JEQ, abi.architecture, &body));
    }
    program.push(return_action(UNSUPPORTED_ACTION));
    program
}

/// The kernel refuses a second listener only while the supervisor runs. That listener would get the calls.
fn deny_listener() -> Vec<sock_filter> {
    let flag = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER as u32;
    require_argument(1, libc::BPF_JSET, flag, &return_error(libc::EBUSY))
}

/// The supervisor sends a copy of the data, so the program would get no report of its completion.
fn deny_zero_copy() -> Vec<sock_filter> {
    let denial = return_error(libc::ENOPROTOOPT);
    let option_rule = require_argument(2, libc::BPF_JEQ, libc::SO_ZEROCOPY as u32, &denial);
    require_argument(1, libc::BPF_JEQ, libc::SOL_SOCKET as u32, &option_rule)
}

/// The sends of the other types ignore an address, or reject it.
fn deny_datagram_socket() -> Vec<sock_filter> {
    let mask = create_instruction(libc::BPF_ALU | libc::BPF_AND, SOCKET_TYPE_MASK);
    let mut type_rule = vec![load_argument(1), mask];
    for kind in [libc::SOCK_STREAM, libc::SOCK_SEQPACKET] {
        let allow = [return_action(libc::SECCOMP_RET_ALLOW)];
        type_rule.extend(branch_on(libc::BPF_JEQ, kind as u32, &allow));
    }
    type_rule.extend(return_error(libc::EACCES));
    require_argument(0, libc::BPF_JEQ, libc::AF_UNIX as u32, &type_rule)
}

/// Executes `body` if `comparison` of the argument at `index` with `value` holds, or allows the call.
fn require_argument(
    index: usize,
    comparison: u32,
    value: u32,
    body: &[sock_filter],
) -> Vec<sock_filter> {
    let allow = [return_action(libc::SECCOMP_RET_ALLOW)];
    [
        &[load_argument(index)],
        &branch_on(comparison, value, body)[..],
        &allow,
    ]
    .concat()
}

fn return_error(code: i32) -> [sock_filter; 1] {
    [return_action(libc::SECCOMP_RET_ERRNO | code as u32)]
}

fn load_argument(index: usize) -> sock_filter {
    load_word(offset_of!(seccomp_data, args) + index * size_of::<u64>())
}

fn select_action(call: Call, policy: DatagramPolicy) -> Vec<sock_filter> {
    let notify = [return_action(libc::SECCOMP_RET_USER_NOTIF)];
    let allow = [return_action(libc::SECCOMP_RET_ALLOW)];
    let is_supervised = |call| call == Call::Connect || policy == DatagramPolicy::SuperviseSends;
    match call {
        Call::Multiplexed => {
            let mut body = vec![load_argument(0)];
            for (call, number, _) in MULTIPLEXED_CALLS {
                let action = if is_supervised(call) { notify } else { allow };
                body.extend(branch_on(libc::BPF_JEQ, number, &action));
            }
            // The socket's type is in memory.
            if policy == DatagramPolicy::DenySockets {
                for number in MULTIPLEXED_SOCKET_NUMBERS {
                    body.extend(branch_on(
                        libc::BPF_JEQ,
                        number,
                        &return_error(libc::EACCES),
                    ));
                }
            }
            [&body[..], &allow].concat()
        }
        _ if !is_supervised(call) => allow.into(),
        // `send` is `sendto` with an address of length zero.
        Call::SendTo => require_argument(5, libc::BPF_JGT, 0, &notify),
        Call::Clone => {
            let thread_rule = branch_on(libc::BPF_JSET, libc::CLONE_THREAD as u32, &allow);
            let body = [&thread_rule[..], &notify].concat();
            require_argument(0, libc::BPF_JSET, libc::CLONE_FILES as u32, &body)
        }
        _ => notify.into(),
    }
}

/// Executes `body`, which must return, if `comparison` of the loaded word with `value` holds.
fn branch_on(comparison: u32, value: u32, body: &[sock_filter]) -> Vec<sock_filter> {
    let jump = sock_filter {
        jf: body.len().try_into().expect("a body is short"),
        ..create_instruction(libc::BPF_JMP | comparison, value)
    };
    [&[jump], body].concat()
}

fn load_word(offset: usize) -> sock_filter {
    create_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, offset as u32)
}

fn return_action(action: u32) -> sock_filter {
    create_instruction(libc::BPF_RET, action)
}

fn create_instruction(code: u32, operand: u32) -> sock_filter {
    sock_filter {
        code: code as u16,
        jt: 0,
        jf: 0,
        k: operand,
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use socket2::{Domain, Socket, Type};

    use super::*;

    #[test]
    fn filter_of_an_old_kernel_denies_only_unix_datagram_sockets() {
        let check_filter = || {
            rustix::thread::set_no_new_privs(true).unwrap();
            install_program(DatagramPolicy::DenySockets, 0).unwrap();
            for (kind, expected) in [
                (Type::DGRAM, Some(libc::EACCES)),
                (Type::RAW, Some(libc::EACCES)),
                (Type::STREAM, None),
                (Type::SEQPACKET, None),
            ] {
                let single_error = Socket::new(Domain::UNIX, kind, None).err();
                let pair_error = Socket::pair(Domain::UNIX, kind, None).err();
                let codes = [single_error, pair_error].map(|error| error?.raw_os_error());
                assert_eq!(codes, [expected; 2], "{kind:?}");
            }
            Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
        };
        thread::spawn(check_filter).join().unwrap();
    }
}
