//! Two experimental ways to read and write links, which `FINCHWAY_LINK_IO` selects.
//!
//! With either, a write reaches the kernel after the write gate has accounted for it, so the gate's
//! probes underestimate the uplink's queue. They exist to measure CPU cost.

mod threads;
mod uring;

use std::{io, mem, time::Instant};

use finchway_protocol::reason::TeardownReason;
use mio::Events;

use self::{threads::IoThreads, uring::Ring};
use super::Worker;
use crate::table::Key;

pub(super) enum LinkIo {
    /// A thread count: this worker only schedules, and those threads do TLS and system calls.
    Threads(IoThreads),
    /// `uring`: multishot receives and batched sends, with one system call per loop iteration.
    Ring(Box<Ring>),
}

impl Worker {
    pub(super) fn start_link_io(&mut self) -> io::Result<()> {
        self.link_io = match std::env::var("FINCHWAY_LINK_IO").as_deref() {
            Ok("uring") => Some(LinkIo::Ring(Box::new(Ring::new(
                self.sockets.get_epoll_descriptor(),
            )?))),
            Ok(count) => Some(LinkIo::Threads(IoThreads::start(
                count.parse().map_err(io::Error::other)?,
                &self.shared,
                self.index,
            )?)),
            Err(_) => None,
        };
        self.sockets.reads_links = self.link_io.is_none();
        Ok(())
    }

    pub(super) fn attach_link_io(&mut self, key: Key) {
        let link = &mut self.links[key];
        match &mut self.link_io {
            Some(LinkIo::Threads(threads)) => {
                threads.add_link(link.socket_index, key, link.session.split_off())
            }
            Some(LinkIo::Ring(ring)) => {
                ring.add_link(link.socket_index, key, link.session.socket.clone())
            }
            None => {}
        }
    }

    pub(super) fn detach_link_io(&mut self, socket_index: usize) {
        match &mut self.link_io {
            Some(LinkIo::Threads(threads)) => threads.remove_link(socket_index),
            Some(LinkIo::Ring(ring)) => ring.remove_link(socket_index),
            None => {}
        }
    }

    pub(super) fn submit_write(&mut self, key: Key, plaintext: &[u8]) -> io::Result<usize> {
        let link = &mut self.links[key];
        match &mut self.link_io {
            Some(LinkIo::Threads(threads)) => Ok(threads.write_link(link.socket_index, plaintext)),
            Some(LinkIo::Ring(ring)) => {
                ring.write_link(link.socket_index, &mut link.session, plaintext)
            }
            None => link.session.write_plaintext(plaintext),
        }
    }

    pub(super) fn wait_for_io(&mut self, events: &mut Events, deadline: Instant) {
        let mut ring = match self.link_io.take() {
            Some(LinkIo::Ring(ring)) => ring,
            mut other => {
                if let Some(LinkIo::Threads(threads)) = &mut other {
                    threads.flush_requests();
                }
                self.link_io = other;
                return self.sockets.wait_for_events(events, deadline);
            }
        };
        events.clear();
        let (has_events, inputs) = ring.submit_and_wait(deadline);
        self.now = Instant::now();
        let mut failed_links = Vec::new();
        let mut plaintext = mem::take(&mut self.frame_buffer);
        for (key, range) in inputs {
            let Some(range) = range else {
                failed_links.push(key);
                continue;
            };
            if let Some(link) = self.links.get_mut(key) {
                plaintext.append(&mut link.partial_frame);
                let result = link
                    .session
                    .decrypt_into(&ring.buffers[range.clone()], &mut plaintext);
                if result.is_err() || !self.accept_plaintext(key, range.len(), &plaintext) {
                    failed_links.push(key);
                }
                plaintext.clear();
            }
            ring.return_buffer(range.start);
        }
        self.frame_buffer = plaintext;
        self.link_io = Some(LinkIo::Ring(ring));
        for key in failed_links {
            self.close_link(key, TeardownReason::LinkClosed);
        }
        if has_events {
            self.sockets.wait_for_events(events, self.now);
        }
    }

    /// Returns false if the link must be closed.
    fn accept_plaintext(&mut self, key: Key, wire_bytes: usize, plaintext: &[u8]) -> bool {
        let Some(link) = self.links.get_mut(key) else {
            return false;
        };
        link.last_received_at = self.now;
        self.statistics.received_bytes += wire_bytes as u64;
        self.gate
            .record_read(link.socket_index, wire_bytes, self.now);
        let result = self.handle_frames(key, plaintext);
        while let Some(stream) = self.updated_streams.pop() {
            self.deliver_stream_data(stream);
        }
        result.is_ok()
    }
}
