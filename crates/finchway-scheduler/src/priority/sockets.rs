//! The two-level order: flows within a socket, and sockets by their first flow.
//!
//! Bulk flows use start-time fair queueing. Each socket has its own virtual time, which is the
//! global one minus an offset. Time that a socket spends blocked is added to its offset, so its
//! flows keep their order and weights among themselves and gain no claim against other sockets.

use std::collections::BTreeSet;

use super::FlowId;
use crate::Urgency;

/// A lower rank is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// Interactive and promoted flows, and every flow of a baseline scheduler.
    Deadline(u64, Urgency),
    /// Bulk flows.
    VirtualTime(u64),
}

impl Rank {
    pub fn get_urgency(self) -> Urgency {
        match self {
            Self::Deadline(_, urgency) => urgency,
            Self::VirtualTime(_) => Urgency::Bulk,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct SocketQueues {
    queues: Vec<SocketQueue>,
    /// Sockets whose first flow is not blocked, ranked in global virtual time.
    ready_sockets: BTreeSet<(Rank, usize)>,
    virtual_time: u64,
}

#[derive(Debug, Default)]
struct SocketQueue {
    /// Ranked in the socket's virtual time.
    flows: BTreeSet<(Rank, FlowId)>,
    virtual_offset: u64,
    blocked_urgency: Option<Urgency>,
    /// The socket's entry in `ready_sockets`.
    global_rank: Option<Rank>,
}

impl SocketQueues {
    pub fn reserve_index(&mut self, socket: usize) {
        if socket >= self.queues.len() {
            self.queues.resize_with(socket + 1, SocketQueue::default);
        }
    }

    pub fn move_flow(&mut self, socket: usize, id: FlowId, from: Option<Rank>, to: Option<Rank>) {
        let flows = &mut self.queues[socket].flows;
        if let Some(rank) = from {
            flows.remove(&(rank, id));
        }
        flows.extend(to.map(|rank| (rank, id)));
        self.update_global_rank(socket);
    }

    pub fn set_blocked(&mut self, socket: usize, urgency: Option<Urgency>) {
        self.reserve_index(socket);
        if self.queues[socket].blocked_urgency != urgency {
            self.queues[socket].blocked_urgency = urgency;
            self.update_global_rank(socket);
        }
    }

    /// Returns the first socket, and advances the global virtual time to it.
    pub fn select_socket(&mut self) -> Option<(usize, Urgency)> {
        let &(rank, socket) = self.ready_sockets.first()?;
        if let Rank::VirtualTime(start) = rank {
            self.virtual_time = start;
        }
        Some((socket, rank.get_urgency()))
    }

    pub fn get_first_flow(&self, socket: usize) -> Option<(Rank, FlowId)> {
        self.queues[socket].flows.first().copied()
    }

    /// Returns the global virtual time on the socket's scale.
    pub fn get_global_time(&self, socket: usize) -> u64 {
        self.virtual_time - self.queues[socket].virtual_offset
    }

    /// Returns the virtual time at which a bulk flow that becomes ready on the socket starts.
    pub fn get_local_time(&self, socket: usize) -> u64 {
        let global_time = self.get_global_time(socket);
        let mut bulk_flows = self.queues[socket]
            .flows
            .range((Rank::VirtualTime(0), FlowId(0))..);
        match bulk_flows.next() {
            Some(&(Rank::VirtualTime(start), _)) => start.min(global_time),
            _ => global_time,
        }
    }

    fn update_global_rank(&mut self, socket: usize) {
        let queue = &mut self.queues[socket];
        let first_rank = queue.flows.first().map(|&(rank, _)| rank);
        let is_unblocked = |rank: &Rank| {
            queue
                .blocked_urgency
                .is_none_or(|blocked| rank.get_urgency() < blocked)
        };
        let mut global_rank = first_rank.filter(is_unblocked);
        if let Some(Rank::VirtualTime(start)) = &mut global_rank {
            queue.virtual_offset = queue
                .virtual_offset
                .max(self.virtual_time.saturating_sub(*start));
            *start += queue.virtual_offset;
        }
        if queue.global_rank != global_rank {
            if let Some(rank) = queue.global_rank {
                self.ready_sockets.remove(&(rank, socket));
            }
            self.ready_sockets
                .extend(global_rank.map(|rank| (rank, socket)));
            queue.global_rank = global_rank;
        }
    }
}
