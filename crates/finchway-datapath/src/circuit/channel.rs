//! A channel: the queue, credit and onion layers of one circuit on one link.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError,
    cell::CellSize,
    credit::{CIRCUIT_WINDOW, ReceiveWindow, SendCredit},
    frame::{CircuitId, CircuitPurpose, STANDBY_ALLOWANCE_BYTES},
    hop::HopRole,
    onion::{Onion, ReportKind, SealedReport},
    reason::{RefusalReason, TeardownReason},
};
use finchway_scheduler::priority::{Backlog, FlowId};

use crate::{
    circuit::{
        cell_queue::CellQueue, deadline_sender::DeadlineSender, multiplexer::Multiplexer,
        stall_limit::StallLimit,
    },
    history::{CellDigests, ChannelName},
    ingress::Transfer,
    memory::{Charge, MemoryAccount, Permit},
    prefetch::prefetch_value,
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
    credit: SendCredit,
    pub window: ReceiveWindow,
    pub transfer: Transfer,
    pub charge: Charge,
    is_draining: bool,
    pub stall_limit: StallLimit,
    /// `None` unless a link of the circuit has recently been silent.
    pub deadline_sender: Option<Box<DeadlineSender>>,
    /// How long the channel waited for its latest write.
    last_wait: Duration,

    pub digests: CellDigests,
    permit: Option<Permit>,
    /// Cell bytes in both directions, since the latest deactivation.
    carried_bytes: usize,
    /// `None` unless the circuit is a standby that has not been activated.
    pub standby_state: Option<StandbyState>,
    /// While a deactivation is pending: the value of `carried_bytes` at its start.
    deactivation_offset: Option<usize>,
    /// This node has extended the circuit toward a hidden service, or toward its gateway or store.
    pub is_for_services: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StandbyState {
    Unused,
    /// At an end: the circuit was deactivated as a spare or idle one, so a new stream needs admission.
    Idle,
    /// The client has found streams on the circuit in one maintenance period.
    Used,
    /// The circuit carries streams, and this relay has had no slot for it in `attempt_count` attempts.
    AwaitingSlot {
        attempt_count: u8,
    },
}

pub(crate) enum Role {
    /// This node waits for the answer to its request.
    /// The time of the request includes the time for which the host had been suspended.
    Requested(Instant),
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
    pub fn new(
        link: LinkKey,
        socket_index: usize,
        name: ChannelName,
        flow: FlowId,
        role: Role,
        now: Instant,
    ) -> Self {
        Self {
            link,
            socket_index,
            name,
            flow,
            is_inbound: !matches!(role, Role::Requested(_)),
            role,
            onion: Onion::default(),
            queue: CellQueue::default(),
            credit: SendCredit::new(CIRCUIT_WINDOW, now),
            window: ReceiveWindow::new(CIRCUIT_WINDOW, now),
            transfer: Transfer::default(),
            charge: Charge::default(),
            is_draining: false,
            stall_limit: StallLimit::new(now),
            deadline_sender: None,
            last_wait: Duration::ZERO,
            digests: CellDigests::default(),
            permit: None,
            carried_bytes: 0,
            standby_state: None,
            deactivation_offset: None,
            is_for_services: false,
        }
    }

    /// Discards the queued cells, and returns the previous role.
    pub fn close(&mut self) -> Role {
        self.queue = CellQueue::default();
        mem::replace(&mut self.role, Role::Closed)
    }

    pub fn set_purpose(&mut self, purpose: CircuitPurpose) {
        self.standby_state = (purpose == CircuitPurpose::Standby).then_some(StandbyState::Unused);
    }

    /// Requests the slot that the circuit awaits, if any. After a refusal it keeps a standby's allowance.
    pub fn try_activate_permit(&mut self) {
        let Some(StandbyState::AwaitingSlot { attempt_count }) = &mut self.standby_state else {
            return;
        };
        *attempt_count = attempt_count.saturating_add(1);
        if (self.permit.as_mut()).is_some_and(|permit| permit.activate().is_ok()) {
            self.standby_state = None;
        }
    }

    /// Returns whether relays count the circuit in full.
    pub fn is_activated(&self) -> bool {
        self.standby_state.is_none() || self.carried_bytes > STANDBY_ALLOWANCE_BYTES
    }

    /// A repeated call keeps the first offset, so that it cannot extend the allowance.
    pub fn start_deactivation(&mut self) {
        self.deactivation_offset.get_or_insert(self.carried_bytes);
    }

    pub fn cancel_deactivation(&mut self) {
        self.deactivation_offset = None;
    }

    /// Makes the circuit a standby and returns true, if a deactivation is pending and the circuit
    /// has carried no more than a standby may since its start.
    pub fn finish_deactivation(&mut self) -> bool {
        let byte_count = (self.deactivation_offset.take())
            .map(|offset| self.carried_bytes - offset)
            .filter(|byte_count| *byte_count <= STANDBY_ALLOWANCE_BYTES);
        let Some(byte_count) = byte_count else {
            return false;
        };
        let state = match self.get_multiplexer() {
            Some(end) if !end.monitor.is_standby => StandbyState::Idle,
            _ => StandbyState::Unused,
        };
        (self.carried_bytes, self.standby_state) = (byte_count, Some(state));
        if let Some(permit) = &mut self.permit {
            permit.deactivate();
        }
        true
    }

    /// Returns whether the circuit ends here, and needs admission for its next new stream.
    pub fn needs_readmission(&self) -> bool {
        self.standby_state == Some(StandbyState::Idle)
            && matches!(&self.role, Role::End(end) if !end.has_streams())
    }

    /// Counts the circuit in full, if the node has room for a new user.
    pub fn readmit_permit(&mut self) -> Result<(), RefusalReason> {
        (self.permit.as_mut()).map_or(Ok(()), |permit| permit.readmit())?;
        self.standby_state = None;
        Ok(())
    }

    /// Returns the next hop's channel, if this is a guard's inbound one.
    ///
    /// Only a guard passes `Activate`, `Deactivate` and `Readmit` on. A frame that crossed the middle would let
    /// a guard mark the circuit for a colluding exit.
    pub fn get_channel_to_middle(&self) -> Option<Address> {
        let role = (self.onion.get_last_position())
            .and_then(|position| HopRole::for_relay(position, CircuitPurpose::Standby));
        match (&self.role, role) {
            (Role::Forwarding(next), Some(HopRole::Guard)) => Some(*next),
            _ => None,
        }
    }

    pub fn set_permit(&mut self, permit: Permit) {
        self.permit = Some(permit);
    }

    pub fn take_permit(&mut self) -> Option<Permit> {
        self.permit.take()
    }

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

    pub fn allows_streams(&self) -> bool {
        self.permit
            .as_ref()
            .is_none_or(|permit| permit.allows_streams())
    }

    pub fn prefetch_end(&self) {
        if let Role::End(multiplexer) = &self.role {
            prefetch_value(&**multiplexer);
        }
    }

    pub fn get_backlog(&self) -> Backlog {
        let next_cell_bytes = match (self.queue.peek_cell(), &self.role) {
            (Some((cell, _)), _) => cell.len(),
            (None, Role::End(multiplexer)) if multiplexer.has_messages() => {
                CellSize::Large.to_bytes()
            }
            (None, Role::End(multiplexer))
                if multiplexer.is_window_blocked && !multiplexer.send_queue.is_empty() =>
            {
                return Backlog::Blocked;
            }
            _ => return Backlog::Empty,
        };
        if next_cell_bytes <= self.get_available_credit() {
            Backlog::Ready
        } else {
            Backlog::Blocked
        }
    }

    /// Returns whether periodic maintenance has nothing to do until the channel changes.
    pub fn is_idle(&self) -> bool {
        matches!(self.role, Role::Forwarding(_))
            && self.charge == Charge::default()
            && !self.onion.has_expanded_keys()
            && !self.credit.exceeds_initial_window()
            && !self.stall_limit.is_pending()
            && self.deadline_sender.is_none()
            && !matches!(self.standby_state, Some(StandbyState::AwaitingSlot { .. }))
            && self.deactivation_offset.is_none()
    }

    pub fn get_available_credit(&self) -> usize {
        self.credit.get_available()
    }

    pub fn add_credit(&mut self, byte_count: u32, now: Instant) {
        let blocked_duration = match self.get_backlog() {
            Backlog::Blocked => self.credit.get_idle_duration(now),
            _ => Duration::ZERO,
        };
        if let Some(multiplexer) = self.get_multiplexer() {
            multiplexer.path_speed.record_grant(blocked_duration);
        }
        self.credit.add_grant(byte_count);
    }

    pub fn take_idle_credit(&mut self, now: Instant) -> Option<u32> {
        self.credit.take_idle_credit(now)
    }

    /// Encrypts `cell` and deducts it from the credit. The backlog must be [`Backlog::Ready`].
    pub fn seal_cell(&mut self, cell: &mut [u8], now: Instant) -> Result<(), ProtocolError> {
        self.onion.seal_cell(cell)?;
        self.credit.record_sent(cell.len(), now);
        Ok(())
    }

    /// Like [`Self::seal_cell`], but moves the first queued cell to `output`, which has its length.
    pub fn seal_queued_cell(
        &mut self,
        output: &mut [u8],
        now: Instant,
    ) -> Result<(), ProtocolError> {
        let (cell, _) = self.queue.peek_cell().expect("a cell is queued");
        self.queue.prefetch_second_cell();
        self.onion.seal_cell_into(cell, output)?;
        self.queue.remove_cell();
        self.credit.record_sent(output.len(), now);
        Ok(())
    }

    /// Returns the wait for the latest write, in which the channel can be served twice.
    pub fn record_wait(&mut self, wait: Duration, is_bulk: bool) -> Duration {
        if !wait.is_zero() || !is_bulk {
            self.last_wait = wait;
        }
        self.last_wait
    }

    /// Checks that a received shutdown announcement is the first, and travels toward the client.
    pub fn record_announcement(&mut self) -> Result<(), ProtocolError> {
        if self.is_inbound || mem::replace(&mut self.is_draining, true) {
            return Err(ProtocolError::Unexpected("this shutdown announcement"));
        }
        Ok(())
    }

    /// Returns `None` before the handshake, and after the first announcement.
    pub fn seal_announcement(
        &mut self,
        reason: TeardownReason,
        later_report: Option<SealedReport>,
    ) -> Option<SealedReport> {
        if self.is_draining {
            return None;
        }
        let report = self.seal_report(ReportKind::Draining, reason, later_report);
        self.is_draining = report.is_some();
        report
    }

    /// The report is empty toward the exit, and before the handshake.
    pub fn seal_teardown(
        &mut self,
        reason: TeardownReason,
        later_report: Option<SealedReport>,
    ) -> SealedReport {
        if !self.is_inbound {
            return SealedReport::default();
        }
        self.seal_report(ReportKind::Teardown, reason, later_report)
            .unwrap_or_default()
    }

    /// Wraps a later hop's report if it is well formed, and otherwise seals this hop's own.
    fn seal_report(
        &mut self,
        kind: ReportKind,
        reason: TeardownReason,
        later_report: Option<SealedReport>,
    ) -> Option<SealedReport> {
        later_report
            .and_then(|report| self.onion.wrap_report(kind, report).ok())
            .or_else(|| self.onion.create_report(kind, reason).ok())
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
                ..Charge::default()
            },
        );
    }
}
