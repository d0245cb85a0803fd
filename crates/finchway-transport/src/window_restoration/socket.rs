//! A destination's socket, which the worker can lend for a change of its window.

use std::{
    io::{self, ErrorKind, IoSlice},
    net::{SocketAddr, TcpStream},
    os::fd::{AsFd, BorrowedFd, RawFd},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use finchway_datapath::{SocketIo, SocketOption};
use finchway_scheduler::TcpSample;

use super::{WindowRestorer, repair::UNCHANGED_WINDOW};
use crate::linux_socket::LinuxSocket;

/// One allocation, since each is a cache miss at a busy exit.
#[derive(Debug)]
pub(super) struct LendableSocket {
    this: Weak<Self>,
    restorer: WindowRestorer,
    socket: LinuxSocket,
    is_lent: AtomicBool,
    /// The result of the latest change.
    has_succeeded: AtomicBool,
}

/// A lent socket. It stays open until it is returned, even if its stream closes.
pub(super) struct WindowChange {
    shared: Arc<LendableSocket>,
    pub window_bytes: u32,
    pub requested_at: Instant,
}

impl WindowChange {
    pub fn get_socket(&self) -> BorrowedFd<'_> {
        self.shared.socket.0.as_fd()
    }

    /// Returns the socket's descriptor, which is closed if the stream is.
    pub fn return_socket(self, has_succeeded: bool) -> RawFd {
        (self.shared.has_succeeded).store(has_succeeded, Ordering::Relaxed);
        self.shared.is_lent.store(false, Ordering::Release);
        self.shared.socket.get_descriptor()
    }
}

impl LendableSocket {
    pub fn new(socket: TcpStream, restorer: WindowRestorer) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            restorer,
            socket: LinuxSocket(socket),
            is_lent: AtomicBool::new(false),
            has_succeeded: AtomicBool::new(false),
        })
    }

    fn start_change(&self, window_bytes: usize) -> bool {
        if self.is_changing_window() || !self.is_connected() {
            return false;
        }
        self.is_lent.store(true, Ordering::Release);
        let change = WindowChange {
            shared: self.this.upgrade().expect("the caller has the socket"),
            window_bytes: window_bytes.try_into().unwrap_or(UNCHANGED_WINDOW),
            requested_at: Instant::now(),
        };
        (self.restorer.changes.send(change)).expect("the thread outlives its senders");
        true
    }

    fn get_unlent_socket(&self) -> io::Result<&LinuxSocket> {
        match self.is_changing_window() {
            true => Err(ErrorKind::WouldBlock.into()),
            false => Ok(&self.socket),
        }
    }
}

impl SocketIo for LendableSocket {
    fn can_restore_window(&self) -> bool {
        self.restorer.can_restore_windows() && !self.is_changing_window()
    }

    fn start_window_restoration(&self, window_bytes: usize) -> bool {
        self.restorer.is_available() && self.start_change(window_bytes)
    }

    fn is_changing_window(&self) -> bool {
        self.is_lent.load(Ordering::Acquire)
    }

    fn has_changed_window(&self) -> bool {
        !self.is_changing_window() && self.has_succeeded.load(Ordering::Relaxed)
    }

    /// The engine must not learn of a reset before it can read the data that preceded it.
    fn is_connected(&self) -> bool {
        self.is_changing_window() || self.socket.is_connected()
    }

    fn read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.get_unlent_socket()?.read(buffer)
    }

    fn peek(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.get_unlent_socket()?.peek(buffer)
    }

    fn write(&self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.get_unlent_socket()?.write(slices)
    }

    // Repair mode affects none of the remaining operations.

    fn shut_down_writes(&self) -> io::Result<()> {
        self.socket.shut_down_writes()
    }

    fn get_descriptor(&self) -> i32 {
        self.socket.get_descriptor()
    }

    fn get_peer_address(&self) -> Option<SocketAddr> {
        self.socket.get_peer_address()
    }

    fn set_option(&self, option: SocketOption) -> io::Result<()> {
        self.socket.set_option(option)
    }

    fn read_tcp_info(&self) -> io::Result<TcpSample> {
        self.socket.read_tcp_info()
    }

    fn read_receive_buffer_size(&self) -> io::Result<usize> {
        self.socket.read_receive_buffer_size()
    }

    fn count_unread_bytes(&self) -> usize {
        self.socket.count_unread_bytes()
    }

    fn count_receive_memory(&self) -> usize {
        self.socket.count_receive_memory()
    }

    fn count_unacknowledged_bytes(&self) -> io::Result<usize> {
        self.socket.count_unacknowledged_bytes()
    }

    fn count_dropped_segments(&self) -> u32 {
        self.socket.count_dropped_segments()
    }

    fn read_receive_window(&self) -> (usize, usize) {
        self.socket.read_receive_window()
    }

    fn has_unanswered_probe(&self) -> bool {
        self.socket.has_unanswered_probe()
    }
}
