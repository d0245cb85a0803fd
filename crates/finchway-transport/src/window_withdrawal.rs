//! Takes back the part of a receive window that an exit has advertised to a server.
//!
//! Linux allows that only in repair mode, which needs `CAP_NET_ADMIN`. In that mode a socket can be
//! neither read nor written, and closes without a FIN or a reset. So the worker lends the socket to a
//! thread, which returns it only once the mode has ended and the helper has closed its copy.
//!
//! | Module | Job |
//! |---|---|
//! | `socket` | The socket that the engine sees, which is blocked while it is lent |
//! | `helper` | The privileged process, and the exit's side of a call to it |
//! | `repair` | The privileged system calls |

mod helper;
mod repair;
mod socket;

use std::{
    io::{self, ErrorKind},
    net::TcpStream,
    os::fd::{AsFd, BorrowedFd, RawFd},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use finchway_datapath::Socket;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use socket2::SockRef;

pub use self::helper::serve_calls;
use self::{
    helper::HelperCall,
    repair::{UNCHANGED_WINDOW, check_capability, create_probe_socket, lower_window},
    socket::{LendableSocket, Withdrawal},
};
use crate::tcp_info::is_in_repair_mode;

/// Where `finchway-window-helper.socket` listens.
pub const HELPER_PATH: &str = "/run/finchway-window-helper.sock";

/// A call takes about 0.1 ms. After this wait for the helper, or for earlier calls, a request is
/// written without a withdrawal. It is the delay that P3 allows a relay to add.
const CALL_TIMEOUT: Duration = Duration::from_millis(50);

/// How often an idle exit finds out whether its helper has stopped or returned.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The process that has `CAP_NET_ADMIN`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WindowPrivilege {
    OwnCapability,
    /// The helper that listens on this Unix socket.
    Helper(PathBuf),
}

