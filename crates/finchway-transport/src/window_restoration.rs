//! Restores the receive window of a silent server, which a smaller buffer has narrowed.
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
//! | `challenge` | Announces a restored window |

mod challenge;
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
use socket2::{Domain, SockRef};

pub use self::helper::serve_calls;
use self::{
    challenge::{ChallengeOutcome, create_challenger, send_challenge},
    helper::HelperCall,
    repair::{UNCHANGED_WINDOW, change_window},
    socket::{LendableSocket, WindowChange},
};
use crate::tcp_info::is_in_repair_mode;

/// Where `finchway-window-helper.socket` listens.
pub const HELPER_PATH: &str = "/run/finchway-window-helper.sock";

/// A call takes about 0.1 ms. After this wait for the helper, or for earlier calls, the socket returns
/// without a restoration. It is the delay that P3 allows a relay to add.
const CALL_TIMEOUT: Duration = Duration::from_millis(50);

/// A challenge's SYN that has not arrived after this time has been dropped.
const CHALLENGE_TIMEOUT: Duration = Duration::from_millis(20);

const DROPPED_CHALLENGE_ERROR: &str = "a SYN with a server's source address was dropped on loopback; \
    let the firewall accept all packets on lo before it drops invalid ones, and restart the exit";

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
        match run_probe(|socket, challenger| change_window(socket, 0, Some(challenger))) {
            Ok(()) => Self::OwnCapability,
            Err(_) => Self::Helper(HELPER_PATH.into()),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestorationStatus {
    pub privilege: WindowPrivilege,
    /// Why the latest call has failed. No buffer is shrunk below two first flights until a probe succeeds.
    pub error: Option<String>,
    #[serde(rename = "withdrawal_count")]
    pub restoration_count: u64,
}

/// The handle of the thread that restores windows. That thread ends when the last clone and the last
/// wrapped socket are dropped.
#[derive(Clone, Debug)]
pub struct WindowRestorer {
    changes: Sender<WindowChange>,
    state: Arc<SharedState>,
}

#[derive(Debug)]
struct SharedState {
    privilege: WindowPrivilege,
    is_available: AtomicBool,
    /// The latest restoration did not reach its socket, so no further window may be narrowed.
    has_dropped_challenge: AtomicBool,
    error: Mutex<Option<String>>,
    restoration_count: AtomicU64,
}

impl WindowRestorer {
    /// `report_return` gets the descriptor of each socket whose restoration has ended.
    pub fn start(
        privilege: WindowPrivilege,
        report_return: impl Fn(RawFd) + Send + 'static,
    ) -> io::Result<Self> {
        let (changes, queue) = mpsc::channel();
        let state = Arc::new(SharedState {
            privilege,
            is_available: AtomicBool::new(false),
            has_dropped_challenge: AtomicBool::new(false),
            error: Mutex::new(None),
            restoration_count: AtomicU64::new(0),
        });
        let caller = Caller {
            queue,
            state: state.clone(),
            report_return: Box::new(report_return),
        };
        thread::Builder::new()
            .name("window-restoration".to_owned())
            .spawn(move || caller.serve_queue())?;
        Ok(Self { changes, state })
    }

    /// Returns the engine's view of `socket`, whose window it can restore.
    pub fn wrap_socket(&self, socket: TcpStream) -> Socket {
        LendableSocket::new(socket, self.clone())
    }

    pub fn get_status(&self) -> RestorationStatus {
        RestorationStatus {
            privilege: self.state.privilege.clone(),
            error: (self.state.error.lock().clone()).or_else(|| {
                self.state
                    .has_dropped_challenge()
                    .then(|| DROPPED_CHALLENGE_ERROR.to_owned())
            }),
            restoration_count: self.state.restoration_count.load(Ordering::Relaxed),
        }
    }

    fn is_available(&self) -> bool {
        self.state.is_available.load(Ordering::Relaxed)
    }

    pub fn can_restore_windows(&self) -> bool {
        self.is_available() && !self.state.has_dropped_challenge()
    }
}

impl SharedState {
    fn has_dropped_challenge(&self) -> bool {
        self.has_dropped_challenge.load(Ordering::Relaxed)
    }
}

/// Passes `call` a socket and a challenger without connections, on which it only tests the privilege.
fn run_probe(
    call: impl FnOnce(BorrowedFd<'_>, BorrowedFd<'_>) -> io::Result<()>,
) -> io::Result<()> {
    let create_socket = || create_challenger(Domain::IPV4);
    call(create_socket()?.as_fd(), create_socket()?.as_fd())
}

/// Makes one call at a time, so that a helper that is paused or killed holds up at most one stream.
struct Caller {
    queue: Receiver<WindowChange>,
    state: Arc<SharedState>,
    report_return: Box<dyn Fn(RawFd) + Send>,
}

impl Caller {
    fn serve_queue(self) {
        let mut probe_at = Instant::now();
        loop {
            if Instant::now() >= probe_at {
                // A lack of descriptors says nothing about the privilege.
                let _ = run_probe(|socket, challenger| self.make_call(socket, 0, Some(challenger)));
                probe_at = Instant::now() + PROBE_INTERVAL;
            }
            match self.queue.recv_timeout(probe_at - Instant::now()) {
                Ok(change) => {
                    let has_succeeded = self.state.is_available.load(Ordering::Relaxed)
                        && change.requested_at.elapsed() < CALL_TIMEOUT
                        && self.apply_change(&change).is_ok();
                    (self.report_return)(change.return_socket(has_succeeded));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn apply_change(&self, change: &WindowChange) -> io::Result<()> {
        let socket = change.get_socket();
        let challenger = create_challenger(SockRef::from(&socket).domain()?)?;
        self.change_connected_window(change, challenger.as_fd())?;
        // Behind a firewall, each wait would delay the other sockets.
        let timeout = CHALLENGE_TIMEOUT * u32::from(!self.state.has_dropped_challenge());
        let outcome = send_challenge(socket, &challenger, timeout)?;
        let is_dropped = outcome == ChallengeOutcome::Dropped;
        let was_dropped = (self.state.has_dropped_challenge).swap(is_dropped, Ordering::Relaxed);
        if is_dropped && !was_dropped {
            tracing::warn!("servers' windows can no longer be restored: {DROPPED_CHALLENGE_ERROR}");
        }
        match outcome {
            ChallengeOutcome::Answered => {
                self.state.restoration_count.fetch_add(1, Ordering::Relaxed);
                Ok(())
            }
            _ => Err(io::Error::other(format!(
                "the challenge's outcome is {outcome:?}"
            ))),
        }
    }

    /// Returns only once the socket of `change` is not in repair mode.
    fn change_connected_window(
        &self,
        change: &WindowChange,
        challenger: BorrowedFd<'_>,
    ) -> io::Result<()> {
        let socket = change.get_socket();
        let reuses_address = SockRef::from(&socket).reuse_address().unwrap_or(false);
        let result = self.make_call(socket, change.window_bytes, Some(challenger));
        // The helper has died within the call. Its successor gets this socket before any other.
        while is_in_repair_mode(socket) && self.make_call(socket, UNCHANGED_WINDOW, None).is_err() {
            self.cancel_queued_changes();
            thread::sleep(CALL_TIMEOUT);
        }
        // The end of repair mode clears this option.
        let _ = SockRef::from(&socket).set_reuse_address(reuses_address);
        result
    }

    /// Runs [`change_window`] with the privilege. Returns only once no other process can use `socket`.
    fn make_call(
        &self,
        socket: BorrowedFd<'_>,
        window_bytes: u32,
        challenger: Option<BorrowedFd<'_>>,
    ) -> io::Result<()> {
        let result = match &self.state.privilege {
            WindowPrivilege::OwnCapability => change_window(socket, window_bytes, challenger),
            WindowPrivilege::Helper(path) => {
                let sockets = Vec::from_iter([socket].into_iter().chain(challenger));
                HelperCall::start(path, &sockets, window_bytes)
                    .and_then(|call| self.wait_for_result(&call))
            }
        };
        // Linux can reject the window of a socket with out-of-order segments. That concerns only this socket.
        let is_rejected = |error: &&io::Error| error.kind() == ErrorKind::InvalidInput;
        self.record_result(result.as_ref().err().filter(|error| !is_rejected(error)));
        result
    }

    /// A paused helper may still start repair mode at any time, so this has no timeout.
    fn wait_for_result(&self, call: &HelperCall) -> io::Result<()> {
        loop {
            match call.read_result() {
                Err(error) if error.kind() == ErrorKind::TimedOut => {
                    self.record_result(Some(&error));
                    self.cancel_queued_changes();
                }
                result => return result,
            }
        }
    }

    fn cancel_queued_changes(&self) {
        for change in self.queue.try_iter() {
            (self.report_return)(change.return_socket(false));
        }
    }

    fn record_result(&self, error: Option<&io::Error>) {
        let previous_error =
            std::mem::replace(&mut *self.state.error.lock(), error.map(|e| e.to_string()));
        let was_available = (self.state.is_available).swap(error.is_none(), Ordering::Relaxed);
        match (previous_error, error) {
            (_, Some(error)) if was_available => {
                tracing::warn!("servers' windows can no longer be restored: {error}")
            }
            (None, Some(error)) => tracing::info!("servers' windows cannot be restored: {error}"),
            (Some(_), None) => tracing::info!("servers' windows can be restored now"),
            _ => {}
        }
    }
}
