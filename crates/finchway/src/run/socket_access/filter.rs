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

use super::system_call::{ABIS, Call, MULTIPLEXED_CALLS};

const UNSUPPORTED_ACTION: u32 = libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32;

/// Marks the calls of the x32 ABI, which distributions disable.
const X32_CALL_BIT: u32 = 0x4000_0000;

/// From `linux/seccomp.h`.
const SYNCHRONOUS_WAKE_UP_FLAG: u64 = 1;

pub enum Verdict {
    /// The kernel executes the call, and reads its arguments again.
    Continue,
    /// The call returns 0.
    Executed,
}

pub struct CallListener(pub OwnedFd);

impl CallListener {
    /// Installs the filter on the calling thread.
    pub fn install_filter() -> Result<Self, Errno> {
        let mut instructions = create_program();
        let program = libc::sock_fprog {
            len: instructions.len() as u16,
            filter: instructions.as_mut_ptr(),
        };
        let install = |flags: libc::c_ulong| {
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
        };
        // Before Linux 5.19, a signal can also interrupt a call while the supervisor checks it.
        let result = install(libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV).or_else(|_| install(0));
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

    pub fn answer_request(&self, request: &seccomp_notif, verdict: io::Result<Verdict>) {
        let (error, flags) = match verdict {
            Ok(Verdict::Continue) => (0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
            Ok(Verdict::Executed) => (0, 0),
            Err(error) => (-error.raw_os_error().unwrap_or(libc::EACCES), 0),
        };
        let response = libc::seccomp_notif_resp {
            id: request.id,
            val: 0,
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

fn create_program() -> Vec<sock_filter> {
    let mut program = vec![load_word(offset_of!(seccomp_data, arch))];
    for abi in ABIS {
        let mut body = vec![load_word(offset_of!(seccomp_data, nr))];
        let denial = [return_action(UNSUPPORTED_ACTION)];
        body.extend(branch_on(libc::BPF_JSET, X32_CALL_BIT, &denial));
        // A ring connects and sends without a system call. The number is the same in every ABI.
        body.extend(branch_on(
            libc::BPF_JEQ,
            libc::SYS_io_uring_setup as u32,
            &denial,
        ));
        body.extend(branch_on(
            libc::BPF_JEQ,
            abi.seccomp_number as u32,
            &deny_listener(),
        ));
        for &(call, number) in abi.calls {
            body.extend(branch_on(
                libc::BPF_JEQ,
                number as u32,
                &select_action(call),
            ));
        }
        body.push(return_action(libc::SECCOMP_RET_ALLOW));
        program.extend(branch_on(libc::BPF_JEQ, abi.architecture, &body));
    }
    program.push(return_action(UNSUPPORTED_ACTION));
    program
}

/// The kernel refuses a second listener only while the supervisor runs. That listener would get the calls.
fn deny_listener() -> Vec<sock_filter> {
    let denial = [return_action(libc::SECCOMP_RET_ERRNO | libc::EBUSY as u32)];
    let flag = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER as u32;
    let branch = branch_on(libc::BPF_JSET, flag, &denial);
    [
        &[load_argument(1)],
        &branch[..],
        &[return_action(libc::SECCOMP_RET_ALLOW)],
    ]
    .concat()
}

fn load_argument(index: usize) -> sock_filter {
    load_word(offset_of!(seccomp_data, args) + index * size_of::<u64>())
}

fn select_action(call: Call) -> Vec<sock_filter> {
    let notify = [return_action(libc::SECCOMP_RET_USER_NOTIF)];
    let allow = [return_action(libc::SECCOMP_RET_ALLOW)];
    match call {
        // `send` is `sendto` with an address of length zero.
        Call::SendTo => {
            let branch = branch_on(libc::BPF_JEQ, 0, &allow);
            [&[load_argument(5)], &branch[..], &notify].concat()
        }
        Call::Multiplexed => {
            let branches =
                MULTIPLEXED_CALLS.map(|(_, number, _)| branch_on(libc::BPF_JEQ, number, &notify));
            [&[load_argument(0)], &branches.concat()[..], &allow].concat()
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