impl WindowPrivilege {
    pub(crate) fn select_source() -> Self {
        match check_capability() {
            Ok(()) => Self::OwnCapability,
            Err(_) => Self::Helper(HELPER_PATH.into()),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WithdrawalStatus {
    pub privilege: WindowPrivilege,
    /// Why the latest call has failed. No window is withdrawn until a probe succeeds.
    pub error: Option<String>,
    pub withdrawal_count: u64,
}

/// The handle of the thread that withdraws windows. That thread ends when the last clone and the last
/// wrapped socket are dropped.
#[derive(Clone, Debug)]
pub struct WindowWithdrawer {
    withdrawals: Sender<Withdrawal>,
    state: Arc<SharedState>,
}

#[derive(Debug)]
struct SharedState {
    privilege: WindowPrivilege,
    is_available: AtomicBool,
    error: Mutex<Option<String>>,
    withdrawal_count: AtomicU64,
}

impl WindowWithdrawer {
    /// `report_return` gets the descriptor of each socket whose withdrawal has ended.
    pub fn start(
        privilege: WindowPrivilege,
        report_return: impl Fn(RawFd) + Send + 'static,
    ) -> io::Result<Self> {
        let (withdrawals, queue) = mpsc::channel();
        let state = Arc::new(SharedState {
            privilege,
            is_available: AtomicBool::new(false),
            error: Mutex::new(None),
            withdrawal_count: AtomicU64::new(0),
        });
        let caller = Caller {
            queue,
            state: state.clone(),
            probe_socket: create_probe_socket()?,
            report_return: Box::new(report_return),
        };
        thread::Builder::new()
            .name("window-withdrawal".to_owned())
            .spawn(move || caller.serve_queue())?;
        Ok(Self { withdrawals, state })
    }

    /// Returns the engine's view of `socket`, whose window it can withdraw.
    pub fn wrap_socket(&self, socket: TcpStream) -> Socket {
        Arc::new(LendableSocket::new(socket, self.clone()))
    }

    pub fn get_status(&self) -> WithdrawalStatus {
        WithdrawalStatus {
            privilege: self.state.privilege.clone(),
            error: self.state.error.lock().clone(),
            withdrawal_count: self.state.withdrawal_count.load(Ordering::Relaxed),
        }
    }

    fn is_available(&self) -> bool {
        self.state.is_available.load(Ordering::Relaxed)
    }
}

/// Makes one call at a time, so that a helper that is paused or killed holds up at most one stream.
struct Caller {
    queue: Receiver<Withdrawal>,
    state: Arc<SharedState>,
    probe_socket: socket2::Socket,
    report_return: Box<dyn Fn(RawFd) + Send>,
}

impl Caller {
    fn serve_queue(self) {
        let mut probe_at = Instant::now();
        loop {
            if Instant::now() >= probe_at {
                self.make_call(self.probe_socket.as_fd(), UNCHANGED_WINDOW);
                probe_at = Instant::now() + PROBE_INTERVAL;
            }
            match self.queue.recv_timeout(probe_at - Instant::now()) {
                Ok(withdrawal) => {
                    let has_succeeded = self.state.is_available.load(Ordering::Relaxed)
                        && withdrawal.requested_at.elapsed() < CALL_TIMEOUT
                        && self.withdraw_window(withdrawal.get_socket(), withdrawal.window_bytes);
                    (self.report_return)(withdrawal.return_socket(has_succeeded));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// Returns whether the helper has confirmed the withdrawal.
    fn withdraw_window(&self, socket: BorrowedFd<'_>, window_bytes: u32) -> bool {
        let reuses_address = SockRef::from(&socket).reuse_address().unwrap_or(false);
        let has_succeeded = self.make_call(socket, window_bytes);
        (self.state.withdrawal_count).fetch_add(has_succeeded.into(), Ordering::Relaxed);
        // The helper has died within the call. Its successor gets this socket before any other.
        while is_in_repair_mode(socket) && !self.make_call(socket, UNCHANGED_WINDOW) {
            self.cancel_queued_withdrawals();
            thread::sleep(CALL_TIMEOUT);
        }
        // The end of repair mode clears this option.
        let _ = SockRef::from(&socket).set_reuse_address(reuses_address);
        has_succeeded
    }

    /// Returns whether the call has succeeded, and only once no other process can use `socket`.
    fn make_call(&self, socket: BorrowedFd<'_>, window_bytes: u32) -> bool {
        let result = match &self.state.privilege {
            WindowPrivilege::OwnCapability => lower_window(socket, window_bytes),
            WindowPrivilege::Helper(path) => HelperCall::start(path, socket, window_bytes)
                .and_then(|call| self.wait_for_result(&call)),
        };
        self.record_result(result.as_ref().err());
        result.is_ok()
    }

    /// A paused helper may still start repair mode at any time, so this has no timeout.
    fn wait_for_result(&self, call: &HelperCall) -> io::Result<()> {
        loop {
            match call.read_result() {
                Err(error) if error.kind() == ErrorKind::TimedOut => {
                    self.record_result(Some(&error));
                    self.cancel_queued_withdrawals();
                }
                result => return result,
            }
        }
    }

    fn cancel_queued_withdrawals(&self) {
        for withdrawal in self.queue.try_iter() {
            (self.report_return)(withdrawal.return_socket(false));
        }
    }

    fn record_result(&self, error: Option<&io::Error>) {
        let previous_error =
            std::mem::replace(&mut *self.state.error.lock(), error.map(|e| e.to_string()));
        let was_available = (self.state.is_available).swap(error.is_none(), Ordering::Relaxed);
        match (previous_error, error) {
            (_, Some(error)) if was_available => {
                tracing::warn!("servers' windows can no longer be withdrawn: {error}")
            }
            (None, Some(error)) => tracing::info!("servers' windows cannot be withdrawn: {error}"),
            (Some(_), None) => tracing::info!("servers' windows can be withdrawn now"),
            _ => {}
        }
    }
}
