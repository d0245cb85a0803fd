//! Overlaps the cache misses of many links. With thousands of them, each read or write would otherwise
//! wait for a chain of about ten dependent loads. See `journal/busy-relay-time.md`.

use finchway_scheduler::priority::FlowId;

use super::Engine;
use crate::{
    circuit::channel::{Channel, Role},
    egress::FlowOwner,
    socket::table::SocketOwner,
    table::{ChannelKey, LinkKey, StreamKey},
};

/// Fewer links stay in the cache.
const MIN_LINK_COUNT: usize = 64;

/// This many maintenance visits take about as long as one cache miss.
const VISIT_DISTANCE: usize = 2;

impl Engine {
    /// Starts to load the state of the socket that has `index`. Call it for all events of an iteration
    /// before the first [`Self::handle_event`].
    pub fn prefetch_event(&self, index: usize) {
        if let Some(key) = self.find_link(index) {
            self.links.prefetch_entry(key);
            self.context.egress.prefetch_socket(index);
            self.context.ingress.prefetch_link(index);
            self.context.scheduler.prefetch_socket(index);
        } else if let Some(SocketOwner::Stream(key)) = self.context.sockets.get_owner(index) {
            self.sessions.prefetch_state(key);
        }
    }

    /// Call before a write's system call. Each of the next sockets advances by one load of its chain,
    /// and the earlier calls have brought in the address of that load.
    pub(super) fn prefetch_next_writes(&self) {
        if self.links.len() < MIN_LINK_COUNT {
            return;
        }
        let scheduler = &self.context.scheduler;
        let mut sockets = scheduler.iter_ready_sockets();
        let [first, second, third, fourth] = [(); 4].map(|()| sockets.next());
        if let Some(socket) = fourth {
            scheduler.prefetch_socket(socket);
            self.context.sockets.prefetch_entry(socket);
        }
        if let Some(flow) = third.and_then(|socket| scheduler.peek_flow(socket)) {
            scheduler.prefetch_flow(flow);
        }
        if let Some(socket) = second {
            if let Some(key) = self.find_link(socket) {
                self.links.prefetch_entry(key);
            }
            if let Some(FlowOwner::Channel(key)) =
                (scheduler.peek_flow(socket)).map(|flow| scheduler.get_owner(flow))
            {
                self.forwarder.prefetch_entry(key);
            }
        }
        if let Some(socket) = first {
            self.prefetch_write(socket);
        }
    }

    /// Call before each maintenance visit, with the keys of the later ones.
    pub(super) fn prefetch_link_visits(&self, later_keys: &[LinkKey]) {
        if let Some(&key) = later_keys.get(2 * VISIT_DISTANCE) {
            self.links.prefetch_entry(key);
        }
        if let Some(link) = (later_keys.get(VISIT_DISTANCE)).and_then(|&key| self.links.get(key)) {
            self.context.ingress.prefetch_link(link.socket_index);
        }
    }

    /// Like [`Self::prefetch_link_visits`].
    pub(super) fn prefetch_channel_visits(&self, later_keys: &[ChannelKey]) {
        if let Some(&key) = later_keys.get(VISIT_DISTANCE) {
            self.forwarder.prefetch_entry(key);
        }
    }

    /// Like [`Self::prefetch_link_visits`]. A stream's visit takes longer than a cache miss.
    pub(super) fn prefetch_stream_visits(&self, later_keys: &[StreamKey]) {
        if let [first, second, third, ..] = *later_keys {
            self.sessions.prefetch_state(third);
            self.sessions.prefetch_stream(second, &self.forwarder);
            self.sessions.prefetch_socket(first);
        }
    }

    fn prefetch_write(&self, socket: usize) {
        let scheduler = &self.context.scheduler;
        self.context.egress.prefetch_socket(socket);
        if let Some(key) = self.find_link(socket) {
            self.links[key].prefetch_output_state();
            scheduler.prefetch_flow(self.links[key].control_flow);
        }
        if let Some(channel) = (scheduler.peek_flow(socket)).and_then(|id| self.find_channel(id)) {
            channel.queue.prefetch_batches();
            channel.prefetch_end();
            if let Role::Forwarding(other) = channel.role
                && other.worker == self.context.index
            {
                self.forwarder.prefetch_entry(other.key);
            }
        }
    }

    fn find_link(&self, socket: usize) -> Option<LinkKey> {
        match self.context.sockets.get_owner(socket)? {
            SocketOwner::Link(key) => Some(key),
            SocketOwner::Stream(_) | SocketOwner::Datagrams(_) => None,
        }
    }

    fn find_channel(&self, flow: FlowId) -> Option<&Channel> {
        match self.context.scheduler.get_owner(flow) {
            FlowOwner::Channel(key) => self.forwarder.get(key),
            FlowOwner::Socket | FlowOwner::Padding => None,
        }
    }
}
