//! The lowest layer: a worker's TLS connections to other nodes.

mod control_frames;
mod padding;
mod timers;

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap, VecDeque},
    io,
    ops::{Deref, Index, IndexMut},
    time::Instant,
};

use finchway_protocol::{
    extension::{ExtensionScope, ExtensionSet},
    frame::Frame,
    reason::TeardownReason,
};
use finchway_scheduler::{Urgency, priority::FlowClass};

use super::{IO_BUFFER_SIZE, context::Context};
use crate::{
    effect::Effect,
    egress::FlowOwner,
    link::{LinkState, TlsSession},
    socket::{Pacing, Readiness, Socket, table::SocketOwner},
    table::{ChannelKey, LinkKey, LinkKind, Table},
    tls::{PlaintextBuffer, RecordLayer},
};

/// Other layers can index and read the table, but only this one adds and removes links.
pub(super) struct Links {
    links: Table<LinkKind, LinkState>,
    extensions: ExtensionSet,
    /// Links that may have unread bytes.
    readable_links: VecDeque<LinkKey>,
    /// Links whose control frames wait for a write to share: until when, and since when.
    deferred_links: BTreeSet<(Instant, LinkKey, Instant)>,
    /// No entry is later than its link's next timeout.
    timers: BinaryHeap<Reverse<(Instant, LinkKey)>>,
    padding_resumes_at: Instant,
    read_buffer: Box<[u8]>,
    record_buffer: Vec<u8>,
}

impl Links {
    pub fn new(extensions: ExtensionSet, now: Instant) -> Self {
        Self {
            links: Table::new(),
            extensions,
            readable_links: VecDeque::new(),
            deferred_links: BTreeSet::new(),
            timers: BinaryHeap::new(),
            padding_resumes_at: now,
            read_buffer: vec![0; IO_BUFFER_SIZE].into(),
            record_buffer: Vec::new(),
        }
    }

    /// Returns `None` if the link has closed.
    pub fn get_mut(&mut self, key: LinkKey) -> Option<&mut LinkState> {
        self.links.get_mut(key)
    }

    pub fn insert_link(
        &mut self,
        socket: Socket,
        records: RecordLayer,
        context: &mut Context,
    ) -> io::Result<LinkKey> {
        let now = context.now;
        let is_local = socket.has_loopback_peer();
        let session = TlsSession::new(socket, records);
        let key = self.links.peek_next_key();
        let socket_index =
            context.register_socket(&session.socket, SocketOwner::Link(key), Pacing::Paced)?;

        let control_flow =
            context
                .scheduler
                .add_flow(socket_index, FlowClass::Control, FlowOwner::Socket);
        self.links
            .insert(LinkState::new(session, socket_index, control_flow, now));
        if !is_local {
            context.ingress.add_link(socket_index, now);
        }
        let extensions = self.extensions.to_list(ExtensionScope::Link);
        // It shares a packet with the first circuit request or answer, unless the link's timer comes first.
        self.links[key].queue_control_frame(&Frame::Hello { extensions });
        // Frames may have arrived together with the end of the TLS handshake.
        self.mark_link_readable(key);
        Ok(key)
    }

    /// Returns the link's channels, which the caller must tear down.
    pub fn mark_link_closed(
        &mut self,
        key: LinkKey,
        reason: TeardownReason,
        context: &mut Context,
    ) -> Vec<ChannelKey> {
        let Some(link) = self.links.mark_closed(key) else {
            return Vec::new();
        };
        let channels = link.collect_channels();
        tracing::debug!(%reason, circuit_count = channels.len(), "closing a link");
        context.effects.push_back(Effect::LinkClosed(key, reason));
        self.stop_padding(key, context);
        channels
    }

    pub fn remove_closed_links(&mut self, context: &mut Context) {
        while let Some(key) = self.links.pop_closed_key() {
            let link = self.links.remove(key);
            context.scheduler.remove_flow(link.control_flow);
            context.ingress.remove_link(link.socket_index);
            context.deregister_socket(link.socket_index);
        }
    }

    pub fn release_link_capacity(&mut self) {
        self.links.release_capacity();
    }

    pub fn handle_link_event(&mut self, key: LinkKey, readiness: Readiness, context: &mut Context) {
        self.links[key].prefetch_input_state();
        // Any segment from the peer may carry the acknowledgement that the socket waits for.
        context.unblock_socket(self.links[key].socket_index);
        if self.links[key].handle_readiness(readiness) {
            self.mark_link_readable(key);
        }
    }

    pub fn count_readable_links(&self) -> usize {
        self.readable_links.len()
    }

    /// Removes the first readable link from the queue. Returns `None` if that link has closed.
    pub fn pop_readable_link(&mut self) -> Option<LinkKey> {
        let key = self.readable_links.pop_front()?;
        self.links.get(key).map(|_| key)
    }

    fn mark_link_readable(&mut self, key: LinkKey) {
        if self.links[key].mark_readable() {
            self.readable_links.push_back(key);
        }
    }

    pub fn read_plaintext(
        &mut self,
        key: LinkKey,
        plaintext: &mut PlaintextBuffer,
        context: &mut Context,
    ) -> io::Result<()> {
        let link = &mut self.links[key];
        let (byte_count, has_more) =
            link.read_plaintext(&mut self.read_buffer, plaintext, context.now)?;
        context.statistics.record_read(byte_count);
        context
            .ingress
            .record_link_input(link.socket_index, byte_count, context.now);
        context
            .egress
            .record_read(link.socket_index, byte_count, context.now);
        if has_more {
            self.mark_link_readable(key);
        }
        Ok(())
    }

    /// Encrypts and writes `plaintext`. Returns the bytes that the socket has taken.
    pub fn write_plaintext(
        &mut self,
        key: LinkKey,
        plaintext: &[u8],
        max_record_size: usize,
        context: &mut Context,
    ) -> io::Result<usize> {
        let link = &mut self.links[key];
        let byte_count = link.write_plaintext(
            plaintext,
            max_record_size,
            &mut self.record_buffer,
            context.now,
        )?;
        let socket = link.socket_index;
        if link.has_unsent_bytes() {
            // The control flow stays ready, so that the writable event leads to another write.
            context.scheduler.mark_ready(link.control_flow, context.now);
            context.scheduler.block_socket(socket, Urgency::Interactive);
        }
        if link.timer_at.is_none() {
            self.arm_link_timer(key);
        }
        context.egress.record_write(socket, byte_count, context.now);
        context.count_write(byte_count);
        Ok(byte_count)
    }
}

impl Deref for Links {
    type Target = Table<LinkKind, LinkState>;

    fn deref(&self) -> &Self::Target {
        &self.links
    }
}

impl Index<LinkKey> for Links {
    type Output = LinkState;

    fn index(&self, key: LinkKey) -> &LinkState {
        &self.links[key]
    }
}

impl IndexMut<LinkKey> for Links {
    fn index_mut(&mut self, key: LinkKey) -> &mut LinkState {
        &mut self.links[key]
    }
}
