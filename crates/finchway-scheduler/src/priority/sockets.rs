//! The two-level order: flows within a socket, and sockets by their first flow.
//!
//! Bulk flows use start-time fair queueing. Each socket has its own virtual time, which is the
//! global one minus an offset. Time that a socket spends blocked is added to its offset, so its
//! flows keep their order and weights among themselves and gain no claim against other sockets.

use std::collections::BTreeSet;

use finchway_protocol::prefetch::prefetch_value;

use super::{ESCALATED_RANK, FlowId, Micros, small_set::SmallSet};
use crate::Urgency;

/// Virtual time per byte at weight 1. It overflows after 29 years at 10 Gbit/s.
const COST_PER_BYTE: u64 = 16;

/// Returns the virtual time that `byte_count` bytes consume at `weight`.
pub(super) fn compute_cost(byte_count: usize, weight: f32) -> u64 {
    (byte_count as f32 * COST_PER_BYTE as f32 / weight) as u64
}

/// A lower rank is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// Low-rate flows, least recent traffic first.
    Deadline(Micros),
    /// Overdue bulk flows, by the time of their promotion.
    Floor(Micros),
    /// Every flow of a baseline scheduler.
    Baseline(u64),
    /// Other bulk flows.
    VirtualTime(u64),
}

impl Rank {
    pub fn is_low_rate(self) -> bool {
        matches!(self, Self::Deadline(_)) && self != ESCALATED_RANK
    }

    pub fn get_urgency(self) -> Urgency {
        match self {
            Self::Deadline(_) => Urgency::Interactive,
            Self::Floor(_) => Urgency::Floor,
            Self::Baseline(_) | Self::VirtualTime(_) => Urgency::Bulk,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct SocketQueues {
    queues: Vec<SocketQueue>,
    /// Sockets whose first flow is not blocked, ranked in global virtual time.
    ready_sockets: BTreeSet<(Rank, usize)>,
    /// Sockets that hold a promoted flow and are not blocked for it.
    floor_sockets: BTreeSet<(Rank, usize)>,
    virtual_time: u64,
    flow_count: usize,
}

#[derive(Debug, Default)]
struct SocketQueue {
    /// Ranked in the socket's virtual time.
    flows: SmallSet<(Rank, FlowId)>,
    virtual_offset: u64,
    blocked_urgency: Option<Urgency>,
    /// The socket's entry in `ready_sockets`.
    global_rank: Option<Rank>,
    /// The socket's entry in `floor_sockets`.
    floor_rank: Option<Rank>,
}

impl SocketQueue {
    fn find_first_flow(&self) -> Option<(Rank, FlowId)> {
        self.flows.find_first_from((Rank::Deadline(0), FlowId(0)))
    }

    fn find_promoted_flow(&self) -> Option<(Micros, FlowId)> {
        match self.flows.find_first_from((Rank::Floor(0), FlowId(0)))? {
            (Rank::Floor(promoted_at), id) => Some((promoted_at, id)),
            _ => None,
        }
    }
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
            flows.remove((rank, id));
        }
        self.flow_count = self.flow_count + usize::from(to.is_some()) - usize::from(from.is_some());
        if let Some(rank) = to {
            flows.insert((rank, id));
        }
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

    pub fn iter_ready_sockets(&self) -> impl Iterator<Item = usize> {
        self.ready_sockets.iter().map(|&(_, socket)| socket)
    }

    pub fn prefetch_socket(&self, socket: usize) {
        prefetch_value(&self.queues[socket]);
    }

    pub fn get_first_deadline(&self) -> Micros {
        match self.ready_sockets.first() {
            Some(&(Rank::Deadline(deadline), _)) => deadline,
            _ => Micros::MAX,
        }
    }

    pub fn get_virtual_time(&self) -> u64 {
        self.virtual_time
    }

    pub fn get_served_bytes(&self) -> u64 {
        self.virtual_time / COST_PER_BYTE
    }

    pub fn get_flow_count(&self) -> usize {
        self.flow_count
    }

    pub fn get_first_flow(&self, socket: usize) -> Option<(Rank, FlowId)> {
        self.queues[socket].find_first_flow()
    }

    /// Returns the first promoted flow, with the time of its promotion, that could be written if it
    /// were not for interactive flows: one on `socket` or on an unblocked socket.
    pub fn find_displaced_flow(&self, socket: usize) -> Option<(Micros, FlowId)> {
        let other_socket = self.floor_sockets.first().map(|&(_, socket)| socket);
        let sockets = other_socket.into_iter().chain([socket]);
        sockets
            .filter_map(|socket| self.queues[socket].find_promoted_flow())
            .min()
    }

    /// Returns how far `start`, in the socket's virtual time, is ahead of the global one.
    pub fn compute_lead(&self, socket: usize, start: u64) -> u64 {
        (start + self.queues[socket].virtual_offset).saturating_sub(self.virtual_time)
    }

    /// Returns the virtual time at which a bulk flow that becomes ready on the socket starts.
    pub fn get_local_time(&self, socket: usize) -> u64 {
        let queue = &self.queues[socket];
        let global_time = self.virtual_time - queue.virtual_offset;
        match queue
            .flows
            .find_first_from((Rank::VirtualTime(0), FlowId(0)))
        {
            Some((Rank::VirtualTime(start), _)) => start.min(global_time),
            _ => global_time,
        }
    }

    fn update_global_rank(&mut self, socket: usize) {
        let queue = &mut self.queues[socket];
        let first_rank = queue.find_first_flow().map(|(rank, _)| rank);
        let is_unblocked = |rank: &Rank| {
            queue
                .blocked_urgency
                .is_none_or(|blocked| rank.get_urgency() < blocked)
        };
        let floor_rank = queue
            .find_promoted_flow()
            .map(|(promoted_at, _)| Rank::Floor(promoted_at))
            .filter(is_unblocked);
        let mut global_rank = first_rank.filter(is_unblocked);
        if let Some(Rank::VirtualTime(start)) = &mut global_rank {
            queue.virtual_offset = queue
                .virtual_offset
                .max(self.virtual_time.saturating_sub(*start));
            *start += queue.virtual_offset;
        }
        replace_entry(
            &mut self.ready_sockets,
            socket,
            &mut queue.global_rank,
            global_rank,
        );
        replace_entry(
            &mut self.floor_sockets,
            socket,
            &mut queue.floor_rank,
            floor_rank,
        );
    }
}

/// Changes the `key` under which `index` is in `set`. `None` means absent.
pub(super) fn replace_entry<K: Copy + Ord>(
    set: &mut BTreeSet<(K, usize)>,
    index: usize,
    key: &mut Option<K>,
    new_key: Option<K>,
) {
    if *key != new_key {
        if let Some(key) = *key {
            set.remove(&(key, index));
        }
        set.extend(new_key.map(|key| (key, index)));
        *key = new_key;
    }
}
