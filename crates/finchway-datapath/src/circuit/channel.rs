//! A channel: the queue, credit and onion layers of one circuit on one link.

use std::time::{Duration, Instant};

use finchway_protocol::{
    cell::CellSize,
    credit::{CIRCUIT_WINDOW, ReceiveWindow, SendCredit},
    frame::{CircuitId, STANDBY_ALLOWANCE_BYTES},
    onion::{Onion, SealedReport},
    reason::RefusalReason,
};
use finchway_scheduler::priority::{Backlog, FlowId};

use crate::{
    circuit::{cell_queue::CellQueue, multiplexer::Multiplexer},
    history::{CellDigests, ChannelName},
    ingress::Transfer,
    memory::{Charge, MemoryAccount, Permit},
    table::{Address, LinkKey},
};

pub(crate) struct Channel {
    pub link: LinkKey,
    pub socket_index: usize,
    pub name: ChannelName,
    pub flow: FlowId,
    /// The neighbour created the circuit, so the link leads toward the client.
    pub is_inbound: bool,
    pub role: Role,
    /// Empty on a relay's outbound channel: the inbound one holds the relay's layer.
    pub onion: Onion,
    /// Cells to be written to the link, not yet sealed.
    pub queue: CellQueue,
    pub credit: SendCredit,
    pub window: ReceiveWindow,
    pub transfer: Transfer,
    pub charge: Charge,
    pub is_draining: bool,
    /// When the stall notices from this link have been paid for, at one per interval.
    pub notices_paid_at: Instant,
    /// The received notices that have passed backward and forward.
    pub passed_notice_counts: [u8; 2],
    /// How long the channel waited for its latest write.
    pub last_wait: Duration,

    pub digests: CellDigests,
    pub permit: Option<Permit>,
    /// Cell bytes in both directions.
    pub carried_bytes: usize,
}

pub(crate) enum Role {
    /// This node waits for the answer to its request.
    Requested,
    /// The circuit ends here.
    End(Box<Multiplexer>),
    /// Cells pass to and from the circuit's other channel.
    Forwarding(Address),
    /// The channel is removed at the end of the current event.
    Closed,
}

/// Where a teardown came from, and therefore who already knows about it.
pub(crate) enum Origin {
    Local,
    /// The channel's link is closing.
    Link,
    /// The neighbour on the channel's link.
    Neighbor(SealedReport),
    /// The circuit's other channel at this relay, with a later hop's report if there is one.
    OtherChannel(Option<SealedReport>),
}

impl Channel {
    pub fn get_circuit_id(&self) -> CircuitId {
        CircuitId(self.name.circuit)
    }

    pub fn get_multiplexer(&mut self) -> Option<&mut Multiplexer> {
        match &mut self.role {
            Role::End(multiplexer) => Some(multiplexer),
            _ => None,
        }
    }

    /// Activates the permit once the circuit has carried more than a standby may.
    pub fn record_carried(&mut self, byte_count: usize) -> Result<(), RefusalReason> {
        let was_active = self.carried_bytes > STANDBY_ALLOWANCE_BYTES;
        self.carried_bytes = self.carried_bytes.saturating_add(byte_count);
        match &mut self.permit {
            Some(permit) if !was_active && self.carried_bytes > STANDBY_ALLOWANCE_BYTES => {
                permit.activate()
            }
            _ => Ok(()),
        }
    }

    pub fn get_backlog(&self) -> Backlog {
        let next_cell_bytes = match (self.queue.peek_cell(), &self.role) {
            (Some((cell, _)), _) => cell.len(),
            (None, Role::End(multiplexer)) if multiplexer.has_messages() => {
                CellSize::Large.to_bytes()
            }
            _ => return Backlog::Empty,
        };
        if next_cell_bytes <= self.credit.get_available() {
            Backlog::Ready
        } else {
            Backlog::Blocked
        }
    }

    pub fn update_charge(&mut self, memory: &mut MemoryAccount, now: Instant) {
        let used = self.queue.get_allocated_bytes();
        let reserved = self.window.get_reserved_bytes(now);
        let standing = match self.get_backlog() {
            Backlog::Ready => used.saturating_sub(CIRCUIT_WINDOW as usize),
            Backlog::Empty | Backlog::Blocked => 0,
        };
        memory.replace_charge(
            &mut self.charge,
            Charge {
                used,
                reserved,
                standing,
            },
        );
    }
}
