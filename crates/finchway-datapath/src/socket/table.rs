//! An engine's sockets, with retry timers for those that egress has blocked.

use std::{collections::BTreeSet, mem, time::Instant};

use finchway_protocol::prefetch::prefetch_value;
use slab::Slab;

use super::{Pacing, Socket};
use crate::table::{LinkKey, StreamKey};

#[derive(Clone, Copy)]
pub(crate) enum SocketOwner {
    Link(LinkKey),
    Stream(StreamKey),
    /// A stream with a [`DatagramIo`](crate::DatagramIo). Only the scheduler knows its index.
    Datagrams(StreamKey),
}

/// A socket's index here also names it to the driver, egress and the scheduler.
#[derive(Default)]
pub(crate) struct SocketTable {
    entries: Slab<SocketEntry>,
    retry_timers: BTreeSet<(Instant, usize)>,
}

struct SocketEntry {
    /// `None` for [`SocketOwner::Datagrams`].
    socket: Option<Socket>,
    owner: SocketOwner,
    pacing: Pacing,
    retry_at: Option<Instant>,
}

impl SocketTable {
    pub fn peek_next_index(&self) -> usize {
        self.entries.vacant_key()
    }

    pub fn insert_socket(
        &mut self,
        socket: Option<Socket>,
        owner: SocketOwner,
        pacing: Pacing,
    ) -> usize {
        self.entries.insert(SocketEntry {
            socket,
            owner,
            pacing,
            retry_at: None,
        })
    }

    pub fn remove_socket(&mut self, index: usize) -> (Option<Socket>, Pacing) {
        self.set_retry_timer(index, None);
        let entry = self.entries.remove(index);
        (entry.socket, entry.pacing)
    }

    pub fn prefetch_entry(&self, index: usize) {
        prefetch_value(&self.entries[index]);
    }

    pub fn get_owner(&self, index: usize) -> Option<SocketOwner> {
        self.entries.get(index).map(|entry| entry.owner)
    }

    pub fn get_pacing(&self, index: usize) -> Option<Pacing> {
        self.entries.get(index).map(|entry| entry.pacing)
    }

    pub fn get_socket(&self, index: usize) -> Socket {
        (self.entries[index].socket.clone()).expect("the owner has a TCP socket")
    }

    pub fn set_retry_timer(&mut self, index: usize, retry_at: Option<Instant>) {
        if let Some(previous) = mem::replace(&mut self.entries[index].retry_at, retry_at) {
            self.retry_timers.remove(&(previous, index));
        }
        self.retry_timers
            .extend(retry_at.map(|retry_at| (retry_at, index)));
    }

    pub fn get_first_retry_timer(&self) -> Option<(Instant, usize)> {
        self.retry_timers.first().copied()
    }
}
