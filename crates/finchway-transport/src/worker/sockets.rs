//! A worker's sockets: epoll registration, and retry timers for those that the gate has blocked.

use std::{
    collections::BTreeSet,
    io,
    net::TcpStream,
    os::fd::AsRawFd,
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{Events, Interest, Poll, Token, unix::SourceFd};
use slab::Slab;
use socket2::SockRef;

use super::Worker;
use crate::{Pacing, table::Key};

const INTERESTS: Interest = Interest::READABLE.add(Interest::WRITABLE);

#[derive(Clone, Copy)]
pub(super) enum SocketOwner {
    Link(Key),
    Stream(Key),
}

/// A socket's index here is also its epoll token and its index in the gate and the scheduler.
pub(super) struct Sockets {
    poll: Poll,
    entries: Slab<SocketEntry>,
    retry_timers: BTreeSet<(Instant, usize)>,
}

struct SocketEntry {
    socket: Arc<TcpStream>,
    owner: SocketOwner,
    pacing: Pacing,
    retry_at: Option<Instant>,
}

impl Sockets {
    pub fn new(poll: Poll) -> Self {
        Self {
            poll,
            entries: Slab::new(),
            retry_timers: BTreeSet::new(),
        }
    }

    pub fn wait_for_events(&mut self, events: &mut Events, deadline: Instant) {
        let timeout = deadline.saturating_duration_since(Instant::now());
        if let Err(error) = self.poll.poll(events, Some(timeout)) {
            assert!(
                error.kind() == io::ErrorKind::Interrupted,
                "epoll_wait failed: {error}"
            );
        }
    }

    pub fn get_owner(&self, index: usize) -> Option<SocketOwner> {
        self.entries.get(index).map(|entry| entry.owner)
    }

    /// Requests a writable event. Edge-triggered epoll gives none after a write that succeeded.
    pub fn rearm_writable(&self, index: usize) {
        let descriptor = self.entries[index].socket.as_raw_fd();
        // The caller's retry timer covers a failure.
        let _ =
            self.poll
                .registry()
                .reregister(&mut SourceFd(&descriptor), Token(index), INTERESTS);
    }

    pub fn set_retry_timer(&mut self, index: usize, retry_at: Option<Instant>) {
        if let Some(previous) = std::mem::replace(&mut self.entries[index].retry_at, retry_at) {
            self.retry_timers.remove(&(previous, index));
        }
        self.retry_timers
            .extend(retry_at.map(|retry_at| (retry_at, index)));
    }

    pub fn get_first_retry_timer(&self) -> Option<(Instant, usize)> {
        self.retry_timers.first().copied()
    }
}

impl Worker {
    pub(super) fn register_socket(
        &mut self,
        socket: &Arc<TcpStream>,
        owner: SocketOwner,
        pacing: Pacing,
    ) -> io::Result<usize> {
        // Closing is a reset by default, so that not even a crash looks like a clean end of file.
        SockRef::from(socket).set_linger(Some(Duration::ZERO))?;
        socket.set_nodelay(true)?;
        let index = self.sockets.entries.vacant_key();
        let registry = self.sockets.poll.registry();
        registry.register(&mut SourceFd(&socket.as_raw_fd()), Token(index), INTERESTS)?;
        if pacing == Pacing::Paced {
            self.gate.add_socket(index, socket.clone(), self.now)?;
        }
        let socket = socket.clone();
        Ok(self.sockets.entries.insert(SocketEntry {
            socket,
            owner,
            pacing,
            retry_at: None,
        }))
    }

    /// The socket's flows must have been removed from the scheduler.
    pub(super) fn deregister_socket(&mut self, index: usize) {
        self.unblock_socket(index);
        let entry = self.sockets.entries.remove(index);
        if entry.pacing == Pacing::Paced {
            self.gate.remove_socket(index);
        }
        let result = self
            .sockets
            .poll
            .registry()
            .deregister(&mut SourceFd(&entry.socket.as_raw_fd()));
        result.expect("an open, registered descriptor can be deregistered");
    }

    pub(super) fn unblock_socket(&mut self, index: usize) {
        self.sockets.set_retry_timer(index, None);
        self.scheduler.unblock_socket(index);
    }
}
